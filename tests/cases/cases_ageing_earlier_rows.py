"""A first rule on a large table in a fleet. Its rows are listed, closed, and inserted anew in a period that has left the tablets."""
import random
import threading
import time

import psycopg
from rig import answer, case, until
from steps_ageing import Calendar, states
from steps_sync import back_up, comes_to, restore

VISITS = 7000
SCHEMA = ["CREATE TABLE visits (id int PRIMARY KEY, region int NOT NULL, at timestamptz, total int NOT NULL DEFAULT 0, note text, photo bytea)",
          "CREATE TABLE readings (id int PRIMARY KEY, visit int NOT NULL REFERENCES visits ON DELETE CASCADE, note text)",
          "CREATE TABLE samples (id int PRIMARY KEY, visit int NOT NULL REFERENCES visits, at timestamptz)",
          "CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, visit int REFERENCES visits, at timestamptz, is_open bool)",
          "CREATE INDEX ON readings (visit)", "CREATE INDEX ON samples (visit)", "CREATE INDEX ON defects (visit)",
          "SELECT siding.set_scope_column('visits', 'region')", "SELECT siding.set_scope_column('defects', 'region')",
          "SELECT siding.set_scope_parent('readings', 'visit')", "SELECT siding.set_scope_parent('samples', 'visit')",
          "SELECT siding.set_merge('visits', 'total', 'sum')", "SELECT siding.set_attachment('visits', 'photo')",
          f"INSERT INTO visits (id, region, at, note) SELECT n, 3, now() - interval '1 year', md5(n::text) FROM generate_series(1, {VISITS}) n",
          "INSERT INTO readings SELECT 2 * id + n, id, md5(id || ' ' || n) FROM visits, generate_series(0, 1) n",
          "INSERT INTO samples SELECT id, id, at FROM visits WHERE id <= 20",
          "INSERT INTO defects SELECT id, 3, id, at, id = 1 FROM visits WHERE id <= 20",
          # A small table's rows would be moved at once.
          "INSERT INTO visits (id, region) VALUES (0, 9)", "INSERT INTO samples SELECT -n, 0 FROM generate_series(1, 20000) n",
          "INSERT INTO defects SELECT -n, 9 FROM generate_series(1, 20000) n"]
RULES = ["SELECT siding.set_retention('visits', '21 days', 'at')", "SELECT siding.set_retention('samples', '21 days', 'at')",
         "SELECT siding.set_retention('defects', '21 days', 'at', 'is_open')"]
DIGEST = "SELECT " + ", ".join(f"(SELECT count(*) || ' ' || md5(string_agg(t::text, '' ORDER BY id)) FROM {table} t WHERE id > 0)"
                               for table in ("visits", "readings", "samples", "defects"))
SHOWN = "SELECT array_agg(id ORDER BY id), (SELECT count(*) FROM readings), (SELECT array_agg(id ORDER BY id) FROM defects) FROM visits"
ONLY_OPEN_WORK = [("{1}", "2", "{1}")]


def crew(f, *names):
    clock = Calendar(f)
    office = clock.office(*SCHEMA)
    tablets = [clock.add(name, [office], (3,)) for name in names]
    f.settle()
    return clock, office, *tablets


def step(f, office, *present):
    f.sync(*present)
    back_up(f, office)
    office.rows("SELECT siding.age_now()")
    f.sync(*present)


def first_copy(f, clock, office, name):
    tablet = clock.add(name, [office], (3,))
    f.sync(tablet)
    size = tablet.links["office"].stats()["down_delivered"]
    office.rows(f"SELECT siding.revoke('{name}')")
    tablet.stop()
    f.nodes.remove(tablet)
    return size


def is_clean(f, *nodes):
    for node in nodes:
        comes_to(f, "unlisted", node, "SELECT kind, table_name, row_data FROM siding.conflicts LIMIT 3", [])


@case("held")
def earlier_rows_leave_with_their_values_once_every_tablet_has_answered(f):
    clock, office, early, late = crew(f, "early", "late")
    before = first_copy(f, clock, office, "before")
    photo = random.Random(1).randbytes(50_000)
    late.cut()
    late.run(["UPDATE visits SET note = 'late', total = total + 2 WHERE id = 100", "INSERT INTO readings VALUES (1, 101, 'late')",
              "UPDATE defects SET is_open = true WHERE id = 2", "DELETE FROM visits WHERE id = 102", "UPDATE visits SET at = now() WHERE id = 103",
              "INSERT INTO defects VALUES (104, 3, 104, now(), false)"])
    late.rows("UPDATE visits SET photo = %s WHERE id = 105", [photo])
    early.rows("UPDATE visits SET total = total + 1 WHERE id = 100")
    office.run(RULES)
    f.sync(early)
    office.rows("SELECT siding.age_now()")
    f.sync(early)
    f.expect(early.state("UPDATE visits SET note = 'early' WHERE id = 106") is None, "open: a row was closed before it was safe")
    step(f, office, early)
    step(f, office, early)

    f.expect(("closed", "late") in states(office), f"status: {states(office)}")
    for sql in ("UPDATE visits SET note = '' WHERE id = 200", "UPDATE readings SET note = '' WHERE id = 400", "DELETE FROM readings WHERE id = 400",
                "INSERT INTO readings VALUES (20000, 200)", "UPDATE readings SET visit = 200 WHERE id = 2", "TRUNCATE readings"):
        f.expect((got := early.state(sql)) == "55000", f"closed: {sql} gives {got}")
    early.run(["UPDATE visits SET note = 'open' WHERE id = 1", "UPDATE readings SET note = 'open' WHERE id = 2"])
    office.run(["UPDATE readings SET note = 'office' WHERE id = 402", "INSERT INTO readings VALUES (20001, 201)"])
    f.expect(early.one("SELECT count(*) FROM visits") == VISITS, "waits: rows have left before the last answer")

    late.heal()
    late.rows("SELECT siding.sync_now()")
    f.sync()
    comes_to(f, "set-up", office, "SELECT length(photo) FROM visits WHERE id = 105", [("50000",)])
    whole = answer(office, DIGEST)
    # The first carries what the late work needs, which the second backs up.
    step(f, office, early, late)
    step(f, office, early, late)
    for tablet in early, late:
        comes_to(f, "aged", tablet, SHOWN, [("{1,2,103,104}", "8", "{1,2,104}")])
    f.expect(answer(office, DIGEST) == whole, "kept: the head office's rows have changed")
    late_work = "SELECT note, total, (SELECT visit FROM readings WHERE id = 1), (SELECT count(*) FROM visits WHERE id = 102) FROM visits WHERE id = 100"
    comes_to(f, "late", office, late_work, [("late", "3", "101", "0")], 0)
    f.expect(office.one("SELECT photo FROM visits WHERE id = 105") == photo, "late: the photograph differs")
    is_clean(f, office, early, late)
    comes_to(f, "collected", office, "SELECT * FROM siding.collection WHERE tombstones > 100", [], 90)
    f.expect((after := first_copy(f, clock, office, "after")) < before / 5, f"small: a first copy had {before} bytes, and has {after}")

    # The successors have their children, which come back and move with them.
    office.rows("UPDATE defects SET is_open = true WHERE id = 3")
    comes_to(f, "reopened", early, SHOWN, [("{1,2,3,103,104}", "10", "{1,2,3,104}")])
    office.rows("UPDATE visits SET region = 4, at = now() WHERE id = 4; UPDATE samples SET at = now() WHERE id = 4")
    other = clock.add("other", [office], (4,))
    comes_to(f, "moved", other, "SELECT (SELECT count(*) FROM readings), (SELECT count(*) FROM samples)", [("2", "1")])

    # What had to stay goes with a later call, or with its period.
    early.rows("UPDATE defects SET is_open = false")
    # The defect 104 is an earlier row too, and must have gone by the quarter's end, or its visit is carried once more.
    for days in 35, 7, 16 * 7, 14:
        clock.pass_days(days)
        clock.age(office, early, late, other)
    comes_to(f, "closed later", early, SHOWN, [(None, "0", None)])


def restore_before_the_replacement(f, is_collected):
    clock, office, tablet = crew(f, "tablet")
    office.run(RULES)
    step(f, office, tablet)
    whole = answer(office, DIGEST)
    step(f, office, tablet)
    comes_to(f, "set-up", tablet, SHOWN, ONLY_OPEN_WORK)
    if is_collected:
        f.require(until(lambda: tablet.sync() and not tablet.one("SELECT sum(tombstones) FROM siding.collection"), 90, 1), "set-up: the deletes were not collected")
    tablet.rows("UPDATE visits SET total = total + 1")
    restore(f, office)
    f.require(until(lambda: answer(office, "SELECT siding.release('tablet')") == [("t",)], 60, 0.5), "set-up: the deletes were not held back")
    f.sync()
    f.expect(office.rows("UPDATE visits SET total = total - 1 WHERE id = 1 AND total = 1"), "delivered: the tablet's work has not come")
    comes_to(f, "kept", office, DIGEST, whole)
    step(f, office, tablet)
    step(f, office, tablet)
    comes_to(f, "aged", tablet, SHOWN, ONLY_OPEN_WORK)
    comes_to(f, "kept", office, DIGEST, whole)


@case("held")
def a_restore_to_before_the_replacement_loses_no_earlier_row(f):
    restore_before_the_replacement(f, is_collected=False)


@case("held")
def nor_does_it_once_the_tablets_have_collected_the_deletes(f):
    restore_before_the_replacement(f, is_collected=True)


@case("held")
def kills_lose_no_earlier_row(f):
    clock, office, tablet = crew(f, "tablet")
    second, east = clock.add("second", [office]), clock.add("east", [office], (3,), is_depot=True)
    f.settle()
    draw, whole = random.Random(f.opts.seed), answer(office, DIGEST)
    office.run(RULES)

    def age():
        try:
            office.rows("SELECT siding.age_now()")
        except psycopg.Error:
            pass
    for attempt in range(8):
        f.sync()
        (ageing := threading.Thread(target=age)).start()
        time.sleep(draw.random() * 0.2 * attempt)
        (victim := draw.choice([office, office, second, east, tablet])).kill()
        ageing.join()
        victim.start()
        for node in office, second, east:
            comes_to(f, "kept", node, DIGEST, whole, 0)
    step(f, office, second, east, tablet)
    step(f, office, second, east, tablet)
    comes_to(f, "aged", tablet, SHOWN, ONLY_OPEN_WORK)
    for node in office, second, east:
        comes_to(f, "kept", node, DIGEST, whole)
    is_clean(f, *f.nodes)


@case("wrong", "SEASONS-3")
def earlier_rows_and_their_lost_updates_keep_their_authors(f):
    clock, office, ann, bob = crew(f, "ann", "bob")
    ann.cut()
    ann.rows("UPDATE visits SET note = 'by ann' WHERE id IN (60, 61)")
    bob.rows("UPDATE visits SET note = 'by bob' WHERE id = 61")
    ann.heal()
    f.sync()
    authors = "SELECT _written_by FROM visits WHERE id BETWEEN 59 AND 61 UNION ALL SELECT 'lost by ' || written_by FROM siding.lost_updates ORDER BY 1"
    office.run(RULES)
    for _ in range(3):
        step(f, office, ann, bob)
    comes_to(f, "set-up", ann, SHOWN, ONLY_OPEN_WORK)
    for node in office, clock.add("second", [office]):
        comes_to(f, "authors", node, authors, [("ann",), ("bob",), ("lost by ann",), ("office",)], 0)
