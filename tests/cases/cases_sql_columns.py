"""Sequences, casts and triggers that fill a column."""

from rig import case, expected_failure, listed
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


@expected_failure
@case("wrong", "STRICT-130")
def new_sequence_that_no_column_owns_repeats_tickets(f):
    replace_a_sequence(f)


@case("held", "STRICT-130")
def new_sequence_that_its_column_owns_repeats_no_tickets(f):
    replace_a_sequence(f, "ALTER SEQUENCE new OWNED BY jobs.ticket")


STAFF = ["CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)",
         "CREATE TABLE staff (name text COLLATE caseless)", "CREATE TABLE visits (name text)", "INSERT INTO staff VALUES ('Ann')", "INSERT INTO visits VALUES ('Ann')"]


@expected_failure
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
