"""SQL on one node. Every expected answer is PostgreSQL 15's."""
import os
import socket
import threading

import psycopg
from fleet import PASSWORD
from rig import answer, case, connect, until
from steps_queries import outcome, script, session

SMALL = ("--cache-mb", "64", "--memory-mb", "1024")


def copy_in(conn, sql, data):
    with conn.cursor().copy(sql) as copy:
        copy.write(data)


def after_waiting(f, node, write, query):
    """The answer of a query that has to wait for a write, which then commits."""
    with connect(node.port) as writer, connect(node.port) as reader:
        script(f, writer, "BEGIN", write)
        found = []
        thread = threading.Thread(target=lambda: found.append(outcome(reader, query)))
        thread.start()
        waits = f"SELECT cardinality(pg_blocking_pids({reader.info.backend_pid})) > 0"
        has_waited = until(lambda: node.one(waits), 20)
        script(f, writer, "COMMIT")
        thread.join()
        f.require(has_waited, "set-up: the query did not wait for the lock")
        return found[0]


def stays_small(f, name, sql, setup=()):
    """A node that was told of 1,024 MB may answer or refuse, but must not take more. It is killed at 1,400 MB."""
    node = f.add(name, flags=SMALL)
    node.run(setup)
    node.reset_peak()
    with connect(node.port) as conn:
        found = []
        thread = threading.Thread(target=lambda: found.append(outcome(conn, sql)))
        thread.start()
        until(lambda: found or node.usage()[1] > 1400, 90, 0.02)
        peak, ended = node.usage()[1], found[0][:40] if found else "no answer yet"
        node.kill()
        thread.join()
    f.note(f"{name}: {peak:.0f} MB, {ended}")
    f.expect(not ended.startswith(("ERROR XX", "ERROR 42")), f"answer of {name}: {ended}")
    f.expect(peak < 1024, f"memory of {name}: {peak:.0f} MB on a node with --memory-mb 1024, where a statement may have 160")


# Jobs that share a depot and a state, which makes the join to `rules` a loop that remembers its rows.
JOBS = ["CREATE TABLE jobs (id int PRIMARY KEY, depot int, state text)",
        "CREATE TABLE rules (id int PRIMARY KEY, depot int, from_state text, to_state text)",
        "CREATE INDEX ON rules (depot)",
        "CREATE TABLE approvals (job int, rule int, PRIMARY KEY (job, rule))",
        "INSERT INTO jobs SELECT i, 1, 'open' FROM generate_series(1, 100) i",
        "INSERT INTO rules SELECT i, i / 3, 'open', 'planned' FROM generate_series(0, 29999) i",
        "INSERT INTO approvals SELECT i, 100 + j FROM generate_series(1, 3000) i, generate_series(1, 20) j"]
ADVANCE = """UPDATE jobs j SET state = r.to_state FROM rules r, approvals a
             WHERE r.depot = j.depot AND r.from_state = j.state AND a.job = j.id AND a.rule = r.id"""
STATES = "SELECT state, count(*) FROM jobs GROUP BY 1 ORDER BY 1"


@case("wrong", "SQL-1")
def update_from_with_returning_changes_other_rows(f):
    """UPDATE ... FROM changes the same rows with RETURNING as without it, also if it sets a column that it joins on."""
    both = lambda states: ["BEGIN", ADVANCE, (STATES, states), "ROLLBACK",  # noqa: E731
                           "BEGIN", ADVANCE + " RETURNING j.id", (STATES, states), "ROLLBACK"]
    session(f, *JOBS, "INSERT INTO approvals SELECT i, 3 + (i + 1) % 3 FROM generate_series(1, 100) i",
            *both("planned|100"),
            # Now only the jobs that have rule 3 may move, and none may be closed.
            "UPDATE rules SET from_state = 'planned', to_state = 'closed' WHERE id IN (4, 5)",
            *both("open|67;planned|33"))


@case("wrong", "SQL-3")
def for_update_join_loses_rows_after_a_wait(f):
    """When one row changes while SELECT ... FOR UPDATE waits for it, the other rows keep all their partners in the join."""
    node = f.add("node")
    node.run(JOBS)
    found = after_waiting(f, node, "UPDATE jobs SET state = 'closed' WHERE id = 17",
                          """SELECT count(*) FROM (SELECT FROM jobs j JOIN rules r ON r.depot = j.depot AND r.from_state = j.state
                                                   FOR UPDATE OF j) locked""")
    f.expect(found == "297", f"rows: {found}, not three for each of the 99 open jobs")


@case("wrong", "SQL-8")
def for_update_left_join_keeps_the_old_partner(f):
    """A row that changed while FOR UPDATE waited is not returned beside a row that its LEFT JOIN no longer matches."""
    node = f.add("node")
    node.run(["CREATE TABLE crews (id int PRIMARY KEY, name text)", "INSERT INTO crews VALUES (1, 'north'), (2, 'south')",
              "CREATE TABLE jobs (id int PRIMARY KEY, crew int REFERENCES crews)", "INSERT INTO jobs VALUES (1, 1)"])
    found = after_waiting(f, node, "UPDATE jobs SET crew = 2",
                          "SELECT j.crew, c.id, c.name FROM jobs j LEFT JOIN crews c ON c.id = j.crew FOR UPDATE OF j")
    f.expect(found in ("2|NULL|NULL", "2|2|south"), f"row: {found} does not meet c.id = j.crew")


@case("wrong", "SQL-145")
def for_update_keeps_the_old_partner_from_a_lateral_union(f):
    """The same holds if the condition is in the branches of a lateral UNION ALL."""
    node = f.add("node")
    node.run(["CREATE TABLE crews (id int PRIMARY KEY, name text)", "INSERT INTO crews VALUES (1, 'north'), (2, 'south')",
              "CREATE TABLE guests (LIKE crews)", "CREATE TABLE jobs (id int PRIMARY KEY, crew int)", "INSERT INTO jobs VALUES (1, 1)"])
    both = "SELECT * FROM crews WHERE id = j.crew UNION ALL SELECT * FROM guests WHERE id = j.crew"
    found = after_waiting(f, node, "UPDATE jobs SET crew = 2", f"SELECT j.crew, c.* FROM jobs j LEFT JOIN LATERAL ({both}) c ON true FOR UPDATE OF j")
    f.expect(found == "2|2|south", f"row: {found} is not the job beside its new crew")


@case("wrong", "SQL-173")
def update_from_a_named_union_passes_a_changed_row_over(f):
    """A UNION ALL in WITH is run again for a row that changed while it was waited for, as one in FROM is."""
    node = f.add("node")
    node.run(["CREATE TABLE crews (id int PRIMARY KEY, name text)", "INSERT INTO crews VALUES (1, 'north'), (2, 'south')",
              "CREATE TABLE guests (LIKE crews)", "CREATE TABLE jobs (id int PRIMARY KEY, crew int, name text)", "INSERT INTO jobs VALUES (1, 1)"])
    found = after_waiting(f, node, "UPDATE jobs SET crew = 2", """WITH c AS (TABLE crews UNION ALL TABLE guests)
                                                                  UPDATE jobs SET name = c.name FROM c WHERE c.id = crew RETURNING jobs.name""")
    f.expect(found == "south", f"rows: {found or 'none'}, not the job with its new crew's name")


@case("wrong", "SQL-174")
def polymorphic_function_has_no_variable_for_its_result(f):
    """PL/pgSQL's `$0`, a variable of a polymorphic function's result type, is refused as unsupported. What the hint suggests works."""
    create = "CREATE FUNCTION same(a anyelement) RETURNS anyelement LANGUAGE plpgsql AS '%s'"
    session(f, (create % "BEGIN $0 := a; RETURN $0; END", "ERROR 0A000"),
            (create % "DECLARE result ALIAS FOR $0; BEGIN RETURN a; END", "ERROR 0A000"),
            create % "DECLARE result $1%TYPE := a; BEGIN RETURN result; /* $0 */ END", ("SELECT same(1), same('$0'::text)", "1|$0"))


@case("wrong", "SQL-175")
def view_over_a_temporary_sequence_is_temporary(f):
    """A view that only calls `nextval` on a temporary sequence is a permanent one."""
    session(f, "CREATE TEMP SEQUENCE numbers", "BEGIN", "CREATE VIEW next AS SELECT nextval('numbers')",
            ("SELECT relpersistence FROM pg_class WHERE relname = 'next'", "p"), "ROLLBACK")


@case("wrong", "SQL-200")
def default_draws_from_another_nodes_temporary_sequence(f):
    """A default or a view that names a temporary sequence reaches a peer, where it has nothing to do with a session's own one."""
    # The sum hides the dependency, which would be refused. Earlier releases stored such defaults.
    depot, tablet = f.pair("CREATE TEMP SEQUENCE numbers; DO $$BEGIN "
                           "EXECUTE format('CREATE TABLE jobs (id int DEFAULT nextval(%s + 0))', 'numbers'::regclass::oid); END$$")
    with connect(tablet.port) as conn:
        script(f, conn, "CREATE TEMP SEQUENCE mine")
        found = outcome(conn, "INSERT INTO jobs DEFAULT VALUES RETURNING id")
        f.expect(found != "1", "default: it drew from the tablet's sequence")
        script(f, conn, ("DROP SEQUENCE mine", "DROP SEQUENCE"))


@case("wrong", "SQL-201")
def view_outlasts_its_temporary_sequence(f):
    """A permanent definition that calls `nextval` on a temporary sequence would fail on every other node, so it cannot be committed."""
    session(f, "CREATE TEMP SEQUENCE numbers", "CREATE TABLE jobs AS SELECT 'tamp' AS name",
            ("CREATE VIEW next AS SELECT nextval('numbers')", "ERROR 0A000"), ("CREATE FUNCTION next() RETURNS bigint RETURN nextval('numbers')", "ERROR 0A000"),
            ("ALTER TABLE jobs ADD id int DEFAULT nextval('numbers')", "ERROR 0A000"), ("SELECT to_regclass('next') IS NULL", "t"),
            "CREATE TEMP VIEW next AS SELECT nextval('numbers')",
            "BEGIN", "ALTER TABLE jobs ADD id int DEFAULT nextval('numbers')", "ALTER TABLE jobs ALTER id DROP DEFAULT", ("COMMIT", "COMMIT"))


@case("wrong", "SQL-143")
def cascade_spares_another_sessions_temporary_view(f):
    """DROP ... CASCADE drops the temporary views of other sessions too."""
    node = f.add("node")
    with connect(node.port) as owner, connect(node.port) as other:
        script(f, owner, "CREATE TABLE jobs (id int PRIMARY KEY)", "CREATE TEMP VIEW mine AS TABLE jobs", "CREATE TEMP VIEW above AS TABLE mine",
               "CREATE TEMP VIEW apart AS SELECT 1")
        script(f, other, "DROP TABLE jobs CASCADE")
        script(f, owner, ("CREATE TEMP VIEW mine AS SELECT 1", "CREATE VIEW"), ("TABLE above", "ERROR 42P01"), ("TABLE apart", "1"))


@case("wrong", "SQL-162")
def for_update_of_a_sorted_view_keeps_its_old_partner(f):
    """PostgreSQL locks the rows of a view with ORDER BY before it joins them, so a row that has changed meanwhile finds its new partner."""
    node = f.add("node")
    node.run(["CREATE TABLE crews (id int PRIMARY KEY, name text)", "INSERT INTO crews VALUES (1, 'north'), (2, 'south')",
              "CREATE TABLE jobs (id int PRIMARY KEY, crew int)", "INSERT INTO jobs VALUES (1, 1)", "CREATE VIEW sorted AS SELECT * FROM jobs ORDER BY id"])
    query = "SELECT coalesce((SELECT c.name FROM sorted j JOIN crews c ON c.id = j.crew FOR UPDATE OF j), 'nobody')"
    found = after_waiting(f, node, "UPDATE jobs SET crew = 2", query)
    f.expect(found == "south", f"row: the job is given to {found}")


@case("wrong", "SQL-221")
def for_update_of_a_sorted_view_locks_rows_that_where_rules_out(f):
    """A join has a volatile condition. PostgreSQL still tests WHERE before it locks the rows of a view with ORDER BY."""
    node = f.add("node")
    node.run(["CREATE TABLE crews AS SELECT 1 AS id", "CREATE TABLE jobs (id int PRIMARY KEY, crew int)", "INSERT INTO jobs VALUES (1, 1), (2, 1)",
              "CREATE VIEW sorted AS SELECT * FROM jobs ORDER BY id"])
    with connect(node.port) as holder, connect(node.port) as conn:
        script(f, holder, "BEGIN", "SELECT FROM jobs WHERE id = 1 FOR UPDATE")
        script(f, conn, ("SELECT j.id FROM sorted j JOIN crews c ON c.id = j.crew AND random() < 2 WHERE j.id = 2 FOR UPDATE OF j NOWAIT", "2"))
        for rest in ["LEFT JOIN crews c ON c.id = j.crew AND random() < 2 WHERE j.id = 2", "JOIN abs(2) v (id) ON v.id = j.id",
                     "CROSS JOIN LATERAL (SELECT j.id + 1) v (n) WHERE v.n = 3"]:
            script(f, conn, (f"SELECT j.id FROM sorted j {rest} FOR UPDATE OF j NOWAIT", "2"))


STATUSES = ["CREATE TABLE statuses (id int PRIMARY KEY, name text)",
            "CREATE FUNCTION status_id(text) RETURNS int STABLE LANGUAGE sql AS 'SELECT id FROM statuses WHERE name = $1'"]
FILL = "INSERT INTO statuses VALUES (1, 'open'), (2, 'closed')"


@case("loss", "SQL-2")
def migration_with_a_stable_lookup_stores_nulls(f):
    """A STABLE function in ALTER TABLE sees the rows that the transaction's last statement wrote."""
    convert = "ALTER TABLE defects ALTER status TYPE int USING status_id(status)"
    converted = ("SELECT id, status FROM defects ORDER BY id", "1|1;2|2")
    session(f, *STATUSES, "CREATE TABLE defects (id int PRIMARY KEY, status text)",
            "INSERT INTO defects VALUES (1, 'open'), (2, 'closed')",
            # With any query in between, it works.
            "BEGIN", FILL, "SELECT 1", convert, converted, "ROLLBACK",
            "BEGIN", FILL, convert, "COMMIT", converted,
            "BEGIN", "INSERT INTO statuses VALUES (3, 'new')", "ALTER TABLE defects ADD next int DEFAULT status_id('new')", "COMMIT",
            ("SELECT next FROM defects", "3;3"))


@case("wrong", "SQL-2")
def stable_function_reads_another_statements_snapshot(f):
    """A STABLE function sees its own statement's snapshot in COPY, in EXECUTE's arguments and in a held cursor."""
    with connect(f.add("node").port) as conn:
        script(f, conn, *STATUSES, "CREATE TABLE defects (id int, status int DEFAULT status_id('open'))", "BEGIN", FILL)
        copy_in(conn, "COPY defects (id) FROM STDIN", "1\n")
        script(f, conn, ("SELECT status FROM defects", "1"), "ROLLBACK",
               "PREPARE echo (int) AS SELECT $1", "BEGIN", FILL, ("EXECUTE echo (status_id('open'))", "1"), "COMMIT",
               "BEGIN", "DECLARE held CURSOR WITH HOLD FOR SELECT id, status_id(name) FROM statuses ORDER BY id",
               "UPDATE statuses SET id = id + 10", "SELECT 1", "COMMIT", ("FETCH ALL FROM held", "1|1;2|2"))


@case("loss", "SQL-9")
def copy_of_a_file_with_cr_line_ends_loads_nothing(f):
    """COPY reads a file whose lines end in a bare CR, or refuses it. It does not report success for less."""
    with connect(f.add("node").port) as conn:
        script(f, conn, "CREATE TABLE pairs (a text, b text)", "CREATE TABLE codes (a text)")
        for table, options, data, rows in [("pairs", "(FORMAT csv, HEADER)", "a,b\r1,2\r3,4\r", "2"), ("codes", "", "1\r2\r3\r", "3")]:
            try:
                copy_in(conn, f"COPY {table} FROM STDIN {options}", data)
            except psycopg.Error:
                continue
            script(f, conn, (f"SELECT count(*) FROM {table}", rows))


@case("loss", "SQL-9")
def copy_takes_its_line_end_from_the_first_line(f):
    """COPY reads LF, CR and CRLF, however the data is cut into pieces, and refuses a file that mixes them."""
    def load(options, pieces):
        script(f, conn, "TRUNCATE codes")
        try:
            with conn.cursor().copy(f"COPY codes FROM STDIN {options}") as copy:
                for piece in pieces:
                    copy.write(piece)
        except psycopg.Error as error:
            return error.sqlstate
        return outcome(conn, "SELECT a FROM codes ORDER BY a")

    with connect(f.add("node").port) as conn:
        script(f, conn, "CREATE TABLE codes (a text)")
        for options, data, wanted in [("", "1\r2\r", "1;2"), ("", "1\r\n2\r\n", "1;2"), ("", "1\r2", "1;2"), ("", "1\r\\.\r", "1"),
                                      ("(FORMAT csv)", '"1\n"\r"2\r"\r', "1\n;2\r"), ("", "1\n2\r3\n", "22P04"),
                                      ("(FORMAT csv)", "1\r2\n3\r", "22P04"), ("(FORMAT csv)", "1\r\n2\r3\r\n", "22P04")]:
            for pieces in [data], list(data):
                f.expect((found := load(options, pieces)) == wanted, f"{pieces!r}: got {found!r}, not {wanted!r}")


@case("crash", "SQL-4")
def small_groups_escape_the_memory_limit(f):
    """What string_agg, array_agg and json_agg keep is counted, also in groups of fewer than 32 rows."""
    query = "SELECT count(s) FROM (SELECT {}(repeat('x', 1000) || i{}) s FROM generate_series(1, 1300000) i GROUP BY i / {}) q".format
    stays_small(f, "groups-of-32", query("array_agg", "", 32))
    stays_small(f, "groups-of-20", query("array_agg", "", 20))
    stays_small(f, "texts-of-20", query("string_agg", ", ','", 20))
    stays_small(f, "greatest-of-1", query("max", "", 1))


@case("crash", "SQL-5")
def window_arguments_escape_the_memory_limit(f):
    """The values that a window function is given are counted, or large ones stay unloaded."""
    photos = ["CREATE TABLE photos (id int PRIMARY KEY, image bytea)",
              "INSERT INTO photos SELECT i, (i || repeat('x', 1000000))::bytea FROM generate_series(1, 100) i"]
    # Each of the 100 is used 13 times, which spares the case 1.3 GB of disk.
    stays_small(f, "photos", "SELECT count(previous) FROM (SELECT lag(image) OVER (ORDER BY i, id) previous "
                             "FROM photos, generate_series(1, 13) i) q", photos)
    stays_small(f, "texts", "SELECT max(n) FROM (SELECT count(repeat('x', 3000) || i) OVER () n FROM generate_series(1, 450000) i) q")


@case("crash", "SQL-14")
def short_statements_double_in_the_binder(f):
    """A statement of under 2 kB cannot take all memory by having the binder copy its parts again and again."""
    table = ["CREATE TABLE t (b bool, n int)"]
    stays_small(f, "row-comparisons", "SELECT " + "((" * 40 + "b" + ", 1) < (b, 2))" * 40 + " FROM t", table)
    stays_small(f, "row-lists", "SELECT " + "((" * 30 + "b" + ", 1) IN ((b, 1), (b, 2)))" * 30 + " FROM t", table)
    views = ["CREATE VIEW v0 AS SELECT n FROM t"] + [f"CREATE VIEW v{i} AS SELECT n + n AS n FROM v{i - 1}" for i in range(1, 40)]
    stays_small(f, "written-views", "DELETE FROM v39 WHERE n = 0", table + views)
    stays_small(f, "named-windows", "SELECT " + "(SELECT sum(1) OVER w + count(*) OVER w WINDOW w AS (ORDER BY " * 25 + "n" + "))" * 25
                + " FROM t", table)


@case("crash", "SQL-15")
def other_buffers_escape_the_memory_limit(f):
    """An index scan's ranges, a row that is being sent, RAISE's message and json_populate_recordset's rows are counted."""
    stays_small(f, "index-ranges", "SELECT * FROM t WHERE a = ANY (ARRAY(SELECT generate_series(1, 1000000))) AND b = repeat('x', 2000)",
                ["CREATE TABLE t (a int, b text)", "CREATE INDEX ON t (a, b)", "INSERT INTO t SELECT i, i FROM generate_series(1, 5000) i"])
    stays_small(f, "wide-row", "SELECT " + ", ".join(["x"] * 1600) + " FROM (SELECT repeat('x', 5000000) || random() AS x) q")
    stays_small(f, "raise", "DO $$ DECLARE x text := repeat('x', 30000000); BEGIN RAISE '" + "% " * 200 + "'" + ", x" * 200 + "; END $$")
    stays_small(f, "populate", "SELECT count(*) FROM json_populate_recordset(NULL::t, ('[' || repeat('{},', 300000) || '{}]')::json)",
                ["CREATE TABLE t (" + ", ".join(f"a{i} text" for i in range(1500)) + ")"])


@case("stuck", "SQL-6")
def lock_timeout_set_in_a_function_is_ignored(f):
    """lock_timeout holds from the moment that a DO block or a function's SET clause sets it."""
    node = f.add("node")
    node.run(["CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)",
              "CREATE FUNCTION touch() RETURNS void LANGUAGE sql SET lock_timeout = '200ms' AS 'UPDATE t SET id = 3'"])
    with connect(node.port) as holder, connect(node.port) as other:
        script(f, holder, "BEGIN", "UPDATE t SET id = 2")
        # The statement's time-out (57014) only keeps the case from waiting for ever.
        script(f, other, "SET statement_timeout = '5s'",
               ("SET LOCAL lock_timeout = '200ms'; ALTER TABLE t ADD note text", "ERROR 55P03"),
               ("DO $$ BEGIN SET LOCAL lock_timeout = '200ms'; ALTER TABLE t ADD note text; END $$", "ERROR 55P03"),
               ("SELECT touch()", "ERROR 55P03"))


@case("stuck", "SQL-23")
def some_functions_ignore_statement_timeout(f):
    """A statement with a time-out of one second has ended after ten seconds of CPU time."""
    numbers = "(SELECT jsonb_agg(i{}) FROM generate_series(1, 300000) i)".format
    keys = "(SELECT array_agg((-i)::text) FROM generate_series(1, 300000) i)"
    for name, sql in [("contains", f"SELECT {numbers('')} @> {numbers(' + 0')}"),
                      ("has-any", f"SELECT {numbers('::text')} ?| {keys}"),
                      ("without", f"SELECT {numbers('::text')} - {keys} IS NULL"),
                      ("position", "SELECT position((repeat('a', 300000) || 'b')::bytea IN repeat('a', 9000000)::bytea)"),
                      ("btrim", "SELECT length(btrim(repeat('a', 3000000)::bytea, (repeat('b', 3000000) || 'a')::bytea))")]:
        node = f.add(name)
        with connect(node.port) as conn:
            script(f, conn, "SET statement_timeout = '1s'")
            found, cpu = [], node.usage()[0]
            thread = threading.Thread(target=lambda: found.append(outcome(conn, sql)))
            thread.start()
            until(lambda: found or node.usage()[0] > cpu + 10, 120)
            f.expect(found, f"time-out of {name}: still running after {node.usage()[0] - cpu:.0f} s of CPU time")
            node.kill()
            thread.join()


@case("wrong", "SQL-7")
def procedure_out_parameter_keeps_the_callers_value(f):
    """An OUT parameter of a procedure starts as NULL, whatever the caller's variable holds."""
    session(f, "CREATE TABLE seen (id int, problem text)",
            """CREATE PROCEDURE inspect (id int, OUT problem text) LANGUAGE plpgsql
               AS $$ BEGIN IF id = 1 THEN problem := 'cracked'; END IF; END $$""",
            """DO $$ DECLARE p text; BEGIN FOR i IN 1..2 LOOP CALL inspect(i, p); INSERT INTO seen VALUES (i, p); END LOOP; END $$""",
            ("SELECT * FROM seen ORDER BY id", "1|cracked;2|NULL"),
            ("CALL inspect(2, 'anything')", "NULL"))


def block(declarations, body):
    """A PL/pgSQL body that returns a text, as a query."""
    return (f"CREATE OR REPLACE FUNCTION block() RETURNS text LANGUAGE plpgsql AS $$ DECLARE {declarations} BEGIN {body} END $$;"
            "SELECT block()")


@case("wrong", "SQL-10")
def plpgsql_counts_and_loop_variables_are_wrong(f):
    """ROW_COUNT counts CREATE TABLE AS, EXECUTE ... INTO runs its statement to the end, and an empty FOR clears its variable."""
    session(f, "CREATE TABLE t AS SELECT generate_series(1, 5) AS id", "CREATE TABLE log (id int)",
            "CREATE FUNCTION logged(int) RETURNS int LANGUAGE sql AS 'INSERT INTO log VALUES ($1) RETURNING id'",
            (block("n int;", "CREATE TEMP TABLE work AS SELECT * FROM t; GET DIAGNOSTICS n = ROW_COUNT; RETURN n;"), "5"),
            (block("n int;", "EXECUTE 'UPDATE t SET id = id RETURNING id' INTO n; GET DIAGNOSTICS n = ROW_COUNT; RETURN n;"), "5"),
            (block("n int;", "EXECUTE 'SELECT logged(id) FROM t' INTO n; RETURN (SELECT count(*) FROM log);"), "5"),
            (block("n int := 9;", "FOR n IN SELECT id FROM t WHERE id > 5 LOOP END LOOP; RETURN n;"), "NULL"))


@case("wrong", "SQL-11")
def sql_function_keeps_its_first_reading_of_a_literal(f):
    """A function in SQL reads 'now', 'today' and local times anew for each statement that calls it."""
    session(f, "CREATE FUNCTION stamp() RETURNS timestamptz STABLE LANGUAGE sql AS $$ SELECT 'now'::timestamptz $$",
            "CREATE FUNCTION day() RETURNS date STABLE LANGUAGE sql AS $$ SELECT 'today'::date $$",
            "CREATE FUNCTION opening() RETURNS timestamptz STABLE LANGUAGE sql AS $$ SELECT '2024-01-01 00:00'::timestamptz $$",
            "SET TIME ZONE 'Etc/GMT+12'", "SELECT stamp(), day(), opening()", "SELECT pg_sleep(0.01)",
            ("SELECT stamp() = now()", "t"),
            # It is always another day there, which stands in for waiting until midnight.
            "SET TIME ZONE 'Etc/GMT-14'", ("SELECT day() = current_date", "t"), ("SELECT opening()", "2024-01-01 00:00:00+14"))


@case("wrong", "SQL-13")
def union_of_rows_takes_the_first_rows_fields(f):
    """Anonymous rows keep their own field names and values in UNION ALL and VALUES."""
    session(f, ("""SELECT to_json(x) FROM (SELECT a AS x FROM (SELECT 1 AS id, 'crack' AS kind) a
                                 UNION ALL SELECT b FROM (SELECT 2.5 AS mm, 'gauge' AS tool) b) q""",
                '{"id":1,"kind":"crack"};{"mm":2.5,"tool":"gauge"}'),
            ("SELECT x FROM (VALUES (ROW(date '2024-01-01')), (ROW(timestamp '2024-01-01 10:30'))) v (x)",
             '(2024-01-01);("2024-01-01 10:30:00")'),
            "CREATE TABLE pairs AS SELECT 1 AS a, 2 AS b",
            ("SELECT count(*) FROM pairs WHERE pairs = ROW(1, 2.4)", "ERROR 42804"))


@case("wrong", "SQL-12")
def guarded_expressions_are_evaluated_anyway(f):
    """A window aggregate's FILTER guards its argument, lag's default is lazy, and EXISTS ignores its select list."""
    session(f, "CREATE TABLE t (id int, n int, s text)", "INSERT INTO t VALUES (1, 0, 'n/a'), (2, 2, '5'), (3, 4, '7')",
            ("SELECT sum(s::int) FILTER (WHERE s ~ '^[0-9]+$') OVER (ORDER BY id) FROM t ORDER BY id", "NULL;5;12"),
            ("SELECT sum(8 / n) FILTER (WHERE n <> 0) OVER () FROM t", "6;6;6"),
            ("SELECT lag(n, 1, 8 / n) OVER (ORDER BY id DESC) FROM t ORDER BY id", "2;4;2"),
            ("SELECT EXISTS (SELECT 8 / n FROM t ORDER BY 1)", "t"))


@case("wrong", "SQL-21")
def volatile_window_key_is_evaluated_twice(f):
    """A window's partitions and peers are those of the values that its rows were sorted by."""
    session(f, ("""SELECT count(*) FROM (SELECT row_number() OVER (PARTITION BY floor(random() * 2)) AS n
                                         FROM generate_series(1, 1000)) q WHERE n = 1""", "2"),
            ("SELECT max(r) FROM (SELECT dense_rank() OVER (ORDER BY floor(random() * 2)) AS r FROM generate_series(1, 1000)) q", "2"))


@case("wrong", "SQL-17")
def cascade_skips_a_key_that_is_only_respelled(f):
    """ON UPDATE CASCADE passes on a new key that compares equal to the old, as a change of case in a citext does."""
    session(f, "CREATE EXTENSION citext", "CREATE TABLE people (name citext PRIMARY KEY)",
            "CREATE TABLE shifts (name citext REFERENCES people ON UPDATE CASCADE)",
            "INSERT INTO people VALUES ('smith')", "INSERT INTO shifts VALUES ('smith')", "UPDATE people SET name = 'Smith'",
            ("SELECT name FROM shifts", "Smith"))


@case("wrong", "SQL-16")
def triggers_that_do_not_fire(f):
    """UPDATE OF a generated column fires, and an AFTER trigger's WHEN is judged as each row is written."""
    session(f, "CREATE TABLE log (name text)",
            "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (tg_name); RETURN NULL; END $$",
            "CREATE TABLE lines (qty int, total int GENERATED ALWAYS AS (qty * 2) STORED)", "INSERT INTO lines VALUES (1)",
            "CREATE TRIGGER total AFTER UPDATE OF total ON lines FOR EACH ROW EXECUTE FUNCTION note()",
            "UPDATE lines SET qty = 5", ("SELECT count(*) FROM log WHERE name = 'total'", "1"),
            "CREATE FUNCTION how_many() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM lines'",
            "CREATE TRIGGER third AFTER INSERT ON lines FOR EACH ROW WHEN (how_many() = 3) EXECUTE FUNCTION note()",
            "INSERT INTO lines SELECT generate_series(1, 4)", ("SELECT count(*) FROM log WHERE name = 'third'", "1"))


@case("wrong", "SQL-18")
def values_that_must_be_refused_are_stored(f):
    """Domains are checked in a function's composite result and in an array literal, and nothing is rounded or cut to fit."""
    session(f, "CREATE TYPE pair AS (low int, high int)", "CREATE DOMAIN span AS pair CHECK ((VALUE).low < (VALUE).high)",
            "CREATE DOMAIN present AS int NOT NULL", "CREATE TABLE t (s span, a present[])",
            "CREATE FUNCTION make(int, int) RETURNS span LANGUAGE plpgsql AS $$ BEGIN RETURN ROW($1, $2); END $$",
            ("INSERT INTO t (s) VALUES (make(2, 1))", "ERROR 23514"),
            ("INSERT INTO t (a) VALUES ('{1,NULL}')", "ERROR 23502"),
            "CREATE FUNCTION widths() RETURNS TABLE (mm int) LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT 1435.6; END $$",
            ("SELECT * FROM widths()", "ERROR 42804"),
            ("SELECT to_number('4959557.34', '990.00')", "ERROR 22003"))


@case("wrong", "SQL-20")
def settings_end_up_with_other_values(f):
    """RESET ALL keeps the role, a time zone's interval keeps its unit, and SET outlasts a function's own SET clause."""
    session(f, "CREATE ROLE report", "SET ROLE report", "RESET ALL", ("SELECT current_user", "report"), "RESET ROLE", "DROP ROLE report",
            "SET TIME ZONE INTERVAL '5' HOUR", ("SELECT timestamptz '2024-07-01 00:00Z'", "2024-07-01 05:00:00+05"),
            "SET TIME ZONE 'UTC'",
            """CREATE FUNCTION go() RETURNS void LANGUAGE plpgsql SET timezone = 'Asia/Tokyo'
               AS $$ BEGIN SET timezone = 'Europe/Paris'; END $$""",
            "BEGIN", "SELECT go()", ("SHOW timezone", "Europe/Paris"), "ROLLBACK",
            "BEGIN", "SET LOCAL app.crew = '7'", "COMMIT", ("SELECT current_setting('app.crew') = ''", "t"))


@case("wrong", "SQL-19")
def lock_table_on_a_view_locks_no_table(f):
    """LOCK TABLE on a view also locks the tables that it reads."""
    node = f.add("node")
    node.run(["CREATE TABLE t (id int)", "CREATE VIEW v AS SELECT * FROM t"])
    with connect(node.port) as holder, connect(node.port) as other:
        script(f, holder, "BEGIN", "LOCK TABLE v IN EXCLUSIVE MODE")
        script(f, other, "SET lock_timeout = '200ms'", ("INSERT INTO t VALUES (1)", "ERROR 55P03"))


@case("crash", "SQL-22")
def two_catalogs_panic(f):
    """pg_authid and pg_statio_user_tables can be read."""
    node = f.add("node")
    node.run(["CREATE TABLE t (id int)"])
    for name in "pg_authid", "pg_statio_user_tables":
        found = answer(node, f"SELECT * FROM {name}")
        f.expect(isinstance(found, list), f"{name}: {found}")


@case("wrong", "SQL-24")
def empty_query_and_finished_portal(f):
    """An empty Query commits what an Execute without Sync began, and a portal that has run does not claim to run again."""
    def exchange(*messages):
        wire.sendall(b"".join(kind + (len(body) + 4).to_bytes(4, "big") + body for kind, body in messages))
        kinds = b""
        while not kinds.endswith(b"Z"):
            kinds += replies.read(1)
            replies.read(int.from_bytes(replies.read(4), "big") - 4)
        return kinds.decode()

    node = f.add("node")
    node.run(["CREATE TABLE t (id int)"])
    plain = dict(host="127.0.0.1", port=node.port, user="siding", dbname="siding", password=PASSWORD, sslmode="disable")
    with psycopg.connect(**plain) as conn, socket.socket(fileno=os.dup(conn.pgconn.socket)) as wire:
        wire.settimeout(60)
        replies = wire.makefile("rb")
        execute = (b"E", bytes(5))
        insert = [(b"P", b"\0INSERT INTO t VALUES (1)\0\0\0"), (b"B", bytes(8)), execute]
        f.expect((got := exchange(*insert, (b"Q", b"\0"))) == "12CIZ", f"the empty query gave {got}")
        f.expect((got := node.one("SELECT count(*) FROM t")) == 1, f"committed: {got} rows")
        f.expect((got := exchange(*insert, execute, (b"S", b""))) == "12CEZ", f"the second Execute gave {got}")
        replies.close()


@case("wrong", "SQL-14")
def large_view_can_be_read(f):
    """A view's own text does not count as a copy, so a view that could be created can be read."""
    rows = ",".join(f"({i},1,2,3,4,5,6,7)" for i in range(40_000))
    session(f, f"CREATE VIEW listed AS VALUES {rows}", ("SELECT count(*) FROM listed", "40000"))


@case("wrong", "SQL-14")
def long_list_for_a_large_row_is_refused(f):
    """A row of some hundred parts can be looked for in a list of thousands."""
    branches = " ".join(f"WHEN b = {i} THEN {i}" for i in range(50))
    pairs = ",".join(f"({i},1)" for i in range(3000))
    session(f, "CREATE TABLE t AS SELECT 1 AS a, 2 AS b", (f"SELECT count(*) FROM t WHERE (CASE {branches} END, a) IN ({pairs})", "1"))


@case("wrong", "ENGINE-6")
def large_view_column_is_computed_early(f):
    """A view's column of over 200 parts does not fail on a row for which nothing reads it."""
    branches = " ".join(f"WHEN kind = {i} THEN value::int" for i in range(100))
    session(f, "CREATE TABLE answers AS SELECT 1 AS kind, 'fine'::text AS value",
            f"CREATE VIEW numbers AS SELECT kind, CASE {branches} END AS number FROM answers",
            ("SELECT CASE WHEN kind = 0 THEN number END FROM numbers", "NULL"))


@case("wrong", "SQL-13")
def unlike_anonymous_rows_are_told_apart(f):
    """DISTINCT and ORDER BY fail when they compare anonymous rows whose fields have different types."""
    rows = "(VALUES (ROW(1, 2.0)), (ROW(1, 2))) v"
    session(f, (f"SELECT DISTINCT * FROM {rows}", "ERROR 42804"), (f"SELECT * FROM {rows} ORDER BY 1", "ERROR 42804"))


@case("wrong", "SQL-13")
def unlike_anonymous_rows_are_refused(f):
    """Anonymous rows whose fields have different types can be mixed for as long as those fields are not compared or read."""
    session(f, ("SELECT ROW(1, 2) UNION SELECT ROW(2, 2.5) ORDER BY 1", "(1,2);(2,2.5)"),
            ("SELECT (r).f1 FROM (SELECT ROW(1, 2) AS r UNION ALL SELECT ROW(2, 2.5)) s", "1;2"),
            ("WITH RECURSIVE r (n, p) AS (SELECT 1, ROW(2) UNION ALL SELECT 2, ROW(2.5) FROM r WHERE n = 1) SELECT p FROM r", "(2);(2.5)"))


@case("wrong", "SQL-24")
def tables_in_use_differ_at_the_edges(f):
    """A running query uses the tables under its views, and not those of a branch that a constant rules out."""
    session(f, "CREATE TABLE t AS SELECT 1 AS id", "CREATE VIEW v AS SELECT * FROM t",
            "CREATE FUNCTION empty() RETURNS int LANGUAGE plpgsql AS $$ BEGIN TRUNCATE t; RETURN 1; END $$",
            ("SELECT empty() FROM v", "ERROR 55006"),
            ("SELECT empty() WHERE true OR EXISTS (SELECT FROM t)", "1"))


@case("wrong", "SQL-27")
def msk_in_the_hour_that_moscow_skipped(f):
    """MSK has PostgreSQL's offset in the hour that Moscow skipped in 2011."""
    session(f, "SET TIME ZONE 'UTC'", ("SELECT timestamptz '2011-03-27 02:30 MSK'", "2011-03-26 22:30:00+00"))


@case("wrong", "SQL-33")
def back_reference_to_an_empty_group_matches(f):
    """A back reference to a group that matched no text behaves as in PostgreSQL."""
    session(f, (r"SELECT 'a' ~ '($)*\1'", "f"), (r"SELECT 'a' ~ '$()|^\1'", "f"))


# 320 MB of text, of which a statement may keep 160.
DOCUMENTS = "CREATE VIEW documents AS SELECT id, body FROM generate_series(1, 100000) id, unnest(ARRAY[repeat(md5(id::text), 100)]) body"


@case("wrong", "SQL-34")
def report_over_a_view_of_documents_runs_out_of_memory(f):
    """A hash table, a window and an IN keep the number that a view reads from a document, and not the document."""
    with connect(f.add("node", flags=SMALL).port) as conn:
        script(f, conn, DOCUMENTS, "CREATE VIEW sizes AS SELECT id, length(body) AS size FROM documents",
               ("SELECT sum(a.size + b.size) FROM sizes a FULL JOIN sizes b USING (id)", "640000000"),
               ("SELECT max(total) FROM (SELECT sum(size) OVER () AS total FROM sizes) s", "320000000"),
               ("SELECT count(*) FROM generate_series(3199, 3201) i WHERE i NOT IN (SELECT size FROM sizes)", "2"))


@case("wrong", "SQL-34")
def view_that_passes_large_values_on_loads_none(f):
    """A column that only passes a large value on does not load it below a window."""
    with connect(f.add("node", flags=SMALL).port) as conn:
        script(f, conn, "CREATE TABLE scans (id int, body text)",
               *[f"INSERT INTO scans SELECT i, repeat(md5(i::text), 32768) FROM generate_series({i}, {i + 24}) i" for i in range(0, 200, 25)],
               "CREATE VIEW bodies AS SELECT id, coalesce(body, '') AS body FROM scans",
               ("SELECT count(*) FROM (SELECT body, count(*) OVER () AS n FROM bodies) s WHERE octet_length(body) > n", "200"))


@case("wrong", "SQL-34")
def own_function_in_a_view_of_documents_runs_out_of_memory(f):
    """The same where the view reads the document with a function of the user's."""
    with connect(f.add("node", flags=SMALL).port) as conn:
        script(f, conn, DOCUMENTS, "CREATE FUNCTION size(text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN length($1); END'",
               "CREATE VIEW sizes AS SELECT id, size(body) FROM documents",
               ("SELECT max(total) FROM (SELECT sum(size) OVER () AS total FROM sizes) s", "320000000"))


@case("wrong", "SQL-34")
def subquery_or_lock_beside_a_view_of_documents_runs_out_of_memory(f):
    """The same where the view reads the document with a subquery, or the query locks rows of another table."""
    with connect(f.add("node", flags=SMALL).port) as conn:
        script(f, conn, DOCUMENTS, "CREATE TABLE bands AS SELECT 3200 AS size, 2 AS band",
               "CREATE VIEW sizes AS WITH b AS MATERIALIZED (SELECT * FROM bands) "
               "SELECT id, length(body) AS size, (SELECT band FROM b WHERE size = length(body)) FROM documents",
               ("SELECT max(total) FROM (SELECT sum(band) OVER () AS total FROM sizes) s", "200000"),
               "CREATE TABLE jobs AS SELECT generate_series(1, 2000) AS id",
               ("SELECT sum(size) FROM (SELECT size FROM jobs LEFT JOIN sizes USING (id) ORDER BY size FOR UPDATE OF jobs) s", "6400000"))


@case("wrong", "SQL-35")
def ntile_that_starts_with_null(f):
    """ntile takes its number of buckets from the first row that has one."""
    session(f, ("SELECT ntile(nullif(i, 1)) OVER (ORDER BY i) FROM generate_series(1, 5) i", "NULL;1;1;1;2"))


@case("wrong", "SQL-36")
def volatile_argument_and_order_of_an_aggregate_differ(f):
    """An aggregate that is ordered by its own volatile argument evaluates that once for each row."""
    session(f, "CREATE SEQUENCE s", ("SELECT array_agg(nextval('s') ORDER BY nextval('s')) FROM generate_series(1, 3)", "{1,2,3}"))


@case("wrong", "SQL-2")
def stable_function_in_a_suspended_portal_and_at_bind(f):
    """A stable function sees its portal's snapshot after the portal was suspended, and a new one in a domain's check at Bind."""
    def exchange(*messages):
        wire.sendall(b"".join(kind + (len(body) + 4).to_bytes(4, "big") + body for kind, body in [*messages, (b"S", b"")]))
        values = []
        while True:
            kind, length = replies.read(1), int.from_bytes(replies.read(4), "big")
            body = replies.read(length - 4)
            if kind in (b"Z", b""):
                return values
            if kind in (b"D", b"E"):
                values.append(body[6:].decode())

    node = f.add("node")
    node.run(["CREATE TABLE t AS SELECT 1 AS id",
              "CREATE FUNCTION rows() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t); END'",
              "CREATE DOMAIN current_count AS int CHECK (VALUE = rows())"])
    plain = dict(host="127.0.0.1", port=node.port, user="siding", dbname="siding", password=PASSWORD, sslmode="disable")
    with psycopg.connect(**plain, autocommit=True) as conn, socket.socket(fileno=os.dup(conn.pgconn.socket)) as wire:
        script(f, conn, "BEGIN")
        wire.settimeout(60)
        replies = wire.makefile("rb")
        one_row = (b"E", b"p\0" + (1).to_bytes(4, "big"))
        got = exchange((b"P", b"\0SELECT rows() FROM generate_series(1, 3)\0\0\0"), (b"B", b"p\0" + bytes(7)), one_row)
        for count in b"2", b"3":
            node.run(["INSERT INTO t VALUES (1)"])
            bind = (b"B", bytes(4) + b"\0\1" + (1).to_bytes(4, "big") + count + bytes(2))
            got += exchange((b"P", b"\0SELECT $1::current_count\0\0\0"), bind, (b"E", bytes(5)), one_row)
        f.expect(got == ["1", "2", "1", "3", "1"], f"snapshots: {got}")
        replies.close()


@case("wrong", "ENGINE-6")
def large_view_column_that_is_used_often_is_computed_early(f):
    """A view's column of thousands of parts does not fail on a row for which nothing reads it, however often it is named."""
    branches = " ".join(f"WHEN kind = {i} THEN value::int" for i in range(1000))
    total = " + ".join(["number"] * 10)
    session(f, "CREATE TABLE answers AS SELECT 1 AS kind, 'fine'::text AS value",
            f"CREATE VIEW numbers AS SELECT kind, CASE {branches} END AS number FROM answers",
            (f"SELECT CASE WHEN kind = 0 THEN {total} END FROM numbers", "NULL"))


@case("wrong", "SQL-14")
def wide_view_that_is_read_often_is_refused(f):
    """A view of a thousand computed columns can be read two hundred times in one statement."""
    columns = ", ".join(f"kind + {i} AS c{i}" for i in range(1000))
    reads = " UNION ALL ".join(["SELECT c1 FROM wide"] * 200)
    session(f, "CREATE TABLE answers AS SELECT 1 AS kind", f"CREATE VIEW wide AS SELECT {columns} FROM answers",
            (f"SELECT count(*) FROM ({reads}) s", "200"))


@case("wrong", "ENGINE-6")
def view_column_in_a_correlated_with_query_is_computed_early(f):
    """A view's column that a materialized query of WITH reads does not fail on a row for which that query has no rows."""
    session(f, "CREATE TABLE answers AS SELECT 'text' AS kind, 'fine' AS value",
            "CREATE VIEW numbers AS SELECT kind, value::int AS number FROM answers",
            ("SELECT (WITH n AS MATERIALIZED (SELECT number WHERE kind = 'number') SELECT * FROM n) FROM numbers", "NULL"))


@case("wrong", "SQL-34")
def locking_the_documents_of_a_view_runs_out_of_memory(f):
    """A join keeps the number that a view reads from a document, and not the document, also if its row is then locked."""
    with connect(f.add("node", flags=SMALL).port) as conn:
        script(f, conn, "CREATE TABLE documents (id int, body text)",
               *[f"INSERT INTO documents SELECT i, repeat(md5(i::text), 100) FROM generate_series({i}, {i + 9999}) i"
                 for i in range(0, 70000, 10000)],
               "CREATE VIEW sizes AS SELECT id, length(body) AS size FROM documents",
               ("SELECT sum(size) FROM (SELECT a.size + b.size AS size FROM sizes a JOIN sizes b USING (id) FOR UPDATE) s", "448000000"))


@case("wrong", "SQL-93")
def upsert_does_not_cascade_to_a_child_that_it_inserts(f):
    """An upsert changes a key, and inserts a child of the old key into the same table. The child follows its parent."""
    session(f, "CREATE TABLE parts (id int PRIMARY KEY, parent int REFERENCES parts ON UPDATE CASCADE)", "INSERT INTO parts VALUES (1, NULL)",
            ("INSERT INTO parts VALUES (1, NULL), (2, 1) ON CONFLICT (id) DO UPDATE SET id = 10", "INSERT 0 2"),
            ("TABLE parts ORDER BY id", "2|10;10|NULL"))


@case("wrong", "SQL-94")
def costly_condition_fails_first_under_or_false(f):
    """A cheaper condition guards a cast also if `OR false` follows them, as query builders write."""
    session(f, "CREATE TABLE answers AS SELECT 'fine'::text AS v, 1 AS n",
            ("SELECT count(*) FROM answers WHERE v::int > 5 AND n = 0 OR false", "0"))


def parse(conn, sql):
    """Sends only Parse. Gives the SQLSTATE, or None if it succeeds."""
    state = conn.pgconn.prepare(b"", sql.encode()).error_field(ord("C"))
    return state and state.decode()


@case("wrong", "SQL-95")
def parse_takes_no_snapshot(f):
    """Under REPEATABLE READ, the Parse of a first query fixes what the transaction sees."""
    node = f.add("node")
    with connect(node.port) as conn:
        script(f, conn, "CREATE TABLE answers (n int)", "BEGIN ISOLATION LEVEL REPEATABLE READ")
        f.require(not parse(conn, "SELECT count(*) FROM answers"), "set-up: Parse failed")
        node.run(["INSERT INTO answers VALUES (1)"])
        script(f, conn, ("SELECT count(*) FROM answers", "0"))


@case("wrong", "SQL-95")
def bind_takes_no_snapshot(f):
    """So does a Parse that repeats an earlier one, and the Bind of a statement that an earlier transaction has prepared."""
    node, query = f.add("node"), "SELECT count(*) FROM answers"
    with psycopg.connect(host="127.0.0.1", port=node.port, user="siding", password=PASSWORD, sslmode="disable", autocommit=True) as conn:
        script(f, conn, "CREATE TABLE answers (n int)")
        f.require(not parse(conn, query), "set-up: Parse failed")
        conn.pgconn.prepare(b"total", query.encode())
        script(f, conn, "BEGIN ISOLATION LEVEL SERIALIZABLE")
        f.require(not parse(conn, query), "set-up: Parse failed")
        node.run(["INSERT INTO answers VALUES (1)"])
        script(f, conn, (query, "0"), "COMMIT", "BEGIN ISOLATION LEVEL REPEATABLE READ")
        # No driver sends a Bind without its Execute.
        bind = b"\0total\0" + bytes(6)
        with socket.socket(fileno=os.dup(conn.pgconn.socket)) as raw:
            raw.settimeout(120)
            raw.sendall(b"B" + (4 + len(bind)).to_bytes(4, "big") + bind + b"S\0\0\0\4")
            answers = b""
            while not answers.endswith(b"Z\0\0\0\5T"):
                answers += raw.recv(1000) or b"Z\0\0\0\5T"
        f.require(answers.startswith(b"2"), f"set-up: Bind gets {answers}")
        node.run(["INSERT INTO answers VALUES (2)"])
        script(f, conn, (query, "1"))


def expect_parse_does_not_wait(f, change, *statements):
    node = f.add("node")
    with connect(node.port) as admin, connect(node.port) as conn:
        script(f, admin, "CREATE TABLE answers (n int)", "CREATE VIEW numbers AS TABLE answers", "BEGIN", change)
        script(f, conn, "SET lock_timeout = '100ms'")
        for sql in statements:
            f.expect(not (state := parse(conn, sql)), f"no wait for {sql}: Parse gets {state}")


@case("stuck", "SQL-96")
def parse_waits_for_set_statistics(f):
    """An open transaction has set a column's statistics target, which keeps no reader out."""
    expect_parse_does_not_wait(f, "ALTER TABLE answers ALTER n SET STATISTICS 100", "TABLE answers")


@case("stuck", "SQL-96")
def parse_of_explain_waits_for_a_views_table(f):
    """Under EXPLAIN and DECLARE, a view's tables are locked only when the statement runs."""
    expect_parse_does_not_wait(f, "LOCK answers", "EXPLAIN TABLE numbers", "DECLARE c CURSOR FOR TABLE numbers")


@case("crash", "SQL-83")
def averages_of_long_numbers_escape_the_memory_limit(f):
    """The sums that avg and the variances keep are counted."""
    with connect(f.add("node", flags=SMALL).port) as conn:
        # Every group starts small, since one that starts when memory is short waits on disk.
        query = (
            "SELECT count(s) FROM (SELECT {}(CASE WHEN i > 10000 THEN 1e20000 + i ELSE 0 END) s"
            " FROM generate_series(1, 20000) i GROUP BY mod(i, 10000)) q"
        ).format
        script(f, conn, (query("avg"), "ERROR 53200"), (query("var_samp"), "ERROR 53200"))


@case("stuck", "SQL-84")
def hstore_operators_ignore_statement_timeout(f):
    """Taking many keys from a large hstore takes no quadratic time."""
    node = f.add("node")
    node.run(["CREATE EXTENSION hstore"])
    source = ("(SELECT hstore(array_agg(i::text), array_agg(''::text)) AS h, array_agg((-i)::text) AS keys "
              "FROM generate_series(1, 300000) i) s")
    with connect(node.port) as conn:
        found, cpu = [], node.usage()[0]
        sql = f"SELECT h - keys = h, h - hstore(keys, keys) = h, slice(h, keys) = '' FROM {source}"
        thread = threading.Thread(target=lambda: found.append(outcome(conn, sql)))
        thread.start()
        until(lambda: found or node.usage()[0] > cpu + 30, 300)
        f.expect(found == ["t|t|t"], f"answer: {found} after {node.usage()[0] - cpu:.0f} s of CPU time")
        node.kill()
        thread.join()


def doubling_views(first, step, levels):
    """Views v0, v1 and so on, each of which names the one before twice."""
    return [f"CREATE VIEW v0 AS {first}"] + [f"CREATE VIEW v{i + 1} AS " + step.format(f"v{i}") for i in range(levels)]


@case("crash", "SQL-14")
def wide_views_cannot_double_without_end(f):
    """What lets a wide view be read often does not let views that double take all memory."""
    columns = ", ".join(f"n + {i} AS c{i}" for i in range(1000))
    views = doubling_views(f"SELECT {columns} FROM t", "SELECT c1 FROM {0} UNION ALL SELECT c1 FROM {0}", 5)
    stays_small(f, "wide", " UNION ALL ".join(["SELECT c1 FROM v5"] * 100), ["CREATE TABLE t (n int)"] + views)
    ranks = ", ".join(f"rank() OVER (ORDER BY n + {i}) AS c{i}" for i in range(100))
    stays_small(f, "windows", " UNION ALL ".join(["SELECT c1 FROM ranks"] * 2500),
                ["CREATE TABLE t (n int)", f"CREATE VIEW ranks AS SELECT {ranks} FROM t"])


@case("crash", "SQL-86")
def long_literals_double_in_the_binder(f):
    """A long literal is not copied thousands of times, in a view or in a query that is NOT MATERIALIZED."""
    first, step = f"SELECT '{'x' * 2_000_000}' AS x", "SELECT x FROM {0} UNION ALL SELECT x FROM {0}"
    queries = "".join(f", q{i + 1} AS NOT MATERIALIZED ({step.format(f'q{i}')})" for i in range(11))
    stays_small(f, "with", f"WITH q0 AS NOT MATERIALIZED ({first}){queries} SELECT length(x) FROM q11 LIMIT 1")
    stays_small(f, "views", " UNION ALL ".join(["SELECT length(x) FROM v4"] * 100), doubling_views(first, step, 4))


@case("crash", "SQL-87")
def frames_of_with_queries_escape_the_memory_limit(f):
    """Hundreds of queries of WITH over a wide table stay within the limit, whether or not they are read to their ends."""
    table = ["CREATE TABLE t (" + ", ".join(f"c{i} int" for i in range(1000)) + ")", "INSERT INTO t (c1) VALUES (1)"]
    queries = ", ".join(f"q{i} AS MATERIALIZED (SELECT c1 FROM t)" for i in range(400))
    for name, limit in [("whole", ""), ("begun", " LIMIT 1")]:
        reads = " UNION ALL ".join(f"(SELECT c1 FROM q{i}{limit})" for i in range(400))
        stays_small(f, name, f"WITH {queries} SELECT count(*) FROM ({reads}) s", table)


@case("wrong", "SQL-110")
def domain_over_a_domain_stores_null_for_its_default(f):
    """A domain with no default of its own takes the one that its base has at that moment."""
    session(f, "CREATE DOMAIN mm AS int DEFAULT 5 CHECK (VALUE > 0)", "CREATE DOMAIN gap AS mm", "CREATE DOMAIN own AS mm DEFAULT 7",
            "CREATE DOMAIN blank AS mm DEFAULT NULL", "CREATE DOMAIN list AS mm[]", "ALTER DOMAIN mm SET DEFAULT 6",
            "CREATE TABLE t (a mm, b gap, c own, d blank, e list)", ("INSERT INTO t DEFAULT VALUES RETURNING *", "6|5|7|NULL|NULL"),
            "ALTER TABLE t ADD g gap", ("SELECT g FROM t", "5"),
            "CREATE SEQUENCE numbers", "CREATE DOMAIN counted AS bigint DEFAULT nextval('numbers')", "CREATE DOMAIN ticket AS counted",
            "CREATE TABLE u (a counted, b ticket)", ("INSERT INTO u DEFAULT VALUES RETURNING *", "1|2"))


@case("crash", "SQL-112")
def wide_grouping_sets_escape_the_memory_limit(f):
    """Few enough sets can still have too many members."""
    table = ["CREATE TABLE t (" + ", ".join(f"c{n} int" for n in range(960)) + ")"]
    cube = ", ".join("(" + ", ".join(f"c{80 * part + n}" for n in range(80)) + ")" for part in range(12))
    stays_small(f, "cubes", "SELECT 1 FROM " + ", ".join(f"(SELECT 1 FROM t GROUP BY CUBE ({cube})) s{n}" for n in range(70)), table)
    stays_small(f, "product", f"SELECT 1 FROM t GROUP BY ({', '.join(['c1'] * 60000)}), CUBE ({', '.join(f'c{n}' for n in range(12))})", table)
    stays_small(f, "rollup", f"SELECT 1 FROM t GROUP BY ROLLUP ({', '.join(['c1'] * 30000)})", table)


@case("crash", "SQL-112")
def defaults_of_parameters_escape_the_memory_limit(f):
    """Each call copies its function's defaults, which may be long, or call other such functions twice."""
    define = "CREATE OR REPLACE FUNCTION %s DEFAULT %s) RETURNS int LANGUAGE sql AS 'SELECT 1'"
    stays_small(f, "long", f"SELECT ARRAY[{', '.join(['f()'] * 2000)}] IS NULL", [define % ("f(a text", f"'{'x' * 2_000_000}'")])
    doubling = [define % (f"f{n}(a int", 1) for n in range(25)] + [define % (f"f{n}(a int", f"f{n - 1}() + f{n - 1}()") for n in range(24, 0, -1)]
    stays_small(f, "doubling", "SELECT f24()", doubling)


@case("stuck", "SQL-113")
def default_of_a_parameter_cannot_call_an_overload(f):
    """It may name its own function, which is also one of the candidates."""
    session(f, "CREATE FUNCTION g(a int) RETURNS int LANGUAGE sql AS 'SELECT a'",
            ("CREATE FUNCTION g(a text, b int DEFAULT g(2)) RETURNS int LANGUAGE sql AS 'SELECT b + 1'", "CREATE FUNCTION"),
            ("SELECT g(7), g('a'::text), g('a', 4)", "7|3|5"))


@case("loss", "SQL-114")
def cascade_to_one_field_drops_the_whole_column(f):
    """PostgreSQL drops only the field that has the type. The others must not be lost, be it by a refusal."""
    with connect(f.add("node").port) as conn:
        script(f, conn, "CREATE SCHEMA rail", "SET search_path = rail", "CREATE TYPE side AS ENUM ('up')", "CREATE TYPE place AS (mileage int, side side)",
               "CREATE TABLE defects (id int, place place)", "INSERT INTO defects VALUES (1, (12, 'up'))")
        found = outcome(conn, "DROP TYPE side CASCADE")
        f.expect(found in ("DROP TYPE", "ERROR 0A000"), f"answer: the drop gave {found}")
        script(f, conn, ("SELECT (place).mileage FROM defects", "12"),
               "BEGIN", ("DROP TYPE place, side CASCADE", "DROP TYPE"), ("TABLE defects", "1"), "ROLLBACK", ("DROP SCHEMA rail CASCADE", "DROP SCHEMA"))


@case("wrong", "SQL-114")
def cascade_to_one_field_drops_the_whole_type(f):
    """PostgreSQL keeps a composite type that no column has, too, with its other fields."""
    with connect(f.add("node").port) as conn:
        script(f, conn, "CREATE TYPE side AS ENUM ('up')", "CREATE TYPE place AS (mileage int, side side)",
               ("DROP TYPE side CASCADE", "DROP TYPE"), ("SELECT (ROW(12)::place).mileage", "12"))
        script(f, conn, "CREATE TYPE side AS ENUM ('up')", "CREATE TYPE span AS (a side, length int, b side)",
               "CREATE FUNCTION length_of(it span) RETURNS int RETURN it.length", ("DROP TYPE side CASCADE", "ERROR 0A000"),
               "DROP FUNCTION length_of", ("DROP TYPE side", "ERROR 2BP01"), "DROP TYPE side CASCADE", ("SELECT (ROW(3)::span).length", "3"))


@case("wrong", "SQL-115")
def relation_in_a_string_is_not_kept_track_of(f):
    """A view or a bound body depends on the sequence that it counts in, and a `regclass` default follows its table."""
    session(f, "CREATE SEQUENCE numbers", "CREATE VIEW ticket AS SELECT nextval('numbers')", ("DROP SEQUENCE numbers", "ERROR 2BP01"),
            ("SELECT count(*) FROM pg_depend WHERE classid = 'pg_rewrite'::regclass AND refobjid = 'numbers'::regclass", "1"),
            "CREATE FUNCTION next_ticket() RETURNS bigint RETURN nextval('numbers')", "ALTER SEQUENCE numbers RENAME TO tickets",
            ("SELECT *, next_ticket() FROM ticket", "1|2"), "DROP SEQUENCE tickets CASCADE", ("SELECT to_regclass('ticket'), to_regproc('next_ticket')", "NULL|NULL"),
            "CREATE TABLE jobs (id serial)", "CREATE FUNCTION add_job() RETURNS void BEGIN ATOMIC INSERT INTO jobs DEFAULT VALUES; END",
            "ALTER TABLE jobs ALTER id DROP DEFAULT", "DROP SEQUENCE jobs_id_seq", "DROP FUNCTION add_job",
            "CREATE TABLE crews (id int GENERATED ALWAYS AS IDENTITY)", "CREATE TABLE guests (id int DEFAULT nextval('crews_id_seq'))",
            ("ALTER TABLE crews ALTER id DROP IDENTITY", "ERROR 2BP01"), "DROP TABLE guests", "ALTER TABLE crews ALTER id DROP IDENTITY",
            "CREATE TABLE audit (source regclass DEFAULT 'jobs')", "ALTER TABLE jobs RENAME TO old_jobs", "CREATE TABLE jobs ()",
            ("INSERT INTO audit DEFAULT VALUES RETURNING *", "old_jobs"))


@case("crash", "SQL-92")
def cubes_escape_the_memory_limit(f):
    """The thousands of grouping sets that each short CUBE stands for are counted."""
    table = ["CREATE TABLE t (" + ", ".join(f"{name} int" for name in "abcdefghijkl") + ")"]
    cube = f"CUBE ({','.join('abcdefghijkl')})"
    stays_small(f, "queries", " UNION ALL ".join([f"SELECT 1 FROM t GROUP BY {cube}"] * 1000), table)
    stays_small(f, "sets", f"SELECT 1 FROM t GROUP BY GROUPING SETS ({', '.join([cube] * 10000)})", table)


@case("wrong", "SQL-163")
def drop_does_not_wait_for_the_drop_of_its_view(f):
    """Another session has dropped a table's only view, and has yet to commit. DROP TABLE must wait for that, and then succeed."""
    node = f.add("node")
    node.run(["CREATE TABLE jobs (id int)", "CREATE VIEW all_jobs AS TABLE jobs"])
    with connect(node.port) as first, connect(node.port) as second:
        script(f, first, "BEGIN", "DROP VIEW all_jobs")
        waits = f"SELECT cardinality(pg_blocking_pids({second.info.backend_pid})) > 0"
        found = []
        thread = threading.Thread(target=lambda: found.append(outcome(second, "DROP TABLE jobs")))
        thread.start()
        has_begun = until(lambda: found or node.one(waits), 60)
        script(f, first, "COMMIT")
        thread.join()
    f.require(has_begun, "set-up: the DROP neither waited nor ended")
    f.expect(found == ["DROP TABLE"], f"waits: it gives {found[0]}")
