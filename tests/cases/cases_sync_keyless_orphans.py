"""Rows that outlive a parent with no foreign key are not listed, and cost the list nothing."""

from rig import case, listed, until
from steps_sync import DEFECTS, bulk


def list_conflicts_after(f, *statements):
    depot, _ = f.pair(*DEFECTS, "CREATE TABLE audit (defect int NOT NULL)", "SELECT siding.set_scope_parent('audit', 'defect', 'defects')",
                      bulk(1, 30000), "INSERT INTO audit SELECT id FROM defects")
    depot.run(statements)
    f.settle()

    def cpu_of_ten_lists():
        before, _ = depot.usage()
        for _ in range(10):
            assert not listed(depot)
        return depot.usage()[0] - before
    # The delete's notes are looked into in the background, a few seconds later.
    until(lambda: cpu_of_ten_lists() < 0.5, 60)
    f.expect((spent := cpu_of_ten_lists()) < 0.5, f"cheap: ten empty lists took {spent:.2f} s of CPU")


@case("promise", "CORE-44")
def empty_list_of_conflicts_does_not_read_the_audit_rows_of_deleted_parents(f):
    list_conflicts_after(f, "DELETE FROM defects")


@case("held")
def empty_list_of_conflicts_does_not_read_the_audit_rows_of_updated_parents(f):
    list_conflicts_after(f, "UPDATE defects SET note = 'closed'")
