"""A transaction that `siding.settle` commits is still its writer's."""

from rig import LAN, answer, case, until
from steps_strict import commit_unconfirmed
from steps_sync import DEFECTS, comes_to, founder


def drop_after_a_doubt(f, is_settled, asks_for_author=True):
    depot = founder(f, *DEFECTS)
    tablet = f.add("tablet", [depot], (1,), flags=["--strict"])
    f.settle()
    name = commit_unconfirmed(f, tablet, depot, "INSERT INTO defects VALUES (1, 1, 'cracked')")
    if is_settled:
        tablet.kill()
        depot.rows("SELECT siding.revoke('tablet')")
        f.require(until(lambda: answer(depot, f"SELECT siding.settle('{name}', true)") == [("t",)], 30, 0.5), "set-up: it was not settled")
    else:
        tablet.heal(LAN)
    comes_to(f, "set-up", depot, "SELECT note FROM defects", [("cracked",)])
    if asks_for_author:
        comes_to(f, "author", depot, "SELECT _written_by FROM defects", [("tablet",)], 0)
    depot.rows("DROP TABLE defects")
    comes_to(f, "kept", depot, "SELECT row_data->>'note' FROM siding.removed", [("cracked",)], 3)


@case("loss", "YARD-9")
def drop_keeps_nothing_of_a_tablets_settled_transaction(f):
    drop_after_a_doubt(f, is_settled=True)


@case("loss", "YARD-9")
def drop_keeps_a_settled_transaction_whoever_is_named_as_its_writer(f):
    drop_after_a_doubt(f, is_settled=True, asks_for_author=False)


@case("held")
def drop_keeps_a_strict_transaction_that_its_tablet_has_delivered(f):
    drop_after_a_doubt(f, is_settled=False)


@case("wrong", "YARD-9")
def settled_update_names_its_writer_on_every_node(f):
    depot = founder(f, *DEFECTS, "INSERT INTO defects VALUES (1, 1, 'sound')")
    tablet = f.add("tablet", [depot], (1,), flags=["--strict"])
    mate, other = f.add("mate", [depot], (1,)), f.add("other", [depot], (2,))
    f.settle()
    name = commit_unconfirmed(f, tablet, depot, "UPDATE defects SET note = 'cracked'")
    tablet.kill()
    depot.rows("SELECT siding.revoke('tablet')")
    f.require(until(lambda: answer(depot, f"SELECT siding.settle('{name}', true)") == [("t",)], 30, 0.5), "set-up: it was not settled")
    for node in depot, mate:
        comes_to(f, "author", node, "SELECT note, _written_by FROM defects", [("cracked", "tablet")], 10)
    depot.rows("UPDATE defects SET region = 2")
    comes_to(f, "moved", other, "SELECT note FROM defects", [("cracked",)], 10)
    f.agree([depot, other], ["SELECT note, _written_by FROM defects"])
