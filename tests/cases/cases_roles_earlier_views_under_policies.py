"""Ways in which a view that a writer made before roles were enabled still passes a policy."""
from rig import case, expected_failure
from steps_dumps import restored
from steps_roles import as_role, result, users
from steps_security import log_in

ENABLE = "SELECT siding.enable_feature('roles')"
SECURE = "ALTER TABLE pay ENABLE ROW LEVEL SECURITY"


def upgraded_with(f, view):
    depot = f.add("depot", previous="0.6.0")
    depot.run([*users("app"), "GRANT pg_write_all_data TO app"])
    with log_in(depot, "app", "app") as conn:
        conn.execute(f"CREATE TABLE pay (amount int); CREATE {view} all_pay AS SELECT * FROM pay")
    return depot.upgrade()


def depot_with_earlier(f, view):
    depot = upgraded_with(f, view)
    depot.run([ENABLE])
    return depot


def read_after_a_restore(f, before, after):
    depot = depot_with_earlier(f, "VIEW")
    depot.run(before)
    new, _ = restored(f, depot)
    new.run([*after, "INSERT INTO pay VALUES (900)", *users("ann"), "GRANT pg_read_all_data TO ann"])
    f.expect((got := as_role(new, "ann", "TABLE all_pay")) == [], f"bound: the login reads {got}")


@expected_failure
@case("hole", "TARE-6")
def restored_earlier_view_passes_no_policy_that_comes_after_the_dump(f):
    read_after_a_restore(f, [], [SECURE])


@case("held")
def restored_earlier_view_passes_no_policy_that_came_before_the_dump(f):
    read_after_a_restore(f, [SECURE], [])


@expected_failure
@case("hole", "TARE-7")
def earlier_writers_materialized_view_passes_no_policy_when_it_is_refreshed(f):
    depot = depot_with_earlier(f, "MATERIALIZED VIEW")
    depot.run([SECURE, "INSERT INTO pay VALUES (900)"])
    depot.state("REFRESH MATERIALIZED VIEW all_pay")
    f.expect((got := as_role(depot, "app", "TABLE all_pay")) == [], f"bound: the writer reads {got}")


@case("held")
def materialized_view_that_was_given_an_ordinary_owner_passes_no_policy_when_it_is_refreshed(f):
    depot = depot_with_earlier(f, "MATERIALIZED VIEW")
    depot.run([SECURE, "INSERT INTO pay VALUES (900)", *users("ann"), "GRANT SELECT ON pay TO ann", "ALTER MATERIALIZED VIEW all_pay OWNER TO ann",
               "REFRESH MATERIALIZED VIEW all_pay"])
    f.expect((got := as_role(depot, "app", "TABLE all_pay")) == [], f"bound: the writer reads {got}")


def enable_twice(f, ending):
    depot = upgraded_with(f, "VIEW")
    depot.run([f"BEGIN; {ENABLE}; {ending}", ENABLE, SECURE, "INSERT INTO pay VALUES (900)"])
    f.expect((got := as_role(depot, "app", "TABLE all_pay")) == [], f"bound: the writer reads {got}")


@expected_failure
@case("hole", "TARE-11")
def earlier_view_passes_no_policy_if_the_first_call_that_enabled_roles_was_rolled_back(f):
    enable_twice(f, "ROLLBACK")


@case("held")
def earlier_view_passes_no_policy_if_the_first_call_that_enabled_roles_was_committed(f):
    enable_twice(f, "COMMIT")


@expected_failure
@case("hole", "TARE-11")
def writers_view_that_commits_just_after_roles_are_enabled_passes_no_policy(f):
    depot = upgraded_with(f, "VIEW")
    with log_in(depot, "app", "app") as conn:
        conn.execute("BEGIN; CREATE VIEW late_pay AS SELECT * FROM pay")
        depot.state(f"SET lock_timeout = '2s'; {ENABLE}")
        result(conn, "COMMIT")
    depot.run([ENABLE, SECURE, "INSERT INTO pay VALUES (900)"])
    f.expect((got := as_role(depot, "app", "TABLE late_pay")) != [(900,)], f"bound: the writer reads {got}")
