"""Rows that are written in the transaction of their scope rule."""

from rig import case, connect
from steps_merges import pause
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


@case("held", "ACCESS-4")
def only_the_present_time_may_come_with_a_first_scope(f):
    depot, _ = f.pair("CREATE TABLE sites (id int, region int, local timestamp, utc timestamptz)", "INSERT INTO sites SELECT generate_series(0, 9)",
                      "SELECT siding.set_scope_column('sites', 'region', nulls => 'everywhere')")
    stamps = {"utc = now() - interval '1 minute'": None, "local = now() AT TIME ZONE 'Asia/Kolkata'": None, "local = now() AT TIME ZONE 'America/Denver'": None,
              "utc = now() - interval '1 hour'": "55000", "local = now() - interval '2 days'": "55000", "utc = 'infinity'": "55000", "local = '-infinity'": "55000"}
    states = {stamp: depot.state(f"UPDATE sites SET region = 1, {stamp} WHERE id = {row}") for row, stamp in enumerate(stamps)}
    f.expect(states == stamps, f"stamps: {states}")


def close_a_site(f):
    """A tablet that is away keeps the row from moving to its scope."""
    depot, tablet = f.pair(*DEFECTS, "CREATE TABLE sites (region int, note text, visited timestamp)", "INSERT INTO sites VALUES (NULL, '')",
                           "CREATE FUNCTION note_of(int) RETURNS text STABLE RETURN (SELECT note FROM defects WHERE id = $1)")
    away = f.add("away", [depot], (2,))
    f.settle()
    pause(away)
    return depot, tablet, "SELECT siding.set_scope_column('sites', 'region', freeze => true)"


@case("hole", "ACCESS-4")
def change_of_type_writes_no_scoped_value_to_a_closed_row(f):
    depot, tablet, rule = close_a_site(f)
    migration = "ALTER TABLE sites ALTER note TYPE varchar USING note_of(region)"
    states = [depot.state(sql) for sql in ("UPDATE sites SET region = 2", f"{rule}; {migration}", rule, migration)]
    f.expect(states == [None, "55000"] * 2, f"refused: {states}")
    f.sync(tablet)
    f.expect(SECRET not in str(tablet.rows("TABLE sites")), "private: the tablet shows the value")


@case("hole", "ACCESS-4")
def time_that_comes_with_a_first_scope_stays_in_it(f):
    depot, tablet, rule = close_a_site(f)
    depot.rows(rule.replace("freeze", "nulls => 'everywhere', freeze"))
    depot.state("UPDATE sites SET region = 2, visited = '2031-05-06'")
    f.sync(tablet)
    f.expect(not (rows := tablet.rows("SELECT visited FROM sites WHERE visited IS NOT NULL")), f"private: the tablet shows {rows}")
