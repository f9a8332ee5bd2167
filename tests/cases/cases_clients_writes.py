"""Writes that end otherwise than in PostgreSQL."""
import psycopg
from rig import case, connect
from steps_photos import postgres


def ends_as_in_postgresql(f, write):
    def outcome(conn):
        conn.execute("CREATE TABLE gauges (id int UNIQUE, mm numeric(10, 4), is_gone bool DEFAULT false)")
        try:
            write(conn)
        except psycopg.Error as error:
            return error.sqlstate
        return conn.execute("SELECT g::text FROM gauges g ORDER BY 1").fetchall()
    with postgres() as (_, theirs), connect(f.add("depot").port) as ours:
        f.expect((got := outcome(ours)) == (wanted := outcome(theirs)), f"alike: {got} for {wanted}")


def prepared_insert(f, declared):
    ends_as_in_postgresql(f, lambda conn: conn.execute(f"PREPARE add({declared}) AS INSERT INTO gauges VALUES (1, $1); EXECUTE add(1.2345)"))


@case("wrong", "DRIVER-8")
def prepare_ignores_a_parameters_scale(f):
    prepared_insert(f, "numeric(10, 2)")


@case("held")
def prepare_takes_a_parameter_with_no_scale(f):
    prepared_insert(f, "numeric")


def load_binary_files(f, count):
    def write(conn):
        with conn.cursor().copy("COPY (SELECT 1.5) TO STDOUT BINARY") as copy:
            file = b"".join(map(bytes, copy))
        with conn.cursor().copy("COPY gauges (mm) FROM STDIN BINARY") as copy:
            copy.write(file * count)
    ends_as_in_postgresql(f, write)


@case("loss", "DRIVER-9")
def binary_copy_refuses_data_after_its_end(f):
    """Of two files that `cat` has joined, the second is dropped and COPY succeeds."""
    load_binary_files(f, 2)


@case("held")
def binary_copy_loads_one_file(f):
    load_binary_files(f, 1)
