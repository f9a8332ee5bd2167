"""A trigger's copy on a tablet with two scopes goes to the scope of the trigger's row."""
from rig import case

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


def expect_refused(f, *statements, schema=()):
    """The tablet cannot tell which of its scopes the values are of."""
    depot, tablet = f.pair(*SCHEMA, "INSERT INTO defects VALUES (1, 1), (2, 2)", *schema, scopes=(1, 2))
    mate = f.add("mate", [depot], (1,))
    f.settle()
    tablet.run(statements[:-1])
    f.expect((state := tablet.state(statements[-1])) == "42501", f"refused: {state}")
    f.settle()
    f.expect("2" not in str(rows := mate.rows("TABLE audit")), f"own-scope: the tablet of region 1 has {rows}")


@case("hole", "CORE-134")
def copy_by_a_query_is_in_the_scope_of_its_source(f):
    expect_refused(f, "INSERT INTO audit SELECT region FROM defects")


@case("hole", "CORE-134")
def triggers_copy_of_another_row_is_not_put_in_the_scope_of_its_own(f):
    expect_refused(f, "INSERT INTO notes VALUES (1, '')", schema=[
        "CREATE OR REPLACE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit SELECT max(region) FROM defects; RETURN NULL; END'"])


@case("hole", "CORE-134")
def private_row_takes_no_values_of_another_scope(f):
    note, fill = "INSERT INTO notes VALUES (1, 'own')", "UPDATE audit SET note = (SELECT max(region) FROM defects)"
    expect_refused(f, note, fill)
    f.expect((state := f.nodes[1].state(f"DELETE FROM audit; {note}; {fill}")) == "42501", f"refused: {state} for a new row")


@case("hole", "CORE-134")
def copy_of_a_child_does_not_stay_where_its_parent_was_before_the_commit(f):
    expect_refused(f, "INSERT INTO notes VALUES (1, 'for region 2'); UPDATE defects SET region = 2")


@case("hole", "CORE-134")
def copy_of_a_row_that_moves_does_not_take_its_old_values_along(f):
    expect_refused(f, "INSERT INTO notes VALUES (2, 'of region 2')", "UPDATE notes SET note = '2'", "UPDATE notes SET defect = 1, note = 'masked'", schema=[
        "CREATE FUNCTION audit_old() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (OLD.note); RETURN NULL; END'",
        "CREATE TRIGGER audit_old AFTER UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION audit_old()"])


@case("held", "CORE-134")
def copy_keeps_the_scope_in_which_it_was_written_when_its_source_moves_later(f):
    """To follow would give the new scope values that the source has long since lost."""
    depot, tablet = f.pair(*SCHEMA, "INSERT INTO defects VALUES (1, 1)",
                           "CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note = lower(NEW.note); RETURN NEW; END'",
                           "CREATE TRIGGER tidy BEFORE INSERT ON audit FOR EACH ROW EXECUTE FUNCTION tidy()", scopes=(1, 2))
    mates = [f.add(f"mate{scope}", [depot], (scope,)) for scope in (1, 2)]
    f.settle()
    tablet.run(["INSERT INTO notes VALUES (1, 'Unmasked')", "UPDATE notes SET note = 'masked'", "UPDATE defects SET region = 2"])
    f.settle()
    f.expect((rows := [it.rows("TABLE audit") for it in mates]) == [[("unmasked",)], []], f"own-scope: {rows}")
