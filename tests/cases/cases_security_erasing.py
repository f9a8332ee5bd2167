"""What is left of a deleted value in a node's files."""
import time

from rig import case, skewed
from steps_store import READINGS
from steps_visits import VISITS, load


DAY = 86400


SECRET = "Zq7-Wilma-Quoxley-4417-xW"


def files_with_secret(node):
    return [path.name for path in node.dir.rglob("*") if path.is_file() and SECRET.encode() in path.read_bytes()]


def erases(f):
    depot, tablet = f.pair(*VISITS, load(1, 100000), f"INSERT INTO visits VALUES (0, '1', '{SECRET}')")
    f.require(files_with_secret(tablet), "set-up: the value cannot be seen in the files")
    depot.rows("DELETE FROM visits WHERE id = 0")
    for days in 0, 400:
        for node in depot, tablet:
            node.stop()
            node.flags, node.env = ["--history-days", "0"], skewed(days * DAY)
            node.start()
        for _ in range(3):
            tablet.rows("UPDATE visits SET note = md5(note) WHERE id < 50")
            f.sync()
            time.sleep(8)
    tablet.rows("VACUUM FULL")
    return depot, tablet


@case("hole", "PEER-2")
def deleted_value_stays_in_the_files(f):
    """There is no history, the tombstone has gone, and 400 days have passed."""
    _, tablet = erases(f)
    tablet.stop()
    f.expect(not (found := files_with_secret(tablet)), f"erased: it is in {found}")


@case("held")
def deleted_value_does_not_reach_a_new_tablet(f):
    depot, _ = erases(f)
    new = f.add("new", [depot], (1,))
    f.sync(new)
    new.stop()
    f.expect(not (found := files_with_secret(new)), f"erased: it is in {found}")


@case("hole", "PEER-2")
def vacuum_full_takes_a_bulk_rows_value_from_running_nodes(f):
    """The value came with 20,000 other rows, so it is in a segment. No sync or chore may keep that file."""
    rows = f"INSERT INTO readings SELECT i, 1, 0, CASE i WHEN 1 THEN '{SECRET}' ELSE md5(i::text) END FROM generate_series(1, 20000) i"
    depot, tablet = f.pair(*READINGS, rows, flags=["--history-days", "0", "--collect-every-ms", "100"])
    f.require(any(name.endswith(".seg") for name in files_with_secret(tablet)), "set-up: no segment has the value")
    tablet.rows("DELETE FROM readings WHERE id = 1")
    f.sync()
    for node in depot, tablet:
        node.rows("VACUUM FULL")
        f.expect(not (found := files_with_secret(node)), f"erased: {node.name} has it in {found}")
    f.agree([depot, tablet], ["SELECT count(*), md5(string_agg(note, '' ORDER BY id)) FROM readings"])
