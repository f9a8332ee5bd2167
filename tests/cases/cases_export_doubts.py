"""The export while a table is in doubt."""
import subprocess

from rig import answer, case, fleet
from steps_photos import postgres
from steps_sync import DEFECTS, founder, leave, regional_depot
from steps_holds import VISITS, reaches


def export_during_a_doubt(f, is_moved):
    office = founder(f, *DEFECTS, *VISITS, f"INSERT INTO defects VALUES (1, {1 if is_moved else 3}, 'old')", "INSERT INTO visits VALUES (1, 2, 'old')")
    hub = regional_depot(f, "hub", office, [], (2, 3))
    tablet = f.add("tablet", [office, hub], (1, 2) if is_moved else (2, 3))
    f.settle()
    leave(tablet, office, hub)
    office.rows("UPDATE defects SET region = 3 WHERE region = 1")
    both = "SELECT d.note, v.note FROM defects d, visits v"
    reaches(f, hub, both, [("old", "old")])
    with postgres() as (url, conn):
        def export():
            source = f"postgresql://siding:{fleet.PASSWORD}@127.0.0.1:{hub.port}/siding"
            return subprocess.run([f.opts.bin, "export", "--from", source, "--to", url, "--once"], capture_output=True, text=True, timeout=90)
        f.require((done := export()).returncode == 0, f"set-up: {done.stderr}")
        office.stop()
        tablet.run(["BEGIN", "UPDATE defects SET note = 'new'", "UPDATE visits SET note = 'new'", "COMMIT"])
        tablet.links["hub"].heal()
        reaches(f, hub, "SELECT note FROM visits", [("new",)])
        done = export()
        got = conn.execute(both).fetchall()
        f.expect(got in ([("old", "old")], [("new", "new")]), f"whole: the export ends with {done.returncode}, PostgreSQL has {got}, and the depot answers {answer(hub, both)}")


@case("wrong", "WAITS-1")
def export_shows_half_a_transaction_during_a_doubt(f):
    """A tablet updates a row that has moved, and one of another table. The regional depot has only the second, and exports it alone."""
    export_during_a_doubt(f, True)


@case("held")
def control_export_shows_a_whole_transaction_without_a_move(f):
    export_during_a_doubt(f, False)
