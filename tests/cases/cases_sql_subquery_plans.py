"""The effects and costs of the plans for subqueries and joins."""
import threading

import psycopg

from rig import answer, case, connect, until
from steps_photos import ATTACH, go_offline, jpeg

JOBS = ["CREATE TABLE jobs (id int PRIMARY KEY, crew text, note text)", "INSERT INTO jobs SELECT generate_series(1, 1000)",
        "CREATE TABLE queue (id int)", "INSERT INTO queue SELECT generate_series(1, 5)",
        "CREATE FUNCTION take() RETURNS SETOF int LANGUAGE sql AS $$ DELETE FROM queue WHERE id = (SELECT min(id) FROM queue) RETURNING id $$"]


def beside_a_note(f, node, sql, ending):
    """Runs `sql` while another transaction, which has changed every job's note, keeps it waiting and then ends."""
    outcome = []
    with connect(node.port) as other:
        other.execute("BEGIN; UPDATE jobs SET note = concat(note, 'seen')")
        thread = threading.Thread(target=lambda: outcome.append(node.rows(sql)))
        thread.start()
        f.require(until(lambda: node.one("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), 30), "set-up: it waits")
        other.execute(ending)
        thread.join(60)
    return outcome[0]


def volatile_lists(f, ending):
    depot = f.add("depot")
    depot.run(JOBS)
    given = beside_a_note(f, depot, "UPDATE jobs SET crew = 'north' WHERE id IN (SELECT * FROM take()) RETURNING id", ending)
    left = depot.rows("SELECT id FROM queue ORDER BY id")
    f.expect((given, left) == ([(1,)], [(2,), (3,), (4,), (5,)]), f"taken once: the crew got {given}, and the queue has {left}")
    count = beside_a_note(f, depot, "UPDATE jobs SET crew = 'audit' WHERE id IN (SELECT id FROM jobs ORDER BY random() LIMIT 10)", ending)
    f.expect(count == 10, f"ten at random: {count} were updated")


@case("wrong", "PLAN-1")
def volatile_list_is_computed_once_although_the_row_has_changed(f):
    volatile_lists(f, "COMMIT")


@case("held")
def volatile_list_is_computed_once_after_a_rollback(f):
    volatile_lists(f, "ROLLBACK")


def readings(f, count, asset):
    """A lone node with a tablet's cache."""
    node = f.add("node", flags=["--cache-mb", "256"])
    node.run(["CREATE TABLE readings (id int PRIMARY KEY, asset int, at timestamptz, mm int)", "CREATE INDEX ON readings (asset, at)",
              f"INSERT INTO readings SELECT g, {asset}, timestamptz '2026-01-01' + g * interval '1 minute', g % 100 FROM generate_series(1, {count}) g"])
    return node


def previous_readings(f, asset, wanted):
    node = readings(f, 300_000, asset)
    sql = """SELECT count(previous) FROM (SELECT (SELECT y.mm FROM readings y WHERE y.asset = x.asset AND y.at < x.at ORDER BY y.at DESC LIMIT 1) AS previous
             FROM readings x) pairs"""
    with connect(node.port) as conn:
        conn.execute("SET statement_timeout = '45s'")
        try:
            got = conn.execute(sql).fetchone()[0]
        except psycopg.Error as e:
            got = e.sqlstate
    f.expect(got == wanted, f"ends: {got} by {[row[0].split('  (')[0].strip() for row in node.rows('EXPLAIN ' + sql)]}")


@case("stuck", "PLAN-2")
def previous_reading_is_found_although_one_asset_has_a_third(f):
    previous_readings(f, "CASE WHEN g % 3 = 0 THEN 0 ELSE g / 3 + 1 END", 199_999)


@case("held")
def previous_reading_is_found_if_assets_have_equally_many(f):
    previous_readings(f, "(g - 1) / 3", 200_000)


def summary(f, columns):
    node = readings(f, 900_000, "(g - 1) / 3")
    node.run(["CREATE TABLE assets (id int PRIMARY KEY)", "INSERT INTO assets SELECT generate_series(0, 299999)"])
    figures = [f"(SELECT max(r.mm) FROM readings r WHERE r.asset = a.id AND r.mm <> {left_out})" for left_out in range(columns)]
    got = answer(node, f"SELECT {', '.join(f'count({it})' for it in figures)} FROM assets a")
    f.expect(got == [("300000",) * columns], f"answers: {got}")


@case("stuck", "PLAN-3")
def report_with_sixteen_indexed_subqueries_fits_in_memory(f):
    summary(f, 16)


@case("held")
def report_with_three_indexed_subqueries_fits_in_memory(f):
    summary(f, 3)


def own_photographs(f, count):
    """An offline tablet asks only about its own crew's photographs, whose bytes it has."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE photos (id int PRIMARY KEY, defect int, crew text, jpeg bytea)", "CREATE INDEX ON photos (defect)", ATTACH,
               f"INSERT INTO photos SELECT g, g, CASE WHEN g % 2 = 0 THEN 'north' ELSE 'south' END FROM generate_series(1, {count}) g"])
    depot.rows("UPDATE photos SET jpeg = %b WHERE id = 1", [jpeg(1)])
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    go_offline(tablet)
    tablet.rows("UPDATE photos SET defect = 2, jpeg = %b WHERE id IN (2, 4)", [jpeg(2)])
    got = answer(tablet, "SELECT id FROM photos WHERE crew = 'north' AND jpeg > '' ORDER BY id")
    f.expect(got == [("2",), ("4",)], f"not empty: {got}")
    twin = "EXISTS (SELECT FROM photos q WHERE q.defect = p.defect AND q.jpeg = p.jpeg AND q.id <> p.id)"
    got = answer(tablet, f"SELECT count(*) FILTER (WHERE {twin}) FROM photos p WHERE crew = 'north'")
    f.expect(got == [("2",)], f"taken twice: {got}")


@case("stuck", "PLAN-4")
def query_of_a_large_table_needs_only_its_own_rows_attachments(f):
    own_photographs(f, 100_000)


@case("held")
def query_of_a_small_table_needs_only_its_own_rows_attachments(f):
    own_photographs(f, 1_000)


@case("wrong", "PLAN-1")
def volatile_list_is_computed_once_for_a_delete_and_for_a_lock(f):
    depot = f.add("depot")
    depot.run(JOBS)
    for job, sql in enumerate(["SELECT id FROM jobs WHERE id IN (SELECT * FROM take()) FOR UPDATE",
                               "DELETE FROM jobs WHERE id IN (SELECT * FROM take()) RETURNING id"], 1):
        given = beside_a_note(f, depot, sql, "COMMIT")
        left = depot.one("SELECT count(*) FROM queue")
        f.expect((given, left) == ([(job,)], 5 - job), f"taken once: {sql} gave {given}, and the queue has {left}")
    plan = str(depot.rows("EXPLAIN UPDATE jobs SET crew = 'north' WHERE id IN (SELECT * FROM take())"))
    f.expect("jobs_pkey" in plan, f"uses the key: {plan}")


@case("stuck", "PLAN-4")
def or_across_a_join_needs_only_its_own_rows_attachments(f):
    own_photographs(f, 100_000)
    sides = "(d.id = 2 AND d.crew = 'north' AND p.jpeg > '') OR (d.id = 4 AND d.crew = 'north' AND p.jpeg > '')"
    got = answer(f.nodes[1], f"SELECT p.id FROM photos d JOIN photos p ON p.id = d.id WHERE {sides} ORDER BY 1")
    f.expect(got == [("2",), ("4",)], f"either side: {got}")


@case("wrong", "PLAN-1")
def list_that_skips_locked_rows_stays_the_same_after_a_wait(f):
    """The other transaction has the queue's first row, and has let it go by the time that the job is tested again."""
    depot = f.add("depot")
    depot.run(JOBS)
    sql = "UPDATE jobs SET crew = 'north' WHERE id IN (SELECT id FROM queue ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id"
    outcome = []
    with connect(depot.port) as other:
        other.execute("BEGIN; SELECT FROM queue WHERE id = 1 FOR UPDATE; UPDATE jobs SET note = 'seen' WHERE id = 2")
        thread = threading.Thread(target=lambda: outcome.append(depot.rows(sql)))
        thread.start()
        f.require(until(lambda: depot.one("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), 30), "set-up: it waits")
        other.execute("COMMIT")
        thread.join(60)
    f.expect(outcome == [[(2,)]], f"taken once: the crew got {outcome}")
