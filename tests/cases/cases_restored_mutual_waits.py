"""Nodes that wait for each other to catch up, though every member is running and connected."""
import shutil

from rig import case, until
from steps_sync import DEFECTS, TWO_DEFECTS, back_up, restore


def all_answer(f):
    if not until(lambda: all(node.usable() for node in f.nodes), 60):
        for node in [node for node in f.nodes if not node.usable()]:
            f.expect(False, f"answers: {node.name} says {str(node.refusal).splitlines()[-1]}")
            node.kill()


def move_to_new_disks(f, count):
    office, _ = f.pair(*DEFECTS, TWO_DEFECTS)
    south = f.add("south", [office])
    f.add("crew", [south], (2,))
    f.settle()
    moved = [office, south][:count]
    for depot in moved:
        depot.stop()
        shutil.copytree(depot.dir.rename(f"{depot.dir}.old"), depot.dir)
    for depot in moved:
        depot.start(wait=False)
    all_answer(f)


@case("stuck", "TOOLS-120")
def two_moved_depots_wait_for_each_others_tablets(f):
    """Neither stands for its own tablet while it waits for the other's."""
    move_to_new_disks(f, 2)


@case("held", "TOOLS-120")
def one_moved_depot_takes_its_neighbours_word(f):
    move_to_new_disks(f, 1)


def join_beside_a_restored_depot(f, is_waiting):
    depot, crew = f.pair(*DEFECTS, TWO_DEFECTS)
    new = f.add("new", [depot], (2,), start=False)
    new.invite = depot.one("SELECT siding.create_invite(ARRAY['2'])")
    back_up(f, depot)
    if is_waiting:
        crew.cut()
    restore(f, depot, wait=not is_waiting)
    new.start(wait=False)
    f.require(until(lambda: depot.usable() or "new" in str(depot.refusal), 60), "set-up: the depot has not met the new tablet")
    crew.heal()
    all_answer(f)


@case("stuck", "TOOLS-120")
def restored_depot_and_the_first_tablet_of_a_scope_wait_for_each_other(f):
    """The depot waits for the newcomer as a holder of scope 2, and the newcomer for the depot to stand for the crew."""
    join_beside_a_restored_depot(f, True)


@case("held", "TOOLS-120")
def first_tablet_of_a_scope_joins_a_depot_that_has_caught_up(f):
    join_beside_a_restored_depot(f, False)
