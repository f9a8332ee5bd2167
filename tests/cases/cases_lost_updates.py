"""Values that lose to a write which never saw them: that they are listed, and what becomes of old entries."""
import json
import random
import subprocess
import time

from rig import answer, by_hand, case, connect, listed, skewed, until
from steps_sync import back_up, comes_to, leave, restore, siding

DEFECTS = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text, safe bool)",
           "SELECT siding.set_scope_column('defects', 'region')",
           "INSERT INTO defects VALUES (1, 1, 'open', false), (3, 3, 'open', false)"]
LOST = "SELECT * FROM siding.lost_updates"
LOST_IDS = "SELECT string_agg(row_data->>'id', ' ' ORDER BY row_data->'id') FROM siding.lost_updates"
DAY = 86400


def entries(node):
    """All that the node lists, as text."""
    lost = answer(node, "SELECT row_data FROM siding.lost_updates")
    return f"{listed(node)} {[] if isinstance(lost, str) else lost}"


def race(f, depot, tablet, first, second):
    """The tablet runs `first` offline, and the depot runs `second` later."""
    tablet.cut()
    tablet.rows(first)
    time.sleep(0.1)
    depot.rows(second)
    tablet.heal()
    f.sync()


def apart(f, first, second):
    depot, tablet = f.pair(*DEFECTS)
    race(f, depot, tablet, first, second)
    return depot


def days_later(days, *nodes):
    for node in nodes:
        node.stop()
    for node in nodes:
        node.env = skewed(days * DAY)
        node.start()


@case("loss", "DEFAULT-3")
def concurrent_update_leaves_no_trace(f):
    """The later write wins, but the earlier one was acknowledged, and nobody had seen it."""
    depot = apart(f, "UPDATE defects SET note = 'rail cracked' WHERE id = 1", "UPDATE defects SET note = 'ok' WHERE id = 1")
    f.expect("rail cracked" in entries(depot), f"listed: {entries(depot)}")


@case("loss", "DEFAULT-3")
def backfill_erases_an_offline_edit(f):
    """A depot tidies every note while a crew is away."""
    depot = apart(f, "UPDATE defects SET note = 'rail cracked' WHERE id = 1", "UPDATE defects SET note = upper(note)")
    f.expect("rail cracked" in entries(depot), f"listed: {entries(depot)}")


@case("wrong", "DEFAULT-4")
def merge_makes_a_verdict_that_nobody_gave(f):
    """The second writer's `safe = false` repeats the old value. It must win or be listed."""
    depot = apart(f, "UPDATE defects SET safe = true WHERE id = 1", "UPDATE defects SET safe = false, note = 'cracked' WHERE id = 1")
    row = depot.rows("SELECT safe, note FROM defects WHERE id = 1")[0]
    f.expect(row == (False, "cracked") or '"safe": false' in entries(depot), f"kept-or-listed: {row}, {entries(depot)}")


@case("held")
def lost_large_values_keep_their_bytes(f):
    """A tablet that joins afterwards can read a long text and a photograph that both lost."""
    depot, tablet = f.pair(*DEFECTS, "ALTER TABLE defects ADD photo bytea", "SELECT siding.set_attachment('defects', 'photo')")
    write = "UPDATE defects SET note = repeat('{0}', 100000), photo = repeat('{0}', 200000)::bytea WHERE id = 1"
    race(f, depot, tablet, write.format("a"), write.format("b"))
    comes_to(f, "delivered", tablet, "SELECT siding.reached_depot()", [("t",)])
    tablet.stop()
    mate = f.add("mate", [depot], (1,))
    read = ("SELECT row_data->>'note' = repeat('a', 100000),"
            " siding.read_attachment(row_id, row_data->'photo'->>'blake3') = repeat('a', 200000)::bytea FROM siding.lost_updates")
    for node in depot, mate:
        comes_to(f, "whole", node, read, [("t", "t")])


@case("held")
def entries_follow_their_rows_into_scopes(f):
    """When a table is given scopes, and when a row moves, a tablet lists only the values of its own rows."""
    depot, tablet = f.pair(DEFECTS[0], DEFECTS[2])
    other = f.add("other", [depot], (3,))
    race(f, depot, tablet, "UPDATE defects SET note = 'cracked'", "UPDATE defects SET note = 'ok'")
    comes_to(f, "unscoped", other, LOST_IDS, [("1 3",)])
    depot.rows(DEFECTS[1])
    joined = "SELECT id, row_data->>'note', written_by FROM defects JOIN siding.lost_updates ON row_id = _row_id"
    for node, id in (tablet, "1"), (other, "3"):
        comes_to(f, "scoped", node, LOST_IDS, [(id,)])
        comes_to(f, "scoped", node, joined, [(id, "cracked", tablet.name)])
    depot.rows("UPDATE defects SET region = 3")
    for node, ids in (tablet, None), (other, "1 3"), (depot, "1 3"):
        comes_to(f, "moved", node, LOST_IDS, [(ids,)])
    other.rows("SELECT siding.dismiss_update(row_id) FROM siding.lost_updates")
    comes_to(f, "ended", depot, LOST_IDS, [(None,)])


@case("held")
def old_entries_leave_tablets_and_stay_on_depots(f):
    """Also on a depot that joins later, and until a depot ends them. Those under review stay everywhere."""
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects SELECT generate_series(4, 9), 1", "ALTER TABLE defects ADD mm int",
                           "SELECT siding.set_merge('defects', 'safe', 'review')")
    write = ("UPDATE defects SET note = '{0}' WHERE id BETWEEN 4 AND 8; UPDATE defects SET mm = {0} WHERE id = 9;"
             "UPDATE defects SET safe = nullif({0}, 2) = 1 WHERE id = 1")
    race(f, depot, tablet, write.format(1), write.format(2))
    before = answer(depot, LOST)
    f.require(len(before) == 7 and answer(tablet, LOST) == before, f"listed: {before}")

    days_later(31, depot, tablet)
    comes_to(f, "small", tablet, LOST_IDS, [("1",)])
    other = f.add("other", [depot], start=False)
    other.env = depot.env
    other.enrol()
    f.sync()
    for node in depot, other:
        f.expect(answer(node, LOST) == before, f"kept: {answer(node, LOST)}")
    status = subprocess.run([f.opts.bin, "status", "--json", "--data", depot.dir], capture_output=True, check=True)
    f.expect(json.loads(status.stdout)["lost_updates"] == 7, f"counted: {status.stdout}")

    depot.run(["SELECT siding.dismiss_update(_row_id) FROM defects WHERE id = 4", "DELETE FROM defects WHERE id = 5",
               "UPDATE defects SET note = '1' WHERE id = 6", "UPDATE defects SET note = '3' WHERE id IN (6, 8)",
               "ALTER TABLE defects DROP mm"])
    tablet.rows("DELETE FROM defects WHERE id = 7")
    f.sync()
    for node in depot, other:
        f.expect((ids := answer(node, LOST_IDS)) == [("1 7 8",)], f"ended: {ids}")


@case("wrong", "SYNC-311")
def archived_entries_keep_the_old_ids_of_rows_that_are_given_scopes(f):
    """They must still join with their rows, and end with them."""
    depot, tablet = f.pair(DEFECTS[0], DEFECTS[2])
    race(f, depot, tablet, "UPDATE defects SET note = 'cracked'", "UPDATE defects SET note = 'ok'")
    days_later(31, depot, tablet)
    comes_to(f, "set-up", tablet, LOST, [])
    depot.rows("SELECT siding.set_scope_column('defects', 'region', freeze => true)")
    comes_to(f, "set-up", tablet, "SELECT id FROM defects", [("1",)])
    comes_to(f, "joined", depot, f"{LOST_IDS} JOIN defects ON _row_id = row_id", [("1 3",)], 20)
    depot.run(["SELECT siding.dismiss_update(_row_id) FROM defects WHERE id = 1", "DELETE FROM defects WHERE id = 3"])
    f.expect(not (got := answer(depot, LOST)), f"ended: {got}")


@case("held")
def restored_depot_keeps_what_its_lost_self_had_archived(f):
    """The tablet tells it only that the entry has left the row. Its clock is set back, so it does not archive by age."""
    depot, tablet = f.pair(*DEFECTS)
    race(f, depot, tablet, "UPDATE defects SET note = 'rail cracked'", "UPDATE defects SET note = 'ok'")
    before = answer(depot, LOST)
    back_up(f, depot)
    days_later(31, depot, tablet)
    comes_to(f, "small", tablet, LOST, [])
    depot.env = {}
    restore(f, depot)
    f.sync()
    f.agree([depot, tablet], ["SELECT siding.fingerprint('1')"])
    comes_to(f, "kept", depot, LOST, before)


@case("held")
def busy_row_sheds_its_old_marks(f):
    """Each run of the tablet leaves an item in the row. A tablet that missed all of that ends with nothing to list."""
    depot, tablet = f.pair(*DEFECTS)
    away = f.add("away", [depot], (1,))
    tablet.rows("UPDATE defects SET note = 'first'")
    f.sync()
    away.stop()
    for run in range(20):
        tablet.stop()
        tablet.start().rows(f"UPDATE defects SET note = 'run {run}'")
    f.sync(tablet)
    items = "SELECT split_part(siding.fingerprint('1'), '-', 2)::int"
    f.require(depot.one(items) > 20, f"set-up: {depot.one(items)} items")
    days_later(31, depot, tablet)
    f.expect(until(lambda: tablet.one(items) == 3, 60), f"small: {tablet.one(items)} items")
    away.start()
    f.agree([depot, tablet, away], ["SELECT siding.fingerprint('1')", LOST])
    f.expect(answer(depot, LOST) == [], f"none-invented: {answer(depot, LOST)}")


READINGS = ["CREATE TABLE readings (id bigserial PRIMARY KEY, region int NOT NULL, a int, b int, c int, d int, note text, at timestamptz DEFAULT now())",
            "CREATE INDEX ON readings (a)",
            "SELECT siding.set_scope_column('readings', 'region')",
            "INSERT INTO readings (region, a, b, c, d, note) SELECT 1, n, n, n, n, md5(n::text) FROM generate_series(1, 66000) n"]


def weeks_work(dice):
    """What one of Harrowgate's crews does to one of its 60 tables, in transactions of three rows."""
    updated, statements = set(), []
    while len(updated) < 2250:
        rank = int((1 + dice.random() * (66000 ** 0.1 - 1)) ** 10)  # Zipf's law, with an exponent of 0.9.
        if rank not in updated:
            updated.add(rank)
            changes = ", ".join(f"{it} = {dice.randrange(10 ** 5)}" for it in dice.sample("abcd", dice.randint(1, 3)))
            values = ", ".join(str(dice.randrange(10 ** 5)) for _ in "abcd")
            statements += [f"UPDATE readings SET {changes} WHERE id = {rank * 2654435761 % 66000 + 1}",
                           f"INSERT INTO readings (region, a, b, c, d, note) VALUES (1, {values}, '{dice.getrandbits(48):x}')"]
    return ["; ".join(statements[at:at + 3]) for at in range(0, len(statements), 3)]


@case("wrong", "PROM-302")
def archived_entry_outlasts_the_write_that_replaced_it(f):
    """A tablet whose clock is 60 days slow corrects its own value before it hears that the value has lost."""
    depot, tablet = f.pair(*DEFECTS)
    mate = f.add("mate", [depot], (1,))
    f.settle()
    days_later(-60, tablet)
    leave(mate, depot)
    tablet.rows("UPDATE defects SET note = 'typo'")
    f.sync(tablet)
    leave(tablet, depot)
    tablet.rows("UPDATE defects SET note = 'rail cracked'")
    mate.rows("UPDATE defects SET note = 'ok'")
    mate.heal()
    f.sync(mate)
    until(lambda: depot.rows("UPDATE defects SET safe = NOT safe WHERE id = 3") and not mate.rows(LOST), 30, 0.5)
    tablet.heal()
    f.sync()
    got = answer(depot, "SELECT row_data ->> 'note' FROM siding.lost_updates")
    f.expect(got == [("rail cracked",)], f"exact: the depot lists {got}")


@case("wrong", "PROM-302")
def wrong_clocks_archive_fresh_entries(f):
    """Neither a loser that is 60 days slow nor a depot that is 60 days fast ages an entry. A month on both clocks does."""
    depot, tablet = f.pair(*DEFECTS)

    def still_listed(label):
        for _ in range(6):
            depot.rows("UPDATE defects SET safe = NOT safe WHERE id = 3")
            time.sleep(0.5)
        f.sync()
        f.expect((ids := answer(tablet, LOST_IDS)) == [("1 1",)], f"{label}: the tablet lists {ids}")

    days_later(-60, tablet)
    write = "UPDATE defects SET note = '{}', safe = {} WHERE id = 1"
    race(f, depot, tablet, write.format("rail cracked", False), write.format("ok", True))
    still_listed("slow-loser")
    days_later(0, tablet)
    days_later(60, depot)
    still_listed("fast-depot")
    days_later(31, depot, tablet)
    comes_to(f, "small", tablet, LOST, [])
    comes_to(f, "kept", depot, LOST_IDS, [("1 1",)])


@case("wrong", "PROM-302")
def archived_entry_outlasts_a_replacement_that_comes_a_month_late(f):
    """A tablet corrects its own value, which has lost meanwhile, and stays away until that is archived."""
    depot, tablet = f.pair(*DEFECTS)
    mate = f.add("mate", [depot], (1,))
    f.settle()
    leave(mate, depot)
    tablet.rows("UPDATE defects SET note = 'typo'")
    f.sync(tablet)
    leave(tablet, depot)
    tablet.rows("UPDATE defects SET note = 'rail cracked'")
    tablet.stop()
    mate.rows("UPDATE defects SET note = 'ok'")
    mate.heal()
    f.sync(mate)
    days_later(31, depot, mate)
    comes_to(f, "set-up", mate, LOST, [])
    tablet.env = depot.env
    tablet.heal()
    tablet.start()
    f.sync()
    got = answer(depot, "SELECT row_data ->> 'note' FROM siding.lost_updates")
    f.expect(got == [("rail cracked",)], f"exact: the depot lists {got}")


@case("wrong", "PROM-302")
def archived_entries_are_ended_by_a_node_that_is_months_late(f):
    """It replaces one value and deletes another's row. A busy row keeps its marks until that node is back, and then sheds them."""
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects SELECT generate_series(4, 5), 1", flags=["--collect-every-ms", "100"])
    away, mate = f.add("away", [depot], (1,)), f.add("mate", [depot], (1,))
    f.settle()
    for run in range(20):
        tablet.stop()
        tablet.start().rows(f"UPDATE defects SET note = 'run {run}' WHERE id = 1")
    f.sync()
    leave(mate, depot)
    tablet.rows("UPDATE defects SET note = 'typo'")
    f.sync(tablet)
    f.sync(away)
    leave(away, depot)
    away.run(["UPDATE defects SET note = 'rail cracked' WHERE id = 1", "DELETE FROM defects WHERE id = 4"])
    away.stop()
    mate.rows("UPDATE defects SET note = 'ok'")
    mate.heal()
    f.sync(mate)
    for days in 31, 70:
        days_later(days, depot, tablet, mate)
        comes_to(f, "set-up", mate, LOST, [])
        f.sync(mate)
    comes_to(f, "set-up", depot, LOST_IDS, [("1 4 5",)])
    items = "SELECT split_part(siding.fingerprint('1'), '-', 2)::int"
    cluttered = depot.one(items)
    away.env = depot.env
    away.heal()
    away.start()
    f.sync()
    notes = "SELECT row_data ->> 'id', row_data ->> 'note' FROM siding.lost_updates ORDER BY 1"
    expected = [("1", "rail cracked"), ("5", "typo")]
    comes_to(f, "exact", depot, notes, expected)
    write = "UPDATE defects SET safe = NOT safe WHERE id = 3 RETURNING id"
    f.expect(until(lambda: depot.rows(write) and depot.one(items) < cluttered - 15, 60, 0.5), f"small: {depot.one(items)} of {cluttered} items")
    tablet.rows("UPDATE defects SET note = 'later' WHERE id = 5")
    f.sync()
    f.expect((got := answer(depot, notes)) == expected, f"kept: {got}")


ITEMS = "SELECT split_part(siding.fingerprint('1'), '-', 2)::int"
TOMBSTONES = "SELECT coalesce(max(tombstones), 0)::int FROM siding.collection"


def clutter(f, tablet, ids):
    """Leaves enough marks in these rows that they will be dropped."""
    for run in range(20):
        tablet.stop()
        tablet.start().rows(f"UPDATE defects SET note = 'run {run}' WHERE id IN ({ids})")
    f.sync(tablet)


def tidied_until(depot, condition):
    """A depot tidies only after a write."""
    return until(lambda: depot.rows("UPDATE defects SET safe = NOT safe WHERE id = 3 RETURNING id") and condition(), 90, 0.5)


def restore_and_archive(f, depot, elsewhere):
    """The depot archives nothing until `elsewhere` has confirmed the time."""
    elsewhere.stop()
    restore(f, depot)
    before = depot.one("SELECT siding.fingerprint('1')")
    elsewhere.start()
    f.require(tidied_until(depot, lambda: depot.one("SELECT siding.fingerprint('1')") != before), "set-up: nothing was archived")


@case("wrong", "PROM-304")
def restored_depot_archives_entries_that_had_been_ended(f):
    """The mark that ended one has been dropped, and another's row collected. The depot first meets a tablet that has missed as much."""
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects SELECT generate_series(4, 5), 1", flags=["--collect-every-ms", "100"])
    elsewhere = f.add("elsewhere", [depot], (3,))
    race(f, depot, tablet, "UPDATE defects SET note = 'typo'", "UPDATE defects SET note = 'ok'")
    back_up(f, depot)
    tablet.run(["SELECT siding.dismiss_update(_row_id) FROM defects WHERE id = 1", "DELETE FROM defects WHERE id = 4"])
    clutter(f, tablet, 1)
    comes_to(f, "set-up", tablet, TOMBSTONES, [("0",)])
    days_later(31, depot, tablet, elsewhere)
    f.require(tidied_until(depot, lambda: tablet.one(ITEMS) < 10 and not answer(tablet, LOST)), "set-up: the marks were not dropped")

    tablet.stop()
    restore_and_archive(f, depot, elsewhere)
    tablet.start()
    f.sync()
    comes_to(f, "exact", depot, LOST_IDS, [("5",)], 30)
    status = subprocess.run([f.opts.bin, "status", "--json", "--data", depot.dir], capture_output=True, check=True)
    f.expect(json.loads(status.stdout)["lost_updates"] == 1, "counted: the status has other entries than the list")
    f.agree([depot, tablet], ["SELECT siding.fingerprint('1')"])


@case("held")
def entries_that_a_restored_depot_archives_again_stay_listed(f):
    """Their stubs have been dropped or collected, so only its receipts let the tablet tell them from the one that was ended."""
    flags = ["--collect-every-ms", "100"]
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects SELECT generate_series(4, 5), 1", flags=flags)
    other, elsewhere = f.add("other", [depot], flags=flags), f.add("elsewhere", [depot], (3,))
    race(f, depot, tablet, "UPDATE defects SET note = 'typo'", "UPDATE defects SET note = 'ok'")
    back_up(f, depot)
    tablet.rows("SELECT siding.dismiss_update(_row_id) FROM defects WHERE id = 5")
    clutter(f, tablet, "1, 5")
    days_later(31, depot, tablet, other, elsewhere)
    comes_to(f, "set-up", tablet, LOST, [])
    clutter(f, tablet, 1)
    tablet.rows("DELETE FROM defects WHERE id = 4")
    days_later(70, depot, tablet, other, elsewhere)
    is_forgotten = tidied_until(depot, lambda: tablet.one(ITEMS) <= 6 and not any(it.one(TOMBSTONES) for it in (tablet, other)))
    f.require(is_forgotten, f"set-up: {tablet.one(ITEMS)} items")
    f.sync()

    for node in tablet, other:
        node.stop()
    restore_and_archive(f, depot, elsewhere)
    tablet.start()
    f.sync(tablet)
    comes_to(f, "not-withdrawn", depot, LOST_IDS, [("1 4",)], 30)
    other.start()
    for node in depot, other:
        comes_to(f, "kept", node, LOST_IDS, [("1 4",)], 30)
    f.agree([depot, other], ["SELECT siding.fingerprint()", LOST])


@case("loss", "PROM-304")
def depot_does_not_uphold_the_stubs_that_it_drops(f):
    """No other depot sees the stub go, so one that joins later has only the dropper's word for it."""
    depot, tablet = f.pair(*DEFECTS, flags=["--collect-every-ms", "100"])
    elsewhere = f.add("elsewhere", [depot], (3,))
    race(f, depot, tablet, "UPDATE defects SET note = 'typo'", "UPDATE defects SET note = 'ok'")
    back_up(f, depot)
    clutter(f, tablet, 1)
    days_later(31, depot, tablet, elsewhere)
    comes_to(f, "set-up", tablet, LOST, [])
    clutter(f, tablet, 1)
    days_later(70, depot, tablet, elsewhere)
    f.require(tidied_until(depot, lambda: tablet.one(ITEMS) <= 3), f"set-up: {tablet.one(ITEMS)} items")
    # A depot reads its notes before it archives another entry.
    race(f, depot, elsewhere, "UPDATE defects SET note = 'typo'", "UPDATE defects SET note = 'fine' WHERE id = 3")
    comes_to(f, "set-up", elsewhere, LOST_IDS, [("3",)])
    # It archives only what its latest backup has. The restore goes back to the first one.
    siding(f, "backup", "--data", depot.dir, f.dir / "later.backup")
    days_later(101, depot, tablet, elsewhere)
    comes_to(f, "set-up", elsewhere, LOST, [])
    other = f.add("other", [depot], start=False)
    other.env = depot.env
    other.enrol()
    f.sync()

    for node in tablet, other:
        node.stop()
    restore_and_archive(f, depot, elsewhere)
    tablet.start()
    f.sync(tablet)
    comes_to(f, "not-withdrawn", depot, LOST_IDS, [("1",)], 30)
    other.start()
    comes_to(f, "kept", depot, LOST_IDS, [("1 3",)], 30)
    f.agree([depot, other], ["SELECT siding.fingerprint()", LOST])


@case("loss", "PROM-304")
def entry_is_withdrawn_if_the_depot_that_dropped_its_stub_is_lost(f):
    """The other depot has the entry and its stub, and hears of the drop only together with the tablet's answer to the restored one."""
    flags = ["--collect-every-ms", "100"]
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects SELECT generate_series(4, 6), 1", flags=flags)
    other, elsewhere = f.add("other", [depot], flags=flags), f.add("elsewhere", [depot], (3,))
    write = "UPDATE defects SET note = '{}' WHERE id = {}"
    race(f, depot, tablet, write.format("typo", 1), write.format("ok", 1))
    back_up(f, depot)
    days_later(31, depot, tablet, elsewhere)
    comes_to(f, "set-up", tablet, LOST, [])
    race(f, depot, tablet, write.format("typo", 4), write.format("ok", 4))
    days_later(40, depot, tablet, elsewhere)
    clutter(f, tablet, 1)
    # Archiving the second entry has all acknowledge the first's stub before it is due. That takes as long as collecting a row.
    days_later(62, depot, tablet, elsewhere)
    comes_to(f, "set-up", tablet, LOST, [])
    for id in 5, 6:
        depot.rows(f"DELETE FROM defects WHERE id = {id}")
        comes_to(f, "set-up", depot, TOMBSTONES, [("0",)])
    f.sync()
    other.stop()
    other.env = skewed(75 * DAY)
    days_later(75, depot, tablet, elsewhere)
    f.require(tidied_until(depot, lambda: tablet.one(ITEMS) < 10), f"set-up: {tablet.one(ITEMS)} items")

    tablet.stop()
    restore_and_archive(f, depot, elsewhere)
    tablet.start()
    f.sync(tablet)
    comes_to(f, "not-withdrawn", depot, LOST_IDS, [("1",)], 30)
    other.start()
    f.sync()
    for node in depot, other:
        comes_to(f, "kept", node, LOST_IDS, [("1 4",)], 30)
    f.agree([depot, other], ["SELECT siding.fingerprint()", LOST])


@case("held")
def ended_entry_is_withdrawn_though_two_restored_depots_archive_it(f):
    """One's stub replaces the other's, so the tablet answers only one of them."""
    depot, tablet = f.pair(*DEFECTS)
    other, elsewhere = f.add("other", [depot]), f.add("elsewhere", [depot], (3,))
    far = f.add("far", [other], (3,))
    write = "UPDATE defects SET note = '{}' WHERE id = 1"
    race(f, depot, tablet, write.format("typo"), write.format("ok"))
    for node in depot, other:
        back_up(f, node)
    tablet.rows("SELECT siding.dismiss_update(_row_id) FROM defects")
    clutter(f, tablet, 1)
    days_later(31, depot, tablet, other, elsewhere, far)
    f.require(tidied_until(depot, lambda: tablet.one(ITEMS) < 10), "set-up: the marks were not dropped")

    for node in tablet, other, far:
        node.stop()
    restore_and_archive(f, depot, elsewhere)
    for node in depot, elsewhere:
        node.stop()
    for node in other, far:
        node.start()
    restore_and_archive(f, other, far)
    depot.start()
    f.agree([depot, other], ["SELECT siding.fingerprint()", LOST])
    ended = "SELECT row_data->>'note' FROM siding.lost_updates WHERE row_data->>'id' = '1'"
    comes_to(f, "set-up", depot, ended, [("typo",)])
    tablet.start()
    for node in depot, other:
        comes_to(f, "withdrawn", node, ended, [], 30)


@by_hand("it only measures, for a comparison with another --bin")
@case("held")
def ten_weeks_of_seven_mates(f):
    """Seven tablets of one region work apart for a week at a time. It prints what each week's sync and archiving cost."""
    depot, first = f.pair(*READINGS)
    tablets = [first, *(f.add(f"mate{n}", [depot], (1,)) for n in range(6))]
    dice = random.Random(1)
    for week in range(1, 11):
        for tablet in tablets:
            tablet.rows("SELECT siding.set_sync_mode('paused')")
        days_later(7 * week, depot, *tablets)
        for tablet in tablets:
            tablet.run(weeks_work(dice))
        before = sum(it.usage()[0] for it in tablets)
        for tablet in tablets:
            tablet.rows("SELECT siding.set_sync_mode('all')")
            tablet.sync()
        f.require(f.sync(), "synced: the week was not delivered")
        time.sleep(3)
        cpu = (sum(it.usage()[0] for it in tablets) - before) / len(tablets)
        sent = depot.one("SELECT sum(bytes_sent + bytes_received) FROM siding.peers")
        counts = [answer(it, "SELECT count(*) FROM siding.lost_updates") for it in (depot, first)]
        print(f"week {week}: {sent} bytes, depot {depot.usage()[0]:.2f} s, tablet {cpu:.2f} s, entries {counts}", flush=True)


@case("wrong", "LEFT-12")
def status_counts_no_archived_entry_that_the_list_hides(f):
    depot, tablet = f.pair(*DEFECTS)
    race(f, depot, tablet, "UPDATE defects SET note = 'cracked'", "UPDATE defects SET note = 'ok'")
    days_later(31, depot, tablet)
    comes_to(f, "set-up", tablet, LOST, [])
    tablet.rows("UPDATE defects SET note = 'cracked'")
    comes_to(f, "set-up", depot, LOST, [])
    status = subprocess.run([f.opts.bin, "status", "--json", "--data", depot.dir], capture_output=True, check=True)
    f.expect(json.loads(status.stdout)["lost_updates"] == 0, "counted: the status has other entries than the list")


@case("wrong", "SYNC-311")
def archived_entries_follow_their_rows_after_a_crash_in_the_move(f):
    """With so many entries, the kill mostly comes before they have all been given their rows' new ids."""
    depot, tablet = f.pair(DEFECTS[0], "INSERT INTO defects SELECT generate_series(1, 5000), 1")
    race(f, depot, tablet, "UPDATE defects SET note = 'cracked'", "UPDATE defects SET note = 'ok'")
    days_later(31, depot, tablet)
    comes_to(f, "set-up", tablet, "SELECT count(*) FROM siding.lost_updates", [("0",)], 120)
    tablet.stop()
    depot.rows("SELECT siding.set_scope_column('defects', 'region', freeze => true)")
    with connect(depot.port) as conn:
        row_id = "SELECT _row_id FROM defects WHERE id = 1"
        first, deadline = conn.execute(row_id).fetchone(), time.monotonic() + 120
        conn.execute("SELECT siding.revoke('tablet')")
        while conn.execute(row_id).fetchone() == first:
            f.require(time.monotonic() < deadline, "set-up: the rows did not move")
        depot.kill()
    depot.start()
    comes_to(f, "joined", depot, "SELECT count(*) FROM siding.lost_updates JOIN defects ON _row_id = row_id", [("5000",)], 30)
