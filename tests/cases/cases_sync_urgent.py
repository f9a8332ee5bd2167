"""Urgent transactions that meet moves, photographs and changes of the schema on their way past a backlog."""
import itertools
import random

from rig import Profile, case, expected_failure, until
from steps_photos import ATTACH, SCOPE, TABLE
from steps_sync import DEFECTS, comes_to, founder

CRAWLING = Profile(0.2, 100, 0)
FAST = Profile(1000, 1, 0)
URGENT = "BEGIN; SET LOCAL siding.priority = 'urgent'; {}; COMMIT"
# One transaction of two minutes of a crawling link.
BACKLOG = "INSERT INTO defects SELECT n, 1, md5(random()::text) || md5(random()::text) FROM generate_series(100, 100000) n"


@case("promise")
def urgent_photograph_passes_a_backlog_of_rows(f):
    depot, tablet = f.pair(*DEFECTS, TABLE, SCOPE, ATTACH)
    tablet.cut()
    tablet.rows(BACKLOG)
    tablet.heal(CRAWLING)
    f.require(until(lambda: depot.one("SELECT sum(receiving_total) FROM siding.peers"), 60), "set-up: the backlog has not begun")
    noise = "(SELECT decode(string_agg(md5(random()::text), ''), 'hex') FROM generate_series(1, 6000))"
    tablet.run([URGENT.format(f"INSERT INTO photos (id, region, jpeg) VALUES (1, 1, {noise})")])
    comes_to(f, "first", depot, "SELECT (SELECT count(*) FROM defects) FROM siding.attachments WHERE is_local", [("0",)])


def urgent_update_behind_a_backlog(f, region):
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'open')", scopes=(1, 2))
    tablet.cut()
    tablet.rows(BACKLOG)
    tablet.run([URGENT.format(f"UPDATE defects SET note = 'broken', region = {region} WHERE id = 1")])
    tablet.heal(CRAWLING)
    f.require(until(lambda: depot.one("SELECT sum(receiving_total) FROM siding.peers"), 60), "set-up: the backlog has not begun")
    return depot


@expected_failure
@case("promise", "LEFT-29")
def urgent_move_goes_with_the_backlog(f):
    comes_to(f, "first", urgent_update_behind_a_backlog(f, 2), "SELECT count(*), min(note) FROM defects", [("1", "broken")], 10)


@case("held", "LEFT-29")
def urgent_update_within_its_scope_passes_the_backlog(f):
    comes_to(f, "first", urgent_update_behind_a_backlog(f, 1), "SELECT count(*), min(note) FROM defects", [("1", "broken")])


MIGRATIONS = [
    "ALTER TABLE work ADD added_{0} int; UPDATE version SET newest_column = 'added_{0}'",
    "ALTER TABLE work ALTER amount TYPE numeric USING amount * 2; UPDATE version SET unit = unit * 2",
    "ALTER TYPE state ADD VALUE 'state {0}'; UPDATE version SET newest_state = 'state {0}'",
    "CREATE INDEX ON work (amount, part)",
    "ALTER TABLE work DROP spare; ALTER TABLE work ADD spare text",
]
# Each row says how large its transaction is and what its other columns were given.
WRONG = """SELECT txn, count(*), min(size), min(amount), min(unit) FROM work, version GROUP BY txn
           HAVING count(*) <> min(size) OR NOT bool_and(coalesce(amount = unit AND state::text = label AND (size > 2 OR to_jsonb(work)->>filled = '1'), false))"""


@case("promise")
def steps_and_urgent_transactions_are_whole_and_right_under_any_migration(f):
    depot = founder(f, "CREATE TYPE state AS ENUM ('new')", "CREATE TABLE version AS SELECT 1 AS unit, 'new' AS newest_state, 'added' AS newest_column",
                    """CREATE TABLE work (txn int, part int, region int NOT NULL DEFAULT 1, size int, amount int, state state, label text, filled text, added int,
                                          spare text, noise text DEFAULT md5(random()::text), PRIMARY KEY (txn, part))""",
                    "SELECT siding.set_scope_column('work', 'region')")
    tablets = [f.add(name, [depot], (1,)) for name in ("tablet", "mate")]
    f.settle()
    nodes, dice, numbers, passings = [depot, *tablets], random.Random(1), itertools.count(), 0

    def write(node, size):
        unit, state, column = node.rows("TABLE version")[0]
        # It writes nothing if a migration has come meanwhile.
        sql = f"""LOCK work; INSERT INTO work (txn, part, size, amount, state, label, filled, {column})
                  SELECT {next(numbers)}, n, {size}, {unit}, '{state}', '{state}', '{column}', 1 FROM generate_series(1, {size}) n, version WHERE unit = {unit}"""
        f.expect(node.state(URGENT.format(sql) if size == 2 else sql) in (None, "40001"), f"set-up: {node.name} cannot write")

    for turn in range(10):
        for tablet in tablets:
            tablet.cut()
        for node in nodes:
            write(node, 2500)
        depot.rows(MIGRATIONS[turn % len(MIGRATIONS)].format(turn))
        for node in nodes:
            write(node, 2)
        for tablet in dice.sample(tablets, dice.randint(1, 2)):
            tablet.heal(Profile(0.4, 20, 0))
        for _ in range(6):
            for node in nodes:
                f.require(not (wrong := node.rows(WRONG)), f"whole and right: {node.name} shows {wrong[:3]}")
                shown = {txn for (txn,) in node.rows("SELECT DISTINCT txn FROM work")}
                passings += any(txn % 6 >= 3 and txn - 3 not in shown for txn in shown)
            until(lambda: False, 0.2)
    f.expect(passings, "set-up: no urgent transaction has passed another")
    for tablet in tablets:
        tablet.heal(FAST)
    f.sync()
    f.expect(not (wrong := depot.rows(WRONG)), f"right: {wrong[:3]}")
    # Only full depots list that a drop has removed peers' writes.
    f.agree(nodes, ["SELECT md5(string_agg(work::text, '' ORDER BY txn, part)) FROM work", "SELECT count(*) FROM siding.conflicts WHERE kind <> 'removed'"])
    f.sound()
