"""Assignments to a `sum_or_set` that choose a branch, and read the column under another name."""
from cases_policies_batched_assignments import both_run
from rig import case

PICK = "WITH picked AS (SELECT id, qty - 5 AS rest FROM stock) UPDATE stock SET qty = {} FROM picked WHERE picked.id = stock.id"
COUNT = ("UPDATE stock SET qty = {} FROM stock old LEFT JOIN (VALUES (1, 6), (3, 1)) counted (id, boxes) USING (id) "
         "WHERE old.id = stock.id")
SHIP = ("UPDATE stock SET qty = {}.qty - shipped.total FROM stock old, "
        "(SELECT id, sum(n) AS total FROM (VALUES (1, 2), (1, 3)) lines (id, n) GROUP BY id) shipped "
        "WHERE old.id = stock.id AND shipped.id = stock.id")


@case("loss", "CORE-230")
def subtraction_by_an_alias_counts_in_a_coalesce(f):
    both_run(f, PICK.format("coalesce(rest, stock.qty)"), 90)


@case("held", "CORE-230")
def subtraction_by_an_alias_counts_without_a_coalesce(f):
    both_run(f, PICK.format("rest"), 90)


@case("wrong", "CORE-231")
def count_stays_a_count_beside_a_branch_with_an_alias(f):
    both_run(f, COUNT.format("coalesce(boxes * 10, old.qty)"), 60)


@case("held", "CORE-231")
def count_stays_a_count_beside_a_branch_with_the_column(f):
    both_run(f, COUNT.format("coalesce(boxes * 10, stock.qty)"), 60)


@case("loss", "CORE-236")
def subtraction_of_an_orders_total_from_an_alias_counts(f):
    both_run(f, SHIP.format("old"), 90)


@case("held", "CORE-236")
def subtraction_of_an_orders_total_from_the_column_counts(f):
    both_run(f, SHIP.format("stock"), 90)
