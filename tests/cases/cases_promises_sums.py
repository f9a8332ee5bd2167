"""Sums and `together` groups where they meet merges, savepoints, undo and migrations."""
import random
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Skip, answer, by_hand, case, connect, until

SCHEMA = [
    "CREATE TABLE stock (id int PRIMARY KEY, region int, n int NOT NULL, m int NOT NULL, x int, y int, note int)",
    "CREATE INDEX ON stock (n)",
    "SELECT siding.set_scope_column('stock', 'region', nulls => 'everywhere')",
    "SELECT siding.set_merge('stock', 'n', 'sum'), siding.set_merge('stock', 'm', 'sum_or_set')",
    "SELECT siding.set_merge('stock', 'x', 'together'), siding.set_merge('stock', 'y', 'together')",
    "INSERT INTO stock VALUES (1, 1, 0, 0, 0, 0, 0)",
]
ADD = "UPDATE stock SET n = n + {0}, m = m + {0}"
ADDITIONS = [
    ADD,
    "INSERT INTO stock SELECT id, region, 0, 0 FROM stock ON CONFLICT (id) DO UPDATE SET n = stock.n + {0}, m = stock.m + {0}",
    "MERGE INTO stock USING (SELECT {0} AS d) s ON true WHEN MATCHED THEN UPDATE SET n = n + d, m = m + d",
    "UPDATE stock SET (n, m) = (SELECT n + {0}, m + {0})",
]
OTHER_WRITES = ["UPDATE stock SET note = note + 1", "UPDATE stock SET region = 3 - region", "UPDATE stock SET id = id + 1", "SELECT FROM stock FOR UPDATE",
                "UPDATE stock SET x = x + 1", f"SAVEPOINT s; {ADD.format(7)}; ROLLBACK TO s", "SAVEPOINT s; UPDATE stock SET m = -5; ROLLBACK TO s"]


def expect_total(f, total, story):
    f.sync()
    for node in f.nodes:
        found = answer(node, "SELECT n::bigint, m::bigint FROM stock")
        f.require(found == [(str(total),) * 2], f"D80: {node.name} has {found}, and {total} was added: {story}")


@case("held")
def additions_count_once_when_merges_pass_under_a_transaction(f):
    depot, tablet = f.pair(*SCHEMA, scopes=(1, 2))
    rng, total = random.Random(f.opts.seed), 0
    for _ in range(60):
        (node, other), story = rng.sample([depot, tablet], 2), []
        with connect(node.port) as client, client.transaction():
            for _ in range(6):
                amount, step = rng.randrange(1, 1000), rng.choice(["merge", "add", "other"])
                total += amount * (step != "other")
                if step == "merge":
                    story.append(f"merge {amount}")
                    other.rows(ADD.format(amount))
                    f.sync()
                else:
                    story.append(rng.choice(ADDITIONS if step == "add" else OTHER_WRITES).format(amount))
                    client.execute(story[-1])
        expect_total(f, total, story)


MIGRATIONS = [
    "ALTER TABLE stock ALTER n TYPE bigint, ALTER m TYPE bigint",
    "ALTER TABLE stock RENAME n TO k; ALTER TABLE stock RENAME k TO n",
    "ALTER TABLE stock ADD twice numeric GENERATED ALWAYS AS (2 * n) STORED",
    "ALTER TABLE stock DROP twice",
    "ALTER TABLE stock ADD noise float8 DEFAULT random()",
    "ALTER TABLE stock ALTER n TYPE numeric(30, 2), ALTER m TYPE numeric",
    "ALTER TABLE stock ALTER id TYPE bigint USING id + 1",
    "SELECT siding.set_merge('stock', 'n', 'latest'); SELECT siding.set_merge('stock', 'n', 'sum_or_set')",
    "UPDATE stock SET region = 2",
    "UPDATE stock SET region = NULL",
    "UPDATE stock SET region = 1",
    "SELECT siding.unset_scope('stock')",
    "SELECT siding.set_scope_column('stock', 'region', freeze => true)",
    "SELECT siding.set_replication('stock', 'depots'); COMMIT; SELECT siding.set_replication('stock', 'both')",
]


@case("held")
def late_additions_outlast_migrations_and_undo(f):
    depot, tablet = f.pair(*SCHEMA, scopes=(1, 2))
    total = 0
    for migration in MIGRATIONS:
        f.require(until(lambda: not tablet.state(ADD.format(10_000)), 60), f"D58: the row stays closed before {migration}")
        f.sync()
        undone = depot.one("SELECT transaction_id FROM siding.history WHERE written_by = 'tablet' ORDER BY written_at DESC LIMIT 1")
        tablet.cut()
        tablet.rows(ADD.format(1))
        depot.rows("SELECT siding.undo(%s)", [undone])
        depot.run([f"{ADD.format(100)}; {migration}"])
        tablet.heal()
        total += 101
        f.sync()
        until(lambda: not depot.rows("SELECT FROM siding.rules WHERE rule IN ('awaits', 'closed_rows')"), 60)
        expect_total(f, total, migration)


@case("wrong", "PROM-501")
def undo_takes_back_all_of_an_addition_that_overflowed(f):
    depot, tablet = f.pair(*SCHEMA)
    for undone, migration in ("tablet", "SELECT"), ("depot", "SELECT"), ("tablet", MIGRATIONS[0]):
        tablet.cut()
        amounts = {"depot": 2_000_000_000, "tablet": 1_000_000_000}
        for node in depot, tablet:
            node.rows(ADD.format(amounts[node.name]))
        tablet.heal()
        expect_total(f, 2**31 - 1, "the overflow")
        depot.rows(migration)
        depot.rows("SELECT siding.undo((SELECT transaction_id FROM siding.history WHERE written_by = %s ORDER BY written_at DESC LIMIT 1))", [undone])
        left = sum(amounts.values()) - amounts[undone]
        expect_total(f, left, f"the undo of the {undone}'s")
        depot.rows(ADD.format(-left))
        expect_total(f, 0, "taking the rest")


@by_hand("one commit must begin to wait for its peer shortly before another gives up")
@case("promise", "PROM-502")
def strict_commit_between_two_refused_additions_has_an_author(f):
    depot = f.add("depot")
    depot.run(SCHEMA)
    tablet = f.add("tablet", [depot], (1,), flags=["--strict"])
    f.settle()
    tablet.cut()
    f.require(tablet.state(ADD.format(1)) == "58000", "set-up: the addition was not refused")
    with ThreadPoolExecutor() as pool:
        refused = pool.submit(tablet.state, ADD.format(1))
        time.sleep(2.4)  # A refusal takes 3 s.
        waiting = pool.submit(tablet.state, "INSERT INTO stock VALUES (2, 1, 0, 0)")
        refused.result()
        tablet.heal()
    if waiting.result():
        raise Skip("the link came back too late")
    found = depot.rows("SELECT written_by FROM siding.history WHERE new_data ->> 'id' = '2'")
    f.expect(found == [("tablet",)], f"D68: the history has {found} as the author")
