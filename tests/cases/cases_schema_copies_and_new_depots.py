"""The only depot copies a table, a late row arrives, and the depot is joined or restored before the DROP."""
from rig import case, listed
from steps_schema import kept
from steps_sync import DEFECTS, TWO_DEFECTS, back_up, restore

COPY = """CREATE TABLE faults (LIKE defects); SELECT siding.set_scope_column('faults', 'region');
  INSERT INTO faults TABLE defects"""


def copy_and_drop(f, before, after, shown=listed):
    """`after` returns the depot that drops the table."""
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS, scopes=(1, 2))
    before(depot)
    depot.rows(COPY)
    tablet.rows("INSERT INTO defects VALUES (3, 1, 'cracked rail')")
    f.sync()
    dropper = after(depot)
    f.sync()
    dropper.rows("DROP TABLE defects")
    f.expect("cracked rail" in str(shown(dropper)), "listed: the row that the copy missed has gone without an entry")


@case("loss", "TOOLS-208")
def depot_that_joined_after_a_copy_drops_what_that_missed(f):
    copy_and_drop(f, lambda depot: None, lambda depot: f.add("second", [depot]))


@case("held")
def depot_that_joined_before_a_copy_lists_what_that_missed(f):
    copy_and_drop(f, lambda depot: f.add("second", [depot]).sync(), lambda depot: f.nodes[-1])


@case("loss", "TOOLS-209")
def only_depot_that_is_restored_to_before_a_copy_drops_what_that_missed(f):
    """The tablet brings the copy back, but not its record. So the row is among those that the drop's entry keeps."""
    copy_and_drop(f, lambda depot: back_up(f, depot), lambda depot: restore(f, depot), kept)


@case("held")
def only_depot_that_is_restored_to_after_a_copy_lists_what_that_missed(f):
    copy_and_drop(f, lambda depot: None, lambda depot: back_up(f, depot) or restore(f, depot))
