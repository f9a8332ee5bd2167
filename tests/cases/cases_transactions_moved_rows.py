"""A transaction commits no passing value of a row that leaves its node's scopes meanwhile."""
import psycopg
from rig import case, connect


def swap_positions(f, region):
    depot, tablet = f.pair("CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, position int)",
                           "SELECT siding.set_scope_column('jobs', 'region')", "INSERT INTO jobs VALUES (1, 1, 1), (2, 1, 2)", scopes=(1, 2))
    with connect(tablet.port) as conn:
        conn.execute("BEGIN; UPDATE jobs SET position = -1 WHERE id = 1")
        depot.run([f"UPDATE jobs SET region = {region} WHERE id = 1"])
        f.settle()
        try:
            conn.execute("UPDATE jobs SET position = 1 WHERE id = 2; UPDATE jobs SET position = 2 WHERE id = 1; COMMIT")
        except psycopg.errors.SerializationFailure:
            conn.execute("ROLLBACK")
    f.sync()
    positions = depot.rows("SELECT position FROM jobs ORDER BY id")
    f.expect(positions in ([(2,), (1,)], [(1,), (2,)]), f"all-or-nothing: the positions are {positions}")


@case("wrong", "CORE-26")
def swap_is_whole_although_a_written_row_leaves_the_tablet(f):
    swap_positions(f, 3)


@case("held", "CORE-26")
def swap_is_whole_although_a_written_row_moves_within_the_tablet(f):
    swap_positions(f, 2)
