"""Who is sent a photograph that no row refers to any more, and who keeps it."""
import time

from rig import case, listed, until
from steps_photos import ATTACH, MB, PROMPT, SCOPE, TABLE, back_up, count, delivered, digest, files, go_offline, read, restore, set_mode, take
from steps_region import regional, tablet_of
from steps_strict import restart

DELETE = "DELETE FROM photos WHERE id = 1"
UNDO = "SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'"


def delete_offline(f, restarts):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=PROMPT)
    go_offline(tablet)
    take(tablet, [1, 2])
    if restarts:
        restart(tablet)
    tablet.rows(DELETE)
    if restarts:
        restart(tablet)
    tablet.heal()
    f.require(until(lambda: delivered(tablet), 60), "converges: reached_depot() stays false")
    f.expect(len(files(depot)) == 1 and read(depot, 2) == digest(2), f"not sent: the depot has {len(files(depot))} files")


@case("promise")
def photograph_whose_reference_never_left_its_tablet_is_not_sent(f):
    delete_offline(f, restarts=False)


@case("promise")
def photograph_whose_reference_never_left_its_restarted_tablet_is_not_sent(f):
    delete_offline(f, restarts=True)


@case("loss")
def photograph_that_was_taken_offline_is_owed_once_its_row_has_synced(f):
    """The tablet crashes after that contact, and is offline again when it deletes the row."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=PROMPT)
    go_offline(tablet)
    set_mode(tablet, "rows")
    take(tablet, [1])
    tablet.heal()
    f.require(until(lambda: count(depot), 60), "set-up: the row has not come")
    tablet.cut()
    tablet.kill()
    tablet.start().rows(DELETE)
    tablet.heal()
    f.sync()
    restart(depot)  # Or for some seconds it still wants the bytes as those of a living row.
    set_mode(tablet, "all")
    f.require(until(lambda: delivered(tablet), 60), "converges: reached_depot() stays false")
    tablet.kill()
    depot.rows(UNDO)
    f.expect(until(lambda: read(depot, 1) == digest(1), 30), f"undone: {read(depot, 1)}")


def delete_before_the_bytes_come(f, office, tablet, statements, ids=(1,), size=200_000):
    set_mode(tablet, "rows")
    take(tablet, ids, size)
    f.sync()
    office.run(statements)
    f.sync()
    for depot in f.nodes[:-1]:
        restart(depot)
    set_mode(tablet, "all")


@case("loss")
def tablet_keeps_a_deleted_photograph_until_the_only_keeper_has_backed_it_up(f):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=[*PROMPT, "--history-days", "1"])
    delete_before_the_bytes_come(f, depot, tablet, [DELETE])
    f.require(until(lambda: delivered(tablet), 60), "converges: reached_depot() stays false")
    f.expect(not until(lambda: not files(tablet), 3), "kept: the tablet let go on one receipt")
    f.require(back_up(f, depot).returncode == 0, "backs-up: it failed")
    f.expect(until(lambda: not files(tablet), 60), f"freed: {files(tablet)}")
    tablet.kill()
    restore(f, depot)
    depot.rows(UNDO)
    f.expect(until(lambda: read(depot, 1) == digest(1), 30), f"undone: {read(depot, 1)}")


@case("promise")
def deleted_photographs_count_against_the_quota(f):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=["--peer-quota-mb", "2"])
    delete_before_the_bytes_come(f, depot, tablet, ["DELETE FROM photos"], range(20), MB)
    f.require(until(lambda: len(files(depot)) >= 2, 60), "set-up: nothing has come")
    f.expect(not until(lambda: delivered(tablet), 8) and len(files(depot)) < 20, f"limited: the depot has {len(files(depot))} of 20 MB")


def two_regional_keepers_sign(f):
    """The row has moved to a scope that neither holds, and was deleted there. The head office is sent no file."""
    office = f.add("office", flags=PROMPT)
    office.run([TABLE, SCOPE, ATTACH])
    east = regional(f, "east", office, (1,), flags=PROMPT, advertises=False)
    north = regional(f, "north", office, (1,), through=[office, east], flags=PROMPT, advertises=False)
    tablet = tablet_of(f, "tablet", office, [east], (1,), PROMPT)
    f.settle()
    set_mode(tablet, "rows")
    take(tablet, [1])
    f.sync()
    office.run(["UPDATE photos SET region = 2", DELETE])
    f.sync()
    restart(office)
    set_mode(office, "rows")
    set_mode(tablet, "all")
    f.require(until(lambda: delivered(tablet) and not files(tablet), 60), f"set-up: {[(it.name, len(files(it))) for it in f.nodes]}")
    tablet.kill()
    f.require(not files(office), "set-up: the head office has the file")
    return office, east, north


def undo_and_read(f, depot, call=UNDO):
    depot.rows(call)
    f.expect(until(lambda: read(depot, 1) == digest(1), 60), f"undone: {read(depot, 1)}; {[(it.name, len(files(it))) for it in f.nodes]}")
    f.expect(until(lambda: not listed(depot), 60), f"unlisted: {listed(depot)}")


@case("loss", "CORE-433")
def third_keeper_asks_for_a_deleted_photograph_by_its_old_name(f):
    office, east, _ = two_regional_keepers_sign(f)
    east.kill()
    set_mode(office, "all")
    undo_and_read(f, office)


@case("loss", "CORE-435")
def keepers_that_give_up_a_scope_hand_over_its_deleted_photographs(f):
    office, east, north = two_regional_keepers_sign(f)
    set_mode(office, "all")
    back_up(f, office)  # Or the scope would only be hidden.
    office.run([f"SELECT siding.set_scopes('{name}', ARRAY['3'])" for name in ("east", "north")])
    f.expect(until(lambda: [it for it in files(office) if not it.suffix], 60), "handed over: the head office has no whole file")
    east.kill()
    north.kill()
    undo_and_read(f, office)


@case("loss", "CORE-433")
def regional_keeper_keeps_a_delivered_photograph_that_is_deleted_in_another_scope(f):
    """Its own history lacks the delete, and the head office has yet to fetch the file."""
    office = f.add("office")
    office.run([TABLE, SCOPE, ATTACH])
    east = regional(f, "east", office, (1,), flags=PROMPT, advertises=False)
    tablet = tablet_of(f, "tablet", office, [east], (1,))
    f.settle()
    set_mode(office, "rows")
    take(tablet, [1])
    f.require(until(lambda: delivered(tablet) and count(office), 60), "set-up: not delivered")
    tablet.kill()
    office.rows("UPDATE photos SET region = 2")
    f.sync(east)
    office.rows(DELETE)
    f.sync(east)
    restart(office)
    time.sleep(3)  # The collector has been round.
    set_mode(office, "all")
    undo_and_read(f, office)


@case("stuck", "CORE-130")
def deleted_photograph_of_an_unscoped_table_reaches_a_regional_keeper(f):
    """The head office is down."""
    office = f.add("office")
    office.run([TABLE, ATTACH])
    east = regional(f, "east", office, (1,), advertises=False)
    tablet = tablet_of(f, "tablet", office, [east], (1,))
    f.settle()
    delete_before_the_bytes_come(f, office, tablet, [DELETE])
    office.stop()
    f.require(until(lambda: delivered(tablet), 60), "converges: reached_depot() stays false")
    tablet.kill()
    undo_and_read(f, office.start())


@case("stuck")
def reassigned_tablet_delivers_a_photograph_of_a_scope_that_its_depot_lacks(f):
    """It had reached that scope's depot by a tunnel, which its rows no longer need."""
    office = f.add("office")
    office.run([TABLE, SCOPE, ATTACH])
    west = regional(f, "west", office, (1,), advertises=False)
    tablet = tablet_of(f, "tablet", office, [west], (1, 2))
    f.settle()
    set_mode(tablet, "rows")
    take(tablet, [1], region=2)
    f.require(until(lambda: count(office), 60), "set-up: the row has not come")
    office.rows("SELECT siding.set_scopes('tablet', ARRAY['1'])")
    f.require(until(lambda: list(tablet.dir.glob("blobs/kept/*")), 60), "set-up: the tablet has not dropped the scope")
    restart(tablet)
    set_mode(tablet, "all")
    f.expect(until(lambda: delivered(tablet), 60) and read(office, 1) == digest(1), f"delivered: {read(office, 1)}")


@case("held", "FIELD-3")
def photograph_that_an_undo_has_put_back_is_read_from_a_tablet_that_syncs_only_rows(f):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH)
    set_mode(tablet, "rows")
    take(tablet, [1])
    f.sync()
    depot.run([DELETE, UNDO])
    f.sync()
    f.expect(until(lambda: read(depot, 1) == digest(1), 30), f"undone: {read(depot, 1)}")


@case("loss", "CORE-433")
def undelete_gets_a_photograph_by_its_old_name(f):
    office, *_ = two_regional_keepers_sign(f)
    set_mode(office, "all")
    undo_and_read(f, office, UNDO.replace("undo", "undelete"))
