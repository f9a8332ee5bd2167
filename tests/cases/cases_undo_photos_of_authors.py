"""An undo needs a photograph whose row was deleted before the bytes had left its author."""
import time

from rig import case, listed, until
from steps_photos import ATTACH, PROMPT, SCOPE, TABLE, delivered, digest, read, set_mode, take
from steps_region import regional, tablet_of
from steps_strict import restart


def undo_after_a_move(f, deleter, is_moved=True, is_regional=True):
    office = f.add("office")
    office.run([TABLE, SCOPE, ATTACH])
    depot = regional(f, "east", office, (1,), advertises=False) if is_regional else office
    tablet = tablet_of(f, "tablet", office, [depot], (1,))
    f.settle()
    set_mode(tablet, "rows")  # It stands for a link on which the bytes come long after the row.
    take(tablet, [1])
    f.sync()
    if deleter == "tablet":
        tablet.cut()
    if is_moved:
        office.rows("UPDATE photos SET region = 2")
    (tablet if deleter == "tablet" else office).rows("DELETE FROM photos")
    tablet.heal()
    f.sync()
    time.sleep(6)
    set_mode(tablet, "all")
    f.require(until(lambda: delivered(tablet), 30), "set-up: reached_depot() is false")
    undo_and_read(f, office, tablet)


def undo_and_read(f, office, tablet):
    office.rows("SELECT siding.undo(transaction_id) FROM siding.history WHERE operation = 'delete'")
    f.sync()
    until(lambda: read(office, 1) == digest(1), 65, 1)
    if not f.expect(read(office, 1) == digest(1), f"D7 D32: {read(office, 1)}, listed as {[it[0] for it in listed(office)]}; reached_depot() is {delivered(tablet)}"):
        office.rows("SELECT siding.set_scopes('tablet', ARRAY['1', '2'])")
        f.note("once the tablet is given the new scope, it is readable:", until(lambda: read(office, 1) == digest(1), 30, 1))


@case("loss", "P6-1")
def undo_gets_a_moved_photograph_that_its_connected_author_deleted(f):
    undo_after_a_move(f, "tablet")


@case("loss", "P6-1")
def undo_gets_a_moved_photograph_from_its_connected_author(f):
    undo_after_a_move(f, "office")


@case("held", "P6-1")
def undo_gets_an_unmoved_photograph_that_its_author_deleted(f):
    undo_after_a_move(f, "tablet", is_moved=False)


@case("held", "P6-1")
def undo_gets_a_moved_photograph_without_a_regional_depot(f):
    undo_after_a_move(f, "tablet", is_regional=False)


def undo_of_the_authors_delete(f, is_moved=True, is_restarted=True):
    """There is one depot, and it holds everything."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH)
    set_mode(tablet, "rows")
    take(tablet, [1])
    f.sync()
    tablet.cut()
    if is_moved:
        depot.rows("UPDATE photos SET region = 2")
    tablet.rows("DELETE FROM photos")
    if is_restarted:
        tablet.stop()
        tablet.start()
        set_mode(tablet, "rows")
    tablet.heal()
    f.sync()
    time.sleep(7)  # The depot stops asking for the bytes of a deleted row within 5 s.
    set_mode(tablet, "all")
    f.require(until(lambda: delivered(tablet), 30), "set-up: reached_depot() is false")
    undo_and_read(f, depot, tablet)


@case("loss", "P6-5")
def undo_gets_a_photograph_that_moved_while_its_author_deleted_it(f):
    undo_of_the_authors_delete(f)


@case("held", "P6-5")
def undo_gets_an_unmoved_photograph_from_a_restarted_author(f):
    undo_of_the_authors_delete(f, is_moved=False)


@case("held", "P6-5")
def undo_gets_a_moved_photograph_from_an_author_that_kept_running(f):
    undo_of_the_authors_delete(f, is_restarted=False)


def author_deletes(f, is_sent_first):
    """The author deletes a row that the depot has, and is wiped. The delete is undone."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, scopes=(1, 2), flags=PROMPT)
    set_mode(tablet, "all" if is_sent_first else "rows")
    take(tablet, [1])
    f.sync()
    f.require(not is_sent_first or until(lambda: delivered(tablet), 60), "set-up: not delivered")
    tablet.rows("DELETE FROM photos")
    f.sync()
    restart(depot)  # Or for some seconds it still wants the bytes as those of a living row.
    set_mode(tablet, "all")
    f.require(until(lambda: delivered(tablet), 60), "converges: reached_depot() stays false")
    tablet.kill()
    depot.rows("SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'")
    f.expect(until(lambda: read(depot, 1) == digest(1), 15), f"undone: reached_depot() was true, and the depot gives {read(depot, 1)}")


@case("loss", "CORE-130")
def photograph_that_its_author_deleted_outlasts_its_tablet(f):
    author_deletes(f, False)


@case("held", "CORE-130")
def delivered_photograph_that_its_author_deleted_outlasts_its_tablet(f):
    author_deletes(f, True)
