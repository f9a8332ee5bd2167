"""Changes of a tablet's scopes on two depots."""
import time

from rig import answer, case, connect, listed, skewed
from steps_strict import restart
from steps_sync import DEFECTS, TWO_DEFECTS, comes_to, founder


def reassign_on_two_depots(f, ahead=0, repeats=0):
    first = founder(f, *DEFECTS, TWO_DEFECTS, "INSERT INTO defects VALUES (3, 3, 'a')", name="first")
    second, tablet = f.add("second", [first]), f.add("tablet", [first], (1,))
    if ahead:
        restart(second, env=skewed(ahead))
    f.settle()
    second.cut()
    second.run(["SELECT siding.set_scopes('tablet', ARRAY['2'])"] * (1 + repeats))
    time.sleep(3)
    with connect(first.port) as conn:
        warnings = []
        conn.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        conn.execute("SELECT siding.set_scopes('tablet', ARRAY['3'])")
    f.require(comes_to(f, "set-up", tablet, "SELECT region FROM defects", [("3",)]), "set-up: the tablet was not reassigned")
    second.heal()
    f.sync()
    scopes = answer(first, "SELECT scopes FROM siding.nodes WHERE name = 'tablet'")
    f.expect(scopes == [("{3}",)] or warnings or listed(first), f"latest-or-listed: the tablet has {scopes}, and shows {answer(tablet, 'TABLE defects')}")


@case("wrong", "SYNC-911")
def older_change_of_scopes_by_a_fast_clock_wins_unlisted(f):
    """The depot that is cut off is five minutes ahead."""
    reassign_on_two_depots(f, ahead=300)


@case("wrong", "SYNC-911")
def older_change_of_scopes_that_was_repeated_wins_unlisted(f):
    """Both clocks are right. The depot that is cut off has made its call 20 times."""
    reassign_on_two_depots(f, repeats=19)


@case("held", "SYNC-911")
def later_change_of_scopes_wins_between_two_depots(f):
    reassign_on_two_depots(f)


@case("wrong", "SYNC-911")
def overruled_change_of_scopes_is_listed_until_it_is_settled(f):
    first = founder(f, *DEFECTS, name="first")
    second = f.add("second", [first])
    f.add("tablet", [first], (1,))
    entries = "SELECT kind, written_by, row_data ->> 'overruled', row_data ->> 'in_force' FROM siding.conflicts"
    for remedy in "SELECT siding.dismiss(row_id) FROM siding.conflicts", "SELECT siding.set_scopes('tablet', ARRAY['3'])":
        f.settle()
        second.cut()
        second.run(["SELECT siding.set_scopes('tablet', ARRAY['2'])"] * 100)
        first.rows("SELECT siding.set_scopes('tablet', ARRAY['3'])")
        second.heal()
        for depot in first, second:
            comes_to(f, "listed", depot, entries, [("scopes", "first", "3", "2")])
        first.rows(remedy)
        for depot in first, second:
            comes_to(f, "settled", depot, entries, [])
