"""A tablet's own work in a scope that it gains."""


from rig import case, until
from steps_sync import founder, listening
from steps_merges import DEFECTS, pause, resume


# ---------------------------------------------------------------- a tablet gains the scope that its late child has gone to

def scope_gained_from_a_mate(f, has_delivered):
    depot = founder(f, *DEFECTS, "CREATE TABLE readings (id int PRIMARY KEY, defect int NOT NULL REFERENCES defects)", "SELECT siding.set_scope_parent('readings', 'defect')",
                    "INSERT INTO defects VALUES (1, 2, 'moves'), (2, 2, 'stays')")
    second = f.add("second", [depot])
    mate = listening(f, "mate", [second], (1,))
    tablet = f.add("tablet", [depot, mate], (2,))
    f.settle()
    pause(tablet)
    depot.rows("UPDATE defects SET region = 1 WHERE id = 1")
    f.sync(second, mate)
    second.cut()
    tablet.rows("INSERT INTO readings VALUES (1, 1), (2, 2)")
    if has_delivered:
        resume(tablet)
        f.sync(tablet)
    depot.stop()
    resume(tablet)
    second.rows("SELECT siding.set_scopes('tablet', ARRAY['1', '2'])")
    f.require(until(lambda: tablet.one("SELECT count(*) FROM defects") == 2, 60), "set-up: the new scope has not arrived")
    query = "SELECT d.id, r.id FROM defects d LEFT JOIN readings r ON defect = d.id ORDER BY 1"
    until(lambda: tablet.rows(query) == [(1, 1), (2, 2)], 20)
    f.expect((got := tablet.rows(query)) == [(1, 1), (2, 2)], f"whole: the tablet gave both defects a reading in one statement, holds both scopes, and after 20 s shows {got}")


@case("wrong", "LEDGER-12")
def gained_scope_has_the_child_that_went_there(f):
    scope_gained_from_a_mate(f, has_delivered=True)


@case("held")
def control_gained_scope_takes_the_child_that_had_yet_to_go_there(f):
    scope_gained_from_a_mate(f, has_delivered=False)
