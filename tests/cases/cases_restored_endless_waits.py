"""Nodes that have caught up, and must answer."""
import os
import subprocess
import threading
import time
from contextlib import contextmanager

import psycopg

from rig import Profile, answer, case, errors, expected_failure, until
from steps_photos import SCOPE, TABLE, files, take
from steps_sync import DEFECTS, back_up, listening, restore

NOTES = ["CREATE TABLE notes (region int NOT NULL, body text)", "SELECT siding.set_scope_column('notes', 'region')"]


def status(f, node):
    return subprocess.run(f.command("status", "--data", node.dir), capture_output=True, text=True).stdout


def takes_a_login(f, node, seconds, what):
    is_usable = until(node.usable, seconds, 0.2)
    if not is_usable:
        f.expect(False, f"logins: {what}, but after {seconds} s: {str(node.refusal).split('DETAIL:')[-1].strip()}")
    return is_usable


@contextmanager
def at_work(node, region):
    """Five small commits a second."""
    is_over = threading.Event()

    def work():
        while not is_over.wait(0.2):
            try:
                node.rows("INSERT INTO notes VALUES (%s, %s)", [region, os.urandom(300).hex()])
            except psycopg.Error:
                pass
    thread = threading.Thread(target=work, daemon=True)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def new_tablet_loses_its_first_depot(f, is_lost_during_the_merge):
    west = f.add("west")
    west.run([*DEFECTS, *NOTES, "CREATE INDEX ON notes (body)", "INSERT INTO defects VALUES (1, 1, 'open'), (2, 2, 'open')",
              "INSERT INTO notes SELECT 2, md5(i::text) FROM generate_series(1, 300000) i"])
    east = f.add("east", [west])
    f.settle()
    east.cut()
    west.rows("UPDATE defects SET note = 'mended'")
    east.rows("UPDATE defects SET region = 2 WHERE id = 1")
    tablet = f.add("tablet", [west, east], (2,), start=False)
    tablet.links["east"].cut()
    tablet.enrol(wait=False)
    if is_lost_during_the_merge:
        f.require(until(lambda: "to be merged" in status(f, tablet), 60, 0.01), "set-up: the copy was not seen to arrive")
    else:
        f.require(until(tablet.usable, 60), "set-up: the tablet has not joined")
    west.stop()
    f.require(until(lambda: "300,001 rows" in status(f, tablet).partition("Running")[0], 60), f"set-up: the copy is not in: {status(f, tablet)}")
    tablet.links["east"].heal()
    if not takes_a_login(f, tablet, 60, "the tablet has a whole copy and a full depot in reach"):
        tablet.stop()
        tablet.start(wait=False)
        f.note("after a restart it takes a login:", bool(until(tablet.usable, 20)))
    west.start(wait=False), east.heal(), tablet.ready()
    f.agree([tablet, east], ["SELECT * FROM defects ORDER BY id"])


@expected_failure
@case("stuck", "TRACE-1")
def new_tablet_answers_from_a_copy_whose_sender_left_during_the_merge(f):
    """The tablet's other depot has moved a row that the first has written, and the two are apart. So its batch is rightly held back."""
    new_tablet_loses_its_first_depot(f, True)


@case("held")
def new_tablet_answers_from_a_copy_whose_sender_left_after_the_merge(f):
    new_tablet_loses_its_first_depot(f, False)


def tablet_is_restored_while_it_awaits_a_scope(f, scopes):
    depot = f.add("depot")
    depot.run(NOTES)
    tablet = listening(f, "tablet", [depot], (1, 2))
    mate = f.add("mate", [depot, tablet], (1, 3))
    f.settle()
    mate.links["depot"].cut(), mate.stop(), mate.start()
    mate.rows("INSERT INTO notes VALUES (1, 'half'), (3, 'half')")
    f.require(until(lambda: tablet.one("SELECT count(*) FROM notes"), 30), "set-up: the tablet lacks its half")
    mate.stop()
    depot.rows("SELECT siding.set_scopes('tablet', %s::text[])", [scopes])
    f.require(until(lambda: tablet.one("SELECT scopes::text[] FROM siding.nodes WHERE is_local") == scopes, 30), "set-up: the tablet has not heard")
    depot.rows("INSERT INTO notes VALUES (1, 'both'), (2, 'both')")
    f.require(until(lambda: tablet.rows("SELECT FROM siding.peers WHERE held_back"), 30), f"set-up: {errors(tablet)}")
    time.sleep(3)
    back_up(f, tablet)
    with at_work(depot, 1):
        restore(f, tablet, wait=False)
        if not takes_a_login(f, tablet, 45, "the tablet is connected to a full depot"):
            tablet.skip_absent_peers()
            takes_a_login(f, tablet, 45, "it was told to go on")
    mate.heal(), mate.start(), tablet.ready()


@expected_failure
@case("stuck", "TRACE-2")
def restored_tablet_answers_while_its_new_scope_waits_for_a_mate(f):
    """It has half of an absent mate's transaction, and is to swap a scope for the one with the other half."""
    tablet_is_restored_while_it_awaits_a_scope(f, ["1", "3"])


@case("held")
def restored_tablet_answers_while_an_added_scope_waits_for_a_mate(f):
    tablet_is_restored_while_it_awaits_a_scope(f, ["1", "2", "3"])


def restored_depot_restarts_beside_a_slow_tablet(f, meets_it_early):
    office = f.add("office")
    office.run(NOTES)
    depot = f.add("depot", [office])
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    back_up(f, depot)
    tablet.cut()
    tablet.rows("INSERT INTO notes SELECT 1, md5(i::text) FROM generate_series(1, 100000) i")
    tablet.stop()
    tablet.heal(Profile(0.1, 100, 0))
    meets_it_early and tablet.start(wait=False)
    restore(f, depot, wait=False)
    if meets_it_early:
        f.require(until(lambda: "have come from tablet" in status(f, depot), 30), f"set-up: {status(f, depot)}")
        tablet.stop()
    f.require(until(depot.usable, 30), "set-up: the depot does not answer")
    tablet.start()
    f.require(until(lambda: depot.rows("SELECT FROM siding.peers WHERE name = 'tablet' AND receiving_done > 0 AND connected"), 30), "set-up: no backlog")
    f.require(depot.one("SELECT in_sync FROM siding.peers WHERE name = 'office'"), "set-up: it is not in sync with the office")
    depot.stop()
    depot.start(wait=False)
    if not takes_a_login(f, depot, 25, "the depot has answered before, and is in sync with the office"):
        depot.skip_absent_peers()
        takes_a_login(f, depot, 25, "it was told to go on")
    tablet.heal(Profile(1000, 1, 0)), depot.ready()
    f.expect(until(lambda: answer(office, "SELECT count(*) FROM notes") == [("100000",)], 60), "delivered: the backlog has not come")


@expected_failure
@case("stuck", "TRACE-3")
def depot_that_has_answered_since_its_restore_does_not_wait_again_after_a_restart(f):
    """A tablet with a backlog on a slow link has left during the restored depot's first wait, and is back."""
    restored_depot_restarts_beside_a_slow_tablet(f, True)


@case("held")
def nor_does_a_restored_depot_that_met_the_slow_tablet_only_after_its_first_wait(f):
    restored_depot_restarts_beside_a_slow_tablet(f, False)


def depot_is_restored_beside_a_hung_tablet(f, busy_region):
    office = f.add("office")
    office.run([*NOTES, TABLE, SCOPE])
    depot = f.add("depot", [office])
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    back_up(f, depot)
    depot.stop()
    take(tablet, [1])
    tablet.stop()
    # A pipe with no writer stands for a file whose read hangs.
    photo, = files(tablet)
    photo.unlink(), os.mkfifo(photo)
    tablet.start()
    with at_work(office, busy_region):
        depot.start(wait=False)
        restore(f, depot, wait=False)
        f.require(until(lambda: "from tablet" in status(f, depot), 30), f"set-up: {status(f, depot)}")
        if not takes_a_login(f, depot, 60, "the depot is in sync with the office, and the tablet sends nothing"):
            depot.skip_absent_peers()
            takes_a_login(f, depot, 5, "it was told to go on")
    f.note("once the writes have stopped, it takes a login:", bool(until(depot.usable, 40)))
    tablet.kill()
    depot.ready()


@expected_failure
@case("stuck", "TRACE-4")
def restored_depot_gives_up_on_a_stuck_tablet_although_it_sends_it_rows(f):
    """The depot waits 30 s for a peer that sends nothing. What it passes on to that peer must not count as progress."""
    depot_is_restored_beside_a_hung_tablet(f, 1)


@case("held")
def restored_depot_gives_up_on_a_stuck_tablet_that_it_sends_nothing(f):
    depot_is_restored_beside_a_hung_tablet(f, 2)
