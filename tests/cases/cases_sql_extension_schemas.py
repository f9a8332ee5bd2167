"""An extension is in a schema of its own, which is not on the search path."""
from rig import case, listed
from steps_photos import postgres
from steps_queries import same_as_postgresql, session


def as_in_postgresql(f, statements, query):
    depot = f.add("depot")
    depot.run(statements)
    with postgres() as (_, theirs):
        for sql in statements:
            theirs.execute(sql)
        ours, wanted = depot.rows(query), theirs.execute(query).fetchall()
    f.expect(ours == wanted, f"equal: {ours}, and PostgreSQL has {wanted}")


def call_a_wrapper(f, name):
    as_in_postgresql(f, ["CREATE SCHEMA extensions", "CREATE EXTENSION unaccent SCHEMA extensions",
                         "CREATE FUNCTION unaccent(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(extensions.unaccent($1))'"],
                     f"SELECT {name}('École')")


@case("wrong", "DRIVER-408")
def own_function_comes_before_an_extension_that_is_off_the_path(f):
    call_a_wrapper(f, "unaccent")


@case("held", "DRIVER-408")
def own_function_with_its_schema_comes_before_an_extension(f):
    call_a_wrapper(f, "public.unaccent")


def delete_a_code(f, schema):
    as_in_postgresql(f, ["CREATE SCHEMA extensions", f"CREATE EXTENSION citext SCHEMA {schema}", f"CREATE TABLE codes (code {schema}.citext)",
                         "INSERT INTO codes VALUES ('A'), ('a')", "DELETE FROM codes WHERE code = 'a'"], "SELECT code::text FROM codes")


@case("wrong", "DRIVER-408")
def citext_that_is_off_the_path_compares_as_text(f):
    delete_a_code(f, "extensions")


@case("held", "DRIVER-408")
def citext_that_is_on_the_path_compares_without_case(f):
    delete_a_code(f, "public")


def call_own_similarity(f, *statements):
    as_in_postgresql(f, ["CREATE SCHEMA extensions", "CREATE FUNCTION similarity(text, text) RETURNS real LANGUAGE sql AS 'SELECT 42'", *statements],
                     "SELECT similarity('a', 'b')")


@case("wrong", "DRIVER-408")
def new_extension_replaces_no_function_of_the_application(f):
    call_own_similarity(f, "CREATE EXTENSION pg_trgm SCHEMA extensions")


@case("held", "DRIVER-408")
def absent_extension_replaces_no_function_of_the_application(f):
    call_own_similarity(f)


def store_a_default(f, *statements):
    as_in_postgresql(f, ["CREATE SCHEMA extensions", "CREATE FUNCTION similarity(text, text) RETURNS real LANGUAGE sql AS 'SELECT 42'",
                         "CREATE TABLE scores (stored real DEFAULT similarity('a', 'b'))",
                         "CREATE VIEW shown AS SELECT stored, similarity('a', 'b') FROM scores",
                         *statements, "INSERT INTO scores DEFAULT VALUES"], "TABLE shown")


@case("wrong", "DRIVER-408")
def new_extension_changes_no_view_or_default(f):
    store_a_default(f, "CREATE EXTENSION pg_trgm SCHEMA extensions")


@case("held", "DRIVER-408")
def extension_without_a_namesake_changes_no_view_or_default(f):
    store_a_default(f, "CREATE EXTENSION unaccent SCHEMA extensions")


@case("wrong", "DRIVER-408")
def stored_sql_tells_an_own_function_from_its_namesake_in_an_extension(f):
    both = "unaccent(word) || extensions.unaccent(word)"
    as_in_postgresql(f, [
        "CREATE SCHEMA extensions", "CREATE EXTENSION unaccent SCHEMA extensions", "CREATE TABLE words AS SELECT 'École' AS word",
        "SET search_path = public, extensions", "CREATE VIEW earlier AS SELECT unaccent(word) FROM words",
        "CREATE FUNCTION unaccent(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(extensions.unaccent($1))'",
        f"CREATE VIEW later AS SELECT {both} FROM words", f"CREATE FUNCTION twice(word text) RETURNS text RETURN {both}",
        "CREATE TABLE defaults (own text DEFAULT unaccent('École'), other text DEFAULT extensions.unaccent('École'))",
        "SET search_path = extensions, public", "CREATE VIEW public.turned AS SELECT unaccent(word) || public.unaccent(word) FROM words",
        "RESET search_path", "INSERT INTO defaults DEFAULT VALUES"], "SELECT *, twice('École') FROM earlier, later, turned, defaults")


@case("wrong", "DRIVER-408")
def extension_is_refused_beside_a_function_that_it_would_hide(f):
    depot = f.add("depot")
    depot.run(["CREATE FUNCTION similarity(text, text) RETURNS real RETURN 42", "CREATE FUNCTION unaccent(int) RETURNS int RETURN 1",
               "CREATE EXTENSION unaccent"])
    f.expect((state := depot.state("CREATE EXTENSION pg_trgm")) == "42723", f"refused: it gave {state}")


COMPARISONS = ["c = 'a'", "'a' <> c", "c = d", "c < 'a'", "c LIKE 'a'", "c ~ 'a'", "c IN ('a', 'b')", "c NOT IN (d, 'b')", "c BETWEEN 'a' AND 'b'",
               "c IS DISTINCT FROM d", "nullif(c, 'a') IS NULL", "CASE c WHEN 'a' THEN true ELSE false END", "(c, 1) = (d, 1)", "c = ANY (ARRAY[d])",
               "ARRAY[c] = ARRAY[d]", "c OPERATOR(extensions.=) 'a'", "coalesce(c, d) = 'a'"]
OF_QUERIES = ["c IN (SELECT d FROM codes)", "(c, 1) IN (SELECT d, 1 FROM codes)", "(SELECT min(x)::text FROM unnest(ARRAY[d, 'B']) x) = 'a'",
              "(SELECT count(DISTINCT x) FROM unnest(ARRAY[c, d]) x) = 1", "'a' IN (SELECT c FROM codes)", "'a' = ANY (ARRAY[c])",
              "('a', 1) IN (SELECT c, 1 FROM codes)"]


@case("wrong", "DRIVER-408")
def citext_compares_by_the_path_of_whoever_wrote_the_comparison(f):
    statements = ["CREATE SCHEMA extensions", "CREATE EXTENSION citext SCHEMA extensions", "CREATE TABLE log (name text)",
                  "CREATE TABLE codes (c extensions.citext, d extensions.citext)",
                  "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.log VALUES (TG_NAME); RETURN NULL; END'"]
    paths, reads = ["public", "public, extensions"], []
    for number, path in enumerate(paths):
        in_rows, in_queries = (f"ARRAY[{', '.join(it)}]" for it in (COMPARISONS, COMPARISONS + OF_QUERIES))
        statements += [f"SET search_path = {path}", f"CREATE VIEW view_{number} AS SELECT {in_queries} FROM codes",
                       f"ALTER TABLE codes ADD made_{number} bool[] GENERATED ALWAYS AS ({in_rows}) STORED",
                       f"CREATE FUNCTION bound_{number}() RETURNS bool[] RETURN (SELECT {in_queries} FROM codes)",
                       f"CREATE FUNCTION late_{number}() RETURNS bool[] LANGUAGE sql AS $$SELECT {in_queries} FROM codes$$",
                       f"CREATE TRIGGER note_{number} AFTER INSERT ON codes FOR EACH ROW WHEN (NEW.c = 'a') EXECUTE FUNCTION note()"]
        reads += [f"TABLE view_{number}", f"SELECT made_{number}, bound_{number}(), late_{number}() FROM codes"]
    for path in paths:
        statements += [f"SET search_path = {path}", "TRUNCATE codes, log", "INSERT INTO codes VALUES ('A', 'a')", *reads, "TABLE log",
                       *(f"SELECT {it} FROM codes" for it in COMPARISONS + OF_QUERIES),
                       "SELECT count(*) FROM codes JOIN (SELECT d AS c FROM codes) other USING (c)"]
    same_as_postgresql(f, *statements)


@case("held", "TOOLS-436")
def function_of_an_extension_off_the_path_is_found_unless_it_has_a_namesake(f):
    """PostgreSQL finds it in neither case."""
    session(f, "CREATE SCHEMA extensions", "CREATE SCHEMA own", "CREATE EXTENSION unaccent SCHEMA extensions", ("SELECT unaccent('É')", "E"),
            "CREATE VIEW shown AS SELECT unaccent('É')", "CREATE TABLE words (word text DEFAULT unaccent('É'))",
            "CREATE FUNCTION own.unaccent(text) RETURNS text RETURN 'own'", ("SELECT unaccent('É')", "ERROR 42883"),
            ("TABLE shown", "E"), ("INSERT INTO words DEFAULT VALUES RETURNING word", "E"))


@case("wrong", "DRIVER-408")
def view_cannot_join_using_citext_that_is_off_the_path(f):
    view = "CREATE VIEW pairs AS SELECT count(*) FROM codes a JOIN codes b USING (c)"
    session(f, "CREATE SCHEMA extensions", "CREATE EXTENSION citext SCHEMA extensions", "CREATE TABLE codes (c extensions.citext)",
            "INSERT INTO codes VALUES ('A'), ('a')", (view, "ERROR 0A000"), "SET search_path = public, extensions", view,
            "RESET search_path", "CREATE VIEW again AS TABLE pairs", ("TABLE again", "4"))


def upsert_by_a_comparison(f, path):
    upserts = ["INSERT INTO codes VALUES ('A', 1) ON CONFLICT (n) WHERE c = 'A' DO NOTHING", "INSERT INTO codes VALUES ('A', 2) ON CONFLICT (nullif(c, 'z')) DO NOTHING"]
    same_as_postgresql(f, "CREATE SCHEMA extensions", "CREATE EXTENSION citext SCHEMA extensions", f"SET search_path = {path}",
                       "CREATE TABLE codes (c extensions.citext, n int)", "CREATE UNIQUE INDEX ON codes (n) WHERE c = 'A'",
                       "CREATE UNIQUE INDEX ON codes (nullif(c, 'z'))", *upserts * 2, "TABLE codes")


@case("stuck", "POINTS-2")
def upsert_finds_an_index_that_compares_citext_off_the_path(f):
    upsert_by_a_comparison(f, "public")


@case("held", "POINTS-2")
def upsert_finds_an_index_that_compares_citext_on_the_path(f):
    upsert_by_a_comparison(f, "public, extensions")


def check_with_case(f, body, *settings, path=""):
    depot = f.add("depot")
    depot.run(["CREATE SCHEMA extensions", "CREATE EXTENSION citext SCHEMA extensions",
               f"CREATE FUNCTION is_allowed(c extensions.citext) RETURNS bool IMMUTABLE LANGUAGE plpgsql {body}",
               "CREATE TABLE codes (c extensions.citext CHECK (is_allowed(c)))", *settings])
    tablet = f.add("tablet", [depot], (1,))
    f.sync()
    tablet.rows(f"{path} INSERT INTO codes VALUES ('A')")
    f.sync()
    f.expect(not (found := listed(depot)), f"unlisted: {found}")


@case("wrong", "POINTS-6")
def row_that_passes_a_functions_comparison_of_citext_off_the_path_is_not_listed(f):
    check_with_case(f, "AS $$BEGIN RETURN c <> 'a'; END$$")


@case("held", "POINTS-6")
def row_that_passes_a_function_with_its_own_search_path_is_not_listed(f):
    check_with_case(f, "SET search_path = public AS $$BEGIN RETURN c <> 'a'; END$$")


ON_THE_PATH = "DO $$BEGIN EXECUTE format('ALTER DATABASE %I SET search_path = public, extensions', current_database()); END$$"


@case("wrong", "POINTS-6")
def row_that_passes_since_its_session_took_citext_off_the_path_is_not_listed(f):
    check_with_case(f, "AS $$BEGIN RETURN c <> 'a'; END$$", ON_THE_PATH, path="SET search_path = public;")


def expect_late_codes(f, wanted, *settings):
    depot, tablet = f.pair("CREATE SCHEMA extensions", "CREATE EXTENSION citext SCHEMA extensions", "CREATE TABLE codes (c extensions.citext)",
                           "CREATE FUNCTION is_allowed(c extensions.citext) RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN c <> 'a'; END$$", *settings)
    tablet.cut()
    tablet.rows("INSERT INTO codes VALUES ('A'), ('a'), ('b')")
    depot.rows("ALTER TABLE codes ADD CHECK (is_allowed(c))")
    tablet.heal()
    f.sync()
    for node in (depot, tablet):
        f.expect((found := sorted(it[0] for it in node.rows("SELECT row_data->>'c' FROM siding.conflicts"))) == wanted, f"listed: {found}")


@case("wrong", "POINTS-6")
def late_row_is_compared_with_case_if_citext_is_off_the_databases_path(f):
    expect_late_codes(f, ["a"])


@case("held", "POINTS-6")
def late_row_is_compared_without_case_if_citext_is_on_the_databases_path(f):
    expect_late_codes(f, ["A", "a"], ON_THE_PATH)
