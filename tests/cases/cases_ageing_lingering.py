"""A tablet goes on reading a period that is cut off until it is idle."""
from rig import case
from steps_ageing import RULES, SCHEMA, Calendar, work
from steps_sync import back_up, comes_to


@case("stuck", "BALLAST-6")
def a_late_write_in_an_aged_period_does_not_hold_back_a_tablet_that_lingers(f):
    """The tablet still shows rows that were carried from there, and needs word that they lack nothing."""
    clock = Calendar(f)
    office = clock.office(*SCHEMA, RULES[0], "SELECT siding.set_retention('exams', '21 days', 'at', $$note = 'open'$$)")
    tablet = clock.add("tablet", [office], (3,))
    tablet.run([work(1), "UPDATE exams SET note = 'open'"])
    f.sync()
    clock.pass_days(42)
    clock.age(office, tablet)
    tablet.rows("UPDATE exams SET note = 'done'")
    clock.pass_days(7 * (office.one("SELECT leaves_on - current_date FROM siding.periods WHERE carried > 0") // 7))
    clock.age(office, tablet)
    comes_to(f, "set-up", tablet, "SELECT state FROM siding.periods WHERE carried > 0", [("closed",)], 0)
    tablet.cut()
    clock.pass_days(7)
    back_up(f, office)
    office.rows("SELECT siding.age_now()")
    comes_to(f, "set-up", office, "SELECT state FROM siding.periods WHERE carried > 0", [("aged",)], 0)
    office.rows("UPDATE visits SET note = 'late'; UPDATE assets SET note = 'late'")
    tablet.heal()
    tablet.rows("SELECT siding.sync_now()")
    comes_to(f, "delivered", tablet, "SELECT note FROM assets", [("late",)], 20)
