"""Taking rights from a tablet while the disk of its peer is full."""
from contextlib import suppress

from rig import answer, case, until
from steps_store import comes_back, small_disk
from steps_sync import DEFECTS, behind, bulk, comes_to, founder, listening


def fill(f, node, disk, region):
    with suppress(OSError):
        (disk / "filler").write_bytes(bytes(60 << 20))
    f.require(any(node.state(bulk(region, 20_000, 20_000 * n)) for n in range(1, 20)), "set-up: the disk is not full")
    f.require(comes_back(node, 60), f"set-up: the {node.name} does not answer")


def refuses_one(f, node):
    return comes_to(f, "shut-out", node, "SELECT count(shut_out) FROM siding.nodes", [("1",)])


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
            fill(f, depot, disk, 2)
        other.rows("SELECT siding.revoke('tablet')")
        f.note("revoking on the depot itself:", depot.state("SELECT siding.revoke('tablet')"))
        until(lambda: answer(depot, "SELECT count(shut_out) FROM siding.nodes") == [("1",)], 10)
        lost.start().sync(15)
        f.expect(not (found := answer(lost, "SELECT note FROM defects")), f"reads-nothing: the revoked tablet has {found}")


@case("hole", "TOOLS-103")
def depot_with_a_full_disk_serves_a_revoked_tablet(f):
    """It goes on delivering, but takes a revocation neither from its operator nor from a connected depot."""
    revoke_beside_a_small_disk(f, True)


@case("held", "TOOLS-103")
def depot_with_room_refuses_a_revoked_tablet(f):
    revoke_beside_a_small_disk(f, False)


@case("hole", "TOOLS-103")
def revocation_on_a_full_disk_outlasts_a_crash_and_is_written_down_later(f):
    depot, lost = f.pair(*DEFECTS)
    lost.stop()
    depot.rows("INSERT INTO defects VALUES (1, 1, 'secret')")
    depot.stop()
    with small_disk(f, depot, 60) as disk:
        fill(f, depot.start(), disk, 2)
        f.expect((state := depot.state("SELECT siding.revoke('tablet')")) == "53100", f"not-confirmed: {state}")
        depot.kill()
        refuses_one(f, depot.start())
        refuses_one(f, lost.start())
        f.expect(not (found := answer(lost, "SELECT note FROM defects")), f"reads-nothing: the revoked tablet has {found}")
        lost.stop()
        (disk / "filler").unlink()
        f.require(until(lambda: not depot.state("DELETE FROM defects"), 60), "set-up: the depot takes no writes")
        f.add("later", [depot], (1,)).stop()
        depot.stop()
        (depot.dir / "restrictions").unlink()
        refuses_one(f, depot.start())


@case("hole", "TOOLS-103")
def full_tablet_hears_of_a_revocation_from_its_mate(f):
    depot = founder(f, *DEFECTS)
    hub = listening(f, "hub", [depot, listening(f, "mate", [depot], (1,))], (1,))
    lost = behind(f, "lost", depot, hub, (1,))
    f.settle()
    hub.links["depot"].cut()
    hub.stop()
    with small_disk(f, hub, 60) as disk:
        fill(f, hub.start(), disk, 1)
        depot.rows("SELECT siding.revoke('lost')")
        refuses_one(f, lost)


@case("hole", "TOOLS-103")
def depot_with_a_full_disk_serves_a_scope_that_was_taken_away(f):
    depot, tablet = f.pair(*DEFECTS, scopes=(1, 3))
    other = f.add("other", [depot])
    f.settle()
    tablet.stop()
    depot.run(["INSERT INTO defects VALUES (1, 1, 'secret')", "INSERT INTO defects VALUES (3, 3, 'open')"])
    depot.stop()
    with small_disk(f, depot, 60) as disk:
        fill(f, depot.start(), disk, 2)
        other.rows("SELECT siding.set_scopes('tablet', ARRAY['3'])")
        f.require(until(lambda: any((depot.dir / "restrictions").read_bytes()), 60), "hears: the depot has kept nothing")
        comes_to(f, "reads-its-own", tablet.start(), "SELECT note FROM defects", [("open",)])
        other.rows("SELECT siding.set_scopes('tablet', ARRAY['1', '3'])")
        (disk / "filler").unlink()
        comes_to(f, "given-back", tablet, "SELECT note FROM defects ORDER BY id", [("secret",), ("open",)])
