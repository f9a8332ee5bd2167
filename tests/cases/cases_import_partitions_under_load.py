"""A migration of an imported partitioned table while a client reads."""
from concurrent.futures import ThreadPoolExecutor

from cases_import_partition_views import READINGS
from rig import answer, case, connect, until
from steps_client import run_import
from steps_photos import postgres
from steps_queries import outcome


def add_a_column_beside_a_reader(f, read):
    depot = f.add("depot")
    with postgres() as (url, theirs):
        theirs.execute(READINGS)
        f.require((done := run_import(f, url, depot)).returncode == 0, f"set-up: {done.stderr[-200:]}")
    with ThreadPoolExecutor() as pool, connect(depot.port) as migration:
        migration.execute("BEGIN; LOCK TABLE readings")
        reader = pool.submit(answer, depot, f"SELECT count(*) FROM {read}")
        f.require(until(lambda: depot.one("SELECT count(*) FROM pg_locks WHERE NOT granted"), 20, 0.05), "set-up: the reader does not wait")
        found = outcome(migration, "ALTER TABLE readings ADD note text"), outcome(migration, "COMMIT"), reader.result()
    f.expect(found == ("ALTER TABLE", "COMMIT", [("0",)]), f"migrates: {found}")


@case("stuck", "DRIVER-442")
def column_can_be_added_while_an_imported_partition_is_read(f):
    """The reader has the view and waits for the table, and the migration the reverse. A bare ALTER under load fails too."""
    add_a_column_beside_a_reader(f, "readings_2020")


@case("held", "DRIVER-442")
def column_can_be_added_while_an_imported_parent_is_read(f):
    add_a_column_beside_a_reader(f, "readings")
