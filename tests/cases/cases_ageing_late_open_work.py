"""A tablet that has missed a cut-off delivers open work to a regional depot, while the head office is down."""
from cases_ageing_open_work import RULES, SCHEMA, work
from rig import answer, case, expected_failure, until
from steps_ageing import Calendar
from steps_sync import comes_to, leave

DEFECTS = "SELECT id FROM defects ORDER BY id"


def return_while_the_office_is_down(f, before, offline):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES, *before)
    east = clock.add("east", [office], (3,), is_depot=True)
    tablet = clock.add("tablet", [east], (3,))
    f.settle()
    leave(tablet, east)
    tablet.run(offline)
    # The tablet is not sent this period any more, so it must hide that to take the half in the region.
    east.rows(f"{work(2)}; INSERT INTO bans VALUES (1, 3)")
    for days in 35, 15:
        clock.pass_days(days)
        clock.age(office, east)
    east.rows(work(9))
    office.stop()
    tablet.heal(), tablet.stop(), tablet.start()
    comes_to(f, "set-up", tablet, "SELECT id FROM defects WHERE id = 9", [("9",)])
    tablet.rows("SELECT siding.age_now()")
    return office, east, tablet


def comes_back(f, office, east, tablet):
    office.start()
    east.rows("SELECT siding.sync_now()")
    comes_to(f, "delivered", office, "SELECT id FROM defects WHERE closed_at IS NULL", [("1",)])
    comes_to(f, "comes-back", tablet, DEFECTS, [("1",), ("9",)], 60)


@case("held", "BALLAST-1")
def aged_row_that_was_reopened_offline_comes_back_once_the_head_office_has_heard(f):
    comes_back(f, *return_while_the_office_is_down(f, [work(1)], ["UPDATE defects SET closed_at = NULL"]))


@expected_failure
@case("wrong", "BALLAST-1")
def work_that_was_opened_offline_stays_while_the_head_office_is_down(f):
    office, east, tablet = return_while_the_office_is_down(f, [], [work(1, is_open=True)])
    is_gone = until(lambda: not tablet.rows("SELECT FROM defects WHERE id = 1"), 5)
    f.expect(not is_gone, f"stays: the tablet has {answer(tablet, DEFECTS)}")
    comes_back(f, office, east, tablet)
