"""The manual's steps for a restore lose nothing if `siding restore` refuses the backup."""

import shutil
import subprocess

from rig import answer, case, until
from steps_photos import SCOPE, TABLE, take
from steps_sync import back_up, siding

COUNT = "SELECT count(*) FROM photos"


def restore_and_back_up(f, is_refused):
    """The depot has `--found`, as deploying.md gives the first one. One of ten large values is missing from its backup."""
    depot = f.add("depot", flags=["--found", "true"])
    depot.run([TABLE, SCOPE])
    take(depot, range(10))
    back_up(f, depot)
    backup = f"{depot.dir}.backup"
    next((f.dir / "depot.backup.blobs").iterdir()).unlink()
    depot.kill()
    shutil.rmtree(depot.dir)
    depot.dir.mkdir()

    done = subprocess.run(f.command("restore", "--data", depot.dir, backup, *["--skip-missing"] * (not is_refused)), capture_output=True)
    f.require(bool(done.returncode) == is_refused, f"set-up: {done.stderr}")
    depot.flags += ["--skip-absent-peers"] * (not is_refused)
    depot.start(wait=False)
    until(lambda: depot.proc.poll() is not None or answer(depot, "SELECT 1") == [("1",)], 30)
    if depot.proc.poll() is None:
        subprocess.run(f.command("backup", "--data", depot.dir, backup), capture_output=True)

    rescued = f.add("rescued", flags=["--skip-absent-peers"], start=False)
    siding(f, "restore", "--skip-missing", "--data", rescued.dir, backup)
    got, values = answer(rescued.start(), COUNT), len(list((f.dir / "depot.backup.blobs").iterdir()))
    f.expect(got == [("10",)] and values == 9, f"kept: the backup gives {got}, and has {values} large values")
    for node in depot, rescued:
        if node.proc.poll() is None:
            node.stop()


@case("loss", "YARD-8")
def refused_restore_leads_to_a_new_fleet_whose_backup_replaces_the_last_one(f):
    restore_and_back_up(f, is_refused=True)


@case("held")
def backup_after_a_restore_that_skipped_a_value_has_the_rows(f):
    restore_and_back_up(f, is_refused=False)
