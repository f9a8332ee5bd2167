"""What a tablet that joins a scope is sent of the rows that have left it."""
import base64
import os
import time

from rig import case, expected_failure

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
