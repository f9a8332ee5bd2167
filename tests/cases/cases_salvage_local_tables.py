"""What a salvage says of local tables, whose rows no peer has."""
from rig import case
from steps_store import flip, salvage
from steps_sync import comes_to


def spoil_the_only_draft(f, mend):
    _, tablet = f.pair("CREATE TABLE drafts (body text)", "SELECT siding.set_replication('drafts', 'local')", "CREATE TABLE notes (id int)")
    tablet.run(["INSERT INTO drafts VALUES ('the only draft')", *["INSERT INTO notes VALUES (1)"] * 3])
    f.sync()
    tablet.kill()
    wal = max(tablet.dir.glob("rows/*.log"))
    flip(wal, wal.read_bytes().index(b"the only draft"))
    mend(f, tablet)
    f.require(not tablet.start().rows("TABLE drafts"), "set-up: the draft was not lost")
    named = "SELECT table_name, row_data ->> 'lost_writes' FROM siding.conflicts WHERE kind = 'incomplete' AND table_name IS NOT NULL"
    comes_to(f, "listed", tablet, named, [("drafts", None)], 10)


@case("loss", "LEFT-4")
def repair_is_silent_on_a_local_table_that_has_lost_all_its_rows(f):
    spoil_the_only_draft(f, lambda f, tablet: None)


@case("loss", "LEFT-4")
def salvage_does_not_name_a_local_table_that_has_lost_all_its_rows(f):
    spoil_the_only_draft(f, salvage)
