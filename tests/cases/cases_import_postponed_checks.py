"""Importing checks that call functions, some of which would fail if they were added after the rows."""
from rig import answer, case
from steps_client import run_import
from steps_photos import postgres


def import_defects(f, schema):
    depot = f.add("depot")
    with postgres() as (url, theirs):
        theirs.execute(f"{schema}; INSERT INTO defects VALUES (1)")
        done = run_import(f, url, depot)
    f.require(done.returncode == 0, f"imports: {done.stderr[-300:]}")
    f.expect((rows := answer(depot, "TABLE defects")) == [("1",)], f"copied: the depot has {rows}")
    f.expect((state := depot.state("INSERT INTO defects VALUES (-1)")) == "23514", f"checked: a bad row gets {state}")


def call_a_helper(f, helper):
    import_defects(f, f"""CREATE FUNCTION is_positive(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 0';
        CREATE FUNCTION is_grade(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN {helper}($1); END';
        CREATE TABLE defects (grade int CHECK (is_grade(grade)))""")


@case("promise", "TOOLS-430")
def import_takes_a_check_whose_function_uses_a_bare_name(f):
    call_a_helper(f, "is_positive")


@case("held", "TOOLS-430")
def import_takes_a_check_whose_function_names_the_schema(f):
    call_a_helper(f, "public.is_positive")


def pass_to_the_check(f, parameter, grade, argument):
    import_defects(f, f"""CREATE TABLE defects (grade int);
        CREATE FUNCTION is_sound({parameter}) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT {grade} > 0';
        ALTER TABLE defects ADD CHECK (is_sound({argument}))""")


@case("promise", "TOOLS-431")
def import_takes_a_check_whose_function_depends_on_its_table(f):
    """pg_dump puts such a check after the rows itself."""
    pass_to_the_check(f, "defects", "$1.grade", "defects")


@case("held", "TOOLS-431")
def import_takes_a_check_whose_function_takes_a_column(f):
    pass_to_the_check(f, "int", "$1", "grade")


def count_its_like(f, limit):
    import_defects(f, f"""CREATE TABLE defects (grade int);
        CREATE FUNCTION has_room(int) RETURNS bool LANGUAGE sql AS 'SELECT $1 > 0 AND count(*) < {limit} FROM public.defects WHERE grade = $1';
        ALTER TABLE defects ADD CHECK (has_room(grade))""")


@case("promise", "TOOLS-432")
def import_takes_a_check_that_counts_the_earlier_rows(f):
    """Once the rows are in, each counts itself."""
    count_its_like(f, 1)


@case("held", "TOOLS-432")
def import_takes_a_check_that_counts_the_earlier_rows_and_has_room(f):
    count_its_like(f, 2)
