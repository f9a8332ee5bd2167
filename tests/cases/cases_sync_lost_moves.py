"""Rows that have moved to their first scopes are kept, although the depot that moved them is restored from its latest backup."""
from rig import answer, case, skewed
from steps_holds import ALL, asks_for_a_release, reaches
from steps_promises import QUICK_COLLECTION
from steps_sync import DEFECTS, back_up, comes_to, founder, restore_latest

LATE_ROW = "INSERT INTO defects VALUES (2, 3, 'late')"


def lose_the_move(f, depot, author, write):
    """The depot moves the author's late `write` to region 3, and is restored to before that move."""
    f.settle()
    author.cut()
    depot.rows("SELECT siding.set_scope_column('defects', 'region', freeze => true)")
    back_up(f, depot)
    author.rows(write)
    author.heal()
    reaches(f, author, ALL, [])
    f.sync()
    restore_latest(f, depot)
    asks_for_a_release(f, depot)


def author_is_ahead(f, seconds):
    depot = founder(f, DEFECTS[0])
    tablet = f.add("tablet", [depot], (1,), start=False)
    tablet.env = skewed(seconds)
    lose_the_move(f, depot, tablet.enrol(), LATE_ROW)
    depot.rows("SELECT siding.release('tablet')")
    f.sync()
    return depot


@case("loss", "CORE-250")
def spare_of_a_tablet_with_a_fast_clock_is_thrown_away(f):
    """The tablet's clock is 30 s ahead of the depot's. Its row must come back after the release."""
    comes_to(f, "kept", author_is_ahead(f, 30), ALL, [("2", "late")], 10)


@case("held")
def control_spare_of_a_tablet_with_a_right_clock(f):
    comes_to(f, "kept", author_is_ahead(f, 0), ALL, [("2", "late")])


def author_is_given_scopes(f, grant):
    depot, tablet = f.pair(DEFECTS[0])
    lose_the_move(f, depot, tablet, LATE_ROW)
    tablet.stop()
    depot.run(["SELECT siding.release('tablet')", grant])
    tablet.start()
    f.sync()
    return depot


@case("loss", "CORE-252")
def node_that_is_given_all_scopes_returns_no_spare(f):
    """The author hears of the release together with its promotion."""
    comes_to(f, "kept", author_is_given_scopes(f, "SELECT siding.set_all_scopes('tablet')"), ALL, [("2", "late")], 10)


@case("held")
def control_node_that_is_given_one_scope_returns_its_spare(f):
    comes_to(f, "kept", author_is_given_scopes(f, "SELECT siding.set_scopes('tablet', ARRAY['1', '3'])"), ALL, [("2", "late")])


def author_returns_after_a_collection(f, size):
    depot, tablet = f.pair(DEFECTS[0], "ALTER TABLE defects ADD plan text", f"INSERT INTO defects VALUES (2, 3, 'open', repeat('x', {size}))",
                           flags=QUICK_COLLECTION)
    lose_the_move(f, depot, tablet, "UPDATE defects SET note = 'late'")
    tablet.stop()
    depot.rows("SELECT siding.release('tablet')")
    reaches(f, depot, "SELECT length(md5(plan)) FROM defects", [("32",)])
    depot.stop(), depot.start()
    tablet.start()
    f.sync()
    return depot


@case("loss", "CORE-253")
def spare_is_refused_for_a_large_value_that_the_depot_has(f):
    """The row's 50 kB plan is in the backup, and the tablet has changed only its note."""
    comes_to(f, "kept", author_returns_after_a_collection(f, 50_000), ALL, [("2", "late")], 10)


@case("held")
def control_spare_of_a_row_with_small_values(f):
    comes_to(f, "kept", author_returns_after_a_collection(f, 20_000), ALL, [("2", "late")])


def release_without_a_spare(f, write, meanwhile=lambda depot, tablet: None):
    depot, tablet = f.pair(DEFECTS[0], "INSERT INTO defects VALUES (1, 3, 'open')")
    lose_the_move(f, depot, tablet, write)
    meanwhile(depot, tablet)
    depot.rows("SELECT siding.release('tablet')")
    reaches(f, depot, "SELECT count(*) FROM siding.peers WHERE held_back", [("0",)])
    return depot


@case("loss", "PROM-14")
def late_row_is_lost_with_its_move_and_its_author(f):
    depot = release_without_a_spare(f, LATE_ROW, lambda _, tablet: tablet.kill())
    comes_to(f, "kept", depot, ALL, [("1", "open"), ("2", "late")], 5)


@case("loss", "PROM-14")
def late_row_with_a_large_value_is_lost_with_its_move(f):
    depot = release_without_a_spare(f, "INSERT INTO defects VALUES (2, 3, repeat('x', 50000))")
    comes_to(f, "kept", depot, "SELECT length(note) FROM defects WHERE id = 2", [("50000",)], 10)


@case("held", "PROM-14")
def late_delete_outlasts_the_loss_of_a_move(f):
    depot = release_without_a_spare(f, f"WITH gone AS (DELETE FROM defects) {LATE_ROW}")
    comes_to(f, "stays-deleted", depot, ALL, [("2", "late")])


def release_comes_after(f, days):
    def wait(depot, tablet):
        depot.stop(), tablet.stop()
        depot.env = tablet.env = skewed(days * 86400)
        tablet.start()
        asks_for_a_release(f, depot.start())
    return release_without_a_spare(f, LATE_ROW, wait)


@case("loss", "PROM-14")
def late_row_is_lost_if_its_move_is_released_after_30_days(f):
    comes_to(f, "kept", release_comes_after(f, 31), ALL, [("1", "open"), ("2", "late")], 20)


@case("held", "PROM-14")
def late_row_is_kept_if_its_move_is_released_after_29_days(f):
    comes_to(f, "kept", release_comes_after(f, 29), ALL, [("1", "open"), ("2", "late")])

def author_writes_the_successor(f, write, wanted):
    """Row 5 shows that the spares have been merged."""
    depot, tablet = f.pair(DEFECTS[0])
    tablet.cut()
    depot.rows("SELECT siding.set_scope_column('defects', 'region', freeze => true)")
    back_up(f, depot)
    tablet.rows("INSERT INTO defects VALUES (2, 3, 'late'), (5, 3, 'late')")
    tablet.heal()
    reaches(f, tablet, ALL, [])
    depot.rows("UPDATE defects SET region = 1 WHERE id = 2")
    reaches(f, tablet, ALL, [("2", "late")])
    tablet.rows(write)
    f.sync()
    restore_latest(f, depot)
    asks_for_a_release(f, depot)
    depot.rows("SELECT siding.release('tablet')")
    reaches(f, depot, "SELECT note FROM defects WHERE id = 5", [("late",)])
    comes_to(f, "kept", depot, ALL, [*wanted, ("5", "late")], 3)


@case("loss", "CORE-306")
def spare_brings_back_a_row_that_its_author_has_deleted(f):
    """The delete is in the tablet's own scope, of which nothing was lost."""
    author_writes_the_successor(f, "DELETE FROM defects", [])


@case("held")
def control_spare_leaves_its_authors_later_update(f):
    author_writes_the_successor(f, "UPDATE defects SET note = 'newer'", [("2", "newer")])


def depot_moves_the_rows_again(f, flags, is_tablet_away):
    """The backup that the move has waited for has every answer, so the restored depot may move the rows a second time."""
    depot, tablet = f.pair(DEFECTS[0], "INSERT INTO defects VALUES (1, 1, 'a'), (2, 1, 'a'), (3, 3, 'a')", flags=flags)
    depot.rows(DEFECTS[1])
    f.sync()
    tablet.run(["DELETE FROM defects WHERE id = 1", "UPDATE defects SET note = 'newer' WHERE id = 2"])
    f.sync()
    if flags:
        reaches(f, tablet, "SELECT count(*) FROM siding.collection", [("0",)])
    if is_tablet_away:
        tablet.stop()
    restore_latest(f, depot)
    back_up(f, depot)
    if is_tablet_away:
        tablet.start()
    asks_for_a_release(f, depot)
    depot.rows("SELECT siding.release('tablet')")
    f.sync()
    comes_to(f, "kept", depot, ALL, [("2", "newer"), ("3", "a")], 10)
    comes_to(f, "kept", tablet, ALL, [("2", "newer")], 10)
    f.expect(not (lost := answer(depot, "TABLE siding.lost_updates")), f"listed: {lost}")


@case("held", "PROM-14")
def second_move_revives_no_deleted_row(f):
    depot_moves_the_rows_again(f, (), is_tablet_away=False)


@case("held", "PROM-14")
def second_move_revives_no_collected_row(f):
    depot_moves_the_rows_again(f, QUICK_COLLECTION, is_tablet_away=False)


@case("held", "PROM-14")
def second_move_revives_no_row_of_an_absent_tablet(f):
    depot_moves_the_rows_again(f, (), is_tablet_away=True)


@case("held", "PROM-14")
def second_move_revives_no_collected_row_of_an_absent_tablet(f):
    depot_moves_the_rows_again(f, QUICK_COLLECTION, is_tablet_away=True)
