"""What drivers and the library's host are told."""

import psycopg
from rig import answer, case, connect, fleet, until
from steps_client import application
from steps_photos import postgres


def host_changes_directory(f, data):
    for name in ("app", "documents"):
        (f.dir / name).mkdir()
    with application(f, f.dir / "app") as (tell, node):
        tell("open", "data", data, "password", fleet.PASSWORD, "listen", f"127.0.0.1:{node.port}", "cache-mb", 64)
        f.require(answer(node, "CREATE TABLE notes (body text); INSERT INTO notes VALUES (repeat('x', 100000))") == [], "set-up: no note")
        tell("chdir", f.dir / "documents")
        f.expect((got := answer(node, "SELECT right(body, 1) FROM notes")) == [("x",)], f"reads: {got}")
        for _ in range(100):
            if got := answer(node, "INSERT INTO notes SELECT repeat(md5(n::text), 300) FROM generate_series(1, 20) n"):
                break
        f.expect(not got, f"writes: {got}")
        tell("close")


@case("stuck", "CLIENT-5")
def library_keeps_a_relative_folder_when_its_host_changes_directory(f):
    """Committed large values read as lost, and after a few megabytes every write fails."""
    host_changes_directory(f, "data")


@case("held")
def library_keeps_an_absolute_folder_when_its_host_changes_directory(f):
    host_changes_directory(f, f.dir / "app" / "data")


def merge_is_announced(f, change):
    depot, tablet = f.pair("CREATE TABLE limits (speed int)", "INSERT INTO limits VALUES (50)")
    with connect(tablet.port) as listener:
        listener.execute("LISTEN siding_merges")
        depot.rows(change)
        f.require(until(lambda: answer(tablet, "TABLE limits") == [("80",)], 30), "set-up: the change did not arrive")
        got = [it.payload for it in listener.notifies(timeout=10, stop_after=1)]
    f.expect("limits" in got, f"notified: the tablet's row has gone from 50 to 80, and its listener heard {got}")


@case("promise", "CLIENT-9")
def merge_of_a_conversion_is_announced(f):
    """A peer's `USING` changes every value of a column, and `siding_merges` does not name the table."""
    merge_is_announced(f, "ALTER TABLE limits ALTER speed TYPE int USING speed * 1.6")


@case("held")
def merge_of_an_update_is_announced(f):
    merge_is_announced(f, "UPDATE limits SET speed = speed * 1.6")


def prepared_statement_is_described_rightly(f, new_type):
    depot = f.add("depot")
    depot.run(["CREATE TABLE gauges (mm numeric(6, 2))"])
    with connect(depot.port) as conn:
        def column(result):
            return result.ftype(0), result.fmod(0)
        conn.pgconn.prepare(b"read", b"TABLE gauges")
        depot.rows(f"ALTER TABLE gauges ALTER mm TYPE {new_type}")
        result, expected = conn.pgconn.exec_prepared(b"read", []), column(conn.execute("TABLE gauges").pgresult)
        if result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) != b"0A000":
            f.expect(column(result) == expected, f"described: as {column(result)}, and not {expected}")


@case("wrong", "CLIENT-14")
def prepared_statement_notices_a_new_scale(f):
    """It goes on describing the column as numeric(6, 2). PostgreSQL fails with 0A000, on which drivers prepare it again."""
    prepared_statement_is_described_rightly(f, "numeric(8, 4)")


@case("held")
def prepared_statement_notices_a_new_type(f):
    prepared_statement_is_described_rightly(f, "float8")


def copy_reads_as_postgresql_does(f, data):
    def load(conn):
        conn.execute("CREATE TABLE yards (name text)")
        try:
            with conn.cursor().copy("COPY yards FROM STDIN (FORMAT csv, ENCODING 'WIN1252')") as copy:
                copy.write(data)
        except psycopg.DataError as error:
            return error.sqlstate
        return conn.execute("TABLE yards").fetchall()
    with postgres() as (_, theirs), connect(f.add("depot").port) as ours:
        got, expected = load(ours), load(theirs)
    f.expect(got == expected, f"same: {got}, and not {expected}")


@case("wrong", "CLIENT-15")
def copy_refuses_bytes_that_win1252_lacks(f):
    """The file is really UTF-8. PostgreSQL refuses its byte 0x81, and the node stores garbled text."""
    copy_reads_as_postgresql_does(f, "Łódź\r\n".encode())


@case("held")
def copy_reads_win1252(f):
    copy_reads_as_postgresql_does(f, "Café – £5\r\n".encode("cp1252"))
