"""What a tablet that joins a scope is sent of the rows that have left it."""
import base64
import os
import time

from rig import case, expected_failure, until

DEFECTS = ["CREATE TABLE defects (id bigserial PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('defects', 'region')"]


def notes_on_a_later_tablet(f, region):
    depot = f.add("depot")
    depot.run(DEFECTS)
    f.add("first", [depot], [1])
    notes = [base64.b85encode(os.urandom(24)).decode() for _ in range(50)]
    for note in notes:
        depot.rows("INSERT INTO defects (region, note) VALUES (%s, %s)", [region, note])
    f.sync()
    depot.run(["UPDATE defects SET region = 99"])
    f.sync()
    time.sleep(45)
    tablet = f.add("second", [depot], [1])
    f.sync()
    f.require(tablet.one("SELECT count(*) FROM defects") == 0, "set-up: the tablet shows rows")
    tablet.stop()
    files = b"".join(path.read_bytes() for path in tablet.dir.rglob("*") if path.is_file())
    found = sum(note.encode() in files for note in notes)
    f.expect(not found, f"hole: {found} of 50 notes are on the disk of a tablet that joined after their rows had left its scope")


@expected_failure
@case("hole", "USER-4")
def a_later_tablet_gets_no_values_of_rows_that_left(f):
    """A tablet that joins a scope downloads the values of all rows that have ever left it."""
    notes_on_a_later_tablet(f, 1)


@case("held")
def a_later_tablet_gets_no_values_of_other_scopes(f):
    notes_on_a_later_tablet(f, 2)


def first_sync_after(f, statement):
    depot = f.add("depot")
    depot.run([*DEFECTS, "INSERT INTO defects (region, note) SELECT 1, md5(g::text) FROM generate_series(1, 20000) g"])
    f.add("first", [depot], [1])
    f.settle()
    depot.run([statement])
    f.sync()
    until(lambda: not depot.rows("SELECT * FROM siding.collection"), 90)
    time.sleep(10)
    tablet = f.add("second", [depot], [1])
    f.sync()
    rows, received = tablet.one("SELECT count(*) FROM defects"), tablet.one("SELECT sum(bytes_received)::bigint FROM siding.peers")
    f.note(f"a new tablet shows {rows} rows, and has downloaded {received} bytes")
    f.expect(received < 100_000, f"cost: {received} bytes for an empty scope")


@expected_failure
@case("promise", "USER-3")
def archived_rows_cost_a_new_tablet_nothing(f):
    """Rows that have moved to another scope cost every later tablet of their first scope more than if they had stayed."""
    first_sync_after(f, "UPDATE defects SET region = 99")


@case("held")
def deleted_rows_cost_a_new_tablet_nothing(f):
    first_sync_after(f, "DELETE FROM defects")
