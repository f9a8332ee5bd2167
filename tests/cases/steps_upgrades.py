"""A fleet with a little of all that a release can store, and the queries whose answers an upgrade must keep.

An old release's own binary builds it, so `build` may use only what that release has.
"""
import hashlib
import shutil
import subprocess
import urllib.request

from rig import LAN, answer, until
from steps_strict import commit_unconfirmed, restart

# Each node's peers and scopes.
NODES = {
    "head": ((), None),
    "second": (("head",), None),
    "regional": (("head",), (1, 2)),
    "north": (("head",), (1,)),
    "crashed": (("head",), (2,)),
    "author": (("head",), (1,)),
    "late": (("head",), (3,)),
    "strict": (("head",), (1,)),
    "borrower": (("second",), (2,)),
}
RIGHTS = {"regional": ", may_invite => true", "author": ", may_change_schema => true"}

SCHEMA = [
    "CREATE SCHEMA depot",
    "CREATE EXTENSION pgcrypto",
    "ALTER DATABASE siding SET lock_timeout = '77s'",
    "CREATE TYPE severity AS ENUM ('low', 'high')",
    "ALTER TYPE severity ADD VALUE 'medium' BEFORE 'high'",
    "CREATE TYPE place AS (line text, km numeric, worst severity)",
    "CREATE DOMAIN speed AS int DEFAULT 60 CHECK (VALUE > 0)",
    "ALTER DOMAIN speed ADD CONSTRAINT plausible CHECK (VALUE < 400)",
    "CREATE DOMAIN urgency AS severity CHECK (VALUE <> 'low')",
    "CREATE SEQUENCE depot.tickets START 100 INCREMENT 5",
    "CREATE FUNCTION doubled(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * n'",
    "CREATE FUNCTION upper(s severity) RETURNS text LANGUAGE sql AS $$ SELECT 'very ' || s::text $$",
    "CREATE TABLE notes (id int PRIMARY KEY, body text)",
    "CREATE PROCEDURE note(n int, body text DEFAULT 'none') LANGUAGE plpgsql AS $$ BEGIN INSERT INTO notes VALUES (n, body); END $$",
    """CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, severity severity DEFAULT 'medium', note text,
                             first_km int DEFAULT 0, last_km int DEFAULT 100, twice int GENERATED ALWAYS AS (doubled(id)) STORED,
                             is_bad bool GENERATED ALWAYS AS (severity > 'medium') STORED, CHECK (first_km <= last_km))""",
    "SELECT siding.set_scope_column('defects', 'region')",
    "CREATE INDEX ON defects (severity, id DESC)",
    "CREATE INDEX ON defects (lower(note)) INCLUDE (region) WHERE severity <> 'low'",
    "COMMENT ON TABLE defects IS 'Safety evidence'",
    "CREATE TABLE readings (id bigserial PRIMARY KEY, defect int NOT NULL REFERENCES defects ON DELETE CASCADE ON UPDATE CASCADE, mm numeric)",
    "SELECT siding.set_scope_parent('readings', 'defect')",
    "CREATE TABLE photos (id int PRIMARY KEY, region int NOT NULL, photo bytea)",
    "SELECT siding.set_scope_column('photos', 'region')",
    "CREATE TABLE audit (what text)",
    "CREATE FUNCTION audited() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (TG_NAME || ' ' || NEW.id); RETURN NEW; END $$",
    "CREATE TRIGGER grave AFTER INSERT ON defects FOR EACH ROW WHEN (NEW.severity = 'high' AND NEW.id < 1000) EXECUTE FUNCTION audited()",
    "CREATE VIEW worst AS SELECT id, upper(severity) AS verdict, upper(note) AS note FROM defects WHERE severity = 'high' AND id < 1000",
    """CREATE TABLE depot.samples (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, at timestamptz, day date, span interval, key uuid UNIQUE,
                                   doc jsonb, list int[], grades severity[], spot place, mph speed, urgency urgency, ratio float8, host inet,
                                   verdict text DEFAULT upper('high'::severity), ticket int DEFAULT nextval('depot.tickets'))""",
    """INSERT INTO depot.samples (at, day, span, key, doc, list, grades, spot, urgency, ratio, host)
       VALUES ('2026-03-04 05:06:07+00', '2026-03-04', '3 days 4 hours', gen_random_uuid(), '{"a": [1, null, "ü"]}', '{1,NULL,3}', '{high,low}',
               ('York', 1.50, 'medium'), 'high', 0.1, '192.0.2.1')""",
    "CREATE INDEX ON depot.samples (grades)",
    "CREATE TABLE kinds (id serial PRIMARY KEY, name text)",
    "CREATE TABLE uses (kind smallint REFERENCES kinds DEFERRABLE)",
    "CREATE TABLE parts (id int PRIMARY KEY, name text, stock text, shelf text, grade text)",
    "CREATE TABLE scrap (id int PRIMARY KEY, what text)",
    "CREATE TABLE gauges (id int PRIMARY KEY, mm int)",
    "CREATE TABLE limits (id int PRIMARY KEY, mph int)",
    "CREATE TABLE signs (id int PRIMARY KEY, code int)",
    "CREATE FUNCTION three() RETURNS int LANGUAGE sql AS 'SELECT 3'",
    "CREATE TABLE bridges (id int PRIMARY KEY, region int NOT NULL, state text)",
    "CREATE TABLE surveys (id int PRIMARY KEY, bridge int NOT NULL REFERENCES bridges, finding text)",
]

ROWS = [
    "INSERT INTO defects (id, region, note) SELECT i, 1 + i / 10, 'found ' || i FROM generate_series(1, 29) i",
    # Enough for packs.
    "INSERT INTO defects (id, region, severity) SELECT i, 1 + i % 3, ('{low,medium,high}'::severity[])[1 + i / 7 % 3] FROM generate_series(1000, 1600) i",
    "INSERT INTO readings (defect, mm) SELECT i, i / 4.0 FROM generate_series(1, 29) i",
    "INSERT INTO parts VALUES (1, 'clip', '40', 'A1', 'low')",
    "INSERT INTO gauges VALUES (1, 1435), (2, 1435)",
    "INSERT INTO limits VALUES (1, 20), (2, 40)",
    "INSERT INTO signs VALUES (1, 7)",
    "INSERT INTO bridges SELECT i, 1 + i % 3, 'sound' FROM generate_series(1, 9) i",
    "INSERT INTO surveys SELECT i, i, 'none' FROM generate_series(1, 6) i",
]

RELATIONS = """notes defects readings audit worst depot.samples kinds uses parts gauges gauges_new limits signs bridges surveys totals
               crews checks own_defects sketches rosters""".split()
QUERIES = [f"SELECT * FROM {name}" for name in RELATIONS] + [
    "SELECT id, _row_id FROM defects",
    "SELECT id, region FROM photos",
    "SELECT id FROM defects WHERE severity = 'medium' AND id < 1020",
    "SELECT array_agg(id) FROM (SELECT id FROM defects WHERE severity > 'low' ORDER BY severity, id DESC LIMIT 30) first",
    "SELECT region FROM defects WHERE lower(note) = 'found 9' AND severity <> 'low'",
    "SELECT id FROM depot.samples WHERE grades = '{high,low}'",
    "SELECT enum_range(NULL::severity), obj_description('defects'::regclass), current_setting('lock_timeout'), digest('a', 'sha1')",
    "SELECT table_name, column_name, udt_name, is_nullable, column_default FROM information_schema.columns WHERE table_schema IN ('public', 'depot')",
    "SELECT indexdef FROM pg_indexes WHERE schemaname IN ('public', 'depot')",
    "SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint",
    "SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE NOT tgisinternal",
    "SELECT proname, prosrc FROM pg_proc WHERE proname IN ('doubled', 'note', 'audited', 'stamped', 'crew_name')",
    "SELECT sequencename, start_value, increment_by FROM pg_sequences",
    "SELECT kind, table_name, constraint_name, row_data, written_by FROM siding.conflicts",
    "SELECT object, rule, value FROM siding.rules",
    "SELECT name, key, scopes FROM siding.nodes",
    "SELECT written_by, rows FROM siding.in_doubt",
    "SELECT siding.last_commit(), siding.reached_depot()",
]
PHOTOS = "SELECT id, md5(photo) FROM photos"


def queries_of(name):
    """Other nodes would have to fetch the photographs."""
    return QUERIES + [PHOTOS] * (name in ("head", "second", "north"))


def summary(node, sql):
    """An answer as sorted lines, in which long values are hashed. An error is only its SQLSTATE."""
    rows = answer(node, sql)
    if isinstance(rows, str):
        return [rows[:len("ERROR 12345")]]
    lines = sorted("|".join("NULL" if value is None else value for value in row) for row in rows)
    return [line if len(line) < 1000 else line[:40] + hashlib.sha256(line.encode()).hexdigest() for line in lines]


def answers(nodes):
    return {name: {sql: summary(node, sql) for sql in queries_of(name)} for name, node in nodes.items()}


def status(f, node, binary=None):
    done = subprocess.run([binary or f.opts.bin, "status", "--data", node.dir], capture_output=True, text=True)
    return done.stdout + done.stderr


def metrics(port):
    return urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics").read().decode()


def lay_out(f, plan=NODES):
    """The nodes and their links, with nothing started."""
    nodes = {}
    for name, (peers, scopes) in plan.items():
        nodes[name] = f.add(name, [nodes[peer] for peer in peers], scopes, ["--collect-every-ms", "200"], start=False)
    return nodes


def join(node):
    scopes = "ARRAY[%s]" % ",".join(f"'{scope}'" for scope in node.scopes) if node.scopes else ""
    node.invite = node.peers[0].one(f"SELECT siding.create_invite({scopes}{RIGHTS.get(node.name, '')})")
    node.start().invite = None


def has_attachments(node):
    """0.1.0 has none."""
    return node.state("SELECT FROM siding.attachments") is None


def large(seed):
    return f"repeat(md5('{seed}'), 1500)"


def build(f):
    """Leaves every node running, and cut off with work that it has not sent."""
    nodes = lay_out(f)
    head = nodes["head"].start()
    head.run(SCHEMA + ROWS)
    if has_attachments(head):
        head.rows("SELECT siding.set_attachment('photos', 'photo')")
    for node in list(nodes.values())[1:]:
        join(node)
    gone, stolen = (f.add(name, [head], (1,)) for name in ("gone", "stolen"))
    stolen.rows("CALL note(1, 'from a tablet that is revoked')")
    settle(f)
    remove(f, stolen)
    head.run(["SELECT siding.revoke('stolen')", "SELECT siding.create_invite(ARRAY['1'])"])
    for node in (head, nodes["north"]):
        node.run(["CREATE USER app PASSWORD 'app'", "GRANT pg_write_all_data TO app", "CREATE USER report PASSWORD 'report'",
                  "ALTER ROLE report SET statement_timeout = '88s'"])
    collect_rows(f, **nodes)
    write_code_on_a_tablet(f, **nodes)
    fork_the_schema(f, **nodes)
    # A start turns the WAL into a table, so the folders have both.
    for node in nodes.values():
        restart(node)
    settle(f)
    nodes["late"].cut()
    nodes["late"].is_away = True
    make_conflicts(f, **nodes)
    # Its parent's key is in two scopes, so it is parked on the depots.
    head.rows("INSERT INTO readings (defect, mm) VALUES (50, 5.0)")
    scope_late_and_copy(f, **nodes)
    f.require(until(lambda: not nodes["borrower"].state("INSERT INTO kinds (name) VALUES ('on loan')"), 60, 0.5), "set-up: no loan came")
    settle(f)
    for depot in (head, nodes["second"]):
        f.require(until(lambda: summary(depot, PHOTOS) == summary(nodes["north"], PHOTOS), 60), "set-up: no photograph came")
    for node in nodes.values():
        node.cut()
    for number, writer in enumerate((gone, nodes["strict"])):
        leave_in_doubt(f, writer, head, f"INSERT INTO defects (id, region, note) VALUES ({90 + number}, 1, 'in doubt')")
    remove(f, gone)
    work_offline(**nodes)
    return nodes


def settle(f):
    for node in [node for node in f.nodes if node.peers and not getattr(node, "is_away", False)] * 2:
        f.require(node.sync(), f"set-up: {node.name} did not sync")


def remove(f, node):
    node.kill()
    shutil.rmtree(node.dir)
    f.nodes.remove(node)


def collect_rows(f, head, **_):
    head.rows("UPDATE defects SET region = 2 WHERE id IN (7, 8)")
    settle(f)
    head.rows("DELETE FROM defects WHERE id IN (8, 19, 1000)")
    settle(f)
    until(lambda: answer(head, "SELECT * FROM siding.collection") == [], 20)


def write_code_on_a_tablet(f, author, **_):
    author.run([
        "CREATE FUNCTION crew_name() RETURNS text LANGUAGE sql AS $$ SELECT 'north crew' $$",
        "CREATE TABLE checks (id int PRIMARY KEY, crew text DEFAULT crew_name(), stamp text, region int NOT NULL DEFAULT 1, CHECK (id > 0))",
        "SELECT siding.set_scope_column('checks', 'region')",
        "CREATE FUNCTION stamped() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.stamp := 'checked ' || NEW.id; RETURN NEW; END $$",
        "CREATE TRIGGER stamp BEFORE INSERT ON checks FOR EACH ROW EXECUTE FUNCTION stamped()",
        "CREATE VIEW own_defects AS SELECT id, note FROM defects WHERE id < 1000",
        "INSERT INTO checks VALUES (1)"])
    settle(f)


def fork_the_schema(f, head, second, **_):
    second.cut()
    head.run(["CREATE TABLE crews (id int PRIMARY KEY, name text, size int)", "INSERT INTO crews VALUES (1, 'north', 4)",
              "DROP FUNCTION three", "ALTER TABLE signs ALTER code TYPE text"])
    second.run(["CREATE TABLE crews (id int PRIMARY KEY, van text, size text)", "INSERT INTO crews VALUES (2, 'white', 'five')",
                "ALTER TABLE signs ADD posts int DEFAULT three()", "ALTER TABLE signs ADD CHECK (code + 1 > 0)"])
    second.heal()
    settle(f)


def make_conflicts(f, head, north, crashed, **_):
    north.cut()
    crashed.cut()
    head.run(["INSERT INTO defects (id, region, note) VALUES (40, 1, 'loose fishplate')",
              "DELETE FROM defects WHERE id IN (2, 3)",
              "UPDATE defects SET first_km = 80, note = 'overwritten' WHERE id = 4",
              "UPDATE defects SET region = 2 WHERE id = 5",
              "UPDATE defects SET id = 41 WHERE id = 6", "INSERT INTO defects (id, region, note) VALUES (6, 1, 'another')",
              "ALTER TABLE parts RENAME name TO title", "ALTER TABLE parts ALTER title SET NOT NULL",
              "ALTER TABLE parts ADD unit text DEFAULT 'each'", "ALTER TABLE parts ADD wear severity DEFAULT 'medium'",
              "ALTER TABLE parts ALTER stock TYPE int USING stock::int",
              "ALTER TABLE parts ALTER grade TYPE severity USING grade::severity", "ALTER TABLE parts DROP shelf", "DROP TABLE scrap"])
    north.run(["INSERT INTO defects (id, region, note) VALUES (40, 1, 'blocked drain'), (50, 1, 'in two scopes')",
               "INSERT INTO readings (defect, mm) VALUES (2, 0.7), (5, 0.8), (6, 0.9)",
               "UPDATE defects SET note = 'seen again' WHERE id IN (3, 4, 5)", "UPDATE defects SET last_km = 20 WHERE id = 4",
               "INSERT INTO parts VALUES (2, 'pad', 'a few', NULL, 'high'), (3, NULL, '7', 'B2', 'low')", "INSERT INTO scrap VALUES (1, 'sleeper')",
               f"INSERT INTO photos VALUES (1, 1, {large(1)}::bytea)", f"INSERT INTO notes VALUES (2, {large(2)})"])
    crashed.rows("INSERT INTO defects (id, region, note) VALUES (50, 2, 'in two scopes')")
    north.heal()
    crashed.heal()
    settle(f)


def scope_late_and_copy(f, head, north, **_):
    head.run(["BEGIN", "SELECT siding.set_scope_column('bridges', 'region')", "SELECT siding.set_scope_parent('surveys', 'bridge')", "COMMIT",
              "UPDATE bridges SET region = 1 WHERE id = 4",
              "CREATE MATERIALIZED VIEW totals AS SELECT region, max(severity) FROM defects GROUP BY 1",
              "BEGIN", "CREATE TABLE limits_new (id int PRIMARY KEY, mph bigint)", "INSERT INTO limits_new SELECT * FROM limits",
              "DROP TABLE limits", "ALTER TABLE limits_new RENAME TO limits", "COMMIT",
              "CREATE TABLE gauges_new AS SELECT * FROM gauges"])
    north.rows("UPDATE gauges SET mm = 1440 WHERE id = 1")
    settle(f)


def leave_in_doubt(f, writer, head, sql):
    writer.stop()
    writer.heal(LAN)
    usual, writer.flags = writer.flags, ["--strict"]
    writer.start().sync()
    writer.flags = usual
    commit_unconfirmed(f, writer, head, sql)


def work_offline(head, second, regional, north, crashed, author, late, borrower, **_):
    head.run(["CALL note(10, 'from the head office')", "UPDATE defects SET region = 3 WHERE id = 12"])
    second.run(["CALL note(11)", "CREATE TABLE rosters (id int PRIMARY KEY)", "INSERT INTO rosters VALUES (1)"])
    regional.run(["BEGIN", "UPDATE defects SET region = 2 WHERE id = 1", "UPDATE defects SET note = 'both halves' WHERE id IN (41, 11)", "COMMIT"])
    north.run(["BEGIN", "INSERT INTO defects (id, region, severity, note) VALUES (60, 1, 'high', 'broken rail')",
               "INSERT INTO readings (defect, mm) VALUES (60, 12.5)", "COMMIT", "DELETE FROM defects WHERE id = 1002",
               f"INSERT INTO photos VALUES (2, 1, {large(3)}::bytea)", f"INSERT INTO notes VALUES (12, {large(4)})",
               "UPDATE bridges SET state = 'painted' WHERE id = 3"])
    crashed.run(["INSERT INTO defects (id, region) SELECT i, 2 FROM generate_series(2000, 2520) i",
                 "UPDATE defects SET note = 'before the crash' WHERE id IN (12, 13, 1003)"])
    author.run(["CREATE TABLE sketches (id int PRIMARY KEY, crew text DEFAULT crew_name())", "INSERT INTO sketches VALUES (1)",
                "INSERT INTO checks VALUES (2)"])
    # It has heard of none of the migrations, nor that bridges have scopes.
    late.run(["UPDATE bridges SET state = 'scoured' WHERE id IN (1, 2)", "INSERT INTO bridges VALUES (20, 3, 'new'), (21, 1, 'new')",
              "INSERT INTO surveys VALUES (20, 1, 'crack')", "DELETE FROM bridges WHERE id = 9",
              "UPDATE limits SET mph = 5 WHERE id = 1", "UPDATE gauges SET mm = 1450 WHERE id = 2",
              "INSERT INTO parts VALUES (4, 'bolt', '9', 'C3', 'medium')", "INSERT INTO scrap VALUES (2, 'rail')",
              "UPDATE defects SET note = 'a week late' WHERE id = 21"])
    borrower.rows("INSERT INTO kinds (name) VALUES ('on loan, offline')")
