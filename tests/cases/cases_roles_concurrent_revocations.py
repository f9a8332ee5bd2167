"""Rights that one depot takes away while another changes them."""

from rig import case, expected_failure
from steps_roles import JOBS, as_role, is_refused, users


# A revocation that repeats the last word on its topic.
def depots_disagree(f, office_repeats_itself):
    """The second depot gives. The office, which cannot reach it, then takes the same things away."""
    office = f.add("office")
    office.run([*JOBS, "CREATE TABLE pay (x int)", *users("ann", "bob", "cat", "dan"), "CREATE ROLE chiefs"])
    gives = ["GRANT SELECT ON jobs TO ann", "ALTER ROLE bob LOGIN", "GRANT chiefs TO cat", "ALTER ROLE dan SUPERUSER", "ALTER TABLE pay DISABLE ROW LEVEL SECURITY"]
    takes = ["REVOKE SELECT ON jobs FROM ann", "ALTER ROLE bob NOLOGIN", "REVOKE chiefs FROM cat", "ALTER ROLE dan NOSUPERUSER", "ALTER TABLE pay ENABLE ROW LEVEL SECURITY"]
    office.run(gives + takes * office_repeats_itself)
    second = f.add("second", [office])
    f.settle()
    second.cut()
    second.run(gives)
    office.run(takes)
    second.heal()
    f.settle()
    for node in office, second:
        for what, sql in {"privilege": "has_table_privilege('ann', 'jobs', 'SELECT')", "login": "rolcanlogin FROM pg_roles WHERE rolname = 'bob'",
                          "membership": "pg_has_role('cat', 'chiefs', 'MEMBER')", "superuser": "rolsuper FROM pg_roles WHERE rolname = 'dan'",
                          "row security": "NOT relrowsecurity FROM pg_class WHERE relname = 'pay'"}.items():
            f.expect(not node.one(f"SELECT {sql}"), f"safer side, {what}: on {node.name} the earlier gift has won")


@case("hole", "GRANT-3")
def revoke_beats_a_concurrent_grant_of_what_had_been_revoked_before(f):
    depots_disagree(f, True)


@case("held")
def revoke_beats_a_concurrent_grant_of_what_had_been_granted_before(f):
    depots_disagree(f, False)


# A revocation, and a concurrent statement that gives the same privilege under another topic.
def revoke_beside(f, revoker, other):
    office = f.add("office")
    office.run([*JOBS, "INSERT INTO jobs VALUES (1, 1, 'secret')", *users("ann", "bob"), "GRANT SELECT ON jobs TO bob WITH GRANT OPTION",
                f"SET ROLE {revoker}", "GRANT SELECT ON jobs TO ann"])
    second = f.add("second", [office])
    f.settle()
    second.cut()
    second.run([other])
    office.run([f"SET ROLE {revoker}", "REVOKE SELECT ON jobs FROM ann"])
    second.heal()
    f.settle()
    for node in office, second:
        f.expect(is_refused(got := as_role(node, "ann", "SELECT note FROM jobs")), f"revoked: on {node.name} the login reads {got}")


@case("hole", "GRANT-16")
def revoke_outlasts_a_concurrent_change_of_the_owner_to_its_grantor(f):
    revoke_beside(f, "bob", "ALTER TABLE jobs OWNER TO bob")


@case("hole", "GRANT-16")
def revoke_on_a_table_beats_a_concurrent_grant_on_its_column(f):
    revoke_beside(f, "siding", "GRANT SELECT (note) ON jobs TO ann")


@case("held")
def revoke_outlasts_a_concurrent_change_of_the_owner_to_another_role(f):
    revoke_beside(f, "siding", "ALTER TABLE jobs OWNER TO bob")


def apart(f, before, at_office, at_second, previous=None):
    """Gives the two depots and a tablet, once they have met again. The tablet is of the previous release if `previous`."""
    office = f.add("office")
    office.run([*JOBS, "INSERT INTO jobs VALUES (1, 1, 'secret')", *users("ann", "bob"), "SELECT siding.allow_on_tablets('ann')", *before])
    second, tablet = f.add("second", [office]), f.add("tablet", [office], (1,), previous=previous)
    f.settle()
    second.cut()
    office.run(at_office)
    second.run(at_second)
    second.heal()
    f.settle()
    return office, second, tablet


def expect_reads(f, nodes, reads, sql="SELECT count(*) FROM jobs"):
    for node in nodes:
        f.expect(is_refused(got := as_role(node, "ann", sql)) != reads, f"{'granted' if reads else 'revoked'}: on {node.name} the login gets {got}")


@case("hole", "GRANT-16")
def revoke_on_a_table_beats_a_concurrent_grant_on_a_new_column_until_it_is_granted_again(f):
    nodes = apart(f, [], ["ALTER TABLE jobs ADD pay int", "GRANT SELECT (pay) ON jobs TO ann"], ["REVOKE SELECT ON jobs FROM ann"])
    expect_reads(f, nodes, False)
    nodes[0].run(["GRANT SELECT (pay) ON jobs TO ann"])
    f.settle()
    expect_reads(f, nodes, True)


@case("hole", "WARD-1")
def drop_owned_beats_a_concurrent_first_grant(f):
    expect_reads(f, apart(f, [], ["DROP OWNED BY ann"], ["GRANT SELECT ON jobs TO ann"]), False)


@case("hole", "WARD-2")
def owner_that_is_stated_again_beats_a_concurrent_new_one(f):
    expect_reads(f, apart(f, ["ALTER TABLE jobs OWNER TO bob"], ["ALTER TABLE jobs OWNER TO bob"], ["ALTER TABLE jobs OWNER TO ann"]), False)


@case("held")
def two_depots_that_run_one_migration_keep_what_it_grants(f):
    migration = ["REVOKE ALL ON jobs FROM ann", "GRANT SELECT (id) ON jobs TO ann"]
    nodes = apart(f, ["GRANT ALL ON jobs TO ann"], migration, migration)
    expect_reads(f, nodes, True)
    expect_reads(f, nodes, False, "SELECT note FROM jobs")


@case("hole", "GRANT-3")
def tablet_of_the_previous_release_reads_a_repeated_revoke_and_the_grants_beside_it(f):
    """One commit has them all, and what the tablet cannot read of it."""
    repeats = ["REVOKE SELECT ON jobs FROM ann; GRANT INSERT ON jobs TO ann"]
    nodes = apart(f, ["REVOKE SELECT ON jobs FROM ann"], repeats, ["GRANT SELECT ON jobs TO ann"], previous=True)
    expect_reads(f, nodes, False)
    expect_reads(f, nodes, True, "INSERT INTO jobs SELECT 2, 1 WHERE false")


@case("held")
def depot_of_the_previous_release_grants_a_column_after_a_revoke_on_its_table(f):
    office = f.add("office", previous=True)
    office.run([*JOBS, *users("ann")])
    second = f.add("second", [office])
    second.run(["REVOKE ALL ON jobs FROM ann"])
    f.settle()
    office.run(["GRANT SELECT (id) ON jobs TO ann"])
    f.settle()
    expect_reads(f, [office, second], True)


@case("hole", "WARD-3")
def revoke_on_a_table_beats_a_concurrent_grant_on_its_column_on_a_tablet_of_the_previous_release(f):
    expect_reads(f, apart(f, [], ["REVOKE SELECT ON jobs FROM ann"], ["GRANT SELECT (note) ON jobs TO ann"], previous=True), False)


# A tablet's own login, after a grant has met the drop of its grantee.
def revoke_on_a_tablet(f, drops_role):
    office, tablet = f.pair(*JOBS, *users("ann"))
    second = f.add("second", [office])
    tablet.run([*users("own"), "GRANT SELECT ON jobs TO own"])
    f.settle()
    second.cut()
    office.run(["GRANT SELECT ON jobs TO ann"])
    second.run(["DROP ROLE ann"] * drops_role)
    second.heal()
    f.settle()
    state = tablet.state("REVOKE SELECT ON jobs FROM own")
    f.expect(state is None and is_refused(as_role(tablet, "own", "TABLE jobs")), f"revokes: the tablet's superuser gets {state} for the tablet's own role")


@case("stuck", "GRANT-18")
def tablet_revokes_from_its_own_role_after_a_grant_has_met_a_drop(f):
    revoke_on_a_tablet(f, True)


@case("held")
def tablet_revokes_from_its_own_role_after_a_grant_to_the_fleets(f):
    revoke_on_a_tablet(f, False)


@case("hole", "WARD-3")
def tablet_of_the_previous_release_follows_a_beaten_grant_a_new_one_and_its_revocation(f):
    grant = "GRANT SELECT (note) ON jobs TO ann"
    office, second, tablet = apart(f, [], ["REVOKE SELECT ON jobs FROM ann"], [grant], previous=True)
    for depot, sql, reads in (second, grant, True), (office, "REVOKE SELECT (note) ON jobs FROM ann", False), (office, grant, True):
        depot.run([sql])
        f.settle()
        expect_reads(f, [office, second, tablet], reads)


@expected_failure
@case("hole", "WARD-3")
def revoke_on_a_table_beats_a_concurrent_grant_on_its_column_by_a_depot_of_the_previous_release(f):
    office = f.add("office", previous=True)
    office.run([*JOBS, *users("ann")])
    second = f.add("second", [office], previous=False)
    f.settle()
    second.cut()
    second.run(["REVOKE SELECT ON jobs FROM ann"])
    office.run(["GRANT SELECT (note) ON jobs TO ann"])
    second.heal()
    f.settle()
    expect_reads(f, [second], False)
