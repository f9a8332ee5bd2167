"""Moves and releases that 0.4.0 made lack the records that later fixes go by."""
import copy
import os

from cases_history_authors import author_of_a_moved_row
from cases_sync_releases import earlier_transaction_and_a_release, restore_to_before_a_rule
from rig import begins_on, case, listed
from steps_sync import DEFECTS, comes_to


def begin_with_the_old_release(f):
    """Returns a function that upgrades the nodes which are running."""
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


@begins_on("0.4.0")
@case("wrong", "LEDGER-6")
def row_that_0_4_0_has_moved_names_its_writer(f):
    author_of_a_moved_row(f, (2,), begin_with_the_old_release(f))


@begins_on("0.4.0")
@case("wrong", "WAITS-2")
def release_by_0_4_0_tears_an_earlier_transaction(f):
    earlier_transaction_and_a_release(f, True, begin_with_the_old_release(f))
    depot, reader = f.nodes[0], f.nodes[-1]
    depot.start()
    reader.heal()
    comes_to(f, "whole", reader, "SELECT count(*) FROM defects WHERE note = 'whole'", [("2",)])
    f.expect([it[0] for it in listed(reader)] == ["incomplete"], f"listed: {listed(reader)}")


@begins_on("0.4.0")
@case("held", "WAITS-2")
def upgraded_depot_bounds_its_release_so_that_a_mate_is_enough(f):
    upgrade = begin_with_the_old_release(f)

    def give_the_mate_both_scopes():
        upgrade()
        depot, mate = f.nodes[:2]
        depot.rows("SELECT siding.set_scopes('mate', ARRAY['1', '2'])")
        comes_to(f, "set-up", mate, "SELECT count(*) FROM defects", [("3",)])
    earlier_transaction_and_a_release(f, True, give_the_mate_both_scopes)
    comes_to(f, "not held", f.nodes[-1], "SELECT count(*) FROM defects", [("3",)])


def release_an_old_move(f, change, wanted):
    """The depot is restored to before both the change and the move, and no node knows any more what became of the row."""
    restore_to_before_a_rule(f, wanted, meanwhile=[change], before_the_restore=begin_with_the_old_release(f))
    f.expect([it[0] for it in listed(f.nodes[0])] == ["incomplete"], f"listed: {listed(f.nodes[0])}")


@begins_on("0.4.0")
@case("held", "SYNC-310")
def release_of_a_move_by_0_4_0_revives_a_deleted_row(f):
    release_an_old_move(f, "DELETE FROM defects WHERE id = 2", [1, 2, 3, 4])


@begins_on("0.4.0")
@case("held", "SYNC-310")
def release_of_a_move_by_0_4_0_erases_a_row_whose_region_had_changed(f):
    release_an_old_move(f, "UPDATE defects SET region = 2 WHERE id = 3", [1, 2, 4])


@begins_on("0.4.0")
@case("held", "SYNC-310")
def release_of_a_move_by_0_4_0_keeps_unchanged_rows(f):
    restore_to_before_a_rule(f, [1, 2, 3, 4], before_the_restore=begin_with_the_old_release(f))


@begins_on("0.4.0")
@case("held", "FIELD-1")
def rule_whose_key_0_4_0_has_replaced_follows_the_old_parent_until_it_is_set_again(f):
    upgrade = begin_with_the_old_release(f)
    depot, tablet = f.pair(*DEFECTS, "CREATE TABLE jobs (id int PRIMARY KEY, region int)", "SELECT siding.set_scope_column('jobs', 'region')",
                           "CREATE TABLE costs (defect int CONSTRAINT of_defect REFERENCES defects)", "SELECT siding.set_scope_parent('costs', 'defect')",
                           "INSERT INTO defects VALUES (2, 2, 'open'); INSERT INTO jobs VALUES (2, 1); INSERT INTO costs VALUES (2)",
                           "ALTER TABLE costs DROP CONSTRAINT of_defect, ADD FOREIGN KEY (defect) REFERENCES jobs")
    upgrade()
    f.sync()
    rule = "TABLE siding.scope_rules"
    f.expect("of_defect" in str(depot.rows(rule)) and not tablet.rows("TABLE costs"), f"shown: the rule is {depot.rows(rule)}")
    depot.rows("SELECT siding.set_scope_parent('costs', 'defect')")
    comes_to(f, "moved", tablet, "TABLE costs", [("2",)])
