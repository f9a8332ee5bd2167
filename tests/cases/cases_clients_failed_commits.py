"""A COMMIT that fails leaves the session's temporary tables as they were."""
import psycopg
from rig import case, connect

STAGING = "CREATE TEMP TABLE staging (amount int) ON COMMIT DELETE ROWS"


def books_after(f, ending):
    depot = f.add("depot")
    depot.run(["CREATE TABLE bookings (amount int)", "CREATE TABLE codes (code int UNIQUE DEFERRABLE INITIALLY DEFERRED)"])
    with connect(depot.port) as conn:
        conn.execute(STAGING)
        conn.execute(f"BEGIN; DROP TABLE IF EXISTS staging; {STAGING}; INSERT INTO codes VALUES (1), (1)")
        try:
            conn.execute(ending)
        except psycopg.errors.UniqueViolation:
            pass
        for amount in 10, 20, 30:
            conn.execute(f"BEGIN; INSERT INTO staging VALUES ({amount}); INSERT INTO bookings TABLE staging; COMMIT")
    found = [amount for amount, in depot.rows("SELECT amount FROM bookings ORDER BY 1")]
    f.expect(found == [10, 20, 30], f"as PostgreSQL: the bookings are {found}")


@case("wrong", "PLUG-5")
def temporary_table_is_still_emptied_after_the_commit_of_its_drop_has_failed(f):
    books_after(f, "COMMIT")


@case("held")
def temporary_table_is_still_emptied_after_its_drop_was_rolled_back(f):
    books_after(f, "ROLLBACK")
