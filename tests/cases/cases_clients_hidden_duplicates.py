"""Whether a query shows the duplicates that `set_aside` hides does not depend on how the client sends it."""
from rig import case, connect
from steps_client import export_once
from steps_photos import postgres

TOTAL = "SELECT count(*), sum(hours) FROM shifts"


def depot_with_a_duplicate(f):
    depot, tablet = f.pair("CREATE TABLE shifts (day int CONSTRAINT one_a_day UNIQUE, hours int)", "SELECT siding.set_duplicates('one_a_day', 'set_aside')")
    tablet.cut()
    for node in depot, tablet:
        node.run(["INSERT INTO shifts VALUES (1, 8)"])
    tablet.heal()
    f.sync()
    f.require(depot.rows(TOTAL) == [(1, 8)], "set-up: one row should be hidden")
    return depot


def asks_in_each_way(f, row_security):
    with connect(depot_with_a_duplicate(f).port) as conn:
        conn.execute(f"SET row_security = {row_security}")
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY")
        as_text, prepared, as_text_again = (conn.execute(TOTAL, prepare=it).fetchone() for it in (False, True, False))
        f.expect(as_text == prepared == as_text_again, f"one snapshot: {as_text} as text, {prepared} when prepared, and {as_text_again} as text again")


@case("wrong", "PLUG-3")
def report_without_row_security_gets_one_answer_as_text_and_when_prepared(f):
    asks_in_each_way(f, "off")


@case("held")
def report_with_row_security_gets_one_answer_as_text_and_when_prepared(f):
    asks_in_each_way(f, "on")


def exports(f, row_security):
    depot = depot_with_a_duplicate(f)
    depot.run([f"ALTER ROLE siding SET row_security = {row_security}"])
    with postgres() as (url, theirs):
        f.require(export_once(f, depot, url).returncode == 0, "set-up: the export failed")
        ours, copied = depot.rows(TOTAL), theirs.execute(TOTAL).fetchall()
        f.expect(copied == ours, f"export: PostgreSQL has {copied}, and the same login reads {ours} on the depot")


@case("wrong", "PLUG-3")
def export_by_a_login_without_row_security_leaves_out_hidden_duplicates(f):
    exports(f, "off")


@case("held")
def export_by_a_login_with_row_security_leaves_out_hidden_duplicates(f):
    exports(f, "on")
