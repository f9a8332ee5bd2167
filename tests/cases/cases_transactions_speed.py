"""A trickle of merges does not slow a large write down by orders of magnitude."""
import threading

from rig import case, connect, now


def update_beside_a_trickle(f, key):
    depot, tablet = f.pair(f"CREATE TABLE readings (id int PRIMARY KEY, visit int, number int, mm int, UNIQUE ({key}))",
                           "INSERT INTO readings SELECT g, 1, g, 0 FROM generate_series(0, 100000) g")
    update = "UPDATE readings SET number = number + 1000000 WHERE id > 0"
    began = now()
    depot.run([update])
    alone = now() - began
    f.settle()
    done = threading.Event()

    def trickle():
        with connect(tablet.port) as conn:
            while not done.wait(0.02):
                conn.execute("UPDATE readings SET mm = mm + 1 WHERE id = 0")

    thread = threading.Thread(target=trickle)
    thread.start()
    began = now()
    state = depot.state(f"SET statement_timeout = '{3 + 6 * alone:.0f} s'; {update}")
    done.set()
    thread.join()
    f.note(f"{alone:.1f} s alone, {now() - began:.1f} s beside merges of another row")
    f.expect(state is None, f"ends: the update gave {state}")


@case("stuck", "CORE-27")
def large_update_of_part_of_a_unique_key_ends_beside_merges(f):
    update_beside_a_trickle(f, "visit, number")


@case("held", "CORE-27")
def large_update_of_a_whole_unique_key_ends_beside_merges(f):
    update_beside_a_trickle(f, "number")
