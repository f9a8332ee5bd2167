"""A full depot is made a tablet while it has the only copy of photographs, and is then retired as the manual says."""
from cases_photos_retired_keepers import PHOTOS, is_refused
from rig import Profile, case, until
from steps_photos import ATTACH, MB, SCOPE, TABLE, delivered, take
from steps_sync import founder


def retire(f, *beforehand):
    office = founder(f, TABLE, SCOPE, ATTACH)
    old = f.add("old", [office])
    tablet = f.add("tablet", [old], (1,))
    f.settle()
    old.heal(Profile(1, 20, 0))
    take(tablet, PHOTOS, MB)
    assert until(lambda: delivered(tablet), 60)
    tablet.stop()
    office.run(["SELECT siding.revoke('tablet')", *beforehand])
    f.sync(old)
    if until(lambda: delivered(old), 10):
        is_refused(f, office, office)


@case("loss", "TOOLS-407")
def former_keeper_with_the_last_copies_is_retired_as_a_tablet(f):
    retire(f, "SELECT siding.set_scopes('old', ARRAY['1'])")


@case("held", "TOOLS-407")
def keeper_with_the_last_copies_that_stays_a_depot_is_spared(f):
    retire(f)
