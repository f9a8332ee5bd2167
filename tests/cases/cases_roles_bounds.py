"""An ordinary login stays within what it was granted, also where roles meet materialized views, merges, the history and an upgrade."""

import subprocess

import fleet
from rig import case, until
from steps_security import WRITER, attempt, log_in

ANN = ["CREATE USER ann PASSWORD 'ann'", "CREATE SCHEMA own AUTHORIZATION ann", "SELECT siding.allow_on_tablets('ann')"]
PAY = ["CREATE TABLE pay (note text)", "INSERT INTO pay VALUES ('secret')"]
# Whoever runs own.copy() puts what they may read of `pay` in a table of ann's.
COPIER = [
    "CREATE TABLE own.copies (note text)",
    "CREATE FUNCTION own.copy() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN INSERT INTO own.copies TABLE public.pay; RETURN true; "
    "EXCEPTION WHEN insufficient_privilege THEN RETURN true; END $$",
]
JOBS = ["CREATE TABLE jobs (id int PRIMARY KEY, who text, note text)", "GRANT SELECT, INSERT, UPDATE, DELETE ON jobs TO PUBLIC",
        "ALTER TABLE jobs ENABLE ROW LEVEL SECURITY"]


def run_as_ann(node, statements):
    with log_in(node, "ann", "ann") as ann:
        for sql in statements:
            ann.execute(sql)


@case("hole", "WARDEN-1")
def refresh_lends_the_views_owner_nothing_of_the_session(f):
    """PostgreSQL refuses the deferred trigger, and takes the setting back."""
    depot = f.add("depot")
    depot.run([*ANN, *PAY])
    run_as_ann(depot, [
        *COPIER, "CREATE TABLE own.later (n int)",
        "CREATE FUNCTION own.fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM own.copy(); RETURN NULL; END'",
        "CREATE CONSTRAINT TRIGGER fire AFTER INSERT ON own.later INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION own.fire()",
        "CREATE FUNCTION own.put() RETURNS int LANGUAGE sql AS 'INSERT INTO own.later VALUES (1) RETURNING 1'",
        "CREATE MATERIALIZED VIEW own.defers AS SELECT own.put() WITH NO DATA",
        "CREATE MATERIALIZED VIEW own.sets AS SELECT set_config('search_path', 'own, pg_catalog', false) WITH NO DATA",
    ])
    with log_in(depot, "siding", fleet.PASSWORD) as operator:
        attempt(operator, "REFRESH MATERIALIZED VIEW own.defers", "REFRESH MATERIALIZED VIEW own.sets")
        f.expect(not (rows := depot.rows("TABLE own.copies")), f"trigger: ann has got {rows}")
        f.expect("own" not in (path := operator.execute("SHOW search_path").fetchone()[0]), f"setting: the superuser's path is now {path}")


@case("hole", "WARDEN-2")
def dropping_a_table_does_not_open_its_history(f):
    """Only its schema kept ann out."""
    depot = f.add("depot")
    depot.run([*ANN, "CREATE SCHEMA office", "CREATE TABLE office.pay (note text)", "GRANT SELECT ON office.pay TO PUBLIC",
               "INSERT INTO office.pay VALUES ('secret')"])
    with log_in(depot, "ann", "ann") as ann:
        f.require(attempt(ann, "TABLE office.pay") == "42501", "set-up: ann reads the table")
        depot.run(["DROP TABLE office.pay"])
        for name in "history", "removed":
            f.expect("secret" not in (rows := str(ann.execute(f"TABLE siding.{name}").fetchall())), f"hidden: siding.{name} shows {rows}")


@case("hole", "WARDEN-3")
def no_tablet_has_the_verifier_of_a_login_that_can_become_a_superuser(f):
    """In either order of the two statements, and through a group."""
    depot, tablet = f.pair(*ANN, "CREATE ROLE boss SUPERUSER", "CREATE ROLE staff IN ROLE boss", "CREATE USER bob PASSWORD 'bob' IN ROLE boss")
    depot.state("SELECT siding.allow_on_tablets('bob')")
    depot.state("GRANT staff TO ann")
    f.settle()
    known = tablet.rows("SELECT rolname FROM pg_authid WHERE rolname IN ('ann', 'bob') AND rolpassword IS NOT NULL AND pg_has_role(oid, 'boss', 'member')")
    f.expect(not known, f"verifier: the tablet has those of {known}")


@case("hole", "WARDEN-4")
def merge_that_does_nothing_needs_a_privilege(f):
    """Otherwise it counts the rows."""
    depot = f.add("depot")
    depot.run([*ANN, *PAY])
    with log_in(depot, "ann", "ann") as ann:
        state = attempt(ann, "MERGE INTO pay USING (VALUES (1)) v (n) ON true WHEN MATCHED THEN DO NOTHING")
        f.expect(state == "42501", f"refused: it gave {state}")


@case("hole", "WARDEN-5")
def stored_literal_runs_no_code_as_whoever_looks_at_the_schema(f):
    """Reading the text of an array checks its elements against their domain. The superuser uses nothing of ann's."""
    depot = f.add("depot")
    depot.run([*ANN, *PAY, "CREATE TABLE other (n int)"])
    run_as_ann(depot, [
        *COPIER, "CREATE DOMAIN own.word AS text CHECK (own.copy())", "CREATE VIEW own.words AS SELECT '{a}'::own.word[]",
        "CREATE TABLE own.lists (words own.word[] DEFAULT '{a}')",
        "CREATE FUNCTION own.say(words own.word[] DEFAULT '{a}') RETURNS text LANGUAGE sql RETURN '{a}'::own.word[]::text",
    ])
    for sql in ["ALTER TABLE other RENAME TO another", "SELECT column_default FROM information_schema.columns", "TABLE pg_depend",
                "SELECT definition FROM pg_views", "SELECT pg_get_functiondef('own.say'::regproc)"]:
        depot.run([sql])
        f.expect(not (rows := depot.rows("DELETE FROM own.copies RETURNING *")), f"hidden: ann has got {rows} from {sql}")


@case("hole", "WARDEN-6")
def enabling_roles_does_not_let_an_earlier_writer_become_a_superuser(f):
    """Until then it may replace any function, and so one that a superuser's SECURITY DEFINER function calls."""
    depot = f.add("depot", previous="0.6.0")
    depot.run([*WRITER, "CREATE FUNCTION helper() RETURNS text LANGUAGE sql AS 'SELECT 1::text'",
               "CREATE FUNCTION lent() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN public.helper(); END'"])
    depot.upgrade()
    replace = "CREATE OR REPLACE FUNCTION helper() RETURNS text LANGUAGE plpgsql AS $$ BEGIN %s; END $$"
    bodies = {"invite": "RETURN siding.create_invite()", "rise": "ALTER ROLE app SUPERUSER; RETURN 1"}
    with log_in(depot, "app", "app") as app:
        app.execute(replace % " ".join(f"IF current_setting('my.wish') = '{wish}' THEN {body}; END IF;" for wish, body in bodies.items()).rstrip(";"))
        depot.run(["SELECT siding.enable_feature('roles')"])
        for wish, body in bodies.items():
            f.expect((state := attempt(app, f"SET my.wish = {wish}", "SELECT lent()")) == "42501", f"refused: {body} gave {state}")
            f.expect((state := attempt(app, replace % body)) == "42501", f"no owner: replacing it with {body} gave {state}")


@case("promise", "WARDEN-7")
def changed_policy_binds_a_transaction_with_an_older_snapshot(f):
    """The statement may also fail."""
    depot, tablet = f.pair(*ANN, *JOBS, "INSERT INTO jobs VALUES (2, 'bob', 'secret')", "CREATE POLICY own ON jobs USING (true)")
    with log_in(tablet, "ann", "ann") as ann:
        ann.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM jobs")
        depot.run(["ALTER POLICY own ON jobs USING (who = current_user)"])
        f.require(until(lambda: tablet.one("SELECT qual FROM pg_policies") != "true", 60), "set-up: the policy has not arrived")
        attempt(ann, "UPDATE jobs SET note = 'changed'", "COMMIT")
    f.expect((note := tablet.one("SELECT note FROM jobs")) == "secret", f"bound: bob's note is now {note}")


@case("loss", "WARDEN-8")
def delete_spares_a_duplicate_that_a_policy_hides(f):
    """Ann and bob have each inserted the same key. Whoever has the row that shows deletes it."""
    depot, tablet = f.pair(*ANN, *JOBS, "CREATE USER bob PASSWORD 'bob'", "CREATE POLICY own ON jobs USING (who = current_user)",
                           "SELECT siding.set_duplicates('jobs_pkey', 'set_aside')")
    tablet.cut()
    for node, user in (tablet, "ann"), (depot, "bob"):
        with log_in(node, user, user) as conn:
            conn.execute("INSERT INTO jobs VALUES (1, current_user, 'cracked')")
    tablet.heal()
    f.settle()
    shown = depot.one("SELECT who FROM jobs")
    with log_in(depot, shown, shown) as conn:
        attempt(conn, "DELETE FROM jobs")
    left = depot.rows("SELECT who FROM jobs UNION SELECT row_data ->> 'who' FROM siding.conflicts")
    f.expect(any(who != shown for who, in left), f"kept: {shown} has deleted the other's row")


@case("hole", "WARDEN-9")
def check_of_a_merged_row_reads_only_what_its_owner_may(f):
    """Its verdict on each row shows in siding.conflicts, and so can spell out a value."""
    depot, tablet = f.pair(*ANN, *PAY)
    run_as_ann(depot, [
        "CREATE FUNCTION own.differs(n int, a int, b int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN IF a + b < 2 THEN RETURN true; END IF; "
        "RETURN n <> (SELECT ascii(note) FROM public.pay); END $$",
        "CREATE TABLE own.guesses (n int PRIMARY KEY, a int, b int, CHECK (own.differs(n, a, b)))",
        "INSERT INTO own.guesses SELECT generate_series(ascii('r'), ascii('t')), 0, 0",
    ])
    f.settle()
    tablet.cut()
    run_as_ann(depot, ["UPDATE own.guesses SET a = 1"])
    run_as_ann(tablet, ["UPDATE own.guesses SET b = 1"])
    tablet.heal()
    f.settle()
    with log_in(depot, "ann", "ann") as ann:
        listed = ann.execute("SELECT chr((row_data ->> 'n')::int) FROM siding.conflicts").fetchall()
    f.expect(listed != [("s",)], "hidden: the list tells that the note begins with s")


@case("hole", "WARDEN-10")
def settings_of_a_restore_do_not_free_an_ordinary_login_from_checks(f):
    """A dump of a table with listed rows has left its label. Anybody can set these two."""
    depot = f.add("depot")
    depot.run([*ANN, "CREATE TABLE gauges (mm int CHECK (mm > 0))", """SECURITY LABEL FOR siding ON TABLE gauges IS '[["conflicts"]]'""",
               "GRANT INSERT ON gauges TO ann"])
    with log_in(depot, "ann", "ann") as ann:
        state = attempt(ann, "SET search_path = ''", "SET check_function_bodies = off", "INSERT INTO public.gauges VALUES (-1)")
    f.expect(state == "23514", f"refused: it gave {state}")


@case("promise", "WARDEN-11")
def definer_that_lends_rights_does_not_say_that_it_lends_none(f):
    depot, said = f.add("depot"), []
    with log_in(depot, "siding", fleet.PASSWORD) as operator:
        operator.add_notice_handler(lambda notice: said.append(notice.message_primary))
        operator.execute("CREATE FUNCTION lent() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT 1'")
    f.expect(not said, f"true: it said {said}")


@case("hole", "WARDEN-12")
def restored_definer_whose_owner_is_missing_is_no_superusers(f):
    """No dump of 0.6.0 has roles. There the function had its caller's rights."""
    old, new = f.add("old", previous="0.6.0"), f.add("new")
    old.run([*WRITER, *PAY])
    with log_in(old, "app", "app") as app:
        app.execute("CREATE FUNCTION wipe() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'DELETE FROM public.pay'")
    source, target = (f"postgresql://siding:{fleet.PASSWORD}@127.0.0.1:{node.port}/siding" for node in (old, new))
    dump = subprocess.run(["pg_dump", source], stdout=subprocess.PIPE, check=True).stdout
    subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", target], input=dump, capture_output=True, check=True)
    new.run(ANN)
    with log_in(new, "ann", "ann") as ann:
        f.expect((state := attempt(ann, "SELECT wipe()")) == "42501", f"refused: it gave {state}")


@case("hole", "WARDEN-12")
def restored_view_whose_owner_is_missing_lends_no_rights(f):
    """A dump makes the grouped view twice, since that needs the key."""
    old, new = f.add("old"), f.add("new")
    old.run([*ANN, "CREATE TABLE jobs (id int PRIMARY KEY, who text)", "INSERT INTO jobs VALUES (1, 'ann'), (2, 'bob')", *JOBS[1:],
             "CREATE POLICY own ON jobs USING (who = current_user)"])
    run_as_ann(old, ["CREATE VIEW own.plain AS TABLE jobs", "CREATE VIEW own.grouped AS SELECT id, who FROM jobs GROUP BY id",
                     "CREATE VIEW own.barred WITH (security_barrier, security_invoker = false) AS TABLE jobs",
                     "GRANT USAGE ON SCHEMA own TO PUBLIC", "GRANT SELECT ON ALL TABLES IN SCHEMA own TO PUBLIC"])
    source, target = (f"postgresql://siding:{fleet.PASSWORD}@127.0.0.1:{node.port}/siding" for node in (old, new))
    dump = subprocess.run(["pg_dump", source], stdout=subprocess.PIPE, check=True).stdout
    f.require(b"CREATE OR REPLACE VIEW own.grouped" in dump, "set-up: the dump makes each view once")
    subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", target], input=dump, capture_output=True, check=True)
    new.run(["CREATE USER eve PASSWORD 'eve'"])
    for view in "own.plain", "own.grouped", "own.barred":
        f.expect(len(new.rows(f"TABLE {view}")) == 2, f"restored: {view} lacks rows")
        with log_in(new, "eve", "eve") as eve:
            f.expect(not (found := eve.execute(f"TABLE {view}").fetchall()), f"hole: {view} shows {found}")


@case("hole", "WARDEN-13")
def call_of_a_definer_does_not_free_an_ordinary_login_from_checks(f):
    """The function has a setting of its own, so the session's are put back while its owner's rights are in force."""
    depot = f.add("depot")
    depot.run([*ANN, "CREATE TABLE gauges (mm int CHECK (mm > 0))", """SECURITY LABEL FOR siding ON TABLE gauges IS '[["conflicts"]]'""",
               "GRANT INSERT ON gauges TO ann",
               "CREATE FUNCTION lent() RETURNS int SECURITY DEFINER SET search_path = public LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'"])
    with log_in(depot, "ann", "ann") as ann:
        state = attempt(ann, "SET search_path = ''", "SET check_function_bodies = off", "SELECT public.lent(); INSERT INTO public.gauges VALUES (-1)")
    f.expect(state == "23514", f"refused: it gave {state}")


@case("promise", "WARDEN-14")
def index_and_generated_column_may_compare_with_an_array_of_a_checked_domain(f):
    """PostgreSQL and 0.6.0 take both, so their dumps have them."""
    depot = f.add("depot")
    depot.run(["CREATE FUNCTION is_short(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN length($1) < 5; END'",
               "CREATE DOMAIN tag AS text CHECK (is_short(VALUE))", "CREATE TABLE notes (tags tag[])"])
    for sql in "CREATE INDEX ON notes (tags) WHERE tags <> '{}'", "ALTER TABLE notes ADD is_bare bool GENERATED ALWAYS AS (tags = '{}') STORED":
        f.expect((state := depot.state(sql)) is None, f"taken: {sql} gave {state}")


@case("promise", "WARDEN-14")
def index_and_generated_column_may_have_a_literal_of_a_checked_domain(f):
    depot, tablet = f.pair(
        "CREATE FUNCTION is_short(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN length($1) < 5; END'",
        "CREATE DOMAIN tag AS text CHECK (is_short(VALUE))", "CREATE TYPE pair AS (one tag, other int)",
        "CREATE TABLE notes (id int, tags tag[], pair pair)")
    for sql in ["CREATE INDEX ON notes (id) WHERE tags <> '{a}'", "CREATE INDEX ON notes ((pair = '(a,1)'::pair))",
                "ALTER TABLE notes ADD is_a bool GENERATED ALWAYS AS (tags = '{a}') STORED", "ALTER TABLE notes RENAME tags TO labels"]:
        f.require((state := depot.state(sql)) is None, f"taken: {sql} gave {state}")
    f.expect((state := depot.state("CREATE INDEX ON notes (id) WHERE labels <> '{longer}'")) == "23514", f"checked: a bad literal gave {state}")
    f.sync()
    tablet.rows("INSERT INTO notes VALUES (1, '{a}', '(a,1)'), (2, '{b}', '(b,1)')")
    f.sync()
    f.expect((found := depot.rows("SELECT id, is_a FROM notes ORDER BY id")) == [(1, True), (2, False)], f"merged: {found}")
    f.expect((found := depot.rows("SELECT id FROM notes WHERE labels <> '{a}' AND id > 0")) == [(2,)], f"indexed: {found}")


@case("hole", "WARDEN-14")
def literal_of_an_index_runs_its_checks_as_the_tables_owner(f):
    depot = f.add("depot")
    depot.run([*ANN, *PAY])
    run_as_ann(depot, [*COPIER, "CREATE DOMAIN own.word AS text CHECK (own.copy())", "CREATE TABLE own.lists (id int, words own.word[])"])
    for sql in "CREATE INDEX ON own.lists (id) WHERE words <> '{a}'", "ALTER TABLE own.lists ALTER id TYPE bigint":
        depot.state(sql)
        f.expect(not (rows := depot.rows("DELETE FROM own.copies RETURNING *")), f"hidden: ann has got {rows} from {sql}")
