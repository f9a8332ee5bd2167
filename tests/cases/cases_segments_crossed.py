"""Segments among all else: a depot and a tablet write the same rows in transactions of every size, while both lose power.

Each client owns one column of some rows, and counts its commits in a row of its own, so its model is exact after any crash.
SEGMENT_SECONDS lengthens the run.
"""
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import power
import psycopg
from rig import answer, by_hand, case, connect, listed, until
from steps_store import flip, log, manifest, overwrite, segments, small_disk
from steps_sync import back_up

ROWS = 60_000
SIZES = [1, 1, 20, 300, 1500, 6000, 25_000, ROWS]
SCHEMA = ["CREATE TABLE shared (id int PRIMARY KEY, region int NOT NULL DEFAULT 1, c0 int, c1 int, c2 int, c3 int, pad text)",
          "CREATE TABLE own (client int, id int, region int NOT NULL DEFAULT 1, n int, pad text, PRIMARY KEY (client, id))",
          "CREATE INDEX ON shared (c2)", "CREATE TABLE counts (client int PRIMARY KEY, n int)",
          "SELECT siding.set_scope_column('shared', 'region'), siding.set_scope_column('own', 'region')",
          "INSERT INTO counts SELECT generate_series(0, 3), 0",
          f"INSERT INTO shared (id, pad) SELECT i, md5(i::text) FROM generate_series(0, {ROWS - 1}) i"]
DIGEST = ("SELECT (SELECT (count(*), sum(hashtext((id, c0, c1, c2, c3, pad)::text)))::text FROM shared), "
          "(SELECT (count(*), sum(hashtext((client, id, n, pad)::text)))::text FROM own)")


class Client:
    """Two on one node take alternate rows, so that neither waits for the other."""

    def __init__(self, f, number, node):
        self.f, self.number, self.node, self.rng = f, number, node, random.Random(f.opts.seed * 10 + number)
        self.shared, self.own, self.count, self.pending = {}, {}, 0, None

    def draw(self):
        size, n, me = self.rng.choice(SIZES), self.count + 1, self.number
        first, step = self.rng.randrange(ROWS - size + 1), self.rng.choice([1, 1, 7])
        ids = range(first, first + size, step)
        chosen = f"id BETWEEN {first} AND {first + size - 1} AND (id - {first}) % {step} = 0"
        match self.rng.randrange(4):
            case 0:
                ids = ids[:ROWS // 2]
                return (f"INSERT INTO own (client, id, n, pad) SELECT {me}, i, {n}, repeat(md5(i::text), 1 + i % 97 / 96 * 40) "
                        f"FROM generate_series({ids[0]}, {ids[-1]}, {step}) i ON CONFLICT (client, id) DO UPDATE SET n = {n}",
                        lambda: self.own.update(dict.fromkeys(ids, n)))
            case 1:
                return f"DELETE FROM own WHERE client = {me} AND {chosen}", lambda: [self.own.pop(it, None) for it in ids]
            case _:
                return (f"UPDATE shared SET c{me} = {n} WHERE {chosen} AND id % 2 = {me % 2}",
                        lambda: self.shared.update((it, n) for it in ids if it % 2 == me % 2))

    def confirm(self):
        self.pending()
        self.count, self.pending = self.count + 1, None

    def verify(self, conn, where):
        count = conn.execute(f"SELECT n FROM counts WHERE client = {self.number}").fetchone()[0]
        if self.pending and count == self.count + 1:
            self.confirm()
        self.pending = None
        self.f.expect(count == self.count, f"durable: client {self.number} has {self.count} commits, and {where} {count}")
        for sql, model in [(f"SELECT id, c{self.number} FROM shared WHERE c{self.number} IS NOT NULL", self.shared),
                           (f"SELECT id, n FROM own WHERE client = {self.number}", self.own)]:
            found = conn.execute(sql).fetchall()
            odd = set(found) ^ set(model.items())
            self.f.expect(not odd and len(found) == len(model), f"rows: {where}, {sql} differs in {len(odd)}, such as {sorted(odd)[:4]}")

    def work(self, conn, is_over):
        self.verify(conn, self.node.name)
        while not is_over():
            sql, self.pending = self.draw()
            conn.execute(f"BEGIN; {sql}; UPDATE counts SET n = {self.count + 1} WHERE client = {self.number}; COMMIT")
            self.confirm()


def read_twice(f, conn, _):
    with conn.transaction():
        conn.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        first = conn.execute(DIGEST).fetchone()
        time.sleep(6)
        f.expect(conn.execute(DIGEST).fetchone() == first, "snapshot: a second read differs")
    f.expect(first[0].startswith(f"({ROWS},"), f"rows: {first}")


def upkeep(rng, conn, changes_schema):
    time.sleep(rng.uniform(2, 8))
    statements = ["VACUUM FULL"] + changes_schema * [
        "ALTER TABLE own ADD IF NOT EXISTS extra int DEFAULT 7; ALTER TABLE own DROP extra",
        "CREATE INDEX IF NOT EXISTS by_n ON own (n); DROP INDEX by_n"]
    conn.execute(rng.choice(statements))


@by_hand("it takes a minute of several cores")
@case("held")
def rows_are_exact_through_power_cuts_vacuums_and_long_snapshots(f):
    """The disks are small, so segments are too, and a rewrite takes many steps."""
    f.opts.tablet_cache_mb = "16"
    depot, tablet = f.pair(*SCHEMA)
    depot.stop(), tablet.stop()
    with small_disk(f, depot, 700), small_disk(f, tablet, 250):
        work_and_lose_power(f, depot, tablet)


def work_and_lose_power(f, depot, tablet):
    rng, library, over = random.Random(f.opts.seed), power.build_library(f.dir), threading.Event()
    disks = {}
    for node in depot, tablet:
        disks[node] = power.Disk(library, node.dir)
        disks[node].folder = node.dir.resolve()
        disks[node].settle()
        node.env = disks[node].env
        node.start()
    clients = [Client(f, number, node) for number, node in enumerate([depot, depot, tablet, tablet])]

    def repeat(node, step):
        while not over.is_set():
            try:
                with connect(node.port) as conn:
                    step(conn, over.is_set)
            except (psycopg.errors.DeadlockDetected, psycopg.errors.SerializationFailure):
                pass
            except psycopg.OperationalError as error:
                f.expect(error.sqlstate in (None, "53100", "57P01", "57P03"), f"errors: {node.name} gave {error.sqlstate} {error}")
                time.sleep(0.2)
            except psycopg.Error as error:
                f.expect(False, f"errors: {node.name} gave {error.sqlstate} {error}")

    steps = [(it.node, it.work) for it in clients]
    for node in depot, tablet:
        steps += [(node, lambda *it: read_twice(f, *it)), (node, lambda conn, _, node=node: upkeep(rng, conn, node is depot))]
    cuts, end = 0, time.monotonic() + float(os.environ.get("SEGMENT_SECONDS", 45))
    with ThreadPoolExecutor(len(steps)) as pool:
        threads = [pool.submit(repeat, *it) for it in steps]
        try:
            while time.monotonic() < end:
                node = rng.choice([depot, tablet])
                time.sleep(rng.uniform(2, 7))
                if rng.random() < 0.2:
                    back_up(f, depot)
                    tablet.cut() if rng.random() < 0.5 else None
                    continue
                tablet.heal()
                if rng.random() < 0.6:
                    disks[node].die_at_fsync(rng.randrange(1, 8))
                    deadline = time.monotonic() + 8
                    while node.proc.poll() is None and time.monotonic() < deadline:
                        time.sleep(0.05)
                node.proc.kill()
                node.proc.wait()
                disks[node].die_at_fsync(0)
                disks[node].cut_power(rng)
                cuts += 1
                node.start()
        finally:
            over.set()
    for thread in threads:
        thread.result()
    tablet.heal()
    f.sync(seconds=180)
    for node in depot, tablet:
        with connect(node.port) as conn:
            for client in clients:
                client.verify(conn, node.name)
        f.expect("damaged" not in log(node), f"sound: {node.name} has found damage")
    f.agree([depot, tablet], [DIGEST])
    f.sound()
    f.note(cuts, "power cuts,", sum(it.count for it in clients), "commits")


@by_hand("it takes a minute of several cores, and failed in two of four runs")
@case("stuck", "SEASONS-6")
def vacuum_full_rewrites_every_table_of_a_tight_disk_beside_large_writes(f):
    f.opts.tablet_cache_mb = "16"
    (depot, tablet), over = f.pair(*SCHEMA), threading.Event()

    def work(client):
        while not over.is_set():
            with suppress(psycopg.OperationalError), connect(client.node.port) as conn:
                client.work(conn, over.is_set)

    tablet.stop()
    with small_disk(f, tablet, 250), ThreadPoolExecutor(4) as pool:
        tablet.start()
        threads = [pool.submit(work, Client(f, number, node)) for number, node in enumerate([depot, depot, tablet, tablet])]
        try:
            for count in range(20):
                time.sleep(1)
                # A node chooses levels when it starts.
                if count % 2:
                    tablet.kill(), tablet.start()
                f.require(not (refusal := answer(tablet, "VACUUM FULL")), f"vacuums: {refusal}")
        finally:
            over.set()
    for thread in threads:
        thread.result()


def harm_segments(rng, node):
    files = segments(node)
    one, other = rng.choice(files), rng.choice(files)
    kind, data = rng.choice(["delete", "delete all", "cut", "flip", "zero", "other"]), one.read_bytes()
    at = rng.randrange(len(data))
    match kind:
        case "delete" | "delete all":
            for path in files if kind == "delete all" else [one]:
                path.unlink()
        case "cut":
            one.write_bytes(data[:at])
        case "flip":
            flip(one, at)
        case "zero":
            overwrite(one, at, bytes(min(4096, len(data) - at)))
        case "other":
            one.write_bytes(other.read_bytes()[:None if other != one else -1])
    if rng.random() < 0.3:
        manifest(node).unlink()
        kind += ", and no list"
    return f"{kind}: {one.name} of {len(files)}"


@case("held")
def damaged_layers_give_no_wrong_answer_and_lose_nothing_unlisted(f):
    """Each round leaves layers of updates and deletes on a tablet. If the depot has them all, the tablet must come back exact."""
    rng = random.Random(f.opts.seed)
    depot, tablet = f.pair(*SCHEMA)
    client = Client(f, 2, tablet)
    for _ in range(5):
        is_delivered = rng.random() < 0.6
        if not is_delivered:
            tablet.cut()
        commits = iter([False] * rng.randrange(6, 16))
        with connect(tablet.port) as conn:
            client.work(conn, lambda: next(commits, True) or (rng.random() < 0.1 and not conn.execute("VACUUM FULL")))  # noqa: B023
        if is_delivered:
            f.sync()
        before, entries = answer(tablet, DIGEST), listed(depot)
        tablet.cut()
        tablet.kill()
        harm = harm_segments(rng, tablet)
        tablet.start(wait=False)
        until(lambda: answer(tablet, "SELECT 1") == [("1",)], 3)
        found = answer(tablet, DIGEST)
        f.require(found == before or isinstance(found, str), f"never-served: after {harm}, {found} for {before}")
        tablet.heal()
        tablet.state("SELECT siding.sync_now()")
        is_mended = lambda: answer(tablet, "SELECT * FROM siding.check()") == [] and not (tablet.dir / "LIMPING").exists()  # noqa: E731
        f.require(until(is_mended, 120, 0.5), f"mended: not after {harm}")
        f.require(f.agree([depot, tablet], [DIGEST]), f"identical: not after {harm}")
        is_exact, is_listed = answer(tablet, DIGEST) == before, listed(depot) != entries
        f.note(harm, f"delivered={is_delivered} exact={is_exact} listed={is_listed}")
        f.require(is_exact or (is_listed and not is_delivered), f"kept-or-listed: not after {harm}")
        client.shared = dict(tablet.rows("SELECT id, c2 FROM shared WHERE c2 IS NOT NULL"))
        client.own = dict(tablet.rows("SELECT id, n FROM own"))
        client.count = tablet.one("SELECT n FROM counts WHERE client = 2")
