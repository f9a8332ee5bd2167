"""Open work that the head office had not seen when it cut the period off."""
from cases_ageing_open_work import ROWS, RULES, SCHEMA, work
from link import LAN, Link
from rig import answer, case, expected_failure, until
from steps_ageing import Calendar
from steps_sync import comes_to, leave

DEFECTS = "SELECT id FROM defects ORDER BY id"


def go_away(f, before, offline, meanwhile=()):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES)
    east = clock.add("east", [office], (3,), is_depot=True)
    tablet, mate = (clock.add(name, [east], (3,)) for name in ("tablet", "mate"))
    tablet.run(before)
    f.settle()
    leave(tablet, east)
    clock.pass_days(1)
    tablet.run(offline)
    # The tablet is not sent this period any more, so it must hide that to take the half in the region.
    east.run([f"{work(2)}; INSERT INTO bans VALUES (1, 3)", *meanwhile])
    for days in 35, 15:
        clock.pass_days(days)
        clock.age(office, east, mate)
    east.rows(work(9))
    return office, east, tablet, mate


def returns(f, tablet, keeps=()):
    """It is watched until it has the new work and has let the old go. It must show the defects that it `keeps` throughout."""
    tablet.heal(), tablet.stop(), tablet.start()

    def is_back():
        shown = {key for key, in tablet.rows("SELECT id FROM defects")}
        f.require(shown >= set(keeps), f"stays: the tablet has {shown}")
        return 9 in shown and 3 not in shown
    f.require(until(is_back, 60, 0.01), f"set-up: the tablet has {answer(tablet, DEFECTS)}")
    until(lambda: not is_back(), 2, 0.01)


def all_agree(f, office, east, *tablets, rows):
    if office.proc.poll() is not None:
        office.start()
        east.rows("SELECT siding.sync_now()")
    f.sync()
    for node in tablets:
        comes_to(f, "carried", node, ROWS, [rows], 60)


@case("held", "BALLAST-1")
def aged_row_that_was_reopened_offline_comes_back_once_the_head_office_has_heard(f):
    office, *others = go_away(f, [work(1)], ["UPDATE defects SET closed_at = NULL", work(3)])
    office.stop()
    returns(f, others[1])
    all_agree(f, office, *others, rows=("19", "19", "9", "19", "19"))


@case("wrong", "BALLAST-1")
def work_that_was_opened_offline_stays_while_the_head_office_is_down(f):
    office, east, tablet, mate = go_away(f, [], [work(1, is_open=True), work(3)])
    office.stop()
    returns(f, tablet, keeps=[1])
    tablet.rows("UPDATE defects SET note = 'worse' WHERE id = 1")
    comes_to(f, "reaches", mate, "SELECT note FROM defects WHERE id = 1", [("worse",)])
    all_agree(f, office, east, tablet, mate, rows=("19", "19", "9", "19", "19"))


@case("wrong", "BALLAST-1")
def work_that_was_opened_offline_stays_while_the_head_office_carries_it_too(f):
    """A defect that the tablet had delivered, and that has been closed since, does not come back."""
    office, *others = go_away(f, [work(4, is_open=True)], [work(1, is_open=True), work(3)], ["UPDATE defects SET closed_at = now() WHERE id = 4"])
    returns(f, others[1], keeps=[1])
    all_agree(f, office, *others, rows=("19", "19", "9", "19", "19"))


@case("wrong", "BALLAST-1")
def open_work_stays_that_only_a_regional_depot_had_at_the_cut_off(f):
    """The head office has not heard from the region for seven weeks. The cut-off reaches the region, and the link fails again."""
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES)
    east = clock.add("east", [office], (3,), is_depot=True)
    west = clock.add("west", [office, east], (3,), is_depot=True)
    courier = clock.add("courier", [office, east], (7,))
    tablet, mate = (clock.add(name, [east], (3,)) for name in ("tablet", "mate"))
    f.settle()
    for node in east, west, courier:
        node.links["office"].cut()
    courier.stop()
    tablet.run([work(1, is_open=True), work(2)])
    f.sync(tablet, mate)
    for days in 35, 15:
        clock.pass_days(days)
        clock.age(office)
    tablet.stop()
    courier.links["east"].cut(), courier.links["office"].heal()
    office.rows("CREATE TABLE marker (n int)")
    comes_to(f, "set-up", courier.start(), "TABLE marker", [])
    office.stop()
    courier.heal(), courier.stop(), courier.start()
    comes_to(f, "set-up", east, "TABLE marker", [])
    # The author is not needed for that.
    for node in mate, tablet:
        node.proc.poll() is None or node.start()
        node.rows("SELECT siding.sync_now()")
        until(lambda node=node: answer(node, DEFECTS) != [("1",), ("2",)], 30, 0.01)
        f.expect(not until(lambda node=node: answer(node, ROWS) != [("1", "1", "", "1", "1")], 2, 0.01), f"stays: {node.name} has {answer(node, ROWS)}")
    east.heal(), west.heal()
    all_agree(f, office, east, tablet, mate, rows=("1", "1", "", "1", "1"))


@expected_failure
@case("wrong", "EXCUSE-4")
def work_that_was_reopened_offline_stays_while_the_head_office_is_down(f):
    office, *others = go_away(f, [work(1)], ["UPDATE defects SET closed_at = NULL", work(3)])
    office.stop()
    returns(f, others[1], keeps=[1])
    all_agree(f, office, *others, rows=("19", "19", "9", "19", "19"))


@expected_failure
@case("wrong", "EXCUSE-4")
def work_that_was_referred_to_offline_stays_while_the_head_office_is_down(f):
    office, *others = go_away(f, [work(1)], ["INSERT INTO bans VALUES (2, 3, 1)", work(3)])
    office.stop()
    returns(f, others[1], keeps=[1])
    all_agree(f, office, *others, rows=("19", "19", "9", "19", "19"))


@case("held")
def a_row_whose_time_was_set_offline_stays_while_the_head_office_is_down(f):
    office, east, tablet, mate = go_away(f, [work(1)], ["UPDATE defects SET at = now() + interval '40 days'", work(3)])
    office.stop()
    returns(f, tablet, keeps=[1])
    f.expect(tablet.state("UPDATE defects SET note = 'young' WHERE id = 1") is None, "writable: it is refused")
    all_agree(f, office, east, tablet, mate, rows=("19", "19", "9", "19", "19"))


def delivers_late_edits_to_a_lone_depot(f):
    """Its regional depot is cut off from the head office, so the edits are not safe."""
    office, east, tablet, mate = go_away(f, [work(1)], ["UPDATE defects SET note = 'late'"])
    east.cut()
    tablet.heal(), tablet.stop(), tablet.start()
    comes_to(f, "set-up", east, "SELECT note FROM defects WHERE id = 1", [("late",)])
    comes_to(f, "set-up", tablet, "SELECT id FROM defects WHERE id = 9", [("9",)])
    tablet.rows("SELECT siding.age_now()")
    f.require(tablet.one("SELECT siding.is_safe()") is False, "set-up: the edit is safe")
    return office, east, tablet, mate


@case("held")
def a_tablet_keeps_its_late_edits_of_aged_rows_until_they_are_safe(f):
    office, east, tablet, mate = delivers_late_edits_to_a_lone_depot(f)
    for node in east, mate:
        node.kill()
        f.nodes.remove(node)
    tablet.stop()
    tablet.links = {"office": Link(f.emu, office.sync_port, LAN)}
    tablet.start()
    comes_to(f, "delivered again", office, "SELECT note FROM defects WHERE id = 1", [("late",)], 60)


@expected_failure
@case("promise", "SEASON-101")
def a_tablet_shows_its_late_edits_of_aged_rows_until_they_are_safe(f):
    _, _, tablet, _ = delivers_late_edits_to_a_lone_depot(f)
    f.expect(answer(tablet, "SELECT note FROM defects WHERE id = 1") == [("late",)], "shown: the tablet hides the row")


@case("held", "SEASON-104")
def open_work_from_offline_keeps_the_aged_row_that_it_refers_to_while_the_head_office_is_down(f):
    office, east, tablet, mate = go_away(f, [work(1)], ["INSERT INTO defects VALUES (5, 3, 1)", work(3)])
    office.stop()
    returns(f, tablet, keeps=[5])
    for node in tablet, mate:
        comes_to(f, "stays", node, "SELECT i.id FROM defects d LEFT JOIN inspections i ON i.id = d.inspection WHERE d.id = 5", [("1",)], 10)
