"""Commits that prove too costly for their group, among others that do not, while nodes fail."""
import itertools
import os
import random
import threading
import time
from collections import Counter

import psycopg
from power import Disk, build_library
from rig import case, connect

SCHEMA = [
    "CREATE TABLE stock (id int PRIMARY KEY, qty bigint NOT NULL)", "SELECT siding.set_merge('stock', 'qty', 'sum')",
    "INSERT INTO stock SELECT i, 0 FROM generate_series(0, 3) i",
    "CREATE TABLE jobs (id bigint PRIMARY KEY, serial_id bigserial UNIQUE, region int NOT NULL, amount int, parts int)",
    "SELECT siding.set_scope_column('jobs', 'region')",
    "CREATE TABLE parts (job bigint REFERENCES jobs ON DELETE CASCADE, n int, body text, PRIMARY KEY (job, n))",
    "SELECT siding.set_scope_parent('parts', 'job')",
    "CREATE INDEX ON parts USING gin (to_tsvector('simple', body))",
    "CREATE TABLE pads (id int PRIMARY KEY, body text)", "CREATE INDEX ON pads USING gin (to_tsvector('simple', body))",
    "INSERT INTO pads SELECT i, '' FROM generate_series(0, 5) i",
]
WHOLE = """SELECT (SELECT sum(qty) FROM stock) - (SELECT coalesce(sum(amount), 0) FROM jobs),
    (SELECT count(*) FROM parts) - (SELECT coalesce(sum(parts), 0) FROM jobs),
    (SELECT count(*) FROM parts) - (SELECT count(*) FROM parts WHERE to_tsvector('simple', body) @@ to_tsquery('simple', 'all'))"""


def words(r, count):
    return "all " + " ".join(f"w{n}" for n in r.sample(range(10**5), count))


def under_load(f, flags, fsync_ms):
    seconds, r = int(os.environ.get("LOAD_SECONDS", 25)), random.Random(f.opts.seed)
    depot = f.add("depot")
    depot.run(SCHEMA)
    nodes = [depot] + [f.add(f"tablet-{n}", [depot], (1, 2), flags=flags if n else []) for n in range(2)]
    f.settle()
    library, disks = build_library(f.dir), {}
    for node in nodes:
        node.stop()
        disk = disks[node] = Disk(library, node.dir)
        disk.settle()
        disk.delay_fsyncs(fsync_ms)
        node.env = disk.env
        node.start()
    told, ids, done, states, torn = {}, itertools.count(1), threading.Event(), Counter(), []

    def transact(conn, r, mine):
        kind = r.choices(["small", "costly", "bulk", "move", "delete", "pad"], [12, 2, 0.7, 3, 2, 1])[0]
        job, outcome = next(ids), 1
        if kind in ("move", "delete"):
            if not mine:
                return
            job, outcome = mine.pop(r.randrange(len(mine))), int(kind == "move")
        conn.execute("BEGIN ISOLATION LEVEL " + r.choice(["READ COMMITTED", "READ COMMITTED", "REPEATABLE READ"]))
        if r.random() < 0.3:
            conn.execute("SET LOCAL siding.priority = 'urgent'")
        amount = job % 97 + 1
        if kind == "move":
            conn.execute("UPDATE jobs SET region = 3 - region WHERE id = %s", [job])
        elif kind == "delete":
            conn.execute("DELETE FROM jobs WHERE id = %s", [job])
        else:
            parts, length = {"costly": (r.choice([4, 200]), 30_000), "bulk": (r.choice([700, 5000]), 0)}.get(kind, (2, 6))
            conn.execute("INSERT INTO jobs (id, region, amount, parts) VALUES (%s, %s, %s, %s)", [job, r.choice([1, 2]), amount, parts])
            conn.execute("INSERT INTO parts SELECT %s, i, %s FROM generate_series(1, %s) i", [job, words(r, length // parts), parts])
        if kind == "pad":
            conn.execute("UPDATE pads SET body = %s WHERE id = %s", [words(r, r.choice([5, 4000])), r.randrange(6)])
        if kind != "move":
            conn.execute("UPDATE stock SET qty = qty + %s WHERE id = %s", [amount if outcome else -amount, r.randrange(4)])
        before = told.get(job, {0})
        told[job] = before | {outcome}
        try:
            conn.execute("COMMIT")
        except psycopg.Error as error:
            if error.sqlstate in ("40001", "58000"):
                told[job] = before
            raise
        told[job] = {outcome}
        states[kind] += 1
        if outcome and (kind != "small" or r.random() < 0.2):
            mine.append(job)

    def read(conn, r, mine):
        if any(found := conn.execute(WHOLE).fetchone()):
            torn.append((conn.info.port, found))
        time.sleep(0.7)

    def vacuum(conn, r, mine):
        conn.execute("VACUUM FULL")
        states["vacuum"] += 1
        time.sleep(r.random() * 4)

    def client(node, step, seed):
        r, mine = random.Random(seed), []
        while not done.is_set():
            try:
                with connect(node.port) as conn:
                    while not done.is_set():
                        step(conn, r, mine)
                        time.sleep(0.1)
            except psycopg.Error as error:
                states[f"{error.sqlstate} {str(error)[:50] if error.sqlstate else ''}"] += 1
                time.sleep(0.3)

    threads = [threading.Thread(target=client, args=(node, step, r.random()), daemon=True) for node in nodes for step in [transact] * 3 + [read, vacuum]]
    for thread in threads:
        thread.start()
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        time.sleep(r.uniform(3, 7))
        node = r.choice(nodes)
        if node.links and r.random() < 0.4:
            node.cut()
            time.sleep(4)
            node.heal()
        else:
            node.kill()
            disks[node].cut_power(r)
            node.start()
    done.set()
    for thread in threads:
        thread.join(60)
        f.require(not thread.is_alive(), "answers: a client still waits")
    f.note(dict(states))
    f.expect(not torn, f"whole: {torn[:5]}")
    f.expect(not [it for it in states if it.startswith(("XX", "58030"))], f"no-internal-error: {states}")
    f.sync()
    for node in nodes:
        jobs = {row[0] for row in node.rows("SELECT id FROM jobs")}
        wrong = {job: may for job, may in told.items() if int(job in jobs) not in may}
        f.expect(not wrong, f"as-told: {node.name}: {wrong}")
        f.expect(not any(found := node.rows(WHOLE)[0]), f"adds-up: {node.name}: {found}")
    f.agree(nodes, ["SELECT * FROM jobs", "SELECT job, n, md5(body) FROM parts", "SELECT id, md5(body) FROM pads", "SELECT * FROM stock"])
    f.sound()


@case("held")
def costly_commits_survive_power_cuts_on_slow_flash(f):
    under_load(f, [], 12)


@case("held")
def costly_strict_commits_survive_power_cuts(f):
    under_load(f, ["--strict"], 0)
