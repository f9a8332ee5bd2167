"""`reached_depot()` after a depot's salvage."""
import time

from rig import Profile, answer, case, until
from steps_backups import COUNT, ROWS
from steps_photos import delivered
from steps_region import calls
from steps_store import READINGS, insert, overwrite, salvage, segments
from steps_sync import comes_to

CACHE = ["CREATE TABLE cache (id int PRIMARY KEY, note text)", "SELECT siding.set_replication('cache', 'local')",
         f"INSERT INTO cache SELECT i, md5(i::text) FROM generate_series(1, {ROWS}) i"]


def damaged_while_away(f, statements=()):
    depot, tablet = f.pair(*READINGS)
    tablet.rows(insert(1, ROWS))
    f.settle()
    tablet.cut()
    depot.run(statements)
    depot.stop()
    depot.start().stop()
    for path in segments(depot):
        overwrite(path, path.stat().st_size // 5, bytes(path.stat().st_size // 2))
    salvage(f, depot)
    f.require(depot.start().one(COUNT) < ROWS, "set-up: no row is lost")
    return depot, tablet


def repaired(f, has_local_table):
    depot, tablet = damaged_while_away(f, CACHE * has_local_table)
    tablet.heal()
    tablet.rows("SELECT siding.sync_now()")
    f.require(comes_to(f, "set-up", depot, COUNT, [(str(ROWS),)]), "set-up: the depot was not repaired")
    tablet.rows(insert(ROWS + 1, ROWS + 1))
    f.sync()
    listed = answer(depot, "SELECT table_name FROM siding.conflicts WHERE kind = 'incomplete'")
    f.expect(until(lambda: delivered(tablet), 15, 0.5), f"advances: reached_depot() is false, the depot has all rows, and lists losses in {listed}")


@case("stuck", "PAWL-4")
def work_has_reached_a_repaired_depot_that_has_also_lost_local_rows(f):
    repaired(f, True)


@case("held")
def work_has_reached_a_repaired_depot_that_has_lost_nothing_else(f):
    repaired(f, False)


def replaced(f, is_revoked):
    """A new depot takes the damaged one's rows and heads, and then its place. The tablet calls it over a thin link."""
    depot, tablet = damaged_while_away(f)
    second = f.add("second", [depot])
    f.sync(second)
    depot.stop()
    second.run(["SELECT siding.revoke('depot', force => true)"] * is_revoked)
    tablet.stop()
    calls(f, tablet, second).heal(Profile(0.1, 60, 0))
    tablet.start()
    f.require(until(lambda: tablet.one("SELECT count(*) FROM siding.conflicts WHERE kind = 'incomplete'"), 60), "set-up: the tablet has not heard of the loss")
    time.sleep(5)
    has_reached, left = delivered(tablet), second.one(COUNT)
    f.expect(not has_reached or left == ROWS, f"not-late: reached_depot() is true, and the only depot has {left} of {ROWS} rows")


@case("wrong", "PAWL-6")
def rows_in_a_hole_have_not_reached_the_successor_of_a_revoked_depot(f):
    replaced(f, True)


@case("held")
def rows_in_a_hole_have_not_reached_the_successor_of_a_stopped_depot(f):
    replaced(f, False)
