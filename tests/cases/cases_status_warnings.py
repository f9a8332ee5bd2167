"""What a tablet says when its clock is wrong, or its depot is cut off."""
import time

from rig import by_hand, case, skewed, until
from steps_visits import VISITS, load, status


def warns_of_1970(f, is_offline):
    _, tablet = f.pair(*VISITS, load(1, 10))
    tablet.rows("UPDATE visits SET note = 'before the battery died'")
    f.sync()
    tablet.stop()
    tablet.cut() if is_offline else None
    tablet.env = skewed(5 - int(time.time()))
    tablet.start()
    f.expect(until(lambda: "clock" in status(f, tablet), 15, 1), "warned: the status says nothing of the clock")


@case("promise", "PEER-3")
def offline_tablet_does_not_notice_a_clock_reset(f):
    """Its own last write is decades ahead of its clock. Until the clock is set, each of its edits loses to any concurrent one."""
    warns_of_1970(f, True)


@by_hand("it waits for a warning that may not come")
@case("held")
def connected_tablet_notices_a_clock_reset(f):
    warns_of_1970(f, False)


@case("held")
def clock_that_was_ahead_is_excused_once_a_depot_agrees(f):
    _, tablet = f.pair(*VISITS, load(1, 10))

    def restart(env):
        tablet.stop()
        tablet.env = env
        tablet.start()
    tablet.cut()
    restart(skewed(86_400))
    tablet.rows("UPDATE visits SET note = 'tomorrow'")
    restart({})
    tablet.rows("UPDATE visits SET note = 'today'")
    f.expect("behind its own last write" in status(f, tablet), "warned: a later write has ended the warning")
    tablet.heal()
    f.sync()
    f.expect("clock" not in status(f, tablet), "excused: not beside the depot")
    tablet.cut()
    restart({})
    f.expect("clock" not in status(f, tablet), "excused: only while the depot was there")


@case("held")
def only_a_depot_that_has_others_is_cut_off(f):
    office, direct = f.pair(*VISITS)
    f.expect(not until(lambda: "no other depot" in status(f, direct), 25, 1), "quiet: the only depot is said to be cut off")
    depot = f.add("second", [office])
    tablet = f.add("behind", [depot], (1,))
    depot.cut()
    f.require(until(lambda: "second can reach no other depot" in status(f, tablet), 120, 1), "told: no warning")
    depot.heal()
    depot.rows("SELECT siding.sync_now()")
    f.expect(until(lambda: "no other depot" not in status(f, tablet), 120, 1), "quiet: the warning stays")


def knows_that_it_is_stale(f, which):
    office = f.add("office")
    office.run([*VISITS, load(1, 10)])
    depot = f.add("depot", [office])
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    {"depot": depot, "tablet": tablet}[which].cut()
    office.rows("UPDATE visits SET note = 'line closed' WHERE id = 1")
    time.sleep(60)
    shown = status(f, tablet)
    f.expect(not tablet.sync(3) or "WARNING" in shown, f"told: wait_for_sync is true, and the status says {shown.splitlines()[-2:]}")


@case("promise", "PEER-4")
def tablet_of_a_cut_off_depot_looks_up_to_date(f):
    """`wait_for_sync` is true by the documented rule, so the status must warn."""
    knows_that_it_is_stale(f, "depot")


@by_hand("it waits for a warning that may not come")
@case("held")
def cut_off_tablet_does_not_look_up_to_date(f):
    knows_that_it_is_stale(f, "tablet")
