"""An undo of a change of key, where the row had a duplicate."""
from rig import answer, case
from steps_merges import pause, resume
from steps_policies import last_id


def undo_a_new_key(f, tablets_name):
    depot, tablet = f.pair("CREATE TABLE settings (name text PRIMARY KEY, value text)", "SELECT siding.set_duplicates('settings_pkey', 'set_aside')")
    pause(tablet)
    depot.rows("INSERT INTO settings VALUES ('units', 'metric')")
    tablet.rows(f"INSERT INTO settings VALUES ('{tablets_name}', 'imperial')")
    resume(tablet)
    f.settle()
    depot.rows("UPDATE settings SET name = upper(name)")
    said = answer(depot, f"SELECT siding.undo('{last_id(depot)}')")
    f.expect(depot.rows("SELECT value FROM settings WHERE name = 'units'") == [("metric",)], f"undone: {said}")


@case("stuck", "CORE-209")
def change_of_key_that_deleted_a_hidden_row_is_undone(f):
    undo_a_new_key(f, "units")


@case("held", "CORE-209")
def change_of_key_that_deleted_no_hidden_row_is_undone(f):
    undo_a_new_key(f, "gauge")
