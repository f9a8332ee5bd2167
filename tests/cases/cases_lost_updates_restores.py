"""Archived lost updates after a restore."""
import time

from cases_lost_updates import DEFECTS as ROWS
from cases_lost_updates import race, restore_and_archive, tidied_until
from rig import answer, case, until
from steps_strict import restart
from steps_sync import DEFECTS, TWO_DEFECTS, back_up, restore
from steps_expiry import LOST, PROMPT, collected, days_later


def restore_after_archiving(f, is_restored):
    """The tablet deletes a row whose entry is archived. It does not list that entry, and so does not end it."""
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS, flags=PROMPT)
    tablet.cut()
    tablet.rows("UPDATE defects SET note = 'rail cracked'")
    time.sleep(0.1)
    depot.rows("UPDATE defects SET note = 'ok' WHERE id = 1")
    tablet.heal()
    f.sync()
    days_later(29, depot, tablet)
    back_up(f, depot)
    days_later(31, depot, tablet)
    f.require(until(lambda: depot.rows("UPDATE defects SET note = random() WHERE id = 2") and not tablet.rows(LOST), 60, 0.5), "set-up: nothing was archived")
    tablet.rows("DELETE FROM defects")
    f.sync()
    collected(f, depot, tablet)
    f.require("cracked" in str(answer(depot, LOST)), "set-up: the delete has ended the entry")
    restore(f, depot) if is_restored else restart(depot)
    f.sync()
    is_gone = until(lambda: depot.rows("UPDATE defects SET note = random() WHERE id = 2") and not depot.rows(LOST), 12, 0.5)
    f.expect(not is_gone or until(lambda: depot.rows(LOST), 12), "listed: the entry was in the backup, nobody has ended it, and it is gone")


@case("loss", "LIMIT-16")
def backup_of_two_days_ago_loses_an_archived_entry(f):
    restore_after_archiving(f, True)


@case("held", "LIMIT-16")
def restart_keeps_an_archived_entry_of_a_collected_row(f):
    restore_after_archiving(f, False)


@case("loss", "LIMIT-16")
def entry_that_is_archived_again_outlasts_its_collected_row(f):
    """The restored depot archives it before it meets the tablet, which has collected the first stub."""
    depot, tablet = f.pair(*ROWS, flags=PROMPT)
    elsewhere = f.add("elsewhere", [depot], (3,))
    race(f, depot, tablet, "UPDATE defects SET note = 'rail cracked' WHERE id = 1", "UPDATE defects SET note = 'ok'")
    back_up(f, depot)
    days_later(31, depot, tablet, elsewhere)
    f.require(tidied_until(depot, lambda: not tablet.rows(LOST)), "set-up: nothing was archived")
    tablet.rows("DELETE FROM defects")
    f.sync()
    collected(f, depot, tablet)
    f.require(depot.rows(LOST), "set-up: the delete has ended the entry")
    tablet.stop()
    restore_and_archive(f, depot, elsewhere)
    f.require(depot.rows(LOST), "set-up: the backup lacks the entry")
    tablet.start()
    f.sync()
    f.expect(not until(lambda: not depot.rows(LOST), 8, 0.5), "listed: nobody has ended the entry, and it is gone")
