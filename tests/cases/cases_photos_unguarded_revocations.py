"""A depot is revoked without force, on a depot whose status has no warning, while it has the only copy of something."""
import json
import shutil
import time

from cases_photos_retired_keepers import PHOTOS, is_refused, old_and_new
from rig import LAN, Profile, case, until
from steps_photos import ATTACH, MB, SCOPE, TABLE, back_up, count, delivered, files, forget_damage, local, siding, take
from steps_retirement import revoke_after_a_backup
from steps_sync import founder, regional_depot

SLOW = Profile(1, 20, 0)


def warns(f, node):
    return until(lambda: json.loads(siding(f, "status", "--json", "--data", node.dir).stdout)["warnings"], 5, 0.5)


def revoke_on_a_regional_depot(f, flags):
    old, new = old_and_new(f, PHOTOS)
    regional = regional_depot(f, "regional", old, [], (2,), flags)
    take(old, [100], region=2)
    f.settle()
    f.require(until(lambda: regional.state("SELECT md5(jpeg) FROM photos") is None and not warns(f, regional), 60), "set-up: it warns")
    is_refused(f, regional, new)


@case("loss", "TOOLS-401")
def keeper_of_another_scope_revokes_the_last_keeper(f):
    revoke_on_a_regional_depot(f, [])


@case("held", "TOOLS-401")
def depot_of_another_scope_that_is_no_keeper_spares_the_last_keeper(f):
    revoke_on_a_regional_depot(f, ["--attachments-mb", "1"])


def retire_both(f, *statements):
    first = founder(f, TABLE, SCOPE, ATTACH, name="first")
    second = f.add("second", [first])
    take(first, PHOTOS, MB)
    assert until(lambda: local(second) == len(PHOTOS), 60)
    new = f.add("new", [first, second], start=False)
    new.heal(SLOW)
    new.enrol()
    f.settle()
    for statement in statements:
        time.sleep(3)
        back_up(f, new)
        state = new.state(statement)
    f.expect(state == "55000", f"kept: the revocation gave {state}, and the only keeper left has {local(new)} of {len(PHOTOS)} photographs")


@case("loss", "TOOLS-402")
def two_keepers_that_one_statement_revokes_vouch_for_each_other(f):
    retire_both(f, "SELECT siding.revoke(name) FROM siding.nodes WHERE name <> 'new'")


@case("held", "TOOLS-402")
def second_of_two_keepers_that_are_revoked_in_turn_is_spared(f):
    retire_both(f, "SELECT siding.revoke('first')", "SELECT siding.revoke('second')")


def retire_while_rows_cross(f, profile):
    """The values are no attachments, so each row waits for its bytes."""
    old = founder(f, TABLE, SCOPE, name="old")
    tablet = f.add("tablet", [old], (1,))
    new = f.add("new", [old])
    f.settle()
    new.heal(profile)
    take(tablet, PHOTOS, MB)
    assert until(lambda: delivered(tablet), 60)
    tablet.stop()
    old.rows("SELECT siding.revoke('tablet')")
    if not warns(f, new) and revoke_after_a_backup(f, new, new) is None:
        new.heal(LAN)
        f.expect(until(lambda: count(new) == len(PHOTOS), 20), f"kept: the only node left has {count(new)} of {len(PHOTOS)} delivered rows")


@case("loss", "TOOLS-403")
def depot_is_revoked_while_its_successor_is_receiving_its_rows(f):
    retire_while_rows_cross(f, SLOW)


@case("held", "TOOLS-403")
def depot_is_revoked_once_its_successor_has_its_rows(f):
    retire_while_rows_cross(f, LAN)


def switch_off_and_revoke(f, earlier, later):
    old, new = old_and_new(f, earlier)
    take(old, later, MB)
    f.sync()
    old.stop()
    assert until(lambda: not new.rows("SELECT 1 FROM siding.peers WHERE connected"), 60)
    if not warns(f, new):
        is_refused(f, new, new)


@case("loss", "TOOLS-404")
def successor_has_no_warning_of_later_photographs_that_only_the_old_depot_has(f):
    switch_off_and_revoke(f, [], PHOTOS)


@case("held", "TOOLS-404")
def successor_warns_of_earlier_photographs_that_only_the_old_depot_has(f):
    switch_off_and_revoke(f, PHOTOS, [])


def seed_without_the_values(f, *rules):
    """Only the backup's file is carried to the new machine, which is left to fetch the large values."""
    old = founder(f, TABLE, SCOPE, *rules, name="old")
    take(old, PHOTOS, MB)
    assert back_up(f, old).returncode == 0
    shutil.rmtree(f.dir / "nightly.backup.blobs")
    new = f.add("new", [old], start=False)
    assert siding(f, "restore", "--as-seed", "--skip-missing", "--data", new.dir, f.dir / "nightly.backup").returncode == 0
    new.invite = old.one("SELECT siding.create_invite()")
    new.heal(SLOW)
    has_warned, state = bool(warns(f, new.start())), revoke_after_a_backup(f, new, new)
    f.expect(state == "55000", f"kept: warned {has_warned}, the revocation gave {state}, and the only node left has {len(files(new))} files")
    forget_damage(f)


@case("loss", "TOOLS-406")
def depot_is_revoked_while_its_successor_is_fetching_ordinary_values(f):
    seed_without_the_values(f)


@case("held", "TOOLS-406")
def depot_is_spared_while_its_seeded_successor_is_fetching_attachments(f):
    seed_without_the_values(f, ATTACH)
