"""Statements beside rows that are set aside."""
import psycopg

from rig import case
from steps_photos import go_offline
from steps_policies import comes_back, entries, last_id, undo

SETTINGS = ["CREATE TABLE settings (name varchar(10) PRIMARY KEY, value text)", "SELECT siding.set_duplicates('settings_pkey', 'set_aside')"]


def swap(f, policy):
    depot = f.add("depot")
    depot.rows("CREATE TABLE steps (id int PRIMARY KEY, place int CONSTRAINT places UNIQUE DEFERRABLE INITIALLY DEFERRED)")
    depot.state(f"SELECT siding.set_duplicates('places', '{policy}')")
    depot.run(["INSERT INTO steps VALUES (1, 1)", "INSERT INTO steps VALUES (2, 2)",
               "BEGIN", "UPDATE steps SET place = 1 WHERE id = 2", "UPDATE steps SET place = 2 WHERE id = 1", "COMMIT"])
    found = depot.rows("SELECT * FROM steps ORDER BY id")
    f.expect(found == [(1, 2), (2, 1)], f"D12: two rows swapped their keys, and the table has {found}; listed: {entries(depot)}")


@case("loss", "MERGE-4")
def swap_of_deferrable_keys_deletes_a_row_under_set_aside(f):
    """One node, and no merge at all. To refuse the rule for such a key would do too."""
    swap(f, "set_aside")


@case("held")
def control_swap_of_deferrable_keys_keeps_both_rows(f):
    swap(f, "keep")


def migrate_duplicates(f, policy, migration):
    depot, tablet = f.pair(SETTINGS[0], f"SELECT siding.set_duplicates('settings_pkey', '{policy}')")
    go_offline(tablet)
    depot.rows("INSERT INTO settings VALUES ('units', 'metric')")
    tablet.rows("INSERT INTO settings VALUES ('units', 'imperial')")
    comes_back(f, tablet)
    depot.rows(migration)
    f.expect("imperial" in entries(depot), f"D83: the duplicate's value is gone: {entries(depot)}")


MOVE_COLUMN = "ALTER TABLE settings ADD choice text; UPDATE settings SET choice = value; ALTER TABLE settings DROP value"


@case("loss", "MERGE-7")
def copy_and_drop_of_a_column_erases_the_values_that_are_set_aside(f):
    """The copy passes such rows by, and the drop does not."""
    migrate_duplicates(f, "set_aside", MOVE_COLUMN)


@case("loss", "MERGE-7")
def refill_of_a_table_erases_the_rows_that_are_set_aside(f):
    migrate_duplicates(f, "set_aside", "CREATE TEMP TABLE staged AS TABLE settings; TRUNCATE settings; INSERT INTO settings TABLE staged")


@case("held")
def control_copy_and_drop_of_a_column_keeps_the_values_of_duplicates(f):
    migrate_duplicates(f, "keep", MOVE_COLUMN)


def change_the_mode_of_duplicates(f, mode):
    depot, tablet = f.pair(*SETTINGS)
    go_offline(tablet)
    depot.rows("INSERT INTO settings VALUES ('units', 'first')")
    tablet.rows("INSERT INTO settings VALUES ('units', 'second'), ('theme', 'first')")
    depot.rows("INSERT INTO settings VALUES ('theme', 'second')")
    comes_back(f, tablet)
    depot.rows(f"SELECT siding.set_replication('settings', '{mode}')")
    found = depot.rows("SELECT value FROM settings")
    f.expect(found == [("first",)] * 2, f"D83: a row that was set aside has taken the place of the visible one: {found}")


@case("wrong", "MERGE-8")
def making_a_table_local_changes_which_duplicate_is_shown(f):
    change_the_mode_of_duplicates(f, "local")


@case("held")
def control_sending_a_table_to_the_depots_shows_the_same_duplicate(f):
    change_the_mode_of_duplicates(f, "depots")


def undo_a_new_key(f, policy):
    depot, tablet = f.pair(SETTINGS[0], f"SELECT siding.set_duplicates('settings_pkey', '{policy}')", "INSERT INTO settings VALUES ('theme', 'dark')")
    go_offline(tablet)
    depot.rows("UPDATE settings SET name = 'units'")
    tablet.rows("INSERT INTO settings VALUES ('units', 'imperial')")
    comes_back(f, tablet)
    undo(depot, last_id(depot, "operation = 'update'"))
    found = depot.rows("SELECT * FROM settings ORDER BY name")
    f.expect(found == [("theme", "dark"), ("units", "imperial")], f"D68: the undo has deleted another transaction's row: {found}, {entries(depot)}")


@case("loss", "MERGE-9")
def undo_of_a_change_of_key_deletes_the_row_that_it_had_set_aside(f):
    undo_a_new_key(f, "set_aside")


@case("held")
def control_undo_of_a_change_of_key_leaves_the_duplicate(f):
    undo_a_new_key(f, "keep")


def widen_a_duplicated_key(f, policy):
    try:
        migrate_duplicates(f, policy, "ALTER TABLE settings ALTER name TYPE varchar(20)")
    except psycopg.errors.UniqueViolation as error:
        f.expect(False, f"D26: a row that is listed already stops a change of type: {error}")


@case("promise", "MERGE-19")
def row_that_is_set_aside_stops_a_change_of_type(f):
    widen_a_duplicated_key(f, "set_aside")


@case("held")
def control_duplicate_does_not_stop_a_change_of_type(f):
    widen_a_duplicated_key(f, "keep")
