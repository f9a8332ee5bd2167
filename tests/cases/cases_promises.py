"""Promises of docs/promises.md that do not hold, reduced from runs of record.py. A case named control_* has the same steps without the trigger."""
import os
import shutil
import subprocess
import threading
import time
from contextlib import contextmanager

import psycopg
from rig import LAN, Profile, Skip, answer, by_hand, case, connect, errors, expected_failure, fleet, listed, until

DEFECTS = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('defects', 'region')"]
LIMITS = ["CREATE TABLE limits (id int PRIMARY KEY, speed int, unit text)", "INSERT INTO limits VALUES (1, 100, 'mph'), (2, 60, 'mph')"]
TO_KMH = ["ALTER TABLE limits ALTER speed TYPE int USING speed * 1.609", "UPDATE limits SET unit = 'km/h'"]
TO_TEXT = ["ALTER TABLE limits ALTER speed TYPE text USING speed || unit"]
SWAP = ["CREATE TABLE fresh AS SELECT * FROM limits", "DROP TABLE limits", "ALTER TABLE fresh RENAME TO limits"]
QUICK_COLLECTION = ["--collect-every-ms", "100"]


def siding(f, *words):
    subprocess.run([f.opts.bin, *map(str, words)], check=True, capture_output=True)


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


@expected_failure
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


@case("wrong", "PROM-81")
def tablet_stays_shut_out_on_the_word_of_an_emptied_depot(f):
    """D53: a depot refuses a tablet, and loses its folder with the revocation. Once the tablet syncs with its replacement, it must not say that it is shut out."""
    first = f.add("first")
    second = f.add("second", [first])
    tablet = f.add("tablet", [second], (1,))
    f.settle()
    shut_out = lambda: tablet.one("SELECT shut_out FROM siding.nodes WHERE is_local")  # noqa: E731
    second.cut()
    second.rows("SELECT siding.revoke('tablet')")
    f.require(until(lambda: "is shut out" in open(f"{tablet.dir}.log").read(), 60), "set-up: the tablet was not refused")
    second.kill(), second.heal(), second.enrol()
    tablet.stop(), tablet.start()
    f.sync()
    f.expect(until(lambda: not shut_out(), 20), f"member: the tablet is in sync, and says that {shut_out()}")


@expected_failure
@case("wrong", "PROM-81")
def tablet_stays_shut_out_on_the_word_of_a_depot_that_is_gone(f):
    """D53: the same, where that depot never comes back. The tablet syncs with the other one, which is all that is left of the fleet."""
    first = f.add("first")
    second = f.add("second", [first])
    tablet = f.add("tablet", [first, second], (1,))
    f.settle()
    shut_out = lambda: tablet.one("SELECT shut_out FROM siding.nodes WHERE is_local")  # noqa: E731
    first.stop()
    second.rows("SELECT siding.revoke('tablet')")
    f.require(until(lambda: "is shut out" in open(f"{tablet.dir}.log").read(), 60), "set-up: the tablet was not refused")
    second.kill(), first.start()
    first.rows("CREATE TABLE news (n int)")
    f.require(until(lambda: not tablet.state("TABLE news"), 60), "set-up: the tablet does not sync")
    f.expect(until(lambda: not shut_out(), 10), f"member: the tablet is in sync, and says that {shut_out()}")
    first.rows("SELECT siding.revoke('second')")
    f.expect(until(lambda: not shut_out(), 60), "remedy: it says so even after that depot has been revoked")


def read_twice_across(f, migration):
    """A REPEATABLE READ transaction reads a table before and after a depot's transaction arrives. It may get 40001, and no other rows."""
    depot, tablet = f.pair(*LIMITS)
    query = "SELECT * FROM limits ORDER BY id"
    with connect(tablet.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        before = conn.execute(query).fetchall()
        depot.run(["BEGIN", *migration, "COMMIT"])
        tablet.sync(5)  # A cure may make the merge wait for the reader.
        try:
            after = conn.execute(query).fetchall()
        except psycopg.errors.SerializationFailure:
            return
    f.expect(after == before, f"snapshot: it read {before} and then {after}; the depot has {depot.rows(query)}")


@case("wrong", "PROM-2")
def snapshot_shows_half_a_migration(f):
    """B9, B10: a peer's transaction converts speeds and rewrites their unit. An open snapshot reads 161 mph, which never was."""
    read_twice_across(f, TO_KMH)


@case("wrong", "PROM-2")
def snapshot_reads_rewritten_column_as_null(f):
    """B9, B10: a peer rewrites a column with USING. An open snapshot reads it as NULL."""
    read_twice_across(f, TO_TEXT)


@case("wrong", "PROM-2")
def snapshot_reads_swapped_table_as_empty(f):
    """B9, B10: a peer replaces a table by a copy, in one transaction. An open snapshot that had read it now finds it empty."""
    read_twice_across(f, SWAP)


@case("held")
def control_snapshot_across_plain_update(f):
    """The same with no DDL in the peer's transaction."""
    read_twice_across(f, ["UPDATE limits SET speed = speed * 1.609, unit = 'km/h'"])


@case("wrong", "PROM-2")
def statement_shows_half_a_migration(f):
    """B9, B10: the same within one READ COMMITTED statement, which calls a STABLE function."""
    depot, tablet = f.pair(*LIMITS, "CREATE FUNCTION speed_of(n int) RETURNS int STABLE LANGUAGE plpgsql"
                                    " AS $$ BEGIN RETURN (SELECT speed FROM limits WHERE id = n); END $$")
    (migration := threading.Timer(1, depot.run, [["BEGIN", *TO_KMH, "COMMIT"]])).start()
    rows = answer(tablet, "SELECT speed, speed_of(id), unit, pg_sleep(3) FROM limits")
    migration.join()
    f.expect(str(rows).startswith("ERROR 40001") or all(row[0] == row[1] for row in rows), f"snapshot: one statement read {rows}")


@case("loss", "PROM-2")
def dump_loses_rows_to_a_peers_migration(f):
    """B9, B10: another depot's migration arrives during pg_dump. The dump must have the table's rows, or fail."""
    depot = f.add("depot")
    depot.run([*LIMITS, "CREATE TABLE earlier AS SELECT i, md5(i::text) FROM generate_series(1, 200000) i"])
    other = f.add("other", [depot])
    f.settle()
    for migration in TO_TEXT, SWAP:
        url = f"postgresql://siding:{fleet.PASSWORD}@127.0.0.1:{other.port}/siding"
        dump = subprocess.Popen(["/usr/lib/postgresql/15/bin/pg_dump", url], stdout=subprocess.PIPE, text=True)
        next(line for line in dump.stdout if line.startswith("COPY public.earlier"))
        depot.run(["BEGIN", *migration, "COMMIT"])
        other.sync(5)
        rows = dump.stdout.read().partition("COPY public.limits")[2].partition("\\.")[0].splitlines()[1:]
        f.expect(dump.wait() or len(rows) == 2 and "\\N" not in "".join(rows), f"dump: pg_dump succeeded, and has these rows of limits: {rows}")
        f.sync()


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


def scope_taken_while_away(f, moves):
    depot, tablet = f.pair(*DEFECTS, scopes=(1, 2), flags=QUICK_COLLECTION)
    depot.run(["INSERT INTO defects VALUES (1, 1, 'open')", *[f"UPDATE defects SET region = {r}" for r in moves], "UPDATE defects SET note = 'mended'"])
    f.sync()
    tablet.cut()
    depot.run(["SELECT siding.set_scopes('tablet', ARRAY['2'])", "DELETE FROM defects"])
    until(lambda: not depot.rows("SELECT * FROM siding.collection WHERE scope = '1'"), 20)
    time.sleep(3)
    tablet.heal()
    f.sync()
    f.expect(not until(lambda: listed(depot), 8), f"listed: nobody's update was lost, and the depot lists {listed(depot)}")


@case("wrong", "PROM-6")
def handover_lists_update_that_delete_saw(f):
    """D16, D23: a tablet that wrote nothing gives up a scope. A deleted and collected row must not come back as update_delete."""
    scope_taken_while_away(f, (2, 1))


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


def write_under_the_losing_cast(f, loser):
    depot = f.add("depot")
    depot.run(["CREATE TABLE assets (id int PRIMARY KEY, size int)", "INSERT INTO assets VALUES (1, 100)"])
    other = f.add("other", [depot])
    f.settle()
    other.cut()
    depot.run([f"ALTER TABLE assets ALTER size TYPE {loser}", "UPDATE assets SET size = '488'"])
    time.sleep(0.1)
    other.rows("ALTER TABLE assets ALTER size TYPE bigint")
    other.heal()
    f.sync()
    f.expect((got := answer(depot, "SELECT size FROM assets")) == [("488",)], f"converted: 488 now reads {got}; listed: {listed(depot)}")


@case("promise", "PROM-7")
def value_under_losing_cast_to_text_reads_null(f):
    """D26: one depot casts a column to text and writes '488'. Another's later cast to bigint wins. Both are plain casts, so the value must be cast."""
    write_under_the_losing_cast(f, "text")


@case("loss", "SCHEMA-35")
def text_under_losing_cast_is_cut_short(f):
    """The text is too long for the type that won. It must be listed whole, and text that fits must be cast."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE assets (id int PRIMARY KEY, tags text[], flags bit(2))"])
    other = f.add("other", [depot])
    f.settle()
    other.cut()
    depot.run(["ALTER TABLE assets ALTER tags TYPE text, ALTER flags TYPE text",
               "INSERT INTO assets VALUES (1, '{abc}', '101'), (2, '{abcdef}', NULL), (3, NULL, '10101')"])
    time.sleep(0.1)
    other.rows("ALTER TABLE assets ALTER tags TYPE varchar(3)[], ALTER flags TYPE varbit(3)")
    other.heal()
    f.sync()
    got = answer(depot, "SELECT tags, flags FROM assets ORDER BY id")
    f.expect(got == [("{abc}", "101"), (None, None), (None, None)], f"converted: {got}")
    f.expect(until(lambda: all(it in str(listed(depot)) for it in ("abcdef", "10101")), 30), f"listed: {listed(depot)}")


@case("held")
def control_value_under_losing_cast_to_numeric(f):
    """The same if the loser was a cast to numeric."""
    write_under_the_losing_cast(f, "numeric")


@case("promise", "PROM-8")
def snapshot_is_refused_after_unrelated_columns_change(f):
    """B1, D12: another session drops one column and adds another, with a constant default. A snapshot's first read of the table must work."""
    node = f.add("alone")
    node.run(LIMITS)
    with connect(node.port) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1")
        node.run(["ALTER TABLE limits DROP unit", "ALTER TABLE limits ADD line int DEFAULT 5"])
        try:
            got = reader.execute("SELECT * FROM limits ORDER BY id").fetchall()
        except psycopg.Error as e:
            got = e.sqlstate
    f.expect(got == [(1, 100, 5), (2, 60, 5)], f"snapshot: it read {got}")


@case("wrong", "PROM-9")
def update_is_listed_although_the_locking_delete_saw_it(f):
    """D16: a peer's update arrives after FOR UPDATE. The transaction locks the row again, sees the update, and deletes the row. Nothing is lost."""
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'open')")
    with connect(depot.port) as conn:
        conn.execute("BEGIN; SELECT note FROM defects FOR UPDATE")
        tablet.rows("UPDATE defects SET note = 'mended'")
        f.sync()
        seen = conn.execute("SELECT note FROM defects FOR UPDATE").fetchall() + conn.execute("DELETE FROM defects RETURNING note").fetchall()
        conn.execute("COMMIT")
    f.expect(seen != [("mended",)] * 2 or not listed(depot), f"listed: the delete saw {seen}, and the depot lists {listed(depot)}")


def late_updates_of_a_collected_row(f, is_open):
    depot, tablet = f.pair(*DEFECTS, "ALTER TABLE defects ADD crew text", "INSERT INTO defects VALUES (1, 1, 'open')", flags=QUICK_COLLECTION)
    siding(f, "backup", "--data", tablet.dir, f.dir / "backup")
    depot.rows("DELETE FROM defects")
    f.sync()
    f.require(until(lambda: not depot.rows("SELECT * FROM siding.collection"), 30), "set-up: nothing was collected")
    tablet.kill(), tablet.cut(), shutil.rmtree(tablet.dir)
    siding(f, "restore", "--data", tablet.dir, f.dir / "backup")
    tablet.start().rows("UPDATE defects SET note = 'broken rail'")
    with connect(tablet.port) as conn:
        conn.execute("BEGIN; UPDATE defects SET crew = 'north'" + "; COMMIT" * (not is_open))
        tablet.heal()
        f.sync()
        f.require("broken rail" in str(listed(depot)), f"set-up: the first update is not listed: {listed(depot)}")
        conn.execute("COMMIT")
    f.sync()
    f.expect("broken rail" in str(listed(depot)), f"listed: nobody dismissed the first update, and the depot lists {listed(depot)}")


@case("loss", "PROM-10")
def open_update_of_collected_row_unlists_an_earlier_one(f):
    """D16, D23: a restored tablet has updated a row that was deleted and collected. It catches up while another update of that row is open. Both must be listed."""
    late_updates_of_a_collected_row(f, True)


@case("held")
def control_committed_updates_of_collected_row(f):
    """The same if the second update has committed before."""
    late_updates_of_a_collected_row(f, False)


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
    f.agree([depot, tablet], ["SELECT count(*), max(length(raw)) FROM readings"])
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


@case("promise", "PROM-13")
def repeated_parse_waits_for_a_change_of_type(f):
    """B1, D12: a session sends an INSERT that it has sent before, and waits for ALTER TYPE. Its parameter gets the new type."""
    node = f.add("alone")
    node.rows("CREATE TABLE assets (size text)")
    with connect(node.port) as migration, connect(node.port) as writer:
        insert = lambda: writer.pgconn.exec_params(b"INSERT INTO assets VALUES ($1)", [b"488"]).error_field(ord("C"))  # noqa: E731
        states = [insert()]
        migration.execute("BEGIN; ALTER TABLE assets ALTER size TYPE numeric USING size::numeric")
        (statement := threading.Thread(target=lambda: states.append(insert()))).start()
        until(lambda: node.one("SELECT count(*) FROM pg_locks WHERE NOT granted"), 60)
        migration.execute("COMMIT")
        statement.join()
    f.expect(states == [None, None], f"insert: {states}")


@case("promise", "PROM-13")
def parameter_keeps_its_type_from_before_a_lock(f):
    """B1, D12: an INSERT with an untyped parameter waits for ALTER TYPE. PostgreSQL takes the lock first, and so finds the new type."""
    node = f.add("alone")
    node.rows("CREATE TABLE assets (size text)")
    with connect(node.port) as migration:
        migration.execute("BEGIN; ALTER TABLE assets ALTER size TYPE numeric USING size::numeric")
        (commit := threading.Timer(1, migration.execute, ["COMMIT"])).start()
        try:
            node.rows("INSERT INTO assets VALUES (%s)", ["488"])
        except psycopg.Error as e:
            f.expect(False, f"insert: {e.sqlstate} {e}")
        commit.join()


def depot_restored_after_late_row(f, region):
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
    siding(f, "restore", "--data", depot.dir, f.dir / "backup")
    depot.start()
    tablet.rows("INSERT INTO defects VALUES (2, 1, 'open')")
    f.sync(seconds=30)


@expected_failure
@case("stuck", "PROM-14")
def lost_scoping_of_a_late_row_holds_tablet(f):
    """B11, D20: a depot puts a late row of a newly scoped table into region 3, and is restored. No client wrote across scopes, so sync must go on."""
    depot_restored_after_late_row(f, 3)


@case("held")
def control_lost_scoping_into_the_tablets_region(f):
    """The same if the row is of the tablet's own region."""
    depot_restored_after_late_row(f, 1)


@case("wrong", "PROM-15")
def snapshot_shows_half_of_its_own_nodes_migration(f):
    """B9: another session converts speeds and rewrites their unit, after a snapshot was taken and before its first read. It must not read 161 mph."""
    node = f.add("alone")
    node.run(LIMITS)
    query = "SELECT * FROM limits ORDER BY id"
    with connect(node.port) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        before = node.rows(query)
        node.run(["BEGIN", *TO_KMH, "COMMIT"])
        after = reader.execute(query).fetchall()
    f.expect(after == before, f"snapshot: {before} was read as {after}")


@case("wrong", "PROM-50")
def snapshot_reads_values_that_a_narrower_type_cannot_hold(f):
    """B9: another session makes values fit and narrows their type. An older snapshot reads them as they were. A wider type does not even stop its updates."""
    node = f.add("alone")
    changes = [("bigint", "5000000000", "int"), ("varchar(9)", "123456", "varchar(3)"), ("numeric(9, 1)", "12345.6", "numeric(3, 1)"), ("numeric(9, 3)", "1.435", "numeric(9, 1)")]
    for old, value, new in changes:
        node.run(["DROP TABLE IF EXISTS gauges", f"CREATE TABLE gauges (width {old})", f"INSERT INTO gauges VALUES ('{value}')"])
        with connect(node.port) as reader:
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            node.run(["UPDATE gauges SET width = '1'", f"ALTER TABLE gauges ALTER width TYPE {new}"])
            f.expect((got := reader.execute("SELECT width::text FROM gauges").fetchall()) == [(value,)], f"snapshot: {value} was read as {got}")
    for old, new in ("int", "bigint"), ("varchar(3)", "varchar(9)"), ("numeric(3, 1)", "numeric(9, 1)"), ("int", "text"):
        node.run(["DROP TABLE gauges", f"CREATE TABLE gauges (width {old})", "INSERT INTO gauges VALUES ('1')"])
        with connect(node.port) as writer:
            writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            node.rows(f"ALTER TABLE gauges ALTER width TYPE {new}")
            f.expect(writer.execute("UPDATE gauges SET width = '2'").rowcount == 1, f"updates: no row was found after {old} became {new}")


@case("wrong", "PROM-50")
def snapshot_casts_values_that_its_nodes_migration_had_replaced(f):
    """B9: another session turns metres into millimetres and then casts the column to int. An older snapshot must not read 1.435 as 1."""
    node = f.add("alone")
    node.run(["CREATE TABLE gauges (width numeric)", "INSERT INTO gauges VALUES (1.435)"])
    with connect(node.port) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.run(["BEGIN", "UPDATE gauges SET width = width * 1000", "ALTER TABLE gauges ALTER width TYPE int", "COMMIT"])
        try:
            got = reader.execute("SELECT width::text FROM gauges").fetchall()
        except psycopg.errors.SerializationFailure:
            return
    f.expect(got in ([("1.435",)], []), f"snapshot: 1.435 was read as {got}")


@case("promise", "PROM-51")
def insert_fails_after_its_own_nodes_using(f):
    """D12: another session converts a column with USING after a snapshot was taken. An INSERT that reads nothing must succeed, as in PostgreSQL."""
    node = f.add("alone")
    node.run(["CREATE TABLE limits (speed int)", "INSERT INTO limits VALUES (100)"])
    with connect(node.port) as writer:
        writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.rows("ALTER TABLE limits ALTER speed TYPE numeric USING speed * 1.61")
        state = writer.pgconn.exec_(b"INSERT INTO limits VALUES (80); COMMIT").error_field(ord("C"))
    f.expect(state is None, f"as-postgresql: the INSERT gave {state}")


@case("promise", "PROM-16")
def no_label_fits_between_two_concurrent_ones(f):
    """D27, D41: two depots each add a label at one place of an enum. A third label must fit between those two."""
    depot = f.add("depot")
    depot.rows("CREATE TYPE urgency AS ENUM ('low', 'high')")
    other = f.add("other", [depot])
    f.settle()
    other.cut()
    depot.rows("ALTER TYPE urgency ADD VALUE 'soon' BEFORE 'high'")
    other.rows("ALTER TYPE urgency ADD VALUE 'medium' BEFORE 'high'")
    other.heal()
    f.sync()
    third = depot.one("SELECT enum_range(NULL::urgency)::text[]")[2]
    f.expect(not (state := depot.state(f"ALTER TYPE urgency ADD VALUE 'today' BEFORE '{third}'")), f"label: {state}")
    depot.rows(f"ALTER TYPE urgency ADD VALUE 'tonight' BEFORE '{third}'")
    f.sync()
    for node in depot, other:
        labels = node.one("SELECT array_agg(label::text ORDER BY label) FROM unnest(enum_range(NULL::urgency)) AS label")
        f.expect(labels[2:] == ["today", "tonight", third, "high"], f"in-order: {labels}")


@case("promise", "PROM-16")
def thirty_labels_do_not_fit_at_one_place(f):
    """D41: each new label goes before the last one, as with a label for "other". PostgreSQL numbers them anew when it must."""
    depot = f.add("depot")
    depot.rows("CREATE TYPE cause AS ENUM ('wear', 'other')")
    states = [depot.state(f"ALTER TYPE cause ADD VALUE 'cause {n}' BEFORE 'other'") for n in range(30)]
    f.expect(not any(states), f"label: {states}")


@case("promise", "PROM-17")
def action_lists_a_child_that_arrives_meanwhile(f):
    """D18, D41: a peer's new child arrives while a referential action waits in a trigger. The statement succeeds, and the child is listed."""
    depot, tablet = f.pair("CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock(1); RETURN coalesce(NEW, OLD); END $$")
    for n, (action, sql) in enumerate([("DELETE CASCADE", "DELETE FROM {}"), ("DELETE SET NULL", "DELETE FROM {}"), ("UPDATE CASCADE", "UPDATE {} SET id = 2")]):
        depot.run([f"CREATE TABLE assets{n} (id int PRIMARY KEY)", f"CREATE TABLE parts{n} (id int PRIMARY KEY, asset int REFERENCES assets{n} ON {action})",
                   f"INSERT INTO assets{n} VALUES (1)", f"INSERT INTO parts{n} VALUES (1, 1)",
                   f"CREATE TRIGGER linger BEFORE DELETE OR UPDATE ON parts{n} FOR EACH ROW EXECUTE FUNCTION linger()"])
        f.sync()
        states = []
        with connect(depot.port) as gate:
            gate.execute("SELECT pg_advisory_lock(1)")
            (statement := threading.Thread(target=lambda: states.append(depot.state(sql.format(f"assets{n}"))))).start()
            f.require(until(lambda: depot.one("SELECT count(*) FROM pg_locks WHERE NOT granted"), 60), "the trigger waits")
            tablet.rows(f"INSERT INTO parts{n} VALUES (2, 1)")
            f.sync()
        statement.join()
        f.expect(states == [None], f"cascade: ON {action} got {states}")
        orphans = f"SELECT row_data->>'id' FROM siding.conflicts WHERE table_name = 'parts{n}'"
        f.expect(until(lambda: depot.rows(orphans) == [("2",)], 60), f"listed: after ON {action} there is {depot.rows(orphans)}")


@case("promise", "PROM-17")
def cascade_fails_on_a_child_that_arrives_meanwhile(f):
    """D18, D41: a peer's new child arrives while ON DELETE CASCADE runs. The DELETE must take it, or leave it listed, or get 40001, and not 23503."""
    depot, tablet = f.pair("CREATE TABLE assets (id int PRIMARY KEY)", "CREATE TABLE parts (id int PRIMARY KEY, asset int REFERENCES assets ON DELETE CASCADE)",
                           "INSERT INTO assets VALUES (1)", "INSERT INTO parts VALUES (1, 1)",
                           "CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(4); RETURN OLD; END $$",
                           "CREATE TRIGGER linger BEFORE DELETE ON parts FOR EACH ROW EXECUTE FUNCTION linger()")
    (insert := threading.Timer(1, tablet.rows, ["INSERT INTO parts VALUES (2, 1)"])).start()
    state = depot.state("DELETE FROM assets")
    insert.join()
    f.expect(state in (None, "40001"), f"cascade: the DELETE got {state}")


@case("promise", "PROM-76")
def cascade_fails_on_a_child_that_comes_back(f):
    """D18, D41: a part has left a tablet's scope. It comes back, with the cells that it had, while the tablet's ON DELETE CASCADE waits in a trigger."""
    depot, tablet = f.pair("CREATE TABLE assets (id int PRIMARY KEY, region int)", "INSERT INTO assets VALUES (1, 1)",
                           "CREATE TABLE parts (id int PRIMARY KEY, region int, asset int REFERENCES assets ON DELETE CASCADE)",
                           "SELECT siding.set_scope_column('assets', 'region'), siding.set_scope_column('parts', 'region')", "INSERT INTO parts VALUES (1, 1, 1), (2, 1, 1)",
                           "CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock(1); RETURN OLD; END $$",
                           "CREATE TRIGGER linger BEFORE DELETE ON parts FOR EACH ROW EXECUTE FUNCTION linger()")
    depot.rows("UPDATE parts SET region = 2 WHERE id = 2")
    f.sync()
    states = []
    with connect(tablet.port) as gate:
        gate.execute("SELECT pg_advisory_lock(1)")
        (statement := threading.Thread(target=lambda: states.append(tablet.state("DELETE FROM assets")))).start()
        f.require(until(lambda: tablet.one("SELECT count(*) FROM pg_locks WHERE NOT granted"), 60), "set-up: the trigger does not wait")
        depot.rows("UPDATE parts SET region = 1 WHERE id = 2")
        f.sync()
    statement.join()
    f.expect(states == [None], f"cascade: the DELETE got {states}")
    f.expect('"id": 2' in str(listed(tablet)), f"listed: the tablet lists {listed(tablet)}")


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


@case("wrong", "PROM-73")
def update_is_listed_although_the_deletes_trigger_saw_it(f):
    """D16: a transaction queries the parts, updates their asset and deletes it. A peer's update of a part comes before the delete, whose trigger stores it."""
    depot, tablet = f.pair("CREATE TABLE assets (id int PRIMARY KEY, state text)", "CREATE TABLE removed (note text)",
                           "CREATE TABLE parts (id int PRIMARY KEY, asset int REFERENCES assets ON DELETE CASCADE, note text)",
                           "CREATE FUNCTION store() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO removed VALUES (OLD.note); RETURN NULL; END $$",
                           "CREATE TRIGGER store AFTER DELETE ON parts FOR EACH ROW EXECUTE FUNCTION store()",
                           "INSERT INTO assets VALUES (1, 'in use')", "INSERT INTO parts VALUES (1, 1, 'sound')")
    with connect(depot.port) as conn:
        conn.execute("BEGIN; TABLE parts; UPDATE assets SET state = 'scrapped'")
        tablet.rows("UPDATE parts SET note = 'cracked'")
        f.sync()
        conn.execute("DELETE FROM assets; COMMIT")
    f.require(depot.rows("TABLE removed") == [("cracked",)], "set-up: the trigger did not see the update")
    f.expect(not listed(depot), f"listed: the delete saw the update, and the depot lists {listed(depot)}")


@case("wrong", "PROM-73")
def delete_has_seen_just_what_its_trigger_passes_on(f):
    """A late update and a late insert are seen if a trigger stores or reports their values, whenever it fires. Not if it tests them, or stores others."""
    after, whole = "TRIGGER t AFTER DELETE ON {0} FOR EACH ROW", "INSERT INTO removed VALUES (to_jsonb(OLD))"
    seen = [(after, "RAISE NOTICE 'gone %', to_jsonb(OLD)"), ("TRIGGER t BEFORE DELETE ON {0} FOR EACH ROW", "INSERT INTO removed SELECT OLD.id || OLD.note"),
            ("CONSTRAINT TRIGGER t AFTER DELETE ON {0} INITIALLY DEFERRED FOR EACH ROW", "INSERT INTO removed SELECT ROW(OLD.*)::text")]
    unseen = [(after, "INSERT INTO removed VALUES (OLD.id)"), (after, "INSERT INTO removed SELECT OLD.id WHERE OLD.note <> ''"),
              (after, "INSERT INTO removed VALUES (to_jsonb(OLD) - 'note')"), (after, f"IF OLD.note = 'sound' THEN {whole}; END IF"),
              (after, "INSERT INTO removed SELECT OLD::text WHERE false"), (after + " WHEN (OLD.id > 2)", whole),
              (after, f"BEGIN {whole}; RAISE 'undone'; EXCEPTION WHEN OTHERS THEN NULL; END")]
    tables = {f"parts{n}": trigger for n, trigger in enumerate(seen + unseen)}
    depot, tablet = f.pair("CREATE TABLE removed (note text)", *[
        f"CREATE TABLE {table} (id int PRIMARY KEY, note text); INSERT INTO {table} VALUES (1, 'sound');"
        f"CREATE FUNCTION {table}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN OLD; END $$; CREATE {trigger.format(table)} EXECUTE FUNCTION {table}()"
        for table, (trigger, body) in tables.items()])
    with connect(depot.port) as conn:
        conn.execute("BEGIN;" + "".join(f"TABLE {table};" for table in tables) + "INSERT INTO removed VALUES ('copied')")
        tablet.run([f"UPDATE {table} SET note = 'cracked'; INSERT INTO {table} VALUES (2, 'new')" for table in tables])
        f.sync()
        conn.execute("".join(f"DELETE FROM {table};" for table in tables) + "COMMIT")
    counts = dict(depot.rows("SELECT table_name::text, count(*) FROM siding.conflicts GROUP BY 1"))
    f.expect(counts == dict.fromkeys([*tables][len(seen):], 2), f"listed-unless-seen: {counts}")


@contextmanager
def own_row_on_its_way_back(f, *schema):
    """A depot that was put back, and a function that lets the part which it had lost arrive."""
    depot, tablet = f.pair("CREATE TABLE assets (id int PRIMARY KEY)", "INSERT INTO assets VALUES (1)",
                           "CREATE TABLE parts (id int PRIMARY KEY, asset int REFERENCES assets ON DELETE CASCADE)", "INSERT INTO parts VALUES (1, 1)", *schema)
    siding(f, "backup", "--data", depot.dir, f.dir / "backup")
    depot.rows("INSERT INTO parts VALUES (2, 1)")
    f.sync()
    depot.kill(), tablet.cut(), shutil.rmtree(depot.dir)
    siding(f, "restore", "--data", depot.dir, f.dir / "backup")
    with connect(depot.start().ready().port) as conn:
        yield depot, conn, lambda: (tablet.heal(), f.sync())


def restored_depot_rebuilds(f, begin, end):
    with own_row_on_its_way_back(f) as (depot, conn, let_arrive):
        conn.execute(f"{begin} CREATE TABLE rebuilt AS TABLE parts")
        let_arrive()
        conn.execute(f"SELECT siding.wait_for_sync(interval '1 second'); DROP TABLE parts; {end}")
    f.expect('"id": 2' in str(listed(depot)), f"listed: the copy has {depot.rows('TABLE rebuilt')}, and the depot lists {listed(depot)}")


@case("loss", "PROM-72")
def drop_destroys_a_restored_depots_own_row(f):
    """D3, D26: a restored depot gets a row of its own back, between the copy of a table and its drop. The row must be listed, as any other node's."""
    restored_depot_rebuilds(f, "BEGIN;", "COMMIT")


@case("loss", "PROM-72")
def later_drop_destroys_a_restored_depots_own_row(f):
    """The same if the copy and the drop are two transactions."""
    restored_depot_rebuilds(f, "", "")


@case("loss", "PROM-72")
def later_drop_destroys_a_clones_newer_row(f):
    """The same for a row that a clone of the depot writes after the copy."""
    depot, tablet = f.pair("CREATE TABLE parts (id int PRIMARY KEY)", "INSERT INTO parts VALUES (1)")
    depot.stop()
    clone = f.add("clone", [depot], start=False)
    shutil.copytree(depot.dir, clone.dir)
    depot.start().rows("CREATE TABLE rebuilt AS TABLE parts")
    clone.start().ready().rows("INSERT INTO parts VALUES (2)")
    f.require(until(lambda: depot.one("SELECT count(*) FROM parts") == 2, 60), "set-up: the row did not arrive")
    depot.rows("DROP TABLE parts")
    f.expect(listed(depot), f"listed: the copy has {depot.rows('TABLE rebuilt')}, and nothing is listed")


@case("loss", "PROM-74")
def drop_destroys_an_own_commit_that_a_peer_settled(f):
    """B14, D26: a strict depot copies a table. Its next commit is refused, and settled by its peer. That comes back before the drop."""
    depot = f.add("depot")
    depot.rows("CREATE TABLE parts (id int PRIMARY KEY); INSERT INTO parts VALUES (1)")
    writer = f.add("writer", [depot], flags=["--strict"])
    f.settle()
    for sql in "INSERT INTO parts VALUES (0) ON CONFLICT DO NOTHING", "CREATE TABLE IF NOT EXISTS rebuilt AS TABLE parts":
        f.require(until(lambda: not writer.state(sql), 60), f"set-up: {sql} was refused")
    f.require(until(lambda: not depot.rows("TABLE siding.in_doubt"), 60), "set-up: the copy is still in doubt")
    link, states = writer.links["depot"], []
    link.cut(up=False, down=True)
    (client := threading.Thread(target=lambda: states.append(writer.state("INSERT INTO parts VALUES (2)")))).start()
    until(lambda: depot.rows("TABLE siding.in_doubt") or states, 60, 0.01)
    link.cut()
    client.join()
    if states != ["58000"] or not depot.rows("TABLE siding.in_doubt"):
        raise Skip(f"the commit got {states}, and left no copy in doubt")
    f.require(until(lambda: not depot.state("SELECT siding.settle(id, true) FROM siding.in_doubt"), 120), "set-up: it cannot be settled")
    link.heal()
    f.require(until(lambda: writer.rows("SELECT 1 FROM parts WHERE id = 2"), 60), "set-up: the row did not come back")
    f.require(until(lambda: not writer.state("DROP TABLE IF EXISTS parts"), 60), "set-up: the drop was refused")
    f.expect('"id": 2' in str(listed(writer)), f"listed: the copy has {writer.rows('TABLE rebuilt')}, and the node lists {listed(writer)}")


@case("held")
def control_drop_lists_no_own_write_of_an_earlier_run(f):
    """What the depot itself has written or converted since the copy counts as seen, also after a restart."""
    depot, tablet = f.pair(*LIMITS)
    depot.run(["CREATE TABLE saved AS TABLE limits", "INSERT INTO limits VALUES (3, 40, 'mph')"])
    depot.stop()
    depot.start().ready().run([*TO_KMH, "INSERT INTO limits VALUES (4, 20, 'km/h')"])
    depot.stop()
    depot.start().ready().rows("DROP TABLE limits")
    f.expect(not listed(depot), f"not-listed: {listed(depot)}")


@case("promise", "PROM-72")
def cascade_fails_on_a_restored_depots_own_child(f):
    """D18, D41: such a row arrives while ON DELETE CASCADE waits in a trigger. The statement succeeds, and the child is listed."""
    linger = ["CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock(1); RETURN OLD; END $$",
              "CREATE TRIGGER linger BEFORE DELETE ON parts FOR EACH ROW EXECUTE FUNCTION linger()"]
    states = []
    with own_row_on_its_way_back(f, *linger) as (depot, gate, let_arrive):
        gate.execute("SELECT pg_advisory_lock(1)")
        (statement := threading.Thread(target=lambda: states.append(depot.state("DELETE FROM assets")))).start()
        f.require(until(lambda: depot.one("SELECT count(*) FROM pg_locks WHERE NOT granted"), 60), "set-up: the trigger does not wait")
        let_arrive()
    statement.join()
    f.expect(states == [None], f"cascade: the DELETE got {states}")
    f.expect('"id": 2' in str(listed(depot)), f"listed: the depot lists {listed(depot)}")


@case("wrong", "PROM-18")
def late_row_that_two_nodes_move_reads_null(f):
    """B2, B10: a depot puts a late row of a newly scoped table into region 3, while a tablet moves it to region 1. The tablet must not show it with a NULL key."""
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
    f.require(until(lambda: not mate.rows("TABLE defects"), 30), "set-up: the depot did not move the row")
    mate.cut()
    tablet.rows("UPDATE defects SET region = 1")
    tablet.links["mate"].heal()
    f.expect(not until(lambda: [row for row in tablet.rows("TABLE defects") if None in row], 8), f"whole: the tablet shows {tablet.rows('TABLE defects')}")
    mate.heal(), tablet.heal()
    f.agree([depot, tablet], ["TABLE defects"])


@case("wrong", "PROM-9")
def update_is_listed_although_a_plain_select_saw_it(f):
    """D16: a peer's update arrives after FOR UPDATE. The transaction reads it with a plain SELECT, and deletes the row. Nothing must be listed."""
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'open')")
    with connect(depot.port) as conn:
        conn.execute("BEGIN; SELECT note FROM defects FOR UPDATE")
        tablet.rows("UPDATE defects SET note = 'mended'")
        f.require(until(lambda: conn.execute("SELECT note FROM defects").fetchall() == [("mended",)], 60), "set-up: the update did not arrive")
        conn.execute("DELETE FROM defects; COMMIT")
    f.expect(not listed(depot), f"listed: the transaction had read the update, and the depot lists {listed(depot)}")


def update_that_collection_overlooks(f, scope, *on_depot):
    """What is listed once a tablet that was revoked with an update of a row, which was deleted and collected meanwhile, has joined again with this scope."""
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'open')", flags=QUICK_COLLECTION)
    tablet.cut()
    tablet.rows("UPDATE defects SET note = 'cracked'")
    tablet.stop()
    depot.run([*on_depot, "DELETE FROM defects", "SELECT siding.revoke('tablet')"])
    f.require(until(lambda: not depot.rows("SELECT * FROM siding.collection"), 60), "set-up: nothing was collected")
    tablet.invite = depot.one(f"SELECT siding.create_invite(ARRAY['{scope}'])")
    tablet.heal()
    tablet.start().ready()
    f.sync()
    return lambda: [row for row, in depot.rows("SELECT row_data FROM siding.conflicts WHERE kind = 'update_delete'")]


@expected_failure
@case("wrong", "PROM-70")
def beaten_update_of_a_collected_row_is_listed(f):
    """D16: a later update had beaten the tablet's, and the delete saw that one. Before the row is collected nothing would be listed."""
    entries = update_that_collection_overlooks(f, 1, "UPDATE defects SET note = 'mended'")
    f.expect(not until(entries, 5), f"not-listed: {entries()}")


@case("wrong", "PROM-70")
def update_of_a_collected_row_is_listed_without_its_key(f):
    """D16: the tablet comes back with another scope. It still has the row, so its entry could say which defect was cracked."""
    entries = update_that_collection_overlooks(f, 2)
    f.expect(until(lambda: [row.get("id") for row in entries()] == [1], 20), f"has-key: {entries()}")


@case("held")
def control_update_of_a_collected_row_is_listed_with_its_key(f):
    """The same if it comes back with the scope that it had."""
    entries = update_that_collection_overlooks(f, 1)
    f.expect(until(lambda: [row.get("id") for row in entries()] == [1], 60), f"has-key: {entries()}")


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


@case("wrong", "PROM-82")
def rebuild_lists_a_value_that_the_depot_had_read(f):
    """D26: a depot has once copied a table. A peer sets a column, the depot reads that, and then rebuilds the table without copying that column."""
    depot, tablet = f.pair("CREATE TABLE limits (id int, speed int, edition int)", "INSERT INTO limits VALUES (1, 60, 0), (2, 80, 0)")
    depot.rows("CREATE TABLE saved AS TABLE limits")
    tablet.rows("UPDATE limits SET edition = 1")
    f.sync()
    depot.run(["BEGIN", "SELECT max(edition) FROM limits", "CREATE TABLE rebuilt (id int, speed int, edition int)", "INSERT INTO rebuilt SELECT id, speed, 2 FROM limits",
               "DROP TABLE limits", "COMMIT"])
    f.expect(not listed(depot), f"not-listed: {listed(depot)}")


@case("wrong", "PROM-82")
def rebuild_lists_a_value_that_an_earlier_migration_had_read(f):
    """The same as the recorder met it: the earlier copy was only a query before a new column was filled."""
    depot, tablet = f.pair("CREATE TABLE limits (id int, speed int, edition int)", "INSERT INTO limits VALUES (1, 60, 0), (2, 80, 0)")
    depot.run(["BEGIN", "ALTER TABLE limits ADD fresh int", "SELECT max(edition) FROM limits", "UPDATE limits SET fresh = speed + id", "COMMIT"])
    f.sync()
    tablet.rows("UPDATE limits SET edition = 1, speed = 70")
    f.sync()
    depot.run(["BEGIN", "SELECT max(edition) FROM limits", "CREATE TABLE rebuilt AS SELECT id, speed, 2 AS edition FROM limits", "DROP TABLE limits", "COMMIT"])
    f.expect(not listed(depot), f"not-listed: {listed(depot)}")


@case("loss", "SCHEMA-170")
def undone_delete_has_seen_nothing(f):
    """A delete archives a peer's late update, and is undone. Another delete then archives nothing, so the update must be listed."""
    delete, quietly = "DELETE FROM {0}", "SET LOCAL archive.is_on = false; DELETE FROM {0}; SET LOCAL archive.is_on = true"
    unseen = [f"SAVEPOINT s; {delete}; ROLLBACK TO s; {quietly}",
              f"DO $$ BEGIN {delete}; RAISE 'undone'; EXCEPTION WHEN OTHERS THEN NULL; END $$; {quietly}",
              f"SAVEPOINT s; SAVEPOINT t; {delete}; RELEASE t; SELECT id FROM {{0}} FOR UPDATE; ROLLBACK TO s; {quietly}",
              f"SAVEPOINT s; WITH gone AS ({delete} RETURNING *) INSERT INTO removed SELECT note FROM gone; ROLLBACK TO s; {quietly}"]
    seen = [f"SAVEPOINT s; {delete}; ROLLBACK TO s; {delete}", f"{delete}; SAVEPOINT s; ROLLBACK TO s"]
    steps = {f"{kind}{n}": sql for kind in ("queried", "locked") for n, sql in enumerate(unseen + seen)}
    depot, tablet = f.pair("CREATE TABLE removed (note text)", """CREATE FUNCTION store() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN IF current_setting('archive.is_on')::bool THEN INSERT INTO removed VALUES (OLD.note); END IF; RETURN NULL; END $$""", *[
        f"CREATE TABLE {table} (id int PRIMARY KEY, note text); INSERT INTO {table} VALUES (1, 'sound');"
        f"CREATE TRIGGER store AFTER DELETE ON {table} FOR EACH ROW EXECUTE FUNCTION store()" for table in steps])
    with connect(depot.port) as conn:
        queries = [f"SELECT * FROM {table} {'FOR UPDATE' if 'locked' in table else ''};" for table in steps]
        conn.execute("BEGIN; SET LOCAL archive.is_on = true;" + "".join(queries) + "INSERT INTO removed VALUES ('copied')")
        tablet.run([f"UPDATE {table} SET note = 'cracked'" for table in steps])
        f.sync()
        for table, sql in steps.items():
            conn.execute(sql.format(table))
        conn.execute("COMMIT")
    found = {table for table, in depot.rows("SELECT table_name::text FROM siding.conflicts")}
    f.expect(found == {table for table, sql in steps.items() if sql in unseen}, f"listed-unless-seen: {sorted(found)}")


def expect_random_migration_to_pass(f, seed):
    lab = os.path.join(os.path.dirname(__file__), "../../target/release/siding-lab")
    run = subprocess.run([lab, "migrations", "--seed", str(seed), "--runs", "1"], capture_output=True, text=True, timeout=300)
    f.expect(run.returncode == 0, f"migration: {(run.stdout + run.stderr)[-600:]}")


@by_hand("it replays a seed of siding-lab, which chooses its own ports")
@case("promise", "PROM-120")
def entry_lacks_a_converted_null(f):
    """D26: two depots rewrite a column, one of them twice. A listed row must have what the other made of an inserted NULL."""
    expect_random_migration_to_pass(f, 800070)


@by_hand("it replays a seed of siding-lab, which chooses its own ports")
@case("promise", "PROM-121")
def seen_update_of_a_dropped_input_is_listed(f):
    """D26: two depots rewrite a column from another, which is updated, synced and dropped. The rewrite lacks that update, so the drop lists it."""
    expect_random_migration_to_pass(f, 800546)
    expect_random_migration_to_pass(f, 800574)


def regions_shown_after_two_scopings(f, table, depot, other, mate, tablet):
    """`other` changes a row's region from 2 to 3 and scopes its table. `depot` knows of neither, and scopes the table later."""
    rule, regions = f"SELECT siding.set_scope_column('{table}', 'region')", set()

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
    other.run([rule, receipt("rule")])
    hears(tablet, "rule")
    tablet.cut()
    depot.run([rule, f"UPDATE {table} SET note = 'seen'", receipt("later rule")])
    hears(mate, "later rule")
    mate.cut(), tablet.links["mate"].heal()
    hears(tablet, "later rule")
    for node in other, mate, tablet:
        node.heal()
    f.sync()
    f.agree(f.nodes, [f"SELECT * FROM {table} WHERE region = 2"])
    return regions


@by_hand("it is a race, which it tries up to 40 times")
@expected_failure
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
