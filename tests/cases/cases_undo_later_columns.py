"""An undo of a delete, after migrations that have taken no value from the deleted row."""
from rig import answer, case

UNDO = "SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'"


def undo_a_delete_after(f, *migration):
    depot = f.add("depot")
    depot.run(["CREATE TABLE jobs (id int PRIMARY KEY, hours int)", "INSERT INTO jobs VALUES (1, 2)", "DELETE FROM jobs", *migration])
    outcome = answer(depot, UNDO)
    f.expect(answer(depot, "SELECT id, hours FROM jobs") == [("1", "2")], f"undo: {outcome}")


@case("stuck", "LEDGE-3")
def delete_is_undone_after_a_later_column_with_a_default_has_come_and_gone(f):
    undo_a_delete_after(f, "ALTER TABLE jobs ADD trial int DEFAULT 0", "ALTER TABLE jobs DROP trial", "ALTER TABLE jobs ADD note text")


@case("held")
def delete_is_undone_after_a_later_column_without_a_default_has_come_and_gone(f):
    undo_a_delete_after(f, "ALTER TABLE jobs ADD trial int", "ALTER TABLE jobs DROP trial", "ALTER TABLE jobs ADD note text")
