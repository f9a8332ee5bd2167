"""What a depot shows while a release has it rescue the rows of a lost move."""
import time

from cases_sync_lost_moves import lose_the_move
from rig import by_hand, case, connect, until
from steps_schema import ask
from steps_sync import DEFECTS, bulk

ROWS, LATE = 30_000, "UPDATE defects SET note = 'late' WHERE id = 100"
# The tablet's batch has the move's deletes.
IS_OVER = "SELECT bool_and(in_sync) AND NOT EXISTS (SELECT FROM siding.rules WHERE rule = 'closed_rows') FROM siding.peers"


def shows_all_rows_until_the_late_one(f, depot):
    counts = set()
    with connect(depot.port) as client:
        def is_over():
            count, late = client.execute("SELECT count(*), bool_or(note = 'late') FROM defects").fetchone()
            counts.add(count)
            return late and client.execute(IS_OVER).fetchone()[0]
        f.require(until(is_over, 60, 0.01), "set-up: the late update has not come")
    f.expect(counts == {ROWS}, f"shown: nobody has deleted a row, and the depot has counted {sorted(counts)}")


@by_hand("it must catch a gap of about a second")
@case("wrong", "CORE-304")
def table_is_empty_between_a_release_and_the_rescue(f):
    """The merge takes the closed rows away, and only a later commit inserts their successors."""
    depot, tablet = f.pair(DEFECTS[0], bulk(3, ROWS))
    lose_the_move(f, depot, tablet, LATE)
    depot.rows("SELECT siding.release('tablet')")
    shows_all_rows_until_the_late_one(f, depot)


def answers_or_times_out(f, sql, wanted):
    depot, tablet = f.pair(DEFECTS[0], bulk(3, ROWS))
    lose_the_move(f, depot, tablet, LATE)
    with connect(depot.port) as client:
        def is_over():
            f.require((got := ask(client, sql)) in (wanted, "ERROR 57014"), f"shown: nobody has deleted a row, and the depot says {got}")
            return depot.one(IS_OVER)
        client.execute("SELECT siding.release('tablet'); SET statement_timeout = 50")
        f.require(until(is_over, 60, 0.01), "set-up: the late update has not come")


@by_hand("it must catch a gap of about a second")
@case("wrong", "CORE-304")
def count_that_times_out_before_the_rescue_fails(f):
    answers_or_times_out(f, "SELECT count(*) FROM defects", [(str(ROWS),)])


@by_hand("it must catch a gap of about a second")
@case("wrong", "CORE-304")
def look_up_that_times_out_before_the_rescue_fails(f):
    answers_or_times_out(f, "SELECT region FROM defects WHERE id = 101", [("3",)])


@case("held")
def control_move_that_is_not_lost_shows_all_rows(f):
    depot, tablet = f.pair(DEFECTS[0], bulk(3, ROWS))
    tablet.cut()
    depot.rows("SELECT siding.set_scope_column('defects', 'region', freeze => true)")
    tablet.rows(LATE)
    tablet.heal()
    shows_all_rows_until_the_late_one(f, depot)
    f.require(until(lambda: shows_all_rows_until_the_late_one(f, depot) or not tablet.rows("TABLE defects LIMIT 1"), 60, 0.01), "set-up: no move")


@by_hand("it must catch a gap of about a second")
@case("wrong", "CORE-304")
def table_is_empty_after_a_crash_before_the_rescue(f):
    """The depot is killed again and again after the release, each time a little later. No login may find rows missing."""
    depot, tablet = f.pair(DEFECTS[0], bulk(3, ROWS))
    lose_the_move(f, depot, tablet, LATE)
    depot.rows("SELECT siding.release('tablet')")
    for attempt in range(40):
        time.sleep(0.02 * attempt)
        depot.kill()
        count = depot.start().one("SELECT count(*) FROM defects")
        f.require(count == ROWS, f"shown: nobody has deleted a row, and the depot counts {count}")
        if depot.one(IS_OVER):
            return
