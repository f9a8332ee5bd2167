"""What crosses the link is in proportion to the difference."""
from rig import Profile, case, until


SCOPED = "SELECT siding.set_scope_column('t', 'region')"


def backlog(f, lag):
    """10,000 readings of 500 bytes. Each is deleted `lag` readings later, and 100 are left in the end."""
    depot, tablet = f.pair("CREATE EXTENSION pgcrypto", "CREATE TABLE t (id int PRIMARY KEY, region int NOT NULL DEFAULT 1, trace bytea)", SCOPED)
    tablet.cut()
    tablet.run([f"""DO $$ BEGIN FOR i IN 1..10000 LOOP INSERT INTO t (id, trace) VALUES (i, gen_random_bytes(500));
                    DELETE FROM t WHERE id = i - {lag}; COMMIT; END LOOP; END $$""", "DELETE FROM t WHERE id <= 9900"])
    link = tablet.links["depot"]
    before = link.stats()["up_offered"]
    tablet.heal(Profile(5, 200, 0.01))
    f.require(f.sync() and depot.one("SELECT count(*) FROM t") == 100, "set-up: no sync")
    sent = link.stats()["up_offered"] - before
    f.expect(sent < 1_000_000, f"in-proportion: {sent} bytes for a difference of 50,000")


@case("promise", "STRESS-8")
def steps_send_rows_that_are_long_deleted(f):
    backlog(f, lag=3000)


@case("held")
def rows_deleted_within_a_step_are_not_sent(f):
    backlog(f, lag=100)


def reassign(f, change, seconds=20):
    depot, tablet = f.pair("CREATE TABLE t (id int PRIMARY KEY, region int NOT NULL DEFAULT 1, note text)", SCOPED,
                           "INSERT INTO t (id, note) SELECT g, md5(g::text) FROM generate_series(1, 100000) g")
    tablet.cut()
    depot.run([change, "SELECT siding.set_scopes('tablet', ARRAY['2'])"])
    link = tablet.links["depot"]
    before = link.stats()["up_offered"]
    tablet.heal()
    f.require(f.sync() and tablet.one("SELECT count(*) FROM t") == 0, "set-up: the tablet has not changed its scope")
    # The old scope goes out of sight first, and is handed over afterwards.
    until(lambda: link.stats()["up_offered"] - before >= 200_000, seconds)
    sent = link.stats()["up_offered"] - before
    f.expect(sent < 200_000, f"in-proportion: a tablet that wrote nothing uploaded {sent} bytes")


@case("promise", "STRESS-9")
def reassigned_tablet_uploads_its_whole_old_scope(f):
    reassign(f, "UPDATE t SET note = 'seen' WHERE id % 200 = 0")


@case("held")
def reassigned_tablet_uploads_little_if_nothing_was_overwritten(f):
    reassign(f, "INSERT INTO t (id) SELECT generate_series(-500, -1)")
