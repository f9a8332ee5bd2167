"""`delivered_through` when a mate has a tablet's photograph, and the office has deleted its row."""
import datetime
import time

from rig import Profile, case, until
from steps_photos import ATTACH, SCOPE, TABLE, count, digest, files, go_offline, read, set_mode, take
from steps_sync import founder, leave, listening

SIZE = 8_000_000


def mate_calls_at_the_office(f, mate_looks):
    """The tablet sends only rows. The mate has no limit, a fast link, and the mode `all`."""
    office = founder(f, TABLE, SCOPE, ATTACH, name="office")
    mate = listening(f, "mate", [office], (1,))
    tablet = f.add("tablet", [office, mate], (1,))
    f.settle()
    leave(mate, office)
    set_mode(tablet, "rows")
    take(tablet, [1], SIZE)
    taken = tablet.one("SELECT now()")
    f.require(until(lambda: count(mate) and count(office), 30), "set-up: the row has not come")
    f.require(not mate_looks or read(mate, 1) == digest(1, SIZE), "set-up: the mate cannot read it")
    time.sleep(22)  # Two probes of the mate's.
    go_offline(tablet)
    office.rows("DELETE FROM photos")
    time.sleep(3)
    office.stop()
    office.start()
    mate.heal()
    mate.rows("SELECT siding.sync_now()")

    def has_passed():
        found = office.one("SELECT delivered_through FROM siding.nodes WHERE name = 'tablet'")
        return isinstance(found, datetime.datetime) and found > taken
    if until(has_passed, 15, 0.5):
        office.rows("SELECT siding.revoke('tablet', wipe => true)")
        tablet.heal(Profile(10, 1, 0))
        tablet.state("SELECT siding.sync_now()")
        f.require(until(lambda: tablet.proc.poll() is not None, 60), "set-up: the tablet was not wiped")
        office.rows("SELECT siding.undelete((SELECT transaction_id FROM siding.history ORDER BY written_at DESC LIMIT 1))")
        f.expect((got := read(office, 1)) == digest(1, SIZE), f"not-late: the office said that the tablet had delivered, and after the wipe gives {got}")


@case("wrong", "SPUR-5")
def tablet_has_not_delivered_a_photograph_that_its_mate_has_looked_at(f):
    mate_calls_at_the_office(f, True)


@case("held")
def tablet_has_not_delivered_a_photograph_that_its_mate_lacks(f):
    mate_calls_at_the_office(f, False)


def limited_depot_calls_at_the_office(f, looks):
    office = founder(f, TABLE, SCOPE, ATTACH, name="office")
    depot = f.add("depot", [office], flags=["--attachments-mb", "100"])
    tablet = f.add("tablet", [office, depot], (1,))
    f.settle()
    leave(tablet, office), leave(depot, office)
    set_mode(tablet, "rows")
    take(tablet, [1], SIZE)
    taken = tablet.one("SELECT now()")
    f.require(until(lambda: count(depot), 30), "set-up: the row has not come")
    f.require(not looks or read(depot, 1) == digest(1, SIZE), "set-up: the depot cannot read it")
    time.sleep(15)
    go_offline(tablet)
    depot.rows("DELETE FROM photos")
    depot.heal()
    depot.rows("SELECT siding.sync_now()")

    def has_passed():
        found = office.one("SELECT delivered_through FROM siding.nodes WHERE name = 'tablet'")
        return isinstance(found, datetime.datetime) and found > taken
    is_said = until(has_passed, 15, 0.5)
    f.expect(not is_said or until(lambda: files(office), 5), "not-late: the office says that the tablet has delivered, and no keeper has its photograph")


@case("wrong", "SPUR-5")
def tablet_has_not_delivered_a_photograph_that_a_depot_with_a_limit_has_looked_at(f):
    limited_depot_calls_at_the_office(f, True)


@case("held")
def tablet_has_not_delivered_a_photograph_that_a_depot_with_a_limit_lacks(f):
    limited_depot_calls_at_the_office(f, False)
