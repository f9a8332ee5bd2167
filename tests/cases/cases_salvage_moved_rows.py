"""Rows that move, or are deleted, beside a salvage."""
from cases_salvage_warnings import COUNT, ROWS, lose_some_rows, reconnects
from rig import LAN, Profile, answer, case, errors, listed, until
from steps_store import READINGS, comes_back, flip, insert, log, salvage, spoil_rows
from steps_sync import DEFECTS, back_up, leave, listening, restore

SPOILT = "spoilt-spoilt"


def spoil_log(f, node):
    """Changes one bit in each record of the stopped node's log that has the value SPOILT."""
    path = max((node.dir / "rows").glob("*.log"))
    data, at, count = path.read_bytes(), -1, 0
    while (at := data.find(SPOILT.encode(), at + 1)) >= 0:
        flip(path, at)
        count += 1
    f.require(count, "set-up: the log lacks the value")


def lists(node, value):
    return value in str(listed(node)) or value in str(answer(node, "SELECT * FROM siding.lost_updates"))


def is_collected(f):
    return not any(node.rows("SELECT * FROM siding.collection") for node in f.nodes)


def shows_9(node):
    return answer(node, "SELECT id, region FROM defects WHERE id = 9")


def salvage_beside_a_late_update(f, moves=True, has_narrow_tablet=True, moves_alone=False):
    depot = f.add("depot")
    depot.run([*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'a'), (2, 1, 'a'), (3, 1, 'a'), (4, 2, 'a')"])
    damaged, mover = f.add("damaged", [depot], (1, 2)), f.add("mover", [depot], (1, 2))
    if has_narrow_tablet:
        f.add("narrow", [depot], (2,))
    f.settle()
    damaged.stop()
    damaged.start()
    depot.rows(f"UPDATE defects SET note = '{SPOILT}' WHERE id = 1")
    f.settle()
    depot.rows("INSERT INTO defects VALUES (9, 1, 'first')")
    f.settle()
    damaged.cut()
    damaged.run([f"UPDATE defects SET note = '{SPOILT}' WHERE id = 2", "DELETE FROM defects WHERE id = 9"])
    depot.rows("UPDATE defects SET note = 'cracked rail' WHERE id = 9")
    f.sync(mover)
    move = "UPDATE defects SET region = 2 WHERE id = 9; " if moves else ""
    other_write = "" if moves_alone else "UPDATE defects SET note = 'b' WHERE id = 3; "
    mover.rows(f"BEGIN; {move}{other_write}COMMIT")
    f.sync(mover)
    damaged.heal()
    damaged.rows("SELECT siding.sync_now()")
    f.settle()
    f.require(until(lambda: lists(depot, "cracked rail"), 30), f"set-up: the late update is not listed: {listed(depot)}")
    f.note("before:", listed(depot))

    damaged.kill()
    spoil_log(f, damaged)
    salvage(f, damaged)
    damaged.start()
    f.sync()
    until(lambda: not lists(depot, "cracked rail"), 10)
    f.note("after:", listed(depot))
    for node in depot, damaged, mover:
        f.expect(lists(node, "cracked rail"), f"kept: {node.name} no longer lists the update that the delete never saw: {listed(node)}")


@case("loss", "DESIGN-1")
def salvage_keeps_the_listed_late_update_of_a_moved_row(f):
    """STORE-408 on real nodes, with one salvage and no collection."""
    salvage_beside_a_late_update(f)


@case("held")
def salvage_keeps_the_listed_late_update_of_a_row_that_stayed(f):
    salvage_beside_a_late_update(f, moves=False)


@case("held")
def salvage_keeps_the_listed_late_update_if_every_node_holds_the_rows_first_scope(f):
    salvage_beside_a_late_update(f, has_narrow_tablet=False)


@case("held")
def salvage_keeps_the_listed_late_update_if_the_moves_head_names_the_insert(f):
    """It does unless the move's transaction writes something else in the old scope."""
    salvage_beside_a_late_update(f, moves_alone=True)


def mend_from_a_stale_depot(f, moves):
    office = f.add("office")
    office.run([*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'a'), (4, 2, 'a'), (9, 1, 'deleted')"])
    other, tablet = f.add("other", [office]), f.add("tablet", [office], (1, 2))
    f.settle()
    back_up(f, office)
    tablet.rows("DELETE FROM defects WHERE id = 9")
    f.settle()
    f.require(until(lambda: is_collected(f), 90), "set-up: nothing was collected")
    other.cut()
    tablet.cut()
    tablet.stop()
    tablet.start().run([f"UPDATE defects SET note = '{SPOILT}' WHERE id = 4", "INSERT INTO defects VALUES (5, 2, 'b')"])
    tablet.kill()
    spoil_log(f, tablet)
    restore(f, office)
    if moves:
        office.rows("UPDATE defects SET region = 2 WHERE id = 9")
    tablet.heal()
    tablet.start(wait=False)
    f.require(until(lambda: "salvaged the rows" in log(tablet), 90) and comes_back(tablet, 70), "set-up: the tablet was not mended")
    f.sync(tablet)
    other.heal()
    other.rows("SELECT siding.sync_now()")
    f.sync()
    until(lambda: shows_9(other), 20)
    f.note("listed:", listed(other))
    for node in f.nodes:
        f.expect(not shows_9(node), f"stays-deleted: {node.name} shows {shows_9(node)}")


@case("wrong", "DESIGN-2")
def mending_from_a_depot_that_has_moved_a_collected_row_leaves_it_deleted(f):
    """STORE-409 on real nodes."""
    mend_from_a_stale_depot(f, moves=True)


@case("held")
def mending_from_a_depot_that_still_has_a_collected_row_leaves_it_deleted(f):
    mend_from_a_stale_depot(f, moves=False)


def salvage_alone_and_meet_a_stale_depot(f, moves):
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'a'), (2, 1, 'a')", scopes=(1, 2))
    tablet.stop()
    tablet.start()
    depot.rows(f"UPDATE defects SET note = '{SPOILT}' WHERE id = 1")
    f.settle()
    depot.rows("INSERT INTO defects VALUES (9, 1, 'deleted')")
    f.settle()
    back_up(f, depot)
    tablet.rows("DELETE FROM defects WHERE id = 9")
    f.settle()
    f.require(until(lambda: is_collected(f), 90), "set-up: nothing was collected")
    tablet.kill()
    spoil_log(f, tablet)
    salvage(f, tablet)
    restore(f, depot)
    if moves:
        depot.rows("UPDATE defects SET region = 2 WHERE id = 9")
    tablet.start()
    f.sync()
    until(lambda: not shows_9(depot) and not shows_9(tablet), 20)
    f.note("listed:", listed(depot))
    for node in f.nodes:
        f.expect(not shows_9(node), f"stays-deleted: {node.name} shows {shows_9(node)}")


@case("wrong", "DESIGN-6")
def salvaged_tablet_deletes_anew_a_collected_row_that_a_restored_depot_has_moved(f):
    salvage_alone_and_meet_a_stale_depot(f, moves=True)


@case("held")
def salvaged_tablet_deletes_anew_a_collected_row_that_a_restored_depot_still_has(f):
    salvage_alone_and_meet_a_stale_depot(f, moves=False)


def lose_a_row_on_the_depot(f, depot):
    """One bad block, and a salvage. Returns the id of a row that the depot then lacks."""
    depot.rows("VACUUM FULL")
    depot.stop()
    spoil_rows(depot, 20)
    salvage(f, depot)
    lost = sorted(set(range(1, ROWS + 1)) - {key for key, in depot.start().rows("SELECT id FROM readings")})
    f.require(lost, "set-up: no row is lost")
    return lost[len(lost) // 2]


def deliver_and_go(f, tablet, depot):
    """The tablet delivers over a slow link, and is out of reach before it hears any more."""
    tablet.rows(insert(0, 0))
    tablet.heal(Profile(10, 1500, 0))
    tablet.rows("SELECT siding.sync_now()")
    f.require(until(lambda: depot.rows("SELECT 1 FROM readings WHERE id = 0"), 60, 0.01), "set-up: the tablet did not deliver")
    tablet.kill()
    tablet.heal(LAN)


def delete_meets_a_hole_in_the_depot(f, moves=True, is_delete_first=False):
    """A tablet still has the row that the depot has lost, with an update that an offline deleter has not seen."""
    depot = f.add("depot")
    depot.run([*READINGS, insert(1, ROWS)])
    mover, deleter = f.add("mover", [depot], (1, 2)), f.add("deleter", [depot], (1,))
    f.settle()
    leave(deleter, depot)
    depot.rows("UPDATE readings SET note = 'cracked ' || note")
    f.sync(mover)
    leave(mover, depot)
    key = lose_a_row_on_the_depot(f, depot)
    deleter.rows(f"DELETE FROM readings WHERE id = {key}")
    mover.rows(f"UPDATE readings SET region = {2 if moves else 1}, mm = 1 WHERE id = {key}")
    if is_delete_first:
        reconnects(deleter)
        f.sync(deleter)
    deliver_and_go(f, mover, depot)
    reconnects(deleter)
    f.sync(deleter)
    mover.start()
    f.sync()
    until(lambda: lists(depot, "cracked") and lists(mover, "cracked"), 30)
    entries = "SELECT kind, CASE kind WHEN 'incomplete' THEN row_data -> 'lost_writes' ELSE row_data END FROM siding.conflicts"
    for node in depot, mover:
        f.expect(lists(node, "cracked"), f"kept: {node.name} does not list the update that the delete never saw: {answer(node, entries)}")
    f.expect(until(lambda: depot.one(COUNT) == ROWS - 1, 30), f"mended: the depot has {depot.one(COUNT)} rows")


@case("loss", "DESIGN-3")
def late_update_is_listed_if_its_row_moves_while_the_depot_has_a_hole_there(f):
    delete_meets_a_hole_in_the_depot(f)


@case("held")
def late_update_is_listed_if_its_row_stays_while_the_depot_has_a_hole_there(f):
    delete_meets_a_hole_in_the_depot(f, moves=False)


@case("held")
def late_update_is_listed_if_the_delete_reaches_the_depots_hole_before_the_move(f):
    delete_meets_a_hole_in_the_depot(f, is_delete_first=True)


def update_meets_a_hole_in_the_depot(f, dismisses):
    """Nobody ever deletes a row."""
    depot, tablet = f.pair(*READINGS, insert(1, ROWS))
    leave(tablet, depot)
    key = lose_a_row_on_the_depot(f, depot)
    tablet.rows(f"UPDATE readings SET mm = 1 WHERE id = {key}")
    deliver_and_go(f, tablet, depot)
    late = "FROM siding.conflicts WHERE kind = 'update_delete'"
    f.note("listed:", until(lambda: answer(depot, f"SELECT row_data {late}"), 10))
    if dismisses:
        depot.rows(f"SELECT siding.dismiss(row_id) {late}")
    tablet.start()
    f.sync()
    row = f"SELECT mm FROM readings WHERE id = {key}"
    until(lambda: depot.one(COUNT) == ROWS, 30)
    for node in depot, tablet:
        f.expect(answer(node, row) == [("1",)], f"kept: {node.name} has {answer(node, row)}, {node.one(COUNT)} rows, and lists {answer(node, f'SELECT row_data {late}')}")


@case("loss", "DESIGN-7")
def dismissal_on_a_salvaged_depot_deletes_no_living_row(f):
    update_meets_a_hole_in_the_depot(f, dismisses=True)


@case("held")
def updated_row_that_a_salvaged_depot_has_lost_comes_back_from_its_tablet(f):
    update_meets_a_hole_in_the_depot(f, dismisses=False)


def revoke_the_author_of_lost_writes(f, is_lane_known):
    office = f.add("office")
    office.run(READINGS)
    damaged = listening(f, "damaged", [office], (1,))
    author = f.add("author", [office, damaged], (1,))
    if is_lane_known:
        author.rows(insert(-ROWS, -1))
        author.rows("DELETE FROM readings")
        f.settle()
        damaged.rows("VACUUM FULL")  # Or the deleted rows' segment may be the largest, which is the one that gets spoilt.
    f.settle()
    office.stop()
    author.rows(insert(1, ROWS))
    f.require(until(lambda: damaged.one(COUNT) == ROWS, 60), "set-up: the mate lacks the rows")
    author.stop()
    left = lose_some_rows(f, damaged)
    office.start().rows("SELECT siding.revoke('author')")
    reconnects(damaged)
    f.expect(until(lambda: office.one(COUNT) == left, 60), f"arrives: it has {answer(office, COUNT)} of {left}; {errors(office)}")


@case("stuck", "DESIGN-5")
def full_depot_does_not_wait_for_a_revoked_author_whose_lane_it_has_never_had(f):
    """Known, and until now without a test."""
    revoke_the_author_of_lost_writes(f, is_lane_known=False)


@case("held")
def full_depot_does_not_wait_for_a_revoked_author_whose_lane_it_has(f):
    revoke_the_author_of_lost_writes(f, is_lane_known=True)
