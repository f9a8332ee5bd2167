"""Merge policies, local tables and the newer scope rules, through what transcripts cannot do: dumps, backups, salvage and strict mode."""
import threading

from cases_security_dumps import client, psql
from rig import LAN, Profile, answer, case, connect, listed, until
from steps_photos import back_up, restore, siding
from steps_store import flip, salvage, tables

SCHEMA = [
    "CREATE TABLE stock (id int PRIMARY KEY, region int, n int NOT NULL, m int NOT NULL, x int, y int)",
    "CREATE TABLE visits (id int PRIMARY KEY, stock int REFERENCES stock)",
    "CREATE TABLE notes (kind text, owner text)",
    "CREATE TABLE hours (stock int)",
    "CREATE TABLE settings (name text UNIQUE)",
    "CREATE TABLE sessions (key text PRIMARY KEY)",
    "SELECT siding.set_scope_column('stock', 'region', nulls => 'everywhere'), siding.set_scope_parent('visits', 'stock', nulls => 'everywhere')",
    "SELECT siding.set_scope_parent('notes', 'owner', t::regclass, type_column => 'kind', type_value => t) FROM unnest(ARRAY['stock', 'visits']) t",
    "SELECT siding.set_scope_parent('hours', 'stock', 'stock')",
    "SELECT siding.set_merge('stock', 'n', 'sum'), siding.set_merge('stock', 'm', 'sum_or_set'), siding.set_merge('stock', 'together')",
    "SELECT siding.set_duplicates('settings_name_key', 'set_aside'), siding.set_replication('sessions', 'local')",
    "INSERT INTO stock VALUES (0, NULL, 100, 100), (1, 1, 100, 100), (2, 2, 100, 100)",
    "INSERT INTO visits VALUES (0, 2), (1, 0), (2, 1), (3, NULL)",
    "INSERT INTO notes SELECT kind, id FROM generate_series(0, 2) id, unnest(ARRAY['stock', 'visits']) kind",
    "INSERT INTO hours VALUES (0), (1), (2)",
]
QUERIES = [f"SELECT t::text FROM {table} t ORDER BY 1" for table in "stock visits notes hours settings sessions siding.rules".split()]
TAKE = "UPDATE stock SET n = n - {} WHERE id = 1"
LEFT = "SELECT n FROM stock WHERE id = 1"


@case("held")
def dump_carries_policies_and_keyless_parents(f):
    """A dump has `hours` and `notes` before their parents. One with no labels restores if it leaves out the row that is set aside."""
    depot, tablet = f.pair(*SCHEMA, "INSERT INTO sessions VALUES ('depot')")
    tablet.cut()
    for node in depot, tablet:
        node.run([TAKE.format(10), "INSERT INTO settings VALUES ('theme')"])
    tablet.heal()
    f.sync()
    restored = f.add("restored")
    witness = f.add("witness", [restored], (1,))
    psql(restored, client(depot, "pg_dump"))
    f.sync()
    f.agree([depot, restored], QUERIES, 10)
    f.agree([tablet, witness], QUERIES, 10)
    f.expect(witness.one("SELECT count(*) FROM notes") == 4, "private: the tablet has other notes than its own and everybody's")

    plain = f.add("plain")
    psql(plain, client(depot, "pg_dump", "--no-security-labels", "--enable-row-security") + depot.one("SELECT siding.dump_rules()"))
    f.agree([depot, plain], QUERIES, 10)


@case("held")
def restore_keeps_local_rows_and_counts_each_addition_once(f):
    """The tablet goes back to before an addition that it has delivered, and adds again."""
    depot, tablet = f.pair(*SCHEMA)
    tablet.run([TAKE.format(1), "INSERT INTO sessions VALUES ('kept')"])
    f.require(back_up(f, tablet).returncode == 0, "backs-up")
    tablet.run([TAKE.format(2), "INSERT INTO sessions VALUES ('after the backup')"])
    f.sync()
    tablet.cut()
    restore(f, tablet)
    tablet.rows(TAKE.format(4))
    tablet.heal()
    f.sync()
    found = [(node.one(LEFT), node.rows("TABLE sessions")) for node in (depot, tablet)]
    f.expect(found == [(93, []), (93, [("kept",)])], f"restored: {found}")


@case("held")
def seed_has_no_local_rows(f):
    """A tablet that starts from a depot's seed does not get the depot's logins."""
    depot = f.add("depot")
    depot.run([*SCHEMA, TAKE.format(1), "INSERT INTO sessions VALUES ('depot')"])
    made = siding(f, "seed", "--data", depot.dir, "--scopes", "1", f.dir / "one.seed")
    f.require(made.returncode == 0, f"seeds: {made.stderr}")
    tablet = f.add("tablet", [depot], (1,), start=False)
    f.require(siding(f, "restore", "--data", tablet.dir, f.dir / "one.seed").returncode == 0, "restores")
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    tablet.start()
    f.sync()
    f.expect((tablet.one(LEFT), tablet.rows("TABLE sessions")) == (99, []), "local: the seed had the depot's rows")


@case("held")
def salvage_keeps_local_rows(f):
    """No peer could give them back."""
    depot, tablet = f.pair(*SCHEMA)
    tablet.cut()
    tablet.run([TAKE.format(1), "INSERT INTO sessions VALUES ('kept'), ('deleted')", "DELETE FROM sessions WHERE key = 'deleted'"])
    tablet.stop()
    next(tablet.dir.rglob("MANIFEST-*")).unlink()
    f.require(salvage(f, tablet).returncode == 0, "salvages")
    tablet.heal()
    tablet.start()
    f.sync()
    found = [(node.one(LEFT), node.rows("TABLE sessions")) for node in (depot, tablet)]
    f.expect(found == [(99, []), (99, [("kept",)])], f"salvaged: {found}")


@case("held")
def strict_node_writes_local_rows_while_cut_off(f):
    """People can log in on a strict tablet that has no peer."""
    depot = f.add("depot")
    depot.run(SCHEMA)
    tablet = f.add("tablet", [depot], (1,), ["--strict"])
    f.sync()
    tablet.cut()
    f.expect((state := tablet.state("INSERT INTO sessions VALUES ('alone')")) is None, f"local: {state}")
    state = tablet.state(f"INSERT INTO sessions VALUES ('mixed'); {TAKE.format(1)}")
    f.expect(state == "58000" and answer(tablet, "TABLE sessions") == [("alone",)], f"strict: {state}")


@case("held")
def settled_refusal_costs_no_addition(f):
    """An operator commits an addition that its strict node had refused. That node's next addition must count too."""
    depot = f.add("depot")
    depot.run(SCHEMA)
    tablet = f.add("tablet", [depot], (1,), ["--strict"])
    f.settle()
    tablet.rows(TAKE.format(1))
    f.require(until(lambda: not depot.rows("TABLE siding.in_doubt"), 30), "set-up: the first commit is still in doubt")
    tablet.heal(Profile(1000, 1600, 0))
    states = []
    writer = threading.Thread(target=lambda: states.append(tablet.state(TAKE.format(2))))
    with connect(depot.port) as conn:
        writer.start()
        until(lambda: conn.execute("TABLE siding.in_doubt").fetchall() or states, 10, 0.005)
    tablet.cut()
    writer.join()
    f.require(states == ["58000"], f"set-up: the commit got {states}")
    settle = "SELECT siding.settle(id, true) FROM siding.in_doubt"
    f.require(until(lambda: not depot.state(settle), 60) and depot.one(LEFT) == 97, "set-up: it was not settled")
    threading.Timer(0.3, tablet.heal, [LAN]).start()  # The next commit begins before the settled one arrives.
    f.require(until(lambda: not tablet.state(TAKE.format(4)), 60), "set-up: the tablet cannot commit")
    f.sync()
    f.expect((found := [depot.one(LEFT), tablet.one(LEFT)]) == [93, 93], f"once: {found}")


@case("held")
def salvage_tells_of_a_local_row_that_comes_back(f):
    """The file with the row's delete is damaged, and an older one still has the row."""
    _, tablet = f.pair(*SCHEMA)
    tablet.cut()
    for sql in "INSERT INTO sessions VALUES ('kept'), ('deleted')", "DELETE FROM sessions WHERE key = 'deleted'":
        earlier = set(tables(tablet))
        tablet.rows(sql)
        tablet.stop()
        tablet.start()
    tablet.stop()
    for file in set(tables(tablet)) - earlier:
        flip(file, 10)
    f.require(salvage(f, tablet).returncode == 0, "salvages")
    tablet.heal()
    tablet.start()
    f.sync()
    f.note(found := tablet.rows("TABLE sessions"), listed(tablet))
    f.expect(("deleted",) not in found or listed(tablet), "listed: the deleted row is back, and nothing says so")


@case("held")
def sum_does_not_grow_with_its_updates(f):
    """A new tablet is sent about as much after 4,000 more additions as before them."""
    depot, tablet = f.pair(*SCHEMA)
    sizes = []
    for additions in 10, 2000:
        for node in depot, tablet:
            node.run(["SET synchronous_commit = off", *[TAKE.format(1)] * additions])
        f.sync()
        newcomer = f.add(f"after{additions}", [depot], (1,))
        f.sync(newcomer)
        sizes.append(newcomer.one("SELECT sum(bytes_received) FROM siding.peers"))
    f.note("bytes of a first copy:", *sizes)
    f.expect(newcomer.one(LEFT) == 100 - 4020 and sizes[1] < sizes[0] + 3000, f"bounded: {sizes}")
