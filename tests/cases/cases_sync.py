"""Honest peers that stop syncing, answer too early, or acknowledge too much."""
import contextlib
import itertools
import os
import shutil
import socket
import subprocess
import threading
import time

import fleet
from cases_store import flip, manifest, records
from rig import LAN, Link, Profile, Skip, answer, by_hand, case, connect, errors, expected_failure, listed, until

DEFECTS = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text)",
           "SELECT siding.set_scope_column('defects', 'region')"]
TWO_DEFECTS = "INSERT INTO defects VALUES (1, 1, 'a'), (2, 2, 'a')"
NOTES = "CREATE TABLE notes (id int PRIMARY KEY, note text)"
# With CONTROL=1 in the environment, the cases that say so leave out their trigger, and then pass.
CONTROL = bool(os.environ.get("CONTROL"))


def siding(f, *words):
    subprocess.run([f.opts.bin, *map(str, words)], check=True, capture_output=True)


def founder(f, *statements, name="depot", flags=()):
    depot = f.add(name, flags=flags)
    depot.run(statements)
    return depot


def listening(f, name, peers, scopes):
    """A regional depot, or a tablet that its mates can call."""
    node = f.add(name, peers, scopes, start=False)
    node.sync_port = fleet.free_port()
    return node.enrol()


def behind(f, name, depot, hub, scopes):
    """A tablet that the depot has invited, and whose only --peer is the regional depot."""
    node = f.add(name, [depot, hub], scopes, start=False)
    del node.links[depot.name]
    return node.enrol()


def leave(node, *depots):
    """The node loses its links to these depots. The restart makes sure that nothing stays queued on them."""
    for depot in depots:
        node.links[depot.name].cut()
    node.stop()
    node.start()


def back_up(f, node):
    siding(f, "backup", "--data", node.dir, f"{node.dir}.backup")


def restore(f, node, wait=True):
    node.kill()
    shutil.rmtree(node.dir)
    siding(f, "restore", "--data", node.dir, f"{node.dir}.backup")
    return node.start(wait)


def comes_to(f, what, node, sql, wanted, seconds=60):
    until(lambda: answer(node, sql) == wanted, seconds, 0.5)
    got = answer(node, sql)
    return f.expect(got == wanted, f"{what}: after {seconds} s, {node.name} has {got} and not {wanted}; {errors(node)}")


def first_answer(node, sql, seconds):
    """What the node says as soon as it takes a login. Its links are made fast after `seconds`, so that one that waits gets there."""
    if not until(node.usable, seconds, 0.05):
        for other in node.fleet.nodes:
            other.heal(LAN)
        node.ready()
    return answer(node, sql)


def joins(f, node, depot, seconds):
    if not f.expect(until(node.usable, seconds, 1), f"joins: {errors(depot)}"):
        node.kill()


def bulk(region, count, first=100):
    """About 17 bytes a row on the link."""
    return f"INSERT INTO defects SELECT i, {region}, md5(i::text) FROM generate_series({first}, {first + count - 1}) i"


@case("stuck", "SYNC-1")
def mates_at_two_depots_hold_each_other(f):
    """Tablets of two regions meet offline, and return to two depots. Each depot waits for ever for the half that the other holds back."""
    a = founder(f, *DEFECTS, NOTES, name="a")
    b = f.add("b", [a])
    north = listening(f, "north", [a], (1,))
    home = a if CONTROL else b
    south = f.add("south", [home, north], (2,))
    f.settle()
    leave(north, a)
    leave(south, home)
    for region, tablet in enumerate((north, south), 1):
        tablet.run(["BEGIN", f"INSERT INTO defects VALUES ({region}, {region}, 'a')", f"INSERT INTO notes VALUES ({region}, 'a')", "COMMIT"])
    f.require(until(lambda: all(t.one("SELECT count(*) FROM notes") == 2 for t in (north, south)), 30), "set-up: the mates did not sync")
    north.rows("UPDATE notes SET note = 'b'")
    north.heal()
    south.heal()
    if comes_to(f, "converges", a, "SELECT * FROM notes ORDER BY id", [("1", "b"), ("2", "b")]):
        f.sync()


@case("stuck", "SYNC-1")
def halves_at_two_depots_never_meet(f):
    """A depot dies after giving two tablets their halves of one transaction. They fall back to two other depots, which never join the halves."""
    a = founder(f, *DEFECTS, TWO_DEFECTS, name="a")
    b = f.add("b", [a])
    dying = f.add("dying", [a])
    spares = (a, a if CONTROL else b)
    tablets = [f.add(f"tablet{region}", [dying, spare], (region,)) for region, spare in enumerate(spares, 1)]
    f.settle()
    leave(dying, a)
    for tablet, spare in zip(tablets, spares):
        leave(tablet, spare)
    dying.rows("UPDATE defects SET note = 'b'")
    for tablet in tablets:
        f.require(until(lambda: answer(tablet, "SELECT note FROM defects") == [("b",)], 30), "set-up: a tablet did not get its half")
    dying.kill()
    tablets[0].rows("UPDATE defects SET note = 'mended'")
    for tablet in tablets:
        tablet.heal()
    comes_to(f, "converges", a, "SELECT note FROM defects ORDER BY id", [("mended",), ("b",)])


@case("loss", "SYNC-2")
def strict_peer_is_never_dialled_again(f):
    """A depot's address leads to the other depot for a while. A strict node never dials it again, and acknowledges commits that it lacks."""
    a = founder(f, NOTES, name="a")
    b = f.add("b", [a])
    writer = f.add("writer", [a, b], (1,), ["--strict"], start=False)
    address = f.proxied(writer, a)
    writer.enrol()
    f.settle()
    names = lambda: answer(writer, "SELECT name FROM siding.peers WHERE connected")
    b.cut()
    a.stop()
    if not CONTROL:
        own, address.target = address.target, ("127.0.0.1", b.sync_port)
        until(lambda: names() == [("b",), ("b",)], 20)
        address.target = own
        time.sleep(10)
    a.start()
    until(lambda: ("a",) in names(), 30)
    state = writer.state("INSERT INTO notes VALUES (1, 'acknowledged')")
    f.expect(state is None, f"strict-commits: both peers are up, and COMMIT gave {state}")
    f.expect(state or answer(a, "SELECT id FROM notes") == [("1",)], f"strict-copies: acknowledged, but not on a; the writer's peers are {names()}")
    f.expect(state or not writer.sync(10) or answer(a, "SELECT id FROM notes") == [("1",)], "wait_for_sync: true, but a lacks the row")


@case("stuck", "SYNC-3")
def new_invite_is_ignored_after_issuer_is_lost(f):
    """A depot enrols a tablet, dies before it tells anybody, and is revoked. The tablet is refused for good, even with a new invite."""
    a = founder(f, *DEFECTS, name="a")
    b = f.add("b", [a])
    f.settle()
    leave(b, a)
    tablet = f.add("tablet", [b, a], (1,), start=False)
    tablet.links["a"].cut()
    tablet.enrol()
    tablet.stop()
    b.kill()
    tablet.start()
    tablet.rows("INSERT INTO defects VALUES (1, 1, 'a week of work')")
    if not CONTROL:
        a.rows("SELECT siding.revoke('b')")
    tablet.stop()
    tablet.heal()
    tablet.invite = a.one("SELECT siding.create_invite(ARRAY['1'])")
    tablet.start()
    arrived = until(lambda: answer(a, "SELECT id FROM defects") == [("1",)], 60, 0.5)
    f.expect(arrived, f"delivers: {errors(tablet)}")


@case("stuck", "SYNC-4")
def regional_depot_cannot_be_released(f):
    """Half a transaction is lost with a tablet, and a regional depot holds its mate's batch back. siding.release works on no node."""
    depot = founder(f, *DEFECTS, TWO_DEFECTS)
    hub = listening(f, "hub", [depot], (1, 2))
    lost = listening(f, "lost", [depot], (1, 2))
    home = depot if CONTROL else hub
    tablet = f.add("tablet", [depot, hub, lost], (1,), start=False)
    del tablet.links[hub.name if CONTROL else depot.name]
    tablet.enrol()
    f.settle()
    leave(lost, depot)
    lost.rows("UPDATE defects SET note = 'b'")
    f.require(until(lambda: answer(tablet, "SELECT note FROM defects") == [("b",)], 30), "set-up: the tablet did not get its half")
    lost.kill()
    depot.rows("SELECT siding.revoke('lost')")
    tablet.rows("UPDATE defects SET note = 'mended'")
    f.require(until(lambda: answer(home, "SELECT name FROM siding.peers WHERE held_back") == [("tablet",)], 30), "set-up: nothing is held back")
    time.sleep(5)
    said = [answer(node, f"SELECT siding.release('{name}')") for node, name in ((depot, "tablet"), (depot, "hub"), (hub, "tablet"))]
    f.note("siding.release said", said)
    comes_to(f, "converges", depot, "SELECT note FROM defects WHERE id = 1", [("mended",)])


@case("stuck", "SYNC-6")
def grant_is_held_back_with_its_batch(f):
    """The depot is restored to before it gave a tablet a second scope. It waits for that scope's rows, and does not let the tablet send them."""
    depot, tablet = f.pair(*DEFECTS, NOTES)
    steps = [lambda: back_up(f, depot), lambda: depot.rows("SELECT siding.set_scopes('tablet', ARRAY['1', '2'])")]
    for step in steps[::-1] if CONTROL else steps:
        step()
    f.settle()
    tablet.run(["BEGIN", "INSERT INTO defects VALUES (1, 2, 'a')", "INSERT INTO notes VALUES (1, 'a')", "COMMIT"])
    f.settle()
    restore(f, depot)
    tablet.rows("INSERT INTO defects VALUES (2, 2, 'later')")
    comes_to(f, "converges", depot, "SELECT id FROM defects ORDER BY id", [("1",), ("2",)])


def take_a_region_from_the_hub(f):
    """A tablet of regions 1 and 2 is behind a regional depot that has lost region 1."""
    depot = founder(f, *DEFECTS, NOTES, TWO_DEFECTS)
    hub = listening(f, "hub", [depot], (1, 2))
    tablet = behind(f, "tablet", depot, hub, (1, 2))
    f.settle()
    depot.rows("SELECT siding.set_scopes('hub', ARRAY['2'])")
    comes_to(f, "set-up", hub, "SELECT id FROM defects", [("2",)])
    f.settle()
    return depot, hub, tablet


def give_a_hidden_region_back(f, scopes, grant, region=1):
    """A regional depot that is cut off hears from a mate that it has lost region 1, and hides it. It takes half of its tablet's transaction."""
    depot = founder(f, *DEFECTS, NOTES, "INSERT INTO defects VALUES (1, 1, 'a'), (2, 2, 'a'), (3, 3, 'a')")
    hub = listening(f, "hub", [depot], scopes)
    tablet = f.add("tablet", [depot, hub], tuple({1, region}))
    f.add("mate", [depot, hub], (2,))
    f.settle()
    del tablet.links["depot"]
    leave(tablet)
    leave(hub, depot)
    depot.rows("SELECT siding.set_scopes('hub', ARRAY['2'])")
    for node in (hub, tablet):
        comes_to(f, "set-up", node, "SELECT scopes FROM siding.nodes WHERE name = 'hub'", [("{2}",)])
    tablet.rows("UPDATE defects SET note = 'mended'; INSERT INTO notes VALUES (1, 'see defect 1')")
    comes_to(f, "set-up", hub, "SELECT count(*) FROM notes", [("1",)])
    depot.rows(grant)
    hub.heal()
    for node in (depot, hub):
        if not comes_to(f, "converges", node, "SELECT note FROM defects WHERE id = 1 UNION ALL SELECT note FROM notes", [("mended",), ("see defect 1",)]):
            break
    f.sync()


@case("stuck", "SYNC-113")
def hidden_region_that_is_given_back_is_never_fetched(f):
    """The regional depot is given the region back. It cannot hand it over without the tablet's rows there, and did not fetch them."""
    give_a_hidden_region_back(f, (1, 2), "SELECT siding.set_scopes('hub', ARRAY['1', '2'])")


@case("stuck", "SYNC-113")
def hidden_region_that_is_given_back_alone_is_never_fetched(f):
    """The same if that is its only region."""
    give_a_hidden_region_back(f, (1,), "SELECT siding.set_scopes('hub', ARRAY['1'])")


@case("stuck", "SYNC-113")
def hidden_region_that_is_given_back_with_all_is_never_fetched(f):
    """The same if it is to hold everything, and the tablet has also written a region that it never held."""
    give_a_hidden_region_back(f, (1, 2), "SELECT siding.set_all_scopes('hub')", region=3)


@case("wrong", "SEC-43")
def hidden_region_catches_up_with_all_that_it_has_missed(f):
    """A tablet behind a regional depot keeps its copy of a lost region. Rows move, are deleted and migrated, and the region is given back."""
    depot = founder(f, *DEFECTS, "CREATE TABLE readings (id int PRIMARY KEY, defect int REFERENCES defects ON DELETE CASCADE, mm int, spare text)",
                    "SELECT siding.set_scope_parent('readings', 'defect')",
                    "CREATE TABLE drafts (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('drafts', 'region')",
                    "INSERT INTO defects SELECT i, 1 + i % 2, 'open' FROM generate_series(1, 40) i",
                    "INSERT INTO readings SELECT i, 1 + i % 40, i, 'old' FROM generate_series(1, 2000) i",
                    "INSERT INTO drafts SELECT id, region FROM defects", flags=["--collect-every-ms", "100"])
    hub = listening(f, "hub", [depot], (1, 2))
    tablet = behind(f, "tablet", depot, hub, (1, 2))
    f.settle()
    tablet.run(["UPDATE readings SET mm = -mm WHERE id % 3 = 0", "UPDATE defects SET region = 3 - region WHERE id <= 4"])
    f.settle()
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['1'])")
    if not comes_to(f, "set-up", tablet, "SELECT DISTINCT region FROM defects", [("1",)]):
        return
    depot.run(["UPDATE defects SET region = 3 - region WHERE id BETWEEN 3 AND 12", "DELETE FROM defects WHERE id % 5 = 0",
               "ALTER TABLE readings ALTER mm TYPE numeric USING mm / 10.0", "ALTER TABLE readings DROP spare",
               "ALTER TABLE defects ADD grade int NOT NULL DEFAULT 7", "CREATE INDEX ON readings (mm)", "DROP TABLE drafts"])
    f.settle()
    tablet.rows("UPDATE defects SET note = 'mended'")
    f.settle()
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['1', '2'])")
    f.agree([depot, tablet], ["SELECT * FROM defects ORDER BY id", "SELECT * FROM readings ORDER BY id", "SELECT id FROM readings WHERE mm = 0.2",
                              "SELECT siding.fingerprint('1'), siding.fingerprint('2')", "SELECT count(*) FROM siding.conflicts"])
    f.settle()
    tablet.rows("INSERT INTO readings VALUES (0, 2, 1), (-1, 1, 1)")
    comes_to(f, "writes", depot, "SELECT count(*) FROM readings WHERE id <= 0", [("2",)])
    f.expect(not listed(depot), f"listed: the depot lists {listed(depot)[:3]}")


@case("stuck", "SYNC-112")
def hubs_grant_is_held_back_on_its_tablet(f):
    """A regional depot is given the scope that its tablet needs. The tablet holds back the batch that says so."""
    depot, hub, tablet = take_a_region_from_the_hub(f)
    tablet.rows("UPDATE defects SET note = 'mended'")
    depot.rows("INSERT INTO defects VALUES (3, 1, 'new'); INSERT INTO notes VALUES (1, 'see defect 3')")
    comes_to(f, "set-up", hub, "SELECT note FROM defects UNION ALL SELECT note FROM notes", [("mended",), ("see defect 3",)])
    depot.rows("SELECT siding.set_scopes('hub', ARRAY['1', '2'])")
    for node in (depot, hub, tablet):
        if not comes_to(f, "converges", node, "SELECT note FROM defects ORDER BY id", [("mended",), ("mended",), ("new",)]):
            break


@case("stuck", "SYNC-5")
def scope_that_nobody_takes_stops_downloads(f):
    """A region is taken from a regional depot and from its tablet, which is offline. The tablet never gets another row of the region that it keeps."""
    depot = founder(f, *DEFECTS, TWO_DEFECTS)
    hub = listening(f, "hub", [depot], (1, 2))
    tablet = behind(f, "tablet", depot, hub, (1, 2))
    f.settle()
    if not CONTROL:
        leave(tablet, hub)
    for name in "tablet", "hub":
        depot.rows(f"SELECT siding.set_scopes('{name}', ARRAY['1'])")
        f.sync(hub, *[tablet] * CONTROL)
    depot.rows("UPDATE defects SET note = 'b'")
    depot.rows("INSERT INTO defects VALUES (3, 1, 'later')")
    f.sync(hub)
    tablet.heal()
    comes_to(f, "converges", tablet, "SELECT id, note FROM defects WHERE region = 1 ORDER BY id", [("1", "b"), ("3", "later")])


@case("stuck", "SYNC-5")
def moved_crew_never_gets_its_new_region(f):
    """A crew is moved to another region and its regional depot. After a migration of both regions, its tablet takes nothing from there."""
    depot = founder(f, *DEFECTS, TWO_DEFECTS)
    old, new = (listening(f, f"hub{region}", [depot], (region,)) for region in (1, 2))
    tablet = behind(f, "tablet", depot, old, (1,))
    f.settle()
    tablet.stop()
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    if not CONTROL:
        depot.run(["BEGIN", "ALTER TABLE defects ADD state text", "UPDATE defects SET state = 'open'", "COMMIT"])
    f.sync(old, new)
    tablet.links = {new.name: fleet.Link(f.emu, new.sync_port, LAN)}
    tablet.start()
    comes_to(f, "converges", tablet, "SELECT id FROM defects WHERE region = 2", [("2",)])


@case("stuck", "SYNC-5")
def hidden_scope_survives_a_backup_and_is_delivered(f):
    """A tablet has unsent work in a region that it has lost and that its regional depot cannot take. It shows none of that region, and loses none."""
    depot = founder(f, *DEFECTS, TWO_DEFECTS)
    hub = listening(f, "hub", [depot], (1, 2))
    tablet = behind(f, "tablet", depot, hub, (1, 2))
    f.settle()
    leave(tablet, hub)
    tablet.rows("INSERT INTO defects VALUES (4, 2, 'unsent')")
    for name in "tablet", "hub":
        depot.rows(f"SELECT siding.set_scopes('{name}', ARRAY['1'])")
        f.sync(hub)
    depot.rows("UPDATE defects SET note = 'b'")
    f.sync(hub)
    tablet.heal()
    comes_to(f, "receives", tablet, "SELECT id, note FROM defects", [("1", "b")])
    back_up(f, tablet)
    restore(f, tablet)
    f.expect((got := answer(tablet, "SELECT id, note FROM defects")) == [("1", "b")], f"whole: after a restore the tablet shows {got}")
    f.expect(answer(tablet, "SELECT siding.reached_depot()") == [("f",)], "reached_depot: true, but no depot has the row")
    tablet.stop()
    tablet.links = {"depot": fleet.Link(f.emu, depot.sync_port, LAN)}
    tablet.start()
    comes_to(f, "delivers", depot, "SELECT note FROM defects WHERE id = 4", [("unsent",)])


@case("stuck", "SYNC-20")
def salvaged_scope_that_nobody_takes_stops_logins(f):
    """A tablet has work in a region that it has lost and that its regional depot cannot take. Its database is damaged. It must answer again, and lose nothing."""
    depot = founder(f, *DEFECTS, TWO_DEFECTS)
    hub = listening(f, "hub", [depot], (1, 2))
    tablet = behind(f, "tablet", depot, hub, (1, 2))
    f.settle()
    leave(tablet, hub)
    tablet.rows("INSERT INTO defects VALUES (4, 2, 'unsent')")
    for name in "tablet", "hub":
        depot.rows(f"SELECT siding.set_scopes('{name}', ARRAY['1'])")
        f.sync(hub)
    depot.rows("UPDATE defects SET note = 'b'")
    f.sync(hub)
    tablet.stop()
    flip(manifest(tablet), records(manifest(tablet))[1][0] + 9)
    tablet.heal()
    tablet.start(wait=False)
    f.require(until(tablet.usable, 60), "answers: the tablet takes no login")
    f.expect((got := answer(tablet, "SELECT id, note FROM defects")) == [("1", "b")], f"whole: the tablet shows {got}")
    tablet.stop()
    tablet.links = {"depot": fleet.Link(f.emu, depot.sync_port, LAN)}
    tablet.start()
    comes_to(f, "delivers", depot, "SELECT note FROM defects WHERE id = 4", [("unsent",)])


@case("stuck", "SYNC-11")
def new_scope_stops_downloads(f):
    """A tablet that has half of an absent mate's transaction is given the other half's scope. It then takes nothing at all from its depot."""
    depot = founder(f, *DEFECTS, TWO_DEFECTS)
    mate = listening(f, "mate", [depot], (1, 2))
    tablet = f.add("tablet", [depot, mate], (1,))
    f.settle()
    leave(mate, depot)
    mate.rows("UPDATE defects SET note = 'b'")
    f.require(until(lambda: answer(tablet, "SELECT note FROM defects") == [("b",)], 30), "set-up: the tablet did not get its half")
    mate.stop()
    if not CONTROL:
        depot.rows("SELECT siding.set_scopes('tablet', ARRAY['1', '2'])")
    time.sleep(5)
    depot.rows("INSERT INTO defects VALUES (3, 1, 'urgent')")
    comes_to(f, "receives", tablet, "SELECT note FROM defects WHERE id = 3", [("urgent",)])


@case("wrong", "SYNC-7")
def emptied_depot_answers_after_one_tablet(f):
    """A depot that has no --peer is replaced. It answers as soon as one tablet has called, while the other depot's copy is still arriving."""
    a = founder(f, *DEFECTS, TWO_DEFECTS, bulk(2, 100_000), name="a")
    b = f.add("b", [a])
    tablet = f.add("tablet", [a], (1,))
    f.settle()
    a.kill()
    if CONTROL:
        tablet.stop()
    b.heal(Profile(1, 20, 0))
    a.invite = b.one("SELECT siding.create_invite()")
    a.enrol(wait=False)
    got = first_answer(a, "SELECT count(*) FROM defects", 40)
    f.expect(got == [("100002",)], f"catches-up-first: its first answer is {got}, and b has 100002")


@case("wrong", "SYNC-8")
def restored_tablet_answers_without_its_new_scope(f):
    """A tablet is restored to before it was moved to another region. It answers from its old rows, before its own later commits are back."""
    depot, tablet = f.pair(*DEFECTS, NOTES)
    back_up(f, tablet)
    if not CONTROL:
        tablet.run(["BEGIN", "INSERT INTO defects VALUES (1, 1, 'a')", "INSERT INTO notes VALUES (1, 'a')", "COMMIT"])
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    f.settle()
    tablet.rows(bulk(2, 100_000))
    f.settle()
    tablet.heal(Profile(1, 20, 0))
    restore(f, tablet, wait=False)
    got = first_answer(tablet, "SELECT count(*) FROM defects", 40)
    f.expect(got == [("100000",)], f"catches-up-first: its first answer is {got}, and it had committed 100000")


@case("wrong", "SYNC-8")
def old_folder_gives_up_on_a_working_link(f):
    """A restored node answers from its old rows after 30 s, although its peer is connected and is sending at the link's full speed."""
    depot, tablet = f.pair("CREATE TABLE photos (id int PRIMARY KEY, image bytea)")
    back_up(f, tablet)
    with connect(tablet.port) as conn:
        for key in range(3):
            conn.execute("INSERT INTO photos VALUES (%s, %s)", (key, os.urandom(3_000_000)))
    f.settle()
    tablet.heal(Profile(10 if CONTROL else 1, 60, 0))
    restore(f, tablet, wait=False)
    got = first_answer(tablet, "SELECT count(*) FROM photos", 50)
    f.expect(got == [("3",)], f"catches-up-first: its first answer is {got}, and it had committed 3")


@case("wrong", "SYNC-14")
def reached_depot_is_false_for_ever(f):
    """A crew is moved to another region, and hands its last work to its old regional depot. reached_depot() never becomes true again."""
    depot = founder(f, *DEFECTS)
    hub = listening(f, "hub", [depot], (1, 2))
    tablet = behind(f, "tablet", depot, hub, (1,))
    f.settle()
    leave(tablet, hub)
    tablet.rows(bulk(1, 20_000))
    depot.rows(f"SELECT siding.set_scopes('tablet', ARRAY['{2 if CONTROL else 3}'])")
    f.sync(hub)
    tablet.heal(Profile(1, 20, 0))
    f.require(until(lambda: answer(tablet, "SELECT count(*) FROM defects") == [("0",)], 60), "set-up: the tablet did not hand its scope over")
    tablet.stop()
    tablet.links = {"depot": fleet.Link(f.emu, depot.sync_port, LAN)}
    tablet.start()
    f.sync()
    f.require(depot.one("SELECT count(*) FROM defects") == 20_000, "set-up: the depot lacks the rows")
    comes_to(f, "reached_depot", tablet, "SELECT siding.reached_depot()", [("t",)], 20)


@case("wrong", "SYNC-12")
def overtaking_lists_conflicts_that_never_were(f):
    """A tablet uses a key again that a held-back transaction has freed. Its insert passes alone, and the depot lists a duplicate."""
    depot = founder(f, *DEFECTS, TWO_DEFECTS)
    mate = listening(f, "mate", [depot], (1, 2))
    tablet = f.add("tablet", [depot, mate], (1,))
    f.settle()
    if not CONTROL:
        leave(mate, depot)
    mate.rows("DELETE FROM defects")
    f.require(until(lambda: answer(tablet, "SELECT id FROM defects") == [], 30), "set-up: the tablet did not get its half")
    tablet.rows("INSERT INTO defects VALUES (1, 1, 'again')")
    until(lambda: listed(depot), 10, 0.5)
    f.expect(not listed(depot), f"no-false-conflict: {listed(depot)}")


@case("wrong", "SYNC-12")
def only_work_that_relies_on_a_held_change_waits(f):
    """A held transaction deletes a child and renames a unique code. The tablet deletes the parent and uses the code again; its other work passes."""
    depot = founder(f, *DEFECTS, TWO_DEFECTS, "CREATE TABLE sites (id int PRIMARY KEY, region int NOT NULL, code text UNIQUE)",
                    "SELECT siding.set_scope_column('sites', 'region')", "CREATE TABLE visits (id int PRIMARY KEY, site int REFERENCES sites)",
                    "SELECT siding.set_scope_parent('visits', 'site')", "INSERT INTO sites VALUES (1, 1, 'x'), (2, 1, 'y')", "INSERT INTO visits VALUES (1, 1)")
    mate = listening(f, "mate", [depot], (1, 2))
    tablet = f.add("tablet", [depot, mate], (1,))
    f.settle()
    leave(mate, depot)
    mate.run(["BEGIN", "DELETE FROM defects", "DELETE FROM visits", "UPDATE sites SET code = 'z' WHERE id = 2", "COMMIT"])
    f.require(until(lambda: answer(tablet, "SELECT id FROM defects") == [], 30), "set-up: the tablet did not get its half")
    tablet.run(["DELETE FROM sites WHERE id = 1", "INSERT INTO sites VALUES (3, 1, 'y')", "INSERT INTO defects VALUES (7, 1, 'unrelated')"])
    comes_to(f, "overtakes", depot, "SELECT note FROM defects WHERE id = 7", [("unrelated",)])
    until(lambda: listed(depot), 3, 0.5)
    f.expect(not listed(depot), f"no-false-conflict: {listed(depot)}")
    mate.heal()
    comes_to(f, "converges", depot, "SELECT id FROM sites ORDER BY id", [("2",), ("3",)])


@case("stuck", "SYNC-16")
def rejoined_depot_waits_for_itself(f):
    """A revoked depot joins again, with its own address among its peers. wait_for_sync() is then false until it is restarted."""
    a = founder(f, NOTES, name="a")
    b = f.add("b", [a], start=False)
    if not CONTROL:
        b.flags = ["--peer", f"127.0.0.1:{b.sync_port}"]
    b.enrol()
    f.settle()
    b.stop()
    a.rows("SELECT siding.revoke('b')")
    b.invite = a.one("SELECT siding.create_invite()")
    b.heal(Profile(100, 100, 0))
    b.start()
    f.expect(b.sync(30), f"wait_for_sync: false, with {answer(b, 'SELECT name, connected, in_sync FROM siding.peers')}")


@case("stuck", "SYNC-15")
def quota_stops_downloads_too(f):
    """A tablet is over its --peer-quota-mb. The depot hangs up at each of its calls, so what the depot has for it only trickles in."""
    depot, tablet = f.pair(*DEFECTS, flags=["--peer-quota-mb", "100" if CONTROL else "1"])
    tablet.rows(bulk(1, 30_000))
    f.require(until(lambda: depot.one("SELECT count(*) FROM defects") == 30_000, 60), "set-up: the first batch did not arrive")
    tablet.heal(Profile(5, 60, 0))
    tablet.rows("INSERT INTO defects VALUES (1, 1, 'over the quota')")
    time.sleep(5)
    depot.rows(bulk(1, 200_000, first=100_000))
    comes_to(f, "receives", tablet, "SELECT count(*) FROM defects WHERE id >= 100000", [("200000",)])


def with_tcp(f, tablet, depot):
    """From now on the tablet's --peer address passes TCP too, at full speed."""
    def pump(source, sink):
        try:
            while data := source.recv(65536):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def accept(server):
        while True:
            ends = server.accept()[0], socket.create_connection(("127.0.0.1", depot.sync_port))
            for pair in ends, ends[::-1]:
                threading.Thread(target=pump, args=pair, daemon=True).start()
    for _ in range(20):
        link = fleet.Link(f.emu, depot.sync_port, LAN)
        with contextlib.suppress(OSError):
            threading.Thread(target=accept, args=(socket.create_server(("127.0.0.1", link.port)),), daemon=True).start()
            break
    tablet.stop()
    tablet.links[depot.name] = link
    tablet.start()
    f.settle()


@case("promise", "SYNC-13")
def throttled_udp_is_kept_beside_open_tcp(f):
    """A network polices UDP to 32 kbit/s and leaves TCP alone. A backlog that TCP carries in a second takes over seven minutes."""
    depot, tablet = f.pair(*DEFECTS)
    with_tcp(f, tablet, depot)
    tablet.cut() if CONTROL else tablet.heal(Profile(0.032, 20, 0, 400))
    tablet.rows(bulk(1, 100_000))
    comes_to(f, "converges", depot, "SELECT count(*) FROM defects", [("100000",)])


@by_hand("it takes 3 minutes")
@case("stuck", "SYNC-9")
def first_copy_outgrows_memory_for_heads(f):
    """A depot's transactions have crossed 512 regions, in 45 runs. It has 2,560 rows, and no new depot can ever join."""
    depot = founder(f, *DEFECTS, "INSERT INTO defects SELECT i, i / 5, 'a' FROM generate_series(0, 2559) i")
    for run in range(5 if CONTROL else 45):
        with connect(depot.port) as conn:
            for blocks in itertools.combinations(range(8), 2):
                for rows_of_a_region in 1, 5:  # Small and medium commits have different writers.
                    conn.execute(f"UPDATE defects SET note = random() WHERE region / 64 IN {blocks} AND id % 5 < {rows_of_a_region}")
        depot.stop()
        depot.start()
    new = f.add("new", [depot], wait=False)
    joins(f, new, depot, 90)


@by_hand("it takes 15 minutes and over 7 GB")
@case("stuck", "SYNC-10")
def first_copy_outgrows_its_frame(f):
    """13.6M rows that had changed their scope were deleted and collected. No new tablet can ever join. It takes 15 minutes and over 7 GB, so set SLOW=1."""
    if not os.environ.get("SLOW"):
        raise Skip("set SLOW=1 to run it")
    depot = founder(f, "CREATE TABLE readings (region int NOT NULL)", flags=["--collect-every-ms", "100"])
    # A node that has never had a peer gives its rows scopes in another way.
    f.add("retired", [depot], (1,)).stop()
    depot.rows("SELECT siding.revoke('retired')")
    for _ in range(3 if CONTROL else 136):
        depot.rows("INSERT INTO readings SELECT 1 FROM generate_series(1, 100000)")
    depot.run(["SELECT siding.set_scope_column('readings', 'region')", "TRUNCATE readings"])
    f.require(until(lambda: not depot.rows("SELECT * FROM siding.collection"), 3000, 1), "set-up: the rows were not collected")
    new = f.add("new", [depot], (1,), wait=False)
    joins(f, new, depot, 180)


@case("wrong", "SYNC-17")
def two_moved_rows_bring_half_a_transaction(f):
    """One offline UPDATE closes two defects that have been handed to regions 3 and 4. A tablet of both hears from a mate of region 3, and shows one closed."""
    depot = founder(f, *DEFECTS, TWO_DEFECTS)
    writer, mate = f.add("writer", [depot], (1, 2)), listening(f, "mate", [depot], (3,))
    reader = f.add("reader", [depot, mate], (3, 4))
    f.settle()
    leave(writer, depot)
    depot.rows("UPDATE defects SET region = region + 2")
    f.sync(mate, reader)
    leave(reader, mate if CONTROL else depot)
    writer.rows("UPDATE defects SET note = 'closed'")
    writer.heal()
    f.sync(writer, mate)
    query = "SELECT id, note FROM defects ORDER BY id"
    f.expect(not until(lambda: len({note for _, note in reader.rows(query)}) > 1, 10), f"whole: the reader shows {reader.rows(query)}")
    reader.heal()
    comes_to(f, "converges", reader, query, [("1", "closed"), ("2", "closed")])


@case("stuck", "SYNC-18")
def lost_old_half_of_a_move_holds_tablet(f):
    """A depot hands a defect from region 2 to region 1, and is restored before a node of region 2 has heard. The tablet has all that the client wrote."""
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS)
    steps = [lambda: back_up(f, depot), lambda: depot.rows("UPDATE defects SET region = 1 WHERE id = 2")]
    for step in steps[::-1] if CONTROL else steps:
        step()
    f.settle()
    restore(f, depot)
    tablet.rows("UPDATE defects SET note = 'mended' WHERE id = 2")
    comes_to(f, "converges", depot, "SELECT region, note FROM defects WHERE id = 2", [("1", "mended")], 30)


@expected_failure
@case("wrong", "SYNC-19")
def writer_that_knows_of_no_move_brings_half_a_transaction(f):
    """One offline UPDATE closes two defects, one of which has been handed to region 3. A tablet that has both hears from the writer itself, and shows one closed."""
    depot = founder(f, *DEFECTS, TWO_DEFECTS)
    writer = listening(f, "writer", [depot], (1, 2))
    reader = f.add("reader", [depot, writer], (2, 3))
    f.settle()
    leave(writer, depot)
    depot.rows("UPDATE defects SET region = 3 WHERE id = 1")
    f.require(until(lambda: len(answer(reader, "SELECT id FROM defects")) == 2, 30), "set-up: the reader did not get the moved row")
    leave(reader, writer if CONTROL else depot)
    writer.rows("UPDATE defects SET note = 'closed'")
    query = "SELECT id, note FROM defects ORDER BY id"
    f.expect(not until(lambda: len({note for _, note in reader.rows(query)}) > 1, 20), f"whole: the reader shows {reader.rows(query)}")


@case("wrong", "SYNC-17")
def rows_moved_to_many_regions_bring_half_a_transaction(f):
    """One offline UPDATE closes 140 defects that have each been handed to another region. A tablet of two of those must show both closed, or neither."""
    depot = founder(f, *DEFECTS, "INSERT INTO defects SELECT i, 1, 'a' FROM generate_series(1, 140) i")
    writer, mate = f.add("writer", [depot], (1,)), listening(f, "mate", [depot], (3,))
    reader = f.add("reader", [depot, mate], (3, 4))
    f.settle()
    leave(writer, depot)
    depot.rows(f"UPDATE defects SET region = id + 2 WHERE id <= {2 if CONTROL else 140}")
    f.sync(mate, reader)
    leave(reader, depot)
    writer.rows("UPDATE defects SET note = 'closed'")
    writer.heal()
    f.sync(writer, mate)
    query = "SELECT id, note FROM defects ORDER BY id"
    f.expect(not until(lambda: len({note for _, note in reader.rows(query)}) > 1, 60), f"whole: the reader shows {reader.rows(query)}")
    reader.heal()
    comes_to(f, "converges", reader, query, [("1", "closed"), ("2", "closed")])


@case("wrong", "SYNC-17")
def gained_region_brings_half_a_transaction_of_moved_rows(f):
    """One offline UPDATE closes two defects that have been handed to regions 3 and 4. A tablet of 3 that gains 4 from a stale mate must not show just one closed."""
    depot = founder(f, *DEFECTS, TWO_DEFECTS)
    writer, mate = f.add("writer", [depot], (1, 2)), listening(f, "mate", [depot], (4,))
    reader = f.add("reader", [depot, mate], (3,))
    courier = f.add("courier", [depot, mate], (5,))
    f.settle()
    leave(writer, depot)
    depot.rows("UPDATE defects SET region = region + 2")
    f.sync(mate, reader)
    leave(mate, depot)
    writer.rows("UPDATE defects SET note = 'closed'")
    writer.heal()
    query = "SELECT id, note FROM defects ORDER BY id"
    f.require(until(lambda: reader.rows(query) == [(1, "closed")], 60), "set-up: the reader did not get its half")
    leave(reader, depot)
    depot.rows("SELECT siding.set_scopes('reader', ARRAY['3', '4'])")
    f.sync(courier)
    f.expect(not until(lambda: len({note for _, note in reader.rows(query)}) > 1, 60), f"whole: the reader shows {reader.rows(query)}")
    reader.heal()
    comes_to(f, "converges", reader, query, [("1", "closed"), ("2", "closed")])


@case("wrong", "SYNC-12")
def respelled_key_overtakes_its_delete(f):
    """A held-back transaction has deleted key 1.00, and a tablet inserts 1.0. The depot must list no duplicate."""
    depot = founder(f, DEFECTS[0].replace("id int", "id numeric"), DEFECTS[1], "INSERT INTO defects VALUES (1.00, 1, 'a'), (2, 2, 'a')")
    mate = listening(f, "mate", [depot], (1, 2))
    tablet = f.add("tablet", [depot, mate], (1,))
    f.settle()
    leave(mate, depot)
    mate.rows("DELETE FROM defects")
    f.require(until(lambda: answer(tablet, "SELECT id FROM defects") == [], 30), "set-up: the tablet did not get its half")
    tablet.rows(f"INSERT INTO defects VALUES ({'1.00' if CONTROL else '1.0'}, 1, 'again')")
    f.expect(not until(lambda: listed(depot), 60, 0.5), f"no-false-conflict: {listed(depot)}")


@case("stuck", "SYNC-15")
def rows_beyond_the_staging_limit_never_arrive(f):
    """A tablet returns with more rows than its depot's --staging-mb, in small commits. Its work must be delivered."""
    depot = founder(f, *DEFECTS, flags=["--staging-mb", "100" if CONTROL else "1"])
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    leave(tablet, depot)
    tablet.run([bulk(1, 5000, first) for first in range(0, 100_000, 5000)])
    tablet.heal()
    comes_to(f, "delivers", depot, "SELECT count(*) FROM defects", [("100000",)], 15)


@case("stuck", "SYNC-7")
def emptied_depot_answers_once_it_is_told_to_make_do_with_a_tablet(f):
    """Both depots are lost, and one is replaced. It does what its refusal says, and names a tablet in --peer."""
    a = founder(f, *DEFECTS, name="a")
    b = f.add("b", [a])
    tablet = f.add("tablet", [a], (1,))
    tablet.rows("INSERT INTO defects VALUES (1, 1, 'a')")
    a.invite = b.one("SELECT siding.create_invite()")
    f.settle()
    a.kill()
    b.kill()
    tablet.stop()
    tablet.sync_port = fleet.free_port()
    tablet.start()
    a.enrol(wait=False)
    f.require(until(lambda: not a.usable() and "--peer" in str(getattr(a, "refusal", "")), 60, 0.2), "explained: its refusal names no way out")
    a.stop()
    a.peers, a.links = [tablet], {tablet.name: Link(f.emu, tablet.sync_port, LAN)}
    a.start(wait=False)
    f.require(until(a.usable, 60, 0.2), f"answers: {getattr(a, 'refusal', None)}")
    f.expect(a.one("SELECT count(*) FROM defects") == 1, "catches-up-first: it lacks the tablet's row")
    a.rows("SELECT siding.revoke('b')")
    state = a.state("INSERT INTO defects VALUES (2, 2, 'a')")
    f.expect(not state, f"writes: an insert in a scope that nobody has left gets {state}")


@expected_failure
@case("stuck", "SYNC-7")
def emptied_depot_waits_for_a_dead_one(f):
    """Both depots are lost, and one is replaced, with no --peer. Once the only tablet has brought all that is left, it must take a login."""
    a = founder(f, *DEFECTS, name="a")
    b = f.add("b", [a])
    tablet = f.add("tablet", [a], (1,))
    tablet.rows("INSERT INTO defects VALUES (1, 1, 'a')")
    a.invite = b.one("SELECT siding.create_invite()")
    f.settle()
    a.kill()
    b.kill()
    a.enrol(wait=False)
    if not f.expect(until(a.usable, 20, 0.5), f"answers: {getattr(a, 'refusal', None)}"):
        a.kill()


@case("promise", "SYNC-13")
def throttled_udp_is_kept_for_attachments(f):
    """A network polices UDP to 32 kbit/s and leaves TCP alone. A photograph that TCP carries in a second must not take twelve minutes."""
    depot, tablet = f.pair("CREATE TABLE photos (id int PRIMARY KEY, jpeg bytea)", "SELECT siding.set_attachment('photos', 'jpeg')")
    with_tcp(f, tablet, depot)
    tablet.cut() if CONTROL else tablet.heal(Profile(0.032, 20, 0, 400))
    tablet.rows("INSERT INTO photos VALUES (1, %s)", [os.urandom(3_000_000)])
    comes_to(f, "delivers", tablet, "SELECT siding.reached_depot()", [("t",)])


@case("stuck", "SYNC-1")
def halves_at_two_regional_depots_never_meet(f):
    """Two regional depots that overlap each hold a tablet's half of one transaction, and reach no depot. They must join the halves."""
    depot = founder(f, *DEFECTS, TWO_DEFECTS)
    east = listening(f, "east", [depot], (1, 2, 3))
    west = listening(f, "west", [depot, east], (1, 2, 4))
    hubs = {1: east, 2: west}
    tablets = {region: f.add(f"tablet{region}", [depot, hub], (region, region + 2)) for region, hub in hubs.items()}
    f.settle()
    for region, hub in hubs.items():
        leave(hub, depot)
        leave(tablets[region], hub)
    depot.rows("UPDATE defects SET note = 'b'")
    for tablet in tablets.values():
        f.require(until(lambda: answer(tablet, "SELECT note FROM defects") == [("b",)], 30), "set-up: a tablet did not get its half")
    depot.kill()
    for region, tablet in tablets.items():
        tablet.rows(f"UPDATE defects SET note = 'mended'; INSERT INTO defects VALUES ({region + 2}, {region + 2 * (not CONTROL)}, 'new')")
        tablet.heal()
    comes_to(f, "converges", east, "SELECT note FROM defects WHERE id <= 2", [("mended",), ("mended",)], 30)


@case("wrong", "SYNC-12")
def generated_key_overtakes_the_update_that_freed_it(f):
    """A held transaction renames a site whose unique code is generated from its name. The tablet uses the old name again, and must wait."""
    depot = founder(f, *DEFECTS, TWO_DEFECTS,
                    "CREATE TABLE sites (id int PRIMARY KEY, region int NOT NULL, name text, code text GENERATED ALWAYS AS (upper(name)) STORED UNIQUE)",
                    "SELECT siding.set_scope_column('sites', 'region')", "INSERT INTO sites VALUES (1, 1, 'x')")
    mate = listening(f, "mate", [depot], (1, 2))
    tablet = f.add("tablet", [depot, mate], (1,))
    f.settle()
    leave(mate, depot)
    mate.run(["BEGIN", "DELETE FROM defects", "UPDATE sites SET name = 'z'", "COMMIT"])
    f.require(until(lambda: answer(tablet, "SELECT id FROM defects") == [], 30), "set-up: the tablet did not get its half")
    tablet.run(["INSERT INTO sites VALUES (2, 1, 'x')", "INSERT INTO defects VALUES (7, 1, 'unrelated')"])
    comes_to(f, "overtakes", depot, "SELECT note FROM defects WHERE id = 7", [("unrelated",)])
    f.expect((found := depot.rows("SELECT id FROM sites")) == [(1,)], f"no-false-conflict: the depot has the sites {found}")
    mate.heal()
    comes_to(f, "converges", depot, "SELECT code FROM sites ORDER BY id", [("Z",), ("X",)])


@case("promise", "SYNC-13")
def throttled_udp_is_kept_for_values_that_come_down(f):
    """The same network as for the photograph that goes up. A second depot, which is the caller, fetches attachments."""
    depot = founder(f, "CREATE TABLE photos (id int PRIMARY KEY, jpeg bytea)", "SELECT siding.set_attachment('photos', 'jpeg')")
    second = f.add("second", [depot])
    f.settle()
    with_tcp(f, second, depot)
    second.heal(Profile(0.032, 20, 0, 400))
    depot.rows("INSERT INTO photos VALUES (1, %s), (2, %s)", [os.urandom(1_500_000), os.urandom(1_500_000)])
    comes_to(f, "delivers", second, "SELECT count(*) FROM siding.attachments WHERE is_local", [("2",)])


@case("stuck", "SYNC-15")
def depots_rows_beyond_the_staging_limit_never_arrive(f):
    """A fleet has more rows than a new depot's --staging-mb. It must get its first copy, and a backlog of the same size."""
    depot = founder(f, *DEFECTS, bulk(1, 100_000))
    second = f.add("second", [depot], flags=["--staging-mb", "1"])
    comes_to(f, "joins", second, "SELECT count(*) FROM defects", [("100000",)])
    depot.rows("UPDATE defects SET note = md5(id::text)")
    comes_to(f, "converges", second, "SELECT count(*) FROM defects WHERE note = md5(id::text)", [("100000",)])


@case("wrong", "SYNC-12")
def key_overtakes_its_collected_delete(f):
    """A depot is restored to before a delete that the tablet has collected. The tablet uses the key again, and the depot must show no duplicate."""
    flags = ["--collect-every-ms", "100"]
    depot = founder(f, *DEFECTS, TWO_DEFECTS, "CREATE TABLE visits (region int NOT NULL)", "SELECT siding.set_scope_column('visits', 'region')", flags=flags)
    tablet, other = f.add("tablet", [depot], (1,), flags), f.add("other", [depot], (2,), flags)
    f.settle()
    back_up(f, depot)
    depot.rows("DELETE FROM defects")
    f.settle()
    f.require(until(lambda: not any(node.rows("SELECT * FROM siding.collection") for node in f.nodes), 90), "set-up: the rows were not collected")
    leave(other, depot)
    leave(tablet, depot)
    restore(f, depot)
    tablet.run(["INSERT INTO defects VALUES (1, 1, 'again')", "INSERT INTO defects VALUES (7, 1, 'unrelated')", "INSERT INTO visits VALUES (1)"])
    tablet.heal()
    f.require(until(lambda: answer(depot, "SELECT region FROM visits") == [("1",)], 90), f"set-up: nothing overtook; {errors(tablet)}")
    f.expect(len(found := depot.rows("SELECT note FROM defects WHERE id = 1")) == 1, f"no-false-conflict: the depot has {found} under one key")
    f.expect(until(lambda: depot.rows("SELECT FROM defects WHERE id = 7"), 60), "overtakes: a row with another key waits too")
    depot.kill()
    depot.start()
    tablet.rows("INSERT INTO visits VALUES (1)")
    f.require(until(lambda: answer(depot, "SELECT count(*) FROM visits") == [("2",)], 90), f"overtakes: {errors(tablet)}")
    f.expect(len(found := depot.rows("SELECT note FROM defects WHERE id = 1")) == 1, f"no-false-conflict: after a restart the depot has {found}")
    other.heal()
    comes_to(f, "converges", depot, "SELECT note FROM defects ORDER BY id", [("again",), ("unrelated",)])
    for node in f.nodes:
        node.kill()


@case("wrong", "SYNC-12")
def only_work_that_rests_on_a_collected_delete_waits(f):
    """The same for a row that had moved, another unique key and a parent's delete, and after the depot has started again. A new key passes."""
    flags = ["--collect-every-ms", "100"]
    depot = founder(f, *DEFECTS, TWO_DEFECTS, "INSERT INTO defects VALUES (3, 3, 'a')", "UPDATE defects SET region = 1 WHERE id = 3",
                    "CREATE TABLE assets (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('assets', 'region')",
                    "CREATE TABLE parts (id int PRIMARY KEY, region int NOT NULL, tag text UNIQUE, asset int REFERENCES assets)",
                    "SELECT siding.set_scope_column('parts', 'region')", "INSERT INTO assets VALUES (1, 1)", "INSERT INTO parts VALUES (1, 1, 'x', 1)", flags=flags)
    tablet, other = f.add("tablet", [depot], (1,), flags), f.add("other", [depot], (2,), flags)
    f.settle()
    back_up(f, depot)
    depot.run(["BEGIN", "DELETE FROM defects", "DELETE FROM parts", "COMMIT"])
    f.settle()
    f.require(until(lambda: not any(node.rows("SELECT * FROM siding.collection") for node in f.nodes), 90), "set-up: the rows were not collected")
    leave(other, depot)
    leave(tablet, depot)
    restore(f, depot)
    tablet.heal()
    for key in (10, 11):
        tablet.run([f"INSERT INTO defects VALUES ({key}, 1, 'new')"])
        comes_to(f, "passes", depot, f"SELECT note FROM defects WHERE id = {key}", [("new",)], 90)
        if key == 10:
            leave(tablet, depot)
            depot.stop(), depot.start()
            tablet.run(["INSERT INTO defects VALUES (3, 1, 'again')", "INSERT INTO parts VALUES (2, 1, 'x')", "DELETE FROM assets"])
            tablet.heal()
    f.expect(not listed(depot), f"no-false-conflict: the depot lists {listed(depot)}")
    other.heal()
    f.agree([depot, tablet], [f"SELECT * FROM {table} WHERE region = 1 ORDER BY id" for table in ("defects", "parts", "assets")], 90)


@case("loss", "SYNC-61")
def release_of_a_lost_scoping_erases_other_regions(f):
    """A depot gives a table its scopes and is lost, and only a tablet of region 1 has heard. The other depot has every row, and must keep them."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text)",
               "CREATE TABLE notes (id int PRIMARY KEY, defect int REFERENCES defects, scan bytea, jpeg bytea)", "SELECT siding.set_attachment('notes', 'jpeg')",
               "INSERT INTO defects VALUES (1, 1, 'open'), (2, 2, 'open'), (3, 2, 'open'), (4, 3, 'open')"])
    depot.rows("INSERT INTO notes VALUES (1, 3, %s, %s)", [os.urandom(200_000), os.urandom(200_000)])
    lost = f.add("lost", [depot])
    first = f.add("first", [lost, depot], (1,))
    second = f.add("second", [depot], (2,))
    f.settle()
    lost.cut(), first.links["depot"].cut()
    lost.rows("SELECT siding.set_scope_column('defects', 'region'), siding.set_scope_parent('notes', 'defect')")
    f.require(until(lambda: first.rows("TABLE siding.scope_rules"), 60), "set-up: the rule did not arrive")
    lost.kill(), first.links["lost"].cut()
    second.rows("UPDATE defects SET note = 'mended' WHERE id = 2")
    f.sync(second)
    queries = ["SELECT * FROM defects ORDER BY id", "SELECT id, defect, md5(scan), md5(jpeg) FROM notes"]
    before = [answer(depot, query) for query in queries]
    first.links["depot"].heal()
    f.require(until(lambda: "siding.release" in str(errors(depot)), 90), "set-up: nothing is held back")
    depot.rows("SELECT siding.release('first')")
    f.require(until(lambda: depot.rows("TABLE siding.scope_rules") and second.rows("TABLE siding.scope_rules"), 60), "sync: the release did nothing")
    until(lambda: [answer(depot, query) for query in queries] == before, 30)
    after = [answer(depot, query) for query in queries]
    f.expect(after == before, f"kept: the depot had {before}, and now has {after}")
    f.agree([depot, second], ["SELECT * FROM defects WHERE region = 2 ORDER BY id", queries[1]])
    # The depot was not lost after all.
    second.rows("UPDATE defects SET note = 'closed' WHERE id = 3")
    lost.start().heal()
    f.agree([depot, lost], [*queries, "SELECT siding.fingerprint()"])
    f.agree([lost, second], ["SELECT * FROM defects WHERE region = 2 ORDER BY id", queries[1]])
    notes = lost.rows("SELECT note FROM defects ORDER BY id")
    f.expect(notes == [("open",), ("mended",), ("closed",), ("open",)], f"kept: the notes are {notes}")


@expected_failure
@case("wrong", "SYNC-60")
def tablet_that_changes_region_loses_sight_of_its_own_update(f):
    """A tablet delivers an update in region 1, and is given region 2 instead. A depot that lacks the update has moved the row there."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, visits int)", "SELECT siding.set_scope_column('defects', 'region')",
               "INSERT INTO defects VALUES (1, 1, 0)"])
    other = f.add("other", [depot])
    tablet = f.add("tablet", [depot, other], (1,))
    f.settle()
    other.cut(), tablet.links["other"].cut()
    tablet.rows("UPDATE defects SET visits = visits + 1")
    f.require(until(lambda: depot.one("SELECT visits FROM defects"), 60), "set-up: the update did not arrive")
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    f.require(until(lambda: not tablet.rows("TABLE defects"), 60), "set-up: the tablet kept region 1")
    tablet.cut()
    other.rows("UPDATE defects SET region = 2")
    other.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    tablet.links["other"].heal()
    is_stale = until(lambda: tablet.rows("SELECT 1 FROM defects WHERE visits = 0"), 60)
    f.expect(not is_stale, "own: the tablet shows the row without its own update")


@case("loss", "SYNC-62")
def release_of_a_lost_move_out_of_the_global_scope_hides_the_row(f):
    """A depot gives a region to a row that had none, and is lost when only a tablet of another region has heard. The other depot must keep the row."""
    depot = founder(f, "CREATE TABLE defects (id int PRIMARY KEY, region int, note text)")
    lost = f.add("lost", [depot])
    first = f.add("first", [lost, depot], (1,))
    second = f.add("second", [depot], (2,))
    f.settle()
    leave(second, depot)
    second.rows("INSERT INTO defects VALUES (1, NULL, 'open')")
    depot.run(["ALTER TABLE defects ALTER region SET NOT NULL", DEFECTS[1]])
    second.heal()
    f.settle()
    lost.cut(), first.links["depot"].cut()
    lost.rows("UPDATE defects SET region = 2")
    f.require(until(lambda: not first.rows("TABLE defects"), 60), "set-up: the move did not arrive")
    lost.kill(), first.links["lost"].cut()
    first.links["depot"].heal()
    f.require(until(lambda: "siding.release" in str(errors(depot)), 90), "set-up: nothing is held back")
    depot.rows("SELECT siding.release('first')")
    first.rows("INSERT INTO defects VALUES (2, 1, 'later')")
    f.require(until(lambda: not errors(depot) or "siding.release" not in str(errors(depot)), 60), "sync: the release did nothing")
    comes_to(f, "kept", depot, "SELECT id, note FROM defects ORDER BY id", [("1", "open"), ("2", "later")], 30)
    depot.rows("UPDATE defects SET region = 2 WHERE id = 1")
    comes_to(f, "kept", second, "TABLE defects", [("1", "2", "open")])


@case("held", "SYNC-61")
def released_half_of_a_scoping_turns_up_after_all(f):
    """The tablet of region 2 had the other half, and has worked on those rows. The depot has parked them meanwhile, and must take that work."""
    depot = founder(f, DEFECTS[0], "INSERT INTO defects SELECT id, 2, 'open' FROM generate_series(1, 4) id", "INSERT INTO defects VALUES (5, 1, 'open')")
    lost = f.add("lost", [depot])
    first, second = f.add("first", [lost, depot], (1,)), f.add("second", [lost, depot], (2,))
    f.settle()
    lost.cut(), first.links["depot"].cut(), second.links["depot"].cut()
    lost.rows(DEFECTS[1])
    for tablet, count in ((first, 1), (second, 4)):
        f.require(until(lambda: len(tablet.rows("TABLE defects")) == count, 60), "set-up: the rule did not arrive")
    lost.kill(), first.links["lost"].cut(), second.links["lost"].cut()
    second.run(["DELETE FROM defects WHERE id = 1", "UPDATE defects SET note = 'done' WHERE id = 2", "UPDATE defects SET note = NULL WHERE id = 3"])
    first.links["depot"].heal()
    f.require(until(lambda: "siding.release" in str(errors(depot)), 90), "set-up: nothing is held back")
    depot.rows("SELECT siding.release('first')")
    first.rows("INSERT INTO defects VALUES (6, 1, 'later')")
    comes_to(f, "kept", depot, "SELECT count(*) FROM defects", [("6",)], 60)
    second.links["depot"].heal()
    rows = [("2", "2", "done"), ("3", "2", None), ("4", "2", "open")]
    comes_to(f, "merged", depot, "SELECT * FROM defects WHERE region = 2 ORDER BY id", rows, 60)
    depot.rows("UPDATE defects SET note = 'seen' WHERE id = 4")
    comes_to(f, "merged", second, "SELECT * FROM defects ORDER BY id", [*rows[:2], ("4", "2", "seen")], 60)


@case("held", "SYNC-62")
def released_half_of_a_move_out_of_the_global_scope_turns_up_after_all(f):
    """The same for rows that had no region, which stay parked until the other half brings one."""
    depot = founder(f, "CREATE TABLE defects (id int PRIMARY KEY, region int, note text)")
    lost = f.add("lost", [depot])
    first, second = f.add("first", [lost, depot], (1,)), f.add("second", [lost, depot], (2,))
    f.settle()
    second.cut()
    second.rows("INSERT INTO defects SELECT id, NULL, 'open' FROM generate_series(1, 3) id")
    depot.run(["ALTER TABLE defects ALTER region SET NOT NULL", DEFECTS[1]])
    second.heal()
    f.settle()
    lost.cut(), first.links["depot"].cut(), second.links["depot"].cut()
    lost.rows("UPDATE defects SET region = 2")
    f.require(until(lambda: not first.rows("TABLE defects") and second.rows("SELECT FROM defects WHERE region = 2"), 60), "set-up: the move did not arrive")
    lost.kill(), first.links["lost"].cut(), second.links["lost"].cut()
    second.run(["DELETE FROM defects WHERE id = 1", "UPDATE defects SET note = 'done' WHERE id = 2"])
    first.links["depot"].heal()
    f.require(until(lambda: "siding.release" in str(errors(depot)), 90), "set-up: nothing is held back")
    depot.rows("SELECT siding.release('first')")
    first.rows("INSERT INTO defects VALUES (6, 1, 'later')")
    comes_to(f, "kept", depot, "SELECT count(*) FROM defects", [("4",)], 60)
    second.links["depot"].heal()
    comes_to(f, "merged", depot, "SELECT * FROM defects WHERE id < 6 ORDER BY id", [("2", "2", "done"), ("3", "2", "open")], 60)
    depot.rows("UPDATE defects SET note = 'seen' WHERE id = 3")
    comes_to(f, "merged", second, "SELECT * FROM defects ORDER BY id", [("2", "2", "done"), ("3", "2", "seen")], 60)


@case("wrong", "SYNC-63")
def child_that_changed_parent_before_the_rule_stays_with_the_old_one(f):
    """An offline tablet gives a note to another defect, while the depot gives both tables their scopes. The note must go where its defect is."""
    change_parent_before_the_rule(f, "ON DELETE CASCADE", "UPDATE notes SET defect = 1", "1")


@case("wrong", "SYNC-63")
def child_that_was_given_a_late_parent_before_the_rule_stays_with_the_old_one(f):
    """The same for a foreign key with no action, and a defect that the tablet inserts too."""
    change_parent_before_the_rule(f, "", "INSERT INTO defects VALUES (3, 1, 'open'); UPDATE notes SET defect = 3", "3")


@expected_failure
@case("wrong", "SYNC-63")
def child_that_was_given_a_new_scoped_parent_before_the_rule_stays_with_the_old_one(f):
    """The same where defects had their scopes already, and one statement of the tablet inserts the defect and gives it the note."""
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS, "CREATE TABLE notes (id int PRIMARY KEY, defect int REFERENCES defects)", "INSERT INTO notes VALUES (1, 2)")
    leave(tablet, depot)
    tablet.rows("WITH new AS (INSERT INTO defects VALUES (3, 1, 'open')) UPDATE notes SET defect = 3")
    depot.rows("SELECT siding.set_scope_parent('notes', 'defect')")
    tablet.heal()
    f.sync()
    comes_to(f, "follows", tablet, "TABLE notes", [("1", "3")], 20)
    f.expect(not listed(depot), f"no-false-conflict: the depot lists {listed(depot)}")


@expected_failure
@case("wrong", "SYNC-63")
def child_that_was_given_a_repeated_key_before_the_rule_stays_with_the_old_parent(f):
    """The same where two defects of the tablet's region had the new key."""
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS, "CREATE TABLE notes (id int PRIMARY KEY, defect int REFERENCES defects)", "INSERT INTO notes VALUES (1, 2)")
    leave(tablet, depot)
    for node in (depot, tablet):
        node.rows("INSERT INTO defects VALUES (3, 1, 'open')")
    tablet.heal()
    f.sync()
    leave(tablet, depot)
    tablet.rows("UPDATE notes SET defect = 3")
    depot.rows("SELECT siding.set_scope_parent('notes', 'defect')")
    tablet.heal()
    f.sync()
    comes_to(f, "follows", tablet, "TABLE notes", [("1", "3")], 20)


@case("held")
def control_child_of_a_late_key_does_not_follow_an_impostor(f):
    """SYNC-63: the defect that the tablet meant has been deleted, and a tablet of region 3 has given its key to another."""
    depot, tablet = f.pair(DEFECTS[0], TWO_DEFECTS, "CREATE TABLE notes (id int PRIMARY KEY, defect int REFERENCES defects)", "INSERT INTO notes VALUES (1, 2)")
    leave(tablet, depot)
    tablet.rows("UPDATE notes SET defect = 1")
    depot.run([DEFECTS[1], "SELECT siding.set_scope_parent('notes', 'defect')", "DELETE FROM defects WHERE id = 1"])
    thief = f.add("thief", [depot], (3,))
    f.require(until(lambda: answer(thief, "TABLE notes") == [], 60), "set-up: the thief has no schema")
    thief.rows("INSERT INTO defects VALUES (1, 3, 'mine')")
    f.require(until(lambda: depot.rows("SELECT 1 FROM defects WHERE region = 3"), 60), "set-up: the impostor did not arrive")
    tablet.heal()
    f.sync()
    f.expect(until(lambda: "foreign_key" in str(listed(depot)), 60), f"listed: the depot lists {listed(depot)}")
    f.expect(not until(lambda: thief.rows("TABLE notes"), 3), "kept: the thief has the note")


def change_parent_before_the_rule(f, action, statement, defect):
    depot, tablet = f.pair(DEFECTS[0], TWO_DEFECTS, f"CREATE TABLE notes (id int PRIMARY KEY, defect int REFERENCES defects {action})", "INSERT INTO notes VALUES (1, 2)")
    leave(tablet, depot)
    tablet.rows(statement)
    depot.run([DEFECTS[1], "SELECT siding.set_scope_parent('notes', 'defect')"])
    tablet.heal()
    f.sync()
    comes_to(f, "follows", tablet, "TABLE notes", [("1", defect)], 20)
    f.expect(not listed(depot), f"no-false-conflict: the depot lists {listed(depot)}")


@case("wrong", "SYNC-114")
def late_row_without_a_scope_is_not_listed(f):
    """A table is given a scope column while a tablet is away. The tablet's new row has NULL there, and so goes to every tablet."""
    depot, tablet = f.pair(NOTES)
    other = f.add("other", [depot], (2,))
    leave(tablet, depot)
    tablet.rows("INSERT INTO notes VALUES (1, 'late')")
    depot.run(["ALTER TABLE notes ADD region int", "SELECT siding.set_scope_column('notes', 'region')"])
    tablet.heal()
    f.sync()
    for node in (depot, tablet):
        comes_to(f, "listed", node, "SELECT kind, constraint_name FROM siding.conflicts", [("not_null", "notes_region_not_null")], 15)
    f.expect((state := tablet.state("UPDATE notes SET note = 'edited'")) is None, f"no-worse: {state}")
    f.sync()
    depot.rows("UPDATE notes SET region = 1")
    f.sync()
    f.expect((got := [answer(node, "TABLE notes") for node in (tablet, other)]) == [[("1", "edited", "1")], []], f"scopes: {got}")
    f.expect(not listed(depot), f"listed: {listed(depot)}")
