"""Late values under a change of type."""
from rig import answer, case, expected_failure


def shortened(f, using, to="varchar(11)"):
    note = "safe to run: NO, the rail is broken"
    depot, tablet = f.pair("CREATE TABLE notes (id int PRIMARY KEY, body text)")
    tablet.cut()
    tablet.run([f"INSERT INTO notes VALUES (1, '{note}')"])
    depot.run([f"ALTER TABLE notes ALTER body TYPE {to} {using}"])
    tablet.heal()
    f.sync()
    found = [answer(n, f"TABLE {t}") for n in (depot, tablet) for t in ("notes", "siding.conflicts", "siding.lost_updates", "siding.history")]
    f.expect(note in str(found), f"kept: the note reads {found[0]}, and no list or history has the rest")


@case("loss", "FIELD-4")
def late_text_that_a_cast_cuts_short_can_still_be_read(f):
    """Django writes this USING when a TextField becomes a CharField. Every value that the depot could see fitted."""
    shortened(f, "USING body::varchar(11)")


@case("held")
def late_text_that_is_too_long_is_listed(f):
    shortened(f, "")


@case("loss", "FIELD-4")
def cast_cuts_the_texts_that_its_migration_sees(f):
    depot, tablet = f.pair("CREATE TABLE notes (id int PRIMARY KEY, body text)", "INSERT INTO notes VALUES (1, 'seen and long')")
    tablet.cut()
    tablet.run(["INSERT INTO notes VALUES (2, 'late and long'), (3, 'fits')"])
    depot.run(["ALTER TABLE notes ALTER body TYPE varchar(4) USING body::varchar(4)"])
    tablet.heal()
    f.sync()
    for node in f.nodes:
        got = node.rows("TABLE notes ORDER BY id"), node.rows("SELECT row_data->>'body' FROM siding.conflicts")
        f.expect(got == ([(1, "seen"), (2, None), (3, "fits")], [("late and long",)]), f"converted: {node.name} has {got}")


@case("loss", "FIELD-4")
def late_text_that_a_function_cuts_short_can_still_be_read(f):
    shortened(f, "USING left(body, 11)")


@case("loss", "FIELD-4")
def late_text_that_a_function_cuts_stays_listed_until_it_is_dismissed(f):
    depot, tablet = f.pair("CREATE TABLE notes (id int PRIMARY KEY, region int, body text, size int)", "SELECT siding.set_scope_column('notes', 'region')",
                           "INSERT INTO notes VALUES (1, 1, 'seen and long'), (2, 1, repeat('seen', 50000))", scopes=(1, 2))
    tablet.cut()
    tablet.run(["INSERT INTO notes VALUES (3, 1, 'late and long'), (4, 1, ' Fits'), (5, 1, repeat('late', 50000)), (6, 1, NULL)"])
    depot.run(["ALTER TABLE notes ALTER body TYPE text USING left(lower(trim(body)), 4)"])
    tablet.heal()
    f.sync()
    for later in ["SELECT", "UPDATE notes SET region = 2", "ALTER TABLE notes ALTER body TYPE text USING left(body, 9)",
                  "SELECT siding.dismiss(row_id) FROM siding.conflicts"]:
        depot.run([later])
        f.sync()
        for node in f.nodes:
            bodies = node.one("SELECT array_agg(body ORDER BY id) FROM notes")
            f.expect(bodies == ["seen", "seen", "late", "fits", "late", None], f"converted: after {later}, {node.name} has {bodies}")
            entries = node.rows("SELECT row_data->'id', row_data->>'body' = 'late and long' FROM siding.conflicts ORDER BY 1")
            f.expect(entries == [(3, True), (5, False)] * ("dismiss" not in later), f"listed: after {later}, {node.name} has {entries}")


@expected_failure
@case("loss", "FIELD-4")
def late_text_that_a_function_turns_into_a_number_can_still_be_read(f):
    shortened(f, "USING length(body)", "int")
