"""Open snapshots and transactions that meet a change of the schema.

Where a case has the argument `trigger`, `trigger=False` runs the same steps without the cause, and passes."""
import itertools
import subprocess
import time

from rig import Profile, answer, case, connect, fleet, listed, until
from steps_schema import EPOCH_TO_TIME, SPARES, VISITS, arrives, ask, in_background, lets_merge, two_depots

# A peer's migration under a running transaction

INVOICES = ["CREATE TABLE invoices (id int PRIMARY KEY, net int NOT NULL, rate int, note text)", "INSERT INTO invoices VALUES (1, 100, 2, 'new')"]
REWRITE = "ALTER TABLE invoices ALTER net TYPE bigint USING net * rate"

REBUILD = """BEGIN; CREATE TABLE rebuilt (LIKE invoices INCLUDING ALL); INSERT INTO rebuilt SELECT * FROM invoices;
             DROP TABLE invoices; ALTER TABLE rebuilt RENAME TO invoices; COMMIT"""


@case("wrong", "SCHEMA-4")
def snapshot_loses_values_to_merged_migration(f, trigger=True):
    """A REPEATABLE READ transaction reads a table twice. A peer's migration arrives in between, and it gets NULLs, or no rows."""
    depot, tablet = f.pair(*INVOICES)
    for migration in (REWRITE, REBUILD) if trigger else ["UPDATE invoices SET net = net * rate"]:
        with connect(tablet.port) as reader:
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            first = ask(reader, "SELECT id, net FROM invoices")
            depot.run([migration])
            lets_merge(tablet)
            second = ask(reader, "SELECT id, net FROM invoices")
            f.expect(second in (first, "ERROR 40001"), f"one-snapshot: {first}, and then {second}")
        f.sync()


@case("loss", "SCHEMA-4")
def dump_loses_rows_to_merged_migration(f, trigger=True):
    """pg_dump runs on one depot while the other rebuilds a table. It succeeds, and the dump has none of that table's rows."""
    north, south = two_depots(f, *INVOICES, "CREATE TABLE bulk AS SELECT md5(i::text) FROM generate_series(1, 100000) i")
    url = f"postgresql://siding:{fleet.PASSWORD}@127.0.0.1:{south.port}/siding"
    with subprocess.Popen(["/usr/lib/postgresql/15/bin/pg_dump", url], stdout=subprocess.PIPE, text=True) as dump:
        while (line := dump.stdout.readline()) and not line.startswith("COPY public.bulk"):
            pass
        north.run([REBUILD if trigger else "UPDATE invoices SET note = 'paid'"])
        lets_merge(south)
        rest = dump.stdout.read()
    f.expect(dump.returncode or "1\t100\t2\tnew" in rest, f"dump-is-whole: pg_dump succeeded, with {rest[rest.find('COPY public.invoices'):][:80]!r}")


@case("loss", "SCHEMA-3")
def open_transaction_overwrites_migrated_value(f, trigger=True):
    """READ COMMITTED: a row that the transaction has updated reads NULL in a column that a peer has since migrated, and the NULL is built on."""
    depot, tablet = f.pair(*INVOICES)
    with connect(tablet.port) as clerk:
        clerk.execute("BEGIN")
        clerk.execute("UPDATE invoices SET note = 'amended'" if trigger else "SELECT 1")
        depot.rows(REWRITE)
        lets_merge(tablet)
        outcome = [ask(clerk, sql) for sql in ("UPDATE invoices SET net = coalesce(net, 0) + 1", "COMMIT")]
    f.sync()
    net = depot.one("SELECT net FROM invoices")
    is_right = net in (201, 202) if outcome[-1] == "COMMIT" else net == 200
    f.expect(is_right or listed(depot), f"kept-or-listed: 100 was doubled and 1 was added ({outcome}), which gave {net}; nothing is listed")


@case("loss", "SCHEMA-3")
def running_update_overwrites_migrated_value(f, trigger=True):
    """An UPDATE is under way when a peer's change of type arrives. It reads the values written since as NULL, and overwrites them."""
    depot, tablet = f.pair("CREATE TABLE stock (id int PRIMARY KEY, n int)", "INSERT INTO stock VALUES (1, 100)")
    with connect(tablet.port) as holder, connect(tablet.port) as clerk:
        holder.execute("BEGIN")
        holder.execute("SELECT * FROM stock FOR UPDATE")
        finish = in_background(clerk, "UPDATE stock SET n = coalesce(n, 0) + 1")
        depot.run(["ALTER TABLE stock ALTER n TYPE numeric(10, 2)"] * trigger + ["UPDATE stock SET n = 200"])
        lets_merge(tablet)
        holder.execute("COMMIT")
        outcome = finish()
    f.sync()
    n = depot.one("SELECT n FROM stock")
    f.expect(n in (101, 200, 201) or listed(depot), f"kept-or-listed: n was 100 and then 200; adding 1 ({outcome}) gave {n}; nothing is listed")


@case("promise", "SCHEMA-11")
def open_insert_misses_merged_constraint(f, trigger=True):
    """A peer adds constraints to a table without keys, while a transaction that has inserted there is open. Its own node never lists the rows."""
    depot, tablet = f.pair("CREATE TABLE sites (id int PRIMARY KEY)", "CREATE TABLE log (id int, site int)", "INSERT INTO log VALUES (1, NULL)")
    with connect(tablet.port) as clerk:
        clerk.execute("BEGIN")
        trigger or clerk.execute("INSERT INTO sites VALUES (1)")
        clerk.execute("INSERT INTO log VALUES (1, 5)")
        depot.rows("ALTER TABLE log ADD PRIMARY KEY (id), ADD FOREIGN KEY (site) REFERENCES sites")
        lets_merge(tablet)
        time.sleep(6)  # The background check finishes with the merge.
        ask(clerk, "COMMIT")
    f.sync()
    f.agree([depot, tablet], ["SELECT * FROM log", "SELECT kind, row_data FROM siding.conflicts"], 10)


@case("wrong", "SCHEMA-14")
def serializable_overlooks_constraint_reads(f):
    """SERIALIZABLE commits histories that no serial order explains, by way of a foreign key and of ON CONFLICT. PostgreSQL gives 40001 for both."""
    node = f.add("alone")
    node.run(["CREATE TABLE sites (id int PRIMARY KEY, name text UNIQUE)", "CREATE TABLE calls (site int REFERENCES sites)",
              "INSERT INTO sites VALUES (1, 'Nidd'), (2, 'old')", "INSERT INTO calls VALUES (1), (1)"])
    with connect(node.port) as first, connect(node.port) as second:
        for conn in first, second:
            conn.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        calls = ask(first, "SELECT count(*) FROM calls WHERE site = 1")
        second.execute("DELETE FROM calls WHERE site = 1")
        finish = in_background(first, "DELETE FROM sites WHERE id = 1")
        outcomes = [ask(second, "COMMIT"), finish(), ask(first, "COMMIT")]
        f.expect(outcomes != ["COMMIT", "DELETE 1", "COMMIT"], f"serializable: one transaction saw {calls} calls of a site, and yet deleted the site")

        first.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM calls")
        second.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE sites SET name = 'new' WHERE id = 2; COMMIT")
        outcomes = [ask(first, sql) for sql in ("INSERT INTO sites VALUES (3, 'new') ON CONFLICT DO NOTHING", "SELECT id FROM sites WHERE name = 'new'", "COMMIT")]
        f.expect(outcomes != ["INSERT 0 0", [], "COMMIT"], "serializable: one transaction found a name both taken and absent")


@case("wrong", "SCHEMA-14")
def strict_serializable_report_misses_receipt(f, trigger=True):
    """In strict mode, a SERIALIZABLE report sees a batch closed while that commit waits for its peer. A receipt then still joins the closed batch."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE control (batch int)", "INSERT INTO control VALUES (1)", "CREATE TABLE receipts (batch int, amount int)"])
    node = f.add("strict", [depot], flags=["--strict"] * trigger)
    f.settle()
    node.heal(Profile(100, 1000, 0))
    time.sleep(3)
    with connect(node.port) as clerk, connect(node.port) as closer, connect(node.port) as report:
        clerk.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO receipts SELECT batch, 100 FROM control")
        closer.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE control SET batch = 2")
        finish = in_background(closer, "COMMIT")
        f.require(until(lambda: ask(report, "SELECT batch FROM control") == [("2",)], 10, 0.01), "set-up: the batch was not closed")
        report.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        seen = ask(report, "SELECT batch, (SELECT count(*) FROM receipts WHERE batch = 1) FROM control")
        outcomes = [finish(), ask(report, "COMMIT"), ask(clerk, "COMMIT")]
    f.expect(outcomes != ["COMMIT"] * 3, f"serializable: the report saw (batch, receipts of batch 1) = {seen}, and all three committed")


@case("wrong", "SCHEMA-17")
def left_join_for_update_pairs_wrong_rows(f):
    """READ COMMITTED: LEFT JOIN ... FOR UPDATE waits for a row whose join column changes, and returns it with its former partner."""
    node = f.add("alone")
    node.run(["CREATE TABLE crews (id int PRIMARY KEY)", "CREATE TABLE jobs (crew int)", "INSERT INTO crews VALUES (1), (2)", "INSERT INTO jobs VALUES (1)"])
    with connect(node.port) as planner, connect(node.port) as clerk:
        planner.execute("BEGIN; UPDATE jobs SET crew = 2")
        finish = in_background(clerk, "SELECT jobs.crew, crews.id FROM jobs LEFT JOIN crews ON crews.id = jobs.crew FOR UPDATE OF jobs")
        planner.execute("COMMIT")
        f.expect((rows := finish()) in ([("2", None)], [("2", "2")]), f"join-holds: joined on equality, it gives {rows}")


@case("wrong", "SCHEMA-4")
def snapshot_meets_its_own_nodes_migration(f):
    """Another session migrates a table after a snapshot was taken, but before its first read. That read is right, or fails."""
    node = f.add("alone")
    node.run(INVOICES)
    copy = "BEGIN; ALTER TABLE invoices ADD copy int; UPDATE invoices SET copy = net; ALTER TABLE invoices DROP net; ALTER TABLE invoices RENAME copy TO net; COMMIT"
    for migration in REWRITE, REBUILD, copy:
        with connect(node.port) as reader:
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            before = answer(node, "SELECT id, net FROM invoices")
            node.run([migration])
            f.expect((got := ask(reader, "SELECT id, net FROM invoices")) in (before, "ERROR 40001"), f"one-snapshot: {before} was read as {got}")


@case("wrong", "SCHEMA-26")
def snapshot_ignores_its_nodes_rules_after_an_unrelated_rewrite(f):
    """One table is rewritten after a snapshot. The transaction must still obey what its node then does to others, even once it has read that table."""
    for first, read in ("SELECT 1", [("1",)]), ("TABLE visits", [("1", "5")]):
        node = f.add(f"alone{len(f.nodes)}")
        trigger = "CREATE OR REPLACE FUNCTION guard() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {}; END$$"
        node.run([*VISITS, "INSERT INTO visits VALUES (1, 5)", "CREATE TYPE state AS ENUM ('new')", "CREATE TABLE jobs (state state)", trigger.format("RETURN NEW"),
                  "CREATE TRIGGER guard BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION guard()"])
        with connect(node.port) as conn:
            conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            node.run(["ALTER TABLE visits ADD token uuid DEFAULT gen_random_uuid()", trigger.format("RAISE 'closed'"), "ALTER TYPE state ADD VALUE 'parked'",
                      "CREATE INDEX ON jobs (state)", "CREATE TABLE fresh (n int)"])
            steps = [first, "INSERT INTO jobs VALUES ('new')", "INSERT INTO jobs VALUES ('parked')", "INSERT INTO fresh VALUES (1)", "CREATE INDEX ON fresh (n)",
                     "INSERT INTO notes VALUES ('refused')"]
            got = [ask(conn, sql) for sql in steps]
        f.expect(got == [read, *["INSERT 0 1"] * 3, "CREATE INDEX", "ERROR P0001"], f"as-postgresql: {got}")


@case("wrong", "SCHEMA-26")
def catalogs_show_a_snapshots_tables_after_a_rebuild(f):
    """As pg_dump does, a snapshot finds a table in the catalogs and then reads it. Its node has rebuilt the table before either."""
    node = f.add("alone")
    node.run(INVOICES)
    steps = "SELECT oid FROM pg_class WHERE relname = 'invoices'", "TABLE invoices", "SELECT 'invoices'::regclass::oid"
    before = [answer(node, sql) for sql in steps]
    with connect(node.port) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1")
        node.run([REBUILD])
        f.expect((got := [ask(reader, sql) for sql in steps]) == before, f"one-snapshot: {before} was read as {got}")


@case("wrong", "SCHEMA-34")
def snapshot_reads_rewritten_and_new_tables_in_turn(f):
    """A reader goes to and fro between a table that was rewritten after its snapshot, the catalogs, and newer objects. Each answer stays the same."""
    node, peer = two_depots(f, *VISITS, "INSERT INTO visits VALUES (1, 5)", "INSERT INTO notes VALUES ('a')")
    steps = {"TABLE notes": [("a", "3")], "TABLE visits": [("1", "5")], "TABLE fresh": [], "SELECT count(*) FROM pg_class WHERE relname = 'fresh'": [("0",)],
             "SELECT two()": [("2",)], "SELECT body, seen FROM notes, visits": [("a", "5")], "SELECT pages FROM notes": [("3",)]}
    with connect(node.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.run(["ALTER TABLE visits ALTER seen TYPE int USING seen * 2", "ALTER TABLE notes ADD pages int DEFAULT 3", "CREATE TABLE fresh (n int)",
                  "CREATE FUNCTION two() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END'"])
        for column in "author", "place":
            for prepares, (sql, wanted) in itertools.product([False, False, True, True], steps.items()):
                got = [tuple(map(str, row)) for row in conn.execute(sql, prepare=prepares)]
                f.expect(got == wanted, f"one-snapshot: {sql} gives {got}")
            f.sync()
            peer.rows(f"ALTER TABLE notes ADD {column} text")
            f.sync()
        conn.execute("TABLE visits")
        f.expect((got := ask(conn, "INSERT INTO fresh VALUES (1)")) == "INSERT 0 1", f"as-postgresql: {got}")


@case("wrong", "SCHEMA-34")
def reading_the_catalogs_takes_a_snapshots_new_column_away(f):
    """One table is rewritten after a snapshot, and another gets a column. A read of the catalogs must not make that column unknown."""
    node = f.add("alone")
    node.run([*VISITS, "INSERT INTO visits VALUES (1, 5)", "INSERT INTO notes VALUES ('a')"])
    with connect(node.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.run(["ALTER TABLE visits ADD token uuid DEFAULT gen_random_uuid()", "ALTER TABLE notes ADD pages int DEFAULT 3"])
        got = [ask(conn, sql) for sql in ("SELECT pages FROM notes", "SELECT count(*) > 0 FROM pg_class", "SELECT pages FROM notes")]
    f.expect(got == [[("3",)], [("True",)], [("3",)]], f"as-postgresql: {got}")


@case("promise", "SCHEMA-26")
def unrelated_merged_schema_fails_a_snapshots_ddl(f):
    """A peer changes one table. A REPEATABLE READ transaction may still migrate another, and must not then read half of the peer's change."""
    north, south = two_depots(f, *VISITS, "INSERT INTO visits VALUES (1, 5)")
    with connect(north.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE notes")
        south.run(["BEGIN; ALTER TABLE visits ADD twice int; UPDATE visits SET twice = seen * 2; COMMIT"])
        f.sync()
        got = [ask(conn, sql) for sql in ("ALTER TABLE notes ADD author text", "INSERT INTO notes VALUES ('a', 'b')", "SAVEPOINT s")]
        f.expect(ask(conn, "TABLE visits") in ([("1", "5")], "ERROR 40001"), "one-snapshot: it read the new column")
        got += [ask(conn, "ROLLBACK TO s"), ask(conn, "COMMIT")]
    f.expect(got[-1] == "COMMIT", f"finishes: {got}")


@case("stuck", "SCHEMA-69")
def concurrent_refresh_locks_readers_out(f):
    """While REFRESH CONCURRENTLY is open, others read the old rows without waiting, and it does not wait for readers. A plain one locks them out."""
    node = f.add("alone")
    node.run([*VISITS, "INSERT INTO visits VALUES (1, 1)", "CREATE MATERIALIZED VIEW latest AS TABLE visits", "CREATE UNIQUE INDEX ON latest (id)", "UPDATE visits SET seen = 2"])
    with connect(node.port) as admin, connect(node.port) as reader:
        for conn in admin, reader:
            conn.execute("SET lock_timeout = '1 s'")
        steps = [(reader, "BEGIN"), (reader, "DECLARE early CURSOR FOR SELECT seen FROM latest"), (admin, "BEGIN"), (admin, "REFRESH MATERIALIZED VIEW CONCURRENTLY latest"),
                 (reader, "SELECT seen FROM latest WHERE id = 1"), (admin, "COMMIT"), (reader, "FETCH ALL early"), (reader, "SELECT seen FROM latest"),
                 (admin, "REFRESH MATERIALIZED VIEW latest")]
        got = [ask(conn, sql) for conn, sql in steps][3:]
    f.expect(got == ["REFRESH MATERIALIZED VIEW", [("1",)], "COMMIT", [("1",)], [("2",)], "ERROR 55P03"], f"as-postgresql: {got}")


@case("stuck", "SCHEMA-114")
def report_with_a_temporary_table_never_binds_a_new_column(f):
    """Its own node has rewritten one table since its snapshot, and added a column to another. It can read both, in any order."""
    node = f.add("node")
    node.run([*VISITS, "INSERT INTO visits VALUES (1, 5)", "INSERT INTO notes VALUES ('a')"])
    with connect(node.port) as before, connect(node.port) as within:
        before.execute("CREATE TEMP TABLE scratch (id int)")
        for conn in before, within:
            conn.execute("SET statement_timeout = '30s'; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        within.execute("CREATE TEMP TABLE scratch (id int)")
        node.run([EPOCH_TO_TIME, "ALTER TABLE notes ADD grade int DEFAULT 2"])
        steps = {"SELECT seen FROM visits": [("5",)], "SELECT grade FROM notes": [("2",)], "CREATE TEMP TABLE picked AS SELECT seen FROM visits": "SELECT 1",
                 "CREATE TEMP VIEW grades AS SELECT grade FROM notes": "CREATE VIEW", "INSERT INTO scratch SELECT seen FROM visits": "INSERT 0 1",
                 "SELECT * FROM grades, picked, scratch": [("2", "5", "5")], "COMMIT": "COMMIT"}
        for conn in before, within:
            for sql, wanted in steps.items():
                f.require((got := ask(conn, sql)) == wanted, f"snapshot: {sql} gives {got}")


@case("stuck", "SCHEMA-112")
def index_on_a_temporary_table_costs_a_report_its_schema(f):
    """A REPEATABLE READ report indexes its temporary table. It still reads a table that a peer has migrated since its snapshot."""
    north, south = two_depots(f, *VISITS, "INSERT INTO visits VALUES (1, 5)")
    with connect(north.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TEMP TABLE picked AS SELECT id FROM visits")
        south.run([EPOCH_TO_TIME])
        f.sync()
        got = [ask(conn, sql) for sql in ("CREATE INDEX ON picked (id)", "ALTER TABLE picked ADD mark int", "SELECT seen FROM visits JOIN picked USING (id)",
                                          "DROP TABLE picked", "SELECT seen FROM visits", "COMMIT")]
    f.expect(got == ["CREATE INDEX", "ALTER TABLE", [("5",)], "DROP TABLE", [("5",)], "COMMIT"], f"snapshot: the report got {got}")


@case("stuck", "SCHEMA-113")
def new_column_of_a_peer_ends_a_report_that_calls_a_stable_function(f):
    """The function reads its caller's snapshot. Only one that reads the new column, which that snapshot lacks, has to fail."""
    north, south = two_depots(f, *VISITS, "INSERT INTO visits VALUES (1, 5)")
    queries = {"SELECT seen FROM visits WHERE id = 1": [("5",)], "SELECT count(*) FROM visits": [("1",)],
               "SELECT to_json(visits) FROM visits": "ERROR 40001", "SELECT (SELECT NEW_COLUMN FROM visits)": "ERROR 40001",
               "SELECT count(*) FROM visits WHERE NEW_COLUMN = 1": "ERROR 40001",
               "WITH w AS MATERIALIZED (TABLE visits) SELECT NEW_COLUMN FROM w": "ERROR 40001"}
    for number, (query, wanted) in enumerate(queries.items()):
        query = query.replace("NEW_COLUMN", f"c{number}")
        north.run([f"CREATE OR REPLACE FUNCTION look_up(int) RETURNS text STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN ({query}); END $$"])
        with connect(north.port) as conn:
            conn.execute("BEGIN; DECLARE report CURSOR FOR SELECT look_up(n) FROM generate_series(1, 2) n")
            south.run([f"ALTER TABLE visits ADD c{number} int; UPDATE visits SET c{number} = 1"])
            f.sync()
            f.expect((got := ask(conn, "FETCH report")) == wanted, f"snapshot: {query} gives {got}")
            conn.execute("ROLLBACK")


@case("wrong", "SCHEMA-72")
def refill_leaves_a_peers_snapshot_alone(f):
    """A depot copies a row and deletes it. That changes no schema, so an open transaction of a peer still sees its own node's DDL."""
    north, south = two_depots(f, "CREATE TABLE readings (id int)", "INSERT INTO readings VALUES (1)", "CREATE TABLE notes (id int)")
    with connect(south.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE readings")
        north.run(["BEGIN; INSERT INTO readings SELECT id + 1 FROM readings; DELETE FROM readings WHERE id = 1; COMMIT"])
        arrives(f, south, "TABLE readings", [("2",)])
        south.rows("ALTER TABLE notes ADD body text")
        f.expect((got := ask(conn, "INSERT INTO notes VALUES (1)")) == "INSERT 0 1", f"as-postgresql: the INSERT gives {got}")


@case("wrong", "SCHEMA-64")
def dump_mixes_two_schemas(f):
    """A migration rewrites one table, swaps two others and renames a label after a snapshot. The rows must fit the catalogs that the reader is shown."""
    node = f.add("alone")
    node.run([*VISITS, "CREATE TYPE grade AS ENUM ('low')", "CREATE TABLE marks AS SELECT 'low'::grade", "INSERT INTO notes VALUES ('a')",
              "CREATE TABLE live AS SELECT 1 AS n", "CREATE TABLE staging AS SELECT 2 AS n"])
    with connect(node.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.run(["ALTER TABLE visits ALTER seen TYPE int USING seen * 2", "ALTER TABLE live RENAME TO retired", "ALTER TABLE staging RENAME TO live",
                  "ALTER TYPE grade RENAME VALUE 'low' TO 'minor'", "ALTER TABLE notes ADD pages int DEFAULT 3"])
        got = [ask(conn, sql) for sql in ("SELECT enumlabel FROM pg_enum", "SELECT count(*) FROM pg_class WHERE relname = 'staging'", "SELECT to_json(notes)::text FROM notes")]
        for source in "live (n)", "staging (n)", "marks (grade)", "notes (body)", "visits", "notes (pages)", "visits", "notes":
            with conn.cursor().copy(f"COPY {source} TO STDOUT") as copy:
                got.append(b"".join(copy).decode().strip())
    f.expect(got == [[("low",)], [("1",)], [('{"body":"a","pages":3}',)], "1", "2", "low", "a", "", "3", "", "a\t3"], f"one-snapshot: {got}")


@case("wrong", "SCHEMA-34")
def one_statement_cannot_use_a_rewritten_table_and_a_new_column(f):
    """One table is rewritten after a snapshot, and another gets a column. A statement that uses both must be answered, as in PostgreSQL."""
    node = f.add("alone")
    node.run(VISITS)
    with connect(node.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.run(["ALTER TABLE visits ALTER seen TYPE int USING seen * 2", "ALTER TABLE notes ADD pages int"])
        f.expect((got := ask(conn, "SELECT seen, pages FROM visits, notes")) == [], f"as-postgresql: {got}")


@case("wrong", "SCHEMA-34")
def one_statement_joins_old_rows_and_new_objects(f):
    """The same with rows, a new table, a replaced one, and a type that the migration has dropped. Each table shows the snapshot's rows, and later statements are as before."""
    node = f.add("alone")
    node.run([*VISITS, SPARES[0], "ALTER TABLE visits ADD sev sev", "INSERT INTO visits VALUES (1, 10, 'high')", "INSERT INTO notes VALUES ('a')",
              "CREATE TABLE limits AS SELECT 60 AS speed"])
    with connect(node.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.run(["ALTER TABLE visits ALTER seen TYPE int USING seen * 2 + id, ALTER sev TYPE text", "DROP TYPE sev", "ALTER TABLE notes ADD pages int DEFAULT 3",
                  "BEGIN; CREATE TABLE rebuilt AS SELECT speed + 1 AS speed FROM limits; DROP TABLE limits; ALTER TABLE rebuilt RENAME TO limits; COMMIT",
                  "CREATE TABLE fresh AS SELECT 1 AS n", "INSERT INTO notes VALUES ('later')"])
        joined = "SELECT seen, sev, speed, pages, (SELECT count(*) FROM fresh) FROM visits, limits, notes WHERE id = 1"
        got = [ask(conn, sql) for sql in (joined, "SELECT count(*) FROM pg_class WHERE relname = 'fresh'", joined, "TABLE limits", "INSERT INTO notes VALUES ('own', 4)",
                                          "SELECT sum(pages) FROM notes", "COMMIT", "SELECT seen, speed FROM visits, limits")]
    row = [("10", "high", "60", "3", "0")]
    f.expect(got == [row, [("0",)], row, [("60",)], "INSERT 0 1", [("7",)], "COMMIT", [("21", "61")]], f"one-snapshot: {got}")


@case("promise", "SCHEMA-26")
def snapshot_obeys_the_keys_of_a_table_that_was_rewritten(f):
    """An insert into a table that was converted after the snapshot meets the converted keys. It cannot read or update half of the change."""
    node = f.add("alone")
    node.run([*VISITS, "INSERT INTO visits VALUES (1, 5)"])
    with connect(node.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.run(["UPDATE visits SET seen = 6", "ALTER TABLE visits ALTER id TYPE int USING id + 100"])
        conn.execute("INSERT INTO visits VALUES (1, 7) ON CONFLICT DO NOTHING; SAVEPOINT s")
        got = []
        for sql in ("INSERT INTO visits VALUES (101, 7)", "INSERT INTO visits VALUES (101, 7) ON CONFLICT (id) DO UPDATE SET seen = visits.seen + 1",
                    "INSERT INTO visits SELECT id + 1, seen FROM visits", "UPDATE visits SET seen = 0", "WITH gone AS (DELETE FROM visits RETURNING 9) INSERT INTO notes TABLE gone"):
            got.append(ask(conn, sql))
            conn.execute("ROLLBACK TO s")
        conn.execute("COMMIT")
    f.expect(got == ["ERROR 23505", *["ERROR 40001"] * 4], f"refuses: {got}")
    f.expect((got := answer(node, "TABLE visits ORDER BY id")) == [("1", "7"), ("101", "6")], f"inserts: {got}")


@case("promise", "SCHEMA-26")
def snapshot_cannot_insert_into_a_table_that_was_rewritten(f):
    """Another session rewrites a table after a REPEATABLE READ snapshot was taken. An insert into it must succeed, as in PostgreSQL."""
    node = f.add("alone")
    node.run([*VISITS, "INSERT INTO visits VALUES (1, 5)"])
    with connect(node.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.run(["ALTER TABLE visits ADD token uuid DEFAULT gen_random_uuid()"])
        got = [ask(conn, sql) for sql in ("INSERT INTO visits VALUES (2, 5)", "COMMIT")]
    f.expect(got[-1] == "COMMIT", f"as-postgresql: {got}")


@case("wrong", "SCHEMA-171")
def one_statement_uses_a_table_that_made_way_and_a_new_column(f):
    """After a snapshot, a table is renamed and a copy takes its name. Either name must give the snapshot's rows beside a new column."""
    node = f.add("alone")
    node.run([*VISITS, "INSERT INTO visits VALUES (1, 10)", "INSERT INTO notes VALUES ('a')", "CREATE TABLE limits AS SELECT 60 AS speed"])
    with connect(node.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.run(["BEGIN; CREATE TABLE rebuilt AS SELECT speed + 1 AS speed FROM limits; ALTER TABLE limits RENAME TO former; ALTER TABLE rebuilt RENAME TO limits; COMMIT",
                  "ALTER TABLE notes ADD pages int DEFAULT 3", "ALTER TABLE visits ALTER seen TYPE int USING seen * 2"])
        for tables in "limits, notes", "former, notes, visits", "limits, notes, visits":
            got = ask(conn, f"SELECT speed, pages FROM {tables}")
            f.require(got == [("60", "3")], f"one-snapshot: {tables} gave {got}")
