"""Audit triggers that a tablet with two scopes refuses without need."""
from rig import case, expected_failure

SCHEMA = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')",
          "CREATE TABLE notes (defect int NOT NULL REFERENCES defects ON DELETE CASCADE, note text)",
          "SELECT siding.set_scope_parent('notes', 'defect')", "CREATE TABLE audit (note text)",
          "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (OLD.note); RETURN NULL; END'",
          "CREATE TRIGGER audit AFTER DELETE ON notes FOR EACH ROW EXECUTE FUNCTION audit()"]
INSERT, DELETE = "INSERT INTO defects VALUES (5, 2); INSERT INTO notes VALUES (5, 'of region 2')", "DELETE FROM defects"


def expect_audited(f, *transactions):
    depot, tablet = f.pair(*SCHEMA, scopes=(1, 2))
    mates = [f.add(f"mate{scope}", [depot], (scope,)) for scope in (1, 2)]
    f.settle()
    f.require(not any(states := [tablet.state(it) for it in transactions]), f"accepted: {states}")
    f.settle()
    f.expect((rows := [it.rows("TABLE audit") for it in mates]) == [[], [("of region 2",)]], f"own-scope: {rows}")


@expected_failure
@case("stuck", "SLEEPER-4")
def cascade_from_a_parent_of_the_same_transaction_is_audited(f):
    expect_audited(f, f"{INSERT}; {DELETE}")


@case("held", "SLEEPER-4")
def cascade_from_a_parent_of_an_earlier_transaction_is_audited(f):
    expect_audited(f, INSERT, DELETE)
