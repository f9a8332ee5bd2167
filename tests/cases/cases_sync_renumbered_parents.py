"""An orphan under a rule with no foreign key follows a row that is given its parent's key."""
import time

from cases_sync_keyless_parents import SAMPLES, expect_in_second_scope
from rig import case
from steps_sync import DEFECTS


def use_the_key_again(f, statement):
    depot, _ = f.pair(*DEFECTS, *SAMPLES, "INSERT INTO defects VALUES (1, 1, 'old'), (7, 2, 'new')", "INSERT INTO samples VALUES (10, 1)")
    depot.run(["DELETE FROM defects WHERE id = 1"])
    f.settle()
    time.sleep(4)  # Nothing shows when the checker has filed the orphan.
    depot.run([statement])
    expect_in_second_scope(f, depot, "samples")


@case("wrong", "CORE-66")
def keyless_orphan_follows_a_row_that_is_renumbered_to_its_key(f):
    use_the_key_again(f, "UPDATE defects SET id = 1 WHERE id = 7")


@case("held", "CORE-66")
def keyless_orphan_follows_a_row_that_is_inserted_with_its_key(f):
    use_the_key_again(f, "INSERT INTO defects VALUES (1, 2, 'new')")
