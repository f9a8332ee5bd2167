"""Scopes that a node gains, hides or gives up."""
import time

import fleet
from steps_store import flip, manifest, records
from rig import LAN, Profile, answer, case, listed, until
from steps_sync import CONTROL, DEFECTS, NOTES, TWO_DEFECTS, back_up, behind, bulk, comes_to, first_answer, founder, leave, listening, restore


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
