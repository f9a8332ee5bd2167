"""Steps that the cases which record.py found share."""
import subprocess
import time

from rig import listed, until

DEFECTS = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('defects', 'region')"]
LIMITS = ["CREATE TABLE limits (id int PRIMARY KEY, speed int, unit text)", "INSERT INTO limits VALUES (1, 100, 'mph'), (2, 60, 'mph')"]
TO_KMH = ["ALTER TABLE limits ALTER speed TYPE int USING speed * 1.609", "UPDATE limits SET unit = 'km/h'"]
QUICK_COLLECTION = ["--collect-every-ms", "100"]


def siding(f, *words):
    subprocess.run(f.command(*words), check=True, capture_output=True)


def scope_taken_while_away(f, moves):
    depot, tablet = f.pair(*DEFECTS, scopes=(1, 2), flags=QUICK_COLLECTION)
    depot.run(["INSERT INTO defects VALUES (1, 1, 'open')", *[f"UPDATE defects SET region = {r}" for r in moves], "UPDATE defects SET note = 'mended'"])
    f.sync()
    tablet.cut()
    depot.run(["SELECT siding.set_scopes('tablet', ARRAY['2'])", "DELETE FROM defects"])
    until(lambda: not depot.rows("SELECT * FROM siding.collection WHERE scope = '1'"), 20)
    time.sleep(3)
    tablet.heal()
    f.sync()
    f.expect(not until(lambda: listed(depot), 8), f"listed: nobody's update was lost, and the depot lists {listed(depot)}")
