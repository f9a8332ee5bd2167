"""`siding.retire`: the head office writes an archive, and deletes the rows of old periods."""
import random
import subprocess
import threading
import time

import psycopg
from rig import answer, case, connect, until
from steps_ageing import ROWS, RULES, SCHEMA, Calendar, having, work
from steps_sync import back_up, comes_to, restore, siding

PHOTO = random.Random(1).randbytes(50_000)


def retire(f, name, before="current_date"):
    return f"SELECT siding.retire(before => {before}, archive => '{f.dir / name}')"


def pass_weeks(clock, office, *present):
    for days in 35, 7, 7:
        clock.pass_days(days)
        clock.age(office, *present)


def opened(f, clock, name):
    """The archive as a node with no peers."""
    node = f.add(f"from-{name}", flags=["--skip-absent-peers"], start=False)
    node.env = clock.env
    siding(f, "restore", "--data", node.dir, f.dir / name)
    return node.start()


@case("held")
def retired_rows_are_in_the_archive_and_leave_every_depot(f):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES, "ALTER TABLE visits ADD photo bytea", "SELECT siding.set_attachment('visits', 'photo')",
                          "CREATE TABLE audits (id int PRIMARY KEY, visit int REFERENCES visits)", "SELECT siding.set_replication('audits', 'depots')")
    second, east = clock.add("second", [office]), clock.add("east", [office], (3,), is_depot=True)
    tablet = clock.add("tablet", [east], (3,))
    tablet.run([work(1), work(2)])
    tablet.rows("UPDATE visits SET photo = %s WHERE id = 1", [PHOTO])
    f.sync()
    comes_to(f, "set-up", office, "SELECT length(photo) FROM visits WHERE id = 1", [("50000",)])
    office.rows("INSERT INTO audits VALUES (1, 2)")
    pass_weeks(clock, office, second, east, tablet)
    watershed = f"'{clock.now().date()}'"
    tablet.rows(work(3))
    pass_weeks(clock, office, second, east, tablet)
    tablet.rows(work(4))
    f.sync()
    back_up(f, office)

    (f.dir / "taken").write_text("mine")
    for node, sql, state in [(office, retire(f, "taken"), "58P02"), (office, retire(f, "no/folder"), "58030"), (office, retire(f, "office/in"), "58030"),
                             (office, "SELECT siding.retire(current_date, 'relative')", "42602"), (office, retire(f, "null", "NULL"), "22004"),
                             (east, retire(f, "regional"), "42501"), (tablet, retire(f, "small"), "42501")]:
        f.expect((got := node.state(sql)) == state, f"refused: {sql[-60:]} gives {got}")
    f.expect((f.dir / "taken").read_text() == "mine" and answer(office, ROWS) == having(1, 2, 3, 4), "refused: it has changed something")

    office.rows(retire(f, "first", watershed))
    left = [("{2,3,4}", "{2,3,4}", "{3,4}")]
    for node in office, second, east:
        comes_to(f, "retired", node, ROWS, left)
    archive = opened(f, clock, "first")
    f.expect(answer(archive, ROWS) == having(1, 2, 3, 4) and archive.one("SELECT photo FROM visits WHERE id = 1") == PHOTO, "archived: it lacks rows")
    archive.stop()
    f.nodes.remove(archive)
    comes_to(f, "collected", office, "SELECT * FROM siding.collection WHERE tombstones > 0", [], 90)
    comes_to(f, "restored", restore(f, office), ROWS, left)

    office.run(["DELETE FROM audits", retire(f, "later", "'infinity'")])
    for node in [*f.nodes, clock.add("third", [office])]:
        comes_to(f, "retired", node, ROWS, having(4))
        comes_to(f, "unlisted", node, "SELECT kind, table_name FROM siding.conflicts", [])


@case("held")
def late_work_among_retired_rows_is_not_lost(f):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES)
    tablet = clock.add("tablet", [office], (3,))
    tablet.rows(work(1))
    f.sync()
    tablet.cut()
    tablet.run(["UPDATE visits SET note = 'late'", work(2)])
    for _ in range(2):
        pass_weeks(clock, office)
    office.rows(retire(f, "archive"))
    comes_to(f, "retired", office, ROWS, having(), 0)
    tablet.heal()
    tablet.rows("SELECT siding.sync_now()")
    clock.age(office, tablet)
    comes_to(f, "delivered", office, ROWS, having(2))
    clock.age(office, tablet)
    tablet.stop()
    tablet.start()
    for node in office, tablet:
        comes_to(f, "listed", node, "SELECT kind, row_data ->> 'note' FROM siding.conflicts", [("update_delete", "late")], 10)
    status = f.command("status", "--data", tablet.dir)
    f.expect(until(lambda: "had retired" in subprocess.run(status, capture_output=True, text=True).stdout, 30), "warned: the tablet's status is silent")
    office.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")
    clock.age(office, tablet)
    comes_to(f, "dropped", tablet, "SELECT count(*), (SELECT count(*) FROM siding.conflicts) FROM siding.periods WHERE state = 'aged'", [("0", "0")])


@case("held")
def a_kill_while_retiring_leaves_each_row_on_the_depot_or_in_an_archive(f):
    clock, draw = Calendar(f), random.Random(f.opts.seed)
    office = clock.office(*SCHEMA, *RULES, "CREATE INDEX ON readings (visit)")
    for week in range(6):
        office.rows(f"INSERT INTO visits (id, region) SELECT {week * 1000} + n, 3 FROM generate_series(1, 1000) n; "
                    f"INSERT INTO readings SELECT id, id FROM visits WHERE id > {week * 1000}")
        clock.pass_days(7)
    pass_weeks(clock, office)
    families = "SELECT visits.id, readings.id FROM visits FULL JOIN readings ON visit = visits.id"
    everything, archived = set(office.rows(families)), set()

    def call(name):
        try:
            office.rows(retire(f, name))
        except psycopg.Error:
            pass
    for attempt in range(6):
        (calling := threading.Thread(target=call, args=(name := f"archive-{attempt}",))).start()
        attempt % 2 and until((f.dir / name).exists, 60, 0.001)
        time.sleep(draw.random() * 0.05)
        office.kill()
        calling.join()
        office.start()
        if (f.dir / name).exists():
            archived |= set((archive := opened(f, clock, name)).rows(families))
            archive.stop()
            f.nodes.remove(archive)
        f.expect(archived | set(office.rows(families)) == everything, f"kept: rows are lost or torn after attempt {attempt}")
    office.rows(retire(f, "last"))
    comes_to(f, "retired", office, ROWS, having(), 0)


@case("wrong", "SEASONS-4")
def retiring_does_not_take_the_parent_of_its_own_transactions_row(f):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES, work(1))
    pass_weeks(clock, office)
    state = office.state(f"INSERT INTO readings VALUES (2, 1); {retire(f, 'archive')}")
    f.expect(state == "25001" and answer(office, ROWS) == having(1), f"refused: {state}, and the office has {answer(office, ROWS)}")


@case("wrong", "SEASONS-7")
def a_period_that_is_written_while_it_is_retired_keeps_what_it_refers_to(f):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, "CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, visit int REFERENCES visits, at timestamptz, note text)",
                          "SELECT siding.set_scope_column('defects', 'region')", *RULES, "SELECT siding.set_retention('defects', '21 days', 'at')",
                          "INSERT INTO visits (id, region, at) VALUES (1, 3, now() + interval '14 days'), (2, 3, now() + interval '14 days')",
                          "INSERT INTO defects VALUES (1, 3, 1, now())")
    pass_weeks(clock, office)
    with connect(office.port) as conn:
        conn.execute("BEGIN; UPDATE defects SET note = 'not in the archive'")
        (caller := threading.Thread(target=office.rows, args=(retire(f, "archive"),))).start()
        f.require(until((f.dir / "archive").exists, 60), "set-up: there is no archive")
        conn.execute("COMMIT")
    caller.join()
    comes_to(f, "stays", office, "SELECT v.id, d.note FROM visits v FULL JOIN defects d ON d.visit = v.id", [("1", "not in the archive")], 0)
