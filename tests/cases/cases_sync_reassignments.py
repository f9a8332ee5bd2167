"""Scopes that are taken, given back and taken again, and long lists of them. No offline work may be refused for that."""
import time

from rig import answer, case, errors, skewed, until
from steps_store import flip, salvage, tables
from steps_strict import back_up, restart, restore
from steps_sync import behind, comes_to, regional_depot

JOBS = ["CREATE TABLE jobs (site int NOT NULL, note text)", "SELECT siding.set_scope_column('jobs', 'site')"]
MONTH = 31 * 86400


def assign(depot, *sites):
    depot.rows("SELECT siding.set_scopes('tablet', %s::text[])", [list(map(str, sites))])


def work(node, site, note):
    node.rows("INSERT INTO jobs VALUES (%s, %s)", [site, note])


def comes_to_hold(f, tablet, *sites):
    def held():
        return {site for site, in tablet.rows("SELECT site FROM jobs")}
    f.require(until(lambda: held() == set(sites), 90), f"holds: {held() ^ set(sites)} differ, {errors(tablet)}")


def arrives(f, tablet, depot, note, count=1, seconds=60):
    def has_arrived():
        return depot.one("SELECT count(*) FROM jobs WHERE note = %s", [note]) == count
    f.require(until(has_arrived, seconds, 0.2), f"delivers: '{note}' is not on {depot.name}, {errors(tablet)}")


def two_depots(f):
    """The tablet calls both."""
    first = f.add("first")
    first.run([*JOBS, "INSERT INTO jobs SELECT generate_series(1, 4)"])
    second = f.add("second", [first])
    tablet = f.add("tablet", [first, second], (1,))
    f.settle()
    return first, second, tablet


def pass_months(f, count):
    for node in f.nodes:
        restart(node, env=skewed(count * MONTH))


@case("held")
def work_in_a_scope_that_was_taken_twice_arrives_after_a_month(f):
    first, second, tablet = two_depots(f)
    for depot, site in (first, 2), (first, 3), (second, 2), (second, 3), (first, 2):
        assign(depot, site)
        comes_to_hold(f, tablet, site)
        f.sync()
        work(tablet, site, "online")
    back_up(second)
    tablet.cut()
    work(tablet, 2, "offline")
    for site in 3, 2, 3:
        assign(first, site)
    f.sync(second)
    restore(second)
    pass_months(f, 1)
    tablet.links["second"].heal()
    for depot in second, first:
        arrives(f, tablet, depot, "offline")
        arrives(f, tablet, depot, "online", 5)
    comes_to_hold(f, tablet, 3)
    pass_months(f, 2)
    arrives(f, tablet, f.add("newcomer", [first], (2,)), "offline")


@case("held")
def work_in_a_scope_that_a_restored_depot_forgot_giving_arrives(f):
    first, second, tablet = two_depots(f)
    second.cut()
    tablet.links["second"].cut()
    back_up(first)
    for site in 2, 3, 2:
        assign(first, site)
        comes_to_hold(f, tablet, site)
    tablet.cut()
    work(tablet, 2, "offline")
    restore_among(first, second)
    for site in 3, 4, 3, 4:
        assign(first, site)
    pass_months(f, 1)
    tablet.heal()
    arrives(f, tablet, first, "offline")
    comes_to_hold(f, tablet, 4)


def restore_among(depot, peer):
    depot.kill()
    peer.heal()
    restore(depot)
    peer.sync()


def reassign_after_forgetting(f, *forgotten, repeats=0):
    """A depot gives the tablet these sites in turn, is restored, and gives it site 3 before it hears of them again."""
    first, second, tablet = two_depots(f)
    first.rows(f"SELECT siding.set_scopes('tablet', ARRAY['1']) FROM generate_series(1, {repeats})")
    witness = f.add("witness", [first])
    f.settle()
    witness.cut()
    back_up(first)
    for site in forgotten:
        assign(first, site)
    comes_to_hold(f, tablet, forgotten[-1])
    for _ in range(3):
        time.sleep(0.5)  # No query shows that a depot has noted the hand-over.
        f.sync(second, tablet)
    tablet.cut()
    second.cut()
    work(tablet, forgotten[-1], "offline")
    restore_among(first, witness)
    time.sleep(len(forgotten))  # Changes are ordered to the second.
    assign(first, 3)
    second.heal()
    f.sync(second)
    return first, tablet


@case("stuck", "SYNC-910")
def an_old_hand_over_does_not_count_for_a_restored_depots_change(f):
    """The repeats take the numbers ahead of the clock, so the two changes have the same. The later wins in half of the runs."""
    first, tablet = reassign_after_forgetting(f, 2, repeats=500)
    pass_months(f, 1)
    tablet.heal()
    arrives(f, tablet, first, "offline")


@case("wrong", "SYNC-911")
def a_restored_depots_change_of_scopes_beats_those_that_it_forgot(f):
    first, _ = reassign_after_forgetting(f, 4, 2)
    scopes = answer(first, "SELECT scopes FROM siding.nodes WHERE name = 'tablet'")
    f.expect(scopes == [("{3}",)], f"latest: the tablet has {scopes}")


@case("held")
def a_visitor_with_hundreds_of_scopes_is_served_while_those_and_their_copies_change(f):
    office = f.add("office")
    office.run([*JOBS, "INSERT INTO jobs SELECT generate_series(0, 399)"])
    depots = []
    for number in range(4):
        depots.append(regional_depot(f, f"depot-{number}", office, depots, tuple(range(100 * number, 100 * number + 100))))
    tablet = behind(f, "tablet", office, depots[3], tuple(sites := range(50, 250)))
    comes_to_hold(f, tablet, *sites)
    f.expect(("tunnel",) in tablet.rows("SELECT transport FROM siding.peers"), "set-up: no tunnel")
    for step, (copies, later) in enumerate([(2, range(51, 251)), (1, range(150, 390)), (2, range(10, 200))]):
        tablet.cut()
        tablet.rows(f"INSERT INTO jobs SELECT DISTINCT site, '{step}' FROM jobs")
        office.rows(f"SELECT siding.set_copies({copies}, '2 seconds')")
        assign(office, *later)
        tablet.heal()
        arrives(f, tablet, office, str(step), len(sites), 90)
        comes_to_hold(f, tablet, *(sites := later))
        f.agree([office, tablet], [f"SELECT * FROM jobs WHERE site BETWEEN {sites[0]} AND {sites[-1]} ORDER BY 1, 2"])
    f.expect(until(lambda: tablet.one("SELECT siding.reached_depot()"), 60), "reached_depot: false")


@case("held")
def placement_follows_the_members_through_a_large_merge_and_a_salvage(f):
    office = f.add("office")
    office.run([*JOBS, "INSERT INTO jobs SELECT 1, md5(n::text) FROM generate_series(1, 20000) n"])
    witness, _, _ = (regional_depot(f, f"depot-{site}", office, [], (site,)) for site in (1, 2, 3))
    f.settle()

    def replace(old, new):
        office.run(["SELECT count(*) FROM siding.create_invites(2000, ARRAY['1'])", f"SELECT siding.revoke('depot-{old}')"])
        regional_depot(f, f"depot-{new}", office, [], (new,)).sync()

    def comes_to_list(*sites):
        comes_to(f, "placement", witness, "SELECT depot FROM siding.placement ORDER BY 1", [(f"depot-{site}",) for site in sites])

    comes_to_list(1, 2, 3)
    witness.cut()
    replace(2, 4)
    witness.heal()
    comes_to_list(1, 3, 4)
    witness.stop()
    for path in tables(witness)[-3:]:
        flip(path, path.stat().st_size // 10)
    f.require("incomplete" in salvage(f, witness).stdout, "set-up: no row was lost")
    replace(3, 5)
    witness.start()
    comes_to_list(1, 4, 5)
