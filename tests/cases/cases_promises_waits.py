"""Moves, restores and revocations that tear work or hold it up."""
import os
import shutil
import time

from rig import LAN, Profile, answer, by_hand, case, errors, fleet, listed, until
from steps_schema import take_schema
from steps_promises import DEFECTS, scope_taken_while_away, siding


def add_mate(f, name, peers, scopes):
    """A tablet that others can call."""
    mate = f.add(name, peers, scopes, start=False)
    mate.sync_port = fleet.free_port()
    return mate.enrol()


def mate_leaves_in_a_large_value(f, size):
    depot = f.add("depot")
    depot.run(["CREATE TABLE photos (id int PRIMARY KEY, jpeg bytea)", "CREATE TABLE orders (id int PRIMARY KEY)"])
    mate = add_mate(f, "mate", [depot], (1,))
    tablet = f.add("tablet", [depot, mate], (1,))
    f.settle()
    tablet.links["depot"].cut()
    tablet.links["mate"].heal(Profile(1, 100, 0)), mate.heal(Profile(1, 100, 0))
    time.sleep(2)
    mate.rows("INSERT INTO photos VALUES (1, %s)", [os.urandom(size)])
    time.sleep(1)
    depot.rows("INSERT INTO orders SELECT generate_series(1, 3000)")  # The mate passes these on, behind its photograph.
    f.require(until(lambda: mate.one("SELECT count(*) FROM orders"), 10), "set-up: the mate did not get the orders")
    time.sleep(3)
    mate.kill()
    tablet.links["depot"].heal()
    f.agree([depot, tablet], ["SELECT count(*) FROM orders"]) or f.note(errors(depot))


@case("stuck", "PROM-1")
def absent_mates_value_stops_the_depot(f):
    """B11, D30: a mate goes away while its 3 MB value is crossing. The tablet must still take the depot's rows."""
    mate_leaves_in_a_large_value(f, 3_000_000)


@case("held")
def control_absent_mate_with_small_value(f):
    """The same with 20 kB."""
    mate_leaves_in_a_large_value(f, 20_000)


def depot_restored_after_delete(f, born_in):
    depot, tablet = f.pair(*DEFECTS, f"INSERT INTO defects VALUES (1, {born_in}, 'to go'), (2, 1, 'open')", "UPDATE defects SET region = 1")
    siding(f, "backup", "--data", depot.dir, f.dir / "backup")
    depot.run(["DELETE FROM defects WHERE id = 1", "UPDATE defects SET note = 'seen'"])
    f.sync()
    depot.kill(), shutil.rmtree(depot.dir)
    siding(f, "restore", "--data", depot.dir, f.dir / "backup")
    depot.start()
    tablet.rows("UPDATE defects SET note = 'mended'")
    f.agree([depot, tablet], ["SELECT * FROM defects"]) or f.note(errors(depot))


@case("stuck", "PROM-4")
def lost_delete_of_moved_row_holds_tablet(f):
    """B11, D20: a depot deletes one row of region 1 that once was in region 3, and is restored. No client wrote across scopes, so sync must go on."""
    depot_restored_after_delete(f, 3)


@case("held")
def control_lost_delete_of_unmoved_row(f):
    """The same with a row that never moved."""
    depot_restored_after_delete(f, 1)


@case("stuck", "PROM-101")
def lost_delete_holds_a_tablet_of_the_rows_old_scope(f):
    """B11, D20: a depot deletes one row of region 2 that once was in region 1, and is restored. No client wrote across scopes, so region 1's tablet must go on."""
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'to go'), (2, 1, 'open')")
    depot.rows("UPDATE defects SET region = 2 WHERE id = 1")
    f.sync()
    siding(f, "backup", "--data", depot.dir, f.dir / "backup")
    depot.run(["DELETE FROM defects WHERE id = 1", "UPDATE defects SET note = 'seen'"])
    f.sync()
    depot.kill(), shutil.rmtree(depot.dir)
    siding(f, "restore", "--data", depot.dir, f.dir / "backup")
    depot.start()
    tablet.rows("UPDATE defects SET note = 'mended'")
    has_come = lambda: answer(depot, "SELECT note FROM defects WHERE id = 2") == [("mended",)]  # noqa: E731
    f.expect(until(has_come, 20), f"delivered: the depot lacks the tablet's update, and says {errors(depot)}")


@case("held")
def control_lost_transaction_of_one_scope_is_split_by_a_move(f):
    """B10, D22, PROM-78: a depot's transaction stays in region 2, but a peer has moved one of its rows to region 1. The depot is restored, so only that row is left of it."""
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects VALUES (1, 2, 'open'), (2, 2, 'open')")
    mover = f.add("mover", [depot], (1, 2))
    f.settle()
    siding(f, "backup", "--data", depot.dir, f.dir / "backup")
    mover.cut()
    mover.rows("UPDATE defects SET region = 1 WHERE id = 1")
    depot.rows("UPDATE defects SET note = 'mended'")
    mover.heal(), f.sync()
    mover.kill(), depot.kill(), shutil.rmtree(depot.dir)
    siding(f, "restore", "--data", depot.dir, f.dir / "backup")
    depot.start()
    f.require(until(lambda: depot.one("SELECT count(*) FROM siding.peers WHERE held_back"), 60), "held: the depot holds nothing back")
    f.expect(not depot.rows("SELECT id FROM defects WHERE note = 'mended'"), "whole: the depot shows half of the transaction")
    depot.rows("SELECT siding.release('tablet')")
    f.agree([depot, tablet], ["SELECT * FROM defects WHERE region = 1"])
    f.expect("incomplete" in str(listed(depot)), f"listed: the depot lists {listed(depot)}")


def expect_that_the_revocation_stands(f, depot, tablet):
    """The depot comes to say of the tablet what that says of itself, and a new invite clears it on both."""
    def shut_out():
        return [bool(node.one("SELECT shut_out FROM siding.nodes WHERE name = 'tablet'")) for node in (depot, tablet)]
    f.require(until(lambda: all(shut_out()), 60), f"agree: the depot and the tablet say {shut_out()}")
    tablet.stop()
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    tablet.start()
    depot.rows("CREATE TABLE news (n int)")
    f.require(until(lambda: not tablet.state("TABLE news"), 60), f"remedy: the tablet does not sync; {errors(tablet)}")
    f.expect(until(lambda: not any(shut_out()), 10), f"member: the tablet is in sync, and the two say {shut_out()}")


@case("wrong", "PROM-81")
def revocation_outlives_an_emptied_depot(f):
    """D53: a depot refuses a tablet, and loses its folder with the revocation. Its replacement and the tablet must not disagree."""
    first = f.add("first")
    second = f.add("second", [first])
    tablet = f.add("tablet", [second], (1,))
    f.settle()
    second.cut()
    second.rows("SELECT siding.revoke('tablet')")
    f.require(until(lambda: "is shut out" in open(f"{tablet.dir}.log").read(), 60), "set-up: the tablet was not refused")
    second.kill(), second.heal(), second.enrol()
    tablet.stop(), tablet.start()
    expect_that_the_revocation_stands(f, first, tablet)


@case("wrong", "PROM-81")
def revocation_outlives_a_depot_that_is_gone(f):
    """D53: the same, where that depot never comes back. The tablet calls the other one, which is all that is left of the fleet."""
    first = f.add("first")
    second = f.add("second", [first])
    tablet = f.add("tablet", [first, second], (1,))
    f.settle()
    first.stop()
    second.rows("SELECT siding.revoke('tablet')")
    f.require(until(lambda: "is shut out" in open(f"{tablet.dir}.log").read(), 60), "set-up: the tablet was not refused")
    second.kill(), first.start()
    expect_that_the_revocation_stands(f, first, tablet)


def transaction_on_a_moved_row(f, through_mate):
    depot = f.add("depot")
    depot.run([*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'open'), (2, 2, 'open')"])
    writer, mate = f.add("writer", [depot], (1, 2)), add_mate(f, "mate", [depot], (3,))
    reader = f.add("reader", [depot, mate], (2, 3))
    f.settle()
    writer.cut()
    depot.rows("UPDATE defects SET region = 3 WHERE id = 1")
    f.sync(mate, reader)
    reader.links["depot" if through_mate else "mate"].cut()
    writer.rows("UPDATE defects SET note = 'closed'")  # Both rows are in the reader's scopes, and on it, when this commits.
    writer.heal()
    f.sync(writer, mate)
    query = "SELECT id, note FROM defects ORDER BY id"
    f.expect(not until(lambda: len({note for _, note in reader.rows(query)}) > 1, 8), f"whole: the reader shows {reader.rows(query)}")
    reader.heal()
    f.agree([depot, reader], [query])


@case("wrong", "PROM-5")
def moved_row_brings_half_a_transaction(f):
    """B10: one UPDATE closes two defects, of which one has been handed to another region. A tablet that has both shows only one closed."""
    transaction_on_a_moved_row(f, True)


@case("held")
def control_moved_row_from_the_depot(f):
    """The same, if the tablet hears it from the depot and not from a mate."""
    transaction_on_a_moved_row(f, False)


@case("held")
def control_handover_of_unmoved_row(f):
    """The same with a row that never moved."""
    scope_taken_while_away(f, ())


def only_a_mate_has_it(f, mates_scopes):
    depot = f.add("depot")
    depot.run(DEFECTS)
    mate = add_mate(f, "foreman", [depot], mates_scopes)
    tablet = f.add("tablet", [depot, mate], (1,))
    f.settle()
    mate.cut(), tablet.links["depot"].cut()
    tablet.rows("INSERT INTO defects VALUES (1, 1, 'broken rail')")
    f.require(until(lambda: mate.rows("SELECT * FROM defects"), 20), "set-up: the mate did not get the row")
    f.expect(not until(lambda: tablet.one("SELECT siding.reached_depot()"), 5),
             f"reached_depot: true, with {answer(tablet, 'SELECT on_no_depot FROM siding.unsynced')} on no depot, and the depot has {depot.rows('TABLE defects')}")


@case("promise", "PROM-3")
def reached_depot_counts_a_mates_tablet(f):
    """D7: two tablets are in a tunnel, and one holds a region more. reached_depot() must stay false on the other."""
    only_a_mate_has_it(f, (1, 2))


@case("held")
def control_reached_depot_with_equal_mate(f):
    """The same with equal scopes."""
    only_a_mate_has_it(f, (1,))


def restored_depot_lacks_the_edit(f, is_delivered_first):
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'open'), (2, 2, 'open')")
    siding(f, "backup", "--data", depot.dir, f.dir / "backup")
    depot.rows("UPDATE defects SET note = 'planned'")  # Its half in region 2 is lost with the depot.
    f.sync()
    is_delivered_first or depot.kill()
    tablet.rows("UPDATE defects SET note = 'mended'")
    is_delivered_first and (f.sync(), depot.kill())
    shutil.rmtree(depot.dir)
    siding(f, "restore", "--data", depot.dir, f.dir / "backup")
    depot.start()
    time.sleep(10)
    says = tablet.rows("SELECT siding.reached_depot(), on_no_depot FROM siding.unsynced")[0]
    has_it = depot.one("SELECT count(*) FROM defects WHERE note = 'mended'")
    f.expect(has_it or not says[0] and says[1], f"reached_depot: it and on_no_depot are {says}, and the depot lacks the edit. The tablet knows: {errors(tablet)}")


@case("loss", "PROM-3")
def reached_depot_stays_true_after_restore(f):
    """D7, D53: the only depot is restored, and holds a tablet's batch back. The tablet must not say that its only copy is on a depot."""
    restored_depot_lacks_the_edit(f, True)


@case("held")
def control_reached_depot_of_undelivered_edit(f):
    """The same, if the depot never had the edit."""
    restored_depot_lacks_the_edit(f, False)


@case("promise", "PROM-3")
def reached_depot_forgets_returned_commits(f):
    """D7: a tablet's folder is put back, and a mate returns its later commit. No depot has that, so reached_depot() must be false."""
    depot = f.add("depot")
    depot.run(DEFECTS)
    mate = add_mate(f, "mate", [depot], (1,))
    tablet = f.add("tablet", [depot, mate], (1,))
    f.settle()
    tablet.stop(), shutil.copytree(tablet.dir, f.dir / "copy")
    mate.cut(), tablet.links["depot"].cut(), tablet.start()
    tablet.rows("INSERT INTO defects VALUES (1, 1, 'broken rail')")
    f.require(until(lambda: mate.rows("TABLE defects"), 20), "set-up: the mate did not get the row")
    tablet.stop(), shutil.rmtree(tablet.dir), shutil.copytree(f.dir / "copy", tablet.dir), tablet.start()
    f.require(until(lambda: tablet.rows("TABLE defects"), 20), "set-up: the row did not come back")
    f.expect(not tablet.one("SELECT siding.reached_depot()"), f"reached_depot: true, and the depot has {depot.rows('TABLE defects')}")


@case("stuck", "PROM-11")
def resumed_batch_behind_a_large_value_spins(f):
    """B11, D20: a mate's batch follows one of the depot's, which then turns out to have a large value. The tablet must not open rounds without end."""
    depot = f.add("depot")
    depot.rows("CREATE TABLE readings (id int, raw bytea)")
    mate = add_mate(f, "mate", [depot], (1,))
    tablet = f.add("tablet", [depot, mate], (1,), flags=["--log", "info,siding_sync=debug"])
    f.settle()
    tablet.stop()
    fill = "INSERT INTO readings SELECT i, sha512(random()::text::bytea) FROM generate_series(1, {}) i"
    depot.rows(fill.format(40_000))
    depot.rows("INSERT INTO readings VALUES (0, %s)", [os.urandom(6_000_000)])
    f.sync(mate)
    mate.cut()
    mate.rows(fill.format(40_000))
    tablet.links["depot"].heal(Profile(5, 20, 0)), tablet.links["mate"].cut()
    tablet.start()
    time.sleep(1)
    tablet.links["mate"].heal(Profile(0.3, 20, 0))
    time.sleep(18)
    tablet.heal(LAN), mate.heal()
    f.agree([depot, tablet, mate], ["SELECT count(*), max(length(raw)) FROM readings"])
    rounds = open(f"{tablet.dir}.log").read().count("a round begins")
    f.expect(rounds < 200, f"rounds: the tablet opened {rounds}")


@case("wrong", "PROM-12")
def late_child_leaves_a_parent_that_has_come_back(f):
    """B2, D24: a parent leaves a region and comes back. A depot that knows only of the first move must not take a tablet's new child from beside it."""
    depot = f.add("depot")
    depot.run([*DEFECTS, "CREATE TABLE notes (id int PRIMARY KEY, defect int NOT NULL REFERENCES defects)", "SELECT siding.set_scope_parent('notes', 'defect')",
               "INSERT INTO defects VALUES (1, 1, 'open')"])
    regional = add_mate(f, "regional", [depot], (1, 2))
    mate = add_mate(f, "mate", [depot], (1,))
    tablet = f.add("tablet", [depot, regional, mate], (1,))
    f.settle()
    tablet.cut(), mate.cut(), tablet.links["mate"].heal()
    tablet.rows("INSERT INTO notes VALUES (1, 1)")
    f.require(until(lambda: mate.rows("TABLE notes"), 30), "set-up: the note did not reach the mate")
    tablet.cut()
    regional.rows("UPDATE defects SET region = 2")
    f.sync(regional)
    regional.cut(), mate.heal()
    f.sync(mate)
    regional.rows("UPDATE defects SET region = 1")
    tablet.links["regional"].heal()
    f.require(until(lambda: regional.rows("TABLE notes"), 30), "set-up: the note did not reach the regional depot")
    time.sleep(2)
    tablet.links["regional"].cut(), tablet.links["depot"].heal()
    query = "SELECT (SELECT count(*) FROM defects), (SELECT count(*) FROM notes)"
    f.expect(not until(lambda: tablet.rows(query) == [(1, 0)], 10), "follows: the tablet shows the defect without its own note")
    regional.heal(), tablet.heal()
    f.agree([depot, tablet], [query])


def depot_restored_after_late_row(f, region, backup="depot.latest"):
    """The latest backup is the one that the row's move has waited for."""
    depot, tablet = f.pair(DEFECTS[0])
    tablet.cut()
    tablet.rows(f"INSERT INTO defects VALUES (1, {region}, 'open')")
    depot.rows(DEFECTS[1])
    siding(f, "backup", "--data", depot.dir, f.dir / "backup")
    tablet.heal()
    f.sync()
    f.require(until(lambda: len(tablet.rows("TABLE defects")) == (region == 1), 30), "set-up: the row was not moved")
    time.sleep(2)
    f.sync()
    depot.kill(), shutil.rmtree(depot.dir)
    siding(f, "restore", "--data", depot.dir, f.dir / backup)
    depot.start()
    tablet.rows("INSERT INTO defects VALUES (2, 1, 'open')")
    return depot, tablet


@case("held", "PROM-14")
def lost_scoping_of_a_late_row_holds_tablet(f):
    """B11, D20: a depot puts a late row of a newly scoped table into region 3, and is restored. That was its only copy, so the tablet waits until a release lists the loss."""
    depot, tablet = depot_restored_after_late_row(f, 3, "backup")
    f.require(until(lambda: depot.rows("SELECT 1 FROM siding.peers WHERE held_back"), 60), f"waits: {errors(depot)}")
    f.expect(not tablet.sync(3) and not tablet.one("SELECT siding.reached_depot()"), "honest: the tablet says that all is delivered")
    depot.rows("SELECT siding.release('tablet')")
    f.sync(seconds=30)
    f.agree([depot, tablet], ["SELECT * FROM defects WHERE region = 1"])
    f.expect(depot.rows("SELECT 1 FROM defects WHERE id = 2"), "delivers: the tablet's later row is missing")
    f.expect("incomplete" in str(listed(depot)), f"listed: the depot lists {listed(depot)}")


@case("loss", "PROM-14")
def late_row_is_lost_with_the_only_depot_of_its_new_scope(f):
    """The tablet that inserted defect 1 is sound, and has given its copy up on the word of one depot."""
    depot, _ = depot_restored_after_late_row(f, 3)
    until(lambda: depot.rows("SELECT 1 FROM siding.peers WHERE held_back"), 60)
    depot.rows("SELECT siding.release('tablet')")
    f.sync(seconds=30)
    f.expect(until(lambda: depot.rows("SELECT 1 FROM defects WHERE id = 1"), 10), "kept: the late row is gone")


@case("loss", "PROM-14")
def lost_move_takes_two_tablets_updates_and_children(f):
    """All is written after the backup, in a region that neither tablet holds. A row that is deleted after the release must stay so."""
    depot = f.add("depot")
    depot.run([DEFECTS[0], "CREATE TABLE parts (id int PRIMARY KEY, defect int REFERENCES defects, note text)",
               "INSERT INTO defects VALUES (1, 3, 'open'), (4, 3, 'open')"])
    one, other = f.add("one", [depot], (1,)), f.add("other", [depot], (2,))
    f.settle()
    one.cut(), other.cut()
    depot.run(["SELECT siding.set_scope_column('defects', 'region', freeze => true)", "SELECT siding.set_scope_parent('parts', 'defect', freeze => true)"])
    siding(f, "backup", "--data", depot.dir, f.dir / "backup")
    one.run(["INSERT INTO defects VALUES (2, 3, 'new')", "INSERT INTO parts VALUES (1, 2, 'new'), (2, 1, 'new')"])
    other.rows("UPDATE defects SET note = 'closed'")
    # The job can take a second backup, after the move. This one comes before it, since the move waits for it.
    f.backup_job.stop()
    one.heal(), other.heal()
    delivered = "SELECT (SELECT count(*) FROM parts), (SELECT count(*) FROM defects WHERE note = 'closed')"
    f.require(until(lambda: depot.rows(delivered) == [(2, 2)], 60), "set-up: the writes have not come")
    siding(f, "backup", "--data", depot.dir, f"{depot.dir}.latest")
    f.require(until(lambda: not one.rows("TABLE parts") and not other.rows("TABLE defects"), 60), "set-up: the rows were not moved")
    depot.kill(), shutil.rmtree(depot.dir), other.stop()
    siding(f, "restore", "--data", depot.dir, f"{depot.dir}.latest")
    depot.start()
    f.require(until(lambda: depot.rows("SELECT 1 FROM siding.peers WHERE held_back"), 60), f"waits: {errors(depot)}")
    depot.rows("SELECT siding.release('one')")
    f.expect(until(lambda: depot.one("SELECT count(*) FROM parts JOIN defects ON defect = defects.id") == 2, 30), "kept: the inserts are gone")
    # The release returns before its merge, and the restored depot shows the closed rows meanwhile.
    f.require(until(lambda: not depot.rows("SELECT FROM siding.rules WHERE rule = 'closed_rows'"), 30), "released: the rows stay closed")
    depot.rows("DELETE FROM defects WHERE id = 4")
    other.start()
    f.expect(until(lambda: depot.one("SELECT note FROM defects WHERE id = 1") == "closed", 30), "kept: the update is gone")
    f.sync()
    f.expect(depot.one("SELECT count(*) FROM defects") == 2, "deleted: the row is back")
    third = f.add("third", [depot], (3,))
    f.agree([depot, third], ["TABLE defects", "TABLE parts"])
    f.expect(not one.rows("TABLE defects") and not one.rows("TABLE parts"), "private: the tablet shows another region's rows")
    depot.rows("UPDATE defects SET region = 1")
    f.expect(until(lambda: len(one.rows("TABLE parts")) == 2, 30), "follows: the parts have lost their parents")
    f.expect(not depot.rows("SELECT 1 FROM siding.conflicts WHERE kind <> 'incomplete'"), f"listed: {listed(depot)}")


@case("held")
def control_lost_scoping_into_the_tablets_region(f):
    """The same if the row is of the tablet's own region."""
    depot_restored_after_late_row(f, 1)
    f.sync(seconds=30)


@case("wrong", "PROM-77")
def scope_comes_back_without_the_tablets_own_write(f):
    """D12: a tablet hands a scope over to one depot, and is given it back by another that lacks its last write. It must not show the older value."""
    first = f.add("first")
    first.run(["CREATE TABLE counters (id int PRIMARY KEY, region int, n int)", "SELECT siding.set_scope_column('counters', 'region')", "INSERT INTO counters VALUES (1, 1, 0), (2, 2, 0)"])
    second = f.add("second", [first])
    tablet = f.add("tablet", [first, second], (1, 2))
    f.settle()
    counter = lambda: answer(tablet, "SELECT n FROM counters WHERE id = 1")  # noqa: E731
    second.cut(), tablet.links["second"].cut()
    tablet.rows("UPDATE counters SET n = n + 1 WHERE id = 1")
    first.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    f.require(until(lambda: counter() == [] and first.one("SELECT sum(n) FROM counters") == 1, 60), "set-up: the scope was not handed over")
    tablet.links["first"].cut(), tablet.links["second"].heal()
    f.require(until(lambda: second.one("SELECT scopes::text[] FROM siding.nodes WHERE name = 'tablet'") == ["2"], 60), "set-up: the second depot has not heard")
    second.rows("SELECT siding.set_scopes('tablet', ARRAY['1', '2'])")
    until(lambda: counter() or tablet.one("SELECT count(*) FROM siding.peers WHERE held_back"), 60)
    f.expect(counter() != [("0",)], "own-write: the tablet had set the counter to 1, and reads 0")
    second.heal()
    f.expect(until(counter, 120) == [("1",)], f"comes-back: the tablet reads {counter()}")


@case("wrong", "PROM-18")
def late_row_that_two_nodes_move_reads_null(f):
    """B2, B10: a depot puts a late row of a newly scoped table into region 3, while a tablet tries to move it to region 1. The tablet must not show it with a NULL key."""
    depot = f.add("depot")
    depot.rows(DEFECTS[0])
    mate = add_mate(f, "mate", [depot], (1,))
    tablet = f.add("tablet", [depot, mate], (1,))
    f.settle()
    mate.cut(), tablet.links["mate"].cut()
    mate.rows("INSERT INTO defects VALUES (1, 3, 'open')")
    depot.rows(DEFECTS[1])
    f.require(until(lambda: tablet.rows("TABLE siding.scope_rules"), 30), "set-up: the rule did not reach the tablet")
    tablet.cut(), tablet.links["mate"].heal()
    f.require(until(lambda: tablet.rows("TABLE defects"), 30), "set-up: the row did not reach the tablet")
    tablet.cut(), mate.heal()
    f.require(until(lambda: depot.rows("TABLE defects"), 30), "set-up: the row did not reach the depot")
    f.expect((state := tablet.state("UPDATE defects SET region = 1")) == "55000", f"closed: the tablet's move gives {state}")
    tablet.links["mate"].heal()
    shown = set()
    f.expect(until(lambda: shown.update(rows := tablet.rows("TABLE defects")) or not rows, 30, 0.002), "moves: the row has stayed")
    f.expect(shown <= {(1, 3, "open")} and depot.rows("TABLE defects") == [(1, 3, "open")], f"whole: the tablet has shown {shown}")


def depot_lost_after_delete_met_move(f, first_region):
    other = f.add("other")
    other.run([*DEFECTS, f"INSERT INTO defects VALUES (1, {first_region}, 'open')", "UPDATE defects SET region = 2"])
    depot = f.add("depot", [other])
    tablet = f.add("tablet", [depot, other], (2, 3))
    f.settle()
    depot.cut(), tablet.cut()
    tablet.rows("UPDATE defects SET region = 3")
    depot.rows("DELETE FROM defects")
    tablet.links["depot"].heal()
    f.require(until(lambda: depot.rows("SELECT 1 FROM siding.conflicts") and not tablet.rows("TABLE defects"), 30), "set-up: the delete did not meet the move")
    time.sleep(2)
    depot.kill()
    tablet.links["other"].heal()
    tablet.rows("INSERT INTO defects VALUES (2, 3, 'open')")
    is_delivered = lambda: other.rows("SELECT id FROM defects") == [(2,)] and not other.rows("SELECT 1 FROM siding.peers WHERE held_back")  # noqa: E731
    f.expect(until(is_delivered, 20), f"converges: {other.rows('SELECT id FROM defects')}; {other.rows('SELECT last_error FROM siding.peers WHERE held_back')}")


@by_hand("it must give the depot time to forward the delete")
@case("stuck", "PROM-60")
def lost_copy_of_a_delete_holds_tablet(f):
    """B11, D20: a depot deletes a defect that came from region 1, meets a tablet's move of it, and is lost. The tablet has all that any client wrote."""
    depot_lost_after_delete_met_move(f, 1)


@by_hand("it must give the depot time to forward the delete")
@case("held")
def control_lost_delete_of_a_row_that_had_not_moved(f):
    """The same if the defect was never in region 1."""
    depot_lost_after_delete_met_move(f, 2)


def regions_shown_after_two_scopings(f, table, depot, other, mate, tablet):
    """`other` changes a row's region from 2 to 3 and scopes its table. `depot` knows of neither, and scopes the table later."""
    rule, regions = f"SELECT siding.set_scope_column('{table}', 'region', freeze => true)", set()

    def receipt(name):
        return f"INSERT INTO receipts VALUES ('{table} {name}')"

    def hears(node, name):
        def has_heard():
            sql = f"SELECT (SELECT count(*) FROM receipts WHERE name = '{table} {name}'), (SELECT region FROM {table})"
            count, region = map(str, node.rows(sql)[0])
            if node is tablet and count == "1" and name == "later rule":
                regions.add(region)
            return count == "1"
        f.require(until(has_heard, 60, 0.002), f"set-up: {node.name} has not heard of the {name}")

    depot.run([f"CREATE TABLE {table} (id int PRIMARY KEY, region int NOT NULL, note text)", f"INSERT INTO {table} VALUES (1, 2, '')"])
    f.sync()
    other.links["depot"].cut(), tablet.links["mate"].cut()
    other.rows(f"WITH receipt AS ({receipt('update')}) UPDATE {table} SET region = 3")
    hears(tablet, "update")
    take_schema(other)
    other.run([rule, receipt("rule")])
    hears(tablet, "rule")
    tablet.cut()
    take_schema(depot)
    depot.run([f"UPDATE {table} SET note = 'seen'", rule, receipt("later rule")])
    hears(mate, "later rule")
    mate.cut(), tablet.links["mate"].heal()
    hears(tablet, "later rule")
    for node in other, mate, tablet:
        node.heal()
    f.sync()
    f.agree(f.nodes, [f"SELECT * FROM {table} WHERE region = 2"])
    return regions


@by_hand("it is a race, which it tries up to 40 times")
@case("wrong", "PROM-222")
def row_that_two_depots_scope_shows_an_overwritten_value(f):
    """B10, D15: two depots give a table its scopes, and only the earlier one knows of an update. A tablet that has shown it must not go back."""
    depot = f.add("depot")
    depot.rows("CREATE TABLE receipts (name text)")
    other, mate = f.add("other", [depot]), add_mate(f, "mate", [depot], (2,))
    tablet = f.add("tablet", [other, mate], (1, 2))
    for attempt in range(40):
        regions = regions_shown_after_two_scopings(f, f"defects_{attempt}", depot, other, mate, tablet)
        f.require("2" not in regions, f"whole: in attempt {attempt} the tablet showed the update's receipt, and the region that it had overwritten")
