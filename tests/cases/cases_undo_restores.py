"""A depot that is restored to before an undo."""

from rig import case, expected_failure
from steps_sync import DEFECTS, back_up, bulk, comes_to, restore


def restore_across_a_repair(f, repair):
    depot, tablet = f.pair(*DEFECTS, bulk(1, 10))
    back_up(f, depot)
    tablet.rows("DELETE FROM defects WHERE id < 103")
    f.settle()
    depot.rows(repair)
    f.settle()
    tablet.rows("UPDATE defects SET note = 'later' WHERE id IN (100, 105)")
    f.settle()
    restore(f, depot)
    comes_to(f, "delivers", depot, "SELECT id FROM defects WHERE note = 'later' ORDER BY id", [("100",), ("105",)])


@case("stuck", "OPS-4")
def depot_that_is_restored_to_before_an_undo_holds_its_tablets_back(f):
    """Every row is in one scope, and the tablet has them all."""
    restore_across_a_repair(f, "SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'")


@case("held")
def depot_that_is_restored_to_before_a_repair_in_sql_gets_all_back(f):
    restore_across_a_repair(f, """INSERT INTO defects SELECT old.* FROM siding.history, jsonb_populate_record(NULL::defects, old_data) old
                                  WHERE operation = 'delete'""")


def restore_before_the_second_depot_has_heard(f, repair):
    depot, tablet = f.pair(*DEFECTS, bulk(1, 1))
    second = f.add("second", [depot])
    tablet.rows("DELETE FROM defects")
    f.settle()
    second.stop()
    back_up(f, depot)
    depot.rows(repair)
    f.sync(tablet)
    tablet.rows("UPDATE defects SET note = 'later'")
    restore(f, depot, wait=False)
    second.start()
    depot.ready()
    return depot


@expected_failure
@case("stuck", "OPS-4")
def undo_that_is_lost_before_a_second_depot_has_it_holds_tablets_back(f):
    depot = restore_before_the_second_depot_has_heard(f, "SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'")
    comes_to(f, "delivers", depot, "SELECT note FROM defects", [("later",)], 10)


@case("held", "OPS-4")
def repair_in_sql_that_is_lost_before_a_second_depot_has_it_comes_back(f):
    comes_to(f, "delivers", restore_before_the_second_depot_has_heard(f, bulk(1, 1)), "SELECT note FROM defects", [("later",)])
