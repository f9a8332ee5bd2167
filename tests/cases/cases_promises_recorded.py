"""Short runs of the programs that record what clients see while nodes fail, and check that against every promise."""
import signal
import subprocess
import sys
from pathlib import Path

import power
from rig import case, until
from steps_store import READINGS, insert


def finds_no_violation(f, program, *more):
    """The run's folder is beside the case's, so that a failed one outlasts the case."""
    options = ["--bin", f.opts.bin, "--seed", str(f.opts.seed), "--ports", f.opts.ports, "--dir", f.dir.parent, "--seconds", "20", *more]
    done = subprocess.run([sys.executable, "-B", Path(__file__).with_name(program), *options], check=False)
    f.expect(done.returncode == 0, f"promises: {program} ended with {done.returncode}")


@case("held")
def a_record_of_clients_keeps_every_promise(f):
    """A run of record.py."""
    finds_no_violation(f, "record.py")


@case("held")
def a_record_of_crossed_features_keeps_every_promise(f):
    """A run of crossed.py."""
    finds_no_violation(f, "crossed.py")


@case("held")
def a_record_of_regional_depots_keeps_every_promise(f):
    """A run of regional.py."""
    finds_no_violation(f, "regional.py")


@case("held")
def a_record_of_months_of_ageing_keeps_every_promise(f):
    """A run of seasons.py."""
    finds_no_violation(f, "seasons.py")


@case("held")
def a_record_of_ageing_that_begins_with_an_upgrade_keeps_every_promise(f):
    """The fleet begins on 0.6.0, its first rule meets large tables, and one tablet stays behind until it is too old."""
    finds_no_violation(f, "seasons.py", "--upgrade")


@case("held")
def the_switch_for_dying_at_an_fsync_kills_a_node(f):
    """The recorded runs cannot tell a switch that does nothing from a node that had nothing to sync."""
    depot = f.add("depot", start=False)
    disk = power.Disk(power.build_library(f.dir), depot.dir)
    depot.env = disk.env
    depot.enrol().run([*READINGS, insert(1, 5000)])
    disk.die_at_fsync(1)
    depot.state("VACUUM FULL")
    f.expect(until(depot.proc.poll, 10) == -signal.SIGKILL, "dies: the node has outlived the switch")
