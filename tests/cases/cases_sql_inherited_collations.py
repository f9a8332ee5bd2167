"""Where a function does not inherit the collation of its arguments, and what it keeps where it does."""
from rig import case
from steps_queries import same_as_postgresql

DELETE = "DELETE FROM tags WHERE tag = $1"


def delete_by_function(f, body):
    same_as_postgresql(
        f, "CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)",
        "CREATE TABLE staff (name text COLLATE caseless)", "INSERT INTO staff VALUES ('Ann')",
        "CREATE TABLE tags (tag text PRIMARY KEY)", "INSERT INTO tags VALUES ('Ann'), ('ann')",
        f"CREATE FUNCTION forget(text) RETURNS void {body}", "SELECT forget(name) FROM staff", "TABLE tags")


@case("loss", "DRIVER-231")
def atomic_body_keeps_the_collations_of_its_creation(f):
    delete_by_function(f, f"BEGIN ATOMIC {DELETE}; END")


@case("wrong", "DRIVER-231")
def returned_expression_keeps_the_collations_of_its_creation(f):
    same_as_postgresql(f, "CREATE FUNCTION is_early(text) RETURNS bool IMMUTABLE RETURN $1 < 'S'", """SELECT is_early('a' COLLATE "und-x-icu")""")


@case("held", "DRIVER-231")
def quoted_body_inherits_its_arguments_collation(f):
    delete_by_function(f, f"LANGUAGE sql AS '{DELETE}'")


@case("loss", "DRIVER-232")
def parameter_of_execute_has_the_default_collation(f):
    delete_by_function(f, f"LANGUAGE plpgsql AS $$BEGIN EXECUTE '{DELETE}' USING $1; END$$")


@case("held", "DRIVER-232")
def variable_in_a_static_statement_has_the_calls_collation(f):
    delete_by_function(f, f"LANGUAGE plpgsql AS $$BEGIN {DELETE}; END$$")


def call_an_overload(f, collation):
    same_as_postgresql(
        f, "CREATE DOMAIN code AS text", "CREATE FUNCTION kind(code) RETURNS text RETURN 'code'", "CREATE FUNCTION kind(text) RETURNS text RETURN 'text'",
        "CREATE FUNCTION label(part code, note text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN kind(part); END'", f"SELECT label('a', 'b' {collation})")


@case("wrong", "DRIVER-233")
def parameter_keeps_its_domain_beside_a_collated_argument(f):
    call_an_overload(f, 'COLLATE "und-x-icu"')


@case("held", "DRIVER-233")
def parameter_keeps_its_domain_beside_a_plain_argument(f):
    call_an_overload(f, "")


@case("wrong", "DRIVER-233")
def domain_variable_is_checked_under_its_own_collation(f):
    same_as_postgresql(
        f, "CREATE DOMAIN early AS text NOT NULL CHECK (VALUE < 'S')", "CREATE DOMAIN earlier AS early CHECK (VALUE <> 'R')",
        """CREATE FUNCTION fit(x text) RETURNS text LANGUAGE plpgsql AS $$DECLARE a earlier = 'B'; many earlier[] = '{B}'; by_bytes bool; BEGIN
           EXECUTE 'SELECT $1 < chr(97)' INTO by_bytes USING a; a = x; RETURN concat(by_bytes, a < 'a', many[1] < 'a', pg_typeof(a), pg_typeof(many)); END$$""",
        *(f"""SELECT fit({value} COLLATE "und-x-icu")""" for value in ("'C'", "'c'", "'R'", "NULL")))
