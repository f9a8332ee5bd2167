"""What `siding.release` may and may not give up."""
import time

from rig import answer, case, errors, listed, skewed, until
from steps_sync import DEFECTS, NOTES, back_up, comes_to, founder, leave, listening, regional_depot, restore
from steps_holds import ALL, asks_for_a_release, reaches

HELD = "SELECT name FROM siding.peers WHERE held_back"
COLLECT = ["--collect-every-ms", "200"]


def earlier_transaction_and_a_release(f, is_released, afterwards=lambda: None):
    depot = founder(f, *DEFECTS)
    mate = listening(f, "mate", [depot], (1,))
    writer, reader = f.add("writer", [depot, mate], (1, 2)), f.add("reader", [depot, mate], (1, 2))
    f.settle()
    leave(reader, depot, mate)
    writer.rows("INSERT INTO defects VALUES (1, 1, 'whole'), (2, 2, 'whole')")
    reaches(f, depot, ALL, [("1", "whole"), ("2", "whole")])
    writer.links["depot"].cut()  # A restart would make it another writer.
    writer.rows("INSERT INTO defects VALUES (3, 1, 'halved'), (4, 2, 'halved')")
    reaches(f, mate, ALL, [("1", "whole"), ("3", "halved")])
    writer.kill()
    asks_for_a_release(f, depot)
    if is_released:
        depot.rows("SELECT siding.release('mate')")
        reaches(f, depot, "SELECT count(*) FROM defects", [("3",)])
        mate.sync(5)
    afterwards()
    on_depot = answer(depot, ALL)
    depot.stop()  # Or the reader would reach it by a tunnel.
    reader.links["mate"].heal()
    f.require(until(lambda: answer(reader, ALL) or answer(reader, HELD), 60, 0.3), "set-up: the reader got nothing")
    query = "SELECT id FROM defects WHERE note = 'whole'"
    until(lambda: len(answer(reader, query)) == 1, 5, 0.3)
    time.sleep(10)
    f.note("the reader has", answer(reader, ALL), "and holds back", answer(reader, HELD))
    f.expect(len(answer(reader, query)) != 1, f"whole: the reader has {answer(reader, ALL)}, and the depot {on_depot}; listed are {listed(reader)}")


@case("wrong", "WAITS-2")
def release_tears_an_earlier_transaction_that_was_not_lost(f):
    """Half of a writer's second transaction is lost and released. A tablet then shows half of its first, which the depot has whole."""
    earlier_transaction_and_a_release(f, True)


@case("held")
def control_earlier_transaction_stays_whole_without_a_release(f):
    earlier_transaction_and_a_release(f, False)


def visitor_at_a_depot_of_another_region(f, is_released):
    office = founder(f, *DEFECTS, NOTES)
    hub = regional_depot(f, "hub", office, [], (2,))
    tablet = f.add("tablet", [office, hub], (1,))
    f.sync(hub), tablet.sync(5)
    office.stop()
    tablet.run(["BEGIN", "INSERT INTO defects VALUES (1, 1, 'a')", "INSERT INTO notes VALUES (1, 'a')", "COMMIT"])
    counts = "SELECT (SELECT count(*) FROM defects), count(*) FROM notes"
    f.require(until(lambda: answer(hub, HELD), 60, 0.3), f"set-up: the depot holds nothing back, has {answer(hub, counts)} and says {errors(hub)}; {errors(tablet)}")
    time.sleep(3)
    f.note("the regional depot says", errors(hub))
    if is_released:
        f.note("siding.release says", answer(hub, "SELECT siding.release('tablet')"))
    time.sleep(3)
    tablet.stop()
    office.start()
    hub.sync(30)
    until(lambda: answer(office, counts) == [("0", "1")], 10, 0.3)
    f.expect((got := answer(office, counts)) != [("0", "1")], f"whole: the head office has {got} defects and notes, and lists {listed(office)}")
    tablet.start()
    comes_to(f, "converges", office, counts, [("1", "1")])


@case("wrong", "WAITS-3")
def regional_depot_releases_a_scope_that_it_lacks(f):
    """Nothing is lost, and the tablet with both halves is connected. The release makes the head office show one of them."""
    visitor_at_a_depot_of_another_region(f, True)


@case("held")
def control_visitors_transaction_stays_whole_without_a_release(f):
    visitor_at_a_depot_of_another_region(f, False)


def restore_to_before_a_rule(f, wanted, skew=0, meanwhile=(), before_the_restore=lambda: None):
    depot, tablet = f.pair(DEFECTS[0], "INSERT INTO defects VALUES (1, 1, 'a'), (2, 2, 'a'), (3, 1, 'a'), (4, 2, 'a')", flags=COLLECT)
    back_up(f, depot)
    depot.run(meanwhile)
    if skew:
        depot.stop()
        depot.env = skewed(skew)
        depot.start()
    f.settle()
    depot.rows(DEFECTS[1])
    reaches(f, tablet, "SELECT count(*) FROM defects WHERE region <> 1", [("0",)])
    reaches(f, tablet, "TABLE siding.collection", [], 90)
    depot.env = {}
    before_the_restore()
    restore(f, depot)
    asks_for_a_release(f, depot)
    f.require(len(answer(depot, ALL)) == 4, "set-up: the backup lacks rows")
    depot.rows("SELECT siding.release('tablet')")
    f.sync()
    time.sleep(3)
    comes_to(f, "kept", depot, "SELECT id FROM defects ORDER BY id", [(str(key),) for key in wanted], 15)
    comes_to(f, "placed", tablet, "SELECT id FROM defects ORDER BY id", answer(depot, "SELECT id FROM defects WHERE region = 1 ORDER BY id"), 15)
    f.note("the depot lists", listed(depot))


@case("loss", "WAITS-4")
def release_erases_rows_if_the_rule_was_made_with_a_fast_clock(f):
    """The depot's clock was ten minutes ahead when it gave a table scopes. After its restore, the release erases the other regions."""
    restore_to_before_a_rule(f, [1, 2, 3, 4], skew=600)


@case("held")
def control_release_keeps_rows_if_the_clock_was_right(f):
    restore_to_before_a_rule(f, [1, 2, 3, 4], skew=-1)


@case("loss", "SYNC-310")
def release_erases_a_row_whose_region_changed_after_the_backup(f):
    """Nobody deleted defect 3, and the backup has it."""
    restore_to_before_a_rule(f, [1, 2, 3, 4], meanwhile=["UPDATE defects SET region = 2 WHERE id = 3"])


@case("held")
def control_release_keeps_a_row_whose_note_changed_after_the_backup(f):
    restore_to_before_a_rule(f, [1, 2, 3, 4], meanwhile=["UPDATE defects SET note = 'b' WHERE id = 3"])


@case("wrong", "SYNC-310")
def release_revives_a_row_that_was_deleted_after_the_backup(f):
    """The tablet had the delete, so a restore alone would not undo it."""
    restore_to_before_a_rule(f, [1, 3, 4], meanwhile=["DELETE FROM defects WHERE id = 2"])


@case("held")
def control_release_keeps_a_delete_in_the_tablets_region(f):
    restore_to_before_a_rule(f, [1, 2, 4], meanwhile=["DELETE FROM defects WHERE id = 3"])
