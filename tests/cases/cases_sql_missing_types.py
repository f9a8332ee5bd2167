"""Types that real schemas use."""
from rig import case, expected_failure


def takes_regions(f, *statements):
    depot = f.add("depot")
    f.expect(not (states := [s for s in map(depot.state, statements) if s]), f"accepted: {states}")


@expected_failure
@case("promise", "PEER-5")
def tree_of_regions_as_ltree_is_refused(f):
    takes_regions(f, "CREATE EXTENSION ltree", "CREATE TABLE areas (id int PRIMARY KEY, path ltree)")


@case("held")
def tree_of_regions_as_text_is_taken(f):
    takes_regions(f, "CREATE TABLE areas (id int PRIMARY KEY, path text)")
