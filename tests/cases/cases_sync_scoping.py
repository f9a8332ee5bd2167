"""Tables that are given scopes when they have rows."""
import os

import psycopg
from rig import answer, case, connect, errors, listed, until
from steps_schema import take_schema
from steps_sync import DEFECTS, NOTES, TWO_DEFECTS, back_up, comes_to, founder, leave

FREEZE = ["SELECT siding.set_scope_column('defects', 'region', freeze => true)", "SELECT siding.set_scope_parent('notes', 'defect', freeze => true)"]


def move_out_of_the_depots_sight(f, depot, lost, last, rules):
    """`lost` makes the rules, and all but the tablet `last` answer. Then `lost` and its tablets lose the other depot, and `last` answers too."""
    take_schema(lost)
    last.stop()
    lost.run(rules)
    f.require(comes_to(f, "set-up", lost, "SELECT DISTINCT value FROM siding.rules WHERE rule = 'awaits'", [(last.name,)]), "set-up: no roll call")
    for node in f.nodes:
        if node is lost or lost in node.peers:
            node.links[depot.name].cut()
    last.start()


def take_over_the_roll_call(f, depot):
    """Every node must answer the new owner of the schema. That asks them at its first attempt to move, which a backup sets off."""
    take_schema(depot)
    back_up(f, depot)
    f.settle()
    f.require(comes_to(f, "set-up", depot, "SELECT value FROM siding.rules WHERE rule = 'awaits'", []), "set-up: no roll call")


@case("loss", "SYNC-61")
def release_of_a_lost_scoping_erases_other_regions(f):
    """A depot gives a table its scopes and is lost, and only a tablet of region 1 has heard. The other depot has every row, and must keep them."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text)",
               "CREATE TABLE notes (id int PRIMARY KEY, defect int REFERENCES defects, scan bytea, jpeg bytea)", "SELECT siding.set_attachment('notes', 'jpeg')",
               "INSERT INTO defects VALUES (1, 1, 'open'), (2, 2, 'open'), (3, 2, 'open'), (4, 3, 'open')"])
    depot.rows("INSERT INTO notes VALUES (1, 3, %s, %s)", [os.urandom(200_000), os.urandom(200_000)])
    lost = f.add("lost", [depot])
    first = f.add("first", [lost, depot], (1,))
    second = f.add("second", [depot], (2,))
    f.settle()
    move_out_of_the_depots_sight(f, depot, lost, first, FREEZE)
    f.require(until(lambda: not first.rows("SELECT FROM notes"), 60), "set-up: the move did not arrive")
    lost.kill(), first.links["lost"].cut()
    queries = ["SELECT * FROM defects ORDER BY id", "SELECT id, defect, md5(scan), md5(jpeg) FROM notes"]
    before = [answer(depot, query) for query in queries]
    first.links["depot"].heal()
    f.require(until(lambda: "siding.release" in str(errors(depot)), 90), "set-up: nothing is held back")
    depot.rows("SELECT siding.release('first')")
    f.require(until(lambda: not second.rows("SELECT FROM defects WHERE id = 4"), 60), "sync: the release did nothing")
    until(lambda: [answer(depot, query) for query in queries] == before, 30)
    after = [answer(depot, query) for query in queries]
    f.expect(after == before, f"kept: the depot had {before}, and now has {after}")
    f.agree([depot, second], ["SELECT * FROM defects WHERE region = 2 ORDER BY id", queries[1]])
    # The depot was not lost after all.
    second.run(["UPDATE defects SET note = 'mended' WHERE id = 2", "UPDATE defects SET note = 'closed' WHERE id = 3"])
    lost.start().heal()
    f.agree([depot, lost], [*queries, "SELECT siding.fingerprint()"])
    f.agree([lost, second], ["SELECT * FROM defects WHERE region = 2 ORDER BY id", queries[1]])
    notes = lost.rows("SELECT note FROM defects ORDER BY id")
    f.expect(notes == [("open",), ("mended",), ("closed",), ("open",)], f"kept: the notes are {notes}")


@case("loss", "SYNC-62")
def release_of_a_lost_move_out_of_the_global_scope_hides_the_row(f):
    """A depot gives a region to a row that had none, and is lost when only a tablet of another region has heard. The other depot must keep the row."""
    depot = founder(f, "CREATE TABLE defects (id int PRIMARY KEY, region int, note text)")
    lost = f.add("lost", [depot])
    first = f.add("first", [lost, depot], (1,))
    second = f.add("second", [depot], (2,))
    f.settle()
    leave(second, depot)
    second.rows("INSERT INTO defects VALUES (1, NULL, 'open')")
    depot.run(["ALTER TABLE defects ALTER region SET NOT NULL", DEFECTS[1]])
    second.heal()
    f.settle()
    take_over_the_roll_call(f, lost)
    lost.cut(), first.links["depot"].cut()
    lost.rows("UPDATE defects SET region = 2")
    f.require(until(lambda: not first.rows("TABLE defects"), 60), "set-up: the move did not arrive")
    lost.kill(), first.links["lost"].cut()
    first.links["depot"].heal()
    f.require(until(lambda: "siding.release" in str(errors(depot)), 90), "set-up: nothing is held back")
    depot.rows("SELECT siding.release('first')")
    first.rows("INSERT INTO defects VALUES (2, 1, 'later')")
    f.require(until(lambda: not errors(depot) or "siding.release" not in str(errors(depot)), 60), "sync: the release did nothing")
    comes_to(f, "kept", depot, "SELECT id, note FROM defects ORDER BY id", [("1", "open"), ("2", "later")], 30)
    depot.rows("UPDATE defects SET region = 2 WHERE id = 1")
    comes_to(f, "kept", second, "TABLE defects", [("1", "2", "open")])


@case("held", "SYNC-61")
def released_half_of_a_scoping_turns_up_after_all(f):
    """The tablet of region 2 had the other half, and has worked on those rows. The depot has inserted them anew meanwhile, and must take that work."""
    depot = founder(f, DEFECTS[0], "INSERT INTO defects SELECT id, 2, 'open' FROM generate_series(1, 4) id", "INSERT INTO defects VALUES (5, 1, 'open')")
    lost = f.add("lost", [depot])
    first, second = f.add("first", [lost, depot], (1,)), f.add("second", [lost, depot], (2,))
    f.settle()
    move_out_of_the_depots_sight(f, depot, lost, first, FREEZE[:1])
    for tablet, count in ((first, 1), (second, 4)):
        f.require(until(lambda: len(tablet.rows("TABLE defects")) == count, 60), "set-up: the rule did not arrive")
    lost.kill(), first.links["lost"].cut(), second.links["lost"].cut()
    second.run(["DELETE FROM defects WHERE id = 1", "UPDATE defects SET note = 'done' WHERE id = 2", "UPDATE defects SET note = NULL WHERE id = 3"])
    first.links["depot"].heal()
    f.require(until(lambda: "siding.release" in str(errors(depot)), 90), "set-up: nothing is held back")
    depot.rows("SELECT siding.release('first')")
    first.rows("INSERT INTO defects VALUES (6, 1, 'later')")
    comes_to(f, "kept", depot, "SELECT count(*) FROM defects", [("6",)], 60)
    second.links["depot"].heal()
    rows = [("2", "2", "done"), ("3", "2", None), ("4", "2", "open")]
    comes_to(f, "merged", depot, "SELECT * FROM defects WHERE region = 2 ORDER BY id", rows, 60)
    depot.rows("UPDATE defects SET note = 'seen' WHERE id = 4")
    comes_to(f, "merged", second, "SELECT * FROM defects ORDER BY id", [*rows[:2], ("4", "2", "seen")], 60)


@case("held", "SYNC-62")
def released_half_of_a_move_out_of_the_global_scope_turns_up_after_all(f):
    """The same for rows that had no region until the lost depot repaired them."""
    depot = founder(f, "CREATE TABLE defects (id int PRIMARY KEY, region int, note text)")
    lost = f.add("lost", [depot])
    first, second = f.add("first", [lost, depot], (1,)), f.add("second", [lost, depot], (2,))
    f.settle()
    second.cut()
    second.rows("INSERT INTO defects SELECT id, NULL, 'open' FROM generate_series(1, 3) id")
    depot.run(["ALTER TABLE defects ALTER region SET NOT NULL", DEFECTS[1]])
    second.heal()
    f.settle()
    take_over_the_roll_call(f, lost)
    lost.cut(), first.links["depot"].cut(), second.links["depot"].cut()
    lost.rows("UPDATE defects SET region = 2")
    f.require(until(lambda: not first.rows("TABLE defects") and second.rows("SELECT FROM defects WHERE region = 2"), 60), "set-up: the move did not arrive")
    lost.kill(), first.links["lost"].cut(), second.links["lost"].cut()
    second.run(["DELETE FROM defects WHERE id = 1", "UPDATE defects SET note = 'done' WHERE id = 2"])
    first.links["depot"].heal()
    f.require(until(lambda: "siding.release" in str(errors(depot)), 90), "set-up: nothing is held back")
    depot.rows("SELECT siding.release('first')")
    first.rows("INSERT INTO defects VALUES (6, 1, 'later')")
    comes_to(f, "kept", depot, "SELECT count(*) FROM defects", [("4",)], 60)
    second.links["depot"].heal()
    comes_to(f, "merged", depot, "SELECT * FROM defects WHERE id < 6 ORDER BY id", [("2", "2", "done"), ("3", "2", "open")], 60)
    depot.rows("UPDATE defects SET note = 'seen' WHERE id = 3")
    comes_to(f, "merged", second, "SELECT * FROM defects ORDER BY id", [("2", "2", "done"), ("3", "2", "seen")], 60)


@case("wrong", "SYNC-63")
def child_that_changed_parent_before_the_rule_stays_with_the_old_one(f):
    """An offline tablet gives a note to another defect, while the depot gives both tables their scopes. The note must go where its defect is."""
    change_parent_before_the_rule(f, "ON DELETE CASCADE", "UPDATE notes SET defect = 1", "1")


@case("wrong", "SYNC-63")
def child_that_was_given_a_late_parent_before_the_rule_stays_with_the_old_one(f):
    """The same for a foreign key with no action, and a defect that the tablet inserts too."""
    change_parent_before_the_rule(f, "", "INSERT INTO defects VALUES (3, 1, 'open'); UPDATE notes SET defect = 3", "3")


@case("wrong", "SYNC-63")
def child_that_was_given_a_new_scoped_parent_before_the_rule_stays_with_the_old_one(f):
    """The same where defects had their scopes already, and one statement of the tablet inserts the defect and gives it the note."""
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS, "CREATE TABLE notes (id int PRIMARY KEY, defect int REFERENCES defects)", "INSERT INTO notes VALUES (1, 2)")
    leave(tablet, depot)
    tablet.rows("WITH new AS (INSERT INTO defects VALUES (3, 1, 'open')) UPDATE notes SET defect = 3")
    depot.rows(FREEZE[1])
    tablet.heal()
    f.sync()
    comes_to(f, "follows", tablet, "TABLE notes", [("1", "3")], 20)
    f.expect(not listed(depot), f"no-false-conflict: the depot lists {listed(depot)}")


@case("wrong", "SYNC-63")
def child_that_was_given_a_repeated_key_before_the_rule_stays_with_the_old_parent(f):
    """The same where two defects of the tablet's region had the new key."""
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS, "CREATE TABLE notes (id int PRIMARY KEY, defect int REFERENCES defects)", "INSERT INTO notes VALUES (1, 2)")
    leave(tablet, depot)
    for node in (depot, tablet):
        node.rows("INSERT INTO defects VALUES (3, 1, 'open')")
    tablet.heal()
    f.sync()
    leave(tablet, depot)
    tablet.rows("UPDATE notes SET defect = 3")
    depot.rows(FREEZE[1])
    tablet.heal()
    f.sync()
    comes_to(f, "follows", tablet, "TABLE notes", [("1", "3")], 20)


@case("wrong", "SYNC-63")
def child_that_changed_parent_before_a_second_rule_follows_the_new_one(f):
    """The same where the notes had scopes of their own, so that none is closed and nobody is waited for."""
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS, "CREATE TABLE notes (id int PRIMARY KEY, defect int REFERENCES defects)",
                           "SELECT siding.set_scope_column('notes', 'id')", "INSERT INTO notes VALUES (1, 2)")
    leave(tablet, depot)
    tablet.rows("UPDATE notes SET defect = 1")
    depot.rows("SELECT siding.set_scope_parent('notes', 'defect')")
    tablet.heal()
    f.sync()
    comes_to(f, "follows", tablet, "TABLE notes", [("1", "1")], 20)


@case("held")
def control_child_of_a_late_key_does_not_follow_an_impostor(f):
    """SYNC-63: the defect that the tablet meant has been deleted, and a tablet of region 3 has given its key to another."""
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS, "CREATE TABLE notes (id int PRIMARY KEY, defect int REFERENCES defects)",
                           "SELECT siding.set_scope_column('notes', 'id')", "INSERT INTO notes VALUES (1, 2)")
    leave(tablet, depot)
    tablet.rows("UPDATE notes SET defect = 1")
    depot.run(["SELECT siding.set_scope_parent('notes', 'defect')", "DELETE FROM defects WHERE id = 1"])
    thief = f.add("thief", [depot], (3,))
    f.require(until(lambda: answer(thief, "TABLE notes") == [], 60), "set-up: the thief has no schema")
    thief.rows("INSERT INTO defects VALUES (1, 3, 'mine')")
    f.require(until(lambda: depot.rows("SELECT 1 FROM defects WHERE region = 3"), 60), "set-up: the impostor did not arrive")
    tablet.heal()
    f.sync()
    f.expect(until(lambda: "foreign_key" in str(listed(depot)), 60), f"listed: the depot lists {listed(depot)}")
    f.expect(not until(lambda: thief.rows("TABLE notes"), 3), "kept: the thief has the note")


def change_parent_before_the_rule(f, action, statement, defect):
    depot, tablet = f.pair(DEFECTS[0], TWO_DEFECTS, f"CREATE TABLE notes (id int PRIMARY KEY, defect int REFERENCES defects {action})", "INSERT INTO notes VALUES (1, 2)")
    leave(tablet, depot)
    tablet.rows(statement)
    depot.run(FREEZE)
    tablet.heal()
    f.sync()
    comes_to(f, "follows", tablet, "TABLE notes", [("1", defect)], 20)
    f.expect(not listed(depot), f"no-false-conflict: the depot lists {listed(depot)}")


@case("wrong", "SYNC-114")
def late_row_without_a_scope_is_not_listed(f):
    """A table is given a scope column while a tablet is away. The tablet's new row has NULL there, and so goes to every tablet."""
    depot, tablet = f.pair(NOTES)
    other = f.add("other", [depot], (2,))
    leave(tablet, depot)
    tablet.rows("INSERT INTO notes VALUES (1, 'late')")
    depot.run(["ALTER TABLE notes ADD region int", "SELECT siding.set_scope_column('notes', 'region')"])
    tablet.heal()
    f.sync()
    for node in (depot, tablet):
        comes_to(f, "listed", node, "SELECT kind, constraint_name FROM siding.conflicts", [("not_null", "notes_region_not_null")], 15)
    f.expect((state := tablet.state("UPDATE notes SET note = 'edited'")) == "55000", f"closed: {state}")
    f.expect((state := depot.state("UPDATE notes SET note = 'edited'")) is None, f"no-worse: {state}")
    f.sync()
    depot.rows("UPDATE notes SET region = 1")
    f.sync()
    f.expect((got := [answer(node, "TABLE notes") for node in (tablet, other)]) == [[("1", "edited", "1")], []], f"scopes: {got}")
    f.expect(not listed(depot), f"listed: {listed(depot)}")


@case("promise", "PROM-300")
def twin_that_arrives_under_a_transaction_is_no_matter_of_permission(f):
    """A transaction gives a row a free key, which cascades to its child. Before the commit, a peer's row of another scope arrives with that key."""
    depot, tablet = f.pair(*DEFECTS, "CREATE TABLE notes (id int PRIMARY KEY, defect int REFERENCES defects ON UPDATE CASCADE)",
                           "SELECT siding.set_scope_parent('notes', 'defect')", "INSERT INTO defects VALUES (2, 2)", "INSERT INTO notes VALUES (1, 2)")
    renumber = "UPDATE defects SET id = 7 WHERE id = 2"
    with connect(depot.port) as conn:
        conn.execute(f"BEGIN; {renumber}")
        tablet.rows("INSERT INTO defects VALUES (7, 1)")
        f.sync()
        try:
            state = conn.execute("COMMIT").statusmessage
        except psycopg.Error as error:
            state = error.sqlstate
    f.expect(state == "40001", f"retryable: the commit gives {state}")
    f.expect((state := depot.state(renumber)) == "23505", f"explained: a second try gives {state}")
    comes_to(f, "unchanged", depot, "TABLE notes", [("1", "2")])


def change_parent_before_a_second_rule(f, late, *, notes="defect int REFERENCES defects DEFERRABLE", migration=(), twins=False, old_parent=2):
    """The notes have scopes, so none is closed. `late` gives note 1, of defect 2 in region 2, to defect 3 of region 1, on a tablet that has not heard of their new rule."""
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS, f"CREATE TABLE notes (id int PRIMARY KEY, {notes})",
                           "SELECT siding.set_scope_column('notes', 'id')", f"INSERT INTO notes VALUES (1, {old_parent})")
    if twins:
        leave(tablet, depot)
        for node in (depot, tablet):
            node.rows("INSERT INTO defects VALUES (3, 1, 'open')")
        tablet.heal()
        f.sync()
    leave(tablet, depot)
    tablet.rows(late)
    depot.run([*migration, "SELECT siding.set_scope_parent('notes', 'defect')"])
    tablet.heal()
    f.sync()
    comes_to(f, "follows", tablet, "SELECT id FROM notes WHERE defect = 3", [("1",)], 20)
    f.expect("foreign_key" not in str(listed(depot)) if twins or "DELETE" in late else not listed(depot), f"no-false-conflict: the depot lists {listed(depot)}")


NEW_PARENT = "WITH new AS (INSERT INTO defects VALUES (3, 1, 'open')) UPDATE notes SET defect = 3"
NEW_KEY = "ALTER TABLE notes ADD FOREIGN KEY (defect) REFERENCES defects DEFERRABLE"
RENUMBERING = ["SET CONSTRAINTS ALL DEFERRED; UPDATE defects SET id = 9 WHERE id = 2; INSERT INTO defects VALUES (2, 2)"]


@case("wrong", "SYNC-63")
def child_that_was_given_a_new_parent_before_a_second_rule_follows_it(f):
    """One statement of the tablet inserts a defect and gives it the note."""
    change_parent_before_a_second_rule(f, NEW_PARENT)


@case("wrong", "SYNC-63")
def child_that_was_given_a_new_parent_before_a_second_rule_leaves_a_renumbered_one(f):
    change_parent_before_a_second_rule(f, NEW_PARENT, migration=RENUMBERING)


@case("wrong", "SYNC-63")
def child_whose_new_parent_moved_in_its_transaction_before_a_second_rule_follows_it(f):
    """The defect's id changes at the commit."""
    late = "INSERT INTO defects VALUES (3, 1); UPDATE notes SET defect = 3; UPDATE defects SET region = 3 WHERE id = 3"
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS, "CREATE TABLE notes (id int PRIMARY KEY, defect int REFERENCES defects)",
                           "SELECT siding.set_scope_column('notes', 'id')", "INSERT INTO notes VALUES (1, 2)", scopes=(1, 3))
    leave(tablet, depot)
    tablet.rows(late)
    depot.rows("SELECT siding.set_scope_parent('notes', 'defect')")
    tablet.heal()
    f.sync()
    comes_to(f, "follows", tablet, "TABLE notes", [("1", "3")], 20)
    f.expect(not listed(depot), f"no-false-conflict: the depot lists {listed(depot)}")


@case("wrong", "SYNC-63")
def child_that_was_given_a_repeated_key_before_a_second_rule_follows_it(f):
    change_parent_before_a_second_rule(f, "UPDATE notes SET defect = 3", notes="defect int REFERENCES defects ON DELETE CASCADE DEFERRABLE", migration=RENUMBERING, twins=True)


@case("wrong", "SYNC-63")
def child_that_was_given_a_parent_before_its_foreign_key_and_a_second_rule_follows_it(f):
    """The tablet takes the column for a plain one, and so names no row."""
    change_parent_before_a_second_rule(f, NEW_PARENT, notes="defect int", migration=[NEW_KEY])


@case("wrong", "SYNC-63")
def child_that_was_given_a_parent_before_its_foreign_key_leaves_a_renumbered_one(f):
    change_parent_before_a_second_rule(f, NEW_PARENT, notes="defect int", migration=[NEW_KEY, *RENUMBERING])


@case("wrong", "SYNC-63")
def child_that_was_given_a_parent_before_its_foreign_key_leaves_a_deleted_one(f):
    change_parent_before_a_second_rule(f, f"{NEW_PARENT}; DELETE FROM defects WHERE id = 1", notes="defect int",
                                       migration=[NEW_KEY, "UPDATE defects SET region = 2"], old_parent=1)


@case("wrong", "SYNC-63")
def child_that_was_inserted_before_the_rule_took_another_key_to_its_parents_table_follows_that(f):
    """The note is written under defect 1 by the first rule, and belongs to defect 2 by the second."""
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS, "CREATE TABLE notes (id int PRIMARY KEY, defect int REFERENCES defects, seen_at int REFERENCES defects)",
                           "SELECT siding.set_scope_parent('notes', 'seen_at')", scopes=(1, 2))
    reader = f.add("reader", [depot], (2,))
    leave(tablet, depot)
    tablet.rows("INSERT INTO notes VALUES (1, 2, 1)")
    depot.rows("SELECT siding.set_scope_parent('notes', 'defect')")
    tablet.heal()
    f.sync()
    comes_to(f, "follows", reader, "TABLE notes", [("1", "2", "1")], 20)
    f.expect(not listed(depot), f"no-false-conflict: the depot lists {listed(depot)}")
