"""Ways in which a connected keeper is revoked, without force, before its successor has the photographs."""
from rig import Profile, case
from steps_photos import ATTACH, MB, SCOPE, TABLE, local, set_mode, siding, take
from steps_strict import restart
from steps_sync import founder

PHOTOS = range(30)  # They need 4 minutes on the link.


def old_and_new(f, earlier):
    old = founder(f, TABLE, SCOPE, ATTACH, name="old")
    take(old, earlier, MB)
    new = f.add("new", [old], start=False)
    new.heal(Profile(1, 20, 0))
    return old, new.enrol()


def is_refused(f, revoker, new):
    state = revoker.state("SELECT siding.revoke('old')")
    f.expect(state == "55000", f"kept: the revocation gave {state}, and the only keeper left has {local(new)} of {len(PHOTOS)} photographs")


@case("loss", "TOOLS-234")
def photographs_written_on_the_old_depot_during_its_replacement_go_with_it(f):
    """Its applications go on writing until they are moved. No other node has their bytes."""
    old, new = old_and_new(f, [])
    take(old, PHOTOS, MB)
    f.sync()
    if "attachment" not in siding(f, "status", "--data", new.dir).stdout:
        is_refused(f, new, new)


@case("loss", "TOOLS-235")
def successor_that_syncs_only_rows_revokes_the_last_keeper(f):
    _, new = old_and_new(f, PHOTOS)
    set_mode(new, "rows")
    restart(new)
    f.sync()
    is_refused(f, new, new)


@case("held", "TOOLS-235")
def restarted_successor_spares_the_last_keeper_of_earlier_photographs(f):
    _, new = old_and_new(f, PHOTOS)
    restart(new)
    f.sync()
    is_refused(f, new, new)
