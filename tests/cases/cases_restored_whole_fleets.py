"""Every holder of a scope is restored, and none of them is a peer of all the others."""
from rig import case, expected_failure, until
from steps_sync import DEFECTS, TWO_DEFECTS, back_up, restore


def restore_all(f, is_chain):
    office, _ = f.pair(*DEFECTS, TWO_DEFECTS)
    south = f.add("south", [office])
    f.add("crew", [south if is_chain else office], (2,))
    f.settle()
    for node in f.nodes:
        back_up(f, node)
        node.cut()
    for node in f.nodes:
        restore(f, node, wait=False)
    for node in f.nodes:
        node.heal()
    if not until(lambda: all(node.usable() for node in f.nodes), 40):
        for node in [node for node in f.nodes if not node.usable()]:
            f.expect(False, f"answers: {node.name} says {str(node.refusal).splitlines()[-1]}")
            node.kill()


@expected_failure
@case("stuck", "TOOLS-143")
def restored_chain_waits_although_every_node_is_connected(f):
    restore_all(f, True)


@case("held", "TOOLS-143")
def restored_star_answers(f):
    restore_all(f, False)
