"""Moves and releases that 0.4.0 made lack the records that later fixes go by. OLD_BINARY must be 0.4.0's."""
import copy
import os

from cases_history_authors import author_of_a_moved_row
from cases_sync_releases import earlier_transaction_and_a_release, restore_to_before_a_rule
from cases_upgrades_namesakes import NEEDS_0_4
from rig import Skip, by_hand, case, expected_failure


def begin_with_the_old_release(f):
    """Returns a function that upgrades the nodes which are running."""
    if "OLD_BINARY" not in os.environ:
        raise Skip("OLD_BINARY is not set")
    f.opts = copy.copy(f.opts)
    new, f.opts.bin = f.opts.bin, os.environ["OLD_BINARY"]

    def upgrade():
        running = [node for node in f.nodes if node.proc.poll() is None]
        for node in running:
            node.stop()
        f.opts.bin = new
        for node in running:
            node.start(wait=False)
        for node in running:
            node.ready()
    return upgrade


@by_hand(NEEDS_0_4)
@expected_failure
@case("wrong", "LEDGER-6")
def row_that_0_4_0_has_moved_names_its_forwarder(f):
    author_of_a_moved_row(f, (2,), begin_with_the_old_release(f))


@by_hand(NEEDS_0_4)
@expected_failure
@case("wrong", "WAITS-2")
def release_by_0_4_0_tears_an_earlier_transaction(f):
    earlier_transaction_and_a_release(f, True, begin_with_the_old_release(f))


@by_hand(NEEDS_0_4)
@expected_failure
@case("wrong", "SYNC-310")
def release_of_a_move_by_0_4_0_revives_a_deleted_row(f):
    restore_to_before_a_rule(f, [1, 3, 4], meanwhile=["DELETE FROM defects WHERE id = 2"], before_the_restore=begin_with_the_old_release(f))


@by_hand(NEEDS_0_4)
@expected_failure
@case("loss", "SYNC-310")
def release_of_a_move_by_0_4_0_erases_a_row_whose_region_had_changed(f):
    restore_to_before_a_rule(f, [1, 2, 3, 4], meanwhile=["UPDATE defects SET region = 2 WHERE id = 3"], before_the_restore=begin_with_the_old_release(f))


@by_hand(NEEDS_0_4)
@case("held", "SYNC-310")
def release_of_a_move_by_0_4_0_keeps_unchanged_rows(f):
    restore_to_before_a_rule(f, [1, 2, 3, 4], before_the_restore=begin_with_the_old_release(f))
