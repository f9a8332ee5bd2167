"""A depot's history of an offline write to a row that it has deleted."""
from rig import case
from steps_merges import pause, resume
from steps_policies import STOCK, SUM


def take_from_a_deleted_row(f, *policy):
    depot, tablet = f.pair(*STOCK, *policy)
    pause(tablet)
    tablet.rows("UPDATE stock SET qty = qty - 5 WHERE id = 1")
    depot.rows("DELETE FROM stock WHERE id = 1")
    resume(tablet)
    f.settle()
    found = depot.rows("SELECT operation, has_won FROM siding.history WHERE written_by = 'tablet'")
    f.expect(found == [("update", False)], f"recorded: the depot's history has {found} of the tablet's update")


@case("wrong", "CORE-208")
def history_has_a_late_addition_to_a_deleted_row(f):
    take_from_a_deleted_row(f, SUM)


@case("held", "CORE-208")
def history_has_a_late_value_of_a_deleted_row(f):
    take_from_a_deleted_row(f)
