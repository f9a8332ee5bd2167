"""A crew goes on working while its tablet is moved from region to region."""
import random
import threading
import time

import psycopg

from rig import Profile, answer, case, connect, errors, until
from steps_region import head_office, regional, tablet_of, waits
from steps_sync import comes_to

SCHEMA = ["CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, n int NOT NULL DEFAULT 0, jpeg bytea)", "SELECT siding.set_scope_column('jobs', 'region')",
          "SELECT siding.set_merge('jobs', 'n', 'sum')", "SELECT siding.set_attachment('jobs', 'jpeg')", "CREATE TABLE notices (id int)",
          "INSERT INTO jobs (id, region) SELECT i, 1 + i % 3 FROM generate_series(1, 3000) i"]


class Crew(threading.Thread):
    """Each transaction adds to a row that the tablet shows, inserts one beside it, and writes a table that every node has."""

    def __init__(self, tablet, seed):
        super().__init__(daemon=True)
        self.tablet, self.draw, self.is_over, self.confirmed, self.refusals, self.empty = tablet, random.Random(seed), False, [], {}, 0

    def run(self):
        number = 10000
        while not self.is_over:
            number += 1
            try:
                with connect(self.tablet.port) as conn, conn.transaction():
                    rows = conn.execute("SELECT id, region FROM jobs WHERE id <= 12").fetchall()
                    if not rows:
                        self.empty += 1
                        raise psycopg.OperationalError
                    row, region = self.draw.choice(rows)
                    if not conn.execute("UPDATE jobs SET n = n + 1 WHERE id = %s", [row]).rowcount:
                        raise psycopg.OperationalError
                    conn.execute("INSERT INTO jobs VALUES (%s, %s, 0, %b)", [number, region, self.draw.randbytes(20000) if number % 5 == 0 else None])
                    time.sleep(self.draw.choice([0, 0, 0.2]))
                    conn.execute("INSERT INTO notices VALUES (%s)", [number])
                self.confirmed.append(number)
            except psycopg.Error as e:
                self.refusals[e.sqlstate] = self.refusals.get(e.sqlstate, 0) + 1
            time.sleep(0.05)


@case("held", "USER-1")
def work_of_a_tablet_that_is_moved_at_random_all_arrives(f):
    draw = random.Random(f.opts.seed)
    is_regional, moves_rows = draw.random() < 0.5, draw.random() < 0.5
    office = head_office(f, *SCHEMA)
    peers = [regional(f, "east", office, (1, 2)), regional(f, "west", office, (2, 3))] if is_regional else [office]
    tablet = tablet_of(f, "tablet", office, peers, (1,))
    f.settle()
    crew, regions, steps = Crew(tablet, f.opts.seed), [1], []
    crew.start()
    for number in range(30):
        step = draw.choice(["move", "move", "report", "report", "row", "cut", "heal", "slow", "kill"])
        if step == "move":
            regions = sorted(draw.sample([1, 2, 3], draw.choice([1, 1, 2])))
            office.rows("SELECT siding.set_scopes('tablet', %s::text[])", [[*map(str, regions)]])
        elif step == "report":
            office.rows(f"INSERT INTO jobs VALUES ({5000 + number}, {draw.randrange(1, 4)}); INSERT INTO notices VALUES ({5000 + number})")
        elif step == "row" and moves_rows:
            office.state(f"UPDATE jobs SET region = 1 + region % 3 WHERE id = {draw.randrange(1, 10)}")
        elif step == "cut":
            tablet.cut()
        elif step == "kill":
            tablet.kill()
            tablet.start()
        else:
            tablet.heal(Profile(1, 100, 0) if step == "slow" else Profile(100, 1, 0))
        steps.append(regions if step == "move" else step)
        time.sleep(draw.choice([0, 0.3, 1]))
    crew.is_over = True
    crew.join()
    f.note(f"{is_regional=} {moves_rows=} {len(crew.confirmed)=} {crew.refusals=} {crew.empty=} {steps}")
    tablet.heal(Profile(100, 1, 0))
    comes_to(f, "moves", tablet, "SELECT DISTINCT region FROM jobs ORDER BY 1", [(str(it),) for it in regions])
    f.require(f.sync() and until(lambda: tablet.one("SELECT siding.reached_depot()"), 30), f"delivers: {waits(tablet)} {errors(office)}")
    f.sync()
    arrived = {number for number, in office.rows("SELECT id FROM jobs WHERE id > 10000")}
    f.expect(arrived >= set(crew.confirmed), f"kept: {set(crew.confirmed) - arrived} are lost")
    comes_to(f, "whole", office, "SELECT sum(n), (SELECT count(*) FROM notices WHERE id > 10000) FROM jobs", [(str(len(arrived)),) * 2], 10)
    comes_to(f, "photographs", office, "SELECT count(md5(jpeg)) FROM jobs", [(str(sum(it % 5 == 0 for it in arrived)),)], 20)
    f.agree([office, tablet], [f"SELECT id, region, n FROM jobs WHERE region = ANY (ARRAY{regions}) ORDER BY 1"], 10)
    f.expect(moves_rows or not crew.empty, f"never-empty: {crew.empty} times")
    f.expect(not answer(office, "TABLE siding.conflicts"), "no-false-conflict: something is listed")
    f.sound()
