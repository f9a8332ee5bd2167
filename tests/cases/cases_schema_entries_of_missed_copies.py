"""What ends the entry of a late row that the copy of a generated column has missed."""
from rig import case, expected_failure, listed
from steps_collisions import apart


def listed_after(f, column, statement):
    depot, tablet = f.pair("CREATE TABLE orders (id int PRIMARY KEY, qty int, total int GENERATED ALWAYS AS (qty * 7) STORED)", "INSERT INTO orders VALUES (1, 3)")
    migration = [f"ALTER TABLE orders ADD copy {column}", "UPDATE orders SET copy = total", "ALTER TABLE orders DROP total"]
    apart(f, depot, tablet, migration, ["INSERT INTO orders VALUES (2, 3)"])
    f.require(listed(depot), "set-up: the late row is not listed")
    depot.run([statement])
    return listed(depot)


@expected_failure
@case("wrong", "TARE-10")
def row_that_a_copy_missed_stays_listed_after_a_using_that_reads_another_column(f):
    f.expect(listed_after(f, "int", "ALTER TABLE orders ALTER copy TYPE bigint USING copy * qty"), "entry-stays: the row still lacks its total, and has no entry")


@case("held")
def row_that_a_copy_missed_stays_listed_after_a_using_that_can_be_repeated(f):
    f.expect(listed_after(f, "int", "ALTER TABLE orders ALTER copy TYPE bigint USING copy * 3"), "entry-stays: the row still lacks its total, and has no entry")


@expected_failure
@case("wrong", "TARE-12")
def entry_of_a_row_that_a_copy_missed_ends_when_it_is_given_the_value_that_it_shows(f):
    f.expect(not (left := listed_after(f, "int DEFAULT 21", "UPDATE orders SET copy = qty * 7 WHERE id = 2")), f"entry-ends: the depot lists {left}")


@case("held")
def entry_of_a_row_that_a_copy_missed_ends_when_it_is_given_another_value(f):
    f.expect(not (left := listed_after(f, "int DEFAULT 0", "UPDATE orders SET copy = qty * 7 WHERE id = 2")), f"entry-ends: the depot lists {left}")
