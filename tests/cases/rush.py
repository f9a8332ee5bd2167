#!/usr/bin/env python3
"""Has a crew return with large backlogs while nodes lose power, and checks the clients' record against docs/promises.md.

    scripts/promises rush --seed 1 --seconds 60 [--lose depots|tablets] [--upgrade-from BINARY]
    scripts/promises rush --check FILE [--corrupt]

It has the clients and the checks of regional.py. The crew shares a hotspot and is far from its depot, so it pools its links, and the depot
relays its batches to the other depots. Another tablet delivers only one half of a transaction of two regions. Bursts of small commits run
into power cuts. With an even seed the fleet places copies. With --upgrade-from it begins on that release, and is upgraded under load.
The figures count what shows that each of these was reached.
"""
import random
import re
import signal
import sys
import threading
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import crossed
import power
import psycopg
import regional
import rig
import rush_load as load
from record import Client, clock
from regional import OFFICE
from rig import Profile
from rush_check import SPOILERS, Checker

CREW = ["crew1", "crew2", "crew3"]
QUIET = ["author", "loner", "crew3"]  # These write only sheets, and the first two share no row with anybody.
FAULTS = {"kill": 2, "pause": 1, "cut": 1, "cut_link": 1, "crew_returns": 8, "deliver_a_half": 3, "die_in_a_burst": 4}
OLD_FAULTS = {"kill": 2, "cut": 2, "cut_link": 2}
OLD_SECONDS = 12
FAR = [Profile(1, 200, 0.01, 400), Profile(5, 200, 0.01)]
LOGGED = {"pooled pieces that were late": "a carried piece is late", "large batches": "a large batch is done", "upgrades": "upgraded the folder"}


def side_by_side(jobs):
    """Starts clients that end when their nodes die."""
    def run(job):
        with suppress(psycopg.OperationalError):
            job()
    threads = [threading.Thread(target=run, args=(job,), daemon=True) for job in jobs]
    for thread in threads:
        thread.start()
    return threads


class Run(regional.Run):
    DEPOTS = {"east": (1,), "west": (1, 2), "south": (2, 3), regional.WRITING_DEPOT: (1, 3)}
    TABLETS = {name: (["east", *CREW[:place]], (1,)) for place, name in enumerate(CREW)}
    TABLETS |= {"loner": (["east"], (1,)), "author": (["east", "west"], (1, 2)), "wide23": (["south"], (2, 3))}

    def __init__(self, opts, nodes, file):
        super().__init__(opts, nodes, file)
        self.faults, self.is_advertised = FAULTS | regional.LOSSES.get(opts.lose, {}), False
        self.library, self.rng, self.is_old = power.build_library(nodes.dir), random.Random(opts.seed), bool(opts.upgrade_from)

    def count(self, what, n=1):
        self.log({"e": "count", "of": what, "n": n})

    def prepare(self, name, role, peers, scopes):
        node = super().prepare(name, role, peers, scopes)
        node.disk, node.stubs, node.sheets = power.Disk(self.library, node.dir), set(), []
        node.is_old, node.has_schema = self.is_old, name == OFFICE or not self.is_old
        if name in CREW:
            node.sync_port = rig.fleet.free_port()
            node.links["east"].heal(FAR[-1])
        if self.is_old:
            self.fleet.runs(node, self.opts.upgrade_from)
        else:
            node.env = node.disk.env
        return node

    def down(self, node, sig=signal.SIGKILL):
        super().down(node, sig)
        self.cut_power(node)

    def cut_power(self, node):
        """One death in four is only a crash, which leaves unsynced files for the next cut."""
        if not node.is_old and self.rng.random() < 0.75:
            self.count("power cuts")
            self.count("files that a power cut shortened", node.disk.cut_power(self.rng))

    def lose_folder(self, node, secured, copy):
        super().lose_folder(node, secured, copy)
        node.disk.settle()

    def set_up(self):
        office = self.add(OFFICE, "full", [], None)
        office.run(load.SCHEMA)
        self.add_depots()
        self.add_tablets()
        if self.is_old:
            self.work_on_the_old_release()
            self.upgrade(office, self.rng)
        self.create_tables(office.ready())
        office.rows(load.QUIET)
        if self.opts.seed % 2 == 0:
            self.place_copies()
        if not self.opts.upgrade_from:
            self.fleet.settle()

    def work_on_the_old_release(self):
        self.fleet.settle()
        faults, self.faults = self.faults, OLD_FAULTS
        self.load(OLD_SECONDS)
        self.is_over.clear()
        self.faults, self.is_old = faults, False

    def upgrade(self, node, rng):
        """The power fails at about the time when it is converting its folder."""
        self.down(node)
        node.disk.settle()
        node.env, node.is_old = node.disk.env, False
        self.up(self.fleet.runs(node, self.opts.bin))
        rig.until(lambda: any(node.dir.glob("*upgrade*")), 3, 0.01)
        self.away(rng.uniform(0, 0.5))
        self.down(node)
        self.count("upgrades that were cut short", any(node.dir.glob("*upgrade*")))
        self.up(node)

    def catch_up_with_the_release(self, sql, rng):
        node = sql.node
        if node.is_old:
            with self.claimed([node]) as free:
                if free:
                    self.upgrade(node, rng)
        elif not node.has_schema and sql("SELECT to_regclass('labels')")[0][0]:
            node.has_schema = bool(sql("SELECT FROM siding.rules WHERE object = 'sheets' AND value = 'quiet'") and sql("TABLE sites"))

    def has_writers(self, node):
        return super().has_writers(node) and node.name not in QUIET

    def clients(self):
        def once_upgraded(step, sql, rng):
            return sql.node.has_schema and step(sql, rng)

        clients = [] if self.is_old else [(node, name, partial(once_upgraded, step), pause * 2) for node, name, step, pause in super().clients()]
        for node in self.nodes.values():
            clients.append((node, "sheet reader", partial(load.snapshot, self), 1.5))
            if node.name in ("author", "loner"):
                clients.append((node, "sheet writer", partial(load.request, self, {load.add_two_halves: 1}), 4))
            elif super().has_writers(node):
                clients.append((node, "sheet writer", partial(load.request, self, load.WRITES), 3 if self.is_old else 8))
            if node.is_old and not self.is_old:
                clients.append((node, "upgrader", self.catch_up_with_the_release, 4 if node.role == "tablet" else 1))
        return clients

    def can_suffer(self, node, fault):
        if fault in OLD_FAULTS:
            return True
        if fault in regional.LOSSES["depots"] and node.role != "regional":
            return False
        fit = {"crew_returns": node.name == CREW[0], "deliver_a_half": node.name == "author", "die_in_a_burst": super().has_writers(node)}
        return node.has_schema and fit.get(fault, True) and super().can_suffer(node, fault)

    @contextmanager
    def claimed(self, nodes):
        """Those of them that no other fault is hurting."""
        with self.link_lock:
            free = [node for node in nodes if not node.is_hurt]
            for node in free:
                node.is_hurt = True
        try:
            yield free
        finally:
            for node in free:
                node.is_hurt = False

    def write(self, node, kinds, count, seed):
        rng = random.Random(seed)
        with Client(node) as sql:
            return [load.request(self, kinds, sql, rng) for _ in range(count)]

    def crew_returns(self, leader, rng):
        """Its tablets may have met on the way. A carrier then leaves or dies, and depots die as they publish its rows."""
        crew = [self.nodes[name] for name in CREW]
        far = [node.links["east"] for node in crew]
        hotspot = [link for node in crew for link in node.links.values() if link not in far]
        with self.severed(far + hotspot * rng.randrange(2)):
            for thread in side_by_side([partial(self.write, node, load.WRITES, rng.choice([2, 6]), rng.random()) for node in crew]):
                thread.join()
            self.away(rng.choice([0, 2]))
            profile = rng.choice(FAR)
            for link in far:
                link.profile = profile
        holders = [node for node in self.nodes.values() if 1 in (node.invited_scopes or (1,)) and not node.is_old and node.name not in ("author", "loner")]
        with self.claimed(rng.sample(holders, min(3, len(holders)))) as victims:
            threads = side_by_side([partial(self.die_in_a_publish, node, rng.choice([1, 2, 4, 7, 12])) for node in victims])
            self.away(rng.uniform(0.7, 2.5))
            rng.choice([self.kill, self.drop_out, self.pause])(leader, rng)
            for thread in threads:
                thread.join()

    def die_in_a_publish(self, node, fsyncs):
        node.disk.die_at_fsync(fsyncs)
        rig.until(lambda: node.proc.poll() is not None or self.is_over.is_set(), 8)
        node.proc.kill()
        has_died, status = node.proc.returncode is not None, node.proc.wait()
        if status != -signal.SIGKILL:
            self.log({"e": "exited", "node": node.name, "t": clock(), "status": status})
        node.disk.die_at_fsync(0)
        self.count(f"deaths of {node.role} nodes at a table's fsync", has_died)
        self.cut_power(node)
        self.up(node)

    def die_in_a_burst(self, node, rng):
        """Several clients commit as fast as they can, beside one large transaction."""
        jobs = [partial(self.write, node, {load.leave_a_stub: 1}, 60, rng.random()) for _ in range(6)]
        jobs += [partial(self.write, node, load.WRITES, 1, rng.random())] * (node.name not in QUIET)
        threads = side_by_side(jobs)
        self.away(rng.uniform(0.3, 1))
        self.count("deaths amid several commits", rig.until(lambda: len(node.committing) > 1, 2, 0.001))
        self.kill(node, rng)
        for thread in threads:
            thread.join()

    def deliver_a_half(self, author, rng):
        """The author reaches only a depot that lacks its other region, and goes away. Unrelated work follows it through that depot."""
        east, link = self.nodes["east"], author.links["east"]
        backbone = [it for it in self.links_of(east) if not set(self.links[it]) & set(self.TABLETS)]

        def is_delivered(txn):
            return rig.until(lambda: rig.answer(east, f"SELECT region FROM stubs WHERE txn = {txn}") == [("1",)], 5)

        with self.severed([author.links["west"]]):
            with self.severed(backbone):
                if not is_delivered(txn := self.write(author, {load.add_two_halves: 1}, 1, rng.random())[0]):
                    return
                self.down(author)
            with self.severed([link]):
                self.up(author)
                t0, follower = clock(), self.write(self.nodes["loner"], {load.leave_a_stub: 1}, 1, 0)[0]
                self.away(rng.choice([6, 12]))
                self.log({"e": "half", "txn": txn, "follower": follower, "t0": t0, "t1": clock()})

    def take_last_snapshots(self):
        super().take_last_snapshots()
        depots = [key for name, key in self.nodes[OFFICE].rows("SELECT name, key FROM siding.nodes") if self.nodes[name].role != "tablet"]
        for node in self.nodes.values():
            with Client(node) as sql:
                load.snapshot(self, sql, None, is_final=True)
            log = Path(f"{node.dir}.log").read_text(errors="replace")
            for what, words in LOGGED.items():
                self.count(what, log.count(words))
            for peer in re.findall(r"a large batch is ready peer=(\w+).* is_relayed=true", log) if node.role != "tablet" else ():
                self.count(f"relays that a depot had from a {'depot' if any(key.startswith(peer) for key in depots) else 'tablet'}")


def main():
    parser = crossed.common_options(__doc__)
    parser.add_argument("--lose", choices=regional.LOSSES, help="as for regional.py")
    parser.add_argument("--upgrade-from", metavar="BINARY", type=lambda path: Path(path).resolve(), help="an earlier release's program")
    parser.set_defaults(roaming=False)
    return crossed.verdict(parser.parse_args(), Run, Checker, SPOILERS)


if __name__ == "__main__":
    sys.exit(main())
