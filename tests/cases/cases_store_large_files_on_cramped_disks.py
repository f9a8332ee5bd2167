"""Compaction goes on, on a cramped disk, after one commit has left a large file in level 0."""
import random
import shutil
import time

from rig import case, until
from steps_store import READINGS, comes_back, count_files, folder_mb, insert, small_disk

ROWS = 50_000
INDEXES = [f"CREATE INDEX ON readings ({columns})" for columns in ("note", "mm, note", "region, note", "note, mm", "note, region", "region, mm, note")]


def rewrite(first, count):
    return f"UPDATE readings SET note = md5(random()::text) WHERE id BETWEEN {first} AND {first + count - 1}"


def updates_on_a_disk(f, rows_per_load):
    """The disk has 2.2 times the folder. No row is added on it, and none grows."""
    depot = f.add("depot", flags=["--cache-mb", "256", "--history-days", "0"])
    depot.run([*READINGS, *INDEXES, *(insert(i, i + rows_per_load - 1) for i in range(1, ROWS, rows_per_load))])
    time.sleep(4)
    depot.stop()
    folder, r = folder_mb(depot), random.Random(f.opts.seed)
    with small_disk(f, depot, round(2.2 * folder)) as disk:
        depot.start()

        def is_taken(update):
            return until(lambda: comes_back(depot, 20) and not depot.state(update), 15, 0.5)
        stuck_at = next((n for n in range(120) if not is_taken(rewrite(r.randrange(1, ROWS - 1000), 1000))), None)
        f.note(f"the folder went from {folder:.0f} MB to {folder_mb(depot):.0f} in {count_files(depot)} files, with {shutil.disk_usage(disk).free >> 20} free")
        f.expect(stuck_at is None, f"recovers: update {stuck_at} is still refused after 15 s")


@case("stuck", "CRAMP-1")
def depot_on_twice_its_folder_compacts_after_a_load_in_one_commit(f):
    updates_on_a_disk(f, ROWS)


@case("held")
def depot_on_twice_its_folder_compacts_after_a_load_in_many_commits(f):
    updates_on_a_disk(f, 2000)
