"""An upgrade that is killed, loses power, fills the disk or meets damage loses nothing."""
import itertools
import re
import shutil
import struct
import subprocess
from contextlib import contextmanager

from cases_upgrades_saved import Saved
from rig import Skip, answer, case, until
from steps_security import log_in
from steps_store import flip, log, preloaded, small_disk, tables
from steps_upgrades import status

# Counts the calls that change a directory or sync a file. At the one numbered STEP it does what HARM says.
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <stdlib.h>
static int calls;
static int fails(void) {
    if (__atomic_add_fetch(&calls, 1, __ATOMIC_SEQ_CST) < atoi(getenv("STEP"))) return 0;
    char harm = getenv("HARM")[0];
    if (harm == 'k') raise(SIGKILL);
    if (harm == 'p') raise(SIGSTOP);
    errno = ENOSPC;
    return 1;
}
#define WRAP(name, parameters, arguments) \
    int name parameters { return fails() ? -1 : ((int (*) parameters) dlsym(RTLD_NEXT, #name)) arguments; }
WRAP(fsync, (int a), (a))
WRAP(fdatasync, (int a), (a))
WRAP(mkdir, (const char *a, unsigned b), (a, b))
WRAP(rename, (const char *a, const char *b), (a, b))
WRAP(unlink, (const char *a), (a))
WRAP(unlinkat, (int a, const char *b, int c), (a, b, c))
"""


def saved_tablet(f, release):
    """One tablet with unsent work, and none of the others."""
    saved = Saved(f, release)
    f.nodes[:] = [saved.nodes["north"]]
    # Each start would wait a moment for its peer.
    f.nodes[0].links.clear()
    return saved, f.nodes[0]


def expect_whole(saved, tablet):
    saved.expect("apart", [tablet], ("FROM photos", "* FROM notes", "* FROM readings", "array_agg", "last_commit"))
    saved.f.expect(not (bad := answer(tablet, "SELECT * FROM siding.check()")), f"siding.check: {bad}")
    left = [path.name for path in tablet.dir.glob("*upgrade*")]
    saved.f.expect(not left, f"tidy: {left} are left")
    tablet.kill()


def cut_short(saved, tablet, harm):
    """Starts the upgrade again and again on the saved folder, and yields once it has come to harm, each time one step further on."""
    f, folder, original = saved.f, tablet.dir.resolve(), saved.f.dir / "original"
    library = preloaded(f, SHIM)
    shutil.copytree(folder, original)
    for step in itertools.count(1):
        open(f"{tablet.dir}.log", "w").close()
        tablet.env = {**saved.env, "LD_PRELOAD": f"{saved.env['LD_PRELOAD']} {library}", "STEP": str(step), "HARM": harm}
        tablet.start(wait=False)
        f.require(until(lambda: tablet.proc.poll() is not None or "upgraded the folder" in log(tablet), 60, 0.01), f"ends: {log(tablet)[-300:]}")
        tablet.proc.kill()
        tablet.proc.wait()
        tablet.env, is_past_the_end = saved.env, "upgraded the folder" in log(tablet)
        f.expect("panicked" not in log(tablet), f"no-panic: {log(tablet)[-300:]}")
        yield step
        f.require(not f.report.failed, f"whole: after step {step}")
        shutil.rmtree(folder)
        shutil.copytree(original, folder)
        if folder != tablet.dir:
            subprocess.run(["sync", "--file-system", folder], check=True)
        if is_past_the_end:
            f.note(step, "steps")
            return f.require(step > 20, f"set-up: the upgrade took only {step} steps")


def at_every_step(f, release, harm):
    saved, tablet = saved_tablet(f, release)
    with small_disk(f, tablet, 64):
        for _ in cut_short(saved, tablet, harm):
            expect_whole(saved, tablet.start())


@case("held")
def upgrade_is_killed_at_every_step(f):
    """The next start has everything."""
    at_every_step(f, "0.3.0", "kill")


@case("held")
def upgrade_fills_the_disk_at_every_step(f):
    """The same if the disk fails from that step on, as a full one does."""
    at_every_step(f, "0.2.0", "full")


@case("held")
def conversion_fills_the_disk_at_every_step(f):
    """The same for a folder of 0.1.0, whose database is made anew."""
    at_every_step(f, "0.1.0", "full")


@contextmanager
def own_ext4(f, node):
    """Moves the folder to an ext4 image, and gives a function that drops all that has not reached the image."""
    image, disk = f.dir / "ext4", f.dir / "ext4-disk"
    disk.mkdir()
    mount = ["mount", "-o", "loop,commit=600", image, disk]
    for command in (["mkfs.ext4", "-q", image, "32M"], mount):
        if not shutil.which(command[0]) or subprocess.run(command, capture_output=True).returncode:
            raise Skip("cannot mount an ext4 image")

    def cut_power():
        # Unmounting would write the rest.
        shutil.copy(image, f.dir / "at-the-cut")
        subprocess.run(["umount", "-l", disk], check=True)
        (f.dir / "at-the-cut").replace(image)
        subprocess.run(mount, check=True)

    try:
        shutil.move(node.dir, disk / "data")
        node.dir.symlink_to(disk / "data")
        subprocess.run(["sync", "--file-system", disk], check=True)
        yield cut_power
    finally:
        subprocess.run(["umount", "-l", disk])


def lose_power_at_every_step(f, release):
    saved, tablet = saved_tablet(f, release)
    with own_ext4(f, tablet) as cut_power:
        for _ in cut_short(saved, tablet, "kill"):
            cut_power()
            expect_whole(saved, tablet.start())


@case("held")
def upgrade_loses_power_at_every_step(f):
    """The same on a file system that then forgets whatever was not synced."""
    lose_power_at_every_step(f, "0.2.0")


@case("held")
def conversion_loses_power_at_every_step(f):
    """The same for a folder of 0.1.0."""
    lose_power_at_every_step(f, "0.1.0")


def refusal(node):
    node.start(wait=False)
    node.fleet.require(until(lambda: node.proc.poll() == 1, 60), f"refuses: {log(node)[-300:]}")
    return log(node).splitlines()[-1]


def contents(folder):
    return {path: path.is_file() and path.read_bytes() for path in folder.resolve().rglob("*")}


def fill_up(disk, free_mb):
    filler = disk / "filler"
    filler.unlink(missing_ok=True)
    filler.write_bytes(bytes(shutil.disk_usage(disk).free - (free_mb << 20)))


@case("held")
def upgrade_says_how_much_room_it_needs(f):
    """With too little it changes nothing, and with what it asks for it succeeds."""
    saved, tablet = saved_tablet(f, "0.2.0")
    with small_disk(f, tablet, 64) as disk:
        before = contents(tablet.dir)
        fill_up(disk, 0)
        needed = re.search(r"needs (\d+) MB", message := refusal(tablet))
        f.require(needed, f"refuses: {message}")
        f.expect(contents(tablet.dir) == before, "unchanged: the folder differs")
        fill_up(disk, int(needed[1]))
        expect_whole(saved, tablet.start())


@case("held")
def other_formats_are_refused_unchanged(f):
    """A later release's folder and backup, and those of a build between releases."""
    saved, tablet = saved_tablet(f, "0.3.0")
    for number, words in [(99, "format 99, which is newer"), (5, "cannot be upgraded")]:
        (tablet.dir / "FORMAT").write_text(f"{number}\n")
        before = contents(tablet.dir)
        f.expect(words in (message := refusal(tablet)), f"refuses: {message}")
        f.expect(contents(tablet.dir) == before, "unchanged: the folder differs")
        done = subprocess.run([f.opts.bin, "restore", "--data", f.dir / "restored", "-"], capture_output=True,
                              input=b"siding-backup" + struct.pack(">II", number, number))
        f.expect(words in done.stderr.decode(), f"refuses: {done.stderr}")


@case("held")
def damaged_folder_of_0_1_0_is_refused_unchanged(f):
    """No row is left out of a conversion: a bad block, a lost WAL or a lost MANIFEST stops it."""
    saved, tablet = saved_tablet(f, "0.1.0")
    shutil.copytree(tablet.dir, f.dir / "original")
    rows = tablet.dir / "rows"
    for damage in (lambda: flip(tables(tablet)[-1], 3000), lambda: max(rows.glob("*.log")).write_bytes(b""), (rows / "CURRENT").unlink):
        damage()
        before = contents(tablet.dir)
        f.expect("`siding salvage` of 0.1.0" in (message := refusal(tablet)), f"refuses: {message}")
        f.expect(contents(tablet.dir) == before, "unchanged: the folder differs")
        shutil.copytree(f.dir / "original", tablet.dir, dirs_exist_ok=True)
    expect_whole(saved, tablet.start())


@case("held")
def status_tells_of_an_upgrade(f):
    """`siding status` says so while a node upgrades its folder, and not once that has been killed."""
    saved, tablet = saved_tablet(f, "0.2.0")
    tablet.env = {"LD_PRELOAD": preloaded(f, SHIM), "STEP": "20", "HARM": "pause"}
    tablet.start(wait=False)
    f.expect(until(lambda: "is upgrading its folder" in status(f, tablet), 60), f"progress: {status(f, tablet)}")
    tablet.kill()
    f.expect("no node is running" in status(f, tablet), f"progress: {status(f, tablet)}")


def damaged_fleet(f, release):
    saved = Saved(f, release)
    north, crashed, late = (saved.nodes[name] for name in ("north", "crashed", "late"))
    # One cannot be opened, one has a bad block among rows that its depot has, and one was being mended.
    (north.dir / "rows" / "CURRENT").unlink()
    flip(tables(crashed)[-1], 100)
    (late.dir / "rows").rename(late.dir / "damaged")
    for node in saved.nodes.values():
        node.heal()
    saved.start()
    f.require(until(lambda: all(any(node.dir.glob("salvaged-*")) for node in (north, crashed, late)), 120), "mends: a node is still damaged")
    for node in saved.nodes.values():
        node.ready()
    saved.sync()
    log_in(north, "app", "app").close()


@case("held")
def damaged_folders_of_0_3_0(f):
    """Tablets that are damaged when they are upgraded mend themselves, and deliver their unsent work."""
    damaged_fleet(f, "0.3.0")


@case("held")
def damaged_folders_of_0_2_0(f):
    """The same."""
    damaged_fleet(f, "0.2.0")
