"""A row that a tablet keeps private, in a table whose other rows with no scope are on every node."""
from cases_security_tablet_copies import SCHEMA, TOUCH
from rig import case

OPEN = ["ALTER TABLE audit ADD owner int", "SELECT siding.set_scope_column('audit', 'owner', nulls => 'everywhere')"]
TIDY = ["CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note = lower(NEW.note); RETURN NEW; END'",
        "CREATE TRIGGER tidy BEFORE INSERT ON audit FOR EACH ROW EXECUTE FUNCTION tidy()"]


def fleet_with_a_private_row(f, *statements):
    depot, tablet = f.pair(*SCHEMA, *OPEN, *statements)
    mate = f.add("mate", [depot], (2,))
    f.settle()
    tablet.rows(TOUCH)
    f.sync()
    return depot, tablet, mate


def insert_constants(f, *statements):
    depot, tablet, mate = fleet_with_a_private_row(f, *statements)
    states = [node.state(f"INSERT INTO audit VALUES (0, '{node.name}')") for node in (depot, tablet)]
    f.sync()
    found = mate.rows("SELECT note FROM audit WHERE region = 0 ORDER BY 1")
    f.expect(found == [("depot",), ("tablet",)], f"everywhere: the inserts gave {states}, and the mate has {found}")


@case("promise", "CORE-237")
def constants_that_a_trigger_tidies_reach_every_node_beside_a_private_row(f):
    insert_constants(f, *TIDY)


@case("held", "CORE-237")
def constants_reach_every_node_beside_a_private_row(f):
    insert_constants(f)


def undo_an_update(f, assignment):
    depot, _, mate = fleet_with_a_private_row(f)
    depot.rows(f"UPDATE audit SET {assignment}")
    depot.state("SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE written_by = 'depot'")
    f.sync()
    f.expect(not (rows := mate.rows("TABLE audit")), f"private: the mate has {rows}")


@case("hole", "CORE-238")
def private_row_stays_so_after_the_undo_of_its_scope(f):
    undo_an_update(f, "owner = 1")


@case("held", "CORE-238")
def private_row_stays_so_after_the_undo_of_another_update(f):
    undo_an_update(f, "region = 7")
