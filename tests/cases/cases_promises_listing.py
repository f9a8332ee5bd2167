"""What deletes, drops and cascades list."""
import os
import shutil
import subprocess
import threading
from contextlib import contextmanager

from rig import Skip, by_hand, case, connect, listed, until
from steps_promises import DEFECTS, LIMITS, QUICK_COLLECTION, TO_KMH, scope_taken_while_away, siding


@case("wrong", "PROM-6")
def handover_lists_update_that_delete_saw(f):
    """D16, D23: a tablet that wrote nothing gives up a scope. A deleted and collected row must not come back as update_delete."""
    scope_taken_while_away(f, (2, 1))


@case("wrong", "PROM-9")
def update_is_listed_although_the_locking_delete_saw_it(f):
    """D16: a peer's update arrives after FOR UPDATE. The transaction locks the row again, sees the update, and deletes the row. It is listed all the same."""
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'open')")
    with connect(depot.port) as conn:
        conn.execute("BEGIN; SELECT note FROM defects FOR UPDATE")
        tablet.rows("UPDATE defects SET note = 'mended'")
        f.sync()
        seen = conn.execute("SELECT note FROM defects FOR UPDATE").fetchall() + conn.execute("DELETE FROM defects RETURNING note").fetchall()
        conn.execute("COMMIT")
    f.expect(seen == [("mended",)] * 2 and "mended" in str(listed(depot)), f"listed: the delete saw {seen}, and the depot lists {listed(depot)}")


def late_updates_of_a_collected_row(f, is_open):
    depot, tablet = f.pair(*DEFECTS, "ALTER TABLE defects ADD crew text", "INSERT INTO defects VALUES (1, 1, 'open')", flags=QUICK_COLLECTION)
    siding(f, "backup", "--data", tablet.dir, f.dir / "backup")
    depot.rows("DELETE FROM defects")
    f.sync()
    f.require(until(lambda: not depot.rows("SELECT * FROM siding.collection"), 30), "set-up: nothing was collected")
    tablet.kill(), tablet.cut(), shutil.rmtree(tablet.dir)
    siding(f, "restore", "--data", tablet.dir, f.dir / "backup")
    tablet.start().rows("UPDATE defects SET note = 'broken rail'")
    with connect(tablet.port) as conn:
        conn.execute("BEGIN; UPDATE defects SET crew = 'north'" + "; COMMIT" * (not is_open))
        tablet.heal()
        f.sync()
        f.require("broken rail" in str(listed(depot)), f"set-up: the first update is not listed: {listed(depot)}")
        conn.execute("COMMIT")
    f.sync()
    f.expect("broken rail" in str(listed(depot)), f"listed: nobody dismissed the first update, and the depot lists {listed(depot)}")


@case("loss", "PROM-10")
def open_update_of_collected_row_unlists_an_earlier_one(f):
    """D16, D23: a restored tablet has updated a row that was deleted and collected. It catches up while another update of that row is open. Both must be listed."""
    late_updates_of_a_collected_row(f, True)


@case("held")
def control_committed_updates_of_collected_row(f):
    """The same if the second update has committed before."""
    late_updates_of_a_collected_row(f, False)


@case("promise", "PROM-17")
def action_lists_a_child_that_arrives_meanwhile(f):
    """D18, D41: a peer's new child arrives while a referential action waits in a trigger. The statement succeeds, and the child is listed."""
    depot, tablet = f.pair("CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock(1); RETURN coalesce(NEW, OLD); END $$")
    for n, (action, sql) in enumerate([("DELETE CASCADE", "DELETE FROM {}"), ("DELETE SET NULL", "DELETE FROM {}"), ("UPDATE CASCADE", "UPDATE {} SET id = 2")]):
        depot.run([f"CREATE TABLE assets{n} (id int PRIMARY KEY)", f"CREATE TABLE parts{n} (id int PRIMARY KEY, asset int REFERENCES assets{n} ON {action})",
                   f"INSERT INTO assets{n} VALUES (1)", f"INSERT INTO parts{n} VALUES (1, 1)",
                   f"CREATE TRIGGER linger BEFORE DELETE OR UPDATE ON parts{n} FOR EACH ROW EXECUTE FUNCTION linger()"])
        f.sync()
        states = []
        with connect(depot.port) as gate:
            gate.execute("SELECT pg_advisory_lock(1)")
            (statement := threading.Thread(target=lambda: states.append(depot.state(sql.format(f"assets{n}"))))).start()
            f.require(until(lambda: depot.one("SELECT count(*) FROM pg_locks WHERE NOT granted"), 60), "the trigger waits")
            tablet.rows(f"INSERT INTO parts{n} VALUES (2, 1)")
            f.sync()
        statement.join()
        f.expect(states == [None], f"cascade: ON {action} got {states}")
        orphans = f"SELECT row_data->>'id' FROM siding.conflicts WHERE table_name = 'parts{n}'"
        f.expect(until(lambda: depot.rows(orphans) == [("2",)], 60), f"listed: after ON {action} there is {depot.rows(orphans)}")


@case("promise", "PROM-17")
def cascade_fails_on_a_child_that_arrives_meanwhile(f):
    """D18, D41: a peer's new child arrives while ON DELETE CASCADE runs. The DELETE must take it, or leave it listed, or get 40001, and not 23503."""
    depot, tablet = f.pair("CREATE TABLE assets (id int PRIMARY KEY)", "CREATE TABLE parts (id int PRIMARY KEY, asset int REFERENCES assets ON DELETE CASCADE)",
                           "INSERT INTO assets VALUES (1)", "INSERT INTO parts VALUES (1, 1)",
                           "CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(4); RETURN OLD; END $$",
                           "CREATE TRIGGER linger BEFORE DELETE ON parts FOR EACH ROW EXECUTE FUNCTION linger()")
    (insert := threading.Timer(1, tablet.rows, ["INSERT INTO parts VALUES (2, 1)"])).start()
    state = depot.state("DELETE FROM assets")
    insert.join()
    f.expect(state in (None, "40001"), f"cascade: the DELETE got {state}")


@case("promise", "PROM-76")
def cascade_fails_on_a_child_that_comes_back(f):
    """D18, D41: a part has left a tablet's scope. It comes back, with the cells that it had, while the tablet's ON DELETE CASCADE waits in a trigger."""
    depot, tablet = f.pair("CREATE TABLE assets (id int PRIMARY KEY, region int)", "INSERT INTO assets VALUES (1, 1)",
                           "CREATE TABLE parts (id int PRIMARY KEY, region int, asset int REFERENCES assets ON DELETE CASCADE)",
                           "SELECT siding.set_scope_column('assets', 'region'), siding.set_scope_column('parts', 'region')", "INSERT INTO parts VALUES (1, 1, 1), (2, 1, 1)",
                           "CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock(1); RETURN OLD; END $$",
                           "CREATE TRIGGER linger BEFORE DELETE ON parts FOR EACH ROW EXECUTE FUNCTION linger()")
    depot.rows("UPDATE parts SET region = 2 WHERE id = 2")
    f.sync()
    states = []
    with connect(tablet.port) as gate:
        gate.execute("SELECT pg_advisory_lock(1)")
        (statement := threading.Thread(target=lambda: states.append(tablet.state("DELETE FROM assets")))).start()
        f.require(until(lambda: tablet.one("SELECT count(*) FROM pg_locks WHERE NOT granted"), 60), "set-up: the trigger does not wait")
        depot.rows("UPDATE parts SET region = 1 WHERE id = 2")
        f.sync()
    statement.join()
    f.expect(states == [None], f"cascade: the DELETE got {states}")
    f.expect('"id": 2' in str(listed(tablet)), f"listed: the tablet lists {listed(tablet)}")


@case("wrong", "PROM-73")
def update_is_listed_although_the_deletes_trigger_saw_it(f):
    """D16: a transaction queries the parts, updates their asset and deletes it. A peer's update of a part comes before the delete, whose trigger stores it."""
    depot, tablet = f.pair("CREATE TABLE assets (id int PRIMARY KEY, state text)", "CREATE TABLE removed (note text)",
                           "CREATE TABLE parts (id int PRIMARY KEY, asset int REFERENCES assets ON DELETE CASCADE, note text)",
                           "CREATE FUNCTION store() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO removed VALUES (OLD.note); RETURN NULL; END $$",
                           "CREATE TRIGGER store AFTER DELETE ON parts FOR EACH ROW EXECUTE FUNCTION store()",
                           "INSERT INTO assets VALUES (1, 'in use')", "INSERT INTO parts VALUES (1, 1, 'sound')")
    with connect(depot.port) as conn:
        conn.execute("BEGIN; TABLE parts; UPDATE assets SET state = 'scrapped'")
        tablet.rows("UPDATE parts SET note = 'cracked'")
        f.sync()
        conn.execute("DELETE FROM assets; COMMIT")
    f.require(depot.rows("TABLE removed") == [("cracked",)], "set-up: the trigger did not see the update")
    f.expect("cracked" in str(listed(depot)), f"listed: the delete saw the update, and the depot lists {listed(depot)}")


@case("wrong", "PROM-73")
def delete_lists_late_writes_whatever_its_trigger_passes_on(f):
    """A late update and a late insert are listed, whether a trigger stores their values, reports them, tests them, or stores others."""
    after, whole = "TRIGGER t AFTER DELETE ON {0} FOR EACH ROW", "INSERT INTO removed VALUES (to_jsonb(OLD))"
    seen = [(after, "RAISE NOTICE 'gone %', to_jsonb(OLD)"), ("TRIGGER t BEFORE DELETE ON {0} FOR EACH ROW", "INSERT INTO removed SELECT OLD.id || OLD.note"),
            ("CONSTRAINT TRIGGER t AFTER DELETE ON {0} INITIALLY DEFERRED FOR EACH ROW", "INSERT INTO removed SELECT ROW(OLD.*)::text")]
    unseen = [(after, "INSERT INTO removed VALUES (OLD.id)"), (after, "INSERT INTO removed SELECT OLD.id WHERE OLD.note <> ''"),
              (after, "INSERT INTO removed VALUES (to_jsonb(OLD) - 'note')"), (after, f"IF OLD.note = 'sound' THEN {whole}; END IF"),
              (after, "INSERT INTO removed SELECT OLD::text WHERE false"), (after + " WHEN (OLD.id > 2)", whole),
              (after, f"BEGIN {whole}; RAISE 'undone'; EXCEPTION WHEN OTHERS THEN NULL; END")]
    tables = {f"parts{n}": trigger for n, trigger in enumerate(seen + unseen)}
    depot, tablet = f.pair("CREATE TABLE removed (note text)", *[
        f"CREATE TABLE {table} (id int PRIMARY KEY, note text); INSERT INTO {table} VALUES (1, 'sound');"
        f"CREATE FUNCTION {table}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN OLD; END $$; CREATE {trigger.format(table)} EXECUTE FUNCTION {table}()"
        for table, (trigger, body) in tables.items()])
    with connect(depot.port) as conn:
        conn.execute("BEGIN;" + "".join(f"TABLE {table};" for table in tables) + "INSERT INTO removed VALUES ('copied')")
        tablet.run([f"UPDATE {table} SET note = 'cracked'; INSERT INTO {table} VALUES (2, 'new')" for table in tables])
        f.sync()
        conn.execute("".join(f"DELETE FROM {table};" for table in tables) + "COMMIT")
    counts = dict(depot.rows("SELECT table_name::text, count(*) FROM siding.conflicts GROUP BY 1"))
    f.expect(counts == dict.fromkeys(tables, 2), f"listed: {counts}")


@contextmanager
def own_row_on_its_way_back(f, *schema):
    """A depot that was put back, and a function that lets the part which it had lost arrive."""
    depot, tablet = f.pair("CREATE TABLE assets (id int PRIMARY KEY)", "INSERT INTO assets VALUES (1)",
                           "CREATE TABLE parts (id int PRIMARY KEY, asset int REFERENCES assets ON DELETE CASCADE)", "INSERT INTO parts VALUES (1, 1)", *schema)
    siding(f, "backup", "--data", depot.dir, f.dir / "backup")
    depot.rows("INSERT INTO parts VALUES (2, 1)")
    f.sync()
    depot.kill(), tablet.cut(), shutil.rmtree(depot.dir)
    siding(f, "restore", "--data", depot.dir, f.dir / "backup")
    with connect(depot.start().ready().port) as conn:
        yield depot, conn, lambda: (tablet.heal(), f.sync())


def restored_depot_rebuilds(f, begin, end):
    with own_row_on_its_way_back(f) as (depot, conn, let_arrive):
        conn.execute(f"{begin} CREATE TABLE rebuilt AS TABLE parts")
        let_arrive()
        conn.execute(f"SELECT siding.wait_for_sync(interval '1 second'); DROP TABLE parts; {end}")
    f.expect('"id": 2' in str(listed(depot)), f"listed: the copy has {depot.rows('TABLE rebuilt')}, and the depot lists {listed(depot)}")


@case("loss", "PROM-72")
def drop_destroys_a_restored_depots_own_row(f):
    """D3, D26: a restored depot gets a row of its own back, between the copy of a table and its drop. The row must be listed, as any other node's."""
    restored_depot_rebuilds(f, "BEGIN;", "COMMIT")


@case("loss", "PROM-72")
def later_drop_destroys_a_restored_depots_own_row(f):
    """The same if the copy and the drop are two transactions."""
    restored_depot_rebuilds(f, "", "")


@case("loss", "PROM-72")
def later_drop_destroys_a_clones_newer_row(f):
    """The same for a row that a clone of the depot writes after the copy."""
    depot, tablet = f.pair("CREATE TABLE parts (id int PRIMARY KEY)", "INSERT INTO parts VALUES (1)")
    depot.stop()
    clone = f.add("clone", [depot], start=False)
    shutil.copytree(depot.dir, clone.dir)
    depot.start().rows("CREATE TABLE rebuilt AS TABLE parts")
    clone.start().ready().rows("INSERT INTO parts VALUES (2)")
    f.require(until(lambda: depot.one("SELECT count(*) FROM parts") == 2, 60), "set-up: the row did not arrive")
    depot.rows("DROP TABLE parts")
    f.expect(listed(depot), f"listed: the copy has {depot.rows('TABLE rebuilt')}, and nothing is listed")


@case("loss", "PROM-74")
def drop_destroys_an_own_commit_that_a_peer_settled(f):
    """B14, D26: a strict depot copies a table. Its next commit is refused, and settled by its peer. That comes back before the drop."""
    depot = f.add("depot")
    depot.rows("CREATE TABLE parts (id int PRIMARY KEY); INSERT INTO parts VALUES (1)")
    writer = f.add("writer", [depot], flags=["--strict"])
    f.settle()
    for sql in "INSERT INTO parts VALUES (0) ON CONFLICT DO NOTHING", "CREATE TABLE IF NOT EXISTS rebuilt AS TABLE parts":
        f.require(until(lambda: not writer.state(sql), 60), f"set-up: {sql} was refused")
    f.require(until(lambda: not depot.rows("TABLE siding.in_doubt"), 60), "set-up: the copy is still in doubt")
    link, states = writer.links["depot"], []
    link.cut(up=False, down=True)
    (client := threading.Thread(target=lambda: states.append(writer.state("INSERT INTO parts VALUES (2)")))).start()
    until(lambda: depot.rows("TABLE siding.in_doubt") or states, 60, 0.01)
    link.cut()
    client.join()
    if states != ["58000"] or not depot.rows("TABLE siding.in_doubt"):
        raise Skip(f"the commit got {states}, and left no copy in doubt")
    f.require(until(lambda: not depot.state("SELECT siding.settle(id, true) FROM siding.in_doubt"), 120), "set-up: it cannot be settled")
    link.heal()
    f.require(until(lambda: writer.rows("SELECT 1 FROM parts WHERE id = 2"), 60), "set-up: the row did not come back")
    f.require(until(lambda: not writer.state("DROP TABLE IF EXISTS parts"), 60), "set-up: the drop was refused")
    f.expect('"id": 2' in str(listed(writer)), f"listed: the copy has {writer.rows('TABLE rebuilt')}, and the node lists {listed(writer)}")


@case("held")
def control_drop_lists_no_own_write_of_an_earlier_run(f):
    """What the depot itself has written or converted since the copy counts as seen, also after a restart."""
    depot, tablet = f.pair(*LIMITS)
    depot.run(["CREATE TABLE saved AS TABLE limits", "INSERT INTO limits VALUES (3, 40, 'mph')"])
    depot.stop()
    depot.start().ready().run([*TO_KMH, "INSERT INTO limits VALUES (4, 20, 'km/h')"])
    depot.stop()
    depot.start().ready().rows("DROP TABLE limits")
    f.expect(not listed(depot), f"not-listed: {listed(depot)}")


@case("promise", "PROM-72")
def cascade_fails_on_a_restored_depots_own_child(f):
    """D18, D41: such a row arrives while ON DELETE CASCADE waits in a trigger. The statement succeeds, and the child is listed."""
    linger = ["CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock(1); RETURN OLD; END $$",
              "CREATE TRIGGER linger BEFORE DELETE ON parts FOR EACH ROW EXECUTE FUNCTION linger()"]
    states = []
    with own_row_on_its_way_back(f, *linger) as (depot, gate, let_arrive):
        gate.execute("SELECT pg_advisory_lock(1)")
        (statement := threading.Thread(target=lambda: states.append(depot.state("DELETE FROM assets")))).start()
        f.require(until(lambda: depot.one("SELECT count(*) FROM pg_locks WHERE NOT granted"), 60), "set-up: the trigger does not wait")
        let_arrive()
    statement.join()
    f.expect(states == [None], f"cascade: the DELETE got {states}")
    f.expect('"id": 2' in str(listed(depot)), f"listed: the depot lists {listed(depot)}")


@case("wrong", "PROM-9")
def update_is_listed_although_a_plain_select_saw_it(f):
    """D16: a peer's update arrives after FOR UPDATE. The transaction reads it with a plain SELECT, and deletes the row. It is listed all the same."""
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'open')")
    with connect(depot.port) as conn:
        conn.execute("BEGIN; SELECT note FROM defects FOR UPDATE")
        tablet.rows("UPDATE defects SET note = 'mended'")
        f.require(until(lambda: conn.execute("SELECT note FROM defects").fetchall() == [("mended",)], 60), "set-up: the update did not arrive")
        conn.execute("DELETE FROM defects; COMMIT")
    f.expect("mended" in str(listed(depot)), f"listed: the transaction had read the update, and the depot lists {listed(depot)}")


def update_that_collection_overlooks(f, scope, *on_depot):
    """What is listed once a tablet that was revoked with an update of a row, which was deleted and collected meanwhile, has joined again with this scope."""
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'open')", flags=QUICK_COLLECTION)
    tablet.cut()
    tablet.rows("UPDATE defects SET note = 'cracked'")
    tablet.stop()
    depot.run([*on_depot, "DELETE FROM defects", "SELECT siding.revoke('tablet')"])
    f.require(until(lambda: not depot.rows("SELECT * FROM siding.collection"), 60), "set-up: nothing was collected")
    tablet.invite = depot.one(f"SELECT siding.create_invite(ARRAY['{scope}'])")
    tablet.heal()
    tablet.start().ready()
    f.sync()
    return lambda: [row for row, in depot.rows("SELECT row_data FROM siding.conflicts WHERE kind = 'update_delete'")]


@case("wrong", "PROM-70")
def beaten_update_of_a_collected_row_is_listed(f):
    """D16: a later update had beaten the tablet's, and the delete saw that one. It is a lost update, as before the row is collected."""
    entries = update_that_collection_overlooks(f, 1, "UPDATE defects SET note = 'mended'")
    f.expect(not until(entries, 5), f"not-listed: {entries()}")
    for node in f.nodes:
        lost = lambda node=node: [row for row, in node.rows("SELECT row_data FROM siding.lost_updates")]  # noqa: E731
        f.expect(until(lambda lost=lost: lost() == [{"id": 1, "note": "cracked"}], 60), f"listed: {node.name} has lost {lost()}")


@case("wrong", "PROM-70")
def update_of_a_collected_row_is_listed_without_its_key(f):
    """D16: the tablet comes back with another scope. It still has the row, so its entry could say which defect was cracked."""
    entries = update_that_collection_overlooks(f, 2)
    f.expect(until(lambda: [row.get("id") for row in entries()] == [1], 20), f"has-key: {entries()}")


@case("held")
def control_update_of_a_collected_row_is_listed_with_its_key(f):
    """The same if it comes back with the scope that it had."""
    entries = update_that_collection_overlooks(f, 1)
    f.expect(until(lambda: [row.get("id") for row in entries()] == [1], 60), f"has-key: {entries()}")


@case("wrong", "PROM-82")
def rebuild_lists_a_value_that_the_depot_had_read(f):
    """D26: a depot has once copied a table. A peer sets a column, the depot reads that, and then rebuilds the table without copying that column."""
    depot, tablet = f.pair("CREATE TABLE limits (id int, speed int, edition int)", "INSERT INTO limits VALUES (1, 60, 0), (2, 80, 0)")
    depot.rows("CREATE TABLE saved AS TABLE limits")
    tablet.rows("UPDATE limits SET edition = 1")
    f.sync()
    depot.run(["BEGIN", "SELECT max(edition) FROM limits", "CREATE TABLE rebuilt (id int, speed int, edition int)", "INSERT INTO rebuilt SELECT id, speed, 2 FROM limits",
               "DROP TABLE limits", "COMMIT"])
    editions = depot.rows("SELECT row_data->>'edition' FROM siding.conflicts")
    f.expect(editions == [("1",)] * 2, f"listed: the first copy lacks both updates, and the list has {listed(depot)}")


@case("wrong", "PROM-82")
def rebuild_lists_a_value_that_an_earlier_migration_had_read(f):
    """The same as the recorder met it: the earlier copy was only a query before a new column was filled."""
    depot, tablet = f.pair("CREATE TABLE limits (id int, speed int, edition int)", "INSERT INTO limits VALUES (1, 60, 0), (2, 80, 0)")
    depot.run(["BEGIN", "ALTER TABLE limits ADD fresh int", "SELECT max(edition) FROM limits", "UPDATE limits SET fresh = speed + id", "COMMIT"])
    f.sync()
    tablet.rows("UPDATE limits SET edition = 1, speed = 70")
    f.sync()
    depot.run(["BEGIN", "SELECT max(edition) FROM limits", "CREATE TABLE rebuilt AS SELECT id, speed, 2 AS edition FROM limits", "DROP TABLE limits", "COMMIT"])
    editions = depot.rows("SELECT row_data->>'edition' FROM siding.conflicts")
    f.expect(editions == [("1",)] * 2, f"listed: the first copy lacks both updates, and the list has {listed(depot)}")


@case("loss", "SCHEMA-170")
def undone_delete_has_seen_nothing(f):
    """A delete archives a peer's late update, and is undone. The update must be listed, whether or not the next delete archives it."""
    delete, quietly = "DELETE FROM {0}", "SET LOCAL archive.is_on = false; DELETE FROM {0}; SET LOCAL archive.is_on = true"
    unseen = [f"SAVEPOINT s; {delete}; ROLLBACK TO s; {quietly}",
              f"DO $$ BEGIN {delete}; RAISE 'undone'; EXCEPTION WHEN OTHERS THEN NULL; END $$; {quietly}",
              f"SAVEPOINT s; SAVEPOINT t; {delete}; RELEASE t; SELECT id FROM {{0}} FOR UPDATE; ROLLBACK TO s; {quietly}",
              f"SAVEPOINT s; WITH gone AS ({delete} RETURNING *) INSERT INTO removed SELECT note FROM gone; ROLLBACK TO s; {quietly}"]
    seen = [f"SAVEPOINT s; {delete}; ROLLBACK TO s; {delete}", f"{delete}; SAVEPOINT s; ROLLBACK TO s"]
    steps = {f"{kind}{n}": sql for kind in ("queried", "locked") for n, sql in enumerate(unseen + seen)}
    depot, tablet = f.pair("CREATE TABLE removed (note text)", """CREATE FUNCTION store() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN IF current_setting('archive.is_on')::bool THEN INSERT INTO removed VALUES (OLD.note); END IF; RETURN NULL; END $$""", *[
        f"CREATE TABLE {table} (id int PRIMARY KEY, note text); INSERT INTO {table} VALUES (1, 'sound');"
        f"CREATE TRIGGER store AFTER DELETE ON {table} FOR EACH ROW EXECUTE FUNCTION store()" for table in steps])
    with connect(depot.port) as conn:
        queries = [f"SELECT * FROM {table} {'FOR UPDATE' if 'locked' in table else ''};" for table in steps]
        conn.execute("BEGIN; SET LOCAL archive.is_on = true;" + "".join(queries) + "INSERT INTO removed VALUES ('copied')")
        tablet.run([f"UPDATE {table} SET note = 'cracked'" for table in steps])
        f.sync()
        for table, sql in steps.items():
            conn.execute(sql.format(table))
        conn.execute("COMMIT")
    found = {table for table, in depot.rows("SELECT table_name::text FROM siding.conflicts")}
    f.expect(found == set(steps), f"listed: {sorted(found)}")


def expect_random_migration_to_pass(f, seed):
    lab = os.path.join(os.path.dirname(__file__), "../../target/release/siding-lab")
    run = subprocess.run([lab, "migrations", "--seed", str(seed), "--runs", "1"], capture_output=True, text=True, timeout=300)
    f.expect(run.returncode == 0, f"migration: {(run.stdout + run.stderr)[-600:]}")


@by_hand("it replays a seed of siding-lab, which chooses its own ports")
@case("promise", "PROM-120")
def entry_lacks_a_converted_null(f):
    """D26: two depots rewrite a column, one of them twice. A listed row must have what the other made of an inserted NULL."""
    expect_random_migration_to_pass(f, 800070)


@by_hand("it replays a seed of siding-lab, which chooses its own ports")
@case("promise", "PROM-121")
def seen_update_of_a_dropped_input_is_listed(f):
    """D26: two depots rewrite a column from another, which is updated, synced and dropped. The rewrite lacks that update, so the drop lists it."""
    expect_random_migration_to_pass(f, 800546)
    expect_random_migration_to_pass(f, 800574)
