"""What a depot holds and PostgreSQL, or a reader of the feed, takes otherwise."""
from rig import answer, case
from steps_client import export_once
from steps_photos import postgres


def export_a_form(f, remark):
    depot, tablet = f.pair("CREATE TABLE forms (" + ", ".join(f"item_{n} text" for n in range(400)) + ")", "CREATE TABLE defects (id int)")
    with postgres() as (url, theirs):
        f.require(export_once(f, depot, url).returncode == 0, "set-up: the first copy failed")
        tablet.state("INSERT INTO forms VALUES (" + ", ".join([f"'{remark}'"] * 400) + ")")  # It may be refused, as it is by PostgreSQL.
        tablet.rows("INSERT INTO defects VALUES (1)")
        f.sync()
        done = export_once(f, depot, url)
        f.expect(theirs.execute("SELECT id FROM defects").fetchall() == [(1,)], f"exports: the other table's row is missing: {done.stderr[:200]}")


@case("stuck", "DRIVER-5")
def export_outlives_a_row_that_fits_no_page(f):
    """PostgreSQL cannot move short values out of a row of 8 kB. That one row stops the export of all tables."""
    export_a_form(f, "satisfactory, no action")


@case("stuck", "DRIVER-5")
def oversized_row_is_kept_aside_until_it_fits(f):
    depot = f.add("depot")
    items = [f"item_{n}" for n in range(400)]
    def fill(text, where):
        return f"UPDATE forms SET {', '.join(f'{item} = {text}' for item in items)} WHERE {where}"
    depot.run([f"CREATE TABLE forms (id int, {' text, '.join(items)} text)", "INSERT INTO forms SELECT generate_series(1, 2000)"])
    with postgres() as (url, theirs):
        for sql, count, aside in [(fill("repeat('x', 23)", "id IN (5, 6, 1999)"), 1997, [5, 6, 1999]), (fill("'x'", "id = 5"), 1998, [6, 1999]),
                                  ("DELETE FROM forms WHERE id = 6", 1998, [1999]), (f"ALTER TABLE forms DROP {', DROP '.join(items)}", 1999, [])]:
            depot.rows(sql)
            done = export_once(f, depot, url)
            got = theirs.execute("SELECT count(*), ARRAY(SELECT (row_data ->> 'id')::int FROM siding_export.oversized_rows ORDER BY 1) FROM forms").fetchone()
            f.expect(got == (count, aside) and done.returncode == bool(aside), f"equal: {got}, and the export said {done.stderr[:200]}")


@case("held")
def export_takes_a_wide_row_that_fits_a_page(f):
    export_a_form(f, "satisfactory")


def export_under_a_setting(f, setting):
    depot = f.add("depot")
    depot.run(["CREATE TABLE defects (tags text[], note xml)", "INSERT INTO defects VALUES (ARRAY['a', NULL], 'a <b>crack</b>')"])
    with postgres() as (url, theirs):
        theirs.execute(f"ALTER DATABASE postgres SET {setting}")
        f.require((done := export_once(f, depot, url)).returncode == 0, f"exports: {done.stderr[:200]}")
        f.expect((got := theirs.execute("SELECT tags[2] FROM defects").fetchall()) == [(None,)], f"equal: NULL has become {got}")


@case("wrong", "DRIVER-6")
def export_keeps_an_arrays_null_without_array_nulls(f):
    export_under_a_setting(f, "array_nulls = off")


@case("stuck", "DRIVER-6")
def export_takes_xml_content_where_documents_are_the_default(f):
    export_under_a_setting(f, "xmloption = document")


@case("held")
def export_keeps_values_under_another_date_style(f):
    export_under_a_setting(f, "DateStyle = German")


def feed_names_what_is_gone(f, *statements):
    depot = f.add("depot")
    depot.run(["CREATE TABLE defects (id int)", "INSERT INTO defects VALUES (1)"])
    position = depot.one("SELECT siding.feed_position()")
    depot.run(statements)
    got = answer(depot, f"SELECT table_name, row_id FROM siding.changes('{position}')")
    f.expect(("defects", None) in got, f"complete: a reader keeps its copy of defects for ever, since it is told only {got}")


@case("wrong", "DRIVER-7")
def feed_names_a_table_that_was_renamed_and_dropped(f):
    """The feed has only a table's last name, which its reader has never heard."""
    feed_names_what_is_gone(f, "ALTER TABLE defects RENAME TO retired", "DROP TABLE retired")


@case("held")
def feed_names_a_table_that_was_dropped(f):
    feed_names_what_is_gone(f, "DROP TABLE defects")


@case("wrong", "DRIVER-7")
def feed_names_each_lost_name_once(f):
    depot = f.add("depot")
    depot.run(["CREATE SCHEMA old", *(f"CREATE TABLE {name} ()" for name in ("a", "b", "c", "d", "old.e", "kept"))])
    position = depot.one("SELECT siding.feed_position()")
    depot.run(["ALTER TABLE a RENAME TO x; ALTER TABLE b RENAME TO a; ALTER TABLE x RENAME TO b", "ALTER TABLE c RENAME TO y; DROP TABLE y",
               "ALTER SCHEMA old RENAME TO new", "ALTER TABLE d SET SCHEMA new"])
    depot.stop()
    got = depot.start().one(f"SELECT string_agg(table_name, ' ' ORDER BY table_name) FROM siding.changes('{position}') WHERE table_name <> 'y'")
    f.expect(got == "a b c d new.d new.e old.e", f"complete: {got}")


@case("wrong", "EXPORT-1")
def export_follows_the_names_in_values(f):
    depot = f.add("depot")
    depot.run(["CREATE TABLE jobs ()", "CREATE VIEW late AS SELECT 1", "CREATE TYPE grade AS ENUM ('low')", "CREATE TYPE part AS (kind regtype, grade grade)",
               "CREATE TABLE audit AS SELECT 'jobs'::regclass AS source", "CREATE TABLE reports AS SELECT ARRAY['late'::regclass] AS source",
               "CREATE TABLE parts AS SELECT ('grade', 'low')::part AS source", "CREATE TABLE grades AS SELECT ARRAY['low'::grade] AS source"])
    sql = "SELECT a.source::text, r.source::text, p.source::text, g.source::text FROM audit a, reports r, parts p, grades g"
    with postgres() as (url, theirs):
        for change in ["SELECT", "ALTER TABLE jobs RENAME TO tasks", "ALTER VIEW late RENAME TO due", "ALTER TYPE grade RENAME VALUE 'low' TO 'minor'",
                       "ALTER TYPE grade RENAME TO level"]:
            depot.run([change])
            f.require((done := export_once(f, depot, url)).returncode == 0, f"set-up: {done.stderr}")
        got = theirs.execute(sql).fetchall()
        f.expect(got == [("public.tasks", "{public.due}", "(public.level,minor)", "{minor}")], f"equal: {got}")
