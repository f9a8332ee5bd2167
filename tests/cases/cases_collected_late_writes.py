"""What is listed when a write comes after its row has been collected, or has dropped its marks."""
import random

from cases_lost_updates import ITEMS, clutter, tidied_until
from cases_lost_updates import DEFECTS as BUSY_DEFECTS
from rig import LAN, answer, case, until
from steps_backlogs import CRAWLING, URGENT
from steps_expiry import PROMPT, collected, days_later
from steps_strict import commit_unconfirmed
from steps_sync import DEFECTS, back_up, bulk, founder, listening, restore

ENTRIES = """SELECT kind, row_data->>'note' FROM siding.conflicts
             UNION ALL SELECT 'lost update', row_data->>'note' FROM siding.lost_updates ORDER BY 2, 1"""
OPEN = "INSERT INTO defects VALUES (1, 1, 'open')"
CRACKED = "UPDATE defects SET note = 'cracked' WHERE id = 1"


def shows(f, node, note):
    f.require(until(lambda: answer(node, "SELECT note FROM defects WHERE id = 1") == [(note,)], 60), f"set-up: {node.name} does not show '{note}'")


def lists_nothing(f, node):
    """An entry is given time to come, and then to go."""
    until(lambda: node.rows(ENTRIES), 3)
    f.expect(until(lambda: not node.rows(ENTRIES), 3), f"exact: a value that was seen is listed as {node.rows(ENTRIES)}")


def rejoin(f, depot, tablet):
    tablet.invite = depot.one("SELECT siding.create_invite(%s::text[])", [[*map(str, tablet.scopes)]])
    tablet.heal(LAN)
    tablet.start()
    f.sync(tablet)


def collect(f, depot, is_restored):
    collected(f, depot)
    if is_restored:
        back_up(f, depot)
        restore(f, depot)


@case("wrong", "PROM-70")
def restored_depot_lists_a_beaten_update_as_late(f):
    """The steps of `beaten_update_of_a_collected_row_is_listed`, and a restore from a backup that has every commit."""
    depot, tablet = f.pair(*DEFECTS, OPEN, flags=PROMPT)
    tablet.cut()
    tablet.rows(CRACKED)
    tablet.stop()
    depot.run(["UPDATE defects SET note = 'mended'", "DELETE FROM defects", "SELECT siding.revoke('tablet')"])
    collect(f, depot, is_restored=True)
    rejoin(f, depot, tablet)
    f.expect(until(lambda: answer(depot, ENTRIES) == [("lost update", "cracked")], 3), f"exact: {answer(depot, ENTRIES)}")


@case("wrong", "PROM-70")
def restores_change_nothing_in_how_late_writes_are_listed(f):
    """Random rows are updated on both sides, deleted and collected. The depot is restored after random rounds of that, and the last."""
    draw = random.Random(f.opts.seed)
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects SELECT i, 1, 'open' FROM generate_series(1, 30) i", flags=PROMPT)
    rows = draw.sample(range(1, 31), 30)
    late, beaten = set(draw.sample(rows, 20)), set(draw.sample(rows, 15))
    tablet.cut()
    for row in late:
        tablet.rows("UPDATE defects SET note = 'late ' || id WHERE id = %s", [row])
    tablet.stop()
    depot.rows("SELECT siding.revoke('tablet')")
    for part in rows[:10], rows[10:20], rows[20:]:
        depot.rows("UPDATE defects SET note = 'mended' WHERE id = ANY(%s)", [[row for row in part if row in beaten]])
        depot.rows("DELETE FROM defects WHERE id = ANY(%s)", [part])
        collect(f, depot, is_restored=rows[-1] in part or draw.random() < 0.5)
    rejoin(f, depot, tablet)
    expected = sorted(("lost update" if row in beaten else "update_delete", f"late {row}") for row in late)
    f.expect(until(lambda: sorted(answer(depot, ENTRIES)) == expected, 10), f"exact: {answer(depot, ENTRIES)}, and not {expected}")


def delete_a_settled_value(f, is_restored):
    """The depot settles a strict tablet's update, deletes the row and collects it. Then the tablet is back."""
    depot = founder(f, *DEFECTS, OPEN, flags=PROMPT)
    tablet = f.add("tablet", [depot], (1,), ["--strict"])
    f.settle()
    f.require(until(lambda: not tablet.state("INSERT INTO defects VALUES (2, 1)"), 30), "set-up: the tablet cannot commit")
    f.require(until(lambda: not depot.rows("TABLE siding.in_doubt"), 30), "set-up: the first commit is still in doubt")
    name = commit_unconfirmed(f, tablet, depot, CRACKED)
    tablet.stop()
    depot.rows("SELECT siding.revoke('tablet')")
    f.require(until(lambda: answer(depot, f"SELECT siding.settle('{name}', true)") == [("t",)], 60), "set-up: nothing was settled")
    shows(f, depot, "cracked")
    depot.rows("DELETE FROM defects WHERE id = 1")
    collect(f, depot, is_restored)
    rejoin(f, depot, tablet)
    lists_nothing(f, depot)


@case("wrong", "KNOWN-6")
def restored_depot_lists_a_settled_value_that_it_deleted(f):
    delete_a_settled_value(f, is_restored=True)


@case("held", "KNOWN-6")
def depot_remembers_a_settled_value_that_it_deleted(f):
    delete_a_settled_value(f, is_restored=False)


def delete_an_urgent_value(f, is_restored):
    """The depot sees an urgent update, deletes its row, and collects that without the tablet. Then the backlog comes."""
    depot = founder(f, *DEFECTS, OPEN, flags=PROMPT)
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    tablet.heal(CRAWLING)
    tablet.run([bulk(1, 60000), URGENT.format(CRACKED)])
    shows(f, depot, "cracked")
    tablet.stop()
    f.require(depot.one("SELECT count(*) FROM defects") == 1, "set-up: the backlog has come")
    depot.run(["DELETE FROM defects", "SELECT siding.revoke('tablet')"])
    collect(f, depot, is_restored)
    rejoin(f, depot, tablet)
    f.require(depot.one("SELECT count(*) FROM defects") == 60000, "set-up: the backlog has not come")
    lists_nothing(f, depot)


@case("wrong", "SYNC-600")
def restored_depot_lists_an_urgent_value_that_it_deleted(f):
    delete_an_urgent_value(f, is_restored=True)


@case("held", "SYNC-600")
def depot_remembers_an_urgent_value_that_it_deleted(f):
    delete_an_urgent_value(f, is_restored=False)


def write_late_in_two_scopes(f, is_restored):
    """One tablet writes the row while it has no scope, and another after it has got one. It is collected without both."""
    depot = founder(f, "CREATE TABLE defects (id int PRIMARY KEY, region int, note text)",
                    "SELECT siding.set_scope_column('defects', 'region', nulls => 'everywhere')", "INSERT INTO defects VALUES (1, NULL, 'open')", flags=PROMPT)
    first, second = (f.add(name, [depot], (1,), PROMPT) for name in ("first", "second"))
    f.settle()
    first.cut()
    first.rows("UPDATE defects SET note = 'first'")
    first.stop()
    old_id = depot.one("SELECT _row_id FROM defects")
    depot.run(["UPDATE defects SET region = 1", "SELECT siding.revoke('first')"])
    f.require(until(lambda: second.rows("SELECT FROM defects WHERE _row_id <> %s", [old_id]), 60), "set-up: the row has not moved")
    second.cut()
    second.rows("UPDATE defects SET note = 'second'")
    second.stop()
    depot.run(["DELETE FROM defects", "SELECT siding.revoke('second')"])
    collect(f, depot, is_restored)
    for tablet in first, second:
        rejoin(f, depot, tablet)
    f.sync()
    f.agree(f.nodes, [ENTRIES])
    f.expect([note for _, note in answer(depot, ENTRIES)] == ["first", "second"], f"listed: {answer(depot, ENTRIES)}")


@case("held", "LEFT-9")
def late_writes_in_two_scopes_are_listed_alike(f):
    write_late_in_two_scopes(f, is_restored=False)


@case("held", "LEFT-9")
def late_writes_in_two_scopes_are_listed_alike_after_a_restore(f):
    write_late_in_two_scopes(f, is_restored=True)


def deliver_a_parcel_a_month_late(f, has_moved):
    """A mate replaces the tablet's value. An urgent transaction takes that value to a depot, which is then away until the marks have gone."""
    depot = founder(f, *BUSY_DEFECTS)
    other = f.add("other", [depot])
    mate = listening(f, "mate", [depot], (1,))
    tablet = f.add("tablet", [other, mate], (1,))
    f.settle()
    if has_moved:
        depot.run([f"UPDATE defects SET region = {region} WHERE id = 1" for region in (2, 1)])
        f.settle()
    tablet.stop()
    clutter(f, mate, "1")
    tablet.start()
    f.settle()
    other.cut()
    tablet.links["other"].cut()
    tablet.run([bulk(1, 60000), f"BEGIN; {CRACKED}; INSERT INTO defects VALUES (2, 1); COMMIT"])
    shows(f, mate, "cracked")
    tablet.links["mate"].cut()
    tablet.rows(URGENT.format("UPDATE defects SET note = 'urgent' WHERE id = 2"))
    tablet.links["other"].heal(CRAWLING)
    shows(f, other, "cracked")
    tablet.stop()
    f.require(other.one("SELECT count(*) FROM defects") == 3, "set-up: the backlog has come")
    other.stop()
    mate.rows("UPDATE defects SET note = 'mended' WHERE id = 1")
    f.sync(mate)
    cluttered = depot.one(ITEMS)
    days_later(32, depot, mate)
    f.require(tidied_until(depot, lambda: mate.one(ITEMS) < cluttered - 15), "set-up: the marks were not dropped")
    other.env = depot.env
    other.heal()
    other.start()
    f.sync(other, mate)
    f.require(depot.one("SELECT note FROM defects WHERE id = 2") == "urgent", "set-up: the parcel has not come")
    lists_nothing(f, depot)


@case("wrong", "PROM-310")
def late_parcel_lists_a_replaced_value_of_a_moved_row(f):
    deliver_a_parcel_a_month_late(f, has_moved=True)


@case("held", "PROM-310")
def late_parcel_lists_nothing_of_a_row_that_never_moved(f):
    deliver_a_parcel_a_month_late(f, has_moved=False)
