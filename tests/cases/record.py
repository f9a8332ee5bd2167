#!/usr/bin/env python3
"""Records what clients send and get back while real nodes fail under load, and checks that record against docs/promises.md.

    scripts/promises --seed 1 --seconds 90
    scripts/promises --check FILE [--corrupt]

The last line is PASS, or FAIL with the numbers of the broken promises. A run that fails keeps its record and its logs.
--corrupt spoils a passing record in many ways, and fails unless the checker notices each.

How the record can be judged: every transaction has a number. It writes that number beside each value (the stamp), notes the stamp that
it replaced, and inserts a receipt in each scope that it writes. So any snapshot says which transactions it shows, and who wrote each value.
A few plain updates have no receipt, so that a transaction can be overwritten entirely.

The fleet is three depots, a regional depot, a strict node, five tablets with mates, a tablet whose scopes change, and on some seeds a clone.
Tablets change depots, the depots migrate one table in turn while every node keeps transactions open on it, and the only depot that has a commit is restored or revoked.
A seed fixes the choices and the style of a run, and not how the processes interleave. Full disks need the right to mount a tmpfs.
Give a run two cores: the checks of time allow 5.5 s for a strict commit, 3 s for a small one, and 62 s to agree.

To step round the bugs of cases_promises_*.py: --without forwarded_halves,new_scopes,photos
"""
import argparse
import hashlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

sys.dont_write_bytecode = True
import psycopg  # noqa: E402
import rig  # noqa: E402
from rig import Link, Profile, fleet, skewed  # noqa: E402

REGIONS, GLOBAL = (1, 2, 3), 0
clock = time.time  # The nodes stamp their writes with this clock.

SCHEMA = """
CREATE TYPE mood AS ENUM ('m0', 'm1', 'm2');
CREATE TABLE receipts (txn bigint, region int NOT NULL);
CREATE TABLE global_receipts (txn bigint);
CREATE TABLE refs (uid bigint PRIMARY KEY, a bigint, b bigint);
CREATE TABLE grid (uid bigint PRIMARY KEY, region int NOT NULL, region_by bigint, a bigint, b bigint);
CREATE TABLE duty (uid bigint PRIMARY KEY, region int NOT NULL, region_by bigint, a bigint, b bigint);
CREATE TABLE later (uid bigint PRIMARY KEY, region int NOT NULL, region_by bigint, a bigint, b bigint);
CREATE TABLE extras (uid bigint PRIMARY KEY, region int NOT NULL, region_by bigint, a bigint);
CREATE TABLE assets (uid bigint PRIMARY KEY, region int NOT NULL, region_by bigint, a bigint, b bigint, state mood, state_by bigint,
                     size int, size_by bigint, n serial UNIQUE, n_by bigint, sn bigserial UNIQUE, sn_by bigint);
CREATE TABLE parts (uid bigint PRIMARY KEY, asset bigint NOT NULL REFERENCES assets ON DELETE CASCADE, asset_by bigint, a bigint);
CREATE TABLE codes (uid bigint PRIMARY KEY, region int NOT NULL, region_by bigint, code int UNIQUE, code_by bigint, lo int, lo_by bigint,
                    hi int, hi_by bigint, note text, note_by bigint, CHECK (lo <= hi));
CREATE TABLE uses (uid bigint PRIMARY KEY, region int NOT NULL, region_by bigint, code int REFERENCES codes (code), code_by bigint);
CREATE TABLE notes (uid bigint PRIMARY KEY, code int NOT NULL REFERENCES codes (code) ON UPDATE CASCADE, a bigint);
CREATE TABLE photos (uid bigint PRIMARY KEY, region int NOT NULL, region_by bigint, a bigint, body bytea, body_by bigint, jpeg bytea, jpeg_by bigint);
CREATE TABLE bulk (uid bigint, n int, region int NOT NULL, region_by bigint, rows_by bigint, a bigint, pad text, PRIMARY KEY (uid, n));
CREATE INDEX ON grid (a); CREATE INDEX ON grid (region, b); CREATE INDEX ON assets (a); CREATE INDEX ON assets (state); CREATE INDEX ON assets (size);
CREATE INDEX ON parts (asset); CREATE INDEX ON parts (a); CREATE INDEX ON uses (code); CREATE INDEX ON photos (a); CREATE INDEX ON bulk (a);
SELECT siding.set_scope_column(t, 'region') FROM unnest(ARRAY['receipts', 'grid', 'duty', 'extras', 'assets', 'codes', 'uses', 'photos', 'bulk']) t;
SELECT siding.set_scope_parent('parts', 'asset'), siding.set_scope_parent('notes', 'code');
SELECT siding.set_attachment('photos', 'jpeg');
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'deleted %', to_jsonb(OLD); RETURN NULL; END $$;
CREATE TRIGGER tell AFTER DELETE ON parts FOR EACH ROW EXECUTE FUNCTION tell();
CREATE FUNCTION tell_code() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'renumbered %', NEW.uid; RETURN NULL; END $$;
CREATE TRIGGER tell_code AFTER UPDATE ON notes FOR EACH ROW WHEN (OLD.code <> NEW.code) EXECUTE FUNCTION tell_code();
ALTER TABLE duty ADD total bigint GENERATED ALWAYS AS (a + b) STORED;
CREATE TABLE audit (txn bigint);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (NEW.txn); RETURN NULL; END $$;
CREATE TRIGGER audit AFTER INSERT ON global_receipts FOR EACH ROW EXECUTE FUNCTION audit();
CREATE TABLE editions AS SELECT 0::bigint txn;
CREATE TABLE limits (uid bigint, region int NOT NULL, speed bigint, edition bigint, copied bigint);
SELECT siding.set_scope_column('limits', 'region');
INSERT INTO limits SELECT i, i % 3 + 1, i, 0 FROM generate_series(1, 6) i;
CREATE FUNCTION speed_of(n bigint) RETURNS text STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT speed::text FROM limits WHERE uid = n); END $$;
"""
FIELDS = {"refs": "a b", "grid": "region a b", "duty": "region a b", "later": "region a b", "extras": "region a", "assets": "region a b state size n sn", "parts": "asset a",
          "codes": "region code lo hi note", "uses": "region code", "notes": "a", "photos": "region a body jpeg", "bulk": "region rows a"}
FIELDS = {table: names.split() for table, names in FIELDS.items()}
UNPLACED = ("later", "notes")  # A client cannot tell the scope of these rows. On the way only depots are judged by them, and in the end all nodes.
MOVABLE = ("assets", "parts", "photos", "bulk")  # Those of `codes` and of UNPLACED move too, and no folder is lost with a write of them.
VALUES = {"state": "split_part(state::text, '_', 1)", "size": "size::text", "body": "length(body)", "jpeg": "length(jpeg)"}
BULK = "SELECT uid, max(region), min(region_by), count(*), min(rows_by), max(a), min(a) FROM bulk {} GROUP BY uid"
CONFLICTS = """SELECT kind, table_name, constraint_name, row_id::text, (row_data - 'body' - 'jpeg')::text, written_by
               FROM siding.conflicts WHERE table_name IS DISTINCT FROM 'bulk'"""
NOT_NULL = "SELECT attnotnull FROM pg_attribute WHERE attrelid = 'codes'::regclass AND attname = 'note'"
RECEIPTS = """SELECT string_agg(r::text, ' ') FROM (SELECT txn * 4 + region r FROM receipts UNION ALL SELECT txn * 4 FROM global_receipts) x"""
LIMITS = "SELECT uid, speed::text, edition FROM limits ORDER BY uid"
# Each of these takes `limits` from the edition {old} to {new}. In every edition, each row has speed = uid + edition.
MIGRATIONS = {
    "convert": "ALTER TABLE limits ALTER speed TYPE {kind} USING (speed::bigint + {new} - {old})::{kind}; UPDATE limits SET edition = {new}",
    "rewrite": "ALTER TABLE limits ALTER speed TYPE {kind} USING (uid + {new})::{kind}; UPDATE limits SET edition = {new}",
    "new column": """ALTER TABLE limits ADD fresh {kind}; UPDATE limits SET fresh = speed::bigint + {new} - {old}, edition = {new};
                     ALTER TABLE limits DROP speed; ALTER TABLE limits RENAME fresh TO speed""",
    "new table": """CREATE TABLE limits{new} (uid bigint, region int NOT NULL, speed {kind}, edition bigint, copied bigint);
                    SELECT siding.set_scope_column('limits{new}', 'region');
                    INSERT INTO limits{new} SELECT uid, region, speed::bigint + {new} - {old}, {new} FROM limits;
                    DROP TABLE limits; ALTER TABLE limits{new} RENAME TO limits""",
}
# Statements that break a constraint whatever has been merged, and the error that each must get.
FORBIDDEN = {"INSERT INTO refs SELECT uid FROM refs LIMIT 1": "23505", "INSERT INTO uses (uid, region, code) VALUES (0, {region}, -1)": "23503",
             "INSERT INTO codes (uid, region, lo, hi, note) VALUES (0, {region}, 2, 1, '')": "23514", "INSERT INTO refs VALUES (NULL)": "23502"}


def stamp(field):
    return field if field in ("a", "b") else f"{field}_by"


def columns(table):
    return ", ".join(["uid"] + [f"{VALUES.get(f, f)}, {stamp(f)}" for f in FIELDS[table]])


def scan(table, where=""):
    return BULK.format(where) if table == "bulk" else f"SELECT {columns(table)} FROM {table} {where}"


def cells(table, row):
    """{field: (value, stamp)} of a row that scan() gave."""
    return {f: (row[1 + 2 * i], row[2 + 2 * i]) for i, f in enumerate(FIELDS[table])}


def picture(txn, field, size):
    return random.Random(f"{txn} {field}").randbytes(size)


def digest(data):
    return hashlib.md5(data).hexdigest()


# ---------------------------------------------------------------- the clients

class Nothing(Exception):
    """The transaction finds nothing to do, and is rolled back."""


class Client:
    """A connection, and the folder (life) and clock of the process that it reached."""

    def __init__(self, node):
        self.node, self.life, self.skew, self.notices, proc = node, node.life, node.skew, [], node.proc
        self.conn = fleet.connect(node.port)
        if node.proc is not proc or (node.life, node.skew) != (self.life, self.skew):
            self.conn.close()
            raise psycopg.OperationalError("the node was restarted")
        self.conn.add_notice_handler(lambda notice: self.notices.append(notice.message_primary))
        self.conn.prepare_threshold = None

    def __call__(self, sql, args=None):
        cursor = self.conn.execute(sql, args)
        return cursor.fetchall() if cursor.description else cursor.rowcount

    def __enter__(self):
        return self

    def __exit__(self, *exc):
        self.conn.close()

    def who(self):
        return {"node": self.node.name, "life": self.life}


class Txn:
    def __init__(self, run, client, rng, kind, level="READ COMMITTED"):
        self.run, self.sql, self.node, self.rng, self.id = run, client, client.node, rng, next(run.numbers)
        self.scopes, self.is_bare = set(), False
        self.event = {"e": "txn", "id": self.id, **client.who(), "skew": client.skew, "kind": kind, "level": level, "t0": clock(), "writes": [],
                      "outcome": "no"}

    @contextmanager
    def recorded(self):
        self.sql(f"BEGIN ISOLATION LEVEL {self.event['level']}")
        try:
            yield self
            self.commit()
        except (Nothing, psycopg.Error) as e:
            if isinstance(e, psycopg.Error):
                self.event.update(state=e.sqlstate, error=str(e)[:200])
                if "t_commit" in self.event:
                    self.event["outcome"] = {"08007": "here", "58030": "maybe", "57P01": "maybe", None: "maybe"}.get(e.sqlstate, "no")
            try:
                self.sql("ROLLBACK")
            except psycopg.Error:
                self.sql.conn.close()
        finally:
            self.node.wide.discard(self.id)
            self.event.setdefault("t1", clock())
            self.run.log(self.event)
            if self.event["outcome"] == "yes" and not self.is_bare:
                self.node.acked.append((self.sql.life, self.id, sorted(self.scopes)))

    def commit(self):
        if not self.scopes:
            raise Nothing
        if self.rng.random() < 0.02 and self.event["kind"] not in ("load", "pulse", "bulk"):
            self.run.is_over.wait(self.rng.uniform(0.3, 3))  # Merges, migrations and collections pass under some writers.
        if len(self.scopes) > 1 or self.event["kind"] in ("schema", "codes") or any("to" in w for w in self.event["writes"]):
            self.is_bare = False
            self.node.wide.add(self.id)
            if self.node.is_narrow:
                raise Nothing
        self.keep_apart_from_moves()
        self.event["receipts"] = [] if self.is_bare else sorted(self.scopes)
        for scope in self.event["receipts"]:
            self.sql(f"INSERT INTO receipts VALUES ({self.id}, {scope})" if scope else f"INSERT INTO global_receipts VALUES ({self.id})")
        if self.rng.random() < 0.02 and self.event["kind"] != "load":
            raise Nothing
        self.event["t_commit"] = clock()
        try:
            self.sql("COMMIT")
        finally:
            self.event["t1"] = clock()
        self.event["outcome"] = "yes"

    def keep_apart_from_moves(self):
        """A move, before a write or after it, spreads that over two scopes. So no row is both moved, and written in a folder that is about to be lost."""
        writes = [w for w in self.event["writes"] if w["table"] in MOVABLE]
        moved = {w["uid"] for w in writes if "to" in w}
        rows = {w["uid"] for w in writes} | {parent for w in writes for parent, _, _ in w["place"]}
        with self.run.moving:
            if rows:
                self.node.wide.add(self.id)
            if self.node.is_narrow:
                if rows & self.run.moved:
                    raise Nothing
                self.node.at_risk |= rows
            if any(node.is_narrow and moved & node.at_risk for node in self.run.nodes.values()):
                raise Nothing
            self.run.moved |= moved

    def wrote(self, op, table, uid, scope, fields, place=(), **more):
        """fields is {field: (value, the stamp that it replaced)}. place is the cells that had put the row in `scope`."""
        self.event["writes"].append({"op": op, "table": table, "uid": uid, "scope": scope, "fields": fields, "place": place, **more})
        self.scopes |= {scope, more.get("to")} - {None}

    def pick(self, table, count=1, region=None, hot=None):
        rows = self.node.shown.get(table, {})
        uids = [u for u, r in rows.items() if region is None or table in ("refs", "parts") or r[1] == region]
        uids = sorted(uids)[:hot] if hot else uids
        if not uids:
            raise Nothing
        return self.rng.sample(uids, min(count, len(uids)))

    def lock(self, table, uids):
        """The rows as (uid, cells, scope, place). An orphan's scope is not known."""
        where, found = f"WHERE uid IN ({', '.join(map(str, uids))})", []
        for row in self.sql(scan(table, where) if table == "bulk" else scan(table, where + " ORDER BY uid FOR UPDATE")):
            row = row[0], cells(table, row)
            if table == "parts":
                asset, by = row[1]["asset"]
                parent = self.sql(f"SELECT region, region_by FROM assets WHERE uid = {asset}")
                found.append((*row, parent[0][0], [(row[0], "asset", by), (asset, "region", parent[0][1])]) if parent else (*row, None, []))
            else:
                found.append((*row, GLOBAL, []) if table in ("refs", "notes") else (*row, row[1]["region"][0], [(row[0], "region", row[1]["region"][1])]))
        if not found:
            raise Nothing
        return found

    def one(self, table, region=None, hot=None):
        row = self.lock(table, self.pick(table, 1, region, hot))[0]
        if row[2] is None:
            raise Nothing
        return row

    def stored(self, values):
        """What the statement sends, and what a scan should then show, for each field."""
        sent, shown = {}, {}
        for field, value in values.items():
            sent[field] = shown[field] = self.id if field in ("a", "b") else value
            if field in ("body", "jpeg"):
                sent[field] = picture(self.id, field, value)
                self.event.setdefault("digests", {})[f"{field} {value}"] = digest(sent[field])
            if field == "state" or field[0] == "x":
                shown[field] = value.split("_")[0]
            sent[stamp(field)] = self.id
        return sent, shown

    def insert(self, table, scope, place=None, **values):
        uid = next(self.run.numbers)
        values = {f: values.get(f, scope if f == "region" else None) for f in FIELDS[table] if f not in ("n", "sn")}
        sent, shown = self.stored(values)
        sent.update({"n_by": self.id, "sn_by": self.id} if table == "assets" else {})
        row = self.sql(f"INSERT INTO {table} (uid, {', '.join(sent)}) VALUES ({uid}{', %s' * len(sent)}) RETURNING {columns(table)}", [*sent.values()])[0]
        shown.update({f: cells(table, row)[f][0] for f in FIELDS[table] if f in ("n", "sn")})
        place = place or [(uid, "region", self.id)] * (table != "refs")
        self.wrote("insert", table, uid, scope, {f: (v, None) for f, v in shown.items()}, place)
        return uid

    def update(self, table, row, to=None, place=None, **values):
        """It writes only if the cells are still those that were read, and each value changes."""
        uid, old, scope, old_place = row
        sent, shown = self.stored(values)
        if any(old[f][1] == self.id or old[f][0] == shown[f] and f not in ("body", "jpeg") for f in values):
            raise Nothing
        guard = "".join(f" AND {stamp(f)} IS NOT DISTINCT FROM {old[f][1] or 'NULL'}" for f in values)
        if not self.sql(f"UPDATE {table} SET {', '.join(f'{c} = %s' for c in sent)} WHERE uid = {uid}{guard}", [*sent.values()]):
            raise Nothing
        self.wrote("update", table, uid, scope, {f: (shown[f], old[f][1]) for f in values}, place or old_place, **({"to": to} if to else {}))

    def update_many(self, table, uids, field):
        rows = {r[0]: r for r in self.lock(table, uids) if r[2] is not None and r[1][field][1] != self.id}
        for uid, in self.sql(f"UPDATE {table} t SET {field} = {self.id} FROM unnest(%s::bigint[], %s::bigint[]) u (id, old)"
                             f" WHERE t.uid = u.id AND t.{field} = u.old RETURNING t.uid", [[*rows], [r[1][field][1] for r in rows.values()]]):
            self.wrote("update", table, uid, rows[uid][2], {field: (self.id, rows[uid][1][field][1])}, rows[uid][3])

    def delete(self, table, row):
        self.sql.notices.clear()
        gone = self.sql(f"DELETE FROM {table} WHERE uid = {row[0]} RETURNING {columns(table)}")
        if not gone or "region" in FIELDS[table] and cells(table, gone[0])["region"][0] != row[2]:
            raise Nothing
        self.wrote("delete", table, row[0], row[2], cells(table, gone[0]), row[3])
        for child in [json.loads(n[8:]) for n in self.sql.notices if n.startswith("deleted ") and table == "assets"]:
            self.wrote("delete", "parts", child["uid"], row[2], {f: (child[f], child[stamp(f)]) for f in FIELDS["parts"]}, [])

    def unplace(self):
        self.event["writes"] = [{**w, "scope": None} for w in self.event["writes"]]
        self.scopes = {GLOBAL, *(self.node.scopes or REGIONS)} if self.scopes else set()

    def region(self, other_than=None):
        regions = [r for r in self.node.scopes or REGIONS if r != other_than]
        if not regions:
            raise Nothing
        return self.rng.choice(regions)

    def label(self):
        return self.rng.choice(self.sql("SELECT enum_range(NULL::mood)::text[]")[0][0])


def fifty(t):
    t.is_bare = t.rng.random() < 0.3
    t.update_many("grid", t.pick("grid", 50, t.region()), t.rng.choice("ab"))


def hot_row(t):
    t.is_bare = t.rng.random() < 0.5
    table = t.rng.choice(["grid", "refs", "duty"])
    t.update_many(table, t.pick(table, 1, t.region(), hot=3), "b")


def across(t):
    t.update_many("refs", t.pick("refs", 2), "a") if t.rng.random() < 0.6 else None
    table = t.rng.choice(["grid", "assets", "parts"])
    t.update_many(table, t.pick(table, t.rng.choice([3, 12, 50]) if table == "grid" else 4), "a")


def new_asset(t):
    if len(t.node.shown.get("assets", ())) > 12 * len(t.node.scopes or REGIONS):
        raise Nothing
    region = t.region()
    uid = t.insert("assets", region, state=t.label(), size=str(t.rng.randrange(1000)))
    for _ in range(t.rng.randrange(4)):
        t.insert("parts", region, [(uid, "region", t.id)], asset=uid)


def new_part(t):
    uid, _, scope, place = t.one("assets")
    t.insert("parts", scope, place, asset=uid)


def edit(t):
    table = t.rng.choice(["assets", "assets", "parts"])
    field = t.rng.choice(["a", "b", "state", "size"]) if table == "assets" else "a"
    t.update(table, t.one(table), **{field: t.label() if field == "state" else str(t.rng.randrange(1000))})


def move(t, table="assets"):
    row = t.one(table)
    to, children = t.region(other_than=row[2]), t.sql(f"SELECT uid, asset_by FROM parts WHERE asset = {row[0]}")
    t.update(table, row, to, [(row[0], "region", t.id)], region=to)
    for child, by in children:
        t.wrote("carry", "parts", child, row[2], {}, [(child, "asset", by), (row[0], "region", t.id)], to=to)
    if t.rng.random() < 0.15:
        t.delete(table, t.lock(table, [row[0]])[0])
        t.event["writes"] = [{**w, "scope": row[2]} for w in t.event["writes"] if w["op"] == "delete"]  # Nobody else ever has the row in the new scope.
        t.event["writes"][0]["fields"]["region"] = row[1]["region"]


def new_parent(t):
    part, (uid, _, scope, place) = t.lock("parts", t.pick("parts"))[0], t.one("assets")
    t.update("parts", part, scope, [(part[0], "asset", t.id), *place], asset=uid)


def delete(t):
    table = t.rng.choice(["assets", "parts", "parts"])
    t.delete(table, t.one(table))


def codes(t):
    rng, region = t.rng, t.region()
    code, choice = region * 100 + rng.randrange(12), rng.randrange(10)
    if choice < 2:
        t.insert("codes", region, code=code, lo=10, hi=20, note=rng.choice([None, "new"]))
    elif choice < 7:
        field = ["code", "lo", "hi", rng.choice(["lo", "hi"]), "note"][choice - 2]
        row = t.one("codes", region, hot=1 if field in ("lo", "hi") else None)
        t.sql.notices.clear()
        t.update("codes", row, **{field: {"code": code, "note": rng.choice([None, f"n{t.id}"])}.get(field, rng.randrange(30))})
        t.event["cascaded"] = [int(n.split()[1]) for n in t.sql.notices if n.startswith("renumbered ")]
    elif choice == 7:
        t.insert("uses", region, code=code) if len(t.node.shown.get("uses", ())) < 8 else t.delete("uses", t.one("uses"))
    else:
        table = "codes" if choice == 8 else "uses"
        t.delete(table, t.one(table, region))


def photos(t):
    rng, count = t.rng, len(t.node.shown.get("photos", ()))
    size = lambda: rng.choice([500, 2000, 33_000, 40_000, 70_000, 200_000] * 4 + [1_200_000]) + rng.randrange(500)  # noqa: E731
    choice = rng.randrange(6)
    if choice < 2 and count < 5 * len(t.node.scopes or REGIONS):
        t.insert("photos", t.region(), body=min(size(), 90_000), jpeg=size())
    elif choice < 4:
        field = rng.choice(["a", "body", "jpeg"])
        t.update("photos", t.one("photos"), **{field: size() if field == "jpeg" else min(size(), 90_000)})
    else:
        move(t, "photos") if choice == 4 else t.delete("photos", t.one("photos"))


def later(t):
    """This table gets its scopes in the middle of the run."""
    choice = t.rng.randrange(6)
    if choice < 2 and len(t.node.shown.get("later", ())) < 30:
        t.event["had_rule"] = bool(t.sql("SELECT 1 FROM siding.scope_rules WHERE table_name::text = 'later'"))
        t.insert("later", t.region())
    elif choice < 4:
        t.update_many("later", t.pick("later", t.rng.choice([1, 5])), t.rng.choice("ab"))
    else:
        row = t.one("later")
        t.update("later", row, region=t.region(other_than=row[2])) if choice == 4 else t.delete("later", row)
    t.unplace()


def notes(t):
    """Children that take their scope from a key which may be duplicated, renumbered, moved or deleted."""
    choice, code = t.rng.randrange(8), t.node.shown.get("codes") and t.rng.choice([*t.node.shown["codes"].values()])[3]
    if choice == 0:
        return move(t, "codes")
    if choice < 3 and code and len(t.node.shown["notes"]) < 5 * len(t.node.scopes or REGIONS):
        t.sql(f"INSERT INTO notes VALUES ({(uid := next(t.run.numbers))}, {code}, {t.id})")
        t.wrote("insert", "notes", uid, GLOBAL, {"a": (t.id, None)})
    elif choice < 7:
        row = t.one("notes")
        t.update("notes", row, a=0)
        if choice == 6 and code:
            t.sql(f"UPDATE notes SET code = {code} WHERE uid = {row[0]}")
            t.event["new_code"] = row[0], code
    else:
        t.delete("notes", t.one("notes"))
    t.unplace()


def extra_column(t):
    """Writes to a column that a depot will drop."""
    row = t.one("extras")
    present = t.sql(f"SELECT to_jsonb(e) FROM extras e WHERE uid = {row[0]}")[0][0]
    name = t.rng.choice([c for c in present if c[0] == "x" and "_" not in c] or [None])
    if not name:
        raise Nothing
    row[1][name] = (present[name] and present[name].split("_")[0], present[stamp(name)])
    t.update("extras", row, **{name: t.label()})


def dismiss(t):
    entry = t.rng.choice([c for c in t.node.conflicts if c[0] == "update_delete" and c[1] != "refs"] or [None])
    if not entry or t.node.is_narrow or "uid" not in json.loads(entry[4]):
        raise Nothing
    t.event["of_row"] = json.loads(entry[4])["uid"]
    t.sql("SELECT siding.dismiss(row_id) FROM siding.conflicts WHERE row_id::text = %s", [entry[3]])
    t.event["dismissed"] = json.loads(entry[4])["uid"]
    t.scopes |= {GLOBAL, *(t.node.scopes or REGIONS)}


def schema(t):
    """depot2 changes indexes and constraints. The other depots change types and columns, and may contradict each other."""
    choice, rng = t.rng.randrange(5), t.rng
    t.scopes.add(GLOBAL)
    if t.id % 2:  # The others borrow the right. These fork the schema whenever its owner is out of reach.
        t.sql("SELECT siding.take_schema()")
    if rng.random() < 0.08:
        sql = rng.choice(["SELECT siding.set_scope_column('later', 'region', freeze => true)"] * 3 + ["SELECT siding.set_attachment('photos', 'body')"])
        t.scopes |= set(REGIONS)
    elif t.node.name == "depot2" and choice < 3:
        names = t.sql("SELECT indexname FROM pg_indexes WHERE indexname LIKE 'ix%'")
        sql = f"DROP INDEX {names[0][0]}" if len(names) > 2 else f"CREATE INDEX ix{t.id} ON {rng.choice(['grid (b)', 'assets (b)', 'codes (lo)', 'refs (a)'])}"
    elif t.node.name == "depot2":
        is_set = t.sql(NOT_NULL)[0][0]
        for uid, in [] if is_set else t.sql("SELECT uid FROM codes WHERE note IS NULL"):
            t.update("codes", t.lock("codes", [uid])[0], note=f"n{t.id}")
        sql = f"ALTER TABLE codes ALTER note {'DROP' if is_set else 'SET'} NOT NULL"
    elif choice == 0:
        sql = f"ALTER TYPE mood ADD VALUE 'm{t.id}' BEFORE '{t.label()}'"
    elif choice == 1:
        label = t.label()
        sql = f"ALTER TYPE mood RENAME VALUE '{label}' TO '{label.split('_')[0]}_{t.id}'"
    elif choice == 2:
        kind = rng.choice(["int", "bigint", "numeric", "text"])
        sql = f"ALTER TABLE assets ALTER size TYPE {kind} USING size::{kind}"
    else:
        names = t.sql("SELECT attname::text FROM pg_attribute WHERE attrelid = 'extras'::regclass AND NOT attisdropped AND attname ~ '^x[0-9]+$' ORDER BY 1")
        if len(names) > 1:
            t.event["dropped"] = names[0][0]
            t.scopes |= set(REGIONS)
        sql = f"ALTER TABLE extras DROP {names[0][0]}, DROP {names[0][0]}_by" if len(names) > 1 else f"ALTER TABLE extras ADD x{t.id} mood, ADD x{t.id}_by bigint"
    t.event["sql"] = sql
    t.sql(sql)


def bulk(t):
    """A batch is judged as one row. Only its own node changes a large one, which keeps the list of conflicts short."""
    mine = {u: r for u, r in t.node.shown.get("bulk", {}).items() if r[3] < 1000 or u in t.node.batches}
    uid, choice = t.rng.choice([*mine] or [None]), t.rng.randrange(4)
    if not uid or choice == 0 and len(mine) < 3:
        large = sum(r[3] >= 100_000 for r in t.run.nodes["depot1"].shown.get("bulk", {}).values())
        uid, region, count = next(t.run.numbers), t.region(), t.rng.choice([600, 5000] + [100_000] * 3 * (large < 2 and not t.node.is_strict))
        t.sql(f"INSERT INTO bulk SELECT {uid}, i, {region}, {t.id}, {t.id}, {t.id}, 'reading ' || i % 97 FROM generate_series(1, {count}) i")
        t.node.batches.add(uid)
        return t.wrote("insert", "bulk", uid, region, {"region": (region, None), "rows": (count, None), "a": (t.id, None)}, [(uid, "region", t.id)])
    _, old, scope, place = t.lock("bulk", [uid])[0]
    where, to = f"WHERE uid = {uid} AND a = {old['a'][1]} AND region_by = {old['region'][1]}", None
    if choice == 1 and old["rows"][0] <= 5000:
        to = t.region(other_than=scope)
    change = f"region = {to}, region_by = {t.id}" if to else f"a = {t.id}"
    if t.sql(f"DELETE FROM bulk {where}" if choice == 3 else f"UPDATE bulk SET {change} {where}") != old["rows"][0]:
        raise Nothing
    if to:
        return t.wrote("update", "bulk", uid, scope, {"region": (to, old["region"][1])}, [(uid, "region", t.id)], to=to)
    t.wrote("delete", "bulk", uid, scope, old, place) if choice == 3 else t.wrote("update", "bulk", uid, scope, {"a": (t.id, old["a"][1])}, place)


def pulse(t):
    """One row that nobody else touches, to time commits."""
    t.scopes.add((t.node.scopes or REGIONS)[0])


REQUESTS = {fifty: 8, hot_row: 8, across: 8, new_asset: 8, new_part: 8, edit: 16, move: 10, new_parent: 3, delete: 4, codes: 16, photos: 3,
            later: 8, notes: 10, extra_column: 3, dismiss: 0.3, "write_skew": 3}


class Load:
    def each(self, node, name, step, pause):
        """Calls step(client, rng) until the load ends, connecting again as need be."""
        rng, client = random.Random(f"{self.opts.seed} {node.name} {name}"), None
        while not self.is_over.wait(pause * rng.uniform(0.2, 1.8)):
            try:
                client = client if client and not client.conn.closed else Client(node)
                step(client, rng)
            except psycopg.Error as e:
                if e.sqlstate:
                    self.log({"e": "error", "node": node.name, "t": clock(), "in": name, "state": e.sqlstate, "error": str(e)[:200]})
                client and client.conn.close()
                time.sleep(0.1)
            except Exception:
                self.log({"e": "rig", "error": traceback.format_exc()})
                client and client.conn.close()
        client and client.conn.close()

    def request(self, client, rng, kind=None):
        kind = kind or rng.choices([*self.requests], [*self.requests.values()])[0]
        if kind == "write_skew":
            return self.write_skew(client, rng)
        level = rng.choice(["READ COMMITTED"] * 3 + ["REPEATABLE READ", "SERIALIZABLE"]) if kind in REQUESTS else "READ COMMITTED"
        with Txn(self, client, rng, kind.__name__, level).recorded() as t:
            kind(t)

    def write_skew(self, client, rng):
        """Two SERIALIZABLE transactions read two rows, and each writes one of them. At most one may commit."""
        with Client(client.node) as other, Txn(self, client, rng, "write_skew", "SERIALIZABLE").recorded() as first:
            uids = first.pick("duty", 2, first.region())
            read = lambda t: t.event.update(reads=t.sql(f"SELECT uid, a FROM duty WHERE uid IN ({uids[0]}, {uids[-1]})"))  # noqa: E731
            read(first)
            with Txn(self, other, rng, "write_skew", "SERIALIZABLE").recorded() as second:
                read(second)
                second.update_many("duty", uids[:1], "a")
            time.sleep(rng.choice([0, 0.05, 0.3]))
            first.update_many("duty", uids[1:] or uids, "a")

    def migrate(self, sql, rng):
        """The depots take turns, and each builds on the last edition. Two migrations side by side would leave no one right answer."""
        if not self.migrating.acquire(blocking=False):
            return
        try:
            with Txn(self, sql, rng, "migrate").recorded() as t:
                old, last = sql("SELECT max(edition) FROM limits")[0][0], self.last_migration
                if last and old != last["id"] and (last["node"], last["life"]) != (sql.node.name, sql.life):
                    raise Nothing
                t.event["how"], t.scopes = rng.choice([*MIGRATIONS]), {GLOBAL, *REGIONS}
                for statement in MIGRATIONS[t.event["how"]].format(old=old, new=t.id, kind=rng.choice(["bigint", "numeric", "text"])).split(";"):
                    sql(statement)
                sql(f"INSERT INTO editions VALUES ({t.id})")
            if t.event["outcome"] != "no":
                self.last_migration = t.event
        finally:
            self.migrating.release()

    def linger(self, sql, rng):
        """A transaction stays open while migrations arrive. It reads `limits` in many ways, and may write it, but never commits."""
        level = rng.choice(["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
        event = {"e": "linger", **sql.who(), "level": level, "t0": clock(), "reads": []}
        wait = lambda: self.is_over.wait(rng.uniform(0.5, 3))  # noqa: E731
        read = lambda how, query: event["reads"].append([how, sorted(sql(query))])  # noqa: E731
        try:
            sql(f"BEGIN ISOLATION LEVEL {level}")
            event["edition"] = sql("SELECT max(txn) FROM editions")[0][0]
            for how in rng.choices(["scan", "scan", "wait", "cursor", "function", "update"], k=3) + ["scan"]:
                if how == "cursor":
                    sql(f"DECLARE c CURSOR FOR {LIMITS}")
                    first = sql("FETCH 1 FROM c")
                    wait()
                    event["reads"].append([how, first + sql("FETCH ALL FROM c")])
                    sql("CLOSE c")
                elif how == "function":
                    read(how, "SELECT uid, speed_of(uid), edition FROM limits WHERE pg_sleep(0.2)::text = '' OR uid < 0")
                elif how == "update":
                    read(how, "UPDATE limits SET copied = speed::bigint RETURNING uid, copied::text, edition")
                elif how == "scan":
                    read(how, LIMITS)
                wait()
            sql("ROLLBACK")
        finally:
            self.log({**event, "t1": clock()})

    def listen(self, sql, rng):
        """Reads a table twice, and records whose values are new and whether siding_merges then named the table."""
        table, heard = rng.choice(["assets", "parts", "codes", "uses", "photos", "refs", "duty", "later"]), set()
        with Client(sql.node) as listener:
            listener.conn.add_notify_handler(lambda notification: heard.add(notification.payload))
            listener("LISTEN siding_merges")
            stamps = lambda: {by for row in listener(scan(table)) for _, by in cells(table, row).values()}  # noqa: E731
            before = stamps()
            self.is_over.wait(rng.uniform(0.1, 1))
            news = stamps() - before
            for _ in range(20 * bool(news)):  # It counts answers and not seconds, since the node may be paused.
                if table not in heard:
                    time.sleep(0.1)
                    listener("SELECT 1")
            self.log({"e": "listen", **listener.who(), "t": clock(), "table": table, "news": [*news], "heard": table in heard})

    def forbidden(self, sql, rng):
        statement, state = rng.choice([*FORBIDDEN.items()])
        sql("BEGIN")
        try:
            sql(statement.format(region=rng.choice(sql.node.scopes or REGIONS)))
            self.log({"e": "forbidden", **sql.who(), "sql": statement, "wanted": state, "got": "success"})
        except psycopg.IntegrityError as e:
            self.log({"e": "forbidden", **sql.who(), "sql": statement, "wanted": state, "got": e.sqlstate})
        sql("ROLLBACK")

    def snapshot(self, sql, rng, is_final=False):
        """Reads everything in one snapshot, and records how that differs from the node's last."""
        node, event = sql.node, {"e": "snapshot", **sql.who(), "t0": clock(), "final": is_final, "lookups": []}
        sql(f"BEGIN ISOLATION LEVEL {rng.choice(['REPEATABLE READ', 'SERIALIZABLE'])} READ ONLY")
        was_not_null, order = sql(NOT_NULL)[0][0], rng.sample([*FIELDS, "receipts", "conflicts"], len(FIELDS) + 2)
        found = {}
        for name in order:
            found[name] = sql({"receipts": RECEIPTS, "conflicts": CONFLICTS}.get(name) or scan(name))
            rng.random() < 0.002 and self.is_over.wait(rng.uniform(1, 8))  # Some snapshots outlast merges and collections.
        receipts, conflicts = [*map(int, (found.pop("receipts")[0][0] or "").split())], set(found.pop("conflicts"))
        shown = {table: {row[0]: row for row in rows} for table, rows in found.items()}
        event["twice"] = [t for t in found if len(found[t]) != len(shown[t])] + ["receipts"] * (len(set(receipts)) != len(receipts))
        event["not_null"] = was_not_null, sql(NOT_NULL)[0][0]  # The catalogs show the newest schema, and not the snapshot's.
        for table, field in rng.sample([("grid", "a"), ("grid", "b"), ("assets", "a"), ("assets", "n"), ("parts", "asset"), ("parts", "a"), ("codes", "code"),
                                        ("codes", "lo"), ("uses", "code"), ("photos", "a"), ("bulk", "a"), ("assets", "size"), ("assets", "state")], 5):
            known = [cells(table, r)[field][0] for r in [*shown[table].values(), *node.shown.get(table, {}).values()]]
            if known and (value := rng.choice(known)) is not None:
                key = f"(SELECT m FROM unnest(enum_range(NULL::mood)) m WHERE split_part(m::text, '_', 1) = '{value}')" if field == "state" else f"'{value}'"
                event["lookups"].append([table, field, value, sql(f"SELECT uid, count(*) FROM {table} WHERE {field} = {key} GROUP BY uid")])
        event["joined"] = sql("SELECT count(*) FROM assets s JOIN parts p ON p.asset = s.uid")[0][0], sql("SELECT count(*) FROM codes JOIN uses USING (code)")[0][0]
        event["counts"] = {table: sql(f"SELECT count(*) FROM {table}")[0][0] for table in rng.sample([*FIELDS], 3)}
        event["orphans"] = [uid for uid, in sql("SELECT uid FROM notes n WHERE NOT EXISTS (SELECT FROM codes c WHERE c.code = n.code)")]
        event["derived"] = sql("SELECT (SELECT count(*) FROM duty WHERE total IS DISTINCT FROM a + b), (SELECT count(*) FROM audit) - (SELECT count(*) FROM global_receipts)")[0]
        if is_final:
            event["extras"] = [row for row, in sql("SELECT to_jsonb(e) FROM extras e")]
        sql("ROLLBACK")
        receipts = set(receipts)
        event.update(t1=clock(), receipts=[*receipts - node.receipts], no_receipts=[*node.receipts - receipts],
                     conflicts=[*conflicts - node.conflicts], no_conflicts=[*node.conflicts - conflicts],
                     rows=[[t, r] for t in shown for u, r in shown[t].items() if node.shown.get(t, {}).get(u) != r],
                     no_rows=[u for t in node.shown for u in node.shown[t] if u not in shown[t]])
        node.shown, node.receipts, node.conflicts = shown, receipts, conflicts
        if node.name == "roamer":
            event["scopes"] = sorted({row[1] for row in shown["grid"].values()})
            node.scopes = tuple(event["scopes"]) or node.scopes
        self.log(event)

    def has(self, node, receipts):
        """The folder that answered, and which of these receipts it lacks. None if it does not answer."""
        try:
            with Client(node) as sql:
                t0, found = clock(), set(map(int, (sql(RECEIPTS)[0][0] or "").split()))
                return {**sql.who(), "t0": t0, "lacks": sorted(r for r in receipts if holds(node.scopes, r % 4) and r not in found)}
        except psycopg.Error:
            return None

    def depots(self):
        """No node with scopes may invite here, so none of them is a depot."""
        return [n for n in self.nodes.values() if not n.scopes]

    def latest(self, node, life):
        return [txn * 4 + scope for its_life, txn, scopes in node.acked[-20:] if its_life == life for scope in scopes]

    def ask_reached_depot(self, sql):
        t0, mine = clock(), self.latest(sql.node, sql.life)
        if reached := sql("SELECT siding.reached_depot()")[0][0]:
            self.log({"e": "reached_depot", **sql.who(), "t0": t0, "t1": clock(), "depots": [self.has(n, mine) for n in self.depots()]})
        return reached

    def ask_wait_for_sync(self, sql):
        node, peers = sql.node, sql.node.peers
        t0, mine, theirs = clock(), self.latest(node, sql.life), [r for p in peers for r in self.latest(p, p.life)]
        lives = {p.name: p.life for p in peers}
        if sql("SELECT siding.wait_for_sync(interval '3 seconds')")[0][0]:
            answers = [self.has(node, theirs)] + [self.has(p, [r for r in mine if holds(p.scopes, r % 4)]) for p in peers]
            self.log({"e": "wait_for_sync", **sql.who(), "t0": t0, "t1": clock(), "lives": {**lives, node.name: sql.life}, "answers": answers})

    def look(self, sql, uid, is_final=False):
        for field in "body", "jpeg":
            event = {"e": "look", **sql.who(), "uid": uid, "field": field, "final": is_final, "t0": clock()}
            try:
                event["found"] = sql(f"SELECT {stamp(field)}, length({field}), md5({field}) FROM photos WHERE uid = {uid}")
            except psycopg.Error as e:
                event.update(state=e.sqlstate, error=str(e)[:200])
            self.log({**event, "t1": clock()})

    def ask(self, sql, rng):
        choice = rng.randrange(3)
        if rng.random() < 0.3:
            self.forbidden(sql, rng)
        if choice == 0 and sql.node.scopes:
            self.ask_reached_depot(sql)
        elif choice == 1 and sql.node.name != "roamer":
            self.ask_wait_for_sync(sql)
        elif sql.node.shown.get("photos"):
            self.look(sql, rng.choice([*sql.node.shown["photos"]]))


def holds(scopes, scope):
    """Only a node that holds everything surely holds a scope that is not known."""
    return not scopes or scope == GLOBAL or scope in scopes


# ---------------------------------------------------------------- the faults

class Faults:
    def away(self, seconds):
        self.is_over.wait(seconds)

    def up(self, node):
        try:
            socket.create_server(("127.0.0.1", node.port)).close()
        except OSError:  # Another program took the port while the node was down.
            node.port = fleet.free_port()
        node.start(False)

    def down(self, node, sig=signal.SIGKILL):
        if node.proc.poll() is not None:
            self.log({"e": "exited", "node": node.name, "t": clock(), "status": node.proc.returncode})
            return
        node.proc.send_signal(sig)
        try:
            node.proc.wait(60)
        except subprocess.TimeoutExpired:
            self.log({"e": "exited", "node": node.name, "t": clock(), "status": "it ignored SIGTERM for 60 s"})
            node.proc.kill()
            node.proc.wait()

    @contextmanager
    def severed(self, links, up=True, down=True):
        def apply(change):
            with self.link_lock:
                for link in links:
                    change(self.cuts[link], (up, down))
                    link.cut(any(c[0] for c in self.cuts[link]), any(c[1] for c in self.cuts[link]))
        apply(list.append)
        t0 = clock()
        try:
            yield
        finally:
            self.log({"e": "cut", "links": [self.links[link] for link in links], "t0": t0, "t1": clock()})
            apply(list.remove)

    def links_of(self, node):
        return [link for link, ends in self.links.items() if node.name in ends and link in self.nodes[ends[0]].links.values()]

    def kill(self, node, rng):
        self.down(node)
        self.away(rng.choice([0, 1, 4]))
        self.up(node)

    def restart(self, node, rng):
        self.down(node, signal.SIGTERM)
        self.up(node)

    def pause(self, node, rng):
        node.proc.send_signal(signal.SIGSTOP)
        self.away(rng.choice([0.5, 2, 4, 8]))
        node.proc.send_signal(signal.SIGCONT)

    def cut(self, node, rng):
        with self.severed(self.links_of(node)):
            self.away(rng.choice([2, 5, 10, 20]))

    def cut_link(self, node, rng):
        with self.severed([rng.choice(self.links_of(node))]):
            self.away(rng.choice([3, 8, 15]))

    def one_way(self, node, rng):
        up = rng.random() < 0.5
        with self.severed(self.links_of(node), up, not up):
            self.away(rng.choice([2, 5, 10]))

    def sync_mode(self, node, rng):
        if not node.state(f"SELECT siding.set_sync_mode('{rng.choice(['paused', 'rows'])}')"):
            self.away(rng.choice([1, 4, 10]))
        rig.until(lambda: not node.state("SELECT siding.set_sync_mode('all')"), 20, 0.5)

    def slow(self, node, rng):
        """The links stay so, also while the nodes come to agree."""
        choices = [Profile(5, 200, 0.01), Profile(5, 200, 0.03), Profile(2, 400, 0.03, 400)] if node.scopes and not node.is_strict else [Profile(20, 60, 0.01)]
        profile = rng.choice(choices)
        for link in node.links.values():
            link.profile = profile
        with self.severed([*node.links.values()], False, False):
            pass

    def wrong_clock(self, node, rng):
        self.down(node)
        skew = rng.choice([0, 0, 0, 3, -3, 20, 3600, -3600, 200_000, -200_000] + [10**9, -10**9] * bool(node.scopes))
        node.skew, node.env = skew, skewed(skew) if skew else {}
        self.up(node)

    def full_disk(self, node, rng):
        disk = os.statvfs(node.dir)
        size = (disk.f_blocks - disk.f_bfree) * disk.f_frsize + rng.choice([4096, 300_000, 3_000_000])
        subprocess.run(["mount", "-o", f"remount,size={size}", node.dir], capture_output=True)
        self.away(rng.choice([3, 8]))
        if rng.random() < 0.3 and self.answers(node):
            self.kill(node, rng)
            self.away(4)
        subprocess.run(["mount", "-o", "remount,size=2g", node.dir], check=True)

    def answers(self, node):
        return self.has(node, []) is not None

    def copy(self, node, rng):
        """A copy of the stopped node's folder, or a backup of the running node."""
        if node.was_revoked or not self.answers(node):
            return
        path, life, t0 = self.fleet.dir / f"copy-{next(self.numbers)}", node.life, clock()
        path.mkdir()
        if is_backup := rng.random() < 0.5:
            done = subprocess.run([self.opts.bin, "backup", "--data", node.dir, path / "backup"], capture_output=True, text=True)
            if done.returncode:
                return self.log({"e": "note", "node": node.name, "t": clock(), "what": f"no backup: {done.stderr[-200:]}"})
        else:
            self.down(node, rng.choice([signal.SIGTERM, signal.SIGKILL]))
            subprocess.run(["cp", "-a", f"{node.dir}/.", path], check=True)
            self.up(node)
        if node.copy:
            shutil.rmtree(node.copy["path"])
        node.copy = {"path": str(path), "is_backup": is_backup, "life": life, "t": t0}

    def secure(self, node):
        """Waits until the node's transactions of several scopes are on another depot, so that no half of one is lost for good."""
        node.at_risk, node.is_narrow = set(), True
        if not rig.until(lambda: not node.wide, 8) or not (asked := clock()):
            return None
        try:
            with Client(node) as sql:
                mine = [*map(int, sql(RECEIPTS)[0][0].split())]
        except psycopg.Error:
            return None
        others = [n for n in self.nodes.values() if not n.scopes and n is not node]
        return rig.until(lambda: any((found := self.has(n, mine)) and not found["lacks"] for n in others if not n.is_hurt), 8, 0.5) and asked

    def lose_folder(self, node, secured, copy):
        for path in node.dir.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        node.life += 1
        self.log({"e": "folder", "node": node.name, "life": node.life, "t": clock(), "secured": secured, "copy": copy})
        if copy:
            restore = [self.opts.bin, "restore", "--data", node.dir, f"{copy['path']}/backup"]
            done = subprocess.run(restore if copy["is_backup"] else ["cp", "-a", f"{copy['path']}/.", node.dir], capture_output=True, text=True)
            done.returncode and self.log({"e": "restore_failed", "node": node.name, "error": done.stderr[-300:]})

    def replace_folder(self, node, rng, copy):
        if not self.losing.acquire(blocking=False):
            return
        try:
            invite = None if copy else self.invite(node)
            secured = clock() if node.scopes and len(node.scopes) == 1 and node.name != "roamer" else self.secure(node)
            if not secured or not (copy or invite):
                return
            if node.scopes and rng.random() < 0.5:  # The folder goes at the moment when reached_depot() says that it may.
                try:
                    with Client(node) as sql:
                        asked = rig.until(lambda: (t0 := clock()) and sql("SELECT siding.reached_depot()")[0][0] and t0, 6, 0.01)
                        asked and self.log({"e": "reached_depot", **sql.who(), "t0": asked, "t1": clock(), "depots": [None]})
                except psycopg.Error:
                    pass
            else:
                with self.severed(rng.sample(links := self.links_of(node), rng.randint(0, len(links)))):
                    self.away(rng.choice([0, 1, 3]))
                    self.down(node)
            node.proc.poll() is None and self.down(node)
            self.lose_folder(node, secured, copy)
            if not copy:
                node.invite, node.copy = invite, None
            with self.severed(self.links_of(node) if copy and rng.random() < 0.4 else []):
                self.up(node)
                self.away(rng.choice([1, 5]))
        finally:
            node.is_narrow = False
            self.losing.release()

    def invite(self, node):
        scopes = f"ARRAY{[str(s) for s in node.scopes]}, " if node.scopes else ""
        for depot in [n for n in self.nodes.values() if not n.scopes and n is not node and not n.is_hurt]:
            try:
                return depot.one(f"SELECT siding.create_invite({scopes}valid_for => '100 years')")
            except psycopg.Error:
                pass

    def order(self, rng, sql):
        depot = rng.choice([n for n in self.nodes.values() if not n.scopes and not n.is_hurt] or [self.nodes["depot1"]])
        try:
            self.log({"e": "note", "t": clock(), "what": f"{depot.name}: {sql}"})
            return depot.rows(sql)
        except psycopg.Error as e:
            self.log({"e": "note", "t": clock(), "what": f"{sql}: {e}"})

    def new_scopes(self, node, rng):
        scopes = [str(s) for s in rng.sample(REGIONS, rng.choice([1, 1, 2]))]
        try:
            name = node.one("SELECT key FROM siding.nodes WHERE is_local")  # Its name also stands for the keys from before a wipe.
        except psycopg.Error:
            name = node.name
        self.order(rng, f"SELECT siding.set_scopes('{name}', ARRAY{scopes})")

    def revoke(self, node, rng):
        """The tablet is shut out, goes on writing, and joins again. Its old copies have a key that is no good."""
        if (invite := self.invite(node)) and self.answers(node) and self.order(rng, f"SELECT siding.revoke('{node.name}')"):
            node.copy, node.was_revoked = None, True
            self.away(rng.choice([1, 4, 8]))
            self.down(node, signal.SIGTERM)
            node.invite = invite
            self.up(node)

    def put_back(self, node, rng):
        self.replace_folder(node, rng, node.copy) if node.copy else self.copy(node, rng)

    def empty(self, node, rng):
        self.replace_folder(node, rng, None)

    def other_depots(self, node, rng):
        """The node is sent to as many other depots as it had, with whatever it has not delivered."""
        with self.severed(self.links_of(node)):
            self.away(rng.choice([0, 2, 5]))
            self.down(node, rng.choice([signal.SIGTERM, signal.SIGKILL]))
        mates = [p for p in node.peers if p.scopes]
        depots = rng.sample(self.depots(), len(node.peers) - len(mates))
        links = {d.name: Link(self.fleet.emu, d.sync_port, rig.LAN) for d in depots}
        with self.link_lock:
            self.links = {**self.links, **{link: (node.name, name) for name, link in links.items()}}
        node.peers, node.links = depots + mates, {**links, **{p.name: node.links[p.name] for p in mates}}
        self.up(node)

    @contextmanager
    def witness(self, depot, rng):
        """A tablet that calls the depot, and that no other fault touches meanwhile. No other folder is lost meanwhile either."""
        if not self.losing.acquire(timeout=5):
            yield None
            return
        with self.link_lock:
            free = [n for n in self.nodes.values() if depot in n.peers and n.scopes and not (n.is_hurt or n.is_strict or n.name == "roamer")]
            if tablet := rng.choice(free or [None]):
                tablet.is_hurt = True
        try:
            yield tablet
        except psycopg.Error as e:
            self.log({"e": "note", "t": clock(), "what": f"the witness {tablet.name}: {e}"})
        finally:
            depot.is_narrow = False
            if tablet:
                tablet.is_hurt = False
            self.losing.release()

    def alone_together(self, depot, tablet):
        return self.severed([link for link in {*self.links_of(depot), *self.links_of(tablet)} if link is not tablet.links[depot.name]])

    def deliver(self, sql, rng):
        """Commits 50 rows, and waits until reached_depot() is true of them. Gives their receipts and the commit's number, or None."""
        with Txn(self, sql, rng, "fifty").recorded() as t:
            t.update_many("grid", t.pick("grid", 50, t.region()), "a")
        number = sql("SELECT siding.last_commit()")[0][0]
        if t.event["outcome"] == "yes" and rig.until(lambda: sql(f"SELECT siding.reached_depot({number})")[0][0], 8):
            return [t.id * 4 + scope for scope in t.scopes], number

    def ask_again(self, sql, delivered, why, has_heard, depots):
        """Once the tablet has heard what became of its depot, it may say true only if one of `depots` has the commit."""
        receipts, number = delivered
        if rig.until(has_heard, 12, 0.01):
            event = {"e": "reached_again", **sql.who(), "why": why, "txn": receipts[0] // 4, "t0": clock()}
            event["at_once"] = sql(f"SELECT siding.reached_depot({number})")[0][0]
            if rig.until(lambda: sql(f"SELECT siding.reached_depot({number})")[0][0], 3, 0.01):
                event["depots"] = [self.has(n, receipts) for n in depots]
            self.log(event)

    def restore_sole_depot(self, depot, rng):
        """The only depot that has a tablet's commit is put back. Cut off from the other scopes, it may have to hold the tablet's batch back."""
        if not depot.copy:
            self.copy(depot, rng)
            self.away(5)
        with self.witness(depot, rng) as tablet:
            if not (tablet and depot.copy and (secured := self.secure(depot))):
                return
            with self.alone_together(depot, tablet), Client(tablet) as sql:
                if delivered := self.deliver(sql, rng):
                    self.down(depot)
                    self.lose_folder(depot, secured, depot.copy)
                    self.up(depot)
                    self.ask_again(sql, delivered, "restored", lambda: self.shows_any(sql, self.latest(depot, depot.life)), self.depots())

    def shows_any(self, sql, receipts):
        return sql("SELECT count(*) FROM receipts WHERE txn = ANY (%s::bigint[])", [[r // 4 for r in receipts]])[0][0]

    def revoke_sole_depot(self, depot, rng):
        """The only depot that has a tablet's commit is stopped and revoked. Later it joins again, with its folder."""
        with self.witness(depot, rng) as tablet:
            if not (tablet and (invite := self.invite(depot))):
                return
            with Client(tablet) as sql:
                with self.alone_together(depot, tablet):
                    if not (delivered := self.deliver(sql, rng)):
                        return
                    self.down(depot)
                try:
                    if self.order(rng, f"SELECT siding.revoke('{depot.name}', force => true)"):
                        depot.copy, depot.was_revoked, depot.invite = None, True, invite
                        has_heard = lambda: sql(f"SELECT bool_and(shut_out IS NOT NULL) FROM siding.nodes WHERE name = '{depot.name}'")[0][0]  # noqa: E731
                        self.ask_again(sql, delivered, "revoked", has_heard, [n for n in self.depots() if n is not depot])
                finally:
                    self.up(depot)

    def leave(self):
        """One node dies under load, and stays away until the others agree."""
        with self.losing:
            with self.link_lock:
                node = self.rng.choice([n for n in self.nodes.values() if not n.is_hurt and n.name != "roamer"])
                node.is_hurt = True
            if node.scopes and len(node.scopes) == 1 or self.secure(node):
                self.down(node)
                self.gone = node
                self.log({"e": "fault", "fault": "leave", "node": node.name, "t0": clock(), "t1": clock()})
            time.sleep(3)

    def hurt(self, number):
        rng = random.Random(f"{self.opts.seed} faults {number}")
        while self.faults and not self.is_over.wait(rng.uniform(0.3, 2.5)):
            name = rng.choices([*self.faults], [*self.faults.values()])[0]
            with self.link_lock:
                free = [n for n in self.nodes.values() if not n.is_hurt]
                fit = [n for n in free if {"full_disk": n.is_mounted, "put_back": n.copy, "new_scopes": n.name == "roamer", "empty": n.name != "roamer",
                                           "other_depots": n.scopes and not n.is_strict and n.name != "tablet1a", "restore_sole_depot": not n.scopes,
                                           "revoke_sole_depot": not n.scopes and not any(d.was_revoked for d in self.depots()),
                                           "revoke": n.name in ("tablet1a", "tablet1b", "tablet3a") and not n.was_revoked}.get(name, True)]
                if not fit and name != "put_back":
                    continue
                node = rng.choice(fit or free)
                node.is_hurt = True
            event = {"e": "fault", "fault": name, "node": node.name, "t0": clock()}
            try:
                getattr(self, name)(node, rng)
            except Exception:
                self.log({"e": "rig", "error": traceback.format_exc()})
            self.log({**event, "t1": clock()})
            node.is_hurt = False


FAULTS = {"kill": 5, "restart": 2, "pause": 3, "cut": 4, "cut_link": 3, "one_way": 2, "slow": 2, "wrong_clock": 2, "full_disk": 2, "copy": 3, "put_back": 5, "empty": 2,
          "new_scopes": 4, "sync_mode": 1, "revoke": 1, "other_depots": 3, "restore_sole_depot": 3, "revoke_sole_depot": 1}


# ---------------------------------------------------------------- one run

class Run(Load, Faults):
    def __init__(self, opts, nodes, path):
        self.opts, self.fleet, self.file, self.nodes = opts, nodes, open(path, "w"), {}
        self.numbers, self.is_over, self.cuts, self.links = itertools.count(1), threading.Event(), defaultdict(list), {}
        self.log_lock, self.link_lock, self.losing = threading.Lock(), threading.Lock(), threading.Lock()
        self.moving, self.moved = threading.Lock(), set()
        self.migrating, self.last_migration = threading.Lock(), None
        self.rng, self.gone = random.Random(opts.seed), None
        lean = lambda choices: self.rng.choice(choices) if opts.seed % 4 else 1  # noqa: E731  Most seeds lean towards some kinds.
        self.faults = {name: weight * lean([0.01, 1, 1, 4]) for name, weight in FAULTS.items() if name not in opts.without}
        self.requests = {kind: weight * lean([0.2, 1, 1, 4]) for kind, weight in REQUESTS.items() if getattr(kind, "__name__", kind) not in opts.without}

    def log(self, event):
        line = json.dumps(event)
        with self.log_lock:
            self.file.closed or self.file.write(line + "\n")

    def add(self, name, peers=(), scopes=None, flags=(), listens=False, on_tmpfs=False, clone_of=None):
        node = self.fleet.add(name, [self.nodes[p] for p in peers], scopes, ["--collect-every-ms", self.collect_ms, "--log", "info,siding_sync=debug", *flags], start=False)
        node.__dict__.update(life=0, skew=0, copy=None, shown={}, receipts=set(), conflicts=set(), acked=[], wide=set(), batches=set(),
                             is_hurt=False, is_narrow=False, was_revoked=False, is_strict="--strict" in flags)
        node.sync_port = node.sync_port or (fleet.free_port() if listens else None)
        node.flags += [] if scopes else ["--cache-mb", "256"]
        node.dir.mkdir()
        node.is_mounted = on_tmpfs and not subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g,mode=700", "none", node.dir], capture_output=True).returncode
        node.invite = self.invite(node) if peers and not clone_of else None
        if clone_of:
            clone_of.stop()
            subprocess.run(["cp", "-a", f"{clone_of.dir}/.", node.dir], check=True)
            clone_of.start()
        self.nodes[name] = node
        self.links.update({link: (name, peer) for peer, link in node.links.items()})
        quorum = len(peers) if "--strict-quorum" not in flags else 1
        self.log({"e": "node", "node": name, "scopes": scopes, "peers": peers, "quorum": node.is_strict and quorum, "on_tmpfs": node.is_mounted,
                  "origin": (clone_of or node).name})
        return node.start()

    def set_up(self):
        seed = self.opts.seed
        self.log({"e": "run", "seed": seed, "without": self.opts.without})
        self.collect_ms = 5000 if seed % 5 == 0 else 200
        depot = self.add("depot1")
        depot.run([SCHEMA])
        with Client(depot) as sql, Txn(self, sql, random.Random(0), "load").recorded() as t:
            for table, count in ("grid", 80), ("duty", 4), ("extras", 4), ("refs", 4):
                for region in REGIONS * count:
                    t.insert(table, GLOBAL if table == "refs" else region)
        self.add("depot2", ["depot1"], on_tmpfs=seed % 2 == 0)
        self.add("depot3", ["depot1", "depot2"], on_tmpfs=seed % 2 == 1)
        depot.stop()
        depot.peers, depot.links = [self.nodes["depot2"]], {"depot2": Link(self.fleet.emu, self.nodes["depot2"].sync_port, rig.LAN)}
        self.links[depot.links["depot2"]] = ("depot1", "depot2")
        depot.start()
        self.add("regional", ["depot1", "depot3"], (1, 2), listens=True)
        self.add("strict", ["depot1", "depot2"], (1, 2), ["--strict"] + ["--strict-quorum", "1"] * (seed % 3 == 0))
        self.add("tablet1a", ["regional"], (1,), ["--attachments-mb", "1"], listens=True)
        self.add("tablet1b", ["depot2", "tablet1a"], (1,), on_tmpfs=True)
        self.add("tablet23", ["depot2", "depot3"], (2, 3), ["--attachments-mb", "0"], listens=True, on_tmpfs=seed % 4 < 2)
        self.add("tablet3a", ["depot3"], (3,), listens=True)
        self.add("tablet3b", ["depot1", "tablet3a", "tablet23"], (3,))
        self.add("roamer", ["depot1", "depot3"] + ["tablet23"] * (seed % 2), (2,))
        if seed % 3 == 2:
            self.add("clone", ["depot1", "tablet3a"], (3,), clone_of=self.nodes["tablet3b"])
        self.fleet.settle()

    def load(self):
        writers, readers = [], []
        for node in self.nodes.values():
            writers += [(node, f"writer{i}", self.request, 0.12) for i in (1, 2)] + [(node, "pulse", lambda s, r: self.request(s, r, pulse), 0.3)]
            writers += [(node, "bulk", lambda s, r: self.request(s, r, bulk), 15 if self.opts.seed % 3 == 1 else 40)] * ("bulk" not in self.opts.without)
            writers += [(node, "schema", lambda s, r: self.request(s, r, schema), 4)] * (node.name in ["depot1", "depot2"] + ["depot3"] * (self.opts.seed % 2) and "schema" not in self.opts.without)
            writers += [(node, "migrate", self.migrate, 5)] * (not node.scopes and "migrate" not in self.opts.without)
            writers += [(node, "reader", self.snapshot, 0.4), (node, "linger", self.linger, 1), (node, "listener", self.listen, 2)]
            readers += [(node, "asker", self.ask, 1.5)]
        threads = [threading.Thread(target=self.each, args=args, daemon=True) for args in writers]
        threads += [threading.Thread(target=self.hurt, args=(i,), daemon=True) for i in range(self.rng.choice([2, 3, 4]))]
        for thread in threads + [threading.Thread(target=self.each, args=args, daemon=True) for args in readers]:
            thread.start()
        time.sleep(self.opts.seconds)
        "leave" in self.opts.without or self.leave()
        self.is_over.set()
        end = clock() + 120
        for thread in threads:
            thread.join(max(0, end - clock()))
        if hung := [f"{t._args[0].name} {t._args[1]}" for t in threads if t.is_alive() and len(t._args) > 1]:
            self.log({"e": "hung", "clients": hung})

    def results(self, node):
        """Digests of answers, under keys that are equal where the answers must be."""
        if node.name == "roamer" and isinstance(found := rig.answer(node, "SELECT DISTINCT region FROM grid ORDER BY 1"), list):
            node.scopes = tuple(int(region) for region, in found) or node.scopes
        queries = [scan(t) for t in FIELDS if t != "bulk"] + [
            CONFLICTS, RECEIPTS, "SELECT * FROM extras", "SELECT * FROM notes", "SELECT * FROM limits", "SELECT _row_id, uid, state, size FROM assets ORDER BY state LIMIT 9", "SELECT enum_range(NULL::mood)",
            "SELECT s.uid, p.uid FROM assets s JOIN parts p ON p.asset = s.uid", "SELECT c.uid, u.uid FROM codes c FULL JOIN uses u USING (code)",
            "SELECT a, count(*), array_agg(uid) FROM grid GROUP BY a", "SELECT DISTINCT ON (code) uid FROM codes", "SELECT uid FROM grid WHERE b > 0 LIMIT 7",
            "SELECT md5(string_agg(uid || ' ' || n || ' ' || a, '')) FROM bulk", "SELECT indexname FROM pg_indexes WHERE schemaname = 'public'",
            "SELECT row_id, written_at FROM siding.conflicts WHERE table_name <> 'bulk'", "SELECT * FROM pg_enum", "SELECT oid, relname, relnatts FROM pg_class",
            "SELECT attrelid, attname, atttypid, attnum, attnotnull FROM pg_attribute WHERE attrelid IN ('extras'::regclass, 'assets'::regclass)",
            "EXPLAIN SELECT * FROM bulk JOIN assets USING (a) WHERE bulk.n < 50", "SELECT uid, n FROM bulk WHERE a > 0 LIMIT 5 OFFSET 700"]
        keyed = [(f"nodes with {node.scopes or 'everything'}: {q}", q) for q in queries]
        keyed += [(f"all nodes: {q}", q) for q in [scan("refs", "ORDER BY uid"), "SELECT txn FROM global_receipts ORDER BY 1"]]
        scopes_of_roamer = "SELECT scopes::text[] FROM siding.nodes WHERE name = 'roamer'"
        keyed += [("the roamer's scopes", "SELECT array_agg(DISTINCT region::text) FROM grid" if node.name == "roamer" else
                   f"SELECT array_agg(s ORDER BY s) FROM unnest(({scopes_of_roamer})) s")]
        keyed += [("commits that no depot has", "SELECT on_no_depot FROM siding.unsynced" if node.name == "roamer" else "SELECT 0::bigint")]
        for s in node.scopes or REGIONS:
            where = f"WHERE region = {s}"
            queries = [scan(t, where) + " ORDER BY uid" for t in FIELDS if "region" in FIELDS[t]] + [f"SELECT txn FROM receipts {where} ORDER BY 1"]
            queries += [scan("parts", f"WHERE asset IN (SELECT uid FROM assets {where}) ORDER BY uid"), f"SELECT siding.fingerprint('{s}')"]
            keyed += [(f"scope {s}: {q}", q) for q in queries]
        try:
            with fleet.connect(node.port) as conn:
                return {key: [*map(str, conn.execute(q).fetchall())] for key, q in keyed}
        except psycopg.Error as e:
            return {"all nodes: SELECT 1": [str(e)[:300]]}

    def awaits_gone_peer(self, node, found):
        """A strict node that has restarted takes no login until it has reached the peers that it needs. It must reach all but that one."""
        needs_it = node.is_strict and "--strict-quorum" not in node.flags and self.gone in node.peers
        awaited = str(found.get("all nodes: SELECT 1")).partition("it is strict, and waits for")[2]
        return needs_it and len(set(re.findall(r"peer \d+", awaited))) == 1

    def agree(self, stage):
        """It goes on long after the 60 s, to tell slow from stuck."""
        began, nodes = clock(), [n for n in self.nodes.values() if n is not self.gone]
        while True:
            asked = clock() - began
            with ThreadPoolExecutor(4) as pool:
                answers = dict(zip([n.name for n in nodes], pool.map(self.results, nodes)))
            answers = {name: found for name, found in answers.items() if not self.awaits_gone_peer(self.nodes[name], found)}
            groups = defaultdict(dict)
            for name, found in answers.items():
                for key, rows in {"all nodes: SELECT 1": [], **found}.items():
                    groups[key][name] = rows
            differing = {key: found for key, found in groups.items() if len({tuple(rows) for rows in found.values()}) > 1}
            event = {"e": "answers", "stage": stage, "after": asked, "digests": {k: {n: digest(str(r).encode())[:8] for n, r in f.items()} for k, f in groups.items()}}
            if differing and asked > 50:
                event["odd_rows"] = {key: {n: sorted(set(rows) - set.intersection(*map(set, found.values())))[:3] for n, rows in found.items()}
                                     for key, found in differing.items() if RECEIPTS not in key}
                event["errors"] = {n.name: rig.answer(n, "SELECT name, last_error FROM siding.peers WHERE last_error !~ 'silent'") for n in nodes}
                event["peers"] = {n.name: rig.answer(n, "SELECT to_jsonb(p) FROM siding.peers p") for n in nodes}
            self.log(event)
            if not differing or asked > self.opts.patience:
                break
            time.sleep(1)
        for node in nodes:
            try:
                with Client(node) as sql:
                    self.snapshot(sql, random.Random(0), is_final=not differing and not self.gone)
            except psycopg.Error as e:
                self.log({"e": "note", "node": node.name, "t": clock(), "what": str(e)[:300]})
        return not differing

    def last_look(self, node):
        if node.proc.poll() is None and self.answers(node):
            with Client(node) as sql:
                for uid in [*node.shown["photos"]][:30 if not node.scopes else 3]:
                    self.look(sql, uid, is_final=True)
            self.log({"e": "self_check", "node": node.name, "found": rig.answer(node, "SELECT * FROM siding.check()")[:300]})

    def finish(self):
        if self.gone:
            self.opts.keep |= not self.agree("with one node gone")
            self.up(self.gone)
            self.gone = None
        if self.agree("after the load"):
            with ThreadPoolExecutor(5) as pool:
                [*pool.map(self.last_look, self.nodes.values())]
            for node in self.nodes.values():
                self.down(node)
                self.up(node)
            for node in self.nodes.values():
                rig.until(lambda: self.answers(node), 60)
            self.add("new_depot", ["depot3"])
            self.add("new_tablet", ["depot1"], (2, 3))
            self.agree("after a crash of all, with two new nodes")
        else:
            self.opts.keep = True
        for node in self.nodes.values():
            log = Path(f"{node.dir}.log").read_text(errors="replace")
            "panicked" in log and self.log({"e": "exited", "node": node.name, "status": log[log.find("panicked"):][:400]})
            node.proc.poll() is not None and self.down(node)

    def close(self):
        self.is_over.set()
        with self.log_lock:
            self.file.close()
        for node in self.nodes.values():
            node.proc.kill()
            node.proc.wait()
            if node.is_mounted:
                self.opts.keep and subprocess.run(["cp", "-a", node.dir, f"{node.dir}.kept"])
                subprocess.run(["umount", "-l", node.dir])


# ---------------------------------------------------------------- the checker, which reads nothing but the record

class Checker:
    def __init__(self, events):
        self.problems, self.figures, self.of = [], Counter(), defaultdict(list)
        for event in events:
            self.of[event["e"]].append(event)
        self.nodes, self.txns = {n["node"]: n for n in self.of["node"]}, {t["id"]: t for t in self.of["txn"]}
        self.without = self.of["run"][0]["without"]
        self.writes, self.deletes, self.table, self.pasts = defaultdict(dict), defaultdict(list), {}, {}  # writes[uid, field][txn] is (value, saw, write)
        for t in self.txns.values():
            for w in t["writes"]:
                self.table[w["uid"]] = w["table"]
                if w["op"] == "delete":
                    self.deletes[w["uid"]].append((t, w))
                for field, (value, saw) in w["fields"].items() if w["op"] != "delete" else ():
                    self.writes[w["uid"], field][t["id"]] = (value, saw, w)
        self.finals, self.first_shown = {}, {}
        self.new_codes = {tuple(t["new_code"]) for t in self.txns.values() if "new_code" in t and t["outcome"] != "no"}
        self.cascades = defaultdict(list)
        for t in self.txns.values():
            for uid in t.get("cascaded", ()):
                self.cascades[uid].append(t)
        for step in self.snapshots, self.answers, self.after_loss, self.lost_updates, self.dropped_columns, self.calls, self.open_transactions, self.photographs, self.lost_attachments, self.agreement:
            step()

    def broke(self, promises, what):
        self.problems.append((promises, what))

    def name(self, txn):
        t = self.txns.get(txn)
        return f"#{txn} ({t['kind']} on {t['node']}/{t['life']}, {t['outcome']})" if t else f"#{txn} (unknown)"

    def past(self, cell, txn):
        """The writes of the cell that this one replaced, directly or not."""
        chain = []
        while txn in self.writes[cell] and (cell, txn) not in self.pasts and txn not in chain:
            chain.append(txn)
            txn = self.writes[cell][txn][1]
        known = self.pasts.get((cell, txn), frozenset())
        for later in reversed(chain):
            known = self.pasts[cell, later] = known | {txn}
            txn = later
        return known

    def beats(self, cell, txn, other):
        """The promise by which txn's write of the cell must win against the other's, if any."""
        if other in self.past(cell, txn):
            return "B10 D15"
        if txn == other or txn in self.past(cell, other):
            return None
        t, o = self.txns[txn], self.txns[other]
        if t["t0"] + min(t["skew"], 0) > o["t1"] + 0.03:
            fast = [f["t1"] + f["skew"] for f in map(self.txns.get, self.writes[cell]) if f["skew"] > 0 and f["t0"] <= o["t1"]]
            return "B10 B12 D14" if t["t0"] + min(t["skew"], 0) > max(fast, default=0) + 0.03 else None

    def during(self, node, t0, t1, faults):
        return any(f["node"] == node and f["fault"] in faults and f["t0"] <= t1 and t0 <= f["t1"] for f in self.of["fault"])

    def answers(self):
        """What each transaction was told, and how soon."""
        ordinary = {None, "40001", "40P01", "57P01", "57P03"}
        expected = {"codes": {"23505", "23503", "23514", "23502"}, "schema": {"23502", "22023", "42703"}, "extra_column": {"42703", "22P02"}, "edit": {"22P02"},
                    "new_asset": {"22P02"}, "new_part": {"23503"}, "new_parent": {"23503"}, "jpeg": {"58P01"}, "body": {"58P01"}, "later": {"42501"}, "notes": {"23503", "42501"}}
        # A row can be closed only after a rule was made, and only if it was inserted without one.
        rules = [t["t0"] for t in self.txns.values() if "set_scope_column('later'" in t.get("sql", "") and t["outcome"] != "no"]
        closable = {w["uid"] for t in self.txns.values() if not t.get("had_rule") for w in t["writes"] if (w["op"], w["table"]) == ("insert", "later")}
        for e in [*self.txns.values(), *self.of["error"], *self.of["look"]]:
            node, kind = self.nodes[e["node"]], e.get("kind") or e.get("in") or e["field"]
            allowed = ordinary | expected.get(kind, set()) | ({"58000", "08007"} if node["quorum"] else set()) | ({"53100", "58030"} if node["on_tmpfs"] else set())
            allowed |= {"42501", "23503", "58P01"} if e["node"] == "roamer" else set()
            needs_schema = kind in ("schema", "migrate") or (kind == "dismiss" and e["node"].startswith("depot") and e.get("of_row") in closable and any(t0 < e.get("t1", 0) for t0 in rules))
            allowed |= {"55P03"} if needs_schema and "the right to change the schema" in e.get("error", "") else set()
            is_closed = 'table "later" that is closed until' in e.get("error", "") and any(t0 < e.get("t1", 0) for t0 in rules)
            allowed |= {"55000"} if kind == "later" and is_closed else set()
            allowed |= {"55000"} if kind == "dismiss" and is_closed and e["of_row"] in closable and not e["node"].startswith("depot") else set()
            self.figures[f"state {e.get('state')}"] += "state" in e
            if e.get("state") not in allowed:
                self.broke("D41", f"{kind} #{e.get('id')} on {e['node']} got {e['state']}: {e['error']}")
        for e in self.of["exited"] + self.of["hung"]:
            self.broke("D41", f"a node exited, panicked or hung: {e}")
        for e in self.of["restore_failed"]:
            self.broke("D6", str(e))
        for e in self.of["rig"]:
            self.broke("RIG", e["error"][-600:])
        replaced, serials, by_node = {}, {}, defaultdict(list)
        for t in self.txns.values():
            self.figures[f"{t['kind']} {t['outcome']}"] += "t_commit" in t
            self.figures["late rules"] += t["outcome"] == "yes" and "siding.set" in t.get("sql", "")
            by_node[t["node"]].append(t)
        for t in [t for t in self.txns.values() if "t_commit" in t]:
            node, took = self.nodes[t["node"]], t["t1"] - t["t_commit"]
            is_paused = self.during(t["node"], t["t0"] - 1, t["t1"], {"pause", "full_disk"})
            if node["quorum"]:
                if not is_paused and t["outcome"] != "maybe":
                    self.figures["slowest strict commit, ms"] = max(self.figures["slowest strict commit, ms"], int(took * 1000))
                    took > 5.5 and self.broke("D36", f"{self.name(t['id'])} was answered after {took:.1f} s")
                cut = {peer for c in self.of["cut"] for n, peer in c["links"] if n == t["node"] and c["t0"] < t["t_commit"] and t["t1"] < c["t1"]}
                if t["outcome"] != "maybe" and t["outcome"] != "no" and len(node["peers"]) - len(cut) < node["quorum"]:
                    self.broke("B14", f"{self.name(t['id'])} was committed while cut off from {cut}")
            elif t["kind"] == "pulse" and t["outcome"] == "yes" and not is_paused:
                took = t["t1"] - t["t0"]
                if took < 0.5 or not any(o["kind"] in ("bulk", "schema") and o["t0"] < t["t1"] and t["t0"] < o["t1"] for o in by_node[t["node"]]):
                    self.figures["slowest small commit, ms"] = max(self.figures["slowest small commit, ms"], int(took * 1000))
                    took > 3 and self.broke("B6", f"{self.name(t['id'])} of one row took {took:.1f} s")
            for w in t["writes"] if t["outcome"] in ("yes", "here") else ():
                for field, (value, saw) in w["fields"].items() if w["op"] != "delete" else ():
                    if saw and (other := replaced.setdefault((t["node"], t["life"], w["uid"], field, saw), t)) is not t:
                        self.broke("B9 D12", f"{self.name(t['id'])} and {self.name(other['id'])} both replaced #{saw} in {w['table']} {w['uid']}.{field}")
                    if field in ("n", "sn") and (other := serials.setdefault((field, value), t)) is not t:
                        had_heard = self.first_shown.get((t["node"], t["life"], other["id"]), {"t1": 1e11})["t1"] < t["t0"]
                        self.figures["serial values repeated"] += 1
                        is_copy = self.nodes[other["node"]]["origin"] == node["origin"] and (other["node"], other["life"]) != (t["node"], t["life"])
                        if field == "sn" or not is_copy or had_heard:
                            self.broke("D25", f"{self.name(t['id'])} and {self.name(other['id'])} both took {value}")
                if t["kind"] == "write_skew" and t["outcome"] == "yes":
                    for uid, seen in t["reads"]:
                        for _, saw, _, other in [(*x, self.txns[o]) for o, x in self.writes[uid, "a"].items() if uid != w["uid"]]:
                            if saw == seen and (other["node"], other["life"], other["outcome"]) == (t["node"], t["life"], "yes") \
                                    and [w["uid"], w["fields"]["a"][1]] in other["reads"] and other["id"] > t["id"]:
                                self.broke("B2 D12", f"write skew between SERIALIZABLE {self.name(t['id'])} and {self.name(other['id'])}")

    def snapshots(self):
        owed, earlier = defaultdict(list), {}
        for t in self.txns.values():
            node = self.nodes[t["node"]]
            if t["outcome"] in ("yes", "here"):
                owed[t["node"], t["life"]].append((t["t1"], t["id"], "B8"))
            if t["outcome"] == "yes" and node["quorum"] == len(node["peers"]) > 0:
                for peer in node["peers"]:
                    lives = [f for f in self.of["folder"] if f["node"] == peer]
                    owed[peer, sum(f["t"] < t["t0"] for f in lives)].append((t["t1"], t["id"], "B14 D35"))
        for f in [f for f in self.of["folder"] if f["copy"]]:
            owed[f["node"], f["life"]] += [(0, txn, "D6" if f["copy"]["is_backup"] else "B8 D3") for t, txn, _ in owed[f["node"], f["copy"]["life"]] if t < f["copy"]["t"]]
        self.before = {}  # For a depot's transaction, the last that it had acknowledged in each of its scopes and in the global one.
        for _, is_start, t in sorted([(t[k], k == "t0", t) for t in self.txns.values() for k in ("t0", "t1") if not self.nodes[t["node"]]["scopes"]], key=lambda x: x[:2]):
            for scope in {GLOBAL, *t.get("receipts", ())} if is_start else t.get("receipts", ()) if t["outcome"] == "yes" else ():
                key = t["node"], t["life"], scope
                if not is_start:
                    earlier[key] = t["id"]
                elif key in earlier:
                    self.before.setdefault(t["id"], []).append((scope, earlier[key]))
        for name in self.nodes:
            view = View(self, name, owed)
            for snapshot in [s for s in self.of["snapshot"] if s["node"] == name]:
                view.step(snapshot)
                self.figures["snapshots"] += 1
                if snapshot["final"]:
                    self.finals[name] = view

    def after_loss(self):
        """What was confirmed as being elsewhere must outlive its writer's folder, unless a depot may have been lost with it too."""
        final, confirmed = self.finals.get("depot1"), defaultdict(list)
        for e in self.of["reached_depot"] + self.of["wait_for_sync"]:
            if e["e"] == "reached_depot" or any(not self.nodes[p]["scopes"] for p in self.nodes[e["node"]]["peers"]):
                confirmed[e["node"], e["life"]].append(e)
        self.depots_lost = [f for f in self.of["folder"] if not self.nodes[f["node"]]["scopes"]]
        self.first_reached = lambda t: next((e for e in confirmed[t["node"], t["life"]] if e["t0"] > t["t1"] and e["e"] == "reached_depot"), None)
        for t in [t for t in self.txns.values() if final and t["outcome"] == "yes" and t["receipts"]]:
            node = self.nodes[t["node"]]
            if t["id"] not in final.visible and not any(f["node"] == t["node"] and f["life"] > t["life"] for f in self.of["folder"]):
                self.broke("B8 B11 D5 D9", f"{self.name(t['id'])} is on no depot, although its folder is still there")
            proof = next((e for e in confirmed[t["node"], t["life"]] if e["t0"] > t["t1"]), None)
            promise, at = ("D35", t["t1"]) if node["quorum"] else ({"reached_depot": "D7", "wait_for_sync": "D8"}[proof["e"]], proof["t1"]) if proof else (None, 0)
            is_excused = node["quorum"] != 2 and any(f["secured"] < at and t["t0"] < f["t"] for f in self.depots_lost)
            if promise and not is_excused and any(f["node"] == t["node"] and f["life"] == t["life"] + 1 for f in self.of["folder"]):
                self.figures["confirmed, and its folder lost"] += 1
                t["id"] in final.visible or self.broke(promise, f"{self.name(t['id'])} was confirmed as being on another node, and is lost")

    def candidates(self, cell, final):
        """The writes of a cell that may be its winner in the end, and whether one of them may never have arrived."""
        present = [t for t in self.writes[cell] if t in final.visible]
        doubtful = [t for t in self.writes[cell] if t not in final.visible and self.txns[t]["outcome"] != "no" and not self.txns[t].get("receipts")]
        return [t for t in present + doubtful if not any(self.beats(cell, o, t) for o in present)], doubtful

    def drops_after_a_copy(self):
        """Whether a migration has dropped what an earlier one wrote, after a still earlier one had made a copy on another node or in another life."""
        migrations = sorted((t for t in self.txns.values() if t["kind"] == "migrate" and t["outcome"] != "no"), key=lambda t: t["t0"])
        last_drop = max((n for n, t in enumerate(migrations) if t.get("how") in ("new column", "new table")), default=0)
        return len({(t["node"], t["life"]) for t in migrations[:last_drop]}) > 1

    def had_at_start(self, t, txn):
        """Whether the node of `t` certainly had `txn` when `t` began. What arrives later may be listed, although a delete returns it."""
        other = self.txns[txn]
        is_own = (other["node"], other["life"]) == (t["node"], t["life"])
        return is_own or self.first_shown.get((t["node"], t["life"], txn), {"t1": 1e11})["t1"] < t["t0"]

    def lost_updates(self):
        """update_delete lists the updates that no delete saw, and no others."""
        if not (final := self.finals.get("depot1")):
            return
        listed = defaultdict(dict)
        for kind, table, _, _, data, _ in final.conflicts:
            if kind == "update_delete":
                data = json.loads(data)
                for field in FIELDS[table]:
                    if stamp(field) in data and "uid" in data:
                        listed[data["uid"]][field] = data[stamp(field)]
                    elif stamp(field) in data:
                        for w in self.txns[data[stamp(field)]]["writes"]:
                            listed[w["uid"]].setdefault(f"keyless {field}", data[stamp(field)])
                if "uid" in data and not any(t["id"] in final.visible for t, _ in self.deletes[data["uid"]]):
                    self.broke("D16", f"{table} {data['uid']} is listed as update_delete, and no delete of it is visible")
        dismissed = {t.get("dismissed") for t in self.txns.values() if t["outcome"] != "no"}
        for uid, deletes in self.deletes.items():
            deletes = [(t, w) for t, w in deletes if t["id"] in final.visible]
            for field in FIELDS[self.table[uid]] if deletes and uid not in dismissed and self.table[uid] != "bulk" else ():
                cell, shown = (uid, field), listed[uid].get(field)
                seen = [{w["fields"][field][1], *self.past(cell, w["fields"][field][1])} - {None} for _, w in deletes]
                winners, doubtful = self.candidates(cell, final)
                about = f"{self.table[uid]} {uid}.{field}, deleted by {[self.name(t['id']) for t, _ in deletes]}"
                if shown in set.intersection(*seen) and all(self.had_at_start(t, shown) for t, _ in deletes):
                    self.broke("D16", f"{about}: the write of {self.name(shown)} is listed, although the delete saw it")
                elif winners and not doubtful and not set.union(*seen) & set(winners):
                    self.figures["updates lost to a delete"] += 1
                    if shown is None and f"keyless {field}" not in listed[uid]:
                        self.broke("D16", f"{about}: the update of {[*map(self.name, winners)]} is not listed")

    def dropped_columns(self):
        """A write to a column that a depot adds and drops is in the end either its value or, if it came late, listed."""
        if not (final := self.finals.get("depot1")):
            return
        rows = {row["uid"]: row for row in final.last["extras"]}
        listed = {(d["uid"], c): v for kind, table, _, _, data, _ in final.conflicts if (kind, table) == ("schema", "extras") for d in [json.loads(data)] for c, v in d.items()}
        for (uid, field), writes in [*self.writes.items()]:
            if field[0] != "x" or not (winners := self.candidates((uid, field), final)[0]):
                continue
            drops = [t for t in self.txns.values() if t.get("dropped") == field and t["id"] in final.visible]
            shown = rows[uid] if not drops else {c: listed.get((uid, c)) for c in (field, stamp(field))}
            shown_at = lambda d, txn: self.first_shown.get((d["node"], d["life"], txn), {"t0": 1e11})["t0"]  # noqa: E731
            if all(shown_at(d, d["id"]) < shown_at(d, txn) for d in drops for txn in winners):
                self.figures["late writes to dropped columns"] += bool(drops)
                if shown.get(stamp(field)) not in winners or (shown[field] or "").split("_")[0] != writes[shown[stamp(field)]][0]:
                    self.broke("D26", f"extras {uid}.{field} was written by {[*map(self.name, winners)]}, and {'is listed as' if drops else 'reads'} {shown}")

    def calls(self):
        for e in self.of["reached_depot"]:
            self.figures["reached_depot true"] += 1
            if all(e["depots"]):
                lacking = set.intersection(*[set(d["lacks"]) for d in e["depots"]])
                for txn in {r // 4 for r in lacking}:
                    if not any(self.txns[txn]["t0"] < f["t"] and f["secured"] < max(d["t0"] for d in e["depots"]) for f in self.depots_lost):
                        self.broke("D7", f"reached_depot() was true on {e['node']}, and then no depot showed {self.name(txn)}")
        for e in self.of["reached_again"]:
            self.figures[f"reached_depot {'true' if e['at_once'] else 'false'} on hearing of a depot {e['why']}"] += 1
            if "depots" in e and all(d and d["lacks"] for d in e["depots"]):
                self.broke("D7 D53", f"{e['node']} had heard that its depot was {e['why']}, and reached_depot() was true of {self.name(e['txn'])}, which no depot showed")
        for e in self.of["listen"]:
            if merged := [txn for txn in e["news"] if txn in self.txns and self.txns[txn]["node"] != e["node"]]:
                self.figures["merges that must be notified"] += 1
                e["heard"] or self.broke("D53", f"{e['node']} at {e['t']:.2f} showed {self.name(merged[0])} in {e['table']}, and siding_merges did not say so")
        for e in self.of["forbidden"]:
            self.figures["forbidden statements"] += 1
            e["got"] == e["wanted"] or self.broke("D18", f"{e['node']} answered {e['got']} to {e['sql']}")
        for e in self.of["wait_for_sync"]:
            self.figures["wait_for_sync true"] += 1
            for answer in [a for a in e["answers"] if a and a["lacks"]]:
                if not any(f["node"] in e["lives"] and f["life"] > e["lives"][f["node"]] and f["t"] < answer["t0"] for f in self.of["folder"]):
                    self.broke("D8", f"wait_for_sync was true on {e['node']}, and then {answer['node']} lacked {[self.name(r // 4) for r in answer['lacks'][:3]]}")

    def open_transactions(self):
        """Each read of `limits` shows one whole edition. Above READ COMMITTED, that is the edition of the transaction's snapshot."""
        migrations = [t for t in self.txns.values() if t["kind"] == "migrate" and t["outcome"] != "no"]
        for e in [e for e in self.of["linger"] if e["reads"]]:
            beside = [t for t in migrations if t["t0"] < e["t1"] and e["t0"] < t["t1"]]
            scopes, is_pinned = self.nodes[e["node"]]["scopes"], e["level"] != "READ COMMITTED"
            if is_pinned and any(t["node"] == e["node"] and t["how"] == "new table" for t in beside):
                continue  # In PostgreSQL too, a table that the same server made after the snapshot is empty.
            self.figures["transactions open during a migration"] += bool(beside)
            for how, rows in e["reads"]:
                about = f"{e['node']}/{e['life']} at {e['t0']:.2f}: a {how} in {e['level']}, begun in edition {e['edition']}, read {rows}"
                editions, uids = {edition for _, _, edition in rows}, [uid for uid, _, _ in rows]
                regions = {uid % 3 + 1 for uid in uids} if e["node"] == "roamer" else scopes
                is_whole = uids == [uid for uid in range(1, 7) if holds(regions, uid % 3 + 1)] or e["node"] == "roamer" and not uids
                if not is_whole or len(editions) > 1 or any(edition is None or speed != str(uid + edition) for uid, speed, edition in rows):
                    self.broke("B9 B10 D26", about)
                elif any(edition < e["edition"] or is_pinned and edition > e["edition"] for edition in editions):
                    self.broke("B9 B10", about)

    def photographs(self):
        for e in self.of["look"]:
            for txn, size, found in e.get("found", ()):
                self.figures["large values read"] += 1
                if found != self.txns.get(txn, {}).get("digests", {}).get(f"{e['field']} {size}"):
                    self.broke("D30" if e["field"] == "body" else "D31", f"{e['node']} gave wrong bytes for photo {e['uid']}.{e['field']} of {self.name(txn)}")
            if e["final"] and e.get("state") == "58P01" and (final := self.finals.get(e["node"])) and e["uid"] in final.rows:
                t = self.txns[final.rows[e["uid"]][e["field"]][1]]
                is_gone = any(f["node"] == t["node"] and f["life"] > t["life"] for f in self.of["folder"])
                is_safe = t["outcome"] == "yes" and (self.nodes[t["node"]]["quorum"] or self.nodes[t["node"]]["scopes"] and self.first_reached(t))
                self.figures["attachments lost with their author"] += 1
                if not is_gone or is_safe and not any(f["t"] > t["t0"] for f in self.depots_lost):
                    self.broke("D31 D32" + " D7" * is_gone, f"{e['node']} cannot get photo {e['uid']} of {self.name(t['id'])}: {e['error']}")

    def lost_attachments(self):
        final = self.finals.get("depot1")
        for kind, table, _, _, data, _ in final.conflicts if final else ():
            if kind == "incomplete" and (row := final.rows.get(json.loads(data or "{}").get("uid"))):
                authors = [self.txns[row[field][1]] for field in ("body", "jpeg")]
                if not any(f["node"] == t["node"] and f["life"] > t["life"] for f in self.of["folder"] for t in authors):
                    self.broke("D32", f"{table} {data} is listed as incomplete, and the folder of its author is still there")

    def agreement(self):
        for stage in dict.fromkeys(e["stage"] for e in self.of["answers"]):
            last = [e for e in self.of["answers"] if e["stage"] == stage][-1]
            differing = [key for key, found in last["digests"].items() if len(set(found.values())) > 1]
            self.figures[f"agreed {stage}, s"] = round(last["after"], 1) or 0.1
            if differing:
                odd = {key[:60]: {n: r for n, r in found.items() if r} for key, found in last.get("odd_rows", {}).items()}
                errors = {n: [str(x)[:150] for x in e[:3]] for n, e in last.get("errors", {}).items() if e}
                self.broke("B11 D19 D20", f"{stage}, {len(differing)} queries still differ after {last['after']:.0f} s. {str(errors)[:1500]} {str(odd)[:1500]}")
            elif last["after"] > 62:
                self.broke("B11", f"{stage}, the nodes agreed only after {last['after']:.0f} s")
        self.of["answers"] or self.broke("RIG", "the run did not reach its end")
        for e in [e for e in self.of["self_check"] if e["found"]]:
            self.broke("B7 D43", f"siding.check() on {e['node']}: {str(e['found'])[:400]}")


class View:
    """One node's snapshots, in order."""

    def __init__(self, checker, name, owed):
        self.c, self.node, self.scopes, self.owed, self.life = checker, name, checker.nodes[name]["scopes"], owed, None
        self.rows, self.receipts, self.conflicts, self.said = {}, set(), set(), set()

    def broke(self, promises, what, key=None):
        if (key or what) not in self.said:
            self.said.add(key or what)
            self.c.broke(promises, f"{self.node}/{self.life} at {self.last['t0']:.2f}: {what}")

    def may_show(self, t):
        """Whether the transaction can be among those that this snapshot shows."""
        return t["outcome"] != "no" and t["t0"] < self.last["t1"] and all(t["id"] * 4 + s in self.receipts for s in t.get("receipts", ()) if holds(self.scopes, s))

    def may_lack(self, uid, place):
        """A row may be absent if it was deleted, or if it was moved away by a move that those who had put it at `place` did not know of."""
        c = self.c
        if any(self.may_show(t) for t, _ in c.deletes[uid]):
            return True
        place = [tuple(p) for p in place] + ([(uid, "asset", None)] if c.table[uid] == "parts" and not any(p[1] == "asset" for p in place) else [])
        for row, field, by in place if self.scopes else ():
            for txn, (value, _, w) in c.writes[row, field].items():
                if w["op"] == "update" and txn != by and txn not in c.past((row, field), by) and self.may_show(c.txns[txn]):
                    if field == "asset" or value not in self.scopes:
                        return True
        return False

    def step(self, s):
        c, self.last, old_rows = self.c, s, self.rows
        is_new_folder, self.life = s["life"] != self.life, s["life"]
        if "scopes" in s and s["scopes"] != self.scopes:  # It starts afresh, and what it owes is looked for on a depot in the end.
            is_new_folder, self.scopes, self.owed[self.node, self.life] = True, s["scopes"] or [-1], []
        self.receipts = self.receipts - set(s["no_receipts"]) | set(s["receipts"])
        self.conflicts = self.conflicts - set(map(tuple, s["no_conflicts"])) | set(map(tuple, s["conflicts"]))
        for table, row in [entry for entry in s["rows"] if entry[1][0] not in c.table]:
            self.broke("B2 B10", f"{table} has the row {row}, which nobody inserted")
        s = {**s, "rows": [entry for entry in s["rows"] if entry[1][0] in c.table], "no_rows": [uid for uid in s["no_rows"] if uid in c.table]}
        changed = {row[0]: cells(table, row) for table, row in s["rows"]}
        self.rows = {**{u: r for u, r in old_rows.items() if u not in s["no_rows"]}, **changed}
        if is_new_folder:
            self.visible, changed, old_rows, self.due = set(), self.rows, {}, sorted(self.owed[self.node, self.life], reverse=True)
        elif s["no_receipts"]:
            self.broke("B8 D2", f"{[c.name(r // 4) for r in s['no_receipts'][:3]]} had been shown, and are gone")
        s["twice"] and self.broke("B2", f"a row appears twice in {s['twice']}")
        news = {r // 4 for r in (self.receipts if is_new_folder else s["receipts"])}
        for uid, field, by in [(uid, field, by) for uid, row in changed.items() for field, (_, by) in row.items() if by not in self.visible]:
            write = c.writes[uid, field].get(by, (0, 0, {"scope": GLOBAL}))[2]
            if holds(self.scopes, write.get("to", write["scope"])) or self.may_show(c.txns[by]) or c.txns[by]["outcome"] == "no":
                news.add(by)
            elif "forwarded_halves" not in c.without and write["scope"] is not None:
                self.broke("B10", f"{c.name(by)} is torn: its write of {uid} has followed that row from another scope, and the rest is missing", by)
        while self.due and self.due[-1][0] < s["t0"]:
            _, txn, promise = self.due.pop()
            news.add(txn) if self.may_show(c.txns[txn]) else self.broke(promise, f"{c.name(txn)} was acknowledged, and is not shown")
        if unknown := news - set(c.txns):
            return self.broke("B2", f"values of no transaction: {unknown}")
        news -= self.visible
        self.visible |= news
        for txn in news:
            c.first_shown.setdefault((self.node, self.life, txn), s)
            self.whole(c.txns[txn])
        for uid, row in changed.items():
            self.right(uid, row, old_rows.get(uid))
        for uid in s["no_rows"] if not is_new_folder else ():
            row = old_rows[uid]
            if "asset" in row and (parent := self.rows.get(row["asset"][0])):
                place = [(uid, "asset", row["asset"][1]), (row["asset"][0], "region", parent["region"][1])]
            elif "asset" in row:
                place = c.writes[uid, "asset"][row["asset"][1]][2]["place"]
            else:
                place = [(uid, "region", row.get("region", (0, None))[1])]
            self.scopes and c.table[uid] in UNPLACED or self.may_lack(uid, place) or self.broke("B10 B13 D2", f"{c.table[uid]} {uid} is gone, and no visible transaction deleted or moved it", uid)
        self.queries(s)
        self.listed(s)

    def whole(self, t):
        """A transaction that has become visible."""
        c, name = self.c, self.c.name(t["id"])
        if t["outcome"] == "no":
            return self.broke("B14" if t.get("state") == "58000" else "D1", f"{name} is visible, although it ended with {t.get('state', 'ROLLBACK')}")
        if not self.may_show(t):
            return self.broke("B10", f"{name} is torn: a receipt of its scopes {t['receipts']} is missing")
        for scope, txn in c.before.get(t["id"], ()):
            if holds(self.scopes, scope) and t["id"] * 4 + scope in self.receipts | {t["id"] * 4} and txn * 4 + scope not in self.receipts:
                if scope or any(holds(self.scopes, s) for s in t["receipts"]):
                    self.broke("D11", f"{name} is visible without {c.name(txn)}, which it could have read in scope {scope}")
        for w in t["writes"]:
            uid, is_here, about = w["uid"], holds(self.scopes, w["scope"]), f"{w['table']} {w['uid']}"
            if not is_here and not ("to" in w and holds(self.scopes, w["to"])):
                continue
            for field, (_, saw) in w["fields"].items() if is_here else ():
                cause = c.writes[uid, field].get(saw)
                if cause and holds(self.scopes, cause[2]["scope"]) and not self.may_show(c.txns[saw]):
                    self.broke("D10", f"{name} is visible without {c.name(saw)}, whose value in {about} it replaced")
            if w["op"] == "delete":
                uid in self.rows and self.broke("B10 D16", f"{name} is visible, and so is {about}, which it deleted", uid)
            elif uid not in self.rows:
                if holds(self.scopes, w.get("to", w["scope"])) and not self.may_lack(uid, w["place"]):
                    self.broke("B10 D24" if "to" in w else "B10 B13", f"{name} is visible without {about}, which nobody deleted or moved", uid)
            else:
                for field in [f for f in w["fields"] if f[0] != "x" and self.rows[uid][f][1] in c.writes[uid, f]]:
                    if promise := c.beats((uid, field), t["id"], self.rows[uid][field][1]):
                        self.broke(promise, f"{name} is visible, and {about}.{field} still has the value of {c.name(self.rows[uid][field][1])}", (t["id"], "torn"))

    def right(self, uid, row, old):
        """A row that has changed."""
        c, about = self.c, f"{self.c.table.get(uid)} {uid}"
        if any(t["id"] in self.visible and holds(self.scopes, w["scope"]) for t, w in c.deletes[uid]):
            self.broke("D16 D23", f"{about} is shown after its delete", uid)
        if c.table.get(uid) not in UNPLACED and not holds(self.scopes, row.get("region", (GLOBAL,))[0]):
            self.broke("D19", f"{about} is of another scope")
        for field, (value, by) in row.items():
            cell = uid, field
            if by not in c.writes[cell] or c.writes[cell][by][0] != value:
                self.broke("B2 B10 D26", f"{about}.{field} reads {value!r}, which {c.name(by)} did not write")
            elif not old or old[field][1] != by:
                for txn in c.writes[cell].keys() - c.past(cell, by):
                    is_shown = old and old[field][1] == txn or txn in self.visible and holds(self.scopes, c.writes[cell][txn][2]["scope"])
                    if is_shown and (promise := c.beats(cell, txn, by)):
                        self.broke(promise, f"{about}.{field} has the value of {c.name(by)}, which {c.name(txn)} beats", (txn, "torn"))

    def queries(self, s):
        """Look-ups, joins and counts against the scans of the same snapshot."""
        self.tables = tables = defaultdict(dict)
        for uid, row in self.rows.items():
            tables[self.c.table.get(uid)][uid] = {field: value for field, (value, _) in row.items()}
        for table, field, value, found in s["lookups"]:
            expected = sorted([uid, row.get("rows", 1)] for uid, row in tables[table].items() if row[field] == value)
            self.c.figures["look-ups"] += 1
            sorted(found) == expected or self.broke("B7", f"{table}.{field} = {value} finds {sorted(found)[:5]}, and a scan {expected[:5]}")
        expected = [sum(p["asset"] in tables["assets"] for p in tables["parts"].values()),
                    sum(u["code"] == k["code"] for u in tables["uses"].values() for k in tables["codes"].values())]
        any(s["derived"]) and self.broke("D46", f"(wrong generated values, rows that a trigger wrote too many) is {s['derived']}", "derived")
        s["joined"] == expected or self.broke("B2 B9", f"joins count {s['joined']}, and scans {expected}")
        for table, count in s["counts"].items():
            count == sum(r.get("rows", 1) for r in tables[table].values()) or self.broke("B2 B9", f"count(*) of {table} is {count}, unlike a scan")

    def listed(self, s):
        """siding.conflicts against the rows of the same snapshot."""
        tables, expected = self.tables, set()
        for table, field in ("codes", "code"), ("assets", "n"), ("assets", "sn"):
            counts = Counter(row[field] for row in tables[table].values())
            expected |= {("unique", table, uid) for uid, row in tables[table].items() if counts[row[field]] > 1}
        expected |= {("foreign_key", "parts", uid) for uid, row in tables["parts"].items() if row["asset"] not in tables["assets"]}
        keys = {row["code"] for row in tables["codes"].values()}
        expected |= {("foreign_key", "uses", uid) for uid, row in tables["uses"].items() if row["code"] not in keys}
        expected |= {("foreign_key", "notes", uid) for uid in s["orphans"]}
        expected |= {("check", "codes", uid) for uid, row in tables["codes"].items() if row["lo"] > row["hi"]}
        expected |= {("not_null", "codes", uid) for uid, row in tables["codes"].items() if row["note"] is None and all(s["not_null"])}
        found = {(kind, table, json.loads(data)["uid"]) for kind, table, _, _, data, _ in self.conflicts if kind in ("unique", "foreign_key", "check", "not_null")}
        for entry in expected - found:
            self.broke("B13 D17", f"{entry} is not listed", entry)
        for entry in found - expected:
            is_renumbered = entry[0] == "foreign_key" and entry[1] in ("uses", "notes")  # A child under a renumbered parent is listed too.
            if not is_renumbered and not (entry[0] == "not_null" and len(set(s["not_null"])) > 1):
                self.broke("D17", f"{entry} is listed, and breaks nothing", entry)
        for kind, table, *_, data, _ in s["conflicts"]:
            self.c.figures[f"listed {kind}"] += 1
            if kind == "removed" and json.loads(data)["table"] in ("extras", "limits"):  # Their migrations drop what other nodes wrote.
                continue
            # A client's change of a note's parent is listed, with the code that it gave, if a cascade has overwritten it.
            note = json.loads(data) if (kind, table) == ("schema", "notes") else None
            is_overwritten = note and (note["uid"], note["code"]) in self.c.new_codes and any(map(self.may_show, self.c.cascades[note["uid"]]))
            self.c.figures["listed under a cascade"] += bool(is_overwritten)
            is_after_copy = table == "limits" and self.c.drops_after_a_copy()
            if kind == "schema" and table != "extras" and not is_overwritten and not is_after_copy:
                self.broke("D26", f"a value that fits is listed as schema: {table} {data}", (kind, table, data[:30]))


# ---------------------------------------------------------------- proof that the checker can fail

def corruptions(events):
    """(the promise that must then be reported, what is spoilt, a function that spoils a fresh copy of the record)"""
    def first(kind, test):
        return lambda es: next(e for e in es if e["e"] == kind and test(e))
    txns = {e["id"]: e for e in events if e["e"] == "txn"}
    lost = {(f["node"], f["life"] - 1) for f in events if f["e"] == "folder"}
    acked = lambda kind, test=bool: first("txn", lambda t: t["kind"] == kind and t["outcome"] == "yes" and t["receipts"] and (t["node"], t["life"]) not in lost and test(t))  # noqa: E731

    def hide(es, txn, node=None, scope=None):
        for s in [s for s in es if s["e"] == "snapshot" and node in (None, s["node"])]:
            s["receipts"] = [r for r in s["receipts"] if r // 4 != txn or scope not in (None, r % 4)]

    def tear(es):
        for s in [s for s in es if s["e"] == "snapshot" and s["node"] == "depot2"][1:]:
            for txn in [txns[r // 4] for r in s["receipts"] if txns[r // 4]["kind"] == "fifty"]:
                for entry in [e for e in s["rows"] if e[0] == "grid" and txn["id"] in e[1][3:]]:
                    return s["rows"].remove(entry)

    def swap_times(es):
        for t in [t for t in es if t["e"] == "txn" and t["kind"] == "fifty" and t["node"] == "tablet3a"]:
            t.update(t0=t["t0"] - 1000, t1=t["t1"] - 1000, skew=0)

    def unlist(es, kind):
        for s in [s for s in es if s["e"] == "snapshot"]:
            s["conflicts"] = [entry for entry in s["conflicts"] if entry[0] != kind]

    def repeat(es, t, **changes):
        es.append({**json.loads(json.dumps(t)), "id": 10**8, "t0": 1e11, "t1": 1e11, "t_commit": 1e11, **changes})

    def drop_row(es):
        s = first("snapshot", lambda s: s["final"] and s["node"] == "depot3")(es)
        s["no_rows"].append(txns[min(txns)]["writes"][0]["uid"])

    def skew(es):
        pairs = [t for t in es if t["e"] == "txn" and t["kind"] == "write_skew" and t["outcome"] == "yes" and len(t["reads"]) == 2]
        uid, seen = next(r for r in pairs[0]["reads"] if r[0] != pairs[0]["writes"][0]["uid"])
        repeat(es, pairs[0], writes=[{**pairs[0]["writes"][0], "uid": uid, "fields": {"a": [10**8, seen]}}])

    def confirm_lost(es):
        t = acked("pulse", lambda t: t["node"] == "strict")(es)
        es[:] = [e for e in es if e["e"] != "folder"] + [{"e": "folder", "node": "strict", "life": t["life"] + 1, "t": 1e11, "secured": 1e11, "copy": None}]
        hide(es, t["id"])

    def cut_strict(es):
        t = acked("pulse", lambda t: t["node"] == "strict")(es)
        es.append({"e": "cut", "links": [["strict", "depot1"], ["strict", "depot2"]], "t0": t["t0"] - 1, "t1": t["t1"] + 1})

    def not_reached(es):
        es[:] = [e for e in es if e["e"] != "folder"]
        for depot in first("reached_depot", lambda e: all(e["depots"]))(es)["depots"]:
            depot["lacks"] = [min(txns) * 4]

    def reached_nowhere(es, why):
        es.append({"e": "reached_again", "node": "tablet3a", "why": why, "txn": min(txns), "at_once": True, "depots": [{"lacks": [min(txns) * 4]}] * 2})

    def last_read(es):
        return first("linger", lambda e: e["reads"] and e["node"] == "regional" and e["level"] != "READ COMMITTED")(es)["reads"][-1]

    def newer_edition(es):
        last_read(es)[1] = [[uid, str(uid + 10**8), 10**8] for uid, _, _ in last_read(es)[1]]

    def list_without_cascade(es):
        uid, code = first("txn", lambda t: "new_code" in t and t["outcome"] == "yes")(es)["new_code"]
        for t in [t for t in es if uid in t.get("cascaded", ())]:
            t["cascaded"].remove(uid)
        first("snapshot", lambda s: s["final"])(es)["conflicts"].append(["schema", "notes", None, "0", json.dumps({"uid": uid, "code": code}), "depot1"])

    strict, free = acked("pulse", lambda t: t["node"] == "strict"), acked("pulse", lambda t: t["node"] != "strict")

    def delay(es, t, seconds):
        for e in es:
            e.update({"fault": "none"} if e["e"] == "fault" else {"kind": "edit"} if e.get("kind") in ("bulk", "schema") else {})
        t["t1"] = t["t_commit"] + seconds

    return [
        ("B8", "an acknowledged commit is never shown", lambda es: hide(es, free(es)["id"])),
        ("B10", "one of 50 rows keeps its old value", tear),
        ("B10", "one scope of a transaction is missing", lambda es: hide(es, (t := acked("across", lambda t: len(t["receipts"]) > 1)(es))["id"], "depot3", t["receipts"][0])),
        ("B13", "a row vanishes", drop_row),
        ("B12", "an earlier write wins", swap_times),
        ("B7", "a look-up misses a row", lambda es: next(k for s in es if s["e"] == "snapshot" for k in s["lookups"] if k[3])[3].pop()),
        ("B13", "duplicates are not listed", lambda es: unlist(es, "unique")),
        ("B13", "orphans are not listed", lambda es: unlist(es, "foreign_key")),
        ("D17", "broken checks are not listed", lambda es: unlist(es, "check")),
        ("D17", "NULLs are not listed", lambda es: unlist(es, "not_null")),
        ("D16", "lost updates are not listed", lambda es: unlist(es, "update_delete")),
        ("D26", "a new parent is listed, and no cascade overwrote it", list_without_cascade),
        ("B14", "a refused commit is visible", lambda es: strict(es).update(outcome="no", state="58000")),
        ("B14", "a strict commit succeeds while cut off", cut_strict),
        ("D35", "a strict commit goes with its folder", confirm_lost),
        ("D36", "a strict commit takes 7 s", lambda es: delay(es, strict(es), 7)),
        ("B6", "a small commit takes 4 s", lambda es: delay(es, free(es), 4)),
        ("D1", "a rolled-back transaction is visible", lambda es: free(es).update(outcome="no")),
        ("D12", "a local update is lost", lambda es: repeat(es, acked("edit")(es))),
        ("D12", "write skew", skew),
        ("D25", "a serial value is taken twice", lambda es: repeat(es, acked("new_asset")(es), node="tablet3b", life=99)),
        ("D7", "reached_depot() lies", not_reached),
        ("D7", "reached_depot() stays true after a restore", lambda es: reached_nowhere(es, "restored")),
        ("D7", "reached_depot() stays true after a revocation", lambda es: reached_nowhere(es, "revoked")),
        ("B9", "an open transaction reads a migrated value as NULL", lambda es: last_read(es)[1][0].__setitem__(1, None)),
        ("B9", "an open transaction finds a swapped table empty", lambda es: last_read(es)[1].clear()),
        ("B9", "an open snapshot shows a later migration", newer_edition),
        ("D18", "a statement breaks a constraint", lambda es: first("forbidden", bool)(es).update(got="success")),
        ("D53", "merges are not notified", lambda es: [e.update(heard=False) for e in es if e["e"] == "listen"]),
        ("D46", "a trigger fires on a merge", lambda es: first("snapshot", bool)(es).update(derived=[0, 1])),
        ("D8", "wait_for_sync lies", lambda es: first("wait_for_sync", lambda e: e["answers"][0])(es)["answers"][0].update(lacks=[min(txns) * 4])),
        ("D31", "an attachment has other bytes", lambda es: first("look", lambda e: e.get("found") and e["field"] == "jpeg")(es)["found"][0].__setitem__(2, "0")),
        ("B11", "one node orders rows otherwise", lambda es: next(iter([e for e in es if e["e"] == "answers"][-1]["digests"].values())).update(depot2="other")),
        ("B11", "agreeing takes 70 s", lambda es: [e for e in es if e["e"] == "answers"][-1].update(after=70)),
    ]


def broken(problems):
    return sorted({p for promises, _ in problems for p in promises.split()}, key=lambda p: (p[0], int(p[1:]) if p[1:].isdigit() else 0))


def judge(path, corrupt):
    lines = Path(path).read_text().splitlines()
    checker = Checker(map(json.loads, lines))
    print("faults:", dict(Counter(f["fault"] for f in checker.of["fault"])), "folders replaced:", [f["node"] for f in checker.of["folder"]])
    print("figures:", {name: n for name, n in sorted(checker.figures.items()) if n})
    counts = Counter()
    for promises, what in checker.problems:
        counts[promises] += 1
        counts[promises] <= 4 and print(f"FAILED {promises}: {what}")
    counts and print("violations:", dict(counts))
    missed = []
    sound = [*map(json.loads, lines)] if corrupt else []
    for promise, what, spoil in corruptions(sound) if corrupt else ():
        spoil(events := [*map(json.loads, lines)])
        if events == sound:
            print(f"this record has no case in which {what}")
            continue
        found = broken(set(Checker(events).problems) - set(checker.problems))
        print(f"{'noticed' if promise in found else 'MISSED '} {promise}, {what}: {' '.join(found)}")
        missed += [what] * (promise not in found)
    return broken(checker.problems) + [f"(not noticed: {what})" for what in missed]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", default="target/release/siding")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=90, help="of load and faults")
    parser.add_argument("--ports", default="16384-31999")
    parser.add_argument("--dir", help="where the scratch folders and failed records go")
    parser.add_argument("--without", default="", type=lambda s: s.split(","), help="faults and kinds of request to leave out, with commas. One more name steps round a known bug:"
                        " forwarded_halves (see moved_row_brings_half_a_transaction)")
    parser.add_argument("--patience", type=float, default=120, help="how long to wait for nodes that do not agree")
    parser.add_argument("--keep", action="store_true", help="keep the folders and the record")
    parser.add_argument("--check", metavar="FILE", help="judge this record, and run nothing")
    parser.add_argument("--corrupt", action="store_true", help="show that the checker notices a spoilt record")
    opts = parser.parse_args()
    if opts.check:
        failed = judge(opts.check, opts.corrupt)
    else:
        opts.bin, opts.scale, opts.size, opts.tablet_cache_mb = str(Path(opts.bin).resolve()), 0, 0, "128"
        rig.use_ports(*map(int, opts.ports.split("-")))
        with rig.Rig(opts, fleet.Report()) as nodes:
            run = Run(opts, nodes, path := nodes.dir / "record.jsonl")
            try:
                run.set_up()
                run.load()
                run.finish()
            except Exception:
                run.log({"e": "rig", "error": traceback.format_exc()})
            finally:
                run.close()
            try:
                failed = judge(path, opts.corrupt)
            except Exception:  # A record that the checker cannot follow is worth keeping too.
                traceback.print_exc()
                failed = ["RIG"]
            if failed and not opts.keep:
                (kept := nodes.dir.with_name(f"siding-record-{opts.seed}-{os.getpid()}")).mkdir()
                for file in [path, *nodes.dir.glob("*.log")]:
                    shutil.move(file, kept)
                print("kept", kept)
    print(f"FAIL {' '.join(failed)}" if failed else "PASS")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
