"""Local tables beside scope rules."""

from rig import case
from steps_sync import DEFECTS, comes_to


def child_of_a_scope_parent(f, is_local):
    depot, tablet = f.pair(*DEFECTS, "CREATE TABLE checks (id int PRIMARY KEY, defect int NOT NULL REFERENCES defects)",
                           "SELECT siding.set_scope_parent('checks', 'defect')",
                           "INSERT INTO defects VALUES (1, 1, 'open')", "INSERT INTO checks VALUES (1, 1)")
    if is_local:
        state = depot.state("SELECT siding.set_replication('defects', 'local')")
        f.expect(state == "42830", f"refuses: the call gave {state}")
        f.settle()
    tablet.run(["INSERT INTO defects VALUES (2, 1, 'open')", "INSERT INTO checks VALUES (2, 2)"])
    comes_to(f, "reaches", tablet, "SELECT siding.reached_depot()", [("t",)], 20)
    comes_to(f, "delivers", depot, "SELECT id FROM checks ORDER BY id", [("1",), ("2",)], 10)
    f.expect((state := tablet.state("UPDATE checks SET defect = 2 WHERE id = 1")) is None, f"updates: it gave {state}")


@case("loss", "OPS-7")
def replicated_table_follows_its_scope_parent_into_the_mode_local(f):
    """A table is made local although another takes its scope from it. That one's new rows reach nobody, and an update panics."""
    child_of_a_scope_parent(f, True)


@case("held")
def child_of_a_replicated_scope_parent_is_delivered(f):
    child_of_a_scope_parent(f, False)
