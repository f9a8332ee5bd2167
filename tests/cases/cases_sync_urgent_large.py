"""Urgent transactions with large values or many scopes."""
import os

from rig import case, expected_failure, until
from steps_photos import FORGETFUL, files
from steps_sync import DEFECTS, comes_to
from steps_backlogs import ALARMS, BACKLOG, CRAWLING, DOCUMENTS, FILLER, URGENT


def correct_an_urgent_report(f, size, flags=()):
    """The depot has both transactions before the tablet, which is behind, comes back."""
    depot, tablet = f.pair(FILLER, ALARMS, DOCUMENTS, flags=flags)
    mate = f.add("mate", [depot], (1,))
    f.settle()
    tablet.stop()
    depot.rows(BACKLOG)
    writes = [f"INSERT INTO documents VALUES (1, '\\x{os.urandom(size).hex()}')", "UPDATE documents SET body = body || 'corrected'"]
    for sql in writes + [f"INSERT INTO alarms VALUES ({number})" for number in range(8)]:
        mate.run([URGENT.format(sql)])
        f.sync(mate)
    if flags:
        assert until(lambda: len(files(depot)) == 1, 60), "the first report must be freed"
    tablet.heal(CRAWLING)
    sql = "SELECT (SELECT count(*) FROM documents), (SELECT count(*) FROM alarms), (SELECT count(*) FROM filler)"
    comes_to(f, "goes ahead", tablet.start(), sql, [("1", "8", "0")], 30)


@case("promise", "RESYNC-11")
def urgent_large_value_goes_ahead_although_it_was_corrected(f):
    correct_an_urgent_report(f, 40_000)


@expected_failure
@case("promise", "RESYNC-11")
def urgent_large_value_goes_ahead_although_it_was_corrected_and_freed(f):
    correct_an_urgent_report(f, 40_000, FORGETFUL)


@case("held")
def urgent_small_value_goes_ahead_although_it_was_corrected(f):
    correct_an_urgent_report(f, 20_000)


@case("promise", "RESYNC-14")
def urgent_transaction_that_is_too_large_keeps_no_other_behind(f):
    depot, tablet = f.pair(FILLER, ALARMS, DOCUMENTS)
    depot.stop()
    tablet.stop()
    tablet.start().rows(BACKLOG)
    reports = ", ".join(f"({number}, '\\x{os.urandom(20_000).hex()}')" for number in range(60))
    writes = [f"INSERT INTO documents VALUES {reports}"] + [f"INSERT INTO alarms VALUES ({number})" for number in range(23)]
    tablet.run(map(URGENT.format, writes))
    tablet.heal(CRAWLING)
    comes_to(f, "goes ahead", depot.start(), "SELECT count(*), (SELECT count(*) FROM filler) FROM alarms", [("23", "0")], 30)


def warn_every_region(f, regions):
    depot, tablet = f.pair(FILLER, *DEFECTS)
    tablet.cut()
    depot.rows(BACKLOG)
    depot.reset_peak()
    _, before = depot.usage()
    depot.run([URGENT.format(f"INSERT INTO defects SELECT n, n, 'stop work' FROM generate_series(1, {regions}) n")])
    tablet.heal(CRAWLING)
    comes_to(f, "goes ahead", tablet, "SELECT note, (SELECT count(*) FROM filler) FROM defects", [("stop work", "0")], 30)
    f.expect((grown := depot.usage()[1] - before) < 200, f"memory: {regions} small rows took {grown:.0f} MB")


@case("promise", "RESYNC-13")
def urgent_transaction_of_3000_scopes_goes_ahead_in_little_memory(f):
    warn_every_region(f, 3000)


@case("held")
def urgent_transaction_of_100_scopes_goes_ahead_in_little_memory(f):
    warn_every_region(f, 100)
