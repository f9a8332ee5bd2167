"""A CHECK whose function reads a table is judged for the rows that a merge has put together."""
from rig import answer, case, connect
from steps_queries import outcome

LISTED = "SELECT string_agg(kind || ' ' || (row_data->>'id'), ', ' ORDER BY row_data->>'id') FROM siding.conflicts"


def merged_sections(f):
    """Sections 1 and 2 have their class from the tablet and their speed from the depot. Section 3 is as the depot made it."""
    depot, tablet = f.pair(
        "CREATE TABLE classes (class int PRIMARY KEY, mph int)", "INSERT INTO classes VALUES (1, 20), (5, 100)", "CREATE VIEW speeds AS TABLE classes",
        "CREATE FUNCTION top_speed(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT mph FROM Speeds WHERE class = $1); END'",
        "CREATE FUNCTION fits(int, int) RETURNS bool LANGUAGE sql RETURN $2 <= top_speed($1)",
        "CREATE TABLE sections (id int PRIMARY KEY, class int, mph int, note text, CHECK (fits(class, mph)))",
        "INSERT INTO sections VALUES (1, 5, 10), (2, 5, 10), (3, 1, 20)")
    tablet.cut()
    tablet.rows("UPDATE sections SET class = 1 WHERE id < 3")
    depot.run(["UPDATE sections SET mph = 90 WHERE id = 1", "UPDATE sections SET mph = 15 WHERE id = 2"])
    tablet.heal()
    return depot, tablet


def all_list(f, wanted):
    f.sync()
    for node in f.nodes:
        f.expect((got := answer(node, LISTED)) == [(wanted,)], f"listed: {node.name} has {got}, not {wanted}")


@case("wrong", "LEFT-8")
def listed_rows_follow_the_table_that_their_check_reads(f):
    depot, tablet = merged_sections(f)
    all_list(f, "check 1")
    tablet.rows("UPDATE sections SET note = 'seen'")
    with connect(depot.port) as report:
        outcome(report, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE classes")
        depot.rows("UPDATE classes SET mph = 90 WHERE class = 1")
        f.expect((got := outcome(report, LISTED)) == "check 1", f"snapshot: an open report lists {got}")
    all_list(f, None)
    depot.rows("UPDATE classes SET mph = 10 WHERE class = 1")
    all_list(f, "check 1, check 2")
    tablet.rows("UPDATE sections SET mph = 5 WHERE id < 3")
    all_list(f, None)


@case("wrong", "LEFT-8")
def locked_table_gives_no_verdict_on_a_check_that_reads_it(f):
    depot, _ = merged_sections(f)
    f.sync()
    with connect(depot.port) as migration:
        f.expect((got := outcome(migration, f"BEGIN; LOCK classes; {LISTED}")) == "ERROR 55P03", f"refused: {got}")
    all_list(f, "check 1")
