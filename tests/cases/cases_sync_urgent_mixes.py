"""One writer's random SQL, a random part of it urgent, against a model of what a peer on a slow link may show.

Each transaction leaves its number in `marks`. Whichever of them a snapshot has, its rows must be what replaying just those gives.
`--seed` chooses the mix."""
import itertools
import random
import time
from dataclasses import dataclass, field

import psycopg

from rig import LAN, Profile, case, connect, now
from steps_backlogs import FILLER
from steps_merges import pause, resume

# `uid` never changes, and is never used again.
COLUMNS = {"sections": ["id", "code", "low", "high", "note", "total"], "findings": ["id", "section", "track", "is_active", "gauge"]}
# Each line has these tables in a schema of its own. With one set, nearly every transaction would be some urgent one's cause.
LINES = [f"line_{number}" for number in range(8)]
SCHEMA = [
    """CREATE TABLE sections (uid int, id int PRIMARY KEY, code int UNIQUE, low int, high int, note int, total int NOT NULL,
       length int GENERATED ALWAYS AS (high - low) STORED, CHECK ({rule}))""",
    """CREATE TABLE findings (uid int, id int PRIMARY KEY, section int REFERENCES sections, track int, is_active int,
       gauge int NOT NULL CONSTRAINT plausible CHECK (gauge < 3))""",
    "CREATE UNIQUE INDEX one_active ON findings (track) WHERE is_active = 1",
    "SELECT siding.set_merge('sections', 'total', 'sum')",
]
VALUES = {"id": range(4), "code": range(4), "low": range(3), "high": range(1, 4), "note": range(2), "total": range(1, 5),
          "section": [*range(4), None], "track": range(2), "is_active": range(2), "gauge": [0, 0, 1, 1, 2, 2, 3, None]}
MIGRATIONS = [
    "ALTER TABLE findings DROP CONSTRAINT plausible",
    "ALTER TABLE findings ADD CONSTRAINT plausible CHECK (gauge < 3)",
    "ALTER TABLE findings ALTER gauge DROP NOT NULL",
    "ALTER TABLE findings ALTER gauge SET NOT NULL",
    "DROP INDEX one_active",
    "CREATE UNIQUE INDEX one_active ON findings (track) WHERE is_active = 1",
]
BREACHES = """
    SELECT 'section ' || id + 0 FROM sections GROUP BY id + 0 HAVING count(*) > 1
    UNION ALL SELECT 'finding ' || id + 0 FROM findings GROUP BY id + 0 HAVING count(*) > 1
    UNION ALL SELECT 'code ' || code + 0 FROM sections GROUP BY code + 0 HAVING count(*) > 1
    UNION ALL SELECT 'length of ' || uid FROM sections WHERE high <= low
    UNION ALL SELECT 'orphan ' || uid FROM findings WHERE section IS NOT NULL AND section NOT IN (SELECT id FROM sections)"""
LINK = Profile(1, 20, 0)


@dataclass
class Commit:
    line: str
    is_urgent: bool
    statements: list = field(default_factory=list)
    # (verb, table, uid, values)
    effects: list = field(default_factory=list)


class Writer:
    def __init__(self, node, seed):
        self.connection, self.random = connect(node.port), random.Random(seed)
        self.commits, self.uids, self.filled = [], 0, 0

    def value(self, column):
        value = self.random.choice(VALUES[column])
        return "NULL" if value is None else str(value)

    def statement(self, commit):
        table = self.random.choice(list(COLUMNS))
        columns = COLUMNS[table]
        assigned = self.random.sample([it for it in columns if it != "total"], self.random.randint(1, 3))
        rows = f"WHERE id IN ({', '.join(self.value('id') for _ in range(self.random.randint(1, 2)))})"
        self.uids += 1
        insert = f"INSERT INTO {table} VALUES ({self.uids}, {', '.join(map(self.value, columns))})"
        verb = self.random.choices(["insert", "upsert", "update", "add", "delete"], [3, 2, 8, 2, 2])[0]
        amount = int(self.value("total"))
        if verb == "add":
            table, columns = "sections", COLUMNS["sections"]
        sql = {
            "insert": insert,
            "upsert": f"{insert} ON CONFLICT (id) DO UPDATE SET {', '.join(f'{it} = excluded.{it}' for it in assigned)}",
            "update": f"UPDATE {table} SET {', '.join(f'{it} = {self.value(it)}' for it in assigned)} {rows}",
            "add": f"UPDATE sections SET total = total + {amount} {rows}",
            "delete": f"DELETE FROM {table} {rows}",
        }[verb]
        for uid, *values in self.connection.execute(f"{sql} RETURNING uid, {', '.join(columns)}").fetchall():
            row = dict(zip(columns, values))
            if uid == self.uids:
                commit.effects.append(("insert", table, uid, row))
            elif verb in ("add", "delete"):
                commit.effects.append((verb, table, uid, {"total": amount}))
            else:
                commit.effects.append(("update", table, uid, {it: row[it] for it in assigned}))
        commit.statements.append(sql)

    def commit(self, line, is_urgent):
        """Tries transactions until one keeps the constraints."""
        self.connection.execute(f"SET search_path = {line}, public")
        while True:
            commit = Commit(line, is_urgent)
            try:
                with self.connection.transaction():
                    if commit.is_urgent:
                        self.connection.execute("SET LOCAL siding.priority = 'urgent'")
                    while not commit.effects or self.random.random() < 0.2:
                        self.statement(commit)
                    self.connection.execute(f"INSERT INTO marks VALUES ({len(self.commits)})")
            except psycopg.IntegrityError:
                continue
            return self.commits.append(commit)

    def migrate(self, line):
        self.connection.execute(f"SET search_path = {line}, public")
        try:
            self.connection.execute(self.random.choice(MIGRATIONS))
        except (psycopg.IntegrityError, psycopg.errors.UndefinedObject, psycopg.errors.DuplicateObject, psycopg.errors.DuplicateTable):
            pass

    def fill(self):
        """Enough for a step of its own."""
        self.connection.execute(f"INSERT INTO filler SELECT {self.filled} + n, md5(random()::text) FROM generate_series(1, 2500) n")
        self.filled += 2500


def replay(commits, shown):
    """The rows after the commits `shown`, and what is wrong with showing just those."""
    rows, last_writes, faults = {}, {}, []
    for number, commit in enumerate(commits):
        for verb, table, uid, values in commit.effects:
            if number not in shown:
                pass
            elif verb == "insert":
                rows[table, uid] = dict(values)
            elif (table, uid) not in rows:
                faults.append(f"{number} shows without the insert of row {uid}")
            elif verb == "delete":
                del rows[table, uid]
            elif verb == "add":
                rows[table, uid]["total"] += values["total"]
                if last_writes.get(uid, number) not in shown:
                    faults.append(f"{number} shows without {last_writes[uid]}, whose total it has read")
            else:
                rows[table, uid].update(values)
            if verb == "add":
                last_writes[uid] = number
    return rows, faults


def check_snapshot(f, reader, commits):
    """Returns the numbers of the commits that it has."""
    with reader.transaction():
        reader.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        shown = {number for number, in reader.execute("TABLE marks")}
        rows, breaches = {}, reader.execute("SELECT kind, row_data FROM siding.conflicts").fetchall()
        for line in LINES:
            reader.execute(f"SET LOCAL search_path = {line}")
            for table, columns in COLUMNS.items():
                for uid, *values in reader.execute(f"SELECT uid, {', '.join(columns)} FROM {table}"):
                    rows[table, uid] = dict(zip(columns, values))
            breaches += reader.execute(BREACHES).fetchall()
    expected, faults = replay(commits, shown)
    faults += [f"{key} is {rows.get(key)}, not {expected.get(key)}" for key in rows | expected if rows.get(key) != expected.get(key)]
    if faults or breaches:
        first = min(set(range(len(commits))) - shown, default=0)
        for number, commit in list(enumerate(commits))[first:]:
            f.note(number, "shown" if number in shown else "behind", commit)
    f.require(not faults and not breaches, f"true states: {faults} {breaches}")
    return shown


def mix(f, way, rounds=12):
    schema = [FILLER, "CREATE TABLE marks (number int PRIMARY KEY)"]
    for line, rule in zip(LINES, itertools.cycle(["low < high", "length > 0"])):
        schema += [f"CREATE SCHEMA {line}", f"SET search_path = {line}", *(sql.format(rule=rule) for sql in SCHEMA)]
    depot, tablet = f.pair(*schema)
    sender, receiver = (tablet, depot) if way == "up" else (depot, tablet)
    if way == "across":
        sender = f.add("mate", [depot], (1,))
        f.settle()
    writer, reader, went_ahead = Writer(sender, f"{f.opts.seed} {way}"), connect(receiver.port), set()
    for line in LINES * 10:
        writer.commit(line, False)
    f.sync()
    tablet.heal(LINK)
    for _ in range(rounds):
        pause(tablet)
        for urgent_share in (0, 0.1, 0.9):
            writer.fill()
            for line in LINES:
                if sender is depot and writer.random.random() < 0.15:
                    writer.migrate(line)
                writer.commit(line, writer.random.random() < urgent_share)
        if way == "across":
            f.sync(sender)
        resume(tablet)
        deadline, everything = now() + 120, set(range(len(writer.commits)))
        while (shown := check_snapshot(f, reader, writer.commits)) != everything:
            went_ahead |= {number for number in shown if number > min(everything - shown)}
            assert now() < deadline, "the backlog must arrive"
            time.sleep(0.01)
    tablet.heal(LAN)
    f.note(len(went_ahead), "went ahead, and", sum(commit.is_urgent for commit in writer.commits), "were urgent")
    f.expect(len(went_ahead) >= rounds, f"goes ahead: only {len(went_ahead)} transactions passed a backlog")


@case("wrong", "RESYNC-1")
def random_urgent_work_of_a_tablet_shows_true_states_on_its_depot(f):
    mix(f, "up")


@case("wrong", "RESYNC-6")
def random_urgent_work_and_migrations_of_a_depot_show_true_states_on_a_tablet(f):
    mix(f, "down")


@case("wrong", "RESYNC-4")
def random_urgent_work_of_a_tablet_shows_true_states_on_its_mate(f):
    mix(f, "across")
