"""`siding.undo`, and the warning of a mass delete."""
import re
import threading
import urllib.request

from rig import answer, case, connect, fleet, listed, until
from steps_photos import ATTACH, PROMPT, SCOPE, TABLE, delivered, digest, go_offline, read, take
from steps_schema import arrives
from steps_store import log

RAIL = ["CREATE TABLE sites (id int PRIMARY KEY, region int NOT NULL, note text, mm int DEFAULT 5, twice int GENERATED ALWAYS AS (2 * mm) STORED)",
        "CREATE TABLE visits (id int PRIMARY KEY, site int NOT NULL REFERENCES sites ON DELETE CASCADE, note text)", "CREATE INDEX ON visits (site)",
        "SELECT siding.set_scope_column('sites', 'region')", "SELECT siding.set_scope_parent('visits', 'site')"]
NOTES = "SELECT id, note, mm FROM sites ORDER BY id"


def last_id(node):
    return node.one("SELECT transaction_id FROM siding.history ORDER BY written_at DESC NULLS LAST LIMIT 1")


def run(node, sql):
    """The id of the statement's transaction."""
    node.rows(sql)
    return last_id(node)


def undo(node, transaction, call="undo"):
    """The number of rows, and the warnings."""
    warnings = []
    with connect(node.port) as conn:
        conn.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        return conn.execute(f"SELECT siding.{call}(%s)", [transaction]).fetchone()[0], warnings


def undoes(f, node, transaction, rows, notes):
    f.expect((got := undo(node, transaction)) == (rows, []), f"count: {got}, not {rows}")
    f.expect((got := node.rows(NOTES)) == notes, f"rows: {got}, not {notes}")


@case("loss")
def mass_delete_is_noticed_and_undone_after_collection(f):
    """A tablet's DELETE without WHERE takes 50,500 rows. 500 inspections follow, and none of either is lost."""
    http = fleet.free_port()
    depot = f.add("depot", flags=[*PROMPT, "--http-listen", f"127.0.0.1:{http}"])
    depot.run([*RAIL, "INSERT INTO sites (id, region, note) SELECT i, 1, 'site ' || i FROM generate_series(1, 500) i",
               "INSERT INTO visits SELECT i, i % 500 + 1, md5(i::text) FROM generate_series(1, 50000) i"])
    second, careless, mate = f.add("second", [depot], flags=PROMPT), *[f.add(name, [depot], (1,), PROMPT) for name in ("careless", "mate")]
    f.settle()
    digests = [f"SELECT count(*), md5(string_agg(t::text, '' ORDER BY id)) FROM {table} t WHERE id < 100000" for table in ("sites", "visits")]
    before = [answer(depot, sql) for sql in digests]

    careless.rows("DELETE FROM sites")
    f.sync()
    mate.run(["INSERT INTO sites (id, region) VALUES (100000, 1)", *[f"INSERT INTO visits VALUES ({100000 + n}, 100000, 'later')" for n in range(500)]])
    f.sync()
    tombstones = "SELECT coalesce(sum(tombstones), 0) FROM siding.collection"
    f.require(until(lambda: not any(node.one(tombstones) for node in f.nodes), 120), "set-up: the tombstones stay")

    def metrics():
        return re.findall(r"siding_mass_delete_rows\{(.*)\} (\d+)", urllib.request.urlopen(f"http://127.0.0.1:{http}/metrics").read().decode())
    f.require(until(lambda: "siding.undelete('" in log(depot), 30), "log: it has no warning")
    transaction = re.search(r"siding.undelete\('(.*?)'\)", log(depot))[1]
    labels = f'peer="careless",table="visits",transaction_id="{transaction}"'
    f.expect(until(lambda: (labels, "50000") in metrics(), 60), f"metrics: {metrics()}")
    f.expect("siding.undelete" not in log(mate), "log: a tablet warns")

    f.expect((got := undo(second, transaction, "undelete")) == (50500, []), f"count: {got}")
    f.expect((got := [undo(node, transaction, call) for node in (depot, second) for call in ("undelete", "undo")]) == [(0, [])] * 4, f"once: {got}")
    f.sync()
    for node in f.nodes:
        f.expect([answer(node, sql) for sql in digests] == before, f"rows: {node.name} has others than before")
        f.expect(node.one("SELECT count(*) FROM visits WHERE note = 'later'") == 500 and not listed(node), f"later: {node.name} lacks some, or lists {listed(node)}")
    f.expect(until(lambda: not metrics(), 60), f"metrics: {metrics()} after the undo")


@case("held")
def undo_takes_back_only_what_nothing_has_changed_since(f):
    depot = f.add("depot")
    depot.run([*RAIL, "CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''fired''; END'"])
    inserted = run(depot, "INSERT INTO sites (id, region) VALUES (1, 1), (2, 1), (3, 1), (4, 1)")
    first = run(depot, "UPDATE sites SET note = 'first', mm = 6 WHERE id < 4")
    second = run(depot, "UPDATE sites SET note = 'second' WHERE id IN (1, 2)")
    third = run(depot, "UPDATE sites SET note = 'third' WHERE id = 1")
    depot.run(["DELETE FROM sites WHERE id = 3", "CREATE TRIGGER refuse BEFORE INSERT OR UPDATE OR DELETE ON sites FOR EACH ROW EXECUTE FUNCTION refuse()"])
    depot.run([f"BEGIN; SAVEPOINT s; SELECT siding.undo('{second}'); ROLLBACK TO s; COMMIT"])
    undoes(f, depot, second, 1, [(1, "third", 6), (2, "first", 6), (4, None, 5)])
    undoes(f, depot, first, 2, [(1, "third", 5), (2, None, 5), (4, None, 5)])
    undoes(f, depot, last_id(depot), 2, [(1, "third", 6), (2, "first", 6), (4, None, 5)])
    undoes(f, depot, last_id(depot), 2, [(1, "third", 5), (2, None, 5), (4, None, 5)])
    undoes(f, depot, inserted, 2, [(1, "third", 5)])
    got = depot.rows(f"SELECT siding.undo('{third}'), siding.undo('{third}')")
    f.expect(got == [(1, 0)] and depot.rows(NOTES) == [(1, "second", 5)], f"twice-in-one: {got}")


@case("stuck")
def undo_puts_back_keys_that_were_swapped(f):
    depot = f.add("depot")
    depot.run(["CREATE TABLE c (id int PRIMARY KEY, u text UNIQUE)", "CREATE TABLE d (c int REFERENCES c ON UPDATE CASCADE, n int)", "INSERT INTO c VALUES (1, 'x'), (2, 'y')", "INSERT INTO d VALUES (1, 1), (2, 2)"])
    for swap, rows in [("UPDATE c SET u = 't' WHERE id = 1; UPDATE c SET u = 'x' WHERE id = 2; UPDATE c SET u = 'y' WHERE id = 1", 2), ("UPDATE c SET id = -id; UPDATE c SET id = 3 + id", 4)]:
        f.expect((got := undo(depot, run(depot, swap))) == (rows, []), f"count: {got}")
        f.expect((got := depot.rows("SELECT id, u, n FROM c JOIN d ON d.c = id ORDER BY id")) == [(1, "x", 1), (2, "y", 2)], f"rows: {got}")
    freed = run(depot, "UPDATE c SET u = 'z' WHERE id = 1")
    depot.rows("UPDATE c SET u = 'x' WHERE id = 2")
    f.expect((got := depot.state(f"SELECT siding.undo('{freed}')")) == "23505", f"refuses: a key that is taken, with {got}")


@case("held")
def undo_checks_constraints_and_rights(f):
    depot, tablet = f.pair(*RAIL, "CREATE USER clerk IN ROLE pg_read_all_data")
    second = f.add("second", [depot])
    f.settle()
    parent = run(depot, "INSERT INTO sites (id, region) VALUES (1, 1)")
    depot.run(["INSERT INTO visits VALUES (1, 1)", "INSERT INTO sites (id, region, mm) VALUES (2, 1, 5), (3, 1, 99), (4, 1, 7)"])
    reused, negative = run(depot, "DELETE FROM sites WHERE id = 2"), run(depot, "DELETE FROM sites WHERE id = 3")
    depot.run(["INSERT INTO sites (id, region) VALUES (2, 1)", "ALTER TABLE sites ADD CHECK (mm < 50)"])
    retyped = run(depot, "UPDATE visits SET note = '7'")
    lost = run(depot, "DELETE FROM visits")
    depot.run(["INSERT INTO visits VALUES (2, 1)", "ALTER TABLE visits ALTER note TYPE int USING length(note) + random()::int"])
    f.sync()
    before = depot.rows(NOTES)
    for node, argument, state in [(depot, f"'{parent}'", "23503"), (depot, f"'{reused}'", "23505"), (depot, f"'{negative}'", "23514"), (depot, f"'{lost}'", "55000"),
                                  (depot, f"'{retyped}'", None), (depot, "'nonsense'", "42704"), (depot, "'1-2'", "42704"), (depot, "NULL", "22004"), (tablet, f"'{reused}'", "42501")]:
        f.expect((got := node.state(f"SELECT siding.undo({argument})")) == state, f"refuses: {argument} on {node.name} with {got}, not {state}")
    f.expect((got := depot.state(f"SET ROLE clerk; SELECT siding.undo('{parent}')")) == "42501", f"refuses: a user with {got}")
    second.cut()
    f.expect((got := second.state(f"SELECT siding.undo('{reused}')")) == "55P03", f"refuses: a depot that is cut off with {got}")
    f.expect(depot.rows(NOTES) == before, "rows: a refused undo has changed some")


@case("held")
def two_depots_and_two_sessions_undo_once(f):
    """The table has no key that would refuse a second copy."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE notes AS SELECT generate_series(1, 2000) AS n"])
    second = f.add("second", [depot])
    f.settle()
    transaction = run(depot, "DELETE FROM notes")
    f.sync()
    counts = []
    sessions = [threading.Thread(target=lambda it=node: counts.append(undo(it, transaction)[0])) for node in (depot, second) * 2]
    [it.start() for it in sessions]
    [it.join() for it in sessions]
    f.expect(sorted(counts) == [0, 0, 0, 2000], f"once: {counts}")
    arrives(f, second, "SELECT count(*) FROM notes", [("2000",)])


@case("held")
def late_work_meets_rows_that_an_undo_has_put_back(f):
    """A late child finds its parent, and a late edit is listed. What the deleter had not yet sent is warned of."""
    depot, careless = f.pair(*RAIL, "INSERT INTO sites (id, region, note) VALUES (1, 1, 'one'), (2, 1, 'two')")
    late = f.add("late", [depot], (1,))
    f.settle()
    go_offline(late)
    go_offline(careless)
    late.run(["INSERT INTO visits VALUES (1, 1, 'late')", "UPDATE sites SET note = 'late' WHERE id = 2"])
    careless.run(["UPDATE sites SET note = 'unsent' WHERE id = 1", "INSERT INTO sites (id, region) VALUES (3, 1)", "DELETE FROM sites"])
    careless.heal()
    f.sync(careless)
    rows, warnings = undo(depot, last_id(depot), "undelete")
    f.expect(rows == 2 and len(warnings) == 1 and warnings[0].startswith("2 of the transaction's rows had values that never"), f"warns: {rows}, {warnings}")
    late.heal()
    f.sync()
    for node in f.nodes:
        arrives(f, node, "SELECT s.note, v.note FROM sites s LEFT JOIN visits v ON site = s.id ORDER BY s.id", [("one", "late"), ("two", None)])
        arrives(f, node, "SELECT kind, row_data->>'note' FROM siding.conflicts", [("update_delete", "late")])


@case("wrong")
def row_that_two_nodes_deleted_comes_back_once(f):
    """Each depot hears of its own delete first. The table has no key that would refuse a second copy."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE notes AS SELECT generate_series(1, 3) AS n"])
    second = f.add("second", [depot])
    f.settle()
    go_offline(second)
    earlier, later = run(depot, "DELETE FROM notes WHERE n <= 2"), run(second, "DELETE FROM notes WHERE n >= 2")
    second.heal()
    f.sync()
    for transaction, rows, notes in (earlier, 1, [(1,)]), (later, 2, [(1,), (2,), (3,)]):
        got = undo(depot, transaction), undo(second, transaction), second.rows("TABLE notes ORDER BY n")
        f.expect(got == ((rows, []), (0, []), notes), f"once: {got}")


@case("wrong")
def row_comes_back_once_if_its_second_delete_follows_the_undo(f):
    """Each tablet's delete arrives after the one before it was undone, on the same depot or on the other."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE notes AS SELECT generate_series(0, 3) AS n"])
    second = f.add("second", [depot])
    tablets = [f.add(f"tablet{n}", [depot], (1,)) for n in (1, 2, 3)]
    f.settle()
    for n, tablet in enumerate(tablets, 1):
        go_offline(tablet)
        tablet.rows(f"DELETE FROM notes WHERE n IN (0, {n})")
    for tablet, undoer, rows in zip(tablets, (depot, second, depot), (2, 1, 1)):
        tablet.heal()
        for node in depot, second:
            f.require(until(lambda it=node, rows=rows: it.one("SELECT count(DISTINCT n) FROM notes") == 4 - rows, 60), "set-up: a delete has not arrived")
        f.expect((got := undo(undoer, last_id(tablet))) == (rows, []), f"count: {got} for {tablet.name}")
        for node in depot, second:
            f.require(until(lambda it=node: it.one("SELECT count(DISTINCT n) FROM notes") == 4, 60), "set-up: an undo has not arrived")
    f.sync()
    for node in f.nodes:
        f.expect((got := node.rows("TABLE notes ORDER BY n")) == [(0,), (1,), (2,), (3,)], f"once: {node.name} has {got}")


@case("wrong")
def row_comes_back_once_if_its_second_delete_arrives_during_the_undo(f):
    depot, tablet = f.pair("CREATE TABLE notes AS SELECT generate_series(0, 1) AS n")
    go_offline(tablet)
    earlier, later = run(depot, "DELETE FROM notes WHERE n = 0"), run(tablet, "DELETE FROM notes")
    counts = []
    with connect(depot.port) as conn:
        conn.execute(f"BEGIN; SELECT siding.undo('{earlier}')")
        tablet.heal()
        arrives(f, depot, "SELECT count(*) FROM notes", [("0",)])
        (session := threading.Thread(target=lambda: counts.append(undo(depot, later)[0]))).start()
        session.join(2)
        conn.execute("COMMIT")
    session.join()
    f.expect((got := (counts, depot.rows("TABLE notes ORDER BY n"))) == ([1], [(0,), (1,)]), f"once: {got}")


@case("loss")
def undo_brings_large_values_back(f):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=PROMPT)
    take(tablet, [1, 2])
    tablet.rows("UPDATE photos SET note = repeat('long', 50000)")
    f.require(until(lambda: delivered(tablet), 60), "set-up: the values have not arrived")
    transactions = []
    for sql in "UPDATE photos SET jpeg = NULL, note = '' WHERE id = 1", "DELETE FROM photos WHERE id = 2":
        tablet.rows(sql)
        f.sync()
        transactions.append(last_id(depot))
    f.require(until(lambda: not depot.one("SELECT coalesce(sum(tombstones), 0) FROM siding.collection"), 60), "set-up: the tombstone stays")
    depot.stop()
    depot.start()
    f.expect((got := [undo(depot, it) for it in transactions]) == [(1, [])] * 2, f"count: {got}")
    mate = f.add("mate", [depot], (1,))
    arrives(f, mate, "SELECT length(note) FROM photos", [("200000",)] * 2)
    f.expect([read(mate, row) for row in (1, 2)] == [digest(1), digest(2)], "photographs: they are not back")


@case("wrong", "PROM-661")
def undo_on_both_branches_of_a_fork_is_listed(f):
    """Neither a table with no key nor a sum would show that it was done twice."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE notes AS SELECT 1 AS n", "CREATE TABLE stock (id int PRIMARY KEY, n int NOT NULL DEFAULT 0)",
               "SELECT siding.set_merge('stock', 'n', 'sum')", "INSERT INTO stock VALUES (1, 100)"])
    second = f.add("second", [depot])
    f.settle()
    transaction = run(depot, "DELETE FROM notes; UPDATE stock SET n = n + 5")
    f.sync()
    second.cut()
    second.rows("SELECT siding.take_schema()")
    f.expect((got := [undo(node, transaction)[0] for node in f.nodes]) == [2, 2], f"count: {got}")
    undos = [last_id(node) for node in f.nodes]
    second.heal()
    f.sync()
    for node in f.nodes:
        found = node.rows("SELECT kind, row_data, written_by FROM siding.conflicts")
        entry = ("schema", {"reason": "both branches of a fork undid the same work", "undos": undos}, "second")
        f.expect(found == [entry], f"listed: {node.name} has {found}")
    depot.rows("SELECT siding.undo(row_data -> 'undos' ->> 1), siding.dismiss(row_id) FROM siding.conflicts")
    f.sync()
    f.expect((got := second.rows("SELECT * FROM notes, stock")) == [(1, 1, 100)], f"repaired: {got}")
    f.expect(not listed(second), f"dismissed: {listed(second)}")
