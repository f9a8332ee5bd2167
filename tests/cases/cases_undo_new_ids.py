"""What is known of a row's past outlives its new id."""
from rig import case, listed, until
from steps_merges import pause, resume
from steps_sync import founder

UNDO_LATEST = "SELECT siding.undo(max(transaction_id)) FROM siding.history"


def restore_a_visit(f, *between):
    depot = founder(f, "CREATE TABLE sites (id int PRIMARY KEY, name text)", "CREATE TABLE visits (site int REFERENCES sites)",
                    "INSERT INTO sites VALUES (1, 'bridge'), (2, 'tunnel')", "INSERT INTO visits VALUES (1)", "DELETE FROM visits",
                    "UPDATE sites SET id = 7 WHERE id = 1", "UPDATE sites SET id = 1 WHERE id = 2", *between)
    depot.state(f"{UNDO_LATEST} WHERE table_name = 'visits'")
    names = depot.rows("SELECT name FROM visits JOIN sites ON id = site")
    f.expect(names != [("tunnel",)] or listed(depot), "right-parent: the bridge's visit is under the tunnel, and is not listed")


@case("wrong", "CORE-128")
def undo_gives_no_child_to_a_restored_row_that_took_its_parents_key(f):
    restore_a_visit(f, "DELETE FROM sites", UNDO_LATEST)


@case("wrong", "CORE-128")
def undo_gives_no_child_to_a_row_that_got_its_parents_key_back_by_an_undo(f):
    restore_a_visit(f, "UPDATE sites SET id = 9 WHERE id = 1", UNDO_LATEST)


@case("held", "CORE-128")
def undo_gives_no_child_to_an_old_row_that_took_its_parents_key(f):
    restore_a_visit(f)


def migrate_beside_a_late_delete(f, migration):
    depot, tablet = f.pair("CREATE TABLE stock (id int PRIMARY KEY, region int NOT NULL)", "INSERT INTO stock VALUES (1, 1)")
    pause(tablet)
    depot.run(["DELETE FROM stock", UNDO_LATEST, "SELECT pg_sleep(0.01)"])
    tablet.run(["DELETE FROM stock"])
    resume(tablet)
    f.settle()
    f.require(until(lambda: listed(depot), 60), "set-up: the delete is not listed")
    depot.run([migration])
    f.require(until(lambda: not depot.rows("SELECT 1 FROM siding.rules WHERE rule = 'closed_rows'"), 60), "set-up: the row stays closed")
    f.expect(listed(depot), "listed: the entry has gone, and nobody has dismissed it")


@case("loss", "CORE-129")
def entry_of_a_late_delete_outlives_a_first_scope_rule(f):
    migrate_beside_a_late_delete(f, "SELECT siding.set_scope_column('stock', 'region', freeze => true)")


@case("held", "CORE-129")
def entry_of_a_late_delete_outlives_a_new_column(f):
    migrate_beside_a_late_delete(f, "ALTER TABLE stock ADD n serial")
