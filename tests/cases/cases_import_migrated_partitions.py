"""Imported partitions after later migrations, and bounds of digits under the database's collation."""
from cases_import_partition_views import READINGS, same_after_import
from rig import case
from steps_client import run_import
from steps_photos import postgres
from steps_schema import take_schema, two_depots


def replace_a_column(f, written):
    steps = ["ALTER TABLE readings ADD depth int", "INSERT INTO readings VALUES (1, 2020, 3)", "ALTER TABLE readings ADD depth_new bigint",
             "ALTER TABLE readings RENAME depth TO depth_old", "ALTER TABLE readings RENAME depth_new TO depth", f"UPDATE {written} SET depth = 77"]
    same_after_import(f, READINGS, steps, "SELECT depth, depth_old FROM readings")


@case("wrong", "DRIVER-434")
def write_to_an_imported_partition_follows_a_renamed_column(f):
    replace_a_column(f, "readings_2020")


@case("held", "DRIVER-434")
def write_to_an_imported_parent_follows_a_renamed_column(f):
    replace_a_column(f, "readings")


@case("stuck", "DRIVER-434")
def imported_parent_can_add_a_column_under_a_name_that_a_rename_has_freed(f):
    same_after_import(f, READINGS, ["ALTER TABLE readings RENAME id TO old_id", "ALTER TABLE readings ADD id bigint"], "TABLE readings")


def empty_a_year(f, dash):
    schema = f"""CREATE TABLE visits (month text) PARTITION BY RANGE (month); CREATE TABLE others PARTITION OF visits DEFAULT;
        CREATE TABLE early PARTITION OF visits FOR VALUES FROM ('2020-01') TO ('2021-01');
        INSERT INTO visits VALUES ('2020{dash}05'), ('2021{dash}05')"""
    same_after_import(f, schema, ["DELETE FROM early"], "TABLE visits", "LOCALE_PROVIDER icu ICU_LOCALE 'en-GB'", "public.")


@case("wrong", "DRIVER-435")
def rows_with_other_signs_stay_in_partitions_whose_bounds_are_digits(f):
    """Emptying the partition of 2020 deletes the row of 2021, and keeps that of 2020."""
    empty_a_year(f, "_")


@case("held", "DRIVER-435")
def rows_with_hyphens_stay_in_partitions_whose_bounds_are_digits(f):
    empty_a_year(f, "-")


def add_on_each_depot(f, is_apart):
    north, south = two_depots(f)
    with postgres() as (url, theirs):
        theirs.execute(READINGS)
        f.require((done := run_import(f, url, north)).returncode == 0, f"set-up: {done.stderr[-200:]}")
    f.sync()
    if is_apart:
        south.cut()
    north.run(["ALTER TABLE readings ADD a int"])
    take_schema(south) if is_apart else f.sync()
    south.run(["ALTER TABLE readings ADD b int"])
    south.heal()
    f.sync()
    south.run(["ALTER TABLE readings ADD c int", "INSERT INTO readings VALUES (1, 2020, 3, 4, 5)"])
    part, whole = (south.rows(f"SELECT to_jsonb(t) FROM {name} t") for name in ("readings_2020", "readings"))
    f.expect(part == whole, f"equal: the partition has {part}, and its table {whole}")


@case("wrong", "DRIVER-439")
def imported_partition_gains_columns_after_a_fork(f):
    add_on_each_depot(f, True)


@case("wrong", "DRIVER-439")
def imported_partition_gains_columns_from_two_depots(f):
    add_on_each_depot(f, False)
