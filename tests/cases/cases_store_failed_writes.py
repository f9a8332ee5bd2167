"""Writes and fsyncs that fail."""
import time

from rig import answer, case, until
from steps_disk import FAILING_SYNCS, under_quota
from steps_store import READINGS, insert, log, preloaded, records


def commit_that_lacks(f, missing):
    """The quota runs out when all but the last `missing` bytes of a commit's record are in the log."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE payments (batch int, note text)"])
    quota = under_quota(f, depot)

    def pay(batch, more):
        return depot.state(f"INSERT INTO payments SELECT {batch}, repeat('x', 20000 + (i = 1)::int * {more}) FROM generate_series(1, 3) i")

    def payload(first, last):
        return last - first - 7 * (last // 32768 - first // 32768 + 1)
    time.sleep(3)
    wal, sizes = max((depot.dir / "rows").glob("*.log")), []
    for _ in range(5):
        before = records(wal)[-1][1]
        pay(1, 0)
        start = records(wal)[-1][1]
        sizes.append(payload(before, start))
    size = sorted(sizes)[2]  # Now and then a row is also among those that plans are made from.
    blocks = (start + size + 100) // 4096 + 1 | 1
    quota.write_bytes(bytes(blocks - (wal.stat().st_size + 4095) // 4096))
    state = pay(2, payload(start, blocks * 4096 + missing) - size)
    f.require(state == "53100", f"answer: {state}")
    f.note(records(wal)[-1][1] - blocks * 4096, "bytes of the record did not fit")
    quota.unlink()
    time.sleep(2)
    depot.stop()  # Writes fail for 12 s more, so an operator may well restart the node.
    depot.start()
    f.require(until(lambda: not pay(3, 0), 40, 0.5), "recovers: no write 40 s after there is room again")
    found = answer(depot, "SELECT count(*) FROM payments WHERE batch = 2")
    f.expect(found == [("0",)], f"refusal: the commit was refused with 53100, and the table has {found} of its 3 rows")


@case("wrong", "DISK-3")
def commit_that_was_refused_for_a_quota_appears(f):
    """A commit gets 53100 ten bytes before the end of its record. It must never show."""
    commit_that_lacks(f, 10)


@case("held")
def commit_that_was_refused_earlier_in_its_record_stays_away(f):
    """The same, a hundred bytes before the end."""
    commit_that_lacks(f, 100)


def spell_of_failed_fsyncs(f, one_in):
    depot, tablet = f.pair(*READINGS)
    tablet.stop()
    tablet.env = {"LD_PRELOAD": preloaded(f, FAILING_SYNCS), "SYNC_FAULT": str(f.dir / "fault"), "ONE_IN": str(one_in)}
    tablet.start()
    (f.dir / "fault").touch()
    for i in range(60):
        tablet.state(insert(i, i))
        time.sleep(0.2)
    (f.dir / "fault").unlink()
    f.require(tablet.proc.poll() is None, f"stays-up: the node has exited with {tablet.proc.returncode}: {log(tablet).splitlines()[-1][:80]}")
    f.expect(until(lambda: not tablet.state(insert(100, 100)), 30, 0.5), "recovers: no write 30 s after the disk is sound again")


@case("crash", "DISK-6")
def node_exits_if_fsync_fails_now_and_then(f):
    """Every second fsync fails for twelve seconds. The node must serve reads meanwhile, and take writes afterwards."""
    spell_of_failed_fsyncs(f, 2)


@case("held")
def node_stays_up_if_every_fsync_fails(f):
    """The same on a disk that is worse."""
    spell_of_failed_fsyncs(f, 1)
