"""Values that a change of type has hidden."""

from rig import case
from steps_privacy import DEFECTS, SECRET, expect_not_in_folder, files_with


def mask_and_publish(f, mask):
    depot = f.add("depot")
    depot.run([*DEFECTS[:2], "CREATE TABLE staff (id int PRIMARY KEY, pin text)", "SELECT siding.set_replication('staff', 'depots')",
               f"INSERT INTO staff VALUES (1, '{SECRET}')", mask, "SELECT siding.set_replication('staff', 'down')"])
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    assert tablet.one(f"SELECT pin = md5('{SECRET}') FROM staff")
    expect_not_in_folder(f, depot, tablet)


@case("hole", "ACCESS-3")
def tablet_is_sent_the_values_that_a_change_of_type_has_hashed(f):
    """A table on the depots is hashed and then published. The originals must stay on the depots."""
    mask_and_publish(f, "ALTER TABLE staff ALTER pin TYPE char(32) USING md5(pin)")


@case("hole", "ACCESS-3")
def row_moves_without_the_value_that_a_change_of_type_has_masked(f):
    depot, tablet = f.pair(*DEFECTS)
    depot.run(["ALTER TABLE defects ALTER note TYPE text USING left(note, 4) || '...'", "UPDATE defects SET region = 1"])
    f.sync()
    assert tablet.rows("SELECT note FROM defects") == [("kept...",)]
    expect_not_in_folder(f, depot, tablet)


@case("hole", "ACCESS-3")
def later_tablet_of_the_same_scope_is_not_sent_the_value_that_a_change_of_type_has_masked(f):
    depot = f.add("depot")
    depot.run([*DEFECTS, "UPDATE defects SET region = 1", "ALTER TABLE defects ALTER note TYPE text USING md5(note)"])
    expect_not_in_folder(f, depot, f.add("newcomer", [depot], (1,)))


@case("hole", "ACCESS-3")
def child_follows_its_parent_without_the_value_that_a_change_of_type_has_masked(f):
    depot, tablet = f.pair(*DEFECTS[:2], "CREATE TABLE pins (id int PRIMARY KEY, defect int NOT NULL REFERENCES defects, pin text)",
                           "SELECT siding.set_scope_parent('pins', 'defect')", "INSERT INTO defects VALUES (2, 2)",
                           f"INSERT INTO pins VALUES (1, 2, '{SECRET}')")
    depot.run(["ALTER TABLE pins ALTER pin TYPE text USING md5(pin)", "UPDATE defects SET region = 1"])
    expect_not_in_folder(f, depot, tablet)


@case("held")
def two_depots_that_change_a_unit_differently_keep_the_values(f):
    depot = f.add("depot")
    depot.run(["CREATE TABLE lengths (id int PRIMARY KEY, amount text)", "INSERT INTO lengths VALUES (1, '7')"])
    second = f.add("second", [depot])
    f.settle()
    second.cut()
    depot.rows("ALTER TABLE lengths ALTER amount TYPE int USING amount::int * 10")
    second.run(["SELECT siding.take_schema()", "ALTER TABLE lengths ALTER amount TYPE int USING amount::int * 100"])
    second.heal()
    f.sync()
    f.expect((rows := depot.rows("TABLE lengths")) == [(1, 700)], f"one type wins: {rows}")


@case("held")
def tablet_is_not_sent_the_values_that_an_update_has_hashed(f):
    mask_and_publish(f, "UPDATE staff SET pin = md5(pin)")


@case("hole", "ACCESS-3")
def later_tablet_is_not_sent_what_a_change_of_type_has_rounded_off(f):
    exact, depot = "48213.739182645509172836451927", f.add("depot")
    depot.run(["CREATE TABLE pay (total numeric)", f"INSERT INTO pay VALUES ({exact})", "ALTER TABLE pay ALTER total TYPE int"])
    tablet = f.add("newcomer", [depot], (1,))
    f.settle()
    tablet.kill()
    f.expect(not files_with(tablet, exact), f"private: the tablet has the original, in {files_with(tablet, exact)}")
