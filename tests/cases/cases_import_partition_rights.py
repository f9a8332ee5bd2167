"""The policies and grants of an imported partition."""

import psycopg

from rig import case, expected_failure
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


@expected_failure
@case("hole", "GRANT-5")
def import_keeps_a_partitions_policies_and_grants(f):
    import_of_guarded_tables(f, True)


@case("held")
def import_keeps_a_plain_tables_policies_and_grants(f):
    import_of_guarded_tables(f, False)
