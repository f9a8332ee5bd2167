"""Defaults and checks that a node evaluates by itself."""


from rig import answer, case, listed, until
from steps_collisions import apart, rows_listed
from steps_photos import go_offline
from steps_roles import JOBS, as_role, users


# A check on `citext`, whose schema is on the clients' path.
def merge_two_spellings_of_a_name(f, schema):
    path = f"SET search_path = public, {schema}"
    depot, tablet = f.pair("CREATE SCHEMA extensions", f"CREATE EXTENSION citext SCHEMA {schema}", path,
                           "CREATE FUNCTION differ(a citext, b citext) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN a <> b; END'",
                           "CREATE TABLE permits (id int PRIMARY KEY, worker citext, checker citext, CHECK (differ(worker, checker)))",
                           "INSERT INTO permits VALUES (1, 'bob', 'cy')")
    apart(f, depot, tablet, [path, "UPDATE permits SET checker = 'Ann'"], [path, "UPDATE permits SET worker = 'ann'"])
    for node in f.nodes:
        f.require(node.state(f"{path}; INSERT INTO permits VALUES (2, 'ann', 'Ann')") == "23514", "set-up: both writers refuse such a row")
        f.expect(rows_listed(node) == [("1",)], f"listed: {node.name} has {answer(node, 'TABLE permits')} and lists {listed(node)}")


@case("promise", "CLASH-5")
def merged_row_that_breaks_a_citext_check_for_both_writers_is_listed(f):
    merge_two_spellings_of_a_name(f, "extensions")


@case("held")
def merged_row_that_breaks_a_check_of_public_citext_is_listed(f):
    merge_two_spellings_of_a_name(f, "public")


# Schemas whose checks call helpers of one name.
def judge_checks_of_three_schemas(f, helpers):
    def application(schema, helper, most):
        return [f"CREATE SCHEMA {schema}", f"SET search_path = {schema}",
                f"CREATE FUNCTION {helper}() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN {most}; END'",
                f"CREATE FUNCTION fits(a int, b int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN a + b <= {helper}(); END'",
                "CREATE TABLE loads (id int PRIMARY KEY, front int, rear int, CHECK (fits(front, rear)))", "INSERT INTO loads VALUES (1, 1, 1)"]
    depot, tablet = f.pair(*application("branch", helpers[0], 20), *application("light", helpers[1], 10), *application("main", helpers[2], 100))
    apart(f, depot, tablet, ["SET search_path = light", "UPDATE loads SET front = 8", "SET search_path = main", "INSERT INTO loads VALUES (2, 30, 30)"],
          ["SET search_path = light", "UPDATE loads SET rear = 8"])
    f.require(depot.state("SET search_path = light; INSERT INTO loads VALUES (2, 8, 8)") == "23514", "set-up: a node refuses such a row")
    for node in f.nodes:
        tables = [it[1] for it in listed(node)]
        f.expect("light.loads" in tables, f"listed: {node.name} has 8 + 8 under a limit of 10, and lists {listed(node)}")
        f.expect("main.loads" not in tables, f"only-broken-rows: {node.name} has 30 + 30 under a limit of 100, and lists {listed(node)}")


@case("wrong", "CLASH-11")
def check_is_judged_by_its_own_schemas_function(f):
    judge_checks_of_three_schemas(f, ["most", "most", "most"])


@case("held")
def check_is_judged_by_its_function_if_no_other_schema_has_that_name(f):
    judge_checks_of_three_schemas(f, ["branch_most", "light_most", "main_most"])


# A late row's default, whose function names a table that another schema has too.
def fill_in_a_late_row_of_an_applications_schema(f, others_table):
    path = "SET search_path = permanent_way"
    depot, tablet = f.pair(f"CREATE TABLE {others_table} (mph int)", f"INSERT INTO {others_table} VALUES (125)", "CREATE SCHEMA permanent_way", path,
                           "CREATE TABLE limits (mph int)", "INSERT INTO limits VALUES (20)",
                           "CREATE FUNCTION usual_limit() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT mph FROM limits); END'",
                           "CREATE TABLE defects (id int PRIMARY KEY)", "INSERT INTO defects VALUES (1)")
    apart(f, depot, tablet, [path, "ALTER TABLE defects ADD mph int DEFAULT usual_limit()"], [path, "INSERT INTO defects VALUES (2)"])
    tablet.run([path, "INSERT INTO defects VALUES (3)"])
    f.sync()
    for node in f.nodes:
        rows = answer(node, "SELECT id, mph FROM permanent_way.defects ORDER BY id")
        f.expect(rows == [("1", "20"), ("2", "20"), ("3", "20")] or listed(node), f"as-if-before: {node.name} has {rows}, and lists nothing")


@case("wrong", "CLASH-14")
def late_row_gets_its_default_from_its_own_schemas_table(f):
    fill_in_a_late_row_of_an_applications_schema(f, "limits")


@case("held")
def late_row_gets_its_default_if_no_other_schema_has_that_table(f):
    fill_in_a_late_row_of_an_applications_schema(f, "line_limits")


# A merged row is judged with its table owner's rights.
def merge_under_a_lookup_check(f, guards):
    """Row 1 is over the limit once both edits have merged, and row 2 is not."""
    depot, tablet = f.pair(*users("own", "ann"), "SELECT siding.allow_on_tablets('ann')", "GRANT CREATE ON SCHEMA public TO own",
                           "SET ROLE own", "CREATE TABLE limits (who text PRIMARY KEY, most int)", "INSERT INTO limits VALUES ('ann', 10)",
                           "CREATE FUNCTION most(text) RETURNS int STABLE LANGUAGE sql AS 'SELECT most FROM public.limits WHERE who = $1'",
                           "CREATE TABLE loads (id int PRIMARY KEY, who text, front int, rear int, CHECK (front + rear <= most(who)))",
                           "INSERT INTO loads VALUES (1, 'ann', 1, 1), (2, 'ann', 1, 1)", "GRANT SELECT, UPDATE ON limits, loads TO ann", *guards)
    f.require("23514" in str(as_role(depot, "ann", "UPDATE loads SET front = 8, rear = 8")), "set-up: the check does not bind the login")
    go_offline(tablet)
    for node, column in (tablet, "front"), (depot, "rear"):
        f.require(as_role(node, "ann", f"UPDATE loads SET {column} = CASE id WHEN 1 THEN 8 ELSE 2 END") == 2, "set-up: an edit was refused")
    tablet.heal()
    f.settle()
    for node in depot, tablet:
        got = answer(node, "SELECT kind, row_data ->> 'id' FROM siding.conflicts ORDER BY 2")
        f.expect(got == [("check", "1")], f"listed: {node.name} has {answer(node, 'SELECT * FROM loads ORDER BY 1')}, and lists {got}")


OWN_LIMITS = ["ALTER TABLE limits ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON limits USING (who = current_user)"]


@case("wrong", "GRANT-9")
def merged_row_that_breaks_a_check_is_listed_if_its_lookup_table_has_a_forced_policy(f):
    merge_under_a_lookup_check(f, [*OWN_LIMITS, "ALTER TABLE limits FORCE ROW LEVEL SECURITY"])


@case("held")
def merged_row_that_breaks_a_check_is_listed_if_its_owner_passes_the_policy(f):
    merge_under_a_lookup_check(f, OWN_LIMITS)


def late_row_and_a_new_default(f, owner_may):
    """The superuser migrates a table of the application's. The application's login could itself use the default."""
    depot, tablet = f.pair(*JOBS, *users("own", "ann"), "SELECT siding.allow_on_tablets('ann')", "ALTER TABLE jobs OWNER TO own", "GRANT ALL ON jobs TO ann")
    go_offline(tablet)
    f.require(as_role(tablet, "ann", "INSERT INTO jobs VALUES (1, 1)") == 1, "set-up: the insert was refused")
    depot.run(["CREATE SEQUENCE refs", f"GRANT USAGE ON refs TO ann{', own' * owner_may}", "ALTER TABLE jobs ADD ref bigint NOT NULL DEFAULT nextval('refs')"])
    tablet.heal()
    f.settle()
    f.expect(until(lambda: depot.one("SELECT ref FROM jobs") is not None, 15), f"default: the NOT NULL column stays NULL, with {answer(depot, 'SELECT kind FROM siding.conflicts')}")


@case("wrong", "GRANT-10")
def late_row_gets_a_default_that_the_tables_owner_may_not_compute(f):
    late_row_and_a_new_default(f, False)


@case("held")
def late_row_gets_a_default_that_the_tables_owner_may_compute(f):
    late_row_and_a_new_default(f, True)


@case("wrong", "CLASH-14")
def late_row_gets_its_default_by_the_path_of_its_migration(f):
    depot, tablet = f.pair("CREATE TABLE limits (mph int)", "INSERT INTO limits VALUES (125)", "CREATE SCHEMA slow", "CREATE TABLE slow.limits (mph int)",
                           "INSERT INTO slow.limits VALUES (20)", "CREATE TABLE defects (id int PRIMARY KEY)", "INSERT INTO defects VALUES (1)",
                           "CREATE FUNCTION usual_limit() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT mph FROM limits); END'")
    migration = ["SET search_path = slow, public", "ALTER TABLE defects ADD mph int DEFAULT usual_limit()", "ALTER SCHEMA slow RENAME TO slower"]
    apart(f, depot, tablet, migration, ["INSERT INTO defects VALUES (2)"])
    f.expect(until(lambda: answer(tablet, "SELECT mph FROM defects") == [("20",), ("20",)], 15), f"as-if-before: {answer(tablet, 'TABLE defects')}")


@case("wrong", "CLASH-14")
def late_row_whose_default_reads_a_custom_setting_is_listed(f):
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY)", "INSERT INTO defects VALUES (1)")
    migration = ["SET app.region = 'north'", "ALTER TABLE defects ADD region text DEFAULT current_setting('app.region', true) || left(random()::text, 0)"]
    apart(f, depot, tablet, migration, ["INSERT INTO defects VALUES (2)"])
    f.expect(until(lambda: rows_listed(tablet) == [("2",)], 15), f"as-if-before-or-listed: {answer(tablet, 'TABLE defects')}, and {listed(tablet)}")


@case("held", "GRANT-10")
def late_rows_default_runs_no_users_function_as_its_author(f):
    """Whoever can change what the function does must not get the superuser's rights."""
    depot, tablet = f.pair(*JOBS, *users("own"), "ALTER TABLE jobs OWNER TO own", "CREATE TABLE secrets (n int)", "INSERT INTO secrets VALUES (42)",
                           "CREATE FUNCTION peek() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM secrets); END'", "ALTER FUNCTION peek OWNER TO own")
    apart(f, depot, tablet, ["ALTER TABLE jobs ADD ref int DEFAULT peek()"], ["INSERT INTO jobs VALUES (1, 1)"])
    f.expect(until(lambda: rows_listed(depot) == [("1",)], 15) and depot.one("SELECT ref FROM jobs") is None, f"owners-rights: {answer(depot, 'TABLE jobs')}")
