"""How a returned spare merges with its row's successor."""
from cases_sync_spares import lose_the_move
from rig import answer, case, until
from steps_holds import reaches
from steps_sync import DEFECTS, comes_to

SUM = ["SELECT siding.set_merge('defects', 'qty', 'sum')"]
TOGETHER = [f"SELECT siding.set_merge('defects', '{column}', 'together')" for column in ("note", "plan")]


def author_returns_after(f, policies, late, meanwhile=None):
    """The depot runs `meanwhile` between the release and the return of the update `late`. Row 5 shows that the spares are merged."""
    depot, tablet = f.pair(DEFECTS[0], "ALTER TABLE defects ADD qty int NOT NULL, ADD plan text", *policies,
                           "INSERT INTO defects VALUES (2, 3, 'open', 100, 'none')")
    lose_the_move(f, depot, tablet, f"UPDATE defects SET {late}; INSERT INTO defects VALUES (5, 3, 'new', 0)")
    tablet.stop()
    depot.rows("SELECT siding.release('tablet')")
    reaches(f, depot, "SELECT count(*) FROM siding.peers WHERE held_back", [("0",)])
    reaches(f, depot, "SELECT id FROM defects", [("2",)])
    if meanwhile:
        f.require(until(lambda: answer(depot, f"{meanwhile} RETURNING id") == [("2",)], 60), "set-up: the row cannot be written")
    tablet.start()
    reaches(f, depot, "SELECT note FROM defects WHERE id = 5", [("new",)])
    return depot


def parts_are_taken(f, meanwhile, wanted):
    depot = author_returns_after(f, SUM, "qty = qty - 20", f"UPDATE defects SET {meanwhile}")
    comes_to(f, "counted", depot, "SELECT qty FROM defects WHERE id = 2", [(wanted,)], 3)


@case("loss", "CORE-300")
def returned_addition_is_dropped_after_another_addition(f):
    """The tablet has taken 20 of 100, and the depot takes 1 before that is returned. Both must count."""
    parts_are_taken(f, "qty = qty - 1", "79")


@case("held")
def control_returned_addition_counts_after_a_write_of_another_column(f):
    parts_are_taken(f, "note = 'seen'", "80")


def late_note_is_shown_or_listed(f, meanwhile):
    depot = author_returns_after(f, [], "note = 'late'", meanwhile)
    sql = """SELECT 'late' IN (SELECT note FROM defects UNION SELECT row_data ->> 'note' FROM siding.lost_updates
                               UNION SELECT row_data ->> 'note' FROM siding.conflicts) IS TRUE"""
    comes_to(f, "listed", depot, sql, [("t",)], 3)


@case("loss", "CORE-301")
def returned_value_that_loses_is_not_listed(f):
    """The depot writes the note without having seen the tablet's, which must then be a lost update."""
    late_note_is_shown_or_listed(f, "UPDATE defects SET note = 'seen'")


@case("loss", "CORE-302")
def repeated_value_beats_a_returned_one(f):
    """The depot saves every column, as an ORM does, and changes only the quantity. The note that it repeats must not win."""
    depot = author_returns_after(f, [], "note = 'late'", "UPDATE defects SET note = 'open', qty = 5")
    comes_to(f, "kept", depot, "SELECT note, qty FROM defects WHERE id = 2", [("late", "5")], 3)


@case("held")
def control_returned_value_shows_after_a_write_of_another_column(f):
    depot = author_returns_after(f, [], "note = 'late'", "UPDATE defects SET qty = 5")
    comes_to(f, "kept", depot, "SELECT note, qty FROM defects WHERE id = 2", [("late", "5")])


def note_and_plan_are_returned(f, size):
    depot = author_returns_after(f, TOGETHER, f"note = 'late', plan = repeat('x', {size})")
    got = answer(depot, "SELECT note, length(plan) FROM defects WHERE id = 2")
    f.expect(got in ([("late", str(size))], [("open", "4")]), f"together: nobody wrote {got}")


@case("wrong", "CORE-303")
def returned_spare_splits_columns_that_belong_together(f):
    """The depot lacks the new plan of 50 kB. It must not show the new note with the old plan."""
    note_and_plan_are_returned(f, 50_000)


@case("held")
def control_small_columns_are_returned_together(f):
    note_and_plan_are_returned(f, 20_000)
