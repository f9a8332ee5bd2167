"""Judges a record of regional.py, and reads nothing else."""
from bisect import bisect_left
from collections import defaultdict

import crossed_check
import regional_indexes
from record import holds
from regional_load import PIECES


class Checker(crossed_check.Checker):
    def __init__(self, events):
        super().__init__(events)
        self.entries, self.made, self.scrapped = defaultdict(list), {}, defaultdict(list)
        for t in self.committed.values():
            if "entry" in t:
                self.entries[tuple(t["entry"][:2])].append((t["entry"][2], t["id"]))
            self.made |= {row_id: (kit, t) for kit, _, row_id in t.get("made", ())}
            for _, _, row_id in t.get("scrapped", ()):
                self.scrapped[row_id].append(t)
        self.undoings()
        regional_indexes.check(self)
        self.shown = {node: [*self.with_receipts(node)] for node in self.nodes}
        for snapshots in self.shown.values():
            for s, receipts in snapshots:
                at = f"{s['node']} at {s['t0']:.2f}"
                self.strays(s, at, receipts)
                self.logbooks(s, at, receipts)
                self.kits(s, at, receipts)
                self.feed(s, at)
                self.overtaking(s, receipts)
        self.deliveries()
        for s, receipts in (snapshots[-1] for snapshots in self.shown.values() if snapshots and snapshots[-1][0]["final"]):
            self.nothing_lost(s, receipts)

    def with_receipts(self, node):
        receipts = frozenset()
        for s in (s for s in self.of["snapshot"] if s["node"] == node):
            receipts = receipts - set(s["no_receipts"]) | set(s["receipts"])
            yield s, receipts

    def is_shown(self, t, receipts):
        return t["id"] * 4 + t["receipt"] in receipts

    def is_explained(self, e):
        """A regional depot's client may write in a scope that has just been taken away."""
        return super().is_explained(e) or self.nodes[e["node"]]["role"] == "regional" and "kind" in e and e["state"] in ("42501", "23503")

    def history(self, node):
        """A regional depot removes the entries of each scope that it gives up, and a lost folder takes all along."""
        if self.nodes[node]["role"] != "regional" and not self.finals[node]["life"]:
            super().history(node)

    def undoings(self):
        """An undo writes the kit, its pieces and a receipt. It writes only the receipt if a later delete of the kit has just come."""
        for t in (t for t in self.committed.values() if "undone" in t):
            receipts = 0 if "refusal" in t else 1  # An undelete leaves it.
            self.figures["undos that were refused, and undeleted"] += "refusal" in t
            # A depot's history has all of its own transactions, and can lack only the bytes of a photograph.
            is_own = {scrapping["node"] for scrapping in self.scrapped[t["of_row"]]} == {t["node"]}
            if is_own and "refusal" in t and "a large value that this depot lacks" not in t["refusal"]:
                self.broke("D68", f"{self.name(t['id'])} could not undo its own node's transaction: {t['refusal']}")
            is_overtaken = (t["undone"], t["made"]) == ([receipts, 0], []) and len(self.scrapped[t["of_row"]]) > 1
            self.figures["undos that a second delete overtook"] += is_overtaken
            if not is_overtaken and (t["undone"], len(t["made"])) != ([PIECES + 1 + receipts, 0], 1):
                self.broke("D68", f"{self.name(t['id'])} undid {t['undone']} rows in two calls, and then found the kits {t['made']}")

    def strays(self, s, at, receipts):
        regions = {receipt % 4 for receipt in receipts} | {row[1] for row in s["kits"] + s["logbook"]}
        if strays := [region for region in regions if not holds(self.scopes(s), region)]:
            self.broke("D9 D19 D70", f"{at} shows rows of {strays}, and holds {self.scopes(s)}", (s["node"], "strays"))

    def logbooks(self, s, at, receipts):
        """Each entry read the last in SET. So a snapshot has just those up to the count that it shows, urgent or not."""
        counts = {(author, region): n for author, region, n in s["logbook"]}
        for book, entries in self.entries.items():
            for n, txn in entries if holds(self.scopes(s), book[1]) else ():
                if (is_shown := self.is_shown(self.txns[txn], receipts)) != (n <= counts.get(book, 0)):
                    what = f"{at}: the logbook {book} reads {counts.get(book)}, and entry {n}, {self.name(txn)}, is {'shown' if is_shown else 'missing'}"
                    self.broke("B10 D64 D66", what, (s["node"], book))

    def kits(self, s, at, receipts):
        shown, pieces = {row_id: kit for kit, _, row_id in s["kits"]}, dict(s["pieces"])
        if odd := set(pieces.items()) ^ {(kit, PIECES) for kit in shown.values()}:
            self.broke("B10 D24 D68", f"{at}: kits and their pieces differ in {odd}", (s["node"], "pieces", min(odd)[0]))
        if len(set(shown.values())) < len(shown):
            self.broke("B10 D68", f"{at}: a kit is shown twice, in {sorted(shown.values())}", (s["node"], "twice"))
        for row_id, kit in shown.items():
            if row_id not in self.made:
                self.broke("D1", f"{at}: nobody committed the row {row_id} of kit {kit}", (s["node"], row_id))
            elif holds(self.scopes(s), (maker := self.made[row_id][1])["receipt"]) and not self.is_shown(maker, receipts):
                self.broke("B10", f"{at}: kit {kit} is shown without the receipt of {self.name(maker['id'])}", (s["node"], row_id))
            for t in (t for t in self.scrapped[row_id] if self.is_shown(t, receipts)):
                self.broke("B10 D16", f"{at}: {self.name(t['id'])} is visible, and so is kit {kit}, which it deleted", (s["node"], row_id))

    def feed(self, s, at):
        if feed := s.get("feed"):
            self.figures["rows from the feed"] += feed["rows"]
            if feed["odd"] or feed["was_refused"]:
                self.broke("D69", f"{at}: a copy that follows the feed is wrong, or was refused: {feed}")

    def overtaking(self, s, receipts):
        """Counts what shows that the run reached steps and urgent work."""
        for backlog in (backlog for backlog in self.of["backlog"] if backlog["node"] != s["node"] and backlog["t"] < s["t0"]):
            held = [t for t in map(self.committed.get, backlog["txns"]) if t and holds(self.scopes(s), t["receipt"])]
            missing = [t for t in held if not self.is_shown(t, receipts)]
            self.figures["snapshots with part of a backlog"] += sum("is_urgent" in t for t in held) < len(held) - len(missing) < len(held)
            self.figures["snapshots with urgent work ahead"] += any("is_urgent" in t and self.is_shown(t, receipts) and t["id"] > missing[0]["id"] for t in held if missing)

    def deliveries(self):
        """Once reached_depot() or wait_for_sync() is true, the next snapshot of some depot has the commit, unless a depot has lost a folder or a scope."""
        depots = {node: [s["t0"] for s, _ in self.shown[node]] for node in self.nodes if self.nodes[node]["role"] != "tablet"}
        for e in self.of["reached"] + self.of["synced"]:
            places = {node: bisect_left(times, e["t"]) for node, times in depots.items()}
            if not all(0 < place < len(depots[node]) for node, place in places.items()):
                continue
            pairs = [self.shown[node][place - 1:place + 1] for node, place in places.items()]
            end = max(after["t1"] for _, (after, _) in pairs)
            for t in map(self.txns.get, e["txns"]):
                if any(folder["node"] in depots and t["t0"] < folder["t"] < end for folder in self.of["folder"]):
                    continue
                self.figures[f"commits that had {e['e']}"] += 1
                self.figures["commits that had reached before later ones"] += bool(e["left"])
                if not any(self.is_shown(t, receipts) for pair in pairs for _, receipts in pair):
                    promises, call = ("D7 D65", "reached_depot") if e["e"] == "reached" else ("D8 D70", "wait_for_sync")
                    self.broke(promises, f"{call}() was true of {self.name(t['id'])} at {e['t']:.2f}, and no depot then showed it", (e["node"], e["t"]))

    def nothing_lost(self, s, receipts):
        node, scopes = s["node"], self.scopes(s)
        if lost := [t["id"] for t in self.committed.values() if holds(scopes, t["receipt"]) and not self.is_shown(t, receipts)]:
            self.broke("B8 D7", f"in the end, {node} lacks {len(lost)} commits, such as {self.name(lost[0])}")
        batches = {t["id"]: t["batch"][1] for t in self.committed.values() if "batch" in t and holds(scopes, t["batch"][0])}
        if odd := batches.items() ^ dict(s["batches"]).items():
            self.broke("B8 D19", f"in the end, the readings of {node} are wrong in {sorted(odd)[:4]}")
        if "depot1" in self.finals:
            kept = {row_id for row_id in self.made if not self.scrapped[row_id]}
            regions = {row_id: region for _, region, row_id in self.finals["depot1"]["kits"]}
            if odd := {row_id for row_id in kept if not scopes or regions.get(row_id) in scopes} ^ {row[2] for row in s["kits"]}:
                self.broke("B13 D19 D68", f"in the end, {node} is wrong about the kits {[self.made.get(row_id, [row_id])[0] for row_id in odd]}")
        undone = {kit for kit, t in self.made.values() if "undone" in t}  # An undo may not have had the bytes.
        for kit, digest in s["jpegs"]:
            self.figures["photographs read"] += 1
            if digest != self.txns[kit]["jpeg"] and (digest or kit not in undone):
                self.broke("D31 D32", f"in the end, the photograph of kit {kit} reads {digest} on {node}")
