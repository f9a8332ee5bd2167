"""Dumps of tables that have listed rows or partitions."""
import subprocess

from rig import answer, case, until
from steps_client import run_import, url_of
from steps_dumps import DEFECTS, expect_same_tablets, restored
from steps_photos import postgres


def expect_all_rows(f, depot, table, count):
    rows = answer(depot, f"SELECT * FROM {table} ORDER BY id")
    f.require(len(rows) == count, f"set-up: the depot has {len(rows)} rows")
    new, complaint = restored(f, depot)
    got = answer(new, f"SELECT * FROM {table} ORDER BY id")
    f.expect(got == rows and not complaint, f"restores: {len(got)} of {count} rows; {complaint[:200]}")


def shorten_a_column(f, late):
    depot, tablet = f.pair("CREATE TABLE parts (id int PRIMARY KEY, name varchar(50) NOT NULL)", "INSERT INTO parts SELECT g, 'clip' FROM generate_series(1, 1000) g")
    tablet.cut()
    tablet.run([f"UPDATE parts SET name = '{late}' WHERE id = 7"])
    depot.run(["ALTER TABLE parts ALTER name TYPE varchar(10)"])
    tablet.heal()
    f.sync()
    f.note("listed:", answer(depot, "SELECT kind, row_data FROM siding.conflicts"))
    expect_all_rows(f, depot, "parts", 1000)


@case("loss", "OFFICE-1")
def dump_restores_a_table_whose_required_column_has_a_late_value_that_does_not_convert(f):
    """The value reads as NULL and is listed only as `schema`, so the label lacks `conflicts` and the table's COPY fails."""
    shorten_a_column(f, "insulated fishplate")


@case("held")
def dump_restores_a_table_whose_required_column_has_a_late_value_that_converts(f):
    shorten_a_column(f, "fishplate")


def scope_a_table_while_a_tablet_is_away(f, region):
    depot, tablet = f.pair("CREATE TABLE notes (id int PRIMARY KEY, region int)", "INSERT INTO notes SELECT g, 3 FROM generate_series(1, 999) g", scopes=(3,))
    tablet.cut()
    tablet.run([f"INSERT INTO notes VALUES (1000, {region})"])
    depot.run(["SELECT siding.set_scope_column('notes', 'region', freeze => true)"])
    tablet.heal()
    f.sync()
    closed = "SELECT coalesce(max(value::int), 0) FROM siding.rules WHERE rule = 'closed_rows'"
    f.require(until(lambda: f.sync() and depot.one(closed) <= 1, 60, 0.5), "set-up: the rows have not moved")
    f.note("listed:", answer(depot, "SELECT kind, row_data FROM siding.conflicts"))
    expect_all_rows(f, depot, "notes", 1000)


@case("loss", "OFFICE-2")
def dump_restores_a_table_with_a_listed_row_that_has_no_scope(f):
    """The row is listed as `not_null`, and the label says so, but the restore refuses it and with it the table."""
    scope_a_table_while_a_tablet_is_away(f, "NULL")


@case("held")
def dump_restores_a_table_whose_late_row_has_a_scope(f):
    scope_a_table_while_a_tablet_is_away(f, "3")


def expect_pg_restore(f, depot, table, *runs):
    """Each run is one pg_restore of the same archive."""
    subprocess.run(["pg_dump", "-Fc", "-f", f.dir / "archive", url_of(depot)], check=True, timeout=60)
    new = f.add("restored")
    complaint = "".join(subprocess.run(["pg_restore", "-d", url_of(new), *options, f.dir / "archive"], capture_output=True, text=True, timeout=60).stderr for options in runs)
    counts = [answer(node, f"SELECT count(*) FROM {table}") for node in (depot, new)]
    f.expect(counts[0] == counts[1] and not complaint, f"restores: {counts[1]} of {counts[0]} rows; {complaint[:250]}")


def restore_a_duplicate(f, *runs):
    depot, tablet = f.pair("CREATE TABLE parts (id int PRIMARY KEY, code text UNIQUE)", "INSERT INTO parts SELECT g, g FROM generate_series(1, 998) g")
    tablet.cut()
    depot.run(["INSERT INTO parts VALUES (999, 'clip')"])
    tablet.run(["INSERT INTO parts VALUES (1000, 'clip')"])
    tablet.heal()
    f.sync()
    expect_pg_restore(f, depot, "parts", *runs)


@case("loss", "OFFICE-6")
def listed_duplicates_are_restored_if_the_schema_comes_first_and_then_the_rows(f):
    """The label lets a unique index be built over duplicates, but not rows be copied under it."""
    restore_a_duplicate(f, ["--schema-only"], ["--data-only", "--disable-triggers"])


@case("held")
def listed_duplicates_are_restored_by_one_pg_restore(f):
    restore_a_duplicate(f, [])


def restore_an_imported_partitioned_table(f, *options):
    depot = f.add("depot")
    with postgres() as (url, conn):
        conn.execute("CREATE TABLE readings (id int, year int) PARTITION BY LIST (year); CREATE TABLE readings_2027 PARTITION OF readings FOR VALUES IN (2027);"
                     "INSERT INTO readings SELECT g, 2027 FROM generate_series(1, 1000) g")
        done = run_import(f, url, depot)
    f.require(done.returncode == 0, f"set-up: {done.stderr[-300:]}")
    expect_pg_restore(f, depot, "readings", options)


@case("promise", "OFFICE-7")
def parallel_pg_restore_fills_a_table_that_was_imported_with_partitions(f):
    """With --jobs, pg_restore says TRUNCATE ONLY before each COPY. The table refuses that, and stays empty."""
    restore_an_imported_partitioned_table(f, "--jobs", "4")


@case("held")
def serial_pg_restore_fills_a_table_that_was_imported_with_partitions(f):
    restore_an_imported_partitioned_table(f)


def reuse_the_key_of_an_orphans_parent(f, key):
    """A photograph of region 4 has lost its defect. Region 3's tablet then inserts a defect."""
    depot, tablet = f.pair(*DEFECTS, "CREATE TABLE photos (id int PRIMARY KEY, defect int NOT NULL REFERENCES defects)",
                           "SELECT siding.set_scope_parent('photos', 'defect')", "INSERT INTO photos VALUES (1, 1)", scopes=(3,))
    far = f.add("far", [depot], (4,))
    f.settle()
    far.cut()
    far.run(["INSERT INTO photos VALUES (2, 2)"])
    depot.run(["DELETE FROM defects WHERE id = 2"])
    far.heal()
    f.sync()
    tablet.run([f"INSERT INTO defects VALUES ({key}, 3)"])
    expect_same_tablets(f, depot, tablet, "SELECT id FROM photos ORDER BY id")
    listed = [answer(node, "SELECT kind, row_data FROM siding.conflicts") for node in f.nodes if node.name in ("depot", "restored")]
    f.expect(listed[0] and listed[0] == listed[1], f"listed: {listed[1]} and not {listed[0]}")


@case("hole", "OFFICE-8")
def restored_orphan_keeps_its_scope_and_its_entry_if_another_scope_has_its_parents_key(f):
    """The label leaves out a child whose key has exactly one parent, even if that is not its own."""
    reuse_the_key_of_an_orphans_parent(f, 2)


@case("held")
def restored_orphan_keeps_its_scope_and_its_entry_if_no_row_has_its_parents_key(f):
    reuse_the_key_of_an_orphans_parent(f, 5)
