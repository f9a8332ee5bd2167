"""Rows that are written in the transaction of their scope rule."""

from rig import case, connect
from steps_security import attempt
from steps_privacy import DEFECTS, SECRET, expect_not_in_folder


def write_after_a_rule(f, rules, write, together):
    depot, tablet = f.pair(*DEFECTS, "CREATE TABLE sites (id int PRIMARY KEY, region int NOT NULL, note text)",
                           "CREATE TABLE codes (id int PRIMARY KEY, site int NOT NULL REFERENCES sites, code text)",
                           "INSERT INTO sites VALUES (2, 2, 'public')")
    with connect(depot.port) as conn:
        for sql in ["BEGIN", *rules] + ["COMMIT", "BEGIN"] * (not together):
            conn.execute(sql)
        state = attempt(conn, write)
        assert together or state is None, state
        attempt(conn, "COMMIT")
    expect_not_in_folder(f, depot, tablet)


SITE_RULES = ["SELECT siding.set_scope_column('sites', 'region')", "SELECT siding.set_scope_parent('codes', 'site')"]
NEW_CHILD = "INSERT INTO codes SELECT 1, 2, note FROM defects"
BACKFILL = "UPDATE sites SET note = (SELECT note FROM defects WHERE id = 2)"


@case("hole", "ACCESS-4")
def child_inserted_after_its_rule_in_one_transaction_goes_to_every_tablet(f):
    """A migration gives tables their rules, and then copies scoped values into new rows."""
    write_after_a_rule(f, SITE_RULES, NEW_CHILD, together=True)


@case("hole", "ACCESS-4")
def value_copied_after_its_rule_in_one_transaction_goes_to_every_tablet(f):
    """The same with an update of the present rows."""
    write_after_a_rule(f, SITE_RULES, BACKFILL, together=True)


@case("held")
def values_copied_after_their_rules_commit_stay_in_their_scope(f):
    write_after_a_rule(f, SITE_RULES, f"{NEW_CHILD}; {BACKFILL}", together=False)


OPEN_SITE = ["ALTER TABLE sites ALTER region DROP NOT NULL", "SELECT siding.set_scope_column('sites', 'region', nulls => 'everywhere')",
             SITE_RULES[1], "INSERT INTO sites VALUES (9, NULL)", "COMMIT", "BEGIN"]


@case("hole", "ACCESS-4")
def child_of_a_row_that_has_just_got_a_scope_stays_off_other_tablets(f):
    write_after_a_rule(f, [*OPEN_SITE, "UPDATE sites SET region = 2 WHERE id = 9"], f"INSERT INTO codes VALUES (1, 9, '{SECRET}')", together=True)


@case("hole", "ACCESS-4")
def value_sent_with_a_rows_first_scope_stays_off_other_tablets(f):
    """One UPDATE gives a row on every node its scope, and a value of the client's."""
    write_after_a_rule(f, OPEN_SITE, f"UPDATE sites SET region = 2, note = '{SECRET}' WHERE id = 9", together=True)


@case("held", "ACCESS-4")
def row_gets_its_first_scope_with_its_stamps(f):
    """Both in the transaction of the rule, and later."""
    depot, tablet = f.pair("CREATE TABLE sites (id int PRIMARY KEY, region int, note text, updated_at timestamptz, version int)",
                           "INSERT INTO sites VALUES (1, NULL, 'a', now(), 1), (2, NULL, 'a', now(), 1)")
    assign = "UPDATE sites SET region = 1, note = 'a', updated_at = now(), version = version + 1 WHERE id = "
    depot.run(["BEGIN", "SELECT siding.set_scope_column('sites', 'region', nulls => 'everywhere', freeze => true)", assign + "1", "COMMIT", assign + "2"])
    f.sync()
    f.expect((rows := tablet.rows("SELECT region, version FROM sites")) == [(1, 2)] * 2, f"assigned: {rows}")
