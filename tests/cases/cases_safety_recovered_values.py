"""A large value that came back after the latest backup is not safe until the next."""

import subprocess

from rig import answer, case, until
from steps_photos import SCOPE, TABLE, digest, files, flip_a_bit, read, take
from steps_sync import back_up, comes_to, restore


def wipe_after_a_recovery(f, author):
    depot, tablet = f.pair(TABLE, SCOPE)
    take({"depot": depot, "tablet": tablet}[author], [1])
    f.sync()
    tablet.stop()
    depot.stop()
    for path in files(depot):
        flip_a_bit(path)
    depot.start()
    f.require("XX001" in read(depot, 1), "set-up: the value is sound")
    until(lambda: answer(depot, "SELECT kind FROM siding.conflicts"), 12, 0.5)
    done = subprocess.run(f.command("backup", "--data", depot.dir, f"{depot.dir}.backup"), capture_output=True)
    f.require(done.returncode == 1 and b"can be restored" in done.stderr, f"set-up: {done.stderr}")

    tablet.start()
    comes_to(f, "set-up", depot, "SELECT md5(jpeg) FROM photos", digest(1))
    f.sync()
    if not tablet.one("SELECT siding.is_safe()"):
        back_up(f, depot)
        f.require(until(lambda: tablet.one("SELECT siding.is_safe()"), 20), "set-up: the tablet is not safe")
    depot.rows("SELECT siding.revoke('tablet', wipe => true)")
    tablet.proc.wait(30)
    restore(f, depot)
    f.expect((got := read(depot, 1)) == digest(1), f"safe: after the restore, the value gives {got}")


@case("loss", "YARD-12")
def value_that_was_listed_as_lost_counts_as_being_in_the_backup_that_lacks_it(f):
    wipe_after_a_recovery(f, "depot")


@case("held")
def value_that_was_only_missing_is_not_safe_until_the_next_backup(f):
    wipe_after_a_recovery(f, "tablet")
