"""Privileges and policies that must be PostgreSQL's, and their events."""

import psycopg

from rig import case, expected_failure
from steps_client import url_of
from steps_definitions import outcome
from steps_photos import postgres
from steps_roles import JOBS, as_role, result, users


# DROP OWNED by an ordinary member.
def member_clears(f, statement):
    schema = [*users("ann", "bob"), "CREATE ROLE crew ROLE ann, bob", "CREATE TABLE jobs (id int)", "INSERT INTO jobs VALUES (1)", "GRANT SELECT, INSERT ON jobs TO crew"]
    with postgres() as (url, source):
        for sql in schema:
            source.execute(sql)
        for user, sql in ("ann", statement), ("bob", "TABLE jobs"):
            with psycopg.connect(url, user=user, autocommit=True) as conn:
                wanted = result(conn, sql)
    depot, tablet = f.pair(*schema, "SELECT siding.allow_on_tablets('bob')")
    as_role(depot, "ann", statement)
    f.settle()
    f.expect((got := as_role(tablet, "bob", "TABLE jobs")) == wanted, f"as PostgreSQL: another member now gets {got}, and not {wanted}")


@expected_failure
@case("hole", "GRANT-11")
def ordinary_member_cannot_take_its_groups_privileges_by_drop_owned(f):
    member_clears(f, "DROP OWNED BY crew")


@case("held")
def ordinary_member_cannot_take_its_groups_privileges_by_revoke(f):
    member_clears(f, "REVOKE ALL ON jobs FROM crew")


def events_after(f, allows, *disables):
    depot = f.add("depot")
    depot.run([*JOBS, *users("app"), "ALTER TABLE jobs ENABLE ROW LEVEL SECURITY"])
    for statements, word in ([allows], "app"), (disables, "rights"):
        known = depot.one("SELECT count(*) FROM siding.events")
        depot.run(statements)
        new = depot.rows("SELECT action, detail FROM siding.events ORDER BY at OFFSET %s", [known])
        f.expect(word in str(new) or "security" in str(new), f"recorded: {statements} gave {new}")


@case("promise", "GRANT-14")
def events_name_a_label_on_a_role_and_row_security_beside_another_change(f):
    events_after(f, "SECURITY LABEL FOR siding ON ROLE app IS 'on tablets'", "ALTER TABLE jobs DISABLE ROW LEVEL SECURITY, ADD grade int")


@case("held")
def events_name_a_call_for_a_role_and_row_security_by_itself(f):
    events_after(f, "SELECT siding.allow_on_tablets('app')", "ALTER TABLE jobs DISABLE ROW LEVEL SECURITY", "ALTER TABLE jobs ADD grade int")


def upserts_as_postgresql(f, using):
    steps = ["CREATE ROLE app", "CREATE TABLE sheets (id int PRIMARY KEY, note text, is_signed bool NOT NULL DEFAULT false)", "GRANT ALL ON sheets TO app",
             "INSERT INTO sheets VALUES (1, 'old', true), (2, 'old', false)", "ALTER TABLE sheets ENABLE ROW LEVEL SECURITY", "CREATE POLICY reads ON sheets FOR SELECT USING (true)",
             "CREATE POLICY adds ON sheets FOR INSERT WITH CHECK (true)", f"CREATE POLICY edits ON sheets FOR UPDATE USING ({using})", "SET ROLE app",
             "INSERT INTO sheets VALUES (1, 'new'), (2, 'new'), (3, 'new') ON CONFLICT (id) DO UPDATE SET note = excluded.note WHERE NOT sheets.is_signed",
             "SELECT id, note FROM sheets ORDER BY id"]
    with postgres() as (_, oracle), psycopg.connect(url_of(f.add("depot")), autocommit=True) as conn:
        for sql in steps:
            wanted, got = outcome(oracle, sql), outcome(conn, sql)
            f.expect(got == wanted, f"as PostgreSQL: {sql[:60]} gives {got} and not {wanted}")


@expected_failure
@case("promise", "REPORTS-7")
def upsert_skips_a_visible_row_that_its_where_and_the_update_policy_both_exclude(f):
    upserts_as_postgresql(f, "NOT is_signed")


@case("held")
def upsert_skips_a_visible_row_that_only_its_where_excludes(f):
    upserts_as_postgresql(f, "true")
