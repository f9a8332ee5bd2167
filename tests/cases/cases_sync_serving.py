"""A tablet is in sync only once all of its scopes have been served."""
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Link, Profile, case, errors, until
from fleet import free_port
from link import LAN

IN_SYNC = "SELECT name, in_sync FROM siding.peers ORDER BY 1"


def regions(f):
    """A head office with a job in each of three regions, and a regional depot for each of the first two."""
    office = f.add("office")
    office.run(["CREATE TABLE jobs (region int NOT NULL)", "SELECT siding.set_scope_column('jobs', 'region')", "INSERT INTO jobs VALUES (1), (2), (3)"])
    depots = [f.add(name, [office], (region,), start=False) for region, name in enumerate(["east", "west"], 1)]
    for depot in depots:
        depot.sync_port = free_port()
        depot.invite = office.one(f"SELECT siding.create_invite(ARRAY['{depot.scopes[0]}'], may_invite => true)")
        depot.start()
    return office, *depots


def calls_only(f, tablet, *depots):
    f.settle()
    tablet.stop()
    tablet.peers, tablet.links = depots, {depot.name: Link(f.emu, depot.sync_port, LAN) for depot in depots}
    return tablet


@case("wrong", "SYNC-250")
def tablet_is_in_sync_with_a_depot_that_lacks_its_scope(f):
    office, east, _ = regions(f)
    tablet = calls_only(f, f.add("tablet", [office], (1, 2)), east)
    office.run(["INSERT INTO jobs VALUES (1)", "INSERT INTO jobs VALUES (2)"])
    f.require(east.sync(), "set-up: the depot must have the first region's job")
    east.cut()  # Or it would pass the tablet on to the head office.
    tablet.start()
    f.require(until(lambda: tablet.one("SELECT count(*) FROM jobs") == 3, 60), "set-up: the first region's job must arrive")
    f.expect(not tablet.sync(3), "wait_for_sync: true without the second region's job")
    f.expect(tablet.rows(IN_SYNC) == [("east", False)], "in_sync: true without the second region's job")
    f.expect(until(lambda: "holds scope 2," in str(errors(tablet)), 30), f"named: {errors(tablet)}")
    f.expect(tablet.one("SELECT last_synced_at FROM siding.peers") is None, "last_synced_at: set without the second region's job")

    office.rows("SELECT siding.set_scopes('east', ARRAY['1', '2'])")
    east.heal()
    f.expect(tablet.sync() and tablet.one("SELECT count(*) FROM jobs") == 4, "wait_for_sync: once the depot has the scope")
    f.expect(until(lambda: tablet.rows(IN_SYNC)[0] == ("east", True) and not errors(tablet), 30), f"in_sync: {errors(tablet)}")


@case("held")
def two_regional_depots_serve_a_tablet_together(f):
    office, east, west = regions(f)
    tablet = calls_only(f, f.add("tablet", [office], (1, 2)), east, west).start()
    f.expect(tablet.sync() and east.sync(), f"wait_for_sync: {errors(tablet)}")
    f.expect(until(lambda: tablet.rows(IN_SYNC) == [("east", True), ("west", True)], 30), f"in_sync: {errors(tablet)}")


@case("stuck", "SYNC-330")
def question_behind_another_on_a_resting_link_is_never_asked(f):
    """A tablet follows one of its two depots. A second wait begins at various moments of a first, and nothing else happens."""
    def wait_after(seconds):
        time.sleep(seconds)
        return tablet.sync(30)

    north = f.add("north")
    tablet = f.add("tablet", [north, f.add("south", [north])], (1,))
    tablet.heal(Profile(100, 200, 0))
    f.settle()
    time.sleep(35)  # Until then the timers of its first audits would wake the session.
    with ThreadPoolExecutor(2) as pool:
        for delay in 0.2, 0.4, 0.6, 0.8, 1:
            f.require(all(list(pool.map(wait_after, [0, delay]))), f"wait_for_sync: false if it begins {delay} s after another")
