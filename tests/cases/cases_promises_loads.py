"""Runs of inserts, and updates that outgrow memory, beside DDL, savepoints and triggers. PostgreSQL says what is right."""
import random

import psycopg
from rig import case, connect
from steps_photos import postgres

TABLE = [
    "DROP TABLE IF EXISTS t",
    "CREATE TABLE t (id int CONSTRAINT t_key PRIMARY KEY, n numeric, name text)",
]
STEPS = [
    "CREATE UNIQUE INDEX ON t (n)",
    "CREATE UNIQUE INDEX ON t (n) NULLS NOT DISTINCT",
    "CREATE UNIQUE INDEX ON t (lower(name)) WHERE id % 2 = 0",
    "CREATE UNIQUE INDEX ON t (name COLLATE caseless)",
    "ALTER TABLE t ADD UNIQUE (name)",
    "ALTER TABLE t ADD UNIQUE (n) DEFERRABLE",
    "ALTER TABLE t ALTER name TYPE text COLLATE caseless",
    "ALTER TABLE t ALTER id TYPE bigint USING id + 1",
    "ALTER TABLE t ALTER n TYPE numeric(5)",
    "ALTER TABLE t DROP CONSTRAINT t_key, ADD CONSTRAINT t_key PRIMARY KEY (id)",
    "TRUNCATE t",
    "DELETE FROM t WHERE id < 6",
    "UPDATE t SET id = -id WHERE id > 9",
    "SELECT FROM t FOR UPDATE",
    "; ".join(TABLE),
    "ROLLBACK TO kept",
    "SAVEPOINT kept",
    *["COMMIT AND CHAIN; SAVEPOINT kept"] * 5,
]


def outcome(client, statement, rows=None):
    """The rows or the SQLSTATE. The transaction goes on either way."""
    client.execute("SAVEPOINT step")
    try:
        if rows:
            with client.cursor().copy(statement) as copy:
                for row in rows:
                    copy.write_row(row)
            return None
        cursor = client.execute(statement, prepare=False)
        return cursor.fetchall() if cursor.description else None
    except psycopg.Error as error:
        client.execute("ROLLBACK TO step")
        return error.sqlstate


@case("held")
def loads_check_keys_as_postgresql_does_after_ddl_and_savepoints(f):
    rng = random.Random(f.opts.seed)
    with postgres() as (_, oracle), connect(f.add("depot").port) as client:
        for it in oracle, client:
            it.execute("CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)")
        for _ in range(150):
            story, level = [], rng.choice(["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
            for it in oracle, client:
                it.execute(f"BEGIN; {'; '.join(TABLE)}; COMMIT; BEGIN ISOLATION LEVEL {level}; SAVEPOINT kept")
            for _ in range(14):
                rows = [(rng.randrange(14), rng.choice([None, f"{rng.randrange(9)}.{rng.choice(['0', '00', '2'])}"]), rng.choice("abcdefABCDEF"))
                        for _ in range(rng.randrange(1, 4))]
                story.append(rng.choice([(rng.choice(STEPS),), ("COPY t FROM STDIN", rows)]))
                found, right = (outcome(it, *story[-1]) for it in (client, oracle))
                if not f.expect(found == right, f"D12: {found} and not {right} after {story[::-1]}"):
                    break
            else:
                found, right = (outcome(it, "TABLE t ORDER BY id") for it in (client, oracle))
                f.expect(found == right, f"D45: {found} and not {right} after {story[::-1]}")
            for it in oracle, client:
                it.execute("COMMIT")


@case("held")
def load_sees_keys_that_others_commit_meanwhile(f):
    depot, tablet = f.pair(*TABLE, "CREATE TABLE own (id int PRIMARY KEY)", "SELECT siding.set_replication('own', 'local')")
    for level in "READ COMMITTED", "REPEATABLE READ":
        for table, other in ("t", depot), ("t", tablet), ("own", depot):
            depot.rows(f"DELETE FROM {table}")
            f.sync()
            with connect(depot.port) as client:
                client.execute(f"BEGIN ISOLATION LEVEL {level}; INSERT INTO {table} VALUES (1), (2)")
                other.rows(f"INSERT INTO {table} VALUES (3)")
                f.sync()
                found = outcome(client, f"INSERT INTO {table} VALUES (4), (3)")
                f.expect(found == "23505", f"D12: {found} for a key of {table} from {other.name} in {level}")
                client.execute("ROLLBACK")


LARGE_UPDATES = [
    "CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL, pad text); CREATE INDEX ON t (n); CREATE TABLE audit (change numeric)",
    "INSERT INTO t SELECT i, i, repeat(md5(i::text), 50) FROM generate_series(1, 30000) i",
    """CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql
       AS 'BEGIN INSERT INTO audit SELECT sum(a.n - b.n) FROM a JOIN b USING (id) JOIN t USING (id) WHERE t.pad = a.pad; RETURN NULL; END'""",
    "CREATE TRIGGER audit AFTER UPDATE ON t REFERENCING OLD TABLE b NEW TABLE a EXECUTE FUNCTION audit(); COMMIT AND CHAIN",
    "UPDATE t SET n = n + 1, pad = upper(pad); SAVEPOINT one",
    "DECLARE old CURSOR FOR SELECT sum(n), count(DISTINCT pad) FROM t",
    "UPDATE t SET id = -id, pad = reverse(pad) WHERE id % 3 > 0; SAVEPOINT two",
    "DELETE FROM t WHERE id % 2 = 0",
    "UPDATE t SET n = n + 1 / (n - 30000)",
    "INSERT INTO t VALUES (-1, 0)",
    "ROLLBACK TO two",
    "FETCH old",
    "INSERT INTO t SELECT i, 0, 'new' FROM generate_series(1, 9000) i ON CONFLICT (id) DO UPDATE SET n = t.n + 5",
    "ROLLBACK TO one",
    "WITH moved AS (UPDATE t SET n = n * 2, pad = lower(pad) RETURNING *) SELECT sum(r * n) FROM (SELECT n, rank() OVER (ORDER BY pad) r FROM moved) s",
    "COMMIT AND CHAIN",
    "TABLE audit ORDER BY 1",
]
DIGEST = "SELECT count(*), sum(id::bigint * n), sum(ascii(pad) * id), (SELECT count(*) FROM t WHERE n BETWEEN 50 AND 90) FROM t"


@case("held")
def updates_on_disk_follow_savepoints_and_triggers(f):
    with postgres() as (_, oracle), connect(f.add("depot").port) as client:
        for it in oracle, client:
            it.execute("BEGIN")
        for step in LARGE_UPDATES:
            found, right = ([outcome(it, step), outcome(it, DIGEST)] for it in (client, oracle))
            f.require(found == right, f"D45: {found} and not {right} after {step}")
            if step.startswith("CREATE TABLE"):
                client.execute("SELECT siding.set_merge('t', 'n', 'sum')")
