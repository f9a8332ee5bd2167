"""Stored calls of functions that have namesakes."""

from rig import answer, case, connect
from steps_schema import ask, constant_function


def with_namesakes(f, *statements):
    """Functions of one name are in two schemas. The statements find `metric` first, which later sessions do not have in their path."""
    depot = f.add("depot")
    depot.run(["CREATE SCHEMA metric", constant_function("public.speed_limit", "n int", 60), constant_function("metric.speed_limit", "n int", 100),
               constant_function("metric.sqrt", "n int", 100), "SET search_path = metric, public", *statements])
    return depot


@case("wrong", "SCHEMA-240")
def default_calls_a_namesake_in_another_schema(f):
    """A default must call the function that it was written for, whatever the inserting session's search_path is."""
    depot = with_namesakes(f, "CREATE DOMAIN public.speed AS int DEFAULT speed_limit(1)", constant_function("public.given", "mph int DEFAULT speed_limit(1)", "mph"),
                           "CREATE TABLE public.lines (a int DEFAULT speed_limit(1), b speed, c int DEFAULT given(), d int DEFAULT sqrt(1) * sqrt(1.0))")
    got = answer(depot, "INSERT INTO lines DEFAULT VALUES RETURNING *")
    f.expect(got == [("100",) * 4], f"same-function: {got}")


@case("wrong", "SCHEMA-240")
def view_loses_a_function_that_has_a_namesake(f):
    """The same for a view, and for a function's unquoted body."""
    depot = with_namesakes(f, "CREATE VIEW public.limits AS SELECT speed_limit(1)", "CREATE FUNCTION public.bound() RETURNS int RETURN speed_limit(1)")
    f.expect((got := answer(depot, "SELECT *, bound() FROM limits")) == [("100", "100")], f"same-function: {got}")


@case("wrong", "SCHEMA-242")
def view_calls_a_built_in_namesake(f):
    """The same for a view that calls a function which has the name of a built-in one."""
    depot = with_namesakes(f, "CREATE VIEW public.limits AS SELECT sqrt(1)::text")
    f.expect((got := answer(depot, "TABLE limits")) == [("100",)], f"same-function: {got}")


@case("wrong", "SCHEMA-242")
def stored_calls_of_one_name_keep_their_own_functions(f):
    """A view, its definition and an unquoted body call several namesakes. Each call means the same under every search_path."""
    calls = "concat_ws(' ', sqrt(1), sqrt(4.0)::int, speed_limit(1), public.speed_limit(1))"
    depot = with_namesakes(f, f"CREATE VIEW public.limits AS SELECT {calls} FROM sqrt(1) GROUP BY sqrt(1) ORDER BY sqrt(1)", f"CREATE FUNCTION public.body() RETURNS text RETURN {calls}",
                           "RESET search_path", "CREATE VIEW plain AS SELECT concat_ws(' ', metric.sqrt(1), sqrt(4), metric.speed_limit(1), speed_limit(1))")
    depot.run([f"CREATE VIEW {name}_again AS " + depot.one(f"SELECT pg_get_viewdef('{name}')") for name in ("limits", "plain")])
    for path in "public", "metric, public", "metric, pg_catalog, public":
        with connect(depot.port) as conn:
            conn.execute(f"SET search_path = {path}")
            got = conn.execute("SELECT (TABLE limits), (TABLE plain), (TABLE limits_again), (TABLE plain_again), body()").fetchone()
        f.expect(got == ("100 2 100 60",) * 5, f"same-function: {got} under {path}")


@case("wrong", "SCHEMA-242")
def trigger_condition_calls_a_namesake(f):
    """The same for a trigger's WHEN."""
    depot = with_namesakes(f, "CREATE TABLE public.tracks (mph int)", "CREATE FUNCTION public.halt() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.mph = 0; RETURN NEW; END $$",
                           "CREATE TRIGGER halt BEFORE INSERT ON tracks FOR EACH ROW WHEN (NEW.mph > sqrt(1) OR NEW.mph > speed_limit(1)) EXECUTE FUNCTION halt()")
    f.expect((got := depot.rows("INSERT INTO tracks VALUES (80), (120) RETURNING mph")) == [(80,), (0,)], f"same-function: {got}")


@case("wrong", "SCHEMA-280")
def later_namesake_takes_a_stored_call_of_a_built_in(f):
    """A default, a check, a generated column and a WHEN call the built-in `sqrt`. They must go on doing so when a user's fits better."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE tracks (a int DEFAULT sqrt(16), b int GENERATED ALWAYS AS (sqrt(a)) STORED, CHECK (sqrt(a) < 50))",
               "CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$",
               "CREATE TRIGGER skip BEFORE INSERT ON tracks FOR EACH ROW WHEN (sqrt(NEW.a) > 50) EXECUTE FUNCTION skip()", constant_function("public.sqrt", "n int", 100),
               "ALTER TABLE tracks ADD c int DEFAULT sqrt(16) CHECK (sqrt(c) = 100), ADD d int DEFAULT sqrt(16.0)"])
    f.expect((got := answer(depot, "INSERT INTO tracks DEFAULT VALUES RETURNING *")) == [("4", "2", "100", "4")], f"same-function: {got}")


@case("wrong", "SCHEMA-292")
def check_cannot_call_a_namesake_as_a_field(f):
    """`tracks.length` calls a user's function of the row, which has the name of a built-in one."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE tracks (a int, b int)", "CREATE FUNCTION length(tracks) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1.b - $1.a'"])
    got = [ask(connect(depot.port), sql) for sql in ("ALTER TABLE tracks ADD CHECK (tracks.length > 0)", "INSERT INTO tracks VALUES (1, 2)", "INSERT INTO tracks VALUES (2, 1)")]
    f.expect(got == ["ALTER TABLE", "INSERT 0 1", "ERROR 23514"], f"checks: {got}")


@case("wrong", "SCHEMA-293")
def later_namesake_takes_a_copied_call_of_a_built_in(f):
    """LIKE copies a generated column that calls the built-in `sqrt`, after a user's has come that fits better."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE tracks (a int, b int GENERATED ALWAYS AS (sqrt(a)) STORED)", constant_function("public.sqrt", "n int", 100),
               "CREATE TABLE copy (LIKE tracks INCLUDING ALL)"])
    f.expect((got := answer(depot, "INSERT INTO copy VALUES (16) RETURNING b")) == [("4",)], f"same-function: {got}")


@case("promise", "SCHEMA-291")
def namesake_of_special_syntax_does_not_restore(f):
    """A default calls a user's `btrim` and its kin. The catalogs must not show them as `TRIM(...)`, which means the built-in one."""
    depot = f.add("depot")
    depot.run([constant_function(f'"{name}"', parameters, 1) for name, parameters in
               [("btrim", "a int"), ("timezone", "a int, b int"), ("position", "a int, b int"), ("extract", "a bigint, b int")]])
    depot.rows('CREATE TABLE tracks (n int DEFAULT btrim(1) + timezone(1, 2) + "position"(1, 2) + "extract"(1::bigint, 2))')
    shown = depot.one("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'tracks'::regclass")
    f.expect((got := answer(depot, f"SELECT {shown}")) == [("4",)], f"restores: {shown} gives {got}")


@case("wrong", "SCHEMA-294")
def namesake_of_a_type_does_not_restore(f):
    """A default calls a user's `text` on a row that is cast to a composite type. What the catalogs show must call it too."""
    depot = f.add("depot")
    depot.run(["CREATE TYPE point_on_track AS (km int, m int)", "CREATE FUNCTION text(point_on_track) RETURNS text RETURN 'own'",
               "CREATE TABLE marks (place text DEFAULT text(ROW(1, 2)::point_on_track))", "INSERT INTO marks DEFAULT VALUES"])
    f.require(depot.one("SELECT place FROM marks") == "own", "set-up: the default does not call the function")
    shown = depot.one("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'marks'::regclass")
    f.expect((got := answer(depot, f"SELECT {shown}")) == [("own",)], f"restores: {shown} gives {got}")


@case("wrong", "SCHEMA-301")
def copied_expression_keeps_its_meaning(f):
    """In LIKE and in a change of type, whatever the session's settings. PostgreSQL takes each of these rows."""
    node = f.add("alone")
    for settings, ty, condition, value in [
        ("SET extra_float_digits = 0", "float8", "v = '0.30000000000000004'", "0.30000000000000004"),
        ("SET DateStyle = 'SQL, DMY'; SET TimeZone = 'Asia/Kolkata'", "timestamptz", "v = '2020-02-01Z'", "2020-02-01Z"),
        ("SET DateStyle = 'German, MDY'", "date", "v = '2020-02-01'", "2020-02-01"),
        ("", "int[]", "num_nulls(VARIADIC v) = 1", "{1,NULL}"),
        ("", "int[]", "v IN ('{1,2}', '{3}')", "{3}"),
        ("", "regclass", "v = 'pg_class'::regclass", "pg_class"),
    ]:
        got = answer(node, f"""BEGIN; CREATE TABLE a (k int, v {ty}, CHECK (k > 0 AND {condition})); {settings};
            CREATE TABLE b (LIKE a INCLUDING ALL); ALTER TABLE a ALTER k TYPE bigint;
            INSERT INTO a VALUES (1, '{value}'); INSERT INTO b TABLE a; ROLLBACK""")
        f.expect(got == [], f"as-postgresql: {condition} gives {got}")
    for ty in "text", "varchar", "int", "smallint":
        for named, wanted in ("'1', '2'", None), ("'1', '3'", "42P10"):
            state = node.state(f"""CREATE TABLE a (k int, v {ty}); CREATE UNIQUE INDEX ON a (k) WHERE v NOT IN ('1', '2');
                CREATE TABLE b (LIKE a INCLUDING ALL); INSERT INTO b VALUES (1) ON CONFLICT (k) WHERE v NOT IN ({named}) DO NOTHING; DROP TABLE a, b""")
            f.expect(state == wanted, f"as-postgresql: an upsert with {ty} NOT IN ({named}) gives {state}")
