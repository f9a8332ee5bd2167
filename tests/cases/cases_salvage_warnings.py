"""A node that has lost writes to a salvage passes no part of their transactions on, if a depot has them."""
from rig import answer, case, errors, expected_failure, listed, until
from steps_region import calls, regional, tablet_of
from steps_store import READINGS, insert, salvage, spoil_rows
from steps_sync import listening

ROWS = 20000
COUNT = "SELECT count(*) FROM readings WHERE id > 0"
# Long enough for a batch that is not held back to be shown.
LOOK = 5


def lose_some_rows(f, node):
    """Returns how many the node has left. It stays cut off."""
    node.cut()
    node.stop()
    node.start().stop()
    spoil_rows(node, 20)
    salvage(f, node)
    left = node.start().one(COUNT)
    f.require(0 < left < ROWS, f"set-up: {left} rows are left")
    return left


def shows_no_part(f, node, is_done, seconds=60):
    """Watches `node` until `is_done`, and tells whether that came."""
    def look():
        count = node.one(COUNT)
        f.require(count in (0, ROWS), f"whole: {node.name} shows {count} of one insert's {ROWS} rows")
        return is_done(count)
    return until(look, seconds, 0.05)


def tablet_and_damaged_mate(f, writer):
    office = f.add("office")
    office.run(READINGS)
    mate = listening(f, "mate", [office], (1,))
    tablet = f.add("tablet", [office, mate], (1,))
    f.settle()
    tablet.cut()
    tablet.stop()
    if writer == "mate":
        mate.cut()
    {"office": office, "mate": mate}[writer].rows(insert(1, ROWS))
    f.require(until(lambda: mate.one(COUNT) == ROWS, 60), "set-up: the mate lacks the rows")
    left = lose_some_rows(f, mate)
    tablet.links["mate"].heal()
    shows_no_part(f, tablet.start(), lambda _: False, LOOK)
    f.expect(until(lambda: "damaged disk" in str(errors(tablet)), 60), f"named: {errors(tablet)}")
    return office, mate, tablet, left


def reconnects(node):
    node.heal()
    node.rows("SELECT siding.sync_now()")


@case("wrong", "SYNC-312")
def tablet_gets_from_its_depot_what_its_mate_has_lost(f):
    _, mate, tablet, _ = tablet_and_damaged_mate(f, "office")
    mate.rows(insert(-1, -1))
    f.expect(shows_no_part(f, tablet, lambda _: tablet.rows("SELECT 1 FROM readings WHERE id = -1")), "overtakes: the mate's new work waits")
    tablet.kill()
    shows_no_part(f, tablet.start(), lambda _: False, 1)
    reconnects(tablet)
    f.expect(shows_no_part(f, tablet, lambda count: count == ROWS), "arrives: the tablet lacks the rows")
    f.agree([mate, tablet], [COUNT])


@case("wrong", "SYNC-312")
def tablet_that_calls_only_a_damaged_mate_waits_until_that_is_mended(f):
    _, mate, tablet, _ = tablet_and_damaged_mate(f, "office")
    reconnects(mate)
    f.expect(shows_no_part(f, tablet, lambda count: count == ROWS), "arrives: the tablet lacks the rows")
    f.sync(mate)


@case("stuck", "SYNC-312")
def what_is_left_of_the_only_copy_reaches_the_fleet_through_a_mate(f):
    office, mate, tablet, left = tablet_and_damaged_mate(f, "mate")
    reconnects(tablet)
    for node in office, tablet:
        f.expect(until(lambda node=node: node.one(COUNT) == left, 60), f"arrives: {node.name} has {answer(node, COUNT)} of {left}")
        f.expect(listed(node), f"listed: not on {node.name}")
    office.stop()
    mate.rows(insert(-1, -1))
    f.expect(until(lambda: tablet.rows("SELECT 1 FROM readings WHERE id = -1"), 60), "resumes: the mate's new work waits")
    is_held = lambda: "held" in str(errors(tablet))  # noqa: E731
    f.expect(until(lambda: not is_held(), 60), f"resumes: {errors(tablet)}")


@case("stuck", "SYNC-312")
def what_is_left_of_the_only_copy_reaches_a_tablet_that_calls_no_depot(f):
    _, mate, tablet, left = tablet_and_damaged_mate(f, "mate")
    reconnects(mate)
    f.expect(until(lambda: tablet.one(COUNT) == left, 60), f"arrives: it has {answer(tablet, COUNT)} of {left}")


@case("wrong", "SYNC-312")
def regional_depot_gets_from_the_head_office_what_its_tablet_has_lost(f):
    office = f.add("office")
    office.run(READINGS)
    hub = regional(f, "hub", office, [1], advertises=False)
    damaged, other = f.add("damaged", [office], (1,)), tablet_of(f, "other", office, [hub], [1])
    f.settle()
    hub.cut()
    hub.stop()
    office.rows(insert(1, ROWS))
    f.sync(damaged)
    lose_some_rows(f, damaged)
    office.stop()
    damaged.stop()
    hub.start()
    calls(f, damaged, hub).start()
    for node in hub, other:
        shows_no_part(f, node, lambda _: False, LOOK / 2)
    office.start()
    reconnects(hub)
    for node in hub, other:
        f.expect(shows_no_part(f, node, lambda count: count == ROWS), f"arrives: {node.name} lacks the rows")
    f.agree([office, damaged], [COUNT])


def office_lacks_what_a_tablet_has_lost(f):
    office = f.add("office")
    office.run(READINGS)
    damaged = listening(f, "damaged", [office], (1,))
    author = f.add("author", [office, damaged], (1,))
    f.settle()
    office.stop()
    author.rows(insert(1, ROWS))
    f.require(until(lambda: damaged.one(COUNT) == ROWS, 60), "set-up: the mate lacks the rows")
    author.stop()
    left = lose_some_rows(f, damaged)
    office.start()
    reconnects(damaged)
    shows_no_part(f, office, lambda _: "siding.release('damaged')" in str(errors(office)))
    f.expect("siding.release('damaged')" in str(errors(office)), f"named: {errors(office)}")
    shows_no_part(f, office, lambda _: False, LOOK)
    return office, damaged, author, left


@case("wrong", "SYNC-312")
def full_depot_waits_for_a_mate_that_has_what_a_tablet_has_lost(f):
    office, damaged, author, _ = office_lacks_what_a_tablet_has_lost(f)
    damaged.rows(insert(-1, -1))
    f.expect(shows_no_part(f, office, lambda _: office.rows("SELECT 1 FROM readings WHERE id = -1")), "overtakes: the new work waits")
    office.kill()
    shows_no_part(f, office.start(), lambda _: False, 2)
    author.links["damaged"].cut()
    author.start()
    f.expect(shows_no_part(f, office, lambda count: count == ROWS), "arrives: the office lacks the rows")
    f.agree([office, damaged, author], [COUNT])


@case("stuck", "SYNC-312")
def release_ends_a_full_depots_wait_for_an_author_that_is_lost(f):
    office, damaged, _, left = office_lacks_what_a_tablet_has_lost(f)
    f.expect(office.one("SELECT siding.release('damaged')"), "released: there was nothing to release")
    f.expect(until(lambda: office.one(COUNT) == left, 60), f"arrives: it has {answer(office, COUNT)} of {left}")
    f.expect(listed(office), "listed: nothing is")
    f.sync(damaged)


@expected_failure
@case("wrong", "SYNC-312")
def full_depot_waits_for_a_mate_that_has_what_its_author_has_lost(f):
    office = f.add("office")
    office.run(READINGS)
    author = listening(f, "author", [office], (1,))
    mate = f.add("mate", [office, author], (1,))
    f.settle()
    office.stop()
    author.rows(insert(1, ROWS))
    f.require(until(lambda: mate.one(COUNT) == ROWS, 60), "set-up: the mate lacks the rows")
    mate.stop()
    lose_some_rows(f, author)
    office.start()
    reconnects(author)
    shows_no_part(f, office, lambda _: False, 30)
