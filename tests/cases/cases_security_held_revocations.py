"""A revocation that reaches a node from a tablet with fewer scopes, together with half of a later transaction."""
from rig import answer, case, errors, until
from steps_sync import DEFECTS, NOTES, TWO_DEFECTS, behind, comes_to, founder, listening

WRITES = ["UPDATE defects SET note = 'b'", "INSERT INTO notes VALUES (1, 'b')"]


def carry_a_revocation_to_a_mate(f, writes):
    depot = founder(f, *DEFECTS, TWO_DEFECTS, NOTES)
    mate = listening(f, "mate", [depot], (1, 2))
    courier, lost = f.add("courier", [depot, mate], (1,)), behind(f, "lost", depot, mate, (1,))
    f.settle()
    lost.stop()
    mate.stop()
    depot.run(["SELECT siding.revoke('lost')", *writes])
    comes_to(f, "set-up", courier, "SELECT count(*) FROM notes", [("1",)])
    depot.stop()
    mate.start()
    f.require(until(lambda: mate.rows("TABLE notes") or "held back" in str(errors(mate)), 60), "set-up: the courier has brought nothing")
    mate.rows("INSERT INTO defects VALUES (3, 1, 'secret')")
    lost.start().rows("INSERT INTO notes VALUES (2, 'from the lost tablet')")
    lost.sync(15)
    f.expect(not (found := answer(lost, "SELECT note FROM defects WHERE id = 3")), f"reads-nothing: the revoked tablet has {found}")
    f.expect(not (found := answer(mate, "SELECT note FROM notes WHERE id = 2")), f"writes-nothing: the mate has {found}")


@case("hole", "TOOLS-123")
def tablet_serves_a_mate_whose_revocation_is_in_a_held_batch(f):
    carry_a_revocation_to_a_mate(f, ["BEGIN", *WRITES, "COMMIT"])


@case("held", "TOOLS-123")
def tablet_learns_of_a_revocation_from_a_mate(f):
    carry_a_revocation_to_a_mate(f, WRITES[1:])
