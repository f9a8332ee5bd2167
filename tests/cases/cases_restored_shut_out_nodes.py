"""Restored nodes that turn out to be revoked."""
from rig import answer, case, until
from steps_sync import DEFECTS, TWO_DEFECTS, back_up, behind, founder, regional_depot, restore


def restore_to_before_a_second_invite(f, is_revoked_again):
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS)
    back_up(f, tablet)
    tablet.stop()
    depot.rows("SELECT siding.revoke('tablet')")
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    f.sync(tablet.start())
    if is_revoked_again:
        depot.rows("SELECT siding.revoke('tablet')")
    if not until(restore(f, tablet, wait=False).usable, 40):
        f.expect("revoked" in str(tablet.refusal), f"answers: beside a running depot, {tablet.refusal}")
        tablet.kill()


@case("stuck", "TOOLS-125")
def restored_tablet_waits_on_after_its_second_invite_is_refused(f):
    restore_to_before_a_second_invite(f, True)


@case("held", "TOOLS-125")
def restored_tablet_joins_with_its_second_invite(f):
    restore_to_before_a_second_invite(f, False)


def restore_behind_a_restored_depot(f, is_revoked, is_restarted=False):
    office = founder(f, *DEFECTS, TWO_DEFECTS)
    hub = regional_depot(f, "hub", office, [], (1,))
    tablet = behind(f, "tablet", office, hub, (1,))
    f.settle()
    back_up(f, hub)
    back_up(f, tablet)
    tablet.rows("UPDATE defects SET note = 'b'")
    f.settle()
    tablet.cut()
    if is_revoked:
        office.rows("SELECT siding.revoke('hub', force => true)")
    restore(f, hub, wait=False)
    if is_restarted:
        hub.ready()
        hub.stop()
        hub.start()
    restore(f, tablet, wait=False).heal()
    if until(tablet.usable, 10 if is_restarted else 40):
        f.expect((found := answer(tablet, "SELECT note FROM defects")) == [("b",)], f"first-answer: {found}")
    tablet.kill()


@case("wrong", "TOOLS-126")
def restored_depot_that_is_revoked_ends_a_tablets_wait(f):
    """Its refusal ends its own wait, and it then tells its peers that it has caught up."""
    restore_behind_a_restored_depot(f, True)


@case("wrong", "TOOLS-126")
def restored_depot_that_is_revoked_and_restarted_ends_a_tablets_wait(f):
    restore_behind_a_restored_depot(f, True, is_restarted=True)


@case("held", "TOOLS-126")
def restored_tablet_catches_up_through_a_restored_depot(f):
    restore_behind_a_restored_depot(f, False)
