"""Tablets that are imaged from one seed."""
import shutil

from cases_upgrades_saved import Saved
from rig import case
from steps_sync import DEFECTS, bulk, comes_to, founder, siding


def tablets_from_a_seed(f, is_imaged, *statements, scopes=(1,)):
    depot, seed, image = founder(f, *DEFECTS, bulk(1, 10), *statements), f.dir / "seed", f.dir / "image"
    siding(f, "seed", "--data", depot.dir, "--scopes", ",".join(map(str, scopes)), seed)
    siding(f, "restore", "--data", image, seed)
    kept, lost = (f.add(name, [depot], scopes, start=False) for name in ("kept", "lost"))
    for tablet in kept, lost:
        shutil.copytree(image, tablet.dir) if is_imaged else siding(f, "restore", "--data", tablet.dir, seed)
        tablet.invite = depot.one("SELECT siding.create_invite(%s::text[])", [[*map(str, scopes)]])
        tablet.start().sync(20)
    comes_to(f, "own-node", depot, "SELECT name FROM siding.nodes ORDER BY 1", [("depot",), ("kept",), ("lost",)], 5)
    lost.stop()
    depot.state("SELECT siding.revoke('lost')")
    kept.rows("INSERT INTO defects VALUES (1, 1, 'broken rail')")
    comes_to(f, "delivers", depot, "SELECT note FROM defects WHERE id = 1", [("broken rail",)], 15)


@case("promise", "OPS-2")
def tablets_from_an_image_of_a_seed_are_one_node(f):
    """A disk image is made from a seed, before any start. Each copy gets its own name and invite, and one is then revoked."""
    tablets_from_a_seed(f, True)


@case("promise", "OPS-2")
def tablets_from_an_image_of_a_seed_with_moved_rows_are_two_nodes(f):
    tablets_from_a_seed(f, True, "UPDATE defects SET region = 1 + id % 3", "UPDATE defects SET region = 1 + id % 2", scopes=(1, 2))


@case("held")
def tablets_that_each_restore_the_seed_are_two_nodes(f):
    tablets_from_a_seed(f, False)


def depots_from_an_image(f, file, *options):
    """Loading the rows of this saved fleet makes the new node write."""
    saved, image = Saved(f, "0.3.0"), f.dir / "image"
    f.nodes[:] = [head := saved.nodes["head"].start()]
    siding(f, "restore", *options, "--data", image, f.dir / file)
    for name in "copy-1", "copy-2":
        node = f.add(name, [head], start=False)
        shutil.copytree(image, node.dir)
        node.env, node.invite = saved.env, head.one("SELECT siding.create_invite()")
        node.start().sync(20)
    comes_to(f, "own-node", head, "SELECT name FROM siding.nodes WHERE name LIKE 'copy-%' ORDER BY 1", [("copy-1",), ("copy-2",)], 5)


@case("promise", "OPS-2")
def depots_from_an_image_of_an_upgraded_fleets_seed_are_two_nodes(f):
    depots_from_an_image(f, "all.seed")


@case("promise", "OPS-2")
def depots_from_an_image_of_an_upgraded_fleets_backup_are_one_node(f):
    depots_from_an_image(f, "head.backup", "--as-seed")
