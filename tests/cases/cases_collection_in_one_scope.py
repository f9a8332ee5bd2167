"""A row that has moved is collected in each of its scopes by itself, and by each depot in its own time."""
from rig import case, expected_failure, until
from steps_store import log
from steps_sync import DEFECTS

TOMBSTONES = "SELECT count(*) FROM siding.collection WHERE scope <> '1' AND tombstones > 0"
ENTRIES = "SELECT kind, row_data FROM siding.conflicts"


def update_late(f, is_collected):
    """The tablet that is away holds up only scope 1, so the office can collect the row in scope 2."""
    office = f.add("office", flags=["--collect-every-ms", "100" if is_collected else "600000"])
    office.run([*DEFECTS, "INSERT INTO defects VALUES (1, 2, 'new')", "UPDATE defects SET region = 1"])
    second = f.add("second", [office], flags=["--collect-every-ms", "600000"])
    tablet = f.add("tablet", [second], (1,))
    f.settle()
    tablet.cut()
    tablet.rows("UPDATE defects SET note = 'late'")
    office.run(["UPDATE defects SET region = 2", "DELETE FROM defects"])
    f.sync(second)
    if is_collected and not (until(lambda: not office.one(TOMBSTONES), 60) and second.one(TOMBSTONES)):
        raise RuntimeError("set-up: only the office should have collected the row")
    tablet.heal()
    tablet.rows("SELECT siding.sync_now()")
    f.sync()
    # A new connection begins with an audit, so the depots then agree either way.
    second.stop()
    second.start()
    f.agree([office, second], ["SELECT siding.fingerprint()"])
    return office, second


@case("held", "SYNC-992")
def late_update_is_listed_if_only_one_depot_has_collected_its_row(f):
    for node in update_late(f, is_collected=True):
        f.expect((found := node.rows(ENTRIES)) == [("update_delete", {"id": 1, "note": "late"})], f"listed: {node.name} has {found}")
        f.expect(not node.rows("TABLE defects"), f"stays-deleted: {node.name} shows the row")


def needs_no_repair(f, is_collected):
    for node in update_late(f, is_collected):
        f.expect("repairing" not in log(node), f"no repair: {node.name} has needed one")


@case("held", "SYNC-992")
def late_update_needs_no_repair_if_no_depot_has_collected_its_row(f):
    needs_no_repair(f, is_collected=False)


@expected_failure
@case("promise", "SYNC-992")
def late_update_needs_no_repair_if_only_one_depot_has_collected_its_row(f):
    needs_no_repair(f, is_collected=True)
