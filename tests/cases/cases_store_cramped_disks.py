"""Nodes that go on with little room, or with the documented room and tablets on poor links."""
import random
import shutil
import threading
import time

from rig import Profile, answer, case, errors, until
from steps_store import READINGS, folder_mb, insert, log, small_disk
from steps_sync import founder

TOTALS = "SELECT region, count(*), sum(mm) FROM readings GROUP BY 1 ORDER BY 1"


def never_restarted(f, *nodes):
    restarted = [node.name for node in nodes if "restarting" in log(node)]
    f.expect(not restarted, f"stays-up: {restarted} restarted")


@case("stuck", "LEFT-18")
def node_whose_disk_shrinks_and_grows_compacts_with_no_restart(f):
    """Its indexes are most of the folder. Something else leaves it less than that free, gives the room back and takes it again."""
    depot = f.add("depot", flags=["--cache-mb", "64", "--history-days", "0"])
    depot.run([*READINGS, "CREATE INDEX ON readings (note)", "CREATE INDEX ON readings (mm, note)"])
    depot.stop()
    r, rows, states = random.Random(f.opts.seed), 150_000, []
    with small_disk(f, depot, 300) as disk:
        depot.start().run([insert(i, i + 29_999) for i in range(1, rows, 30_000)])
        time.sleep(5)
        total, folder = depot.one("SELECT sum(mm) FROM readings"), folder_mb(depot)
        for is_cramped in [True, False, True]:
            (disk / "other").write_bytes(b"")
            if is_cramped:
                (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - int(folder * 0.8 * 2**20)))
            for _ in range(60 if is_cramped else 15):
                first = r.randrange(1, rows - 2000)
                states.append(depot.state(f"UPDATE readings SET mm = mm + 1, note = md5(random()::text) WHERE id BETWEEN {first} AND {first + 1999}"))
                time.sleep(0.5 if states[-1] else 0)
        f.note(f"{len(states) - states.count(None)} updates failed; the folder went from {folder:.0f} MB to {folder_mb(depot):.0f}")
        f.expect(set(states) <= {None, "53100"} and None in states[-5:], f"recovers: the updates got {set(states)}, and the last {states[-5:]}")
        never_restarted(f, depot)
        (disk / "other").unlink()
        depot.kill()
        depot.start()
        found, expected = depot.one("SELECT sum(mm) FROM readings"), int(total) + 2000 * states.count(None)
        f.expect(int(found) == expected, f"durable: the sum is {found}, and not {expected}")
        f.expect(not (found := answer(depot, "SELECT * FROM siding.check()")), f"siding.check: {found}")


def fleet_on_the_documented_disk(f, regions, rows):
    depot = founder(f, *READINGS, flags=["--history-days", "0"])
    note = "md5(i::text) || md5(i || 'a') || md5(i || 'b')"
    depot.rows(f"INSERT INTO readings SELECT i, i % {regions}, 0, {note} FROM generate_series(1, {rows}) i")
    time.sleep(3)
    depot.stop()
    depot.start()
    depot.stop()
    return depot, int(4 * folder_mb(depot)) + 1


@case("stuck", "BRINK-5")
def slow_downloads_finish_while_a_depot_on_the_documented_disk_is_rewritten(f):
    """Four first copies begin one after another. The depot never stops updating, in their regions too."""
    depot, disk_mb = fleet_on_the_documented_disk(f, 20, 150_000)
    with small_disk(f, depot, disk_mb):
        depot.start()
        states, done = set(), threading.Event()

        def update():
            part = 0
            while not done.wait(0.1):
                part += 1
                states.add(depot.state(f"UPDATE readings SET mm = mm + 1 WHERE id % 7 = {part % 7} AND (region > 9 OR id < 2000)"))
        (writer := threading.Thread(target=update)).start()
        try:
            tablets = []
            for n in range(4):
                tablets.append(tablet := f.add(f"tablet-{n}", [depot], (n,), start=False))
                tablet.heal(Profile(0.2, 100, 0))
                tablet.enrol(wait=False)
                time.sleep(4)
            is_whole = lambda tablet: answer(tablet, "SELECT count(*) FROM readings") == [("7500",)]  # noqa: E731
            f.expect(until(lambda: all(map(is_whole, tablets)), 180, 1), f"converges: {[(t.name, errors(t)) for t in tablets if not is_whole(t)]}")
        finally:
            done.set()
            writer.join()
        f.note(f"connections were ended {log(depot).count('far behind, to free')} times")
        f.expect(states == {None}, f"costs-nothing: the depot's updates got {states}")
        never_restarted(f, depot)
        for tablet in tablets:
            tablet.kill()


@case("stuck", "BRINK-5")
def tablets_deliver_to_depots_on_the_documented_disk_while_they_keep_losing_their_signal(f):
    """Each of five tablets rewrites its region again and again, and is cut off at random. One of the two depots is killed half way."""
    first, disk_mb = fleet_on_the_documented_disk(f, 5, 100_000)
    second = f.add("second", [first.start()])
    tablets = [f.add(f"tablet-{n}", [first, second], (n,)) for n in range(5)]
    f.settle()
    first.stop(), second.stop()
    r, rounds = random.Random(f.opts.seed), 8
    with small_disk(f, first, disk_mb), small_disk(f, second, disk_mb):
        first.start(), second.start()
        for number in range(rounds):
            for tablet in tablets:
                tablet.rows("UPDATE readings SET mm = mm + 1")
                victim = r.choice(tablets)
                victim.cut() if r.random() < 0.4 else victim.heal()
            if number == rounds // 2:
                first.kill()
        first.start()
        for tablet in tablets:
            tablet.heal()
        expected = [(str(n), "20000", str(20_000 * rounds)) for n in range(5)]
        for depot in first, second:
            f.expect(until(lambda: answer(depot, TOTALS) == expected, 90, 0.5), f"converges: {depot.name} has {answer(depot, TOTALS)}; {errors(depot)}")  # noqa: B023
        f.note([(depot.name, log(depot).count("far behind, to free"), log(depot).count("could not store")) for depot in (first, second)])
        never_restarted(f, first, second, *tablets)
        for tablet in tablets:
            tablet.kill()
