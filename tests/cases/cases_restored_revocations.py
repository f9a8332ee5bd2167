"""A revocation that is later than the backup from which the only depot is restored."""
from rig import answer, case, until
from steps_sync import DEFECTS, NOTES, TWO_DEFECTS, back_up, restore

WRITES = ["UPDATE defects SET note = 'b'", "INSERT INTO notes VALUES (1, 'b')"]


def restore_to_before_a_revocation(f, writes):
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS, NOTES)
    lost = f.add("lost", [depot], (1,))
    f.settle()
    back_up(f, depot)
    lost.stop()
    depot.rows("SELECT siding.revoke('lost')")
    f.sync(tablet)
    depot.run(writes)
    f.sync(tablet)
    restore(f, depot)
    until(lambda: depot.one("SELECT shut_out FROM siding.nodes WHERE name = 'lost'"), 20)
    depot.rows("INSERT INTO defects VALUES (3, 1, 'secret')")
    lost.start().rows("INSERT INTO notes VALUES (2, 'from the lost tablet')")
    lost.sync(15)
    f.expect(not (found := answer(lost, "SELECT note FROM defects WHERE id = 3")), f"reads-nothing: the revoked tablet has {found}")
    f.expect(not (found := answer(depot, "SELECT note FROM notes WHERE id = 2")), f"writes-nothing: the depot has {found}")


@case("hole", "TOOLS-102")
def restored_depot_serves_a_tablet_whose_revocation_is_in_a_held_batch(f):
    """The mate brings the revocation back in one batch with half of a later transaction, and all of that batch waits."""
    restore_to_before_a_revocation(f, ["BEGIN", *WRITES, "COMMIT"])


@case("held", "TOOLS-102")
def restored_depot_learns_of_a_revocation_from_a_tablet(f):
    restore_to_before_a_revocation(f, WRITES)


@case("hole", "TOOLS-102")
def restored_depot_revokes_a_tablet_that_only_a_held_batch_names(f):
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS, NOTES)
    back_up(f, depot)
    lost = f.add("lost", [depot], (1,))
    f.settle()
    lost.stop()
    depot.run(["BEGIN", *WRITES, "COMMIT"])
    f.sync(tablet)
    restore(f, depot)
    f.require(until(lambda: not depot.state("SELECT siding.revoke('lost')"), 30), "revokes: the depot does not know the tablet")
    depot.rows("INSERT INTO defects VALUES (3, 1, 'secret')")
    lost.start().sync(15)
    f.expect(not (found := answer(lost, "SELECT note FROM defects WHERE id = 3")), f"reads-nothing: the revoked tablet has {found}")
