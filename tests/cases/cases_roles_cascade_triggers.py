"""Whose rights a trigger has when a foreign key's action fires it."""

import subprocess

from rig import case
from steps_roles import as_role, url_for, users
from steps_security import log_in

WRITERS_SCHEMA = [
    "CREATE TABLE jobs (id int PRIMARY KEY)", "CREATE TABLE parts (id int PRIMARY KEY, job int REFERENCES jobs ON DELETE CASCADE)",
    "CREATE TABLE log (is_superuser bool, pay int)", "CREATE TABLE pay (amount int)",
    """CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
        INSERT INTO log SELECT rolsuper, (SELECT max(amount) FROM pay) FROM pg_roles WHERE rolname = current_user; RETURN OLD; END'""",
    "CREATE TRIGGER note BEFORE DELETE ON parts FOR EACH ROW EXECUTE FUNCTION note()",
    "INSERT INTO jobs VALUES (1)", "INSERT INTO parts VALUES (1, 1)",
]


def delete_as_an_earlier_writer(f, table):
    """The writer made its trigger before there were roles. It is no SECURITY DEFINER, so the manual's steps pass over it."""
    depot = f.add("depot", previous="0.6.0")
    depot.run([*users("app"), "GRANT pg_write_all_data TO app"])
    with log_in(depot, "app", "app") as conn:
        for sql in WRITERS_SCHEMA:
            conn.execute(sql)
    depot.upgrade()
    depot.run(["SELECT siding.enable_feature('roles')", "ALTER TABLE pay ENABLE ROW LEVEL SECURITY", "INSERT INTO pay VALUES (900)"])
    f.require(as_role(depot, "app", f"DELETE FROM {table}") == 1, "set-up: the delete failed")
    (is_superuser, pay), = as_role(depot, "app", "TABLE log")
    f.expect(not is_superuser, f"bound: the writer's code ran as a superuser, and read {pay} past a policy")


@case("hole", "USHER-2")
def cascade_runs_an_earlier_writers_trigger_as_a_superuser(f):
    delete_as_an_earlier_writer(f, "jobs")


@case("held")
def plain_delete_runs_an_earlier_writers_trigger_with_its_own_rights(f):
    delete_as_an_earlier_writer(f, "parts")


def delete_after_a_restore(f, has_owner):
    """The manual says that an object whose owner is missing lends none of the restoring login's rights."""
    source, target = f.add("source"), f.add("target")
    source.run([*users("app"), "GRANT CREATE ON SCHEMA public TO app", "SET ROLE app", *WRITERS_SCHEMA, "GRANT ALL ON jobs, log, pay TO PUBLIC"])
    target.run(users("ann") + users("app") * has_owner)
    dump = subprocess.run(["pg_dump", url_for(source)], check=True, capture_output=True).stdout
    subprocess.run(["psql", "-q", url_for(target)], input=dump, check=True, capture_output=True)
    f.require(as_role(target, "ann", "DELETE FROM jobs") == 1, "set-up: the delete failed")
    f.expect(not target.one("SELECT is_superuser FROM log"), "lends nothing: the missing owner's code ran as a superuser")


@case("hole", "USHER-2")
def cascade_runs_a_missing_owners_restored_trigger_as_a_superuser(f):
    delete_after_a_restore(f, has_owner=False)


@case("held")
def cascade_runs_a_restored_trigger_as_its_tables_owner(f):
    delete_after_a_restore(f, has_owner=True)
