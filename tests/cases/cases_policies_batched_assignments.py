"""Whether a `sum_or_set` is added to or set, in the statements that ORMs and batch jobs write."""
from rig import answer, case, listed
from steps_merges import pause, resume


def both_run(f, statement, expected):
    depot, tablet = f.pair("CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL)", "SELECT siding.set_merge('stock', 'qty', 'sum_or_set')",
                           "INSERT INTO stock VALUES (1, 100), (2, 100)")
    pause(tablet)
    for node in depot, tablet:
        node.run([statement])
    resume(tablet)
    f.sync()
    got, entries = depot.one("SELECT qty FROM stock WHERE id = 1"), listed(depot) + answer(depot, "SELECT row_data FROM siding.lost_updates")
    f.expect(got == expected, f"sum-or-set: the stock is {got} and not {expected}, and the lists have {entries}")


@case("loss", "DRIVER-205")
def subtraction_from_a_row_that_a_with_query_has_locked_counts(f):
    """This is how a statement returns the old value. It reads the column under another name."""
    both_run(f, "WITH old AS (SELECT * FROM stock WHERE id = 1 FOR UPDATE) "
                "UPDATE stock SET qty = old.qty - 5 FROM old WHERE old.id = stock.id RETURNING old.qty", 90)


@case("loss", "DRIVER-205")
def subtraction_in_a_subquery_of_the_same_row_counts(f):
    both_run(f, "UPDATE stock SET qty = (SELECT old.qty - 5 FROM stock old WHERE old.id = stock.id)", 90)


@case("held", "DRIVER-205")
def subtraction_beside_a_with_query_counts(f):
    both_run(f, "WITH old AS (SELECT * FROM stock WHERE id = 1 FOR UPDATE) "
                "UPDATE stock SET qty = stock.qty - 5 FROM old WHERE old.id = stock.id RETURNING old.qty", 90)


@case("held", "DRIVER-205")
def total_over_the_rows_sets_a_sum(f):
    both_run(f, "UPDATE stock SET qty = (SELECT sum(qty) + 1 FROM stock) WHERE id = 1", 201)


@case("loss", "DRIVER-205")
def subtraction_by_an_alias_counts_in_a_shared_row(f):
    both_run(f, "UPDATE stock SET (id, qty) = (SELECT old.id, old.qty - 5 FROM stock old WHERE old.id = stock.id)", 90)


def bulk_update(second):
    """What Django's bulk_update sends."""
    return f"UPDATE stock SET qty = (CASE WHEN id = 1 THEN 50 WHEN id = 2 THEN {second} ELSE NULL END)::integer WHERE id IN (1, 2)"


@case("wrong", "DRIVER-206")
def count_stays_a_count_in_a_batch_with_a_subtraction(f):
    """Both crews count 50. Another row's branch reads the column."""
    both_run(f, bulk_update("qty - 5"), 50)


@case("held", "DRIVER-206")
def count_stays_a_count_in_a_batch_of_counts(f):
    both_run(f, bulk_update("95"), 50)
