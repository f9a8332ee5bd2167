"""Whether an invite is older than a revocation does not depend on the depots' clocks."""
from rig import case, errors, skewed
from steps_sync import DEFECTS, founder

INVITE, REVOKE = "SELECT siding.create_invite(ARRAY['1'])", "SELECT siding.revoke('tablet')"


def set_clock(node, seconds):
    node.stop()
    node.env = skewed(seconds)
    node.start()


def depots_and_absent_tablet(f):
    """The tablet has one commit that no peer has."""
    office = founder(f, *DEFECTS, name="office")
    second = f.add("second", [office])
    tablet = f.add("tablet", [second], (1,))
    f.settle()
    tablet.cut()
    tablet.rows("INSERT INTO defects VALUES (1, 1, 'unsent')")
    tablet.stop()
    tablet.heal()
    return office, second, tablet


def returns(f, tablet, depot):
    tablet.invite = depot.one(INVITE)
    f.expect(tablet.start().sync(10) and depot.rows("TABLE defects"), f"returns: a new invite does not let it in: {errors(tablet)}")


def invite_after_a_revocation(f, lead):
    office, second, tablet = depots_and_absent_tablet(f)
    set_clock(office, lead)
    office.rows(REVOKE)
    f.sync(second)
    f.require(second.one("SELECT shut_out FROM siding.nodes WHERE name = 'tablet'"), "set-up: the second depot has not heard")
    returns(f, tablet, second)


@case("stuck", "SHUNT-11")
def new_invite_lets_in_a_tablet_that_a_depot_with_a_fast_clock_has_revoked(f):
    invite_after_a_revocation(f, 120)


@case("held")
def new_invite_lets_in_a_tablet_that_another_depot_has_revoked(f):
    invite_after_a_revocation(f, 0)


@case("stuck", "SHUNT-11")
def new_invite_lets_in_a_tablet_that_was_revoked_before_the_depots_clock_was_put_right(f):
    _, second, tablet = depots_and_absent_tablet(f)
    set_clock(second, 86400)
    second.rows(REVOKE)
    set_clock(second, 0)
    returns(f, tablet, second)


def invite_before_a_revocation(f, lead):
    office, second, tablet = depots_and_absent_tablet(f)
    set_clock(second, lead)
    tablet.invite = second.one(INVITE)
    f.sync(second)
    office.rows(REVOKE)
    office.rows("INSERT INTO defects VALUES (2, 1, 'secret')")
    f.sync(second)
    tablet.start().sync(5)
    f.expect(not tablet.rows("SELECT FROM defects WHERE id = 2"), "barred: an invite from before the revocation has let the tablet in")


@case("hole", "SHUNT-12")
def revocation_bars_an_earlier_invite_of_a_depot_with_a_fast_clock(f):
    invite_before_a_revocation(f, 120)


@case("held")
def revocation_bars_an_earlier_invite_of_another_depot(f):
    invite_before_a_revocation(f, 0)
