"""Short runs of the programs that record what clients see while nodes fail, and check that against every promise."""
import subprocess
import sys
from pathlib import Path

from rig import case


def finds_no_violation(f, program):
    """The run's folder is beside the case's, so that a failed one outlasts the case."""
    options = ["--bin", f.opts.bin, "--seed", str(f.opts.seed), "--ports", f.opts.ports, "--dir", f.dir.parent, "--seconds", "20"]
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
