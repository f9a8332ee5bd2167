"""The tablet's own depot keeps no attachments. The only keeper, which is behind it, loses them, and the tablet still has its copies."""
import time

from rig import Profile, case, until
from steps_photos import ATTACH, MB, SCOPE, TABLE, back_up, delivered, local, read, restore, siding, take
from steps_sync import founder


def let_go(f, calls_keeper):
    """The keeper and its later backup have the tablet's 21 photographs, of which 20 fit in the tablet's cache."""
    depot = founder(f, TABLE, SCOPE, ATTACH, flags=["--attachments-mb", "0"])
    keeper = f.add("keeper", [depot])
    tablet = f.add("tablet", [depot, keeper] if calls_keeper else [depot], (1,), ["--attachments-mb", "20"])
    f.settle()
    assert back_up(f, keeper).returncode == 0
    take(tablet, range(21), MB)
    assert until(lambda: delivered(tablet), 60)
    assert siding(f, "backup", "--data", keeper.dir, f.dir / "later.backup").returncode == 0
    assert until(lambda: local(tablet) == 20, 60)
    f.sync()
    return depot, keeper, tablet


def lose_the_keeper(f, calls_keeper):
    depot, keeper, tablet = let_go(f, calls_keeper)
    keeper.kill()
    depot.rows("SELECT siding.revoke('keeper', force => true)")
    assert until(lambda: tablet.rows("SELECT 1 FROM siding.nodes WHERE shut_out IS NOT NULL"), 60)
    return tablet


def restore_the_keeper(f, calls_keeper):
    _, keeper, tablet = let_go(f, calls_keeper)
    tablet.heal(Profile(1, 20, 0))
    keeper.heal(Profile(1, 20, 0))
    restore(f, keeper)
    f.sync()
    return tablet


def owes_them_again(f, tablet):
    f.expect(until(lambda: not delivered(tablet), 20), "reached_depot: it is true, although no depot has the tablet's photographs")


@case("loss", "TOOLS-409")
def reached_depot_counts_a_revoked_keeper_that_the_tablet_never_met(f):
    owes_them_again(f, lose_the_keeper(f, calls_keeper=False))


@case("held", "TOOLS-409")
def reached_depot_forgets_a_revoked_keeper_that_the_tablet_has_met(f):
    owes_them_again(f, lose_the_keeper(f, calls_keeper=True))


@case("loss", "TOOLS-410")
def reached_depot_counts_a_restored_keeper_that_the_tablet_never_met(f):
    owes_them_again(f, restore_the_keeper(f, calls_keeper=False))


@case("held", "TOOLS-410")
def reached_depot_doubts_a_restored_keeper_that_the_tablet_calls(f):
    owes_them_again(f, restore_the_keeper(f, calls_keeper=True))


def look_at_other_photographs(f, asks):
    tablet = lose_the_keeper(f, calls_keeper=True)
    time.sleep(12)
    if asks:
        owes_them_again(f, tablet)
    take(tablet.peers[0], range(100, 110), MB)
    assert until(lambda: tablet.rows("SELECT 1 FROM photos WHERE id = 109"), 60)
    tablet.rows("SELECT md5(jpeg) FROM photos WHERE id >= 100")
    time.sleep(5)
    kept = sum(isinstance(read(tablet, row), list) for row in range(21))
    f.expect(kept >= 20, f"kept: the tablet knew that the only keeper was revoked, and {kept} of its 20 photographs are left")


@case("loss", "TOOLS-411")
def author_evicts_the_last_copies_after_it_has_heard_that_their_keeper_is_revoked(f):
    look_at_other_photographs(f, asks=False)


@case("held", "TOOLS-411")
def author_keeps_the_last_copies_once_a_client_has_called_reached_depot(f):
    look_at_other_photographs(f, asks=True)
