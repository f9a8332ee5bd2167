"""A transaction gives a child to a parent that a merge closes, or takes out of the node's scopes, meanwhile."""
import itertools

import psycopg

from fleet import connect
from rig import case, until

BINS = ["CREATE TABLE bins (id int PRIMARY KEY, region int, stock int NOT NULL)",
        "CREATE TABLE keyed (bin int NOT NULL REFERENCES bins)", "CREATE TABLE keyless (bin int NOT NULL)",
        "SELECT siding.set_scope_column('bins', 'region', nulls => 'everywhere')",
        "SELECT siding.set_scope_parent('keyed', 'bin'), siding.set_scope_parent('keyless', 'bin', 'bins')",
        "INSERT INTO bins VALUES (1, 1, 0), (2, NULL, 0)"]
UPDATE = "BEGIN; UPDATE bins SET stock = stock + 1 WHERE id = {}"


def state_of_a_child(f, depot, tablet, parent, table, region, opening=UPDATE, has_moved=lambda: True):
    """The tablet locks a parent, the depot's change of its region arrives, and the tablet gives it a child."""
    with connect(tablet.port) as conn:
        conn.execute(opening.format(parent))
        depot.rows(f"UPDATE bins SET region = {region} WHERE id = {parent}")
        f.require(until(has_moved, 60), "set-up: the row did not move")
        f.sync(tablet)
        try:
            conn.execute(f"INSERT INTO {table} VALUES ({parent})")
            conn.execute("COMMIT")
        except psycopg.Error as error:
            return error.sqlstate


@case("wrong", "P6-3")
def child_of_a_locked_parent_that_has_left_gets_40001(f):
    state = state_of_a_child(f, *f.pair(*BINS), 1, "keyed", 2)
    f.expect(state == "40001", f"D41: it got {state}")


@case("held")
def keyless_child_of_a_locked_parent_that_has_left_gets_40001(f):
    state = state_of_a_child(f, *f.pair(*BINS), 1, "keyless", 2)
    f.expect(state == "40001", f"D41: it got {state}")


@case("wrong", "P6-3")
def child_of_a_parent_that_has_left_gets_40001_however_that_was_held(f):
    depot, tablet = f.pair(*BINS)
    levels = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]
    locks = ["UPDATE bins SET stock = 1 WHERE id = {}", "SELECT FROM bins WHERE id = {} FOR UPDATE", "INSERT INTO keyed VALUES ({})"]
    forms = itertools.product(levels, locks, ["keyed", "keyless"], ["1", "NULL"])

    def has_moved():
        return not depot.rows("SELECT FROM siding.rules WHERE rule = 'closed_rows'")

    for parent, (level, lock, table, region) in enumerate(forms, 10):
        depot.run([f"INSERT INTO bins VALUES ({parent}, {region}, 0)"])
        f.sync(tablet)
        state = state_of_a_child(f, depot, tablet, parent, table, 2, f"BEGIN ISOLATION LEVEL {level}; {lock}", has_moved)
        if state is None:
            f.sync()
        has_followed = state is None and depot.rows(f"SELECT FROM {table} WHERE bin = {parent}") and not depot.rows("TABLE siding.conflicts")
        f.expect(state == "40001" or has_followed, f"D41: {level}, {lock}, {table}, from {region}: it got {state}")


@case("held")
def child_of_a_parent_that_never_was_gets_23503(f):
    _, tablet = f.pair(*BINS)
    state = state_of_a_child(f, _, tablet, 7, "keyed", 2)
    f.expect(state == "23503", f"it got {state}")


def child_of_a_closed_parent(f, region, table="keyless"):
    depot, tablet = f.pair(*BINS)
    away = f.add("away", [depot], (3,))
    f.settle()
    away.stop()  # The row stays closed until it has answered.
    state = state_of_a_child(f, depot, tablet, 2, table, region)
    f.expect(state == "55000", f"D41: it got {state}")


@case("wrong", "P6-4")
def child_of_a_row_that_is_closed_for_another_scope_gets_55000(f):
    child_of_a_closed_parent(f, 2)


@case("wrong", "P6-4")
def keyed_child_of_a_row_that_is_closed_for_another_scope_gets_55000(f):
    child_of_a_closed_parent(f, 2, "keyed")


@case("held")
def child_of_a_row_that_is_closed_for_the_own_scope_gets_55000(f):
    child_of_a_closed_parent(f, 1)
