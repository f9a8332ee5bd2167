"""A merged row on which an index fails, and the queries that ask for other rows."""
from rig import answer, case, expected_failure
from steps_collisions import apart


def ask_for_another_site(f, keys):
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, site int, gauge text)",
                           "INSERT INTO readings SELECT n, n % 100, n FROM generate_series(1, 2000) n")
    apart(f, depot, tablet, [f"CREATE INDEX ON readings ({keys})"] if keys else [], ["INSERT INTO readings VALUES (0, 1, 'wide')"])
    found = answer(depot, "SELECT id FROM readings WHERE site = 2 AND gauge::int = 102")
    f.expect(found == [("102",)], f"index-agrees: {found}")


@expected_failure
@case("wrong", "LEDGE-4")
def failing_row_of_another_site_is_passed_over_if_the_site_comes_second_in_the_index(f):
    ask_for_another_site(f, "(gauge::int), site")


@case("held")
def failing_row_of_another_site_is_passed_over_if_the_index_lacks_the_site(f):
    ask_for_another_site(f, "(gauge::int)")


@case("held")
def failing_row_of_another_site_is_passed_over_with_no_index(f):
    ask_for_another_site(f, None)
