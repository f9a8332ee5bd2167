"""Assignments to a `sum_or_set` that choose a branch, and read the column under another name."""
from cases_policies_batched_assignments import both_run
from rig import case, expected_failure
from steps_merges import pause, resume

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


SAME_ROW = ["o.id = s.id", "o.id = 1", "o._row_id = s._row_id", "o.id = s.id AND o.site = 1 AND o.qty >= 5", "o.sku = s.sku",
            "(o.part, o.site) = (s.part, s.site)", "o.id IS NOT DISTINCT FROM s.id", "o.id::bigint = s.id"]
OTHER_ROW = ["o.id = 2", "o.id = s.id + 1", "o.id = s.part", "o.part = s.part AND o.site = 2", "o.part = s.part AND o.id <> s.id",
             "o.part = s.part AND o.id > s.id"]
FORMS = ["UPDATE {0} s SET qty = o.qty - 5 FROM {0} o WHERE s.id = 1 AND {1}",
         "UPDATE {0} s SET qty = (SELECT o.qty - 5 FROM {0} o WHERE {1}) WHERE id = 1",
         "UPDATE {0} s SET (qty, note) = (SELECT o.qty - 5, 'x' FROM {0} o WHERE {1}) WHERE id = 1",
         "WITH o AS MATERIALIZED (SELECT _row_id, * FROM {0}) UPDATE {0} s SET qty = o.qty - 5 FROM o WHERE s.id = 1 AND {1}",
         "WITH o AS (SELECT _row_id, * FROM {0} FOR UPDATE) UPDATE {0} s SET qty = o.qty - 5 FROM o WHERE s.id = 1 AND {1}",
         "MERGE INTO {0} s USING {0} o ON s.id = 1 AND {1} WHEN MATCHED THEN UPDATE SET qty = o.qty - 5"]


@case("wrong", "DRIVER-205")
def value_from_another_row_sets_and_from_the_same_row_adds(f):
    """Both rows hold 100, so their values do not tell them apart."""
    tables = {f"stock{n}": form for n, form in enumerate(FORMS)}
    depot, tablet = f.pair(*[sql for table in tables for sql in (
        f"CREATE TABLE {table} (id int PRIMARY KEY, part int, site int, sku text, note text, qty int NOT NULL)",
        f"SELECT siding.set_merge('{table}', 'qty', 'sum_or_set')",
        f"INSERT INTO {table} VALUES (1, 2, 1, 'a', '', 100), (2, 2, 2, 'b', '', 100)")])
    for join in SAME_ROW + OTHER_ROW:
        pause(tablet)
        for node in depot, tablet:
            node.run([form.format(table, join) for table, form in tables.items()])
        resume(tablet)
        f.sync()
        for table, form in tables.items():
            got = depot.one(f"SELECT qty FROM {table} WHERE id = 1")
            f.expect(got == (90 if join in SAME_ROW else 95), f"sum-or-set: {got} after {form.format(table, join)}")
            depot.rows(f"UPDATE {table} SET qty = 100 WHERE id = 1")
        f.sync()


@expected_failure
@case("loss", "DRIVER-205")
def subtraction_counts_if_its_alias_is_joined_by_an_expression(f):
    both_run(f, "UPDATE stock SET qty = old.qty - 5 FROM stock old WHERE abs(old.id) = abs(stock.id)", 90)
