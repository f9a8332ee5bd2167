"""Waits for held batches that must end."""
import time

from rig import answer, case, errors, expected_failure, until
from steps_sync import DEFECTS, NOTES, TWO_DEFECTS, back_up, behind, comes_to, founder, leave, listening, regional_depot, restore
from steps_holds import ALL, VISITS, asks_for_a_release, reaches


def crew_behind_a_half(f, is_halved):
    office = founder(f, *DEFECTS, *VISITS, TWO_DEFECTS)
    hub = regional_depot(f, "hub", office, [], (1,))
    author = f.add("author", [office, hub], (1, 2))
    crew = [behind(f, name, office, hub, (1,)) for name in ("near", "far", "earlier", "apart")]
    near, far, earlier, _ = crew
    author.rows("INSERT INTO defects VALUES (5, 1, 'a'), (6, 1, 'a')")
    f.settle()
    earlier.rows("UPDATE defects SET note = 'seen' WHERE id = 6")
    f.settle()
    office.stop()
    author.rows(f"UPDATE defects SET note = 'b' WHERE id <= {2 if is_halved else 1}")
    reaches(f, near, "SELECT note FROM defects WHERE id = 1", [("b",)])
    author.stop()
    near.run(["UPDATE defects SET note = 'c' WHERE id = 1", "INSERT INTO defects VALUES (7, 1, 'a')"])
    reaches(f, far, "SELECT note FROM defects WHERE id = 7", [("a",)])
    far.rows("UPDATE defects SET note = 'seen' WHERE id = 7")
    for key, tablet in enumerate(crew):
        tablet.rows(f"INSERT INTO visits VALUES ({key}, 1, '{tablet.name}')")
    query, wanted = "SELECT note FROM visits ORDER BY id", [(tablet.name,) for tablet in crew]
    reaches(f, hub, query, wanted)
    f.note("wait_for_sync says", [tablet.sync(5) for tablet in crew])
    for tablet in crew:
        tablet.stop()
    office.start()
    hub.rows("SELECT siding.sync_now()")
    if not comes_to(f, "converges", office, query, wanted, 65):
        author.start().heal()
        comes_to(f, "converges-with-the-author", office, query, wanted)


@expected_failure
@case("stuck", "SYNC-500")
def half_holds_a_crews_unrelated_work_from_the_head_office(f):
    """One mate has touched the half's row, and a second a row of the first. Their inserts into another table must still arrive."""
    crew_behind_a_half(f, True)


@case("held")
def control_crews_work_arrives_without_a_half(f):
    crew_behind_a_half(f, False)


def mates_race_behind_a_carrier(f, loses_the_depot):
    depot = founder(f, *DEFECTS, NOTES, "CREATE TABLE parts (id int PRIMARY KEY, defect int REFERENCES defects, note text)",
                    "SELECT siding.set_scope_parent('parts', 'defect')", "INSERT INTO defects VALUES (1, 2), (2, 3), (3, 2)",
                    "INSERT INTO notes VALUES (1, 'a')", "INSERT INTO parts VALUES (1, 1, 'a')", "UPDATE defects SET region = 3 WHERE id = 1")
    carrier = listening(f, "carrier", [depot], (1, 2, 3))
    mate = listening(f, "mate", [depot, carrier], (3,))
    tablet = f.add("tablet", [depot, mate], (3,))
    f.settle()
    leave(tablet, depot, mate)
    depot.run(["UPDATE parts SET defect = 3", "BEGIN", "UPDATE parts SET note = 'b'", "UPDATE notes SET note = 'b'", "COMMIT"])
    f.sync(carrier, mate)
    if loses_the_depot:
        leave(mate, depot)
    tablet.rows("UPDATE parts SET defect = 2")
    tablet.links["mate"].heal()
    if not f.agree([tablet, mate], ["TABLE parts", "TABLE notes"], 65):
        f.note(errors(tablet), errors(mate))


@case("stuck", "PROM-503")
def mates_hold_each_other_behind_a_third_tablet(f):
    """Two moves of a part have raced. The mates' only way to the depot is a tablet that holds both regions."""
    mates_race_behind_a_carrier(f, True)


@case("held")
def control_mates_agree_if_one_reaches_the_depot(f):
    mates_race_behind_a_carrier(f, False)


def beaten_move(f, is_lost):
    depot = founder(f, *DEFECTS, NOTES, "INSERT INTO defects VALUES (1, 4, 'a'), (2, 2, 'a')")
    lost = f.add("lost", [depot])
    tablet, witness = f.add("tablet", [depot], (1, 4)), f.add("witness", [lost, depot], (4,))
    f.settle()
    leave(lost, depot)
    leave(witness, depot)
    depot.rows("UPDATE defects SET region = 2 WHERE id = 1")
    reaches(f, tablet, ALL, [])
    lost.rows("UPDATE defects SET region = 1 WHERE id = 1")
    reaches(f, witness, ALL, [])
    lost.kill()
    depot.rows("UPDATE defects SET region = 3 WHERE id = 1")
    depot.run(["BEGIN", "UPDATE defects SET note = 'b' WHERE id = 2", "INSERT INTO notes VALUES (1, 'a')", "COMMIT"])
    reaches(f, tablet, "SELECT count(*) FROM notes", [("1",)])
    witness.heal()
    asks_for_a_release(f, depot)
    if is_lost:
        depot.rows("SELECT siding.release('witness')")
    else:
        lost.start().heal()
    time.sleep(5)
    depot.run(["INSERT INTO notes VALUES (2, 'later')", "INSERT INTO defects VALUES (5, 1, 'later'), (6, 4, 'later')"])
    if not f.agree([depot, tablet], ["SELECT * FROM defects WHERE region IN (1, 4) ORDER BY id", "SELECT * FROM notes ORDER BY id"], 65):
        f.note(errors(tablet), "and siding.release says", answer(depot, "SELECT siding.release('tablet')"))


@case("stuck", "SYNC-931")
def released_half_of_a_beaten_move_holds_a_tablet(f):
    """A lost depot had moved a row to region 1, and a move elsewhere has won. After the release, region 1's tablet must go on syncing."""
    beaten_move(f, True)


@case("held")
def control_beaten_move_that_arrives_whole_holds_nobody(f):
    beaten_move(f, False)


def lost_part_behind_a_mate(f, is_moved):
    depot = founder(f, *DEFECTS, "INSERT INTO defects VALUES (1, 1, 'a'), (2, 2, 'a'), (3, 3, 'a'), (4, 3, 'a')")
    mate = listening(f, "mate", [depot], (1, 2))
    tablet = f.add("tablet", [depot, mate], (2,))
    f.settle()
    back_up(f, depot)
    leave(mate, depot)
    leave(tablet, mate)
    depot.rows("UPDATE defects SET note = 'b' WHERE id < 4")
    reaches(f, tablet, ALL, [("2", "b")])
    leave(tablet, depot)
    restore(f, depot)
    tablet.rows("UPDATE defects SET note = 'c'")
    mate.heal()
    f.sync(mate)
    if is_moved:
        depot.rows("UPDATE defects SET region = 2 WHERE id = 4")
        f.sync(mate)
    tablet.links["mate"].heal()
    tablet.sync(5)
    query = "SELECT * FROM defects WHERE region = 2 ORDER BY id"

    def agree_after_releases():
        depot.run(["SELECT siding.release('tablet')", "SELECT siding.release('mate')"])
        return answer(depot, query) == answer(tablet, query)
    until(agree_after_releases, 65, 3)
    if not f.agree([depot, mate, tablet], [query], 5):
        f.note(errors(mate), errors(tablet))


@case("stuck", "SYNC-921")
def release_does_not_reach_a_tablet_behind_a_mate(f):
    """Only a tablet has its part of what a restored depot wrote in three regions. A row then moves in from the region that its mate lacks."""
    lost_part_behind_a_mate(f, True)


@case("held")
def control_release_reaches_a_tablet_behind_a_mate_without_a_move(f):
    lost_part_behind_a_mate(f, False)
