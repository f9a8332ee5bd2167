"""Ways in which a connected keeper is revoked, without force, before its successor has the photographs."""
from rig import LAN, Profile, case, until
from steps_photos import ATTACH, MB, SCOPE, TABLE, local, read, set_mode, siding, take
from steps_retirement import revoke_after_a_backup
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
    state = revoke_after_a_backup(f, revoker, new)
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


def add_third(f, *peers):
    third = f.add("third", list(peers), flags=["--attachments-mb", "1"])
    f.settle()
    return third


@case("loss", "TOOLS-235")
def depot_that_keeps_no_attachments_revokes_the_last_keeper(f):
    old, new = old_and_new(f, PHOTOS)
    third = add_third(f, old)
    assert read(third, 0) == read(old, 0)
    is_refused(f, third, new)
    f.expect(third.state("SELECT siding.revoke('old', force => true)") != "55000", "forced: it is still refused")


@case("held", "TOOLS-235")
def depot_that_keeps_no_attachments_revokes_a_later_keeper(f):
    old, new = old_and_new(f, [0])
    new.stop()
    third = f.add("third", [old, new], flags=["--attachments-mb", "1"])
    assert read(third, 0) == read(old, 0)
    new.start()
    f.sync()
    f.expect((state := revoke_after_a_backup(f, third, old, "new")) is None, f"revokes: it gave {state}")


@case("held", "TOOLS-235")
def depot_that_keeps_no_attachments_revokes_a_keeper_of_none(f):
    old, _ = old_and_new(f, [])
    add_third(f, old).rows("SELECT siding.revoke('old')")


@case("loss", "TOOLS-235")
def third_depot_that_reaches_only_the_successor_revokes_the_last_keeper(f):
    old, new = old_and_new(f, PHOTOS)
    is_refused(f, add_third(f, new), new)


@case("loss", "TOOLS-235")
def third_keeper_that_reaches_only_the_successor_revokes_the_last_keeper(f):
    _, new = old_and_new(f, PHOTOS)
    is_refused(f, f.add("third", [new]), new)


@case("loss", "TOOLS-235")
def successor_revokes_the_last_keeper_while_that_is_switched_off(f):
    old, new = old_and_new(f, PHOTOS)
    old.stop()
    restart(new)
    is_refused(f, new, new)
    new.rows("SELECT siding.revoke('old', force => true)")


@case("held", "TOOLS-235")
def successor_with_every_photograph_revokes_a_keeper_that_is_switched_off(f):
    """It takes force, since the successor cannot know that it has every one."""
    old, new = old_and_new(f, [0, 1])
    new.heal(LAN)
    f.require(until(lambda: local(new) == 2, 60), "set-up: the photographs have not come")
    old.stop()
    restart(new)
    is_refused(f, new, new)
    new.rows("SELECT siding.revoke('old', force => true)")
