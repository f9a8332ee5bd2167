"""Judges a record of crossed.py, and reads nothing else. No commit is lost in that run, so every committed value must be accounted for."""
import json
from collections import Counter, defaultdict
from itertools import pairwise

import crossed_policies
from crossed_load import LATE, PARENTS, TABLES
from record import holds

COLUMNS = ("a", "b")


def rows_of(snapshot):
    return {uid: {"table": table, "place": place, "a": a, "b": b} for table, rows in snapshot["rows"].items() for uid, place, a, b in rows}


class Checker:
    def __init__(self, events):
        self.problems, self.figures, self.of = {}, Counter(), defaultdict(list)
        for event in events:
            self.of[event["e"]].append(event)
        self.nodes = {node["node"]: node for node in self.of["node"]}
        self.txns = {t["id"]: t for t in self.of["txn"]}
        self.finals = {s["node"]: s for s in self.of["snapshot"] if s["final"]}
        received = {receipt // 4 for s in self.of["snapshot"] for receipt in s["receipts"]}
        self.committed = {t["id"]: t for t in self.of["txn"] if t["outcome"] == "yes" or t["outcome"] == "maybe" and t["id"] in received}
        self.replaced = defaultdict(dict)  # For each (uid, column), the value that each transaction replaced.
        self.deletes, self.places = defaultdict(list), defaultdict(set)
        for t in self.committed.values():
            self.figures[t["kind"]] += 1
            for write in t["writes"]:
                for column, saw in write.get("saw", {}).items():
                    self.replaced[write["uid"], column][t["id"]] = saw
                if write["op"] == "delete":
                    self.deletes[write["uid"]].append((t, write))
                if "place" in write:
                    self.places[write["uid"]].add(write["place"])
        self.errors()
        self.guards()
        self.agreement()
        crossed_policies.check(self)
        self.reassignments()
        for node in self.nodes:
            self.snapshots(node)
        if "depot1" in self.finals:
            if not any(fault["fault"] == "fork" for fault in self.of["fault"]):
                self.turns()
            self.lost_values()
            for node in self.finals:
                self.holdings(node)
                if node != "roamer":  # It removes the entries of each scope that it gives up.
                    self.history(node)

    def broke(self, promises, what, key=None):
        self.problems.setdefault(key or what, (promises, what))

    def name(self, txn):
        t = self.txns.get(txn)
        return f"#{txn} ({t['kind']} on {t['node']}, {t['outcome']})" if t else f"#{txn} (unknown)"

    def scopes(self, snapshot):
        return snapshot.get("scopes", self.nodes[snapshot["node"]]["scopes"])

    def precedes(self, cell, earlier, later):
        """Whether `later` replaced `earlier`, directly or not."""
        began = self.txns[earlier]["t0"] if earlier in self.txns else 0
        while (later := self.replaced[cell].get(later)) and later != earlier and self.txns[later]["t1"] >= began:
            pass
        return later == earlier

    def is_explained(self, e):
        node, kind, state, text = self.nodes[e["node"]], e.get("kind") or e["in"], e.get("state"), e.get("error", "")
        return {
            "55P03": "the right to change the schema" in text and not node["scopes"] or "have moved here" in text and node["role"] == "regional",
            "55000": kind.endswith("_late") and "closed" in text or kind == "change_rule" and "freeze" not in e.get("sql", "freeze"),
            "23503": e["node"] == "roamer",
            "42501": kind == "copy_publicly" or e["node"] == "roamer" or node["scopes"] and (kind == "edit_guarded" or kind.endswith("_late")),
            "42830": kind == "change_rule",
            "42703": kind == "take_turn",  # The other depot was first.
            "42P07": kind == "copy_privately",  # Both found nothing to drop.
            "58000": node["role"] == "strict",
            "08007": node["role"] == "strict",
        }.get(state, state in (None, "40001", "40P01", "57P01", "57P03"))

    def errors(self):
        for e in self.of["txn"] + self.of["error"]:
            self.figures[f"state {e.get('state')}"] += "state" in e
            if not self.is_explained(e) and not crossed_policies.is_explained(e.get("kind"), e.get("state"), e.get("error", "")):
                self.broke("D41", f"{e.get('kind') or e['in']} #{e.get('id')} on {e['node']} got {e['state']}: {e['error']}")
        for e in self.of["exited"] + self.of["hung"] + self.of["restore_failed"]:
            self.broke("D41", f"a node exited, panicked or hung: {e}")
        for e in self.of["rig"]:
            self.broke("RIG", e["error"][-600:])

    def guards(self):
        for t in self.committed.values():
            forbidden = {"full": (), "regional": ("salaries",)}.get(self.nodes[t["node"]]["role"], ("salaries", "orders"))
            if any(write["table"] in forbidden for write in t["writes"]):
                self.broke("D59", f"{self.name(t['id'])} wrote a table that its mode forbids")
            if t["kind"] == "copy_publicly":
                self.broke("D60", f"{self.name(t['id'])} copied a private table to every node")
        for e in self.of["copy"]:
            self.figures["looks at a private copy"] += 1
            if e["rows"]:
                self.broke("D60", f"{e['node']} has rows of a private copy")

    def reassignments(self):
        """A tablet that is given other scopes shows the old ones or the new, and never none."""
        for before, s in pairwise(s for s in self.of["snapshot"] if s["node"] == "roamer"):
            if s["scopes"] != before["scopes"]:
                self.figures["changes of the roamer's scopes"] += 1
                if s["scopes"] == [-1]:
                    self.broke("D111", f"roamer at {s['t0']:.2f} shows no scope, and showed {before['scopes']} before")

    def snapshots(self, node):
        receipts, rows, life, scopes = set(), {}, 0, None
        owed = sorted(((t["t1"], t["id"]) for t in self.committed.values() if t["node"] == node and t["outcome"] == "yes"), reverse=True)
        for s in (s for s in self.of["snapshot"] if s["node"] == node):
            self.figures[f"snapshots on {self.nodes[node]['role']} nodes"] += 1
            at, before, rows = f"{node} at {s['t0']:.2f}", rows, rows_of(s)
            receipts, scopes = receipts - set(s["no_receipts"]) | set(s["receipts"]), self.scopes(s)
            if s["life"] != life:
                before, life = {}, s["life"]
                self.figures["restores"] += 1
            elif any(holds(scopes, receipt % 4) for receipt in s["no_receipts"]):
                self.broke("B8 D2", f"{at}: {self.name(s['no_receipts'][0] // 4)} had been shown, and is gone")
            while owed and owed[-1][0] < s["t0"]:
                t = self.txns[owed.pop()[1]]
                if t["life"] == life and holds(scopes, t["receipt"]) and t["id"] * 4 + t["receipt"] not in receipts:
                    self.broke("B8", f"{at}: {self.name(t['id'])} was acknowledged, and is not shown")
            if len(rows) != sum(map(len, s["rows"].values())):
                twice = [uid for uid, n in Counter(row[0] for found in s["rows"].values() for row in found).items() if n > 1]
                self.broke("B2 D58", f"{at}: the rows {twice} appear twice", (node, "twice"))
            self.changes(s, at, before, rows)
            self.orphans(s, at, rows)
            shown = {row[column] for row in rows.values() for column in COLUMNS} | {batch for batch, _ in s.get("batches", ())}
            for txn in shown | {receipt // 4 for receipt in s["receipts"]}:
                self.whole(s, at, txn, rows, receipts)

    def changes(self, s, at, before, rows):
        """How a snapshot differs from the node's last."""
        node, scopes = s["node"], self.scopes(s)
        for uid, row in rows.items():
            if row == before.get(uid):
                continue
            about = f"{at}: {row['table']} {uid}"
            if row["place"] not in self.places[uid]:
                self.broke("B2", f"{about} is in {row['place']}, where nobody put it", (node, uid))
            region = rows.get(row["place"], {}).get("place") if row["table"] in PARENTS else row["place"]
            if scopes and (row["table"] == "salaries" or row["table"] not in LATE and region not in (*scopes, None)):
                self.broke("D19 D59", f"{about} is not for this node", (node, uid))
            for column in COLUMNS:
                if row[column] not in self.replaced[uid, column]:
                    self.broke("B2 D1", f"{about}.{column} reads {self.name(row[column])}, which committed no such write", (node, uid))
                elif uid in before and self.precedes((uid, column), row[column], before[uid][column]):
                    self.broke("D2 D15", f"{about}.{column} went back from {self.name(before[uid][column])} to {self.name(row[column])}")
        for uid in () if scopes else before.keys() - rows.keys():
            if not self.may_be_deleted(uid, s):
                self.broke("B13 D58", f"{at}: {before[uid]['table']} {uid} is gone, and nobody deleted it", (node, uid))

    def orphans(self, s, at, rows):
        """No parent is ever deleted. But a node with scopes can have a child that has no rule yet, or has yet to follow its parent."""
        orphans = {uid for uid, row in rows.items() if row["table"] in PARENTS and row["place"] not in rows}
        self.figures["orphans in snapshots"] += len(orphans)
        if orphans and not self.scopes(s):
            self.broke("B10 D24 D58", f"{at}: {orphans} are shown without their parents", (s["node"], min(orphans)))
        if unlisted := orphans - set(s["orphans"]):
            self.broke("B13 D17", f"{at}: the orphans {unlisted} are not listed", (s["node"], min(unlisted)))
        if sound := set(s["orphans"]) - orphans:
            self.broke("D17", f"{at}: {sound} are listed as foreign_key, and have their parents", (s["node"], min(sound)))

    def may_be_deleted(self, uid, s):
        return any(t["t0"] < s["t1"] for t, _ in self.deletes[uid])

    def whole(self, s, at, txn, rows, receipts):
        """The snapshot shows something of `txn`."""
        scopes, key = self.scopes(s), (s["node"], "torn", txn)
        if not (t := self.committed.get(txn)):
            self.broke("D1", f"{at}: {self.name(txn)} is visible", key)
            return
        if holds(scopes, t["receipt"]) and txn * 4 + t["receipt"] not in receipts:
            self.broke("B10", f"{at}: {self.name(txn)} is visible without its receipt in scope {t['receipt']}", key)
        if "batch" in t and "batches" in s and holds(scopes, t["batch"][0]) and dict(s["batches"]).get(txn) != t["batch"][1]:
            self.broke("B10", f"{at}: {self.name(txn)} is visible with {dict(s['batches']).get(txn)} of its rows", key)
        for write in t["writes"]:
            uid, about = write["uid"], f"{at}: {self.name(txn)} is visible, and {write['table']} {write['uid']}"
            if uid not in rows:
                if not scopes and not self.may_be_deleted(uid, s):
                    self.broke("B10 B13", f"{about} is missing", key)
            elif write["op"] == "delete":
                self.broke("B10 D16", f"{about}, which it deleted, is too", key)
            else:
                for column in write.get("saw", ()):
                    if self.precedes((uid, column), rows[uid][column], txn):
                        self.broke("B10", f"{about}.{column} still has the value of {self.name(rows[uid][column])}", key)

    def turns(self):
        taken = sorted(t["turn"] for t in self.committed.values() if "turn" in t)
        if taken != [*range(self.finals["depot1"]["turn"])]:
            self.broke("D27", f"the schema is at turn {self.finals['depot1']['turn']}, and the committed turns are {taken}")

    def lost_values(self):
        """Each committed value is shown, or was replaced by somebody who saw it, or is listed. No other is listed."""
        final = self.finals["depot1"]
        rows, listed = rows_of(final), defaultdict(set)
        for kind, table, text in final["listed"]:
            data = json.loads(text or "{}")
            self.figures[f"listed {kind}"] += 1
            if kind == "removed" and data["table"] == "copied":  # One depot has dropped the rows that another wrote.
                continue
            # A roll call does not wait again for a node that is put back after it has answered.
            is_unawaited = table in LATE and all(self.txns[data[column]]["life"] for column in data.keys() & set(COLUMNS)) and self.of["folder"]
            if kind not in ("update_update", "update_delete") or kind == "update_delete" and data.get("uid") in rows and not is_unawaited:
                self.broke("D17 D58", f"{table} {text} is listed as {kind}")
            for column in data.keys() & set(COLUMNS):
                listed[data.get("uid"), column].add(data[column])
        for (uid, column), writes in self.replaced.items():
            ended = {values.get(column) for _, write in self.deletes[uid] for values in write["ended"]}
            lost = writes.keys() - set(writes.values()) - {rows.get(uid, {}).get(column)}
            self.figures["lost values"] += len(lost - ended)
            if (uid in rows) == bool(self.deletes[uid]):
                self.broke("B13 D16", f"in the end, row {uid} is {'shown although it was' if uid in rows else 'gone although it was not'} deleted")
            # An entry that arrives after its row was collected has no key.
            for txn in lost - ended - listed[uid, column] - listed[None, column]:
                self.broke("D56", f"{self.name(txn)} wrote {uid}.{column}, which is not shown, replaced or listed. Deleted by {[t['id'] for t, _ in self.deletes[uid]]}")
            for txn in listed[uid, column] - lost if uid in rows else ():
                self.broke("D56", f"{self.name(txn)} is listed for {uid}.{column}, and is not lost")

    def holdings(self, node):
        """In the end no row is closed, and a node has just what the rules give it."""
        scopes, everything = self.scopes(self.finals[node]), rows_of(self.finals["depot1"])
        rules = {(table, rule): value for table, rule, value in self.finals[node]["rules"]}

        def is_held(row):
            if (row["table"], "scope_parent") in rules:
                return row["place"] in everything and is_held(everything[row["place"]])
            return rules.get((row["table"], "replication")) != "depots" and ((row["table"], "scope_column") not in rules or row["place"] in scopes)

        wanted, found = {uid: row for uid, row in everything.items() if not scopes or is_held(row)}, rows_of(self.finals[node])
        if odd := [(uid, wanted.get(uid), found.get(uid)) for uid in wanted.keys() | found.keys() if wanted.get(uid) != found.get(uid)]:
            self.broke("D19 D58 D59", f"in the end, {len(odd)} rows of {node} are not as the rules say. (uid, wanted, found): {odd[:2]}")

    def history(self, node):
        kept = {}
        for table, operation, old, new, author in self.finals[node]["history"]:
            if table in TABLES and operation == "delete":
                kept[old["uid"], "deleted"] = old
            for column in new.keys() & set(COLUMNS) if table in TABLES and new else ():
                kept[new["uid"], column, new[column]] = old.get(column)
                # A depot has its peers' transactions too. A regional one may not know who wrote in another scope.
                writer, role = self.committed.get(new[column], {}).get("node"), self.nodes[node]["role"]
                if (author != writer and (author or role != "regional")) or (writer != node and role not in ("full", "regional")):
                    self.broke("D57", f"the history of {node} has {self.name(new[column])}, by {author}")
        undone = [(folder["copy"]["t"], folder["t"]) for folder in self.of["folder"] if folder["node"] == node]
        for t in (t for t in self.committed.values() if t["node"] == node and t["outcome"] == "yes"):
            if any(backed_up < t["t1"] and t["t0"] < restored for backed_up, restored in undone):
                continue
            for write in t["writes"]:
                uid, about = write["uid"], f"the history of {node}, for {write['table']} {write['uid']} and {self.name(t['id'])},"
                if write["table"] in LATE and self.nodes[node]["scopes"]:
                    continue  # Entries from before a table's rule are shown only on full depots.
                if write["op"] == "delete" and (uid, "deleted") not in kept and len(self.deletes[uid]) == 1:
                    self.broke("D57", f"{about} lacks the deleted row")
                for column, saw in write["saw"].items() if write["op"] == "update" else ():
                    self.figures["values looked for in a history"] += 1
                    old = kept.get((uid, column, t["id"]))
                    # A merge between the statement and its commit may have replaced the value, or deleted the row.
                    if old is None and not self.may_be_deleted(uid, t) and not self.may_be_beaten((uid, column), t):
                        self.broke("D57", f"{about} lacks the old value of {column}")
                    elif old is not None and (old not in self.replaced[uid, column] or self.precedes((uid, column), old, saw)):
                        self.broke("D57", f"{about} has {old} for {column}, which was {saw}")

    def may_be_beaten(self, cell, t):
        """Whether another node's later write of the cell can have arrived while `t` was being committed."""
        rivals = [rival for rival in map(self.txns.get, self.replaced[cell]) if rival["node"] != t["node"] and rival["t_commit"] < t["t1"]]
        if any(fault["fault"] == "skew" and fault["t0"] < t["t1"] for fault in self.of["fault"]):
            return any(not self.precedes(cell, rival["id"], t["id"]) for rival in rivals)  # With a wrong clock, any unseen write may be later.
        return any(t["t_commit"] < rival["t1"] for rival in rivals)

    def agreement(self):
        for e in self.of["agreed"]:
            self.figures[f"{e['stage']}, s"] = round(e["after"], 1) or 0.1
            if e["odd"] or e["after"] > 60:
                self.broke(e["promises"], f"{e['stage']}: {'not even' if e['odd'] else 'only'} after {e['after']:.0f} s, at a load of {e['load']:.0f}. {str(e['odd'])[:2500]}")
        if len(self.finals) != len(self.nodes):
            self.broke("RIG", "the run did not reach its end")
        for e in self.of["self_check"]:
            if e["found"]:
                self.broke("B7 D43", f"siding.check() on {e['node']}: {str(e['found'])[:400]}")
