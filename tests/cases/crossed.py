#!/usr/bin/env python3
"""Crosses the features that meet in a fleet with regional depots, hurts its nodes, and checks the clients' record against docs/promises.md.

    scripts/promises crossed --seed 1 --seconds 60
    scripts/promises crossed --check FILE [--corrupt]

Two full depots run DDL, close rows, change modes and make private copies. All nodes race for a few rows, move them between scopes and update
parents that have many children. Depots die while they have the right to change the schema, and in large merges. Unlike in record.py, no commit
is lost and the schema never forks, so the checker can ask for every value. The options add further faults, and each costs a part of that.
A run that fails keeps its folders, its logs and its record.
"""
import argparse
import itertools
import json
import os
import random
import subprocess
import sys
import threading
import time
import traceback
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path

import crossed_load as load
import crossed_policies as policies
import psycopg
import record
import rig
from crossed_check import Checker
from crossed_spoilers import SPOILERS
from record import REGIONS, Client, clock
from rig import fleet

FAULTS = {"kill": 4, "restart": 1, "pause": 3, "cut": 2, "cut_link": 3, "one_way": 1, "slow": 1, "die_with_the_right": 3, "die_in_a_merge": 2}
FURTHER_FAULTS = {"restores": {"restore": 8, "lose_head_office": 1}, "forks": {"fork": 6}, "roaming": {"new_scopes": 6, "skew": 3}}
# name, role, peers, scopes
FLEET = [
    ("depot2", "full", ["depot1"], None),
    ("east", "regional", ["depot1", "depot2"], (1, 2)),
    ("west", "regional", ["depot2", "east"], (2, 3)),
    ("north", "regional", ["depot1", "east", "west"], (1, 3)),
    ("tablet1", "tablet", ["east"], (1,)),
    ("tablet2", "tablet", ["east", "west"], (2,)),
    ("tablet12", "tablet", ["depot1", "east"], (1, 2)),
    ("tablet23", "tablet", ["west"], (2, 3)),
    ("strict", "strict", ["depot2"], (3,)),
]


def receipts(node):
    return set(node.one(record.RECEIPTS).split())


class Run(record.Faults):
    each, log = record.Load.each, record.Run.log

    def __init__(self, opts, nodes, file):
        self.opts, self.fleet, self.file, self.nodes = opts, nodes, file, {}
        self.numbers, self.is_over, self.cuts, self.links = itertools.count(1), threading.Event(), defaultdict(list), {}
        self.log_lock, self.link_lock, self.restoring = threading.Lock(), threading.Lock(), threading.Lock()
        rng, self.faults_at_once = random.Random(opts.seed), 1 + opts.seed % 2
        self.faults, self.writes, self.ddl = ({kind: weight * rng.choice([0.2, 1, 1, 3]) for kind, weight in kinds.items()} for kinds in (FAULTS, load.WRITES, load.DDL))
        for option, faults in FURTHER_FAULTS.items():
            if getattr(opts, option, False):
                self.faults |= faults

    def add(self, name, role, peers, scopes):
        return self.prepare(name, role, peers, scopes).start()

    def prepare(self, name, role, peers, scopes):
        flags = ["--collect-every-ms", 200 if self.opts.seed % 3 else 5000, "--log", "info,siding_sync=debug"] + ["--strict"] * (role == "strict")
        node = self.fleet.add(name, [self.nodes[peer] for peer in peers], scopes, flags, start=False)
        node.role, node.has_changing_scopes = role, name == "roamer"
        node.__dict__.update(life=0, skew=0, receipts=set(), committing=set(), may_commit=True, is_hurt=False, is_strict=role == "strict")
        node.dir.mkdir()
        if role == "regional":
            node.sync_port = fleet.free_port()
        if peers:
            node.invite = self.invite_for(role, scopes)
        self.nodes[name] = node
        self.links.update({link: (name, peer) for peer, link in node.links.items()})
        self.log({"e": "node", "node": name, "role": role, "scopes": scopes})
        return node

    def invite_for(self, role, scopes):
        terms = f"ARRAY{[str(scope) for scope in scopes]}, may_invite => {role == 'regional'}, " if scopes else ""
        return self.nodes["depot1"].one(f"SELECT siding.create_invite({terms}valid_for => '1 year')")

    def look_further(self, sql, is_final):
        """More of what a snapshot shows, for its record."""
        return policies.look(sql)

    def set_up(self):
        depot = self.add("depot1", "full", [], None)
        depot.run(load.SCHEMA + policies.SCHEMA)
        with Client(depot) as sql, load.Transaction(self, sql, random.Random(0), "fill").recorded() as t:
            load.fill(t)
        for member in FLEET:
            self.add(*member)
        if self.opts.roaming:
            self.add("roamer", "tablet", ["depot1", "west"], (2,))
        self.fleet.settle()

    def die_with_the_right(self, depot, rng):
        """The depot is killed, paused or cut off between its DDL and the commit."""
        with Client(depot) as sql, load.Transaction(self, sql, rng, "take_turn").recorded() as t:
            load.take_turn(t)
            rng.choice([self.kill, self.kill, self.pause, self.cut])(depot, rng)

    def die_in_a_merge(self, depot, rng):
        """A neighbour commits many children of a hot parent, and the depot is killed at about the time when they arrive."""
        neighbour = rng.choice([node for node in self.nodes.values() if not node.is_strict and (depot in node.peers or node in depot.peers)])
        with Client(neighbour) as sql:
            load.request(self, {load.bulk: 1}, sql, rng)
        self.away(rng.uniform(0.1, 1.5))
        self.kill(depot, rng)

    def lose_head_office(self, depot, rng):
        """One full depot is dead and the other cut off."""
        other = next(node for node in self.nodes.values() if not node.scopes and node is not depot)
        with self.severed(self.links_of(other)):
            self.down(depot)
            self.away(rng.choice([8, 15]))
            self.up(depot)

    def restore(self, node, rng):
        """The node goes back to a backup, once another full depot has every transaction that it shows."""
        backup = self.fleet.dir / f"backup-{next(self.numbers)}"
        backup.mkdir()
        copy = {"path": str(backup), "is_backup": True, "t": clock()}
        if subprocess.run([self.opts.bin, "backup", "--data", node.dir, backup / "backup"], capture_output=True).returncode:
            return  # It has yet to start after the last fault.
        self.away(rng.choice([1, 3, 8]))
        keeper = self.nodes["depot2" if node.name == "depot1" else "depot1"]
        with self.restoring:
            node.may_commit = False
            try:
                if rig.until(lambda: not node.committing, 8) and (shown := receipts(node)) and rig.until(lambda: shown <= receipts(keeper), 8, 0.5):
                    self.down(node)
                    self.lose_folder(node, clock(), copy)
                    self.up(node)
                    rig.until(node.usable, 30)
            finally:
                node.may_commit = True

    def fork(self, depot, rng):
        """A depot that is cut off takes the schema, so that both may change rules and move closed rows."""
        with self.severed(self.links_of(depot)):
            depot.rows("SELECT siding.take_schema()")
            self.away(rng.choice([2, 6]))

    def skew(self, node, rng):
        self.down(node)
        node.env = rig.skewed(rng.choice([3, -3, 3600, -3600]))
        self.up(node)

    def can_suffer(self, node, fault):
        if fault in ("die_with_the_right", "lose_head_office", "fork"):
            return not node.scopes
        return {"die_in_a_merge": node.sync_port, "new_scopes": node.name == "roamer"}.get(fault, True)

    def hurt(self, number):
        rng = random.Random(f"{self.opts.seed} faults {number}")
        while not self.is_over.wait(rng.uniform(0.5, 5)):
            fault = rng.choices([*self.faults], [*self.faults.values()])[0]
            with self.link_lock:
                fit = [node for node in self.nodes.values() if not node.is_hurt and self.can_suffer(node, fault)]
                fit += [node for node in fit if fault == "restore" and not node.scopes] * 2
                if not fit:
                    continue
                node = rng.choice(fit)
                node.is_hurt = True
            event = {"e": "fault", "fault": fault, "node": node.name, "t0": clock()}
            try:
                getattr(self, fault)(node, rng)
            except psycopg.OperationalError:
                pass  # The fault's own client has lost its node.
            except Exception:
                self.log({"e": "rig", "error": traceback.format_exc()})
            self.log({**event, "t1": clock()})
            node.is_hurt = False

    def clients(self):
        clients = []
        for node in self.nodes.values():
            clients += [(node, "writer", partial(load.request, self, self.writes), 0.1), (node, "reader", partial(load.snapshot, self), 0.3)]
            clients.append((node, "adder", partial(load.request, self, policies.WRITES), 0.3))
            if not node.scopes:
                clients.append((node, "ddl", partial(load.request, self, self.ddl), 1))
        return clients

    def load(self, seconds):
        threads = [threading.Thread(target=self.each, args=args, name=f"{args[0].name} {args[1]}", daemon=True) for args in self.clients()]
        threads += [threading.Thread(target=self.hurt, args=(number,), daemon=True) for number in range(self.faults_at_once)]
        for thread in threads:
            thread.start()
        time.sleep(seconds)
        self.is_over.set()
        if not rig.until(lambda: not any(thread.is_alive() for thread in threads), 120):
            self.log({"e": "hung", "clients": [thread.name for thread in threads if thread.is_alive()]})

    def disagreements(self):
        answers = defaultdict(dict)
        if roamer := self.nodes.get("roamer"):
            given = rig.answer(self.nodes["depot1"], "SELECT unnest(scopes) FROM siding.nodes WHERE name = 'roamer' ORDER BY 1")
            roamer.scopes = roamer.scopes if isinstance(given, str) else tuple(int(scope) for scope, in given)
        for node in self.nodes.values():
            for query in [*map(load.scan, load.TABLES), load.LOST, load.CONFLICTS, "SELECT siding.fingerprint()"]:
                answers[f"nodes with {node.scopes}: {query}"][node.name] = rig.answer(node, query)
            for query in [load.TURN, "TABLE siding.rules", "SELECT count(*) FROM global_receipts", *(f"SELECT siding.fingerprint('{s}')" for s in node.scopes or REGIONS)]:
                answers[query][node.name] = rig.answer(node, query)
            for scope in node.scopes or REGIONS:
                query = f"{load.LOST} WHERE row_id IN (SELECT _row_id FROM roving WHERE region = {scope}) ORDER BY 1, 2, 3"
                answers[query][node.name] = rig.answer(node, query)
        odd = [query for query, found in answers.items() if len(set(map(str, found.values()))) > 1 or any(isinstance(it, str) for it in found.values())]
        odd += rig.answer(self.nodes["depot1"], "SELECT * FROM siding.rules WHERE rule IN ('awaits', 'closed_rows')")
        return odd and [odd, {node.name: rig.errors(node) for node in self.nodes.values()}]

    def depots_without_ddl(self):
        refused = []
        for name in "depot1", "depot2":
            self.nodes["depot2"].sync(10)  # Otherwise it would try the turn that the other has just taken.
            with Client(self.nodes[name]) as sql, load.Transaction(self, sql, random.Random(0), "take_turn").recorded() as t:
                load.take_turn(t)
            if t.event["outcome"] != "yes":
                refused.append((name, t.event["error"]))
        return refused

    def wait_for(self, stage, promises, find_odd):
        """It goes on long after the 60 s, to tell slow from stuck."""
        began = clock()
        while True:
            after, odd = clock() - began, find_odd()
            self.log({"e": "compared", "stage": stage, "t0": began + after, "t1": clock(), "odd": str(odd)[:1500]})
            if not odd or after > 120:
                self.log({"e": "agreed", "stage": stage, "promises": promises, "after": after, "odd": odd, "load": os.getloadavg()[0]})
                return
            time.sleep(1)

    def finish(self):
        self.wait_for("agreed after the load", "B11 D20 D58", self.disagreements)
        self.wait_for("DDL worked on both depots", "D27", self.depots_without_ddl)
        for node in self.nodes.values():
            self.down(node)
            self.up(node)
        for node in self.nodes.values():
            node.ready()
        self.add("new_depot", "full", ["depot2"], None)
        self.add("new_tablet", "tablet", ["west"], (2, 3))
        self.wait_for("agreed after a crash of all, with two new nodes", "B11 D20", self.disagreements)
        self.take_last_snapshots()

    def take_last_snapshots(self):
        for node in self.nodes.values():
            with Client(node) as sql:
                load.snapshot(self, sql, random.Random(0), is_final=True)
            self.log({"e": "self_check", "node": node.name, "found": rig.answer(node, "SELECT * FROM siding.check()")[:300]})
            if "panicked" in (log := Path(f"{node.dir}.log").read_text(errors="replace")):
                self.log({"e": "exited", "node": node.name, "status": log[log.find("panicked"):][:400]})


def judge(path, checker_type):
    checker = checker_type(map(json.loads, Path(path).read_text().splitlines()))
    print("faults:", dict(Counter(fault["fault"] for fault in checker.of["fault"])))
    print("figures:", {name: n for name, n in sorted(checker.figures.items()) if n})
    counts = Counter()
    for promises, what in checker.problems.values():
        counts[promises] += 1
        if counts[promises] <= 4:
            print(f"FAILED {promises}: {what}")
    if counts:
        print("violations:", dict(counts))
    return record.broken(checker.problems.values())


def unnoticed(path, checker_type, spoilers):
    """The ways of spoiling this record that the checker does not notice."""
    lines = Path(path).read_text().splitlines()
    known, missed = set(checker_type(map(json.loads, lines)).problems.values()), []
    for spoil, promise in spoilers.items():
        spoil(events := [*map(json.loads, lines)])
        if promise not in record.broken(set(checker_type(events).problems.values()) - known):
            missed.append(f"(not noticed: {spoil.__name__})")
    return missed


def run_and_judge(opts, run_type, checker_type):
    opts.bin, opts.scale, opts.size, opts.tablet_cache_mb = str(Path(opts.bin).resolve()), 0, 0, "128"
    rig.use_ports(*map(int, opts.ports.split("-")))
    with rig.Rig(opts, fleet.Report()) as nodes:
        was_asked_to_keep, opts.keep = opts.keep, True  # Also if the checker breaks down.
        with open(nodes.dir / "record.jsonl", "w") as file:
            run = run_type(opts, nodes, file)
            try:
                run.set_up()
                run.load(opts.seconds)
                run.finish()
            except Exception:
                run.log({"e": "rig", "error": traceback.format_exc()})
            run.is_over.set()
        failed = judge(file.name, checker_type)
        opts.keep = was_asked_to_keep or bool(failed)
    return failed


def common_options(description):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", default="target/release/siding")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60, help="of load and faults")
    parser.add_argument("--ports", default="16384-31999")
    parser.add_argument("--dir", help="where the scratch folders go")
    parser.add_argument("--keep", action="store_true", help="keep the folders and the record")
    parser.add_argument("--check", metavar="FILE", help="judge this record, and run nothing")
    parser.add_argument("--corrupt", action="store_true", help="with --check, show that the checker notices a spoilt record")
    return parser


def verdict(opts, run_type, checker_type, spoilers):
    failed = judge(opts.check, checker_type) if opts.check else run_and_judge(opts, run_type, checker_type)
    if opts.check and opts.corrupt:
        failed += unnoticed(opts.check, checker_type, spoilers)
    print(f"FAIL {' '.join(failed)}" if failed else "PASS")
    return bool(failed)


def main():
    parser = common_options(__doc__)
    parser.add_argument("--restores", action="store_true", help="also restore nodes, and take the head office away")
    parser.add_argument("--forks", action="store_true", help="also fork the schema")
    parser.add_argument("--roaming", action="store_true", help="also change a tablet's scopes, and set clocks wrong")
    return verdict(parser.parse_args(), Run, Checker, SPOILERS)


if __name__ == "__main__":
    sys.exit(main())
