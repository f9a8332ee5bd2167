"""The mode of a scope rule's parent."""

from rig import answer, case, listed, until


def children_of_a_local_parent(f, follows_parent):
    """Either the mode is refused, or the children's table, which is not local, goes on replicating."""
    depot, tablet = f.pair(
        "CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL)",
        "CREATE TABLE readings (id int PRIMARY KEY, job int NOT NULL REFERENCES jobs, region int NOT NULL DEFAULT 1)",
        "SELECT siding.set_scope_column('jobs', 'region')",
        "SELECT siding.set_scope_parent('readings', 'job')" if follows_parent else "SELECT siding.set_scope_column('readings', 'region')",
        "INSERT INTO jobs VALUES (1, 1), (2, 1)", "INSERT INTO readings VALUES (10, 1)")
    state = depot.state("SELECT siding.set_replication('jobs', 'local')")
    f.expect(state == "42830", f"refused: a table that a replicated one refers to was made local, with {state}")
    f.sync()
    tablet.run(["INSERT INTO jobs VALUES (3, 1)", "INSERT INTO readings VALUES (30, 3)"])
    f.sync()
    f.require(until(lambda: tablet.one("SELECT siding.reached_depot()"), 20), "set-up: the tablet's commits have not reached the depot")
    f.note("depot:", answer(depot, "SELECT id FROM readings"), listed(depot), "tablet:", answer(tablet, "SELECT id FROM readings"), listed(tablet))
    f.expect(answer(depot, "SELECT id FROM readings WHERE id = 30"), "delivered: reached_depot() is true, and the depot lacks reading 30")
    state = depot.state("UPDATE readings SET job = 2 WHERE id = 10")
    f.expect(state is None, f"writable: giving a reading another job failed with {state}")


@case("loss", "QUERY-1")
def children_that_take_their_scope_from_a_local_table_still_replicate(f):
    children_of_a_local_parent(f, follows_parent=True)


@case("held", "QUERY-1")
def a_parent_of_children_with_their_own_scope_cannot_be_local(f):
    children_of_a_local_parent(f, follows_parent=False)
