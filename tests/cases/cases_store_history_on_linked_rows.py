"""The history takes "a twentieth of the disk", also if `rows` links to a small disk."""
import shutil

from cases_store_linked_folders import link, mounted
from rig import case, expected_failure, until
from steps_crews import leave_free
from steps_sync import founder

UPDATE = "UPDATE notes SET body = (SELECT string_agg(md5(random()::text || id || n), '') FROM generate_series(1, 30) n)"


def overwrite(f, is_all_there):
    """The table has 2 MB, and 60 MB are free."""
    depot = founder(f, "CREATE TABLE notes (id int PRIMARY KEY, body text)", "INSERT INTO notes SELECT n, '' FROM generate_series(1, 2000) n")
    depot.stop()
    with mounted(depot, f.dir / "disk") as disk:
        if is_all_there:
            shutil.move(depot.dir, disk / "data")
            depot.dir.symlink_to(disk / "data")
        else:
            link(depot, "rows", disk)
        leave_free(disk, 60 << 20)
        depot.start()
        for turn in range(60):
            if not until(lambda: not depot.state(UPDATE), 10, 1):
                count = depot.one("SELECT count(*) FROM siding.history")
                f.expect(False, f"bounded: update {turn} gets {depot.state(UPDATE)} for 10 s, with {count} entries in the history")
                break


@expected_failure
@case("stuck", "HINGE-3")
def history_leaves_room_on_the_disk_that_rows_links_to(f):
    overwrite(f, False)


@case("held")
def history_leaves_room_on_the_disk_that_the_folder_links_to(f):
    overwrite(f, True)
