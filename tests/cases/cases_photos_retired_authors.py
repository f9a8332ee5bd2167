"""A depot is replaced, and the tablet that took photographs meanwhile is retired. Both follow the manual."""
from cases_photos_retired_keepers import PHOTOS, is_refused
from rig import Profile, case, until
from steps_photos import ATTACH, MB, SCOPE, TABLE, delivered, siding, take
from steps_sync import founder


def replace_the_depot(f, earlier, later):
    old = founder(f, TABLE, SCOPE, ATTACH, name="old")
    tablet = f.add("tablet", [old], (1,))
    take(tablet, earlier, MB)
    new = f.add("new", [old], start=False)
    new.heal(Profile(1, 20, 0))
    new.enrol()
    take(tablet, later, MB)
    f.require(until(lambda: delivered(tablet), 120), "set-up: the photographs have not reached a depot")
    tablet.stop()
    old.rows("SELECT siding.revoke('tablet')")
    f.sync(new)
    if earlier or "attachment" not in siding(f, "status", "--data", new.dir).stdout:
        is_refused(f, new, new)


@case("loss", "TOOLS-300")
def last_keeper_of_a_retired_tablets_later_photographs_is_spared(f):
    replace_the_depot(f, [], PHOTOS)


@case("held", "TOOLS-300")
def last_keeper_of_a_retired_tablets_earlier_photographs_is_spared(f):
    replace_the_depot(f, PHOTOS, [])
