"""What a tablet may do to the entries of a `down` table."""

from rig import answer, case, connect
from steps_security import attempt

ENTRIES = "SELECT kind, row_data FROM siding.conflicts UNION ALL SELECT kind, row_data FROM siding.lost_updates ORDER BY 1"


def end_entries_on_a_tablet(f, *statements):
    depot, tablet = f.pair("CREATE TABLE limits (id int PRIMARY KEY, mph int)", "SELECT siding.set_replication('limits', 'down')",
                           "INSERT INTO limits VALUES (1, 100), (2, 100)")
    other = f.add("other", [depot])
    f.settle()
    other.cut()
    other.run(["UPDATE limits SET mph = 20"])
    depot.run(["UPDATE limits SET mph = 90 WHERE id = 1", "DELETE FROM limits WHERE id = 2"])
    other.heal()
    f.sync()
    before = answer(depot, ENTRIES)
    assert len(before) == 2, before
    with connect(tablet.port) as conn:
        states = [attempt(conn, sql) for sql in statements]
    f.sync()
    f.expect(answer(depot, ENTRIES) == before, f"down: the tablet got {states}, and the depot lists {answer(depot, ENTRIES)} instead of {before}")


@case("hole", "ACCESS-8")
def tablet_dismisses_the_listed_values_of_a_down_table(f):
    """A tablet may only read such a table, so it must not discard what depots wrote there."""
    end_entries_on_a_tablet(f, "SELECT siding.dismiss(row_id) FROM siding.conflicts", "SELECT siding.dismiss_update(row_id) FROM siding.lost_updates")


@case("held")
def tablet_cannot_end_the_entries_of_a_down_table_by_writing(f):
    end_entries_on_a_tablet(f, "UPDATE limits SET mph = 20", "DELETE FROM limits")
