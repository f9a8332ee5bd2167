"""A restored depot meets a tablet that has been given a scope, and has none of its rows yet."""
from rig import answer, case, until
from steps_sync import DEFECTS, NOTES, TWO_DEFECTS, back_up, comes_to, founder, leave, listening, restore


def restore_beside_a_tablet(f, scopes):
    depot = founder(f, *DEFECTS, TWO_DEFECTS, NOTES)
    mate = listening(f, "mate", [depot], (1,))
    tablet, crew = f.add("tablet", [depot, mate], (1,)), f.add("crew", [depot], (2,))
    f.settle()
    back_up(f, depot)
    leave(tablet, depot)
    depot.rows("SELECT siding.set_scopes('tablet', %s::text[])", [scopes])
    depot.run(["BEGIN", "UPDATE defects SET note = 'b'", "INSERT INTO notes VALUES (1, 'b')", "COMMIT"])
    for node in tablet, crew:
        comes_to(f, "set-up", node, "SELECT note FROM notes", [("b",)])
    crew.stop()
    restore(f, depot, wait=False)
    tablet.heal()
    if not until(depot.usable, 20):
        crew.start()
    f.require(until(depot.usable, 60), "answers: not with every tablet in reach")
    found = answer(depot, "SELECT note FROM defects")
    f.expect(found == [("b",), ("b",)], f"first-answer: {found}")


@case("wrong", "TOOLS-124")
def held_batch_counts_for_a_scope_that_its_sender_has_not_fetched(f):
    restore_beside_a_tablet(f, ["1", "2"])


@case("held", "TOOLS-124")
def restored_depot_waits_for_the_only_holder_of_a_scope(f):
    restore_beside_a_tablet(f, ["1", "3"])
