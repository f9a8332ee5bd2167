"""Migrations and deletes beside a row that is set aside."""
from rig import case, expected_failure
from steps_inspections import succeeds


def two_verdicts(f, policy):
    depot, tablet = f.pair("CREATE TABLE crews (id int PRIMARY KEY)", "INSERT INTO crews VALUES (1), (2)",
                           "CREATE TABLE verdicts (id serial PRIMARY KEY, job int UNIQUE, crew int REFERENCES crews, note text)",
                           f"SELECT siding.set_duplicates('verdicts_job_key', '{policy}')")
    tablet.cut()
    depot.run(["INSERT INTO verdicts (job, crew) VALUES (1, 1)"])
    tablet.run(["INSERT INTO verdicts (job, crew) VALUES (1, 2)"])
    tablet.heal()
    f.sync()
    succeeds(f, depot, "BEGIN; UPDATE verdicts SET note = '' WHERE note IS NULL; ALTER TABLE verdicts ALTER note SET NOT NULL; COMMIT")
    succeeds(f, depot, "BEGIN; DELETE FROM verdicts WHERE crew = 2; DELETE FROM crews WHERE id = 2; COMMIT")


@expected_failure
@case("promise", "FIELD-9")
def row_that_is_set_aside_stops_no_migration_or_delete(f):
    """An ORM fills NULLs and cascades by statements of its own, which cannot reach the hidden row."""
    two_verdicts(f, "set_aside")


@case("held")
def duplicate_that_is_kept_stops_no_migration_or_delete(f):
    two_verdicts(f, "keep")
