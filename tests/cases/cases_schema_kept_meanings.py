"""A statement or a fork that would give stored SQL another meaning: the SQL follows it, or it is refused, or the SQL is listed."""
from rig import answer, case, connect, expected_failure, until
from steps_definitions import outcome
from steps_roles import as_role, users
from steps_schema import apart

CREWS = ["CREATE TABLE crews (crew int, is_disbanded bool)", "INSERT INTO crews VALUES (1, true), (2, false)",
         "CREATE TABLE jobs (id int PRIMARY KEY, crew int)", "INSERT INTO jobs VALUES (1, 1), (2, 2)",
         "CREATE FUNCTION disbanded() RETURNS SETOF crews LANGUAGE sql STABLE AS 'SELECT * FROM public.crews WHERE is_disbanded'"]
STALE = "crew IN (SELECT crew FROM {})"


def forked(f, *steps):
    depots = apart(f, *steps)
    f.settle()
    return depots


def expect_same_or_refused(f, schema, statement, query):
    depot = f.add("depot")
    depot.run(schema)
    before, state = answer(depot, query), depot.state(statement)
    f.require(isinstance(before, list) and state in (None, "0A000"), f"set-up: {before}, {state}")
    f.expect((after := answer(depot, query)) == before, f"kept: {after} for {before}")


@case("loss", "REPORTS-10")
def body_keeps_its_meaning_if_a_column_of_a_view_that_it_reads_is_renamed(f):
    schema = [*CREWS, "CREATE VIEW gone AS TABLE crews LIMIT 1", f"CREATE FUNCTION stale() RETURNS bigint RETURN (SELECT count(*) FROM jobs WHERE {STALE.format('gone')})"]
    expect_same_or_refused(f, schema, "ALTER VIEW gone RENAME crew TO number", "SELECT stale()")


@case("loss", "REPORTS-10")
def body_keeps_its_parameter_if_a_view_that_it_reads_gains_a_column_of_that_name(f):
    schema = [*CREWS, "CREATE VIEW work AS SELECT id FROM jobs", "CREATE FUNCTION later(crew int) RETURNS bigint RETURN (SELECT count(*) FROM work WHERE id > crew)"]
    expect_same_or_refused(f, schema, "CREATE OR REPLACE VIEW work AS SELECT id, crew FROM jobs", "SELECT later(0)")


@case("wrong", "BOUND-1")
def view_keeps_its_meaning_if_it_casts_values_to_the_row_type_of_a_table_that_changes(f):
    schema = ["CREATE TABLE pairs (a int, b int)", "CREATE VIEW seconds AS SELECT ('(1,2)'::pairs).b"]
    expect_same_or_refused(f, schema, "ALTER TABLE pairs DROP a, ADD c int", "TABLE seconds")


@case("held", "REPORTS-10")
def migrations_that_leave_each_name_its_meaning_are_not_refused(f):
    depot = f.add("depot")
    depot.run([*CREWS, f"CREATE VIEW stale AS SELECT id FROM jobs WHERE {STALE.format('crews WHERE is_disbanded')} ORDER BY id", "CREATE VIEW ids AS SELECT id FROM jobs",
               "CREATE FUNCTION any_ids() RETURNS bool RETURN EXISTS (SELECT * FROM ids)", "CREATE PROCEDURE finish(note int) BEGIN ATOMIC DELETE FROM jobs WHERE id = note; END",
               "CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
               "CREATE TRIGGER same BEFORE UPDATE ON jobs FOR EACH ROW WHEN (NEW.crew > 0) EXECUTE FUNCTION pass()"])
    for sql in ["ALTER TABLE jobs ADD note int DEFAULT 1", "ALTER TABLE crews RENAME crew TO id", "ALTER TABLE jobs RENAME crew TO team", "ALTER TABLE jobs ALTER note TYPE bigint",
                "CREATE OR REPLACE VIEW ids AS SELECT id, team FROM jobs", "ALTER TABLE crews RENAME TO gangs", "ALTER TABLE jobs DROP note CASCADE"]:
        f.expect((state := depot.state(sql)) is None, f"accepted: {sql} gives {state}")
    f.expect((got := answer(depot, "SELECT id, any_ids() FROM stale")) == [("1", "t")], f"kept: {got}")


@case("held", "REPORTS-10")
def whole_rows_of_a_function_have_the_names_that_its_table_has_now(f):
    depot = f.add("depot")
    depot.run([*CREWS, "CREATE VIEW gone AS SELECT to_jsonb(d) ? 'number' FROM disbanded() d", "ALTER TABLE crews RENAME crew TO number"])
    f.expect((got := answer(depot, "TABLE gone")) == [("t",)], f"as-postgresql: {got}")


@case("wrong", "BOUND-5")
def views_and_policies_depend_on_the_extension_whose_function_they_call(f):
    depot = f.add("depot")
    depot.run(["CREATE EXTENSION pgcrypto", "CREATE TABLE notes (text text)", "CREATE VIEW digests AS SELECT digest(text, 'md5') FROM notes",
               "CREATE POLICY hashed ON notes USING (digest(text, 'md5') IS NOT NULL)"])
    f.expect((state := depot.state("DROP EXTENSION pgcrypto")) == "2BP01", f"refused: {state}")
    depot.state("DROP EXTENSION pgcrypto CASCADE")
    left = answer(depot, "SELECT to_regclass('digests'), (SELECT count(*) FROM pg_policies)")
    f.expect(left == [(None, "0")], f"cascades: {left}")


@case("wrong", "BOUND-3")
def policy_follows_a_rename_also_in_a_transaction_that_adds_a_column(f):
    """The short cut for additions rewrote the text a second time, and so swapped the two names back."""
    depot = f.add("depot")
    depot.run([*users("ann"), "CREATE TABLE seats (own int, other int)", "INSERT INTO seats VALUES (1, 2)", "CREATE TABLE jobs AS SELECT generate_series(1, 2) id",
               "GRANT SELECT ON jobs, seats TO ann", "ALTER TABLE jobs ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON jobs USING (id IN (SELECT own FROM seats))",
               "ALTER TABLE seats RENAME own TO spare", "ALTER TABLE seats RENAME other TO own", "ALTER TABLE seats RENAME spare TO other"])
    with connect(depot.port) as conn:
        conn.execute("BEGIN; CREATE TABLE notes (); SET LOCAL ROLE ann")
        f.expect((got := outcome(conn, "TABLE jobs")) == [(1,)], f"hidden: ann sees {got}")


@case("hole", "BOUND-2")
def update_that_reads_tableoid_is_under_the_select_policy(f):
    depot = f.add("depot")
    depot.run([*users("ann"), "CREATE TABLE jobs AS SELECT generate_series(1, 2) id", "GRANT SELECT, UPDATE ON jobs TO ann", "ALTER TABLE jobs ENABLE ROW LEVEL SECURITY",
               "CREATE POLICY first ON jobs FOR SELECT USING (id = 1)", "CREATE POLICY any_row ON jobs FOR UPDATE USING (true)"])
    f.expect((count := as_role(depot, "ann", "UPDATE jobs SET id = 1 WHERE tableoid > 0")) == 1, f"hidden: {count} rows were updated")


@case("loss", "REPORTS-10")
def view_over_a_functions_rows_follows_a_rename_from_the_other_side_of_a_fork(f):
    depots = forked(f, CREWS, ["ALTER TABLE crews RENAME crew TO number"], [f"CREATE VIEW stale AS SELECT id FROM jobs WHERE {STALE.format('disbanded()')}"])
    for depot in depots:
        f.expect((got := answer(depot, "TABLE stale")) == [("1",)], f"kept: {depot.name} has {got}")


@case("loss", "BOUND-6")
def body_does_not_take_to_an_outer_column_after_a_rename_from_the_other_side_of_a_fork(f):
    purge = f"CREATE PROCEDURE purge() BEGIN ATOMIC DELETE FROM jobs WHERE {STALE.format('crews WHERE is_disbanded')}; END"
    depot, _ = forked(f, CREWS, ["ALTER TABLE crews RENAME crew TO number"], [purge])
    state, left = depot.state("CALL purge()"), answer(depot, "SELECT id FROM jobs")
    f.expect(("2",) in left, f"kept: the procedure has left {left}")
    f.expect(not state or until(lambda: answer(depot, "TABLE siding.conflicts"), 20), f"listed: the procedure gives {state}")


@expected_failure
@case("loss", "BOUND-7")
def view_that_a_rename_under_the_previous_release_has_changed_is_mended_or_listed(f):
    """Nothing that 0.7.0 stored tells what the name had meant."""
    depot = f.add("depot", previous=True)
    depot.run([*CREWS, f"CREATE VIEW stale AS SELECT id FROM jobs WHERE {STALE.format('disbanded()')}", "ALTER TABLE crews RENAME crew TO number"])
    depot.upgrade()
    got = answer(depot, "TABLE stale")
    f.expect(got == [("1",)] or answer(depot, "TABLE siding.conflicts"), f"kept: the view has {got}")


GUARDED = [*CREWS, *users("ann"), "GRANT SELECT ON jobs, crews TO ann", "ALTER TABLE jobs ENABLE ROW LEVEL SECURITY"]


@case("hole", "BOUND-4")
def restrictive_policy_outlasts_a_namesake_from_the_other_side_of_a_fork(f):
    depots = forked(f, [*GUARDED, "CREATE POLICY everyone ON jobs USING (true)"], ["CREATE POLICY own ON jobs AS RESTRICTIVE USING (id > 1)"],
                   ["CREATE POLICY own ON jobs AS RESTRICTIVE USING (id < 2)"])
    for depot in depots:
        f.expect((got := as_role(depot, "ann", "SELECT id FROM jobs")) == [], f"hidden: on {depot.name} ann sees {got}")


@case("hole", "GRANT-12")
def policy_that_has_lost_its_table_in_a_fork_hides_rows_until_it_is_mended(f):
    depots = forked(f, [*GUARDED, "CREATE POLICY everyone ON jobs USING (true)"], ["DROP TABLE crews CASCADE"],
                   ["CREATE POLICY own ON jobs AS RESTRICTIVE USING (crew IN (SELECT crew FROM crews))"])
    until(lambda: answer(depots[0], "TABLE siding.conflicts"), 20)
    f.sync()
    listed = answer(depots[0], "SELECT row_data ->> 'sql' FROM siding.conflicts WHERE constraint_name = 'own'")
    f.require(len(listed) == 1, f"listed: {listed}")
    f.expect((got := as_role(depots[0], "ann", "SELECT id FROM jobs")) == [], f"hidden: ann sees {got}")
    depots[0].run(["CREATE TABLE crews AS SELECT 1 crew", "GRANT SELECT ON crews TO ann", listed[0][0]])
    f.expect((got := as_role(depots[0], "ann", "SELECT id FROM jobs")) == [(1,)], f"mended: ann sees {got}")
