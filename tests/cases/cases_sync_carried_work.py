"""Held batches that a mate has carried to a depot."""
from contextlib import suppress

from cases_sync_held_work import lose_a_tablet_whose_work_is_held
from rig import Profile, case, errors, expected_failure, skewed, until
from steps_holds import ALL, asks_for_a_release, reaches
from steps_sync import DEFECTS, TWO_DEFECTS, bulk, comes_to, founder, leave, listening


def mate_holds_work(f, depot, *work):
    """The mate is out of reach, and has the only copy of a lost tablet's `work`, which rests on half of a transaction."""
    mate = listening(f, "mate", [depot], (1, 2, 3))
    tablet = listening(f, "tablet", [depot, mate], (1,))
    writer = f.add("writer", [depot, tablet], (1, 2))
    f.settle()
    leave(tablet, depot, mate), leave(writer, depot), leave(mate, depot)
    writer.rows(TWO_DEFECTS)
    reaches(f, tablet, ALL, [("1", "a")])
    writer.kill()
    tablet.run(["BEGIN", "UPDATE defects SET note = 'b'", *work, "COMMIT"])
    tablet.stop(), tablet.links["mate"].heal(), tablet.start()
    asks_for_a_release(f, mate)
    tablet.kill()
    return mate


def staged_bytes(node):
    total = 0
    for path in node.dir.glob("**/staging/*"):
        with suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


def mate_returns(f, depot, mate, profile, size):
    mate.stop(), mate.heal(profile), mate.start()
    f.require(until(lambda: staged_bytes(depot) >= size, 60), "set-up: the batch was not passed on")


def own_commit_follows_held_work(f, rows):
    depot = founder(f, *DEFECTS)
    mate = mate_holds_work(f, depot, bulk(1, rows))
    mate_returns(f, depot, mate, Profile(0.25, 100, 0), 1)
    mate.rows("INSERT INTO defects VALUES (3, 3, 'own')")
    comes_to(f, "passes", depot, ALL, [("3", "own")], 6)


@case("stuck", "CORE-254")
def own_commit_waits_behind_a_batch_that_is_passed_on(f):
    """The mate uploads 3 MB that the depot can only hold back, at 250 kbit/s. Its unrelated commit must not wait those two minutes."""
    own_commit_follows_held_work(f, 200_000)


@case("held")
def control_own_commit_passes_a_small_held_batch(f):
    own_commit_follows_held_work(f, 10)


def own_commit_after_carried_work(f, quota_mb):
    """The quota is for each of the three scopes of the mate, which carries over 10 MB of rows."""
    depot = founder(f, *DEFECTS, flags=["--peer-quota-mb", str(quota_mb)])
    mate = mate_holds_work(f, depot, bulk(1, 100_000))
    mate_returns(f, depot, mate, None, 1)
    size = staged_bytes(mate)
    f.require(until(lambda: staged_bytes(depot) >= 0.95 * size or "quota" in str(errors(depot) + errors(mate)), 60), "set-up: the batch has stopped")
    mate.rows("INSERT INTO defects VALUES (3, 3, 'own')")
    return depot


@expected_failure
@case("stuck", "CORE-254")
def carried_work_uses_up_its_carriers_quota(f):
    comes_to(f, "passes", own_commit_after_carried_work(f, 1), ALL, [("3", "own")], 20)


@case("held", "CORE-254")
def own_commit_follows_carried_work_that_fits_the_quota(f):
    comes_to(f, "passes", own_commit_after_carried_work(f, 4096), ALL, [("3", "own")], 20)


def mate_that_loses_the_scope(f, rows):
    depot = founder(f, *DEFECTS)
    mate = mate_holds_work(f, depot, bulk(1, rows))
    depot.rows("SELECT siding.set_scopes('mate', ARRAY['2', '3'])")
    return depot, mate


def link_lasts_for_half_of_the_batch(f, breaks):
    depot, mate = mate_that_loses_the_scope(f, 100_000)
    half = staged_bytes(mate) // 2
    mate.stop(), mate.heal(Profile(4, 20, 0))
    proxy = f.proxied(mate, depot)
    for _ in range(4):
        mate.start()
        limit = proxy.bytes + half
        until(lambda limit=limit: not staged_bytes(mate) or (breaks and proxy.bytes > limit), 60, 0.02)
        mate.kill()
    depot.rows("SELECT siding.release('tablet')")
    comes_to(f, f"resumes: {proxy.bytes} bytes were sent for {2 * half}", depot, "SELECT count(*) FROM defects", [("100001",)], 10)


@case("stuck", "CORE-255")
def batch_that_is_passed_on_starts_again_after_each_break(f):
    """Only passing on can deliver a batch of a lost scope. Four connections that each carry half of it must be enough."""
    link_lasts_for_half_of_the_batch(f, True)


@case("held")
def control_batch_is_passed_on_in_one_connection(f):
    link_lasts_for_half_of_the_batch(f, False)


def release_comes_later(f, days):
    depot, mate = mate_that_loses_the_scope(f, 1000)
    mate_returns(f, depot, mate, None, 1)
    f.require(until(lambda: not staged_bytes(mate), 60), "set-up: the mate has kept the batch")
    f.sync(mate)
    mate.stop(), depot.stop()
    depot.env = mate.env = skewed(days * 86400)
    depot.start(), mate.start()
    f.sync(mate)
    depot.run(["SELECT siding.release('tablet')", "SELECT siding.release('mate')"])
    return depot


@case("loss", "CORE-256")
def depot_discards_held_work_when_its_carriers_rights_lapse(f):
    """The mate gave its copy up on the depot's word, 31 days ago. The author has lost no right."""
    comes_to(f, "kept", release_comes_later(f, 31), "SELECT count(*) FROM defects", [("1001",)], 5)


@case("held")
def control_carried_work_outlasts_29_days(f):
    comes_to(f, "kept", release_comes_later(f, 29), "SELECT count(*) FROM defects", [("1001",)])


def lost_author_is_revoked(f, days):
    depot = founder(f, *DEFECTS)
    tablet = listening(f, "tablet", [depot], (1,))
    lose_a_tablet_whose_work_is_held(f, depot, depot, tablet, 1000)
    depot.rows("SELECT siding.revoke('tablet')")
    depot.stop()
    depot.env = skewed(days * 86400)
    depot.start()
    until(lambda: not staged_bytes(depot), 3)
    depot.rows("SELECT siding.release('tablet')")
    return depot


@case("loss", "CORE-257")
def held_work_that_came_before_a_revocation_lapses(f):
    """The depot had the batch before its lost author was revoked. Only work that comes after the lapse is to be refused."""
    comes_to(f, "kept", lost_author_is_revoked(f, 31), "SELECT count(*) FROM defects", [("1001",)], 5)


@case("held")
def control_revoked_tablets_held_work_outlasts_29_days(f):
    comes_to(f, "kept", lost_author_is_revoked(f, 29), "SELECT count(*) FROM defects", [("1001",)])
