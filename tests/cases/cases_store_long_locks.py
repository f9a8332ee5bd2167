"""Work that keeps other commits waiting."""
import random
import time
from concurrent.futures import ThreadPoolExecutor

from cases_store_stalls import Writer
from rig import by_hand, case, connect, now
from steps_sizes import NOTES, TABLET_MB
from steps_store import preloaded


def flag_on_wide_rows(f, short_rows):
    f.opts.tablet_cache_mb, r = "256", random.Random(f.opts.seed)
    columns = ", ".join(f"part{n} text" for n in range(10))
    _, tablet = f.pair(NOTES, f"CREATE TABLE forms (id int PRIMARY KEY, is_read bool, {columns})")
    tablet.cut()
    with connect(tablet.port) as conn:
        for n in range(500):
            conn.execute("INSERT INTO forms VALUES (%s, false" + ", %s" * 10 + ")", [n] + [r.randbytes(15_000).hex() for _ in range(10)])
        conn.execute(f"INSERT INTO forms SELECT -i, false FROM generate_series(1, {short_rows}) i")
    tablet.stop()
    tablet.start()
    unrelated, began = Writer(tablet, "INSERT INTO notes VALUES (1)", 0.01), now()
    tablet.rows("UPDATE forms SET is_read = true")
    took, slowest, peak = now() - began, unrelated.slowest(), tablet.usage()[1]
    f.note(f"the update took {took:.1f} s, the slowest other commit {slowest:.2f} s, and the tablet peaked at {peak:.0f} MB")
    f.expect(peak < TABLET_MB, f"memory: the tablet peaked at {peak:.0f} MB")
    f.expect(slowest < took / 4, f"no-stall: a one-row insert into another table took {slowest:.1f} s of the update's {took:.1f}")


@case("promise", "BRINK-4")
def flag_on_few_wide_rows_stays_within_a_tablets_memory(f):
    """One statement sets a boolean in 500 rows that each have ten texts of 30 kB."""
    flag_on_wide_rows(f, 0)


@case("held")
def flag_on_the_same_wide_rows_among_more_stays_within_a_tablets_memory(f):
    """The same with 20 short rows besides, which make it a medium commit."""
    flag_on_wide_rows(f, 20)


def contested_row(f, policy):
    r, columns = random.Random(f.opts.seed), [f"answer{n}" for n in range(500)]
    depot, tablet = f.pair(NOTES, f"CREATE TABLE forms (id int PRIMARY KEY, region int NOT NULL, {' int, '.join(columns)} int)",
                           "SELECT siding.set_scope_column('forms', 'region')", f"SELECT siding.set_merge('forms', policy => '{policy}')",
                           "INSERT INTO forms VALUES (1, 1)", scopes=(1, 2))
    crew = [tablet] + [f.add(f"mate-{n}", [depot], (1,)) for n in range(5)]
    for _ in range(18):
        for member in crew:
            member.rows("SELECT siding.set_sync_mode('paused')")
        for member in crew:
            member.rows("UPDATE forms SET " + ", ".join(f"{column} = {r.randrange(10**9)}" for column in columns))
        for member in crew:
            member.rows("SELECT siding.set_sync_mode('all')")
        f.settle()
    listed = tablet.one("SELECT count(*) FROM siding.lost_updates")
    unrelated = {node: Writer(node, "INSERT INTO notes VALUES (1)") for node in (depot, tablet)}
    for sql in "UPDATE forms SET region = 2", "DELETE FROM forms":
        tablet.rows(sql)
        f.settle()
    for node, writer in unrelated.items():
        f.note(f"with {listed} lost updates, the slowest other commit of the {node.name} took {writer.slowest():.2f} s")
        f.expect(writer.slowest() < 1, f"no-stall: on the {node.name}, a one-row insert into another table took {writer.slowest():.1f} s")


@case("promise", "BRINK-8")
def change_of_one_contested_row_stops_no_other_commit(f):
    """Six tablets fill in one form of 500 answers offline, on each of 18 days. One of them then moves that row, and deletes it."""
    contested_row(f, "latest")


@case("held")
def change_of_one_contested_row_that_lists_nothing_stops_no_other_commit(f):
    """The same with the policy `quiet`."""
    contested_row(f, "quiet")


# Few rows with many index entries.
def commit_documents_beside_small_commits(f, short_rows):
    depot, _ = f.pair("CREATE TABLE reports (id int PRIMARY KEY, body text)", "CREATE TABLE notes (n int)",
                      "CREATE INDEX ON reports USING gin (to_tsvector('simple', body))")
    r = random.Random(f.opts.seed)
    words = ["".join(r.choices("abcdefghijklmnopqrstuvwxyz", k=r.randrange(4, 10))) for _ in range(50000)]
    with connect(depot.port) as conn:
        conn.execute("BEGIN")
        for i in range(200):
            conn.execute("INSERT INTO reports VALUES (%s, %s)", [i, " ".join(r.choices(words, k=8000))])
        conn.execute(f"INSERT INTO reports SELECT -i, '' FROM generate_series(1, {short_rows}) i")
        unrelated, began = Writer(depot, "INSERT INTO notes VALUES (1)"), now()
        conn.execute("COMMIT")
    took, slowest = now() - began, unrelated.slowest()
    f.note(f"the commit took {took:.1f} s, and the slowest small one {slowest:.2f} s")
    f.expect(slowest < max(1, took / 5), f"no-stall: a one-row insert into another table took {slowest:.1f} s of the commit's {took:.1f}")


@by_hand("it times commits, so it needs a quiet machine")
@case("promise", "CLASH-10")
def commit_of_few_indexed_documents_stops_no_small_commit(f):
    commit_documents_beside_small_commits(f, 0)


@by_hand("it times commits, so it needs a quiet machine")
@case("held")
def commit_of_the_same_documents_among_more_rows_stops_none(f):
    commit_documents_beside_small_commits(f, 600)


# While the file $SLOW exists, each thread writes 5 MB a second with pwrite, as segments are written. That makes a small table a large one.
SLOW_DISK = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void *from, size_t count, off_t at) {
    if (!access(getenv("SLOW"), F_OK)) usleep(count / 5);
    return syscall(SYS_pwrite64, fd, from, count, at);
}
"""


def commits_beside_vacuum_full(f, rows):
    depot = f.add("depot", flags=["--history-days", "0"])
    depot.run(["CREATE TABLE reports (id int PRIMARY KEY, n int, body bytea)", "CREATE TABLE notes (body text)",
               "CREATE TABLE noise AS SELECT decode(string_agg(md5(i::text), ''), 'hex') AS bytes FROM generate_series(1, 4000) i",
               "INSERT INTO reports SELECT i, 0, substr(bytes, 1 + i * 7, 25000) FROM noise, generate_series(1, 5000) i"])
    depot.stop()
    depot.env = {"LD_PRELOAD": preloaded(f, SLOW_DISK), "SLOW": str(f.dir / "slow")}
    depot.start().run(["VACUUM FULL", "UPDATE reports SET n = 1 WHERE id % 500 = 0"])
    (f.dir / "slow").touch()
    waits, began = [], time.monotonic()
    with ThreadPoolExecutor(1) as pool, connect(depot.port) as conn:
        vacuum = pool.submit(depot.state, "VACUUM FULL")
        time.sleep(1)
        while not vacuum.done() and len(waits) < 300:
            start = time.monotonic()
            conn.execute(f"INSERT INTO notes SELECT repeat('x', 200) FROM generate_series(1, {rows})")
            waits.append(time.monotonic() - start)
    f.require(not vacuum.result(), f"set-up: VACUUM FULL has failed with {vacuum.result()}")
    f.expect(max(waits) < 5, f"writes-go-on: commit {waits.index(max(waits)) + 1} took {max(waits):.1f} s of the {time.monotonic() - began:.1f} s of "
                             f"VACUUM FULL. Half took under {sorted(waits)[len(waits) // 2]:.3f} s")


@case("stuck", "STRATA-7")
def commits_of_some_size_wait_for_the_end_of_vacuum_full(f):
    """A client inserts 600 rows at a time, while VACUUM FULL rewrites another table for 25 s."""
    commits_beside_vacuum_full(f, 600)


@case("held")
def commits_too_small_for_a_layer_go_on_beside_vacuum_full(f):
    """The same with 10 rows at a time."""
    commits_beside_vacuum_full(f, 10)
