"""Rows that have left the tablets wrongly are reported and brought back, and rows that nothing leads are judged too."""
from rig import answer, case, listed, until
from steps_ageing import Calendar
from steps_periods import RULE, SCHEMA, ids, passes, retire, two_depots
from steps_sync import comes_to

CHECK = "SELECT object, problem FROM siding.check()"
PHOTOS = ["CREATE TABLE photos (id int PRIMARY KEY, visit int NOT NULL, at timestamptz)", "SELECT siding.set_scope_parent('photos', 'visit', 'visits')"]


def set_own_clock(clock, node, days):
    """It is restarted with a clock that is so many days off, or with the fleet's."""
    (wrong := clock.f.dir / "wrong-clock").write_text(f"{clock.ahead + days * 86400:+}\n")
    node.stop()
    node.env = {**clock.env, "FAKETIME_TIMESTAMP_FILE": str(wrong)} if days else clock.env
    node.start()


@case("wrong", "AGE-3")
def the_sweep_brings_back_what_the_release_before_has_let_leave(f):
    clock = Calendar(f)
    office = clock.add("office", previous=True)
    office.run([*SCHEMA, RULE])
    second, tablet = clock.add("second", [office], previous=True), clock.add("tablet", [office], (3,))
    tablet.rows("INSERT INTO visits (id, region) VALUES (1, 3), (2, 3); INSERT INTO readings VALUES (1, 1, 2)")
    passes(clock, (35, 7), office, second, tablet)
    office.run(["INSERT INTO visits (id, region) VALUES (3, 3)", "UPDATE readings SET visit = 3"])
    passes(clock, (0,), office, second, tablet)
    f.require(ids(tablet, "visits") == [3] and listed(tablet), f"set-up: the tablet has {ids(tablet, 'visits')}")
    second.upgrade()
    f.expect(answer(second, CHECK) == [("visits", "the row must stay on the tablets, but has left them")], f"reported: {answer(second, CHECK)}")
    office.upgrade()
    comes_to(f, "back with no call", tablet, "SELECT id FROM visits ORDER BY id", [("2",), ("3",)], 90)


@case("wrong", "AGE-9")
def the_sweep_brings_back_a_row_that_the_release_before_has_moved_to_no_period(f):
    clock = Calendar(f)
    office = clock.add("office", previous=True)
    office.run([*SCHEMA, "ALTER TABLE readings ADD at timestamptz DEFAULT now()", "INSERT INTO visits (id, region) VALUES (-1, 9), (1, 3)",
                "INSERT INTO readings SELECT -n, -1 FROM generate_series(1, 20001) n", "INSERT INTO readings VALUES (1, 1)"])
    tablet = clock.add("tablet", [office], (3, 4))
    office.run([RULE, "SELECT siding.set_retention('readings', '21 days', 'at')", "INSERT INTO visits (id, region) VALUES (2, 3)",
                "UPDATE readings SET visit = 2 WHERE id = 1", "UPDATE visits SET region = 4 WHERE id = 2"])
    clock.age(office, tablet)
    f.require(ids(tablet, "readings") == [], "set-up: the tablet has the row")
    office.upgrade()
    clock.age(office, tablet)
    comes_to(f, "back", tablet, "SELECT id, visit FROM readings", [("1", "2")], 30)


@case("wrong", "REST-2")
def rows_that_left_while_the_head_offices_clock_was_ahead_come_back_once_it_is_right(f):
    clock, office, second = two_depots(f, *SCHEMA, RULE)
    tablet = clock.add("tablet", [office], (3,))
    tablet.rows("INSERT INTO visits (id, region) VALUES (1, 3)")
    passes(clock, (35, 7), office, second, tablet)
    tablet.rows("INSERT INTO visits (id, region) VALUES (2, 3); INSERT INTO readings VALUES (2, 2)")
    f.sync()
    set_own_clock(clock, office, 100)
    for _ in range(2):
        clock.age(office, second, tablet, backs_up=False)
    f.require(ids(tablet, "visits") == [], f"set-up: the tablet has {ids(tablet, 'visits')}")
    set_own_clock(clock, office, 0)
    f.sync()
    office.rows(f"SELECT siding.retire('infinity', '{f.dir / 'archive'}')")
    f.expect(ids(office, "visits") == [2], f"only old rows are retired: the head office has {ids(office, 'visits')}")
    comes_to(f, "back with no call", tablet, "SELECT v.id, r.id FROM visits v FULL JOIN readings r ON visit = v.id", [("2", "2")], 90)
    f.expect(tablet.state("UPDATE visits SET note = 'young'") is None, "writable: the row is closed")


@case("held", "REST-2")
def a_head_office_whose_clock_is_behind_brings_no_old_row_back(f):
    clock, office, second = two_depots(f, *SCHEMA, RULE)
    tablet = clock.add("tablet", [office], (3,))
    tablet.rows("INSERT INTO visits (id, region) VALUES (1, 3)")
    passes(clock, (35, 7), office, second, tablet)
    set_own_clock(clock, office, -42)
    clock.age(office, second, tablet, backs_up=False)
    f.expect(not until(lambda: ids(tablet, "visits"), 3), "left: the old row is back")
    set_own_clock(clock, office, 0)


@case("wrong", "SEASON-102")
def an_orphan_whose_time_is_far_ahead_stays(f):
    clock, office, second = two_depots(f, *SCHEMA, *PHOTOS, RULE, "SELECT siding.set_retention('photos', '21 days', 'at')")
    tablet = clock.add("tablet", [office], (3,))
    tablet.run(["INSERT INTO visits (id, region) VALUES (1, 3)", "INSERT INTO photos VALUES (1, 1, now() + interval '10 years')", "DELETE FROM visits"])
    passes(clock, (35, 7, 120, 14), office, second, tablet)
    f.expect(ids(tablet, "photos") == [1], "a young row stays: it has left the tablet")
    retire(f, office)
    f.expect(ids(office, "photos") == [1], "only old rows are retired: it is gone")


@case("held", "AGE-12")
def an_orphan_that_was_carried_gets_its_parent_back_from_an_undo(f):
    clock, office, second = two_depots(f, *SCHEMA, *PHOTOS, RULE, "CREATE TABLE defects (region int NOT NULL, photo int REFERENCES photos)",
                                       "SELECT siding.set_scope_column('defects', 'region')")
    tablet, other = clock.add("tablet", [office], (3,)), clock.add("other", [office], (4,))
    office.run(["INSERT INTO visits (id, region, is_open) VALUES (1, 3, true)", "INSERT INTO photos VALUES (1, 1)", "INSERT INTO defects VALUES (3, 1)"])
    passes(clock, (21,), office, second, tablet, other)
    office.rows("DELETE FROM visits")
    passes(clock, (7, 7), office, second, tablet, other)
    f.require(ids(tablet, "photos") == [1], "set-up: the orphan has left")
    office.rows("SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'")
    family = "SELECT v.id, p.id FROM visits v FULL JOIN photos p ON p.visit = v.id"
    passes(clock, (0,), office, second, tablet, other)
    comes_to(f, "together", tablet, family, [("1", "1")])
    office.rows("UPDATE visits SET region = 4")
    comes_to(f, "it follows", other, family, [("1", "1")])


@case("loss", "AGE-1")
def retiring_spares_rows_from_after_an_unset_rule_in_a_scope_that_no_tablet_holds(f):
    """The id of the scope `10` reads as the week of 9 September 2030."""
    clock = Calendar(f)
    clock.set_ahead((clock.now().replace(year=2030, month=9, day=4) - clock.now()).days)
    clock, office, second = two_depots(f, *SCHEMA, *PHOTOS, RULE, "INSERT INTO visits (id, region) VALUES (1, 10)", "SELECT siding.unset_retention('visits')", clock=clock)
    passes(clock, (35, 7), office, second)
    office.run(["INSERT INTO visits (id, region) VALUES (2, 10), (3, 10)", "INSERT INTO photos VALUES (2, 2), (3, 3)", "DELETE FROM visits WHERE id = 3"])
    retire(f, office)
    f.expect((ids(office, "visits"), ids(office, "photos")) == ([2], [2, 3]), f"only aged rows are retired: {ids(office, 'visits')}, {ids(office, 'photos')}")
