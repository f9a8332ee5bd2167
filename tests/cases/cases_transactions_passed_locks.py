"""A merge passes locks. A client that relies on its lock loses no peer's write unlisted, and commits no half of its own work."""
import psycopg
from rig import case, connect

STOCK = ["CREATE TABLE stock (id int PRIMARY KEY, region int NOT NULL, qty int NOT NULL, note text, marks int[])",
         "SELECT siding.set_scope_column('stock', 'region')", "SELECT siding.set_merge('stock', 'qty', 'sum')",
         "INSERT INTO stock VALUES (1, 1, 100, 'old', '{0}'), (2, 1, 100, 'old', '{0}')", "CREATE TABLE visits (n int)"]
ROW_LOCK = "SELECT * FROM stock FOR UPDATE"
TABLE_LOCK = "LOCK stock; SELECT * FROM stock"
UPSERT_LOCK = "INSERT INTO stock VALUES (1, 1, 0) ON CONFLICT (id) DO UPDATE SET id = 1 WHERE "
VISIT = "INSERT INTO visits VALUES (1)"


def write_after_a_merge(f, lock, on_depot, write, meanwhile=()):
    """Returns the depot, and whether the tablet's transaction was committed."""
    depot, tablet = f.pair(*STOCK, scopes=(1, 2))
    with connect(tablet.port) as conn:
        conn.execute(f"BEGIN; {lock}")
        depot.run([f"UPDATE stock SET {on_depot} WHERE id = 1"])
        f.settle()
        tablet.run(meanwhile)
        try:
            conn.execute(f"{write}; COMMIT")
        except psycopg.errors.SerializationFailure:
            return depot, False
    f.settle()
    return depot, True


def take_five_on_each_node(f, lock, total, meanwhile=()):
    depot, is_committed = write_after_a_merge(f, lock, "qty = qty - 5", f"UPDATE stock SET qty = {total} WHERE id = 1", meanwhile)
    qty = depot.one("SELECT qty FROM stock WHERE id = 1")
    f.expect(qty == (90 if is_committed else 95), f"each-addition-once: two nodes took 5 of 100, and {qty} are left")


def overwrite(f, lock, target, meanwhile=()):
    write = f"UPDATE stock SET {target % 2} WHERE id = 1"
    depot, is_committed = write_after_a_merge(f, lock, target % 1, write, meanwhile)
    f.expect(not is_committed or depot.rows("TABLE siding.lost_updates"), "loser-is-listed: the depot's value is gone, and is not listed")


def transfer(f, region):
    write = "UPDATE stock SET qty = qty - 10 WHERE id = 1; UPDATE stock SET qty = qty + 10 WHERE id = 2"
    depot, _ = write_after_a_merge(f, ROW_LOCK, f"region = {region}", write)
    total = depot.one("SELECT sum(qty) FROM stock")
    f.expect(total == 200, f"all-or-nothing: a transfer between two locked rows made {total} of 200")


@case("loss", "CORE-100")
def addition_that_passes_a_table_lock_counts_although_another_session_commits(f):
    take_five_on_each_node(f, TABLE_LOCK, "95", [VISIT])


@case("loss", "CORE-100")
def value_that_passes_a_table_lock_is_listed_although_another_session_commits(f):
    overwrite(f, TABLE_LOCK, "note = '%d'", [VISIT])


@case("held", "CORE-100")
def addition_that_passes_a_table_lock_counts(f):
    take_five_on_each_node(f, TABLE_LOCK, "95")


@case("held", "CORE-100")
def value_that_passes_a_table_lock_is_listed(f):
    overwrite(f, TABLE_LOCK, "note = '%d'")


@case("wrong", "CORE-101")
def transfer_is_whole_although_a_locked_row_leaves_the_tablet(f):
    transfer(f, 3)


@case("held", "CORE-101")
def transfer_is_whole_although_a_locked_row_moves_within_the_tablet(f):
    transfer(f, 2)


@case("loss", "CORE-102")
def optional_total_that_equals_the_merged_one_is_not_dropped(f):
    take_five_on_each_node(f, ROW_LOCK, "CASE id WHEN 1 THEN 95 ELSE qty END")


@case("held", "CORE-102")
def plain_total_that_equals_the_merged_one_is_not_dropped(f):
    take_five_on_each_node(f, ROW_LOCK, "95")


@case("loss", "CORE-103")
def element_that_passes_a_row_lock_is_listed(f):
    overwrite(f, ROW_LOCK, "marks[1] = %d")


@case("held", "CORE-103")
def array_that_passes_a_row_lock_is_listed(f):
    overwrite(f, ROW_LOCK, "marks = '{%d}'")


@case("loss", "CORE-112")
def value_that_passes_the_lock_of_an_upsert_that_skipped_its_row_is_listed(f):
    overwrite(f, UPSERT_LOCK + "false", "note = '%d'")


@case("held", "CORE-112")
def value_that_passes_the_lock_of_an_upsert_that_saved_its_row_is_listed(f):
    overwrite(f, UPSERT_LOCK + "true", "note = '%d'")
