"""A depot that the tablet has never met leaves the fleet."""
import time

from cases_photos_distant_keepers import let_go, owes_them_again
from rig import case, until
from steps_photos import delivered, set_mode


def revoke(depot, node, tablet):
    node.kill()
    depot.rows(f"SELECT siding.revoke('{node.name}', force => true)")
    assert until(lambda: tablet.rows("SELECT 1 FROM siding.nodes WHERE shut_out IS NOT NULL"), 60)


def revoke_a_bystander(f, mode):
    depot, _, tablet = let_go(f, calls_keeper=False)
    other = f.add("other", [depot], (2,), start=False)
    other.invite = depot.one("SELECT siding.create_invite(ARRAY['2'], may_invite => true)")
    other.start()
    set_mode(tablet, mode)
    f.sync()
    assert delivered(tablet)
    revoke(depot, other, tablet)
    time.sleep(3)
    f.expect(until(lambda: delivered(tablet), 30), "reached_depot: it stays false, although the keeper has every photograph")


@case("stuck", "TOOLS-434")
def tablet_that_syncs_only_rows_ignores_the_departure_of_another_regions_depot(f):
    """That depot never held the tablet's scope. The tablet makes no offers in this mode, so it must know who has signed."""
    revoke_a_bystander(f, "rows")


@case("held", "TOOLS-434")
def tablet_that_syncs_all_ignores_the_departure_of_another_regions_depot(f):
    revoke_a_bystander(f, "all")


def lose_the_keeper(f, *beforehand):
    depot, keeper, tablet = let_go(f, calls_keeper=False)
    depot.run(beforehand)
    f.sync()
    revoke(depot, keeper, tablet)
    owes_them_again(f, tablet)


@case("loss", "TOOLS-435")
def reached_depot_forgets_a_keeper_that_was_made_a_tablet_and_then_revoked(f):
    """Only a node's last role says whether it is a former depot."""
    lose_the_keeper(f, "SELECT siding.set_scopes('keeper', ARRAY['1'])")


@case("held", "TOOLS-435")
def reached_depot_forgets_a_keeper_that_was_revoked_as_a_depot(f):
    lose_the_keeper(f)
