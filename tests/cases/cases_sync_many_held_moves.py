"""A tablet that holds back the moves of many writers."""
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from link import FIELD
from rig import case, now, until
from steps_photos import SCOPE, TABLE, take
from steps_sync import DEFECTS


def tablet_holds_moves_back(f, starts):
    """Each start makes a new writer, so one restarted node on either side stands for a crew."""
    regions = tuple(range(1, 31))
    west = f.add("west")
    west.run([*DEFECTS, TABLE, SCOPE, "INSERT INTO defects SELECT i, 2 + i % 29, 'open' FROM generate_series(1, 12000) i", "INSERT INTO defects VALUES (0, 1, 'open')"])
    east = f.add("east", [west])
    writer, mover = f.add("writer", [west], regions), f.add("mover", [east], regions)
    tablet = f.add("tablet", [west, east], (1,))
    f.settle()
    east.cut(), tablet.links["east"].cut()
    keys, is_over = iter(range(100, 12000, 29)), threading.Event()

    def write():
        writer.rows("UPDATE defects SET note = md5(note) WHERE id < 30")

    def move():
        mover.rows("UPDATE defects SET region = 1 WHERE id >= %(key)s AND id < %(key)s + 29", {"key": next(keys)})

    def work_and_restart(node, work):
        for _ in range(starts):
            work(), node.stop(), node.start(wait=False), until(node.usable, 30, 0.01)
        node.sync()

    def keep_moving():
        while not is_over.wait(0.5):
            move()

    with ThreadPoolExecutor() as pool:
        list(pool.map(work_and_restart, [writer, mover], [write, move]))
        note = "SELECT note FROM defects WHERE id = 0"
        f.require(until(lambda: tablet.one(note) == writer.one(note), 30), "set-up: the tablet lacks the writes")
        pool.submit(keep_moving)
        try:
            tablet.heal(FIELD)
            f.require(until(lambda: tablet.rows("SELECT FROM siding.peers WHERE name = 'east' AND connected"), 30), "set-up: no connection")
            time.sleep(5)
            began, cpu = now(), tablet.usage()[0]
            take(tablet, range(20))
            is_delivered = until(lambda: west.one("SELECT count(*) FROM photos") == 20, 60)
            f.note(f"after {now() - began:.1f} s west has {west.one('SELECT count(*) FROM photos')} of 20, and the tablet has used {tablet.usage()[0] - cpu:.1f} s of CPU")
            f.expect(is_delivered, "delivered: the tablet's own work has not reached a connected depot in 60 s")
        finally:
            is_over.set()
    for node in f.nodes:
        node.kill()


@case("stuck", "TRACE-5")
def tablet_delivers_its_work_while_it_holds_back_the_moves_of_many_writers(f):
    """Its depots are apart. One has moved rows out of scopes in which the other has had writes, so the first one's batches are rightly held back."""
    tablet_holds_moves_back(f, 130)


@case("held")
def tablet_delivers_its_work_while_it_holds_back_the_moves_of_few_writers(f):
    tablet_holds_moves_back(f, 2)
