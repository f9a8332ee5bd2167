"""Upgrades beside an earlier release's own binary, which `scripts/releases roll VERSION` builds."""
import os

from cases_upgrades_faults import cut_short, expect_whole, fill_up, refusal, saved_tablet
from cases_upgrades_saved import Upgraded
from rig import LAN, Profile, Skip, answer, begins_on, case, fleet, until
from steps_security import WRITER, log_in
from steps_store import small_disk
from steps_sync import DEFECTS, back_up, bulk, comes_to, founder, leave, listening, restore
from steps_upgrades import answers, build, metrics, status


def old_release():
    return os.environ["OLD_VERSION"], os.environ["OLD_BINARY"]


@begins_on("0.3.0")
@case("held")
def depots_first_and_tablets_as_they_return(f):
    """The depots are upgraded while the tablets are away. Each tablet comes back, works on, is told, is upgraded and delivers."""
    (release, old), new = old_release(), f.opts.bin
    f.opts.bin = old
    nodes = build(f)
    upgraded, head = Upgraded(f, release, nodes, {"apart": answers(nodes)}), nodes["head"]
    http = fleet.free_port()
    head.flags = [*head.flags, "--http-listen", f"127.0.0.1:{http}"]
    depots = [nodes[name] for name in ("head", "second", "regional")]
    tablets = [node for node in nodes.values() if node not in depots]

    def upgrade(node):
        node.kill() if node.name == "crashed" else node.stop()
        f.runs(node, new).start()
        upgraded.expect("apart", [node])

    for depot in depots:
        upgrade(depot)
    for depot in depots:
        depot.heal(LAN)
    f.sync(*depots)
    for number, tablet in enumerate(tablets):
        name, depot = tablet.name, tablet.peers[0]
        # It stops being strict, and forgets its old connection.
        tablet.stop()
        tablet.heal(LAN)
        tablet.start()
        version = f"SELECT version FROM siding.nodes WHERE name = '{name}'"
        # 0.1.0 has another key exchange, and never gets as far as the greeting.
        if release != "0.1.0":
            told = f"SELECT last_error FROM siding.peers WHERE name = '{name}'"
            f.expect(until(lambda: f"it runs Siding {release} and this node" in str(answer(depot, told)), 30), f"says-which: {answer(depot, told)}")
            f.expect(until(lambda: "upgrade the older node" in status(f, tablet, old), 30), f"says-which: {status(f, tablet, old)}")
            f.expect(until(lambda: head.one(version) == release, 30), f"version: the head office has {head.one(version)} for {name}")
            if depot is head:
                f.expect(f"Upgrade {name}." in status(f, head, new), f"says-which: {status(f, head, new)}")
                f.expect(f'siding_peer_needs_upgrade{{peer="{name}"}} 1' in metrics(http), f"says-which: no metric names {name}")
        tablet.rows(f"CALL note({100 + number}, 'while refused')")
        f.expect(not tablet.one("SELECT siding.reached_depot()"), f"truthful: {name} has delivered to another release")
        tablet.cut()
        upgraded.record["apart"].update(answers({name: tablet}))
        upgrade(tablet)
        tablet.heal(LAN)
        f.sync(tablet)
        f.expect(until(lambda: head.one(version) not in (release, None), 30), f"version: the head office still has {release} for {name}")
    f.sync()
    for tablet in tablets:
        f.expect(until(lambda: tablet.one("SELECT siding.reached_depot()"), 60), f"delivers: {tablet.name}")
    f.expect(head.one("SELECT count(*) FROM notes WHERE body = 'while refused'") == len(tablets), "delivers: a note is missing")
    f.expect("Upgrade" not in status(f, head, new), f"says-which: a warning stays: {status(f, head, new)}")
    upgraded.goes_on()


@begins_on("0.3.0")
@case("held")
def old_release_opens_what_was_not_upgraded(f):
    """After an upgrade that had no room, or was killed before it took effect, the earlier release has all that it had."""
    release, old = old_release()
    saved, tablet = saved_tablet(f, release)
    number = (tablet.dir / "FORMAT").read_text()

    def old_release_works_on():
        f.runs(tablet, old).start().rows("CREATE USER afterwards")
        tablet.stop()
        f.runs(tablet, f.opts.bin).start()
        f.expect(tablet.state("DROP USER afterwards") is None, "whole: what the old release did after the attempt is lost")
        expect_whole(saved, tablet)

    for _ in cut_short(saved, tablet, "kill"):
        if (tablet.dir / "FORMAT").read_text() == number:
            old_release_works_on()
    with small_disk(f, tablet, 64) as disk:
        fill_up(disk, 4)
        f.expect("needs" in refusal(tablet), "refuses: it does not say what it needs")
        f.runs(tablet, old).start().stop()
        (disk / "filler").unlink()
        old_release_works_on()


def begin_with_old_release(f):
    """Nodes run the earlier release. Gives a function that upgrades some of them."""
    new, f.opts.bin = f.opts.bin, old_release()[1]

    def upgrade(*nodes):
        for node in nodes:
            node.kill()
            f.runs(node, new).start(wait=False)
        for node in nodes:
            node.ready()
    return upgrade


@begins_on("0.2.0")
@case("held")
def work_handed_to_a_mate_is_not_taken_for_delivered(f):
    """A tablet has lost a scope, and only its mate has its last write there. It is upgraded, and meets the depot first."""
    if old_release()[0] != "0.2.0":
        raise Skip("later releases keep a scope until a depot has their work there")
    upgrade = begin_with_old_release(f)
    depot = founder(f, *DEFECTS)
    mate = listening(f, "mate", [depot], (1,))
    tablet = f.add("tablet", [depot, mate], (1, 2))
    f.settle()
    to_depot = tablet.links.pop("depot")
    leave(tablet, mate)
    tablet.rows("INSERT INTO defects VALUES (1, 1, 'handed over')")
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    f.sync(mate)
    leave(mate, depot)
    tablet.heal()
    comes_to(f, "set-up", tablet, "SELECT note FROM defects", [], 30)
    tablet.cut()
    f.require(not f.report.failed and not tablet.one("SELECT siding.reached_depot()"), "set-up: the scope was not handed to a mate")
    tablet.links["depot"] = to_depot
    upgrade(depot, tablet, mate)
    comes_to(f, "syncs", tablet, "SELECT in_sync FROM siding.peers WHERE name = 'depot'", [("t",)])
    f.expect(not until(lambda: tablet.one("SELECT siding.reached_depot()"), 3), "truthful: the depot lacks the row")
    mate.heal()
    comes_to(f, "delivers", depot, "SELECT note FROM defects", [("handed over",)])
    comes_to(f, "truthful", tablet, "SELECT siding.reached_depot()", [("t",)])


@begins_on("0.3.0")
@case("held")
def node_that_was_once_mended_keeps_its_logins(f):
    """The earlier release has replaced a tablet's damaged database."""
    upgrade = begin_with_old_release(f)
    depot, tablet = f.pair(*DEFECTS)
    tablet.run(WRITER)
    tablet.stop()
    (tablet.dir / "rows" / "CURRENT").unlink()
    tablet.start()
    f.require(any(tablet.dir.glob("salvaged-*")), "set-up: it was not mended")
    upgrade(depot, tablet)
    log_in(tablet, "app", "app").close()


@begins_on("0.3.0")
@case("held")
def held_and_unfinished_transfers_begin_again(f):
    """A restored depot holds half of a transaction back, and a newcomer has part of its first copy, when all are upgraded."""
    upgrade = begin_with_old_release(f)
    depot = founder(f, *DEFECTS, bulk(3, 100_000))
    one, two = (f.add(name, [depot], (scope,)) for name, scope in [("one", 1), ("two", 2)])
    f.settle()
    back_up(f, depot)
    depot.rows("INSERT INTO defects VALUES (1, 1, 'half'), (2, 2, 'half')")
    f.settle()
    two.cut()
    restore(f, depot)
    one.rows("UPDATE defects SET note = 'rests on it'")
    comes_to(f, "set-up", depot, "SELECT name FROM siding.peers WHERE held_back", [("one",)])
    newcomer = f.add("newcomer", [depot], (3,), start=False)
    newcomer.heal(Profile(0.5, 20, 0))
    newcomer.enrol(wait=False)
    f.require(until(lambda: newcomer.links["depot"].stats()["down_delivered"] > 300_000, 60), "set-up: no copy is coming")
    newcomer.cut()
    upgrade(depot, one, two)
    f.expect(not answer(depot, "SELECT note FROM defects WHERE id < 3"), "torn: half of a transaction shows")
    f.expect(not one.one("SELECT siding.reached_depot()"), "truthful: a held update counts as delivered")
    newcomer.heal(LAN)
    two.heal()
    upgrade(newcomer)
    f.sync()
    comes_to(f, "delivers", depot, "SELECT note FROM defects WHERE id < 3 ORDER BY id", [("rests on it",), ("half",)])
    comes_to(f, "joins", newcomer, "SELECT count(*) FROM defects", [("100000",)])
