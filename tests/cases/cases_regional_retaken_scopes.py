"""What a tablet believes of a depot that has shed a placed scope and taken it on again."""
from fleet import free_port
from rig import case, until
from steps_region import JOBS, calls, head_office, holders, is_safe, jobs, regional, tablet_of, waits
from steps_sync import back_up


def shed_a_placed_scope_unseen(f, is_retaken):
    """East takes the tablet's commit and then sheds its region to west, which is lost. The tablet hears of it all from a mate."""
    office = head_office(f, *JOBS, "INSERT INTO jobs VALUES (1, 1), (3, 3)")
    east, west = regional(f, "east", office, (3,)), regional(f, "west", office, (1,))
    office.rows("SELECT siding.set_copies(2)")
    f.require(until(lambda: holders(east, 1) == {"east", "west"}, 60), "set-up: the region was not placed")
    tablet = tablet_of(f, "tablet", office, [east], (1,))
    port = free_port()
    mate = tablet_of(f, "mate", office, [east, office], (3,), ["--sync-listen", f"127.0.0.1:{port}"])
    mate.sync_port = port
    f.settle()
    office.stop()
    tablet.rows("INSERT INTO jobs VALUES (10, 1, 'work')")
    f.require(until(lambda: is_safe(tablet) and jobs(east, 1) == jobs(west, 1) == 2, 60), f"set-up: {waits(tablet)}")
    tablet.stop()
    back_up(f, west)  # Or the scope would only be hidden.
    east.rows("SELECT siding.set_copies(1)")
    f.require(until(lambda: not jobs(east, 1), 60), "set-up: the region was not shed")
    west.stop()
    if is_retaken:
        east.rows("SELECT siding.set_copies(2)")
    scopes = ["1", "3"] if is_retaken else ["3"]
    f.require(until(lambda: mate.one("SELECT scopes FROM siding.nodes WHERE name = 'east'") == scopes, 60), f"set-up: east does not have {scopes}")
    f.require(not jobs(east, 1), "set-up: east has the commit")
    east.stop()
    office.start().rows("SELECT siding.revoke('west', force => true)")
    has_heard = "SELECT shut_out FROM siding.nodes WHERE name = 'west'"
    f.require(until(lambda: mate.one(has_heard), 60), "set-up: the mate has not heard")
    f.require(jobs(office, 1) == 1, "set-up: the head office has the commit")
    office.stop()
    calls(f, tablet, mate).start()
    f.require(until(lambda: tablet.one(has_heard), 60), "set-up: the tablet has not heard")
    f.expect(until(lambda: not is_safe(tablet), 3 if is_retaken else 60), "reached_depot: true, and the commit is on no depot")


@case("loss", "PROM-3")
def reached_depot_counts_a_depot_that_has_shed_and_retaken_the_scope(f):
    shed_a_placed_scope_unseen(f, is_retaken=True)


@case("held", "PROM-3")
def reached_depot_forgets_a_depot_that_has_shed_the_scope(f):
    shed_a_placed_scope_unseen(f, is_retaken=False)
