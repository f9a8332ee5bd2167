"""Collection goes on although nodes restart between the tablets' visits."""
import time

from cases_collection import BACKLOG, CRAWLING, SCHEMA
from rig import answer, case, until

VISITS = 16


def collect_after_a_revocation(f, restarts, priority="urgent"):
    depot, lost = f.pair(*SCHEMA, flags=("--collect-every-ms", "1000"))
    visitor = f.add("visitor", [depot], (1,))
    f.settle()
    lost.cut()
    lost.run([BACKLOG, f"BEGIN; SET LOCAL siding.priority = '{priority}'; INSERT INTO notes VALUES (1, 1, 'broken rail'); COMMIT"])
    if priority == "urgent":
        lost.heal(CRAWLING)
        f.require(until(lambda: depot.one("SELECT count(*) FROM notes"), 40) == 1, "set-up: the urgent row has not come alone")
    lost.kill()
    visitor.stop()
    depot.run(["SELECT siding.revoke('tablet')", "UPDATE jobs SET state = 'done'", "DELETE FROM jobs"])
    for visit in range(VISITS):
        visitor.start().sync()
        time.sleep(0.3)
        visitor.stop()
        time.sleep(1.2)
        if not (kept := answer(depot, "SELECT tombstones FROM siding.collection WHERE tombstones > 0")):
            f.note("collected after", visit + 1, "visits")
            break
        if restarts:
            depot.stop()
            depot.start()
    f.expect(not kept, f"collected: {kept} after {VISITS} visits")


@case("promise", "CORE-10")
def restarted_depot_collects_once_a_tablet_with_urgent_work_is_revoked(f):
    """The depot restarts after each visit of the remaining tablet."""
    collect_after_a_revocation(f, restarts=True)


@case("held", "CORE-10")
def control_running_depot_collects_once_a_tablet_with_urgent_work_is_revoked(f):
    collect_after_a_revocation(f, restarts=False)


@case("held", "CORE-10")
def control_restarted_depot_collects_once_a_tablet_with_ordinary_work_is_revoked(f):
    collect_after_a_revocation(f, restarts=True, priority="normal")
