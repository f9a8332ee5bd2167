"""SQLAlchemy sends the constants of an upsert's `index_where` as parameters, with asyncpg and psycopg 3."""
import psycopg
from rig import case, connect
from steps_photos import postgres
from steps_queries import same_as_postgresql


def upsert_on_a_partial_key(f, state, arguments):
    with postgres() as (_, theirs), connect(f.add("depot").port) as ours:
        for conn in theirs, ours:
            conn.execute("CREATE TABLE jobs (line int, state text); CREATE UNIQUE INDEX ON jobs (line) WHERE state = 'open'")
        upsert = f"INSERT INTO jobs VALUES (1, 'open') ON CONFLICT (line) WHERE state = {state} DO NOTHING"
        theirs.execute(upsert, arguments)
        try:
            ours.execute(upsert, arguments)
        except psycopg.Error as error:
            f.expect(False, f"as-postgresql: {error.sqlstate} {error}")


@case("promise", "DRIVER-208")
def upsert_finds_a_partial_key_by_a_parameter(f):
    """The index is chosen at Parse, and in PostgreSQL once the value is known."""
    upsert_on_a_partial_key(f, "%s", ["open"])


@case("held", "DRIVER-208")
def upsert_finds_a_partial_key_by_a_literal(f):
    upsert_on_a_partial_key(f, "'open'", None)


@case("promise", "DRIVER-208")
def each_run_of_an_upsert_chooses_its_key(f):
    same_as_postgresql(
        f, "CREATE TABLE jobs (line int, state varchar(9), crew int, form jsonb)",
        *(f"CREATE UNIQUE INDEX ON jobs {key}" for key in ["(line) WHERE state = 'open' OR crew > 5", "((form ->> 'id'))", "(crew) WHERE line IS NOT NULL"]),
        "PREPARE by_state AS INSERT INTO jobs VALUES (1, 'open') ON CONFLICT (line) WHERE crew > 5 OR state = $1 DO NOTHING",
        """PREPARE by_form AS INSERT INTO jobs (form) VALUES ('{"id": 1}') ON CONFLICT ((form ->> $1)) DO NOTHING""",
        *(f"EXECUTE {call}" for call in ["by_state('open')", "by_state('shut')", "by_form('id')", "by_form('name')"] * 2),
        *["INSERT INTO jobs VALUES (2, 'shut', 1) ON CONFLICT (crew) WHERE NOT (line IS NULL) DO NOTHING"] * 2)
