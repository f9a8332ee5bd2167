"""Generated values and added columns' defaults, which have no cell."""


import fleet
from rig import answer, case, connect, listed, skewed, until
from steps_collisions import apart, rows_listed


# A deleted row's value that had no cell of its own, when its column has been rewritten since.
def take_back_a_delete_after_a_migration(f, schema, migration, right):
    depot, tablet = f.pair(*schema)
    for id in (1, 2):
        tablet.run([f"DELETE FROM orders WHERE id = {id}"])
    f.sync()
    depot.run(migration)
    for id, call in [(1, "undo"), (2, "undelete")]:
        warnings = []
        with connect(depot.port) as conn:
            conn.add_notice_handler(lambda it: warnings.append(it.message_primary))
            delete = depot.one(f"SELECT transaction_id FROM siding.history WHERE operation = 'delete' AND old_data->>'id' = '{id}'")
            try:
                conn.execute(f"SELECT siding.{call}('{delete}')")
            except fleet.psycopg.Error as e:
                f.expect(call == "undo" and e.sqlstate == "55000", f"exact-or-refused: {call}: {e}")
                continue
        f.sync()
        found = answer(tablet, f"SELECT total FROM orders WHERE id = {id}")
        f.expect(found[0][0] in right or call == "undelete" and warnings,
                 f"exact-or-refused: {call} gave {found} for one of {right}, with warnings {warnings} and entries {listed(depot)}")


ROWS = "INSERT INTO orders (id, qty) VALUES (1, 3), (2, 3), (3, 3)"
GENERATED = ["CREATE TABLE orders (id int PRIMARY KEY, qty int, total int GENERATED ALWAYS AS (qty * 7) STORED)", ROWS]
MULTIPLY = ["ALTER TABLE orders ALTER total TYPE bigint USING total * qty"]
REPLACE = ["ALTER TABLE orders ADD copy numeric; UPDATE orders SET copy = total; ALTER TABLE orders DROP total; ALTER TABLE orders RENAME copy TO total"]
STORED = ["CREATE TABLE orders (id int PRIMARY KEY, qty int, total int DEFAULT 7)", ROWS]


@case("loss", "CLASH-3")
def undo_of_a_delete_is_exact_after_drop_expression(f):
    take_back_a_delete_after_a_migration(f, GENERATED, ["ALTER TABLE orders ALTER total DROP EXPRESSION"], ["21"])


@case("loss", "CLASH-3")
def undo_of_a_delete_is_exact_after_a_rewrite_of_an_added_column(f):
    schema = ["CREATE TABLE orders (id int PRIMARY KEY, qty int)", ROWS, "ALTER TABLE orders ADD total int DEFAULT 7"]
    take_back_a_delete_after_a_migration(f, schema, MULTIPLY, ["7", "21"])


@case("loss", "CLASH-3")
def undo_of_a_delete_is_exact_after_an_added_column_is_replaced(f):
    schema = ["CREATE TABLE orders (id int PRIMARY KEY, qty int)", ROWS, "ALTER TABLE orders ADD total int DEFAULT 7"]
    take_back_a_delete_after_a_migration(f, schema, REPLACE, ["7"])


@case("held")
def undo_of_a_delete_is_exact_while_its_column_stays_generated(f):
    take_back_a_delete_after_a_migration(f, GENERATED, [], ["21"])


@case("held")
def undo_of_a_delete_is_refused_after_a_rewrite_of_an_original_column(f):
    take_back_a_delete_after_a_migration(f, STORED, MULTIPLY, ["7", "21"])


@case("loss", "CLASH-8")
def undo_of_a_delete_is_refused_after_a_column_is_rewritten_and_replaced(f):
    take_back_a_delete_after_a_migration(f, STORED, MULTIPLY + REPLACE, ["7", "21"])


@case("held")
def undo_of_a_delete_is_refused_after_a_column_is_only_replaced(f):
    take_back_a_delete_after_a_migration(f, STORED, REPLACE, ["7"])


# Rules that go by when a column was written, on a generated column.
def orphan_a_new_child(f, is_generated):
    column = "GENERATED ALWAYS AS ((body->>'defect')::int) STORED" * is_generated
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY)", "INSERT INTO defects VALUES (7)",
                           f"CREATE TABLE reports (id int PRIMARY KEY, body jsonb, defect int {column})",
                           "ALTER TABLE reports ADD FOREIGN KEY (defect) REFERENCES defects NOT VALID")
    apart(f, depot, tablet, ["DELETE FROM defects"], [f"""INSERT INTO reports VALUES (1, '{{"defect": 7}}', {'DEFAULT' if is_generated else 7})"""])
    for node in f.nodes:
        f.expect(rows_listed(node) == [("1",)], f"listed: {node.name} has the orphan {answer(node, 'TABLE reports')} and lists {listed(node)}")


@case("promise", "CLASH-12")
def orphan_of_a_generated_key_that_is_not_valid_is_listed(f):
    orphan_a_new_child(f, is_generated=True)


@case("held")
def orphan_of_a_plain_key_that_is_not_valid_is_listed(f):
    orphan_a_new_child(f, is_generated=False)


def write_under_a_check_that_reads_the_clock(f, column):
    depot, tablet = f.pair(f"""CREATE TABLE visits (id int PRIMARY KEY, seen_at timestamp, seen_on date GENERATED ALWAYS AS (seen_at::date) STORED,
                                                    CHECK ({column} <= current_date))""")
    for node in f.nodes:
        node.stop()
        node.env = skewed(5 * 86400)
        node.start()
    tablet.run(["INSERT INTO visits VALUES (1, localtimestamp)"])
    f.sync()
    for node in f.nodes:
        f.require(node.one("SELECT seen_on <= current_date FROM visits"), "set-up: the row meets its check")
        f.expect(not listed(node), f"only-broken-rows: {node.name} lists {listed(node)}")


@case("wrong", "CLASH-13")
def sound_row_is_not_listed_days_after_a_check_of_a_generated_date(f):
    write_under_a_check_that_reads_the_clock(f, "seen_on")


@case("held")
def sound_row_is_not_listed_days_after_a_check_of_a_plain_date(f):
    write_under_a_check_that_reads_the_clock(f, "seen_at::date")


STOCK = ["CREATE TABLE stock (id int PRIMARY KEY, region int NOT NULL, qty int NOT NULL DEFAULT 0)",
         "SELECT siding.set_scope_column('stock', 'region'), siding.set_merge('stock', 'qty', 'sum')", "INSERT INTO stock VALUES (1, 1, 0)"]


def late_addition_to_a_row_that_was_put_back(f, region):
    """The row ends in `region` on the offline tablet. The crew that watches holds only that."""
    office = f.add("office")
    office.run(STOCK)
    tablet, crew = f.add("tablet", [office], (1, 2)), f.add("crew", [office], (region,))
    f.settle()
    tablet.rows("UPDATE stock SET qty = qty + 4")
    f.sync()
    tablet.cut()
    office.rows("DELETE FROM stock")
    office.rows("SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'")
    tablet.rows(f"UPDATE stock SET qty = qty + 1000, region = {region}")
    tablet.heal()
    f.require(f.sync() and office.one("SELECT qty FROM stock") == 4, "set-up: the undo brings the first addition back")
    late = "SELECT kind, row_data->>'qty' FROM siding.conflicts"
    until(lambda: answer(crew, late) == answer(office, late), 10)
    for node in office, tablet, crew:
        f.expect(answer(node, late) == [("update_delete", "1000")], f"same-list: {node.name} lists {answer(node, late)}, but only 1000 is not in the row")


@case("wrong", "RECORD-1")
def late_addition_to_an_undeleted_row_is_listed_alike_in_the_scope_that_it_was_moved_to(f):
    late_addition_to_a_row_that_was_put_back(f, 2)


@case("held")
def late_addition_to_an_undeleted_row_is_listed_alike_in_the_scope_where_it_was_deleted(f):
    late_addition_to_a_row_that_was_put_back(f, 1)


@case("loss", "CLASH-3")
def undo_of_a_delete_is_exact_after_a_generated_column_is_replaced(f):
    take_back_a_delete_after_a_migration(f, GENERATED, REPLACE, ["21"])


@case("held", "CLASH-3")
def undo_of_a_delete_is_not_refused_for_a_default_that_was_dropped_before(f):
    depot, _ = f.pair("CREATE TABLE orders (id int PRIMARY KEY, qty int)", ROWS, "ALTER TABLE orders ADD total int DEFAULT 7",
                      "ALTER TABLE orders DROP total", "ALTER TABLE orders ADD note text")
    depot.run(["DELETE FROM orders"])
    state = depot.state("SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'")
    f.expect(depot.one("SELECT count(*) FROM orders") == 3, f"no-needless-refusal: {state}")


@case("promise", "CLASH-12")
def late_orphan_whose_key_is_an_added_columns_default_is_listed(f):
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY)", "CREATE TABLE reports (id int PRIMARY KEY)")
    tablet.cut()
    depot.run(["ALTER TABLE reports ADD defect int DEFAULT 7", "ALTER TABLE reports ADD FOREIGN KEY (defect) REFERENCES defects NOT VALID"])
    tablet.run(["INSERT INTO reports VALUES (1)"])
    tablet.heal()
    f.sync()
    for node in f.nodes:
        f.expect(rows_listed(node) == [("1",)], f"listed: {node.name} has the orphan {answer(node, 'TABLE reports')} and lists {listed(node)}")


@case("wrong", "CELL-2")
def late_child_with_a_generated_key_is_listed_after_its_parents_keys_are_converted(f):
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY)", "INSERT INTO defects VALUES (6), (7)",
                           "CREATE TABLE reports (id int PRIMARY KEY, body jsonb, defect int GENERATED ALWAYS AS ((body->>'defect')::int) STORED REFERENCES defects)")
    apart(f, depot, tablet, ["ALTER TABLE defects ALTER id TYPE bigint USING id + 1"], ["""INSERT INTO reports VALUES (1, '{"defect": 7}')"""])
    for node in f.nodes:
        f.expect(rows_listed(node) == [("1",)], f"listed: {node.name} has the child under what was defect 6, and lists {listed(node)}")


@case("wrong", "CELL-3")
def two_tablets_late_additions_to_an_undeleted_row_are_listed_without_what_came_back(f):
    office = f.add("office")
    office.run(STOCK)
    tablets = [f.add(name, [office], (1,)) for name in ("ann", "bob")]
    f.settle()
    for tablet in tablets:
        tablet.rows("UPDATE stock SET qty = qty + 4")
    f.sync()
    for tablet in tablets:
        tablet.cut()
    office.rows("DELETE FROM stock")
    office.rows("SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'")
    for tablet in tablets:
        tablet.rows("UPDATE stock SET qty = qty + 1000")
        tablet.heal()
    f.sync()
    for node in f.nodes:
        amounts = answer(node, "SELECT row_data->>'qty' FROM siding.conflicts")
        f.expect(amounts == [("1000",)] * 2, f"counts-once: {node.name} lists {amounts}, and the row has {node.one('SELECT qty FROM stock')}")
