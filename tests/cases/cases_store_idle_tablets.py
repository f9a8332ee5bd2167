"""A tablet that reaches no peer folds its loose rows once it has been idle for 3 s. These cases disturb it just then."""
import os
import random
import time
from pathlib import Path

import power
import psycopg
from rig import case, connect
from steps_store import READINGS, insert, log, segments, small_disk

ROWS, IDLE = 200_000, 3.5
ROUNDS = int(os.environ.get("IDLE_ROUNDS", 14))
TOTALS = "SELECT count(*), sum(id::bigint * mm) FROM readings"


class Crew:
    """Its commits are small, and too few to have the table folded while it works."""

    def __init__(self, f, node):
        self.f, self.node, self.rng = f, node, random.Random(f.opts.seed)
        self.model, self.next_id = dict.fromkeys(range(1, ROWS + 1), 0), ROWS + 1

    def commit(self, conn, size):
        ids, mm = self.rng.sample(range(ROWS // 2, self.next_id), size), self.rng.randrange(1, 99)
        match self.rng.randrange(4):
            case 0:
                conn.execute("DELETE FROM readings WHERE id = ANY(%s)", [ids])
                for it in ids:
                    self.model.pop(it, None)
            case 1:
                conn.execute(insert(self.next_id, self.next_id + size - 1, mm))
                self.model.update(dict.fromkeys(range(self.next_id, self.next_id + size), mm))
                self.next_id += size
            case _:
                conn.execute("UPDATE readings SET mm = mm + %s WHERE id = ANY(%s)", [mm, ids])
                self.model.update({it: self.model[it] + mm for it in ids if it in self.model})

    def work(self, commits, size=200):
        with connect(self.node.port) as conn:
            for _ in range(commits):
                self.commit(conn, size)

    def verify(self, node, after):
        wanted = len(self.model), sum(key * mm for key, mm in self.model.items())
        self.f.require((found := node.rows(TOTALS)[0]) == wanted, f"rows: {node.name} has {found} for {wanted} after {after}")
        indexed = node.one("SELECT count(*) FROM readings WHERE mm > 0")
        self.f.require(indexed == sum(it > 0 for it in self.model.values()), f"index: {node.name} has {indexed} after {after}")


def fleet_with_readings(f):
    depot, tablet = f.pair(*READINGS, "CREATE INDEX ON readings (mm)", insert(1, ROWS), flags=["--collect-every-ms", "200"])
    tablet.cut()
    tablet.stop()
    return depot, tablet, Crew(f, tablet)


def await_folding(tablet):
    """Returns as its first file appears, and tells whether it has."""
    rows, end = tablet.dir / "rows", time.monotonic() + IDLE + 3
    time.sleep(2.5)
    before = set(rows.glob("*.seg"))
    while (is_same := set(rows.glob("*.seg")) <= before) and time.monotonic() < end:
        time.sleep(0.001)
    return not is_same


def deliver(f, depot, tablet, crew):
    tablet.heal()
    tablet.state("SELECT siding.sync_now()")
    f.sync()
    crew.verify(depot, "the sync")
    f.agree(f.nodes, ["SELECT siding.fingerprint('1')"])
    f.expect("damaged" not in log(tablet) and "repair" not in log(tablet), "sound: the tablet has found damage, or was repaired")


@case("held")
def idle_tablet_keeps_its_rows_whatever_meets_its_folding(f):
    depot, tablet, crew = fleet_with_readings(f)
    disk, rng, met = power.Disk(power.build_library(f.dir), tablet.dir), crew.rng, 0
    disk.settle()
    tablet.env = disk.env
    tablet.start()
    for event in (["commits", "power", "vacuum", "snapshot", "stop", "link", "power"] * ROUNDS)[:ROUNDS]:
        crew.work(9)
        with connect(tablet.port) as held:
            if event == "snapshot":
                held.execute(f"BEGIN ISOLATION LEVEL {rng.choice(['REPEATABLE READ', 'SERIALIZABLE'])}")
                before = held.execute(TOTALS).fetchone()
            met += await_folding(tablet)
            time.sleep(rng.choice([0, 0.002, 0.01, 0.03]))
            if event == "commits":
                crew.work(30, 3)
            elif event == "vacuum":
                held.execute("VACUUM FULL")
            elif event == "snapshot":
                time.sleep(0.5)
                f.expect(held.execute(TOTALS).fetchone() == before, "snapshot: a second read differs")
                crew.commit(held, 2000)
                held.execute("COMMIT")
            elif event == "stop":
                tablet.stop()
                tablet.start()
            elif event == "power":
                tablet.kill()
                disk.cut_power(rng)
                tablet.start()
            else:
                first = rng.randrange(1, ROWS // 2 - 20_000)
                depot.rows(f"UPDATE readings SET note = 'seen' WHERE id >= {first} AND id % 5 = 0")
                deliver(f, depot, tablet, crew)
                tablet.cut()
                tablet.stop()
                tablet.start()
        crew.verify(tablet, event)
    f.expect(met >= ROUNDS // 2, f"set-up: only {met} rounds met a folding")
    f.note(met, "rounds met a folding")
    deliver(f, depot, tablet, crew)


@case("held")
def idle_tablet_comes_to_rest_and_leaves_room_for_commits_on_a_nearly_full_disk(f):
    depot, tablet, crew = fleet_with_readings(f)
    with small_disk(f, tablet, 200) as disk:
        tablet.start()
        for free_mb in 150, 40, 14, 11:
            (disk / "filler").write_bytes(b"")
            room = os.statvfs(disk)
            (disk / "filler").write_bytes(bytes(max(0, room.f_bavail * room.f_frsize - (free_mb << 20))))
            try:
                crew.work(9)
                time.sleep(IDLE + 2)
                crew.work(5, 1)
            except psycopg.Error as error:
                f.expect(False, f"writes: with {free_mb} MB free, {error}")
            crew.verify(tablet, f"{free_mb} MB")
        (disk / "filler").unlink()
        crew.work(9)
        time.sleep(3 * IDLE)
        files, written = segments(tablet), Path(f"/proc/{tablet.proc.pid}/io").read_text().split()[3]
        time.sleep(2 * IDLE)
        f.note(int(Path(f"/proc/{tablet.proc.pid}/io").read_text().split()[3]) - int(written), "bytes written at rest")
        f.expect(segments(tablet) == files, "rests: it still writes segments")
        deliver(f, depot, tablet, crew)
        f.sound()
