"""A backup to another site that takes longer than the time between two local ones."""
import subprocess
import time

from rig import case, until
from steps_backups import ROWS
from steps_store import READINGS, insert
from steps_sync import back_up, founder


def sent_slowly(f, is_overtaken):
    depot = founder(f, *READINGS, insert(1, ROWS))
    with subprocess.Popen(f.command("backup", "--data", depot.dir, "-"), stdout=subprocess.PIPE, stderr=subprocess.PIPE) as piped:
        piped.stdout.read(1000)
        depot.rows(insert(ROWS + 1, ROWS + 1))
        if is_overtaken:
            back_up(f, depot)
        _, said = piped.communicate()
    f.expect(piped.returncode == 0, f"backs-up: {said[-200:]}")


@case("stuck", "PAWL-5")
def backup_into_a_pipe_succeeds_although_a_local_one_overtakes_it(f):
    sent_slowly(f, True)


@case("held")
def backup_into_a_pipe_succeeds_beside_a_commit(f):
    sent_slowly(f, False)


def beside_a_stalled_pipe(f, rows):
    """Nobody reads the pipe. A small backup stalls at its very end, and a large one before that."""
    depot = founder(f, *READINGS, insert(1, rows))
    with subprocess.Popen(f.command("backup", "--data", depot.dir, "-"), stdout=subprocess.PIPE, stderr=subprocess.PIPE) as piped:
        piped.stdout.read(1000)
        time.sleep(3)
        with subprocess.Popen(f.command("backup", "--data", depot.dir, f"{depot.dir}.backup"), stderr=subprocess.DEVNULL) as local:
            f.expect(until(lambda: local.poll() == 0, 20), "backs-up: the local backup waits for the pipe")
            piped.communicate()


@case("stuck", "PAWL-5")
def local_backup_passes_a_pipe_that_has_stalled_near_its_end(f):
    beside_a_stalled_pipe(f, 4000)


@case("held")
def local_backup_passes_a_pipe_that_has_stalled_near_its_start(f):
    beside_a_stalled_pipe(f, ROWS)
