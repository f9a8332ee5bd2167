"""Held batches in a merge that fails."""
import time

from rig import answer, case, errors, listed, until
from steps_crews import JOBS, UNFITTING, fill, leave_free
from steps_photos import MB
from steps_store import log, small_disk
from steps_sync import comes_to, founder, listening


def held_work_is_merged(f, is_full):
    """The depot holds a tablet's work back for the other half of the foreman's transaction. The tablet is destroyed, and the foreman comes."""
    depot = founder(f, *JOBS)
    foreman = listening(f, "foreman", [depot], (1, 2))
    tablet = f.add("tablet", [depot, foreman], (1,))
    f.settle()
    depot.stop()
    with small_disk(f, depot, 300) as disk:
        foreman.cut()
        foreman.rows("INSERT INTO jobs VALUES (10, 1), (11, 2)")
        comes_to(f, "set-up", tablet, "SELECT id FROM jobs WHERE id = 10", [("10",)])
        foreman.stop()
        tablet.rows(f"BEGIN; UPDATE jobs SET note = 'done' WHERE id = 10; {fill(1, 60000)}; COMMIT")
        depot.start()
        tablet.rows("SELECT siding.sync_now()")
        comes_to(f, "set-up", depot, "SELECT name FROM siding.peers WHERE held_back", [("tablet",)])
        time.sleep(3)
        tablet.kill()
        leave_free(disk, (1 if is_full else 200) * MB)
        foreman.start().heal()
        f.require(until(lambda: UNFITTING in log(depot) or answer(depot, "SELECT id FROM jobs WHERE id = 11") == [("11",)], 60), f"set-up: {errors(foreman)}")
        (disk / "video").unlink()
        comes_to(f, "set-up", depot, "SELECT id FROM jobs WHERE id = 11", [("11",)])
        work = "SELECT count(note) FROM jobs"
        until(lambda: answer(depot, work) == [("60001",)], 15, 1)
        f.expect((found := answer(depot, work)) == [("60001",)], f"kept: the depot had 60,001 rows of the tablet's, and now has {found}; it lists {listed(depot)}")


@case("loss", "CREW-9")
def held_work_of_a_lost_tablet_outlasts_a_merge_that_does_not_fit(f):
    held_work_is_merged(f, True)


@case("held")
def held_work_of_a_lost_tablet_is_merged_on_a_disk_with_room(f):
    held_work_is_merged(f, False)


@case("loss", "CREW-9")
def released_work_of_a_lost_tablet_is_merged_once_there_is_room_again(f):
    """No sender is left to offer anything, so the depot must try again by itself."""
    depot = founder(f, *JOBS)
    foreman = listening(f, "foreman", [depot], (1, 2))
    tablet = f.add("tablet", [depot, foreman], (1,))
    f.settle()
    depot.stop()
    with small_disk(f, depot, 300) as disk:
        foreman.cut()
        foreman.rows("INSERT INTO jobs VALUES (10, 1), (11, 2)")
        comes_to(f, "set-up", tablet, "SELECT id FROM jobs WHERE id = 10", [("10",)])
        foreman.kill()
        tablet.rows(f"BEGIN; UPDATE jobs SET note = 'done' WHERE id = 10; {fill(1, 60000)}; COMMIT")
        depot.start()
        tablet.rows("SELECT siding.sync_now()")
        comes_to(f, "set-up", depot, "SELECT name FROM siding.peers WHERE held_back", [("tablet",)])
        time.sleep(3)
        tablet.kill()
        leave_free(disk, MB)
        depot.rows("SELECT siding.release('tablet')")
        f.require(until(lambda: UNFITTING in log(depot), 30), "set-up: the merge has not failed")
        (disk / "video").unlink()
        comes_to(f, "kept", depot, "SELECT count(note) FROM jobs", [("60001",)], 20)
