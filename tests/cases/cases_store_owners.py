"""Tools that root runs on the service's folder."""
import os
import shutil
import signal
import subprocess

from rig import Skip, case, expected_failure, until
from steps_store import READINGS, comes_back, insert, log, salvage, spoil_rows

NOBODY = 65534


def interrupt_a_salvage(f, node):
    """A limit on the size of files kills it at a fixed point, once it has begun to write."""
    done = subprocess.run(["prlimit", "--fsize=65536", "--core=0", f.opts.bin, "salvage", "--data", node.dir], capture_output=True)
    assert done.returncode == -signal.SIGXFSZ, done


def start_a_salvaged_service(f, as_root, is_damaged, is_killed):
    if os.geteuid() or not shutil.which("setpriv"):
        raise Skip("cannot run a node as another user")
    f.dir.chmod(0o755)
    service, program = f.dir / "service", shutil.copy(f.opts.bin, f.dir / "siding")
    service.write_text(f'#!/bin/sh\nexec setpriv --reuid {NOBODY} --regid {NOBODY} --clear-groups "{program}" "$@"\n')
    service.chmod(0o755)
    if subprocess.run([service, "--version"], capture_output=True).returncode:
        raise Skip("another user cannot reach the scratch folder")
    depot = f.runs(f.add("depot", start=False), service)
    depot.dir.mkdir(0o700)
    os.chown(depot.dir, NOBODY, NOBODY)
    depot.start().run([*READINGS, insert(1, 30000)])
    depot.stop()
    if is_damaged:
        spoil_rows(depot, 20)
    if is_killed:
        interrupt_a_salvage(f, depot)
    else:
        f.require(not salvage(f if as_root else depot.fleet, depot).returncode, "set-up: the salvage failed")
    return depot.start(wait=False)


def salvage_a_service(f, as_root, is_damaged, is_killed=False):
    depot = start_a_salvaged_service(f, as_root, is_damaged, is_killed)
    f.require(comes_back(depot, 15), f"starts: {log(depot).splitlines()[-2:]}")
    f.expect(depot.one("SELECT count(*) FROM readings") > 29000, "whole: rows are missing")


@case("crash", "OPS-3")
def service_does_not_start_after_a_salvage_by_root(f):
    """The node has a user of its own, as the package's has."""
    salvage_a_service(f, True, True)


@case("crash", "OPS-3")
def sound_service_does_not_start_after_a_salvage_by_root(f):
    """The command says that nothing was changed."""
    salvage_a_service(f, True, False)


@case("crash", "OPS-3")
def service_asks_for_another_salvage_after_roots_is_killed(f):
    depot = start_a_salvaged_service(f, True, True, is_killed=True)
    f.expect(until(lambda: not depot.usable() and "run `siding salvage`" in str(depot.refusal), 60), f"starts: {depot.refusal}")
    depot.stop()


@expected_failure
@case("crash", "OPS-3")
def service_does_not_start_after_roots_salvage_is_killed(f):
    salvage_a_service(f, True, True, is_killed=True)


@case("held")
def service_starts_after_a_salvage_by_its_own_user(f):
    salvage_a_service(f, False, True)


@case("held", "OPS-3")
def root_salvages_a_folder_that_its_owner_cannot_reach(f):
    if os.geteuid():
        raise Skip("cannot give a folder to another user")
    f.dir.chmod(0o700)
    depot = f.add("depot")
    depot.run([*READINGS, insert(1, 30000)])
    depot.stop()
    spoil_rows(depot, 20)
    subprocess.run(["chown", "-R", f"{NOBODY}:{NOBODY}", depot.dir], check=True)
    f.expect("Kept" in salvage(f, depot).stdout, "salvages: it failed")
    f.expect({it.lstat().st_uid for it in depot.dir.rglob("*")} == {NOBODY}, "owned: some files are root's")
    depot.start()
