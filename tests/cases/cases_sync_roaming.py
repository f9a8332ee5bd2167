"""Any depot serves any tablet, a tablet finds another depot by itself, and it uploads once."""
import time

from rig import Link, Profile, case, errors, until
from fleet import free_port
from link import LAN

PATHS = "SELECT name, transport FROM siding.peers WHERE connected ORDER BY 1"
POOR = Profile(5, 200, 0.01)
WEEK = "INSERT INTO jobs SELECT 1, md5(random()::text) FROM generate_series(1, 150000)"


def regions(f, advertise=True, **scopes):
    """A head office, which is stopped, and regional depots with these scopes. They know of each other only by advertising."""
    office = f.add("office")
    office.run(["CREATE TABLE jobs (region int NOT NULL, note text)", "SELECT siding.set_scope_column('jobs', 'region')",
                "CREATE TABLE notices (note text)", "INSERT INTO jobs VALUES (1), (2), (3)"])
    depots = []
    for name, held in scopes.items():
        depot = f.add(name, [office] + ([] if advertise else depots), held, start=False)
        depot.sync_port = free_port()
        depot.flags = ["--advertise", f"127.0.0.1:{depot.sync_port}"] if advertise else []
        depot.invite = office.one("SELECT siding.create_invite(%s::text[], may_invite => true)", [list(map(str, held))])
        depots.append(depot.start())
    return office, *depots


def tablet_at(f, office, scopes, *depots, link=LAN):
    """A stopped tablet that names these depots. The head office is down from then on."""
    tablet = f.add("tablet", [office], scopes)
    f.settle()
    tablet.stop()
    office.stop()
    tablet.peers, tablet.links = depots, {depot.name: Link(f.emu, depot.sync_port, link) for depot in depots}
    return tablet


def jobs(node):
    return node.one("SELECT count(*) FROM jobs")


def is_safe(tablet):
    return tablet.one("SELECT siding.reached_depot()")


def visit(f, tablet, east):
    east.run(["INSERT INTO jobs VALUES (1, 'home')"])
    tablet.start().run(["INSERT INTO jobs SELECT 1, md5(n::text) FROM generate_series(1, 20000) n"])
    f.require(tablet.sync(), f"wait_for_sync: {errors(tablet)}")
    f.expect((jobs(tablet), jobs(east)) == (20002, 20002), f"wait_for_sync: true with {jobs(tablet)} and {jobs(east)} jobs")
    f.expect(is_safe(tablet), "reached_depot: false although the home depot has the work")


@case("held")
def visitor_syncs_with_its_home_depot_through_the_depot_that_it_calls(f):
    office, east, west = regions(f, east=[1], west=[2])
    tablet = tablet_at(f, office, (1,), west, link=POOR)
    visit(f, tablet, east)
    f.expect(tablet.rows(PATHS) == [("east", "tunnel"), ("west", "udp")], f"paths: {tablet.rows(PATHS)}")
    f.expect(jobs(west) == 1, "stores nothing: the visited depot has the visitor's rows")
    f.expect(until(lambda: tablet.one("SELECT bool_and(in_sync) FROM siding.peers") and not errors(tablet), 30), f"in_sync: {errors(tablet)}")

    east.kill()
    tablet.run(["INSERT INTO jobs VALUES (1, 'late')"])
    f.expect(until(lambda: "no tunnel to" in str(errors(tablet)), 60), f"named: {errors(tablet)}")
    f.expect(not tablet.sync(2) and not is_safe(tablet), "the visited depot counts for work that it does not have")
    east.start()
    f.expect(tablet.sync() and jobs(east) == 20003, f"returns: {errors(tablet)}")
    f.sound()


def join_as_a_visitor(f, office, west, link):
    # The tablet cannot show the unscoped half, nor the list of members beside it, until a holder has sent the other.
    office.rows("INSERT INTO notices VALUES ('see job'); INSERT INTO jobs VALUES (1, 'see notice')")
    f.settle()
    tablet = f.add("tablet", [west], (1,), start=False)
    tablet.dir.mkdir()
    tablet.heal(link)
    tablet.invite = office.one("SELECT siding.create_invite(ARRAY['1'])")
    wanted = office.one("SELECT count(*) FROM jobs WHERE region = 1")
    office.stop()
    tablet.start()
    f.expect((jobs(tablet), tablet.one("SELECT count(*) FROM notices")) == (wanted, 1), f"first copy: {jobs(tablet)} jobs")
    f.sound()


@case("stuck", "PROM-400")
def new_tablet_joins_through_a_depot_that_lacks_its_scope(f):
    office, _, west = regions(f, east=[1], west=[2])
    join_as_a_visitor(f, office, west, LAN)


@case("stuck", "PROM-401")
def first_copy_comes_from_a_holder_whose_further_scope_is_in_a_held_batch(f):
    office, _, west = regions(f, east=[1], west=[2])
    office.run(["SELECT siding.set_scopes('east', ARRAY['1', '3'])", WEEK])
    join_as_a_visitor(f, office, west, Profile(50, 100, 0))


@case("held")
def visitor_is_passed_on_by_tcp_to_a_depot_that_called_the_visited_one(f):
    office, west, east = regions(f, advertise=False, west=[2], east=[1])
    tablet = tablet_at(f, office, (1,), west)
    tablet.links, tablet.flags = {}, ["--peer", f"ws://127.0.0.1:{west.sync_port}/"]
    visit(f, tablet, east)
    f.expect(tablet.rows(PATHS) == [("east", "tunnel"), ("west", "tcp")], f"paths: {tablet.rows(PATHS)}")
    f.sound()


@case("held")
def tunnel_fits_the_narrowest_path_and_outlives_an_outage_and_a_new_address(f):
    office, east, west = regions(f, east=[1], west=[2])
    tablet = tablet_at(f, office, (1,), west)
    proxy = f.proxied(tablet, west)
    proxy.mtu = 1260  # What an MTU of 1280 leaves after IPv6's longer header.
    visit(f, tablet, east)
    proxy.cut()
    tablet.run(["INSERT INTO jobs VALUES (1, 'offline')"])
    f.require(until(lambda: not tablet.rows(PATHS), 60), "set-up: the outage must be noticed")
    proxy.rebind()
    proxy.heal()
    f.expect(tablet.sync() and jobs(east) == 20003, f"returns: {errors(tablet)}")


@case("held")
def new_tablet_has_its_scope_before_it_answers_although_it_joins_at_another_regions_depot(f):
    office, _, west = regions(f, east=[1], west=[2])
    f.settle()
    tablet = f.add("tablet", [west], (1,), start=False)
    tablet.invite = office.one("SELECT siding.create_invite(ARRAY['1'])")
    f.expect(tablet.start().rows("SELECT region FROM jobs") == [(1,)], "first copy: it answered without its scope")


@case("held")
def transaction_of_two_regions_is_taken_home_from_a_depot_with_one(f):
    office, east, west, both = regions(f, east=[1], west=[2], both=[1, 2])
    tablet = tablet_at(f, office, (1, 2), east).start()
    tablet.run(["INSERT INTO jobs VALUES (1, 'half'), (2, 'half')"])
    east.run(["INSERT INTO jobs VALUES (1, 'later')"])
    f.expect(until(lambda: [jobs(it) for it in (east, west, both, tablet)] == [3, 2, 5, 5], 60), f"replication: {errors(both)}")
    f.expect(tablet.sync() and is_safe(tablet), f"wait_for_sync: {errors(tablet)}")
    f.expect(tablet.rows(PATHS) == [("both", "tunnel"), ("east", "udp")], f"paths: {tablet.rows(PATHS)}")


@case("held")
def visitor_goes_to_the_second_holder_when_the_first_dies(f):
    office, *holders, west = regions(f, east=[1], north=[1], west=[2])
    tablet = tablet_at(f, office, (1,), west).start()
    f.require(tablet.sync() and len(tablet.rows(PATHS)) == 2, f"one tunnel: {tablet.rows(PATHS)}")
    first, second = sorted(holders, key=lambda it: it.name != tablet.rows(PATHS)[0][0])
    first.kill()
    tablet.run(["INSERT INTO jobs VALUES (1, 'late')"])
    f.expect(tablet.sync() and jobs(second) == 2, f"fails over: {errors(tablet)}")


@case("held")
def tablet_whose_depot_is_dead_calls_an_advertised_one_until_it_is_back(f):
    office, east, north, _ = regions(f, east=[1], north=[1], west=[2])
    tablet = tablet_at(f, office, (1,), east)
    east.kill()
    started = time.monotonic()
    tablet.start().run(["INSERT INTO jobs VALUES (1, 'late')"])
    f.require(tablet.sync() and jobs(north) == 2 and is_safe(tablet), f"fails over: {errors(tablet)}")
    f.expect(time.monotonic() - started >= 10, "it called another depot before its own had had 10 s")
    f.expect(until(lambda: tablet.rows(PATHS) == [("north", "udp")], 30), f"one stand-in: {tablet.rows(PATHS)}")
    east.start()
    f.expect(until(lambda: tablet.rows(PATHS) == [("east", "udp")], 60), f"goes back: {tablet.rows(PATHS)}")
    f.expect(tablet.sync() and not errors(tablet), f"wait_for_sync: {errors(tablet)}")


@case("held")
def tablet_calls_only_its_peers_once_an_address_is_withdrawn(f):
    office, east, north = regions(f, east=[1], north=[1])
    north.stop()
    north.flags = []
    north.start()
    tablet = tablet_at(f, office, (1,), east)
    east.kill()
    tablet.start().run(["INSERT INTO jobs VALUES (1, 'late')"])
    f.expect(not tablet.sync(20) and jobs(north) == 1, "it reached a depot that it was not given")


def with_a_week(f):
    """A tablet that has just come back to two depots, and the bytes that it has sent to each."""
    office, east, north = regions(f, east=[1], north=[1])
    tablet = tablet_at(f, office, (1,), east, north, link=POOR)
    tablet.cut()
    tablet.start().run([WEEK])
    tablet.heal()
    return tablet, east, north, lambda: [link.stats()["up_offered"] for link in tablet.links.values()]


@case("held")
def tablet_that_names_two_depots_uploads_once(f):
    tablet, east, north, sent = with_a_week(f)
    f.require(tablet.sync(120) and jobs(east) == jobs(north) == 150001, f"wait_for_sync: {errors(tablet)}")
    f.note("bytes to each depot:", sent())
    f.expect(sum(sent()) <= 1.3 * max(sent()), f"uploads once: {sent()}")


@case("held")
def upload_goes_to_the_other_depot_when_the_first_dies(f):
    tablet, *depots, sent = with_a_week(f)
    f.require(until(lambda: max(sent()) > 500_000, 60), "set-up: the upload must begin")
    first, second = depots if sent()[0] > sent()[1] else reversed(depots)
    first.kill()
    started = time.monotonic()
    f.expect(until(lambda: jobs(second) == 150001 and is_safe(tablet), 60), f"fails over: {errors(tablet)}")
    f.note(f"on the other depot after {time.monotonic() - started:.1f} s; bytes:", sent())
