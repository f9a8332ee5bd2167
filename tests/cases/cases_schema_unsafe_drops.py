"""A drop takes no node's copy of a value that is not yet safe."""
import hashlib
import random

from rig import also_beside, answer, case, expected_failure, listed, until
from steps_merges import absences, resume
from steps_photos import ATTACH, FORGETFUL, SCOPE, TABLE, delivered, digest, files, take
from steps_schema import kept
from steps_sync import back_up, comes_to, founder, restore

OLD = "CREATE TABLE old (id int PRIMARY KEY, note text)"
# Its file shows which nodes have a copy.
LARGE_ROW = "INSERT INTO old VALUES (1, repeat('cracked', 20000))"
LARGE_NOTE = "SELECT md5(row_data->>'note') FROM siding.removed", [(hashlib.md5(b"cracked" * 20000).hexdigest(),)]


@case("loss", "DROP-1")
def large_values_and_attachments_outlast_a_restore_to_before_their_write_and_their_drop(f):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=FORGETFUL)
    back_up(f, depot)
    take(tablet, [1])
    tablet.rows("UPDATE photos SET note = repeat('cracked', 20000)")
    f.require(until(lambda: delivered(tablet), 60), "set-up: not delivered")
    depot.rows("DROP TABLE photos")
    f.sync()
    f.expect(not listed(tablet) and not tablet.rows("TABLE siding.removed"), "unseen: the tablet shows its copies")
    restore(f, depot)
    comes_to(f, "large", depot, *LARGE_NOTE)
    comes_to(f, "attachment", depot, "SELECT md5(siding.read_attachment(row_id, row_data->'jpeg'->>'blake3')) FROM siding.removed", digest(1))


@case("loss", "DROP-1")
def second_depot_that_was_away_gets_the_values_of_a_lost_depots_drop(f):
    depot = founder(f, OLD)
    second = f.add("second", [depot])
    tablet = f.add("tablet", [depot, second], (1,))
    f.settle()
    second.stop()
    tablet.rows("INSERT INTO old VALUES (1, 'cracked')")
    comes_to(f, "set-up", depot, "SELECT id FROM old", [("1",)])
    depot.rows("ALTER TABLE old DROP note")
    f.require(until(lambda: tablet.state("SELECT note FROM old"), 60), "set-up: the tablet has not heard")
    depot.kill()
    second.start()
    f.expect(until(lambda: kept(second) == [("old", "note", {"id": 1, "note": "cracked"})], 60), f"kept: {kept(second)}")


def drop_an_unsafe_row(f):
    depot, tablet = f.pair(OLD, flags=FORGETFUL)
    tablet.rows(LARGE_ROW)
    f.require(until(lambda: delivered(tablet), 60), "set-up: not delivered")
    depot.rows("DROP TABLE old")
    f.require(until(lambda: tablet.state("TABLE old"), 60), "set-up: the tablet has not heard")
    f.expect(not until(lambda: not files(tablet), 5), "left: the tablet has no copy")
    return depot, tablet


def expect_no_copy(f, tablet):
    f.expect(until(lambda: not files(tablet), 60), f"freed: the tablet has {files(tablet)}")


@case("loss", "DROP-1")
def tablets_copy_goes_at_the_second_backup(f):
    depot, tablet = drop_an_unsafe_row(f)
    back_up(f, depot)
    back_up(f, depot)
    expect_no_copy(f, tablet)
    f.expect(until(lambda: tablet.one("SELECT siding.is_safe()"), 45), "safe: the tablet is not")
    restore(f, depot)
    comes_to(f, "kept", depot, *LARGE_NOTE)


@case("loss", "DROP-1")
def tablets_copy_goes_when_a_second_depot_has_the_row(f):
    depot, tablet = drop_an_unsafe_row(f)
    second = f.add("second", [depot])
    expect_no_copy(f, tablet)
    comes_to(f, "kept", second, *LARGE_NOTE)


@case("loss", "DROP-1")
def tablets_copy_goes_with_the_entry(f):
    depot, tablet = drop_an_unsafe_row(f)
    depot.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")
    expect_no_copy(f, tablet)
    f.expect(not listed(depot), f"dismissed: {listed(depot)}")


@expected_failure
@case("hole", "DROP-1")
def tablet_that_joins_after_a_drop_is_not_sent_its_values(f):
    depot, _ = drop_an_unsafe_row(f)
    newcomer = f.add("newcomer", [depot], (1,))
    f.sync(newcomer)
    f.expect(not until(lambda: files(newcomer), 5), f"hole: it has {files(newcomer)}")


@case("held", "DROP-1")
def drop_leaves_no_copy_of_a_row_that_is_in_a_backup(f):
    depot, tablet = f.pair(OLD, flags=FORGETFUL)
    tablet.rows(LARGE_ROW)
    f.sync()
    back_up(f, depot)
    tablet.rows("INSERT INTO old VALUES (2, 'in no backup')")
    f.sync()
    depot.rows("DROP TABLE old")
    expect_no_copy(f, tablet)


@case("loss", "DROP-1")
def random_drops_backups_and_restores_lose_no_value(f):
    """Each value is written once, so it must end up visible, listed or kept. No node has a history."""
    dice, tables = random.Random(f.opts.seed), [f"t{number}" for number in range(8)]
    depot = founder(f, flags=FORGETFUL)
    for table in tables:
        depot.rows(f"CREATE TABLE {table} (id int PRIMARY KEY, region int NOT NULL, a text, b text)")
        if dice.random() < 0.5:
            depot.rows(f"SELECT siding.set_scope_column('{table}', 'region')")
    tablets = [f.add(f"tablet{region}", [depot], (region,), flags=FORGETFUL) for region in (1, 2)]
    f.settle()
    back_up(f, depot)
    values, away = [], set()

    def write():
        region, value = dice.choice([1, 2]), f"<value {len(values)}>"
        text = f"'{value}'" + dice.choice(["", "", "", " || repeat('x', 40000)"])
        sql = f"INSERT INTO {dice.choice(tables)} (id, region, {dice.choice('ab')}) VALUES ({len(values)}, {region}, {text})"
        if tablets[region - 1].state(sql) is None:
            values.append(value)

    def drop():
        depot.state(dice.choice(["DROP TABLE @", "ALTER TABLE @ DROP a", "ALTER TABLE @ DROP b"]).replace("@", dice.choice(tables)))

    def gather():
        while away:
            resume(away.pop())
        f.sync()

    def backup():
        back_up(f, depot)

    def go_back():
        """A part of a drop that no tablet has would take a release."""
        gather()
        restore(f, depot)
        if dice.random() < 0.5:
            depot.kill()
            depot.start()
        f.sync()

    come_or_go, deliver = absences(f, dice, tablets, away)
    for step in [*dice.choices([write, drop, come_or_go, deliver, backup, go_back], [28, 4, 2, 6, 2, 1], k=120), go_back]:
        step()
    shown = str([answer(depot, f"TABLE {it}") for it in [*tables, "siding.conflicts", "siding.removed"]])
    f.expect(len(values) >= 20, f"mixed: only {len(values)} values were written")
    f.expect(not (gone := [it for it in values if it not in shown]), f"visible-listed-or-kept: {gone} of {len(values)} are gone")


@also_beside("0.6.0")
@case("loss", "DROP-1")
def nodes_of_the_previous_release_carry_the_copies_and_the_originals(f):
    f.adds_previous = True
    depot, tablet = f.pair(OLD, "CREATE TABLE gaps AS SELECT 12.66 AS mm")
    depot.upgrade()
    f.settle()
    back_up(f, depot)
    tablet.rows(LARGE_ROW)
    f.sync()
    depot.rows("DROP TABLE old")
    f.sync()
    restore(f, depot)
    comes_to(f, "kept", depot, *LARGE_NOTE)
    second = f.add("second", [depot])
    f.settle()
    depot.rows("ALTER TABLE gaps ALTER mm TYPE int")
    f.sync()
    comes_to(f, "shown", second, *LARGE_NOTE)
    second.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")
    f.sync()
    for node in (depot, second, tablet):
        f.expect(node.rows("TABLE gaps") == [(13,)] and not listed(node), f"agreed: {node.name} lists {listed(node)}")
