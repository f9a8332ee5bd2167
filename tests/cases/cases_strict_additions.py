"""Strict additions that were never confirmed."""
import re
import time
from concurrent.futures import ThreadPoolExecutor


from rig import LAN, Profile, case, connect, listed, until
from steps_sync import back_up, founder, restore


# ---------------------------------------------------------------- a strict addition that was answered with 08007

def unconfirmed_addition(f, other_row):
    depot = founder(f, "CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL)", "SELECT siding.set_merge('stock', 'qty', 'sum')", "INSERT INTO stock VALUES (1, 100), (2, 100)")
    tablet = f.add("tablet", [depot], (1,), flags=["--strict"])
    f.settle()
    back_up(f, tablet)
    tablet.heal(Profile(20, 1200, 0))
    with ThreadPoolExecutor() as pool, connect(depot.port) as watcher:
        commit = pool.submit(tablet.rows, "UPDATE stock SET qty = qty - 30 WHERE id = 1")
        f.require(until(lambda: watcher.execute("SELECT id FROM siding.in_doubt").fetchall(), 10, 0.01), "set-up: the depot has no copy")
        tablet.links["depot"].cut(up=True, down=False)
    f.require(getattr(error := commit.exception(), "sqlstate", None) == "08007", f"set-up: the answer was {error}")
    depot.rows(f"UPDATE stock SET qty = qty - 5 WHERE id = {other_row}")
    restore(f, tablet, wait=False)
    time.sleep(1)
    tablet.heal(LAN)
    tablet.ready()
    f.sync()
    settle = "SELECT siding.settle('%s', true)" % re.search(r"its id is ([^)]+)", str(error))[1]
    f.require(until(lambda: not depot.state(settle), 60, 0.5), "set-up: it cannot be settled")
    f.sync()
    for node in f.nodes:
        f.expect((got := node.one("SELECT sum(qty) FROM stock")) == 165, f"settled: 30 and 5 were taken from 200, and {node.name} has {got}, and lists {listed(node)}")


@case("loss", "LEDGER-13")
def unconfirmed_addition_outlives_its_writer_beside_a_later_one(f):
    unconfirmed_addition(f, other_row=1)


@case("held")
def control_unconfirmed_addition_outlives_its_writer(f):
    unconfirmed_addition(f, other_row=2)
