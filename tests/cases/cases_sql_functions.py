"""Replaced functions, and time-outs in built-in ones."""
import select

from rig import case, connect
from steps_queries import same_as_postgresql, script, session


def joined_notes(f, at_first, later):
    session(f, "CREATE TABLE notes (id int, note text)", "INSERT INTO notes VALUES (1, 'a'), (2, NULL), (3, 'b')",
            f"CREATE FUNCTION append(text, text) RETURNS text LANGUAGE plpgsql {at_first} AS 'BEGIN RETURN $1 || $2; END'",
            "CREATE AGGREGATE joined(text) (sfunc = append, stype = text, initcond = '')",
            f"CREATE OR REPLACE FUNCTION append(text, text) RETURNS text LANGUAGE plpgsql {later} AS 'BEGIN RETURN $1 || $2; END'",
            ("SELECT joined(note ORDER BY id) FROM notes", "ab"))


@case("wrong", "QUERY-4")
def an_aggregate_skips_nulls_once_its_function_is_strict(f):
    joined_notes(f, "", "STRICT")


@case("held", "QUERY-4")
def an_aggregate_skips_nulls_if_its_function_was_always_strict(f):
    joined_notes(f, "STRICT", "STRICT")


def mended_check(f, at_first):
    define = "CREATE OR REPLACE FUNCTION is_speed(int) RETURNS bool LANGUAGE plpgsql IMMUTABLE {} AS 'BEGIN RETURN $1 IS NOT NULL AND $1 > 0; END'"
    node = f.add("node")
    node.run([define.format(at_first), "CREATE TABLE limits (speed int CHECK (is_speed(speed)))",
              "CREATE DOMAIN speed AS int CHECK (is_speed(VALUE))", define.format("")])
    node.stop()
    with connect(node.start().port) as conn:
        script(f, conn, ("SELECT is_speed(NULL)", "f"), ("INSERT INTO limits VALUES (NULL)", "ERROR 23514"), ("SELECT NULL::speed", "ERROR 23514"),
               ("SELECT count(*), (SELECT count(*) FROM siding.conflicts) FROM limits WHERE NOT is_speed(speed)", "0|0"))


@case("wrong", "QUERY-4")
def a_check_calls_its_function_for_null_once_that_is_not_strict(f):
    mended_check(f, "STRICT")


@case("held", "QUERY-4")
def a_check_calls_its_function_for_null_if_that_was_never_strict(f):
    mended_check(f, "")


def lowered_limit(f, check):
    define = "CREATE OR REPLACE FUNCTION is_slow(speed int, most int DEFAULT {}) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN speed <= most; END'"
    session(f, define.format(200), *check[:1], define.format(100), *check[1:],
            ("SELECT is_slow(150)", "f"), ("INSERT INTO runs VALUES (150)", "ERROR 23514"))


@case("wrong", "QUERY-4")
def a_check_takes_its_functions_new_default_argument(f):
    lowered_limit(f, ["CREATE TABLE runs (speed int CHECK (is_slow(speed)))"])


@case("held", "QUERY-4")
def a_later_check_takes_its_functions_new_default_argument(f):
    lowered_limit(f, ["CREATE TABLE runs (speed int)", "ALTER TABLE runs ADD CHECK (is_slow(speed))"])


@case("wrong", "QUERY-4")
def only_arguments_that_were_left_out_take_new_defaults(f):
    define = "CREATE OR REPLACE FUNCTION top(most int DEFAULT {}, more int DEFAULT 0) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN most + more; END'"
    same_as_postgresql(
        f, define.format(200), "CREATE DOMAIN speed AS bigint DEFAULT top() CHECK (VALUE <= top(more => 1))",
        "CREATE TABLE runs (given int CHECK (given <= top(200)), own int CHECK (own <= top(more => 0::int2)), typed speed)",
        "INSERT INTO runs VALUES (150, 150, 150)", "ALTER TABLE runs RENAME own TO plain", "CREATE FUNCTION top(more int2) RETURNS int RETURN 999",
        "BEGIN", define.format(10), "ROLLBACK", "INSERT INTO runs VALUES (50, 50, 50)", define.format(100),
        "CREATE TABLE other (CHECK (true))",  # PostgreSQL's session has the domain's old check until some constraint changes.
        *(f"INSERT INTO runs ({column}) VALUES (150)" for column in ("given", "plain", "typed")), "TABLE runs ORDER BY 1, 2")


@case("wrong", "DEFINER-1")
def definer_answers_as_its_owner(f):
    define = "CREATE OR REPLACE FUNCTION who() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT CURRENT_USER'"
    same_as_postgresql(f, define, "CREATE USER report", "ALTER FUNCTION who OWNER TO report", "CREATE USER app", "GRANT pg_write_all_data TO app",
                       "SET ROLE app", "SELECT who()", f"{define} STABLE", "ALTER FUNCTION who OWNER TO app", "RESET ROLE", "SELECT who()")


def ranking_times_out(f, function):
    with connect(f.add("node").port) as conn:
        script(f, conn, """CREATE TABLE texts AS SELECT string_agg('w' || n || ':' || places, ' ')::tsvector AS words, string_agg('w' || n, ' & ')::tsquery AS wanted
                           FROM generate_series(1, 1500) n, (SELECT string_agg(p::text, ',') AS places FROM generate_series(1, 250) p) s""",
               "SET statement_timeout = '1s'")
        conn.pgconn.send_query(f"SELECT {function}(words, wanted) FROM texts".encode())
        has_answered = select.select([conn.pgconn.socket], [], [], 20)[0]
        conn.close()
    f.expect(has_answered, f"time-out: {function} still ran 20 s after a statement_timeout of 1 s")


@case("stuck", "QUERY-6")
def ts_rank_heeds_the_time_out(f):
    ranking_times_out(f, "ts_rank")


@case("held", "QUERY-6")
def ts_rank_cd_heeds_the_time_out(f):
    ranking_times_out(f, "ts_rank_cd")


@case("loss", "OPS-1")
def a_parameter_comes_before_a_hidden_column(f):
    session(f, "CREATE TABLE notes (written_at timestamptz)", "INSERT INTO notes VALUES ('2020-01-01')",
            "CREATE FUNCTION purge(_written_at timestamptz) RETURNS void LANGUAGE sql AS 'DELETE FROM notes WHERE written_at < _written_at'",
            "SELECT purge('2010-01-01')", ("SELECT count(*) FROM notes", "1"))


@case("loss", "DRIVER-27")
def a_function_that_may_mean_a_hidden_column_is_refused(f):
    session(f, "CREATE TABLE jobs (id int)", "INSERT INTO jobs VALUES (1)", "SET check_function_bodies = off",
            "CREATE FUNCTION purge(_written_by text) RETURNS void LANGUAGE sql AS 'DELETE FROM jobs WHERE _written_by = $1'",
            ("SELECT purge('nobody')", "ERROR 42702"), ("SELECT count(*) FROM jobs", "1"))


@case("wrong", "DRIVER-20")
def a_search_trigger_fails_once_its_column_is_renamed(f):
    session(f, "CREATE TABLE reports (body text, words tsvector)", "INSERT INTO reports VALUES ('rail')",
            "CREATE TRIGGER words BEFORE UPDATE ON reports FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.english', body)",
            "ALTER TABLE reports RENAME body TO note", ("UPDATE reports SET note = 'weld'", "ERROR 42703"))


@case("promise", "DRIVER-24")
def a_view_outlives_the_name_of_its_operators_schema(f):
    session(f, "CREATE SCHEMA extras", "CREATE EXTENSION citext SCHEMA extras", "CREATE TABLE staff (name extras.citext)", "INSERT INTO staff VALUES ('Ann')",
            "CREATE VIEW chiefs AS SELECT name FROM staff WHERE name OPERATOR(extras.=) 'ann'", "ALTER SCHEMA extras RENAME TO more", ("TABLE chiefs", "Ann"))


@case("wrong", "DEFINER-1")
def default_within_a_definer_does_not_name_the_caller(f):
    session(f, "CREATE TABLE log (who name DEFAULT current_user)", "CREATE USER app", "GRANT pg_write_all_data TO app",
            "CREATE FUNCTION sign() RETURNS name LANGUAGE sql SECURITY DEFINER AS 'INSERT INTO log DEFAULT VALUES RETURNING who'",
            "SET ROLE app", ("SELECT sign()", "siding"))


@case("wrong", "DEFINER-1")
def current_user_is_the_owner_of_the_innermost_definer(f):
    define = "CREATE OR REPLACE FUNCTION {}() RETURNS text LANGUAGE plpgsql {} AS $$BEGIN {}; END$$".format
    ask = "SELECT current_user, plain(), inner_one(), outer_one(), plain()"
    same_as_postgresql(
        f, *(f"CREATE USER {name} SUPERUSER" for name in ("ann", "bo", "cy")), "SET ROLE ann",
        define("plain", "", "RETURN user || '@' || current_schema"), define("inner_one", "SECURITY DEFINER", "RETURN plain()"),
        define("failing", "SECURITY DEFINER", "RAISE 'no'"), "SET ROLE bo",
        define("outer_one", "SECURITY DEFINER", "RETURN failing(); EXCEPTION WHEN others THEN RETURN concat_ws(' ', inner_one(), plain(), current_role)"),
        "SET ROLE cy", ask, define("inner_one", "SECURITY DEFINER", "RETURN upper(plain())"), "CREATE SCHEMA ann", ask,
        "ALTER FUNCTION plain OWNER TO bo", ask, "ALTER FUNCTION plain SECURITY DEFINER", ask, "SELECT failing()", ask,
        "SELECT proname, pg_get_userbyid(proowner) FROM pg_proc WHERE prosecdef ORDER BY 1")


@case("wrong", "DEFINER-1")
def definer_names_its_owner_on_a_node_that_lacks_that_login(f):
    _, tablet = f.pair("CREATE USER auditor", "CREATE FUNCTION who() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT user'", "ALTER FUNCTION who OWNER TO auditor")
    f.expect((got := tablet.rows("SELECT who(), user")) == [("auditor", "siding")], f"answer: {got}")


@case("held", "DEFINER-1")
def owner_on_a_tablet_may_repeat_a_functions_definition(f):
    define = "CREATE OR REPLACE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT 1'"
    _, tablet = f.pair(define, "CREATE USER app", "GRANT CREATE ON SCHEMA public TO app", "ALTER FUNCTION one OWNER TO app")
    state = tablet.state(f"SET ROLE app; {define}; ALTER FUNCTION one OWNER TO app")
    f.expect(not state, f"accepted: {state}")
