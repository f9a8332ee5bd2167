"""Photographs that 0.5.0 has in custody, or has left over, when it is upgraded."""
from cases_upgrades_moves import begin_with_the_old_release
from rig import begins_on, case, until
from steps_photos import ATTACH, PROMPT, SCOPE, TABLE, delivered, digest, read, set_mode, take
from steps_strict import restart


@begins_on("0.5.0")
@case("loss", "CORE-130")
def photographs_that_0_5_0_owed_or_left_over_are_delivered(f):
    """Of the five, one stays, one has moved, one was deleted by each node, and one is in a scope that the tablet has lost."""
    upgrade = begin_with_the_old_release(f)
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, scopes=(1, 3), flags=PROMPT)
    set_mode(tablet, "rows")
    take(tablet, [1, 2, 3, 4])
    take(tablet, [5], region=3)
    f.sync()
    tablet.rows("DELETE FROM photos WHERE id = 3")
    depot.run(["UPDATE photos SET region = 2 WHERE id = 2", "DELETE FROM photos WHERE id = 4", "SELECT siding.set_scopes('tablet', ARRAY['1'])"])
    f.require(until(lambda: tablet.rows("SELECT id FROM photos") == [(1,)], 60), "set-up: the rows have not gone")
    f.sync()
    delivered(tablet)  # It notices the deletes.
    restart(tablet)
    upgrade()
    set_mode(tablet, "all")
    f.require(until(lambda: delivered(tablet), 60), "converges: reached_depot() stays false")
    tablet.kill()
    depot.rows("SELECT siding.undo(transaction_id) FROM siding.history WHERE operation = 'delete'")
    for row in range(1, 6):
        f.expect(until(lambda row=row: read(depot, row) == digest(row), 20), f"kept: row {row} gives {read(depot, row)}")
