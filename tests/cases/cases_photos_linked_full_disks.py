"""Attachments on a depot whose `rows` or `blobs` link to a disk that is nearly full."""
import shutil
import time

from cases_store_linked_folders import link, mounted
from rig import case, expected_failure, until
from steps_crews import leave_free
from steps_photos import ATTACH, MB, PROMPT, SCOPE, TABLE, files, take
from steps_sync import founder


def delete_to_make_room(f, is_all_there):
    depot = founder(f, TABLE, SCOPE, ATTACH, flags=PROMPT)
    take(depot, range(15), 2 * MB)
    depot.stop()
    with mounted(depot, f.dir / "disk") as disk:
        if is_all_there:
            shutil.move(depot.dir, disk / "data")
            depot.dir.symlink_to(disk / "data")
        else:
            link(depot, "blobs", disk)
        depot.start()
        leave_free(disk, 3 * MB)
        time.sleep(2)
        depot.rows("DELETE FROM photos")
        insert = "INSERT INTO photos VALUES (100, 1, '', repeat('x', 5000000)::bytea)"
        is_taken = until(lambda: not depot.state(insert), 20, 1)
        f.expect(is_taken, f"makes room: all photographs are deleted, {len(list((depot.dir / 'blobs').rglob('*')))} files stay, and a new one gets {depot.state(insert)}")


@expected_failure
@case("stuck", "HINGE-2")
def lone_depot_makes_room_by_a_delete_when_the_disk_of_blobs_is_full(f):
    delete_to_make_room(f, False)


@case("held")
def lone_depot_makes_room_by_a_delete_when_its_only_disk_is_full(f):
    delete_to_make_room(f, True)


def fetch_beside_rows(f, free):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=PROMPT)
    depot.stop()
    with mounted(depot, f.dir / "disk") as disk:
        link(depot, "rows", disk)
        leave_free(disk, free)
        depot.start()
        time.sleep(2)
        take(tablet, [1])
        f.require(until(lambda: depot.one("SELECT count(*) FROM photos"), 15), "set-up: the row has not come")
        f.expect(until(lambda: files(depot), 15), "fetches: the depot does not take the photograph, though the disk of blobs has room")


@case("stuck", "HINGE-1")
def depot_whose_disk_of_rows_is_nearly_full_takes_attachments(f):
    fetch_beside_rows(f, 9 * MB)


@case("held")
def depot_whose_disk_of_rows_has_room_takes_attachments(f):
    fetch_beside_rows(f, 100 * MB)
