"""In `SET (a, b) = (SELECT ...)`, each output of its own says whether it adds to a `sum_or_set` or sets it."""
from rig import case, expected_failure
from steps_policies import STOCK, SUM_OR_SET, comes_back


def assign_on_both_nodes(f, query, wanted):
    depot, tablet = f.pair(*STOCK, SUM_OR_SET)
    tablet.cut()
    for node in f.nodes:
        node.run([f"UPDATE stock SET (qty, note) = ({query}) WHERE id = 1"])
    comes_back(f, tablet)
    f.expect((qty := depot.one("SELECT qty FROM stock WHERE id = 1")) == wanted, f"merged: the total is {qty}")


@case("wrong", "CORE-115")
def constant_sets_a_sum_although_another_output_reads_it(f):
    assign_on_both_nodes(f, "SELECT 48, 'was ' || qty", 48)


@case("held", "CORE-115")
def output_that_reads_a_sum_adds_to_it(f):
    assign_on_both_nodes(f, "SELECT max(qty - n), 'taken' FROM generate_series(5, 6) n", 90)


@expected_failure
@case("wrong", "CORE-115")
def other_column_sets_a_sum_although_another_output_reads_it(f):
    assign_on_both_nodes(f, "SELECT n, 'was ' || qty FROM generate_series(48, 48) n", 48)
