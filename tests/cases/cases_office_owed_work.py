"""Work that `delivered_through` must not pass."""
import datetime
import time

from rig import Profile, answer, case, until
from steps_ageing import ROWS, RULES, Calendar, work
from steps_ageing import SCHEMA as AGEING
from steps_photos import ATTACH, SCOPE, TABLE, count, digest, go_offline, read, take
from steps_region import regional
from steps_roles import JOBS
from steps_sync import leave


# `delivered_through`.
def says_delivered(office, node, moment, seconds):
    def has_passed():
        found = office.one("SELECT delivered_through FROM siding.nodes WHERE name = %s AND shut_out IS NULL", [node.name])
        return isinstance(found, datetime.datetime) and found > moment
    return until(has_passed, seconds, 0.5)


def return_after_a_reassignment(f, is_distrusted):
    office, tablet = f.pair(*JOBS)
    go_offline(tablet)
    tablet.rows("INSERT INTO jobs VALUES (1, 1, 'a week of work')")
    written = tablet.one("SELECT now()")
    office.run(["SELECT siding.set_scopes('tablet', ARRAY['2'])", *["SELECT siding.distrust('tablet')"] * is_distrusted])
    tablet.heal()
    tablet.rows("SELECT siding.sync_now()")
    if says_delivered(office, tablet, written, 30):
        time.sleep(5)
        office.rows("SELECT siding.revoke('tablet', wipe => true)")
        f.require(until(lambda: tablet.proc.poll() is not None, 60), "set-up: the tablet was not wiped")
        f.expect(office.one("SELECT count(*) FROM jobs") == 1, "not-late: the office said that the tablet had delivered, and the wipe has erased the only copy")


@case("wrong", "GRANT-6")
def tablet_whose_work_is_refused_for_lapsed_rights_has_not_delivered(f):
    return_after_a_reassignment(f, True)


@case("held")
def tablet_that_hands_its_old_scope_over_has_delivered_and_can_be_wiped(f):
    return_after_a_reassignment(f, False)


def depot_that_reaches_only_its_neighbour(f, is_narrowed):
    office = f.add("office")
    office.run(JOBS)
    neighbour = regional(f, "neighbour", office, (1,), advertises=False)
    depot = regional(f, "depot", office, (1, 2), through=[office, neighbour], advertises=False)
    f.settle()
    depot.links["office"].cut()
    depot.rows("INSERT INTO jobs VALUES (1, 2, 'only here')")
    written = depot.one("SELECT now()")
    office.run(["SELECT siding.set_scopes('depot', ARRAY['1'])"] * is_narrowed)
    is_said = says_delivered(office, depot, written, 60)
    f.expect(not is_said or office.one("SELECT count(*) FROM jobs") == 1, "not-late: the office says that the depot has delivered, and lacks its row")
    depot.heal()


@case("wrong", "GRANT-7")
def depot_that_has_lost_a_scope_has_not_delivered_until_it_has_handed_it_over(f):
    depot_that_reaches_only_its_neighbour(f, True)


@case("held")
def depot_that_keeps_a_scope_has_not_delivered_through_a_neighbour_without_it(f):
    depot_that_reaches_only_its_neighbour(f, False)


def found_tablet_visits_its_depot(f, depots_drop_periods):
    """It was given up for lost, and joins again while the head office is down."""
    clock = Calendar(f)
    office = clock.office(*AGEING, *RULES, *["SELECT siding.set_depot_retention(interval '4 weeks')"] * depots_drop_periods)
    east = clock.add("east", [office], (3, 4), is_depot=True)
    near, far = (clock.add(name, [east], (3,)) for name in ("near", "far"))
    near.rows(work(1))
    f.settle()
    leave(far, east)
    far.rows("UPDATE visits SET note = 'late'")
    written = far.one("SELECT now()")
    office.rows("SELECT siding.revoke('far')")
    for days in 35, 35:
        clock.pass_days(days)
        clock.age(office, east, near)
    f.require(until(lambda: (answer(east, ROWS) == [(None,) * 3]) == depots_drop_periods, 30), f"set-up: the depot has {answer(east, ROWS)}")
    office.stop()
    far.invite = east.one("SELECT siding.create_invite(ARRAY['3'])")
    far.heal(), far.stop(), far.start()
    far.sync(10)
    time.sleep(8)
    far.stop()
    office.start()
    east.rows("SELECT siding.sync_now()")
    is_said = says_delivered(office, far, written, 40)
    f.expect(not is_said or office.one("SELECT note FROM visits") == "late", "not-late: the office says that the tablet has delivered, and lacks its edit")


@case("wrong", "GRANT-8")
def tablet_has_not_delivered_through_a_depot_that_has_dropped_its_period(f):
    found_tablet_visits_its_depot(f, True)


@case("held")
def found_tablet_delivers_through_a_depot_that_keeps_its_period(f):
    found_tablet_visits_its_depot(f, False)


# `delivered_through` and a photograph whose row the office has deleted.
def photograph_is_half_sent(f, is_deleted):
    """The tablet's sync mode is `all` throughout, and it deletes nothing."""
    office, tablet = f.pair(TABLE, SCOPE, ATTACH)
    tablet.heal(Profile(1, 20, 0))
    take(tablet, [1], 5_000_000)
    taken = tablet.one("SELECT now()")
    f.require(until(lambda: count(office), 30), "set-up: the row has not come")
    time.sleep(6)
    go_offline(tablet)
    office.run(["DELETE FROM photos"] * is_deleted)
    time.sleep(3)
    office.stop()
    office.start()
    if says_delivered(office, tablet, taken, 30):
        office.rows("SELECT siding.revoke('tablet', wipe => true)")
        tablet.heal()
        tablet.state("SELECT siding.sync_now()")
        f.require(until(lambda: tablet.proc.poll() is not None, 60), "set-up: the tablet was not wiped")
        office.run(["SELECT siding.undelete((SELECT transaction_id FROM siding.history ORDER BY written_at DESC LIMIT 1))"] * is_deleted)
        f.expect((got := read(office, 1)) == digest(1, 5_000_000), f"not-late: the office said that the tablet had delivered, and after the wipe gives {got}")


@case("wrong", "GRANT-17")
def tablet_that_owes_the_photograph_of_a_row_that_the_office_deleted_has_not_delivered(f):
    photograph_is_half_sent(f, True)


@case("held")
def tablet_that_owes_the_photograph_of_a_live_row_has_not_delivered_after_a_restart(f):
    photograph_is_half_sent(f, False)
