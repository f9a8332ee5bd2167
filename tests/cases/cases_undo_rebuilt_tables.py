"""Undo of a transaction that took rows from a table which has been replaced by its copy."""
from rig import answer, case
from steps_merges import pause, resume
from steps_policies import last_id, undelete

JOBS = ["CREATE TABLE jobs (id int PRIMARY KEY, note text)", "CREATE TABLE done (LIKE jobs)", "INSERT INTO jobs VALUES (1, 'a'), (2, 'b')"]
REBUILD = "CREATE TABLE copy (LIKE jobs); INSERT INTO copy TABLE jobs; DROP TABLE jobs; ALTER TABLE copy RENAME TO jobs"


def expect_undo_to_keep_the_jobs(f, depot, transaction):
    outcome = answer(depot, f"SELECT siding.undo('{transaction}')")
    got = answer(depot, "SELECT note FROM jobs UNION ALL SELECT note FROM done ORDER BY 1")
    f.expect(got == [("a",), ("b",)], f"exact-undo: it answered {outcome}, and the jobs that are left are {got}")


def undo_archiving(f, migration):
    depot, tablet = f.pair(*JOBS)
    tablet.run(["WITH moved AS (DELETE FROM jobs WHERE id = 1 RETURNING *) INSERT INTO done TABLE moved"])
    f.sync()
    transaction = last_id(depot)
    depot.run([migration])
    expect_undo_to_keep_the_jobs(f, depot, transaction)


@case("loss", "CORE-403")
def undo_of_a_move_from_a_rebuilt_table_keeps_the_row(f):
    undo_archiving(f, REBUILD)


@case("held", "CORE-403")
def undo_of_a_move_from_an_altered_table_keeps_the_row(f):
    undo_archiving(f, "ALTER TABLE jobs ALTER id TYPE bigint")


@case("loss", "CORE-403")
def undo_of_a_rebuild_does_not_empty_the_table(f):
    depot, _ = f.pair(*JOBS)
    depot.run([REBUILD])
    expect_undo_to_keep_the_jobs(f, depot, last_id(depot))


@case("loss", "CORE-403")
def mass_undo_keeps_the_copy_of_a_row_that_never_reached_the_depot(f):
    depot, tablet = f.pair(*JOBS)
    pause(tablet)
    tablet.run(["INSERT INTO jobs VALUES (3, 'c')", "INSERT INTO done TABLE jobs; DELETE FROM jobs"])
    resume(tablet)
    f.sync()
    transaction, notes = last_id(depot), "SELECT note FROM jobs UNION SELECT note FROM done ORDER BY 1"
    for _ in range(2):
        f.expect(depot.state(f"SELECT siding.undo('{transaction}')") == "55000", "refuses: the undo has guessed")
        _, warnings = undelete(depot, transaction)
        f.expect(depot.rows(notes) == [("a",), ("b",), ("c",)], f"kept: {depot.rows(notes)} are left, with the warnings {warnings}")
