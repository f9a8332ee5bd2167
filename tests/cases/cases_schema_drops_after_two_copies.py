"""A client's copy misses a tablet's write, and the depot notices a later copy or query before the table is dropped."""
import time

from fleet import connect
from rig import case, listed


def missed_by_a_clients_copy(f):
    depot, tablet = f.pair("CREATE TABLE notes (id int PRIMARY KEY, body text)", "INSERT INTO notes VALUES (1, 'fine'), (2, 'fine')",
                           "CREATE TABLE remarks (id int PRIMARY KEY, body text)", "CREATE TABLE migrations (name text)")
    for row in depot.rows("TABLE notes"):
        depot.rows("INSERT INTO remarks VALUES (%s, %s)", row)
    tablet.rows("UPDATE notes SET body = 'broken rail' WHERE id = 1")
    f.sync()
    return depot, tablet


def expect_an_entry(f, depot):
    f.sync()
    entries = listed(depot)
    f.expect("removed" in str(entries) or "broken rail" in str(entries), f"listed: no table has the write, and the depot lists {entries}")


def drop_after(f, sql):
    depot, _ = missed_by_a_clients_copy(f)
    depot.run([sql])
    depot.run(["DROP TABLE notes"])
    expect_an_entry(f, depot)


@case("loss", "CORE-272")
def drop_after_a_copy_of_the_keys_alone_leaves_an_entry(f):
    drop_after(f, "CREATE TABLE migrated AS SELECT id FROM notes")


@case("loss", "CORE-272")
def drop_after_a_rewrite_of_the_column_leaves_an_entry(f):
    drop_after(f, "ALTER TABLE notes ALTER body TYPE text USING body || id")


@case("held", "CORE-272")
def drop_after_a_copy_of_another_tables_keys_leaves_an_entry(f):
    drop_after(f, "CREATE TABLE migrated AS SELECT id FROM remarks")


def drop_after_a_second_write(f, query):
    depot, tablet = missed_by_a_clients_copy(f)
    time.sleep(1.1)  # For a second, a look-up is taken to have seen no more than the last query.
    with connect(depot.port) as session:
        session.execute(query)
        session.execute("INSERT INTO migrations VALUES ('drop notes')")
        tablet.rows("UPDATE notes SET body = 'loose bolt' WHERE id = 2")
        f.sync()
        session.execute("DROP TABLE notes")
    expect_an_entry(f, depot)


@case("loss", "CORE-272")
def drop_after_a_look_up_of_one_row_leaves_an_entry(f):
    drop_after_a_second_write(f, "SELECT * FROM notes WHERE id = 2")


@case("held", "CORE-272")
def drop_after_a_look_up_in_another_table_leaves_an_entry(f):
    drop_after_a_second_write(f, "SELECT * FROM remarks WHERE id = 2")
