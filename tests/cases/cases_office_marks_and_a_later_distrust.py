"""`delivered_through` for a reassigned tablet that is given up after its mate has called at the office."""
import datetime
import time

from rig import case, until
from steps_region import JOBS, regional, tablet_of
from steps_sync import founder, leave, listening


def mate_returns_and_then(f, *calls):
    """The tablet's row is on a mate that stays away. Its mark comes with one that does not hold that scope."""
    office = founder(f, *JOBS, name="office")
    mate, away = listening(f, "mate", [office], (1,)), listening(f, "away", [office], (2,))
    tablet = f.add("tablet", [office, mate, away], (1, 2))
    f.settle()
    for node in away, mate, tablet:
        leave(node, office)
    tablet.rows("INSERT INTO jobs VALUES (1, 2, 'a week of work')")
    written = tablet.one("SELECT now()")
    time.sleep(22)  # Two probes.
    tablet.stop()
    office.rows("SELECT siding.set_scopes('tablet', ARRAY['1'])")
    mate.heal()
    mate.rows("SELECT siding.sync_now()")

    def has_passed():
        found = office.one("SELECT delivered_through FROM siding.nodes WHERE name = 'tablet'")
        return isinstance(found, datetime.datetime) and found > written
    f.require(not until(has_passed, 12, 0.5), "set-up: the time has passed already")
    office.run(f"SELECT siding.{call}('tablet')" for call in calls)
    is_said = until(has_passed, 15, 0.5)
    f.expect(not is_said or office.one("SELECT count(*) FROM jobs") == 1, "not-late: the office says that the tablet has delivered, and lacks its row")


@case("wrong", "SPUR-3")
def reassigned_tablet_has_not_delivered_for_being_distrusted_later(f):
    mate_returns_and_then(f, "distrust")


@case("wrong", "SPUR-3")
def reassigned_tablet_has_not_delivered_for_being_revoked_later(f):
    mate_returns_and_then(f, "revoke")


@case("held")
def reassigned_tablet_that_is_left_alone_has_not_delivered(f):
    mate_returns_and_then(f)


@case("held")
def reassigned_tablet_delivers_through_a_regional_depot_after_its_hand_over(f):
    office = founder(f, *JOBS, name="office")
    depot = regional(f, "depot", office, (1, 2), advertises=False)
    tablet = tablet_of(f, "tablet", office, [depot, office], (1,))
    f.settle()
    office.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    f.sync()
    time.sleep(8)
    leave(tablet, office)
    tablet.rows("INSERT INTO jobs VALUES (1, 2, 'in the new region')")
    written = tablet.one("SELECT now()")

    def has_passed():
        found = office.one("SELECT delivered_through FROM siding.nodes WHERE name = 'tablet'")
        return isinstance(found, datetime.datetime) and found > written
    f.expect(until(has_passed, 60, 0.5), "follows: the time stands still")
