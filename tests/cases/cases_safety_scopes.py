"""What was safe stays so when a depot is given other scopes, or a row is."""

from cases_safety import SCHEMA, becomes_safe
from rig import answer, case, errors, until
from steps_photos import FORGETFUL, digest, files, read, take
from steps_store import log
from steps_sync import back_up, behind, comes_to, founder, regional_depot, restore

REMARKS = ["CREATE TABLE remarks (id int PRIMARY KEY, photo int NOT NULL REFERENCES photos, body text)",
           "SELECT siding.set_scope_parent('remarks', 'photo')"]
WORK = "SELECT p.id, region, note, md5(body) = md5(repeat('x', 50000)) FROM photos p LEFT JOIN remarks ON photo = p.id ORDER BY 1"
AS_WRITTEN = [("1", "1", "", "t")]
HELD = "SELECT name FROM siding.peers WHERE held_back"
MOVE = "UPDATE photos SET region = 2, note = 'moved'"
KEEPS = "keeps a hidden copy of scopes"


def wipe_a_tablet(f, *kinds):
    """Its photograph and long remark are on the head office and on one depot of each kind. The head office's backup lacks them."""
    depots = [office := founder(f, *SCHEMA, *REMARKS, name="office", flags=FORGETFUL)]
    for name, kind in zip(["north", "south"], kinds):
        if kind == "full":
            depots.append(f.add(name, depots[:], flags=FORGETFUL))
        else:
            depots.append(regional_depot(f, name, office, depots[1:], (1,), FORGETFUL))
    tablet = behind(f, "tablet", office, depots[1], (1,))
    f.settle()
    back_up(f, office)
    take(tablet, [1])
    tablet.rows("INSERT INTO remarks VALUES (1, 1, repeat('x', 50000))")
    becomes_safe(f, tablet, "with two depots")
    tablet.kill()
    office.rows("SELECT siding.revoke('tablet')")
    for depot in depots:
        has_the_work(f, depot)
    f.sync(*depots[1:])
    return depots


def has_the_work(f, node, rows=AS_WRITTEN):
    comes_to(f, "kept", node, WORK, rows)
    f.expect(until(lambda: read(node, 1) == digest(1), 60), f"kept: {node.name} reads {read(node, 1)}; {errors(node)}")


def take_the_scope(f, office, *depots):
    office.run([f"SELECT siding.set_scopes('{depot.name}', ARRAY['2'])" for depot in depots])
    for depot in depots:
        comes_to(f, "hidden", depot, WORK, [])


def keeps_it_until_a_backup(f, kind):
    office, north = wipe_a_tablet(f, kind)
    take_the_scope(f, office, north)
    f.require(until(lambda: KEEPS in log(north), 60), "says so: the log does not")
    north.kill()
    north.start()
    office.rows("INSERT INTO photos (id, region) VALUES (2, 2), (3, 1)")
    comes_to(f, "goes on", north, "SELECT id FROM photos", [("2",)])
    f.sync(north)
    office.rows("DELETE FROM photos WHERE id > 1")
    comes_to(f, "goes on", north, WORK, [])
    restore(f, office)
    # North has half of each of the two transactions.
    until(lambda: answer(office, HELD) and office.rows("SELECT siding.release('north')"), 5)
    has_the_work(f, office)
    f.expect(files(north), "kept: the files have gone before the backup")
    back_up(f, office)
    f.expect(until(lambda: not files(north), 60), f"dropped: north still has {files(north)}")
    has_the_work(f, restore(f, office))


@case("loss", "BUFFER-4")
def regional_depot_keeps_a_lost_scope_until_its_last_holder_is_backed_up(f):
    keeps_it_until_a_backup(f, "regional")


@case("loss", "BUFFER-4")
def narrowed_full_depot_keeps_a_lost_scope_until_its_last_holder_is_backed_up(f):
    keeps_it_until_a_backup(f, "full")


@case("held", "BUFFER-4")
def depot_drops_a_scope_that_two_others_have_with_no_backup(f):
    office, north, _ = wipe_a_tablet(f, "regional", "regional")
    take_the_scope(f, office, north)
    f.expect(until(lambda: not files(north), 60), f"dropped: north still has {files(north)}")
    has_the_work(f, restore(f, office))


@case("loss", "BUFFER-4")
def depots_that_lose_a_scope_at_once_do_not_count_on_each_other(f):
    office, *others = wipe_a_tablet(f, "regional", "regional")
    take_the_scope(f, office, *others)
    has_the_work(f, restore(f, office))


@case("loss", "BUFFER-4")
def depot_keeps_a_lost_scope_for_a_head_office_of_the_previous_release(f):
    f.adds_previous = "0.6.0"
    office, north = wipe_a_tablet(f, "regional")
    north.upgrade()
    take_the_scope(f, office, north)
    has_the_work(f, restore(f, office))
    back_up(f, office)
    f.expect(until(lambda: not files(north), 60), f"dropped: north still has {files(north)}")


def gets_the_scope_back(f, call):
    office, north = wipe_a_tablet(f, "regional")
    take_the_scope(f, office, north)
    office.rows("UPDATE photos SET note = 'later'")
    office.rows(f"SELECT siding.{call}")
    has_the_work(f, north, [("1", "1", "later", "t")])


@case("held", "BUFFER-4")
def depot_shows_a_kept_scope_again_with_no_backup(f):
    gets_the_scope_back(f, "set_scopes('north', ARRAY['1', '2'])")


@case("held", "BUFFER-4")
def depot_that_keeps_a_lost_scope_becomes_a_full_one(f):
    gets_the_scope_back(f, "set_all_scopes('north')")


def is_held(f, office):
    comes_to(f, "held", office, HELD, [("north",)])
    f.expect("siding.release('north')" in str(errors(office)), f"says so: {errors(office)}")


@case("held", "BUFFER-5")
def restored_depot_waits_for_the_half_of_a_move_that_an_absent_tablet_has(f):
    """Until that tablet is back, the head office cannot tell this from a move that is lost."""
    office, north = wipe_a_tablet(f, "regional")
    crew = f.add("crew", [office], (2,))
    f.sync(crew, north)
    office.rows(MOVE)
    comes_to(f, "set-up", north, WORK, [])
    comes_to(f, "set-up", crew, "SELECT note FROM photos", [("moved",)])
    crew.stop()
    is_held(f, restore(f, office))
    crew.start()
    has_the_work(f, office, [("1", "2", "moved", "t")])
    f.expect(not office.rows("TABLE siding.conflicts"), "whole: something is listed")


def release_a_lost_move(f, *statements):
    office, north = wipe_a_tablet(f, "regional")
    office.run(statements)
    comes_to(f, "set-up", north, "SELECT id FROM remarks", [])
    is_held(f, restore(f, office))
    office.rows("SELECT siding.release('north')")
    has_the_work(f, office)
    return office, north


@case("held", "BUFFER-5")
def old_scopes_depot_returns_a_row_whose_move_is_lost(f):
    _, north = release_a_lost_move(f, MOVE)
    has_the_work(f, north)


@case("held", "BUFFER-5")
def old_scopes_depot_returns_a_child_whose_new_parent_is_lost(f):
    """No child leaves its scope for a row that it was not written under, so it is listed."""
    office, north = release_a_lost_move(f, "INSERT INTO photos (id, region) VALUES (2, 2)", "UPDATE remarks SET photo = 2")
    comes_to(f, "listed", office, "SELECT count(*) FROM siding.conflicts WHERE kind = 'foreign_key'", [("1",)])
    office.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts WHERE kind = 'foreign_key'")
    has_the_work(f, north)
