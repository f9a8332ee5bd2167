"""A wipe that is cut short goes on at the next start, whichever release began it."""
import os
import shutil

from rig import case, expected_failure
from steps_store import READINGS, insert, log


def wipe_is_cut_short(f, release, is_marker_empty=False):
    """The folder is left as a kill just after the marker would leave it."""
    f.adds_previous = release
    depot, tablet = f.pair(*READINGS, insert(1, 400))
    tablet.stop()
    depot.rows("SELECT siding.revoke('tablet', wipe => true)")
    shutil.copytree(tablet.dir, f.dir / "before")
    tablet.start(wait=False).proc.wait(30)
    f.require(os.listdir(tablet.dir) == ["WIPED"], "set-up: it was not wiped")
    shutil.copytree(f.dir / "before", tablet.dir, dirs_exist_ok=True)
    if is_marker_empty:
        os.truncate(tablet.dir / "WIPED", 0)
    tablet.upgrade(wait=False).proc.wait(20)
    f.expect(os.listdir(tablet.dir) == ["WIPED"], f"erased: all is left, and the node says: {log(tablet).splitlines()[-1]}")


@case("hole", "SHUNT-17")
def wipe_that_0_7_0_began_goes_on_after_an_upgrade(f):
    wipe_is_cut_short(f, "0.7.0")


@case("held")
def wipe_that_this_release_began_goes_on_after_a_kill(f):
    wipe_is_cut_short(f, False)


@expected_failure
@case("hole", "SHUNT-17")
def wipe_that_0_7_0_began_goes_on_after_an_upgrade_if_its_marker_is_empty(f):
    wipe_is_cut_short(f, "0.7.0", is_marker_empty=True)
