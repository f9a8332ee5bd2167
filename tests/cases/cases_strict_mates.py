"""A strict tablet whose peer is another tablet."""
from rig import case
from steps_photos import delivered, go_offline
from steps_strict import commit_unconfirmed
from steps_sync import DEFECTS, founder, listening

REPORT = "INSERT INTO defects VALUES (1, 1, 'cracked rail')"


def lose_the_writer(f, recovery):
    depot = founder(f, *DEFECTS)
    mate = listening(f, "mate", [depot], (1,))
    writer = f.add("writer", [depot, mate], (1,), ["--strict"], start=False)
    del writer.links["depot"]
    writer.enrol()
    f.settle()
    mate.cut()
    name = commit_unconfirmed(f, writer, mate, REPORT)
    writer.kill()
    go_offline(mate)
    mate.rows(recovery.format(name))
    f.require(mate.rows("TABLE defects") and not depot.rows("TABLE defects"), "set-up: the mate should have the only copy")
    f.expect(not delivered(mate), f"reached_depot: it is true, and siding.unsynced has {mate.rows('TABLE siding.unsynced')}")


@case("loss", "TOOLS-204")
def reached_depot_leaves_out_a_transaction_that_the_tablet_has_settled(f):
    lose_the_writer(f, "SELECT siding.settle('{}', true)")


@case("held")
def reached_depot_waits_for_a_transaction_that_the_tablet_has_run_again(f):
    lose_the_writer(f, REPORT)
