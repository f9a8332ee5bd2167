"""What regional depots do for their crews while the head office is down."""

from rig import case, errors, until
from steps_photos import ATTACH, PROMPT, SCOPE, TABLE, count, delivered, digest, local, read, take
from steps_sync import DEFECTS, NOTES, comes_to, founder, listening, regional_depot


@case("stuck")
def photographs_reach_regional_depots_and_leave_the_tablet(f):
    office = founder(f, TABLE, SCOPE, ATTACH, name="office")
    east = regional_depot(f, "east", office, [], (1,))
    west = regional_depot(f, "west", office, [east], (1, 2))
    south = regional_depot(f, "south", office, [east, west], (2,))
    tablet = f.add("tablet", [office, east], (1,), ["--attachments-mb", "0", *PROMPT])
    f.settle()
    office.kill()
    take(tablet, range(5))
    f.require(until(lambda: delivered(tablet), 60), f"reached_depot: {errors(tablet)}")
    f.expect(local(east) == 5, f"reached_depot: true while the depot has {local(east)} of 5 photographs")
    f.expect(until(lambda: (local(west), local(tablet)) == (5, 0), 60), f"safe: {local(west)} on the second depot")
    f.expect(count(south) == 0, "scopes: the other region's depot has rows")
    east.kill()
    f.expect(read(west, 3) == digest(3), "kept: the second depot cannot read a photograph")
    take(west, [9])
    f.expect(delivered(west), "reached_depot: false on a depot itself")


@case("stuck")
def a_tablet_hands_its_old_scope_to_a_regional_depot(f):
    office = founder(f, *DEFECTS, name="office")
    east = regional_depot(f, "east", office, [], (1, 2))
    tablet = f.add("tablet", [office, east], (1,))
    f.settle()
    office.kill()
    tablet.cut()
    tablet.rows("INSERT INTO defects VALUES (1, 1, 'late')")
    east.run(["INSERT INTO defects VALUES (2, 2, 'new')", "SELECT siding.set_scopes('tablet', ARRAY['2'])"])
    tablet.heal()
    comes_to(f, "hands-over", tablet, "SELECT id FROM defects", [("2",)])
    f.expect(east.one("SELECT count(*) FROM defects") == 2 and delivered(tablet), f"delivered: {errors(tablet)}")


@case("stuck")
def a_tablet_behind_a_mate_hears_from_a_regional_depot(f):
    office = founder(f, *DEFECTS, name="office")
    east = regional_depot(f, "east", office, [], (1,))
    mate = listening(f, "mate", [office, east], (1,))
    tablet = f.add("tablet", [office, mate], (1,))
    f.settle()
    office.kill()
    tablet.rows("INSERT INTO defects VALUES (1, 1, 'a')")
    f.expect(until(lambda: delivered(tablet), 60), f"reached_depot: {errors(tablet)}")
    f.expect(east.one("SELECT count(*) FROM defects") == 1, "reached_depot: true too soon")


@case("stuck")
def a_visitors_unscoped_half_stops_no_region(f):
    """The visited depot cannot reach the visitor's own. Once they meet again, the visitor has gone."""
    office = founder(f, *DEFECTS, NOTES, name="office")
    east = regional_depot(f, "east", office, [], (1, 3))
    west = regional_depot(f, "west", office, [east], (2, 3))
    visitor = f.add("visitor", [office, east, west], (1,))
    f.settle()
    office.kill()
    for node in visitor, west:
        node.links["east"].cut()
    visitor.run(["BEGIN", "INSERT INTO defects VALUES (1, 1, 'a')", "INSERT INTO notes VALUES (1, 'a')", "COMMIT"])
    f.require(until(lambda: "in scope 1" in str(errors(west)), 60), f"named: {errors(west)}")
    visitor.stop()
    west.links["east"].heal()
    west.rows("INSERT INTO defects VALUES (3, 3, 'later')")
    comes_to(f, "flows", east, "SELECT id FROM defects", [("3",)])
    visitor.heal()
    visitor.start()
    comes_to(f, "converges", west, "SELECT id FROM notes", [("1",)])


@case("stuck", "SYNC-500")
def work_of_tablets_that_have_gone_passes_half_a_transaction_unless_it_rests_on_that(f):
    repairs = "CREATE TABLE repairs (id serial PRIMARY KEY, region int NOT NULL, defect int REFERENCES defects, how text)"
    office = founder(f, *DEFECTS, repairs, "SELECT siding.set_scope_column('repairs', 'region')", name="office")
    office.rows("INSERT INTO defects VALUES (8, 1, 'old'), (9, 1, 'old')")
    narrow = regional_depot(f, "narrow", office, [], (1,))
    wide = regional_depot(f, "wide", office, [narrow], (1, 2))
    author = f.add("author", [office, narrow], (1, 2))
    repair = "INSERT INTO repairs (region, defect, how) VALUES (1, {}, '{}')"
    work = {
        "unrelated": "UPDATE defects SET id = 10 WHERE id = 9; " + repair.format(8, "unrelated"),
        "child": repair.format(1, "child"),
        "locker": "BEGIN; SELECT FROM defects WHERE id = 1 FOR UPDATE; " + repair.format(8, "locker") + "; COMMIT",
    }
    crew = {name: f.add(name, [narrow], (1,)) for name in work}
    f.settle()
    office.kill()
    wide.stop()
    author.rows("INSERT INTO defects VALUES (1, 1, 'half'), (2, 2, 'half'); " + repair.format(8, "half"))
    for name, tablet in crew.items():
        comes_to(f, "set-up", tablet, "SELECT id FROM defects WHERE id = 1", [("1",)])
        tablet.rows(work[name])
        f.require(tablet.sync(30), f"set-up: {errors(tablet)}")
        tablet.stop()
    author.stop()
    wide.start()
    comes_to(f, "flows", wide, "SELECT how FROM repairs", [("unrelated",)])
    comes_to(f, "flows", wide, "SELECT id FROM defects ORDER BY id", [("8",), ("10",)])
    author.start()
    comes_to(f, "converges", wide, "SELECT count(*) FROM repairs", [("4",)])


@case("stuck", "SYNC-500")
def a_crews_work_passes_half_a_transaction_to_the_second_depot(f):
    """A tablet delivers one half while the depot with both regions is out of reach, and goes away."""
    office = founder(f, *DEFECTS, name="office")
    narrow = regional_depot(f, "narrow", office, [], (1,))
    wide = regional_depot(f, "wide", office, [narrow], (1, 2))
    author, crew = f.add("author", [office, narrow], (1, 2)), f.add("crew", [narrow], (1,))
    f.settle()
    office.kill()
    wide.stop()
    author.rows("INSERT INTO defects VALUES (1, 1, 'half'), (2, 2, 'half')")
    comes_to(f, "set-up", crew, "SELECT id FROM defects", [("1",)])
    author.stop()
    wide.start()
    for number in 3, 4:
        crew.rows(f"INSERT INTO defects VALUES ({number}, 1, 'later')")
        comes_to(f, "flows", wide, "SELECT min(id), max(id) FROM defects", [("3", str(number))])
        f.expect(crew.sync(30), f"waits: {errors(crew)}")
    author.start()
    comes_to(f, "converges", wide, "SELECT count(*) FROM defects", [("4",)])
    f.expect(until(lambda: not crew.one("SELECT count(*) FROM siding.peers WHERE connected AND transport = 'tunnel'"), 60), "ends: the detour stays")
