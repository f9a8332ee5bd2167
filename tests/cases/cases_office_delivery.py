"""`delivered_through` on a full depot: it follows each node's work, and is never later than the truth."""
import datetime
import json
import random
import subprocess
import time
import urllib.request
import uuid

from fleet import free_port
from rig import answer, case, skewed, until
from steps_photos import ATTACH, SCOPE, TABLE, back_up, go_offline, restore, set_mode, take
from steps_region import head_office, regional, tablet_of
from steps_sync import listening

SCHEMA = [TABLE, SCOPE, ATTACH]
# It only bounds a failure.
PATIENCE = 90
# Long enough for a mark that should not move to have done so.
LOOK = 6


def through(office, node):
    """In seconds since 1970, or 0 if it is not known."""
    found = office.one("SELECT delivered_through FROM siding.nodes WHERE name = %s", [node.name])
    return found.timestamp() if isinstance(found, datetime.datetime) else 0


def write(node, key, region=1):
    """Returns a time just after the commit."""
    node.rows("INSERT INTO photos (id, region) VALUES (%s, %s)", [key, region])
    return time.time()


def passes(f, office, node, moment):
    has_passed = until(lambda: through(office, node) >= moment, PATIENCE, 0.3)
    f.require(has_passed, f"advances: {office.name} has {node.name} {moment - through(office, node):.1f} s before its work")
    f.expect(through(office, node) <= time.time(), f"not-late: {node.name} has delivered the future")


def stays_before(f, office, node, moment):
    f.expect(not until(lambda: through(office, node) >= moment, LOOK, 0.3), f"not-late: {office.name} says that {node.name} has delivered")


def follows_rows_and_attachments(f, office, tablet):
    passes(f, office, tablet, write(tablet, 1))
    tablet.cut()
    written = write(tablet, 2)
    stays_before(f, office, tablet, written)
    set_mode(tablet, "rows")
    take(tablet, [3])
    taken = time.time()
    tablet.heal()
    tablet.rows("SELECT siding.sync_now()")
    f.require(until(lambda: office.one("SELECT count(*) FROM photos") == 3, PATIENCE), "set-up: the rows have not come")
    stays_before(f, office, tablet, taken)
    set_mode(tablet, "all")
    passes(f, office, tablet, taken)


@case("held")
def office_follows_a_tablet_of_a_regional_depot(f):
    """The tablet's clock is a day ahead, and its depot's an hour."""
    office = head_office(f, *SCHEMA)
    second = f.add("second", [office])
    hub = regional(f, "hub", office, [1])
    tablet = tablet_of(f, "tablet", office, [hub], [1])
    for node, skew in [(hub, 3600), (tablet, 86_400)]:
        node.stop()
        node.env = skewed(skew)
        node.start()
    follows_rows_and_attachments(f, second, tablet)
    f.expect(through(tablet, hub) == through(hub, tablet) == 0, "only full depots: another node has a time")


@case("held")
def office_follows_a_tablet_of_the_previous_release(f):
    """It goes on once the tablet is too old to be sent anything."""
    f.adds_previous = "0.6.0"
    office = head_office(f, *SCHEMA)
    hub = regional(f, "hub", office, [1])
    tablet = tablet_of(f, "tablet", office, [hub], [1])
    office.upgrade()
    hub.upgrade()
    follows_rows_and_attachments(f, office, tablet)
    office.rows("SELECT siding.enable_feature(name) FROM siding.features")
    f.require(until(lambda: "upgraded" in str(answer(tablet, "SELECT last_error FROM siding.peers")), PATIENCE), "set-up: it is not too old")
    passes(f, office, tablet, write(tablet, 4))
    versions = answer(office, "SELECT version FROM siding.nodes WHERE name = 'tablet'")
    f.expect(versions == [("0.6.0",)], f"version: {versions}")


@case("held")
def office_that_keeps_no_attachments_goes_by_a_keeper(f):
    keeper = head_office(f, *SCHEMA)
    office = f.add("limited", [keeper], flags=["--attachments-mb", "1"])
    follows_rows_and_attachments(f, office, f.add("tablet", [office], (1,)))


@case("held")
def tablet_with_two_regions_has_delivered_once_both_depots_have_passed_it_on(f):
    """The second depot is cut off and not stopped, or the tablet would reach the office through a tunnel."""
    office = f.add("office")
    office.run(SCHEMA)
    first, second = (regional(f, name, office, [region], advertises=False) for name, region in [("first", 1), ("second", 2)])
    tablet = tablet_of(f, "tablet", office, [first, second], [1, 2])
    passes(f, office, tablet, write(tablet, 1))
    second.cut()
    written = write(tablet, 2, region=2)
    write(tablet, 3)
    stays_before(f, office, tablet, written)
    f.expect(office.rows("SELECT id FROM photos WHERE region = 2") == [], "set-up: the row has found another way")
    second.heal()
    passes(f, office, tablet, written)


@case("held")
def tablet_that_calls_only_a_mate_is_followed(f):
    office = head_office(f, *SCHEMA)
    mate = listening(f, "mate", [office], (1,))
    tablet = tablet_of(f, "tablet", office, [mate], [1])
    passes(f, office, tablet, write(tablet, 1))
    mate.cut()
    written = write(tablet, 2)
    stays_before(f, office, tablet, written)
    mate.heal()
    passes(f, office, tablet, written)


@case("held")
def reassigned_tablet_has_not_delivered_until_it_has_handed_over(f):
    office = head_office(f, *SCHEMA)
    tablet = f.add("tablet", [office], (1,))
    delivered = write(tablet, 1)
    passes(f, office, tablet, delivered)
    go_offline(tablet)
    written = write(tablet, 2)
    office.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    f.expect(delivered <= through(office, tablet) < written, "kept: the change of scopes has moved the time")
    tablet.heal()
    passes(f, office, tablet, written)
    f.expect(office.one("SELECT count(*) FROM photos") == 2, "not-late: the row of the old scope has not come")


@case("held")
def time_outlasts_a_restart_and_not_a_restore(f):
    office, tablet = f.pair(*SCHEMA)
    back_up(f, office)
    written = write(tablet, 1)
    passes(f, office, tablet, written)
    tablet.stop()
    office.stop()
    office.start()
    f.expect(through(office, tablet) >= written, "kept: a restart has lost the time")
    restore(f, office)
    stays_before(f, office, tablet, written)
    tablet.start()
    passes(f, office, tablet, written)


def set_back_while_stopped(f, node, has_rebooted):
    """The stop is longer than the step, so the clock never reads less than it has."""
    node.stop()
    time.sleep(6)
    node.env = skewed(0)
    if has_rebooted:
        (f.dir / "boot").write_text(str(uuid.uuid4()))
        node.env["SHIM_BOOT_ID"] = str(f.dir / "boot")


def passes_on_a_time_after_its_clock_was_set_back(f, has_rebooted):
    office = head_office(f, *SCHEMA)
    hub = regional(f, "hub", office, [1])
    tablet = tablet_of(f, "tablet", office, [hub], [1])
    hub.stop()
    hub.env = skewed(5)
    hub.start()
    passes(f, office, tablet, write(tablet, 1))
    office.stop()
    delivered = write(tablet, 2)
    time.sleep(4)
    tablet.cut()
    written = write(tablet, 3)
    tablet.stop()
    set_back_while_stopped(f, hub, has_rebooted)
    hub.start(wait=False)
    office.start()
    passes(f, office, tablet, delivered - 2)
    stays_before(f, office, tablet, written)


@case("wrong")
def clock_that_is_set_back_during_a_stop_makes_no_time_late(f):
    passes_on_a_time_after_its_clock_was_set_back(f, has_rebooted=False)


@case("wrong")
def clock_that_is_set_back_during_a_reboot_makes_no_time_late(f):
    passes_on_a_time_after_its_clock_was_set_back(f, has_rebooted=True)


@case("wrong")
def only_depot_dates_its_times_by_a_tablet_after_a_reboot(f):
    office, away = f.pair(*SCHEMA)
    present = f.add("present", [office], (1,))
    office.stop()
    office.env = skewed(5)
    office.start()
    delivered = write(away, 1)
    for tablet in away, present:
        tablet.rows("SELECT siding.sync_now()")
        f.require(until(lambda: through(office, tablet) >= delivered + 5, PATIENCE), "advances: not after the restart")  # noqa: B023
    away.cut()
    present.cut()
    written = write(away, 2)
    set_back_while_stopped(f, office, has_rebooted=True)
    f.expect(through(office.start(), away) < written, "not-late: before it has met a peer")
    present.heal()
    present.rows("SELECT siding.sync_now()")
    f.expect(until(lambda: through(office, away), PATIENCE), "kept: a reboot has lost the time")
    f.expect(through(office, away) < written, "not-late: after it has met a peer")


@case("wrong")
def office_that_misses_its_keepers_restore_takes_the_time_back(f):
    keeper = head_office(f, *SCHEMA)
    office = f.add("limited", [keeper], flags=["--attachments-mb", "1"])
    tablet = f.add("tablet", [keeper], (1,))
    back_up(f, keeper)
    take(tablet, [1])
    taken = time.time()
    passes(f, office, tablet, taken)
    tablet.stop()
    office.stop()
    restore(f, keeper)
    keeper.stop()
    keeper.start()
    office.start()
    f.sync(office)
    f.require(keeper.rows("SELECT is_local FROM siding.attachments") == [(False,)], "set-up: the keeper has the file")
    stays_before(f, office, tablet, taken)
    tablet.start()
    passes(f, office, tablet, taken)


@case("held")
def status_and_metrics_find_the_tablets_that_have_not_delivered(f):
    port = free_port()
    office = head_office(f, *SCHEMA, flags=["--http-listen", f"127.0.0.1:{port}"])
    away, present = (f.add(name, [office], (1,)) for name in ("away", "present"))
    passes(f, office, away, write(away, 1))
    away.stop()
    office.stop()
    office.env = skewed(3 * 86_400)
    office.start()
    f.require(until(lambda: through(office, present) > time.time() + 86_400, PATIENCE), "advances: not after the restart")

    def get(path):
        return urllib.request.urlopen(f"http://127.0.0.1:{port}{path}").read().decode()
    for days, names in [(0, ["away", "present"]), (2, ["away"]), (4, [])]:
        found = [node["name"] for node in json.loads(get(f"/status.json?undelivered_days={days}"))["nodes"]["list"]]
        f.expect(found == names, f"listed: {found} for {days} days")
    text = subprocess.run(f.command("status", "--data", office.dir, "--undelivered-days", 2), capture_output=True, text=True).stdout
    for shown in [text, get("/?undelivered_days=2")]:
        f.expect("away" in shown and "present" not in shown.split("Fleet")[-1] and "3 days ago" in shown, f"shown: {shown[-600:]}")
    f.expect("present" in get("/?undelivered_days=&show=delivery"), "shown: an empty field hides nodes")
    line = f'siding_peer_delivered_through_timestamp_seconds{{peer="away"}} {int(through(office, away))}\n'
    f.expect(line in get("/metrics"), f"metric: no {line}")


@case("held")
def random_faults_never_make_the_time_too_late(f):
    """After each step, each full depot must have every row and attachment that was written before the time that it gives."""
    rng, work = random.Random(f.opts.seed), []
    office = head_office(f, *SCHEMA)
    second = f.add("second", [office])
    hubs = [regional(f, f"hub-{region}", office, [region]) for region in (1, 2)]
    tablets = [tablet_of(f, "one", office, hubs[:1], [1]), tablet_of(f, "both", office, hubs, [1, 2]), tablet_of(f, "direct", office, [second], [2])]
    f.settle()
    back_up(f, second)

    def check():
        for depot in (office, second):
            times = {tablet.name: through(depot, tablet) for tablet in tablets}
            here = {key for key, in depot.rows(
                "SELECT id FROM photos WHERE _row_id NOT IN (SELECT row_id FROM siding.attachments WHERE NOT is_local)")}
            missing = [(name, key) for name, key, moment in work if moment < times[name] and key not in here]
            f.require(not missing, f"not-late: {depot.name} lacks {missing}")

    for key in range(60):
        tablet, draw = rng.choice(tablets), rng.random()
        if draw < 0.3:
            work.append((tablet.name, key, write(tablet, key, rng.choice(tablet.scopes))))
        elif draw < 0.55:
            take(tablet, [key], region=rng.choice(tablet.scopes))
            work.append((tablet.name, key, time.time()))
        elif draw < 0.8:
            node = rng.choice([second, *hubs, *tablets])
            node.cut() if rng.random() < 0.35 else (node.heal(), node.rows("SELECT siding.sync_now()"))
        elif draw < 0.9:
            set_mode(tablet, rng.choice(["all", "rows"]))
        elif draw < 0.97:
            node = rng.choice([office, *hubs, *tablets])
            node.kill()
            node.start()
        else:
            second.heal()
            restore(f, second)
        time.sleep(rng.random() / 2)
        check()
    for node in f.nodes:
        node.heal()
        set_mode(node, "all")
    for name, moment in {name: moment for name, _, moment in work}.items():
        for depot in (office, second):
            passes(f, depot, next(it for it in tablets if it.name == name), moment)
    check()
