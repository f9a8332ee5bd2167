"""Failing and full disks, compaction, and commits beside merges."""
import errno
import random
import shutil
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import psycopg
from rig import Skip, answer, by_hand, case, connect, errors, expected_failure, now, until
from steps_store import READINGS, comes_back, count_files, flip, folder_mb, insert, log, preloaded, salvage, small_disk, tables

# While the file $SYNC_FAULT exists, the next fsync of RocksDB's list of files fails, once.
FAILING_SYNC = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static __thread int has_linked;
int link(const char *from, const char *to) { has_linked = 1; return syscall(SYS_linkat, -100, from, -100, to, 0); }
static int sync_or_fail(long call, int fd) {
    char name[64], path[4096] = "";
    snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
    if (has_linked && readlink(name, path, sizeof path - 1) > 0 && strstr(path, "MANIFEST")) {
        has_linked = 0;
        if (!unlink(getenv("SYNC_FAULT"))) return errno = EIO, -1;
    }
    return syscall(call, fd);
}
int fsync(int fd) { return sync_or_fail(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_or_fail(SYS_fdatasync, fd); }
"""

# Each read of a file by the thread named $SLOW_THREAD takes $SLOW_MS longer, while the file $SLOW_FAULT exists.
SLOW_THREAD = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
static void dawdle(void) {
    char name[16] = "";
    prctl(PR_GET_NAME, name);
    if (!strcmp(name, getenv("SLOW_THREAD")) && !access(getenv("SLOW_FAULT"), F_OK)) usleep(1000 * atoi(getenv("SLOW_MS")));
}
ssize_t pread(int fd, void *to, size_t count, off_t at) { dawdle(); return syscall(SYS_pread64, fd, to, count, at); }
ssize_t pread64(int fd, void *to, size_t count, off_t at) { return pread(fd, to, count, at); }
"""


@case("stuck", "STORE-3")
def failed_fsync_of_ingest_wrecks_database(f):
    """One fsync fails while an offline tablet commits 20,000 rows. The disk is sound afterwards, so the node must come back by itself."""
    depot, tablet = f.pair(*READINGS)
    tablet.stop()
    tablet.env = {"LD_PRELOAD": preloaded(f, FAILING_SYNC), "SYNC_FAULT": str(f.dir / "fault")}
    tablet.start().cut()
    tablet.rows(insert(1, 500))  # Few files: a compaction that ends just after the fault would write a new list, and so hide it.
    (f.dir / "fault").touch()
    state = tablet.state(insert(30001, 50000))
    if (f.dir / "fault").exists():
        raise Skip("the commit did not sync the list of files")
    f.expect(state == "58030", f"answer: {state}")
    works = until(lambda: not tablet.state(insert(20001, 20001)), 30, 0.5)
    f.expect(works, f"recovers: 30 s later {answer(tablet, 'SELECT 1')}; {[line for line in log(tablet).splitlines() if 'damaged' in line][:1]}")
    tablet.heal()
    comes_back(tablet, 60)
    f.sync()
    found = answer(depot, "SELECT count(*) FROM readings WHERE id <= 500")
    f.expect(found == [("500",)], f"durable: the depot has {found} of 500 acknowledged rows")


@contextmanager
def timed(node, statement, pause=0.1):
    """Runs statement(0), statement(1)... meanwhile, and lists when each began, the seconds that it took, and its SQLSTATE."""
    times, done = [], threading.Event()

    def loop():
        while not done.wait(pause):
            began = now()
            state = node.state(statement(len(times)))
            times.append((began, round(now() - began, 2), state))
    (thread := threading.Thread(target=loop)).start()
    try:
        yield times
    finally:
        done.set()
        thread.join()


def updates_on_a_disk_of(f, folders):
    depot = f.add("depot", flags=["--cache-mb", "64"])
    depot.run(READINGS + ["CREATE INDEX ON readings (note)"] + [insert(i, i + 49999) for i in range(1, 600000, 50000)])
    time.sleep(5)
    depot.stop()
    with small_disk(f, depot, int(folder_mb(depot) * folders)) as disk:
        depot.start()
        r, states = random.Random(f.opts.seed), []
        for _ in range(250):
            first, began = r.randrange(590000), now()
            states.append(depot.state(f"UPDATE readings SET note = md5(random()::text) WHERE id BETWEEN {first} AND {first + 2999}"))
            usage = shutil.disk_usage(disk)
            f.require(now() - began < 10, f"no-stall: an update of 3,000 rows took {now() - began:.0f} s, with {usage.free >> 20} of "
                      f"{usage.total >> 20} MB free and {len(list((depot.dir / 'rows').glob('*.sst')))} files; {states.count('53100')} earlier ones got 53100")
            time.sleep(0.05)
        f.expect(not any(states[-20:]), f"recovers: the table has not grown, and the last updates got {set(states[-20:])}")


@case("stuck", "STORE-2")
def compaction_stops_on_a_disk_of_twice_the_folder(f):
    """A disk has the documented room, twice the folder. A table that does not grow is updated, 3,000 rows at a time."""
    updates_on_a_disk_of(f, 2)


@case("stuck", "STORE-2")
def compaction_goes_on_when_a_running_node_outgrows_its_disk(f):
    """The disk is roomy at the start, and then something else takes most of it. The node must say so, and go on compacting."""
    outgrow_disk(f, free_share=1)


@by_hand("it is a harder form of the case above, and as slow")
@case("stuck", "STORE-2")
def compaction_of_a_small_database_goes_on_in_less_room_than_it_takes(f):
    """The same with less left free than the folder takes."""
    outgrow_disk(f, free_share=0.8)


@by_hand("it is a harder form of the case above, and as slow")
@case("stuck", "STORE-2")
def reading_through_at_the_start_leaves_compaction_its_room(f):
    """The same, and reading the database through after the restart takes as long as on a busy machine, and longer."""
    (f.dir / "fault").touch()
    outgrow_disk(f, free_share=0.8, env=slow_thread(f, "damage", ms=2))


def slow_thread(f, name, ms):
    return {"LD_PRELOAD": preloaded(f, SLOW_THREAD), "SLOW_THREAD": name, "SLOW_MS": str(ms), "SLOW_FAULT": str(f.dir / "fault")}


@by_hand("now and then the stalled thread is opening a table, and holds a lock of RocksDB's that a commit needs")
@case("stuck", "STORE-2")
def node_notices_that_it_has_outgrown_its_disk_while_it_compacts(f):
    """Something else takes most of the disk during a long compaction. The node must not wait for that to end, while commits fill the rest."""
    depot = f.add("depot", flags=["--cache-mb", "64"])
    depot.run(READINGS + ["CREATE INDEX ON readings (note)"] + [insert(i, i + 49999) for i in range(1, 300000, 50000)])
    depot.stop()
    depot.env = slow_thread(f, "rocksdb:low", ms=600_000)
    update = lambda n: depot.state(f"UPDATE readings SET note = md5(random()::text) WHERE id BETWEEN {n * 3000} AND {n * 3000 + 2999}")  # noqa: E731
    with small_disk(f, depot, 300) as disk:
        (f.dir / "fault").touch()  # Before the start, so that no compaction has written anything that would count as the folder's.
        depot.start()
        f.require(not any([update(n) for n in range(10)]), "set-up: an update failed on a roomy disk")
        f.require("now goes in steps" not in log(depot), "set-up: the disk was cramped from the first")
        (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - int(folder_mb(depot) * 2**20)))
        update(10)
        f.expect(until(lambda: "short of room" in log(depot), 60), "says so: the log has no warning")
        f.expect(until(lambda: "now goes in steps" in log(depot), 60), "notices: it goes on compacting by tiers")
        f.expect(not update(11) and "restarting" not in log(depot), "stays-up: it restarts, or takes no update")


@by_hand("it depends on when compactions run")
@case("stuck", "STORE-2")
def compaction_goes_on_after_a_tight_disk_was_full_for_a_moment(f):
    """A compaction finds the disk full. The room is back at once, and commits must not take it before the next attempt."""
    depot = f.add("depot", flags=["--cache-mb", "64"])
    depot.run(READINGS + ["CREATE INDEX ON readings (note)"] + [insert(i, i + 49999) for i in range(1, 300000, 50000)])
    time.sleep(5)
    depot.stop()
    depot.env = slow_thread(f, "rocksdb:low", ms=500)
    r = random.Random(f.opts.seed)

    def update():
        first = r.randrange(290000)
        return depot.state(f"UPDATE readings SET note = md5(random()::text) WHERE id BETWEEN {first} AND {first + 2999}")
    with small_disk(f, depot, int(folder_mb(depot) * 1.9)) as disk:
        depot.start()
        time.sleep(5)
        (f.dir / "fault").touch()
        f.require(not any([update() for _ in range(10)]), "set-up: an update failed")
        (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free))
        (f.dir / "fault").unlink()
        time.sleep(2)
        (disk / "other").unlink()
        states = [update() for _ in range(100)]
        f.expect(not any(states[-20:]), f"recovers: {shutil.disk_usage(disk).free >> 20} MB are free, and updates keep getting 53100")


@case("stuck", "STORE-51")
def first_large_commit_is_compacted_into_hundreds_of_files(f):
    """A new node takes 130 MB in one commit. Each file stays open, so their number must not grow with the database."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE t (id int PRIMARY KEY, a text, b text)", "CREATE INDEX ON t (a)", "INSERT INTO t VALUES (0, 'a', 'b')"])
    # Five files make a compaction due, and the commit's own can be just two. Each start adds a tiny one.
    for _ in range(3):
        depot.stop()
        depot.start()
    oldest = min(tables(depot))
    depot.rows("INSERT INTO t SELECT i, md5(i::text), md5((i + 1)::text) || md5((i * 3)::text) FROM generate_series(1, 1000000) i")

    def outputs():
        """The sizes of the files that are not tiny, nor as large as the commit's own."""
        while True:
            with suppress(FileNotFoundError):
                return [size for size in (path.stat().st_size for path in tables(depot)) if 256 << 10 < size < 12 << 20]
    is_compacted = lambda: not oldest.exists() and sum(outputs()) > 24 << 20  # noqa: E731
    for attempt in range(1, 30):
        if until(is_compacted, 10, 0.2):
            break
        # The tiny files may have been joined just before the commit. This adds two.
        depot.rows(f"INSERT INTO t SELECT {attempt} * -10000 + i, md5(i::text), repeat(md5(i::text), 9) FROM generate_series(1, 5000) i")
    f.require(until(is_compacted, 10), "set-up: the commit's files were not compacted")
    sizes, count = outputs(), len(list((depot.dir / "rows").glob("*.sst")))
    f.expect(count < 80 and sum(sizes) / len(sizes) > 2 << 20, f"few-files: there are {count}, and {len(sizes)} have {sum(sizes) >> 20} MB")


def outgrow_disk(f, free_share, env=()):
    depot = f.add("depot", flags=["--cache-mb", "64"])
    depot.run(READINGS + ["CREATE INDEX ON readings (note)"])
    depot.stop()
    depot.env.update(env)
    with small_disk(f, depot, 300) as disk:
        depot.start().run([insert(i, i + 49999) for i in range(1, 300000, 50000)])
        time.sleep(5)
        (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - int(folder_mb(depot) * free_share * 2**20)))
        r, states = random.Random(f.opts.seed), []
        for _ in range(300):
            first = r.randrange(290000)
            states.append(depot.state(f"UPDATE readings SET note = md5(random()::text) WHERE id BETWEEN {first} AND {first + 2999}"))
            time.sleep(0.5 if states[-1] else 0.05)
            f.require(states.count("53100") < 40, f"recovers: {shutil.disk_usage(disk).free >> 20} MB are free, and updates keep getting 53100")
        f.note(f"{sum(map(bool, states))} updates failed; {folder_mb(depot):.0f} MB, and {shutil.disk_usage(disk).free >> 20} MB free")
        f.expect(not any(states[-20:]), f"recovers: the last updates got {set(states[-20:])}")
        f.expect("short of room" in log(depot), "says so: the log has no warning")


@case("stuck", "STORE-12")
def passing_read_error_stops_compaction_for_ever(f):
    """The only depot reads one block wrongly, once. After `siding salvage` has found every file sound, the node must be sound too."""
    depot = f.add("depot")
    depot.run(READINGS + [insert(1, 100000)])
    time.sleep(2)
    depot.stop()
    file = tables(depot)[-1]
    flip(file, file.stat().st_size // 5)
    depot.start()
    f.require(until(lambda: "is damaged" in log(depot), 10), "set-up: the damage was not found")
    depot.stop()
    flip(file, file.stat().st_size // 5)
    f.require("No file is damaged" in salvage(f, depot).stdout, "set-up: the file should be sound again")
    Path(f"{depot.dir}.log").write_text("")
    depot.start().run([f"UPDATE readings SET note = md5('{n}' || id) WHERE id <= 5000" for n in range(60)])
    time.sleep(5)
    f.expect(count_files(depot) < 60, f"compacts: {count_files(depot)} files and {folder_mb(depot):.0f} MB for 100,000 rows")
    f.expect("is damaged" not in log(depot), "sound: the node still says that a file is damaged")


@case("stuck", "STORE-12")
def running_node_gets_over_a_passing_read_error(f):
    """The same, with no operator and no restart."""
    depot = f.add("depot")
    depot.run(READINGS + [insert(1, 100000)])
    time.sleep(2)
    depot.stop()
    depot.start().stop()  # A compaction may then be the one to meet the error.
    file = tables(depot)[-1]
    flip(file, file.stat().st_size // 5)
    depot.start()
    f.require(until(lambda: "is damaged" in log(depot), 30), "set-up: the damage was not found")
    flip(file, file.stat().st_size // 5)
    f.require(until(lambda: not (depot.dir / "LIMPING").exists(), 90), "sound: the node still limps")
    comes_back(depot, 30)
    depot.run([f"UPDATE readings SET note = md5('{n}' || id) WHERE id <= 5000" for n in range(60)])
    f.expect(until(lambda: count_files(depot) < 60, 30), "compacts: files pile up")


@contextmanager
def updating(node, clients, width, rows):
    """Each client updates `width` of its own rows at a time, without a pause."""
    done = threading.Event()

    def loop(client):
        r = random.Random(client)
        with connect(node.port) as conn:
            while not done.is_set():
                first = width * (r.randrange(rows // width // clients) * clients + client)
                conn.execute(f"UPDATE readings SET n = {r.randrange(9999)} WHERE id BETWEEN {first} AND {first + width - 1}")
    threads = [threading.Thread(target=loop, args=(client,)) for client in range(clients)]
    [thread.start() for thread in threads]
    try:
        yield
    finally:
        done.set()
        [thread.join() for thread in threads]


def slowest(times):
    return max(seconds for _, seconds, _ in times)


def merge_beside(f, clients, width=500, rows=100000):
    indexes = [f"CREATE INDEX ON readings ({columns})" for columns in ("note", "mm", "region, note", "mm, id")]
    depot, tablet = f.pair(*READINGS, "ALTER TABLE readings ADD n int", *indexes, "CREATE TABLE other (n int)", insert(1, rows))
    tablet.cut()
    depot.rows("UPDATE readings SET note = md5(note), mm = id")
    with timed(tablet, lambda n: f"INSERT INTO other VALUES ({n})", 0.02) as small, \
            timed(tablet, lambda n: "INSERT INTO other SELECT generate_series(1, 600)") as medium, updating(tablet, clients, width, rows):
        time.sleep(8)
        usual, began = (slowest(small), slowest(medium)), now()
        tablet.heal()
        is_merged = lambda: tablet.one("SELECT mm FROM readings WHERE id = 7") == 7  # noqa: E731
        until(lambda: is_merged() or now() - medium[-1][0] > 15, 90, 0.2)
        f.note(f"after {now() - began:.0f} s the merge is {'' if is_merged() else 'not '}visible")
        time.sleep(2)
    for size, times, before in (1, small, usual[0]), (600, medium, usual[1]):
        f.expect(slowest(times) < 4 * before + 2, f"no-stall: {size} rows in another table took {slowest(times)} s, and at most {before} s before the merge")


@by_hand("it measures time, and needs three cores to itself")
@case("promise", "STORE-1")
def small_commits_outrun_merge_and_stall_others(f):
    """A tablet merges 100,000 rows while two clients commit 500 rows at a time. Commits to another table must not stall."""
    merge_beside(f, 2)


# Once the file $FAULT has "N E", the Nth later call that changes a file of the database fails with errno E. With 0 the process is killed.
FAULT_AT_A_CALL = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int calls;
static int fails(const char *path) {
    int at, error, was = errno;
    FILE *fault = (strstr(path, "/rows") || strstr(path, "/scratch")) && !strstr(path, "/LOG") ? fopen(getenv("FAULT"), "r") : 0;
    if (!fault) return errno = was, 0;
    int is_due = fscanf(fault, "%d %d", &at, &error) == 2 && __sync_add_and_fetch(&calls, 1) == at;
    fclose(fault);
    if (!is_due) return 0;
    unlink(getenv("FAULT"));
    calls = 0;
    if (!error) kill(getpid(), SIGKILL);
    return errno = error, 1;
}
static int fd_fails(int fd) {
    char name[64], path[4096] = "";
    snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
    return readlink(name, path, sizeof path - 1) > 0 && fails(path);
}
ssize_t write(int fd, const void *bytes, size_t n) { return fd_fails(fd) ? -1 : syscall(SYS_write, fd, bytes, n); }
ssize_t pwrite64(int fd, const void *bytes, size_t n, off_t at) { return fd_fails(fd) ? -1 : syscall(SYS_pwrite64, fd, bytes, n, at); }
int fsync(int fd) { return fd_fails(fd) ? -1 : syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return fd_fails(fd) ? -1 : syscall(SYS_fdatasync, fd); }
int link(const char *from, const char *to) { return fails(to) ? -1 : syscall(SYS_linkat, -100, from, -100, to, 0); }
int rename(const char *from, const char *to) { return fails(to) ? -1 : syscall(SYS_renameat2, -100, from, -100, to, 0); }
"""


def faults_in_merges(f, error, rows=6000):
    """Each merge meets the fault one call later than the last, until one ends without it."""
    depot, tablet = f.pair(*READINGS, "CREATE INDEX ON readings (mm)", "CREATE TABLE own (n int)", insert(1, rows))
    fault = f.dir / "fault"
    tablet.stop()
    tablet.env = {"LD_PRELOAD": preloaded(f, FAULT_AT_A_CALL), "FAULT": str(fault)}
    tablet.start()
    for call in range(1, 1000):
        tablet.cut()
        f.require(until(lambda: not tablet.state(f"INSERT INTO own VALUES ({call})"), 60, 0.2), f"recovers: no write after call {call - 1}")
        depot.rows(f"WITH gone AS (DELETE FROM readings WHERE id = {call}) UPDATE readings SET mm = {call} WHERE id > {call}")
        before, after = ([(str(n), str(rows - n))] for n in (call - 1, call))
        fault.write_text(f"{call} {error}")
        tablet.heal()

        def is_merged():
            if tablet.proc.poll() is not None:
                f.require(not error, f"stays-up: the node exited at call {call}")
                tablet.start()
            found = answer(tablet, "SELECT mm, count(*) FROM readings GROUP BY 1")
            f.require(isinstance(found, str) or found in (before, after), f"whole: {found} after a fault at call {call}")
            return found == after
        f.require(until(is_merged, 90, 0.05), f"recovers: no merge after a fault at call {call}: {errors(tablet)}")
        f.require("damaged" not in log(tablet), f"sound: a fault at call {call} was taken for damage")
        if fault.exists():
            break
        until(is_merged, 30, 0.05)
    fault.unlink(missing_ok=True)
    until(is_merged, 30, 0.05)
    f.sync()
    f.note(call - 1, "calls")
    found = answer(depot, "SELECT count(DISTINCT n) FROM own")
    f.expect(found == [(str(call),)], f"durable: the depot has {found} of the tablet's {call} commits")


@by_hand("it takes minutes")
@case("held")
def a_kill_at_each_file_call_of_a_merge(f):
    """The merge is shown whole or not at all, and no commit of the tablet's is lost."""
    faults_in_merges(f, 0)


@by_hand("it takes minutes")
@case("stuck", "STORE-3")
def a_fault_at_each_file_call_of_a_merge(f):
    """The same with EIO, after which the node must recover by itself."""
    faults_in_merges(f, errno.EIO)


@by_hand("it takes minutes")
@case("stuck", "STORE-3")
def a_full_disk_at_each_file_call_of_a_merge(f):
    """The same with ENOSPC."""
    faults_in_merges(f, errno.ENOSPC)


COLUMNS = ["region", "a0", "a1", "a2", "a3", "a4", "s", "u"]
FRESH = [1] + [None] * 7


class Model:
    """What table t must hold in a snapshot. Each writer owns a column or some ids, so the commits that the snapshot shows decide it."""

    def __init__(self, f, rows, effects):
        self.f, self.effects, self.shown, self.rows = f, effects, set(), {i: list(FRESH) for i in range(1, rows + 1)}

    def advance(self, conn):
        shown = set(conn.execute("SELECT writer, txn FROM log").fetchall())
        self.f.expect(self.shown <= shown, f"durable: commits have gone: {sorted(self.shown - shown)[:5]}")
        for commit in sorted(shown - self.shown):  # The writers that insert come first.
            (kind, *cell), ids = self.effects[commit]
            for i in ids:
                if kind == "insert":
                    self.rows[i] = list(FRESH)
                elif kind == "delete":
                    self.rows.pop(i, None)
                elif i in self.rows:
                    self.rows[i][cell[0]] = cell[1]
        self.shown = shown

    def compare(self, conn, where, test):
        found = sorted(conn.execute(f"SELECT id, {', '.join(COLUMNS)} FROM t WHERE {where}").fetchall(), key=lambda row: row[0])
        wanted = [(i, *row) for i, row in sorted(self.rows.items()) if test(i, row)]
        self.f.expect(found == wanted, f"model: WHERE {where} differs in {list(set(found) ^ set(wanted))[:4]}")


@case("held")
def packed_rows_match_a_model(f, rows=100000, seconds=60):
    """Commits of all sizes, merges, repacking, DDL, collection and kill -9, with a small cache. Every snapshot matches a model."""
    f.opts.tablet_cache_mb, flags = "16", ["--collect-every-ms", "200"]
    depot = f.add("depot", flags=flags + ["--cache-mb", "16"])
    depot.run(["CREATE TABLE t (id int PRIMARY KEY, region int NOT NULL, a0 int, a1 int, a2 int, a3 int, a4 int, s text, u text)",
               "SELECT siding.set_scope_column('t', 'region')", "CREATE TABLE log (writer int, txn int)",
               "CREATE INDEX ON t (a1, a3)", "CREATE INDEX ON t (a4) WHERE a2 IS NOT NULL", "CREATE INDEX ON t (length(s), a2)",
               f"INSERT INTO t (id, region) SELECT i, 1 FROM generate_series(1, {rows}) i"])
    tablet = f.add("tablet", [depot], (1, 2), flags=flags)
    f.settle()
    end, effects, acknowledged = now() + seconds, {}, set()

    def some(r, sizes):
        count, step = r.choice(sizes), r.choice([1, 1, 1, 2, 5, 17])
        first = r.randrange(1, max(2, rows - count * step))
        return f"id BETWEEN {first} AND {first + count * step} AND mod(id, {step}) = 0"

    def updates(column, sizes):
        def make(r, txn):
            texts = [None, "", f"v{txn}", "x" * r.choice([130, 380, 440, 600])]
            value = r.choice([1, 2] if column == "region" else [None, txn, -txn * 1000] if column[0] == "a" else texts)
            return f"UPDATE t SET {column} = %s WHERE {some(r, sizes)}", [value], ("set", COLUMNS.index(column), value)
        return make

    def deletes(sizes):
        return lambda r, txn: (f"DELETE FROM t WHERE {some(r, sizes)}", None, ("delete",))

    def inserts(base, sizes):
        return lambda r, txn: (f"INSERT INTO t (id, region) SELECT {base + txn * 1000} + i, 1 FROM generate_series(1, {r.choice(sizes)}) i",
                               None, ("insert",))

    def writing(writer, make):
        numbers = iter(range(1, 10**6))

        def work(r, conn):
            commit = writer, next(numbers)
            sql, values, effect = make(r, commit[1])
            with conn.transaction():
                effects[commit] = effect, [i for i, in conn.execute(sql + " RETURNING id", values)]
                conn.execute("INSERT INTO log VALUES (%s, %s)", commit)
            acknowledged.add(commit)
        return work

    def reading(model):
        def work(r, conn):
            conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            model.advance(conn)
            for _ in range(r.choice([1, 3, 8])):
                first = r.randrange(rows)
                a1, a4 = (model.rows.get(first, FRESH)[column] or 1 for column in (2, 5))
                model.compare(conn, *r.choice([("true", lambda i, row: True), (f"a1 = {a1}", lambda i, row: row[2] == a1),
                                               (f"a4 = {a4} AND a2 IS NOT NULL", lambda i, row: row[5] == a4 and row[3] is not None),
                                               ("length(s) = 440", lambda i, row: len(row[6] or "") == 440),
                                               (f"id BETWEEN {first} AND {first + 3000}", lambda i, row: first <= i <= first + 3000)]))
                time.sleep(r.choice([0, 0, 0.7]))
            conn.execute("COMMIT")
        return work

    def altering(r, conn):
        conn.execute(r.choice(["ALTER TABLE t ADD IF NOT EXISTS x int DEFAULT 7", "ALTER TABLE t DROP IF EXISTS x",
                               "CREATE INDEX IF NOT EXISTS by_u ON t (u)", "DROP INDEX IF EXISTS by_u"]))

    def loop(seed, node, pause, work):
        r = random.Random(f.opts.seed * 100 + seed)
        while now() < end:
            try:
                with connect(node.port) as conn:
                    while now() < end:
                        work(r, conn)
                        time.sleep(r.uniform(0, 2 * pause))
            except psycopg.Error as e:
                f.expect(e.sqlstate in (None, "40001", "40P01", "57P01", "57P03"), f"errors: {e}")
                time.sleep(0.2)

    small, medium, large = [1, 5, 20, 60, 300], [600, 2000, 9000], [3000, 25000, 70000]
    writers = [(tablet, .05, inserts(10**8, [1, 9, 30, 30, 600])), (depot, .2, inserts(2 * 10**8, [1, 9, 50, 700])),
               (tablet, .03, updates("a0", small)), (tablet, .5, updates("a1", medium)), (tablet, 5, updates("a2", large)),
               (depot, .03, updates("a3", small)), (depot, 2.5, updates("a4", large)), (depot, .7, updates("s", small + medium)),
               (tablet, .1, updates("u", small)), (depot, 1, updates("region", [1, 5, 200])),
               (tablet, .4, deletes([1, 5, 40, 700])), (depot, .8, deletes([1, 40, 900]))]
    models = {node: Model(f, rows, effects) for node in (depot, tablet)}
    jobs = [(node, pause, writing(number, make)) for number, (node, pause, make) in enumerate(writers)]
    jobs += [(node, 0.3, reading(model)) for node, model in models.items()] + [(depot, 2, altering)]
    threads = [threading.Thread(target=loop, args=(seed, *job)) for seed, job in enumerate(jobs)]
    [thread.start() for thread in threads]
    r = random.Random(f.opts.seed)
    while now() < end:
        time.sleep(r.uniform(1, 6))
        if r.random() < 0.4:
            (node := r.choice([depot, tablet])).kill()
            node.start()
        else:
            tablet.cut()
            time.sleep(r.uniform(1, 7))
            tablet.heal()
    [thread.join() for thread in threads]
    f.sync()
    for node, model in models.items():
        with connect(node.port) as conn:
            model.advance(conn)
            model.compare(conn, "true", lambda i, row: True)
        f.expect(acknowledged <= model.shown, f"durable: {node.name} lacks {sorted(acknowledged - model.shown)[:5]}")
    f.note(len(acknowledged), "commits")


@expected_failure
@by_hand("it depends on when compactions run")
@case("stuck", "STORE-2")
def compaction_by_levels_sticks_on_a_full_disk(f):
    """A disk has 1.4 times the folder, and fills. A table that does not grow must take updates again, with no operator."""
    depot = f.add("depot", flags=["--cache-mb", "64"])
    depot.run(READINGS + ["CREATE INDEX ON readings (note)"] + [insert(i, i + 49999) for i in range(1, 300000, 50000)])
    time.sleep(5)
    depot.stop()
    with small_disk(f, depot, int(folder_mb(depot) * 1.4)) as disk:
        depot.start()
        r, states = random.Random(f.opts.seed), []
        for _ in range(200):
            first = r.randrange(290000)
            states.append(depot.state(f"UPDATE readings SET note = md5(random()::text) WHERE id BETWEEN {first} AND {first + 2999}"))
            time.sleep(0.5 if states[-1] else 0.05)
            if states[-30:] == ["53100"] * 30:
                break
        f.expect(states[-30:] != ["53100"] * 30, f"recovers: {shutil.disk_usage(disk).free >> 20} MB are free, and updates keep getting 53100")
