"""All that nodes send crosses between this release and the previous one's own program, in both directions."""
import random
import time

from cases_delivery import add_hub
from cases_releases import ENABLE_ALL
from cases_safety import becomes_safe
from cases_sync_urgent import BACKLOG, CRAWLING, URGENT
from rig import LAN, Profile, also_beside, answer, case, connect, errors, until
from steps_photos import ATTACH, SCOPE, TABLE, delivered, digest, go_offline, read, take
from steps_region import head_office, regional, tablet_of
from steps_store import log
from steps_sync import DEFECTS, bulk, comes_to, founder, leave, listening, siding

SCHEMA = [*DEFECTS, TABLE, SCOPE, ATTACH]
COUNT = "SELECT count(*) FROM defects"
# It only bounds a failure.
PATIENCE = 60


def upgrade(f, *names):
    """The other nodes stay as they are."""
    for node in f.nodes:
        if node.name in names:
            node.upgrade()
    f.settle()


def end_alike(f, may_repair=False):
    """With no fault, the releases come to the same fingerprints by themselves."""
    f.sync()
    f.agree(f.nodes, ["SELECT siding.fingerprint('1')"])
    f.agree([node for node in f.nodes if not node.scopes], ["SELECT siding.fingerprint()"])
    for node in f.nodes:
        f.expect(may_repair or "repairing" not in log(node), f"no repair: {node.name} has needed one")


def relays(f, upgraded):
    """Each tablet's backlog reaches a mate of the other release, in the frames that it came in."""
    f.adds_previous = True
    depot = founder(f, *SCHEMA, flags=["--log", "info,siding_sync::fanout=debug"])
    tablets = [f.add(name, [depot], (1,)) for name in ("old", "new")]
    upgrade(f, "new", *upgraded)
    for number, tablet in enumerate(tablets):
        tablet.cut()
        tablet.rows(bulk(1, 30_000, first=30_000 * number))
        tablet.heal()
        for mate in tablets:
            comes_to(f, "relayed", mate, COUNT, [(str(30_000 * (number + 1)),)])
        f.expect(log(depot).count("is_relayed=true") > number, "set-up: the depot has kept no relay")
    end_alike(f)


@also_beside("0.6.0")
@case("held")
def todays_depot_relays_between_releases(f):
    relays(f, ["depot"])


@also_beside("0.6.0")
@case("held")
def previous_depot_relays_between_releases(f):
    relays(f, [])


def held_batch(f, upgraded):
    """A mate brings half of a transaction and a backlog. Neither depot shows any of it until the other half has come."""
    f.adds_previous = True
    depot = founder(f, *SCHEMA)
    second = f.add("second", [depot])
    mate = listening(f, "mate", [depot], (1,))
    writer = f.add("writer", [depot, mate], (1, 2))
    upgrade(f, *upgraded)
    leave(mate, depot)
    leave(writer, depot)
    writer.rows("INSERT INTO defects VALUES (1, 1, 'half'), (2, 2, 'half')")
    comes_to(f, "set-up", mate, COUNT, [("1",)])
    mate.rows(f"{bulk(1, 5000)}; UPDATE defects SET note = 'rests on it' WHERE id = 1")
    mate.heal()
    comes_to(f, "held", depot, "SELECT name FROM siding.peers WHERE held_back", [("mate",)])
    f.expect(answer(depot, COUNT) == answer(second, COUNT) == [("0",)], "torn: half of a transaction shows")
    mate.kill()
    if depot.is_previous:
        depot.upgrade()
    writer.links["depot"].heal()
    for node in (depot, second):
        comes_to(f, "delivers", node, f"SELECT note, ({COUNT}) FROM defects WHERE id = 1", [("rests on it", "5002")])
    mate.start()
    end_alike(f)


@also_beside("0.6.0")
@case("held")
def todays_depot_holds_back_a_previous_batch(f):
    held_batch(f, ["depot", "writer"])


@also_beside("0.6.0")
@case("held")
def previous_depot_holds_back_todays_batch_and_is_upgraded(f):
    held_batch(f, ["second", "mate"])


def urgent_work(f, upgraded):
    """It passes a backlog on the way up, and another on the way down."""
    f.adds_previous = True
    depot, tablet = f.pair(*SCHEMA)
    upgrade(f, upgraded)
    for key, (sender, receiver) in enumerate([(tablet, depot), (depot, tablet)]):
        tablet.cut()
        sender.rows(BACKLOG.replace("SELECT n,", f"SELECT n + {key} * 100000,"))
        tablet.heal(CRAWLING)
        f.require(until(lambda it=receiver: it.one("SELECT sum(receiving_total) FROM siding.peers"), PATIENCE), "set-up: no backlog comes")
        before = receiver.one(COUNT)
        sender.run([URGENT.format(f"INSERT INTO photos (id, region) VALUES ({key}, 1)")])
        comes_to(f, "first", receiver, f"SELECT ({COUNT}) FROM photos WHERE id = {key}", [(str(before),)])
        tablet.heal(LAN)
        end_alike(f)


@also_beside("0.6.0")
@case("held")
def urgent_work_crosses_to_and_from_a_previous_tablet(f):
    urgent_work(f, "depot")


@also_beside("0.6.0")
@case("held")
def urgent_work_crosses_to_and_from_a_previous_depot(f):
    urgent_work(f, "tablet")


def attachments(f, upgraded):
    """The releases alternate along a chain. Both ends read each other's photographs, and the receipts come back."""
    f.adds_previous = True
    office = head_office(f, *SCHEMA)
    north = regional(f, "north", office, [1])
    mate = add_hub(f, "mate", office, [north], (1,))
    far = tablet_of(f, "far", office, [mate], [1])
    upgrade(f, *upgraded)
    for key, node in enumerate(f.nodes):
        take(node, [key])
    for node in (mate, far):
        f.require(until(lambda it=node: delivered(it), PATIENCE), f"delivers: {errors(node)}")
        becomes_safe(f, node, "on two depots")
    f.sync()
    for node in (office, far):
        for key in range(len(f.nodes)):
            f.expect(until(lambda it=node, key=key: read(it, key) == digest(key), PATIENCE), f"reads: {node.name} has {read(node, key)}")
    end_alike(f)


@also_beside("0.6.0")
@case("held")
def attachments_cross_from_a_previous_tablet_to_todays_office(f):
    attachments(f, ["office", "mate"])


@also_beside("0.6.0")
@case("held")
def attachments_cross_from_todays_tablet_to_a_previous_office(f):
    attachments(f, ["north", "far"])


def resumed_transfer(f, way, upgraded):
    """The link breaks three times. At the breaks one end is upgraded, then that end is killed, and then the other."""
    f.adds_previous = True
    depot, tablet = f.pair(*SCHEMA)
    sender, receiver = (tablet, depot) if way == "up" else (depot, tablet)
    one, other = (depot, tablet) if upgraded == "depot" else (tablet, depot)
    link = tablet.links["depot"]
    go_offline(tablet)
    sender.rows(bulk(1, 200_000))
    whole, before = 200_000 * 17, link.stats()[f"{way}_delivered"]

    def crossed():
        return link.stats()[f"{way}_delivered"] - before
    for number, node in enumerate([one, one, other], 1):
        tablet.heal(Profile(4, 20, 0))
        tablet.rows("SELECT siding.sync_now()")
        f.require(until(lambda share=number / 4: crossed() > whole * share, PATIENCE, 0.02), f"goes on: {errors(tablet)}")
        tablet.cut()
        time.sleep(1)
        if not node.is_previous or node is other:
            node.kill()
            node.start()
        else:
            node.upgrade()
    tablet.heal(LAN)
    comes_to(f, "arrives", receiver, COUNT, [("200000",)])
    # To begin again even once would cost a quarter more.
    f.expect(crossed() < 1.24 * whole, f"resumes: {crossed()} bytes have crossed for {whole}")
    end_alike(f)


@also_beside("0.6.0")
@case("held")
def upload_to_todays_depot_is_resumed(f):
    resumed_transfer(f, "up", "depot")


@also_beside("0.6.0")
@case("held")
def upload_to_a_previous_depot_is_resumed(f):
    resumed_transfer(f, "up", "tablet")


@also_beside("0.6.0")
@case("held")
def download_from_todays_depot_is_resumed(f):
    resumed_transfer(f, "down", "depot")


@also_beside("0.6.0")
@case("held")
def download_from_a_previous_depot_is_resumed(f):
    resumed_transfer(f, "down", "tablet")


@also_beside("0.6.0")
@case("held")
def nodes_join_through_the_other_release(f):
    """Depots and tablets of each release are invited and copied by the other, and one starts from a previous seed."""
    old = f.add("old", previous=True)
    old.run([*SCHEMA, bulk(1, 5000), bulk(2, 10, first=0)])
    take(old, [1])
    new = f.add("new", [old])
    f.settle()
    f.add("old-depot", [new], previous=True)
    tablets = [f.add("old-tablet", [new], (1,), previous=True), f.add("new-tablet", [old], (1,))]
    siding(f, "seed", "--data", old.dir, "--scopes", "1", f.dir / "seed")
    seeded = f.add("seeded", [old], (1,), start=False)
    siding(f, "restore", "--data", seeded.dir, f.dir / "seed")
    seeded.invite = old.one("SELECT siding.create_invite(ARRAY['1'])")
    for node in [*tablets, seeded.start()]:
        comes_to(f, "joins", node, COUNT, [("5000",)])
        f.expect(read(node, 1) == digest(1), f"reads: {node.name} has {read(node, 1)}")
    end_alike(f)


def strict_commits(f, upgraded):
    """Each is on the other release's disk when COMMIT returns, and none returns while that peer is away."""
    f.adds_previous = True
    depot = founder(f, *SCHEMA)
    strict = f.add("strict", [depot], flags=["--strict", "--strict-timeout-ms", "10000"])
    upgrade(f, upgraded)
    take(strict, [1])
    strict.rows(bulk(1, 20_000))
    strict.kill()
    depot.kill()
    depot.start()
    f.expect(answer(depot, COUNT) == [("20000",)] and read(depot, 1) == digest(1), f"strict: {answer(depot, COUNT)}, {read(depot, 1)}")
    strict.start()
    f.settle()
    strict.cut()
    f.expect(strict.state("INSERT INTO defects VALUES (1, 1, 'alone')"), "strict: it has committed alone")
    strict.heal()
    end_alike(f)


@also_beside("0.6.0")
@case("held")
def todays_strict_node_commits_on_a_previous_depot(f):
    strict_commits(f, "strict")


@also_beside("0.6.0")
@case("held")
def previous_strict_node_commits_on_todays_depot(f):
    strict_commits(f, "depot")


def contend(node, rng, keys, deleted, may_delete):
    """Inserts some rows, and updates, moves and deletes a few that other nodes change too. Returns the new rows' number."""
    regions = node.scopes or (1, 2)
    batch = [next(keys) for _ in range(rng.choice([1, 10, 3000]))]
    with connect(node.port) as conn:
        conn.execute("INSERT INTO photos (id, region) SELECT unnest(%s::int[]), %s", [batch, rng.choice(regions)])
        for _ in range(10):
            change = rng.choice([f"note = '{rng.random()}'"] * 3 + ["total = total + 1", f"region = {rng.choice(regions)}"] + [None] * may_delete)
            key = rng.randrange(60)
            if change:
                conn.execute(f"UPDATE defects SET {change} WHERE id = {key}")
            elif conn.execute(f"DELETE FROM defects WHERE id = {key}").rowcount:
                deleted.add(key)
    return len(batch)


def upgrade_under_load(f, enables_features, may_delete=True):
    """Nodes contend for rows, go offline and are killed, while they are upgraded in any order."""
    rng, keys, photos, deleted, rows = random.Random(f.opts.seed), iter(range(10**9)), [], set(), 0
    f.adds_previous = "0.6.0" if enables_features else True
    office = head_office(f, *SCHEMA, "SELECT siding.set_priority('photos', 'urgent', 'id % 5 = 0')",
                         "ALTER TABLE defects ADD total int NOT NULL DEFAULT 0", "SELECT siding.set_merge('defects', 'total', 'sum')",
                         "INSERT INTO defects SELECT i, 1 + i % 2, '' FROM generate_series(0, 59) i", flags=["--collect-every-ms", "200"])
    f.add("second", [office])
    north = regional(f, "north", office, [1, 2])
    mate = add_hub(f, "mate", office, [north], (1,))
    tablet_of(f, "far", office, [mate], [1])
    tablet_of(f, "near", office, [north, office], [1, 2])
    f.settle()
    order, has_too_old = rng.sample(f.nodes, len(f.nodes)), False
    if enables_features:
        order.sort(key=lambda node: node is not office and rng.random() < 0.7)
    for step in order:
        for node in f.nodes:
            if rng.random() < 0.4:
                node.cut()
            photos.append(next(keys))
            take(node, photos[-1:])
            rows += contend(node, rng, keys, deleted, may_delete) + 1
        time.sleep(rng.uniform(0, 1))
        if rng.random() < 0.5:
            step.kill()
        step.upgrade()
        if enables_features and step is office:
            office.rows(ENABLE_ALL)
            has_too_old = True
        for node in f.nodes:
            node.heal(LAN)
        if not has_too_old or step is order[-1]:
            # Rows are collected without the nodes that are too old. If two such nodes have a late update of one, that takes a repair in any release.
            end_alike(f, may_repair=has_too_old and may_delete)
    comes_to(f, "kept", office, "SELECT count(*) FROM photos", [(str(rows),)])
    comes_to(f, "deleted", office, "SELECT id FROM defects ORDER BY id", [(str(key),) for key in range(60) if key not in deleted])
    f.agree(f.nodes, ["SELECT * FROM defects WHERE region = 1 ORDER BY id"])
    for key in photos:
        f.expect(until(lambda key=key: read(office, key) == digest(key), PATIENCE), f"photograph: {key} is {read(office, key)}")


@also_beside("0.6.0")
@case("held")
def releases_agree_after_each_upgrade_under_load(f):
    upgrade_under_load(f, enables_features=False)


@case("held")
def features_come_in_the_middle_of_an_upgrade_under_load(f):
    """Nothing is lost of what the nodes write while they are too old."""
    upgrade_under_load(f, enables_features=True)


@case("held")
def features_come_in_the_middle_of_an_upgrade_with_no_repair(f):
    """The same with no deletes, so no row is collected, and nothing excuses a repair."""
    upgrade_under_load(f, enables_features=True, may_delete=False)
