"""In `SET (a, b) = (SELECT ...)`, each output of its own says whether it adds to a `sum_or_set` or sets it."""
from rig import case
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


@case("wrong", "CORE-115")
def other_column_sets_a_sum_although_another_output_reads_it(f):
    assign_on_both_nodes(f, "SELECT n, 'was ' || qty FROM generate_series(48, 48) n", 48)


@case("wrong", "CORE-115")
def output_merges_as_it_would_in_a_subquery_of_its_own(f):
    source = "FROM generate_series(48, 48) n"
    queries = [
        (f"SELECT max(n){{}} {source}", "max('was ' || qty + n)"), (f"SELECT DISTINCT n{{}} {source}", "'was ' || qty"),
        (f"SELECT max(n) OVER (){{}} {source}", "max('was ' || qty + n) OVER ()"), ("VALUES (48{})", "'was ' || qty"),
        (f"SELECT n{{}} {source} ORDER BY n LIMIT 1", "(SELECT 'was ' || qty)"), (f"SELECT (SELECT qty - n){{}} {source}", "'taken'"),
        ("SELECT n{} FROM generate_series(1, 200) n WHERE n = qty - 5", "'taken'"), ("SELECT count(*){} FROM generate_series(6, qty)", "'taken'"),
        ("SELECT count(n) FILTER (WHERE n < qty){} FROM generate_series(1, 200) n", "'taken'"),
        ("WITH less AS MATERIALIZED (SELECT qty - 5 AS n) SELECT n{} FROM less", "'taken'"), ("SELECT n{} FROM (VALUES (qty - 5)) v (n)", "'taken'")]
    depot, tablet = f.pair(*STOCK, SUM_OR_SET, f"INSERT INTO stock (id, qty) SELECT generate_series(100, {99 + 2 * len(queries)}), 100")
    tablet.cut()
    for node in f.nodes:
        for n, (query, note) in enumerate(queries):
            node.run([f"UPDATE stock SET qty = ({query.format('')}) WHERE id = {100 + 2 * n}",
                      f"UPDATE stock SET (qty, note) = ({query.format(', ' + note)}) WHERE id = {101 + 2 * n}"])
    comes_back(f, tablet)
    totals = depot.rows("SELECT qty FROM stock WHERE id >= 100 ORDER BY id")
    for n, (query, _) in enumerate(queries):
        f.expect(totals[2 * n] == totals[2 * n + 1], f"merged: {query} gives {totals[2 * n:2 * n + 2]}")
