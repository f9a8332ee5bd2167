"""Tablets are wiped the moment that their work is called safe, while the depots behind them change and fail."""
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import LAN, Profile, case, errors, until
from steps_photos import ATTACH, TABLE, digest, read, take
from steps_region import JOBS, is_placed, is_safe, jobs, regional, waits

SIZE, JOBS_IN_A_REGION, REGIONS = 40_000, 2000, (1, 2, 3)
SCHEMA = [*JOBS, f"INSERT INTO jobs SELECT i, 1 + i % 3 FROM generate_series(1, {3 * JOBS_IN_A_REGION}) i",
          TABLE.replace(" NOT NULL", ""), ATTACH, "SELECT siding.set_scope_column('photos', 'region', nulls => 'everywhere')",
          "CREATE TABLE logs (id int, region int NOT NULL)"]


def work_and_wipe(f, office, tablet, keys, done):
    """Each life joins, checks its first answer, and works. Returns the keys of all that was called safe."""
    region, safe = tablet.scopes[0], []
    while not done.is_set():
        tablet.invite = office.one(f"SELECT siding.create_invite(ARRAY['{region}'])")
        f.require(until(tablet.enrol(wait=False).usable, 180, 0.01), f"joins: {tablet.name}: {getattr(tablet, 'refusal', None)}")
        f.expect((found := jobs(tablet, region)) == JOBS_IN_A_REGION, f"first-copy: {tablet.name} first answers {found} jobs")
        own, shared = next(keys), next(keys)
        take(tablet, [own], SIZE, region)
        take(tablet, [shared], SIZE, None)
        tablet.rows(f"INSERT INTO logs VALUES ({own}, {region}), ({shared}, {region})")
        if not until(lambda: is_safe(tablet), 180, 0.005):
            f.require(False, f"delivers: {tablet.name}: {waits(tablet)}")
        tablet.kill()
        safe += [own, shared]
        done.wait(1)
    return safe


def change_the_depots(f, office, depots):
    dice = random.Random(f.opts.seed)
    for fault in dice.sample(["kill", "cut", "promote", "reassign", "withdraw"] * 2 + ["rule"], 11):
        depot = dice.choice(depots)
        f.note(fault, depot.name)
        if fault == "kill":
            depot.kill()
            time.sleep(dice.uniform(0, 5))
            depot.start()
        elif fault == "cut":
            depot.cut()
            time.sleep(dice.uniform(1, 5))
            depot.heal()
        else:
            office.rows({
                "promote": f"SELECT siding.set_all_scopes('{depot.name}')",
                "reassign": f"SELECT siding.set_scopes('{depot.name}', ARRAY['{dice.choice(REGIONS)}'])",
                "withdraw": "UPDATE photos SET region = 9 WHERE region IS NULL",
                "rule": "SELECT siding.set_scope_column('logs', 'region', freeze => true)",
            }[fault])
        time.sleep(dice.uniform(0.5, 3))


@case("loss")
def nothing_is_lost_when_tablets_are_wiped_beside_changing_depots(f):
    office = f.add("office")
    office.run(SCHEMA)
    depots = []
    for number, region in enumerate([*REGIONS, 1]):
        depots.append(regional(f, f"depot-{number}", office, (region,), through=[office, *depots], advertises=False))
    office.rows("SELECT siding.set_copies(2, '3 seconds')")
    f.require(until(lambda: is_placed(office, REGIONS, 2), 60), "set-up: not placed")
    f.settle()
    for depot in depots:
        depot.links["office"].heal(Profile(0.3, 100, 0))
    # The last is a visitor.
    tablets = [f.add(f"tablet-{region}", [depots[place]], (region,), start=False) for region, place in zip(REGIONS, (0, 1, 3))]
    for tablet in tablets:
        tablet.peers = []  # The head office invites it.

    keys, done = itertools.count(), threading.Event()
    with ThreadPoolExecutor() as pool:
        crews = [pool.submit(work_and_wipe, f, office, tablet, keys, done) for tablet in tablets]
        try:
            change_the_depots(f, office, depots)
        finally:
            done.set()
            for depot in depots:
                depot.heal(LAN)
    safe = sorted(key for crew in crews for key in crew.result())

    def lost():
        logged = {key for key, in office.rows("SELECT id FROM logs")}
        here = {key for key, in office.rows("SELECT id FROM photos")}
        return [key for key in safe if key not in logged & here or read(office, key) != digest(key, SIZE)]
    f.note(f"{len(safe) // 2} tablets were wiped")
    f.expect(until(lambda: not lost(), 90, 1), f"kept: the head office lacks {lost()}; {errors(office)}")
    # A wiped tablet is never coming back, and the other checks are for a fleet at rest.
    for tablet in tablets:
        office.rows(f"SELECT siding.revoke('{tablet.name}')")
        f.nodes.remove(tablet)
    f.settle()
