"""An old copy's writes of a moved row merge just as those of a row that has not moved."""
import os
import random
import time
from collections import Counter

from fleet import free_port
from rig import answer, case, listed, until
from steps_expiry import PROMPT
from steps_sync import back_up, comes_to, restore

TWINS = ["moved", "still"]
TABLE = ["CREATE TABLE {0} (id int PRIMARY KEY, region int, n int NOT NULL, m int NOT NULL, note text, x int, y int, code int)",
         "SELECT siding.set_merge('{0}', 'n', 'sum'), siding.set_merge('{0}', 'm', 'sum_or_set')",
         "SELECT siding.set_merge('{0}', 'x', 'together'), siding.set_merge('{0}', 'y', 'together')",
         "INSERT INTO {0} SELECT i, 1 + i % 3, 0, 0, 'first', 0, 0, 0 FROM generate_series(1, 12) i"]
MIGRATIONS = ["ALTER TABLE {0} ALTER n TYPE bigint", "ALTER TABLE {0} ALTER code TYPE text USING 'c' || code", "ALTER TABLE {0} DROP code",
              "ALTER TABLE {0} ADD extra int DEFAULT 4"]
VIEWS = {
    "rows": "SELECT left(t::text, 150), md5(t::text) FROM {0} t",
    "lost-updates": """SELECT left(row_data::text, 150) FROM siding.lost_updates
                       WHERE table_name::text LIKE '%{0}' AND row_id IN (SELECT _row_id FROM {0})""",
    # The writes of a deleted row may be listed in several entries of either view, so each value is looked for by itself.
    "values": """SELECT DISTINCT split_part(key, ' ', 1), left(value, 20)
                 FROM (SELECT table_name, row_data FROM siding.conflicts UNION ALL SELECT table_name, row_data FROM siding.lost_updates) it, jsonb_each_text(row_data)
                 WHERE table_name::text LIKE '%{0}' AND key NOT IN ('id', '_added', '_deleted') AND value <> '0'""",
}


def on_both(node, sql):
    node.rows("; ".join(sql.format(table) for table in TWINS))


def wait_for_move(f, depot):
    f.require(until(lambda: f.sync() and not depot.rows("SELECT FROM siding.rules WHERE rule = 'closed_rows'"), 60), "set-up: the rows have not moved")


def expect_alike(f, depot):
    def differences():
        for what, view in VIEWS.items():
            moved, still = (Counter(depot.rows(view.format(table))) for table in TWINS)
            if moved != still:
                return f"same-{what}: on {depot.name}, only the moved table has {[*moved - still]}, and only the other has {[*still - moved]}"
    until(lambda: f.sync() and not differences(), 15, 1)
    f.require(not (found := differences()), found or "same: both tables")


@case("held", "LIMIT-12")
def random_late_writes_merge_as_if_the_row_had_stayed(f):
    draw, numbers = random.Random(f.opts.seed), iter(range(100, 10000))
    twists = {it for it in ["collects", "migrates", "deletes", "restarts", "splits", "rescopes", "old depot", "again", "mates"] if draw.random() < 0.4}
    f.note(sorted(twists))
    flags = PROMPT * ("collects" in twists)
    depot = f.add("depot", flags=flags)
    for sql in TABLE:
        on_both(depot, sql)
    second = f.add("second", [depot], flags=flags)
    north = f.add("north", [depot, second], (1,), flags=flags, start=False)
    north.sync_port = free_port()
    north.enrol()
    south = f.add("south", [second, depot, north], (1, 2), flags=flags)
    copies = [north, south]
    if "old depot" in twists:
        copies.append(f.add("third", [depot, second], flags=flags))
    f.settle()

    def work(node, count, is_after_move=False):
        for _ in range(count):
            k, row = next(numbers), draw.randrange(1, 13)
            changes = [f"n = n + {k}", f"m = m + {k}", f"m = m + {k}", f"m = {k}", f"note = '{k}'", "note = NULL", f"x = {k}", f"y = {k}",
                       f"note = (SELECT string_agg(md5((i * {k})::text), '') FROM generate_series(1, 3000) i)"]
            changes += [f"code = '{k}'"] if node in copies else ["region = 1 + region % 3"] * 3 * is_after_move
            is_delete = is_after_move and "deletes" in twists and draw.random() < 0.06
            sql = "DELETE FROM {0}" if is_delete else f"UPDATE {{0}} SET {draw.choice(changes)}"
            on_both(node, f"{sql} WHERE id = {row}")

    def give_rule():
        depot.run(["SELECT siding.set_scope_column('moved', 'region', freeze => true)"])
        wait_for_move(f, depot)

    def collect():
        f.sync()
        until(lambda: not flags or not depot.rows("SELECT FROM siding.collection"), 15)

    for node in copies:
        work(node, 10)
    f.sync()
    for node in copies:
        back_up(f, node)
    for node in [depot, *copies]:
        work(node, 6)
        f.sync()
    give_rule()
    work(depot, 10, True)
    if "rescopes" in twists:
        depot.run(["SELECT siding.unset_scope('moved')"])
        f.sync()
        work(depot, 5, True)
        give_rule()
    if "migrates" in twists:
        f.sync()
        on_both(depot, sql := draw.choice(MIGRATIONS))
        f.note(sql)
    collect()
    for node in copies:
        node.cut()
    for node in copies:
        restore(f, node)
        work(node, 15, True)
        if "restarts" in twists:
            node.kill()
            node.start()
            work(node, 10, True)
        if "again" in twists:
            os.remove(f"{node.dir}.backup")
            back_up(f, node)
    if "mates" in twists:
        south.links["north"].heal()
        for node in [north, south] * 2:
            time.sleep(1)
            work(node, 6, True)
        south.cut()
        work(south, 6, True)
    if "splits" in twists:
        second.cut()
    for node in depot, second:
        work(node, 6, True)
    for node in draw.sample(copies, len(copies)):
        node.heal()
        time.sleep(draw.choice([0, 1]))
    second.heal()
    expect_alike(f, depot)
    if "again" in twists:
        work(depot, 20, True)
        collect()
        for node in copies:
            node.cut()
        for node in copies:
            restore(f, node)
            work(node, 5, True)
        for node in copies:
            node.heal()
        expect_alike(f, depot)
    expect_alike(f, second)
    f.sound()


def mates(f, *others, flags=()):
    """South can call north."""
    depot = f.add("depot", flags=flags)
    for sql in TABLE:
        on_both(depot, sql)
    north = f.add("north", [depot], (1,), flags, start=False)
    north.sync_port = free_port()
    north.enrol()
    nodes = [depot, north, f.add("south", [depot, north], (1,), flags), *(f.add(name, [depot], (1,), flags) for name in others)]
    f.settle()
    return nodes


def move_and_restore(f, depot, *tablets, meanwhile=()):
    depot.run(["SELECT siding.set_scope_column('moved', 'region', freeze => true)"])
    wait_for_move(f, depot)
    for sql in meanwhile:
        on_both(depot, sql)
    if depot.flags:
        until(lambda: f.sync() and not depot.rows("SELECT FROM siding.collection"), 15)
    for tablet in tablets:
        tablet.cut()
    for tablet in tablets:
        restore(tablet.fleet, tablet)


def delete_twice(f, flags=()):
    """North has seen the additions and south has not. South's delete is the later, and south is lost once north has it."""
    depot, north, south = mates(f, flags=flags)
    back_up(f, south)
    for node, amount in (depot, 100), (north, 20), (south, 3):
        node.rows(f"UPDATE moved SET n = n + {amount} WHERE id IN (2, 3)")
        f.sync()
    back_up(f, north)
    move_and_restore(f, depot, north, south)
    for tablet in north, south:
        tablet.rows("DELETE FROM moved WHERE id IN (2, 3)")
    south.rows("UPDATE still SET x = 4")
    south.links["north"].heal()
    comes_to(f, "set-up", north, "SELECT max(x) FROM still", [("4",)])
    south.stop()
    north.heal()
    f.sync(north)
    short = "SELECT id, n FROM moved WHERE id IN (2, 3) AND n <> 123"
    f.expect(not until(lambda: depot.rows(short), 6), f"counts: the rows live on as {depot.rows(short)}")
    south.start().heal()
    comes_to(f, "applied", depot, "SELECT id FROM moved WHERE id IN (2, 3)", [])


@case("loss", "SHUNT-1")
def late_delete_that_lost_to_another_leaves_a_sum_whole(f):
    delete_twice(f)


@case("loss", "SHUNT-1")
def late_delete_of_a_collected_row_that_lost_to_another_leaves_a_sum_whole(f):
    delete_twice(f, PROMPT)


@case("wrong", "SHUNT-2")
def late_value_that_a_mate_has_corrected_is_no_lost_update(f):
    """The depot has forwarded north's value, and ended its entry, before it hears that south had replaced it."""
    depot, north, south, west = mates(f, "west")
    for tablet in north, south, west:
        back_up(f, tablet)
    move_and_restore(f, depot, north, south, west)
    on_both(north, "UPDATE {0} SET note = 'north' WHERE id = 3")
    on_both(west, "UPDATE {0} SET note = 'west' WHERE id = 3")
    south.links["north"].heal()
    comes_to(f, "set-up", south, "SELECT note FROM moved WHERE id = 3", [("north",)])
    south.cut()
    on_both(south, "UPDATE {0} SET note = 'south' WHERE id = 3")
    for tablet in west, north:
        tablet.heal()
        f.require(until(lambda node=tablet: f.sync(node) and not listed(depot), 30), f"set-up: {listed(depot)}")
    south.heal()
    expect_alike(f, depot)


@case("held", "SHUNT-2")
def late_delete_ends_the_lost_values_that_it_saw_and_no_other(f):
    """The old copy has one of the two values that lose to the depot's."""
    depot, north, south, west = mates(f, "west")
    for tablet in south, west:
        tablet.cut()
        on_both(tablet, f"UPDATE {{0}} SET note = '{tablet.name}', n = n + 1 WHERE id = 3")
    on_both(depot, "UPDATE {0} SET note = 'depot', n = n + 2 WHERE id = 3")
    south.heal()
    f.sync(south, north)
    back_up(f, north)
    west.heal()
    f.sync()
    back_up(f, south)
    move_and_restore(f, depot, north, south)
    on_both(north, "DELETE FROM {0} WHERE id = 3")
    for tablet in north, south:
        tablet.heal()
    expect_alike(f, depot)
    f.expect(("note", "west") in (found := depot.rows(VIEWS["values"].format("moved"))), f"kept: only {found} are listed")


@case("wrong", "SHUNT-3")
def forwarded_delete_can_be_undone(f):
    depot, tablet = f.pair(*(sql.format(table) for sql in TABLE for table in TWINS))
    back_up(f, tablet)
    move_and_restore(f, depot, tablet)
    f.require(tablet.rows("DELETE FROM moved WHERE id IN (2, 3)") == 2, "set-up: the old copy lacks a row")
    tablet.heal()
    comes_to(f, "applied", depot, "SELECT count(*) FROM moved", [("10",)])
    undone = answer(depot, "SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE written_by = 'tablet'")
    f.require(undone == [("2",)], f"undoes: {undone}")
    back_up(f, depot)
    comes_to(f, "no-false-conflict", depot, "SELECT row_data FROM siding.conflicts", [], 20)
    expect_alike(f, depot)


def delete_a_deleted_row(f, flags=(), is_undone=False):
    depot, tablet = f.pair(*(sql.format(table) for sql in TABLE for table in TWINS), flags=flags)
    back_up(f, tablet)
    move_and_restore(f, depot, tablet, meanwhile=["DELETE FROM {0} WHERE id = 3"])
    if is_undone:
        depot.run(["SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'"])
    on_both(tablet, "DELETE FROM {0} WHERE id = 3")
    tablet.heal()
    f.sync()
    entries = [(table, "update_delete") for table in TWINS] * is_undone
    comes_to(f, "listed-alike", depot, "SELECT table_name::text, kind FROM siding.conflicts ORDER BY 1", entries, 10)
    f.sound()


@case("wrong", "SHUNT-4")
def late_delete_of_a_deleted_row_is_no_conflict(f):
    delete_a_deleted_row(f)


@case("wrong", "SHUNT-4")
def late_delete_of_a_collected_row_is_no_conflict(f):
    delete_a_deleted_row(f, PROMPT)


@case("wrong", "SHUNT-4")
def late_delete_of_a_row_that_an_undo_has_put_back_is_listed_for_that(f):
    delete_a_deleted_row(f, is_undone=True)


def delete_a_late_addition(f, flags=(), has_heard_of_delete=True):
    """South has deleted the rows that north added to, and is lost. North or west carries the delete to the depot."""
    depot, north, south = mates(f, flags=flags)
    if not has_heard_of_delete:
        south.stop()
        south.sync_port = free_port()
        west = f.add("west", [depot, south.start()], (1,), flags)
        f.settle()
    tablets = [north, south] if has_heard_of_delete else [north, south, west]
    for tablet in tablets:
        back_up(f, tablet)
    move_and_restore(f, depot, *tablets)
    on_both(north, "UPDATE {0} SET n = n + 5 WHERE id IN (2, 3)")
    south.links["north"].heal()
    comes_to(f, "set-up", south, "SELECT sum(n) FROM moved", [("10",)])
    if not has_heard_of_delete:
        south.cut()
        west.links["south"].heal()
    # The second addition wins its column, so the delete ends the first by a mark.
    on_both(south, "UPDATE {0} SET n = n + 1 WHERE id = 3")
    on_both(south, "DELETE FROM {0} WHERE id IN (2, 3, 6)")
    carrier = tablets[0] if has_heard_of_delete else west
    comes_to(f, "set-up", carrier, "SELECT count(*) FROM moved", [("9",)])
    south.stop()
    for tablet in carrier, north:
        tablet.links["depot"].heal()
        comes_to(f, "set-up", tablet, "SELECT count(*) FROM siding.scope_rules", [("1",)])
    # Nobody else had written the third row, so nobody vouches for its delete.
    comes_to(f, "applied", depot, "SELECT id, n FROM moved WHERE id IN (2, 3, 6)", [("6", "0")], 15)
    comes_to(f, "listed", depot, "SELECT count(*) FROM siding.conflicts WHERE row_data ? '_deleted'", [("1",)], 15)


@case("loss", "SHUNT-5")
def lost_tablets_delete_is_applied_if_it_has_erased_a_late_addition(f):
    delete_a_late_addition(f)


@case("loss", "SHUNT-5")
def lost_tablets_delete_of_a_collected_row_is_applied_if_it_has_erased_a_late_addition(f):
    delete_a_late_addition(f, PROMPT)


@case("loss", "SHUNT-5")
def lost_tablets_delete_is_applied_if_it_has_passed_the_addition_that_it_erased(f):
    delete_a_late_addition(f, has_heard_of_delete=False)
