"""A scope rule whose column has two foreign keys, or none."""

from rig import case
from steps_privacy import DEFECTS, SECRET, expect_not_in_folder

DROP, ADD = "DROP CONSTRAINT of_defect", "ADD CONSTRAINT of_defect FOREIGN KEY (defect) REFERENCES defects ON DELETE CASCADE"


def renew_the_key(f, *migration):
    depot, tablet = f.pair(*DEFECTS, "CREATE TABLE repairs (defect int PRIMARY KEY, crew int NOT NULL)",
                           "SELECT siding.set_scope_column('repairs', 'crew')", "INSERT INTO repairs VALUES (2, 1)",
                           "CREATE TABLE costs (defect int NOT NULL CONSTRAINT of_defect REFERENCES defects, note text)",
                           "SELECT siding.set_scope_parent('costs', 'defect')", "ALTER TABLE costs ADD FOREIGN KEY (defect) REFERENCES repairs",
                           f"INSERT INTO costs VALUES (2, '{SECRET}')")
    depot.run(["BEGIN", *migration, "COMMIT"])
    expect_not_in_folder(f, depot, tablet)


@case("hole", "CORE-42")
def rule_keeps_its_parent_when_one_of_two_keys_is_dropped_and_added_again(f):
    renew_the_key(f, f"ALTER TABLE costs {DROP}", f"ALTER TABLE costs {ADD}")


@case("held")
def rule_keeps_its_parent_when_a_second_key_is_added(f):
    renew_the_key(f)


@case("wrong", "FIELD-1")
def rule_follows_a_new_key_that_was_added_before_its_own_was_dropped(f):
    depot, tablet = f.pair(*DEFECTS, "CREATE TABLE jobs (id int PRIMARY KEY, region int)", "SELECT siding.set_scope_column('jobs', 'region')",
                           "CREATE TABLE costs (defect int CONSTRAINT of_defect REFERENCES defects)",
                           "SELECT siding.set_scope_parent('costs', 'defect')", "INSERT INTO jobs VALUES (2, 1); INSERT INTO costs VALUES (2)")
    depot.run(["ALTER TABLE costs ADD FOREIGN KEY (defect) REFERENCES jobs"])
    f.expect(depot.state(f"ALTER TABLE costs {DROP}") == "2BP01", "scope: the rule silently keeps its dropped key")
    depot.run([f"ALTER TABLE costs {DROP}; SELECT siding.set_scope_parent('costs', 'defect')"])
    f.sync()
    f.expect(tablet.rows("TABLE costs") == [(2,)], "scope: the job's tablet lacks its cost")


@case("hole", "LIMIT-11")
def orphan_that_a_rule_without_a_key_leaves_on_every_node_is_listed(f):
    depot, _ = f.pair(*DEFECTS, "CREATE TABLE costs (defect int NOT NULL)", "INSERT INTO costs VALUES (2), (9)")
    depot.run(["SELECT siding.set_scope_parent('costs', 'defect', 'defects', freeze => true)"])
    entries = depot.rows("SELECT kind, row_data FROM siding.conflicts")
    f.expect(entries == [("foreign_key", {"defect": 9})], f"listed: {entries}")
    depot.run(["DELETE FROM costs WHERE defect = 9"])
    f.expect(not depot.rows("TABLE siding.conflicts"), "ended: the entry outlasts its row")
