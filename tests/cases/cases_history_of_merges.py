"""A depot's history has all that it applies, and every row says who last wrote it."""
from concurrent.futures import ThreadPoolExecutor

from rig import answer, case, connect, until
from steps_expiry import collected
from steps_photos import go_offline
from steps_schema import arrives
from steps_sync import regional_depot

DEFECTS = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text, mm int DEFAULT 5)", "SELECT siding.set_scope_column('defects', 'region')"]
ENTRIES = "SELECT written_by, operation, old_data, new_data, has_won FROM siding.history"


def has_entries(f, node, condition, wanted):
    return f.expect((got := node.rows(f"{ENTRIES} WHERE {condition}")) == wanted, f"history: {node.name} has {got} where {condition}, not {wanted}")


@case("held")
def depots_keep_what_they_merge_under_one_id(f):
    """Each statement reaches two depots by itself. One row joins a group commit, and 3,000 do not."""
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects VALUES (0, 1, 'before')")
    second = f.add("second", [depot])
    f.settle()
    f.expect(not second.rows(ENTRIES), "first-copy: it has left entries")
    for first, rows in (1, 1), (2, 3000):
        for sql in (f"INSERT INTO defects (id, region) SELECT generate_series({first}, {first + rows - 1}), 1", "UPDATE defects SET note = 'cracked' WHERE id > 0",
                    "UPDATE defects SET note = 'mended', mm = 6 WHERE id > 0", "DELETE FROM defects WHERE id > 0"):
            tablet.rows(sql)
            f.sync()
        key = {"id": first}
        for node in depot, second:
            has_entries(f, node, f"coalesce(new_data, old_data) @> '{{\"id\": {first}}}'", [
                ("tablet", "insert", None, {**key, "region": 1, "note": None, "mm": 5}, True),
                ("tablet", "update", {**key, "note": None}, {**key, "note": "cracked"}, True),
                ("tablet", "update", {**key, "note": "cracked", "mm": 5}, {**key, "note": "mended", "mm": 6}, True),
                ("tablet", "delete", {**key, "region": 1, "note": "mended", "mm": 6}, None, True)])
    ids = "SELECT transaction_id, written_at, count(*) FROM siding.history WHERE operation <> 'insert' GROUP BY 1, 2 ORDER BY 2"
    f.agree([depot, second, tablet], [ids], 1)
    f.expect([count for _, _, count in depot.rows(ids)] == [1, 1, 1, 3000, 3000, 3000], f"ids: {depot.rows(ids)}")


@case("held")
def history_has_what_arrives_of_offline_work(f):
    """A value that was beaten has an entry. One that was replaced before it came has none, and is not made up."""
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'old'), (2, 1, 'old')")
    go_offline(tablet)
    tablet.run(["UPDATE defects SET note = 'cracked'", "INSERT INTO defects VALUES (3, 1, 'first'), (4, 1, 'brief')", "UPDATE defects SET note = 'second' WHERE id = 3",
                "DELETE FROM defects WHERE id = 4"])
    depot.run(["UPDATE defects SET note = 'ok' WHERE id = 1", "DELETE FROM defects WHERE id = 2"])
    tablet.heal()
    f.sync()
    has_entries(f, depot, "written_by = 'tablet'", [
        ("tablet", "update", {"id": 1}, {"id": 1, "note": "cracked"}, False),
        ("tablet", "update", {"id": 2}, {"id": 2, "note": "cracked"}, False),
        ("tablet", "insert", None, {"id": 3, "region": 1, "mm": 5}, True),
        ("tablet", "update", {"id": 3}, {"id": 3, "note": "second"}, True)])


@case("held")
def history_has_what_another_depots_ddl_destroys(f):
    """No cell says which transaction that was."""
    depot = f.add("depot")
    depot.run([*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'cracked')"])
    second = f.add("second", [depot])
    for sql in "ALTER TABLE defects DROP note", "ALTER TABLE defects ALTER mm TYPE text USING mm * 2 + random()::int * 0", "DROP TABLE defects":
        f.sync()
        depot.rows(sql)
    f.sync()
    f.agree([depot, second], [f"{ENTRIES} WHERE operation <> 'insert'"], 1)
    ids = set(second.rows("SELECT transaction_id FROM siding.history")) - set(depot.rows("SELECT transaction_id FROM siding.history"))
    f.expect(ids <= {(None,)}, f"ids: {ids} are no transaction's")


@case("hole")
def regional_depot_has_the_history_of_its_own_scopes_only(f):
    """Rows move in and out. A tablet's history has nothing of its peers'."""
    office, tablet = f.pair(*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'ours'), (2, 2, 'secret')")
    north = regional_depot(f, "north", office, [], (1,))
    f.settle()
    f.require(until(lambda: north.state("SELECT siding.feed_position()") is None, 30), "set-up: it does not know that it is a depot")
    north.stop()
    position = north.start().one("SELECT siding.feed_position()")
    for node, sql in [(office, "UPDATE defects SET note = 'secret too' WHERE id = 2"), (tablet, "UPDATE defects SET note = 'seen'"),
                      (office, "UPDATE defects SET region = 3 - region, note = CASE id WHEN 1 THEN 'secret now' ELSE 'open' END")]:
        node.rows(sql)
        f.sync()
    has_entries(f, north, "true", [("tablet", "update", {"id": 1, "note": "ours"}, {"id": 1, "note": "seen"}, True)])
    has_entries(f, tablet, "true", north.rows(ENTRIES))
    got = north.rows("SELECT row_data->>'note' FROM siding.changes(%s) ORDER BY 1", [position])
    f.expect(got == [("open",), (None,)], f"feed: {got}")


@case("held")
def rows_say_who_last_wrote_them(f):
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects SELECT generate_series(1, 100000), 1", "CREATE TABLE own (_written_by int)", "INSERT INTO own VALUES (7)",
                           "CREATE VIEW authors AS SELECT id, _written_by AS author FROM defects")
    tablet.rows("UPDATE defects SET note = 'seen' WHERE id <= 2")
    f.sync()
    depot.run(["UPDATE defects SET mm = 1 WHERE id = 2", "ALTER TABLE defects ALTER mm TYPE text USING mm + random()::int * 0", "ALTER TABLE defects ADD luck float DEFAULT random()"])
    f.sync()
    f.agree([depot, tablet], ["SELECT id, _written_at, _written_by FROM defects WHERE id < 9 ORDER BY id"], 1)
    latest = "SELECT written_at FROM siding.history WHERE row_id = d._row_id AND new_data ? 'note' ORDER BY 1 DESC LIMIT 1"
    for sql, wanted in {
        "SELECT _written_by, count(*) FROM defects GROUP BY _written_by ORDER BY 1": [("depot", "99999"), ("tablet", "1")],
        f"SELECT d._written_at = ({latest}) FROM defects d WHERE id = 1": [("t",)],
        "SELECT id FROM defects ORDER BY _written_at DESC, id LIMIT 2": [("2",), ("1",)],
        "SELECT author FROM authors WHERE id = 1": [("tablet",)],
        "SELECT b._written_by FROM defects a LEFT JOIN defects b ON b.id = a.id - 1 WHERE a.id <= 2 ORDER BY a.id": [(None,), ("tablet",)],
        "SELECT _written_by, _written_at <= now() FROM own": [("7", "t")],
        "SELECT count(*) FROM (SELECT * FROM defects LIMIT 1) d, jsonb_object_keys(to_jsonb(d))": [("5",)],
        "DELETE FROM defects WHERE id = 3 RETURNING _written_by, _written_at IS NULL": [("depot", "f")],
    }.items():
        f.expect((got := answer(depot, sql)) == wanted, f"answers: {sql} gives {got}")
    for sql, state in ("SELECT _written_at FROM defects a, defects b", "42702"), ("SELECT _written_at FROM authors", "42703"), ("UPDATE defects SET _written_by = 'x'", "42703"):
        f.expect((got := depot.state(sql)) == state, f"refuses: {sql} with {got}")
    with connect(depot.port) as conn, connect(depot.port) as reader:
        first = "SELECT _written_by, _written_at IS NULL FROM defects WHERE id = 1"
        reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {first}")
        conn.execute("BEGIN")
        got = [conn.execute(sql).fetchone() for sql in ("UPDATE defects SET note = 'mine' WHERE id = 1 RETURNING _written_by, _written_at IS NULL", first)]
        f.expect(got == [("depot", True)] * 2, f"uncommitted: {got}")
        conn.execute("COMMIT")
        f.expect((got := reader.execute(first).fetchone()) == ("tablet", False), f"snapshot: {got}")
    arrives(f, tablet, first, [("depot", "f")])


@case("wrong")
def rows_that_get_new_ids_leave_no_entry(f):
    """Their values keep their versions, and must not pass for those writes made again. One row joins a group commit, and 3,000 do not."""
    depot = f.add("depot")
    second = f.add("second", [depot])
    for table, rows in ("few", 1), ("many", 3000):
        # If the two arrived together, the second depot would never have the inserted value.
        for sql in f"CREATE TABLE {table} AS SELECT generate_series(1, {rows}) AS id, 1 AS region, 'old' AS note", f"UPDATE {table} SET note = 'new'":
            depot.rows(sql)
            f.sync()
        before, position = second.rows(ENTRIES), second.one("SELECT siding.feed_position()")
        depot.rows(f"SELECT siding.set_scope_column('{table}', 'region')")
        arrives(f, second, f"SELECT count(*), count(row_data) FROM siding.changes('{position}')", [(str(2 * rows), str(rows))])
        for node in depot, second:
            f.expect((got := node.rows(ENTRIES)) == before, f"history: {node.name} has {[it for it in got if it not in before][:3]}")


@case("wrong", "HISTORY-1")
def insert_keeps_its_values_once_the_updated_rows_old_id_is_collected(f):
    depot = f.add("depot", flags=["--collect-every-ms", "100"])
    second = f.add("second", [depot], flags=["--collect-every-ms", "100"])
    depot.run(["CREATE TABLE defects AS SELECT 1 AS id, 1 AS region, 'old' AS note", "UPDATE defects SET note = 'new'"])
    f.sync()
    before, old_id = depot.rows(ENTRIES), depot.one("SELECT _row_id FROM defects")
    depot.rows(DEFECTS[1])
    f.require(until(lambda: second.one("SELECT _row_id FROM defects") != old_id, 60), "set-up: the row has not moved")
    collected(f, depot, second)
    f.expect((got := depot.rows(ENTRIES)) == before, f"history: {got}")


@case("promise", "PROM-500")
def tablet_keeps_no_entry_of_a_merge_that_shares_its_commit(f):
    """A third client keeps the log busy, so that merges and commits of one row wait together."""
    depot, tablet = f.pair("CREATE TABLE hot (id int PRIMARY KEY, a int, b int)", "INSERT INTO hot VALUES (1, 0, 0), (2, 0, 0)")

    def count_up(node, column, row):
        node.run([f"UPDATE hot SET {column} = {column} + 1 WHERE id = {row}"] * 1000)

    with ThreadPoolExecutor() as pool:
        list(pool.map(count_up, [depot, tablet, tablet], "abb", [1, 1, 2]))
    f.sync()
    found = tablet.rows("SELECT written_by, count(*) FROM siding.history GROUP BY 1")
    f.expect(found == [("tablet", 2000)], f"D57: the tablet's history has {found}")
