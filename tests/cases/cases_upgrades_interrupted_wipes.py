"""A wipe that is cut short goes on at the next start, whichever release began it."""
import os

from rig import case, expected_failure, until
from steps_store import READINGS, insert, log


def wipe_is_cut_short(f, release):
    f.adds_previous = release
    depot, tablet = f.pair(*READINGS, insert(1, 400))
    tablet.stop()
    depot.rows("SELECT siding.revoke('tablet', wipe => true)")
    tablet.start(wait=False)
    until(lambda: (tablet.dir / "WIPED").exists(), 20, 0.0001)
    tablet.proc.kill()
    tablet.proc.wait()
    f.require(not release or (tablet.dir / "node.key").exists(), "set-up: the kill came too late")
    tablet.upgrade(wait=False).proc.wait(20)
    f.expect(os.listdir(tablet.dir) == ["WIPED"], f"erased: all is left, and the node says: {log(tablet).splitlines()[-1]}")


@expected_failure
@case("hole", "SHUNT-17")
def wipe_that_0_7_0_began_goes_on_after_an_upgrade(f):
    wipe_is_cut_short(f, "0.7.0")


@case("held")
def wipe_that_this_release_began_goes_on_after_a_kill(f):
    wipe_is_cut_short(f, False)
