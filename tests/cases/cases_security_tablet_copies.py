"""What a tablet copies into an unscoped table stays in its scope, until the table has a rule or a mode."""
import psycopg
from rig import case
from steps_privacy import files_with
from steps_sync import comes_to

SCHEMA = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('defects', 'region')",
          "CREATE TABLE notes (defect int NOT NULL REFERENCES defects, region int, note text)", "SELECT siding.set_scope_parent('notes', 'defect')",
          "INSERT INTO defects VALUES (1, 1, 'first-5c1e'), (2, 2, 'second-9b7d')", "CREATE TABLE audit (region int, note text)",
          "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (NEW.region, NEW.note); RETURN NULL; END'",
          "CREATE TRIGGER audit AFTER UPDATE ON defects FOR EACH ROW EXECUTE FUNCTION audit()",
          "CREATE TRIGGER audit AFTER INSERT ON notes FOR EACH ROW EXECUTE FUNCTION audit()"]
TOUCH = "UPDATE defects SET note = note"


def expect_regions(f, **wanted):
    f.sync()
    for node in f.nodes:
        comes_to(f, "audit", node, "SELECT coalesce(string_agg(region::text, '' ORDER BY region), '') FROM audit", [(wanted[node.name],)], 60)


def audited_fleet(f):
    depot, tablet = f.pair(*SCHEMA, scopes=(1, 2))
    mate = f.add("mate", [depot], (2,))
    f.settle()
    tablet.run([TOUCH, "INSERT INTO notes TABLE defects", "INSERT INTO audit VALUES (0, 'of the client')"])
    expect_regions(f, depot="01122", tablet="01122", mate="022")
    return depot, tablet, mate


@case("hole", "LIMIT-4")
def tablets_copy_stays_private_through_edits_migrations_and_undo(f):
    depot, tablet, mate = audited_fleet(f)
    depot.run(["UPDATE audit SET note = note || '.'", "ALTER TABLE audit ADD n serial, ALTER note TYPE varchar", "CREATE INDEX ON audit (note)", "DELETE FROM audit",
               "SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'"])
    expect_regions(f, depot="01122", tablet="01122", mate="022")
    tablet.rows("DELETE FROM audit WHERE region = 2")
    expect_regions(f, depot="011", tablet="011", mate="0")
    mate.kill()
    f.expect(not files_with(mate, "first-5c1e"), "folder: the mate has another scope's value")


@case("hole", "LIMIT-4")
def mode_sends_a_tablets_copies_to_every_node(f):
    depot, tablet, _ = audited_fleet(f)
    tablet.cut()
    tablet.rows(TOUCH)
    depot.run(["BEGIN", "SAVEPOINT s", "SELECT siding.set_replication('audit', 'both')", "ROLLBACK TO s", "COMMENT ON TABLE audit IS 'x'", "COMMIT"])
    f.sync(f.nodes[2])
    f.expect(f.nodes[2].one("SELECT count(*) FROM audit") == 3, "private: a mode that was rolled back has counted")
    depot.rows("SELECT siding.set_replication('audit', 'both')")
    tablet.heal()
    expect_regions(f, depot="0111222", tablet="0111222", mate="0111222")


@case("hole", "LIMIT-4")
def rule_sends_a_tablets_copies_to_their_scopes(f):
    depot, _, _ = audited_fleet(f)
    depot.run(["UPDATE audit SET region = 3 - region", "SELECT siding.set_scope_column('audit', 'region', freeze => true)"])
    expect_regions(f, depot="11223", tablet="1122", mate="22")


@case("hole", "LIMIT-4")
def other_copies_on_a_tablet_stay_in_its_scope(f):
    depot, tablet = f.pair(*SCHEMA, "CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note = max(note) FROM defects; RETURN NEW; END'",
                           "CREATE TRIGGER fill BEFORE INSERT ON audit FOR EACH ROW WHEN (NEW.note IS NULL) EXECUTE FUNCTION fill()")
    f.add("mate", [depot], (2,))
    f.settle()
    tablet.run(["INSERT INTO audit SELECT region, note FROM defects", "INSERT INTO audit VALUES (1)",
                "CREATE TEMP TABLE stage AS TABLE defects", "INSERT INTO audit SELECT region, note FROM stage", "INSERT INTO audit VALUES (0, '')"])
    expect_regions(f, depot="0111", tablet="0111", mate="0")


@case("hole", "LIMIT-4")
def depot_does_not_copy_a_tablets_copies_on(f):
    depot, tablet, mate = audited_fleet(f)
    depot.stop()
    depot.start()
    depot.run(["CREATE TABLE report (note text)", "CREATE TABLE copy AS TABLE audit",
               "CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note = lower(NEW.note); RETURN NEW; END'",
               "CREATE TRIGGER tidy BEFORE INSERT OR UPDATE ON audit FOR EACH ROW EXECUTE FUNCTION tidy()",
               "UPDATE audit SET note = note || '.'", "INSERT INTO audit VALUES (3, '')"])
    for sql in ("INSERT INTO report SELECT note FROM audit", "CREATE MATERIALIZED VIEW shown AS TABLE audit",
                "ALTER TABLE audit ADD id int UNIQUE; CREATE TABLE child (id int REFERENCES audit (id))"):
        f.expect((state := depot.state(sql)) == "42501", f"guarded: {sql} gave {state}")
    f.sync()
    tablet.rows("INSERT INTO audit VALUES (4, '')")
    expect_regions(f, depot="0112234", tablet="0112234", mate="02234")
    f.expect(not mate.rows("TABLE copy"), "private: the mate has the copy")


@case("hole", "LIMIT-4")
def new_row_that_a_tablet_fills_by_an_update_stays_private(f):
    depot, tablet = f.pair(*SCHEMA)
    f.add("mate", [depot], (2,))
    f.settle()
    fill = "UPDATE audit SET note = (SELECT note FROM defects) WHERE region ="
    tablet.run(["BEGIN", "INSERT INTO audit VALUES (0), (1)", "SAVEPOINT s", f"{fill} 0", "ROLLBACK TO s", f"{fill} 1", "COMMIT"])
    expect_regions(f, depot="01", tablet="01", mate="0")


@case("hole", "LIMIT-4")
def tablets_copy_with_a_null_scope_stays_private_until_its_table_has_a_mode(f):
    depot, tablet = f.pair(*SCHEMA, "ALTER TABLE audit ADD owner int")
    mate = f.add("mate", [depot], (2,))
    f.settle()
    tablet.rows(TOUCH)
    f.sync()
    depot.rows("SELECT siding.set_scope_column('audit', 'owner', nulls => 'everywhere')")
    f.sync()
    tablet.run([TOUCH, "INSERT INTO audit VALUES (0, 'of the client'), (2, '')", "UPDATE audit SET note = note || '.'"])
    expect_regions(f, depot="0112", tablet="0112", mate="02")
    depot.run(["DELETE FROM audit", "SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'",
               "UPDATE audit SET owner = 2 WHERE region = 2"])
    expect_regions(f, depot="0112", tablet="011", mate="02")
    mate.kill()
    f.expect(not files_with(mate, "first-5c1e"), "folder: the mate has another scope's value")
    mate.start()
    depot.rows("SELECT siding.set_replication('audit', 'both')")
    expect_regions(f, depot="0112", tablet="011", mate="0112")


def expect_refused(f, sql, *schema):
    """Until a depot says that every node may have the values."""
    depot, tablet = f.pair(*SCHEMA, *schema)
    mate = f.add("mate", [depot], (2,))
    f.settle()
    f.expect((state := tablet.state(sql)) == "42501", f"refused: {state}")
    f.sync()
    f.expect("first" not in str(rows := mate.rows("TABLE audit")), f"private: the mate has {rows}")
    depot.rows("SELECT siding.set_replication('audit', 'both')")
    f.sync()
    tablet.rows(sql)
    f.sync()
    f.expect("first" in str(rows := mate.rows("TABLE audit")), f"allowed: the mate has {rows}")


@case("hole", "LIMIT-4")
def tablets_copy_into_a_table_that_others_refer_to_stays_private(f):
    expect_refused(f, TOUCH, "ALTER TABLE audit ADD id serial UNIQUE", "CREATE TABLE reviews (audit int REFERENCES audit (id))")


@case("hole", "LIMIT-4")
def tablets_update_of_a_shared_row_keeps_values_in_their_scope(f):
    expect_refused(f, "UPDATE audit SET note = (SELECT note FROM defects)", "INSERT INTO audit VALUES (0, '')")


@case("hole", "LIMIT-4")
def tablets_copy_under_a_parent_on_every_node_stays_private(f):
    expect_refused(f, TOUCH, "CREATE TABLE sites (id int PRIMARY KEY, owner int)", "SELECT siding.set_scope_column('sites', 'owner', nulls => 'everywhere')",
                   "INSERT INTO sites VALUES (1)", "ALTER TABLE audit ADD site int DEFAULT 1 REFERENCES sites",
                   "SELECT siding.set_scope_parent('audit', 'site', nulls => 'everywhere')")


@case("held", "LIMIT-4")
def tablet_writes_its_own_values_to_an_unscoped_table(f):
    depot, tablet = f.pair(*SCHEMA, "INSERT INTO audit VALUES (0, '')", scopes=(1, 2))
    tablet.run(["UPDATE audit SET note = 'typed'", "UPDATE audit SET region = (SELECT count(*) FROM defects)", "INSERT INTO audit VALUES (7, '')"])
    f.add("mate", [depot], (3,))
    expect_regions(f, depot="27", tablet="27", mate="27")


@case("promise", "LIMIT-4")
def hint_for_a_row_with_a_null_scope_asks_for_no_rule(f):
    depot, tablet = f.pair(*SCHEMA, "SELECT siding.set_scope_column('audit', 'region', nulls => 'everywhere')", "INSERT INTO audit VALUES (NULL, '')")
    for node in (depot, tablet):
        try:
            node.rows("UPDATE audit SET note = (SELECT min(note) FROM defects)")
            hint = "none"
        except psycopg.Error as error:
            hint = error.diag.message_hint
        f.expect('"region" is NULL' in hint and "set_scope_" not in hint, f"hint: {node.name} gives {hint}")
