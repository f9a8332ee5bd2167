"""A crew returns to two depots, of which one fails meanwhile. Clients write and read throughout, and the seed picks the moments."""
import hashlib
import random
import threading
import time
from collections import defaultdict

import psycopg
from rig import LAN, Profile, also_beside, answer, case, connect, errors, now, until
from steps_ageing import Calendar
from steps_photos import jpeg
from steps_sync import back_up, restore

SCHEMA = ["CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, lines int, at timestamptz DEFAULT now(), jpeg bytea)",
          "CREATE TABLE lines (job int NOT NULL REFERENCES jobs, n int, noise text, PRIMARY KEY (job, n))",
          "CREATE TABLE forms (author int, n int, region int NOT NULL, job int, body text, PRIMARY KEY (author, n))",
          "SELECT siding.set_scope_column('jobs', 'region')", "SELECT siding.set_scope_column('forms', 'region')",
          "SELECT siding.set_scope_parent('lines', 'job')", "SELECT siding.set_attachment('jobs', 'jpeg')"]
RETENTION = "SELECT siding.set_retention('jobs', keep => interval '21 days', time_column => 'at')"
JOBS = "SELECT id, lines, (SELECT count(*) FROM lines WHERE job = id) FROM jobs"
FORMS = "SELECT author, count(*), min(job), max(job), bool_and(body = md5(job || '/' || n) || md5(n || '/' || job)) FROM forms GROUP BY 1"
FORM_COUNT, AUTHOR_IDS, PHOTO_BYTES = 400, 100_000, 40_000
POOR = Profile(0.4, 150, 0.005)


class Crew:
    """The fleet, and the record of what its clients have committed and seen."""

    def __init__(self, f, has_hotspot, is_mixed, ages):
        self.f, self.random = f, random.Random(f.opts.seed)
        # The backlog is 2 MB. Without a hotspot, each tablet's share also comes down to the other two.
        self.least_bytes = 2_000_000 if has_hotspot else 6_000_000
        self.calendar = add = Calendar(f)
        office = add.add("office", previous=is_mixed)
        office.run(SCHEMA + [RETENTION] * ages)
        self.depots, self.tablets = [office, add.add("second", [office])], []
        for index, scopes in enumerate([(1, 2), (1, 2), (1,)]):
            peers = self.depots + self.tablets * has_hotspot
            self.tablets.append(add.add(f"tablet{index}", peers, scopes, listens=has_hotspot, previous=is_mixed and index == 1))
        for author, tablet in enumerate(self.tablets):
            tablet.rows(f"INSERT INTO forms SELECT {author}, n, 1, -1, md5('-1/' || n) || md5(n || '/-1') FROM generate_series(1, {FORM_COUNT}) n")
        f.settle()
        self.tried, self.confirmed, self.photos, self.moved, self.aged = {}, set(), set(), set(), set()
        self.counts, self.last_edit = [0] * 3, [-1] * 3
        self.turns = [threading.Lock() for _ in self.tablets]
        self.seen, self.reads = defaultdict(set), 0

    def commit(self, author, lines, edits_forms=False, is_urgent=False, has_photo=False):
        self.counts[author] += 1
        job = author * AUTHOR_IDS + self.counts[author]
        self.tried[job] = lines
        with connect(self.tablets[author].port) as conn, conn.transaction():
            if is_urgent:
                conn.execute("SET LOCAL siding.priority = 'urgent'")
            conn.execute("INSERT INTO jobs (id, region, lines, jpeg) VALUES (%s, 1, %s, %b)", [job, lines, jpeg(job, PHOTO_BYTES) if has_photo else None])
            conn.execute(f"INSERT INTO lines SELECT {job}, n, md5({job} || '/' || n) FROM generate_series(1, {lines}) n")
            if edits_forms:
                conn.execute(f"UPDATE forms SET job = {job}, body = md5('{job}/' || n) || md5(n || '/{job}') WHERE author = {author}")
        self.confirmed.add(job)
        self.photos |= {job} if has_photo else set()
        self.last_edit[author] = job if edits_forms else self.last_edit[author]

    def work_offline(self, author):
        """Inserts, one of them over a chunk, then a stretch of edits that replace each other, then inserts."""
        for count in range(45):
            is_editing = 15 <= count < 35
            lines = 40_000 if (author, count) == (0, 5) else 2 if is_editing else 1000
            self.commit(author, lines, edits_forms=is_editing or count % 7 == 0, has_photo=count % 15 == 0)

    def work(self, author):
        with self.turns[author]:
            count = self.counts[author]
            self.commit(author, 5, is_urgent=count % 2 == 0, edits_forms=count % 10 == 1, has_photo=count % 9 == 0)

    def harm_tablets(self, depot):
        """One loses the scope that rows move to, and one is killed between two of its commits."""
        depot.rows("SELECT siding.set_scopes('tablet1', ARRAY['1'])")
        self.tablets[1].scopes = (1,)
        with self.turns[author := self.random.randrange(3)]:
            self.tablets[author].kill()
            self.tablets[author].start()

    def read(self, node):
        process = node.proc
        try:
            with connect(node.port) as conn:
                conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                jobs, forms = conn.execute(JOBS).fetchall(), conn.execute(FORMS).fetchall()
        except psycopg.OperationalError:
            return
        self.reads += 1
        ids, expect = {job[0] for job in jobs}, self.f.expect
        expect(not (torn := [job for job in jobs if not job[1] == job[2] == self.tried.get(job[0])]), f"whole: {node.name} shows {torn}")
        for form in forms:
            _, count, first, last, is_right = form
            expect(count == FORM_COUNT and first == last and is_right, f"whole: {node.name} shows the forms {form}")
            expect(last == -1 or last in ids | self.moved | self.aged, f"whole: {node.name} shows the forms of job {last} without it")
        # Only a restore takes anything back, and that starts a new process.
        expect(not (gone := self.seen[process] - ids - self.moved - self.aged), f"stays: {node.name} no longer shows {sorted(gone)}")
        self.seen[process] = ids

    def move(self, depot):
        jobs = [job for (job,) in depot.rows("SELECT id FROM jobs WHERE region = 1 ORDER BY id") if job not in self.aged]
        if jobs:
            self.moved.add(job := random.Random(len(jobs)).choice(jobs))
            self.f.expect(depot.rows(f"UPDATE jobs SET region = 2 WHERE id = {job}") == 1, f"moves: job {job}")

    def repeat(self, done, pause, step, subject):
        def run():
            try:
                while not done.wait(pause):
                    step(subject)
            except psycopg.Error as error:
                self.f.expect(False, f"answers: {step.__name__}: {error}")
        (thread := threading.Thread(target=run, daemon=True)).start()
        return thread

    def bytes_carried(self):
        stats = [tablet.links[depot.name].stats() for tablet in self.tablets for depot in self.depots]
        return sum(it["up_delivered"] + it["down_delivered"] for it in stats)

    def return_once(self, moves, harms_tablets):
        f = self.f
        victim, survivor = self.random.sample(self.depots, 2)
        is_restored, share = self.random.random() < 0.5, self.random.uniform(0.1, 0.9)
        back_up(f, victim)
        for tablet in self.tablets:
            tablet.cut()
        for author in range(3):
            self.work_offline(author)

        done = threading.Event()
        threads = [self.repeat(done, 1.5, self.read, node) for node in f.nodes] + [self.repeat(done, 1, self.work, author) for author in range(3)]
        threads += [self.repeat(done, 3, self.move, survivor)] if moves else []
        before = self.bytes_carried()
        # The victim answers first, so that it has transfers under way.
        for depot in (victim, survivor):
            for tablet in self.tablets:
                for name, link in tablet.links.items():
                    if name == depot.name or name.startswith("tablet"):
                        link.heal(POOR if name == depot.name else LAN)
                tablet.rows("SELECT siding.sync_now()")
            time.sleep(1)
        f.require(until(lambda: self.bytes_carried() - before > share * self.least_bytes, 90), "returns: too little has crossed in 90 s")
        if is_restored:
            restore(f, victim, wait=False)
        else:
            victim.kill()
        f.note(victim.name, "is restored" if is_restored else "is killed", f"at {share:.0%}, with", [node.one("SELECT count(*) FROM lines") for node in [survivor, *self.tablets]])
        if harms_tablets:
            self.harm_tablets(survivor)
        if self.aged and survivor.name == "office":
            survivor.rows("SELECT siding.age_now()")
        began, wanted = now(), self.confirmed - self.aged

        def lacking(node):
            return wanted - self.moved - {job for (job,) in node.rows("SELECT id FROM jobs")}
        until(lambda: not any(map(lacking, [survivor, *self.tablets])), 90, 1)
        for node in [survivor, *self.tablets]:
            f.expect(not (jobs := lacking(node)), f"fails-over: after 90 s, {node.name} lacks {len(jobs)} jobs; {errors(node)}")
        f.note(f"all have it {now() - began:.0f} s later")
        done.set()
        for thread in threads:
            thread.join()
        victim.ready() if is_restored else victim.start()
        f.sync(seconds=90)
        for tablet in self.tablets:
            tablet.heal(LAN)

    def verify(self):
        f = self.f
        for node in f.nodes:
            self.read(node)
            wanted = self.confirmed - (self.moved if node.scopes == (1,) else set())
            found, optional = {job for (job,) in node.rows("SELECT id FROM jobs")}, self.aged if node.scopes else set()
            f.expect(wanted - optional <= found <= wanted, f"kept: {node.name} lacks {wanted - optional - found}, and has {found - wanted} too")
            f.expect(not node.one("SELECT count(*) FROM lines WHERE noise IS DISTINCT FROM md5(job || '/' || n)"), f"right: the lines of {node.name}")
            f.expect([job for (job,) in node.rows("SELECT max(job) FROM forms GROUP BY author ORDER BY author")] == self.last_edit, f"right: the forms of {node.name}")
            photos = [(str(job), hashlib.md5(jpeg(job, PHOTO_BYTES)).hexdigest()) for job in sorted(self.photos & found - optional)]
            query = f"SELECT id, md5(jpeg) FROM jobs WHERE jpeg IS NOT NULL AND id <> ALL (ARRAY{sorted(optional | {0})}) ORDER BY id"
            f.expect(until(lambda node=node, query=query, photos=photos: answer(node, query) == photos, 40, 1), f"photos: {node.name}: {answer(node, query)}")
            f.expect(not (listed := answer(node, "SELECT kind, table_name FROM siding.conflicts")), f"unlisted: {node.name} has {listed}")
        f.note(f"{len(self.confirmed)} commits, {self.reads} reads, {len(self.moved)} moves;", [node.one("SELECT count(*) FROM jobs") for node in f.nodes], "jobs")


def crew_returns(f, has_hotspot=False, is_mixed=False, moves=False, ages=False, harms_tablets=False):
    crew = Crew(f, has_hotspot, is_mixed, ages)
    if ages:
        for author in range(3):
            crew.work_offline(author)
        f.sync()
        crew.aged = set(crew.confirmed)
        crew.calendar.pass_days(40)
        f.sync()
    crew.return_once(moves, harms_tablets)
    if ages:
        crew.calendar.age(*f.nodes)
    crew.verify()


@case("held")
def crew_returns_to_a_failing_depot(f):
    crew_returns(f)


@case("held")
def crew_with_a_hotspot_returns_to_a_failing_depot_while_rows_move(f):
    crew_returns(f, has_hotspot=True, moves=True)


@also_beside("0.6.0")
@case("held")
def crew_of_two_releases_returns_to_a_failing_depot(f):
    crew_returns(f, has_hotspot=f.opts.seed % 2 == 0, is_mixed=True, moves=f.opts.seed % 3 == 0)


@case("held")
def crew_returns_to_a_failing_depot_while_rows_age(f):
    crew_returns(f, has_hotspot=f.opts.seed % 2 == 0, ages=True)


@case("held")
def crew_returns_while_a_depot_and_a_tablet_fail_and_another_loses_a_scope(f):
    crew_returns(f, has_hotspot=f.opts.seed % 2 == 0, moves=True, harms_tablets=True)
