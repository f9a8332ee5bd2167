"""Every holder of a scope is restored, and none of them is a peer of all the others."""
import random

from rig import answer, case, until
from steps_sync import DEFECTS, TWO_DEFECTS, back_up, founder, restore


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


@case("stuck", "TOOLS-143")
def restored_chain_waits_although_every_node_is_connected(f):
    restore_all(f, True)


@case("held", "TOOLS-143")
def restored_star_answers(f):
    restore_all(f, False)


@case("stuck", "TOOLS-143")
def restored_tree_answers_only_with_every_nodes_rows(f):
    """Each backup has a row that no other has, and the nodes come back in any order."""
    chance = random.Random(f.opts.seed)
    office = founder(f, *DEFECTS)
    for number in range(5):
        node = f.add(f"node-{number}", [chance.choice(f.nodes[-2:])], start=False)
        node.invite = office.one("SELECT siding.create_invite()" if number < 2 else "SELECT siding.create_invite(ARRAY['1'])")
        node.start()
    f.agree(f.nodes, ["SELECT count(*) FROM siding.nodes"])
    for node in f.nodes:
        node.cut()
    for key, node in enumerate(f.nodes):
        node.rows(f"INSERT INTO defects VALUES ({key}, 1, 'a')")
        back_up(f, node)
    for node in f.nodes:
        restore(f, node, wait=False)
    for node in chance.sample(f.nodes, len(f.nodes)):
        node.heal()
    first = {}

    def have_all_answered():
        for node in f.nodes:
            if node.name not in first and node.usable():
                first[node.name] = answer(node, "SELECT count(*) FROM defects")
        return len(first) == len(f.nodes)

    f.expect(until(have_all_answered, 90, 0.02), f"answers: only {list(first)} do")
    f.expect(all(it == [("6",)] for it in first.values()), f"first-answer: {first}")
