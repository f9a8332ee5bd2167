"""An open transaction follows a merge of any size, also one with more rows than the store lists."""
import psycopg
from rig import case, connect


def merge_under_a_write(f, rows):
    depot, tablet = f.pair("CREATE TABLE marks (id int PRIMARY KEY, region int NOT NULL, a int, b int)", "CREATE INDEX ON marks (a, b)",
                           "SELECT siding.set_scope_column('marks', 'region')", f"INSERT INTO marks SELECT g, 1, g, 0 FROM generate_series(1, {rows}) g")
    with connect(tablet.port) as conn:
        conn.execute("BEGIN; UPDATE marks SET a = -1 WHERE id < 3")
        for b, update, wanted in (1, "b = 1 WHERE id < 3", [(1,), (2,)]), (2, "b = 2, region = CASE id WHEN 2 THEN 2 ELSE 1 END", [(1,)]):
            depot.run([f"UPDATE marks SET {update}"])
            f.sync(seconds=300)
            found = conn.execute(f"SELECT id FROM marks WHERE a = -1 AND b = {b}").fetchall()
            f.expect(sorted(found) == wanted, f"indexed: the key (-1, {b}) has {found}")
        try:
            conn.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
    f.expect(False, "all-or-nothing: the transaction committed without one of its rows")


@case("held", "CORE-64")
def open_transaction_follows_a_merge_of_many_rows(f):
    merge_under_a_write(f, 30000)


@case("held", "CORE-64")
def open_transaction_follows_a_merge_of_too_many_rows_to_list(f):
    merge_under_a_write(f, 135000)
