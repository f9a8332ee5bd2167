"""The only depot's backup is from between the making of its tablets' invites and their use."""
from rig import answer, case, until
from steps_sync import DEFECTS, back_up, founder, restore


def restore_out_of_reach(f, joins_first):
    depot = founder(f, *DEFECTS)
    tablet = f.add("tablet", [depot], (1,), start=False)
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    if joins_first:
        tablet.start().stop()
    back_up(f, depot)
    tablet.start().rows("INSERT INTO defects VALUES (1, 1, 'cracked')")
    f.sync()
    tablet.cut()
    restore(f, depot, wait=False)
    if not until(depot.usable, 15):
        tablet.heal()
        assert until(depot.usable, 60)
    f.expect((found := answer(depot, "SELECT note FROM defects")) == [("cracked",)], f"caught-up: its first answer is {found}")


@case("wrong", "TOOLS-408")
def restored_depot_does_not_wait_for_the_tablet_that_it_has_invited(f):
    restore_out_of_reach(f, joins_first=False)


@case("held", "TOOLS-408")
def restored_depot_waits_for_the_tablet_that_had_joined(f):
    restore_out_of_reach(f, joins_first=True)
