"""A deleted row's photograph, in a fleet whose only keepers are regional depots."""
from rig import Profile, case, until
from steps_crews import says_safe
from steps_photos import ATTACH, FORGETFUL, PROMPT, SCOPE, TABLE, count, delivered, take
from steps_region import regional, tablet_of


def deleted_while_it_is_sent(f, office_flags):
    """No node keeps history. The sync mode is `all` throughout."""
    office = f.add("office", flags=[*FORGETFUL, *office_flags])
    office.run([TABLE, SCOPE, ATTACH])
    north, _ = (regional(f, name, office, (1,), flags=FORGETFUL) for name in ("north", "south"))
    tablet = tablet_of(f, "tablet", office, [north], (1,), flags=PROMPT)
    f.settle()
    take(tablet, [1])
    f.require(until(lambda: says_safe(tablet), 40), "set-up: a live row's photograph does not become safe")
    tablet.heal(Profile(1, 20, 0))
    take(tablet, [2], 2_000_000)
    f.require(until(lambda: count(north) == 2, 30), "set-up: the row has not come")
    tablet.rows("DELETE FROM photos WHERE id = 2")
    f.sync()
    tablet.heal(Profile(100, 1, 0))
    until(lambda: delivered(tablet) and says_safe(tablet), 25, 0.5)
    f.expect(delivered(tablet) and says_safe(tablet), f"advances: reached_depot() is {delivered(tablet)} and is_safe() {says_safe(tablet)}")


@case("stuck", "PAWL-2")
def deleted_photograph_is_settled_although_no_full_depot_keeps_attachments(f):
    deleted_while_it_is_sent(f, ["--attachments-mb", "100"])


@case("held")
def deleted_photograph_is_settled_by_a_full_depot_that_keeps_attachments(f):
    deleted_while_it_is_sent(f, [])
