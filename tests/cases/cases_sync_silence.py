"""A peer that falls silent in the middle of a batch delays nobody else."""
import os
import time

from rig import Profile, by_hand, case, errors, now, until


def crews_fail_over(f, dies_mid_batch, radio=None, crews=7, watch=int(os.environ.get("WATCH", 75))):
    north = f.add("north", flags=("--log", "info,siding_sync=debug"))
    north.run(["CREATE TABLE readings (region int NOT NULL, note text)", "SELECT siding.set_scope_column('readings', 'region')"])
    south = f.add("south", [north])
    tablets = [f.add(f"tablet-{n}", [north, south], (n,)) for n in range(1, crews + 1)]
    f.settle()
    for node in [south, *tablets]:
        node.links["north"].cut()
    time.sleep(8)  # Until all have noticed.
    for tablet in tablets:
        tablet.run([f"INSERT INTO readings SELECT {tablet.scopes[0]}, md5(random()::text) FROM generate_series(1, 20000)"])
    f.require(until(lambda: south.one("SELECT count(*) FROM readings") == crews * 20000, 60), "set-up: south must have all rows")
    if dies_mid_batch:
        south.heal(Profile(5, 20, 0))
        before = south.links["north"].stats()["up_delivered"]
        f.require(until(lambda: south.links["north"].stats()["up_delivered"] > before + 100_000, 60, 0.01), "set-up: south must be sending")
    south.kill()
    time.sleep(0 if radio else 5)
    for tablet in tablets:
        tablet.links["north"].heal(radio)

    began, arrivals = now(), {}

    def have_all_arrived():
        for region, in north.rows("SELECT DISTINCT region FROM readings"):
            arrivals.setdefault(region, round(now() - began))
        return len(arrivals) == crews
    until(have_all_arrived, watch, 0.5)
    f.note(f"{len(arrivals)} of {crews} crews arrived, after {sorted(arrivals.values())} s; north's errors: {errors(north)}")
    f.expect(len(arrivals) == crews and max(arrivals.values()) <= 15, f"converges: {sum(s <= 15 for s in arrivals.values())} of {crews} in 15 s")


@case("stuck", "STRESS-2")
def dead_depots_batch_holds_crews_for_minutes(f):
    """A depot dies while it sends its crews' work to another. The crews then reach that one themselves, and must deliver within 15 s."""
    crews_fail_over(f, True)


@by_hand("its links alone take half of the time that it allows, so it needs a quiet machine")
@case("stuck", "STRESS-2")
def dead_depots_batch_holds_crews_on_poor_links(f):
    """The same over poor links, with crews that call before the death has been noticed."""
    crews_fail_over(f, True, Profile(2, 600, 0.01))


@case("held")
def depot_that_dies_between_batches_holds_nobody(f):
    """The same, but the depot has not begun to send."""
    crews_fail_over(f, False)


@case("stuck", "STRESS-2")
def tablet_that_loses_its_link_stops_a_depot_for_minutes(f):
    """The signs of PROM-221. One tablet loses its link to one depot in mid-upload, while others return. The depots must agree in 60 s."""
    north = f.add("north", flags=("--log", "info,siding_sync=debug,siding_store=debug"))
    north.run(["CREATE TABLE readings (region int NOT NULL, note text)", "SELECT siding.set_scope_column('readings', 'region')"])
    south = f.add("south", [north])
    unlucky, *others = tablets = [f.add(f"tablet-{n}", [north, south], (n,)) for n in range(1, 17)]
    strict = f.add("strict", [north, south], (1,), ("--strict",))
    f.settle()
    for node in [south, strict, *tablets]:
        node.links["north"].cut()
    time.sleep(8)
    for tablet in tablets:
        tablet.run([f"INSERT INTO readings SELECT {tablet.scopes[0]}, md5(random()::text) FROM generate_series(1, {40000 if tablet is unlucky else 3000})"])
    count = "SELECT count(*) FROM readings WHERE note IS NOT NULL"
    f.require(until(lambda: south.one(count) == 85000 and strict.one(count) == 40000, 60), "set-up: south must have all rows")
    link = unlucky.links["north"]
    before = link.stats()["up_delivered"]
    link.heal(Profile(0.5, 100, 0))
    f.require(until(lambda: link.stats()["up_delivered"] > before + 30_000, 60, 0.01), "set-up: the tablet must be sending")
    for nodes in [south], [strict, *others]:
        for node in nodes:
            node.links["north"].heal()
            node.rows("SELECT siding.sync_now()")
        time.sleep(2)
    link.cut()

    began, states = now(), []

    def has_caught_up():
        states.append(strict.state("INSERT INTO readings VALUES (1)"))
        return north.one(count) == 85000
    is_done = until(has_caught_up, int(os.environ.get("WATCH", 75)), 1)
    f.note(f"north has {north.one(count)} of 85000 rows after {now() - began:.0f} s; {states.count('58000')} of {len(states)} strict writes refused")
    f.expect(is_done and now() - began <= 60, f"converges: {errors(north)}")


@by_hand("the wait lasts only until the slow depot is challenged, so it needs a quiet machine")
@case("stuck", "STRESS-2")
def wait_for_another_peers_batch_is_named(f):
    """A tablet's rows are on their way from a slow depot. Both ends of its own link must say what they wait for."""
    north = f.add("north")
    north.run(["CREATE TABLE readings (region int NOT NULL, note text)", "SELECT siding.set_scope_column('readings', 'region')"])
    south = f.add("south", [north])
    tablet = f.add("tablet", [north, south], (1,))
    f.settle()
    south.stop(), north.stop(), south.start()
    tablet.run(["INSERT INTO readings SELECT 1, md5(random()::text) FROM generate_series(1, 100000)"])
    f.require(until(lambda: south.one("SELECT count(*) FROM readings") == 100000, 60), "set-up: south must have all rows")
    tablet.cut()
    south.heal(Profile(0.5, 20, 0))
    north.start()
    f.require(until(lambda: north.one("SELECT count(*) FROM siding.peers WHERE receiving_done > 0"), 60), "set-up: south must be sending")
    tablet.heal()
    said = set()

    def have_both_said():
        said.update(f"{node.name}: {error}" for node in (north, tablet) for _, error in errors(node))
        starts = ["north: waiting for rows of this peer's batch that are already on their way from south", "tablet: waiting for this peer to apply"]
        return all(any(text.startswith(start) for text in said) for start in starts)
    f.expect(until(have_both_said, 60), f"named: {said}")
