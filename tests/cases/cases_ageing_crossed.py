"""Rows from before a rule, and `siding.retire`, crossed with open transactions, actions of foreign keys, moves and migrations."""
from rig import answer, case, connect
from steps_ageing import Calendar
from steps_schema import ask
from steps_sync import back_up, comes_to

SCHEMA = ["CREATE TABLE assets (id int PRIMARY KEY, region int NOT NULL)",
          "CREATE TABLE visits (id int PRIMARY KEY, region int NOT NULL, at timestamptz, mm int, note varchar(20), total int NOT NULL DEFAULT 0)",
          "CREATE TABLE readings (id int PRIMARY KEY, visit int NOT NULL REFERENCES visits ON DELETE CASCADE, note text)",
          "CREATE TABLE exams (id int PRIMARY KEY, asset int NOT NULL REFERENCES assets ON DELETE CASCADE, at timestamptz, note text)",
          "CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, visit int REFERENCES visits ON DELETE CASCADE, seen int REFERENCES visits ON DELETE SET NULL)",
          "CREATE TABLE audits (id int PRIMARY KEY, visit int REFERENCES visits ON DELETE CASCADE)",
          "CREATE TABLE drafts (id int PRIMARY KEY, visit int REFERENCES visits ON DELETE CASCADE)",
          "CREATE INDEX ON readings (visit)", "CREATE INDEX ON exams (asset)",
          *(f"SELECT siding.set_scope_column('{table}', 'region')" for table in ("assets", "visits", "defects")),
          "SELECT siding.set_scope_parent('readings', 'visit')", "SELECT siding.set_scope_parent('exams', 'asset')",
          "SELECT siding.set_replication('audits', 'depots')", "SELECT siding.set_replication('drafts', 'local')",
          "SELECT siding.set_merge('visits', 'total', 'sum')", "INSERT INTO assets VALUES (1, 3), (2, 3), (9, 9)",
          "INSERT INTO visits (id, region, at, mm) SELECT n, 3, now() - interval '1 year', n FROM generate_series(1, 20) n",
          "INSERT INTO readings SELECT id, id FROM visits", "INSERT INTO exams SELECT id, 1 + id % 2, at FROM visits",
          # Rows that only the head office holds make the tables large.
          "INSERT INTO visits (id, region) SELECT -n, 9 FROM generate_series(1, 20001) n", "INSERT INTO exams SELECT -n, 9 FROM generate_series(1, 20001) n"]
RULES = [f"SELECT siding.set_retention('{table}', '21 days', 'at')" for table in ("visits", "exams")]
LISTED = "SELECT kind, table_name, row_data ->> 'id' FROM siding.conflicts ORDER BY 1, 2, 3"
COUNTS = "SELECT " + ", ".join(f"(SELECT count(*) FROM {table} WHERE id > 0)" for table in ("visits", "readings", "exams"))


def fleet(f, scopes=(3,)):
    clock = Calendar(f)
    office = clock.office(*SCHEMA)
    tablet = clock.add("tablet", [office], scopes)
    f.settle()
    return clock, office, tablet


def step(f, office, *present):
    present and f.sync(*present)
    back_up(f, office)
    office.rows("SELECT siding.age_now()")
    present and f.sync(*present)


def close(f, office, *present):
    """Afterwards the old rows are closed, and everybody has answered."""
    office.run(RULES)
    step(f, office, *present)
    comes_to(f, "set-up", office, "SELECT count(*) FROM siding.periods WHERE state = 'closed' AND rows IS NULL", [("1",)])
    f.sync(*present)


def replace(f, office, *present):
    old = office.one("SELECT _row_id FROM visits WHERE id = 20")
    step(f, office, *present)
    f.require(office.one("SELECT _row_id FROM visits WHERE id = 20") != old, "set-up: the rows were not replaced")


def heal(f, tablet):
    tablet.heal()
    tablet.rows("SELECT siding.sync_now()")
    f.sync()


@case("held")
def replacing_earlier_rows_sets_off_no_action_of_a_key(f):
    clock, office, tablet = fleet(f)
    second = clock.add("second", [office])
    f.settle()
    tablet.rows("INSERT INTO drafts VALUES (1, 1)")
    second.rows("INSERT INTO audits VALUES (1, 2)")
    office.run(RULES)
    tablet.cut()
    tablet.rows("INSERT INTO defects VALUES (1, 3, 3, 4)")
    heal(f, tablet)
    for _ in range(3):
        step(f, office, second, tablet)
    comes_to(f, "aged", tablet, "SELECT array_agg(id ORDER BY id) FROM visits", [("{3,4}",)])
    comes_to(f, "kept", tablet, "TABLE drafts", [("1", "1")], 0)
    for node in office, second:
        comes_to(f, "kept", node, "SELECT audits.visit, defects.visit, seen FROM audits, defects", [("2", "3", "4")])
        comes_to(f, "unlisted", node, LISTED, [])


@case("held")
def a_tablet_that_has_answered_refers_to_earlier_rows_offline(f):
    _, office, tablet = fleet(f)
    close(f, office, tablet)
    tablet.cut()
    tablet.rows("INSERT INTO defects VALUES (1, 3, 3, 4)")
    replace(f, office)
    heal(f, tablet)
    for node in office, tablet:
        comes_to(f, "back", node, "SELECT a.id, b.id, (SELECT count(*) FROM readings WHERE visit = 3) FROM defects JOIN visits a ON a.id = visit JOIN visits b ON b.id = seen", [("3", "4", "1")])
        comes_to(f, "unlisted", node, LISTED, [])


@case("held")
def a_tablet_that_has_answered_moves_the_parent_of_earlier_rows_offline(f):
    _, office, tablet = fleet(f, scopes=(3, 4))
    close(f, office, tablet)
    tablet.cut()
    tablet.rows("UPDATE assets SET region = 4 WHERE id = 1")
    edit = tablet.state("UPDATE exams SET note = 'moved' WHERE id = 2")
    replace(f, office)
    heal(f, tablet)
    comes_to(f, "once each", office, COUNTS, [("20", "20", "20")])
    if edit is None:
        comes_to(f, "edited", office, "SELECT note FROM exams WHERE id = 2", [("moved",)], 15)
    comes_to(f, "unlisted", office, LISTED, [], 15)


@case("held")
def transactions_that_are_open_throughout_the_replacement_fail_or_count(f):
    clock, office, tablet = fleet(f)
    second = clock.add("second", [office])
    f.settle()
    office.run(RULES)
    f.sync()
    sessions, key = [], 0
    for node in office, second, tablet:
        for isolation in "READ COMMITTED", "REPEATABLE READ":
            for write, test in [("UPDATE visits SET note = 'open' WHERE id = {}", "FROM visits WHERE id = {} AND note = 'open'"),
                                ("UPDATE visits SET total = total + 5 WHERE id = {}", "FROM visits WHERE id = {} AND total = 5"),
                                ("INSERT INTO readings VALUES (100 + {0}, {0})", "FROM readings WHERE id = 100 + {}")]:
                key += 1
                conn = connect(node.port)
                conn.execute(f"BEGIN ISOLATION LEVEL {isolation}; {write.format(key)}")
                sessions.append((conn, f"{node.name}, {isolation}: {write.format(key)}", test.format(key)))
    step(f, office, second, tablet)
    replace(f, office, second, tablet)
    step(f, office, second, tablet)
    outcomes = [ask(conn, "COMMIT") for conn, *_ in sessions]
    f.sync()
    for (conn, what, test), outcome in zip(sessions, outcomes):
        conn.close()
        comes_to(f, f"{what} gave {outcome}", office, f"SELECT count(*) {test}", [(str(int(outcome == "COMMIT")),)], 5)
    comes_to(f, "unlisted", office, LISTED, [], 5)


@case("held")
def listed_values_outlast_the_replacement(f):
    _, office, tablet = fleet(f)
    tablet.cut()
    tablet.run(["UPDATE visits SET mm = 70000 WHERE id = 1", "UPDATE visits SET note = 'loses' WHERE id = 2", "UPDATE readings SET note = 'dropped' WHERE id = 3",
                "UPDATE visits SET mm = -1 WHERE id = 4"])
    office.run(["UPDATE visits SET note = 'wins' WHERE id = 2", "ALTER TABLE visits ALTER mm TYPE smallint, ADD CHECK (mm > 0)", "ALTER TABLE readings DROP note"])
    heal(f, tablet)
    queries = ["SELECT kind, row_data::text FROM siding.conflicts ORDER BY 1, 2", "SELECT table_name, row_data ->> 'id', row_data ->> 'note' FROM siding.lost_updates ORDER BY 1, 2"]
    before = [answer(office, it) for it in queries]
    f.require([len(it) for it in before][0] == 3 and before[1], f"set-up: {before}")
    close(f, office, tablet)
    replace(f, office, tablet)
    for query, wanted in zip(queries, before):
        comes_to(f, "still listed", office, query, wanted, 10)


@case("held")
def migrations_between_the_call_and_the_replacement_count_once(f):
    clock, office, tablet = fleet(f)
    second = clock.add("second", [office])
    f.settle()
    tablet.rows("UPDATE visits SET total = total + 2")
    close(f, office, second, tablet)
    tablet.cut()
    office.run(["ALTER TABLE visits ALTER mm TYPE bigint USING mm * 10, ALTER note TYPE varchar(40), ADD token uuid DEFAULT gen_random_uuid()",
                "ALTER TABLE visits ALTER total TYPE bigint", "CREATE UNIQUE INDEX ON visits (mm)", "ALTER TABLE readings ADD CHECK (id < 5) NOT VALID",
                "ALTER TABLE readings DROP note", "ALTER TABLE exams RENAME TO tests"])
    digest = "SELECT md5(string_agg(v::text, '' ORDER BY id)), sum(mm), sum(total), count(token) FROM visits v WHERE id > 0"
    before = answer(office, digest)
    step(f, office, second)
    step(f, office, second)
    heal(f, tablet)
    step(f, office, second, tablet)
    comes_to(f, "aged", tablet, "SELECT count(*) FROM visits", [("0",)])
    for node in office, second:
        comes_to(f, "same", node, digest, before)
    for node in f.nodes:
        comes_to(f, "unlisted", node, LISTED, [], 10)


def aged(f):
    clock, office, tablet = fleet(f)
    close(f, office, tablet)
    return clock, office, tablet


def retire(f, name="archive"):
    return f"SELECT siding.retire('infinity', '{f.dir / name}')"


@case("held")
def late_work_that_refers_to_a_retired_row_is_not_deleted_with_it(f):
    _, office, tablet = aged(f)
    tablet.cut()
    tablet.run(["INSERT INTO defects VALUES (1, 3, 3, 4)", "INSERT INTO drafts VALUES (1, 5)"])
    replace(f, office)
    office.rows(retire(f))
    comes_to(f, "set-up", office, COUNTS, [("0", "0", "0")], 0)
    heal(f, tablet)
    for node in office, tablet:
        comes_to(f, "listed", node, "SELECT DISTINCT kind FROM siding.conflicts WHERE table_name = 'defects'", [("foreign_key",)], 20)
        comes_to(f, "kept", node, "TABLE defects", [("1", "3", "3", "4")], 0)
    comes_to(f, "kept", tablet, "TABLE drafts", [("1", "5")], 0)


@case("held")
def transactions_that_are_open_while_rows_are_retired_fail_or_count(f):
    _, office, tablet = aged(f)
    replace(f, office, tablet)
    writes = [("UPDATE visits SET note = 'open' WHERE id = 1", "FROM visits WHERE note = 'open'"),
              ("INSERT INTO readings VALUES (102, 2)", "FROM readings r JOIN visits v ON v.id = visit WHERE r.id = 102"),
              ("INSERT INTO defects VALUES (1, 3, 3, NULL)", "FROM defects JOIN visits v ON v.id = visit"),
              ("INSERT INTO audits VALUES (1, 4)", "FROM audits JOIN visits v ON v.id = visit"),
              ("UPDATE visits SET at = now() WHERE id = 5", "FROM visits WHERE id = 5")]
    sessions = [connect(office.port) for _ in writes]
    for conn, (write, _) in zip(sessions, writes):
        conn.execute(f"BEGIN; {write}")
    office.state("SET lock_timeout = 2000; " + retire(f))
    for conn, (write, test) in zip(sessions, writes):
        outcome = ask(conn, "COMMIT")
        conn.close()
        comes_to(f, f"{write} gave {outcome}", office, f"SELECT count(*) {test}", [(str(int(outcome == "COMMIT")),)], 3)


@case("held")
def only_a_superuser_retires_rows(f):
    _, office, tablet = aged(f)
    replace(f, office, tablet)
    office.run(["CREATE ROLE app", "GRANT pg_read_all_data, pg_write_all_data TO app"])
    with connect(office.port) as conn:
        f.expect((got := ask(conn, "SET ROLE app") and ask(conn, retire(f))) == "ERROR 42501", f"refused: {got}")
        conn.execute("RESET ROLE; BEGIN READ ONLY")
        f.expect((got := ask(conn, retire(f))) == "ERROR 25006", f"read only: {got}")
    comes_to(f, "kept", office, COUNTS, [("20", "20", "20")], 0)


@case("held")
def narrowed_lists_of_conflicts_are_parts_of_the_whole(f):
    depot, tablet = f.pair("CREATE TABLE a (id int PRIMARY KEY, n int, code text)", "CREATE TABLE b (id int PRIMARY KEY, a int REFERENCES a)", "CREATE TABLE gone (id int)",
                           "CREATE UNIQUE INDEX ON a (lower(code)) WHERE n > -5", "INSERT INTO a VALUES (0, 1), (-1, 1)")
    tablet.cut()
    tablet.run(["INSERT INTO a SELECT g, -g % 7, 'C' || g FROM generate_series(1, 1500) g", "INSERT INTO b SELECT g, 0 FROM generate_series(1, 1200) g",
                "INSERT INTO gone VALUES (1)", "UPDATE a SET n = 2 WHERE id = -1"])
    depot.run(["INSERT INTO a SELECT g * 2, 1, 'c' || g FROM generate_series(1, 900) g", "DELETE FROM a WHERE id <= 0", "ALTER TABLE a ADD CHECK (n > -3)",
               "DROP TABLE gone", "CREATE TABLE gone (id int)", "ALTER TABLE b RENAME TO c"])
    heal(f, tablet)
    f.agree([depot, tablet], ["SELECT kind, table_name, row_id FROM siding.conflicts"])
    whole = answer(depot, "SELECT kind, table_name, constraint_name, row_id, row_data FROM siding.conflicts")
    f.require(len(whole) > 4000 and len(set(whole)) == len(whole), f"set-up: {len(whole)} entries, {len(set(whole))} different")
    for place, column, step_ in (1, "table_name", 1), (3, "row_id", 40):
        for value in sorted({row[place] for row in whole})[::step_]:
            part = answer(depot, f"SELECT kind, table_name, constraint_name, row_id, row_data FROM siding.conflicts WHERE {column} = '{value}'")
            f.expect(sorted(part, key=str) == sorted((row for row in whole if row[place] == value), key=str), f"part: {column} = {value}")
    again = "SELECT sum((SELECT count(*) FROM siding.conflicts c WHERE c.table_name = t.name)) FROM (SELECT DISTINCT table_name FROM siding.conflicts) t (name)"
    comes_to(f, "again", depot, again, [(str(len(whole)),)], 0)
