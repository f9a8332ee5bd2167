"""A restore gives each crew the rows that it had, whichever keys two crews have both used."""
import random
import subprocess

from rig import answer, case
from steps_client import url_of
from steps_photos import POSTGRES

# A restore adds keys by name, so one grandchild gets its rule before its parent does, and the other afterwards.
PARENTS = {"readings": "jobs", "alarms": "readings", "samples": "readings"}
ROWS = [f"SELECT id, up, note, md5(body) FROM {table} ORDER BY 1, 2, 3, 4" for table in ["jobs", *PARENTS]]


def fleet_with_twins(f):
    columns = "id int PRIMARY KEY, note timestamptz, body text, up int NOT NULL"
    depot, first = f.pair(f"CREATE TABLE jobs ({columns})", "SELECT siding.set_scope_column('jobs', 'up')", *(
        f"CREATE TABLE {child} ({columns} REFERENCES {parent} ON UPDATE CASCADE); SELECT siding.set_scope_parent('{child}', 'up')"
        for child, parent in PARENTS.items()), "INSERT INTO jobs (id, up) VALUES (99, 1)")
    tablets = [first, f.add("second", [depot], (2,)), f.add("third", [depot], (2,))]
    f.sync()
    draw = random.Random(23)
    for tablet in tablets:
        tablet.cut()
    for tablet in tablets:
        keys = {None: [1 if tablet is first else 2]}
        for table in ["jobs", *PARENTS]:
            keys[table] = draw.sample(range(12), 8)
            for key in keys[table]:
                values = draw.choice(["NULL, NULL", "NULL, NULL", "now(), 'a'", "NULL, repeat('b', 50000)"])
                tablet.rows(f"INSERT INTO {table} VALUES ({key}, {values}, {draw.choice(sorted(keys[PARENTS.get(table)])[:3])})")
    first.rows("INSERT INTO readings (id, up) VALUES (99, 99)")
    depot.rows("DELETE FROM jobs WHERE id = 99")
    for tablet in tablets:
        tablet.heal()
    f.sync()
    return depot, tablets


def restore_twins(f, has_peer, *restores):
    depot, tablets = fleet_with_twins(f)
    subprocess.run([POSTGRES / "pg_dump", "-Fc", "-f", f.dir / "dump", url_of(depot)], check=True, timeout=120)
    founder = f.add("founder")
    if has_peer:
        f.add("early", [founder], (1,))
    for options in restores:
        done = subprocess.run([POSTGRES / "pg_restore", "--no-owner", *options, "-d", url_of(founder), f.dir / "dump"],
                              capture_output=True, text=True, timeout=120)
        f.require(done.returncode == 0, f"restores: {done.stderr[:300]}")
    for scope, tablet in enumerate(tablets[:2], 1):
        crew = f.add(f"crew{scope}", [founder], (scope,))
        f.sync(crew)
        for sql in ROWS:
            f.expect((got := answer(crew, sql)) == (had := answer(tablet, sql)), f"equal: {sql} gives {len(got)} rows for {len(had)} in {scope}")


@case("wrong", "DRIVER-23")
def restore_keeps_three_generations_of_twins_apart(f):
    restore_twins(f, False, [])


@case("wrong", "DRIVER-23")
def restore_beside_a_peer_keeps_twins_apart(f):
    restore_twins(f, True, [])


@case("wrong", "DRIVER-23")
def restore_in_one_transaction_keeps_twins_apart(f):
    restore_twins(f, False, ["--single-transaction"])


@case("promise", "DRIVER-1")
def restore_in_several_sessions_takes_listed_rows(f):
    restore_twins(f, False, ["--section=pre-data"], ["--section=data", "--jobs=3"], ["--section=post-data"])
