"""Collection after a tablet is lost."""
import time

from rig import Profile, answer, case, until

CRAWLING = Profile(0.2, 100, 0)
FAST = Profile(1000, 1, 0)
PROMPTLY = ("--collect-every-ms", "200")
SCHEMA = [
    "CREATE TABLE notes (id int PRIMARY KEY, region int NOT NULL, body text)",
    "CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, state text)",
    "SELECT siding.set_scope_column('notes', 'region')",
    "SELECT siding.set_scope_column('jobs', 'region')",
    "INSERT INTO jobs SELECT n, 1, 'open' FROM generate_series(1, 1000) n",
]
# Half a minute of a crawling link.
BACKLOG = "INSERT INTO notes SELECT n, 1, md5(random()::text) || md5(random()::text) FROM generate_series(100, 25000) n"


def replace_a_tablet_and_delete(f, priority, revokes):
    """The tablet only ever inserts, and never into the table whose rows are deleted."""
    depot, tablet = f.pair(*SCHEMA, flags=PROMPTLY)
    old_key = tablet.one("SELECT key FROM siding.nodes WHERE is_local")
    tablet.cut()
    tablet.rows(BACKLOG)
    tablet.run([f"BEGIN; SET LOCAL siding.priority = '{priority}'; INSERT INTO notes VALUES (1, 1, 'broken rail'); COMMIT"])
    tablet.heal(CRAWLING)
    if priority == "urgent":
        f.require(until(lambda: depot.one("SELECT count(*) FROM notes"), 40), "set-up: the urgent transaction has not arrived")
    else:
        time.sleep(3)
    tablet.kill()
    f.require(depot.one("SELECT count(*) FROM notes") <= 1, "set-up: the backlog has arrived")
    tablet.heal(FAST)
    tablet.enrol()
    f.settle()
    if revokes:
        depot.rows(f"SELECT siding.revoke('{old_key}')")
    depot.run(["UPDATE jobs SET state = 'done'", "DELETE FROM jobs"])
    f.sync()

    def kept():
        return [(node.name, rows) for node in (depot, tablet) if (rows := answer(node, "SELECT scope, tombstones, waiting_for FROM siding.collection WHERE tombstones > 0"))]
    until(lambda: not kept(), 30, 0.5)
    f.expect(not (left := kept()), f"collected: {left}")


@case("promise", "FLAKY-1")
def tombstones_go_once_a_lost_tablet_with_urgent_work_is_revoked(f):
    replace_a_tablet_and_delete(f, "urgent", revokes=True)


@case("held")
def tombstones_go_once_a_lost_tablet_with_ordinary_work_is_revoked(f):
    replace_a_tablet_and_delete(f, "normal", revokes=True)


@case("held")
def tombstones_go_if_a_lost_tablet_with_urgent_work_is_only_replaced(f):
    replace_a_tablet_and_delete(f, "urgent", revokes=False)
