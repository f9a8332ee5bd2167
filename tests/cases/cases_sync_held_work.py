"""Held batches outlast restarts, time and changes of scopes."""
import time

from rig import LAN, Profile, answer, case, listed, until
from steps_sync import DEFECTS, TWO_DEFECTS, comes_to, founder, leave, listening, regional_depot
from steps_waits import days_pass, with_a_leaping_clock
from steps_holds import ALL, asks_for_a_release, reaches


def lose_a_tablet_whose_work_is_held(f, depot, holder, tablet, rows):
    """`holder` has the only copy of `rows` rows, which rest on half of a transaction."""
    writer = f.add("writer", [depot, tablet], (1, 2))
    f.settle()
    tablet.cut()
    leave(writer, depot)
    writer.rows(TWO_DEFECTS)
    reaches(f, tablet, ALL, [("1", "a")])
    writer.kill()
    tablet.run(["BEGIN", "UPDATE defects SET note = 'b'", f"INSERT INTO defects SELECT 10 + i, 1, 'work' FROM generate_series(1, {rows}) i", "COMMIT"])
    tablet.stop()
    tablet.links[holder.name].heal()
    tablet.start()
    asks_for_a_release(f, holder)
    time.sleep(5)


def release_shows(f, depot, rows, *others):
    work = "SELECT count(*) FROM defects WHERE note = 'work'"
    time.sleep(5)
    f.note("siding.release says", [answer(node, "SELECT siding.release('tablet')") for node in (depot, *others)])
    if not comes_to(f, "kept", depot, work, [(str(rows),)], 20):
        f.note("the depot lists", listed(depot))


def depot_restarts_during_a_hold(f, first, later=0, restarts=True):
    depot = founder(f, *DEFECTS)
    tablet = listening(f, "tablet", [depot], (1,))
    lose_a_tablet_whose_work_is_held(f, depot, depot, tablet, first)
    if later:
        tablet.run(["BEGIN", "UPDATE defects SET note = 'c' WHERE id = 1", f"INSERT INTO defects SELECT -i, 1, 'work' FROM generate_series(1, {later}) i", "COMMIT"])
        time.sleep(8)
    tablet.kill()
    if restarts:
        depot.stop()
        depot.start()
    release_shows(f, depot, first + later)


@case("loss", "UPGRADE-20")
def clean_restart_drops_a_small_held_batch(f):
    """The depot has the only copy of a lost tablet's 1,000 rows."""
    depot_restarts_during_a_hold(f, 1000)


@case("loss", "UPGRADE-20")
def clean_restart_drops_a_large_batch_behind_a_small_held_one(f):
    depot_restarts_during_a_hold(f, 10, 5000)


@case("held")
def control_held_batches_are_released_without_a_restart(f):
    depot_restarts_during_a_hold(f, 1000, 5000, restarts=False)


@case("held")
def control_large_held_batch_outlasts_a_restart(f):
    depot_restarts_during_a_hold(f, 5000)


def hub_holds_a_lost_tablets_work(f, drops_a_scope):
    office = founder(f, *DEFECTS, "INSERT INTO defects VALUES (3, 3, 'unrelated')")
    hub = regional_depot(f, "hub", office, [], (1, 2, 3))
    tablet = listening(f, "tablet", [office, hub], (1,))
    lose_a_tablet_whose_work_is_held(f, office, hub, tablet, 5000)
    tablet.kill()
    if drops_a_scope:
        office.rows("SELECT siding.set_scopes('hub', ARRAY['1', '2'])")
        until(lambda: not answer(hub, "SELECT id FROM defects WHERE id = 3"), 40, 0.3)
    else:
        hub.stop()
        hub.start()
    release_shows(f, office, 5000, hub)


@case("loss", "WAITS-6")
def dropping_an_unrelated_scope_discards_a_held_batch(f):
    """A regional depot has the only copy of a lost tablet's 5,000 rows of region 1, on disk. Region 3 is taken from it."""
    hub_holds_a_lost_tablets_work(f, True)


@case("held")
def control_held_batch_outlasts_a_regional_depots_restart(f):
    hub_holds_a_lost_tablets_work(f, False)


def held_batch_in_two_parts(f, days, is_broken=True):
    depot = f.add("depot", start=False)
    depot.env = with_a_leaping_clock(f, days)
    depot.enrol().run(DEFECTS)
    tablet = listening(f, "tablet", [depot], (1,))
    writer = f.add("writer", [depot, tablet], (1, 2))
    f.settle()
    tablet.cut()
    leave(writer, depot)
    writer.rows(TWO_DEFECTS)
    reaches(f, tablet, ALL, [("1", "a")])
    writer.kill()
    tablet.run(["BEGIN", "UPDATE defects SET note = 'b'", "INSERT INTO defects SELECT 10 + i, 1, md5(i::text) FROM generate_series(1, 60000) i", "COMMIT"])
    tablet.stop()
    tablet.heal(Profile(1, 20, 0))
    tablet.start()
    staged = lambda: sorted(it.stat().st_size for it in depot.dir.rglob("*") if "staging" in it.parts and it.is_file())  # noqa: E731
    f.require(until(lambda: sum(staged()) > 400_000, 30, 0.1), f"set-up: staged are {staged()}")
    if is_broken:
        tablet.kill()
        tablet.start()
    tablet.heal(LAN)
    asks_for_a_release(f, depot)
    time.sleep(5)
    tablet.stop()
    time.sleep(2)
    before = staged()
    days_pass(f)
    time.sleep(5)
    f.note("the staged files had", before, "bytes, and now have", staged())
    f.note("siding.release says", answer(depot, "SELECT siding.release('tablet')"))
    if not comes_to(f, "kept", depot, "SELECT count(*) FROM defects", [("60001",)], 20):
        f.note("the depot lists", listed(depot))


@case("loss", "WAITS-5")
def held_batch_loses_its_first_part_after_two_weeks(f):
    """A lost tablet's upload came in two parts, and is held for a half. The depot runs for 15 days before anybody releases it."""
    held_batch_in_two_parts(f, 15)


@case("held")
def control_held_batch_in_two_parts_outlasts_13_days(f):
    held_batch_in_two_parts(f, 13)


@case("held")
def control_held_batch_in_one_part_outlasts_15_days(f):
    held_batch_in_two_parts(f, 15, is_broken=False)
