"""Every pair of everyday changes of the schema, each run on its own depot.

Afterwards the table takes rows and has its values, every view reads, and the dump restores in PostgreSQL. Each pair has a schema of its own, and
a batch of pairs shares one fork."""
import itertools
from concurrent.futures import ThreadPoolExecutor

from rig import answer, by_hand, case
from steps_photos import postgres
from steps_schema import failure_to_restore, take_schema, two_depots

SCHEMA = """
CREATE TYPE sev AS ENUM ('low', 'high'); CREATE DOMAIN km AS int; CREATE SEQUENCE s;
CREATE FUNCTION f(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + 1';
CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p VALUES (1);
CREATE TABLE t (id int NOT NULL DEFAULT (random() * 1e9)::int, a int, b text, e sev, n int NOT NULL DEFAULT 1); INSERT INTO t VALUES (1, 1, '1', 'low', 1)"""

STATEMENTS = [
    "ALTER TABLE t ALTER a TYPE text",
    "ALTER TABLE t ALTER a TYPE bigint",
    "ALTER TABLE t ALTER a TYPE bool USING a>0",
    "ALTER TABLE t ALTER b TYPE int USING b::int",
    "ALTER TABLE t DROP a",
    "ALTER TABLE t RENAME a TO z",
    "ALTER TABLE t ALTER a SET DEFAULT 1",
    "ALTER TABLE t ALTER b SET DEFAULT 'none'",
    "ALTER TABLE t ADD FOREIGN KEY(a) REFERENCES p",
    "ALTER TABLE p ALTER id TYPE text",
    "DROP TABLE p",
    "CREATE VIEW v AS SELECT a+1 AS x, upper(b) FROM t",
    "CREATE VIEW w AS SELECT id FROM p",
    "CREATE MATERIALIZED VIEW m AS SELECT sum(a) FROM t",
    "ALTER TABLE t ADD CHECK(a>0)",
    "CREATE UNIQUE INDEX ON t(f(a))",
    "CREATE OR REPLACE FUNCTION f(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 0; END'",
    "DROP FUNCTION f",
    "ALTER TABLE t ADD g int GENERATED ALWAYS AS (a*2) STORED",
    "ALTER TABLE t ADD z text",
    "ALTER TYPE sev RENAME VALUE 'high' TO 'top'",
    "ALTER TYPE sev ADD VALUE 'top'",
    "ALTER TABLE t ALTER e SET DEFAULT 'high'",
    "ALTER TABLE t ALTER e TYPE text",
    "ALTER TABLE t ALTER n DROP DEFAULT, ALTER n ADD GENERATED ALWAYS AS IDENTITY",
    "ALTER TABLE t ALTER n DROP NOT NULL",
    "ALTER TABLE t ALTER n TYPE numeric",
    "ALTER TABLE t ALTER n SET DEFAULT nextval('s')",
    "ALTER SEQUENCE s OWNED BY p.id",
    "ALTER TABLE t ADD PRIMARY KEY(id)",
    "ALTER TABLE t ALTER id DROP NOT NULL",
    "ALTER TABLE t ADD r p",
]
PAIRS = list(itertools.combinations(range(len(STATEMENTS)), 2))

# The pairs whose merge is broken until it is checked.
CLASHES = [(0, 8), (0, 11), (0, 13), (1, 13), (2, 6), (2, 8), (2, 11), (2, 13), (3, 7), (3, 11),
           (4, 11), (4, 13), (8, 9), (9, 12), (10, 12), (10, 31), (15, 16), (24, 25), (24, 26), (24, 27)]
# Those that lose a definition in a fork. Two clashes are mended, and thirteen other pairs build on what is dropped or has another type.
LOSSES = {*CLASHES, (1, 15), (4, 8), (8, 10), (9, 31), *itertools.product([0, 2, 4], [14, 15, 18])} - {(9, 12), (10, 31)}
BATCH = 31


def run_pairs(f, depots, pairs, is_forked):
    """Gives the SQLSTATEs that each pair's statements got."""
    def run(depot, pair, number):
        return depot.state(f"SET search_path = {schema_of(pair)}; {STATEMENTS[number]}")

    north, south = depots
    north.run([f"CREATE SCHEMA {schema_of(pair)}; SET search_path = {schema_of(pair)}; {SCHEMA}" for pair in pairs])
    take_schema(north)
    f.settle()
    if is_forked:
        south.cut()
        take_schema(south)
    with ThreadPoolExecutor(1 if is_forked else 2) as pool:
        states = {pair: list(pool.map(run, depots, [pair] * 2, pair)) for pair in pairs}
    south.heal()
    f.settle()
    return states


def schema_of(pair):
    return "s{}_{}".format(*pair)


def problems_in(depot, url, schema):
    """What is wrong with one pair's schema on a depot."""
    if (row := answer(depot, f"SELECT b::text, e::text, n::int FROM {schema}.t WHERE id = 1")) != [("1", "low", "1")]:
        yield f"the first row is {row}"
    uses = [f"DELETE FROM {schema}.t; INSERT INTO {schema}.t DEFAULT VALUES"]
    for view, kind in depot.rows(f"SELECT oid::regclass::text, relkind::text FROM pg_class WHERE relnamespace = '{schema}'::regnamespace AND relkind IN ('v', 'm')"):
        uses += [f"REFRESH MATERIALIZED VIEW {view}"] * (kind == "m") + [f"TABLE {view}"]
    for sql in uses:
        if state := depot.state(f"BEGIN; {sql}; ROLLBACK"):
            yield f"{sql} gets {state}"
    if failure := failure_to_restore(depot, url, "-n", schema):
        yield f"the dump does not restore: {failure}"


def expect_sound(f, pairs, is_forked):
    depots = two_depots(f)
    with postgres() as (url, _):
        for start in range(0, len(pairs), BATCH):
            batch = pairs[start:start + BATCH]
            states = run_pairs(f, depots, batch, is_forked)
            f.agree(depots, ["SELECT siding.fingerprint()", "TABLE siding.conflicts"])
            for pair, depot in zip(batch, itertools.cycle(depots)):
                schema, both = schema_of(pair), " | ".join(STATEMENTS[number] for number in pair)
                problems = list(problems_in(depot, url, schema))
                f.expect(not problems, f"sound after {both}: {problems}")
                dropped = depot.rows(f"SELECT row_data ->> 'sql' FROM siding.conflicts WHERE kind = 'schema' AND starts_with(table_name, '{schema}.')")
                if is_forked:
                    f.expect(states[pair] == [None, None], f"accepted: {both} got {states[pair]}")
                    f.expect(bool(dropped) == (pair in LOSSES), f"listed rightly after {both}: {dropped}")
                else:
                    f.expect(None in states[pair] and "55P03" not in states[pair] and not dropped, f"in-turn: {both} got {states[pair]}, and {dropped} is listed")
            depots[0].rows(f"DROP SCHEMA {', '.join(map(schema_of, batch))} CASCADE")


@case("stuck", "DEFAULT-6")
def clashing_changes_on_connected_depots_break_the_schema(f):
    """The two statements of each clashing pair are sent at once."""
    expect_sound(f, CLASHES, is_forked=False)


@case("stuck", "DEFAULT-6")
def clashing_changes_in_a_fork_break_the_schema(f):
    """The depots are apart, and the second has taken the schema by force."""
    expect_sound(f, CLASHES, is_forked=True)


@by_hand("it dumps and restores 496 schemas")
@case("stuck", "DEFAULT-6")
def any_two_changes_on_connected_depots(f):
    """All pairs, sent at once."""
    expect_sound(f, PAIRS, is_forked=False)


@by_hand("it dumps and restores 496 schemas")
@case("stuck", "DEFAULT-6")
def any_two_changes_in_a_fork(f):
    """All pairs, in a fork."""
    expect_sound(f, PAIRS, is_forked=True)
