"""A tablet's old copy writes rows that have since left the global scope, also for scopes that it lacks."""
import contextlib
import random
import shutil

import psycopg

import steps_photos
from fleet import free_port
from rig import answer, case, listed, until
from steps_expiry import LOST, PROMPT
from steps_sync import back_up, comes_to, restore

TABLE = ["CREATE TABLE p (id int PRIMARY KEY, region int, n int NOT NULL, note text)", "SELECT siding.set_merge('p', 'n', 'sum')"]
RULE = "SELECT siding.set_scope_column('p', 'region', nulls => 'everywhere')"


def wait_for_move(f, depot):
    f.require(until(lambda: f.sync() and not depot.rows("SELECT FROM siding.rules WHERE rule = 'closed_rows'"), 60), "set-up: the row has not moved")


def old_copy(f, region, *after_the_move):
    """The tablet is put back, offline, to before the row was given this region."""
    depot, tablet = f.pair(*TABLE, RULE, "INSERT INTO p VALUES (1, NULL, 0)")
    tablet.stop()
    shutil.copytree(tablet.dir, f"{tablet.dir}.copy", ignore=shutil.ignore_patterns("*.sock"))
    tablet.start()
    depot.rows(f"UPDATE p SET region = {region}")
    wait_for_move(f, depot)
    depot.run(after_the_move)
    tablet.cut()
    tablet.stop()
    shutil.rmtree(tablet.dir)
    shutil.move(f"{tablet.dir}.copy", tablet.dir)
    return depot, tablet.start()


def add_five(f, depot, tablet):
    f.require(tablet.rows("UPDATE p SET n = n + 5") == 1, "set-up: the old copy lacks the row")
    tablet.heal()
    f.sync()
    comes_to(f, "counts", depot, "SELECT n FROM p", [("5",)], 20)


@case("wrong", "LIMIT-12")
def old_copys_addition_is_only_listed_after_a_null_scope_is_filled(f):
    """The row goes to a scope that the tablet lacks. No table has been given a rule."""
    depot, tablet = old_copy(f, 3)
    add_five(f, depot, tablet)
    back_up(f, depot)
    f.expect(until(lambda: not listed(depot), 20), f"no-false-conflict: the write is safe, and the depot lists {listed(depot)}")


@case("held")
def control_old_copys_addition_counts_in_its_own_scope(f):
    add_five(f, *old_copy(f, 1))


@case("wrong", "LIMIT-12")
def old_copys_addition_counts_after_the_rule_is_unset(f):
    depot, tablet = old_copy(f, 3, "SELECT siding.unset_scope('p')")
    add_five(f, depot, tablet)
    f.sync()
    comes_to(f, "counts", tablet, "SELECT n FROM p", [("5",)], 20)
    f.expect(until(lambda: not listed(depot), 20), f"no-false-conflict: the depot lists {listed(depot)}")


@case("loss", "LIMIT-12")
def forwarded_addition_outlasts_a_restore_of_the_only_depot(f):
    depot, tablet = old_copy(f, 3)
    back_up(f, depot)
    add_five(f, depot, tablet)
    f.expect(not until(lambda: f.sync() and not listed(tablet), 6), "keeps-a-copy: the tablet has let go of a write that only the depot has")
    restore(f, depot)
    comes_to(f, "counts-once", depot, "SELECT n FROM p", [("5",)])


def retake_a_photograph(f, *rules):
    depot, tablet = f.pair(steps_photos.TABLE, *rules)
    steps_photos.take(depot, [1], region=3)
    f.sync()
    back_up(f, tablet)
    depot.run(["SELECT siding.set_scope_column('photos', 'region', freeze => true)"])
    wait_for_move(f, depot)
    tablet.cut()
    restore(f, tablet)
    f.require(not steps_photos.retake(tablet, 1, 2), "set-up: the update failed")
    tablet.heal()
    f.sync()
    comes_to(f, "applied", depot, "SELECT md5(jpeg) FROM photos", steps_photos.digest(2), 30)
    f.expect(until(lambda: tablet.one("SELECT siding.reached_depot()"), 30), "delivered: the tablet still owes something")


@case("wrong", "LIMIT-12")
def old_copys_large_value_reaches_a_row_of_another_scope(f):
    retake_a_photograph(f)


@case("wrong", "LIMIT-12")
def old_copys_attachment_reaches_a_row_of_another_scope(f):
    retake_a_photograph(f, steps_photos.ATTACH)


@case("held", "LIMIT-12")
def old_copy_cannot_fetch_a_row_of_another_scope(f):
    """A thief would do just this. So a change of the scope is listed, unless its author holds the row's."""
    depot, tablet = f.pair("CREATE TABLE q (id int PRIMARY KEY, region int NOT NULL)", "INSERT INTO q VALUES (1, 3)")
    back_up(f, tablet)
    depot.run(["SELECT siding.set_scope_column('q', 'region', freeze => true)"])
    wait_for_move(f, depot)
    tablet.cut()
    restore(f, tablet)
    tablet.run(["UPDATE q SET region = 1"])
    tablet.heal()
    f.sync()
    comes_to(f, "listed", depot, "SELECT row_data->>'region' FROM siding.conflicts", [("1",)], 20)
    f.expect(not until(lambda: depot.rows("TABLE q") != [(1, 3)] or tablet.rows("TABLE q"), 6), f"not-fetched: the row is {depot.rows('TABLE q')}")


@case("wrong", "LIMIT-12")
def random_late_writes_are_applied_once(f):
    """Two restored tablets add, write and delete, and one goes on adding while it catches up. Two depots forward."""
    draw, rows = random.Random(f.opts.seed), range(1, 13)
    is_first_rule, flags = draw.random() < 0.5, PROMPT * draw.randrange(2)
    depot = f.add("depot", flags=flags)
    depot.run([*TABLE, *[RULE] * (not is_first_rule), f"INSERT INTO p SELECT i, NULL, 0 FROM generate_series(1, {len(rows)}) i"])
    second = f.add("second", [depot], flags=flags, start=False)
    second.sync_port = free_port()
    second.enrol()
    tablets = [f.add("north", [depot], (1,), flags=flags), f.add("south", [second], (1, 2), flags=flags)]
    f.settle()
    totals, notes, deleted = dict.fromkeys(rows, 0), [], set(draw.sample(rows, 2))

    def add(node, row):
        amount = draw.randrange(1, 100)
        # A row that is closed, or is moving, refuses the statement.
        with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState, psycopg.errors.SerializationFailure):
            totals[row] += amount * node.rows(f"UPDATE p SET n = n + {amount} WHERE id = {row}")

    def write(node, row):
        notes.append(note := f"note {len(notes)}.")
        node.run([f"UPDATE p SET note = '{note}' WHERE id = {row}"])

    living = sorted(set(rows) - deleted)
    for tablet in tablets:
        add(tablet, draw.choice(living))
    f.sync()
    for tablet in tablets:
        back_up(f, tablet)
    depot.run(["UPDATE p SET region = 1 + id % 3", *[RULE.replace(", nulls => 'everywhere'", ", freeze => true")] * is_first_rule])
    wait_for_move(f, depot)
    if flags:
        until(lambda: not depot.rows("SELECT FROM siding.collection"), 30)
    if draw.random() < 0.3:
        depot.run(["SELECT siding.unset_scope('p')"])
    for tablet in tablets:
        tablet.cut()
        restore(f, tablet)
    for node in [depot, *tablets]:
        for row in draw.sample(living, 4):
            write(node, row)
        for _ in range(10):
            add(node, draw.choice(living))
    for row in deleted:
        draw.choice(tablets).run([f"UPDATE p SET note = 'gone' WHERE id = {row}", f"DELETE FROM p WHERE id = {row}"])
    for tablet in draw.sample(tablets, 2):
        tablet.heal()
        for _ in range(150):
            add(tablet, draw.choice(living))
    f.sync()
    for node in [depot, second]:
        comes_to(f, "counted-once", node, "SELECT id, n FROM p ORDER BY id", [(str(row), str(totals[row])) for row in living], 30)
        # The deletes had not seen the rows' regions.
        comes_to(f, "no-false-conflict", node, "SELECT row_data - 'region' FROM siding.conflicts ORDER BY 1", [(f'{{"id": {row}}}',) for row in sorted(deleted)], 30)
        found = str([answer(node, "SELECT note FROM p"), answer(node, LOST)])
        f.expect(all(found.count(note) >= 1 for note in notes), f"shown-or-listed: {notes} in {found}")
    f.sync()
    f.sound()
