"""`siding export` beside DDL, faults and awkward values."""
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import case, connect, until
from steps_client import Wire, export_once, running, said, url_of
from steps_photos import postgres


def export_follows_rows(f, beforehand, table):
    depot = f.add("depot")
    depot.run([*beforehand, f"CREATE TABLE {table} (id int PRIMARY KEY, note text)", f"INSERT INTO {table} VALUES (1, 'cracked'), (2, 'loose')"])
    with postgres() as (url, theirs):
        f.require((done := export_once(f, depot, url)).returncode == 0, f"set-up: {done.stderr}")
        depot.run([f"UPDATE {table} SET note = 'mended' WHERE id = 1", f"DELETE FROM {table} WHERE id = 2", f"INSERT INTO {table} VALUES (3, 'broken')"])
        done = export_once(f, depot, url)
        got = theirs.execute(f"SELECT id, note FROM {table} ORDER BY id").fetchall()
    f.expect(got == [(1, "mended"), (3, "broken")], f"equal: PostgreSQL has {got}, and the export said: {done.stderr}")


@case("loss", "CLIENT-1")
def export_follows_a_public_schema_that_was_made_anew(f):
    """After the usual way of emptying a database, the export copies each table once. It then passes over every change, and says that it is up to date."""
    export_follows_rows(f, ["DROP SCHEMA public CASCADE", "CREATE SCHEMA public"], "public.defects")


@case("loss", "CLIENT-1")
def export_follows_a_public_schema_that_was_renamed(f):
    """The same in the first schema, once that has another name."""
    export_follows_rows(f, ["ALTER SCHEMA public RENAME TO rail"], "rail.defects")


@case("held")
def export_follows_another_schema_that_was_made_anew(f):
    export_follows_rows(f, ["CREATE SCHEMA rail", "DROP SCHEMA rail CASCADE", "CREATE SCHEMA rail"], "rail.defects")


def export_dies_in_a_round(f, is_silent):
    depot = f.add("depot")
    depot.run(["CREATE TABLE defects (id int)", "INSERT INTO defects VALUES (1)"])
    with postgres() as (url, theirs), connect(depot.port) as locker:
        f.require(export_once(f, depot, url).returncode == 0, "set-up: the first copy failed")
        depot.rows("INSERT INTO defects VALUES (2)")
        locker.execute("BEGIN; LOCK defects")  # It only makes the round last.
        wire = Wire(url)
        with running(f, "export", "--from", url_of(depot), "--to", wire.url):
            is_in_round = "SELECT FROM pg_stat_activity WHERE application_name = 'siding export' AND backend_xid IS NOT NULL"
            f.require(until(lambda: theirs.execute(is_in_round).rowcount, 30), "set-up: no round began")
            time.sleep(0.5)
            if is_silent:
                wire.pull()
        locker.execute("ROLLBACK")
        with running(f, "export", "--from", url_of(depot), "--to", url):
            has_resumed = until(lambda: theirs.execute("SELECT FROM defects").rowcount == 2, 75)
            sessions = theirs.execute("SELECT state, wait_event, left(query, 40) FROM pg_stat_activity WHERE application_name = 'siding export'").fetchall()
            f.expect(has_resumed, f"resumes: not after 75 s. Its sessions: {sessions}. It said {said(f)!r}")


@case("stuck", "CLIENT-4")
def export_resumes_after_its_machine_has_lost_power(f):
    """PostgreSQL has not heard that the last export is gone. That session keeps the lock on `progress`, and the next export waits for it without a word."""
    export_dies_in_a_round(f, is_silent=True)


@case("held")
def export_resumes_after_it_was_killed_in_a_round(f):
    export_dies_in_a_round(f, is_silent=False)


@case("stuck", "CLIENT-4")
def exports_that_start_together_all_succeed(f):
    depot = f.add("depot")
    depot.run(["CREATE TABLE defects AS SELECT 1 AS id"])
    with postgres() as (url, _), ThreadPoolExecutor(6) as pool:
        for done in pool.map(lambda _: export_once(f, depot, url), range(6)):
            f.expect(done.returncode == 0, f"exports: {done.stderr[:200]}")


def export_takes_xml(f, text):
    depot, tablet = f.pair("CREATE TABLE surveys (file xml)", "CREATE TABLE defects (id int)")
    tablet.state(f"INSERT INTO surveys VALUES ('{text}')")  # It may be refused, as it is by PostgreSQL.
    tablet.rows("INSERT INTO defects VALUES (1)")
    f.sync()
    with postgres() as (url, theirs):
        f.require((done := export_once(f, depot, url)).returncode == 0, f"exports: {done.stderr[:200]}")
        f.expect(theirs.execute("SELECT id FROM defects").fetchall() == [(1,)], "equal: the other table's row is missing")


@case("stuck", "CLIENT-10")
def export_outlives_xml_with_a_byte_order_mark(f):
    """A node takes an XML file as Windows saves it, and PostgreSQL does not. That one row ends the export of all tables, at every start."""
    export_takes_xml(f, '\ufeff<?xml version="1.0" encoding="utf-8"?><survey/>')


@case("held")
def export_takes_xml_with_no_byte_order_mark(f):
    export_takes_xml(f, '<?xml version="1.0" encoding="utf-8"?><survey/>')


def column_is_replaced_during_a_round(f, name):
    office = f.add("office")
    office.run(["CREATE TABLE defects (id int, grade int)", "INSERT INTO defects VALUES (1, 1)"])
    depot = f.add("depot", [office])
    f.settle()
    with postgres() as (url, theirs), psycopg.connect(url) as before_round, psycopg.connect(url) as in_round:
        def awaits(table):
            query = f"SELECT FROM pg_locks WHERE NOT granted AND relation = '{table}'::regclass"
            f.require(until(lambda: theirs.execute(query).rowcount, 30), f"set-up: the export did not get to {table}")

        def migrate(change):
            office.rows(f"ALTER TABLE defects {change}")
            f.sync()
        f.require(export_once(f, depot, url).returncode == 0, "set-up: the first copy failed")
        with running(f, "export", "--from", url_of(depot), "--to", url) as process:
            # The locks only have a round begin between the two statements, and end after them.
            before_round.execute("LOCK siding_export.progress")
            in_round.execute("LOCK defects")
            awaits("siding_export.progress")
            migrate("DROP grade")
            before_round.rollback()
            awaits("defects")
            migrate(f"ADD {name} int DEFAULT 2")
            in_round.rollback()
            is_there = f"SELECT FROM defects d WHERE to_jsonb(d) ->> '{name}' = '2'"
            until(lambda: process.poll() is not None or theirs.execute(is_there).rowcount, 30)
            f.expect(process.poll() is None and theirs.execute(is_there).rowcount, f"follows: status {process.poll()}, after {said(f)}")


@case("crash", "CLIENT-11")
def export_outlives_a_column_that_is_dropped_and_added_again(f):
    """The catalogs are the same before and after the round, so the export takes a passing error for a lasting one, and ends."""
    column_is_replaced_during_a_round(f, "grade")


@case("held")
def export_outlives_a_column_that_is_replaced_by_another(f):
    column_is_replaced_during_a_round(f, "severity")


def export_beside_a_job(f, kind):
    depot = f.add("depot")
    depot.run(["CREATE TABLE readings (id int, note text)", *["INSERT INTO readings SELECT n, md5(n::text) FROM generate_series(1, 300000) n"] * 3])
    with postgres() as (url, _), connect(depot.port) as job, running(f, "export", "--from", url_of(depot), "--to", url, "--once") as process:
        for number in range(120):
            job.execute(f"CREATE {kind} TABLE scratch_{number} (id int)")
            if until(lambda: process.poll() is not None, 0.5, 0.05):
                break
        f.expect(process.poll() == 0, f"catches-up: status {process.poll()} after 60 s, and it said {said(f)!r}")


@case("stuck", "CLIENT-13")
def export_catches_up_beside_a_job_with_scratch_tables(f):
    """Any change of any table's shape throws the whole round away. So a first copy that takes longer than the job's period starts again and again."""
    export_beside_a_job(f, "UNLOGGED")


@case("held")
def export_catches_up_beside_a_job_with_temporary_tables(f):
    export_beside_a_job(f, "TEMPORARY")
