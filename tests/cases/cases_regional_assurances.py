"""What nodes say of delivery and of copies, beside regional depots."""

from rig import LAN, Profile, answer, case, until
from steps_photos import PROMPT
from steps_region import JOBS, calls, head_office, holders, is_placed, is_safe, jobs, regional, tablet_of, waits
from steps_sync import back_up, restore


# What a tablet is told


def wait_beside_a_depot(f, scopes):
    """The depot keeps only `scopes`, and no other holder of region 1 is up."""
    office = head_office(f, *JOBS, "INSERT INTO jobs VALUES (1, 1)")
    east = regional(f, "east", office, (1, 3), advertises=False)
    south = regional(f, "south", office, scopes, through=[office, east], advertises=False)
    tablet = tablet_of(f, "tablet", office, [east], (1,))
    f.settle()
    office.stop()
    south.rows("SELECT siding.set_scopes('east', %s::text[])", [[*map(str, scopes)]])
    f.require(until(lambda: len(tablet.one("SELECT scopes FROM siding.nodes WHERE name = 'east'")) == 1, 60), "set-up: the tablet has not heard")
    tablet.rows("INSERT INTO jobs VALUES (10, 1, 'work')")
    f.expect(not tablet.sync(10) or is_safe(tablet), f"wait_for_sync: true, and no depot has the commit; {waits(tablet)}")


@case("wrong", "REGION-5")
def wait_for_sync_is_true_beside_a_depot_that_no_longer_takes_the_scope(f):
    wait_beside_a_depot(f, (3,))


@case("held")
def wait_for_sync_is_right_beside_a_depot_that_gives_another_scope_up(f):
    wait_beside_a_depot(f, (1,))


def lose_the_last_holder(f, delivers_to):
    """East hands region 1 over to west, which is then lost and revoked. The tablet hears of both at a third depot."""
    office = head_office(f, *JOBS, "INSERT INTO jobs VALUES (1, 1)")
    depots = {name: regional(f, name, office, scopes) for name, scopes in [("east", (1, 3)), ("west", (1, 3)), ("south", (2,))]}
    east, west, south = depots.values()
    tablet = tablet_of(f, "tablet", office, [depots[delivers_to]], (1,))
    f.settle()
    office.stop()
    tablet.rows("INSERT INTO jobs VALUES (10, 1, 'work')")
    f.require(until(lambda: is_safe(tablet) and jobs(east, 1) == jobs(west, 1) == 2, 60), f"set-up: {waits(tablet)}")
    tablet.stop()
    back_up(f, west)  # Or the scope would only be hidden.
    west.rows("SELECT siding.set_scopes('east', ARRAY['3'])")
    f.require(until(lambda: not jobs(east, 1), 60), "set-up: the region was not given up")
    west.stop()
    south.rows("SELECT siding.revoke('west', force => true)")
    east.stop()  # Or an enquiry might happen to be passed to it.
    calls(f, tablet, south).start()
    f.require(until(lambda: tablet.one("SELECT shut_out FROM siding.nodes WHERE name = 'west'"), 60), "set-up: the tablet has not heard")
    f.expect(until(lambda: not is_safe(tablet), 30), f"reached_depot: true, and the commit is on no depot; {waits(tablet)}")


@case("loss", "REGION-6")
def reached_depot_counts_a_depot_that_has_given_the_scope_up(f):
    lose_the_last_holder(f, delivers_to="east")


@case("held")
def reached_depot_forgets_the_revoked_holder_that_it_delivered_to(f):
    lose_the_last_holder(f, delivers_to="west")


# What an operator is told


def expect_the_absent_tablet(f, asked):
    office = head_office(f, *JOBS, "INSERT INTO jobs VALUES (1, 1)", flags=PROMPT)
    east = regional(f, "east", office, (1,), flags=PROMPT)
    tablet = tablet_of(f, "tablet", office, [east], (1,), PROMPT)
    f.settle()
    tablet.stop()
    east.rows("DELETE FROM jobs")
    node, query = {"office": office, "east": east}[asked], "SELECT tombstones, waiting_for FROM siding.collection WHERE scope = '1'"
    f.expect(until(lambda: answer(node, query) == [("1", "tablet")], 30), f"collection: {answer(node, query)}")


@case("wrong", "REGION-10")
def regional_depot_says_that_collection_awaits_nobody(f):
    expect_the_absent_tablet(f, "east")


@case("held")
def head_office_names_the_tablet_that_collection_awaits(f):
    expect_the_absent_tablet(f, "office")


def outlive_a_depot(f, restart):
    office = head_office(f, *JOBS, "INSERT INTO jobs VALUES (1, 1)")
    east, west = regional(f, "east", office, (1,)), regional(f, "west", office, (2,))
    office.rows("SELECT siding.set_copies(2)")
    f.require(until(lambda: is_placed(west, (1, 2), 2), 60), "set-up: not placed")
    back_up(f, west)
    east.stop()
    f.require(until(lambda: holders(west, 1, "absent"), 60), "set-up: it is not missed")
    restart(west)
    f.expect(until(lambda: holders(west, 1, "absent"), 30), f"absent: {answer(west, 'TABLE siding.placement')}")


@case("wrong", "REGION-11")
def restored_depot_shows_a_dead_depots_copies_as_complete(f):
    outlive_a_depot(f, lambda depot: restore(f, depot))


def watch_a_restored_depot(f, is_connected):
    """East is restored to before 50,000 rows, which take minutes over its link."""
    office = f.add("office")
    office.run(JOBS)
    east, west = (regional(f, name, office, (region,), advertises=False) for name, region in [("east", 1), ("west", 2)])
    watcher = office if is_connected else west
    f.require(until(lambda: holders(watcher, 1), 60), "set-up: not complete")
    back_up(f, east)
    office.rows("INSERT INTO jobs SELECT i, 1, md5(i::text) FROM generate_series(1, 50000) i")
    f.settle()
    east.heal(Profile(0.05, 20, 0))
    restore(f, east, wait=False)
    f.expect(until(lambda: holders(watcher, 1, "copying"), 30 if is_connected else 10), f"copying: {answer(watcher, 'TABLE siding.placement')}")
    east.heal(LAN)
    east.ready()
    f.expect(until(lambda: holders(watcher, 1), 60), f"complete: {answer(watcher, 'TABLE siding.placement')}")


@case("wrong", "OTHER-400")
def other_depots_doubt_the_copies_of_a_depot_that_is_catching_up(f):
    watch_a_restored_depot(f, is_connected=True)


@case("wrong", "OTHER-400")
def depot_that_is_not_connected_to_a_restored_one_shows_its_old_statement(f):
    watch_a_restored_depot(f, is_connected=False)


@case("held")
def restarted_depot_shows_a_dead_depots_copies_as_absent(f):
    outlive_a_depot(f, lambda depot: (depot.stop(), depot.start()))
