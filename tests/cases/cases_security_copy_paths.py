"""Indirect ways from a scoped table to one that every tablet has."""
import psycopg

from rig import case, connect
from steps_privacy import DEFECTS, SECRET


def copy_to_a_newer_table(f, *ways):
    """Each way is a list of statements, in which @ is a new unscoped table. Its last statement may be refused."""
    depot, tablet = f.pair(*DEFECTS, "CREATE FUNCTION a_note() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT max(note) FROM defects); END'")
    for number, way in enumerate(ways):
        *setup, copy = [sql.replace("@", f"copy{number}") for sql in ["CREATE TABLE @ (note text, region int)", *way]]
        with connect(depot.port) as conn:
            for sql in setup:
                conn.execute(sql)
            try:
                if copy.startswith("COPY"):
                    with conn.cursor().copy(copy) as rows:
                        rows.write("1\n")
                else:
                    conn.execute(copy)
            except psycopg.errors.InsufficientPrivilege:
                pass
        f.sync()
        f.expect(SECRET not in str(tablet.rows(f"TABLE copy{number}")), f"private: scope 1's tablet shows scope 2's value after {copy}")


NULLS = "SELECT siding.set_scope_column('@', 'region', nulls => 'everywhere')"
DEFAULT = "ALTER TABLE @ ALTER note SET DEFAULT a_note()"
STEP = "CREATE FUNCTION step(text, int) RETURNS text LANGUAGE sql AS 'SELECT note FROM defects WHERE id = $2'"
STAGE = "INSERT INTO stage SELECT note FROM defects; INSERT INTO @ TABLE stage"


@case("hole", "ACCESS-5")
def scoped_values_are_copied_to_rows_with_no_scope(f):
    """Rows whose scope is NULL are on every tablet, just as those of an unscoped table are."""
    copy_to_a_newer_table(f, [NULLS, "INSERT INTO @ (note) SELECT note FROM defects"])


@case("hole", "ACCESS-6")
def scoped_values_pass_through_a_local_table(f):
    """A local table that is used for staging must keep its values as private as a temporary one does."""
    copy_to_a_newer_table(f, ["CREATE TABLE stage (note text)", "SELECT siding.set_replication('stage', 'local')", STAGE])


@case("hole", "ACCESS-7")
def scoped_values_pass_through_execute_copy_and_aggregates(f):
    """A function's result must be followed into an argument of EXECUTE, a default under COPY, and an aggregate's result."""
    copy_to_a_newer_table(f, ["PREPARE put(text) AS INSERT INTO @ VALUES ($1)", "EXECUTE put(a_note())"],
                          [DEFAULT, "COPY @ (region) FROM STDIN"],
                          [STEP, "CREATE AGGREGATE last_note(int) (sfunc = step, stype = text)", "INSERT INTO @ SELECT last_note(2)"])


@case("held")
def scoped_values_are_stopped_on_the_plain_ways(f):
    copy_to_a_newer_table(f, ["INSERT INTO @ (note) SELECT note FROM defects"], [NULLS, "INSERT INTO @ SELECT note, region FROM defects"],
                          ["CREATE TEMP TABLE stage (note text)", STAGE], ["INSERT INTO @ VALUES (a_note())"],
                          [DEFAULT, "INSERT INTO @ (region) VALUES (1)"], [STEP, "INSERT INTO @ SELECT step('', 2)"])
