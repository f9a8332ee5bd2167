#!/usr/bin/env python3
"""Lets months pass over a fleet whose rows age, hurts its nodes, and checks the clients' record against docs/promises.md.

    scripts/promises seasons --seed 1 --seconds 60 [--upgrade]
    scripts/promises seasons --check FILE [--corrupt]

All nodes read one clock, which moves on by about a week every few seconds. Clients write rows of every age, close and reopen work, and commit batches
that make segments. The head office recalls aged rows, undoes, retires, and changes what an application's login may read. Every death is a power cut
or a crash, and a node is restored only once another depot has its work, so the checker can ask for every value.

With an odd seed the receipts go to every node, and visits change region. With the second bit of the seed, the regional depot drops periods too.
With --upgrade the fleet begins on 0.6.0, which has no ageing, so its first rule meets large tables, and one tablet stays behind until it is too old.
"""
import random
import shutil
import signal
import subprocess
import sys
import threading
import traceback
from contextlib import suppress
from functools import partial
from pathlib import Path

import crossed
import power
import psycopg
import rig
import seasons_load as load
from record import Client, clock
from seasons_check import Checker
from seasons_load import OFFICE
from seasons_spoilers import SPOILERS
from steps_ageing import Calendar

FAULTS = {"kill": 4, "restart": 1, "pause": 2, "cut": 5, "cut_link": 2, "one_way": 1, "restore": 4, "die_at_an_fsync": 5, "retire": 1.5}
# name, role, peers, scopes
FLEET = [
    ("second", "full", [OFFICE], None),
    ("east", "regional", [OFFICE, "second"], (1, 2)),
    ("near", "tablet", ["east"], (1,)),
    ("mate", "tablet", ["east", "near"], (1,)),
    ("wide", "tablet", [OFFICE, "second"], (1, 2)),
    ("other", "tablet", ["second"], (2,)),
]
DELIVERED = "SELECT on_no_depot, siding.is_safe() FROM siding.unsynced"
ORPHANS = "SELECT row_id FROM siding.conflicts WHERE kind = 'foreign_key'"
WEEK_SECONDS = 3
RETIRED_AFTER_DAYS = 28


class Run(crossed.Run):
    def __init__(self, opts, nodes, file):
        super().__init__(opts, nodes, file)
        self.rng, self.faults, self.faults_at_once = random.Random(opts.seed), FAULTS, 2
        self.calendar, self.library = Calendar(nodes), power.build_library(nodes.dir)
        self.has_moves, self.depots_drop = opts.seed % 2 == 1, opts.seed // 2 % 2 == 1
        self.has_rules, self.archives, self.segments = False, [], set()
        nodes.adds_previous = opts.upgrade and "0.6.0"

    def date(self):
        """No node's clock is later."""
        return self.calendar.now().timestamp()

    def count(self, what, n=1):
        self.log({"e": "count", "of": what, "n": n})

    def invite_for(self, role, scopes):
        terms = f"ARRAY{[str(scope) for scope in scopes]}, may_invite => {role == 'regional'}, " if scopes else ""
        return self.nodes[OFFICE].one(f"SELECT siding.create_invite({terms}valid_for => '10 years')")

    def prepare(self, name, role, peers, scopes):
        node = super().prepare(name, role, peers, scopes)
        node.disk, node.authored, node.sampled, node.confirmed = power.Disk(self.library, node.dir), set(), set(), []
        node.env = {**self.calendar.env, **node.disk.env, "LD_PRELOAD": f"{self.library} {self.calendar.env['LD_PRELOAD']}"}
        if name == "near":
            node.sync_port = rig.fleet.free_port()
        return node

    def set_up(self):
        self.log({"e": "run", "has_moves": self.has_moves, "depots_drop": self.depots_drop, "date": self.date()})
        office = self.add(OFFICE, "full", [], None)
        office.run([*load.SCHEMA, "SELECT siding.set_replication('receipts', 'both')" if self.has_moves else "SELECT siding.set_scope_column('receipts', 'region')"])
        if self.opts.upgrade:
            with Client(office) as sql:
                while not load.Transaction(self, sql, self.rng, "sample").perform(partial(load.sample, count=21_000)):
                    pass
        else:
            self.use_todays_features()
        for member in FLEET:
            self.add(*member)
        self.fleet.settle()

    def use_todays_features(self):
        """Each step can be repeated, since the head office may die in any."""
        with Client(self.nodes[OFFICE]) as sql:
            if self.opts.upgrade:
                sql("SELECT siding.enable_feature('ageing'), siding.enable_feature('roles')")
            for statement in load.RULES + ["SELECT siding.set_depot_retention('1 week')"] * self.depots_drop:
                sql(statement)
            if not sql("TABLE editions"):
                sql("; ".join(load.ROLES))
        self.has_rules = True

    # ------------------------------------------------------------ the faults

    def down(self, node, sig=signal.SIGKILL):
        super().down(node, sig)
        self.cut_power(node)

    def cut_power(self, node):
        """One death in four is only a crash, which leaves unsynced files for the next cut."""
        if self.rng.random() < 0.75:
            self.count("power cuts")
            self.count("files that a power cut shortened", node.disk.cut_power(self.rng))

    def die_at_an_fsync(self, node, rng):
        """That is in a merge, a rewriting of segments or a VACUUM FULL."""
        node.disk.die_at_fsync(rng.choice([1, 2, 3, 5, 8]))
        if rng.random() < 0.4:
            threading.Thread(target=node.state, args=("VACUUM FULL",), daemon=True).start()
        rig.until(lambda: node.proc.poll() is not None or self.is_over.is_set(), 5)
        self.count("deaths at a file's fsync", node.proc.poll() is not None)
        node.proc.kill()
        if node.proc.wait() != -signal.SIGKILL:
            self.log({"e": "exited", "node": node.name, "status": node.proc.returncode})
        node.disk.die_at_fsync(0)
        self.cut_power(node)
        self.up(node)

    def restore(self, node, rng):
        """The node goes back some weeks, once a full depot has all that it shows. A full depot's own steps of ageing are secured too, for BALLAST-5."""
        backup = self.fleet.dir / f"backup-{next(self.numbers)}"
        if subprocess.run([node.binary, "backup", "--data", node.dir, "--one-file", backup], capture_output=True).returncode:
            return  # It has yet to start after the last fault.
        self.away(rng.choice([1, 3, 8]))
        keeper = self.nodes["second" if node.name == OFFICE else OFFICE]
        spared = [link for link in self.links_of(node) if not node.scopes and keeper.name not in self.links[link]]
        with self.restoring, self.severed(spared):
            node.may_commit = False
            try:
                if rig.until(lambda: not node.committing, 8) and rig.until(lambda: self.is_secured(node, keeper), 8, 0.3):
                    self.down(node)
                    shutil.rmtree(node.dir)
                    node.life += 1
                    subprocess.run([node.binary, "restore", "--data", node.dir, backup], capture_output=True, check=True)
                    node.disk.settle()
                    self.count(f"restores of {node.role} nodes")
                    self.up(node)
            finally:
                node.may_commit = True
                backup.unlink()
            rig.until(node.usable, 10)

    def is_secured(self, node, keeper):
        mine, theirs = (set(it.rows("SELECT txn FROM receipts")) for it in (node, keeper))
        return mine <= theirs and (node.scopes or len({it.one("SELECT siding.fingerprint()") for it in (node, keeper)}) == 1)

    def retire(self, office, rng):
        """The head office may die meanwhile."""
        path = self.fleet.dir / f"archive-{next(self.numbers)}"
        event = {"e": "retire", "t0": clock(), "before": self.date() - RETIRED_AFTER_DAYS * 86400}
        self.archives.append(path)

        def call():
            state = office.state(f"SELECT siding.retire(before => to_timestamp({event['before']})::date, archive => '{path}')")
            self.log({**event, "state": state, "t1": clock()})

        (caller := threading.Thread(target=call, daemon=True)).start()
        if rng.random() < 0.3:
            self.away(rng.uniform(0.2, 1.5))
            self.kill(office, rng)
        caller.join()

    def can_suffer(self, node, fault):
        return fault != "retire" or (node.name == OFFICE and self.has_rules and self.weeks > 9)

    # ------------------------------------------------------------ the passing of time

    def upgrade(self, node):
        """The power may fail while it is converting its folder."""
        def claim():
            with self.link_lock:
                was_free, node.is_hurt = not node.is_hurt, True
            return was_free

        if not rig.until(claim, 120, 0.01):
            raise RuntimeError(f"{node.name} was never free")
        self.down(node, self.rng.choice([signal.SIGTERM, signal.SIGKILL]))
        node.is_previous = False
        self.up(node)
        if self.rng.random() < 0.5:
            self.away(self.rng.uniform(0, 0.5))
            self.down(node)
            self.up(node)
        self.count("upgrades under load", not self.is_over.is_set())
        node.is_hurt = False

    def upgrade_the_fleet(self):
        def is_done():
            with suppress(psycopg.OperationalError):
                self.use_todays_features()
            return self.has_rules

        nodes = self.rng.sample([*self.nodes.values()], len(self.nodes))
        straggler = next(node for node in nodes if node.role == "tablet")
        for node in nodes:
            if node is not straggler:
                self.away(self.opts.seconds / 40)
                self.upgrade(node)
        if not rig.until(is_done, 120, 0.3):
            raise RuntimeError("the head office never took the rules")
        self.away(self.opts.seconds / 6)
        self.upgrade(straggler)
        self.fleet.adds_previous = False

    def note_jump(self, days):
        self.log({"e": "jump", "from": self.date(), "days": days})

    def pass_weeks(self):
        rng = random.Random(f"{self.opts.seed} weeks")
        while not self.is_over.wait(WEEK_SECONDS):
            self.note_jump(days := rng.choice([7, 7, 7, 3, 16]))
            self.calendar.set_ahead(days)
            self.weeks += days / 7
            self.segments |= {path for node in self.nodes.values() for path in node.dir.glob("rows/*.seg")}

    def age(self, sql, rng):
        if self.has_rules and not sql.node.is_previous:
            t0 = clock()
            sql("SELECT siding.age_now()")
            self.log({"e": "age_now", **sql.who(), "t0": t0, "t1": clock()})
            for state, carried in sql("SELECT state, carried FROM siding.periods") if sql.node.name == OFFICE and rng.random() < 0.2 else ():
                self.count(f"sightings of {state} periods")
                self.count("sightings of carried rows", carried or 0)

    def clients(self):
        clients = []
        for node in self.nodes.values():
            writes = load.WRITES | (load.OFFICE_WRITES | {load.move: 6 * self.has_moves} if node.name == OFFICE else {})
            clients += [(node, "writer", partial(load.request, self, writes), 0.12 if node.name == OFFICE else 0.25),
                        (node, "reader", partial(load.snapshot, self), 0.8), (node, "app", partial(load.read_as_app, self), 2),
                        (node, "vacuum", partial(load.vacuum, self), 25)]
            if node.role == "tablet":
                clients.append((node, "asker", partial(load.ask_reached_depot, self), 0.7))
            if node.name != "second":
                clients.append((node, "ager", self.age, 1 if node.name == OFFICE else 3))
        return clients

    def load(self, seconds):
        def guarded(job):
            try:
                job()
            except Exception:
                self.log({"e": "rig", "error": traceback.format_exc()})

        self.weeks = 0
        threads = [threading.Thread(target=guarded, args=(job,), daemon=True) for job in [self.pass_weeks] + [self.upgrade_the_fleet] * self.opts.upgrade]
        for thread in threads:
            thread.start()
        super().load(seconds)
        for thread in threads:
            thread.join()
        self.count("weeks", round(self.weeks))
        self.count("segments seen", len(self.segments))
        self.count("of those, rewritten or dropped", sum(not path.exists() for path in self.segments))

    # ------------------------------------------------------------ the ending

    def ask(self, node, query):
        t0, rows = clock(), node.rows(query)
        if clock() - t0 > 3:
            self.log({"e": "slow", "node": node.name, "of": query[:60], "t0": t0, "t1": clock()})
        return rows

    def disagreements(self, is_aged=False):
        """This only says when to take the last snapshots. The checker judges those by the record."""
        office, odd = self.nodes[OFFICE], []
        try:
            staying, receipts = self.ask(office, load.STAYING), self.ask(office, "SELECT txn, region FROM receipts")
            for node in self.nodes.values():
                is_aged and node.name != "second" and self.ask(node, "SELECT siding.age_now()")
                regions, keys = node.scopes or load.REGIONS, {key for key, in self.ask(node, load.KEYS)}
                wanted = {key for key, region in staying if region in regions}
                lets_go = is_aged and (node.role == "tablet" or (node.role == "regional" and self.depots_drop))
                if wrong := wanted ^ keys if lets_go else wanted - keys:
                    odd.append((node.name, "rows", sorted(wrong)[:5]))
                if wrong := set(self.ask(node, "SELECT txn, region FROM receipts")) ^ {it for it in receipts if self.has_moves or it[1] in regions}:
                    odd.append((node.name, "receipts", sorted(wrong)[:5]))
                if self.ask(node, DELIVERED) != [(0, True)]:
                    odd.append((node.name, "undelivered", rig.answer(node, DELIVERED)))
                # It lists such a row until its parent is back, or it has left too.
                if orphans := set(self.ask(node, ORPHANS)) - set(self.ask(office, ORPHANS)):
                    odd.append((node.name, "orphans", len(orphans)))
            for pair in (OFFICE, "second"), ("near", "mate"):
                for query in [*load.SCANS.values(), load.NOTES, load.LISTED, "SELECT siding.fingerprint()"]:
                    if self.ask(self.nodes[pair[0]], query) != self.ask(self.nodes[pair[1]], query):
                        odd.append((pair, query[:50]))
        except psycopg.Error as error:
            odd.append(str(error)[:200])
        return odd and [odd, {node.name: rig.errors(node) for node in self.nodes.values()},
                        rig.answer(office, "SELECT region, leaves_on, state, waiting_for FROM siding.periods WHERE waiting_for IS NOT NULL LIMIT 5")]

    def take_snapshots(self, stage, nodes=None):
        for node in nodes or self.nodes.values():
            with Client(node) as sql:
                load.snapshot(self, sql, self.rng, stage)

    def read_the_archives(self):
        for path in filter(Path.exists, self.archives):
            node = self.prepare(path.name.replace("archive", "vault"), "archive", [], None)
            subprocess.run([node.binary, "restore", "--data", node.dir, path], capture_output=True, check=True)
            node.flags.append("--skip-absent-peers")
            self.take_snapshots("archived", [node.start()])
            self.nodes.pop(node.name).kill()
            self.fleet.nodes.remove(node)

    def let_everything_age(self):
        """What has been carried takes a quarter, and what it has kept another."""
        office = self.nodes[OFFICE]
        office.rows("SELECT siding.dismiss(row_id) FROM (SELECT DISTINCT row_id FROM siding.conflicts WHERE kind = 'update_delete') c")
        for days in 16 * 7, 14, 16 * 7, 14:
            self.note_jump(days)
            self.calendar.pass_days(days)
            self.calendar.age(office, *(node for node in self.nodes.values() if node is not office), backs_up=False)

    def finish(self):
        self.wait_for("agreed after the load", "B11 D20 D130", self.disagreements)
        self.take_snapshots("settled")
        for node in self.nodes.values():
            with Client(node) as sql:
                load.read_as_app(self, sql, self.rng)
        self.read_the_archives()
        self.let_everything_age()
        self.wait_for("aged", "B11 D130", partial(self.disagreements, is_aged=True))
        for node in self.nodes.values():
            self.down(node)
            self.up(node)
        for node in self.nodes.values():
            node.ready()
        self.add("new_depot", "full", ["second"], None)
        self.add("new_tablet", "tablet", ["east"], load.REGIONS)
        self.wait_for("agreed after a power cut of all, with two new nodes", "B11 D20", partial(self.disagreements, is_aged=True))
        self.take_snapshots("aged")
        for node in self.nodes.values():
            self.log({"e": "self_check", "node": node.name, "found": rig.answer(node, "SELECT * FROM siding.check()")[:300]})
            if "panicked" in (log := Path(f"{node.dir}.log").read_text(errors="replace")):
                self.log({"e": "exited", "node": node.name, "status": log[log.find("panicked"):][:400]})


def main():
    parser = crossed.common_options(__doc__)
    parser.add_argument("--upgrade", action="store_true", help="begin on 0.6.0")
    return crossed.verdict(parser.parse_args(), Run, Checker, SPOILERS)


if __name__ == "__main__":
    sys.exit(main())
