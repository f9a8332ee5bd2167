"""The old depot is given other scopes while its successor still fetches the photographs."""
from cases_photos_retired_keepers import PHOTOS, is_refused, old_and_new
from rig import LAN, case, listed, until
from steps_photos import PROMPT, local, set_mode
from steps_retirement import revoke_after_a_backup
from steps_strict import restart
from steps_sync import back_up


def narrow_the_old_depot(f, is_revoked):
    old, new = old_and_new(f, PHOTOS)
    f.sync()
    back_up(f, new)  # Or the scope would only be hidden.
    new.rows("SELECT siding.set_scopes('old', ARRAY['2'])")
    f.require(until(lambda: not old.one("SELECT count(*) FROM photos"), 60), "set-up: the old depot keeps its rows")
    old.stop()
    old.flags = [*old.flags, *PROMPT]
    old.start()
    f.sync()
    state = revoke_after_a_backup(f, new, new) if is_revoked else "no call"
    new.heal(LAN)
    until(lambda: local(new) == len(PHOTOS) or listed(new), 30)
    f.expect(local(new) == len(PHOTOS), f"kept: the revocation gave {state}, and {len(listed(new))} photographs are listed as lost")


@case("loss", "TOOLS-304")
def depot_that_still_hands_over_a_former_scopes_photographs_is_spared(f):
    narrow_the_old_depot(f, is_revoked=True)


@case("held", "TOOLS-304")
def depot_hands_over_a_former_scopes_photographs(f):
    narrow_the_old_depot(f, is_revoked=False)


@case("loss", "TOOLS-304")
def successor_that_syncs_only_rows_spares_a_keeper_with_other_scopes(f):
    old, new = old_and_new(f, PHOTOS)
    set_mode(new, "rows")
    f.sync()
    back_up(f, new)  # Or the scope would only be hidden.
    new.rows("SELECT siding.set_scopes('old', ARRAY['2'])")
    f.require(until(lambda: not old.one("SELECT count(*) FROM photos"), 60), "set-up: the old depot keeps its rows")
    set_mode(old, "rows")
    restart(new)
    f.sync()
    is_refused(f, new, new)
