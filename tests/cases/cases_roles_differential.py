"""Random grants, owners, memberships and policies give the same answers as PostgreSQL: on a depot, and on a tablet that is offline."""

import random

import psycopg

import fleet
from rig import case
from steps_photos import postgres
from steps_security import log_in

ROLES = ["ann", "bob", "cid", "crew"]
TABLES = ["parts", "shop.jobs"]
SCHEMA = [
    "ALTER ROLE cid NOINHERIT", "CREATE SCHEMA shop AUTHORIZATION boss",
    "GRANT ALL ON SCHEMA public TO boss", "SET ROLE boss", "GRANT USAGE ON SCHEMA shop TO ann, bob",
    *(f"CREATE TABLE {table} (id int PRIMARY KEY, who text, n int)" for table in TABLES),
    *(f"INSERT INTO {table} SELECT i, (ARRAY['ann', 'bob', 'cid'])[i % 3 + 1], i % 4 FROM generate_series(1, 9) i" for table in TABLES),
    "CREATE VIEW few AS SELECT id, who, n FROM parts WHERE id < 7", "CREATE SEQUENCE tickets",
    "CREATE FUNCTION tally() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM public.parts'",
    "CREATE FUNCTION lent() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN current_user || sum(n) FROM shop.jobs; END'",
    "RESET ROLE",
]
RELATIONS = [*TABLES, "few"]
CONDITIONS = ["who = current_user", "n < 2", "id % 2 = 0", "true", "n <> 3", "id IN (SELECT id FROM shop.jobs WHERE n > 0)", "nullif(n, 1) > 0"]
OURS = "('ann', 'bob', 'cid', 'crew', 'boss')"
CATALOGS = [
    "SELECT relname, relowner::regrole::text, relrowsecurity, relforcerowsecurity, ARRAY(SELECT unnest(coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::\"char\", relowner)))::text ORDER BY 1) "
    "FROM pg_class WHERE relname IN ('parts', 'jobs', 'few', 'tickets') OR relname LIKE 'made%'",
    "SELECT attrelid::regclass::text, attname, unnest(attacl)::text FROM pg_attribute WHERE attacl IS NOT NULL AND attrelid >= 16384 AND attname IN ('id', 'who', 'n')",
    "SELECT proname, proowner::regrole::text, ARRAY(SELECT unnest(coalesce(proacl, acldefault('f', proowner)))::text ORDER BY 1) FROM pg_proc WHERE proname IN ('tally', 'lent')",
    "SELECT nspowner::regrole::text, unnest(coalesce(nspacl, acldefault('n', nspowner)))::text FROM pg_namespace WHERE nspname = 'shop'",
    f"SELECT roleid::regrole::text, member::regrole::text, admin_option FROM pg_auth_members WHERE member::regrole::text IN {OURS}",
    "SELECT defaclrole::regrole::text, defaclobjtype, unnest(defaclacl)::text FROM pg_default_acl",
    "SELECT tablename, policyname, permissive, roles::text, cmd, qual IS NULL, with_check IS NULL FROM pg_policies",
    "SELECT grantor, grantee, table_name, privilege_type, is_grantable FROM information_schema.table_privileges WHERE table_name IN ('parts', 'jobs', 'few')",
    f"SELECT rolname, p, has_table_privilege(oid, 'parts', p), has_column_privilege(oid, 'shop.jobs', 'n', p), has_function_privilege(oid, 'lent()', 'execute'), "
    f"pg_has_role(oid, 'crew', 'usage') FROM pg_roles, unnest(ARRAY['select', 'update', 'insert with grant option']) p WHERE rolname IN {OURS}",
]


def privileges(rng):
    some = lambda *words: ", ".join(rng.sample(words, rng.randint(1, 2)))  # noqa: E731
    return rng.choice([
        *[f"{some('SELECT', 'INSERT', 'UPDATE', 'DELETE', 'TRUNCATE')} ON {rng.choice(RELATIONS)}"] * 3,
        f"ALL ON {rng.choice(RELATIONS)}",
        f"{rng.choice(['SELECT', 'UPDATE', 'INSERT', 'ALL'])} ({some('id', 'who', 'n')}) ON {rng.choice(RELATIONS)}",
        f"{some('SELECT', 'UPDATE')} ON ALL TABLES IN SCHEMA shop",
        f"{some('USAGE', 'SELECT', 'UPDATE')} ON SEQUENCE tickets",
        f"EXECUTE ON FUNCTION {rng.choice(['tally', 'lent'])}()",
        f"{some('USAGE', 'CREATE')} ON SCHEMA shop",
    ])


def change_of_rights(rng):
    role, other, grantee = rng.choice(ROLES), rng.choice(ROLES), rng.choice([*ROLES, "PUBLIC"])
    maybe = lambda words: rng.choice(["", words])  # noqa: E731
    thing = rng.choice(["TABLE parts", "TABLE shop.jobs", "VIEW few", "SEQUENCE tickets", "FUNCTION lent()", "SCHEMA shop"])
    return rng.choice([
        *[f"GRANT {privileges(rng)} TO {grantee}"] * 4,
        *[f"GRANT {privileges(rng)} TO {role} WITH GRANT OPTION"] * 2,
        *[f"REVOKE {maybe('GRANT OPTION FOR')} {privileges(rng)} FROM {grantee} {maybe('CASCADE')}"] * 4,
        f"GRANT {role} TO {other} {maybe('WITH ADMIN OPTION')}",
        f"REVOKE {maybe('ADMIN OPTION FOR')} {role} FROM {other}",
        f"ALTER ROLE {role} {maybe('NO')}{rng.choice(['INHERIT', 'BYPASSRLS'])}",
        f"ALTER {thing} OWNER TO {rng.choice([role, 'boss'])}",
        f"ALTER DEFAULT PRIVILEGES FOR ROLE boss {maybe('IN SCHEMA shop')} {rng.choice(['GRANT %s ON TABLES TO', 'REVOKE %s ON TABLES FROM']) % 'SELECT'} {grantee}",
        f"SET ROLE boss; CREATE TABLE shop.made{rng.randint(1, 9)} (a int)",
        f"ALTER VIEW few SET ({rng.choice(['security_invoker', 'security_barrier'])} = {rng.choice(['true', 'false'])})",
    ])


def change_of_policies(rng):
    table, name, command = rng.choice(TABLES), f"p{rng.randint(1, 4)}", rng.choice(["ALL", "ALL", "SELECT", "INSERT", "UPDATE", "DELETE"])
    using = f"USING ({rng.choice(CONDITIONS)})" if command != "INSERT" else ""
    check = f"WITH CHECK ({rng.choice(CONDITIONS)})" if command == "INSERT" or (command in ("ALL", "UPDATE") and rng.random() < 0.5) else ""
    kind, roles = rng.choice(["PERMISSIVE"] * 3 + ["RESTRICTIVE"]), rng.choice([*ROLES, "PUBLIC", "PUBLIC", "PUBLIC"])
    return rng.choice([
        *[f"CREATE POLICY {name} ON {table} AS {kind} FOR {command} TO {roles} {using} {check}"] * 4,
        *[f"DROP POLICY {name} ON {table}"] * 2,
        f"ALTER POLICY {name} ON {table} TO {roles} {using}",
        f"ALTER TABLE {table} {rng.choice(['ENABLE', 'ENABLE', 'ENABLE', 'DISABLE', 'FORCE', 'NO FORCE'])} ROW LEVEL SECURITY",
    ])


def probe(rng):
    relation, table, row = rng.choice(RELATIONS), rng.choice(TABLES), rng.randint(1, 12)
    values = f"({row}, '{rng.choice(ROLES)}', {rng.randint(0, 3)})"
    returning = rng.choice(["", "", " RETURNING id", " RETURNING 1"])
    return rng.choice([
        f"SELECT {rng.choice(['*', 'id', 'n', 'count(*)', 'r::text'])} FROM {relation} r",
        f"SELECT id FROM {relation} WHERE id = {row} {rng.choice(['', 'FOR UPDATE'])}",
        "SELECT id, j.n FROM parts LEFT JOIN shop.jobs j USING (id)",
        f"SELECT n FROM {table} WHERE id NOT IN (SELECT id FROM few)",
        f"INSERT INTO {relation} VALUES ({row + 20}, '{rng.choice(ROLES)}', {rng.randint(0, 3)}){returning}",
        f"INSERT INTO {table} VALUES {values} ON CONFLICT {rng.choice(['DO NOTHING', '(id) DO UPDATE SET n = 1', '(id) DO UPDATE SET n = excluded.n'])}{returning}",
        f"UPDATE {relation} SET n = {rng.choice(['1', '3', 'n + 1'])}{rng.choice(['', f' WHERE id = {row}'])}{returning}",
        f"DELETE FROM {relation}{rng.choice(['', ' WHERE n = 1'])}{returning}",
        f"MERGE INTO {table} t USING (VALUES {values}) v (id, who, n) ON t.id = v.id WHEN MATCHED THEN {rng.choice(['DELETE', 'UPDATE SET n = v.n'])} "
        "WHEN NOT MATCHED THEN INSERT VALUES (v.id + 20, v.who, v.n)",
        f"SELECT {rng.choice(['tally()', 'lent()'])}",
        rng.choice(["SELECT nextval('tickets') > 0", "SELECT last_value > 0 FROM tickets", f"LOCK {table}"]),
    ])


def outcome(conn, role, sql):
    """The warnings, and then the SQLSTATE or the tag and the rows."""
    seen = []
    listener = lambda notice: seen.append(notice.sqlstate) if notice.severity == "WARNING" else None  # noqa: E731
    conn.execute(f"SET SESSION AUTHORIZATION {role or 'DEFAULT'}")
    conn.add_notice_handler(listener)
    try:
        cursor = conn.execute(sql)
        return sorted(set(seen)), cursor.statusmessage, sorted(map(str, cursor.fetchall())) if cursor.description else None
    except psycopg.Error as error:
        return error.sqlstate
    finally:
        conn.remove_notice_handler(listener)


def tried(conn, role, sql):
    with conn.transaction(force_rollback=True):
        return outcome(conn, role, sql)


def difference(ours, theirs):
    """For the message. Rows that both have are left out."""
    if all(isinstance(it, tuple) and it[2] for it in (ours, theirs)) and ours[2] != theirs[2]:
        ours, theirs = ([row for row in one[2] if row not in other[2]] for one, other in [(ours, theirs), (theirs, ours)])
    return f"{ours} and not {theirs}"


def compare(f, changes, start=()):
    rng = random.Random(f.opts.seed)
    depot, tablet = f.pair()
    with postgres() as (_, oracle), log_in(depot, "siding", fleet.PASSWORD) as office, log_in(tablet, "siding", fleet.PASSWORD) as field:
        def alike(run, conn, role, sql):
            theirs, ours = run(oracle, role, sql), run(conn, role, sql)
            f.require(ours == theirs, f"as PostgreSQL: on the {'depot' if conn is office else 'tablet'}, {role} got {difference(ours, theirs)} for {sql}, after {done[-25:]}")
            return ours

        # Of two groups that could be the grantor, both take the one with the lower OID. Siding's do not follow the order of creation.
        for role in [*ROLES, "boss"]:
            office.execute(f"CREATE ROLE {role}")
        for role, in office.execute(f"SELECT rolname FROM pg_roles WHERE rolname IN {OURS} ORDER BY oid").fetchall():
            oracle.execute(f"CREATE ROLE {role}")
        done = []
        for sql in [*SCHEMA, *start]:
            for conn in (oracle, office):
                conn.execute(sql)
        for _ in range(6):
            for _ in range(50):
                role, sql = rng.choice([None, None, None, "boss", *ROLES]), rng.choice(changes)(rng)
                if not isinstance(alike(outcome, office, role, sql), str):
                    done.append((role, sql))
                for _ in range(4):
                    alike(tried, office, rng.choice([*ROLES, "boss"]), probe(rng))
                for query in CATALOGS if rng.random() < 0.1 else []:
                    alike(outcome, office, None, query)
            f.settle()
            tablet.cut()
            for _ in range(100):
                alike(tried, field, rng.choice([*ROLES, "boss"]), probe(rng))
            for query in CATALOGS:
                alike(outcome, field, None, query)
            tablet.heal()


@case("held")
def random_privileges_are_postgresqls(f):
    compare(f, [change_of_rights])


@case("held")
def random_policies_are_postgresqls(f):
    start = ["GRANT ALL ON parts, shop.jobs, few TO PUBLIC", "GRANT USAGE ON SCHEMA shop TO PUBLIC", "GRANT crew TO ann", "ALTER TABLE parts ENABLE ROW LEVEL SECURITY"]
    compare(f, [change_of_policies] * 4 + [change_of_rights], start)


def change_of_options(rng):
    """On one table, so that long chains of grants come about."""
    role, other, privilege = rng.choice(ROLES), rng.choice(ROLES), rng.choice(["SELECT", "SELECT", "SELECT, UPDATE", "ALL", "SELECT (n)", "UPDATE (n, who)"])
    maybe = lambda words: rng.choice(["", words])  # noqa: E731
    return rng.choice([
        *[f"GRANT {privilege} ON parts TO {role} WITH GRANT OPTION"] * 6,
        *[f"GRANT {privilege} ON parts TO {role}, {other}"] * 2,
        *[f"REVOKE {maybe('GRANT OPTION FOR')} {privilege} ON parts FROM {role} {maybe('CASCADE')}"] * 5,
        f"GRANT {role} TO {other}",
        f"REVOKE {role} FROM {other}",
        rng.choice([f"ALTER TABLE parts OWNER TO {role}; ALTER TABLE parts OWNER TO boss", f"DROP OWNED BY {role}"]),
    ])


@case("held")
def random_grant_options_are_postgresqls(f):
    compare(f, [change_of_options])
