"""Urgent transactions show only states that were true."""

from rig import LAN, case, listed, until
from steps_sync import leave
from steps_backlogs import ALARMS, BACKLOG, CRAWLING, FILLER, URGENT


def past_a_backlog(f, schema, ordinary, urgent, way):
    """The sender commits a backlog, the `ordinary` transactions and an urgent one, which also raises an alarm.

    `way` is "up" from a tablet, "down" from the depot, or "across" from a mate whose earlier work the depot has.
    Returns the receiver once the alarm is there, or has had its time."""
    depot, tablet = f.pair(FILLER, ALARMS, *schema)
    sender, receiver = (tablet, depot) if way == "up" else (depot, tablet)
    if way == "across":
        sender = f.add("mate", [depot], (1,))
        f.settle()
    tablet.cut()
    sender.run([BACKLOG, *ordinary])
    if way == "across":
        f.sync(sender)
    sender.run([URGENT.format(f"{urgent}; INSERT INTO alarms VALUES (1)")])
    tablet.heal(CRAWLING)
    until(lambda: receiver.rows("TABLE alarms"), 12)
    return receiver


def none_beside_the_alarm(f, what, node, sql):
    """The urgent transaction may wait. If it shows, `sql` must find nothing."""
    found = node.rows(f"SELECT wrong::text FROM ({sql}) wrong, alarms")
    f.expect(not found, f"{what}: {node.name} shows the urgent transaction with {found}")


def close_two_sections(f, ordinary):
    schema = ["CREATE TABLE sections (id int PRIMARY KEY, speed int, note text)", "INSERT INTO sections VALUES (1, 100, ''), (2, 100, '')"]
    depot = past_a_backlog(f, schema, [ordinary], "UPDATE sections SET speed = 0, note = 'broken rail'", "up")
    none_beside_the_alarm(f, "whole", depot, "SELECT * FROM sections WHERE (speed, note) <> (0, 'broken rail')")


@case("wrong", "RESYNC-1")
def urgent_update_shows_a_value_that_the_backlog_had_set_too(f):
    close_two_sections(f, "UPDATE sections SET speed = 0 WHERE id = 1")


@case("held")
def urgent_update_shows_a_value_that_the_backlog_had_set_otherwise(f):
    close_two_sections(f, "UPDATE sections SET speed = 20 WHERE id = 1")


def hand_a_track_over(f, freeing, way):
    schema = ["CREATE TABLE possessions (id int PRIMARY KEY, track int, is_active bool)", "CREATE UNIQUE INDEX ON possessions (track) WHERE is_active",
              "INSERT INTO possessions VALUES (1, 7, true)"]
    tablet = past_a_backlog(f, schema, [freeing], "INSERT INTO possessions VALUES (2, 7, true)", way)
    none_beside_the_alarm(f, "freed key", tablet, "SELECT track, count(*) FROM possessions WHERE is_active GROUP BY 1 HAVING count(*) > 1")


@case("wrong", "RESYNC-4")
def depots_urgent_insert_waits_for_the_update_that_freed_its_key(f):
    hand_a_track_over(f, "UPDATE possessions SET is_active = false", "down")


@case("wrong", "RESYNC-4")
def mates_urgent_insert_waits_for_the_delivered_update_that_freed_its_key(f):
    hand_a_track_over(f, "UPDATE possessions SET track = 8", "across")


@case("held")
def mates_urgent_insert_waits_for_the_delivered_delete_that_freed_its_key(f):
    hand_a_track_over(f, "DELETE FROM possessions", "across")


def reuse_a_code_offline(f, later):
    depot, tablet = f.pair(FILLER, ALARMS, "CREATE TABLE signs (id int PRIMARY KEY, code int UNIQUE)", "INSERT INTO signs VALUES (1, 1)")
    leave(tablet, depot)
    tablet.run([BACKLOG, "UPDATE signs SET code = 2", URGENT.format("INSERT INTO signs VALUES (2, 1); INSERT INTO alarms VALUES (1)"), later])
    tablet.heal(CRAWLING)
    until(lambda: depot.rows("TABLE alarms"), 12)
    none_beside_the_alarm(f, "freed key", depot, "SELECT code, count(*) FROM signs GROUP BY 1 HAVING count(*) > 1")


@case("wrong", "RESYNC-4")
def urgent_insert_waits_for_a_freeing_update_whose_row_was_changed_again(f):
    reuse_a_code_offline(f, "UPDATE signs SET code = 3 WHERE id = 1")


@case("held")
def urgent_insert_takes_its_own_freeing_update_along(f):
    reuse_a_code_offline(f, "SELECT 1")


def end_a_possession_twice(f, template):
    """The depot ends the old possession and begins a new one. The tablet, which shows only the old one, ends that too."""
    depot, tablet = f.pair(FILLER, ALARMS, "CREATE TABLE possessions (id int PRIMARY KEY, track int UNIQUE)",
                           "SELECT siding.set_duplicates('possessions_track_key', 'set_aside')", "INSERT INTO possessions VALUES (1, 7)")
    tablet.cut()
    ending = "UPDATE possessions SET track = NULL WHERE id = 1"
    depot.run([BACKLOG, ending, template.format("INSERT INTO possessions VALUES (2, 7); INSERT INTO alarms VALUES (1)")])
    tablet.heal(CRAWLING)
    until(lambda: tablet.rows("TABLE alarms"), 12)
    tablet.rows(ending)
    tablet.heal(LAN)
    f.sync()
    rows = depot.rows("SELECT * FROM possessions ORDER BY id")
    f.expect(rows == [(1, None), (2, 7)], f"kept: the depot has {rows}, and lists {listed(depot)}")


@case("loss", "RESYNC-4")
def urgent_row_with_a_freed_key_is_not_deleted_as_a_duplicate(f):
    end_a_possession_twice(f, URGENT)


@case("held")
def ordinary_row_with_a_freed_key_is_not_deleted_as_a_duplicate(f):
    end_a_possession_twice(f, "{}")


def report_under_a_new_visit(f, first):
    schema = ["CREATE TABLE visits (id int PRIMARY KEY, state text)", "CREATE TABLE findings (id int PRIMARY KEY, visit int NOT NULL REFERENCES visits)"]
    depot = past_a_backlog(f, schema, ["INSERT INTO visits VALUES (1, 'open')"], f"{first}; INSERT INTO findings VALUES (1, 1)", "up")
    none_beside_the_alarm(f, "parent", depot, "SELECT * FROM findings WHERE visit NOT IN (SELECT id FROM visits)")


@case("wrong", "RESYNC-5")
def urgent_child_comes_with_a_parent_that_it_has_saved_unchanged(f):
    report_under_a_new_visit(f, "UPDATE visits SET state = 'open' WHERE id = 1")


@case("held")
def urgent_child_comes_with_a_parent_that_it_has_left_alone(f):
    report_under_a_new_visit(f, "SELECT 1")


def write_under_a_new_definition(f, migration, values):
    schema = ["CREATE TABLE readings (id int PRIMARY KEY, gauge int NOT NULL CONSTRAINT plausible CHECK (gauge < 1500))"]
    tablet = past_a_backlog(f, schema, [migration], f"INSERT INTO readings VALUES {values}", "down")
    none_beside_the_alarm(f, "definitions", tablet, "SELECT kind, row_data FROM siding.conflicts")


@case("wrong", "RESYNC-6")
def urgent_rows_wait_for_the_loosening_of_their_table(f):
    write_under_a_new_definition(f, "ALTER TABLE readings ALTER gauge DROP NOT NULL, DROP CONSTRAINT plausible", "(1, NULL)")


@case("wrong", "RESYNC-6")
def urgent_rows_wait_for_the_drop_of_a_check(f):
    write_under_a_new_definition(f, "ALTER TABLE readings DROP CONSTRAINT plausible", "(1, 1600)")


@case("held")
def urgent_rows_wait_for_the_loosening_of_a_column_that_they_fill(f):
    write_under_a_new_definition(f, "ALTER TABLE readings ALTER gauge DROP NOT NULL, DROP CONSTRAINT plausible", "(1, 1600)")


def shift_a_stretch(f, rule):
    schema = [f"CREATE TABLE stretches (id int PRIMARY KEY, first int, last int, {rule})", "INSERT INTO stretches VALUES (1, 50, 60)"]
    depot = past_a_backlog(f, schema, ["UPDATE stretches SET first = 10"], "UPDATE stretches SET last = 20", "up")
    none_beside_the_alarm(f, "check", depot, "SELECT * FROM stretches WHERE last <= first")


@case("wrong", "RESYNC-7")
def urgent_update_comes_with_the_other_input_of_a_checked_generated_column(f):
    shift_a_stretch(f, "length int GENERATED ALWAYS AS (last - first) STORED CHECK (length > 0)")


@case("held")
def urgent_update_comes_with_the_other_column_of_a_check(f):
    shift_a_stretch(f, "CHECK (last - first > 0)")


def take_an_overwrite_along(f, urgent):
    schema = ["CREATE TABLE orders (id int PRIMARY KEY, state text)", "INSERT INTO orders VALUES (1, 'new'), (2, 'new')"]
    ordinary = ["UPDATE orders SET state = 'begun'", "UPDATE orders SET state = 'done' WHERE id = 1; INSERT INTO orders VALUES (3, 'new')"]
    depot = past_a_backlog(f, schema, ordinary, urgent, "up")
    none_beside_the_alarm(f, "causes", depot, "SELECT * FROM orders one, orders other WHERE one.state = 'done' AND (other.id, other.state) = (2, 'new')")


@case("wrong", "RESYNC-8")
def ordinary_transaction_that_is_taken_along_comes_with_what_it_overwrote(f):
    take_an_overwrite_along(f, "UPDATE orders SET state = 'stopped' WHERE id = 3")


@case("held")
def ordinary_transaction_that_is_left_behind_comes_with_what_it_overwrote(f):
    take_an_overwrite_along(f, "INSERT INTO orders VALUES (4, 'stopped')")
