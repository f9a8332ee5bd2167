"""What siding.check() says of a sound folder of 0.4.0."""
from cases_upgrades_rolling import old_release
from rig import begins_on, case
from steps_strict import restart
from steps_sync import DEFECTS, comes_to


def check_after_the_upgrade(f, mode):
    new, f.opts.bin = f.opts.bin, old_release()[1]
    depot, _ = f.pair(*DEFECTS, "CREATE TABLE checks (id int PRIMARY KEY, defect int NOT NULL REFERENCES defects)",
                      "SELECT siding.set_scope_parent('checks', 'defect')", f"SELECT siding.set_replication('defects', '{mode}')")
    depot.rows("INSERT INTO defects VALUES (1, 1); INSERT INTO checks VALUES (1, 1)")
    f.require(not depot.rows("SELECT * FROM siding.check()"), "set-up: 0.4.0 finds a problem")
    f.opts.bin = new
    restart(depot)
    comes_to(f, "sound", depot, "SELECT problem FROM siding.check()", [], 10)


@begins_on("0.4.0")
@case("wrong", "TOOLS-210")
def check_misses_an_index_entry_of_a_stranded_row_after_an_upgrade(f):
    check_after_the_upgrade(f, "local")


@begins_on("0.4.0")
@case("held")
def check_finds_nothing_in_replicated_rows_after_an_upgrade(f):
    check_after_the_upgrade(f, "both")
