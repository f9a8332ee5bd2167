"""What VACUUM FULL leaves of a value that an urgent transaction wrote."""
import random

from rig import case

SECRET = random.Random(1).randbytes(48)
DEFECTS = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, severity int, witness bytea)", "SELECT siding.set_scope_column('defects', 'region')",
           "SELECT siding.set_priority('defects', 'urgent', 'severity >= 4')"]


def files_with_secret(node):
    return [path.name for path in node.dir.rglob("*") if path.is_file() and SECRET[8:40] in path.read_bytes()]


def erase(f, severity):
    """There is no history, and every node is in sync. Each is restarted and vacuumed twice."""
    flags = ["--history-days", "0"]
    depot, tablet = f.pair(*DEFECTS, flags=flags)
    f.add("mate", [depot], (1,), flags)
    tablet.rows("INSERT INTO defects VALUES (1, 1, %s, %s)", [severity, SECRET])
    f.sync()
    f.require(all(files_with_secret(node) for node in f.nodes), "set-up: the value cannot be seen in the files")
    depot.rows("UPDATE defects SET witness = NULL, severity = 0")
    for _ in range(2):
        f.sync()
        for node in f.nodes:
            node.rows("VACUUM FULL")
            node.stop()
        found = {node.name: files for node in f.nodes if (files := files_with_secret(node))}
        for node in f.nodes:
            node.start()
    f.expect(not found, f"erased: it is in {found}")


@case("hole", "TALLY-2")
def vacuum_full_erases_an_overwritten_value_of_an_urgent_transaction(f):
    erase(f, 5)


@case("held")
def vacuum_full_erases_an_overwritten_value_of_an_ordinary_transaction(f):
    erase(f, 1)
