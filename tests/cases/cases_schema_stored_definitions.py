"""Views, routines, policies and rules keep their meaning through DDL and in a dump."""
import os
import subprocess

import fleet
from rig import answer, case, until
from steps_ageing import Calendar
from steps_client import url_of
from steps_definitions import outcome
from steps_dumps import DEFECTS, expect_same_tablets
from steps_periods import RULE, SCHEMA
from steps_roles import as_role, users
from steps_security import log_in


def restores_a_dump_after(f, statement):
    clock = Calendar(f)
    office, copy = clock.office(*SCHEMA, RULE, "INSERT INTO visits (id, region) VALUES (1, 3)"), clock.add("copy")
    if office.state(statement):
        return  # To refuse it is right too.
    env = {**os.environ, "PGPASSWORD": fleet.PASSWORD, "PGHOST": "127.0.0.1", "PGUSER": "siding", "PGDATABASE": "siding"}
    dump = subprocess.run(["pg_dump", "-p", str(office.port)], env=env, capture_output=True, check=True).stdout
    done = subprocess.run(["psql", "-q1v", "ON_ERROR_STOP=1", "-f", "-", "-p", str(copy.port)], input=dump, env=env, capture_output=True)
    f.expect(done.returncode == 0 and answer(copy, "SELECT id FROM visits") == [("1",)], f"a dump restores: {done.stderr.decode()[:200]}")


@case("stuck", "AGE-8")
def a_dump_restores_after_an_ageing_table_has_lost_its_scope_rule(f):
    restores_a_dump_after(f, "SELECT siding.unset_scope('visits')")


@case("held")
def a_dump_restores_after_an_ageing_table_has_lost_both_of_its_rules(f):
    restores_a_dump_after(f, "SELECT siding.unset_retention('visits'); SELECT siding.unset_scope('visits')")


# A policy after a fork.
def fork_under(f, dependent):
    office = f.add("office")
    office.run(["CREATE TABLE jobs (id int, grade text)", "INSERT INTO jobs VALUES (1, '1'), (2, '99')", *users("ann"), "GRANT SELECT ON jobs TO ann",
                "ALTER TABLE jobs ENABLE ROW LEVEL SECURITY", "CREATE POLICY everyone ON jobs USING (true)"])
    second = f.add("second", [office])
    f.settle()
    second.cut()
    second.run(["SELECT siding.take_schema()", dependent])
    office.run(["ALTER TABLE jobs ALTER grade TYPE int USING grade::int"])
    second.heal()
    f.settle()
    is_listed = until(lambda: office.one("SELECT count(*) FROM siding.conflicts WHERE kind = 'schema'"), 20)
    got = as_role(office, "ann", "SELECT id FROM jobs")
    f.expect(is_listed or got == [(1,)], f"listed: nothing is, and every statement of the login gives {got}")


@case("promise", "GRANT-12")
def policy_that_a_fork_has_broken_is_listed(f):
    fork_under(f, "CREATE POLICY short ON jobs AS RESTRICTIVE USING (length(grade) < 2)")


@case("held")
def check_that_a_fork_has_broken_is_listed_beside_a_policy(f):
    fork_under(f, "ALTER TABLE jobs ADD CHECK (length(grade) < 5)")


def photos_with_a_new_key(f, name):
    """Django's RenameModel and RenameField drop a foreign key, and add it under a new name."""
    depot, tablet = f.pair(*DEFECTS, "CREATE TABLE photos (id int PRIMARY KEY, defect int NOT NULL CONSTRAINT to_defects REFERENCES defects)",
                           "SELECT siding.set_scope_parent('photos', 'defect')", "INSERT INTO photos VALUES (1, 1), (2, 2)", scopes=(3,))
    depot.run([f"ALTER TABLE photos DROP CONSTRAINT to_defects; ALTER TABLE photos ADD CONSTRAINT {name} FOREIGN KEY (defect) REFERENCES defects"])
    return depot, tablet


@case("wrong", "OFFICE-3")
def restored_dump_sends_children_to_tablets_after_their_key_was_added_under_another_name(f):
    """The label names the dropped key, for which the restored table waits for ever."""
    expect_same_tablets(f, *photos_with_a_new_key(f, "to_faults"), "SELECT id FROM photos")


@case("held")
def restored_dump_sends_children_to_tablets_after_their_key_was_added_under_the_same_name(f):
    expect_same_tablets(f, *photos_with_a_new_key(f, "to_defects"), "SELECT id FROM photos")


def to_the_depots_and_back(f, name):
    depot, tablet = photos_with_a_new_key(f, name)
    for mode in "depots", "both":
        depot.run([f"SELECT siding.set_replication('photos', '{mode}')"])
        f.sync()
    until(lambda: answer(tablet, "SELECT id FROM photos"), 15, 0.5)
    got, state = answer(tablet, "SELECT id FROM photos"), tablet.state("INSERT INTO photos VALUES (3, 1)")
    f.expect((got, state) == ([("1",)], None), f"modes: the tablet has {got}, and its insert gets {state}")


@case("wrong", "OFFICE-3")
def children_return_from_the_depots_after_their_key_was_added_under_another_name(f):
    """The same with no dump."""
    to_the_depots_and_back(f, "to_faults")


@case("held")
def children_return_from_the_depots_after_their_key_was_added_under_the_same_name(f):
    to_the_depots_and_back(f, "to_defects")


def give_a_parent_a_second_key(f, kinds):
    """`id` stays unique and keeps its values, and the notes go on referring to it."""
    depot, tablet = f.pair(*DEFECTS, "CREATE TABLE notes (id int PRIMARY KEY, defect int NOT NULL)", "SELECT siding.set_scope_parent('notes', 'defect', 'defects')",
                           "INSERT INTO notes VALUES (1, 1), (2, 2)", scopes=(3,))
    depot.run(["ALTER TABLE defects ADD number int", "UPDATE defects SET number = 3 - id",
               f"ALTER TABLE defects DROP CONSTRAINT defects_key, ADD {kinds[0]} (id), ADD {kinds[1]} (number)"])
    expect_same_tablets(f, depot, tablet, "SELECT id FROM notes")


@case("hole", "OFFICE-4")
def restored_children_without_a_foreign_key_keep_their_scopes_after_their_parent_has_a_new_primary_key(f):
    """The rule goes on by the old key, but its label names only the table. So region 3 gets region 4's note, and loses its own."""
    give_a_parent_a_second_key(f, ("UNIQUE", "PRIMARY KEY"))


@case("held")
def restored_children_without_a_foreign_key_keep_their_scopes_after_their_parent_has_a_second_unique_key(f):
    give_a_parent_a_second_key(f, ("PRIMARY KEY", "UNIQUE"))


def drop_one_kind_of_parent(f, table):
    parent = "SELECT siding.set_scope_parent('notes', 'owner', '{0}', type_column => 'kind', type_value => '{0}')"
    depot, tablet = f.pair(*DEFECTS, "CREATE TABLE samples (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('samples', 'region')",
                           "CREATE TABLE scrap (id int PRIMARY KEY)", "CREATE TABLE notes (id int PRIMARY KEY, owner int NOT NULL, kind text NOT NULL)",
                           parent.format("defects"), parent.format("samples"), "INSERT INTO notes VALUES (1, 1, 'defects'), (2, 2, 'defects')", scopes=(3,))
    depot.run([f"DROP TABLE {table}"])
    expect_same_tablets(f, depot, tablet, "SELECT id FROM notes")


@case("wrong", "OFFICE-5")
def restored_dump_sends_children_to_tablets_after_one_of_their_kinds_of_parent_was_dropped(f):
    """No note refers to the dropped table, but the label names it, and all notes wait for it."""
    drop_one_kind_of_parent(f, "samples")


@case("held")
def restored_dump_sends_children_of_two_kinds_of_parent_to_tablets_after_another_table_was_dropped(f):
    drop_one_kind_of_parent(f, "scrap")


def restore_dump(f, source):
    """A new fleet with the roles and the dump of `source`, and the errors of loading the latter."""
    restored = f.add("restored")
    for command in ["pg_dumpall", "--roles-only", "-l", "siding"], ["pg_dump"]:
        dump = subprocess.run([*command, "-d", url_of(source)], stdout=subprocess.PIPE, text=True, check=True).stdout
        said = subprocess.run(["psql", "-Xq", url_of(restored)], input=dump, capture_output=True, text=True).stderr
    return restored, [line for line in said.splitlines() if "ERROR" in line]


def policy_outlasts_a_dump(f, accounts):
    depot = f.add("depot")
    depot.run(["CREATE USER ann PASSWORD 'pw'", "CREATE SCHEMA auth", f"CREATE TABLE auth.{accounts} (id int PRIMARY KEY, login text)",
               "CREATE TABLE public.users (id int PRIMARY KEY, phone text)", f"INSERT INTO auth.{accounts} VALUES (1, 'ann'), (2, 'bob')",
               "INSERT INTO public.users VALUES (1, 'hers'), (2, 'his')", f"GRANT USAGE ON SCHEMA auth TO ann; GRANT SELECT ON auth.{accounts}, public.users TO ann",
               "ALTER TABLE public.users ENABLE ROW LEVEL SECURITY",
               f"CREATE POLICY own ON public.users USING (EXISTS (SELECT FROM auth.{accounts} WHERE auth.{accounts}.id = public.users.id AND login = current_user))"])
    restored, errors = restore_dump(f, depot)
    f.expect(not errors, f"restores: {errors}")
    for node in depot, restored:
        with log_in(node, "ann", "pw") as ann:
            seen = outcome(ann, "SELECT phone FROM public.users ORDER BY id")
        f.expect(seen == [("hers",)], f"hidden: on {node.name} ann sees {seen}, by {answer(node, 'SELECT qual FROM pg_policies')}")


@case("hole", "REPORTS-1")
def dumped_policy_keeps_its_meaning_if_it_reads_a_namesake_of_its_table(f):
    policy_outlasts_a_dump(f, "users")


@case("held")
def dumped_policy_keeps_its_meaning_if_it_reads_a_table_of_another_name(f):
    policy_outlasts_a_dump(f, "accounts")


def stays_private_after_a_dump(f, ages):
    depot = f.add("depot")
    depot.run(["CREATE TABLE pay (id int PRIMARY KEY, region int NOT NULL, at timestamptz DEFAULT now())", "CREATE TABLE visits (LIKE pay)",
               "SELECT siding.set_scope_column('pay', 'region'), siding.set_scope_column('visits', 'region')",
               "INSERT INTO pay VALUES (1, 3), (2, 4)", "INSERT INTO visits SELECT * FROM pay",
               *(f"SELECT siding.set_retention('{table}', '21 days', 'at')" for table in ("pay", "visits") if ages)])
    # A node is free to refuse either migration.
    depot.state("SELECT siding.set_replication('pay', 'depots'); SELECT siding.unset_scope('pay')")
    depot.state("ALTER TABLE visits ALTER at TYPE bigint USING extract(epoch FROM at)")
    restored, errors = restore_dump(f, depot)
    f.expect(not errors, f"restores: {errors}")
    before, after = (f.add(f"tablet-of-{node.name}", [node], (3,)) for node in (depot, restored))
    f.settle()
    for table in "pay", "visits":
        wanted, got = (answer(tablet, f"SELECT id FROM {table} ORDER BY id") for tablet in (before, after))
        f.expect(got == wanted and ("2",) not in got, f"private {table}: a tablet of region 3 had {wanted}, and has {got} after the restore")


@case("hole", "REPORTS-5")
def restored_table_stays_private_if_a_migration_has_outdated_its_retention_rule(f):
    stays_private_after_a_dump(f, ages=True)


@case("held")
def restored_table_stays_private_after_those_migrations_if_it_has_no_retention_rule(f):
    stays_private_after_a_dump(f, ages=False)


def exception_follows_its_label(f, first_type):
    clock = Calendar(f)
    office = clock.office("CREATE TYPE stage AS ENUM ('open', 'done')", f"CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, at timestamptz DEFAULT now(), stage {first_type})",
                          "SELECT siding.set_scope_column('jobs', 'region')", "SELECT siding.set_retention('jobs', '21 days', 'at', unless => $$stage = 'open'$$)")
    second, tablet = clock.add("second", [office]), clock.add("tablet", [office], (3,))

    def holds_only_the_open_job_after(what, *days):
        for count in days:
            clock.pass_days(count)
            clock.age(office, second, tablet, backs_up=False)
        got = answer(tablet, "SELECT id, stage FROM jobs ORDER BY id")
        f.expect(got == [("1", "begun")], f"{what}: the tablet has {got}; {answer(office, 'SELECT * FROM siding.rules')}")

    tablet.rows("INSERT INTO jobs VALUES (1, 3, now(), 'open'), (2, 3, now(), 'done')")
    f.sync()
    office.run(["ALTER TABLE jobs ALTER stage TYPE stage USING stage::stage", "ALTER TYPE stage RENAME VALUE 'open' TO 'begun'"])
    holds_only_the_open_job_after("finished work leaves", 35, 7)
    office.rows("ALTER TYPE stage ADD VALUE 'open' BEFORE 'begun'")
    holds_only_the_open_job_after("open work stays", 70, 7)
    office.rows(f"SELECT siding.retire(current_date, '{f.dir}/archive')")
    f.expect(answer(office, "SELECT id FROM jobs") == [("1",)], f"open work is not retired: the office has {answer(office, 'SELECT id FROM jobs')}")


@case("wrong", "REPORTS-6")
def retention_exception_follows_a_renamed_label_of_a_column_that_was_text(f):
    exception_follows_its_label(f, "text")


@case("held")
def retention_exception_follows_a_renamed_label_of_a_column_that_was_always_an_enum(f):
    exception_follows_its_label(f, "stage")


def rename_keeps_meaning(f, column):
    """`column` is what the helper's table calls a crew. A node is free to refuse the rename."""
    depot, tablet = f.pair(f"CREATE TABLE crews ({column} int, is_disbanded bool)", "INSERT INTO crews VALUES (1, true), (2, false)",
                           "CREATE TABLE jobs (id int PRIMARY KEY, crew int)", "INSERT INTO jobs VALUES (1, 1), (2, 2), (3, 2)",
                           "CREATE FUNCTION disbanded() RETURNS SETOF crews LANGUAGE sql STABLE AS 'SELECT * FROM public.crews WHERE is_disbanded'",
                           f"CREATE VIEW stale_jobs AS SELECT * FROM jobs WHERE crew IN (SELECT {column} FROM disbanded())",
                           f"CREATE PROCEDURE purge() BEGIN ATOMIC DELETE FROM jobs WHERE crew IN (SELECT {column} FROM disbanded()); END")
    depot.state(f"ALTER TABLE crews RENAME {column} TO number")
    f.sync()
    stale = answer(tablet, "SELECT id FROM stale_jobs ORDER BY id")
    f.expect(stale == [("1",)], f"view: it shows the jobs {stale}")
    depot.rows("CALL purge()")
    f.sync()
    for node in depot, tablet:
        left = answer(node, "SELECT id FROM jobs ORDER BY id")
        f.expect(left == [("2",), ("3",)], f"purge: it has left the jobs {left} on {node.name}")


@case("loss", "REPORTS-10")
def view_and_procedure_keep_their_meaning_if_a_functions_column_that_the_outer_query_also_has_is_renamed(f):
    rename_keeps_meaning(f, "crew")


@case("held")
def view_and_procedure_keep_their_meaning_if_a_functions_column_with_a_name_of_its_own_is_renamed(f):
    rename_keeps_meaning(f, "crew_id")


def policy_outlasts_renames(f, source):
    """A node is free to refuse each rename."""
    depot, tablet = f.pair("CREATE USER ann PASSWORD 'pw'", "SELECT siding.allow_on_tablets('ann')", "CREATE TABLE seats (crew int, earlier_crew int)", "INSERT INTO seats VALUES (1, 2)",
                           "CREATE TABLE jobs (id int PRIMARY KEY, crew int)", "INSERT INTO jobs VALUES (1, 1), (2, 2)", "GRANT SELECT ON jobs, seats TO ann",
                           "CREATE FUNCTION my_seats() RETURNS SETOF seats LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT * FROM public.seats'",
                           "ALTER TABLE jobs ENABLE ROW LEVEL SECURITY", f"CREATE POLICY own ON jobs USING (crew IN (SELECT crew FROM {source}))")

    def shows_her_job(when, node):
        with log_in(node, "ann", "pw") as ann:
            seen = outcome(ann, "SELECT id FROM jobs ORDER BY id")
        f.expect(seen == [(1,)], f"{when}: on {node.name} ann gets {seen}")

    depot.state("ALTER TABLE seats RENAME crew TO team")
    f.sync()
    shows_her_job("after a rename", tablet)
    shows_her_job("after a dump", restore_dump(f, depot)[0])
    depot.state("ALTER TABLE seats RENAME earlier_crew TO crew")
    f.sync()
    shows_her_job("once another column has the name", tablet)


@case("hole", "REPORTS-11")
def policy_follows_a_renamed_column_that_it_reads_through_a_function(f):
    policy_outlasts_renames(f, "my_seats()")


@case("held")
def policy_follows_a_renamed_column_that_it_reads_from_its_table(f):
    policy_outlasts_renames(f, "seats")


def procedure_outlasts_a_dump(f, later_column):
    depot = f.add("depot")
    depot.run(["CREATE TABLE jobs (id int PRIMARY KEY, team int)", "INSERT INTO jobs VALUES (1, 1), (2, 2), (3, 2)",
               "CREATE PROCEDURE disband(crew int) BEGIN ATOMIC DELETE FROM jobs WHERE team = crew; END",
               f"ALTER TABLE jobs ADD {later_column} int", f"UPDATE jobs SET {later_column} = team"])
    restored, errors = restore_dump(f, depot)
    f.expect(not errors, f"restores: {errors}")
    for node in depot, restored:
        node.rows("CALL disband(1)")
        left = answer(node, "SELECT id FROM jobs ORDER BY id")
        f.expect(left == [("2",), ("3",)], f"disband: it has left the jobs {left} on {node.name}")


@case("loss", "REPORTS-12")
def dumped_procedure_keeps_its_parameter_if_its_target_has_gained_a_column_of_that_name(f):
    procedure_outlasts_a_dump(f, "crew")


@case("held")
def dumped_procedure_keeps_its_parameter_if_its_target_has_gained_a_column_of_another_name(f):
    procedure_outlasts_a_dump(f, "gang")
