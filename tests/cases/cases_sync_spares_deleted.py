"""The spare of a row that has moved on to its author's scope, and been written there."""
from rig import case
from steps_holds import ALL, asks_for_a_release, reaches
from steps_sync import DEFECTS, back_up, comes_to, restore


def author_writes_the_successor(f, write, wanted):
    """Row 5 shows that the spares have been merged."""
    depot, tablet = f.pair(DEFECTS[0])
    tablet.cut()
    depot.rows("SELECT siding.set_scope_column('defects', 'region', freeze => true)")
    back_up(f, depot)
    tablet.rows("INSERT INTO defects VALUES (2, 3, 'late'), (5, 3, 'late')")
    tablet.heal()
    reaches(f, tablet, ALL, [])
    depot.rows("UPDATE defects SET region = 1 WHERE id = 2")
    reaches(f, tablet, ALL, [("2", "late")])
    tablet.rows(write)
    f.sync()
    restore(f, depot)
    asks_for_a_release(f, depot)
    depot.rows("SELECT siding.release('tablet')")
    reaches(f, depot, "SELECT note FROM defects WHERE id = 5", [("late",)])
    comes_to(f, "kept", depot, ALL, [*wanted, ("5", "late")], 3)


@case("loss", "CORE-306")
def spare_brings_back_a_row_that_its_author_has_deleted(f):
    """The delete is in the tablet's own scope, of which nothing was lost."""
    author_writes_the_successor(f, "DELETE FROM defects", [])


@case("held")
def control_spare_leaves_its_authors_later_update(f):
    author_writes_the_successor(f, "UPDATE defects SET note = 'newer'", [("2", "newer")])
