"""What a writer made before roles were enabled."""

import subprocess

from rig import case, expected_failure
from steps_roles import as_role, result, url_for, users
from steps_security import log_in

ENABLE = "SELECT siding.enable_feature('roles')"


def upgraded_depot(f, *writers_statements):
    depot = f.add("depot", previous="0.6.0")
    depot.run([*users("app"), "GRANT pg_write_all_data TO app"])
    with log_in(depot, "app", "app") as conn:
        for sql in writers_statements:
            conn.execute(sql)
    return depot.upgrade()


def pass_a_policy(f, relation):
    depot = upgraded_depot(f, "CREATE TABLE pay (amount int)", "CREATE VIEW all_pay AS SELECT * FROM pay")
    depot.run([ENABLE, "ALTER TABLE pay ENABLE ROW LEVEL SECURITY", "INSERT INTO pay VALUES (900)"])
    got = [as_role(depot, "app", sql) for sql in (f"TABLE {relation}", f"UPDATE {relation} SET amount = 1")]
    f.expect(got == [[], 0], f"bound: the writer reads {got[0]}, and updates {got[1]} rows")


@case("hole", "USHER-6")
def earlier_writer_passes_policies_through_a_view_that_it_had_made(f):
    pass_a_policy(f, "all_pay")


@case("held")
def earlier_writer_passes_no_policy_on_the_table_itself(f):
    pass_a_policy(f, "pay")


def keep_a_temporary_table(f, is_made_first):
    depot = upgraded_depot(f)
    with log_in(depot, "app", "app") as conn:
        steps = [lambda: conn.execute("CREATE TEMP TABLE scratch (id int)"), lambda: depot.rows(ENABLE)]
        for step in steps if is_made_first else reversed(steps):
            step()
        got = [result(conn, sql) for sql in ("TRUNCATE scratch", "DROP TABLE scratch")]
    f.expect(got == [-1, -1], f"owns: {got}")


@case("stuck", "USHER-7")
def open_session_loses_its_temporary_table_when_roles_are_enabled(f):
    keep_a_temporary_table(f, is_made_first=True)


@case("held")
def earlier_writer_owns_a_temporary_table_that_it_makes_afterwards(f):
    keep_a_temporary_table(f, is_made_first=False)


@case("hole", "USHER-6")
def earlier_view_lends_privileges_and_passes_policies_only_once_it_has_an_owner(f):
    depot = upgraded_depot(f, "CREATE TABLE pay AS SELECT 900 amount", "CREATE VIEW all_pay AS SELECT * FROM pay")
    depot.run([ENABLE, *users("ann"), "CREATE VIEW new_pay AS SELECT * FROM pay", "GRANT SELECT ON all_pay, new_pay TO ann"])
    f.expect((got := as_role(depot, "ann", "TABLE all_pay")) == [(900,)], f"lends: with no policy the login gets {got}")
    depot.run(["ALTER TABLE pay ENABLE ROW LEVEL SECURITY", ENABLE])
    got = [as_role(depot, "ann", f"TABLE {view}") for view in ("all_pay", "new_pay")]
    f.expect(got == [[], [(900,)]], f"bound: the earlier view and a superuser's new one give {got}")
    dump = subprocess.run(["pg_dump", url_for(depot)], check=True, capture_output=True, text=True).stdout
    f.expect(dump.count("security_invoker") == 1, "bound: a restore would let the earlier view pass policies")
    depot.run(["ALTER VIEW all_pay OWNER TO siding"])
    f.expect((got := as_role(depot, "ann", "TABLE all_pay")) == [(900,)], f"owned: the login gets {got}")


@expected_failure
@case("hole", "USHER-6")
def earlier_writers_view_passes_no_policy_if_the_previous_release_has_enabled_roles(f):
    depot = f.add("depot", previous="0.6.0")
    depot.run([*users("app"), "GRANT pg_write_all_data TO app"])
    with log_in(depot, "app", "app") as conn:
        conn.execute("CREATE TABLE pay AS SELECT 900 amount; CREATE VIEW all_pay AS SELECT * FROM pay")
    depot.stop()
    depot.begin_on(True)
    depot.start().run([ENABLE, "ALTER TABLE pay ENABLE ROW LEVEL SECURITY"])
    f.expect((got := as_role(depot.upgrade(), "app", "TABLE all_pay")) == [], f"bound: the writer reads {got}")
