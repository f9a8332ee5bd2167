"""One backup makes a photograph safe, although the only depot has let go of its row just before."""
from rig import case, until
from steps_photos import ATTACH, SCOPE, TABLE, back_up, delivered, digest, read, restore, take


def is_safe_after(f, sql):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH)
    take(tablet, [1])
    f.require(until(lambda: delivered(tablet), 60), "set-up: it was not delivered")
    f.require(not tablet.one("SELECT siding.is_safe()"), "truthful: it is safe with no backup")
    depot.rows(sql)
    f.sync()
    f.require(back_up(f, depot).returncode == 0, "set-up: the backup failed")
    f.require(until(lambda: tablet.one("SELECT siding.is_safe()"), 45), "safe: not after a backup that has the file")
    tablet.kill()
    restore(f, depot)
    return depot


@case("stuck", "GAUGE-1")
def photograph_of_a_dropped_table_is_safe_after_one_backup(f):
    is_safe_after(f, "DROP TABLE photos")


@case("stuck", "GAUGE-1")
def deleted_photograph_is_safe_after_one_backup(f):
    """The tablet is then wiped, and the restored depot undoes the delete."""
    depot = is_safe_after(f, "DELETE FROM photos")
    depot.rows("SELECT siding.undo(transaction_id) FROM siding.history WHERE operation = 'delete'")
    f.expect(until(lambda: read(depot, 1) == digest(1), 20), f"kept: it gives {read(depot, 1)}")


@case("held")
def control_photograph_of_an_updated_row_is_safe_after_one_backup(f):
    depot = is_safe_after(f, "UPDATE photos SET note = 'seen'")
    f.expect(read(depot, 1) == digest(1), f"kept: it gives {read(depot, 1)}")
