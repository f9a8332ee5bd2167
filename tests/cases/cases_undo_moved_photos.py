"""A row leaves a tablet's scope while its attachment is still only there."""
from rig import case, until
from steps_photos import ATTACH, PROMPT, SCOPE, TABLE, delivered, digest, files, flip_a_bit, local, read, set_mode, take
from steps_strict import restart

MOVE, DELETE = "UPDATE photos SET region = 2", "DELETE FROM photos"
UNDO = "SELECT siding.undo(max(transaction_id)) FROM siding.history"


def move_before_the_bytes_come(f, statements):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=PROMPT)
    set_mode(tablet, "rows")
    take(tablet, [1])
    f.sync()
    depot.run(["UPDATE photos SET region = 2", *statements])
    f.sync()
    set_mode(tablet, "all")
    has_come = until(lambda: local(depot), 60)
    f.expect(has_come, f"delivered: reached_depot() is {delivered(tablet)}, and the depot gives {read(depot, 1)}")


@case("loss", "CORE-130")
def photograph_of_a_moved_row_arrives_after_its_delete_is_undone(f):
    move_before_the_bytes_come(f, ["DELETE FROM photos", "SELECT siding.undo(max(transaction_id)) FROM siding.history"])


@case("held", "CORE-130")
def photograph_of_a_moved_row_arrives(f):
    move_before_the_bytes_come(f, [])


def change_before_the_bytes_come(f, statements, schema=(TABLE, SCOPE, ATTACH)):
    depot, tablet = f.pair(*schema, flags=PROMPT)
    set_mode(tablet, "rows")
    take(tablet, [1])
    f.sync()
    depot.run(statements)
    f.sync()
    restart(depot)  # Or for some seconds it still wants the bytes as those of a living row.
    return depot, tablet


def deliver(f, tablet):
    set_mode(tablet, "all")
    f.require(until(lambda: delivered(tablet), 90), "converges: reached_depot() stays false")


def undo_after_a_wipe(f, depot, tablet):
    deliver(f, tablet)
    tablet.kill()
    depot.run([UNDO])
    f.require(files(depot), "reached_depot: it was true, and the depot has no file")
    f.expect(until(lambda: read(depot, 1) == digest(1), 90), f"undone: the depot gives {read(depot, 1)}")


@case("loss", "CORE-130")
def moved_and_deleted_photograph_outlasts_its_tablet(f):
    undo_after_a_wipe(f, *change_before_the_bytes_come(f, [MOVE, DELETE]))


@case("loss", "CORE-130")
def moved_and_overwritten_photograph_outlasts_its_tablet(f):
    undo_after_a_wipe(f, *change_before_the_bytes_come(f, [MOVE, "UPDATE photos SET jpeg = NULL"]))


def lose_the_scope(f, is_deleted_on_tablet):
    depot, tablet = change_before_the_bytes_come(f, ["INSERT INTO photos VALUES (2, 2)"])
    (tablet if is_deleted_on_tablet else depot).run([f"{DELETE} WHERE id = 1"])
    f.sync()
    depot.run(["SELECT siding.set_scopes('tablet', ARRAY['2'])"])
    f.require(until(lambda: tablet.rows("SELECT id FROM photos"), 60), "set-up: the tablet lacks its new scope")
    f.sync()
    f.expect(until(lambda: list(tablet.dir.glob("blobs/kept/*")), 30), "kept: the tablet has not taken the file into custody")
    restart(tablet)
    restart(depot)
    undo_after_a_wipe(f, depot, tablet)


@case("loss", "CORE-130")
def photograph_that_a_depot_deleted_in_a_former_scope_outlasts_its_tablet(f):
    lose_the_scope(f, False)


@case("loss", "CORE-130")
def photograph_that_its_tablet_deleted_in_a_former_scope_outlasts_it(f):
    lose_the_scope(f, True)


@case("held", "CORE-130")
def damaged_photograph_of_a_moved_and_deleted_row_is_not_owed_for_ever(f):
    _, tablet = change_before_the_bytes_come(f, [MOVE, DELETE])
    flip_a_bit(next(it for it in files(tablet) if it.suffix != ".kept"))
    deliver(f, tablet)
    tablet.stop()


@case("loss", "CORE-130")
def photograph_that_was_deleted_in_its_tablets_sight_outlasts_it(f):
    undo_after_a_wipe(f, *change_before_the_bytes_come(f, [DELETE]))


@case("loss", "CORE-130")
def photograph_that_was_deleted_while_its_tablet_was_off_outlasts_it(f):
    depot, tablet = change_before_the_bytes_come(f, [])
    depot.stop()
    set_mode(tablet, "all")
    tablet.stop()
    depot.start().run([DELETE])
    restart(depot)
    undo_after_a_wipe(f, depot, tablet.start())


@case("loss", "CORE-130")
def deleted_photograph_of_an_unscoped_table_outlasts_its_tablet(f):
    depot, tablet = change_before_the_bytes_come(f, [DELETE], (TABLE, ATTACH))
    restart(tablet)  # Or it may still offer the file.
    undo_after_a_wipe(f, depot, tablet)
