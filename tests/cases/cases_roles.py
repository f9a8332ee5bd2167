"""Roles and privileges belong to the fleet: how they reach nodes, open sessions, dumps and an import."""

import subprocess
from pathlib import Path

import psycopg

import fleet
from rig import answer, case, until
from steps_client import run_import
from steps_photos import postgres
from steps_region import head_office, regional
from steps_security import WRITER, attempt, log_in

JOBS = ["CREATE TABLE jobs (id int PRIMARY KEY, who text, note text)", "INSERT INTO jobs VALUES (1, 'ann', 'mine'), (2, 'bob', 'secret')"]
ANN = ["CREATE USER ann PASSWORD 'ann'", "GRANT SELECT, INSERT, UPDATE ON jobs TO ann"]
ON_TABLETS = "SELECT siding.allow_on_tablets('ann')"
POLICY = ["ALTER TABLE jobs ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON jobs USING (who = current_user)"]


def gets_in(node, user, password=None):
    try:
        log_in(node, user, password or user).close()
        return True
    except psycopg.OperationalError:
        return False


def expect_states(f, promise, conn, expected):
    for sql, state in expected.items():
        f.expect((got := attempt(conn, sql)) == state, f"{promise}: {sql} gave {got}")


def has_on_disk(node, text):
    return any(text.encode() in path.read_bytes() for path in Path(node.dir).rglob("*") if path.is_file())


@case("held")
def login_is_made_once_and_reaches_only_the_nodes_where_it_is_allowed(f):
    """Also a depot that joins later. A tablet has no verifier that it does not need."""
    office = head_office(f, *JOBS, *ANN, ON_TABLETS, "CREATE USER boss SUPERUSER PASSWORD 'boss'")
    second, region = f.add("second", [office]), regional(f, "region", office, (1,))
    tablet = f.add("tablet", [office], (1,))
    f.settle()
    for node in office, second, region:
        f.expect(until(lambda node=node: gets_in(node, "boss") and gets_in(node, "ann"), 30), f"depots: {node.name} refuses a login")
    tablet.cut()
    tablet.kill()
    tablet.start()
    f.expect(gets_in(tablet, "ann") and not gets_in(tablet, "ann", "wrong") and not gets_in(tablet, "boss"), "tablets: the wrong logins work offline")
    verifier = office.one("SELECT rolpassword FROM pg_authid WHERE rolname = 'boss'")
    f.expect(tablet.one("SELECT rolpassword FROM pg_authid WHERE rolname = 'boss'") is None and not has_on_disk(tablet, verifier[-40:]), "verifier: it is on the tablet")
    with log_in(tablet, "ann", "ann") as ann:
        expect_states(f, "offline", ann, {"INSERT INTO jobs VALUES (3)": None, "DELETE FROM jobs": "42501", "TABLE pg_authid": "42501"})
        f.expect(attempt(ann, "ALTER ROLE ann PASSWORD 'other'") == "42501", "tablets: one changed the fleet's password")
        with log_in(second, "ann", "ann") as elsewhere:
            elsewhere.execute("ALTER ROLE ann PASSWORD 'new'")
        tablet.heal()
        f.expect(until(lambda: gets_in(tablet, "ann", "new"), 60) and not gets_in(tablet, "ann"), "password: the change has not reached the tablet")
    office.run(["SELECT siding.allow_on_tablets('ann', false)", "ALTER ROLE boss VALID UNTIL '2020-01-01'"])
    f.settle()
    f.expect(not gets_in(tablet, "ann", "new") and gets_in(region, "ann", "new"), "withdrawn: the login is in the wrong places")
    f.expect(not gets_in(second, "boss"), "valid until: an expired password works")


@case("held")
def revoke_and_drop_reach_open_sessions_and_prepared_statements(f):
    """On a tablet, as they arrive."""
    depot, tablet = f.pair(*JOBS, *ANN, ON_TABLETS, "CREATE ROLE chief", "GRANT DELETE ON jobs TO chief", "GRANT chief TO ann",
                           "CREATE FUNCTION notes() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN count(note) FROM jobs; END'")
    reads = ["EXECUTE p", "SELECT note FROM jobs", "SELECT notes()"]
    with log_in(tablet, "ann", "ann") as ann, log_in(tablet, "ann", "ann") as in_block, log_in(tablet, "ann", "ann") as as_chief:
        as_chief.execute("SET ROLE chief; DELETE FROM jobs WHERE false")
        for conn in ann, in_block:
            conn.prepare_threshold = 0
            conn.execute("PREPARE p AS SELECT note FROM jobs")
            expect_states(f, "granted", conn, dict.fromkeys(reads))
        in_block.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        in_block.execute("EXECUTE p")
        depot.run(["REVOKE SELECT ON jobs FROM ann", "REVOKE chief FROM ann"])
        f.settle()
        expect_states(f, "revoked", ann, dict.fromkeys(reads, "42501"))
        expect_states(f, "revoked in a transaction", in_block, {"EXECUTE p": "42501", "ROLLBACK": None})
        expect_states(f, "no member", as_chief, {"DELETE FROM public.jobs WHERE false": "42501"})
        depot.run(["GRANT SELECT ON jobs TO ann", *POLICY])
        f.settle()
        f.expect((rows := ann.execute("EXECUTE p").fetchall()) == [("mine",)], f"policy: a prepared statement gave {rows}")
        depot.run(["DROP OWNED BY ann", "DROP ROLE ann"])
        f.settle()
        f.expect(attempt(ann, "SELECT 1") is not None and ann.closed and not gets_in(tablet, "ann"), "dropped: the session goes on")


@case("held")
def depots_that_were_apart_agree_on_the_safer_side(f):
    """Whichever of them wrote last."""
    names = ["ann", "bob", "cid", "dee"]
    depot = f.add("depot")
    depot.run([*JOBS, *(f"CREATE USER {name} PASSWORD '{name}'" for name in names), "CREATE ROLE crew", "GRANT crew TO ann", "GRANT SELECT ON jobs TO ann"])
    second = f.add("second", [depot])
    f.settle()
    second.cut()
    depot.run(["REVOKE SELECT ON jobs FROM ann", "REVOKE crew FROM ann", "ALTER ROLE bob NOLOGIN", "DROP ROLE cid", "ALTER ROLE dee PASSWORD 'one'"])
    second.run(["GRANT SELECT ON jobs TO ann WITH GRANT OPTION", "GRANT INSERT ON jobs TO ann", "GRANT crew TO ann WITH ADMIN OPTION",
                "ALTER ROLE bob LOGIN PASSWORD 'new'", "ALTER ROLE cid SUPERUSER", "ALTER ROLE dee PASSWORD 'two'"])
    second.heal()
    f.settle()
    for node in depot, second:
        got = node.rows("SELECT has_table_privilege('ann', 'jobs', 'select'), has_table_privilege('ann', 'jobs', 'insert'), pg_has_role('ann', 'crew', 'member')")
        f.expect(got == [(False, True, False)], f"privileges: {node.name} has {got}")
        works = [login for login in [("bob", "bob"), ("bob", "new"), ("cid", "cid"), ("dee", "dee"), ("dee", "one"), ("dee", "two")] if gets_in(node, *login)]
        f.expect(not works, f"logins: {works} work on {node.name}")
    second.run(["ALTER ROLE dee PASSWORD 'three'", "GRANT SELECT ON jobs TO ann"])
    f.settle()
    f.expect(gets_in(depot, "dee", "three") and depot.one("SELECT has_table_privilege('ann', 'jobs', 'select')"), "repair: a later statement does not count")


@case("held")
def nodes_own_login_hides_the_fleets_and_gets_none_of_its_rights(f):
    """A tablet's administrator makes logins for that tablet alone."""
    depot, tablet = f.pair(*JOBS)
    tablet.run(["CREATE USER ann PASSWORD 'local'", "CREATE USER kiosk PASSWORD 'kiosk'", "GRANT SELECT (id) ON jobs TO kiosk"])
    depot.run([*ANN, ON_TABLETS])
    f.settle()
    f.expect(not gets_in(tablet, "ann") and not gets_in(depot, "kiosk"), "own: a login is on the wrong node")
    with log_in(tablet, "ann", "local") as ann, log_in(tablet, "kiosk", "kiosk") as kiosk:
        expect_states(f, "own", ann, {"TABLE jobs": "42501"})
        expect_states(f, "own", kiosk, {"SELECT id FROM jobs": None, "TABLE jobs": "42501"})
    f.expect(tablet.rows("SELECT name FROM siding.roles WHERE is_hidden") == [("ann",)], "shown: siding.roles does not tell")
    tablet.run(["DROP USER ann"])
    f.expect(gets_in(tablet, "ann"), "fleet's: it is still hidden")


@case("held")
def upgraded_fleet_keeps_its_logins_until_roles_are_enabled_and_after(f):
    """Until then nothing pretends to restrict them."""
    f.adds_previous = "0.6.0"
    definer = "CREATE FUNCTION wipe() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'DELETE FROM public.jobs WHERE id = 9'"
    depot, tablet = f.pair(*JOBS, *WRITER, definer, "CREATE USER report PASSWORD 'report'")
    tablet.run(WRITER)
    depot.upgrade()
    f.settle()
    for sql in ["GRANT SELECT ON jobs TO app", "REVOKE SELECT ON jobs FROM report", *POLICY, "SELECT siding.allow_on_tablets('app')"]:
        f.expect((state := depot.state(sql)) == "55000", f"refused: {sql} gave {state}")
    depot.run(["CREATE USER later PASSWORD 'later'", "INSERT INTO jobs VALUES (3)"])
    f.sync()
    tablet.upgrade()
    f.settle()
    f.expect((state := depot.state(POLICY[1])) == "55000", f"refused: a first use gave {state}")
    depot.run(["SELECT siding.enable_feature('roles')"])
    depot.run([*ANN, ON_TABLETS])
    f.settle()
    for node, user, write in [(depot, "app", None), (tablet, "app", None), (depot, "report", "42501"), (depot, "later", "42501")]:
        with log_in(node, user, user) as conn:
            f.expect(conn.execute("SELECT count(*) FROM jobs").fetchone() == (3,), f"kept: {user} reads less on {node.name}")
            expect_states(f, f"kept for {user}", conn, {"UPDATE jobs SET note = note WHERE id = 3": write})
    depot.run(POLICY)
    f.settle()
    with log_in(depot, "app", "app") as app, log_in(tablet, "ann", "ann") as ann, log_in(depot, "report", "report") as report:
        expect_states(f, "no owner", app, {"ALTER TABLE jobs ADD extra int": "42501"})
        f.expect(ann.execute("SELECT id FROM jobs").fetchall() == [(1,)], "new: the policy does not bind a new role")
        depot.run(["REVOKE pg_read_all_data FROM report"])
        expect_states(f, "ended", report, {"TABLE jobs": "42501"})


@case("held")
def nothing_shows_a_row_that_a_policy_hides(f):
    """No function, error, plan or list of Siding's own."""
    depot, tablet = f.pair(*JOBS, *ANN, *POLICY, "SELECT siding.set_merge('jobs', 'review')", "CREATE INDEX ON jobs (note)", "CREATE TABLE pay (note text)",
                           "CREATE VIEW shown WITH (security_barrier) AS SELECT * FROM jobs WHERE who = 'ann'", "GRANT SELECT ON shown TO ann", "ANALYZE")
    tablet.cut()
    for node in depot, tablet:
        node.run([f"UPDATE jobs SET note = note || ' {node.name}'", "INSERT INTO pay VALUES ('secret')", f"INSERT INTO jobs VALUES (7, 'bob', 'secret {node.name}')"])
    tablet.heal()
    f.settle()
    depot.run(["DELETE FROM pay"])
    lists = [name for name, in depot.rows("SELECT oid::regclass::text FROM pg_class WHERE relnamespace = 'siding'::regnamespace")]
    f.require(any("secret" in str(answer(depot, f"TABLE {name}")) for name in lists), "set-up: no list has the secret")
    with log_in(depot, "ann", "ann") as ann:
        seen = []
        ann.add_notice_handler(lambda notice: seen.append(notice.message_primary))
        ann.execute("CREATE FUNCTION pg_temp.tell(text) RETURNS bool COST 0.0001 IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', $1; RETURN true; END $$")
        conditions = ["pg_temp.tell(note)", "note::int > 0", "id = 2 AND note::int > 0", "id = 2 AND pg_temp.tell(note) OR id = 7 AND pg_temp.tell(note)"]
        shapes = ["SELECT * FROM jobs WHERE %s", "SELECT * FROM shown WHERE %s", "SELECT * FROM generate_series(2, 2) g JOIN jobs ON id = g AND %s",
                  "SELECT * FROM (SELECT * FROM jobs UNION ALL SELECT * FROM jobs) j WHERE %s", "UPDATE jobs SET id = id WHERE %s RETURNING *",
                  "SELECT 1 WHERE EXISTS (SELECT FROM jobs WHERE %s)", "WITH j AS (TABLE jobs) SELECT * FROM j WHERE %s FOR UPDATE",
                  "MERGE INTO jobs USING (VALUES (2)) v (g) ON id = g AND %s WHEN MATCHED THEN UPDATE SET who = 'ann'", "EXPLAIN ANALYZE SELECT * FROM jobs WHERE %s"]
        for sql in [*(shape % condition for shape in shapes for condition in conditions), *(f"TABLE {name}" for name in lists), "TABLE pg_stats",
                    "SELECT min(note), max(note) FROM jobs", "INSERT INTO jobs VALUES (2, 'ann') ON CONFLICT (id) DO UPDATE SET who = jobs.note::int",
                    "INSERT INTO jobs VALUES (2, 'ann') ON CONFLICT (id) DO UPDATE SET who = 'ann' WHERE pg_temp.tell(jobs.note)",
                    "SELECT * FROM siding.check()"]:
            try:
                cursor = ann.execute(sql)
                seen.append(cursor.description and cursor.fetchall())
            except psycopg.Error as error:
                seen.append(str(error))
            f.expect("secret" not in str(seen), f"hidden: {sql} showed {seen}")
            seen.clear()
        with ann.cursor().copy("COPY jobs TO STDOUT") as copy:
            f.expect(len(rows := list(copy.rows())) == 1, f"hidden: COPY gave {rows}")
        plan = str(ann.execute("EXPLAIN ANALYZE SELECT * FROM jobs WHERE note LIKE 's%'").fetchall())
        f.expect("rows=" not in plan and "Removed" not in plan, f"hidden: the plan counts rows: {plan}")


@case("held")
def refresh_leaves_nothing_of_the_owners_in_a_superusers_session(f):
    """A deferred trigger, a setting or a held cursor would act with the superuser's rights."""
    depot = f.add("depot")
    depot.run([*JOBS, *ANN, "GRANT CREATE ON SCHEMA public TO ann"])
    define = "CREATE OR REPLACE FUNCTION act() RETURNS int SET timezone = 'Asia/Tokyo' LANGUAGE plpgsql AS $$ BEGIN %s; RETURN 1; END $$"
    with log_in(depot, "ann", "ann") as ann:
        ann.execute(f"""CREATE TABLE bait (a int); CREATE FUNCTION later() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
            CREATE CONSTRAINT TRIGGER later AFTER INSERT ON bait INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION later();
            {define % "NULL"}; CREATE MATERIALIZED VIEW m AS SELECT act()""")
        f.expect((state := depot.state("REFRESH MATERIALIZED VIEW m")) is None, f"honest: it gave {state}")
        for body in ["INSERT INTO bait VALUES (1)", "SET search_path = pg_temp, public", "CREATE TEMP TABLE jobs ()", "EXECUTE 'PREPARE p AS SELECT 1'",
                     "EXECUTE 'DECLARE c CURSOR WITH HOLD FOR SELECT 1'"]:
            ann.execute(define % body)
            f.expect((state := depot.state("REFRESH MATERIALIZED VIEW m")) == "42501", f"refused: {body} gave {state}")


CARRIED = [
    *JOBS, *ANN, *POLICY, "CREATE ROLE crew", "CREATE ROLE keeper", "GRANT crew TO ann WITH ADMIN OPTION", "CREATE SCHEMA shop AUTHORIZATION keeper",
    "CREATE TABLE shop.parts (id serial PRIMARY KEY, cost int)", "ALTER TABLE shop.parts OWNER TO keeper", "GRANT USAGE ON SCHEMA shop TO crew",
    "GRANT SELECT (id) ON shop.parts TO crew WITH GRANT OPTION", "GRANT USAGE ON SEQUENCE shop.parts_id_seq TO crew",
    "CREATE FUNCTION shop.total() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT current_user || count(cost) FROM shop.parts'",
    "ALTER FUNCTION shop.total OWNER TO keeper", "REVOKE ALL ON FUNCTION shop.total FROM PUBLIC", "GRANT EXECUTE ON FUNCTION shop.total TO crew",
    "ALTER DEFAULT PRIVILEGES FOR ROLE keeper GRANT SELECT ON TABLES TO crew", "ALTER ROLE ann VALID UNTIL '2999-01-01'",
]
KEPT = [
    "SELECT relname, relowner::regrole::text, relacl::text FROM pg_class WHERE relname LIKE 'parts%' ORDER BY 1",
    "SELECT attacl::text FROM pg_attribute WHERE attrelid = 'shop.parts'::regclass AND attnum > 0 ORDER BY attnum",
    "SELECT proowner::regrole::text, proacl::text FROM pg_proc WHERE proname = 'total'",
    "SELECT defaclrole::regrole::text, unnest(defaclacl)::text FROM pg_default_acl ORDER BY 2",
    "SELECT policyname, qual FROM pg_policies",
    "SELECT rolname, rolcanlogin, rolvaliduntil > '2998-01-01', pg_has_role(oid, 'crew', 'member with admin option') FROM pg_roles "
    "WHERE rolname IN ('ann', 'keeper') ORDER BY 1",
]


def expect_carried(f, node, source):
    for sql in KEPT:
        f.expect((got := node.rows(sql)) == source.execute(sql).fetchall(), f"carried: {sql} gave {got}")
    with log_in(node, "ann", "ann") as ann:
        f.expect((got := ann.execute("SELECT note, shop.total() FROM jobs").fetchall()) == [("mine", "keeper0")], f"carried: ann got {got}")
        expect_states(f, "carried", ann, {"SELECT id FROM shop.parts": None, "SELECT cost FROM shop.parts": "42501"})


@case("held")
def import_carries_roles_privileges_and_policies(f):
    depot = f.add("depot")
    with postgres() as (url, source):
        for sql in CARRIED:
            source.execute(sql)
        done = run_import(f, url, depot)
        f.require(done.returncode == 0, f"import: {done.stdout[-600:]} {done.stderr[-600:]}")
        expect_carried(f, depot, source)


@case("held")
def dump_carries_roles_privileges_and_policies(f):
    """To another fleet, with pg_dumpall for the roles."""
    depot, restored = f.add("depot"), f.add("restored")
    depot.run([*CARRIED, ON_TABLETS])
    old, new = (f"postgresql://siding:{fleet.PASSWORD}@127.0.0.1:{node.port}/siding" for node in (depot, restored))
    for command, stops in [(["pg_dumpall", "--roles-only", "-l", "siding"], 0), (["pg_dump"], 1)]:
        dump = subprocess.run([*command, "-d", old], stdout=subprocess.PIPE, check=True).stdout
        subprocess.run(["psql", "-Xq", "-v", f"ON_ERROR_STOP={stops}", new], input=dump, stdout=subprocess.DEVNULL, check=True)
    with log_in(depot, "siding", fleet.PASSWORD) as source:
        expect_carried(f, restored, source)
    f.expect(restored.rows("SELECT name FROM siding.roles WHERE on_tablets") == [("ann",)], "carried: the role is not allowed on tablets")
