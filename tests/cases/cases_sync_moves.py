"""Rows that move between scopes."""

import contextlib

import psycopg

from rig import answer, case, connect, errors, until
from steps_strict import commit_unconfirmed
from steps_sync import CONTROL, DEFECTS, NOTES, TWO_DEFECTS, back_up, comes_to, founder, leave, listening, restore


@case("wrong", "SYNC-17")
def two_moved_rows_bring_half_a_transaction(f):
    """One offline UPDATE closes two defects that have been handed to regions 3 and 4. A tablet of both hears from a mate of region 3, and shows one closed."""
    depot = founder(f, *DEFECTS, TWO_DEFECTS)
    writer, mate = f.add("writer", [depot], (1, 2)), listening(f, "mate", [depot], (3,))
    reader = f.add("reader", [depot, mate], (3, 4))
    f.settle()
    leave(writer, depot)
    depot.rows("UPDATE defects SET region = region + 2")
    f.sync(mate, reader)
    leave(reader, mate if CONTROL else depot)
    writer.rows("UPDATE defects SET note = 'closed'")
    writer.heal()
    f.sync(writer, mate)
    query = "SELECT id, note FROM defects ORDER BY id"
    f.expect(not until(lambda: len({note for _, note in reader.rows(query)}) > 1, 10), f"whole: the reader shows {reader.rows(query)}")
    reader.heal()
    comes_to(f, "converges", reader, query, [("1", "closed"), ("2", "closed")])


@case("stuck", "SYNC-18")
def lost_old_half_of_a_move_holds_tablet(f):
    """A depot hands a defect from region 2 to region 1, and is restored before a node of region 2 has heard. The tablet has all that the client wrote."""
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS)
    steps = [lambda: back_up(f, depot), lambda: depot.rows("UPDATE defects SET region = 1 WHERE id = 2")]
    for step in steps[::-1] if CONTROL else steps:
        step()
    f.settle()
    restore(f, depot)
    tablet.rows("UPDATE defects SET note = 'mended' WHERE id = 2")
    comes_to(f, "converges", depot, "SELECT region, note FROM defects WHERE id = 2", [("1", "mended")], 30)


@case("wrong", "SYNC-19")
def writer_that_knows_of_no_move_brings_half_a_transaction(f):
    """One offline UPDATE closes two defects, one of which has been handed to region 3. A tablet that has both hears from the writer itself, and shows one closed."""
    depot = founder(f, *DEFECTS, TWO_DEFECTS)
    writer = listening(f, "writer", [depot], (1, 2))
    reader = f.add("reader", [depot, writer], (2, 3))
    f.settle()
    leave(writer, depot)
    depot.rows("UPDATE defects SET region = 3 WHERE id = 1")
    f.require(until(lambda: len(answer(reader, "SELECT id FROM defects")) == 2, 30), "set-up: the reader did not get the moved row")
    leave(reader, writer if CONTROL else depot)
    writer.rows("UPDATE defects SET note = 'closed'")
    query = "SELECT id, note FROM defects ORDER BY id"
    f.expect(not until(lambda: len({note for _, note in reader.rows(query)}) > 1, 20), f"whole: the reader shows {reader.rows(query)}")
    f.expect(CONTROL or "moved from scope 1 to scope 3" in str(errors(reader)), f"named: the reader says {errors(reader)}")
    reader.heal(), writer.heal()
    comes_to(f, "converges", reader, query, [("1", "closed"), ("2", "closed")])


@case("wrong", "SYNC-19")
def tablet_between_two_depots_shows_half_an_update(f):
    """The tablet has one region and no mate. One depot moves a row into it, and the other updates both rows."""
    depot = founder(f, *DEFECTS, "INSERT INTO defects VALUES (1, 1, 'open'), (3, 3, 'open')")
    other = f.add("other", [depot])
    tablet = f.add("tablet", [depot, other], (3,))
    f.settle()
    other.cut()
    tablet.links["other"].cut()
    other.rows("UPDATE defects SET region = 3 WHERE id = 1")
    depot.rows("UPDATE defects SET note = 'closed'")
    f.require(until(lambda: tablet.rows("SELECT id FROM defects WHERE note = 'closed'"), 30), "set-up: the update must arrive")
    tablet.cut()
    tablet.links["other"].heal()
    is_torn = until(lambda: tablet.one("SELECT count(DISTINCT note) FROM defects") > 1, 15, 0.001)
    f.expect(not is_torn, f"whole: {tablet.rows('SELECT id, note FROM defects')}")
    other.heal()
    comes_to(f, "converges", tablet, "SELECT id, note FROM defects ORDER BY id", [("1", "closed"), ("3", "closed")])


@case("wrong", "SYNC-17")
def rows_moved_to_many_regions_bring_half_a_transaction(f):
    """One offline UPDATE closes 140 defects that have each been handed to another region. A tablet of two of those must show both closed, or neither."""
    depot = founder(f, *DEFECTS, "INSERT INTO defects SELECT i, 1, 'a' FROM generate_series(1, 140) i")
    writer, mate = f.add("writer", [depot], (1,)), listening(f, "mate", [depot], (3,))
    reader = f.add("reader", [depot, mate], (3, 4))
    f.settle()
    leave(writer, depot)
    depot.rows(f"UPDATE defects SET region = id + 2 WHERE id <= {2 if CONTROL else 140}")
    f.sync(mate, reader)
    leave(reader, depot)
    writer.rows("UPDATE defects SET note = 'closed'")
    writer.heal()
    f.sync(writer, mate)
    query = "SELECT id, note FROM defects ORDER BY id"
    f.expect(not until(lambda: len({note for _, note in reader.rows(query)}) > 1, 60), f"whole: the reader shows {reader.rows(query)}")
    reader.heal()
    comes_to(f, "converges", reader, query, [("1", "closed"), ("2", "closed")])


@case("wrong", "SYNC-17")
def gained_region_brings_half_a_transaction_of_moved_rows(f):
    """One offline UPDATE closes two defects that have been handed to regions 3 and 4. A tablet of 3 that gains 4 from a stale mate must not show just one closed."""
    depot = founder(f, *DEFECTS, TWO_DEFECTS)
    writer, mate = f.add("writer", [depot], (1, 2)), listening(f, "mate", [depot], (4,))
    reader = f.add("reader", [depot, mate], (3,))
    courier = f.add("courier", [depot, mate], (5,))
    f.settle()
    leave(writer, depot)
    depot.rows("UPDATE defects SET region = region + 2")
    f.sync(mate, reader)
    leave(mate, depot)
    writer.rows("UPDATE defects SET note = 'closed'")
    writer.heal()
    query = "SELECT id, note FROM defects ORDER BY id"
    f.require(until(lambda: reader.rows(query) == [(1, "closed")], 60), "set-up: the reader did not get its half")
    leave(reader, depot)
    depot.rows("SELECT siding.set_scopes('reader', ARRAY['3', '4'])")
    f.sync(courier)
    f.expect(not until(lambda: len({note for _, note in reader.rows(query)}) > 1, 60), f"whole: the reader shows {reader.rows(query)}")
    reader.heal()
    comes_to(f, "converges", reader, query, [("1", "closed"), ("2", "closed")])


@case("wrong", "SYNC-60")
def tablet_that_changes_region_loses_sight_of_its_own_update(f):
    """A tablet delivers an update in region 1, and is given region 2 instead. A depot that lacks the update has moved the row there."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, visits int)", "SELECT siding.set_scope_column('defects', 'region')",
               "INSERT INTO defects VALUES (1, 1, 0)"])
    other = f.add("other", [depot])
    tablet = f.add("tablet", [depot, other], (1,))
    f.settle()
    other.cut(), tablet.links["other"].cut()
    tablet.rows("UPDATE defects SET visits = visits + 1")
    f.require(until(lambda: depot.one("SELECT visits FROM defects"), 60), "set-up: the update did not arrive")
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    f.require(until(lambda: not tablet.rows("TABLE defects"), 60), "set-up: the tablet kept region 1")
    tablet.cut()
    other.rows("UPDATE defects SET region = 2")
    other.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    tablet.links["other"].heal()
    is_stale = until(lambda: tablet.rows("SELECT 1 FROM defects WHERE visits = 0"), 60)
    f.expect(not is_stale, "own: the tablet shows the row without its own update")
    other.heal()
    comes_to(f, "converges", tablet, "SELECT visits FROM defects", [("1",)])


@case("wrong", "SYNC-312")
def open_move_pulls_back_a_row_that_has_left_and_shows_half_a_transaction(f):
    """While a tablet's move is uncommitted, a depot hands the row to region 3 and closes it there together with another."""
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS, scopes=(1, 2))
    query = "SELECT id, note FROM defects ORDER BY id"
    with connect(tablet.port) as mover:
        mover.execute("BEGIN; UPDATE defects SET region = 2 WHERE id = 1")
        depot.run(["UPDATE defects SET region = 3 WHERE id = 1", "UPDATE defects SET note = 'closed'"])
        f.sync()
        tablet.cut()
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            mover.execute("COMMIT")
    f.expect({note for _, note in tablet.rows(query)} == {"closed"}, f"whole: the tablet shows {tablet.rows(query)}")


@case("wrong", "SYNC-312")
def large_open_move_pulls_back_a_row_that_has_left(f):
    """The same for the last of 52,000 rows, which are too many for a medium commit."""
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects SELECT generate_series(3, 52001), 1", TWO_DEFECTS, scopes=(1, 2))
    query = "SELECT id, note FROM defects WHERE id < 3 ORDER BY id"
    with connect(tablet.port) as mover:
        mover.execute("BEGIN; UPDATE defects SET region = 2 WHERE region = 1")
        depot.run(["UPDATE defects SET region = 3 WHERE id = 1", "UPDATE defects SET note = 'closed' WHERE id < 3"])
        f.sync()
        depot.stop()
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            mover.execute("COMMIT")
    f.expect({note for _, note in tablet.rows(query)} == {"closed"}, f"whole: the tablet shows {tablet.rows(query)}")
    f.expect(not (state := tablet.state("UPDATE defects SET region = 2")), f"retried: {state}")


def leave_a_note_in_region_9(f):
    """A defect goes from region 1 by way of 2 to 9, and a late note follows it. There it is closed together with an unscoped job.
    The tablet and its mate show the job closed, and the defect still in region 2."""
    depot = founder(f, *DEFECTS, "INSERT INTO defects VALUES (1, 1)", "CREATE TABLE notes (id int PRIMARY KEY, defect int REFERENCES defects, note text)",
                    "SELECT siding.set_scope_parent('notes', 'defect')", "CREATE TABLE jobs AS SELECT 'open' AS state")
    crew, mate = listening(f, "crew", [depot], (1,)), listening(f, "mate", [depot], (2, 3))
    tablet = f.add("tablet", [depot, crew, mate], (1, 2, 3))
    f.settle()
    leave(tablet, crew), leave(crew, depot), leave(mate, depot)
    crew.rows("INSERT INTO notes VALUES (1, 1, 'open')")
    depot.rows("UPDATE defects SET region = 2")
    f.require(until(lambda: mate.rows("TABLE defects"), 60), "set-up: the defect did not move")
    leave(tablet, depot)
    depot.rows("UPDATE defects SET region = 9")
    crew.heal()
    f.require(until(lambda: depot.rows("TABLE notes"), 60), "set-up: the note did not arrive")
    depot.rows("UPDATE notes SET note = 'closed'; UPDATE jobs SET state = 'closed'")
    tablet.links["crew"].heal()
    f.require(until(lambda: mate.one("TABLE jobs") == "closed", 60), "set-up: the job was not closed")
    return tablet, mate


@case("wrong", "SYNC-312")
def child_follows_its_parent_back_without_its_half_of_a_transaction(f):
    """The mate moves the defect to region 3, and does not know of its note."""
    tablet, mate = leave_a_note_in_region_9(f)
    mate.rows("UPDATE defects SET region = 3")
    until(lambda: tablet.rows("TABLE notes") or "moved from" in str(errors(tablet)), 60)
    f.expect(not tablet.rows("TABLE notes"), "whole: the tablet shows the job closed and the note open")
    f.expect("to scope 3, from a node that holds both" in str(errors(tablet)), f"named: the tablet says {errors(tablet)}")
    tablet.heal()
    comes_to(f, "converges", tablet, "SELECT note FROM notes", [("closed",)])


@case("wrong", "SYNC-312")
def clients_move_takes_a_child_back_without_its_half_of_a_transaction(f):
    """The same where the tablet moves the defect itself."""
    tablet, _ = leave_a_note_in_region_9(f)
    state = tablet.state("UPDATE defects SET region = 3")
    f.expect(state == "40001", f"whole: the move gives {state}, and the tablet shows {tablet.rows('TABLE notes')}")


@case("wrong", "SYNC-312")
def settled_move_takes_a_row_back_without_its_half_of_a_transaction(f):
    """A strict tablet moves a defect and is lost. The depot had handed that to region 3, and closed it there with another. A mate settles the move."""
    depot = founder(f, *DEFECTS, TWO_DEFECTS)
    keeper = listening(f, "keeper", [depot], (1, 2))
    writer = f.add("writer", [depot, keeper], (1, 2), flags=["--strict", "--strict-quorum", "1"])
    f.settle()
    leave(writer, depot), leave(keeper, depot)
    depot.run(["UPDATE defects SET region = 3 WHERE id = 1", "UPDATE defects SET note = 'closed'"])
    f.require(until(lambda: not writer.state("UPDATE defects SET region = region"), 60), "set-up: the writer does not reach its mate")
    commit_unconfirmed(f, writer, keeper, "UPDATE defects SET region = 2 WHERE id = 1")
    writer.kill()
    query = "SELECT id, note FROM defects ORDER BY id"
    keeper.heal()
    f.require(until(lambda: keeper.rows(query) == [(2, "closed")], 60), "set-up: the defect did not leave")
    leave(keeper, depot)
    f.require(keeper.rows("SELECT siding.settle(id, true) FROM siding.in_doubt"), "set-up: there was no copy")
    f.expect((state := keeper.state(query)) == "55P03", f"whole: the mate answers {state or keeper.rows(query)}")
    keeper.heal()
    comes_to(f, "converges", keeper, query, [("1", "closed"), ("2", "closed")])


@case("wrong", "SYNC-800")
def move_that_beats_a_rows_return_shows_half_a_transaction(f):
    """A depot takes a defect back to region 3, and closes it together with a note. A tablet that has not heard moves it from region 2 to 1, and meets a mate."""
    depot = founder(f, *DEFECTS, NOTES, "INSERT INTO defects VALUES (1, 3, 'open')", "INSERT INTO notes VALUES (1, 'open')", "UPDATE defects SET region = 2")
    mate = listening(f, "mate", [depot], (1, 2))
    tablet = f.add("tablet", [depot, mate], (1, 2))
    f.settle()
    leave(tablet, depot, mate)
    depot.run(["UPDATE defects SET region = 3", "UPDATE defects SET note = 'closed'; UPDATE notes SET note = 'closed'"])
    f.require(until(lambda: mate.one("SELECT note FROM notes") == "closed", 60), "set-up: the mate did not get the note")
    leave(mate, depot)
    tablet.rows("UPDATE defects SET region = 1")
    tablet.links["mate"].heal()
    query = "SELECT defects.note, notes.note FROM defects, notes"
    until(lambda: tablet.rows(query) != [("open", "open")] or "moved from" in str(errors(tablet)), 60)
    f.expect(tablet.rows(query) == [("open", "open")], f"whole: the tablet shows {tablet.rows(query)}")
    f.expect("to scope 1, from a node that holds both" in str(errors(tablet)), f"named: the tablet says {errors(tablet)}")
    tablet.heal(), mate.heal()
    for node in tablet, mate:
        comes_to(f, "converges", node, query, [("closed", "closed")])


@case("stuck", "PROM-503")
def mates_that_reach_a_depot_only_through_a_third_tablet_hold_each_other_back(f):
    """A tablet gives a part another defect, while the depot takes it to region 2 and closes it together with a note. The tablet then meets only a mate."""
    depot = founder(f, *DEFECTS, NOTES, "CREATE TABLE parts (id int PRIMARY KEY, defect int NOT NULL REFERENCES defects, note text)",
                    "SELECT siding.set_scope_parent('parts', 'defect')", "INSERT INTO defects VALUES (1, 2, 'open'), (2, 3, 'open'), (3, 2, 'open')",
                    "INSERT INTO notes VALUES (1, 'open')", "INSERT INTO parts VALUES (1, 1, 'open')", "UPDATE defects SET region = 3 WHERE id = 1")
    carrier = listening(f, "carrier", [depot], (3,))
    mate = listening(f, "mate", [depot, carrier], (3,))
    tablet = f.add("tablet", [depot, mate], (3,))
    f.settle()
    leave(tablet, depot, mate)
    depot.run(["UPDATE parts SET defect = 3", "UPDATE parts SET note = 'closed'; UPDATE notes SET note = 'closed'"])
    f.require(until(lambda: mate.one("SELECT note FROM notes") == "closed", 60), "set-up: the mate did not get the note")
    leave(mate, depot)
    tablet.rows("UPDATE parts SET defect = 2")
    tablet.links["mate"].heal()
    for node in depot, mate, tablet:
        comes_to(f, "converges", node, "SELECT defect, parts.note, notes.note FROM parts, notes", [("2", "closed", "closed")])
