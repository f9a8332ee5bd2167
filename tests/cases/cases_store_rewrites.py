"""A depot whose tablet keeps rewriting every row."""
from rig import by_hand, case
from steps_store import READINGS, insert, log, small_disk
from steps_sync import founder


@by_hand("it takes minutes")
@case("stuck", "LEFT-18")
def large_merges_restart_a_depot_on_a_disk_of_the_recommended_size(f):
    """The database settles at about 33 MB."""
    depot = founder(f, *READINGS, insert(1, 200_000), flags=["--history-days", "0"])
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    depot.stop()
    with small_disk(f, depot, 132):
        depot.start()
        for number in range(30):
            tablet.rows(f"UPDATE readings SET note = md5(id || '{number}')")
            f.require("restarting" not in log(depot), f"stays-up: it restarts after {number + 1} updates")
