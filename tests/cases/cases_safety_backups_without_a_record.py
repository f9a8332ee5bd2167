"""A salvaged depot's nightly backup, when the record of the one before is gone."""
import os
import subprocess

from rig import answer, case, until
from steps_backups import COUNT, ROWS, discard
from steps_crews import says_safe
from steps_store import READINGS, insert, overwrite, salvage, segments, spoil_rows, tables
from steps_sync import back_up, restore

WIPED = f"{COUNT} WHERE id <= {ROWS}"


def wiped_on_the_word_of_a_backup(f):
    depot, tablet = f.pair(*READINGS)
    tablet.rows(insert(1, ROWS))
    f.settle()
    back_up(f, depot)
    f.require(until(lambda: says_safe(tablet), 40), "set-up: the tablet is not safe")
    discard(f, depot, tablet)
    return depot


def is_damaged_and_backed_up(f, depot):
    depot.stop()
    depot.start().stop()
    for path in segments(depot):
        overwrite(path, path.stat().st_size // 10, bytes(path.stat().st_size // 10))
    salvage(f, depot)
    f.require(depot.start().one(WIPED) < ROWS, "set-up: no row is lost")
    nightly = subprocess.run(f.command("backup", "--data", depot.dir, f"{depot.dir}.backup"), capture_output=True)
    left = restore(f, depot).one(WIPED)
    f.expect(left == ROWS, f"no-loss: the nightly backup ended with {nightly.returncode}, and the file has {left} of {ROWS} rows")


@case("loss", "PAWL-1")
def restored_depot_that_is_damaged_keeps_the_backup_that_it_came_from(f):
    is_damaged_and_backed_up(f, restore(f, wiped_on_the_word_of_a_backup(f)))


@case("held")
def restored_depot_that_is_damaged_keeps_the_backup_that_it_has_taken_since(f):
    depot = restore(f, wiped_on_the_word_of_a_backup(f))
    back_up(f, depot)
    is_damaged_and_backed_up(f, depot)


def after_another_tablets_loss(f, is_dismissed):
    """That tablet loses a few rows that it has yet to deliver. The depot's next backup still has all rows of the wiped one."""
    depot = wiped_on_the_word_of_a_backup(f)
    other = f.add("other", [depot], (1,))
    f.settle()
    other.cut()
    other.rows(insert(200_001, 500_000))
    other.stop()
    other.start().stop()
    spoil_rows(other, 70)
    salvage(f, other)
    other.start().heal()
    f.sync()
    f.require(answer(depot, "SELECT 1 FROM siding.conflicts WHERE kind = 'incomplete'"), "set-up: no loss is listed")
    other.kill()
    f.nodes.remove(other)
    depot.run(["SELECT siding.revoke('other')", *["SELECT siding.dismiss(row_id) FROM siding.conflicts WHERE kind = 'incomplete'"] * is_dismissed])
    back_up(f, depot)
    is_damaged_and_backed_up(f, depot)


@case("loss", "PAWL-1")
def damaged_depot_keeps_a_backup_from_the_time_of_a_tablets_listed_loss(f):
    after_another_tablets_loss(f, False)


@case("held")
def damaged_depot_keeps_a_backup_from_after_a_tablets_loss_was_dismissed(f):
    after_another_tablets_loss(f, True)


def newest_table_is_damaged(f, damage):
    """One fault. A day's rows are in the same table as the record of their backup."""
    depot, tablet = f.pair(*READINGS)
    depot.stop()
    depot.start()
    tablet.run(insert(first, first + 99) for first in range(1, 3000, 100))
    f.settle()
    back_up(f, depot)
    f.require(until(lambda: says_safe(tablet), 40), "set-up: the tablet is not safe")
    discard(f, depot, tablet)
    depot.stop()
    depot.start().stop()
    damage(depot)
    salvage(f, depot)
    f.require(depot.start().one(COUNT) < 3000, "set-up: no row is lost")
    nightly = subprocess.run(f.command("backup", "--data", depot.dir, f"{depot.dir}.backup"), capture_output=True)
    left = restore(f, depot).one(COUNT)
    f.expect(left == 3000, f"no-loss: the nightly backup ended with {nightly.returncode}, and the file has {left} of 3000 rows")


@case("loss", "PAWL-1")
def depot_that_has_lost_a_table_keeps_its_backup(f):
    newest_table_is_damaged(f, lambda depot: tables(depot)[-1].unlink())


@case("loss", "PAWL-1")
def depot_with_a_truncated_table_keeps_its_backup(f):
    newest_table_is_damaged(f, lambda depot: os.truncate(path := tables(depot)[-1], path.stat().st_size // 2))


@case("held")
def depot_with_a_flipped_bit_among_its_rows_keeps_its_backup(f):
    newest_table_is_damaged(f, lambda depot: spoil_rows(depot, 20))
