"""Faults that take every copy of an attachment."""
import os

from rig import case, listed, until
from steps_photos import ATTACH, FORGETFUL, PROMPT, SCOPE, TABLE, back_up, count, delivered, digest, files, read, restore, retake, set_mode, take
from steps_store import records


def lose_both_keepers(f):
    first = f.add("first", flags=PROMPT)
    first.run([TABLE, SCOPE, ATTACH])
    second = f.add("second", [first], flags=PROMPT)
    tablet = f.add("tablet", [first], (1,), ["--attachments-mb", "0", *PROMPT])
    f.settle()
    assert back_up(f, first).returncode == 0
    take(tablet, [1])
    assert until(lambda: delivered(tablet) and not files(tablet), 120)
    second.kill()
    restore(f, first)
    first.rows("SELECT siding.revoke('second', force => true)")
    f.sync(tablet, first)
    return first


@case("held", "SYNC-42")
def evicted_photograph_is_lost_with_both_keepers(f):
    """A limit: every copy is destroyed. The row stays, reading the photograph fails, and its loss is listed."""
    first = lose_both_keepers(f)
    f.expect(until(lambda: "incomplete" in str(listed(first)), 60), f"listed: {listed(first)}")
    f.expect("ERROR" in (found := read(first, 1)) and count(first) == 1, f"honest: {found}")


def lose_a_replacement_with_the_log(f, flags):
    depot = f.add("depot")
    depot.run([TABLE, SCOPE, ATTACH])
    tablet = f.add("tablet", [depot], (1,), flags)
    set_mode(tablet, "rows")
    take(tablet, [1])
    f.sync()
    depot.stop()
    log = max((tablet.dir / "rows").glob("*.log"))
    (first,), (_, end) = files(tablet), records(log)[-1]
    assert not retake(tablet, 1, 2)
    until(lambda: not first.exists(), 5)
    tablet.kill()
    os.truncate(log, end)
    depot.start()
    set_mode(tablet.start(), "all")
    f.sync()
    f.expect((found := read(depot, 1)) in (digest(1), digest(2)), f"kept: neither photograph is left: {found}")


@case("loss", "PROM-100")
def photograph_is_lost_with_the_log_that_has_its_replacement(f):
    """The tablet keeps no history, so only its custody keeps the first one."""
    lose_a_replacement_with_the_log(f, FORGETFUL)


@case("held", "PROM-100")
def history_keeps_a_photograph_whose_replacement_is_lost_with_the_log(f):
    lose_a_replacement_with_the_log(f, PROMPT)
