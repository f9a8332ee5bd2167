"""Migrations and triggers beside the foreign key of a scope rule."""
from rig import answer, case, listed, until
from steps_inspections import AUDIT, DEFECTS, beside_an_orphan, succeeds


def new_target(f, states_the_rule_again):
    depot, tablet = f.pair(
        *DEFECTS, "CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('jobs', 'region')",
        "INSERT INTO jobs VALUES (1, 2), (2, 1)", "CREATE TABLE notes (id int PRIMARY KEY, owner int NOT NULL REFERENCES defects)",
        "SELECT siding.set_scope_parent('notes', 'owner')", "INSERT INTO notes VALUES (1, 1), (2, 2)")
    refusal = depot.state("BEGIN; ALTER TABLE notes DROP CONSTRAINT notes_owner_fkey; ALTER TABLE notes ADD FOREIGN KEY (owner) REFERENCES jobs; "
                          + "SELECT siding.set_scope_parent('notes', 'owner'); " * states_the_rule_again + "COMMIT")
    f.require(not refusal, f"migrates: {refusal}")
    depot.run(["INSERT INTO notes VALUES (11, 1), (12, 2)"])
    f.sync()
    due = answer(depot, "SELECT n.id FROM notes n JOIN jobs j ON j.id = owner WHERE region = 1 ORDER BY 1")
    held = lambda: answer(tablet, "SELECT id FROM notes ORDER BY 1")  # noqa: E731
    f.expect(until(lambda: held() == due, 15, 0.5), f"scope: the tablet has {held()}, its jobs have {due}, and the depot lists {listed(depot)}")


@case("wrong", "FIELD-1")
def children_follow_a_scope_key_that_gets_another_target(f):
    """A migration points the foreign key of a scope rule at another table. Rows must go by that table, and not by the key that was dropped."""
    new_target(f, False)


@case("held")
def children_follow_another_target_if_the_rule_is_stated_again(f):
    new_target(f, True)


def rebuilt_parent(f, last_step):
    depot, tablet = f.pair(*DEFECTS, "CREATE TABLE notes (id int PRIMARY KEY, defect int NOT NULL REFERENCES defects)",
                           "SELECT siding.set_scope_parent('notes', 'defect')")
    depot.run(["BEGIN", "ALTER TABLE defects RENAME TO old_defects", *DEFECTS[:2], "INSERT INTO defects TABLE old_defects",
               "ALTER TABLE notes DROP CONSTRAINT notes_defect_fkey", "ALTER TABLE notes ADD FOREIGN KEY (defect) REFERENCES defects", *last_step, "COMMIT"])
    f.sync()
    for key, node in enumerate([depot, tablet], 10):
        succeeds(f, node, f"INSERT INTO defects VALUES ({key}, 1); INSERT INTO notes VALUES ({key}, {key})")


@case("stuck", "FIELD-1")
def rebuilt_scope_parent_takes_children(f):
    """The old table is kept under another name, and no foreign key refers to it any more."""
    rebuilt_parent(f, [])


@case("held")
def rebuilt_scope_parent_takes_children_if_the_rule_is_stated_again(f):
    rebuilt_parent(f, ["SELECT siding.set_scope_parent('notes', 'defect')"])


def audited_delete(f, when):
    depot, tablet = f.pair(
        *AUDIT, "CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit (defect) VALUES (OLD.id); RETURN OLD; END $$",
        f"CREATE TRIGGER log {when} DELETE ON defects FOR EACH ROW EXECUTE FUNCTION log()")
    succeeds(f, tablet, "DELETE FROM defects WHERE id = 1")
    succeeds(f, depot, "DELETE FROM defects WHERE id = 3")


@case("stuck", "FIELD-6")
def audit_row_can_name_the_parent_that_its_statement_deleted(f):
    """An audit table has no foreign key, so that it can outlive the row. Its trigger runs after the delete."""
    audited_delete(f, "AFTER")


@case("held")
def audit_row_can_be_written_before_the_delete(f):
    audited_delete(f, "BEFORE")


WIDEN = "ALTER TABLE audit ALTER defect TYPE bigint USING defect::bigint"


@case("stuck", "FIELD-7")
def column_is_widened_beside_a_row_whose_keyless_parent_is_gone(f):
    """Such a row is in order: it stays in its scope, and is not listed."""
    beside_an_orphan(f, True, WIDEN)


@case("held")
def column_is_widened_while_all_keyless_parents_live(f):
    beside_an_orphan(f, False, WIDEN)
