"""A tablet supplies a photograph that it has deleted, and that an undo has put back in a scope which it has left."""
from rig import by_hand, case, until
from steps_photos import ATTACH, PROMPT, SCOPE, TABLE, delivered, digest, files, read, set_mode, take


def undo_a_tablets_delete(f, scopes):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, "INSERT INTO photos VALUES (2, 2)", flags=PROMPT)
    set_mode(tablet, "rows")
    take(tablet, [1])
    f.sync()
    tablet.run(["DELETE FROM photos"])
    f.sync()
    depot.run([f"SELECT siding.set_scopes('tablet', ARRAY{scopes})"])
    f.require(until(lambda: tablet.rows("SELECT id FROM photos"), 60), "set-up: the tablet lacks its new scope")
    f.sync()
    if "1" not in scopes:
        until(lambda: not files(tablet), 60)
    set_mode(tablet, "all")  # Any sooner, the depot may happen to fetch the bytes before the tablet frees them.
    depot.run(["SELECT siding.undo(max(transaction_id)) FROM siding.history"])
    has_come = until(lambda: read(depot, 1) == digest(1), 60)
    f.expect(has_come, f"supplied: the tablet has {len(files(tablet))} files, and reached_depot() is {delivered(tablet)}")


@by_hand("it waits a minute for the tablet to free a file that it must keep")
@case("loss", "CORE-130")
def tablet_supplies_a_photograph_that_it_deleted_in_a_former_scope(f):
    undo_a_tablets_delete(f, ["2"])


@case("held", "CORE-130")
def tablet_supplies_a_photograph_that_it_deleted_before_it_gained_a_scope(f):
    undo_a_tablets_delete(f, ["1", "2"])
