"""A tablet whose disk is full of copies that it could fetch again."""
import os
import shutil
import subprocess
from contextlib import contextmanager

from rig import Skip, answer, case, until
from steps_visits import VISITS, load


@contextmanager
def own_disk(f, node, mb):
    disk = f.dir / f"{node.name}-disk"
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mb}m", "none", disk], stderr=subprocess.DEVNULL).returncode:
        raise Skip("cannot mount a tmpfs")
    try:
        node.stop()
        shutil.move(node.dir, disk / "data")
        node.dir.symlink_to(disk / "data")
        node.start()
        f.sync()
        yield disk
    finally:
        node.proc.kill()
        node.proc.wait()
        subprocess.run(["umount", "-l", disk])


def take_all_but(disk, left):
    """As another application on the tablet would."""
    with open(disk / "videos", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - left)


def writes_beside_cached_photos(f, left):
    depot, tablet = f.pair(*VISITS, "CREATE TABLE photos (id int PRIMARY KEY, jpeg bytea)", "SELECT siding.set_attachment('photos', 'jpeg')")
    for number in range(40):
        depot.rows("INSERT INTO photos VALUES (%s, %s)", (number, os.urandom(1_000_000)))
    with own_disk(f, tablet, 150) as disk:
        tablet.rows("SELECT siding.fetch_attachments('photos')")
        take_all_but(disk, left)
        is_taken = until(lambda: not tablet.state(load(1, 10)), 60, 1)
        f.expect(is_taken, f"write: 53100 for a minute, beside {answer(tablet, 'SELECT sum(bytes) FROM siding.attachments WHERE is_local')} bytes of copies")


@case("stuck", "PEER-1")
def full_tablet_refuses_work_and_keeps_cached_photos(f):
    """40 MB of its disk are copies of a depot's photographs, which it could fetch again."""
    writes_beside_cached_photos(f, 100_000)


@case("held")
def tablet_with_room_writes_beside_cached_photos(f):
    writes_beside_cached_photos(f, 20_000_000)
