"""Large values, attachments, backups and `siding import`."""
import hashlib
import os
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import psycopg
from rig import Link, Profile, Skip, answer, by_hand, case, connect, errors, expected_failure, fleet, listed, until

TABLE = "CREATE TABLE photos (id int PRIMARY KEY, region int NOT NULL, note text, jpeg bytea)"
SCOPE = "SELECT siding.set_scope_column('photos', 'region')"
ATTACH = "SELECT siding.set_attachment('photos', 'jpeg')"
PROMPT = ["--collect-every-ms", "300"]  # Unused files are freed within a second or two, and not within half a minute.
POSTGRES = Path("/usr/lib/postgresql/15/bin")
MB = 1_000_000


def jpeg(key, size=200_000):
    return random.Random(key).randbytes(size)


def digest(key, size=200_000):
    """What `read` gives for that photograph."""
    return [(hashlib.md5(jpeg(key, size)).hexdigest(),)]


def take(node, ids, size=200_000, region=1):
    with connect(node.port) as conn:
        for i in ids:
            conn.execute("INSERT INTO photos (id, region, note, jpeg) VALUES (%s, %s, '', %b)", [i, region, jpeg(i, size)])


def retake(node, row, key):
    """The UPDATE's SQLSTATE, or None if it succeeds."""
    return node.state(f"UPDATE photos SET jpeg = '\\x{jpeg(key).hex()}' WHERE id = {row}")


def read(node, row):
    return answer(node, f"SELECT md5(jpeg) FROM photos WHERE id = {row}")


def count(node, condition="true"):
    return node.one(f"SELECT count(*) FROM photos WHERE {condition}")


def local(node):
    return node.one("SELECT count(*) FROM siding.attachments WHERE is_local")


def delivered(node):
    return node.one("SELECT siding.reached_depot()")


def set_mode(node, mode):
    node.rows(f"SELECT siding.set_sync_mode('{mode}')")


def go_offline(node):
    """The restart makes sure that no connection is left."""
    node.cut()
    node.stop()
    node.start()


def files(node):
    return [path for path in (node.dir / "blobs").rglob("*") if path.is_file()]


def flip_a_bit(path):
    data = bytearray(path.read_bytes())
    data[1000] ^= 1
    path.write_bytes(data)


def siding(f, *words):
    return subprocess.run([f.opts.bin, *map(str, words)], capture_output=True, text=True)


def back_up(f, node, *options):
    return siding(f, "backup", "--data", node.dir, f.dir / "nightly.backup", *options)


def restore(f, node):
    """The node's disk is lost, and its backup is all that is left."""
    node.kill()
    shutil.rmtree(node.dir)
    done = siding(f, "restore", "--data", node.dir, f.dir / "nightly.backup")
    f.require(done.returncode == 0, f"restores: {done.stderr[-300:]}")
    node.start()


# Custody of attachments


def scope_while_away(f, region):
    depot, tablet = f.pair(TABLE, ATTACH, flags=PROMPT)
    go_offline(tablet)
    take(tablet, range(20), MB // 2, region)
    depot.rows(SCOPE)
    tablet.heal(Profile(4, 100, 0))
    f.require(until(lambda: count(depot) == 20 and delivered(tablet), 90, 0.5), f"converges: {errors(tablet)}")
    lost = [i for i in range(20) if read(depot, i) != digest(i, MB // 2)]
    f.expect(not lost, f"kept: reached_depot() is true, and {len(lost)} of 20 photographs are on no node; the tablet has {len(files(tablet))} files")


@case("loss", "PHOTO-1")
def scoping_a_table_destroys_undelivered_attachments(f):
    """A table gets its scope while a tablet is away. The tablet deletes its photographs of other scopes before any depot has them."""
    scope_while_away(f, region=2)


@case("loss", "PHOTO-1")
def scoping_a_table_behind_a_regional_depot_keeps_attachments(f):
    """The same behind a regional depot that loses the rows too, with a restart of the tablet before it may send the bytes."""
    depot = f.add("depot", flags=PROMPT)
    depot.run([TABLE, ATTACH])
    regional = f.add("regional", [depot], (1,), PROMPT, start=False)
    regional.sync_port, regional.invite = fleet.free_port(), depot.one("SELECT siding.create_invite(ARRAY['1'], may_invite => true)")
    regional.start()
    tablet = f.add("tablet", [regional], (1,), PROMPT)
    f.settle()
    set_mode(tablet, "rows")
    take(tablet, range(5), region=2)
    f.require(until(lambda: count(depot) == 5, 60), f"converges: {errors(tablet)}")
    depot.rows(SCOPE)
    f.require(until(lambda: not count(tablet), 60), f"converges: {errors(tablet)}")
    f.expect(not delivered(tablet), "reached_depot: true before any photograph was sent")
    tablet.kill()
    tablet.start()
    time.sleep(3)
    set_mode(tablet, "all")
    f.require(until(lambda: delivered(tablet), 90, 0.5), f"converges: {errors(tablet)}")
    f.expect((n := local(depot)) == 5, f"kept: the depot has {n} of 5 photographs")


@case("loss", "PHOTO-1")
def scoping_a_table_keeps_the_second_copy(f):
    """Only one keeper has a photograph when its row leaves the tablet. The tablet keeps it until that keeper has a backup, and no longer."""
    depot, tablet = f.pair(TABLE, ATTACH, flags=PROMPT)
    take(tablet, [1], region=2)
    f.require(until(lambda: delivered(tablet), 60), f"converges: {errors(tablet)}")
    depot.rows(SCOPE)
    f.require(until(lambda: not count(tablet), 60), f"converges: {errors(tablet)}")
    f.expect(not until(lambda: not files(tablet), 8), "kept: the tablet let go on one receipt")
    f.require(back_up(f, depot).returncode == 0, "backs-up: it failed")
    f.expect(until(lambda: not files(tablet), 60, 0.5), f"freed: {files(tablet)}")


@case("loss", "PHOTO-1")
def giving_a_table_a_scope_parent_keeps_attachments(f):
    """The same for set_scope_parent, with a new row, a retaken photograph, and one whose update lost to a delete."""
    depot, tablet = f.pair("CREATE TABLE sites (id int PRIMARY KEY, region int NOT NULL)", "INSERT INTO sites VALUES (2, 2)",
                           TABLE, "ALTER TABLE photos ADD FOREIGN KEY (region) REFERENCES sites", ATTACH,
                           "INSERT INTO photos VALUES (1, 2), (3, 2)", flags=PROMPT)
    set_mode(tablet, "rows")
    take(tablet, [2], region=2)
    retake(tablet, 1, 1)
    f.sync()
    go_offline(tablet)
    retake(tablet, 3, 3)
    depot.run(["SELECT siding.set_scope_column('sites', 'region')", "SELECT siding.set_scope_parent('photos', 'region')", "DELETE FROM photos WHERE id = 3"])
    tablet.heal()
    f.require(until(lambda: not count(tablet), 60), f"converges: {errors(tablet)}")
    time.sleep(3)
    set_mode(tablet, "all")
    f.require(until(lambda: delivered(tablet), 90, 0.5), f"converges: {errors(tablet)}")
    tablet.kill()
    f.expect([read(depot, 1), read(depot, 2)] == [digest(1), digest(2)], f"kept: {read(depot, 1)}, {read(depot, 2)}")
    found = answer(depot, "SELECT md5(siding.read_attachment(row_id, row_data -> 'jpeg' ->> 'blake3')) FROM siding.conflicts")
    f.expect(found == digest(3), f"listed: {found}")


@case("held")
def scoping_a_table_spares_attachments_of_own_scope(f):
    """The control: the same, with rows that land in the tablet's own scope."""
    scope_while_away(f, region=1)


@case("wrong", "PHOTO-21")
def scoping_a_table_lists_sound_attachments_as_lost(f):
    """After set_scope_column, a photograph that is safe on an offline tablet of good standing is listed as lost."""
    depot, tablet = f.pair(TABLE, ATTACH)
    set_mode(tablet, "rows")
    take(tablet, [1])
    f.sync()
    tablet.stop()
    f.require(not until(lambda: listed(depot), 15), "control: it is listed even before the table has a scope")
    depot.rows(SCOPE)
    f.expect(not (found := until(lambda: listed(depot), 25)), f"not-lost: {found}")


@case("wrong", "PROM-71")
def deleted_photograph_is_listed_as_lost_until_the_delete_arrives(f, removal="DELETE FROM photos WHERE id = 1"):
    """The author has deleted the row and freed the file. The delete is in a transaction whose large value takes over a minute to send."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=PROMPT)
    set_mode(tablet, "rows")
    take(tablet, [1])
    f.sync()
    go_offline(tablet)
    [old_file] = files(tablet)
    tablet.run([f"INSERT INTO photos (id, region, note) VALUES (2, 1, '{jpeg(2, 5 * MB).hex()}'); {removal}"])
    f.require(until(lambda: not old_file.exists(), 60), "set-up: the file was not freed")
    set_mode(tablet, "all")
    tablet.heal(Profile(0.5, 20, 0))
    f.expect(not (found := until(lambda: listed(depot), 20)), f"not-lost: {found}")


@case("wrong", "PROM-71")
def overwritten_photograph_is_listed_as_lost_until_the_update_arrives(f):
    """The same where the photograph is set to NULL."""
    deleted_photograph_is_listed_as_lost_until_the_delete_arrives(f, "UPDATE photos SET jpeg = NULL WHERE id = 1")


@case("held", "PROM-71")
def photograph_that_its_author_lost_is_listed_although_its_row_was_edited(f):
    """The control: the file is gone, and the author's later write is to another column."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH)
    set_mode(tablet, "rows")
    take(tablet, [1])
    tablet.rows("UPDATE photos SET note = 'cracked'")
    f.sync()
    tablet.stop()
    for path in files(tablet):
        path.unlink()
    set_mode(tablet.start(), "all")
    f.expect(until(lambda: listed(depot), 120), "listed: the lost photograph never was")


def repair_lost_attachment(f, key):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH)
    set_mode(tablet, "rows")
    take(tablet, [1])
    f.sync()
    tablet.kill()
    depot.rows("SELECT siding.revoke('tablet')")
    f.require(until(lambda: listed(depot), 60), "listed: the lost photograph never was")
    f.require(retake(depot, 1, key) is None, "commits: the UPDATE failed")
    f.expect((found := read(depot, 1)) == digest(key), f"durable: the UPDATE was acknowledged, and reading it gives {found}")
    f.expect(until(lambda: not listed(depot), 20), "listed: it still is")


@case("loss", "PHOTO-2")
def writing_a_lost_attachment_again_stores_nothing(f):
    """A lost photograph is found on the camera and written to its row again. COMMIT succeeds, and the bytes are thrown away."""
    repair_lost_attachment(f, key=1)


@case("held")
def writing_other_bytes_over_a_lost_attachment_works(f):
    """The control: the same, with another photograph."""
    repair_lost_attachment(f, key=2)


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
    second.start().rows("SELECT siding.revoke('first')")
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
    staying.rows("SELECT siding.revoke('retired')")
    f.require(until(lambda: "revoked" in str(errors(retired)), 30), f"shut-out: {errors(retired)}")
    f.expect(not delivered(retired) or local(staying) == 5, f"reached_depot: true while the only other depot has {local(staying)} of 5 photographs")


@case("promise", "PHOTO-20")
def second_loss_in_a_dismissed_row_is_never_listed(f):
    """A lost photograph is dismissed and taken again. When the new one is lost too, siding.conflicts says nothing."""
    depot = f.add("depot")
    depot.run([TABLE, SCOPE, ATTACH, "INSERT INTO photos VALUES (1, 1)"])
    for key in (1, 2):
        tablet = f.add(f"tablet{key}", [depot], (1,))
        f.sync(tablet)
        set_mode(tablet, "rows")
        retake(tablet, 1, key)
        f.sync(tablet)
        tablet.kill()
        depot.rows("SELECT siding.revoke(%s)", [tablet.name])
        f.require(until(lambda: listed(depot), 40), f"listed: loss number {key} is not, and reading it gives {read(depot, 1)}")
        depot.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")


@case("wrong", "PHOTO-19")
def attachment_missed_by_a_racing_using_reads_null(f):
    """A USING races with set_attachment. New photographs read as NULL or as the old one, and siding.dismiss then destroys them."""
    first = f.add("first")
    first.run([TABLE, SCOPE])
    take(first, [1])
    second = f.add("second", [first])
    f.settle()
    go_offline(second)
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
    depot, tablet = f.pair(TABLE, SCOPE, flags=PROMPT)
    take(tablet, [1, 2])
    f.sync()
    depot.run(["UPDATE photos SET region = 2 WHERE id = 1", "UPDATE photos SET jpeg = NULL"])
    f.sync()
    f.require(until(lambda: len(files(depot)) < 2, 40), "control: not even that of the row which stayed is freed")
    f.expect(until(lambda: not files(depot) and not files(tablet), 40), f"freed: {len(files(depot))} and {len(files(tablet))} files are left")


@case("promise", "PHOTO-22")
def replaced_attachment_of_a_moved_row_is_never_freed(f):
    """The same for an attachment. The depot must free the old file and keep the others, and the rows must be whole when they come back."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=PROMPT)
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
    """A tablet's rows leave it, and all photographs but one are removed where it cannot hear of that. It needs the room, and must let just those go."""
    depot = f.add("depot", flags=PROMPT)
    depot.run([TABLE, SCOPE, ATTACH])
    tablet = f.add("tablet", [depot], (1,), ["--attachments-mb", "0", *PROMPT])
    take(tablet, range(4))
    f.require(until(lambda: delivered(tablet), 60), "set-up: the photographs were not delivered")
    depot.run(["UPDATE photos SET region = 2", "UPDATE photos SET jpeg = NULL WHERE id > 0"])
    f.sync()
    tablet.stop()
    tablet.start()
    f.expect(until(lambda: len(files(tablet)) <= 1, 60), f"evicted: the tablet has {len(files(tablet))} files")
    f.expect([jpeg(0)[:1000] in path.read_bytes() for path in files(tablet)] == [True], "kept: not the one that is still needed")


def cut_off_amid_values(f):
    """A tablet is killed when a depot has its batch, which passes on a mate's row, and only some of its values."""
    depot = f.add("depot", flags=PROMPT)
    depot.run([TABLE, SCOPE])
    mate = f.add("mate", [depot], (1,), PROMPT, start=False)
    mate.sync_port, mate.invite = fleet.free_port(), depot.one("SELECT siding.create_invite(ARRAY['1'])")
    mate.start()
    tablet = f.add("tablet", [depot, mate], (1,), PROMPT)
    f.settle()
    depot.stop()
    take(mate, [0])
    f.require(until(lambda: count(tablet), 60), f"converges: {errors(tablet)}")
    mate.stop()
    take(tablet, range(1, 41), MB)
    tablet.rows("INSERT INTO photos SELECT n, 1, md5(n::text) FROM generate_series(100, 5000) n")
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


def staged_bytes(node):
    try:
        return sum(path.stat().st_size for path in (node.dir / "staging").rglob("*"))
    except FileNotFoundError:
        return 0


@by_hand("it must cut the link in the midst of a batch")
@case("promise", "PHOTO-70")
def restored_tablets_unfinished_batch_keeps_a_deleted_value(f):
    """A tablet is restored while a depot has the start of its batch, which refers to a photograph that the depot has. When that is deleted, its file must go."""
    depot, tablet = f.pair(TABLE, SCOPE, "ALTER TABLE photos ADD spare bytea", flags=PROMPT)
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


# Ordinary large values


def damaged_before_delivery(f, *statements):
    """An offline tablet has photograph 1, whose file has a wrong bit, and a later row without one."""
    depot, tablet = f.pair(TABLE, SCOPE, *statements)
    go_offline(tablet)
    take(tablet, [1])
    tablet.rows("INSERT INTO photos (id, region, note) VALUES (2, 1, 'broken rail')")
    flip_a_bit(files(tablet)[0])
    tablet.heal()
    return depot, tablet


def forget_damage(f):
    """siding.check() rightly reports the damage, so the nodes are stopped before it is asked."""
    for node in f.nodes:
        node.stop()


@case("stuck", "PHOTO-10")
def one_damaged_value_stops_all_of_a_tablets_work(f):
    """One wrong bit in an undelivered ordinary value keeps every other commit of its tablet from the depot."""
    depot, tablet = damaged_before_delivery(f)
    f.expect(until(lambda: count(depot, "id = 2"), 60, 0.5), f"converges: {errors(tablet)}")
    forget_damage(f)


@case("stuck", "PHOTO-10")
def lost_ordinary_value_is_listed_everywhere_and_can_be_written_again(f):
    """The file of an undelivered value is gone. Every node lists its row and fails to read it, a new one too, until the original is found."""
    depot, tablet = f.pair(TABLE, SCOPE, "CREATE INDEX ON photos USING hash (jpeg)")
    take(tablet, [1])
    f.sync()
    go_offline(tablet)
    before = files(tablet)
    retake(tablet, 1, 2)
    for path in set(files(tablet)) - set(before):
        path.unlink()
    tablet.heal()
    f.sync()
    nodes = [depot, tablet, f.add("mate", [depot], (1,))]
    for node in nodes:
        f.expect(until(lambda: listed(node), 60, 0.5), f"listed: not on {node.name}")
        f.expect("XX001" in (found := read(node, 1)), f"bytes-or-error: {node.name} gives {found}")
    f.require(retake(tablet, 1, 2) is None, "commits: the UPDATE failed")
    for node in nodes:
        f.expect(until(lambda: read(node, 1) == digest(2) and not listed(node), 60, 0.5), f"repaired: not on {node.name}")
    forget_damage(f)


@expected_failure
@case("stuck", "PHOTO-10")
def lost_value_in_an_index_fails_a_query_of_another_region(f):
    """A value of region 1 is lost, and is an index's key. The depot must still answer for region 2, as it does with no index."""
    depot, tablet = f.pair(TABLE, SCOPE, "CREATE INDEX by_jpeg ON photos (jpeg)")
    take(depot, [2], region=2)
    go_offline(tablet)
    take(tablet, [1])
    for path in files(tablet):
        path.unlink()
    tablet.heal()
    f.require(until(lambda: listed(depot), 60, 0.5), f"set-up: the loss is not listed; {errors(tablet)}")
    query = "SELECT id FROM photos WHERE region = 2 AND jpeg > ''"
    f.expect((found := answer(depot, query)) == [("2",)], f"other-rows: {found}")
    depot.rows("DROP INDEX by_jpeg")
    f.expect((found := answer(depot, query)) == [("2",)], f"remedy: with no index, {found}")
    forget_damage(f)


@case("stuck", "PHOTO-10")
def losing_all_files_holds_up_no_row(f):
    """A tablet has lost the files of 1,500 undelivered values. All of its rows arrive, and each of those is listed."""
    depot, tablet = f.pair(TABLE, SCOPE)
    go_offline(tablet)
    tablet.rows("INSERT INTO photos SELECT n, 1, '', repeat(md5(n::text), 1100)::bytea FROM generate_series(1, 1500) n")
    tablet.stop()
    shutil.rmtree(tablet.dir / "blobs")
    tablet.heal()
    tablet.start()
    f.expect(until(lambda: count(depot) == 1500, 60, 0.5), f"converges: {errors(tablet)}")
    f.expect(until(lambda: depot.one("SELECT count(*) FROM siding.conflicts") == 1500, 60, 0.5), "listed: not all are")
    forget_damage(f)


def mate_delivers_without_the_value(f, calls_depot=True, schema=(TABLE, SCOPE), region=1, beforehand=lambda author: None):
    """The depot has a row from the author's mate, whose copy of its value was damaged. The author is off, and has the only sound one."""
    depot = f.add("depot", flags=PROMPT)
    depot.run(schema)
    mate = f.add("mate", [depot], (1,), PROMPT, start=False)
    mate.sync_port = fleet.free_port()
    mate.enrol()
    author = f.add("author", [depot, mate] if calls_depot else [mate], (1,), PROMPT, start=False)
    author.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    author.start()
    f.settle()
    beforehand(author)
    depot.stop()
    take(author, [1], MB, region)
    f.require(until(lambda: count(mate), 60), f"converges: {errors(author)}")
    author.stop()
    flip_a_bit(files(mate)[0])
    depot.start()
    f.require(until(lambda: count(depot), 60), f"converges: {errors(mate)}")
    return depot, mate, author


def wipe_once_delivered(f, depot, author):
    f.require(until(lambda: delivered(author), 90, 0.01), f"converges: {errors(author)}")
    for node in f.nodes[1:]:
        if node.proc.poll() is None:
            node.kill()
    f.expect((found := read(depot, 1)) == digest(1, MB), f"reached_depot: it was true, and the depot gives {found}")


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
def scoping_a_table_spares_a_value_that_the_depot_lacks(f):
    """The same for a row that a new scope rule takes from its author."""
    depot, mate, author = mate_delivers_without_the_value(f, schema=[TABLE], region=2)
    mate.stop()
    depot.rows(SCOPE)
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


def overwrite_damaged(f, key, *statements):
    depot, tablet = damaged_before_delivery(f, *statements)
    until(lambda: listed(tablet), 30)
    f.expect((state := retake(tablet, 1, key)) is None, f"overwrite: the UPDATE fails with {state}")
    if state:
        f.expect((state := tablet.state("DELETE FROM photos WHERE id = 1")) is None, f"delete: the DELETE fails with {state}")
    else:
        f.expect((found := read(tablet, 1)) == digest(key), f"durable: the UPDATE was acknowledged, and reading it gives {found}")
    tablet.rows("SELECT siding.sync_now()")
    f.expect(until(lambda: count(depot, "id = 2"), 60, 0.5), f"converges: {errors(tablet)}")
    forget_damage(f)


@case("loss", "PHOTO-2")
def writing_a_damaged_value_again_stores_nothing(f):
    """A damaged ordinary value is overwritten with its sound original, as the hint says. It stays damaged, and sync stays stopped."""
    overwrite_damaged(f, 1)


@case("held")
def writing_other_bytes_over_a_damaged_value_works(f):
    """The control: the same, with another photograph."""
    overwrite_damaged(f, 2)


@case("stuck", "PHOTO-9")
def damaged_input_of_generated_column_cannot_be_removed(f):
    """A damaged value that feeds a generated column can be neither overwritten nor deleted, so its tablet never syncs again."""
    overwrite_damaged(f, 2, "ALTER TABLE photos ADD digest text GENERATED ALWAYS AS (md5(jpeg)) STORED")


@case("stuck", "PHOTO-9")
def damaged_index_key_cannot_be_removed(f):
    """The same for a value in a column that has an index, of whatever kind."""
    overwrite_damaged(f, 2, "CREATE INDEX ON photos USING hash (jpeg)")


@case("stuck", "PHOTO-9")
def row_with_a_damaged_key_can_be_used_and_repaired(f):
    """Only what needs the damaged value fails: not the rest of its row, nor other rows that go into its unique index."""
    depot = f.add("depot")
    depot.run(["""CREATE TABLE reports (id int PRIMARY KEY, note text, part int, body text CHECK (body <> 'x'),
                  digest text NOT NULL GENERATED ALWAYS AS (md5(body || note)) STORED,
                  size int GENERATED ALWAYS AS (length(body)) STORED, UNIQUE (part, body))""",
               "INSERT INTO reports SELECT n, '', 1, repeat(n::text, 50000) FROM generate_series(1, 3) n"])
    for path in files(depot):
        flip_a_bit(path)
    for sql, expected in [
        ("UPDATE reports SET note = 'seen' RETURNING note", [("seen",)] * 3),
        ("SELECT length(body) FROM reports WHERE id + 0 = 4", []),
        ("SELECT count(*) FROM reports a JOIN reports b USING (digest)", "XX001"),
        ("SELECT count(*) FROM reports GROUP BY digest", "XX001"),
        ("SELECT sum(size), max(size) FROM reports", "XX001"),
        ("SELECT id FROM reports WHERE size > 5 ORDER BY size", "XX001"),
        ("SELECT count(*) FROM reports a JOIN reports b USING (size)", "XX001"),
        ("SELECT DISTINCT size FROM reports", "XX001"),
        ("SELECT size FROM reports ORDER BY size", "XX001"),
        ("SELECT count(*) FROM reports GROUP BY size", "XX001"),
        ("UPDATE reports SET note = 'again' WHERE id = 1 RETURNING digest", "XX001"),
        ("UPDATE reports SET note = body WHERE id = 1 RETURNING id", "XX001"),
        ("UPDATE reports SET part = 2 WHERE id = 1 RETURNING id", "XX001"),
        ("UPDATE reports SET body = 'x' WHERE id = 1 RETURNING id", "23514"),
        ("INSERT INTO reports VALUES (4, '', 1, 'short') RETURNING id", [("4",)]),
        ("INSERT INTO reports VALUES (5, '', 1, 'short') RETURNING id", "23505"),
        ("SELECT id FROM reports WHERE part = 1 AND body = 'short'", [("4",)]),
        ("SELECT id FROM reports WHERE part = 1 AND body = repeat('1', 50000)", "XX001"),
        ("SELECT id FROM reports WHERE part = 1 AND body > '' ORDER BY part, body", "XX001"),
        ("UPDATE reports SET body = repeat('1', 50000) WHERE id = 1 RETURNING length(body)", [("50000",)]),
        ("INSERT INTO reports VALUES (2, '', 1, 'new') ON CONFLICT (id) DO UPDATE SET body = excluded.body RETURNING body", [("new",)]),
        ("DELETE FROM reports WHERE id = 3 RETURNING id", [("3",)]),
        ("SELECT id FROM reports WHERE part = 1 AND body > '' ORDER BY part, body", [("1",), ("2",), ("4",)]),
    ]:
        found = answer(depot, sql)
        f.expect(found == expected or (isinstance(found, str) and found.startswith(f"ERROR {expected}")), f"usable: {sql} gives {found}")
    forget_damage(f)


def expect_answers(f, node, statements):
    """Each statement gives these rows, or an error with this code."""
    for sql, expected in statements:
        found = answer(node, sql)
        f.expect(found == expected or (isinstance(found, str) and found.startswith(f"ERROR {expected}")), f"rows-or-error: {sql} gives {found}")


@case("wrong", "PHOTO-31")
def generated_null_of_a_damaged_value_counts_as_a_value(f):
    """A generated column is NULL, and its input is damaged. IS NULL and count() must not answer as if it had a value."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE reports (body text, fault text GENERATED ALWAYS AS (substring(body FROM 'crack')) STORED)",
               "INSERT INTO reports VALUES (repeat('sound ', 9000))"])
    flip_a_bit(files(depot)[0])
    unknown = ["fault IS NULL", "count(fault)", "fault IS DISTINCT FROM nullif(_row_id, _row_id)::text", "fault = fault", "ROW(fault) IS NULL"]
    expect_answers(f, depot, [(f"SELECT {it} FROM reports", "XX001") for it in unknown] + [("SELECT count(body) FROM reports", [("1",)])])
    forget_damage(f)


@case("wrong", "PHOTO-32")
def parent_with_a_damaged_key_leaves_orphans(f):
    """Children point to the hash of a damaged value. Its row can be updated and repaired, and deleted once no child can be its own."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE reports (id int PRIMARY KEY, note text, body text, digest text GENERATED ALWAYS AS (md5(body)) STORED UNIQUE)",
               "CREATE TABLE signatures (id int, digest text REFERENCES reports (digest))",
               "CREATE TABLE readings (id int, digest text REFERENCES reports (digest) ON DELETE CASCADE ON UPDATE CASCADE)",
               "INSERT INTO reports SELECT n, '', repeat(n::text, 50000) FROM generate_series(1, 2) n", "INSERT INTO reports VALUES (3, '', 'short')",
               "INSERT INTO signatures SELECT id, digest FROM reports", "INSERT INTO readings SELECT id, digest FROM reports"])
    for path in files(depot):
        flip_a_bit(path)
    expect_answers(f, depot, [
        ("UPDATE reports SET note = 'seen' RETURNING note", [("seen",)] * 3),
        ("DELETE FROM reports WHERE id = 1 RETURNING id", "XX001"),
        ("UPDATE reports SET body = 'other' WHERE id = 1 RETURNING id", "XX001"),
        ("UPDATE reports SET body = repeat('1', 50000) WHERE id = 1 RETURNING id", [("1",)]),
        ("DELETE FROM signatures WHERE id = 2 RETURNING id", [("2",)]),
        ("DELETE FROM reports WHERE id = 2 RETURNING id", "XX001"),
        ("DELETE FROM readings WHERE id = 2 RETURNING id", [("2",)]),
        ("DELETE FROM reports WHERE id = 2 RETURNING id", [("2",)]),
        ("SELECT count(*) FROM reports JOIN signatures USING (digest) JOIN readings USING (digest)", [("2",)]),
    ])
    until(lambda: not answer(depot, "SELECT * FROM siding.check()"), 60, 0.5)  # The indexes are mended in the background.


@case("stuck", "PHOTO-9")
def damaged_converted_value_cannot_be_removed(f):
    """A damaged value that was written before ALTER TYPE can be neither overwritten nor deleted."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE reports (id int PRIMARY KEY, note text, body text)",
               "INSERT INTO reports VALUES (1, '', to_json(repeat('long ', 10000)))", "ALTER TABLE reports ALTER body TYPE jsonb USING body::jsonb"])
    flip_a_bit(files(depot)[0])
    for sql in ("UPDATE reports SET note = 'damaged'", "UPDATE reports SET body = '{}'", "DELETE FROM reports"):
        f.expect((state := depot.state(sql)) is None, f"repairable: {sql} fails with {state}")
    forget_damage(f)


@case("stuck", "PHOTO-10")
def damaged_dead_value_keeps_new_tablets_out(f):
    """A row has moved, and its value is overwritten. Damage to the old value, which no query shows, stops every first copy of the old scope."""
    depot = f.add("depot")
    depot.run([TABLE, SCOPE])
    take(depot, [1])
    depot.rows("UPDATE photos SET region = 2")
    flip_a_bit(files(depot)[0])
    retake(depot, 1, 2)
    tablet = f.add("tablet", [depot], (1,), wait=False)
    f.expect(until(tablet.usable, 60, 0.5), f"joins: {errors(depot)}; listed on the depot: {listed(depot)}")
    forget_damage(f)


@case("loss", "PHOTO-8")
def salvage_drops_a_missing_value_unlisted(f):
    """A damaged tablet also lacks the file of an undelivered value. The rest of its transaction arrives, and nothing is listed."""
    depot, tablet = f.pair(TABLE, SCOPE)
    take(tablet, [1])
    f.sync()
    go_offline(tablet)
    before = files(tablet)
    tablet.rows("UPDATE photos SET note = 'after the repair', jpeg = %b", [jpeg(2)])
    tablet.stop()
    for path in set(files(tablet)) - set(before):
        path.unlink()
    (tablet.dir / "CONDEMNED").touch()  # What a node does when it finds its database damaged.
    tablet.heal()
    tablet.start()
    f.require(until(lambda: count(depot, "note <> ''") or listed(depot) or listed(tablet), 60, 0.5), f"converges: {errors(tablet)}")
    is_told = until(lambda: listed(depot) or listed(tablet), 20, 0.5)
    shown = "the photograph from before the repair" if read(depot, 1) == digest(1) else read(depot, 1)
    f.expect(is_told, f"listed: nothing is, and the row that says 'after the repair' has {shown}")
    f.sync()
    f.expect("XX001" in read(depot, 1), f"bytes-or-error: {read(depot, 1)}")
    forget_damage(f)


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


# Backups


def lose_depot_after_undo(f, key):
    depot = f.add("depot", flags=PROMPT)
    depot.run([TABLE, SCOPE, ATTACH])
    tablet = f.add("tablet", [depot], (1,), ["--attachments-mb", "0", *PROMPT])
    f.settle()
    take(tablet, [1])
    for next_key in (2, key):
        f.require(until(lambda: delivered(tablet), 30), f"converges: {errors(tablet)}")
        f.require(back_up(f, depot).returncode == 0, "backs-up: it failed")
        retake(tablet, 1, next_key)
    f.require(until(lambda: delivered(tablet), 30), f"converges: {errors(tablet)}")
    time.sleep(10)
    restore(f, depot)
    f.sync()
    f.expect(until(lambda: read(depot, 1) == digest(key), 20, 0.5), f"kept: the author let go of it on the word of a backup that lacks it: {read(depot, 1)}")


@case("loss", "PHOTO-5")
def keeper_vouches_for_a_backup_that_lacks_the_value(f):
    """A photograph is replaced, and put back after the next backup. The depot says that it is backed up, so the author evicts it."""
    lose_depot_after_undo(f, key=1)


@case("held")
def keeper_does_not_vouch_for_a_new_value(f):
    """The control: the same, with a third photograph in place of the first."""
    lose_depot_after_undo(f, key=3)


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


# Importing


@contextmanager
def postgres():
    """A scratch PostgreSQL, as its URL and a connection."""
    if not POSTGRES.exists():
        raise Skip("PostgreSQL 15 is not installed")
    user, port = "postgres" if os.geteuid() == 0 else None, fleet.free_port()
    with tempfile.TemporaryDirectory() as folder:
        if user:
            shutil.chown(folder, user)

        def run(program, *words):
            subprocess.run([POSTGRES / program, "-D", f"{folder}/data", *words], user=user, cwd=folder, check=True, stdout=subprocess.DEVNULL)

        run("initdb", "-U", "postgres", "-A", "trust", "--locale=C.UTF-8", "--no-sync")
        run("pg_ctl", "-w", "-l", f"{folder}/log", "-o", f"-p {port} -k {folder} -c listen_addresses=127.0.0.1 -c timezone=UTC", "start")
        try:
            url = f"postgresql://postgres@127.0.0.1:{port}/postgres"
            with psycopg.connect(url, autocommit=True) as conn:
                yield url, conn
        finally:
            run("pg_ctl", "-m", "immediate", "stop")


def run_import(f, url, depot):
    return siding(f, "import", "--from", url, "--to", f"postgresql://siding:{fleet.PASSWORD}@127.0.0.1:{depot.port}/siding")


@case("loss", "PHOTO-24")
def import_copies_a_reloaded_table_as_empty(f):
    """A job reloads a table with TRUNCATE and INSERT as the import starts. The import succeeds with neither the old rows nor the new."""
    depot = f.add("depot")
    with postgres() as (url, source):
        source.execute("CREATE TABLE limits (mph int); INSERT INTO limits VALUES (40)")
        source.execute("BEGIN; TRUNCATE limits; INSERT INTO limits VALUES (60)")

        def commit_once_awaited():
            until(lambda: source.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount, 20)
            source.execute("COMMIT")

        (job := threading.Thread(target=commit_once_awaited)).start()
        done = run_import(f, url, depot)
        job.join()
    found = answer(depot, "SELECT mph FROM limits")
    f.expect(done.returncode != 0 or found in ([("40",)], [("60",)]), f"one-moment: the table has {found}; {done.stdout.splitlines()[-1:]}")


@case("wrong", "PHOTO-26")
def import_changes_generated_values_silently(f):
    """A stored column that is generated by upper() has other values after the import, which reports no difference."""
    depot = f.add("depot")
    with postgres() as (url, source):
        source.execute("CREATE TABLE stations (name text, code text GENERATED ALWAYS AS (upper(name)) STORED); INSERT INTO stations VALUES ('Tŷ Croes')")
        expected, done = source.execute("SELECT code FROM stations").fetchall(), run_import(f, url, depot)
    found = answer(depot, "SELECT code FROM stations")
    is_told = done.returncode != 0 or "What will be different" in done.stdout
    f.expect(found == expected or is_told, f"same-values: {found}, and not {expected}")
    f.expect(found == expected or "public.stations.code" in done.stderr, f"named: {done.stderr}")


@case("held")
def import_accepts_generated_values_that_are_the_same(f):
    """The control: generated columns of several types, on a server that writes them in other forms than the node does."""
    depot = f.add("depot")
    with postgres() as (url, source):
        source.execute("""CREATE TABLE visits (at timestamptz, n float8, b bytea, a timestamptz GENERATED ALWAYS AS (at) STORED,
            third float8 GENERATED ALWAYS AS (n / 3) STORED, bb bytea GENERATED ALWAYS AS (b || b) STORED);
            INSERT INTO visits VALUES (now(), 1, 'x'), (NULL, NULL, NULL);
            CREATE TABLE parts (n int, twice int GENERATED ALWAYS AS (2 * n) STORED) PARTITION BY LIST (n);
            CREATE TABLE part PARTITION OF parts DEFAULT; INSERT INTO parts VALUES (1);
            ALTER DATABASE postgres SET timezone = 'Asia/Tokyo'; ALTER DATABASE postgres SET bytea_output = escape""")
        done = run_import(f, url, depot)
    f.expect(done.returncode == 0, f"imports: {done.stderr[-300:]}")


@case("stuck", "PHOTO-34")
def import_fails_for_the_last_digit_of_a_power(f):
    """A generated distance differs in its last digit. The import says so and succeeds, but still fails if a number is really another."""
    with postgres() as (url, source):
        source.execute("CREATE TABLE points (x float8, name text, far float8 GENERATED ALWAYS AS (sqrt(x ^ 2 + ln(x))) STORED)")
        source.execute("INSERT INTO points SELECT nullif(n, 7) * 1.37, 'ŷ' FROM generate_series(1, 3000) n")
        done = run_import(f, url, f.add("first"))
        f.expect(done.returncode == 0 and "public.points.far" in done.stdout, f"imports: {done.stderr}")
        source.execute("ALTER TABLE points ADD code float8 GENERATED ALWAYS AS (x + ascii(upper(name))) STORED")
        done = run_import(f, url, f.add("second"))
        f.expect(done.returncode == 1 and "public.points.code" in done.stderr, f"named: {done.stderr}")


@case("wrong", "PHOTO-27")
def import_doubles_backslashes_in_the_schema(f):
    """With standard_conforming_strings off in the source, defaults and CHECK constraints come out with their backslashes doubled."""
    depot = f.add("depot")
    with postgres() as (url, source):
        source.execute(r"CREATE TABLE assets (code text CHECK (code ~ '^\d+$'), folder text DEFAULT 'C:\photos')")
        source.execute("ALTER SYSTEM SET standard_conforming_strings = off")
        source.execute("SELECT pg_reload_conf()")
        time.sleep(1)
        done = run_import(f, url, depot)
    f.require(done.returncode == 0, f"imports: {done.stderr[-300:]}")
    f.expect((found := answer(depot, "INSERT INTO assets (code) VALUES ('17') RETURNING code")) == [("17",)], f"same-checks: {found}")
    f.expect((found := answer(depot, "INSERT INTO assets DEFAULT VALUES RETURNING folder")) == [("C:\\photos",)], f"same-defaults: {found}")


@case("wrong", "PHOTO-25")
def import_is_silent_about_the_servers_date_order(f):
    """The server reads dates day first, as British ones do. The import reports no difference, and 3 April is then stored as 4 March."""
    depot = f.add("depot")
    with postgres() as (url, source):
        source.execute("CREATE TABLE visits (due date)")
        source.execute("ALTER SYSTEM SET datestyle = 'ISO, DMY'")
        source.execute("SELECT pg_reload_conf()")
        time.sleep(1)
        done = run_import(f, url, depot)
    found = answer(depot, "INSERT INTO visits VALUES ('03/04/2027') RETURNING due")
    f.expect(found == [("2027-04-03",)] or "datestyle" in done.stdout.lower(), f"same-dates: {found}")


# Found on the way


@case("wrong", "PHOTO-28")
def whole_rows_of_subqueries_compare_as_null(f):
    """Comparing whole rows of two subqueries gives NULL if a field is NULL. PostgreSQL gives true or false, as both do for tables."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE notes (id int, note text)", "INSERT INTO notes VALUES (1, NULL)"])
    rows = "(SELECT id + 0 AS id, note FROM notes)"
    f.require(answer(depot, "SELECT a = b FROM notes a, notes b") == [("t",)], "control: not even for tables")
    f.expect((found := answer(depot, f"SELECT a = b FROM {rows} a, {rows} b")) == [("t",)], f"same-answer: {found}")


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


@case("hole", "PHOTO-29")
def value_that_was_missing_at_scoping_goes_to_every_tablet(f):
    """A table gets its scope while the depot lacks one row's value. Once it has that, a new tablet of another region must not be sent it."""
    depot, mate, author = mate_delivers_without_the_value(f, schema=[TABLE], region=2)
    mate.stop()
    depot.rows(SCOPE)
    author.start()
    f.require(until(lambda: delivered(author) and read(depot, 1) == digest(1, MB), 90), f"set-up: {errors(author)}")
    stranger = f.add("stranger", [depot], (3,), PROMPT)
    f.sync(stranger)
    f.expect(not files(stranger), "stays-in-scope: a tablet of region 3 has the value of region 2")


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


@case("hole", "PHOTO-29")
def tablet_that_joins_while_a_scoped_value_is_missing_gets_it(f):
    """The same for a tablet that is connected when the value comes. The depot is restarted meanwhile, and the value's own region does get it."""
    depot, mate, author = mate_delivers_without_the_value(f, schema=[TABLE], region=2)
    mate.stop()
    depot.rows(SCOPE)
    stranger, crew = f.add("stranger", [depot], (3,), PROMPT), f.add("crew", [depot], (2,), PROMPT)
    f.sync(stranger, crew)
    depot.kill()
    depot.start()
    author.start()
    f.require(until(lambda: delivered(author) and read(depot, 1) == digest(1, MB), 90), f"set-up: {errors(author)}")
    f.expect(until(lambda: not files(author), 90), "withdrawn: a tablet of region 1 keeps the value of region 2")
    f.sync(stranger, crew)
    f.expect(not files(stranger), "stays-in-scope: a tablet of region 3 has the value of region 2")
    f.expect((found := read(crew, 1)) == digest(1, MB), f"kept: a tablet of region 2 gives {found}")


@expected_failure
@case("hole", "PHOTO-29")
def mates_pass_a_spared_value_to_another_region(f):
    """The depot still lacks the value, and its author reaches only a mate. It must not get from there to a new tablet of region 1."""
    depot, mate, author = mate_delivers_without_the_value(f, schema=[TABLE], region=2)
    depot.rows(SCOPE)
    f.sync(mate)
    stranger = f.add("stranger", [depot, mate], (1,), PROMPT)
    f.sync(stranger)
    depot.stop()
    author.start()
    f.require(until(lambda: author.rows("TABLE siding.scope_rules"), 60), f"set-up: {errors(author)}")
    f.expect(not until(lambda: files(stranger), 60), "stays-in-scope: a tablet that joined after the rule has the value of region 2")


@case("loss", "STRICT-22")
def author_with_a_late_change_waits_for_a_value_that_the_depot_lacks(f):
    """As above, for an author whose batches are held for a distrusted depot's change, so that only a request to overtake confirms its work."""
    depot, mate, author = mate_delivers_without_the_value(f)
    mate.stop()
    lost = f.add("lost", [depot])
    f.sync(lost)
    lost.cut()
    lost.rows("CREATE TABLE forged (id int)")
    depot.run(["SELECT siding.revoke('lost')", "SELECT siding.distrust('lost')"])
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


@case("promise", "PHOTO-40")
def lost_attachment_of_an_author_behind_a_mate_is_never_listed(f):
    """The only copy of a photograph is deleted on a tablet that reaches the depot through a mate. The depot must list it as lost."""
    depot = f.add("depot", flags=PROMPT)
    depot.run([TABLE, SCOPE, ATTACH])
    mate = f.add("mate", [depot], (1,), PROMPT, start=False)
    mate.sync_port = fleet.free_port()
    mate.enrol()
    author = f.add("author", [mate], (1,), PROMPT, start=False)
    author.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    author.start()
    f.settle()
    depot.stop()
    take(author, [1])
    f.require(until(lambda: count(mate), 60), f"converges: {errors(author)}")
    author.stop()
    files(author)[0].unlink()
    author.start()
    depot.start()
    f.expect(until(lambda: listed(depot), 120, 0.5), "listed: the depot lists nothing")
    for node in f.nodes:
        node.kill()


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


@case("stuck", "PHOTO-170")
def import_takes_strings_that_look_like_a_dump(f):
    """A function's body has one of pg_dump's headings, and a default has the clause of a partitioned table."""
    depot = f.add("depot")
    heading, clause = "\n--\n-- Name: x; Type: TABLE; Schema: public; Owner: -\n--\n", "it's\nPARTITION BY day"
    with postgres() as (url, source):
        source.execute(f"CREATE FUNCTION three() RETURNS int LANGUAGE sql AS $$ SELECT {heading} 3 $$;"
                       f"""CREATE TABLE "crew's" (heading text DEFAULT $${heading}$$, clause text DEFAULT $${clause}$$)""")
        done = run_import(f, url, depot)
    f.require(done.returncode == 0, f"imports: {done.stdout[-300:]} {done.stderr[-300:]}")
    found = answer(depot, """INSERT INTO "crew's" DEFAULT VALUES RETURNING *, three()""")
    f.expect(found == [(heading, clause, "3")], f"same-schema: {found}")


@case("stuck", "PHOTO-200")
def import_takes_a_schema_that_is_named_like_a_heading(f):
    """The names of a partitioned table and of its schema both have a label of pg_dump's headings in them."""
    depot = f.add("depot")
    table = '"a; Type: b"."c; Type: d"'
    with postgres() as (url, source):
        source.execute(f'CREATE SCHEMA "a; Type: b"; CREATE TABLE {table} (id int) PARTITION BY LIST (id);'
                       f"CREATE TABLE part PARTITION OF {table} DEFAULT; INSERT INTO {table} VALUES (1)")
        done = run_import(f, url, depot)
    f.require(done.returncode == 0, f"imports: {done.stdout[-300:]} {done.stderr[-300:]}")
    found = answer(depot, f"TABLE {table}")
    f.expect(found == [("1",)], f"same-rows: {found}")
