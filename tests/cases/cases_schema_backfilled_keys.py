"""A migration that adds a foreign key's column and fills it, in one transaction."""
from rig import answer, case

TABLES = ["CREATE TABLE crews (id int PRIMARY KEY)", "CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO crews VALUES (7)", "INSERT INTO jobs VALUES (1)"]


def backfill(f, between):
    node, _ = f.pair(*TABLES)
    got = answer(node, f"BEGIN; ALTER TABLE jobs ADD crew_id int REFERENCES crews; {between} UPDATE jobs SET crew_id = 7; COMMIT")
    f.expect(answer(node, "SELECT crew_id FROM jobs") == [("7",)], f"commits: {got}")


@case("crash", "DRIVER-100")
def migration_adds_a_foreign_key_and_fills_it(f):
    """The commit looks for the new column in the table as it was before the transaction, and panics."""
    backfill(f, "")


@case("held", "DRIVER-100")
def migration_fills_a_foreign_key_in_a_second_transaction(f):
    backfill(f, "COMMIT; BEGIN;")


@expected_failure
@case("crash", "DRIVER-100")
def migration_updates_one_foreign_key_and_then_adds_another(f):
    depot, _ = f.pair(*TABLES, "ALTER TABLE jobs ADD crew_id int REFERENCES crews")
    got = answer(depot, "UPDATE jobs SET crew_id = 7; ALTER TABLE jobs ADD relief_id int REFERENCES crews")
    f.expect(answer(depot, "SELECT crew_id FROM jobs") == [("7",)], f"commits: {got}")
