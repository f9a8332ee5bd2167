"""A depot whose `rows` is on a disk of its own frees the files that it keeps for silent peers."""
import shutil
import time

from cases_store_linked_folders import link, mounted
from rig import case
from steps_crews import leave_free
from steps_store import READINGS, folder_mb, log
from steps_sync import founder


def tablets_leave_one_by_one(f, is_all_there):
    """The disk has five times the rows. Each tablet holds one row, and then every other row is updated."""
    depot = founder(f, *READINGS, flags=["--history-days", "0"])
    note = " || ".join(f"md5(i || '{n}')" for n in range(16))
    depot.rows(f"INSERT INTO readings SELECT i, least(i, 2), 0, {note} FROM generate_series(1, 30000) i")
    tablets = [f.add(f"tablet-{n}", [depot], (1,)) for n in range(7)]
    f.settle()
    depot.stop()
    with mounted(depot, f.dir / "disk") as disk:
        if is_all_there:
            shutil.move(depot.dir, disk / "data")
            depot.dir.symlink_to(disk / "data")
        else:
            link(depot, "rows", disk)
        leave_free(disk, int(4 * folder_mb(depot) * 2**20))
        depot.start()
        states, sizes = set(), [round(folder_mb(depot))]
        for tablet in tablets:
            depot.rows("UPDATE readings SET mm = mm + 1 WHERE id = 1")
            tablet.sync(10)
            tablet.cut()
            states |= {depot.state(f"UPDATE readings SET mm = mm + 1 WHERE region = 2 AND id % 3 = {part}") for part in range(3)}
            time.sleep(5)
            sizes.append(round(folder_mb(depot)))
            if states != {None}:
                break
        f.note(f"the rows took {sizes} MB, and connections were ended {log(depot).count('far behind, to free')} times")
        f.expect(states == {None}, f"costs-nothing: the depot's updates got {states - {None}}")
        for tablet in tablets:
            tablet.kill()


@case("stuck", "CRAMP-2")
def silent_tablets_leave_a_depot_the_disk_that_its_rows_link_to(f):
    tablets_leave_one_by_one(f, False)


@case("held")
def silent_tablets_leave_a_depot_the_disk_that_its_whole_folder_links_to(f):
    tablets_leave_one_by_one(f, True)
