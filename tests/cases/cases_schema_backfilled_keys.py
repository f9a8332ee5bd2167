"""A migration that adds a foreign key's column and fills it, in one transaction."""
from rig import answer, case, expected_failure

TABLES = ["CREATE TABLE crews (id int PRIMARY KEY)", "CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO crews VALUES (7)", "INSERT INTO jobs VALUES (1)"]


def backfill(f, between):
    node, _ = f.pair(*TABLES)
    got = answer(node, f"BEGIN; ALTER TABLE jobs ADD crew_id int REFERENCES crews; {between} UPDATE jobs SET crew_id = 7; COMMIT")
    f.expect(answer(node, "SELECT crew_id FROM jobs") == [("7",)], f"commits: {got}")


@expected_failure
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


def convert_a_new_scope_key(f, between):
    depot, _ = f.pair("CREATE TABLE sites (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('sites', 'region')",
                      "CREATE TABLE jobs (site int NOT NULL REFERENCES sites)", "SELECT siding.set_scope_parent('jobs', 'site')",
                      "INSERT INTO sites VALUES (1, 1), (2, 1)", "INSERT INTO jobs VALUES (2)")
    got = answer(depot, "BEGIN; ALTER TABLE jobs ADD base int NOT NULL DEFAULT 1 REFERENCES sites; SELECT siding.set_scope_parent('jobs', 'base');"
                        f"{between} ALTER TABLE jobs ALTER base TYPE int USING site; COMMIT")
    f.expect(answer(depot, "SELECT base FROM jobs") == [("2",)], f"commits: {got}")


@expected_failure
@case("crash", "DRIVER-105")
def migration_adds_a_scope_key_and_converts_it(f):
    convert_a_new_scope_key(f, "")


@case("held", "DRIVER-105")
def migration_converts_a_scope_key_in_a_second_transaction(f):
    convert_a_new_scope_key(f, "COMMIT; BEGIN;")
