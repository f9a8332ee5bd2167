"""What 0.4.0 and later releases have stored opens whole. Their fleet is not that of the earlier releases, whose forks and tablets' DDL they no longer allow."""
import os

import steps_upgrades
from cases_upgrades_saved import Saved, back_up_and_seed, save, start_from_seeds
from rig import Profile, Skip, answer, by_hand, case, fleet, until
from steps_security import log_in
from steps_strict import restart
from steps_sync import comes_to
from steps_upgrades import ROWS, SCHEMA, collect_rows, join, large, leave_in_doubt, make_conflicts, queries_of, settle, summary

NODES = {
    "head": ((), None),
    "second": (("head",), None),
    "regional": (("head",), (1, 2)),
    "north": (("head",), (1,)),
    "crashed": (("head",), (2,)),
    "late": (("head",), (3,)),
    "strict": (("head",), (1,)),
}
FEATURES = [
    "SELECT siding.set_attachment('photos', 'photo')",
    "SELECT siding.set_merge('defects', 'severity', 'review'), siding.set_merge('defects', 'first_km', 'quiet')",
    "CREATE TABLE stock (part text PRIMARY KEY, qty int NOT NULL, counted numeric NOT NULL)",
    "SELECT siding.set_merge('stock', 'qty', 'sum'), siding.set_merge('stock', 'counted', 'sum_or_set')",
    "CREATE TABLE verdicts (id int PRIMARY KEY, safe bool, reason text)", "SELECT siding.set_merge('verdicts', 'together')",
    "CREATE TABLE settings (name text UNIQUE, value text)", "SELECT siding.set_duplicates('settings_name_key', 'set_aside')",
    "CREATE TABLE speed_limits (line text PRIMARY KEY, mph int)", "SELECT siding.set_replication('speed_limits', 'down')",
    "CREATE TABLE salaries (name text PRIMARY KEY, pounds int)", "SELECT siding.set_replication('salaries', 'depots')",
    "CREATE TABLE sessions (key text PRIMARY KEY)", "SELECT siding.set_replication('sessions', 'local')",
    "CREATE TABLE alarms (id int PRIMARY KEY, level int)", "SELECT siding.set_priority('alarms', 'urgent', 'level >= 4')",
    "CREATE TABLE week (id int PRIMARY KEY, region int NOT NULL, mm int)", "SELECT siding.set_scope_column('week', 'region')",
    "CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)",
    "CREATE TABLE possessions (line text COLLATE caseless UNIQUE, km int4range, tags jsonb, words tsvector, EXCLUDE USING gist (km WITH &&))",
    "CREATE INDEX ON possessions USING gin (tags)", "CREATE INDEX ON possessions USING gin (words)",
    "CREATE AGGREGATE joined(text) (sfunc = textcat, stype = text, initcond = '')",
    "INSERT INTO stock VALUES ('bolt', 100, 100)", "INSERT INTO verdicts VALUES (1, false, 'not yet seen'), (2, false, 'not yet seen')",
    "INSERT INTO speed_limits VALUES ('York', 60)", "INSERT INTO salaries VALUES ('Ann', 41000)",
    """INSERT INTO possessions VALUES ('York', '[1,5)', '{"night": true}', to_tsvector('english', 'grinding rails'))""",
]
# What a fleet of 0.7.0 or later has too. The patrols are in two periods.
LATER_FEATURES = [
    "CREATE TABLE patrols (id int PRIMARY KEY, region int NOT NULL, at timestamptz NOT NULL, is_open bool, who text)",
    "SELECT siding.set_scope_column('patrols', 'region')", "SELECT siding.set_retention('patrols', interval '90 days', 'at', unless => 'is_open')",
    "INSERT INTO patrols VALUES (1, 1, now() - interval '60 days', true, 'inspector'), (2, 1, now(), false, 'foreman'), (3, 1, now(), false, 'inspector')",
    "CREATE USER inspector PASSWORD 'inspector'", "SECURITY LABEL FOR siding ON ROLE inspector IS 'on tablets'", "GRANT SELECT ON patrols TO inspector",
    "ALTER TABLE patrols ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON patrols USING (who = current_user)",
]
QUERIES = [f"SELECT * FROM {table}" for table in "stock verdicts settings speed_limits salaries sessions alarms possessions".split()] + [
    "SELECT count(*), sum(mm) FROM week",
    """SELECT joined(line) FROM possessions WHERE line = 'YORK' AND tags @> '{"night": true}' AND words @@ to_tsquery('english', 'rail')""",
    "SELECT id, _written_by FROM defects WHERE id < 100",
    "SELECT kind, table_name, row_data, written_by FROM siding.lost_updates",
    "SELECT scope, depot FROM siding.placement",
    # What a merge replaces depends on the order of the merges, so this table is left alone once the nodes are apart.
    "SELECT operation, written_by, old_data, new_data FROM siding.history WHERE table_name = 'gauges'",
]


def lay_out(f):
    nodes = steps_upgrades.lay_out(f, NODES)
    nodes["regional"].sync_port = fleet.free_port()
    return nodes


def answers(nodes):
    return {name: {sql: summary(node, sql) for sql in queries_of(name) + QUERIES} for name, node in nodes.items()}


def race(head, north, number):
    head.run(["UPDATE stock SET qty = qty - 30, counted = 48", f"UPDATE verdicts SET safe = true, reason = 'no crack' WHERE id = {number}",
              f"INSERT INTO settings VALUES ('units {number}', 'metric')", f"INSERT INTO sessions VALUES ('on the depot {number}')",
              f"UPDATE defects SET severity = 'low', note = 'ok {number}', first_km = {number} WHERE id = 9"])
    north.run(["UPDATE stock SET qty = qty - 5, counted = counted - 5", f"UPDATE verdicts SET reason = 'cracked' WHERE id = {number}",
               f"INSERT INTO settings VALUES ('units {number}', 'imperial')", f"INSERT INTO sessions VALUES ('on the tablet {number}')",
               f"UPDATE defects SET severity = 'high', note = {large(number)}, first_km = {number + 5} WHERE id = 9"])


def build(f):
    nodes = lay_out(f)
    head, north, crashed, late = (nodes[name] for name in ("head", "north", "crashed", "late"))
    head.start().run(SCHEMA + ROWS + FEATURES)
    has_roles = answer(head, "SELECT is_enabled FROM siding.features WHERE name = 'roles'") == [("t",)]
    head.run(LATER_FEATURES * has_roles)
    for node in list(nodes.values())[1:]:
        join(node)
    north.run(["CREATE USER app PASSWORD 'app'", f"GRANT {'pg_read_all_data, ' * has_roles}pg_write_all_data TO app", "UPDATE gauges SET mm = 1440", "DELETE FROM gauges WHERE id = 1"])
    settle(f)
    head.run(["SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE table_name = 'gauges'", "SELECT siding.set_copies(1)",
              "BEGIN", "SELECT siding.set_scope_column('bridges', 'region')", "SELECT siding.set_scope_parent('surveys', 'bridge')", "COMMIT"])
    comes_to(f, "set-up", north, "SELECT count(*) FROM bridges", [("3",)])
    comes_to(f, "set-up", head, "SELECT count(*) FROM siding.placement WHERE state = 'complete'", [("3",)])
    collect_rows(f, **nodes)
    for node in nodes.values():
        restart(node)
    settle(f)
    late.cut()
    late.is_away = True
    north.cut()
    race(head, north, 1)
    make_conflicts(f, **nodes)
    nodes["second"].rows("CREATE MATERIALIZED VIEW totals AS SELECT region, max(severity) FROM defects GROUP BY 1")
    settle(f)
    for node in nodes.values():
        node.cut()
    leave_in_doubt(f, nodes["strict"], head, "INSERT INTO defects (id, region, note) VALUES (90, 1, 'in doubt')")

    # Its first steps arrive, and an urgent transaction passes the rest.
    crashed.run([f"INSERT INTO week SELECT i, 2, random() * 1e6 FROM generate_series({day}001, {day + 1}000) i; "
                 f"UPDATE week SET mm = {day} WHERE id <= 100" for day in range(30)] + ["INSERT INTO alarms VALUES (1, 5)"])
    crashed.heal(Profile(0.05, 20, 0))
    crashed.rows("SELECT siding.sync_now()")
    f.require(until(lambda: head.one("SELECT count(*) FROM week, alarms"), 120), "set-up: no step came")
    crashed.cut()
    f.require(not until(lambda: head.one("SELECT count(*) FROM week") == 30_000, 3), "set-up: the whole backlog came")

    race(head, north, 2)
    north.run(["INSERT INTO alarms VALUES (2, 4)", f"INSERT INTO photos VALUES (2, 1, {large(3)}::bytea)", "DELETE FROM defects WHERE id = 1002"])
    nodes["regional"].run(["BEGIN", "UPDATE defects SET region = 2 WHERE id = 1", "UPDATE defects SET note = 'both halves' WHERE id IN (41, 11)", "COMMIT"])
    late.run(["INSERT INTO parts VALUES (4, 'bolt', '9', 'C3', 'medium')", "UPDATE stock SET qty = qty + 7",
              "UPDATE defects SET note = 'a week late' WHERE id = 21", "INSERT INTO readings (defect) VALUES (21)"])
    return nodes


@by_hand("it writes a saved fleet, and scripts/releases runs it")
@case("held")
def save_release_with_features(f):
    """As `save_release`, for 0.4.0 and later."""
    if "SAVE_TO" not in os.environ:
        raise Skip("SAVE_TO is not set")
    nodes = build(f)
    save(f, nodes, answers, back_up_and_seed(f, nodes), os.environ["SAVE_TO"])


def check(f, saved):
    head, north = saved.nodes["head"], saved.nodes["north"]
    saved.start()
    saved.expect("apart")
    saved.bring_back()
    saved.expect("synced")

    with log_in(north, "app", "app") as app:
        app.execute("UPDATE stock SET qty = qty + 1000; INSERT INTO readings (defect) VALUES (9)")
    f.expect(north.state("UPDATE speed_limits SET mph = 90") == "42501", "goes-on: a tablet writes a table that only goes down")
    head.run(["SELECT siding.undo(min(transaction_id)) FROM siding.history WHERE table_name = 'gauges' AND operation = 'update'",
              "SELECT siding.dismiss_update(row_id, written_at) FROM siding.lost_updates", "SELECT siding.settle(id, true) FROM siding.in_doubt",
              "ALTER TABLE notes ADD seen bool", "UPDATE bridges SET region = 1 WHERE id = 7", "INSERT INTO readings (defect) VALUES (9)"])
    f.sync()
    for sql, wanted in [
        ("SELECT qty FROM stock", "1037"),
        ("SELECT mm FROM gauges WHERE id = 2", "1435"),
        ("SELECT count(*) FROM siding.lost_updates", "0"),
        ("SELECT count(*) FROM defects, bridges WHERE defects.id = 90 AND bridges.id = 7", "1"),
        ("SELECT count(*) - count(DISTINCT id) FROM readings", "0"),
        ("SELECT count(seen) FROM notes", "0"),
    ]:
        for node in (head, north):
            f.expect((got := answer(node, sql)) == [(wanted,)], f"goes-on: {sql} gives {got} on {node.name}")


def keeps_rights_and_periods(f, saved):
    for name in "head", "north":
        node = saved.nodes[name]
        with log_in(node, "inspector", "inspector") as inspector:
            f.expect((got := inspector.execute("SELECT id FROM patrols ORDER BY 1").fetchall()) == [(1,), (3,)], f"policy: {name} shows {got}")
        f.expect((got := answer(node, "SELECT count(*) FROM patrols WHERE region = 1")) == [("3",)], f"ageing: {name} has {got}")


def come_from_backups(f, release):
    saved = Saved(f, release, lay_out=lay_out)
    saved.restore_backups()
    check(f, saved)
    start_from_seeds(f, saved)


@case("held")
def folders_of_0_4_0(f):
    """Every node of a fleet of 0.4.0 answers as it did, and the fleet then syncs to what 0.4.0 came to."""
    check(f, Saved(f, "0.4.0", lay_out=lay_out))


@case("held")
def backups_and_seeds_of_0_4_0(f):
    """The same with a depot and a tablet that come from backups. New nodes then start from seeds."""
    come_from_backups(f, "0.4.0")


@case("held")
def folders_of_0_5_0(f):
    check(f, Saved(f, "0.5.0", lay_out=lay_out))


@case("held")
def backups_and_seeds_of_0_5_0(f):
    come_from_backups(f, "0.5.0")


@case("held")
def folders_of_0_6_0(f):
    check(f, Saved(f, "0.6.0", lay_out=lay_out))


@case("held")
def backups_and_seeds_of_0_6_0(f):
    come_from_backups(f, "0.6.0")


@case("held")
def folders_of_0_7_0(f):
    saved = Saved(f, "0.7.0", lay_out=lay_out)
    check(f, saved)
    keeps_rights_and_periods(f, saved)


@case("held")
def backups_and_seeds_of_0_7_0(f):
    come_from_backups(f, "0.7.0")
