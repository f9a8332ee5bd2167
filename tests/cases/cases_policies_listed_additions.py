"""The entry for the additions that a set of a sum has not seen."""
from rig import case
from steps_merges import pause, resume
from steps_policies import STOCK, SUM_OR_SET, entries

TAKE = "UPDATE stock SET qty = qty - {} WHERE id = 1"
DISMISS = "SELECT siding.dismiss(row_id) FROM siding.conflicts"


def dismiss_two_crews_additions(f, does_tablet_dismiss):
    depot, tablet = f.pair(*STOCK, SUM_OR_SET)
    mate = f.add("mate", [depot], (1,))
    f.settle()
    for node, amount in (tablet, 5), (mate, 7):
        pause(node)
        node.rows(TAKE.format(amount))
    depot.rows("UPDATE stock SET qty = 50 WHERE id = 1")
    for node in tablet, mate:
        resume(node)
        f.sync(node)
        pause(node)
    for node in [depot] + [tablet] * does_tablet_dismiss:
        f.require(node.one(DISMISS), "set-up: nothing was dismissed")
    resume(tablet)
    f.sync(tablet)
    f.expect(entries(depot) == "[]", f"stays-dismissed: the depot lists {entries(depot)} again")


@case("wrong", "CORE-211")
def additions_stay_dismissed_when_a_tablet_dismisses_some_of_them_too(f):
    dismiss_two_crews_additions(f, True)


@case("held", "CORE-211")
def additions_stay_dismissed_when_only_the_depot_dismisses_them(f):
    dismiss_two_crews_additions(f, False)


def set_a_former_sum(f, value):
    depot, _ = f.pair(*STOCK, SUM_OR_SET, TAKE.format(5), "SELECT siding.set_merge('stock', 'qty', 'latest')",
                      "ALTER TABLE stock ALTER qty DROP NOT NULL", f"UPDATE stock SET qty = {value}")
    f.expect(entries(depot) == "[]", f"not-lost: one node made all the writes, and lists {entries(depot)}")


@case("wrong", "CORE-212")
def null_in_a_former_sum_lists_no_addition_that_it_saw(f):
    set_a_former_sum(f, "NULL")


@case("held", "CORE-212")
def number_in_a_former_sum_lists_no_addition_that_it_saw(f):
    set_a_former_sum(f, "0")
