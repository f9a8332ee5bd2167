"""Rows that should leave their tablets."""

from rig import answer, case, until
from steps_ageing import Calendar
from steps_periods import RULE, SCHEMA, comes_back, ids, passes, retire, two_depots
from steps_sync import comes_to, leave


def takes_a_scopes_last_tablet(f, scopes):
    clock, office, second = two_depots(f, *SCHEMA, RULE)
    tablet = clock.add("tablet", [office], (3,))
    tablet.rows("INSERT INTO visits (id, region) VALUES (1, 3)")
    passes(clock, (1,), office, second, tablet)
    office.rows(f"INSERT INTO visits (id, region) VALUES (2, 4), (3, 5); SELECT siding.set_scopes('tablet', ARRAY{scopes})")
    passes(clock, (35, 7, 100, 15), office, second, tablet)
    periods = answer(office, "SELECT region, leaves_on, current_date, state, waiting_for FROM siding.periods WHERE state <> 'aged'")
    f.expect(not periods, f"rows age: {periods}")
    retire(f, office)
    f.expect(ids(office, "visits") == [], f"old rows are retired: the head office still has {ids(office, 'visits')}")


@case("promise", "AGE-6")
def the_rows_of_a_scope_that_has_lost_its_last_tablet_age_and_are_retired(f):
    takes_a_scopes_last_tablet(f, ["4"])


@case("held")
def the_rows_of_a_scope_that_keeps_its_tablet_or_never_had_one_age_and_are_retired(f):
    takes_a_scopes_last_tablet(f, ["3", "4"])


def returns_after_four_months(f, has_second_depot):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, RULE)
    others = [clock.add("second", [office])] if has_second_depot else []
    near, far = (clock.add(name, [office], (3,)) for name in ("near", "far"))
    far.rows("INSERT INTO visits (id, region) VALUES (1, 3)")
    f.sync()
    leave(far, office)
    far.rows("UPDATE visits SET note = 'late'")
    for key in range(10, 18):
        clock.pass_days(14)
        near.rows(f"INSERT INTO visits (id, region) VALUES ({key}, 3)")
        clock.age(office, near, *others)
    gone = set(range(10, 18)) - set(ids(near, "visits"))
    comes_back(far)
    f.sync()
    f.expect(not until(lambda: gone & set(ids(far, "visits")), 15), f"rows that came and went are not sent: it shows {ids(far, 'visits')}, and its mate {ids(near, 'visits')}")


@case("promise", "AGE-7")
def a_tablet_that_returns_to_its_only_depot_is_not_sent_the_rows_that_came_and_went(f):
    returns_after_four_months(f, False)


@case("held")
def a_tablet_that_returns_to_two_depots_is_not_sent_the_rows_that_came_and_went(f):
    returns_after_four_months(f, True)


def ages_a_parent_from_before_the_rule(f, childs_time):
    old = "now() - interval '1 year'"
    clock, office, second = two_depots(f, *SCHEMA, "ALTER TABLE readings ADD at timestamptz", f"INSERT INTO visits (id, region, at) VALUES (-1, 9, NULL), (1, 3, {old})",
                                       "INSERT INTO readings SELECT -n, -1 FROM generate_series(1, 20001) n", f"INSERT INTO readings (id, visit, at) VALUES (1, 1, {childs_time or old})")
    tablet = clock.add("tablet", [office], (3,))
    office.run([RULE, "SELECT siding.set_retention('readings', keep => interval '21 days', time_column => 'at')"])
    passes(clock, (0, 7, 7, 120, 14), office, second, tablet)
    comes_to(f, "old rows leave", tablet, "SELECT id FROM visits", [], 10)


@case("promise", "AGE-17")
def a_row_from_before_the_rule_whose_time_is_null_leaves_with_its_parent(f):
    ages_a_parent_from_before_the_rule(f, "NULL")


@case("held")
def a_row_from_before_the_rule_whose_time_is_old_leaves_with_its_parent(f):
    ages_a_parent_from_before_the_rule(f, None)
