"""Two things that worked at f01b2e4 and no longer do, and a stock driver that cannot connect."""
import random
import shutil
import subprocess

from rig import answer, case, errors, until


def siding(f, *words):
    subprocess.run([f.opts.bin, *map(str, words)], check=True, capture_output=True)


def repair_then_restore(f, has_duplicate):
    depot = f.add("depot")
    depot.run(["CREATE TABLE p (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('p', 'region')",
               "CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p)", "SELECT siding.set_scope_parent('c', 'p')"])
    north, south = f.add("north", [depot], (1,)), f.add("south", [depot], (2,))
    f.settle()
    siding(f, "backup", "--data", depot.dir, f"{depot.dir}.backup")
    north.rows("INSERT INTO p VALUES (5, 1)")
    south.rows(f"INSERT INTO p VALUES ({5 if has_duplicate else 7}, 2)")
    f.sync()
    state = depot.state("INSERT INTO c VALUES (1, 5)")
    f.expect(state == ("42501" if has_duplicate else None), f"refused: the child's insert gives {state}")
    depot.run(["UPDATE p SET id = 6 WHERE region = 2", "INSERT INTO c VALUES (1, 5) ON CONFLICT DO NOTHING"])
    f.require(f.agree([depot, north], ["SELECT * FROM c"]) and f.sync(), "set-up: the tablets must have everything")

    depot.kill()
    shutil.rmtree(depot.dir)
    siding(f, "restore", "--data", depot.dir, f"{depot.dir}.backup")
    depot.start()
    f.sync()
    f.expect((got := answer(depot, "SELECT * FROM c")) == [("1", "5")], f"restored: the depot shows {got}")
    f.expect((got := answer(depot, "SELECT * FROM p ORDER BY id")) == [("5", "1"), ("6", "2")], f"restored: the depot shows {got}")


@case("stuck", "OTHER-1")
def restored_depot_waits_for_the_depots_scope(f):
    """A duplicate parent is repaired, and the depot is then restored. The tablets have every row, and must give them back."""
    repair_then_restore(f, has_duplicate=True)


@case("held")
def restored_depot_without_duplicate_parent(f):
    """The control of the case above."""
    repair_then_restore(f, has_duplicate=False)


@case("promise", "OTHER-2")
def strict_node_accepts_setval_while_cut_off(f):
    """setval changes what every node's nextval gives, so a strict node that reaches no peer must refuse it."""
    depot = f.add("depot")
    depot.run(["CREATE SEQUENCE s"])
    strict = f.add("strict", [depot], flags=["--strict", "--strict-timeout-ms", "500"])
    f.settle()
    strict.cut()
    f.expect((state := strict.state("SELECT setval('s', 1000)")) == "58000", f"refused: setval gave {state}")
    strict.heal()
    f.sync()
    f.expect((got := depot.one("SELECT nextval('s')")) == 1, f"never-visible: the depot's nextval gives {got}")


@case("promise", "OTHER-3")
def rails_driver_cannot_connect(f):
    """ActiveRecord reads the catalogs with these two casts. The answers are PostgreSQL 15's."""
    node = f.add("node")
    for sql, wanted in [("SELECT count(*) > 0 FROM pg_type WHERE typinput = 'array_in(cstring,oid,integer)'::regprocedure", "t"),
                        ("SELECT count(*) FROM pg_proc WHERE proname = 'lower' AND proargtypes = ARRAY['text'::regtype]::oidvector", "1")]:
        f.expect((got := answer(node, sql)) == [(wanted,)], f"answer: {sql} gives {got}")


@case("stuck", "PROM-4")
def restored_depot_waits_for_an_update_in_the_depots_scope(f):
    """A child of a duplicate parent is refused, written after the repair, and updated. The depot is then restored. Its tablet must give the child back."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE p (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('p', 'region')",
               "CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p, note text)", "SELECT siding.set_scope_parent('c', 'p')"])
    north, south = f.add("north", [depot], (1,)), f.add("south", [depot], (2,))
    f.settle()
    siding(f, "backup", "--data", depot.dir, f"{depot.dir}.backup")
    north.rows("INSERT INTO p VALUES (5, 1)")
    south.rows("INSERT INTO p VALUES (5, 2)")
    f.sync()
    f.expect((state := depot.state("INSERT INTO c VALUES (1, 5, 'open')")) == "42501", f"refused: the child's insert gives {state}")
    depot.run(["UPDATE p SET id = 6 WHERE region = 2", "INSERT INTO c VALUES (1, 5, 'open')", "UPDATE c SET note = 'closed'"])
    f.require(f.agree([depot, north], ["SELECT * FROM c"]) and f.sync(), "set-up: the tablets must have everything")

    depot.kill()
    shutil.rmtree(depot.dir)
    siding(f, "restore", "--data", depot.dir, f"{depot.dir}.backup")
    depot.start()
    f.expect(until(lambda: answer(depot, "SELECT note FROM c") == [("closed",)], 15, 0.5), f"restored: {errors(depot)}")


@case("stuck", "PROM-4")
def restored_depots_wait_after_random_moves_with_repeated_keys(f):
    """All nodes insert, move, renumber and delete parents with few keys. Both depots are then restored, and must get every child back."""
    rng, first = random.Random(f.opts.seed), f.add("first")
    first.run(["CREATE TABLE p (id int PRIMARY KEY, region int NOT NULL, s serial)", "SELECT siding.set_scope_column('p', 'region')",
               "CREATE TABLE c (id serial PRIMARY KEY, p int REFERENCES p ON UPDATE CASCADE ON DELETE CASCADE, n int)",
               "SELECT siding.set_scope_parent('c', 'p')"])
    depots = [first, f.add("second", [first])]
    for number, scopes in enumerate([(1,), (2,), (3,), (1, 2)]):
        f.add(f"tablet{number}", [depots[number % 2]], scopes)
    f.sync()
    for depot in depots:
        siding(f, "backup", "--data", depot.dir, f"{depot.dir}.backup")
    for step in range(300):
        node, key = rng.choice(f.nodes), rng.randrange(8)
        region = rng.choice(node.scopes or (1, 2, 3))
        node.state(rng.choice([f"INSERT INTO p VALUES ({key}, {region})"] * 2 + [f"INSERT INTO c (p) VALUES ({key})"] * 3 + [
            f"UPDATE p SET region = {region} WHERE id = {key} AND s % 2 = {step % 2}", f"UPDATE c SET n = {step} WHERE p = {key}",
            f"UPDATE c SET p = {key} WHERE id % 5 = {step % 5}", f"UPDATE p SET id = {100 + step} WHERE id = {key} AND region = {region}",
            f"DELETE FROM p WHERE id = {key} AND region = {region}"]))
    f.sync()
    query = "SELECT * FROM c ORDER BY id"
    before = first.rows(query)
    for depot in depots:
        depot.kill()
    for depot in depots:
        shutil.rmtree(depot.dir)
        siding(f, "restore", "--data", depot.dir, f"{depot.dir}.backup")
        depot.start(wait=False)
    first.ready()
    f.expect(until(lambda: first.rows(query) == before, 60), f"restored: {errors(first)}")
    depots[1].ready()
