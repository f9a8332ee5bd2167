"""A tablet whose `blobs` is on a disk of its own gives up cached attachments to make room for its crew's."""
import shutil

from cases_store_linked_folders import link, mounted
from rig import case, until
from steps_crews import leave_free
from steps_photos import ATTACH, MB, PROMPT, SCOPE, TABLE, digest, local, read, take


def photograph_after_browsing(f, is_all_there):
    """The crew has looked at 30 MB of the depot's photographs. Something else then leaves 3 MB of the disk, and they take one of 5."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=PROMPT)
    take(depot, range(15), 2 * MB)
    f.settle()
    tablet.stop()
    (tablet.dir / "blobs").mkdir(exist_ok=True)
    with mounted(tablet, f.dir / "disk") as disk:
        if is_all_there:
            shutil.move(tablet.dir, disk / "data")
            tablet.dir.symlink_to(disk / "data")
        else:
            link(tablet, "blobs", disk)
        tablet.start()
        f.require(all(read(tablet, row) == digest(row, 2 * MB) for row in range(15)), "set-up: a photograph cannot be read")
        leave_free(disk, 3 * MB)
        insert = "INSERT INTO photos VALUES (100, 1, '', repeat('x', 5000000)::bytea)"
        is_taken = until(lambda: not tablet.state(insert), 25, 1)
        f.expect(is_taken, f"gives them up: the photograph is still refused after 25 s, and {local(tablet)} of the depot's are cached")


@case("stuck", "CRAMP-3")
def tablet_gives_up_cached_attachments_when_the_disk_that_blobs_links_to_is_full(f):
    photograph_after_browsing(f, False)


@case("held")
def tablet_gives_up_cached_attachments_when_the_disk_that_its_folder_links_to_is_full(f):
    photograph_after_browsing(f, True)
