"""Small merges pass a large one, so that urgent work does not wait for another tablet's backlog."""
import time

from rig import case, expected_failure, until

SCHEMA = ["CREATE TABLE alarms (id int PRIMARY KEY)", "SELECT siding.set_priority('alarms', 'urgent')",
          "CREATE TABLE reports (id int PRIMARY KEY, body text)", "CREATE INDEX ON reports USING gin (to_tsvector('simple', body))",
          "CREATE TABLE backlog (id int PRIMARY KEY)"]
# It stands in for a backlog of millions of rows. The tablet that writes the rows has not heard of it, so only the depot is slow.
SLOW_INDEX = "CREATE INDEX ON backlog (md5(repeat(id::text, 1000000)))"


def reports_beside_a_backlog(f, words, flags=()):
    """Gives the depot, which is still merging, and a tablet that has done nothing yet."""
    depot, returning = f.pair(*SCHEMA)
    reporter, crew = f.add("reporter", [depot], (1,)), f.add("crew", [depot], (1,), flags=flags)
    f.settle()
    returning.cut()
    returning.rows("INSERT INTO backlog SELECT generate_series(1000, 2199)")
    depot.rows(SLOW_INDEX)
    f.sync(reporter, crew)
    idle = depot.usage()[0]
    returning.heal()
    f.require(until(lambda: depot.usage()[0] > idle + 1, 60), "set-up: the depot does not merge the backlog")
    returning.kill()
    reporter.rows(f"INSERT INTO reports SELECT n, (SELECT string_agg('w' || i, ' ') FROM generate_series(1, {words}) i) FROM generate_series(1, 200) n")
    time.sleep(1.5)
    f.require(not depot.one("SELECT count(*) FROM backlog"), "set-up: the backlog was merged too soon")
    return depot, crew


def alarm_beside_a_backlog(f, words):
    depot, crew = reports_beside_a_backlog(f, words)
    crew.rows("INSERT INTO alarms VALUES (1)")
    has_come = until(lambda: depot.one("SELECT count(*) FROM alarms"), 10)
    f.expect(has_come and not depot.one("SELECT count(*) FROM backlog"), "goes-ahead: the alarm waits for another tablet's backlog")


@case("promise", "HASP-1")
def alarm_passes_a_backlog_although_another_tablet_has_saved_reports(f):
    """While the depot merges one tablet's backlog, a second saves 200 reports of 150 words, and a third then raises an alarm."""
    alarm_beside_a_backlog(f, 150)


@case("held", "HASP-1")
def alarm_passes_a_backlog_after_another_tablet_has_saved_short_reports(f):
    """The same with 50 words."""
    alarm_beside_a_backlog(f, 50)


def strict_commit_beside_a_backlog(f, words):
    _, crew = reports_beside_a_backlog(f, words, ["--strict"])
    f.expect(not (state := crew.state("INSERT INTO reports VALUES (0, 'all clear')")), f"confirmed: one row got {state}, with its depot in reach")


@case("promise", "HASP-1")
def strict_commit_is_confirmed_beside_a_backlog_although_another_tablet_has_saved_reports(f):
    """The third tablet is strict, and inserts one row."""
    strict_commit_beside_a_backlog(f, 150)


@case("held", "HASP-1")
def strict_commit_is_confirmed_beside_a_backlog_after_another_tablet_has_saved_short_reports(f):
    strict_commit_beside_a_backlog(f, 50)


@expected_failure
@case("promise", "HASP-1")
def alarm_passes_a_backlog_although_another_tablet_has_saved_long_reports(f):
    """With 900 words, the reports' index entries are too much for a group commit."""
    alarm_beside_a_backlog(f, 900)
