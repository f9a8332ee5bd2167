"""A query whose rows are made after its own message has ended is guarded like any other.

Drivers bind a named portal and run it later whenever they fetch rows in parts. A cursor WITH HOLD makes its rows at the commit.
"""
import subprocess

import psycopg
from rig import Skip, case, connect, listed
from steps_client import url_of

ASYNCPG = """
import asyncio, asyncpg, sys
async def main(url, sql, is_in_parts):
    conn = await asyncpg.connect(url)
    try:
        async with conn.transaction():
            [row async for row in conn.cursor(sql)] if is_in_parts else await conn.fetch(sql)
    except asyncpg.PostgresError as error:
        print(error.sqlstate)
asyncio.run(main(*sys.argv[1:]))
"""


def with_asyncpg(node, sql, is_in_parts):
    if subprocess.run(["/usr/bin/python3", "-c", "import asyncpg"], capture_output=True).returncode:
        raise Skip("asyncpg is not installed")
    done = subprocess.run(["/usr/bin/python3", "-c", ASYNCPG, url_of(node), sql, "yes" * is_in_parts], stdout=subprocess.PIPE, text=True, check=True)
    return done.stdout.strip() or None


def at_once(node, sql):
    """Like the next two, it gives the SQLSTATE, or None if the transaction commits."""
    return with_asyncpg(node, sql, False)


def in_parts(node, sql):
    return with_asyncpg(node, sql, True)


def by_held_cursor(node, sql):
    try:
        with connect(node.port) as conn:
            for statement in "BEGIN", f"DECLARE held CURSOR WITH HOLD FOR {sql}", "COMMIT", "FETCH ALL held":
                conn.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate


def logs_salaries(f, run):
    depot, tablet = f.pair(
        "CREATE TABLE salaries (region int NOT NULL, name text, pay int)", "SELECT siding.set_scope_column('salaries', 'region')",
        "INSERT INTO salaries VALUES (2, 'ann', 41000)", "CREATE TABLE log (line text)",
        "CREATE FUNCTION note(line text) RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (line); END'")
    state = run(depot, "SELECT note(name || ' earns ' || pay) FROM salaries")
    f.sync()
    found = tablet.rows("TABLE log")
    f.expect(state == "42501" and not found, f"private: the query gave {state}, and a tablet of another region has {found}")


@case("hole", "PLUG-9")
def private_values_stay_off_tablets_if_a_query_is_fetched_in_parts(f):
    logs_salaries(f, in_parts)


@case("hole", "PLUG-9")
def private_values_stay_off_tablets_if_a_query_is_a_held_cursor(f):
    logs_salaries(f, by_held_cursor)


@case("held")
def private_values_stay_off_tablets_if_a_query_is_fetched_at_once(f):
    logs_salaries(f, at_once)


def both_take_five(f, run):
    depot, tablet = f.pair(
        "CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL)", "SELECT siding.set_merge('stock', 'qty', 'sum_or_set')",
        "INSERT INTO stock VALUES (1, 100)",
        "CREATE FUNCTION store(item int, total int) RETURNS void LANGUAGE plpgsql AS 'BEGIN UPDATE stock SET qty = total WHERE id = item; END'")
    tablet.cut()
    states = [run(node, "SELECT store(id, qty - 5) FROM stock") for node in (depot, tablet)]
    tablet.heal()
    f.sync()
    f.require(set(states) <= {None, "0A000"}, f"set-up: {states}")
    found, entries = depot.one("SELECT qty FROM stock"), listed(depot) + depot.rows("TABLE siding.lost_updates")
    f.expect(found == 100 - 5 * states.count(None), f"each counts: {states.count(None)} nodes took 5 of 100, {found} are left, and the lists have {entries}")


@case("loss", "PLUG-9")
def subtractions_through_a_function_count_or_fail_if_their_query_is_fetched_in_parts(f):
    both_take_five(f, in_parts)


@case("loss", "PLUG-9")
def subtractions_through_a_function_count_or_fail_if_their_query_is_a_held_cursor(f):
    both_take_five(f, by_held_cursor)


@case("held")
def subtractions_through_a_function_count_or_fail_if_their_query_is_fetched_at_once(f):
    both_take_five(f, at_once)


def logs_a_variable(f, sql):
    depot, tablet = f.pair(
        "CREATE TABLE salaries (region int NOT NULL, pay int)", "SELECT siding.set_scope_column('salaries', 'region')",
        "INSERT INTO salaries VALUES (2, 41000)", "CREATE TABLE log (pay int)",
        "CREATE FUNCTION note(pay int) RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (pay); END'",
        """CREATE FUNCTION report(fetches bool) RETURNS refcursor LANGUAGE plpgsql AS $$
            DECLARE rows refcursor := 'rows'; most int := (SELECT max(pay) FROM salaries);
            BEGIN OPEN rows FOR SELECT note(most); IF fetches THEN MOVE rows; END IF; RETURN rows; END $$""")
    state = depot.state(sql)
    f.sync()
    found = tablet.rows("TABLE log")
    f.expect(state == "42501" and not found, f"private: the query gave {state}, and a tablet of another region has {found}")


@case("hole", "PLUG-9")
def private_variable_stays_off_tablets_if_the_client_fetches_its_cursor(f):
    logs_a_variable(f, "SELECT report(false); FETCH ALL rows")


@case("held")
def private_variable_stays_off_tablets_if_its_function_fetches_its_cursor(f):
    logs_a_variable(f, "SELECT report(true)")
