"""Open transactions beside a merge."""
import threading

import psycopg

from rig import Profile, case, connect, listed, now, skewed, until
from steps_merges import pause, resume
from steps_strict import restart

# ---------------------------------------------------------------- a peer's transaction, seen by a client that writes

GAUGES = ["CREATE TABLE gauges (id int PRIMARY KEY, survey int, note text)", "INSERT INTO gauges SELECT i, 0 FROM generate_series(1, 50) i"]
SURVEYS = "SELECT survey, count(*) FROM gauges GROUP BY survey ORDER BY survey"


def query_after_a_merge(f, first):
    depot, tablet = f.pair(*GAUGES)
    with connect(tablet.port) as client, client.transaction():
        client.execute(first)
        depot.rows("UPDATE gauges SET survey = 1")
        f.require(until(lambda: tablet.rows(SURVEYS) == [(1, 50)], 30), "set-up: the survey has not arrived")
        got = client.execute(SURVEYS).fetchall()
    f.expect(got in ([(0, 50)], [(1, 50)]), f"whole: one query counts {got} as (survey, rows), and the depot wrote all 50 at once")


@case("wrong", "LEDGER-1")
def transaction_that_has_written_a_row_sees_a_peers_whole(f):
    """The client and the peer write different columns."""
    query_after_a_merge(f, "UPDATE gauges SET note = 'greased' WHERE id = 7")


@case("held")
def control_transaction_that_has_locked_a_row_sees_a_peers_whole(f):
    query_after_a_merge(f, "SELECT FROM gauges WHERE id = 7 FOR UPDATE")


def update_after_a_merge(f, first):
    depot, tablet = f.pair(*GAUGES)
    with connect(tablet.port) as client, client.transaction():
        client.execute(first)
        depot.rows("UPDATE gauges SET survey = 1")
        f.require(until(lambda: tablet.rows(SURVEYS) == [(1, 50)], 30), "set-up: the survey has not arrived")
        f.require(client.execute("UPDATE gauges SET survey = 0").rowcount == 50, "set-up: not all rows were updated")
    f.sync()
    for node in f.nodes:
        got, lost = node.rows(SURVEYS), node.rows("SELECT row_data FROM siding.lost_updates")
        f.expect(got == [(0, 50)] or lost, f"kept: the last commit set all 50 rows to 0, and {node.name} has {got} as (survey, rows), and lists nothing")


@case("loss", "LEDGER-1")
def transaction_that_has_written_a_row_overwrites_a_merged_value(f):
    update_after_a_merge(f, "UPDATE gauges SET note = 'greased' WHERE id = 7")


@case("held")
def control_transaction_that_has_locked_a_row_overwrites_a_merged_value(f):
    update_after_a_merge(f, "SELECT FROM gauges WHERE id = 7 FOR UPDATE")


def queries_beside_merges(f, query):
    depot, tablet = f.pair(*GAUGES)
    is_over, torn, seen = threading.Event(), [], set()

    def survey():
        with connect(depot.port) as client:
            while not is_over.wait(0.005):
                client.execute("UPDATE gauges SET survey = survey + 1")
    (surveyor := threading.Thread(target=survey)).start()
    try:
        with connect(tablet.port) as client:
            end = now() + 20
            while now() < end and not torn:
                surveys = [row[0] for row in client.execute(query)]
                seen.update(surveys)
                torn += [surveys] * (len(set(surveys)) > 1)
    finally:
        is_over.set()
        surveyor.join()
    f.require(len(seen) > 1, "set-up: no survey has arrived")
    f.expect(not torn, f"whole: after {len(seen) - 1} of the depot's transactions, one statement gave {torn[:1]}")


@case("wrong", "LEDGER-2")
def query_that_locks_sees_a_peers_transaction_whole(f):
    queries_beside_merges(f, "SELECT survey FROM gauges FOR UPDATE")


@case("held")
def control_plain_query_sees_a_peers_transaction_whole(f):
    queries_beside_merges(f, "SELECT survey FROM gauges")


# ---------------------------------------------------------------- an application that locks a sum, and writes the new total itself

def total_written_under_a_lock(f, is_offline):
    depot, tablet = f.pair("CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL)", "SELECT siding.set_merge('stock', 'qty', 'sum')", "INSERT INTO stock VALUES (1, 100)")
    if is_offline:
        pause(tablet)
    with connect(tablet.port) as client:
        client.execute("BEGIN")
        qty = client.execute("SELECT qty FROM stock FOR UPDATE").fetchone()[0]
        depot.rows("UPDATE stock SET qty = qty - 30")
        f.require(is_offline or until(lambda: tablet.one("SELECT qty FROM stock") == 70, 30), "set-up: the addition has not arrived")
        try:
            client.execute(f"UPDATE stock SET qty = {qty - 5}; COMMIT")
        except psycopg.errors.SerializationFailure:
            client.execute("ROLLBACK; UPDATE stock SET qty = qty - 5")
    resume(tablet)
    f.sync()
    for node in f.nodes:
        got = node.one("SELECT qty FROM stock")
        f.expect(got == 65 or listed(node), f"sum: 30 and 5 were taken from 100, and {node.name} has {got}, and lists nothing")


@case("loss", "LEDGER-8")
def addition_that_arrives_under_a_lock_counts(f):
    total_written_under_a_lock(f, is_offline=False)


@case("held")
def control_addition_that_arrives_after_the_commit_counts(f):
    total_written_under_a_lock(f, is_offline=True)


# ---------------------------------------------------------------- a peer's value that comes between a lock and its UPDATE

def value_written_under_a_lock(f, first, ahead=0):
    depot, tablet = f.pair("CREATE TABLE rails (id int PRIMARY KEY, state text, previous text)", "INSERT INTO rails VALUES (1, 'new')")
    if ahead:
        restart(depot, env=skewed(ahead))
        f.sync()
    with connect(tablet.port) as client, client.transaction():
        client.execute(first)
        depot.rows("UPDATE rails SET state = 'cracked'")
        f.require(until(lambda: tablet.one("SELECT state FROM rails") == "cracked", 30), "set-up: the value has not arrived")
        client.execute("UPDATE rails SET state = 'sound', previous = state")
    f.sync()
    for node in f.nodes:
        got = node.rows("SELECT state, previous FROM rails")
        f.expect(got == [("sound", "cracked")], f"beats: {node.name} shows {got}")
        got = node.rows("SELECT row_data->>'state' FROM siding.lost_updates")
        f.expect(got == [("cracked",)], f"listed: {node.name} lists {got}")


@case("held", "FLAKY-3")
def value_that_arrives_under_a_lock_is_listed(f):
    value_written_under_a_lock(f, "SELECT state FROM rails FOR UPDATE")


@case("wrong", "FLAKY-3")
def update_of_a_locked_row_beats_a_received_value_from_a_fast_clock(f):
    value_written_under_a_lock(f, "SELECT state FROM rails FOR UPDATE", ahead=300)


@case("wrong", "FLAKY-3")
def update_of_a_written_row_beats_a_received_value_from_a_fast_clock(f):
    value_written_under_a_lock(f, "UPDATE rails SET previous = 'none'", ahead=3 * 24 * 3600)


@case("loss", "FLAKY-3")
def value_that_follows_urgent_work_under_a_lock_is_listed(f):
    """The urgent transaction brings a mark with the version of the tablet's later value."""
    depot, tablet = f.pair("CREATE TABLE rails (id int PRIMARY KEY, state text)", "INSERT INTO rails VALUES (1, 'new')")
    pause(tablet)  # With a peer, it would pack the parcel before the later value is written.
    tablet.rows("INSERT INTO rails SELECT n, md5(random()::text) || md5(random()::text) FROM generate_series(2, 50000) n")
    with connect(tablet.port) as client, client.transaction():
        client.execute("SET LOCAL siding.priority = 'urgent'")
        client.execute("UPDATE rails SET state = 'worn' WHERE id = 1")
    tablet.rows("UPDATE rails SET state = 'cracked' WHERE id = 1")
    tablet.heal(Profile(0.2, 100, 0))
    resume(tablet)
    state = "SELECT state FROM rails WHERE id = 1"
    f.require(until(lambda: depot.one(state) == "worn", 30), "set-up: the urgent value has not arrived")
    with connect(depot.port) as client, client.transaction():
        client.execute(f"{state} FOR UPDATE")
        tablet.heal(Profile(1000, 1, 0))
        f.require(until(lambda: depot.one(state) == "cracked", 30), "set-up: the later value has not arrived")
        client.execute("UPDATE rails SET state = 'sound' WHERE id = 1")
    f.sync()
    for node in f.nodes:
        got = node.rows("SELECT row_data->>'state' FROM siding.lost_updates")
        f.expect(got == [("cracked",)], f"listed: {node.name} lists {got}")
