"""The clients of crossed.py.

Every value is the number of the transaction that wrote it, and each write notes the value that it replaced. A transaction also
inserts a receipt, which tells in the end whether one that got no answer was committed.
"""
import json
import time
from contextlib import contextmanager

import psycopg
from record import GLOBAL, RECEIPTS, REGIONS, Nothing, clock

# These begin on every node, and the depots keep changing their rules and modes. `twigs` are children of `late0`.
LATE = ("late0", "late1", "late2", "twigs")
TABLES = ("roving", "sites", "fittings", "orders", "salaries", *LATE)
HOT_SITES = {region: -region for region in REGIONS}  # They never move, and have all the readings.
SHAPE = "uid bigint PRIMARY KEY, region int NOT NULL, a bigint, b bigint"
PARENTS = {"fittings": "sites", "twigs": "late0"}
SCHEMA = [
    *(f"CREATE TABLE {table} ({SHAPE})" for table in TABLES if table not in PARENTS),
    *(f"CREATE TABLE {table} (uid bigint PRIMARY KEY, parent bigint NOT NULL REFERENCES {parent}, a bigint, b bigint)" for table, parent in PARENTS.items()),
    *(f"CREATE INDEX ON {table} (a)" for table in TABLES),
    "CREATE TABLE readings (batch bigint, n int, site bigint NOT NULL REFERENCES sites, PRIMARY KEY (batch, n))",
    "CREATE TABLE receipts (txn bigint, region int NOT NULL)",
    "CREATE TABLE global_receipts (txn bigint)",
    "CREATE TABLE turns (c0 int)",
    "SELECT siding.set_scope_column(t, 'region') FROM unnest(ARRAY['receipts', 'roving', 'sites', 'orders']) t",
    "SELECT siding.set_scope_parent('fittings', 'parent'), siding.set_scope_parent('readings', 'site')",
    "SELECT siding.set_replication('orders', 'down'), siding.set_replication('salaries', 'depots')",
]
TURN = "SELECT substr(attname, 2)::int FROM pg_attribute WHERE attrelid = 'turns'::regclass AND attnum = 1"
LOST = "SELECT kind, table_name, row_data::text FROM siding.lost_updates"
CONFLICTS = "SELECT kind, table_name, row_data::text FROM siding.conflicts"
BATCHES = "SELECT batch, count(*) FROM readings GROUP BY batch ORDER BY batch"


def scan(table):
    return f"SELECT uid, {'parent' if table in PARENTS else 'region'}, a, b FROM {table}"


class Transaction:
    def __init__(self, run, sql, rng, kind):
        self.run, self.sql, self.rng, self.id = run, sql, rng, next(run.numbers)
        self.regions, self.at_lock = sql.node.scopes or REGIONS, {}
        self.event = {"e": "txn", "id": self.id, **sql.who(), "kind": kind, "t0": clock(), "writes": [], "outcome": "no",
                      "receipt": rng.choice([GLOBAL, *self.regions, *self.regions])}

    @contextmanager
    def recorded(self, level="READ COMMITTED"):
        try:
            self.sql(f"BEGIN ISOLATION LEVEL {level}")
            yield self
            scope = self.event["receipt"]
            self.sql(f"INSERT INTO receipts VALUES ({self.id}, {scope})" if scope else f"INSERT INTO global_receipts VALUES ({self.id})")
            self.sql.node.committing.add(self.id)
            if not self.sql.node.may_commit:
                raise Nothing
            self.event["t_commit"] = clock()
            self.sql("COMMIT")
            self.event["outcome"] = "yes"
        except Nothing:
            self.sql("ROLLBACK")
        except psycopg.Error as error:
            self.event.update(state=error.sqlstate, error=str(error)[:300])
            if "t_commit" in self.event and error.sqlstate in (None, "08007", "57P01"):
                self.event["outcome"] = "maybe"
            self.sql("ROLLBACK")
        finally:
            self.sql.node.committing.discard(self.id)
            self.run.log({**self.event, "t1": clock()})

    def pick(self, table, count=1, where="true"):
        rows = self.sql(f"{scan(table)} WHERE {where}")
        if not rows:
            raise Nothing
        return sorted(self.rng.sample(rows, min(count, len(rows))))

    def wrote(self, op, table, uid, **more):
        self.event["writes"].append({"op": op, "table": table, "uid": uid, **more})

    def insert(self, table, place, uid=None):
        uid = uid or next(self.run.numbers)
        self.sql(f"INSERT INTO {table} VALUES ({uid}, {place}, {self.id}, {self.id})")
        self.wrote("insert", table, uid, place=place, saw={"a": None, "b": None})
        return uid

    def update(self, table, count, where="true"):
        for uid, _, a, b in self.pick(table, count, where):
            column, old = self.rng.choice([("a", a), ("b", b)])
            if old != self.id and (rows := self.sql(f"UPDATE {table} SET {column} = {self.id} WHERE uid = {uid} AND {column} = {old} RETURNING a, b")):
                # An update replaces what was there when its transaction first locked the row.
                at_lock = self.at_lock.setdefault(uid, dict(zip("ab", rows[0])) | {column: old})
                self.wrote("update", table, uid, saw={column: at_lock[column]})


def fill(t):
    for region in REGIONS:
        t.insert("sites", region, HOT_SITES[region])
        for table in ["roving"] * 12 + ["orders", "salaries", "late1", "late2"] * 3:
            t.insert(table, region)
        for table, parent in [*PARENTS.items()] * 2:
            t.insert(table, t.insert(parent, region))


def edit(t):
    t.update(t.rng.choice(["roving", "roving", "fittings"]), t.rng.choice([1, 2, 6]))


def edit_hot_parent(t):
    t.update("sites", 1, "uid < 0")


def edit_late(t):
    t.update(t.rng.choice(LATE), t.rng.choice([1, 4]))
    if t.rng.random() < 0.3:
        t.update(t.rng.choice(["roving", *LATE]), 2)


def edit_guarded(t):
    """Only depots may write `orders`, and only full ones have `salaries`."""
    table = t.rng.choice(["orders", "salaries"])
    if t.rng.random() < 0.2:
        t.insert(table, t.rng.choice(t.regions))
    else:
        t.update(table, 2)


def insert(t, tables=("roving", "fittings")):
    table = t.rng.choice(tables)
    t.insert(table, t.pick(PARENTS[table])[0][0] if table in PARENTS else t.rng.choice(t.regions))


def move(t, tables=("roving", "roving", "sites")):
    table = t.rng.choice(tables)
    to = t.rng.choice(t.regions)
    uid = t.pick(table, 1, f"uid > 0 AND region <> {to}")[0][0]
    if t.sql(f"UPDATE {table} SET region = {to} WHERE uid = {uid}"):
        t.wrote("move", table, uid, place=to)


def delete(t, tables=("roving", "fittings")):
    """A delete also ends the entries of siding.lost_updates that its node has for the row."""
    table = t.rng.choice(tables)
    uid = t.pick(table)[0][0]
    listed = t.sql(f"{LOST} WHERE row_id = (SELECT _row_id FROM {table} WHERE uid = {uid})")
    for a, b in t.sql(f"DELETE FROM {table} WHERE uid = {uid} RETURNING a, b"):
        t.wrote("delete", table, uid, ended=[{"a": a, "b": b}, *(json.loads(data) for _, _, data in listed)])


def insert_late(t):
    insert(t, LATE)


def move_late(t):
    move(t, LATE[:3])


def delete_late(t):
    delete(t, LATE[1:])


def bulk(t):
    region, count = t.rng.choice(t.regions), t.rng.choice([20_000, 60_000])
    t.sql(f"INSERT INTO readings SELECT {t.id}, i, {HOT_SITES[region]} FROM generate_series(1, {count}) i")
    t.event["batch"] = [region, count]


def take_turn(t):
    """Two depots that had the right at once could both make the same rename."""
    turn = t.event["turn"] = t.sql(TURN)[0][0]
    t.sql(f"ALTER TABLE turns RENAME c{turn} TO c{turn + 1}")


def change_rule(t):
    table = t.rng.choice(LATE[:3])
    calls = {
        f"set_scope_column('{table}', 'region', freeze => true)": 4,
        f"set_scope_column('{table}', 'region')": 1,
        "set_scope_parent('twigs', 'parent', freeze => true)": 1,
        f"unset_scope('{table}')": 3,
        f"set_replication('{table}', 'depots', freeze => true)": 1,
        f"set_replication('{table}', 'down', freeze => true)": 1,
        f"set_replication('{table}', 'both', freeze => true)": 3,
        f"set_merge('{t.rng.choice([table, 'roving'])}', '{t.rng.choice(['review', 'latest'])}')": 1,
    }
    call = t.event["sql"] = t.rng.choices([*calls], [*calls.values()])[0]
    t.sql(f"SELECT siding.{call}")


def copy_privately(t):
    t.sql("DROP TABLE IF EXISTS copied")
    t.sql(f"CREATE TABLE copied AS TABLE {t.rng.choice(['roving', 'salaries', 'fittings'])}")


def copy_publicly(t):
    t.sql(f"CREATE TABLE leaked{t.id} (LIKE roving)")
    t.sql(f"INSERT INTO leaked{t.id} TABLE {t.rng.choice(['roving', 'salaries'])}")


WRITES = {edit: 12, edit_hot_parent: 6, edit_late: 12, edit_guarded: 2, insert: 1, insert_late: 1, move: 2, move_late: 1, delete: 0.7, delete_late: 0.5}
DDL = {take_turn: 5, change_rule: 4, copy_privately: 1, copy_publicly: 1}


def request(run, kinds, sql, rng):
    kind = rng.choices([*kinds], [*kinds.values()])[0]
    level = rng.choice(["READ COMMITTED"] * 3 + ["REPEATABLE READ", "SERIALIZABLE"]) if kind in WRITES else "READ COMMITTED"
    with Transaction(run, sql, rng, kind.__name__).recorded("REPEATABLE READ" if kind in (delete, delete_late) else level) as t:
        kind(t)
        if rng.random() < 0.05:
            time.sleep(rng.uniform(0.2, 2))  # Rules, moves and merges pass under some writers.
        if rng.random() < 0.03:
            raise Nothing
    return t.event["outcome"]


def snapshot(run, sql, rng, is_final=False):
    event = {"e": "snapshot", **sql.who(), "t0": clock(), "final": is_final}
    sql("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
    event["rows"] = {table: sql(scan(table)) for table in rng.sample(TABLES, len(TABLES))}
    if sql.node.has_changing_scopes:
        event["scopes"] = sorted(region for uid, region, _, _ in event["rows"]["sites"] if uid < 0) or [-1]
        sql.node.scopes = tuple(scope for scope in event["scopes"] if scope > 0) or sql.node.scopes
    receipts = set(map(int, (sql(RECEIPTS)[0][0] or "").split()))
    event["orphans"] = [uid for uid, in sql("SELECT (row_data ->> 'uid')::bigint FROM siding.conflicts WHERE kind = 'foreign_key'")]
    if is_final or rng.random() < 0.15:
        event["batches"] = sql(BATCHES)
    if is_final:
        # crossed_policies.py and regional_indexes.py judge the rows that are left out.
        event["listed"] = [entry for entry in sql(LOST) if entry[1] not in ("bins", "labels")] + [entry for entry in sql(CONFLICTS) if entry[1] != "labels"]
        event["rules"] = sql("SELECT object, rule, value FROM siding.rules")
        event["turn"] = sql(TURN)[0][0]
        event["history"] = sql("SELECT table_name, operation, old_data, new_data, written_by FROM siding.history WHERE operation <> 'insert' AND has_won")
    event |= run.look_further(sql, is_final)
    sql("ROLLBACK")
    run.log({**event, "t1": clock(), "receipts": [*receipts - sql.node.receipts], "no_receipts": [*sql.node.receipts - receipts]})
    sql.node.receipts = receipts
    if sql.node.scopes and sql("SELECT to_regclass('copied')")[0][0]:
        run.log({"e": "copy", "node": sql.node.name, "rows": sql("SELECT count(*) FROM copied")[0][0]})
