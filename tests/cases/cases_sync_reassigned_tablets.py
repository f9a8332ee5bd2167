"""What a tablet shows and follows while its scopes change."""
import shutil
import time

from rig import Profile, answer, case, errors, expected_failure, until
from steps_crews import JOBS, REGIONS, UNFITTING, fill, leave_free
from steps_photos import MB, PROMPT, SCOPE, TABLE, take
from steps_store import log, small_disk
from steps_sync import behind, comes_to, founder, listening, regional_depot


def kept_scope_while_the_office_is_down(f, scopes):
    office = founder(f, *JOBS, name="office")
    north = regional_depot(f, "north", office, [], (1, 2))
    tablet, mate = behind(f, "tablet", office, north, (1, 2)), behind(f, "mate", office, north, (2,))
    f.settle()
    tablet.stop()
    office.rows("SELECT siding.set_scopes('tablet', %s::text[])", [scopes])
    f.sync(north)
    office.stop()
    tablet.start()
    north.rows("INSERT INTO jobs VALUES (10, 1), (11, 2)")
    comes_to(f, "set-up", mate, "SELECT id FROM jobs ORDER BY 1", [("2",), ("11",)])
    mate.rows("INSERT INTO jobs VALUES (12, 2)")
    comes_to(f, "identical", tablet, "SELECT id FROM jobs WHERE region = 2 ORDER BY 1", [("2",), ("11",), ("12",)], 65)


@expected_failure
@case("stuck", "CREW-4")
def reassigned_tablet_follows_a_scope_that_it_keeps_while_its_new_one_is_out_of_reach(f):
    kept_scope_while_the_office_is_down(f, ["2", "3"])


@case("held")
def narrowed_tablet_follows_a_scope_that_it_keeps_while_the_head_office_is_down(f):
    kept_scope_while_the_office_is_down(f, ["2"])


def two_new_regions(f, norths):
    office = founder(f, *JOBS, fill(3, 20000), name="office")
    north = regional_depot(f, "north", office, [], norths)
    south = regional_depot(f, "south", office, [north], (3,))
    tablet = f.add("tablet", [office, north, south], (1,), start=False)
    del tablet.links["office"]
    if 3 in norths:
        del tablet.links["south"]
    tablet.enrol()
    f.settle()
    tablet.stop()
    office.rows("BEGIN; INSERT INTO jobs VALUES (10, 1), (11, 2); COMMIT")
    office.rows("SELECT siding.set_scopes('tablet', ARRAY['2', '3'])")
    f.sync(north, south)
    tablet.heal(Profile(0.25, 200, 0))
    tablet.start()
    seen = []

    def has_both():
        found = [int(region) for region, in answer(tablet, REGIONS)]
        seen.extend([found] * (found not in seen))
        return found == [2, 3]
    f.require(until(has_both, 90), f"moves: {seen}, {errors(tablet)}")
    f.expect(all(found in ([1], [2, 3]) for found in seen), f"at once: it has shown the regions {seen}")


@expected_failure
@case("promise", "CREW-5")
def reassigned_tablet_shows_two_depots_regions_at_once(f):
    two_new_regions(f, (1, 2))


@case("held")
def reassigned_tablet_shows_one_depots_regions_at_once(f):
    two_new_regions(f, (1, 2, 3))


def reassigned_with_room(f, was_full):
    depot = founder(f, *JOBS, fill(2, 10000), TABLE)
    mate = listening(f, "mate", [depot], (1,))
    tablet = f.add("tablet", [depot, mate], (1,))
    f.settle()
    tablet.stop()
    with small_disk(f, tablet, 400) as disk:
        tablet.start()
        leave_free(disk, (20 if was_full else 200) * MB)
        mate.cut(), tablet.links["depot"].cut()
        take(mate, [1], 30 * MB)
        f.require(until(lambda: UNFITTING in log(tablet) or answer(tablet, "SELECT id FROM photos"), 60), f"set-up: {errors(tablet)}")
        tablet.links["mate"].cut()
        (disk / "video").unlink()
        mate.heal(), tablet.links["depot"].heal()
        for node in tablet, depot:
            comes_to(f, "set-up", node, "SELECT length(jpeg) FROM photos", [(str(30 * MB),)])
        time.sleep(3)  # The tablet may be sending the mate's batch too, which would fill the slow link.
        f.require((free := shutil.disk_usage(disk).free // MB) > 300, f"set-up: {free} MB are free")
        tablet.links["depot"].heal(Profile(0.25, 400, 0))
        depot.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
        seen = []
        f.require(until(lambda: seen.append(answer(tablet, REGIONS)) or seen[-1] == [("2",)], 90), f"moves: {errors(tablet)}")
        f.expect([] not in seen, f"never empty: with {free} MB free, {seen.count([])} of {len(seen)} answers had no row of either region")


@case("wrong", "CREW-7")
def tablet_whose_disk_was_once_full_shows_its_old_region_until_it_has_the_new(f):
    """A mate's batch did not fit. The room has long been freed, and those rows have come from the depot."""
    reassigned_with_room(f, True)


@case("held")
def tablet_whose_disk_was_never_full_shows_its_old_region_until_it_has_the_new(f):
    reassigned_with_room(f, False)


def narrowed_to_make_room(f, is_narrowed_first):
    """Scope 2 takes 80 MB of the tablet's disk, 20 are free, and 35 are to come in scope 1."""
    depot = founder(f, TABLE, SCOPE, flags=PROMPT)
    take(depot, range(100, 108), 10 * MB, region=2)
    tablet = f.add("tablet", [depot], (1, 2), PROMPT)
    f.settle()
    tablet.stop()
    with small_disk(f, tablet, 300) as disk:
        tablet.start()
        leave_free(disk, 20 * MB)
        narrow = "SELECT siding.set_scopes('tablet', ARRAY['1'])"
        if is_narrowed_first:
            depot.rows(narrow)
            comes_to(f, "set-up", tablet, "SELECT id FROM photos", [])
        take(depot, [1], 35 * MB)
        if not is_narrowed_first:
            f.require(until(lambda: UNFITTING in log(tablet), 60), "set-up: it fits")
            depot.rows(narrow)
        time.sleep(5)
        tablet.stop(), tablet.start()
        comes_to(f, "gives it up", tablet, "SELECT region, count(*) FROM photos GROUP BY 1", [("1", "1")], 65)


@case("stuck", "CREW-8")
def full_tablet_gives_up_a_scope_that_is_taken_from_it(f):
    narrowed_to_make_room(f, False)


@case("held")
def nearly_full_tablet_gives_up_a_scope_before_the_backlog_comes(f):
    narrowed_to_make_room(f, True)
