"""A foreign key protects a child that the transaction can see, also one that it has written and a merge has reassigned."""
import psycopg
from rig import case, connect, listed


def delete_the_new_parent(f, indexed):
    depot, tablet = f.pair("CREATE TABLE visits (id int PRIMARY KEY)", "INSERT INTO visits VALUES (1), (5)",
                           "CREATE TABLE findings (id int PRIMARY KEY, visit int REFERENCES visits, number int)",
                           f"CREATE INDEX ON findings ({indexed})", "INSERT INTO findings VALUES (10, 1, 1)")
    with connect(depot.port) as conn:
        conn.execute("BEGIN; UPDATE findings SET number = 2")
        tablet.run(["UPDATE findings SET visit = 5"])
        f.settle()
        try:
            conn.execute("DELETE FROM visits WHERE id IN (SELECT visit FROM findings); COMMIT")
        except (psycopg.errors.ForeignKeyViolation, psycopg.errors.SerializationFailure):
            conn.execute("ROLLBACK")
    f.expect(depot.one("SELECT count(*) FROM visits") == 2, f"refused: the parent is gone, and {listed(depot)} is listed")


@case("wrong", "CORE-62")
def parent_of_a_reassigned_child_stays_under_an_index_of_two_columns(f):
    delete_the_new_parent(f, "visit, number")


@case("held", "CORE-62")
def parent_of_a_reassigned_child_stays_under_an_index_of_one_column(f):
    delete_the_new_parent(f, "visit")
