#!/usr/bin/env python3
"""Sends backlogs through a fleet of regional depots that fail, and checks the clients' record against docs/promises.md.

    scripts/promises regional --seed 1 --seconds 60 [--lose depots|tablets] [--roaming]
    scripts/promises regional --check FILE [--corrupt]

It has the clients and the checks of crossed.py. Beside them, tablets go away and return with backlogs over slow links that break, a fifth of
the transactions are urgent, the head office undoes cascades, and each depot's feed is followed. The fleet places two copies of each scope.
Half of the tablets call another region's depot. With an even seed the depots advertise. With an odd one they are linked through the emulator,
and can be cut off from each other. No fault loses the only copy of a commit, so the checker can ask for every value.
"""
import random
import subprocess
import sys
from collections import deque
from functools import partial

import crossed
import crossed_load
import crossed_policies as policies
import regional_indexes as indexes
import regional_load as load
import rig
from record import RECEIPTS, REGIONS, Client, clock
from regional_check import Checker
from regional_spoilers import SPOILERS
from rig import Profile

FAULTS = {"kill": 3, "pause": 3, "cut": 2, "cut_link": 2, "one_way": 1, "return_with_a_backlog": 8, "stay_down": 3}
LOSSES = {"depots": {"go_back_to_a_backup": 3, "replace_depot": 2}, "tablets": {"replace_tablet": 4}}
OFFICE = "depot1"
WRITING_DEPOT = "north"  # It keeps its folder. The other regional depots have no writers, so that theirs can go at any moment.
DEPOTS = {"east": (1,), "west": (2,), "south": (3,), WRITING_DEPOT: (1,)}
TABLETS = {
    "home1": (["east"], (1,)),
    "mate1": (["home1"], (1,)),
    "visitor1": (["south"], (1,)),
    "home2": (["west", "north"], (2,)),
    "visitor3": (["east"], (3,)),
    "wide12": (["east", "west"], (1, 2)),
    "wide23": (["north"], (2, 3)),
}
SLOW_LINKS = [Profile(0.25, 300, 0.01, 1000), Profile(1, 100, 0.02), Profile(5, 60, 0.01)]


class Run(crossed.Run):
    DEPOTS, TABLETS = DEPOTS, TABLETS

    def __init__(self, opts, nodes, file):
        super().__init__(opts, nodes, file)
        self.faults, self.faults_at_once = FAULTS | LOSSES.get(opts.lose, {}), 4
        if opts.roaming:
            self.faults |= crossed.FURTHER_FAULTS["roaming"]
        self.is_advertised, self.undone, self.lost_keys = opts.seed % 2 == 0, set(), []

    def prepare(self, name, role, peers, scopes):
        node = super().prepare(name, role, peers, scopes)
        node.has_changing_scopes |= role == "regional"
        node.invited_scopes = scopes
        if name == "home1":
            node.sync_port = rig.fleet.free_port()
        node.undelivered, node.follower = deque(), load.Follower()
        if role == "regional" and self.is_advertised:
            node.flags += ["--advertise", f"127.0.0.1:{node.sync_port}"]
        return node

    def look_further(self, sql, is_final):
        return load.look(sql, is_final) | policies.look(sql) | indexes.look(sql)

    def set_up(self):
        self.create_tables(self.add(OFFICE, "full", [], None))
        self.add_depots()
        self.place_copies()
        self.add_tablets()
        self.fleet.settle()

    def create_tables(self, office):
        office.run(crossed_load.SCHEMA + load.SCHEMA + policies.SCHEMA + indexes.SCHEMA)
        with Client(office) as sql, crossed_load.Transaction(self, sql, random.Random(0), "fill").recorded() as t:
            crossed_load.fill(t)

    def add_depots(self):
        for name, scopes in self.DEPOTS.items():
            self.add(name, "regional", [OFFICE] if self.is_advertised else [*self.nodes], scopes)

    def place_copies(self):
        self.nodes[OFFICE].rows("SELECT siding.set_copies(2, '4 seconds')")

    def add_tablets(self):
        for name, (peers, scopes) in self.TABLETS.items():
            self.add(name, "tablet", peers, scopes)
        if self.opts.roaming:
            self.add("roamer", "tablet", ["west"], (2,))

    def has_writers(self, node):
        return node.role != "regional" or node.name == WRITING_DEPOT

    def clients(self):
        clients = [(self.nodes[OFFICE], "ddl", partial(load.request, self, load.DDL), 1.5)]
        for node in self.nodes.values():
            clients.append((node, "reader", partial(crossed_load.snapshot, self), 0.4))
            if self.has_writers(node):
                clients.append((node, "writer", partial(load.request, self, load.WRITES), 0.25))
                clients.append((node, "adder", partial(load.request, self, policies.WRITES | indexes.WRITES), 0.3))
            if node.role == "tablet":
                clients.append((node, "asker", partial(load.ask_what_has_reached_a_depot, self), 0.2))
                clients.append((node, "waiter", partial(load.wait_for_sync, self), 2))
        return clients

    def can_suffer(self, node, fault):
        if fault in LOSSES["depots"]:
            return not self.has_writers(node)
        if fault in ("return_with_a_backlog", "replace_tablet"):
            return node.role == "tablet" and (fault != "replace_tablet" or node.name != "roamer")
        return {"stay_down": node.role != "tablet", "new_scopes": node.name == "roamer"}.get(fault, True)

    def set_links(self, node, profile):
        for link in node.links.values():
            link.profile = profile
        with self.severed([*node.links.values()], False, False):
            pass

    def stay_down(self, depot, rng):
        """For long enough that its scopes are placed elsewhere, and its tablets look for a stand-in."""
        self.down(depot)
        self.away(rng.choice([7, 14]))
        self.up(depot)

    def return_with_a_backlog(self, tablet, rng):
        """Then its link breaks again and again, and the depots that take its work die meanwhile."""
        links = [*tablet.links.values()]
        with self.severed(links), Client(tablet) as sql:
            txns = [load.request(self, {load.survey: 1}, sql, rng) for _ in range(rng.choice([12, 25]))]
            self.log({"e": "backlog", "node": tablet.name, "t": clock(), "txns": txns})
            self.away(rng.choice([0, 2, 4]))
            self.set_links(tablet, rng.choice(SLOW_LINKS))
        for _ in range(rng.choice([1, 3])):
            self.away(rng.uniform(1, 3))
            rng.choice([self.drop_out, self.drop_out, self.kill, self.kill_a_holder, self.kill_a_holder])(tablet, rng)
        self.set_links(tablet, SLOW_LINKS[-1])

    def drop_out(self, tablet, rng):
        with self.severed([*tablet.links.values()]):
            self.away(rng.choice([0.5, 2]))

    def kill_a_holder(self, tablet, rng):
        with self.link_lock:
            holders = [node for node in self.nodes.values() if node.role == "regional" and not node.is_hurt and set(node.scopes) & set(tablet.scopes)]
            if not holders:
                return
            depot = rng.choice(holders)
            depot.is_hurt = True
        self.kill(depot, rng)
        depot.is_hurt = False

    def go_back_to_a_backup(self, depot, rng):
        backup = self.fleet.dir / f"backup-{next(self.numbers)}"
        backup.mkdir()
        copy = {"path": str(backup), "is_backup": True, "t": clock()}
        if subprocess.run([self.opts.bin, "backup", "--data", depot.dir, backup / "backup"], capture_output=True).returncode:
            return  # It has yet to start after the last fault.
        self.away(rng.choice([3, 8]))
        with self.restoring:
            self.down(depot)
            self.lose_folder(depot, clock(), copy)
            self.up(depot)
            rig.until(depot.usable, 10)

    def papers(self, node):
        """The node's key, and an invite for its successor."""
        return node.one("SELECT key FROM siding.nodes WHERE is_local"), self.invite_for(node.role, node.invited_scopes)

    def start_empty(self, node, invite):
        self.down(node)
        self.lose_folder(node, clock(), None)
        node.invite = invite
        self.up(node)

    def replace_depot(self, depot, rng):
        with self.restoring:
            key, invite = self.papers(depot)
            self.lost_keys.append(key)
            self.start_empty(depot, invite)
            self.nodes[OFFICE].rows(f"SELECT siding.revoke('{key}', force => true)")
            rig.until(depot.usable, 10)

    def replace_tablet(self, tablet, rng):
        """Its folder goes at the moment when reached_depot() says that it may."""
        key, invite = self.papers(tablet)
        tablet.may_commit = False
        try:
            with Client(tablet) as sql:
                if rig.until(lambda: not tablet.committing and sql("SELECT siding.reached_depot()")[0][0], 8, 0.01):
                    self.lost_keys.append(key)
                    self.start_empty(tablet, invite)
        finally:
            tablet.may_commit = True

    def disagreements(self):
        for depot in map(self.nodes.get, self.DEPOTS):
            given = rig.answer(depot, "SELECT unnest(scopes) FROM siding.nodes WHERE is_local ORDER BY 1")
            depot.scopes = depot.scopes if isinstance(given, str) else tuple(int(scope) for scope, in given)
        return super().disagreements()

    def unfinished(self):
        """Work that is on no depot, and scopes with too few complete copies."""
        odd = [(name, rig.errors(self.nodes[name])) for name in self.TABLETS if rig.answer(self.nodes[name], "SELECT siding.reached_depot()") != [("t",)]]
        for depot in map(self.nodes.get, self.DEPOTS):
            placed = rig.answer(depot, "SELECT scope, depot, state FROM siding.placement")
            if isinstance(placed, str) or any(state != "complete" for *_, state in placed) or any(sum(row[0] == str(it) for row in placed) < 2 for it in REGIONS):
                odd.append((depot.name, placed, rig.errors(depot)))
        return odd

    def finish(self):
        office = self.nodes[OFFICE].ready()
        if self.lost_keys:
            self.wait_for("the head office had all of the lost folders' work", "D7 D20", self.missing_at_the_office)
        for key in self.lost_keys:
            office.state(f"SELECT siding.revoke('{key}', force => true)")
        self.wait_for("agreed after the load", "B11 D20 D58", self.disagreements)
        self.wait_for("all was delivered and placed", "D7 D72", self.unfinished)
        for node in self.nodes.values():
            self.down(node)
            self.up(node)
        for node in self.nodes.values():
            node.ready()
        self.add("new_tablet", "tablet", ["south"], (1, 2))
        self.wait_for("agreed after a crash of all, with a new visitor", "B11 D20", lambda: self.unfinished() or self.disagreements())
        self.take_last_snapshots()

    def missing_at_the_office(self):
        """A key is revoked only after its work has come, since a roll call would otherwise not wait for that."""
        office = set((rig.answer(self.nodes[OFFICE], RECEIPTS)[0][0] or "").split())
        return [(depot.name, rig.errors(depot), rig.errors(self.nodes[OFFICE])) for depot in map(self.nodes.get, self.DEPOTS) if {*map(str, depot.receipts)} - office]


def main():
    parser = crossed.common_options(__doc__)
    parser.add_argument("--lose", choices=LOSSES, help="also restore and empty regional depots, or empty tablets once their work has reached a depot")
    parser.add_argument("--roaming", action="store_true", help="also change a tablet's scopes, and set clocks wrong")
    return crossed.verdict(parser.parse_args(), Run, Checker, SPOILERS)


if __name__ == "__main__":
    sys.exit(main())
