"""An export runs on through faults, moves and DDL. PostgreSQL never shows half a transaction, and ends equal."""
import random
import threading
from contextlib import ExitStack
from functools import partial

import psycopg
from rig import answer, case, until
from steps_client import export_once, running, said, url_of
from steps_photos import postgres_server
from steps_sync import back_up, founder, regional_depot, restore

SCHEMA = [
    "CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, total int NOT NULL DEFAULT 0)", "SELECT siding.set_scope_column('jobs', 'region')",
    "CREATE TABLE readings (job int NOT NULL REFERENCES jobs, amount int)", "SELECT siding.set_scope_parent('readings', 'job')",
    "INSERT INTO jobs SELECT n, n % 3 + 1 FROM generate_series(1, 12) n",
]
# PostgreSQL itself judges every round as it commits, so no state can pass unseen.
JUDGE = """
    CREATE TABLE siding_export.torn (job int, region int, total int, sum numeric);
    CREATE FUNCTION siding_export.judge() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        INSERT INTO siding_export.torn SELECT coalesce(id, job), region, total, sum FROM public.jobs
        {side} JOIN (SELECT job, sum(amount) FROM public.readings GROUP BY job) r ON job = id WHERE total IS DISTINCT FROM coalesce(sum, 0);
        RETURN NULL;
    END$$;
    CREATE CONSTRAINT TRIGGER judge AFTER UPDATE ON siding_export.progress INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION siding_export.judge()"""
DDL = ["ALTER TABLE jobs ADD note text DEFAULT 'new'", "ALTER TABLE readings ALTER amount TYPE numeric(9, 1)", "ALTER TABLE jobs RENAME note TO remark",
       "CREATE TABLE spare AS SELECT 1 AS n", "ALTER TABLE spare RENAME TO extra", "ALTER TABLE jobs DROP remark"]
ROWS = [f"SELECT _row_id::text, (to_jsonb(t) - '_row_id')::text FROM {table} t ORDER BY 1" for table in ("jobs", "readings", "extra")]


def export_through_faults(f, is_regional):
    office = founder(f, *SCHEMA)
    hub = regional_depot(f, "hub", office, [], (1, 2))
    tablets = [f.add("north", [office, hub], (1, 2)), f.add("south", [office], (2, 3))]
    f.settle()
    source, draw = hub if is_regional else office, random.Random(f.opts.seed)

    def commit(node, sql):
        f.require(until(lambda: node.state(sql) is None, 120, 0.2), f"set-up: {node.name} never took {sql}")

    def write():
        """Each job has one writer, so that its total is the sum of its readings after every transaction. A move may refuse one."""
        for number, tablet in enumerate(tablets):
            tablet.state(f"""SET lock_timeout = '1s'; WITH done AS (
                UPDATE jobs SET total = total + id WHERE id % 2 = {number} AND id % 5 <> {draw.randrange(5)} RETURNING id)
                INSERT INTO readings SELECT id, id FROM done""")

    def work():
        for _ in range(4):
            write()
        commit(office, f"UPDATE jobs SET region = region % 3 + 1 WHERE id % 4 = {draw.randrange(4)}")

    def under_load(fault):
        """So that it can strike within a round."""
        writer = threading.Thread(target=lambda: [write() for _ in range(12)])
        writer.start()
        write()
        fault()
        writer.join()

    with postgres_server() as (url, crash), ExitStack() as export:
        def theirs(sql):
            with psycopg.connect(url, autocommit=True) as conn:
                found = conn.execute(sql)
                return found.description and found.fetchall()

        def restart_export():
            export.close()
            export.enter_context(running(f, "export", "--from", url_of(source), "--to", url, "--interval-ms", "5"))

        def catches_up():
            position = source.one("SELECT siding.feed_position()")
            f.require(until(lambda: theirs("TABLE siding_export.progress")[0][0] >= position, 180), f"follows: {said(f)}")

        f.require((done := export_once(f, source, url)).returncode == 0, f"set-up: {done.stderr}")
        # A regional depot has a late reading without its job, if that has left for another region, until the head office moves it too.
        theirs(JUDGE.format(side="LEFT" if is_regional else "FULL"))
        with psycopg.connect(url) as trial:
            trial.execute("UPDATE jobs SET total = 1; UPDATE siding_export.progress SET position = position; SET CONSTRAINTS ALL IMMEDIATE")
            f.require(trial.execute("TABLE siding_export.torn").fetchall(), "set-up: the judge passes half a transaction")
            trial.rollback()
        restart_export()
        faults = [lambda: (source.kill(), source.start()), crash, restart_export] * 2
        for step, (fault, ddl) in enumerate(zip(faults, DDL, strict=True)):
            work()
            under_load(fault)
            tablets[step % 2].cut()
            work()
            commit(office, ddl)
            work()
            tablets[step % 2].heal()
            f.require(f.sync(seconds=180), "set-up: the fleet did not sync")
            catches_up()

        def comes_equal(after):
            f.require(f.sync(seconds=180), f"set-up: the fleet did not sync after {after}")
            f.expect(until(lambda: all(theirs(sql) == answer(source, sql) for sql in ROWS), 180), f"equal: after {after}: {said(f)}")
        comes_equal("the faults")
        for scopes in ("1, 2, 3", "1, 2"):
            under_load(partial(commit, office, f"SELECT siding.set_scopes('hub', '{{{scopes}}}')"))
            comes_equal("a change of scopes")
        back_up(f, source)
        work()
        comes_equal("a backup")
        under_load(partial(restore, f, source))
        comes_equal("a restore")
        f.expect(not (torn := theirs("TABLE siding_export.torn")), f"whole: PostgreSQL has shown half a transaction of the jobs {torn[:9]}")
        f.expect(len(theirs(ROWS[1])) > 20, "set-up: hardly anything was written")


@case("held")
def export_from_a_full_depot_stays_whole_through_faults(f):
    export_through_faults(f, is_regional=False)


@case("held")
def export_from_a_regional_depot_stays_whole_through_faults(f):
    export_through_faults(f, is_regional=True)
