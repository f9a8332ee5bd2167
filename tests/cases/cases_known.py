"""Failing seeds of the fault run, the simulation and the migrations, as short scripts on real nodes."""
import os
import random
import shutil
import subprocess
import time
from contextlib import contextmanager

from rig import LAN, Link, Profile, Skip, answer, case, connect, errors, expected_failure, listed, until
from steps_store import preloaded

SITES = ["CREATE TABLE sites (id int PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('sites', 'region')"]
PHOTOS = ["CREATE TABLE photos (id int PRIMARY KEY, region int NOT NULL, jpeg bytea)", "SELECT siding.set_scope_column('photos', 'region')",
          "SELECT siding.set_attachment('photos', 'jpeg')"]
PROMPTLY = ("--collect-every-ms", "100")
CONTROL = bool(os.environ.get("CONTROL"))  # Leaves out each case's trigger, so that it passes.


def copy_folder(node):
    node.stop()
    shutil.copytree(node.dir, f"{node.dir}.copy")
    node.start()


def put_back(node):
    node.stop()
    shutil.rmtree(node.dir)
    shutil.copytree(f"{node.dir}.copy", node.dir)


def take_photo(node, key, region=1, size=100_000):
    with connect(node.port) as conn:
        conn.execute("INSERT INTO photos VALUES (%s, %s, %b)", [key, region, random.Random(key).randbytes(size)])


def has_collected(node):
    return node.one("SELECT count(*) FROM siding.collection") == 0


@contextmanager
def small_disk(f, node, mb):
    """Moves the node's folder to a file system of its own."""
    node.stop()
    disk = f.dir / f"{node.name}-disk"
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mb}m", "none", disk], stderr=subprocess.DEVNULL).returncode:
        node.start()
        raise Skip("cannot mount a tmpfs")
    try:
        shutil.move(node.dir, disk / "data")
        node.dir.symlink_to(disk / "data")
        node.start()
        yield disk
        f.sound()
    finally:
        node.proc.kill()
        node.proc.wait()
        subprocess.run(["umount", "-l", disk])


def fill(disk):
    with open(disk / "ballast", "wb", buffering=0) as ballast:
        try:
            while ballast.write(bytes(4096)):
                pass
        except OSError:
            pass


@case("stuck", "KNOWN-7")
def full_tablet_never_reaches_depot(f):
    """Fault seed 60703. A full tablet has delivered all that a depot wants, and reached_depot() stays false."""
    depot, tablet = f.pair(*SITES, *PHOTOS)
    with small_disk(f, tablet, 150) as disk:
        tablet.run(["SELECT siding.set_sync_mode('rows')"])
        take_photo(tablet, 1)
        f.sync()
        tablet.cut()
        tablet.run(["SELECT siding.set_sync_mode('all')", "INSERT INTO sites VALUES (1, 1, 'the last commit')"])
        depot.run(["INSERT INTO sites VALUES (2, 1, 'news')"] + ["DELETE FROM photos"] * (not CONTROL))
        tablet.stop()
        fill(disk)
        tablet.start()
        tablet.heal()
        f.require(until(lambda: depot.one("SELECT count(*) FROM sites") == 2, 60), f"delivers: {errors(tablet)}")
        reached = until(lambda: answer(tablet, "SELECT siding.reached_depot()") == [("t",)], 60, 0.5)
        f.expect(reached, f"reached-depot: still false after 60 s, with {answer(tablet, 'TABLE siding.unsynced')} unsynced")
        (disk / "ballast").unlink()


@case("stuck", "PROM-85")
def start_on_a_full_disk_makes_the_folder_old(f):
    """Fault seed 610001. A tablet has met its depot in a run that stored nothing. It is merely behind at its next start, and must answer."""
    depot, tablet = f.pair(*SITES)
    with small_disk(f, tablet, 150) as disk:
        tablet.cut()
        tablet.rows("INSERT INTO sites VALUES (1, 1, 'the last commit')")
        tablet.stop()
        fill(disk)
        tablet.start()
        tablet.heal()
        f.require(until(lambda: depot.rows("TABLE sites"), 60), f"delivers: {errors(tablet)}")
        tablet.stop()
        (disk / "ballast").unlink()
        depot.rows("INSERT INTO sites SELECT n, 1, md5(n::text) FROM generate_series(2, 200000) n")
        tablet.heal(Profile(0.128, 20, 0))
        tablet.start(wait=False)
        f.expect(until(tablet.usable, 60, 0.2), f"answers: {getattr(tablet, 'refusal', None)}")
        tablet.heal(LAN)
        tablet.ready()


FULL_AT_THE_COUNT = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int fails(const void *bytes, size_t n) { return n < 2048 && memmem(bytes, n, "net/self", 8) && (errno = ENOSPC); }
ssize_t write(int fd, const void *bytes, size_t n) { return fails(bytes, n) ? -1 : syscall(SYS_write, fd, bytes, n); }
"""


@case("stuck", "PROM-85")
def disk_that_fills_as_a_start_is_counted_makes_the_folder_old(f):
    """A folder that is taken for old skips commit numbers."""
    depot, tablet = f.pair(*SITES)
    tablet.cut()
    tablet.rows("INSERT INTO sites VALUES (1, 1, 'the last commit')")
    tablet.stop()
    tablet.env = {"LD_PRELOAD": preloaded(f, FULL_AT_THE_COUNT)}
    tablet.heal()
    tablet.start(wait=False)
    f.require(until(lambda: depot.rows("TABLE sites"), 60), "delivers: not on a full disk")
    tablet.kill()
    tablet.env = {}
    f.sync(tablet.start())
    tablet.rows("INSERT INTO sites VALUES (2, 1, 'the next')")
    f.expect((number := tablet.one("SELECT siding.last_commit()")) == 2, f"not-old: its next commit is number {number}")


@case("wrong", "KNOWN-6")
def seen_update_listed_after_overtaking(f):
    """Like fault seed 70721. A tablet updates a row and deletes it. After two restores the update is listed as update_delete."""
    first = f.add("first", flags=PROMPTLY)
    first.run([*SITES, "INSERT INTO sites VALUES (1, 1, 'old')"])
    second = f.add("second", [first], flags=PROMPTLY)
    tablet = f.add("tablet", [second], (1,), flags=PROMPTLY)
    f.settle()
    copy_folder(second)
    first.run([f"INSERT INTO sites VALUES (2, 1, 'half'), (3, {1 if CONTROL else 2}, 'other half')"])
    f.sync()
    tablet.run(["UPDATE sites SET note = 'seen by the delete' WHERE id = 1"])
    copy_folder(tablet)
    tablet.run(["DELETE FROM sites WHERE id = 1"])
    f.sync()
    f.require(until(lambda: all(map(has_collected, f.nodes)), 60), "set-up: the row was not collected")

    second.cut()
    put_back(tablet)
    put_back(second)
    second.start(wait=False)
    tablet.start(wait=False)
    time.sleep(10)  # The tablet's batch is held back for the other half, and its update passes it.
    second.heal()
    for node in f.nodes:
        node.ready()
    f.sync()
    f.agree(f.nodes, ["SELECT * FROM sites WHERE region = 1 ORDER BY id"])
    time.sleep(20)  # An audit
    for node in f.nodes:
        f.expect(listed(node) == [], f"conflicts: {node.name} lists {listed(node)}")


@case("wrong", "KNOWN-11")
def dropped_enum_column_listed_under_stale_label(f):
    """Migration seed 110353. A late value of a dropped domain over an enum is listed under the label that it had before a rename."""
    depot, tablet = f.pair("CREATE TYPE grade AS ENUM ('low', 'high')", "CREATE DOMAIN rated AS grade",
                           "CREATE TABLE items (id int PRIMARY KEY, grade rated)")
    tablet.cut()
    tablet.run(["INSERT INTO items VALUES (1, 'high')"])
    depot.run(["ALTER TABLE items DROP grade", "ALTER TYPE grade RENAME VALUE 'high' TO 'top'", "ALTER TYPE grade RENAME VALUE 'low' TO 'high'"])
    depot.run(["DROP DOMAIN rated", "DROP TYPE grade"] * (not CONTROL))
    tablet.heal()
    f.sync()
    found = answer(depot, "SELECT row_data ->> 'grade' FROM siding.conflicts")
    f.expect(found == [("top",)], f"listed: {found}")


NO_HISTORY = ["--history-days", "0"]


def photo_files(node):
    return [path for path in (node.dir / "blobs").rglob("*-100000")]


def frees(writer, nodes, seconds):
    """The nodes that still have a photograph's file after this long. A write each second keeps them from being idle."""
    def keeping():
        writer.run(["UPDATE sites SET note = clock_timestamp() WHERE id = 1"])
        return {node.name: len(photo_files(node)) for node in nodes if photo_files(node)}
    until(lambda: not keeping(), seconds, 1)
    return keeping()


@case("held")
def deleted_photos_are_freed_over_live_connections(f):
    """What the fault run no longer checks: the files go although no connection ends and no week passes."""
    first = f.add("first", flags=NO_HISTORY)
    first.run([*SITES, *PHOTOS, "INSERT INTO sites VALUES (1, 1, 'old')"])
    second = f.add("second", [first], flags=NO_HISTORY)
    third = f.add("third", [first, second], flags=NO_HISTORY)
    tablets = [f.add(f"tablet{region}", [second, third], (region,)) for region in (1, 2)]
    f.settle()
    for key in range(20):
        take_photo(tablets[key % 2], key, 1 + key % 2)
    f.require(until(lambda: all(len(photo_files(n)) == 20 for n in (first, second, third)), 60), "set-up: the depots lack photographs")
    first.run(["DELETE FROM photos"])
    kept = frees(first, f.nodes, 90)
    f.expect(not kept, f"freed: {kept} after 90 s")


@case("promise", "KNOWN-2")
def broken_upload_keeps_deleted_photos_for_weeks(f):
    """Fault seed 125009. Two mates return together and one is lost half way. Its depot then frees no file that it had at that moment."""
    depot, lost = f.pair(*SITES, *PHOTOS, "INSERT INTO sites VALUES (1, 1, 'old')", flags=NO_HISTORY)
    mate = f.add("mate", [depot], (1,))
    for key in range(10):
        take_photo(depot, key, region=2)
    f.settle()
    returning = [lost] if CONTROL else [lost, mate]
    for first, tablet in zip((100_000, 200_000), returning):
        tablet.cut()
        tablet.run([f"INSERT INTO sites SELECT n, 1, md5(n::text) || md5(n::text || 'x') FROM generate_series({first}, {first} + 99999) n"])
    sent = lost.links["depot"].stats()["up_delivered"]
    for tablet in returning:
        tablet.heal(Profile(5, 20, 0))
    f.require(until(lambda: lost.links["depot"].stats()["up_delivered"] > sent + 2_000_000, 60, 0.02), "set-up: the upload did not begin")
    lost.kill()
    f.require(mate.sync(), f"set-up: {errors(mate)}")
    f.require(depot.one("SELECT count(*) FROM sites WHERE id BETWEEN 100000 AND 199999") == 0, "set-up: the upload was not broken off")

    depot.run(["DELETE FROM photos", "SELECT siding.revoke('tablet')"])
    time.sleep(2)  # The revocation ends the silent connection, which may keep files for ten minutes.
    kept = frees(depot, [depot], 75)
    f.expect(not kept, f"freed: {kept} after 75 s")


@case("promise", "KNOWN-2")
def revoked_tablet_that_had_fallen_silent_keeps_deleted_photos(f):
    """The depot keeps a silent peer's connection for ten minutes, with its snapshots. A revocation must end that too."""
    depot, lost = f.pair(*SITES, *PHOTOS, "INSERT INTO sites VALUES (1, 1, 'old')", flags=[*NO_HISTORY, "--collect-every-ms", "200"])
    take_photo(depot, 1, region=2)
    f.settle()
    lost.kill()
    depot.run(["UPDATE sites SET note = 'new'"])
    f.require(until(lambda: not depot.rows("SELECT FROM siding.peers WHERE connected"), 60), "set-up: the tablet is still connected")
    time.sleep(20)  # Until then the timer of its first audit would wake the session, which then notices by itself.
    depot.run(["DELETE FROM photos", "SELECT siding.revoke('tablet')"])
    kept = frees(depot, [depot], 40)
    f.expect(not kept, f"freed: {kept} after 40 s")


@case("stuck", "KNOWN-1")
def absent_tablet_stops_two_depots_syncing(f):
    """A tablet's link to one depot fails in the middle of a large value. That depot then takes nothing from the other, which has it all."""
    first = f.add("first")
    first.run([*SITES, "CREATE TABLE scans (id int PRIMARY KEY, region int NOT NULL, page bytea)", "SELECT siding.set_scope_column('scans', 'region')",
               "CREATE TABLE log (id int PRIMARY KEY, entry text)"])
    second = f.add("second", [first])
    tablet = f.add("tablet", [second], (1,))
    tablet.stop()
    tablet.links["first"] = Link(f.emu, first.sync_port, LAN)
    tablet.start()
    for depot in (first, second):  # A depot that has only one peer trims no offers.
        f.add(f"crew-of-{depot.name}", [depot], (3,))
    f.settle()
    second.cut()
    tablet.links["first"].cut()
    tablet.links["second"].heal(Profile(1, 20, 0))
    time.sleep(8)  # The tablet turns to the second depot.
    with connect(tablet.port) as conn:
        conn.execute("INSERT INTO scans VALUES (1, 1, %b)", [random.Random(1).randbytes(5_000_000)])
        time.sleep(1)
        if not CONTROL:
            conn.execute("INSERT INTO log VALUES (1, 'scanned')")  # It is in another scope, and waits behind the value.
    time.sleep(3)
    tablet.links["second"].cut()
    tablet.links["first"].heal()
    f.require(until(lambda: first.one("SELECT count(*) FROM scans") == 1, 30), "set-up: the value did not reach the first depot")
    f.require(second.one("SELECT count(*) FROM scans") == 0, "set-up: the value came too soon")
    tablet.stop()

    # Otherwise the first depot's batch would bring the value, which would free the tablet's.
    first.run(["UPDATE scans SET page = NULL", "INSERT INTO sites SELECT n, 2, 'another region' FROM generate_series(1, 5000) n"])
    second.heal()
    f.agree([first, second], ["SELECT count(*) FROM sites", "SELECT id FROM scans", "SELECT count(*) FROM log"], 75)
