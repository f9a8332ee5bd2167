"""What a depot had accepted before another was distrusted comes back after its restore."""

from rig import case, expected_failure
from steps_sync import DEFECTS, TWO_DEFECTS, back_up, comes_to, founder, restore

ROWS = "SELECT id, region, note FROM defects ORDER BY id"


def restore_after_a_theft(f, distrusts):
    stolen = founder(f, *DEFECTS, TWO_DEFECTS, name="stolen")
    depot = f.add("depot", [stolen])
    tablet = f.add("tablet", [depot], (1, 2))
    other = f.add("other", [depot], (3,))
    f.settle()
    back_up(f, depot)
    stolen.rows("UPDATE defects SET region = 2 WHERE id = 1")
    f.sync()
    tablet.rows("UPDATE defects SET note = 'cracked' WHERE id = 1")
    f.sync()
    stolen.kill()
    depot.run(["SELECT siding.revoke('stolen', force => true)", *["SELECT siding.distrust('stolen')"] * distrusts])
    f.sync(tablet, other)
    tablet.cut()
    # It hears of the distrust from the other tablet, which calls first.
    restore(f, depot)
    f.sync(other)
    tablet.heal()
    comes_to(f, "back", depot, ROWS, [("1", "2", "cracked"), ("2", "2", "a")], 25)


@expected_failure
@case("stuck", "YARD-11")
def restored_depot_refuses_a_move_that_it_had_accepted_before_a_distrust(f):
    restore_after_a_theft(f, distrusts=True)


@case("held")
def restored_depot_takes_back_a_move_of_a_depot_that_is_only_revoked(f):
    restore_after_a_theft(f, distrusts=False)
