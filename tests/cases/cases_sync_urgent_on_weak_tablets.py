"""Urgent work passes a backlog on a tablet that is short of processor time, and so puts its merges off."""
import time

from fleet import until
from rig import Profile, by_hand, case
from steps_backlogs import URGENT
from steps_weak_tablets import NEEDS_A_CORE, weak

COMMITS, ROWS = 120, 10000
WORK = "INSERT INTO readings SELECT n, (random() * 1e6)::int, md5(n::text) FROM generate_series({} + 1, {}) n"
WEEK = [WORK.format(n * ROWS, (n + 1) * ROWS) for n in range(COMMITS)]
SCHEMA = ["CREATE TABLE readings (id int PRIMARY KEY, value int, note text)", "CREATE INDEX ON readings (value)",
          "CREATE TABLE restrictions (id int PRIMARY KEY, mph int)"]
SHOWN = "SELECT (SELECT count(*) FROM restrictions WHERE mph = 20), (SELECT coalesce(max(id), 0) FROM readings)"


def passes_a_backlog(f, urgent_sql):
    """A mate inserts restriction 0 a third of the way into the backlog. The urgent transaction is made once the first steps show."""
    depot, tablet = f.pair(*SCHEMA)
    mate = f.add("mate", [depot], (1,))
    f.settle()
    tablet.cut()
    mate.cut()
    mate.run(["INSERT INTO restrictions VALUES (0, 50)"])
    depot.run(WEEK[:COMMITS // 3])
    mate.heal()
    f.sync(mate)
    mate.stop()
    depot.run(WEEK[COMMITS // 3:])
    tablet.heal(Profile(20, 120, 0))
    with weak(tablet, 0.2):
        f.require(until(lambda: tablet.rows(SHOWN)[0][1] >= COMMITS * ROWS // 40, 120, 0.3), "set-up: no step shows")
        depot.run([URGENT.format(urgent_sql)])
        shown = until(lambda: next((row for row in tablet.rows(SHOWN) if row[0]), None), 200, 0.3)
    f.require(shown, "ahead: the urgent transaction never shows")
    f.expect(shown[1] < COMMITS * ROWS * 0.75, f"ahead: it showed only with {shown[1]} of the backlog's {COMMITS * ROWS} rows")


@by_hand(NEEDS_A_CORE)
@case("promise", "LULL-1")
def urgent_update_of_an_early_row_passes_the_rest_of_a_weak_tablets_backlog(f):
    passes_a_backlog(f, "UPDATE restrictions SET mph = 20 WHERE id = 0")


@by_hand(NEEDS_A_CORE)
@case("held")
def urgent_insert_passes_a_weak_tablets_backlog(f):
    passes_a_backlog(f, "INSERT INTO restrictions VALUES (1, 20)")


def passes_what_has_arrived(f, count):
    """The urgent transaction inserts `count` restrictions, once over half of the backlog has crossed."""
    depot, tablet = f.pair(*SCHEMA)
    tablet.cut()
    depot.run(WEEK)
    tablet.heal(Profile(20, 120, 0))
    with weak(tablet, 0.2):
        f.require(until(lambda: tablet.links["depot"].stats()["down_delivered"] > 16e6, 120, 0.3), "set-up: no download")
        depot.run([URGENT.format(f"INSERT INTO restrictions SELECT n, 20 FROM generate_series(1, {count}) n")])
        before, began = tablet.rows(SHOWN)[0][1], time.monotonic()
        shown = until(lambda: next((row for row in tablet.rows(SHOWN) if row[0]), None), 200, 0.3)
    f.require(shown, "ahead: the urgent transaction never shows")
    waited = f"it took {time.monotonic() - began:.0f} s, and {shown[1] - before} rows of the backlog were merged first"
    f.note(waited)
    f.expect(shown[1] - before < COMMITS * ROWS * 0.36, f"ahead: {waited}")


@by_hand("how much has been held varies with the load")
@case("promise", "LULL-3")
def urgent_transaction_of_a_thousand_rows_passes_a_weak_tablets_backlog(f):
    passes_what_has_arrived(f, 1000)


@by_hand(NEEDS_A_CORE)
@case("held")
def urgent_transaction_of_a_hundred_rows_passes_a_weak_tablets_backlog(f):
    passes_what_has_arrived(f, 100)
