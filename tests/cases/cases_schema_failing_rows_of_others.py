"""A merged row on which an index fails, and the queries that ask for other rows."""
from rig import answer, case
from steps_collisions import apart


def ask_for_another_site(f, keys):
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, site int, gauge text)",
                           "INSERT INTO readings SELECT n, n % 100, n FROM generate_series(1, 2000) n")
    apart(f, depot, tablet, [f"CREATE INDEX ON readings ({keys})"] if keys else [], ["INSERT INTO readings VALUES (0, 1, 'wide')"])
    found = answer(depot, "SELECT id FROM readings WHERE site = 2 AND gauge::int = 102")
    f.expect(found == [("102",)], f"index-agrees: {found}")


@case("wrong", "LEDGE-4")
def failing_row_of_another_site_is_passed_over_if_the_site_comes_second_in_the_index(f):
    ask_for_another_site(f, "(gauge::int), site")


@case("held")
def failing_row_of_another_site_is_passed_over_if_the_index_lacks_the_site(f):
    ask_for_another_site(f, "(gauge::int)")


@case("held")
def failing_row_of_another_site_is_passed_over_with_no_index(f):
    ask_for_another_site(f, None)


@case("wrong", "LEDGE-4")
def failing_row_fails_just_the_queries_whose_later_key_has_it(f):
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, site int, gauge text)",
                           "INSERT INTO readings SELECT n, n % 100, n FROM generate_series(1, 2000) n")
    apart(f, depot, tablet, ["CREATE INDEX ON readings ((gauge::int), site DESC)"], ["INSERT INTO readings VALUES (0, 1, 'wide')"])
    for sites, has_it in [("> 1", False), ("IN (2, 3)", False), ("IS NULL", False), ("< 1", False), (">= 1", True), ("IN (1, 2)", True), ("IS NOT NULL", True)]:
        state = depot.state(f"SELECT id FROM readings WHERE site {sites} AND gauge::int = 102")
        f.expect(state == ("22P02" if has_it else None), f"index-agrees: site {sites} gives {state}")


@case("wrong", "LEDGE-4")
def failing_row_that_another_branch_of_an_or_finds_is_returned(f):
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, gauge text)", "INSERT INTO readings SELECT n, n FROM generate_series(1, 2000) n")
    apart(f, depot, tablet, ["CREATE INDEX ON readings ((gauge::int))"], ["INSERT INTO readings VALUES (0, 'wide')"])
    found = answer(depot, "SELECT id FROM readings WHERE id = 0 OR gauge::int = 102 ORDER BY -id")
    f.expect(found == [("102",), ("0",)], f"index-agrees: {found}")
    state = depot.state("SELECT id FROM readings WHERE id = 1 OR gauge::int = 102")
    f.expect(state == "22P02", f"index-agrees: a query that depends on the failing value gives {state}")
