"""Many sessions of a restored tablet add to their own rows while it hears that those have got their first scope."""
import threading
from concurrent.futures import ThreadPoolExecutor

from fleet import connect
from rig import case, listed, until
from steps_schema import ask
from steps_sync import back_up, comes_to, restore

ROWS = 12
BOTH = "SELECT sum(n) + (SELECT coalesce(sum((row_data->>'n')::numeric), 0)::int FROM siding.conflicts) FROM jobs"


def add_in_many_sessions(f, is_racing):
    depot, tablet = f.pair("CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, n int NOT NULL)", "SELECT siding.set_merge('jobs', 'n', 'sum')",
                           f"INSERT INTO jobs SELECT i, 1 + i / {ROWS}, 0 FROM generate_series(0, {ROWS}) i")
    stop = threading.Event()

    def has_heard():
        return until(lambda: len(tablet.rows("TABLE jobs")) == ROWS, 60)

    def add(row):
        total = 0
        with connect(tablet.port) as session:
            while not stop.is_set():
                total += ask(session, f"UPDATE jobs SET n = n + 1 WHERE id = {row}") == "UPDATE 1"
        return total

    back_up(f, tablet)
    depot.run(["SELECT siding.set_scope_column('jobs', 'region', freeze => true)"])
    f.require(has_heard(), "set-up: the rows did not move")
    tablet.cut()
    restore(f, tablet)
    with ThreadPoolExecutor(ROWS) as pool:
        totals = pool.map(add, range(ROWS))
        if is_racing:
            tablet.heal()
            has_heard()
        stop.wait(1)
        stop.set()
    totals = list(totals)
    tablet.heal()
    f.sync()
    comes_to(f, "counted-or-listed-once", depot, BOTH, [(str(sum(totals)),)], 10)
    comes_to(f, "counted", depot, "SELECT sum(n) FROM jobs", [(str(sum(totals)),)], 10)
    f.note(listed(depot))


@case("wrong", "CORE-454")
def racing_additions_count_once(f):
    add_in_many_sessions(f, is_racing=True)


@case("held", "CORE-454")
def additions_that_end_before_the_move_arrives_count_once(f):
    add_in_many_sessions(f, is_racing=False)
