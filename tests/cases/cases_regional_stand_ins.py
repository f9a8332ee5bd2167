"""Depots that cannot do their job yet, or any more."""
import os
import shutil

from rig import Profile, answer, case, until
from steps_retirement import revoke_after_a_backup
from steps_store import small_disk
from steps_sync import DEFECTS, TWO_DEFECTS, comes_to, founder, regional_depot


def revoke_the_office_beside_a_promoted_depot(f, is_promoted):
    office = founder(f, *DEFECTS, "INSERT INTO defects SELECT i, 2, md5(i::text) FROM generate_series(1, 50000) i", name="office")
    east = regional_depot(f, "east", office, [], (1,))
    f.settle()
    east.heal(Profile(0.1, 20, 0))
    if is_promoted:
        office.rows("SELECT siding.set_all_scopes('east')")
        f.require(until(lambda: east.rows("SELECT FROM siding.nodes WHERE name = 'east' AND scopes IS NULL"), 30), "set-up: it has not heard")
    state = revoke_after_a_backup(f, east, east, "office")
    east.heal(Profile(1000, 1, 0))
    f.note(state)
    if not state:
        comes_to(f, "last-copy-kept", east, "SELECT count(*) FROM defects", [("50000",)], 20)


@case("promise", "SUSPECT-1")
def last_full_depot_is_revoked_before_a_promoted_one_has_its_copy(f):
    revoke_the_office_beside_a_promoted_depot(f, True)


@case("held", "SUSPECT-1")
def last_full_depot_is_not_revoked_by_a_regional_one(f):
    revoke_the_office_beside_a_promoted_depot(f, False)


@case("promise", "SUSPECT-1")
def third_depot_counts_a_promoted_one_only_once_its_copy_is_in(f):
    office = founder(f, *DEFECTS, TWO_DEFECTS, name="office")
    east = regional_depot(f, "east", office, [], (1,))
    west = regional_depot(f, "west", office, [], (3,))
    f.settle()
    east.cut()
    office.rows("SELECT siding.set_all_scopes('east')")
    f.sync(west)
    f.require((state := west.state("SELECT siding.revoke('office')")) == "55000", f"last-copy-kept: the revocation gave {state}")
    east.heal()
    f.expect(until(lambda: not revoke_after_a_backup(f, west, east, "office"), 60), "revokes: refused although the copy is in")
    comes_to(f, "last-copy-kept", east, "SELECT count(*) FROM defects", [("2",)], 0)


def deliver_past_a_useless_depot(f, is_killed):
    office = f.add("office", start=False)
    office.flags = ["--advertise", f"127.0.0.1:{office.sync_port}"]
    office.enrol().run([*DEFECTS, TWO_DEFECTS])
    depot = f.add("depot", [office])
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    depot.stop()
    with small_disk(f, depot, 300) as disk:
        depot.start()
        f.settle()
        with open(disk / "other", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free)
        fill = "UPDATE defects SET note = (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 900)) WHERE id = 2"
        f.require(until(lambda: depot.state(fill) == "53100", 30, 0), "set-up: the depot still takes writes")
        if is_killed:
            depot.kill()
        tablet.rows("INSERT INTO defects SELECT i, 1, md5(i::text) FROM generate_series(100, 1099) i")
        f.expect(until(lambda: tablet.one("SELECT siding.reached_depot()"), 62, 0.5),
                 f"delivers: after 62 s the office has {office.one('SELECT count(*) FROM defects')} rows, and the tablet's peers are {answer(tablet, 'SELECT name, last_error FROM siding.peers')}")


@case("stuck", "SUSPECT-2")
def tablet_calls_no_stand_in_for_a_depot_with_a_full_disk(f):
    deliver_past_a_useless_depot(f, False)


@case("held", "SUSPECT-2")
def tablet_calls_a_stand_in_once_the_depot_with_a_full_disk_is_killed(f):
    deliver_past_a_useless_depot(f, True)
