"""A salvaged depot's nightly backup, after the operator has taken one under another name."""
import subprocess

from rig import case, listed, until
from steps_backups import COUNT, discard
from steps_crews import says_safe
from steps_store import READINGS, insert, salvage, tables
from steps_sync import back_up, restore


def salvaged_without_its_record(f):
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
    tables(depot)[-1].unlink()
    salvage(f, depot)
    f.require(depot.start().one(COUNT) < 3000, "set-up: no row is lost")
    return depot


def nightly_after_a_lost_table(f, takes_another):
    depot = salvaged_without_its_record(f)

    def backup(name):
        return subprocess.run(f.command("backup", "--data", depot.dir, name), capture_output=True).returncode
    f.require(backup(f"{depot.dir}.backup"), "set-up: the first night's backup is not refused")
    if takes_another:
        backup(f.dir / "after-the-salvage.backup")
    nightly, entries = backup(f"{depot.dir}.backup"), listed(depot)
    left = restore(f, depot).one(COUNT)
    f.expect(left == 3000, f"no-loss: the nightly backup ended with {nightly} beside {entries}, and the file has {left} of 3000 rows")


@case("loss", "SPUR-1")
def depot_that_has_lost_a_table_keeps_its_backup_after_one_under_a_new_name(f):
    nightly_after_a_lost_table(f, True)


@case("held")
def depot_that_has_lost_a_table_keeps_its_backup_for_a_second_night(f):
    nightly_after_a_lost_table(f, False)


@case("loss", "PAWL-1")
def backup_that_may_lack_rows_does_not_pass_for_a_replacement(f):
    """A script writes under a new name or into a pipe, and replaces the earlier file if the command succeeds."""
    depot, other = salvaged_without_its_record(f), f.dir / "tonight.backup"

    def backup(name):
        return subprocess.run(f.command("backup", "--data", depot.dir, name), capture_output=True)
    for name in other, "-":
        done = backup(name)
        f.expect(done.returncode and b"keep those" in done.stderr, f"no-loss: a backup to {name} ended with {done.returncode}")
    restored = subprocess.run(f.command("restore", "--data", f.dir / "trial", other), capture_output=True)
    f.expect(not restored.returncode, f"written: {restored.stderr}")
    depot.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts WHERE kind = 'incomplete'")
    f.expect(not (done := backup(other)).returncode, f"dismissed: {done.stderr}")
