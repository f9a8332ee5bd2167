"""Ageing together with absences, changes of scopes and changes of the schema."""
import psycopg
import steps_ageing
from cases_ageing import crew
from cases_ageing_open_work import ROWS, RULES, SCHEMA, work
from rig import answer, case, connect, expected_failure, until
from steps_ageing import Calendar, having
from steps_sync import back_up, comes_to, leave, restore

NOTHING = [("",) * 5]


def pass_days(clock, office, steps, *others):
    for days in steps:
        clock.pass_days(days)
        clock.age(office, *others)


@expected_failure
@case("wrong", "BALLAST-1")
def undelivered_open_work_stays_on_its_tablet_when_it_meets_a_mate(f):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES)
    near = clock.add("near", [office], (3,), listens=True)
    far = clock.add("far", [office, near], (3,))
    f.settle()
    leave(far, office, near)
    far.rows(work(1, is_open=True))
    pass_days(clock, office, [35, 15], near)
    near.rows(work(2))
    far.links["near"].heal(), far.stop(), far.start()
    comes_to(f, "set-up", far, "SELECT id FROM defects WHERE id = 2", [("2",)])
    far.rows("SELECT siding.age_now()")
    is_gone = until(lambda: not far.rows("SELECT id FROM defects WHERE id = 1"), 5)
    f.expect(not is_gone, f"stays: far shows {answer(far, ROWS)}, and near {answer(near, ROWS)}")
    far.heal(), far.stop(), far.start()
    for node in office, near, far:
        comes_to(f, "delivered", node, "SELECT id FROM defects ORDER BY id", [("1",), ("2",)])


@expected_failure
@case("promise", "BALLAST-2")
def open_work_that_the_head_office_has_not_seen_can_be_changed_after_the_closing(f):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES)
    east = clock.add("east", [office], (3,), is_depot=True)
    tablet = clock.add("tablet", [east], (3,))
    tablet.rows(work(1))
    f.settle()
    pass_days(clock, office, [21], east, tablet)
    leave(tablet, east)
    tablet.rows("UPDATE defects SET closed_at = NULL")
    pass_days(clock, office, [7], east)
    office.stop()
    tablet.heal(), tablet.stop(), tablet.start()
    comes_to(f, "set-up", tablet, "SELECT state FROM siding.periods", [("closed",)])
    changed = answer(tablet, "UPDATE defects SET note = 'worse' RETURNING id")
    f.expect(changed == [("1",)], f"writable: {changed}")


@expected_failure
@case("wrong", "BALLAST-3")
def aged_rows_stay_away_when_a_column_of_a_former_exception_is_dropped(f):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES)
    second, tablet = clock.add("second", [office]), clock.add("tablet", [office], (3,))
    tablet.rows(work(1))
    pass_days(clock, office, [35], second, tablet)
    comes_to(f, "set-up", tablet, ROWS, NOTHING)
    office.rows("SELECT siding.unset_retention('defects')")
    office.state("ALTER TABLE defects DROP closed_at")
    pass_days(clock, office, [0, 16 * 7], second, tablet)
    f.expect(answer(tablet, ROWS) == NOTHING, f"left: the tablet has {answer(tablet, ROWS)}")


@expected_failure
@case("stuck", "BALLAST-4")
def a_tablet_gets_a_scope_back_after_its_work_there_has_aged(f):
    clock, office, near, far = crew(f, "near", "far")
    far.rows(steps_ageing.work(2))
    f.sync()
    office.rows("SELECT siding.set_scopes('far', ARRAY['4'])")
    comes_to(f, "set-up", far, steps_ageing.ROWS, having())
    pass_days(clock, office, [35], near, far)
    near.rows(steps_ageing.work(3))
    office.rows("SELECT siding.set_scopes('far', ARRAY['3'])")
    comes_to(f, "back", far, steps_ageing.ROWS, having(3), 30)


@expected_failure
@case("stuck", "BALLAST-5")
def an_edit_of_a_reopened_row_reaches_a_restored_head_office(f):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES)
    tablet = clock.add("tablet", [office], (3,))
    tablet.rows(work(1))
    pass_days(clock, office, [35], tablet)
    comes_to(f, "set-up", tablet, ROWS, NOTHING)
    back_up(f, office)
    office.rows("UPDATE defects SET closed_at = NULL")
    comes_to(f, "set-up", tablet, "SELECT id FROM defects", [("1",)])
    tablet.rows("UPDATE inspections SET note = 'again'")
    f.sync()
    restore(f, office)
    both = "SELECT inspections.note, closed_at FROM inspections, defects"
    if not comes_to(f, "delivered", office, both, [("again", None)], 15):
        office.rows("SELECT siding.release('tablet')")
        until(lambda: answer(office, both) == [("again", None)], 60)
        f.note("after a release:", answer(office, both))


@case("held")
def a_transaction_that_outlasts_its_period_is_refused_or_delivered(f):
    clock, office, tablet = crew(f, "tablet")
    writes = {"UPDATE visits SET note = 'slow'": "SELECT FROM visits WHERE note = 'slow'", "INSERT INTO readings VALUES (8, 1)": "SELECT FROM readings WHERE id = 8",
              "INSERT INTO visits (id, region) VALUES (7, 3)": "SELECT FROM visits WHERE id = 7", "DELETE FROM exams": "SELECT WHERE NOT EXISTS (TABLE exams)"}
    connections, confirmed = {sql: connect(tablet.port) for sql in writes}, {}
    for sql, conn in connections.items():
        conn.execute(f"BEGIN; {sql}")
    pass_days(clock, office, [35], tablet)
    comes_to(f, "set-up", tablet, steps_ageing.ROWS, having())
    for sql, conn in connections.items():
        try:
            confirmed[sql] = bool(conn.execute("COMMIT"))
        except psycopg.Error:
            confirmed[sql] = False
        conn.close()
    f.sync()
    shown = {sql: bool(office.rows(f"SELECT true FROM ({query}) found")) for sql, query in writes.items()}
    f.expect(shown == confirmed, f"kept: {confirmed} were confirmed, and the office has {shown}")


@case("held")
def a_restored_tablet_brings_back_no_row_that_its_depot_has_dropped(f):
    clock = Calendar(f)
    office = clock.office(*steps_ageing.SCHEMA, *steps_ageing.RULES, "SELECT siding.set_depot_retention('0')")
    east = clock.add("east", [office], (3,), is_depot=True)
    tablet = clock.add("tablet", [east], (3,))
    tablet.run([steps_ageing.work(1), steps_ageing.work(2)])
    back_up(f, tablet)
    tablet.run([steps_ageing.work(3), "DELETE FROM visits WHERE id = 2; DELETE FROM exams WHERE id = 2"])
    pass_days(clock, office, [35, 7], east, tablet)
    comes_to(f, "set-up", east, steps_ageing.ROWS, having())
    restore(f, tablet).rows(steps_ageing.work(4))
    clock.age(office, east, tablet)
    for node, keys in (office, (1, 3, 4)), (east, (4,)), (tablet, (4,)):
        comes_to(f, "restored", node, steps_ageing.ROWS, having(*keys))
