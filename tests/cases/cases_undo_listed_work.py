"""What the lists say of a crew's work after the undo of a delete that had not seen it."""
from rig import by_hand, case, until
from steps_merges import pause, resume
from steps_policies import STOCK, SUM, SUM_OR_SET, entries, last_id, undelete, undo


def two_offline_tablets(f, *statements):
    depot, tablet = f.pair(*STOCK, *statements)
    faulty = f.add("faulty", [depot], (1,))
    f.settle()
    pause(tablet)
    pause(faulty)
    return depot, tablet, faulty


def deliver(f, *nodes):
    for node in nodes:
        resume(node)
        f.sync(node)
        pause(node)


def undo_last(depot, operation):
    undo(depot, last_id(depot, f"operation = '{operation}'"))


def listed_note(f):
    depot, tablet, faulty = two_offline_tablets(f)
    faulty.rows("DELETE FROM stock")
    tablet.rows("UPDATE stock SET note = 'cracked badly' WHERE id = 1")
    deliver(f, tablet, faulty)
    return depot


def expect_note(f, depot):
    found = f"{depot.rows('TABLE stock')} and {entries(depot)}"
    f.expect("cracked badly" in found, f"kept-or-listed: the rows and the lists have {found}")


def undo_after_a_change_of_type(f, length):
    depot = listed_note(f)
    depot.rows(f"ALTER TABLE stock ALTER note TYPE varchar({length})")
    undelete(depot, last_id(depot, "operation = 'delete'"))
    expect_note(f, depot)


@case("loss", "CORE-232")
def late_update_that_an_undo_cannot_put_back_stays_listed(f):
    undo_after_a_change_of_type(f, 5)


@case("held", "CORE-232")
def late_update_that_fits_a_new_type_comes_back(f):
    undo_after_a_change_of_type(f, 50)


@case("loss", "CORE-232")
def late_update_is_listed_after_the_undo_of_an_undo(f):
    depot = listed_note(f)
    undo_last(depot, "delete")
    undo_last(depot, "insert")
    expect_note(f, depot)


def undo_between_additions(f, is_first_early, is_undo_early=False, is_read_on_tablet=False, earlier=()):
    depot, tablet, faulty = two_offline_tablets(f, *[] if earlier else [SUM])
    if earlier:
        tablet.run(earlier)
        deliver(f, tablet)
        depot.rows(SUM)
        deliver(f, tablet, faulty)
    start = depot.one("SELECT qty FROM stock WHERE id = 1")
    faulty.rows("DELETE FROM stock WHERE id = 1")
    tablet.rows("UPDATE stock SET qty = qty - 5 WHERE id = 1")
    deliver(f, *[tablet] * is_first_early)
    tablet.rows("UPDATE stock SET qty = qty - 7 WHERE id = 1")
    deliver(f, faulty, *[tablet] * (not is_undo_early))
    undo_last(depot, "delete")
    deliver(f, *[tablet] * (is_undo_early or is_read_on_tablet))
    reader = tablet if is_read_on_tablet else depot
    shown = reader.one("SELECT qty FROM stock WHERE id = 1")
    lost = reader.one("SELECT coalesce(sum((row_data->>'qty')::int), 0) FROM siding.conflicts")
    f.expect(shown + lost == start - 12, f"counts-once: 12 of {start} were taken, the row has {shown}, and {lost} is listed as not applied")


@case("wrong", "CORE-233")
def additions_on_both_sides_of_an_undone_delete_count_once(f):
    undo_between_additions(f, True)


@case("wrong", "CORE-233")
def addition_that_arrives_after_the_undo_is_listed_alone(f):
    undo_between_additions(f, True, is_undo_early=True)


@case("wrong", "CORE-233")
def additions_to_an_updated_value_on_both_sides_of_an_undone_delete_count_once(f):
    undo_between_additions(f, True, earlier=["UPDATE stock SET qty = 60"])


@case("wrong", "CORE-233")
def tablet_lists_only_the_additions_that_an_undo_has_not_brought_back(f):
    undo_between_additions(f, True, is_read_on_tablet=True)


@case("held", "CORE-233")
def additions_behind_an_undone_delete_count_once(f):
    undo_between_additions(f, False)


def expect_delete(f, depot, seconds=5):
    is_kept = until(lambda: not depot.rows("SELECT id FROM stock WHERE id = 1 AND _row_id NOT IN (SELECT row_id FROM siding.conflicts)"), seconds)
    f.expect(is_kept, "delete-is-kept: the tablet's row is back, and is not listed")


def delete_after_a_review(f, is_mistake_made_twice):
    depot, tablet, faulty = two_offline_tablets(f)
    for node in [faulty] * is_mistake_made_twice + [depot]:
        node.run(["SELECT pg_sleep(0.03)", "DELETE FROM stock"])
    deliver(f, faulty)
    undo_last(depot, "delete")
    depot.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")
    tablet.rows("DELETE FROM stock WHERE id = 1")
    deliver(f, tablet)
    expect_delete(f, depot, 5 if is_mistake_made_twice else 60)


@case("loss", "CORE-234")
def new_delete_is_listed_although_another_was_dismissed(f):
    delete_after_a_review(f, True)


@case("held", "CORE-234")
def new_delete_is_listed_if_no_other_was_dismissed(f):
    delete_after_a_review(f, False)


def make_a_second_mistake(f, mistake):
    depot, tablet, _ = two_offline_tablets(f)
    depot.rows("DELETE FROM stock")
    undo_last(depot, "delete")
    tablet.run(["SELECT pg_sleep(0.03)", "DELETE FROM stock WHERE id = 1"])
    deliver(f, tablet)
    f.require(until(lambda: "_deleted" in entries(depot), 60), "set-up: the delete is not listed")
    depot.run(["SELECT pg_sleep(6)", mistake])
    undo_last(depot, "delete")
    expect_delete(f, depot)


@by_hand("it waits for the depot to be done with the first delete, which nothing shows")
@case("loss", "CORE-235")
def listed_delete_outlasts_a_second_delete_of_its_row_that_is_undone(f):
    make_a_second_mistake(f, "DELETE FROM stock")


@by_hand("it waits for the depot to be done with the first delete, which nothing shows")
@case("held", "CORE-235")
def listed_delete_outlasts_a_delete_of_another_row_that_is_undone(f):
    make_a_second_mistake(f, "DELETE FROM stock WHERE id = 2")


def add_on_both_sides_of_a_set_and_a_delete(f, has_deleter_heard):
    depot, tablet, faulty = two_offline_tablets(f, SUM_OR_SET)
    take = "UPDATE stock SET qty = qty - {} WHERE id = 1".format
    tablet.rows(take(1))
    deliver(f, tablet)
    depot.rows("UPDATE stock SET qty = 50 WHERE id = 1")
    deliver(f, tablet, faulty)
    tablet.rows(take(5))
    deliver(f, tablet, *[faulty] * has_deleter_heard)
    faulty.rows("DELETE FROM stock WHERE id = 1")
    tablet.rows(take(7))
    deliver(f, faulty, tablet)
    undo_last(depot, "delete")
    deliver(f, tablet)
    for node in depot, tablet:
        found = node.one("SELECT qty FROM stock WHERE id = 1"), node.one("SELECT sum((row_data->>'qty')::int) FROM siding.conflicts")
        f.expect(found == (45, -7), f"counts-once: the row and the list of {node.name} have {found}")


@case("wrong", "CORE-233")
def additions_on_both_sides_of_a_set_and_an_undone_delete_count_once(f):
    add_on_both_sides_of_a_set_and_a_delete(f, False)


@case("wrong", "CORE-233")
def additions_that_an_undone_delete_had_seen_count_once(f):
    add_on_both_sides_of_a_set_and_a_delete(f, True)
