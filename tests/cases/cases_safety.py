"""siding.is_safe() is true once all that a node has is on two depots, or on one and in its latest backup."""

import json
import subprocess

from rig import case, until
from steps_holds import reaches
from steps_photos import ATTACH, SCOPE, TABLE, set_mode, siding, take
from steps_sync import back_up, behind, founder, listening, regional_depot, restore

SCHEMA = [TABLE, SCOPE, ATTACH]


def is_safe(node):
    return node.one("SELECT siding.is_safe()")


def becomes_safe(f, node, why):
    f.require(until(lambda: is_safe(node), 60), f"is_safe: {node.name} says false {why}")


def is_unsafe(f, node, why):
    f.require(not is_safe(node), f"is_safe: {node.name} says true {why}")


def write(node, key, region=1):
    node.rows(f"INSERT INTO photos (id, region) VALUES ({key}, {region})")


def two_depots(f):
    """The tablet calls only the first."""
    first = founder(f, *SCHEMA, name="first")
    second, tablet = f.add("second", [first]), f.add("tablet", [first], (1,))
    f.settle()
    return first, second, tablet


@case("held", "PROM-3")
def one_depot_is_safe_with_its_latest_backup(f):
    depot, tablet = f.pair(*SCHEMA, "CREATE TABLE drafts (note text)", "SELECT siding.set_replication('drafts', 'local')")
    write(tablet, 1)
    f.sync()
    is_unsafe(f, tablet, "with no backup")
    subprocess.run([f.opts.bin, "backup", "--data", depot.dir, "-"], check=True, capture_output=True)
    is_unsafe(f, tablet, "after a backup to a pipe")
    back_up(f, depot)
    f.sync()
    f.expect(is_safe(tablet) and is_safe(depot), "is_safe: false after the backup")
    tablet.rows("INSERT INTO drafts VALUES ('mine')")
    f.add("newcomer", [depot], (1,))
    f.sync()
    depot.stop()
    depot.start()
    becomes_safe(f, tablet, "after a local write, a new member and a restart")
    for key, author in enumerate([tablet, depot], 2):
        write(author, key)
        f.sync()
        is_unsafe(f, tablet, f"after a further write of the {author.name}")
        back_up(f, depot)
        becomes_safe(f, tablet, "after the next backup")


@case("held", "PROM-3")
def second_depot_makes_safe_until_it_is_revoked(f):
    first, second, tablet = two_depots(f)
    back_up(f, second)
    second.cut()
    write(tablet, 1)
    f.sync(tablet)
    is_unsafe(f, tablet, "with the second depot cut off")
    second.heal()
    becomes_safe(f, tablet, "with two depots")
    tablet.cut()
    f.expect(is_safe(tablet), "is_safe: false once the link has gone")
    tablet.heal()
    second.kill()
    first.rows("SELECT siding.revoke('second', force => true)")
    f.sync(tablet)
    is_unsafe(f, tablet, "after the second depot's revocation")


@case("held", "PROM-3")
def restored_depot_that_has_yet_to_catch_up_is_not_counted(f):
    """The tablet never meets the second depot, which gets the row again and not its photograph."""
    first = founder(f, *SCHEMA, name="first")
    second = f.add("second", [first])
    tablet = f.add("tablet", [first], (1,))
    f.settle()
    back_up(f, second)
    take(tablet, [1])
    becomes_safe(f, tablet, "with two depots")
    set_mode(first, "rows")
    restore(f, second)
    f.sync()
    is_unsafe(f, tablet, "while the restored depot lacks the photograph")
    set_mode(first, "all")
    becomes_safe(f, tablet, "after the photograph has crossed again")


@case("held", "PROM-3")
def attachment_must_be_safe_too(f):
    depot, tablet = f.pair(*SCHEMA)
    set_mode(tablet, "rows")
    take(tablet, [1])
    f.sync()
    back_up(f, depot)
    is_unsafe(f, tablet, "with the photograph unsent")
    set_mode(tablet, "all")
    reaches(f, tablet, "SELECT siding.reached_depot()", [("t",)])
    is_unsafe(f, tablet, "with the photograph in no backup")
    is_unsafe(f, depot, "with the photograph in no backup")
    back_up(f, depot)
    becomes_safe(f, tablet, "with the photograph backed up")
    becomes_safe(f, depot, "with the photograph backed up")


@case("held", "PROM-3")
def mates_work_that_a_tablet_carries_must_be_safe_too(f):
    first = founder(f, *SCHEMA, name="first")
    f.add("second", [first])
    carrier = listening(f, "carrier", [first], (1,))
    mate = behind(f, "mate", first, carrier, (1,))
    f.settle()
    write(mate, 1)
    becomes_safe(f, mate, "behind its mate")
    becomes_safe(f, carrier, "with nothing of its own")
    carrier.cut()
    write(mate, 2)
    reaches(f, carrier, "SELECT count(*) FROM photos", [("2",)])
    mate.kill()
    is_unsafe(f, carrier, "with the only copy of its mate's row")
    carrier.heal()
    becomes_safe(f, carrier, "after delivering that")


@case("held", "PROM-3")
def batch_that_a_node_holds_back_must_be_safe_too(f):
    """The depot has half of a lost tablet's transaction, with another's work. Its backup has no batch that is held."""
    depot = founder(f, *SCHEMA)
    mate = listening(f, "mate", [depot], (1,))
    writer = f.add("writer", [depot, mate], (1, 2))
    f.settle()
    mate.links["depot"].cut()
    writer.links["depot"].cut()
    writer.rows("INSERT INTO photos (id, region) VALUES (1, 1), (2, 2)")
    reaches(f, mate, "SELECT id FROM photos", [("1",)])
    writer.kill()
    mate.heal()
    reaches(f, depot, "SELECT count(*) FROM siding.peers WHERE held_back", [("1",)])
    back_up(f, depot)
    for node in depot, mate:
        is_unsafe(f, node, "with the batch held")
    depot.rows("SELECT siding.release('mate')")
    f.sync(mate)
    back_up(f, depot)
    for node in depot, mate:
        becomes_safe(f, node, "after the release and a backup")


@case("held", "PROM-3")
def regional_depots_count_only_in_their_scopes(f):
    office = founder(f, *SCHEMA, name="office")
    north = regional_depot(f, "north", office, [], (1,))
    south = regional_depot(f, "south", office, [north], (2,))
    tablet = behind(f, "tablet", office, north, (1,))
    f.settle()
    take(tablet, [1])
    becomes_safe(f, tablet, "with its regional depot and the head office")
    office.stop()
    write(tablet, 2)
    f.sync(tablet)
    is_unsafe(f, tablet, f"although {south.name} lacks its scope")
    back_up(f, north)
    becomes_safe(f, tablet, "with the regional depot's backup")


@case("held", "PROM-3")
def work_in_a_scope_that_was_given_up_must_be_safe_too(f):
    depot, tablet = f.pair(*SCHEMA)
    back_up(f, depot)
    write(tablet, 1)
    f.sync()
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    reaches(f, tablet, "TABLE photos", [])
    f.sync()
    is_unsafe(f, tablet, "with its row in no backup")
    back_up(f, depot)
    becomes_safe(f, tablet, "after the backup")


@case("held", "PROM-3")
def status_says_whether_a_tablet_may_be_wiped(f):
    depot, tablet = f.pair(*SCHEMA)
    write(tablet, 1)
    f.sync()
    is_unsafe(f, tablet, "with no backup")
    text = siding(f, "status", "--data", tablet.dir).stdout
    f.expect("Safe to wipe         no: only one depot" in text, f"status: {text}")
    back_up(f, depot)
    becomes_safe(f, tablet, "after the backup")
    report = json.loads(siding(f, "status", "--data", tablet.dir, "--json").stdout)
    f.expect(report["safety"]["is_safe"], f"status: {report['safety']}")
