"""An order to wipe reaches a tablet whichever of the invites that it is barred from it shows."""
from rig import case, errors, until
from steps_sync import DEFECTS, TWO_DEFECTS, founder

INVITE, REVOKE = "SELECT siding.create_invite(ARRAY['1'])", "SELECT siding.revoke('tablet')"
WIPE = "SELECT siding.revoke('tablet', wipe => true)"


def is_wiped(f, tablet):
    if not until(lambda: tablet.proc.poll() is not None, 15):
        f.expect(False, f"erased: it still shows {tablet.rows('TABLE defects')}, and says {errors(tablet)}")


def after_joining_again(f, office_has_heard, order=WIPE):
    office = founder(f, *DEFECTS, TWO_DEFECTS, name="office")
    second = f.add("second", [office])
    tablet = f.add("tablet", [second], (1,))
    f.settle()
    tablet.stop()
    second.rows(REVOKE)
    f.sync(second)
    if not office_has_heard:
        second.cut()
    tablet.invite = second.one(INVITE)
    f.require(tablet.start().sync(20), f"set-up: it has not joined again: {errors(tablet)}")
    if office_has_heard:
        f.sync(second)
    office.rows(order)
    second.heal()
    f.sync(second)
    return tablet


@case("hole", "SHUNT-13")
def wipe_reaches_a_tablet_that_has_joined_again_at_a_depot_out_of_reach(f):
    is_wiped(f, after_joining_again(f, office_has_heard=False))


@case("held")
def wipe_reaches_a_tablet_that_is_known_to_have_joined_again(f):
    is_wiped(f, after_joining_again(f, office_has_heard=True))


@case("held", "SHUNT-13")
def revocation_with_no_wipe_erases_no_tablet_that_has_joined_again_out_of_reach(f):
    tablet = after_joining_again(f, office_has_heard=False, order=REVOKE)
    f.require(until(lambda: "revoked" in str(errors(tablet)), 30), "set-up: it is not shut out")
    f.expect(not until(lambda: tablet.proc.poll() is not None, 6), "kept: it is wiped")


def wipe_after_a_try(f, invite_is_spare):
    """The revoked tablet turns up, and is started with an invite. Later the office orders a wipe."""
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS)
    tablet.stop()
    spare = depot.one(INVITE)
    depot.rows(REVOKE)
    tablet.invite = spare if invite_is_spare else depot.one(INVITE)
    tablet.start().sync(3)
    tablet.stop()
    depot.rows(WIPE)
    tablet.start(wait=False)
    is_wiped(f, tablet)


@case("hole", "SHUNT-14")
def wipe_reaches_a_tablet_that_was_refused_with_a_spare_invite(f):
    wipe_after_a_try(f, invite_is_spare=True)


@case("held")
def wipe_reaches_a_tablet_that_was_let_in_with_a_new_invite(f):
    wipe_after_a_try(f, invite_is_spare=False)
