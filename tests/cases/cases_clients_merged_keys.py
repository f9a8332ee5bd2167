"""ON CONFLICT while a merge brings a row with the same key."""
import threading
import time

from rig import answer, case, connect, until


def upserts(f, action, is_rival_local=False):
    """Two sessions load the same list again and again. One of them is on the depot, unless both are on the tablet."""
    depot, tablet = f.pair("CREATE TABLE parts (id int PRIMARY KEY, note text)")
    states = []
    for turn in range(25):
        load = f"INSERT INTO parts SELECT i, 'x' FROM generate_series({turn} * 10000, {turn} * 10000 + 9999) i ON CONFLICT (id) {action}"
        rival = threading.Thread(target=(tablet if is_rival_local else depot).state, args=[load.replace("'x'", "'y'")])
        rival.start()
        states.append(tablet.state(load.replace("'x'", "md5(repeat('x', 8000 + i % 2))")))  # This one takes longer.
        rival.join()
    f.expect(not any(states), f"B1 D12: of {len(states)} upserts, these failed: {[*filter(None, states)]}")


@case("wrong", "P6-6")
def upsert_does_not_fail_on_a_key_that_a_merge_brings(f):
    upserts(f, "DO UPDATE SET note = excluded.note")


@case("wrong", "P6-6")
def insert_or_nothing_does_not_fail_on_a_key_that_a_merge_brings(f):
    upserts(f, "DO NOTHING")


@case("held")
def upsert_does_not_fail_on_a_key_that_a_local_session_brings(f):
    upserts(f, "DO UPDATE SET note = excluded.note", is_rival_local=True)


def upsert_that_waits(f, is_merged_meanwhile):
    """The wait for another key only widens the gap between the statement's two looks at its own key."""
    depot, tablet = f.pair("CREATE TABLE parts (code text UNIQUE, id int UNIQUE)")
    states = []
    upsert = threading.Thread(target=lambda: states.append(tablet.state("INSERT INTO parts VALUES ('a', 1) ON CONFLICT (id) DO NOTHING")))

    def merge():
        depot.rows("INSERT INTO parts VALUES ('z', 1)")
        f.sync()

    with connect(tablet.port) as other:
        other.execute("BEGIN; INSERT INTO parts VALUES ('a', 2)")
        is_merged_meanwhile or merge()
        upsert.start()
        time.sleep(2)
        is_merged_meanwhile and merge()
        other.execute("ROLLBACK")
    upsert.join()
    f.expect(states == [None], f"B1 D12: it got {states}")


@case("wrong", "P6-6")
def waiting_upsert_does_not_fail_on_a_key_that_a_merge_brings(f):
    upsert_that_waits(f, True)


@case("held")
def upsert_does_not_fail_on_a_key_that_a_merge_has_brought(f):
    upsert_that_waits(f, False)



@case("wrong", "P6-6")
def waiting_upsert_updates_a_merged_row_that_has_its_other_key_too(f):
    depot, tablet = f.pair("CREATE TABLE parts (place int UNIQUE, code text UNIQUE, id int UNIQUE, note text)")
    states = []
    sql = "INSERT INTO parts VALUES (7, 'a', 1, 'new') ON CONFLICT (id) DO UPDATE SET note = excluded.note"
    upsert = threading.Thread(target=lambda: states.append(tablet.state(sql)))
    with connect(tablet.port) as other:
        other.execute("BEGIN; INSERT INTO parts VALUES (7)")
        upsert.start()
        f.require(until(lambda: tablet.one("SELECT count(*) FROM pg_locks WHERE NOT granted"), 20, 0.05), "set-up: it does not wait")
        depot.rows("INSERT INTO parts VALUES (8, 'a', 1, 'old')")
        f.sync()
        other.execute("ROLLBACK")
    upsert.join()
    f.expect((states, rows := answer(tablet, "TABLE parts")) == ([None], [("8", "a", "1", "new")]), f"updates: it got {states}, and left {rows}")
    f.expect((state := tablet.state(sql.replace("1, 'new'", "2, 'new'"))) == "23505", f"other-keys-hold: it got {state}")
