"""Batches that are held back, and work that overtakes them."""
import time

from rig import Profile, answer, case, errors, listed, until
from steps_sync import CONTROL, DEFECTS, NOTES, TWO_DEFECTS, back_up, behind, comes_to, founder, leave, listening, restore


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
    a.rows("SELECT siding.revoke('b', force => true)")
    b.invite = a.one("SELECT siding.create_invite()")
    b.heal(Profile(100, 100, 0))
    b.start()
    f.expect(b.sync(30), f"wait_for_sync: false, with {answer(b, 'SELECT name, connected, in_sync FROM siding.peers')}")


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
