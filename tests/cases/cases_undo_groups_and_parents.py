"""An undo splits no columns that belong together, and gives no child to another parent."""
from rig import case, listed
from steps_sync import DEFECTS, founder

UNDO_DELETE = "SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'"
UNDO_FIRST_UPDATE = "SELECT siding.undo(min(transaction_id)) FROM siding.history WHERE operation = 'update'"
EXPLAIN = "UPDATE verdicts SET reason = 'cracked'"


def undo_a_verdict(f, *later):
    depot = founder(f, "CREATE TABLE verdicts (id int PRIMARY KEY, safe bool, reason text)", "SELECT siding.set_merge('verdicts', 'together')",
                    "INSERT INTO verdicts VALUES (1, true, 'new')", "UPDATE verdicts SET safe = false", *later)
    verdicts = depot.rows("SELECT safe, reason FROM verdicts")
    f.expect(verdicts == [(False, "cracked")], f"together: nobody wrote {verdicts}")


@case("wrong", "CORE-104")
def undo_spares_a_group_that_was_written_since_in_a_restored_row(f):
    undo_a_verdict(f, EXPLAIN, "DELETE FROM verdicts", UNDO_DELETE, UNDO_FIRST_UPDATE)


@case("wrong", "CORE-104")
def undo_spares_a_group_that_its_own_transaction_has_written(f):
    undo_a_verdict(f, "BEGIN", EXPLAIN, UNDO_FIRST_UPDATE, "COMMIT")


@case("held", "CORE-104")
def undo_spares_a_group_that_a_later_commit_has_written(f):
    undo_a_verdict(f, EXPLAIN, UNDO_FIRST_UPDATE)


def restore_a_child_of_a_renumbered_parent(f, *later):
    depot = founder(f, *DEFECTS, "CREATE TABLE readings (id int PRIMARY KEY, defect int NOT NULL REFERENCES defects ON UPDATE CASCADE)",
                    "SELECT siding.set_scope_parent('readings', 'defect')", "INSERT INTO defects VALUES (1, 1, 'crack')",
                    "INSERT INTO readings VALUES (1, 1)", "DELETE FROM readings", "UPDATE defects SET id = 7", *later)
    depot.state(UNDO_DELETE)
    others = depot.rows("SELECT d.* FROM readings JOIN defects d ON d.id = defect WHERE note <> 'crack'")
    f.expect(not others or listed(depot), f"right-parent: the crack's reading is under {others}, and is not listed")


@case("wrong", "CORE-105")
def undo_gives_no_child_to_the_row_that_took_its_parents_key(f):
    restore_a_child_of_a_renumbered_parent(f, "INSERT INTO defects VALUES (1, 2, 'drain')")


@case("held", "CORE-105")
def undo_gives_no_child_to_a_row_with_another_key(f):
    restore_a_child_of_a_renumbered_parent(f, "INSERT INTO defects VALUES (2, 2, 'drain')")


def family(f, deferral, *later):
    return founder(f, "CREATE TABLE sites (id int PRIMARY KEY)", f"CREATE TABLE visits (n int, site int REFERENCES sites ON UPDATE CASCADE ON DELETE CASCADE {deferral})",
                   "INSERT INTO sites VALUES (1), (2)", "INSERT INTO visits VALUES (1, 1), (2, 2)", *later)


REUSE = ["UPDATE sites SET id = 7 WHERE id = 1", "INSERT INTO sites VALUES (1)"]


@case("wrong", "CORE-105")
def mass_undo_lists_a_child_whose_parents_key_was_taken(f):
    depot = family(f, "DEFERRABLE INITIALLY DEFERRED", "DELETE FROM visits", *REUSE, UNDO_DELETE.replace("undo", "undelete"))
    f.expect(listed(depot) == [("foreign_key", "visits", '{"n": 1, "site": 1}')], f"listed: {listed(depot)}")


@case("wrong", "CORE-105")
def undo_of_an_update_gives_no_child_to_the_row_that_took_its_parents_key(f):
    depot = family(f, "", "UPDATE visits SET site = 2", *REUSE)
    f.expect((state := depot.state(UNDO_FIRST_UPDATE)) == "55000", f"refuses: {state}")


@case("held", "CORE-105")
def renumberings_and_deletes_are_undone_latest_first(f):
    depot = family(f, "")
    steps = ["DELETE FROM visits WHERE n = 1", *REUSE, "INSERT INTO visits VALUES (3, 1), (4, 7)", "UPDATE visits SET site = 2 WHERE n = 3",
             "DELETE FROM visits WHERE n = 4", "UPDATE sites SET id = 9 WHERE id = 2", "DELETE FROM sites"]
    tables = lambda: [depot.rows(f"TABLE {it} ORDER BY 1") for it in ("sites", "visits")]  # noqa: E731
    earlier = []
    for sql in steps:
        before = tables()
        depot.rows(sql)
        earlier.append((sql, depot.one("SELECT max(transaction_id) FROM siding.history"), before))
    for sql, transaction, before in reversed(earlier):
        state = depot.state(f"SELECT siding.undo('{transaction}')")
        f.require(tables() == before and not listed(depot), f"undone: {sql} gave {state}, {tables()} and {listed(depot)}")
