"""Late values under a change of type."""
from rig import answer, case, expected_failure


def shortened(f, using):
    note = "safe to run: NO, the rail is broken"
    depot, tablet = f.pair("CREATE TABLE notes (id int PRIMARY KEY, body text)")
    tablet.cut()
    tablet.run([f"INSERT INTO notes VALUES (1, '{note}')"])
    depot.run([f"ALTER TABLE notes ALTER body TYPE varchar(11) {using}"])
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


@expected_failure
@case("loss", "FIELD-4")
def late_text_that_a_function_cuts_short_can_still_be_read(f):
    shortened(f, "USING left(body, 11)")
