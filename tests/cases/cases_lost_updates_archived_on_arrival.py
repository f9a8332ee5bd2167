"""A value that is over 30 days old when it loses is archived at once, which erases its author's copy."""
import time

from rig import answer, case, until
from steps_ageing import Calendar
from steps_strict import restart
from steps_sync import DEFECTS, TWO_DEFECTS, back_up, restore

LOST = "SELECT row_data->>'note' FROM siding.lost_updates"
CRACKED = [("rail cracked",)]


def returns_after(f, days, has_second=False, has_regional=False):
    """The tablet's note loses to a later one. Every depot is backed up on the day of its return."""
    clock = Calendar(f)
    office = clock.office(*DEFECTS, TWO_DEFECTS)
    depot = clock.add("east", [office], (1,), is_depot=True) if has_regional else office
    tablet = clock.add("tablet", [depot], (1,))
    other = clock.add("second", [office]) if has_second else None
    f.sync()
    tablet.cut()
    tablet.rows("UPDATE defects SET note = 'rail cracked'")
    tablet.stop()
    office.rows("UPDATE defects SET note = 'ok'")
    other and f.sync(other)
    has_regional and f.sync(depot)
    clock.pass_days(days)
    # Nodes tell each other the time when they meet.
    has_regional and restart(depot)
    back_up(f, office)
    if other:
        back_up(f, other)
        other.stop()
    tablet.heal()
    f.sync(tablet.start())
    f.require(until(lambda: answer(office, LOST) == CRACKED, 10), "set-up: the value is not listed")
    until(lambda: office.rows("UPDATE defects SET note = random() WHERE id = 2") and not tablet.rows(LOST), 12, 0.5)
    f.require(not has_regional or until(lambda: tablet.one("SELECT siding.is_safe()"), 10), "set-up: the tablet's work is not safe")
    restore(f, office)
    other and other.start()
    f.sync()
    time.sleep(5)
    lists = {node.name: answer(node, LOST) for node in f.nodes}
    f.expect(lists["office"] == CRACKED, f"listed: the value is neither shown nor listed: {lists}")


@case("loss", "TALLY-3")
def value_that_loses_after_five_weeks_offline_outlasts_a_restore_from_that_days_backup(f):
    returns_after(f, 35)


@case("loss", "TALLY-3")
def value_that_loses_after_five_weeks_offline_outlasts_a_restore_of_one_of_two_full_depots(f):
    """The second is down while the tablet delivers."""
    returns_after(f, 35, has_second=True)


@case("loss", "TALLY-3")
def safe_value_that_loses_after_five_weeks_offline_outlasts_a_restore_of_the_head_office(f):
    """It came through a regional depot, which stays up, and `siding.is_safe()` is true."""
    returns_after(f, 35, has_regional=True)


@case("held")
def safe_value_that_loses_after_three_weeks_offline_outlasts_a_restore_of_the_head_office(f):
    returns_after(f, 21, has_regional=True)
