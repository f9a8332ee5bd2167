"""What the check after a fork makes of each kind of definition. cases_schema_pairs.py has the commonest ones."""
from pathlib import Path

from rig import answer, case, connect
from steps_schema import apart, constant_function, expect_checked, take_schema

SKIP = "CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'"
JOBS = ["CREATE TABLE jobs (id int, mm int)", "INSERT INTO jobs VALUES (1, 5)"]


@case("wrong", "DEFAULT-6")
def rule_that_has_lost_what_it_uses_vanishes_unlisted(f):
    """One depot drops a column, a parent and a function, while another builds on them."""
    depots = apart(f, [*JOBS, "CREATE TABLE crews (id int PRIMARY KEY); INSERT INTO crews VALUES (1)", SKIP], ["ALTER TABLE jobs DROP mm", "DROP TABLE crews", "DROP FUNCTION skip"],
                   ["ALTER TABLE jobs ADD UNIQUE (id, mm), ADD CHECK (mm > id), ADD FOREIGN KEY (id) REFERENCES crews",
                    "ALTER TABLE jobs ADD cm int NOT NULL GENERATED ALWAYS AS (mm / 10) STORED", "CREATE INDEX by_cm ON jobs (cm)",
                    "CREATE TRIGGER skip BEFORE INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION skip()",
                    "CREATE VIEW short AS SELECT cm FROM jobs", "CREATE VIEW shorter AS TABLE short", "CREATE FUNCTION longest() RETURNS int RETURN (SELECT max(mm) FROM jobs)",
                    "ALTER TABLE jobs ALTER id SET DEFAULT longest()"])
    expect_checked(f, depots, ["UNIQUE (id, mm)", "CHECK ((mm > id))", "REFERENCES public.crews(id)", "ADD cm integer", "INDEX by_cm", "TRIGGER skip", "VIEW public.short ",
                               "VIEW public.shorter", "FUNCTION public.longest", "SET DEFAULT public.longest()"], [("INSERT INTO jobs VALUES (2) RETURNING *", [("2",)])])


@case("stuck", "DEFAULT-6")
def trigger_or_operator_class_does_not_fit_a_new_type(f):
    """A view that still fits gets the new type, and so does the view over it."""
    depots = apart(f, [*JOBS, SKIP, "ALTER TABLE jobs ADD tags jsonb"], ["ALTER TABLE jobs ALTER mm TYPE text, ALTER tags TYPE text"],
                   ["CREATE TRIGGER skip BEFORE INSERT ON jobs FOR EACH ROW WHEN (NEW.mm < 0) EXECUTE FUNCTION skip()", "CREATE INDEX by_tag ON jobs USING gin (tags)",
                    "CREATE VIEW sizes (size) AS SELECT mm FROM jobs", "CREATE VIEW all_sizes AS TABLE sizes"])
    expect_checked(f, depots, ["TRIGGER skip", "INDEX by_tag"],
                   [("INSERT INTO jobs VALUES (2, 'wide')", "INSERT 0 1"), ("SELECT size, pg_typeof(size)::text FROM all_sizes", [("5", "text")])])


@case("loss", "DEFAULT-6")
def column_outlasts_its_row_type(f):
    """One depot stores whole rows of two tables, while another drops one and alters the other. The values stay."""
    depots = apart(f, [*JOBS, "CREATE TABLE crews (id int, name text)", "CREATE TABLE vans (id int, plate text)"], ["DROP TABLE crews", "ALTER TABLE vans DROP id, ADD seats int, ADD doors int"],
                   ["ALTER TABLE jobs ADD crew crews, ADD helpers crews[], ADD van vans, ADD spares vans[]", "CREATE DOMAIN hired AS vans", "CREATE TYPE trip AS (van hired, km int)",
                    "ALTER TABLE jobs ADD trip trip", """UPDATE jobs SET trip = '("(5,EF)",9)'""",
                    """UPDATE jobs SET crew = (1, 'north'), helpers = '{"(2,south)"}', van = (3, 'AB 12'), spares = '{"(4,CD)"}'"""])
    expect_checked(f, depots, ["ALTER van TYPE", "ALTER spares TYPE", "ALTER trip TYPE"],
                   [("SELECT (crew).name, helpers[1].id, (van).plate, spares[1].id, (trip).van.plate FROM jobs", [("north", "2", "AB 12", "4", "EF")])])


@case("promise", "DEFAULT-6")
def foreign_key_meets_a_deferrable_key(f):
    """One depot makes a parent's key anew, as one that no foreign key may use."""
    depots = apart(f, [*JOBS, "ALTER TABLE jobs ADD PRIMARY KEY (id)"], ["ALTER TABLE jobs DROP CONSTRAINT jobs_pkey, ADD PRIMARY KEY (id) DEFERRABLE"],
                   ["CREATE TABLE notes (job int REFERENCES jobs)"])
    expect_checked(f, depots, ["notes_job_fkey"])


@case("loss", "DEFAULT-6")
def failed_generated_column_has_stored_values(f):
    """Both depots add one column, and only one as generated. The other's values stay when the expression goes."""
    depots = apart(f, JOBS, ["ALTER TABLE jobs ADD cm int", "UPDATE jobs SET cm = 7", "ALTER TABLE jobs ALTER mm TYPE text"],
                   ["ALTER TABLE jobs ADD cm int GENERATED ALWAYS AS (mm / 10) STORED"])
    expect_checked(f, depots, ["ADD cm integer"], [("TABLE jobs", [("1", "5", "7")])])


@case("wrong", "SCHEMA-243")
def every_user_of_a_dropped_function_calls_its_successor(f):
    """Those of a function whose namesake cannot take the call are dropped."""
    uses = """CREATE DOMAIN {0}_mph AS int DEFAULT {0}(1) CHECK (VALUE = {0}(1)); CREATE FUNCTION via_{0}() RETURNS int RETURN {0}(1);
              CREATE TABLE {0}_lines (a {0}_mph, b int DEFAULT {0}(1) CHECK (b = {0}(b)), c int GENERATED ALWAYS AS ({0}(b)) STORED)"""
    depots = apart(f, [constant_function(name, "n int", 60) for name in ("same", "other")], [uses.format("same"), uses.format("other")],
                   ["DROP FUNCTION same, other", constant_function("same", "n int", 20), constant_function("other", "n date", 20)])
    expect_checked(f, depots, ["other_mph SET DEFAULT", "other_mph ADD CONSTRAINT", "via_other", "ALTER b SET DEFAULT", "other_lines_b_check", "ADD c integer"],
                   [("INSERT INTO same_lines DEFAULT VALUES RETURNING *, via_same()", [("20",) * 4]), ("INSERT INTO other_lines DEFAULT VALUES RETURNING *", [(None, None)])])


@case("promise", "DEFAULT-6")
def serial_column_meets_a_move_to_another_schema(f):
    """Its sequence follows the table."""
    depots = apart(f, [*JOBS, "CREATE SCHEMA old"], ["ALTER TABLE jobs SET SCHEMA old"], ["ALTER TABLE jobs ADD number serial"])
    expect_checked(f, depots, [], [("SELECT pg_get_serial_sequence('old.jobs', 'number')", [("old.jobs_number_seq",)])])


@case("promise", "DEFAULT-6")
def identity_outgrows_its_column(f):
    """One depot narrows the column, while another gives its sequence a wider bound."""
    depots = apart(f, ["CREATE TABLE jobs (id int GENERATED ALWAYS AS IDENTITY)"], ["ALTER TABLE jobs ALTER id TYPE smallint"], ["ALTER TABLE jobs ALTER id SET MAXVALUE 40000"])
    expect_checked(f, depots, ["ALWAYS AS IDENTITY"])


@case("loss", "DEFAULT-6")
def table_becomes_a_materialized_view(f):
    """The depots create one of each under one name. They must stay two."""
    depots = apart(f, [], JOBS, ["CREATE MATERIALIZED VIEW jobs AS SELECT 1 AS total"])
    expect_checked(f, depots, [], [("SELECT relkind::text, relnatts FROM pg_class WHERE relname LIKE 'jobs%' ORDER BY 1", [("m", "1"), ("r", "2")])])


@case("held")
def check_changes_nothing_in_a_sound_schema(f):
    """The schema has every kind of definition, and an index whose function only its author's search_path can write out."""
    depot = f.add("depot")
    with connect(depot.port) as conn:
        conn.execute((Path(__file__).parent.parent / "clients/schema.sql").read_text())
    depot.run(["CREATE SCHEMA hidden", "SET search_path = hidden", constant_function("widest", "", 1445), constant_function("slack", "mm int", "widest() - mm"),
               "CREATE TABLE gauges (mm int)", "CREATE UNIQUE INDEX ON gauges (slack(mm))"])
    take_schema(depot)
    f.expect(not (entries := answer(depot, "TABLE siding.conflicts")), f"nothing-dropped: {entries}")


@case("wrong", "SCHEMA-302")
def check_binds_anew_only_what_calls_a_replaced_function(f):
    """The others keep the values that their author's time zone and search path gave them."""
    function = "CREATE OR REPLACE FUNCTION {} IMMUTABLE LANGUAGE sql AS $$ SELECT {} $$".format
    schema = ["CREATE SCHEMA own", "SET search_path = own; SET TimeZone = 'Asia/Tokyo'",
              function("public.step(int) RETURNS int", "0"), function("step(int) RETURNS int", "$1 + 1"), function("next(int) RETURNS int", "step($1)"),
              function("is_late(timestamptz) RETURNS bool", "$1 > '2020-01-01 12:00'"),
              function("public.factor() RETURNS int", "1"), function("public.scaled(int) RETURNS int", "$1 * public.factor()"),
              """CREATE TABLE t (a int, at timestamptz DEFAULT '2020-01-01 13:00',
                 b int GENERATED ALWAYS AS (own.next(a)) STORED, c bool GENERATED ALWAYS AS (is_late(at)) STORED)""",
              "CREATE UNIQUE INDEX ON t (own.next(a))", "INSERT INTO t VALUES (1), (2)"]
    depots = apart(f, schema, ["ALTER TABLE own.t ADD d int GENERATED ALWAYS AS (scaled(a)) STORED"], [function("factor() RETURNS int", "10")])
    f.settle()
    for depot in depots:
        got = depot.rows("SELECT b, c, d FROM own.t ORDER BY a"), depot.rows("SELECT kind FROM siding.conflicts")
        f.expect(got == ([(2, True, 10), (3, True, 20)], []), f"unchanged: {depot.name} has {got}")
