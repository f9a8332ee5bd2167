"""Segments on a disk that fails, fills up or returns old bytes."""
import shutil
import time

from rig import answer, case, connect, listed, until
from steps_store import READINGS, flip, insert, log, overwrite, preloaded, records, segments, small_disk
from steps_sync import back_up

# Once the file $ARMED exists, and the segment numbered $LAYER from then has got its name, the disk begins to fail at the next fsync of
# rows/WATERMARK, which is the last step of that change. With $SOONER it begins at the renaming. Then every fsync fails while $FAILING exists.
DYING_DISK = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int renamed, has_renamed;
static void begin(void) { has_renamed = 0, syscall(SYS_renameat, AT_FDCWD, getenv("ARMED"), AT_FDCWD, getenv("FAILING")); }
int rename(const char *from, const char *to) {
    if (strstr(to, ".seg") && !strstr(to, "-0-0.seg") && !access(getenv("ARMED"), F_OK)) has_renamed = ++renamed == atoi(getenv("LAYER"));
    if (has_renamed && getenv("SOONER")) begin();
    return syscall(SYS_renameat, AT_FDCWD, from, AT_FDCWD, to);
}
static int sync_or_fail(long call, int fd) {
    char name[64], path[4096] = "";
    snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
    if (has_renamed && readlink(name, path, sizeof path - 1) > 0 && strstr(path, "/WATERMARK")) usleep(100000), begin();
    return access(getenv("FAILING"), F_OK) ? syscall(call, fd) : (errno = EIO, -1);
}
int fsync(int fd) { return sync_or_fail(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_or_fail(SYS_fdatasync, fd); }
"""


def on_dying_disk(f, node, **env):
    """Restarts the node. Gives the files that arm the disk, and that keep it failing."""
    node.stop()
    node.env = {"LD_PRELOAD": preloaded(f, DYING_DISK), "ARMED": str(f.dir / "armed"), "FAILING": str(f.dir / "failing"), **env}
    node.start()
    return f.dir / "armed", f.dir / "failing"


def answers_for(node, sql, seconds):
    found, end = [], time.monotonic() + seconds
    while time.monotonic() < end:
        if (now := answer(node, sql)) not in found:
            found.append(now)
        time.sleep(0.3)
    return found


def fold_on_a_dying_disk(f, **env):
    depot, tablet = f.pair("CREATE TABLE notes (id int PRIMARY KEY, body text)", *READINGS, insert(1, 100_000))
    armed, failing = on_dying_disk(f, tablet, LAYER="2", **env)
    tablet.cut()
    time.sleep(10)  # It notices that it is away, and has nothing to fold.
    armed.touch()
    with connect(tablet.port) as conn:
        for first in range(1, 1200, 200):
            conn.execute(f"BEGIN; {insert(100_000 + first, 100_199 + first, mm=1)}; "
                         f"INSERT INTO notes SELECT i, md5(i::text) FROM generate_series({first}, {first + 199}) i; COMMIT")
    f.require(until(failing.exists, 20), "set-up: the idle tablet has not folded both tables")
    time.sleep(6)
    counts, right = "SELECT sum(mm), (SELECT count(body) FROM notes) FROM readings", [("1200", "1200")]
    f.expect((seen := answer(tablet, counts)) == right, f"durable: the tablet has confirmed 1,200 rows of each table, and shows {seen}")
    tablet.heal()
    f.require(until(lambda: tablet.one("SELECT siding.reached_depot()"), 40), "delivers: reached_depot() stays false")
    f.expect((seen := answer(depot, counts)) == right, f"whole: reached_depot() is true, and the depot shows {seen}")
    back_up(f, depot)
    is_safe = until(lambda: tablet.one("SELECT siding.is_safe()"), 15, 0.5)
    tablet.kill()  # Its disk is thrown away.
    f.expect((seen := answer(depot, counts)) == right or listed(depot), f"kept: is_safe() was {is_safe}. The depot lists nothing, and has {seen}")


@case("loss", "STRATA-1")
def confirmed_rows_vanish_when_the_disk_fails_at_the_end_of_a_fold(f):
    """An offline tablet confirms six transactions and folds their rows. From the last fsync of that on, its disk fails."""
    fold_on_a_dying_disk(f)


@case("held")
def confirmed_rows_stay_when_the_disk_fails_earlier_in_a_fold(f):
    """The same, but the disk fails one step sooner."""
    fold_on_a_dying_disk(f, SOONER="1")


def large_commit_on_a_dying_disk(f, **env):
    depot, tablet = f.pair(*READINGS, insert(1, 100_000), "CREATE INDEX ON readings (mm)")
    armed, _ = on_dying_disk(f, depot, LAYER="1", **env)
    tablet.cut()
    tablet.run([insert(200_001, 205_000)])
    armed.touch()
    f.require(depot.state("UPDATE readings SET mm = 5 WHERE id <= 20000") == "58030", "set-up: the commit has not failed")
    tablet.heal()
    seen = answers_for(depot, "SELECT count(*) FILTER (WHERE mm + 0 = 5), (SELECT count(*) FROM readings WHERE mm = 5) FROM readings", 15)
    f.expect(all(it in ([("0", "0")], [("20000", "20000")]) for it in seen), f"never-in-part: the rows and their index say {seen}")
    depot.kill()


@case("wrong", "STRATA-1")
def commit_in_doubt_shows_in_its_index_only_once_a_backlog_arrives(f):
    """A depot's disk fails from the last fsync of a large commit on. Then a tablet offers 5,000 rows."""
    large_commit_on_a_dying_disk(f)


@case("held")
def commit_that_failed_sooner_stays_away_when_a_backlog_arrives(f):
    """The same, but the disk fails one step sooner."""
    large_commit_on_a_dying_disk(f, SOONER="1")


def restart_on_a_full_disk(f, is_killed):
    depot = f.add("depot", flags=["--history-days", "0"])
    depot.run([*READINGS, "CREATE TABLE notes (id int, body text)"])
    depot.stop()
    with small_disk(f, depot, 100) as disk:
        depot.start()
        depot.run(["INSERT INTO notes SELECT i, (SELECT string_agg(md5((i * 100 + j)::text), '') FROM generate_series(1, 30) j) FROM generate_series(1, 10000) i"])
        reports = []
        while len(reports) < 30 and not depot.state("UPDATE notes SET id = id + 1"):
            reports.append(connect(depot.port))
            reports[-1].execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM notes")
            time.sleep(1)
        states = (depot.state(insert(first, first + 299)) for first in range(0, 300_000, 300))
        f.require(next(filter(None, states), None) == "53100", "set-up: the disk has not filled")
        depot.kill() if is_killed else depot.stop()
        depot.start()
        takes_writes = until(lambda: not depot.state(insert(-1, -1)), 30, 0.5)
        f.expect(takes_writes, f"recovers: 30 s after its start the node refuses writes with {depot.state(insert(-1, -1))}. "
                               f"It has about 12 MB of rows in {len(segments(depot))} segments of {shutil.disk_usage(disk).used >> 20} MB")


@case("stuck", "STRATA-2")
def replaced_segments_keep_the_disk_full_after_a_crash(f):
    """Long transactions keep replaced segments until the disk is full. The node is killed, and nothing needs those files any more."""
    restart_on_a_full_disk(f, is_killed=True)


@case("held")
def replaced_segments_leave_a_full_disk_at_a_clean_stop(f):
    """The same, but the node is stopped."""
    restart_on_a_full_disk(f, is_killed=False)


def changed_sectors(old, new):
    """Those of the frames whose contents differ. Each frame begins with its checksum, which differs between any two files, and its length."""
    sectors, at = set(), 0
    while at < len(new):
        end = at + int.from_bytes(new[at + 4:at + 8], "little")
        if changed := [it for it in range(at + 4, end) if old[it:it + 1] != new[it:it + 1]]:
            sectors |= {it - it % 4096 for it in ([at, end - 1] if not sectors else changed[:1])}
        at = end
    return sorted(sectors)


def sector_of_an_older_segment(f, spoil):
    depot = f.add("depot")
    depot.run([*READINGS, insert(1, 20_000)])
    for row in range(10_000, 14_000, 100):
        versions = []
        for mm in 101, 102, 103:
            depot.run([f"UPDATE readings SET mm = {mm} WHERE id = {row}", "VACUUM FULL"])
            versions.append(segments(depot)[-1].read_bytes())
        old, new = versions[-2:]
        # The row's own sector and the footer's, unless its group lies in two.
        sectors = changed_sectors(old, new)
        if len(old) == len(new) and len(sectors) == 2:
            break
    f.require(len(sectors) == 2, f"set-up: {len(sectors)} sectors differ")
    depot.stop()
    overwrite(segments(depot)[-1], sectors[0], spoil(old[sectors[0]:sectors[0] + 4096]))
    depot.start()
    seen = answers_for(depot, f"SELECT mm FROM readings WHERE id = {row}", 5)
    f.expect(all(it == [(str(mm),)] or isinstance(it, str) for it in seen), f"never-served: {mm} was committed, and the node answers {seen}")
    f.expect("damaged" in log(depot), "detected: the node has read all of its files, and says nothing")
    if "damaged" not in log(depot):
        tablet = f.add("tablet", [depot], [1])
        f.expect((seen := answer(tablet, f"SELECT mm FROM readings WHERE id = {row}")) == [(str(mm),)], f"never-sent: a new tablet has {seen}")
        tablet.kill()
    depot.kill()


@case("wrong", "STRATA-3")
def sector_that_kept_an_older_segments_bytes_is_served(f):
    """One sector of a segment holds what the segment that it replaced had there, as after a write that the disk has lost."""
    sector_of_an_older_segment(f, lambda sector: sector)


@case("held")
def sector_of_zeros_in_a_rewritten_segment_is_not_served(f):
    """The same sector holds zeros."""
    sector_of_an_older_segment(f, lambda sector: bytes(len(sector)))


# If the file $ONCE exists it is deleted, and the link that RocksDB is making for an ingestion fails.
FAILING_LINK = r"""
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int link(const char *from, const char *to) {
    return strstr(to, ".sst") && !unlink(getenv("ONCE")) ? (errno = EIO, -1) : linkat(AT_FDCWD, from, AT_FDCWD, to, 0);
}
"""


def fail_a_large_commit(f, node, sql):
    """One call fails, the commit gets 58030, and the node goes on without it."""
    node.stop()
    node.env = {"LD_PRELOAD": preloaded(f, FAILING_LINK), "ONCE": str(f.dir / "once")}
    node.start()
    time.sleep(2)
    (f.dir / "once").touch()
    f.require(node.state(sql) == "58030", "set-up: the commit has not failed")


def mend_after_a_failed_commit(f, restarts):
    depot, tablet = f.pair(*READINGS, insert(1, 30_000))
    fail_a_large_commit(f, tablet, "BEGIN; UPDATE readings SET mm = 7 WHERE id <= 10000; DELETE FROM readings WHERE id > 20000; COMMIT")
    if restarts:
        tablet.stop(), tablet.start()
    tablet.run([insert(-number, -number) for number in range(1, 11)])
    f.sync()
    counts = "SELECT count(*) FILTER (WHERE mm = 7), count(*) FILTER (WHERE id > 20000), count(*) FILTER (WHERE id < 0) FROM readings"
    f.require(answer(tablet, counts) == answer(depot, counts) == [("0", "10000", "10")], "set-up: the failed commit shows")
    tablet.kill()
    wal = max((tablet.dir / "rows").glob("*.log"))
    flip(wal, records(wal)[-5][0] + 20)
    tablet.start()
    f.require(until(lambda: list(tablet.dir.glob("salvaged-*")), 60), "set-up: the tablet has not mended itself")
    tablet.ready()
    f.sync()
    for node in tablet, depot:
        f.expect((seen := answer(node, counts)) in ([("0", "10000", "10")], [("10000", "0", "10")]),
                 f"never-in-part: {node.name} has these updated, undeleted and later rows: {seen}. It lists {listed(node)}")


@case("wrong", "STRATA-5")
def mending_commits_the_updates_of_a_failed_transaction_without_its_deletes(f):
    """A large commit fails and leaves its segment behind. Later a record of the log is spoilt, whose write the depot has."""
    mend_after_a_failed_commit(f, restarts=False)


@case("held")
def mending_after_a_restart_leaves_a_failed_transaction_out(f):
    """The same, but a restart has removed that segment."""
    mend_after_a_failed_commit(f, restarts=True)


def erase_after(f, fail):
    depot = f.add("depot", flags=["--history-days", "0"])
    depot.run([*READINGS, insert(1, 30_000), "UPDATE readings SET note = 'Quixotic zebras jump high' WHERE id = 77"])
    fail(f, depot, "UPDATE readings SET mm = 7")
    depot.run(["UPDATE readings SET note = NULL WHERE id = 77", "VACUUM FULL"])
    holders = [path.name for path in (depot.dir / "rows").iterdir() if b"zebras jump" in path.read_bytes()]
    f.expect(not holders, f"erased: the overwritten value is still in {holders}")


@case("hole", "STRATA-5")
def vacuum_full_leaves_values_in_the_segment_of_a_failed_commit(f):
    """A commit that updates another column fails. The value is overwritten afterwards."""
    erase_after(f, fail_a_large_commit)


@case("held")
def vacuum_full_erases_values_from_the_segment_of_a_confirmed_commit(f):
    """The same, but the commit succeeds."""
    erase_after(f, lambda f, node, sql: node.run([sql]))
