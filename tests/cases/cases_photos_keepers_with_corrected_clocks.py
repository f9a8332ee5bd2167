"""A keeper with no history has deleted attachments for the head office, also after its clock has been put right."""
import time

from rig import case, errors, skewed, until
from steps_crews import says_safe
from steps_photos import ATTACH, FORGETFUL, PROMPT, SCOPE, TABLE, digest, files, read, set_mode, take
from steps_strict import restart
from steps_sync import behind, comes_to, founder


def undo_after_a_correction(f, seconds_ahead):
    """The clocks are wrong only at the first start with no history, before anything is written."""
    office = founder(f, TABLE, SCOPE, ATTACH, name="office", flags=PROMPT)
    second = f.add("second", [office], flags=PROMPT)
    third = f.add("third", [office, second], flags=PROMPT)
    tablet = behind(f, "tablet", office, second, (1,))
    f.settle()
    for keeper in second, third:
        restart(keeper, flags=FORGETFUL, env=skewed(seconds_ahead))
    time.sleep(3)
    for keeper in second, third:
        restart(keeper, env={})
    set_mode(tablet, "rows")
    take(tablet, [1])
    comes_to(f, "set-up", office, "SELECT id FROM photos", [("1",)])
    office.stop()
    set_mode(tablet, "all")
    f.require(until(lambda: says_safe(tablet), 40), f"set-up: {errors(tablet)}")
    tablet.kill()
    second.rows("DELETE FROM photos")
    comes_to(f, "set-up", third, "SELECT id FROM photos", [])
    until(lambda: not files(second) and not files(third), 6)
    office.start()
    comes_to(f, "set-up", office, "SELECT id FROM photos", [], 30)
    office.rows("SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'")
    f.expect(until(lambda: read(office, 1) == digest(1), 12, 1), f"undo: the row is back, and its photograph reads {read(office, 1)}")


@case("loss", "TOKEN-6")
def keepers_whose_clocks_were_once_ahead_keep_a_deleted_photograph(f):
    undo_after_a_correction(f, 3600)


@case("held")
def keepers_whose_clocks_were_always_right_keep_a_deleted_photograph(f):
    undo_after_a_correction(f, 0)
