"""What a drop removes of other nodes' writes is kept until its entry is dismissed."""
import hashlib
import random

from rig import answer, case, connect, errors, listed, until
from steps_merges import absences, pause, resume
from steps_photos import ATTACH, FORGETFUL, PROMPT, SCOPE, TABLE, digest, files, set_mode, take
from steps_schema import kept
from steps_sync import back_up, comes_to, founder, restore

TINY_HISTORY = ["--history-mb", "2"]
WORK = "CREATE TABLE work AS SELECT i AS id, '' AS note FROM generate_series(1, 200) i"
DISMISS = "SELECT siding.dismiss(row_id) FROM siding.conflicts"


def turn_history_over(f, depot):
    before = depot.one("SELECT now()")
    for _ in range(60):
        depot.rows("UPDATE work SET note = (SELECT string_agg(md5(random()::text || id || j), '') FROM generate_series(1, 8) j)")
    f.require(until(lambda: not depot.rows("SELECT FROM siding.history WHERE applied_at < %s LIMIT 1", [before]), 120, 1), "set-up: the history is as it was")


def drop_a_tablets_row(f, flags=()):
    depot = founder(f, "CREATE TABLE old (id int, note text)", WORK, flags=flags)
    tablet = f.add("tablet", [depot], (1,))
    tablet.rows("INSERT INTO old VALUES (1, 'cracked rail')")
    f.sync()
    depot.rows("DROP TABLE old")
    return depot


def expect_cracked_rail(f, depot):
    f.require([it[0] for it in listed(depot)] == ["removed"], f"set-up: the list has {listed(depot)}")
    f.expect(kept(depot) == [("old", None, {"id": 1, "note": "cracked rail"})], f"kept: the entry {listed(depot)} has {kept(depot)}")


@case("loss", "LOSSES-1")
def removed_entry_keeps_its_values_while_the_history_turns_over(f):
    depot = drop_a_tablets_row(f, TINY_HISTORY)
    turn_history_over(f, depot)
    expect_cracked_rail(f, depot)


@case("held")
def removed_entry_keeps_its_values_in_a_roomy_history(f):
    depot = drop_a_tablets_row(f)
    expect_cracked_rail(f, depot)
    f.expect("cracked rail" in str(answer(depot, "SELECT old_data FROM siding.history")), "history: it lacks the values")
    f.expect(not depot.rows("SELECT FROM siding.history WHERE table_name IS NULL"), "history: it shows the kept rows")


@case("loss", "SCHEMA-1")
def removed_rows_are_in_backups_and_on_later_depots_until_they_are_dismissed(f):
    depot = drop_a_tablets_row(f)
    f.sync()
    back_up(f, depot)
    restore(f, depot)
    second = f.add("second", [depot])
    f.sync()
    expect_cracked_rail(f, depot)
    expect_cracked_rail(f, second)
    f.expect(not listed(f.nodes[1]) and not f.nodes[1].rows("TABLE siding.removed"), "depots-only: the tablet has the entry")
    with connect(second.port) as conn, conn.transaction(force_rollback=True):
        conn.execute(DISMISS)
        f.expect(not conn.execute("TABLE siding.removed").fetchall(), "dismissed: its own transaction shows the rows")
    expect_cracked_rail(f, second)
    second.rows(DISMISS)
    f.sync()
    f.expect(not any(listed(it) or it.rows("TABLE siding.removed") for it in f.nodes), f"dismissed: {listed(depot)}")


@case("loss", "SCHEMA-1")
def every_drop_of_a_table_or_a_column_keeps_what_peers_wrote(f):
    """Each has a table, and what its tablet's row comes to."""
    whole, column = {"id": 1, "v": "low", "n": 7}, {"id": 1, "v": "low"}
    drops = [("DROP TABLE @", whole), ("DROP SCHEMA s# CASCADE", whole), ("ALTER TABLE @ DROP v", column), ("DROP TYPE s#.kind CASCADE", column),
             ("DROP DOMAIN s#.level CASCADE", column), ("ALTER TABLE @ DROP v; TRUNCATE @", column), ("ALTER TABLE @ DROP v; DROP TABLE @", whole),
             ("DELETE FROM @; DROP TABLE @", whole), ("ALTER TABLE @ ALTER v TYPE text USING v::text || id; ALTER TABLE @ DROP v", column),
             ("CREATE TABLE s#.copy AS TABLE @; DROP TABLE @", whole), ("SAVEPOINT s; DROP TABLE @; ROLLBACK TO s", None), ("ALTER TABLE @ DROP n", None)]

    def spelt(sql, number):
        return sql.replace("@", "s#.t").replace("#", str(number))
    create = """CREATE SCHEMA s#; CREATE TYPE s#.kind AS ENUM ('low'); CREATE DOMAIN s#.level AS s#.kind; CREATE TABLE @ (id int PRIMARY KEY, v s#.level);
                INSERT INTO @ VALUES (2, 'low')"""
    depot, tablet = f.pair(*[spelt(create, it) for it in range(len(drops))])
    tablet.run([spelt("INSERT INTO @ VALUES (1, 'low')", it) for it in range(len(drops))])
    f.sync()
    for number, (drop, wanted) in enumerate(drops):
        depot.run([spelt("ALTER TABLE @ ADD n int DEFAULT 7", number), spelt(f"BEGIN; {drop}; COMMIT", number)])
        got = depot.rows("SELECT row_data, written_by FROM siding.removed")
        f.expect(got == [(wanted, "tablet")] * bool(wanted), f"kept: {drop} leaves {got}")
        depot.rows(DISMISS)


@case("loss", "SCHEMA-1")
def drop_keeps_totals_and_lost_updates(f):
    depot, tablet = f.pair("CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL, note text, gone text)", "SELECT siding.set_merge('stock', 'qty', 'sum')",
                           "INSERT INTO stock VALUES (1, 100)")
    pause(tablet)
    tablet.rows("UPDATE stock SET qty = qty - 5, note = 'cracked', gone = 'bent'")
    depot.rows("UPDATE stock SET qty = qty - 20, note = 'sound', gone = 'straight'")
    resume(tablet)
    f.sync()
    depot.run(["ALTER TABLE stock DROP gone", "DROP TABLE stock"])
    got = depot.rows("SELECT column_name, has_won, row_data, written_by FROM siding.removed ORDER BY 1, 2")
    wanted = [("gone", False, {"id": 1, "gone": "bent"}), (None, False, {"id": 1, "note": "cracked"}), (None, True, {"id": 1, "qty": 75, "note": "sound"})]
    f.expect(got == [(*it, "tablet") for it in wanted], f"kept: {got}")


@case("hole", "SCHEMA-1")
def removed_rows_of_a_scoped_table_stay_private(f):
    depot, tablet = f.pair(TABLE, SCOPE, "CREATE TABLE old (note text)", "CREATE TABLE new (note text)")
    tablet.run(["INSERT INTO photos VALUES (1, 1, 'private')", "INSERT INTO old VALUES ('public')"])
    f.sync()
    depot.rows("DROP TABLE photos, old")
    states = [depot.state(f"INSERT INTO new SELECT row_data->>'note' FROM siding.removed WHERE table_name = '{it}'") for it in ("photos", "old")]
    f.expect(states == ["42501", None], f"guarded: {states}")


KEPT_PHOTOGRAPH = "SELECT md5(siding.read_attachment(row_id, row_data->'jpeg'->>'blake3')) FROM siding.removed"


@case("loss", "SCHEMA-1")
def removed_large_values_outlast_the_history_and_go_with_their_entry(f):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=FORGETFUL)
    take(tablet, [1])
    tablet.rows("UPDATE photos SET note = repeat('cracked', 20000)")
    f.require(until(lambda: tablet.one("SELECT siding.reached_depot()"), 60), "set-up: not delivered")
    depot.rows("DROP TABLE photos")
    f.sync()
    back_up(f, depot)
    restore(f, depot)
    second = f.add("second", [depot], flags=FORGETFUL)
    f.sync()
    for node in (depot, second):
        comes_to(f, "attachment", node, KEPT_PHOTOGRAPH, digest(1))
        comes_to(f, "large", node, "SELECT md5(row_data->>'note') FROM siding.removed", [(hashlib.md5(b"cracked" * 20000).hexdigest(),)])
    depot.rows(DISMISS)
    f.sync()
    f.expect(until(lambda: not files(second), 90), f"freed: {files(second)}")


@case("loss", "CORE-130")
def photograph_that_arrives_after_its_column_is_dropped_is_kept(f):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=PROMPT)
    set_mode(tablet, "rows")
    take(tablet, [1])
    f.sync()
    depot.rows("ALTER TABLE photos DROP jpeg")
    f.sync()
    set_mode(tablet, "all")
    f.require(until(lambda: tablet.one("SELECT siding.reached_depot()"), 60), "converges: reached_depot() stays false")
    tablet.kill()
    comes_to(f, "attachment", depot, KEPT_PHOTOGRAPH, digest(1))
    f.expect(until(lambda: len(files(depot)) == 2, 60), f"own-file: only the history keeps {files(depot)}")


@case("loss", "TOOLS-209")
def depot_that_is_restored_to_before_a_drop_keeps_what_its_backup_had(f):
    """The tablet brings the drop back, and of the rows that it kept only the one that was not safe."""
    depot, tablet = f.pair("CREATE TABLE old (id int, note text)")
    tablet.rows("INSERT INTO old VALUES (1, 'cracked rail')")
    f.sync()
    back_up(f, depot)
    tablet.rows("INSERT INTO old VALUES (2, 'in no backup')")
    f.sync()
    depot.rows("DROP TABLE old")
    f.sync()
    restore(f, depot)
    f.sync()
    f.expect([it[2]["note"] for it in kept(depot)] == ["cracked rail", "in no backup"], f"kept: {kept(depot)}")
    counts = depot.rows("SELECT kind, row_data->'rows', row_data->'rows_kept' FROM siding.conflicts")
    f.expect(counts == [("removed", 2, None)], f"listed: the entry counts {counts}")


@case("loss", "SCHEMA-1")
def drops_on_both_sides_of_a_fork_keep_what_each_had_seen(f):
    depot, tablet = f.pair("CREATE TABLE old (id int, note text)")
    second = f.add("second", [depot])
    tablet.rows("INSERT INTO old VALUES (1, 'cracked'), (2, 'bent')")
    f.sync()
    pause(second)
    tablet.rows("UPDATE old SET note = 'broken' WHERE id = 1")
    f.sync(tablet)
    depot.rows("DROP TABLE old")
    second.run(["SET lock_timeout = 200", "SELECT siding.take_schema()", "DROP TABLE old"])
    resume(second)
    f.sync()
    for node in (depot, second):
        comes_to(f, "kept", node, "SELECT row_data->>'note' FROM siding.removed ORDER BY 1", [("bent",), ("broken",), ("cracked",)])


# `@` is a table. None of them overwrites or deletes a value, except by a drop.
MIGRATIONS = ["DROP TABLE @", "ALTER TABLE @ DROP a", "ALTER TABLE @ DROP a, DROP b", "DROP DOMAIN @_b CASCADE",
              "CREATE TABLE @_copy AS TABLE @; DROP TABLE @", "CREATE TABLE @_copy AS SELECT id, a FROM @ WHERE id % 2 = 0", "TABLE @",
              "ALTER TABLE @ ADD c text; UPDATE @ SET c = left(a, 1); ALTER TABLE @ DROP a", "ALTER TABLE @ RENAME a TO c; ALTER TABLE @ ADD a text",
              "ALTER TABLE @ ALTER a TYPE varchar USING a || id", "ALTER TABLE @ ALTER a TYPE text USING a || '.'",
              "ALTER TABLE @ DROP b; ALTER TABLE @ ADD b text"]
ONLY_ON_DEPOTS = "SELECT object FROM siding.rules WHERE value = 'depots' ORDER BY 1"


def release_lost_copies(f, depot, tablets):
    """Only depots have a scoped table's copy. So the restore has destroyed half of a client's transaction, which takes a release."""
    def held_back():
        return depot.rows("SELECT name FROM siding.peers WHERE held_back AND last_error LIKE '%siding.release%'")

    until(lambda: held_back() or all(tablet.sync(1) for tablet in tablets), 90)
    if held := held_back():
        f.note("released:", errors(depot))
        depot.rows("SELECT siding.release(%s)", held[0])
        f.expect(until(lambda: "incomplete" in [it[0] for it in listed(depot)], 60), "listed: the lost copy is not")


@case("loss", "SCHEMA-1")
def random_migrations_leave_each_peers_value_visible_listed_or_kept(f):
    """Each value is written once, in an empty cell or over the depot's own, so none is ever replaced on purpose."""
    dice, tables = random.Random(f.opts.seed), [f"t{number}" for number in range(6)]
    depot = founder(f, WORK, flags=[*TINY_HISTORY, *PROMPT])
    for table in tables:
        depot.rows(f"CREATE DOMAIN {table}_b AS text; CREATE TABLE {table} (id int PRIMARY KEY, region int NOT NULL DEFAULT 1, a text, b {table}_b)")
        if dice.random() < 0.5:
            depot.rows(f"SELECT siding.set_scope_column('{table}', 'region')")
        depot.rows(f"INSERT INTO {table} (id) SELECT generate_series(1, 99)")
    tablets = [f.add(f"tablet{number}", [depot], (1,)) for number in range(2)]
    f.settle()
    values, away = [], set()

    def write():
        tablet, table, value = dice.choice(tablets), dice.choice(tables), f"<value {len(values)}>"
        text = f"'{value}'" + dice.choice(["", "", "", " || repeat('x', 40000)"])
        # The tablets share rows but neither updates one twice, so that some values lose and none is replaced.
        row = 1 + sum(it[1:] == (tablet, table) for it in values)
        sql = dice.choice([f"INSERT INTO {table} (id, a) VALUES ({100 + len(values)}, {text})",
                           f"UPDATE {table} SET {dice.choice('ab')} = {text} WHERE id = {row} AND a IS NULL AND b IS NULL"])
        if isinstance(done := answer(tablet, f"{sql} RETURNING id"), list) and done:
            values.append((value, tablet, table))

    def migrate():
        depot.state(dice.choice(MIGRATIONS).replace("@", dice.choice(tables)))

    come_or_go, deliver = absences(f, dice, tablets, away)
    for step in dice.choices([write, migrate, come_or_go, deliver], [14, 2, 1, 3], k=120):
        step()
    for tablet in away:
        resume(tablet)
    f.sync()
    # A tablet brings the later migrations back to the restored depot.
    back_up(f, depot)
    backed_up = depot.rows(ONLY_ON_DEPOTS)
    for _ in range(3):
        migrate()
    f.sync()
    loses_a_copy = depot.rows(ONLY_ON_DEPOTS) != backed_up
    restore(f, depot)
    if loses_a_copy:
        release_lost_copies(f, depot, tablets)
    f.sync()
    turn_history_over(f, depot)
    relations = [name for name, in depot.rows("SELECT tablename FROM pg_tables WHERE schemaname = 'public' AND tablename <> 'work'")]
    shown = str([answer(depot, f"TABLE {it}") for it in [*relations, "siding.conflicts", "siding.lost_updates", "siding.removed"]])
    f.expect(len(values) >= 20, f"mixed: only {len(values)} values were written")
    f.expect(not (gone := [(value, table) for value, _, table in values if value not in shown]), f"visible-listed-or-kept: {gone} of {len(values)} are gone")
