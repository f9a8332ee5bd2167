"""An undo meets work that an offline tablet did at the same time."""
from rig import case, listed
from steps_merges import pause, resume

STOCK = ["CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL)", "SELECT siding.set_merge('stock', 'qty', 'sum_or_set')",
         "INSERT INTO stock VALUES (1, 100), (2, 100)"]
UNDO = "SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE written_by = 'depot'"


def undo_a_transfer(f, is_counted_first):
    depot, tablet = f.pair(*STOCK)
    pause(tablet)
    writes = [(tablet, "UPDATE stock SET qty = 90 WHERE id = 1"),
              (depot, "UPDATE stock SET qty = qty - 30 WHERE id = 1; UPDATE stock SET qty = qty + 30 WHERE id = 2")]
    for node, write in writes if is_counted_first else reversed(writes):
        node.run([write])
    resume(tablet)
    f.settle()
    f.require(depot.rows("SELECT qty FROM stock ORDER BY id") == [(60,), (130,)], "set-up: the transfer does not count on top of the set")
    wanted = [(60,), (130,)] if depot.state(UNDO) == "55000" else [(90,), (100,)]
    stock = depot.rows("SELECT qty FROM stock ORDER BY id")
    f.expect(stock == wanted, f"exact: the undo of a transfer of 30 made {stock} of 60 and 130")


@case("wrong", "CORE-107")
def undo_takes_back_an_addition_that_counts_on_top_of_a_later_set(f):
    undo_a_transfer(f, is_counted_first=False)


@case("held", "CORE-107")
def undo_takes_back_an_addition_that_counts_on_top_of_an_earlier_set(f):
    undo_a_transfer(f, is_counted_first=True)


def undo_one_of_two_that_cancel(f, has_seen):
    depot, tablet = f.pair(*STOCK)
    if not has_seen:
        pause(tablet)
    depot.run(["UPDATE stock SET qty = qty + 30 WHERE id = 1", "UPDATE stock SET qty = qty - 30 WHERE id = 1; UPDATE stock SET qty = qty + 30 WHERE id = 2"])
    if has_seen:
        f.sync()
    tablet.run(["SELECT pg_sleep(0.01)", "UPDATE stock SET qty = 90 WHERE id = 1"])
    resume(tablet)
    f.settle()
    state = depot.state(UNDO)
    return state, [qty for (qty,) in depot.rows("SELECT qty FROM stock ORDER BY id")]


@case("wrong", "CORE-107")
def undo_misses_no_addition_among_unseen_ones_that_cancel(f):
    outcome = undo_one_of_two_that_cancel(f, has_seen=False)
    f.expect(outcome in [("55000", [90, 130]), (None, [120, 100])], f"exact: the undo gave {outcome}")


@case("held", "CORE-107")
def undo_leaves_a_set_that_saw_additions_which_cancel(f):
    outcome = undo_one_of_two_that_cancel(f, has_seen=True)
    f.expect(outcome == (None, [90, 100]), f"exact: the undo gave {outcome}")


def undo_beside_a_delete(f, has_arrived):
    depot, tablet = f.pair(*STOCK)
    pause(tablet)
    depot.run(["DELETE FROM stock"])
    tablet.run(["DELETE FROM stock WHERE id = 1"])
    if has_arrived:
        resume(tablet)
        f.settle()
    depot.run([UNDO])
    resume(tablet)
    f.settle()
    f.expect(not tablet.rows("SELECT 1 FROM stock WHERE id = 1") or listed(depot), "delete-is-kept: the tablet's row is back, and nothing is listed")


@case("loss", "CORE-108")
def offline_delete_that_arrives_after_an_undo_is_applied_or_listed(f):
    undo_beside_a_delete(f, has_arrived=False)


@case("held", "CORE-108")
def offline_delete_that_arrives_before_an_undo_is_applied_or_listed(f):
    undo_beside_a_delete(f, has_arrived=True)


@case("loss", "CORE-108")
def entry_of_a_late_delete_ends_with_its_row_or_a_dismissal(f):
    depot, tablet = f.pair(*STOCK)
    pause(tablet)
    depot.run(["DELETE FROM stock", UNDO, "SELECT pg_sleep(0.01)"])
    tablet.run(["DELETE FROM stock"])
    resume(tablet)
    f.sync()
    entries = depot.rows("SELECT id, kind, written_by FROM siding.conflicts JOIN stock ON _row_id = row_id ORDER BY id")
    f.expect(entries == [(1, "update_delete", "tablet"), (2, "update_delete", "tablet")], f"listed: {entries}")
    depot.run(["DELETE FROM stock WHERE id = 1", "SELECT siding.dismiss(_row_id) FROM stock"])
    f.expect(not listed(depot) and depot.rows("TABLE stock") == [(2, 100)], f"ended: {listed(depot)}")


def undo_an_addition_after_a_set(f, between):
    depot, _ = f.pair(*STOCK, "UPDATE stock SET qty = qty - 30")
    addition = depot.one("SELECT max(transaction_id) FROM siding.history")
    depot.run([f"BEGIN; UPDATE stock SET qty = 5; {between} SELECT siding.undo('{addition}'); COMMIT"])
    stock = depot.rows("SELECT DISTINCT qty FROM stock")
    f.expect(stock == [(5,)], f"exact: the stock was set to 5, and undoing an earlier addition made it {stock}")


@case("wrong", "CORE-113")
def undo_spares_a_sum_that_its_own_transaction_has_set(f):
    undo_an_addition_after_a_set(f, "")


@case("held", "CORE-113")
def undo_spares_a_sum_that_a_later_commit_has_set(f):
    undo_an_addition_after_a_set(f, "COMMIT; BEGIN;")
