"""A report that reads PostgreSQL in one snapshot gets a state that the depot once had, whatever the export does meanwhile."""
import psycopg
from rig import case, expected_failure
from steps_client import export_once
from steps_photos import postgres

OPEN_DEFECTS = "SELECT count(*) FILTER (WHERE status = 'open'), sum(depth) FROM defects"


def report_spans(f, migration):
    depot = f.add("depot")
    depot.run(["CREATE TABLE crews (id int)", "CREATE TABLE defects (id int PRIMARY KEY, status varchar(20) NOT NULL, depth int NOT NULL)",
               "INSERT INTO defects VALUES (1, 'open', 3), (2, 'open', 4), (3, 'closed', 5)"])
    with postgres() as (url, _), psycopg.connect(url, autocommit=True) as report:
        f.require(export_once(f, depot, url).returncode == 0, "set-up: the first export failed")
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM crews")
        depot.run([migration])
        f.require(export_once(f, depot, url).returncode == 0, "set-up: the second export failed")
        found = report.execute(OPEN_DEFECTS).fetchone()
        f.expect(found == (2, 12), f"whole: the report has {found} for the open defects and their depth, and the depot always had (2, 12)")


@case("wrong", "PLUG-1")
def report_in_postgresql_keeps_the_values_of_a_varchar_that_is_lengthened(f):
    report_spans(f, "ALTER TABLE defects ALTER status TYPE varchar(40)")


@expected_failure
@case("wrong", "PLUG-1")
def report_in_postgresql_keeps_the_values_of_an_integer_that_is_widened(f):
    report_spans(f, "ALTER TABLE defects ALTER depth TYPE bigint")


@case("held")
def report_in_postgresql_keeps_the_values_of_a_table_that_gains_a_column(f):
    report_spans(f, "ALTER TABLE defects ADD length int")


@expected_failure
@case("wrong", "PLUG-1")
def report_in_postgresql_keeps_its_rows_beside_a_conversion_a_rename_and_writes(f):
    report_spans(f, """ALTER TABLE defects ALTER depth TYPE numeric USING depth / 10.0; ALTER TABLE defects RENAME id TO number;
                       DELETE FROM defects WHERE number = 1; INSERT INTO defects VALUES (4, 'open', 9)""")


@expected_failure
@case("wrong", "PLUG-1")
def report_in_postgresql_keeps_the_values_that_are_none_of_their_columns_new_type(f):
    depot = f.add("depot")
    depot.run(["CREATE TABLE crews (id int)", "CREATE TABLE defects AS SELECT 'open' status"])
    with postgres() as (url, _), psycopg.connect(url, autocommit=True) as report:
        f.require(export_once(f, depot, url).returncode == 0, "set-up: the first export failed")
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM crews")
        depot.run(["ALTER TABLE defects ALTER status TYPE bool USING status = 'open'"])
        f.require(export_once(f, depot, url).returncode == 0, "set-up: the second export failed")
        f.expect(report.execute("SELECT count(status) FROM defects").fetchone() == (1,), "whole: the report reads NULL")
