"""`siding import` from a live PostgreSQL."""
import threading

import psycopg
from rig import answer, case, until
from steps_client import run_import, running, set_on_server, url_of
from steps_photos import postgres


def import_beside_a_job(f, job):
    depot = f.add("depot")
    with postgres() as (url, source), psycopg.connect(url, autocommit=True) as other:
        source.execute("CREATE TABLE readings AS SELECT n, md5(n::text) FROM generate_series(1, 200000) n; CREATE TABLE limits AS SELECT 40 AS mph")

        def run_job():
            try:
                other.execute(job)
            except psycopg.Error:
                pass
        with running(f, "import", "--from", url, "--to", url_of(depot), "--jobs", "1") as process:
            is_locked = "SELECT FROM pg_locks WHERE relation = 'limits'::regclass AND mode = 'AccessShareLock'"
            f.require(until(lambda: source.execute(is_locked).rowcount, 30, 0.002), "set-up: the import took no lock")
            (thread := threading.Thread(target=run_job)).start()
            has_ended = until(lambda: process.poll() is not None, 45)
            waits = source.execute("SELECT application_name, left(query, 50) FROM pg_stat_activity WHERE wait_event_type = 'Lock' ORDER BY query_start").fetchall()
            f.expect(has_ended, f"ends: after 45 s the import still runs, and these wait for locks: {waits}")
            try:
                source.execute("SET lock_timeout = '5s'; TABLE limits")
            except psycopg.errors.LockNotAvailable:
                f.expect(False, "in-use: the application can no longer read its table in PostgreSQL")
            other.cancel()
        thread.join()


@case("stuck", "CLIENT-2")
def import_ends_although_a_job_wants_to_truncate(f):
    """The job waits for the import's first session, and its other sessions wait behind the job. PostgreSQL sees no deadlock, so the table is locked for good."""
    import_beside_a_job(f, "TRUNCATE limits")


@case("held")
def import_ends_although_a_job_deletes(f):
    import_beside_a_job(f, "DELETE FROM limits")


def import_keeps_defaults(f, on_table, on_partition):
    depot = f.add("depot")
    with postgres() as (url, source):
        source.execute(f"CREATE TABLE readings (year int, unit text {on_table}) PARTITION BY LIST (year);"
                       f"CREATE TABLE readings_2020 (year int, unit text {on_partition}); ALTER TABLE readings ATTACH PARTITION readings_2020 FOR VALUES IN (2020)")
        f.require((done := run_import(f, url, depot)).returncode == 0, f"imports: {done.stderr}")
    is_named = "unit" in done.stdout
    f.expect((got := answer(depot, "INSERT INTO readings_2020 (year) VALUES (2020) RETURNING unit")) == [("mm",)] or is_named, f"default: {got}, and the report is silent")
    f.expect((got := depot.state("INSERT INTO readings VALUES (2020, NULL)")) == "23502" or is_named, f"not-null: a NULL gives {got}, and the report is silent")


@case("wrong", "CLIENT-6")
def import_keeps_or_names_a_partitions_default_and_not_null(f):
    """A table was attached as a partition, and has kept its default and its NOT NULL. Both are gone after the import, whose report names neither."""
    import_keeps_defaults(f, "", "NOT NULL DEFAULT 'mm'")


@case("held")
def import_keeps_a_partitioned_tables_default_and_not_null(f):
    import_keeps_defaults(f, "NOT NULL DEFAULT 'mm'", "NOT NULL DEFAULT 'mm'")


def answers_alike_or_is_named(f, url, rows, query, word):
    depot = f.add("depot")
    with psycopg.connect(url, autocommit=True) as source:
        source.execute(rows)
        expected = source.execute(query).fetchall()
    f.require((done := run_import(f, url, depot)).returncode == 0, f"imports: {done.stderr}")
    f.expect((got := depot.rows(query)) == expected or word in done.stdout, f"same-or-named: {got} and not {expected}, and the report has no {word}")


NOTES = ("CREATE TABLE notes AS SELECT to_tsvector('cracked rails') AS words", "SELECT count(*) FROM notes WHERE words @@ plainto_tsquery('rails')", "default_text_search_config")


@case("wrong", "CLIENT-7")
def import_names_the_servers_text_search_configuration(f):
    """initdb chooses it by the language. Searches of the stored vectors find nothing after the import."""
    with postgres() as (url, source):
        set_on_server(f, source, "default_text_search_config", "pg_catalog.simple")
        answers_alike_or_is_named(f, url, *NOTES)


@case("wrong", "CLIENT-7")
def import_names_a_databases_icu_collation(f):
    """The database sorts and compares by ICU, and the node by bytes."""
    with postgres() as (url, source):
        source.execute("CREATE DATABASE rail TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-GB'")
        answers_alike_or_is_named(f, url.removesuffix("postgres") + "rail", "CREATE TABLE yards (name) AS VALUES ('acton'), ('York')", "SELECT name FROM yards WHERE name < 'm'", "collation")


@case("held")
def import_names_a_databases_text_search_configuration(f):
    with postgres() as (url, source):
        source.execute("ALTER DATABASE postgres SET default_text_search_config = 'pg_catalog.simple'")
        answers_alike_or_is_named(f, url, *NOTES)


def dry_run_with_rules(f, rule):
    depot, _ = f.pair("CREATE TABLE other (id int)")
    (f.dir / "rules.sql").write_text(f"SELECT siding.set_scope_column('defects', 'region'); {rule};")

    def state():
        return [answer(depot, it) for it in ("SELECT name, scopes FROM siding.nodes ORDER BY 1", "TABLE siding.rules", "SELECT to_regclass('defects')")]
    before = state()
    with postgres() as (url, source):
        source.execute("CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)")
        done = run_import(f, url, depot, "--dry-run", "--rules", f.dir / "rules.sql")
    f.expect(state() == before, f"unchanged: {before} has become {state()}, and the import said {done.stdout.splitlines()[-1:]}")


@case("promise", "CLIENT-8")
def dry_run_does_not_change_the_fleet(f):
    """A call in the file of rules that commits at once is carried out by the rehearsal, which ends with "Nothing was changed"."""
    dry_run_with_rules(f, "SELECT siding.set_scopes('tablet', ARRAY['2'])")


@case("held")
def dry_run_does_not_change_the_rules(f):
    dry_run_with_rules(f, "SELECT siding.set_priority('defects', 'urgent')")


@case("wrong", "CLIENT-6")
def import_names_a_partitions_identity_and_generated_column(f):
    depot = f.add("depot")
    with postgres() as (url, source):
        source.execute("CREATE TABLE readings (year int, number int NOT NULL, twice int) PARTITION BY LIST (year);"
                       "CREATE TABLE old (year int, number int GENERATED ALWAYS AS IDENTITY, twice int GENERATED ALWAYS AS (year * 2) STORED);"
                       "ALTER TABLE readings ATTACH PARTITION old FOR VALUES IN (2020)")
        report = run_import(f, url, depot, "--dry-run").stdout
    f.expect("identity of public.old.number" in report and "old.twice" in report, f"reports: {report}")


def imported_sequence_counts_on(f, position):
    depot = f.add("depot")
    with postgres() as (url, source):
        source.execute(f"CREATE TABLE defects (id bigserial PRIMARY KEY); SELECT setval('defects_id_seq', {position})")
        f.require((done := run_import(f, url, depot)).returncode == 0, f"imports: {done.stderr}")
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    for node in (depot, tablet):
        got = answer(node, f"INSERT INTO defects DEFAULT VALUES RETURNING id > {position}")
        f.expect(got == [("t",)] or "defects_id_seq" in done.stdout, f"inserts: {node.name} gives {got}")


@case("promise", "CLIENT-12")
def imported_sequence_counts_on_in_its_upper_half(f):
    """A `bigserial` stands above 2^62. The import reports nothing, and then no node of the fleet can insert."""
    imported_sequence_counts_on(f, 5 * 10**18)


@case("held")
def imported_sequence_counts_on_in_its_lower_half(f):
    imported_sequence_counts_on(f, 4 * 10**18)


@case("promise", "DRIVER-28")
def rules_may_define_a_function_that_sets_scopes(f):
    depot = f.add("depot")
    (f.dir / "rules.sql").write_text("CREATE FUNCTION assign() RETURNS void LANGUAGE sql AS $$SELECT siding.set_scopes('a', '{1}')$$; COMMENT ON FUNCTION assign IS 'x'")
    with postgres() as (url, _):
        f.expect((done := run_import(f, url, depot, "--rules", f.dir / "rules.sql")).returncode == 0, f"imports: {done.stderr}")


@case("wrong", "CLIENT-8")
def dry_run_leaves_out_a_call_that_a_function_hides(f):
    depot, _ = f.pair()
    (f.dir / "rules.sql").write_text("CREATE FUNCTION assign() RETURNS void LANGUAGE sql AS $$SELECT siding.set_scopes('tablet', '{2}')$$; SELECT assign()")
    scopes = "SELECT scopes FROM siding.nodes WHERE name = 'tablet'"
    with postgres() as (url, _):
        for options, wanted in [(["--dry-run"], "{1}"), ([], "{2}")]:
            f.require((done := run_import(f, url, depot, "--rules", f.dir / "rules.sql", *options)).returncode == 0, f"imports: {done.stderr}")
            f.expect((got := answer(depot, scopes)) == [(wanted,)], f"scopes: {got} after {options}")
