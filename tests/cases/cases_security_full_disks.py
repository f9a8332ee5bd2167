"""Revoking a tablet while a depot's disk is full."""
from contextlib import suppress

from rig import answer, case, expected_failure, until
from steps_store import comes_back, small_disk
from steps_sync import DEFECTS, bulk


def revoke_beside_a_small_disk(f, is_full):
    depot, lost = f.pair(*DEFECTS)
    other = f.add("other", [depot])
    f.settle()
    lost.stop()
    depot.rows("INSERT INTO defects VALUES (1, 1, 'secret')")
    depot.stop()
    with small_disk(f, depot, 60) as disk:
        depot.start()
        f.sync(other)
        if is_full:
            with suppress(OSError):
                (disk / "filler").write_bytes(bytes(60 << 20))
            f.require(any(depot.state(bulk(2, 20_000, 20_000 * n)) for n in range(1, 20)), "set-up: the disk is not full")
            f.require(comes_back(depot, 60), "set-up: the depot does not answer")
        other.rows("SELECT siding.revoke('tablet')")
        f.note("revoking on the depot itself:", depot.state("SELECT siding.revoke('tablet')"))
        until(lambda: answer(depot, "SELECT count(shut_out) FROM siding.nodes") == [("1",)], 10)
        lost.start().sync(15)
        f.expect(not (found := answer(lost, "SELECT note FROM defects")), f"reads-nothing: the revoked tablet has {found}")


@expected_failure
@case("hole", "TOOLS-103")
def depot_with_a_full_disk_serves_a_revoked_tablet(f):
    """It goes on delivering, but takes a revocation neither from its operator nor from a connected depot."""
    revoke_beside_a_small_disk(f, True)


@case("held", "TOOLS-103")
def depot_with_room_refuses_a_revoked_tablet(f):
    revoke_beside_a_small_disk(f, False)
