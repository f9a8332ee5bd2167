"""A row lock holds, or its transaction fails, when the row moves to its first scope and gets a new id."""
import psycopg
from rig import case, connect, until

RULE = "SELECT siding.set_scope_column('jobs', 'region', nulls => 'everywhere')"


def count_under_a_lock(f, setup, assignment):
    depot, tablet = f.pair("CREATE TABLE jobs (id int PRIMARY KEY, region int, visits int)", *setup, scopes=(1, 2))
    with connect(tablet.port) as conn:
        conn.execute("BEGIN")
        visits, = conn.execute("SELECT visits FROM jobs FOR UPDATE").fetchone()
        depot.run([assignment])
        f.require(until(lambda: not depot.rows("SELECT 1 FROM siding.rules WHERE rule = 'closed_rows'"), 60), "set-up: the row is still closed")
        f.settle()
        commits = int(tablet.state("SET lock_timeout = 100; UPDATE jobs SET visits = visits + 1") is None)
        try:
            conn.execute(f"UPDATE jobs SET visits = {visits + 1}; COMMIT")
            commits += 1
        except psycopg.errors.SerializationFailure:
            pass
    visits = tablet.one("SELECT visits FROM jobs")
    f.expect(visits == commits, f"lock-holds: {commits} commits on one node counted {visits} visits")


@case("loss", "CORE-106")
def lock_holds_when_its_table_gets_a_rule(f):
    count_under_a_lock(f, ["INSERT INTO jobs VALUES (1, 1, 0)"], "SELECT siding.set_scope_column('jobs', 'region', freeze => true)")


@case("loss", "CORE-106")
def lock_holds_when_its_row_gets_a_scope(f):
    count_under_a_lock(f, [RULE, "INSERT INTO jobs VALUES (1, NULL, 0)"], "UPDATE jobs SET region = 1")


@case("held", "CORE-106")
def lock_holds_when_its_row_gets_another_scope(f):
    count_under_a_lock(f, [RULE, "INSERT INTO jobs VALUES (1, 2, 0)"], "UPDATE jobs SET region = 1")


@case("wrong", "CORE-106")
def foreign_keys_lock_holds_when_the_parent_gets_a_scope(f):
    depot, tablet = f.pair("CREATE TABLE jobs (id int PRIMARY KEY, region int)", RULE, "INSERT INTO jobs VALUES (1, NULL)",
                           "CREATE TABLE notes (job int REFERENCES jobs, region int)", "SELECT siding.set_scope_column('notes', 'region')")
    with connect(tablet.port) as conn:
        conn.execute("BEGIN; INSERT INTO notes VALUES (1, 1)")
        depot.run(["UPDATE jobs SET region = 1"])
        f.require(until(lambda: not depot.rows("SELECT 1 FROM siding.rules WHERE rule = 'closed_rows'"), 60), "set-up: the row is still closed")
        f.settle()
        tablet.state("SET lock_timeout = 100; DELETE FROM jobs")
        try:
            conn.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
    f.expect(tablet.rows("TABLE jobs"), f"lock-holds: two sessions of one node left an orphan, and {tablet.rows('SELECT kind FROM siding.conflicts')} is listed")
