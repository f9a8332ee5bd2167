"""A column that becomes a sum between a statement that sets it and that statement's commit."""
from rig import case, connect
from steps_policies import STOCK, SUM_OR_SET, entries

COUNT = "UPDATE stock SET qty = 60 WHERE id = 1"


def two_crews_count_one_shelf(f, is_policy_first):
    depot, tablet = f.pair(*STOCK, *[SUM_OR_SET] * is_policy_first)
    mate = f.add("mate", [depot], (1,))
    f.settle()
    with connect(tablet.port) as one, connect(mate.port) as other:
        for conn in one, other:
            conn.execute(f"BEGIN; {COUNT}")
        depot.rows(SUM_OR_SET)
        f.settle()
        for conn in one, other:
            conn.execute("COMMIT")
    f.settle()
    found = depot.one("SELECT qty FROM stock WHERE id = 1")
    f.expect(found == 60, f"sets: both tablets set 60, the row has {found}, and the lists have {entries(depot)}")


@case("wrong", "CORE-203")
def constant_sets_a_column_that_becomes_a_sum_before_the_commit(f):
    two_crews_count_one_shelf(f, False)


@case("held", "CORE-203")
def constant_sets_a_column_that_became_a_sum_before_the_statement(f):
    two_crews_count_one_shelf(f, True)
