"""Fleets of 0.5.0 that are upgraded in the middle of their work."""
import random
import time
from contextlib import suppress

import psycopg
from cases_upgrades_moves import begin_with_the_old_release
from rig import LAN, Profile, answer, begins_on, case, errors, until
from steps_photos import ATTACH, PROMPT, SCOPE, TABLE, digest, read, take
from steps_sync import back_up, comes_to, regional_depot, restore

SCHEMA = [
    TABLE, SCOPE, ATTACH,
    "CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL)", "SELECT siding.set_merge('stock', 'qty', 'sum')", "INSERT INTO stock VALUES (1, 0)",
    "CREATE TABLE week (id int PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('week', 'region')",
    "CREATE TABLE bridges (id int PRIMARY KEY, region int NOT NULL, state text)",
    "INSERT INTO bridges SELECT i, 1 + i % 2, 'sound' FROM generate_series(1, 200) i",
    "CREATE TABLE scrap (id int PRIMARY KEY)",
]
BYTES = 40_000
ROWS_IN_A_WEEK = 3000


class Work:
    """Random work and faults, and what the head office must come to have. Only its author changes a photograph."""

    def __init__(self, f):
        self.f, self.random, self.number = f, random.Random(f.opts.seed), 1000
        self.photos, self.bridges, self.weeks, self.qty, self.once = {}, set(range(1, 201)), 0, 0, set()
        self.head = f.add("head", flags=PROMPT)
        self.head.run(SCHEMA)
        self.depots = [self.head]
        if self.random.random() < 0.4:
            self.depots.append(f.add("second", [self.head], flags=PROMPT))
        if self.random.random() < 0.5:
            self.depots.append(regional_depot(f, "regional", self.head, [], (1, 2), PROMPT))
        self.tablets = [self.add_tablet(f"t{number}") for number in range(3)]
        f.settle()

    def add_tablet(self, name):
        flags = PROMPT + ["--attachments-mb", "0"] * self.random.randrange(2)
        return self.f.add(name, [self.random.choice(self.depots)], (self.random.choice([1, 2]),), flags)

    def step(self):
        self.number += 1
        act = self.random.choice([self.photograph] * 4 + [self.change] * 3 + [self.link] * 3 + [
            self.count, self.backlog, self.bridge, self.bridge, self.reassign, self.migrate, self.crash, self.save])
        tablet = self.random.choice(self.tablets)
        print(self.number, act.__name__, tablet.name, flush=True)
        act(tablet)
        time.sleep(self.random.random() * 0.3)

    def region_of(self, tablet):
        return int(tablet.one(f"SELECT scopes[1] FROM siding.nodes WHERE name = '{tablet.name}'"))

    def photograph(self, tablet):
        # A tablet can know of a scope that it does not have yet.
        with suppress(psycopg.errors.InsufficientPrivilege):
            take(tablet, [self.number], BYTES, self.region_of(tablet))
            self.photos[self.number] = tablet

    def change(self, tablet):
        row = self.random.choice([row for row, author in self.photos.items() if author is tablet] or [0])
        if self.random.randrange(2):
            tablet.state(f"UPDATE photos SET note = '{self.number}' WHERE id = {row}")
        elif answer(tablet, f"DELETE FROM photos WHERE id = {row} RETURNING 1") == [("1",)]:
            del self.photos[row]

    def count(self, tablet):
        tablet.rows("UPDATE stock SET qty = qty + 1")
        self.qty += 1

    def backlog(self, tablet):
        first = self.number * ROWS_IN_A_WEEK
        rows = f"SELECT i, {self.region_of(tablet)}, md5(i::text) FROM generate_series({first}, {first + ROWS_IN_A_WEEK - 1}) i"
        self.weeks += not tablet.state(f"INSERT INTO week {rows}")

    def bridge(self, tablet):
        tablet.state(f"INSERT INTO scrap VALUES ({self.number})")
        if not tablet.state(f"INSERT INTO bridges VALUES ({self.number}, {self.region_of(tablet)}, 'new')"):
            self.bridges.add(self.number)

    def reassign(self, tablet):
        self.head.rows(f"SELECT siding.set_scopes('{tablet.name}', ARRAY['{self.random.choice([1, 2])}'])")

    def migrate(self, _):
        sql = self.random.choice(["SELECT siding.set_scope_column('bridges', 'region', freeze => true)",
                                  "DROP TABLE scrap", "ALTER TABLE week ADD mm int DEFAULT 1"])
        if sql not in self.once:
            self.once.add(sql)
            self.head.rows(sql)

    def link(self, tablet):
        self.random.choice([tablet.cut, lambda: tablet.heal(LAN), lambda: tablet.heal(Profile(0.1, 20, 0))])()

    def crash(self, _):
        node = self.random.choice(self.f.nodes)
        node.kill()
        node.start()

    def save(self, _):
        back_up(self.f, self.head)

    def upgrade(self, node, new):
        """From its folder or from a fresh backup, and perhaps with a kill in the middle."""
        way = self.random.choice(["stop", "kill", "twice"] + ["backup"] * (node is self.head))
        print("upgrade", node.name, way, flush=True)
        if way == "backup":
            back_up(self.f, node)
            self.f.opts.bin = new
            return restore(self.f, self.f.runs(node, new), wait=False)
        node.stop() if way == "stop" else node.kill()
        self.f.runs(node, new).start(wait=False)
        if way == "twice":
            time.sleep(self.random.random() * 0.4)
            node.kill()
            node.start(wait=False)

    def check(self):
        f, head = self.f, self.head
        for node in f.nodes:
            node.heal(LAN)
        f.sync()
        for node in self.tablets:
            f.expect(until(lambda node=node: node.one("SELECT siding.reached_depot()"), 60), f"delivers: {node.name}: {errors(node)}")
        self.has_all()
        f.sync()
        back_up(f, head)
        for node in self.tablets:
            f.expect(until(lambda node=node: node.one("SELECT siding.is_safe()"), 60), f"safe: {node.name}: {errors(node)}")
            f.agree([head, node], [f"SELECT siding.fingerprint('{self.region_of(node)}')"], 20)
        f.sound()
        # The new backup has replaced any of 0.5.0's. The tablets are wiped, and the head office loses its disk.
        for node in self.tablets:
            node.kill()
        restore(f, head)
        self.has_all()

    def has_all(self):
        f, head = self.f, self.head
        comes_to(f, "photos", head, "SELECT id FROM photos ORDER BY id", [(str(row),) for row in sorted(self.photos)], 30)
        comes_to(f, "bridges", head, "SELECT id FROM bridges ORDER BY id", [(str(row),) for row in sorted(self.bridges)], 30)
        comes_to(f, "counts", head, "SELECT qty, (SELECT count(*) FROM week) FROM stock", [(str(self.qty), str(self.weeks * ROWS_IN_A_WEEK))], 30)
        comes_to(f, "opens", head, "SELECT * FROM siding.rules WHERE rule IN ('closed_rows', 'awaits')", [], 60)
        for row in self.photos:
            f.expect(until(lambda row=row: read(head, row) == digest(row, BYTES), 10), f"kept: {row} gives {read(head, row)}")


@begins_on("0.5.0")
@case("held")
def fleet_of_0_5_0_is_upgraded_at_a_random_moment(f):
    """By --seed. The depots go together, and the tablets work on and follow in any order."""
    new = f.opts.bin
    begin_with_the_old_release(f)
    work = Work(f)
    for node in f.nodes:
        f.runs(node, f.opts.bin)
    for _ in range(50):
        work.step()
    turns = [work.depots] + [[tablet] for tablet in work.tablets]
    work.random.shuffle(turns)
    for nodes in turns:
        for node in nodes:
            work.upgrade(node, new)
        for node in nodes:
            work.f.opts.bin = work.head.fleet.opts.bin
            if node is work.head and not until(node.usable, 5):
                node.skip_absent_peers()
            node.ready()
        for _ in range(3):
            work.step()
    work.check()
