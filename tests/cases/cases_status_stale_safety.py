""""Safe to wipe" in a tablet's status is the answer of `siding.is_safe()`, also over a slow link."""

import json
import time

from rig import Profile, case, until
from steps_photos import ATTACH, SCOPE, TABLE, siding, take
from steps_sync import back_up

# The manual's `awful`, without its loss.
SLOW = Profile(1, 600, 0)


def status(f, node):
    return json.loads(siding(f, "status", "--data", node.dir, "--json").stdout)


def says_safe(report):
    return bool(report.get("safety")) and report["safety"]["is_safe"]


def commit_after_a_look(f, link):
    depot, tablet = f.pair(TABLE, SCOPE)
    back_up(f, depot)
    tablet.heal(link)
    f.require(until(lambda: tablet.one("SELECT siding.is_safe()"), 20), "set-up: the tablet is not safe")
    # The status asks the depots again only after 10 s.
    time.sleep(11)
    f.require(says_safe(status(f, tablet)), "set-up: the status says no")
    tablet.cut()
    tablet.rows("INSERT INTO photos VALUES (1, 1, 'cracked')")
    report = status(f, tablet)
    f.expect(not says_safe(report), f"unsafe: it is safe to wipe, with {report['on_no_peer']['commits']} commits on no peer")


@case("wrong", "YARD-1")
def status_says_safe_to_wipe_just_after_a_commit_that_no_peer_has(f):
    commit_after_a_look(f, SLOW)


@case("held")
def status_says_unsafe_just_after_a_commit_beside_a_fast_link(f):
    commit_after_a_look(f, None)


def photographs_long_after_a_look(f, link):
    """Nobody looks at the status in between. The sync mode only keeps the photograph from crossing."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH)
    f.add("second", [depot])
    f.settle()
    f.require(until(lambda: says_safe(status(f, tablet)), 30, 1), "set-up: the status says no")
    tablet.heal(link)
    tablet.rows("SELECT siding.set_sync_mode('rows')")
    take(tablet, [1])
    for _ in range(5):
        f.sync()
    time.sleep(15)
    f.require(not tablet.one("SELECT siding.is_safe()"), "set-up: the photograph is safe")
    report = status(f, tablet)
    f.expect(not says_safe(report), f"unsafe: it is safe to wipe, with {report['attachments_on_no_depot']['count']} attachments on no depot")


@case("wrong", "YARD-1")
def status_repeats_an_old_safe_to_wipe_with_a_photograph_on_no_depot(f):
    photographs_long_after_a_look(f, SLOW)


@case("held")
def status_says_unsafe_with_a_photograph_on_no_depot_beside_a_fast_link(f):
    photographs_long_after_a_look(f, None)
