"""A child that arrives after its parent was locked is listed when the parent is deleted, whatever the foreign key's action."""
import psycopg
from rig import case, connect, listed


def delete_a_childless_visit(f, action):
    depot, tablet = f.pair("CREATE TABLE visits (id int PRIMARY KEY)", "INSERT INTO visits VALUES (1)",
                           f"CREATE TABLE readings (id int PRIMARY KEY, visit int REFERENCES visits ON DELETE {action})")
    with connect(tablet.port) as conn:
        conn.execute("BEGIN; SELECT * FROM visits FOR UPDATE; SELECT * FROM readings")
        depot.run(["INSERT INTO readings VALUES (1, 1)"])
        f.settle()
        try:
            conn.execute("DELETE FROM visits; COMMIT")
        except psycopg.errors.SerializationFailure:
            conn.execute("ROLLBACK")
    f.settle()
    readings = depot.rows("TABLE readings")
    f.expect(readings == [(1, 1)] or listed(depot) or depot.rows("TABLE siding.lost_updates"), f"listed: the readings are {readings}, and nothing is listed")


@case("loss", "CORE-110")
def child_that_passed_its_parents_lock_is_listed_when_set_to_null(f):
    delete_a_childless_visit(f, "SET NULL")


@case("held", "CORE-110")
def child_that_passed_its_parents_lock_is_listed_when_deleted_by_cascade(f):
    delete_a_childless_visit(f, "CASCADE")
