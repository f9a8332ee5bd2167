"""Work that holds up commits or fills the disk."""
import random
import time

from cases_store_stalls import Writer
from rig import by_hand, case, connect, now, until
from steps_store import READINGS, comes_back, folder_mb, insert, small_disk


def merge_of_documents(f, short_rows):
    depot, tablet = f.pair("CREATE TABLE reports (id int PRIMARY KEY, body text)", "CREATE TABLE notes (n int)",
                           "CREATE INDEX ON reports USING gin (to_tsvector('simple', body))")
    r = random.Random(f.opts.seed)
    words = ["".join(r.choices("abcdefghijklmnopqrstuvwxyz", k=r.randrange(4, 10))) for _ in range(50000)]
    tablet.cut()
    with connect(tablet.port) as conn, conn.transaction():
        for i in range(400):
            conn.execute("INSERT INTO reports VALUES (%s, %s)", [i, " ".join(r.choices(words, k=8000))])
        conn.execute(f"INSERT INTO reports SELECT -i, '' FROM generate_series(1, {short_rows}) i")
    depot.reset_peak()
    unrelated, began = Writer(depot, "INSERT INTO notes VALUES (1)"), now()
    tablet.heal()
    f.require(until(lambda: depot.one("SELECT count(*) FROM reports"), 300), "sync: the tablet's rows did not arrive")
    took, slowest = now() - began, unrelated.slowest()
    f.note(f"the sync took {took:.1f} s, the slowest commit {slowest:.2f} s, and the depot peaked at {depot.usage()[1]:.0f} MB")
    f.expect(slowest < max(1, took / 5), f"no-stall: a one-row insert into another table took {slowest:.1f} s of the sync's {took:.1f}")


@by_hand("it times commits, so it needs a quiet machine")
@case("promise", "DISK-4")
def merge_of_few_indexed_documents_stops_all_commits(f):
    """A depot merges 400 texts of 60 kB that have a full-text index. No commit may wait for that."""
    merge_of_documents(f, 0)


@by_hand("it times commits, so it needs a quiet machine")
@case("held")
def merge_of_the_same_documents_among_more_rows_stops_none(f):
    """The same with 600 short rows besides, which make it a large merge."""
    merge_of_documents(f, 600)


def updates_beside_open_transactions(f, statement):
    depot = f.add("depot", flags=["--cache-mb", "64"])
    depot.run(READINGS + ["CREATE INDEX ON readings (note)", "CREATE TABLE jobs (id int PRIMARY KEY, n int)",
                          "INSERT INTO jobs SELECT generate_series(1, 100)"] + [insert(i, i + 49999) for i in range(1, 300000, 50000)])
    time.sleep(5)
    depot.stop()
    with small_disk(f, depot, 600):
        depot.start()
        idle, states, largest = [], set(), 0
        for i in range(600):
            if i % 30 == 0 and comes_back(depot, 30):
                idle.append(connect(depot.port))
                idle[-1].execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                idle[-1].execute(statement.format(len(idle)))
            states.add(depot.state("UPDATE readings SET note = md5(random()::text) WHERE id <= 1000"))
            largest = max(largest, folder_mb(depot))
            if "53100" in states:
                break
            time.sleep(0.03)
        f.note(f"the folder came to {largest:.0f} MB")
        f.expect(states == {None}, f"costs-nothing: beside {len(idle)} open transactions, updates got {states - {None}}")
        for conn in idle:
            conn.close()


@case("promise", "DISK-5")
def open_transactions_that_have_inserted_fill_the_disk(f):
    """30 MB of rows lie on a disk of 600. Up to twenty transactions insert a row and stay open, while 1,000 other rows keep being updated."""
    updates_beside_open_transactions(f, "INSERT INTO jobs VALUES (100 + {})")


@case("held")
def open_transactions_that_have_updated_leave_the_disk_its_room(f):
    """The same, but each updates a row. They keep the same snapshots."""
    updates_beside_open_transactions(f, "UPDATE jobs SET n = 1 WHERE id = {}")


@case("promise", "DISK-5")
def open_cursor_keeps_replaced_files(f):
    """A cursor has begun to read a table that is too large for the cache. Later it must get the other rows as they were."""
    depot = f.add("depot", flags=["--cache-mb", "16"])
    depot.run([*READINGS, insert(1, 100000)])
    query = "SELECT id, note FROM readings"
    with connect(depot.port) as conn:
        conn.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE c NO SCROLL CURSOR FOR {query}")
        rows = conn.execute("FETCH 50001 c").fetchall()
        first_files = list(depot.dir.glob("rows/*.sst"))

        def is_replaced():
            depot.rows("UPDATE readings SET note = md5(random()::text)")
            return not any(file.exists() for file in first_files)
        f.expect(any(is_replaced() for _ in range(20)), "costs-nothing: a file from the cursor's time outlasts twenty rewrites")
        rows += conn.execute("FETCH ALL c").fetchall()
        f.expect(rows == conn.execute(query).fetchall(), f"whole: the cursor gave {len(rows)} rows, which are not its snapshot's")
