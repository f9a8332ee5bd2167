"""What an open report in PostgreSQL reads of a column that changes its type, and what the export waits for."""
import psycopg
from rig import case, expected_failure
from steps_client import export_once
from steps_photos import postgres

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM crews"


def report_counts(f, value, new_type, condition):
    """The `condition` holds for the one row, both before the migration and after it."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE crews (id int)", f"CREATE TABLE defects AS SELECT {value} AS x"])
    query = f"SELECT count(*) FILTER (WHERE {condition}), min(x::text) FROM defects"
    with postgres() as (url, warehouse), psycopg.connect(url, autocommit=True) as report:
        f.require(export_once(f, depot, url).returncode == 0 and warehouse.execute(query).fetchone()[0] == 1, "set-up: the first export failed")
        report.execute(BEGIN)
        depot.run([f"ALTER TABLE defects ALTER x TYPE {new_type}"])
        f.require(export_once(f, depot, url).returncode == 0 and warehouse.execute(query).fetchone()[0] == 1, "set-up: the second export failed")
        f.expect((found := report.execute(query).fetchone())[0] == 1, f"whole: the report has {found}")


@expected_failure
@case("wrong", "TARE-8")
def report_in_postgresql_keeps_the_values_of_a_padded_column_that_becomes_text(f):
    report_counts(f, "'open'::char(8)", "text", "x = 'open'")


@expected_failure
@case("wrong", "TARE-8")
def report_in_postgresql_reads_no_value_that_neither_side_of_a_using_had(f):
    report_counts(f, "1.75::numeric(6, 2)", "numeric(6, 0) USING x * 100", "x IN (1.75, 175)")


@expected_failure
@case("wrong", "PLUG-1")
def report_in_postgresql_keeps_the_values_of_a_text_that_becomes_padded(f):
    report_counts(f, "'open'::text", "char(8)", "x = 'open'")


def change_type_beside_a_new_report(f, elsewhere):
    depot = f.add("depot")
    depot.run(["CREATE TABLE crews (id int)", "CREATE TABLE defects AS SELECT 3 depth"])
    with postgres() as (url, warehouse), psycopg.connect(url, autocommit=True) as report:
        warehouse.execute("CREATE DATABASE other")
        with psycopg.connect(url.rpartition("/")[0] + "/other", autocommit=True) as other:
            other.execute(elsewhere)
            f.require(export_once(f, depot, url).returncode == 0, "set-up: the first export failed")
            report.execute(BEGIN)
            depot.run(["ALTER TABLE defects ALTER depth TYPE bigint"])
            f.expect((done := export_once(f, depot, url)).returncode == 0, f"goes-on: the report began after the last round, but {done.stderr!r}")


@case("stuck", "TARE-9")
def change_of_type_does_not_wait_for_a_new_report_beside_a_writer_of_another_database(f):
    change_type_beside_a_new_report(f, "BEGIN; CREATE TABLE load ()")


@case("held")
def change_of_type_does_not_wait_for_a_new_report_beside_an_ended_write_of_another_database(f):
    change_type_beside_a_new_report(f, "CREATE TABLE load ()")
