"""The policies and grants of an imported partition."""

import psycopg

from rig import case
from steps_client import run_import
from steps_photos import postgres
from steps_roles import as_role, is_refused, result, users


# The import of a partition's own rights.
def import_of_guarded_tables(f, is_partitioned):
    with postgres() as (url, source):
        parts = ["CREATE TABLE jobs (id int, who text) PARTITION BY RANGE (id)", "CREATE TABLE jobs_1 PARTITION OF jobs FOR VALUES FROM (0) TO (10)"]
        plain = ["CREATE TABLE jobs (id int, who text)", "CREATE TABLE jobs_1 (LIKE jobs)"]
        guards = [f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON {table} USING (who = current_user)" for table in ("jobs", "jobs_1")]
        for sql in [*(parts if is_partitioned else plain), *guards, *users("app", "ann"), "INSERT INTO jobs_1 VALUES (1, 'app'), (2, 'ann'), (3, 'bob')",
                    "GRANT pg_read_all_data, pg_write_all_data TO app", "GRANT SELECT ON jobs, jobs_1 TO ann"]:
            source.execute(sql)
        depot = f.add("depot")
        done = run_import(f, url, depot)
        f.require(done.returncode == 0, f"set-up: {done.stdout[-200:]} {done.stderr[-200:]}")
        is_reported = any(word in done.stdout for word in ("policy", "row-level security"))
        for user, sql in ("app", "TABLE jobs"), ("app", "TABLE jobs_1"), ("ann", "TABLE jobs_1"), ("app", "DELETE FROM jobs_1 WHERE who = 'bob'"):
            with psycopg.connect(url, user=user, autocommit=True) as conn:
                wanted, got = result(conn, sql), as_role(depot, user, sql)
            f.expect(got == wanted or is_reported and is_refused(got), f"as PostgreSQL: {sql} as {user} gave {got}, and not {wanted}")


@case("hole", "GRANT-5")
def import_keeps_a_partitions_policies_and_grants(f):
    import_of_guarded_tables(f, True)


@case("held")
def import_keeps_a_plain_tables_policies_and_grants(f):
    import_of_guarded_tables(f, False)


def import_of(f, url, source, schema):
    for sql in schema:
        source.execute(sql)
    depot = f.add("depot")
    done = run_import(f, url, depot)
    f.require(done.returncode == 0, f"set-up: {done.stdout[-300:]} {done.stderr[-300:]}")
    return depot, done.stdout


PARTS = [*users("app", "ann"), "CREATE TABLE jobs (id int, who text) PARTITION BY RANGE (id)", "CREATE TABLE jobs_1 PARTITION OF jobs FOR VALUES FROM (0) TO (10)",
         "INSERT INTO jobs VALUES (1, 'app'), (2, 'ann')"]


@case("hole", "GRANT-5")
def import_keeps_a_partitions_owner_and_its_grants_on_columns(f):
    with postgres() as (url, source):
        depot, _ = import_of(f, url, source, [*PARTS, "ALTER TABLE jobs OWNER TO app", "ALTER TABLE jobs_1 OWNER TO app", "GRANT SELECT (id), DELETE ON jobs_1 TO ann"])
        for user, sql in [("app", "TABLE jobs_1"), ("ann", "SELECT id FROM jobs_1"), ("ann", "TABLE jobs_1"), ("ann", "SELECT id FROM jobs"),
                          ("ann", "DELETE FROM jobs_1 WHERE id = 2"), ("app", "GRANT SELECT ON jobs_1 TO ann")]:
            with psycopg.connect(url, user=user, autocommit=True) as conn:
                wanted, got = result(conn, sql), as_role(depot, user, sql)
            f.expect(got == wanted or is_refused(got) and is_refused(wanted), f"as PostgreSQL: {sql} as {user} gave {got}, and not {wanted}")


@case("hole", "GRANT-5")
def import_names_and_leaves_out_a_partition_with_policies_of_its_own(f):
    with postgres() as (url, source):
        depot, report = import_of(f, url, source, [*PARTS, "ALTER TABLE jobs_1 ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON jobs_1 USING (who = current_user)",
                                                   "GRANT SELECT ON jobs_1 TO ann"])
    f.expect("public.jobs_1 (its row-level security" in " ".join(report.split()), f"reported: {report}")
    f.expect((got := as_role(depot, "ann", "TABLE jobs_1"))[:5] == "ERROR", f"hidden: ann sees {got}")


@case("hole", "BOUND-12")
def import_keeps_a_roles_settings_to_that_role(f):
    """The report named them with no role and advised ALTER DATABASE, which gives one role's tenant to all."""
    with postgres() as (url, source):
        depot, report = import_of(f, url, source, [*users("app", "ann"), "ALTER ROLE ann SET app.tenant = 'old'", "ALTER ROLE ann IN DATABASE postgres SET app.tenant = 'a=''b'",
                                                   'ALTER ROLE ann SET search_path = "North side", public', "ALTER ROLE ann SET transform_null_equals = on"])
    got = [as_role(depot, user, "SELECT current_setting('app.tenant', true), current_setting('search_path')") for user in ("ann", "app")]
    f.expect(got == [[("a='b", '"North side", public')], [(None, '"$user", public')]], f"kept: {got}")
    f.expect("transform_null_equals TO 'on' of role ann" in report and "app.tenant" not in report, f"reported: {report}")
