"""A trigger copies no other table's private value into a row that is going to every node."""
from rig import case, expected_failure


def open_a_notice(f, then):
    depot, tablet = f.pair("CREATE TABLE pay (note text)", "SELECT siding.set_replication('pay', 'depots')", "INSERT INTO pay VALUES ('secret')",
                           "CREATE TABLE notices (id int PRIMARY KEY, region int, body text, version int DEFAULT 1)",
                           "SELECT siding.set_scope_column('notices', 'region', nulls => 'everywhere')", "INSERT INTO notices VALUES (1, 2)",
                           "CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS "
                           f"$$ BEGIN NEW.body = (SELECT note FROM pay); {then} RETURN NEW; END $$",
                           "CREATE TRIGGER fill BEFORE UPDATE ON notices FOR EACH ROW EXECUTE FUNCTION fill()")
    depot.state("UPDATE notices SET region = NULL")
    f.sync()
    f.expect("secret" not in (found := str(tablet.rows("TABLE notices"))), f"stays-on-depots: the tablet has {found}")


@expected_failure
@case("hole", "CORE-63")
def trigger_that_also_counts_versions_opens_no_private_value(f):
    open_a_notice(f, "NEW.version = OLD.version + 1;")


@case("held", "CORE-63")
def trigger_that_only_copies_opens_no_private_value(f):
    open_a_notice(f, "")
