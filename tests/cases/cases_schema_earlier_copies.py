"""A write that an earlier transaction's copy has missed is listed when it is dropped or overwritten."""
from rig import case, connect, listed
from steps_schema import kept

SCHEMA = ["CREATE TABLE readings (id int PRIMARY KEY, note text)", "INSERT INTO readings VALUES (1, 'fine'), (2, 'fine')", "CREATE TABLE rebuilt (LIKE readings)"]
FILL_AND_DROP = "BEGIN; INSERT INTO rebuilt VALUES (1, 'fine'); COMMIT; DROP TABLE readings"
WRITE_BACK = "UPDATE readings r SET note = upper(s.note) FROM scratch s WHERE s.id = r.id"


def around_a_late_write(f, copy, removal, note="'cracked'"):
    depot, tablet = f.pair(*SCHEMA)
    tablet.run(["UPDATE readings SET note = 'early' WHERE id = 2"])
    f.sync()
    with connect(depot.port) as admin:
        admin.execute(copy)
        tablet.run([f"UPDATE readings SET note = {note} WHERE id = 1"])
        f.sync()
        admin.execute(removal)
    f.sync()
    return depot


def expect_only_the_late_write(f):
    for node in f.nodes:
        f.expect(len(entries := [it for it in listed(node) if it[0] != "removed"]) == 1 and "cracked" in str(entries), f"listed: {node.name} has {entries}")


@case("loss", "SCHEMA-1")
def drop_lists_what_came_after_its_session_read_the_table(f):
    around_a_late_write(f, "TABLE readings", FILL_AND_DROP)
    expect_only_the_late_write(f)


@case("loss", "SCHEMA-1")
def drop_lists_what_came_after_a_read_that_was_rolled_back(f):
    around_a_late_write(f, "BEGIN; TABLE readings; ROLLBACK", FILL_AND_DROP)
    expect_only_the_late_write(f)


@case("loss", "SCHEMA-50")
def update_from_an_earlier_copy_lists_what_that_missed(f):
    around_a_late_write(f, "CREATE TABLE scratch AS TABLE readings", WRITE_BACK)
    expect_only_the_late_write(f)


@case("loss", "SCHEMA-50")
def update_from_an_earlier_copy_lists_a_large_value_that_that_missed(f):
    around_a_late_write(f, "CREATE TABLE scratch AS TABLE readings", WRITE_BACK, "repeat('cracked', 20000)")
    f.expect("cracked" * 20000 in str(kept(f.nodes[0])), "kept: the value is only in the history")


@case("loss", "SCHEMA-50")
def tablets_update_from_an_earlier_copy_keeps_a_large_value_that_that_missed(f):
    depot, tablet = f.pair(*SCHEMA, "CREATE TABLE scratch (LIKE readings)")
    tablet.rows("INSERT INTO scratch TABLE readings")
    depot.rows("UPDATE readings SET note = repeat('cracked', 20000) WHERE id = 1")
    f.sync()
    tablet.rows(WRITE_BACK)
    f.sync()
    f.expect("cracked" * 20000 in str(kept(depot)), "kept: the value is only in the history")
    depot.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")
    f.sync()
    f.expect(not kept(depot) and not any(map(listed, f.nodes)), f"dismissed: {listed(depot)}")


@case("held", "SCHEMA-28")
def delete_after_an_earlier_transactions_export_leaves_what_that_missed_to_the_history(f):
    """A limit: the same statements are a glance and a later clear-out, which must list nothing."""
    depot = around_a_late_write(f, "TABLE readings", "DELETE FROM readings")
    f.expect(not any(map(listed, f.nodes)), f"nothing-listed: {listed(depot)}")
    old = depot.rows("SELECT old_data->>'note' FROM siding.history WHERE operation = 'delete' ORDER BY 1")
    f.expect(old == [("cracked",), ("early",)], f"kept: the history has {old}")


@case("loss", "SCHEMA-1")
def drop_lists_what_came_after_its_session_read_rows_by_their_keys(f):
    around_a_late_write(f, "SELECT * FROM readings WHERE id = 1", FILL_AND_DROP)
    expect_only_the_late_write(f)


def drop_in_another_session(f, drop, column):
    depot = around_a_late_write(f, "TABLE readings", "SELECT")
    with connect(depot.port) as admin:
        admin.execute(f"{drop}; DROP TABLE rebuilt")
    entries = depot.rows("SELECT kind, row_data - 'transaction_id', written_by FROM siding.conflicts")
    f.expect(entries == [("removed", {"table": "readings", "column": column, "rows": 2}, "depot")], f"listed: {entries}")
    old = depot.rows("SELECT old_data->>'note' FROM siding.history h, siding.conflicts c WHERE h.transaction_id = c.row_data->>'transaction_id' ORDER BY 1")
    f.expect(old == [("cracked",), ("early",)], f"kept: the entry leads to {old}")
    f.expect([row["note"] for _, _, row in kept(depot)] == ["cracked", "early"], f"kept: the entry has {kept(depot)}")
    depot.run(["SELECT siding.dismiss(row_id) FROM siding.conflicts"])
    f.sync()
    f.expect(not any(map(listed, f.nodes)), "dismissed: the entry is still there")


@case("loss", "SCHEMA-1")
def drop_of_peers_rows_that_no_known_copy_has_leaves_an_entry(f):
    drop_in_another_session(f, "DROP TABLE readings", None)


@case("loss", "SCHEMA-1")
def drop_of_peers_values_that_no_known_copy_has_leaves_an_entry(f):
    drop_in_another_session(f, "ALTER TABLE readings DROP note", "note")


@case("loss", "SCHEMA-19")
def value_that_is_only_listed_outlasts_its_row_until_it_is_dismissed(f):
    removals = {"a": "DELETE FROM a", "b": "DROP TABLE b", "c": "TRUNCATE c", "d": "ALTER TABLE d DROP mm"}
    depot, tablet = f.pair(*[f"CREATE TABLE {table} AS SELECT 1 AS id, '10' AS mm" for table in removals])
    tablet.cut()
    tablet.run([f"UPDATE {table} SET mm = 'wide'" for table in removals])
    depot.run([f"ALTER TABLE {table} ALTER mm TYPE int USING mm::int" for table in removals])
    tablet.heal()
    f.sync()
    for statements, wanted in (removals.values(), [(it, "wide") for it in removals]), (["SELECT siding.dismiss(row_id) FROM siding.conflicts"], []):
        depot.run(statements)
        f.sync()
        for node in f.nodes:
            entries = node.rows("SELECT table_name, row_data->>'mm' FROM siding.conflicts ORDER BY 1")
            f.expect(entries == wanted, f"listed: {node.name} has {entries}")
