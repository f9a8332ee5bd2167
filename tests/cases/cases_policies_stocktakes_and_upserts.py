"""A `sum_or_set` that is counted through a subquery or a function, or subtracted from through `excluded`."""
from rig import case
from steps_merges import pause, resume
from steps_policies import entries

SCHEMA = [
    "CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL)",
    "SELECT siding.set_merge('stock', 'qty', 'sum_or_set')",
    "INSERT INTO stock VALUES (1, 100)",
    "CREATE TABLE counts AS SELECT 1 AS id, 60 AS found",
    "CREATE FUNCTION counted(int) RETURNS int LANGUAGE sql AS 'SELECT found FROM counts WHERE id = $1'",
]
COUNT = "(SELECT found FROM counts WHERE counts.id = stock.id)"


def both_run(f, sql, wanted):
    depot, tablet = f.pair(*SCHEMA)
    pause(tablet)
    for node in depot, tablet:
        node.rows(sql)
    resume(tablet)
    f.sync()
    found = depot.one("SELECT qty FROM stock")
    f.expect(found == wanted, f"merged: the row has {found} and not {wanted}, and the lists have {entries(depot)}")


@case("wrong", "DRIVER-400")
def count_from_a_subquery_in_a_coalesce_sets_a_sum(f):
    """Both nodes count 60 of 100. Each count merges as a subtraction of 40."""
    both_run(f, f"UPDATE stock SET qty = coalesce({COUNT}, qty)", 60)


@case("wrong", "DRIVER-400")
def constant_in_a_case_with_a_subquery_sets_a_sum(f):
    both_run(f, "UPDATE stock SET qty = CASE WHEN id IN (SELECT id FROM counts) THEN 60 ELSE qty END", 60)


@case("wrong", "DRIVER-400")
def count_from_a_function_in_a_coalesce_sets_a_sum(f):
    both_run(f, "UPDATE stock SET qty = coalesce(counted(id), qty)", 60)


@case("held", "DRIVER-400")
def count_from_a_bare_subquery_sets_a_sum(f):
    both_run(f, f"UPDATE stock SET qty = {COUNT}", 60)


@case("held", "DRIVER-400")
def count_from_a_join_in_a_coalesce_sets_a_sum(f):
    both_run(f, "UPDATE stock SET qty = coalesce(found, qty) FROM counts WHERE counts.id = stock.id", 60)


@case("loss", "DRIVER-401")
def subtraction_that_passes_through_excluded_counts(f):
    """Both nodes take 5 of 100. One subtraction is neither counted nor listed."""
    both_run(f, "INSERT INTO stock SELECT id, qty - 5 FROM stock ON CONFLICT (id) DO UPDATE SET qty = excluded.qty", 90)


@case("held", "DRIVER-401")
def subtraction_in_an_upserts_own_set_counts(f):
    both_run(f, "INSERT INTO stock SELECT id, -5 FROM stock ON CONFLICT (id) DO UPDATE SET qty = stock.qty + excluded.qty", 90)


@case("held", "DRIVER-401")
def subtraction_that_passes_through_a_merges_source_counts(f):
    both_run(f, "MERGE INTO stock USING (SELECT id, qty - 5 AS rest FROM stock) s ON s.id = stock.id WHEN MATCHED THEN UPDATE SET qty = rest", 90)


@case("loss", "DRIVER-401")
def subtraction_in_an_upserts_values_counts(f):
    both_run(f, "INSERT INTO stock VALUES (1, (SELECT qty - 5 FROM stock WHERE id = 1)) ON CONFLICT (id) DO UPDATE SET qty = excluded.qty", 90)
