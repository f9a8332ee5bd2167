"""What reached_depot() says of a commit's number after a repair."""
from rig import case, until
from steps_photos import delivered, go_offline
from steps_store import READINGS, flip


def crash_offline(f, spoilt):
    depot, tablet = f.pair(*READINGS)
    go_offline(tablet)
    numbers = {}
    for key in range(5):
        tablet.rows(f"INSERT INTO readings VALUES ({key}, 1, 0, 'reading-{key}')")
        numbers[key] = tablet.one("SELECT siding.last_commit()")
    tablet.kill()
    if spoilt:
        logs = [path for path in (tablet.dir / "rows").glob("*.log") if spoilt in path.read_bytes()]
        f.require(logs, "set-up: the commit is in no log")
        flip(logs[0], logs[0].read_bytes().find(spoilt))
    tablet.heal()
    tablet.start()
    f.sync()
    until(lambda: delivered(tablet), 10)
    safe = {key for key, number in numbers.items() if tablet.one(f"SELECT siding.reached_depot({number})")}
    arrived = {key for key, in depot.rows("SELECT id FROM readings")}
    f.expect(safe <= arrived, f"reached_depot: it is true for the commits of the rows {safe}, and the depot has {arrived}")


@case("wrong", "TOOLS-201")
def reached_depot_is_true_of_a_commit_that_damage_has_destroyed(f):
    """One bit of the log takes the third of five unsent commits."""
    crash_offline(f, b"reading-2")


@case("held")
def reached_depot_is_right_about_each_commit_after_a_crash(f):
    crash_offline(f, None)
