"""Migrations of columns that have a merge policy."""

from rig import case, connect
from steps_photos import go_offline
from steps_policies import STOCK, SUM, SUM_OR_SET, comes_back, entries


def copy_and_remove(f, copy, remove, write, depots_write, wanted):
    depot, tablet = f.pair(*STOCK, SUM)
    go_offline(tablet)
    tablet.rows(f"UPDATE stock SET {write} WHERE id = 1")
    if depots_write:
        depot.rows(f"UPDATE stock SET {depots_write} WHERE id = 1")
    depot.run(copy)
    comes_back(f, tablet)
    depot.rows(remove)
    f.sync()
    f.expect(wanted in entries(depot), f"D26: {wanted} came after the copy, and is not listed: {entries(depot)}")


GRAMS = (["ALTER TABLE stock ADD grams bigint", "UPDATE stock SET grams = qty * 1000"], "ALTER TABLE stock DROP qty")
REBUILD = (["CREATE TABLE rebuilt AS TABLE stock"], "DROP TABLE stock")


@case("loss", "MERGE-2")
def drop_of_a_copied_sum_erases_a_late_addition(f):
    """The migration that the error for a sum's change of type advises. Only the row's newest addition is tested for being late."""
    copy_and_remove(f, *GRAMS, "qty = qty - 30", "qty = qty - 1", "-30")


@case("loss", "MERGE-2")
def drop_of_a_copied_table_erases_a_late_addition(f):
    copy_and_remove(f, *REBUILD, "qty = qty - 30", "qty = qty - 1", "-30")


@case("loss", "MERGE-2")
def drop_of_a_copied_table_erases_a_late_lost_update(f):
    copy_and_remove(f, *REBUILD, "note = 'cracked'", "note = 'ok'", "cracked")


@case("held")
def control_drop_of_a_copied_sum_lists_the_newest_addition(f):
    copy_and_remove(f, *GRAMS, "qty = qty - 30", None, "-30")


def write_back(f, *rules):
    depot, tablet = f.pair(*STOCK, *rules)
    go_offline(tablet)
    tablet.rows("UPDATE stock SET qty = qty - 30 WHERE id = 1")
    with connect(depot.port) as app, app.transaction():
        app.execute("CREATE TEMP TABLE staged AS TABLE stock")
        comes_back(f, tablet)
        app.execute("UPDATE stock SET qty = staged.qty + 1 FROM staged WHERE staged.id = stock.id")
    qty = depot.one("SELECT qty FROM stock WHERE id = 1")
    f.expect(qty == 71 or "qty" in entries(depot), f"D80: the 30 that were taken neither count nor are listed: {qty}, {entries(depot)}")


@case("loss", "MERGE-3")
def sum_that_is_written_back_from_a_copy_loses_an_addition(f):
    """In one transaction, where any other column's late value is listed."""
    write_back(f, SUM)


@case("held")
def control_plain_column_that_is_written_back_lists_the_late_value(f):
    write_back(f)


def give_a_sum_its_lost_value(f, *before):
    depot, tablet = f.pair(*STOCK, SUM_OR_SET)
    go_offline(tablet)
    tablet.rows("UPDATE stock SET qty = 50")
    depot.run([*before, "UPDATE stock SET qty = 60"])
    comes_back(f, tablet)
    depot.rows("UPDATE stock SET qty = 50")
    f.expect(entries(depot) == "[]", f"D56: the value that is shown is listed as lost: {entries(depot)}")


@case("wrong", "MERGE-21")
def lost_set_stays_listed_when_the_sum_is_given_its_value(f):
    give_a_sum_its_lost_value(f, "UPDATE stock SET qty = qty - 1")


@case("held")
def control_lost_set_of_a_sum_with_no_additions_is_ended(f):
    give_a_sum_its_lost_value(f)
