"""An application keeps calling siding.reached_depot() while photographs that a peer has deleted are delivered."""
from rig import case, connect, until
from steps_photos import ATTACH, SCOPE, TABLE, delivered, files, set_mode, take
from steps_strict import restart

PHOTOS = range(300)


def deliver_deleted_photographs(f, is_watched):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH)
    set_mode(tablet, "rows")
    take(tablet, PHOTOS, 2000)
    f.sync()
    depot.run(["DELETE FROM photos"])
    f.sync()
    restart(depot)  # Or for some seconds it still wants the bytes as those of living rows.
    delivered(tablet)
    set_mode(tablet, "all")
    if not is_watched:
        until(lambda: not list(tablet.dir.glob("blobs/kept/*")), 60)
    with connect(tablet.port) as conn:
        is_done = until(lambda: conn.execute("SELECT siding.reached_depot()").fetchone()[0], 30, 0.001)
    f.expect(is_done, f"converges: reached_depot() stays false, and the depot has {len(files(depot))} of {len(PHOTOS)} files")


@case("stuck", "CORE-437")
def watched_delivery_of_deleted_photographs_ends(f):
    deliver_deleted_photographs(f, True)


@case("held", "CORE-437")
def unwatched_delivery_of_deleted_photographs_ends(f):
    deliver_deleted_photographs(f, False)
