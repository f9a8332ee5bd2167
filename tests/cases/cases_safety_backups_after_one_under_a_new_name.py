"""A salvaged depot's nightly backup, after the operator has taken one under another name."""
import subprocess

from rig import case, listed, until
from steps_backups import COUNT, discard
from steps_crews import says_safe
from steps_store import READINGS, insert, salvage, tables
from steps_sync import back_up, restore


def nightly_after_a_lost_table(f, takes_another):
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
