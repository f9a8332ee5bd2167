"""Merges land in other ways on a disk whose fsyncs are slow. Commits beside them must be as durable as ever."""
import random
import threading
import time

import psycopg
from power import Disk, build_library
from rig import answer, by_hand, case, connect, expected_failure, now, until
from steps_store import READINGS, comes_back, insert, preloaded, tables

SCHEMA = ["CREATE TABLE notes (id int PRIMARY KEY)", *READINGS, "CREATE INDEX ON readings (note)"]


class Noter(threading.Thread):
    """Inserts ascending notes, with gaps in which a flush fits, until one fails."""

    def __init__(self, node, first):
        super().__init__(daemon=True)
        self.node, self.first, self.times, self.is_done = node, first, [], False
        self.start()
        until(lambda: len(self.times) >= 10, 60)  # The node has then noticed that its disk is slow.

    def run(self):
        try:
            with connect(self.node.port) as conn:
                while not self.is_done:
                    began = now()
                    conn.execute("INSERT INTO notes VALUES (%s)", [self.first + len(self.times)])
                    self.times.append(now() - began)
                    time.sleep(0.07)
        except psycopg.Error:
            pass

    def confirmed(self):
        self.is_done = True
        self.join()
        return set(range(self.first, self.first + len(self.times)))


def expect_all_or_none(f, tablet, confirmed, counts):
    lost = confirmed - {row[0] for row in tablet.rows("SELECT id FROM notes")}
    f.expect(not lost, f"durable: the confirmed notes {sorted(lost)} are gone")
    by_scan, by_index = tablet.rows("SELECT count(mm), (SELECT count(*) FROM readings WHERE note > '') FROM readings")[0]
    f.expect(by_scan == by_index and by_scan in counts, f"whole: {by_scan} rows and {by_index} index entries, where {counts} would be right")


def merge_on_slow_flash(f, rows, fsync_ms):
    """Gives the table files that the merge has added, and how long each commit beside it took."""
    depot, tablet = f.pair(*SCHEMA)
    disk = Disk(build_library(f.dir), tablet.dir)
    tablet.stop()
    disk.delay_fsyncs(fsync_ms)
    tablet.env = disk.env
    tablet.start().cut()
    depot.run([insert(1, rows)])
    noter, before = Noter(tablet, 0), set(tables(tablet))
    tablet.heal()
    f.require(until(lambda: tablet.one("SELECT max(id) FROM readings") == rows, 60), "set-up: the rows have not come")
    added = set(tables(tablet)) - before
    expect_all_or_none(f, tablet, noter.confirmed(), [rows])
    return added, noter.times


@case("promise", "REST-14")
def modest_merge_on_slow_flash_lands_with_one_write_to_the_log(f):
    """That takes two fsyncs under the commit lock, and files would take seven or more."""
    added, _ = merge_on_slow_flash(f, 8_000, 15)
    f.expect(not added, f"few-fsyncs: the merge has added the tables {sorted(added)}")


@expected_failure
@by_hand("it times commits, so it needs a quiet machine")
@case("promise", "REST-14")
def commit_beside_a_large_merge_waits_for_no_more_than_five_fsyncs(f):
    """That is the lab's target of 160 ms, on a disk that is five times slower still."""
    _, times = merge_on_slow_flash(f, 40_000, 150)
    f.expect(max(times) < 0.8, f"no-stall: a commit took {max(times):.2f} s")


@case("held", "REST-14")
def power_cuts_while_merges_land_on_slow_flash_lose_no_commit(f):
    """The merges take turns to be small enough for the log, and large enough for files. The power goes at a later fsync each time."""
    depot, tablet = f.pair(*SCHEMA)
    disk, r, confirmed, rows = Disk(build_library(f.dir), tablet.dir), random.Random(f.opts.seed), set(), 0
    tablet.stop()
    disk.settle()
    disk.delay_fsyncs(15)
    tablet.env = disk.env
    tablet.start()
    for turn, fatal_fsync in enumerate([0, 3, 0, 6, 0, 9, 0, 12]):
        tablet.cut()
        more = 40_000 if fatal_fsync else 8_000
        depot.run([insert(rows + 1, rows + more)])
        noter = Noter(tablet, turn * 10_000)
        disk.die_at_fsync(fatal_fsync)
        tablet.heal()
        until(lambda noter=noter, last=rows + more: not noter.is_alive() or answer(tablet, "SELECT max(id) FROM readings") == [(str(last),)], 60, 0.01)
        tablet.proc.kill()  # It may have died at its fsync.
        tablet.proc.wait()
        confirmed |= noter.confirmed()
        disk.die_at_fsync(0)
        disk.cut_power(r)
        tablet.cut()
        tablet.start()
        expect_all_or_none(f, tablet, confirmed, [rows, rows + more] if fatal_fsync else [rows + more])
        rows += more
        tablet.heal()
        f.settle()
    f.sound()


# Every fsync is slow. Once the file $ARMED exists, the first of an empty log fails, and the file goes.
FAILING_NEW_LOG = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int sync_or_fail(long call, int fd) {
    char name[64], path[4096] = "";
    struct stat file;
    snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
    usleep(15000);
    int is_empty_log = readlink(name, path, sizeof path - 1) > 0 && strstr(path, ".log") && !fstat(fd, &file) && !file.st_size;
    return is_empty_log && !unlink(getenv("ARMED")) ? (errno = EIO, -1) : syscall(call, fd);
}
int fsync(int fd) { return sync_or_fail(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_or_fail(SYS_fdatasync, fd); }
"""


@case("held", "REST-14")
def failed_fsync_of_a_new_log_beside_an_ingestion_loses_no_commit(f):
    """The log is synced while a merge's files are taken in, so that the next commit need not sync the directory."""
    depot, tablet = f.pair(*SCHEMA)
    armed = f.dir / "armed"
    tablet.stop()
    tablet.env = {"LD_PRELOAD": preloaded(f, FAILING_NEW_LOG), "ARMED": str(armed)}
    tablet.start().cut()
    depot.run([insert(1, 40_000)])
    noter = Noter(tablet, 0)
    armed.touch()
    tablet.heal()
    f.require(until(lambda: not armed.exists(), 60), "set-up: no new log has been synced before its first write")
    time.sleep(1)
    confirmed = noter.confirmed()
    f.require(until(lambda: comes_back(tablet, 1) and not tablet.state("INSERT INTO notes VALUES (-1)"), 60), "recovers: it takes no write")
    f.settle()
    expect_all_or_none(f, tablet, confirmed, [40_000])
    f.sound()
