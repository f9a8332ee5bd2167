"""A batch that is held back outlasts an upgrade."""
import os
import shutil
import subprocess
import tarfile
import time
from pathlib import Path

from cases_upgrades_faults import contents, refusal
from rig import Skip, answer, by_hand, case, errors, listed, skewed, until
from steps_promises import DEFECTS
from steps_sync import founder, listening

RELEASES = Path(__file__).parent.parent / "releases"
LARGE = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 1100) n)"
NOTES = "SELECT count(*), count(*) FILTER (WHERE note = 'note ' || id) FROM defects"


@by_hand("it writes a saved folder, and scripts/releases runs it")
@case("held")
def save_held_batch(f):
    """A mate passes on half of a transaction with its own work, and both tablets are then lost. The depot's folder goes to the file that SAVE_TO names."""
    if "SAVE_TO" not in os.environ:
        raise Skip("SAVE_TO is not set")
    depot = founder(f, *DEFECTS)
    mate = listening(f, "tablet", [depot], (1,))
    writer = f.add("writer", [depot, mate], (1, 2))
    f.settle()
    mate.links["depot"].cut()
    writer.links["depot"].cut()
    writer.rows("INSERT INTO defects VALUES (1, 1, 'note 1'), (2, 2, 'note 2')")
    f.require(until(lambda: mate.rows("TABLE defects"), 60), "set-up: the mate has nothing")
    writer.kill()
    # One transaction, since a small last step would be only in the memory of 0.4.0.
    mate.run([f"INSERT INTO defects SELECT id, 1, 'note ' || id FROM generate_series(3, 5001) id; INSERT INTO defects VALUES (0, 1, {LARGE})"])
    mate.stop()  # A new connection sends it all as one batch. Only a large one is kept on disk.
    mate.heal()
    mate.start()
    f.require(until(lambda: "siding.release" in str(errors(depot)), 120), f"set-up: the depot says {errors(depot)}")
    mate.kill()
    depot.stop()
    shutil.copytree(depot.dir, f.dir / "out", ignore=shutil.ignore_patterns("*.sock", "LOG", "LOG.old.*"))
    with tarfile.open(os.environ["SAVE_TO"], "w:xz") as archive:
        archive.add(f.dir / "out", "depot")


def saved_depot(f, release):
    depot = f.add("depot", start=False)
    with tarfile.open(RELEASES / f"{release}-held.tar.xz") as archive:
        archive.extractall(f.dir)
        depot.env = skewed(round(archive.getmember("depot").mtime + 3600 - time.time()))
    return depot


def release_after_the_upgrade(f, release):
    depot = saved_depot(f, release)
    depot.start().kill()
    depot.start()
    f.expect((got := answer(depot, NOTES)) == [("0", "0")], f"held: the depot shows {got}")
    f.require(until(lambda: depot.one("SELECT siding.release('tablet')"), 30), "kept: there is nothing to release")
    f.require(until(lambda: answer(depot, NOTES) == [("5001", "5000")], 60), f"kept: the depot shows {answer(depot, NOTES)}")
    f.expect(depot.one(f"SELECT note = {LARGE} FROM defects WHERE id = 0"), "kept: the large value has changed")
    f.expect("incomplete" in str(listed(depot)), f"listed: {listed(depot)}")


@case("loss", "UPGRADE-20")
def held_batch_of_0_3_0(f):
    """The depot has the only copy of a lost tablet's work, and releases it after its upgrade."""
    release_after_the_upgrade(f, "0.3.0")


@case("loss", "UPGRADE-20")
def held_batch_of_0_4_0(f):
    """The same from the release after."""
    release_after_the_upgrade(f, "0.4.0")


@case("held")
def held_batch_of_0_5_0(f):
    release_after_the_upgrade(f, "0.5.0")


@case("held")
def held_batch_of_0_6_0(f):
    release_after_the_upgrade(f, "0.6.0")


@case("held")
def held_batch_of_0_7_0(f):
    release_after_the_upgrade(f, "0.7.0")


@case("loss", "UPGRADE-20")
def held_batch_of_0_2_0(f):
    """The same from 0.2.0."""
    release_after_the_upgrade(f, "0.2.0")


def package_would_replace(f, node):
    (f.dir / "etc/siding").mkdir(parents=True, exist_ok=True)
    (f.dir / "etc/siding/siding.toml").write_text(f'data = "/{node.name}"\n')
    script = (RELEASES.parent.parent / "packaging/debian/preinst").read_text().replace("@FORMAT@", "10")
    return subprocess.run(["sh", "-c", script, "preinst", "upgrade"], env={**os.environ, "DPKG_ROOT": f.dir}, capture_output=True).returncode == 0


@case("loss", "UPGRADE-20")
def held_batch_of_0_1_0(f):
    """It cannot be converted, so the upgrade stops and names it. Without it, the folder opens."""
    depot = saved_depot(f, "0.1.0")
    before = contents(depot.dir)
    f.expect("siding.release" in (message := refusal(depot)), f"refuses: {message}")
    f.expect(contents(depot.dir) == before, "unchanged: the folder differs")
    f.expect(not package_would_replace(f, depot), "package: it would leave a node that cannot start")
    for path in depot.dir.glob("staging/*"):
        if str(path) in message:
            # What is left is an unfinished transfer.
            os.truncate(path, 200)
    f.expect(package_would_replace(f, depot), "package: it refuses a folder that opens")
    f.expect((got := answer(depot.start(), NOTES)) == [("0", "0")], f"held: the depot shows {got}")
