"""The WHERE of COPY FROM does not take a generated column for NULL."""
import psycopg
from rig import case, connect


def copies_where(f, condition):
    depot = f.add("depot")
    depot.run(["CREATE TABLE rails (metres int, centimetres int GENERATED ALWAYS AS (metres * 100) STORED)"])
    try:
        with connect(depot.port) as conn, conn.cursor().copy(f"COPY rails FROM STDIN WHERE {condition}") as copy:
            copy.write("1\n2\n")
    except psycopg.Error as error:
        f.expect(error.sqlstate in ("42P10", "42703", "0A000"), f"refused: {error.sqlstate}")
    else:
        f.expect((got := depot.rows("SELECT metres FROM rails")) == [(2,)], f"copied: it has succeeded, and the table has {got}")


@case("wrong", "QUILL-7")
def copy_whose_condition_reads_a_generated_column_is_right_or_refused(f):
    copies_where(f, "centimetres > 100")


@case("held")
def copy_whose_condition_reads_a_plain_column_is_right(f):
    copies_where(f, "metres > 1")
