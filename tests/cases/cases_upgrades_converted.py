"""All that the converter of 0.1.0 must translate: moves, eras, digests, slots, changes of type and the counts of sequences."""
import os
import random
import shutil

import steps_upgrades
from cases_upgrades_rolling import old_release
from cases_upgrades_saved import RELEASES, YEAR, Saved, save
from rig import LAN, Skip, answer, begins_on, by_hand, case, fleet, skewed
from steps_sync import comes_to
from steps_upgrades import settle, summary

NODES = {
    "head": ((), None),
    "second": (("head",), None),
    "west": (("head",), (1, 2)),
    "east": (("head",), (2, 3)),
    "ahead": (("head",), (1,)),
    "wisher": (("second",), (3,)),
}
SCHEMA = [
    "CREATE TABLE sites (id int PRIMARY KEY, region int NOT NULL, note text)",
    "SELECT siding.set_scope_column('sites', 'region')",
    "CREATE TABLE visits (id serial PRIMARY KEY, site int NOT NULL REFERENCES sites ON DELETE CASCADE, note text)",
    "SELECT siding.set_scope_parent('visits', 'site')",
    "CREATE TABLE findings (id bigserial PRIMARY KEY, visit int NOT NULL REFERENCES visits ON DELETE CASCADE, note text)",
    "SELECT siding.set_scope_parent('findings', 'visit')",
    "INSERT INTO sites SELECT i, 1 + i % 3 FROM generate_series(1, 30) i",
    "INSERT INTO visits (site) SELECT 1 + i % 30 FROM generate_series(1, 60) i",
    "INSERT INTO findings (visit) SELECT id FROM visits",
    "CREATE TABLE gauges (id int PRIMARY KEY, day text, mm numeric, inches int, code int, note text)",
    "INSERT INTO gauges SELECT i, '2026-03-' || i, i + 0.26, i, i FROM generate_series(1, 20) i",
    "CREATE TABLE scans AS SELECT repeat('scan', 2000000) AS bytes",
    "CREATE SEQUENCE counter", "CREATE SEQUENCE imported AS int", "CREATE SEQUENCE handed AS int",
    "CREATE SEQUENCE falling AS int INCREMENT -3",
    """CREATE TABLE tickets (a bigint DEFAULT nextval('counter'), b int DEFAULT nextval('imported'), c int DEFAULT nextval('handed'),
                             d int DEFAULT nextval('falling'), e serial, region int NOT NULL)""",
    "SELECT siding.set_scope_column('tickets', 'region')",
    "SELECT setval('imported', 1000000000)",
]
MIGRATION = [
    "ALTER TABLE gauges ALTER day TYPE date USING day::date",
    "ALTER TABLE gauges ALTER mm TYPE numeric(5, 1)",
    "ALTER TABLE gauges ALTER inches TYPE numeric USING inches * 25.4",
    "ALTER TABLE gauges ALTER inches TYPE text USING inches || ' mm'",
    "ALTER TABLE gauges ALTER code TYPE text",
    "ALTER TABLE gauges ADD key uuid DEFAULT gen_random_uuid()",
    "CREATE INDEX ON gauges (day)", "CREATE INDEX ON gauges (mm)",
]
QUERIES = [f"SELECT * FROM {table}" for table in ("sites", "visits", "findings", "gauges", "tickets")] + [
    "SELECT md5(bytes) FROM scans",
    "SELECT id FROM gauges WHERE day = '2026-03-07' OR mm = 9.3",
    "SELECT kind, table_name, constraint_name, row_data->>'id' FROM siding.conflicts",
    "SELECT name, key, scopes FROM siding.nodes",
]


def lay_out(f):
    return steps_upgrades.lay_out(f, NODES)


def answers(nodes):
    return {name: {sql: summary(node, sql) for sql in QUERIES} for name, node in nodes.items()}


def work(node, draw, count):
    """Moves, edits and deletes rows that other nodes are busy with too."""
    def one(table):
        return draw.choice([key for key, in node.rows(f"SELECT id FROM {table} ORDER BY id")] or [0])

    for number in range(count):
        note, region = f"'{node.name} {number}'", draw.choice(node.scopes or (1, 2, 3))
        table = draw.choice(["sites", "visits", "findings"])
        state = node.state(draw.choice([
            *[f"UPDATE sites SET region = {region} WHERE id = {one('sites')}"] * 4,
            *[f"UPDATE visits SET site = {one('sites')} WHERE id = {one('visits')}"] * 2,
            *[f"UPDATE {table} SET note = {note} WHERE id = {one(table)}"] * 5,
            f"INSERT INTO visits (site, note) VALUES ({one('sites')}, {note})",
            f"INSERT INTO findings (visit, note) VALUES ({one('visits')}, {note})",
            f"DELETE FROM {table} WHERE id = {one(table)}"]))
        node.fleet.expect(state in (None, "23503"), f"works: {node.name} gets {state}")


def take_tickets(nodes, count):
    for node in nodes:
        node.rows(f"INSERT INTO tickets (region) SELECT {(node.scopes or (1,))[0]} FROM generate_series(1, {count})")


def build(f, file):
    nodes, draw = lay_out(f), random.Random(f.opts.seed)
    head, second, ahead = nodes["head"].enrol(), nodes["second"].enrol(), nodes["ahead"]
    head.run(SCHEMA)
    second.sync()
    # Its territory is then full, so its tablet has to wish for a slot.
    second.run(["SELECT siding.create_invite(ARRAY['3']) FROM generate_series(1, 95)", "SELECT setval('handed', 500)"])
    for node in list(nodes.values())[2:]:
        node.enrol()
    settle(f)
    for node in nodes.values():
        node.invite = None

    # Whoever overwrites a time from next year opens a new era.
    for env in (skewed(YEAR), {}):
        ahead.stop()
        ahead.env = env
        ahead.start().run(["UPDATE sites SET note = 'from a wrong clock'", "UPDATE gauges SET note = 'the same' WHERE id < 4"][:2 * bool(env)])
    settle(f)
    head.run(["UPDATE sites SET note = 'put right', region = 2 WHERE id IN (3, 6)", "BEGIN", "UPDATE gauges SET note = 'put right' WHERE id < 3",
              "COMMENT ON TABLE gauges IS 'signed in a later era'", "COMMIT"])

    for is_last in (False, False, False, True):
        settle(f)
        for node in nodes.values():
            node.cut()
        for node in nodes.values():
            work(node, draw, 12)
        take_tickets(nodes.values(), 30)
        for node in [] if is_last else nodes.values():
            node.heal(LAN)
    head.run(MIGRATION)
    nodes["east"].run(["UPDATE gauges SET day = '2027-01-01', mm = 0.55, code = 77 WHERE id = 1", "UPDATE gauges SET inches = 5 WHERE id = 2",
                       "UPDATE gauges SET day = 'soon' WHERE id = 3", "DELETE FROM gauges WHERE id = 4"])
    (f.dir / "out").mkdir()
    save(f, nodes, answers, f.dir / "out", file)


def check(f, release, file):
    saved = Saved(f, release, lay_out=lay_out, file=file)
    nodes, draw = saved.nodes, random.Random(f.opts.seed)
    head, east = nodes["head"], nodes["east"]
    east.sync_port = fleet.free_port()
    saved.start()
    saved.expect("apart")
    f.expect((got := head.one("SELECT nextval('tickets_e_seq')")) == 121, f"sequences: the founder goes on with {got}")
    saved.bring_back()
    saved.expect("synced")

    # All that it has comes from a tablet, so it checks every old signature itself.
    f.add("mate", [east], east.scopes, start=False).env = saved.env
    mate = f.nodes[-1]
    mate.invite = head.one("SELECT siding.create_invite(ARRAY['2', '3'])")
    mate.start()
    f.agree([east, mate], [f"SELECT * FROM ({sql}) t ORDER BY t::text" for sql in QUERIES])

    gauges = "SELECT id, day::date, mm::float8, inches, code::int FROM gauges ORDER BY id"
    before = answer(head, gauges)
    head.run(["UPDATE gauges SET note = 'in no era', day = day WHERE id < 4",
              "ALTER TABLE gauges ALTER day TYPE timestamp, ALTER mm TYPE numeric, ALTER inches TYPE varchar(40), ALTER code TYPE int USING code::int"])
    for _ in range(3):
        for node in nodes.values():
            node.cut()
        for node in nodes.values():
            work(node, draw, 12)
        take_tickets(nodes.values(), 15_000)
        saved.bring_back()
    for node in nodes.values():
        f.expect((got := answer(node, gauges)) == before, f"retyped: {node.name} has {got[:5]} and not {before[:5]}")
        f.expect(node.one("SELECT count(*) FROM gauges WHERE note = 'in no era'") == 3, f"eras: an old value has won on {node.name}")
    for column in "abcde":
        f.expect(not (twice := head.one(f"SELECT count(*) - count(DISTINCT {column}) FROM tickets")), f"sequences: {column} has {twice} repeats")
    f.expect(head.one("SELECT min(b) > 1000000000 AND min(c) > 500 AND bool_and(mod(d, 3) = -1) FROM tickets"), "sequences: setval is forgotten")
    for node in nodes.values():
        sites = f"sites.region = ANY(ARRAY{list(node.scopes or (1, 2, 3))})"
        f.agree([head, node], [f"""SELECT * FROM sites LEFT JOIN visits ON site = sites.id LEFT JOIN findings ON visit = visits.id
                                   WHERE {sites} ORDER BY sites.id, visits.id, findings.id"""], 20)
        f.agree([head, node], [f"SELECT siding.fingerprint('{scope}')" for scope in node.scopes or (1, 2, 3)], 20)


@case("promise", "UPGRADE-1")
def odd_fleet_of_0_1_0(f):
    """It answers as it did, syncs to what 0.1.0 came to, and goes on moving its old rows and counting without a repeat."""
    check(f, "0.1.0", RELEASES / "0.1.0-odd.tar.xz")


@begins_on("0.1.0")
@case("held")
def another_odd_fleet(f):
    """The same for a fleet that an earlier release builds now, by --seed. It is kept if SAVE_TO names a file."""
    (release, old), new = old_release(), f.opts.bin
    file, f.opts.bin = os.environ.get("SAVE_TO", f.dir / "odd.tar.xz"), old
    build(f, file)
    while f.nodes:
        f.nodes[-1].kill()
        shutil.rmtree(f.nodes.pop().dir)
    f.opts.bin = new
    check(f, release, file)


LONE_QUERIES = [f"SELECT * FROM {table}" for table in ("sites", "visits", "findings", "tickets")]


def lay_out_lone_node(f):
    return {"head": f.add("head", start=False)}


@by_hand("it writes a saved folder, and scripts/releases runs it")
@case("held")
def save_lone_node(f):
    """A node that has never had a peer keeps no trace of where its rows lived under an earlier rule."""
    if "SAVE_TO" not in os.environ:
        raise Skip("SAVE_TO is not set")
    nodes = lay_out_lone_node(f)
    head = nodes["head"].start()
    head.run([*SCHEMA, "ALTER TABLE sites ADD crew int NOT NULL DEFAULT 7", "SELECT siding.set_scope_column('sites', 'crew')"])
    take_tickets([head], 5)
    (f.dir / "out").mkdir()
    save(f, nodes, lambda _: {"head": {sql: summary(head, sql) for sql in LONE_QUERIES}}, f.dir / "out", os.environ["SAVE_TO"])


@case("promise", "UPGRADE-1")
def lone_node_of_0_1_0(f):
    """It has all of its rows and counts on with no gap. Its first tablet gets those rows, and can move them."""
    saved = Saved(f, "0.1.0", lay_out=lay_out_lone_node, file=RELEASES / "0.1.0-lone.tar.xz")
    head = saved.nodes["head"].start()
    saved.expect("apart")
    got = head.rows("INSERT INTO tickets (region) VALUES (1) RETURNING a, b, c, d, e")
    f.expect(got == [(6, 1_000_000_006, 6, -16, 6)], f"sequences: it goes on with {got}")
    tablet = f.add("tablet", [head], (1, 2, 3, 7, 8), start=False)
    tablet.env = saved.env
    tablet.enrol().rows("UPDATE sites SET crew = 8 WHERE id < 10")
    f.sync()
    f.agree([head, tablet], [f"{sql} ORDER BY id" for sql in LONE_QUERIES[:3]])
    f.expect((got := head.rows("SELECT count(*), sum(crew) FROM sites")) == [(30, 219)], f"moves: the depot has {got}")
    # Back to the scopes that they were inserted in: some by a tablet's move, and the rest by the rule.
    for node, sql in [(tablet, "UPDATE sites SET crew = region WHERE id IN (5, 15)"), (head, "SELECT siding.set_scope_column('sites', 'region')"),
                      (tablet, "UPDATE sites SET region = 7 WHERE id > 12")]:
        node.rows(sql)
        f.sync()
        for reader in (head, tablet):
            comes_to(f, "returns", reader, "SELECT count(*) FROM sites, visits, findings WHERE site = sites.id AND visit = visits.id", [("60",)], 10)


@case("loss", "UPGRADE-21")
def rows_with_a_forgotten_root_outlive_a_collection(f):
    """A node that got such a row afresh took it for collected, once any later row of its first scope was. Every node then lost it."""
    saved = Saved(f, "0.1.0", lay_out=lay_out_lone_node, file=RELEASES / "0.1.0-lone.tar.xz")
    head = saved.nodes["head"]
    head.flags = ["--collect-every-ms", "200"]
    head.start().rows("DELETE FROM tickets")
    comes_to(f, "set-up", head, "SELECT * FROM siding.collection", [], 60)
    for name, scopes in [("second", None), ("tablet", (1, 7))]:
        node = f.add(name, [head], scopes, start=False)
        node.env = saved.env
        node.enrol()
    f.sync()
    for node in f.nodes:
        got = [node.one(f"SELECT count(*) FROM {table}") for table in ("sites", "visits", "findings")]
        f.expect(got == [30, 60, 60], f"kept: {node.name} has {got}")


@case("loss", "UPGRADE-22")
def late_edit_follows_a_row_whose_root_was_written_again(f):
    """The tablet that moves the row back to its first scope lacks the scope of the edit, so its links do not lead there."""
    saved = Saved(f, "0.1.0", lay_out=lay_out_lone_node, file=RELEASES / "0.1.0-lone.tar.xz")
    head = saved.nodes["head"].start()
    late, first, last = (f.add(name, [head], scopes, start=False) for name, scopes in [("late", (7,)), ("first", (7, 8)), ("last", (8, 1))])
    for node in (late, first, last):
        node.env = saved.env
        node.enrol()
    f.sync()
    late.cut()
    late.rows("UPDATE sites SET note = 'late' WHERE id = 3")
    for mover, crew in [(first, 8), (last, 1)]:
        f.require(mover.rows(f"UPDATE sites SET crew = {crew} WHERE id = 3") == 1, f"set-up: {mover.name} lacks the row")
        f.sync(first, last)
    late.heal(LAN)
    f.sync()
    for node in (head, last):
        comes_to(f, "follows", node, "SELECT crew, note FROM sites WHERE id = 3", [("1", "late")], 10)
