"""Migrations of scoped tables."""

from rig import case, listed, until
from steps_photos import go_offline
from steps_policies import comes_back


def give_a_parent_with_no_scope(f, statements):
    depot, tablet = f.pair(
        "CREATE TABLE sites (id int PRIMARY KEY, region int)", "CREATE TABLE notes (site int REFERENCES sites, body text)",
        "SELECT siding.set_scope_column('sites', 'region', nulls => 'everywhere'), siding.set_scope_parent('notes', 'site')",
        "INSERT INTO sites VALUES (1, 1)", "INSERT INTO notes VALUES (1, 'private')")
    stranger = f.add("stranger", [depot], (2,))
    state = tablet.state(statements)
    f.sync()
    f.expect(not (found := stranger.rows("TABLE notes")), f"D84: a tablet has sent a row of scope 1 to scope 2: {found}, {state}")


@case("hole", "MERGE-6")
def tablet_gives_a_scoped_row_to_every_node_through_a_new_parent(f):
    """The parent's scope is set to NULL after it was given the child, while it is still a new row."""
    give_a_parent_with_no_scope(f, "INSERT INTO sites VALUES (2, 1); UPDATE notes SET site = 2; UPDATE sites SET region = NULL WHERE id = 2")


@case("held")
def control_tablet_cannot_give_a_row_a_parent_with_no_scope(f):
    give_a_parent_with_no_scope(f, "INSERT INTO sites VALUES (2, 1); UPDATE sites SET region = NULL WHERE id = 2; UPDATE notes SET site = 2")


OPEN_SITES = ["CREATE TABLE sites (id int PRIMARY KEY, region int)", "CREATE TABLE notes (site int REFERENCES sites DEFERRABLE INITIALLY DEFERRED, body text)",
              "SELECT siding.set_scope_column('sites', 'region', nulls => 'everywhere')",
              "INSERT INTO sites VALUES (1, 1), (9, NULL)", "INSERT INTO notes VALUES (9, 'public')"]
FOLLOW = "SELECT siding.set_scope_parent('notes', 'site', freeze => true)"


def expect_private(f, depot, stranger):
    f.sync()
    until(lambda: not stranger.rows("TABLE notes"), 20)
    depot.state("UPDATE notes SET body = 'private'")
    f.sync()
    found = stranger.rows("TABLE notes")
    f.expect(not found or listed(depot), f"D58: scope 2 has a child of a row of scope 1, which the depot neither closes nor lists: {found}")


def give_a_scoped_parent(f, is_late):
    depot, tablet = f.pair(*OPEN_SITES)
    stranger = f.add("stranger", [depot], (2,))
    go_offline(tablet)
    tablet.rows("UPDATE notes SET site = 1")
    if not is_late:
        comes_back(f, tablet)
    depot.rows(FOLLOW)
    comes_back(f, tablet)
    expect_private(f, depot, stranger)


@case("hole", "MERGE-22")
def child_that_left_a_parent_with_no_scope_before_the_rule_stays_on_every_node(f):
    """Its location names the old parent, so it counts as open, and no roll call is ever made for it."""
    give_a_scoped_parent(f, True)


@case("hole", "MERGE-22")
def child_stays_on_every_node_when_a_depot_gives_its_parents_key_to_a_scoped_row(f):
    depot, stranger = f.pair(*OPEN_SITES, FOLLOW, scopes=(2,))
    depot.rows("DELETE FROM sites WHERE id = 9; INSERT INTO sites VALUES (9, 1)")
    expect_private(f, depot, stranger)


@case("held")
def control_child_that_had_left_a_parent_with_no_scope_moves_with_the_rule(f):
    give_a_scoped_parent(f, False)
