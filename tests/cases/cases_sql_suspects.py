"""Corners of locking, upserts and text search in which Siding was thought to differ from PostgreSQL."""
import random

import psycopg
from cases_sql import after_waiting
from rig import case, connect
from steps_photos import postgres
from steps_queries import outcome, same_as_postgresql, script, session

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


@case("wrong", "SQL-171")
def key_share_that_need_not_wait_gives_the_new_row_if_its_writer_held_it_for_update(f):
    def answers(connect_anew):
        with connect_anew() as reader, connect_anew() as writer:
            script(f, writer, *CREWS, "INSERT INTO jobs SELECT generate_series(2, 12000)")
            for turn, lock in enumerate(["", "FOR UPDATE", "FOR NO KEY UPDATE", "WHERE id = 1 FOR UPDATE", "WHERE id = 2 FOR UPDATE", "FOR SHARE"]):
                script(f, reader, "BEGIN; DECLARE c CURSOR FOR SELECT note FROM jobs WHERE id = 1 FOR KEY SHARE")
                script(f, writer, f"SELECT FROM jobs {lock}; UPDATE jobs SET note = '{turn}' WHERE id = 1")
                yield outcome(reader, "FETCH c")
                script(f, reader, "COMMIT")

    node = f.add("node")
    with postgres() as (url, _):
        ours, theirs = [*answers(lambda: connect(node.port))], [*answers(lambda: psycopg.connect(url, autocommit=True))]
    f.expect(ours == theirs, f"rows: {ours}, and PostgreSQL gives {theirs}")


@case("promise", "DRIVER-202")
def deferrable_key_fails_only_an_upsert_that_comes_to_it(f):
    same_as_postgresql(f, "CREATE TABLE stops (id int PRIMARY KEY, place int UNIQUE DEFERRABLE)", "INSERT INTO stops VALUES (1, 1)",
                       *(f"INSERT INTO stops {rows} ON CONFLICT DO NOTHING" for rows in ("VALUES (1, 1)", "VALUES (2, 2)", "SELECT 2, 2 WHERE false")))


@case("wrong", "LEFT-11")
def rare_words_have_postgresqls_lexemes(f):
    session(f, ("SELECT to_tsvector('french', 'mosaïque'), to_tsvector('finnish', 'ketšua'), to_tsvector('arabic', '\u0663')", "'mosa':1|'ketšua':1|'3':1"))


PIECES = {
    "french": "ab par col tap ou a e i o u y é è ë ï î â ç qu gu n nn l ll t tt s r m ic iv at abil eus ièr ance ique isme able eux atrice ation "
              "logie usion ence ement ité if ive eaux aux euse issement amment emment ment ir issant it ions er erai ez ant asse ion ier ière - ",
    "finnish": "ta ka po lo a e i o u y ä ö aa ii ää k kk t tt j n s š ž é - kin kaan ko han pa sti si ni kse nsa mme an än en hen hön siin seen "
               "den tten tta ssa llä lle ksi ine mpi mma imma eja ie",
    "arabic": "ال كتب \u0663 \u06f4 3 - . ون ات a",
    "simple": "a \u0663 \u0969 \uff13 ² ½ 3 - . é",
}


@case("wrong", "LEFT-11")
def random_words_have_postgresqls_lexemes(f):
    dice, queries = random.Random(f.opts.seed), []
    for language, pieces in PIECES.items():
        for _ in range(300):
            words = ("".join(dice.choices(pieces.split(), k=dice.randint(1, 6))) for _ in range(20))
            queries.append(f"SELECT to_tsvector('{language}', word) FROM unnest('{{{','.join(words)}}}'::text[]) word")
    same_as_postgresql(f, *queries)


@case("held", "Q28")
def group_by_a_duplicated_key_hides_no_rows_columns(f):
    """PostgreSQL has no such rows. One group could show only one of the names."""
    depot, tablet = f.pair("CREATE TABLE crews (id int PRIMARY KEY, name text)")
    tablet.cut()
    for node in depot, tablet:
        node.rows(f"INSERT INTO crews VALUES (1, '{node.name}')")
    tablet.heal()
    f.sync()
    for node in depot, tablet:
        with connect(node.port) as conn:
            script(f, conn, ("SELECT id, count(*) FROM crews GROUP BY id", "1|2"),
                   ("SELECT id, name, count(*) FROM crews GROUP BY id ORDER BY name", f"1|{depot.name}|1;1|{tablet.name}|1"))


@case("held", "Q34")
def text_of_two_collations_sorts_by_bytes_only_where_postgresql_has_no_answer(f):
    schema = ['CREATE TABLE t (de text COLLATE "de-x-icu", sv text COLLATE "sv-x-icu", plain text)', "INSERT INTO t VALUES ('a', '', ''), ('B', '', '')"]
    sort = "SELECT de FROM t ORDER BY {}".format
    with postgres() as (_, theirs), connect(f.add("node").port) as ours:
        script(f, theirs, *schema, (sort("de || sv"), "ERROR 42P21"))
        script(f, ours, *schema, (sort("de || sv"), "B;a"))
        for key in "de || de", "de || plain", "plain || de", "concat(de, 'x')", 'de || sv COLLATE "sv-x-icu"', '(de || sv) COLLATE "de-x-icu"':
            script(f, ours, (sort(key), outcome(theirs, sort(key))))
