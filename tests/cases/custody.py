#!/usr/bin/env python3
"""Lets go of copies while nodes fail, and checks the clients' record against docs/promises.md.

    scripts/promises custody --seed 1 --seconds 60 [--empty] [--ask reached_depot]
    scripts/promises custody --check FILE [--corrupt]

It has the clients, the faults and the checks of regional.py with --roaming. Beside them, a tablet is wiped as soon as is_safe() is true,
and at that moment its depot goes back to its latest backup, or is emptied. It is always the same depot, so no two faults take both copies.
The head office drops tables that tablets write, and deletes and undeletes photographs whose bytes have yet to come.
"""
import random
import subprocess
import sys
from contextlib import contextmanager
from functools import partial

import crossed
import custody_load as load
import regional
import rig
from custody_check import SPOILERS, Checker
from record import Client, clock
from regional import OFFICE
from steps_photos import set_mode

VICTIM = "east"
ITS_TABLETS = ("home1", "mate1", "visitor3", "wide12")
FAULTS = {"wipe_when_safe": 14, "send_only_rows": 4}


class Run(regional.Run):
    def __init__(self, opts, nodes, file):
        super().__init__(opts, nodes, file)
        self.faults |= FAULTS
        self.latest_backup = None

    def create_tables(self, office):
        super().create_tables(office)
        office.run(load.SCHEMA)

    def set_up(self):
        super().set_up()
        if not self.opts.empty:
            self.back_up(self.nodes[VICTIM])

    def look_further(self, sql, is_final):
        return super().look_further(sql, is_final) | (load.last_look(sql) if is_final else {})

    def clients(self):
        jotters = [(node, "jotter", partial(load.request, self, load.WRITES), 1) for node in self.nodes.values() if node.role == "tablet"]
        return [*super().clients(), *jotters, (self.nodes[OFFICE], "clerk", partial(load.request, self, load.OFFICE_WORK), 0.5)]

    def can_suffer(self, node, fault):
        if fault == "wipe_when_safe":
            return node.name in ITS_TABLETS and not self.restoring.locked()
        return node.role == "tablet" if fault == "send_only_rows" else super().can_suffer(node, fault)

    def work(self, tablet, rng):
        with Client(tablet) as sql:
            for kind in [*load.WRITES] * 2:
                load.request(self, {kind: 1}, sql, rng)

    def send_only_rows(self, tablet, rng):
        """So the head office deletes its shots before any depot has their bytes."""
        rig.until(tablet.usable, 10)
        set_mode(tablet, "rows")
        self.work(tablet, rng)
        self.away(rng.choice([3, 6]))
        set_mode(tablet, "all")

    def back_up(self, depot):
        backup = self.fleet.dir / f"backup-{next(self.numbers)}"
        backup.mkdir()
        copy = {"path": str(backup), "is_backup": True, "t": clock()}
        if not subprocess.run([self.opts.bin, "backup", "--data", depot.dir, backup / "backup"], capture_output=True).returncode:
            self.latest_backup = copy

    @contextmanager
    def spared(self, node):
        """Waits until no other fault hurts the node, and keeps it so."""
        def claim():
            with self.link_lock:
                was_hurt, node.is_hurt = node.is_hurt, True
            return not was_hurt

        if not rig.until(claim, 60, 0.01):
            raise RuntimeError(f"{node.name} is still hurt")
        try:
            yield node
        finally:
            node.is_hurt = False

    def wipe_when_safe(self, tablet, rng):
        """At first the depot is cut off from the others, and has the only other copy of the tablet's last work."""
        with self.restoring, self.spared(self.nodes[VICTIM]) as depot:
            if self.is_over.is_set() or not rig.until(lambda: all(rig.answer(node, "SELECT 1") == [("1",)] for node in (self.nodes[OFFICE], depot, tablet)), 10):
                return
            papers = {node: self.papers(node) for node in ([tablet] if self.latest_backup else [tablet, depot])}
            backbone = [link for link in self.links_of(depot) if all(self.nodes[name].role != "tablet" for name in self.links[link])]
            try:
                with self.severed(backbone):
                    self.work(tablet, rng)
                    tablet.may_commit = False
                    if self.latest_backup and rng.random() < 0.5:
                        self.away(rng.choice([0, 2]))
                        self.back_up(depot)
                    if self.wipe_both(tablet, depot, papers, 4, is_cut_off=True):
                        return
                self.wipe_both(tablet, depot, papers, 15, is_cut_off=False)
            finally:
                tablet.may_commit = True

    def wipe_both(self, tablet, depot, papers, patience, is_cut_off):
        def is_safe():
            event.update(receipts=[*tablet.receipts], t=clock())
            return not tablet.committing and sql(f"SELECT siding.{self.opts.ask}()")[0][0]

        with Client(tablet) as sql:
            event = {"e": "safe", **sql.who(), "is_cut_off": is_cut_off, "fate": "restored" if self.latest_backup else "emptied"}
            if not rig.until(is_safe, patience, 0.01):
                return False
        self.down(depot)
        self.down(tablet)
        self.log(event)
        for node, copy in (tablet, None), (depot, self.latest_backup):
            self.lose_folder(node, clock(), copy)
            if not copy:
                key, node.invite = papers[node]
                self.lost_keys.append(key)
            self.up(node)
        if depot in papers:
            self.nodes[OFFICE].rows(f"SELECT siding.revoke('{papers[depot][0]}', force => true)")
        return True

    def shots_that_are_missing(self):
        with Client(self.nodes[OFFICE]) as sql:
            while load.request(self, {load.undelete_shots: 1}, sql, random.Random(0)) == "yes":
                pass
        return isinstance(shots := rig.answer(self.nodes[OFFICE], load.SHOTS), str) and shots

    def finish(self):
        self.nodes[OFFICE].ready()
        self.wait_for("the head office had the bytes of each shot", "D32 D110", self.shots_that_are_missing)
        super().finish()


def main():
    parser = crossed.common_options(__doc__)
    parser.add_argument("--empty", action="store_true", help="the depot has no backup, and is emptied")
    parser.add_argument("--ask", default="is_safe", help="what to ask before a wipe. With reached_depot the run should fail")
    parser.set_defaults(roaming=True, lose=None)
    return crossed.verdict(parser.parse_args(), Run, Checker, SPOILERS)


if __name__ == "__main__":
    sys.exit(main())
