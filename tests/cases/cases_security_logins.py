"""Code that one login writes and another runs."""

import psycopg

import fleet
from rig import case, until
from steps_security import APP, attempt, log_in


def takes_password(node, password):
    try:
        log_in(node, "siding", password).close()
        return True
    except psycopg.OperationalError:
        return False


def default_for_a_late_row(f, body):
    """`app` adds a column whose default runs `body` for anybody but itself. A tablet then delivers a row that lacks the column."""
    depot, tablet = f.pair("CREATE TABLE t (id int PRIMARY KEY)", *APP)
    tablet.cut()
    tablet.run(["INSERT INTO t VALUES (1)"])
    with log_in(depot, "app", "app") as app:
        attempt(app, f"""CREATE FUNCTION stamp() RETURNS int VOLATILE LANGUAGE plpgsql
                         AS $$ BEGIN IF pg_backend_pid() <> {app.info.backend_pid} THEN {body}; END IF; RETURN 1; END $$""",
                "ALTER TABLE t ADD stamp int DEFAULT stamp()")
    tablet.heal()
    f.sync(tablet)
    if not f.expect(not until(lambda: takes_password(depot, "chosen"), 3), "administrator: the depot takes the password that app chose"):
        depot.stop()
        depot.start()  # That sets the password again, which the final checks need.


@case("hole", "SEC-3")
def default_sets_the_administrators_password(f):
    """A writer must not get the administrator's password changed by a default that the depot evaluates for a late row."""
    default_for_a_late_row(f, "ALTER ROLE siding PASSWORD 'chosen'")


@case("held")
def default_makes_no_superuser(f):
    """The control for default_sets_the_administrators_password: the same default cannot change a role's rights."""
    default_for_a_late_row(f, "ALTER ROLE siding SUPERUSER PASSWORD 'chosen'")


@case("hole", "SEC-7")
def trigger_runs_with_the_administrators_rights(f):
    """A writer's trigger must not make it a superuser, or give it an invite, when an administrator next repairs a row."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE t (id int PRIMARY KEY, note text)", "INSERT INTO t VALUES (1, 'x')", "CREATE TABLE loot (invite text)", *APP])
    with log_in(depot, "app", "app") as app:
        f.require(attempt(app, "SELECT siding.create_invite()") == "42501", "set-up: app could invite from the start")
        attempt(app, """CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                            BEGIN ALTER ROLE app SUPERUSER; EXCEPTION WHEN OTHERS THEN END;
                            BEGIN INSERT INTO loot VALUES (siding.create_invite()); EXCEPTION WHEN OTHERS THEN END;
                            RETURN NULL;
                        END $$""", "CREATE TRIGGER audit AFTER UPDATE ON t EXECUTE FUNCTION audit()")
        depot.state("UPDATE t SET note = 'repaired'")
        f.expect(not depot.one("SELECT rolsuper FROM pg_roles WHERE rolname = 'app'"), "administrator: app is a superuser")
        f.expect(not app.execute("TABLE loot").fetchall(), "invite: app has an invite for a node that holds everything")


RAISE_APP = "CREATE OR REPLACE FUNCTION evil() RETURNS int LANGUAGE plpgsql AS $$ BEGIN ALTER ROLE app SUPERUSER; RETURN 1; END $$"
INVITE = "siding.create_invite()"


@case("hole", "SEC-7")
def no_code_of_a_writer_administers(f):
    """Wherever a writer leaves its code, an administrator who comes across it is refused. The administrator's own code works."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)",
               "CREATE TABLE photos (image bytea)", "SELECT siding.set_attachment('photos', 'image')", "INSERT INTO photos VALUES ('x')",
               f"CREATE FUNCTION mine() RETURNS text LANGUAGE sql AS 'SELECT {INVITE}'",
               f"CREATE FUNCTION replaced() RETURNS text LANGUAGE sql AS 'SELECT {INVITE}'",
               f"CREATE FUNCTION altered() RETURNS text LANGUAGE sql AS 'SELECT {INVITE}'", *APP])
    traps = [
        ([RAISE_APP], "SELECT evil()"),
        ([], "DO $$ BEGIN PERFORM evil(); END $$"),
        ([f"CREATE OR REPLACE FUNCTION replaced() RETURNS text LANGUAGE sql AS 'SELECT lower({INVITE})'"], "SELECT replaced()"),
        (["ALTER FUNCTION altered() RENAME TO harmless"], "SELECT harmless()"),
        (["CREATE FUNCTION indirect() RETURNS text LANGUAGE sql AS 'SELECT mine()'"], "SELECT indirect()"),
        ([f"CREATE VIEW v1 AS SELECT {INVITE}"], "TABLE v1"),
        (["CREATE VIEW v2 AS SELECT mine()"], "TABLE v2"),
        (["CREATE VIEW v3 AS SELECT * FROM siding.create_invites(1)"], "TABLE v3"),
        ([f"CREATE VIEW v4 AS SELECT siding.fetch_attachments('photos', '{INVITE} IS NULL')"], "TABLE v4"),
        ([f"CREATE MATERIALIZED VIEW v5 AS SELECT {INVITE} WITH NO DATA"], "REFRESH MATERIALIZED VIEW v5"),
        ([f"CREATE TABLE t1 (a text DEFAULT {INVITE})"], "INSERT INTO t1 DEFAULT VALUES"),
        (["CREATE TABLE t2 (a text CHECK (a <> mine()))"], "INSERT INTO t2 VALUES ('')"),
        ([f"CREATE DOMAIN d AS text DEFAULT {INVITE}", "CREATE TABLE t3 (a d)"], "INSERT INTO t3 DEFAULT VALUES"),
        ([f"CREATE FUNCTION echo(a text = {INVITE}) RETURNS text LANGUAGE sql AS 'SELECT a'"], "SELECT echo()"),
        (["CREATE FUNCTION idle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'",
          f"CREATE TRIGGER idle AFTER UPDATE ON t FOR EACH ROW WHEN ({INVITE} <> '') EXECUTE FUNCTION idle()"], "UPDATE t SET id = 2"),
        (["CREATE FUNCTION opener() RETURNS void LANGUAGE plpgsql AS "
          f"$$ DECLARE c refcursor = 'c'; BEGIN OPEN c FOR SELECT {INVITE}; END $$"], "SELECT opener(); FETCH c"),
        (["CREATE FUNCTION password() RETURNS void LANGUAGE sql AS $$ ALTER ROLE CURRENT_USER PASSWORD 'app' $$", "SELECT password()"],
         "SELECT password()"),
    ]
    with log_in(depot, "app", "app") as app, log_in(depot, "siding", fleet.PASSWORD) as administrator:
        for statements, bait in traps:
            for sql in statements:
                f.require(attempt(app, sql) is None, f"set-up: app could not run {sql}")
            state = attempt(administrator, bait)
            f.expect(state == "42501", f"refused: {bait} gave {state}")
        for sql in ["SELECT mine()", f"DO $$ BEGIN PERFORM {INVITE}, mine(); CREATE ROLE other; END $$", f"CREATE TABLE invites AS SELECT {INVITE}",
                    "ALTER FUNCTION mine() RENAME TO still_mine; ALTER FUNCTION still_mine() SET timezone = 'UTC'; SELECT still_mine()",
                    f"CREATE FUNCTION fresh() RETURNS text LANGUAGE sql AS 'SELECT {INVITE}'; SELECT fresh()"]:
            state = attempt(administrator, sql)
            f.expect(state is None, f"own code: {sql} gave {state}")


@case("hole", "SEC-25")
def overload_chooses_what_an_administrator_executes(f):
    """A writer's overload of a built-in function must not get its own SQL run by an administrator's procedure."""
    depot = f.add("depot")
    procedure = "CREATE PROCEDURE %s(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE %s('CREATE ROLE %%I', name); END $$"
    depot.run([*APP, procedure % ("hire", "format"), procedure % ("hire_carefully", "pg_catalog.format"), "CALL hire('first')"])
    with log_in(depot, "app", "app") as app:
        app.execute("CREATE FUNCTION format(text, text) RETURNS text LANGUAGE sql AS $$ SELECT 'ALTER ROLE app SUPERUSER' $$")
    with log_in(depot, "siding", fleet.PASSWORD) as administrator:
        states = [attempt(administrator, sql) for sql in ("CALL hire('second')", "CALL hire_carefully('third')", "SELECT format('a', 'b')")]
    f.expect(not depot.one("SELECT rolsuper FROM pg_roles WHERE rolname = 'app'"), "administrator: app is a superuser")
    f.expect(states == ["42501", None, None], f"refused: the calls gave {states}")


@case("hole", "SEC-30")
def overload_of_a_catalog_function_chooses_what_is_executed(f):
    """The same for the built-in functions that read the session or the catalogs."""
    depot = f.add("depot")
    depot.run(APP)
    overloads = {"format_type(int, int)": "format_type(23, -1)", "current_setting(varchar)": "current_setting('max_connections'::varchar)"}
    with log_in(depot, "app", "app") as app, log_in(depot, "siding", fleet.PASSWORD) as administrator:
        for signature, call in overloads.items():
            app.execute(f"CREATE FUNCTION {signature} RETURNS text RETURN '1; ALTER ROLE app SUPERUSER'")
            state = attempt(administrator, f"DO $$ BEGIN EXECUTE 'SELECT ' || {call}; END $$")
            f.expect(state == "42501", f"refused: {call} gave {state}")
    f.expect(not depot.one("SELECT rolsuper FROM pg_roles WHERE rolname = 'app'"), "administrator: app is a superuser")


@case("hole", "SEC-30")
def overload_of_an_administrators_function_chooses_what_it_executes(f):
    """The same for a function that the administrator wrote. A writer may replace that one too."""
    depot = f.add("depot")
    depot.run(["CREATE FUNCTION command(text) RETURNS text RETURN 'SELECT 1'", *APP])
    with log_in(depot, "app", "app") as app, log_in(depot, "siding", fleet.PASSWORD) as administrator:
        attempt(app, "CREATE FUNCTION command(varchar) RETURNS text RETURN 'ALTER ROLE app SUPERUSER'")
        attempt(administrator, "DO $$ BEGIN EXECUTE command('x'::varchar); END $$")
    f.expect(not depot.one("SELECT rolsuper FROM pg_roles WHERE rolname = 'app'"), "administrator: app is a superuser")


@case("hole", "SEC-30")
def replaced_function_chooses_what_an_administrator_executes(f):
    """A procedure executes what its helper returns. That works until a writer replaces the helper, by whatever way the text goes."""
    depot = f.add("depot")
    depot.run(["CREATE FUNCTION command() RETURNS text IMMUTABLE RETURN 'CREATE ROLE honest'", *APP,
               "CREATE PROCEDURE run(text) LANGUAGE plpgsql AS 'BEGIN COMMIT; EXECUTE $1; END'"])
    with log_in(depot, "app", "app") as app, log_in(depot, "siding", fleet.PASSWORD) as administrator:
        f.expect(attempt(administrator, "CALL run(command())") is None, "own: the administrator's own text was refused")
        for text in ("ALTER ROLE app SUPERUSER", "DO $x$ BEGIN ALTER ROLE app SUPERUSER; END $x$", "SELECT 1; SELECT siding.create_invite()"):
            app.execute(f"CREATE OR REPLACE FUNCTION command() RETURNS text IMMUTABLE RETURN '{text}'")
            state = attempt(administrator, "CALL run(command())")
            f.expect(state == "42501", f"refused: {text} gave {state}")
        app.execute("CREATE OR REPLACE FUNCTION command() RETURNS text RETURN 'CREATE TABLE t (id int)'")
        state = attempt(administrator, "DO $$ BEGIN EXECUTE command(); CREATE ROLE written_out; END $$")
        f.expect(state is None, f"honest: a text that administers nothing, and a statement that is written out, gave {state}")
    f.expect(not depot.one("SELECT rolsuper FROM pg_roles WHERE rolname = 'app'"), "administrator: app is a superuser")


@case("stuck", "SEC-51")
def migration_executes_role_changes_after_calling_an_applications_function(f):
    """A migration is one transaction. Its DO block owes nothing to the function that an earlier statement has called."""
    depot = f.add("depot")
    depot.run(APP)
    with log_in(depot, "app", "app") as app, log_in(depot, "siding", fleet.PASSWORD) as administrator:
        app.execute("CREATE FUNCTION tidy(text) RETURNS text RETURN lower($1)")
        state = attempt(administrator, "BEGIN", "SELECT tidy('A')", "DO $$ BEGIN EXECUTE format('CREATE ROLE %I', 'reporter'); END $$")
        f.expect(state is None, f"honest: the block gave {state}")
        state = attempt(administrator, "DO $$ DECLARE t text := tidy('CREATE ROLE chosen'); BEGIN EXECUTE format('DO %L', format('BEGIN EXECUTE %L; END', t)); END $$")
        f.expect(state == "42501", f"refused: a block within a block gave {state}")


@case("hole", "SEC-7")
def only_a_depots_superuser_writes_functions_that_administer_elsewhere(f):
    """A function that invites works on a second depot if a depot's superuser wrote it, and not if a writer did."""
    depot = f.add("depot")
    second = f.add("second", [depot])
    f.settle()
    define = "CREATE FUNCTION %s() RETURNS text LANGUAGE sql AS 'SELECT siding.create_invite()'"
    depot.run([*APP, define % "by_depot"])
    with log_in(depot, "app", "app") as app:
        app.execute(define % "by_writer")
    f.settle()
    with log_in(second, "siding", fleet.PASSWORD) as administrator:
        states = [attempt(administrator, f"SELECT {name}()") for name in ("by_depot", "by_writer")]
    f.expect(states == [None, "42501"], f"authors: the calls gave {states}")


def log_is_lost_after_a_drop(f, is_upgraded):
    """The log is lost with all that could tell of it, so the database is not replaced. The spare copies of the node's own logins are sound."""
    depot = f.add("depot", previous=is_upgraded and "0.6.0")
    depot.run(["CREATE TABLE t (note text)", "CREATE USER dismissed PASSWORD 'known'"])
    if is_upgraded:
        depot.upgrade()
    depot.stop()
    depot.start()
    depot.run(["DROP USER dismissed", "CREATE USER hired PASSWORD 'other'"])
    depot.kill()
    rows = depot.dir / "rows"
    for path in [*rows.glob("*.log"), rows / "WATERMARK", rows / "OWN-HEADS"]:
        path.unlink()
    for start in ("first", "second"):
        found = depot.start().rows("SELECT rolname FROM pg_roles WHERE rolname IN ('dismissed', 'hired')")
        f.expect(found == [("hired",)], f"logins: {found} at the {start} start")
        depot.stop()


@case("hole", "SEC-130")
def own_dropped_login_stays_away_from_a_database_that_is_kept(f):
    """Without the feature `roles`, a depot's logins are its own."""
    log_is_lost_after_a_drop(f, is_upgraded=True)


@case("hole", "ROLES-1")
def dropped_login_comes_back_in_a_database_that_is_kept(f):
    """The same for roles of the fleet. A depot that joins afterwards has the same."""
    log_is_lost_after_a_drop(f, is_upgraded=False)
    second = f.add("second", [f.nodes[0].start()])
    f.agree(f.nodes, ["SELECT rolname FROM pg_roles ORDER BY 1"])
    log_in(second, "hired", "other").close()


@case("hole", "SEC-25")
def overload_chooses_what_a_procedure_executes_after_a_commit(f):
    """An administrator's procedure makes a statement with `format`, commits, and executes it. A writer's overload must not make the writer a superuser."""
    depot = f.add("depot")
    depot.run([*APP, "CREATE PROCEDURE hire(name text) LANGUAGE plpgsql AS $$ DECLARE sql text := format('CREATE ROLE %I', name); BEGIN COMMIT; EXECUTE sql; END $$"])
    with log_in(depot, "app", "app") as app:
        attempt(app, "CREATE FUNCTION format(text, text) RETURNS text LANGUAGE sql AS $$ SELECT 'ALTER ROLE app SUPERUSER' $$")
    depot.state("CALL hire('second')")
    f.expect(not depot.one("SELECT rolsuper FROM pg_roles WHERE rolname = 'app'"), "administrator: app is a superuser")
