"""Whether a `sum_or_set` is added to or set, in upserts, beside partial keys, and where a subquery chooses the branch."""
from cases_policies_batched_assignments import both_run
from rig import case

PICK = ("WITH picked AS (SELECT * FROM stock ORDER BY id LIMIT 1 FOR UPDATE) "
        "UPDATE stock SET qty = (SELECT qty FROM picked) - 5 WHERE id {} (SELECT id FROM picked)")
COUNTED = "WITH counted (id, n) AS (VALUES (1, 60)) "


@case("loss", "CORE-400")
def subtraction_by_an_upsert_from_the_same_row_counts(f):
    both_run(f, "INSERT INTO stock SELECT id, qty - 5 FROM stock ON CONFLICT (id) DO UPDATE SET qty = excluded.qty", 90)


@case("loss", "CORE-400")
def subtraction_from_a_row_that_a_scalar_subquery_picks_counts(f):
    both_run(f, PICK.format("="), 90)


@case("held", "CORE-400")
def subtraction_from_a_row_that_in_picks_counts(f):
    both_run(f, PICK.format("IN"), 90)


def carry_forward(f, index):
    depot, tablet = f.pair("CREATE TABLE periods (id int PRIMARY KEY, part int, is_open bool, qty int NOT NULL)",
                           f"CREATE {index} ON periods (part) WHERE is_open", "SELECT siding.set_merge('periods', 'qty', 'sum_or_set')",
                           "INSERT INTO periods VALUES (1, 7, false, 100), (2, 7, true, 0)")
    sql = "UPDATE periods p SET qty = old.qty - 5 FROM periods old WHERE old.part = p.part AND p.is_open AND NOT old.is_open"
    for node in depot, tablet:
        f.expect((state := node.state(sql)) == "0A000", f"refused: it gave {state}")


@case("wrong", "CORE-401")
def value_from_a_row_outside_a_partial_key_is_no_addition(f):
    carry_forward(f, "UNIQUE INDEX")


@case("held", "CORE-401")
def value_from_a_row_outside_a_partial_index_is_no_addition(f):
    carry_forward(f, "INDEX")


@case("wrong", "CORE-402")
def count_from_a_subquery_in_a_coalesce_stays_a_count(f):
    both_run(f, COUNTED + "UPDATE stock SET qty = coalesce((SELECT n FROM counted WHERE id = stock.id), qty)", 60)


@case("wrong", "CORE-402")
def count_in_a_branch_that_a_subquery_chooses_stays_a_count(f):
    both_run(f, COUNTED + "UPDATE stock SET qty = CASE WHEN id IN (SELECT id FROM counted) THEN 60 ELSE qty END", 60)


@case("held", "CORE-402")
def count_from_a_join_in_a_coalesce_stays_a_count(f):
    both_run(f, COUNTED + "UPDATE stock SET qty = coalesce(n, qty) FROM counted WHERE counted.id = stock.id", 60)
