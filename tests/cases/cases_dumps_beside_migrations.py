"""Dumps, imports and snapshots that begin beside a migration."""
import subprocess

import psycopg

from rig import case, connect, until
from steps_client import url_of
from steps_photos import postgres


def dump_beside_a_migration(f, is_open):
    """The dump must fail, as PostgreSQL's does, or be of the database before the migration or after it."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE gauges (id int PRIMARY KEY, inches int)", "INSERT INTO gauges VALUES (1, 2), (2, 4)"])
    with connect(depot.port) as migration:
        migration.execute("BEGIN; ALTER TABLE gauges ADD mm int; UPDATE gauges SET mm = inches * 25; ALTER TABLE gauges DROP inches" + ("" if is_open else "; COMMIT"))
        dump = subprocess.Popen(["pg_dump", url_of(depot)], stdout=subprocess.PIPE, text=True)
        if is_open:
            until(lambda: depot.one("SELECT count(*) FROM pg_locks WHERE NOT granted") or dump.poll() is not None, 30)
            migration.execute("COMMIT")
    text = dump.communicate(timeout=60)[0]
    if dump.returncode == 0:
        new = f.add("restored")
        subprocess.run(["psql", "-qX", url_of(new)], input=text, stdout=subprocess.DEVNULL, text=True, timeout=60)
        got = [row for row, in new.rows("SELECT to_jsonb(g) FROM gauges g ORDER BY id")]
        whole = [[{"id": 1, "inches": 2}, {"id": 2, "inches": 4}], [{"id": 1, "mm": 50}, {"id": 2, "mm": 100}]]
        f.expect(got in whole, f"snapshot: pg_dump succeeded, and the dump has {got}")


@case("loss", "OFFICE-9")
def dump_that_begins_during_a_migration_has_the_old_column_or_the_new_ones_values(f):
    """The catalogs are the newest and the rows are the snapshot's, so the values are in neither column."""
    dump_beside_a_migration(f, True)


@case("held")
def dump_that_begins_after_a_migration_has_the_new_columns_values(f):
    dump_beside_a_migration(f, False)


def import_beside_a_migration(f, is_open):
    """The import must fail, or copy the database as it was before the migration or after it."""
    depot = f.add("depot")
    with postgres() as (url, conn), psycopg.connect(url, autocommit=True) as migration:
        conn.execute("CREATE TABLE gauges (id int PRIMARY KEY, width int); INSERT INTO gauges VALUES (1, 2), (2, 4)")
        migration.execute("BEGIN; ALTER TABLE gauges ADD mm int; UPDATE gauges SET mm = width * 25; ALTER TABLE gauges DROP width; ALTER TABLE gauges RENAME mm TO width"
                          + ("" if is_open else "; COMMIT"))
        running = subprocess.Popen([f.opts.bin, "import", "--from", url, "--to", url_of(depot)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if is_open:
            until(lambda: conn.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount or running.poll() is not None, 30)
            migration.execute("COMMIT")
        said = running.communicate(timeout=100)[0]
    if running.returncode == 0:
        got = depot.rows("SELECT * FROM gauges ORDER BY id")
        f.expect(got in ([(1, 2), (2, 4)], [(1, 50), (2, 100)]), f"snapshot: the depot has {got}, and the import said {said.splitlines()[-1]!r}")


@case("loss", "OFFICE-11")
def import_that_begins_while_a_column_is_being_replaced_has_its_old_or_new_values(f):
    """It takes a new snapshot if a table was replaced before its lock, but not if a column was."""
    import_beside_a_migration(f, True)


@case("held")
def import_that_begins_after_a_column_was_replaced_has_its_new_values(f):
    import_beside_a_migration(f, False)


def read_across_a_new_mode(f, mode):
    depot = f.add("depot")
    depot.run(["CREATE TABLE queue (id int PRIMARY KEY)", "INSERT INTO queue VALUES (1), (2), (3)"])
    with connect(depot.port) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        depot.run([f"SELECT siding.set_replication('queue', '{mode}')"])
        try:
            got = reader.execute("SELECT id FROM queue ORDER BY id").fetchall()
        except psycopg.errors.SerializationFailure:
            return
    f.expect(got == [(1,), (2,), (3,)], f"snapshot: the reader has {got}, and a new one {depot.rows('TABLE queue')}")


@case("wrong", "OFFICE-12")
def earlier_snapshot_has_the_rows_of_a_table_that_is_made_local(f):
    """The reader takes the new schema, and so looks for local rows, which its snapshot lacks."""
    read_across_a_new_mode(f, "local")


@case("held")
def earlier_snapshot_has_the_rows_of_a_table_that_is_kept_on_depots(f):
    read_across_a_new_mode(f, "depots")
