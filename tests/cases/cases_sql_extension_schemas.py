"""An extension is in a schema of its own, which is not on the search path."""
from rig import case, expected_failure
from steps_photos import postgres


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


@expected_failure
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
