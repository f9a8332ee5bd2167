"""The only depot's backup has an open invite, which a tablet has used since. That tablet is out of reach after the restore."""
from rig import answer, case, until
from steps_sync import DEFECTS, back_up, founder, restore


def invite(f, depot, name):
    tablet = f.add(name, [depot], (1,), start=False)
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    return tablet


def restore_out_of_reach(f, depot, newcomers=()):
    tablet = invite(f, depot, "tablet")
    back_up(f, depot)
    tablet.start().rows("INSERT INTO defects VALUES (1, 1, 'cracked')")
    f.sync(tablet)
    tablet.cut()
    restore(f, depot, wait=False)
    for newcomer in newcomers:
        newcomer.start(wait=False)
    if not until(depot.usable, 15):
        tablet.heal()
        assert until(depot.usable, 60)
    f.expect((found := answer(depot, "SELECT note FROM defects")) == [("cracked",)], f"caught-up: its first answer is {found}")
    for newcomer in newcomers:
        assert until(newcomer.usable, 60)


@case("wrong", "TOOLS-437")
def restored_depot_whose_only_other_member_was_revoked_waits_for_the_invited(f):
    """The revoked node counts towards the roster's size."""
    depot = founder(f, *DEFECTS)
    f.add("trial", [depot], (1,)).stop()
    depot.rows("SELECT siding.revoke('trial')")
    restore_out_of_reach(f, depot)


@case("wrong", "TOOLS-437")
def restored_depot_waits_for_the_invited_although_an_empty_tablet_joins(f):
    depot = founder(f, *DEFECTS)
    restore_out_of_reach(f, depot, [invite(f, depot, "newcomer")])


@case("held", "TOOLS-437")
def restored_depot_that_knows_no_other_node_waits_for_the_invited(f):
    restore_out_of_reach(f, founder(f, *DEFECTS))
