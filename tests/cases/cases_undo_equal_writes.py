"""An undo beside a crew's offline write of the same row."""
from rig import case
from steps_merges import pause, resume
from steps_policies import STOCK, SUM, entries, last_id, undo


def undo_over_a_crews_write(f, note):
    depot, tablet = f.pair(*STOCK)
    pause(tablet)
    tablet.rows(f"UPDATE stock SET note = '{note}' WHERE id = 1")
    depot.rows("UPDATE stock SET note = 'counted'")
    resume(tablet)
    f.settle()
    undo(depot, last_id(depot, "written_by = 'depot'"))
    f.settle()
    shown = tablet.one("SELECT note FROM stock WHERE id = 1")
    f.expect(shown == note or note in entries(depot), f"kept: the tablet wrote {note}, the row has {shown}, and the lists have {entries(depot)}")


@case("loss", "CORE-200")
def undo_keeps_or_lists_a_concurrent_write_of_the_same_value(f):
    undo_over_a_crews_write(f, "counted")


@case("held", "CORE-200")
def undo_keeps_or_lists_a_concurrent_write_of_another_value(f):
    undo_over_a_crews_write(f, "rusty")


def undo_a_delete_beside_an_addition(f, is_addition_first):
    depot, adder = f.pair(*STOCK, SUM)
    deleter = f.add("deleter", [depot], (1,))
    f.settle()
    pause(adder)
    pause(deleter)
    adder.rows("UPDATE stock SET qty = qty - 5 WHERE id = 1")
    deleter.rows("DELETE FROM stock WHERE id = 1")
    for node in (adder, deleter) if is_addition_first else (deleter, adder):
        resume(node)
        f.sync(node)
    undo(depot, last_id(depot, "operation = 'delete'"))
    f.settle()
    shown = depot.one("SELECT qty FROM stock WHERE id = 1")
    lost = depot.one("SELECT coalesce(sum((row_data->>'qty')::int), 0) FROM siding.conflicts WHERE kind = 'update_delete'")
    f.expect(shown + lost == 95, f"counts-once: 5 of 100 were taken, the row has {shown}, and {lost} is listed as not applied")


@case("wrong", "CORE-202")
def addition_that_arrived_before_an_undone_delete_is_not_both_applied_and_listed(f):
    undo_a_delete_beside_an_addition(f, True)


@case("held", "CORE-202")
def addition_that_arrived_after_an_undone_delete_is_not_both_applied_and_listed(f):
    undo_a_delete_beside_an_addition(f, False)
