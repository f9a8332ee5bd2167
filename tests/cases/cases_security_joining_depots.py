"""Enrolments that are not yet on record, such as those through a depot which is itself still joining."""
import shutil
import time

from rig import answer, case, errors, until
from steps_ageing import Calendar
from steps_sync import DEFECTS, founder, siding


def revoked_tablet_joins_again(f, is_depot_joining):
    clock = Calendar(f)
    office = clock.office(*DEFECTS, "INSERT INTO defects SELECT i, i % 4, 'open' FROM generate_series(1, 12) i")
    depot = clock.add("depot", [office])
    tablet = clock.add("tablet", [depot], (0, 1), inviter=office)
    f.settle()
    tablet.stop()
    office.rows("SELECT siding.revoke('tablet')")
    depot.sync(), depot.cut()
    depot.rows("UPDATE defects SET note = 'mended' WHERE id IN (1, 7)")
    office.rows("UPDATE defects SET region = 0 WHERE id = 3")
    depot.heal(), f.sync(depot)
    # The depot is replaced by one that starts from a seed, and has yet to reach the office.
    siding(f, "seed", "--data", office.dir, f.dir / "seed")
    depot.kill(), depot.cut(), shutil.rmtree(depot.dir)
    siding(f, "restore", "--data", depot.dir, f.dir / "seed")
    depot.invite = office.one("SELECT siding.create_invite()")
    depot.start(wait=False)
    if not is_depot_joining:
        depot.heal(), depot.ready()
    tablet.invite = office.one("SELECT siding.create_invite(ARRAY['0', '1'])")
    tablet.start()
    f.require(until(lambda: tablet.one("SELECT bool_or(connected) FROM siding.peers"), 30), f"set-up: {errors(tablet)}")
    time.sleep(1)
    depot.heal(), depot.ready()
    tablet.rows("INSERT INTO defects VALUES (101, 1, 'new')")
    office.rows("INSERT INTO defects VALUES (100, 1, 'new')")
    f.require(until(lambda: office.rows("SELECT FROM defects WHERE id = 101"), 30), f"set-up: the tablet delivers nothing: {errors(tablet)}")
    return clock, office, depot, tablet


def rejoined_tablet_is_a_member(f, is_depot_joining):
    clock, office, depot, tablet = revoked_tablet_joins_again(f, is_depot_joining)
    mine = "SELECT * FROM defects WHERE region < 2 ORDER BY id"
    f.expect(until(lambda: answer(tablet, mine) == answer(office, mine), 60), f"identical: after 60 s the tablet lacks the office's work: {errors(tablet)}")
    shut_out = office.one("SELECT shut_out FROM siding.nodes WHERE name = 'tablet'")
    f.expect(shut_out is None, f"listed: the office has the tablet's new row, and says of it: {shut_out}")
    clock.pass_days(8)
    tablet.stop(), tablet.start()
    f.expect(tablet.sync(10), f"member: a week later it cannot sync: {errors(depot)}")


@case("stuck", "TRACE-7")
def tablet_that_joins_again_through_a_joining_depot_becomes_a_member(f):
    """A depot that is not yet a member lets the tablet in with its new invite, and nobody writes that down."""
    rejoined_tablet_is_a_member(f, True)


@case("held")
def tablet_that_joins_again_through_a_joined_depot_becomes_a_member(f):
    rejoined_tablet_is_a_member(f, False)


def rejoined_tablet_is_revoked_again(f, is_depot_joining):
    _, office, depot, tablet = revoked_tablet_joins_again(f, is_depot_joining)
    office.rows("SELECT siding.revoke('tablet')")
    f.sync(depot)
    time.sleep(3)
    office.rows("INSERT INTO defects VALUES (200, 1, 'secret')")
    tablet.rows("INSERT INTO defects VALUES (201, 1, 'forged')")
    tablet.stop(), tablet.start()
    f.expect(not until(lambda: tablet.rows("SELECT FROM defects WHERE id = 200"), 10), "reads: the revoked tablet has a row from after its revocation")
    f.expect(not office.rows("SELECT FROM defects WHERE id = 201"), "writes: the office has taken a row from the revoked tablet")
    f.expect(office.one("SELECT shut_out FROM siding.nodes WHERE name = 'tablet'"), "listed: the revoked tablet is a member in good standing")


@case("hole", "TRACE-8")
def tablet_that_joined_again_through_a_joining_depot_can_be_revoked(f):
    """The office has the tablet's new work by then, but no record of its new invite."""
    rejoined_tablet_is_revoked_again(f, True)


@case("held")
def tablet_that_joined_again_through_a_joined_depot_can_be_revoked(f):
    rejoined_tablet_is_revoked_again(f, False)


def revoked_at_the_office_while_it_is_back_at_another_depot(f, office_knows_of_first):
    """The second depot, cut off, lets the tablet in again. The office then revokes it, with no record of that."""
    office = founder(f, *DEFECTS, name="office")
    second = f.add("second", [office])
    tablet = f.add("tablet", [second], (1,))
    f.settle()
    tablet.stop()
    if not office_knows_of_first:
        second.cut()
    second.rows("SELECT siding.revoke('tablet')")
    if office_knows_of_first:
        f.sync(second)
        second.cut()
    tablet.invite = second.one("SELECT siding.create_invite(ARRAY['1'])")
    f.require(tablet.start().sync(20), f"set-up: it has not joined again: {errors(tablet)}")
    office.rows("SELECT siding.revoke('tablet')")
    office.rows("INSERT INTO defects VALUES (200, 1, 'secret')")
    second.heal()
    f.sync(second)
    f.expect(not until(lambda: tablet.rows("SELECT FROM defects WHERE id = 200"), 5), "reads: the revoked tablet has a row from after its revocation")
    for depot in office, second:
        f.expect(depot.one("SELECT shut_out FROM siding.nodes WHERE name = 'tablet'"), f"listed: {depot.name} has it in good standing")
    tablet.stop()
    tablet.invite = second.one("SELECT siding.create_invite(ARRAY['1'])")
    tablet.start()
    f.expect(until(lambda: tablet.rows("SELECT FROM defects WHERE id = 200"), 20), f"returns: a new invite does not let it in: {errors(tablet)}")


@case("hole", "TRACE-8")
def second_revocation_ends_an_enrolment_that_its_depot_has_not_heard_of(f):
    revoked_at_the_office_while_it_is_back_at_another_depot(f, office_knows_of_first=True)


@case("hole", "TRACE-8")
def revocation_beats_another_depots_earlier_revocation_and_invite(f):
    revoked_at_the_office_while_it_is_back_at_another_depot(f, office_knows_of_first=False)


@case("hole", "TRACE-8")
def depot_of_the_previous_release_shuts_out_a_tablet_that_it_let_in_before_the_revocation(f):
    second = f.add("second", previous=True)
    second.run(DEFECTS)
    office = f.add("office", [second])
    tablet = f.add("tablet", [second], (1,), previous=True)
    f.settle()
    tablet.stop()
    office.rows("SELECT siding.revoke('tablet')")
    f.sync(office)
    office.cut()
    tablet.invite = second.one("SELECT siding.create_invite(ARRAY['1'])")
    f.require(tablet.start().sync(20), f"set-up: it has not joined again: {errors(tablet)}")
    office.rows("SELECT siding.revoke('tablet')")
    office.heal()
    f.expect(until(lambda: second.one("SELECT shut_out FROM siding.nodes WHERE name = 'tablet'"), 20), "listed: the older depot has it in good standing")
