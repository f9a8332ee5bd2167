"""Held batches on a depot that has a bad block."""
import time

from rig import answer, case, listed, until
from steps_crews import JOBS, fill
from steps_store import flip, log, segments
from steps_sync import comes_to, founder, listening


def depot_with_held_work(f):
    """It holds a destroyed tablet's work back for the other half of the foreman's transaction. The office and the foreman are down."""
    depot = founder(f, *JOBS, fill(1, 60000))
    office = f.add("office", [depot])
    foreman = listening(f, "foreman", [depot], (1, 2))
    tablet = f.add("tablet", [depot, foreman], (1,))
    f.settle()
    office.stop(), depot.stop(), foreman.cut()
    foreman.rows("INSERT INTO jobs VALUES (10, 1), (11, 2)")
    comes_to(f, "set-up", tablet, "SELECT id FROM jobs WHERE id = 10", [("10",)])
    foreman.stop(), foreman.heal()
    tablet.rows("UPDATE jobs SET note = 'done' WHERE id % 10 = 0")
    depot.start()
    tablet.rows("SELECT siding.sync_now()")
    comes_to(f, "set-up", depot, "SELECT name FROM siding.peers WHERE held_back", [("tablet",)])
    time.sleep(3)
    tablet.kill()
    return depot, office, foreman


def flip_a_bit(depot):
    path = segments(depot)[-1]
    flip(path, path.stat().st_size * 3 // 10)


def find_damage(f, depot):
    answer(depot, "SELECT count(note) FROM jobs")
    f.require(until(lambda: "is damaged" in log(depot), 30), "set-up: the damage was not found")


def has_the_work(f, depot):
    comes_to(f, "set-up", depot, "SELECT id FROM jobs WHERE id = 11", [("11",)])
    work = "SELECT count(*) FROM jobs WHERE note = 'done'"
    until(lambda: answer(depot, work) == [("6001",)], 10, 1)
    f.expect((found := answer(depot, work)) == [("6001",)], f"kept: the depot had 6,001 updates of the tablet's, and now has {found}; it lists {listed(depot)}")


def block_is_misread_for_a_while(f, is_merged_meanwhile):
    depot, _, foreman = depot_with_held_work(f)
    flip_a_bit(depot)
    if is_merged_meanwhile:
        foreman.start()
        f.require(until(lambda: "is damaged" in log(depot), 30), "set-up: the merge has not met the damage")
        time.sleep(1)
        foreman.stop()
    else:
        find_damage(f, depot)
    depot.stop()
    flip_a_bit(depot)
    depot.start(), foreman.start()
    has_the_work(f, depot)


@case("loss", "SHUNT-15")
def held_work_of_a_lost_tablet_outlasts_a_merge_that_misreads_a_block(f):
    block_is_misread_for_a_while(f, is_merged_meanwhile=True)


@case("held")
def held_work_of_a_lost_tablet_outlasts_a_query_that_misreads_a_block(f):
    block_is_misread_for_a_while(f, is_merged_meanwhile=False)


@case("loss", "SHUNT-16")
def held_work_of_a_lost_tablet_outlasts_a_repair_of_the_depot(f):
    depot, office, foreman = depot_with_held_work(f)
    flip_a_bit(depot)
    find_damage(f, depot)
    office.start()
    f.require(until(lambda: "salvaged the rows" in log(depot), 60), "set-up: the depot was not mended")
    foreman.start()
    has_the_work(f, depot)
