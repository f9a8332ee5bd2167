"""A depot may put a row on every node by changing its scope to NULL."""

from rig import case
from steps_sync import founder


def open_a_row(f, *triggers):
    depot = founder(f, "CREATE TABLE notices (id int PRIMARY KEY, region int, version int DEFAULT 1)",
                    "SELECT siding.set_scope_column('notices', 'region', nulls => 'everywhere')", "INSERT INTO notices VALUES (1, 1)",
                    "CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.version = OLD.version + 1; RETURN NEW; END $$", *triggers)
    f.expect(not (state := depot.state("UPDATE notices SET region = NULL")), f"allowed: the update fails with {state}")


@case("promise", "CORE-43")
def depot_opens_a_row_whose_trigger_counts_its_versions(f):
    open_a_row(f, "CREATE TRIGGER touch BEFORE UPDATE ON notices FOR EACH ROW EXECUTE FUNCTION touch()")


@case("held")
def depot_opens_a_row_that_has_no_trigger(f):
    open_a_row(f)
