"""A write that an earlier transaction's copy has missed is listed when it is dropped or overwritten."""
from rig import case, connect, expected_failure, listed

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
        f.expect(len(entries := listed(node)) == 1 and "cracked" in str(entries), f"listed: {node.name} has {entries}")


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


@expected_failure
@case("loss", "SCHEMA-50")
def update_from_an_earlier_copy_lists_a_large_value_that_that_missed(f):
    around_a_late_write(f, "CREATE TABLE scratch AS TABLE readings", WRITE_BACK, "repeat('cracked', 20000)")
    f.expect(listed(f.nodes[0]), "listed: the value is only in the history")


@expected_failure
@case("loss", "SCHEMA-28")
def delete_lists_what_came_after_an_earlier_transactions_export(f):
    around_a_late_write(f, "TABLE readings", "DELETE FROM readings")
    expect_only_the_late_write(f)


@expected_failure
@case("loss", "SCHEMA-1")
def drop_lists_what_came_after_its_session_read_rows_by_their_keys(f):
    around_a_late_write(f, "SELECT * FROM readings WHERE id = 1", FILL_AND_DROP)
    expect_only_the_late_write(f)
