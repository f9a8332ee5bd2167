"""Children that a migration gives other parents, on one node and with no concurrent write."""
from rig import answer, case, listed

CONVERSION = "ALTER TABLE jobs ALTER crew TYPE bigint USING coalesce(relief, crew)"
UPDATE = "UPDATE jobs SET crew = coalesce(relief, crew)"


def cascade_after(f, migration, statement, wanted):
    depot, tablet = f.pair("CREATE TABLE crews (id int PRIMARY KEY)", "CREATE TABLE jobs (crew int REFERENCES crews ON DELETE CASCADE ON UPDATE CASCADE, relief int)")
    depot.run(["INSERT INTO crews VALUES (1), (2)", "INSERT INTO jobs VALUES (1, 2)", migration, statement])
    f.sync()
    for node in depot, tablet:
        f.expect((got := answer(node, "SELECT crew FROM jobs")) == wanted, f"cascades: {node.name} has {got}, and lists {listed(node)}")


@case("held", "DRIVER-106")
def delete_cascades_to_a_child_that_another_column_repointed(f):
    cascade_after(f, CONVERSION, "DELETE FROM crews WHERE id = 2", [])


@case("wrong", "DRIVER-106")
def delete_cascades_to_a_child_that_a_formula_repointed(f):
    """The child still names its first parent's row, so the cascade takes it for another's."""
    cascade_after(f, "ALTER TABLE jobs ALTER crew TYPE bigint USING crew + 1", "DELETE FROM crews WHERE id = 2", [])


@case("held", "DRIVER-106")
def delete_cascades_to_a_child_that_an_update_repointed(f):
    cascade_after(f, UPDATE, "DELETE FROM crews WHERE id = 2", [])


@case("wrong", "DRIVER-106")
def update_cascades_to_a_child_whose_parents_a_formula_swapped(f):
    cascade_after(f, "ALTER TABLE crews ALTER id TYPE int USING 3 - id", "UPDATE crews SET id = 5 WHERE id = 1", [("5",)])


@case("held", "DRIVER-106")
def delete_spares_a_late_child_whose_parents_a_formula_swapped(f):
    depot, tablet = f.pair("CREATE TABLE crews (id int PRIMARY KEY)", "CREATE TABLE jobs (crew int REFERENCES crews ON DELETE CASCADE)",
                           "INSERT INTO crews VALUES (1), (2)")
    tablet.cut()
    tablet.rows("INSERT INTO jobs VALUES (1)")
    depot.rows("ALTER TABLE crews ALTER id TYPE int USING 3 - id")
    tablet.heal()
    f.sync()
    depot.state("DELETE FROM crews WHERE id = 1")
    f.expect(depot.one("SELECT count(*) FROM jobs") == 1, "kept: the other crew's job is gone")


@case("wrong", "DRIVER-106")
def tablet_cascades_to_a_child_that_a_formula_took_from_another_scope(f):
    """The tablet lacks the row that the child was written under."""
    depot, tablet = f.pair("CREATE TABLE crews (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('crews', 'region')",
                           "CREATE TABLE jobs (crew int REFERENCES crews ON DELETE CASCADE)", "INSERT INTO crews VALUES (1, 2), (2, 1)")
    depot.run(["INSERT INTO jobs VALUES (1)", "ALTER TABLE jobs ALTER crew TYPE bigint USING crew + 1"])
    f.sync()
    tablet.rows("DELETE FROM crews")
    f.expect(not tablet.rows("TABLE jobs"), "cascades: the job is still there")


@case("wrong", "DRIVER-106")
def delete_cascades_to_a_child_that_a_formula_took_from_a_renumbered_parent(f):
    migration = "UPDATE crews SET id = 3 WHERE id = 1; COMMIT; ALTER TABLE jobs ALTER crew TYPE bigint USING crew - 1"
    cascade_after(f, migration, "DELETE FROM crews WHERE id = 2", [])
