"""A tablet that is still in the fleet has let go of its photographs, and the only keeper that has them is revoked without force."""
from rig import LAN, Profile, case, until
from steps_photos import ATTACH, MB, SCOPE, TABLE, back_up, local, restore, siding, take
from steps_retirement import revoke_after_a_backup
from steps_sync import founder

PHOTOS = range(30)
SLOW = Profile(1, 20, 0)  # The photographs need 4 minutes on it.
NO_ROOM = ["--attachments-mb", "0"]


def take_and_evict(f, old, tablet, is_backed_up=True):
    take(tablet, PHOTOS, MB)
    f.require(until(lambda: local(old) == len(PHOTOS), 60), "set-up: the photographs have not reached the depot")
    if is_backed_up:
        assert back_up(f, old).returncode == 0
    assert until(lambda: local(tablet) == 0, 60)


def is_spared(f, new):
    """The operator revokes the old depot on the new one, once its status has no warning of attachments."""
    f.sync(new)
    has_warned = until(lambda: "attachment" in siding(f, "status", "--data", new.dir).stdout, 5)
    state = revoke_after_a_backup(f, new, new)
    f.expect(state == "55000", f"kept: warned {has_warned}, the revocation gave {state}, and the only keeper left has {local(new)} of {len(PHOTOS)}")


def old_and_tablet(f):
    old = founder(f, TABLE, SCOPE, ATTACH, name="old")
    return old, f.add("tablet", [old], (1,), NO_ROOM)


def add_new(f, old, flags=()):
    new = f.add("new", [old], flags=flags, start=False)
    new.heal(SLOW)
    return new.enrol()


def make_keeper(node):
    node.stop()
    node.flags = []
    node.start()


@case("loss", "TOOLS-400")
def last_keeper_of_later_photographs_that_their_author_has_evicted_is_spared(f):
    """The old depot's nightly backup falls within its replacement."""
    old, tablet = old_and_tablet(f)
    new = add_new(f, old)
    take_and_evict(f, old, tablet)
    is_spared(f, new)


@case("loss", "TOOLS-400")
def depot_that_becomes_a_keeper_spares_the_last_one(f):
    """All the photographs are earlier than the keeper, but not than its scopes."""
    old, tablet = old_and_tablet(f)
    new = add_new(f, old, NO_ROOM)
    take_and_evict(f, old, tablet)
    make_keeper(new)
    is_spared(f, new)


@case("loss", "TOOLS-400")
def restored_keeper_spares_the_one_with_the_photographs_since_its_backup(f):
    old, tablet = old_and_tablet(f)
    new = add_new(f, old)
    new.heal(LAN)
    assert back_up(f, new).returncode == 0
    take_and_evict(f, old, tablet, is_backed_up=False)
    new.heal(SLOW)
    restore(f, new)
    is_spared(f, new)


@case("held", "TOOLS-400")
def depot_that_joined_after_the_photographs_and_becomes_a_keeper_spares_the_last_one(f):
    old, tablet = old_and_tablet(f)
    take_and_evict(f, old, tablet)
    new = add_new(f, old, NO_ROOM)
    make_keeper(new)
    is_spared(f, new)


@case("loss", "TOOLS-400")
def keeper_of_evicted_photographs_is_revoked_while_it_is_switched_off(f):
    old, tablet = old_and_tablet(f)
    new = add_new(f, old, NO_ROOM)
    take_and_evict(f, old, tablet)
    f.sync(new)
    old.stop()
    make_keeper(new)
    f.expect(revoke_after_a_backup(f, new, new) == "55000", f"kept: the only keeper left has {local(new)} of {len(PHOTOS)}")
