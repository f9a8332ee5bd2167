"""A trigger's copy on a tablet with two scopes goes to the scope of the trigger's row."""
from rig import case, expected_failure

SCHEMA = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')",
          "CREATE TABLE notes (defect int NOT NULL REFERENCES defects DEFERRABLE INITIALLY DEFERRED, note text)",
          "SELECT siding.set_scope_parent('notes', 'defect')", "CREATE TABLE audit (note text)",
          "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (NEW.note); RETURN NULL; END'",
          "CREATE TRIGGER audit AFTER INSERT ON notes FOR EACH ROW EXECUTE FUNCTION audit()"]
PARENT, CHILD = "INSERT INTO defects VALUES (5, 2)", "INSERT INTO notes VALUES (5, 'of region 2')"


def insert_in_order(f, *inserts):
    depot, tablet = f.pair(*SCHEMA, scopes=(1, 2))
    mate = f.add("mate", [depot], (1,))
    f.settle()
    tablet.run(["BEGIN", *inserts, "COMMIT"])
    f.settle()
    f.expect(not (rows := mate.rows("TABLE audit")), f"own-scope: the tablet of region 1 has {rows}")


@case("hole", "CORE-134")
def audit_row_of_a_child_that_precedes_its_parent_is_in_its_scope(f):
    insert_in_order(f, CHILD, PARENT)


@case("held", "CORE-134")
def audit_row_of_a_child_that_follows_its_parent_is_in_its_scope(f):
    insert_in_order(f, PARENT, CHILD)


@expected_failure
@case("hole", "CORE-134")
def copy_by_a_query_is_in_the_scope_of_its_source(f):
    depot, tablet = f.pair(*SCHEMA[:2], "CREATE TABLE report (region int)", "INSERT INTO defects VALUES (1, 1), (2, 2)", scopes=(1, 2))
    mate = f.add("mate", [depot], (1,))
    f.settle()
    tablet.rows("INSERT INTO report SELECT region FROM defects")
    f.settle()
    f.expect((rows := mate.rows("TABLE report")) == [(1,)], f"own-scope: the tablet of region 1 has {rows}")
