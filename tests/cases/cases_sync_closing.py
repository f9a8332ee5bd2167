"""Rows that are to leave the global scope: they are closed, every member answers, and they are inserted anew."""
import shutil
import subprocess

import psycopg
from rig import answer, case, connect, errors, fleet, listed, until
from steps_sync import DEFECTS, back_up, comes_to, founder, leave, restore

ROWS = "INSERT INTO defects VALUES (1, 1, 'open'), (2, 2, 'open')"
NOTES = ["CREATE TABLE notes (id int PRIMARY KEY, defect int REFERENCES defects ON DELETE CASCADE ON UPDATE CASCADE)",
         "SELECT siding.set_scope_parent('notes', 'defect')"]
FREEZE = "SELECT siding.set_scope_column('defects', 'region', freeze => true)"
UNSET = "SELECT siding.unset_scope('defects')"
ALL = "SELECT * FROM defects ORDER BY id"
WAIT = "SELECT object, rule, value FROM siding.rules WHERE rule IN ('awaits', 'closed_rows') ORDER BY 1, 2, 3"


def expect_states(f, node, state, *statements):
    for sql in statements:
        f.expect((got := node.state(sql)) == state, f"state: on {node.name}, {sql} gives {got} and not {state}")


def with_one_away(f, *schema):
    depot, tablet = f.pair(DEFECTS[0], ROWS, *schema)
    away = f.add("away", [depot], (2,))
    f.sync()
    leave(away, depot)
    return depot, tablet, away


@case("held")
def rule_for_a_filled_table_names_who_is_away(f):
    """Without freeze, the call fails and changes nothing. A table with no rows needs nobody."""
    depot, tablet, _ = with_one_away(f, "CREATE TABLE empty (region int)")
    got = answer(depot, DEFECTS[1])
    f.expect("55000" in got and '"away"' in got and "tablet" not in got, f"named: {got}")
    expect_states(f, depot, None, "UPDATE defects SET note = 'seen'", "SELECT siding.set_scope_column('empty', 'region')")
    comes_to(f, "unchanged", tablet, "SELECT object FROM siding.rules", [("empty",)])


@case("held")
def connected_fleet_moves_its_rows_with_the_call(f):
    """Members behind another depot and behind a mate are not away. The depot that calls does not own the schema."""
    first = founder(f, DEFECTS[0], ROWS)
    second = f.add("second", [first])
    mate = f.add("mate", [first], (1,), start=False)
    mate.sync_port = fleet.free_port()
    far = f.add("far", [mate.enrol()], (1,), start=False)
    far.invite = first.one("SELECT siding.create_invite(ARRAY['1'])")
    far.start()
    f.sync()
    before = first.rows("SELECT _row_id FROM defects")
    second.run([DEFECTS[1], "UPDATE defects SET note = 'moved'"])
    comes_to(f, "moved", far, ALL, [("1", "1", "moved")])
    f.expect(not set(before) & set(first.rows("SELECT _row_id FROM defects")), "new-ids: a row has kept its id")
    f.expect((got := answer(first, WAIT)) == [] and not listed(first), f"done: {got}, {listed(first)}")


@case("held")
def closed_rows_wait_for_the_last_tablet(f):
    """They stay readable everywhere and refuse changes, through restarts, while new rows have scopes. The absent tablet's work moves with them."""
    depot, tablet, away = with_one_away(f, *NOTES, "INSERT INTO notes VALUES (1, 1), (2, 2)")
    away.run(["UPDATE defects SET note = 'late' WHERE id = 1", "INSERT INTO defects VALUES (3, 1, 'late')", "INSERT INTO notes VALUES (3, 3)",
              "DELETE FROM notes WHERE id = 1"])
    depot.run([FREEZE, "INSERT INTO defects VALUES (4, 2, 'new'), (5, 1, 'new')", "INSERT INTO notes VALUES (5, 5)"])
    f.sync(tablet)
    for node in depot, tablet:
        node.kill()
        node.start()
        expect_states(f, node, "55000", "UPDATE defects SET note = 'x' WHERE id = 1", "DELETE FROM defects WHERE id = 2", "TRUNCATE notes",
                      "INSERT INTO notes VALUES (9, 1)", "UPDATE notes SET defect = 1 WHERE id = 5", "DELETE FROM notes WHERE id = 2",
                      "INSERT INTO defects VALUES (1, 1, 'x') ON CONFLICT (id) DO UPDATE SET note = 'x'")
        expect_states(f, node, "23505", "INSERT INTO defects VALUES (2, 1, 'x')")
        expect_states(f, node, None, "UPDATE defects SET note = 'newer' WHERE id = 5")
        comes_to(f, "shown", node, WAIT, [(t, *it) for t in ("defects", "notes") for it in (("awaits", "away"), ("closed_rows", "2"))])
    comes_to(f, "kept", tablet, "SELECT id FROM defects ORDER BY id", [("1",), ("2",), ("5",)])
    away.heal()
    comes_to(f, "moved", tablet, ALL, [("1", "1", "late"), ("3", "1", "late"), ("5", "1", "newer")])
    comes_to(f, "moved", away, "SELECT * FROM notes", [("2", "2")])
    tablet.rows("DELETE FROM defects WHERE id = 3")
    comes_to(f, "cascades", depot, "SELECT id FROM notes ORDER BY id", [("2",), ("5",)])
    f.expect((got := answer(depot, WAIT)) == [] and not listed(depot), f"done: {got}, {listed(depot)}")


@case("held")
def lost_updates_move_with_their_rows(f):
    """The entry keeps its value and its author, leaves other regions' tablets, and can be dismissed under the new id."""
    depot, tablet, away = with_one_away(f)
    away.rows("UPDATE defects SET note = 'cracked' WHERE id = 1")
    depot.run(["UPDATE defects SET note = 'sound' WHERE id = 1", FREEZE])
    away.heal()
    comes_to(f, "moved", tablet, ALL, [("1", "1", "sound")])
    lost = "SELECT row_data ->> 'note', written_by, row_id IN (SELECT _row_id FROM defects) FROM siding.lost_updates"
    for node in depot, tablet:
        comes_to(f, "listed", node, lost, [("cracked", "away", "t")])
    comes_to(f, "stays-in-scope", away, lost, [])
    f.expect(not depot.rows("SELECT FROM siding.history WHERE operation = 'delete'"), "history: the move counts as a delete")
    tablet.rows("SELECT siding.dismiss_update(row_id) FROM siding.lost_updates")
    comes_to(f, "dismissed", depot, lost, [])


@case("held")
def heir_of_the_schema_ends_a_roll_call(f):
    """The depot that made the rule is destroyed and revoked. The other moves the rows."""
    first = founder(f, DEFECTS[0], ROWS)
    second = f.add("second", [first])
    tablet = f.add("tablet", [second], (1,))
    f.sync()
    leave(tablet, second)
    tablet.rows("UPDATE defects SET note = 'late'")
    first.rows(FREEZE)
    f.sync(second)
    first.kill()
    tablet.heal()
    second.rows("SELECT siding.revoke('depot', force => true)")
    comes_to(f, "moved", tablet, ALL, [("1", "1", "late")])


@case("held")
def emptied_tablet_is_not_awaited_under_its_old_key(f):
    """It joins again under its name, and nobody revokes its former self."""
    depot, tablet, away = with_one_away(f)
    depot.rows(FREEZE)
    away.kill()
    shutil.rmtree(away.dir)
    away.invite = depot.one("SELECT siding.create_invite(ARRAY['2'])")
    away.heal()
    away.start()
    comes_to(f, "moved", tablet, ALL, [("1", "1", "open")])


@case("held")
def revocation_ends_a_roll_call(f):
    """If the tablet is let in again, its new row moves too, and its delete is applied. Its edit in a scope that it lacks is listed."""
    depot, tablet, away = with_one_away(f)
    away.run(["UPDATE defects SET note = 'late' WHERE id = 1", "DELETE FROM defects WHERE id = 2", "INSERT INTO defects VALUES (3, 1, 'late')"])
    tablet.stop()  # So the old rows are not collected.
    depot.run([FREEZE, "SELECT siding.revoke('away')"])
    comes_to(f, "moved", tablet.start(), ALL, [("1", "1", "open")])
    tablet.stop()
    away.stop()
    away.invite = depot.one("SELECT siding.create_invite(ARRAY['2'])")
    away.heal()
    comes_to(f, "moved", away.start(), ALL, [])
    comes_to(f, "moved", tablet.start(), ALL, [("1", "1", "open"), ("3", "1", "late")])
    comes_to(f, "applied", depot, ALL, [("1", "1", "open"), ("3", "1", "late")])
    comes_to(f, "listed", depot, "SELECT kind, row_data ->> 'id', row_data ->> 'note' FROM siding.conflicts", [("update_delete", "1", "late")])


@case("held")
def rule_that_is_taken_back_opens_the_rows_and_voids_the_answers(f):
    """A tablet answers, hears that the rule is gone, and edits offline. The next rule must wait for it again."""
    depot, tablet, away = with_one_away(f)
    ids = depot.rows("SELECT _row_id FROM defects")
    depot.rows(FREEZE)
    f.sync(tablet)
    depot.rows(f"BEGIN; {UNSET}; UPDATE defects SET note = 'seen' WHERE id = 1; COMMIT")
    f.sync(tablet)
    f.expect(depot.rows("SELECT _row_id FROM defects") == ids and not depot.rows("TABLE siding.rules"), "open: it has left a trace")
    leave(tablet, depot)
    tablet.rows("UPDATE defects SET note = 'late' WHERE id = 2")
    depot.rows(FREEZE)
    away.heal()
    comes_to(f, "awaited", depot, WAIT, [("defects", "awaits", "tablet"), ("defects", "closed_rows", "2")])
    tablet.heal()
    comes_to(f, "moved", away, ALL, [("2", "2", "late")])


@case("held")
def unset_scope_gives_every_node_the_rows(f):
    """Children and late work come too. The same rule can then be given again, time after time."""
    depot, tablet, away = with_one_away(f, DEFECTS[1], *NOTES, "INSERT INTO notes VALUES (1, 1), (2, 2)")
    away.run(["UPDATE defects SET note = 'late'", "INSERT INTO defects VALUES (3, 2, 'late')", "INSERT INTO notes VALUES (3, 3), (4, 2)"])
    expect_states(f, tablet, "42501", UNSET)
    depot.rows(f"BEGIN; {UNSET}; ROLLBACK")
    rows = [("1", "1", "open"), ("2", "2", "late"), ("3", "2", "late")]
    for _ in range(3):
        depot.run([UNSET, UNSET])
        away.heal()
        comes_to(f, "everywhere", tablet, ALL, rows)
        comes_to(f, "everywhere", tablet, "SELECT count(*) FROM notes", [("4",)])
        f.sync()
        depot.rows(DEFECTS[1])
        comes_to(f, "moved", tablet, "SELECT (SELECT count(*) FROM defects), count(*) FROM notes", [("1", "1")])
        comes_to(f, "moved", away, ALL, rows[1:])
    away.rows("DELETE FROM defects WHERE id = 2")
    comes_to(f, "cascades", depot, "SELECT id FROM notes ORDER BY id", [("1",), ("3",)])
    f.expect(not listed(depot), f"no-false-conflict: {listed(depot)}")


@case("held")
def open_transaction_cannot_write_rows_that_were_closed_under_it(f):
    """Its node has answered meanwhile, so the commit fails rather than be listed."""
    depot, tablet = f.pair(DEFECTS[0], ROWS, "CREATE TABLE spares AS TABLE defects")
    with connect(tablet.port) as updater, connect(tablet.port) as truncater, connect(tablet.port) as inserter:
        updater.execute("BEGIN; UPDATE defects SET note = 'late'")
        truncater.execute("BEGIN; TRUNCATE spares")
        inserter.execute("BEGIN; INSERT INTO defects VALUES (3, 2, 'late')")
        depot.run([DEFECTS[1], DEFECTS[1].replace("defects", "spares")])
        f.sync()
        for connection in updater, truncater:
            try:
                connection.execute("COMMIT")
                f.expect(False, "refused: a write to closed rows was committed")
            except psycopg.Error as error:
                f.expect(error.sqlstate == "55000", f"refused: {error}")
        inserter.execute("COMMIT")
    comes_to(f, "moved", tablet, ALL, [("1", "1", "open")])
    f.expect(depot.one("SELECT count(*) FROM defects") == 3 and not listed(depot), f"kept: {listed(depot)}")


@case("held")
def migration_cannot_write_rows_that_moved_before_it_had_the_schema(f):
    """A depot's transaction updates a row, and changes the schema only after another depot has moved that row."""
    first = founder(f, DEFECTS[0], ROWS)
    second = f.add("second", [first])
    with connect(second.port) as migration:
        migration.execute("BEGIN; UPDATE defects SET note = 'late'")
        first.rows(DEFECTS[1])
        try:
            migration.execute("CREATE TABLE receipts (id int); COMMIT")
            f.expect(False, f"refused: it was committed, and {listed(second)} is listed")
        except psycopg.Error as error:
            f.expect(error.sqlstate == "40001", f"refused: {error}")


@case("held")
def closed_child_of_a_repeated_key_waits_for_the_repair(f):
    """Two regions have made defect 7. A note that names its own goes with that. One that does not stays closed, and a second depot repairs it."""
    depot, tablet, away = with_one_away(f, NOTES[0], "CREATE TABLE tags (defect int REFERENCES defects)")
    second = f.add("second", [depot])
    away.run(["INSERT INTO defects VALUES (7, 2, 'south')", "INSERT INTO notes VALUES (7, 7)", "INSERT INTO tags VALUES (7)"])
    tablet.rows("INSERT INTO defects VALUES (7, 1, 'north')")
    depot.run([FREEZE, NOTES[1], "SELECT siding.set_scope_parent('tags', 'defect')"])
    away.heal()
    comes_to(f, "waits", second, WAIT, [("tags", "closed_rows", "1")])
    both = "SELECT (SELECT count(*) FROM notes), count(*) FROM tags"
    comes_to(f, "moved", tablet, both, [("0", "1")])
    expect_states(f, tablet, "55000", "UPDATE tags SET defect = 1")
    second.rows("UPDATE tags SET defect = 2")
    comes_to(f, "repaired", tablet, both, [("0", "0")])
    comes_to(f, "repaired", away, both, [("1", "1")])


@case("held")
def scoped_child_does_not_follow_a_closed_parent_to_every_node(f):
    """A table with scopes of its own is given a parent whose rows are closed. Its rows stay put, and follow once those have moved."""
    depot, tablet, away = with_one_away(f, "CREATE TABLE costs (region int, defect int REFERENCES defects)",
                                        "SELECT siding.set_scope_column('costs', 'region')", "INSERT INTO costs VALUES (3, 2)")
    depot.run([FREEZE, "SELECT siding.set_scope_parent('costs', 'defect')"])
    f.sync(tablet)
    f.expect(not tablet.rows("TABLE costs"), "stays-in-scope: a tablet of region 1 has the cost")
    away.heal()
    comes_to(f, "follows", away, "TABLE costs", [("3", "2")])


@case("loss", "SYNC-61")
def only_depot_is_restored_to_before_a_rule(f):
    """Its tablet has the half of the move that deletes region 2's row. The release must not take that row from the depot."""
    depot, tablet = f.pair(DEFECTS[0], ROWS)
    subprocess.run([f.opts.bin, "backup", "--data", depot.dir, f.dir / "backup"], check=True, capture_output=True)
    depot.rows(DEFECTS[1])
    f.sync()
    depot.kill()
    tablet.rows("UPDATE defects SET note = 'mended'")
    shutil.rmtree(depot.dir)
    subprocess.run([f.opts.bin, "restore", "--data", depot.dir, f.dir / "backup"], check=True, capture_output=True)
    depot.start()
    f.require(until(lambda: "siding.release" in str(errors(depot)), 90), "set-up: nothing is held back")
    depot.rows("SELECT siding.release('tablet')")
    comes_to(f, "kept", depot, ALL, [("1", "1", "mended"), ("2", "2", "open")])


@case("held")
def revoked_tablets_delete_of_a_row_that_has_been_given_its_scope(f):
    """It deletes a row offline, and is revoked so that the roll call ends. The old row has been collected when it joins again."""
    depot, tablet = f.pair(DEFECTS[0], "INSERT INTO defects VALUES (1, 1, 'open'), (2, 1, 'open')", flags=["--collect-every-ms", "200"])
    tablet.cut()
    tablet.run(["DELETE FROM defects WHERE id = 1", "UPDATE defects SET note = 'mended'"])
    tablet.stop()
    depot.run([FREEZE, "SELECT siding.revoke('tablet')"])
    f.require(until(lambda: not depot.rows(WAIT) and not depot.rows("TABLE siding.collection"), 60), "set-up: the old rows were not collected")
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    tablet.heal()
    tablet.start()
    comes_to(f, "applied", depot, "SELECT id, note FROM defects", [("2", "mended")])
    comes_to(f, "applied", depot, "TABLE siding.conflicts", [])


def restored_after_collection(f, rules, on_tablet=()):
    """The only depot is restored to before the move, and its tablet has collected the old rows."""
    depot, tablet = f.pair(DEFECTS[0], ROWS, "INSERT INTO defects VALUES (3, 1, 'open'), (4, 2, repeat('long', 20000))", NOTES[0],
                           "INSERT INTO notes VALUES (1, 1), (2, 2), (3, 3)", flags=["--collect-every-ms", "200"])
    back_up(f, depot)
    depot.run(rules)
    comes_to(f, "set-up", tablet, "SELECT count(*) FROM notes WHERE id = 2", [("0",)])
    tablet.run(on_tablet)
    comes_to(f, "set-up", tablet, "TABLE siding.collection", [])
    restore(f, depot)
    f.require(until(lambda: "siding.release" in str(errors(depot)), 90), "set-up: nothing is held back")
    depot.rows("SELECT siding.release('tablet')")
    f.sync()
    return depot, tablet


@case("loss", "SYNC-310")
def release_erases_rows_whose_old_ids_were_collected(f):
    """Region 2 has no tablet, so the backup is all that is left of it. Region 1's delete must stand."""
    rules = [f"BEGIN; {FREEZE}; SELECT siding.set_scope_parent('notes', 'defect', freeze => true); COMMIT"]
    depot, tablet = restored_after_collection(f, rules, ["DELETE FROM defects WHERE id = 3"])
    comes_to(f, "kept", depot, "SELECT id, right(note, 4) FROM defects ORDER BY id", [("1", "open"), ("2", "open"), ("4", "long")], 20)
    comes_to(f, "kept", depot, "SELECT id FROM notes ORDER BY id", [("1",), ("2",)], 20)
    comes_to(f, "in-scope", f.add("other", [depot], (2,)), "TABLE notes", [("2", "2")], 20)
    f.expect((got := answer(tablet, ALL)) == [("1", "1", "open")], f"in-scope: {got}")


@case("loss", "SYNC-310")
def release_empties_a_table_that_was_kept_on_depots(f):
    """No tablet has any of the new rows."""
    rules = [NOTES[1], "SELECT siding.set_replication('defects', 'depots', freeze => true)"]
    depot, tablet = restored_after_collection(f, rules)
    both = "SELECT (SELECT count(*) FROM defects), count(*) FROM notes"
    comes_to(f, "kept", depot, both, [("4", "3")], 20)
    f.sync()
    f.expect((got := answer(tablet, both)) == [("0", "0")], f"in-scope: {got}")


@case("wrong", "SYNC-311")
def dismissed_update_of_a_closed_row_comes_back(f):
    """A tablet has answered, so the move would miss its dismissal. That of a depot counts, even if another moves the rows."""
    depot, tablet, away = with_one_away(f, "SELECT siding.set_merge('defects', 'review')")
    second = f.add("second", [depot])
    leave(tablet, depot)
    tablet.rows("UPDATE defects SET note = 'cracked'")
    depot.rows("UPDATE defects SET note = 'sound'")
    tablet.heal()
    f.sync(tablet)
    with connect(tablet.port) as early:
        early.execute("BEGIN; SELECT siding.dismiss_update(_row_id) FROM defects WHERE id = 1")
        depot.rows(FREEZE)
        f.sync(tablet, second)
        try:
            early.execute("COMMIT")
            f.expect(False, "refused: a dismissal in a closed row was committed")
        except psycopg.Error as error:
            f.expect(error.sqlstate == "55000", f"refused: {error}")
    expect_states(f, tablet, "55000", "SELECT siding.dismiss_update(_row_id) FROM defects", "SELECT siding.dismiss(_row_id) FROM defects")
    second.rows("SELECT siding.dismiss_update(_row_id) FROM defects WHERE id = 2")
    away.heal()
    comes_to(f, "moved", tablet, ALL, [("1", "1", "sound")])
    comes_to(f, "dismissed", depot, "SELECT row_data ->> 'id' FROM siding.lost_updates", [("1",)], 20)


@case("wrong", "SYNC-311")
def late_edit_of_a_moved_row_is_listed_with_a_column_that_does_not_exist(f):
    """The sign that leads to the new row is no value."""
    depot, tablet, away = with_one_away(f)
    away.rows("UPDATE defects SET note = 'late' WHERE id = 2")
    away.stop()
    depot.rows(FREEZE)
    comes_to(f, "set-up", depot, WAIT, [("defects", "awaits", "away"), ("defects", "closed_rows", "2")])
    tablet.stop()  # So the old rows are not collected.
    depot.rows("SELECT siding.revoke('away')")
    comes_to(f, "moved", depot, WAIT, [])
    away.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")  # With the row's scope, it would apply its edit.
    away.heal()
    away.start()
    comes_to(f, "listed", depot, "SELECT row_data FROM siding.conflicts", [('{"id": 2, "note": "late"}',)], 20)


@case("hole", "SEC-310")
def entry_of_a_deleted_row_stays_on_every_node_after_a_rule(f):
    """A tablet that joins afterwards must not read the lost edit of another region's deleted defect. The depot still lists it."""
    depot, _, away = with_one_away(f)
    away.rows("UPDATE defects SET note = 'private' WHERE id = 2")
    depot.run(["DELETE FROM defects WHERE id = 2", FREEZE])
    away.heal()
    comes_to(f, "set-up", depot, WAIT, [])
    newcomer = f.add("newcomer", [depot], (3,))
    f.settle()
    got = until(lambda: listed(newcomer), 10)
    f.expect(not got, f"stays-in-scope: {got}")
    got = answer(depot, "SELECT kind, row_data, written_by FROM siding.conflicts")
    f.expect(got == [("update_delete", '{"id": 2, "note": "private"}', "away")], f"kept: {got}")


@case("hole", "SEC-310")
def entries_of_a_table_with_only_deleted_rows_go_to_the_depots(f):
    """Two edits lose to a delete, and one of them to the other. Nothing else is left to move."""
    depot, tablet, away = with_one_away(f)
    away.rows("UPDATE defects SET note = 'first' WHERE id = 2")
    tablet.cut()
    tablet.rows("UPDATE defects SET note = 'second' WHERE id = 2")
    depot.rows("DELETE FROM defects")
    for node in tablet, away:
        node.heal()
    f.sync()
    both = " UNION ALL ".join(f"SELECT kind, row_data, written_by, written_at FROM siding.{it}" for it in ("conflicts", "lost_updates"))
    before = answer(depot, both)
    f.require(len(before) == 2, f"set-up: {before}")
    depot.rows(FREEZE)
    for node in tablet, away:
        comes_to(f, "stays-in-scope", node, both, [])
    f.expect((got := answer(depot, both)) == before, f"kept: {got}")
    depot.run(["SELECT siding.dismiss(row_id) FROM siding.conflicts", "SELECT siding.dismiss_update(row_id) FROM siding.lost_updates"])
    f.expect(not (got := answer(depot, both)), f"ended: {got}")


@case("wrong", "PROM-303")
def open_update_outlasts_a_move_and_the_end_of_its_rule(f):
    """While a transaction is open, its row is closed, moved and sent back to every node, and the old row is collected."""
    depot, tablet = f.pair(DEFECTS[0], ROWS, "CREATE TABLE receipts (n int)", flags=["--collect-every-ms", "100"])
    with connect(tablet.port) as conn:
        conn.execute("BEGIN; UPDATE defects SET note = 'late' WHERE id = 1; INSERT INTO receipts VALUES (1)")
        depot.run([DEFECTS[1], UNSET])
        f.sync()
        f.require(until(lambda: not any(node.rows("TABLE siding.collection") for node in f.nodes), 30), "set-up: nothing was collected")
        try:
            conn.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            pass
    got = tablet.rows("SELECT note, (SELECT count(*) FROM receipts) FROM defects WHERE id = 1")
    f.expect(got in ([("late", 1)], [("open", 0)]), f"whole: the tablet shows {got}, and lists {listed(tablet)}")


@case("wrong", "PROM-860")
def deleted_row_that_once_had_a_scope_leaves_the_global_one(f):
    """A delete and an edit race the end of the rule, which is then set again. The depot still has cells in the old scope."""
    depot, deleter = f.pair(*DEFECTS[:2], ROWS)
    editor, outsider = f.add("editor", [depot], (1,)), f.add("outsider", [depot], (3,))
    f.settle()
    for node, statement in (deleter, "DELETE FROM defects"), (editor, "UPDATE defects SET note = 'late'"):
        node.cut()
        node.rows(f"{statement} WHERE id = 1")
    depot.run([UNSET])
    for node in deleter, editor:
        node.heal()
    f.sync()
    f.require(until(lambda: listed(outsider), 10), "set-up: the entry is not on every node")
    entries = listed(depot)
    depot.run([DEFECTS[1]])
    closed = "SELECT * FROM siding.rules WHERE rule = 'closed_rows'"
    f.expect(until(lambda: not any(node.rows(closed) for node in f.nodes) and not listed(outsider), 15),
             f"moved: the outsider has {outsider.rows(closed)}, and lists {listed(outsider)}")
    f.expect(listed(depot) == entries, f"kept: the depot lists {listed(depot)} for {entries}")
