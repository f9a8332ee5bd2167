"""Writes of earlier releases lack the marks that today's go by."""
from cases_undo_concurrent_work import STOCK, UNDO
from cases_upgrades_names import old_depot
from cases_upgrades_unrecorded import old_depots_apart, upgrade
from rig import begins_on, case
from steps_policies import entries
from steps_privacy import DEFECTS, expect_not_in_folder


def meet_and_upgrade(f, schema, on_depot, on_south):
    depot, south = old_depots_apart(f, schema, on_depot, on_south)
    south.heal()
    f.settle()
    upgrade(f)
    f.settle()
    return depot


@begins_on("0.4.0")
@case("wrong", "CORE-107")
def undo_misses_no_addition_that_a_set_of_0_4_0_had_not_seen(f):
    """The additions that the set has missed come to zero."""
    moves = ["UPDATE stock SET qty = qty + 30 WHERE id = 1", "UPDATE stock SET qty = qty - 30 WHERE id = 1; UPDATE stock SET qty = qty + 30 WHERE id = 2"]
    depot = meet_and_upgrade(f, STOCK, moves, ["UPDATE stock SET qty = 90 WHERE id = 1"])
    outcome = depot.state(UNDO), depot.one("SELECT array_agg(qty ORDER BY id) FROM stock")
    f.expect(outcome in [("55000", [90, 130]), (None, [120, 100])], f"exact: the undo gave {outcome}")


RIVALS = [[f"UPDATE defects SET note = '{note}'"] for note in ("cracked", "sound")]


@begins_on("0.3.0")
@case("held", "LEFT-4")
def value_that_lost_under_0_3_0_is_not_listed(f):
    """A limit: that release kept nothing of it."""
    meet_and_upgrade(f, DEFECTS, *RIVALS)
    for node in f.nodes:
        f.expect((node.one("SELECT note FROM defects"), entries(node)) == ("sound", "[]"), f"later-wins: {node.rows('TABLE defects')} and {entries(node)}")


@begins_on("0.4.0")
@case("hole", "ACCESS-3")
def later_tablet_is_not_sent_the_value_that_an_earlier_release_has_masked(f):
    depot = old_depot(f)
    depot.run([*DEFECTS, "UPDATE defects SET region = 1", "ALTER TABLE defects ALTER note TYPE text USING md5(note)"])
    upgrade(f)
    expect_not_in_folder(f, depot, f.add("newcomer", [depot], (1,)))
