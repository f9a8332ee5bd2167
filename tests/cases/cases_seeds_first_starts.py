"""Seeds that are loaded at the node's first start."""
from cases_upgrades_saved import Saved
from rig import case, until
from steps_sync import siding


def start_beside_an_operators_file(f, is_killed):
    saved = Saved(f, "0.3.0")
    f.nodes[:] = [head := saved.nodes["head"].start()]
    node = f.add("seeded", [head], start=False)
    siding(f, "restore", "--data", node.dir, f.dir / "all.seed")
    (node.dir / "siding.toml").write_text("")
    node.env, node.invite = saved.env, head.one("SELECT siding.create_invite()")
    if is_killed:
        node.start(wait=False)
        until((node.dir / "SEED.loading").exists, 30, 0)
        node.kill()
        f.require((node.dir / "SEED").exists(), "set-up: the kill came too late")
    node.start()
    f.expect((node.dir / "siding.toml").exists(), "kept: the start has deleted the operator's file")


@case("promise", "TOOLS-28")
def second_try_to_load_a_seed_deletes_the_operators_files(f):
    start_beside_an_operators_file(f, True)


@case("held", "TOOLS-28")
def first_try_to_load_a_seed_keeps_the_operators_files(f):
    start_beside_an_operators_file(f, False)
