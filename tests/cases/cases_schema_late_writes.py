"""Late writes beside triggers, checks and scope rules."""

from rig import answer, case, listed, until
from steps_sync import DEFECTS, TWO_DEFECTS, back_up, comes_to, leave, restore
from steps_expiry import LOST, PROMPT


def migrate_by_trigger(f, is_nested):
    helper = "CREATE OR REPLACE FUNCTION depth_of(mm int) RETURNS int LANGUAGE sql AS 'SELECT {}'"
    fill = "CREATE OR REPLACE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.depth = {}; RETURN NEW; END'"
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int, depth int)", "INSERT INTO readings SELECT generate_series(1, 9), 10",
                           helper.format("0"), fill.format("depth_of(NEW.mm)"),
                           "CREATE TRIGGER fill BEFORE INSERT OR UPDATE ON readings FOR EACH ROW EXECUTE FUNCTION fill()")
    tablet.cut()
    tablet.rows("UPDATE readings SET mm = 7002 WHERE id = 1")
    depot.run([helper.format("mm") if is_nested else fill.format("NEW.mm"), "UPDATE readings SET id = id"])
    tablet.heal()
    f.sync()
    depot.run(["DROP TRIGGER fill ON readings", "ALTER TABLE readings DROP mm"])
    f.sync()
    seen = answer(depot, "SELECT * FROM readings WHERE id = 1"), listed(depot), answer(depot, LOST)
    f.expect("7002" in str(seen), f"kept-or-listed: the row, the conflicts and the lost updates are {seen}")


@case("loss", "DEFAULT-5")
def migration_by_a_triggers_helper_erases_a_late_update(f):
    """The migration replaces only a function that the trigger's function calls."""
    migrate_by_trigger(f, True)


@case("held", "DEFAULT-5")
def migration_by_a_triggers_own_function_lists_a_late_update(f):
    migrate_by_trigger(f, False)


def break_a_check_together(f, body):
    depot, tablet = f.pair("CREATE TABLE classes (class int PRIMARY KEY, mph int)", "INSERT INTO classes VALUES (1, 20), (5, 100)",
                           f"CREATE FUNCTION top_speed(int) RETURNS int STABLE LANGUAGE sql AS '{body}'",
                           "CREATE TABLE sections (id int PRIMARY KEY, class int, mph int, CHECK (mph <= top_speed(class)))", "INSERT INTO sections VALUES (1, 5, 10)")
    tablet.cut()
    tablet.rows("UPDATE sections SET class = 1")
    depot.rows("UPDATE sections SET mph = 90")
    tablet.heal()
    f.sync()
    f.require(depot.rows("SELECT FROM sections WHERE mph > top_speed(class)"), "set-up: the check is met")
    comes_to(f, "listed", depot, "SELECT kind FROM siding.conflicts", [("check",)], 10)


@case("wrong", "LEFT-8")
def broken_check_that_looks_a_limit_up_is_not_listed(f):
    """The function reads a table that never changes."""
    break_a_check_together(f, "SELECT mph FROM classes WHERE class = $1")


@case("held", "LEFT-8")
def broken_check_that_computes_a_limit_is_listed(f):
    break_a_check_together(f, "SELECT 20 * $1")


def repoint_beside_a_deleted_parent(f, is_collected, parent):
    """The tablet takes the column for a plain one, and so names no row."""
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS, "CREATE TABLE notes (id int PRIMARY KEY, defect int)", "SELECT siding.set_scope_column('notes', 'id')",
                           "INSERT INTO defects VALUES (3, 3, 'a')", "INSERT INTO notes VALUES (1, 2)", flags=PROMPT * is_collected)
    other = f.add("other", [depot], (2,))
    f.settle()
    leave(tablet, depot), leave(other, depot)
    tablet.rows(f"UPDATE notes SET defect = {parent}")
    other.rows("DELETE FROM defects WHERE id = 2")
    depot.run(["ALTER TABLE notes ADD FOREIGN KEY (defect) REFERENCES defects", "SELECT siding.set_scope_parent('notes', 'defect')"])
    other.heal()
    f.sync(other)
    if is_collected:
        f.require(until(lambda: not depot.rows("SELECT FROM siding.collection WHERE scope = '2'"), 60), "set-up: nothing was collected")
    tablet.heal()
    f.sync()
    return depot, tablet


def leave_a_deleted_parent(f, is_collected):
    depot, tablet = repoint_beside_a_deleted_parent(f, is_collected, 1)
    comes_to(f, "follows", tablet, "TABLE notes", [("1", "1")], 20)
    f.expect(not listed(depot), f"no-false-conflict: the depot has the defects {answer(depot, 'TABLE defects')}, and lists {listed(depot)}")


@case("held", "SYNC-63")
def child_of_a_collected_parent_enters_a_new_scope_only_when_dismissed(f):
    """The depot holds just what it would if the old parent had been renumbered, and a thief of scope 3 had taken its key."""
    depot, _ = repoint_beside_a_deleted_parent(f, True, 3)
    third = f.add("third", [depot], (3,))
    comes_to(f, "listed", depot, "SELECT kind, table_name FROM siding.conflicts", [("foreign_key", "notes")], 20)
    f.sync()
    f.expect(not third.rows("TABLE notes"), "stays: the child has gone to a scope that never had it")
    depot.run(["SELECT siding.dismiss(row_id) FROM siding.conflicts"])
    comes_to(f, "follows", third, "TABLE notes", [("1", "3")], 20)


@case("wrong", "SYNC-63")
def child_stays_with_a_collected_parent_after_a_second_rule(f):
    leave_a_deleted_parent(f, True)


@case("held", "SYNC-63")
def child_leaves_an_uncollected_parent_after_a_second_rule(f):
    leave_a_deleted_parent(f, False)


def edit_beside_a_first_rule(f, is_restored):
    depot, tablet = f.pair(DEFECTS[0], "INSERT INTO defects VALUES (1, 1, 'open'), (2, 1, 'open'), (3, 2, 'open')")
    back_up(f, tablet)
    if not is_restored:
        leave(tablet, depot)
    depot.rows("SELECT siding.set_scope_column('defects', 'region', freeze => true)")
    if is_restored:
        f.require(until(lambda: len(tablet.rows("TABLE defects")) == 2, 60), "set-up: the rows did not move")
        tablet.cut()
        restore(f, tablet)
    tablet.run(["UPDATE defects SET note = 'broken rail' WHERE id = 1; DELETE FROM defects WHERE id = 2; INSERT INTO defects VALUES (4, 1, 'new')"])
    tablet.heal()
    f.sync()
    comes_to(f, "applied", depot, "SELECT id, note FROM defects WHERE region = 1 ORDER BY id", [("1", "broken rail"), ("4", "new")], 15)
    f.note(listed(depot))


@case("wrong", "LIMIT-12")
def restored_tablets_transaction_is_half_applied_after_a_first_rule(f):
    edit_beside_a_first_rule(f, True)


@case("held", "LIMIT-12")
def absent_tablets_transaction_is_applied_after_a_first_rule(f):
    edit_beside_a_first_rule(f, False)
