"""Open work stays on the tablets, with all that it refers to, and comes back if it is reopened."""
import os
import subprocess

import fleet
from rig import answer, case, until
from steps_ageing import Calendar
from steps_client import run_import
from steps_photos import postgres
from steps_sync import comes_to, leave

SCHEMA = ["CREATE TABLE inspections (id int PRIMARY KEY, region int NOT NULL, at timestamptz DEFAULT now(), note text)",
          "CREATE TABLE photos (id int PRIMARY KEY, inspection int NOT NULL REFERENCES inspections)",
          "CREATE TABLE readings (id int PRIMARY KEY, inspection int NOT NULL REFERENCES inspections, at timestamptz DEFAULT now())",
          "CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, inspection int REFERENCES inspections, at timestamptz DEFAULT now(), closed_at date, note text)",
          "CREATE TABLE comments (id int PRIMARY KEY, defect int NOT NULL REFERENCES defects, photo int REFERENCES photos)",
          "CREATE TABLE bans (id int PRIMARY KEY, region int NOT NULL, comment int REFERENCES comments)",
          *(f"SELECT siding.set_scope_column('{table}', 'region')" for table in ("inspections", "defects", "bans")),
          "SELECT siding.set_scope_parent('photos', 'inspection')", "SELECT siding.set_scope_parent('readings', 'inspection')",
          "SELECT siding.set_scope_parent('comments', 'defect')"]
RULES = ["SELECT siding.set_retention('inspections', '21 days', 'at')", "SELECT siding.set_retention('readings', '21 days', 'at')",
         "SELECT siding.set_retention('defects', keep => interval '21 days', time_column => 'at', unless => 'closed_at IS NULL')"]
TABLES = ("inspections", "photos", "readings", "defects", "comments")
ROWS = "SELECT " + ", ".join(f"(SELECT coalesce(string_agg(id::text, '' ORDER BY id), '') FROM {table})" for table in TABLES)


def work(key, is_open=False, at="now()"):
    return (f"INSERT INTO inspections VALUES ({key}, 3, {at}); INSERT INTO photos VALUES ({key}, {key}); INSERT INTO readings VALUES ({key}, {key}, {at}); "
            f"INSERT INTO defects VALUES ({key}, 3, {key}, {at}, {'NULL' if is_open else 'now()'}); INSERT INTO comments VALUES ({key}, {key})")


def crew(f, *names):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES)
    clock.add("second", [office])
    return clock, office, *(clock.add(name, [office], (3,)) for name in names)


def passes(clock, office, days, *tablets):
    clock.pass_days(days)
    clock.age(office, clock.f.nodes[1], *tablets, backs_up=False)


def shows(f, what, node, *rows):
    comes_to(f, what, node, ROWS, [rows])
    comes_to(f, f"{what}, listed", node, "SELECT kind, table_name FROM siding.conflicts", [])


@case("held")
def open_work_stays_with_what_it_refers_to_until_it_is_closed(f):
    clock, office, tablet = crew(f, "tablet")
    tablet.run([work(1, is_open=True), work(2), work(3), work(4), work(5), "UPDATE comments SET photo = 3 WHERE id = 1", "INSERT INTO bans VALUES (1, 3, 4)"])
    passes(clock, office, 14, tablet)
    tablet.rows("INSERT INTO readings VALUES (6, 5)")
    passes(clock, office, 21, tablet)
    shows(f, "kept", tablet, "1345", "1345", "6", "14", "14")
    carried = answer(office, "SELECT sum(carried) FROM siding.periods")
    f.expect(carried == [("12",)], f"counted: {carried}")
    for _ in range(3):
        passes(clock, office, 70, tablet)
        f.expect(tablet.state("UPDATE defects SET note = 'open'; UPDATE inspections SET note = 'open' WHERE id = 1") is None, "writable: open work is closed")
    shows(f, "kept again", tablet, "134", "134", "", "14", "14")
    new = clock.add("new", [office], (3,))
    f.expect(answer(new, ROWS) == answer(tablet, ROWS), f"first copy: {answer(new, ROWS)}")
    tablet.rows("UPDATE defects SET closed_at = now() WHERE id = 1; DELETE FROM bans")
    f.sync()
    passes(clock, office, 16 * 7, tablet, new)
    for node in tablet, new:
        shows(f, "left", node, "", "", "", "", "")
    shows(f, "at the office", office, "12345", "12345", "123456", "12345", "12345")


@case("held")
def an_aged_row_comes_back_if_it_is_reopened_or_referred_to(f):
    """Nobody calls siding.age_now() for it."""
    clock, office, near, far = crew(f, "near", "far")
    near.run([work(key) for key in range(1, 7)])
    f.settle()
    leave(far, office)
    far.run(["UPDATE defects SET closed_at = NULL, note = 'late' WHERE id = 1", "INSERT INTO bans VALUES (1, 3, 2)", work(7, is_open=True)])
    passes(clock, office, 35, near)
    passes(clock, office, 15, near)
    shows(f, "left", near, "", "", "", "", "")
    office.rows("UPDATE defects SET closed_at = NULL WHERE id = 3")
    shows(f, "reopened", near, "3", "3", "", "3", "3")
    office.rows("INSERT INTO readings VALUES (8, 4)")
    office.rows("UPDATE defects SET at = now() WHERE id = 5")
    shows(f, "referred to", near, "345", "345", "8", "35", "35")
    far.heal(), far.stop(), far.start()
    for node in near, far:
        shows(f, "reopened late", node, "123457", "123457", "8", "12357", "12357")
    f.expect(near.one("SELECT note FROM defects WHERE id = 1") == "late", "late edit: it is missing")


@case("held")
def a_late_edit_follows_a_carried_row_whose_first_period_has_left(f):
    clock, office, near, far = crew(f, "near", "far")
    near.rows(work(1, is_open=True))
    f.settle()
    leave(far, office)
    far.rows("UPDATE defects SET note = 'late'; UPDATE inspections SET note = 'late'; INSERT INTO comments VALUES (2, 1)")
    for days in 35, 15, 100, 15:
        passes(clock, office, days, near)
    far.heal(), far.stop(), far.start()
    both = "SELECT (SELECT note FROM defects), (SELECT note FROM inspections)"
    seen = []
    until(lambda: seen.append(answer(far, both)) or answer(near, both) == [("late", "late")], 60, 0.01)
    for node in near, far:
        shows(f, "whole", node, "1", "1", "", "1", "12")
    f.expect(all(None not in rows[0] for rows in [*seen, answer(far, both), answer(near, both)]), f"own write: {set(map(str, seen))}")


@case("held")
def old_open_work_is_on_the_tablets_after_a_sort_a_dump_and_a_new_exception(f):
    clock = Calendar(f)
    old = "now() - interval '2 years'"
    office = clock.office(*SCHEMA, work(1, True, old), work(2, False, old), work(3), "UPDATE defects SET note = 'watch' WHERE id = 2", *RULES)
    tablet = clock.add("tablet", [office], (3,))
    shows(f, "sorted", tablet, "13", "13", "3", "13", "13")
    office.rows("ALTER TABLE defects RENAME closed_at TO done_on")
    f.expect(office.state("ALTER TABLE defects DROP done_on") == "2BP01", "needed: its column was dropped")

    copy = clock.add("copy")
    env = {**os.environ, "PGPASSWORD": fleet.PASSWORD, "PGHOST": "127.0.0.1", "PGUSER": office.one("SELECT current_user"), "PGDATABASE": office.one("SELECT current_database()")}
    dump = subprocess.run(["pg_dump", "-p", str(office.port)], env=env, capture_output=True, check=True).stdout
    subprocess.run(["psql", "-qv", "ON_ERROR_STOP=1", "-p", str(copy.port)], input=dump, env=env, capture_output=True, check=True)
    f.agree([office, copy], ["TABLE siding.rules"])
    f.expect("done_on IS NULL" in str(answer(copy, "TABLE siding.rules")), "renamed: the rule has the old name")
    shows(f, "restored", clock.add("of-copy", [copy], (3,)), "13", "13", "3", "13", "13")

    office.rows("SELECT siding.set_retention('defects', '21 days', 'at', 'done_on IS NULL OR note = ''watch''')")
    shows(f, "excepted", tablet, "123", "123", "3", "123", "123")


@case("held")
def an_import_sorts_its_rows_after_a_dry_run(f):
    clock, old = Calendar(f), "now() - interval '2 years'"
    office = clock.add("office")
    (f.dir / "rules.sql").write_text(";\n".join([*(sql for sql in SCHEMA if "set_scope" in sql), *RULES]))
    with postgres() as (url, source):
        source.execute("; ".join([*(sql for sql in SCHEMA if "set_scope" not in sql), work(1, True, old), work(2, False, old), work(3)]))
        for flags in ["--dry-run"], []:
            f.require((done := run_import(f, url, office, *flags, "--rules", f.dir / "rules.sql")).returncode == 0, f"imports: {done.stderr}")
    shows(f, "sorted", clock.add("tablet", [office], (3,)), "13", "13", "3", "13", "13")
