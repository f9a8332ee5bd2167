"""`siding.undelete`, which only inserts, and what it means for a later undo."""
from rig import answer, case, listed
from steps_merges import pause, resume
from steps_policies import last_id, undelete, undo

JOBS = ["CREATE TABLE jobs (id int PRIMARY KEY, note text)", "CREATE TABLE done (LIKE jobs)", "INSERT INTO jobs VALUES (1, 'report'), (2, 'b')"]
ARCHIVE = "INSERT INTO done TABLE jobs; DELETE FROM jobs"


def make_mistake(f, schema, mistake):
    depot, tablet = f.pair(*schema)
    tablet.run([mistake])
    f.sync()
    return depot, last_id(depot)


@case("held")
def undelete_leaves_updates_and_inserts_to_a_later_undo(f):
    depot, mistake = make_mistake(f, JOBS, "INSERT INTO done TABLE jobs; DELETE FROM jobs WHERE id = 1; UPDATE jobs SET note = 'wrong'")
    both = "SELECT 'jobs', * FROM jobs UNION ALL SELECT 'done', * FROM done ORDER BY 1, 2"
    f.expect((outcome := undelete(depot, mistake)) == (1, []), f"counts: {outcome}")
    wanted = [("done", 1, "report"), ("done", 2, "b"), ("jobs", 1, "report"), ("jobs", 2, "wrong")]
    f.expect(depot.rows(both) == wanted, f"only-inserts: {depot.rows(both)}")
    undo(depot, mistake)
    f.expect(depot.rows(both) == [("jobs", 1, "report"), ("jobs", 2, "b")], f"exact: {depot.rows(both)}")


@case("held")
def undelete_skips_a_taken_key_and_its_descendants_until_the_key_is_free(f):
    schema = [*JOBS, "CREATE TABLE parts (id int PRIMARY KEY, job int REFERENCES jobs ON DELETE CASCADE, part_of int REFERENCES parts ON DELETE CASCADE)",
              "INSERT INTO parts VALUES (30, NULL, 20), (20, NULL, 10), (10, 1, NULL), (40, 2, NULL)"]
    depot, mistake = make_mistake(f, schema, "DELETE FROM jobs")
    taken = depot.one("SELECT row_id::text FROM siding.history WHERE table_name = 'jobs' AND old_data->>'id' = '1'")
    depot.rows("INSERT INTO jobs VALUES (1, 'another')")
    count, warnings = undelete(depot, mistake)
    f.expect((count, depot.rows("TABLE jobs ORDER BY 1"), depot.rows("SELECT id FROM parts")) == (2, [(1, "another"), (2, "b")], [(40,)]), f"skips: {count}")
    f.expect(any("key is taken" in it and f"jobs {taken}" in it for it in warnings), f"says-which: {warnings}")
    depot.rows("UPDATE jobs SET id = 3 WHERE id = 1")
    f.expect((outcome := undelete(depot, mistake)) == (4, []), f"the-rest: {outcome}")
    f.expect(not listed(depot), f"whole: {listed(depot)}")


@case("held")
def undelete_is_rolled_back_with_its_savepoint(f):
    depot, mistake = make_mistake(f, JOBS, "DELETE FROM jobs")
    call = f"SELECT siding.undelete('{mistake}')"
    depot.run([f"BEGIN; SAVEPOINT s; {call}; ROLLBACK TO s; INSERT INTO done VALUES (9); COMMIT"])
    f.expect((depot.rows("TABLE jobs"), depot.one(call), depot.one(call)) == ([], 2, 0), f"once: {depot.rows('TABLE jobs')}")


@case("held")
def undelete_ends_the_warning_of_a_mass_delete_and_lists_no_second_delete(f):
    depot, mistake = make_mistake(f, [JOBS[0], "INSERT INTO jobs SELECT generate_series(1, 200)"], "DELETE FROM jobs")
    f.expect(f.nodes[1].state(f"SELECT siding.undelete('{mistake}')") == "42501", "depots-only: a tablet may call it")
    f.expect(depot.state("SELECT siding.undelete('nonsense')") == "42704", "unknown: it takes any id")
    undelete(depot, mistake)
    f.sync()
    f.expect(depot.rows("SELECT is_undone FROM siding.mass_deletes") == [(True,)], "warning: it goes on")
    f.expect(not listed(depot), f"no-conflict: {listed(depot)}")


@case("loss", "CORE-432")
def undo_after_an_undelete_keeps_the_copy_of_an_edit_that_never_reached_the_depot(f):
    depot, tablet = f.pair(*JOBS)
    pause(tablet)
    tablet.run(["UPDATE jobs SET note = 'cracked' WHERE id = 1", ARCHIVE])
    resume(tablet)
    f.sync()
    mistake = last_id(depot)
    count, warnings = undelete(depot, mistake)
    f.expect(count == 2 and any("never reached" in it for it in warnings), f"warns: {count}, {warnings}")
    f.expect(depot.state(f"SELECT siding.undo('{mistake}')") == "55000", "refuses: the undo has guessed")
    f.expect(("cracked",) in depot.rows("SELECT note FROM done"), "kept: the archive has lost the edit")


def refill_and_drop(f, emptying):
    depot, _ = f.pair("CREATE TABLE jobs (id int, note text)", "CREATE TABLE done (LIKE jobs)",
                      "INSERT INTO jobs VALUES (1, 'report'), (2, 'b')", "INSERT INTO done VALUES (3, 'c'), (4, 'd')")
    depot.run([f"{emptying}INSERT INTO done TABLE jobs; DELETE FROM jobs"])
    mistake = last_id(depot)
    depot.rows("DROP TABLE jobs")
    f.expect(depot.state(f"SELECT siding.undo('{mistake}')") == "55000", "refuses: the undo has guessed")
    undelete(depot, mistake)
    f.expect(("report",) in answer(depot, "SELECT note FROM done"), f"kept: the archive has {answer(depot, 'SELECT note FROM done')}")


@case("loss", "LOSSES-3")
def mass_undo_of_a_refill_keeps_the_copies_of_a_dropped_table(f):
    refill_and_drop(f, "DELETE FROM done; ")


@case("held")
def mass_undo_keeps_the_copies_of_a_dropped_table(f):
    refill_and_drop(f, "")


def undo_a_drop_on_another_depot(f, drop):
    """Its history does not say which transaction erased the values."""
    depot, _ = f.pair(*JOBS)
    second = f.add("second", [depot])
    f.settle()
    depot.run([f"INSERT INTO done TABLE jobs; {drop}"])
    f.settle()
    state = second.state(f"SELECT siding.undo('{last_id(second)}')")
    f.expect((state, second.one("SELECT count(*) FROM done")) == ("55000", 2), f"kept: it gave {state}, and left {second.rows('TABLE done')}")


@case("loss", "CORE-438")
def other_depot_keeps_the_copies_of_a_table_that_the_transaction_dropped(f):
    undo_a_drop_on_another_depot(f, "DROP TABLE jobs")


@case("loss", "CORE-438")
def other_depot_keeps_the_copies_of_a_column_that_the_transaction_dropped(f):
    undo_a_drop_on_another_depot(f, "ALTER TABLE jobs DROP note")
