"""A small commit that proves too costly for its group gets a new version. All that rests on its version must still work."""
import os
import time

import psycopg
from rig import LAN, Profile, answer, case, connect, until
from steps_strict import commit_unconfirmed

DOCS = ["CREATE TABLE docs (id serial PRIMARY KEY, body text)", "CREATE INDEX ON docs USING gin (to_tsvector('simple', body))"]
COSTLY = "INSERT INTO docs (body) SELECT string_agg('w' || i, ' ') FROM generate_series(1, 32000) i GROUP BY i / 3000"
COUNT = "SELECT count(*) FROM docs WHERE to_tsvector('simple', body) @@ to_tsquery('simple', 'w7')"


def both(sql):
    return f"BEGIN; {COSTLY}; {sql}; COMMIT"


@case("held")
def costly_commit_carries_all_else_that_a_transaction_can_have(f):
    depot, tablet = f.pair(*DOCS, "CREATE TABLE photos (id int PRIMARY KEY, jpeg bytea)", "SELECT siding.set_attachment('photos', 'jpeg')",
                           "CREATE TABLE mine (id int PRIMARY KEY, body text)", "SELECT siding.set_replication('mine', 'local')",
                           "CREATE INDEX ON mine USING gin (to_tsvector('simple', body))",
                           "CREATE TABLE forms (id int PRIMARY KEY, a int, b int)", "SELECT siding.set_merge('forms', 'together')",
                           "INSERT INTO forms VALUES (1, 0, 0), (2, 0, 0)", "CREATE SEQUENCE tickets")
    position = depot.one("SELECT siding.feed_position()")
    for n, node in enumerate([depot, tablet]):
        for sql in [both(f"INSERT INTO photos VALUES ({n}, '\\x{os.urandom(100_000).hex()}')"), both("INSERT INTO mine VALUES (0, 'a')"),
                    COSTLY.replace("docs (body) SELECT", "mine SELECT min(i),"), both("SELECT nextval('tickets')"),
                    both("CREATE TEMP TABLE t AS SELECT 1") if not n else COSTLY]:
            f.expect(not (state := node.state(sql)), f"commits: {node.name} {sql[100:160]}: {state}")
    for sql in ["SELECT setval('tickets', 5000)", "SELECT siding.set_scopes('tablet', ARRAY['1', '2'])", "CREATE ROLE a LOGIN PASSWORD 'abcdefghijkl'", "ALTER ROLE a PASSWORD 'bbcdefghijkl'",
                "SELECT siding.create_invite()"]:
        f.expect(not (state := depot.state(both(sql))), f"commits: {sql}: {state}")
    f.sync()
    tablet.cut()
    depot.rows(both("UPDATE forms SET a = 1"))
    tablet.rows(both("UPDATE forms SET b = 2 WHERE id = 1; UPDATE forms SET a = 3 WHERE id = 2"))
    tablet.heal()
    f.sync()
    fed = depot.one("SELECT count(*) FROM siding.changes(%s) WHERE table_name LIKE '%%docs'", [position])
    f.expect(fed == depot.one("SELECT count(*) FROM docs"), f"feed: it has {fed} documents")
    for node in depot, tablet:
        before = node.one(COUNT)
        node.rows("DELETE FROM docs WHERE id IN (SELECT id FROM docs ORDER BY length(body) DESC LIMIT 20) OR body LIKE 'w1 %'")
        f.sync()
        f.note(answer(depot, "SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'"))
        f.sync()
        f.expect(node.one(COUNT) == before, "undo: rows are missing")
    f.agree(f.nodes, [COUNT, "SELECT id, md5(body) FROM docs", "SELECT id, md5(jpeg) FROM photos", "SELECT * FROM forms", "SELECT row_data FROM siding.lost_updates"], 10)
    f.sound()


@case("held")
def costly_urgent_commit_passes_a_backlog(f):
    depot, tablet = f.pair(*DOCS, "CREATE TABLE filler (t text)", "CREATE TABLE alarms (id int PRIMARY KEY, n int)", "INSERT INTO alarms VALUES (0, 0)")
    mate = f.add("mate", [depot], (1,))
    f.settle()
    tablet.cut()
    tablet.run([COSTLY.replace("32000", "10")] + ["INSERT INTO filler SELECT md5(random()::text) FROM generate_series(1, 20000)"] * 4)
    tablet.rows("UPDATE alarms SET n = 1")
    words = "INSERT INTO docs (body) SELECT (SELECT string_agg('w' || i, ' ') FROM generate_series(1, 200) i) FROM generate_series(1, 160)"
    tablet.rows(f"BEGIN; SET LOCAL siding.priority = 'urgent'; {words}; UPDATE alarms SET n = n + 1; COMMIT")
    tablet.rows("BEGIN; SET LOCAL siding.priority = 'urgent'; UPDATE alarms SET n = n + 1; COMMIT")
    tablet.heal(Profile(200, 50, 0))
    for node in depot, mate:
        until(lambda node=node: node.one("SELECT n FROM alarms") == 3, 30)
        found = node.rows("SELECT n, (SELECT count(*) FROM docs) >= 160, (SELECT count(*) FROM filler) < 80000 FROM alarms")
        f.expect(found == [(3, True, True)], f"goes-ahead: {node.name} has {found}")
    tablet.heal(LAN)
    f.sync()
    f.sound()


@case("held")
def costly_strict_commit_can_be_settled(f):
    depot = f.add("depot")
    depot.run([*DOCS, *[DOCS[1]] * 15, "CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL)", "SELECT siding.set_merge('stock', 'qty', 'sum')", "INSERT INTO stock VALUES (1, 100)"])
    tablet = f.add("tablet", [depot], (1,), flags=["--strict"])
    f.settle()
    words = "INSERT INTO docs (body) SELECT (SELECT string_agg('w' || i, ' ') FROM generate_series(1, 200) i) FROM generate_series(1, 10)"
    name = commit_unconfirmed(f, tablet, depot, f"BEGIN; {words}; UPDATE stock SET qty = qty - 30; COMMIT")
    depot.rows("UPDATE stock SET qty = qty - 5")
    f.note(answer(depot, f"SELECT siding.settle('{name}', true)"))
    tablet.heal(LAN)
    f.sync()
    for node in f.nodes:
        f.expect((found := (node.one(COUNT), node.one("SELECT qty FROM stock"))) == (10, 65), f"settled: {node.name} has {found}")
    f.sound()


@case("held")
def costly_commit_is_whole_or_absent_when_its_statement_times_out(f):
    depot = f.add("depot")
    depot.run([*DOCS,
                      "CREATE INDEX ON docs (length(md5(repeat(id::text, 300000))))"])
    confirmed = 0
    for ms in 1, 5, 10, 20, 50, 100, 200:
        for sql in COSTLY, "INSERT INTO docs (body) SELECT 'w7' FROM generate_series(1, 30)":
            with connect(depot.port) as conn:
                conn.execute("BEGIN")
                count = conn.execute(sql).rowcount
                try:
                    conn.execute(f"SET statement_timeout = {ms}")
                    conn.execute("COMMIT")
                    confirmed += count
                except psycopg.Error as error:
                    f.note(ms, error.sqlstate)
    time.sleep(1)
    found = depot.rows("SELECT count(*), (SELECT count(*) FROM docs WHERE length(md5(repeat(id::text, 300000))) = 32), (SELECT count(*) FROM siding.conflicts) FROM docs")
    f.expect(found == [(confirmed, confirmed, 0)], f"as-told: {confirmed} were confirmed, and there are {found}")
    f.sound()
