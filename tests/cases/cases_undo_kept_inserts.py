"""The rows that a transaction inserted stay if its undo cannot be exact."""
from rig import answer, case
from steps_merges import pause, resume
from steps_photos import back_up, restore
from steps_policies import last_id, undelete, undo

JOBS = ["CREATE TABLE jobs (id int PRIMARY KEY, note text)", "CREATE TABLE done (LIKE jobs)", "INSERT INTO jobs VALUES (1, 'a'), (2, 'b')"]
THIRD, ARCHIVE = "INSERT INTO jobs VALUES (3, 'c')", "INSERT INTO done TABLE jobs; DELETE FROM jobs"


def notes(node):
    return [note for note, in node.rows("SELECT note FROM jobs UNION SELECT note FROM done ORDER BY 1")]


def undo_on_a_second_depot(f, is_first_taken_back):
    depot, tablet = f.pair(*JOBS)
    second = f.add("second", [depot])
    f.settle()
    back_up(f, second)
    depot.run([THIRD])
    f.sync()
    tablet.run([ARCHIVE])
    f.sync()
    transaction = last_id(depot)
    restore(f, second)
    f.sync()
    f.require(undelete(second, transaction)[1], "set-up: the restored depot knew every row")
    if is_first_taken_back:
        undo(second, last_id(second))
    f.sync()
    outcome = answer(depot, f"SELECT siding.undo('{transaction}')")
    f.expect(notes(depot) == ["a", "b", "c"], f"kept: it answered {outcome}, and the two tables have only {notes(depot)}")


@case("loss", "CORE-430")
def second_depot_keeps_the_copies_of_rows_whose_partial_undo_was_taken_back(f):
    undo_on_a_second_depot(f, True)


@case("held", "CORE-430")
def second_depot_finishes_the_undo_of_an_archiving(f):
    undo_on_a_second_depot(f, False)


def undo_offline_work(f, schema, earlier, mistake, is_earlier_sent):
    depot, tablet = f.pair(*JOBS, *schema)
    if is_earlier_sent:
        tablet.run([earlier])
        f.sync()
    pause(tablet)
    tablet.run([mistake] if is_earlier_sent else [earlier, mistake])
    resume(tablet)
    f.sync()
    transaction = last_id(depot)
    state = depot.state(f"SELECT siding.undo('{transaction}')")
    f.expect(state == (None if is_earlier_sent else "55000"), f"exact-or-fails: {state}")
    undelete(depot, transaction)
    return depot


def undo_a_reload(f, is_earlier_sent):
    reload = "DELETE FROM jobs; INSERT INTO jobs VALUES (1, 'x'), (9, 'y'); INSERT INTO parts VALUES (1, 'x'), (9, 'y')"
    schema = ["CREATE TABLE parts (job int REFERENCES jobs, made_for text)"]
    depot = undo_offline_work(f, schema, THIRD, reload, is_earlier_sent)
    strays = depot.rows("SELECT made_for, note FROM parts LEFT JOIN jobs ON id = job WHERE made_for IS DISTINCT FROM note")
    f.expect(not strays, f"own-parent: the parts and the jobs that they now belong to are {strays}")


@case("wrong", "CORE-431")
def children_that_a_mass_undo_keeps_do_not_change_parents(f):
    undo_a_reload(f, False)


@case("held", "CORE-431")
def exact_undo_of_a_reload_deletes_the_new_children(f):
    undo_a_reload(f, True)


def undo_the_archiving_of_an_edit(f, is_earlier_sent):
    depot = undo_offline_work(f, [], "UPDATE jobs SET note = 'report' WHERE id = 1", ARCHIVE, is_earlier_sent)
    f.expect("report" in notes(depot), f"kept: the two tables have only {notes(depot)}")


@case("loss", "CORE-432")
def mass_undo_keeps_the_copy_of_an_edit_that_never_reached_the_depot(f):
    undo_the_archiving_of_an_edit(f, False)


@case("held", "CORE-432")
def mass_undo_brings_back_an_edit_that_had_reached_the_depot(f):
    undo_the_archiving_of_an_edit(f, True)


def undo_the_split_of_a_table(f, migration):
    depot, _ = f.pair(*JOBS)
    depot.run([f"INSERT INTO done TABLE jobs; {migration}"])
    outcome = answer(depot, f"SELECT siding.undo('{last_id(depot)}')")
    left = depot.rows("TABLE jobs") + depot.rows("TABLE done")
    f.expect((1, "a") in left, f"kept: it answered {outcome}, and the two tables have only {left}")


@case("loss", "CORE-438")
def undo_keeps_the_copies_of_a_column_that_its_transaction_dropped(f):
    undo_the_split_of_a_table(f, "ALTER TABLE jobs DROP note")


@case("held", "CORE-438")
def undo_deletes_the_copies_of_a_column_that_its_transaction_renamed(f):
    undo_the_split_of_a_table(f, "ALTER TABLE jobs RENAME note TO old_note")
