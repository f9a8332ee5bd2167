"""What a tablet's application sees at the moment when periods leave."""
import psycopg
from cases_ageing_open_work import RULES, SCHEMA, work
from rig import Profile, answer, case, connect, until
from steps_ageing import Calendar
from steps_sync import leave

OPEN = "SELECT id FROM defects WHERE closed_at IS NULL"
BACKLOG = "INSERT INTO inspections SELECT n, 3, now(), md5(n::text) FROM generate_series(1000, 41000) n"


def crew(f, statements):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES)
    tablet = clock.add("tablet", [office], (3,))
    tablet.rows(statements)
    f.settle()
    return clock, office, tablet


def returns_with_its_open_work_in_sight(f, days):
    clock, office, tablet = crew(f, work(1, is_open=True))
    leave(tablet, office)
    for key, step in enumerate(days, 2):
        office.rows(f"{work(key)}; INSERT INTO bans VALUES ({key}, 3)")
        clock.pass_days(step)
        clock.age(office)
    office.rows(BACKLOG)
    tablet.heal(Profile(5, 200, 0)), tablet.stop(), tablet.start()
    keeps_its_open_work_in_sight(f, tablet)


def keeps_its_open_work_in_sight(f, tablet):
    with connect(tablet.port) as conn:
        def is_back():
            shown = conn.execute(OPEN).fetchall()
            f.require(shown == [(1,)], f"stays: the tablet's open defects are {shown}")
            return conn.execute("SELECT FROM inspections WHERE id = 41000").rowcount
        f.expect(until(is_back, 60, 0.002), f"set-up: {answer(tablet, 'TABLE siding.peers')}")


@case("wrong", "SEASONS-1")
def carried_work_stays_while_an_overdue_tablet_merges_its_backlog(f):
    returns_with_its_open_work_in_sight(f, [21, 7, 7, 7])


@case("held", "SEASONS-1")
def carried_work_stays_while_a_weekly_tablet_merges_its_backlog(f):
    returns_with_its_open_work_in_sight(f, [21, 7])


@case("stuck", "SEASONS-2")
def an_edit_that_outlasts_its_period_is_refused_as_one_of_a_closed_row(f):
    clock, office, tablet = crew(f, work(1))
    with connect(tablet.port) as conn:
        conn.execute("BEGIN; UPDATE defects SET note = 'slow'")
        clock.pass_days(35)
        clock.age(office, tablet)
        try:
            conn.execute("COMMIT")
            f.expect(False, "set-up: the period has not left")
        except psycopg.Error as error:
            f.expect(error.sqlstate == "55000", f"refusal: {error.sqlstate} {error}")


@case("wrong", "SEASONS-1")
def open_work_stays_on_a_tablet_that_is_upgraded_weeks_after_the_first_rule(f):
    clock = Calendar(f)
    office = clock.add("office", previous="0.6.0")
    office.run(SCHEMA)
    tablet = clock.add("tablet", [office], (3,), previous="0.6.0")
    tablet.rows(work(1, is_open=True))
    f.settle()
    office.upgrade().run(["SELECT siding.enable_feature('ageing')", *RULES])
    for days in 35, 15:
        clock.pass_days(days)
        clock.age(office)
    office.rows(BACKLOG)
    tablet.heal(Profile(5, 200, 0))
    keeps_its_open_work_in_sight(f, tablet.upgrade())
