"""`delivered_through` for a tablet that leaves before it has given its word."""
import datetime
import time

from rig import Profile, case, until
from steps_photos import ATTACH, SCOPE, TABLE, count, delivered, digest, local, read, take
from steps_sync import behind, founder, leave, listening


def is_marked(f, office, moment):
    def mark():
        return office.one("SELECT delivered_through FROM siding.nodes WHERE name = 'tablet'")
    f.expect(until(lambda: isinstance(found := mark(), datetime.datetime) and found > moment, 15, 0.5),
             f"advances: the office has all that the tablet wrote until {moment}, and says {mark()}")


def switched_off_once_delivered(f, stays):
    office, tablet = f.pair(TABLE, SCOPE, ATTACH)
    tablet.heal(Profile(1, 20, 0))
    take(tablet, [1], 2_000_000)
    taken = tablet.one("SELECT now()")
    f.require(until(lambda: delivered(tablet), 90, 0.02), "set-up: the photograph has not come")
    if not stays:
        tablet.cut()
        tablet.stop()
    f.require(local(office) == 1, "set-up: the office lacks the photograph")
    is_marked(f, office, taken)


@case("stuck", "PAWL-3")
def tablet_that_goes_off_once_its_photograph_has_reached_the_depot_has_delivered(f):
    switched_off_once_delivered(f, False)


@case("held")
def tablet_that_stays_after_its_photograph_has_reached_the_depot_has_delivered(f):
    switched_off_once_delivered(f, True)


def mate_carries_the_work(f, size):
    office = founder(f, TABLE, SCOPE, ATTACH, name="office")
    mate = listening(f, "mate", [office], (1,))
    tablet = behind(f, "tablet", office, mate, (1,))
    f.settle()
    leave(mate, office)
    take(tablet, [1], size)
    taken = tablet.one("SELECT now()")
    f.require(until(lambda: read(mate, 1) == digest(1, size), 30), "set-up: the mate cannot read the photograph")
    time.sleep(22)  # Two probes.
    tablet.stop()
    mate.heal()
    mate.rows("SELECT siding.sync_now()")
    f.require(until(lambda: count(office) and read(office, 1) == digest(1, size), 40), "set-up: the office cannot read the photograph")
    is_marked(f, office, taken)


@case("stuck", "PAWL-3")
def tablet_has_delivered_once_a_mate_has_brought_its_row_and_photograph(f):
    mate_carries_the_work(f, 200_000)


@case("held")
def tablet_has_delivered_once_a_mate_has_brought_its_row_with_no_attachment(f):
    mate_carries_the_work(f, 100)
