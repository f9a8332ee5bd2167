"""A node whose `rows` or `blobs` are on another disk works, is repaired and is wiped like any other."""

import shutil
import subprocess
import time
from contextlib import contextmanager

from rig import Skip, answer, case, until
from steps_photos import ATTACH, SCOPE, TABLE, retake, take
from steps_store import READINGS, insert, log, spoil_rows

COUNT = "SELECT count(*) FROM readings"


@contextmanager
def mounted(node, path):
    path.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", path], stderr=subprocess.DEVNULL).returncode:
        raise Skip("cannot mount a tmpfs")
    try:
        yield path
    finally:
        node.proc.kill()
        node.proc.wait()
        subprocess.run(["umount", "-l", path])


def link(node, name, disk):
    disk.mkdir(exist_ok=True)
    shutil.move(node.dir / name, disk / name)
    (node.dir / name).symlink_to(disk / name)


def stopped_tablet(f):
    """It has one commit that no peer has."""
    depot, tablet = f.pair(*READINGS, insert(1, 50000))
    tablet.cut()
    tablet.rows(insert(0, 0))
    time.sleep(2)
    tablet.stop()
    tablet.heal()
    return depot, tablet


def is_mended(tablet, seconds):
    return until(lambda: "salvaged the rows" in log(tablet) and answer(tablet, COUNT) == [("50001",)], seconds, 0.5)


def wipe_linked_rows(f, is_damaged):
    depot, tablet = stopped_tablet(f)
    link(tablet, "rows", f.dir / "disk")
    if is_damaged:
        spoil_rows(tablet, 20)
    tablet.start(wait=not is_damaged)
    f.require(not is_damaged or is_mended(tablet, 40), "set-up: the tablet was not mended")
    depot.rows("SELECT siding.revoke('tablet', wipe => true)")
    tablet.proc.wait(30)
    left = sum(path.stat().st_size for path in (f.dir / "disk").rglob("*") if path.is_file())
    f.expect(not left, f"erased: {left} bytes are left where rows was linked to")


@case("hole", "YARD-4")
def repair_leaves_linked_rows_where_no_wipe_reaches_them(f):
    wipe_linked_rows(f, is_damaged=True)


@case("held")
def wipe_erases_linked_rows_that_were_never_repaired(f):
    wipe_linked_rows(f, is_damaged=False)


@case("hole", "YARD-4")
def wipe_erases_linked_rows_that_an_earlier_releases_repair_has_renamed(f):
    depot, tablet = stopped_tablet(f)
    shutil.copytree(tablet.dir / "rows", tablet.dir / "salvaged-1")
    link(tablet, "salvaged-1", f.dir / "disk")
    tablet.start()
    depot.rows("SELECT siding.revoke('tablet', wipe => true)")
    tablet.proc.wait(30)
    left = [path.name for path in (f.dir / "disk").rglob("*") if path.is_file()]
    f.expect(not left, f"erased: {left} are left where rows was linked to")


def mend_on_a_disk(f, name):
    depot, tablet = stopped_tablet(f)
    spoil_rows(tablet, 20)
    path = tablet.dir / name
    path.rename(f.dir / "aside")
    with mounted(tablet, path):
        shutil.copytree(f.dir / "aside", path, dirs_exist_ok=True)
        tablet.start(wait=False)
        is_delivered = until(lambda: depot.one(COUNT) == 50001, 20)
        f.note("the unsynced commit was delivered:", is_delivered)
        until(lambda: "salvaged the rows" in log(tablet) or log(tablet).count("restarting") > 30, 30)
        f.expect(is_mended(tablet, 2), f"mended: {log(tablet).count('restarting')} restarts; {log(tablet)[-200:]}")


@case("stuck", "YARD-5")
def repair_of_rows_that_are_a_mount_point_restarts_the_node_for_ever(f):
    mend_on_a_disk(f, "rows")


@case("held")
def repair_passes_if_the_whole_folder_is_a_mount_point(f):
    mend_on_a_disk(f, "")


def write_beside_linked_blobs(f, tablet, disk):
    link(tablet, "blobs", disk)
    tablet.start()
    f.expect(not (state := retake(tablet, 1, 2)), f"written: a photograph gets {state}")


def tablet_with_a_photograph(f):
    _, tablet = f.pair(TABLE, SCOPE, ATTACH)
    take(tablet, [1])
    tablet.stop()
    return tablet


@case("promise", "YARD-6")
def no_large_value_can_be_written_if_blobs_links_to_another_disk(f):
    tablet = tablet_with_a_photograph(f)
    with mounted(tablet, f.dir / "disk") as disk:
        write_beside_linked_blobs(f, tablet, disk)


@case("held")
def large_value_is_written_if_blobs_links_to_the_same_disk(f):
    write_beside_linked_blobs(f, tablet_with_a_photograph(f), f.dir / "disk")
