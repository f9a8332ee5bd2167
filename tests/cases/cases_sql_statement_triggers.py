"""How often and when the triggers for a statement fire, if it writes one table in several ways."""
from rig import case
from steps_queries import same_as_postgresql

RENUMBER = "UPDATE parts SET id = 11 WHERE id = 1"


def logs_alike(f, row_events, write):
    same_as_postgresql(
        f, "CREATE TABLE parts (id int PRIMARY KEY, whole int REFERENCES parts ON UPDATE CASCADE)", "INSERT INTO parts VALUES (1, NULL), (2, 1)",
        "CREATE TABLE log (n serial, seen text)",
        "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log (seen) VALUES (TG_LEVEL || TG_OP); RETURN NULL; END'",
        "CREATE TRIGGER once AFTER INSERT OR UPDATE OR DELETE ON parts EXECUTE FUNCTION note()",
        f"CREATE TRIGGER each AFTER {row_events} ON parts FOR EACH ROW EXECUTE FUNCTION note()", write, "SELECT seen FROM log ORDER BY n")


@case("wrong", "DRIVER-235")
def statement_trigger_fires_once_beside_a_trigger_on_the_cascaded_column(f):
    logs_alike(f, "UPDATE OF whole", RENUMBER)


@case("held", "DRIVER-235")
def statement_trigger_fires_once_beside_a_trigger_on_all_columns(f):
    logs_alike(f, "UPDATE", RENUMBER)


@case("wrong", "DRIVER-236")
def statement_trigger_of_an_unread_with_query_fires_last(f):
    logs_alike(f, "UPDATE", "WITH gone AS (DELETE FROM parts WHERE id = 2) INSERT INTO parts VALUES (3)")


@case("held", "DRIVER-236")
def statement_trigger_of_a_read_with_query_fires_first(f):
    logs_alike(f, "UPDATE", "WITH gone AS (DELETE FROM parts WHERE id = 2 RETURNING id) INSERT INTO parts SELECT 3 FROM gone")
