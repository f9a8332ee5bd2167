"""A child arrives after the delete of its scope parent has been undone."""
from rig import case, listed, until
from steps_merges import pause, resume

READINGS = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "CREATE TABLE readings (defect int REFERENCES defects ON DELETE CASCADE)",
            "SELECT siding.set_scope_column('defects', 'region'), siding.set_scope_parent('readings', 'defect')", "INSERT INTO defects VALUES (1, 1)"]
MOVE, DELETE = "UPDATE defects SET region = 2", "DELETE FROM defects"
UNDO = "SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'"


def expect_late_child_to_follow(f, statements):
    """Another depot runs them, since a depot gives orphans to a row whose key it has just written itself."""
    depot, tablet = f.pair(*READINGS)
    second, other = f.add("second", [depot]), f.add("other", [depot], (2,))
    f.settle()
    pause(tablet)
    tablet.rows("INSERT INTO readings VALUES (1)")
    second.run(statements)
    f.sync(second)
    second.stop()
    resume(tablet)
    f.sync(tablet)
    f.expect(until(lambda: other.rows("TABLE readings") and not listed(depot), 60), f"follows-its-parent: the depot lists {listed(depot)}")


@case("held", "UNDO-501")
def late_child_follows_a_parent_that_was_put_back_and_then_moved(f):
    expect_late_child_to_follow(f, [DELETE, UNDO, MOVE])


@case("held", "UNDO-501")
def late_child_follows_a_parent_that_was_moved_and_then_put_back(f):
    expect_late_child_to_follow(f, [MOVE, DELETE, UNDO])


@case("wrong", "UNDO-501")
def late_child_follows_a_parent_that_was_put_back_and_moved_in_one_transaction(f):
    expect_late_child_to_follow(f, [DELETE, "BEGIN", UNDO, MOVE, "COMMIT"])


@case("held", "UNDO-501")
def earlier_update_is_undone_in_a_row_that_was_put_back_and_moved_in_one_transaction(f):
    depot, _ = f.pair(*READINGS, "ALTER TABLE defects ADD note text")
    depot.run(["UPDATE defects SET note = 'wrong'", DELETE, "BEGIN", UNDO, MOVE, "COMMIT", UNDO.replace("'delete'", "'update'")])
    f.expect((rows := depot.rows("TABLE defects")) == [(1, 2, None)], f"exact: {rows}")
