"""Rows move between scopes all the time, while every node writes and reads. Each case also says how long nodes waited."""

import random
import threading
import time

import psycopg
from link import FIELD, WAN
from rig import answer, case, connect, errors, now, until
from steps_sync import founder, regional_depot

PAIRS = 300
SECONDS = 60
SCHEMA = ["CREATE TABLE halves (id int PRIMARY KEY, pair int NOT NULL, region int NOT NULL, note text)",
          "CREATE INDEX ON halves (pair)", "SELECT siding.set_scope_column('halves', 'region')",
          f"INSERT INTO halves SELECT i, i / 2, i / 3 % 3 + 1, 'new' FROM generate_series(0, {2 * PAIRS - 1}) i"]
TORN = "SELECT pair FROM halves GROUP BY pair HAVING count(DISTINCT note) > 1"
IS_WAITING = "SELECT count(*) FROM siding.peers WHERE last_error LIKE '%rows that have moved%'"


class Client(threading.Thread):
    """Updates both rows of a pair twice a second, moves a row now and then, and keeps looking for a pair whose rows differ."""

    def __init__(self, node, moves_a_second):
        super().__init__(daemon=True)
        self.node, self.moves_a_second, self.random = node, moves_a_second, random.Random(node.name)
        self.torn, self.failures, self.reads, self.waits, self.moves = [], [], [], [], 0
        self.start()

    def run(self):
        with connect(self.node.port) as conn:
            end, last, waiting_since = now() + SECONDS, now(), None
            while (began := now()) < end:
                elapsed, last = began - last, began
                try:
                    self.torn += conn.execute(TORN).fetchall()
                    self.reads.append(now() - began)
                    self.write(conn, elapsed)
                except psycopg.Error as error:
                    self.failures.append(error.sqlstate)
                if conn.execute(IS_WAITING).fetchone()[0]:
                    waiting_since = waiting_since or began
                elif waiting_since:
                    self.waits.append(now() - waiting_since)
                    waiting_since = None
                time.sleep(0.02)
            self.waits += [now() - waiting_since] if waiting_since else []

    def write(self, conn, elapsed):
        if self.random.random() < 2 * elapsed:
            conn.execute("UPDATE halves SET note = %s WHERE pair = (SELECT pair FROM halves GROUP BY pair HAVING count(*) = 2 ORDER BY random() LIMIT 1)",
                         [str(self.random.random())])
        if self.random.random() < self.moves_a_second * elapsed:
            source, target = self.random.sample(self.node.scopes, 2)
            moved = conn.execute("UPDATE halves SET region = %s WHERE id = (SELECT id FROM halves WHERE region = %s ORDER BY random() LIMIT 1)", [target, source])
            self.moves += moved.rowcount


def spread(seconds):
    seconds = sorted(seconds) or [0]
    return f"median {seconds[len(seconds) // 2] * 1000:.0f} ms, longest {seconds[-1] * 1000:.0f} ms"


def rows_move_under_load(f, has_office):
    """Three tablets have one region, and three have two and each move a row every 3 s. Their links have a round trip of 60 ms."""
    office, ring, tablets = founder(f, *SCHEMA), [], []
    for region in 1, 2, 3:
        both = (region, region % 3 + 1)
        if not has_office:
            ring.append(regional_depot(f, f"depot{region}", office, ring, both))
        tablets += [f.add(f"tablet{region}-{len(scopes)}", [office, *ring[-1:]], scopes) for scopes in (both[:1], both)]
    f.settle()
    for tablet in tablets:
        tablet.heal(FIELD)
    for depot in ring:
        depot.heal(WAN)
    if not has_office:
        office.stop()
    depots = ring or [office]
    clients = [Client(node, 1 / 3 if node in tablets and len(node.scopes) > 1 else 0) for node in tablets + depots]
    for client in clients:
        client.join()
        f.expect(not client.torn, f"whole: {client.node.name} showed half of the pairs {set(client.torn)}")
        f.expect(client.reads and not client.failures, f"served: {client.node.name} failed with {set(client.failures)}")
    for tablet in tablets:
        query = f"SELECT md5(string_agg(halves::text, '' ORDER BY id)) FROM halves WHERE region = ANY(ARRAY{list(tablet.scopes)})"
        is_alike = until(lambda tablet=tablet, query=query: answer(tablet, query) == answer(tablet.peers[-1], query), 60)
        f.expect(is_alike, f"converges: {tablet.name} differs from its depot, and says {errors(tablet)}")

    waits = [wait for client in clients[:len(tablets)] for wait in client.waits]
    reads = [read for client in clients[len(tablets):] for read in client.reads]
    slow = [read for read in reads if read > 0.015]
    f.note(f"{sum(client.moves for client in clients)} moves. Tablets held back {len(waits)} times, {sum(waits) / SECONDS / len(tablets):.1%} of the time:",
           f"{spread(waits)}. Of {len(reads)} queries on depots, {len(slow)} took over 15 ms: {spread(slow)}.")


@case("wrong", "SYNC-19")
def rows_move_under_load_at_a_full_depot(f):
    """All tablets call one full depot."""
    rows_move_under_load(f, has_office=True)


@case("wrong", "SYNC-19")
def rows_move_under_load_without_the_head_office(f):
    """Each tablet calls one of three regional depots."""
    rows_move_under_load(f, has_office=False)
