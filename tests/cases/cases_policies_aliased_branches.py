"""Assignments to a `sum_or_set` that choose a branch, and read the column under another name."""
from cases_policies_batched_assignments import both_run
from rig import case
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


SAME_ROW = ["o.id = s.id", "o.id = 1", "o._row_id = s._row_id", "o.id = s.id AND o.site = 1 AND o.qty >= 5",
            "o.id IS NOT DISTINCT FROM s.id", "o.id::bigint = s.id"]
UNPROVED = ["o.id = 2", "o.id = s.id + 1", "o.id = s.part", "o.part = s.part AND o.site = 2", "o.part = s.part AND o.id <> s.id",
            "o.part = s.part AND o.id > s.id", "o.sku = s.sku", "(o.part, o.site) = (s.part, s.site)", "abs(o.id) = abs(s.id)"]
FORMS = ["UPDATE {0} s SET qty = o.qty - 5 FROM {0} o WHERE s.id = 1 AND {1}",
         "UPDATE {0} s SET qty = (SELECT o.qty - 5 FROM {0} o WHERE {1}) WHERE id = 1",
         "UPDATE {0} s SET (qty, note) = (SELECT o.qty - 5, 'x' FROM {0} o WHERE {1}) WHERE id = 1",
         "WITH o AS MATERIALIZED (SELECT _row_id, * FROM {0}) UPDATE {0} s SET qty = o.qty - 5 FROM o WHERE s.id = 1 AND {1}",
         "WITH o AS (SELECT _row_id, * FROM {0} FOR UPDATE) UPDATE {0} s SET qty = o.qty - 5 FROM o WHERE s.id = 1 AND {1}",
         "MERGE INTO {0} s USING {0} o ON s.id = 1 AND {1} WHEN MATCHED THEN UPDATE SET qty = o.qty - 5"]


def subtract_by_each_join(f, same_row, unproved, *indexes):
    """Both rows hold 100, so their values do not tell them apart."""
    tables = {f"stock{n}": form for n, form in enumerate(FORMS)}
    depot, tablet = f.pair(*[sql for table in tables for sql in (
        f"CREATE TABLE {table} (id int PRIMARY KEY, part int, site int, sku text, note text, qty int NOT NULL)",
        f"SELECT siding.set_merge('{table}', 'qty', 'sum_or_set')",
        *(index.format(table) for index in indexes),
        f"INSERT INTO {table} VALUES (1, 2, 1, 'a', '', 100), (2, 2, 2, 'b', '', 100)")])
    for sql in (form.format(table, join) for join in unproved for table, form in tables.items()):
        f.expect((state := tablet.state(sql)) == "0A000", f"refused: {state} for {sql}")
    for join in same_row:
        pause(tablet)
        for node in depot, tablet:
            node.run([form.format(table, join) for table, form in tables.items()])
        resume(tablet)
        f.sync()
        for table, form in tables.items():
            got = depot.one(f"SELECT qty FROM {table} WHERE id = 1")
            f.expect(got == 90, f"sum-or-set: {got} after {form.format(table, join)}")
            depot.rows(f"UPDATE {table} SET qty = 100 WHERE id = 1")
        f.sync()


@case("wrong", "DRIVER-205")
def alias_adds_if_a_key_joins_it_and_is_refused_otherwise(f):
    subtract_by_each_join(f, SAME_ROW, UNPROVED)


@case("loss", "DRIVER-205")
def any_whole_unique_index_joins_an_alias(f):
    same = ["lower(o.sku) = lower(s.sku)", "lower(o.sku) = lower(s.sku) AND o.site = 1", "(o.part, o.site) = (s.part, s.site)"]
    subtract_by_each_join(f, same, ["o.part = s.part AND lower(o.sku) = 'b'", "upper(o.sku) = upper(s.sku)"],
                          "CREATE UNIQUE INDEX ON {} (lower(sku))", "CREATE UNIQUE INDEX ON {} (part, site)")


@case("wrong", "DRIVER-400")
def count_from_a_subquery_or_a_volatile_function_sets(f):
    look_up = "(SELECT n FROM counts WHERE counts.id = stock.id)"
    totals = {f"coalesce({look_up}, qty)": 60, f"coalesce({look_up}, qty - 5)": 60, "coalesce((SELECT max(n) FROM counts), qty)": 60,
              f"CASE WHEN EXISTS {look_up} THEN 60 ELSE qty - 5 END": 60, "coalesce(counted(), qty)": 60,
              "CASE WHEN counted() > 0 THEN 60 ELSE qty END": 60, "CASE counted() WHEN 0 THEN qty ELSE 60 END": 60,
              "coalesce((SELECT n FROM counts WHERE id < 0), qty - 5)": 90, "coalesce((SELECT qty - 5), qty)": 90,
              "coalesce((SELECT o.qty - 5 FROM stock o WHERE o.id = stock.id), qty)": 90, f"greatest(coalesce({look_up}, qty), 0)": 60,
              "coalesce(nullif(id, id), qty) - 5": 90, "greatest(qty - 5, 0)": 90, "(SELECT qty - coalesce(max(n) / 12, 0) FROM counts)": 90,
              "(SELECT CASE WHEN qty > 5 THEN qty - 5 ELSE 0 END FROM counts LIMIT 1)": 90, "qty - CASE WHEN counted() > 0 THEN 5 ELSE qty END": 90,
              "CASE WHEN counted() > 0 THEN qty - 5 ELSE qty END": 90, f"CASE WHEN EXISTS {look_up} THEN qty - 5 ELSE 0 END": 90}
    depot, tablet = f.pair(
        "CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL)", "SELECT siding.set_merge('stock', 'qty', 'sum_or_set')",
        "INSERT INTO stock SELECT generate_series(0, 20), 100", "CREATE TABLE counts AS SELECT id, 60 AS n FROM stock",
        "CREATE FUNCTION counted() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN 60; END'")
    for undecided in ("qty = coalesce(counted(), qty - 5)", "qty = (SELECT coalesce(max(n), qty) FROM counts)",
                      "(id, qty) = (SELECT id, coalesce(n, qty) FROM counts WHERE id = stock.id)",
                      "qty = (WITH c AS MATERIALIZED (SELECT coalesce(max(n) * 2, qty) AS total FROM counts) TABLE c)",
                      "qty = o.qty - 5 FROM (stock FULL JOIN counts USING (id)) o WHERE o.id = stock.id",
                      """(id, qty) = (SELECT id, qty FROM jsonb_populate_record(stock, '{"qty": 60}'))"""):
        f.expect((state := tablet.state(f"UPDATE stock SET {undecided}")) == "0A000", f"refused: {state} for {undecided}")
    pause(tablet)
    for node in depot, tablet:
        node.run([f"UPDATE stock SET qty = {value} WHERE id = {n}" for n, value in enumerate(totals)])
    resume(tablet)
    f.sync()
    got = {value: depot.one(f"SELECT qty FROM stock WHERE id = {n}") for n, value in enumerate(totals)}
    f.expect(got == totals, f"sum-or-set: {got.items() - totals.items()}")
