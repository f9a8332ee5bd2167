"""Restored nodes that take logins before they have caught up, though nobody has told them to go on."""
from rig import LAN, Profile, answer, case, until
from steps_sync import DEFECTS, TWO_DEFECTS, back_up, bulk, restore


def restore_with_a_new_invite(f, is_revoked):
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS)
    back_up(f, tablet)
    tablet.rows(bulk(1, 10))
    for _ in range(5):  # A login has to come between the refusal and the next call.
        tablet.heal(LAN)
        f.settle()
        tablet.cut()
        if is_revoked:
            depot.rows("SELECT siding.revoke('tablet')")
        tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
        restore(f, tablet, wait=False).heal(Profile(5, 300, 0))
        f.require(until(tablet.usable, 60, 0), "answers: not beside a running depot")
        found = answer(tablet, "SELECT count(*) FROM defects")
        f.require(found == [("11",)], f"first-answer: {found}")


@case("wrong", "TOOLS-100")
def restored_tablet_that_joins_again_answers_from_its_backup(f):
    """The refusal of its old key ends its wait, though its new invite lets it in a moment later."""
    restore_with_a_new_invite(f, True)


@case("held", "TOOLS-100")
def restored_tablet_that_needs_no_invite_catches_up_first(f):
    restore_with_a_new_invite(f, False)


def restore_to_before_a_tablet_joined(f, updates):
    depot, _ = f.pair(*DEFECTS, TWO_DEFECTS)
    back_up(f, depot)
    late = f.add("late", [depot], (2,))
    depot.run(updates)
    f.settle()
    late.cut()
    if not until(restore(f, depot, wait=False).usable, 15):
        late.heal(LAN)
    f.require(until(depot.usable, 60), "answers: not with both tablets in reach")
    found = answer(depot, "SELECT note FROM defects")
    f.expect(found == [("b",), ("b",)], f"first-answer: {found}")


@case("wrong", "TOOLS-101")
def held_batch_hides_a_new_member_from_a_restored_depot(f):
    """The batch that names the holder of scope 2 is held back, and yet counts as having caught up."""
    restore_to_before_a_tablet_joined(f, ["UPDATE defects SET note = 'b'"])


@case("held", "TOOLS-101")
def restored_depot_waits_for_a_member_that_joined_after_its_backup(f):
    restore_to_before_a_tablet_joined(f, [f"UPDATE defects SET note = 'b' WHERE region = {region}" for region in (1, 2)])
