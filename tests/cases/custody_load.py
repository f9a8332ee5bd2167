"""The clients of custody.py, beside those of regional.py.

A *shot* is a photograph that the head office deletes as soon as it sees the row, and puts back later. A *jotting* is a row
of a table that the head office soon drops.
"""
import hashlib

import crossed_load as crossed
from record import Nothing

SCHEMA = [
    "CREATE TABLE shots (shot bigint PRIMARY KEY, region int NOT NULL, jpeg bytea)",
    "CREATE TABLE pardons (shot bigint PRIMARY KEY)",
    "SELECT siding.set_scope_column('shots', 'region'), siding.set_attachment('shots', 'jpeg')",
]
JOTTERS = "SELECT relname::text FROM pg_class WHERE relname LIKE 'jotter%' AND relkind = 'r' ORDER BY 1"
DISCARDED = """SELECT transaction_id, (old_data ->> 'shot')::bigint FROM siding.history
               WHERE table_name = 'shots' AND operation = 'delete' AND (old_data ->> 'shot')::bigint NOT IN (TABLE pardons)"""
SHOTS = "SELECT shot, md5(jpeg) FROM shots"


def take_shot(t):
    region, jpeg = t.rng.choice(t.regions), t.rng.randbytes(t.rng.choice([3000, 100_000]))
    t.sql(f"INSERT INTO shots VALUES ({t.id}, {region}, %b)", [jpeg])
    t.event["shot"] = [region, hashlib.md5(jpeg).hexdigest()]


def discard_shots(t):
    """Each is deleted only once."""
    if not t.sql("DELETE FROM shots WHERE shot NOT IN (TABLE pardons)"):
        raise Nothing


def undelete_shots(t):
    if not (discarded := t.sql(DISCARDED)):
        raise Nothing
    transaction = t.rng.choice(discarded)[0]
    shots = t.event["pardoned"] = [shot for by, shot in discarded if by == transaction]
    t.event["undeleted"] = [t.sql("SELECT siding.undelete(%s)", [transaction])[0][0] for _ in range(2)]
    t.sql(f"INSERT INTO pardons SELECT unnest(ARRAY{shots})")


def jot(t):
    if not (jotters := t.sql(JOTTERS)):
        raise Nothing
    table = t.event["jotter"] = t.rng.choice(jotters)[0]
    t.sql(f"INSERT INTO {table} VALUES ({t.id}, {t.rng.choice(t.regions)})")


def replace_jotter(t):
    for (table,) in t.sql(JOTTERS):
        t.sql(f"DROP TABLE {table}")
    t.sql(f"CREATE TABLE jotter{t.id} (jotting bigint PRIMARY KEY, region int NOT NULL)")
    t.sql(f"SELECT siding.set_scope_column('jotter{t.id}', 'region')")


WRITES = {take_shot: 1, jot: 2}
OFFICE_WORK = {discard_shots: 10, undelete_shots: 2, replace_jotter: 2}


def request(run, kinds, sql, rng):
    kind = rng.choices([*kinds], [*kinds.values()])[0]
    with crossed.Transaction(run, sql, rng, kind.__name__).recorded() as t:
        kind(t)
    return t.event["outcome"]


def last_look(sql):
    found = {"shots": sql(SHOTS), "jottings": [jotting for (table,) in sql(JOTTERS) for (jotting,) in sql(f"SELECT jotting FROM {table}")]}
    if not sql.node.scopes:
        found["removed"] = sql("SELECT table_name, (row_data ->> 'jotting')::bigint, written_by FROM siding.removed")
    return found
