"""Steps that the cases of the schema share."""
import os
import subprocess
import threading

import psycopg
from rig import answer, connect, fleet, listed, until
from steps_photos import POSTGRES, postgres

EPOCH_TO_TIME = "ALTER TABLE visits ALTER seen TYPE timestamptz USING to_timestamp(seen)"
VISITS = ["CREATE TABLE visits (id int PRIMARY KEY, seen int)", "CREATE TABLE notes (body text)"]


def ask(conn, sql):
    """Rows as text, the command tag, or 'ERROR' and the SQLSTATE."""
    try:
        cursor = conn.execute(sql)
    except psycopg.Error as e:
        return f"ERROR {e.sqlstate}"
    if not cursor.description:
        return cursor.statusmessage
    return [tuple(None if value is None else str(value) for value in row) for row in cursor.fetchall()]


def in_background(conn, sql):
    """Starts a statement that is expected to wait. Gives a function that waits for its answer."""
    outcome = []
    thread = threading.Thread(target=lambda: outcome.append(ask(conn, sql)), daemon=True)
    thread.start()
    thread.join(1)

    def finish():
        thread.join(30)
        return outcome[0] if outcome else "no answer"
    return finish


def two_depots(f, *schema):
    north = f.add("north")
    north.run(schema)
    south = f.add("south", [north])
    f.settle()
    return north, south


def take_schema(node):
    """Makes a depot the schema's owner, by force if it is cut off."""
    node.run(["SET lock_timeout = 200", "SELECT siding.take_schema()"])


def apart(f, schema, on_north, on_south):
    """Two depots each run their statements while the link is cut, the southern one later and by force. Then they meet."""
    north, south = two_depots(f, *schema)
    south.cut()
    north.run(on_north)
    take_schema(south)
    south.run(on_south)
    south.heal()
    return north, south


def failure_to_restore(node, url, *options):
    """What goes wrong when a node's dump is restored in the PostgreSQL at `url`. Empty if nothing does."""
    dump = subprocess.run([POSTGRES / "pg_dump", "-h", "127.0.0.1", "-p", str(node.port), "-U", "siding", "--no-owner", "--no-security-labels", *options],
                          env={**os.environ, "PGPASSWORD": fleet.PASSWORD}, capture_output=True, text=True)
    restore = subprocess.run([POSTGRES / "psql", "-Xq", "-v", "ON_ERROR_STOP=1", url], input=dump.stdout, capture_output=True, text=True)
    return f"it fails: {dump.stderr}{restore.stderr}" if dump.returncode or restore.returncode else ""


def expect_checked(f, depots, dropped=(), answers=()):
    """After a fork, both depots list one definition for each piece of SQL in `dropped`, and no other.
    The dump restores in PostgreSQL, and all three give these answers to these statements."""
    f.settle()
    with postgres() as (url, restored):
        f.expect(not (failure := failure_to_restore(depots[0], url)), f"restores: {failure}")
        for name, conn in [("PostgreSQL", restored), *((depot.name, connect(depot.port)) for depot in depots)]:
            for sql, wanted in answers:
                with conn.transaction(force_rollback=True):
                    f.expect((got := ask(conn, sql)) == wanted, f"works: {sql} on {name} gives {got}")
    for depot in depots:
        entries = [sql for sql, in depot.rows("SELECT row_data ->> 'sql' FROM siding.conflicts WHERE kind = 'schema' AND row_data ? 'sql'")]
        f.expect(len(entries) == len(dropped) and all(any(part in sql for sql in entries) for part in dropped), f"listed: {depot.name} has {entries}")


def migrated_while_offline(f, schema, on_tablet, on_depot):
    depot, tablet = f.pair(*schema)
    tablet.cut()
    tablet.run(on_tablet)
    depot.run(on_depot)
    tablet.heal()
    f.sync()
    return depot


def kept(node):
    """The rows that its `removed` entries keep."""
    return node.rows("""SELECT r.table_name, column_name, r.row_data FROM siding.removed r
                        JOIN siding.conflicts c ON (c.row_id, kind) = (entry_id, 'removed') ORDER BY 1, 2, 3""")


def arrives(f, node, sql, wanted, seconds=40):
    until(lambda: answer(node, sql) == wanted, seconds, 0.5)
    return f.expect((got := answer(node, sql)) == wanted, f"syncs: after {seconds} s, {sql} on {node.name} gives {got}, not {wanted}")


def lets_merge(node):
    """Gives a peer's change time to arrive. A node may rightly hold it back while a transaction is open."""
    node.sync(5)


# A merge between the steps of a migration

def merged_during(f, before, after, trigger):
    """A depot runs one transaction. Between its two halves a connected tablet's insert and update arrive; without `trigger`, after its commit."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "INSERT INTO readings VALUES (1, 10)")
    with connect(depot.port) as admin:
        for sql in before:
            admin.execute(sql)
        trigger or tablet.cut()
        tablet.run(["INSERT INTO readings VALUES (2, 7001)", "UPDATE readings SET mm = 7002 WHERE id = 1"])
        trigger and lets_merge(tablet)
        for sql in [*after, "COMMIT"]:
            ask(admin, sql)
    tablet.heal()
    f.sync()
    return depot


def expect_kept(f, depot, values, *tables):
    seen = [answer(depot, f"SELECT * FROM {table}") for table in tables], listed(depot)
    lost = [value for value in values if value not in str(seen)]
    f.expect(not lost, f"kept-or-listed: the tablet's {lost} are gone; the tables and siding.conflicts have {seen}")


# Offline writes that a migration swallows

LIMITS = ["CREATE TABLE limits (id int PRIMARY KEY, mph int)", "INSERT INTO limits VALUES (1, 20), (2, 40)"]


def merged_past_the_lock(f, before, after):
    """As `merged_during`, on a depot where another session commits too, so that the transaction sees the tablet's writes."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "INSERT INTO readings VALUES (1, 10), (3, 30)", "CREATE TABLE log (n int)")
    with connect(depot.port) as admin:
        for sql in ["BEGIN", *before]:
            admin.execute(sql)
        tablet.run(["INSERT INTO readings VALUES (2, 7001)", "UPDATE readings SET mm = 7002 WHERE id = 1", "DELETE FROM readings WHERE id = 3"])
        f.sync()
        depot.rows("INSERT INTO log VALUES (1)")
        for sql in [*after, "COMMIT"]:
            admin.execute(sql)
    f.sync()
    return depot


def differs_from_postgresql(f, setup, query, wanted):
    node = f.add("alone")
    node.run(setup)
    f.expect((got := answer(node, query)) == wanted, f"as-postgresql: {query} gives {got}, not {wanted}")


SPARES = ["CREATE TYPE sev AS ENUM ('low', 'high')", "CREATE SEQUENCE numbers", "CREATE FUNCTION three() RETURNS int LANGUAGE sql AS 'SELECT 3'"]


def listed_after(f, steps):
    """For each pair of statements, a session runs the first on a new table, a tablet's update arrives, and the session runs the second.
    Gives the first statements of the pairs after which that update is listed."""
    tables = [f"readings{n}" for n in range(len(steps))]
    depot, tablet = f.pair("CREATE TABLE other AS SELECT i AS id, 0 AS n FROM generate_series(1, 200) i",
                           *[f"CREATE TABLE {table} (id int PRIMARY KEY, day int, mm int);"
                             f"INSERT INTO {table} SELECT i, i, 10 FROM generate_series(1, 200) i" for table in tables])
    for table, (before, after) in zip(tables, steps):
        with connect(depot.port) as conn:
            conn.execute(before.format(table))
            # An update that is under way when a change of type arrives gets 40001.
            f.sync()
            tablet.rows(f"UPDATE {table} SET mm = 7002 WHERE id = 1")
            f.sync()
            conn.execute(after.format(table))
    named = {name for name, in depot.rows("SELECT table_name::text FROM siding.conflicts WHERE row_data->>'mm' = '7002'")}
    return [before for table, (before, _) in zip(tables, steps) if table in named]


def expect_all_listed(f, steps):
    steps = [(f"{before} -- {n}", after) for n, (before, after) in enumerate(steps)]
    named = listed_after(f, steps)
    f.expect(len(named) == len(steps), f"kept-or-listed: nothing is listed after {[before for before, _ in steps if before not in named]}")


def expect_listed_after_first_copy(f, migrations):
    """Each migration has a first copy, after which a tablet's update arrives, and later steps that end in a DROP."""
    migrations = {f"readings{n}": it for n, it in enumerate(migrations)}
    depot, tablet = f.pair(*[f"CREATE TABLE {table} (id int PRIMARY KEY, mm int, note text); INSERT INTO {table} SELECT generate_series(1, 9), 10" for table in migrations])
    for table, (first, *later) in migrations.items():
        with connect(depot.port) as admin:
            admin.execute(first.format(table))
            f.sync()
            tablet.rows(f"UPDATE {table} SET mm = 7002 WHERE id = 1")
            f.sync()
            for sql in later:
                admin.execute(sql.format(table))
    got = answer(depot, "SELECT table_name, row_data->>'mm' FROM siding.conflicts ORDER BY 1")
    f.expect(got == [(table, "7002") for table in sorted(migrations)], f"listed: {got}")


def constant_function(name, parameters, value):
    return f"CREATE FUNCTION {name}({parameters}) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {value}'"
