"""Held work that has reached its carrier one commit at a time."""
from cases_sync_carried_work import mate_holds_work, mate_returns, staged_bytes
from rig import Profile, case, until
from steps_holds import ALL
from steps_sync import DEFECTS, bulk, comes_to, founder


def own_commit_follows_held_commits(f, commits):
    depot, rows = founder(f, *DEFECTS), 60_000 // commits
    mate = mate_holds_work(f, depot)
    tablet = next(it for it in f.nodes if it.name == "tablet").start()
    for i in range(commits):
        size = staged_bytes(mate) + 15 * rows
        tablet.rows(f"UPDATE defects SET note = '{i}' WHERE id = 1; {bulk(1, rows, 100 + i * rows)}")
        f.require(until(lambda size=size: staged_bytes(mate) > size, 60, 0.02), "set-up: the commit has not reached the mate")
    tablet.stop()
    mate_returns(f, depot, mate, Profile(0.25, 100, 0), 20_000)
    mate.rows("INSERT INTO defects VALUES (3, 3, 'own')")
    comes_to(f, "passes", depot, ALL, [("3", "own")], 15)


@case("stuck", "CORE-305")
def own_commit_waits_behind_many_batches_that_are_passed_on(f):
    """Twenty held batches of 50 kB are each too small to be cut, so all go at once, at 250 kbit/s. An unrelated commit must pass them."""
    own_commit_follows_held_commits(f, 20)


@case("held")
def control_own_commit_passes_as_much_in_one_batch(f):
    own_commit_follows_held_commits(f, 1)
