"""A full tablet gives up its copies of attachments, but none that it wrote and that is not yet safe."""
from cases_store_cached_photos import own_disk, take_all_but
from rig import answer, case, until
from steps_photos import ATTACH, MB, SCOPE, TABLE, delivered, digest, local, read, take
from steps_sync import back_up, restore


@case("held", "PEER-1")
def full_tablet_keeps_what_only_it_and_one_depot_have(f):
    """Three of its photographs have reached the depot since the backup, and three have not. The depot is then restored."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH)
    take(depot, range(100, 130), MB)
    with own_disk(f, tablet, 150) as disk:
        take(tablet, range(3), MB)
        f.require(until(lambda: delivered(tablet), 60), "set-up: the first photographs are not delivered")
        back_up(f, depot)
        tablet.rows("SELECT siding.fetch_attachments('photos')")
        take(tablet, range(3, 6), MB)
        f.require(until(lambda: delivered(tablet), 60), "set-up: the next photographs are not delivered")
        tablet.cut()
        take(tablet, range(6, 9), MB)
        take_all_but(disk, 100_000)
        tablet.kill()
        tablet.start()
        f.expect(until(lambda: local(tablet) <= 9, 30, 0.5), f"evicts: the tablet still has {local(tablet)}")

        restore(f, depot)
        tablet.heal()
        f.sync()
        for row in range(9):
            f.expect(until(lambda row=row: read(depot, row) == digest(row, MB), 30, 0.5), f"kept: photograph {row} is {read(depot, row)}")
        f.expect(read(tablet, 100) == digest(100, MB), f"fetches-again: {read(tablet, 100)}")
        f.expect(not (listed := answer(depot, "SELECT kind FROM siding.conflicts")), f"unlisted: {listed}")
