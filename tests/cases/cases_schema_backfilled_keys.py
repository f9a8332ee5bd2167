"""A migration that adds a foreign key's column and fills it, in one transaction."""
import random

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


@case("crash", "DRIVER-100")
def migration_updates_one_foreign_key_and_then_adds_another(f):
    depot, _ = f.pair(*TABLES, "ALTER TABLE jobs ADD crew_id int REFERENCES crews")
    got = answer(depot, "UPDATE jobs SET crew_id = 7; ALTER TABLE jobs ADD relief_id int REFERENCES crews")
    f.expect(answer(depot, "SELECT crew_id FROM jobs") == [("7",)], f"commits: {got}")


@case("crash", "DRIVER-100")
def steps_that_shift_a_keys_column_commit_together_in_any_order(f):
    depot, tablet = f.pair()
    steps = ["ALTER TABLE jobs DROP a, DROP b", "ALTER TABLE crews DROP a", "ALTER TABLE jobs ALTER crew TYPE bigint", "UPDATE jobs SET spare = 7",
             "ALTER TABLE jobs ADD relief int REFERENCES crews; UPDATE jobs SET relief = 7", "UPDATE crews SET id = 9 WHERE id = 8",
             "INSERT INTO crews (id, region) VALUES (5, 1); INSERT INTO jobs (crew) VALUES (5)", "DELETE FROM crews WHERE id = 6"]
    draw = random.Random(100)
    for number in range(12):
        order = draw.sample(steps, len(steps))
        for schema, statements in [(f"apart{number}", order), (f"together{number}", ["; ".join(order)])]:
            depot.run([f"""CREATE SCHEMA {schema}; SET search_path = {schema}; CREATE TABLE crews (a text, region int NOT NULL, id int PRIMARY KEY);
                CREATE TABLE jobs (a text, b text, spare int REFERENCES crews, crew int NOT NULL REFERENCES crews ON UPDATE CASCADE ON DELETE CASCADE);
                SELECT siding.set_scope_column('crews', 'region'), siding.set_scope_parent('jobs', 'crew');
                INSERT INTO crews (id, region) VALUES (6, 1), (7, 2), (8, 1); INSERT INTO jobs (crew) VALUES (6), (7), (8)""", *statements])
    f.sync()
    for number in range(12):
        for node in (depot, tablet):
            apart, together = (node.rows(f"TABLE {way}{number}.jobs ORDER BY crew") for way in ("apart", "together"))
            f.expect(apart == together and apart, f"equal: {node.name} has {together} for {apart}")


def convert_a_new_scope_key(f, between):
    depot, _ = f.pair("CREATE TABLE sites (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('sites', 'region')",
                      "CREATE TABLE jobs (site int NOT NULL REFERENCES sites)", "SELECT siding.set_scope_parent('jobs', 'site')",
                      "INSERT INTO sites VALUES (1, 1), (2, 1)", "INSERT INTO jobs VALUES (2)")
    got = answer(depot, "BEGIN; ALTER TABLE jobs ADD base int NOT NULL DEFAULT 1 REFERENCES sites; SELECT siding.set_scope_parent('jobs', 'base');"
                        f"{between} ALTER TABLE jobs ALTER base TYPE int USING site; COMMIT")
    f.expect(answer(depot, "SELECT base FROM jobs") == [("2",)], f"commits: {got}")


@case("crash", "DRIVER-105")
def migration_adds_a_scope_key_and_converts_it(f):
    convert_a_new_scope_key(f, "")


@case("held", "DRIVER-105")
def migration_converts_a_scope_key_in_a_second_transaction(f):
    convert_a_new_scope_key(f, "COMMIT; BEGIN;")
