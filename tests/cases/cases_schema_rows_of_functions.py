"""A view that reads a table's rows through a function in FROM follows a rename of one of the table's columns."""
from rig import answer, case
from steps_dumps import restored

JOBS = ["CREATE TABLE jobs (id int, cost int)", "INSERT INTO jobs VALUES (1, 10)",
        "CREATE FUNCTION open_jobs() RETURNS SETOF jobs LANGUAGE sql STABLE AS 'SELECT * FROM public.jobs'"]
RENAME = "ALTER TABLE jobs RENAME cost TO estimate"


def reads_whole_rows(f, source):
    depot = f.add("depot")
    depot.run([*JOBS, f"CREATE VIEW documents AS SELECT to_jsonb(j) AS body FROM {source} j", RENAME])
    got = answer(depot, "SELECT body ->> 'estimate', body ->> 'cost' FROM documents")
    f.expect(got == [("10", None)], f"keys: under the new name and the old one, the view has {got}")


@case("wrong", "QUILL-1")
def whole_rows_of_a_function_have_the_new_name_of_a_column(f):
    reads_whole_rows(f, "open_jobs()")


@case("held")
def whole_rows_of_a_table_have_the_new_name_of_a_column(f):
    reads_whole_rows(f, "jobs")


def restores(f, new_column):
    depot = f.add("depot")
    depot.run([*JOBS, "CREATE VIEW work AS SELECT * FROM open_jobs()", RENAME, f"ALTER TABLE jobs ADD {new_column} int DEFAULT 5"])
    new, complaint = restored(f, depot)
    got = [answer(node, "TABLE work") for node in (depot, new)]
    f.expect(got == [[("1", "10")]] * 2 and not complaint, f"restores: {got} {complaint}")


@case("loss", "QUILL-2")
def view_over_a_function_is_restored_after_a_new_column_has_taken_an_old_name(f):
    restores(f, "cost")


@case("held")
def view_over_a_function_is_restored_after_a_new_column_has_taken_a_new_name(f):
    restores(f, "price")
