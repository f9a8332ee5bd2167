"""A node is started once while the disk with its `rows` is not mounted, and then again with that disk."""
import shutil
import subprocess
import time

from rig import Skip, answer, case, listed, until
from steps_store import READINGS, insert, log

COUNT = "SELECT count(*) FROM readings"


def stopped_tablet(f):
    """It has one commit that no peer has."""
    depot, tablet = f.pair(*READINGS, insert(1, 1000))
    tablet.cut()
    tablet.rows(insert(0, 0))
    tablet.stop()
    (f.dir / "disk").mkdir()
    shutil.move(tablet.dir / "rows", f.dir / "disk/rows")
    return depot, tablet


def start_in_vain(node):
    node.start(wait=False)
    until(lambda: "is damaged" in log(node) or node.proc.poll() is not None, 20)
    time.sleep(3)
    node.proc.terminate()
    node.proc.wait()


def delivers(f, depot, tablet):
    tablet.heal()
    tablet.start(wait=False)
    until(lambda: depot.one(COUNT) == 1001, 15, 0.5)
    f.expect(depot.one(COUNT) == 1001, f"kept: the tablet has {answer(tablet, COUNT)} of 1001 rows, and {listed(depot)} is listed")


def linked(f, is_absent):
    depot, tablet = stopped_tablet(f)
    (tablet.dir / "rows").symlink_to(f.dir / "disk/rows")
    if is_absent:
        (f.dir / "disk").rename(f.dir / "away")
        start_in_vain(tablet)
        (f.dir / "away").rename(f.dir / "disk")
    delivers(f, depot, tablet)
    f.expect((tablet.dir / "rows").is_symlink(), "linked: the link is gone")


@case("loss", "SPUR-2")
def linked_rows_are_used_again_after_a_start_without_their_disk(f):
    linked(f, True)


@case("held")
def linked_rows_are_used_if_their_disk_is_there(f):
    linked(f, False)


def two_depots_on_one_store(f, is_absent, stray=None):
    """Each has a commit that the other lacks."""
    depot = f.add("depot")
    depot.run([*READINGS, insert(1, 1000)])
    office = f.add("office", [depot])
    f.settle()
    office.cut()
    for key, node in enumerate(f.nodes, 2000):
        node.rows(insert(key, key))
    for node in f.nodes:
        node.stop()
        shutil.move(node.dir / "rows", f.dir / f"{node.name}-disk")
        (node.dir / "rows").mkdir()
        if stray:
            (node.dir / "rows" / stray).touch()
    office.heal()
    for node in f.nodes * is_absent:
        start_in_vain(node)
    try:
        for node in f.nodes:
            if subprocess.run(["mount", "--bind", f.dir / f"{node.name}-disk", node.dir / "rows"], stderr=subprocess.DEVNULL).returncode:
                raise Skip("cannot mount")
            node.start(wait=False)

        def erased():
            return [node.name for node in f.nodes if "resource busy" in log(node) and not any((node.dir / "rows").iterdir())]
        until(lambda: erased() or all("ready for queries" in log(node).rsplit("started", 1)[-1] for node in f.nodes), 30, 0.5)
        until(erased, 5)
        f.require(not erased(), f"kept: every file of {erased()} is erased, and it restarts for ever")
        f.expect(until(lambda: all(answer(node, COUNT) == [("1002",)] for node in f.nodes), 20, 0.5), "kept: a commit is lost")
    finally:
        for node in f.nodes:
            node.proc.kill()
            node.proc.wait()
            subprocess.run(["umount", "-l", node.dir / "rows"], stderr=subprocess.DEVNULL)


@case("loss", "SPUR-4")
def depots_keep_their_mounted_rows_after_a_start_without_them(f):
    two_depots_on_one_store(f, True)


@case("held")
def depots_keep_their_mounted_rows_if_those_are_there(f):
    two_depots_on_one_store(f, False)


@case("loss", "TALLY-8")
def depots_keep_their_mounted_rows_after_a_start_on_a_mount_point_with_a_stray_file(f):
    two_depots_on_one_store(f, True, stray="NOT_MOUNTED")
