"""The room that bulk changes and silent peers take on a disk."""
import subprocess
import time

from rig import Profile, answer, case, errors, expected_failure, until
from steps_sizes import NOTES
from steps_store import small_disk

READINGS = ["CREATE TABLE readings (id int PRIMARY KEY, region int NOT NULL, mm int, note text)", "CREATE INDEX ON readings (mm)",
            "SELECT siding.set_scope_column('readings', 'region')"]


def whole_folder_mb(node):
    return int(subprocess.run(["du", "-smL", node.dir], capture_output=True, text=True).stdout.split()[0])


def bulk_change_for_a_tablet(f, change, times, writer="depot", rows=300_000):
    f.opts.tablet_cache_mb = "256"
    depot, tablet = f.pair(NOTES, *READINGS)
    {"depot": depot, "tablet": tablet}[writer].run(
        [f"INSERT INTO readings SELECT i, 1, i % 1000, md5(i::text) FROM generate_series({i}, {i + 49_999}) i" for i in range(0, rows, 50_000)])
    f.settle()
    time.sleep(5)
    tablet.stop()
    tablet.start()
    tablet.stop()
    folder = whole_folder_mb(tablet)
    depot.run([change, "INSERT INTO notes VALUES (1)"])
    with small_disk(f, tablet, folder * times):
        tablet.start()
        has_come = until(lambda: answer(tablet, "SELECT count(*) FROM notes") == [("1",)], 60, 0.5)
        f.expect(has_come, f"converges: with a folder of {whole_folder_mb(tablet)} MB on a disk of {folder * times}, the tablet gets nothing: {errors(tablet)}")
        if has_come:
            found = answer(tablet, "SELECT * FROM siding.check()")
            f.expect(not found, f"siding.check: the tablet is not sound: {found}")
        tablet.stop()


@expected_failure
@case("stuck", "BRINK-3")
def tablet_on_the_recommended_disk_takes_a_move_of_its_rows(f):
    """The disk has four times the tablet's folder. The depot gives its rows to another region, and then inserts a row elsewhere."""
    bulk_change_for_a_tablet(f, "UPDATE readings SET region = 2", 4)


@expected_failure
@case("stuck", "BRINK-3")
def tablet_on_the_recommended_disk_takes_the_drop_of_a_table(f):
    """The same, but the depot drops the table, which the tablet has filled."""
    bulk_change_for_a_tablet(f, "DROP TABLE readings", 4, "tablet")


@case("held")
def tablet_on_the_recommended_disk_takes_an_update_of_its_rows(f):
    """The same, but the depot updates a column of each row."""
    bulk_change_for_a_tablet(f, "UPDATE readings SET mm = mm + 1", 4)


@case("held")
def tablet_on_a_far_larger_disk_takes_a_move_of_its_rows(f):
    """The move, on a disk of twenty times the folder."""
    bulk_change_for_a_tablet(f, "UPDATE readings SET region = 2", 20)


def updates_of_other_regions(f, visit, visits=7):
    """The depot's disk has five times its folder. After each of the calls of visit(), it updates three regions that no tablet holds."""
    depot = f.add("depot", flags=["--history-days", "0"])
    note = "md5(i::text) || md5(i || 'a') || md5(i || 'b')"
    depot.run([*READINGS, f"INSERT INTO readings SELECT i, i % 10, 0, {note} FROM generate_series(1, 300000) i"])
    time.sleep(3)
    depot.stop()
    depot.start()
    depot.stop()
    folder = whole_folder_mb(depot)
    with small_disk(f, depot, folder * 5):
        depot.start()
        states, sizes = set(), []
        for n in range(visits):
            visit(f.add(f"tablet-{n}", [depot], (n % 7,), start=False))
            states |= {depot.state(f"UPDATE readings SET mm = mm + 1 WHERE region IN (7, 8, 9) AND id % 3 = {part % 3}") for part in range(6)}
            time.sleep(5)
            sizes.append(whole_folder_mb(depot))
            if states != {None}:
                break
        f.note(f"the folder of {folder} MB went through {sizes}")
        f.expect(states == {None}, f"costs-nothing: after {len(sizes)} tablets, the depot's updates of other regions got {states - {None}}")
        for tablet in f.nodes[1:]:
            if tablet.proc:
                tablet.kill()


def downloading(link):
    def visit(tablet):
        tablet.heal(link)
        tablet.enrol(wait=False)
        time.sleep(3)
    return visit


def leaving(tablet):
    tablet.enrol().sync()
    tablet.cut()


@case("stuck", "BRINK-5")
def tablets_that_lose_their_signal_leave_a_depot_its_disk(f):
    """One after another, tablets that are in sync go out of reach, while other regions are updated."""
    updates_of_other_regions(f, leaving, 14)


@case("stuck", "BRINK-5")
def slow_downloads_leave_a_depot_its_disk(f):
    """One after another, tablets begin to fetch a tenth of the depot's rows over slow links, while other regions are updated."""
    updates_of_other_regions(f, downloading(Profile(0.1, 100, 0)), 14)


@case("held")
def tablets_that_stay_in_sync_leave_a_depot_its_disk(f):
    """The same with quick links that stay up."""
    updates_of_other_regions(f, downloading(Profile(100, 20, 0)))
