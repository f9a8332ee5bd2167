"""Attachments whose only copy is on a node that did not write them, or whose row is deleted."""
import time

from rig import Profile, case, errors, until
from steps_crews import says_safe
from steps_photos import ATTACH, FORGETFUL, PROMPT, SCOPE, TABLE, digest, files, read, set_mode, take
from steps_strict import restart
from steps_sync import behind, comes_to, founder, listening, regional_depot


def carrier_is_wiped(f, is_author_lost):
    size = 1_000_000
    office = founder(f, TABLE, SCOPE, ATTACH, name="office")
    second = f.add("second", [office])
    carrier = listening(f, "carrier", [office], (1,))
    author = f.add("author", [office, carrier], (1,))
    f.settle()
    carrier.cut()
    author.links["office"].cut()
    take(author, [1], size)
    comes_to(f, "set-up", carrier, "SELECT md5(jpeg) FROM photos", digest(1, size))
    time.sleep(2)
    author.kill() if is_author_lost else author.heal()
    carrier.heal(Profile(0.5, 200, 0))
    carrier.rows("SELECT siding.sync_now()")
    f.require(until(lambda: says_safe(carrier), 90), f"becomes safe: {errors(carrier)}")
    carrier.kill()
    office.rows("SELECT siding.revoke('carrier')")
    f.expect(until(lambda: read(second, 1) == digest(1, size), 15, 1), f"is_safe: it was true, and the depots give {read(office, 1)}")


@case("loss", "CREW-2")
def tablet_with_the_only_copy_of_a_mates_photograph_is_not_safe(f):
    """It has shown the photograph in the field, and the author's tablet has since been destroyed."""
    carrier_is_wiped(f, True)


@case("held")
def tablet_that_has_shown_a_mates_photograph_is_wiped_while_that_mate_delivers(f):
    carrier_is_wiped(f, False)


def undo_after_a_wipe(f, flags):
    office = founder(f, TABLE, SCOPE, ATTACH, name="office", flags=PROMPT)
    north = regional_depot(f, "north", office, [], (1,), flags)
    regional_depot(f, "south", office, [north], (1,), flags)
    tablet = behind(f, "tablet", office, north, (1,))
    f.settle()
    set_mode(tablet, "rows")
    take(tablet, [1])
    comes_to(f, "set-up", office, "SELECT id FROM photos", [("1",)])
    office.rows("DELETE FROM photos")
    comes_to(f, "set-up", tablet, "SELECT id FROM photos", [])
    set_mode(tablet, "all")
    f.require(until(lambda: says_safe(tablet), 60), f"becomes safe: {errors(tablet)}")
    time.sleep(8)
    tablet.kill()
    office.rows("SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'")
    f.expect(until(lambda: read(office, 1) == digest(1), 20, 1), f"undo: the row is back, and its photograph reads {read(office, 1)}")


@case("loss", "CREW-3")
def head_office_gets_a_deleted_photograph_that_keepers_with_no_history_have_signed_for(f):
    undo_after_a_wipe(f, FORGETFUL)


@case("held")
def head_office_gets_a_deleted_photograph_that_keepers_with_a_history_have_signed_for(f):
    undo_after_a_wipe(f, PROMPT)


@case("loss", "CREW-3")
def head_office_gets_a_deleted_photograph_that_full_depots_with_no_history_have_signed_for(f):
    """The head office is down while the tablet delivers."""
    office = founder(f, TABLE, SCOPE, ATTACH, name="office", flags=PROMPT)
    second = f.add("second", [office], flags=FORGETFUL)
    third = f.add("third", [office, second], flags=FORGETFUL)
    tablet = behind(f, "tablet", office, second, (1,))
    f.settle()
    set_mode(tablet, "rows")
    take(tablet, [1])
    comes_to(f, "set-up", office, "SELECT id FROM photos", [("1",)])
    office.rows("DELETE FROM photos")
    comes_to(f, "set-up", tablet, "SELECT id FROM photos", [])
    f.sync()
    office.stop()
    # They forget that they wanted the file.
    for depot in second, third:
        depot.stop()
    for depot in second, third:
        depot.start()
    tablet.rows("SELECT siding.sync_now()")
    set_mode(tablet, "all")
    if until(lambda: says_safe(tablet), 40):
        tablet.kill()
    time.sleep(8)
    office.start()
    office.rows("SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'")
    f.expect(until(lambda: read(office, 1) == digest(1), 15, 1), f"undo: the row is back, and its photograph reads {read(office, 1)}")


def keepers_of_a_live_photograph(f, flags):
    """Both have signed for it, and the tablet has gone, while the head office was down."""
    office = founder(f, TABLE, SCOPE, ATTACH, name="office", flags=PROMPT)
    second = f.add("second", [office], flags=flags)
    third = f.add("third", [office, second], flags=flags)
    tablet = behind(f, "tablet", office, second, (1,))
    f.settle()
    set_mode(tablet, "rows")
    take(tablet, [1])
    comes_to(f, "set-up", office, "SELECT id FROM photos", [("1",)])
    office.stop()
    set_mode(tablet, "all")
    f.require(until(lambda: says_safe(tablet), 40), f"set-up: {errors(tablet)}")
    tablet.kill()
    return office, second, third


@case("loss", "CREW-3")
def keepers_with_no_history_keep_a_deleted_photograph_that_the_head_office_has_yet_to_fetch(f):
    office, second, third = keepers_of_a_live_photograph(f, FORGETFUL)
    second.rows("DELETE FROM photos")
    comes_to(f, "set-up", third, "SELECT id FROM photos", [])
    time.sleep(4)
    office.start()
    comes_to(f, "set-up", office, "SELECT id FROM photos", [], 30)
    office.rows("SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'")
    f.expect(until(lambda: read(office, 1) == digest(1), 15, 1), f"undo: the row is back, and its photograph reads {read(office, 1)}")


@case("held", "CREW-3")
def one_start_with_no_history_erases_a_deleted_photograph_beside_a_depot_that_has_one(f):
    office = founder(f, TABLE, SCOPE, ATTACH, name="office", flags=PROMPT)
    second = f.add("second", [office], flags=PROMPT)
    take(office, [1])
    f.require(until(lambda: files(second), 30), "set-up: the photograph has not come")
    office.rows("DELETE FROM photos")
    comes_to(f, "set-up", second, "SELECT id FROM photos", [])
    for depot in second, office:
        restart(depot, flags=FORGETFUL)
        f.expect(until(lambda: not files(depot), 20), f"erased: {depot.name} still has the file")  # noqa: B023
        restart(depot, flags=PROMPT)
