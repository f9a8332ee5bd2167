"""When a prepared statement finds out that its result has other columns."""
import socket
import struct

import psycopg
from rig import case, connect
from steps_client import url_of


def answer_to_a_bind(f, change):
    node = f.add("alone")
    node.run(["CREATE TABLE jobs (id int)"])
    with psycopg.connect(url_of(node), sslmode="disable", autocommit=True) as conn:
        conn.pgconn.prepare(b"s", b"SELECT * FROM jobs")
        node.run([change])
        with socket.fromfd(conn.pgconn.socket, socket.AF_INET, socket.SOCK_STREAM) as wire:
            wire.settimeout(60)
            bind = b"\0s\0" + bytes(6)
            wire.sendall(b"B" + struct.pack("!i", 4 + len(bind)) + bind + b"S" + struct.pack("!i", 4))
            f.expect((got := wire.recv(1)) == b"E", f"as-postgresql: Bind is answered by {got}, not by an error")
        conn.close()


@case("promise", "DRIVER-104")
def bind_fails_once_a_statement_has_other_columns(f):
    """Only Execute fails. postgres.js prepares again only if Bind does, so its application gets 0A000 after a migration."""
    answer_to_a_bind(f, "ALTER TABLE jobs ADD note text")


@case("held", "DRIVER-104")
def execute_fails_once_a_statement_has_other_columns(f):
    node = f.add("alone")
    node.run(["CREATE TABLE jobs (id int)"])
    with connect(node.port) as conn:
        conn.pgconn.prepare(b"s", b"SELECT * FROM jobs")
        node.run(["ALTER TABLE jobs ADD note text"])
        f.expect(conn.pgconn.exec_prepared(b"s", []).error_field(ord("C")) == b"0A000", "as-postgresql: the statement ran")


@case("promise", "DRIVER-104")
def prepared_fetch_reads_another_cursor_of_its_name(f):
    with connect(f.add("alone").port) as conn:
        for length in (3, 5):
            conn.execute(f"CLOSE ALL; DECLARE c CURSOR WITH HOLD FOR SELECT 'a'::varchar({length})")
            f.expect(conn.execute("FETCH c", prepare=True).fetchall() == [("a",)], "as-postgresql: no row")
