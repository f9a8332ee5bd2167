"""A row that breaks a `citext` check for every session, although one node has written all of its values."""
from rig import answer, case, listed
from steps_collisions import apart
from steps_dumps import restored

DIFFER = "CREATE OR REPLACE FUNCTION differ(a citext, b citext) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN {}; END'"
CHECK = "CHECK (differ(worker, checker))"


def break_the_check(f, body, at_depot, at_tablet, comes_with_table=True):
    table = f"CREATE TABLE permits (id int PRIMARY KEY, worker citext, checker citext{f', {CHECK}' * comes_with_table})"
    depot, tablet = f.pair("CREATE EXTENSION citext", DIFFER.format(body), table, *[f"ALTER TABLE permits ADD {CHECK}"] * (not comes_with_table),
                           "INSERT INTO permits VALUES (1, 'Bob', 'Cat')")
    apart(f, depot, tablet, at_depot, at_tablet)
    return depot


def expect_listed_and_restored(f, depot):
    f.require(depot.one("SELECT count(*) FROM permits WHERE NOT differ(worker, checker)") == 1, "set-up: no row breaks the check")
    f.expect([entry[0] for entry in listed(depot)] == ["check"], f"listed: a row breaks the check, and the depot lists {listed(depot)}")
    new, complaint = restored(f, depot)
    got, wanted = (answer(node, "SELECT id FROM permits ORDER BY id") for node in (new, depot))
    f.expect(got == wanted, f"dump: the restore has {got} of {wanted}, after {complaint[:100]!r}")


def tighten(f, comes_with_table):
    depot = break_the_check(f, "true", [DIFFER.format("a <> b")], ["INSERT INTO permits VALUES (2, 'Ann', 'ann')"], comes_with_table)
    expect_listed_and_restored(f, depot)


@case("wrong", "TARE-3")
def late_row_that_breaks_a_replaced_function_of_its_tables_citext_check_is_listed(f):
    tighten(f, comes_with_table=True)


@case("held")
def late_row_that_breaks_a_replaced_function_of_an_added_citext_check_is_listed(f):
    tighten(f, comes_with_table=False)


@case("wrong", "TARE-3")
def late_row_that_a_conversion_makes_break_its_tables_citext_check_is_listed(f):
    trim = "ALTER TABLE permits ALTER worker TYPE citext USING trim(worker)"
    expect_listed_and_restored(f, break_the_check(f, "a <> b", ["DELETE FROM permits", trim], ["INSERT INTO permits VALUES (2, 'Ann ', 'ann')"]))


@case("wrong", "TARE-3")
def merged_row_that_breaks_a_citext_check_stays_listed_after_an_update_that_does_not_mend_it(f):
    depot = break_the_check(f, "a <> b", ["UPDATE permits SET checker = 'ann'"], ["UPDATE permits SET worker = 'Ann'"])
    f.require(listed(depot), "set-up: the merged row is not listed")
    depot.run(["UPDATE permits SET worker = 'ANN'"])
    expect_listed_and_restored(f, depot)
