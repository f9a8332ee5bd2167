"""A peer deletes a photograph whose only copy is on the keeper that wrote it."""
import time
from pathlib import Path

from cases_undo_moved_photos import DELETE, UNDO
from rig import case, until
from steps_photos import ATTACH, PROMPT, TABLE, digest, files, read, set_mode, take
from steps_store import small_disk
from steps_sync import founder


def undo_beside_a_keeper_that_wrote_it(f, ballast_mb):
    office = founder(f, TABLE, ATTACH, flags=PROMPT)
    author = f.add("author", [office], flags=PROMPT)
    f.settle()
    author.stop()
    with small_disk(f, author, 200) as disk:
        author.start()
        for node in office, author:
            set_mode(node, "rows")
        take(author, [1])
        f.sync()
        f.require(not files(office), "set-up: the office has the bytes")
        Path(disk, "ballast").write_bytes(bytes(ballast_mb << 20))
        office.run([DELETE])
        f.require(until(lambda: not author.rows("SELECT FROM photos"), 30), "set-up: the delete has not come")
        time.sleep(10)  # For the collector.
        Path(disk, "ballast").unlink()
        for node in office, author:
            set_mode(node, "all")
        office.run([UNDO])
        has_come = until(lambda: read(office, 1) == digest(1), 20)
        f.expect(has_come, f"undone: the office gives {read(office, 1)}, and the author has {len(files(author))} files")


@case("loss", "READ-1")
def nearly_full_keeper_keeps_its_only_copy_of_what_a_peer_deleted(f):
    undo_beside_a_keeper_that_wrote_it(f, 191)


@case("held", "READ-1")
def keeper_with_room_keeps_its_only_copy_of_what_a_peer_deleted(f):
    undo_beside_a_keeper_that_wrote_it(f, 0)
