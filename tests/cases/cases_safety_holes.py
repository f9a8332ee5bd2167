"""How a hole begins and ends for the depots that vouch, the backups that count and the answers about delivery."""
import subprocess
import time

from rig import LAN, Profile, answer, case, errors, until
from steps_backups import COUNT
from steps_crews import says_safe
from steps_store import READINGS, insert, overwrite, salvage, segments
from steps_sync import back_up, comes_to, founder, restore

ROWS = 100_000
ALL = [(str(ROWS),)]
LOSSES = "SELECT count(*) FROM siding.conflicts WHERE kind = 'incomplete'"
DISMISS = "SELECT siding.dismiss(row_id) FROM siding.conflicts WHERE kind = 'incomplete'"
# The rows that are lost take half a minute to cross it.
THIN = Profile(0.1, 60, 0)


def lose_a_fifth(f, depot):
    """The restart leaves the rows in a segment alone."""
    depot.stop()
    depot.start().stop()
    size = (path := segments(depot)[-1]).stat().st_size
    overwrite(path, size // 5, bytes(size // 5))
    salvage(f, depot)
    f.require(0 < (left := depot.start().one(COUNT)) < ROWS, f"set-up: {left} rows are left")


def damaged_while_away(f):
    depot, tablet = f.pair(*READINGS)
    tablet.rows(insert(1, ROWS))
    f.settle()
    tablet.cut()
    lose_a_fifth(f, depot)
    return depot, tablet


def returns(tablet, link=LAN):
    tablet.heal(link)
    tablet.rows("SELECT siding.sync_now()")


def becomes_safe(f, node):
    f.require(until(lambda: says_safe(node), 40), f"becomes safe: {errors(node)}")


@case("held", "VAULT-1")
def hole_that_nobody_can_fill_ends_when_its_entry_is_dismissed(f):
    depot = founder(f, *READINGS, insert(1, ROWS))
    lose_a_fifth(f, depot)
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    back_up(f, depot)
    f.expect(not says_safe(tablet), "is_safe: true in a scope whose only depot lists a loss")
    depot.rows(DISMISS)
    f.sync()
    f.expect(not says_safe(tablet), "is_safe: true by a backup from the time of the hole")
    back_up(f, depot)
    becomes_safe(f, tablet)


@case("held", "VAULT-1")
def hole_stays_filled_when_its_rows_are_overwritten(f):
    """An overwritten write leaves no item either. The second depot joins later, and never has one."""
    depot, tablet = damaged_while_away(f)
    returns(tablet)
    comes_to(f, "repairs", depot, COUNT, ALL)
    comes_to(f, "repairs", depot, LOSSES, [("0",)])
    tablet.rows("DELETE FROM readings WHERE id % 2 = 0; UPDATE readings SET region = 1, mm = 1, note = 'new'")
    f.sync()
    depot.stop()
    depot.start()
    f.add("second", [depot])
    f.settle()
    becomes_safe(f, tablet)


@case("loss", "VAULT-1")
def depot_that_took_a_hole_vouches_for_nothing_until_its_own_repair(f):
    """The damaged depot has its rows back, and the entry is gone, long before they reach the second."""
    depot, tablet = damaged_while_away(f)
    second = f.add("second", [depot])
    f.sync(second)
    second.heal(THIN)
    returns(tablet)
    comes_to(f, "repairs", depot, COUNT, ALL)
    comes_to(f, "set-up", second, LOSSES, [("0",)])
    is_safe = until(lambda: says_safe(tablet), 3)
    f.expect(not is_safe or answer(second, COUNT) == ALL, "is_safe: true, and only one depot has all rows")
    second.heal(LAN)
    becomes_safe(f, tablet)
    f.expect(answer(second, COUNT) == ALL, "is_safe: true, and only one depot has all rows")


@case("wrong", "VOUCH-1")
def rows_in_a_hole_have_not_reached_the_depot(f):
    depot, tablet = f.pair(*READINGS)
    tablet.rows(insert(1, ROWS))
    written = tablet.one("SELECT now()")
    f.settle()
    tablet.cut()
    lose_a_fifth(f, depot)
    returns(tablet, THIN)
    f.require(until(lambda: answer(tablet, LOSSES) != [("0",)], 60), "set-up: the tablet has not heard of the loss")

    def answers():
        delivered = depot.one("SELECT delivered_through > %s FROM siding.nodes WHERE name = 'tablet'", [written])
        return tablet.one("SELECT siding.reached_depot()"), bool(delivered)
    time.sleep(4)
    early = answers()
    f.expect(not any(early) or answer(depot, COUNT) == ALL, f"not-late: reached_depot() and delivered_through say {early}, and the depot lacks rows")
    tablet.heal(LAN)
    f.expect(until(lambda: all(answers()), 90, 0.5), f"advances: {answers()} after the repair")


@case("loss", "VOUCH-2")
def backup_of_a_salvaged_depot_does_not_replace_the_only_copy_of_its_lost_rows(f):
    """Their tablet was wiped on the word of the last backup."""
    depot, tablet = f.pair(*READINGS)
    tablet.rows(insert(1, ROWS))
    f.settle()
    back_up(f, depot)
    becomes_safe(f, tablet)
    tablet.kill()
    f.nodes.remove(tablet)
    depot.rows("SELECT siding.revoke('tablet')")
    lose_a_fifth(f, depot)
    nightly = subprocess.run(f.command("backup", "--data", depot.dir, f"{depot.dir}.backup"), capture_output=True, text=True)
    f.expect(nightly.returncode == 1 and "latest backup has" in nightly.stderr, f"refused: {nightly.stderr[-200:]}")
    f.expect((left := restore(f, depot).one(COUNT)) == ROWS, f"no-loss: the latest backup has {left} rows")


@case("held", "VOUCH-2")
def salvaged_depot_is_backed_up_again_once_its_loss_is_dismissed(f):
    depot = founder(f, *READINGS, insert(1, ROWS))
    back_up(f, depot)
    lose_a_fifth(f, depot)
    depot.rows(DISMISS)
    left = depot.one(COUNT)
    back_up(f, depot)
    f.expect(restore(f, depot).one(COUNT) == left, "replaced: the backup is not the new one")


@case("loss", "VAULT-1")
def depot_that_is_restored_to_before_its_repair_vouches_for_nothing(f):
    """The fleet's entry says that the rows are back."""
    depot, tablet = damaged_while_away(f)
    back_up(f, depot)
    returns(tablet)
    comes_to(f, "repairs", depot, LOSSES, [("0",)])
    f.sync()
    tablet.heal(THIN)
    restore(f, depot)
    f.require(until(lambda: depot.one("SELECT count(*) FROM siding.peers WHERE connected"), 60), "set-up: the tablet has not called")
    time.sleep(4)
    back_up(f, depot)
    is_whole = answer(depot, COUNT) == ALL
    f.expect(is_whole or not says_safe(tablet), "is_safe: true, and the depot lacks rows")
    tablet.heal(LAN)
    comes_to(f, "repairs", depot, COUNT, ALL)
    comes_to(f, "repairs", depot, LOSSES, [("0",)])
    back_up(f, depot)
    becomes_safe(f, tablet)
