"""Corners of locking, upserts and text search in which Siding was thought to differ from PostgreSQL."""
from cases_sql import after_waiting
from rig import case, connect, expected_failure
from steps_queries import outcome, same_as_postgresql, session

CREWS = ["CREATE TABLE crews (id int, name text)", "INSERT INTO crews VALUES (1, 'north'), (2, 'south')", "CREATE TABLE guests AS SELECT 1 AS id, 'hired' AS name",
         "CREATE TABLE jobs (id int PRIMARY KEY, crew int, note text)", "INSERT INTO jobs VALUES (1, 1, 'old')"]
BOTH = "TABLE crews UNION ALL TABLE guests"


def answers_as_if_it_came_second(f, write, query, wanted):
    node = f.add("node")
    node.run(CREWS)
    f.expect((found := after_waiting(f, node, write, query)) == wanted, f"row: {found}")


@case("held", "SQL-145")
def row_keeps_each_partner_from_a_union_after_an_unrelated_change(f):
    """PostgreSQL gives the first partner twice."""
    answers_as_if_it_came_second(f, "UPDATE jobs SET note = 'new'", f"SELECT note, name FROM jobs j JOIN ({BOTH}) c ON c.id = crew ORDER BY name FOR UPDATE OF j",
                                 "new|hired;new|north")


@case("held", "SQL-173")
def row_finds_its_new_partner_in_a_union_that_is_read_twice(f):
    """PostgreSQL passes the row over."""
    answers_as_if_it_came_second(f, "UPDATE jobs SET crew = 2",
                                 f"WITH c AS ({BOTH}) UPDATE jobs SET note = name FROM c WHERE c.id = crew RETURNING note, (SELECT count(*) FROM c)", "south|3")


@case("held", "SQL-171")
def key_share_that_need_not_wait_gives_the_snapshots_row(f):
    """PostgreSQL gives the new one, if its writer has taken FOR UPDATE."""
    node = f.add("node")
    node.run(CREWS)
    with connect(node.port) as reader:
        outcome(reader, "BEGIN; DECLARE c CURSOR FOR SELECT note FROM jobs FOR KEY SHARE")
        node.run(["SELECT FROM jobs FOR UPDATE; UPDATE jobs SET note = 'new'"])
        f.expect((found := outcome(reader, "FETCH c")) == "old", f"row: {found}")


@case("promise", "DRIVER-202")
def deferrable_key_fails_only_an_upsert_that_comes_to_it(f):
    same_as_postgresql(f, "CREATE TABLE stops (id int PRIMARY KEY, place int UNIQUE DEFERRABLE)", "INSERT INTO stops VALUES (1, 1)",
                       *(f"INSERT INTO stops {rows} ON CONFLICT DO NOTHING" for rows in ("VALUES (1, 1)", "VALUES (2, 2)", "SELECT 2, 2 WHERE false")))


@expected_failure
@case("wrong", "LEFT-11")
def rare_words_have_postgresqls_lexemes(f):
    session(f, ("SELECT to_tsvector('french', 'mosaïque'), to_tsvector('finnish', 'ketšua'), to_tsvector('arabic', '\u0663')", "'mosa':1|'ketšua':1|'3':1"))
