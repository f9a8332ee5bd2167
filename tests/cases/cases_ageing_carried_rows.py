"""A carried row's link has no signature while it stays in the region of its birth, for up to two years. These cases cross that border."""
from cases_ageing_open_work import RULES, SCHEMA, work
from rig import answer, case, listed
from steps_ageing import Calendar
from steps_sync import back_up, comes_to, leave, restore

# Readings have a rule of their own, and leave.
ROWS = "SELECT (SELECT count(*) FROM photos), (SELECT count(*) FROM comments)"
OPEN = [("1", "1")]
STATE = "SELECT d.region, d.note, d.hits, i.note FROM defects d JOIN inspections i ON i.id = d.inspection"


def fleet(f):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, "ALTER TABLE defects ADD hits int NOT NULL DEFAULT 0", "SELECT siding.set_merge('defects', 'hits', 'sum')", *RULES)
    east = clock.add("east", [office], (3, 4), is_depot=True)
    three, four, both = (clock.add(name, [east], scopes) for name, scopes in [("three", (3,)), ("four", (4,)), ("both", (3, 4))])
    three.rows(work(1, is_open=True))
    f.settle()
    return clock, office, east, three, four, both


def quarters(clock, count, office, *present):
    for _ in range(count):
        clock.pass_days(91)
        clock.age(office, *present)


def move(region):
    return f"UPDATE inspections SET region = {region}; UPDATE defects SET region = {region}"


@case("held")
def work_that_stays_open_for_over_two_years_takes_every_late_edit(f):
    clock, office, east, three, four, both = fleet(f)
    leave(three, east)
    three.rows("UPDATE defects SET note = 'in its first week', hits = hits + 1")
    quarters(clock, 7, office, east, four, both)
    leave(both, east)
    both.rows("UPDATE inspections SET note = 'in its second year'; UPDATE defects SET hits = hits + 10")
    quarters(clock, 3, office, east, four)
    for tablet in three, both:
        tablet.heal(), tablet.stop(), tablet.start()
    for node in office, east, three, both, clock.add("new", [office], (3,)):
        comes_to(f, "edits", node, STATE, [("3", "in its first week", "11", "in its second year")])
        f.expect(answer(node, ROWS) == OPEN and not listed(node), f"whole: {node.name} has {answer(node, ROWS)} and lists {listed(node)}")


@case("held")
def tablets_move_a_carried_row_out_of_its_region_and_back(f):
    """The tablet that signs the move no longer has the period of the row's birth."""
    clock, office, east, three, four, both = fleet(f)
    quarters(clock, 2, office, east, three, four, both)
    leave(three, east)
    three.rows("UPDATE defects SET note = 'late', hits = hits + 1")
    both.rows(move(4))
    comes_to(f, "moved", four, STATE, [("4", None, "0", None)])
    four.rows("UPDATE defects SET hits = hits + 10")
    quarters(clock, 2, office, east, four, both)
    three.heal(), three.stop(), three.start()
    for node in office, four, clock.add("new_four", [office], (4,)):
        comes_to(f, "carried", node, STATE, [("4", "late", "11", None)])
    comes_to(f, "left", three, STATE, [])
    comes_to(f, "carried", both, STATE, [("4", "late", "11", None)])
    both.rows(move(3))
    quarters(clock, 1, office, east, three, four, both)
    for node in office, east, three, clock.add("new_three", [office], (3,)):
        comes_to(f, "back", node, STATE, [("3", "late", "11", None)])
        f.expect(answer(node, ROWS) == OPEN and not listed(node), f"whole: {node.name} has {answer(node, ROWS)} and lists {listed(node)}")


@case("held")
def a_carried_row_is_deleted_undone_and_carried_again_across_a_restore(f):
    clock, office, east, three, four, both = fleet(f)
    three.rows("UPDATE defects SET hits = hits + 1")
    quarters(clock, 1, office, east, three, four, both)
    three.rows("DELETE FROM comments; DELETE FROM defects")
    f.sync()
    office.rows("SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete' AND table_name = 'defects'")
    f.sync()
    back_up(f, office)
    clock.pass_days(91)
    clock.age(office, east, three, four, both, backs_up=False)
    three.rows("UPDATE defects SET hits = hits + 10")
    f.sync()
    restore(f, office)
    quarters(clock, 2, office, east, three, four, both)
    for node in office, east, three, both, clock.add("new", [office], (3,)):
        comes_to(f, "back", node, STATE, [("3", None, "11", None)])
        f.expect(answer(node, ROWS) == OPEN, f"whole: {node.name} has {answer(node, ROWS)}")
