"""A crew whose transactions rest on each other returns to several depots, which fail at random. Every snapshot must be whole, and have its causes."""
import json
import os
import random
import signal
import threading
import time
from collections import defaultdict

import fleet
import psycopg
from rig import LAN, Profile, by_hand, case, connect, errors, now, until
from steps_sync import back_up, regional_depot, restore

SCHEMA = ["CREATE TABLE jobs (author text, n int, region int NOT NULL, lines int, parts int, is_urgent bool, saw text, PRIMARY KEY (author, n, region))",
          "CREATE TABLE lines (job text, region int NOT NULL, noise text)",
          "CREATE TABLE forms (region int NOT NULL, n int, job text, PRIMARY KEY (region, n))",
          "CREATE TABLE totals (region int PRIMARY KEY, lines bigint NOT NULL)", "CREATE TABLE vans (id int PRIMARY KEY, region int NOT NULL, note text)",
          "CREATE TABLE tools (van int NOT NULL REFERENCES vans, job text)",
          "CREATE TABLE ballast (region int NOT NULL, n int)", "CREATE INDEX ON ballast (md5(repeat('x', n)))",
          *[f"SELECT siding.set_scope_column('{table}', 'region')" for table in ("jobs", "lines", "forms", "totals", "vans", "ballast")],
          "SELECT siding.set_scope_parent('tools', 'van')", "SELECT siding.set_merge('totals', 'lines', 'sum')",
          "CREATE INDEX ON lines (noise)", "CREATE INDEX ON lines (md5(noise), job)",
          "INSERT INTO totals VALUES (1, 0), (2, 0)", "INSERT INTO vans SELECT n, 1 + n % 2 FROM generate_series(1, 20) n",
          "INSERT INTO forms SELECT region, n, 'none' FROM generate_series(1, 2) region, generate_series(1, 50) n"]
LOG = ["--log", "info,siding_sync=debug"]
LINKS = [LAN, Profile(20, 20, 0), Profile(5, 80, 0), Profile(2, 200, 0.005), Profile(0.5, 100, 0)]


class Crew:
    def __init__(self, f, harms):
        self.f, self.harms, self.random = f, harms, random.Random(f.opts.seed)
        office = f.add("office", flags=LOG, previous="mixed" in harms)
        office.run(SCHEMA)
        self.depots = [office]
        for name in ["second", "third"][:2 if "regional" in harms else self.random.choice([1, 1, 2])]:
            if "regional" in harms:
                self.depots.append(regional_depot(f, name, office, self.depots[1:], (1, 2), LOG))
            else:
                self.depots.append(f.add(name, list(self.depots), flags=LOG))
        self.tablets = []
        for index, scopes in enumerate([(1, 2), (1, 2), (1,), (1, 2), (1,)]):
            peers = self.depots + [it for it in self.tablets if it.sync_port]
            tablet = f.add(f"tablet{index}", peers, scopes, LOG, start=False, previous="mixed" in harms and index == 1)
            tablet.sync_port = fleet.free_port() if "hotspot" in harms and index < 4 else None
            self.tablets.append(tablet.enrol())
        self.loader = f.add("loader", self.depots[:1], (9,), LOG) if "busy" in harms else None
        f.settle()
        self.nodes = self.depots + self.tablets
        self.counts, self.lives, self.confirmed = defaultdict(int), defaultdict(int), defaultdict(set)
        self.turns = {node.name: threading.Lock() for node in f.nodes}
        self.seen, self.reads, self.wrong, self.revoked, self.reassigned = {}, 0, set(), set(), set()

    def commit(self, node, lines, is_urgent=False):
        with self.turns[node.name]:
            author = f"{node.name}.{self.lives[node.name]}"
            self.counts[author] += 1
            n, regions = self.counts[author], random.choice([(1,), (1,), (2,), (1, 2)]) if node.scopes != (1,) else (1,)
            try:
                with connect(node.port) as conn, conn.transaction():
                    if is_urgent:
                        conn.execute("SET LOCAL siding.priority = 'urgent'")
                    for region in regions:
                        saw = dict(conn.execute(f"SELECT author, max(n) FROM jobs WHERE region = {region} AND NOT is_urgent GROUP BY 1").fetchall())
                        conn.execute("INSERT INTO jobs VALUES (%s, %s, %s, %s, %s, %s, %s)", [author, n, region, lines, len(regions), is_urgent, json.dumps(saw)])
                        conn.execute(f"INSERT INTO lines SELECT '{author}/{n}', {region}, left(md5(random()::text), 12) FROM generate_series(1, {lines})")
                        if not is_urgent:
                            conn.execute(f"UPDATE totals SET lines = lines + {lines} WHERE region = {region}")
                        if not is_urgent and "vans" in self.harms:
                            self.use_van(conn, f"{author}/{n}", regions, region)
                        if not is_urgent and n % 3 == 0:
                            conn.execute(f"UPDATE forms SET job = '{author}/{n}' WHERE region = {region}")
            except psycopg.Error:
                return
            self.confirmed[author] |= {(author, n, region) for region in regions}

    def use_van(self, conn, job, regions, region):
        van = f"id = {random.randint(1, 20)} AND region = {region}"
        conn.execute(f"INSERT INTO tools SELECT id, '{job}' FROM vans WHERE {van}")
        if len(regions) == 2 and random.random() < 0.3:
            conn.execute(f"UPDATE vans SET region = 3 - region WHERE {van}")
        elif "notes" in self.harms and random.random() < 0.1:
            conn.execute(f"UPDATE vans SET note = %s WHERE {van}", [random.randbytes(60_000).hex()])

    def expect(self, found, what, node):
        if found and (what, node.name) not in self.wrong:
            self.wrong.add((what, node.name))
            self.f.expect(False, f"{what}: {time.strftime('%X')} {node.name} {list(found)[:4]}")

    def read(self, node):
        process = node.proc
        try:
            with connect(node.port) as conn:
                conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                jobs = {row[:3]: row[3:] for row in conn.execute("SELECT * FROM jobs")}
                lines = {row[:2]: row[2] for row in conn.execute("SELECT job, region, count(*) FROM lines GROUP BY 1, 2")}
                forms = conn.execute("SELECT region, job, count(*) FROM forms GROUP BY 1, 2").fetchall()
                totals = conn.execute("SELECT * FROM totals").fetchall()
        except psycopg.Error:
            return set()
        self.reads += 1
        regions = {form[0] for form in forms}
        self.expect(set(lines.items()) ^ {((f"{a}/{n}", r), job[0]) for (a, n, r), job in jobs.items()}, "whole", node)
        self.expect([form for form in forms if form[2] != 50 or form[1] != "none" and (form[1], form[0]) not in lines], "whole-forms", node)
        self.expect([(a, n, r) for (a, n, r), job in jobs.items() if job[1] == 2 == len(regions) and (a, n, 3 - r) not in jobs], "whole-across", node)
        self.expect([(key, "lacks", cause) for key, job in jobs.items() if not job[2] for cause in json.loads(job[3]).items()
                     if (*cause, key[2]) not in jobs and not cause[0].startswith(tuple(self.revoked))], "causes", node)
        self.expect([it for it in totals if it[1] != sum(job[0] for key, job in jobs.items() if key[2] == it[0] and not job[2])], "sums", node)
        if node.proc is process:
            gone = self.seen.get(process, set()) - set(jobs)
            self.expect([key for key in gone if key[2] == 1 or node.name not in self.reassigned], "stays", node)
            self.seen[process] = set(jobs)
        return set(jobs)

    def work(self, node):
        lines = random.choice([3, 3, 3, 2500] if node in self.tablets else [3])
        self.commit(node, lines, is_urgent=lines == 3 and random.random() < 0.3)

    def harm(self):
        pick = self.random.choice
        depot, tablet, seconds = pick(self.depots), pick(self.tablets), self.random.uniform(1, 6)
        harm = pick(["kill", "pause", "pause", "cut", "backbone", "link", "tablet", *[it for it in self.harms if it in ("restore", "reassign", "revoke")]])
        self.f.note(time.strftime("%X"), harm, depot.name, tablet.name, f"{seconds:.1f}")
        if harm in ("kill", "tablet"):
            node = depot if harm == "kill" else tablet
            node.kill()
            time.sleep(seconds)
            node.start(False)
        elif harm == "pause":
            depot.proc.send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            depot.proc.send_signal(signal.SIGCONT)
        elif harm in ("cut", "backbone", "link"):
            nodes = {"cut": self.tablets, "link": [tablet], "backbone": self.depots}[harm]
            links = [link for node in nodes for name, link in node.links.items() if depot.name in (name, node.name)]
            for link in links:
                link.cut()
            time.sleep(seconds)
            for link in links:
                link.heal(pick(LINKS[:4]))
        elif harm == "restore" and not any(self.lives.values()):
            node = pick([depot, self.tablets[0], self.tablets[0]])
            with self.turns[node.name]:
                # Only what has reached another node must be kept, and that is then compared.
                self.confirmed.pop(f"{node.name}.0", None)
                self.lives[node.name] += 1
                self.f.note("restored", node.name)
                restore(self.f, node, wait=False)
        elif harm == "reassign" and depot.usable():
            tablet = self.tablets[pick([1, 2])]
            self.reassigned.add(tablet.name)
            tablet.scopes = (1,) if tablet.scopes == (1, 2) else (1, 2)
            self.depots[0].ready()
            self.depots[0].rows(f"SELECT siding.set_scopes('{tablet.name}', ARRAY{list(map(str, tablet.scopes))})")
        elif harm == "revoke" and depot.usable() and not self.revoked:
            self.revoked.add("tablet3")
            depot.rows("SELECT siding.revoke('tablet3')")

    def run(self):
        f, pick = self.f, self.random.choice
        if "restore" in self.harms:
            for node in [*self.depots, self.tablets[0]]:
                back_up(f, node)
        for node in self.tablets:
            node.cut()
        backlogs = [threading.Thread(target=lambda node=node: [self.commit(node, 1200) for _ in range(70 if "heavy" in self.harms else 20)]) for node in self.tablets]
        if self.loader:
            # Its merge keeps the depots from all others for some seconds, so that relays go early, and in convoys.
            self.loader.cut()
            backlogs.append(threading.Thread(target=self.loader.rows, args=["INSERT INTO ballast SELECT 9, (n < 90)::int * 10000000 FROM generate_series(1, 60000) n"]))
        for thread in backlogs:
            thread.start()
        for thread in backlogs:
            thread.join()
        done = threading.Event()

        def repeat(step, node, pause):
            while not done.wait(pause):
                step(node)
        threads = [threading.Thread(target=repeat, args=(step, node, pause), daemon=True)
                   for step, pause in [(self.read, 0.4), (self.work, 0.8)] for node in self.nodes]
        for thread in threads:
            thread.start()
        if self.loader:
            self.loader.heal()
            self.loader.rows("SELECT siding.sync_now()")
            time.sleep(1)
        for node in self.nodes:
            for link in node.links.values():
                link.heal(pick(LINKS if node in self.tablets else LINKS[:3]))
            node.rows("SELECT siding.sync_now()")
        end = now() + (pick([0, 0, 3]) if "fatal" in self.harms else 25)
        while now() < end:
            time.sleep(self.random.uniform(0.5, 2.5))
            self.harm()
        if "fatal" in self.harms:
            time.sleep(self.random.uniform(0.5, 4))
            victim = pick(self.depots)
            f.note(time.strftime("%X"), victim.name, "stays paused")
            victim.proc.send_signal(signal.SIGSTOP)
            time.sleep(3)
            done.set()
            own = self.confirmed.pop(f"{victim.name}.0", set())
            self.converge([node for node in self.nodes if node is not victim and node.name not in self.revoked])
            victim.proc.send_signal(signal.SIGCONT)
            self.confirmed[f"{victim.name}.0"] |= own
        done.set()
        for thread in threads:
            thread.join()
        members = [node for node in self.nodes if node.name not in self.revoked]
        for node in members:
            node.heal(LAN)
        self.converge(members)
        if self.loader:
            self.depots[0].rows("DELETE FROM ballast")
            self.loader.kill()

    def converge(self, members):
        f = self.f
        kept = {key for author, keys in self.confirmed.items() if not author.startswith(tuple(self.revoked)) for key in keys}

        def differences():
            shown = {node: self.read(node) for node in members}
            wanted = kept.union(*shown.values())
            found = {node.name: shown[node] ^ {key for key in wanted if key[2] in (node.scopes or (1, 2))} for node in members}
            return {name: (len(keys), sorted(keys)[:2]) for name, keys in found.items() if keys}
        began = now()
        if not until(lambda: not differences(), 70, 1):
            f.expect(False, f"converges: {differences()} {[(node.name, errors(node)) for node in members]}")
        f.note(f"{len(kept)} commits, {self.reads} reads, alike after {now() - began:.0f} s")
        for region in (1, 2):
            holders = [node for node in members if region in (node.scopes or (1, 2))]
            f.agree(holders, [f"SELECT siding.fingerprint('{region}')"], 30)


@by_hand("it takes a minute and eight nodes")
@case("held")
def crew_with_causes_returns_to_failing_depots(f):
    """HARMS may name any of: restore, reassign, revoke, mixed, hotspot, regional, vans, notes, heavy, busy, fatal."""
    Crew(f, os.environ.get("HARMS", "").split() * 2).run()
