"""`delivered_through` for a tablet that has handed its work over to a depot which the office does not hear."""
import datetime
import time

from rig import case, expected_failure, skewed, until
from steps_photos import go_offline
from steps_region import JOBS, regional, tablet_of
from steps_sync import comes_to, founder, leave

COUNT = "SELECT count(*) FROM jobs WHERE id = 1"


def has_passed(office, moment):
    found = office.one("SELECT delivered_through FROM siding.nodes WHERE name = 'tablet'")
    return isinstance(found, datetime.datetime) and found > moment


def hands_over_to_a_cut_off_depot(f, days_ahead=0):
    office = founder(f, *JOBS, "INSERT INTO jobs VALUES (8, 1), (9, 2)", name="office")
    depot = regional(f, "depot", office, (1, 2), advertises=False)
    tablet = tablet_of(f, "tablet", office, [depot, office], (1,))
    f.settle()
    go_offline(tablet)
    tablet.rows("INSERT INTO jobs VALUES (1, 1, 'a week of work')")
    written = office.one("SELECT now()")
    office.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    f.sync(depot)
    leave(depot, office)
    tablet.links["depot"].heal()
    tablet.rows("SELECT siding.sync_now()")
    comes_to(f, "set-up", depot, COUNT, [("1",)])
    comes_to(f, "set-up", tablet, COUNT, [("0",)])
    if days_ahead:
        tablet.env = skewed(days_ahead * 86400)
    leave(tablet, depot)
    tablet.links["office"].heal()
    tablet.rows("SELECT siding.sync_now()")
    comes_to(f, "set-up", tablet, "SELECT id FROM jobs", [("9",)], 20)
    return office, written


def is_not_late(f, office, written):
    is_said = until(lambda: has_passed(office, written), 15, 0.5)
    f.expect(not is_said or office.one(COUNT), "not-late: the office says that the tablet has delivered, and lacks its row")


@case("wrong", "TOKEN-4")
def tablet_whose_clock_is_ahead_has_not_delivered_what_a_cut_off_depot_has(f):
    office, written = hands_over_to_a_cut_off_depot(f, 40)
    is_not_late(f, office, written)


@case("held")
def tablet_with_a_true_clock_that_stays_in_its_new_scope_has_not_delivered_what_a_cut_off_depot_has(f):
    office, written = hands_over_to_a_cut_off_depot(f)
    is_not_late(f, office, written)


def old_depot_returns(f, is_tablet_off):
    """The tablet's marks come through the depot of its new scope, a little before its old work does."""
    office = founder(f, *JOBS, name="office")
    old, new = (regional(f, name, office, scopes, advertises=False) for name, scopes in (("old", (1,)), ("new", (2,))))
    tablet = tablet_of(f, "tablet", office, [old, new], (1,))
    f.settle()
    go_offline(tablet)
    tablet.rows("INSERT INTO jobs VALUES (1, 1, 'a week of work')")
    written = office.one("SELECT now()")
    office.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    f.sync(old, new)
    leave(old, office)
    tablet.heal()
    tablet.rows("SELECT siding.sync_now()")
    comes_to(f, "set-up", old, COUNT, [("1",)])
    comes_to(f, "set-up", tablet, COUNT, [("0",)])

    def old_returns():
        old.heal()
        old.rows("SELECT siding.sync_now()")
        comes_to(f, "set-up", office, COUNT, [("1",)], 30)
    is_tablet_off or old_returns()
    tablet.rows("INSERT INTO jobs VALUES (2, 2, 'the next week')")
    comes_to(f, "set-up", office, "SELECT count(*) FROM jobs WHERE id = 2", [("1",)])
    time.sleep(8)
    tablet.stop()
    is_tablet_off and old_returns()
    f.expect(until(lambda: has_passed(office, written), 20, 0.5), "advances: the office has all of the tablet's work, and does not say so")


@expected_failure
@case("stuck", "TOKEN-5")
def tablet_that_is_off_has_delivered_once_the_depot_of_its_old_scope_is_back(f):
    old_depot_returns(f, True)


@case("held")
def tablet_has_delivered_if_the_depot_of_its_old_scope_is_back_before_it_goes_off(f):
    old_depot_returns(f, False)
