"""Damage crossed with other troubles: power cuts, changes of scope, and peers that call while a node mends."""
import os
import shutil
import time

from steps_store import READINGS, comes_back, flip, folder_mb, insert, limping_tablet, log, manifest, preloaded, records, salvage, segments, small_disk, spoil_rows, tables
from steps_sync import CONTROL, back_up, comes_to, listening, restore
from rig import LAN, Profile, Skip, answer, by_hand, case, connect, expected_failure, listed, until


def spoil_list(node):
    flip(manifest(node), records(manifest(node))[1][0] + 9)


def collect(f, depot, rows):
    depot.rows(f"DELETE FROM readings WHERE {rows}")
    f.sync()
    is_collected = lambda: not any(node.rows("SELECT * FROM siding.collection") for node in f.nodes)  # noqa: E731
    f.require(until(is_collected, 60), "set-up: nothing was collected")


def mend_without_end(f, depot, other):
    """The depot finds a bad block and sets its database aside. Its link to the other depot then goes."""
    other.cut()
    depot.stop()
    spoil_rows(depot, 20)
    depot.start()
    f.require(until(lambda: "is damaged" in log(depot), 30), "set-up: the damage was not found")
    other.heal(Profile(1, 200, 0))
    f.require(until(lambda: (depot.dir / "damaged").exists(), 60), "set-up: the database was not set aside")
    other.cut()


def goes_back(f, depot):
    f.require(until(lambda: "goes back" in log(depot), 120) and comes_back(depot, 60), "usable: the depot did not go back")


def is_mended(f, depot):
    f.require(until(lambda: "salvaged the rows" in log(depot), 120) and comes_back(depot, 60), "mended: it never was")


@case("loss", "STORE-16")
def scope_handed_to_a_depot_that_goes_back(f):
    """A tablet has a scope to hand over, and reaches a depot that is mending. The depot then goes back to its old database."""
    depot = f.add("depot")
    depot.run(READINGS + [insert(1, 100000).replace("i, 1,", "i, 3,")])
    other, hub = f.add("other", [depot]), listening(f, "hub", [depot], (1,))
    tablet = f.add("tablet", [depot, hub], (1, 2))
    f.settle()
    tablet.links["depot"].cut()
    tablet.stop()
    tablet.start().rows("INSERT INTO readings VALUES (0, 2, 0, 'only here')")
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['1'])")
    f.sync(other, hub)
    mend_without_end(f, depot, other)
    tablet.heal()
    tablet.rows("SELECT siding.sync_now()")
    goes_back(f, depot)
    other.heal(LAN)
    comes_to(f, "durable", other, "SELECT note FROM readings WHERE id = 0", [("only here",)], 90)
    is_mended(f, depot)


@case("loss", "STORE-16")
def reached_a_depot_that_goes_back(f):
    """A tablet delivers to a depot that is mending, and is wiped as soon as it says that it may be."""
    depot = f.add("depot")
    depot.run(READINGS + [insert(1, 100000).replace("i, 1,", "i, 3,")])
    other, tablet = f.add("other", [depot]), f.add("tablet", [depot], (1,))
    f.settle()
    tablet.cut()
    tablet.rows("INSERT INTO readings VALUES (0, 1, 0, 'only here')")
    mend_without_end(f, depot, other)
    tablet.heal()
    tablet.rows("SELECT siding.sync_now()")
    has_reached = lambda: tablet.one("SELECT siding.reached_depot()")  # noqa: E731
    until(lambda: has_reached() or "goes back" in log(depot), 120)
    if has_reached():
        tablet.kill()
    goes_back(f, depot)
    other.heal(LAN)
    comes_to(f, "durable", other, "SELECT note FROM readings WHERE id = 0", [("only here",)], 90)
    is_mended(f, depot)
    if tablet.proc.poll() is None:
        comes_to(f, "reached", tablet, "SELECT siding.reached_depot()", [("t",)])


@case("loss", "STORE-17")
def stale_watermark_hides_a_deleted_file(f):
    """A power cut takes back the last writes to the watermark, and the newest file is lost."""
    depot, tablet = f.pair(*READINGS)
    tablet.cut()
    watermark = (tablet.dir / "rows" / "WATERMARK").read_bytes()
    tablet.run([insert(1, 50000), insert(50001, 50010)])
    tablet.kill()
    (tablet.dir / "rows" / "WATERMARK").write_bytes(watermark)
    tables(tablet)[-1].unlink()
    tablet.heal()
    tablet.start()
    f.sync()
    rows = depot.one("SELECT count(*) FROM readings")
    f.expect(rows == 50010 or listed(depot), f"durable: {rows} of 50010 acknowledged rows are left, and nothing is listed")


# Keeps a copy of the watermark as it was when it was last synced.
SYNCED_WATERMARK = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int sync_and_copy(long call, int fd) {
    char name[64], path[4096] = "", bytes[4096];
    snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
    if (readlink(name, path, sizeof path - 1) > 0 && strstr(path, "WATERMARK")) {
        int from = open(path, O_RDONLY), to = open(getenv("SYNCED"), O_WRONLY | O_TRUNC);
        if (write(to, bytes, read(from, bytes, sizeof bytes)) < 0) abort();
        close(from), close(to);
    }
    return syscall(call, fd);
}
int fsync(int fd) { return sync_and_copy(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_and_copy(SYS_fdatasync, fd); }
"""


def power_cut_spoils_last_record(f, rows, file_of, unsynced=()):
    depot, tablet = f.pair(*READINGS)
    tablet.stop()
    watermark, synced = tablet.dir / "rows" / "WATERMARK", f.dir / "synced"
    shutil.copy(watermark, synced)
    tablet.env = {"LD_PRELOAD": preloaded(f, SYNCED_WATERMARK), "SYNCED": str(synced)}
    tablet.cut()
    tablet.start()
    file = file_of(tablet)
    notes = {name: (tablet.dir / "rows" / name).read_bytes() for name in unsynced}
    tablet.rows(insert(1, rows))
    tablet.kill()
    for name, earlier in notes.items():
        (tablet.dir / "rows" / name).write_bytes(earlier)
    shutil.copy(synced, watermark)
    # The commit's record is the largest of the last few. Whatever the node wrote by itself afterwards is lost too.
    start, end = max(records(file)[-3:], key=lambda record: record[1] - record[0])
    os.truncate(file, end - 1)
    tablet.heal()
    tablet.start()
    f.sync()
    found = depot.one("SELECT count(*) FROM readings")
    f.expect(found == rows or listed(depot), f"durable: {found} of {rows} acknowledged rows are left, and nothing is listed")


@case("loss", "STORE-17")
def power_cut_hides_damage_to_the_list_of_files(f):
    """The power goes just after a commit of 5,000 rows, and the record that names its files is damaged too."""
    power_cut_spoils_last_record(f, 5000, manifest)


@case("loss", "STORE-21")
def power_cut_hides_damage_to_the_end_of_the_log(f):
    """The same with a commit of 50 rows, and its record in the log. The loss must be listed."""
    power_cut_spoils_last_record(f, 50, lambda node: max((node.dir / "rows").glob("*.log")))


@case("loss", "STORE-21")
def power_cut_takes_the_note_of_own_heads_back_too(f):
    """The same, and the note of how far the node's own writers had come is out of date."""
    power_cut_spoils_last_record(f, 50, lambda node: max((node.dir / "rows").glob("*.log")), ["OWN-HEADS"])


@case("held", "STORE-21")
def power_cut_spoils_a_record_that_was_synced_beside_its_copy(f):
    """An earlier commit has made room for copies, so the synced watermark has this one's, and a level that does not name it."""
    depot = f.add("depot")
    depot.run(READINGS)
    depot.stop()
    rows, synced = depot.dir / "rows", f.dir / "synced"
    synced.touch()
    depot.env = {"LD_PRELOAD": preloaded(f, SYNCED_WATERMARK.replace("bytes[4096]", "bytes[1 << 19]")), "SYNCED": str(synced)}
    depot.start().rows(insert(1, 100))
    note = (rows / "OWN-HEADS").read_bytes()
    depot.rows(insert(101, 150))
    depot.kill()
    (rows / "OWN-HEADS").write_bytes(note)
    shutil.copy(synced, rows / "WATERMARK")
    path = max(rows.glob("*.log"))
    # Without a trace, as if it had never been written.
    os.truncate(path, max(start for start, end in records(path) if end - start > 7))
    found = depot.start().one("SELECT count(*) FROM readings")
    f.expect(found == 150 and not listed(depot), f"durable: {found} of 150 acknowledged rows are left, and the list has {listed(depot)}")
    f.expect(not depot.rows("SELECT * FROM siding.check()"), "sound: the check finds flaws")


# While the file $FAULT exists, the watermark cannot be synced.
FAILING_WATERMARK = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    char name[64], path[4096] = "";
    snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
    if (!access(getenv("FAULT"), F_OK) && readlink(name, path, sizeof path - 1) > 0 && strstr(path, "WATERMARK")) return errno = EIO, -1;
    return syscall(SYS_fdatasync, fd);
}
"""


def commit_while_the_watermark_fails(f, rows):
    depot, tablet = f.pair(*READINGS)
    tablet.stop()
    fault = f.dir / "fault"
    tablet.env = {"LD_PRELOAD": preloaded(f, FAILING_WATERMARK), "FAULT": str(fault)}
    tablet.cut()
    tablet.start().rows(insert(-9, 0))
    fault.touch()
    state = tablet.state(insert(1, rows))
    f.require(state in ("58030", "57P01"), f"answer: {state or 'success'}, although a power cut could hide the loss of that commit")
    fault.unlink()
    f.require(until(lambda: not tablet.state(insert(-10, -10)), 60, 0.5), f"recovers: {answer(tablet, 'SELECT 1')}")
    tablet.heal()
    f.sync()
    found = [node.one("SELECT count(*) FROM readings") for node in (depot, tablet)]
    f.expect(found in ([11] * 2, [11 + rows] * 2) and not listed(depot), f"whole: the nodes have {found} rows, and list {listed(depot)}")
    f.expect(not tablet.rows("SELECT * FROM siding.check()"), "sound: the check finds flaws")


@case("loss", "STORE-21")
def commit_is_acknowledged_without_its_watermark(f):
    """The fsync of the watermark fails, so nothing on disk would tell damage to this commit's record from a power cut."""
    commit_while_the_watermark_fails(f, 50)


@case("loss", "STORE-21")
def large_commit_is_acknowledged_without_its_watermark(f):
    """The same for a commit whose record is in the list of files."""
    commit_while_the_watermark_fails(f, 20000)


# While the file $FULL exists, only the log finds the disk full.
FULL_FOR_THE_LOG = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int fd, const void *bytes, size_t count) {
    char name[64], path[4096] = "";
    snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
    if (!access(getenv("FULL"), F_OK) && readlink(name, path, sizeof path - 1) > 0 && strstr(path, "/rows/") && strstr(path, ".log")) return errno = ENOSPC, -1;
    return syscall(SYS_write, fd, bytes, count);
}
"""


@case("held", "STORE-21")
def commit_that_found_the_disk_full_does_not_come_back_from_the_watermark(f):
    """The watermark gets its copy of a commit before the log refuses it."""
    depot = f.add("depot")
    depot.run(READINGS)
    depot.stop()
    full = f.dir / "full"
    depot.env = {"LD_PRELOAD": preloaded(f, FULL_FOR_THE_LOG), "FULL": str(full)}
    depot.start().rows(insert(1, 50))
    full.touch()
    f.require((state := depot.state(insert(51, 51))) == "53100", f"answer: {state or 'success'}")
    depot.kill()
    full.unlink()
    found = depot.start().one("SELECT count(*) FROM readings")
    f.expect(found == 50 and not listed(depot), f"refused: there are {found} rows, and the list has {listed(depot)}")


@case("promise", "SCHEMA-12")
def sequence_repeats_keys_that_a_repair_has_brought_back(f):
    """A tablet has begun to count through the keys of rows that its depot has lost, when repair brings those. No index begins with the column."""
    depot, tablet = f.pair("CREATE TABLE notes (id serial, region int DEFAULT 1, note text, PRIMARY KEY (region, id))")
    mate = f.add("mate", [depot], (1,))
    first = tablet.one("INSERT INTO notes DEFAULT VALUES RETURNING id")
    f.settle()
    tablet.cut()
    depot.rows(f"""INSERT INTO notes SELECT i, 1, (SELECT string_agg(md5(i || '.' || n), '') FROM generate_series(1, 30) n)
                   FROM generate_series({first + 1}, {first + 900}) i""")
    f.sync(mate)
    mate.cut()
    depot.stop()
    depot.start().stop()
    spoil_rows(depot, 33)
    f.require("incomplete" in salvage(f, depot).stdout, "set-up: no row was lost")
    depot.start().ready()
    tablet.heal()
    f.sync(tablet)
    lost = tablet.one(f"SELECT min(i) FROM generate_series({first}, {first + 900}) i WHERE i NOT IN (SELECT id FROM notes)")
    f.require((found := tablet.one("SELECT nextval('notes_id_seq')")) == lost, f"set-up: it counts from {found}, and not from {lost}")
    mate.heal()
    comes_to(f, "durable", tablet, "SELECT count(*) FROM notes", [("901",)])
    f.expect(not (state := tablet.state("INSERT INTO notes DEFAULT VALUES")), f"no-collision: an insert gets {state}")


@case("loss", "STORE-20")
def mending_from_a_salvaged_peer_copies_its_holes(f):
    """Both depots have one bad block, in different rows, and one cannot start. That one mends from the other's salvage."""
    flags = ["--collect-every-ms", "100"]
    depot = f.add("depot", flags=flags)
    depot.run(READINGS + [insert(1, 20001)])
    other = f.add("other", [depot], flags=flags)
    f.settle()
    collect(f, depot, "id = 20001")
    for node in other, depot:
        node.stop()
    for node, percent in (depot, 10), (other, 30):
        spoil_rows(node, percent)
    spoil_list(other)
    f.require("incomplete" in salvage(f, depot).stdout, "set-up: no row was lost")
    depot.start()
    other.start(wait=False)
    is_mended(f, other)
    for node in other, depot:
        comes_to(f, "durable", node, "SELECT count(*), sum(length(note)) FROM readings", [("20000", "640000")], 40)


def lose_file_with_a_delete(f, depot):
    depot.rows(insert(1, 500))
    depot.stop()
    depot.start()
    collect(f, depot, "id <= 100")
    before = set(depot.dir.glob("rows/*.sst"))
    depot.rows("CREATE TABLE filling AS SELECT generate_series(1, 20000) n")  # Such a commit first turns the log into a file.
    file = min(set(depot.dir.glob("rows/*.sst")) - before)
    depot.run([insert(501, 5500), insert(5501, 5510), insert(5511, 5520), "UPDATE readings SET mm = 1 WHERE id % 10 = 0"])
    collect(f, depot, "id BETWEEN 5491 AND 5500 OR id > 5515")
    for node in f.nodes:
        node.cut()
    depot.rows(insert(6001, 6005))
    depot.stop()
    if not file.exists():
        raise Skip("compaction has replaced the file")
    file.unlink()
    salvage(f, depot)
    depot.start()
    for node in f.nodes:
        node.heal()
    f.sync()
    query = "SELECT count(*) FILTER (WHERE id <= 100), count(*), sum(mm) FROM readings"
    for node in f.nodes:
        comes_to(f, "deleted", node, query, [("0", "5410", "540")], 20 if len(f.nodes) > 1 else 1)


@case("wrong", "STORE-22")
def lost_file_revives_collected_rows(f):
    """The only depot loses the file with a delete that has been collected, and is salvaged. Its tablet knows better."""
    depot, _ = f.pair(*READINGS, flags=["--collect-every-ms", "100"])
    lose_file_with_a_delete(f, depot)


@case("wrong", "STORE-23")
def lost_file_revives_rows_that_no_other_node_had(f):
    """The same in a fleet of one."""
    depot = f.add("depot", flags=["--collect-every-ms", "100"])
    depot.run(READINGS)
    lose_file_with_a_delete(f, depot)


@case("stuck", "STORE-18")
def large_transaction_restarts_node_on_the_documented_disk(f):
    """The disk has four times the folder. An open transaction fills half of that with scratch files, beside small commits."""
    depot = f.add("depot", flags=["--cache-mb", "16"])
    depot.run(READINGS + ["CREATE TABLE other (n int, photo bytea)"] + [insert(i, i + 99999) for i in range(1, 400000, 100000)])
    time.sleep(5)
    depot.stop()
    folder = int(folder_mb(depot) * 2**20)
    with small_disk(f, depot, 4 * folder // 2**20 + 1) as disk:
        conn = connect(depot.start().port)
        time.sleep(3)
        conn.execute("BEGIN")
        for _ in range(int(shutil.disk_usage(disk).free - 1.2 * folder) >> 20):
            conn.execute("INSERT INTO other VALUES (0, %b)", [os.urandom(1 << 20)])
        f.require(shutil.disk_usage(disk).free < 1.4 * folder, "set-up: the transaction takes no room")
        states = {depot.state("INSERT INTO other VALUES (1)") for _ in range(130)}
        time.sleep(3)
        conn.close()
        f.expect(states == {None} and "restarting" not in log(depot), f"stays: the node restarted, and small commits got {states}")


@case("stuck", "STORE-24")
def long_limping_tablet_is_never_mended(f):
    """The disk had the documented room when the damage was found. The tablet works on with compaction off, and its folder grows."""
    tablet = limping_tablet(f)
    folder = folder_mb(tablet)
    with small_disk(f, tablet, int(folder * 6)):
        tablet.start().rows(insert(500001, 520000))
        for _ in range(200):
            if sum(path.stat().st_size for path in tables(tablet) + segments(tablet)) > 1.8 * folder * 2**20:
                break
            tablet.rows("UPDATE readings SET note = md5(note) WHERE id > 500000")
        tablet.heal()
        is_mended(f, tablet)


def hidden_scope(f):
    depot = f.add("depot")
    depot.run(READINGS + ["INSERT INTO readings VALUES (1, 1, 0, 'a'), (2, 2, 0, 'a')"])
    hub = listening(f, "hub", [depot], (1,))
    tablet = f.add("tablet", [depot, hub], (1, 2))
    f.settle()
    tablet.links["depot"].cut()
    tablet.stop()
    tablet.start().run(["INSERT INTO readings VALUES (0, 2, 0, 'only here')", "UPDATE readings SET mm = 5"])
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['1'])")
    depot.rows("UPDATE readings SET note = 'b'")
    comes_to(f, "set-up", tablet, "SELECT id, note FROM readings", [("1", "b")])
    tablet.stop()
    spoil_list(tablet)
    return depot, hub, tablet


def hidden_delivered(f, depot, tablet):
    tablet.heal()
    comes_to(f, "durable", depot, "SELECT id, mm, note FROM readings ORDER BY 1", [("0", "5", "only here"), ("1", "5", "b"), ("2", "5", "b")])
    comes_to(f, "shown", tablet, "SELECT id, mm, note FROM readings ORDER BY 1", [("1", "5", "b")])
    comes_to(f, "reached", tablet, "SELECT siding.reached_depot()", [("t",)])
    f.expect(not listed(depot), f"listed: {listed(depot)}")


@case("held")
def hidden_scope_is_salvaged_alone(f):
    """A tablet with unsynced work in a hidden scope loses its list of files while it is offline."""
    depot, hub, tablet = hidden_scope(f)
    tablet.cut()
    tablet.start(wait=False)
    comes_to(f, "shown", tablet, "SELECT id, note FROM readings", [("1", "b")])
    comes_to(f, "reached", tablet, "SELECT siding.reached_depot()", [("f",)], 1)
    hidden_delivered(f, depot, tablet)


@case("stuck", "STORE-19")
def hidden_scope_is_salvaged_beside_a_hub(f):
    """The same, in reach of a regional depot that cannot take that scope."""
    depot, hub, tablet = hidden_scope(f)
    tablet.start(wait=False)
    comes_to(f, "shown", tablet, "SELECT id, note FROM readings", [("1", "b")])
    comes_to(f, "reached", tablet, "SELECT siding.reached_depot()", [("f",)], 1)
    hidden_delivered(f, depot, tablet)


@case("held")
def hidden_scope_is_salvaged_with_a_copy(f):
    """The same, in reach of the depot."""
    depot, hub, tablet = hidden_scope(f)
    tablet.heal()
    tablet.start(wait=False)
    hidden_delivered(f, depot, tablet)


@case("held")
def only_depot_salvages_among_its_tablets(f):
    """The only depot loses its list of files. Its tablets call meanwhile, one with old rows and one that keeps writing."""
    flags = ["--collect-every-ms", "100"]
    depot = f.add("depot", flags=flags)
    depot.run(READINGS + [insert(1, 500), "INSERT INTO readings SELECT i, i % 3 + 1, 0, 'x' FROM generate_series(501, 800) i"])
    one, two = f.add("one", [depot], (1,), flags=flags), f.add("two", [depot], (2,), flags=flags)
    f.settle()
    depot.rows("DELETE FROM readings WHERE id <= 100")
    f.sync()
    time.sleep(6)
    one.cut()
    depot.run(["UPDATE readings SET mm = 1", "DELETE FROM readings WHERE id <= 200", "UPDATE readings SET region = 2 WHERE id <= 250"])
    one.rows("UPDATE readings SET note = 'one' WHERE id > 400")
    f.sync(two)
    depot.stop()
    spoil_list(depot)
    one.heal()
    depot.start(wait=False)
    for n in range(300):
        two.rows(f"INSERT INTO readings VALUES ({1000 + n}, 2, 1, 'two')")
        if not isinstance(answer(depot, "SELECT 1"), str):
            break
        time.sleep(0.2)
    f.require(comes_back(depot, 60), f"recovers: {answer(depot, 'SELECT 1')}")
    f.sync()
    for node, where in (one, "region = 1"), (two, "region = 2"):
        f.agree([depot, node], [f"SELECT * FROM readings WHERE {where} ORDER BY 1"])
    found = answer(depot, "SELECT min(id), max(mm), min(mm), count(*) FILTER (WHERE note = 'one') FROM readings")
    f.expect(found == [("201", "1", "1", "200")] and not listed(depot), f"durable: the depot has {found}, and lists {listed(depot)}")


def mend_from_a_salvaged_peer(f, is_dismissed=False, misses_a_delete=False):
    """Two depots each have a bad block, in different rows. One is salvaged, and the other mends from it."""
    flags = ["--collect-every-ms", "100"]
    depot = f.add("depot", flags=flags)
    depot.run(READINGS + [insert(1, 20001)])
    other = f.add("other", [depot], flags=flags)
    f.settle()
    if misses_a_delete:
        other.stop(), shutil.copytree(other.dir, f.dir / "old"), other.start()
    collect(f, depot, "id = 20001")
    for node in other, depot:
        node.stop()
    if misses_a_delete:
        shutil.rmtree(other.dir), shutil.copytree(f.dir / "old", other.dir)
    for node, percent in (depot, 10), (other, 30):
        spoil_rows(node, percent)
    spoil_list(other)
    f.require("incomplete" in salvage(f, depot).stdout, "set-up: no row was lost")
    depot.start()
    if is_dismissed:
        depot.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")
    other.start(wait=False)
    is_mended(f, other)
    f.sync()
    return other


@case("held")
def mending_fills_holes_whose_entry_was_dismissed(f):
    """A salvaged depot's loss is dismissed before a second damaged depot mends from it. The rows that only the second can read must stay."""
    comes_to(f, "durable", mend_from_a_salvaged_peer(f, is_dismissed=True), "SELECT count(*) FROM readings", [("20000",)])


@case("loss", "STORE-20")
def mending_copies_holes_after_a_missed_collection(f):
    """A damaged depot has missed one collected delete, and mends from a salvaged one. The rows that only it can read must stay."""
    comes_to(f, "durable", mend_from_a_salvaged_peer(f, misses_a_delete=True), "SELECT count(*) FROM readings", [("20000",)], 5)


@case("wrong", "STORE-20")
def rows_that_came_back_stay_listed_as_lost(f):
    """A second depot brings back every row that a salvage had lost. It must no longer list them as lost."""
    other = mend_from_a_salvaged_peer(f)
    f.require(other.one("SELECT count(*) FROM readings") == 20000, "set-up: rows are missing")
    comes_to(f, "listed-rightly", other, "SELECT kind FROM siding.conflicts", [], 5)


@case("wrong", "STORE-20")
def rows_that_repair_brought_back_stay_listed_as_lost(f):
    """A depot is salvaged by itself, and a sound tablet gives its rows back. Neither may go on listing them as lost."""
    depot, tablet = f.pair(*READINGS, insert(1, 20000))
    depot.stop()
    spoil_rows(depot, 10)
    f.require("incomplete" in salvage(f, depot).stdout, "set-up: no row was lost")
    depot.start()
    comes_to(f, "durable", depot, "SELECT count(*) FROM readings", [("20000",)])
    for node in depot, tablet:
        comes_to(f, "listed-rightly", node, "SELECT kind FROM siding.conflicts", [])


@expected_failure
@by_hand("on a busy machine the copy may stall, and the tablet then goes back to work")
@case("stuck", "STORE-6")
def slow_copy_locks_a_damaged_tablet_out(f):
    """A working tablet with one bad block meets its depot over a slow and steady link. Its crew must be able to work while the copy comes."""
    tablet = limping_tablet(f).start()
    tablet.heal(Profile(0.2, 200, 0))
    f.require(until(lambda: (tablet.dir / "damaged").exists(), 60), "set-up: it did not begin to mend")
    f.expect(until(lambda: not tablet.state(insert(400011, 400011)), 30, 1), f"usable: after 30 s {answer(tablet, 'SELECT 1')}")
    tablet.kill()


def mend_from_a_restored_depot(f, doomed=()):
    """A tablet's mate has one scope's part of its transaction. The tablet then mends from a depot that has lost the transaction,
    and a delete in each scope that all had collected. Every row is saved, but for an earlier commit in each of the scopes `doomed`."""
    flags = ["--collect-every-ms", "100"]
    depot = f.add("depot", flags=flags)
    depot.run(READINGS + [insert(1, 20000).replace("i, 1,", "i, 2,"), insert(20001, 20001)])
    tablet = listening(f, "tablet", [depot], (1, 2))
    mate = f.add("mate", [depot, tablet], (1,))
    f.settle()
    back_up(f, depot)
    if not CONTROL:
        collect(f, depot, "id >= 20000")
    for region in doomed:
        tablet.rows(f"INSERT INTO readings VALUES ({30000 + region}, {region}, 0, 'doomed commit {region}')")
    tablet.rows("INSERT INTO readings VALUES (-1, 1, 0, 'one part'), (-2, 2, 0, 'the other')")
    f.sync()
    mate.cut()
    tablet.stop()
    restore(f, depot)
    for region in doomed:
        newest_log = max((tablet.dir / "rows").glob("*.log"))
        flip(newest_log, newest_log.read_bytes().index(f"doomed commit {region}".encode()))
    if not doomed:
        spoil_rows(tablet, 20)
        spoil_list(tablet)
    tablet.start(wait=False)
    is_mended(f, tablet)
    f.require(comes_to(f, "durable", depot, "SELECT id FROM readings WHERE id < 0 ORDER BY id", [("-2",), ("-1",)]), "set-up: rows are lost")
    mate.rows("UPDATE readings SET mm = 7 WHERE id = -1")
    mate.heal()
    mate.rows("SELECT siding.sync_now()")
    return depot


@case("stuck", "STORE-40")
def mate_waits_for_places_that_a_salvage_gave_up(f):
    """Nothing is lost, so the mate's work must reach the depot with no siding.release. CONTROL: nothing is collected."""
    depot = mend_from_a_restored_depot(f)
    comes_to(f, "resumes", depot, "SELECT mm FROM readings WHERE id = -1", [("7",)], 20)


@case("stuck", "STORE-40")
def salvage_gives_up_places_that_its_own_heads_need(f):
    """The tablet has lost an earlier commit in one scope. The depot's lost delete spans both, and must not hold the tablet back."""
    depot = mend_from_a_restored_depot(f, doomed=(2,))
    comes_to(f, "resumes", depot, "SELECT mm FROM readings WHERE id = -1", [("7",)])


@case("stuck", "STORE-40")
def nobody_waits_for_places_that_a_salvage_gave_up(f):
    """The tablet has lost an earlier commit in each scope, and so gives its places up. The mate's work must arrive with no siding.release."""
    depot = mend_from_a_restored_depot(f, doomed=(1, 2))
    comes_to(f, "resumes", depot, "SELECT mm FROM readings WHERE id = -1", [("7",)])
    f.sync()
    f.agree(f.nodes, ["SELECT * FROM readings WHERE region = 1"])


@case("wrong", "STORE-41")
def mending_from_a_restored_depot_revives_a_collected_row(f):
    """Only the damaged database still knows of the delete in scope 2. The row must stay deleted, and nothing be listed."""
    depot = mend_from_a_restored_depot(f)
    comes_to(f, "stays-deleted", depot, "SELECT count(*), max(id) FROM readings", [("20001", "19999")], 10)
    f.expect(not listed(depot), f"listed: {listed(depot)}")


def mend_from_a_depot_that_is_behind(f, writer, seconds, is_in_time=True):
    """A tablet cannot read some rows that its restored depot lacks too. Another depot brings them after so many seconds."""
    founder = f.add("founder")
    founder.run(READINGS)
    depot = f.add("depot", [founder])
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    back_up(f, depot)
    {"founder": founder, "tablet": tablet}[writer].rows(insert(1, 20000))
    f.sync()
    tablet.stop()
    depot.cut()
    restore(f, depot)
    spoil_rows(tablet, 20)
    spoil_list(tablet)
    tablet.start(wait=False)
    until(lambda: "salvaged the rows" in log(tablet), seconds)
    depot.heal()
    depot.state("SELECT siding.sync_now()")
    is_mended(f, tablet)
    if is_in_time:
        f.expect("has_losses=false" in log(tablet), "listed-rightly: the salvage lists rows as lost that the founder has")
    else:
        f.expect("has_losses=true" in log(tablet), "listed: the salvage lists nothing, though no peer in reach had the rows")
    comes_to(f, "durable", tablet, "SELECT count(*) FROM readings", [("20000",)])
    return tablet


@case("wrong", "STORE-50")
def mending_from_a_depot_that_is_catching_up_lists_a_false_loss(f):
    """A tablet cannot read some rows that its restored depot lacks too. Another depot brings them three seconds later."""
    mend_from_a_depot_that_is_behind(f, "founder", 3)


@case("wrong", "STORE-63")
def mending_from_a_depot_that_stays_behind_lists_a_false_loss(f):
    """The same, 20 seconds later."""
    mend_from_a_depot_that_is_behind(f, "founder", 20)


@case("held", "STORE-63")
def rows_that_no_peer_in_reach_has_are_listed_until_they_are_back(f):
    """The founder stays away for longer than a tablet waits, and so cannot be told from one that is gone."""
    tablet = mend_from_a_depot_that_is_behind(f, "founder", 150, is_in_time=False)
    comes_to(f, "listed-rightly", tablet, "SELECT count(*) FROM siding.conflicts WHERE kind = 'incomplete'", [("0",)])


@case("wrong", "STORE-63")
def mending_lists_own_delivered_rows_as_lost(f):
    """The same with rows that the tablet itself has written and delivered."""
    mend_from_a_depot_that_is_behind(f, "tablet", 8)


@case("loss", "STORE-64")
def salvaged_depot_takes_the_last_copies_from_an_offline_tablet(f):
    """The only depot collects a delete while its tablet is away, and then loses some rows. The tablet's copies must be kept."""
    flags = ["--collect-every-ms", "100"]
    depot, tablet = f.pair(*READINGS, insert(1, 20001), flags=flags)
    back_up(f, tablet)
    collect(f, depot, "id = 20001")
    tablet.cut()
    restore(f, tablet)
    depot.stop()
    spoil_rows(depot, 10)
    f.require("incomplete" in salvage(f, depot).stdout, "set-up: no row was lost")
    depot.start()
    tablet.heal()
    f.sync()
    for node in tablet, depot:
        comes_to(f, "durable", node, "SELECT count(*), max(id) FROM readings", [("20000", "20000")])
        comes_to(f, "listed-rightly", node, "SELECT kind FROM siding.conflicts", [])


@case("wrong", "STORE-163")
def salvaged_tablet_shows_a_row_whose_delete_it_has_lost(f):
    """A tablet loses the write to its log that has a delete, and is salvaged with no copy. Its first answer must lack the row."""
    depot, tablet = f.pair(*READINGS, insert(1, 10))
    depot.rows("DELETE FROM readings WHERE id = 1; INSERT INTO readings VALUES (11, 1, 0, 'beside the delete')")
    f.sync()
    depot.rows(insert(12, 12))
    f.sync()
    tablet.kill()
    path = max((tablet.dir / "rows").glob("*.log"))
    flip(path, path.read_bytes().index(b"beside the delete"))
    f.require("incomplete" in salvage(f, tablet).stdout, "set-up: nothing was lost")
    found = tablet.start().ready().rows("SELECT min(id), count(*) FROM readings")
    f.expect(found == [(2, 11)], f"stays-deleted: the lowest id and the count are {found}")


# While the file $FULL exists, writes to the note of heads find the disk full.
FULL_FOR_THE_NOTE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    char name[64], path[4096] = "";
    snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
    if (!access(getenv("FULL"), F_OK) && readlink(name, path, sizeof path - 1) > 0 && strstr(path, "OWN-HEADS")) {
        errno = ENOSPC;
        return -1;
    }
    return syscall(SYS_pwrite64, fd, bytes, count, offset);
}
"""


def mend_a_log_that_the_depot_has(f, was_full):
    """A tablet merges a row of region 2, and then some of region 1. Its log is damaged at the first of those."""
    depot, tablet = f.pair(*READINGS, scopes=(1, 2))
    tablet.stop()
    full = f.dir / "full"
    tablet.env = {"LD_PRELOAD": preloaded(f, FULL_FOR_THE_NOTE), "FULL": str(full)}
    tablet.start()
    if was_full:
        full.touch()
    depot.rows("INSERT INTO readings VALUES (0, 2, 0, '')")
    f.sync()
    full.unlink(missing_ok=True)
    for n in range(1, 6):
        depot.rows(f"INSERT INTO readings VALUES ({n}, 1, 0, 'reading number {n}')")
        f.sync()
    tablet.kill()
    path = max((tablet.dir / "rows").glob("*.log"))
    flip(path, path.read_bytes().index(b"reading number 1"))
    tablet.start(wait=False)
    is_mended(f, tablet)
    f.sync()
    f.require(tablet.one("SELECT count(*) FROM readings") == 6, "durable: a row is missing")
    f.expect(not listed(depot), f"listed-rightly: every row is back, and the depot lists {listed(depot)}")


@case("wrong", "PROM-220")
def salvage_lists_a_loss_after_the_disk_was_once_full(f):
    """The disk fills just after a merge is written, and has room again long before the damage. Nothing is lost."""
    mend_a_log_that_the_depot_has(f, was_full=True)


@case("held", "PROM-220")
def salvage_lists_no_loss_if_the_disk_was_never_full(f):
    """The same without the full disk."""
    mend_a_log_that_the_depot_has(f, was_full=False)
