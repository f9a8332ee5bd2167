"""Schema changes that meet each other, offline writes or open transactions; and constraints and isolation on one node.

Where a case has the argument `trigger`, `trigger=False` runs the same steps without the cause, and passes."""
import itertools
import shutil
import subprocess
import threading
import time
from pathlib import Path

import psycopg
from cases_photos import postgres
from rig import LAN, Link, Profile, answer, by_hand, case, connect, expected_failure, fleet, listed, skewed, until

EPOCH_TO_TIME = "ALTER TABLE visits ALTER seen TYPE timestamptz USING to_timestamp(seen)"
VISITS = ["CREATE TABLE visits (id int PRIMARY KEY, seen int)", "CREATE TABLE notes (body text)"]


def ask(conn, sql):
    """Rows as text, the command tag, or 'ERROR' and the SQLSTATE."""
    try:
        cursor = conn.execute(sql)
    except psycopg.Error as e:
        return f"ERROR {e.sqlstate}"
    if not cursor.description:
        return cursor.statusmessage
    return [tuple(None if value is None else str(value) for value in row) for row in cursor.fetchall()]


def in_background(conn, sql):
    """Starts a statement that is expected to wait. Gives a function that waits for its answer."""
    outcome = []
    thread = threading.Thread(target=lambda: outcome.append(ask(conn, sql)), daemon=True)
    thread.start()
    thread.join(1)

    def finish():
        thread.join(30)
        return outcome[0] if outcome else "no answer"
    return finish


def two_depots(f, *schema):
    north = f.add("north")
    north.run(schema)
    south = f.add("south", [north])
    f.settle()
    return north, south


def apart(f, schema, on_north, on_south):
    """Two depots each run their statements while the link is cut, the southern one later. Then they meet."""
    north, south = two_depots(f, *schema)
    south.cut()
    north.run(on_north)
    time.sleep(0.1)
    south.run(on_south)
    south.heal()
    return north, south


def migrated_while_offline(f, schema, on_tablet, on_depot):
    depot, tablet = f.pair(*schema)
    tablet.cut()
    tablet.run(on_tablet)
    depot.run(on_depot)
    tablet.heal()
    f.sync()
    return depot


def arrives(f, node, sql, wanted, seconds=40):
    until(lambda: answer(node, sql) == wanted, seconds, 0.5)
    return f.expect((got := answer(node, sql)) == wanted, f"syncs: after {seconds} s, {sql} on {node.name} gives {got}, not {wanted}")


def lets_merge(node):
    """Gives a peer's change time to arrive. A node may rightly hold it back while a transaction is open."""
    node.sync(5)


# A merge between the steps of a migration

def merged_during(f, before, after, trigger):
    """A depot runs one transaction. Between its two halves a connected tablet's insert and update arrive; without `trigger`, after its commit."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "INSERT INTO readings VALUES (1, 10)")
    with connect(depot.port) as admin:
        for sql in before:
            admin.execute(sql)
        trigger or tablet.cut()
        tablet.run(["INSERT INTO readings VALUES (2, 7001)", "UPDATE readings SET mm = 7002 WHERE id = 1"])
        trigger and lets_merge(tablet)
        for sql in [*after, "COMMIT"]:
            ask(admin, sql)
    tablet.heal()
    f.sync()
    return depot


def expect_kept(f, depot, values, *tables):
    seen = [answer(depot, f"SELECT * FROM {table}") for table in tables], listed(depot)
    lost = [value for value in values if value not in str(seen)]
    f.expect(not lost, f"kept-or-listed: the tablet's {lost} are gone; the tables and siding.conflicts have {seen}")


@case("loss", "SCHEMA-1")
def table_rebuild_destroys_merged_rows(f, trigger=True):
    """One transaction locks a table, copies it and drops it. What a tablet delivers between the copy and the DROP is gone, and not listed."""
    depot = merged_during(f, ["BEGIN", "LOCK TABLE readings", "CREATE TABLE rebuilt (LIKE readings INCLUDING ALL)", "INSERT INTO rebuilt SELECT * FROM readings"],
                          ["DROP TABLE readings", "ALTER TABLE rebuilt RENAME TO readings"], trigger)
    expect_kept(f, depot, ["7001", "7002"], "readings")


@case("loss", "SCHEMA-1")
def column_copy_destroys_merged_values(f, trigger=True):
    """One transaction adds a column, fills it and drops the old one. What a tablet delivers before the DROP is gone, and not listed."""
    depot = merged_during(f, ["BEGIN", "ALTER TABLE readings ADD depth numeric", "UPDATE readings SET depth = mm"], ["ALTER TABLE readings DROP mm"], trigger)
    expect_kept(f, depot, ["7001", "7002"], "readings")


@case("loss", "SCHEMA-1")
def archiving_destroys_merged_rows(f, trigger=True):
    """A SERIALIZABLE transaction locks a table, archives it and truncates it. Rows that its snapshot never had are deleted, and not listed."""
    depot = merged_during(f, ["BEGIN ISOLATION LEVEL SERIALIZABLE", "LOCK TABLE readings", "CREATE TABLE archive AS SELECT * FROM readings"], ["TRUNCATE readings"], trigger)
    expect_kept(f, depot, ["7001", "7002"], "readings", "archive")


@case("loss", "SCHEMA-1")
def type_change_destroys_merged_value(f, trigger=True):
    """One ALTER TYPE, whose USING calls a slow function. An update that arrives as it starts is erased without being converted or listed."""
    depot, tablet = f.pair("CREATE TABLE readings (mm int)", "INSERT INTO readings VALUES (10)",
                           "CREATE FUNCTION slowly(mm int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN PERFORM pg_sleep(3); RETURN mm; END'")
    with connect(depot.port) as admin:
        trigger or tablet.cut()
        finish = in_background(admin, "ALTER TABLE readings ALTER mm TYPE bigint USING slowly(mm)")
        tablet.rows("UPDATE readings SET mm = 7002")
        finish()
    tablet.heal()
    f.sync()
    expect_kept(f, depot, ["7002"], "readings")


@case("wrong", "SCHEMA-1")
def renumbering_adopts_merged_child(f, trigger=True):
    """One transaction renumbers children and then parents. A child that arrives in between ends up under another parent, and is not listed."""
    depot, tablet = f.pair("CREATE TABLE bridges (id int PRIMARY KEY, name text)", "CREATE TABLE surveys (bridge int REFERENCES bridges, of text)",
                           "INSERT INTO bridges VALUES (2, 'Crimple'), (1, 'Nidd')")
    with connect(depot.port) as admin:
        admin.execute("BEGIN; ALTER TABLE surveys DROP CONSTRAINT surveys_bridge_fkey; UPDATE surveys SET bridge = bridge + 1")
        trigger or tablet.cut()
        tablet.rows("INSERT INTO surveys VALUES (2, 'Crimple')")
        trigger and lets_merge(tablet)
        for sql in "UPDATE bridges SET id = id + 1", "ALTER TABLE surveys ADD FOREIGN KEY (bridge) REFERENCES bridges", "COMMIT":
            ask(admin, sql)
    tablet.heal()
    f.sync()
    wrong = depot.rows("SELECT of, name FROM surveys JOIN bridges ON id = bridge WHERE of <> name")
    f.expect(not wrong or listed(depot), f"right-parent-or-listed: (survey of, bridge) is {wrong}, and nothing is listed")


# A merged schema that stops sync, or a table

@case("stuck", "SCHEMA-2")
def index_meets_type_change_stops_sync(f, trigger=True):
    """One depot changes a column's type while another indexes an expression of it. Every merge between them panics, for all tables."""
    index = "CREATE INDEX ON visits ((seen / 86400))" if trigger else "CREATE INDEX ON visits (seen)"
    north, south = apart(f, [*VISITS, "INSERT INTO visits VALUES (1, 1700000000)"],
                         [EPOCH_TO_TIME, "INSERT INTO notes VALUES ('north')"], [index, "INSERT INTO notes VALUES ('south')"])
    for node in north, south:
        arrives(f, node, "SELECT body FROM notes ORDER BY 1", [("north",), ("south",)], 30)


@case("stuck", "SCHEMA-2")
def check_meets_type_change_stops_tablet(f, trigger=True):
    """The same with a CHECK on an empty table. The depots agree, and then a tablet that has a late row can never sync again."""
    north, south = two_depots(f, *VISITS)
    tablet = f.add("tablet", [north], (1,))
    f.settle()
    south.cut()
    tablet.cut()
    tablet.run(["INSERT INTO visits VALUES (1, 1700000040)", "INSERT INTO notes VALUES ('a week of work')"])
    north.rows(EPOCH_TO_TIME)
    south.rows("ALTER TABLE visits ADD CHECK (seen % 60 = 0)" if trigger else "ALTER TABLE visits ADD CHECK (id % 60 > 0)")
    south.heal()
    f.sync(south)
    tablet.heal()
    arrives(f, north, "SELECT body FROM notes", [("a week of work",)])


@case("stuck", "SCHEMA-8")
def same_named_domain_stops_sync(f, trigger=True):
    """Two depots create a domain of one name over different types, and one indexes an expression of it. Every merge panics."""
    north, south = apart(f, ["CREATE TABLE notes (body text)"],
                         ["CREATE DOMAIN code AS int", "CREATE TABLE assets (id int PRIMARY KEY, code code)",
                          "CREATE INDEX ON assets ((code / 100))", "INSERT INTO assets VALUES (1, 4711)", "INSERT INTO notes VALUES ('north')"],
                         [f"CREATE DOMAIN code AS {'text' if trigger else 'int'}"])
    arrives(f, south, "SELECT body FROM notes", [("north",)])


@case("stuck", "SCHEMA-15")
def dropped_function_blocks_inserts(f, trigger=True):
    """One depot drops an unused function while another uses it in a CHECK. No node can insert into the table, even once it is created again."""
    function = "CREATE OR REPLACE FUNCTION is_sane(mm int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN mm > 0; END'"
    north, _ = apart(f, [function, "CREATE TABLE readings (id int PRIMARY KEY, mm int)", "INSERT INTO readings VALUES (1, 5)"],
                     ["DROP FUNCTION is_sane"] if trigger else [], ["ALTER TABLE readings ADD CHECK (is_sane(mm))"])
    f.sync()
    north.rows(function)
    f.expect(not (state := north.state("INSERT INTO readings VALUES (2, 5)")), f"usable: a valid insert gets {state}")
    f.expect(not listed(north), f"listed-rightly: {listed(north)}")


@case("promise", "SCHEMA-18")
def generated_twin_column_breaks_index(f, trigger=True):
    """Two depots add one column, plain and generated. An index on a column computed from it then disagrees with its rows."""
    north, south = apart(f, ["CREATE TABLE spans (id int PRIMARY KEY)", "INSERT INTO spans VALUES (1)"],
                         ["ALTER TABLE spans ADD m int", "ALTER TABLE spans ADD cm int GENERATED ALWAYS AS (m * 100) STORED", "CREATE INDEX ON spans (cm)"],
                         ["ALTER TABLE spans ADD m int" + " GENERATED ALWAYS AS (id * 10) STORED" * trigger])
    f.sync()
    f.agree([north, south], ["SELECT id FROM spans WHERE cm = 1000"], 5)


# A peer's migration under a running transaction

INVOICES = ["CREATE TABLE invoices (id int PRIMARY KEY, net int NOT NULL, rate int, note text)", "INSERT INTO invoices VALUES (1, 100, 2, 'new')"]
REWRITE = "ALTER TABLE invoices ALTER net TYPE bigint USING net * rate"
REBUILD = """BEGIN; CREATE TABLE rebuilt (LIKE invoices INCLUDING ALL); INSERT INTO rebuilt SELECT * FROM invoices;
             DROP TABLE invoices; ALTER TABLE rebuilt RENAME TO invoices; COMMIT"""


@case("wrong", "SCHEMA-4")
def snapshot_loses_values_to_merged_migration(f, trigger=True):
    """A REPEATABLE READ transaction reads a table twice. A peer's migration arrives in between, and it gets NULLs, or no rows."""
    depot, tablet = f.pair(*INVOICES)
    for migration in (REWRITE, REBUILD) if trigger else ["UPDATE invoices SET net = net * rate"]:
        with connect(tablet.port) as reader:
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            first = ask(reader, "SELECT id, net FROM invoices")
            depot.run([migration])
            lets_merge(tablet)
            second = ask(reader, "SELECT id, net FROM invoices")
            f.expect(second in (first, "ERROR 40001"), f"one-snapshot: {first}, and then {second}")
        f.sync()


@case("loss", "SCHEMA-4")
def dump_loses_rows_to_merged_migration(f, trigger=True):
    """pg_dump runs on one depot while the other rebuilds a table. It succeeds, and the dump has none of that table's rows."""
    north, south = two_depots(f, *INVOICES, "CREATE TABLE bulk AS SELECT md5(i::text) FROM generate_series(1, 100000) i")
    url = f"postgresql://siding:{fleet.PASSWORD}@127.0.0.1:{south.port}/siding"
    with subprocess.Popen(["/usr/lib/postgresql/15/bin/pg_dump", url], stdout=subprocess.PIPE, text=True) as dump:
        while (line := dump.stdout.readline()) and not line.startswith("COPY public.bulk"):
            pass
        north.run([REBUILD if trigger else "UPDATE invoices SET note = 'paid'"])
        lets_merge(south)
        rest = dump.stdout.read()
    f.expect(dump.returncode or "1\t100\t2\tnew" in rest, f"dump-is-whole: pg_dump succeeded, with {rest[rest.find('COPY public.invoices'):][:80]!r}")


@case("loss", "SCHEMA-3")
def open_transaction_overwrites_migrated_value(f, trigger=True):
    """READ COMMITTED: a row that the transaction has updated reads NULL in a column that a peer has since migrated, and the NULL is built on."""
    depot, tablet = f.pair(*INVOICES)
    with connect(tablet.port) as clerk:
        clerk.execute("BEGIN")
        clerk.execute("UPDATE invoices SET note = 'amended'" if trigger else "SELECT 1")
        depot.rows(REWRITE)
        lets_merge(tablet)
        outcome = [ask(clerk, sql) for sql in ("UPDATE invoices SET net = coalesce(net, 0) + 1", "COMMIT")]
    f.sync()
    net = depot.one("SELECT net FROM invoices")
    is_right = net in (201, 202) if outcome[-1] == "COMMIT" else net == 200
    f.expect(is_right or listed(depot), f"kept-or-listed: 100 was doubled and 1 was added ({outcome}), which gave {net}; nothing is listed")


@case("loss", "SCHEMA-3")
def running_update_overwrites_migrated_value(f, trigger=True):
    """An UPDATE is under way when a peer's change of type arrives. It reads the values written since as NULL, and overwrites them."""
    depot, tablet = f.pair("CREATE TABLE stock (id int PRIMARY KEY, n int)", "INSERT INTO stock VALUES (1, 100)")
    with connect(tablet.port) as holder, connect(tablet.port) as clerk:
        holder.execute("BEGIN")
        holder.execute("SELECT * FROM stock FOR UPDATE")
        finish = in_background(clerk, "UPDATE stock SET n = coalesce(n, 0) + 1")
        depot.run(["ALTER TABLE stock ALTER n TYPE numeric(10, 2)"] * trigger + ["UPDATE stock SET n = 200"])
        lets_merge(tablet)
        holder.execute("COMMIT")
        outcome = finish()
    f.sync()
    n = depot.one("SELECT n FROM stock")
    f.expect(n in (101, 200, 201) or listed(depot), f"kept-or-listed: n was 100 and then 200; adding 1 ({outcome}) gave {n}; nothing is listed")


@case("promise", "SCHEMA-11")
def open_insert_misses_merged_constraint(f, trigger=True):
    """A peer adds constraints to a table without keys, while a transaction that has inserted there is open. Its own node never lists the rows."""
    depot, tablet = f.pair("CREATE TABLE sites (id int PRIMARY KEY)", "CREATE TABLE log (id int, site int)", "INSERT INTO log VALUES (1, NULL)")
    with connect(tablet.port) as clerk:
        clerk.execute("BEGIN")
        trigger or clerk.execute("INSERT INTO sites VALUES (1)")
        clerk.execute("INSERT INTO log VALUES (1, 5)")
        depot.rows("ALTER TABLE log ADD PRIMARY KEY (id), ADD FOREIGN KEY (site) REFERENCES sites")
        lets_merge(tablet)
        time.sleep(6)  # The background check finishes with the merge.
        ask(clerk, "COMMIT")
    f.sync()
    f.agree([depot, tablet], ["SELECT * FROM log", "SELECT kind, row_data FROM siding.conflicts"], 10)


# Offline writes that a migration swallows

LIMITS = ["CREATE TABLE limits (id int PRIMARY KEY, mph int)", "INSERT INTO limits VALUES (1, 20), (2, 40)"]


@case("loss", "SCHEMA-5")
def late_delete_undone_by_table_rebuild(f, trigger=True):
    """A tablet deletes a row offline while a depot copies the table and drops the old one. The row is back everywhere, and nothing is listed."""
    depot = migrated_while_offline(f, LIMITS, ["DELETE FROM limits WHERE id = 1" if trigger else "UPDATE limits SET mph = 5 WHERE id = 1"],
                                   ["""BEGIN; CREATE TABLE rebuilt (LIKE limits INCLUDING ALL); INSERT INTO rebuilt SELECT * FROM limits;
                                       DROP TABLE limits; ALTER TABLE rebuilt RENAME TO limits; COMMIT"""])
    rows = depot.rows("SELECT * FROM limits WHERE id = 1")
    f.expect(not rows or listed(depot), f"kept-or-listed: the tablet deleted it, but there is {rows} and nothing is listed")


@case("loss", "SCHEMA-5")
def late_null_undone_by_column_copy(f, trigger=True):
    """A tablet clears a value offline while a depot copies the column and drops the old one. The value is back, and nothing is listed."""
    depot = migrated_while_offline(f, LIMITS, [f"UPDATE limits SET mph = {'NULL' if trigger else 5} WHERE id = 1"],
                                   ["BEGIN; ALTER TABLE limits ADD kph int; UPDATE limits SET kph = mph * 1.6; ALTER TABLE limits DROP mph; COMMIT"])
    kph = depot.one("SELECT kph FROM limits WHERE id = 1")
    f.expect(kph is None or listed(depot), f"kept-or-listed: the tablet lifted the limit, but it is {kph} and nothing is listed")


@case("loss", "SCHEMA-5")
def cascade_undoes_late_reparenting(f, trigger=True):
    """A tablet gives a child another parent offline. A depot renumbers the old parent, and its cascade takes the child back, unlisted."""
    depot = migrated_while_offline(f, ["CREATE TABLE bridges (id int PRIMARY KEY, name text)", "CREATE TABLE surveys (bridge int REFERENCES bridges ON UPDATE CASCADE)",
                                       "INSERT INTO bridges VALUES (1, 'Nidd'), (2, 'Crimple'), (3, 'Wharfe')", "INSERT INTO surveys VALUES (1)"],
                                   ["UPDATE surveys SET bridge = 2"], ["SELECT pg_sleep(0.1)", f"UPDATE bridges SET id = 101 WHERE id = {1 if trigger else 3}"])
    name = depot.one("SELECT name FROM surveys JOIN bridges ON id = bridge")
    f.expect(name == "Crimple" or listed(depot), f"kept-or-listed: the tablet moved the survey to Crimple, but it is under {name} and nothing is listed")


@case("promise", "SCHEMA-12")
def serial_to_identity_repeats_keys(f, trigger=True):
    """A depot turns a serial into an identity column and calls setval(max(id)). A tablet is then given again each key that it took offline."""
    depot, tablet = f.pair("CREATE TABLE notes (id serial PRIMARY KEY, body text)")
    tablet.cut()
    tablet.rows("INSERT INTO notes (body) SELECT 'offline' FROM generate_series(1, 1000)")
    swap = ["ALTER TABLE notes ALTER id DROP DEFAULT", "DROP SEQUENCE notes_id_seq", "ALTER TABLE notes ALTER id ADD GENERATED BY DEFAULT AS IDENTITY"]
    depot.run(["BEGIN", *swap * trigger, "SELECT setval(pg_get_serial_sequence('notes', 'id'), coalesce(max(id), 1)) FROM notes", "COMMIT"])
    tablet.heal()
    f.sync()
    states = [tablet.state("INSERT INTO notes (body) VALUES ('back')") for _ in range(100)]
    f.expect(not any(states), f"no-collision: {sum(map(bool, states))} of 100 inserts got {set(states)}")


# Two depots that create the same name

@case("hole", "SCHEMA-6")
def second_create_table_removes_scope(f, trigger=True):
    """A depot that has not yet heard of a scoped table creates it too. The scope rule goes, and new rows reach every region's tablets."""
    create = "CREATE TABLE IF NOT EXISTS defects (id int PRIMARY KEY, region int NOT NULL, note text)"
    north, _ = apart(f, [], [create, "SELECT siding.set_scope_column('defects', 'region')"], [create] * trigger)
    tablet = f.add("tablet", [north], (2,))
    f.sync()
    north.rows("INSERT INTO defects VALUES (1, 1, 'for region 1 only')")
    f.sync()
    rows = tablet.rows("SELECT * FROM defects")
    f.expect(not rows, f"stays-in-scope: a tablet of region 2 has {rows}; the rules are {answer(north, 'SELECT * FROM siding.rules')}")


@case("loss", "SCHEMA-8")
def same_named_domain_blanks_values(f, trigger=True):
    """Two depots create a domain of one name over different types. The loser's values read NULL, in a NOT NULL column, and are not listed."""
    north, _ = apart(f, [], ["CREATE DOMAIN code AS text", "CREATE TABLE assets (id int PRIMARY KEY, code code NOT NULL)", "INSERT INTO assets VALUES (1, 'B-12')"],
                     [f"CREATE DOMAIN code AS {'int' if trigger else 'text'}"])
    f.sync()
    seen = answer(north, "SELECT code::text FROM assets"), listed(north)
    f.expect("B-12" in str(seen), f"kept-or-listed: the table and siding.conflicts have {seen}")


@case("loss", "SCHEMA-8")
def same_named_composite_swaps_fields(f, trigger=True):
    """Two depots create a composite type of one name with its fields in another order. Latitude becomes longitude, and nothing is listed."""
    north, _ = apart(f, [], ["CREATE TYPE place AS (lat int, lon int)", "CREATE TABLE sites (id int PRIMARY KEY, at place)", "INSERT INTO sites VALUES (1, (54, -1))"],
                     [f"CREATE TYPE place AS ({'lon int, lat int' if trigger else 'lat int, lon int'})"])
    f.sync()
    lat = north.one("SELECT (at).lat FROM sites")
    f.expect(lat == 54 or listed(north), f"kept-or-listed: the latitude was 54, is {lat}, and nothing is listed")


@case("loss", "SCHEMA-8")
def same_named_column_changes_values(f, trigger=True):
    """Two depots add one column with different types or defaults. Committed values are rounded, cut short or replaced, and not listed."""
    columns = "ADD depth numeric, ADD seen timestamp, ADD speed int"
    north, _ = apart(f, ["CREATE TABLE readings (id int PRIMARY KEY)"],
                     [f"ALTER TABLE readings {columns}", "INSERT INTO readings VALUES (1, 0.4, '2027-02-01 10:30', NULL)"],
                     ["ALTER TABLE readings " + ("ADD depth int, ADD seen date, ADD speed int DEFAULT 125" if trigger else columns)])
    f.sync()
    rows = answer(north, "SELECT depth, seen, speed FROM readings")
    f.expect(rows == [("0.4", "2027-02-01 10:30:00", None)] or listed(north), f"kept-or-listed: the row is now {rows}, and nothing is listed")


@case("promise", "SCHEMA-10")
def concurrent_constraint_vanishes(f):
    """Of two different constraints that depots add while apart, one vanishes, so the rows that break it are not listed."""
    north, _ = apart(f, ["CREATE TABLE gauges (mm int)", "CREATE TABLE tags (code int)", "CREATE DOMAIN share AS int", "CREATE TABLE shares (part share)",
                         "CREATE TABLE sites (id int PRIMARY KEY)", "CREATE TABLE calls (site int)"],
                     ["ALTER TABLE gauges ADD CHECK (mm > 0)", "CREATE UNIQUE INDEX ON tags (code)", "ALTER DOMAIN share ADD CONSTRAINT low CHECK (VALUE >= 0)",
                      "ALTER TABLE calls ADD FOREIGN KEY (site) REFERENCES sites"],
                     ["ALTER TABLE gauges ADD CHECK (mm < 2000)", "CREATE INDEX ON tags (code)", "ALTER DOMAIN share ADD CONSTRAINT high CHECK (VALUE <= 100)",
                      "ALTER TABLE sites DROP CONSTRAINT sites_pkey, ADD PRIMARY KEY (id)",
                      "INSERT INTO gauges VALUES (-1)", "INSERT INTO tags VALUES (7), (7)", "INSERT INTO shares VALUES (-1)", "INSERT INTO calls VALUES (9)"])
    f.sync()
    missing = {"gauges", "tags", "shares", "calls"} - {table for _, table, _ in listed(north)}
    f.expect(not missing, f"listed: nothing is listed for {sorted(missing)}")


# Duplicated keys

@case("loss", "SCHEMA-7")
def cascade_deletes_children_of_twin(f, trigger=True):
    """Two regions make one key, and a depot renumbers one row. Deleting the other then deletes the renumbered row's children too."""
    depot, first = f.pair("CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')",
                          "CREATE TABLE readings (defect int REFERENCES defects ON DELETE CASCADE ON UPDATE CASCADE, note text)",
                          "SELECT siding.set_scope_parent('readings', 'defect')")
    second = f.add("second", [depot], (2,))
    f.settle()
    for tablet, region, key in (first, 1, 7), (second, 2, 7 if trigger else 6):
        tablet.run([f"INSERT INTO defects VALUES ({key}, {region})", f"INSERT INTO readings VALUES ({key}, 'of region {region}')"])
    f.sync()
    depot.rows("UPDATE defects SET id = 8 WHERE region = 2")
    depot.state("DELETE FROM defects WHERE region = 1")
    f.sync()
    seen = answer(depot, "SELECT note FROM readings"), listed(depot)
    f.expect("of region 2" in str(seen), f"kept-or-listed: region 2's defect is still there, but its reading is gone: {seen}")


@case("loss", "SCHEMA-7")
def tablet_cascade_deletes_children_of_unseen_twin(f, trigger=True):
    """Two regions make one key, with children in an unscoped table. A tablet deletes its own row, and the other region's children go too."""
    depot, first = f.pair("CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')",
                          "CREATE TABLE orders (defect int REFERENCES defects ON DELETE CASCADE, note text)")
    second = f.add("second", [depot], (2,))
    f.settle()
    for tablet, region, key in (first, 1, 7), (second, 2, 7 if trigger else 6):
        tablet.run([f"INSERT INTO defects VALUES ({key}, {region})", f"INSERT INTO orders VALUES ({key}, 'of region {region}')"])
    f.sync()
    first.state("DELETE FROM defects")
    f.sync()
    seen = answer(depot, "SELECT note FROM orders"), listed(depot)
    f.expect("of region 2" in str(seen), f"kept-or-listed: region 2's defect is still there, but its order is gone: {seen}")


@case("wrong", "SCHEMA-7")
def renumbered_twin_leaves_children_unlisted(f):
    """The documented repair of a duplicate, within one scope. The renumbered row's children silently become the other row's."""
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, author text)", "SELECT siding.set_scope_column('defects', 'region')",
                           "CREATE TABLE readings (defect int REFERENCES defects ON UPDATE CASCADE, author text)", "SELECT siding.set_scope_parent('readings', 'defect')")
    tablet.cut()
    for node in depot, tablet:
        node.run([f"INSERT INTO defects VALUES (7, 1, '{node.name}')", f"INSERT INTO readings VALUES (7, '{node.name}')"])
    tablet.heal()
    f.sync()
    depot.rows("UPDATE defects SET id = 8 WHERE author = 'tablet'")
    f.sync()
    wrong = depot.rows("SELECT r.author, d.author FROM readings r JOIN defects d ON d.id = r.defect WHERE r.author <> d.author")
    f.expect(not wrong or listed(depot), f"right-parent-or-listed: (reading, defect) are now paired as {wrong}, and nothing is listed")


# One node

@case("wrong", "SCHEMA-9")
def check_judged_without_settings_is_not_enforced(f, trigger=True):
    """A CHECK relies on the database's search_path or time zone. Valid rows are listed on a lone node, and UPDATE may then break the CHECK."""
    node = f.add("alone")
    node.run(["CREATE SCHEMA rail"] + ["ALTER DATABASE siding SET search_path = rail, public", "ALTER DATABASE siding SET timezone = 'Europe/London'"] * trigger)
    with connect(node.port) as conn:
        conn.execute("RESET timezone")
        conn.execute("CREATE FUNCTION widest() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1445'")
        conn.execute("CREATE FUNCTION in_gauge(mm int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN mm <= widest(); END'")
        conn.execute("CREATE TABLE gauges (mm int CHECK (in_gauge(mm))); INSERT INTO gauges VALUES (1435)")
        conn.execute("CREATE TABLE shifts (began timestamptz, day date, CHECK (began::date = day)); INSERT INTO shifts VALUES ('2027-07-01 00:30', '2027-07-01')")
        entries = listed(node)
        f.expect(not entries, f"listed-rightly: {entries}")
        for sql in "UPDATE gauges SET mm = 9999", "UPDATE shifts SET day = '1999-01-01'":
            f.expect((got := ask(conn, sql)) == "ERROR 23514", f"enforced: {sql} gives {got}")


@case("wrong", "SCHEMA-13")
def cascade_ignores_constraint_it_waited_for(f, trigger=True):
    """A DELETE's referential action waits for a migration of the child, and then writes by the old definition, past a new NOT NULL."""
    node = f.add("alone")
    node.run(["CREATE TABLE crews (id int PRIMARY KEY)", "CREATE TABLE jobs (crew int REFERENCES crews ON DELETE SET NULL)",
              "INSERT INTO crews VALUES (1)", "INSERT INTO jobs VALUES (1)"])
    with connect(node.port) as admin, connect(node.port) as clerk:
        admin.execute("BEGIN; ALTER TABLE jobs ALTER crew SET NOT NULL")
        trigger or admin.execute("COMMIT")
        finish = in_background(clerk, "DELETE FROM crews")
        admin.execute("COMMIT")
        outcome = finish()
    f.expect(outcome in ("ERROR 23502", "ERROR 40001"), f"enforced: the DELETE gives {outcome}, and jobs has {answer(node, 'SELECT * FROM jobs')}")


@case("wrong", "SCHEMA-14")
def serializable_overlooks_constraint_reads(f):
    """SERIALIZABLE commits histories that no serial order explains, by way of a foreign key and of ON CONFLICT. PostgreSQL gives 40001 for both."""
    node = f.add("alone")
    node.run(["CREATE TABLE sites (id int PRIMARY KEY, name text UNIQUE)", "CREATE TABLE calls (site int REFERENCES sites)",
              "INSERT INTO sites VALUES (1, 'Nidd'), (2, 'old')", "INSERT INTO calls VALUES (1), (1)"])
    with connect(node.port) as first, connect(node.port) as second:
        for conn in first, second:
            conn.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        calls = ask(first, "SELECT count(*) FROM calls WHERE site = 1")
        second.execute("DELETE FROM calls WHERE site = 1")
        finish = in_background(first, "DELETE FROM sites WHERE id = 1")
        outcomes = [ask(second, "COMMIT"), finish(), ask(first, "COMMIT")]
        f.expect(outcomes != ["COMMIT", "DELETE 1", "COMMIT"], f"serializable: one transaction saw {calls} calls of a site, and yet deleted the site")

        first.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM calls")
        second.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE sites SET name = 'new' WHERE id = 2; COMMIT")
        outcomes = [ask(first, sql) for sql in ("INSERT INTO sites VALUES (3, 'new') ON CONFLICT DO NOTHING", "SELECT id FROM sites WHERE name = 'new'", "COMMIT")]
        f.expect(outcomes != ["INSERT 0 0", [], "COMMIT"], "serializable: one transaction found a name both taken and absent")


@case("wrong", "SCHEMA-14")
def strict_serializable_report_misses_receipt(f, trigger=True):
    """In strict mode, a SERIALIZABLE report sees a batch closed while that commit waits for its peer. A receipt then still joins the closed batch."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE control (batch int)", "INSERT INTO control VALUES (1)", "CREATE TABLE receipts (batch int, amount int)"])
    node = f.add("strict", [depot], flags=["--strict"] * trigger)
    f.settle()
    node.heal(Profile(100, 1000, 0))
    time.sleep(3)
    with connect(node.port) as clerk, connect(node.port) as closer, connect(node.port) as report:
        clerk.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO receipts SELECT batch, 100 FROM control")
        closer.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE control SET batch = 2")
        finish = in_background(closer, "COMMIT")
        f.require(until(lambda: ask(report, "SELECT batch FROM control") == [("2",)], 10, 0.01), "set-up: the batch was not closed")
        report.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        seen = ask(report, "SELECT batch, (SELECT count(*) FROM receipts WHERE batch = 1) FROM control")
        outcomes = [finish(), ask(report, "COMMIT"), ask(clerk, "COMMIT")]
    f.expect(outcomes != ["COMMIT"] * 3, f"serializable: the report saw (batch, receipts of batch 1) = {seen}, and all three committed")


@case("wrong", "SCHEMA-17")
def left_join_for_update_pairs_wrong_rows(f):
    """READ COMMITTED: LEFT JOIN ... FOR UPDATE waits for a row whose join column changes, and returns it with its former partner."""
    node = f.add("alone")
    node.run(["CREATE TABLE crews (id int PRIMARY KEY)", "CREATE TABLE jobs (crew int)", "INSERT INTO crews VALUES (1), (2)", "INSERT INTO jobs VALUES (1)"])
    with connect(node.port) as planner, connect(node.port) as clerk:
        planner.execute("BEGIN; UPDATE jobs SET crew = 2")
        finish = in_background(clerk, "SELECT jobs.crew, crews.id FROM jobs LEFT JOIN crews ON crews.id = jobs.crew FOR UPDATE OF jobs")
        planner.execute("COMMIT")
        f.expect((rows := finish()) in ([("2", None)], [("2", "2")]), f"join-holds: joined on equality, it gives {rows}")


@case("wrong", "SCHEMA-16")
def enum_array_literal_ignores_rename(f):
    """After RENAME VALUE, an array of labels in a default or a view keeps the old text: it fails, or means another label once the name is reused."""
    node = f.add("alone")
    node.run(["CREATE TYPE sev AS ENUM ('low', 'high')", "CREATE TABLE rules (id int, s sev, alert_on sev[] DEFAULT '{high}')",
              "CREATE VIEW worst AS SELECT id FROM rules WHERE s = ANY ('{high}')", "ALTER TYPE sev RENAME VALUE 'high' TO 'critical'",
              "ALTER TYPE sev ADD VALUE 'high' BEFORE 'critical'", "INSERT INTO rules VALUES (1, 'critical'), (2, 'high')"])
    for sql, wanted in ("SELECT DISTINCT alert_on FROM rules", [("{critical}",)]), ("SELECT id FROM worst", [("1",)]):
        f.expect((got := answer(node, sql)) == wanted, f"as-postgresql: {sql} gives {got}, not {wanted}")


@case("loss", "SCHEMA-6")
def second_creation_undoes_no_rename(f):
    """A depot that has not heard of a table and an enum creates them too. What was renamed keeps its new name."""
    create = ["CREATE TYPE sev AS ENUM ('low')", "ALTER TYPE sev ADD VALUE 'high'", "CREATE TABLE faults (id int PRIMARY KEY, s sev)"]
    north, south = apart(f, [], [*create, "INSERT INTO faults VALUES (1, 'high')", "ALTER TYPE sev RENAME VALUE 'high' TO 'top'",
                                 "ALTER TABLE faults RENAME s TO severity", "ALTER TABLE faults RENAME TO defects"], create)
    for node in north, south:
        arrives(f, node, "SELECT severity FROM defects", [("top",)])


@case("hole", "SCHEMA-6")
def dropped_scope_column_opens_no_table(f):
    """One depot scopes a table by a column while another drops that column. New rows do not go to every tablet."""
    north, _ = apart(f, ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)"],
                     ["SELECT siding.set_scope_column('defects', 'region')"], ["ALTER TABLE defects DROP region"])
    tablet = f.add("tablet", [north], (2,))
    f.sync()
    north.rows("INSERT INTO defects VALUES (1)")
    f.sync()
    f.expect(not (rows := tablet.rows("SELECT * FROM defects")), f"stays-in-scope: a tablet has {rows}")


@case("loss", "SCHEMA-5")
def undone_offline_work_is_listed_until_dismissed(f):
    """A delete, a NULL and two new parents that a depot's migration undoes are listed alike everywhere, and nothing else is."""
    depot, tablet = f.pair(*LIMITS, "CREATE TABLE signs (id int PRIMARY KEY, mph int)", "INSERT INTO signs VALUES (1, 20), (2, 40)",
                           "CREATE TABLE bridges (id int PRIMARY KEY)", "INSERT INTO bridges VALUES (1), (2), (3)",
                           "CREATE TABLE surveys (id int PRIMARY KEY, bridge int REFERENCES bridges ON UPDATE CASCADE ON DELETE SET NULL)",
                           "INSERT INTO surveys VALUES (1, 1), (2, 3), (3, 2)", "UPDATE surveys SET bridge = 1 WHERE id = 3")
    tablet.cut()
    tablet.run(["DELETE FROM limits WHERE id = 1", "UPDATE signs SET mph = NULL WHERE id = 1", "INSERT INTO signs VALUES (3, NULL)",
                "UPDATE surveys SET bridge = 2 WHERE id < 3"])
    depot.run(["SELECT pg_sleep(0.1)", "BEGIN; CREATE TEMP TABLE kept AS TABLE limits; TRUNCATE limits; INSERT INTO limits TABLE kept; COMMIT",
               "ALTER TABLE signs DROP mph", "UPDATE bridges SET id = 101 WHERE id = 1", "DELETE FROM bridges WHERE id = 3"])
    tablet.heal()
    f.sync()
    entries = "SELECT table_name, row_data::text, written_by FROM siding.conflicts ORDER BY 1, 2"
    wanted = [("limits", '{"id": 1, "_deleted": true}', "tablet"), ("signs", '{"id": 1, "mph": null}', "tablet"),
              ("surveys", '{"id": 1, "bridge": 2}', "tablet"), ("surveys", '{"id": 2, "bridge": 2}', "tablet")]
    for node in depot, tablet, f.add("newcomer", [depot]):
        arrives(f, node, entries, wanted)
    tablet.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")
    arrives(f, depot, entries, [])
    f.expect(not (found := depot.rows("SELECT * FROM siding.check()")), f"check: {found}")


@case("loss", "SCHEMA-7")
def unscoped_twins_keep_their_own_children(f):
    """Duplicates in tables with no scopes. One is renumbered, with or without a cascade, and the other is deleted."""
    north, _ = apart(f, ["CREATE TABLE defects (id int PRIMARY KEY, author text)",
                         "CREATE TABLE readings (defect int REFERENCES defects ON DELETE CASCADE ON UPDATE CASCADE, author text)",
                         "CREATE TABLE orders (defect int REFERENCES defects ON DELETE CASCADE, author text)"],
                     *([f"INSERT INTO {table} VALUES (7, '{name}')" for table in ("defects", "readings", "orders")] for name in ("north", "south")))
    f.sync()
    north.run(["UPDATE defects SET id = 8 WHERE author = 'south'", "DELETE FROM defects WHERE author = 'north'"])
    arrives(f, north, "SELECT * FROM readings", [("8", "south")], 5)
    arrives(f, north, "SELECT table_name, row_data->>'author' FROM siding.conflicts", [("orders", "south")], 5)


@case("stuck", "SCHEMA-15")
def kept_function_goes_with_its_last_use(f):
    """A dropped function that a default and a CHECK still use goes when they do, unless it was created again meanwhile."""
    function = "CREATE OR REPLACE FUNCTION {}() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'"
    north, south = apart(f, [function.format("one"), function.format("least_mm"), "CREATE TABLE readings (mm int)"], ["DROP FUNCTION one, least_mm"],
                         ["ALTER TABLE readings ALTER mm SET DEFAULT one(), ADD CHECK (mm >= least_mm())"])
    f.sync()
    north.run(["INSERT INTO readings DEFAULT VALUES", function.format("one"), "DROP TABLE readings"])
    names = "SELECT proname FROM pg_proc WHERE proname IN ('one', 'least_mm')"
    arrives(f, south, names, [("one",)])
    south.rows("DROP FUNCTION one")
    arrives(f, north, names, [])


@case("loss", "SCHEMA-19")
def rebuild_keeps_what_was_listed(f):
    """A table has a late value of a dropped column and an update of a deleted row. A rebuild cannot copy those, so they stay listed."""
    depot = migrated_while_offline(f, LIMITS, ["UPDATE limits SET mph = 7000 + id"], ["DELETE FROM limits WHERE id = 2", "ALTER TABLE limits DROP mph"])
    depot.run(["BEGIN; CREATE TABLE rebuilt AS TABLE limits; DROP TABLE limits; ALTER TABLE rebuilt RENAME TO limits; COMMIT"])
    expect_kept(f, depot, ["7001", "7002"], "limits")


def merged_past_the_lock(f, before, after):
    """As `merged_during`, on a depot where another session commits too, so that the transaction sees the tablet's writes."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "INSERT INTO readings VALUES (1, 10), (3, 30)", "CREATE TABLE log (n int)")
    with connect(depot.port) as admin:
        for sql in ["BEGIN", *before]:
            admin.execute(sql)
        tablet.run(["INSERT INTO readings VALUES (2, 7001)", "UPDATE readings SET mm = 7002 WHERE id = 1", "DELETE FROM readings WHERE id = 3"])
        f.sync()
        depot.rows("INSERT INTO log VALUES (1)")
        for sql in [*after, "COMMIT"]:
            admin.execute(sql)
    f.sync()
    return depot


@case("loss", "SCHEMA-1")
def busy_rebuild_lists_what_it_missed(f):
    """An insert, an update and a delete arrive between the copy and the DROP, and the transaction can see them."""
    depot = merged_past_the_lock(f, ["CREATE TABLE rebuilt AS TABLE readings"], ["DROP TABLE readings", "ALTER TABLE rebuilt RENAME TO readings"])
    expect_kept(f, depot, ["7001", "7002", "_deleted"], "readings")


@case("loss", "SCHEMA-1")
def delete_under_table_lock_lists_what_it_missed(f):
    """A transaction locks a table, archives it and deletes every row."""
    depot = merged_past_the_lock(f, ["LOCK TABLE readings", "CREATE TABLE archive AS TABLE readings"], ["DELETE FROM readings"])
    expect_kept(f, depot, ["7001", "7002"], "readings", "archive")


@case("loss", "SCHEMA-1")
def delete_after_for_update_lists_what_it_missed(f):
    """A transaction locks a row, and later deletes it."""
    depot = merged_past_the_lock(f, ["SELECT * FROM readings WHERE id = 1 FOR UPDATE"], ["DELETE FROM readings WHERE id = 1"])
    expect_kept(f, depot, ["7002"], "readings")


@case("loss", "SCHEMA-1")
def migration_finishes_beside_merges(f):
    """A row that arrives between the copy of a column and its NOT NULL does not fail the migration, and is listed."""
    depot = merged_during(f, ["BEGIN", "ALTER TABLE readings ADD depth int", "UPDATE readings SET depth = mm"],
                          ["ALTER TABLE readings ALTER depth SET NOT NULL", "ALTER TABLE readings DROP mm"], True)
    arrives(f, depot, "SELECT depth FROM readings WHERE id = 1", [("10",)], 5)
    expect_kept(f, depot, ["7001", "7002"], "readings")


@case("loss", "SCHEMA-1")
def alembic_rebuild_beside_a_tablet_and_a_dump(f):
    """Alembic rebuilds a table while a tablet inserts. Nothing is lost, and each dump from another depot restores with the rows that were always there."""
    north, south = two_depots(f, "CREATE TABLE readings (id int PRIMARY KEY, mm int)", "INSERT INTO readings SELECT -i, 0 FROM generate_series(1, 1000) i")
    tablet = f.add("tablet", [north], (1,))
    f.settle()
    url = lambda node: f"postgresql://siding:{fleet.PASSWORD}@127.0.0.1:{node.port}/siding"  # noqa: E731
    script = Path(__file__).parent.parent / "clients/rebuild_with_alembic.py"
    written, dumps = set(), []

    def dump_all_along():
        while alembic.poll() is None:
            dumps.append(subprocess.run(["/usr/lib/postgresql/15/bin/pg_dump", "--clean", "--if-exists", url(south)], capture_output=True, text=True))
    with subprocess.Popen(["/usr/bin/python3", script, url(north)]) as alembic, connect(tablet.port) as clerk:
        (dumper := threading.Thread(target=dump_all_along)).start()
        for key in itertools.takewhile(lambda _: alembic.poll() is None, itertools.count(1)):
            if ask(clerk, f"INSERT INTO readings (id, mm) VALUES ({key}, {key})") == "INSERT 0 1":
                written.add(key)
            time.sleep(0.005)
        dumper.join()
    f.require(alembic.returncode == 0, "Alembic failed")
    f.sync()
    kept = {mm for mm, in north.rows("SELECT mm FROM readings UNION SELECT (row_data->>'mm')::int FROM siding.conflicts")}
    f.expect(written <= kept, f"kept-or-listed: {len(written - kept)} of {len(written)} inserts are gone")
    spare = f.add("spare")
    for dump in dumps:
        f.expect(dump.returncode == 0, f"dump-finishes: {dump.stderr}")
        subprocess.run(["/usr/lib/postgresql/15/bin/psql", "-qv", "ON_ERROR_STOP=1", url(spare)], input=dump.stdout, text=True, check=True, stdout=subprocess.DEVNULL)
        f.expect((count := spare.one("SELECT count(mm) FROM readings WHERE id < 0")) == 1000, f"dump-is-whole: it has {count} of 1000 rows")


@case("loss", "SCHEMA-20")
def deleted_row_is_listed_with_its_last_write(f):
    """A tablet updates a column before and after a depot replaces it, and the row is deleted meanwhile. The entry has the second value."""
    tables = [f"limits{n}" for n in range(8)]  # The order of two columns' cells depends on their table's name.
    depot, tablet = f.pair(*(f"CREATE TABLE {t} (id int PRIMARY KEY, mph int); INSERT INTO {t} VALUES (1, 20)" for t in tables))
    tablet.cut()
    for t in tables:
        tablet.rows(f"UPDATE {t} SET mph = 7001")
        depot.run([f"ALTER TABLE {t} DROP mph, ADD mph int"])
    tablet.heal()
    f.sync()
    tablet.cut()
    for t in tables:
        tablet.rows(f"UPDATE {t} SET mph = 7002")
        depot.run([f"BEGIN; TABLE {t}; TRUNCATE {t}; COMMIT"])
    tablet.heal()
    f.sync()
    arrives(f, depot, "SELECT DISTINCT row_data->>'mph' FROM siding.conflicts", [("7002",)], 5)


@case("wrong", "SCHEMA-4")
def snapshot_meets_its_own_nodes_migration(f):
    """Another session migrates a table after a snapshot was taken, but before its first read. That read is right, or fails."""
    node = f.add("alone")
    node.run(INVOICES)
    copy = "BEGIN; ALTER TABLE invoices ADD copy int; UPDATE invoices SET copy = net; ALTER TABLE invoices DROP net; ALTER TABLE invoices RENAME copy TO net; COMMIT"
    for migration in REWRITE, REBUILD, copy:
        with connect(node.port) as reader:
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            before = answer(node, "SELECT id, net FROM invoices")
            node.run([migration])
            f.expect((got := ask(reader, "SELECT id, net FROM invoices")) in (before, "ERROR 40001"), f"one-snapshot: {before} was read as {got}")


@case("wrong", "SCHEMA-21")
def domain_follows_its_enum(f):
    """A domain's check takes a label that was added later, and its default follows a rename."""
    node = f.add("alone")
    node.run(["CREATE TYPE state AS ENUM ('new')", "CREATE DOMAIN label AS text CHECK (VALUE::state IS NOT NULL)", "CREATE DOMAIN phase AS state DEFAULT 'new'",
              "CREATE TABLE jobs (label label, phase phase)", "ALTER TYPE state ADD VALUE 'parked'", "ALTER TYPE state RENAME VALUE 'new' TO 'open'"])
    got = answer(node, "INSERT INTO jobs (label) VALUES ('parked') RETURNING *")
    f.expect(got == [("parked", "open")] and not listed(node), f"as-postgresql: it gives {got}, and lists {listed(node)}")


def differs_from_postgresql(f, setup, query, wanted):
    node = f.add("alone")
    node.run(setup)
    f.expect((got := answer(node, query)) == wanted, f"as-postgresql: {query} gives {got}, not {wanted}")


@case("wrong", "SCHEMA-22")
def update_through_view_sets_null_for_default(f):
    """SET x = DEFAULT through a view that has no default of its own stores NULL."""
    differs_from_postgresql(f, ["CREATE TABLE t (x int DEFAULT 5)", "INSERT INTO t VALUES (1)", "CREATE VIEW v AS TABLE t", "UPDATE v SET x = DEFAULT"], "TABLE t", [(None,)])


@case("wrong", "SCHEMA-23")
def view_survives_rename_to_an_alias(f):
    """A view still works after its table is given the name of one of the view's subqueries or functions."""
    differs_from_postgresql(f, ["CREATE TABLE t (x int)", "INSERT INTO t VALUES (1)", "CREATE VIEW v AS SELECT x, y, b FROM t, (SELECT 2 AS y) a, abs(3) b",
                                "ALTER TABLE t RENAME TO a", "TABLE v", "ALTER TABLE a RENAME TO b"], "TABLE v", [("1", "2", "3")])


@case("wrong", "SCHEMA-23")
def view_survives_rename_of_a_table_named_like_its_with(f):
    """A view's WITH query has the name of the table that it reads. The view still works after the table is renamed."""
    differs_from_postgresql(f, ["CREATE TABLE t (x int)", "INSERT INTO t VALUES (1)", "CREATE VIEW v AS WITH t AS (SELECT x + 1 AS x FROM t) SELECT x FROM t",
                                "ALTER TABLE t RENAME TO u"], "TABLE v", [("2",)])


@case("wrong", "SCHEMA-24")
def row_star_in_materialized_view_keeps_its_columns(f):
    """ROW(t.*) in a materialized view stands for the columns that the table had."""
    differs_from_postgresql(f, ["CREATE TABLE t (x int)", "INSERT INTO t VALUES (1)", "CREATE MATERIALIZED VIEW m AS SELECT ROW(t.*)::text AS r FROM t",
                                "ALTER TABLE t ADD y int", "REFRESH MATERIALIZED VIEW m"], "TABLE m", [("(1)",)])


@case("wrong", "SCHEMA-24")
def whole_row_beside_a_row_star_gains_columns(f):
    """A whole row does gain them, also in the same view."""
    differs_from_postgresql(f, ["CREATE TABLE t (x int)", "INSERT INTO t VALUES (1)", "CREATE MATERIALIZED VIEW m AS SELECT ROW(t.*)::text AS a, t::text AS b FROM t",
                                "ALTER TABLE t ADD y int", "REFRESH MATERIALIZED VIEW m"], "TABLE m", [("(1)", "(1,)")])


@case("wrong", "SCHEMA-24")
def nested_stars_in_materialized_view_keep_their_columns(f):
    """The same in a subquery, in VALUES and in a condition."""
    differs_from_postgresql(f, ["CREATE TABLE t (x int)", "INSERT INTO t VALUES (1)",
                                "CREATE MATERIALIZED VIEW m AS SELECT (SELECT ROW(t.*, 2)::text) AS a FROM t WHERE ROW(t.*) IS NOT NULL "
                                "UNION ALL SELECT v::text FROM t, LATERAL (VALUES (t.*)) AS v",
                                "ALTER TABLE t ADD y int", "REFRESH MATERIALIZED VIEW m"], "SELECT a FROM m ORDER BY length(a)", [("(1)",), ("(1,2)",)])


@case("stuck", "SCHEMA-15")
def dropped_sequence_blocks_inserts(f):
    """One depot drops an unused sequence while another uses it in a default. The table still takes rows."""
    north, _ = apart(f, ["CREATE SEQUENCE tickets", "CREATE TABLE jobs (ticket int)"], ["DROP SEQUENCE tickets"], ["ALTER TABLE jobs ALTER ticket SET DEFAULT nextval('tickets')"])
    f.sync()
    f.expect(not (state := north.state("INSERT INTO jobs DEFAULT VALUES")), f"usable: an insert gets {state}")


@case("wrong", "PROM-9")
def delete_after_for_update_lists_just_what_it_did_not_read(f):
    """A peer's update arrives after FOR UPDATE. It counts as seen only if a later lock or RETURNING reads its column."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "INSERT INTO readings SELECT id, 0 FROM generate_series(1, 4) id")
    with connect(depot.port) as conn:
        conn.execute("BEGIN; SELECT * FROM readings FOR UPDATE")
        tablet.rows("UPDATE readings SET mm = 7000 + id")
        f.sync()
        conn.execute("SELECT mm FROM readings WHERE id = 1 FOR UPDATE; DELETE FROM readings WHERE id = 1")
        conn.execute("DELETE FROM readings WHERE id = 2 RETURNING *")
        conn.execute("SELECT id FROM readings WHERE id = 3 FOR UPDATE; DELETE FROM readings WHERE id = 3")
        conn.execute("DELETE FROM readings WHERE id = 4 RETURNING id; COMMIT")
    got = answer(depot, "SELECT row_data ->> 'mm' FROM siding.conflicts ORDER BY 1")
    f.expect(got == [("7003",), ("7004",)], f"listed-unless-seen: {got}")


@case("wrong", "PROM-9")
def delete_after_for_update_lists_just_what_no_plain_select_returned(f):
    """A peer's update arrives after FOR UPDATE. A plain SELECT counts as seeing it only if it returns that row, and reads that column."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int, ref int)", "CREATE INDEX ON readings (mm)",
                           "INSERT INTO readings SELECT id, 0, id FROM generate_series(1, 7) id")
    with connect(depot.port) as conn:
        conn.execute("BEGIN; SELECT * FROM readings FOR UPDATE")
        tablet.rows("UPDATE readings SET mm = 7000 + id")
        f.sync()
        for query, wanted in [("SELECT mm FROM readings ORDER BY mm + 0 DESC LIMIT 1 OFFSET 6", [(7001,)]),
                              ("SELECT a.mm FROM readings a JOIN readings b ON b.ref = a.id + 1 WHERE b.id = 3", [(7002,)]),
                              ("SELECT id FROM readings WHERE id = 4", [(4,)]),
                              ("SELECT mm FROM readings WHERE mm > 7005 ORDER BY mm DESC", [(7007,), (7006,)])]:
            f.expect((got := conn.execute(query).fetchall()) == wanted, f"answer: {query} gives {got}")
        conn.execute("EXPLAIN ANALYZE SELECT mm FROM readings WHERE id = 5")
        conn.execute("DELETE FROM readings; COMMIT")
    got = answer(depot, "SELECT row_data ->> 'mm' FROM siding.conflicts ORDER BY 1")
    f.expect(got == [("7003",), ("7004",), ("7005",)], f"listed-unless-seen: {got}")


@case("wrong", "SCHEMA-25")
def lock_on_one_table_hides_merges_into_another(f):
    """A READ COMMITTED transaction has locked one table. It must still see, add to and respect what a tablet delivers to another."""
    depot, tablet = f.pair("CREATE TABLE notes (body text)", "CREATE TABLE counts (id int PRIMARY KEY, n int)", "INSERT INTO counts VALUES (1, 0)")
    for key, also in (2, "SELECT 1"), (3, "INSERT INTO notes VALUES ('late')"):
        with connect(depot.port) as conn:
            conn.execute("BEGIN; LOCK TABLE notes")
            tablet.run([f"INSERT INTO counts VALUES ({key}, 0)", f"UPDATE counts SET n = {key}0 WHERE id = 1", also])
            f.sync()
            got = [ask(conn, "UPDATE counts SET n = n + 1 WHERE id = 1 RETURNING n"), ask(conn, f"INSERT INTO counts VALUES ({key}, 1)")]
            f.expect(got == [[(f"{key}1",)], "ERROR 23505"], f"read-committed: {got}")


@case("wrong", "SCHEMA-33")
def lock_hides_merges_from_a_stable_function(f):
    """The same where the other table is read only by a stable function."""
    depot, tablet = f.pair("CREATE TABLE notes (body text)", "CREATE TABLE counts (n int)",
                           "CREATE FUNCTION total() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM counts); END'")
    with connect(depot.port) as conn:
        conn.execute("BEGIN; LOCK TABLE notes; TABLE notes")
        tablet.run(["INSERT INTO notes VALUES ('late'); INSERT INTO counts VALUES (1)"])
        f.sync()
        f.expect((got := ask(conn, "SELECT total()")) == [("1",)], f"read-committed: {got}")


@case("loss", "SCHEMA-50")
def update_from_a_copy_erases_a_row_that_passed_the_lock(f):
    """A migration copies a column, and writes it back with a function. A row that a tablet delivers in between must keep its value, or be listed."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "CREATE TABLE notes (body text)", "INSERT INTO readings VALUES (1, -1)",
                           "CREATE FUNCTION mended(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN abs(n); END'")
    with connect(depot.port) as conn:
        conn.execute("BEGIN; ALTER TABLE readings ADD raw int; UPDATE readings SET raw = mm")
        tablet.run(["INSERT INTO readings VALUES (2, 7002); INSERT INTO notes VALUES ('late')"])
        f.sync()
        conn.execute("UPDATE readings SET mm = mended(raw); ALTER TABLE readings DROP raw; COMMIT")
    f.sync()
    found = lambda: (answer(depot, "TABLE readings"), listed(depot))  # noqa: E731
    f.expect(until(lambda: "7002" in str(found()), 5), f"kept-or-listed: {found()}")


@case("stuck", "SCHEMA-25")
def merged_row_fails_a_migration_on_a_busy_depot(f):
    """Rows arrive between a migration's UPDATE and its new constraints, and another session commits. It must finish, and they must be listed."""
    depot, tablet = f.pair("CREATE TABLE notes (body text)", "CREATE TABLE readings (id int PRIMARY KEY, mm int)", "INSERT INTO readings VALUES (1, 10), (2, 20)")
    with connect(depot.port) as admin:
        admin.execute("BEGIN; ALTER TABLE readings ADD depth int; UPDATE readings SET depth = mm")
        tablet.run(["INSERT INTO readings VALUES (3, 10)", "UPDATE readings SET mm = -1 WHERE id = 2"])
        f.sync()
        depot.rows("INSERT INTO notes VALUES ('busy')")
        steps = ["ALTER TABLE readings ALTER depth SET NOT NULL", "ALTER TABLE readings ADD CHECK (mm > 0)", "CREATE UNIQUE INDEX ON readings (mm)", "COMMIT"]
        f.require((got := [ask(admin, sql) for sql in steps])[-1] == "COMMIT", f"finishes: {got}")
    f.sync()
    for node in depot, tablet:
        arrives(f, node, "SELECT kind, row_data ->> 'id' FROM siding.conflicts ORDER BY 1, 2", [("check", "2"), ("not_null", "3"), ("unique", "1"), ("unique", "3")])


@case("wrong", "SCHEMA-26")
def snapshot_ignores_its_nodes_rules_after_an_unrelated_rewrite(f):
    """One table is rewritten after a snapshot. The transaction must still obey what its node then does to others, even once it has read that table."""
    for first, read in ("SELECT 1", [("1",)]), ("TABLE visits", [("1", "5")]):
        node = f.add(f"alone{len(f.nodes)}")
        trigger = "CREATE OR REPLACE FUNCTION guard() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {}; END$$"
        node.run([*VISITS, "INSERT INTO visits VALUES (1, 5)", "CREATE TYPE state AS ENUM ('new')", "CREATE TABLE jobs (state state)", trigger.format("RETURN NEW"),
                  "CREATE TRIGGER guard BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION guard()"])
        with connect(node.port) as conn:
            conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            node.run(["ALTER TABLE visits ADD token uuid DEFAULT gen_random_uuid()", trigger.format("RAISE 'closed'"), "ALTER TYPE state ADD VALUE 'parked'",
                      "CREATE INDEX ON jobs (state)", "CREATE TABLE fresh (n int)"])
            steps = [first, "INSERT INTO jobs VALUES ('new')", "INSERT INTO jobs VALUES ('parked')", "INSERT INTO fresh VALUES (1)", "CREATE INDEX ON fresh (n)",
                     "INSERT INTO notes VALUES ('refused')"]
            got = [ask(conn, sql) for sql in steps]
        f.expect(got == [read, *["INSERT 0 1"] * 3, "CREATE INDEX", "ERROR P0001"], f"as-postgresql: {got}")


@case("wrong", "SCHEMA-26")
def catalogs_show_a_snapshots_tables_after_a_rebuild(f):
    """As pg_dump does, a snapshot finds a table in the catalogs and then reads it. Its node has rebuilt the table before either."""
    node = f.add("alone")
    node.run(INVOICES)
    steps = "SELECT oid FROM pg_class WHERE relname = 'invoices'", "TABLE invoices", "SELECT 'invoices'::regclass::oid"
    before = [answer(node, sql) for sql in steps]
    with connect(node.port) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1")
        node.run([REBUILD])
        f.expect((got := [ask(reader, sql) for sql in steps]) == before, f"one-snapshot: {before} was read as {got}")


@case("wrong", "SCHEMA-34")
def snapshot_reads_rewritten_and_new_tables_in_turn(f):
    """A reader goes to and fro between a table that was rewritten after its snapshot, the catalogs, and newer objects. Each answer stays the same."""
    node, peer = two_depots(f, *VISITS, "INSERT INTO visits VALUES (1, 5)", "INSERT INTO notes VALUES ('a')")
    steps = {"TABLE notes": [("a", "3")], "TABLE visits": [("1", "5")], "TABLE fresh": [], "SELECT count(*) FROM pg_class WHERE relname = 'fresh'": [("0",)],
             "SELECT two()": [("2",)], "SELECT body, seen FROM notes, visits": [("a", "5")], "SELECT pages FROM notes": [("3",)]}
    with connect(node.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.run(["ALTER TABLE visits ALTER seen TYPE int USING seen * 2", "ALTER TABLE notes ADD pages int DEFAULT 3", "CREATE TABLE fresh (n int)",
                  "CREATE FUNCTION two() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END'"])
        for column in "author", "place":
            for prepares, (sql, wanted) in itertools.product([False, False, True, True], steps.items()):
                got = [tuple(map(str, row)) for row in conn.execute(sql, prepare=prepares)]
                f.expect(got == wanted, f"one-snapshot: {sql} gives {got}")
            f.sync()
            peer.rows(f"ALTER TABLE notes ADD {column} text")
            f.sync()
        conn.execute("TABLE visits")
        f.expect((got := ask(conn, "INSERT INTO fresh VALUES (1)")) == "INSERT 0 1", f"as-postgresql: {got}")


@case("wrong", "SCHEMA-34")
def reading_the_catalogs_takes_a_snapshots_new_column_away(f):
    """One table is rewritten after a snapshot, and another gets a column. A read of the catalogs must not make that column unknown."""
    node = f.add("alone")
    node.run([*VISITS, "INSERT INTO visits VALUES (1, 5)", "INSERT INTO notes VALUES ('a')"])
    with connect(node.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.run(["ALTER TABLE visits ADD token uuid DEFAULT gen_random_uuid()", "ALTER TABLE notes ADD pages int DEFAULT 3"])
        got = [ask(conn, sql) for sql in ("SELECT pages FROM notes", "SELECT count(*) > 0 FROM pg_class", "SELECT pages FROM notes")]
    f.expect(got == [[("3",)], [("True",)], [("3",)]], f"as-postgresql: {got}")


@case("promise", "SCHEMA-26")
def unrelated_merged_schema_fails_a_snapshots_ddl(f):
    """A peer changes one table. A REPEATABLE READ transaction may still migrate another, and must not then read half of the peer's change."""
    north, south = two_depots(f, *VISITS, "INSERT INTO visits VALUES (1, 5)")
    with connect(north.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE notes")
        south.run(["BEGIN; ALTER TABLE visits ADD twice int; UPDATE visits SET twice = seen * 2; COMMIT"])
        f.sync()
        got = [ask(conn, sql) for sql in ("ALTER TABLE notes ADD author text", "INSERT INTO notes VALUES ('a', 'b')", "SAVEPOINT s")]
        f.expect(ask(conn, "TABLE visits") in ([("1", "5")], "ERROR 40001"), "one-snapshot: it read the new column")
        got += [ask(conn, "ROLLBACK TO s"), ask(conn, "COMMIT")]
    f.expect(got[-1] == "COMMIT", f"finishes: {got}")


@case("wrong", "SCHEMA-27")
def cascade_spares_child_of_parent_that_moved_before_its_commit(f):
    """One transaction inserts a parent and a child, and then gives the parent another scope. Deleting the parent on the tablet must take the child."""
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')",
                           "CREATE TABLE remarks (defect int REFERENCES defects ON DELETE CASCADE)", scopes=(1, 2))
    tablet.run(["BEGIN; INSERT INTO defects VALUES (7, 1); INSERT INTO remarks VALUES (7); UPDATE defects SET region = 2; COMMIT", "DELETE FROM defects"])
    f.expect(not (got := answer(tablet, "TABLE remarks")), f"cascades: {got} is left")


@case("wrong", "SCHEMA-6")
def second_create_domain_brings_a_dropped_check_back(f):
    """One depot creates a domain and drops its check. Another runs only the first step, later. The check must stay dropped."""
    create = "CREATE DOMAIN gauge AS int CHECK (VALUE > 0)"
    north, south = apart(f, [], [create, "ALTER DOMAIN gauge DROP CONSTRAINT gauge_check"], [create])
    f.sync()
    for node in north, south:
        f.expect((got := answer(node, "SELECT (-1)::gauge")) == [("-1",)], f"stays-dropped: {got}")


@case("loss", "SCHEMA-28")
def copy_and_delete_destroys_merged_rows(f):
    """One transaction copies a table, with no lock, and deletes its rows. What a tablet delivers in between must be kept or listed."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "CREATE TABLE archive (id int, mm int)")
    copies = ["INSERT INTO archive TABLE readings", "CREATE TABLE copy AS TABLE readings", "CREATE TEMP TABLE scratch AS TABLE readings",
              "MERGE INTO archive a USING readings r ON a.id = r.id WHEN NOT MATCHED THEN INSERT VALUES (r.id, r.mm)"]
    for n, copy in enumerate(copies, 1):
        tablet.rows(f"INSERT INTO readings VALUES ({n}, 10)")
        f.sync()
        with connect(depot.port) as admin:
            admin.execute(f"BEGIN; {copy}")
            tablet.run([f"UPDATE readings SET mm = 700{n}", f"INSERT INTO readings VALUES (1{n}, 800{n})"])
            f.sync()
            admin.execute("DELETE FROM readings; COMMIT")
        f.sync()
        expect_kept(f, depot, [f"700{n}", f"800{n}"], "readings", "archive")


@case("loss", "SCHEMA-5")
def late_delete_undone_by_delete_and_reinsert(f):
    """A depot copies a table, deletes its rows and inserts them anew. A tablet's deletes, during and after that, must be listed."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "INSERT INTO readings VALUES (1, 10), (2, 20), (3, 30)")
    with connect(depot.port) as admin:
        admin.execute("BEGIN; CREATE TEMP TABLE copy AS TABLE readings")
        tablet.rows("DELETE FROM readings WHERE id = 1")
        f.sync()
        tablet.cut()
        tablet.rows("DELETE FROM readings WHERE id = 2")
        admin.execute("DELETE FROM readings; INSERT INTO readings TABLE copy; COMMIT")
    tablet.heal()
    f.sync()
    for node in depot, tablet:
        arrives(f, node, "SELECT row_data ->> 'id', row_data ->> '_deleted' FROM siding.conflicts ORDER BY 1", [("1", "true"), ("2", "true")])


def renumber_one_twin_and_delete_the_other(f, north):
    north.run(["UPDATE defects SET id = 8 WHERE note = 'north'", "DELETE FROM defects WHERE note = 'south'"])
    f.expect(north.rows("TABLE remarks") == [(8,)] or listed(north), f"kept-or-listed: the remarks are {north.rows('TABLE remarks')}")


TWINS = ["CREATE TABLE defects (id int PRIMARY KEY, note text)", "CREATE TABLE remarks (defect int)"]
CASCADE = "ALTER TABLE remarks ADD FOREIGN KEY (defect) REFERENCES defects ON UPDATE CASCADE ON DELETE CASCADE"
NORTHS_DEFECT = ["INSERT INTO defects VALUES (7, 'north')", "INSERT INTO remarks VALUES (7)", CASCADE]


@case("loss", "SCHEMA-7")
def cascade_deletes_child_that_is_older_than_the_twin(f):
    """A child has no note of its parent, since it is older than its foreign key. It is older than the twin too, so it cannot be the twin's."""
    north, _ = apart(f, TWINS, NORTHS_DEFECT, ["INSERT INTO defects VALUES (7, 'south')"])
    f.sync()
    renumber_one_twin_and_delete_the_other(f, north)


@case("loss", "SCHEMA-7")
def cascade_deletes_unnoted_child_that_is_newer_than_both_twins(f):
    """The same where the twin came first, so that nothing tells whose the child is. It goes with the wrong one, unlisted."""
    _, north = apart(f, TWINS, ["INSERT INTO defects VALUES (7, 'south')"], NORTHS_DEFECT)
    f.sync()
    renumber_one_twin_and_delete_the_other(f, north)


@case("promise", "SCHEMA-2")
def check_that_met_a_type_change_does_not_restore(f):
    """One depot changes a column's type while another adds a CHECK for the old one. What pg_dump would write for the table's constraints must be valid."""
    north, _ = apart(f, VISITS, [EPOCH_TO_TIME], ["ALTER TABLE visits ADD CHECK (seen / 86400 > 0)"])
    f.sync()
    for definition, in north.rows("SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'visits'::regclass AND contype = 'c'"):
        f.expect(not (state := north.state(f"CREATE TEMP TABLE restored (LIKE visits, {definition})")), f"restores: {definition} gets {state}")


@case("promise", "SCHEMA-2")
def index_and_generated_column_that_met_a_type_change_restore(f):
    """The same for an index, a generated column, and a CHECK of which one part still fits. That part is enforced."""
    north, _ = apart(f, VISITS, [EPOCH_TO_TIME], ["CREATE INDEX by_day ON visits ((seen / 86400)) WHERE seen > 0", "ALTER TABLE visits ADD CHECK (seen > 0 AND id > 0)",
                                                  "ALTER TABLE visits ADD day int GENERATED ALWAYS AS (seen / 86400) STORED"])
    f.sync()
    check = north.one("SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'visits'::regclass AND contype = 'c'")
    index = north.one("SELECT pg_get_indexdef('by_day'::regclass)").replace("by_day", "again").replace("public.visits", "restored")
    day = north.one("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'visits'::regclass")
    for sql in (f"CREATE TABLE restored (id int, seen timestamptz, day int GENERATED ALWAYS AS ({day}) STORED, {check})", index, "INSERT INTO restored VALUES (1, now())"):
        f.expect(not (state := north.state(sql)), f"restores: {sql} gets {state}")
    f.expect(north.state("INSERT INTO restored VALUES (0, now())") == "23514", "enforced: the part that fits is not")


@case("promise", "SCHEMA-70")
def index_that_casts_back_by_the_time_zone_does_not_restore(f):
    """One depot gives a column a time zone while another indexes its date. What pg_dump would write for the index must be valid."""
    north, _ = apart(f, ["CREATE TABLE visits (seen timestamp)"], ["ALTER TABLE visits ALTER seen TYPE timestamptz"], ["CREATE INDEX by_day ON visits ((seen::date))"])
    f.sync()
    index = north.one("SELECT pg_get_indexdef('by_day'::regclass)").replace("by_day", "again")
    f.expect(not (state := north.state(index)), f"restores: {index} gets {state}")


@case("promise", "SCHEMA-70")
def every_cast_back_by_the_time_zone_restores_with_its_meaning(f):
    """The same for a generated column and a predicate, and for other pairs of types. The copy must compute what the original does."""
    forms = [("timestamp", "timestamptz", "extract(hour FROM seen)"), ("date", "timestamptz", "seen - date '2027-01-01'"),
             ("timestamptz", "timestamp", "extract(hour FROM seen AT TIME ZONE 'Asia/Tokyo')"), ("timestamptz", "date", "extract(hour FROM seen AT TIME ZONE 'Asia/Tokyo')")]
    north, _ = apart(f, [f"CREATE TABLE visits{n} (seen {old})" for n, (old, _, _) in enumerate(forms)],
                     [f"ALTER TABLE visits{n} ALTER seen TYPE {new}" for n, (_, new, _) in enumerate(forms)],
                     [f"ALTER TABLE visits{n} ADD part int GENERATED ALWAYS AS ({part}) STORED; CREATE INDEX late{n} ON visits{n} (seen) WHERE {part} > 1"
                      for n, (_, _, part) in enumerate(forms)])
    f.sync()
    for n, (_, new, _) in enumerate(forms):
        part = north.one(f"SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'visits{n}'::regclass")
        index = north.one(f"SELECT pg_get_indexdef('late{n}'::regclass)").replace("late", "again").replace("visits", "restored")
        for sql in f"CREATE TABLE restored{n} (seen {new}, part int GENERATED ALWAYS AS ({part}) STORED)", index:
            f.require(not (state := north.state(sql)), f"restores: {sql} gets {state}")
        north.run(["SET timezone = 'America/Denver'", *(f"INSERT INTO {table}{n} VALUES ('2027-07-01 23:30')" for table in ("visits", "restored"))])
        rows = [north.rows(f"TABLE {table}{n}") for table in ("visits", "restored")]
        f.expect(rows[0] == rows[1], f"same: {part} gives {rows}")


def expect_index_of_text_restores(f, create):
    north, _ = apart(f, ["CREATE TABLE visits (seen text)"], ["ALTER TABLE visits ALTER seen TYPE date USING seen::date"], [create])
    f.sync()
    index = north.one("SELECT pg_get_indexdef('by_year'::regclass)").replace("by_year", "again")
    f.expect(not (state := north.state(index)), f"restores: {index} gets {state}")


@case("promise", "SCHEMA-70")
def index_that_casts_back_to_text_does_not_restore(f):
    """One depot makes a column of text a date while another indexes its first letters. No immutable SQL turns a date into text."""
    expect_index_of_text_restores(f, "CREATE INDEX by_year ON visits (left(seen, 4)) WHERE seen <> ''")


@case("promise", "SCHEMA-70")
def unique_index_that_casts_back_to_text_does_not_restore(f):
    """The same for a unique index, which a dump must not replace by one that enforces nothing."""
    expect_index_of_text_restores(f, "CREATE UNIQUE INDEX by_year ON visits (left(seen, 4))")


@case("promise", "SCHEMA-70")
def generated_column_that_casts_back_to_text_does_not_restore(f):
    """The same for a generated column, without which its whole table is not restored."""
    north, _ = apart(f, ["CREATE TABLE visits (seen text)"], ["ALTER TABLE visits ALTER seen TYPE date USING seen::date"],
                     ["ALTER TABLE visits ADD year text GENERATED ALWAYS AS (left(seen, 4)) STORED"])
    f.settle()
    year = north.one("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'visits'::regclass")
    table = f"CREATE TABLE restored (seen date, year text GENERATED ALWAYS AS ({year}) STORED)"
    f.expect(not (state := north.state(table)), f"restores: {table} gets {state}")


def expect_casts_back_restore(f, forms):
    """Each form has a column's old and new type, an expression of the old one, and values of the new. The restored column must compute what the original does."""
    north, _ = apart(f, [SPARES[0], *[f"CREATE TABLE visits{n} (seen {old})" for n, (old, *_) in enumerate(forms)]],
                     [f"ALTER TABLE visits{n} ALTER seen TYPE {new} USING seen::{new}" for n, (_, new, *_) in enumerate(forms)],
                     [f"ALTER TABLE visits{n} ADD part text GENERATED ALWAYS AS ({part}) STORED" for n, (_, _, part, _) in enumerate(forms)])
    f.settle()
    for n, (_, new, _, values) in enumerate(forms):
        part = north.one(f"SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'visits{n}'::regclass")
        sql = f"CREATE TABLE restored{n} (seen {new}, part text GENERATED ALWAYS AS ({part}) STORED)"
        f.require(not (state := north.state(sql)), f"restores: {sql} gets {state}")
        rows = ", ".join(["(NULL)", *(f"('{value}')" for value in values)])
        north.run(["SET timezone = 'America/Denver'; SET datestyle = German", *(f"INSERT INTO {table}{n} VALUES {rows}" for table in ("visits", "restored"))])
        parts = [north.rows(f"SELECT part FROM {table}{n} ORDER BY seen") for table in ("visits", "restored")]
        f.expect(parts[0] == parts[1] and len(set(parts[0])) == len(values) + 1, f"same: {part} gives {parts}")


@case("promise", "SCHEMA-70")
def cast_back_to_or_from_text_restores_with_its_meaning(f):
    """The same for other pairs of types, and for odd values."""
    times = ["2027-07-01 23:30", "0044-03-15 01:02:03.25 BC", "12345-01-02 00:00:00.000001", "infinity", "-infinity"]
    expect_casts_back_restore(f, [*[(old, new, "upper(seen)", times) for old, new in [("text", "date"), ("varchar(40)", "timestamp"), ("text", "timestamptz")]],
                                  ("text", "sev", "upper(seen)", ["low", "high"]), ("sev", "text", "(seen > 'low')::text", ["low", "high"]),
                                  ("date", "text", "(seen - date '2027-01-01')::text", ["2027-07-01", "0999-01-02"]),
                                  ("timestamp", "varchar(40)", "extract(epoch FROM seen)::text", ["2027-07-01 23:30:01.25", "2027-07-01T00:00:00"])])


@expected_failure
@case("promise", "SCHEMA-70")
def cast_back_of_an_interval_to_text_does_not_restore(f):
    """The same for a cast that is not spelled out."""
    expect_casts_back_restore(f, [("text", "interval", "upper(seen)", ["1 day"])])


@case("wrong", "SCHEMA-65")
def index_that_casts_back_answers_under_other_settings(f):
    """An index that met a change of type is computed in UTC and ISO. A session with other settings must find what a scan finds."""
    forms = [("timestamp", "timestamptz", "((seen::date))", "seen::timestamp::date = '2027-07-01'", 1), ("text", "date", "(left(seen, 4))", "left(seen::text, 4) = '2027'", 0),
             ("timestamp", "timestamptz", "(id) WHERE seen::date > '2027-07-01'", "id = 1 AND seen::timestamp::date > '2027-07-01'", 0)]
    north, _ = apart(f, [f"CREATE TABLE visits{n} (id int, seen {form[0]})" for n, form in enumerate(forms)],
                     [f"ALTER TABLE visits{n} ALTER seen TYPE {form[1]} USING seen::{form[1]}" for n, form in enumerate(forms)],
                     [f"CREATE INDEX ON visits{n} {form[2]}" for n, form in enumerate(forms)])
    f.sync()
    with connect(north.port) as conn:
        conn.execute("SET timezone = 'America/Denver'; SET datestyle = German")
        for n, (_, _, _, condition, wanted) in enumerate(forms):
            conn.execute(f"INSERT INTO visits{n} SELECT i, timestamp '2027-07-01 23:30' + (i - 1) * interval '1 year' FROM generate_series(1, 2000) i")
            found = conn.execute(f"SELECT count(*) FROM visits{n} WHERE {condition}").fetchone()[0]
            f.expect(found == wanted, f"as-a-scan: {condition} finds {found} rows")


@case("stuck", "SCHEMA-69")
def concurrent_refresh_locks_readers_out(f):
    """While REFRESH CONCURRENTLY is open, others read the old rows without waiting, and it does not wait for readers. A plain one locks them out."""
    node = f.add("alone")
    node.run([*VISITS, "INSERT INTO visits VALUES (1, 1)", "CREATE MATERIALIZED VIEW latest AS TABLE visits", "CREATE UNIQUE INDEX ON latest (id)", "UPDATE visits SET seen = 2"])
    with connect(node.port) as admin, connect(node.port) as reader:
        for conn in admin, reader:
            conn.execute("SET lock_timeout = '1 s'")
        steps = [(reader, "BEGIN"), (reader, "DECLARE early CURSOR FOR SELECT seen FROM latest"), (admin, "BEGIN"), (admin, "REFRESH MATERIALIZED VIEW CONCURRENTLY latest"),
                 (reader, "SELECT seen FROM latest WHERE id = 1"), (admin, "COMMIT"), (reader, "FETCH ALL early"), (reader, "SELECT seen FROM latest"),
                 (admin, "REFRESH MATERIALIZED VIEW latest")]
        got = [ask(conn, sql) for conn, sql in steps][3:]
    f.expect(got == ["REFRESH MATERIALIZED VIEW", [("1",)], "COMMIT", [("1",)], [("2",)], "ERROR 55P03"], f"as-postgresql: {got}")


@expected_failure
@case("wrong", "SCHEMA-2")
def check_that_met_a_type_change_holds_nothing(f):
    """One depot turns seconds into a time while another checks that they are positive. A time before 1970 must be refused or listed."""
    north, _ = apart(f, VISITS, [EPOCH_TO_TIME], ["ALTER TABLE visits ADD CHECK (seen > 0)"])
    f.sync()
    f.expect(north.state("INSERT INTO visits VALUES (1, to_timestamp(-1))") or listed(north), "enforced: the row is taken, and nothing is listed")


@expected_failure
@case("stuck", "SCHEMA-2")
def generated_column_that_met_a_type_change_refuses_rows(f):
    """The other depot adds a generated column instead. The table must go on taking rows."""
    north, _ = apart(f, VISITS, [EPOCH_TO_TIME], ["ALTER TABLE visits ADD day int GENERATED ALWAYS AS (seen / 86400) STORED"])
    f.sync()
    f.expect(not (state := north.state("INSERT INTO visits VALUES (1, now())")), f"writable: an insert gets {state}")


@case("stuck", "SCHEMA-80")
def dropped_type_blocks_inserts(f):
    """One depot drops unused types, and makes one anew, while another adds columns of them with defaults. The table still takes rows, and the types can be dropped."""
    nodes = apart(f, ["CREATE TYPE sev AS ENUM ('low', 'high')", "CREATE TYPE size AS (mm int)", "CREATE DOMAIN code AS int", "CREATE TABLE jobs (id int)"],
                  ["DROP TYPE sev, size", "DROP DOMAIN code", "CREATE TYPE sev AS ENUM ('other')"],
                  ["ALTER TABLE jobs ADD sev sev DEFAULT 'high', ADD sevs sev[] DEFAULT '{low}', ADD size size DEFAULT '(3)', ADD code int DEFAULT 4::code"])
    f.sync()
    for node in nodes:
        got = answer(node, "INSERT INTO jobs VALUES (1) RETURNING *, 'other'::sev")
        f.expect(got == [("1", "high", "{low}", "(3)", "4", "other")], f"usable: an insert on {node.name} gives {got}")
    f.sync()
    f.expect((state := nodes[0].state("DROP TYPE size")) == "2BP01", f"in-use: a drop gets {state}")
    nodes[0].run(["DROP TYPE size CASCADE", "ALTER TABLE jobs ALTER code DROP DEFAULT"])
    f.sync()
    for node in nodes:
        arrives(f, node, "SELECT typname FROM pg_type WHERE typname IN ('size', 'code')", [])


SPARES = ["CREATE TYPE sev AS ENUM ('low', 'high')", "CREATE SEQUENCE numbers", "CREATE FUNCTION three() RETURNS int LANGUAGE sql AS 'SELECT 3'"]
TAGGED = "CREATE FUNCTION tagged(a text DEFAULT 'high'::sev::text, b bigint DEFAULT nextval('numbers'), c int DEFAULT three()) RETURNS text LANGUAGE sql AS 'SELECT a || c'"
TAG_TRIGGER = ["CREATE FUNCTION tag() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.tag = 'tagged'; RETURN NEW; END $$",
               "CREATE TRIGGER tag BEFORE INSERT ON jobs FOR EACH ROW WHEN (NEW.tag::sev IS NULL AND NEW.id < three() AND nextval('numbers') > 0) EXECUTE FUNCTION tag()"]
DROP_SPARES = ["DROP TYPE sev", "DROP SEQUENCE numbers", "DROP FUNCTION three"]


def spares_stay_while_used(f, uses, row, removal, schema=(), drops=()):
    """One depot drops a type, a sequence and a function, while another `uses` them for a table. They go once `removal` has run."""
    nodes = apart(f, [*SPARES, "CREATE TABLE jobs (id int, tag text)", *schema], [*drops, *DROP_SPARES], uses)
    f.sync()
    for node in nodes:
        got = answer(node, "INSERT INTO jobs (id) VALUES (1) RETURNING *")
        f.expect(got == [row], f"usable: an insert on {node.name} gives {got}")
    nodes[0].rows(removal)
    f.sync()
    for node in nodes:
        arrives(f, node, "SELECT to_regtype('sev'), to_regclass('numbers'), to_regproc('three')", [(None, None, None)])


@case("stuck", "SCHEMA-77")
def drop_breaks_the_default_of_a_parameter(f):
    """A column's default calls a function, whose parameters' defaults use what another depot drops. The table still takes rows."""
    spares_stay_while_used(f, [TAGGED, "ALTER TABLE jobs ALTER tag SET DEFAULT tagged()"], ("1", "high3"), "DROP FUNCTION tagged CASCADE")


@case("stuck", "SCHEMA-77")
def drop_breaks_the_default_of_a_kept_functions_parameter(f):
    """The same where that function is dropped too."""
    spares_stay_while_used(f, ["ALTER TABLE jobs ALTER tag SET DEFAULT tagged()"], ("1", "high3"), "ALTER TABLE jobs ALTER tag DROP DEFAULT", [TAGGED], ["DROP FUNCTION tagged"])


@case("stuck", "SCHEMA-77")
def drop_breaks_the_condition_of_a_trigger(f):
    """The same where a trigger's WHEN uses them."""
    spares_stay_while_used(f, TAG_TRIGGER, ("1", "tagged"), "DROP TRIGGER tag ON jobs")


@case("promise", "SCHEMA-95")
def index_that_names_a_dropped_type_does_not_restore(f):
    """One depot drops a type that another names in an index's expression. What pg_dump would write for the index must be valid."""
    north, _ = apart(f, ["CREATE DOMAIN code AS text", "CREATE TABLE jobs (id int, tag text)"], ["DROP DOMAIN code"],
                     ["CREATE UNIQUE INDEX by_tag ON jobs (lower(tag::code))"])
    f.settle()
    index = north.one("SELECT pg_get_indexdef('by_tag'::regclass)").replace("by_tag", "again")
    f.expect(not (state := north.state(index)), f"restores: {index} gets {state}")


@case("promise", "SCHEMA-95")
def what_an_index_names_stays_as_long_as_the_index(f):
    """The same for an enum in its predicate, and for a function. A drop that knows of the index asks for CASCADE, and they go with the index."""
    twice = "CREATE FUNCTION twice(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * n'"
    north, _ = apart(f, [SPARES[0], twice, "CREATE TABLE jobs (id int)"], ["DROP TYPE sev", "DROP FUNCTION twice"],
                     ["CREATE INDEX by_id ON jobs (twice(id)) WHERE CASE WHEN id > 0 THEN 'high'::sev END > 'low'"])
    f.settle()
    index = north.one("SELECT pg_get_indexdef('by_id'::regclass)").replace("by_id", "again")
    f.require(not (state := north.state(index)), f"restores: {index} gets {state}")
    states = [north.state(drop) for drop in ("DROP TYPE sev", "DROP FUNCTION twice")]
    f.require(states == ["2BP01"] * 2, f"in-use: the drops get {states}")
    north.rows("DROP INDEX by_id, again")
    arrives(f, north, "SELECT to_regtype('sev'), to_regproc('twice')", [(None, None)])


@case("stuck", "SCHEMA-114")
def report_with_a_temporary_table_never_binds_a_new_column(f):
    """Its own node has rewritten one table since its snapshot, and added a column to another. It can read both, in any order."""
    node = f.add("node")
    node.run([*VISITS, "INSERT INTO visits VALUES (1, 5)", "INSERT INTO notes VALUES ('a')"])
    with connect(node.port) as before, connect(node.port) as within:
        before.execute("CREATE TEMP TABLE scratch (id int)")
        for conn in before, within:
            conn.execute("SET statement_timeout = '30s'; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        within.execute("CREATE TEMP TABLE scratch (id int)")
        node.run([EPOCH_TO_TIME, "ALTER TABLE notes ADD grade int DEFAULT 2"])
        steps = {"SELECT seen FROM visits": [("5",)], "SELECT grade FROM notes": [("2",)], "CREATE TEMP TABLE picked AS SELECT seen FROM visits": "SELECT 1",
                 "CREATE TEMP VIEW grades AS SELECT grade FROM notes": "CREATE VIEW", "INSERT INTO scratch SELECT seen FROM visits": "INSERT 0 1",
                 "SELECT * FROM grades, picked, scratch": [("2", "5", "5")], "COMMIT": "COMMIT"}
        for conn in before, within:
            for sql, wanted in steps.items():
                f.require((got := ask(conn, sql)) == wanted, f"snapshot: {sql} gives {got}")


@case("stuck", "SCHEMA-112")
def index_on_a_temporary_table_costs_a_report_its_schema(f):
    """A REPEATABLE READ report indexes its temporary table. It still reads a table that a peer has migrated since its snapshot."""
    north, south = two_depots(f, *VISITS, "INSERT INTO visits VALUES (1, 5)")
    with connect(north.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TEMP TABLE picked AS SELECT id FROM visits")
        south.run([EPOCH_TO_TIME])
        f.sync()
        got = [ask(conn, sql) for sql in ("CREATE INDEX ON picked (id)", "ALTER TABLE picked ADD mark int", "SELECT seen FROM visits JOIN picked USING (id)",
                                          "DROP TABLE picked", "SELECT seen FROM visits", "COMMIT")]
    f.expect(got == ["CREATE INDEX", "ALTER TABLE", [("5",)], "DROP TABLE", [("5",)], "COMMIT"], f"snapshot: the report got {got}")


@case("stuck", "SCHEMA-113")
def new_column_of_a_peer_ends_a_report_that_calls_a_stable_function(f):
    """The function reads its caller's snapshot. Only one that reads the new column, which that snapshot lacks, has to fail."""
    north, south = two_depots(f, *VISITS, "INSERT INTO visits VALUES (1, 5)")
    queries = {"SELECT seen FROM visits WHERE id = 1": [("5",)], "SELECT count(*) FROM visits": [("1",)],
               "SELECT to_json(visits) FROM visits": "ERROR 40001", "SELECT (SELECT NEW_COLUMN FROM visits)": "ERROR 40001",
               "SELECT count(*) FROM visits WHERE NEW_COLUMN = 1": "ERROR 40001",
               "WITH w AS MATERIALIZED (TABLE visits) SELECT NEW_COLUMN FROM w": "ERROR 40001"}
    for number, (query, wanted) in enumerate(queries.items()):
        query = query.replace("NEW_COLUMN", f"c{number}")
        north.run([f"CREATE OR REPLACE FUNCTION look_up(int) RETURNS text STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN ({query}); END $$"])
        with connect(north.port) as conn:
            conn.execute("BEGIN; DECLARE report CURSOR FOR SELECT look_up(n) FROM generate_series(1, 2) n")
            south.run([f"ALTER TABLE visits ADD c{number} int; UPDATE visits SET c{number} = 1"])
            f.sync()
            f.expect((got := ask(conn, "FETCH report")) == wanted, f"snapshot: {query} gives {got}")
            conn.execute("ROLLBACK")


@case("stuck", "SCHEMA-78")
def drop_ignores_parameters_triggers_and_domains(f):
    """On one node, a drop of what they use asks for CASCADE, which takes the function, the trigger, the domain's check or the domain along."""
    depot = f.add("depot")
    depot.run([*SPARES, "CREATE TABLE jobs (id int, tag text)"])
    users = {"SELECT count(*) FROM pg_proc WHERE proname = 'tagged'": [TAGGED], "SELECT count(*) FROM pg_trigger": TAG_TRIGGER,
             "SELECT count(*) FROM pg_constraint WHERE conname = 'fits'":
             ["CREATE DOMAIN code AS text CONSTRAINT fits CHECK (VALUE::sev IS NULL AND three() = 3 AND nextval('numbers') > 0)", "ALTER TABLE jobs ADD code code"],
             "SELECT count(*) FROM pg_type WHERE typname = 'code'": ["CREATE DOMAIN code AS text DEFAULT 'low'::sev::text || three() || nextval('numbers')"]}
    with connect(depot.port) as conn:
        for (count, uses), drop in itertools.product(users.items(), DROP_SPARES):
            conn.execute(";".join(["BEGIN", *uses, "SAVEPOINT used"]))
            got = [ask(conn, sql) for sql in (drop, "ROLLBACK TO used", f"{drop} CASCADE", count, "INSERT INTO jobs VALUES (1)", "ROLLBACK")]
            f.expect((got[0], got[3], got[4]) == ("ERROR 2BP01", [("0",)], "INSERT 0 1"), f"as-postgresql: {drop} gives {got}")


@case("loss", "SCHEMA-110")
def column_of_a_dropped_type_does_not_restore(f):
    """One depot drops unused types and a function, while another uses them with no default. A dump must be able to name them. They go with their users."""
    nodes = apart(f, [*SPARES, "CREATE DOMAIN mm AS int", "CREATE DOMAIN gap AS mm", "CREATE TYPE size AS (mm int)", "CREATE DOMAIN code AS text"],
                  ["DROP TYPE sev, size", "DROP DOMAIN gap, mm, code", "DROP FUNCTION three"],
                  ["CREATE TABLE jobs (sev sev[], gap gap)", "CREATE FUNCTION area(s size) RETURNS int LANGUAGE sql AS 'SELECT 1'",
                   "CREATE VIEW report AS SELECT three(), 'a'::code"])
    f.sync()
    for node in nodes:
        got = answer(node, "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'jobs'::regclass AND attnum > 0 ORDER BY attnum")
        f.expect(got == [("sev[]",), ("gap",)], f"restores: on {node.name} the columns are of {got}")
        got = answer(node, "SELECT *, area('(1)'::size), 2::mm FROM report")
        f.expect(got == [("3", "a", "1", "2")], f"usable: the view on {node.name} gives {got}")
    nodes[0].run(["DROP TABLE jobs", "DROP VIEW report", "DROP TYPE size CASCADE"])
    f.sync()
    for node in nodes:
        arrives(f, node, "SELECT typname FROM pg_type WHERE typname IN ('sev', 'mm', 'gap', 'size', 'code') "
                         "UNION ALL SELECT proname FROM pg_proc WHERE proname = 'three' OR proname = 'area' AND pronamespace = 'public'::regnamespace", [])


@case("wrong", "SCHEMA-111")
def longer_name_brings_a_dropped_object_back(f):
    """One depot drops a type and a function, while another puts their successors in defaults."""
    nodes = apart(f, [*SPARES, "CREATE TYPE sev_v2 AS ENUM ('low')", "CREATE FUNCTION three_v2() RETURNS int LANGUAGE sql AS 'SELECT 3'"],
                  ["DROP TYPE sev", "DROP FUNCTION three"], ["CREATE TABLE jobs (sev sev_v2 DEFAULT 'low', n int DEFAULT three_v2())"])
    f.sync()
    for node in nodes:
        got = answer(node, "SELECT typname FROM pg_type WHERE typname = 'sev' UNION ALL SELECT proname FROM pg_proc WHERE proname = 'three'")
        f.expect(got == [], f"dropped: {node.name} still has {got}")


@case("held", "SCHEMA-80")
def name_of_a_column_brings_no_type_back(f):
    """One depot drops a type, while another adds a CHECK and a default that only have a column and a string of its name."""
    nodes = apart(f, ["CREATE TYPE status AS ENUM ('open')", "CREATE TABLE jobs (status text)"], ["DROP TYPE status"],
                  ["ALTER TABLE jobs ADD CHECK (status::text <> ''), ALTER status SET DEFAULT 'no status'"])
    f.sync()
    for node in nodes:
        arrives(f, node, "SELECT typname FROM pg_type WHERE typname = 'status'", [], 5)


@case("wrong", "SCHEMA-81")
def materialized_view_takes_up_a_later_column(f):
    """A table gains a column that has the name of another source's. A REFRESH must neither join by it nor read it, and a dump must not join by it."""
    node = f.add("alone")
    queries = ["SELECT count(*) FROM parts NATURAL JOIN stock", "SELECT count(*) FROM parts NATURAL LEFT JOIN (SELECT 1 AS id, 5 AS n) s NATURAL JOIN stock WHERE n = 5",
               "SELECT count(*) FROM stock WHERE EXISTS (SELECT FROM parts WHERE n = 5)", "SELECT count(n) FROM parts JOIN stock USING (id)"]
    node.run(["CREATE TABLE parts AS SELECT 1 AS id", "CREATE TABLE stock AS SELECT 1 AS id, 5 AS n",
              *[f"CREATE MATERIALIZED VIEW held{n} AS {query}" for n, query in enumerate(queries)], "ALTER TABLE parts ADD n int"])
    for n, query in enumerate(queries):
        got = node.state(f"REFRESH MATERIALIZED VIEW held{n}") or node.rows(f"TABLE held{n}")
        f.expect(got == [(1,)], f"as-postgresql: {query} gives {got}")
    dumped = node.one("SELECT pg_get_viewdef('held0')")
    f.expect(node.rows(dumped) == [(1,)], f"restores: {dumped}")


@case("wrong", "SCHEMA-81")
def dumped_view_takes_up_a_later_column(f):
    """A view joins a table to a WITH query, and the table gains a column that the query has too. The view's dump must give the view's rows."""
    node = f.add("alone")
    node.run(["CREATE TABLE parts AS SELECT 1 AS id", "CREATE VIEW held AS WITH s AS (SELECT 1 AS id, 5 AS n) SELECT count(*) FROM parts NATURAL JOIN s", "ALTER TABLE parts ADD n int"])
    dumped = node.one("SELECT pg_get_viewdef('held')")
    f.expect(answer(node, dumped) == answer(node, "TABLE held"), f"restores: {dumped}")


@case("wrong", "SCHEMA-82")
def default_of_a_parameter_ignores_renames(f):
    """A function's parameters have labels as their defaults. They must follow the renames of the label and of its type, and so must a later replacement."""
    create = "CREATE OR REPLACE FUNCTION graded(one sev DEFAULT 'high', many sev[] DEFAULT '{high}') RETURNS text LANGUAGE sql AS 'SELECT concat(one, many)'"
    depot, tablet = f.pair("CREATE TYPE sev AS ENUM ('low', 'high')", create)
    depot.run(["ALTER TYPE sev RENAME VALUE 'high' TO 'urgent'", "ALTER TYPE sev RENAME VALUE 'low' TO 'high'", "ALTER TYPE sev RENAME TO grade"])
    f.sync()
    for node in depot, tablet:
        f.expect((got := answer(node, "SELECT graded()")) == [("urgent{urgent}",)], f"as-postgresql: {got} on {node.name}")
    depot.run([create.replace("sev", "grade"), "ALTER TYPE grade RENAME VALUE 'high' TO 'minor'"])
    f.expect((got := answer(depot, "SELECT graded()")) == [("minor{minor}",)], f"as-postgresql: {got} after a replacement")


@case("promise", "SCHEMA-83")
def default_by_a_function_repeats_keys(f, name="next_job"):
    """A depot has a key's default call a function that counts in a new sequence. A tablet must not be given the keys that it took offline."""
    depot, tablet = f.pair("CREATE TABLE jobs (id serial PRIMARY KEY)")
    tablet.rows("INSERT INTO jobs DEFAULT VALUES")
    f.sync()
    tablet.cut()
    tablet.rows("INSERT INTO jobs SELECT FROM generate_series(1, 500)")
    depot.run(["CREATE SEQUENCE numbers AS int", f"CREATE FUNCTION {name}() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('numbers')$$",
               f"ALTER TABLE jobs ALTER id SET DEFAULT {name}()", "SELECT setval('numbers', max(id)) FROM jobs"])
    tablet.heal()
    f.sync()
    f.expect(not (state := tablet.state("INSERT INTO jobs SELECT FROM generate_series(1, 20)")), f"unique-keys: an insert gets {state}")


@case("stuck", "SCHEMA-90")
def default_by_a_quoted_function_repeats_keys(f):
    """The same where the function's name needs quotes."""
    default_by_a_function_repeats_keys(f, '"NextJob"')


def expect_new_keys_after(f, *change, insert="INSERT INTO jobs SELECT FROM generate_series(1, 20)", is_small=False):
    """A tablet takes keys offline, while `change` has them come from the sequence `numbers`."""
    serial, integer, taken = ("smallserial", "smallint", 100) if is_small else ("serial", "int", 500)
    depot, tablet = f.pair(f"CREATE TABLE jobs (id {serial} PRIMARY KEY)")
    tablet.cut()
    tablet.rows(f"INSERT INTO jobs SELECT FROM generate_series(1, {taken})")
    depot.run([f"CREATE SEQUENCE numbers AS {integer}", *change])
    tablet.heal()
    f.settle()
    f.expect(not (state := tablet.state(insert)), f"unique-keys: an insert gets {state}")


@case("stuck", "SCHEMA-93")
def trigger_with_a_new_sequence_repeats_keys(f):
    """A depot has a trigger fill a key from a new sequence. A tablet must not be given the keys that it took offline."""
    expect_new_keys_after(f, "CREATE FUNCTION number() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.id = nextval('numbers'); RETURN NEW; END$$",
                          "CREATE TRIGGER number BEFORE INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION number()", "ALTER TABLE jobs ALTER id DROP DEFAULT")


@case("stuck", "SCHEMA-93")
def default_by_a_nested_function_repeats_keys(f):
    """The same where the key's default calls a function, which calls the one that counts."""
    expect_new_keys_after(f, "CREATE FUNCTION next_number() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('numbers')$$",
                          "CREATE FUNCTION next_job() RETURNS bigint LANGUAGE sql AS 'SELECT next_number()'", "ALTER TABLE jobs ALTER id SET DEFAULT next_job()")


@case("stuck", "SCHEMA-93")
def trigger_that_is_given_a_new_sequence_repeats_keys(f):
    """The same where a trigger overrules the old default, from the sequence that its argument names."""
    expect_new_keys_after(f, "CREATE FUNCTION number() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN SELECT NEXTVAL(TG_ARGV[0]) INTO NEW.id; RETURN NEW; END$$",
                          "CREATE TRIGGER number BEFORE INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION number('public.numbers')")


@case("stuck", "SCHEMA-93")
def function_that_inserts_from_a_new_sequence_repeats_keys(f):
    """The same where a function makes the rows."""
    expect_new_keys_after(f, "CREATE FUNCTION add_job() RETURNS void LANGUAGE sql AS $$INSERT INTO public.jobs VALUES (nextval('numbers'))$$",
                          "ALTER TABLE jobs ALTER id DROP DEFAULT", insert="SELECT add_job() FROM generate_series(1, 20)")


@case("stuck", "SCHEMA-93")
def domain_with_a_new_sequence_repeats_keys(f):
    """The same where the default is that of the key's domain."""
    expect_new_keys_after(f, "CREATE DOMAIN number AS int DEFAULT nextval('numbers')", "ALTER TABLE jobs ALTER id DROP DEFAULT, ALTER id TYPE number")


@case("stuck", "STRICT-130")
def keys_of_another_table_use_up_a_small_sequence(f):
    """Each function counts in a sequence of its own, and writes a table whose keys have nothing to do with that."""
    bodies = ["UPDATE assets SET ticket = nextval('{}') WHERE id = asset",
              "INSERT INTO assets VALUES (asset, nextval('{}')) ON CONFLICT (id) DO UPDATE SET ticket = excluded.ticket",
              "n := nextval('{}'); INSERT INTO assets (ticket, id) SELECT n, asset ON CONFLICT DO NOTHING"]
    schema = ["CREATE TABLE assets (id int PRIMARY KEY, ticket int)", "INSERT INTO assets SELECT generate_series(1, 9999)"]
    for i, body in enumerate(bodies):
        schema += [f"CREATE SEQUENCE tickets_{i} MAXVALUE 9999",
                   f"CREATE FUNCTION report_{i}(asset int) RETURNS void LANGUAGE plpgsql AS $$DECLARE n int; BEGIN {body.format(f'tickets_{i}')}; END$$"]
    _, tablet = f.pair(*schema)
    for i, body in enumerate(bodies):
        f.expect(not (state := tablet.state(f"SELECT report_{i}(5)")), f"serial-keys: {body} gets {state}")


def expect_new_small_keys_from(f, body):
    expect_new_keys_after(f, f"CREATE FUNCTION add_job() RETURNS void LANGUAGE plpgsql AS $$DECLARE n int; BEGIN {body}; END$$",
                          "ALTER TABLE jobs ALTER id DROP DEFAULT", insert="SELECT add_job() FROM generate_series(1, 20)", is_small=True)


@case("held", "STRICT-130")
def function_that_inserts_from_a_small_sequence_passes_over_keys(f):
    """The keys of the column that it does fill still count."""
    expect_new_small_keys_from(f, "INSERT INTO jobs VALUES (nextval('numbers'))")


@case("held", "STRICT-130")
def function_that_inserts_a_counted_variable_passes_over_keys(f):
    """The same by way of a variable."""
    expect_new_small_keys_from(f, "n := nextval('numbers'); INSERT INTO jobs (id) SELECT n")


@expected_failure
@case("wrong", "STRICT-130")
def small_sequence_that_reaches_its_key_by_an_argument_repeats_keys(f):
    """The same by way of another function's argument."""
    expect_new_keys_after(f, "CREATE FUNCTION insert_job(n bigint) RETURNS void LANGUAGE plpgsql AS $$BEGIN INSERT INTO jobs VALUES (n); END$$",
                          "CREATE FUNCTION add_job() RETURNS void LANGUAGE plpgsql AS $$BEGIN PERFORM insert_job(nextval('numbers')); END$$",
                          "ALTER TABLE jobs ALTER id DROP DEFAULT", insert="SELECT add_job() FROM generate_series(1, 20)", is_small=True)


@case("held", "SCHEMA-93")
def trigger_that_numbers_a_log_passes_over_no_keys_of_its_table(f):
    """A trigger on a table counts for another one. The first table's keys must leave no gaps there."""
    depot = f.add("founder")
    depot.rows("CREATE TABLE jobs (id int PRIMARY KEY)")
    other = f.add("other", [depot])
    other.run(["CREATE SEQUENCE numbers", "CREATE TABLE log (id int PRIMARY KEY, job int)",
               "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN "
               "IF NEW.id = NEW.id THEN INSERT INTO log VALUES (nextval('numbers'), NEW.id::int); END IF; RETURN NEW; END$$",
               "CREATE TRIGGER note AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION note()"])
    f.settle()
    depot.rows("INSERT INTO jobs VALUES (1), (2), (3)")
    f.expect((found := depot.rows("TABLE log ORDER BY id")) == [(1, 1), (2, 2), (3, 3)], f"serial-keys: {found}")


@case("stuck", "SCHEMA-15")
def dropped_extension_blocks_inserts(f):
    """One depot drops an unused extension while another uses its function in a default. The table still takes rows."""
    north, _ = apart(f, ['CREATE EXTENSION "uuid-ossp"', "CREATE TABLE jobs (token uuid)"], ['DROP EXTENSION "uuid-ossp"'],
                     ["ALTER TABLE jobs ALTER token SET DEFAULT uuid_generate_v4()"])
    f.sync()
    f.expect(not (state := north.state("INSERT INTO jobs DEFAULT VALUES")), f"usable: an insert gets {state}")


@case("wrong", "SCHEMA-16")
def label_in_composite_literal_ignores_rename(f):
    """A default is the text of a composite value with a label in it. It must follow RENAME VALUE, and not take the label that gets the old name."""
    differs_from_postgresql(f, ["CREATE TYPE sev AS ENUM ('low', 'high')", "CREATE TYPE finding AS (sev sev, mm int)", "CREATE TABLE jobs (finding finding DEFAULT '(high,1)')",
                                "ALTER TYPE sev RENAME VALUE 'high' TO 'urgent'", "ALTER TYPE sev RENAME VALUE 'low' TO 'high'"],
                            "INSERT INTO jobs DEFAULT VALUES RETURNING *", [("(urgent,1)",)])


@case("wrong", "SCHEMA-16")
def labels_at_any_depth_follow_rename(f):
    """Labels in a domain, in nested arrays and composites, and in a table's row type, beside text that only looks like one."""
    differs_from_postgresql(f, ["CREATE TYPE sev AS ENUM ('low', 'high')", "CREATE DOMAIN grade AS sev", "CREATE TYPE finding AS (sevs sev[], note text)",
                                "CREATE TABLE marks (sev sev, note text)", "CREATE TABLE t (fs finding[])",
                                """INSERT INTO t VALUES ('{"(\\"{high,low}\\",high)"}')""",
                                """CREATE VIEW v AS SELECT 'high'::grade::text AS a, '(high,high)'::marks::text AS b, fs = '{"(\\"{high,low}\\",high)"}' AS c FROM t""",
                                "ALTER TYPE sev RENAME VALUE 'high' TO 'very high'", "ALTER TYPE sev RENAME VALUE 'low' TO 'high'"],
                            "TABLE v", [("very high", '("very high",high)', "t")])


@case("wrong", "SCHEMA-25")
def lock_on_a_child_hides_its_merged_parents(f):
    """A transaction has locked a table that a tablet writes to. Its foreign key must still find the parents that have come, and miss those that have gone."""
    depot, tablet = f.pair("CREATE TABLE bridges (id int PRIMARY KEY)", "CREATE TABLE surveys (bridge int REFERENCES bridges)")
    for change, wanted in ("INSERT INTO bridges VALUES (1)", "INSERT 0 1"), ("DELETE FROM bridges", "ERROR 23503"):
        with connect(depot.port) as conn:
            conn.execute("BEGIN; LOCK TABLE surveys")
            tablet.run([change, "INSERT INTO surveys VALUES (NULL)"])
            f.sync()
            f.expect((got := ask(conn, "INSERT INTO surveys VALUES (1)")) == wanted, f"read-committed: {got} after {change}")
            conn.execute("ROLLBACK")


@case("loss", "SCHEMA-5")
def restored_tablets_delete_is_undone_by_a_collected_rebuild(f, rebuild="CREATE TABLE rebuilt AS TABLE readings; DROP TABLE readings; ALTER TABLE rebuilt RENAME TO readings",
                                                             on_tablet=False):
    """A table is rebuilt and its old rows are collected. A tablet is then restored to before that, and deletes a row. It must go, or be listed."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY)", "INSERT INTO readings VALUES (1)", flags=("--collect-every-ms", "200"))
    tablet.stop(), shutil.copytree(tablet.dir, f.dir / "copy"), tablet.start()
    (tablet if on_tablet else depot).run([f"BEGIN; {rebuild}; COMMIT"])
    f.sync()
    f.require(until(lambda: not depot.rows("TABLE siding.collection"), 60), "set-up: nothing was collected")
    tablet.stop(), tablet.cut(), shutil.rmtree(tablet.dir), shutil.copytree(f.dir / "copy", tablet.dir), tablet.start()
    tablet.rows("DELETE FROM readings")
    tablet.heal()
    f.sync()
    f.expect(not depot.rows("TABLE readings") or listed(depot), "kept-or-listed: the row is back, and nothing is listed")


@case("loss", "SCHEMA-5")
def restored_tablets_delete_is_undone_if_it_never_catches_up(f):
    """The same where the tablet delivers its delete, and is lost while a large batch is still on its way to it."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY)", "INSERT INTO readings VALUES (1)", "CREATE TABLE notes (body text)", flags=("--collect-every-ms", "200"))
    tablet.stop(), shutil.copytree(tablet.dir, f.dir / "copy"), tablet.start()
    depot.run(["BEGIN; CREATE TABLE rebuilt AS TABLE readings; DROP TABLE readings; COMMIT"])
    f.sync()
    f.require(until(lambda: not depot.rows("TABLE siding.collection"), 60), "set-up: nothing was collected")
    tablet.stop(), tablet.cut(), shutil.rmtree(tablet.dir), shutil.copytree(f.dir / "copy", tablet.dir), tablet.start()
    depot.rows("CREATE TABLE bulk AS SELECT gen_random_uuid() FROM generate_series(1, 400000)")
    tablet.run(["BEGIN; DELETE FROM readings; INSERT INTO notes VALUES ('deleted'); COMMIT"])
    tablet.heal(Profile(0.256, 20, 0))
    f.require(until(lambda: depot.rows("TABLE notes"), 120), "set-up: the delete did not arrive")
    tablet.stop()
    arrives(f, depot, "SELECT row_data ->> 'id', row_data ->> '_deleted' FROM siding.conflicts", [("1", "true")])


@case("wrong", "SCHEMA-263")
def dismissed_update_of_a_collected_row_comes_back_as_a_delete(f):
    """A tablet that is then lost delivers a late update, which is dismissed. Another tablet gets the update and its dismissal at once."""
    flags = ("--collect-every-ms", "200")
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "INSERT INTO readings VALUES (1, 10)", flags=flags)
    other = f.add("other", [depot], (1,), flags=flags)
    f.settle()
    tablet.stop(), shutil.copytree(tablet.dir, f.dir / "copy"), tablet.start()
    depot.run(["BEGIN; CREATE TEMP TABLE copy AS TABLE readings; TRUNCATE readings; INSERT INTO readings TABLE copy; COMMIT"])
    f.sync()
    f.require(until(lambda: not any(node.rows("TABLE siding.collection") for node in (depot, other)), 60), "set-up: nothing was collected")
    other.cut()
    tablet.stop(), tablet.cut(), shutil.rmtree(tablet.dir), shutil.copytree(f.dir / "copy", tablet.dir), tablet.start()
    depot.rows("CREATE TABLE bulk AS SELECT gen_random_uuid() FROM generate_series(1, 400000)")
    tablet.rows("UPDATE readings SET mm = 7002")
    tablet.heal(Profile(0.256, 20, 0))
    f.require(until(lambda: depot.rows("TABLE siding.conflicts"), 120), "set-up: the update did not arrive")
    tablet.stop()
    depot.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")
    other.heal()
    f.sync(other, seconds=240)
    for node in depot, other:
        f.expect(not listed(node), f"stays-dismissed: {node.name} lists {listed(node)}")


@case("loss", "SCHEMA-5")
def late_delete_of_a_collected_row_is_listed_everywhere_until_dismissed(f):
    """The same in a scoped table, for a row that has moved and one that has not. Rows that the tablet leaves alone are not listed."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('readings', 'region')",
                           "INSERT INTO readings VALUES (1, 1), (2, 2), (3, 1), (4, 1)", flags=("--collect-every-ms", "200"))
    depot.run(["UPDATE readings SET region = 1", "DELETE FROM readings WHERE id = 4"])
    f.sync()
    tablet.stop(), shutil.copytree(tablet.dir, f.dir / "copy"), tablet.start()
    depot.run(["BEGIN; CREATE TABLE rebuilt AS TABLE readings; DROP TABLE readings; COMMIT"])
    f.sync()
    f.require(until(lambda: not depot.rows("TABLE siding.collection"), 60), "set-up: nothing was collected")
    tablet.stop(), tablet.cut(), shutil.rmtree(tablet.dir), shutil.copytree(f.dir / "copy", tablet.dir), tablet.start()
    tablet.rows("DELETE FROM readings WHERE id < 3")
    tablet.heal()
    f.sync()
    for node in depot, tablet:
        arrives(f, node, "SELECT row_data ->> 'id', row_data ->> '_deleted' FROM siding.conflicts ORDER BY 1", [("1", "true"), ("2", "true")])
    depot.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")
    f.sync()
    for node in depot, tablet:
        arrives(f, node, "SELECT count(*) FROM siding.conflicts", [("0",)])


@case("loss", "SCHEMA-5")
def restored_tablets_delete_is_undone_by_a_collected_refill(f):
    """The same where the table is emptied and filled again."""
    restored_tablets_delete_is_undone_by_a_collected_rebuild(f, "CREATE TEMP TABLE copy AS TABLE readings; TRUNCATE readings; INSERT INTO readings TABLE copy")


@case("loss", "SCHEMA-5")
def restored_tablets_delete_is_undone_by_a_collected_reinsert(f):
    """The same with DELETE in the place of TRUNCATE."""
    restored_tablets_delete_is_undone_by_a_collected_rebuild(f, "CREATE TEMP TABLE copy AS TABLE readings; DELETE FROM readings; INSERT INTO readings TABLE copy")


@case("loss", "SCHEMA-5")
def restored_tablets_delete_is_undone_by_a_tablets_collected_refill(f):
    """The same where a tablet empties and fills the table."""
    refill = "CREATE TEMP TABLE copy AS TABLE readings; TRUNCATE readings; INSERT INTO readings TABLE copy"
    restored_tablets_delete_is_undone_by_a_collected_rebuild(f, refill, on_tablet=True)


@case("loss", "SCHEMA-5")
def offline_delete_is_undone_by_a_tablets_reinsert(f):
    """A tablet copies a table, deletes its rows and inserts them again. A row that a depot has deleted meanwhile must go, or be listed."""
    depot = migrated_while_offline(f, ["CREATE TABLE readings (id int PRIMARY KEY)", "INSERT INTO readings VALUES (1), (2)"],
                                   ["BEGIN; CREATE TEMP TABLE copy AS TABLE readings; DELETE FROM readings; INSERT INTO readings TABLE copy; COMMIT"],
                                   ["DELETE FROM readings WHERE id = 1"])
    f.expect(depot.rows("TABLE readings") == [(2,)] or len(listed(depot)) == 1, f"kept-or-listed: the row is back, and {listed(depot)} is listed")


@case("wrong", "SCHEMA-72")
def refill_leaves_a_peers_snapshot_alone(f):
    """A depot copies a row and deletes it. That changes no schema, so an open transaction of a peer still sees its own node's DDL."""
    north, south = two_depots(f, "CREATE TABLE readings (id int)", "INSERT INTO readings VALUES (1)", "CREATE TABLE notes (id int)")
    with connect(south.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE readings")
        north.run(["BEGIN; INSERT INTO readings SELECT id + 1 FROM readings; DELETE FROM readings WHERE id = 1; COMMIT"])
        arrives(f, south, "TABLE readings", [("2",)])
        south.rows("ALTER TABLE notes ADD body text")
        f.expect((got := ask(conn, "INSERT INTO notes VALUES (1)")) == "INSERT 0 1", f"as-postgresql: the INSERT gives {got}")


@case("loss", "SCHEMA-1")
def copy_and_drop_in_two_transactions_destroys_merged_rows(f):
    """A migration copies a table, and drops it in its next transaction. What a tablet delivers in between must be kept or listed."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "INSERT INTO readings VALUES (1, 10)")
    with connect(depot.port) as admin:
        admin.execute("CREATE TABLE rebuilt AS TABLE readings")
        tablet.run(["INSERT INTO readings VALUES (2, 7001)", "UPDATE readings SET mm = 7002 WHERE id = 1"])
        f.settle()
        admin.execute("DROP TABLE readings")
    f.settle()
    expect_kept(f, depot, ["7001", "7002"], "rebuilt")


@case("loss", "SCHEMA-1")
def removal_in_a_later_transaction_lists_what_the_copy_missed(f):
    """A table or a column is copied, and removed by a later transaction. What arrived between them must be listed, and nothing that came before."""
    depot, tablet = f.pair("CREATE TABLE archive (id int, mm int)")
    migrations = [("INSERT INTO archive TABLE {}", "TRUNCATE {}"), ("INSERT INTO archive TABLE {}", "DELETE FROM {}"),
                  ("ALTER TABLE {0} ADD depth int; UPDATE {0} SET depth = mm", "ALTER TABLE {} DROP mm"),
                  ("CREATE TABLE rebuilt AS TABLE {}", "BEGIN; SELECT count(*) FROM {0}; DROP TABLE {0}; COMMIT")]
    for n, (copy, removal) in enumerate(migrations):
        table = f"readings{n}"
        depot.rows(f"CREATE TABLE {table} (id int PRIMARY KEY, mm int)")
        f.sync()
        tablet.rows(f"INSERT INTO {table} VALUES (1, 10), (2, 20)")
        f.sync()
        with connect(depot.port) as admin:
            admin.execute(copy.format(table))
            tablet.run([f"INSERT INTO {table} VALUES (3, 7001)", f"UPDATE {table} SET mm = 7002 WHERE id = 1"])
            f.sync()
            admin.execute(removal.format(table))
        f.sync()
        for node in depot, tablet:
            arrives(f, node, f"SELECT row_data->>'mm' FROM siding.conflicts WHERE table_name = '{table}' ORDER BY 1", [("7001",), ("7002",)])
    f.expect((left := answer(depot, "TABLE readings0")) == [], f"truncates: {left} are left")


@case("loss", "SCHEMA-1")
def drop_remembers_a_copy_in_batches_across_a_restart(f):
    """One session copies a table in two batches, and the depot restarts. A drop must list what came after the first batch, and a delete of a copied row."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "CREATE TABLE rebuilt (id int, mm int)",
                           "INSERT INTO readings SELECT i, 10 FROM generate_series(1, 400) i")
    with connect(depot.port) as admin:
        admin.execute("INSERT INTO rebuilt SELECT * FROM readings WHERE id <= 200")
        tablet.run(["UPDATE readings SET mm = 7002 WHERE id = 1", "DELETE FROM readings WHERE id = 2"])
        f.sync()
        admin.execute("INSERT INTO rebuilt SELECT * FROM readings WHERE id > 200")
    depot.stop()
    depot.start()
    depot.rows("DROP TABLE readings")
    arrives(f, depot, "SELECT row_data->>'id', row_data->>'mm', row_data->>'_deleted' FROM siding.conflicts ORDER BY 1", [("1", "7002", None), ("2", None, "true")])


@case("loss", "SCHEMA-1")
def drop_lists_what_came_after_the_copy_of_an_empty_table(f):
    """A table is still empty when it is copied, so that the copy writes nothing. A later drop must list what has arrived since."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "CREATE TABLE rebuilt (id int, mm int)")
    depot.rows("INSERT INTO rebuilt TABLE readings")
    tablet.rows("INSERT INTO readings VALUES (2, 7001)")
    f.sync()
    depot.rows("DROP TABLE readings")
    expect_kept(f, depot, ["7001"], "rebuilt")


@case("loss", "SCHEMA-1")
def drop_goes_by_a_whole_copy_although_a_part_was_copied_since(f):
    """A table is copied, a tablet's update arrives, and another session copies half of the rows. A drop must still list the update."""
    depot, tablet = f.pair("CREATE TABLE readings AS SELECT i AS id, 10 AS mm FROM generate_series(1, 400) i")
    with connect(depot.port) as admin, connect(depot.port) as clerk:
        admin.execute("CREATE TABLE rebuilt AS TABLE readings")
        tablet.rows("UPDATE readings SET mm = 7002 WHERE id = 1")
        f.sync()
        clerk.execute("CREATE TABLE report AS SELECT * FROM readings WHERE id > 200")
        admin.execute("DROP TABLE readings")
    expect_kept(f, depot, ["7002"], "rebuilt")


@case("loss", "SCHEMA-1")
def drop_lists_what_a_copy_through_the_client_missed(f):
    """As Django does, one session creates, copies through the client and drops, in three transactions. What arrives before the drop is listed."""
    depot, tablet = f.pair(*[f"CREATE TABLE {name} AS SELECT 1 AS id, 10 AS mm" for name in ("readings", "gaps", "unread")])
    migrations = [("readings", "ALTER TABLE readings ADD depth int", "UPDATE readings SET depth = 10 WHERE id = 1", "ALTER TABLE readings DROP mm"),
                  ("gaps", "CREATE TABLE rebuilt (id int, mm int)", "INSERT INTO rebuilt VALUES (1, 10)", "DROP TABLE gaps"),
                  ("unread", "CREATE TABLE unused (id int)", "UPDATE unread SET mm = 11", "DROP TABLE unread")]
    for table, create, fill, drop in migrations:
        with connect(depot.port) as admin:
            for sql in create, "BEGIN", f"SELECT id, mm FROM {table}", fill, "COMMIT":
                admin.execute(sql)
            f.sync()
            tablet.rows(f"UPDATE {table} SET mm = 7002")
            f.sync()
            admin.execute(drop)
    arrives(f, depot, "SELECT table_name, row_data->>'mm' FROM siding.conflicts ORDER BY 1", [("gaps", "7002"), ("readings", "7002")])


@case("held", "SCHEMA-1")
def archiving_in_rounds_lists_nothing(f):
    """One session archives most of a table and deletes those rows, again and again. What arrived between two rounds was copied, and is not listed."""
    depot, tablet = f.pair("CREATE TABLE readings (id int)", "CREATE TABLE archive (id int)", "INSERT INTO readings VALUES (0)")
    steps = ["INSERT INTO archive SELECT * FROM readings WHERE id > 0", "DELETE FROM readings WHERE id > 0"]
    with connect(depot.port) as job:
        for statements in steps, steps, ["; ".join(steps)], ["; ".join(steps)], steps:
            tablet.rows("INSERT INTO readings SELECT generate_series(1, 9)")
            f.sync()
            for sql in statements:
                job.execute(sql)
    f.expect(not listed(depot), f"nothing-listed: {listed(depot)}")


@case("held", "SCHEMA-1")
def removal_lists_nothing_that_a_copy_had_or_never_wanted(f):
    """A second copy has what the first one missed, and a look-up is no copy. Nor does a copy concern other sessions' deletes, or other columns."""
    depot, tablet = f.pair(*[f"CREATE TABLE {name} AS SELECT i AS id, 10 AS mm, 0 AS junk FROM generate_series(1, 9) i" for name in ("twice", "looked", "other")],
                           "CREATE TABLE archive (id int, mm int)")
    with connect(depot.port) as admin, connect(depot.port) as clerk:
        admin.execute("INSERT INTO archive SELECT id, mm FROM twice")
        admin.execute("INSERT INTO archive SELECT id, mm FROM looked WHERE id = 1")
        admin.execute("INSERT INTO archive SELECT id, mm FROM other")
        tablet.run([f"UPDATE {name} SET mm = 7002, junk = 1 WHERE id = 1" for name in ("twice", "looked", "other")])
        f.sync()
        clerk.execute("ALTER TABLE other DROP junk")
        clerk.execute("DELETE FROM other")
        admin.execute("INSERT INTO archive SELECT id, mm FROM twice")
        admin.execute("DROP TABLE twice, looked")
    f.sync()
    f.expect(not listed(depot), f"nothing-listed: {listed(depot)}")


def listed_after(f, steps):
    """For each pair of statements, a session runs the first on a new table, a tablet's update arrives, and the session runs the second.
    Gives the first statements of the pairs after which that update is listed."""
    tables = [f"readings{n}" for n in range(len(steps))]
    depot, tablet = f.pair("CREATE TABLE other AS SELECT i AS id, 0 AS n FROM generate_series(1, 200) i",
                           *[f"CREATE TABLE {table} (id int PRIMARY KEY, day int, mm int);"
                             f"INSERT INTO {table} SELECT i, i, 10 FROM generate_series(1, 200) i" for table in tables])
    for table, (before, after) in zip(tables, steps):
        with connect(depot.port) as conn:
            conn.execute(before.format(table))
            # An update that is under way when a change of type arrives gets 40001.
            f.sync()
            tablet.rows(f"UPDATE {table} SET mm = 7002 WHERE id = 1")
            f.sync()
            conn.execute(after.format(table))
    named = {name for name, in depot.rows("SELECT table_name::text FROM siding.conflicts WHERE row_data->>'mm' = '7002'")}
    return [before for table, (before, _) in zip(tables, steps) if table in named]


@case("wrong", "SCHEMA-60")
def filter_is_taken_for_a_copy(f):
    """A statement reads a table and writes, but keeps none of its values. A later removal has seen the table's updates, and must not list them."""
    drop = "DROP TABLE {}"
    steps = [("CREATE TABLE report AS SELECT count(*) FROM {}", drop), ("INSERT INTO other SELECT id, 0 FROM {} WHERE mm > 0", drop),
              ("UPDATE other SET n = 1 WHERE id IN (SELECT day FROM {})", drop), ("INSERT INTO {0} SELECT id + 200, day, mm FROM {0}", drop),
              ("UPDATE other o SET n = 2 FROM {} r WHERE r.day = o.id AND r.mm > 0", "ALTER TABLE {} DROP mm"),
              ("INSERT INTO other SELECT id, mm FROM {}", "DELETE FROM {} WHERE id = 1"), ("INSERT INTO other SELECT id, mm FROM {}", "DELETE FROM {} RETURNING *")]
    f.expect(not (wrong := listed_after(f, steps)), f"listed-unless-seen: after {wrong}")


@case("loss", "SCHEMA-60")
def copy_counts_however_its_values_travel(f):
    """The control: each of these keeps the table's values somewhere, so a later drop lists what it missed."""
    copies = ["CREATE TEMP TABLE scratch AS TABLE {}", "CREATE TABLE a AS SELECT to_jsonb(r) FROM {} r", "CREATE TABLE b AS SELECT day, array_agg(mm) FROM {} GROUP BY day",
              "CREATE TABLE c AS WITH w AS MATERIALIZED (TABLE {}) SELECT * FROM (SELECT DISTINCT mm + 1 FROM w) s UNION SELECT 0",
              "CREATE TABLE d AS SELECT r.*, count(*) FROM {} r GROUP BY id", "CREATE TABLE e AS SELECT v FROM {}, unnest(ARRAY[day, mm]) v",
              "CREATE TABLE g AS SELECT v.* FROM {}, LATERAL (VALUES (day), (mm)) v", "CREATE TABLE h AS SELECT lag(mm) OVER (ORDER BY id) FROM {}",
              "UPDATE other o SET n = (SELECT mm FROM {} WHERE id = o.id)", "UPDATE other o SET (id, n) = (SELECT id, mm FROM {} WHERE id = o.id)",
              "UPDATE other o SET n = mm FROM {} r WHERE r.id = o.id", "MERGE INTO other o USING {} r ON r.id = o.id WHEN MATCHED THEN UPDATE SET n = mm",
              "CREATE VIEW shown AS TABLE {}; INSERT INTO other SELECT id, mm FROM shown"]
    named = listed_after(f, [(copy, "DROP TABLE {} CASCADE") for copy in copies])
    f.expect(named == copies, f"kept-or-listed: nothing is listed after {[copy for copy in copies if copy not in named]}")


def expect_all_listed(f, steps):
    steps = [(f"{before} -- {n}", after) for n, (before, after) in enumerate(steps)]
    named = listed_after(f, steps)
    f.expect(len(named) == len(steps), f"kept-or-listed: nothing is listed after {[before for before, _ in steps if before not in named]}")


@case("loss", "SCHEMA-66")
def removal_erases_what_a_summary_or_a_backfill_missed(f):
    """Values live on in totals, in a new column that is filled by conditions, or by way of RETURNING or a DO block. A later removal lists what those missed."""
    drop, drop_column, add = "DROP TABLE {}", "ALTER TABLE {} DROP mm", "ALTER TABLE {0} ADD grade int; COMMIT; "
    steps = [("INSERT INTO other SELECT min(id), max(mm) FROM {} GROUP BY day", removal) for removal in (drop, "TRUNCATE {}", "DELETE FROM {}", drop_column)]
    steps += [(add + "UPDATE {0} SET grade = 1 WHERE mm = 10", drop_column), (add + "UPDATE {0} r SET grade = o.id FROM other o WHERE o.id = r.mm", drop_column),
              ("CREATE TABLE worn AS SELECT id FROM {} WHERE mm = 10", drop_column), ("WITH u AS (UPDATE {} SET day = 0 RETURNING *) INSERT INTO other SELECT id, mm FROM u", drop),
              ("DO $$ DECLARE r record; BEGIN FOR r IN TABLE {} LOOP INSERT INTO other VALUES (r.id, r.mm); END LOOP; END $$", drop)]
    expect_all_listed(f, steps)


@case("loss", "SCHEMA-67")
def drop_of_a_split_table_goes_by_its_last_copy(f):
    """A table is split in two. An update that arrives between the two copies, of a column that went to the first, must be listed."""
    expect_all_listed(f, [("CREATE TABLE {0}_a AS SELECT id, mm FROM {0}", "CREATE TABLE {0}_b AS SELECT id, day FROM {0}; " + end + "DROP TABLE {0}") for end in ("", "COMMIT; ")])


@case("loss", "SCHEMA-68")
def delete_takes_a_value_for_seen_that_was_never_shown(f):
    """After a copy, neither a RETURNING of other columns nor a query that only filters by a column shows the client its late update."""
    copy = "BEGIN; TABLE {}; INSERT INTO other VALUES (1, 10)"
    expect_all_listed(f, [(copy, "DELETE FROM {} RETURNING day; COMMIT"), (copy, "DELETE FROM {} RETURNING 1; COMMIT"),
                          (copy, "DELETE FROM {0} WHERE id = 2 RETURNING day; SELECT id FROM {0} WHERE mm > 0; DELETE FROM {0}; COMMIT"),
                          (copy, "SELECT day FROM {0} WHERE mm > 0; DELETE FROM {0}; COMMIT"), ("INSERT INTO other SELECT id, mm FROM {}", "DELETE FROM {} RETURNING day")])


@case("wrong", "SCHEMA-60")
def copy_in_a_temporary_table_concerns_other_sessions(f):
    """A report has copied a table to a temporary one. Another session's drop must not list what has arrived since."""
    depot, tablet = f.pair("CREATE TABLE readings AS SELECT i AS id, 10 AS mm FROM generate_series(1, 200) i")
    with connect(depot.port) as clerk, connect(depot.port) as admin:
        clerk.execute("CREATE TEMP TABLE scratch AS TABLE readings")
        clerk.execute("BEGIN READ ONLY; INSERT INTO scratch TABLE readings; COMMIT")
        tablet.rows("UPDATE readings SET mm = 7002 WHERE id = 1")
        f.sync()
        admin.execute("DROP TABLE readings")
    f.expect(not listed(depot), f"listed-unless-seen: {listed(depot)}")


def listed_by_drops_after(f, days):
    """A depot copies a table and a column, a tablet updates both, and so many days later the depot drops them. Gives the tables with an entry."""
    tables = ("readings", "gauges")
    depot, tablet = f.pair(*[f"CREATE TABLE {table} AS SELECT i AS id, 10 AS mm FROM generate_series(1, 200) i" for table in tables])
    depot.run(["CREATE TABLE rebuilt AS TABLE readings", "ALTER TABLE gauges ADD cm numeric", "UPDATE gauges SET cm = mm / 10.0"])
    tablet.run([f"UPDATE {table} SET mm = 7002 WHERE id = 1" for table in tables])
    f.sync()
    depot.stop()
    depot.env = skewed(days * 86400)
    depot.start().run(["DROP TABLE readings", "ALTER TABLE gauges DROP mm"])
    return depot.rows("SELECT table_name::text FROM siding.conflicts WHERE row_data->>'mm' = '7002' ORDER BY 1")


@case("loss", "SCHEMA-76")
def drop_weeks_after_a_copy_erases_what_it_missed(f):
    """A migration waits for the crews before it drops the original. What they wrote meanwhile is in no copy, and must be listed."""
    f.expect((named := listed_by_drops_after(f, 29)) == [("gauges",), ("readings",)], f"kept-or-listed: there are entries for {named}")


@case("loss", "SCHEMA-79")
def report_after_a_restart_replaces_a_whole_copy(f):
    """Between a copy and the drop, an update arrives, the depot restarts, and a report stores a summary. The update must still be listed."""
    depot, tablet = f.pair("CREATE TABLE readings AS SELECT i AS id, 10 AS mm FROM generate_series(1, 200) i")
    depot.rows("CREATE TABLE rebuilt AS TABLE readings")
    tablet.rows("UPDATE readings SET mm = 7002 WHERE id = 1")
    f.sync()
    depot.stop()
    depot.start().run(["CREATE TABLE report AS SELECT min(id), avg(mm) FROM readings", "DROP TABLE readings"])
    f.expect("7002" in str(listed(depot)), f"kept-or-listed: {listed(depot)}")


def drop_after_two_copies(f, first, second):
    depot, tablet = f.pair("CREATE TABLE readings AS SELECT i AS id, 10 AS mm FROM generate_series(1, 200) i")
    depot.rows(f"CREATE TABLE rebuilt AS {first}")
    tablet.rows("UPDATE readings SET mm = 7002 WHERE id = 1")
    f.settle()
    depot.run([*second, "DROP TABLE readings"])
    f.expect("7002" in str(listed(depot)), f"kept-or-listed: the rebuilt table lacks the update, and the list has {listed(depot)}")


@case("loss", "SCHEMA-91")
def backup_table_replaces_a_migrations_copy(f):
    """Between a copy and the drop, an update arrives, and the table is copied to a backup, which is soon dropped. The update must be listed."""
    drop_after_two_copies(f, "TABLE readings", ["CREATE TABLE spare AS TABLE readings", "DROP TABLE spare"])


@case("loss", "SCHEMA-91")
def report_replaces_a_copy_of_some_rows(f):
    """The same where the migration leaves some rows out, and a report then stores a summary."""
    drop_after_two_copies(f, "SELECT * FROM readings WHERE id <= 150", ["CREATE TABLE report AS SELECT min(id), avg(mm) FROM readings"])


COPY_WITH_KEY = "CREATE TABLE {0}_new (LIKE {0} INCLUDING ALL); INSERT INTO {0}_new TABLE {0}"
BACK_UP = "CREATE TABLE {0}_spare AS TABLE {0}"


@case("loss", "SCHEMA-91")
def later_copy_elsewhere_hides_what_the_first_missed(f):
    """The same where the backup stays, is made by the dropping transaction, or is of a column; where the copy went on by way of a table that is gone;
    where a transaction only looks at the table and updates the copy; and where the second half of a split looks at the first half's column."""
    drop, drop_column = "DROP TABLE {0}", "ALTER TABLE {0} DROP mm"
    fill = "ALTER TABLE {{0}} ADD {0} int; UPDATE {{0}} SET {0} = mm".format
    expect_all_listed(f, [("CREATE TABLE {0}_new AS TABLE {0}", f"{BACK_UP}; COMMIT; {drop}"), (COPY_WITH_KEY, f"{BACK_UP}; {drop}"),
                          ("CREATE TABLE {0}_new AS SELECT * FROM {0} WHERE id < 150", f"{BACK_UP}; COMMIT; {drop}"),
                          (fill("depth"), f"{BACK_UP}; {drop_column}"), (fill("depth"), f"{fill('spare')}; COMMIT; {drop_column}"),
                          (BACK_UP + "; CREATE TABLE {0}_new AS TABLE {0}_spare; DROP TABLE {0}_spare", drop),
                          (COPY_WITH_KEY, "SELECT * FROM {0} WHERE id = 2; UPDATE {0}_new SET day = 0; COMMIT; " + drop),
                          (fill("depth"), "CREATE TABLE {0}_new AS SELECT id, depth FROM {0}; " + drop),
                          ("CREATE TABLE {0}_a AS SELECT id, mm FROM {0}", "SELECT sum(mm) FROM {0}; CREATE TABLE {0}_b AS SELECT id, day FROM {0}; " + drop)])


@case("held", "SCHEMA-91")
def migration_supersedes_an_earlier_backup(f):
    """An update arrives after a backup or a report, and before the migration's copy. It lives on, and is not listed."""
    drop, report = "DROP TABLE {0}", "INSERT INTO other SELECT id, mm FROM {0} WHERE id < 150"
    steps = [(BACK_UP, "CREATE TABLE {0}_new AS TABLE {0}; " + drop), (BACK_UP, f"{COPY_WITH_KEY}; COMMIT; {drop}"), (report, f"{COPY_WITH_KEY}; COMMIT; {drop}"),
             (BACK_UP + "; DROP TABLE {0}_spare", "CREATE TABLE {0}_new AS TABLE {0}; COMMIT; " + drop),
             (COPY_WITH_KEY, "TRUNCATE {0}_new; INSERT INTO {0}_new TABLE {0}; COMMIT; " + drop),
             (BACK_UP, "ALTER TABLE {0} ADD depth int; UPDATE {0} SET depth = mm; COMMIT; ALTER TABLE {0} DROP mm")]
    f.expect(not (wrong := listed_after(f, [(f"{before} -- {n}", after) for n, (before, after) in enumerate(steps)])), f"listed-unless-seen: after {wrong}")


@case("wrong", "SCHEMA-100")
def drop_lists_a_copied_value_that_was_converted_since(f):
    """A USING copies a column, or a copied column is rewritten. A drop lists a tablet's write that came after the copy, and not one that came before."""
    migrations = {"gauges": ("ALTER TABLE gauges ALTER day TYPE bigint USING mm", "ALTER TABLE gauges DROP mm"),
                  "readings": ("CREATE TABLE rebuilt AS TABLE readings", "ALTER TABLE readings ALTER mm TYPE bigint USING mm + 0 * id; COMMIT; DROP TABLE readings")}
    depot, tablet = f.pair(*[f"CREATE TABLE {table} (id int PRIMARY KEY, day int, mm int)" for table in migrations])
    for table, (copy, removal) in migrations.items():
        tablet.run([f"INSERT INTO {table} VALUES (1, 1, 10), (2, 2, 20)", f"UPDATE {table} SET mm = 7001 WHERE id = 1"])
        f.settle()
        depot.rows(copy)
        f.settle()
        tablet.rows(f"UPDATE {table} SET mm = 7002 WHERE id = 2")
        f.settle()
        depot.rows(removal)
        f.settle()
    entries = depot.rows("SELECT table_name::text, row_data->>'id', row_data->>'mm' FROM siding.conflicts ORDER BY 1, 2")
    f.expect(entries == [("gauges", "2", "7002"), ("readings", "2", "7002")], f"listed-unless-seen: {entries}")


@case("loss", "SCHEMA-1")
def drop_forgets_a_batch_of_another_session(f):
    """Each batch of a copy has a session of its own. An update that arrives between two must be listed."""
    depot, tablet = f.pair("CREATE TABLE readings AS SELECT i AS id, 10 AS mm FROM generate_series(1, 400) i", "CREATE TABLE rebuilt (id int, mm int)")
    depot.rows("INSERT INTO rebuilt SELECT * FROM readings WHERE id <= 200")
    tablet.rows("UPDATE readings SET mm = 7002 WHERE id = 1")
    f.sync()
    depot.rows("INSERT INTO rebuilt SELECT * FROM readings WHERE id > 200")
    depot.rows("DROP TABLE readings")
    expect_kept(f, depot, ["7002"], "rebuilt")


@case("loss", "SCHEMA-1")
def removal_erases_what_a_clients_copy_to_an_older_table_missed(f):
    """One transaction reads a table, and writes as many rows to another. Or small batches do. Every kind of removal lists what they missed."""
    by_client = "BEGIN; TABLE {0}; INSERT INTO other SELECT generate_series(1, 200), 10; COMMIT"
    in_batches = "; COMMIT; ".join(f"INSERT INTO other SELECT id, mm FROM {{0}} WHERE id % 4 = {batch}" for batch in range(4))
    removals = ["DROP TABLE {}", "ALTER TABLE {} DROP mm", "TRUNCATE {}", "DELETE FROM {}"]
    expect_all_listed(f, [*itertools.product([by_client, in_batches], removals)])


@case("wrong", "SCHEMA-60")
def copy_counts_for_ever(f):
    """A copy that is over 30 days old was a backup or a report, so a drop does not go by it."""
    f.expect(not (named := listed_by_drops_after(f, 31)), f"listed-unless-seen: there are entries for {named}")


@case("wrong", "SCHEMA-61")
def delete_lists_an_update_that_its_transaction_has_read(f):
    """A transaction queries, writes and deletes. An update that arrives meanwhile is listed only if it may be missing from a copy that the client made."""
    write, delete = "UPDATE other SET n = 1 WHERE id = 1", "DELETE FROM {0} WHERE id = 1; COMMIT"
    unseen = [(f"BEGIN; SELECT {columns} FROM {{}}; {write}", f"{query}; {delete}") for columns, query in
              [("mm", "SELECT day FROM {0}"), ("id, mm", "SELECT mm FROM {0} WHERE id = 2"), ("sum(mm)", "SELECT 1")]]
    seen = [(f"BEGIN; SELECT * FROM {{}} WHERE id = 2; {write}", "SELECT mm FROM {0} WHERE id = 1;" + delete),
            ("BEGIN; TABLE {}", f"TABLE {{0}} ORDER BY mm DESC LIMIT 1; {write}; {delete}"),
            (f"BEGIN; SELECT count(*) FROM {{}}; {write}", delete), (f"BEGIN; SELECT EXISTS (SELECT * FROM {{}} WHERE mm > 0); {write}", delete)]
    f.expect((named := listed_after(f, unseen + seen)) == [before for before, _ in unseen], f"listed-unless-seen: listed after {named}")


@case("wrong", "SCHEMA-62")
def upsert_is_taken_for_writing_a_copy_back(f):
    """A transaction has copied a column, and then sets it to values from the client. That is an ordinary write, and what loses to it is not listed."""
    copy = "BEGIN; INSERT INTO other SELECT id, mm FROM {}"
    writes = ["INSERT INTO {} VALUES (1, 1, 11) ON CONFLICT (id) DO UPDATE SET mm = excluded.mm", "UPDATE {} r SET mm = v.mm FROM (VALUES (1, 11), (2, 12)) v (id, mm) WHERE v.id = r.id",
              "INSERT INTO {} SELECT DISTINCT ON (id) id, 0, n FROM other ON CONFLICT (id) DO UPDATE SET mm = excluded.mm"]
    steps = [(f"{copy} -- {n}", f"{write}; COMMIT") for n, write in enumerate(writes)]
    f.expect((named := listed_after(f, steps)) == [steps[2][0]], f"listed-rightly: listed after {named}")


@case("loss", "SCHEMA-63")
def rebuild_erases_a_value_that_was_overwritten_from_a_copy(f):
    """A late update is overwritten from a copy, and listed. It must stay listed when the table is rebuilt, until it is dismissed."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "INSERT INTO readings VALUES (1, 1)")
    with connect(depot.port) as conn:
        conn.execute("BEGIN; CREATE TEMP TABLE scratch AS TABLE readings")
        tablet.rows("UPDATE readings SET mm = 7002")
        f.sync()
        conn.execute("UPDATE readings r SET mm = s.mm * 10 FROM scratch s WHERE s.id = r.id; COMMIT")
    depot.run(["BEGIN; CREATE TABLE rebuilt AS TABLE readings; DROP TABLE readings; COMMIT"])
    f.sync()
    for node in depot, tablet:
        arrives(f, node, "SELECT row_data->>'id', row_data->>'mm' FROM siding.conflicts", [("1", "7002")], 10)
    depot.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")
    f.sync()
    for node in depot, tablet:
        arrives(f, node, "SELECT kind FROM siding.conflicts", [])


@case("wrong", "SCHEMA-64")
def dump_mixes_two_schemas(f):
    """A migration rewrites one table, swaps two others and renames a label after a snapshot. The rows must fit the catalogs that the reader is shown."""
    node = f.add("alone")
    node.run([*VISITS, "CREATE TYPE grade AS ENUM ('low')", "CREATE TABLE marks AS SELECT 'low'::grade", "INSERT INTO notes VALUES ('a')",
              "CREATE TABLE live AS SELECT 1 AS n", "CREATE TABLE staging AS SELECT 2 AS n"])
    with connect(node.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.run(["ALTER TABLE visits ALTER seen TYPE int USING seen * 2", "ALTER TABLE live RENAME TO retired", "ALTER TABLE staging RENAME TO live",
                  "ALTER TYPE grade RENAME VALUE 'low' TO 'minor'", "ALTER TABLE notes ADD pages int DEFAULT 3"])
        got = [ask(conn, sql) for sql in ("SELECT enumlabel FROM pg_enum", "SELECT count(*) FROM pg_class WHERE relname = 'staging'", "SELECT to_json(notes)::text FROM notes")]
        for source in "live (n)", "staging (n)", "marks (grade)", "notes (body)", "visits", "notes (pages)", "visits", "notes":
            with conn.cursor().copy(f"COPY {source} TO STDOUT") as copy:
                got.append(b"".join(copy).decode().strip())
    f.expect(got == [[("low",)], [("1",)], [('{"body":"a","pages":3}',)], "1", "2", "low", "a", "", "3", "", "a\t3"], f"one-snapshot: {got}")


def expect_late_update_kept(f, depot, tablet, admin):
    tablet.rows("UPDATE readings SET mm = 7002 WHERE id = 1")
    f.sync()
    admin.execute("DROP TABLE readings")
    f.sync()
    expect_kept(f, depot, ["7002"], "rebuilt")


UNCOPIED = ["CREATE TABLE readings AS SELECT i AS id, 10 AS mm FROM generate_series(1, 9) i", "CREATE TABLE rebuilt (id int, mm int)"]


def expect_listed_unless_copied(f, missed, copied):
    """Each migration has a first copy, after which a tablet's update arrives, and later steps that end in a DROP."""
    migrations = {f"readings{n}": it for n, it in enumerate(missed + copied)}
    depot, tablet = f.pair(*[f"CREATE TABLE {table} (id int PRIMARY KEY, mm int, note text); INSERT INTO {table} SELECT generate_series(1, 9), 10" for table in migrations])
    for table, (first, *later) in migrations.items():
        with connect(depot.port) as admin:
            admin.execute(first.format(table))
            f.sync()
            tablet.rows(f"UPDATE {table} SET mm = 7002 WHERE id = 1")
            f.sync()
            for sql in later:
                admin.execute(sql.format(table))
    got = answer(depot, "SELECT table_name, row_data->>'mm' FROM siding.conflicts ORDER BY 1")
    f.expect(got == [(table, "7002") for table in [*migrations][:len(missed)]], f"listed-unless-copied: {got}")


@case("loss", "SCHEMA-135")
def temporary_copy_hides_what_a_migration_missed(f):
    """A session copies a table, later compares that with a second copy in a temporary table with a key, and drops the original."""
    temporary = "CREATE TEMP TABLE scratch (LIKE {0} INCLUDING ALL); INSERT INTO scratch TABLE {0}"
    expect_listed_unless_copied(f, [("CREATE TABLE new_{0} AS TABLE {0}", temporary, "DROP TABLE {0}")], [])


@case("loss", "SCHEMA-138")
def emptied_copy_hides_what_a_migration_missed(f):
    """A table is copied, later passes through a staging table with a key, and is dropped. That second copy keeps the update only while it has rows."""
    first, staging = "CREATE TABLE new_{0} AS TABLE {0}", "CREATE TABLE staged_{0} (LIKE {0} INCLUDING ALL); INSERT INTO staged_{0} TABLE {0}"
    missed = [(first, staging, empty, "DROP TABLE {0}") for empty in ["TRUNCATE staged_{0}", "DELETE FROM staged_{0}"]]
    expect_listed_unless_copied(f, missed, [(first, staging, "DROP TABLE {0}")])


@case("loss", "SCHEMA-160")
def copy_that_goes_with_the_drop_hides_what_a_migration_missed(f):
    """The same, where the dropping transaction empties the staging table, or one statement drops both."""
    first, staging = "CREATE TABLE new_{0} AS TABLE {0}", "CREATE TABLE staged_{0} (LIKE {0} INCLUDING ALL); INSERT INTO staged_{0} TABLE {0}"
    ends = ["TRUNCATE staged_{0}; DROP TABLE {0}", "DELETE FROM staged_{0}; DROP TABLE {0}", "DROP TABLE staged_{0}, {0}", "DROP TABLE {0}, staged_{0}"]
    kept = (first, staging, "DELETE FROM staged_{0} WHERE id = 9; DROP TABLE {0}")
    expect_listed_unless_copied(f, [(first, staging, end) for end in ends], [kept])


@case("loss", "SCHEMA-136")
def top_up_hides_what_the_first_copy_missed(f):
    """A migration's second pass writes every row of the copy, but leaves the values that are there. Only one that copies them again makes up for the first."""
    table, column = "CREATE TABLE new_{0} (LIKE {0} INCLUDING ALL); INSERT INTO new_{0} TABLE {0}", "ALTER TABLE {0} ADD depth int; UPDATE {0} SET depth = mm"
    upsert, drop_table, drop_column = "INSERT INTO new_{0} TABLE {0} ON CONFLICT (id) DO ", "DROP TABLE {0}", "ALTER TABLE {0} DROP mm"
    missed = [(table, upsert + "NOTHING; UPDATE new_{0} SET note = 'migrated'", drop_table), (table, upsert + "UPDATE SET note = excluded.note", drop_table),
              (column, "UPDATE {0} SET depth = coalesce(depth, mm)", drop_column),
              (column, "UPDATE {0} SET depth = mm WHERE depth IS NULL; UPDATE {0} SET note = 'migrated'", drop_column),
              (column, "UPDATE {0} SET depth = coalesce(depth, mm); " + drop_column)]
    copied = [(table, upsert + "UPDATE SET mm = excluded.mm, note = excluded.note", drop_table), (column, "UPDATE {0} SET depth = mm", drop_column),
              (table, "TRUNCATE new_{0}; INSERT INTO new_{0} TABLE {0}; UPDATE new_{0} SET note = 'migrated'", drop_table)]
    expect_listed_unless_copied(f, missed, copied)


@case("loss", "SCHEMA-163")
def top_up_through_a_self_join_hides_what_the_first_copy_missed(f):
    """The same, where the second pass takes the values that are there from a join of the table with itself."""
    top_up = "UPDATE {0} t SET depth = coalesce(o.depth, t.mm) FROM {0} o WHERE o.id = t.id"
    expect_listed_unless_copied(f, [("ALTER TABLE {0} ADD depth int; UPDATE {0} SET depth = mm", top_up, "ALTER TABLE {0} DROP mm")], [])


@case("loss", "SCHEMA-163")
def copy_made_from_an_earlier_one_hides_what_that_missed(f):
    """The second pass takes the first one's values by way of a join, a union, a function or a third table, or writes them to another place."""
    table, column = "CREATE TABLE new_{0} (LIKE {0} INCLUDING ALL); INSERT INTO new_{0} TABLE {0}", "ALTER TABLE {0} ADD depth int; UPDATE {0} SET depth = mm"
    drop_table, drop_column = "DROP TABLE {0}", "ALTER TABLE {0} DROP mm"
    upsert = "INSERT INTO new_{0} SELECT id, coalesce(n.mm, t.mm), t.note FROM {0} t LEFT JOIN new_{0} n USING (id) ON CONFLICT (id) DO UPDATE SET mm = excluded.mm, note = excluded.note"
    union = "CREATE TABLE newer_{0} (LIKE {0} INCLUDING ALL); INSERT INTO newer_{0} TABLE new_{0} UNION ALL SELECT * FROM {0} WHERE id NOT IN (SELECT id FROM new_{0})"
    function = "CREATE FUNCTION depth_{0}(key int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT depth FROM {0} WHERE id = key); END'"
    missed = [(table, upsert, drop_table), (table, f"{union}; {drop_table}"),
              (table, "UPDATE new_{0} n SET mm = coalesce(n.mm, t.mm), note = coalesce(n.note, t.note) FROM {0} t WHERE t.id = n.id; " + drop_table),
              (table, "INSERT INTO new_{0} TABLE {0} ON CONFLICT DO NOTHING; UPDATE new_{0} SET note = 'migrated'; TRUNCATE {0}"),
              (column, "UPDATE {0} t SET depth = coalesce((SELECT depth FROM {0} WHERE id = t.id), mm)", drop_column),
              (column, function, "UPDATE {0} SET depth = coalesce(depth_{0}(id), mm)", drop_column),
              (column, "ALTER TABLE {0} ADD gap int; UPDATE {0} SET gap = coalesce(depth, mm); " + drop_column),
              (column, "CREATE TABLE new_{0} AS SELECT id, coalesce(depth, mm) AS mm FROM {0}; " + drop_table)]
    copied = [(column, "CREATE TABLE new_{0} AS TABLE {0}; " + drop_table), (column, "UPDATE {0} t SET depth = o.mm FROM {0} o WHERE o.id = t.id", drop_column),
              (column, "UPDATE {0} SET depth = mm * u.factor FROM (VALUES (10)) u (factor)", drop_column)]
    expect_listed_unless_copied(f, missed, copied)


@case("loss", "SCHEMA-164")
def temporary_copy_in_the_dropping_transaction_hides_what_a_migration_missed(f):
    """A session copies a table. A later transaction copies it again, to a temporary table, and drops it."""
    end = "CREATE TEMP TABLE scratch (LIKE {0} INCLUDING ALL); INSERT INTO scratch TABLE {0}; DROP TABLE {0}"
    expect_listed_unless_copied(f, [("CREATE TABLE new_{0} AS TABLE {0}", end)], [])


@case("loss", "SCHEMA-164")
def copy_that_does_not_outlast_the_removal_hides_what_a_migration_missed(f):
    """The same for TRUNCATE and DELETE, and for a staging table that goes later in the transaction. One that is copied on keeps the update."""
    first, temporary = "CREATE TABLE new_{0} AS TABLE {0}", "CREATE TEMP TABLE staged_{0} AS TABLE {0}; "
    staging = "CREATE TABLE staged_{0} (LIKE {0} INCLUDING ALL); INSERT INTO staged_{0} TABLE {0}; "
    rebuild = "DROP TABLE {0}; CREATE TABLE {0} AS TABLE staged_{0}; DROP TABLE staged_{0}"
    missed = [(first, temporary + "TRUNCATE {0}"), (first, temporary + "DELETE FROM {0}"), (first, staging + "DROP TABLE staged_{0}, {0}"),
              (first, staging, "DROP TABLE {0}; TRUNCATE staged_{0}"), (first, staging, "DROP TABLE {0}; DROP TABLE staged_{0}"),
              (first, temporary + "DROP TABLE {0}; CREATE TABLE {0} AS SELECT id, note FROM staged_{0}"),
              (first + "; CREATE TABLE newer_{0} AS TABLE new_{0}; DROP TABLE new_{0}", temporary, "DROP TABLE {0}")]
    copied = [(first, temporary + rebuild), (first, staging, rebuild), (first, temporary + "TRUNCATE {0}; INSERT INTO {0} TABLE staged_{0}"),
              (first, temporary + "CREATE TABLE newer_{0} AS TABLE {0}; DROP TABLE {0}")]
    expect_listed_unless_copied(f, missed, copied)


@expected_failure
@case("loss", "SCHEMA-204")
def second_copy_that_has_lost_the_update_hides_what_a_migration_missed(f):
    """A second copy has a key and a row for each row. But it has since lost the updated row or column, or never had more than a test of that."""
    first, staging = "CREATE TABLE new_{0} AS TABLE {0}", "CREATE TABLE staged_{0} (LIKE {0} INCLUDING ALL); INSERT INTO staged_{0} TABLE {0}"
    report = "CREATE TABLE staged_{0} AS SELECT id, mm > 0 AS is_worn, note FROM {0}; CREATE INDEX ON staged_{0} (id)"
    top_up = "CREATE TABLE staged_{0} (LIKE {0} INCLUDING ALL); INSERT INTO staged_{0} TABLE third_{0} UNION ALL SELECT * FROM {0} WHERE id > 9"
    seconds = [(staging, "DELETE FROM staged_{0} WHERE id < 5"), (staging, "ALTER TABLE staged_{0} DROP mm"), (report,),
               ("CREATE TABLE third_{0} AS TABLE new_{0}; DROP TABLE new_{0}", top_up)]
    expect_listed_unless_copied(f, [(first, *second, "DROP TABLE {0}") for second in seconds], [])


@expected_failure
@case("loss", "SCHEMA-50")
def update_from_an_earlier_transactions_copy_undoes_a_late_update(f):
    """One transaction copies a table, and a later one writes a column back from that copy."""
    write_back = "UPDATE {0} t SET mm = s.mm * 10 FROM scratch_{0} s WHERE s.id = t.id"
    expect_listed_unless_copied(f, [("CREATE TABLE scratch_{0} AS TABLE {0}", write_back)], [])


@case("loss", "SCHEMA-260")
def backup_hides_what_a_migration_with_an_earlier_input_missed(f):
    """A migration takes some values from a report or an earlier pass. A backup just before the DROP must not stand in for it."""
    new = "CREATE TABLE early_{0} AS TABLE {0}; COMMIT; CREATE TABLE new_{0} (LIKE {0} INCLUDING ALL); INSERT INTO new_{0} "
    join = new + "SELECT id, t.mm, e.note FROM {0} t JOIN early_{0} e USING (id)"
    union = new + "TABLE early_{0} UNION ALL SELECT * FROM {0} WHERE id NOT IN (SELECT id FROM early_{0})"
    backups = ["CREATE TABLE old_{0} (LIKE {0} INCLUDING ALL); INSERT INTO old_{0} TABLE {0}; COMMIT; ", "CREATE TABLE old_{0} AS TABLE {0}; "]
    expect_listed_unless_copied(f, [(first, backup + "DROP TABLE {0}") for first in (join, union) for backup in backups], [])


@case("loss", "SCHEMA-261")
def top_up_from_a_staging_table_hides_what_a_migration_missed(f):
    """A staging table goes with the original. Before that it is read, but it is empty, or only fills gaps, or the statement is undone."""
    first, staging = "CREATE TABLE new_{0} AS TABLE {0}", "CREATE TABLE staged_{0} (LIKE {0} INCLUDING ALL); INSERT INTO staged_{0} TABLE {0}"
    gaps, mark = "SELECT * FROM staged_{0} WHERE id NOT IN (SELECT id FROM new_{0}); ", "UPDATE new_{0} SET note = 'migrated'; "
    drop = "DROP TABLE staged_{0}, {0}; COMMIT"
    missed = ["TRUNCATE staged_{0}; COMMIT; INSERT INTO new_{0} TABLE staged_{0}; ", "INSERT INTO new_{0} " + gaps + mark,
              "CREATE TABLE newer_{0} AS TABLE new_{0} UNION ALL " + gaps, "BEGIN; SAVEPOINT s; INSERT INTO new_{0} TABLE staged_{0}; ROLLBACK TO s; " + mark,
              "UPDATE new_{0} n SET mm = coalesce(n.mm, s.mm), note = coalesce(n.note, s.note) FROM staged_{0} s WHERE s.id = n.id; "]
    copied = ["TRUNCATE new_{0}; INSERT INTO new_{0} TABLE staged_{0}; " + mark, "UPDATE new_{0} n SET mm = s.mm, note = s.note FROM staged_{0} s WHERE s.id = n.id; "]
    expect_listed_unless_copied(f, *([(first, staging, step + drop) for step in steps] for steps in (missed, copied)))


@case("loss", "SCHEMA-262")
def top_up_through_a_third_table_hides_what_the_first_copy_missed(f):
    """The second pass takes the first one's values from a copy of those, which an earlier transaction has made, or its own."""
    first, drop = "CREATE TABLE new_{0} AS TABLE {0}", "DROP TABLE {0}"
    newer = "CREATE TABLE newer_{0} (LIKE {0} INCLUDING ALL); INSERT INTO newer_{0} TABLE "
    top_up = newer + "third_{0} UNION ALL SELECT * FROM {0} WHERE id NOT IN (SELECT id FROM third_{0})"
    thirds = [f"CREATE {kind} TABLE third_{{0}} AS TABLE new_{{0}}; {end}" for kind in ("", "TEMP") for end in ("", "COMMIT; ")]
    expect_listed_unless_copied(f, [(first, third + top_up, drop) for third in thirds], [(first, thirds[0] + newer + "{0}", drop)])


@case("loss", "SCHEMA-200")
def later_removal_erases_what_an_earlier_one_would_have_listed(f):
    """A transaction drops a column that was copied, and then empties or rebuilds its table. What the copy has missed must still be listed."""
    column, drop = "ALTER TABLE {0} ADD depth int; UPDATE {0} SET depth = mm", "ALTER TABLE {0} DROP mm; CREATE TABLE new_{0} AS TABLE {0}; "
    expect_listed_unless_copied(f, [(column, drop + "DROP TABLE {0}"), (column, "UPDATE {0} SET note = ''", drop + "TRUNCATE {0}")], [])


@expected_failure
@case("loss", "SCHEMA-1")
def drop_destroys_what_an_unknown_copy_missed(f):
    """A client reads a table, writes the rows to an older one in small transactions, and drops the first. A tablet's update arrives before the drop."""
    depot, tablet = f.pair(*UNCOPIED)
    with connect(depot.port) as admin:
        for row in admin.execute("TABLE readings").fetchall():
            admin.execute("INSERT INTO rebuilt VALUES (%s, %s)", row)
        expect_late_update_kept(f, depot, tablet, admin)


@case("loss", "SCHEMA-1")
def drop_destroys_what_another_depots_copy_missed(f):
    """One depot copies a table, and another drops it. An update arrives on both in between."""
    north, tablet = f.pair(*UNCOPIED)
    south = f.add("south", [north])
    f.settle()
    north.rows("INSERT INTO rebuilt TABLE readings")
    with connect(south.port) as admin:
        expect_late_update_kept(f, north, tablet, admin)


@case("loss", "SCHEMA-1")
def drop_lists_just_what_another_depots_copy_lacks(f):
    """The same for a column, and for the dropping depot's own write. What the copy has is not listed, and neither is what a second copy has made up for."""
    tables = ["readings", "gauges", "twice"]
    north, south = two_depots(f, *[f"CREATE TABLE {table} AS SELECT i AS id, 10 AS mm FROM generate_series(1, 9) i" for table in tables])
    south.run([f"UPDATE {table} SET mm = 7001 WHERE id = 1" for table in tables])
    f.settle()
    north.run(["CREATE TABLE rebuilt AS TABLE readings", "ALTER TABLE gauges ADD depth int", "UPDATE gauges SET depth = mm", "CREATE TABLE again AS TABLE twice"])
    f.settle()
    south.run([f"UPDATE {table} SET mm = 7002 WHERE id = 2" for table in tables])
    f.settle()
    north.rows("TRUNCATE again; INSERT INTO again TABLE twice")
    f.settle()
    south.run(["DROP TABLE readings, twice", "ALTER TABLE gauges DROP mm"])
    f.settle()
    for node in north, south:
        arrives(f, node, "SELECT table_name, row_data->>'mm' FROM siding.conflicts ORDER BY 1", [("gauges", "7002"), ("readings", "7002")])


@case("loss", "SCHEMA-1")
def drop_destroys_what_a_copy_in_small_batches_missed(f):
    """A session copies a table three rows at a time, which looks like look-ups, and drops it. An update arrives before the drop."""
    depot, tablet = f.pair(*UNCOPIED)
    with connect(depot.port) as admin:
        for batch in range(3):
            admin.execute(f"INSERT INTO rebuilt SELECT * FROM readings WHERE id % 3 = {batch}")
        expect_late_update_kept(f, depot, tablet, admin)


@case("loss", "SCHEMA-1")
def drop_destroys_what_a_function_or_a_using_missed(f):
    """A function copies a table row by row to an older one, or a USING copies a column to another. An update arrives before the drop."""
    function = "CREATE FUNCTION copy_{0}() RETURNS void LANGUAGE plpgsql AS 'DECLARE r record; BEGIN FOR r IN TABLE {0} LOOP INSERT INTO other VALUES (r.id, r.mm); END LOOP; END'"
    expect_all_listed(f, [(function + "; SELECT copy_{0}()", "DROP TABLE {}"), ("ALTER TABLE {} ALTER day TYPE bigint USING mm", "ALTER TABLE {} DROP mm")])


@case("held", "PROM-121")
def drop_goes_by_the_later_of_two_rewrites(f):
    """Two depots rewrite a column from another, which one of them then updates. Whoever drops it lists the update, unless its depot made the later rewrite."""
    tables = {f"t{writer}{dropper}": (writer, dropper) for writer in (0, 1) for dropper in (0, 1)}
    rewrites = [f"ALTER TABLE {table} ALTER a TYPE text USING concat(a, b)" for table in tables]
    nodes = apart(f, [f"CREATE TABLE {table} AS SELECT 'a' AS a, 'b' AS b" for table in tables], rewrites, rewrites)
    f.settle()
    for table, (writer, dropper) in tables.items():
        nodes[writer].rows(f"UPDATE {table} SET b = 'new'")
        f.settle()
        nodes[dropper].rows(f"ALTER TABLE {table} DROP b")
        f.settle()
    for node in nodes:
        got = answer(node, "SELECT table_name::text, row_data->>'b' FROM siding.conflicts ORDER BY 1")
        f.expect(got == [("t00", "new"), ("t01", "new")], f"listed-unless-seen: {node.name} has {got}")


@case("loss", "SCHEMA-28")
def delete_destroys_what_an_export_missed(f):
    """One transaction reads a table with no lock, for a file, and deletes its rows. What a tablet delivers in between must be kept or listed."""
    expect_kept(f, merged_during(f, ["BEGIN", "TABLE readings"], ["DELETE FROM readings"], True), ["7001", "7002"], "readings")


@case("loss", "SCHEMA-28")
def delete_destroys_what_any_kind_of_export_missed(f):
    """The same for COPY, a cursor and a function, and for FOR UPDATE, which cannot lock a row that is yet to come. A second export misses nothing."""
    exports = ["COPY {} TO STDOUT", "DECLARE c CURSOR FOR TABLE {}; FETCH ALL c; CLOSE c", "SELECT json_agg(r) FROM {} r", "SELECT * FROM {} FOR UPDATE",
               "DO $$ BEGIN RAISE NOTICE '%', (SELECT mm FROM {}); END $$"]
    again = ["TABLE {}", "LOCK {0}; TABLE {0}", "COPY {} TO STDOUT"]
    steps = [(export, "SELECT 1") for export in exports] + [("TABLE {}", export) for export in again]
    tables = [f"readings{n}" for n in range(len(steps))]
    depot, tablet = f.pair(*[f"CREATE TABLE {table} AS SELECT 1 AS id, 10 AS mm" for table in tables])

    def run(conn, sql):
        if not sql.startswith("COPY"):
            return conn.execute(sql)
        with conn.cursor().copy(sql) as copy:
            return [*copy]
    for table, (before, after) in zip(tables, steps):
        with connect(depot.port) as conn:
            conn.execute("BEGIN")
            run(conn, before.format(table))
            tablet.rows(f"INSERT INTO {table} VALUES (2, 7001); UPDATE {table} SET mm = 7002 WHERE id = 1")
            f.sync()
            run(conn, after.format(table))
            conn.execute(f"DELETE FROM {table}; COMMIT")
    counts = dict(depot.rows("SELECT table_name::text, count(*) FROM siding.conflicts GROUP BY 1"))
    f.expect(counts == dict.fromkeys(tables[:len(exports)], 2), f"listed-unless-seen: {counts}")


def expect_listed_unless_seen(f, unseen, seen):
    """Each transaction has two halves, between which a tablet's insert and update arrive. The second half deletes both rows."""
    halves = {f"readings{n}": it for n, it in enumerate(unseen + seen)}
    depot, tablet = f.pair("CREATE TABLE archive (id int PRIMARY KEY, body text)", "INSERT INTO archive VALUES (0, '')",
                           *[f"CREATE TABLE {table} (id int PRIMARY KEY, mm int, note text); INSERT INTO {table} VALUES (1, 10)" for table in halves])
    for table, (before, after) in halves.items():
        with connect(depot.port) as conn:
            conn.execute(before.format(table))
            f.sync()
            tablet.rows(f"INSERT INTO {table} VALUES (2, 7001); UPDATE {table} SET mm = 7002 WHERE id = 1")
            f.sync()
            conn.execute(f"{after.format(table)}; COMMIT")
    counts = dict(depot.rows("SELECT table_name::text, count(*) FROM siding.conflicts GROUP BY 1"))
    f.expect(counts == dict.fromkeys([*halves][:len(unseen)], 2), f"listed-unless-seen: {counts}")


@case("loss", "SCHEMA-130")
def lock_by_key_hides_what_an_export_missed(f):
    """A transaction exports a table, and then locks its rows by their keys to delete them. Only a lock that shows the values makes up for the export."""
    export, by_key = "BEGIN; TABLE {0}", "SELECT id FROM {0} FOR UPDATE; DELETE FROM {0}"
    unseen = [(export, by_key), (export, "DELETE FROM {0} WHERE id IN (SELECT id FROM {0} FOR UPDATE SKIP LOCKED)"),
              ("BEGIN; LOCK {0} IN SHARE MODE; TABLE {0}", f"SELECT siding.wait_for_sync(); {by_key}")]
    seen = [(export, "SELECT * FROM {0} FOR UPDATE; DELETE FROM {0}"), (export, f"TABLE {{0}}; {by_key}"), ("BEGIN; SELECT count(*) FROM {0}", by_key)]
    expect_listed_unless_seen(f, unseen, seen)


@case("loss", "SCHEMA-161")
def lock_with_a_condition_hides_what_an_export_missed(f):
    """The same where the lock chooses its rows by the column that has changed, but does not show it."""
    export, old = "BEGIN; TABLE {0}", "FROM {0} WHERE mm > 0 FOR UPDATE"
    unseen = [(export, f"SELECT id {old}; DELETE FROM {{0}}"), (export, f"DELETE FROM {{0}} WHERE id IN (SELECT id {old} SKIP LOCKED)"),
              (export, f"WITH old AS (SELECT * {old}) DELETE FROM {{0}} WHERE id IN (SELECT id FROM old)")]
    seen = [(export, f"SELECT id, mm {old}; DELETE FROM {{0}}"), (export, f"WITH old AS (SELECT * {old}) TABLE old; DELETE FROM {{0}}"),
            (export, f"DELETE FROM {{0}} WHERE id IN (SELECT id {old}) RETURNING *"), ("BEGIN; SELECT count(*) FROM {0}", f"SELECT id {old}; DELETE FROM {{0}}")]
    expect_listed_unless_seen(f, unseen, seen)


@case("loss", "SQL-162")
def lock_in_a_sorted_subquery_hides_what_an_export_missed(f):
    """The same where a sorted subquery's rows are locked before a join. Those that the join leaves out have not been seen."""
    export, lock = "BEGIN; TABLE {0}", "SELECT * FROM (TABLE {0} ORDER BY id) r JOIN archive a ON a.id %s r.id FOR UPDATE OF r; DELETE FROM {0}"
    expect_listed_unless_seen(f, unseen=[(export, lock % ">")], seen=[(export, lock % "<")])


@case("loss", "SCHEMA-131")
def returning_hides_what_a_copy_missed_of_other_rows(f):
    """After an export or a copy, RETURNING makes up only for the rows and the values that it gives."""
    export, copy = "BEGIN; SELECT id, mm FROM {0}", "CREATE TABLE old_{0} AS TABLE {0}"
    deletes = ["BEGIN; DELETE FROM {0} WHERE id = 9 RETURNING *; DELETE FROM {0}", "BEGIN; DELETE FROM {0} WHERE mm > 0 RETURNING note"]
    seen = [(export, "DELETE FROM {0} RETURNING mm"), (copy, "DELETE FROM {0} RETURNING *")]
    expect_listed_unless_seen(f, [*itertools.product([export, copy], deletes)], seen)


@case("loss", "SCHEMA-162")
def returning_that_keeps_nothing_hides_what_an_export_missed(f):
    """RETURNING names the columns, but the client gets only a count or a test of them."""
    deletes = ["WITH gone AS (DELETE FROM {0} RETURNING *) SELECT count(*) FROM gone", "DELETE FROM {0} RETURNING mm IS NULL, note"]
    expect_listed_unless_seen(f, [("BEGIN; TABLE {0}", delete) for delete in deletes], [])


@case("loss", "SCHEMA-162")
def returning_makes_up_only_for_what_reaches_the_client_or_a_table(f):
    """The rows that a DELETE returns are hashed, filtered or passed over on their way. A part of a value is enough only if the export had no more."""
    export, gone = "BEGIN; TABLE {0}", "WITH gone AS (DELETE FROM {0} RETURNING *) "
    store = "INSERT INTO archive SELECT id + (SELECT max(id) FROM archive), {} FROM gone".format
    unseen = ["DELETE FROM {0} RETURNING md5({0}::text)", gone + "SELECT 1", gone + "SELECT * FROM gone WHERE mm < 100", gone + "TABLE gone OFFSET 2",
              gone + "SELECT id, sum(mm), max(note) FROM gone GROUP BY id", gone + store("note"), gone + "INSERT INTO archive SELECT 0, gone::text FROM gone ON CONFLICT DO NOTHING"]
    seen = [gone + "TABLE gone ORDER BY mm", gone + "SELECT json_agg(gone) FROM gone", gone + store("gone::text"), "DELETE FROM {0} RETURNING to_jsonb({0})",
            "DELETE FROM {0} RETURNING coalesce(mm, 0)::bigint, note"]
    in_cm, copy = "BEGIN; SELECT id, mm / 10 FROM {0}", "CREATE TABLE old_{0} AS TABLE {0}"
    others = [(in_cm, "DELETE FROM {0} RETURNING mm % 2"), (copy, "DELETE FROM {0} RETURNING mm IS NULL, note"),
              (copy, f"BEGIN; DELETE FROM {{0}} WHERE id = 9 RETURNING *; {gone} SELECT count(*) FROM gone")]
    expect_listed_unless_seen(f, [(export, it) for it in unseen] + others, [(export, it) for it in seen] + [(in_cm, "DELETE FROM {0} RETURNING mm / 10")])


@expected_failure
@case("loss", "SCHEMA-264")
def another_part_of_a_value_hides_what_an_export_missed(f):
    """A transaction exports a part of a value, and its DELETE returns another part, which the same outermost function makes."""
    parts = [("mm / 10", "mm / 100000"), ("abs(mm - 1)", "abs(mm % 2)")]
    expect_listed_unless_seen(f, [(f"BEGIN; SELECT id, {exported} FROM {{0}}", f"DELETE FROM {{0}} RETURNING {returned}") for exported, returned in parts], [])


@case("loss", "SCHEMA-201")
def query_that_keeps_nothing_hides_what_an_export_missed(f):
    """The same for a later query or lock, which gives a hash, another row's values, or only a key after an export that had locked the rows."""
    export, delete = "BEGIN; TABLE {0}", "; DELETE FROM {0}"
    unseen = ["SELECT md5(r::text) FROM {0} r", "SELECT mm IS NULL, note FROM {0} FOR UPDATE", "WITH old AS (SELECT * FROM {0} FOR UPDATE) SELECT * FROM old WHERE mm < 100",
              "SELECT * FROM {0} OFFSET 2 FOR UPDATE", "SELECT b.* FROM {0} a LEFT JOIN {0} b ON b.id = a.id + 2"]
    seen = ["SELECT to_json(r) FROM {0} r", "SELECT * FROM {0} ORDER BY mm LIMIT 2 FOR UPDATE SKIP LOCKED", "SELECT json_agg(r) FROM (SELECT * FROM {0} FOR UPDATE) r"]
    locked = [("BEGIN; SELECT * FROM {0} FOR UPDATE", f"SELECT id FROM {{0}} WHERE mm > 0 {lock}{delete}") for lock in ("", "FOR UPDATE")]
    expect_listed_unless_seen(f, [(export, it + delete) for it in unseen] + locked, [(export, it + delete) for it in seen])


@case("loss", "SCHEMA-202")
def rows_that_are_thrown_away_hide_what_an_export_missed(f):
    """The same where nobody gets the later query's rows, or where it is undone together with the copy that was made of them."""
    export, delete = "BEGIN; TABLE {0}", "; DELETE FROM {0}"
    copy = "FOR r IN TABLE {0} LOOP INSERT INTO archive SELECT max(id) + 1, r::text FROM archive; END LOOP"
    unseen = ["DO $$ BEGIN PERFORM * FROM {0} FOR UPDATE; END $$", "EXPLAIN ANALYZE DELETE FROM {0} RETURNING *", "DECLARE c CURSOR FOR TABLE {0}; MOVE ALL c",
              f"DO $$ DECLARE r record; BEGIN {copy}; RAISE 'undone'; EXCEPTION WHEN OTHERS THEN NULL; END $$", "SAVEPOINT s; SELECT * FROM {0} FOR UPDATE; ROLLBACK TO s"]
    seen = ["DECLARE c CURSOR FOR TABLE {0}; MOVE 0 c; FETCH ALL c", "SAVEPOINT s; TABLE {0}; RELEASE s; SAVEPOINT t; ROLLBACK TO t",
            "DO $$ BEGIN WITH gone AS (DELETE FROM {0} RETURNING *) INSERT INTO archive SELECT id + 100, gone::text FROM gone; END $$"]
    expect_listed_unless_seen(f, [(export, it + delete) for it in unseen], [(export, it + delete) for it in seen])


@case("loss", "SCHEMA-132")
def trigger_that_keeps_nothing_hides_what_an_export_missed(f):
    """A delete's trigger mentions the old row, but its values go nowhere: a message that is not sent, a hash, a fallback, or an upsert's unused half."""
    def halves(body):
        return (f"CREATE FUNCTION {{0}}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN OLD; END $$;"
                "CREATE TRIGGER t AFTER DELETE ON {0} FOR EACH ROW EXECUTE FUNCTION {0}(); COMMIT; BEGIN; TABLE {0}", "DELETE FROM {0}")
    store = "INSERT INTO archive VALUES ((SELECT max(id) + 1 FROM archive), {})".format
    unseen = ["RAISE DEBUG '%', OLD", store("md5(OLD::text)"), store("coalesce(OLD.id::text, OLD::text)"),
              "INSERT INTO archive VALUES (0, OLD::text) ON CONFLICT (id) DO UPDATE SET body = 'again'"]
    seen = ["RAISE WARNING '%', OLD", store("jsonb_build_object('id', OLD.id, 'mm', coalesce(OLD.mm, 0), 'note', OLD.note)")]
    expect_listed_unless_seen(f, [*map(halves, unseen)], [*map(halves, seen)])


@expected_failure
@case("loss", "SCHEMA-28")
def delete_destroys_what_an_earlier_transactions_export_missed(f):
    """The same where the export and the DELETE are two transactions."""
    expect_kept(f, merged_during(f, ["TABLE readings", "BEGIN"], ["DELETE FROM readings"], True), ["7001", "7002"], "readings")


@case("wrong", "SCHEMA-34")
def one_statement_cannot_use_a_rewritten_table_and_a_new_column(f):
    """One table is rewritten after a snapshot, and another gets a column. A statement that uses both must be answered, as in PostgreSQL."""
    node = f.add("alone")
    node.run(VISITS)
    with connect(node.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.run(["ALTER TABLE visits ALTER seen TYPE int USING seen * 2", "ALTER TABLE notes ADD pages int"])
        f.expect((got := ask(conn, "SELECT seen, pages FROM visits, notes")) == [], f"as-postgresql: {got}")


@case("wrong", "SCHEMA-34")
def one_statement_joins_old_rows_and_new_objects(f):
    """The same with rows, a new table, a replaced one, and a type that the migration has dropped. Each table shows the snapshot's rows, and later statements are as before."""
    node = f.add("alone")
    node.run([*VISITS, SPARES[0], "ALTER TABLE visits ADD sev sev", "INSERT INTO visits VALUES (1, 10, 'high')", "INSERT INTO notes VALUES ('a')",
              "CREATE TABLE limits AS SELECT 60 AS speed"])
    with connect(node.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.run(["ALTER TABLE visits ALTER seen TYPE int USING seen * 2 + id, ALTER sev TYPE text", "DROP TYPE sev", "ALTER TABLE notes ADD pages int DEFAULT 3",
                  "BEGIN; CREATE TABLE rebuilt AS SELECT speed + 1 AS speed FROM limits; DROP TABLE limits; ALTER TABLE rebuilt RENAME TO limits; COMMIT",
                  "CREATE TABLE fresh AS SELECT 1 AS n", "INSERT INTO notes VALUES ('later')"])
        joined = "SELECT seen, sev, speed, pages, (SELECT count(*) FROM fresh) FROM visits, limits, notes WHERE id = 1"
        got = [ask(conn, sql) for sql in (joined, "SELECT count(*) FROM pg_class WHERE relname = 'fresh'", joined, "TABLE limits", "INSERT INTO notes VALUES ('own', 4)",
                                          "SELECT sum(pages) FROM notes", "COMMIT", "SELECT seen, speed FROM visits, limits")]
    row = [("10", "high", "60", "3", "0")]
    f.expect(got == [row, [("0",)], row, [("60",)], "INSERT 0 1", [("7",)], "COMMIT", [("21", "61")]], f"one-snapshot: {got}")


@case("held", "SCHEMA-28")
def delete_after_a_look_up_lists_nothing(f):
    """An update arrives between a query and a delete. It is not listed if the query only found a key, or if RETURNING or FOR UPDATE shows the value."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "CREATE TABLE notes (body text)", "INSERT INTO readings VALUES (1, 10), (2, 10)")
    for n, (query, returning) in enumerate([("SELECT id FROM readings WHERE mm = 10", ""), ("TABLE readings", "RETURNING mm")], 1):
        with connect(depot.port) as conn:
            conn.execute(f"BEGIN; {query}; INSERT INTO notes VALUES ('tidying')")
            tablet.rows(f"UPDATE readings SET mm = 7002 WHERE id = {n}")
            f.sync()
            conn.execute(f"DELETE FROM readings WHERE id = {n} {returning}; COMMIT")
        f.expect(not listed(depot), f"nothing-listed: after {query} there is {listed(depot)}")
    with connect(depot.port) as conn:
        conn.execute("BEGIN; TABLE readings")
        tablet.rows("INSERT INTO readings VALUES (3, 7003)")
        f.sync()
        conn.execute("SELECT * FROM readings FOR UPDATE; INSERT INTO notes VALUES ('seen'); DELETE FROM readings; COMMIT")
    f.expect(not listed(depot), f"nothing-listed: after FOR UPDATE there is {listed(depot)}")


@case("loss", "SCHEMA-28")
def copy_through_the_client_and_delete_destroys_merged_rows(f):
    """One transaction reads a table, inserts what it read, and deletes the rows. What a tablet delivers in between must be kept or listed."""
    depot = merged_during(f, ["CREATE TABLE archive (id int, mm int)", "BEGIN", "TABLE readings", "INSERT INTO archive VALUES (1, 10)"], ["DELETE FROM readings"], True)
    expect_kept(f, depot, ["7001", "7002"], "readings", "archive")


@case("loss", "SCHEMA-50")
def update_from_a_copy_undoes_a_late_update(f):
    """A transaction writes a column back from a copy. A tablet's update that it overwrites is listed until it is dismissed, and one that it reads is not."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int, gap int)", "INSERT INTO readings VALUES (1, 1, 1), (2, 2, 2)")
    with connect(depot.port) as conn:
        conn.execute("BEGIN; CREATE TEMP TABLE scratch AS TABLE readings")
        tablet.run(["UPDATE readings SET mm = 7002 WHERE id = 1", "UPDATE readings SET gap = 7003 WHERE id = 2"])
        f.sync()
        conn.execute("UPDATE readings r SET mm = s.mm * 10, gap = r.gap + 1 FROM scratch s WHERE s.id = r.id; COMMIT")
    for node in depot, tablet:
        arrives(f, node, "SELECT kind, row_data->>'id', row_data->>'mm' FROM siding.conflicts", [("schema", "1", "7002")])
    tablet.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")
    arrives(f, depot, "SELECT kind FROM siding.conflicts", [])
    arrives(f, depot, "SELECT * FROM readings ORDER BY id", [("1", "10", "2"), ("2", "20", "7004")])
    f.expect(not (wrong := answer(depot, "SELECT * FROM siding.check()")), f"check: {wrong}")


@case("loss", "SCHEMA-28")
def copy_through_a_function_and_delete_destroys_merged_rows(f):
    """One transaction archives what a function reads from a table, and empties the table. What a tablet delivers in between must be kept or listed."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "CREATE TABLE archive (id int, mm int)", "INSERT INTO readings VALUES (1, 10)",
                           "CREATE FUNCTION due() RETURNS SETOF readings LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT * FROM readings; END'")
    with connect(depot.port) as admin:
        admin.execute("BEGIN; INSERT INTO archive SELECT * FROM due()")
        tablet.run(["INSERT INTO readings VALUES (2, 7001)", "UPDATE readings SET mm = 7002 WHERE id = 1"])
        f.settle()
        admin.execute("DELETE FROM readings; COMMIT")
    f.settle()
    expect_kept(f, depot, ["7001", "7002"], "readings", "archive")


@case("loss", "SCHEMA-7")
def cascade_deletes_children_of_a_renumbered_twin_in_its_scope(f):
    """Two defects of one region share a key, and one is renumbered with no cascade. Deleting the other must not take the first one's remarks."""
    schema = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('defects', 'region')",
              "CREATE TABLE remarks (defect int REFERENCES defects ON DELETE CASCADE)", "SELECT siding.set_scope_parent('remarks', 'defect')"]
    north, _ = apart(f, schema, ["INSERT INTO defects VALUES (7, 1, 'north')", "INSERT INTO remarks VALUES (7)"], ["INSERT INTO defects VALUES (7, 1, 'south')"])
    f.settle()
    north.run(["UPDATE defects SET id = 8 WHERE note = 'north'", "SELECT pg_sleep(5)", "DELETE FROM defects WHERE note = 'south'"])
    f.expect(north.rows("TABLE remarks") or listed(north), "kept-or-listed: the remark is gone, and nothing is listed")


@case("loss", "SCHEMA-7")
def renumbered_twin_keeps_its_children_in_every_order(f):
    """One twin is renumbered with no cascade, and the other is deleted: in one transaction or two, with or without a note of the parent,
    and where the other had itself been renumbered. The first one's remark must stay, and be listed."""
    forms = list(itertools.product(("together", "apart"), ("noted", "unnoted"), ("inserted", "renumbered")))
    schema, on_south, on_north = [], [], []
    for n, (_, note, twin) in enumerate(forms):
        key = f"ALTER TABLE remarks{n} ADD FOREIGN KEY (defect) REFERENCES defects{n} ON DELETE CASCADE"
        schema += [f"CREATE TABLE defects{n} (id int PRIMARY KEY, note text)", f"CREATE TABLE remarks{n} (defect int)",
                   f"CREATE TABLE photos{n} (defect int REFERENCES defects{n})", *[key] * (note == "noted")]
        on_south += [f"INSERT INTO defects{n} VALUES ({7 if twin == 'inserted' else 6}, 'south')", f"UPDATE defects{n} SET id = 7"]
        on_north += [f"INSERT INTO defects{n} VALUES (7, 'north')", f"INSERT INTO remarks{n} VALUES (7)", *[key] * (note == "unnoted")]
    _, north = apart(f, schema, on_south, on_north)
    f.sync()
    for n, form in enumerate(forms):
        steps = [f"UPDATE defects{n} SET id = 8 WHERE note = 'north'", f"DELETE FROM defects{n} WHERE note = 'south'"]
        north.run([f"BEGIN; {'; '.join(steps)}; COMMIT"] if form[0] == "together" else steps)
        kept = north.rows(f"TABLE remarks{n}"), north.one(f"SELECT count(*) FROM siding.conflicts WHERE table_name::text = 'remarks{n}'")
        f.expect(kept == ([(7,)], 1), f"kept-and-listed: {form} gives {kept}")


@case("loss", "SCHEMA-7")
def child_in_doubt_follows_the_last_twin(f):
    """A remark is written in sight of two defects with its key. Both are renumbered, and the second is then deleted. The remark may be the first one's."""
    north, _ = apart(f, ["CREATE TABLE defects (id int PRIMARY KEY, note text)", "CREATE TABLE remarks (defect int)", CASCADE],
                     *([f"INSERT INTO defects VALUES (7, '{name}')"] for name in ("north", "south")))
    f.sync()
    north.run(["INSERT INTO remarks VALUES (7)", "UPDATE defects SET id = 8 WHERE note = 'north'", "UPDATE defects SET id = 9 WHERE note = 'south'",
               "DELETE FROM defects WHERE note = 'south'"])
    f.expect(north.rows("TABLE remarks") or listed(north), "kept-or-listed: the remark is gone, and nothing is listed")


@case("loss", "SCHEMA-7")
def child_stays_in_doubt_through_new_keys(f):
    """However the twins are renumbered, such a remark follows, and a delete spares it. Not so once it is given a parent, or the other twin is gone."""
    renumber = "UPDATE {{0}} SET id = {1} WHERE note = '{0}'".format
    first, last, delete = renumber("north", 8), renumber("south", 9), "DELETE FROM {0} WHERE id = 9"
    spared = [[first, renumber("south", 20), last, delete], [f"{first}; {renumber('south', 20)}; {last}; {delete}"], [first, f"{last}; {delete}"],
              ["UPDATE {0} SET id = CASE note WHEN 'north' THEN 8 ELSE 9 END", "UPDATE {0} SET id = 9 + 100 * (id - (SELECT defect FROM {0}_remarks))", delete],
              [first, last, f"{renumber('north', 30)}; {delete}"]]
    no_twin = "DELETE FROM {0} WHERE note = 'north'"
    taken = [[no_twin, last, delete], [f"{no_twin}; {last}", delete], [first, last, no_twin, delete], [first, last, f"{no_twin}; {delete}"],
             [last + "; UPDATE {0}_remarks SET defect = 9", first, delete], [first, renumber("south", 20), "UPDATE {0}_remarks SET defect = 8", renumber("north", 9), delete]]
    tables = {f"t{n}": steps for n, steps in enumerate(spared + taken)}
    schema = "CREATE TABLE {0} (id int PRIMARY KEY, note text); CREATE TABLE {0}_remarks (defect int REFERENCES {0} ON DELETE CASCADE ON UPDATE CASCADE)"
    nodes = apart(f, [schema.format(table) for table in tables], *([f"INSERT INTO {table} VALUES (7, '{name}')" for table in tables] for name in ("north", "south")))
    f.settle()
    for table, steps in tables.items():
        nodes[0].run([sql.format(table) for sql in ["INSERT INTO {0}_remarks VALUES (7)", *steps]])
    f.settle()
    for node in nodes:
        got = [node.rows(f"TABLE {table}_remarks") for table in tables]
        f.expect(got == [[(9,)]] * len(spared) + [[]] * len(taken), f"spared-in-doubt: {node.name} has {got}")
        arrives(f, node, "SELECT table_name::text FROM siding.conflicts ORDER BY 1", [(f"t{n}_remarks",) for n in range(len(spared))])


@case("loss", "SCHEMA-7")
def child_stays_in_doubt_on_other_nodes(f):
    """The twins are in two regions. Another depot's upkeep must not settle the doubt, and neither may a tablet that sees only the last twin."""
    north, tablet = f.pair(*SCOPED_DEFECTS, "CREATE TABLE orders (defect int)", ORDERS_KEY)
    south = f.add("south", [north])
    f.settle()
    north.rows("INSERT INTO defects VALUES (1, 2), (2, 2), (3, 2)")
    tablet.rows("INSERT INTO defects VALUES (1, 1), (2, 1), (3, 1)")
    f.settle()
    north.run(["INSERT INTO orders VALUES (1), (2), (3)", "UPDATE defects SET id = id + 10 WHERE region = 2", "UPDATE defects SET id = id + 20 WHERE region = 1"])
    f.settle()
    south.rows("DELETE FROM defects WHERE id = 21")
    tablet.run(["DELETE FROM defects WHERE id = 22", "UPDATE defects SET id = 33 WHERE id = 23", "DELETE FROM defects WHERE id = 33"])
    f.settle()
    got = north.rows("TABLE orders ORDER BY 1")
    f.expect(got == [(21,), (22,), (33,)] and len(listed(north)) == 3, f"kept-and-listed: {got}, {listed(north)}")


@case("wrong", "SCHEMA-290")
def cascade_spares_a_child_whose_key_was_only_used_again(f):
    """Defects shift their keys, so that none ever has a twin. Their orders get a foreign key or a scoped parent afterwards, and a delete must take them."""
    shift = [f"UPDATE {{0}}_defects SET id = {n + 1} WHERE id = {n}" for n in (3, 2, 1)]
    plain_key = "ALTER TABLE {0} ADD CONSTRAINT key FOREIGN KEY (defect) REFERENCES {0}_defects"
    key, drop_key = plain_key + " ON DELETE CASCADE ON UPDATE CASCADE", "ALTER TABLE {0} DROP CONSTRAINT key"
    scope, fill = "SELECT siding.set_scope_column('{0}_defects', 'region')", "INSERT INTO {0} SELECT id FROM {0}_defects"
    # What the depot runs before it has a peer, and after.
    tables = {"scoped": ([key, fill, *shift], [scope]),
              "by_hand": ([scope], [key, fill, drop_key, *shift, "UPDATE {0} SET defect = defect + 1", key]),
              "reassigned": ([scope], [key, fill, drop_key, *shift, "UPDATE {0} SET defect = 5 - defect", key]),
              "given_action": ([scope], [plain_key, *shift, fill, drop_key, key])}
    create = ["CREATE TABLE {0}_defects (id int PRIMARY KEY, region int NOT NULL DEFAULT 1)", "CREATE TABLE {0} (defect int)", "INSERT INTO {0}_defects VALUES (1), (2), (3)"]
    depot, tablet = f.pair(*(sql.format(table) for table, (before, _) in tables.items() for sql in create + before))
    depot.run([sql.format(table) for table, (_, after) in tables.items() for sql in after])
    f.settle()
    tablet.run([f"DELETE FROM {table}_defects WHERE id = 2" for table in tables])
    f.settle()
    depot.run([f"DELETE FROM {table}_defects WHERE id = 3" for table in tables])
    got = [depot.rows(f"TABLE {table}") for table in tables]
    f.expect(got == [[(4,)]] * len(tables), f"cascades: the orders are {got}")


@expected_failure
@case("loss", "OTHER-240")
def later_cascade_takes_a_child_that_a_plain_key_gave_to_a_twin(f):
    """A defect got its twin's key by an update. The twin is renumbered, and the remarks' key is then given a cascade. A delete must take only the defect's own remark."""
    schema = [*SCOPED_DEFECTS, "CREATE TABLE remarks (defect int CONSTRAINT key REFERENCES defects, note text)"]
    north, _ = apart(f, schema, ["INSERT INTO defects VALUES (7, 1)", "INSERT INTO remarks VALUES (7, 'north')"],
                     ["INSERT INTO defects VALUES (6, 2)", "UPDATE defects SET id = 7", "INSERT INTO remarks VALUES (7, 'south')"])
    f.settle()
    north.run(["UPDATE defects SET id = 8 WHERE region = 1",
               "ALTER TABLE remarks DROP CONSTRAINT key, ADD FOREIGN KEY (defect) REFERENCES defects ON DELETE CASCADE", "DELETE FROM defects WHERE region = 2"])
    got = north.rows("TABLE remarks")
    f.expect(got == [(7, "north")] and len(listed(north)) == 1, f"kept-and-listed: {got}, {listed(north)}")


@expected_failure
@case("loss", "OTHER-241")
def cascade_takes_a_twins_child_that_was_shifted_by_hand(f):
    """While their foreign key is dropped, a twin is renumbered, and the other's key is shifted with the orders'. Its delete must spare the first one's order."""
    north, _ = apart(f, [*SCOPED_DEFECTS, "CREATE TABLE orders (defect int)", ORDERS_KEY], ["INSERT INTO defects VALUES (7, 1)", "INSERT INTO orders VALUES (7)"],
                     ["INSERT INTO defects VALUES (6, 2)", "UPDATE defects SET id = 7"])
    f.settle()
    north.run(["ALTER TABLE orders DROP CONSTRAINT orders_defect_fkey", "UPDATE defects SET id = 8 WHERE region = 1",
               "UPDATE defects SET id = 9 WHERE region = 1", "UPDATE defects SET id = 8 WHERE region = 2", "UPDATE orders SET defect = defect + 1", ORDERS_KEY])
    before = listed(north)
    north.rows("DELETE FROM defects WHERE region = 2")
    f.expect(north.rows("TABLE orders") or listed(north), f"kept-or-listed: the order is gone, and so is its entry {before}")


@case("held", "SCHEMA-7")
def twins_renumbered_at_once_take_their_own_children(f):
    """One statement renumbers both twins, with a cascade. Each must take its own remarks."""
    north, _ = apart(f, ["CREATE TABLE defects (id int PRIMARY KEY, note text)", "CREATE TABLE remarks (defect int, note text)", CASCADE],
                     *([f"INSERT INTO {table} VALUES (7, '{name}')" for table in ("defects", "remarks")] for name in ("north", "south")))
    f.sync()
    north.rows("UPDATE defects SET id = CASE note WHEN 'north' THEN 8 ELSE 9 END")
    remarks = north.rows("TABLE remarks ORDER BY note")
    f.expect(remarks == [(8, "north"), (9, "south")] and not listed(north), f"right-parent: {remarks}, {listed(north)}")


@case("loss", "SCHEMA-7")
def tablet_cascade_spares_old_children_of_an_unseen_twin(f):
    """A defect and its order are older than the fleet. A tablet of another region inserts and deletes a defect with that key. The order must stay,
    while that of the tablet's own old defect goes with it."""
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')",
                           "CREATE TABLE orders (defect int)", "INSERT INTO orders VALUES (6), (7)", "INSERT INTO defects VALUES (6, 1), (7, 2)",
                           "ALTER TABLE orders ADD FOREIGN KEY (defect) REFERENCES defects ON DELETE CASCADE")
    tablet.run(["INSERT INTO defects VALUES (7, 1)", "DELETE FROM defects"])
    f.sync()
    f.expect(depot.rows("TABLE orders") == [(7,)], f"kept: the orders are {depot.rows('TABLE orders')}")


@case("loss", "SCHEMA-7")
def tablet_cascade_takes_a_newer_unnoted_child_of_an_unseen_twin(f):
    """The other region's order is newer than the tablet's defect, and older than its foreign key. Nothing on the tablet tells that it is not its own."""
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')", "CREATE TABLE orders (defect int)")
    tablet.cut()
    tablet.rows("INSERT INTO defects VALUES (7, 1)")
    depot.run(["INSERT INTO defects VALUES (7, 2)", "INSERT INTO orders VALUES (7)", "ALTER TABLE orders ADD FOREIGN KEY (defect) REFERENCES defects ON DELETE CASCADE"])
    tablet.heal()
    f.sync()
    tablet.rows("DELETE FROM defects")
    f.sync()
    f.expect(depot.rows("TABLE orders") == [(7,)], "kept: the other region's order is gone")


SCOPED_DEFECTS = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')"]
ORDERS_KEY = "ALTER TABLE orders ADD FOREIGN KEY (defect) REFERENCES defects ON DELETE CASCADE ON UPDATE CASCADE"


@case("loss", "SCHEMA-7")
def tablet_cascade_spares_an_unseen_twins_child_after_a_rebuild(f):
    """The same where one transaction fills the table of orders and gives it its key."""
    depot, tablet = f.pair(*SCOPED_DEFECTS)
    tablet.cut()
    tablet.rows("INSERT INTO defects VALUES (7, 1)")
    depot.run(["INSERT INTO defects VALUES (6, 1), (7, 2)", f"BEGIN; CREATE TABLE orders AS SELECT id AS defect FROM defects; {ORDERS_KEY}; COMMIT"])
    tablet.heal()
    f.sync()
    tablet.rows("DELETE FROM defects")
    f.sync()
    f.expect(depot.rows("TABLE orders") == [(7,)], f"kept: the orders are {depot.rows('TABLE orders')}")


@case("loss", "SCHEMA-7")
def tablet_cascade_takes_an_unseen_twins_child_that_missed_its_key(f, is_key_first=False):
    """The same for an order that another tablet wrote offline while the foreign key was added."""
    depot, tablet = f.pair(*SCOPED_DEFECTS, "CREATE TABLE orders (defect int)")
    other = f.add("other", [depot], (2,))
    f.settle()
    other.cut()
    depot.run([ORDERS_KEY] * is_key_first)
    tablet.rows("INSERT INTO defects VALUES (7, 1)")
    other.run(["INSERT INTO defects VALUES (7, 2)", "INSERT INTO orders VALUES (7)"])
    depot.run([ORDERS_KEY] * (not is_key_first))
    other.heal()
    f.sync()
    tablet.rows("DELETE FROM defects")
    f.sync()
    f.expect(depot.rows("TABLE orders") == [(7,)], "kept: the other region's order is gone")


@case("loss", "SCHEMA-7")
def tablet_cascade_takes_an_unseen_twins_child_that_is_newer_than_its_key(f):
    """The same where the order is written last, so that not even the depot can tell whose it is."""
    tablet_cascade_takes_an_unseen_twins_child_that_missed_its_key(f, is_key_first=True)


@case("loss", "SCHEMA-7")
def tablet_cascade_takes_a_child_that_was_written_in_sight_of_both_twins(f):
    """A node of both regions made the tablet's defect, and has seen the other region's. Its orders may be either's, whenever their tables got their keys."""
    tables = ["orders_first", "orders_missed", "orders_last"]
    depot, tablet = f.pair(*SCOPED_DEFECTS, *(f"CREATE TABLE {table} (defect int)" for table in tables), ORDERS_KEY.replace("orders", tables[0]))
    other, both = f.add("other", [depot], (2,)), f.add("both", [depot], (1, 2))
    f.settle()
    other.cut()
    both.rows("INSERT INTO defects VALUES (7, 1)")
    other.rows("INSERT INTO defects VALUES (7, 2)")
    other.heal()
    f.sync()
    both.cut()
    depot.rows(ORDERS_KEY.replace("orders", tables[1]))
    both.run([f"INSERT INTO {table} VALUES (7)" for table in tables])
    both.heal()
    f.sync()
    depot.rows(ORDERS_KEY.replace("orders", tables[2]))
    f.sync()
    tablet.rows("DELETE FROM defects")
    f.sync()
    for table in tables:
        f.expect(depot.rows(f"TABLE {table}") == [(7,)], f"kept: the order in {table} is gone")


@case("wrong", "SCHEMA-71")
def tablet_cascade_reaches_children_of_parents_that_were_filled_in(f, migration=("INSERT INTO defects SELECT defect, 1 FROM orders", SCOPED_DEFECTS[1], ORDERS_KEY)):
    """A depot makes parents for a tablet's orders, and adds the foreign key. The tablet's cascades must reach those older orders."""
    depot, tablet = f.pair(SCOPED_DEFECTS[0], "CREATE TABLE orders (defect int)")
    tablet.rows("INSERT INTO orders VALUES (6), (7), (8)")
    f.sync()
    tablet.cut()
    tablet.rows("DELETE FROM orders WHERE defect = 6")
    depot.run(migration)
    tablet.heal()
    f.sync()
    tablet.run(["DELETE FROM defects WHERE id = 7", "UPDATE defects SET id = 9 WHERE id = 8"])
    f.sync()
    for node in depot, tablet:
        f.expect(node.rows("TABLE orders") == [(9,)] and not listed(node), f"cascades: {node.name} has {node.rows('TABLE orders')}, {listed(node)}")


@case("wrong", "SCHEMA-74")
def new_foreign_key_is_no_concurrent_update_of_its_children(f):
    """A key is added under an open REPEATABLE READ transaction. Only a child that was really updated may give it 40001."""
    depot, _ = f.pair(*SCOPED_DEFECTS, "CREATE TABLE orders (defect int, note text)", "INSERT INTO defects VALUES (6, 1), (7, 1), (8, 1)",
                      "INSERT INTO orders VALUES (6), (7), (8)")
    with connect(depot.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        depot.run(["UPDATE orders SET note = 'other' WHERE defect = 8", ORDERS_KEY])
        steps = ["UPDATE orders SET note = 'own' WHERE defect = 6", "DELETE FROM orders WHERE defect = 7", "DELETE FROM orders WHERE defect = 8"]
        got = [ask(conn, sql) for sql in steps]
        f.expect(got == ["UPDATE 1", "DELETE 1", "ERROR 40001"], f"as-postgresql: {got}")


@case("wrong", "SCHEMA-71")
def tablet_cascade_reaches_children_of_parents_that_were_scoped_last(f):
    """The same where the parents get their scopes after the foreign key."""
    tablet_cascade_reaches_children_of_parents_that_were_filled_in(f, ["INSERT INTO defects SELECT defect, 1 FROM orders", ORDERS_KEY, SCOPED_DEFECTS[1]])


@case("wrong", "SCHEMA-71")
def tablet_cascade_reaches_children_of_a_rebuilt_table(f):
    """The same where one transaction makes the parents' table anew."""
    steps = ["BEGIN", "DROP TABLE defects", *SCOPED_DEFECTS, "INSERT INTO defects SELECT defect, 1 FROM orders", ORDERS_KEY, "COMMIT"]
    tablet_cascade_reaches_children_of_parents_that_were_filled_in(f, steps)


@case("wrong", "SCHEMA-71")
def tablet_cascade_reaches_its_own_child_that_missed_its_key(f):
    """The tablet writes its order offline, and earlier than the depot writes the parent and the key, as it may seem to with a slow clock."""
    migrated_while_offline(f, [*SCOPED_DEFECTS, "CREATE TABLE orders (defect int)"], ["INSERT INTO orders VALUES (7)"], ["INSERT INTO defects VALUES (7, 1)", ORDERS_KEY])
    tablet = f.nodes[-1]
    tablet.rows("DELETE FROM defects")
    f.expect(not tablet.rows("TABLE orders"), "cascades: the order is left")


@case("wrong", "SCHEMA-71")
def tablet_cascade_spares_anothers_child_that_missed_its_key(f):
    """The same where another tablet deletes the parent, once the depot has had the order."""
    depot = migrated_while_offline(f, [*SCOPED_DEFECTS, "CREATE TABLE orders (defect int)"], ["INSERT INTO orders VALUES (7)"], ["INSERT INTO defects VALUES (7, 1)", ORDERS_KEY])
    other = f.add("other", [depot], (1,))
    f.settle()
    other.rows("DELETE FROM defects")
    f.expect(not other.rows("TABLE orders"), "cascades: the order is left")


def cascade_meets_a_mates_order(f, mates_scopes, on_mate, on_depot, at_first=(), on_tablet=()):
    """What is left of an order that comes straight from a mate which has missed the foreign key, once the tablet has deleted its defects."""
    depot, tablet = f.pair(*SCOPED_DEFECTS, "CREATE TABLE orders (defect int)", *at_first)
    mate = f.add("mate", [depot], mates_scopes, start=False)
    mate.sync_port = fleet.free_port()
    mate.enrol()
    f.settle()
    mate.cut()
    mate.run([*on_mate, "INSERT INTO orders VALUES (7)"])
    depot.run([*on_depot, ORDERS_KEY])
    f.require(tablet.sync(), "set-up: the key did not arrive")
    tablet.run(on_tablet)
    tablet.stop()
    tablet.links = {mate.name: Link(f.emu, mate.sync_port, LAN)}
    tablet.start()
    f.require(until(lambda: tablet.rows("TABLE orders"), 60), "set-up: the order did not arrive")
    tablet.rows("DELETE FROM defects")
    return tablet.rows("TABLE orders")


@expected_failure
@case("wrong", "SCHEMA-71")
def tablet_cascade_spares_a_mates_child_that_no_depot_has_had(f):
    """The same where the order comes straight from its writer. The tablet cannot tell it from that of an unseen twin."""
    f.expect(not cascade_meets_a_mates_order(f, (1,), [], ["INSERT INTO defects VALUES (7, 1)"]), "cascades: the order is left")


@case("held", "SCHEMA-71")
def tablet_cascade_spares_a_mates_child_of_a_twin_that_has_moved(f):
    """The mate has only ever had the tablet's region. But its order is for an earlier defect 7, which has since moved away."""
    steps = {"at_first": ["INSERT INTO defects VALUES (7, 1)"], "on_tablet": ["INSERT INTO defects VALUES (7, 1)"]}
    f.expect(cascade_meets_a_mates_order(f, (1,), [], ["UPDATE defects SET region = 2"], **steps), "kept: the order is gone")


@case("held", "SCHEMA-71")
def tablet_cascade_spares_a_mates_child_of_another_regions_twin(f):
    """The same where the earlier defect was always another region's, so that the tablet has no trace of it."""
    steps = {"at_first": ["INSERT INTO defects VALUES (7, 2)"], "on_tablet": ["INSERT INTO defects VALUES (7, 1)"]}
    f.expect(cascade_meets_a_mates_order(f, (1,), [], [], **steps), "kept: the order is gone")


@case("loss", "SCHEMA-7")
def tablet_cascade_takes_a_mates_child_of_an_unseen_twin(f):
    """The mate made the tablet's defect. But it holds another region too, and may have meant a twin there, so the order must be spared."""
    f.expect(cascade_meets_a_mates_order(f, (1, 2), ["INSERT INTO defects VALUES (7, 1)"], []), "kept: the order is gone")


@case("held", "SCHEMA-7")
def tablet_cascade_reaches_children_that_were_written_before_their_parents(f):
    """The founder loads orders before their defects while it is alone, and another depot does under a deferred key. A tablet's cascade takes both."""
    load = "BEGIN; INSERT INTO orders VALUES ({0}); INSERT INTO defects VALUES ({0}, 1); COMMIT"
    founder, _ = f.pair(*SCOPED_DEFECTS, "CREATE TABLE orders (defect int)", f"{ORDERS_KEY} INITIALLY DEFERRED", load.format(6))
    depot = f.add("second", [founder])
    tablet = f.add("crew", [depot], (1,))
    f.settle()
    depot.cut()
    depot.rows(load.format(7))
    f.sync(tablet)
    f.require(tablet.rows("DELETE FROM defects") == 2, "set-up: the defects did not arrive")
    f.expect(not tablet.rows("TABLE orders"), f"cascades: {tablet.rows('TABLE orders')} are left")


@case("held", "SCHEMA-7")
def tablet_cascade_reaches_a_depots_children_after_migrations(f):
    """A depot's orders for a tablet's defects go with them, also after changes that leave the orders naming no parent."""
    depot, tablet = f.pair(*SCOPED_DEFECTS)
    migrations = {"widened": ["ALTER TABLE {} ALTER defect TYPE bigint"], "rewritten": ["ALTER TABLE {} ALTER defect TYPE bigint USING defect + 0"],
                  "rescoped": ["SELECT siding.set_scope_parent('{}', 'defect')", "SELECT siding.set_scope_column('{}', 'region')"]}
    tablet.rows("INSERT INTO defects VALUES (7, 1)")
    f.sync()
    for table, steps in migrations.items():
        depot.rows(f"CREATE TABLE {table} (defect int NOT NULL REFERENCES defects ON DELETE CASCADE, region int NOT NULL)")
        depot.run([step.format(table) for step in [*steps[:-1], "INSERT INTO {} VALUES (7, 1)", steps[-1]]])
    f.sync()
    tablet.rows("DELETE FROM defects")
    for table in migrations:
        f.expect(not tablet.rows(f"TABLE {table}"), f"cascades: the order in {table} is left")


@case("held", "SCHEMA-7")
def cascade_reaches_children_that_are_older_than_a_renumbered_twin(f):
    """A twin came and was renumbered. The first row's old remarks still go with it, also in a transaction that makes its keys anew."""
    depot, tablet = f.pair(*TWINS, *NORTHS_DEFECT, "INSERT INTO defects VALUES (1, 'other')", "INSERT INTO remarks VALUES (1)")
    tablet.cut()
    tablet.run(["INSERT INTO defects VALUES (9, 'south')"])
    depot.run(["UPDATE defects SET id = 9 WHERE id = 7"])
    tablet.heal()
    f.sync()
    depot.run(["UPDATE defects SET id = 8 WHERE note = 'south'", "DELETE FROM defects WHERE note = 'north'",
               f"BEGIN; ALTER TABLE defects DROP CONSTRAINT defects_pkey CASCADE; ALTER TABLE defects ADD PRIMARY KEY (id); {CASCADE};"
               "UPDATE defects SET id = 2 WHERE id = 1; COMMIT"])
    f.expect(depot.rows("TABLE remarks") == [(2,)] and not listed(depot), f"cascades: {depot.rows('TABLE remarks')}, {listed(depot)}")


@case("wrong", "SCHEMA-6")
def second_create_table_brings_a_dropped_not_null_back(f):
    """One depot creates a table, and drops its key's NOT NULL. Another runs only the first step, later. The column must still take NULL."""
    create = "CREATE TABLE assets (code int PRIMARY KEY)"
    north, _ = apart(f, [], [create, "ALTER TABLE assets DROP CONSTRAINT assets_pkey", "ALTER TABLE assets ALTER code DROP NOT NULL"], [create])
    f.settle()
    f.expect(not (state := north.state("INSERT INTO assets VALUES (NULL)")), f"stays-dropped: an insert gets {state}")


def expect_replacement_stays(f, definition, query):
    """`definition` follows CREATE, and has a place for the number that `query` gives."""
    create = f"CREATE {definition.format(60)}"
    nodes = apart(f, [], [create, f"CREATE OR REPLACE {definition.format(20)}"], [create])
    f.settle()
    found = [node.one(query) for node in nodes]
    f.expect(found == [20, 20], f"stays-replaced: the depots give {found}, and list {listed(nodes[0])}")


@case("wrong", "SCHEMA-92")
def second_create_function_undoes_a_replacement(f):
    """One depot creates a function and replaces it. Another runs only the first step, later. The replacement must stand."""
    expect_replacement_stays(f, "FUNCTION speed_limit() RETURNS int LANGUAGE sql AS 'SELECT {}'", "SELECT speed_limit()")


@case("wrong", "SCHEMA-133")
def dropped_function_takes_its_successors_calls(f):
    """One depot gives a function a new signature, by DROP and CREATE, while another uses it in a view. Only the view may go on calling the old one."""
    def create(name, parameter, mph):
        return f"CREATE FUNCTION {name}({parameter}) RETURNS int LANGUAGE sql AS 'SELECT {mph}'"
    nodes = apart(f, [create("speed_limit", "int", 60), create("load_limit", "int", 60)], ["CREATE VIEW limits AS SELECT speed_limit(1), load_limit(1)"],
                  ["DROP FUNCTION speed_limit, load_limit", create("speed_limit", "bigint", 20), create("load_limit", "int, int DEFAULT 0", 20)])
    f.settle()
    for node in nodes:
        got = [answer(node, "SELECT speed_limit(1), load_limit(1)"), answer(node, "TABLE limits")]
        f.expect(got == [[("20", "20")], [("60", "60")]], f"stays-replaced: {node.name} gives {got}")


@case("wrong", "SCHEMA-165")
def new_default_calls_a_dropped_function(f):
    """The same, and then a table is created whose default calls that name. It must call the successor."""
    create = "CREATE FUNCTION speed_limit({}) RETURNS int LANGUAGE sql AS 'SELECT {}'"
    node, *_ = apart(f, [create.format("int", 60)], ["CREATE VIEW limits AS SELECT speed_limit(1)"], ["DROP FUNCTION speed_limit", create.format("bigint", 20)])
    f.settle()
    f.require(node.one("SELECT speed_limit(1)") == 20, "set-up: a query does not call the successor")
    node.rows("CREATE TABLE sections (mph int DEFAULT speed_limit(1))")
    got = answer(node, "INSERT INTO sections DEFAULT VALUES RETURNING mph")
    f.expect(got == [("20",)], f"stays-replaced: the default gives {got}")


@case("wrong", "SCHEMA-165")
def new_expressions_call_a_dropped_function(f):
    """So must all else that is written after the drop, on both depots. A default that was written meanwhile keeps the dropped function."""
    def create(name, parameters, mph):
        return f"CREATE FUNCTION {name}({parameters}) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {mph}'"
    successors = {"wider": "n bigint", "longer": "n int, m int DEFAULT 0", "spread": "VARIADIC n bigint[]", "generic": "n anyelement"}
    nodes = apart(f, [create(name, "n int", 60) for name in successors],
                  ["CREATE VIEW limits AS SELECT wider(1), longer(1), spread(1), generic(1)", "CREATE TABLE earlier (mph int DEFAULT wider(1))"],
                  [f"DROP FUNCTION {', '.join(successors)}", *[create(name, parameters, 20) for name, parameters in successors.items()]])
    f.settle()
    checks = []
    for n, call in enumerate(["wider({})", "wider(n => {})", "wider(wider({}))", "longer({})", "longer(n => {})"]):
        one, column = call.format(1), call.format("id")
        nodes[0].run([f"CREATE DOMAIN speed{n} AS int DEFAULT {one} CHECK (VALUE = {one})", create(f"outer{n}", "id int", column),
                      f"CREATE FUNCTION bound{n}(id int) RETURNS int IMMUTABLE RETURN {column}", create(f"given{n}", f"mph int DEFAULT {one}", "mph"),
                      f"CREATE TABLE t{n} (id int CHECK ({column} = 20), a int DEFAULT {one}, b speed{n}, c int GENERATED ALWAYS AS ({column}) STORED,"
                      f" d int GENERATED ALWAYS AS (outer{n}(id)) STORED, e int GENERATED ALWAYS AS (bound{n}(id)) STORED, converted int)",
                      f"CREATE INDEX ON t{n} ((1 / ({column} - 60)))", f"INSERT INTO t{n} (id) VALUES (1)",
                      f"ALTER TABLE t{n} ALTER converted TYPE int USING {column}, ADD added int DEFAULT {one}",
                      f"CREATE VIEW v{n} AS SELECT a, b, c, d, e, converted, added, {column} AS called, given{n}() FROM t{n}"])
        checks += [(f"INSERT INTO t{n} (id, converted) VALUES (2, 20) RETURNING a", [("20",)]), (f"SELECT DISTINCT * FROM v{n}", [("20",) * 9])]
    nodes[0].rows("CREATE TABLE later (mph int DEFAULT spread(1))")
    checks += [("INSERT INTO later DEFAULT VALUES RETURNING mph", [("20",)]), ("INSERT INTO earlier DEFAULT VALUES RETURNING mph", [("60",)]), ("TABLE limits", [("60",) * 4])]
    for node in nodes:
        f.settle()
        for sql, wanted in checks:
            f.expect((got := answer(node, sql)) == wanted, f"stays-replaced: {sql} on {node.name} gives {got}")
    f.expect((state := nodes[0].state("CREATE TABLE unclear (mph int DEFAULT generic(1))")) == "42725", f"refused: {state}")


def constant_function(name, parameters, value):
    return f"CREATE FUNCTION {name}({parameters}) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {value}'"


@case("wrong", "SCHEMA-241")
def successors_defaults_are_written_out_wrongly(f):
    """A successor's default may be a variadic list, or a literal of another type than its parameter. The call must be shown with it, for a dump."""
    successors = [constant_function("listed", "n int, VARIADIC crews text[] DEFAULT '{}'", "20 + cardinality(crews)"),
                  constant_function("typed", "n int, m bigint DEFAULT 0", 20), constant_function("typed", "n int, m int", 40),
                  constant_function("rounded", "n int, m int DEFAULT 19.9", "m")]
    names = ["listed", "typed", "rounded"]
    north, _ = apart(f, [constant_function(name, "n int", 60) for name in names], ["CREATE VIEW limits AS SELECT listed(1), typed(1), rounded(1)"],
                     [f"DROP FUNCTION {', '.join(names)}", *successors])
    f.settle()
    for n, call in enumerate(name + arguments for name in names for arguments in ["(1)", "(n => 1)"]):
        got = answer(north, f"CREATE TABLE t{n} (mph int DEFAULT {call})") or answer(north, f"INSERT INTO t{n} DEFAULT VALUES RETURNING mph")
        if f.expect(got == [("20",)], f"stays-replaced: {call} gives {got}"):
            shown = north.one(f"SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 't{n}'::regclass")
            f.expect("," in shown and answer(north, f"SELECT {shown}") == got, f"dumps: {call} is shown as {shown}")


@case("stuck", "SCHEMA-241")
def deep_call_of_a_successor_ignores_its_timeout(f):
    """Storing a default of 500 nested calls takes half a minute while their dropped namesake is kept."""
    north, _ = apart(f, [constant_function("wider", "n int", 60)], ["CREATE VIEW limits AS SELECT wider(1)"],
                     ["DROP FUNCTION wider", constant_function("wider", "n bigint", 20)])
    f.settle()
    state = north.state(f"SET statement_timeout = 500; CREATE TABLE deep (mph int DEFAULT {'wider(' * 500}1{')' * 500})")
    f.expect(state == "57014", f"times-out: it gave {state}")


@case("promise", "SCHEMA-243")
def view_over_a_dropped_function_does_not_restore(f):
    """The successor has one more parameter, with a default. A dump has both functions, and a new view must call the successor once it is restored."""
    functions = [constant_function("longer", "n int", 60), constant_function("longer", "n int, m int DEFAULT 0", 20)]
    north, _ = apart(f, functions[:1], ["CREATE VIEW limits AS SELECT longer(1)"], ["DROP FUNCTION longer", functions[1]])
    f.settle()
    definitions = [sql for sql, in north.rows("SELECT pg_get_functiondef(oid) FROM pg_proc WHERE proname = 'longer'")]
    restored = f.add("restored")
    restored.run(definitions)
    north.rows("CREATE VIEW later AS SELECT longer(1)")
    restored.rows("CREATE VIEW later AS " + north.one("SELECT pg_get_viewdef('later'::regclass)"))
    got = [answer(node, "TABLE later") for node in (north, restored)]
    f.expect(got == [[("20",)]] * 2, f"restores: the view and its copy give {got}")


@case("promise", "SCHEMA-243")
def each_call_of_a_dropped_function_or_its_successor_restores(f):
    """The same for other pairs, for the view that keeps the dropped function, and for a function's unquoted body."""
    pairs = {"longer": ("n int", "n int, m bigint DEFAULT 0"), "shorter": ("n int, m int DEFAULT 0", "n int"), "wider": ("n int", "n bigint"),
             "narrower": ("n bigint", "n int"), "listing": ("n int", "n int, VARIADIC m text[] DEFAULT '{}'")}
    query = "SELECT " + ", ".join(f"{name}(1) AS {name}" for name in pairs) + " GROUP BY wider(1)"
    north, _ = apart(f, [constant_function(name, old, 60) for name, (old, _) in pairs.items()], [f"CREATE VIEW limits AS {query}"],
                     [f"DROP FUNCTION {name}; {constant_function(name, new, 20)}" for name, (_, new) in pairs.items()])
    f.settle()
    north.run([f"CREATE VIEW later AS {query}", "CREATE FUNCTION total() RETURNS int RETURN longer(1) + wider(n => 1)"])
    restored = f.add("restored")
    restored.run([sql for sql, in north.rows("SELECT pg_get_functiondef(oid) FROM pg_proc WHERE pronamespace = 'public'::regnamespace ORDER BY proname = 'total'")])
    restored.run([f"CREATE VIEW {name} AS {sql}" for name, sql in north.rows("SELECT viewname, definition FROM pg_views WHERE schemaname = 'public'")])
    for node in north, restored:
        got = [node.rows(sql) for sql in ("TABLE limits", "TABLE later", "SELECT total()")]
        f.expect(got == [[(60,) * 5], [(20,) * 5], [(40,)]], f"restores: {node.name} has {got}")


@expected_failure
@case("promise", "SCHEMA-243")
def view_over_a_dropped_function_does_not_restore_in_postgresql(f):
    """PostgreSQL has no call that reaches the shorter function of such a pair, and the dump has the view that calls it."""
    north, _ = apart(f, [constant_function("longer", "n int", 60)], ["CREATE VIEW limits AS SELECT longer(1)"],
                     ["DROP FUNCTION longer", constant_function("longer", "n int, m int DEFAULT 0", 20)])
    f.settle()
    with postgres() as (_, restored):
        for sql, in north.rows("SELECT pg_get_functiondef(oid) FROM pg_proc WHERE pronamespace = 'public'::regnamespace"):
            restored.execute(sql)
        got = ask(restored, "CREATE VIEW limits AS " + north.one("SELECT pg_get_viewdef('limits'::regclass)"))
    f.expect(got == "CREATE VIEW", f"restores: {got}")


def with_namesakes(f, *statements):
    """Functions of one name are in two schemas. The statements find `metric` first, which later sessions do not have in their path."""
    depot = f.add("depot")
    depot.run(["CREATE SCHEMA metric", constant_function("public.speed_limit", "n int", 60), constant_function("metric.speed_limit", "n int", 100),
               constant_function("metric.sqrt", "n int", 100), "SET search_path = metric, public", *statements])
    return depot


@case("wrong", "SCHEMA-240")
def default_calls_a_namesake_in_another_schema(f):
    """A default must call the function that it was written for, whatever the inserting session's search_path is."""
    depot = with_namesakes(f, "CREATE DOMAIN public.speed AS int DEFAULT speed_limit(1)", constant_function("public.given", "mph int DEFAULT speed_limit(1)", "mph"),
                           "CREATE TABLE public.lines (a int DEFAULT speed_limit(1), b speed, c int DEFAULT given(), d int DEFAULT sqrt(1) * sqrt(1.0))")
    got = answer(depot, "INSERT INTO lines DEFAULT VALUES RETURNING *")
    f.expect(got == [("100",) * 4], f"same-function: {got}")


@case("wrong", "SCHEMA-240")
def view_loses_a_function_that_has_a_namesake(f):
    """The same for a view, and for a function's unquoted body."""
    depot = with_namesakes(f, "CREATE VIEW public.limits AS SELECT speed_limit(1)", "CREATE FUNCTION public.bound() RETURNS int RETURN speed_limit(1)")
    f.expect((got := answer(depot, "SELECT *, bound() FROM limits")) == [("100", "100")], f"same-function: {got}")


@case("wrong", "SCHEMA-242")
def view_calls_a_built_in_namesake(f):
    """The same for a view that calls a function which has the name of a built-in one."""
    depot = with_namesakes(f, "CREATE VIEW public.limits AS SELECT sqrt(1)::text")
    f.expect((got := answer(depot, "TABLE limits")) == [("100",)], f"same-function: {got}")


@case("wrong", "SCHEMA-242")
def stored_calls_of_one_name_keep_their_own_functions(f):
    """A view, its definition and an unquoted body call several namesakes. Each call means the same under every search_path."""
    calls = "concat_ws(' ', sqrt(1), sqrt(4.0)::int, speed_limit(1), public.speed_limit(1))"
    depot = with_namesakes(f, f"CREATE VIEW public.limits AS SELECT {calls} FROM sqrt(1) GROUP BY sqrt(1) ORDER BY sqrt(1)", f"CREATE FUNCTION public.body() RETURNS text RETURN {calls}",
                           "RESET search_path", "CREATE VIEW plain AS SELECT concat_ws(' ', metric.sqrt(1), sqrt(4), metric.speed_limit(1), speed_limit(1))")
    depot.run([f"CREATE VIEW {name}_again AS " + depot.one(f"SELECT pg_get_viewdef('{name}')") for name in ("limits", "plain")])
    for path in "public", "metric, public", "metric, pg_catalog, public":
        with connect(depot.port) as conn:
            conn.execute(f"SET search_path = {path}")
            got = conn.execute("SELECT (TABLE limits), (TABLE plain), (TABLE limits_again), (TABLE plain_again), body()").fetchone()
        f.expect(got == ("100 2 100 60",) * 5, f"same-function: {got} under {path}")


@case("wrong", "SCHEMA-242")
def trigger_condition_calls_a_namesake(f):
    """The same for a trigger's WHEN."""
    depot = with_namesakes(f, "CREATE TABLE public.tracks (mph int)", "CREATE FUNCTION public.halt() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.mph = 0; RETURN NEW; END $$",
                           "CREATE TRIGGER halt BEFORE INSERT ON tracks FOR EACH ROW WHEN (NEW.mph > sqrt(1) OR NEW.mph > speed_limit(1)) EXECUTE FUNCTION halt()")
    f.expect((got := depot.rows("INSERT INTO tracks VALUES (80), (120) RETURNING mph")) == [(80,), (0,)], f"same-function: {got}")


@case("wrong", "SCHEMA-280")
def later_namesake_takes_a_stored_call_of_a_built_in(f):
    """A default, a check, a generated column and a WHEN call the built-in `sqrt`. They must go on doing so when a user's fits better."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE tracks (a int DEFAULT sqrt(16), b int GENERATED ALWAYS AS (sqrt(a)) STORED, CHECK (sqrt(a) < 50))",
               "CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$",
               "CREATE TRIGGER skip BEFORE INSERT ON tracks FOR EACH ROW WHEN (sqrt(NEW.a) > 50) EXECUTE FUNCTION skip()", constant_function("public.sqrt", "n int", 100),
               "ALTER TABLE tracks ADD c int DEFAULT sqrt(16) CHECK (sqrt(c) = 100), ADD d int DEFAULT sqrt(16.0)"])
    f.expect((got := answer(depot, "INSERT INTO tracks DEFAULT VALUES RETURNING *")) == [("4", "2", "100", "4")], f"same-function: {got}")


@case("wrong", "SCHEMA-292")
def check_cannot_call_a_namesake_as_a_field(f):
    """`tracks.length` calls a user's function of the row, which has the name of a built-in one."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE tracks (a int, b int)", "CREATE FUNCTION length(tracks) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1.b - $1.a'"])
    got = [ask(connect(depot.port), sql) for sql in ("ALTER TABLE tracks ADD CHECK (tracks.length > 0)", "INSERT INTO tracks VALUES (1, 2)", "INSERT INTO tracks VALUES (2, 1)")]
    f.expect(got == ["ALTER TABLE", "INSERT 0 1", "ERROR 23514"], f"checks: {got}")


@expected_failure
@case("wrong", "SCHEMA-293")
def later_namesake_takes_a_copied_call_of_a_built_in(f):
    """LIKE copies a generated column that calls the built-in `sqrt`, after a user's has come that fits better."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE tracks (a int, b int GENERATED ALWAYS AS (sqrt(a)) STORED)", constant_function("public.sqrt", "n int", 100),
               "CREATE TABLE copy (LIKE tracks INCLUDING ALL)"])
    f.expect((got := answer(depot, "INSERT INTO copy VALUES (16) RETURNING b")) == [("4",)], f"same-function: {got}")


@case("promise", "SCHEMA-291")
def namesake_of_special_syntax_does_not_restore(f):
    """A default calls a user's `btrim` and its kin. The catalogs must not show them as `TRIM(...)`, which means the built-in one."""
    depot = f.add("depot")
    depot.run([constant_function(f'"{name}"', parameters, 1) for name, parameters in
               [("btrim", "a int"), ("timezone", "a int, b int"), ("position", "a int, b int"), ("extract", "a bigint, b int")]])
    depot.rows('CREATE TABLE tracks (n int DEFAULT btrim(1) + timezone(1, 2) + "position"(1, 2) + "extract"(1::bigint, 2))')
    shown = depot.one("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'tracks'::regclass")
    f.expect((got := answer(depot, f"SELECT {shown}")) == [("4",)], f"restores: {shown} gives {got}")


@expected_failure
@case("wrong", "SCHEMA-294")
def namesake_of_a_type_does_not_restore(f):
    """A default calls a user's `text` on a row that is cast to a composite type. What the catalogs show must call it too."""
    depot = f.add("depot")
    depot.run(["CREATE TYPE point_on_track AS (km int, m int)", "CREATE FUNCTION text(point_on_track) RETURNS text RETURN 'own'",
               "CREATE TABLE marks (place text DEFAULT text(ROW(1, 2)::point_on_track))", "INSERT INTO marks DEFAULT VALUES"])
    f.require(depot.one("SELECT place FROM marks") == "own", "set-up: the default does not call the function")
    shown = depot.one("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'marks'::regclass")
    f.expect((got := answer(depot, f"SELECT {shown}")) == [("own",)], f"restores: {shown} gives {got}")


@case("wrong", "PROM-120")
def entry_shows_what_a_using_made_of_a_null(f):
    """Two depots rewrite a column, and one does so again without the other's rows. Their entries must have the values that those rows last showed."""
    rewrite = "ALTER TABLE notes ALTER a TYPE text USING concat(a, '/', b)"
    nodes = apart(f, ["CREATE TABLE notes (id int PRIMARY KEY, a text, b text)"], ["INSERT INTO notes VALUES (1, NULL, 'b'), (2, 'a', 'b')", rewrite],
                  [rewrite, "ALTER TABLE notes ALTER a TYPE text USING a || left(random()::text, 0)"])
    f.settle()
    for node in nodes:
        got = answer(node, "SELECT row_data->>'a', written_by, written_at > now() - interval '1 day' FROM siding.conflicts ORDER BY row_data->>'id'")
        f.expect(got == [("/b", nodes[0].name, "t"), ("a/b", nodes[0].name, "t")], f"listed-with-values: {node.name} has {got}")


@case("wrong", "SCHEMA-134")
def second_creation_takes_a_changed_functions_rights(f):
    """A superuser's function may change the fleet on every depot. That must hold when its change has beaten another depot's creation."""
    def define(name, scope):
        return f"CREATE OR REPLACE FUNCTION {name}() RETURNS bool LANGUAGE sql AS $$ SELECT siding.create_invite(ARRAY['{scope}']) IS NOT NULL $$"
    changes = [define("altered", 1), "ALTER FUNCTION altered STRICT", define("put_back", 1), define("put_back", 2), define("put_back", 1)]
    nodes = apart(f, [], changes, [define("altered", 3), define("put_back", 3)])
    f.settle()
    for node, name in itertools.product(nodes, ["altered", "put_back"]):
        f.expect((got := answer(node, f"SELECT {name}()")) == [("t",)], f"keeps-rights: {name} on {node.name} gives {got}")


@case("wrong", "SCHEMA-137")
def set_not_null_passes_over_a_row_without_a_scope(f):
    """A late row has NULL in its table's new scope column, and is listed. SET NOT NULL must fail on it all the same."""
    depot, tablet = f.pair("CREATE TABLE notes (id int, region int)")
    tablet.stop(), tablet.cut(), tablet.start()
    tablet.rows("INSERT INTO notes VALUES (1, NULL)")
    depot.rows("SELECT siding.set_scope_column('notes', 'region')")
    tablet.heal()
    arrives(f, depot, "SELECT kind FROM siding.conflicts", [("not_null",)])
    f.expect((state := depot.state("ALTER TABLE notes ALTER region SET NOT NULL")) == "23502", f"refused: {state}")


@case("wrong", "SCHEMA-92")
def second_create_view_undoes_a_replacement(f):
    """The same for a view."""
    expect_replacement_stays(f, "VIEW speed_limit AS SELECT {} AS mph", "TABLE speed_limit")


@case("wrong", "SCHEMA-92")
def second_creation_undoes_no_change_of_code(f):
    """The same where the first step says OR REPLACE too, for a trigger that was replaced or disabled, and for a view's options. Later changes still count."""
    def add(name, n):
        return f"CREATE OR REPLACE TRIGGER {name} BEFORE INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION add({n})"
    first = ["CREATE OR REPLACE FUNCTION add() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'", add("replaced", 1), add("disabled", 100),
             "CREATE OR REPLACE VIEW small AS SELECT * FROM jobs WHERE n < 0"]
    changes = [first[0].replace("RETURN NULL", "NEW.n = NEW.n + TG_ARGV[0]::int; RETURN NEW"), add("replaced", 2), "ALTER TABLE jobs DISABLE TRIGGER disabled",
               f"{first[3]} WITH CHECK OPTION"]
    nodes = apart(f, ["CREATE TABLE jobs (n int)"], first + changes, first)
    f.settle()
    for node in nodes:
        got = [answer(node, "INSERT INTO jobs VALUES (0) RETURNING n"), node.state("INSERT INTO small VALUES (0)")]
        f.expect(got == [[("2",)], "44000"], f"stays-replaced: {node.name} gives {got}")
    nodes[1].rows(add("replaced", 1))
    f.settle()
    f.expect((got := answer(nodes[0], "INSERT INTO jobs VALUES (0) RETURNING n")) == [("1",)], f"replaces: {got}")


@case("wrong", "SCHEMA-6")
def second_creation_undoes_nothing_by_its_later_steps(f):
    """The same for a generated column, and for changes in the first creation's transaction. A key that only one of two creations has keeps its NOT NULL."""
    create = "CREATE TABLE assets (code int PRIMARY KEY, twice int GENERATED ALWAYS AS (code * 2) STORED)"
    changes = "ALTER TABLE assets ALTER twice DROP EXPRESSION; ALTER TABLE assets DROP CONSTRAINT assets_pkey; ALTER TABLE assets ALTER code DROP NOT NULL"
    north, _ = apart(f, [], [f"BEGIN; {create}; {changes}; COMMIT", "CREATE TABLE crews (id int PRIMARY KEY)"], [create, "CREATE TABLE crews (id int)"])
    f.sync()
    f.expect(not (state := north.state("INSERT INTO assets VALUES (NULL, 1)")), f"stays-dropped: an insert gets {state}")
    f.expect(north.state("INSERT INTO crews VALUES (NULL)") == "23502", "enforced: a primary key takes NULL")


@case("wrong", "SCHEMA-9")
def row_that_met_a_check_in_its_own_time_zone_is_listed(f):
    """A client in Tokyo inserts a row that meets a CHECK in its time zone. It must not be listed as breaking it."""
    node = f.add("alone")
    node.run(["CREATE TABLE shifts (began timestamptz, day date, CHECK (began::date = day))", "SET timezone = 'Asia/Tokyo'",
              "INSERT INTO shifts VALUES ('2027-07-01 00:30', '2027-07-01')"])
    f.expect(not listed(node), f"listed-rightly: {listed(node)}")


@case("wrong", "SCHEMA-9")
def peers_judge_a_row_in_its_writers_time_zone(f):
    """The same for an update, a function and a peer. A row that a merge has broken in every time zone is still listed."""
    north, south = two_depots(f, "CREATE FUNCTION day_of(timestamptz) RETURNS date LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END'",
                              "CREATE TABLE shifts (id int, began timestamptz, day date, CHECK (began::date <= day), CHECK (day_of(began) >= day - 9), CHECK (id <> 1 OR day_of(began) = day))",
                              "INSERT INTO shifts VALUES (1, '2027-07-01 12:00', '2027-07-01'), (2, '2027-07-01 12:00', '2027-07-09')")
    south.cut()
    north.run(["BEGIN; SET LOCAL timezone = 'America/Denver'; UPDATE shifts SET began = '2027-07-01 23:30' WHERE id = 1;"
               "UPDATE shifts SET began = '2027-07-09 23:30' WHERE id = 2; COMMIT"])
    south.rows("UPDATE shifts SET day = '2027-07-02' WHERE id = 2")
    south.heal()
    f.sync()
    for node in north, south:
        arrives(f, node, "SELECT row_data ->> 'id' FROM siding.conflicts", [("2",)])


@case("stuck", "SCHEMA-15")
def dropped_function_behind_a_kept_one_blocks_inserts(f):
    """One depot drops two unused functions while another uses the one that calls the other in a CHECK. The table still takes rows."""
    functions = ["CREATE FUNCTION widest() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1445'",
                 "CREATE FUNCTION in_gauge(mm int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN mm <= widest(); END'"]
    north, _ = apart(f, [*functions, "CREATE TABLE gauges (mm int)"], ["DROP FUNCTION in_gauge, widest"], ["ALTER TABLE gauges ADD CHECK (in_gauge(mm))"])
    f.settle()
    f.expect(not (state := north.state("INSERT INTO gauges VALUES (1435)")), f"usable: a valid insert gets {state}")


@case("held", "SCHEMA-15")
def words_that_call_nothing_keep_no_extension(f):
    """A column, a string or a function of the user's has the name of a dropped extension's function. The extension stays dropped."""
    differs_from_postgresql(f, ["CREATE EXTENSION pgcrypto", "DROP EXTENSION pgcrypto", "CREATE FUNCTION hmac(int) RETURNS int LANGUAGE sql RETURN $1",
                                "CREATE TABLE t (digest text DEFAULT 'crypt' CHECK (digest <> ''), n int DEFAULT hmac(1), id uuid DEFAULT gen_random_uuid())"],
                            "SELECT extname FROM pg_extension WHERE extname = 'pgcrypto'", [])


@case("wrong", "SCHEMA-73")
def strings_bring_back_no_extension_or_sequence(f):
    """On one node, a string looks like a call of a dropped extension's function, or like a dropped sequence's OID. Both stay dropped."""
    node = f.add("alone")
    node.run(["CREATE EXTENSION pgcrypto", "CREATE SEQUENCE tickets"])
    oid = node.one("SELECT 'tickets'::regclass::oid::bigint")
    node.run(["DROP EXTENSION pgcrypto", "DROP SEQUENCE tickets", f"""CREATE TABLE t ("crew's" text DEFAULT '{oid}' CHECK ("crew's" <> 'digest (weekly)'))"""])
    for sql in "CREATE EXTENSION pgcrypto", "CREATE SEQUENCE tickets":
        f.expect(not (state := node.state(sql)), f"as-postgresql: {sql} gets {state}")


@case("stuck", "SCHEMA-15")
def kept_sequence_and_extension_go_with_their_last_use(f):
    """What is kept can be used, also from a kept function and in a dropped schema, cannot be dropped unasked, and goes when its users do."""
    north, south = apart(f, ["CREATE SCHEMA old", "CREATE SEQUENCE old.tickets", "CREATE SEQUENCE inner_tickets", 'CREATE EXTENSION "uuid-ossp"',
                             "CREATE FUNCTION ticket() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RETURN nextval('inner_tickets'); END$$",
                             "CREATE TABLE jobs (a bigint, b bigint, c uuid)"],
                         ["DROP SCHEMA old CASCADE", "DROP FUNCTION ticket", "DROP SEQUENCE inner_tickets", 'DROP EXTENSION "uuid-ossp"'],
                         ["ALTER TABLE jobs ALTER a SET DEFAULT nextval('old.tickets'), ALTER b SET DEFAULT ticket(), ALTER c SET DEFAULT uuid_generate_v4()",
                          "INSERT INTO jobs DEFAULT VALUES"])
    f.sync()
    for node in north, south:
        f.expect(not (state := node.state("INSERT INTO jobs DEFAULT VALUES")), f"usable: an insert on {node.name} gets {state}")
    f.sync()
    f.expect(north.rows("SELECT count(DISTINCT a), count(DISTINCT b), count(DISTINCT c) FROM jobs") == [(3, 3, 3)], f"distinct: {north.rows('TABLE jobs')}")
    for drop in "DROP SEQUENCE old.tickets", 'DROP EXTENSION "uuid-ossp"':
        f.expect((state := north.state(drop)) == "2BP01", f"refused: {drop} gets {state}")
    north.run(['DROP EXTENSION "uuid-ossp" CASCADE', "ALTER TABLE jobs DROP a, ALTER b DROP DEFAULT", "INSERT INTO jobs DEFAULT VALUES"])
    f.sync()
    left = "SELECT relname FROM pg_class WHERE relkind = 'S' UNION ALL SELECT extname FROM pg_extension WHERE extname = 'uuid-ossp' UNION ALL SELECT nspname FROM pg_namespace WHERE nspname = 'old'"
    for node in north, south:
        f.expect(not node.rows(left), f"gone: {node.name} has {node.rows(left)}")


@case("stuck", "SCHEMA-25")
def new_foreign_key_lists_the_children_of_parents_that_went_late(f):
    """A tablet deletes one parent and renumbers another during a migration. Their children are listed, but an older orphan still fails the new key."""
    depot, tablet = f.pair("CREATE TABLE notes (body text)", "CREATE TABLE bridges (id int PRIMARY KEY)", "CREATE TABLE surveys (bridge int)",
                           "INSERT INTO bridges VALUES (1), (2), (3)", "INSERT INTO surveys VALUES (1), (2), (3), (4)")
    add = "ALTER TABLE surveys ADD FOREIGN KEY (bridge) REFERENCES bridges"
    with connect(depot.port) as admin:
        admin.execute("BEGIN; LOCK TABLE bridges, surveys; TABLE bridges; TABLE surveys; SAVEPOINT s")
        tablet.run(["DELETE FROM bridges WHERE id = 1", "UPDATE bridges SET id = 20 WHERE id = 2"])
        f.sync()
        depot.rows("INSERT INTO notes VALUES ('busy')")
        got = [ask(admin, sql) for sql in (add, "ROLLBACK TO s", "DELETE FROM surveys WHERE bridge = 4", add, "COMMIT")]
    f.expect((got[0], got[-1]) == ("ERROR 23503", "COMMIT"), f"finishes: {got}")
    arrives(f, depot, "SELECT row_data->>'bridge' FROM siding.conflicts ORDER BY 1", [("1",), ("2",)])


@case("stuck", "SCHEMA-25")
def merged_delete_of_a_parent_fails_a_new_foreign_key(f):
    """A tablet's delete of a parent arrives while a migration holds both tables, and another session commits. The new foreign key must not fail for it."""
    depot, tablet = f.pair("CREATE TABLE notes (body text)", "CREATE TABLE bridges (id int PRIMARY KEY)", "CREATE TABLE surveys (bridge int)",
                           "INSERT INTO bridges VALUES (1)", "INSERT INTO surveys VALUES (1)")
    with connect(depot.port) as admin:
        admin.execute("BEGIN; LOCK TABLE bridges, surveys; DELETE FROM surveys WHERE bridge NOT IN (TABLE bridges)")
        tablet.rows("DELETE FROM bridges")
        f.settle()
        depot.rows("INSERT INTO notes VALUES ('busy')")
        got = [ask(admin, sql) for sql in ("ALTER TABLE surveys ADD FOREIGN KEY (bridge) REFERENCES bridges", "COMMIT")]
    f.expect(got[-1] == "COMMIT", f"finishes: {got}")


@case("promise", "SCHEMA-12")
def redefined_sequence_repeats_late_keys_without_an_index(f):
    """A depot has begun to count in a redefined sequence when a tablet's keys arrive. It must pass over them, though no index begins with the column."""
    depot, tablet = f.pair("CREATE TABLE notes (id serial, region int DEFAULT 1, PRIMARY KEY (region, id))")
    tablet.cut()
    tablet.rows("INSERT INTO notes SELECT nextval('notes_id_seq') FROM generate_series(1, 100)")
    depot.run([f"ALTER SEQUENCE notes_id_seq START {tablet.one('SELECT min(id) FROM notes') - 1} RESTART", "INSERT INTO notes DEFAULT VALUES"])
    tablet.heal()
    f.settle()
    f.expect(not (state := depot.state("INSERT INTO notes DEFAULT VALUES")), f"no-collision: an insert gets {state}")


@case("promise", "SCHEMA-26")
def snapshot_obeys_the_keys_of_a_table_that_was_rewritten(f):
    """An insert into a table that was converted after the snapshot meets the converted keys. It cannot read or update half of the change."""
    node = f.add("alone")
    node.run([*VISITS, "INSERT INTO visits VALUES (1, 5)"])
    with connect(node.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.run(["UPDATE visits SET seen = 6", "ALTER TABLE visits ALTER id TYPE int USING id + 100"])
        conn.execute("INSERT INTO visits VALUES (1, 7) ON CONFLICT DO NOTHING; SAVEPOINT s")
        got = []
        for sql in ("INSERT INTO visits VALUES (101, 7)", "INSERT INTO visits VALUES (101, 7) ON CONFLICT (id) DO UPDATE SET seen = visits.seen + 1",
                    "INSERT INTO visits SELECT id + 1, seen FROM visits", "UPDATE visits SET seen = 0", "WITH gone AS (DELETE FROM visits RETURNING 9) INSERT INTO notes TABLE gone"):
            got.append(ask(conn, sql))
            conn.execute("ROLLBACK TO s")
        conn.execute("COMMIT")
    f.expect(got == ["ERROR 23505", *["ERROR 40001"] * 4], f"refuses: {got}")
    f.expect((got := answer(node, "TABLE visits ORDER BY id")) == [("1", "7"), ("101", "6")], f"inserts: {got}")


@case("promise", "SCHEMA-12")
def tablet_repeats_late_keys_without_an_index(f):
    """Keys among a tablet's next values arrive while it counts, and again before a restart. No index begins with the column."""
    depot, tablet = f.pair("CREATE TABLE notes (id serial, region int DEFAULT 1, PRIMARY KEY (region, id))")
    for restarts in False, True:
        last = tablet.one("INSERT INTO notes DEFAULT VALUES RETURNING id")
        depot.rows(f"INSERT INTO notes SELECT generate_series({last + 2}, {last + 100}, 2)")
        f.sync()
        if restarts:
            tablet.stop()
            tablet.start()
        state = tablet.state("INSERT INTO notes SELECT nextval('notes_id_seq') FROM generate_series(1, 100)")
        f.expect(not state, f"no-collision: an insert gets {state}")


@case("promise", "SCHEMA-26")
def snapshot_cannot_insert_into_a_table_that_was_rewritten(f):
    """Another session rewrites a table after a REPEATABLE READ snapshot was taken. An insert into it must succeed, as in PostgreSQL."""
    node = f.add("alone")
    node.run([*VISITS, "INSERT INTO visits VALUES (1, 5)"])
    with connect(node.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.run(["ALTER TABLE visits ADD token uuid DEFAULT gen_random_uuid()"])
        got = [ask(conn, sql) for sql in ("INSERT INTO visits VALUES (2, 5)", "COMMIT")]
    f.expect(got[-1] == "COMMIT", f"as-postgresql: {got}")


@case("wrong", "SCHEMA-171")
def one_statement_uses_a_table_that_made_way_and_a_new_column(f):
    """After a snapshot, a table is renamed and a copy takes its name. Either name must give the snapshot's rows beside a new column."""
    node = f.add("alone")
    node.run([*VISITS, "INSERT INTO visits VALUES (1, 10)", "INSERT INTO notes VALUES ('a')", "CREATE TABLE limits AS SELECT 60 AS speed"])
    with connect(node.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.run(["BEGIN; CREATE TABLE rebuilt AS SELECT speed + 1 AS speed FROM limits; ALTER TABLE limits RENAME TO former; ALTER TABLE rebuilt RENAME TO limits; COMMIT",
                  "ALTER TABLE notes ADD pages int DEFAULT 3", "ALTER TABLE visits ALTER seen TYPE int USING seen * 2"])
        for tables in "limits, notes", "former, notes, visits", "limits, notes, visits":
            got = ask(conn, f"SELECT speed, pages FROM {tables}")
            f.require(got == [("60", "3")], f"one-snapshot: {tables} gave {got}")


@case("wrong", "SCHEMA-203")
def composite_type_shares_its_name_with_an_index_or_a_sequence(f):
    """A composite type is a relation too. One node must refuse it such a name, and it must yield if two depots have used one."""
    types = ["CREATE TYPE span AS (n int)", "CREATE TYPE gauge AS (n int)", "CREATE TABLE jobs (span span DEFAULT ROW(1)::span, gauge gauge)"]
    nodes = apart(f, ["CREATE TABLE notes (body text)"], types, ["CREATE SEQUENCE span", "CREATE INDEX gauge ON notes (body)"])
    f.sync()
    for node in nodes:
        got = answer(node, "SELECT relname, relkind FROM pg_class WHERE relname IN ('span', 'gauge') ORDER BY 1")
        f.expect(got == [("gauge", "i"), ("span", "S")], f"one-name: {node.name} has {got}")
        f.expect((got := answer(node, "INSERT INTO jobs DEFAULT VALUES RETURNING (span).n")) == [("1",)], f"usable: {node.name} gives {got}")
    with connect(nodes[0].port) as conn:
        conn.execute("CREATE TYPE sites_pkey AS (n int); CREATE TABLE sites (id int PRIMARY KEY)")
        got = [ask(conn, sql) for sql in ("CREATE SEQUENCE sites_pkey", "CREATE TYPE sites_pkey1 AS (n int)")]
        f.expect(got == ["ERROR 42P07"] * 2, f"as-postgresql: {got}")


@case("wrong", "SCHEMA-265")
def composite_types_name_is_not_taken_for_a_relations(f):
    """IF NOT EXISTS must pass over a composite type's name, and a table must not bring an index of that name into the type's schema."""
    with connect(f.add("depot").port) as conn:
        conn.execute("CREATE TYPE span AS (n int); CREATE SCHEMA yard; CREATE TABLE notes (n int); CREATE TABLE yard.jobs (n int); CREATE INDEX span ON yard.jobs (n)")
        steps = ["CREATE SEQUENCE IF NOT EXISTS span", "CREATE INDEX IF NOT EXISTS span ON notes (n)", "ALTER TABLE yard.jobs SET SCHEMA public", "SELECT (ROW(1)::span).n"]
        got = [ask(conn, sql) for sql in steps]
        f.expect(got == ["CREATE SEQUENCE", "CREATE INDEX", "ERROR 42P07", [("1",)]], f"as-postgresql: {got}")


@case("wrong", "SCHEMA-172")
def kept_type_shares_its_name_with_a_table(f):
    """One depot drops a type and gives its name to a table, while another uses the type. A dump could not restore both under one name."""
    nodes = apart(f, SPARES, ["DROP TYPE sev", "CREATE TABLE sev (id int)"], ["CREATE TABLE jobs (id int, level sev DEFAULT 'high'::sev)"])
    f.sync()
    for node in nodes:
        got = answer(node, "SELECT typtype FROM pg_type WHERE typname = 'sev'")
        f.expect(got == [("c",)], f"one-name: on {node.name} the types called sev are {got}")
        f.expect((got := answer(node, "INSERT INTO jobs (id) VALUES (1) RETURNING level")) == [("high",)], f"usable: {node.name} gives {got}")
    nodes[0].rows("ALTER TABLE sev RENAME TO levels")
    got = answer(nodes[0], "INSERT INTO jobs (id) VALUES (2) RETURNING level, pg_typeof(level)")
    f.expect(got == [("high", "sev")], f"usable: once the name is free again, it gives {got}")
