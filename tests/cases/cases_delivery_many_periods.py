"""`reached_depot()` on a tablet that has written in many periods."""
from rig import answer, case, expected_failure, until
from steps_ageing import Calendar
from steps_sync import comes_to, founder, listening, regional_depot

SCHEMA = ["CREATE TABLE checks (id int PRIMARY KEY, region int NOT NULL, at timestamptz NOT NULL, note text)",
          "SELECT siding.set_scope_column('checks', 'region')", "SELECT siding.set_retention('checks', '2 years', 'at')"]
REGIONS = (1, 2, 3)
REACHED = "SELECT siding.reached_depot()"


def weekly_checks(regions, weeks):
    return (f"INSERT INTO checks SELECT 1000 * region + week, region, now() - week * interval '1 week', 'new' "
            f"FROM unnest(ARRAY{list(regions)}) region, generate_series(1, {weeks}) week")


def work_daily(f, tablet, days):
    """Each day, one statement writes in 300 periods. So each run of the tablet leaves 300 lanes."""
    # Or each start would wait for the depot.
    tablet.rows("SELECT siding.set_sync_mode('paused')")
    for day in range(days):
        tablet.rows(f"UPDATE checks SET note = 'day {day}'")
        tablet.stop(), tablet.start(wait=False), until(tablet.usable, 30, 0.01)
    tablet.rows("SELECT siding.set_sync_mode('all')")


def stays_reached(f, tablet):
    is_reached = until(lambda: tablet.one(REACHED) and not until(lambda: not tablet.one(REACHED), 3), 15)
    f.expect(is_reached, f"reached: the depot has all its work, and the tablet says {answer(tablet, 'TABLE siding.unsynced')}")


def tablet_is_reassigned(f, days):
    office = founder(f, *SCHEMA, weekly_checks(REGIONS, 100), name="office")
    tablet = f.add("tablet", [office], REGIONS)
    work_daily(f, tablet, days)
    f.require(until(lambda: tablet.one(REACHED), 60), "set-up: the work has not reached the depot")
    office.rows("SELECT siding.set_scopes('tablet', ARRAY['4'])")
    comes_to(f, "set-up", tablet, "SELECT count(*) FROM checks", [("0",)])
    tablet.rows("INSERT INTO checks VALUES (1, 4, now(), 'new')")
    comes_to(f, "set-up", office, "SELECT note FROM checks WHERE id = 1", [("new",)])
    stays_reached(f, tablet)


def mate_carries_the_work(f, days):
    office = founder(f, *SCHEMA, weekly_checks(REGIONS, 100), name="office")
    mate = listening(f, "mate", [office], REGIONS)
    tablet = f.add("tablet", [office, mate], REGIONS)
    f.settle()
    tablet.links["office"].cut()
    work_daily(f, tablet, days)
    comes_to(f, "set-up", office, "SELECT DISTINCT note FROM checks", [(f"day {days - 1}",)])
    stays_reached(f, tablet)


def oldest_period_leaves(f, days):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, weekly_checks(REGIONS, 100))
    tablet = clock.add("tablet", [office], REGIONS)
    work_daily(f, tablet, days)
    f.require(until(lambda: tablet.one(REACHED), 60), "set-up: the work has not reached the depot")
    for _ in range(4):
        clock.pass_days(14)
        clock.age(office, tablet)
    f.require(until(lambda: tablet.one("SELECT count(*) FROM checks") < 300, 30), "set-up: no row has left the tablet")
    stays_reached(f, tablet)


def tablet_writes_in_two_regions_in_turn(f, weeks):
    office = founder(f, *SCHEMA, weekly_checks((1, 2), weeks), name="office")
    depots = [regional_depot(f, f"depot{region}", office, [], (region,)) for region in (1, 2)]
    tablet = f.add("tablet", [office, *depots], (1, 2))
    f.settle()
    office.stop()
    for region, depot in enumerate(depots, 1):
        tablet.rows(f"UPDATE checks SET note = 'seen' WHERE region = {region}")
        comes_to(f, "set-up", depot, "SELECT DISTINCT note FROM checks", [("seen",)])
    stays_reached(f, tablet)


@expected_failure
@case("stuck", "VERGE-1")
def work_of_many_runs_stays_delivered_when_a_period_leaves(f):
    """The tablet is connected to the head office, and keeps its regions."""
    oldest_period_leaves(f, 30)


@expected_failure
@case("stuck", "VERGE-1")
def work_of_many_runs_stays_delivered_after_a_reassignment(f):
    tablet_is_reassigned(f, 30)


@expected_failure
@case("stuck", "VERGE-1")
def work_of_many_runs_counts_as_delivered_through_a_mate(f):
    mate_carries_the_work(f, 30)


@case("held")
def work_of_fewer_runs_stays_delivered_when_a_period_leaves(f):
    oldest_period_leaves(f, 25)


@case("held")
def work_of_fewer_runs_stays_delivered_after_a_reassignment(f):
    tablet_is_reassigned(f, 25)


@case("held")
def work_of_fewer_runs_counts_as_delivered_through_a_mate(f):
    mate_carries_the_work(f, 25)


@expected_failure
@case("stuck", "VERGE-2")
def commits_in_many_periods_count_as_delivered_to_two_regional_depots(f):
    """The head office is down. Each commit is of one region, and is whole on that region's depot."""
    tablet_writes_in_two_regions_in_turn(f, 20)


@case("held")
def commits_in_few_periods_count_as_delivered_to_two_regional_depots(f):
    tablet_writes_in_two_regions_in_turn(f, 10)
