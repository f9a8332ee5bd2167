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


@case("hole", "ACCESS-30")
def tablet_cannot_set_the_sequence_of_a_table_that_it_may_not_write(f):
    modes = {"down": "42501", "depots": "42501", "both": None}
    _, tablet = f.pair(*[f"CREATE TABLE {it}_notes (id serial); SELECT siding.set_replication('{it}_notes', '{it}')" for it in modes])
    states = {it: tablet.state(f"SELECT setval('{it}_notes_id_seq', 5000)") for it in modes}
    f.expect(states == modes, f"down: setval gave {states}")


@case("hole", "ACCESS-31")
def history_stays_private_when_its_table_goes_to_every_node(f):
    depot, _ = f.pair("CREATE TABLE pay (pounds int)", "SELECT siding.set_replication('pay', 'depots')", "INSERT INTO pay VALUES (41000)",
                      "DELETE FROM pay", "SELECT siding.set_replication('pay', 'down')", "INSERT INTO pay VALUES (0)", "CREATE TABLE report (data jsonb)")
    copy = "INSERT INTO report SELECT coalesce(old_data, new_data) FROM siding.history WHERE "
    states = [depot.state(copy + it) for it in ("operation = 'delete'", "new_data->>'pounds' = '0'")]
    f.expect(states == ["42501", None], f"guarded: the copies of the old entry and the new gave {states}")
    depot.rows("CREATE TABLE kept AS SELECT old_data FROM siding.history")
    f.sync()
    f.expect(not (rows := f.nodes[1].rows("TABLE kept")), f"private: the tablet has {rows}")
