"""A commit fails for the history's room only if what it overwrites or deletes does not fit."""
from rig import case

# Many tables, since a small one must come after a large one in the store's order.
LARGE, SMALL = ["readings", "samples"], [f"imports_{number}" for number in range(40)]
LOAD = ";".join(f"INSERT INTO {table} SELECT generate_series(1, 200000), 10" for table in LARGE)
DONE = ";".join(f"UPDATE {table} SET n = 1" for table in SMALL)


def load(f, *transactions):
    depot, _ = f.pair(*(f"CREATE TABLE {table} (id int PRIMARY KEY, n int)" for table in LARGE + SMALL),
                      *(f"INSERT INTO {table} SELECT generate_series(1, 100), 0" for table in SMALL), flags=["--history-mb", "1"])
    for sql in transactions:
        f.expect((state := depot.state(sql)) is None, f"commits: it gave {state}")


@case("stuck", "CORE-23")
def large_load_with_small_updates_commits(f):
    load(f, f"{LOAD}; {DONE}")


@case("held", "CORE-23")
def large_load_and_small_updates_commit_apart(f):
    load(f, LOAD, DONE)


@case("stuck", "CORE-23")
def large_upsert_that_overwrites_little_commits(f):
    load(f, "INSERT INTO readings SELECT generate_series(1, 200000, 100), 0",
         "INSERT INTO readings SELECT generate_series(1, 200000), 1 ON CONFLICT (id) DO UPDATE SET n = 1")
