"""Sums and `together` groups where they meet merges, savepoints, undo and migrations."""
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from rig import Profile, Skip, answer, by_hand, case, connect, listed, skewed, until

BINS = [
    "CREATE TABLE bins (id int PRIMARY KEY, region int, n int NOT NULL)",
    "SELECT siding.set_scope_column('bins', 'region', nulls => 'everywhere'), siding.set_merge('bins', 'n', 'sum')",
    "INSERT INTO bins VALUES (1, 1, 0)",
]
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


@case("wrong", "PROM-660")
def strict_commit_that_waits_while_the_clock_is_set_back_has_an_author(f):
    depot = f.add("depot")
    depot.run(SCHEMA)
    tablet = f.add("tablet", [depot], (1,), flags=["--strict"])
    switch = Path(f"{tablet.dir}.set-back")
    tablet.stop()
    tablet.env = {**skewed(-3600), "SHIM_WHILE": str(switch)}
    tablet.start()
    f.settle()
    tablet.cut()
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(tablet.state, "INSERT INTO stock VALUES (2, 1, 0, 0)")
        time.sleep(0.4)
        switch.touch()
        later = pool.submit(tablet.state, "INSERT INTO stock VALUES (3, 1, 0, 0)")
        time.sleep(0.4)
        tablet.heal()
    if waiting.result() or later.result():
        raise Skip("the link came back too late")
    f.sync()
    found = depot.rows("SELECT written_by FROM siding.history WHERE new_data ->> 'id' IN ('2', '3')")
    f.expect(found == [("tablet",)] * 2, f"D68: the history has {found} as the authors")


@case("wrong", "PROM-800")
def addition_that_is_open_while_its_row_passes_through_the_null_scope_counts(f):
    """The tablet answers the roll call with the transaction open. Its commit must then count, or fail."""
    depot, tablet = f.pair(*BINS)
    row_id = tablet.one("SELECT _row_id FROM bins")
    with connect(tablet.port) as session:
        session.execute("BEGIN; UPDATE bins SET n = n + 5")
        depot.run(["UPDATE bins SET region = NULL", "UPDATE bins SET region = 1"])
        until(lambda: tablet.one("SELECT _row_id FROM bins") != row_id, 20)
        try:
            session.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
    f.sync()
    f.expect(until(lambda: depot.one("SELECT n FROM bins") == 5, 3), f"D80: the addition is missing, and the depot lists {listed(depot)}")


def pass_through_null_under_an_open_addition(f, depot, tablet, region, is_ready):
    """Commits once `is_ready()`, and gives what the sum must be."""
    with connect(tablet.port) as session:
        session.execute("BEGIN; UPDATE bins SET n = n + 5")
        depot.run(["UPDATE bins SET region = NULL", f"UPDATE bins SET region = {region}"])
        f.sync(depot, tablet)
        f.require(until(is_ready, 30), "set-up: the row is not as the case needs it")
        try:
            session.execute("COMMIT")
        except (psycopg.errors.SerializationFailure, psycopg.errors.ObjectNotInPrerequisiteState):
            return 0
    return 5


@case("wrong", "PROM-800")
def open_addition_is_refused_once_its_node_has_answered_the_roll_call(f):
    """An absent tablet keeps the row closed. The move would not wait for an addition that follows the answer."""
    depot, tablet = f.pair(*BINS)
    absent = f.add("absent", [depot], (2,))
    f.settle()
    absent.cut()
    added = pass_through_null_under_an_open_addition(f, depot, tablet, 2, lambda: tablet.one("SELECT region FROM bins") == 2)
    f.expect(not added, "closed: the commit has changed a closed row")


@case("wrong", "PROM-800")
def open_addition_outlasts_a_collected_move_to_a_scope_that_is_not_held(f):
    """The tablet has neither the old row's tombstone nor the successor."""
    depot, tablet = f.pair(*BINS, flags=["--collect-every-ms", "100"])
    added = pass_through_null_under_an_open_addition(
        f, depot, tablet, 2, lambda: not tablet.rows("TABLE bins") and not any(node.rows("TABLE siding.collection") for node in f.nodes))
    f.sync()
    f.expect(until(lambda: depot.one("SELECT n FROM bins") == added, 3), f"D80: the addition is missing, and the depot lists {listed(depot)}")


@case("wrong", "PROM-801")
def urgent_write_keeps_its_author_in_a_group_commit(f):
    """Only the tablet writes `a`, ahead of a backlog. The depot's clients keep writing `b` of the same rows."""
    depot, tablet = f.pair("CREATE TABLE pairs (id int PRIMARY KEY, a int, b int)", "CREATE TABLE ballast (pad text)",
                           "INSERT INTO pairs SELECT i, 0, 0 FROM generate_series(0, 7) i")
    tablet.heal(Profile(0.5, 20, 0))
    tablet.rows("INSERT INTO ballast SELECT md5(i::text) FROM generate_series(1, 200000) i")
    misnamed = "SELECT old_data, new_data FROM siding.history WHERE table_name = 'pairs' AND operation = 'update' AND new_data ? 'a' AND written_by = 'depot'"
    is_over = False

    def keep_writing(row):
        with connect(depot.port) as session:
            while not is_over:
                session.execute(f"UPDATE pairs SET b = b + 1 WHERE id = {row}")

    with ThreadPoolExecutor(8) as pool, connect(tablet.port) as session:
        pool.map(keep_writing, range(8))
        try:
            for _ in range(20):
                for _ in range(20):
                    session.execute("BEGIN; SET LOCAL siding.priority = 'urgent'; UPDATE pairs SET a = a + 1; COMMIT")
                    time.sleep(0.03)
                if found := depot.rows(misnamed):
                    break
        finally:
            is_over = True
    f.require(depot.one("SELECT max(a) FROM pairs"), "set-up: no urgent write has arrived")
    f.expect(not found, f"D68: the history gives the depot as the author of {found[:2]}")
