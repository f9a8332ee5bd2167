"""A deferred foreign key, as all of Django's are, locks its parent only at the commit."""
import psycopg
from rig import case, connect

SCHEMA = ["CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL)",
          "CREATE TABLE readings (job int NOT NULL REFERENCES jobs DEFERRABLE INITIALLY DEFERRED)",
          "SELECT siding.set_scope_column('jobs', 'region')"]


def add_readings_and_lock_their_job(f, *rules):
    _, tablet = f.pair(*SCHEMA, *rules, "INSERT INTO jobs VALUES (1, 1)")
    with connect(tablet.port) as first, connect(tablet.port) as second:
        for conn in first, second:
            conn.execute("BEGIN; INSERT INTO readings VALUES (1)")
        for conn in first, second:
            try:
                # Without NOWAIT, each would wait for the other, until one fails with 40P01.
                conn.execute("SELECT FROM jobs FOR UPDATE NOWAIT; COMMIT")
            except psycopg.errors.LockNotAvailable:
                f.expect(False, "as-postgresql: the other transaction has locked the job before its commit")


@case("promise", "DRIVER-204")
def deferred_key_to_a_scope_parent_takes_no_early_lock(f):
    add_readings_and_lock_their_job(f, "SELECT siding.set_scope_parent('readings', 'job')")


@case("held", "DRIVER-204")
def deferred_key_to_a_plain_parent_takes_no_early_lock(f):
    add_readings_and_lock_their_job(f)
