"""Sequences, casts and triggers that fill a column."""

from rig import case, listed
from steps_queries import same_as_postgresql
from steps_schema import differs_from_postgresql


def replace_a_sequence(f, *more):
    """The tickets have no unique index."""
    add = "CREATE OR REPLACE FUNCTION add_job() RETURNS void LANGUAGE sql AS $$INSERT INTO jobs (ticket) VALUES (nextval('{}'))$$"
    depot, tablet = f.pair("CREATE TABLE jobs (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), ticket int)", "CREATE SEQUENCE old AS int", add.format("old"))
    tablet.rows("SELECT add_job() FROM generate_series(1, 20)")
    f.sync()
    tablet.cut()
    tablet.rows("SELECT add_job() FROM generate_series(1, 100)")
    depot.run(["CREATE SEQUENCE new AS int", *more, add.format("new"), "SELECT setval('new', max(ticket)) FROM jobs"])
    tablet.heal()
    f.sync()
    tablet.rows("SELECT add_job() FROM generate_series(1, 50)")
    repeats = tablet.one("SELECT count(*) - count(DISTINCT ticket) FROM jobs")
    f.expect(not repeats, f"no-collision: {repeats} of 50 tickets were handed out before, and {listed(tablet)} is listed")


@case("wrong", "STRICT-130")
def new_sequence_that_no_column_owns_repeats_tickets(f):
    replace_a_sequence(f)


@case("held", "STRICT-130")
def new_sequence_that_its_column_owns_repeats_no_tickets(f):
    replace_a_sequence(f, "ALTER SEQUENCE new OWNED BY jobs.ticket")


STAFF = ["CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)",
         "CREATE TABLE staff (name text COLLATE caseless)", "CREATE TABLE visits (name text)", "INSERT INTO staff VALUES ('Ann')", "INSERT INTO visits VALUES ('Ann')"]


@case("wrong", "SUSPECT-4")
def cast_to_char_drops_a_columns_collation(f):
    differs_from_postgresql(f, STAFF, "SELECT name FROM staff WHERE name::char(3) = 'ann'", [("Ann",)])


@case("held", "SUSPECT-4")
def cast_to_varchar_keeps_a_columns_collation(f):
    differs_from_postgresql(f, STAFF, "SELECT name FROM staff WHERE name::varchar(3) = 'ann'", [("Ann",)])


def add_a_lexeme_by_hand(f, columns):
    differs_from_postgresql(f, [
        "CREATE TABLE reports (body text, words tsvector)",
        f"CREATE TRIGGER words BEFORE INSERT OR UPDATE {columns} ON reports FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.english', body)",
        "INSERT INTO reports VALUES ('broken rail')", "UPDATE reports SET words = words || 'urgent'::tsvector",
    ], "SELECT words FROM reports", [("'broken':1 'rail':2 'urgent'",)])


@case("wrong", "SUSPECT-5")
def search_trigger_overwrites_an_update_of_its_own_column(f):
    """PostgreSQL computes the column again only if the statement sets a text column."""
    add_a_lexeme_by_hand(f, "")


@case("held", "SUSPECT-5")
def search_trigger_of_the_text_alone_leaves_an_update_of_its_own_column(f):
    add_a_lexeme_by_hand(f, "OF body")


@case("wrong", "SUSPECT-4")
def padded_texts_with_collations_answer_as_in_postgresql(f):
    same_as_postgresql(
        f, *STAFF, "INSERT INTO staff VALUES ('ann '), ('Bo'), ('al')", "INSERT INTO visits VALUES ('al'), ('Bo ')",
        "CREATE TABLE badges AS SELECT name::char(4) FROM staff", "CREATE INDEX ON badges (name)",
        'CREATE TABLE codes (code char(3) COLLATE caseless PRIMARY KEY, loose bpchar COLLATE "en-x-icu")',
        "INSERT INTO codes VALUES ('a', 'x '), ('B', 'x'), ('c', 'X')", "INSERT INTO codes VALUES ('A ')",
        "CREATE TABLE uses (code char(5) COLLATE caseless REFERENCES codes, plain text COLLATE caseless REFERENCES codes)",
        "INSERT INTO uses VALUES ('b', 'A')", "INSERT INTO uses VALUES ('z')", "DELETE FROM codes WHERE code = 'b'", "DELETE FROM codes WHERE code = 'a'",
        "SELECT name, length(name), octet_length(name), name || '.', upper(name), pg_typeof(name) FROM badges WHERE name = 'BO'",
        "SELECT lower(name), count(*) FROM badges GROUP BY name ORDER BY name", "SELECT min(name), max(name) FROM badges",
        "SELECT count(DISTINCT loose) FROM codes", "SELECT count(*) FROM codes GROUP BY loose ORDER BY loose",
        "SELECT count(*) FROM badges JOIN staff USING (name)", "SELECT count(*) FROM badges b JOIN visits v ON b.name = v.name::char(9)",
        "SELECT count(*) FROM badges WHERE name IN ('ANN', 'bo  ') OR name = ANY ('{AL}')", "SELECT count(*) FROM codes WHERE loose LIKE 'x_'",
        'SELECT name::char(3) COLLATE "en-x-icu" FROM visits ORDER BY 1', "SELECT count(*) FROM staff WHERE (name COLLATE \"C\")::char(3) = 'Ann'",
        "SELECT array_agg(code ORDER BY code), json_agg(code ORDER BY code), 'b' = ANY (array_agg(code)) FROM codes",
        "ALTER TABLE visits ALTER name TYPE char(4) COLLATE caseless", "ALTER TABLE visits ADD CHECK (name <> 'no ')", "INSERT INTO visits VALUES ('NO')",
        "TABLE visits ORDER BY 1", 'ALTER TABLE visits ALTER name TYPE char(4) COLLATE "C"', "TABLE visits ORDER BY 1")


@case("wrong", "DRIVER-25")
def each_row_of_a_list_has_its_own_collation(f):
    same_as_postgresql(f, *STAFF, *(f"SELECT (name, 1) {test} (('{first}' COLLATE \"C\", 1), ('{second}', 1)) FROM staff"
                                    for test in ("IN", "NOT IN") for first, second in [("ann", "bo"), ("bo", "ann")]))


@case("wrong", "DRIVER-24")
def schema_of_an_operator_chooses_between_text_and_citext(f):
    same_as_postgresql(f, "CREATE EXTENSION citext", "SELECT 'a' OPERATOR(public.=) 'A', 'a'::citext OPERATOR(pg_catalog.=) 'A', 'a' OPERATOR(public.~~) 'A'")


@case("wrong", "SUSPECT-4")
def cast_to_citext_keeps_a_columns_order(f):
    differs_from_postgresql(f, [*STAFF, "CREATE EXTENSION citext", "INSERT INTO staff VALUES ('Ábel')"], "SELECT min(name::citext) FROM staff", [("Ábel",)])


@case("wrong", "SUSPECT-4")
def names_and_caseless_texts_with_collations_answer_as_in_postgresql(f):
    queries = [
        "SELECT lower(name) FROM staff ORDER BY name::{}, 1", "SELECT count(DISTINCT name::{}) FROM staff", "SELECT min(name::{0}), max(name::{0}) FROM staff",
        "SELECT count(*) FROM staff WHERE name::{}::text = 'ann'", "SELECT count(*) FROM staff a JOIN staff b ON a.name::{0} = b.name::{0}",
        "SELECT count(*) FROM staff a, visits b WHERE a.name::{0} < b.name::{0}", "SELECT (array_agg(name::{0} ORDER BY name::{0}))[1] FROM staff",
        "SELECT min(n) FROM staff, unnest(ARRAY[name]::{}[]) n", 'SELECT name FROM visits ORDER BY (name COLLATE "en-x-icu")::{}',
        "SELECT count(*) FROM visits WHERE name::{} COLLATE \"en-x-icu\" LIKE 'é%'",
        "CREATE TABLE of_{0} AS SELECT name::{0} FROM staff", "CREATE INDEX ON of_{} (name)", "SELECT name FROM of_{} ORDER BY name LIMIT 1",
        "SELECT count(*) FROM of_{} WHERE name = 'ANN' COLLATE caseless", "SELECT count(*) FROM of_{} WHERE name > 'B' COLLATE caseless",
        'CREATE TABLE key_{0} (id {0} COLLATE "en-x-icu" PRIMARY KEY, boss {0} COLLATE "en-x-icu" REFERENCES key_{0})',
        "INSERT INTO key_{} SELECT name FROM visits", "INSERT INTO key_{} VALUES ('ANN')", "TABLE key_{} ORDER BY 1",
        "SELECT id FROM key_{} WHERE id LIKE 'z%'", "ALTER TABLE of_{0} ALTER name TYPE {0}", "SELECT name FROM of_{} ORDER BY name DESC LIMIT 1"]
    same_as_postgresql(f, *STAFF, "CREATE EXTENSION citext", "INSERT INTO staff VALUES ('Ábel'), ('ANN'), ('bo'), ('Cy')", "INSERT INTO visits VALUES ('Émile'), ('zed')",
                       *(query.format(target) for target in ("citext", "name") for query in queries), "INSERT INTO key_citext VALUES ('b', 'ZED')")


@case("wrong", "STRICT-130")
def new_sequence_that_no_column_owns_repeats_borrowed_tickets(f):
    """The sequences are so small that the tablets live on loans. None may get a value that another has had."""
    depot, first = f.pair("CREATE SEQUENCE old AS smallint")
    taken = {tablet: set() for tablet in (first, f.add("second", [depot], (2,)), f.add("third", [depot], (3,)))}
    for name in ("old", "new"):
        f.sync()
        for tablet in [*taken] * 40:
            taken[tablet].update(tablet.rows(f"SELECT nextval('{name}') FROM generate_series(1, 15)"))
        depot.run(["CREATE SEQUENCE IF NOT EXISTS new AS smallint", "SELECT setval('new', 1000)"])
    repeats = sum(map(len, taken.values())) - len(set.union(*taken.values()))
    f.expect(not repeats, f"no-collision: {repeats} tickets were handed out before")


@case("wrong", "DRIVER-290")
def functions_inherit_the_collation_of_their_arguments(f):
    def define(head, body, language="plpgsql"):
        return f"CREATE FUNCTION {head} IMMUTABLE LANGUAGE {language} AS $${body}$$"
    calls = ["eq({}, 'ann')", "eq({} COLLATE \"C\", 'ann')", "is_ann({})", "locals({})", "any_is_ann('x', {})", "any_is_ann(VARIADIC ARRAY[{}])", "checked({})",
             "(SELECT min(n) FROM with_others({}) n)", "(SELECT min(n) FROM numbered({}))", "(split({})).is_same", "(split({})).copy = 'ann'", "nested({})"]
    same_as_postgresql(
        f, *STAFF, "CREATE DOMAIN short AS text CHECK (length(VALUE) < 4)", define("eq(x text, y text) RETURNS bool", "SELECT x = y", "sql"),
        define("is_ann(x varchar, y text = 'ann') RETURNS bool", "BEGIN RETURN x = y; END"),
        define("locals(x text) RETURNS text", "DECLARE a text = 'a'; b visits.name%TYPE = 'b'; c short = 'c'; BEGIN RETURN concat(a = 'A', b = 'B', c = 'C'); END"),
        define("any_is_ann(VARIADIC x text[]) RETURNS bool", "SELECT 'ann' = ANY (x)", "sql"), define("checked(x short) RETURNS bool", "BEGIN RETURN x = 'ann'; END"),
        define("with_others(x text) RETURNS SETOF text", "BEGIN RETURN NEXT x; RETURN QUERY SELECT 'al'; END"),
        define("numbered(x text) RETURNS TABLE (i int, n text)", "VALUES (1, x), (2, 'al')", "sql"),
        define("split(x text, OUT copy text, OUT is_same bool)", "BEGIN copy = 'ANN'; is_same = copy = 'ann'; END"),
        define("nested(x text) RETURNS bool", "BEGIN RETURN eq(x, 'ANN'); END"), define("lesser(text, text) RETURNS text", "SELECT least($1, $2)", "sql"),
        define("spoil(x short) RETURNS text", "BEGIN x = 'too long'; RETURN x; END"),
        "CREATE AGGREGATE first_name(text) (sfunc = lesser, stype = text, initcond = 'Zed')",
        *(f"SELECT {call.format('name')} FROM {table}" for call in calls for table in ("staff", "visits", "staff")), "SELECT spoil(name) FROM staff",
        "ALTER TABLE staff ADD is_chief bool GENERATED ALWAYS AS (eq(name, 'ANN')) STORED, ADD CHECK (NOT is_ann(name, 'bo'))", "INSERT INTO staff VALUES ('BO')",
        "INSERT INTO staff VALUES ('alice')", "TABLE staff ORDER BY 1", "SELECT first_name(name) FROM staff", "SELECT checked(name) FROM staff",
        "INSERT INTO visits VALUES (repeat('x', 99000))", define("all_visits(text) RETURNS SETOF text", "TABLE visits", "sql"),
        "SELECT length(max(n)) FROM staff, all_visits(name) n")
