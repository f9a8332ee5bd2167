"""Merge policies and modes where they meet other features."""

from rig import LAN, Link, answer, case, fleet, listed, until
from steps_photos import go_offline
from steps_policies import STOCK, comes_back


def insert_under_the_former_rule(f, is_late):
    depot, tablet = f.pair("CREATE TABLE sites (id int PRIMARY KEY, region int, crew int)", "SELECT siding.set_scope_column('sites', 'region')")
    stranger = f.add("stranger", [depot], (2,))
    go_offline(tablet)
    tablet.rows("INSERT INTO sites VALUES (1, 1, NULL)")
    if not is_late:
        comes_back(f, tablet)
    depot.rows("SELECT siding.set_scope_column('sites', 'crew', nulls => 'everywhere')")
    comes_back(f, tablet)
    f.sync()
    f.expect(until(lambda: stranger.rows("TABLE sites"), 20), f"D84: a row whose scope is NULL is not on every node; listed: {listed(depot)}")


@case("wrong", "MERGE-15")
def late_row_with_a_null_scope_stays_in_the_scope_of_the_former_rule(f):
    insert_under_the_former_rule(f, True)


@case("held")
def control_row_with_a_null_scope_goes_everywhere_with_the_new_rule(f):
    insert_under_the_former_rule(f, False)


def book_twice(f, hours, statement):
    depot, tablet = f.pair("CREATE EXTENSION IF NOT EXISTS btree_gist", """CREATE TABLE bookings (id int, line int, hours int4range, state text DEFAULT 'asked',
        EXCLUDE USING gist (line WITH =, hours WITH &&) WHERE (state <> 'cancelled'))""")
    go_offline(tablet)
    depot.rows("INSERT INTO bookings VALUES (1, 1, '[1,5)')")
    tablet.rows(f"INSERT INTO bookings VALUES (2, 1, '{hours}')")
    comes_back(f, tablet)
    f.expect((state := depot.state(statement)) is None, f"D18: {statement} fails with {state}")


WIDEN, CONFIRM = "ALTER TABLE bookings ALTER line TYPE bigint", "UPDATE bookings SET state = 'confirmed' WHERE id = 1"


@case("promise", "MERGE-18")
def listed_overlap_stops_a_change_of_type(f):
    book_twice(f, "[3,8)", WIDEN)


@case("promise", "MERGE-18")
def listed_overlap_stops_an_update_that_leaves_it_no_worse(f):
    book_twice(f, "[3,8)", CONFIRM)


@case("held")
def control_bookings_that_do_not_overlap_are_widened_and_updated(f):
    book_twice(f, "[5,8)", f"{WIDEN}; {CONFIRM}")


def round_a_number(f, policy):
    depot = f.add("depot")
    depot.run(["CREATE TABLE costs (total numeric NOT NULL)", f"SELECT siding.set_merge('costs', 'total', '{policy}')",
               "INSERT INTO costs VALUES (100)", "UPDATE costs SET total = total / 3"])
    found = [answer(depot, sql) for sql in ("UPDATE costs SET total = round(total, 2) RETURNING total", "TABLE costs")]
    f.expect(found[0] == found[1], f"D45: what was returned and what was committed differ: {found}")


@case("wrong", "MERGE-20")
def sum_never_loses_decimal_places(f):
    round_a_number(f, "sum")


@case("held")
def control_plain_number_is_rounded(f):
    round_a_number(f, "latest")


def write_a_group_before_the_default(f, policy):
    depot, tablet = f.pair(*STOCK, f"SELECT siding.set_merge('stock', '{policy}')")
    mate = f.add("mate", [depot], (1,), start=False)
    mate.sync_port = fleet.free_port()
    mate.enrol()
    f.sync()
    tablet.links = {"mate": Link(f.emu, mate.sync_port, LAN)}
    go_offline(tablet)
    tablet.rows("SELECT siding.set_sync_mode('paused')")
    tablet.rows("INSERT INTO stock VALUES (3, 100)")
    depot.rows("ALTER TABLE stock ADD tag uuid DEFAULT gen_random_uuid()")
    f.sync(mate)
    depot.stop()
    tablet.rows("SELECT siding.set_sync_mode('all')")
    tablet.heal()
    f.require(until(lambda: not tablet.state("SELECT tag FROM stock"), 30), "syncs")
    tablet.rows("UPDATE stock SET qty = 99 WHERE id = 3")
    depot.start()
    f.require(until(lambda: depot.rows("SELECT 1 FROM stock WHERE qty = 99"), 60), "syncs")
    f.expect(until(lambda: depot.one("SELECT tag FROM stock WHERE id = 3"), 10) or listed(depot), "D26: a late row has NULL for a new column's default, and is not listed")


@case("wrong", "MERGE-26")
def group_writes_null_over_a_default_that_is_yet_to_be_filled_in(f):
    """The tablet hears of the column from a mate, and updates its own late row before a full depot has had that."""
    write_a_group_before_the_default(f, "together")


@case("held")
def control_single_column_leaves_the_default_to_be_filled_in(f):
    write_a_group_before_the_default(f, "latest")


@case("stuck", "FIELD-11")
def tablet_may_change_no_rows_of_a_table_that_only_comes_down(f):
    _, tablet = f.pair(*STOCK, "SELECT siding.set_replication('stock', 'down')")
    states = [tablet.state(f"{sql} WHERE id = {key}") for key in (3, 1) for sql in ("DELETE FROM stock", "UPDATE stock SET note = NULL")]
    f.expect(states == [None, None, "42501", "42501"], f"refuses-only-writes: {states}")


@case("wrong", "MERGE-20")
def rounded_sum_keeps_its_places_and_a_late_addition(f):
    depot, tablet = f.pair("CREATE TABLE costs (total numeric NOT NULL)", "SELECT siding.set_merge('costs', 'total', 'sum_or_set')", "INSERT INTO costs VALUES (100)")
    go_offline(tablet)
    tablet.rows("UPDATE costs SET total = total + 0.125")
    for value in "total / 3", "round(total, 2)", "total + 0.67", "5.0", "total + 1":
        found = [answer(depot, sql) for sql in (f"UPDATE costs SET total = {value} RETURNING total", "TABLE costs")]
        f.expect(found[0] == found[1], f"D45: what was returned and what was committed differ: {found}")
    comes_back(f, tablet)
    f.expect((found := [answer(node, "TABLE costs") for node in f.nodes]) == [[("6.125",)]] * 2, f"D80: {found}")
