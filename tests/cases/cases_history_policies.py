"""The history of rows under a merge policy."""

from rig import answer, case, until
from steps_photos import go_offline
from steps_policies import comes_back, last_id, undo


def delete_beside_an_insert(f, new_id):
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY)", "INSERT INTO defects SELECT generate_series(1, 300)")
    tablet.run(["BEGIN", f"INSERT INTO defects VALUES ({new_id})", "DELETE FROM defects WHERE id <= 300", "COMMIT"])
    f.sync()
    f.expect(until(lambda: depot.rows("TABLE siding.mass_deletes"), 3), "mass-delete: 300 of 301 rows went with no warning")
    warnings = undo(depot, last_id(depot, "written_by = 'tablet'"))
    count = depot.one("SELECT count(*) FROM defects")
    f.expect(count == 300, f"D68: the undo has left {count} of 300 rows; warnings: {warnings}")


@case("loss", "MERGE-5")
def undo_leaves_out_the_deletes_of_a_transaction_that_inserts_from_the_table(f):
    """Those deletes reach the depot with no transaction's id, so the undo only deletes the inserted row."""
    delete_beside_an_insert(f, "(SELECT max(id) + 1 FROM defects)")


@case("held")
def control_undo_puts_back_the_deletes_beside_a_plain_insert(f):
    delete_beside_an_insert(f, "301")


def delete_offline(f, region):
    depot, tablet = f.pair("CREATE TABLE sites (id int PRIMARY KEY, region int, note text)",
                           "SELECT siding.set_scope_column('sites', 'region', nulls => 'everywhere')")
    go_offline(tablet)
    tablet.run([f"INSERT INTO sites VALUES (1, {region}, 'cracked')", "DELETE FROM sites"])
    comes_back(f, tablet)
    found = [answer(node, "SELECT old_data, new_data FROM siding.history") for node in (tablet, depot)]
    f.expect("cracked" in str(found[0]), f"D57: the deleted row is in no history: {found}")


@case("loss", "MERGE-14")
def tablet_has_no_history_of_rows_with_no_scope(f):
    """Their entries pass for ones from before the table's rule."""
    delete_offline(f, "NULL")


@case("held")
def control_tablet_has_the_history_of_rows_with_a_scope(f):
    delete_offline(f, 1)
