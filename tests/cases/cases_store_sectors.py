"""Damage outside the rows."""
import hashlib
import subprocess
import time

from rig import case, until
from steps_disk import spoil_sector
from steps_store import READINGS, comes_back, count_files, flip, insert, log, records, salvage, segments, tables


def only_depot_with_a_bad_bit(f, is_in_history):
    depot, tablet = f.pair(*READINGS, insert(1, 20000))
    depot.rows("UPDATE readings SET note = md5('new' || id)")
    f.sync()
    time.sleep(3)
    depot.stop()
    # The newest segment has the UPDATE's rows, and the newest table, in its part of the history, the values that they replaced.
    values = [hashlib.md5(f"{'' if is_in_history else 'new'}{i}".encode()).hexdigest()[8:24].encode() for i in range(10000, 10020)]
    file = max(path for path in (tables if is_in_history else segments)(depot) if any(value in path.read_bytes() for value in values))
    flip(file, min(at for value in values if (at := file.read_bytes().find(value)) >= 0))
    depot.start()
    f.require(until(lambda: "run `siding salvage`" in log(depot), 20), "set-up: the damage was not found")
    time.sleep(20)  # A node that would salvage by itself has done so by now.
    depot.stop()
    said = salvage(f, depot).stdout.splitlines()[:1]
    before = len(log(depot))
    depot.start()
    for i in range(40):
        depot.rows(f"UPDATE readings SET mm = {i + 1} WHERE id <= 3000")
    f.expect("is damaged" not in log(depot)[before:], f"salvage: it said {said}, and the node says again that a file is damaged")
    backup = subprocess.run([f.opts.bin, "backup", "--data", depot.dir, f.dir / "backup"], capture_output=True, text=True)
    f.expect(not backup.returncode, f"backup: {backup.stderr[:100]}")
    f.expect(until(lambda: count_files(depot) < 40, 15), f"compaction: 40 commits have left {count_files(depot)} files")


@case("stuck", "DISK-1")
def damaged_history_is_never_salvaged(f):
    """The only depot has one bad bit in its history. By itself or after `siding salvage`, it must compact and give backups again."""
    only_depot_with_a_bad_bit(f, True)


@case("held")
def damaged_row_is_salvaged(f):
    """The same with the bad bit in a row."""
    only_depot_with_a_bad_bit(f, False)


def tablet_with_a_bad_sector(f, pattern, is_unreadable=True):
    depot, tablet = f.pair(*READINGS, insert(1, 3000))
    tablet.cut()
    tablet.run([insert(i, i + 9) for i in range(10000, 11000, 10)])
    tablet.stop()
    file = max(tablet.dir.glob(pattern))
    at = records(file)[-50][0] if file.suffix == ".log" else 0
    if is_unreadable:
        spoil_sector(f, tablet, file, at)
    else:
        flip(file, at)
    tablet.heal()
    tablet.start(wait=False)
    until(lambda: tablet.proc.poll() is not None or comes_back(tablet, 0), 60)
    if tablet.proc.poll() is not None:
        done = subprocess.run([f.opts.bin, "salvage", "--data", tablet.dir], capture_output=True, text=True, env=tablet.env)
        f.require(False, f"stays-up: the node exits with {log(tablet).splitlines()[-1]!r}, and siding salvage with {done.returncode}: {done.stderr!r}")
    f.sync()
    found = depot.one("SELECT count(*) FROM readings WHERE id >= 10000")
    f.expect(found >= 950, f"durable: the depot has {found} of the tablet's 1,000 rows, and one sector holds under 50")


@case("crash", "DISK-2")
def unreadable_sector_of_the_log_ends_every_start(f):
    """The disk cannot read one sector of a tablet's log. The tablet must take a new copy, and deliver the commits that it can read."""
    tablet_with_a_bad_sector(f, "rows/*.log")


@case("crash", "DISK-2")
def unreadable_sector_of_the_key_ends_every_start(f):
    """The same for node.key, of which the database has a copy."""
    tablet_with_a_bad_sector(f, "node.key")


@case("crash", "DISK-2")
def unreadable_sector_of_the_format_ends_every_start(f):
    """The same for FORMAT, which is written again if it is spoilt in any other way."""
    tablet_with_a_bad_sector(f, "FORMAT")


@case("held")
def unreadable_sector_of_the_list_of_files_is_mended(f):
    """The same for the list of files."""
    tablet_with_a_bad_sector(f, "rows/MANIFEST-*")


@case("held")
def readable_sector_of_the_log_with_a_bad_bit_is_mended(f):
    """The same sector of the log can be read, and has a bad bit."""
    tablet_with_a_bad_sector(f, "rows/*.log", is_unreadable=False)


def salvage_with_a_spoilt_delete(f, node, then=()):
    """Kills `node` after a delete and the statements `then`, spoils the delete's record in its log, and salvages it."""
    node.run(["DELETE FROM readings WHERE id = 1; INSERT INTO readings VALUES (11, 1, 0, 'beside the delete')", *then])
    node.kill()
    wal = max(node.dir.glob("rows/*.log"))
    at = wal.read_bytes().index(b"beside the delete")
    is_last = at > records(wal)[-1][0]
    flip(wal, at)
    salvage(f, node)
    node.start()
    return is_last


@case("wrong", "LIMIT-15")
def salvage_ignores_the_sound_copy_of_a_last_delete(f):
    """The log's last write is spoilt, and the watermark has it whole."""
    for number in range(5):  # The node may write something of its own just before the kill.
        depot = f.add(f"depot-{number}")
        depot.run([*READINGS, insert(1, 10)])
        time.sleep(2)
        if salvage_with_a_spoilt_delete(f, depot):
            found = depot.rows("SELECT min(id), max(id) FROM readings")
            return f.expect(found == [(2, 11)], f"stays-deleted: the lowest and the highest id are {found}")
    f.require(False, "set-up: the delete was never the last write")


@case("held", "LIMIT-15")
def row_whose_only_delete_is_lost_reaches_a_new_tablet(f):
    """No copy of the delete is left anywhere, which is the limit in docs/guarantees.md. The loss is listed, and can be made good."""
    depot = f.add("depot")
    depot.run([*READINGS, insert(1, 10)])
    salvage_with_a_spoilt_delete(f, depot, [insert(i, i) for i in range(12, 20)])
    tablet = f.add("tablet", [depot], (1,))
    f.sync()
    for node in depot, tablet:
        ids = [row for row, in node.rows("SELECT id FROM readings ORDER BY id")]
        f.expect(ids == [*range(1, 11), *range(12, 20)], f"whole: {node.name} has {ids}, and not all but the lost transaction")
        f.expect(node.rows("SELECT FROM siding.conflicts WHERE kind = 'incomplete'"), f"listed: {node.name} lists no loss")
    tablet.rows("DELETE FROM readings WHERE id = 1")
    f.sync()
    f.expect(not depot.rows("SELECT FROM readings WHERE id = 1"), "stays-deleted: the second delete has not reached the depot")
