"""The entry of a deleted row that one node has counted, and from which another has taken."""
from cases_undo_listed_work import deliver, two_offline_tablets
from rig import case
from steps_policies import SUM_OR_SET


def delete_beside(f, assignment):
    depot, tablet, faulty = two_offline_tablets(f, SUM_OR_SET)
    faulty.rows("DELETE FROM stock WHERE id = 1")
    tablet.rows("UPDATE stock SET qty = qty - 5 WHERE id = 1")
    depot.rows(f"UPDATE stock SET {assignment} WHERE id = 1")
    deliver(f, tablet, faulty)
    data = depot.one("SELECT row_data FROM siding.conflicts WHERE kind = 'update_delete'")
    f.expect([data[name] for name in data["_added"]] == [-5], f"names-amounts: 5 were taken, and the entry is {data}")


@case("wrong", "CORE-239")
def entry_names_the_amount_added_beside_a_count(f):
    delete_beside(f, "qty = 50")


@case("held", "CORE-239")
def entry_names_the_amount_added_beside_a_note(f):
    delete_beside(f, "note = 'counted'")
