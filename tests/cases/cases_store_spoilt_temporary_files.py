"""One bit goes wrong in the temporary file of an open transaction or of a sort."""
import os
from pathlib import Path

import psycopg
from rig import answer, case, connect

READINGS = ["CREATE TABLE readings (id int PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('readings', 'region')"]
NOTE = "'gauge=1435 ' || repeat('.', 2000)"
NOTES = "SELECT left(note, 10), count(*) FROM readings GROUP BY 1 ORDER BY 1"
ROWS = 50_000


def spoil_temporary_file(node, folder):
    """Turns one 1435 into 1434. The file has no name, so it is reached by the node's descriptor."""
    for path in Path(f"/proc/{node.proc.pid}/fd").iterdir():
        if path.exists() and os.readlink(path).startswith(str(folder)):
            with open(path, "r+b") as file:
                if (at := file.read(1 << 20).find(b"gauge=1435", 500_000)) > 0:
                    return os.pwrite(file.fileno(), b"4", at + 9)


def filled_depot(f, note):
    folder = f.dir / "temporary"
    folder.mkdir()
    depot = f.add("depot", start=False)
    depot.env = {"TMPDIR": str(folder)}
    depot.enrol().run([*READINGS, f"INSERT INTO readings SELECT n, 1, {note} FROM generate_series(1, {ROWS}) n"])
    return depot, folder


def update(f, spoils):
    depot, folder = filled_depot(f, "'unmeasured'")
    tablet = f.add("tablet", [depot], (1,))
    wanted = [("gauge=1435", str(ROWS))]
    with connect(depot.port) as conn:
        conn.execute("BEGIN")
        conn.execute(f"UPDATE readings SET note = {NOTE}")
        f.require(not spoils or spoil_temporary_file(depot, folder), "set-up: the transaction has no temporary file")
        try:
            conn.execute("COMMIT")
        except psycopg.Error:
            wanted = [("unmeasured", str(ROWS))]
    f.sync()
    for node in depot, tablet:
        f.expect((got := answer(node, NOTES)) == wanted, f"damage-is-not-served: {node.name} has {got}")


def sort(f, spoils):
    depot, folder = filled_depot(f, NOTE)
    with connect(depot.port) as conn:
        conn.execute("BEGIN; DECLARE sorted NO SCROLL CURSOR FOR SELECT note FROM readings ORDER BY md5(id::text); FETCH 1 FROM sorted")
        f.require(not spoils or spoil_temporary_file(depot, folder), "set-up: the sort has no temporary file")
        try:
            notes = {note[:10] for note, in conn.execute("FETCH ALL FROM sorted")}
        except psycopg.Error:
            return
    f.expect(notes == {"gauge=1435"}, f"damage-is-not-served: the query gives {notes}")


@case("wrong", "TALLY-1")
def large_transaction_does_not_commit_a_bit_that_its_temporary_file_has_spoilt(f):
    """The commit may fail, or have the values that the client wrote."""
    update(f, True)


@case("wrong", "TALLY-1")
def large_sort_does_not_return_a_bit_that_its_temporary_file_has_spoilt(f):
    sort(f, True)


@case("held")
def large_sort_returns_its_rows_through_a_sound_temporary_file(f):
    sort(f, False)


@case("held")
def large_transaction_commits_what_it_wrote_through_a_sound_temporary_file(f):
    update(f, False)
