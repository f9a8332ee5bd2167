"""Joining and delivering through depots that lack a scope."""
import time

from fleet import free_port
from rig import case, until
from steps_region import JOBS, calls, head_office, is_placed, is_safe, jobs, regional, tablet_of, waits


# Tablets that return after their scope has moved


def add_job(depot, with_notice):
    """With the notice, one transaction writes both an unscoped table and region 1."""
    depot.rows("INSERT INTO jobs VALUES (11, 1, 'new')" + "; INSERT INTO notices VALUES ('see job 11')" * with_notice)


def work_offline(tablet):
    tablet.cut()
    tablet.stop()
    tablet.start().rows("INSERT INTO jobs VALUES (10, 1, 'offline')")


def expect_service(f, tablet, holder):
    tablet.heal()
    is_served = until(lambda: jobs(holder, 1) == jobs(tablet, 1) == 3 and is_safe(tablet), 60)
    f.expect(is_served, f"serves: after 60 s {holder.name} has {jobs(holder, 1)} of 3 jobs and the tablet {jobs(tablet, 1)}; {waits(tablet)}")


def move_a_region(f, with_notice):
    office = head_office(f, *JOBS, "INSERT INTO jobs VALUES (1, 1)")
    east, west = regional(f, "east", office, (1, 3)), regional(f, "west", office, (2,))
    tablet = tablet_of(f, "tablet", office, [east], (1,))
    f.settle()
    work_offline(tablet)
    office.run(["SELECT siding.set_scopes('west', ARRAY['1', '2'])", "SELECT siding.set_scopes('east', ARRAY['3'])"])
    f.require(until(lambda: (jobs(east, 1), jobs(west, 1)) == (0, 1), 60), "set-up: the region has not moved")
    add_job(west, with_notice)
    f.sync(west, east)
    expect_service(f, tablet, west)


@case("stuck", "REGION-2")
def tablet_never_syncs_again_once_its_depot_has_given_its_scope_up(f):
    """Every node is up. The tablet holds back the very batch that says where its scope has gone, and asks for no tunnel."""
    move_a_region(f, with_notice=True)


@case("held")
def tablet_follows_its_scope_if_no_transaction_also_wrote_an_unscoped_table(f):
    move_a_region(f, with_notice=False)


@case("stuck", "REGION-2")
def tablet_never_syncs_again_once_placement_has_moved_its_scope(f):
    """The same with no change of scopes by an operator: one more depot is enrolled."""
    office = head_office(f, *JOBS, "INSERT INTO jobs VALUES (1, 1)")
    east, west = regional(f, "east", office, (1,)), regional(f, "west", office, (2,))
    office.rows("SELECT siding.set_copies(2)")
    f.require(until(lambda: is_placed(west, (1, 2), 2), 60), "set-up: not placed")
    tablet = tablet_of(f, "tablet", office, [west], (1,))
    f.settle()
    work_offline(tablet)
    regional(f, "north", office, (1,))
    f.require(until(lambda: not jobs(west, 1), 60), "set-up: the copy has not moved")
    add_job(east, with_notice=True)
    f.sync(east, west)
    expect_service(f, tablet, east)


def replace_the_holder(f, with_notice):
    office = head_office(f, *JOBS, "INSERT INTO jobs VALUES (1, 1)")
    east, west = regional(f, "east", office, (1,)), regional(f, "west", office, (2,))
    tablet = tablet_of(f, "tablet", office, [west], (1,))
    f.settle()
    work_offline(tablet)
    east.stop()
    office.rows("SELECT siding.revoke('east', force => true)")
    north = regional(f, "north", office, (1,))
    add_job(north, with_notice)
    f.sync(north, west)
    office.kill()
    expect_service(f, tablet, north)


@case("stuck", "REGION-2")
def visitor_never_hears_of_a_new_holder_while_the_head_office_is_down(f):
    """The new holder's enrolment is in the held batch, and a depot introduces holders only to tablets that are joining."""
    replace_the_holder(f, with_notice=True)


@case("held")
def visitor_finds_a_new_holder_if_no_transaction_also_wrote_an_unscoped_table(f):
    replace_the_holder(f, with_notice=False)


# First copies


def two_regions(f, with_notice=False):
    office = head_office(f, *JOBS, "INSERT INTO jobs SELECT i, 1, md5(i::text) FROM generate_series(100, 100098) i")
    east, west = regional(f, "east", office, (1,)), regional(f, "west", office, (2,))
    add_job(east, with_notice)
    f.settle()
    return office, east, west


def expect_first_copy(f, node):
    f.require(until(node.usable, 60, 0.01), f"joins: after 60 s, {getattr(node, 'refusal', '')}")
    f.expect((found := jobs(node, 1)) == 100_000, f"first-copy: its first answer has {found} of 100,000 jobs")


@case("stuck", "REGION-3")
def new_depot_never_joins_through_a_depot_that_lacks_its_scope(f):
    """The advertised addresses are in a batch that is held back for rows which only those depots have."""
    office, _, west = two_regions(f, with_notice=True)
    expect_first_copy(f, regional(f, "north", office, (1,), through=[west], wait=False))


@case("wrong", "REGION-4")
def new_regional_depot_answers_before_its_copy_is_in(f):
    office, _, west = two_regions(f)
    expect_first_copy(f, regional(f, "north", office, (1,), through=[west], wait=False))


@case("wrong", "REGION-4")
def new_full_depot_answers_before_its_copy_is_in(f):
    office, _, west = two_regions(f)
    second = f.add("second", [west], start=False)
    second.invite = office.one("SELECT siding.create_invite()")
    expect_first_copy(f, second.start(wait=False))


@case("wrong", "REGION-4")
def new_visitor_answers_with_empty_tables_while_its_holders_are_down(f):
    office, east, west = two_regions(f)
    tablet = f.add("tablet", [west], (1,), start=False)
    tablet.invite = office.one("SELECT siding.create_invite(ARRAY['1'])")
    office.stop()
    east.stop()
    if not until(tablet.start(wait=False).usable, 15):
        east.start()
    expect_first_copy(f, tablet)


@case("held")
def new_depot_joins_through_a_depot_that_has_its_scope(f):
    office, east, _ = two_regions(f, with_notice=True)
    expect_first_copy(f, regional(f, "north", office, (1,), through=[east], wait=False))


def reassign_the_last_crew(f, scopes):
    office = head_office(f, *JOBS, "INSERT INTO jobs VALUES (5, 5)")
    east, west = regional(f, "east", office, (1,)), regional(f, "west", office, (2,))
    office.rows("SELECT siding.set_copies(2)")
    tablet = tablet_of(f, "tablet", office, [east], (5,))
    f.require(until(lambda: is_placed(office, (1, 2, 5), 2), 60), "set-up: not placed")
    f.settle()
    tablet.cut()
    tablet.stop()
    tablet.start().rows("INSERT INTO jobs VALUES (10, 5, 'offline')")
    tablet.stop()  # Or it would call west as a stand-in after 10 s, which the cut does not prevent.
    office.rows("SELECT siding.set_scopes('tablet', %s::text[])", [scopes])
    until(lambda: not jobs(east, 5) and not jobs(west, 5), 10)
    office.kill()
    tablet.heal()
    tablet.start()
    f.expect(until(lambda: is_safe(tablet), 60), f"reached_depot: false after 60 s; {waits(tablet)}")


@case("stuck", "REGION-8")
def work_in_a_tablets_old_scope_waits_for_the_head_office(f):
    """Placement drops a scope as soon as its last tablet is given another, although that tablet has yet to hand it over."""
    reassign_the_last_crew(f, ["1"])


@case("held")
def work_in_a_scope_that_the_tablet_keeps_needs_no_head_office(f):
    reassign_the_last_crew(f, ["1", "5"])


# Stand-ins


def lose_the_crews_depot(f, lose, names_mate=False):
    office = head_office(f, *JOBS)
    east, north = regional(f, "east", office, (1,)), regional(f, "north", office, (1,))
    tablet, mate = crew = [tablet_of(f, name, office, [east], (1,)) for name in ("tablet", "mate")]
    f.settle()
    if names_mate:
        for node in crew:
            node.stop()
            node.sync_port = free_port()
        calls(f, tablet, east, mate).start()
        calls(f, mate, east, tablet).start()
    if "revoke" in lose:
        office.rows("SELECT siding.revoke('east')")
        time.sleep(5)
    if "kill" in lose:
        east.kill()
    tablet.rows("INSERT INTO jobs VALUES (10, 1, 'late')")
    f.expect(until(lambda: jobs(north, 1), 60), f"fails-over: the job is on no depot in good standing after 60 s; {waits(tablet)}")


@case("stuck", "REGION-9")
def tablets_stay_with_a_revoked_depot_that_is_still_running(f):
    lose_the_crews_depot(f, ["revoke"])


@case("stuck", "REGION-9")
def mates_that_name_each_other_never_call_a_stand_in(f):
    lose_the_crews_depot(f, ["kill"], names_mate=True)


@case("held")
def tablets_leave_a_revoked_depot_that_is_dead(f):
    lose_the_crews_depot(f, ["revoke", "kill"])
