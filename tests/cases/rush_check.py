"""Judges a record of rush.py, and reads nothing else."""
from collections import defaultdict
from functools import cache

import regional_check
from crossed_spoilers import first
from record import REGIONS
from rush_load import PRIME, seal


@cache
def seals(writer, rows):
    """Their sum, and how many are low."""
    values = [seal(writer, n) for n in range(1, rows + 1)]
    return sum(values), sum(value < PRIME // 100 for value in values)


class Checker(regional_check.Checker):
    def __init__(self, events):
        super().__init__(events)
        ever_shown = {txn for s in self.of["sheets"] for txn, _ in s["stubs"]}
        self.txns |= {t["id"]: t for t in self.of["sheet_txn"]}
        self.sheet_txns = {t["id"]: t for t in self.of["sheet_txn"] if t["outcome"] == "yes" or t["outcome"] == "maybe" and t["id"] in ever_shown}
        self.sheets = defaultdict(dict)  # The committed writes of each, by transaction.
        for t in self.sheet_txns.values():
            self.figures[t["kind"]] += 1
            self.figures["commits of the earlier release"] += t["is_old"]
            for write in t["writes"]:
                self.sheets[write["sheet"]][t["id"]] = write
        for sheet, writes in self.sheets.items():
            if len({write["rows"] for write in writes.values()}) > 1:
                self.broke("B2 B10", f"statements found different numbers of rows in sheet {sheet}: {writes}")
        for t in (t for t in self.of["sheet_txn"] if not self.is_explained(t)):
            self.broke("D41", f"{self.name(t['id'])} got {t['state']}: {t['error']}")
        for node in self.nodes:
            self.sheet_snapshots(node)
        for e in self.of["count"]:
            self.figures[e["of"]] += e["n"]

    def sheet_snapshots(self, node):
        stubs, life = set(), 0
        own = [t for t in self.sheet_txns.values() if t["node"] == node and t["outcome"] == "yes"]
        for s in (s for s in self.of["sheets"] if s["node"] == node):
            self.figures["snapshots of the sheets"] += 1
            at, gone = f"{node} at {s['t0']:.2f}", set(map(tuple, s["no_stubs"]))
            stubs = stubs - gone | set(map(tuple, s["stubs"]))
            held, shown = {region for txn, region in stubs if not txn}, {txn for txn, _ in stubs if txn}
            if not held >= set(self.nodes[node]["scopes"] or REGIONS) or s["repeated_stubs"]:
                self.broke("B2 D4 D19", f"{at} shows the regions {held}, and {s['repeated_stubs']} stubs twice", (node, "regions"))
            if s["life"] == life and (lost := [txn for txn, region in gone if region in held]):
                self.broke("B8 D2 D62", f"{at}: {self.name(lost[0])} had been shown, and is gone")
            life = s["life"]
            for txn in shown - self.sheet_txns.keys():
                self.broke("D1", f"{at}: {self.name(txn)} is visible", (node, txn))
            if odd := stubs ^ {(txn, region) for txn in shown | {0} for region in (self.txns[txn]["regions"] if txn else held) if region in held}:
                self.broke("B10 D9", f"{at} holds {held}, and is wrong about the stub {min(odd)} of {self.name(min(odd)[0])}", (node, min(odd)))
            owed = self.sheet_txns.values() if s["final"] else (t for t in own if t["life"] == life and t["t1"] < s["t0"])
            if lost := [t["id"] for t in owed if t["id"] not in shown and held & set(t["regions"])]:
                self.broke("B8 D62 D88", f"{at} lacks {len(lost)} commits, such as {self.name(lost[0])}", (node, lost[0]))
            self.whole_sheets(s, at, held, shown)
            self.passing(s, held, shown)

    def whole_sheets(self, s, at, held, shown):
        """The stubs say exactly which sheets are there. Each has all the values of one shown writer that no shown writer replaced."""
        found, node = {sheet: rest for sheet, *rest in s["sheets"]}, s["node"]
        if s["low_seals"] != (wanted := sum(seals(writer, rows)[1] for _, rows, writer, _, _ in found.values())):
            self.broke("B7", f"{at}: the index has {s['low_seals']} low seals, and the rows should have {wanted}", (node, "seals"))
        for sheet in found.keys() | self.sheets.keys():
            writes = {txn: write for txn, write in self.sheets.get(sheet, {}).items() if txn in shown and write["region"] in held}
            writers = set() if any(write["op"] == "delete" for write in writes.values()) else writes.keys() - {write["saw"] for write in writes.values()}
            right = [[writes[txn]["region"], rows := writes[txn]["rows"], txn, txn, seals(txn, rows)[0]] for txn in writers]
            if found.get(sheet) not in (right or [None]):
                self.broke("B2 B10 D15", f"{at}: sheet {sheet} reads {found.get(sheet)}, and the stubs allow {right}", (node, "sheet", sheet))

    def passing(self, s, held, shown):
        """Counts the snapshots in which a depot with both regions lacks a half, and has work that came to the half's depot after it."""
        for half in (half for half in self.of["half"] if half["t0"] < s["t0"] and s["t1"] < half["t1"] and half["txn"] not in shown):
            if self.nodes[s["node"]]["role"] != "tablet" and held >= set(self.txns[half["txn"]]["regions"]):
                self.figures["snapshots of a depot without a half"] += 1
                self.figures["snapshots with work that passed a half"] += half["follower"] in shown


def last_sheets(events, node):
    return first(events, "sheets", node=node, final=True)


def tear_a_sheet(events):
    last_sheets(events, "east")["sheets"][0][2] += 1


def change_a_seal(events):
    last_sheets(events, "crew1")["sheets"][0][5] += 1


def miss_an_index_entry(events):
    last_sheets(events, "west")["low_seals"] -= 1


def show_one_half(events):
    t = first(events, "sheet_txn", node="author", kind="add_two_halves", outcome="yes")
    for s in (e for e in events if e["e"] == "sheets"):
        s["stubs"] = [stub for stub in s["stubs"] if stub != [t["id"], 2]]


def lose_a_commit(events):
    events.append({**first(events, "sheet_txn", kind="leave_a_stub", outcome="yes"), "id": 10**9})


SPOILERS = {tear_a_sheet: "B10", change_a_seal: "B2", miss_an_index_entry: "B7", show_one_half: "B10", lose_a_commit: "B8"}
