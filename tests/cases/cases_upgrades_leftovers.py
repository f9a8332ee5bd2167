"""What an earlier release has left in a folder, under today's commands."""
import subprocess

from cases_upgrades_rolling import old_release
from rig import answer, begins_on, case, until


def salvage_a_sound_folder(f, binary):
    depot = f.runs(f.add("depot", start=False), old_release()[1]).start()
    depot.stop()
    before = (depot.dir / "FORMAT").read_text()
    said = subprocess.run([binary, "salvage", "--data", depot.dir], capture_output=True, text=True).stdout
    after = (depot.dir / "FORMAT").read_text()
    f.expect(before == after or "nothing was changed" not in said, f"unchanged: the format went from {before!r} to {after!r}, and it said {said!r}")


@begins_on("0.4.0")
@case("promise", "TOOLS-3")
def salvage_upgrades_a_folder_and_says_that_nothing_changed(f):
    salvage_a_sound_folder(f, f.opts.bin)


@begins_on("0.4.0")
@case("held")
def salvage_of_the_same_release_changes_nothing(f):
    salvage_a_sound_folder(f, old_release()[1])


def upgrade_with_a_scope_parent(f, is_local):
    new, f.opts.bin = f.opts.bin, old_release()[1]
    depot, tablet = f.pair(
        "CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')",
        "CREATE TABLE checks (id int PRIMARY KEY, defect int NOT NULL REFERENCES defects)", "SELECT siding.set_scope_parent('checks', 'defect')",
        "INSERT INTO defects VALUES (1, 1)", "INSERT INTO checks VALUES (1, 1)")
    if is_local:
        depot.rows("SELECT siding.set_replication('defects', 'local')")
    f.settle()
    f.opts.bin = new
    for node in f.nodes:
        node.stop()
        node.start()
    f.settle()
    tablet.rows("INSERT INTO defects VALUES (2, 1)")
    if not tablet.state("INSERT INTO checks VALUES (2, 2)") and until(lambda: tablet.one("SELECT siding.reached_depot()"), 10):
        f.sync()
        f.expect(depot.one("SELECT count(*) FROM checks") == 2, f"delivered: reached_depot() is true, and the depot has {answer(depot, 'TABLE checks')}")
    f.expect(tablet.state("UPDATE checks SET defect = 2 WHERE id = 1") != "XX000", "no-panic: a new parent gives XX000")


@begins_on("0.4.0")
@case("loss", "TOOLS-4")
def children_of_a_table_that_was_made_local_before_the_upgrade_stay_on_their_node(f):
    upgrade_with_a_scope_parent(f, is_local=True)


@begins_on("0.4.0")
@case("held")
def children_of_a_replicated_table_are_delivered_after_the_upgrade(f):
    upgrade_with_a_scope_parent(f, is_local=False)
