"""The spares that 0.5.0 has left on a tablet come back after an upgrade, and merge with their rows' successors.

In the saved fleet the depot has moved the tablet's late writes with no second copy, and has then been restored.
"""

import os
import shutil
import tarfile
import time
from pathlib import Path

from cases_sync_lost_moves import lose_the_move
from rig import Skip, answer, by_hand, case, skewed, until
from steps_holds import reaches
from steps_privacy import SECRET, expect_not_in_folder, files_with
from steps_sync import DEFECTS, comes_to

SAVED = Path(__file__).parent.parent / "releases" / "0.5.0-spares.tar.xz"
SCHEMA = [
    DEFECTS[0],
    "ALTER TABLE defects ADD qty int NOT NULL DEFAULT 0, ADD crew text, ADD plan text",
    "SELECT siding.set_merge('defects', 'qty', 'sum')",
    "SELECT siding.set_merge('defects', 'crew', 'together'), siding.set_merge('defects', 'plan', 'together')",
    "INSERT INTO defects SELECT id, 3, 'open', 100, 'open', 'none' FROM generate_series(2, 5) id",
]
ADDED_TO, NOTED, LARGE_PLAN, SMALL_PLAN, INSERTED = 2, 3, 4, 5, 6
LATE = f"""UPDATE defects SET qty = qty - 20 WHERE id = {ADDED_TO};
           UPDATE defects SET note = 'late' WHERE id = {NOTED};
           UPDATE defects SET crew = 'late', plan = repeat('x', 50000) WHERE id = {LARGE_PLAN};
           UPDATE defects SET crew = 'late', plan = repeat('x', 20000) WHERE id = {SMALL_PLAN};
           INSERT INTO defects VALUES ({INSERTED}, 3, 'new', 0, '{SECRET}')"""


@by_hand("it writes saved folders, and scripts/releases runs it")
@case("held")
def save_spares(f):
    if "SAVE_TO" not in os.environ:
        raise Skip("SAVE_TO is not set")
    depot, tablet = f.pair(*SCHEMA, scopes=(2,))
    lose_the_move(f, depot, tablet, LATE)
    with tarfile.open(os.environ["SAVE_TO"], "w:xz") as archive:
        for node in depot, tablet:
            node.stop()
            out = f.dir / "out" / node.name
            shutil.copytree(node.dir, out, ignore=shutil.ignore_patterns("*.sock", "LOG", "LOG.old.*"))
            archive.add(out, node.name)


def upgraded(f):
    """The two nodes, of which the depot holds the tablet's batch back."""
    depot = f.add("depot", start=False)
    tablet = f.add("tablet", [depot], (2,), start=False)
    with tarfile.open(SAVED) as archive:
        archive.extractall(f.dir)
        depot.env = tablet.env = skewed(round(archive.getmember("depot").mtime + 3600 - time.time()))
    depot.start(wait=False)
    tablet.start()
    reaches(f, depot.ready(), "SELECT count(*) FROM siding.peers WHERE held_back", [("1",)])
    return depot, tablet


def author_returns_after(f, row, meanwhile=None):
    """The depot sets `meanwhile` in `row` between the release and the return of the spares."""
    depot, tablet = upgraded(f)
    tablet.stop()
    depot.rows("SELECT siding.release('tablet')")
    reaches(f, depot, "SELECT count(*) FROM siding.peers WHERE held_back", [("0",)])
    reaches(f, depot, "SELECT count(*) FROM defects", [("4",)])
    if meanwhile:
        update = f"UPDATE defects SET {meanwhile} WHERE id = {row} RETURNING 1"
        f.require(until(lambda: answer(depot, update) == [("1",)], 60), "set-up: the row cannot be written")
    tablet.start()
    reaches(f, depot, f"SELECT note FROM defects WHERE id = {INSERTED}", [("new",)])
    return depot


def parts_are_taken(f, meanwhile, wanted):
    depot = author_returns_after(f, ADDED_TO, meanwhile)
    comes_to(f, "counted", depot, f"SELECT qty FROM defects WHERE id = {ADDED_TO}", [(wanted,)], 3)


@case("loss", "CORE-300")
def returned_addition_is_dropped_after_another_addition(f):
    """The tablet has taken 20 of 100, and the depot takes 1 before that is returned. Both must count."""
    parts_are_taken(f, "qty = qty - 1", "79")


@case("held")
def control_returned_addition_counts_after_a_write_of_another_column(f):
    parts_are_taken(f, "note = 'seen'", "80")


@case("loss", "CORE-301")
def returned_value_that_loses_is_not_listed(f):
    """The depot writes the note without having seen the tablet's, which must then be a lost update."""
    depot = author_returns_after(f, NOTED, "note = 'seen'")
    sql = """SELECT 'late' IN (SELECT note FROM defects UNION SELECT row_data ->> 'note' FROM siding.lost_updates
                               UNION SELECT row_data ->> 'note' FROM siding.conflicts) IS TRUE"""
    comes_to(f, "listed", depot, sql, [("t",)], 3)


def note_and_quantity_are_kept(f, meanwhile):
    depot = author_returns_after(f, NOTED, meanwhile)
    comes_to(f, "kept", depot, f"SELECT note, qty FROM defects WHERE id = {NOTED}", [("late", "5")], 3)


@case("loss", "CORE-302")
def repeated_value_beats_a_returned_one(f):
    """The depot saves every column, as an ORM does, and changes only the quantity. The note that it repeats must not win."""
    note_and_quantity_are_kept(f, "note = 'open', qty = 5")


@case("held")
def control_returned_value_shows_after_a_write_of_another_column(f):
    note_and_quantity_are_kept(f, "qty = 5")


def crew_and_plan_are_returned(f, row, size):
    got = answer(author_returns_after(f, row), f"SELECT crew, length(plan) FROM defects WHERE id = {row}")
    f.expect(got in ([("late", str(size))], [("open", "4")]), f"together: nobody wrote {got}")


@case("wrong", "CORE-303")
def returned_spare_splits_columns_that_belong_together(f):
    """The depot lacks the new plan of 50 kB. It must not show the new crew with the old plan."""
    crew_and_plan_are_returned(f, LARGE_PLAN, 50_000)


@case("held")
def control_small_columns_are_returned_together(f):
    crew_and_plan_are_returned(f, SMALL_PLAN, 20_000)


def add_newcomer(f, depot, tablet, scopes):
    newcomer = f.add("newcomer", [depot], scopes, start=False)
    newcomer.env = depot.env
    newcomer.enrol()
    reaches(f, tablet, "SELECT 1 FROM siding.nodes WHERE name = 'newcomer'", [("1",)])
    return newcomer


def newcomer_is_there_at_the_release(f, scopes):
    depot, tablet = upgraded(f)
    newcomer = add_newcomer(f, depot, tablet, scopes)
    f.require(not files_with(newcomer, SECRET), "set-up: the newcomer has the value before the release")
    depot.rows("SELECT siding.release('tablet')")
    if 2 in scopes:
        f.sync()
        depot.rows("SELECT siding.set_scopes('tablet', ARRAY['2', '99'])")
    reaches(f, depot, f"SELECT crew FROM defects WHERE id = {INSERTED}", [(SECRET,)])
    expect_not_in_folder(f, depot, newcomer)


@case("hole", "CORE-251")
def returned_spare_reaches_a_tablet_of_another_region(f):
    """A tablet of region 2 returns a row of region 3. One of regions 1 and 2, which joined after the move, must not be sent it."""
    newcomer_is_there_at_the_release(f, (1, 2))


@case("held")
def control_newcomer_shares_no_scope_with_the_author(f):
    newcomer_is_there_at_the_release(f, (1,))


@case("loss", "PROM-14")
def returned_row_does_not_go_by_a_mate_that_never_had_it(f):
    """The mate joins after the rule. The row waits until its author has a scope of its own."""
    depot, tablet = upgraded(f)
    add_newcomer(f, depot, tablet, (2,))
    depot.rows("SELECT siding.release('tablet')")
    f.sync(seconds=30)
    inserted = f"SELECT 1 FROM defects WHERE id = {INSERTED}"
    f.expect(not until(lambda: depot.rows(inserted), 5), "private: the row has gone through the mate's scope")
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['2', '99'])")
    f.expect(until(lambda: depot.rows(inserted), 60), "kept: the late row is gone")
