"""A filled table's first move to scopes waits until its rows are on two depots, or on one and in its latest backup."""

from cases_history import warnings_of
from rig import answer, case
from steps_holds import ALL, reaches
from steps_photos import siding
from steps_sync import DEFECTS, TWO_DEFECTS, back_up, comes_to, founder, regional_depot

BOTH, OWN = [("1", "a"), ("2", "a")], [("1", "a")]
WAITS = "SELECT rule FROM siding.rules WHERE rule IN ('closed_rows', 'awaits', 'awaits_backup')"
FOR_A_BACKUP = [("closed_rows",), ("awaits_backup",)]


def pair(f, *statements):
    f.backup_job.stop()
    return f.pair(DEFECTS[0], *statements)


def waits_for_a_backup(f, depot, tablet, rows):
    reaches(f, depot, WAITS, FOR_A_BACKUP)
    f.sync(tablet)
    f.expect((got := answer(tablet, ALL)) == rows, f"kept: the tablet has {got}")


def moves_with_a_backup(f, depot, tablet):
    back_up(f, depot)
    comes_to(f, "moves", depot, WAITS, [])
    comes_to(f, "moves", tablet, ALL, OWN)


@case("held", "PROM-14")
def first_move_waits_for_a_backup_and_says_so(f):
    depot, tablet = pair(f, TWO_DEFECTS)
    heard = warnings_of(depot, DEFECTS[1])
    f.expect(any("siding backup" in it for it in heard), f"warns: {heard}")
    waits_for_a_backup(f, depot, tablet, BOTH)
    status = siding(f, "status", "--data", depot.dir).stdout
    f.expect("closed rows of defects" in status and "siding backup" in status, f"status: {status}")
    depot.stop()
    depot.start()
    waits_for_a_backup(f, depot, tablet, BOTH)
    moves_with_a_backup(f, depot, tablet)


@case("held", "PROM-14")
def backup_from_before_the_rule_is_enough(f):
    depot, tablet = pair(f, TWO_DEFECTS, "CREATE TABLE other (id int)")
    back_up(f, depot)
    tablet.rows("INSERT INTO other VALUES (1)")
    f.expect(not warnings_of(depot, DEFECTS[1]) and not answer(depot, WAITS), "moves: the rows have waited")


@case("held", "PROM-14")
def late_write_waits_for_the_next_backup(f):
    depot, tablet = pair(f, TWO_DEFECTS)
    back_up(f, depot)
    tablet.cut()
    depot.rows("SELECT siding.set_scope_column('defects', 'region', freeze => true)")
    tablet.rows("UPDATE defects SET note = 'late' WHERE id = 2")
    tablet.heal()
    waits_for_a_backup(f, depot, tablet, [("1", "a"), ("2", "late")])
    moves_with_a_backup(f, depot, tablet)


@case("held", "PROM-14")
def second_depot_lets_rows_move(f):
    depot, tablet = pair(f, TWO_DEFECTS)
    depot.rows(DEFECTS[1])
    waits_for_a_backup(f, depot, tablet, BOTH)
    f.add("second", [depot])
    comes_to(f, "moves", tablet, ALL, OWN)


@case("loss", "PROM-14")
def regional_depot_lets_no_rows_move(f):
    """The move would erase its copy of the other region's row too."""
    depot, tablet = pair(f, TWO_DEFECTS)
    regional_depot(f, "regional", depot, [], (1,))
    depot.rows(DEFECTS[1])
    waits_for_a_backup(f, depot, tablet, BOTH)
    moves_with_a_backup(f, depot, tablet)


@case("held", "PROM-14")
def first_scope_of_a_row_waits_for_a_backup(f):
    depot, tablet = pair(
        f,
        "ALTER TABLE defects ALTER region DROP NOT NULL",
        "SELECT siding.set_scope_column('defects', 'region', nulls => 'everywhere')",
        "INSERT INTO defects VALUES (1, NULL, 'a'), (2, NULL, 'a')",
    )
    back_up(f, depot)
    depot.rows("UPDATE defects SET region = 2 WHERE id = 2")
    waits_for_a_backup(f, depot, tablet, BOTH)
    moves_with_a_backup(f, depot, tablet)


@case("held", "PROM-14")
def empty_table_waits_for_no_backup(f):
    depot, tablet = pair(f, TWO_DEFECTS, "DELETE FROM defects")
    f.expect(not warnings_of(depot, DEFECTS[1]) and not answer(depot, WAITS), "moves: the empty table waits")


@case("held", "PROM-14")
def lone_node_waits_for_no_backup(f):
    f.backup_job.stop()
    depot = founder(f, DEFECTS[0], TWO_DEFECTS)
    f.expect(not warnings_of(depot, DEFECTS[1]) and not answer(depot, WAITS), "moves: the lone node waits")
