"""The archive of lost updates lists the same entries after an upgrade."""
from cases_lost_updates import LOST_IDS, archived_entry_outlasts_the_write_that_replaced_it, restored_depot_archives_entries_that_had_been_ended
from cases_upgrades_rolling import old_release
from rig import answer, begins_on, case
from steps_sync import comes_to


def same_entries_after_the_upgrade(f, steps):
    new, f.opts.bin = f.opts.bin, old_release()[1]
    steps(f)
    depot = f.nodes[0]
    before, f.opts.bin = answer(depot, LOST_IDS), new
    for node in f.nodes:
        node.stop()
        node.start()
    second = f.add("newcomer", [depot], start=False)
    second.env = depot.env
    second.enrol()
    f.settle()
    for node in (depot, second):
        comes_to(f, "same-entries", node, LOST_IDS, before, 10)


@begins_on("0.4.0")
@case("wrong", "TOOLS-5")
def dismissed_entries_come_back_with_the_upgrade(f):
    same_entries_after_the_upgrade(f, restored_depot_archives_entries_that_had_been_ended)


@begins_on("0.4.0")
@case("held")
def archived_entries_outlast_the_upgrade(f):
    same_entries_after_the_upgrade(f, archived_entry_outlasts_the_write_that_replaced_it)
