"""Values that a migration must show or list."""
from rig import answer, case, connect, expected_failure
from steps_collisions import apart, rows_listed


# Two nodes' late values of one column, from before and after a rewrite of it.
def all_that_shows(node, table):
    lists = [f"SELECT row_data FROM siding.{it}" for it in ("conflicts", "lost_updates", "removed")]
    return str([answer(node, sql) for sql in [f"TABLE {table}", *lists]])


def write_late_on_both_sides_of_a_migration(f, using, ending):
    depot, ann = f.pair("CREATE TABLE defects (id int PRIMARY KEY, line text, note text)", "INSERT INTO defects VALUES (1, '4', '1')")
    bob = f.add("bob", [depot], (1,))
    f.settle()
    ann.cut()
    ann.run(["UPDATE defects SET note = 'rail cracked'"])
    depot.run([f"ALTER TABLE defects ALTER note TYPE varchar(99) USING {using}"])
    f.sync(bob)
    bob.cut()
    bob.run(["UPDATE defects SET note = 'drain blocked'"])
    depot.run([ending])
    ann.heal()
    bob.heal()
    f.sync()
    for node in f.nodes:
        shown = all_that_shows(node, "defects")
        f.expect("rail cracked" in shown and "drain blocked" in shown, f"late-write-listed: {node.name} shows only {shown}")


@case("loss", "CLASH-7")
def late_values_from_both_sides_of_a_rewrite_are_listed_after_a_delete(f):
    write_late_on_both_sides_of_a_migration(f, "line || note", "DELETE FROM defects")


@case("loss", "CLASH-7")
def late_values_from_both_sides_of_a_rewrite_are_listed_after_a_drop(f):
    write_late_on_both_sides_of_a_migration(f, "line || note", "ALTER TABLE defects DROP note")


@case("loss", "CLASH-7")
def late_values_from_both_sides_of_a_rewrite_are_listed_after_a_cast(f):
    write_late_on_both_sides_of_a_migration(f, "line || note", "ALTER TABLE defects ALTER note TYPE int USING note::int")


@case("held")
def late_values_from_both_sides_of_a_repeatable_using_are_listed_after_a_delete(f):
    write_late_on_both_sides_of_a_migration(f, "'4' || note", "DELETE FROM defects")


def update_and_delete_unaware_of_a_converted_value(f, using):
    depot, ann = f.pair("CREATE TABLE defects (id int PRIMARY KEY, line text, note text)", "INSERT INTO defects VALUES (1, '4', 'open')")
    bob = f.add("bob", [depot], (1,))
    f.settle()
    ann.cut()
    bob.run(["UPDATE defects SET note = 'rail cracked'"])
    f.sync(bob)
    ann.run(["UPDATE defects SET note = 'ok'", "DELETE FROM defects"])
    depot.run([f"ALTER TABLE defects ALTER note TYPE varchar(99) USING {using}"])
    ann.heal()
    f.sync()
    for node in f.nodes:
        shown = all_that_shows(node, "defects")
        f.expect("rail cracked" in shown, f"update-of-deleted-row-listed: {node.name} shows only {shown}")


@case("loss", "CLASH-17")
def rewritten_value_is_listed_after_an_unaware_update_and_delete(f):
    update_and_delete_unaware_of_a_converted_value(f, "line || note")


@case("held")
def repeatably_converted_value_is_listed_after_an_unaware_update_and_delete(f):
    update_and_delete_unaware_of_a_converted_value(f, "'4' || note")


# A value that loses, and that a conversion makes equal to the winner.
def lose_a_value_and_then_convert_it(f, depots_mm):
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, wear jsonb)", """INSERT INTO readings VALUES (1, '{"mm": 1}')""")
    tablet.cut()
    tablet.run(["""UPDATE readings SET wear = '{"mm": 3, "note": "rail cracked"}'"""])
    depot.run([f"""UPDATE readings SET wear = '{{"mm": {depots_mm}}}'"""])
    tablet.heal()
    f.sync()
    f.require("rail cracked" in all_that_shows(depot, "readings"), "set-up: the tablet's value is listed")
    depot.run(["ALTER TABLE readings ALTER wear TYPE int USING (wear->>'mm')::int"])
    f.sync()
    for node in f.nodes:
        shown = all_that_shows(node, "readings")
        f.expect("rail cracked" in shown, f"lost-update-stays: {node.name} shows only {shown}")


@case("loss", "CLASH-9")
def lost_update_stays_listed_if_a_conversion_makes_it_equal_the_winner(f):
    lose_a_value_and_then_convert_it(f, 3)


@case("held")
def lost_update_stays_listed_if_a_conversion_leaves_it_different(f):
    lose_a_value_and_then_convert_it(f, 4)


# A drop of a tablet's value that the depot has only written again.
def drop_a_tablets_text_after_an_edit_beside_it(f, policy):
    depot, tablet = f.pair("CREATE TABLE verdicts (id int PRIMARY KEY, safe bool, reason text)", f"SELECT siding.set_merge('verdicts', '{policy}')")
    tablet.run(["INSERT INTO verdicts VALUES (1, true, 'rail cracked')"])
    f.sync()
    depot.run(["UPDATE verdicts SET safe = false", "ALTER TABLE verdicts DROP reason"])
    shown = all_that_shows(depot, "verdicts")
    f.expect("rail cracked" in shown, f"drop-keeps: the depot shows only {shown}")


@case("loss", "CLASH-15")
def drop_keeps_a_tablets_value_whose_group_the_depot_has_edited(f):
    drop_a_tablets_text_after_an_edit_beside_it(f, "together")


@case("held")
def drop_keeps_a_tablets_value_whose_row_the_depot_has_edited(f):
    drop_a_tablets_text_after_an_edit_beside_it(f, "latest")


# A merge that passes a table's lock before the transaction has read the table.
def overwrite_what_passed_a_lock(f, does_another_session_commit, statement="UPDATE defects SET note = 'ok'"):
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY, note text)", "INSERT INTO defects VALUES (1, 'open')", "CREATE TABLE log (n int)")
    with connect(tablet.port) as conn:
        conn.execute("BEGIN; LOCK TABLE defects")
        depot.run(["UPDATE defects SET note = 'rail cracked'"])
        f.sync()
        tablet.run(["INSERT INTO log VALUES (1)"] * does_another_session_commit)
        conn.execute(f"{statement}; COMMIT")
    f.sync()
    for node in f.nodes:
        shown = all_that_shows(node, "defects")
        f.expect("rail cracked" in shown, f"listed: {node.name} shows only {shown}")


@case("promise", "CLASH-16")
def value_that_passes_an_unread_tables_lock_is_listed_beside_another_commit(f):
    overwrite_what_passed_a_lock(f, does_another_session_commit=True)


@case("held")
def value_that_passes_an_unread_tables_lock_is_listed_on_a_quiet_node(f):
    overwrite_what_passed_a_lock(f, does_another_session_commit=False)


@case("promise", "CLASH-16")
def value_that_passes_an_unread_tables_lock_is_listed_after_a_delete(f):
    overwrite_what_passed_a_lock(f, does_another_session_commit=True, statement="DELETE FROM defects")


def drop_a_tablets_text_that_the_depot_wrote_again(f, set_up, steps):
    depot, tablet = f.pair("CREATE TABLE verdicts (id int PRIMARY KEY, safe bool, reason text)", "INSERT INTO verdicts VALUES (1, true, 'none')", *set_up)
    tablet.run(["UPDATE verdicts SET reason = 'rail cracked'"])
    f.sync()
    depot.run([*steps, "ALTER TABLE verdicts DROP reason"])
    shown = all_that_shows(depot, "verdicts")
    f.expect("rail cracked" in shown, f"drop-keeps: the depot shows only {shown}")


@case("loss", "CLASH-15")
def drop_keeps_a_tablets_value_whose_group_has_been_dissolved(f):
    drop_a_tablets_text_that_the_depot_wrote_again(f, ["SELECT siding.set_merge('verdicts', 'together')"],
                                                   ["UPDATE verdicts SET safe = false", "SELECT siding.set_merge('verdicts', 'latest')"])


@case("loss", "CLASH-15")
def drop_keeps_a_tablets_value_that_an_undo_has_put_back(f):
    undo = "SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'"
    drop_a_tablets_text_that_the_depot_wrote_again(f, [], ["DELETE FROM verdicts", undo])


@case("held", "CLASH-17")
def rewritten_value_is_not_listed_after_an_update_and_delete_that_saw_it(f):
    depot, ann = f.pair("CREATE TABLE defects (id int PRIMARY KEY, line text, note text)", "INSERT INTO defects VALUES (1, '4', 'open')")
    depot.run(["UPDATE defects SET note = 'rail cracked'"])
    f.sync()
    apart(f, depot, ann, ["ALTER TABLE defects ALTER note TYPE varchar(99) USING line || note"], ["UPDATE defects SET note = 'ok'", "DELETE FROM defects"])
    for node in f.nodes:
        f.expect("rail cracked" not in all_that_shows(node, "defects"), f"seen-is-not-listed: {node.name} shows {all_that_shows(node, 'defects')}")


@case("loss", "CELL-1")
def lost_values_of_a_dropped_column_and_its_namesake_are_both_listed(f):
    depot, ann = f.pair("CREATE TABLE defects (id int PRIMARY KEY, note text, detail text)", "INSERT INTO defects VALUES (1, 'open', 'none')")
    bob = f.add("bob", [depot], (1,))
    f.settle()
    for tablet, (note, detail) in (ann, ("rail cracked", "drain blocked")), (bob, ("ok", "fine")):
        tablet.cut()
        tablet.run([f"UPDATE defects SET note = '{note}', detail = '{detail}'"])
    depot.run(["ALTER TABLE defects DROP note", "ALTER TABLE defects RENAME detail TO note"])
    ann.heal()
    bob.heal()
    f.sync()
    for node in f.nodes:
        shown = all_that_shows(node, "defects")
        f.expect("rail cracked" in shown and "drain blocked" in shown, f"lost-update-listed: {node.name} shows only {shown}")


@case("loss", "CELL-4")
def late_text_with_a_repeated_key_is_listed_after_a_cast_to_hstore(f):
    depot, tablet = f.pair("CREATE EXTENSION hstore", "CREATE TABLE forms (id int PRIMARY KEY, tags text)", "INSERT INTO forms VALUES (1, 'seen=>1, seen=>2')")
    apart(f, depot, tablet, ["ALTER TABLE forms ALTER tags TYPE hstore USING tags::hstore"],
          ["INSERT INTO forms VALUES (2, 'rail=>ok, rail=>cracked'), (3, 'rail=>ok, drain=>ok')"])
    for node in f.nodes:
        entries = answer(node, "SELECT row_data->>'tags' FROM siding.conflicts")
        f.expect(entries == [("rail=>ok, rail=>cracked",)], f"late-write-listed: {node.name} lists {entries}")


@expected_failure
@case("promise", "CELL-5")
def overwriting_a_late_value_of_a_rewritten_column_ends_its_entry(f):
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY, line text, note text)", "INSERT INTO defects VALUES (1, '4', 'open')")
    apart(f, depot, tablet, ["ALTER TABLE defects ALTER note TYPE text USING line || note"], ["UPDATE defects SET note = 'rail cracked'"])
    depot.run(["UPDATE defects SET note = '4 rail cracked'"])
    entries = answer(depot, "SELECT row_data FROM siding.conflicts")
    f.expect(not entries, f"overwriting-ends-entry: {entries}")


# A column that a late row has without writing it, and that a migration copies and drops.
def replace_a_column_beside_a_late_row(f, columns, additions):
    depot, tablet = f.pair(f"CREATE TABLE orders (id int PRIMARY KEY, qty int{columns})", "INSERT INTO orders VALUES (1, 3)")
    replace = "ALTER TABLE orders ADD copy int; UPDATE orders SET copy = total; ALTER TABLE orders DROP total; ALTER TABLE orders RENAME copy TO total"
    apart(f, depot, tablet, [*additions, replace], ["INSERT INTO orders VALUES (2, 3)"])
    for node in f.nodes:
        totals, entries = answer(node, "SELECT total FROM orders"), answer(node, "SELECT row_data->>'id' FROM siding.conflicts")
        f.expect(totals == [("21",), ("21",)] or entries == [("2",)], f"as-if-before-or-listed: {node.name} has {totals}, and lists {entries}")


@case("wrong", "CELL-6")
def late_row_is_right_or_listed_after_a_generated_column_is_replaced(f):
    replace_a_column_beside_a_late_row(f, ", total int GENERATED ALWAYS AS (qty * 7) STORED", [])


@case("wrong", "CELL-6")
def late_row_is_right_or_listed_after_a_column_with_a_default_is_added_and_replaced(f):
    replace_a_column_beside_a_late_row(f, "", ["ALTER TABLE orders ADD total int DEFAULT 21"])


@case("held")
def late_row_is_listed_after_a_stored_column_is_replaced(f):
    replace_a_column_beside_a_late_row(f, ", total int DEFAULT 21", [])


@case("loss", "CLASH-15")
def drop_keeps_a_tablets_value_whose_table_was_made_local(f):
    drop_a_tablets_text_that_the_depot_wrote_again(f, [], ["SELECT siding.set_replication('verdicts', 'local')"])


@case("loss", "CLASH-15")
def drop_of_a_local_table_keeps_what_was_shared_and_nothing_that_was_written_since(f):
    depot, tablet = f.pair("CREATE TABLE verdicts (id int PRIMARY KEY, reason text, token text)")
    tablet.run(["INSERT INTO verdicts VALUES (1, 'rail cracked', 'none'), (2, repeat('x', 200000), 'none')"])
    f.sync()
    depot.run(["SELECT siding.set_replication('verdicts', 'local')", "UPDATE verdicts SET token = 'secret'", "INSERT INTO verdicts VALUES (3, 'secret')"])
    second = f.add("second", [depot])
    depot.run(["DROP TABLE verdicts"])
    f.sync()
    for node in depot, second:
        kept = node.rows("SELECT row_data->>'id', length(row_data->>'reason'), row_data::text LIKE '%secret%' FROM siding.removed ORDER BY 1")
        f.expect(kept == [("1", 12, False), ("2", 200000, False)], f"drop-keeps: {node.name} has {kept}")


@case("wrong", "CELL-6")
def just_the_rows_that_a_copy_of_a_generated_column_missed_are_listed_until_they_are_mended(f):
    depot, ann = f.pair("CREATE TABLE orders (id int PRIMARY KEY, qty int, total int GENERATED ALWAYS AS (qty * 7) STORED)",
                        "INSERT INTO orders VALUES (1, 3), (2, NULL), (3, 0)")
    bob = f.add("bob", [depot], (1,))
    f.settle()
    bob.cut()
    ann.cut()
    ann.run(["INSERT INTO orders VALUES (4, 3)"])
    depot.run(["ALTER TABLE orders ADD copy int", "UPDATE orders SET copy = total WHERE qty IS DISTINCT FROM 0"])
    ann.heal()
    f.sync(ann)
    depot.run(["ALTER TABLE orders DROP total", "INSERT INTO orders VALUES (5, 3)"])
    bob.run(["INSERT INTO orders VALUES (6, 3)", "UPDATE orders SET id = 10 WHERE id = 1"])
    bob.heal()
    f.sync()
    for node in f.nodes:
        f.expect(rows_listed(node) == [("4",), ("6",)], f"late-rows-listed: {node.name} lists {rows_listed(node)}")
    depot.run(["UPDATE orders SET copy = 21 WHERE id = 4", "SELECT siding.dismiss(_row_id) FROM orders WHERE id = 6"])
    f.sync()
    for node in f.nodes:
        f.expect(not rows_listed(node), f"entries-end: {node.name} lists {rows_listed(node)}")


@expected_failure
@case("wrong", "CELL-6")
def late_row_of_a_node_that_knew_the_new_column_is_right_or_listed_after_the_generated_one_is_dropped(f):
    depot, tablet = f.pair("CREATE TABLE orders (id int PRIMARY KEY, qty int, total int GENERATED ALWAYS AS (qty * 7) STORED)",
                           "INSERT INTO orders VALUES (1, 3)", "ALTER TABLE orders ADD copy int")
    apart(f, depot, tablet, ["UPDATE orders SET copy = total", "ALTER TABLE orders DROP total"], ["INSERT INTO orders VALUES (2, 3)"])
    copies = answer(depot, "SELECT copy FROM orders")
    f.expect(copies == [("21",)] * 2 or rows_listed(depot) == [("2",)], f"as-if-before-or-listed: {copies}, with no entry")
