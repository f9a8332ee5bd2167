"""An undo of a tablet's update, which replaced a value of a quiet column that the tablet never sent."""
from rig import answer, case
from steps_merges import pause, resume

LATEST = "SELECT max(transaction_id) FROM siding.history"


def update_offline(f, before, offline):
    depot, tablet = f.pair("CREATE TABLE jobs (id int PRIMARY KEY, note text, editor text)", "SELECT siding.set_merge('jobs', 'editor', 'quiet')",
                           "INSERT INTO jobs VALUES (1, 'good', 'nobody')", *(f"UPDATE jobs SET {it}" for it in before))
    pause(tablet)
    tablet.run([f"UPDATE jobs SET {it}" for it in offline])
    resume(tablet)
    f.settle()
    return depot, f"SELECT siding.undo('{depot.one(LATEST)}')"


def undo_over_an_unsent_value(f, first):
    depot, undo = update_offline(f, [f"editor = '{it}'" for it in (first, "bob", "cat")], ["editor = 'ann'", "editor = 'dan'"])
    state, editor = depot.state(undo), depot.one("SELECT editor FROM jobs")
    f.expect(state == "55000" or editor == "ann", f"exact: the update replaced ann, and its undo gives {editor}")


@case("wrong", "TOOLS-140")
def undo_skips_no_unsent_quiet_value_that_the_row_once_had(f):
    undo_over_an_unsent_value(f, "ann")


@case("held", "TOOLS-140")
def undo_skips_no_unsent_quiet_value_that_is_new(f):
    undo_over_an_unsent_value(f, "eve")


def undo_after_a_later_editor(f, unsent):
    depot, undo = update_offline(f, [], [*unsent, "note = 'bad', editor = 'bob'"])
    depot.run(["UPDATE jobs SET editor = 'cat'"])
    said, found = answer(depot, undo), depot.rows("SELECT note, editor FROM jobs")
    f.expect(found == [("good", "cat")], f"undone: the row is {found} after {said}")


@case("stuck", "TOOLS-141")
def note_is_undone_beside_an_unsent_quiet_value_that_is_not_needed(f):
    undo_after_a_later_editor(f, ["editor = 'ann'"])


@case("held", "TOOLS-141")
def note_is_undone_beside_a_quiet_value_that_has_changed_since(f):
    undo_after_a_later_editor(f, [])
