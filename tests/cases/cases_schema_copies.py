"""Migrations that copy a table or a column and drop the old one, beside merges.

Where a case has the argument `trigger`, `trigger=False` runs the same steps without the cause, and passes."""
import itertools
import subprocess
import threading
import time
from pathlib import Path

from rig import answer, case, connect, fleet, listed, skewed
from steps_schema import LIMITS, apart, arrives, ask, expect_all_listed, expect_kept, expect_listed_after_first_copy, in_background, listed_after, merged_during, merged_past_the_lock, migrated_while_offline, two_depots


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


@case("loss", "SCHEMA-5")
def late_null_undone_by_column_copy(f, trigger=True):
    """A tablet clears a value offline while a depot copies the column and drops the old one. The value is back, and nothing is listed."""
    depot = migrated_while_offline(f, LIMITS, [f"UPDATE limits SET mph = {'NULL' if trigger else 5} WHERE id = 1"],
                                   ["BEGIN; ALTER TABLE limits ADD kph int; UPDATE limits SET kph = mph * 1.6; ALTER TABLE limits DROP mph; COMMIT"])
    kph = depot.one("SELECT kph FROM limits WHERE id = 1")
    f.expect(kph is None or listed(depot), f"kept-or-listed: the tablet lifted the limit, but it is {kph} and nothing is listed")


@case("loss", "SCHEMA-19")
def rebuild_keeps_what_was_listed(f):
    """A table has a late value of a dropped column and an update of a deleted row. A rebuild cannot copy those, so they stay listed."""
    depot = migrated_while_offline(f, LIMITS, ["UPDATE limits SET mph = 7000 + id"], ["DELETE FROM limits WHERE id = 2", "ALTER TABLE limits DROP mph"])
    depot.run(["BEGIN; CREATE TABLE rebuilt AS TABLE limits; DROP TABLE limits; ALTER TABLE rebuilt RENAME TO limits; COMMIT"])
    expect_kept(f, depot, ["7001", "7002"], "limits")


@case("loss", "SCHEMA-1")
def busy_rebuild_lists_what_it_missed(f):
    """An insert, an update and a delete arrive between the copy and the DROP, and the transaction can see them."""
    depot = merged_past_the_lock(f, ["CREATE TABLE rebuilt AS TABLE readings"], ["DROP TABLE readings", "ALTER TABLE rebuilt RENAME TO readings"])
    expect_kept(f, depot, ["7001", "7002", "_deleted"], "readings")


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
    arrives(f, depot, "SELECT table_name, row_data->>'mm' FROM siding.conflicts WHERE kind <> 'removed' ORDER BY 1", [("gaps", "7002"), ("readings", "7002")])


@case("held", "SCHEMA-1")
def removal_goes_by_the_first_copy_and_not_by_a_look_up(f):
    """A second copy does not make up for the first. But a look-up is no copy. Nor does a copy concern other sessions' deletes, or other columns."""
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
    got = answer(depot, "SELECT table_name, row_data->>'mm' FROM siding.conflicts WHERE kind <> 'removed'")
    f.expect(got == [("twice", "7002")], f"listed: {got}")


@case("wrong", "SCHEMA-60")
def filter_is_taken_for_a_copy(f):
    """A statement reads a table and writes, but keeps none of its values. A later removal has seen the table's updates, and must not list them."""
    drop = "DROP TABLE {}"
    steps = [("CREATE TABLE report AS SELECT count(*) FROM {}", drop), ("INSERT INTO other SELECT id, 0 FROM {} WHERE mm > 0", drop),
              ("UPDATE other SET n = 1 WHERE id IN (SELECT day FROM {})", drop), ("INSERT INTO {0} SELECT id + 200, day, mm FROM {0}", drop),
              ("UPDATE other o SET n = 2 FROM {} r WHERE r.day = o.id AND r.mm > 0", "ALTER TABLE {} DROP mm"),
              ("INSERT INTO other SELECT id, mm FROM {}", "DELETE FROM {} WHERE id = 1")]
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
    f.expect({it[0] for it in listed(depot)} == {"removed"}, f"listed-unless-seen: {listed(depot)}")


def listed_by_drops_after(f, days, is_confirmed=True):
    """A depot copies a table and a column, a tablet updates both, and so many days later the depot drops them. Gives the tables with an entry."""
    tables = ("readings", "gauges")
    depot, tablet = f.pair(*[f"CREATE TABLE {table} AS SELECT i AS id, 10 AS mm FROM generate_series(1, 200) i" for table in tables])
    depot.run(["CREATE TABLE rebuilt AS TABLE readings", "ALTER TABLE gauges ADD cm numeric", "UPDATE gauges SET cm = mm / 10.0"])
    tablet.run([f"UPDATE {table} SET mm = 7002 WHERE id = 1" for table in tables])
    f.sync()
    for node in f.nodes if is_confirmed else [depot]:
        node.stop()
        node.env = skewed(days * 86400)
        node.start()
    f.sync()
    depot.run(["DROP TABLE readings", "ALTER TABLE gauges DROP mm"])
    return depot.rows("SELECT table_name::text FROM siding.conflicts WHERE row_data->>'mm' = '7002' ORDER BY 1")


@case("loss", "SCHEMA-76")
def drop_weeks_after_a_copy_erases_what_it_missed(f):
    """A migration waits for the crews before it drops the original. What they wrote meanwhile is in no copy, and must be listed."""
    f.expect((named := listed_by_drops_after(f, 29)) == [("gauges",), ("readings",)], f"kept-or-listed: there are entries for {named}")


@case("loss", "LEFT-1")
def wrong_date_on_the_depot_does_not_age_a_copy(f):
    f.expect((named := listed_by_drops_after(f, 31, is_confirmed=False)) == [("gauges",), ("readings",)], f"kept-or-listed: there are entries for {named}")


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
def drop_goes_by_a_backup_from_before_the_migration(f):
    """An update arrives after a backup or a report, and before the migration's copy. Nothing tells which of the copies matters, so it is listed."""
    drop, report = "DROP TABLE {0}", "INSERT INTO other SELECT id, mm FROM {0} WHERE id < 150"
    steps = [(BACK_UP, "CREATE TABLE {0}_new AS TABLE {0}; " + drop), (BACK_UP, f"{COPY_WITH_KEY}; COMMIT; {drop}"), (report, f"{COPY_WITH_KEY}; COMMIT; {drop}"),
             (BACK_UP + "; DROP TABLE {0}_spare", "CREATE TABLE {0}_new AS TABLE {0}; COMMIT; " + drop),
             (COPY_WITH_KEY, "TRUNCATE {0}_new; INSERT INTO {0}_new TABLE {0}; COMMIT; " + drop),
             (BACK_UP, "ALTER TABLE {0} ADD depth int; UPDATE {0} SET depth = mm; COMMIT; ALTER TABLE {0} DROP mm")]
    expect_all_listed(f, steps)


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
    entries = depot.rows("SELECT table_name::text, row_data->>'id', row_data->>'mm' FROM siding.conflicts WHERE kind <> 'removed' ORDER BY 1, 2")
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
    removals = ["DROP TABLE {}", "ALTER TABLE {} DROP mm", "TRUNCATE {}", "DELETE FROM {}", "DELETE FROM {} RETURNING *"]
    expect_all_listed(f, [*itertools.product([by_client, in_batches], removals)])


@case("loss", "SCHEMA-76")
def copy_counts_for_ever(f):
    """A crew can be away for over 30 days too."""
    f.expect((named := listed_by_drops_after(f, 31)) == [("gauges",), ("readings",)], f"kept-or-listed: there are entries for {named}")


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


def expect_late_update_kept(f, depot, tablet, admin):
    tablet.rows("UPDATE readings SET mm = 7002 WHERE id = 1")
    f.sync()
    admin.execute("DROP TABLE readings")
    f.sync()
    expect_kept(f, depot, ["7002"], "rebuilt")


UNCOPIED = ["CREATE TABLE readings AS SELECT i AS id, 10 AS mm FROM generate_series(1, 9) i", "CREATE TABLE rebuilt (id int, mm int)"]


@case("loss", "SCHEMA-135")
def temporary_copy_hides_what_a_migration_missed(f):
    """A session copies a table, later compares that with a second copy in a temporary table with a key, and drops the original."""
    temporary = "CREATE TEMP TABLE scratch (LIKE {0} INCLUDING ALL); INSERT INTO scratch TABLE {0}"
    expect_listed_after_first_copy(f, [("CREATE TABLE new_{0} AS TABLE {0}", temporary, "DROP TABLE {0}")])


@case("loss", "SCHEMA-138")
def emptied_copy_hides_what_a_migration_missed(f):
    """A table is copied, later passes through a staging table with a key, and is dropped. The update is listed, whether or not that second copy keeps its rows."""
    first, staging = "CREATE TABLE new_{0} AS TABLE {0}", "CREATE TABLE staged_{0} (LIKE {0} INCLUDING ALL); INSERT INTO staged_{0} TABLE {0}"
    missed = [(first, staging, empty, "DROP TABLE {0}") for empty in ["TRUNCATE staged_{0}", "DELETE FROM staged_{0}"]]
    expect_listed_after_first_copy(f, missed + [(first, staging, "DROP TABLE {0}")])


@case("loss", "SCHEMA-160")
def copy_that_goes_with_the_drop_hides_what_a_migration_missed(f):
    """The same, where the dropping transaction empties the staging table, or one statement drops both."""
    first, staging = "CREATE TABLE new_{0} AS TABLE {0}", "CREATE TABLE staged_{0} (LIKE {0} INCLUDING ALL); INSERT INTO staged_{0} TABLE {0}"
    ends = ["TRUNCATE staged_{0}; DROP TABLE {0}", "DELETE FROM staged_{0}; DROP TABLE {0}", "DROP TABLE staged_{0}, {0}", "DROP TABLE {0}, staged_{0}"]
    kept = (first, staging, "DELETE FROM staged_{0} WHERE id = 9; DROP TABLE {0}")
    expect_listed_after_first_copy(f, [(first, staging, end) for end in ends] + [kept])


@case("loss", "SCHEMA-136")
def top_up_hides_what_the_first_copy_missed(f):
    """A migration's second pass writes every row of the copy, but leaves the values that are there. Not even one that copies them again makes up for the first."""
    table, column = "CREATE TABLE new_{0} (LIKE {0} INCLUDING ALL); INSERT INTO new_{0} TABLE {0}", "ALTER TABLE {0} ADD depth int; UPDATE {0} SET depth = mm"
    upsert, drop_table, drop_column = "INSERT INTO new_{0} TABLE {0} ON CONFLICT (id) DO ", "DROP TABLE {0}", "ALTER TABLE {0} DROP mm"
    missed = [(table, upsert + "NOTHING; UPDATE new_{0} SET note = 'migrated'", drop_table), (table, upsert + "UPDATE SET note = excluded.note", drop_table),
              (column, "UPDATE {0} SET depth = coalesce(depth, mm)", drop_column),
              (column, "UPDATE {0} SET depth = mm WHERE depth IS NULL; UPDATE {0} SET note = 'migrated'", drop_column),
              (column, "UPDATE {0} SET depth = coalesce(depth, mm); " + drop_column)]
    copied = [(table, upsert + "UPDATE SET mm = excluded.mm, note = excluded.note", drop_table), (column, "UPDATE {0} SET depth = mm", drop_column),
              (table, "TRUNCATE new_{0}; INSERT INTO new_{0} TABLE {0}; UPDATE new_{0} SET note = 'migrated'", drop_table)]
    expect_listed_after_first_copy(f, missed + copied)


@case("loss", "SCHEMA-163")
def top_up_through_a_self_join_hides_what_the_first_copy_missed(f):
    """The same, where the second pass takes the values that are there from a join of the table with itself."""
    top_up = "UPDATE {0} t SET depth = coalesce(o.depth, t.mm) FROM {0} o WHERE o.id = t.id"
    expect_listed_after_first_copy(f, [("ALTER TABLE {0} ADD depth int; UPDATE {0} SET depth = mm", top_up, "ALTER TABLE {0} DROP mm")])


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
    expect_listed_after_first_copy(f, missed + copied)


@case("loss", "SCHEMA-164")
def temporary_copy_in_the_dropping_transaction_hides_what_a_migration_missed(f):
    """A session copies a table. A later transaction copies it again, to a temporary table, and drops it."""
    end = "CREATE TEMP TABLE scratch (LIKE {0} INCLUDING ALL); INSERT INTO scratch TABLE {0}; DROP TABLE {0}"
    expect_listed_after_first_copy(f, [("CREATE TABLE new_{0} AS TABLE {0}", end)])


@case("loss", "SCHEMA-164")
def copy_that_does_not_outlast_the_removal_hides_what_a_migration_missed(f):
    """The same for TRUNCATE and DELETE, and for a staging table that goes later in the transaction, or is copied on."""
    first, temporary = "CREATE TABLE new_{0} AS TABLE {0}", "CREATE TEMP TABLE staged_{0} AS TABLE {0}; "
    staging = "CREATE TABLE staged_{0} (LIKE {0} INCLUDING ALL); INSERT INTO staged_{0} TABLE {0}; "
    rebuild = "DROP TABLE {0}; CREATE TABLE {0} AS TABLE staged_{0}; DROP TABLE staged_{0}"
    missed = [(first, temporary + "TRUNCATE {0}"), (first, temporary + "DELETE FROM {0}"), (first, staging + "DROP TABLE staged_{0}, {0}"),
              (first, staging, "DROP TABLE {0}; TRUNCATE staged_{0}"), (first, staging, "DROP TABLE {0}; DROP TABLE staged_{0}"),
              (first, temporary + "DROP TABLE {0}; CREATE TABLE {0} AS SELECT id, note FROM staged_{0}"),
              (first + "; CREATE TABLE newer_{0} AS TABLE new_{0}; DROP TABLE new_{0}", temporary, "DROP TABLE {0}")]
    copied = [(first, temporary + rebuild), (first, staging, rebuild), (first, temporary + "TRUNCATE {0}; INSERT INTO {0} TABLE staged_{0}"),
              (first, temporary + "CREATE TABLE newer_{0} AS TABLE {0}; DROP TABLE {0}")]
    expect_listed_after_first_copy(f, missed + copied)


@case("loss", "SCHEMA-204")
def second_copy_that_has_lost_the_update_hides_what_a_migration_missed(f):
    """A second copy has a key and a row for each row. But it has since lost the updated row or column, or never had more than a test of that."""
    first, staging = "CREATE TABLE new_{0} AS TABLE {0}", "CREATE TABLE staged_{0} (LIKE {0} INCLUDING ALL); INSERT INTO staged_{0} TABLE {0}"
    report = "CREATE TABLE staged_{0} AS SELECT id, mm > 0 AS is_worn, note FROM {0}; CREATE INDEX ON staged_{0} (id)"
    top_up = "CREATE TABLE staged_{0} (LIKE {0} INCLUDING ALL); INSERT INTO staged_{0} TABLE third_{0} UNION ALL SELECT * FROM {0} WHERE id > 9"
    seconds = [(staging, "DELETE FROM staged_{0} WHERE id < 5"), (staging, "ALTER TABLE staged_{0} DROP mm"), (report,),
               ("CREATE TABLE third_{0} AS TABLE new_{0}; DROP TABLE new_{0}", top_up)]
    expect_listed_after_first_copy(f, [(first, *second, "DROP TABLE {0}") for second in seconds])


@case("loss", "SCHEMA-260")
def backup_hides_what_a_migration_with_an_earlier_input_missed(f):
    """A migration takes some values from a report or an earlier pass. A backup just before the DROP must not stand in for it."""
    new = "CREATE TABLE early_{0} AS TABLE {0}; COMMIT; CREATE TABLE new_{0} (LIKE {0} INCLUDING ALL); INSERT INTO new_{0} "
    join = new + "SELECT id, t.mm, e.note FROM {0} t JOIN early_{0} e USING (id)"
    union = new + "TABLE early_{0} UNION ALL SELECT * FROM {0} WHERE id NOT IN (SELECT id FROM early_{0})"
    backups = ["CREATE TABLE old_{0} (LIKE {0} INCLUDING ALL); INSERT INTO old_{0} TABLE {0}; COMMIT; ", "CREATE TABLE old_{0} AS TABLE {0}; "]
    expect_listed_after_first_copy(f, [(first, backup + "DROP TABLE {0}") for first in (join, union) for backup in backups])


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
    expect_listed_after_first_copy(f, [(first, staging, step + drop) for step in missed + copied])


@case("loss", "SCHEMA-262")
def top_up_through_a_third_table_hides_what_the_first_copy_missed(f):
    """The second pass takes the first one's values from a copy of those, which an earlier transaction has made, or its own."""
    first, drop = "CREATE TABLE new_{0} AS TABLE {0}", "DROP TABLE {0}"
    newer = "CREATE TABLE newer_{0} (LIKE {0} INCLUDING ALL); INSERT INTO newer_{0} TABLE "
    top_up = newer + "third_{0} UNION ALL SELECT * FROM {0} WHERE id NOT IN (SELECT id FROM third_{0})"
    thirds = [f"CREATE {kind} TABLE third_{{0}} AS TABLE new_{{0}}; {end}" for kind in ("", "TEMP") for end in ("", "COMMIT; ")]
    expect_listed_after_first_copy(f, [(first, third + top_up, drop) for third in thirds] + [(first, thirds[0] + newer + "{0}", drop)])


@case("loss", "SCHEMA-200")
def later_removal_erases_what_an_earlier_one_would_have_listed(f):
    """A transaction drops a column that was copied, and then empties or rebuilds its table. What the copy has missed must still be listed."""
    column, drop = "ALTER TABLE {0} ADD depth int; UPDATE {0} SET depth = mm", "ALTER TABLE {0} DROP mm; CREATE TABLE new_{0} AS TABLE {0}; "
    expect_listed_after_first_copy(f, [(column, drop + "DROP TABLE {0}"), (column, "UPDATE {0} SET note = ''", drop + "TRUNCATE {0}")])


@case("loss", "SCHEMA-1")
def drop_destroys_what_an_unknown_copy_missed(f):
    """A client reads a table, writes the rows to an older one in small transactions, and drops the first. A tablet's update arrives before the drop.
    Nothing tells the node of that copy, but the update is in its history, and can be put back."""
    depot, tablet = f.pair(*UNCOPIED)
    with connect(depot.port) as admin:
        for row in admin.execute("TABLE readings").fetchall():
            admin.execute("INSERT INTO rebuilt VALUES (%s, %s)", row)
        tablet.rows("UPDATE readings SET mm = 7002 WHERE id = 1")
        f.sync()
        admin.execute("DROP TABLE readings")
    depot.rows("UPDATE rebuilt r SET mm = (old_data->>'mm')::int FROM siding.history WHERE (table_name, operation) = ('readings', 'delete') AND (old_data->>'id')::int = r.id")
    arrives(f, tablet, "SELECT * FROM rebuilt WHERE mm IS DISTINCT FROM 10", [("1", "7002")])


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
    """The same for a column, and for the dropping depot's own write. What the copy has is not listed. A second copy does not make up for it."""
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
        arrives(f, node, "SELECT table_name, row_data->>'mm' FROM siding.conflicts WHERE kind <> 'removed' ORDER BY 1", [("gauges", "7002"), ("readings", "7002"), ("twice", "7002")])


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
def drop_goes_by_both_of_two_rewrites(f):
    """Two depots rewrite a column from another, which one of them then updates. Whoever drops it lists the update, which is a peer's to one of the rewrites."""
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
        f.expect(got == [(table, "new") for table in tables], f"listed: {node.name} has {got}")


@case("loss", "DEFAULT-5")
def migration_by_trigger_erases_a_late_update(f):
    """PostgreSQL keeps this update wherever it falls among the steps."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "INSERT INTO readings SELECT generate_series(1, 9), 10")
    tablet.cut()
    tablet.rows("UPDATE readings SET mm = 7002 WHERE id = 1")
    depot.run(["ALTER TABLE readings ADD depth int",
               "CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.depth = NEW.mm; RETURN NEW; END'",
               "CREATE TRIGGER fill BEFORE INSERT OR UPDATE ON readings FOR EACH ROW EXECUTE FUNCTION fill()",
               "UPDATE readings SET id = id"])
    tablet.heal()
    f.sync()
    depot.run(["DROP TRIGGER fill ON readings", "ALTER TABLE readings DROP mm"])
    f.sync()
    f.expect(depot.one("SELECT depth FROM readings WHERE id = 1") == 7002 or "7002" in str(listed(depot)), f"kept-or-listed: {listed(depot)}")


FILL = "CREATE OR REPLACE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.day = NEW.mm; RETURN NEW; END'"
ADD_TRIGGER = "CREATE TRIGGER fill BEFORE INSERT OR UPDATE ON {0} FOR EACH ROW EXECUTE FUNCTION fill()"


@case("loss", "DEFAULT-5")
def trigger_counts_as_a_copy_after_it_is_gone_and_on_other_depots(f):
    """One transaction adds a trigger, fires it and drops it. Another depot then drops the column, or the table."""
    tables = ["gauges", "readings"]
    north, tablet = f.pair(FILL, *[f"CREATE TABLE {table} AS SELECT 1 AS id, 0 AS day, 10 AS mm" for table in tables])
    south = f.add("south", [north])
    f.settle()
    north.run([(ADD_TRIGGER + "; UPDATE {0} SET id = id; DROP TRIGGER fill ON {0}").format(table) for table in tables])
    f.settle()
    tablet.run([f"UPDATE {table} SET mm = 7002" for table in tables])
    f.settle()
    south.run(["ALTER TABLE gauges DROP mm", "DROP TABLE readings"])
    arrives(f, north, "SELECT table_name, row_data->>'mm' FROM siding.conflicts WHERE kind <> 'removed' ORDER BY 1", [(table, "7002") for table in tables])


@case("loss", "DEFAULT-5")
def migration_by_an_old_trigger_erases_a_late_update(f):
    """The trigger gets another body or another function, or is enabled. To rename or disable it, or to write its function again, is no copy."""
    idle = "CREATE OR REPLACE FUNCTION {0}() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'"
    copies = {"body": FILL.replace("fill", "body"), "enabled": "ALTER TABLE {0} ENABLE TRIGGER fill", "replaced": ADD_TRIGGER.replace("CREATE", "CREATE OR REPLACE")}
    changes = {**copies, "renamed": "ALTER TRIGGER fill ON {0} RENAME TO idle", "disabled": "ALTER TABLE {0} DISABLE TRIGGER fill", "again": idle}
    create = ["CREATE TABLE {0} AS SELECT 1 AS id, 0 AS day, 10 AS mm", idle, ADD_TRIGGER.replace("fill()", "{0}()")]
    depot, tablet = f.pair(FILL, *[sql.format(table) for table in changes for sql in create], FILL.replace("fill", "enabled"), "ALTER TABLE enabled DISABLE TRIGGER fill")
    tablet.cut()
    tablet.run([f"UPDATE {table} SET mm = 7002" for table in changes])
    depot.run([sql.format(table) for table, change in changes.items() for sql in (change, "UPDATE {0} SET id = id")])
    tablet.heal()
    f.sync()
    depot.run([f"ALTER TABLE {table} DROP mm" for table in changes])
    got = answer(depot, "SELECT table_name, row_data->>'mm' FROM siding.conflicts WHERE kind <> 'removed' ORDER BY 1")
    f.expect(got == [(table, "7002") for table in copies], f"listed: {got}")


@case("held", "DEFAULT-5")
def trigger_that_every_writer_has_had_is_no_copy(f):
    """One trigger is from before any node joined, and another came with its table. A drop lists nothing for them."""
    create = "CREATE TABLE {0} (id int PRIMARY KEY, day int, mm int)"
    depot, tablet = f.pair(FILL, create.format("early"), ADD_TRIGGER.format("early"))
    depot.rows(f"{create}; {ADD_TRIGGER}".format("together"))
    f.sync()
    tablet.run([f"INSERT INTO {table} VALUES (1, 0, 7001)" for table in ("early", "together")])
    f.sync()
    depot.rows("DROP TABLE early, together")
    f.expect({it[0] for it in listed(depot)} == {"removed"}, f"nothing-listed: {listed(depot)}")


@case("loss", "DEFAULT-5")
def late_values_of_two_columns_with_one_name_are_both_listed(f):
    """A tablet writes a column and the one that is to replace it. That takes the first one's name, and is then dropped too."""
    depot = migrated_while_offline(f, ["CREATE TABLE readings (id int PRIMARY KEY, mm int, depth int)"], ["INSERT INTO readings VALUES (1, 7001)", "UPDATE readings SET depth = 7002"],
                                   ["ALTER TABLE readings DROP mm", "ALTER TABLE readings RENAME depth TO mm", "ALTER TABLE readings DROP mm"])
    arrives(f, depot, "SELECT row_data->>'mm', row_data->>'mm (2)' FROM siding.conflicts", [("7002", "7001")])
