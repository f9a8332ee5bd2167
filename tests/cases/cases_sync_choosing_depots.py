"""Tablets that can reach several depots."""
import signal
import time

import steps_region
from rig import Profile, answer, case, connect, now, until
from steps_crews import JOBS, fill
from steps_region import head_office, regional, tablet_of
from steps_sync import comes_to, founder, regional_depot


def scope_for_a_depot_with_a_visitor(f, delay):
    office = head_office(f, *steps_region.JOBS, "INSERT INTO jobs SELECT i, 1, md5(i::text) FROM generate_series(1, 300000) i")
    depot = regional(f, "depot", office, (2,), advertises=False)
    visitor = tablet_of(f, "visitor", office, [depot], (1,))
    f.settle()
    depot.heal(Profile(200, 20, 0))
    visitor.heal(Profile(5, 200, 0.01))
    time.sleep(3)
    before = visitor.links["depot"].stats()["up_offered"]
    with connect(office.port) as conn, connect(depot.port) as watcher:
        conn.execute("SELECT siding.set_scopes('depot', ARRAY['1', '2'])")
        until(lambda: "1" in watcher.execute("SELECT scopes FROM siding.nodes WHERE name = 'depot'").fetchone()[0], 5, 0.001)
    if delay:
        office.proc.send_signal(signal.SIGSTOP)
        time.sleep(delay)
        office.proc.send_signal(signal.SIGCONT)
    began = now()
    f.require(until(lambda: answer(depot, "SELECT count(*) FROM jobs") == [("300000",)], 90, 0.3), "sync: the depot did not get the scope")
    sent = (visitor.links["depot"].stats()["up_offered"] - before) / 1e6
    f.note(f"the depot had the scope after {now() - began:.1f} s, and the visitor uploaded {sent:.2f} MB")
    f.expect(sent < 2, f"proportion: a visitor that has written nothing uploaded {sent:.1f} MB over its radio, beside an idle backbone")


@case("promise", "BRINK-7")
def depot_gets_a_new_scope_over_the_backbone_if_the_holder_is_a_second_late(f):
    """REST-15. A depot is given the region of a visiting tablet. The head office, which has it too, is held up for one second."""
    scope_for_a_depot_with_a_visitor(f, 1)


@case("held")
def depot_gets_a_new_scope_over_the_backbone_if_the_holder_is_prompt(f):
    """The same with no delay."""
    scope_for_a_depot_with_a_visitor(f, 0)


def one_depot_crawls(f, rtt_ms):
    """The backlog is 1 MB. The depot that answers first can send 50 kbit/s, and the other 10 Mbit/s."""
    office = founder(f, *JOBS, name="office")
    second = f.add("second", [office])
    tablet = f.add("tablet", [office, second], (1,))
    f.settle()
    tablet.stop()
    office.rows(fill(1, 60000))
    f.sync(second)
    tablet.links["office"].heal(Profile(0.05, 60, 0))
    tablet.links["second"].cut()
    tablet.start()
    f.require(until(lambda: answer(tablet, "SELECT 1 FROM siding.peers WHERE receiving_total > 0"), 60), "set-up: nothing comes")
    tablet.links["second"].heal(Profile(10, rtt_ms, 0))
    tablet.rows("SELECT siding.sync_now()")
    began = time.monotonic()
    comes_to(f, "identical", tablet, "SELECT count(*) FROM jobs", [("60001",)], 70)
    f.note(f"{time.monotonic() - began:.0f} s; bytes down:", {name: link.stats()["down_delivered"] for name, link in tablet.links.items()})


@case("stuck", "CREW-12")
def tablet_leaves_a_crawling_depot_for_a_fast_one_that_is_60_ms_away(f):
    one_depot_crawls(f, 60)


@case("held")
def tablet_leaves_a_crawling_depot_for_a_fast_one_next_door(f):
    one_depot_crawls(f, 1)


def flapping_depot(f, has_other_depot):
    """The backlog is 0.8 MB, or 27 s of the link. That is up for 10 s in every 17, and no other depot in reach has the scope."""
    office = founder(f, *JOBS, name="office")
    north = regional_depot(f, "north", office, [], (1,))
    south = regional_depot(f, "south", office, [], (2,))
    tablet = f.add("tablet", [office, north, *[south] * has_other_depot], (1, 2) if has_other_depot else (1,), start=False)
    del tablet.links["office"]
    tablet.enrol()
    f.settle()
    office.stop()
    link = tablet.links["north"]
    link.heal(Profile(0.25, 100, 0))
    before = link.stats()["down_delivered"]
    north.rows("INSERT INTO jobs SELECT i, 1, (SELECT string_agg(md5(i || '/' || n), '') FROM generate_series(1, 20) n) FROM generate_series(101, 2600) i")
    for _ in range(6):
        if is_here := until(lambda: answer(tablet, "SELECT count(*) FROM jobs WHERE id > 100") == [("2500",)], 10, 0.5):
            break
        link.cut()
        time.sleep(7)
        link.heal()
    f.note(crossed := link.stats()["down_delivered"] - before, "bytes have crossed")
    f.expect(is_here, f"resumes: after 100 s and {crossed} bytes, the tablet lacks a transaction of 0.8 MB; {answer(tablet, 'SELECT name, receiving_done, receiving_total FROM siding.peers')}")


@case("stuck", "CREW-13")
def download_goes_on_through_its_depots_outages_while_another_regions_depot_answers(f):
    flapping_depot(f, True)


@case("held")
def download_goes_on_through_its_only_depots_outages(f):
    flapping_depot(f, False)
