"""Code that a node with scopes wrote under 0.3.0, which let it change the schema."""
from cases_upgrades_saved import Saved
from rig import answer, case
from steps_security import make_code_anew


@case("hole", "SEC-40")
def tablets_old_code_fails_on_a_depot_until_it_is_made_anew(f):
    """It goes on running in its author's scope, and the author's unsent change of the schema is delivered."""
    saved = Saved(f, "0.3.0")
    saved.start()
    saved.sync()
    head, second, north, author = (saved.nodes[name] for name in ("head", "second", "north", "author"))
    uses = ["SELECT crew_name()", "INSERT INTO checks VALUES (4, 'given')", "INSERT INTO sketches VALUES (4)",
            "ALTER FUNCTION crew_name STABLE"]
    for sql in uses:
        f.expect((state := head.state(sql)) == "42501", f"refused: {sql} gave {state} on a depot")
    head.rows("ALTER FUNCTION crew_name RENAME TO renamed")
    f.expect((state := head.state("SELECT renamed()")) == "42501", f"refused: after a depot's rename it gave {state}")
    head.rows("ALTER FUNCTION renamed RENAME TO crew_name")
    north.rows("INSERT INTO checks VALUES (3)")
    f.expect((state := author.state("CREATE TABLE more ()")) == "42501", f"refused: its author's next change gave {state}")

    make_code_anew(head)
    head.rows("SELECT siding.distrust('author')")
    head.run(uses)
    f.sync()
    second.rows("INSERT INTO checks VALUES (5)")
    author.rows("INSERT INTO checks VALUES (6)")
    f.sync()
    stamped = answer(head, "SELECT count(*) FROM checks WHERE id >= 3 AND stamp = 'checked ' || id")
    f.expect(stamped == [("4",)], f"adopted: the trigger has stamped {stamped} rows")
