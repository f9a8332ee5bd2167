"""Restored nodes that wait for a peer with which they will never sync."""
import shutil
from pathlib import Path

from rig import case, until
from steps_sync import DEFECTS, TWO_DEFECTS, back_up, restore


def answers_or_says_why(f, tablet, *words):
    restore(f, tablet, wait=False)
    if not until(tablet.usable, 15):
        f.expect(any(word in str(tablet.refusal) for word in words), f"answers: beside a running depot, {tablet.refusal}")
        tablet.skip_absent_peers()
        tablet.ready()


def restore_in_mode(f, mode):
    _, tablet = f.pair(*DEFECTS, TWO_DEFECTS)
    tablet.rows(f"SELECT siding.set_sync_mode('{mode}')")
    back_up(f, tablet)
    answers_or_says_why(f, tablet, "paused")


@case("stuck", "TOOLS-23")
def tablet_that_was_backed_up_while_paused_never_answers(f):
    """It waits for a sync, and only a login can end the pause."""
    restore_in_mode(f, "paused")


@case("held", "TOOLS-23")
def tablet_that_was_backed_up_while_syncing_rows_answers(f):
    restore_in_mode(f, "rows")


@case("stuck", "TOOLS-23")
def restored_tablet_waits_for_the_depot_that_has_revoked_it(f):
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS)
    back_up(f, tablet)
    depot.rows("SELECT siding.revoke('tablet')")
    answers_or_says_why(f, tablet, "revoked", "shut out")


@case("stuck", "FLAKY-4")
def restored_tablet_answers_once_its_depot_has_its_own_copy(f):
    """The tablet connects while the depot is still joining, and keeps that connection."""
    office = f.add("office")
    office.run([*DEFECTS, TWO_DEFECTS])
    depot = f.add("depot", [office])
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    back_up(f, tablet)
    tablet.cut()
    depot.kill()
    shutil.rmtree(depot.dir)
    depot.cut()
    depot.invite = office.one("SELECT siding.create_invite()")
    depot.start(wait=False)
    log = Path(f"{tablet.dir}.log")
    log.unlink()
    restore(f, tablet, wait=False)
    tablet.heal()
    f.require(until(lambda: " connected " in log.read_text(), 60), "set-up: the tablet did not reach the depot")
    depot.heal()
    f.require(until(depot.usable, 60), "set-up: the depot did not join")
    f.expect(until(tablet.usable, 30), "answers: not beside a depot that has every row")
