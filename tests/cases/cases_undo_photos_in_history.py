"""A photograph that a peer deleted before it was delivered is in one depot's history, or in none."""
from cases_undo_moved_photos import DELETE, MOVE, UNDO, change_before_the_bytes_come, deliver, undo_after_a_wipe
from rig import LAN, Link, case, until
from steps_photos import ATTACH, FORGETFUL, PROMPT, SCOPE, TABLE, delivered, digest, files, read, set_mode, take
from steps_retirement import revoke_after_a_backup
from steps_strict import restart
from steps_sync import behind, founder, regional_depot


def undo_beyond_a_regional_depot(f, statements):
    office = founder(f, TABLE, SCOPE, ATTACH, flags=PROMPT)
    hub = regional_depot(f, "hub", office, [], (1,), PROMPT)
    f.settle()
    tablet = behind(f, "tablet", office, hub, (1,))
    f.settle()
    set_mode(tablet, "rows")
    take(tablet, [1])
    f.sync()
    office.run(statements)
    f.sync()
    restart(office)
    restart(hub)
    f.sync()
    deliver(f, tablet)
    office.run([UNDO])
    has_come = until(lambda: read(office, 1) == digest(1), 40)
    f.expect(has_come, f"undone: reached_depot() is {delivered(tablet)}, and the files are { {it.name: len(files(it)) for it in f.nodes} }")


@case("loss", "CORE-433")
def moved_and_deleted_photograph_gets_past_a_regional_keeper(f):
    undo_beyond_a_regional_depot(f, [MOVE, DELETE])


@case("held", "CORE-433")
def deleted_photograph_gets_past_a_regional_keeper(f):
    undo_beyond_a_regional_depot(f, [DELETE])


def deliver_beside_a_new_keeper(f, calls_new):
    depot, tablet = change_before_the_bytes_come(f, [DELETE])
    new = f.add("new", [depot])
    f.settle()
    tablet.stop()
    if calls_new:
        tablet.links = {"new": Link(f.emu, new.sync_port, LAN)}
    tablet.start()
    f.sync()
    undo_after_a_wipe(f, depot, tablet)


@case("loss", "CORE-433")
def deleted_photograph_gets_past_a_keeper_that_joined_later(f):
    deliver_beside_a_new_keeper(f, True)


@case("held", "CORE-433")
def deleted_photograph_reaches_the_keeper_that_deleted_it(f):
    deliver_beside_a_new_keeper(f, False)


def deleted_photograph(f, is_late, has_successor=False):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=PROMPT)
    keepers = [depot, f.add("new", [depot])] if has_successor else [depot]
    f.settle()
    set_mode(tablet, "rows" if is_late else "all")
    take(tablet, [1])
    f.sync()
    f.require(is_late or until(lambda: delivered(tablet) and all(read(it, 1) == digest(1) for it in keepers), 60), "set-up: not delivered")
    depot.run([DELETE])
    f.sync()
    for keeper in keepers:
        restart(keeper)
    deliver(f, tablet)
    tablet.stop()
    return keepers[-1]


def erase_the_history(f, is_late):
    depot = deleted_photograph(f, is_late)
    depot.stop()
    depot.flags = FORGETFUL
    depot.start()
    f.expect(until(lambda: not files(depot), 30), "erased: the history is gone, and the deleted photograph is still on the depot's disk")


@case("promise", "CORE-434")
def photograph_that_was_fetched_for_the_history_goes_with_it(f):
    erase_the_history(f, True)


@case("held", "CORE-434")
def photograph_that_came_before_its_delete_goes_with_the_history(f):
    erase_the_history(f, False)


def undo_on_the_successor(f, is_late):
    new = deleted_photograph(f, is_late, has_successor=True)
    f.sync(new)
    # While the revocation is refused, the old keeper could still supply the bytes.
    f.require(until(lambda: not revoke_after_a_backup(f, new, new, "depot"), 60), "revokes: it is refused for good")
    f.nodes[0].kill()
    new.run([UNDO])
    f.expect(until(lambda: read(new, 1) == digest(1), 30), f"undone: the successor gives {read(new, 1)}")


@case("loss", "CORE-435")
def photograph_that_was_fetched_for_the_history_outlasts_its_keeper(f):
    undo_on_the_successor(f, True)


@case("held", "CORE-435")
def photograph_that_came_before_its_delete_outlasts_its_keeper(f):
    undo_on_the_successor(f, False)


def delete_while_the_tablet_is_off(f, earlier):
    depot, tablet = change_before_the_bytes_come(f, earlier)
    delivered(tablet)
    depot.stop()
    set_mode(tablet, "all")
    tablet.stop()
    depot.start().run([DELETE])
    restart(depot)
    tablet.start()
    f.sync()
    until(lambda: files(depot), 10)  # An early call of reached_depot() can change the offer.
    undo_after_a_wipe(f, depot, tablet)


@case("loss", "CORE-439")
def photograph_that_a_depot_put_back_and_then_deleted_outlasts_its_tablet(f):
    delete_while_the_tablet_is_off(f, ["UPDATE photos SET jpeg = NULL", UNDO])


@case("held", "CORE-439")
def photograph_whose_note_a_depot_put_back_before_its_delete_outlasts_its_tablet(f):
    delete_while_the_tablet_is_off(f, ["UPDATE photos SET note = NULL", UNDO])
