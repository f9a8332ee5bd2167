"""The rows that 0.4.0 has stranded under a local scope parent."""
from cases_upgrades_rolling import old_release
from rig import begins_on, case
from steps_sync import comes_to

LISTED = "SELECT row_data->>'id' FROM siding.conflicts WHERE constraint_name = 'checks_local_parent'"
SEND = """WITH gone AS (DELETE FROM checks WHERE _row_id IN (SELECT row_id FROM siding.conflicts
  WHERE constraint_name = 'checks_local_parent') RETURNING *) INSERT INTO checks TABLE gone"""


@begins_on("0.4.0")
@case("loss", "TOOLS-4")
def rows_that_a_local_parent_stranded_are_listed_until_they_are_sent(f):
    new, f.opts.bin = f.opts.bin, old_release()[1]
    depot, tablet = f.pair(
        "CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')",
        "CREATE TABLE checks (id int PRIMARY KEY, defect int NOT NULL REFERENCES defects, region int DEFAULT 1)",
        "SELECT siding.set_scope_parent('checks', 'defect')", "SELECT siding.set_replication('defects', 'local')")
    f.opts.bin = new
    for key, node in enumerate(f.nodes):
        node.rows(f"INSERT INTO defects VALUES (1, 1); INSERT INTO checks VALUES ({key}, 1)")
        node.stop()
        node.start()
        comes_to(f, "listed", node, LISTED, [(str(key),)], 10)
    depot.rows("ALTER TABLE checks DROP CONSTRAINT checks_defect_fkey")
    depot.rows("SELECT siding.set_scope_column('checks', 'region')")
    f.sync()
    for key, node in enumerate(f.nodes):
        comes_to(f, "still-listed", node, LISTED, [(str(key),)], 10)
        node.rows(SEND)
    for node in f.nodes:
        comes_to(f, "delivered", node, "SELECT count(*), (SELECT count(*) FROM siding.conflicts) FROM checks", [("2", "0")], 30)
        f.expect(not node.rows("SELECT * FROM siding.check()"), f"sound: {node.name}")
