"""A depot repairs an orphan by inserting its parent again, with no scope."""
from rig import case, listed, until
from steps_merges import pause, resume


def repair_an_orphan(f, region, seconds):
    depot, tablet = f.pair("CREATE TABLE sites (id int PRIMARY KEY, region int)", "CREATE TABLE jobs (id int PRIMARY KEY, site int REFERENCES sites)",
                           "SELECT siding.set_scope_column('sites', 'region', nulls => 'everywhere'), siding.set_scope_parent('jobs', 'site')",
                           "INSERT INTO sites VALUES (1, 1)")
    second = f.add("second", [depot])
    pause(tablet)
    tablet.rows("INSERT INTO jobs VALUES (10, 1)")
    depot.rows("DELETE FROM sites")
    resume(tablet)
    f.settle()
    depot.rows(f"INSERT INTO sites VALUES (1, {region})")
    f.settle()
    f.expect(until(lambda: not listed(depot) and not listed(second), seconds), f"repaired: one full depot lists {listed(depot)}, and the other {listed(second)}")


@case("wrong", "CORE-215")
def parent_with_no_scope_repairs_an_orphan_on_every_depot(f):
    repair_an_orphan(f, "NULL", 10)


@case("held", "CORE-215")
def parent_in_another_scope_repairs_an_orphan_on_every_depot(f):
    repair_an_orphan(f, "2", 60)
