"""A full tablet has given up a scope on hearsay, and the depot is then restored from before that change."""
import shutil
import time

from rig import answer, case, errors, expected_failure, until
from steps_crews import UNFITTING, leave_free
from steps_photos import MB, PROMPT, SCOPE, TABLE, back_up, siding, take
from steps_store import log, small_disk
from steps_sync import founder

IDS = "SELECT id FROM photos ORDER BY 1"


def restored_beside_a_full_tablet(f, is_narrowed):
    depot = founder(f, TABLE, SCOPE, flags=PROMPT)
    tablet = f.add("tablet", [depot], (1, 2), PROMPT)
    take(tablet, [101], 1000, region=2)
    f.settle()
    f.require(back_up(f, depot).returncode == 0, "set-up: no backup")
    tablet.stop()
    with small_disk(f, tablet, 100) as disk:
        tablet.start()
        leave_free(disk, 15 * MB)
        take(depot, [1], 25 * MB)
        f.require(until(lambda: UNFITTING in log(tablet), 60), "set-up: it fits")
        tablet.rows("INSERT INTO photos VALUES (2, 1)")
        if is_narrowed:
            depot.rows("SELECT siding.set_scopes('tablet', ARRAY['1'])")
            until(lambda: answer(tablet, IDS) == [("2",)], 10)
        time.sleep(4)
        depot.kill()
        shutil.rmtree(depot.dir)
        f.require(siding(f, "restore", "--data", depot.dir, f.dir / "nightly.backup").returncode == 0, "set-up: no restore")
        depot.start(wait=False)
        f.expect(until(depot.usable, 20), f"answers: the restored depot is connected to its only tablet, and says {depot.refusal}")
        (disk / "video").unlink()
        f.expect(until(lambda: answer(tablet, IDS) == answer(depot, IDS) == [("2",), ("101",)], 60, 0.5), f"converges: with room again, {errors(tablet)}")
        tablet.stop()


@expected_failure
@case("stuck", "CRAMP-5")
def restored_depot_answers_beside_a_full_tablet_that_gave_up_a_scope(f):
    restored_beside_a_full_tablet(f, True)


@case("held")
def restored_depot_answers_beside_a_full_tablet_that_kept_its_scopes(f):
    restored_beside_a_full_tablet(f, False)
