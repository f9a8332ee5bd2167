"""A tablet supplies a photograph that it has deleted, and that an undo has put back in a scope which it has left."""
from rig import by_hand, case, fleet, until
from steps_photos import ATTACH, PROMPT, SCOPE, TABLE, count, delivered, digest, files, read, set_mode, take
from steps_region import head_office, regional, tablet_of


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


def undo_a_delete_in_another_scope(f, is_behind_a_mate, has_regional_depot):
    office = hub = head_office(f, TABLE, SCOPE, ATTACH)
    if has_regional_depot:
        hub = regional(f, "east", office, (1, 2))
    if is_behind_a_mate:
        mate = f.add("mate", [hub], (1,), start=False)
        mate.sync_port, mate.invite = fleet.free_port(), office.one("SELECT siding.create_invite(ARRAY['1'])")
        hub = mate.start()
    author = tablet_of(f, "author", office, [hub], (1,))
    f.settle()
    set_mode(author, "rows")
    take(author, [1])
    f.require(until(lambda: count(office), 60), "set-up: the row has not arrived")
    author.cut()
    office.run(["UPDATE photos SET region = 2", "DELETE FROM photos", "SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'"])
    f.sync(*f.nodes[:-1])
    set_mode(author, "all")
    author.heal()
    has_come = until(lambda: delivered(author) and read(office, 1) == digest(1), 60)
    f.expect(has_come, f"supplied: files: {[(it.name, len(files(it))) for it in f.nodes]}, and reached_depot() is {delivered(author)}")


@case("stuck", "FLAKY-15")
def mate_passes_the_photograph_of_a_deleted_row_to_a_regional_depot(f):
    undo_a_delete_in_another_scope(f, is_behind_a_mate=True, has_regional_depot=True)


@case("held", "FLAKY-15")
def mate_passes_the_photograph_of_a_deleted_row_to_a_full_depot(f):
    undo_a_delete_in_another_scope(f, is_behind_a_mate=True, has_regional_depot=False)


@case("held", "FLAKY-15")
def author_supplies_the_photograph_of_a_deleted_row_to_a_regional_depot(f):
    undo_a_delete_in_another_scope(f, is_behind_a_mate=False, has_regional_depot=True)
