"""A transaction runs at the isolation level that it shows."""
import psycopg
from rig import case, connect


def reads_twice_after(f, statement):
    depot = f.add("depot")
    depot.run(["CREATE TABLE defects (id int)"])
    with connect(depot.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT step")
        try:
            conn.execute(statement)
        except psycopg.errors.ActiveSqlTransaction:
            pass  # As in PostgreSQL.
        conn.execute("ROLLBACK TO step")
        level, = conn.execute("SHOW transaction_isolation").fetchone()
        first, = conn.execute("SELECT count(*) FROM defects").fetchone()
        depot.run(["INSERT INTO defects VALUES (1)"])
        second, = conn.execute("SELECT count(*) FROM defects").fetchone()
    f.expect(first == second, f"one snapshot: a {level} transaction counts {first} and then {second}")


@case("wrong", "PLUG-7")
def transaction_stays_serializable_after_another_level_is_rolled_back(f):
    reads_twice_after(f, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED")


@case("held")
def transaction_stays_serializable_after_read_only_is_rolled_back(f):
    reads_twice_after(f, "SET TRANSACTION READ ONLY")
