"""Random definitions, rules, migrations and offline collisions, drawn from --seed, and then a dump and its restore.

Names come from a small pool, so that one is often free to take another's place.
"""
import random
import subprocess

import psycopg

from rig import answer, case, connect, until
from steps_client import url_of
from steps_definitions import outcome
from steps_photos import postgres

COLUMNS, TABLES = ["a", "b", "c", "d", "e", "x", "y"], ["t", "u", "v", "w"]


class Application:
    """Three tables in two schemas, with views, routines and policies. PostgreSQL says what the tables are called now."""

    def __init__(self, draw, number, oracle):
        self.draw, self.oracle, self.schemas, self.count, self.probes = draw, oracle, [f"one{number}", f"two{number}"], 0, []
        # The others have bound bodies, whole rows and casts to row types, which a node need not follow through a migration.
        self.is_plain = number % 2 == 0

    def tables(self):
        return self.oracle.execute("""SELECT c.relnamespace::regnamespace::text, relname::text, array_agg(attname::text ORDER BY attnum), c.oid FROM pg_class c
            JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped WHERE relkind = 'r' AND relnamespace::regnamespace::text = ANY (%s)
            GROUP BY c.oid ORDER BY c.oid""", [self.schemas]).fetchall()

    def name(self, prefix):
        self.count += 1
        return f"{self.schemas[0]}.{prefix}{self.count}"

    def set_up(self):
        yield from (f"CREATE SCHEMA {schema}; GRANT USAGE ON SCHEMA {schema} TO PUBLIC" for schema in self.schemas)
        for schema, name in (self.schemas[0], "t"), (self.schemas[0], "u"), (self.schemas[1], "t"):
            columns = self.draw.sample(COLUMNS[:5], 3)
            rows = ", ".join(str(tuple(self.draw.randrange(5) for _ in columns)) for _ in range(6))
            yield f"CREATE TABLE {schema}.{name} ({', '.join(f'{it} int' for it in columns)}); INSERT INTO {schema}.{name} VALUES {rows}"
            yield f"GRANT SELECT ON {schema}.{name} TO ann"

    def source(self, table):
        """Something for FROM that has the table's columns, and what it is called there."""
        schema, name, columns, _ = table
        rows = "[" + ", ".join("{" + ", ".join(f'"{it}": {self.draw.randrange(5)}' for it in columns) + "}" for _ in range(2)) + "]"
        alias = self.draw.choice(["x", "y", *TABLES])
        cast = f"unnest(ARRAY[{tuple(self.draw.randrange(5) for _ in columns)}::{schema}.{name}])"
        if not self.is_plain and self.draw.random() < 0.05:
            return f"{self.draw.choice([cast, f'jsonb_populate_recordset(NULL::{schema}.{name}, {rows!r})'])} {alias}", alias
        return self.draw.choice([
            (f"{schema}.{name}", f"{schema}.{name}"), (f"{schema}.{name} {alias}", alias), (f"(SELECT * FROM {schema}.{name}) {alias}", alias),
            (f"(SELECT DISTINCT * FROM {schema}.{name}) {alias}", alias),
            (f"{self.schemas[0]}.rows_of_{table[3] - self.first}() {alias}", alias)])

    def condition(self, outer, label, extra=()):
        """A condition over `outer`, which is called `label`. `extra` are parameters."""
        pick, inner = self.draw.choice, self.draw.choice([it for it in self.tables() if it != outer])
        source, inner_label = self.source(inner)
        own, theirs, any_name = pick(outer[2]), pick(inner[2]), pick([*outer[2], *inner[2], *extra])
        return pick([
            f"{own} IN (SELECT {theirs} FROM {source} WHERE {any_name} > 1)",
            f"EXISTS (SELECT FROM {source} WHERE {theirs} = {label}.{own} + 1)",
            f"NOT EXISTS (SELECT * FROM {source} WHERE {inner_label}.{theirs} = {any_name} + 1)",
            f"{own} < (SELECT count(*) FROM {source} WHERE {theirs if self.is_plain else inner_label.split('.')[-1]} IS NOT NULL AND {any_name} > 1)",
            f"{own} >= (SELECT {theirs} FROM {source} GROUP BY {theirs} ORDER BY {theirs} DESC LIMIT 1)",
            f"{own} > {pick([*outer[2], *extra, *extra])}"])

    def definition(self):
        """A statement, and the probe for what it defines."""
        pick, table = self.draw.choice, self.draw.choice(self.tables())
        qualified, (source, label), column = f"{table[0]}.{table[1]}", self.source(table), pick(table[2])
        kind, parameter = pick(["view", "policy", *(["view"] if self.is_plain else ["function", "procedure", "procedure"])]), pick(COLUMNS)
        name = self.name(kind)
        if kind == "view":
            other = self.source(pick(self.tables()))[0]
            query = pick([f"SELECT {pick(['*', column])} FROM {source} WHERE {self.condition(table, label)}",
                          f"SELECT {column}, count(*) FROM {source} GROUP BY {column} ORDER BY {column}",
                          f"SELECT {column} FROM {source} {pick(['NATURAL JOIN ' + other, f'JOIN {other} USING ({column})'])}"])
            return f"CREATE VIEW {name} AS {query}", f"TABLE {name}"
        if kind == "function":
            body = f"SELECT count(*) FROM {source} WHERE {self.condition(table, label, [parameter])}"
            return f"CREATE FUNCTION {name}({parameter} int) RETURNS bigint RETURN ({body})", f"SELECT {name}(2)"
        if kind == "procedure":
            where = self.condition(table, qualified, [parameter])
            body = pick([f"DELETE FROM {qualified} WHERE {where}", f"UPDATE {qualified} SET {column} = {parameter} + 7 WHERE {where}",
                         f"WITH gone AS (DELETE FROM {qualified} WHERE {where} RETURNING *) INSERT INTO {qualified} ({column}) SELECT {parameter} FROM gone"])
            return f"CREATE PROCEDURE {name}({parameter} int) BEGIN ATOMIC {body}; END", f"CALL {name}(2)"
        # Policies of two tables that read each other would only fail.
        if table[3] != self.first:
            return self.definition()
        mode = pick(["PERMISSIVE", "PERMISSIVE", "RESTRICTIVE"])
        return f"ALTER TABLE {qualified} ENABLE ROW LEVEL SECURITY; CREATE POLICY p{self.count} ON {qualified} AS {mode} USING ({self.condition(table, qualified)})", None

    def functions(self):
        self.first = self.tables()[0][3]
        for schema, name, columns, oid in self.tables():
            rows = ", ".join(f"({self.draw.randrange(5)})" for _ in range(3))
            # It goes by positions, and so outlasts any migration.
            yield f"""CREATE FUNCTION {self.schemas[0]}.rows_of_{oid - self.first}(model {schema}.{name} = NULL) RETURNS SETOF {schema}.{name} LANGUAGE sql STABLE AS $$
                SELECT jsonb_populate_record(model, (SELECT jsonb_object_agg(key, (n + place) % 5) FROM json_each(to_json(jsonb_populate_record(model, '{{}}')))
                WITH ORDINALITY f (key, value, place))) FROM (VALUES {rows}) v (n) $$"""

    def migration(self):
        pick, (schema, name, columns, _) = self.draw.choice, self.draw.choice(self.tables())
        free = pick([it for it in COLUMNS if it not in columns] or ["z"])
        return f"ALTER TABLE {schema}.{name} " + pick([
            f"RENAME {pick(columns)} TO {free}", f"RENAME {pick(columns)} TO {free}", f"ADD {free} int DEFAULT {self.draw.randrange(5)}",
            f"ADD {free} int DEFAULT {self.draw.randrange(5)}", f"DROP {pick(columns[1:] or ['z'])}", f"ALTER {pick(columns)} TYPE bigint",
            f"RENAME TO {pick(TABLES)}", f"SET SCHEMA {pick(self.schemas)}"])

    def answers(self, conn):
        """What each probe gives and leaves, and what ann sees."""
        tables, found = [f"TABLE {schema}.{name}" for schema, name, _, _ in self.tables()], {}
        for probe in [*self.probes, "SET LOCAL ROLE ann"]:
            with conn.transaction(force_rollback=True):
                reads = tables if probe.startswith(("CALL", "SET")) else []
                found[probe] = [sorted(it, key=str) if isinstance(it := outcome(conn, sql), list) else it for sql in [probe, *reads]]
        return found


def in_both(ours, theirs, sql):
    """Commits it in both, or else in neither. Gives which it was, and the node's error."""
    refusal = None
    try:
        with theirs.transaction():
            theirs.execute(sql)
            try:
                ours.execute(sql)
            except psycopg.Error as error:
                refusal = error
                raise psycopg.Rollback from None
    except psycopg.Error:
        return "invalid", None
    return "done" if not refusal else "refused" if refusal.sqlstate in ("0A000", "2BP01") else "failed", refusal


def restore(url, *dumps):
    """The errors."""
    for dump in dumps:
        text = subprocess.run(dump, stdout=subprocess.PIPE, text=True, check=True, timeout=120).stdout
        said = subprocess.run(["psql", "-Xq", url], input=text, capture_output=True, text=True, timeout=120).stderr
    return [line for line in said.splitlines() if "ERROR" in line]


def differences(wanted, got):
    return [(probe, wanted[probe], got[probe]) for probe in wanted if wanted[probe] != got[probe]]


def expect_none(f, what, wrong, history):
    if wrong:
        f.note(*(f"\n    {sql};" for sql in history), "\n", wrong[0])
    f.require(not wrong, f"{what}: {wrong[:1]}")


@case("loss", "REPORTS-10")
def random_definitions_answer_as_in_postgresql_after_migrations_and_a_restore(f):
    draw, depot, applications, tally = random.Random(f.opts.seed), f.add("depot"), [], {"done": 0, "refused": 0, "invalid": 0}
    with postgres() as (url, theirs), connect(depot.port) as ours:
        theirs.prepare_threshold = ours.prepare_threshold = None
        in_both(ours, theirs, "CREATE ROLE ann")
        for number in range(12):
            applications.append(application := Application(draw, number, theirs))
            history = []
            for steps in application.set_up, application.functions:
                for sql in steps():
                    f.require((verdict := in_both(ours, theirs, sql))[0] == "done", f"set-up: {sql} is {verdict}")
                    history.append(sql)
            for step in range(24):
                sql, probe = application.definition() if step < 6 or draw.random() < 0.15 else (application.migration(), None)
                verdict, error = in_both(ours, theirs, sql)
                is_needless = verdict == "refused" and application.is_plain and " DROP " not in sql and " TYPE " not in sql
                expect_none(f, "runs", [(sql, error)] if is_needless or verdict not in tally else [], history)
                tally[verdict] += 1
                if verdict == "done":
                    history.append(sql)
                    application.probes += [probe] if probe else []
                    wrong = differences(application.answers(theirs), application.answers(ours))
                    expect_none(f, "as-postgresql", wrong, history)
            application.history = history
        f.note(tally)
        new = f.add("restored")
        errors = restore(url_of(new), ["pg_dumpall", "--roles-only", "-l", "siding", "-d", url_of(depot)], ["pg_dump", url_of(depot)])
        theirs.execute("CREATE DATABASE restored")
        errors += restore(their_new := url.removesuffix("postgres") + "restored", ["pg_dump", "--no-owner", url_of(depot)])
        f.expect(not errors, f"restores: {errors[:3]}")
        with connect(new.port) as restored, psycopg.connect(their_new, autocommit=True) as restored_there:
            for application in applications:
                for name, conn in ("a node", restored), ("PostgreSQL", restored_there):
                    wrong = differences(application.answers(theirs), application.answers(conn))
                    expect_none(f, f"restored in {name}", wrong, application.history)


def ruled_tables(n):
    """Two kinds of parent, a child with a foreign key, one with none, and one of either kind."""
    return [f"CREATE TABLE {name}{n} (id int CONSTRAINT {name}{n}_key PRIMARY KEY, region int NOT NULL, code text UNIQUE, name varchar(20) NOT NULL DEFAULT 'x', "
            f"at timestamptz DEFAULT now()); SELECT siding.set_scope_column('{name}{n}', 'region')" for name in ("defects", "samples")] + [
        f"INSERT INTO {name}{n} SELECT g, 3 + g % 2, g FROM generate_series(1, 6) g" for name in ("defects", "samples")] + [
        f"CREATE TABLE photos{n} (id int PRIMARY KEY, defect int NOT NULL CONSTRAINT key0 REFERENCES defects{n}); SELECT siding.set_scope_parent('photos{n}', 'defect')",
        f"CREATE TABLE notes{n} (id int PRIMARY KEY, defect int NOT NULL); SELECT siding.set_scope_parent('notes{n}', 'defect', 'defects{n}')",
        f"CREATE TABLE tags{n} (id int PRIMARY KEY, owner int NOT NULL, kind text NOT NULL)",
        *(f"SELECT siding.set_scope_parent('tags{n}', 'owner', '{name}{n}', type_column => 'kind', type_value => '{name}')" for name in ("defects", "samples")),
        f"INSERT INTO photos{n} VALUES (1, 1), (2, 2); INSERT INTO notes{n} VALUES (1, 1), (2, 2); INSERT INTO tags{n} VALUES (1, 1, 'defects'), (2, 2, 'defects')"]


def migrations_of_rules(n):
    return [f"ALTER TABLE photos{n} DROP CONSTRAINT key0, ADD CONSTRAINT key1 FOREIGN KEY (defect) REFERENCES defects{n} (id)",
            f"ALTER TABLE photos{n} DROP CONSTRAINT IF EXISTS key0, DROP CONSTRAINT IF EXISTS key1",
            f"SELECT siding.set_replication('photos{n}', 'depots')", f"SELECT siding.set_replication('photos{n}', 'both')",
            f"ALTER TABLE defects{n} ADD number int; UPDATE defects{n} SET number = 101 - id; ALTER TABLE defects{n} DROP CONSTRAINT defects{n}_key CASCADE, "
            f"ADD UNIQUE (id), ADD PRIMARY KEY (number)",
            f"DROP TABLE samples{n}", f"ALTER TABLE defects{n} ALTER name TYPE varchar(3)", f"ALTER TABLE defects{n} ALTER at TYPE text",
            f"SELECT siding.set_retention('samples{n}', '1 year', 'at', unless => $$name = 'x'$$)", f"ALTER TABLE samples{n} RENAME name TO title",
            f"ALTER TABLE samples{n} ALTER at TYPE bigint USING 0", f"SELECT siding.set_priority('defects{n}', 'urgent', 'region = 3')"]


def collisions(n, draw):
    """What the tablet of region 4 does offline, what the depot does meanwhile, and what the tablet of region 3 does afterwards."""
    child, key = draw.choice(["photos", "notes"]), draw.choice([3, 5])
    return [(f"INSERT INTO {child}{n} VALUES ({key}, {key})", f"DELETE FROM defects{n} WHERE id = {key}", f"INSERT INTO defects{n} (id, region) VALUES ({key}, 3)"),
            (f"INSERT INTO {child}{n} VALUES ({key}, {key})", f"DELETE FROM defects{n} WHERE id = {key}", "SELECT"),
            (f"INSERT INTO defects{n} (id, region) VALUES (9, 4); INSERT INTO {child}{n} VALUES (9, 9)",
             f"INSERT INTO defects{n} (id, region) VALUES (9, 3); INSERT INTO {child}{n} VALUES (10, 9)", "SELECT"),
            (f"UPDATE defects{n} SET code = 'same' WHERE id = 1", f"UPDATE defects{n} SET code = 'same' WHERE id = 2", "SELECT"),
            (f"UPDATE defects{n} SET name = 'fishplate' WHERE id = 1", f"ALTER TABLE defects{n} ALTER name TYPE varchar(4)", "SELECT")]


@case("hole", "OFFICE-8")
def restored_fleet_gives_each_region_the_same_rows_after_random_migrations_and_collisions(f):
    draw, depot, groups = random.Random(f.opts.seed), f.add("depot"), range(8)
    depot.run([sql for n in groups for sql in ruled_tables(n)])
    near, far = f.add("near", [depot], (3,)), f.add("far", [depot], (4,))
    f.settle()
    history = {n: [] for n in groups}

    def attempt(node, n, sql):
        history[n] += [] if node.state(sql) else [f"{node.name}: {sql}"]

    def migrate():
        for n in groups:
            for sql in draw.sample(migrations_of_rules(n), 2):
                attempt(depot, n, sql)
        f.sync()

    migrate()
    drawn = [(n, steps) for n in groups for steps in draw.sample(collisions(n, draw), 2)]
    far.cut()
    for place, node in enumerate([far, depot, near]):
        if node is near:
            far.heal()
            f.sync()
        for n, steps in drawn:
            attempt(node, n, steps[place])
    f.sync()
    migrate()
    new = f.add("restored")
    f.expect(not (errors := restore(url_of(new), ["pg_dump", url_of(depot)])), f"restores: {errors[:3]}")
    pairs = [(depot, new), (near, f.add("new-near", [new], (3,))), (far, f.add("new-far", [new], (4,)))]
    f.sync()

    def differing(n):
        queries = [f"SELECT to_jsonb(t) FROM {name}{n} t ORDER BY 1" for name in ("defects", "samples", "photos", "notes", "tags")]
        found = [(old.name, sql, wanted, got) for old, restored in pairs for sql in queries if (wanted := answer(old, sql)) != (got := answer(restored, sql))]
        # A dump has only the NULL of a value that did not convert, and no lost update.
        listed = f"""SELECT table_name, row_data ->> 'id' FROM siding.conflicts WHERE table_name LIKE '%{n}' AND row_data ? 'id'
            AND (kind IN ('unique', 'foreign_key', 'not_null') OR kind = 'schema' AND table_name LIKE 'defects%') GROUP BY 1, 2 ORDER BY 1, 2"""
        return found + [("listed", wanted, got) for wanted, got in [(answer(depot, listed), answer(new, listed))] if wanted != got]

    until(lambda: not any(map(differing, groups)), 20, 1)
    for n in groups:
        expect_none(f, "same", differing(n), history[n])
