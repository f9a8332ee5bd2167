"""Tools that root runs on the service's folder."""
import os
import shutil
import signal
import subprocess

from rig import Skip, case, expected_failure
from steps_store import READINGS, comes_back, flip, insert, log, salvage, tables

NOBODY = 65534


def interrupt_a_salvage(f, node):
    """A limit on the size of files kills it at a fixed point, once it has begun to write."""
    done = subprocess.run(["prlimit", "--fsize=65536", "--core=0", f.opts.bin, "salvage", "--data", node.dir], capture_output=True)
    assert done.returncode == -signal.SIGXFSZ, done


def salvage_a_service(f, as_root, is_damaged, is_killed=False):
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
        flip(tables(depot)[-1], tables(depot)[-1].stat().st_size // 5)
    if is_killed:
        interrupt_a_salvage(f, depot)
    else:
        f.require(not salvage(f if as_root else depot.fleet, depot).returncode, "set-up: the salvage failed")
    depot.start(wait=False)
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


@expected_failure
@case("crash", "OPS-3")
def service_does_not_start_after_roots_salvage_is_killed(f):
    salvage_a_service(f, True, True, is_killed=True)


@case("held")
def service_starts_after_a_salvage_by_its_own_user(f):
    salvage_a_service(f, False, True)
