"""A copy of a tablet's folder takes a photograph, delivers only the row, and is lost."""
import shutil

from rig import case, until
from steps_photos import ATTACH, SCOPE, TABLE, count, set_mode, take

LOST = "SELECT kind, row_data->>'id' FROM siding.conflicts"


def lose_a_clone(f, joins_again):
    """Gives the depots, the tablet and the key that it has shared."""
    depot = f.add("depot")
    depot.run([TABLE, SCOPE, ATTACH])
    other = f.add("other", [depot])
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    key = tablet.one("SELECT key FROM siding.nodes WHERE is_local")
    tablet.stop()
    clone = f.add("clone", [other], (1,), start=False)
    shutil.copytree(tablet.dir, clone.dir)
    tablet.enrol() if joins_again else tablet.start()
    set_mode(clone.start(), "rows")
    take(clone, [1])
    f.require(until(lambda: count(depot) and count(tablet), 60), "set-up: the row did not arrive")
    clone.kill()
    return [depot, other], tablet, key


def expect_listed(f, nodes):
    until(lambda: all(node.rows(LOST) for node in nodes), 90)
    for node in nodes:
        f.expect(node.rows(LOST) == [("incomplete", "1")], f"kept-or-listed: {node.name} lists {node.rows(LOST)}")


@case("held", "FAULT-1")
def photograph_of_a_lost_clone_is_listed_on_the_word_of_its_tablet(f):
    depots, tablet, _ = lose_a_clone(f, joins_again=False)
    expect_listed(f, [*depots, tablet])


@case("held", "FAULT-1")
def photograph_of_a_lost_clone_is_listed_once_its_key_is_revoked(f):
    """The tablet has a new key. The old one's node may only be offline, and would then still bring the photograph."""
    depots, tablet, key = lose_a_clone(f, joins_again=True)
    f.expect(not depots[0].rows(LOST), "listed-rightly: it is listed while its author is a member")
    depots[0].rows("SELECT siding.revoke(%s)", [key])
    expect_listed(f, [*depots, tablet])
