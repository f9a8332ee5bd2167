"""Judges a record of seasons.py, and reads nothing else. It replays the transactions whose receipts a snapshot shows, and compares every cell."""
from collections import Counter, defaultdict

from seasons_load import COLUMNS, KEEP_DAYS, OFFICE, OWN, REGIONS, SHARES

DAY = 86400
KEEP = KEEP_DAYS * DAY
DEFAULTS = {"total": 0, "is_recalled": False}
# A node that stops, a lock that is waited for, and a wait for a row that has changed scope.
PASSING_ERRORS = {None, "57P01", "57P03", "40001", "40P01", "55P03"}


def rows_of(snapshot):
    return {row[0]: {"table": table, **dict(zip(COLUMNS[table], row[1:]))} for table, rows in snapshot["rows"].items() for row in rows}


def replay(txns):
    """The rows that these transactions leave, by their ids, and the ids of rows that they write without having inserted them."""
    rows, deleted, unborn = {}, set(), set()
    writes = [write for t in txns for write in t["writes"]]
    for write in writes:
        if write["op"] == "insert":
            rows[write["id"]] = {"table": write["table"], **{column: DEFAULTS.get(column) for column in COLUMNS[write["table"]]}, **write["cells"]}
    for write in writes:
        if write["id"] not in rows:
            unborn.add(write["id"])
        elif write["op"] == "update":
            rows[write["id"]].update(write["cells"])
        elif write["op"] == "add":
            rows[write["id"]]["total"] += write["cells"]["total"]
        elif write["op"] == "delete":
            deleted.add(write["id"])
    return {key: row for key, row in rows.items() if key not in deleted}, unborn


def root(rows, key):
    """The row whose time and region this one goes by."""
    return rows[key]["visit"] if rows[key]["table"] in ("readings", "samples") else key


def with_all_they_keep(rows, keys):
    keys = keys | {rows[key]["visit"] for key in keys if rows[key]["table"] == "defects"}
    return {key for key in rows if root(rows, key) in keys}


def staying(rows, date):
    return with_all_they_keep(rows, {key for key, row in rows.items() if row.get("is_open") or row.get("is_recalled") or row.get("at", 0) > date - KEEP})


class Checker:
    def __init__(self, events):
        self.problems, self.figures, self.of = {}, Counter(), defaultdict(list)
        for event in events:
            self.of[event["e"]].append(event)
        self.run, self.nodes = self.of["run"][0], {node["node"]: node for node in self.of["node"]}
        self.txns = {t["id"]: t for t in sorted(self.of["txn"], key=lambda t: t["id"])}
        possible = [t for t in self.txns.values() if t["outcome"] != "no"]
        self.undone = {t["undoes"]: t for t in possible if "undoes" in t}
        self.born = {w["id"]: {"table": w["table"], **w["cells"]} for t in possible for w in t["writes"] if w["op"] == "insert"}
        self.closed = {w["id"] for t in possible for w in t["writes"] if w["cells"].get("is_open") is False}
        self.moved = {w["id"] for t in possible for w in t["writes"] if w["op"] == "update" and "region" in w["cells"]}
        self.first_at_office = {txn: it["t1"] for it in reversed(self.of["snapshot"]) if it["node"] == OFFICE for txn in it["receipts"]}
        self.carried = self.open_work_that_the_office_saw_in_time()
        self.figures.update(t["kind"] for t in possible)
        self.errors()
        self.agreement()
        for name in self.nodes:
            self.snapshots(name)
        self.rights()
        self.endings()

    def broke(self, promises, key, what):
        self.problems.setdefault((promises, key), (promises, str(what)))

    def is_old(self, key, date):
        """Whether the row may be old on some node. A time only ever grows."""
        return key in self.born and self.born[root(self.born, key)]["at"] <= date - KEEP

    def errors(self):
        for event in self.of["rig"] + self.of["hung"] + self.of["exited"] + [it for it in self.of["self_check"] if it["found"]]:
            self.broke({"rig": "RIG", "self_check": "D43"}.get(event["e"], "D41"), str(event), event)
        for event in self.of["count"]:
            self.figures[event["of"]] += event["n"]
        for event in self.of["error"] + self.of["txn"] + self.of["retire"]:
            state = event.get("state")
            self.figures[f"error {state}"] += bool(state)
            keys = event.get("picked", [])[0 if event.get("is_at_commit") else -1:]
            is_old = any(self.is_old(key, event["date"]) for key in keys)
            if state == "55000" and is_old and self.nodes[event["node"]]["role"] != "full":
                continue
            # A merge may have taken the parent away since it was drawn.
            if state == "23503" and (is_old or self.moved.intersection(keys)):
                continue
            if state not in PASSING_ERRORS and (event["e"], state) != ("retire", "08006"):
                self.broke("D130" if state == "55000" else "D41", (event.get("node"), state, event.get("kind")), event)

    def agreement(self):
        for event in self.of["reached_depot"]:
            self.figures["reached_depot was true"] += 1
            if event["lacking"]:
                self.broke("D7", event["node"], event)
        for event in self.of["agreed"]:
            self.figures[f"{event['stage']}, s"] = round(event["after"], 1) or 0.1
            if event["odd"] or event["after"] > 62:
                self.broke(event["promises"], event["stage"], event)

    def open_work_that_the_office_saw_in_time(self):
        """It must never leave. Other open work can be missing until the head office has brought it back, which is BALLAST-1."""
        keys = set()
        for snapshot in self.of["snapshot"]:
            if snapshot["node"] == OFFICE:
                keys |= {key for key, row in rows_of(snapshot).items()
                         if key in self.born and row.get("is_open") and key not in self.closed and not self.is_old(row["visit"], snapshot["date"])}
        return keys

    def may_be_retired(self, key, snapshot):
        at = self.born[root(self.born, key)]["at"]
        return any(it["t0"] < snapshot["t1"] and at + KEEP < it["before"] for it in self.of["retire"])

    def holds(self, node, t):
        return self.run["has_moves"] or t["region"] in (node["scopes"] or REGIONS)

    def snapshots(self, name):
        node, before = self.nodes[name], None
        own = [t for t in self.txns.values() if t["node"] == name and t["outcome"] == "yes" and t["id"] not in self.undone]
        for snapshot in [it for it in self.of["snapshot"] if it["node"] == name]:
            self.figures["snapshots"] += 1
            where, receipts = f"{name} at {snapshot['t0']:.1f}", set(snapshot["receipts"])
            if len(receipts) != len(snapshot["receipts"]) or any(self.txns[it]["outcome"] == "no" for it in receipts):
                self.broke("D1", name, f"{where} shows a receipt twice, or one of a transaction that failed")
            if lost := [t["id"] for t in own if t["t1"] < snapshot["t0"] and t["id"] not in receipts]:
                self.broke("B8 D4", (name, lost[0]), f"{where} lacks its own commits {lost[:5]}")
            if before and before["life"] == snapshot["life"] and (gone := set(before["receipts"]) - receipts - set(self.undone)):
                self.broke("D2", (name, min(gone)), f"{where} no longer shows {sorted(gone)[:5]}")
            if kept := [txn for txn, t in self.undone.items() if t["id"] in receipts and txn in receipts and self.holds(node, t)]:
                self.broke("D68", (name, kept[0]), f"{where} shows both {kept[:5]} and the undo")
            self.deliveries(snapshot, receipts, where)
            self.rows(node, snapshot, [t for t in self.txns.values() if t["id"] in receipts], where)
            before = snapshot

    def deliveries(self, snapshot, receipts, where):
        """Depots tell each other ages, and the clock jumps by whole days meanwhile. So commits are compared by the time of day, which starts at noon,
        and the day may be out by some of the jumps that the record has since that time. A node's clock is cached in whole seconds, so it sees a jump
        up to two late, and a busy machine adds to that."""
        for name, date in snapshot.get("delivered", ()):
            jumps = [(it["from"] % DAY - date % DAY, it["days"]) for it in self.of["jump"] if it["from"] % DAY <= snapshot["date"] % DAY]
            day = self.run["date"] // DAY + sum(days for after, days in jumps if after < 0)
            errors = {0}
            for after, days in jumps:
                signs = (-1, 0, 1) if after > -2 else (-1, 0) if after > -4 else (0,)
                errors = {it + sign * days for it in errors for sign in signs}
            if date // DAY - day not in errors:
                self.broke("D117", (snapshot["node"], name, "day"), f"{where} says that {name} is at day {date // DAY:.0f}, and not {day:.0f}")
        through = {name: date % DAY for name, date in snapshot.get("delivered", ())}
        due = [t for t in self.txns.values() if t["outcome"] == "yes" and t["date"] % DAY < through.get(t["node"], 0) and t["id"] not in self.undone]
        self.figures["commits that delivered_through covered"] += len(due)
        for t in due:
            if t["id"] not in receipts:
                self.broke("D117", (snapshot["node"], t["node"]), f"{where} lacks {t['id']} of {t['date'] % DAY:.1f}, and says {t['node']} is at {through[t['node']]:.1f}")

    def late_children(self, node, snapshot, txns):
        """The readings that the head office had not been seen to have when it moved their visit. A tablet cannot take one to a region that it
        lacks, so it keeps that, listed as an orphan, until a depot has, which must be before the fleet is at rest."""
        if node["role"] != "tablet" or snapshot["stage"] or not self.moved:
            return []
        moves = {w["id"]: t["t0"] for t in txns if t["kind"] == "move" for w in t["writes"]}
        return [w["id"] for t in txns if t["kind"] == "late_reading" and t["node"] != OFFICE and t["region"] in node["scopes"] for w in t["writes"]
                if moves.get(w["cells"]["visit"], float("inf")) < self.first_at_office.get(t["id"], float("inf"))]

    def rows(self, node, snapshot, txns, where):
        name, shown, (model, unborn) = node["node"], rows_of(snapshot), replay(txns)
        if len(shown) != sum(map(len, snapshot["rows"].values())):
            self.broke("B2", name, f"{where} shows a row twice")
        if early := unborn & set(shown) | {key for key in shown if key in model and root(model, key) not in model}:
            return self.broke("D10", (name, min(early)), f"{where} shows writes of {sorted(early)[:5]} without their inserts")
        for key in self.late_children(node, snapshot, txns):
            if shown.get(key) == model.get(key) and self.born[key]["visit"] not in shown and key in snapshot["orphans"]:
                self.figures["late children that had yet to follow"] += bool(shown.pop(key, None))
        model = {key: row for key, row in model.items() if root(model, key) in model and model[root(model, key)]["region"] in (node["scopes"] or REGIONS)}
        for key, row in shown.items():
            self.figures["rows compared"] += 1
            if key not in model:
                self.broke("B10 D19", (name, key), f"{where} shows {key}, which is deleted, in another region, or has no receipt: {row}")
            elif odd := {column: (value, model[key][column]) for column, value in row.items() if value != model[key][column]}:
                self.broke("B10 D80" if "total" in odd else "B10", (name, key), f"{where}: {row['table']} {key} has, and should have, {odd}")
        for value, count in snapshot["by_index"]:
            if count != sum(row["rows"] for row in shown.values() if row.get("value") == value):
                self.broke("B7", (name, value), f"{where}: the index has {count} samples of {value}")

        keeps_all = node["role"] != "tablet" and not (node["role"] == "regional" and self.run["depots_drop"])
        carried = with_all_they_keep(model, self.carried & model.keys())
        for key in model.keys() - shown.keys():
            if not self.is_old(key, snapshot["date"]):
                self.broke("D130 B10", (name, key), f"{where} lacks {key}, which is young: {model[key]}")
            elif key in carried:
                self.broke("D132", (name, key), f"{where} lacks {key}, which open work has always needed: {model[key]}")
            elif self.may_be_retired(key, snapshot):
                self.figures["sightings of rows that may be retired"] += 1
            elif keeps_all:
                self.broke("D130 B8", (name, key), f"{where} keeps every period, and lacks {key}: {model[key]}")
            elif root(model, key) != key and root(model, key) in shown:
                self.broke("D130", (name, key), f"{where} has the visit of {key}, and not that: {model[key]}")
            else:
                self.figures["sightings of rows that have left"] += 1
        for key in shown.keys() & model.keys():
            if root(model, key) not in shown and not self.may_be_retired(key, snapshot):
                self.broke("D130", (name, key), f"{where} has {key} without its visit: {model[key]}")

    def rights(self):
        editions = {0: None} | {t["id"]: t["is_granted"] for t in self.txns.values() if "is_granted" in t and t["outcome"] != "no"}
        for read in self.of["app"]:
            shares = [txn % SHARES for txn, is_granted in editions.items() if is_granted and read["first"] <= txn <= read["last"]]
            may_be_refused = any(not is_granted for txn, is_granted in editions.items() if read["first"] <= txn <= read["last"])
            self.figures["refused reads" if read.get("is_refused") else "reads under a policy"] += 1
            if read.get("is_refused") and not may_be_refused:
                self.broke("D140", (read["node"], "refused"), f"a granted read was refused: {read}")
            if "seen" in read and not any(sorted(read["seen"]) == sorted(key for key in read["all"] if key % SHARES == share) for share in shares):
                self.broke("D140", (read["node"], "seen"), f"no edition from {read['first']} to {read['last']} allows {str(read)[:300]}")
            if read.get("history") or any(key % SHARES not in shares for key in read.get("lost", ())):
                self.broke("D142", read["node"], f"a list shows hidden rows: {read['lost']}, {read.get('history')}, with the shares {shares}")
            self.figures["lost updates read under a policy"] += len(read.get("lost", ()))

    def endings(self):
        stages = defaultdict(dict)
        for snapshot in self.of["snapshot"]:
            stages[snapshot["stage"]][snapshot["node"]] = snapshot
        if OFFICE not in stages["settled"]:
            return
        office = stages["settled"][OFFICE]
        committed = [t for t in self.txns.values() if t["id"] in set(office["receipts"])]
        if lost := [t["id"] for t in self.txns.values() if t["outcome"] == "yes" and t["id"] not in self.undone and t["id"] not in office["receipts"]]:
            self.broke("B8", "lost", f"the head office never got {lost[:5]}")
        for stage in "settled", "aged":
            for snapshot in stages[stage].values():
                self.holdings(snapshot, stages[stage][OFFICE], committed)
                if self.nodes[snapshot["node"]]["role"] == "full":
                    self.notes(snapshot, committed)
        self.retired_values(office, stages["archived"].values(), committed)
        if OFFICE in stages["aged"] and (odd := rows_of(office).keys() ^ rows_of(stages["aged"][OFFICE]).keys()):
            self.broke("D130 B8", "office", f"the head office's rows changed with no write: {sorted(odd)[:5]}")

    def holdings(self, snapshot, office, committed):
        """With the fleet at rest, even what was reopened or referred to late is on its tablets. Half a year later nothing else is."""
        node, rows, shown = self.nodes[snapshot["node"]], rows_of(office), rows_of(snapshot)
        where = f"{node['node']}, once {snapshot['stage']},"
        if set(snapshot["receipts"]) != {t["id"] for t in committed if self.holds(node, t)}:
            self.broke("B11", where, f"{where} has other transactions than the head office")
        held = {key for key in rows if root(rows, key) in rows and rows[root(rows, key)]["region"] in (node["scopes"] or REGIONS)}
        lets_go = node["role"] == "tablet" or (node["role"] == "regional" and self.run["depots_drop"])
        wanted = held & staying(rows, snapshot["date"]) if lets_go else held
        if missing := wanted - shown.keys():
            self.broke("D130", (where, "missing"), f"{where} lacks {[(key, rows[key]) for key in sorted(missing)[:2]]}")
        if snapshot["stage"] == "aged" and lets_go and (left := shown.keys() - wanted):
            self.broke("D130", (where, "left"), f"{where} still has {[(key, shown[key]) for key in sorted(left)[:2]]}")
        self.figures["old rows that stayed"] += lets_go and sum(self.is_old(key, snapshot["date"]) for key in wanted)
        for kind, table, row in snapshot["listed"]:
            key = row.get("id") or row.get("batch")
            is_deleted = any(w["op"] == "delete" and w["id"] == key for t in committed for w in t["writes"])
            is_retired = key in self.born and any(self.may_be_retired(it, snapshot) for it in (key, self.born[key].get("visit", key)))
            if not (kind == "update_delete" and is_deleted or kind in ("update_delete", "foreign_key") and is_retired):
                self.broke("D17", (where, kind, key), f"{where} lists {kind} for {table} {row}")

    def notes(self, snapshot, committed):
        written, replaced = defaultdict(set), set()
        for t in committed:
            if "note" in t:
                written[t["note"][0]].add(t["id"])
                replaced.add(t["note"][1])
        for key, value, listed in snapshot["notes"]:
            unseen = written[key] - replaced
            self.figures["lost updates"] += len(listed)
            if not unseen <= {value, *listed} or (written[key] and value not in unseen) or not {value, *listed} <= written[key] | {None}:
                self.broke("D56", key, f"{snapshot['node']}: defect {key} has {value} and lists {listed}, but nobody replaced {unseen}")

    def retired_values(self, office, archives, committed):
        """Each last value of a row that the head office has given up is in an archive, or listed."""
        (model, _), shown = replay(committed), rows_of(office)
        found = defaultdict(list)
        for archive in archives:
            for key, row in rows_of(archive).items():
                found[key].append(row)
        listed = defaultdict(list)
        for _, _, row in office["listed"]:
            listed[row.get("id") or row.get("batch")].append(row)
        for key in model.keys() - shown.keys():
            self.figures["retired rows"] += 1
            if not found[key]:
                self.broke("D131", key, f"{key} is in no archive: {model[key]}")
            for column in [*OWN, "value", "is_open", "is_recalled"]:
                if found[key] and all(row.get(column) != model[key].get(column) for row in found[key] + listed[key]):
                    self.broke("D131", key, f"{column} = {model[key][column]} of the retired {key} is in no archive, and is not listed")
