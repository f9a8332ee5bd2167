"""What a tablet says when its clock is wrong, or its depot is cut off."""
import time

from rig import by_hand, case, expected_failure, skewed, until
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


@by_hand("it waits for a warning that may not come")
@expected_failure
@case("promise", "PEER-3")
def offline_tablet_does_not_notice_a_clock_reset(f):
    """Its own last write is decades ahead of its clock. Until the clock is set, each of its edits loses to any concurrent one."""
    warns_of_1970(f, True)


@by_hand("it waits for a warning that may not come")
@case("held")
def connected_tablet_notices_a_clock_reset(f):
    warns_of_1970(f, False)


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


@by_hand("it waits for a warning that may not come")
@expected_failure
@case("promise", "PEER-4")
def tablet_of_a_cut_off_depot_looks_up_to_date(f):
    """By the documented rule. Nothing tells the tablet that its depot has lost the rest of the fleet."""
    knows_that_it_is_stale(f, "depot")


@by_hand("it waits for a warning that may not come")
@case("held")
def cut_off_tablet_does_not_look_up_to_date(f):
    knows_that_it_is_stale(f, "tablet")
