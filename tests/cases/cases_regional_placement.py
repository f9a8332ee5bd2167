"""Copies of scopes are counted, shown and restored with no operator."""
import shutil
import urllib.request
from collections import Counter
from pathlib import Path

from fleet import free_port
from rig import answer, case, until
from steps_photos import ATTACH, PROMPT, SCOPE, TABLE, count, delivered, digest, files, local, read, take
from steps_sync import DEFECTS, back_up, comes_to, founder, regional_depot, restore


def mesh(f, office, regions, flags=()):
    """A regional depot for each region, each of which calls all before it."""
    depots = []
    for region in regions:
        port = free_port()
        depots.append(regional_depot(f, f"depot-{region}", office, depots, (region,), [*flags, "--http-listen", f"127.0.0.1:{port}"]))
        depots[-1].http_port = port
    return depots


def page(node, path):
    with urllib.request.urlopen(f"http://127.0.0.1:{node.http_port}{path}", timeout=30) as reply:
        return reply.read().decode()


def placement(node):
    return node.rows("SELECT scope, depot, state FROM siding.placement")


def holders(node, scope, state="complete"):
    return {depot for of, depot, its in placement(node) if (of, its) == (str(scope), state)}


def is_settled(node, regions, copies):
    """Each region is complete on exactly so many depots, and is being copied to none."""
    found = placement(node)
    counts = Counter(scope for scope, _, state in found if state == "complete")
    return counts == {str(region): copies for region in regions} and all(state != "copying" for *_, state in found)


def has_only_its_scopes(depot, table, rows_each):
    scopes = depot.one("SELECT scopes FROM siding.nodes WHERE is_local")
    return dict(depot.rows(f"SELECT region::text, count(*) FROM {table} GROUP BY 1")) == dict.fromkeys(scopes, rows_each)


@case("stuck")
def a_dead_depots_scopes_get_new_copies_which_go_when_it_returns(f):
    regions = 1, 2, 3, 4
    office = founder(f, TABLE, SCOPE, ATTACH, name="office")
    for region in regions:
        take(office, range(10 * region, 10 * region + 3), region=region)
    depots = mesh(f, office, regions, PROMPT)
    office.rows("SELECT siding.set_copies(2, '2 seconds')")
    first, *others = depots
    f.require(until(lambda: all(is_settled(it, regions, 2) for it in depots), 90), f"placed: {placement(first)}")
    before = placement(first)
    f.expect(set(Counter(depot for _, depot, _ in before).values()) == {2}, f"even: {before}")
    f.expect(all(local(it) == 6 for it in depots), f"complete: photographs {[local(it) for it in depots]}")

    office.kill()
    first.kill()
    watcher = others[0]
    f.expect(until(lambda: holders(watcher, 1, "absent") == {first.name}, 60), f"absent: {placement(watcher)}")
    f.require(until(lambda: all(is_settled(it, regions, 2) for it in others), 90), f"restored: {placement(watcher)}")
    for depot in others:
        f.expect(has_only_its_scopes(depot, "photos", 3) and local(depot) == count(depot), f"complete: {depot.name} lacks something")
    heirs = [it for it in others if it.name in holders(watcher, 1)]
    take(heirs[0], [19])
    tablet = f.add("tablet", [heirs[1]], (1,))
    f.expect(until(lambda: read(tablet, 19) == digest(19), 60), f"serves: {read(tablet, 19)}")
    heirs[0].rows("DELETE FROM photos WHERE id = 19")

    first.start()
    f.require(until(lambda: all(placement(it) == before for it in depots), 90), f"put-back: {placement(first)}")
    for depot in others:
        f.expect(until(lambda: has_only_its_scopes(depot, "photos", 3), 60), f"dropped: {depot.name} has {count(depot)} rows")
    spare = [it for it in others if it not in heirs or it.name not in holders(first, 1)]
    f.expect(until(lambda: all(len(files(it)) <= 7 for it in spare), 60), f"freed: {[len(files(it)) for it in spare]}")
    f.expect(delivered(tablet), "reached_depot: false")
    tablet.stop()


@case("promise")
def a_lost_copy_is_warned_of_without_placement(f):
    office = founder(f, *DEFECTS, name="office")
    first, second = mesh(f, office, (1, 2))
    f.require(until(lambda: is_settled(second, (1, 2), 1), 60), f"counted: {placement(second)}")
    f.expect("no backup of it" in page(second, "/status.json"), "backup: no warning")
    back_up(f, office)
    f.expect(until(lambda: "siding_warnings 0" in page(second, "/metrics"), 60), f"quiet: {page(second, '/status.json')}")

    first.kill()
    warning = "too few complete copies on regional depots: 1 (0 of 1). Absent: depot-1."
    f.expect(until(lambda: warning in page(second, "/"), 60), "page: no warning")
    f.expect('title="1 on depot-1: absent"' in page(second, "/"), "map: the copy is not shown as absent")
    metrics = page(second, "/metrics").splitlines()
    wanted = {"siding_scopes_lacking_copies 1", 'siding_scope_copies{scope="1"} 0', "siding_head_office_in_sight 1"}
    f.expect(wanted <= set(metrics), f"metrics: {wanted - set(metrics)} are missing")
    for node in second, office:
        f.expect(until(lambda: warning in Path(f"{node.dir}.log").read_text(), 60), f"log: no warning on {node.name}")
    office.kill()
    f.expect(until(lambda: "connected to the head office (office)" in page(second, "/"), 60), "head-office: its absence is not named")
    second.run(["INSERT INTO defects VALUES (2, 2, 'a')", "DELETE FROM defects"])
    comes_to(f, "collection", second, "SELECT waiting_for, waiting_since > now() - interval '1 hour' FROM siding.collection WHERE scope = '2'", [("office", "t")])
    f.expect(holders(second, 1) == set(), f"placed: {placement(second)}")


@case("hole")
def only_a_full_depot_turns_placement_on(f):
    office = founder(f, *DEFECTS, name="office")
    depots = mesh(f, office, (1, 2, 3))
    tablet = f.add("tablet", [office], (1,))
    for node, arguments, state in [(depots[0], "2", "42501"), (tablet, "2", "42501"), (office, "0", "22023"), (office, "-1", "22023"),
                                   (office, "2, '0 seconds'", "22023"), (office, "NULL", "22004"), (office, "2", None)]:
        got = node.state(f"SELECT siding.set_copies({arguments})")
        f.expect(got == state, f"refuses: set_copies({arguments}) on {node.name} gives {got}")
    f.require(until(lambda: is_settled(depots[0], (1, 2, 3), 2), 60), f"placed: {placement(depots[0])}")
    f.expect("copies" not in office.one("SELECT siding.dump_rules()"), "dump: it has the policy")
    for copies in 3, 1:
        depots[0].rows(f"SELECT siding.set_copies({copies})")
        f.expect(until(lambda: is_settled(office, (1, 2, 3), copies), 60), f"changed: {placement(office)}")


@case("loss")
def a_depot_keeps_a_scope_until_its_successors_have_it(f):
    """A depot is told to give its own scope up while the only other that could make a second copy is down."""
    office = founder(f, *DEFECTS, "INSERT INTO defects VALUES (1, 1, 'a'), (2, 2, 'a'), (3, 3, 'a')", name="office")
    first, second, third = depots = mesh(f, office, (1, 2, 3))
    office.rows("SELECT siding.set_copies(2, '1 hour')")
    f.require(until(lambda: all(is_settled(it, (1, 2, 3), 2) for it in depots), 60), f"placed: {placement(first)}")
    office.kill()
    [other] = [it for it in (second, third) if it.name in holders(first, 1)]
    [heir] = [it for it in (second, third) if it is not other]
    tablet = f.add("tablet", [other], (1,))
    heir.kill()
    other.rows(f"SELECT siding.set_scopes('{first.name}', ARRAY[]::text[])")
    lost = until(lambda: sum(it.one("SELECT count(*) FROM defects WHERE region = 1") for it in (first, other)) < 2, 8)
    f.expect(not lost, f"kept: region 1 is on one live depot; {placement(other)}")
    tablet.stop()


@case("stuck")
def depots_that_return_with_old_or_empty_disks_copy_their_scopes_again(f):
    regions = 1, 2, 3
    office = founder(f, *DEFECTS, name="office")
    first, second, third = depots = mesh(f, office, regions)
    back_up(f, second)
    office.run(["INSERT INTO defects SELECT i, 1 + i % 3, 'a' FROM generate_series(1, 300) i", "SELECT siding.set_copies(2, '1 hour')"])
    f.require(until(lambda: all(is_settled(it, regions, 2) for it in depots), 60), f"placed: {placement(first)}")
    before = placement(first)
    invite = office.one("SELECT siding.create_invite(ARRAY['3'], may_invite => true)")
    f.settle()
    office.kill()

    restore(f, second)
    f.expect(until(lambda: has_only_its_scopes(second, "defects", 100) and placement(second) == before, 60), f"restored: {placement(second)}")
    third.kill()
    shutil.rmtree(third.dir)
    third.dir.mkdir()
    third.invite = invite
    del third.links["office"]
    third.start()
    f.expect(until(lambda: all(placement(it) == before for it in depots), 60), f"emptied: {placement(third)}")
    f.expect(all(has_only_its_scopes(it, "defects", 100) for it in depots), "complete: a depot lacks rows")


@case("wrong", "OTHER-400")
def restored_depot_shows_no_copy_as_complete_that_it_is_about_to_doubt(f):
    regions = 1, 2, 3
    office = founder(f, *DEFECTS, name="office")
    first, second, _ = depots = mesh(f, office, regions)
    back_up(f, second)
    office.run(["INSERT INTO defects SELECT i, 1 + i % 3, 'a' FROM generate_series(1, 300) i", "SELECT siding.set_copies(2, '1 hour')"])
    f.require(until(lambda: all(is_settled(it, regions, 2) for it in depots), 60), f"placed: {placement(first)}")
    f.settle()
    office.kill()

    restore(f, second, wait=False)
    f.require(until(lambda: second.usable() and is_settled(second, regions, 2), 60, 0.002), "restored: it never has its copies")
    f.expect(not until(lambda: second.name in holders(second, 2, "copying"), 3, 0.002), "complete: it took that back")


@case("stuck")
def scopes_that_rows_move_between_get_depots_with_both(f):
    """So a late edit of a moved row arrives while the head office is down."""
    regions = 1, 2, 3, 4, 5
    office = founder(f, *DEFECTS, "INSERT INTO defects VALUES (1, 1, 'open')", name="office")
    depots = mesh(f, office, regions)
    office.rows("SELECT siding.set_copies(1)")
    writer = f.add("writer", [office, depots[0]], (1,))
    f.settle()
    writer.cut()
    writer.rows("UPDATE defects SET note = 'closed'")
    office.rows("UPDATE defects SET region = 4")
    f.require(until(lambda: holders(depots[3], 1) & holders(depots[3], 4), 60), f"together: {placement(depots[3])}")
    office.kill()
    writer.heal()
    comes_to(f, "late-edit", depots[3], "SELECT region, note FROM defects", [("4", "closed")])
    f.expect(answer(depots[1], "SELECT count(*) FROM defects") == [("0",)], "scopes: an unconcerned depot has the row")
