"""Who delivers, keeps and frees large values, and within what limits."""
import os
import shutil
import signal
import subprocess
import threading
import time

import psycopg
from rig import Link, Profile, Skip, answer, by_hand, case, connect, errors, expected_failure, fleet, listed, until
from steps_photos import ATTACH, FORGETFUL, MB, PROMPT, SCOPE, TABLE, back_up, count, delivered, digest, files, go_offline, jpeg, local, lose_depot_after_undo, mate_delivers_without_the_value, read, restore, retake, siding, take, wipe_once_delivered
from steps_schema import take_schema


@case("loss", "PHOTO-3")
def reached_depot_counts_a_keeper_that_is_gone(f):
    """The depot that signed for some photographs is lost and revoked. reached_depot() is true as soon as the other has their rows."""
    first = f.add("first")
    first.run([TABLE, SCOPE, ATTACH])
    second = f.add("second", [first])
    tablet = f.add("tablet", [first, second], (1,))
    f.settle()
    second.stop()
    take(tablet, range(5), MB)
    f.require(until(lambda: delivered(tablet), 60), f"converges: {errors(tablet)}")
    first.kill()
    tablet.heal(Profile(2, 100, 0))
    second.start().rows("SELECT siding.revoke('first', force => true)")
    f.require(until(lambda: count(second) == 5, 60), f"converges: {errors(tablet)}")
    time.sleep(5)  # The tablet hears of the revocation, and is asked for the photographs, which take 20 s.
    f.require(until(lambda: delivered(tablet), 90), f"converges: {errors(tablet)}")
    tablet.kill()
    f.expect((n := local(second)) == 5, f"reached_depot: true while the only depot had {n} of 5 photographs")


@case("loss", "PHOTO-3")
def reached_depot_behind_a_regional_depot_ignores_a_restore(f):
    """The keeper is restored to before some photographs. A tablet behind a regional depot goes on saying that they have reached it."""
    depot = f.add("depot")
    depot.run([TABLE, SCOPE, ATTACH])
    regional = f.add("regional", [depot], (1,), ["--attachments-mb", "0"], start=False)
    regional.sync_port, regional.invite = fleet.free_port(), depot.one("SELECT siding.create_invite(ARRAY['1'], may_invite => true)")
    regional.start()
    tablet = f.add("tablet", [regional], (1,))
    f.settle()
    f.require(back_up(f, depot).returncode == 0, "backs-up: it failed")
    take(tablet, range(5), MB)
    f.require(until(lambda: delivered(tablet) and not local(regional), 90), f"converges: {errors(tablet)}")
    tablet.heal(Profile(2, 100, 0))
    restore(f, depot)
    f.require(until(lambda: count(depot) == 5, 60), f"converges: {errors(regional)}")
    time.sleep(5)  # The tablet is asked for the photographs, which take 20 s.
    f.require(until(lambda: delivered(tablet), 90), f"converges: {errors(tablet)}")
    tablet.kill()
    f.expect((n := local(depot)) == 5, f"reached_depot: true while the only keeper had {n} of 5 photographs")


@case("loss", "PHOTO-3")
def revoked_depot_says_its_attachments_have_reached_a_depot(f):
    """A depot is retired while another has only the rows of its photographs. reached_depot() is true there, so its disk is wiped."""
    staying = f.add("staying")
    staying.run([TABLE, SCOPE, ATTACH])
    retired = f.add("retired", [staying])
    f.settle()
    retired.heal(Profile(1, 100, 0))
    take(retired, range(5), MB)
    f.sync()
    staying.rows("SELECT siding.revoke('retired', force => true)")
    f.require(until(lambda: "revoked" in str(errors(retired)), 30), f"shut-out: {errors(retired)}")
    f.expect(not delivered(retired) or local(staying) == 5, f"reached_depot: true while the only other depot has {local(staying)} of 5 photographs")


@case("wrong", "PHOTO-19")
def attachment_missed_by_a_racing_using_reads_null(f):
    """A USING races with set_attachment. New photographs read as NULL or as the old one, and siding.dismiss then destroys them."""
    first = f.add("first")
    first.run([TABLE, SCOPE])
    take(first, [1])
    second = f.add("second", [first])
    f.settle()
    go_offline(second)
    take_schema(second)
    second.rows(ATTACH)
    retake(second, 1, 9)
    take(second, [2])
    first.rows("ALTER TABLE photos ALTER jpeg TYPE bytea USING CASE WHEN id > 0 THEN jpeg END")
    second.heal()
    f.sync()
    for row, key in [(1, 9), (2, 2)]:
        found = read(first, row)
        f.expect(found == digest(key) or isinstance(found, str), f"bytes-or-error: row {row} gives {found}, and not {digest(key)}")
    first.run(["UPDATE photos SET note = 'seen'", "SELECT siding.dismiss(row_id) FROM siding.conflicts", "TABLE siding.attachments"])
    original = "siding.read_attachment(row_id, row_data -> 'jpeg' ->> 'blake3')"
    first.run([f"UPDATE photos SET jpeg = {original} FROM siding.conflicts WHERE row_id = _row_id", "SELECT siding.dismiss(row_id) FROM siding.conflicts"])
    f.expect([read(first, 1), read(first, 2)] == [digest(9), digest(2)], f"repairable: {read(first, 1)}, {read(first, 2)}")
    f.expect(not listed(first), f"dismissed: {listed(first)}")


@expected_failure
@case("promise", "PHOTO-22")
def removed_photograph_of_a_moved_row_is_never_freed(f):
    """A row moves to another scope, and its photograph is then set to NULL. The file stays on the depot and the old tablet for good."""
    depot, tablet = f.pair(TABLE, SCOPE, flags=FORGETFUL)
    take(tablet, [1, 2])
    f.sync()
    depot.run(["UPDATE photos SET region = 2 WHERE id = 1", "UPDATE photos SET jpeg = NULL"])
    f.sync()
    f.require(until(lambda: len(files(depot)) < 2, 40), "control: not even that of the row which stayed is freed")
    f.expect(until(lambda: not files(depot) and not files(tablet), 40), f"freed: {len(files(depot))} and {len(files(tablet))} files are left")


@case("promise", "PHOTO-22")
def replaced_attachment_of_a_moved_row_is_never_freed(f):
    """The same for an attachment. The depot must free the old file and keep the others, and the rows must be whole when they come back."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=FORGETFUL)
    take(tablet, [1, 2])
    f.require(until(lambda: delivered(tablet), 60), "set-up: the photographs were not delivered")
    depot.rows("UPDATE photos SET region = 2")
    f.sync()
    retake(depot, 1, 3)
    f.require(until(lambda: len(files(depot)) == 2, 60), f"freed: the depot has {len(files(depot))} files")
    other = f.add("other", [depot], flags=PROMPT)
    f.require(until(lambda: local(other) == 2, 60), "fetched: a new depot lacks the photographs")
    depot.rows("UPDATE photos SET region = 1")
    f.sync()
    for node in depot, other, tablet:
        f.expect([read(node, 1), read(node, 2)] == [digest(3), digest(2)] and not listed(node), f"kept: {node.name} lists {listed(node)}")


@case("held", "PHOTO-22")
def late_attachments_of_a_moved_row_are_delivered_unless_overwritten(f):
    """A tablet replaces two photographs offline while their rows move, and one is replaced again. The other must arrive, and the tablet owe nothing."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=PROMPT)
    take(tablet, [1, 2])
    f.sync()
    go_offline(tablet)
    retake(tablet, 1, 3), retake(tablet, 2, 4)
    depot.rows("UPDATE photos SET region = 2")
    retake(depot, 1, 5)
    tablet.heal()
    f.require(until(lambda: delivered(tablet), 60), "delivered: the tablet still owes a photograph")
    f.expect([read(depot, 1), read(depot, 2)] == [digest(5), digest(4)] and not listed(depot), f"kept: the depot lists {listed(depot)}")


@case("loss", "PHOTO-131")
def author_frees_a_photograph_whose_overwrite_is_then_lost(f):
    """The only depot moves two rows away and replaces their photographs. It is then restored to a time before the tablet's own."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=PROMPT)
    take(depot, [1])
    f.require(siding(f, "backup", "--data", depot.dir, f.dir / "backup").returncode == 0, "set-up: no backup")
    take(tablet, [0])
    f.sync()
    f.require(until(lambda: delivered(tablet), 60) and read(tablet, 1) == digest(1), "set-up: the photographs were not exchanged")
    depot.run(["UPDATE photos SET region = 2", "UPDATE photos SET jpeg = NULL"])
    f.sync()
    tablet.stop()
    tablet.start()
    f.require(until(lambda: len(files(tablet)) < 2, 60), "set-up: the tablet has not freed the one that it had only read")
    depot.kill()
    shutil.rmtree(depot.dir)
    f.require(siding(f, "restore", "--data", depot.dir, f.dir / "backup").returncode == 0, "set-up: no restore")
    depot.start()
    # The tablet has the old half of a move whose new half is lost.
    until(lambda: depot.state("SELECT siding.release('tablet')") is None and count(depot, "id = 0"), 60, 0.5)
    f.expect(until(lambda: read(depot, 0) == digest(0), 30), f"kept: {read(depot, 0)}")


@case("promise", "PROM-80")
def tablet_keeps_what_was_replaced_in_another_scope(f):
    """A tablet with room to spare has written some photographs, and read others. Their rows leave it, and two are removed. Just those must go."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=PROMPT)
    f.add("second", [depot])
    take(tablet, [0, 1])
    take(depot, [2, 3])
    f.sync()
    f.require(until(lambda: delivered(tablet), 60), "set-up: the photographs were not delivered")
    f.require([read(tablet, n) for n in (2, 3)] == [digest(2), digest(3)], "set-up: the tablet cannot read the depot's")
    depot.run(["UPDATE photos SET region = 2", "UPDATE photos SET jpeg = NULL WHERE id % 2 = 1"])
    f.sync()
    tablet.stop()  # It asks after each start, and then every hour.
    tablet.start()
    f.expect(until(lambda: len(files(tablet)) <= 2, 60), f"freed: the tablet has {len(files(tablet))} files")
    kept = [n for n in range(4) for path in files(tablet) if jpeg(n)[:1000] in path.read_bytes()]
    f.expect(kept == [0, 2], f"kept: {kept}")


@case("stuck", "PHOTO-53")
def author_never_evicts_what_was_replaced_in_another_scope(f):
    """A tablet's rows leave it, and all photographs but one are removed where it cannot hear of that. It needs the room, and must let them go once they are safe."""
    depot = f.add("depot", flags=PROMPT)
    depot.run([TABLE, SCOPE, ATTACH])
    tablet = f.add("tablet", [depot], (1,), ["--attachments-mb", "0", *PROMPT])
    take(tablet, range(4))
    f.require(until(lambda: delivered(tablet), 60), "set-up: the photographs were not delivered")
    depot.run(["UPDATE photos SET region = 2", "UPDATE photos SET jpeg = NULL WHERE id > 0"])
    f.sync()
    tablet.stop()
    tablet.start()
    f.expect(not until(lambda: len(files(tablet)) < 4, 3), "kept: the tablet has let go on one receipt")
    f.require(back_up(f, depot).returncode == 0, "backs-up: it failed")
    f.expect(until(lambda: not files(tablet), 60), f"evicted: the tablet has {len(files(tablet))} files")


def cut_off_amid_values(f):
    """A tablet is killed when a depot has its batch, which passes on a mate's row, and only some of its values."""
    depot = f.add("depot", flags=FORGETFUL)
    depot.run([TABLE, SCOPE])
    mate = f.add("mate", [depot], (1,), PROMPT, start=False)
    mate.sync_port, mate.invite = fleet.free_port(), depot.one("SELECT siding.create_invite(ARRAY['1'])")
    mate.start()
    tablet = f.add("tablet", [depot, mate], (1,), PROMPT)
    f.settle()
    depot.stop()
    take(tablet, [41], MB)
    take(mate, [0])
    f.require(until(lambda: count(tablet) == 2, 60), f"converges: {errors(tablet)}")
    mate.stop()
    take(tablet, range(1, 41), MB)
    tablet.rows("INSERT INTO photos SELECT n, 1, md5(n::text) FROM generate_series(100, 5000) n")
    tablet.rows("UPDATE photos SET jpeg = NULL WHERE id = 41")  # No step can end since its write, so all is one batch.
    tablet.stop()
    tablet.heal(Profile(4, 20, 0))
    depot.start(), tablet.start()
    f.require(until(lambda: len(files(depot)) >= 2, 60, 0.01), "set-up: no value came")
    tablet.kill()
    f.require(count(depot) == 0, "set-up: the batch was applied")
    return depot, mate, tablet


@case("promise", "PHOTO-54")
def lost_tablets_unfinished_batch_keeps_a_deleted_value(f):
    """The tablet is revoked, and the mate delivers its row itself. When that is deleted, its file must go."""
    depot, mate, _ = cut_off_amid_values(f)
    depot.rows("SELECT siding.revoke('tablet')")
    mate.start()
    f.require(until(lambda: read(depot, 0) == digest(0), 60), f"converges: {errors(mate)}")
    depot.rows("DELETE FROM photos")
    f.expect(until(lambda: not any(path.name.endswith("-200000") for path in files(depot)), 60), "freed: the file is still there")


@case("promise", "PHOTO-201")
def absent_tablets_unfinished_batch_keeps_a_deleted_value(f):
    """The tablet stays a member, and away. The mate delivers its row itself. When that is deleted, its file must go."""
    depot, mate, _ = cut_off_amid_values(f)
    # A connection keeps for ten minutes what it was about to send when its peer fell silent.
    f.require(until(lambda: not depot.one("SELECT connected FROM siding.peers WHERE name = 'tablet'"), 60), "set-up: the tablet seems connected")
    mate.start()
    f.require(until(lambda: read(depot, 0) == digest(0), 60), f"converges: {errors(mate)}")
    depot.rows("DELETE FROM photos")
    f.expect(until(lambda: not any(path.name.endswith("-200000") for path in files(depot)), 60), "freed: the file is still there")
    f.require(staged_bytes(depot) > 0, "set-up: the batch is gone")


def staged_bytes(node):
    try:
        return sum(path.stat().st_size for path in (node.dir / "staging").rglob("*"))
    except FileNotFoundError:
        return 0


@by_hand("it must cut the link in the midst of a batch")
@case("promise", "PHOTO-70")
def restored_tablets_unfinished_batch_keeps_a_deleted_value(f):
    """A tablet is restored while a depot has the start of its batch, which refers to a photograph that the depot has. When that is deleted, its file must go."""
    depot, tablet = f.pair(TABLE, SCOPE, "ALTER TABLE photos ADD spare bytea", flags=FORGETFUL)
    take(tablet, [0])
    f.settle()
    back_up(f, tablet)
    tablet.cut()
    tablet.run(["BEGIN", "UPDATE photos SET spare = jpeg", "INSERT INTO photos SELECT n, 1, md5(n::text) FROM generate_series(1, 200000) n", "COMMIT"])
    tablet.heal(Profile(8, 20, 0))
    f.require(until(lambda: staged_bytes(depot) > 1.5 * MB, 60, 0.01), "set-up: no batch came")
    tablet.cut()
    restore(f, tablet)
    depot.stop()  # The silent connection would keep the photograph for ten minutes.
    depot.start()
    f.require(count(depot) == 1 and staged_bytes(depot) > MB, "set-up: the batch was applied, or is gone")
    tablet.heal(Profile(1000, 1, 0))
    f.settle()
    depot.rows("DELETE FROM photos")
    f.settle()
    f.expect(until(lambda: not files(depot), 30), "freed: the file is still there")


@case("held", "PHOTO-54")
def revoked_tablets_unfinished_batch_comes_again_when_it_joins(f):
    """The tablet turns up after all, and gets a new invite. All its rows must arrive, with their values."""
    depot, _, tablet = cut_off_amid_values(f)
    depot.rows("SELECT siding.revoke('tablet')")
    depot.stop()
    tablet.invite = depot.start().one("SELECT siding.create_invite(ARRAY['1'])")
    tablet.heal(Profile(1000, 1, 0))
    tablet.start()
    f.require(until(lambda: count(depot, "jpeg IS NOT NULL") == 41, 120, 0.2), f"converges: {errors(tablet)}")
    f.expect(all(read(depot, i) == digest(i, MB) for i in range(1, 41)), "kept: a value cannot be read")


@case("stuck", "PHOTO-14")
def attachments_use_up_a_keepers_inodes(f):
    """A keeper goes on fetching small attachments until its file system has no inode left. It can then write nothing, nor take rows."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH)
    depot.stop()
    disk = f.dir / "disk"
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,nr_inodes=2000", "none", disk], stderr=subprocess.DEVNULL).returncode:
        raise Skip("cannot mount a tmpfs")
    try:
        shutil.move(depot.dir, disk / "data")
        depot.dir.symlink_to(disk / "data")
        depot.start()
        tablet.rows("INSERT INTO photos SELECT n, 1, '', repeat(md5(n::text), 100)::bytea FROM generate_series(1, 3000) n")
        until(lambda: not os.statvfs(disk).f_ffree, 30)
        tablet.rows("INSERT INTO photos SELECT n, 1, md5(n::text) FROM generate_series(10001, 30000) n")
        f.expect(until(lambda: count(depot) == 23000, 40, 0.5), f"converges: {errors(tablet)}")
        depot.stop()
        f.expect((state := depot.start().state("INSERT INTO photos VALUES (0, 1)")) is None, f"rows-fit: after a restart, a write fails with {state}")
    finally:
        depot.proc.kill()
        depot.proc.wait()
        subprocess.run(["umount", "-l", disk])


@case("promise", "PHOTO-30")
def receipts_that_come_on_a_full_disk_free_the_photograph(f):
    """A tablet's disk is full when the last receipt comes for a photograph whose row has left it. The file must go once there is room."""
    depot, tablet = f.pair(TABLE, ATTACH, flags=PROMPT)
    tablet.stop()
    disk = f.dir / "disk"
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", disk], stderr=subprocess.DEVNULL).returncode:
        raise Skip("cannot mount a tmpfs")
    try:
        shutil.move(tablet.dir, disk / "data")
        tablet.dir.symlink_to(disk / "data")
        take(tablet.start(), [1], region=2)
        f.require(until(lambda: delivered(tablet), 60), f"converges: {errors(tablet)}")
        depot.rows(SCOPE)
        f.require(until(lambda: len(files(tablet)) == 2, 60), "kept: it has no keep file")
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=1M"], stderr=subprocess.DEVNULL)
        f.require(until(lambda: tablet.state("INSERT INTO photos (id, region, note) SELECT max(id) + 1, 1, repeat('x', 30000) FROM "
                                             "(SELECT id FROM photos UNION SELECT 1) ids") == "53100", 60, 0.001), "full: it takes writes")
        f.require(back_up(f, depot).returncode == 0, "backs-up: it failed")
        time.sleep(8)  # The depot looks at its offers every 5 s.
        (disk / "filler").unlink()
        f.expect(until(lambda: not files(tablet), 40, 0.5), f"freed: {len(files(tablet))} files are left")
    finally:
        tablet.proc.kill()
        tablet.proc.wait()
        subprocess.run(["umount", "-l", disk])


@case("loss", "PHOTO-29")
def author_drops_a_scope_whose_value_the_depot_lacks(f):
    """A mate delivers a row without its value. The author loses the scope, and must first send the only sound copy."""
    depot, mate, author = mate_delivers_without_the_value(f)
    mate.stop()
    depot.rows("SELECT siding.set_scopes('author', ARRAY['2'])")
    depot.kill()
    depot.start()
    author.heal(Profile(1, 100, 0))
    author.start()
    wipe_once_delivered(f, depot, author)


@case("loss", "PHOTO-29")
def author_behind_a_mate_waits_for_a_value_that_the_depot_lacks(f):
    """The same for an author that hears of the depot only through that mate."""
    depot, mate, author = mate_delivers_without_the_value(f, calls_depot=False)
    author.heal(Profile(1, 100, 0))
    author.start()
    wipe_once_delivered(f, depot, author)


def return_with_photographs(f, *depot_flags):
    depot = f.add("depot", flags=depot_flags)
    depot.run([TABLE, SCOPE])
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    go_offline(tablet)
    take(tablet, range(15), MB)
    tablet.heal(Profile(10, 40, 0))
    until(lambda: files(depot), 10)
    tablet.rows("INSERT INTO photos VALUES (100, 1, 'the crew go on working')")
    arrived = until(lambda: count(depot, "id < 100") == 15, 70, 0.5)
    f.expect(arrived, f"converges: the depot shows {count(depot)} rows and has {len(files(depot))} of 15 files; {errors(tablet)}")


@case("stuck", "PHOTO-11")
def quota_cuts_off_a_batch_before_its_values_come(f):
    """A batch with more ordinary values than --peer-quota-mb has begun. The next commit ends the connection, and none of it arrives."""
    return_with_photographs(f, "--peer-quota-mb", "10")


@case("stuck", "PHOTO-12")
def values_beyond_the_staging_limit_never_arrive(f):
    """A tablet's backlog has more ordinary values than --staging-mb, in commits of 1 MB. None of its work is ever delivered."""
    return_with_photographs(f, "--staging-mb", "10")


@case("held")
def values_within_the_limits_arrive(f):
    """The control of those two: the same, with the default limits."""
    return_with_photographs(f)


def rewrite_on_a_slow_link(f, is_connected):
    depot, tablet = f.pair(TABLE, SCOPE, "INSERT INTO photos VALUES (1, 1)")
    tablet.heal(Profile(1, 200, 0))
    if not is_connected:
        go_offline(tablet)
    for key in range(45):
        tablet.rows("UPDATE photos SET note = %s, jpeg = %b", [str(key), jpeg(key, MB // 2)])
        time.sleep(0.4)
    tablet.heal()
    f.expect(until(lambda: count(depot, "note = '44'"), 60, 0.5), f"converges: after 60 s the depot shows write {depot.one('SELECT note FROM photos')} of 44")


@case("promise", "PHOTO-13")
def every_dead_version_of_a_large_value_is_sent(f):
    """A value that crosses the link in 4 s is rewritten 45 times. All versions are sent, and the nodes still differ 60 s after the last."""
    rewrite_on_a_slow_link(f, is_connected=True)


@case("held")
def only_the_last_version_is_sent_after_an_outage(f):
    """The control: the same writes, made offline."""
    rewrite_on_a_slow_link(f, is_connected=False)


def read_old_snapshots(f, *tablet_flags):
    depot = f.add("depot")
    depot.run([TABLE, SCOPE])
    take(depot, [1], 40_000)
    tablet = f.add("tablet", [depot], (1,), tablet_flags)
    f.settle()
    readers, is_done = [], threading.Event()

    def write():
        with connect(tablet.port) as conn:
            for key in range(100_000):
                conn.execute("UPDATE photos SET jpeg = %b", [jpeg(key, 40_000)])
                if is_done.is_set():
                    break

    (writer := threading.Thread(target=write)).start()
    for _ in range(200):
        readers.append(reader := connect(depot.port))
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM photos")
        time.sleep(0.03)
    is_done.set()
    writer.join()
    tablet.stop()
    failures = []
    for reader in readers:
        try:
            reader.execute("SELECT md5(jpeg) FROM photos")
        except psycopg.Error as error:
            failures.append(f"{error.sqlstate} {str(error).splitlines()[0]}")
        reader.close()
    f.expect(not failures, f"snapshot: {len(failures)} of 200 open transactions have lost their value: {failures[:1]}")


@case("promise", "PHOTO-17")
def strict_commits_free_values_under_open_snapshots(f):
    """A strict tablet rewrites a large value quickly. Its depot deletes files that open transactions there still need."""
    read_old_snapshots(f, "--strict")


@case("held")
def ordinary_commits_leave_values_to_open_snapshots(f):
    """The control: the same, with a tablet that is not strict."""
    read_old_snapshots(f)


@case("promise", "PHOTO-17")
def refused_strict_commit_frees_a_value_under_an_open_snapshot(f):
    """The same without a race: a strict commit that would put an old value back is refused, and the depot deletes that value."""
    first = f.add("first")
    first.run([TABLE, SCOPE])
    take(first, [1])
    second = f.add("second", [first])
    tablet = f.add("tablet", [first, second], (1,), ["--strict"])
    f.settle()
    with connect(first.port) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM photos")
        f.require(retake(tablet, 1, 2) is None, "commits: the first UPDATE failed")
        second.proc.send_signal(signal.SIGSTOP)
        f.require((state := retake(tablet, 1, 1)) == "58000", f"refuses: the second UPDATE gave {state}")
        time.sleep(3)
        second.kill()
        tablet.kill()
        try:
            found = reader.execute("SELECT md5(jpeg) FROM photos").fetchall()
        except psycopg.Error as error:
            found = f"{error.sqlstate} {str(error).splitlines()[0]}"
        f.expect(found == digest(1), f"snapshot: {found}")


def copy_documents(f, index):
    depot = f.add("depot")
    depot.run(["CREATE TABLE surveys (id int PRIMARY KEY, trace jsonb)", index])
    with connect(depot.port) as conn:
        for i in range(800):
            conn.execute("INSERT INTO surveys VALUES (%s, jsonb_build_object('points', %s::text))", [i, jpeg(i, MB // 4).hex()])
    tablet = f.add("tablet", [depot], (1,), ["--memory-mb", "512"])
    f.sync(seconds=100)
    f.expect((peak := tablet.usage()[1]) < 512, f"memory: {peak:.0f} MB with --memory-mb 512")


@case("crash", "PHOTO-16")
def index_on_large_values_takes_twice_their_size_in_memory(f):
    """A tablet's first copy of 400 MB of jsonb documents that have a GIN index takes over 800 MB of memory."""
    copy_documents(f, "CREATE INDEX ON surveys USING gin (trace)")


@case("held")
def index_on_a_part_of_large_values_takes_little_memory(f):
    """The control: the same, with an index on one field."""
    copy_documents(f, "CREATE INDEX ON surveys ((trace ->> 'line'))")


@case("crash", "PHOTO-15")
def counting_conflicts_loads_every_large_value(f):
    """With 400 MB of late photographs listed, count(*) of siding.conflicts, which every status report runs, takes twice that in memory."""
    depot = f.add("depot", flags=["--cache-mb", "128", "--memory-mb", "512"])
    depot.run([TABLE, SCOPE])
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    go_offline(tablet)
    take(tablet, range(80), 5 * MB)
    depot.rows("ALTER TABLE photos DROP jpeg")
    tablet.heal()
    f.sync(seconds=100)
    tablet.stop()
    depot.reset_peak()
    found = answer(depot, "SELECT count(*) FROM siding.conflicts")
    f.expect(found == [("80",)], f"listed: {found}")
    found = answer(depot, "SELECT sum(length(row_data ->> 'jpeg')) FROM (SELECT * FROM siding.conflicts ORDER BY written_at) entries")
    f.expect(found == [(str(80 * (10 * MB + 2)),)], f"shown: {found}")
    f.expect((peak := depot.usage()[1]) < 512, f"memory: {peak:.0f} MB with --memory-mb 512")


@by_hand("it writes 6 GB, and compares peaks of memory")
@expected_failure
@case("crash", "PHOTO-23")
def memory_grows_with_the_number_of_values(f):
    """A first copy keeps a record in memory for each of its ordinary values, so one of millions would not fit.
    The control has as many rows, whose values are too short for files. Peaks vary, so each is the least of three."""
    depot = f.add("depot")
    depot.run([TABLE, SCOPE])

    def peak_of_first_copy(region, rows, repeats):
        depot.rows(f"INSERT INTO photos SELECT {region}00000 + n, {region}, '', repeat(md5(n::text), {repeats})::bytea FROM generate_series(1, {rows}) n")
        peaks = []
        for turn in range(3):
            tablet = f.add(f"tablet{region}-{turn}", [depot], (region,), wait=False)
            f.sync(tablet.ready(), seconds=300)
            peaks.append(tablet.usage()[1])
            tablet.stop()
        return min(peaks)

    control = peak_of_first_copy(1, 40000, 2) - peak_of_first_copy(2, 1000, 2)
    growth = peak_of_first_copy(3, 40000, 1030) - peak_of_first_copy(4, 1000, 1030)
    f.expect(growth - control < 5, f"memory: 39,000 more rows took {growth:.0f} MB with large values, and {control:.0f} MB without")


@by_hand("it measures memory, and writes over a gigabyte")
@case("crash", "PHOTO-23")
def each_awaited_value_takes_over_a_kilobyte(f):
    """A first copy has its rows, and has fetched its first 3,000 values. 37,000 more that wait for their turns must take little memory."""
    depot = f.add("depot")
    depot.run([TABLE, SCOPE])
    peaks = []
    for region, rows in [(1, 3000), (2, 40000)]:
        depot.rows(f"INSERT INTO photos SELECT {region}00000 + n, {region}, '', repeat(md5(n::text), 1030)::bytea FROM generate_series(1, {rows}) n")
        tablet = f.add(f"tablet{region}", [depot], (region,), wait=False)
        f.require(until(lambda: len(files(tablet)) >= 3000, 120, 0.5), "set-up: the values did not come")
        peaks.append(tablet.usage()[1])
        f.sync(tablet.ready(), seconds=300)
    f.expect(peaks[1] - peaks[0] < 25, f"memory: {peaks[0]:.0f} MB with 3,000 values, and {peaks[1]:.0f} MB with 40,000")


@case("held")
def keeper_does_not_vouch_for_a_new_value(f):
    """The control: the same, with a third photograph in place of the first."""
    lose_depot_after_undo(f, key=3)


@case("stuck", "PHOTO-29")
def author_behind_a_mate_waits_for_a_value_that_nobody_has(f):
    """A value is lost on every node. Its author, which hears of the depot only through a mate, must learn that all else has arrived."""
    depot, mate, author = mate_delivers_without_the_value(f, calls_depot=False)
    files(author)[0].unlink()
    author.start()
    f.expect(until(lambda: delivered(author), 60), "reached_depot: it is still false after 60 s")
    for node in f.nodes:
        node.kill()


@case("loss", "PHOTO-29")
def author_drops_a_scope_whose_value_a_seeded_depot_lacks(f):
    """A depot is seeded from one that lacks a value, whose author has lost the scope. reached_depot() must wait for the only sound copy."""
    depot, mate, author = mate_delivers_without_the_value(f)
    mate.stop()
    depot.rows("SELECT siding.set_scopes('author', ARRAY['2'])")
    siding(f, "seed", "--data", depot.dir, f.dir / "seed")  # It is written, and fails for the value that it lacks.
    second = f.add("second", [depot], flags=PROMPT, start=False)
    f.require(siding(f, "restore", "--data", second.dir, f.dir / "seed").returncode == 0, "set-up: the restore failed")
    second.invite = depot.one("SELECT siding.create_invite()")
    second.start().sync(5)
    depot.kill()
    author.links = {"second": Link(f.emu, second.sync_port, Profile(1, 100, 0))}
    author.start()
    f.require(until(lambda: delivered(author), 90, 0.01), f"converges: {errors(author)}")
    author.kill()
    f.expect((found := read(second, 1)) == digest(1, MB), f"reached_depot: it was true, and the depot gives {found}")
    second.kill()


@case("loss", "STRICT-22")
def author_with_a_late_change_waits_for_a_value_that_the_depot_lacks(f):
    """As above, for an author whose batches are held for a distrusted depot's change, so that only a request to overtake confirms its work."""
    depot, mate, author = mate_delivers_without_the_value(f)
    mate.stop()
    lost = f.add("lost", [depot])
    f.sync(lost)
    lost.cut()
    take_schema(lost)
    lost.rows("CREATE TABLE forged (id int)")
    depot.run(["SELECT siding.revoke('lost', force => true)", "SELECT siding.distrust('lost')"])
    to_depot = author.links["depot"]
    author.links = {"lost": Link(f.emu, lost.sync_port, Profile(1, 100, 0))}
    author.start()
    f.require(until(lambda: not author.state("TABLE forged"), 60, 0.01), f"converges: {errors(author)}")
    lost.kill()
    author.stop()
    author.links = {"depot": to_depot}
    author.heal(Profile(1, 100, 0))
    wipe_once_delivered(f, depot, author.start())


def spare_denies_the_value(f, calls_depot):
    """As above. An older copy of the author's folder then stands in for it, and says that it lacks the value."""
    spare, original = f.dir / "spare", f.dir / "original"

    def copy(author):
        author.stop()
        shutil.copytree(author.dir, spare)
        author.start()

    depot, mate, author = mate_delivers_without_the_value(f, calls_depot, beforehand=copy)
    author.dir.rename(original)
    spare.rename(author.dir)
    take(author.start(), [2], 10)
    f.require(until(lambda: delivered(author) and count(depot) == 2, 90), f"converges: {errors(author)}")
    author.stop()
    shutil.rmtree(author.dir)
    original.rename(author.dir)
    author.heal(Profile(1, 100, 0))
    return depot, mate, author


@case("loss", "PHOTO-52")
def author_drops_a_value_that_its_copy_has_denied(f):
    """The original turns up and has lost the scope. It must first send the only sound copy."""
    depot, mate, author = spare_denies_the_value(f, calls_depot=True)
    mate.stop()
    depot.rows("SELECT siding.set_scopes('author', ARRAY['2'])")
    depot.kill()
    depot.start()
    wipe_once_delivered(f, depot, author.start())


@case("loss", "PHOTO-52")
def author_behind_a_mate_waits_for_a_value_that_its_copy_has_denied(f):
    """The same for an original that keeps the scope, and hears of the depot only through the mate."""
    depot, _, author = spare_denies_the_value(f, calls_depot=False)
    wipe_once_delivered(f, depot, author.start())


@by_hand("it waits until a silent peer counts as disconnected")
@case("held", "PROM-83")
def attachment_comes_when_a_mates_lost_peer_is_back(f):
    """The author only falls silent. A depot that was told that the attachment cannot be had must get it when the author is back."""
    depot = f.add("depot")
    depot.run([TABLE, SCOPE, ATTACH])
    mate = f.add("mate", [depot], (1,), start=False)
    mate.sync_port = fleet.free_port()
    mate.enrol()
    author = f.add("author", [mate], (1,), start=False)
    author.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    author.start()
    f.settle()
    depot.stop()
    take(author, [1])
    f.require(until(lambda: count(mate), 60), f"converges: {errors(author)}")
    author.cut()
    f.require(until(lambda: mate.one("SELECT NOT bool_or(connected) FROM siding.peers WHERE name = 'author'"), 120), "set-up: the author seems connected")
    depot.start()
    f.require(until(lambda: count(depot), 120), f"converges: {errors(mate)}")
    f.require(depot.state("SELECT md5(jpeg) FROM photos") == "58P01", "set-up: the depot has the attachment")
    author.heal()
    f.expect(until(lambda: local(depot) == 1, 60), "delivered: the depot lacks the attachment")


@by_hand("nothing shows that the offer has reached the mate, so it waits for a fixed time")
@case("promise", "PROM-83")
def query_waits_for_an_attachment_that_a_mates_dead_peer_offered(f):
    """An author offers its attachment through a mate, and dies. Nobody can supply it, so the depot's query must fail at once, as the mate's does."""
    depot = f.add("depot")
    depot.run([TABLE, SCOPE, ATTACH])
    mate = f.add("mate", [depot], (1,), start=False)
    mate.sync_port = fleet.free_port()
    mate.enrol()
    author = f.add("author", [mate], (1,), start=False)
    author.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    author.start()
    f.settle()
    depot.stop()
    take(author, [1])
    f.require(until(lambda: count(mate), 60), f"converges: {errors(author)}")
    time.sleep(3)
    author.kill()
    f.require(until(lambda: mate.one("SELECT NOT bool_or(connected) FROM siding.peers WHERE name = 'author'"), 120), "set-up: the author seems connected")
    depot.start()
    f.require(until(lambda: count(depot), 120), f"converges: {errors(mate)}")
    try:
        depot.rows("SELECT md5(jpeg) FROM photos")
        f.require(False, "set-up: the depot has the attachment")
    except psycopg.Error as error:
        f.expect("no connected peer can supply it" in str(error), f"at-once: {error}")


@case("held")
def one_key_of_a_large_document_costs_little_of_it(f):
    """The document has 4,000 keys, whose values are hashes and take 64 kB however they are compressed."""
    depot, tablet = f.pair("CREATE TABLE forms (id int PRIMARY KEY, body jsonb)",
                           "INSERT INTO forms SELECT 1, jsonb_object_agg('k' || n, md5(n::text)) FROM generate_series(1, 4000) n")
    sent = "SELECT sum(bytes_sent + bytes_received)::int FROM siding.peers"
    before = tablet.one(sent)
    tablet.rows("""UPDATE forms SET body = jsonb_set(body, '{k500}', '"cracked"')""")
    f.sync()
    cost = tablet.one(sent) - before
    f.note(cost, "bytes")
    f.expect(cost < 32_000, f"small: it took {cost} bytes")
    f.agree([depot, tablet], ["SELECT md5(body::text), body ->> 'k500' FROM forms"])
    f.sound()
