"""A restored tablet edits and then deletes a row that has got its first scope, and that a depot has edited too."""
from rig import answer, case, listed, until
from steps_expiry import LOST
from steps_sync import back_up, restore


def delete_a_moved_row(f, *before):
    depot, tablet = f.pair("CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, note text)", "INSERT INTO jobs VALUES (1, 1, 'open'), (2, 2, 'open')")
    back_up(f, tablet)
    depot.run(["SELECT siding.set_scope_column('jobs', 'region', freeze => true)"])
    f.require(until(lambda: len(tablet.rows("TABLE jobs")) == 1, 60), "set-up: the rows did not move")
    tablet.cut()
    restore(f, tablet)
    depot.run(["UPDATE jobs SET note = 'broken rail' WHERE id = 1"])
    tablet.run([*before, "DELETE FROM jobs WHERE id = 1"])
    tablet.heal()
    f.require(until(lambda: len(depot.rows("TABLE jobs")) == 1, 60), "set-up: the delete was not applied")
    f.sync()
    entries = listed(depot), answer(depot, LOST)
    f.expect("broken rail" in str(entries), f"listed: the tablet never saw the depot's note, and the conflicts and lost updates are {entries}")


@case("loss", "CORE-274")
def forwarded_delete_after_an_edit_lists_the_write_that_it_had_not_seen(f):
    delete_a_moved_row(f, "UPDATE jobs SET note = 'done' WHERE id = 1")


@case("held", "CORE-274")
def forwarded_delete_alone_lists_the_write_that_it_had_not_seen(f):
    delete_a_moved_row(f)
