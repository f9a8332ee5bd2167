"""What a node believes of depots that it has not heard from since they changed."""
from fleet import free_port
from rig import answer, case, until
from steps_region import JOBS, calls, head_office, is_safe, jobs, regional, tablet_of, waits
from steps_sync import back_up, comes_to, founder, restore


def restart_after_the_depot_is_lost(f, names_mate):
    office = head_office(f, *JOBS)
    east = regional(f, "east", office, (1,))
    tablet, mate = (tablet_of(f, name, office, [east], (1,)) for name in ("tablet", "mate"))
    f.settle()
    for node in tablet, mate:
        node.stop()
        node.sync_port = free_port()
    east.kill()
    calls(f, tablet, east, *[mate] * names_mate).start()
    calls(f, mate, east, *[tablet] * names_mate).start()
    tablet.rows("INSERT INTO jobs VALUES (10, 1, 'late')")
    f.expect(until(lambda: jobs(office, 1), 40), f"fails-over: the job is on no depot after 40 s; {waits(tablet)}")


@case("stuck", "TOOLS-24")
def mates_that_start_after_their_depot_is_lost_call_no_stand_in(f):
    restart_after_the_depot_is_lost(f, True)


@case("held", "TOOLS-24")
def lone_tablet_that_starts_after_its_depot_is_lost_calls_a_stand_in(f):
    restart_after_the_depot_is_lost(f, False)


def reassign_the_former_holder(f, scopes, hears_between=True):
    """East hands region 1 over to west and stops. West is lost, and east is given `scopes` while it is still down."""
    office = head_office(f, *JOBS, "INSERT INTO jobs VALUES (1, 1)")
    east, west, south = (regional(f, name, office, own) for name, own in [("east", (1, 3)), ("west", (1, 3)), ("south", (2,))])
    tablet = tablet_of(f, "tablet", office, [east], (1,))
    f.settle()
    office.stop()
    tablet.rows("INSERT INTO jobs VALUES (10, 1, 'work')")
    f.require(until(lambda: is_safe(tablet) and jobs(east, 1) == jobs(west, 1) == 2, 60), f"set-up: {waits(tablet)}")
    tablet.stop()
    back_up(f, west)  # Or the scope would only be hidden.
    west.rows("SELECT siding.set_scopes('east', ARRAY['3'])")
    f.require(until(lambda: not jobs(east, 1), 60), "set-up: the region was not given up")
    west.stop()
    east.stop()
    south.rows("SELECT siding.revoke('west', force => true)")
    calls(f, tablet, south)
    if hears_between:
        tablet.start()
        f.require(until(lambda: not is_safe(tablet), 60), "set-up: the tablet has not heard")
        tablet.stop()
    office.start()
    f.sync(south)
    office.rows("SELECT siding.set_scopes('east', %s::text[])", [scopes])
    f.sync(south)
    f.require(jobs(office, 1) == 1, "set-up: the head office has the commit")
    office.stop()
    tablet.start()
    f.require(until(lambda: tablet.one("SELECT shut_out FROM siding.nodes WHERE name = 'west'"), 60), "set-up: the tablet has not heard")
    f.expect(not until(lambda: is_safe(tablet), 10), "reached_depot: true again, and the commit is on no depot")
    tablet.stop()
    f.expect(not jobs(east.start(), 1), "set-up: east still has the region")


@case("loss", "TOOLS-25")
def reached_depot_counts_an_empty_depot_that_is_given_the_scope_back(f):
    reassign_the_former_holder(f, ["1", "3"])


@case("loss", "TOOLS-25")
def reached_depot_counts_an_empty_depot_if_it_hears_of_both_changes_at_once(f):
    reassign_the_former_holder(f, ["1", "3"], hears_between=False)


@case("held", "TOOLS-25")
def reached_depot_counts_no_former_holder_that_is_given_another_scope(f):
    reassign_the_former_holder(f, ["3", "4"])


def restore_beside_a_neighbour(f, is_restored_too):
    office = founder(f, *JOBS, "INSERT INTO jobs VALUES (1, 1, 'old')", name="office")
    depot = f.add("depot", [office])
    neighbour = f.add("neighbour", [office, depot])
    f.settle()
    for node in depot, neighbour:
        back_up(f, node)
    depot.rows("UPDATE jobs SET note = 'new'")
    f.settle()
    office.stop()
    neighbour.cut()
    for node in [neighbour] * is_restored_too + [depot]:
        restore(f, node, wait=False)
    neighbour.heal()
    if not until(depot.usable, 15):
        office.start()
    f.expect((found := answer(depot.ready(), "SELECT note FROM jobs")) == [("new",)], f"first-answer: {found}")


@case("wrong", "TOOLS-26")
def two_restored_depots_end_each_others_wait(f):
    restore_beside_a_neighbour(f, True)


@case("held", "TOOLS-26")
def restored_depot_catches_up_with_a_sound_neighbour(f):
    restore_beside_a_neighbour(f, False)


@case("wrong", "TOOLS-26")
def new_tablet_ends_the_wait_of_the_depot_that_it_was_copied_from(f):
    depot, crew = f.pair(*JOBS, "INSERT INTO jobs VALUES (1, 1, 'old')")
    spare = f.add("spare", [depot], (1,), start=False)
    spare.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    back_up(f, depot)
    depot.rows("UPDATE jobs SET note = 'new'")
    f.sync(crew)
    crew.stop()
    restore(f, depot, wait=False)
    f.require(not until(depot.usable, 4), "set-up: the depot does not wait")
    until(spare.start(wait=False).usable, 15)
    spare.stop()
    spare.start(wait=False)
    if not until(depot.usable, 15):
        crew.start()
    f.expect((found := answer(depot.ready(), "SELECT note FROM jobs")) == [("new",)], f"first-answer: {found}")
    spare.ready()


def hand_over_twice(f, scopes):
    office = founder(f, *JOBS, name="office")
    east = regional(f, "east", office, (1, 2, 3), advertises=False)
    far = regional(f, "far", office, (1, 2), through=[east], advertises=False)
    far.rows("INSERT INTO jobs VALUES (1, 1)")
    f.settle()
    office.rows("SELECT siding.set_scopes('far', ARRAY['2'])")
    f.require(until(lambda: not jobs(far, 1), 60), "set-up: the region was not given up")
    f.settle()
    office.rows("SELECT siding.set_scopes('east', %s::text[])", [scopes])
    f.settle()
    f.require(jobs(office, 1), "set-up: the head office lacks the job")
    comes_to(f, "unsynced", far, "SELECT on_no_peer FROM siding.unsynced", [("0",)], 15)


@case("wrong", "TOOLS-27")
def depot_counts_a_commit_that_was_handed_on_twice_as_on_no_peer(f):
    hand_over_twice(f, ["2"])


@case("held", "TOOLS-27")
def depot_counts_a_commit_that_was_handed_on_once_as_delivered(f):
    hand_over_twice(f, ["1", "2"])
