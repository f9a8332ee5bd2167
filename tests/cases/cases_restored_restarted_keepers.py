"""A tablet that meets a restored keeper only in its second run."""
import shutil

from rig import case, errors, until
from steps_photos import ATTACH, SCOPE, TABLE, back_up, delivered, local, set_mode, siding, take
from steps_strict import restart


def restore_without_photographs(f, meanwhile):
    depot = f.add("depot")
    depot.run([TABLE, SCOPE, ATTACH])
    # It asks for the word of a backup only once it is over its limit.
    tablet = f.add("tablet", [depot], (1,), ["--attachments-mb", "1"])
    take(tablet, range(6))
    f.require(until(lambda: delivered(tablet), 60), f"set-up: {errors(tablet)}")
    back_up(f, depot)
    f.require(until(lambda: local(tablet) == 5, 60), "set-up: the tablet did not hear of the backup")
    set_mode(tablet, "paused")

    depot.kill()
    for folder in depot.dir, f.dir / "nightly.backup.blobs":
        shutil.rmtree(folder)
    siding(f, "restore", "--skip-missing", "--data", depot.dir, f.dir / "nightly.backup")
    depot.flags = ["--skip-absent-peers"]
    meanwhile(depot.start())

    # This stands for a link on which the photographs take long.
    set_mode(tablet, "rows")
    f.sync()
    f.expect(until(lambda: not delivered(tablet), 6), f"reached_depot: it is true, and the depot has {local(depot)} of the tablet's 5 photographs")


@case("loss", "TOOLS-203")
def reached_depot_misses_the_restore_of_a_keeper_that_was_restarted(f):
    """The backup has all the rows, and the second start hides the restore. The keeper's questions take back no released attachment."""
    restore_without_photographs(f, restart)


@case("held")
def reached_depot_hears_of_the_restore_in_the_keepers_first_run(f):
    restore_without_photographs(f, lambda depot: None)
