"""A node restarts inside its process, and can do so only once everything has let go of its store."""
import random
import signal
import socket
import subprocess
import threading
from contextlib import ExitStack, suppress

import psycopg
from fleet import free_port
from rig import answer, case, connect, until
from steps_store import READINGS, flip, insert, log, preloaded, records, salvage, spoil_rows

FAILING_SYNCS = """
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int unless_faulty(long call, int fd) {
    if (access(getenv("SYNC_FAULT"), F_OK)) return syscall(call, fd);
    errno = EIO;
    return -1;
}
int fsync(int fd) { return unless_faulty(SYS_fsync, fd); }
int fdatasync(int fd) { return unless_faulty(SYS_fdatasync, fd); }
"""
# Each is sent by a client that never reads the answer.
ENDLESS_WORK = [
    "SELECT pg_sleep(3000)",
    "DO $$ BEGIN LOOP BEGIN PERFORM pg_sleep(1); EXCEPTION WHEN query_canceled OR admin_shutdown OR OTHERS THEN NULL; END; END LOOP; END $$",
    "SELECT repeat('x', 1000) FROM generate_series(1, 10000000)",
    "COPY (SELECT * FROM readings a, readings b) TO STDOUT",
    "COPY readings FROM STDIN",
    "BEGIN; UPDATE readings SET mm = -1 WHERE id = 1",
    "BEGIN; UPDATE readings SET mm = -1 WHERE id = 1",
    "SELECT pg_advisory_lock(1)",
    "SELECT pg_advisory_lock(1)",
    "LISTEN siding_merges",
    "DECLARE held CURSOR WITH HOLD FOR TABLE readings",
    "DO $$ BEGIN LOOP PERFORM siding.wait_for_sync('1 hour'), pg_sleep(0.1); END LOOP; END $$",
    "SELECT count(*) FROM readings a, readings b, readings c, readings d WHERE a.id + b.id + c.id + d.id < 0",
]


def with_failing_disk(f, node):
    node.stop()
    node.http_port = free_port()
    node.flags = [*node.flags, "--http-listen", f"127.0.0.1:{node.http_port}"]
    node.env = {"LD_PRELOAD": preloaded(f, FAILING_SYNCS), "SYNC_FAULT": str(f.dir / "fault")}
    node.start()


def hold_on_to(f, node, stack):
    for statement in ENDLESS_WORK:
        client = connect(node.port)
        stack.callback(client.close)
        client.pgconn.send_query(statement.encode())
    for port, beginning in (node.port, b"\0\0"), (node.http_port, b"GET /"), (node.http_port, b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n"):
        stack.enter_context(socket.create_connection(("127.0.0.1", port))).send(beginning)
    backup = subprocess.Popen([f.opts.bin, "backup", "--data", node.dir, f.dir / "backup"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    stack.callback(backup.wait)
    stack.callback(backup.kill)
    until(lambda: any(f.dir.glob("*backup*")), 5, 0.001)
    backup.send_signal(signal.SIGSTOP)


def write_until_cut_off(node, first, acknowledged):
    with suppress(psycopg.Error), connect(node.port) as client:
        for number in range(first, first + 100_000):
            client.execute(insert(number, number))
            acknowledged.append(number)


def restarts_under_load(f, node, peer):
    """Every fsync fails for a moment, while clients write or are stuck and a large batch comes."""
    with_failing_disk(f, node)
    acknowledged = []
    for turn in 1, 2, 3:
        f.sync()
        first, before = turn * 1_000_000, len(acknowledged)
        with ExitStack() as stack:
            hold_on_to(f, node, stack)
            writers = [threading.Thread(target=write_until_cut_off, args=(node, first + i * 100_000, acknowledged)) for i in (1, 2)]
            for writer in writers:
                writer.start()
            f.require(until(lambda before=before: len(acknowledged) > before, 60), "set-up: no commit was acknowledged")
            peer.rows(insert(first, first + 59_999))
            (f.dir / "fault").touch()
            for writer in writers:
                writer.join()
            f.expect(node.state(insert(-turn, -turn)), "D39: a commit was acknowledged although no fsync works")
            (f.dir / "fault").unlink()
            works = until(lambda turn=turn: not node.state(f"UPDATE readings SET mm = {turn} WHERE id = 2"), 120, 0.5)
            f.require(works, f"D39: the node takes no writes: {log(node)[-400:]}")
    f.sync()
    f.expect("restarting" in log(node), "set-up: the node never restarted")
    for it in node, peer:
        lost = set(acknowledged) - {number for number, in it.rows("SELECT id FROM readings")}
        f.expect(not lost, f"B8: {it.name} lacks {sorted(lost)[:5]}")
        f.expect(answer(it, "SELECT mm FROM readings WHERE id = 1") == [("0",)], f"D1: {it.name} shows a transaction that was cut off")
    f.agree([node, peer], ["SELECT count(*), sum(id) FROM readings"])


@case("held")
def busy_depot_restarts(f):
    restarts_under_load(f, *f.pair(*READINGS, insert(1, 2000)))


@case("held")
def busy_tablet_restarts(f):
    restarts_under_load(f, *reversed(f.pair(*READINGS, insert(1, 2000))))


@case("held")
def busy_strict_tablet_restarts(f):
    depot, tablet = f.pair(*READINGS, insert(1, 2000))
    tablet.flags = ["--strict"]
    restarts_under_load(f, tablet, depot)


@case("held")
def busy_tablet_restarts_for_damage(f):
    depot, tablet = f.pair(*READINGS, insert(1, 60_000))
    tablet.cut()
    tablet.rows(insert(100_001, 100_010))
    tablet.stop()
    spoil_rows(tablet, 50)
    with_failing_disk(f, tablet.start())
    f.require(until(lambda: "is damaged" in log(tablet), 60), "set-up: the damage was not found")
    with ExitStack() as stack:
        hold_on_to(f, tablet, stack)
        tablet.heal()
        is_mended = until(lambda: answer(tablet, "SELECT * FROM siding.check()") == [], 120, 0.5)
        f.require(is_mended, f"D40: the node is not mended: {log(tablet)[-400:]}")
    f.sync()
    f.expect(depot.one("SELECT count(*) FROM readings") == tablet.one("SELECT count(*) FROM readings") == 60_010, "D40: rows are lost")


@case("held")
def damage_to_either_file_of_the_last_commit_loses_nothing_silently(f):
    """An offline tablet is killed after commits of mixed sizes, whose copies lie differently in the watermark."""
    _, tablet = f.pair(*READINGS)
    tablet.cut()
    rng, rows = random.Random(f.opts.seed), 0
    for turn in range(12):
        sizes = [rng.choice([1, 3, 20, 100]) for _ in range(rng.randrange(1, 4))]
        for size in *sizes, sizes[-1]:
            tablet.rows(insert(rows + 1, rows := rows + size))
        tablet.kill()
        if turn % 2:
            watermark = tablet.dir / "rows" / "WATERMARK"
            flip(watermark, rng.randrange(min(watermark.stat().st_size, 4096)))
        else:
            wal = max(path for path in (tablet.dir / "rows").glob("*.log") if records(path))
            flip(wal, rng.randrange(*records(wal)[-1]))
            logged = len(log(tablet))
            tablet.start(wait=False)
            until(lambda logged=logged: " started " in log(tablet)[logged:], 60)
            f.require("is damaged" in log(tablet)[logged:], f"D40: the damage of turn {turn} was not found")
            tablet.stop()
            salvage(f, tablet)
        found = tablet.start().one("SELECT count(*) FROM readings")
        is_listed = tablet.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts WHERE kind = 'incomplete'")
        f.require(found == rows or (not turn % 2 and is_listed and found == rows - sizes[-1]), f"B8: {found} of {rows} rows in turn {turn}")
        rows = found
