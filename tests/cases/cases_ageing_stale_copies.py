"""What a tablet that returns after weeks tells its mate of the rows that have aged meanwhile."""
from rig import Profile, answer, case, expected_failure, until
from steps_periods import RULE, SCHEMA, comes_back, passes, two_depots
from steps_sync import comes_to, leave

VISITS = "SELECT id, is_open FROM visits WHERE id < 3 ORDER BY id"


def returns_to_its_mate(f, late_work):
    """The head office deletes one open visit and closes another. The tablet's first call on its return breaks off once it has carried its work."""
    clock, office, second = two_depots(f, *SCHEMA, RULE, "INSERT INTO visits (id, region, is_open) VALUES (1, 3, true), (2, 3, true)")
    mate = clock.add("mate", [office], (3,), listens=True)
    tablet = clock.add("tablet", [office, mate], (3,))
    f.settle()
    leave(tablet, office, mate)
    tablet.rows(f"INSERT INTO visits (id, region, is_open) VALUES (3, 3, true); {late_work}")
    office.rows("DELETE FROM visits WHERE id = 1; UPDATE visits SET is_open = false")
    f.sync(mate)
    f.require(answer(mate, VISITS) == [("2", "f")], "set-up: the mate has not seen the delete")
    passes(clock, (35, 21), office, second, mate)
    mate.cut(), tablet.stop(), tablet.links["office"].heal(Profile(1, 600, 0)), tablet.start()
    f.require(until(lambda: "carried rows" in (f.dir / "tablet.log").read_text(), 60, 0.01), "set-up: the tablet carries nothing")
    tablet.links["mate"].heal()
    leave(tablet, office)
    f.require(until(lambda: answer(mate, "SELECT FROM visits WHERE id = 3"), 30), "set-up: the mate lacks the new visit")
    f.expect(answer(mate, VISITS) in ([], [("2", "f")]), f"revives no row: the mate had seen visit 1 deleted and visit 2 closed, and shows {answer(mate, VISITS)}")
    comes_back(mate), comes_back(tablet)
    comes_to(f, "the head office mends it", mate, "SELECT id FROM visits WHERE is_open", [("3",)], 30)


@case("wrong", "TITHE-5")
def a_late_note_does_not_revive_a_deleted_row_on_a_mate(f):
    returns_to_its_mate(f, "UPDATE visits SET note = 'late'")


@case("wrong", "TITHE-5")
def a_late_reopening_does_not_revive_a_deleted_row_on_a_mate(f):
    returns_to_its_mate(f, "UPDATE visits SET is_open = false WHERE id = 1; COMMIT; UPDATE visits SET is_open = true WHERE id = 1")


@expected_failure
@case("wrong", "SEASON-104")
def late_open_work_does_not_revive_the_deleted_row_that_it_refers_to_on_a_mate(f):
    returns_to_its_mate(f, "UPDATE visits SET follows = 1 WHERE id = 3")


@case("held")
def a_late_insert_does_not_revive_a_deleted_row_on_a_mate(f):
    returns_to_its_mate(f, "")
