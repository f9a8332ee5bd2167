"""The WHERE of a COPY FROM sees the table's whole row, as in PostgreSQL."""
import psycopg
from rig import case, connect
from steps_photos import postgres


def load(conn, statement, lines):
    conn.execute("CREATE TABLE readings (id int, mm int, source text DEFAULT 'file')")
    try:
        with conn.cursor().copy(statement) as copy:
            copy.write(lines)
    except psycopg.Error as error:
        return error.sqlstate
    return conn.execute("SELECT * FROM readings ORDER BY id").fetchall()


def loads_alike(f, statement, lines):
    with postgres() as (_, theirs), connect(f.add("depot").port) as ours:
        wanted, found = (load(conn, statement, lines) for conn in (theirs, ours))
    f.expect(found in (wanted, "0A000"), f"as PostgreSQL: {found}, and not {wanted}")


@case("wrong", "PLUG-6")
def copy_tests_the_whole_row_in_the_tables_order(f):
    loads_alike(f, "COPY readings (mm, id, source) FROM STDIN WHERE readings <> ROW(1, 2, 'a')::readings", "2\t1\ta\n1\t2\ta\n")


@case("promise", "PLUG-6")
def copy_tests_a_column_that_the_file_lacks(f):
    loads_alike(f, "COPY readings (id, mm) FROM STDIN WHERE source = 'file'", "1\t2\n")


@case("held")
def copy_tests_the_whole_row_if_the_file_has_the_tables_order(f):
    loads_alike(f, "COPY readings (id, mm, source) FROM STDIN WHERE readings <> ROW(1, 2, 'a')::readings", "1\t2\ta\n2\t1\ta\n")
