"""An undo that can be exact is, although keys were renumbered or a quiet column was written concurrently."""
from rig import case, listed
from steps_merges import pause, resume
from steps_sync import founder

LATEST = "SELECT max(transaction_id) FROM siding.history"
UNDO = f"SELECT siding.undo(({LATEST}))"


def undo_latest_first(f, *steps):
    depot = founder(f, "CREATE TABLE sites (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('sites', 'region')",
                    "CREATE TABLE visits (n int, site int NOT NULL REFERENCES sites ON UPDATE CASCADE ON DELETE CASCADE)",
                    "SELECT siding.set_scope_parent('visits', 'site')", "INSERT INTO sites VALUES (1, 1), (2, 2)", "INSERT INTO visits TABLE sites")
    tables = lambda: [depot.rows(f"TABLE {it} ORDER BY 1") for it in ("sites", "visits")]  # noqa: E731
    earlier = []
    for sql in steps:
        before = tables()
        depot.run([sql])
        earlier.append((sql, depot.one(LATEST), before))
    for sql, transaction, before in reversed(earlier):
        state = depot.state(f"SELECT siding.undo('{transaction}')")
        f.require(tables() == before and not listed(depot), f"undone: {sql} gave {state}, {tables()} and {listed(depot)}")


SHIFT = ["UPDATE sites SET id = 3 WHERE id = 2", "UPDATE sites SET id = 2 WHERE id = 1"]


@case("stuck", "CORE-126")
def shift_of_keys_is_undone_after_its_row_came_back(f):
    undo_latest_first(f, *SHIFT, "DELETE FROM sites WHERE id = 2")


@case("stuck", "CORE-126")
def shift_of_keys_that_moved_a_child_is_undone(f):
    undo_latest_first(f, f"UPDATE visits SET site = 1 WHERE site = 2; {SHIFT[0]}", SHIFT[1])


@case("stuck", "CORE-126")
def child_comes_back_once_its_parent_has_its_key_again(f):
    undo_latest_first(f, "DELETE FROM visits WHERE site = 2", "INSERT INTO sites VALUES (3, 1)", "DELETE FROM sites WHERE id = 2",
                      "UPDATE sites SET id = 2 WHERE id = 3")


@case("held", "CORE-126")
def shift_of_keys_is_undone(f):
    undo_latest_first(f, *SHIFT)


def write_apart(f, policy, on_depot, on_tablet):
    depot, tablet = f.pair("CREATE TABLE gauges (id int PRIMARY KEY, mm int)", f"SELECT siding.set_merge('gauges', 'mm', '{policy}')",
                           "INSERT INTO gauges VALUES (1, 0)")
    mate = f.add("mate", [depot], (1,))
    f.settle()
    pause(tablet)
    depot.run([f"UPDATE gauges SET mm = {mm}" for mm in on_depot])
    f.sync(mate)
    pause(mate)
    tablet.run(["SELECT pg_sleep(0.01)", *(f"UPDATE gauges SET mm = {mm}" for mm in on_tablet)])
    resume(tablet)
    f.sync(tablet)
    return depot, mate


def undo_after_values_that_all_arrived(f, on_depot):
    depot, mate = write_apart(f, "quiet", on_depot, [3])
    mate.run(["SELECT pg_sleep(0.01)", "UPDATE gauges SET mm = 4"])
    resume(mate)
    f.settle()
    f.expect((state := depot.state(UNDO)) is None, f"undone: the depot has had every value, and gives {state}")


@case("stuck", "CORE-127")
def quiet_write_is_undone_after_one_that_beat_two(f):
    undo_after_values_that_all_arrived(f, [1, 2])


@case("held", "CORE-127")
def quiet_write_is_undone_after_one_that_beat_one(f):
    undo_after_values_that_all_arrived(f, [2])


def undo_over_an_unsent_value(f, policy):
    depot, _ = write_apart(f, policy, [1], [2, 3])
    state, mm = depot.state(UNDO), depot.one("SELECT mm FROM gauges")
    f.expect(state == "55000" or mm == 2, f"exact: the update replaced 2, and its undo gives {mm}")


@case("wrong", "CORE-127")
def undo_skips_no_unsent_quiet_value_beside_a_concurrent_write(f):
    undo_over_an_unsent_value(f, "quiet")


@case("held", "CORE-127")
def undo_skips_no_unsent_value_beside_a_concurrent_write(f):
    undo_over_an_unsent_value(f, "latest")
