"""A check whose function reads another table needs that table to be copied first."""
from rig import answer, case
from steps_client import run_import
from steps_photos import postgres


def import_defects(f, check):
    depot = f.add("depot")
    with postgres() as (url, theirs):
        theirs.execute(f"""CREATE TABLE grades (id int); INSERT INTO grades VALUES (1);
            CREATE FUNCTION is_grade(int) RETURNS bool STABLE LANGUAGE sql AS 'SELECT $1 IN (SELECT id FROM public.grades)';
            CREATE TABLE defects (grade int CHECK ({check})); INSERT INTO defects VALUES (1)""")
        done = run_import(f, url, depot, "--jobs", 1)
    rows = answer(depot, "TABLE defects")
    f.expect(rows == [("1",)] or "42P01" in rows, f"all or nothing: the depot has {rows}, and the import said {done.stderr[-200:]}")
    f.expect((state := depot.state("INSERT INTO defects VALUES (2)")) == "23514", f"checked: a bad row gets {state}")


@case("promise", "DRIVER-407")
def import_takes_or_names_a_check_that_reads_another_table(f):
    import_defects(f, "is_grade(grade)")


@case("held", "DRIVER-407")
def import_takes_a_check_that_reads_only_its_row(f):
    import_defects(f, "grade = 1")
