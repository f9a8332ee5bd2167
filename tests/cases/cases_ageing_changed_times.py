"""Edits that set the time by which a row ages."""
import random
import time
from contextlib import suppress

import psycopg

from rig import Profile, answer, by_hand, case, connect, errors, expected_failure, now, until
from steps_ageing import ROWS, RULES, SCHEMA, Calendar, having, work
from steps_sync import behind, comes_to, regional_depot


def edits_for_fourteen_weeks(f, time_column):
    """Three tablets each update 20 of 200 rows a week, offline. Only the tablets' CPU is judged, so a busy machine does not matter."""
    clock, draw, spent = Calendar(f), random.Random(1), []
    office = clock.office("CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, made_at timestamptz DEFAULT now(), updated_at timestamptz DEFAULT now(), note text)",
                          "SELECT siding.set_scope_column('jobs', 'region')", f"SELECT siding.set_retention('jobs', interval '6 months', '{time_column}')",
                          "INSERT INTO jobs SELECT n, 3 FROM generate_series(1, 200) n")
    east = clock.add("east", [office], (3,), is_depot=True)
    tablets = [clock.add(f"tablet-{n}", [east], (3,)) for n in range(3)]
    for week in range(14):
        before = sum(tablet.usage()[0] for tablet in tablets)
        for tablet in tablets:
            tablet.cut()
        for tablet in tablets:
            tablet.run([f"UPDATE jobs SET note = 'week {week}', updated_at = now() WHERE id = {key}" for key in draw.sample(range(1, 201), 20)])
        for tablet in tablets:
            tablet.heal(), tablet.rows("SELECT siding.sync_now()")
        f.sync()
        clock.pass_days(7)
        office.rows("SELECT siding.age_now()")
        spent.append(round(sum(tablet.usage()[0] for tablet in tablets) - before, 2))
    f.expect(sum(spent[-3:]) < 5 * sum(spent[1:4]) + 1, f"a week costs what its changes do: the tablets' CPU seconds in each were {spent}")


@case("promise", "AGE-15")
def a_weeks_edits_cost_no_more_each_week_if_they_set_the_time_column(f):
    edits_for_fourteen_weeks(f, "updated_at")


@case("held")
def a_weeks_edits_cost_no_more_each_week_if_they_leave_the_time_column(f):
    edits_for_fourteen_weeks(f, "made_at")


def edits_for_half_a_year(f, time_column):
    """Three tablets each commit one update of 40 of 200 rows a week, offline. The refusal comes after about 22 weeks, which take three minutes."""
    clock, draw = Calendar(f), random.Random(1)
    office = clock.office("CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, made_at timestamptz DEFAULT now(), updated_at timestamptz DEFAULT now(), note text)",
                          "SELECT siding.set_scope_column('jobs', 'region')", f"SELECT siding.set_retention('jobs', interval '6 months', '{time_column}')",
                          "INSERT INTO jobs SELECT n, 3 FROM generate_series(1, 200) n")
    east = clock.add("east", [office], (3,), is_depot=True)
    tablets = [clock.add(f"tablet-{n}", [east], (3,)) for n in range(3)]
    digest = "SELECT md5(string_agg(id || note, '' ORDER BY id)) FROM jobs"

    def is_refused():
        return "refused" in str(errors(east))
    for week in range(26):
        for tablet in tablets:
            tablet.cut()
        for tablet in tablets:
            tablet.rows(f"UPDATE jobs SET note = 'week {week}', updated_at = now() WHERE id IN {tuple(draw.sample(range(1, 201), 40))}")
        for tablet in tablets:
            tablet.heal(), tablet.rows("SELECT siding.sync_now()")
        until(lambda: len({str(answer(node, digest)) for node in f.nodes}) == 1 or is_refused(), 300, 0.3)
        for node in f.nodes[1:] * 2:
            until(lambda node=node: node.sync(1) or is_refused(), 300)
        f.require(not is_refused(), f"a depot takes its tablets' work: in week {week}, {errors(east)}")
        clock.pass_days(7)
        office.rows("SELECT siding.age_now()")


@case("stuck", "AGE-18")
def a_depot_goes_on_taking_the_work_of_tablets_whose_edits_set_the_time_column(f):
    edits_for_half_a_year(f, "updated_at")


@case("held")
def a_depot_goes_on_taking_the_work_of_tablets_whose_edits_leave_the_time_column(f):
    edits_for_half_a_year(f, "made_at")


DEFECTS = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, seen_at timestamptz NOT NULL DEFAULT now(), note text, remark text)",
           "SELECT siding.set_scope_column('defects', 'region')", "SELECT siding.set_retention('defects', '60 days', 'seen_at')",
           "INSERT INTO defects VALUES (1, 1, now() - interval '20 days')"]


def late_edit_of_a_moved_row_without_the_head_office(f, edit):
    office = f.add("office")
    office.run(DEFECTS)
    depot = regional_depot(f, "depot", office, [], (1, 2))
    old, new = behind(f, "old", office, depot, (1,)), behind(f, "new", office, depot, (2,))
    f.sync(depot, old, new)
    office.stop()
    old.cut()
    depot.rows("UPDATE defects SET region = 2")
    shown, whole = "SELECT id, region, note, remark FROM defects", [("1", "2", "worse", "for region 2")]
    f.require(until(lambda: answer(new, shown), 20), "set-up: the row moves")
    new.rows("UPDATE defects SET remark = 'for region 2'")
    old.rows(f"UPDATE defects SET {edit}")
    old.heal()
    f.require(until(lambda: answer(depot, shown) == whole, 30) and f.sync(old, new), "set-up: the edit reaches the depot")
    until(lambda: answer(new, shown) == answer(depot, shown) and not answer(old, shown), 65, 1)
    f.expect(answer(new, shown) == whole, f"has-its-region: the tablet of region 2 shows {answer(new, shown)}, and its depot {answer(depot, shown)}")
    f.expect(answer(old, shown) == [], f"only-its-region: the tablet of region 1 shows {answer(old, shown)}")
    office.start()
    f.expect(until(lambda: answer(new, shown) == whole and not answer(old, shown), 30), "mended: the head office's return does not put it right")


@case("wrong", "RECORD-2")
def moved_row_stays_in_its_new_region_if_a_late_edit_changes_its_time(f):
    late_edit_of_a_moved_row_without_the_head_office(f, "note = 'worse', seen_at = now()")


@case("wrong", "RECORD-2")
def moved_row_stays_in_its_new_region_if_a_late_edit_backdates_it(f):
    late_edit_of_a_moved_row_without_the_head_office(f, "note = 'worse', seen_at = now() - interval '50 days'")


@case("held")
def moved_row_stays_in_its_new_region_if_a_late_edit_leaves_its_time(f):
    late_edit_of_a_moved_row_without_the_head_office(f, "note = 'worse'")


def weeks_of_rescheduled_jobs(f, reschedules, weeks=5, judges_cpu=True):
    """90 jobs, and 25 transactions of two rows a week on each of five nodes. Some move a job to another region, and some change its date. One tablet is away throughout."""
    calendar, draw = Calendar(f), random.Random(1)
    office = calendar.office("CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, due timestamptz NOT NULL, note int, is_open bool DEFAULT true)",
                             "CREATE TABLE log (region int NOT NULL, job int)",
                             "SELECT siding.set_scope_column('jobs', 'region'), siding.set_scope_column('log', 'region')",
                             "SELECT siding.set_retention('jobs', '21 days', 'due', 'is_open')",
                             "INSERT INTO jobs SELECT i, 1 + i % 3, now() - i % 14 * interval '1 day' FROM generate_series(1, 90) i")
    second, crew = calendar.add("second", [office]), [calendar.add(f"crew{region}", [office], (region,)) for region in (1, 2)]
    away = calendar.add("away", [office], (1, 2))
    f.settle()
    away.cut()
    costs = []
    for _ in range(weeks):
        before = office.usage()[0]
        for node in office, second, *crew, away:
            with connect(node.port) as conn:
                jobs = conn.execute("SELECT id, region FROM jobs ORDER BY id").fetchall()
                for _ in range(25):
                    (job, region), change, kind, days = draw.choice(jobs), f"note = {draw.randrange(10**6)}", draw.random(), draw.randrange(90)
                    if kind < 0.3:
                        change += f", region = {(region := draw.choice(node.scopes or (1, 2, 3)))}"
                    elif kind > 0.6 and reschedules:
                        change += f", due = now() + interval '{days} days'"
                    with suppress(psycopg.errors.SerializationFailure):
                        conn.execute(f"UPDATE jobs SET {change} WHERE id = {job}; INSERT INTO log VALUES ({region}, {job})")
        f.sync(second, *crew, seconds=200)
        for node in second, *crew:
            node.stop()
            node.start()
        calendar.pass_days(7)
        calendar.age(office, *crew, backs_up=False)
        costs.append(round(office.usage()[0] - before, 1))
    before, began = away.usage()[0], now()
    away.heal()
    is_in_sync = until(lambda: away.sync(2), 60)
    cpu, received = away.usage()[0] - before, away.links["office"].stats()["down_delivered"]
    f.note(f"the head office's CPU for each week: {costs} s. The tablet's return: {now() - began:.0f} s, {cpu:.1f} s of CPU, {received // 1000} kB")
    f.expect(is_in_sync, f"converges: after 60 s and {cpu:.0f} s of its CPU, the tablet says {errors(away)}")
    if not judges_cpu:
        # 0.7.0 sends it over 3 MB.
        return f.expect(received < 1_500_000, f"in-proportion: the tablet received {received} bytes for 625 small transactions")
    f.expect(cpu < 5, f"in-proportion: the tablet needed {cpu:.0f} s of CPU for 625 small transactions")
    f.expect(costs[-1] < 5 * max(costs[0], 0.5), f"level: the same work took the head office {costs} s of CPU, week by week")


@case("stuck", "RECORD-3")
def tablet_receives_little_for_a_month_of_jobs_that_were_rescheduled_and_moved(f):
    weeks_of_rescheduled_jobs(f, reschedules=True, judges_cpu=False)


@by_hand("it judges CPU time")
@expected_failure
@case("promise", "SEASON-103")
def nine_weeks_of_jobs_that_are_backdated_and_moved_cost_alike(f):
    weeks_of_rescheduled_jobs(f, reschedules=True, weeks=9)


@by_hand("it judges CPU time, and SEASON-103 takes that near its bound")
@case("stuck", "RECORD-3")
def tablet_catches_up_on_a_month_of_jobs_that_were_rescheduled_and_moved(f):
    weeks_of_rescheduled_jobs(f, reschedules=True)


@case("held")
def tablet_catches_up_on_a_month_of_jobs_that_were_only_moved(f):
    weeks_of_rescheduled_jobs(f, reschedules=False)


def urgent_edit_of_an_ageing_row_behind_a_backlog(f, edit):
    """The backlog takes the link about a minute."""
    depot, tablet = f.pair(*DEFECTS, "CREATE TABLE readings (id int PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('readings', 'region')",
                           "SELECT siding.set_priority('defects', 'urgent')")
    tablet.cut()
    tablet.rows("INSERT INTO readings SELECT n, 1, md5(random()::text) || md5(random()::text) FROM generate_series(1, 40000) n")
    tablet.rows(f"UPDATE defects SET {edit}")
    tablet.heal(Profile(0.2, 100, 0))
    began = now()
    f.require(until(lambda: depot.one("SELECT note FROM defects") == "broken", 150), "arrives: the edit has not reached the depot")
    f.expect(not depot.one("SELECT count(*) FROM readings"), f"first: the urgent edit came with the backlog, after {now() - began:.0f} s")


@case("promise", "RECORD-4")
def urgent_edit_that_sets_its_rows_time_passes_the_backlog(f):
    urgent_edit_of_an_ageing_row_behind_a_backlog(f, "note = 'broken', seen_at = now()")


@case("held")
def urgent_edit_that_leaves_its_rows_time_passes_the_backlog(f):
    urgent_edit_of_an_ageing_row_behind_a_backlog(f, "note = 'broken'")


def edits_for_many_times_keep(f, time_column):
    """Three tablets each insert 10 rows a week and update 20 young ones, offline."""
    clock, draw, spent, began = Calendar(f), random.Random(1), [], time.time()
    office = clock.office("CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, made_at timestamptz DEFAULT now(), updated_at timestamptz DEFAULT now(), note text)",
                          "SELECT siding.set_scope_column('jobs', 'region')", f"SELECT siding.set_retention('jobs', interval '28 days', '{time_column}')",
                          "INSERT INTO jobs SELECT -n, 3 FROM generate_series(1, 200) n")
    east = clock.add("east", [office], (3,), is_depot=True)
    tablets = [clock.add(f"tablet-{n}", [east], (3,)) for n in range(3)]
    young = f"SELECT id FROM jobs WHERE {time_column} > now() - interval '27 days' ORDER BY id"
    for week in range(24):
        before = sum(node.usage()[0] for node in f.nodes)
        for tablet in tablets:
            tablet.cut()
        for n, tablet in enumerate(tablets):
            keys = draw.sample([key for key, in tablet.rows(young)], 20)
            tablet.run([f"UPDATE jobs SET note = 'week {week}', updated_at = now() WHERE id = {key}" for key in keys])
            tablet.rows(f"INSERT INTO jobs SELECT {week * 100 + n * 10} + n, 3 FROM generate_series(0, 9) n")
        for tablet in tablets:
            tablet.heal(), tablet.rows("SELECT siding.sync_now()")
        f.sync()
        clock.pass_days(7)
        clock.age(office, east, *tablets, backs_up=False)
        f.expect(all(answer(tablet, young) == answer(office, young) for tablet in tablets), f"young rows stay: week {week}, {errors(east)}")
        spent.append(round(sum(node.usage()[0] for node in f.nodes) - before, 1))
        if time.time() - began > 200:
            break
    f.note(f"{time_column}: the CPU seconds of all nodes in each week were {spent}")
    f.expect(sum(spent[-3:]) < 3 * sum(spent[1:4]) + 1, "a week costs what its changes do")


@case("promise", "WEEKS-1")
def edits_that_set_the_time_column_cost_no_more_once_their_periods_close(f):
    edits_for_many_times_keep(f, "updated_at")


@case("held")
def edits_that_leave_the_time_column_cost_no_more_once_their_periods_close(f):
    edits_for_many_times_keep(f, "made_at")


@case("held")
def a_row_whose_time_is_set_later_stays_under_a_head_office_of_the_release_before(f):
    clock = Calendar(f)
    office = clock.add("office", previous=True)
    office.run([*SCHEMA, *RULES])
    second, tablet = clock.add("second", [office], previous=True), clock.add("tablet", [office], (3,))
    tablet.rows(f"{work(1)}; {work(2)}")
    clock.pass_days(14)
    tablet.rows("UPDATE visits SET at = now() WHERE id < 3 AND id > 1; UPDATE exams SET at = now() WHERE id = 2")
    for days, left in (21, (2,)), (14, ()):
        f.sync()
        clock.pass_days(days)
        clock.age(office, second, tablet)
        comes_to(f, "left", tablet, ROWS, having(*left), 10)
