"""A tablet saves a parent by deleting and inserting it, and later moves it to another scope."""
from rig import case, listed, until
from steps_merges import pause, resume


def replace_and_move(f, key, parent):
    depot, tablet = f.pair("CREATE TABLE sites (id int PRIMARY KEY, region int)", f"CREATE TABLE jobs (id int PRIMARY KEY, site int {key})",
                           f"SELECT siding.set_scope_column('sites', 'region'), siding.set_scope_parent('jobs', 'site'{parent})",
                           "INSERT INTO sites VALUES (1, 1)", "INSERT INTO jobs VALUES (10, 1)", scopes=(1, 2))
    south = f.add("south", [depot], (2,))
    pause(tablet)
    tablet.run(["DELETE FROM sites; INSERT INTO sites VALUES (1, 1)", "UPDATE sites SET region = 2"])
    resume(tablet)
    f.settle()
    f.require(not listed(depot), f"follows: one node made all the writes, and the depot lists {listed(depot)}")
    f.expect(until(lambda: south.rows("SELECT id FROM jobs"), 60), "follows: the site's new scope lacks its job")


@case("wrong", "CORE-213")
def keyless_child_moves_with_a_parent_that_a_tablet_has_replaced(f):
    replace_and_move(f, "", ", 'sites'")


@case("held", "CORE-213")
def child_with_a_foreign_key_moves_with_a_parent_that_a_tablet_has_replaced(f):
    replace_and_move(f, "REFERENCES sites DEFERRABLE INITIALLY DEFERRED", "")
