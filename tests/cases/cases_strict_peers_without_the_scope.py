"""Strict writes whose peer has lost their scope."""
import time

from rig import answer, case, until
from steps_backlogs import BACKLOG, CRAWLING, FILLER
from steps_crews import JOBS, REGIONS, fill
from steps_sync import comes_to, founder, listening, regional_depot

TWO_SCOPES = "BEGIN; INSERT INTO jobs VALUES (10, 1); INSERT INTO notices VALUES (1); COMMIT"


def strict_behind(f, office, peer):
    """A strict tablet of scope 1, whose only --peer is that one."""
    strict = f.add("strict", [office, peer], (1,), ["--strict"], start=False)
    del strict.links[office.name]
    strict.enrol()
    f.settle()
    return strict


def writes_without_a_holder(f, strict, *others):
    """Its only peer has lost scope 1, and knows. A write there must be refused, or else outlive the tablet."""
    insert, update = "INSERT INTO jobs VALUES (50, 1, 'crack')", "UPDATE jobs SET note = 'crack' WHERE id = 1"
    states = [strict.state(sql) for sql in (insert, update, update)]
    strict.kill()
    time.sleep(2)
    copies = {node.name: [answer(node, sql) for sql in ("SELECT id FROM jobs WHERE note = 'crack'", "TABLE siding.in_doubt", "TABLE siding.interrupted_commits")] for node in others}
    is_kept = any(any(found) for found in copies.values())
    f.expect(states[0] == "58000" or is_kept, f"refused: the insert got {states[0]}, and no other node has its row or a copy: {copies}")
    f.expect(states[2] is not None or is_kept, f"durable: the update got {states[1]}, then success, and no other node has it")


def depot_loses_the_scope(f, has_backlog):
    office = founder(f, *JOBS, FILLER, name="office")
    north = regional_depot(f, "north", office, [], (1, 2))
    strict = strict_behind(f, office, north)
    strict.heal(CRAWLING)
    if has_backlog:
        office.rows(BACKLOG)
        f.sync(north)
    f.require(not (state := strict.state("INSERT INTO jobs VALUES (49, 1)")), f"set-up: {state}")
    office.rows("SELECT siding.set_scopes('north', ARRAY['2'])")
    comes_to(f, "set-up", north, REGIONS, [("2",)])
    time.sleep(2)
    writes_without_a_holder(f, strict, north, office)


@case("loss", "CREW-1")
def strict_write_is_refused_by_a_depot_that_has_lost_its_scope(f):
    """The tablet is downloading a backlog, so it has yet to hear."""
    depot_loses_the_scope(f, True)


@case("held")
def strict_write_is_refused_once_the_tablet_knows_that_its_depot_has_lost_its_scope(f):
    depot_loses_the_scope(f, False)


def hub_is_reassigned(f, is_held):
    office = founder(f, *JOBS, fill(2, 60000), name="office")
    hub = listening(f, "hub", [office], (1,))
    strict = strict_behind(f, office, hub)
    hub.cut()
    if is_held:
        office.rows(TWO_SCOPES)
    office.rows("SELECT siding.set_scopes('hub', ARRAY['2'])")
    hub.heal(CRAWLING)
    f.require(until(lambda: hub.state("UPDATE jobs SET note = random()::text WHERE id = 1") == "42501", 40, 0.5), "set-up: the hub has not heard")
    time.sleep(2)
    writes_without_a_holder(f, strict, hub, office)


@case("loss", "CREW-1")
def strict_write_is_refused_by_a_mate_that_is_changing_region(f):
    """The mate holds back the batch that moves it until it has its new region, so it cannot pass the news on."""
    hub_is_reassigned(f, True)


@case("held")
def strict_write_is_refused_once_the_tablet_knows_that_its_mate_is_changing_region(f):
    hub_is_reassigned(f, False)
