"""Layers come and are rewritten while VACUUM FULL rewrites those below them."""
import os
import random
import threading
import time

import psycopg
from cases_store_long_locks import SLOW_DISK
from rig import case, connect
from steps_store import preloaded


@case("held", "STRATA-7")
def layers_beside_vacuum_full_keep_every_update_and_delete(f):
    """The keys have long runs of zeros and long prefixes, for the sorter's sake. The depot is killed now and then."""
    r, model, ids, done, counts = random.Random(f.opts.seed), {}, 12_000, threading.Event(), {"commits": 0, "vacuums": 0}
    key = "decode(repeat('00', (i * {0}) % 61) || substr(md5((i % 977 + {0})::text), 1, i % 4 * 2) || repeat('00', i % 3), 'hex')"
    depot, tablet = f.pair("CREATE TABLE t (id int PRIMARY KEY, n int, k bytea, pad text)", "CREATE INDEX ON t (k)", "CREATE INDEX ON t (n DESC, k)",
                           "CREATE TABLE ballast AS SELECT i, (SELECT string_agg(md5(i || '' || j), '') FROM generate_series(1, 40) j) FROM generate_series(1, 12000) i",
                           flags=["--history-days", "0"])
    for node in f.nodes:
        node.stop()
        node.env = {"LD_PRELOAD": preloaded(f, SLOW_DISK), "SLOW": str(f.dir / "slow")}
        node.start()
    (f.dir / "slow").touch()

    def vacuum(node):
        while not done.is_set():
            try:
                node.rows("VACUUM FULL")
                counts["vacuums"] += 1
            except psycopg.Error as error:
                counts[error.sqlstate] = counts.get(error.sqlstate, 0) + 1
            time.sleep(0.3)

    threads = [threading.Thread(target=vacuum, args=(node,), daemon=True) for node in (depot, depot, tablet)]
    for thread in threads:
        thread.start()
    end = time.monotonic() + int(os.environ.get("LOAD_SECONDS", 20))
    while time.monotonic() < end:
        with connect(depot.port) as conn:
            for _ in range(r.randrange(60, 220)):
                n = counts["commits"] = counts["commits"] + 1
                chosen = range(first := r.randrange(ids), first + r.randrange(700, 2500), r.choice([1, 1, 2]))
                if r.random() < 0.3:
                    conn.execute("DELETE FROM t WHERE id = ANY(%s)", [list(chosen)])
                    for i in chosen:
                        model.pop(i, None)
                else:
                    conn.execute(f"INSERT INTO t SELECT i, {n}, {key.format(n)}, repeat('x', 150) || {n} FROM generate_series({chosen.start}, {chosen[-1]}, {chosen.step}) i "
                                 "ON CONFLICT (id) DO UPDATE SET n = excluded.n, k = excluded.k, pad = excluded.pad")
                    model.update(dict.fromkeys(chosen, n))
                if time.monotonic() > end:
                    break
        r.choice([depot, tablet]).kill()
        for node in f.nodes:
            if node.proc.poll() is not None:
                node.start()
        f.require(dict(depot.rows("SELECT id, n FROM t")) == model, f"as-told: the depot's rows differ after {counts}")
    done.set()
    (f.dir / "slow").unlink()
    for thread in threads:
        thread.join(60)
        f.require(not thread.is_alive(), "answers: VACUUM FULL has not ended")
    f.note(counts)
    f.sync()
    for node in f.nodes:
        rows = node.rows("SELECT id, n, k FROM t")
        f.expect({row[0]: row[1] for row in rows} == model, f"as-told: the rows of the {node.name} differ")
        f.expect([row[0] for row in node.rows("SELECT k FROM t ORDER BY k")] == sorted(row[2] for row in rows), f"ordered: on the {node.name}")
    f.sound()
