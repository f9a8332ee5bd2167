"""Judges a record of custody.py, and reads nothing else."""
import json
from collections import Counter

import regional_check
from crossed_spoilers import final, first
from record import holds
from regional import OFFICE


def is_of_a_jotter(entry):
    kind, table, text = entry
    return (json.loads(text)["table"] if kind == "removed" else table or "").startswith("jotter")


class Checker(regional_check.Checker):
    def __init__(self, events):
        events, self.late = [*events], []
        for s in (e for e in events if e["e"] == "snapshot" and e["final"] and e["node"] == OFFICE):
            self.late = [json.loads(entry[2]).get("jotting") for entry in s["listed"] if is_of_a_jotter(entry) and entry[0] != "removed"]
            s["listed"] = [entry for entry in s["listed"] if not is_of_a_jotter(entry)]
        super().__init__(events)
        self.undeletes()
        if OFFICE in self.finals:
            self.wipes()
            self.drops()
            for s in self.finals.values():
                self.shots(s)

    def is_explained(self, e):
        return super().is_explained(e) or (e.get("kind"), e["state"]) == ("jot", "42P01")

    def wipes(self):
        """Whatever a tablet had confirmed or shown when is_safe() was true outlives it and a depot."""
        *_, (_, receipts) = self.shown[OFFICE]
        for e in self.of["safe"]:
            self.figures[f"wipes, with a depot that was {e['fate']}"] += 1
            self.figures["wipes while the depot was cut off"] += e["is_cut_off"]
            own = [t for t in self.committed.values() if (t["node"], t["life"]) == (e["node"], e["life"])]
            self.figures["commits that were safe"] += len(own)
            if lost := [t["id"] for t in own if not self.is_shown(t, receipts)] + [receipt // 4 for receipt in e["receipts"] if receipt not in receipts]:
                self.broke("D110", f"is_safe() was true on {e['node']} at {e['t']:.2f}, and {self.name(lost[0])} is lost, of {len(set(lost))}")

    def undeletes(self):
        for t in (t for t in self.committed.values() if "undeleted" in t):
            self.figures["shots that were undeleted"] += len(t["pardoned"])
            if t["undeleted"] != [len(t["pardoned"]), 0]:
                self.broke("D113", f"{self.name(t['id'])} put back {t['undeleted']} rows in two calls, of {len(t['pardoned'])}")

    def shots(self, s):
        """In the end each has been put back, once and with its bytes."""
        taken = Counter((t["id"], t["shot"][1]) for t in self.committed.values() if "shot" in t and holds(self.scopes(s), t["shot"][0]))
        shown = Counter(map(tuple, s["shots"]))
        if taken != shown:
            self.broke("D32 D113", f"in the end, {s['node']} lacks the shots {[*taken - shown][:3]}, and has {[*shown - taken][:3]} too many")

    def drops(self):
        """Another node's row is in its table, or was kept by the drop, or came after it and is listed."""
        s = self.finals[OFFICE]
        jotted = {t["id"]: t for t in self.committed.values() if "jotter" in t}
        found = Counter(s["jottings"] + self.late + [jotting for _, jotting, _ in s["removed"]])
        self.figures["jottings that a drop kept"] += len(s["removed"])
        self.figures["jottings that came after the drop"] += len(self.late)
        for txn in jotted.keys() | found.keys():
            if found[txn] != (txn in jotted):
                self.broke("D26 D112", f"the jotting of {self.name(txn)} is shown, kept or listed {found[txn]} times")
        for table, jotting, author in s["removed"]:
            if jotting in jotted and (table, author) != (jotted[jotting]["jotter"], jotted[jotting]["node"]):
                self.broke("D112", f"the jotting of {self.name(jotting)} is kept as one of {author} in {table}")


def lose_safe_work(events):
    first(events, "safe")["receipts"].append(-4)


def empty_the_roamer(events):
    final(events, "roamer")["scopes"] = [-1]


def forget_a_dropped_row(events):
    final(events, OFFICE)["removed"].pop()


def undelete_twice(events):
    first(events, "txn", kind="undelete_shots", outcome="yes")["undeleted"][1] = 1


def lose_the_bytes(events):
    final(events, OFFICE)["shots"][0][1] = None


SPOILERS = {lose_safe_work: "D110", empty_the_roamer: "D111", forget_a_dropped_row: "D112", undelete_twice: "D113", lose_the_bytes: "D32"}
