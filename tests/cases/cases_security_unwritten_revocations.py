"""What becomes of a revocation that was called on a full disk."""
from cases_security_full_disks import fill, refuses_one
from rig import answer, case, until
from steps_store import log, small_disk
from steps_sync import DEFECTS, back_up, founder, regional_depot, siding


def reads_nothing(f, lost):
    lost.start()
    until(lambda: lost.rows("SELECT note FROM defects") or lost.one("SELECT shut_out FROM siding.nodes WHERE is_local"), 60)
    f.expect(not (found := answer(lost, "SELECT note FROM defects")), f"reads-nothing: the revoked tablet has {found}")


def move_to_a_larger_disk(f, is_full):
    depot, lost = f.pair(*DEFECTS)
    lost.stop()
    depot.stop()
    with small_disk(f, depot, 60) as disk:
        depot.start()
        if is_full:
            fill(f, depot, disk, 2)
        state = depot.state("SELECT siding.revoke('tablet')")
        f.require(state == ("53100" if is_full else None), f"confirms: only with room, but got {state}")
        back_up(f, depot)
    depot.dir.unlink()
    siding(f, "restore", "--data", depot.dir, f"{depot.dir}.backup")
    depot.start().rows("INSERT INTO defects VALUES (1, 1, 'secret')")
    if state:
        depot.rows("SELECT siding.revoke('tablet')")
    reads_nothing(f, lost)


@case("hole", "TOOLS-230")
def backup_from_a_full_disk_lacks_its_revocation(f):
    move_to_a_larger_disk(f, True)


@case("held", "TOOLS-230")
def backup_of_a_depot_with_room_has_its_revocation(f):
    move_to_a_larger_disk(f, False)


def retire_the_revoker(f, is_full):
    office, lost = f.pair(*DEFECTS)
    small = f.add("small", [office])
    f.settle()
    lost.stop()
    small.stop()
    with small_disk(f, small, 60) as disk:
        f.sync(small.start())
        if is_full:
            fill(f, small, disk, 2)
        small.state("SELECT siding.revoke('tablet')")
        f.require(refuses_one(f, office), "set-up: the office has not heard")
        office.rows("SELECT siding.revoke('small', force => true)")
    office.rows("INSERT INTO defects VALUES (1, 1, 'secret')")
    until(lambda: not office.one("SELECT shut_out FROM siding.nodes WHERE name = 'tablet'"), 3)
    reads_nothing(f, lost)


@case("hole", "TOOLS-231")
def retiring_a_depot_with_a_full_disk_lets_in_the_tablet_that_it_revoked(f):
    retire_the_revoker(f, True)


@case("held", "TOOLS-231")
def retiring_a_depot_with_room_leaves_its_revocation(f):
    retire_the_revoker(f, False)


def revoke_both_full_depots(f, is_full):
    first = founder(f, *DEFECTS, name="first")
    second = f.add("second", [first])
    hub = regional_depot(f, "hub", first, [], (2,))
    f.settle()
    for node in first, second, hub:
        node.stop()
    with small_disk(f, hub, 60) as disk:
        hub.start()
        if is_full:
            fill(f, hub, disk, 2)
        states = [hub.state(f"SELECT siding.revoke({arguments})") for arguments in ("'second', force => true", "'first'")]
        # The SQLSTATE would be the same if the guard were gone, since the depot is absent too.
        said = answer(hub, "SELECT siding.revoke('first')")
        f.expect(is_full or "is the last node that holds everything" in said, f"keeps-a-full-depot: the refusal is {said}")
        out = hub.rows("SELECT name FROM siding.nodes WHERE shut_out IS NOT NULL")
        wanted = (["53100", "55000"], []) if is_full else ([None, "55000"], [("second",)])
        f.expect((states, out) == wanted, f"keeps-a-full-depot: got {states}, and {out} are shut out")


@case("promise", "TOOLS-232")
def depot_with_a_full_disk_revokes_the_last_full_depot(f):
    revoke_both_full_depots(f, True)


@case("held", "TOOLS-232")
def depot_with_room_spares_the_last_full_depot(f):
    revoke_both_full_depots(f, False)


def join_on_a_revoked_depots_invite(f, is_full):
    office = founder(f, *DEFECTS)
    small, stolen = f.add("small", [office]), f.add("stolen", [office])
    f.settle()
    stolen.cut()
    small.stop()
    with small_disk(f, small, 60) as disk:
        f.sync(small.start())
        if is_full:
            fill(f, small, disk, 2)
        if small.state("SELECT siding.revoke('stolen', force => true)") == "53100":
            office.rows("SELECT siding.revoke('stolen', force => true)")
        f.require(refuses_one(f, office), "set-up: the office has not heard")
        office.rows("INSERT INTO defects VALUES (1, 1, 'secret')")
        guest = f.add("guest", [office], (1,), start=False)
        guest.invite = stolen.one("SELECT siding.create_invite(ARRAY['1'])")
        guest.start(wait=False)
        until(lambda: guest.usable() or "until this is mended" in log(guest), 60)
        found = answer(guest, "SELECT note FROM defects")
        guest.kill()
        f.expect(found != [("secret",)], "reads-nothing: a tablet that a revoked depot has invited has the secret")


@case("hole", "TOOLS-236")
def depot_that_was_revoked_on_a_full_disk_still_invites(f):
    join_on_a_revoked_depots_invite(f, True)


@case("held", "TOOLS-236")
def depot_that_was_revoked_with_room_invites_nobody(f):
    join_on_a_revoked_depots_invite(f, False)
