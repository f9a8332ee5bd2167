"""A late text that a USING function has cut reads as converted, and is listed whole. Later work must keep both true."""
from rig import answer, case, listed
from steps_policies import comes_back, last_id

NOTES = ["CREATE TABLE notes (region text NOT NULL, body text)", "SELECT siding.set_scope_column('notes', 'region')"]


def cut_a_late_text(f, region, column, using):
    depot, tablet = f.pair(*NOTES, scopes=(1, 2, 12))
    tablet.cut()
    tablet.run([f"INSERT INTO notes VALUES ('{region}', 'crack at km 12')"])
    depot.run([f"ALTER TABLE notes ALTER {column} TYPE text USING {using}"])
    comes_back(f, tablet)
    f.settle()
    return depot


def renumber_regions(f, region):
    depot = cut_a_late_text(f, region, "region", "left(region, 1)")
    depot.run(["ALTER TABLE notes ALTER region TYPE int USING region::int + 100"])
    crew = f.add("crew", [depot], (101,))
    f.settle()
    found = [node.rows("SELECT region FROM notes") for node in (depot, crew)]
    f.expect(found == [[(101,)]] * 2, f"row-is-in-its-scope: the depot and the tablet of scope 101 have {found}")


@case("wrong", "CORE-140")
def row_with_a_cut_scope_key_moves_when_the_key_is_converted_again(f):
    renumber_regions(f, "12")


@case("held", "CORE-140")
def row_with_a_whole_scope_key_moves_when_the_key_is_converted_again(f):
    renumber_regions(f, "1")


def undo_a_delete(f, using):
    depot = cut_a_late_text(f, "1", "body", using)
    f.require("km 12" in str(listed(depot)), "set-up: the text is not listed")
    depot.run(["DELETE FROM notes"])
    mistake = last_id(depot)
    f.note(*[answer(depot, f"SELECT siding.{call}('{mistake}')") for call in ("undo", "undelete")])
    body = depot.one("SELECT min(body) FROM notes")
    f.expect(body != "crack" or listed(depot), "never-cut-unseen: the text is back as its beginning, and is not listed")


@case("loss", "CORE-141")
def undo_does_not_pass_off_a_text_that_a_function_cut(f):
    undo_a_delete(f, "left(body, 5)")


@case("held", "CORE-141")
def undo_does_not_pass_off_a_text_that_a_cast_cut(f):
    undo_a_delete(f, "body::varchar(5)")


@case("wrong", "CORE-141")
def undo_brings_a_rounded_value_back_as_it_read_and_lists_it_again(f):
    depot, tablet = f.pair("CREATE TABLE posts (km numeric PRIMARY KEY)", "INSERT INTO posts VALUES (1)")
    tablet.cut()
    tablet.run(["INSERT INTO posts VALUES (12.25)"])
    depot.run(["ALTER TABLE posts ALTER km TYPE int"])
    comes_back(f, tablet)
    depot.run(["DELETE FROM posts"])
    depot.run([f"SELECT siding.undo('{last_id(depot)}')"])
    f.settle()
    for node in depot, tablet:
        found = node.rows("TABLE posts ORDER BY 1")
        f.expect(found == [(1,), (12,)] and "12.25" in str(listed(node)), f"exact: {node.name} has {found}, and lists {listed(node)}")
