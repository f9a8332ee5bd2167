"""A row of the backup has moved on from its first scope to one that survives the restore, and has been written there."""
from rig import case, until
from steps_holds import ALL, asks_for_a_release, reaches
from steps_promises import QUICK_COLLECTION
from steps_sync import DEFECTS, back_up, comes_to, restore


def tablet_writes_the_successor(f, write, wanted, flags=QUICK_COLLECTION):
    """Row 5 shows that the depot has rescued its rows."""
    depot, tablet = f.pair(DEFECTS[0], "INSERT INTO defects VALUES (2, 3, 'old'), (5, 3, 'old')", flags=flags)
    back_up(f, depot)
    depot.rows("SELECT siding.set_scope_column('defects', 'region')")
    reaches(f, tablet, ALL, [])
    depot.rows("UPDATE defects SET region = 1 WHERE id = 2")
    reaches(f, tablet, ALL, [("2", "old")])
    tablet.rows(write)
    f.sync()
    assert not flags or until(lambda: not tablet.rows("SELECT 1 FROM siding.collection WHERE tombstones > 0"), 60)
    restore(f, depot)
    asks_for_a_release(f, depot)
    depot.rows("SELECT siding.release('tablet')")
    f.sync()
    reaches(f, depot, "SELECT note FROM defects WHERE id = 5", [("old",)])
    comes_to(f, "deleted", depot, ALL, [*wanted, ("5", "old")], 5)


@case("loss", "TOOLS-405")
def rescue_brings_back_a_row_that_a_tablet_has_deleted(f):
    """The delete is in the tablet's own scope, of which nothing was lost."""
    tablet_writes_the_successor(f, "DELETE FROM defects", [])


@case("held", "TOOLS-405")
def rescue_leaves_a_row_that_a_tablet_has_updated(f):
    tablet_writes_the_successor(f, "UPDATE defects SET note = 'newer'", [("2", "newer")])


@case("held", "TOOLS-405")
def rescue_leaves_a_deleted_row_that_is_not_yet_collected(f):
    tablet_writes_the_successor(f, "DELETE FROM defects", [], flags=())
