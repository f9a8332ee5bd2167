"""Rows that must stay on their tablets, or come back to them."""
import time

from cases_ageing_late_open_work import go_away, returns
from cases_ageing_open_work import work
from rig import answer, case, listed, until
from steps_ageing import Calendar
from steps_periods import RULE, SCHEMA, comes_back, ids, passes, two_depots
from steps_sync import comes_to, leave


def reopens_an_aged_row(f, days_behind):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, RULE)
    east = clock.add("east", [office], (3,), is_depot=True)
    tablet = clock.add("tablet", [east], (3,))
    tablet.rows("INSERT INTO visits (id, region) VALUES (1, 3)")
    passes(clock, (35, 7), office, east, tablet)
    f.require(ids(tablet, "visits") == [], "set-up: the row has not left")
    (wrong := f.dir / "wrong-clock").write_text(f"+{clock.ahead - days_behind * 86400}\n")
    office.stop()
    office.env = {**clock.env, "FAKETIME_TIMESTAMP_FILE": str(wrong)}
    office.start()
    east.rows("UPDATE visits SET is_open = true")
    f.sync()
    time.sleep(5)
    office.stop()
    office.env = clock.env
    office.start()
    passes(clock, (0, 7, 7), office, east, tablet)
    comes_to(f, "open work comes back", tablet, "SELECT id, is_open FROM visits", [("1", "t")], 20)


@case("wrong", "AGE-2")
def a_row_that_was_reopened_while_the_head_offices_clock_was_behind_comes_back_once_that_is_right(f):
    reopens_an_aged_row(f, 30)


@case("held")
def a_row_that_was_reopened_between_two_restarts_of_the_head_office_comes_back(f):
    reopens_an_aged_row(f, 0)


def gives_an_aged_child_a_young_parent(f, change):
    clock, office, second = two_depots(f, *SCHEMA, RULE)
    tablet = clock.add("tablet", [office], (3,))
    tablet.rows("INSERT INTO visits (id, region) VALUES (1, 3), (2, 3); INSERT INTO readings VALUES (1, 1, 2)")
    passes(clock, (35, 7), office, second, tablet)
    f.require(ids(tablet, "visits") == [], "set-up: the rows have not left")
    office.rows("INSERT INTO visits (id, region) VALUES (3, 3)")
    office.rows(change)
    passes(clock, (0, 7), office, second, tablet)
    until(lambda: 2 in ids(tablet, "visits"), 20)
    f.expect(ids(tablet, "readings") == [1] and 2 in ids(tablet, "visits") and not listed(tablet),
             f"what a row refers to stays: the tablet has the visits {ids(tablet, 'visits')}, and lists {listed(tablet)}")


@case("wrong", "AGE-3")
def an_aged_child_that_gets_a_young_parent_brings_back_what_it_refers_to(f):
    gives_an_aged_child_a_young_parent(f, "UPDATE readings SET visit = 3")


@case("held")
def an_aged_child_whose_parent_gets_a_young_time_brings_back_what_it_refers_to(f):
    gives_an_aged_child_a_young_parent(f, "UPDATE visits SET at = now() WHERE id = 1")


def inserts_one_key_in_two_weeks(f, *rules):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *rules)
    tablets = [clock.add(name, [office], (3,)) for name in ("one", "other")]
    f.settle()
    for tablet in tablets:
        leave(tablet, office)
    for tablet in tablets:
        tablet.rows("INSERT INTO visits (id, region) VALUES (1, 3)")
        clock.pass_days(6)
    for tablet in tablets:
        comes_back(tablet)
    f.sync()
    for key, node in enumerate([*tablets, office]):
        got = answer(node, f"INSERT INTO readings VALUES ({key}, 1)")
        f.expect(got == [], f"twins in one scope take children: {node.name}: {got}")


@case("stuck", "AGE-4")
def twins_of_one_scope_take_children_although_they_leave_in_different_weeks(f):
    inserts_one_key_in_two_weeks(f, RULE)


@case("held")
def twins_of_one_scope_and_two_weeks_take_children_if_their_table_does_not_age(f):
    inserts_one_key_in_two_weeks(f)


def refers_across_scopes(f, is_away):
    clock, office, second = two_depots(f, *SCHEMA, RULE)
    both, other = clock.add("both", [office], (3, 4)), clock.add("other", [office], (4,))
    both.rows("INSERT INTO visits (id, region) VALUES (1, 3); INSERT INTO visits (id, region, follows) VALUES (2, 4, 1)")
    passes(clock, (21,), office, second, both, other)
    is_away and other.stop()
    for _ in range(3):
        passes(clock, (7,), office, second, both, *[other] * (not is_away))
        f.expect(ids(both, "visits") != [2] and not listed(both), f"what a row refers to stays: the tablet has {ids(both, 'visits')}, and lists {listed(both)}")


@case("wrong", "AGE-5")
def a_row_stays_while_its_referrer_in_another_scope_waits_for_a_tablet(f):
    refers_across_scopes(f, True)


@case("held")
def a_row_leaves_together_with_its_referrer_in_another_scope(f):
    refers_across_scopes(f, False)


def moves_the_new_parent_of_an_earlier_row(f, other_rows):
    """With over 20,000 rows in the table, reading 1 stays in its scope itself, although its new parent is in a period."""
    clock, office, second = two_depots(f, *SCHEMA, "ALTER TABLE readings ADD at timestamptz DEFAULT now()", "INSERT INTO visits (id, region) VALUES (-1, 9), (1, 3)",
                                       f"INSERT INTO readings SELECT -n, -1 FROM generate_series(1, {other_rows}) n", "INSERT INTO readings VALUES (1, 1)")
    tablet = clock.add("tablet", [office], (3, 4))
    office.run([RULE, "SELECT siding.set_retention('readings', keep => interval '21 days', time_column => 'at')"])
    office.run(["INSERT INTO visits (id, region) VALUES (2, 3)", "UPDATE readings SET visit = 2 WHERE id = 1"])
    comes_to(f, "set-up", tablet, "SELECT id, visit FROM readings", [("1", "2")])
    office.rows("UPDATE visits SET region = 4 WHERE id = 2")
    passes(clock, (0, 1), office, second, tablet)
    joined = "SELECT v.region, r.id FROM visits v LEFT JOIN readings r ON r.visit = v.id WHERE v.id = 2"
    for node in office, tablet, clock.add("new", [office], (4,)):
        comes_to(f, "a moved row takes its children along", node, joined, [("4", "1")], 10)


@case("wrong", "AGE-9")
def a_large_tables_row_from_before_its_rule_follows_a_new_parent_to_another_scope(f):
    moves_the_new_parent_of_an_earlier_row(f, 20001)


@case("held")
def a_small_tables_row_from_before_its_rule_follows_a_new_parent_to_another_scope(f):
    moves_the_new_parent_of_an_earlier_row(f, 100)


def closes_earlier_referrers(f, is_away):
    clock, office, second = two_depots(f, *SCHEMA, RULE, "CREATE TABLE samples (id int PRIMARY KEY, region int NOT NULL, visit int REFERENCES visits, at timestamptz)",
                                       "CREATE INDEX ON samples (visit)", "SELECT siding.set_scope_column('samples', 'region')",
                                       "INSERT INTO visits (id, region) SELECT n, 3 FROM generate_series(1, 10) n",
                                       "INSERT INTO samples SELECT n, 3, 1 + n % 10, now() - interval '1 year' FROM generate_series(1, 20001) n")
    tablet, other = (clock.add(name, [office], (3,)) for name in ("tablet", "other"))
    f.settle()
    is_away and other.stop()
    office.rows("SELECT siding.set_retention('samples', keep => interval '21 days', time_column => 'at')")
    passes(clock, (0, 28, 14, 28), office, second, tablet, *[other] * (not is_away))
    orphans = "SELECT count(*), (SELECT count(*) FROM siding.conflicts) FROM samples WHERE visit NOT IN (SELECT id FROM visits)"
    comes_to(f, "what a row refers to stays", tablet, orphans, [("0", "0")], 10)


@case("wrong", "AGE-14")
def a_row_stays_while_closed_rows_from_before_a_rule_refer_to_it(f):
    closes_earlier_referrers(f, True)


@case("held")
def a_row_leaves_after_the_rows_from_before_a_rule_that_refer_to_it(f):
    closes_earlier_referrers(f, False)


def refers_late_to_an_older_row(f, days_away):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, RULE, "SELECT siding.set_depot_retention(interval '4 weeks')")
    east = clock.add("east", [office], (3,), is_depot=True)
    tablet = clock.add("tablet", [east], (3,))
    tablet.rows("INSERT INTO visits (id, region) VALUES (1, 3)")
    f.sync()
    leave(tablet, east)
    clock.pass_days(21)
    tablet.rows("INSERT INTO visits (id, region, follows) VALUES (2, 3, 1)")
    for days in days_away:
        clock.pass_days(days)
        clock.age(office, east)
    comes_back(tablet)
    for _ in range(3):
        clock.age(office, east, tablet)
        f.expect(ids(east, "visits") != [2] and not listed(east), f"what a row refers to stays: the regional depot has {ids(east, 'visits')}, and lists {listed(east)}")
        clock.pass_days(7)


@case("wrong", "AGE-16")
def a_regional_depot_keeps_what_an_aged_row_that_came_late_refers_to(f):
    refers_late_to_an_older_row(f, (28, 14))


@case("held")
def a_regional_depot_keeps_what_a_row_that_came_in_time_refers_to(f):
    refers_late_to_an_older_row(f, (7, 14))


def open_work_comes_home(f, offline):
    """The bans put the tablet's lane in the region ahead of its lane in the period."""
    office, _, tablet, _ = go_away(f, [], ["INSERT INTO bans SELECT i, 3 FROM generate_series(10, 30) i", *offline, work(3)])
    office.stop()
    returns(f, tablet, keeps=[1])


@case("wrong", "DESIGN-4")
def open_work_stays_that_got_its_time_after_its_insert(f):
    open_work_comes_home(f, ["INSERT INTO defects (id, region, at) VALUES (1, 3, NULL)", "UPDATE defects SET at = now() WHERE id = 1"])


@case("held")
def open_work_stays_that_got_its_time_with_its_insert(f):
    open_work_comes_home(f, ["INSERT INTO defects (id, region, at) VALUES (1, 3, now())", "UPDATE defects SET at = now() WHERE id = 1"])
