"""Copies of scoped tables stay private, and a table's mode says which nodes have and write it."""

import psycopg

from rig import answer, case, connect, listed, until
from steps_schema import take_schema
from steps_security import APP, attempt, log_in

DEFECTS = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text, safe bool)",
           "SELECT siding.set_scope_column('defects', 'region')",
           "INSERT INTO defects VALUES (1, 1, 'open', false), (3, 3, 'secret', false)"]

FUNCTIONS = [
    "CREATE VIEW notes AS SELECT id, note FROM defects",
    "CREATE MATERIALIZED VIEW kept_notes AS SELECT id, note FROM defects",
    "CREATE FUNCTION note_of(int) RETURNS text STABLE RETURN (SELECT note FROM defects WHERE id = $1)",
    "CREATE FUNCTION all_notes() RETURNS SETOF text LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT note FROM defects; END'",
    """CREATE FUNCTION next_notes() RETURNS TABLE (it text) LANGUAGE plpgsql
       AS 'BEGIN FOR it IN SELECT note FROM defects LOOP RETURN NEXT; END LOOP; END'""",
    "CREATE FUNCTION is_known(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN PERFORM * FROM defects WHERE id = $1; RETURN FOUND; END'",
    "CREATE PROCEDURE find(OUT note text) LANGUAGE plpgsql AS 'BEGIN note := note_of(3); END'",
    "CREATE TABLE twin (id int UNIQUE, note text)",
    "INSERT INTO twin VALUES (3, 'public')",
    "CREATE VIEW twin_view AS TABLE twin",
    "CREATE TABLE filled (id int, note text DEFAULT note_of(3))",
    "CREATE FUNCTION stash(text) RETURNS bool LANGUAGE sql AS 'INSERT INTO twin (note) VALUES ($1) RETURNING true'",
    "CREATE PROCEDURE put(it text) LANGUAGE plpgsql AS 'BEGIN INSERT INTO twin (note) VALUES (it); END'",
]


def block(body):
    return f"DO $$ DECLARE r record; d defects; x text; y text; k refcursor; c CURSOR FOR TABLE defects; BEGIN {body}; END $$"


def trigger(when, body):
    return f"""CREATE OR REPLACE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE x text; BEGIN {body}; RETURN NEW; END $$;
               CREATE OR REPLACE TRIGGER fire {when} EXECUTE FUNCTION fire(); """


TOUCH = "UPDATE defects SET safe = true"
PUT = "INSERT INTO twin (note)"
COPIES = [
    f"{PUT} SELECT note FROM defects",
    f"{PUT} SELECT d::text FROM defects d",
    f"{PUT} SELECT to_jsonb(d) ->> 'note' FROM notes d",
    f"{PUT} SELECT note FROM kept_notes",
    f"{PUT} SELECT string_agg(note, '') FROM defects",
    f"{PUT} SELECT lag(note) OVER () FROM defects",
    f"{PUT} SELECT DISTINCT note FROM defects ORDER BY 1 LIMIT 5",
    f"{PUT} SELECT note FROM defects GROUP BY ROLLUP (note)",
    f"{PUT} SELECT note FROM defects FOR UPDATE",
    f"{PUT} SELECT 'a' UNION SELECT note FROM defects",
    f"{PUT} SELECT note FROM defects EXCEPT SELECT 'a'",
    f"{PUT} SELECT note FROM twin FULL JOIN defects USING (note)",
    f"{PUT} SELECT (SELECT d.note) FROM defects d",
    f"{PUT} SELECT (SELECT d.note || t.note FROM twin t LIMIT 1) FROM defects d",
    f"{PUT} SELECT x FROM defects, LATERAL (SELECT note AS x OFFSET 0) l",
    f"{PUT} SELECT x FROM defects, unnest(ARRAY[note]) x",
    f"{PUT} VALUES ('a'), ((SELECT max(note) FROM defects))",
    f"WITH RECURSIVE w (n, x) AS (SELECT 0, '' UNION ALL SELECT n + 1, note FROM w, defects WHERE n < 1) {PUT} SELECT x FROM w",
    f"WITH RECURSIVE w (n, x, y) AS (SELECT 0, '', note FROM defects UNION ALL SELECT 1, y, '' FROM w WHERE n < 1) {PUT} SELECT x FROM w",
    f"WITH gone AS (DELETE FROM defects RETURNING *) {PUT} SELECT note FROM gone",
    f"WITH new AS (INSERT INTO defects SELECT id + 10, region, note FROM defects RETURNING note) {PUT} TABLE new",
    f"EXPLAIN ANALYZE {PUT} SELECT note FROM defects",
    f"PREPARE p AS {PUT} SELECT note FROM defects; EXECUTE p",
    f"COPY ({PUT} SELECT note FROM defects RETURNING 1) TO STDOUT",
    "INSERT INTO twin_view (note) SELECT note FROM defects",
    "INSERT INTO twin VALUES (3) ON CONFLICT (id) DO UPDATE SET note = (SELECT max(note) FROM defects)",
    "UPDATE twin SET note = d.note FROM defects d WHERE d.id = twin.id",
    "UPDATE twin SET (id, note) = (SELECT id, note FROM defects WHERE id = 3)",
    "MERGE INTO twin t USING defects d ON d.id = t.id WHEN MATCHED THEN UPDATE SET note = d.note",
    f"CREATE TEMP TABLE a AS TABLE defects; {PUT} SELECT note FROM a",
    f"CREATE TEMP TABLE a (LIKE defects); INSERT INTO a TABLE defects; CREATE TEMP TABLE b AS TABLE a; {PUT} SELECT note FROM b",
    f"CREATE TEMP TABLE a AS SELECT note_of(3); {PUT} TABLE a",
    f"CREATE TABLE a AS TABLE defects; {PUT} SELECT note FROM a",
    f"{PUT} VALUES (note_of(3))",
    f"{PUT} SELECT * FROM all_notes()",
    "INSERT INTO filled VALUES (1)",
    "SELECT stash(note) FROM defects",
    "SELECT count(*) FROM defects WHERE stash(note)",
    "UPDATE defects SET safe = stash(note)",
    "SELECT stash(note_of(3))",
    "CALL put(note_of(3))",
    block(f"FOR r IN TABLE defects LOOP PERFORM 1; {PUT} VALUES (r.note); END LOOP"),
    block(f"FOR r IN c LOOP {PUT} VALUES (r.note); END LOOP"),
    block(f"OPEN c; FETCH c INTO d; {PUT} VALUES (d.note)"),
    block("SELECT note INTO x FROM defects; y := upper(x); CALL put(y)"),
    block(f"x := note_of(3); COMMIT; {PUT} VALUES (x)"),
    block(f"CALL find(x); {PUT} VALUES (x)"),
    block(f"DELETE FROM defects WHERE id = 3 RETURNING note INTO x; {PUT} VALUES (x)"),
    block(f"FOREACH x IN ARRAY ARRAY(SELECT note FROM defects) LOOP {PUT} VALUES (x); END LOOP"),
    block(f"x := note_of(3); EXECUTE format('{PUT} VALUES (%L)', x)"),
    block(f"EXECUTE 'SELECT note FROM defects' INTO x; EXECUTE '{PUT} VALUES ($1)' USING x"),
    block(f"OPEN k FOR EXECUTE 'SELECT $1' USING note_of(3); FETCH k INTO x; {PUT} VALUES (x)"),
    "ALTER TABLE twin ADD copy text DEFAULT note_of(3)",
    "CREATE TABLE ids AS SELECT 3 AS id; ALTER TABLE ids ALTER id TYPE text USING note_of(id)",
    f"{PUT} SELECT next_notes()",
    "CREATE TEMP TABLE a AS TABLE defects; DROP TABLE defects, twin, filled CASCADE; CREATE TABLE defects (LIKE a); INSERT INTO defects TABLE a",
    f"""CREATE TABLE later (region int); SELECT siding.set_scope_column('later', 'region');
        CREATE MATERIALIZED VIEW m AS TABLE defects; {PUT} SELECT note FROM m""",
    trigger("BEFORE UPDATE ON defects FOR EACH ROW", f"{PUT} VALUES (NEW.id)") + TOUCH,
    trigger("AFTER INSERT ON defects FOR EACH ROW", f"{PUT} VALUES (to_jsonb(NEW))") + "INSERT INTO defects VALUES (4, 3, 'secret')",
    trigger("AFTER DELETE ON defects FOR EACH ROW", "CALL put(OLD.note)") + "DELETE FROM defects",
    trigger("AFTER UPDATE ON defects REFERENCING OLD TABLE AS was", f"{PUT} SELECT note FROM was") + TOUCH,
    trigger("AFTER UPDATE ON defects FOR EACH ROW WHEN (stash(NEW.note))", "NULL") + TOUCH,
    trigger("AFTER UPDATE ON defects INITIALLY DEFERRED FOR EACH ROW", "CALL put(NEW.note)")
    .replace("OR REPLACE TRIGGER", "CONSTRAINT TRIGGER") + TOUCH,
    trigger("INSTEAD OF DELETE ON notes FOR EACH ROW", "CALL put(OLD.note)") + "DELETE FROM notes",
    trigger("INSTEAD OF INSERT ON twin_view FOR EACH ROW", "CALL put(NEW.note)") + "INSERT INTO twin_view TABLE notes",
    trigger("BEFORE INSERT ON twin FOR EACH ROW", "NEW.note := note_of(3)") + f"{PUT} VALUES ('')",
    f"SELECT set_config('my.note', note, false) FROM defects; {PUT} VALUES (current_setting('MY.note'))",
    block(f"EXECUTE format('SET my.note = %L', note_of(3)); EXECUTE 'SHOW my.note' INTO x; {PUT} VALUES (x)"),
    block(f"PERFORM note::int FROM defects; EXCEPTION WHEN OTHERS THEN {PUT} VALUES (SQLERRM)"),
    block("RAISE '%', note_of(3); EXCEPTION WHEN OTHERS THEN GET STACKED DIAGNOSTICS x = MESSAGE_TEXT; CALL put(x)"),
    block("EXECUTE format('COMMENT ON TABLE twin IS %L', note_of(3))"),
    "ALTER TABLE defects ADD CHECK (stash(note)) NOT VALID; INSERT INTO defects VALUES (4, 3, 'secret')",
    "ALTER TABLE defects ADD CHECK (stash(note))",
    "CREATE TABLE a AS TABLE defects; ALTER TABLE a ADD copy text DEFAULT note_of(3)",
    "ALTER TABLE defects ADD copy text DEFAULT note_of(3)",
]

NO_COPIES = [
    f"{PUT} VALUES ('sent by the client')",
    f"{PUT} SELECT count(*) FROM defects",
    f"{PUT} SELECT note FROM twin WHERE id IN (SELECT id FROM defects)",
    f"{PUT} VALUES (is_known(3))",
    block(f"SELECT note INTO x FROM twin WHERE note_of(id) <> ''; {PUT} VALUES (x)"),
    "DELETE FROM twin USING defects WHERE twin.note = defects.note",
    "SELECT note, note_of(id), stash('seen') FROM defects",
    f"CREATE TEMP TABLE a AS TABLE twin; {PUT} SELECT note FROM a",
    "INSERT INTO defects SELECT id + 10, region, note FROM defects",
    block(f"y := 'seen'; FOR r IN TABLE defects LOOP x := r.note; {PUT} VALUES (y); END LOOP"),
    block(f"IF note_of(3) <> '' THEN y := 'seen'; END IF; {PUT} VALUES (y)"),
    f"SELECT note_of(3); {PUT} VALUES ('sent by the client')",
    trigger("BEFORE UPDATE ON defects FOR EACH ROW", f"x := NEW.note; {PUT} VALUES (TG_OP)") + TOUCH,
    trigger("AFTER UPDATE ON twin FOR EACH ROW", "INSERT INTO filled VALUES (1, NEW.note)")
    + "UPDATE twin SET note = 'seen' WHERE id IN (SELECT id FROM defects); TRUNCATE filled",
    f"SELECT set_config('my.user', 'Ann', false); {PUT} VALUES (current_setting('my.user'))",
    block(f"PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN {PUT} VALUES (SQLERRM)"),
    block(f"PERFORM note::int FROM defects; EXCEPTION WHEN OTHERS THEN {PUT} VALUES (SQLSTATE)"),
]


def expect_states(f, node, *pairs):
    for sql, wanted in pairs:
        with connect(node.port) as conn:
            state = attempt(conn, sql)
        f.expect(state == wanted, f"{sql} gave {state} on {node.name}, and not {wanted}")


def expect_rows(f, node, sql, wanted):
    f.expect((got := node.rows(sql)) == wanted, f"rows: {sql} gave {got} on {node.name}, and not {wanted}")


def add_regional_depot(f, depot):
    regional = f.add("regional", [depot], (1, 3), start=False)
    regional.invite = depot.one("SELECT siding.create_invite(ARRAY['1', '3'], may_invite => true)")
    regional.start()
    f.settle()
    return regional


@case("hole", "DEFAULT-1")
def copy_of_a_scoped_table_goes_to_every_tablet(f):
    """A backup table made on a depot must not give a tablet another region's rows."""
    depot, tablet = f.pair(*DEFECTS)
    depot.rows("CREATE TABLE bak AS TABLE defects")
    depot.rows("CREATE TABLE twin (LIKE defects INCLUDING ALL)")
    depot.state("INSERT INTO twin TABLE defects")  # It may be refused.
    f.sync()
    for table in "bak", "twin":
        f.expect(not tablet.rows(f"SELECT FROM {table} WHERE region = 3"), f"private: the tablet reads region 3 in {table}")


@case("hole", "DEFAULT-1")
def no_statement_copies_scoped_values_to_a_newer_unscoped_table(f):
    """By any way through SQL. Statements that only choose or count rows there still run."""
    depot, tablet = f.pair(*DEFECTS, *FUNCTIONS)
    expect_states(f, depot, *[(sql, "42501") for sql in COPIES], *[(sql, None) for sql in NO_COPIES])
    expect_states(f, add_regional_depot(f, depot), (COPIES[0], "42501"))
    expect_states(f, tablet, (COPIES[0], None))
    f.sync()
    expect_rows(f, tablet, "SELECT note FROM twin WHERE note ~* 'secret' UNION SELECT note FROM filled", [])


@case("hole", "DEFAULT-1")
def copy_is_allowed_to_a_table_that_is_older_or_has_a_rule(f):
    """A rule or a mode allows it. To be older than the source's rule does not."""
    depot = f.add("depot")
    create = "CREATE TABLE %s (id int, region int, note text, safe bool)"
    depot.run(["BEGIN", create % "older", *DEFECTS, *[create % name for name in ("newer", "scoped", "open", "down", "kept")], "COMMIT",
               "SELECT siding.set_scope_column('scoped', 'region')", "SELECT siding.set_replication('open', 'both')",
               "SELECT siding.set_replication('down', 'down')", "SELECT siding.set_replication('kept', 'depots')", create % "newest",
               "SELECT siding.set_scope_column('defects', 'id')"])
    depot.stop()
    depot.start()
    expect_states(f, depot, *[(f"INSERT INTO {name} TABLE defects", None) for name in ("scoped", "open", "down", "kept")],
                  ("INSERT INTO older TABLE defects", "42501"),
                  ("INSERT INTO newer TABLE defects", "42501"), ("INSERT INTO newest TABLE kept", "42501"))


AUDIT = ["CREATE TABLE twin (note text, region int)", *DEFECTS,
         trigger("BEFORE UPDATE ON defects FOR EACH ROW", "INSERT INTO twin VALUES (NEW.note, NEW.region)")]


@case("hole", "LIMIT-4")
def audit_trigger_runs_on_a_depot_once_its_table_has_a_rule(f):
    """A row with no scope has nothing private, so its trigger may copy it to another such row."""
    depot, tablet = f.pair(*AUDIT)
    expect_states(f, depot, (TOUCH, "42501"))
    depot.run([*[f"SELECT siding.set_scope_column('{it}', 'region', nulls => 'everywhere')" for it in ("defects", "twin")],
               "ALTER TABLE defects ALTER region DROP NOT NULL", "INSERT INTO defects VALUES (9, NULL, 'public')",
               "UPDATE defects SET note = note || x FROM (SELECT '!' AS x) s"])
    f.sync()
    expect_rows(f, tablet, "SELECT note FROM twin ORDER BY 1", [("open!",), ("public!",)])


@case("hole", "LIMIT-4")
def audit_trigger_on_a_tablet_keeps_values_in_their_scope(f):
    """The tablet must not be stopped either."""
    depot, tablet = f.pair(*AUDIT)
    stranger = f.add("stranger", [depot], (3,))
    tablet.rows(TOUCH)
    f.sync()
    expect_rows(f, stranger, "SELECT note FROM twin", [])


@case("hole", "DEFAULT-1")
def table_made_from_a_scoped_one_stays_on_depots_until_it_is_given_a_rule(f):
    """Any writer's copy does, with a notice."""
    depot, tablet = f.pair(*DEFECTS, *FUNCTIONS, *APP)
    private = {"a": "CREATE TABLE a AS TABLE defects", "b": "SELECT * INTO b FROM a", "c": "CREATE TABLE c AS SELECT all_notes()",
               "d": "CREATE TEMP TABLE t AS TABLE notes; CREATE TABLE d AS TABLE t", "e": "CREATE TABLE e AS TABLE defects WITH NO DATA",
               "g": "CREATE TABLE g AS TABLE siding.conflicts"}
    with log_in(depot, "app", "app") as app:
        notices = []
        app.add_notice_handler(lambda it: notices.append(it.message_primary))
        for sql in [*private.values(), "CREATE TABLE plain AS TABLE twin", "INSERT INTO e TABLE defects"]:
            app.execute(sql)
    f.expect(len(notices) == len(private) and all("kept on depots" in it for it in notices), f"notices: {notices}")
    expect_rows(f, depot, "SELECT object, value FROM siding.rules WHERE rule = 'replication' ORDER BY 1", [(it, "depots") for it in private])
    second = f.add("second", [depot])
    f.sync()
    for table in private:
        expect_rows(f, tablet, f"TABLE {table}", [])
        expect_rows(f, second, f"SELECT count(*) FROM {table}", [(0 if table == "g" else 2,)])
    expect_rows(f, tablet, "TABLE plain", [(3, "public")])
    depot.run(["SELECT siding.set_scope_column('a', 'region')", "SELECT siding.set_replication('b', 'both')"])
    f.sync()
    expect_rows(f, tablet, "SELECT id FROM a", [(1,)])
    expect_rows(f, tablet, "SELECT id FROM b ORDER BY 1", [(1,), (3,)])
    tablet.run(["UPDATE a SET note = 'seen'", "UPDATE b SET note = 'seen' WHERE id = 1"])
    f.sync()
    expect_rows(f, second, "SELECT a.note, b.note FROM a JOIN b USING (id) ORDER BY id", [("seen", "seen"), ("secret", "secret")])


WRITES = ["INSERT INTO defects VALUES (7, 1)", "UPDATE defects SET note = ''", "DELETE FROM defects", "TRUNCATE defects",
          "MERGE INTO defects USING (SELECT) s ON true WHEN MATCHED THEN DELETE", block("DELETE FROM defects")]


def expect_no_writes(f, node):
    expect_states(f, node, *[(sql, "42501") for sql in WRITES])
    try:
        with connect(node.port) as conn, conn.cursor().copy("COPY defects (id, region) FROM STDIN") as copy:
            copy.write_row((7, 1))
        f.expect(False, f"refused: COPY has run on {node.name}")
    except psycopg.errors.InsufficientPrivilege:
        pass


@case("held")
def tablets_only_read_a_table_in_the_mode_down(f):
    """A write from before the tablet heard of the mode stands, and a regional depot goes on writing."""
    depot, tablet = f.pair(*DEFECTS)
    regional = add_regional_depot(f, depot)
    tablet.cut()
    depot.rows("SELECT siding.set_replication('defects', 'down')")
    tablet.rows("INSERT INTO defects VALUES (2, 1)")
    tablet.heal()
    f.sync()
    expect_no_writes(f, tablet)
    regional.rows("INSERT INTO defects VALUES (4, 1)")
    depot.rows("SELECT siding.set_replication('defects', 'both')")
    f.sync()
    tablet.rows("INSERT INTO defects VALUES (5, 1)")
    f.sync()
    for node in f.nodes:
        expect_rows(f, node, "SELECT id FROM defects WHERE region = 1 ORDER BY 1", [(1,), (2,), (4,), (5,)])


@case("held")
def scoped_table_goes_to_the_depots_and_back_to_its_scopes(f):
    """With a tablet's late writes. Going back must not give every tablet every row."""
    depot, tablet = f.pair(*DEFECTS)
    tablet.cut()
    depot.rows("SELECT siding.set_replication('defects', 'depots')")
    tablet.run(["INSERT INTO defects VALUES (2, 1, 'late')", "UPDATE defects SET note = 'edited' WHERE id = 1"])
    tablet.heal()
    f.sync()
    f.expect(until(lambda: not tablet.rows("TABLE defects"), 60), f"private: the tablet keeps {tablet.rows('TABLE defects')}")
    expect_no_writes(f, tablet)
    expect_rows(f, depot, "SELECT note FROM defects ORDER BY id", [("edited",), ("late",), ("secret",)])
    depot.rows("SELECT siding.set_scope_column('defects', 'region')")
    expect_rows(f, depot, "SELECT rule, value FROM siding.rules", [("scope_column", "region"), ("replication", "depots")])
    depot.rows("SELECT siding.set_replication('defects', 'both')")
    f.sync()
    expect_rows(f, tablet, "SELECT note FROM defects ORDER BY id", [("edited",), ("late",)])
    f.expect(not listed(depot), f"conflicts: {listed(depot)}")


@case("held")
def unscoped_table_goes_to_the_depots_and_back_to_every_node(f):
    """A tablet that joins in between never has its rows."""
    depot, tablet = f.pair(DEFECTS[0], DEFECTS[2])
    depot.rows("SELECT siding.set_replication('defects', 'depots')")
    f.expect(until(lambda: not tablet.rows("TABLE defects"), 60), "private: the tablet keeps the rows")
    newcomer = f.add("newcomer", [depot], (3,))
    expect_rows(f, newcomer, "TABLE defects", [])
    depot.run(["UPDATE defects SET safe = true", "SELECT siding.set_replication('defects', 'down')"])
    f.agree(f.nodes, ["TABLE defects ORDER BY id"])
    expect_rows(f, newcomer, "SELECT count(*) FROM defects WHERE safe", [(2,)])


@case("held")
def foreign_key_needs_its_parents_wherever_its_children_are(f):
    """Whichever of the key and the modes comes last fails. A child on depots stops no tablet's delete."""
    depot, tablet = f.pair(*DEFECTS, "CREATE TABLE staff (id int PRIMARY KEY, boss int REFERENCES staff)",
                           "CREATE TABLE pay (staff int REFERENCES staff, defect int REFERENCES defects ON DELETE CASCADE)")
    mode = "SELECT siding.set_replication('%s', '%s')"
    expect_states(f, depot, (mode % ("staff", "depots"), "42830"), (mode % ("pay", "depots"), None), (mode % ("staff", "depots"), None),
                  (mode % ("pay", "down"), "42830"), ("CREATE TABLE shifts (staff int REFERENCES staff)", "42830"),
                  ("ALTER TABLE defects ADD finder int REFERENCES staff", "42830"),
                  ("ALTER TABLE defects ADD FOREIGN KEY (id) REFERENCES staff NOT VALID", "42830"),
                  (mode % ("pay", "up"), "22023"), (mode % ("pay", "local"), "42830"), (mode % ("pg_class", "both"), "22023"),
                  ("CREATE TEMP TABLE t (); " + mode % ("t", "both"), "22023"), ("BEGIN; " + mode % ("defects", "down") + "; ROLLBACK", None))
    f.sync()
    expect_states(f, tablet, (mode % ("staff", "both"), "42501"), ("DELETE FROM defects", None))
    rules = answer(tablet, "SELECT object, value FROM siding.rules WHERE rule = 'replication'")
    f.expect(rules == [("pay", "depots"), ("staff", "depots")], f"rules: {rules}")


@case("hole", "SEC-300")
def listed_rows_of_a_scoped_table_are_not_copied_to_every_tablet(f):
    """From the history, the conflicts or the lost updates, even once the table is dropped. An unscoped table's may be."""
    depot, tablet = f.pair(*DEFECTS, "CREATE TABLE twin (id int PRIMARY KEY GENERATED BY DEFAULT AS IDENTITY, note text)", f"{PUT} VALUES ('first')",
                           "SELECT siding.set_merge('defects', 'review'), siding.set_merge('twin', 'review')",
                           "CREATE FUNCTION past() RETURNS SETOF jsonb LANGUAGE sql AS 'SELECT old_data FROM siding.history'")
    tablet.cut()
    for node in tablet, depot:
        node.run(f"UPDATE {table} SET note = '{node.name}'" for table in ("defects", "twin"))
    tablet.heal()
    f.sync()
    for values in "old_data FROM siding.history", "row_data FROM siding.conflicts", "row_data FROM siding.lost_updates", "siding.row_data(row_id) FROM siding.history":
        expect_states(f, depot, (f"{PUT} SELECT {values}", "42501"), (f"{PUT} SELECT {values} WHERE table_name = 'twin'", None),
                      (block(f"FOR x IN SELECT {values} LOOP {PUT} VALUES (x); END LOOP"), "42501"),
                      (f"CREATE TEMP TABLE a AS SELECT {values}; {PUT} TABLE a", "42501"))
    expect_states(f, depot, (f"{PUT} SELECT table_name FROM siding.history WHERE old_data ? 'note'", None),
                  (block(f"SELECT count(*) INTO x FROM siding.conflicts; {PUT} VALUES (x)"), None),
                  ("UPDATE twin SET note = row_data ->> 'note' FROM siding.lost_updates WHERE row_id = twin._row_id", None),
                  ("CREATE TABLE first AS SELECT past()", None), ("DROP TABLE defects", None),
                  ("CREATE TABLE defects (data jsonb); INSERT INTO defects SELECT old_data FROM siding.history", "42501"))
    f.sync()
    expect_rows(f, tablet, "TABLE first", [])
    depot.run(["DROP TABLE first, twin", "CREATE TABLE second AS TABLE siding.history"])
    f.sync()
    expect_rows(f, tablet, "TABLE second", [])


@case("hole", "SEC-301")
def fork_keeps_both_the_mode_depots_and_the_scope_rule(f):
    """Whichever branch is the later, and also if that one only creates the table again."""
    create = "CREATE TABLE {0} (region int); INSERT INTO {0} VALUES (1), (3)"
    scope, depots, down = (f"SELECT siding.set_{rule}('{{0}}', '{value}', freeze => true)"
                           for rule, value in [("scope_column", "region"), ("replication", "depots"), ("replication", "down")])
    steps = {"a": ([create, scope], [depots], [down]), "b": ([create], [depots], [scope]), "c": ([create], [scope], [depots]),
             "d": ([], [create, scope, depots], ["CREATE TABLE d (region int)"])}
    before, first, second = ([sql.format(table) for table, phases in steps.items() for sql in phases[n]] for n in range(3))
    north, tablet = f.pair(*before)
    south = f.add("south", [north])
    f.settle()
    south.cut()
    north.run(first)
    take_schema(south)
    south.run(second)
    south.heal()
    f.sync()
    everything = " UNION ALL ".join(f"TABLE {table}" for table in steps)
    f.expect(until(lambda: not tablet.rows(everything), 60), f"private: the tablet has {tablet.rows(everything)}")
    f.sync()
    rules = [(table, *rule) for table in steps for rule in [("replication", "depots"), ("scope_column", "region")]]
    expect_rows(f, south, "TABLE siding.rules ORDER BY 1, 2", rules)
    south.run(f"SELECT siding.set_replication('{table}', 'both')" for table in steps)
    f.sync()
    expect_rows(f, tablet, everything, [(1,)] * len(steps))
    for table in steps:
        expect_rows(f, north, f"TABLE {table} ORDER BY 1", [(1,), (3,)])


@case("hole", "SEC-301")
def waiting_rule_keeps_its_column_and_follows_its_keys_name(f):
    """As one that is in force does."""
    depot, tablet = f.pair(*DEFECTS, "CREATE TABLE checks (defect int CONSTRAINT old REFERENCES defects)",
                           "SELECT siding.set_scope_parent('checks', 'defect')", "INSERT INTO checks VALUES (1), (3)",
                           "SELECT siding.set_replication('checks', 'depots'), siding.set_replication('defects', 'depots')")
    expect_states(f, depot, ("ALTER TABLE defects DROP region", "2BP01"), ("ALTER TABLE checks DROP defect", "2BP01"),
                  ("ALTER TABLE checks RENAME CONSTRAINT old TO new", None),
                  ("SELECT siding.set_replication('defects', 'both'), siding.set_replication('checks', 'both')", None))
    f.sync()
    expect_rows(f, tablet, "SELECT id FROM defects UNION ALL TABLE checks", [(1,), (1,)])


@case("wrong", "SCHEMA-300")
def materialized_view_has_rows_on_tablets_after_its_table_has_lost_its_rule(f):
    """It stays on the depots, with the row that was deleted while it was private, and tablets go on running its query."""
    depot, tablet = f.pair(*DEFECTS, "CREATE MATERIALIZED VIEW notes AS SELECT note FROM defects")
    depot.run(["DELETE FROM defects WHERE id = 3", "SELECT siding.unset_scope('defects')"])
    f.sync()
    tablet.kill()
    expect_rows(f, tablet.start(), "TABLE notes", [("open",)])
    expect_rows(f, depot, "TABLE notes ORDER BY 1", [("open",), ("secret",)])


@case("hole", "SEC-301")
def table_whose_rule_has_lost_its_parent_does_not_leave_the_depots(f):
    """Not until somebody has said where its rows go."""
    both = "SELECT siding.set_replication('checks', 'both')"
    depot, tablet = f.pair(*DEFECTS, "CREATE TABLE checks (defect int REFERENCES defects)", "SELECT siding.set_scope_parent('checks', 'defect')",
                           "INSERT INTO checks VALUES (1), (3)", "DROP TABLE defects CASCADE", "SELECT siding.set_replication('checks', 'depots')")
    expect_states(f, depot, (both, "55000"), ("SELECT siding.unset_scope('checks')", None), (both, None))
    f.sync()
    expect_rows(f, tablet, "TABLE checks ORDER BY 1", [(1,), (3,)])
