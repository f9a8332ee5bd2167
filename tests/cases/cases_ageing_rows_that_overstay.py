"""Old rows that nothing needs, and that are on the tablets all the same."""
from rig import case
from steps_periods import RULE, SCHEMA, comes_back, ids, passes, two_depots
from steps_sync import leave


def ages_an_earlier_family(f, time):
    """Three tables with rules, each the scope parent of the next. The padding makes them too large for a rule to move a row."""
    clock, office, second = two_depots(
        f, *SCHEMA, "ALTER TABLE readings ADD at timestamptz", "CREATE TABLE marks (id int PRIMARY KEY, reading int NOT NULL REFERENCES readings, at timestamptz)",
        "SELECT siding.set_scope_parent('marks', 'reading')", "INSERT INTO visits (id, region, at) VALUES (-1, 9, NULL), (1, 3, now() - interval '100 days')",
        "INSERT INTO readings VALUES (-1, -1), (1, 1)", "INSERT INTO marks SELECT -n, -1 FROM generate_series(1, 20001) n", f"INSERT INTO marks VALUES (1, 1, {time})")
    tablet = clock.add("tablet", [office], (3,))
    office.run([RULE, *(f"SELECT siding.set_retention('{table}', '21 days', 'at')" for table in ("readings", "marks"))])
    passes(clock, (0, 7, 112, 14, 112, 14), office, second, tablet)
    shown = [ids(tablet, table) for table in ("visits", "readings", "marks")]
    f.expect(shown == [[], [], []], f"leaves: after 37 weeks, the tablet has the visits, readings and marks {shown}")


@case("promise", "TITHE-3")
def an_earlier_row_leaves_although_its_child_and_grandchild_have_no_time(f):
    ages_an_earlier_family(f, "NULL")


@case("held")
def an_earlier_row_leaves_if_its_grandchild_is_old(f):
    ages_an_earlier_family(f, "now() - interval '100 days'")


def returns_with_a_note(f, is_open):
    """The head office closes the visit on the day when the tablet leaves."""
    clock, office, second = two_depots(f, *SCHEMA, RULE, f"INSERT INTO visits (id, region, is_open) VALUES (1, 3, {is_open})")
    tablet, other = (clock.add(name, [office], (3,)) for name in ("tablet", "other"))
    f.settle()
    leave(tablet, office)
    tablet.rows("UPDATE visits SET note = 'late'")
    office.rows("UPDATE visits SET is_open = false")
    passes(clock, (112, 21), office, second, other)
    f.require(ids(other, "visits") == [], "set-up: the visit has not left")
    comes_back(tablet)
    f.sync()
    passes(clock, (0, 7), office, second, other, tablet)
    f.require(office.one("SELECT note FROM visits") == "late", "delivered: the head office lacks the note")
    f.expect(ids(other, "visits") == [], "stays away: 20 weeks after it was closed, the visit is back on another tablet")


@case("promise", "TITHE-4")
def a_late_note_on_a_row_that_was_closed_meanwhile_does_not_bring_it_back(f):
    returns_with_a_note(f, True)


@case("held")
def a_late_note_on_a_row_that_was_closed_before_does_not_bring_it_back(f):
    returns_with_a_note(f, False)
