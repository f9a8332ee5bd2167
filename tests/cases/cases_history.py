"""`siding.history`: a node keeps what its own commits overwrite or delete."""
import random
import shutil
import threading
from pathlib import Path

import psycopg
from rig import answer, case, connect, listed, skewed, until
from steps_expiry import days_later
from steps_photos import ATTACH, PROMPT, SCOPE, TABLE, back_up, digest, files, restore, siding, take
from steps_schema import arrives
from steps_store import flip, manifest, records, small_disk

DEFECTS = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('defects', 'region')"]
REPLACED = "(SELECT * FROM siding.history WHERE operation <> 'insert') history"
NOTES = f"SELECT old_data->>'note' FROM {REPLACED}"
COUNT = f"SELECT count(*) FROM {REPLACED}"


def warnings_of(node, sql):
    found = []
    with connect(node.port) as conn:
        conn.add_notice_handler(lambda notice: found.append(notice.message_primary))
        conn.execute(sql)
    return found


@case("loss", "SCHEMA-1")
def history_has_what_each_kind_of_statement_destroys(f):
    """Each statement runs on a table of one row, which joins a group commit, and on one that is too large for that."""
    row, key, mm = {"id": 1, "mm": 15, "note": None, "unit": "mm"}, {"id": 1}, {"id": 1, "mm": 15}
    statements = {
        "UPDATE t SET mm = 2, note = 'n', unit = unit": [("update", {**mm, "note": None}, {"id": 1, "mm": 2, "note": "n"})],
        "UPDATE t SET unit = NULL": [("update", {"id": 1, "unit": "mm"}, {"id": 1, "unit": None})],
        "UPDATE t SET id = -id": [("update", key, {"id": -1})],
        "INSERT INTO t SELECT id, 3 FROM t ON CONFLICT (id) DO UPDATE SET mm = 3": [("update", mm, {"id": 1, "mm": 3})],
        "DELETE FROM t": [("delete", row, None)],
        "UPDATE t SET mm = 2; DELETE FROM t": [("delete", row, None)],
        "TRUNCATE t": [("delete", row, None)],
        "DROP TABLE t": [("delete", row, None)],
        "ALTER TABLE t DROP mm; DROP TABLE t": [("delete", row, None)],
        "DELETE FROM t; COMMIT; ALTER TABLE t ADD later int, DROP mm": [("delete", row, None)],
        "ALTER TABLE t ALTER mm TYPE text USING mm * 2; COMMIT; DROP TABLE t": [("delete", {**row, "mm": "30"}, None)],
        "ALTER TABLE t DROP mm": [("update", mm, key)],
        "ALTER TABLE t ALTER mm TYPE bool USING mm > random()": [("update", mm, {"id": 1, "mm": True})],
        "ALTER TABLE t ADD cm int; UPDATE t SET cm = mm / 10; ALTER TABLE t DROP mm; ALTER TABLE t RENAME cm TO mm": [("update", mm, {"id": 1, "mm": 1})],
        "UPDATE t SET mm = mm": [],
        "BEGIN; DELETE FROM t; ROLLBACK": [],
        "CREATE MATERIALIZED VIEW v AS TABLE t; COMMIT; REFRESH MATERIALIZED VIEW v; COMMIT; DROP MATERIALIZED VIEW v": [],
    }
    depot, tablet = f.pair()
    for rows in 1, 3000:
        for sql, wanted in statements.items():
            depot.run(["DROP TABLE IF EXISTS t", "CREATE TABLE t (id int PRIMARY KEY, mm int, note text)",
                       f"INSERT INTO t SELECT generate_series(1, {rows}), 15", "ALTER TABLE t ADD unit text DEFAULT 'mm'"])
            before = depot.one(COUNT)
            depot.run([sql])
            got = depot.rows(f"SELECT operation, old_data, new_data FROM {REPLACED} OFFSET {before}")
            f.expect(got[:1] == wanted and len(got) == rows * len(wanted), f"history: {sql} leaves {len(got)} entries for {rows} rows: {got[:2]}")
    f.sync()
    f.expect(not tablet.rows("TABLE siding.history"), "history: the tablet has entries, and has written nothing")


@case("held", "SCHEMA-1")
def history_is_searched_by_row_and_by_transaction(f):
    """A search gives what a scan does, in the same order, and one row's reads few of the stored keys."""
    depot = f.add("depot")
    depot.run([*DEFECTS, "INSERT INTO defects SELECT i, i % 3, 'new' FROM generate_series(1, 60000) i", "UPDATE defects SET note = 'first' WHERE id = 7",
               "UPDATE defects SET note = 'all'", *[f"UPDATE defects SET note = 'n{n}' WHERE id = 50000" for n in range(1030)], "DELETE FROM defects WHERE id < 9"])
    row, transaction = depot.rows("SELECT row_id, transaction_id FROM siding.history WHERE old_data @> '{\"id\": 7}' AND operation = 'delete'")[0]
    f.expect((got := depot.rows(f"{NOTES} WHERE row_id = %s", [row])) == [("new",), ("first",), ("all",)], f"by-row: {got}")
    f.expect((got := depot.one(f"{COUNT} WHERE transaction_id = '{transaction}'")) == 8, f"by-transaction: {got}")
    f.expect((got := depot.one(f"{COUNT} WHERE row_id = (SELECT _row_id FROM defects WHERE id = 50000)")) == 1031, f"by-subquery: {got}")
    got = depot.rows(f"SELECT ({COUNT} WHERE row_id = d._row_id) FROM defects d WHERE id IN (1023, 1024, 1025, 50000) ORDER BY id")
    f.expect(got == [(1,), (1,), (1,), (1031,)], f"correlated: {got}")
    for condition in "transaction_id = 'nonsense'", "row_id = NULL", "row_id = gen_random_uuid()":
        f.expect((got := depot.one(f"{COUNT} WHERE {condition}")) == 0, f"no-match: {condition} finds {got}")

    def keys_read(condition):
        plan = depot.rows(f"EXPLAIN (ANALYZE, BUFFERS) {NOTES} WHERE {condition}")
        return next(int(word) for line, in plan if "Stored" in line for word in line.split() if word.isdigit())
    for condition, entries in (f"row_id = '{row}'", 3), (f"transaction_id = '{transaction}'", 8):
        f.expect(until(lambda it=condition: keys_read(it) < 200, 30), f"no-scan: {condition} reads {keys_read(condition)} keys")
        f.expect((got := depot.one(f"{COUNT} WHERE {condition}")) == entries, f"indexed: {condition} finds {got}")


@case("loss", "SCHEMA-50")
def history_has_every_acknowledged_update_in_order_after_kills(f):
    """Sessions count rows up, singly and all at once, while their node is killed. Each row's history must be every step to its value."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE counts (id int PRIMARY KEY, n int)", "INSERT INTO counts SELECT generate_series(1, 700), 0"])

    def count(choices):
        try:
            with connect(depot.port) as conn:
                while True:
                    conn.execute(f"UPDATE counts SET n = n + 1 WHERE {random.choice(choices)}")
        except psycopg.OperationalError:
            pass
    for kill in range(1, 5):
        sessions = [threading.Thread(target=count, args=[it]) for it in (["true"], ["id = 1", "id = 2"], ["id = 2", "id = 700"])]
        [it.start() for it in sessions]
        f.require(until(lambda least=10 * kill: depot.one("SELECT min(n) FROM counts") >= least, 60), "set-up: nothing is written")
        depot.kill()
        [it.join() for it in sessions]
        depot.start()
    steps = dict(depot.rows(f"SELECT (old_data->>'id')::int, array_agg((old_data->>'n')::int) FROM {REPLACED} GROUP BY 1"))
    wrong = [key for key, n in depot.rows("TABLE counts") if steps[key] != [*range(n)]]
    f.expect(not wrong, f"history: the rows {wrong[:5]} have other entries than their updates")


@case("hole", "SCHEMA-1")
def history_leaves_with_its_scope(f):
    """A tablet loses one of two regions, and later gets it back. Nor does it show what it overwrote before a table had scopes."""
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'ours'), (2, 2, 'theirs'), (3, 2, 'moved')",
                           "CREATE TABLE sites AS SELECT 2 AS region, 'unscoped' AS note", scopes=(1, 2))
    tablet.run(["UPDATE defects SET note = 'seen', region = CASE id WHEN 2 THEN 2 ELSE 1 END", "UPDATE sites SET note = 'seen'"])
    f.sync()
    f.expect(tablet.one(COUNT) == 4, f"history: {tablet.rows(NOTES)}")
    depot.rows("SELECT siding.set_scope_column('sites', 'region')")
    f.sync()
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['1'])")
    arrives(f, tablet, NOTES, [("ours",)])


@case("held", "SCHEMA-1")
def history_expires_and_can_be_switched_off(f):
    depot, tablet = f.pair()
    depot.run([*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'day 0')", "UPDATE defects SET note = 'day 29'"])
    for days, flags, wanted in (29, [], ["day 0", "day 29"]), (31, [], ["day 29", "day 31"]), (33, ["--history-days", "3"], ["day 31", "day 33"]), (35, ["--history-days", "0"], []):
        depot.stop()
        days_later(days, tablet)
        depot.env, depot.flags = skewed(days * 86400), flags
        depot.start().rows(f"UPDATE defects SET note = 'day {days + 2}'")
        arrives(f, depot, NOTES, [(note,) for note in wanted])


@case("held", "SCHEMA-1")
def history_stays_within_its_limit(f):
    """The oldest transactions go, whole. One that is too large by itself commits with a warning."""
    depot = f.add("depot", flags=["--history-mb", "1"])
    depot.run([*DEFECTS, "INSERT INTO defects SELECT i, 1, repeat('a', 1000) FROM generate_series(1, 1000) i"])
    for letter in "bcdefghij":
        f.expect(not warnings_of(depot, f"UPDATE defects SET note = repeat('{letter}', 1000) WHERE id <= 100"), "warns: of an update that fits")
    arrives(f, depot, "SELECT left(old_data->>'note', 1), count(*) FROM siding.history GROUP BY 1 ORDER BY 1", [(letter, "100") for letter in "efghi"])
    f.expect("no room" in str(warnings_of(depot, "DELETE FROM defects")), "warns: not of a delete that does not fit")
    f.expect(400 < (kept := depot.one(f"{COUNT} WHERE operation = 'delete'")) < 525, f"limit: {kept} deleted rows of 1 kB are kept")
    f.expect(depot.one("SELECT count(*) FROM defects") == 0, "deletes: rows are left")


@case("held", "SCHEMA-1")
def history_takes_nothing_of_a_nearly_full_disk(f):
    """There a delete works, warns, and frees its photographs. What the history had before is still there."""
    depot = f.add("depot", flags=PROMPT)
    depot.run([TABLE, ATTACH])
    take(depot, [1, 2])
    depot.stop()
    with small_disk(f, depot, 200) as disk:
        depot.start().rows("DELETE FROM photos WHERE id = 1")
        Path(disk, "ballast").write_bytes(bytes(191 << 20))
        f.expect("no room" in str(warnings_of(depot, "DELETE FROM photos")), "warns: it does not")
        f.expect(until(lambda: len(files(depot)) == 1, 60), f"frees: {files(depot)}")
        f.expect((got := depot.rows(f"SELECT old_data->>'id' FROM {REPLACED}")) == [("1",)], f"history: {got}")


@case("loss", "SCHEMA-28")
def history_keeps_large_values_through_collection_and_a_restore(f):
    """They go when it expires. A seed has none of the history."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=PROMPT)
    take(tablet, [1, 2])
    tablet.rows("UPDATE photos SET note = repeat('long', 50000) WHERE id = 1")
    f.require(until(lambda: len(files(depot)) == 3 and tablet.one("SELECT siding.reached_depot()"), 60), "set-up: the values have not arrived")
    f.require(back_up(f, depot).returncode == 0, "set-up: the backup that lets the author free its files failed")
    depot.rows("DELETE FROM photos WHERE id = 1")
    tablet.rows("DELETE FROM photos WHERE id = 2")
    f.expect(until(lambda: len(files(tablet)) == 1, 60), f"frees: what the depot deleted, on the tablet: {files(tablet)}")
    f.sync()
    photo = "SELECT md5(siding.read_attachment(row_id, old_data->'jpeg'->>'blake3')) FROM siding.history WHERE operation = 'delete' ORDER BY old_data->'id'"
    f.expect(answer(tablet, photo) == digest(2), f"history: the tablet reads {answer(tablet, photo)}")

    shutil.rmtree(f.dir / "nightly.backup.blobs")  # The next backup must copy the files for the history's sake.
    f.require(back_up(f, depot).returncode == 0, "set-up: the backup failed")
    restore(f, depot)
    f.expect(answer(depot, photo) == digest(1) + digest(2), f"history: the depot reads {answer(depot, photo)}")
    f.expect(("long" * 50000,) in depot.rows(NOTES), "history: the long note is not whole")

    seeded = f.add("seeded", [depot], start=False)
    f.require(siding(f, "seed", "--data", depot.dir, f.dir / "seed").returncode == 0, "set-up: no seed was made")
    f.require(siding(f, "restore", "--data", seeded.dir, f.dir / "seed").returncode == 0, "set-up: the seed was not loaded")
    seeded.invite = depot.one("SELECT siding.create_invite()")
    f.expect(not seeded.start().rows("TABLE siding.history") and not files(seeded), "seed: it has brought history")
    depot.stop()
    depot.flags = [*PROMPT, "--history-days", "0"]
    depot.start()
    f.expect(until(lambda: not files(depot), 60), f"frees: {files(depot)}")


@case("loss", "SCHEMA-28")
def history_outlasts_a_damaged_database(f):
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'first')")
    tablet.rows("UPDATE defects SET note = 'second'")
    tablet.stop()
    flip(manifest(tablet), records(manifest(tablet))[1][0] + 9)
    tablet.start()
    f.sync()
    tablet.rows("UPDATE defects SET note = 'third'")
    arrives(f, tablet, f"{NOTES} WHERE row_id = (SELECT _row_id FROM defects)", [("first",), ("second",)])


@case("held", "SCHEMA-1")
def history_is_read_like_a_table_and_cannot_be_changed(f):
    depot = f.add("depot")
    depot.run([*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'first')", "DELETE FROM defects", "CREATE USER reader IN ROLE pg_read_all_data"])
    with connect(depot.port) as conn:
        conn.execute("SET ROLE reader")
        f.expect(conn.execute(NOTES).fetchall() == [("first",)], "reads: a role that may read every table cannot")
    for sql in "DELETE FROM siding.history", "UPDATE siding.history SET old_data = NULL", "TRUNCATE siding.history", "DROP VIEW siding.history":
        f.expect(depot.state(sql) not in (None, "XX000"), f"refuses: {sql}")
    f.expect(depot.one(COUNT) == 1, "history: its entry is gone")


@case("loss", "SCHEMA-28")
def history_keeps_an_attachment_that_a_tablets_cache_has_no_room_for(f):
    """The tablet's may be the last copy."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=PROMPT)
    f.add("second", [depot])  # A tablet evicts only what two depots have.
    f.settle()
    tablet.stop()
    tablet.flags = [*PROMPT, "--attachments-mb", "1"]
    take(tablet.start(), [1])
    f.require(until(lambda: tablet.one("SELECT siding.reached_depot()"), 60), "set-up: the photograph was not delivered")
    tablet.rows("DELETE FROM photos")
    take(tablet, range(2, 14))
    f.require(until(lambda: len(files(tablet)) <= 6, 60), f"evicts: {len(files(tablet))} files are left")
    got = answer(tablet, "SELECT md5(siding.read_attachment(row_id, old_data->'jpeg'->>'blake3')) FROM siding.history")
    f.expect(got == digest(1), f"history: the tablet reads {got}")


@case("loss", "SCHEMA-19")
def values_that_were_only_listed_go_to_the_history(f):
    """A tablet's writes to a dropped column are listed. A DELETE, a TRUNCATE and a DROP by itself each take such an entry with them."""
    removals = {"deleted": "DELETE FROM", "dropped": "DROP TABLE", "truncated": "TRUNCATE"}
    depot, tablet = f.pair(*[f"CREATE TABLE {table} AS SELECT 1 AS id, 10 AS mm" for table in removals])
    tablet.cut()
    tablet.run([f"UPDATE {table} SET mm = 7002" for table in removals])
    depot.run([f"ALTER TABLE {table} DROP mm" for table in removals])
    tablet.heal()
    f.sync()
    f.require(len(listed(depot)) == 3, f"set-up: {listed(depot)}")
    depot.run([f"{removal} {table}" for table, removal in removals.items()])
    kept = answer(depot, "SELECT table_name FROM siding.history WHERE old_data->>'mm' = '7002' UNION SELECT table_name FROM siding.conflicts ORDER BY 1")
    f.expect(kept == [(table,) for table in removals], f"kept: {kept}")


@case("held")
def history_has_a_row_that_left_the_tablet_before_the_commit(f):
    """A tablet deletes one row and updates another. A depot's move of both arrives before it commits."""
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'cracked'), (2, 1, 'loose')")
    with connect(tablet.port) as conn:
        conn.execute("BEGIN; DELETE FROM defects WHERE id = 1; UPDATE defects SET note = 'mended'")
        depot.rows("UPDATE defects SET region = 2")
        arrives(f, tablet, "TABLE defects", [])
        conn.execute("COMMIT")
    arrives(f, depot, "TABLE defects", [("2", "2", "mended")])
    got = answer(tablet, "SELECT operation, old_data->>'id', old_data->>'note' FROM siding.history ORDER BY 2")
    f.expect(got == [("delete", "1", "cracked"), ("update", "2", "loose")], f"kept: {got}")
