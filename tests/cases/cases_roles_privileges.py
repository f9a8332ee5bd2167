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


@case("promise", "REPORTS-7")
def upsert_skips_a_visible_row_that_its_where_and_the_update_policy_both_exclude(f):
    upserts_as_postgresql(f, "NOT is_signed")


@case("held")
def upsert_skips_a_visible_row_that_only_its_where_excludes(f):
    upserts_as_postgresql(f, "true")


def as_postgresql(f, steps):
    with postgres() as (_, oracle), psycopg.connect(url_of(f.add("depot")), autocommit=True) as conn:
        for sql in ["CREATE ROLE ann", "CREATE ROLE bob", "CREATE ROLE crew", "CREATE ROLE boss", "GRANT CREATE ON SCHEMA public TO PUBLIC", *steps]:
            wanted, got = outcome(oracle, sql), outcome(conn, sql)
            f.expect(got == wanted, f"as PostgreSQL: {sql[:80]} gives {got} and not {wanted}")


BOB_READS = "SELECT has_table_privilege('bob', 'jobs', 'SELECT'), has_column_privilege('bob', 'jobs', 'note', 'SELECT')"


@case("promise", "EXCUSE-10")
def grant_stands_if_its_grantors_group_has_the_option(f):
    as_postgresql(f, ["CREATE TABLE jobs (note text)", "GRANT SELECT ON jobs TO ann, crew WITH GRANT OPTION", "GRANT crew TO ann", "SET ROLE ann",
                      "GRANT SELECT ON jobs TO bob", "RESET ROLE", "REVOKE SELECT ON jobs FROM ann", BOB_READS, "REVOKE crew FROM ann", BOB_READS,
                      "GRANT SELECT ON jobs TO ann WITH GRANT OPTION", "REVOKE SELECT ON jobs FROM ann", "REVOKE SELECT ON jobs FROM ann CASCADE", BOB_READS])


@case("promise", "EXCUSE-10")
def grant_on_a_column_stands_when_the_option_on_its_table_goes(f):
    as_postgresql(f, ["CREATE TABLE jobs (note text)", "GRANT SELECT ON jobs TO ann WITH GRANT OPTION", "SET ROLE ann", "GRANT SELECT (note) ON jobs TO bob",
                      "RESET ROLE", "REVOKE SELECT ON jobs FROM ann CASCADE", BOB_READS, "ALTER TABLE jobs OWNER TO boss", BOB_READS, "DROP ROLE ann"])


@case("promise", "EXCUSE-10")
def new_column_needs_usage_on_its_type(f):
    as_postgresql(f, ["CREATE TYPE grade AS ENUM ('a')", "REVOKE ALL ON TYPE grade FROM PUBLIC", "SET ROLE ann", "CREATE TABLE jobs (note text)",
                      "ALTER TABLE jobs ADD one grade", "ALTER TABLE jobs ADD many grade[]", "ALTER TABLE jobs ADD other serial"])


def cascade_on_tables_of_a_role(f, attribute):
    note = "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.notes VALUES (TG_WHEN, current_user); RETURN OLD; END'"
    as_postgresql(f, [f"ALTER ROLE boss {attribute}", "SET ROLE boss", "CREATE TABLE jobs (id int PRIMARY KEY)", "CREATE TABLE steps (job int REFERENCES jobs ON DELETE CASCADE)",
                      "CREATE TABLE notes (moment text, who text)", note, "CREATE TRIGGER early BEFORE DELETE ON steps FOR EACH ROW EXECUTE FUNCTION note()",
                      "INSERT INTO jobs VALUES (1), (2)", "INSERT INTO steps VALUES (1), (2)", "GRANT SELECT, DELETE ON jobs TO ann",
                      "SET ROLE ann", "DELETE FROM jobs WHERE id = 1", "SELECT current_user::text", "SET ROLE boss", "GRANT INSERT ON notes TO ann",
                      "CREATE TRIGGER late AFTER DELETE ON steps FOR EACH ROW EXECUTE FUNCTION note()", "SET ROLE ann", "DELETE FROM jobs", "RESET ROLE",
                      "SELECT * FROM notes ORDER BY 1, 2"])


@case("promise", "EXCUSE-10")
def cascade_fires_before_triggers_as_the_tables_owner(f):
    cascade_on_tables_of_a_role(f, "NOSUPERUSER")


@expected_failure
@case("promise", "EXCUSE-10")
def cascade_fires_before_triggers_as_an_owner_that_is_a_superuser(f):
    cascade_on_tables_of_a_role(f, "SUPERUSER")


@case("promise", "LOOSE-5")
def anybody_may_give_a_function_to_the_owner_that_it_has(f):
    as_postgresql(f, ["SET ROLE boss", "CREATE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT 1'", "CREATE TABLE jobs ()", "SET ROLE ann",
                      "ALTER FUNCTION one OWNER TO boss", "ALTER FUNCTION one OWNER TO ann", "ALTER TABLE jobs OWNER TO boss",
                      "SELECT proowner::regrole::text FROM pg_proc WHERE proname = 'one'"])


@case("promise", "WARD-6")
def only_a_superuser_alters_a_replication_role(f):
    as_postgresql(f, ["ALTER ROLE ann CREATEROLE", "ALTER ROLE bob REPLICATION", "SET ROLE ann", "ALTER ROLE bob PASSWORD 'mine'", "ALTER ROLE crew PASSWORD 'mine'"])


@case("held")
def grant_on_all_tables_fails_as_postgresql_does_for_each_table_by_itself(f):
    """With both tables in its schema, either error is right: PostgreSQL takes them in the order of its catalog's pages."""
    grant = "GRANT SELECT ON ALL TABLES IN SCHEMA {} TO ann WITH GRANT OPTION"
    as_postgresql(f, ["CREATE SCHEMA closed", "CREATE SCHEMA lent", "GRANT USAGE ON SCHEMA closed, lent TO PUBLIC", "CREATE TABLE closed.pay ()", "CREATE TABLE lent.jobs ()",
                      grant.format("lent"), "SET ROLE ann", "GRANT SELECT ON lent.jobs TO bob WITH GRANT OPTION", "SET ROLE bob",
                      *map(grant.format, ["closed", "lent", "closed, lent", "lent, closed"])])
