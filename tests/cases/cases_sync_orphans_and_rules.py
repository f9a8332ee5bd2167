"""An orphan obeys a new rule of its parent's table, as the other children do."""
from rig import case
from steps_sync import DEFECTS, comes_to


def sample_in_first_scope(f, is_orphan):
    depot, tablet = f.pair(*DEFECTS, "CREATE TABLE samples (id int PRIMARY KEY, defect int NOT NULL, note text)",
                           "SELECT siding.set_scope_parent('samples', 'defect', 'defects')",
                           "INSERT INTO defects VALUES (1, 1)", "INSERT INTO samples VALUES (10, 1, 'old')")
    if is_orphan:
        depot.run(["DELETE FROM defects"])
    return depot, tablet


def remove_the_rule(f, is_orphan):
    depot, _ = sample_in_first_scope(f, is_orphan)
    other = f.add("other", [depot], (2,))
    depot.run(["SELECT siding.unset_scope('defects')"])
    f.sync()
    comes_to(f, "on-every-node", other, "SELECT note FROM samples", [("old",)], seconds=8)


@case("wrong", "CORE-8")
def orphan_reaches_every_node_when_its_parents_rule_is_removed(f):
    """It stays in its old scope, and nothing is listed."""
    remove_the_rule(f, is_orphan=True)


@case("held", "CORE-8")
def control_child_reaches_every_node_when_its_parents_rule_is_removed(f):
    remove_the_rule(f, is_orphan=False)


def keep_on_depots(f, is_orphan):
    depot, tablet = sample_in_first_scope(f, is_orphan)
    depot.run(["SELECT siding.set_replication('defects', 'depots')", "UPDATE samples SET note = 'private'"])
    f.sync()
    comes_to(f, "only-on-depots", tablet, "SELECT note FROM samples", [], seconds=8)


@case("hole", "CORE-8")
def orphan_leaves_the_tablets_with_its_parents_table(f):
    """The tablet keeps it, and is sent its later values."""
    keep_on_depots(f, is_orphan=True)


@case("held", "CORE-8")
def control_child_leaves_the_tablets_with_its_parents_table(f):
    keep_on_depots(f, is_orphan=False)
