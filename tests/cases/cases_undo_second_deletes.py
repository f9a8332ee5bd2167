"""A crew's own delete of a row is applied or listed, although the depot deletes that row by mistake and undoes that."""
from rig import case, expected_failure, listed, until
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


@expected_failure
@case("loss", "CORE-123")
def offline_delete_from_before_an_undone_delete_is_applied_or_listed(f):
    delete_between(f, [], MISTAKE)


@case("loss", "CORE-124")
def offline_delete_of_a_row_that_came_back_twice_is_applied_or_listed(f):
    delete_between(f, MISTAKE * 2, [])


@case("held", "CORE-123")
def offline_delete_from_after_an_undone_delete_is_applied_or_listed(f):
    delete_between(f, MISTAKE, [])
