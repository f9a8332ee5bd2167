"""Work on a poor link when a fast one appears."""
import os

from rig import LAN, Profile, case, until
from steps_sync import DEFECTS, bulk, comes_to, founder
from steps_backlogs import DOCUMENTS, POOR


def in_the_field(f):
    """A tablet that reaches one depot by a poor link, and the one in the yard not at all."""
    depot = founder(f, *DEFECTS, DOCUMENTS)
    yard = f.add("yard", [depot])
    tablet = f.add("tablet", [depot, yard], (1,))
    f.settle()
    tablet.stop()
    tablet.links["yard"].cut()
    tablet.links["depot"].heal(POOR)
    return depot, yard, tablet.start()


def reach_the_yard(f, tablet, counter, keeps_signal=True, profile=LAN):
    link = tablet.links["depot"]
    before = link.stats()[counter]
    f.require(until(lambda: link.stats()[counter] > before + 100_000, 60), "set-up: the transfer must begin")
    tablet.links["yard"].heal(profile)
    if not keeps_signal:
        link.cut()


@case("stuck", "RESYNC-9")
def large_value_leaves_a_poor_link_for_a_fast_one(f):
    depot, _, tablet = in_the_field(f)
    depot.rows("INSERT INTO documents VALUES (1, %s)", [os.urandom(5_000_000)])
    depot.rows("INSERT INTO defects VALUES (1, 1, 'later')")
    reach_the_yard(f, tablet, "down_delivered")
    comes_to(f, "converges", tablet, "SELECT count(*) FROM documents, defects", [("1",)], 70)


@case("held")
def rows_leave_a_poor_link_for_a_fast_one(f):
    depot, _, tablet = in_the_field(f)
    depot.run([bulk(1, 10_000, first) for first in range(0, 300_000, 10_000)])
    reach_the_yard(f, tablet, "down_delivered")
    comes_to(f, "converges", tablet, "SELECT count(*) FROM defects", [("300000",)], 70)


def bring_a_week_to_the_yard(f, keeps_signal, profile=LAN):
    _, yard, tablet = in_the_field(f)
    tablet.rows("SELECT siding.set_sync_mode('paused')")
    tablet.run([bulk(1, 10_000, first) for first in range(0, 300_000, 10_000)])
    tablet.rows("SELECT siding.set_sync_mode('all')")
    reach_the_yard(f, tablet, "up_delivered", keeps_signal, profile)
    comes_to(f, "converges", yard, "SELECT count(*) FROM defects", [("300000",)], 70)


@case("stuck", "RESYNC-10")
def upload_leaves_a_poor_link_for_a_fast_one(f):
    bring_a_week_to_the_yard(f, keeps_signal=True)


@case("stuck", "RESYNC-10")
def upload_leaves_a_poor_link_for_a_fast_one_with_as_long_a_round_trip(f):
    bring_a_week_to_the_yard(f, keeps_signal=True, profile=Profile(50, 200, 0))


@case("held")
def upload_leaves_a_dead_link_for_a_fast_one(f):
    bring_a_week_to_the_yard(f, keeps_signal=False)
