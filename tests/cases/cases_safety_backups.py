"""What a backup makes safe."""
import shutil
import signal
import subprocess

from rig import answer, case, until
from steps_backups import discard
from steps_store import READINGS
from steps_sync import back_up, comes_to, restore, siding

VALUE = "SELECT left(note, 5) FROM readings"


def back_up_twice(f, overlap):
    """The nightly backup goes to a slow disk. An operator takes another by hand, in order to wipe a tablet."""
    depot, tablet = f.pair(*READINGS, "INSERT INTO readings SELECT i, 2, 0, md5(i::text) FROM generate_series(1, 200000) i")
    nightly, by_hand, slow = f.dir / "nightly.backup", f.dir / "by-hand.backup", None
    if overlap:
        slow = subprocess.Popen(f.command("backup", "--data", depot.dir, nightly), stderr=subprocess.DEVNULL)
        unfinished = f.dir / ".siding-unfinished-nightly.backup"
        until(lambda: unfinished.exists() and unfinished.stat().st_size > 1000, 30, 0.001)
        slow.send_signal(signal.SIGSTOP)
    try:
        f.require(not nightly.exists(), "set-up: the nightly backup had finished")
        tablet.rows("INSERT INTO readings VALUES (-1, 1, 0, 'last work')")
        f.sync()
        siding(f, "backup", "--data", depot.dir, by_hand)
        f.require(until(lambda: tablet.one("SELECT siding.is_safe()"), 20), "set-up: the tablet is not safe")
        discard(f, depot, tablet)
    finally:
        if overlap:
            slow.send_signal(signal.SIGCONT)
    slow.wait() if overlap else siding(f, "backup", "--data", depot.dir, nightly)
    latest = max((it for it in (nightly, by_hand) if it.exists()), key=lambda it: it.stat().st_mtime_ns)
    latest.rename(f"{depot.dir}.backup")
    depot.flags = ["--skip-absent-peers"]
    restore(f, depot)
    f.expect(depot.rows("SELECT FROM readings WHERE id = -1"), f"no-loss: the latest backup is {latest.name}, and lacks a row that was safe")


@case("loss", "VAULT-5")
def backup_that_began_earlier_and_ends_later_lacks_what_is_safe(f):
    back_up_twice(f, overlap=True)


@case("held")
def backup_that_begins_later_has_what_is_safe(f):
    back_up_twice(f, overlap=False)


def restore_without_values(f, backups):
    """Only the backup's file has reached the vault, and not its directory. The tablet supplies the value again."""
    depot, tablet = f.pair(*READINGS)
    tablet.rows("INSERT INTO readings VALUES (1, 1, 0, repeat('large', 10000))")
    f.sync()
    for _ in range(backups):
        back_up(f, depot)
    shutil.rmtree(f"{depot.dir}.backup.blobs")

    def restore_the_file():
        depot.kill()
        shutil.rmtree(depot.dir)
        siding(f, "restore", "--skip-missing", "--data", depot.dir, f"{depot.dir}.backup")
        depot.start()
    restore_the_file()
    comes_to(f, "set-up", depot, VALUE, [("large",)])
    if not until(lambda: tablet.one("SELECT siding.is_safe()"), 10):
        back_up(f, depot)
        f.require(until(lambda: tablet.one("SELECT siding.is_safe()"), 20), "is_safe: false after a backup that has everything")
    discard(f, depot, tablet)
    depot.flags = ["--skip-absent-peers"]
    restore_the_file()
    f.expect((got := answer(depot, VALUE)) == [("large",)], f"no-loss: the tablet was safe to wipe, and the latest backup gives {got}")


@case("loss", "VAULT-7")
def depot_that_was_restored_without_its_values_counts_them_as_backed_up(f):
    restore_without_values(f, backups=2)


@case("held")
def depot_that_was_restored_from_its_first_backup_counts_nothing_as_backed_up(f):
    restore_without_values(f, backups=1)


@case("loss", "VOUCH-3")
def backup_of_a_new_fleet_does_not_replace_the_last_good_one(f):
    """The restore has failed, and the service has founded a fleet on the empty folder."""
    depot = f.add("depot")
    depot.run([*READINGS, "INSERT INTO readings VALUES (1, 1, 0, repeat('large', 10000))"])
    back_up(f, depot)
    depot.kill()
    depot.enrol()
    nightly = subprocess.run(f.command("backup", "--data", depot.dir, f"{depot.dir}.backup"), capture_output=True, text=True)
    f.expect(nightly.returncode == 1 and "another fleet" in nightly.stderr, f"refused: {nightly.stderr[-200:]}")
    f.expect((got := answer(restore(f, depot), VALUE)) == [("large",)], f"no-loss: the backup gives {got}")
