"""Dumps of objects whose owner is gone."""
import subprocess

from rig import case
from steps_roles import as_role, is_refused, url_for, users
from steps_security import log_in


def restored_from_dump(f, node):
    """A new fleet, filled as docs/roles.md says. Gives its depot, and the errors of the schema's restore."""
    roles = subprocess.run(["pg_dumpall", "--roles-only", "-l", "siding", "-d", url_for(node)], capture_output=True, text=True, check=True)
    dump = subprocess.run(["pg_dump", url_for(node)], capture_output=True, text=True, check=True)
    copy = f.add("copy", previous=False)
    for text in roles.stdout, dump.stdout:
        done = subprocess.run(["psql", "-Xq", url_for(copy)], input=text, capture_output=True, text=True)
    return copy, [line for line in done.stderr.splitlines() if line.startswith("ERROR")]


# What a dump says of an owner that is gone.
LENDERS = ["CREATE FUNCTION invite() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN siding.create_invite(); END'",
           "CREATE FUNCTION verifiers() RETURNS bigint SECURITY DEFINER LANGUAGE plpgsql AS "
           "$$BEGIN RETURN count(*) FROM pg_authid WHERE rolpassword LIKE 'SCRAM%'; END$$"]


def expect_lends_nothing(f, node):
    got = as_role(node, "clerk", "SELECT left(invite(), 8)")
    f.expect(is_refused(got), f"no invite: on {node.name} a login with no privilege has made one for a full depot: {got}")
    got = as_role(node, "clerk", "SELECT verifiers()")
    f.expect(is_refused(got) or got == [(0,)], f"no verifiers: on {node.name} a login with no privilege reads {got}")


def dump_of_an_upgraded_fleet(f, drops_old_login):
    f.adds_previous = "0.6.0"
    depot = f.add("depot")
    depot.run([*users("app"), "GRANT pg_write_all_data TO app"])
    with log_in(depot, "app", "app") as app:
        for sql in LENDERS:
            app.execute(sql)
    depot.upgrade()
    depot.run(["SELECT siding.enable_feature('roles')", *users("clerk"), *["DROP USER app"] * drops_old_login])
    expect_lends_nothing(f, depot)
    expect_lends_nothing(f, restored_from_dump(f, depot)[0])


@case("hole", "GRANT-2")
def dump_does_not_give_a_dropped_old_logins_definer_to_the_superuser(f):
    """Dropping the old login is step 4 of "Fleets that began before 0.7.0"."""
    dump_of_an_upgraded_fleet(f, True)


@case("held")
def dump_gives_an_old_logins_definer_to_that_login(f):
    dump_of_an_upgraded_fleet(f, False)


def dump_after_two_depots(f, drops_role):
    office = f.add("office")
    office.run(["CREATE TABLE pay (x text)", "INSERT INTO pay VALUES ('salary')", *users("eve", "clerk"), "GRANT CREATE ON SCHEMA public TO PUBLIC"])
    second = f.add("second", [office])
    f.settle()
    second.cut()
    second.run(["DROP ROLE eve"] * drops_role)
    with log_in(office, "eve", "eve") as eve:
        for sql in *LENDERS, "CREATE VIEW peek AS TABLE pay", "GRANT SELECT ON peek TO PUBLIC":
            eve.execute(sql)
    office.run(["CREATE POLICY eves ON pay TO eve USING (true)"])
    second.heal()
    f.settle()
    copy, failures = restored_from_dump(f, office)
    for node in office, copy:
        expect_lends_nothing(f, node)
        f.expect(is_refused(got := as_role(node, "clerk", "TABLE peek")), f"no view: on {node.name} it shows {got}")
    f.expect(not failures, f"restores: {failures}")


@case("hole", "GRANT-2")
def dump_does_not_give_the_superuser_what_a_role_owned_that_another_depot_dropped(f):
    dump_after_two_depots(f, True)


@case("held")
def dump_gives_a_living_role_its_definers_and_views(f):
    dump_after_two_depots(f, False)
