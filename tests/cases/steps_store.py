"""Steps that the cases of the store share."""
import shutil
import struct
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from rig import Skip, answer, until

READINGS = ["CREATE TABLE readings (id int PRIMARY KEY, region int NOT NULL, mm int, note text)",
            "SELECT siding.set_scope_column('readings', 'region')"]


def preloaded(f, source):
    (f.dir / "shim.c").write_text(source)
    if subprocess.run(["cc", "-O", "-shared", "-fPIC", "-o", f.dir / "shim.so", f.dir / "shim.c"]).returncode:
        raise Skip("no C compiler")
    return str(f.dir / "shim.so")


def insert(first, last, mm=0):
    return f"INSERT INTO readings SELECT i, 1, {mm}, md5(i::text) FROM generate_series({first}, {last}) i"


def log(node):
    return Path(f"{node.dir}.log").read_text(errors="replace")


def comes_back(node, seconds):
    return until(lambda: not isinstance(answer(node, "SELECT 1"), str), seconds, 0.5)


def manifest(node):
    return node.dir / "rows" / (node.dir / "rows" / "CURRENT").read_text().strip()


def records(path):
    """Where each record of one of RocksDB's logs starts and ends."""
    data, at, found = path.read_bytes(), 0, []
    while at + 7 <= len(data):
        if 32768 - at % 32768 < 7:
            at += 32768 - at % 32768
            continue
        length, kind = struct.unpack_from("<HB", data, at + 4)
        if not kind:
            break
        found.append((at, at + 7 + length))
        at += 7 + length
    return found


def overwrite(path, at, data):
    with open(path, "r+b") as file:
        file.seek(at)
        file.write(data)


def flip(path, at, bit=1):
    overwrite(path, at, bytes([path.read_bytes()[at] ^ bit]))


def salvage(f, node):
    done = subprocess.run(f.command("salvage", "--data", node.dir), capture_output=True, text=True)
    f.note("siding salvage:", done.stdout.splitlines()[:1], done.stderr.splitlines()[-1:])
    return done


@contextmanager
def small_disk(f, node, mb):
    """Moves the stopped node's folder to a file system of its own."""
    disk = f.dir / f"{node.name}-disk"
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mb}m", "none", disk], stderr=subprocess.DEVNULL).returncode:
        raise Skip("cannot mount a tmpfs")
    try:
        shutil.move(node.dir, disk / "data")
        node.dir.symlink_to(disk / "data")
        yield disk
    finally:
        node.proc.kill()
        node.proc.wait()
        subprocess.run(["umount", "-l", disk])


def folder_mb(node):
    """Counts again if a running node has deleted a file meanwhile."""
    while True:
        paths = list((node.dir / "rows").iterdir())
        with suppress(FileNotFoundError):
            return sum(path.stat().st_size for path in paths) / 2**20


def tables(node):
    """RocksDB's files, the largest last."""
    return sorted((node.dir / "rows").glob("*.sst"), key=lambda path: path.stat().st_size)


def segments(node):
    """The largest last."""
    return sorted((node.dir / "rows").glob("*.seg"), key=lambda path: path.stat().st_size)


def count_files(node):
    """How many tables and segments there are. The node may be running."""
    return sum(path.suffix in (".sst", ".seg") for path in (node.dir / "rows").iterdir())


def spoil_rows(node, percent):
    """Changes a bit in the node's largest segment. Without one, its rows are in the first part of its largest table."""
    path = (segments(node) or tables(node))[-1]
    flip(path, path.stat().st_size * percent // 100)


def limping_tablet(f):
    """A stopped, offline tablet that has found one bad block among 300,000 rows, and works on."""
    depot, tablet = f.pair(*READINGS, insert(1, 300000))
    tablet.cut()
    time.sleep(3)  # No compaction is then due at the next start.
    tablet.stop()
    spoil_rows(tablet, 20)
    tablet.start()
    f.require(until(lambda: "is damaged" in log(tablet), 10), "set-up: the damage was not found")
    f.require(until(lambda: not tablet.state(insert(400001, 400010)), 20, 0.5), "set-up: the damaged tablet should still take writes")
    tablet.stop()
    return tablet
