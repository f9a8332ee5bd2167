"""What a depot vouches for, and takes back, while it lacks rows that a salvage lost."""
import time

from link import FIELD
from rig import Profile, answer, case, errors, until
from steps_ageing import Calendar
from steps_backups import COUNT, ROWS, discard
from steps_crews import JOBS, REGIONS, fill, says_safe
from steps_photos import PROMPT
from steps_store import READINGS, insert, overwrite, salvage, segments, spoil_rows
from steps_sync import back_up, comes_to, restore

WORK = "SELECT count(*) FROM jobs WHERE id BETWEEN 1000001 AND 1099999"
ALL_WORK = [("99999",)]


def lose_a_block(f, depot):
    """A bit flips among the depot's rows, and it is salvaged. It has no peer that holds everything."""
    depot.stop()
    spoil_rows(depot, 20)
    f.require(salvage(f, depot).returncode == 0, "set-up: the salvage")
    depot.start()
    f.require(answer(depot, WORK) != ALL_WORK, "set-up: no row is lost")


def delivers_and_goes_off(f):
    depot, tablet = f.pair(*JOBS, flags=PROMPT)
    tablet.rows(fill(1, 100000))
    f.sync()
    time.sleep(2)
    tablet.stop()
    return depot, tablet


def hands_over_to_a_salvaged_depot(f, change):
    depot, tablet = delivers_and_goes_off(f)
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    depot.rows(f"{change} WHERE id = 1100000")
    time.sleep(8)  # A deleted row is collected.
    lose_a_block(f, depot)
    tablet.start()
    comes_to(f, "set-up", tablet, REGIONS, [("2",)])
    f.sync()
    comes_to(f, "kept: the tablet had them all, and has dropped them", depot, WORK, ALL_WORK, 20)


@case("loss", "CREW-10")
def hand_over_returns_the_rows_that_a_depot_has_lost_although_it_has_collected_another(f):
    hands_over_to_a_salvaged_depot(f, "DELETE FROM jobs")


@case("held")
def hand_over_returns_the_rows_that_a_depot_has_lost_if_it_has_collected_none(f):
    hands_over_to_a_salvaged_depot(f, "UPDATE jobs SET note = 'later'")


def wiped_after_a_salvage(f, is_repaired_first):
    depot, tablet = delivers_and_goes_off(f)
    lose_a_block(f, depot)
    if is_repaired_first:
        tablet.start()
        comes_to(f, "set-up", depot, WORK, ALL_WORK)
        f.sync()
        tablet.stop()
    back_up(f, depot)
    tablet.heal(Profile(0.5, 400, 0))
    tablet.start()
    if not until(lambda: says_safe(tablet), 30):
        comes_to(f, "repairs", depot, WORK, ALL_WORK)
        back_up(f, depot)
        f.require(until(lambda: says_safe(tablet), 30), f"becomes safe: {errors(tablet)}")
    tablet.kill()
    time.sleep(2)
    f.expect((found := answer(depot, WORK)) == ALL_WORK, f"is_safe: it was true, and the only depot has {found} of 99,999 rows")
    depot.rows("SELECT siding.revoke('tablet')")
    f.expect((found := answer(restore(f, depot), WORK)) == ALL_WORK, f"is_safe: it was true, and the latest backup has {found} of 99,999 rows")


@case("loss", "CREW-11")
def tablet_is_not_safe_while_a_salvaged_depot_and_its_backup_lack_its_rows(f):
    wiped_after_a_salvage(f, False)


@case("held")
def tablet_is_safe_once_a_salvaged_depot_is_repaired_and_backed_up(f):
    wiped_after_a_salvage(f, True)


def salvaged_depot(f, is_damaged, pair=None):
    """The only depot has a tablet's rows. It is salvaged while that tablet is away, and then gets its nightly backup."""
    depot, tablet = pair or f.pair(*READINGS)
    tablet.rows(insert(1, ROWS))
    f.settle()
    tablet.cut()
    depot.stop()
    depot.start().stop()
    if is_damaged:
        size = (path := segments(depot)[-1]).stat().st_size
        overwrite(path, size // 5, bytes(size // 5))
    salvage(f, depot)
    left = depot.start().one(COUNT)
    f.require((0 < left < ROWS) == is_damaged, f"set-up: {left} rows are left")
    back_up(f, depot)
    return depot, tablet


def is_safe_within(tablet, seconds):
    tablet.heal(FIELD)
    tablet.rows("SELECT siding.sync_now()")
    return until(lambda: tablet.one("SELECT siding.is_safe()"), seconds)


def wipe_as_soon_as_it_is_safe(f, is_damaged):
    depot, tablet = salvaged_depot(f, is_damaged)
    if not is_safe_within(tablet, 20):
        until(lambda: depot.one(COUNT) == ROWS, 60)
        back_up(f, depot)
        f.require(is_safe_within(tablet, 20), "is_safe: false after a backup that has everything")
    discard(f, depot, tablet)
    until(lambda: depot.one(COUNT) == ROWS, 5)
    f.expect((left := depot.one(COUNT)) == ROWS, f"no-loss: the tablet was safe to wipe, and the depot has {left} of its {ROWS} rows")


@case("loss", "VAULT-1")
def tablet_is_safe_before_a_salvaged_depot_has_its_rows_again(f):
    """One fault. The depot vouches by its heads, which a salvage keeps over the rows that it has lost."""
    wipe_as_soon_as_it_is_safe(f, is_damaged=True)


@case("held")
def tablet_is_safe_with_a_depot_whose_salvage_lost_nothing(f):
    wipe_as_soon_as_it_is_safe(f, is_damaged=False)


def wipe_after_a_repair(f, is_damaged):
    depot, tablet = f.pair(*READINGS)
    second = f.add("second", [depot])
    f.settle()
    second.cut()
    tablet.rows(insert(1, ROWS))
    f.sync(tablet)
    tablet.cut()
    depot.stop()
    depot.start().stop()
    if is_damaged:
        size = (path := segments(depot)[-1]).stat().st_size
        overwrite(path, size // 5, bytes(size // 5))
    second.heal()
    depot.start(wait=False)
    second.rows("SELECT siding.sync_now()")
    f.require(until(lambda: answer(second, COUNT) == answer(depot, COUNT) != [("0",)], 100, 0.5), f"set-up: the depots differ: {errors(second)}")
    f.require(is_safe_within(tablet, 60), "is_safe: false with two depots")
    discard(f, depot, tablet)
    until(lambda: depot.one(COUNT) == ROWS, 5)
    f.expect((left := [it.one(COUNT) for it in (depot, second)]) == [ROWS] * 2, f"no-loss: the tablet was safe to wipe, and the depots have {left} of its {ROWS} rows")


@case("loss", "VAULT-1")
def two_depots_vouch_for_rows_that_an_automatic_repair_has_lost(f):
    """One fault, and nobody salvages. The damaged depot mends itself from one that is behind, and gives that its heads."""
    wipe_after_a_repair(f, is_damaged=True)


@case("held")
def two_sound_depots_have_the_rows_that_they_vouch_for(f):
    wipe_after_a_repair(f, is_damaged=False)


def wipe_and_restore(f, backs_up_again):
    depot, tablet = salvaged_depot(f, is_damaged=True)
    is_safe_within(tablet, 1)
    f.require(until(lambda: depot.one(COUNT) == ROWS, 60), "set-up: the depot was not repaired")
    f.sync()
    if backs_up_again or not is_safe_within(tablet, 10):
        back_up(f, depot)
        f.require(is_safe_within(tablet, 20), "is_safe: false after a backup that has everything")
    discard(f, depot, tablet)
    depot.flags = ["--skip-absent-peers"]
    restore(f, depot)
    f.expect((left := depot.one(COUNT)) == ROWS, f"no-loss: the tablet was safe to wipe, and the latest backup has {left} of its {ROWS} rows")


@case("loss", "VAULT-1")
def backup_of_a_salvaged_depot_makes_rows_safe_that_it_lacks(f):
    """No race: the depot has been repaired and is in sync, but its latest backup is from before that."""
    wipe_and_restore(f, backs_up_again=False)


@case("held")
def backup_of_a_repaired_depot_has_the_rows_that_it_makes_safe(f):
    wipe_and_restore(f, backs_up_again=True)


def age_and_restore(f, is_damaged):
    clock = Calendar(f)
    office = clock.office(*READINGS, "ALTER TABLE readings ADD at timestamptz DEFAULT now()",
                          "SELECT siding.set_retention('readings', keep => interval '7 days', time_column => 'at')")
    _, tablet = salvaged_depot(f, is_damaged, (office, clock.add("tablet", [office], (1,))))
    for days in 14, 7, 7, 7:
        clock.pass_days(days)
        back_up(f, office)
        office.rows("SELECT siding.age_now()")
    tablet.heal()
    tablet.rows("SELECT siding.sync_now()")
    f.require(until(lambda: office.one(COUNT) == ROWS, 60), "set-up: the depot was not repaired")
    f.sync()
    tablet.rows("SELECT siding.age_now()")
    f.note("the tablet shows", tablet.one(COUNT), "rows")
    restore(f, office)
    until(lambda: office.one(COUNT) == ROWS, 25)
    f.expect((left := office.one(COUNT)) == ROWS, f"no-loss: the tablet has dropped its period, and the latest backup has {left} of its {ROWS} rows")


@case("loss", "VAULT-1")
def tablet_drops_a_period_that_a_salvaged_depots_backup_lacks(f):
    """Nobody wipes anything."""
    age_and_restore(f, is_damaged=True)


@case("held")
def tablet_drops_a_period_that_a_sound_depots_backup_has(f):
    age_and_restore(f, is_damaged=False)
