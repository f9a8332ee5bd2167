"""Large merges, and the checks that follow them, stop no unrelated commit."""
import os
import threading
import time

from rig import by_hand, case, connect, now


class Writer(threading.Thread):
    """Repeats one small statement, and keeps how long each took."""

    def __init__(self, node, sql, pause=0.05):
        super().__init__(daemon=True)
        self.node, self.sql, self.pause, self.times, self.is_done = node, sql, pause, [], False
        self.start()

    def run(self):
        with connect(self.node.port) as conn:
            while not self.is_done:
                began = now()
                conn.execute(self.sql)
                self.times.append(now() - began)
                time.sleep(self.pause)

    def slowest(self):
        self.is_done = True
        self.join()
        return max(self.times)


def hot_parent(f, tablet_updates_it, children=int(os.environ.get("CHILDREN", 3_000_000))):
    depot, tablet = f.pair(
        "CREATE TABLE gauges (id int PRIMARY KEY, last_used timestamptz, checked timestamptz)", "INSERT INTO gauges VALUES (1)",
        "CREATE TABLE readings (region int NOT NULL, gauge int REFERENCES gauges, mm int)", "CREATE INDEX ON readings (gauge)",
        "SELECT siding.set_scope_column('readings', 'region')", "CREATE TABLE notes (n int)")
    depot.run(["INSERT INTO readings SELECT 2, 1, g FROM generate_series(1, 500000) g"] * (children // 500_000))
    tablet.cut()
    tablet.run(["INSERT INTO readings SELECT 1, 1, g FROM generate_series(1, 100000) g" + "; UPDATE gauges SET checked = now()" * tablet_updates_it])
    time.sleep(5)
    depot.reset_peak()
    cpu, _ = depot.usage()
    hot, unrelated = Writer(depot, "UPDATE gauges SET last_used = now()"), Writer(depot, "INSERT INTO notes VALUES (1)")
    tablet.heal()
    f.require(tablet.sync(60), "sync: the tablet's rows did not arrive")
    hot.slowest()
    time.sleep(40)  # The checker begins a few seconds after the merge.
    slowest, began = unrelated.slowest(), now()
    spent, peak = depot.usage()
    conflicts = depot.one("SELECT count(*) FROM siding.conflicts")
    f.note(f"unrelated commits over 0.5 s: {[round(t, 1) for t in unrelated.times if t > 0.5]}; {spent - cpu:.0f} s of CPU; peak {peak:.0f} MB;"
           f" {conflicts} conflicts, read in {now() - began:.1f} s")
    f.expect(slowest < 1, f"no-stall: a one-row insert into another table took {slowest:.1f} s")


@by_hand("it times commits, so it needs a quiet machine")
@case("promise", "STRESS-1")
def hot_parent_in_a_merge_stops_all_commits(f):
    """A returning tablet and a client of the depot both update a non-key column of a row with many children. No commit may stall."""
    hot_parent(f, True)


@by_hand("it times commits, so it needs a quiet machine")
@case("held")
def hot_parent_outside_a_merge(f):
    """The same, but the tablet leaves the parent alone."""
    hot_parent(f, False)


def moved_parent(f, has_moved, children=int(os.environ.get("CHILDREN", 1_000_000))):
    depot = f.add("depot")
    depot.run(["CREATE TABLE routes (id int PRIMARY KEY, region int NOT NULL, seen timestamptz)", "SELECT siding.set_scope_column('routes', 'region')",
               "CREATE TABLE readings (route int NOT NULL REFERENCES routes, mm int)", "SELECT siding.set_scope_parent('readings', 'route')",
               "CREATE TABLE notes (n int)", f"INSERT INTO routes VALUES (1, {3 if has_moved else 2})", "UPDATE routes SET region = 2",
               f"INSERT INTO readings SELECT 1, generate_series(1, {children})"])
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    hot, unrelated = Writer(depot, "UPDATE routes SET seen = now()"), Writer(depot, "INSERT INTO notes VALUES (1)")
    began = now()
    for _ in range(3):
        tablet.run(["INSERT INTO notes SELECT generate_series(1, 100000)"])
        f.require(tablet.sync(120), "sync: the tablet's rows did not arrive")
    hot.slowest()
    slowest = unrelated.slowest()
    f.note(f"three merges in {now() - began:.1f} s; unrelated commits over 0.5 s: {[round(t, 1) for t in unrelated.times if t > 0.5]}")
    f.expect(slowest < 1, f"no-stall: a one-row insert took {slowest:.1f} s")


@by_hand("it times commits, so it needs a quiet machine")
@case("promise", "STRESS-3")
def hot_parent_that_once_moved_stops_commits_in_every_merge(f):
    """A row changed its scope once, before it had children. Clients update it while ANOTHER table is merged. No commit may stall."""
    moved_parent(f, True)


@by_hand("it times commits, so it needs a quiet machine")
@case("held")
def hot_parent_that_never_moved(f):
    """The same without the move."""
    moved_parent(f, False)


@by_hand("it times commits, so it needs a quiet machine")
@case("promise", "STRESS-1")
def deleted_parent_of_a_million_stops_all_commits(f):
    """A tablet deletes a row whose children it cannot see. All must be listed, and unlisted once it is back, with no stall."""
    depot, tablet = f.pair(
        "CREATE TABLE gauges (id int PRIMARY KEY)", "INSERT INTO gauges VALUES (1)", "CREATE TABLE notes (n int)",
        "CREATE TABLE readings (region int NOT NULL, gauge int REFERENCES gauges)", "SELECT siding.set_scope_column('readings', 'region')")
    depot.run(["INSERT INTO readings SELECT 2, 1 FROM generate_series(1, 1000000)"])
    unrelated = Writer(depot, "INSERT INTO notes VALUES (1)")
    for sql, orphans in ("DELETE FROM gauges", 1_000_000), ("INSERT INTO gauges VALUES (1)", 0):
        tablet.run([sql])
        f.require(tablet.sync(), "sync: the tablet's change did not arrive")
        f.expect(depot.one("SELECT count(*) FROM siding.conflicts") == orphans, f"listed: not {orphans} after {sql}")
        time.sleep(20)  # The checker begins a few seconds after the merge.
    slowest = unrelated.slowest()
    f.note(f"the slowest unrelated commit took {slowest:.2f} s")
    f.expect(slowest < 1, f"no-stall: a one-row insert into another table took {slowest:.1f} s")
