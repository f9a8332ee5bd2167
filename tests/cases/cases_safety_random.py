"""Random runs of the rule: just after a copy is let go, any one node is destroyed or restored, and no write is missing.

The seed draws the depots, the writes, the cut links, the backups and the victim. The act is tried after every step, so it
happens as early as the product allows. Then every node is killed, so that nothing more crosses before the fault.
"""

import itertools
import random
import shutil
import time

from rig import LAN, Profile, answer, case, errors, fleet, now, until
from steps_photos import ATTACH, PROMPT, SCOPE, TABLE, digest, files, jpeg, read
from steps_sync import back_up, founder, regional_depot, siding

VISITS = "CREATE TABLE visits (id int PRIMARY KEY, region int NOT NULL, note text)"
SIZE = 50_000
# After so many steps, the run only does what brings the act nearer.
WILD_STEPS, ALL_STEPS = 14, 200
# A batch is released once it has been held for this long with every link whole.
RELEASE_AFTER = 4


class Run:
    def __init__(self, f, act, depots, tablet_flags=()):
        f.backup_job.stop()
        self.f, self.rng, self.keys = f, random.Random(f"{f.opts.seed} {act}"), itertools.count(1)
        self.head = founder(f, TABLE, SCOPE, ATTACH, VISITS, name="head", flags=PROMPT)
        self.depots = [self.head]
        for number, kind in enumerate(self.rng.choice(depots)):
            name, others = f"{kind}-{number}", self.depots[1:]
            if kind == "full":
                self.depots.append(f.add(name, [self.head, *others], flags=PROMPT))
            else:
                self.depots.append(regional_depot(f, name, self.head, others, (1, 2), PROMPT))
        hub = f.add("hub", self.depots[:], (1,), [*PROMPT, *tablet_flags], start=False)
        hub.sync_port = fleet.free_port()
        self.tablets = [hub.enrol()]
        self.tablets.append(f.add("mate", [*self.depots, hub], (1,), [*PROMPT, *tablet_flags]))
        self.tablets.append(f.add("other", self.depots[:], (2,), PROMPT))
        f.settle()
        for depot in self.depots:
            back_up(f, depot)
        # Each write's author, by its table and key.
        self.authors, self.attached = {}, set()

    def write(self, node, table):
        key, region = next(self.keys), self.rng.choice(node.scopes or (1, 2))
        is_large = self.rng.random() < 0.4
        if table == "visits":
            values = f"{key}, {self.rng.randint(1, 3)}, repeat('x', {SIZE if is_large else 1})"
        else:
            values = f"{key}, {region}, 'x', " + (f"'\\x{jpeg(key, SIZE).hex()}'" if is_large else "NULL")
        if node.state(f"INSERT INTO {table} VALUES ({values})") is None:
            self.authors[table, key] = node
            self.attached |= {key} if is_large and table == "photos" else set()

    def step(self, is_wild, writers):
        links = [link for node in self.f.nodes for link in node.links.values()]
        what = self.rng.choice(["write"] * 3 + ["cut", "cut", "slow", "heal", "backup"] if is_wild else ["heal"] * 3 + ["backup"])
        if what == "write":
            self.write(self.rng.choice(writers), self.rng.choice(["photos", "visits"]))
        elif what == "cut":
            self.rng.choice(links).cut()
        elif what == "slow":
            self.rng.choice(links).heal(Profile(2, 300, 0))
        elif what == "heal":
            self.rng.choice([link for link in links if link.is_cut] or links).heal()
        else:
            back_up(self.f, self.rng.choice(self.depots))

    def until_it_happens(self, attempt, writers):
        for number in range(ALL_STEPS):
            self.step(number < WILD_STEPS, writers)
            if attempt():
                return self.f.note(f"after {number + 1} steps, with {[it.name for it in self.depots]}")
        self.f.require(False, f"happens: not in {ALL_STEPS} steps; {[(it.name, errors(it)) for it in self.f.nodes]}")

    def rows_on(self, node):
        return {(table, key) for table in ("photos", "visits") for (key,) in node.rows(f"SELECT id FROM {table}")}

    def harm_one(self, let_go, *gone):
        """Of the victim's own writes, only those that the act has `let_go` must survive. The folders of `gone` are destroyed too."""
        f = self.f
        for node in f.nodes:
            node.kill()
        survivors = [it for it in f.nodes if it not in gone]
        victim = self.rng.choice([it for it in self.depots * 3 + self.tablets if it not in gone])
        full = [it for it in self.depots if not it.scopes and it not in (*gone, victim)]
        is_restored = victim in self.depots and (not full or self.rng.random() < 0.5)
        f.note(victim.name, "is restored" if is_restored else "is destroyed")
        for node in victim, *gone:
            shutil.rmtree(node.dir)
        if is_restored:
            siding(f, "restore", "--data", victim.dir, f"{victim.dir}.backup")
        else:
            survivors.remove(victim)
        for node in survivors:
            node.heal(LAN)
            node.start(wait=False)
        for node in survivors:
            node.ready()
        depots = [it for it in self.depots if it in survivors]
        judge = next(it for it in depots if not it.scopes)
        for node in set(f.nodes) - set(survivors):
            judge.state(f"SELECT siding.revoke('{node.name}', force => true)")
        wanted = let_go | {write for write, author in self.authors.items() if author is not victim}
        self.expect_on(judge, depots, wanted, {it for it in self.attached if self.authors["photos", it] is not victim})

    def expect_on(self, judge, depots, rows, photos):
        began = now()

        def missing():
            for depot in [it for it in depots if not it.scopes] if now() > began + RELEASE_AFTER else ():
                for (name,) in depot.rows("SELECT name FROM siding.peers WHERE held_back"):
                    depot.rows("SELECT siding.release(%s)", [name])
            lacking = rows - self.rows_on(judge)
            return sorted(lacking) or [key for key in photos if read(judge, key) != digest(key, SIZE)]

        until(lambda: not missing(), 90, 0.3)
        self.f.expect(not (found := missing()), f"kept: {judge.name} lacks {found}; {errors(judge)}")
        lengths = answer(judge, "SELECT count(md5(note)) FROM visits")
        self.f.expect(isinstance(lengths, list), f"kept: {lengths}")


ONE_OR_TWO = [(), (), ("full",), ("regional",)]


@case("held", "PROM-3")
def any_node_is_lost_just_after_a_wipe(f):
    run = Run(f, "wipe", ONE_OR_TWO)
    tablet, had = run.rng.choice(run.tablets), set()
    run.write(tablet, "photos")

    def wipe():
        had.update(run.rows_on(tablet))
        return tablet.one("SELECT siding.is_safe()")

    run.until_it_happens(wipe, [tablet, *f.nodes])
    run.harm_one(had, tablet)


@case("held", "SYNC-42")
def any_node_is_lost_just_after_an_eviction(f):
    run = Run(f, "eviction", ONE_OR_TWO, ["--attachments-mb", "0"])
    tablet = run.rng.choice(run.tablets[:2])
    tablet.cut()
    while not run.attached:
        run.write(tablet, "photos")
    (first,) = files(tablet)
    run.until_it_happens(lambda: until(lambda: not first.exists(), 0.3), f.nodes)
    run.harm_one(set())


@case("held", "PROM-14")
def any_node_is_lost_just_after_a_first_move(f):
    run = Run(f, "move", ONE_OR_TWO)
    watcher = run.rng.choice(run.tablets)
    watcher.rows("INSERT INTO visits VALUES (0, 3, 'x')")
    run.authors["visits", 0] = watcher
    f.sync()
    for tablet in run.tablets:
        tablet.cut()
    run.head.rows("SELECT siding.set_scope_column('visits', 'region', freeze => true)")
    for tablet in run.tablets:
        run.write(tablet, "visits")
    closed = {write for write in run.authors if write[0] == "visits"}
    run.until_it_happens(lambda: until(lambda: not watcher.rows("SELECT 1 FROM visits WHERE id = 0"), 0.3, 0.005), run.tablets)
    run.harm_one(closed)


@case("held", "TOOLS-400")
def any_node_is_lost_just_after_a_revocation(f):
    run = Run(f, "revocation", [("full",), ("regional",), ("full", "full"), ("full", "regional")], ["--attachments-mb", "0"])
    old, had = run.depots[-1], set()
    run.write(old, "photos")

    def revoke():
        had.update(run.rows_on(old))
        return run.head.state(f"SET statement_timeout = 1000; SELECT siding.revoke('{old.name}')") is None

    run.until_it_happens(revoke, [old, *f.nodes])
    run.harm_one(had, old)


def give_other_scopes(run):
    depot = run.rng.choice(run.depots[1:])
    depot.scopes = run.rng.choice([(3,), (3,), (1,), (2, 3), (1, 2)])
    run.f.note(depot.name, "is given", depot.scopes)
    run.head.rows("SELECT siding.set_scopes(%s, %s::text[])", [depot.name, [*map(str, depot.scopes)]])


def move_rows(run):
    mover = run.rng.choice([run.head, *run.depots])
    region, parity = run.rng.choice(mover.scopes or (1, 2, 4, 4)), run.rng.randrange(3)
    state = mover.state(f"UPDATE photos SET region = {region} WHERE id % 2 <> {parity}")
    run.f.note(mover.name, "moves rows to", region, state or "")


@case("held", "BUFFER-4")
def any_node_is_lost_just_after_depots_and_rows_change_scopes(f):
    """The tablets are wiped with the fault, so only a depot can return their rows."""
    run = Run(f, "scopes", [("regional",), ("regional",), ("full",), ("regional", "regional"), ("full", "regional")])
    for _ in range(WILD_STEPS):
        run.step(True, f.nodes)
    for node in f.nodes:
        node.heal(LAN)
    for tablet in run.tablets * 2:
        run.write(tablet, "photos")
    f.settle()
    had = set()
    for tablet in run.tablets:
        had |= run.rows_on(tablet)
        f.require(until(lambda it=tablet: it.one("SELECT siding.is_safe()"), 60), f"set-up: {tablet.name} is not safe")
    for tablet in run.tablets:
        tablet.cut()
    for _ in range(run.rng.randint(2, 5)):
        run.rng.choice([give_other_scopes, give_other_scopes, move_rows])(run)
        time.sleep(run.rng.choice([0, 0.2, 1, 2]))
        if run.rng.random() < 0.5:
            run.step(True, run.depots)
    run.harm_one(had, *run.tablets)
