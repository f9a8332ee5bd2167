"""Large values in backups and seeds."""
import shutil
import signal
import subprocess

from rig import Profile, case, errors, until
from steps_photos import ATTACH, MB, SCOPE, TABLE, back_up, count, delivered, digest, files, flip_a_bit, forget_damage, go_offline, local, lose_depot_after_undo, read, restore, retake, set_mode, siding, take


@case("loss", "PHOTO-5")
def keeper_vouches_for_a_backup_that_lacks_the_value(f):
    """A photograph is replaced, and put back after the next backup. The depot says that it is backed up, so the author evicts it."""
    lose_depot_after_undo(f, key=1)


@case("loss", "PHOTO-4")
def overlapping_backups_leave_none_that_restores(f):
    """A slow backup is still running when the next starts, to the same name. Both report success, and the result cannot be restored."""
    depot = f.add("depot")
    depot.run([TABLE, SCOPE, ATTACH])
    take(depot, [0])
    f.require(back_up(f, depot).returncode == 0, "backs-up: it failed")
    take(depot, range(1, 100), MB)
    shelf = f.dir / "nightly.backup.blobs"

    def stored():
        return {path.name for path in shelf.iterdir() if not path.name.startswith(".")}

    def start_and_pause():
        """The backup is paused once it has copied a value. One that refuses to run beside the other, or waits for it, is left alone."""
        before = stored()
        backup = subprocess.Popen([f.opts.bin, "backup", "--data", depot.dir, f.dir / "nightly.backup"], stderr=subprocess.DEVNULL)
        until(lambda: stored() - before or backup.poll() is not None, 10, 0.001)
        backup.send_signal(signal.SIGSTOP)
        return backup

    backups = [start_and_pause()]
    try:
        retake(depot, 0, 1000)
        backups.append(start_and_pause())
        codes = [(backup.send_signal(signal.SIGCONT), backup.wait(60))[1] for backup in backups]
    finally:
        for backup in backups:
            backup.kill()
    f.note("the backups exited with", codes)
    restore(f, depot)
    f.expect(codes[1] != 0 or read(depot, 0) == digest(1000), f"whole: {read(depot, 0)}")


@case("hole", "PHOTO-33")
def lock_file_of_a_backup_follows_a_link(f):
    """Somebody who may write beside the backups makes the lock file a link, and its target is emptied. And the lock must fit a long name."""
    depot = f.add("depot")
    (target := f.dir / "passwd").write_text("root")
    (f.dir / ".siding-lock-nightly.backup").symlink_to(target)
    back_up(f, depot)
    f.expect(target.read_text() == "root", "untouched: the link's target was emptied")
    done = siding(f, "backup", "--data", depot.dir, f.dir / ("n" * 245))
    f.expect(done.returncode == 0, f"backs-up: {done.stderr[-100:]}")


def back_up_damaged_value(f, *options):
    depot = f.add("depot")
    depot.run([TABLE, SCOPE, ATTACH])
    take(depot, [1])
    f.require(back_up(f, depot, *options).returncode == 0, "backs-up: it failed")
    flip_a_bit(files(depot)[0])
    code = back_up(f, depot, *options).returncode
    restore(f, depot)
    f.expect((found := read(depot, 1)) == digest(1), f"kept: the second backup exited with {code}, and replaced the only sound copy: {found}")


@case("loss", "PHOTO-6")
def one_file_backup_overwrites_the_last_sound_copy(f):
    """A photograph is damaged on the only depot. The next backup --one-file replaces the one that had it, and exits with 0."""
    back_up_damaged_value(f, "--one-file")


@case("loss", "PHOTO-6")
def backup_that_lacks_a_value_says_so(f):
    """A value is damaged before any backup has it. The backup fails but is written, and its restore tells of the loss."""
    depot = f.add("depot")
    depot.run([TABLE, SCOPE])
    take(depot, [1])
    damaged = files(depot)[0]
    take(depot, [2])
    flip_a_bit(damaged)
    for options in ([], ["--one-file"]):
        done = back_up(f, depot, *options)
        f.expect(done.returncode != 0 and "lacks 1 large" in done.stderr, f"says-so: exit code {done.returncode}, {done.stderr}")
    depot.kill()
    shutil.rmtree(depot.dir)
    done = siding(f, "restore", "--data", depot.dir, f.dir / "nightly.backup")
    f.require(done.returncode == 0 and "lacks 1 large" in done.stderr, f"says-so: exit code {done.returncode}, {done.stderr}")
    f.expect(read(depot.start(), 2) == digest(2) and "XX001" in read(depot, 1), f"bytes-or-error: {read(depot, 1)}, {read(depot, 2)}")
    forget_damage(f)


@case("loss", "PHOTO-6")
def backup_of_either_form_keeps_the_copies_of_the_other(f):
    """Values are lost one by one on the only depot, while its backups change between the two forms. The last has them all."""
    depot = f.add("depot")
    depot.run([TABLE, SCOPE, ATTACH])
    take(depot, range(6))
    for path, options in zip(files(depot), [[], ["--one-file"], ["--one-file"], [], [], ["--one-file"]]):
        f.require((done := back_up(f, depot, *options)).returncode == 0, f"backs-up: {done.stderr}")
        path.unlink()
    restore(f, depot)
    f.expect(all(read(depot, i) == digest(i) for i in range(6)), f"kept: {local(depot)} of 6")


@case("held")
def backup_with_a_directory_keeps_the_last_sound_copy(f):
    """The control: the same, without --one-file."""
    back_up_damaged_value(f)


@case("loss", "PHOTO-7")
def backup_omits_attachments_of_a_dropped_scope(f):
    """A tablet has the only copy of a photograph whose scope it has lost. Its backup silently lacks it."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH)
    set_mode(tablet, "rows")
    take(tablet, [1])
    f.sync()
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    f.require(until(lambda: not count(tablet), 60), "drops: the tablet still has the scope")
    done = back_up(f, tablet)
    f.require(done.returncode == 0, f"backs-up: {done.stderr}")
    restore(f, tablet)
    set_mode(tablet, "all")
    f.require(until(lambda: delivered(tablet), 60), f"converges: {errors(tablet)}")
    f.expect(until(lambda: read(depot, 1) == digest(1), 20, 0.5), f"kept: {read(depot, 1)}")


def seed_before_a_row_returns(f, is_seeded_while_away):
    depot = f.add("depot")
    depot.run([TABLE, SCOPE])
    take(depot, range(5), MB)
    depot.rows("UPDATE photos SET region = %s", [2 if is_seeded_while_away else 1])
    f.require(siding(f, "seed", "--data", depot.dir, "--scopes", "1", f.dir / "seed").returncode == 0, "seeds: it failed")
    depot.rows("UPDATE photos SET region = 1")
    tablet = f.add("tablet", [depot], (1,), start=False)
    f.require(siding(f, "restore", "--data", tablet.dir, f.dir / "seed").returncode == 0, "restores: it failed")
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    tablet.heal(Profile(2, 100, 0))
    tablet.start()
    f.sync()
    go_offline(tablet)
    bad = [(i, found) for i in range(5) if (found := read(tablet, i)) != digest(i, MB)]
    f.expect(not bad, f"whole-rows: wait_for_sync was true, and {len(bad)} of 5 rows lack their values: {bad[:1]}")
    forget_damage(f)


@case("promise", "PHOTO-18")
def seeded_tablet_shows_rows_without_their_values(f):
    """Rows were in another scope when a seed was made, and have come back. The seeded tablet shows them without their ordinary values."""
    seed_before_a_row_returns(f, is_seeded_while_away=True)


@case("held")
def seeded_tablet_has_the_values_of_rows_that_stayed(f):
    """The control: the same, with rows that never left."""
    seed_before_a_row_returns(f, is_seeded_while_away=False)


@case("promise", "PHOTO-6")
def first_backup_without_a_deleted_attachment_succeeds(f):
    """The file of a tablet's photograph is deleted on the depot before any backup has it. The backup must have it, or fail."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH)
    take(tablet, [1])
    f.require(until(lambda: local(depot) and delivered(tablet), 60), "set-up: the photograph was not delivered")
    tablet.stop()
    files(depot)[0].unlink()
    done = back_up(f, depot)
    f.expect(done.returncode != 0, f"says-so: the backup exited with 0: {done.stderr[-200:]}")
    depot.kill()
