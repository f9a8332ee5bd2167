"""A scope rule that arrives in an open transaction lets it commit, or asks for a retry."""
import psycopg
from rig import case, connect
from steps_sync import DEFECTS, TWO_DEFECTS


def insert_beside_a_new_rule(f, is_open):
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS,
                           "CREATE TABLE readings (id int PRIMARY KEY, defect int NOT NULL REFERENCES defects, region int NOT NULL)",
                           "SELECT siding.set_scope_parent('readings', 'defect')")
    tablet.cut()
    with connect(tablet.port) as conn:
        if is_open:
            conn.execute("BEGIN")
        conn.execute("INSERT INTO readings VALUES (10, 1, 1)")
        depot.run(["SELECT siding.set_scope_column('readings', 'region')"])
        tablet.heal()
        f.settle()
        try:
            conn.execute("COMMIT")
        except psycopg.Error as error:
            f.expect(error.sqlstate == "40001", f"commit-or-retry: {error.sqlstate} {error}")


@case("promise", "CORE-6")
def open_insert_outlives_the_end_of_its_parent_rule(f):
    """The commit fails with 55000, and blames a foreign key that nobody has dropped."""
    insert_beside_a_new_rule(f, is_open=True)


@case("held", "CORE-6")
def control_committed_insert_outlives_the_end_of_its_parent_rule(f):
    insert_beside_a_new_rule(f, is_open=False)
