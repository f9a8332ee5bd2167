"""A transaction that updates rows one by one takes time in proportion to them, also beside merges."""
import threading

from rig import case, expected_failure, now

ROWS = 30000


def renumber(f, key):
    depot, tablet = f.pair(f"CREATE TABLE findings (id int PRIMARY KEY, visit int, number int, n int, UNIQUE ({key}))",
                           f"INSERT INTO findings SELECT g, 1, g, 0 FROM generate_series(0, {ROWS}) g")
    done = threading.Event()

    def trickle():
        while not done.wait(0.01):
            tablet.run(["UPDATE findings SET n = n + 1 WHERE id = 0"])
    writer, began = threading.Thread(target=trickle), now()
    writer.start()
    try:
        state = depot.state(f"SET statement_timeout = '20s'; DO $$ BEGIN FOR i IN 1..{ROWS} LOOP "
                            "UPDATE findings SET number = -i WHERE visit = 1 AND number = i; END LOOP; END $$")
    finally:
        done.set()
        writer.join()
    f.note(f"{now() - began:.1f} s, beside {tablet.one('SELECT n FROM findings WHERE id = 0')} commits")
    f.expect(not state, f"ends: the loop fails with {state}")


@expected_failure
@case("stuck", "CORE-64")
def loop_over_part_of_a_key_ends_beside_merges(f):
    renumber(f, "visit, number")


@case("held", "CORE-64")
def loop_over_a_whole_key_ends_beside_merges(f):
    renumber(f, "number")
