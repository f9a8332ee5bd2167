"""Features, and the nodes that are too old for them.

The program poses as the next release if TEST_SIDING_RELEASE says so, and then has a feature for tests. That shows today's as the older side.
"""
import json
import subprocess

from cases_delivery import add_hub, back_up
from cases_safety import becomes_safe
from rig import LAN, answer, case, errors, until
from steps_photos import ATTACH, SCOPE, TABLE, count, delivered, digest, go_offline, read, take
from steps_region import JOBS, calls, head_office, holders, is_placed, regional, tablet_of
from steps_store import log

SCHEMA = [TABLE, SCOPE, ATTACH]
FEATURES = "SELECT name, is_enabled, waiting_for FROM siding.features WHERE name = 'test_feature'"
STATES = "SELECT DISTINCT is_enabled, waiting_for FROM siding.features"
ENABLE = "SELECT siding.enable_feature('test_feature')"
ENABLE_ALL = "SELECT siding.enable_feature(name) FROM siding.features"
FIRST_USE = "SELECT siding.use_test_feature()"
# It only bounds a failure.
PATIENCE = 40


def upgrade(*nodes, release="next", wait=True):
    for node in nodes:
        node.env["TEST_SIDING_RELEASE"] = release
        node.upgrade(wait)


def comes_to(f, node, sql, wanted):
    until(lambda: answer(node, sql) == wanted, PATIENCE)
    f.require((got := answer(node, sql)) == wanted, f"answer: {node.name} has {got} and not {wanted} for {sql}; {errors(node)}")


def waits_for(f, node, *names, is_enabled=False):
    comes_to(f, node, FEATURES, [("test_feature", "t" if is_enabled else "f", "{%s}" % ",".join(names))])


def siding(f, *words):
    return subprocess.run(f.command(*words), capture_output=True, text=True, check=False)


def status(f, node):
    return json.loads(siding(f, "status", "--json", "--data", node.dir).stdout)


def delivers(f, tablet, depot, keys):
    take(tablet, keys)
    f.require(until(lambda: delivered(tablet), PATIENCE), f"delivers: {errors(tablet)}")
    for key in keys:
        f.expect(until(lambda key=key: read(depot, key) == digest(key), PATIENCE), f"delivers: {key} is {read(depot, key)}")


def is_too_old_and_delivers(f, tablet, office, *others):
    """The tablet, of the previous release, returns after the features were enabled. It delivers and gets nothing, and catches up once it is upgraded."""
    go_offline(tablet)
    take(tablet, [1, 2])
    office.rows(ENABLE_ALL)
    office.rows("INSERT INTO photos (id, region) VALUES (100, 1)")
    for node in others:
        comes_to(f, node, "SELECT count(*) FROM photos WHERE id = 100", [("1",)])
    tablet.heal(LAN)
    delivers(f, tablet, office, [3, 4])
    f.expect(read(office, 1) == digest(1), f"delivers: {read(office, 1)}")
    back_up(f, office)
    becomes_safe(f, tablet, "although it is too old")
    comes_to(f, tablet, STATES, [("t", "{tablet}")])
    f.expect("must be upgraded" in str(errors(tablet)), f"says so: {errors(tablet)}")
    f.expect(until(lambda: "must be upgraded" in log(tablet), PATIENCE), "says so: the log does not")
    f.expect(status(f, tablet)["node"]["needs_upgrade"], "says so: the status does not")
    f.expect(count(tablet, "id = 100") == 0, "receives no rows: it has one")
    f.expect(tablet.one("SELECT sum(rows_received) FROM siding.peers") == 0, "receives no rows: some have come")
    tablet.upgrade()
    comes_to(f, tablet, "SELECT count(*) FROM photos", [("5",)])
    comes_to(f, office, STATES, [("t", "{}")])
    f.expect(not status(f, tablet)["node"]["needs_upgrade"], "says so: even after the upgrade")
    f.sync()
    f.sound()


@case("held")
def users_meet_no_feature_of_the_tests(f):
    depot = f.add("depot")
    f.expect(answer(depot, FEATURES) == [], f"features: {answer(depot, FEATURES)}")
    for sql, state in [(ENABLE, "42704"), (FIRST_USE, "42883"), ("SELECT siding.enable_feature(NULL)", "22004")]:
        f.expect(depot.state(sql) == state, f"refused: {answer(depot, sql)}")


@case("held")
def first_use_of_a_feature_waits_for_every_member(f):
    """The office hears of each upgrade, through a regional depot and through a mate. A revoked node is not waited for."""
    office = head_office(f, *SCHEMA)
    north = regional(f, "north", office, [1])
    mate = add_hub(f, "mate", office, [north], (1,))
    far = tablet_of(f, "far", office, [mate], [1])
    lost = tablet_of(f, "lost", office, [north], [1])
    f.settle()
    upgrade(office)
    waits_for(f, office, "far", "lost", "mate", "north")
    f.expect("55000" in (refusal := answer(office, FIRST_USE)) and "far, lost, mate, north" in refusal, f"waits: {refusal}")
    printed = siding(f, "status", "--data", office.dir).stdout
    f.expect("to be upgraded: far, lost, mate, north" in printed, f"status: {printed}")
    # Nodes of the earlier release record and carry the word of the later.
    upgrade(far)
    waits_for(f, office, "lost", "mate", "north")
    upgrade(mate)
    waits_for(f, office, "lost", "north")
    upgrade(north)
    waits_for(f, office, "lost")
    # Going back is only ever by a backup, but until a feature is enabled this program can do without.
    upgrade(far, release="")
    waits_for(f, office, "far", "lost")
    upgrade(far)
    lost.stop()
    office.rows("SELECT siding.revoke('lost')")
    waits_for(f, office)
    for node in (north, far):
        f.expect(node.state(ENABLE) == "55000", f"full depot only: {answer(node, ENABLE)}")
    office.rows(FIRST_USE)
    waits_for(f, far, is_enabled=True)
    f.expect(far.state(FIRST_USE) is None, f"enabled: {answer(far, FIRST_USE)}")
    f.sound()


@case("held")
def tablet_that_is_too_old_delivers_directly(f):
    f.adds_previous = "0.6.0"
    depot, tablet = f.pair(*SCHEMA)
    upgrade(depot, release="")
    is_too_old_and_delivers(f, tablet, depot)


@case("held")
def tablet_that_is_too_old_delivers_through_a_mate(f):
    f.adds_previous = "0.6.0"
    depot = f.add("depot")
    depot.run(SCHEMA)
    mate = add_hub(f, "mate", depot, [depot], (1,))
    tablet = tablet_of(f, "tablet", depot, [mate], [1])
    f.settle()
    upgrade(depot, mate, release="")
    is_too_old_and_delivers(f, tablet, depot, mate)


@case("held")
def tablet_that_is_too_old_delivers_through_a_regional_depot(f):
    f.adds_previous = "0.6.0"
    office = head_office(f, *SCHEMA)
    north = regional(f, "north", office, [1])
    tablet = tablet_of(f, "tablet", office, [north], [1])
    f.settle()
    upgrade(office, north, release="")
    is_too_old_and_delivers(f, tablet, office, north)


@case("held")
def nodes_that_are_too_old_deliver_through_each_other(f):
    """Only the head office is upgraded. The work of a tablet passes a mate and a regional depot that are as old as itself."""
    office = head_office(f, *SCHEMA)
    north = regional(f, "north", office, [1])
    mate = add_hub(f, "mate", office, [north], (1,))
    tablet = tablet_of(f, "tablet", office, [mate], [1])
    f.settle()
    upgrade(office)
    office.run([ENABLE, "INSERT INTO photos (id, region) VALUES (100, 1)"])
    delivers(f, tablet, office, [1, 2])
    becomes_safe(f, tablet, "on two depots")
    f.expect("this peer must be upgraded" in str(errors(office)), f"says so: {errors(office)}")
    f.expect([count(node, "id = 100") for node in (north, mate, tablet)] == [0, 0, 0], "receives no rows: one has")
    upgrade(tablet, north, mate)
    comes_to(f, tablet, "SELECT count(*) FROM photos", [("3",)])
    f.sound()


@case("held")
def tablet_that_is_too_old_is_safe_with_a_depot_that_it_has_never_heard_of(f):
    depot, tablet = f.pair(*SCHEMA)
    tablet.stop()
    upgrade(depot)
    depot.rows(ENABLE)
    newer = f.add("newer", [depot], start=False)
    newer.env["TEST_SIDING_RELEASE"] = "next"
    newer.enrol()
    calls(f, tablet, newer).start()
    delivers(f, tablet, depot, [1, 2])
    becomes_safe(f, tablet, "on the depot that it knows, and on the new one")
    f.sound()


@case("held")
def node_that_is_too_old_remembers_it_and_hears_of_revocations(f):
    depot = f.add("depot", flags=["--collect-every-ms", "100"])
    depot.run([*SCHEMA, "INSERT INTO photos (id, region) SELECT generate_series(10, 19), 1"])
    hub = add_hub(f, "hub", depot, [depot], (1,))
    thief = tablet_of(f, "thief", depot, [hub], [1])
    f.settle()
    upgrade(depot)
    depot.run([ENABLE, "DELETE FROM photos"])
    comes_to(f, depot, "SELECT count(*) FROM siding.collection WHERE tombstones > 0", [("0",)])
    depot.rows("SELECT siding.revoke('thief')")
    comes_to(f, hub, "SELECT name FROM siding.nodes WHERE shut_out IS NOT NULL", [("thief",)])
    f.expect(until(lambda: "revoked" in str(errors(thief)), PATIENCE), f"refused: {errors(thief)}")
    hub.rows("UPDATE photos SET note = 'late' WHERE id = 10")
    f.expect(until(lambda: delivered(hub), PATIENCE), f"delivers: {errors(hub)}")
    go_offline(hub)
    f.expect(status(f, hub)["node"]["needs_upgrade"], "says so: not after a restart")
    hub.heal(LAN)
    upgrade(hub)
    comes_to(f, hub, "SELECT count(*) FROM photos", [("0",)])
    f.expect("late" in str(found := answer(depot, "TABLE siding.conflicts") + answer(depot, "TABLE siding.lost_updates")), f"listed: {found}")
    f.sound()


@case("held")
def earlier_release_neither_joins_nor_opens_data_with_a_feature(f):
    depot = f.add("depot")
    depot.run(SCHEMA)
    upgrade(depot)
    depot.rows(FIRST_USE)
    tablet = f.add("tablet", [depot], (1,), wait=False)
    f.expect(tablet.proc.wait(PATIENCE) != 0 and "too old" in log(tablet), f"cannot join: {log(tablet)[-300:]}")
    f.expect(depot.one("SELECT count(*) FROM siding.nodes") == 1, "cannot join: it is listed")
    tablet.env["TEST_SIDING_RELEASE"] = "next"
    tablet.start()
    waits_for(f, depot, is_enabled=True)

    for command in (["backup"], ["seed", "--scopes", "1"]):
        file, folder = f.dir / command[0], f.dir / "restored"
        f.require(siding(f, *command, "--data", depot.dir, file).returncode == 0, f"saved: {command}")
        restored = siding(f, "restore", "--data", folder, file)
        f.expect(restored.returncode != 0 and "test_feature" in restored.stderr, f"refused: {restored}")
        f.expect(not list(folder.iterdir()), "refused: something is left")
    upgrade(tablet, release="", wait=False)
    f.expect(tablet.proc.wait(PATIENCE) != 0 and "a later release" in log(tablet), f"refused: {log(tablet)[-300:]}")


@case("held")
def releases_that_are_too_far_apart_say_so_and_still_wipe(f):
    depot, tablet = f.pair(*SCHEMA)
    upgrade(depot, release="distant")
    f.expect(until(lambda: "too far apart" in str(errors(tablet)), PATIENCE), f"says so: {errors(tablet)}")
    f.expect(status(f, tablet)["node"]["needs_upgrade"] and not status(f, depot)["node"]["needs_upgrade"], "says so: of the wrong node")
    depot.rows("SELECT siding.revoke('tablet', wipe => true)")
    tablet.state("SELECT siding.sync_now()")
    tablet.proc.wait(PATIENCE)
    f.expect([it.name for it in tablet.dir.iterdir()] == ["WIPED"], f"wiped: {list(tablet.dir.iterdir())}")


@case("held")
def strict_commits_cross_releases_but_not_to_a_node_that_is_too_old(f):
    depot = f.add("depot")
    depot.run(SCHEMA)
    strict = f.add("strict", [depot], flags=["--strict", "--strict-timeout-ms", "2000"])
    f.settle()
    for key, (node, release) in enumerate([(strict, "next"), (strict, ""), (depot, "next")]):
        upgrade(node, release=release)
        f.settle()
        take(strict, [key])
        f.expect(read(depot, key) == digest(key), f"strict: {read(depot, key)}")
    depot.rows(ENABLE)
    comes_to(f, strict, FEATURES, [("test_feature", "t", "{strict}")])
    take(strict, [3])
    f.expect(read(depot, 3) == digest(3), f"strict: {read(depot, 3)} from a writer that is too old")
    f.sound()


@case("held")
def strict_writer_sends_nothing_to_a_depot_that_is_too_old(f):
    depot = f.add("depot")
    depot.run(SCHEMA)
    strict = f.add("strict", [depot], flags=["--strict", "--strict-timeout-ms", "2000"])
    f.settle()
    upgrade(strict)
    strict.rows(ENABLE)
    refusal = answer(strict, "INSERT INTO photos (id, region) VALUES (1, 1)")
    f.expect("must be upgraded" in str(refusal), f"strict: {refusal}")
    f.expect(count(depot) == 0 and answer(depot, "TABLE siding.in_doubt") == [], "receives no rows: it has one")
    upgrade(depot)
    f.settle()
    take(strict, [2])
    f.sound()


@case("held")
def copies_of_a_depot_that_is_too_old_are_made_elsewhere(f):
    office = head_office(f, *JOBS)
    north, south = (regional(f, name, office, [scope]) for name, scope in [("north", 1), ("south", 2)])
    upgrade(office, south)
    office.rows("SELECT siding.set_copies(1, absent_after => '3 seconds')")
    f.require(until(lambda: is_placed(office, [1, 2], 1), PATIENCE), "placed: never")
    office.rows(ENABLE)
    f.expect(until(lambda: holders(office, 1) == {"south"}, PATIENCE), f"copied: {answer(office, 'TABLE siding.placement')}")
    north.rows("INSERT INTO jobs VALUES (1, 1)")
    comes_to(f, office, "SELECT count(*) FROM jobs", [("1",)])
    f.sound()
