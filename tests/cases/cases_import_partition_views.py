"""An imported partition shows other columns, or other rows, than in PostgreSQL."""
import psycopg
from rig import case
from steps_client import run_import
from steps_photos import postgres


def same_after_import(f, schema, statements, query, database="", left_out=None):
    depot = f.add("depot")
    with postgres() as (url, server):
        server.execute(f"CREATE DATABASE rail TEMPLATE template0 {database}")
        url = url.rpartition("/")[0] + "/rail"
        with psycopg.connect(url, autocommit=True) as theirs:
            theirs.execute(schema)
            f.require((done := run_import(f, url, depot)).returncode == 0, f"set-up: {done.stderr[-200:]}")
            for sql in statements:
                theirs.execute(sql)
                if (state := depot.state(sql)) == "42P01" and left_out and f"Left out: {left_out}" in done.stdout:
                    return
                f.require(state is None, f"set-up: {sql} gave {state}")
            ours, wanted = depot.rows(query), theirs.execute(query).fetchall()
            f.expect(ours == wanted, f"equal: {ours}, and PostgreSQL has {wanted}")


READINGS = """CREATE TABLE readings (id int, year int) PARTITION BY LIST (year);
    CREATE TABLE readings_2020 PARTITION OF readings FOR VALUES IN (2020); CREATE TABLE archive (LIKE readings);"""
MIGRATION = "ALTER TABLE readings ADD note text; ALTER TABLE archive ADD note text"
ARCHIVING = ["INSERT INTO readings VALUES (1, 2020, 'cracked')",
             "WITH old AS (DELETE FROM readings_2020 RETURNING *) INSERT INTO archive SELECT * FROM old"]


@case("loss", "DRIVER-404")
def imported_partition_has_a_column_that_is_added_later(f):
    """If the view kept the columns of the import, a job that archives the partition would drop the new column's values."""
    same_after_import(f, READINGS, [MIGRATION, *ARCHIVING], "TABLE archive")


@case("held", "DRIVER-404")
def imported_partition_has_a_column_that_was_added_before(f):
    same_after_import(f, READINGS + MIGRATION, ARCHIVING, "TABLE archive")


def empty_the_first_half(f, collation, left_out=None):
    schema = f"""CREATE TABLE towns (name text {collation}) PARTITION BY RANGE (name);
        CREATE TABLE towns_1 PARTITION OF towns FOR VALUES FROM (MINVALUE) TO ('m');
        CREATE TABLE towns_2 PARTITION OF towns FOR VALUES FROM ('m') TO (MAXVALUE); INSERT INTO towns VALUES ('Bath'), ('York')"""
    same_after_import(f, schema, ["DELETE FROM towns_1"], "TABLE towns", "LOCALE_PROVIDER icu ICU_LOCALE 'en-GB'", left_out)


@case("wrong", "DRIVER-405")
def imported_rows_stay_in_their_partitions_under_the_databases_collation(f):
    """The bounds are compared by bytes, so emptying one partition deletes another's rows. The report speaks only of sorting."""
    empty_the_first_half(f, "", "public.towns_1, public.towns_2")


@case("held", "DRIVER-405")
def imported_rows_stay_in_their_partitions_under_the_columns_collation(f):
    empty_the_first_half(f, 'COLLATE "en-x-icu"')


@case("held", "DRIVER-405")
def partitions_by_texts_of_digits_are_imported_or_reported(f):
    schema = """CREATE TABLE visits (month text) PARTITION BY RANGE (month); CREATE TABLE others PARTITION OF visits DEFAULT;
        CREATE TABLE early PARTITION OF visits FOR VALUES FROM ('2020-01') TO ('2020-07'); INSERT INTO visits VALUES ('2020-03'), ('2020-11')"""
    same_after_import(f, schema, ["DELETE FROM early"], "TABLE visits", "LOCALE_PROVIDER icu ICU_LOCALE 'en-GB'", "public.")


@case("wrong", "DRIVER-404")
def imported_partition_gains_several_columns_and_a_plain_view_none(f):
    schema = READINGS + "CREATE VIEW seen AS SELECT * FROM readings_2020; CREATE VIEW whole AS SELECT * FROM readings WHERE id > 0"
    changes = ["ALTER TABLE readings RENAME id TO number", 'ALTER TABLE readings ADD a int DEFAULT 7, ADD "B b" text',
               "INSERT INTO readings_2020 VALUES (1, 2020, DEFAULT, 'x')"]
    same_after_import(f, schema, changes, "SELECT * FROM readings_2020, seen, whole")
