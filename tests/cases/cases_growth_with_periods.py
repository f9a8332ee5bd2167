"""What periods, wide transactions and restarts cost as they add up."""
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from rig import case, connect, errors, until
from steps_ageing import RULES, SCHEMA, Calendar
from steps_region import head_office, regional, tablet_of
from steps_sizes import NOTES, TABLET_MB
from steps_sync import DEFECTS, comes_to, founder

VISITS = ["CREATE TABLE visits (id int PRIMARY KEY, region int NOT NULL, at timestamptz NOT NULL, crew int, seen int)",
          "SELECT siding.set_scope_column('visits', 'region')"]


def kept_for(days):
    return [f"SELECT siding.set_retention('visits', keep => interval '{days} days', time_column => 'at')"]


def shifts_of_one_tablet(f, rules):
    depot, tablet = f.pair(*VISITS, *rules, "INSERT INTO visits SELECT i, 1, now() - i * interval '7 days', 0, 0 FROM generate_series(0, 103) i")
    for shift in range(1, 71):
        tablet.rows("UPDATE visits SET seen = seen + 1")
        if not until(lambda: depot.one("SELECT min(seen) FROM visits") == shift, 30, 0.02):
            return f.expect(False, f"delivers: the commit after start {shift} has not reached the depot in 30 s: {errors(depot)}")
        tablet.stop()
        tablet.start()


@case("stuck", "BRINK-1")
def tablet_that_writes_in_many_periods_goes_on_delivering(f):
    """Rows are kept for two years, and there is one of each week. After each of 70 starts, the tablet updates those 104 in one statement."""
    shifts_of_one_tablet(f, kept_for(728))


@case("held")
def tablet_that_writes_as_many_rows_with_no_retention_goes_on_delivering(f):
    """The same with no retention rule."""
    shifts_of_one_tablet(f, [])


def offline_shifts_and_a_new_invite(f, starts):
    depot, tablet = f.pair(*VISITS, *kept_for(889), "INSERT INTO visits SELECT i, 1, now() - i * interval '7 days', 0, 0 FROM generate_series(0, 126) i")
    tablet.rows("SELECT siding.set_sync_mode('paused')")
    for _ in range(starts):
        tablet.rows("UPDATE visits SET seen = seen + 1")
        tablet.kill()
        tablet.start()
    depot.rows("SELECT siding.revoke('tablet')")
    tablet.rows("SELECT siding.set_sync_mode('all')")
    tablet.stop()
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    tablet.start()
    has_come = until(lambda: depot.one("SELECT min(seen) FROM visits") == starts, 30)
    f.expect(has_come, f"delivers: the depot has {depot.one('SELECT min(seen) FROM visits')} of {starts} commits: {errors(depot)}")


@case("stuck", "BRINK-1")
def new_invite_lets_a_tablet_with_many_heads_deliver(f):
    """The tablet is started 45 times offline, and updates a row in each of 127 periods. It then joins again, as the refusal advises."""
    offline_shifts_and_a_new_invite(f, 45)


@case("held")
def new_invite_lets_a_tablet_with_fewer_heads_deliver(f):
    """The same with 30 starts."""
    offline_shifts_and_a_new_invite(f, 30)


def shifts_of_a_crew(f, rules):
    f.opts.tablet_cache_mb, regions = "256", (1, 2, 3, 4)
    depot = f.add("depot")
    depot.run([*VISITS, *rules, """INSERT INTO visits SELECT i * 100 + r * 10 + c, r, now() - i * interval '7 days', c, 0
                                   FROM generate_series(0, 103) i, generate_series(1, 4) r, generate_series(0, 2) c"""])
    crew = [f.add(f"tablet-{n}", [depot], regions) for n in range(3)]

    def work(tablet):
        for _ in range(20):
            tablet.rows("SELECT siding.set_sync_mode('paused')")
            tablet.run([f"UPDATE visits SET seen = seen + 1 WHERE region = {r} AND crew = {crew.index(tablet)}" for r in regions])
            tablet.kill()
            tablet.start()
        tablet.rows("SELECT siding.set_sync_mode('all')")
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(work, crew))
    f.require(f.sync(seconds=120), "set-up: the crew did not sync")
    new = f.add("new", [depot], regions)
    first_copy = new.usage()[1]
    new.stop()
    new.start()
    f.note(f"a new tablet with {new.one('SELECT count(*) FROM visits')} rows took {first_copy:.0f} MB, and {new.usage()[1]:.0f} MB to start again")
    f.expect(max(first_copy, new.usage()[1]) < TABLET_MB, f"memory: a tablet with 1,248 rows took {first_copy:.0f} MB, and {new.usage()[1]:.0f} MB to start again")


@case("promise", "BRINK-2")
def past_starts_of_a_crew_with_many_periods_leave_a_tablet_its_memory(f):
    """Rows are kept for two years. Three tablets are each started 20 times, and then update one row of each week in each of four regions."""
    shifts_of_a_crew(f, kept_for(728))


@case("held")
def past_starts_of_a_crew_with_no_retention_leave_a_tablet_its_memory(f):
    """The same with no retention rule."""
    shifts_of_a_crew(f, [])


def cpu_for_a_commit(f, rules):
    """A regional depot's milliseconds for each one-row commit of its twelve tablets, before the rules and after them."""
    office = head_office(f, *VISITS)
    depot = regional(f, "depot", office, tuple(range(1, 21)), advertises=False)
    tablets = [tablet_of(f, f"tablet-{n}", office, [depot], (n + 1,)) for n in range(12)]
    connections, keys, costs = [connect(tablet.port) for tablet in tablets], iter(range(10**6)), []
    for statements in [], rules:
        office.run(statements)
        f.settle()
        time.sleep(3)
        before = depot.usage()[0]
        for n in list(range(12)) * 6:
            connections[n].execute("INSERT INTO visits VALUES (%s, %s, now())", [next(keys), n + 1])
            time.sleep(0.2)
        costs.append((depot.usage()[0] - before) / 72 * 1000)
    f.note(f"a commit cost the depot {costs[0]:.1f} ms, and then {costs[1]:.1f} ms")
    f.expect(costs[1] < 2 * costs[0], f"proportion: a commit cost the depot {costs[0]:.1f} ms of CPU, and then {costs[1]:.1f} ms")


@case("promise", "BRINK-6")
def retention_rule_leaves_a_depots_cpu_for_a_commit_as_it_was(f):
    """REST-27. A depot has 20 regions. A table gets a rule of eight weeks, and every row is of this week."""
    cpu_for_a_commit(f, kept_for(56))


@case("held")
def other_schema_change_leaves_a_depots_cpu_for_a_commit_as_it_was(f):
    """The same with a new table in place of the rule."""
    cpu_for_a_commit(f, [NOTES])


def update_across_scopes(f, restarts):
    depot = founder(f, *DEFECTS, "INSERT INTO defects SELECT i, i / 5, 'a' FROM generate_series(0, 2559) i", flags=["--cache-mb", "64"])
    for run in range(8):
        with connect(depot.port) as conn:
            for blocks in itertools.combinations(range(8), 2):
                for rows_of_a_region in 1, 5:
                    conn.execute(f"UPDATE defects SET note = random() WHERE region / 64 IN {blocks} AND id % 5 < {rows_of_a_region}")
        if restarts or run == 7:
            depot.stop()
            depot.start()
    f.note("MB at the start:", peak := round(depot.usage()[1]))
    f.expect(peak < 400, f"memory: a depot with 2,560 rows, a cache of 64 MB and no session takes {peak} MB to start")


@case("promise", "MEND-3")
def memory_at_a_start_does_not_grow_with_earlier_restarts(f):
    """Each of eight runs makes 56 updates that each cross 128 scopes."""
    update_across_scopes(f, True)


@case("held")
def memory_at_a_start_is_small_after_one_long_run(f):
    update_across_scopes(f, False)


@case("held")
def a_transaction_in_many_periods_reaches_nodes_of_the_release_before(f):
    clock = Calendar(f)
    office = clock.add("office", previous=True)
    office.run([*SCHEMA, *RULES, "INSERT INTO visits (id, region, at) SELECT n, 3, now() + n * interval '7 days' FROM generate_series(1, 9) n"])
    mate, tablet = clock.add("mate", [office], (3,), previous=True), clock.add("tablet", [office], (3,))
    tablet.rows("UPDATE visits SET note = 'seen'")
    for node in office, mate:
        comes_to(f, "delivered", node, "SELECT count(*) FROM visits WHERE note = 'seen'", [("9",)], 10)
