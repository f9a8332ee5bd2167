"""Which rows `siding.retire` may delete."""
import datetime
import os

from rig import answer, case, listed
from steps_ageing import Calendar
from steps_periods import RULE, SCHEMA, comes_back, ids, passes, retire, two_depots
from steps_sync import comes_to, leave


def retires_in_september_2030(f, scopes):
    """The id of the scope `10` reads as the week of 9 September 2030. Every scope's reads as some week: that of `615` is in June 2027."""
    clock = Calendar(f)
    clock.set_ahead((datetime.date(2030, 9, 4) - clock.now().date()).days)
    clock, office, second = two_depots(f, *SCHEMA, RULE, "INSERT INTO assets SELECT n, n FROM generate_series(1, 12) n", clock=clock)
    tablet = clock.add("tablet", [office], scopes)
    passes(clock, (7, 7), office, second, tablet)
    office.rows("INSERT INTO assets VALUES (13, 10, 'laid today'); INSERT INTO visits (id, region, asset, is_open) VALUES (1, 10, 10, true)")
    retire(f, office)
    f.sync()
    for node in office, second:
        f.expect(ids(node, "assets") == list(range(1, 14)), f"only aged rows are retired: {node.name} has the assets {ids(node, 'assets')}, and lists {listed(node)}")


@case("loss", "AGE-1")
def retiring_spares_the_tables_with_no_rule_in_a_scope_that_no_tablet_holds(f):
    retires_in_september_2030(f, (3,))


@case("held")
def retiring_spares_the_tables_with_no_rule_in_a_scope_that_a_tablet_holds(f):
    retires_in_september_2030(f, (3, 10))


def adds_a_child_while_its_parent_is_carried(f, *rules):
    clock, office, second = two_depots(f, *SCHEMA, "ALTER TABLE readings ADD at timestamptz DEFAULT now()", RULE, *rules)
    tablet = clock.add("tablet", [office], (3,))
    tablet.rows("INSERT INTO visits (id, region, is_open) VALUES (1, 3, true); INSERT INTO readings VALUES (1, 1)")
    passes(clock, (21,), office, second, tablet)
    leave(tablet, office)
    passes(clock, (7,), office, second)
    tablet.rows("INSERT INTO readings VALUES (2, 1)")
    comes_back(tablet)
    passes(clock, (0, 7), office, second, tablet)
    comes_to(f, "a child stays with its open parent", tablet, "SELECT id FROM readings ORDER BY id", [("1",), ("2",)], 10)
    retire(f, office)
    f.expect(ids(office, "readings") == [1, 2], f"only aged rows are retired: a week-old reading of an open visit is gone, which leaves {ids(office, 'readings')}")


@case("loss", "AGE-10")
def a_late_child_whose_tables_rule_was_unset_stays_with_its_carried_parent(f):
    adds_a_child_while_its_parent_is_carried(f, "SELECT siding.set_retention('readings', interval '7 days', 'at')", "SELECT siding.unset_retention('readings')")


@case("held")
def a_late_child_whose_table_never_had_a_rule_stays_with_its_carried_parent(f):
    adds_a_child_while_its_parent_is_carried(f)


def mends_twins(f, days):
    """Two crews log the same open visit. After some days the office deletes one of the two rows, as the manual says."""
    clock, office, second = two_depots(f, *SCHEMA, RULE)
    tablets = [clock.add(name, [office], (3,)) for name in ("one", "other")]
    f.settle()
    for tablet in tablets:
        leave(tablet, office)
    for key, tablet in enumerate(tablets, 1):
        tablet.rows(f"INSERT INTO visits (id, region, is_open, note) VALUES (1, 3, true, '{tablet.name}'); INSERT INTO readings VALUES ({key}, 1)")
    for tablet in tablets:
        comes_back(tablet)
    passes(clock, (days,), office, second, *tablets)
    tablets[0].rows("INSERT INTO readings VALUES (3, 1)")
    f.sync()
    office.rows("DELETE FROM visits WHERE note = 'other'")
    passes(clock, (0, 28, 70, 14), office, second, *tablets)
    f.require(ids(tablets[0], "visits") == [1] and not listed(office), f"set-up: {ids(tablets[0], 'visits')}, {listed(office)}")
    f.expect(ids(tablets[0], "readings") == [1, 2, 3], f"a child stays with its open parent: the tablet has the readings {ids(tablets[0], 'readings')}")
    retire(f, office)
    f.expect(ids(office, "readings") == [1, 2, 3], f"open work is not retired: the head office has the readings {ids(office, 'readings')}, and lists {listed(office)}")


@case("loss", "AGE-11")
def the_children_of_twins_that_were_carried_stay_with_the_twin_that_is_left(f):
    mends_twins(f, 28)


@case("held")
def the_children_of_young_twins_stay_with_the_twin_that_is_left(f):
    mends_twins(f, 7)


def removes_rows_with_listed_values(f, remove):
    clock, office, second = two_depots(f, *SCHEMA, "ALTER TABLE visits ADD stock text, ADD shelf text", RULE)
    tablet = clock.add("tablet", [office], (3,))
    f.settle()
    leave(tablet, office)
    tablet.rows("INSERT INTO visits (id, region, stock, shelf) VALUES (1, 3, 'a few', NULL), (2, 3, NULL, 'B2')")
    office.rows("ALTER TABLE visits ALTER stock TYPE int USING stock::int; ALTER TABLE visits DROP shelf")
    comes_back(tablet)
    passes(clock, (35, 7), office, second, tablet)
    entries = "SELECT kind, coalesce(row_data ->> 'shelf', row_data ->> 'stock') FROM siding.conflicts ORDER BY row_data -> 'id'"
    f.require(answer(office, entries) == [("schema", "a few"), ("schema", "B2")], f"set-up: {answer(office, entries)}")
    remove(office)
    f.sync()
    for node in office, second:
        f.require(ids(node, "visits") == [], "set-up: the rows are still there")
        comes_to(f, "an entry outlasts its row", node, entries, [("schema", "a few"), ("schema", "B2")], 3)


@case("loss", "AGE-13")
def a_listed_late_value_outlasts_the_retiring_of_its_row(f):
    removes_rows_with_listed_values(f, lambda office: retire(f, office))


@case("held")
def a_listed_late_value_outlasts_the_delete_of_its_aged_row(f):
    removes_rows_with_listed_values(f, lambda office: office.rows("DELETE FROM visits"))


PHOTOS = ["CREATE TABLE photos (id int PRIMARY KEY, visit int NOT NULL, jpeg bytea)", "SELECT siding.set_attachment('photos', 'jpeg')",
          "SELECT siding.set_scope_parent('photos', 'visit', 'visits')",
          "CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, photo int REFERENCES photos)", "SELECT siding.set_scope_column('defects', 'region')"]


def retires_photos_that_are_needed(f, deletes_parent):
    """The head office lacks the bytes of photo 1, and a defect refers to photo 2."""
    clock, office, second = two_depots(f, *SCHEMA, *PHOTOS, RULE)
    tablet = clock.add("tablet", [office], (3,))
    tablet.rows("SELECT siding.set_sync_mode('rows')")
    tablet.rows("INSERT INTO visits (id, region) VALUES (1, 3), (2, 3)")
    tablet.rows("INSERT INTO photos VALUES (1, 1, %s), (2, 2, NULL)", [os.urandom(100_000)])
    tablet.rows("INSERT INTO defects VALUES (1, 3, 2)")
    f.sync()
    deletes_parent and office.rows("DELETE FROM visits")
    passes(clock, (35, 7), office, second, tablet)
    f.expect(2 in ids(tablet, "photos"), f"what a row refers to stays: the tablet has the photos {ids(tablet, 'photos')}, and lists {listed(tablet)}")
    f.require(answer(office, "SELECT is_local FROM siding.attachments") == [("f",)], "set-up: the head office has the bytes")
    retire(f, office)
    f.expect(1 in ids(office, "photos"), "only what the archive has is retired: photo 1 is gone, although the archive lacks its bytes")
    f.expect(2 in ids(office, "photos"), f"a row that another refers to is not retired: the head office lists {listed(office)}")


@case("loss", "AGE-12")
def retiring_spares_an_orphan_that_is_referred_to_or_whose_attachment_the_archive_lacks(f):
    retires_photos_that_are_needed(f, True)


@case("held")
def retiring_spares_a_child_that_is_referred_to_or_whose_attachment_the_archive_lacks(f):
    retires_photos_that_are_needed(f, False)
