"""Merge policies beside an open transaction."""
import psycopg

from rig import case, connect
from steps_photos import go_offline
from steps_policies import STOCK, SUM, comes_back, entries


def take_under_a_lock(f, arrives_under_the_lock):
    depot, tablet = f.pair(*STOCK, SUM)
    with connect(depot.port) as app, app.transaction():
        qty, note = app.execute("SELECT qty, note FROM stock WHERE id = 1 FOR UPDATE").fetchone()
        go_offline(tablet)
        tablet.rows("UPDATE stock SET qty = qty - 30, note = 'cracked' WHERE id = 1")
        if arrives_under_the_lock:
            comes_back(f, tablet)
        try:
            app.execute("UPDATE stock SET qty = %s, note = %s WHERE id = 1", [qty - 5, note])
        except psycopg.errors.SerializationFailure:
            raise psycopg.Rollback from None
    comes_back(f, tablet)
    (qty, note), = depot.rows("SELECT qty, note FROM stock WHERE id = 1")
    f.expect(qty in (65, 70), f"D80: 30 and 5 were taken of 100, and {qty} are left; listed: {entries(depot)}")
    f.expect("cracked" in note + entries(depot), f"D56: no client saw 'cracked', and it is neither shown nor listed: {note}")


@case("loss", "MERGE-1")
def update_of_a_locked_row_cancels_a_merged_addition(f):
    """SELECT FOR UPDATE, and then UPDATE with the values that the application has computed. To fail with 40001 would do too."""
    take_under_a_lock(f, True)


@case("held")
def control_addition_that_is_merged_after_the_locked_update_counts(f):
    take_under_a_lock(f, False)


def dismiss_in_a_snapshot(f, arrives_first):
    depot, tablet = f.pair(*STOCK)
    mate = f.add("mate", [depot], (1,))
    f.sync()
    for node, write in (tablet, "qty = 7"), (mate, "note = 'cracked'"):
        go_offline(node)
        node.rows(f"UPDATE stock SET {write} WHERE id = 1")
    depot.rows("DELETE FROM stock WHERE id = 1")
    comes_back(f, tablet)
    with connect(depot.port) as app:
        app.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE siding.conflicts")
        if arrives_first:
            comes_back(f, mate)
        shown = app.execute("SELECT row_data, siding.dismiss(row_id) FROM siding.conflicts").fetchall()
        app.execute("COMMIT")
    comes_back(f, mate)
    f.expect("cracked" in f"{shown} {entries(depot)}", f"D16: an update was dismissed that no client was shown: {shown}, {entries(depot)}")


@case("loss", "MERGE-10")
def dismissal_erases_an_update_that_came_after_its_snapshot(f):
    """`siding.dismiss_update` goes by the transaction's snapshot, and `siding.dismiss` by the newest."""
    dismiss_in_a_snapshot(f, True)


@case("held")
def control_update_that_comes_after_a_dismissal_is_listed(f):
    dismiss_in_a_snapshot(f, False)
