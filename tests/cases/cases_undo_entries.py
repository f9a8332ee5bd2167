"""What the lists say after a delete, its undo, or a drop."""
from rig import case, expected_failure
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


@expected_failure
@case("wrong", "SCHEMA-5")
def late_delete_in_a_dropped_table_that_nobody_has_copied_is_not_listed(f):
    depot = work_apart(f, STOCK, "DELETE FROM stock WHERE id = 1", ["DROP TABLE stock"])
    f.expect(entries(depot) == "[]", f"only-losses: {entries(depot)}")


@expected_failure
@case("wrong", "SCHEMA-5")
def second_delete_is_not_listed_for_an_insert_that_has_only_read_the_greatest_key(f):
    delete = "DELETE FROM stock WHERE id = 1"
    depot = work_apart(f, STOCK, delete, [f"INSERT INTO stock SELECT max(id) + 1, 1 FROM stock; {delete}"])
    f.expect(entries(depot) == "[]", f"only-losses: {entries(depot)}")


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
