"""Restored and seeded nodes answer only once they have caught up."""
import shutil

from rig import answer, case, errors, until
from steps_strict import revert_disk, snapshot_disk
from steps_sync import DEFECTS, TWO_DEFECTS, back_up, comes_to, founder, leave, restore, siding


def restore_while_the_link_stalls(f, seconds):
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS)
    back_up(f, depot)
    depot.rows("UPDATE defects SET note = 'broken rail' WHERE id = 1")
    f.sync()
    depot.kill()
    if seconds:
        tablet.cut()
    shutil.rmtree(depot.dir)
    siding(f, "restore", "--data", depot.dir, f"{depot.dir}.backup")
    depot.start(wait=False)
    if not (seconds and until(depot.usable, seconds, 0.05)):
        tablet.heal()
        depot.ready()
    got = answer(depot, "SELECT note FROM defects WHERE id = 1")
    tablet.heal()
    f.expect(got == [("broken rail",)], f"caught-up: the first answer is {got}")


@case("wrong", "LEFT-7")
def restored_depot_answers_from_its_backup_while_a_link_stalls(f):
    """`siding restore` has made the folder, so it can know that it is old. The link is away for five seconds at most."""
    restore_while_the_link_stalls(f, 5)


@case("held", "LEFT-7")
def restored_depot_catches_up_first_over_a_sound_link(f):
    restore_while_the_link_stalls(f, 0)


@case("wrong", "LEFT-7")
def restored_depot_waits_for_each_scope_until_it_is_told_to_go_on(f):
    depot = founder(f, *DEFECTS, TWO_DEFECTS)
    f.add("present", [depot], (1,))
    away = f.add("away", [depot], (2,))
    f.settle()
    back_up(f, depot)
    away.stop()
    restore(f, depot, wait=False)
    for _ in range(2):
        is_named = until(lambda: not depot.usable() and "hold: away." in str(depot.refusal), 30)
        f.require(is_named, f"waits: {getattr(depot, 'refusal', None)}")
        depot.kill()
        depot.start(wait=False)
    depot.kill()
    depot.flags = ["--skip-absent-peers"]
    f.require(until(depot.start(wait=False).usable, 30), f"goes-on: {depot.refusal}")
    depot.kill()
    depot.flags = []
    f.require(until(depot.start(wait=False).usable, 30), f"waits-once: {depot.refusal}")


@case("held", "LEFT-7")
def restored_fleet_of_one_never_waits(f):
    depot = founder(f, *DEFECTS)
    back_up(f, depot)
    depot.sync_port = None  # One that listens may have members which its backup does not know (OPS-30).
    f.require(until(restore(f, depot, wait=False).usable, 30), "answers: it waits")


@case("wrong", "LEFT-7")
def folder_that_is_put_back_by_hand_answers_while_a_link_stalls(f):
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS)
    depot.stop()
    shutil.copytree(depot.dir, f.dir / "copy")
    depot.start().rows("UPDATE defects SET note = 'broken rail' WHERE id = 1")
    f.sync()
    depot.kill()
    tablet.cut()
    shutil.rmtree(depot.dir)
    shutil.copytree(f.dir / "copy", depot.dir)
    f.expect(not until(depot.start(wait=False).usable, 30), "caught-up: it answers without its own update")
    tablet.heal()
    f.require(until(depot.usable, 120), f"catches-up: {depot.refusal}")
    f.require(answer(depot, "SELECT note FROM defects WHERE id = 1") == [("broken rail",)], "caught-up: the first answer is old")


def move_folder(f, node, meanwhile=lambda: None):
    node.stop()
    shutil.copytree(node.dir, f.dir / "moved")
    meanwhile()
    shutil.rmtree(node.dir)
    shutil.move(f.dir / "moved", node.dir)


@case("held", "LEFT-7")
def moved_depot_waits_once_and_a_moved_tablet_works_offline(f):
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS)
    move_folder(f, depot)
    f.require(until(depot.start(wait=False).usable, 60), f"catches-up: {getattr(depot, 'refusal', None)}")
    depot.stop()
    move_folder(f, tablet)
    f.require(until(tablet.start(wait=False).usable, 60), f"offline: {getattr(tablet, 'refusal', None)}")
    tablet.stop()
    f.require(until(depot.start(wait=False).usable, 60), f"waits-once: {getattr(depot, 'refusal', None)}")


def put_tablet_back(f, is_elsewhere):
    _, tablet = f.pair(*DEFECTS, TWO_DEFECTS)

    def work():
        tablet.start().rows("UPDATE defects SET note = 'broken rail' WHERE id = 1")
        f.sync()
        tablet.kill()

    move_folder(f, tablet, work)
    if is_elsewhere:
        tablet.dir = tablet.dir.rename(f.dir / "elsewhere")
    tablet.cut()
    f.expect(not until(tablet.start(wait=False).usable, 60), "caught-up: it answers without its own update")
    f.expect("copied" in str(tablet.refusal), f"explained: {tablet.refusal}")
    tablet.heal()
    f.require(until(tablet.usable, 60), f"catches-up: {tablet.refusal}")
    f.expect((got := tablet.one("SELECT note FROM defects WHERE id = 1")) == "broken rail", f"caught-up: {got}")


@case("wrong", "LEFT-7")
def tablet_that_is_put_back_by_hand_answers_offline(f):
    put_tablet_back(f, False)


@case("wrong", "LEFT-7")
def old_copy_of_a_tablet_answers_offline_under_another_path(f):
    put_tablet_back(f, True)


@case("wrong", "LEFT-7")
def copy_of_a_tablet_that_could_leave_no_mark_waits(f):
    _, tablet = f.pair(*DEFECTS, TWO_DEFECTS)
    mark = tablet.dir.with_name(f".{tablet.dir.name}.last-run")
    tablet.stop(), mark.unlink(), mark.mkdir(), tablet.cut()
    f.require(until(tablet.start(wait=False).usable, 60), f"offline: {getattr(tablet, 'refusal', None)}")
    move_folder(f, tablet)
    tablet.start(wait=False)
    f.expect(until(lambda: not tablet.usable() and "copied" in str(tablet.refusal), 60), "waits: it answers")
    tablet.heal()
    f.require(until(tablet.usable, 60), f"catches-up: {tablet.refusal}")


@case("held", "LEFT-7")
def tablet_whose_whole_disk_is_put_back_answers_from_that_until_it_is_in_reach(f):
    """A limit: it starts on the same disk as after a crash at the moment of the snapshot."""
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS)
    snapshot_disk(tablet)
    tablet.rows("UPDATE defects SET note = 'broken rail' WHERE id = 1")
    f.sync()
    tablet.cut()
    revert_disk(tablet)
    f.require(until(tablet.start(wait=False).usable, 60), f"offline: {getattr(tablet, 'refusal', None)}")
    f.expect((got := tablet.rows("SELECT note FROM defects")) == [("a",)], f"as-it-was: {got}")
    tablet.rows("INSERT INTO defects VALUES (3, 1, 'loose bolt')")
    tablet.heal()
    for node in depot, tablet:
        comes_to(f, "kept", node, "SELECT note FROM defects WHERE region = 1 ORDER BY id", [("broken rail",), ("loose bolt",)])


def start_from_a_narrow_seed(f, is_behind):
    """The seed has scope 1, and the invite is for 1 and 2."""
    first = founder(f, *DEFECTS, TWO_DEFECTS, "CREATE TABLE notes (note text)", name="first")
    second = f.add("second", [first])
    f.settle()
    if is_behind:
        leave(second, first)
    first.rows("INSERT INTO defects VALUES (3, 1, 'b'), (4, 2, 'b'); INSERT INTO notes VALUES ('b')")
    is_behind or f.settle()
    tablet = f.add("tablet", [second], (1, 2), start=False)
    siding(f, "seed", "--data", first.dir, "--scopes", "1", f.dir / "seed")
    siding(f, "restore", "--data", tablet.dir, f.dir / "seed")
    tablet.invite = second.one("SELECT siding.create_invite(ARRAY['1', '2'])")
    tablet.start(wait=False)
    if not until(tablet.usable, 40):
        second.heal()
        tablet.ready()
    got = answer(tablet, "SELECT id FROM defects ORDER BY id")
    f.expect(("2",) in got, f"whole-copy: the tablet's first answer is {got}; {errors(tablet)}")


@case("wrong", "SUSPECT-3")
def seeded_tablet_answers_without_a_scope_if_its_depot_is_behind_the_seed(f):
    start_from_a_narrow_seed(f, True)


@case("held", "SUSPECT-3")
def seeded_tablet_fetches_its_other_scope_before_it_answers(f):
    start_from_a_narrow_seed(f, False)
