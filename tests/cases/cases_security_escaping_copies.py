"""A tablet's copy stays in the scope of its values, whichever way they take, and breaks no later foreign key."""
from rig import case, listed, until

SCHEMA = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')",
          "CREATE TABLE notes (defect int NOT NULL REFERENCES defects ON DELETE CASCADE, region int)", "SELECT siding.set_scope_parent('notes', 'defect')",
          "INSERT INTO defects VALUES (1, 1), (2, 2)", "INSERT INTO notes TABLE defects",
          "CREATE TABLE audit (region int PRIMARY KEY)", "CREATE TABLE report (region int)",
          "CREATE TABLE queue (region int)", "SELECT siding.set_replication('queue', 'local')",
          "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (OLD.region); RETURN NULL; END'",
          "CREATE TRIGGER audit AFTER DELETE ON notes FOR EACH ROW EXECUTE FUNCTION audit()"]


def copy_on_a_tablet(f, scopes, *statements):
    depot, tablet = f.pair(*SCHEMA, scopes=scopes)
    mate = f.add("mate", [depot], (2,))
    f.settle()
    tablet.run(statements)
    f.settle()
    return depot, mate


def audit_a_delete(f, table):
    _, mate = copy_on_a_tablet(f, (1, 2), f"DELETE FROM {table}")
    f.expect((rows := mate.rows("TABLE audit")) == [(2,)], f"own-scope: the tablet of region 2 has the audit rows {rows}")


@case("hole", "CORE-120")
def audit_row_of_a_cascaded_delete_is_in_the_deleted_rows_scope(f):
    audit_a_delete(f, "defects")


@case("held", "CORE-120")
def audit_row_of_a_plain_delete_is_in_the_deleted_rows_scope(f):
    audit_a_delete(f, "notes")


def report(f, *statements):
    depot, mate = copy_on_a_tablet(f, (1,), *statements)
    f.require(depot.rows("TABLE report") == [(1,)], "set-up: the depot lacks the copy")
    f.expect(not (rows := mate.rows("TABLE report")), f"private: the tablet of region 2 has {rows}")


@case("hole", "CORE-121")
def copy_of_an_uncommitted_private_copy_stays_in_its_scope(f):
    report(f, "BEGIN", "DELETE FROM notes", "INSERT INTO report TABLE audit", "COMMIT")


@case("hole", "CORE-121")
def copy_through_a_tablets_local_table_stays_in_its_scope(f):
    report(f, "INSERT INTO queue SELECT region FROM notes", "INSERT INTO report TABLE queue")


@case("held", "CORE-121")
def copy_of_a_committed_private_copy_stays_in_its_scope(f):
    report(f, "DELETE FROM notes", "INSERT INTO report TABLE audit")


def refer_to_an_audit_row(f, insert):
    depot, mate = copy_on_a_tablet(f, (1,), insert)
    if depot.state("ALTER TABLE report ADD FOREIGN KEY (region) REFERENCES audit") is None:
        depot.state("INSERT INTO report VALUES (1)")
    f.settle()
    f.expect(not mate.rows("TABLE report EXCEPT TABLE audit"), f"has-parent: the mate lists {listed(mate)}, and the depot {listed(depot)}")


@case("wrong", "CORE-122")
def later_foreign_key_to_a_private_copy_leaves_no_orphan(f):
    refer_to_an_audit_row(f, "DELETE FROM notes")


@case("held", "CORE-122")
def later_foreign_key_to_a_tablets_own_row_leaves_no_orphan(f):
    refer_to_an_audit_row(f, "INSERT INTO audit VALUES (1)")


@case("hole", "CORE-122")
def private_copy_that_arrives_after_a_foreign_key_stays_private_and_gets_no_children(f):
    depot, mate = copy_on_a_tablet(f, (1,))
    tablet = f.nodes[1]
    tablet.cut()
    tablet.rows("DELETE FROM notes")
    depot.rows("ALTER TABLE report ADD FOREIGN KEY (region) REFERENCES audit")
    tablet.heal()
    f.sync()
    f.require(depot.rows("TABLE audit") == [(1,)], "set-up: the depot lacks the row")
    f.expect(not until(lambda: mate.rows("TABLE audit"), 5), "own-scope: the mate has the row")
    f.expect((states := [it.state("INSERT INTO report VALUES (1)") for it in (depot, tablet)]) == ["42501"] * 2, f"no-orphan: a child gives {states}")
    depot.rows("INSERT INTO audit VALUES (3); INSERT INTO report VALUES (3)")
    depot.rows("SELECT siding.set_replication('audit', 'both')")
    f.expect(until(lambda: len(mate.rows("TABLE audit")) == 2, 120), "has-parent: the mate lacks the row")
    f.expect(depot.state("INSERT INTO report VALUES (1)") is None, "accepted: a child is still refused")
