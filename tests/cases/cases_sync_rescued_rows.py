"""What a depot shows while a release has it rescue the rows of a lost move."""
from cases_sync_spares import lose_the_move
from rig import by_hand, case, connect, expected_failure, until
from steps_sync import DEFECTS, bulk

ROWS, LATE = 30_000, "UPDATE defects SET note = 'late' WHERE id = 100"


def shows_all_rows_until_the_late_one(f, depot):
    counts = set()
    with connect(depot.port) as client:
        def is_over():
            count, late = client.execute("SELECT count(*), bool_or(note = 'late') FROM defects").fetchone()
            counts.add(count)
            return late
        f.require(until(is_over, 60, 0.01), "set-up: the late update has not come")
    f.expect(counts == {ROWS}, f"shown: nobody has deleted a row, and the depot has counted {sorted(counts)}")


@by_hand("it must catch a gap of about a second")
@expected_failure
@case("wrong", "CORE-304")
def table_is_empty_between_a_release_and_the_rescue(f):
    """The merge takes the closed rows away, and only a later commit inserts their successors."""
    depot, tablet = f.pair(DEFECTS[0], bulk(3, ROWS))
    lose_the_move(f, depot, tablet, LATE)
    depot.rows("SELECT siding.release('tablet')")
    shows_all_rows_until_the_late_one(f, depot)


@case("held")
def control_move_that_is_not_lost_shows_all_rows(f):
    depot, tablet = f.pair(DEFECTS[0], bulk(3, ROWS))
    tablet.cut()
    depot.rows("SELECT siding.set_scope_column('defects', 'region', freeze => true)")
    tablet.rows(LATE)
    tablet.heal()
    shows_all_rows_until_the_late_one(f, depot)
    f.require(until(lambda: shows_all_rows_until_the_late_one(f, depot) or not tablet.rows("TABLE defects LIMIT 1"), 60, 0.01), "set-up: no move")
