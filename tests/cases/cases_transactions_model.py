"""Seeded mixes of a tablet's open transaction and a depot's commits, of which each answer is compared with a model."""
import copy
import random
from dataclasses import dataclass, field

import psycopg
from rig import case, connect

ROWS, AWAY = 6, 3
SCHEMA = [
    "CREATE TABLE marks (id int PRIMARY KEY, region int NOT NULL, a int, b int, qty int NOT NULL)",
    "SELECT siding.set_scope_column('marks', 'region')", "SELECT siding.set_merge('marks', 'qty', 'sum')",
    "CREATE INDEX ON marks (a, b)", "CREATE INDEX ON marks (qty)", "CREATE INDEX ON marks ((a + b)) WHERE b % 2 = 0",
    # These only make the indexes worth using.
    "INSERT INTO marks SELECT -g, 1, -g, -g, -g FROM generate_series(1, 2000) g",
    "CREATE TABLE steps (n int)", "INSERT INTO steps VALUES (0)",
]
SELECT = "SELECT id, a, b, qty FROM marks WHERE"


@dataclass
class Own:
    """What the transaction has done, as far as a savepoint takes it back."""
    values: dict = field(default_factory=dict)
    locked: set = field(default_factory=set)
    has_gone_on_without_a_row: bool = False


class Mix:
    def __init__(self, f, seed, connections):
        self.f, self.random, self.last = f, random.Random(seed), 0
        self.client, self.depot, self.watcher = connections

    def fresh(self):
        self.last += 1
        return self.last

    def merge(self, sql):
        self.trace.append(f"depot: {sql}")
        step = self.fresh()
        self.depot.execute(f"{sql}; UPDATE steps SET n = {step}")
        self.await_step(self.watcher, step)

    def await_step(self, connection, step):
        connection.execute(f"SET statement_timeout = '120s'; DO $$ BEGIN WHILE (SELECT n FROM steps) <> {step} LOOP PERFORM pg_sleep(0.001); END LOOP; END $$")

    def execute(self, sql):
        self.trace.append(sql)
        for own in self.own, *self.savepoints:
            own.has_gone_on_without_a_row |= any(self.stored[id]["region"] == AWAY for id in own.locked)
        return self.client.execute(sql)

    def shown(self):
        own = self.own.values
        return [(id, own.get((id, "a"), row["a"]), own.get((id, "b"), row["b"]), row["qty"] + own.get((id, "qty"), 0))
                for id, row in self.stored.items() if row["region"] != AWAY]

    def compare(self, got, wanted):
        self.f.require(sorted(got) == sorted(wanted), f"as-the-model: {got}, not {wanted}, after {self.trace}")

    def search(self):
        """A condition that an index answers, and its rows."""
        _, a, b, qty = self.random.choice(self.shown())
        condition, holds = self.random.choice([
            (f"a = {a} AND b = {b}", lambda row: row[1:3] == (a, b)), (f"qty = {qty}", lambda row: row[3] == qty),
            (f"a + b = {a + b} AND b % 2 = 0", lambda row: row[1] + row[2] == a + b and row[2] % 2 == 0),
            (f"a >= {a}", lambda row: row[1] >= a),
        ])
        return condition, [row for row in self.shown() if holds(row)]

    def read(self):
        condition, rows = self.search()
        lock = self.random.choice(["", "", "", "FOR UPDATE"])
        self.compare(self.execute(f"{SELECT} {condition} {lock}").fetchall(), rows)
        self.own.locked.update(id for id, *_ in rows if lock)

    def write(self):
        (condition, rows), column, value = self.search(), self.random.choice(["a", "b", "qty"]), self.fresh()
        expression = f"qty + {value}" if column == "qty" else self.random.choice([value, f"greatest({column}, {value})"])
        self.compare(self.execute(f"UPDATE marks SET {column} = {expression} WHERE {condition} RETURNING id").fetchall(), [row[:1] for row in rows])
        for id, *_ in rows:
            self.own.locked.add(id)
            self.own.values[id, column] = value + (self.own.values.get((id, column), 0) if column == "qty" else 0)

    def peer_writes(self):
        id, column, value = self.random.choice(list(self.stored)), self.random.choice(["a", "b", "qty"]), self.fresh()
        self.merge(f"UPDATE marks SET {column} = {'qty + ' * (column == 'qty')}{value} WHERE id = {id}")
        self.stored[id][column] = value + (self.stored[id][column] if column == "qty" else 0)
        if column != "qty" and not self.savepoints and id in self.own.locked:
            self.unseen[id, column] = value
        else:
            self.unseen.pop((id, column), None)

    def peer_moves(self):
        id, region = self.random.choice(list(self.stored)[1:]), self.random.choice([1, 1, 2, 2, AWAY])
        self.merge(f"UPDATE marks SET region = {region} WHERE id = {id}")
        self.stored[id]["region"] = region

    def use_savepoint(self):
        if self.savepoints:
            sql, self.own = "ROLLBACK TO trial; RELEASE trial", self.savepoints.pop()
        else:
            sql, self.savepoints = "SAVEPOINT trial", [copy.deepcopy(self.own)]
        self.trace.append(sql)
        self.client.execute(sql)

    def use_cursor(self):
        if self.cursor is not None:
            self.compare(self.execute("SELECT").fetchall() and self.execute("FETCH ALL FROM rest").fetchall(), self.cursor)
            self.cursor = None
            self.execute("CLOSE rest")
        elif not self.savepoints:
            condition, self.cursor = self.search()
            self.execute(f"DECLARE rest CURSOR FOR {SELECT} {condition}")

    def transact(self):
        self.own, self.savepoints, self.cursor, self.trace, self.unseen = Own(), [], None, [], {}
        self.stored = {self.fresh(): {"region": 1, "a": self.fresh(), "b": self.fresh(), "qty": self.fresh()} for _ in range(ROWS)}
        rows = ", ".join(str((id, *row.values())) for id, row in self.stored.items())
        self.merge(f"DELETE FROM marks WHERE id > 0; INSERT INTO marks VALUES {rows}")
        self.execute("BEGIN")
        steps = [self.read] * 6 + [self.write] * 4 + [self.peer_writes] * 3 + [self.peer_moves, self.use_savepoint, self.use_cursor]
        for _ in range(40):
            self.random.choice(steps)()
        self.execute(f"UPDATE steps SET n = {(step := self.fresh())}")
        try:
            self.client.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            self.f.require(self.own.has_gone_on_without_a_row, f"commits: refused after {self.trace}")
            return False
        self.f.require(not self.own.has_gone_on_without_a_row, f"all-or-nothing: committed after {self.trace}")
        self.await_step(self.depot, step)
        self.compare(self.depot.execute(f"{SELECT} id > 0 AND region <> {AWAY}").fetchall(), self.shown())
        lost = [row for (row,) in self.depot.execute("SELECT row_data FROM siding.lost_updates")]
        for (id, column), value in self.unseen.items():
            is_listed = any(row.get(column) == value for row in lost)
            self.f.require(is_listed == ((id, column) in self.own.values), f"kept-or-listed: {value} and {lost} after {self.trace}")
        return True


@case("wrong", "CORE-62")
def open_transaction_agrees_with_a_model_beside_merges(f):
    depot, tablet = f.pair(*SCHEMA, scopes=(1, 2))
    with connect(tablet.port) as client, connect(depot.port) as at_depot, connect(tablet.port) as watcher:
        mix = Mix(f, 1, (client, at_depot, watcher))
        commits = [mix.transact() for _ in range(25)]
    f.expect(len(set(commits)) == 2, f"set-up: the commits went {commits}")
