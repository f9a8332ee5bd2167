"""Rows that move between scopes while the head office is down."""

from rig import answer, case, errors, until
from steps_sync import DEFECTS, NOTES, comes_to, founder, leave, regional_depot

QUERY = "SELECT id, note FROM defects ORDER BY id"


@case("wrong", "SYNC-19")
def statements_of_a_regional_depot_wait_for_the_rest_of_a_transaction(f):
    """Two depots each move a row into region 2, while a third updates both. Each has to forward one half before the other is whole."""
    office = founder(f, *DEFECTS, NOTES, "INSERT INTO defects VALUES (1, 1, 'open'), (3, 3, 'open')")
    east = regional_depot(f, "east", office, [], (1, 2))
    west = regional_depot(f, "west", office, [east], (2, 3))
    north = regional_depot(f, "north", office, [east, west], (1, 3))
    tablet = f.add("tablet", [office, east], (2,))
    f.settle()
    office.stop()
    leave(north, east, west)
    east.rows("UPDATE defects SET region = 2 WHERE id = 1")
    west.rows("UPDATE defects SET region = 2 WHERE id = 3")
    comes_to(f, "set-up", tablet, QUERY, [("1", "open"), ("3", "open")])
    north.rows("UPDATE defects SET note = 'closed'")
    north.links["east"].heal()

    f.expect(until(lambda: "moved from scope 3 to scope 2" in str(errors(east)), 60), f"named: the depot says {errors(east)}")
    for query in QUERY, "SELECT count(*) FROM defects":
        refusal = answer(east, query)
        f.expect('55P03 rows of "defects" have moved here' in str(refusal), f"whole: the depot answers {refusal}")
    east.run(["INSERT INTO defects VALUES (4, 1, 'new')", "INSERT INTO notes VALUES (1, 'new')", "TABLE notes"])
    f.expect(answer(tablet, QUERY) == [("1", "open"), ("3", "open")], f"whole: the tablet answers {answer(tablet, QUERY)}")

    north.links["west"].heal()
    for node in east, west, tablet:
        comes_to(f, "converges", node, "SELECT id, note FROM defects WHERE region = 2 ORDER BY id", [("1", "closed"), ("3", "closed")])


@case("held")
def old_moves_make_nobody_wait_for_the_head_office(f):
    """A row has gone from region 1 to 2 to 3, and no depot that is up holds 1 and 3. Region 1 then writes an unscoped table too."""
    office = founder(f, *DEFECTS, NOTES, "INSERT INTO defects VALUES (1, 1, 'open'), (2, 1, 'open')")
    east = regional_depot(f, "east", office, [], (1,))
    west = regional_depot(f, "west", office, [east], (2, 3))
    writer, reader = f.add("writer", [office, east], (1,)), f.add("reader", [office, west], (3,))
    writer.rows("UPDATE defects SET note = 'seen'")
    f.settle()
    office.rows("UPDATE defects SET region = 2 WHERE id = 1")
    f.settle()
    office.stop()
    west.rows("UPDATE defects SET region = 3")
    for number in 1, 2:
        writer.run(["BEGIN", f"UPDATE defects SET note = '{number}'", f"INSERT INTO notes VALUES ({number}, 'new')", "COMMIT"])
        comes_to(f, "served", reader, "SELECT count(*) FROM notes, defects", [(str(number),)], 30)
        f.expect(answer(west, QUERY) == [("1", "seen")], f"read: the depot answers {answer(west, QUERY)}")
