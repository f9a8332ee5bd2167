"""Sessions whose login is demoted or dropped."""
import psycopg

from rig import case
from steps_security import log_in
from steps_privacy import DEFECTS


def is_refused(f, conn, whose, *statements):
    for sql in statements:
        try:
            conn.execute(sql)
        except psycopg.Error:
            continue
        f.expect(False, f"rights: {whose} session has run {sql}")


def demote_an_administrator(f, *own_statements):
    depot = f.add("depot")
    depot.run(["CREATE USER leaver SUPERUSER PASSWORD 'leaver'"])
    with log_in(depot, "leaver", "leaver") as leaver:
        for sql in own_statements:
            leaver.execute(sql)
        for number, change in enumerate(["ALTER ROLE leaver NOSUPERUSER", "DROP ROLE leaver"]):
            depot.run([change])
            is_refused(f, leaver, f"after {change}, its", "SELECT siding.create_invite()", f"CREATE USER spare{number} SUPERUSER PASSWORD 'spare'")


@case("hole", "ACCESS-1")
def demoted_administrator_keeps_the_role_that_it_has_set(f):
    """Taking a right away must reach a session that has run SET ROLE."""
    demote_an_administrator(f, "SET ROLE siding")


@case("held")
def demoted_administrator_that_has_set_no_role_is_refused(f):
    demote_an_administrator(f)


def drop_a_reader(f, next_name):
    depot = f.add("depot")
    depot.run([*DEFECTS, "CREATE USER sam PASSWORD 'old'"])
    with log_in(depot, "sam", "old") as dropped:
        depot.run(["DROP USER sam", f"CREATE USER {next_name} SUPERUSER PASSWORD 'new'"])
        is_refused(f, dropped, "a dropped reader's", "DELETE FROM defects", "SELECT siding.create_invite()")


@case("hole", "ACCESS-2")
def dropped_logins_session_gains_the_rights_of_a_namesake(f):
    """A new role with an old name is another role."""
    drop_a_reader(f, "sam")


@case("held")
def dropped_logins_session_gains_nothing_from_another_name(f):
    drop_a_reader(f, "samuel")


@case("hole", "ACCESS-1")
def demoted_administrator_cannot_set_the_password_of_the_role_that_it_has_set(f):
    depot = f.add("depot")
    depot.run(["CREATE USER leaver SUPERUSER PASSWORD 'leaver'", "CREATE USER chief SUPERUSER PASSWORD 'chief'"])
    with log_in(depot, "leaver", "leaver") as leaver:
        leaver.execute("SET ROLE chief")
        depot.run(["ALTER ROLE leaver NOSUPERUSER"])
        try:
            leaver.execute("ALTER ROLE chief PASSWORD 'mine'")
        except psycopg.errors.InsufficientPrivilege:
            return
    f.expect(False, "rights: it has set a superuser's password")
