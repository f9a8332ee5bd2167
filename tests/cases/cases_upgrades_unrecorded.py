"""Rows and definitions of early releases lack the notes that later fixes go by."""
import os

from cases_collected_late_writes import OPEN, rejoin, shows
from cases_schema_cascades import CASCADE
from cases_schema_drops import DROP_SPARES, TAGGED
from cases_upgrades_names import old_depot
from fleet import free_port
from rig import answer, begins_on, case, listed, until
from steps_expiry import PROMPT, collected
from steps_schema import SPARES, take_schema
from steps_sync import DEFECTS, bulk, comes_to


def old_node(f, name, peers, scopes=None):
    node = f.runs(f.add(name, peers, scopes, start=False), peers[0].fleet.opts.bin)
    node.sync_port = node.sync_port or free_port()
    return node.enrol()


def upgrade(f):
    for node in f.nodes:
        node.stop()
    for node in f.nodes:
        f.runs(node, f.opts.bin).start(wait=False)
    for node in f.nodes:
        node.ready()


def old_depots_apart(f, schema, on_north, on_south):
    north = old_depot(f)
    north.run(schema)
    south = old_node(f, "south", [north])
    f.settle()
    south.cut()
    north.run(on_north)
    south.run(on_south)
    return north, south


@begins_on("0.3.0")
@case("loss", "SCHEMA-7")
def cascade_spares_a_child_that_0_3_0_wrote_in_sight_of_twins(f):
    """The remark takes its scope from a key that two defects have. Both are renumbered and one is deleted. It may be the other's."""
    schema = ["CREATE TABLE defects (id int PRIMARY KEY, note text, region int NOT NULL DEFAULT 1)", "CREATE TABLE remarks (defect int)", CASCADE,
              "SELECT siding.set_scope_column('defects', 'region'), siding.set_scope_parent('remarks', 'defect')"]
    north, south = old_depots_apart(f, schema, *([f"INSERT INTO defects VALUES (7, '{name}')"] for name in ("north", "south")))
    south.heal()
    f.settle()
    north.rows("INSERT INTO remarks VALUES (7)")
    upgrade(f)
    f.settle()
    north.run(["UPDATE defects SET id = 8 WHERE note = 'north'", "UPDATE defects SET id = 9 WHERE note = 'south'", "DELETE FROM defects WHERE note = 'north'"])
    f.expect(north.rows("TABLE remarks") or listed(north), "kept-or-listed: the remark is gone, and nothing is listed")


@begins_on("0.3.0")
@case("wrong", "SCHEMA-302")
def index_of_0_3_0_gets_a_body_that_a_fork_has_replaced(f):
    function = "CREATE OR REPLACE FUNCTION band(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 / {}'".format
    north, south = old_depots_apart(f, [function(1), "CREATE TABLE t (a int)", "INSERT INTO t VALUES (10), (20)"],
                                    ["CREATE UNIQUE INDEX ON t (band(a))"], [function(10)])
    upgrade(f)
    south.heal()
    f.settle()
    north.rows("SELECT siding.take_schema()")
    f.require(north.one("SELECT band(10)") == 1, "set-up: the function was not replaced")
    f.expect((found := north.rows("SELECT a FROM t WHERE band(a) = 1")) == [(10,)], f"answer: {found}")
    f.expect(north.state("INSERT INTO t VALUES (11)") == "23505" or listed(north), f"unique: {north.rows('SELECT band(a) FROM t')}, and nothing is listed")


@begins_on("0.3.0")
@case("held", "PROM-18")
def row_that_0_3_0_showed_in_part_stays_so_until_a_depot_has_heard(f):
    """The depot puts a late remark into region 3, while a tablet gives it a parent with no scope. The tablet hears of that from a mate."""
    depot = old_depot(f)
    depot.run(["CREATE TABLE defects (id int PRIMARY KEY, region int)", "INSERT INTO defects VALUES (2, 3), (3, 3), (4, 1)",
               "CREATE TABLE remarks (id int PRIMARY KEY, defect int, note text)"])
    mate = old_node(f, "mate", [depot], (1,))
    tablet = old_node(f, "tablet", [depot, mate], (1,))
    f.settle()
    mate.cut()
    tablet.links["mate"].cut()
    mate.run(["INSERT INTO defects VALUES (1, NULL)", "INSERT INTO remarks VALUES (0, 2, 'typo')", "UPDATE remarks SET id = 1, defect = 3, note = 'open'"])
    depot.run(["ALTER TABLE remarks ADD FOREIGN KEY (defect) REFERENCES defects",
               "SELECT siding.set_scope_column('defects', 'region'), siding.set_scope_parent('remarks', 'defect')"])
    f.require(until(lambda: len(tablet.rows("TABLE siding.scope_rules")) == 2, 30), "set-up: the rule did not reach the tablet")
    tablet.cut()
    tablet.links["mate"].heal()
    f.require(until(lambda: tablet.rows("TABLE remarks"), 30), "set-up: the row did not reach the tablet")
    tablet.cut()
    mate.heal()
    f.require(until(lambda: not mate.rows("TABLE remarks"), 30), "set-up: the depot did not move the row")
    mate.cut()
    tablet.rows("UPDATE remarks SET defect = 1")
    tablet.links["mate"].heal()
    f.require(until(lambda: tablet.rows("SELECT id FROM remarks") == [(None,)], 30), f"set-up: 0.3.0 shows {tablet.rows('TABLE remarks')}")
    tablet.run(["UPDATE remarks SET id = 1, defect = 4", "UPDATE remarks SET id = 2"])
    upgrade(f)
    f.expect((found := tablet.rows("TABLE remarks")) == [(2, 4, None)], f"as-before: the tablet shows {found}")
    mate.heal()
    f.expect(until(lambda: tablet.rows("TABLE remarks") == [(2, 4, "open")], 30), f"mended: {tablet.rows('TABLE remarks')}")


def move_a_collected_row(f, is_old, schema=(*DEFECTS, OPEN), region=1):
    """A tablet moves the row to its mate's region. It is deleted and collected without both, and only the mate comes back."""
    depot = f.runs(f.add("depot", start=False), os.environ["OLD_BINARY"]).start()
    depot.run(schema if is_old else DEFECTS)
    mate = old_node(f, "mate", [depot], (2,))
    tablet = old_node(f, "tablet", [depot, mate], (region, 2))
    f.settle()
    depot.flags = PROMPT
    upgrade(f)
    if not is_old:
        depot.rows(OPEN)
    f.settle()
    mate.cut()
    tablet.links["depot"].cut()
    tablet.rows("UPDATE defects SET region = 2")
    shows(f, mate, "open")
    tablet.stop()
    mate.stop()
    depot.run(["DELETE FROM defects", "SELECT siding.revoke('tablet'), siding.revoke('mate')"])
    collected(f, depot)
    rejoin(f, depot, mate)
    f.expect(until(lambda: not depot.rows("TABLE defects"), 5), f"stays-deleted: the row is back, and {listed(depot)} is listed")


@begins_on("0.1.0")
@case("wrong", "LEFT-6")
def late_move_revives_a_collected_row_of_0_1_0(f):
    move_a_collected_row(f, is_old=True)


@begins_on("0.1.0")
@case("wrong", "LEFT-6")
def late_move_revives_a_collected_row_that_a_lone_node_of_0_1_0_gave_its_scope(f):
    move_a_collected_row(f, is_old=True, schema=[DEFECTS[0], OPEN, DEFECTS[1]])


@begins_on("0.1.0")
@case("held", "LEFT-6")
def late_move_by_a_tablet_that_lacks_the_first_scope_revives_no_collected_row_of_0_1_0(f):
    move_a_collected_row(f, is_old=True, schema=[*DEFECTS, OPEN, "UPDATE defects SET region = 3"], region=3)


@begins_on("0.1.0")
@case("held", "LEFT-6")
def late_move_revives_no_collected_row_from_after_the_upgrade(f):
    move_a_collected_row(f, is_old=False)


@begins_on("0.1.0")
@case("held", "LEFT-6")
def moved_rows_of_0_1_0_stay_when_their_neighbours_are_collected(f):
    """0.1.0 has forgotten the roots of the first ten. Nodes then get the rows' old and new scopes in each order."""
    depot = f.runs(f.add("depot", start=False), os.environ["OLD_BINARY"]).start()
    depot.run([DEFECTS[0], bulk(1, 10, 0), DEFECTS[1], bulk(1, 10, 10)])
    tablet = old_node(f, "tablet", [depot], (1, 2))
    old_node(f, "first", [depot], (1,)), old_node(f, "second", [depot], (2,))
    f.settle()
    depot.flags = PROMPT
    upgrade(f)
    tablet.cut()
    tablet.rows("UPDATE defects SET region = 2 WHERE id % 5 IN (1, 3)")
    depot.run(["UPDATE defects SET region = 2 WHERE id % 5 IN (2, 3)", "DELETE FROM defects WHERE id % 5 = 4"])
    tablet.heal()
    f.sync()
    collected(f, depot)
    depot.run([f"SELECT siding.set_scopes('{name}', ARRAY['1', '2'])" for name in ("first", "second")])
    f.add("newcomer", [depot], (1, 2))
    tablet.rows("UPDATE defects SET region = 1 WHERE id % 5 = 2")
    f.sync()
    for node in f.nodes:
        comes_to(f, "kept", node, "SELECT region, count(*) FROM defects GROUP BY 1 ORDER BY 1", [("1", "8"), ("2", "8")])
    f.sound()


@begins_on("0.2.0")
@case("stuck", "SCHEMA-77")
def kept_function_of_0_2_0_keeps_what_its_defaults_use(f):
    north, south = old_depots_apart(f, [*SPARES, "CREATE TABLE jobs (id int, tag text)", TAGGED], [], [])
    upgrade(f)
    north.run(["DROP FUNCTION tagged", *DROP_SPARES])
    take_schema(south)
    south.rows("ALTER TABLE jobs ALTER tag SET DEFAULT tagged()")
    south.heal()
    f.settle()
    take_schema(north)
    f.settle()
    for node in f.nodes:
        got = answer(node, "INSERT INTO jobs (id) VALUES (1) RETURNING *")
        f.expect(got == [("1", "high3")], f"usable: an insert on {node.name} gives {got}, and it lists {listed(node)}")


@begins_on("0.2.0")
@case("held", "LOSSES-4")
def function_of_0_2_0_that_the_check_drops_is_not_kept_for_a_default(f):
    north, south = old_depots_apart(f, ["CREATE TABLE jobs (id int)", "CREATE TABLE gauges (mm int)"], ["DROP TABLE gauges"],
                                    ["CREATE FUNCTION width() RETURNS int RETURN (SELECT max(mm) FROM gauges)", "ALTER TABLE jobs ALTER id SET DEFAULT width()"])
    upgrade(f)
    south.heal()
    f.settle()
    take_schema(north)
    f.expect((got := answer(north, "INSERT INTO jobs DEFAULT VALUES RETURNING id")) == [(None,)], f"usable: an insert gives {got}")
