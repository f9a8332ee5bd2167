"""Late writes of a moved row that no depot may apply. Each is kept in siding.conflicts."""

from cases_schema_forwarded_claims import RULE, TABLE, old_copy, wait_for_move
from rig import case, until
from steps_strict import revert_disk, snapshot_disk
from steps_sync import comes_to, founder, listening

LATE = "UPDATE p SET note = 'late'"


def stays_listed(f, depot):
    comes_to(f, "listed", depot, "SELECT row_data->>'note' FROM siding.conflicts", [("late",)], 20)
    f.expect(not until(lambda: depot.rows("SELECT note FROM p") != [(None,)], 6), f"not-applied: the row is {depot.rows('TABLE p')}")
    comes_to(f, "stays-listed", depot, "SELECT row_data->>'note' FROM siding.conflicts", [("late",)], 0)


def write_beside_a_mate(f):
    """An old copy of a tablet gives its write to a mate. Neither knows that the row has moved."""
    depot = founder(f, *TABLE, "INSERT INTO p VALUES (1, 1, 0)")
    mate = listening(f, "mate", [depot], (1,))
    tablet = f.add("tablet", [depot, mate], (1,))
    f.settle()
    for node in tablet, mate:
        snapshot_disk(node)
    depot.rows(RULE)
    wait_for_move(f, depot)
    for node in tablet, mate:
        node.links["depot"].cut()
        revert_disk(node)
    mate.start()
    tablet.start().rows(LATE)
    comes_to(f, "set-up", mate, "SELECT note FROM p", [("late",)])
    return depot, mate, tablet


@case("held", "LIMIT-12")
def late_write_that_a_mate_carries_is_listed_until_its_author_has_heard(f):
    """A limit if the author never does, since the mate could have made the write up."""
    depot, mate, tablet = write_beside_a_mate(f)
    tablet.kill()
    mate.heal()
    stays_listed(f, depot)
    tablet.start()
    comes_to(f, "applied", depot, "SELECT note FROM p", [("late",)])


@case("held", "LIMIT-12")
def late_write_stays_listed_if_its_author_is_revoked(f):
    depot, mate, tablet = write_beside_a_mate(f)
    tablet.stop()
    mate.heal()
    stays_listed(f, depot)
    mate.cut()
    depot.rows("SELECT siding.revoke('tablet')")
    tablet.start()
    f.require(until(lambda: tablet.rows("SELECT FROM siding.scope_rules"), 60), "set-up: the author has not heard of the move")
    mate.heal()
    f.sync(mate)
    stays_listed(f, depot)


@case("held", "LIMIT-12")
def late_write_stays_listed_if_its_author_lacks_the_scope_and_joins_after_the_move(f):
    depot, tablet = old_copy(f, 3, "SELECT siding.revoke('tablet')")
    tablet.rows(LATE)
    tablet.stop()
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    tablet.heal()
    f.sync(tablet.start())
    stays_listed(f, depot)
