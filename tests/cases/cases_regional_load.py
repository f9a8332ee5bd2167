"""Placement while crews write, and depots die, stall and come back."""
import random
import signal
import threading
import time

import psycopg
from cases_regional_placement import is_settled, placement
from fleet import free_port
from rig import by_hand, case, connect, errors, now, until
from steps_sync import back_up, founder, restore

SCHEMA = ["CREATE TABLE work (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), region int NOT NULL, crew text, n int, jpeg bytea)",
          "SELECT siding.set_scope_column('work', 'region')", "SELECT siding.set_attachment('work', 'jpeg')"]
ROWS = 5
# The tablet "wide" writes regions 1 and 4 together.
TORN = f"""SELECT crew, n FROM work GROUP BY 1, 2 HAVING count(*) <> {ROWS}
           * CASE WHEN crew = 'wide' THEN (SELECT count(DISTINCT region) FROM work WHERE region IN (1, 4)) ELSE 1 END"""


def advertised_depots(f, office, regions):
    """Each is given only the head office, and finds the others by their addresses."""
    depots = []
    for region in regions:
        port = free_port()
        depot = f.add(f"depot-{region}", [office], (region,), ["--advertise", f"127.0.0.1:{port}"], start=False)
        depot.sync_port, depot.invite = port, office.one(f"SELECT siding.create_invite(ARRAY['{region}'], may_invite => true)")
        depots.append(depot.start(wait=False))
    return [depot.ready() for depot in depots]


class Crew(threading.Thread):
    """Commits ROWS rows in each of its regions, now and then with a photograph, and looks for halves of transactions."""

    def __init__(self, tablet, done):
        super().__init__()
        self.tablet, self.done, self.commits, self.torn, self.error = tablet, done, 0, [], None

    def run(self):
        try:
            with connect(self.tablet.port) as conn:
                while not self.done.wait(0.2):
                    with conn.transaction():
                        for region in self.tablet.scopes:
                            jpeg = random.randbytes(5000) if self.commits % 5 == 0 else None
                            conn.execute(f"INSERT INTO work (region, crew, n, jpeg) SELECT %s, %s, %s, CASE WHEN i = 1 THEN %b::bytea END FROM generate_series(1, {ROWS}) i",
                                         [region, self.tablet.name, self.commits, jpeg])
                    self.commits += 1
                    self.torn += conn.execute(TORN).fetchall()
        except psycopg.Error as error:
            self.error = error


@by_hand("it runs 14 nodes for a minute")
@case("loss")
def no_work_is_lost_or_torn_while_depots_fail_under_load(f):
    regions, dice = range(1, 7), random.Random(f.opts.seed)
    office = founder(f, *SCHEMA, name="office")
    depots = advertised_depots(f, office, regions)
    office.rows("SELECT siding.set_copies(2, '3 seconds')")
    # Half of the tablets call another region's depot.
    tablets = [f.add(f"tablet-{region}", [office, depots[region - 1 - region % 2]], (region,)) for region in regions]
    tablets.append(f.add("wide", [office, depots[3]], (1, 4)))
    f.require(until(lambda: all(it.one("SELECT count(*) FROM siding.placement WHERE state = 'complete'") >= 12 for it in depots), 90), "set-up: not placed")
    f.settle()
    for depot in depots:
        back_up(f, depot)
    for tablet in tablets:
        tablet.stop()
        del tablet.links["office"]
        tablet.start()
    office.kill()

    done = threading.Event()
    crews = [Crew(tablet, done) for tablet in tablets]
    for crew in crews:
        crew.start()
    try:
        for fault in "kill", "stall", "restore", "flap", "kill":
            victim = dice.choice(depots)
            f.note(fault, victim.name)
            if fault == "restore":
                restore(f, victim)
            elif fault == "kill":
                victim.kill()
                time.sleep(dice.uniform(4, 10))
                victim.start()
            else:
                for _ in range(1 if fault == "stall" else 3):
                    victim.proc.send_signal(signal.SIGSTOP)
                    time.sleep(dice.uniform(6, 10) if fault == "stall" else dice.uniform(1, 5))
                    victim.proc.send_signal(signal.SIGCONT)
                    time.sleep(1)
            time.sleep(dice.uniform(0, 4))
            f.expect(not (torn := [it.rows(TORN) for it in depots if it.rows(TORN)]), f"whole: on depots {torn}")
        dead = depots.pop(dice.randrange(len(depots)))
        dead.kill()
        died = now()
    finally:
        done.set()
        for crew in crews:
            crew.join()
    f.expect(not any(it.torn or it.error for it in crews), f"whole: {[(it.torn[:2], it.error) for it in crews]}")
    f.require(until(lambda: all(it.one("SELECT siding.reached_depot()") for it in tablets), 120), f"delivered: {[errors(it) for it in tablets]}")

    def is_on_two_depots(crew, region):
        whole = f"SELECT count(*) = {ROWS * crew.commits} AND count(jpeg) = {(crew.commits + 4) // 5} FROM work WHERE crew = '{crew.tablet.name}' AND region = {region}"
        return sum(bool(it.one(whole)) and it.one("SELECT bool_and(is_local) FROM siding.attachments") for it in depots) >= 2
    f.expect(until(lambda: all(is_on_two_depots(crew, it) for crew in crews for it in crew.tablet.scopes), 120), f"copies: {placement(depots[0])}")
    f.note(f"{sum(it.commits for it in crews)} commits were each on two live depots {now() - died:.0f} s after the last death")
    f.expect(not any(it.rows("SELECT * FROM siding.conflicts") for it in depots), "listed: a conflict")


@by_hand("it measures, with up to 40 depots")
@case("held")
def a_tablets_return_costs_the_backbone_the_same_however_many_depots_there_are(f):
    office = founder(f, *SCHEMA, name="office")
    office.rows("SELECT siding.set_copies(2, '1 hour')")
    depots, costs = [], []
    for count in 10, 20, 40:
        depots += advertised_depots(f, office, range(len(depots) + 1, count + 1))
        f.require(until(lambda: all(is_settled(it, range(1, count + 1), 2) for it in depots), 180), f"placed: {placement(depots[0])}")
        if count == 10:
            tablet = f.add("tablet", [depots[0]], (1,))
        office.stop()
        tablet.stop()
        time.sleep(25)  # Resting links are visited once after the last change.

        def sent():
            return sum(it.one("SELECT sum(bytes_sent) FROM siding.peers WHERE name LIKE 'depot%'") for it in depots)
        before = sent()
        time.sleep(5)
        idle, before = sent() - before, sent()
        tablet.start().rows("INSERT INTO work (region) VALUES (1)")
        f.require(until(lambda: tablet.one("SELECT siding.reached_depot()"), 60), f"delivered: {errors(tablet)}")
        time.sleep(5)
        costs.append(sent() - before)
        f.note(f"{count} depots: {costs[-1]} bytes between them, against {idle} when idle")
        office.start()
    f.expect(costs[-1] < 100_000, f"flat: {costs}")
