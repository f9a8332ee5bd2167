"""Two damaged tablets that have only each other."""
from cases_store_damage import spoil_rows_and_list
from rig import case, expected_failure, until
from steps_store import READINGS, insert
from steps_sync import founder, listening


@expected_failure
@case("stuck", "STORE-13")
def two_damaged_tablets_wait_for_a_depot(f):
    """Each has another bad block. Two depots in that state mend each other in seconds."""
    depot = founder(f, *READINGS, insert(1, 20000))
    mate = listening(f, "mate", [depot], (1,))
    crew = mate, f.add("tablet", [depot, mate], (1,))
    f.settle()
    depot.stop()
    for node, percent in zip(crew, (10, 50), strict=True):
        node.stop()
        node.start().stop()
        spoil_rows_and_list(node, percent)
    for node in crew:
        node.start(wait=False)
    f.expect(until(lambda: all(node.usable() for node in crew), 30), "mended: they take no logins")
    depot.start()
    for node in crew:
        f.expect(node.ready().one("SELECT count(*) FROM readings") == 20000, f"whole: the depot has not mended {node.name}")
