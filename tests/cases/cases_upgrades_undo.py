"""What 0.5.0 recorded of its deletes and undos."""
from cases_undo_listed_work import deliver, two_offline_tablets
from cases_undo_partial_histories import purge_behind_a_restored_depot
from cases_upgrades_moves import begin_with_the_old_release
from rig import begins_on, case
from steps_policies import SUM, last_id, undelete, undo
from steps_sync import comes_to


@begins_on("0.5.0")
@case("held", "TOOLS-206")
def undelete_finishes_a_partial_undo_of_0_5_0(f):
    upgrade = begin_with_the_old_release(f)
    depot, tablet, second = purge_behind_a_restored_depot(f)
    mistake = last_id(depot)
    f.sync()
    f.require(undo(second, mistake), "set-up: the undo was exact")
    f.sync()
    upgrade()
    f.settle()
    f.expect((state := depot.state(f"SELECT siding.undo('{mistake}')")) == "55000", f"refuses: an undo gives {state}")
    f.expect((counts := [undelete(node, mistake)[0] for node in (second, depot, depot)]) == [0, 150, 0], f"each-once: {counts}")
    comes_to(f, "all-back", tablet, "SELECT count(*) FROM defects", [("350",)])


def add_around_a_delete(f, is_undone_first):
    upgrade = begin_with_the_old_release(f)
    depot, tablet, faulty = two_offline_tablets(f, SUM)
    faulty.rows("DELETE FROM stock WHERE id = 1")
    tablet.rows("UPDATE stock SET qty = qty - 5 WHERE id = 1")
    deliver(f, tablet)
    tablet.rows("UPDATE stock SET qty = qty - 7 WHERE id = 1")
    deliver(f, faulty, tablet)
    mistake = last_id(depot, "operation = 'delete'")
    if is_undone_first:
        undo(depot, mistake)
    upgrade()
    undo(depot, mistake)
    found = depot.one("SELECT qty FROM stock WHERE id = 1"), depot.one("SELECT sum((row_data->>'qty')::int) FROM siding.conflicts")
    f.expect(found == (95, -7), f"counts-once: the row and the list have {found}")


@begins_on("0.5.0")
@case("held", "CORE-233")
def additions_around_a_delete_of_0_5_0_count_once(f):
    add_around_a_delete(f, False)


@begins_on("0.5.0")
@case("held", "CORE-233")
def additions_around_an_undo_of_0_5_0_count_once(f):
    add_around_a_delete(f, True)
