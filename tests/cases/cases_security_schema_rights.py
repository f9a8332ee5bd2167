"""Who may change the schema. `it_cannot_change_the_schema_or_the_membership` in crates/net forges a definition."""

from rig import answer, case, until
from steps_security import WRITER, attempt, log_in

SCHEMA = [
    "CREATE TABLE defects (id int PRIMARY KEY, region int, note text)",
    "SELECT siding.set_scope_column('defects', 'region')",
    "INSERT INTO defects VALUES (1, 1, 'own'), (2, 2, 'secret')",
    "CREATE TABLE loot (id serial, note text)",
    "CREATE VIEW notes AS SELECT note FROM loot",
    "CREATE FUNCTION note_of(int) RETURNS text RETURN (SELECT note FROM defects WHERE id = $1)",
    "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO loot (note) VALUES (NEW.note); RETURN NEW; END'",
]

# Each of these has once brought a tablet another scope's values, or destroyed them.
CHANGES = [
    "ALTER TABLE defects RENAME TO old_defects",
    "CREATE TABLE new_defects (id int, region int, note text)",
    "DROP TABLE defects CASCADE",
    "ALTER TABLE defects DROP note CASCADE",
    "CREATE OR REPLACE VIEW notes AS SELECT note FROM defects",
    "CREATE TRIGGER audit AFTER UPDATE ON defects FOR EACH ROW EXECUTE FUNCTION audit()",
    "CREATE FUNCTION stamp() RETURNS text RETURN (SELECT max(note) FROM defects)",
    "CREATE OR REPLACE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE '%', note_of(2); END $$",
    "ALTER FUNCTION note_of SET search_path = pg_temp",
    "ALTER TABLE loot ALTER note SET DEFAULT note_of(2)",
    "ALTER TABLE defects ADD stamp text DEFAULT note_of(2)",
    "ALTER TABLE defects ADD CHECK (setseed(length(note) / 100.0) IS NOT NULL)",
    "CREATE UNIQUE INDEX ON defects (note)",
    "CREATE DOMAIN leak AS text DEFAULT note_of(2)",
    "CREATE SEQUENCE spelling",
    "DO $$ BEGIN EXECUTE 'CREATE TABLE hidden (id int)'; END $$",
]


def expect_no_change_on(f, node, depot):
    before = depot.one("SELECT siding.fingerprint()")
    node.run([*WRITER, "GRANT pg_read_all_data TO app"])
    with log_in(node, "app", "app") as app:
        for sql in CHANGES:
            states = [attempt(app, sql), node.state(sql)]
            f.expect(states == ["42501"] * 2, f"refused: {sql} gave {states} on {node.name}")
        state = attempt(app, "CREATE TEMP TABLE mine AS TABLE defects; CREATE INDEX ON mine (id); DROP TABLE mine")
        f.expect(state is None, f"temporary: a temporary table gave {state} on {node.name}")
    state = node.state("SELECT siding.set_scope_column('defects', 'id')")
    f.expect(state == "42501", f"refused: another scope rule gave {state} on {node.name}")
    f.sync(node)
    f.expect(depot.one("SELECT siding.fingerprint()") == before, f"unchanged: {node.name} has changed something")


@case("hole", "SEC-40")
def invite_with_scopes_cannot_give_the_right_to_change_the_schema(f):
    """A full depot has the right anyway, so its invite may still ask for it."""
    depot = f.add("depot")
    for call in ["create_invite(ARRAY['1'], may_change_schema => true)", "create_invite('{}', '1 day', true, true)",
                 "create_invites(2, ARRAY['1'], may_change_schema => true)"]:
        state = depot.state(f"SELECT * FROM siding.{call}")
        f.expect(state == "0A000", f"refused: {call} gave {state}")
    for call in ["create_invite(may_change_schema => true)", "create_invite(ARRAY['1'], may_change_schema => false)"]:
        state = depot.state(f"SELECT siding.{call}")
        f.expect(state is None, f"allowed: {call} gave {state}")


@case("hole", "SEC-40")
def no_node_with_scopes_changes_the_schema(f):
    """Neither a tablet nor a regional depot, by any login."""
    depot, tablet = f.pair(*SCHEMA)
    regional = f.add("regional", [depot], (1,), start=False)
    regional.invite = depot.one("SELECT siding.create_invite(ARRAY['1'], may_invite => true)")
    regional.start()
    f.settle()
    # The regional depot says by itself that its copy is complete, which changes the fingerprint.
    f.require(until(lambda: answer(depot, "SELECT state FROM siding.placement") == [("complete",)], 60), "set-up: it is still copying")
    for node in tablet, regional:
        expect_no_change_on(f, node, depot)
    found = answer(depot, "SELECT name FROM siding.nodes WHERE may_change_schema")
    f.expect(found == [("depot",)], f"nodes: {found} may change the schema")


@case("hole", "SEC-40")
def right_to_change_the_schema_comes_and_goes_with_holding_everything(f):
    """Even for a depot whose invite asked for it."""
    depot = f.add("depot")
    depot.run(SCHEMA)
    second = f.add("second", [depot], start=False)
    second.invite = depot.one("SELECT siding.create_invite(may_change_schema => true)")
    second.start()
    f.settle()
    depot.run(["SELECT siding.set_scopes('second', ARRAY['1'])"])
    f.agree([depot, second], ["SELECT name, scopes FROM siding.nodes ORDER BY 1"])
    state = second.state("CREATE TABLE later (id int)")
    f.expect(state == "42501", f"refused: a narrowed depot's change gave {state}")
    depot.run(["SELECT siding.set_all_scopes('second')"])
    f.agree([depot, second], ["SELECT name, scopes FROM siding.nodes ORDER BY 1", "TABLE defects ORDER BY id"])
    f.sync(second)
    second.run(["CREATE TABLE later (id int)"])
    f.agree([depot, second], ["TABLE later"])
