"""`delivered_through` for a node whose work is in a scope that it has lost."""
import datetime
import time

from rig import case, until
from steps_backlogs import BACKLOG, CRAWLING, FILLER
from steps_photos import go_offline
from steps_region import JOBS, regional, tablet_of
from steps_sync import comes_to, founder, leave, listening

COUNT = "SELECT count(*) FROM jobs"


def is_not_late(f, office, node, written):
    def has_passed():
        found = office.one("SELECT delivered_through FROM siding.nodes WHERE name = %s", [node.name])
        return isinstance(found, datetime.datetime) and found > written
    is_said = until(has_passed, 20, 0.5)
    f.expect(not is_said or office.one(COUNT) == 1, f"not-late: the office says that {node.name} has delivered, and lacks its row")


def depot_returns(f, is_distrusted):
    """The backlog only keeps it from hearing of its new scopes before it is asked."""
    office = founder(f, *JOBS, FILLER, name="office")
    depot = regional(f, "depot", office, (1, 2), advertises=False)
    f.settle()
    go_offline(depot)
    depot.rows("INSERT INTO jobs VALUES (1, 2, 'only here')")
    written = depot.one("SELECT now()")
    office.run([BACKLOG, "SELECT siding.set_scopes('depot', ARRAY['1'])", *["SELECT siding.distrust('depot')"] * is_distrusted])
    depot.heal(CRAWLING)
    depot.rows("SELECT siding.sync_now()")
    is_not_late(f, office, depot, written)


@case("wrong", "PAWL-7")
def depot_whose_work_is_refused_for_lapsed_rights_has_not_delivered(f):
    depot_returns(f, True)


@case("held")
def narrowed_depot_that_is_trusted_has_delivered_only_with_its_work(f):
    depot_returns(f, False)


def tablet_visits_both(f, is_reassigned):
    """It calls at its regional depot, whose link to the office is down, and then at the office."""
    office = founder(f, *JOBS, name="office")
    depot = regional(f, "depot", office, (1, 2), advertises=False)
    tablet = tablet_of(f, "tablet", office, [depot, office], (1,))
    f.settle()
    go_offline(tablet)
    tablet.rows("INSERT INTO jobs VALUES (1, 1, 'a week of work')")
    written = tablet.one("SELECT now()")
    office.run(["SELECT siding.set_scopes('tablet', ARRAY['2'])"] * is_reassigned)
    f.sync(depot)
    leave(depot, office)
    tablet.links["depot"].heal()
    tablet.rows("SELECT siding.sync_now()")
    comes_to(f, "set-up", depot, COUNT, [("1",)])
    comes_to(f, "set-up", tablet, COUNT, [("0" if is_reassigned else "1",)])
    time.sleep(8)
    leave(tablet, depot)
    tablet.links["office"].heal()
    tablet.rows("SELECT siding.sync_now()")
    is_not_late(f, office, tablet, written)


@case("wrong", "PAWL-8")
def tablet_that_has_handed_over_to_a_cut_off_depot_has_not_delivered_to_the_office(f):
    tablet_visits_both(f, True)


@case("wrong", "PAWL-8")
def tablet_that_has_handed_over_to_a_cut_off_depot_has_delivered_only_once_that_is_back(f):
    """Its later marks come through the depot of its new scope, which knows nothing of the old one."""
    office = founder(f, *JOBS, name="office")
    old, new = (regional(f, name, office, scopes, advertises=False) for name, scopes in (("old", (1,)), ("new", (2,))))
    tablet = tablet_of(f, "tablet", office, [old, new], (1,))
    f.settle()
    go_offline(tablet)
    tablet.rows("INSERT INTO jobs VALUES (1, 1, 'a week of work')")
    written = tablet.one("SELECT now()")
    office.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    f.sync(old, new)
    leave(old, office)
    tablet.heal()
    tablet.rows("SELECT siding.sync_now()")
    comes_to(f, "set-up", old, COUNT, [("1",)])
    comes_to(f, "set-up", tablet, COUNT, [("0",)])
    is_not_late(f, office, tablet, written)
    old.heal()
    old.rows("SELECT siding.sync_now()")
    comes_to(f, "set-up", office, COUNT, [("1",)], 30)
    tablet.rows("INSERT INTO jobs VALUES (2, 2, 'the next week')")
    comes_to(f, "advances", office, f"SELECT delivered_through > '{written}' FROM siding.nodes WHERE name = 'tablet'", [("t",)], 30)


@case("held")
def tablet_that_keeps_its_scope_brings_the_office_what_it_gave_a_cut_off_depot(f):
    tablet_visits_both(f, False)


def only_the_other_mate_returns(f, is_distrusted):
    """The tablet's row is on a mate that stays away. Its mark comes with one that does not hold that scope."""
    office = founder(f, *JOBS, name="office")
    mate, away = listening(f, "mate", [office], (1,)), listening(f, "away", [office], (2,))
    tablet = f.add("tablet", [office, mate, away], (1, 2))
    f.settle()
    for node in away, mate, tablet:
        leave(node, office)
    tablet.rows("INSERT INTO jobs VALUES (1, 2, 'a week of work')")
    written = tablet.one("SELECT now()")
    time.sleep(22)  # Two probes.
    tablet.stop()
    office.run(["SELECT siding.set_scopes('tablet', ARRAY['1'])", *["SELECT siding.distrust('tablet')"] * is_distrusted])
    mate.heal()
    mate.rows("SELECT siding.sync_now()")
    is_not_late(f, office, tablet, written)


@case("wrong", "PAWL-8")
def distrusted_tablet_has_not_delivered_through_a_mate_without_its_lost_scope(f):
    only_the_other_mate_returns(f, True)


@case("held")
def trusted_tablet_has_not_delivered_through_a_mate_without_its_lost_scope(f):
    only_the_other_mate_returns(f, False)
