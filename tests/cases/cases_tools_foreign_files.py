"""Restores, upgrades and wipes beside files that are not their own."""
import os
import shutil
import signal
import subprocess

from rig import Skip, answer, case, until
from steps_backups import COUNT, ROWS
from steps_crews import JOBS
from steps_disk import under_quota
from steps_store import READINGS, insert, log
from steps_sync import back_up, founder


def folder_is_used_again(f, is_full):
    depot, tablet = f.pair(*JOBS)
    other = f.add("other", [depot], (1,))
    f.settle()
    other.cut()
    other.rows("INSERT INTO jobs VALUES (50, 1)")
    other.stop()
    quota = under_quota(f, tablet)
    f.sync(tablet)
    if is_full:
        quota.touch()
    depot.rows("SELECT siding.revoke('tablet', wipe => true)")
    f.require(until(lambda: tablet.proc.poll() is not None, 60), "set-up: it is not wiped")
    f.require(os.listdir(tablet.dir) == ["WIPED"], f"set-up: {os.listdir(tablet.dir)}")
    for path in other.dir.iterdir():
        shutil.move(path, tablet.dir)
    other.dir.rmdir()
    other.dir.symlink_to(tablet.dir)
    other.start(wait=False).proc.wait(60)
    f.expect((other.dir / "rows").exists(), f"spared: the other node is erased with its unsent commit, and {os.listdir(other.dir)} is left")


@case("loss", "CREW-6")
def node_that_is_moved_into_a_folder_wiped_on_a_full_disk_is_not_erased(f):
    folder_is_used_again(f, True)


@case("held")
def node_that_is_moved_into_a_folder_wiped_with_room_to_spare_is_not_erased(f):
    folder_is_used_again(f, False)


def stopped_tablet_of_0_6_0(f):
    f.adds_previous = "0.6.0"
    depot, tablet = f.pair(*READINGS, insert(1, 20_000))
    tablet.cut()
    tablet.rows("INSERT INTO readings VALUES (-1, 1, 0, 'unsent')")
    tablet.stop()
    return depot, tablet


def upgrade_with_a_disk_at(f, name):
    """`name` is in the data folder, or is that folder."""
    _, tablet = stopped_tablet_of_0_6_0(f)
    place = (tablet.dir / name).resolve()
    place.rename(f.dir / "aside")
    place.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "none", place], stderr=subprocess.DEVNULL).returncode:
        raise Skip("cannot mount a tmpfs")
    try:
        for path in (f.dir / "aside").iterdir():
            shutil.move(path, place)
        f.require(tablet.start().one(COUNT) == 20_001, "set-up: 0.6.0 does not run there")
        tablet.stop()

        def starts(is_previous):
            tablet.is_previous = is_previous
            tablet.start(wait=False)
            return until(lambda: tablet.proc.poll() is not None or answer(tablet, COUNT) == [("20001",)], 60) and tablet.proc.poll() is None
        f.expect(starts(False) or starts(False) or starts(True), f"opens: neither release opens the folder: {log(tablet).splitlines()[-3:]}")
    finally:
        tablet.proc.kill()
        tablet.proc.wait()
        subprocess.run(["umount", "-l", place])


@case("stuck", "VAULT-2")
def upgrade_leaves_a_node_whose_rows_are_a_mount_point_to_neither_release(f):
    upgrade_with_a_disk_at(f, "rows")


@case("held")
def upgrade_passes_if_the_whole_folder_is_a_mount_point(f):
    upgrade_with_a_disk_at(f, ".")


def wipe_linked_rows(f, upgrades):
    depot, tablet = stopped_tablet_of_0_6_0(f)
    card = f.dir / "card"
    (tablet.dir / "rows").rename(card)
    (tablet.dir / "rows").symlink_to(card)
    tablet.upgrade() if upgrades else tablet.start()
    f.expect((tablet.dir / "rows").is_symlink(), "stays: the database has left the disk that rows links to")
    tablet.heal()
    f.sync()
    depot.rows("SELECT siding.revoke('tablet', wipe => true)")
    tablet.proc.wait(60)
    if not f.expect(not (left := os.listdir(card) if card.exists() else []), f"erased: a wipe has left {sorted(left)}"):
        found = f.add("found", flags=["--skip-absent-peers"], start=False)
        found.sync_port = None
        shutil.copytree(card, found.dir / "rows")
        (found.dir / "FORMAT").write_text("10\n")
        f.note("0.6.0 reads", answer(found.start(), COUNT), "rows from what is left")


@case("hole", "VAULT-3")
def upgrade_leaves_the_old_database_behind_a_link_where_no_wipe_reaches_it(f):
    wipe_linked_rows(f, upgrades=True)


@case("held")
def wipe_erases_linked_rows_that_were_never_upgraded(f):
    wipe_linked_rows(f, upgrades=False)


def restore_over_a_folder_that_was_put_back(f, is_interrupted):
    """The steps of backups.md. The operator thinks better of the restore, moves the old folder back, and then restores after all."""
    depot = founder(f, *READINGS, insert(1, ROWS))
    back_up(f, depot)
    depot.rows("INSERT INTO readings VALUES (-1, 1, 0, 'on no peer')")
    depot.stop()
    old, command = depot.dir.rename(f.dir / "depot.old"), f.command("restore", "--data", depot.dir, f"{depot.dir}.backup")
    depot.dir.mkdir(0o700)
    if is_interrupted:
        running = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        until(lambda: (depot.dir / "rows").exists(), 30, 0.002)
        running.send_signal(signal.SIGINT)
        f.require(running.wait() != 0, "set-up: the restore had finished")
    subprocess.run(["mv", old, depot.dir], check=True)
    if is_interrupted:
        f.require(depot.start(wait=False).proc.wait(30) and "run it again" in log(depot), "set-up: the node did not ask for another restore")
    done = subprocess.run(command, capture_output=True, text=True)
    f.expect((depot.dir / "depot.old/rows").exists(), f"keeps: the restore has deleted the old folder, and says: {done.stdout.strip()}")


@case("loss", "VAULT-4")
def second_try_of_a_restore_deletes_whatever_was_put_in_its_folder(f):
    restore_over_a_folder_that_was_put_back(f, is_interrupted=True)


@case("held")
def first_try_of_a_restore_refuses_a_folder_with_the_old_one_in_it(f):
    restore_over_a_folder_that_was_put_back(f, is_interrupted=False)


def restore_a_backup_that_was_moved_in(f, is_interrupted):
    depot = founder(f, *READINGS, insert(1, ROWS), "INSERT INTO readings VALUES (-1, 1, 0, repeat('large', 10000))")
    back_up(f, depot)
    depot.kill()
    shutil.rmtree(depot.dir)
    depot.dir.mkdir(0o700)
    if is_interrupted:
        running = subprocess.Popen(f.command("restore", "--data", depot.dir, f"{depot.dir}.backup"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        until(lambda: (depot.dir / "rows").exists(), 30, 0.002)
        running.send_signal(signal.SIGINT)
        f.require(running.wait() != 0, "set-up: the restore had finished")
    for name in "depot.backup", "depot.backup.blobs":
        shutil.move(f.dir / name, depot.dir)
    done = subprocess.run(f.command("restore", "--data", depot.dir, depot.dir / "depot.backup"), capture_output=True, text=True)
    f.expect((depot.dir / "depot.backup").exists(), f"keeps: the backup is gone, the folder has {os.listdir(depot.dir)}, and the restore says: {done.stderr[-300:]}")


@case("loss", "VAULT-4")
def second_try_of_a_restore_deletes_its_own_backup(f):
    """The operator stops a slow restore, and moves the backup to the node's own disk."""
    restore_a_backup_that_was_moved_in(f, is_interrupted=True)


@case("held")
def first_try_of_a_restore_refuses_a_folder_with_its_backup_in_it(f):
    restore_a_backup_that_was_moved_in(f, is_interrupted=False)
