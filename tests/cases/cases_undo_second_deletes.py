"""A crew's own delete of a row is applied or listed, although the depot deletes that row by mistake and undoes that."""
from rig import case, listed, until
from steps_merges import pause, resume

MISTAKE = ["DELETE FROM stock", "SELECT siding.undo(max(transaction_id)) FROM siding.history"]


def delete_between(f, before, after):
    depot, tablet = f.pair("CREATE TABLE stock (id int PRIMARY KEY)", "INSERT INTO stock VALUES (1), (2)")
    pause(tablet)
    for node, statements in (depot, before), (tablet, ["DELETE FROM stock WHERE id = 1"]), (depot, after):
        node.run(["SELECT pg_sleep(0.01)", *statements])
    resume(tablet)
    f.settle()
    is_kept = until(lambda: listed(depot) or depot.rows("TABLE stock") == [(2,)], 10)
    f.expect(is_kept, "delete-is-kept: the tablet's row is back, and nothing is listed")


@case("loss", "CORE-123")
def offline_delete_from_before_an_undone_delete_is_applied_or_listed(f):
    delete_between(f, [], MISTAKE)


@case("loss", "CORE-124")
def offline_delete_of_a_row_that_came_back_twice_is_applied_or_listed(f):
    delete_between(f, MISTAKE * 2, [])


@case("held", "CORE-123")
def offline_delete_from_after_an_undone_delete_is_applied_or_listed(f):
    delete_between(f, MISTAKE, [])


def undo_the_later_of_two(f, arrivals):
    depot, tablet = f.pair("CREATE TABLE stock (id int PRIMARY KEY)", "INSERT INTO stock VALUES (1), (2)")
    nodes = {"tablet": tablet, "faulty": f.add("faulty", [depot], (1,))}
    f.settle()
    for node in nodes.values():
        pause(node)
    tablet.run(["DELETE FROM stock WHERE id = 1", "SELECT pg_sleep(0.01)"])
    nodes["faulty"].run(["DELETE FROM stock"])
    for name in arrivals:
        resume(nodes[name])
        f.sync(nodes[name])
    depot.run([f"{MISTAKE[1]} WHERE written_by = 'faulty'"])
    f.settle()
    found = depot.rows("SELECT id, kind, written_by FROM stock LEFT JOIN siding.conflicts ON row_id = stock._row_id ORDER BY id")
    f.expect(found == [(1, "update_delete", "tablet"), (2, None, None)], f"delete-is-kept: the rows and their entries are {found}")


@case("loss", "CORE-123")
def undo_lists_an_earlier_delete_that_arrived_first(f):
    undo_the_later_of_two(f, ["tablet", "faulty"])


@case("loss", "CORE-123")
def undo_lists_an_earlier_delete_that_arrived_second(f):
    undo_the_later_of_two(f, ["faulty", "tablet"])
