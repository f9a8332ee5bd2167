"""Deletes and updates that follow a query, a lock or an export, beside merges.

Where a case has the argument `trigger`, `trigger=False` runs the same steps without the cause, and passes."""
import itertools

from rig import answer, case, connect, listed, until
from steps_schema import arrives, ask, expect_all_listed, expect_kept, listed_after, merged_during, merged_past_the_lock


@case("loss", "SCHEMA-1")
def archiving_destroys_merged_rows(f, trigger=True):
    """A SERIALIZABLE transaction locks a table, archives it and truncates it. Rows that its snapshot never had are deleted, and not listed."""
    depot = merged_during(f, ["BEGIN ISOLATION LEVEL SERIALIZABLE", "LOCK TABLE readings", "CREATE TABLE archive AS SELECT * FROM readings"], ["TRUNCATE readings"], trigger)
    expect_kept(f, depot, ["7001", "7002"], "readings", "archive")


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


@case("wrong", "PROM-9")
def delete_after_for_update_lists_even_what_it_read_again(f):
    """A peer's update arrives after FOR UPDATE. It is listed, even if a later lock or RETURNING reads its column."""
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
    f.expect(got == [(f"700{n}",) for n in range(1, 5)], f"listed: {got}")


@case("wrong", "PROM-9")
def delete_after_for_update_lists_even_what_a_plain_select_returned(f):
    """A peer's update arrives after FOR UPDATE. It is listed, whatever a plain SELECT then returns."""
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
    f.expect(got == [(f"700{n}",) for n in range(1, 8)], f"listed: {got}")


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


@case("loss", "SCHEMA-68")
def delete_takes_a_value_for_seen_that_was_never_shown(f):
    """After a copy, neither a RETURNING of other columns nor a query that only filters by a column shows the client its late update."""
    copy = "BEGIN; TABLE {}; INSERT INTO other VALUES (1, 10)"
    expect_all_listed(f, [(copy, "DELETE FROM {} RETURNING day; COMMIT"), (copy, "DELETE FROM {} RETURNING 1; COMMIT"),
                          (copy, "DELETE FROM {0} WHERE id = 2 RETURNING day; SELECT id FROM {0} WHERE mm > 0; DELETE FROM {0}; COMMIT"),
                          (copy, "SELECT day FROM {0} WHERE mm > 0; DELETE FROM {0}; COMMIT"), ("INSERT INTO other SELECT id, mm FROM {}", "DELETE FROM {} RETURNING day")])


@case("wrong", "SCHEMA-61")
def delete_lists_an_update_only_after_a_query_of_values(f):
    """A transaction queries, writes and deletes. An update that arrives meanwhile is listed only if it may be missing from a copy that the client made."""
    write, delete = "UPDATE other SET n = 1 WHERE id = 1", "DELETE FROM {0} WHERE id = 1; COMMIT"
    unseen = [(f"BEGIN; SELECT {columns} FROM {{}}; {write}", f"{query}; {delete}") for columns, query in
              [("mm", "SELECT day FROM {0}"), ("id, mm", "SELECT mm FROM {0} WHERE id = 2"), ("sum(mm)", "SELECT 1")]]
    unseen += [(f"BEGIN; SELECT * FROM {{}} WHERE id = 2; {write}", "SELECT mm FROM {0} WHERE id = 1;" + delete),
               ("BEGIN; TABLE {}", f"TABLE {{0}} ORDER BY mm DESC LIMIT 1; {write}; {delete}")]
    seen = [(f"BEGIN; SELECT count(*) FROM {{}}; {write}", delete), (f"BEGIN; SELECT EXISTS (SELECT * FROM {{}} WHERE mm > 0); {write}", delete)]
    f.expect((named := listed_after(f, unseen + seen)) == [before for before, _ in unseen], f"listed-unless-seen: listed after {named}")


@case("wrong", "SCHEMA-62")
def upsert_is_taken_for_writing_a_copy_back(f):
    """A transaction has copied a column, and then sets it to values from the client. That is an ordinary write, and what loses to it is not listed."""
    copy = "BEGIN; INSERT INTO other SELECT id, mm FROM {}"
    writes = ["INSERT INTO {} VALUES (1, 1, 11) ON CONFLICT (id) DO UPDATE SET mm = excluded.mm", "UPDATE {} r SET mm = v.mm FROM (VALUES (1, 11), (2, 12)) v (id, mm) WHERE v.id = r.id",
              "INSERT INTO {} SELECT DISTINCT ON (id) id, 0, n FROM other ON CONFLICT (id) DO UPDATE SET mm = excluded.mm"]
    steps = [(f"{copy} -- {n}", f"{write}; COMMIT") for n, write in enumerate(writes)]
    f.expect((named := listed_after(f, steps)) == [steps[2][0]], f"listed-rightly: listed after {named}")


@case("loss", "SCHEMA-50")
def update_from_an_earlier_transactions_copy_undoes_a_late_update(f):
    """One transaction copies a table, and a later one writes a column back from that copy. The update in between is in the history, and can be put back."""
    write_back = "UPDATE readings t SET mm = s.mm * 10 FROM scratch s WHERE s.id = t.id"
    depot = merged_during(f, ["CREATE TABLE scratch AS TABLE readings"], ["BEGIN", write_back], True)
    f.require((got := depot.one("SELECT mm FROM readings WHERE id = 1")) == 100, f"set-up: the copy was not written back: {got}")
    depot.rows("UPDATE readings t SET mm = (old_data->>'mm')::int * 10 FROM siding.history WHERE row_id = t._row_id AND (written_by, operation) = ('depot', 'update')")
    arrives(f, f.nodes[1], "SELECT mm FROM readings ORDER BY id", [("70020",), ("7001",)])


@case("loss", "SCHEMA-28")
def delete_destroys_what_an_export_missed(f):
    """One transaction reads a table with no lock, for a file, and deletes its rows. What a tablet delivers in between must be kept or listed."""
    expect_kept(f, merged_during(f, ["BEGIN", "TABLE readings"], ["DELETE FROM readings"], True), ["7001", "7002"], "readings")


@case("loss", "SCHEMA-28")
def delete_destroys_what_any_kind_of_export_missed(f):
    """The same for COPY, a cursor and a function, and for FOR UPDATE, which cannot lock a row that is yet to come. A second export changes nothing."""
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
    f.expect(counts == dict.fromkeys(tables, 2), f"listed: {counts}")


def expect_late_writes_listed(f, late, in_time=()):
    """Each transaction has two halves, between which a tablet's insert and update arrive. The second half deletes both rows.
    They are listed, except by the transactions `in_time`, whose first half has read no values."""
    halves = {f"readings{n}": it for n, it in enumerate([*late, *in_time])}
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
    f.expect(counts == dict.fromkeys([*halves][:len(late)], 2), f"listed: {counts}")


@case("loss", "SCHEMA-130")
def lock_by_key_hides_what_an_export_missed(f):
    """A transaction exports a table, and then locks its rows by their keys to delete them. Not even a lock that shows the values makes up for the export."""
    export, by_key = "BEGIN; TABLE {0}", "SELECT id FROM {0} FOR UPDATE; DELETE FROM {0}"
    hidden = [(export, by_key), (export, "DELETE FROM {0} WHERE id IN (SELECT id FROM {0} FOR UPDATE SKIP LOCKED)"),
              ("BEGIN; LOCK {0} IN SHARE MODE; TABLE {0}", f"SELECT siding.wait_for_sync(); {by_key}")]
    shown = [(export, "SELECT * FROM {0} FOR UPDATE; DELETE FROM {0}"), (export, f"TABLE {{0}}; {by_key}")]
    expect_late_writes_listed(f, hidden + shown, in_time=[("BEGIN; SELECT count(*) FROM {0}", by_key)])


@case("loss", "SCHEMA-161")
def lock_with_a_condition_hides_what_an_export_missed(f):
    """The same where the lock chooses its rows by the column that has changed, but does not show it."""
    export, old = "BEGIN; TABLE {0}", "FROM {0} WHERE mm > 0 FOR UPDATE"
    hidden = [(export, f"SELECT id {old}; DELETE FROM {{0}}"), (export, f"DELETE FROM {{0}} WHERE id IN (SELECT id {old} SKIP LOCKED)"),
              (export, f"WITH old AS (SELECT * {old}) DELETE FROM {{0}} WHERE id IN (SELECT id FROM old)")]
    shown = [(export, f"SELECT id, mm {old}; DELETE FROM {{0}}"), (export, f"WITH old AS (SELECT * {old}) TABLE old; DELETE FROM {{0}}"),
            (export, f"DELETE FROM {{0}} WHERE id IN (SELECT id {old}) RETURNING *")]
    expect_late_writes_listed(f, hidden + shown, in_time=[("BEGIN; SELECT count(*) FROM {0}", f"SELECT id {old}; DELETE FROM {{0}}")])


@case("loss", "SQL-162")
def lock_in_a_sorted_subquery_hides_what_an_export_missed(f):
    """The same where a sorted subquery's rows are locked before a join."""
    export, lock = "BEGIN; TABLE {0}", "SELECT * FROM (TABLE {0} ORDER BY id) r JOIN archive a ON a.id %s r.id FOR UPDATE OF r; DELETE FROM {0}"
    expect_late_writes_listed(f, [(export, lock % ">"), (export, lock % "<")])


@case("loss", "SCHEMA-131")
def returning_hides_what_a_copy_missed_of_other_rows(f):
    """After an export or a copy, RETURNING makes up for nothing, whichever rows and values it gives."""
    export, copy = "BEGIN; SELECT id, mm FROM {0}", "CREATE TABLE old_{0} AS TABLE {0}"
    deletes = ["BEGIN; DELETE FROM {0} WHERE id = 9 RETURNING *; DELETE FROM {0}", "BEGIN; DELETE FROM {0} WHERE mm > 0 RETURNING note"]
    shown = [(export, "DELETE FROM {0} RETURNING mm"), (copy, "DELETE FROM {0} RETURNING *")]
    expect_late_writes_listed(f, [*itertools.product([export, copy], deletes), *shown])


@case("loss", "SCHEMA-162")
def returning_that_keeps_nothing_hides_what_an_export_missed(f):
    """RETURNING names the columns, but the client gets only a count or a test of them."""
    deletes = ["WITH gone AS (DELETE FROM {0} RETURNING *) SELECT count(*) FROM gone", "DELETE FROM {0} RETURNING mm IS NULL, note"]
    expect_late_writes_listed(f, [("BEGIN; TABLE {0}", delete) for delete in deletes])


@case("loss", "SCHEMA-162")
def returning_does_not_make_up_for_an_export_wherever_its_rows_go(f):
    """The rows that a DELETE returns are hashed, filtered or passed over on their way, or get to the client or a table whole."""
    export, gone = "BEGIN; TABLE {0}", "WITH gone AS (DELETE FROM {0} RETURNING *) "
    store = "INSERT INTO archive SELECT id + (SELECT max(id) FROM archive), {} FROM gone".format
    hidden = ["DELETE FROM {0} RETURNING md5({0}::text)", gone + "SELECT 1", gone + "SELECT * FROM gone WHERE mm < 100", gone + "TABLE gone OFFSET 2",
              gone + "SELECT id, sum(mm), max(note) FROM gone GROUP BY id", gone + store("note"), gone + "INSERT INTO archive SELECT 0, gone::text FROM gone ON CONFLICT DO NOTHING"]
    shown = [gone + "TABLE gone ORDER BY mm", gone + "SELECT json_agg(gone) FROM gone", gone + store("gone::text"), "DELETE FROM {0} RETURNING to_jsonb({0})",
            "DELETE FROM {0} RETURNING coalesce(mm, 0)::bigint, note"]
    in_cm, copy = "BEGIN; SELECT id, mm / 10 FROM {0}", "CREATE TABLE old_{0} AS TABLE {0}"
    others = [(in_cm, "DELETE FROM {0} RETURNING mm % 2"), (copy, "DELETE FROM {0} RETURNING mm IS NULL, note"),
              (copy, f"BEGIN; DELETE FROM {{0}} WHERE id = 9 RETURNING *; {gone} SELECT count(*) FROM gone")]
    expect_late_writes_listed(f, [(export, it) for it in hidden] + others + [(export, it) for it in shown] + [(in_cm, "DELETE FROM {0} RETURNING mm / 10")])


@case("loss", "SCHEMA-264")
def another_part_of_a_value_hides_what_an_export_missed(f):
    """A transaction exports a part of a value, and its DELETE returns another part, which the same outermost function makes."""
    parts = [("mm / 10", "mm / 100000"), ("abs(mm - 1)", "abs(mm % 2)")]
    expect_late_writes_listed(f, [(f"BEGIN; SELECT id, {exported} FROM {{0}}", f"DELETE FROM {{0}} RETURNING {returned}") for exported, returned in parts])


@case("loss", "SCHEMA-201")
def query_that_keeps_nothing_hides_what_an_export_missed(f):
    """The same for a later query or lock, which gives a hash, another row's values, or only a key after an export that had locked the rows."""
    export, delete = "BEGIN; TABLE {0}", "; DELETE FROM {0}"
    hidden = ["SELECT md5(r::text) FROM {0} r", "SELECT mm IS NULL, note FROM {0} FOR UPDATE", "WITH old AS (SELECT * FROM {0} FOR UPDATE) SELECT * FROM old WHERE mm < 100",
              "SELECT * FROM {0} OFFSET 2 FOR UPDATE", "SELECT b.* FROM {0} a LEFT JOIN {0} b ON b.id = a.id + 2"]
    shown = ["SELECT to_json(r) FROM {0} r", "SELECT * FROM {0} ORDER BY mm LIMIT 2 FOR UPDATE SKIP LOCKED", "SELECT json_agg(r) FROM (SELECT * FROM {0} FOR UPDATE) r"]
    locked = [("BEGIN; SELECT * FROM {0} FOR UPDATE", f"SELECT id FROM {{0}} WHERE mm > 0 {lock}{delete}") for lock in ("", "FOR UPDATE")]
    expect_late_writes_listed(f, [(export, it + delete) for it in hidden] + locked + [(export, it + delete) for it in shown])


@case("loss", "SCHEMA-202")
def rows_that_are_thrown_away_hide_what_an_export_missed(f):
    """The same where nobody gets the later query's rows, or where it is undone together with the copy that was made of them."""
    export, delete = "BEGIN; TABLE {0}", "; DELETE FROM {0}"
    copy = "FOR r IN TABLE {0} LOOP INSERT INTO archive SELECT max(id) + 1, r::text FROM archive; END LOOP"
    hidden = ["DO $$ BEGIN PERFORM * FROM {0} FOR UPDATE; END $$", "EXPLAIN ANALYZE DELETE FROM {0} RETURNING *", "DECLARE c CURSOR FOR TABLE {0}; MOVE ALL c",
              f"DO $$ DECLARE r record; BEGIN {copy}; RAISE 'undone'; EXCEPTION WHEN OTHERS THEN NULL; END $$", "SAVEPOINT s; SELECT * FROM {0} FOR UPDATE; ROLLBACK TO s"]
    shown = ["DECLARE c CURSOR FOR TABLE {0}; MOVE 0 c; FETCH ALL c", "SAVEPOINT s; TABLE {0}; RELEASE s; SAVEPOINT t; ROLLBACK TO t",
            "DO $$ BEGIN WITH gone AS (DELETE FROM {0} RETURNING *) INSERT INTO archive SELECT id + 100, gone::text FROM gone; END $$"]
    expect_late_writes_listed(f, [(export, it + delete) for it in hidden + shown])


@case("loss", "SCHEMA-132")
def trigger_that_keeps_nothing_hides_what_an_export_missed(f):
    """A delete's trigger mentions the old row, but its values go nowhere: a message that is not sent, a hash, a fallback, or an upsert's unused half."""
    def halves(body):
        return (f"CREATE FUNCTION {{0}}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN OLD; END $$;"
                "CREATE TRIGGER t AFTER DELETE ON {0} FOR EACH ROW EXECUTE FUNCTION {0}(); COMMIT; BEGIN; TABLE {0}", "DELETE FROM {0}")
    store = "INSERT INTO archive VALUES ((SELECT max(id) + 1 FROM archive), {})".format
    hidden = ["RAISE DEBUG '%', OLD", store("md5(OLD::text)"), store("coalesce(OLD.id::text, OLD::text)"),
              "INSERT INTO archive VALUES (0, OLD::text) ON CONFLICT (id) DO UPDATE SET body = 'again'"]
    shown = ["RAISE WARNING '%', OLD", store("jsonb_build_object('id', OLD.id, 'mm', coalesce(OLD.mm, 0), 'note', OLD.note)")]
    expect_late_writes_listed(f, [*map(halves, hidden + shown)])


@case("loss", "SCHEMA-28")
def delete_destroys_what_an_earlier_transactions_export_missed(f):
    """The same where the export and the DELETE are two transactions. Both writes are in the history, and can be put back."""
    depot = merged_during(f, ["TABLE readings", "BEGIN"], ["DELETE FROM readings"], True)
    depot.rows("INSERT INTO readings SELECT r.* FROM siding.history, jsonb_populate_record(NULL::readings, old_data) r WHERE operation = 'delete'")
    arrives(f, f.nodes[1], "SELECT * FROM readings ORDER BY id", [("1", "7002"), ("2", "7001")])


@case("held", "SCHEMA-28")
def delete_after_a_look_up_of_keys_lists_nothing(f):
    """An update arrives between a query and a delete. It is not listed if the query only found a key. After any other it is, although RETURNING or FOR UPDATE shows it."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "CREATE TABLE notes (body text)", "INSERT INTO readings VALUES (1, 10), (2, 10)")
    for n, (query, returning) in enumerate([("SELECT id FROM readings WHERE mm = 10", ""), ("TABLE readings", "RETURNING mm")], 1):
        with connect(depot.port) as conn:
            conn.execute(f"BEGIN; {query}; INSERT INTO notes VALUES ('tidying')")
            tablet.rows(f"UPDATE readings SET mm = 7002 WHERE id = {n}")
            f.sync()
            conn.execute(f"DELETE FROM readings WHERE id = {n} {returning}; COMMIT")
        f.expect(len(listed(depot)) == n - 1, f"listed: after {query} there is {listed(depot)}")
    with connect(depot.port) as conn:
        conn.execute("BEGIN; TABLE readings")
        tablet.rows("INSERT INTO readings VALUES (3, 7003)")
        f.sync()
        conn.execute("SELECT * FROM readings FOR UPDATE; INSERT INTO notes VALUES ('shown'); DELETE FROM readings; COMMIT")
    got = answer(depot, "SELECT row_data->>'id', row_data->>'mm' FROM siding.conflicts ORDER BY 1")
    f.expect(got == [("2", "7002"), ("3", "7003")], f"listed: {got}")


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
