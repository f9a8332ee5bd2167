"""A `sum_or_set` column that is assigned from a generated column, where it is clear that it is set."""
from rig import case


def set_from_other_rows(f, free):
    depot = f.add("depot")
    depot.run(["CREATE TABLE stock (id int PRIMARY KEY, parent int, qty int NOT NULL, held int, free int GENERATED ALWAYS AS (qty - held) STORED)",
               "SELECT siding.set_merge('stock', 'qty', 'sum_or_set')", "INSERT INTO stock VALUES (1, NULL, 0, 0), (2, 1, 5, 1), (3, 1, 7, 1)"])
    state = depot.state(f"UPDATE stock SET qty = (SELECT sum({free}) FROM stock WHERE parent = 1) WHERE id = 1 RETURNING qty")
    f.expect(state is None, f"an-aggregate-sets: the update fails with {state}")


@case("stuck", "LEDGE-5")
def aggregate_of_other_rows_generated_column_sets_a_total(f):
    set_from_other_rows(f, "free")


@case("held")
def aggregate_of_other_rows_formula_sets_a_total(f):
    set_from_other_rows(f, "qty - held")


@case("stuck", "LEDGE-5")
def generated_column_may_choose_between_a_count_and_the_total(f):
    depot = f.add("depot")
    depot.run(["CREATE TABLE stock (qty int NOT NULL, low bool GENERATED ALWAYS AS (qty < 10) STORED)",
               "SELECT siding.set_merge('stock', 'qty', 'sum_or_set')", "INSERT INTO stock VALUES (5), (70)"])
    state = depot.state("UPDATE stock SET qty = CASE WHEN low THEN 50 ELSE qty END")
    f.expect(depot.rows("SELECT qty FROM stock ORDER BY 1") == [(50,), (70,)], f"a-choice-sets: the update gives {state}")
