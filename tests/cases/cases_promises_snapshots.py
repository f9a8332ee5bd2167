"""Snapshots, statements and values that meet a change of type."""
import subprocess
import threading
import time

import psycopg
from rig import answer, case, connect, fleet, listed, until
from steps_promises import LIMITS, TO_KMH
from steps_schema import take_schema

TO_TEXT = ["ALTER TABLE limits ALTER speed TYPE text USING speed || unit"]
SWAP = ["CREATE TABLE fresh AS SELECT * FROM limits", "DROP TABLE limits", "ALTER TABLE fresh RENAME TO limits"]


def read_twice_across(f, migration):
    """A REPEATABLE READ transaction reads a table before and after a depot's transaction arrives. It may get 40001, and no other rows."""
    depot, tablet = f.pair(*LIMITS)
    query = "SELECT * FROM limits ORDER BY id"
    with connect(tablet.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        before = conn.execute(query).fetchall()
        depot.run(["BEGIN", *migration, "COMMIT"])
        tablet.sync(5)  # A cure may make the merge wait for the reader.
        try:
            after = conn.execute(query).fetchall()
        except psycopg.errors.SerializationFailure:
            return
    f.expect(after == before, f"snapshot: it read {before} and then {after}; the depot has {depot.rows(query)}")


@case("wrong", "PROM-2")
def snapshot_shows_half_a_migration(f):
    """B9, B10: a peer's transaction converts speeds and rewrites their unit. An open snapshot reads 161 mph, which never was."""
    read_twice_across(f, TO_KMH)


@case("wrong", "PROM-2")
def snapshot_reads_rewritten_column_as_null(f):
    """B9, B10: a peer rewrites a column with USING. An open snapshot reads it as NULL."""
    read_twice_across(f, TO_TEXT)


@case("wrong", "PROM-2")
def snapshot_reads_swapped_table_as_empty(f):
    """B9, B10: a peer replaces a table by a copy, in one transaction. An open snapshot that had read it now finds it empty."""
    read_twice_across(f, SWAP)


@case("held")
def control_snapshot_across_plain_update(f):
    """The same with no DDL in the peer's transaction."""
    read_twice_across(f, ["UPDATE limits SET speed = speed * 1.609, unit = 'km/h'"])


@case("wrong", "PROM-2")
def statement_shows_half_a_migration(f):
    """B9, B10: the same within one READ COMMITTED statement, which calls a STABLE function."""
    depot, tablet = f.pair(*LIMITS, "CREATE FUNCTION speed_of(n int) RETURNS int STABLE LANGUAGE plpgsql"
                                    " AS $$ BEGIN RETURN (SELECT speed FROM limits WHERE id = n); END $$")
    (migration := threading.Timer(1, depot.run, [["BEGIN", *TO_KMH, "COMMIT"]])).start()
    rows = answer(tablet, "SELECT speed, speed_of(id), unit, pg_sleep(3) FROM limits")
    migration.join()
    f.expect(str(rows).startswith("ERROR 40001") or all(row[0] == row[1] for row in rows), f"snapshot: one statement read {rows}")


@case("loss", "PROM-2")
def dump_loses_rows_to_a_peers_migration(f):
    """B9, B10: another depot's migration arrives during pg_dump. The dump must have the table's rows, or fail."""
    depot = f.add("depot")
    depot.run([*LIMITS, "CREATE TABLE earlier AS SELECT i, md5(i::text) FROM generate_series(1, 200000) i"])
    other = f.add("other", [depot])
    f.settle()
    for migration in TO_TEXT, SWAP:
        url = f"postgresql://siding:{fleet.PASSWORD}@127.0.0.1:{other.port}/siding"
        dump = subprocess.Popen(["/usr/lib/postgresql/15/bin/pg_dump", url], stdout=subprocess.PIPE, text=True)
        next(line for line in dump.stdout if line.startswith("COPY public.earlier"))
        depot.run(["BEGIN", *migration, "COMMIT"])
        other.sync(5)
        rows = dump.stdout.read().partition("COPY public.limits")[2].partition("\\.")[0].splitlines()[1:]
        f.expect(dump.wait() or len(rows) == 2 and "\\N" not in "".join(rows), f"dump: pg_dump succeeded, and has these rows of limits: {rows}")
        f.sync()


def write_under_the_losing_cast(f, loser):
    depot = f.add("depot")
    depot.run(["CREATE TABLE assets (id int PRIMARY KEY, size int)", "INSERT INTO assets VALUES (1, 100)"])
    other = f.add("other", [depot])
    f.settle()
    other.cut()
    depot.run([f"ALTER TABLE assets ALTER size TYPE {loser}", "UPDATE assets SET size = '488'"])
    time.sleep(0.1)
    take_schema(other)
    other.rows("ALTER TABLE assets ALTER size TYPE bigint")
    other.heal()
    f.sync()
    f.expect((got := answer(depot, "SELECT size FROM assets")) == [("488",)], f"converted: 488 now reads {got}; listed: {listed(depot)}")


@case("promise", "PROM-7")
def value_under_losing_cast_to_text_reads_null(f):
    """D26: one depot casts a column to text and writes '488'. Another's later cast to bigint wins. Both are plain casts, so the value must be cast."""
    write_under_the_losing_cast(f, "text")


@case("loss", "SCHEMA-35")
def text_under_losing_cast_is_cut_short(f):
    """The text is too long for the type that won. It must be listed whole, and text that fits must be cast."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE assets (id int PRIMARY KEY, tags text[], flags bit(2))"])
    other = f.add("other", [depot])
    f.settle()
    other.cut()
    depot.run(["ALTER TABLE assets ALTER tags TYPE text, ALTER flags TYPE text",
               "INSERT INTO assets VALUES (1, '{abc}', '101'), (2, '{abcdef}', NULL), (3, NULL, '10101')"])
    time.sleep(0.1)
    take_schema(other)
    other.rows("ALTER TABLE assets ALTER tags TYPE varchar(3)[], ALTER flags TYPE varbit(3)")
    other.heal()
    f.sync()
    got = answer(depot, "SELECT tags, flags FROM assets ORDER BY id")
    f.expect(got == [("{abc}", "101"), (None, None), (None, None)], f"converted: {got}")
    f.expect(until(lambda: all(it in str(listed(depot)) for it in ("abcdef", "10101")), 30), f"listed: {listed(depot)}")


@case("held")
def control_value_under_losing_cast_to_numeric(f):
    """The same if the loser was a cast to numeric."""
    write_under_the_losing_cast(f, "numeric")


@case("promise", "PROM-8")
def snapshot_is_refused_after_unrelated_columns_change(f):
    """B1, D12: another session drops one column and adds another, with a constant default. A snapshot's first read of the table must work."""
    node = f.add("alone")
    node.run(LIMITS)
    with connect(node.port) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1")
        node.run(["ALTER TABLE limits DROP unit", "ALTER TABLE limits ADD line int DEFAULT 5"])
        try:
            got = reader.execute("SELECT * FROM limits ORDER BY id").fetchall()
        except psycopg.Error as e:
            got = e.sqlstate
    f.expect(got == [(1, 100, 5), (2, 60, 5)], f"snapshot: it read {got}")


@case("promise", "PROM-13")
def repeated_parse_waits_for_a_change_of_type(f):
    """B1, D12: a session sends an INSERT that it has sent before, and waits for ALTER TYPE. Its parameter gets the new type."""
    node = f.add("alone")
    node.rows("CREATE TABLE assets (size text)")
    with connect(node.port) as migration, connect(node.port) as writer:
        insert = lambda: writer.pgconn.exec_params(b"INSERT INTO assets VALUES ($1)", [b"488"]).error_field(ord("C"))  # noqa: E731
        states = [insert()]
        migration.execute("BEGIN; ALTER TABLE assets ALTER size TYPE numeric USING size::numeric")
        (statement := threading.Thread(target=lambda: states.append(insert()))).start()
        until(lambda: node.one("SELECT count(*) FROM pg_locks WHERE NOT granted"), 60)
        migration.execute("COMMIT")
        statement.join()
    f.expect(states == [None, None], f"insert: {states}")


@case("promise", "PROM-13")
def parameter_keeps_its_type_from_before_a_lock(f):
    """B1, D12: an INSERT with an untyped parameter waits for ALTER TYPE. PostgreSQL takes the lock first, and so finds the new type."""
    node = f.add("alone")
    node.rows("CREATE TABLE assets (size text)")
    with connect(node.port) as migration:
        migration.execute("BEGIN; ALTER TABLE assets ALTER size TYPE numeric USING size::numeric")
        (commit := threading.Timer(1, migration.execute, ["COMMIT"])).start()
        try:
            node.rows("INSERT INTO assets VALUES (%s)", ["488"])
        except psycopg.Error as e:
            f.expect(False, f"insert: {e.sqlstate} {e}")
        commit.join()


@case("wrong", "PROM-15")
def snapshot_shows_half_of_its_own_nodes_migration(f):
    """B9: another session converts speeds and rewrites their unit, after a snapshot was taken and before its first read. It must not read 161 mph."""
    node = f.add("alone")
    node.run(LIMITS)
    query = "SELECT * FROM limits ORDER BY id"
    with connect(node.port) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        before = node.rows(query)
        node.run(["BEGIN", *TO_KMH, "COMMIT"])
        after = reader.execute(query).fetchall()
    f.expect(after == before, f"snapshot: {before} was read as {after}")


@case("wrong", "PROM-50")
def snapshot_reads_values_that_a_narrower_type_cannot_hold(f):
    """B9: another session makes values fit and narrows their type. An older snapshot reads them as they were. A wider type does not even stop its updates."""
    node = f.add("alone")
    changes = [("bigint", "5000000000", "int"), ("varchar(9)", "123456", "varchar(3)"), ("numeric(9, 1)", "12345.6", "numeric(3, 1)"), ("numeric(9, 3)", "1.435", "numeric(9, 1)")]
    for old, value, new in changes:
        node.run(["DROP TABLE IF EXISTS gauges", f"CREATE TABLE gauges (width {old})", f"INSERT INTO gauges VALUES ('{value}')"])
        with connect(node.port) as reader:
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            node.run(["UPDATE gauges SET width = '1'", f"ALTER TABLE gauges ALTER width TYPE {new}"])
            f.expect((got := reader.execute("SELECT width::text FROM gauges").fetchall()) == [(value,)], f"snapshot: {value} was read as {got}")
    for old, new in ("int", "bigint"), ("varchar(3)", "varchar(9)"), ("numeric(3, 1)", "numeric(9, 1)"), ("int", "text"):
        node.run(["DROP TABLE gauges", f"CREATE TABLE gauges (width {old})", "INSERT INTO gauges VALUES ('1')"])
        with connect(node.port) as writer:
            writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            node.rows(f"ALTER TABLE gauges ALTER width TYPE {new}")
            f.expect(writer.execute("UPDATE gauges SET width = '2'").rowcount == 1, f"updates: no row was found after {old} became {new}")


@case("wrong", "PROM-50")
def snapshot_casts_values_that_its_nodes_migration_had_replaced(f):
    """B9: another session turns metres into millimetres and then casts the column to int. An older snapshot must not read 1.435 as 1."""
    node = f.add("alone")
    node.run(["CREATE TABLE gauges (width numeric)", "INSERT INTO gauges VALUES (1.435)"])
    with connect(node.port) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.run(["BEGIN", "UPDATE gauges SET width = width * 1000", "ALTER TABLE gauges ALTER width TYPE int", "COMMIT"])
        try:
            got = reader.execute("SELECT width::text FROM gauges").fetchall()
        except psycopg.errors.SerializationFailure:
            return
    f.expect(got in ([("1.435",)], []), f"snapshot: 1.435 was read as {got}")


@case("promise", "PROM-51")
def insert_fails_after_its_own_nodes_using(f):
    """D12: another session converts a column with USING after a snapshot was taken. An INSERT that reads nothing must succeed, as in PostgreSQL."""
    node = f.add("alone")
    node.run(["CREATE TABLE limits (speed int)", "INSERT INTO limits VALUES (100)"])
    with connect(node.port) as writer:
        writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.rows("ALTER TABLE limits ALTER speed TYPE numeric USING speed * 1.61")
        state = writer.pgconn.exec_(b"INSERT INTO limits VALUES (80); COMMIT").error_field(ord("C"))
    f.expect(state is None, f"as-postgresql: the INSERT gave {state}")


@case("promise", "PROM-16")
def no_label_fits_between_two_concurrent_ones(f):
    """D27, D41: two depots each add a label at one place of an enum. A third label must fit between those two."""
    depot = f.add("depot")
    depot.rows("CREATE TYPE urgency AS ENUM ('low', 'high')")
    other = f.add("other", [depot])
    f.settle()
    other.cut()
    depot.rows("ALTER TYPE urgency ADD VALUE 'soon' BEFORE 'high'")
    take_schema(other)
    other.rows("ALTER TYPE urgency ADD VALUE 'medium' BEFORE 'high'")
    other.heal()
    f.sync()
    third = depot.one("SELECT enum_range(NULL::urgency)::text[]")[2]
    f.expect(not (state := depot.state(f"ALTER TYPE urgency ADD VALUE 'today' BEFORE '{third}'")), f"label: {state}")
    depot.rows(f"ALTER TYPE urgency ADD VALUE 'tonight' BEFORE '{third}'")
    f.sync()
    for node in depot, other:
        labels = node.one("SELECT array_agg(label::text ORDER BY label) FROM unnest(enum_range(NULL::urgency)) AS label")
        f.expect(labels[2:] == ["today", "tonight", third, "high"], f"in-order: {labels}")


@case("promise", "PROM-16")
def thirty_labels_do_not_fit_at_one_place(f):
    """D41: each new label goes before the last one, as with a label for "other". PostgreSQL numbers them anew when it must."""
    depot = f.add("depot")
    depot.rows("CREATE TYPE cause AS ENUM ('wear', 'other')")
    states = [depot.state(f"ALTER TYPE cause ADD VALUE 'cause {n}' BEFORE 'other'") for n in range(30)]
    f.expect(not any(states), f"label: {states}")
