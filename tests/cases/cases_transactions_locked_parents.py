"""A cascade from a locked parent does not silently delete a child that has arrived since the lock."""
import psycopg
from rig import answer, case, connect, listed


def delete_if_childless(f, question):
    depot, tablet = f.pair("CREATE TABLE visits (id int PRIMARY KEY)", "INSERT INTO visits VALUES (1)",
                           "CREATE TABLE findings (id int PRIMARY KEY, visit int REFERENCES visits ON DELETE CASCADE, note text)")
    with connect(depot.port) as conn:
        conn.execute("BEGIN")
        conn.execute("SELECT * FROM visits WHERE id = 1 FOR UPDATE")
        f.require(conn.execute(question).fetchall() in ([], [(0,)]), "set-up: the visit has findings")
        tablet.run(["INSERT INTO findings VALUES (10, 1, 'cracked rail')"])
        f.settle()
        try:
            conn.execute("DELETE FROM visits WHERE id = 1")
            conn.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            conn.execute("ROLLBACK")
    f.sync()
    for node in (depot, tablet):
        found = [answer(node, "TABLE findings"), listed(node), answer(node, "SELECT row_data FROM siding.lost_updates")]
        f.expect("cracked rail" in str(found), f"kept-or-listed: {node.name} has {found}")


@case("loss", "CORE-1")
def child_that_passes_its_parents_lock_is_kept_or_listed(f):
    """A transaction locks a parent, counts no children, and deletes it. In PostgreSQL the lock keeps new children out."""
    delete_if_childless(f, "SELECT count(*) FROM findings WHERE visit = 1")


@case("held", "CORE-1")
def control_child_that_arrives_after_a_query_of_values_is_listed(f):
    delete_if_childless(f, "SELECT note FROM findings WHERE visit = 1")
