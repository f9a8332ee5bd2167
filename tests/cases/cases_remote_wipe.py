"""siding.revoke(name, wipe => true)."""
import random
import shutil

from cases_delivery import add_hub
from cases_releases import ENABLE, PATIENCE, SCHEMA, comes_to, upgrade
from rig import LAN, answer, case, errors, until
from steps_photos import count, go_offline, take
from steps_region import calls, head_office, regional, tablet_of
from steps_store import log

WIPE = "SELECT siding.revoke('tablet', wipe => true)"
SHUT_OUT = "SELECT name FROM siding.nodes WHERE shut_out IS NOT NULL"


def is_wiped(f, node):
    f.require(until(lambda: node.proc.poll() is not None, PATIENCE), f"wiped: it runs on; {errors(node)}")
    left = [it.name for it in node.dir.iterdir()]
    f.expect(left == ["WIPED"] and node.proc.returncode != 0, f"wiped: {left} are left")
    f.expect("its data is erased" in log(node)[-400:], f"says so: {log(node)[-400:]}")


def is_only_revoked(f, node, rows):
    f.expect(until(lambda: "revoked" in str(errors(node)), PATIENCE), f"revoked: {errors(node)}")
    f.expect(count(node) == rows and not (node.dir / "WIPED").exists(), "spared: it is wiped")


@case("held")
def connected_tablet_is_wiped_and_stays_so(f):
    depot, tablet = f.pair(*SCHEMA)
    take(tablet, [1])
    f.expect(tablet.state("SELECT siding.revoke('depot', wipe => true)") == "42501", "only a depot: a tablet may")
    depot.rows(WIPE)
    is_wiped(f, tablet)
    tablet.start(wait=False)
    is_wiped(f, tablet)
    tablet.enrol()
    f.sync()
    f.sound()


@case("held")
def wipe_may_follow_a_revocation_and_reaches_a_tablet_through_a_mate(f):
    """The depot that orders it has joined since the tablet last synced."""
    depot = f.add("depot")
    depot.run(SCHEMA)
    mate = add_hub(f, "mate", depot, [depot], (1,))
    tablet = tablet_of(f, "tablet", depot, [mate], [1])
    take(tablet, [1])
    f.settle()
    depot.rows("SELECT siding.revoke('tablet')")
    is_only_revoked(f, tablet, 1)
    tablet.stop()
    newer = f.add("newer", [depot])
    newer.rows(WIPE)
    f.sync(newer, mate)
    tablet.start(wait=False)
    is_wiped(f, tablet)
    f.sound()


@case("held")
def tablet_that_is_too_old_is_wiped(f):
    depot, tablet = f.pair(*SCHEMA)
    upgrade(depot)
    depot.rows(ENABLE)
    f.expect(until(lambda: "must be upgraded" in str(errors(tablet)), PATIENCE), f"too old: {errors(tablet)}")
    depot.rows(WIPE)
    is_wiped(f, tablet)


@case("held")
def regional_depot_that_is_too_old_passes_a_wipe_on(f):
    office = head_office(f, *SCHEMA)
    north = regional(f, "north", office, [1])
    tablet = tablet_of(f, "tablet", office, [north], [1])
    f.settle()
    tablet.stop()
    upgrade(office)
    office.run([ENABLE, WIPE])
    comes_to(f, north, SHUT_OUT, [("tablet",)])
    office.stop()
    north.stop()
    north.start()
    tablet.start(wait=False)
    is_wiped(f, tablet)


@case("held")
def only_a_full_depot_wipes_a_depot(f):
    office = head_office(f, *SCHEMA)
    north, south = (regional(f, name, office, [1]) for name in ("north", "south"))
    tablet = tablet_of(f, "tablet", office, [north], [1])
    f.settle()
    wipe_south = "SELECT siding.revoke('south', force => true, wipe => true)"
    f.expect(north.state(wipe_south) == "42501" and answer(north, SHUT_OUT) == [], f"refused: {answer(north, SHUT_OUT)}")
    north.rows(WIPE)
    is_wiped(f, tablet)
    office.rows(wipe_south)
    is_wiped(f, south)
    f.sound()


@case("held")
def order_of_a_depot_that_has_been_revoked_wipes_nothing(f):
    """A thief uses a regional depot against a tablet that is away. The tablet joins again, and delivers its work."""
    office = head_office(f, *SCHEMA)
    stolen = regional(f, "stolen", office, [1])
    tablet = tablet_of(f, "tablet", office, [office], [1])
    f.settle()
    go_offline(tablet)
    take(tablet, [1])
    stolen.rows(WIPE)
    comes_to(f, office, SHUT_OUT, [("tablet",)])
    office.rows("SELECT siding.revoke('stolen', force => true)")
    stolen.stop()
    tablet.heal(LAN)
    is_only_revoked(f, tablet, 1)
    tablet.stop()
    tablet.invite = office.one("SELECT siding.create_invite('{1}')")
    calls(f, tablet, office).start()
    comes_to(f, office, "SELECT count(*) FROM photos", [("1",)])
    f.sound()


@case("held")
def wipe_goes_on_after_a_crash(f):
    """The tablet is killed as soon as it has heard, and never hears again. Then the same with any part of its files gone."""
    rng = random.Random(f.opts.seed)
    depot, tablet = f.pair(*SCHEMA)
    take(tablet, range(40), size=70_000)
    tablet.stop()
    shutil.copytree(tablet.dir, whole := f.dir / "whole")
    depot.rows(WIPE)
    tablet.start(wait=False)
    f.require(until(lambda: (tablet.dir / "WIPED").exists(), PATIENCE, 0.0005), "heard: never")
    tablet.proc.kill()
    tablet.proc.wait()
    depot.stop()
    for share in (None, 0, 0.1, 0.5, 0.9):
        if share is not None:
            shutil.copytree(whole, tablet.dir, dirs_exist_ok=True)
            for path in sorted(tablet.dir.rglob("*")):
                if path.is_file() and path.name != "WIPED" and rng.random() < share:
                    path.unlink()
        tablet.start(wait=False)
        is_wiped(f, tablet)
