"""An application saves a whole row, and so repeats its photograph, while another node replaces that."""
from rig import answer, case
from steps_merges import pause, resume

OLD, NEW = b"old" * 40000, b"new" * 40000


def save_a_note(f, is_cached):
    depot, tablet = f.pair("CREATE TABLE photos (id int PRIMARY KEY, note text, jpeg bytea)", "SELECT siding.set_attachment('photos', 'jpeg')")
    depot.rows("INSERT INTO photos VALUES (1, 'open', %s)", [OLD])
    f.sync()
    if is_cached:
        tablet.rows("SELECT jpeg FROM photos")
    pause(tablet)
    depot.rows("UPDATE photos SET jpeg = %s", [NEW])
    tablet.rows("UPDATE photos SET note = 'cracked', jpeg = %s", [OLD])
    resume(tablet)
    f.sync()
    kinds = answer(depot, "SELECT kind, written_by FROM siding.lost_updates")
    f.expect(depot.one("SELECT jpeg FROM photos") == NEW, f"never wins: the repeated photograph has won, and the list has {kinds}")


@case("wrong", "DRIVER-406")
def repeated_attachment_that_is_not_cached_never_wins(f):
    save_a_note(f, is_cached=False)


@case("held", "DRIVER-406")
def repeated_attachment_that_is_cached_never_wins(f):
    save_a_note(f, is_cached=True)
