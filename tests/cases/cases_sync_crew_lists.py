"""A crew's tablets are given each other's addresses, and no depot's."""
from fleet import free_port
from rig import case, until
from steps_sync import DEFECTS, TWO_DEFECTS, behind, listening


def sync_through_a_mate(f, names_itself):
    depot = f.add("depot", start=False)
    depot.flags = ["--advertise", f"127.0.0.1:{depot.sync_port}"]
    depot.enrol().run([*DEFECTS, TWO_DEFECTS])
    tablet = behind(f, "tablet", depot, listening(f, "mate", [depot], (1,)), (1,))
    f.settle()
    tablet.stop()
    tablet.sync_port = free_port()
    tablet.flags = ["--peer", f"127.0.0.1:{tablet.sync_port}"] * names_itself
    tablet.start()
    has_called = until(lambda: tablet.rows("SELECT FROM siding.peers WHERE name = 'depot' AND connected"), 25)
    f.require(tablet.rows("SELECT FROM siding.peers WHERE name = 'mate' AND connected"), "set-up: the mate does not answer")
    f.expect(not has_called, "calls-only-its-peers: the tablet has called the depot, although its mate answers")


@case("promise", "TOOLS-142")
def tablet_that_is_in_its_own_list_calls_a_depot_beside_its_mate(f):
    sync_through_a_mate(f, True)


@case("held", "TOOLS-142")
def tablet_with_a_mate_calls_no_depot(f):
    sync_through_a_mate(f, False)
