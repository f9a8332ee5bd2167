"""What a collated argument must not do to the function's other parameters."""
from rig import case
from steps_queries import same_as_postgresql

CASELESS = "CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)"


def close_an_account(f, collation):
    same_as_postgresql(
        f, CASELESS, f"CREATE TABLE accounts (login name, email text {collation})", "INSERT INTO accounts VALUES ('Ann', 'a'), ('ann', 'b')",
        "CREATE FUNCTION shut(who name, notify text) RETURNS void LANGUAGE plpgsql AS 'BEGIN DELETE FROM accounts WHERE login = who; END'",
        "SELECT shut(login, email) FROM accounts WHERE email = 'a'", "TABLE accounts")


@case("loss", "TOOLS-301")
def name_parameter_compares_by_bytes_beside_a_caseless_column(f):
    close_an_account(f, "COLLATE caseless")


@case("held", "TOOLS-301")
def name_parameter_compares_by_bytes_beside_a_plain_column(f):
    close_an_account(f, "")


@case("wrong", "TOOLS-301")
def literal_for_a_caseless_domain_stays_caseless_beside_a_collated_column(f):
    same_as_postgresql(
        f, CASELESS, "CREATE DOMAIN email AS text COLLATE caseless", 'CREATE TABLE notes (body text COLLATE "und-x-icu")', "INSERT INTO notes VALUES ('')",
        "CREATE FUNCTION is_ann(who email, note text) RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN who = 'ann'; END$$",
        "SELECT is_ann('ANN', body) FROM notes")


def label_parts(f, collation, constraint):
    same_as_postgresql(
        f, "CREATE DOMAIN code AS text", f"CREATE TABLE parts (id int, title text {collation})", "CREATE TABLE codes (id int, code code)",
        "INSERT INTO parts VALUES (1, 'bolt'), (2, 'nut')", "INSERT INTO codes VALUES (1, 'old')", f"ALTER DOMAIN code {constraint}",
        "CREATE FUNCTION label(code, text) RETURNS text RETURN coalesce($1, $2)",
        "SELECT label(code, title) FROM parts LEFT JOIN codes USING (id) ORDER BY id")


@case("promise", "TOOLS-302")
def null_of_an_outer_join_passes_as_its_domain_beside_a_collated_column(f):
    label_parts(f, 'COLLATE "und-x-icu"', "SET NOT NULL")


@case("promise", "TOOLS-302")
def value_from_before_a_check_passes_as_its_domain_beside_a_collated_column(f):
    label_parts(f, 'COLLATE "und-x-icu"', "ADD CHECK (VALUE <> 'old') NOT VALID")


@case("held", "TOOLS-302")
def null_of_an_outer_join_passes_as_its_domain_beside_a_plain_column(f):
    label_parts(f, "", "SET NOT NULL")


@case("wrong", "TOOLS-301")
def parameters_inherit_only_a_collation_that_the_arguments_agree_on(f):
    bodies = ["sql AS $$SELECT concat($1 = 'ann'::text, $2 < 'B')$$", "plpgsql AS $$BEGIN RETURN concat($1 = 'ann'::text, $2 < 'B'); END$$"]
    seconds = ["'a'", "sorted", "'a' COLLATE \"und-x-icu\"", "lower('a' COLLATE \"und-x-icu\")"]
    calls = [f"SELECT seen({first}, {second}) FROM t" for first in ("'ANN'", "plain", "login", "mail") for second in seconds]
    same_as_postgresql(
        f, CASELESS, "CREATE DOMAIN email AS text COLLATE caseless",
        'CREATE TABLE t (plain text, login name, mail email, sorted text COLLATE "und-x-icu")', "INSERT INTO t VALUES ('ANN', 'ANN', 'ANN', 'a')",
        *(sql for kind in ("text", "name", "email") for body in bodies
          for sql in (f"CREATE FUNCTION seen({kind}, text) RETURNS text LANGUAGE {body}", *(f"{it} -- {kind}" for it in calls), "DROP FUNCTION seen")))


@case("promise", "TOOLS-302")
def no_kind_of_body_checks_a_domain_argument_again(f):
    bodies = ["RETURN concat($1, $2)", "LANGUAGE sql AS 'SELECT concat($1, $2)'", "LANGUAGE plpgsql AS 'BEGIN RETURN concat($1, $2); END'",
              "LANGUAGE plpgsql AS $$DECLARE r text; BEGIN EXECUTE 'SELECT concat($1, $2)' INTO r USING $1, $2; RETURN r; END$$"]
    same_as_postgresql(
        f, "CREATE DOMAIN code AS text", 'CREATE TABLE t (code code, title text COLLATE "und-x-icu")', "INSERT INTO t VALUES ('old', 'a')",
        "ALTER DOMAIN code ADD CHECK (VALUE <> 'old') NOT VALID",
        *(sql for body in bodies for sql in (f"CREATE OR REPLACE FUNCTION label(code, text) RETURNS text {body}", "SELECT label(code, title) FROM t")))


@case("wrong", "TOOLS-301")
def bytewise_column_does_not_yield_and_a_repeated_clause_prevails(f):
    bodies = ["sql AS $$SELECT concat($1 = 'ann', $2 = 'ann')$$", "plpgsql AS $$BEGIN RETURN concat($1 = 'ann', $2 = 'ann'); END$$"]
    arguments = ["code, mail", "mail, code", "code || '', mail", "code, mail COLLATE caseless", 'plain COLLATE "C", mail', "plain, mail",
                 "length(code)::text, mail", "login, mail COLLATE caseless", "b => mail COLLATE caseless, a => code"]
    same_as_postgresql(
        f, CASELESS, 'CREATE TABLE t (plain text, login name, code text COLLATE "C", mail text COLLATE caseless)',
        "INSERT INTO t VALUES ('ANN', 'ANN', 'ANN', 'ANN')",
        *(sql for body in bodies for sql in (f"CREATE OR REPLACE FUNCTION seen(a text, b text) RETURNS text LANGUAGE {body}",
                                             *(f"SELECT seen({it}) FROM t" for it in arguments))))


@case("wrong", "TOOLS-301")
def bytewise_domain_does_not_yield_to_another_argument(f):
    same_as_postgresql(
        f, CASELESS, 'CREATE DOMAIN code AS text COLLATE "C"', "CREATE TABLE t (code code, mail text COLLATE caseless)",
        "INSERT INTO t VALUES ('ANN', '')", "CREATE FUNCTION is_ann(text, text) RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN $1 = 'ann'; END$$",
        "SELECT is_ann(code, mail) FROM t")


@case("wrong", "TOOLS-301")
def bytewise_text_does_not_yield_after_a_subquery_or_as_a_parameter(f):
    body = "RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN $2 = 'ann'; END$$"
    calls = ["is_ann(finer, mail) FROM t", "is_ann(code::text, mail) FROM t", "is_ann(plain::code, mail) FROM t", "is_ann(codes[1], mail) FROM t",
             "is_ann(length(code)::text, mail) FROM t", "is_coded('x', mail) FROM t", "is_coded(plain, mail) FROM t",
             "is_coded(plain, mail COLLATE caseless) FROM t", "is_ann(x, mail) FROM (SELECT bytes || '' AS x, mail FROM t) s",
             "is_ann(a.bytes, a.mail), is_ann(b.bytes, b.mail), is_ann(b.plain, b.mail) FROM w a, w b"]
    same_as_postgresql(
        f, CASELESS, 'CREATE DOMAIN code AS text COLLATE "C"', "CREATE DOMAIN finer AS code",
        'CREATE TABLE t (code code, finer finer, codes code[], bytes text COLLATE "C", plain text, mail text COLLATE caseless)',
        "INSERT INTO t VALUES ('', '', '{a}', '', '', 'ANN')", f"CREATE FUNCTION is_ann(text, text) {body}", f"CREATE FUNCTION is_coded(code, text) {body}",
        *(f"WITH w AS MATERIALIZED (TABLE t) SELECT {it}" for it in calls))
