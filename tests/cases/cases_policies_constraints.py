"""Statements beside rows that a merge has made break a constraint."""

from rig import case, connect, listed
from steps_queries import script


def edits_of_a_double_booking(f, rule):
    depot, tablet = f.pair("CREATE EXTENSION btree_gist", "CREATE TABLE bookings (id int PRIMARY KEY, line int, hours int4range, status text)", rule)
    tablet.cut()
    depot.run(["INSERT INTO bookings VALUES (1, 1, '[8,12)', 'planned')"])
    tablet.run(["INSERT INTO bookings VALUES (2, 1, '[10,18)', 'planned')"])
    tablet.heal()
    f.sync()
    f.require(len(listed(tablet)) == 2, f"set-up: {listed(tablet)}")
    with connect(tablet.port) as conn:
        script(f, conn, ("UPDATE bookings SET status = 'started' WHERE id = 2", "UPDATE 1"),
               ("UPDATE bookings SET hours = '[11,16)' WHERE id = 2", "UPDATE 1"))


@case("promise", "QUERY-3")
def rows_that_a_merge_made_overlap_take_edits_that_are_no_worse(f):
    edits_of_a_double_booking(f, "ALTER TABLE bookings ADD EXCLUDE USING gist (line WITH =, hours WITH &&) WHERE (status <> 'cancelled')")


@case("held", "QUERY-3")
def rows_that_a_merge_gave_one_key_take_edits_that_are_no_worse(f):
    edits_of_a_double_booking(f, "CREATE UNIQUE INDEX ON bookings (line) WHERE status <> 'cancelled'")


def renumbered_owners_of_settings(f, first):
    """Each node is the first to insert one of the settings, so one hidden row has a lower `_row_id` than its twin and one a higher."""
    depot, tablet = f.pair("CREATE TABLE crews (id int PRIMARY KEY)", "INSERT INTO crews VALUES (1), (2)",
                           "CREATE TABLE settings (crew int REFERENCES crews ON UPDATE CASCADE, name text, CONSTRAINT one_each UNIQUE (crew, name))",
                           "SELECT siding.set_duplicates('one_each', 'set_aside')")
    tablet.cut()
    for node, crew in [(depot, 1), (tablet, 1), (tablet, 2), (depot, 2)]:
        node.run([f"INSERT INTO settings VALUES ({crew}, 'units')", "SELECT pg_sleep(0.05)"])
    tablet.heal()
    f.sync()
    with connect(depot.port) as conn:
        script(f, conn, *first, ("SELECT crew FROM settings ORDER BY 1", "1;2"), ("UPDATE crews SET id = id + 100", "UPDATE 2"),
               ("SELECT crew FROM settings ORDER BY 1", "101;102"))


@case("promise", "QUERY-8")
def a_cascade_passes_children_that_are_set_aside(f):
    renumbered_owners_of_settings(f, [])


@case("held", "QUERY-8")
def a_cascade_passes_once_those_children_are_discarded(f):
    renumbered_owners_of_settings(f, ["SELECT siding.discard(row_id) FROM siding.conflicts"])
