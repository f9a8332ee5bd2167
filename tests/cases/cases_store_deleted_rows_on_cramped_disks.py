"""A node on a cramped disk gets the room of its deleted rows back."""
import base64
import random
import shutil
import time

from rig import case, until
from steps_store import READINGS, comes_back, folder_mb, small_disk

ROWS = 2400


def replaced_reports(f, rows_per_load):
    """Each row has 12 kB, and the disk 1.7 times the folder. Nearly all rows are deleted, and as many are then inserted."""
    depot = f.add("depot", flags=["--cache-mb", "32", "--history-days", "0"])
    r = random.Random(f.opts.seed)

    def insert(first, count):
        return "INSERT INTO readings VALUES " + ", ".join(f"({i}, 1, 0, '{base64.b64encode(r.randbytes(9000)).decode()}')" for i in range(first, first + count))
    depot.run([*READINGS, *(insert(i, rows_per_load) for i in range(0, ROWS, rows_per_load))])
    time.sleep(2)
    depot.stop(), depot.start(), depot.stop()
    folder = folder_mb(depot)
    with small_disk(f, depot, round(1.7 * folder)) as disk:
        depot.start().rows("DELETE FROM readings WHERE id >= 100")
        time.sleep(5)

        def is_taken(statement):
            return until(lambda: comes_back(depot, 20) and not depot.state(statement), 15, 0.5)
        stuck_at = next((n for n in range(0, ROWS - 100, 10) if not is_taken(insert(ROWS + n, 10))), None)
        f.note(f"the folder went from {folder:.0f} MB to {folder_mb(depot):.0f}, with {shutil.disk_usage(disk).free >> 20} free")
        if stuck_at is not None:
            f.note(f"deleting the new rows too gets {depot.state(f'DELETE FROM readings WHERE id >= {ROWS}')}, and VACUUM FULL {depot.state('VACUUM FULL')}")
        f.expect(stuck_at is None, f"recovers: {ROWS - 100} rows were deleted, and only {stuck_at} new ones fit")


@case("stuck", "CRAMP-4")
def cramped_depot_gets_back_the_room_of_wide_rows_from_small_commits(f):
    replaced_reports(f, 10)


@case("held")
def cramped_depot_gets_back_the_room_of_wide_rows_from_one_commit(f):
    replaced_reports(f, ROWS)
