"""What is left once a copy has been let go, and which node a wipe erases."""

import shutil

from cases_remote_wipe import SHUT_OUT, WIPE, is_wiped
from cases_safety import SCHEMA, becomes_safe, is_unsafe, write
from rig import answer, case, expected_failure, until
from steps_holds import reaches
from steps_photos import PROMPT
from steps_store import log
from steps_sync import back_up, behind, comes_to, founder, regional_depot, restore

IDS = "SELECT id FROM photos ORDER BY 1"


def delete_and_collect(f, author):
    """The only backup has the row."""
    author.rows("DELETE FROM photos WHERE id = 1")
    f.sync()
    for node in f.nodes:
        reaches(f, node, "SELECT scope FROM siding.collection WHERE tombstones > 0", [])


@case("loss", "BUFFER-1")
def collected_delete_must_be_safe_too(f):
    depot, tablet = f.pair(*SCHEMA, flags=PROMPT)
    write(depot, 1)
    write(depot, 2)
    f.sync()
    back_up(f, depot)
    delete_and_collect(f, tablet)
    is_unsafe(f, tablet, "with its delete in no backup")
    back_up(f, depot)
    becomes_safe(f, tablet, "after the next backup")
    tablet.kill()
    comes_to(f, "kept", restore(f, depot), IDS, [("2",)])


@case("loss", "BUFFER-1")
def depot_is_not_revoked_before_its_collected_delete_is_safe(f):
    old = founder(f, *SCHEMA, name="old", flags=PROMPT)
    write(old, 1)
    new = f.add("new", [old], flags=PROMPT)
    f.settle()
    back_up(f, new)
    delete_and_collect(f, old)
    f.require(new.state("SELECT siding.revoke('old')") == "55000", "refused: with the delete in no backup, it is not")
    back_up(f, new)
    new.rows("SELECT siding.revoke('old')")


@case("loss", "BUFFER-2")
def wipe_of_a_lost_tablet_spares_its_replacement(f):
    depot, tablet = f.pair(*SCHEMA)
    key = depot.one("SELECT key FROM siding.nodes WHERE name = 'tablet'")
    tablet.stop()
    depot.rows("SELECT siding.revoke('tablet')")
    tablet.dir.rename(lost := f.dir / "lost")
    tablet.enrol()
    f.sync()
    tablet.cut()
    write(tablet, 1)
    refusal = answer(depot, WIPE)
    f.require("42P09" in refusal and key in refusal, f"asks for the key: {refusal}")
    depot.rows(f"SELECT siding.revoke('{key}', wipe => true)")
    f.expect(len(depot.rows(SHUT_OUT)) == 1, "spared: the replacement is revoked")
    tablet.heal()
    comes_to(f, "spared", depot, IDS, [("1",)])
    tablet.stop()
    shutil.rmtree(tablet.dir)
    lost.rename(tablet.dir)
    tablet.invite = None
    is_wiped(f, tablet.start(wait=False))


@case("loss", "BUFFER-3")
def node_that_is_moved_into_a_wiped_folder_is_not_erased(f):
    """A broken tablet's files are put on the device that was wiped."""
    depot, tablet = f.pair(*SCHEMA)
    other = f.add("other", [depot], (1,))
    f.settle()
    other.cut()
    write(other, 1)
    other.stop()
    depot.rows(WIPE)
    is_wiped(f, tablet)
    (tablet.dir / "WIPED").rename(other.dir / "WIPED")
    other.start(wait=False).proc.wait(60)
    f.require((other.dir / "rows").exists(), "spared: it is erased")
    f.expect("the files of another" in log(other)[-400:], f"says why: {log(other)[-400:]}")
    (other.dir / "WIPED").unlink()
    other.heal()
    other.start()
    comes_to(f, "spared", depot, IDS, [("1",)])


def row_of_a_wiped_tablet_survives(f, *statements):
    """It is safe on the head office and a regional depot. The head office's latest backup lacks it."""
    office = founder(f, *SCHEMA, name="office")
    north = regional_depot(f, "north", office, [], (1,))
    tablet = behind(f, "tablet", office, north, (1,))
    f.settle()
    back_up(f, office)
    write(tablet, 1)
    becomes_safe(f, tablet, "with two depots")
    tablet.kill()
    office.rows("SELECT siding.revoke('tablet')")
    f.sync(north)
    office.run(statements)
    until(lambda: not north.rows(IDS), 10)
    comes_to(f, "kept", restore(f, office), IDS, [("1",)], 15)


@case("held", "BUFFER-4")
def regional_depot_returns_the_row_of_a_wiped_tablet(f):
    row_of_a_wiped_tablet_survives(f)


@case("loss", "BUFFER-4")
def depot_gives_up_a_scope_only_once_that_is_safe(f):
    row_of_a_wiped_tablet_survives(f, "SELECT siding.set_scopes('north', ARRAY['2'])")


@expected_failure
@case("stuck", "BUFFER-5")
def safe_row_stays_safe_when_it_changes_scope(f):
    """The row is not lost (`cases_safety_scopes.py`), but it waits for a release although no node can have the rest of the move."""
    row_of_a_wiped_tablet_survives(f, "UPDATE photos SET region = 2")
