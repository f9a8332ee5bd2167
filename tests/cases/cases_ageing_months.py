"""A short run of months.py, and a large week."""
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import months
from rig import by_hand, case, connect, until
from steps_periods import RULE, SCHEMA, two_depots
from steps_sync import comes_to


@case("held")
def rows_that_must_stay_do_among_twins_orphans_moves_and_changed_rules(f):
    months.run(f, f.opts.seed, weeks=6, opts={"moves", "ddl", "second", "unset"})


@by_hand("it writes a million rows, and prints what judging them takes")
@case("held")
def a_week_of_a_million_rows_is_judged_beside_commits_and_syncs(f):
    clock, office, second = two_depots(f, *SCHEMA, "CREATE INDEX ON visits (follows)", "CREATE INDEX ON readings (compared_with)", RULE)
    tablet, other = clock.add("tablet", [office], (3,)), clock.add("other", [office], (4,))
    office.rows("INSERT INTO visits (id, region, is_open) SELECT n, 3, n % 100 = 0 FROM generate_series(1, 100000) n")
    office.rows("INSERT INTO readings SELECT n, 1 + n / 9 FROM generate_series(0, 899999) n")
    f.sync(seconds=300)
    office.rows("SELECT siding.age_now()")
    keys = itertools.count()
    for step, days in ("closing", 28), ("cut-off", 7), ("sweep", 0):
        clock.set_ahead(days)
        began, cpu, commits, syncs = time.monotonic(), office.usage()[0], [], []
        time.sleep(1.1)
        with ThreadPoolExecutor(1) as pool, connect(office.port) as conn:
            call = pool.submit(office.rows, "SELECT siding.age_now()")
            while not call.done():
                at = time.monotonic()
                conn.execute("INSERT INTO assets VALUES (%s, 4)", [key := next(keys)])
                commits.append(time.monotonic() - at)
                f.require(until(lambda: other.rows(f"SELECT 1 FROM assets WHERE id = {key}"), 60, 0.01), "syncs: a commit has not reached the tablet")
                syncs.append(time.monotonic() - at)
                time.sleep(0.1)
        f.note(f"{step}: {time.monotonic() - began - 1.1:.1f} s, {office.usage()[0] - cpu:.1f} s of CPU; slowest of {len(commits)} commits {max(commits, default=0):.2f} s, "
               f"and {max(syncs, default=0):.2f} s to a tablet")
        f.sync(seconds=300)
    comes_to(f, "left", tablet, "SELECT count(*) FROM readings", [("9000",)], 120)
