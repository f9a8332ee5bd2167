"""Logins that the manual's recipes leave behind: one from before roles, and the application's, whose verifier is on every tablet."""

import psycopg

from rig import case, expected_failure, until
from steps_roles import JOBS, as_role, is_refused, users
from steps_security import WRITER, attempt, log_in

ROWS = "INSERT INTO jobs VALUES (1, 1, 'open'), (2, 1, 'secret'), (3, 2, 'far')"
RECIPE = [*users("app"), "GRANT pg_read_all_data, pg_write_all_data TO app", "SELECT siding.allow_on_tablets('app')"]


def refusal(node, user, password):
    try:
        log_in(node, user, password).close()
    except psycopg.OperationalError as error:
        return str(error)


def upgraded_pair(f):
    """The tablet has a login `app` of 0.6.0."""
    f.adds_previous = "0.6.0"
    depot, tablet = f.pair(*JOBS, ROWS)
    tablet.run(WRITER)
    for node in depot, tablet:
        node.upgrade()
    f.settle()
    depot.run(["SELECT siding.enable_feature('roles')"])
    return depot, tablet


@case("hole", "REST-4")
def policy_binds_a_login_from_before_roles(f):
    depot, tablet = upgraded_pair(f)
    depot.run(["ALTER TABLE jobs ENABLE ROW LEVEL SECURITY", "CREATE POLICY open ON jobs USING (note <> 'secret')"])
    f.settle()
    for sql in "SELECT note FROM jobs", "UPDATE jobs SET region = 1 RETURNING note":
        f.expect((got := as_role(tablet, "app", sql)) == [("open",)], f"bound: {sql} gave {got}")
    with log_in(tablet, "app", "app") as app:
        app.execute("CREATE TEMP VIEW seen AS SELECT note FROM jobs")
        f.expect((got := app.execute("TABLE seen").fetchall()) == [("open",)], f"bound: its own view gave {got}")
    f.expect(is_refused(got := as_role(tablet, "app", "TRUNCATE jobs")), f"no owner: TRUNCATE gave {got}")


@case("hole", "REST-4")
def fleets_role_takes_the_place_of_a_login_from_before_roles(f):
    """For good, and its sessions end."""
    depot, tablet = upgraded_pair(f)
    with log_in(tablet, "app", "app") as old:
        depot.run(["CREATE USER app PASSWORD 'new'; GRANT SELECT (id) ON jobs TO app; SELECT siding.allow_on_tablets('app')"])
        f.settle()
        f.expect(attempt(old, "TABLE jobs") is not None and old.closed, "ended: the old login's session goes on")
    f.require(refusal(tablet, "app", "app") and not refusal(tablet, "app", "new"), "the fleet's: the old login hides it")
    with log_in(tablet, "app", "new") as app:
        f.expect(attempt(app, "TABLE jobs") == "42501" and attempt(app, "SELECT id FROM jobs") is None, "the fleet's: it has other rights")
    depot.run(["DROP OWNED BY app", "DROP USER app"])
    f.settle()
    tablet.stop()
    tablet.start()
    f.expect(refusal(tablet, "app", "app") and refusal(tablet, "app", "new"), "for good: a login works again")


@case("held")
def cascade_lends_no_rights_to_the_trigger_of_a_writer_from_before_roles(f):
    depot = f.add("depot", previous="0.6.0")
    depot.run([*JOBS, ROWS, *WRITER, "CREATE TABLE parents (id int PRIMARY KEY)", "CREATE TABLE children (parent int REFERENCES parents ON DELETE CASCADE)",
               "INSERT INTO parents VALUES (1)", "INSERT INTO children VALUES (1)"])
    with log_in(depot, "app", "app") as app:
        app.execute("CREATE FUNCTION peek() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'sees %', (SELECT count(*) FROM jobs); END $$")
        app.execute("CREATE TRIGGER peek BEFORE DELETE ON children FOR EACH ROW EXECUTE FUNCTION peek()")
    depot.upgrade()
    depot.run(["SELECT siding.enable_feature('roles')", "ALTER TABLE jobs ENABLE ROW LEVEL SECURITY"])
    f.expect("sees 0" in str(got := as_role(depot, "app", "DELETE FROM parents")), f"hidden: it gave {got}")


@case("hole", "WARD-4")
def tablets_login_that_reaches_every_table_does_not_work_on_a_depot(f):
    depot, tablet = f.pair(*JOBS, ROWS, *RECIPE)
    f.expect((got := as_role(tablet, "app", "SELECT id FROM jobs")) == [(1,), (2,)], f"tablets: it gave {got}")
    f.expect("may not log in on a depot" in (said := refusal(depot, "app", "app") or ""), f"depots: it said {said!r}")
    f.expect("authentication failed" in refusal(depot, "app", "wrong"), "depots: a wrong password is told more")
    depot.run(["SELECT siding.allow_on_tablets('app', false)", "ALTER ROLE app PASSWORD 'new'"])
    f.expect(not refusal(depot, "app", "new"), "withdrawn: the depot still refuses it")


@case("hole", "WARD-4")
def login_that_one_depot_allows_on_tablets_and_another_makes_a_superuser_works_nowhere(f):
    office = f.add("office")
    office.run(users("app"))
    second = f.add("second", [office])
    f.settle()
    second.cut()
    office.run(["SELECT siding.allow_on_tablets('app')"])
    second.run(["ALTER ROLE app SUPERUSER"])
    second.heal()
    f.settle()
    f.expect(until(lambda: refusal(office, "app", "app") and refusal(second, "app", "app"), 5), "refused: tablets have had a superuser's verifier")


@expected_failure
@case("hole", "WARD-5")
def tablets_login_with_a_privilege_on_one_table_reads_no_other_scope_on_a_depot(f):
    depot, _ = f.pair(*JOBS, ROWS, *users("app"), "GRANT SELECT ON jobs TO app", "SELECT siding.allow_on_tablets('app')")
    f.expect(refusal(depot, "app", "app") or (3,) not in as_role(depot, "app", "SELECT id FROM jobs"), "scopes: a tablet's password opens another's rows")
