"""`siding.changes`, and `siding export`, which follows it into a real PostgreSQL."""
import random
import subprocess
import threading
import time

import psycopg
from rig import answer, case, connect, fleet, skewed, until
from steps_photos import PROMPT, back_up, postgres, postgres_server, restore

DEFECTS = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('defects', 'region')"]
POSITION = "SELECT siding.feed_position()"


def changes(node, after):
    return node.rows("SELECT table_name, row_id IS NOT NULL, row_data FROM siding.changes(%s) ORDER BY 1, row_data->'id'", [after])


def state(node, after):
    return node.state(f"SELECT * FROM siding.changes('{after}')")


def export(f, depot, url, *options):
    source = f"postgresql://siding:{fleet.PASSWORD}@127.0.0.1:{depot.port}/siding"
    with open(f.dir / "export.log", "ab") as log:
        return subprocess.Popen([f.opts.bin, "export", "--from", source, "--to", url, *options], stderr=log)


def export_log(f):
    return (f.dir / "export.log").read_text()[-600:]


def differences(depot, url, tables):
    """Both sides give their rows as text, with their ids. `tables` has the columns to compare."""
    def text(conn, table, columns):
        try:
            with conn.cursor().copy(f"COPY (SELECT _row_id, {columns} FROM {table}) TO STDOUT") as copy:
                return set(b"".join(copy).splitlines())
        except psycopg.ProgrammingError as error:
            return {str(error)}
    with connect(depot.port) as ours, psycopg.connect(url, autocommit=True) as theirs:
        return [(table, [*odd][:2]) for table, columns in tables.items() if (odd := text(ours, table, columns) ^ text(theirs, table, columns))]


@case("loss")
def feed_has_each_changed_row_once_however_late(f):
    """A warehouse that followed `updated_at` would get none of the tablet's 1,000 rows."""
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects VALUES (-1, 1, 'gone'), (0, 1, 'old'), (-2, 1, 'still')", "CREATE MATERIALIZED VIEW v AS TABLE defects")
    tablet.cut()
    tablet.run(["INSERT INTO defects SELECT generate_series(1, 1000), 1, 'late'", "DELETE FROM defects WHERE id = -1"])
    with connect(depot.port) as reader:
        start = depot.one(POSITION)
        depot.run(["UPDATE defects SET note = 'new' WHERE id = 0", "UPDATE defects SET note = 'newer' WHERE id = 0", "REFRESH MATERIALIZED VIEW v"])
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        middle = reader.execute(POSITION).fetchone()[0]
        tablet.heal()
        f.sync()
        reader.execute("UPDATE defects SET note = 'uncommitted' WHERE id = 0")
        got = reader.execute("SELECT position, row_data->>'note' FROM siding.changes(%s)", [start]).fetchall()
        f.expect(got == [(middle, "newer")], f"snapshot: {got}")
        reader.execute("ROLLBACK")
    late = [("defects", True, {"id": n, "region": 1, "note": "late"}) for n in range(1, 1001)]
    f.expect((got := changes(depot, middle)) == [*late, ("defects", True, None)], f"late: {len(got)} rows, {got[-2:]}")
    f.expect(len(changes(depot, start)) == 1002 and not changes(depot, end := depot.one(POSITION)) and start < middle < end, "once: rows come twice")


@case("held")
def feed_says_when_a_table_is_to_be_copied_again(f):
    depot = f.add("depot")
    depot.run(["CREATE TYPE grade AS ENUM ('good')", "CREATE SCHEMA yard", "CREATE TABLE t (id int, grade grade)", "CREATE TABLE yard.u (id int)", "INSERT INTO t VALUES (1, 'good')"])
    second = f.add("second", [depot])
    for sql, tables in {"ALTER TABLE t ADD mm int DEFAULT 5": ["t"], "ALTER TABLE t ALTER mm TYPE text": ["t"], "ALTER TABLE t RENAME mm TO cm": ["t"],
                        "ALTER TYPE grade RENAME VALUE 'good' TO 'fine'": ["t"], "ALTER SCHEMA yard RENAME TO shed": ["shed.u", "yard.u"], "CREATE INDEX ON t (id)": [],
                        "COMMENT ON TABLE t IS 'c'": [], "CREATE TABLE v AS TABLE t": ["v"], "DROP TABLE v": ["v"]}.items():
        f.sync()
        positions = {node: node.one(POSITION) for node in (depot, second)}
        depot.rows(sql)
        f.sync()
        for node, position in positions.items():
            f.expect((got := changes(node, position)) == [(table, False, None) for table in tables], f"copy-again: {sql} gives {got} on {node.name}")


@case("wrong")
def feed_refuses_a_position_that_it_cannot_go_on_from(f):
    depot, tablet = f.pair(*DEFECTS)
    second = f.add("second", [depot])
    f.settle()
    f.expect(state(second, depot.one(POSITION)) == "55000", "refuses: not another depot's")
    f.expect(tablet.state(POSITION) == state(tablet, depot.one(POSITION)) == "55000", "refuses: a tablet has a feed")
    f.expect((state(depot, "nonsense"), depot.state("SELECT siding.changes(NULL)")) == ("22023", "22004"), "refuses: not a malformed one")
    second.stop()
    tablet.stop()

    def restart(days=0, *flags):
        depot.stop()
        depot.env, depot.flags = skewed(days * 86400), flags
        depot.start()

    def insert(key):
        depot.rows(f"INSERT INTO defects VALUES ({key}, 1)")
        return depot.one(POSITION)
    f.require(back_up(f, depot).returncode == 0, "set-up: the backup failed")
    lost = insert(1)
    restore(f, depot)
    older, old = insert(2), insert(3)
    f.expect(state(depot, lost) == "55000", "refuses: not one that a restore has lost")

    restart(31)
    # The history expires only once a peer's clock agrees.
    tablet.env = depot.env
    tablet.start()
    f.expect(until(lambda: state(depot, older) == "55000", 30), "refuses: not one that has expired")
    insert(4)
    f.expect(len(changes(depot, old)) == 1, "idle: a reader that has missed nothing cannot go on")
    before = depot.one(POSITION)
    restart(31, "--history-days", "0")
    depot.rows("DELETE FROM defects")
    restart(31)
    f.expect(state(depot, before) == "55000" or ("defects", False, None) in changes(depot, before), "gap: a run with no history goes unnoticed")


@case("hole")
def feed_keeps_copies_private(f):
    depot, tablet = f.pair(*DEFECTS, "CREATE TABLE shared (data jsonb)")
    start = depot.one(POSITION)
    depot.rows("INSERT INTO defects VALUES (1, 2, 'secret')")
    f.expect((got := depot.state(f"INSERT INTO shared SELECT row_data FROM siding.changes('{start}')")) == "42501", f"refuses: a copy with {got}")
    depot.state(f"CREATE TABLE copied AS SELECT row_data FROM siding.changes('{start}')")
    f.sync()
    f.expect("secret" not in str(answer(tablet, "TABLE copied")), "private: the tablet has another scope's value")


@case("held")
def export_copies_every_type_and_follows_the_schema(f):
    depot = f.add("depot")
    depot.run(["CREATE TYPE grade AS ENUM ('good', 'bad')", "CREATE TYPE pair AS (a int, b text)", "CREATE DOMAIN mm AS numeric(6, 2)", 'CREATE SCHEMA "odd; one"',
               "CREATE TABLE t (id int PRIMARY KEY, j json, jb jsonb, x float8, d interval, at timestamptz, b bytea, a int[], g grade, gs grade[], p pair, m mm, c char(3), "
               "long text, twice int GENERATED ALWAYS AS (2 * id) STORED)",
               """INSERT INTO t VALUES (1, '{"b":1,  "a":2}', 'null', 0.1::float8 + 0.2, '-1 day 2 hours', '0044-03-15 BC', '\\x00ff', '[0:1]={1,NULL}', 'good', '{bad}', (1, 'a,"b'), 1.5, 'x',
                  repeat(E'é\\t\\\\\\n', 400000))""", "INSERT INTO t (id, x) VALUES (2, 'NaN')",
               '''CREATE TABLE "odd; one"."it's ""a"" table" ("a, b" int)''', '''INSERT INTO "odd; one"."it's ""a"" table" VALUES (1), (1)''', "CREATE TABLE bare ()",
               "CREATE TABLE photos (id int, jpeg bytea)", "SELECT siding.set_attachment('photos', 'jpeg')", "INSERT INTO photos VALUES (1, 'x')", "CREATE TABLE gone AS SELECT 1 AS id"])
    tables = {"t": "*", '''"odd; one"."it's ""a"" table"''': "*", "photos": "id", "bare": "1"}
    with postgres() as (url, theirs):
        def exports(what):
            f.expect(export(f, depot, url, "--once").wait() == 0, f"exports: {what}: {export_log(f)}")
            named = {table: columns if columns != "*" else depot.one("SELECT string_agg(quote_ident(attname), ',') FROM pg_attribute WHERE attrelid = %s::regclass AND attnum > 0 AND NOT attisdropped", [table])
                     for table, columns in tables.items()}
            f.expect(not (odd := differences(depot, url, named)), f"equal: after {what}: {str(odd)[:400]}")
        theirs.execute("CREATE TABLE gone AS SELECT 'ours' AS note")
        f.expect(export(f, depot, url).wait(60) != 0 and "gone" in export_log(f), f"refuses: a table that it has not made: {export_log(f)}")
        f.expect(theirs.execute("TABLE gone").fetchall() == [("ours",)], "refuses: the table has changed")
        theirs.execute("DROP TABLE gone")
        exports("the first copy")
        theirs.execute("CREATE VIEW report AS SELECT id FROM t")
        for sql in ["UPDATE t SET id = id + 10, g = 'bad'", "ALTER TABLE t ADD unit text DEFAULT 'mm', DROP j, ALTER x TYPE text", "ALTER TYPE grade RENAME VALUE 'bad' TO 'poor'",
                    '''DELETE FROM "odd; one"."it's ""a"" table"''', "DROP TABLE gone; INSERT INTO bare DEFAULT VALUES", "SELECT siding.set_scope_column('t', 'id')", "TRUNCATE t"]:
            depot.rows(sql)
            exports(sql)
        got = theirs.execute("SELECT to_regclass('gone'), format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 't'::regclass AND attname = 'm'").fetchall()
        f.expect(got == [(None, "numeric(6,2)")], f"schema: {got}")


@case("wrong")
def export_shows_whole_transactions_while_everything_fails(f):
    """Each transaction books two entries in two tables, which cancel out, or takes both away. Nodes, the export and PostgreSQL are killed,
    links are cut, a column comes and goes, and the depot is restored from a backup."""
    rng = random.Random(f.opts.seed)
    depot = f.add("depot", flags=PROMPT)
    depot.run([sql for table in ("debits", "credits") for sql in (f"CREATE TABLE {table} (booking bigint, region int NOT NULL, amount int)", f"CREATE INDEX ON {table} (booking)",
                                                                  f"SELECT siding.set_scope_column('{table}', 'region')")])
    tablets = [f.add(f"tablet{n}", [depot], (1,), PROMPT) for n in range(2)]
    f.settle()
    is_over, torn, sizes = threading.Event(), [], set()

    def keep_trying(step):
        while not is_over.is_set():
            try:
                step()
            except psycopg.Error:
                time.sleep(0.05)

    def book(node, own):
        with connect(node.port) as conn:
            while not is_over.wait(0.01):
                first = own.getrandbits(50)
                last, amount = first + own.choice([0] * 30 + [700]), own.randrange(1, 99)
                conn.execute(f"INSERT INTO debits (booking, region, amount) SELECT generate_series({first}, {last}), 1, {amount}; "
                             f"INSERT INTO credits SELECT generate_series({first}, {last}), 1, -{amount}")
                some = f"booking BETWEEN {first} AND {last}"
                conn.execute(own.choice([f"DELETE FROM debits WHERE {some}; DELETE FROM credits WHERE {some}",
                                         f"UPDATE debits SET amount = 100 WHERE {some}; UPDATE credits SET amount = -100 WHERE {some}"]))

    with postgres_server() as (url, crash_postgres):
        def read():
            with psycopg.connect(url, autocommit=True) as conn:
                while not is_over.wait(0.005):
                    total, rows = conn.execute("SELECT sum(amount), count(*) FROM (SELECT amount FROM debits UNION ALL SELECT amount FROM credits) both_sides").fetchone()
                    sizes.add(rows)
                    torn.extend([total] if total else [])
        steps = [read, *[lambda node=node, own=random.Random(rng.random()): book(node, own) for node in f.nodes]]
        threads = [threading.Thread(target=keep_trying, args=[step]) for step in steps]
        exporters = [export(f, depot, url, "--interval-ms", "20")]

        def restart(node):
            node.kill()
            node.start()

        def restart_export():
            f.expect(exporters[-1].poll() is None, f"stays-up: the export has ended: {export_log(f)}")
            exporters[-1].kill()
            exporters.append(export(f, depot, url, "--interval-ms", "20"))

        def restore_depot():
            f.require(back_up(f, depot).returncode == 0, "set-up: the backup failed")
            time.sleep(0.5)
            restore(f, depot)
        faults = [restart_export, crash_postgres, lambda: restart(depot), lambda: restart(rng.choice(tablets)), lambda: rng.choice(tablets).cut(),
                  lambda: [it.heal() for it in tablets], lambda: depot.run(["ALTER TABLE debits ADD brief int DEFAULT 1", "SELECT pg_sleep(0.2)", "ALTER TABLE debits DROP brief"])]
        try:
            [it.start() for it in threads]
            for fault in [*rng.sample(faults * 2, 2 * len(faults)), restore_depot, *rng.sample(faults, len(faults))]:
                seen = len(sizes)
                f.require(until(lambda least=seen + 2: len(sizes) > least, 120), f"resumes: PostgreSQL stands still: {export_log(f)}")
                fault()
            is_over.set()
            [it.join() for it in threads]
            [it.heal() for it in tablets]
            f.sync()
            tables = dict.fromkeys(["debits", "credits"], "booking, region, amount")
            f.expect(until(lambda: not differences(depot, url, tables), 60, 0.5), f"equal: {differences(depot, url, tables)} {export_log(f)}")
        finally:
            is_over.set()
            [(it.kill(), it.wait()) for it in exporters]
    f.expect(not torn, f"whole: PostgreSQL has shown the totals {torn[:5]}")
    f.note(len(sizes), "sizes were seen, up to", max(sizes))
