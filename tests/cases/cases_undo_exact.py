"""Undo takes back exactly one transaction."""

from rig import case
from steps_photos import go_offline
from steps_policies import STOCK, SUM, SUM_OR_SET, comes_back, entries, is_refused, last_id, undo

QUANTITIES = "SELECT id, qty FROM stock ORDER BY id"


def undo_a_transfer(f, arrive_together):
    depot, tablet = f.pair(*STOCK, SUM)
    go_offline(tablet)
    tablet.rows("UPDATE stock SET qty = qty - 30 WHERE id = 1; UPDATE stock SET qty = qty + 30 WHERE id = 2")
    if not arrive_together:
        comes_back(f, tablet)
    tablet.rows("UPDATE stock SET qty = qty - 1 WHERE id = 1")
    comes_back(f, tablet)
    transfer = last_id(depot, "new_data->>'qty' = '130'")
    if arrive_together and is_refused(f, depot, transfer, "stock"):
        return
    warnings = undo(depot, transfer)
    found = depot.rows(QUANTITIES)
    f.expect(found == [(1, 99), (2, 100)], f"D85: half of a transfer was taken back, with the warnings {warnings}: {found}")


@case("wrong", "MERGE-11")
def undo_takes_back_half_of_a_transfer_between_sums(f):
    """The tablet has added to one of the rows again before it synced."""
    undo_a_transfer(f, True)


@case("held")
def control_undo_takes_back_a_transfer_that_arrived_alone(f):
    undo_a_transfer(f, False)


def undo_a_second_edit(f, arrive_together):
    depot, tablet = f.pair(*STOCK)
    go_offline(tablet)
    tablet.rows("UPDATE stock SET note = 'cracked' WHERE id = 1")
    if not arrive_together:
        comes_back(f, tablet)
    tablet.rows("UPDATE stock SET note = 'mistake'")
    comes_back(f, tablet)
    if arrive_together and is_refused(f, depot, last_id(depot), "stock"):
        return
    warnings = undo(depot, last_id(depot))
    note = depot.one("SELECT note FROM stock WHERE id = 1")
    f.expect(note == "cracked", f"D68: the undo has taken back the earlier transaction too, with the warnings {warnings}: {note}")


@case("wrong", "MERGE-12")
def undo_does_not_warn_that_an_overwritten_value_never_came(f):
    """It does warn if the row was deleted instead."""
    undo_a_second_edit(f, True)


@case("held")
def control_undo_puts_back_an_overwritten_value_that_had_come(f):
    undo_a_second_edit(f, False)


def undo_in_turn(f, second):
    depot = f.add("depot")
    depot.run(STOCK)
    ids = [depot.rows(sql) and last_id(depot) for sql in ("UPDATE stock SET qty = 0", second)]
    warnings = [undo(depot, transaction) for transaction in reversed(ids)]
    f.expect((found := depot.rows(QUANTITIES)) == [(1, 100), (2, 100)], f"D68: both were undone, the latest first: {found}, {warnings}")


@case("wrong", "MERGE-13")
def undo_passes_over_a_row_that_an_undo_has_put_back(f):
    """That row has a new id."""
    undo_in_turn(f, "DELETE FROM stock WHERE id = 1")


@case("held")
def control_two_updates_are_undone_in_turn(f):
    undo_in_turn(f, "UPDATE stock SET qty = 5 WHERE id = 1")


@case("wrong", "MERGE-13")
def undo_passes_over_rows_that_were_given_scopes(f):
    """It puts the deleted row back and leaves the rest, and the transaction then counts as undone."""
    depot, tablet = f.pair(*STOCK, "ALTER TABLE stock ADD region int DEFAULT 1")
    tablet.rows("UPDATE stock SET qty = 200 WHERE id = 1; DELETE FROM stock WHERE id = 2")
    f.sync()
    depot.rows("SELECT siding.set_scope_column('stock', 'region')")
    warnings = undo(depot, last_id(depot, "written_by = 'tablet'"))
    found = depot.rows(QUANTITIES)
    f.expect(found == [(1, 100), (2, 100)], f"D68: half was taken back, with the warnings {warnings}: {found}")


def undo_before_a_stocktake(f, counted):
    depot = f.add("depot")
    depot.run([*STOCK, SUM_OR_SET, "UPDATE stock SET qty = qty - 30"])
    mistake = last_id(depot)
    depot.run(["UPDATE stock SET qty = qty + 10", f"UPDATE stock SET qty = {counted}"])
    undo(depot, mistake)
    f.expect((qty := depot.one("SELECT qty FROM stock")) == counted, f"D85: the column was set to {counted} since, and is now {qty}")


@case("wrong", "MERGE-16")
def undo_overwrites_a_later_set_of_the_same_total(f):
    undo_before_a_stocktake(f, 70)


@case("held")
def control_undo_leaves_a_later_set_of_another_total(f):
    undo_before_a_stocktake(f, 71)


def undo_a_mass_delete(f, tablets_key):
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY)", "INSERT INTO defects SELECT generate_series(1, 300)")
    go_offline(tablet)
    depot.rows("INSERT INTO defects VALUES (500)")
    tablet.rows(f"INSERT INTO defects VALUES ({tablets_key})")
    comes_back(f, tablet)
    tablet.rows("DELETE FROM defects")
    f.sync()
    state = depot.state("SELECT siding.undelete(transaction_id) FROM siding.mass_deletes")
    f.expect(depot.one("SELECT count(*) FROM defects") == 302, f"D68: no key was used again, and the undo fails with {state}")


@case("promise", "MERGE-17")
def one_listed_duplicate_stops_the_undo_of_a_mass_delete(f):
    undo_a_mass_delete(f, 500)


@case("held")
def control_mass_delete_with_no_duplicate_is_undone(f):
    undo_a_mass_delete(f, 501)


def undo_on_two_depots(f, region):
    depot, tablet = f.pair(*STOCK, SUM, "ALTER TABLE stock ADD region int DEFAULT 1", "SELECT siding.set_scope_column('stock', 'region')")
    second = f.add("second", [depot])
    f.sync()
    go_offline(second)
    second.rows(f"UPDATE stock SET region = {region}, note = 'moved' WHERE id = 1")
    tablet.rows("UPDATE stock SET qty = qty - 30 WHERE id = 1")
    f.sync(tablet)
    comes_back(f, second)
    transaction = last_id(depot, "written_by = 'tablet'")
    for node in depot, second:
        f.sync()
        undo(node, transaction)
    f.expect((qty := second.one("SELECT qty FROM stock WHERE id = 1")) == 100, f"D68: 30 were taken of 100, and undone twice: {qty}")


@case("wrong", "MERGE-23")
def addition_to_a_moved_row_is_undone_once_on_each_depot(f):
    """The record of an undo is for a scope, and each depot has the entry under another."""
    undo_on_two_depots(f, 2)


@case("held")
def control_addition_to_an_unmoved_row_is_undone_once(f):
    undo_on_two_depots(f, 1)


def take_back_a_set(f, by_undo):
    depot, tablet = f.pair(*STOCK, SUM_OR_SET)
    go_offline(tablet)
    depot.rows("UPDATE stock SET qty = 0")
    undo(depot, last_id(depot)) if by_undo else depot.rows("UPDATE stock SET qty = 100")
    tablet.rows("UPDATE stock SET qty = 98")
    comes_back(f, tablet)
    f.expect((qty := depot.one("SELECT qty FROM stock")) == 98, f"D85: nobody has added anything, and a stocktake of 98 shows as {qty}")


@case("wrong", "MERGE-24")
def undo_of_a_set_counts_as_an_addition(f):
    take_back_a_set(f, True)


@case("held")
def control_set_that_is_taken_back_by_hand_adds_nothing(f):
    take_back_a_set(f, False)


def undo_an_edited_insert(f, using):
    depot, tablet = f.pair(*STOCK)
    go_offline(tablet)
    tablet.rows("UPDATE stock SET note = 'cracked' WHERE id = 1")
    depot.rows(f"ALTER TABLE stock ALTER note TYPE text USING {using}")
    comes_back(f, tablet)
    depot.state(f"SELECT siding.undo('{last_id(depot, 'operation = $$insert$$')}')")
    found = f"{depot.rows('TABLE stock')} {entries(depot)}"
    f.expect("cracked" in found, f"D68: the undo has deleted a row that was edited since, with the edit's entry: {found}")


@case("loss", "MERGE-25")
def undo_of_an_insert_deletes_a_row_whose_later_edit_is_listed(f):
    undo_an_edited_insert(f, "note || qty")


@case("held")
def control_undo_of_an_insert_leaves_a_row_whose_later_edit_is_shown(f):
    undo_an_edited_insert(f, "note || 100")
