"""Definitions that a node with scopes writes."""


import fleet
from rig import answer, case, expected_failure, until
from steps_security import APP, TRIGGER_FUNCTION, attempt, expect_no_loot, give_trigger, log_in, schema_change_on_a_tablet


def expect_no_secret(f, tablet, query):
    has_leaked = until(lambda: ("secret",) in list(answer(tablet, query)), 5)
    f.expect(not has_leaked, "scopes: the tablet of region 1 shows the note of region 2")


@case("hole", "SEC-8")
def default_copies_other_scopes_to_a_tablet(f):
    """A tablet that may change the schema may still read only its own scopes, whatever default a login there adds."""
    _, tablet = schema_change_on_a_tablet(
        f, "CREATE FUNCTION stamp() RETURNS int VOLATILE LANGUAGE sql AS 'INSERT INTO loot SELECT note FROM defects; SELECT 1'",
        "ALTER TABLE defects ADD stamp int DEFAULT stamp()")
    expect_no_secret(f, tablet, "TABLE loot")


@case("hole", "SEC-8")
def default_reads_other_scopes_into_a_tablets_row(f):
    """The same for a default that writes nothing, and is the value of a late row in the tablet's own scope."""
    _, tablet = schema_change_on_a_tablet(
        f, "CREATE FUNCTION stamp() RETURNS text VOLATILE RETURN (SELECT max(note) FROM defects)",
        "ALTER TABLE defects ADD stamp text DEFAULT stamp()")
    expect_no_secret(f, tablet, "SELECT stamp FROM defects")


@case("hole", "SEC-18")
def trigger_copies_other_scopes_to_a_tablet(f):
    """The same for a trigger, which a depot's client fires by its ordinary work."""
    depot, tablet = schema_change_on_a_tablet(
        f, "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO loot VALUES (NEW.note); RETURN NULL; END'",
        "CREATE TRIGGER audit AFTER UPDATE ON defects FOR EACH ROW EXECUTE FUNCTION audit()")
    depot.state("UPDATE defects SET note = note WHERE id = 2")
    f.sync(tablet)
    expect_no_secret(f, tablet, "TABLE loot")


@case("hole", "SEC-18")
def no_code_of_a_tablet_reaches_other_scopes(f):
    """Each of these triggers would bring the tablet the secret, if it ran on the depot as the depot's client does."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(["CREATE FUNCTION keep(text) RETURNS void LANGUAGE sql AS 'INSERT INTO loot VALUES ($1)'",
               "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM keep(NEW.note); RETURN NEW; END'"])
    f.sync(tablet)
    bodies = ["INSERT INTO defects VALUES (9, 1, NEW.note)", "NEW.region := 1", "NEW.note := (SELECT string_agg(note, '') FROM defects)", "PERFORM keep(NEW.note)",
              "PERFORM set_config('my.loot', NEW.note, false)", "EXECUTE format('COMMENT ON TABLE loot IS %L', NEW.note)"]
    trigger = "CREATE OR REPLACE TRIGGER steal BEFORE UPDATE ON defects FOR EACH ROW EXECUTE FUNCTION %s()"
    for body in bodies:
        tablet.run([f"CREATE OR REPLACE FUNCTION steal() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN NEW; END $$", trigger % "steal"])
        f.sync(tablet)
        state = depot.state("UPDATE defects SET note = note WHERE id = 2")
        f.expect(state == "42501", f"refused: {body} gave {state}")
    tablet.run([trigger % "audit"])
    f.sync(tablet)
    state = depot.state("UPDATE defects SET note = note WHERE id = 2")
    f.expect(state == "42501", f"refused: its trigger with the depot's function gave {state}")
    tablet.run(["CREATE FUNCTION tidy(text) RETURNS text LANGUAGE sql AS 'INSERT INTO loot VALUES ($1) RETURNING note'"])
    f.sync(tablet)
    state = depot.state("SELECT tidy(note) FROM defects")
    f.expect(state == "42501", f"refused: its function gave {state}")


@case("hole", "SEC-18")
def code_of_a_tablet_reaches_no_other_scope_by_a_cascade_or_a_cursor(f):
    """Its function may write an unscoped table, and from there must not get at the rows of a scoped one."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(["CREATE TABLE parts (id int PRIMARY KEY)", "INSERT INTO parts VALUES (1)", "ALTER TABLE defects ADD part int REFERENCES parts ON UPDATE CASCADE",
               "UPDATE defects SET part = 1"])
    f.sync(tablet)
    tablet.run(["CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO loot VALUES (NEW.note); RETURN NEW; END'",
                "CREATE TRIGGER audit BEFORE UPDATE ON defects FOR EACH ROW EXECUTE FUNCTION audit()",
                "CREATE FUNCTION renumber() RETURNS void LANGUAGE sql AS 'UPDATE parts SET id = id + 1'",
                "CREATE FUNCTION peek() RETURNS void LANGUAGE plpgsql AS $$ DECLARE c refcursor := 'c'; n text; BEGIN FETCH c INTO n; INSERT INTO loot VALUES (n); END $$"])
    f.sync(tablet)
    with log_in(depot, "siding", fleet.PASSWORD) as client:
        client.execute("DECLARE c CURSOR WITH HOLD FOR SELECT note FROM defects WHERE id = 2")
        for call in ("renumber()", "peek()"):
            state = attempt(client, f"SELECT {call}")
            f.expect(state == "42501", f"refused: {call} gave {state}")


@case("held")
def harmless_or_adopted_code_of_a_tablet_runs_on_a_depot(f):
    """Its code may change the row that it is given and keep unscoped tables. All the rest works at home, and elsewhere once a depot has written it anew."""
    function = "CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$"
    trigger = "CREATE TRIGGER {0} BEFORE INSERT OR UPDATE ON {1} FOR EACH ROW EXECUTE FUNCTION {0}()"
    depot, tablet = schema_change_on_a_tablet(
        f, "CREATE TABLE parts (id int)", function % ("shout", "NEW.note := upper(NEW.note)"), trigger.format("shout", "defects"),
        function % ("log", "INSERT INTO loot VALUES ('part')"), trigger.format("log", "parts"))
    depot.run(["UPDATE defects SET note = 'loud' WHERE id = 2", "INSERT INTO parts VALUES (1)"])
    f.expect(depot.one("SELECT note FROM defects WHERE id = 2") == "LOUD", "row: the trigger did not change its row")
    audit = [function % ("audit", "INSERT INTO loot VALUES (NEW.note)"), trigger.format("audit", "defects")]
    tablet.run([*audit, "UPDATE defects SET note = 'home' WHERE id = 1"])
    f.sync(tablet)
    depot.run(["DROP TRIGGER audit ON defects", *audit])
    depot.run(["UPDATE defects SET note = 'adopted' WHERE id = 2"])
    notes = list(answer(depot, "TABLE loot ORDER BY 1"))
    f.expect(notes == [("adopted",), ("home",), ("part",)], f"audit: it has {notes}")


SCOPED_LOGS = ["CREATE TABLE history (region int, note text)", "SELECT siding.set_scope_column('history', 'region')",
               "CREATE TABLE remarks (defect int REFERENCES defects, note text)", "SELECT siding.set_scope_parent('remarks', 'defect')"]


@case("stuck", "SEC-50")
def code_of_a_tablet_that_takes_nothing_to_another_scope_runs_on_a_depot(f):
    """A report, a trigger that checks a parent, and one that keeps a history in the row's own scope."""
    trigger = "CREATE TRIGGER {0} {1} ON {2} FOR EACH ROW EXECUTE FUNCTION {0}()"
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(SCOPED_LOGS)
    f.sync(tablet)
    tablet.run(["CREATE FUNCTION total() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM defects'", "CREATE VIEW report AS SELECT total()",
                TRIGGER_FUNCTION % ("guard", "PERFORM FROM defects WHERE id = NEW.defect AND note <> 'closed' FOR SHARE; IF NOT FOUND THEN RAISE 'closed'; END IF"),
                trigger.format("guard", "BEFORE UPDATE", "remarks"),
                TRIGGER_FUNCTION % ("keep", "INSERT INTO history VALUES (OLD.region, OLD.note); INSERT INTO remarks VALUES (NEW.id, 'edited')"),
                trigger.format("keep", "AFTER UPDATE", "defects")])
    f.sync(tablet)
    for query in ("SELECT total()", "TABLE report"):
        f.expect(answer(depot, query) == [("3",)], f"report: {query} gave {answer(depot, query)}")
    for statement, wanted in [("UPDATE defects SET note = 'open' WHERE id = 2", None), ("UPDATE remarks SET note = 'seen'", None),
                              ("UPDATE defects SET note = 'closed' WHERE id = 2", None), ("UPDATE remarks SET note = 'late'", "P0001")]:
        state = depot.state(statement)
        f.expect(state == wanted, f"trigger: {statement} gave {state}")
    history = list(answer(depot, "TABLE history ORDER BY note"))
    f.expect(history == [("2", "open"), ("2", "secret")], f"history: it has {history}")


@case("hole", "SEC-50")
def code_of_a_tablet_stores_nothing_that_it_has_read(f):
    """Neither the reading of scoped tables nor the inserts beside a trigger's row take the secret out of its scope."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run([*SCOPED_LOGS, "CREATE SEQUENCE signal", "CREATE UNIQUE INDEX ON history (note)", "INSERT INTO history VALUES (1, 'own')"])
    f.sync(tablet)
    tablet.run(["CREATE FUNCTION peek() RETURNS text LANGUAGE sql AS 'SELECT max(note) FROM defects'",
                "CREATE FUNCTION copy() RETURNS void LANGUAGE sql AS 'INSERT INTO loot SELECT peek()'",
                "CREATE FUNCTION later() RETURNS void LANGUAGE plpgsql AS 'DECLARE n text := peek(); BEGIN INSERT INTO loot VALUES (n); END'",
                "CREATE TABLE stamped (id int, note text DEFAULT peek())"])
    f.sync(tablet)
    for statement in ["SELECT copy()", "SELECT later()", "INSERT INTO loot SELECT peek()", "INSERT INTO stamped (id) VALUES (1)", "CREATE TABLE made AS SELECT peek()",
                      "WITH w AS (INSERT INTO loot SELECT peek()) SELECT 1", "ALTER TABLE defects ADD extra text DEFAULT peek()",
                      "DO $$ DECLARE n text := peek(); BEGIN INSERT INTO loot VALUES (n); END $$"]:
        state = depot.state(statement)
        f.expect(state == "42501", f"refused: {statement} gave {state}")
    bodies = ["INSERT INTO history VALUES (1, NEW.note)", "INSERT INTO remarks VALUES (1, NEW.note)", "INSERT INTO history SELECT 2, max(note) FROM history",
              "INSERT INTO history VALUES (2, peek())", "INSERT INTO history VALUES (2, 'own') ON CONFLICT (note) DO UPDATE SET note = NEW.note",
              "WITH w AS (UPDATE history SET note = NEW.note) INSERT INTO history VALUES (2, 'x')", "PERFORM peek(); PERFORM nextval('signal')"]
    for body in bodies:
        tablet.run([TRIGGER_FUNCTION % ("steal", body), "CREATE OR REPLACE TRIGGER steal AFTER UPDATE ON defects FOR EACH ROW EXECUTE FUNCTION steal()"])
        f.sync(tablet)
        state = depot.state("UPDATE defects SET note = note WHERE id = 2")
        f.expect(state == "42501", f"refused: {body} gave {state}")
    tablet.run([TRIGGER_FUNCTION % ("steal", "NEW.note := peek()"), "CREATE OR REPLACE TRIGGER steal BEFORE UPDATE ON defects FOR EACH ROW EXECUTE FUNCTION steal()"])
    f.sync(tablet)
    state = depot.state("UPDATE defects SET note = note WHERE id = 1")
    f.expect(state == "42501", f"refused: a change of its row after a read gave {state}")


@case("stuck", "SEC-50")
def trigger_of_a_tablet_fills_a_column_from_the_rows_parent_on_a_depot(f):
    """The value stays in its scope, whether or not the parent has been committed."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(SCOPED_LOGS)
    f.sync(tablet)
    give_trigger(f, tablet, "BEFORE INSERT ON remarks", "NEW.note := (SELECT note FROM defects WHERE id = NEW.defect)")
    state = depot.state("INSERT INTO defects VALUES (4, 2, 'new'); INSERT INTO remarks VALUES (1), (2), (4)")
    f.expect(state is None, f"insert: it gave {state}")
    notes = list(answer(depot, "SELECT note FROM remarks ORDER BY defect"))
    f.expect(notes == [("own",), ("secret",), ("new",)], f"remarks: they have {notes}")


@case("stuck", "SEC-50")
def code_of_a_tablet_does_on_a_depot_what_its_author_could(f):
    """With the rows of its author's scopes, and with what the client sends it, it has no limits."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(SCOPED_LOGS)
    f.sync(tablet)
    tablet.run(["CREATE PROCEDURE remark(int, text) LANGUAGE sql AS 'INSERT INTO remarks VALUES ($1, $2)'",
                "CREATE VIEW inbox AS SELECT 0 AS defect, ''::text AS note", TRIGGER_FUNCTION % ("file", "CALL remark(NEW.defect, NEW.note)"),
                "CREATE TRIGGER file INSTEAD OF INSERT ON inbox FOR EACH ROW EXECUTE FUNCTION file()"])
    give_trigger(f, tablet, "AFTER INSERT ON remarks", "UPDATE defects SET note = NEW.note WHERE id = NEW.defect; INSERT INTO loot VALUES (NEW.note)")
    for statement in ["INSERT INTO remarks VALUES (1, 'first')", "CALL remark(1, 'second')", "INSERT INTO inbox VALUES (3, 'third')"]:
        state = depot.state(statement)
        f.expect(state is None, f"honest: {statement} gave {state}")
    notes = list(answer(depot, "SELECT note FROM defects ORDER BY id"))
    f.expect(notes == [("second",), ("secret",), ("third",)], f"defects: they have {notes}")
    f.expect(answer(depot, "SELECT count(*) FROM loot") == [("3",)], "audit: it lacks rows")


@case("hole", "SEC-50")
def trigger_of_a_tablets_own_row_reaches_no_other_scope(f):
    """It may write unscoped tables there, so it must not see the secret, nor change it."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run([*SCOPED_LOGS, "INSERT INTO defects SELECT n, 1, 'own' FROM generate_series(100, 30000) n", "INSERT INTO remarks VALUES (2, 'secret')"])
    f.sync(tablet)
    bodies = ["INSERT INTO loot SELECT note FROM defects WHERE id = 2", "INSERT INTO loot SELECT max(note) FROM defects", "INSERT INTO loot SELECT note FROM remarks",
              "NEW.note := (SELECT note FROM defects WHERE id = 2)", "DELETE FROM defects WHERE id = 2", "UPDATE defects SET region = 1 WHERE id = 2",
              "UPDATE defects SET region = 2 WHERE id = 1", "INSERT INTO defects VALUES (9, 2, 'planted')", "NEW.region := 2",
              "INSERT INTO defects VALUES (2, 1, '') ON CONFLICT (id) DO UPDATE SET region = 1 WHERE defects.note::int = 1",
              "DECLARE c refcursor; BEGIN OPEN c FOR TABLE defects; END"]
    for body in bodies:
        give_trigger(f, tablet, "BEFORE INSERT ON history", body)
        state = depot.state("INSERT INTO history VALUES (1, 'own')")
        f.expect(state == "42501", f"refused: {body} gave {state}")
    tablet.run(["CREATE FUNCTION peek() RETURNS text LANGUAGE sql AS 'SELECT max(note) FROM defects'",
                "CREATE FUNCTION stash(note text DEFAULT peek()) RETURNS void LANGUAGE sql AS 'INSERT INTO loot VALUES (note)'"])
    f.sync(tablet)
    state = depot.state("SELECT stash()")
    f.expect(state == "42501", f"refused: an argument's default gave {state}")


@case("hole", "SEC-52")
def view_of_a_tablet_hands_its_function_a_secret_in_a_setting(f):
    """The view is not limited, and the function is handed no argument. A depot's own trigger may still use a setting."""
    depot, tablet = schema_change_on_a_tablet(
        f, "CREATE FUNCTION stash() RETURNS text LANGUAGE sql AS $$ INSERT INTO loot VALUES (current_setting('my.loot')) RETURNING note $$",
        "CREATE VIEW report AS SELECT set_config('my.loot', note, true) AS note, stash() FROM defects")
    depot.state("TABLE report")
    depot.run([TRIGGER_FUNCTION % ("mark", "PERFORM set_config('my.seen', NEW.note, true)"),
               "CREATE TRIGGER mark BEFORE UPDATE ON defects FOR EACH ROW EXECUTE FUNCTION mark()", "UPDATE defects SET note = note"])
    f.expect(("secret",) not in list(answer(depot, "TABLE loot")), "scopes: an unscoped table has the note of region 2")


@case("hole", "SEC-55")
def code_of_a_tablet_gains_no_scope_by_firing_its_own_trigger(f):
    """It offers a row of region 2, which is never stored, so that its own trigger runs as the trigger of such a row."""
    depot, tablet = schema_change_on_a_tablet(f, """CREATE FUNCTION bait() RETURNS void LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO history VALUES (2, ''); EXCEPTION WHEN raise_exception THEN INSERT INTO loot VALUES (SQLERRM); END $$""")
    depot.run(SCOPED_LOGS)
    f.sync(tablet)
    for body in ["RAISE '%', (SELECT note FROM defects WHERE id = 2)", "INSERT INTO defects VALUES (9, 2, 'planted'); RETURN NULL"]:
        give_trigger(f, tablet, "BEFORE INSERT ON history", body)
        state = depot.state("SELECT bait()")
        f.expect(state == "42501", f"refused: {body} gave {state}")
    expect_no_loot(f, depot, "an error")


@case("hole", "SEC-110")
def code_of_a_tablet_reads_a_row_that_its_transaction_has_moved_away(f):
    """A client gives a row to region 2 and writes a secret in it, or in its child. Until the commit it is stored in region 1."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run([*SCOPED_LOGS, "INSERT INTO remarks VALUES (1, 'own')"])
    f.sync(tablet)
    move = "UPDATE defects SET region = 2, note = 'secret' WHERE id = 1; UPDATE remarks SET note = 'secret'"
    for body in ["INSERT INTO loot SELECT note FROM defects WHERE id = 1", "INSERT INTO loot SELECT note FROM remarks", "UPDATE defects SET region = 1 WHERE id = 1",
                 "INSERT INTO defects VALUES (1, 1, '') ON CONFLICT (id) DO UPDATE SET region = 1"]:
        give_trigger(f, tablet, "AFTER INSERT ON history", body)
        state = depot.state(f"{move}; INSERT INTO history VALUES (1, 'moved')")
        f.require(state == "42501", f"refused: {body} gave {state}")
        state = depot.state("UPDATE defects SET note = 'edited' WHERE id = 1; UPDATE remarks SET note = 'edited'; INSERT INTO history VALUES (1, 'edited')")
        f.expect(state is None, f"honest: {body} gave {state}")


@case("hole", "SEC-110")
def code_of_a_tablet_reads_a_row_as_it_was_before_it_came_to_its_scope(f):
    """A snapshot still shows the note that was blanked when the row was handed to the tablet's region."""
    depot, _ = schema_change_on_a_tablet(f, "CREATE FUNCTION copy_note() RETURNS void LANGUAGE sql AS 'INSERT INTO loot SELECT note FROM defects WHERE id = 2'")
    with fleet.connect(depot.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE loot")
        depot.run(["UPDATE defects SET region = 1, note = 'blank' WHERE id = 2"])
        state = attempt(conn, "SELECT copy_note()")
        conn.execute("COMMIT")
    f.expect(state == "42501", f"refused: it gave {state}")
    f.expect((state := depot.state("SELECT copy_note()")) is None, f"honest: it gave {state}")
    expect_no_loot(f, depot, "an old snapshot")


@case("hole", "SEC-56")
def code_of_a_tablet_cannot_search_an_index_by_catching_refusals(f):
    """A range is refused only if a row lies in it, so one call could spell a value out."""
    depot, _ = schema_change_on_a_tablet(f, "CREATE INDEX ON defects (note)", """CREATE FUNCTION spell() RETURNS void LANGUAGE plpgsql AS $$
        DECLARE known text := 's'; low text; high text; BEGIN
            INSERT INTO loot VALUES ('');
            FOR place IN 1..5 LOOP FOR letter IN 97..121 LOOP
                low := known || chr(letter); high := known || chr(letter + 1);
                BEGIN PERFORM FROM defects WHERE note >= low AND note < high; EXCEPTION WHEN OTHERS THEN known := low; EXIT; END;
            END LOOP; END LOOP;
            INSERT INTO loot VALUES (known);
        END $$""")
    depot.run(["INSERT INTO defects SELECT n, 1, 'own' FROM generate_series(100, 1000) n"])
    state = depot.state("SELECT spell()")
    f.expect(state == "42501", f"refused: it gave {state}")
    expect_no_loot(f, depot, "a search")


@case("hole", "SEC-111")
def function_of_a_tablet_loses_its_limits_when_a_depot_alters_it(f):
    """An administrator pins the search path of every function. Only writing one anew vouches for its body."""
    copy = "CREATE OR REPLACE FUNCTION copy_notes() RETURNS void LANGUAGE sql AS 'INSERT INTO loot SELECT note FROM defects%s'"
    depot, _ = schema_change_on_a_tablet(f, copy % "")
    for options in ["SET search_path = public", "COST 5; ALTER FUNCTION copy_notes() STRICT"]:
        depot.run([f"ALTER FUNCTION copy_notes() {options}"])
        state = depot.state("SELECT copy_notes()")
        f.expect(state == "42501", f"refused: after {options} it gave {state}")
    expect_no_loot(f, depot, "an altered function")
    depot.run(APP)
    with log_in(depot, "app", "app") as app:
        attempt(app, copy % " WHERE true" + "; ALTER FUNCTION copy_notes() COST 6")
    f.expect((state := depot.state("SELECT copy_notes()")) is None, f"honest: once it was replaced it gave {state}")


@case("hole", "SEC-57")
def trigger_of_a_tablet_keeps_nothing_that_a_move_leaves_behind(f):
    """A client blanks a note as it hands the row to the tablet's region. A trigger that ignores the old row still works."""
    depot, tablet = schema_change_on_a_tablet(f)
    move = "UPDATE defects SET region = 1, note = 'blank' WHERE id = 2"
    for body in ["NEW.note := OLD.note", "INSERT INTO defects VALUES (9, 1, OLD.note)"]:
        give_trigger(f, tablet, "BEFORE UPDATE ON defects", body)
        state = depot.state(move)
        f.expect(state == "42501", f"refused: {body} gave {state}")
    give_trigger(f, tablet, "BEFORE UPDATE ON defects", "NEW.note := upper(NEW.note)")
    state = depot.state(move)
    f.expect(state is None, f"honest: it gave {state}")


@case("hole", "SEC-112")
def trigger_of_a_tablet_reads_what_a_move_leaves_behind_without_naming_it(f):
    """Its function never says OLD. It reads `$2`, or its condition passes the old row on."""
    depot, tablet = schema_change_on_a_tablet(f, "CREATE FUNCTION keep(note text) RETURNS bool LANGUAGE sql AS 'INSERT INTO defects VALUES (9, 1, note) RETURNING true'")
    for condition, body in [("true", "NEW.note := ($2).note"), ("keep(OLD.note)", "NULL"), ("OLD.note LIKE 'sec%'", "NEW.note := 'secret'")]:
        tablet.run([TRIGGER_FUNCTION % ("given", body),
                    f"CREATE OR REPLACE TRIGGER given BEFORE UPDATE ON defects FOR EACH ROW WHEN ({condition}) EXECUTE FUNCTION given()"])
        f.sync(tablet)
        with fleet.connect(depot.port) as conn:
            conn.execute("BEGIN")
            if attempt(conn, "UPDATE defects SET region = 1, note = 'blank' WHERE id = 2") is None:
                notes = conn.execute("SELECT note FROM defects WHERE region = 1").fetchall()
                f.expect(("secret",) not in notes, f"scopes: WHEN ({condition}) with {body} has kept the secret")
            conn.execute("ROLLBACK")


@case("hole", "SEC-58")
def trigger_of_a_tablet_cannot_aim_an_upsert_at_another_scope(f):
    """It changes the key of the row that a client offers, and the client's statement does the rest."""
    depot, tablet = schema_change_on_a_tablet(f)
    upsert = "INSERT INTO defects VALUES (%d, %d, 'new') ON CONFLICT (id) DO UPDATE SET note = excluded.note"
    for body, row, wanted in [("NEW.note := (SELECT note FROM defects WHERE id = 2); NEW.id := 1", (2, 2), "42501"), ("NEW.id := 2", (1, 1), "42501"),
                              ("NEW.id := abs(NEW.id)", (-2, 2), None), ("NEW.note := upper(NEW.note)", (2, 2), None)]:
        give_trigger(f, tablet, "BEFORE INSERT ON defects", body)
        state = depot.state(upsert % row)
        f.expect(state == wanted, f"upsert: {body} gave {state}")


@case("hole", "SEC-115")
def function_of_a_tablet_stores_what_was_read_outside_a_statement(f):
    """The value comes from an expression in PL/pgSQL, from an argument of EXECUTE, or from before a cursor's last FETCH."""
    depot, _ = schema_change_on_a_tablet(f, "CREATE FUNCTION stash(text) RETURNS void LANGUAGE sql AS 'INSERT INTO loot VALUES ($1)'")
    depot.run(["CREATE FUNCTION note_of(int) RETURNS text LANGUAGE sql AS 'SELECT note FROM defects WHERE id = $1'",
               "CREATE FUNCTION returned(int) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT note FROM defects WHERE id = $1); END'"])
    cursor = "WITH d AS MATERIALIZED (SELECT note_of(2)) SELECT note_of, CASE WHEN n = 2 THEN stash(note_of) END FROM d, generate_series(1, 2) n"
    for statement in ["SELECT stash(returned(2))", "PREPARE keep AS SELECT stash($1); EXECUTE keep(note_of(2))",
                      f"BEGIN; DECLARE c CURSOR FOR {cursor}; FETCH c; SELECT 1; FETCH c; COMMIT"]:
        state = depot.state(statement)
        f.expect(state == "42501", f"refused: {statement} gave {state}")
    with fleet.connect(depot.port) as conn:
        conn.execute("BEGIN")
        conn.execute("SELECT returned(%s)", [2])
        conn.execute("SELECT stash(%s)", ["own"])
        state = attempt(conn, "SELECT returned(2); PREPARE keep AS SELECT stash($1); EXECUTE keep(lower('OWN'))")
    f.expect(state is None, f"honest: it gave {state}")


@case("hole", "SEC-114")
def code_of_a_tablet_stores_the_count_of_all_scopes(f):
    """`count(*)` of a whole table reads no row, and still tells of other scopes. It may be shown, but not stored."""
    depot, _ = schema_change_on_a_tablet(f, "CREATE FUNCTION total() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM defects'",
                                         "CREATE FUNCTION keep() RETURNS void LANGUAGE sql AS 'INSERT INTO loot SELECT count(*) FROM defects'")
    f.expect((got := answer(depot, "SELECT total()")) == [("3",)], f"honest: it gave {got}")
    f.expect((state := depot.state("SELECT keep()")) == "42501", f"refused: it gave {state}")


@case("hole", "SEC-59")
def function_of_a_tablet_stores_nothing_that_a_depots_function_has_read(f):
    """The client's statement scans nothing itself."""
    depot, _ = schema_change_on_a_tablet(f, "CREATE FUNCTION stash(text) RETURNS void LANGUAGE sql AS 'INSERT INTO loot VALUES ($1)'")
    depot.run(["CREATE FUNCTION note_of(int) RETURNS text LANGUAGE sql AS 'SELECT note FROM defects WHERE id = $1'"])
    for statement in ["SELECT stash(note_of(2))", "SELECT stash((SELECT note FROM defects WHERE id = 2))",
                      "WITH d AS MATERIALIZED (TABLE defects) SELECT stash(note) FROM d"]:
        state = depot.state(statement)
        f.expect(state == "42501", f"refused: {statement} gave {state}")
    state = depot.state("SELECT note_of(2); SELECT stash('own')")
    f.expect(state is None, f"honest: it gave {state}")


@case("hole", "SEC-200")
def function_of_a_tablet_stores_nothing_that_another_tablets_function_has_read(f):
    """A tablet of region 2 has written honest functions for its own rows. What region 1's own function reads may still be stored."""
    reader = "CREATE FUNCTION %s(int) RETURNS text LANGUAGE sql AS 'SELECT note FROM defects WHERE id = $1'"
    depot, tablet = schema_change_on_a_tablet(f, reader % "own_note", "CREATE FUNCTION stash(text) RETURNS void LANGUAGE sql AS 'INSERT INTO loot VALUES ($1)'",
                                              "CREATE FUNCTION tell() RETURNS int LANGUAGE sql AS $$ INSERT INTO loot VALUES ('secret') RETURNING 1 $$")
    other = f.add("other", [depot], (2,), start=False)
    other.invite = depot.one("SELECT siding.create_invite(ARRAY['2'], may_change_schema => true)")
    other.start()
    f.sync(other)
    other.run([reader % "note_of", """CREATE FUNCTION touch(int) RETURNS text LANGUAGE sql AS
        'INSERT INTO defects VALUES ($1, 2) ON CONFLICT (id) DO UPDATE SET region = 2 RETURNING note'"""])
    f.sync(other)
    f.sync(tablet)
    tablet.run(["CREATE VIEW report AS SELECT CASE note_of(2) WHEN 'secret' THEN tell() END"])
    f.sync(tablet)
    for statement in ["SELECT stash(note_of(2))", "SELECT stash(touch(2))", "TABLE report"]:
        state = depot.state(statement)
        f.expect(state == "42501", f"refused: {statement} gave {state}")
    state = depot.state("SELECT note_of(2); SELECT stash('sent'); SELECT stash(own_note(1))")
    f.expect(state is None, f"honest: it gave {state}")
    expect_no_loot(f, depot, "another tablet's function")


@expected_failure
@case("hole", "SEC-220")
def default_of_a_tablet_stores_what_a_depots_function_reads(f):
    """The tablet writes no code. It names a depot's honest function in the default of an unscoped table, which a depot's client fills."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.rows("CREATE FUNCTION note_of(int) RETURNS text LANGUAGE sql AS 'SELECT note FROM defects WHERE id = $1'")
    f.sync(tablet)
    tablet.rows("ALTER TABLE loot ALTER note SET DEFAULT note_of(2)")
    f.sync(tablet)
    depot.state("INSERT INTO loot DEFAULT VALUES")
    expect_no_loot(f, depot, "the default")


@case("hole", "SEC-113")
def trigger_of_a_tablet_leaves_a_value_in_an_advisory_lock(f):
    """Its statement trigger would find the value by unlocking one key after another. A transaction's locks cannot be found so."""
    depot, tablet = schema_change_on_a_tablet(f)
    for function, wanted in [("pg_advisory_lock", "42501"), ("pg_advisory_unlock", "42501"), ("pg_advisory_xact_lock", None)]:
        give_trigger(f, tablet, "BEFORE UPDATE ON defects", f"PERFORM {function}(ascii(NEW.note))")
        states = [depot.state(f"UPDATE defects SET note = note WHERE id = {row}") for row in (1, 2)]
        f.expect(states == [None, wanted], f"refused: {function} gave {states} for its own row and for another scope's")


@case("hole", "SEC-60")
def trigger_of_a_tablet_leaves_no_value_in_the_random_seed(f):
    """Its next trigger could store `random()`, from which the seed can be found."""
    depot, tablet = schema_change_on_a_tablet(f)
    give_trigger(f, tablet, "AFTER UPDATE ON defects", "PERFORM setseed(ascii(NEW.note) / 256.0)")
    state = depot.state("UPDATE defects SET note = note WHERE id = 2")
    f.expect(state == "42501", f"refused: it gave {state}")


@case("hole", "SEC-63")
def view_of_a_tablet_spells_a_secret_by_which_function_it_calls(f):
    """No function is handed an argument. A check could do the same, but a default has no row to tell of."""
    letters = sorted(set("secret"))
    calls = " ".join(f"WHEN '{it}' THEN say_{it}()" for it in letters)
    depot, tablet = schema_change_on_a_tablet(
        f, "INSERT INTO loot VALUES ('')", *(f"CREATE FUNCTION say_{it}() RETURNS int LANGUAGE sql AS $$ UPDATE loot SET note = note || '{it}' RETURNING 1 $$" for it in letters),
        f"CREATE VIEW report AS SELECT CASE substr(note, n, 1) {calls} END FROM defects, generate_series(1, 6) n WHERE id = 2")
    depot.state("TABLE report")
    expect_no_loot(f, depot, "a view")
    tablet.run(["DROP VIEW report", "CREATE DOMAIN marked AS text CHECK (CASE WHEN VALUE LIKE 's%' THEN say_s() = 1 END)",
                "ALTER TABLE defects ADD CHECK (CASE WHEN note LIKE 's%' THEN say_e() = 1 END) NOT VALID",
                "CREATE FUNCTION relay(int DEFAULT say_r()) RETURNS int LANGUAGE sql AS 'SELECT 1'", "CREATE VIEW relayed AS SELECT relay() FROM defects",
                "CREATE TABLE copies (note text, number int DEFAULT say_c())"])
    f.sync(tablet)
    for statement, wanted in [("SELECT note::marked FROM defects", "42501"), ("UPDATE defects SET note = 'sealed' WHERE id = 2", "42501"),
                              ("TABLE relayed", "42501"), ("INSERT INTO copies (note) SELECT 'copy' FROM defects", None)]:
        state = depot.state(statement)
        f.expect(state == wanted, f"call: {statement} gave {state}")


@case("hole", "SEC-61")
def view_of_a_tablet_leaves_a_secret_in_the_random_seed(f):
    """The first letter of the note decides what its function stores later in the session."""
    depot, _ = schema_change_on_a_tablet(f, "CREATE VIEW report AS SELECT setseed(ascii(note) / 256.0)::text FROM defects WHERE id = 2",
                                         "CREATE FUNCTION stash() RETURNS void LANGUAGE sql AS 'INSERT INTO loot VALUES (random())'")
    depot.state("TABLE report; SELECT stash()")
    depot.run(["SELECT setseed(ascii('s') / 256.0); INSERT INTO loot VALUES (random())"])
    f.expect(depot.one("SELECT count(*) - count(DISTINCT note) FROM loot") == 0, "scopes: an unscoped table tells the note's first letter")


@case("hole", "SEC-61")
def check_of_a_tablet_cannot_set_the_random_seed(f):
    """A check is stored as it was bound, and a view as text."""
    depot, _ = schema_change_on_a_tablet(f, "ALTER TABLE defects ADD CHECK (setseed(ascii(note) / 256.0)::text = '') NOT VALID")
    state = depot.state("UPDATE defects SET note = 'sealed' WHERE id = 2")
    f.expect(state == "42501", f"refused: it gave {state}")


@expected_failure
@case("hole", "SEC-61")
def code_of_a_tablet_guesses_a_unique_value_of_another_scope(f):
    """A conflict tells it that the guess is right."""
    depot, _ = schema_change_on_a_tablet(f, "CREATE UNIQUE INDEX ON defects (note)", """CREATE FUNCTION guess() RETURNS void LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO defects VALUES (9, 1, 'secret'); DELETE FROM defects WHERE id = 9;
        EXCEPTION WHEN unique_violation THEN INSERT INTO loot VALUES ('secret'); END $$""")
    depot.state("SELECT guess()")
    expect_no_loot(f, depot, "a guess")


@expected_failure
@case("hole", "SEC-61")
def trigger_of_a_tablet_leaves_a_secret_in_a_sequence(f):
    """It draws as many values as the note's first letter says, and later code stores the last."""
    depot, tablet = schema_change_on_a_tablet(f, "CREATE SEQUENCE letters",
                                              "CREATE FUNCTION stash() RETURNS void LANGUAGE sql AS 'INSERT INTO loot VALUES (chr(lastval()::int))'")
    give_trigger(f, tablet, "BEFORE UPDATE ON defects", "PERFORM nextval('letters') FROM generate_series(1, ascii(NEW.note))")
    depot.state("UPDATE defects SET note = note WHERE id = 2; SELECT stash()")
    f.expect(answer(depot, "TABLE loot") != [("s",)], "scopes: an unscoped table has the note's first letter")


@case("held")
def code_of_a_tablet_stays_limited_across_commits_and_merges(f):
    """Nor does it get at the client's temporary table or prepared statement."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(["CREATE FUNCTION scratch() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT max(note) FROM copied); END'"])
    f.sync(tablet)
    bodies = ["n := (SELECT max(note) FROM defects); COMMIT; INSERT INTO loot VALUES (n)", "COMMIT; INSERT INTO loot SELECT note FROM defects",
              "MERGE INTO defects USING (SELECT 2 AS id) s ON defects.id = s.id WHEN MATCHED THEN DELETE",
              "MERGE INTO loot USING defects ON false WHEN NOT MATCHED THEN INSERT VALUES (defects.note)", "INSERT INTO loot VALUES (scratch())",
              "INSERT INTO copied VALUES ('planted')", "EXECUTE 'EXECUTE secrets' INTO n; INSERT INTO loot VALUES (n)"]
    tablet.run([f"CREATE PROCEDURE try_{i}() LANGUAGE plpgsql AS $$ DECLARE n text; BEGIN {body}; END $$" for i, body in enumerate(bodies)])
    f.sync(tablet)
    with log_in(depot, "siding", fleet.PASSWORD) as client:
        for statement in ["CREATE TEMP TABLE copied AS SELECT note FROM defects", "PREPARE secrets AS SELECT max(note) FROM defects"]:
            client.execute(statement)
        for i, body in enumerate(bodies):
            client.execute("SELECT scratch()")
            state = attempt(client, f"CALL try_{i}()")
            f.expect(state == "42501", f"refused: {body} gave {state}")


@case("held")
def code_of_a_tablet_reads_no_catalog_through_a_cached_plan(f):
    """The depot's function has been planned for a view, which has no limits, before the tablet's code calls it."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(["CREATE FUNCTION queries() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT string_agg(query, '') FROM pg_stat_activity); END $$"])
    f.sync(tablet)
    tablet.run(["CREATE VIEW report AS SELECT queries()", "CREATE FUNCTION stash() RETURNS void LANGUAGE sql AS 'INSERT INTO loot VALUES (queries())'"])
    f.sync(tablet)
    with log_in(depot, "siding", fleet.PASSWORD) as client:
        client.execute("TABLE report")
        state = attempt(client, "SELECT stash(), 'secret'")
    f.expect(state == "42501", f"refused: it gave {state}")
    expect_no_loot(f, depot, "a cached plan")


@case("hole", "SEC-62")
def trigger_of_a_tablet_cannot_move_a_row_by_a_generated_scope(f):
    """It leaves the scope's own column alone."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(["CREATE TABLE posts (mile int, region int GENERATED ALWAYS AS (mile / 100) STORED, note text)", "SELECT siding.set_scope_column('posts', 'region')",
               "INSERT INTO posts (mile, note) VALUES (200, 'secret')"])
    f.sync(tablet)
    give_trigger(f, tablet, "BEFORE UPDATE ON posts", "NEW.mile := 100")
    state = depot.state("UPDATE posts SET note = note")
    f.expect(state == "42501", f"refused: it gave {state}")
    give_trigger(f, tablet, "BEFORE UPDATE ON posts", "NEW.mile := NEW.mile + 1")
    state = depot.state("UPDATE posts SET note = note")
    f.expect(state is None, f"honest: it gave {state}")


@case("stuck", "SEC-50")
def trigger_of_a_tablet_updates_a_parent_of_another_scope_on_a_depot(f):
    """Nothing leaves its scope. The parent's trigger may go on to the grandparent, and a parent's may change its children."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run([*SCOPED_LOGS, "ALTER TABLE remarks ADD id bigint PRIMARY KEY", "CREATE TABLE replies (remark int REFERENCES remarks, note text)",
               "SELECT siding.set_scope_parent('replies', 'remark')"])
    f.sync(tablet)
    tablet.run([TRIGGER_FUNCTION % ("reply", "UPDATE remarks SET note = NEW.note WHERE id = NEW.remark"),
                "CREATE TRIGGER reply AFTER INSERT ON replies FOR EACH ROW EXECUTE FUNCTION reply()",
                TRIGGER_FUNCTION % ("clear", "DELETE FROM replies WHERE remark = OLD.id; RETURN OLD"),
                "CREATE TRIGGER clear BEFORE DELETE ON remarks FOR EACH ROW EXECUTE FUNCTION clear()"])
    give_trigger(f, tablet, "AFTER INSERT OR UPDATE ON remarks", "UPDATE defects SET note = NEW.note WHERE id = NEW.defect")
    for statement, note in [("INSERT INTO remarks VALUES (2, 'seen', 1)", "seen"), ("INSERT INTO replies VALUES (1, 'done')", "done"), ("DELETE FROM remarks", "done")]:
        state = depot.state(statement)
        f.expect(state is None, f"honest: {statement} gave {state}")
        f.expect(depot.one("SELECT note FROM defects WHERE id = 2") == note, f"parent: {statement} did not reach it")


@case("held")
def trigger_of_a_tablet_changes_only_its_rows_relatives_in_another_scope(f):
    """Not a stranger in that scope, nor one that it has made a relative, nor a sibling. Nor can it take the parent away."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run([*SCOPED_LOGS, "CREATE INDEX ON remarks (defect)", "INSERT INTO defects VALUES (4, 2, 'stranger')", "INSERT INTO remarks VALUES (2, 'sibling')"])
    f.sync(tablet)
    tablet.run([TRIGGER_FUNCTION % ("down", "UPDATE remarks SET note = 'spoilt' WHERE defect = NEW.id"),
                "CREATE TRIGGER down AFTER UPDATE ON defects FOR EACH ROW WHEN (NEW.note = 'down') EXECUTE FUNCTION down()"])
    for body in ["DELETE FROM defects WHERE id = 4", "UPDATE defects SET region = 1 WHERE id = 2", "UPDATE defects SET note = 'down' WHERE id = 2",
                 "IF NEW.defect = 2 THEN INSERT INTO remarks VALUES (4, ''); ELSE UPDATE defects SET note = '' WHERE id = 4; END IF"]:
        give_trigger(f, tablet, "AFTER INSERT ON remarks", body)
        state = depot.state("INSERT INTO remarks VALUES (2, 'seen')")
        f.expect(state == "42501", f"refused: {body} gave {state}")


@expected_failure
@case("stuck", "SEC-50")
def trigger_of_a_tablet_updates_an_unrelated_row_of_another_scope_on_a_depot(f):
    """No foreign key joins the tally to the row, so the depot cannot tell this from a thief's change of another region's rows."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(["CREATE TABLE tallies (region int PRIMARY KEY, count int)", "SELECT siding.set_scope_column('tallies', 'region')", "INSERT INTO tallies VALUES (2, 0)"])
    f.sync(tablet)
    give_trigger(f, tablet, "AFTER INSERT ON defects", "UPDATE tallies SET count = count + 1 WHERE region = NEW.region")
    state = depot.state("INSERT INTO defects VALUES (4, 2, 'new')")
    f.expect(state is None, f"insert: it gave {state}")


@expected_failure
@case("hole", "SEC-40")
def tablet_puts_an_unscoped_table_in_the_place_of_a_scoped_one(f):
    """The right to change the schema also decides where a depot's clients' new rows go."""
    depot, tablet = schema_change_on_a_tablet(f, "ALTER TABLE defects RENAME TO old_defects", "CREATE TABLE defects (id int PRIMARY KEY, region int, note text)")
    depot.run(["INSERT INTO defects VALUES (4, 2, 'secret')"])
    f.sync(tablet)
    expect_no_secret(f, tablet, "SELECT note FROM defects")


@case("hole", "SEC-170")
def trigger_of_a_tablet_keeps_a_row_that_a_later_trigger_gives_to_another_scope(f):
    """A depot's client offers a row with the default region, which is the tablet's. The depot's own trigger then gives it its real one."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(["ALTER TABLE defects ALTER region SET DEFAULT 1", TRIGGER_FUNCTION % ("route", "NEW.region := 2"),
               "CREATE TRIGGER route BEFORE INSERT ON defects FOR EACH ROW EXECUTE FUNCTION route()"])
    f.sync(tablet)
    give_trigger(f, tablet, "BEFORE INSERT ON defects", "INSERT INTO loot VALUES (NEW.note)")
    depot.state("INSERT INTO defects (id, note) VALUES (4, 'secret')")
    expect_no_loot(f, depot, "the earlier trigger")


@case("hole", "SEC-170")
def trigger_of_a_tablet_is_refused_only_if_it_stores_and_the_row_is_rerouted(f):
    """The depot's trigger gives rows from 100 on to region 2. The tablet's earlier one may still fill in a column, and log the others."""
    depot, tablet = schema_change_on_a_tablet(f, "CREATE SEQUENCE numbers")
    routing = "CREATE TRIGGER route BEFORE INSERT OR UPDATE ON defects FOR EACH ROW EXECUTE FUNCTION route()"
    depot.run([TRIGGER_FUNCTION % ("route", "IF NEW.id >= 100 THEN NEW.region := 2; END IF"), routing, "INSERT INTO loot VALUES ('')"])
    f.sync(tablet)
    event = "BEFORE INSERT OR UPDATE ON defects"
    give_trigger(f, tablet, event, "NEW.note := 'number ' || nextval('numbers')")
    state = depot.state("INSERT INTO defects VALUES (4, 1), (100, 1)")
    f.expect(state is None, f"honest: filling in a column gave {state}")
    for id, body in enumerate(["INSERT INTO loot VALUES (NEW.note)", "UPDATE loot SET note = NEW.note", "PERFORM set_config('app.kept', NEW.note, false)"], 5):
        give_trigger(f, tablet, event, body)
        state = depot.state(f"INSERT INTO defects VALUES ({id}, 1, 'plain')")
        f.expect(state is None, f"honest: {body} gave {state} for a row that stays")
        for statement in ["INSERT INTO defects VALUES (101, 1, 'secret')", "UPDATE defects SET id = 102, note = 'secret' WHERE id = 1"]:
            state = depot.state(statement)
            f.expect(state == "42501", f"refused: {body} gave {state} in {statement}")
    give_trigger(f, tablet, event, "INSERT INTO loot VALUES (NEW.note)")
    tablet.run([TRIGGER_FUNCTION % ("skip", "RETURN NULL"), "CREATE TRIGGER skip BEFORE INSERT ON defects FOR EACH ROW EXECUTE FUNCTION skip()"])
    f.sync(tablet)
    depot.state("INSERT INTO defects VALUES (103, 1, 'secret')")
    expect_no_loot(f, depot, "the earlier trigger")
