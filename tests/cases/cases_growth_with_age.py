"""Costs that grow with a fleet's age or with a list's length."""
import time
from concurrent.futures import ThreadPoolExecutor

from rig import by_hand, case, connect, expected_failure, skewed
from steps_sync import regional_depot


SCOPED = "SELECT siding.set_scope_column('t', 'region')"


def cpu_ms(node, sql, times):
    with connect(node.port) as conn:
        before = node.usage()[0]
        for _ in range(times):
            conn.execute(sql)
        return (node.usage()[0] - before) * 1000 / times


def add_in_days(f, restarts):
    """Ten tablets add to one row on each of 80 days."""
    depot, first = f.pair("CREATE TABLE t (id int PRIMARY KEY, region int NOT NULL DEFAULT 1, qty bigint NOT NULL DEFAULT 0)", SCOPED,
                          "SELECT siding.set_merge('t', 'qty', 'sum')", "INSERT INTO t VALUES (0), (1)")
    tablets = [first, *(f.add(f"mate{n}", [depot], (1,)) for n in range(9))]

    def days(tablet):
        tablet.rows("SELECT siding.set_sync_mode('paused')")
        for _ in range(80):
            if restarts:
                tablet.stop()
                tablet.start()
            tablet.rows("UPDATE t SET qty = qty + 1 WHERE id = 1")
        tablet.rows("SELECT siding.set_sync_mode('all')")

    with ThreadPoolExecutor(10) as pool:
        list(pool.map(days, tablets))
    f.require(f.sync() and first.one("SELECT sum(qty) FROM t") == 800, "set-up: the additions did not arrive")
    first.rows("SELECT siding.set_sync_mode('paused')")
    new, old = (cpu_ms(first, f"UPDATE t SET qty = qty + 1 WHERE id = {row}", 500) for row in (0, 1))
    f.expect(old < 5 * new, f"level: an addition takes {old:.2f} ms, and {new:.2f} ms in a new row")


@by_hand("it compares times")
@expected_failure
@case("stuck", "STRESS-4")
def sum_gets_slower_with_each_restart(f):
    add_in_days(f, restarts=True)


@by_hand("it compares times")
@case("held")
def sum_stays_quick_without_restarts(f):
    add_in_days(f, restarts=False)


def race(f, rows, *more):
    depot, tablet = f.pair("CREATE TABLE t (id int PRIMARY KEY, region int NOT NULL DEFAULT 1, v int)", SCOPED, f"INSERT INTO t SELECT generate_series(0, {rows})", *more)
    tablet.cut()
    depot.rows("UPDATE t SET v = 1 WHERE id > 0")
    tablet.rows("UPDATE t SET v = 2 WHERE id > 0")
    tablet.heal()
    f.require(f.sync(), "set-up: no sync")
    return depot, tablet


def look_up(f, view):
    _, tablet = race(f, 50_000, "SELECT siding.set_merge('t', 'v', 'review')")
    row = tablet.one("SELECT _row_id FROM t WHERE id = 0")
    time.sleep(5)
    ms = cpu_ms(tablet, f"SELECT * FROM siding.{view} WHERE row_id = '{row}'", 10)
    f.expect(ms < 50, f"indexed: a row with no entry takes {ms:.0f} ms")


@by_hand("it compares times")
@case("stuck", "STRESS-5")
def one_rows_conflicts_cost_the_whole_list(f):
    look_up(f, "conflicts")


@by_hand("it compares times")
@case("held")
def one_rows_lost_updates_are_found_at_once(f):
    look_up(f, "lost_updates")


def archive(f, is_busy):
    depot, tablet = race(f, 10_000, "CREATE TABLE c (id bigserial PRIMARY KEY, p int NOT NULL REFERENCES t)", "SELECT siding.set_scope_parent('c', 'p')")
    for node in depot, tablet:
        node.stop()
        node.env = skewed(31 * 86400)
    depot.start(), tablet.start()
    for _ in range(100):
        if is_busy:
            tablet.rows("INSERT INTO c (p) VALUES (0)")
        time.sleep(0.5)
    left = tablet.one("SELECT count(*) FROM siding.lost_updates")
    f.expect(left == 0, f"archived: {left} of 10,000 entries are left after 50 s")


@by_hand("it compares times")
@case("stuck", "STRESS-6")
def busy_depot_archives_sixty_rows_a_second(f):
    archive(f, is_busy=True)


@by_hand("it compares times")
@case("held")
def idle_depot_archives_in_time(f):
    archive(f, is_busy=False)


def costs_of_a_head_office(f, office, depot):
    """Its CPU milliseconds for a commit, and for the regional depot's return."""
    f.settle()
    time.sleep(5)
    before = office.usage()[0]
    with connect(office.port) as conn:
        for _ in range(200):
            conn.execute("UPDATE t SET v = v + 1 WHERE id = 0")
            time.sleep(0.05)
    middle = office.usage()[0]
    for _ in range(10):
        depot.stop()
        depot.start().sync()
    return (middle - before) * 1000 / 200, (office.usage()[0] - middle) * 1000 / 10


def add_periods(office, weeks, regions):
    with connect(office.port) as conn:
        for week in weeks:
            for region in regions:
                conn.execute(f"INSERT INTO t VALUES ({week * 375 + region}, {region}, now() - interval '{week} weeks', 0)")


@by_hand("it compares times")
@case("stuck")
def five_years_of_periods_do_not_slow_the_head_office(f):
    """The regional depot holds 13 periods of each of two regions in both halves. The head office's own clients have written every period."""
    office = f.add("office")
    office.run(["CREATE TABLE t (id int PRIMARY KEY, region int NOT NULL, at timestamptz, v int)", SCOPED, "SELECT siding.set_retention('t', '5 years', 'at')"])
    add_periods(office, [0], range(375))
    add_periods(office, range(1, 13), (0, 1))
    depot = regional_depot(f, "east", office, [], (0, 1))
    second = f.add("second", [office])
    young = costs_of_a_head_office(f, office, depot)
    depot.stop(), second.stop()
    add_periods(office, range(1, 268), range(2, 375))
    depot.start(), second.start()
    old = costs_of_a_head_office(f, office, depot)
    f.note(figures := f"a commit and a return take {young} ms with 400 scopes, and {old} ms with 100,000")
    f.expect(all(after < 1.5 * before for before, after in zip(young, old)), f"level: {figures}")
