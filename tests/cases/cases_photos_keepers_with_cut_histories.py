"""Each keeper has a deleted attachment "for its own `--history-days` or for those of any full depot, whichever is longer"."""
import time

from rig import case, errors, until
from steps_crews import says_safe
from steps_photos import ATTACH, PROMPT, SCOPE, TABLE, digest, files, read, set_mode, take
from steps_sync import DEFECTS, behind, comes_to, founder


def undo_after_other_work(f, flags):
    """The head office is down while the photograph comes and is deleted, and while other work fills the keepers' histories."""
    office = founder(f, TABLE, SCOPE, ATTACH, *DEFECTS, name="office", flags=PROMPT)
    office.rows("INSERT INTO defects SELECT i, 1, '' FROM generate_series(1, 500) i")
    second = f.add("second", [office], flags=[*PROMPT, *flags])
    third = f.add("third", [office, second], flags=[*PROMPT, *flags])
    tablet = behind(f, "tablet", office, second, (1,))
    f.settle()
    set_mode(tablet, "rows")
    take(tablet, [1])
    comes_to(f, "set-up", office, "SELECT id FROM photos", [("1",)])
    office.stop()
    set_mode(tablet, "all")
    f.require(until(lambda: says_safe(tablet), 40), f"set-up: {errors(tablet)}")
    tablet.rows("DELETE FROM photos")
    comes_to(f, "set-up", third, "SELECT id FROM photos", [])
    time.sleep(2)
    for _ in range(40):
        tablet.rows("UPDATE defects SET note = md5(random()::text) || md5(random()::text) || md5(random()::text)")
        time.sleep(0.1)
    f.require(until(lambda: says_safe(tablet), 40), f"set-up: {errors(tablet)}")
    tablet.kill()
    until(lambda: not files(second) and not files(third), 15)
    office.start()
    comes_to(f, "set-up", office, "SELECT id FROM photos", [], 30)
    office.rows("SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'")
    f.expect(until(lambda: read(office, 1) == digest(1), 12, 1), f"undo: the row is back, and its photograph reads {read(office, 1)}")


@case("loss", "TOKEN-3")
def keepers_whose_histories_are_full_keep_a_deleted_photograph_for_the_head_office(f):
    undo_after_other_work(f, ["--history-mb", "1"])


@case("held")
def keepers_with_full_histories_of_fewer_days_keep_a_deleted_photograph_for_the_head_office(f):
    undo_after_other_work(f, ["--history-mb", "1", "--history-days", "29"])
