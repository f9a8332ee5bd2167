"""The link fails for a while, just as siding.revoke waits for the old depot's backlog."""
import threading

from rig import Profile, case
from steps_photos import MB, SCOPE, TABLE, count, take
from steps_retirement import revoke_after_a_backup
from steps_sync import founder


def revoke_during_a_backlog(f, is_cut):
    old = founder(f, TABLE, SCOPE, name="old")
    new = f.add("new", [old])
    f.settle()
    new.heal(Profile(1, 20, 0))
    take(old, range(10), MB)
    f.require(not new.sync(3), "set-up: there is no backlog")
    outage = threading.Timer(2, new.cut if is_cut else lambda: None)
    outage.start()
    state = revoke_after_a_backup(f, new, new)
    outage.join()
    f.expect(state == "55000", f"kept: the revocation gave {state}, and the only node left has {count(new)} of 10 rows")


@case("loss", "CORE-436")
def depot_is_spared_if_the_link_fails_while_its_backlog_is_awaited(f):
    revoke_during_a_backlog(f, True)


@case("held", "CORE-436")
def depot_is_spared_while_its_backlog_keeps_coming(f):
    revoke_during_a_backlog(f, False)
