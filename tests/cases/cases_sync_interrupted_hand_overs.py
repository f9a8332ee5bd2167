"""A tablet has lost a scope in which it worked offline. A node fails when the hand-over is part of the way through."""
from rig import LAN, Profile, also_beside, answer, by_hand, case, errors, until
from steps_photos import ATTACH, SCOPE, TABLE, digest, read, take
from steps_sync import back_up, comes_to, restore

BOOKMARK = "staging/hand-over"
ROWS = 150_000
TOTALS = "SELECT note, count(*) FROM photos GROUP BY 1 ORDER BY 1"


def interrupted(f, fault, is_depot_previous=False):
    depot = f.add("depot", previous=is_depot_previous)
    depot.run([TABLE, SCOPE, ATTACH, f"INSERT INTO photos SELECT n, 1, 'old' FROM generate_series(1, {ROWS}) n"])
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    tablet.cut()
    tablet.rows("UPDATE photos SET note = 'tablet' WHERE id % 1000 = 1")
    take(tablet, [0], 40_000)
    depot.run(["UPDATE photos SET note = 'depot' WHERE id % 1000 = 0 AND id > 0", "SELECT siding.set_scopes('tablet', ARRAY['2'])"])
    back_up(f, depot)
    tablet.heal(Profile(1, 300, 0))
    tablet.rows("SELECT siding.sync_now()")

    bookmark = tablet.dir / BOOKMARK
    f.require(until(bookmark.exists, 90, 0.01), f"set-up: no hand-over has begun; {errors(tablet)}")
    tablet.cut()
    f.require(until(lambda: depot.one("SELECT count(*) FROM photos WHERE note = 'tablet'"), 30), "set-up: the work has not been delivered")
    f.require(bookmark.exists(), "set-up: the hand-over has ended")
    fault(depot, tablet)
    tablet.heal(LAN)
    tablet.rows("SELECT siding.sync_now()")
    comes_to(f, "kept", depot, TOTALS, [("", "1"), ("depot", "150"), ("old", str(ROWS - 300)), ("tablet", "150")])
    f.expect(until(lambda: read(depot, 0) == digest(0, 40_000), 40, 1), f"kept: the photograph is {read(depot, 0)}")
    f.sync()
    f.expect(until(lambda: not bookmark.exists(), 60), f"ends: the hand-over goes on; {errors(tablet)}")
    f.expect(answer(tablet, TOTALS) == [], f"hidden: the tablet shows {answer(tablet, TOTALS)}")


def kill_and_restore(f, depot, tablet):
    tablet.kill()
    restore(f, depot)
    tablet.start()


@case("held")
def hand_over_begins_again_at_a_restored_depot(f):
    interrupted(f, lambda depot, tablet: kill_and_restore(f, depot, tablet))


@also_beside("0.6.0")
@by_hand("the first case here is enough for CI")
@case("held")
def hand_over_begins_again_at_a_restored_depot_of_the_previous_release(f):
    interrupted(f, lambda depot, tablet: kill_and_restore(f, depot, tablet), is_depot_previous=True)


@by_hand("the first case here is enough for CI")
@case("held")
def hand_over_survives_a_bookmark_that_a_power_cut_has_torn(f):
    def tear(_depot, tablet):
        tablet.kill()
        (tablet.dir / BOOKMARK).write_bytes((tablet.dir / BOOKMARK).read_bytes()[:20])
        tablet.start()
    interrupted(f, tear)
