"""The only depot is restored, and a connected tablet has the photographs that were taken since its backup."""
from rig import case, listed, until
from steps_photos import ATTACH, SCOPE, TABLE, back_up, local, restore, take


def restore_beside_a_tablet(f, is_by_depot):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH)
    assert back_up(f, depot).returncode == 0
    take(depot if is_by_depot else tablet, range(3))
    f.sync()
    assert tablet.one("SELECT siding.fetch_attachments('photos')") == 3
    restore(f, depot)
    f.sync()
    f.expect(until(lambda: local(depot) == 3, 25), f"fetched: the depot has {local(depot)}, the tablet {local(tablet)}, and {len(listed(depot))} are listed")


@case("loss", "TOOLS-412")
def restored_keeper_lists_as_lost_what_a_connected_tablet_has_cached(f):
    restore_beside_a_tablet(f, is_by_depot=True)


@case("held", "TOOLS-412")
def restored_keeper_fetches_what_a_connected_tablet_has_written(f):
    restore_beside_a_tablet(f, is_by_depot=False)
