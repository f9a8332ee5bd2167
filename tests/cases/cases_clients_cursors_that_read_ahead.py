"""A row that a cursor has made during an earlier FETCH is guarded like one that it makes now."""
from rig import case, listed

SCHEMA = ["CREATE TABLE salaries (id int, region int NOT NULL, pay int)", "SELECT siding.set_scope_column('salaries', 'region')",
          "INSERT INTO salaries VALUES (1, 2, 41000), (2, 2, 42000)", "CREATE TABLE log (pay int)", "CREATE TABLE staff AS SELECT generate_series(1, 2) id",
          "CREATE FUNCTION pay_of(who int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT pay FROM salaries WHERE id = who); END'",
          "CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL)", "SELECT siding.set_merge('stock', 'qty', 'sum_or_set')", "INSERT INTO stock VALUES (1, 100), (2, 100)",
          "CREATE FUNCTION left_of(item int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT qty FROM stock WHERE id = item); END'"]


def with_second_row(function, order, statement):
    return f"""DO $$ DECLARE rows CURSOR FOR SELECT {function}(id) FROM staff {order}; found_value int;
               BEGIN OPEN rows; MOVE rows; FETCH rows INTO found_value; {statement}; END $$"""


def logs_a_salary(f, order):
    depot, tablet = f.pair(*SCHEMA)
    state = depot.state(with_second_row("pay_of", order, "INSERT INTO log VALUES (found_value)"))
    f.sync()
    found = tablet.rows("TABLE log")
    f.expect(state == "42501" and not found, f"private: the block gave {state}, and a tablet of another region has {found}")


@case("hole", "QUILL-5")
def private_value_from_the_second_row_of_a_sorted_cursor_stays_off_tablets(f):
    logs_a_salary(f, "ORDER BY 1")


@case("held")
def private_value_from_the_second_row_of_an_unsorted_cursor_stays_off_tablets(f):
    logs_a_salary(f, "")


def both_take_five(f, order):
    depot, tablet = f.pair(*SCHEMA)
    tablet.cut()
    states = [node.state(with_second_row("left_of", order, "UPDATE stock SET qty = found_value - 5 WHERE id = 2")) for node in (depot, tablet)]
    tablet.heal()
    f.sync()
    f.require(set(states) <= {None, "0A000"}, f"set-up: {states}")
    found, entries = depot.one("SELECT qty FROM stock WHERE id = 2"), listed(depot) + depot.rows("TABLE siding.lost_updates")
    f.expect(found == 100 - 5 * states.count(None), f"each counts: {states.count(None)} nodes took 5 of 100, {found} are left, and the lists have {entries}")


@case("loss", "QUILL-5")
def subtractions_from_the_second_row_of_a_sorted_cursor_count_or_fail(f):
    both_take_five(f, "ORDER BY 1")


@case("held")
def subtractions_from_the_second_row_of_an_unsorted_cursor_count_or_fail(f):
    both_take_five(f, "")
