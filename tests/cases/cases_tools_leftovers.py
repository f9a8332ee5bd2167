"""What an interrupted command, a repair or a lost file leaves behind."""
import signal
import subprocess

from rig import case, until
from steps_photos import set_mode
from steps_sync import DEFECTS, comes_to, founder, siding
from cases_upgrades_saved import Saved


@case("promise", "LEAD-1")
def killed_backup_leaves_a_file_that_the_next_does_not_remove(f):
    depot, shelf = founder(f, *DEFECTS), f.dir / "backups"
    shelf.mkdir()
    depot.proc.send_signal(signal.SIGSTOP)
    with subprocess.Popen([f.opts.bin, "backup", "--data", depot.dir, shelf / "monday"]) as command:
        has_begun = until(lambda: list(shelf.glob(".siding-unfinished-*")), 60)
        command.kill()
    depot.proc.send_signal(signal.SIGCONT)
    f.require(has_begun, "set-up: the backup made no file")
    siding(f, "backup", "--data", depot.dir, shelf / "tuesday")
    f.expect((names := [path.name for path in shelf.iterdir()]) == ["tuesday"], f"tidy: {names}")


@case("promise", "LEAD-2")
def paused_tablet_goes_on_syncing_after_it_has_mended_itself(f):
    _, tablet = f.pair(*DEFECTS)
    set_mode(tablet, "paused")
    tablet.stop()
    (tablet.dir / "rows" / "CURRENT").unlink()
    comes_to(f, "paused", tablet.start(), "SELECT siding.sync_mode()", [("paused",)], 20)


@case("wrong", "LEAD-3")
def earlier_folder_with_no_format_and_no_key_file_passes_for_upgraded(f):
    head = Saved(f, "0.4.0").nodes["head"]
    f.nodes.clear()
    (head.dir / "FORMAT").write_text("?")
    (head.dir / "node.key").unlink()
    done = subprocess.run([f.opts.bin, "salvage", "--data", head.dir], capture_output=True, text=True, check=False)
    f.expect("Start the earlier release" in done.stderr and (head.dir / "FORMAT").read_text() == "?", f"refusal: {done.stderr}")
