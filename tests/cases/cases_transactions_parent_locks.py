"""A peer's child that passes any lock of its parent is not deleted unseen."""
from rig import case, connect
from steps_policies import entries


def delete_a_childless_visit(f, lock):
    depot, tablet = f.pair("CREATE TABLE visits (id int PRIMARY KEY, state text)", "INSERT INTO visits VALUES (1)",
                           "CREATE TABLE findings (id int PRIMARY KEY, visit int REFERENCES visits ON DELETE CASCADE, note text)")
    with connect(depot.port) as conn:
        conn.execute(f"BEGIN; {lock}; SELECT count(*) FROM findings WHERE visit = 1")
        tablet.run(["INSERT INTO findings VALUES (10, 1, 'cracked')"])
        f.settle()
        conn.execute("DELETE FROM visits WHERE id = 1; COMMIT")
    f.sync()
    found = f"{depot.rows('TABLE findings')} {entries(depot)}"
    f.expect("cracked" in found, f"kept-or-listed: {found}")


@case("loss", "CORE-25")
def child_that_passes_the_lock_of_its_parents_table_is_kept_or_listed(f):
    delete_a_childless_visit(f, "LOCK visits")


@case("held", "CORE-25")
def child_that_passes_the_locks_of_all_parents_is_kept_or_listed(f):
    delete_a_childless_visit(f, "SELECT FROM visits FOR UPDATE")


@case("loss", "CORE-25")
def child_that_passes_an_update_of_its_parent_is_kept_or_listed(f):
    delete_a_childless_visit(f, "UPDATE visits SET state = 'closing' WHERE id = 1")


@case("held", "CORE-25")
def child_that_passes_an_update_of_its_parents_key_is_kept_or_listed(f):
    delete_a_childless_visit(f, "UPDATE visits SET id = 2 WHERE id = 1; UPDATE visits SET id = 1 WHERE id = 2")
