"""What a fold announces, and what `VACUUM FULL` leaves."""
import time

from rig import case, connect, until
from steps_store import READINGS, insert, log


def notifications_of_a_lone_node(f, rows):
    depot = f.add("depot")
    depot.run([*READINGS, insert(1, rows)])
    with connect(depot.port) as listener, connect(depot.port) as conn:
        listener.execute("LISTEN siding_merges")
        end = time.monotonic() + 10
        while time.monotonic() < end:
            for first in range(1, rows, 100):
                conn.execute(f"UPDATE readings SET mm = mm + 1 WHERE id BETWEEN {first} AND {first + 99}")
        heard = [it.payload for it in listener.notifies(timeout=1)]
    f.expect(not heard, f"own-writes-are-silent: a node that has never had a peer announced {len(heard)} merges, into {set(heard)}")


@case("promise", "STRATA-4")
def fold_beside_a_nodes_own_commits_is_announced_as_a_merge(f):
    """One client of a lone node keeps updating 1,000 rows."""
    notifications_of_a_lone_node(f, 1000)


@case("held")
def own_commits_of_too_few_rows_to_fold_announce_no_merge(f):
    """The same with 400 rows."""
    notifications_of_a_lone_node(f, 400)


def erase_beside_an_absent_tablet(f, leave):
    secret = "Zq7-Wilma-Quoxley-4417-xW"
    depot, tablet = f.pair(*READINGS, insert(1, 20_000), f"INSERT INTO readings VALUES (0, 2, 0, '{secret}')", flags=["--history-days", "0"])
    leave(tablet)
    f.require(until(lambda: "disconnected" in log(depot).split("connected peer")[-1], 20), "set-up: the depot has not missed the tablet")
    depot.run(["UPDATE readings SET note = NULL WHERE id = 0", "VACUUM FULL"])

    def holders():
        return [path.name for path in (depot.dir / "rows").iterdir() if secret[4:].encode() in path.read_bytes()]

    f.expect(not holders(), f"erased: VACUUM FULL has succeeded, and the value is in {holders()}")
    tablet.heal() if tablet.proc.returncode is None else tablet.start()
    f.sync()
    time.sleep(20)
    f.expect(not holders(), f"erased-later: the tablet is back and in sync, and the value is still in {holders()}")


@case("hole", "STRATA-6")
def vacuum_full_keeps_a_value_if_some_tablet_has_just_lost_its_link(f):
    """The value is of a scope that the tablet does not hold."""
    erase_beside_an_absent_tablet(f, lambda tablet: tablet.cut())


@case("held")
def vacuum_full_erases_a_value_if_that_tablet_has_said_goodbye(f):
    """The same, but the tablet is stopped."""
    erase_beside_an_absent_tablet(f, lambda tablet: tablet.stop())
