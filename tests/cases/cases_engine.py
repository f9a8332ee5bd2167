"""State that the query engine keeps for too long. Every expected answer is PostgreSQL 15's."""
import threading
from contextlib import ExitStack, contextmanager

from rig import case, connect, expected_failure, until
from steps_queries import outcome, script


@contextmanager
def sessions(f, count):
    """So many connections to a new node."""
    node = f.add("node")
    with ExitStack() as stack:
        yield [stack.enter_context(connect(node.port)) for _ in range(count)]


class Pending:
    """A statement that runs in the background. `observer` is a connection that is free to watch it."""

    def __init__(self, conn, sql, observer):
        self.pid, self.observer, self.found = conn.info.backend_pid, observer, []
        self.thread = threading.Thread(target=lambda: self.found.append(outcome(conn, sql)), daemon=True)
        self.thread.start()

    def waits_for(self, other):
        sql = f"SELECT {other.info.backend_pid} = ANY (pg_blocking_pids({self.pid}))"
        return until(lambda: outcome(self.observer, sql) == "t", 20, 0.02)

    def result(self):
        self.thread.join(60)
        return self.found[0] if self.found else "no answer"


def unless_kept_out(conn, sql):
    """Whether a statement ran. It is as right to make it wait for a lock."""
    outcome(conn, "SET lock_timeout = '1s'")
    found = outcome(conn, sql)
    assert found == "ERROR 55P03" or not found.startswith("ERROR"), f"{sql} gave {found}"
    return found != "ERROR 55P03"


JOBS = ["CREATE TYPE state AS ENUM ('new', 'done', 'cancelled')",
        "CREATE TABLE jobs (id int PRIMARY KEY, state state NOT NULL, previous state)",
        "CREATE INDEX ON jobs (state)",
        "INSERT INTO jobs SELECT i, 'done' FROM generate_series(101, 3000) i",
        "INSERT INTO jobs VALUES (1, 'new'), (2, 'new')"]
FIRST_JOBS = "SELECT id, state FROM jobs WHERE id < 100 ORDER BY id"


@case("wrong", "ENGINE-1")
def prepared_statement_keeps_old_enum_and_domain(f):
    """A statement that a driver prepared before a migration reads its parameters by the types as they are now."""
    def insert(name, state, amount, expected):
        """A refusal with 0A000 is right too, if preparing the statement again mends it, as drivers do."""
        run = lambda: pooled.pgconn.exec_prepared(name.encode(), [state.encode(), amount.encode()])  # noqa: E731
        if (result := run()).error_field(ord("C")) == b"0A000":
            script(f, pooled, f"DEALLOCATE {name}")
            pooled.pgconn.prepare(name.encode(), sql)
            result = run()
        found = (result.error_field(ord("C")) or b"stored").decode()
        f.expect(found == expected, f"{name}: ({state}, {amount}) gave {found}, not {expected}")

    sql = b"INSERT INTO orders VALUES ($1, $2)"
    with sessions(f, 2) as (pooled, migration):
        script(f, migration, "CREATE TYPE state AS ENUM ('open', 'closed')", "CREATE DOMAIN amount AS int",
               "CREATE TABLE orders (state state, amount amount)")
        for name in (b"new_label", b"new_check", b"reused_name"):
            pooled.pgconn.prepare(name, sql)
        script(f, migration, "ALTER TYPE state ADD VALUE 'parked'", "ALTER DOMAIN amount ADD CHECK (VALUE > 0)",
               "ALTER TYPE state RENAME VALUE 'closed' TO 'cancelled'", "ALTER TYPE state ADD VALUE 'closed'")
        insert("new_label", "parked", "1", "stored")
        insert("new_check", "open", "-2", "23514")
        insert("reused_name", "closed", "3", "stored")
        script(f, migration, ("SELECT * FROM orders ORDER BY amount", "parked|1;closed|3"))


@case("wrong", "ENGINE-2")
def alter_type_freezes_an_index_for_its_transaction(f):
    """After ALTER TYPE ... ADD VALUE, the same transaction's UPDATE changes the rows that match now, and no others."""
    with sessions(f, 2) as (migration, application):
        script(f, migration, *JOBS, "BEGIN", "ALTER TYPE state ADD VALUE 'parked'",
               ("SELECT count(*) FROM jobs WHERE state = 'new'", "2"))
        has_run = unless_kept_out(application, "UPDATE jobs SET state = 'done' WHERE id = 1; INSERT INTO jobs VALUES (3, 'new')")
        script(f, migration, "UPDATE jobs SET state = 'cancelled' WHERE state = 'new'", "COMMIT",
               (FIRST_JOBS, "1|done;2|cancelled;3|cancelled" if has_run else "1|cancelled;2|cancelled"))


@case("wrong", "ENGINE-2")
def alter_domain_lets_its_transaction_duplicate_a_key(f):
    """After ALTER DOMAIN, the same transaction cannot insert a key that another session has committed meanwhile."""
    with sessions(f, 2) as (migration, application):
        script(f, migration, "CREATE DOMAIN email AS text CONSTRAINT short CHECK (length(VALUE) < 20)",
               "CREATE TABLE users (email email PRIMARY KEY)", "INSERT INTO users VALUES ('a@x')",
               "BEGIN", "ALTER DOMAIN email DROP CONSTRAINT short", "INSERT INTO users VALUES ('b@x')")
        unless_kept_out(application, "INSERT INTO users VALUES ('c@x')")
        script(f, migration, "INSERT INTO users VALUES ('c@x') ON CONFLICT DO NOTHING", "COMMIT",
               ("SELECT email FROM users ORDER BY 1", "a@x;b@x;c@x"))


@case("wrong", "ENGINE-2")
def new_enum_label_lets_a_running_insert_duplicate_a_key(f):
    """An INSERT that is under way while another session adds an enum's label still sees the keys that others commit."""
    with sessions(f, 4) as (loader, first, second, other):
        script(f, other, "CREATE TYPE kind AS ENUM ('rail')", "CREATE TABLE parts (kind kind, n int, UNIQUE (kind, n))",
               "INSERT INTO parts VALUES ('rail', 100)")
        # The advisory locks stand in for the time that a long load takes.
        script(f, first, "SELECT pg_advisory_lock(1)")
        script(f, second, "SELECT pg_advisory_lock(2)")
        load = Pending(loader, """INSERT INTO parts SELECT 'rail', n FROM generate_series(0, 2) n
                                  WHERE pg_advisory_xact_lock_shared(n)::text = ''""", other)
        f.require(load.waits_for(first), "set-up: the load did not wait")
        unless_kept_out(other, "ALTER TYPE kind ADD VALUE 'sleeper'")
        script(f, first, "SELECT pg_advisory_unlock(1)")
        f.require(load.waits_for(second), "set-up: the load did not wait again")
        script(f, other, "INSERT INTO parts VALUES ('rail', 2)")
        script(f, second, "SELECT pg_advisory_unlock(2)")
        f.note("the load gave", load.result())
        script(f, other, ("SELECT count(*) FROM parts WHERE n = 2", "1"))


@case("wrong", "ENGINE-2")
def index_made_again_after_a_savepoint_misses_rows(f):
    """An index that is rolled back to a savepoint and created again has the rows that were committed in between."""
    with sessions(f, 2) as (migration, application):
        create, count = "CREATE INDEX readings_track ON readings (track)", "SELECT count(*) FROM readings WHERE track = 1"
        script(f, migration, "CREATE TABLE readings (id int, track int)",
               "INSERT INTO readings SELECT i, i FROM generate_series(1, 3000) i",
               "BEGIN", "SAVEPOINT attempt", create, (count, "1"), "ROLLBACK TO attempt")
        script(f, application, "INSERT INTO readings VALUES (3001, 1), (3002, 1)")
        script(f, migration, create, (count, "3"), "COMMIT")


@case("loss", "ENGINE-3")
def running_statement_reads_a_new_enum_label_as_null(f):
    """A statement that meets a row with a label newer than itself reads that label, or fails. It does not store NULL."""
    statements = [("UPDATE jobs SET previous = state WHERE id < 100", "SELECT previous FROM jobs WHERE id = 2"),
                  ("WITH old AS (DELETE FROM jobs WHERE id < 100 RETURNING *) INSERT INTO archive SELECT id, state FROM old",
                   "SELECT state FROM archive WHERE id = 2")]
    with sessions(f, 3) as (batch, holder, other):
        script(f, other, *JOBS, "CREATE TABLE archive (id int, state state)")
        for number, (statement, stored) in enumerate(statements):
            # The wait for row 1 stands in for the time that a long statement takes to get to row 2.
            script(f, holder, "BEGIN", "SELECT FROM jobs WHERE id = 1 FOR UPDATE")
            pending, label = Pending(batch, statement, other), f"parked{number}"
            f.require(pending.waits_for(holder), "set-up: the statement did not wait")
            has_run = unless_kept_out(other, f"ALTER TYPE state ADD VALUE '{label}'")
            script(f, other, *[f"UPDATE jobs SET state = '{label}' WHERE id = 2"] * has_run)
            script(f, holder, "COMMIT")
            if pending.result() != "ERROR 40001" and has_run:
                script(f, other, (stored, label))


@case("wrong", "ENGINE-4")
def held_cursor_repeats_and_skips_rows(f):
    """A cursor gives each row once and in one order, also across a COMMIT (WITH HOLD) or a step back."""
    def across_commit(name, query, count, *work):
        script(f, conn, f"DECLARE batch CURSOR WITH HOLD FOR {query}")
        rows = outcome(conn, "FETCH 100 FROM batch").split(";")
        script(f, conn, *work, "COMMIT")
        rows += outcome(conn, "FETCH ALL FROM batch").split(";")
        script(f, conn, "CLOSE batch")
        f.expect(len(rows) == len(set(rows)) == count, f"{name}: {len(set(rows))} different rows among {len(rows)}, of {count}")

    with sessions(f, 1) as (conn,):
        script(f, conn, "CREATE TABLE parts (id int PRIMARY KEY, kind int)", "CREATE TABLE kinds (kind int, name text)",
               "INSERT INTO parts SELECT i, i * 7919 % 5003 FROM generate_series(1, 5000) i",
               "INSERT INTO kinds SELECT i, 'k' FROM generate_series(5003, 1, -1) i",
               "BEGIN", "CREATE TEMP TABLE todo AS SELECT * FROM parts WHERE id <= 300")
        # Nothing in this query is volatile. The rows that are added are not in its snapshot, but they change its plan.
        across_commit("join", "SELECT t.id FROM todo t JOIN kinds USING (kind)", 300,
                      "INSERT INTO todo SELECT id + 10000, kind FROM parts, generate_series(1, 2)")
        script(f, conn, "BEGIN")
        across_commit("shuffle", "SELECT id FROM parts ORDER BY random()", 5000)
        script(f, conn, "BEGIN", "DECLARE sample CURSOR FOR SELECT id FROM parts ORDER BY random()")
        first = outcome(conn, "FETCH 3 FROM sample").split(";")
        script(f, conn, ("FETCH BACKWARD 2 FROM sample", f"{first[1]};{first[0]}"))


@case("wrong", "ENGINE-8")
def volatile_with_query_is_reused_for_other_rows(f):
    """A volatile function in a correlated WITH query, or in a correlated join, is called for each outer row."""
    def numbers(query):
        return ["UPDATE counters SET n = 0", (f"SELECT string_agg(number::text, ',' ORDER BY id) FROM ({query}) s", "1,2,3,1")]

    with sessions(f, 1) as (conn,):
        script(f, conn, "CREATE TABLE counters (branch int PRIMARY KEY, n int)", "INSERT INTO counters VALUES (1, 0), (2, 0)",
               "CREATE TABLE orders (id int PRIMARY KEY, branch int)", "INSERT INTO orders VALUES (1, 1), (2, 1), (3, 1), (4, 2)",
               """CREATE FUNCTION next_number(b int) RETURNS int LANGUAGE sql
                  AS 'UPDATE counters SET n = n + 1 WHERE branch = b RETURNING n'""",
               *numbers("SELECT id, number FROM orders o, LATERAL (SELECT next_number(o.branch) AS number) x"),
               *numbers("SELECT id, number FROM orders o, LATERAL (WITH n AS (SELECT next_number(o.branch) AS number) SELECT * FROM n) x"),
               *numbers("SELECT id, (WITH n AS (SELECT next_number(o.branch) AS number) SELECT * FROM n) FROM orders o"),
               *numbers("SELECT id, (SELECT number FROM gen_random_uuid(), next_number(o.branch) number) FROM orders o"))


@case("wrong", "ENGINE-5")
def for_update_loop_skips_rows_that_its_body_has_touched(f):
    """A PL/pgSQL loop over a few rows FOR UPDATE sees them all, although its body updates a row that they share."""
    with sessions(f, 1) as (conn,):
        script(f, conn, "CREATE TABLE orders (id int PRIMARY KEY, total int)", "INSERT INTO orders VALUES (1, 0)",
               "CREATE TABLE lines (id int PRIMARY KEY, order_id int REFERENCES orders, amount int)",
               "INSERT INTO lines VALUES (1, 1, 10), (2, 1, 20), (3, 1, 30)",
               """CREATE FUNCTION post(wanted int) RETURNS void LANGUAGE plpgsql AS $$
                  DECLARE line record;
                  BEGIN
                    FOR line IN SELECT l.* FROM lines l JOIN orders o ON o.id = l.order_id WHERE o.id = wanted FOR UPDATE LOOP
                      UPDATE orders SET total = total + line.amount WHERE id = line.order_id;
                    END LOOP;
                  END $$""",
               "SELECT post(1)", ("SELECT total FROM orders", "60"))


@case("wrong", "ENGINE-9")
def repeated_subquery_condition_multiplies_rows(f):
    """A condition with a subquery that comes twice, in HAVING or through an updatable view, means what it means once."""
    has_crew = "crew IN (SELECT id FROM crews)"
    with sessions(f, 1) as (conn,):
        script(f, conn, "CREATE TABLE crews (id int PRIMARY KEY)", "INSERT INTO crews SELECT generate_series(1, 5)",
               "CREATE TABLE shifts (id int PRIMARY KEY, crew int)", "INSERT INTO shifts SELECT i, i % 2 FROM generate_series(1, 100) i",
               (f"SELECT crew, count(*) FROM shifts GROUP BY crew HAVING {has_crew}", "1|50"),
               (f"SELECT crew, count(*) FROM shifts GROUP BY crew HAVING {has_crew} AND {has_crew}", "1|50"),
               "CREATE VIEW plan AS SELECT *, EXISTS (SELECT FROM crews c WHERE c.id = s.crew) AS is_staffed FROM shifts s",
               "CREATE VIEW gaps AS SELECT * FROM plan WHERE NOT is_staffed",
               ("DELETE FROM gaps WHERE NOT is_staffed", "DELETE 50"))


@case("wrong", "ENGINE-6")
def view_columns_are_computed_for_rows_that_are_left_out(f):
    """A computed column of a view or a WITH query does not fail on a row that a join, a CASE or a FILTER leaves out."""
    with sessions(f, 1) as (conn,):
        script(f, conn, "CREATE TABLE answers (id int PRIMARY KEY, question int, value text)",
               "INSERT INTO answers VALUES (1, 1, '5'), (2, 2, 'fine'), (3, 1, '7')",
               "CREATE TABLE questions (id int PRIMARY KEY, is_numeric boolean)", "INSERT INTO questions VALUES (1, true), (2, false)",
               "CREATE VIEW numbers AS SELECT id, question, value::int AS number FROM answers",
               ("SELECT sum(value::int) FROM answers a JOIN questions q ON q.id = a.question WHERE is_numeric", "12"),
               ("SELECT sum(number) FROM numbers n JOIN questions q ON q.id = n.question WHERE is_numeric", "12"),
               ("SELECT sum(number) FILTER (WHERE question = 1) FROM numbers", "12"),
               ("""WITH s AS (SELECT id, id - 2 AS cost, 10 / (id - 2) AS ratio FROM answers)
                   SELECT CASE WHEN cost <> 0 THEN ratio END FROM s ORDER BY id""", "-10;NULL;10"))


@case("wrong", "ENGINE-7")
def notifications_come_out_of_commit_order(f):
    """Of two transactions that update one row in turn, the listener hears the first one first."""
    bump = "WITH u AS (UPDATE prices SET version = version + 1 RETURNING version) SELECT pg_notify('prices', version::text) FROM u"
    with sessions(f, 4) as (large, small, listener, observer):
        script(f, listener, "CREATE TABLE prices (id int PRIMARY KEY, version int)", "INSERT INTO prices VALUES (1, 0)",
               "CREATE TABLE history (id int, note text)", "LISTEN prices")
        for _ in range(5):
            script(f, large, "BEGIN", "INSERT INTO history SELECT i, 'x' FROM generate_series(1, 200000) i", bump)
            pending = Pending(small, bump, observer)
            f.require(pending.waits_for(large), "set-up: the second update did not wait")
            script(f, large, "COMMIT")
            pending.result()
        heard = [int(notice.payload) for notice in listener.notifies(timeout=10, stop_after=10)]
        f.expect(heard == list(range(1, 11)), f"order: {heard}")


@case("wrong", "ENGINE-10")
def equal_volatile_calls_share_one_value(f):
    """Two calls of gen_random_uuid() give two values, also under DISTINCT and within aggregates."""
    with sessions(f, 1) as (conn,):
        script(f, conn, "CREATE TABLE imports (name text)", "INSERT INTO imports VALUES ('a'), ('b')",
               "CREATE TABLE users (id uuid, secret uuid, name text)",
               "INSERT INTO users SELECT DISTINCT gen_random_uuid(), gen_random_uuid(), name FROM imports",
               ("SELECT count(*) FROM users WHERE id = secret", "0"),
               ("SELECT array_agg(gen_random_uuid()) = array_agg(gen_random_uuid()) FROM imports", "f"))


@case("wrong", "ENGINE-12")
def order_by_around_for_update_is_not_sorted(f):
    """ORDER BY outside a subquery that has FOR UPDATE sorts the rows as they are after the wait."""
    with sessions(f, 3) as (reader, writer, observer):
        script(f, writer, "CREATE TABLE queue (id int PRIMARY KEY, place int)", "CREATE INDEX ON queue (place)",
               "INSERT INTO queue SELECT i, i FROM generate_series(1, 5000) i",
               "BEGIN", "UPDATE queue SET place = 4 - place WHERE id IN (1, 3)")
        pending = Pending(reader, "SELECT place FROM (SELECT * FROM queue WHERE place < 4 FOR UPDATE) s ORDER BY place", observer)
        f.require(pending.waits_for(writer), "set-up: the query did not wait")
        script(f, writer, "COMMIT")
        found = pending.result()
        f.expect(found == "1;2;3", f"order: {found}")


@case("loss", "ENGINE-11")
def alter_domain_that_waited_undoes_the_other_one(f):
    """Of two sessions that add a check to one domain at the same time, each keeps its check."""
    with sessions(f, 3) as (first, second, observer):
        script(f, first, "CREATE DOMAIN mm AS int", "BEGIN", "ALTER DOMAIN mm ADD CONSTRAINT low CHECK (VALUE > 0)")
        pending = Pending(second, "ALTER DOMAIN mm ADD CONSTRAINT high CHECK (VALUE < 10)", observer)
        until(lambda: pending.found or outcome(observer, f"SELECT cardinality(pg_blocking_pids({pending.pid}))") != "0", 20, 0.02)
        script(f, first, "COMMIT")
        if pending.result() == "ALTER DOMAIN":
            script(f, observer, ("SELECT 11::mm", "ERROR 23514"))
        script(f, observer, ("SELECT 0::mm", "ERROR 23514"))


@case("loss", "SQL-111")
def change_of_a_function_or_a_view_that_waited_undoes_the_other_one(f):
    """ALTER FUNCTION keeps the body that it has waited for, and CREATE OR REPLACE VIEW the new names."""
    with sessions(f, 3) as (first, second, observer):
        def after_waiting(change, statement):
            script(f, first, "BEGIN", change)
            pending = Pending(second, statement, observer)
            has_waited = pending.waits_for(first)
            script(f, first, "COMMIT")
            f.require(has_waited, f"set-up: {statement} did not wait")
            return pending.result()
        script(f, first, "CREATE FUNCTION limit_mm() RETURNS int LANGUAGE sql AS 'SELECT 1'", "CREATE VIEW report AS SELECT 1 AS mm")
        if after_waiting("CREATE OR REPLACE FUNCTION limit_mm() RETURNS int LANGUAGE sql AS 'SELECT 2'", "ALTER FUNCTION limit_mm() STABLE") == "ALTER FUNCTION":
            script(f, observer, ("SELECT provolatile FROM pg_proc WHERE proname = 'limit_mm'", "s"))
        script(f, observer, ("SELECT limit_mm()", "2"))
        after_waiting("ALTER VIEW report RENAME TO old_report", "CREATE OR REPLACE VIEW report AS SELECT 2 AS mm")
        script(f, observer, ("SELECT * FROM old_report, report", "1|2"))
        after_waiting("ALTER VIEW report RENAME mm TO gap", "CREATE OR REPLACE VIEW report AS SELECT 3 AS mm")
        script(f, observer, ("SELECT gap FROM report", "2"))


@case("wrong", "ENGINE-12")
def skip_locked_over_a_limit_finds_nothing(f):
    """FOR UPDATE SKIP LOCKED on a view or a subquery that has a LIMIT gives the first row that is free."""
    with sessions(f, 2) as (first, second):
        script(f, first, "CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs VALUES (1), (2), (3)",
               "CREATE VIEW next_job AS SELECT * FROM jobs ORDER BY id LIMIT 1",
               "BEGIN", ("SELECT * FROM next_job FOR UPDATE SKIP LOCKED", "1"))
        script(f, second, ("SELECT * FROM next_job FOR UPDATE SKIP LOCKED", "2"))
