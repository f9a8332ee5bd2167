"""A fault run of transactions that lock, write and read again while merges land.

The depot keeps adding 1 to `survey` and to the sum `qty` in all rows at once, while it is cut off and killed. Each of the
tablet's clients writes rows of its own, so it knows what every statement must show: one survey, and its own writes.
"""
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from rig import case, connect, now

ROWS, CLIENTS, SECONDS = 30, 3, 20
SCHEMA = [
    "CREATE TABLE gauges (id int PRIMARY KEY, survey int, mark int, qty int NOT NULL)",
    "SELECT siding.set_merge('gauges', 'qty', 'sum')",
    "CREATE INDEX ON gauges (survey)", "CREATE INDEX ON gauges (mark, survey)", "CREATE INDEX ON gauges (qty)",
    f"INSERT INTO gauges SELECT i, 0, 0, 0 FROM generate_series(0, {ROWS - 1}) i",
    "CREATE TABLE orders (gauge int, mark int)",
    "CREATE FUNCTION obey() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE gauges SET mark = NEW.mark WHERE id = NEW.gauge; RETURN NEW; END'",
    "CREATE TRIGGER obey AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION obey()",
]
MARKS = [
    "UPDATE gauges SET mark = {mark} WHERE id = {id}",
    "INSERT INTO gauges VALUES ({id}, 0, {mark}, 0) ON CONFLICT (id) DO UPDATE SET mark = excluded.mark",
    "MERGE INTO gauges USING (VALUES ({id})) v (n) ON id = n WHEN MATCHED THEN UPDATE SET mark = {mark}",
    "INSERT INTO orders VALUES ({id}, {mark})",
]
COLUMNS = "id, survey, mark, qty"
SELECT = f"SELECT {COLUMNS} FROM gauges WHERE {{own}}"
READS = [
    SELECT, f"{SELECT} FOR UPDATE", f"{SELECT} FOR SHARE", f"{SELECT} AND survey >= 0 ORDER BY survey LIMIT {ROWS}",
    f"{SELECT} AND mark >= 0 ORDER BY mark DESC, survey DESC LIMIT {ROWS}", f"{SELECT} AND qty > -1000000 ORDER BY qty LIMIT {ROWS}",
    f"UPDATE gauges SET mark = mark WHERE {{own}} RETURNING {COLUMNS}",
]
LEVELS = ["READ COMMITTED"] * 4 + ["REPEATABLE READ", "SERIALIZABLE"]


class Client:
    def __init__(self, number, seed):
        self.random, self.own = random.Random(seed * CLIENTS + number), f"id % {CLIENTS} = {number}"
        # For each of its rows, the mark and how much it has taken.
        self.committed = dict.fromkeys(range(number, ROWS, CLIENTS), (0, 0))
        self.faults, self.merges_met = [], 0

    def run(self, port, is_over):
        with connect(port) as self.connection:
            while not is_over.is_set() and not self.faults:
                self.rows, self.statements, self.surveys = dict(self.committed), [], []
                try:
                    self.transact()
                except psycopg.errors.SerializationFailure:
                    self.execute("ROLLBACK")

    def execute(self, sql):
        self.statements.append(sql)
        return self.connection.execute(sql)

    def transact(self):
        level = self.random.choice(LEVELS)
        self.execute(f"BEGIN ISOLATION LEVEL {level}")
        for _ in range(self.random.randint(2, 10)):
            self.random.choice([self.read, self.read, self.mark, self.take, self.take_under_a_lock, self.fetch, self.roll_back])()
            time.sleep(self.random.random() * 0.005)
        if self.surveys != sorted(self.surveys) or (level != "READ COMMITTED" and len(set(self.surveys)) > 1):
            self.faults.append(f"the surveys were {self.surveys} in {self.statements}")
        self.merges_met += len(set(self.surveys)) > 1
        self.execute("COMMIT")
        self.committed = self.rows

    def check(self, shown):
        surveys = {survey for _, survey, _, _ in shown}
        self.surveys += surveys
        if len(surveys) != 1 or sorted((id, (mark, survey - qty)) for id, survey, mark, qty in shown) != sorted(self.rows.items()):
            self.faults.append(f"{shown} were shown for {self.rows} after {self.statements}")

    def read(self):
        self.check(self.execute(self.random.choice(READS).format(own=self.own)).fetchall())

    def mark(self):
        id, mark = self.random.choice(list(self.rows)), self.random.randrange(5)
        self.execute(self.random.choice(MARKS).format(id=id, mark=mark))
        self.rows[id] = mark, self.rows[id][1]

    def take(self, id=None, total="qty"):
        id = self.random.choice(list(self.rows)) if id is None else id
        self.execute(f"UPDATE gauges SET qty = {total} - 3 WHERE id = {id}")
        self.rows[id] = self.rows[id][0], self.rows[id][1] + 3

    def take_under_a_lock(self):
        id = self.random.choice(list(self.rows))
        self.take(id, self.execute(f"SELECT qty FROM gauges WHERE id = {id} FOR UPDATE").fetchone()[0])

    def fetch(self):
        """A cursor shows none of the writes that follow it."""
        self.execute(f"DECLARE rest CURSOR FOR {self.random.choice([READS[0], *READS[3:6]]).format(own=self.own)}")
        shown, before = self.execute("FETCH 2 FROM rest").fetchall(), dict(self.rows)
        self.mark()
        self.take()
        after, self.rows = self.rows, before
        self.check(shown + self.execute("FETCH ALL FROM rest").fetchall())
        self.rows = after
        self.execute("CLOSE rest")

    def roll_back(self):
        before = dict(self.rows)
        self.execute("SAVEPOINT trial")
        self.mark()
        self.take()
        self.read()
        self.check(self.execute(f"DELETE FROM gauges WHERE {self.own} RETURNING {COLUMNS}").fetchall())
        self.execute("ROLLBACK TO trial")
        self.rows = before


def survey(depot, is_over):
    while not is_over.wait(0.05):
        try:
            with connect(depot.port) as connection:
                while not is_over.wait(0.005):
                    connection.execute("UPDATE gauges SET survey = survey + 1, qty = qty + 1")
        except psycopg.OperationalError:
            continue


@case("wrong", "LEDGER-1")
def transactions_see_whole_merges_and_their_own_writes_under_faults(f):
    depot, tablet = f.pair(*SCHEMA)
    faults, is_over, clients = random.Random(1), threading.Event(), [Client(number, 1) for number in range(CLIENTS)]
    with ThreadPoolExecutor(CLIENTS + 1) as pool:
        runs = [pool.submit(survey, depot, is_over), *(pool.submit(client.run, tablet.port, is_over) for client in clients)]
        try:
            end = now() + SECONDS
            while now() < end:
                time.sleep(5)
                hurt, mend = faults.choice([(tablet.cut, tablet.heal), (depot.kill, depot.start)])
                hurt()
                time.sleep(0.3)
                mend()
        finally:
            is_over.set()
    for run in runs:
        run.result()
    f.sync()
    for client in clients:
        client.rows, client.statements = client.committed, ["the end"]
        for node in f.nodes:
            client.check(node.rows(SELECT.format(own=client.own)))
        f.expect(not client.faults, f"whole: {client.faults[:1]}")
    f.note("transactions that met a merge:", met := sum(client.merges_met for client in clients))
    f.require(met > 0, "set-up: no transaction met a merge")
