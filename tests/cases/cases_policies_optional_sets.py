"""Assignments to a `sum_or_set` that give a constant, and name the column only for the case that they leave it alone."""
from rig import case
from steps_merges import pause, resume
from steps_policies import STOCK, SUM_OR_SET, entries


def both_count_one_shelf(f, value):
    depot, tablet = f.pair(*STOCK, SUM_OR_SET)
    pause(tablet)
    for node in depot, tablet:
        node.rows(f"UPDATE stock SET qty = {value} WHERE id = 1", [60])
    resume(tablet)
    f.settle()
    found = depot.one("SELECT qty FROM stock WHERE id = 1")
    f.expect(found == 60, f"sets: both nodes counted 60, the row has {found}, and the lists have {entries(depot)}")


@case("wrong", "CORE-207")
def optional_parameter_sets_a_sum(f):
    both_count_one_shelf(f, "coalesce(%s, qty)")


@case("held", "CORE-207")
def plain_parameter_sets_a_sum(f):
    both_count_one_shelf(f, "%s")
