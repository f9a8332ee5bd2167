"""Undoing a mistaken delete of many rows."""
from rig import answer, case, until
from steps_sync import comes_to
from steps_inspections import DEFECTS, beside_an_orphan, succeeds

JPEG = "convert_to(repeat(md5(random()::text), 3000), 'UTF8')"
UNDO = "SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'"


def mistaken_delete(f, has_sent_the_bytes):
    depot, tablet = f.pair("CREATE TABLE photos (id int PRIMARY KEY, jpeg bytea NOT NULL)", "SELECT siding.set_attachment('photos', 'jpeg')",
                           f"INSERT INTO photos SELECT g, {JPEG} FROM generate_series(1, 20) g")
    tablet.run(["SELECT siding.set_sync_mode('rows')"] * (not has_sent_the_bytes) + [f"INSERT INTO photos VALUES (100, {JPEG})"])
    f.sync()
    f.require(not has_sent_the_bytes or until(lambda: tablet.one("SELECT siding.reached_depot()"), 30), "set-up: the photograph never came")
    tablet.cut()
    depot.run(["DELETE FROM photos"])
    succeeds(f, depot, UNDO)
    tablet.heal()
    f.sync()
    tablet.run(["SELECT siding.set_sync_mode('all')"])
    f.expect(until(lambda: tablet.one("SELECT siding.reached_depot()"), 30), "delivered: the tablet still has something to send")
    again = answer(depot, UNDO)
    count = lambda: answer(depot, "SELECT count(md5(jpeg)) FROM photos")  # noqa: E731
    f.expect(until(lambda: count() == [("21",)], 10), f"undone: {count()} of 21 photographs; a second undo gave {again}")


@case("loss", "FIELD-3")
def undo_brings_photographs_back_although_one_was_still_on_its_tablet(f):
    """One row's bytes have not reached the depot when all rows are deleted by mistake. The column is NOT NULL."""
    mistaken_delete(f, False)


@case("held")
def undo_brings_delivered_photographs_back(f):
    mistaken_delete(f, True)


@case("promise", "FIELD-8")
def undo_brings_back_a_row_whose_keyless_parent_is_gone(f):
    """The table was in order before the delete, and nothing has changed since."""
    beside_an_orphan(f, True, "DELETE FROM audit", UNDO)


@case("held")
def undo_brings_back_rows_whose_keyless_parents_live(f):
    beside_an_orphan(f, False, "DELETE FROM audit", UNDO)


@case("promise", "MERGE-17")
def rows_of_a_mass_delete_come_back_listed_whatever_they_break(f):
    depot, _ = f.pair(*DEFECTS, "CREATE TABLE notes (id int PRIMARY KEY, defect int NOT NULL REFERENCES defects DEFERRABLE INITIALLY DEFERRED, mm int)",
                      "SELECT siding.set_scope_parent('notes', 'defect')", "INSERT INTO notes VALUES (1, 1, 1), (2, 3, 1), (3, 1, 99), (4, 1, NULL), (5, 1, 1)",
                      "DELETE FROM notes")
    depot.run(["INSERT INTO notes VALUES (1, 1, 2)", "DELETE FROM defects WHERE id = 3", "ALTER TABLE notes ADD CHECK (mm < 50), ALTER mm SET NOT NULL"])
    succeeds(f, depot, f"{UNDO.replace('undo', 'undelete')} AND table_name = 'notes'")
    f.sync()
    for node in f.nodes:
        comes_to(f, "back", node, "SELECT id, mm FROM notes ORDER BY id", [("1", "2"), ("2", "1"), ("3", "99"), ("4", None), ("5", "1")], 10)
        comes_to(f, "listed", node, "SELECT string_agg(kind, ' ' ORDER BY kind) FROM siding.conflicts", [("check foreign_key not_null",)], 10)


@case("wrong", "MERGE-27")
def restored_row_gets_the_volatile_defaults_of_later_columns(f):
    depot, _ = f.pair("CREATE TABLE parts (id int PRIMARY KEY)", "INSERT INTO parts VALUES (1), (2)", "DELETE FROM parts WHERE id = 1",
                      "ALTER TABLE parts ADD code uuid DEFAULT gen_random_uuid(), ADD n serial", "ALTER TABLE parts ALTER n TYPE numeric USING -n")
    succeeds(f, depot, UNDO)
    counts = depot.rows("SELECT count(DISTINCT code), count(DISTINCT n) FROM parts WHERE n < 0")
    f.expect(counts == [(2, 2)], f"filled: {depot.rows('TABLE parts')}")


@case("wrong", "MERGE-28")
def undo_spares_an_equal_value_that_was_written_later_in_a_restored_row(f):
    depot, _ = f.pair("CREATE TABLE rails (id int PRIMARY KEY, state text)", "INSERT INTO rails VALUES (1, 'sound'), (2, 'sound')",
                      "UPDATE rails SET state = 'cracked'", *[f"UPDATE rails SET state = '{it}' WHERE id = 1" for it in ("mended", "cracked")],
                      "DELETE FROM rails", UNDO)
    succeeds(f, depot, "SELECT siding.undo(min(transaction_id)) FROM siding.history WHERE operation = 'update'")
    f.expect((rows := depot.rows("TABLE rails ORDER BY id")) == [(1, "cracked"), (2, "sound")], f"exact: {rows}")
