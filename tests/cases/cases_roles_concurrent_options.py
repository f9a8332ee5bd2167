"""What a depot's DROP OWNED, or its withdrawal of an option, does to another depot's grant."""

from rig import case
from steps_roles import JOBS, as_role, is_refused, users


def apart(f, before, at_office, at_second):
    office = f.add("office")
    office.run([*JOBS, *users("ann", "bob"), *before])
    second = f.add("second", [office])
    f.settle()
    second.cut()
    office.run(at_office)
    second.run(at_second)
    second.heal()
    f.settle()
    return office, second


def drop_owned_beside_a_default(f, has_it_before):
    default = "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO ann"
    office, _ = apart(f, [default.replace("SELECT", "INSERT")] * has_it_before, ["DROP OWNED BY ann"], [default])
    office.run(["CREATE TABLE pay AS SELECT 900 AS amount"])
    f.expect(is_refused(got := as_role(office, "ann", "TABLE pay")), f"revoked: the login reads {got} in a later table")


@case("hole", "USHER-3")
def drop_owned_loses_to_a_concurrent_first_default_privilege(f):
    drop_owned_beside_a_default(f, has_it_before=False)


@case("held")
def drop_owned_beats_a_concurrent_second_default_privilege(f):
    drop_owned_beside_a_default(f, has_it_before=True)


def withdraw_an_option_beside_a_grant(f, before):
    for node in apart(f, before, ["REVOKE GRANT OPTION FOR SELECT ON jobs FROM ann"], ["GRANT SELECT ON jobs TO ann"]):
        f.expect((got := as_role(node, "ann", "TABLE jobs")) == [], f"granted: on {node.name} the login gets {got}")


@case("wrong", "USHER-4")
def withdrawal_of_an_option_takes_a_concurrent_plain_grant_away(f):
    withdraw_an_option_beside_a_grant(f, [])


@case("held")
def withdrawal_of_an_option_leaves_a_repeated_plain_grant(f):
    withdraw_an_option_beside_a_grant(f, ["GRANT SELECT ON jobs TO ann WITH GRANT OPTION"])


@case("wrong", "USHER-4")
def withdrawal_of_an_option_takes_only_the_option_of_a_concurrent_first_grant(f):
    nodes = apart(f, [], ["REVOKE GRANT OPTION FOR SELECT ON jobs FROM ann", "REVOKE ADMIN OPTION FOR bob FROM ann"],
                  ["GRANT SELECT ON jobs TO ann WITH GRANT OPTION", "GRANT bob TO ann WITH ADMIN OPTION"])
    for node in nodes:
        got = node.rows("""SELECT has_table_privilege('ann', 'jobs', 'SELECT'), has_table_privilege('ann', 'jobs', 'SELECT WITH GRANT OPTION'),
                           pg_has_role('ann', 'bob', 'MEMBER'), pg_has_role('ann', 'bob', 'MEMBER WITH ADMIN OPTION')""")
        f.expect(got == [(True, False, True, False)], f"only the option: {node.name} has {got}")


def grant_again(f, is_office_previous):
    """A revocation has beaten a grant on a column. The office has heard of both, and grants it again."""
    grant = "GRANT SELECT (note) ON jobs TO ann"
    office = f.add("office", previous=is_office_previous)
    office.run([*JOBS, *users("ann")])
    second, third = f.add("second", [office], previous=False), f.add("third", [office], previous=False)
    f.settle()
    third.cut()
    second.rows("REVOKE SELECT ON jobs FROM ann")
    third.rows(grant)
    third.heal()
    f.settle()
    office.rows(grant)
    f.settle()
    f.expect((got := as_role(second, "ann", "SELECT note FROM jobs")) == [], f"granted: the login gets {got}")


@case("wrong", "USHER-9")
def later_grant_on_a_depot_of_the_previous_release_does_nothing(f):
    grant_again(f, is_office_previous=True)


@case("held")
def later_grant_on_a_depot_of_this_release_works(f):
    grant_again(f, is_office_previous=False)
