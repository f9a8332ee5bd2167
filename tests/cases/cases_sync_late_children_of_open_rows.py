"""A row that was written under its table's former rule, and whose parent under the new rule has no scope."""
from rig import case, listed, until
from steps_merges import pause, resume


def late_child_after_a_new_rule(f, parents_region, seconds):
    depot, writer = f.pair("CREATE TABLE sites (id int PRIMARY KEY, region int)", "CREATE TABLE jobs (id int PRIMARY KEY, site int REFERENCES sites, region int)",
                           "SELECT siding.set_scope_column('sites', 'region', nulls => 'everywhere'), siding.set_scope_column('jobs', 'region')",
                           f"INSERT INTO sites VALUES (1, {parents_region})", "INSERT INTO jobs VALUES (10, 1, 1)", scopes=(1, 2))
    south = f.add("south", [depot], (2,))
    pause(writer)
    writer.rows("INSERT INTO jobs VALUES (11, 1, 1)")
    depot.rows("SELECT siding.set_scope_parent('jobs', 'site', nulls => 'everywhere')")
    resume(writer)
    f.settle()
    jobs = "SELECT array_agg(id ORDER BY id) FROM jobs"
    f.expect(until(lambda: south.one(jobs) == [10, 11], seconds), f"follows: a holder of the site has the jobs {south.one(jobs)}, and the depot lists {listed(depot)}")


@case("wrong", "CORE-214")
def late_child_of_a_parent_with_no_scope_reaches_every_node_after_a_new_rule(f):
    late_child_after_a_new_rule(f, "NULL", 8)


@case("held", "CORE-214")
def late_child_of_a_scoped_parent_reaches_its_scope_after_a_new_rule(f):
    late_child_after_a_new_rule(f, "2", 60)
