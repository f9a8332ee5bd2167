"""A depot is restored to before a transaction of its own, which no client asked for just then, and which only one tablet has a part of."""
from rig import case, expected_failure
from steps_sync import back_up, comes_to, founder, leave, restore


def restore_after_a_first_move(f, is_on_second):
    depot = founder(f, "CREATE TABLE notes (id int PRIMARY KEY, region int NOT NULL, body text)", "INSERT INTO notes VALUES (1, 1), (2, 2)")
    second, tablet = f.add("second", [depot]), f.add("tablet", [depot], (2,))
    f.settle()
    f.backup_job.stop()
    leave(tablet, depot)
    depot.rows("SELECT siding.set_scope_column('notes', 'region', freeze => true)")
    comes_to(f, "set-up", depot, "SELECT value FROM siding.rules WHERE rule = 'awaits'", [("tablet",)])
    is_on_second or second.stop()
    back_up(f, depot)
    tablet.heal(), tablet.stop(), tablet.start()
    comes_to(f, "set-up", tablet, "SELECT id FROM notes", [("2",)])
    if is_on_second:
        f.sync(second)
        second.stop()
    tablet.rows("UPDATE notes SET body = 'later'")
    restore(f, depot, wait=False)
    second.start()
    comes_to(f, "delivers", depot.ready(), "SELECT body FROM notes WHERE id = 2", [("later",)], 60 if is_on_second else 10)


@expected_failure
@case("stuck", "SEASONS-5")
def a_first_move_that_is_lost_with_its_depot_holds_a_tablet_back(f):
    restore_after_a_first_move(f, is_on_second=False)


@case("held", "SEASONS-5")
def a_first_move_that_a_second_depot_has_holds_nothing_back(f):
    restore_after_a_first_move(f, is_on_second=True)
