"""A trigger copies no other table's private value into a row that is going to every node."""
from rig import case


def open_a_notice(f, then, source="SELECT note FROM pay"):
    depot, tablet = f.pair("CREATE TABLE pay (note text)", "SELECT siding.set_replication('pay', 'depots')", "INSERT INTO pay VALUES ('secret')",
                           "CREATE TABLE notices (id int PRIMARY KEY, region int, body text, version int DEFAULT 1)",
                           "SELECT siding.set_scope_column('notices', 'region', nulls => 'everywhere')", "INSERT INTO notices VALUES (1, 2, NULL), (2, 2, 'secret')",
                           "CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS "
                           f"$$ BEGIN NEW.body = ({source}); {then} RETURN NEW; END $$",
                           "CREATE TRIGGER fill BEFORE UPDATE ON notices FOR EACH ROW EXECUTE FUNCTION fill()")
    depot.state("UPDATE notices SET region = NULL WHERE id = 1")
    f.sync()
    f.expect("secret" not in (found := str(tablet.rows("TABLE notices"))), f"stays-on-depots: the tablet has {found}")


@case("hole", "CORE-63")
def trigger_that_also_counts_versions_opens_no_private_value(f):
    open_a_notice(f, "NEW.version = OLD.version + 1;")


@case("held", "CORE-63")
def trigger_that_only_copies_opens_no_private_value(f):
    open_a_notice(f, "")


@case("hole", "CORE-63")
def trigger_opens_no_value_of_another_row_of_its_table(f):
    open_a_notice(f, "", "SELECT body FROM notices WHERE id = 2")
