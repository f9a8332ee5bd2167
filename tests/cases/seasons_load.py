"""The clients of seasons.py.

Each transaction has a number, and inserts a receipt. Only `total` and `note` have several writers. Each node has a column of its own, only a row's
author deletes it or changes anything else, and only the head office moves or recalls one. So a snapshot's receipts say what all of its other cells must be.
"""
from contextlib import suppress

import psycopg
from record import Nothing, clock

OFFICE, REGIONS, KEEP_DAYS = "office", (1, 2), 21
WRITERS = [OFFICE, "second", "east", "near", "mate", "wide", "other"]
OWN = [f"by_{name}" for name in WRITERS]
OWN_COLUMNS = ", ".join(f"{column} bigint" for column in OWN)
SCHEMA = [f"CREATE TABLE visits (id bigint PRIMARY KEY, region int NOT NULL, at timestamptz NOT NULL, total int NOT NULL DEFAULT 0, {OWN_COLUMNS})",
          f"CREATE TABLE readings (id bigint PRIMARY KEY, visit bigint NOT NULL REFERENCES visits, {OWN_COLUMNS})",
          "CREATE TABLE defects (id bigint PRIMARY KEY, region int NOT NULL, visit bigint NOT NULL REFERENCES visits, at timestamptz NOT NULL, "
          f"is_open bool NOT NULL, is_recalled bool NOT NULL DEFAULT false, note bigint, {OWN_COLUMNS})",
          "CREATE TABLE samples (batch bigint, n int, visit bigint NOT NULL REFERENCES visits, value bigint, pad text, PRIMARY KEY (batch, n))",
          "CREATE TABLE receipts (txn bigint, region int NOT NULL)", "CREATE TABLE editions (txn bigint)",
          *(f"CREATE INDEX ON {columns}" for columns in ("readings (visit)", "defects (visit)", "samples (visit)", "samples (value)")),
          "SELECT siding.set_scope_column('visits', 'region'), siding.set_scope_column('defects', 'region')",
          "SELECT siding.set_scope_parent('readings', 'visit'), siding.set_scope_parent('samples', 'visit')",
          "SELECT siding.set_merge('visits', 'total', 'sum')", "SELECT siding.set_replication('editions', 'down')"]
RULES = [f"SELECT siding.set_retention('visits', '{KEEP_DAYS} days', 'at')",
         f"SELECT siding.set_retention('defects', '{KEEP_DAYS} days', 'at', 'is_open OR is_recalled')"]
APP_PASSWORD = "app-password"
ROLES = [f"CREATE USER app PASSWORD '{APP_PASSWORD}'", "GRANT SELECT ON editions TO app", "ALTER TABLE defects ENABLE ROW LEVEL SECURITY",
         "CREATE POLICY share ON defects USING (false)", "INSERT INTO editions VALUES (0)", "SELECT siding.allow_on_tablets('app')",
         "CREATE FUNCTION all_defects() RETURNS bigint[] STABLE SECURITY DEFINER LANGUAGE sql AS 'SELECT array(SELECT id FROM defects)'"]
SHARES = 3  # An edition of the policy shows the defects whose id leaves the same remainder as its number.

AT = "extract(epoch FROM at)::bigint"
COLUMNS = {"visits": ["region", "at", "total", *OWN], "readings": ["visit", *OWN],
           "defects": ["region", "visit", "at", "is_open", "is_recalled", *OWN], "samples": ["visit", "rows", "sum", "value", "last_value"]}
SCANS = {table: f"SELECT id, {', '.join(AT if column == 'at' else column for column in columns)} FROM {table}" for table, columns in COLUMNS.items()}
# A batch of samples is judged as one row.
SCANS["samples"] = "SELECT batch, visit, count(*), sum(n), min(value), max(value) FROM samples GROUP BY 1, 2"
BATCHES = [600, 3000, 3000, 12_000, 30_000]
NOTES = """SELECT d.id, d.note, array(SELECT (l.row_data->>'note')::bigint FROM siding.lost_updates l WHERE l.row_id = d._row_id) FROM defects d"""
LISTED = "SELECT kind, table_name, row_data FROM siding.conflicts WHERE table_name IS DISTINCT FROM 'samples' OR row_data->>'n' = '1'"
STAYING = f"""WITH d AS (SELECT id, visit, region FROM defects WHERE is_open OR is_recalled OR at > now() - interval '{KEEP_DAYS} days'),
                   v AS (SELECT id, region FROM visits WHERE at > now() - interval '{KEEP_DAYS} days' OR id IN (SELECT visit FROM d))
              SELECT id, region FROM d UNION ALL SELECT id, region FROM v UNION ALL SELECT r.id, region FROM readings r JOIN v ON v.id = r.visit"""
KEYS = "SELECT id FROM defects UNION ALL SELECT id FROM visits UNION ALL SELECT id FROM readings"


class Transaction:
    def __init__(self, run, sql, rng, kind):
        self.run, self.sql, self.node, self.rng, self.id = run, sql, sql.node, rng, next(run.numbers)
        self.region = rng.choice(self.node.scopes or REGIONS)
        self.event = {"e": "txn", "id": self.id, **sql.who(), "kind": kind, "region": self.region, "t0": clock(), "picked": [], "writes": [], "outcome": "no"}

    def perform(self, work):
        self.sql("BEGIN")
        self.node.committing.add(self.id)
        try:
            if not self.node.may_commit:
                raise Nothing
            work(self)
            self.sql(f"INSERT INTO receipts VALUES ({self.id}, {self.region})")
            if self.rng.random() < 0.02:
                raise Nothing
            self.event["outcome"] = "maybe"
            self.node.authored.update(write["id"] for write in self.event["writes"] if write["op"] == "insert")
            self.sql("COMMIT")
            self.event["outcome"] = "yes"
            self.node.confirmed.append(self.id)
        except (Nothing, psycopg.Error) as error:
            if isinstance(error, psycopg.Error):
                self.event.update(state=error.sqlstate, error=str(error)[:200], is_at_commit=self.event["outcome"] == "maybe")
                if error.sqlstate not in (None, "57P01", "58030"):
                    self.event["outcome"] = "no"
            self.sql("ROLLBACK")
        finally:
            self.run.log({**self.event, "t1": clock(), "date": self.run.date()})
            self.node.committing.discard(self.id)
        return self.event["outcome"] == "yes"

    def wrote(self, op, table, key, **cells):
        self.event["writes"].append({"op": op, "table": table, "id": key, "cells": cells})

    def insert(self, table, **cells):
        key = next(self.run.numbers)
        values = [f"to_timestamp({value})" if column == "at" else str(value) for column, value in cells.items()]
        self.sql(f"INSERT INTO {table} (id, {', '.join(cells)}) VALUES ({key}, {', '.join(values)})")
        self.wrote("insert", table, key, **cells)
        return key

    def update(self, table, key, **cells):
        sets = ", ".join(f"{column} = {f'to_timestamp({value})' if column == 'at' else value}" for column, value in cells.items())
        if not self.sql(f"UPDATE {table} SET {sets} WHERE id = {key}"):
            raise Nothing
        self.wrote("update", table, key, **cells)

    def pick(self, table, where="true", is_own=False):
        """A row of the transaction's region, of any age."""
        key = "batch" if table == "samples" else "id"
        region = f"visit IN (SELECT id FROM visits WHERE region = {self.region})" if table in ("readings", "samples") else f"region = {self.region}"
        keys = [it for it, in self.sql(f"SELECT {key} FROM {table} WHERE {region} AND {where}") if not is_own or it in self.node.authored]
        if not keys:
            raise Nothing
        self.event["picked"].append(key := self.rng.choice(sorted(keys)[-self.rng.choice([5, 10**6]):]))
        return key

    def now(self):
        return int(self.sql("SELECT extract(epoch FROM now())::bigint")[0][0])


def visit(t):
    key = t.insert("visits", region=t.region, at=t.now())
    t.insert("readings", visit=key)
    if key % 2 and t.rng.random() < 0.6:
        t.insert("defects", region=t.region, visit=key, at=t.now(), is_open=t.rng.random() < 0.5)
    return key


def late_reading(t):
    t.insert("readings", visit=t.pick("visits"))


def late_defect(t):
    """Defects refer only to visits with odd ids, which never move."""
    t.insert("defects", region=t.region, visit=t.pick("visits", "id % 2 = 1"), at=t.now(), is_open=t.rng.random() < 0.5)


def edit(t):
    """It writes rows of several periods."""
    for table in t.rng.sample(["visits", "readings", "defects"], t.rng.choice([1, 2, 3])):
        t.update(table, t.pick(table), **{f"by_{t.node.name}": t.id})


def add(t):
    key = t.pick("visits")
    if not t.sql(f"UPDATE visits SET total = total + {t.id} WHERE id = {key}"):
        raise Nothing
    t.wrote("add", "visits", key, total=t.id)


def note(t):
    key = t.pick("defects")
    for saw, in t.sql(f"SELECT note FROM defects WHERE id = {key}"):
        if t.sql(f"UPDATE defects SET note = {t.id} WHERE id = {key} AND note IS NOT DISTINCT FROM {saw or 'NULL'}"):
            t.event["note"] = [key, saw]


def close_or_reopen(t):
    is_open = t.rng.random() < 0.4
    t.update("defects", t.pick("defects", f"is_open <> {is_open}", is_own=True), is_open=is_open)


def redate(t):
    t.update("visits", t.pick("visits", is_own=True), at=t.now())


def delete(t):
    key = t.pick("readings", is_own=True)
    if not t.sql(f"DELETE FROM readings WHERE id = {key}"):
        raise Nothing
    t.wrote("delete", "readings", key)


def sample(t, count=None):
    parent, key, count = visit(t), next(t.run.numbers), count or t.rng.choice(BATCHES)
    t.sql(f"INSERT INTO samples SELECT {key}, n, {parent}, {t.id}, md5(n::text) FROM generate_series(1, {count}) n")
    t.wrote("insert", "samples", key, visit=parent, rows=count, sum=count * (count + 1) // 2, value=t.id, last_value=t.id)


def resample(t):
    key, is_delete = t.pick("samples", "n = 1", is_own=True), t.rng.random() < 0.3
    if not t.sql(f"DELETE FROM samples WHERE batch = {key}" if is_delete else f"UPDATE samples SET value = {t.id} WHERE batch = {key}"):
        raise Nothing
    t.wrote("delete", "samples", key) if is_delete else t.wrote("update", "samples", key, value=t.id, last_value=t.id)


def recall(t):
    """The head office has rows of every age, so this brings aged ones back."""
    is_recalled = t.rng.random() < 0.6
    t.update("defects", t.pick("defects", f"is_recalled <> {is_recalled}"), is_recalled=is_recalled)


def move(t):
    t.update("visits", t.pick("visits", "id % 2 = 0"), region=sum(REGIONS) - t.region)


def mistake(t):
    for table in "visits", "readings", "defects":
        t.update(table, t.pick(table), by_office=t.id)
    add(t)


def new_edition(t):
    """The edition's row says, on any node, which rights have arrived there."""
    if not t.sql("TABLE editions"):
        raise Nothing
    t.event["is_granted"] = is_granted = t.rng.random() < 0.6
    t.sql("GRANT SELECT ON defects TO app" if is_granted else "REVOKE SELECT ON defects FROM app")
    t.sql(f"ALTER POLICY share ON defects USING (id % {SHARES} = {t.id % SHARES})")
    t.sql(f"INSERT INTO editions VALUES ({t.id})")


WRITES = {visit: 20, late_reading: 6, late_defect: 4, edit: 25, add: 10, note: 12, close_or_reopen: 8, redate: 2, delete: 3, sample: 0.8, resample: 1.6}
OFFICE_WRITES = {recall: 10, mistake: 3, new_edition: 10}


def request(run, kinds, sql, rng):
    work = rng.choices([*kinds], [*kinds.values()])[0]
    t = Transaction(run, sql, rng, work.__name__)
    if t.perform(work) and work is mistake:
        undo(run, sql, rng, t.id)


def undo(run, sql, rng, txn):
    """That takes the mistake's receipt back too."""
    def work(t):
        t.event["undoes"] = txn
        sql(f"SELECT siding.undo(h.transaction_id) FROM receipts r JOIN siding.history h ON h.row_id = r._row_id WHERE r.txn = {txn}")
    run.away(rng.choice([0, 0, 2]))
    Transaction(run, sql, rng, "undo").perform(work)


def snapshot(run, sql, rng, stage=None):
    event = {"e": "snapshot", **sql.who(), "stage": stage, "t0": clock()}
    if sql.node.role == "full" and not sql.node.is_previous:
        event["delivered"] = sql("SELECT name, extract(epoch FROM delivered_through)::float8 FROM siding.nodes WHERE delivered_through IS NOT NULL")
    sql("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
    event["rows"] = {table: sql(SCANS[table]) for table in rng.sample([*SCANS], len(SCANS))}
    event["receipts"] = [txn for txn, in sql("SELECT txn FROM receipts")]
    values = {row[-1] for row in event["rows"]["samples"]} | sql.node.sampled
    event["by_index"] = [(value, sql(f"SELECT count(*) FROM samples WHERE value = {value}")[0][0]) for value in rng.sample(sorted(values), min(3, len(values)))]
    sql.node.sampled = values
    if sql.node.role == "tablet":
        event["orphans"] = [key for key, in sql("SELECT (row_data->>'id')::bigint FROM siding.conflicts WHERE kind = 'foreign_key' AND table_name = 'readings'")]
    if stage:
        event["notes"], event["listed"] = sql(NOTES), sql(LISTED)
    sql("ROLLBACK")
    run.log({**event, "t1": clock(), "date": run.date()})


def read_as_app(run, sql, rng):
    """One session, with prepared statements and at times one open transaction, reads while grants and policies arrive."""
    node = sql.node
    with psycopg.connect(host="127.0.0.1", port=node.port, user="app", dbname="siding", password=APP_PASSWORD, autocommit=True,
                         connect_timeout=10, prepare_threshold=0) as conn:
        def edition():
            return conn.execute("SELECT max(txn) FROM editions").fetchone()[0]

        is_open = rng.random() < 0.5
        is_open and conn.execute("BEGIN")
        for _ in range(12):
            event = {"e": "app", **sql.who(), "t0": clock(), "first": edition()}
            is_open and conn.execute("SAVEPOINT attempt")
            try:
                event["seen"], event["all"] = conn.execute("SELECT array(SELECT id FROM defects), all_defects()").fetchone()
                event["lost"] = [key for key, in conn.execute("SELECT (row_data->>'id')::bigint FROM siding.lost_updates WHERE table_name = 'defects'")]
                event["history"] = conn.execute("SELECT count(*) FROM siding.history WHERE row_id = (SELECT max(_row_id::text)::uuid FROM defects)").fetchone()[0]
            except psycopg.errors.InsufficientPrivilege:
                event["is_refused"] = True
                is_open and conn.execute("ROLLBACK TO attempt")
            run.log({**event, "last": edition()})
            if run.is_over.wait(rng.uniform(0.05, 0.5)):
                return


def ask_reached_depot(run, sql, rng):
    """A depot that does not answer may have the commits."""
    def lacking(depot):
        with suppress(psycopg.OperationalError):
            return sorted(set(own) - {txn for txn, in depot.rows("SELECT txn FROM receipts")})
        return []

    own = sql.node.confirmed[-50:]
    if sql("SELECT siding.reached_depot()")[0][0]:
        depots = [lacking(node) for node in list(run.nodes.values()) if node.role != "tablet"]
        run.log({"e": "reached_depot", **sql.who(), "t1": clock(), "lacking": sorted(set(own).intersection(*depots))})


def vacuum(run, sql, rng):
    t0 = clock()
    sql("VACUUM FULL")
    run.log({"e": "count", "of": "VACUUM FULL", "n": 1, **sql.who(), "t0": t0, "t1": clock()})
