"""A parent is deleted and inserted again in one transaction, which a deferred foreign key allows. Later it changes scope."""
from rig import case, connect, until

SCHEMA = ["CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL)",
          "CREATE TABLE readings (job int NOT NULL REFERENCES jobs DEFERRABLE INITIALLY DEFERRED)",
          "SELECT siding.set_scope_column('jobs', 'region')", "SELECT siding.set_scope_parent('readings', 'job')",
          "INSERT INTO jobs VALUES (1, 1)", "INSERT INTO readings VALUES (1)"]
REPLACE = "DELETE FROM jobs; INSERT INTO jobs VALUES (1, 1)"
COUNTS = "SELECT (SELECT count(*) FROM jobs), (SELECT count(*) FROM readings)"


def move_on_the_depot(f, *earlier):
    depot, tablet = f.pair(*SCHEMA, *earlier, scopes=(2,))
    with connect(depot.port) as conn:
        # Like any open writer, this puts off a separate move of the readings, which would otherwise follow in a few seconds.
        conn.execute("BEGIN; LOCK readings IN ROW EXCLUSIVE MODE")
        depot.run(["UPDATE jobs SET region = 2"])
        f.require(until(lambda: tablet.rows(COUNTS) != [(0, 0)], 60), "moves: the job does not arrive")
        f.expect((shown := tablet.rows(COUNTS)) == [(1, 1)], f"whole: the tablet shows {shown} as (jobs, readings)")


@case("wrong", "DRIVER-203")
def children_move_together_with_a_parent_that_was_once_replaced(f):
    move_on_the_depot(f, REPLACE)


@case("held", "DRIVER-203")
def children_move_together_with_a_parent_that_was_never_replaced(f):
    move_on_the_depot(f)


@case("wrong", "DRIVER-203")
def children_move_together_with_a_parent_that_has_swapped_its_key(f):
    move_on_the_depot(f, "INSERT INTO jobs VALUES (2, 1)", "UPDATE jobs SET id = 3 WHERE id = 1; UPDATE jobs SET id = 1 WHERE id = 2", "DELETE FROM jobs WHERE id = 3")
