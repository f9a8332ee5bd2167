"""What the lists say after a delete, its undo, or a drop."""
from rig import case
from steps_merges import pause, resume
from steps_policies import STOCK, entries, last_id, undo


def work_apart(f, schema, on_tablet, on_depot):
    depot, tablet = f.pair(*schema)
    pause(tablet)
    tablet.run([on_tablet])
    depot.run(on_depot)
    resume(tablet)
    f.sync()
    return depot


@case("loss", "UNDO-500")
def lost_update_is_listed_again_when_the_delete_of_its_row_is_undone(f):
    depot = work_apart(f, STOCK, "UPDATE stock SET note = 'cracked' WHERE id = 1", ["UPDATE stock SET note = 'sound' WHERE id = 1"])
    before = entries(depot)
    assert "update_update" in before
    depot.rows("DELETE FROM stock")
    undo(depot, last_id(depot, "operation = 'delete'"))
    f.expect(entries(depot) == before, f"kept-or-listed: {before} became {entries(depot)}")


def expect_late_delete(f, depot):
    got = depot.rows("SELECT kind, row_data FROM siding.conflicts")
    f.expect(got == [("schema", {"id": 1, "_deleted": True})], f"listed: {got}")


@case("held", "SCHEMA-5")
def late_delete_in_a_dropped_table_is_listed_even_if_nobody_has_copied_it(f):
    """A limit: the depot gets the same statements if a client of another node has copied the table."""
    expect_late_delete(f, work_apart(f, STOCK, "DELETE FROM stock WHERE id = 1", ["DROP TABLE stock"]))


@case("held", "SCHEMA-5")
def second_delete_is_listed_if_its_transaction_has_inserted_from_the_table(f):
    """A limit: these are also the statements that give a row another key, in which it would outlive the tablet's delete."""
    delete = "DELETE FROM stock WHERE id = 1"
    depot = work_apart(f, STOCK, delete, [f"INSERT INTO stock SELECT max(id) + 1, 1 FROM stock; {delete}"])
    expect_late_delete(f, depot)


def overwrite_and_delete(f, using):
    depot = work_apart(f, STOCK, "UPDATE stock SET note = 'cracked' WHERE id = 1",
                       [f"ALTER TABLE stock ALTER note TYPE text USING {using}", "UPDATE stock SET note = 'sound'", "DELETE FROM stock"])
    f.expect("cracked" in entries(depot), f"kept-or-listed: nobody has seen the late value, and the lists have {entries(depot)}")


@case("loss", "SCHEMA-500")
def late_update_of_a_rewritten_column_is_listed_after_a_later_update_and_a_delete(f):
    overwrite_and_delete(f, "note || id")


@case("held", "SCHEMA-500")
def late_update_of_a_converted_column_is_listed_after_a_later_update_and_a_delete(f):
    overwrite_and_delete(f, "note")
