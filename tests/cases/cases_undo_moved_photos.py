"""A row leaves a tablet's scope while its attachment is still only there."""
from rig import by_hand, case, expected_failure, until
from steps_photos import ATTACH, PROMPT, SCOPE, TABLE, delivered, local, read, set_mode, take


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


@by_hand("it waits a minute, and the bytes can come by chance")
@expected_failure
@case("loss", "CORE-130")
def photograph_of_a_moved_row_arrives_after_its_delete_is_undone(f):
    move_before_the_bytes_come(f, ["DELETE FROM photos", "SELECT siding.undo(max(transaction_id)) FROM siding.history"])


@case("held", "CORE-130")
def photograph_of_a_moved_row_arrives(f):
    move_before_the_bytes_come(f, [])
