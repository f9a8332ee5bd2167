"""`delivered_through` for an upgraded tablet and depot, with a mate that is not."""
import datetime
import time

from rig import Profile, case, until
from steps_photos import ATTACH, SCOPE, TABLE, count, digest, go_offline, read, take
from steps_sync import founder, listening

SIZE = 8_000_000


def photograph_is_half_sent(f, is_mate_old):
    """As for GRANT-17, the office deletes the row while the tablet is away."""
    f.adds_previous = "0.7.0"
    office = founder(f, TABLE, SCOPE, ATTACH, name="office")
    mate = listening(f, "mate", [office], (1,))
    tablet = f.add("tablet", [office, mate], (1,))
    f.settle()
    for node in [office, tablet, *[mate] * (not is_mate_old)]:
        node.upgrade()
    f.settle()
    tablet.heal(Profile(0.5, 20, 0))
    take(tablet, [1], SIZE)
    taken = tablet.one("SELECT now()")
    f.require(until(lambda: count(office), 30), "set-up: the row has not come")
    time.sleep(22)  # Two probes of the mate's.
    go_offline(tablet)
    office.rows("DELETE FROM photos")
    time.sleep(3)
    office.stop()
    office.start()

    def has_passed():
        found = office.one("SELECT delivered_through FROM siding.nodes WHERE name = 'tablet'")
        return isinstance(found, datetime.datetime) and found > taken
    if until(has_passed, 20, 0.5):
        office.rows("SELECT siding.revoke('tablet', wipe => true)")
        tablet.heal(Profile(10, 1, 0))
        tablet.state("SELECT siding.sync_now()")
        f.require(until(lambda: tablet.proc.poll() is not None, 60), "set-up: the tablet was not wiped")
        office.rows("SELECT siding.undelete((SELECT transaction_id FROM siding.history ORDER BY written_at DESC LIMIT 1))")
        f.expect((got := read(office, 1)) == digest(1, SIZE), f"not-late: the office said that the tablet had delivered, and after the wipe gives {got}")


@case("wrong", "PAWL-9")
def tablet_that_owes_a_deleted_photograph_has_not_delivered_by_an_old_mates_mark(f):
    photograph_is_half_sent(f, True)


@case("held")
def tablet_that_owes_a_deleted_photograph_has_not_delivered_beside_an_upgraded_mate(f):
    photograph_is_half_sent(f, False)
