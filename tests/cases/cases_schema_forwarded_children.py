"""A tablet that has not heard of the first scope rules gives a child another parent."""
from rig import case, listed, until
from steps_sync import back_up, comes_to, leave, restore


def repoint(f, is_restored):
    depot, tablet = f.pair("CREATE TABLE sites (id int PRIMARY KEY, region int NOT NULL)", "CREATE TABLE jobs (id int PRIMARY KEY, site int REFERENCES sites)",
                           "INSERT INTO sites VALUES (1, 1), (2, 2), (3, 3)", "INSERT INTO jobs VALUES (10, 1)", scopes=(1, 2))
    south = f.add("south", [depot], (2,))
    back_up(f, tablet)
    if not is_restored:
        leave(tablet, depot)
    depot.run(["SELECT siding.set_scope_column('sites', 'region', freeze => true), siding.set_scope_parent('jobs', 'site', freeze => true)"])
    if is_restored:
        f.require(until(lambda: not depot.rows("SELECT FROM siding.rules WHERE rule = 'closed_rows'"), 60), "set-up: the rows did not move")
        tablet.cut()
        restore(f, tablet)
    tablet.run(["UPDATE jobs SET site = 2"])
    tablet.heal()
    f.require(until(lambda: depot.rows("TABLE jobs") == [(10, 2)], 60), "set-up: the update was not applied")
    f.sync()
    comes_to(f, "follows", south, "TABLE jobs", [("10", "2")])
    f.expect(not listed(depot), f"no-false-conflict: the site exists, and the depot lists {listed(depot)}")


@case("wrong", "CORE-275")
def child_that_a_restored_tablet_repoints_goes_to_its_new_parents_scope(f):
    repoint(f, True)


@case("held", "CORE-275")
def child_that_an_absent_tablet_repoints_goes_to_its_new_parents_scope(f):
    repoint(f, False)
