"""Migrations and deletes beside a row that is set aside."""
from cases_dumps import founded_on_a_dump
from rig import case, connect
from steps_inspections import succeeds
from steps_sync import comes_to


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


@case("promise", "FIELD-9")
def row_that_is_set_aside_stops_no_migration_or_delete(f):
    """An ORM fills NULLs and cascades by statements of its own, which cannot reach the hidden row."""
    two_verdicts(f, "set_aside")


@case("held")
def duplicate_that_is_kept_stops_no_migration_or_delete(f):
    two_verdicts(f, "keep")


def duplicated_settings(f):
    """Each node was the first to insert one key, so the order of their ids does not tell which rows are shown."""
    depot, tablet = f.pair("CREATE TABLE crews (id int PRIMARY KEY)", "INSERT INTO crews VALUES (1), (2)",
                           "CREATE TABLE settings (crew int CONSTRAINT one_each UNIQUE REFERENCES crews ON UPDATE CASCADE, value text)",
                           "SELECT siding.set_duplicates('one_each', 'set_aside')")
    tablet.cut()
    for node, row in (depot, "1, '1'"), (tablet, "1, 'hidden'"), (tablet, "2, '2'"), (depot, "2, 'hidden'"):
        node.run([f"INSERT INTO settings VALUES ({row})", "SELECT pg_sleep(0.01)"])
    tablet.heal()
    f.sync()
    return depot


def stay_hidden_and_listed(f, *statements):
    duplicated_settings(f).run(statements)
    f.sync()
    are_hidden_and_listed(f)


def are_hidden_and_listed(f):
    for node in f.nodes:
        comes_to(f, "hidden", node, "SELECT value FROM settings ORDER BY 1", [("1",), ("2",)], 10)
        comes_to(f, "listed", node, "SELECT count(DISTINCT row_id) FROM siding.conflicts WHERE row_data::text LIKE '%hidden%'", [("2",)], 10)


@case("loss", "MERGE-7")
def refill_by_delete_keeps_the_hidden_rows_listed(f):
    stay_hidden_and_listed(f, "CREATE TEMP TABLE staged AS TABLE settings; DELETE FROM settings; INSERT INTO settings TABLE staged")


@case("loss", "QUERY-8")
def cascade_into_the_key_keeps_the_hidden_rows_listed(f):
    stay_hidden_and_listed(f, "UPDATE crews SET id = id + 100")


@case("promise", "FIELD-9")
def hidden_value_that_does_not_fit_stops_no_change_of_type(f):
    stay_hidden_and_listed(f, "ALTER TABLE settings ALTER value TYPE int USING value::int")


@case("wrong", "MERGE-8")
def undo_of_a_delete_hides_the_same_duplicates(f):
    stay_hidden_and_listed(f, "DELETE FROM settings", "SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'")


@case("wrong", "FIELD-10")
def rule_for_duplicates_follows_a_key_that_is_made_anew(f):
    stay_hidden_and_listed(f, "ALTER TABLE settings DROP CONSTRAINT one_each; ALTER TABLE settings ADD CONSTRAINT second UNIQUE (crew)",
                           "ALTER TABLE settings ADD CONSTRAINT third UNIQUE (crew)", "ALTER TABLE settings DROP CONSTRAINT second")


@case("wrong", "FIELD-10")
def rule_for_duplicates_that_loses_its_key_is_warned_of_and_not_shown(f):
    depot, warnings = duplicated_settings(f), []
    with connect(depot.port) as client:
        client.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        client.execute("ALTER TABLE settings DROP CONSTRAINT one_each")
    f.expect(len(warnings) == 1 and not depot.rows("TABLE siding.rules"), f"told: {warnings}, and the rules are {depot.rows('TABLE siding.rules')}")


@case("loss", "LIMIT-22")
def restored_dump_hides_and_lists_the_same_rows(f):
    restored = founded_on_a_dump(f, duplicated_settings(f))
    are_hidden_and_listed(f)
    with connect(restored.port) as client:
        client.execute("SET row_security = off; TABLE pg_seclabel")
        f.expect(len(client.execute("TABLE settings").fetchall()) == 2, "hidden: a later transaction of a dump's session has them")
