"""Odd rows through large merges, first copies and an idle tablet's folding, with kills in between.

Every node must end with the same rows and lists, and every index must agree with its table. ODD_ROUNDS lengthens the runs.
"""
import os
import random
import time

from link import FIELD, LAN, WAN
from rig import also_beside, answer, by_hand, case, connect
from steps_store import log

ROUNDS = int(os.environ.get("ODD_ROUNDS", 3))
WIDE = 140
NUMBERS = "0, 1, -1, 127, 128, 16383, 16384, 2147483647, -2147483648, 72057594037927936, 9223372036854775807, -9223372036854775808"
TEXTS = "'', ' ', 'a  b ', 'Größe Ärger', '軌道 検査', '🚂', '007-0042', 'K-18446744073709551616', e'a\\tb\\nc', 'cracked rail at joint', 'Cracked RAIL'"


def one_of(values, kind):
    return f"(ARRAY[{values}, NULL]::{kind}[])[1 + floor(random() * {values.count(', ') + 2})::int]"


# Each column's type, and how a value for it is drawn.
COLUMNS = {
    "n": ("bigint", one_of(NUMBERS, "bigint")),
    "small": ("int", "floor(random() * 50)::int"),
    "other": ("int", "nullif(floor(random() * 52)::int, 7)"),
    "exact": ("numeric", one_of("0, 1.0, 1.00, -0.001, 'NaN', 'Infinity', 1e40, 123456789012345678901234.5", "numeric")),
    "inexact": ("float8", one_of("0, '-0', 'NaN', '-Infinity', 1e-310, 1.5, 1e308", "float8")),
    "word": ("text", one_of(TEXTS, "text")),
    "prose": ("text", f"concat_ws(' ', {one_of(TEXTS, 'text')}, md5(random()::text), {one_of(TEXTS, 'text')}, floor(random() * 1e6))"),
    "seen": ("timestamptz", f"coalesce({one_of(chr(39).join(['', 'infinity', ', ', '0001-01-01 BC', ', ', '2027-01-01', '']), 'timestamptz')}, clock_timestamp())"),
    "token": ("uuid", "gen_random_uuid()"),
    "tags": ("int[]", "CASE WHEN random() < 0.1 THEN '{}' ELSE ARRAY[floor(random() * 9)::int, nullif(floor(random() * 9)::int, 3)] END"),
    "doc": ("jsonb", "jsonb_build_object('k', floor(random() * 9), 'v' || floor(random() * 3), round((random() * 1e4)::numeric, 2))"),
    "span": ("int4range", "int4range(floor(random() * 9)::int, 8 + floor(random() * 9)::int)"),
    "body": ("text", "CASE WHEN random() < 0.002 THEN repeat(md5(random()::text), (ARRAY[30, 1023, 1025, 9000])[1 + floor(random() * 4)::int]) END"),
}
INDEXES = ["(n)", "(small DESC, word)", "(exact)", "(inexact)", "(lower(word))", "(twice(small))", "(seen)", "(total)", "(qty)",
           "(other) WHERE small < 10", "(small) INCLUDE (prose)", "USING hash (token)", "USING gin (tags)", "USING gin (doc)",
           "USING gin (to_tsvector('english', prose))", "USING gin (word gin_trgm_ops)", "USING gist (span)", "(length(body))"]
CONDITIONS = ["n > 127", "small = 4 AND word > 'a'", "exact = 1", "inexact = 0", "lower(word) = 'cracked rail'", "twice(small) = 8",
              "seen < '2027-01-02'", "total = 40", "qty = 2", "other = 5 AND small < 10", "tags @> ARRAY[4]", "doc @> '{\"k\": 2}'",
              "to_tsvector('english', prose) @@ to_tsquery('english', 'joint')", "word LIKE '%rail%'", "length(body) > 900"]
SCHEMA = [
    "CREATE EXTENSION pg_trgm", "CREATE FUNCTION twice(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * n'",
    "CREATE TABLE sites (id int PRIMARY KEY, region int NOT NULL, code int UNIQUE)",
    "CREATE TABLE odd (id bigint PRIMARY KEY, site int NOT NULL REFERENCES sites ON DELETE CASCADE ON UPDATE CASCADE, "
    + "".join(f"{name} {kind}, " for name, (kind, _) in COLUMNS.items())
    + "qty int NOT NULL DEFAULT 0, total int GENERATED ALWAYS AS (small + other) STORED, low int DEFAULT 0, high int DEFAULT 9, "
    "CHECK (low <= high), CHECK (qty < 8), slot int UNIQUE)",
    "CREATE TABLE wide (id bigint PRIMARY KEY, region int NOT NULL, " + "".join(f"c{i} int, " for i in range(WIDE))
    + f"CHECK (c63 IS NULL OR c{WIDE - 1} IS NULL))",
    *(f"CREATE INDEX ON odd {it}" for it in INDEXES), *(f"CREATE INDEX ON wide (c{i})" for i in (0, 60, 61, 62, 64, 126, 128, WIDE - 1)),
    "SELECT siding.set_scope_column('sites', 'region'), siding.set_scope_parent('odd', 'site'), siding.set_scope_column('wide', 'region')",
    "SELECT siding.set_merge('odd', 'qty', 'sum')",
    "INSERT INTO sites SELECT i, 1 + i % 2, i FROM generate_series(1, 60) i"]
MIGRATIONS = [
    "ALTER TABLE odd ADD extra int NOT NULL DEFAULT 7; CREATE INDEX ON odd (extra, small)", "ALTER TABLE odd ADD mark uuid UNIQUE DEFAULT gen_random_uuid()",
    "ALTER TABLE wide ALTER c60 TYPE bigint USING c60 + 1", "ALTER TABLE wide ALTER c61 TYPE smallint", "ALTER TABLE wide DROP c5, DROP c70",
    "ALTER TABLE odd ALTER word TYPE varchar(12) USING left(word, 12)", "ALTER TABLE odd ADD CHECK (other <> 60 - small) NOT VALID",
    "UPDATE odd SET n = 0 WHERE n IS NULL; ALTER TABLE odd ALTER n SET NOT NULL", "ALTER TABLE wide ALTER c62 SET DEFAULT 0",
    "SELECT siding.set_merge('odd', 'low', 'together'), siding.set_merge('odd', 'high', 'together')", "SELECT siding.set_merge('odd', 'prose', 'review')",
    "ALTER TABLE wide ADD both_ends int GENERATED ALWAYS AS (c0 + c128) STORED CHECK (both_ends < 900); CREATE INDEX ON wide (both_ends)",
    "ALTER TABLE odd ADD EXCLUDE USING gist (span WITH &&) WHERE (slot IS NOT NULL)", "ALTER TABLE wide ADD site int REFERENCES sites ON DELETE SET NULL DEFAULT 4"]
QUERIES = [f"SELECT count(*), sum(hashtext(it::text)) FROM {table} it" for table in ("sites", "odd", "wide")] + [
    "SELECT kind, table_name, constraint_name, count(*), sum(hashtext(row_id::text)) FROM siding.conflicts "
    "WHERE kind <> 'removed' GROUP BY 1, 2, 3 ORDER BY 1, 2, 3",
    "SELECT table_name, kind, count(*), sum(hashtext(row_id::text)) FROM siding.lost_updates GROUP BY 1, 2 ORDER BY 1, 2",
    "SELECT siding.fingerprint('1'), siding.fingerprint('2')"]


def insert(first, count):
    return (f"INSERT INTO odd (id, site, {', '.join(COLUMNS)}) SELECT i, s[1 + i % cardinality(s)], {', '.join(it for _, it in COLUMNS.values())} "
            f"FROM generate_series({first}, {first + count - 1}) i, (SELECT array_agg(id) s FROM sites) s ON CONFLICT DO NOTHING")


def insert_wide(first, count):
    filled = [i for i in range(WIDE - 1) if i not in (5, 63, 70)]
    names, values = ", ".join(f"c{i}" for i in filled), ", ".join(f"nullif(i % {3 + i}, 1)" for i in filled)
    return f"INSERT INTO wide (id, region, {names}) SELECT i, 1 + i % 2, {values} FROM generate_series({first}, {first + count - 1}) i ON CONFLICT DO NOTHING"


def draw(rng):
    """Nodes choose among the same rows and keys, so that their work conflicts."""
    step = rng.choice([2, 5, 17, 17, 101, 101, 997])
    some, column, wide = f"id % {step} = {rng.randrange(step)}", rng.choice(list(COLUMNS)), rng.choice([0, 60, 61, 62, 64, 126, 128, 133])
    few, site = f"id % 211 = {rng.randrange(5)}", rng.randrange(1, 61)
    return rng.choice([
        insert(rng.randrange(200_000), rng.choice([1, 300, 2500])), insert_wide(rng.randrange(20_000), rng.choice([1, 700])),
        *[f"UPDATE odd SET {column} = {COLUMNS[column][1]} WHERE {some}"] * 4, f"UPDATE odd SET {column} = NULL WHERE {some}",
        f"UPDATE odd SET qty = qty + {rng.choice([-1, 2, 3])} WHERE {some} AND qty < 5",
        f"UPDATE odd SET low = 6 WHERE {few} AND high >= 6", f"UPDATE odd SET high = 3 WHERE {few} AND low <= 3",
        f"UPDATE odd SET low = 0 WHERE {some} AND low > 0", f"UPDATE odd SET slot = {rng.randrange(4)} WHERE id = {rng.randrange(3000)}",
        f"UPDATE odd SET site = {site} WHERE {few}", f"DELETE FROM odd WHERE id % 23 = {rng.randrange(23)} AND {some}",
        f"UPDATE sites SET region = 3 - region WHERE id = {site}", f"UPDATE sites SET id = id + 100 WHERE id = {site}",
        f"DELETE FROM sites WHERE id = {site} AND id % 4 = 0", f"UPDATE wide SET c{wide} = {rng.randrange(4)} WHERE {some}",
        f"UPDATE wide SET c63 = 1 WHERE {few} AND c{WIDE - 1} IS NULL", f"UPDATE wide SET c{WIDE - 1} = 1 WHERE {few} AND c63 IS NULL",
        f"UPDATE wide SET c63 = NULL WHERE {some}", f"UPDATE wide SET region = 3 - region WHERE {few}", f"DELETE FROM wide WHERE {few}"])


def work(f, rng, node, count):
    for _ in range(count):
        state = node.state(sql := draw(rng))
        f.expect(state in (None, "22001", "23502", "23P01", "23503", "23505", "23514", "40001", "42501"), f"errors: {node.name} gave {state} for {sql[:100]}")


def verify_indexes(f, node):
    """No index serves a CASE."""
    pairs = [("odd", it) for it in CONDITIONS] + [("wide", f"c{i} = 1") for i in (0, 60, 61, 62, 64, 126, 128, WIDE - 1)]
    with connect(node.port) as conn:
        conn.execute("SET enable_seqscan = off")
        for table, condition in pairs:
            found = [conn.execute(f"SELECT count(*), sum(id) FROM {table} WHERE {it}").fetchone()
                     for it in (condition, f"CASE WHEN {condition} THEN 1 ELSE 0 END = 1")]
            f.expect(found[0] == found[1], f"indexes: on {node.name}, {condition} gives {found}")


def verify(f):
    f.sync(seconds=180)
    for query in QUERIES:
        f.require(not isinstance(found := answer(f.nodes[0], query), str), f"set-up: {found}")
    f.require(f.agree(f.nodes, QUERIES, 40), "identical: see above")
    for node in f.nodes:
        verify_indexes(f, node)
    f.sound()
    f.note([len(answer(f.nodes[0], it)) for it in QUERIES[3:5]], "kinds of entries, and", f.nodes[0].one("SELECT count(*) FROM odd"), "rows")


def cross_odd_rows(f, has_previous):
    rng, flags = random.Random(f.opts.seed), ["--collect-every-ms", "300"]
    head = f.add("head", flags=flags, previous=has_previous)
    head.run([*SCHEMA, insert(0, 6000), insert_wide(0, 1500)])
    depot = f.add("depot", [head], flags=flags)
    one = f.add("one", [depot], (1, 2), flags, previous=has_previous)
    two = f.add("two", [depot], (1, 2), flags)
    f.settle()
    migrations = rng.sample(MIGRATIONS, len(MIGRATIONS))
    for number in range(ROUNDS):
        writers = [depot, one, two]
        for node in writers:
            node.cut()
        for node in head, *writers:
            work(f, rng, node, 14)
        for sql in migrations[2 * number:2 * number + 2]:
            f.note(head.state(sql) or "done", sql)
        if number % 2:
            # It then knows that it is away, and folds its rows.
            two.kill()
            two.start()
            time.sleep(4)
        if has_previous and number == ROUNDS - 1:
            one.upgrade()
        for node in rng.sample(writers, 3):
            node.heal(rng.choice([LAN, WAN, FIELD]))
            node.state("SELECT siding.sync_now()")
        time.sleep(rng.uniform(0.3, 3))
        victim = rng.choice([depot, two])
        victim.kill()
        victim.start()
        f.sync(seconds=180)
        fresh = f.add(f"new{number}", [rng.choice([head, depot])], rng.choice([None, (1, 2)]), [*flags, "--log", "info,siding_store::write::head_start=debug"], wait=False)
        if rng.random() < 0.5:
            time.sleep(rng.uniform(0.3, 1.5))
            fresh.kill()
            fresh.start(wait=False)
        work(f, rng, head, rng.choice([0, 3]))
        fresh.ready()
        verify(f)
        f.expect("repair" not in log(fresh), f"no-repair: {fresh.name} was repaired")
        f.note(fresh.name, "had a head start" if "is_used=true" in log(fresh) else "had no head start")
        head.rows("SELECT siding.revoke(%s, force => true)", [fresh.name])
        fresh.kill()
        f.nodes.remove(fresh)


@by_hand("it takes minutes")
@case("held")
def odd_rows_are_the_same_after_merges_and_first_copies(f):
    cross_odd_rows(f, has_previous=False)


@also_beside("0.6.0")
@by_hand("it takes minutes")
@case("held")
def odd_rows_are_the_same_beside_the_previous_release(f):
    """That release derives indexes and lists by its own code, so it is a second opinion."""
    cross_odd_rows(f, has_previous=True)
