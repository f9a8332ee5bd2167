"""`siding.events` has each change on every depot, and on no tablet."""
import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import answer, case, connect, until
from steps_photos import back_up, restore
from steps_region import head_office, regional, tablet_of
from steps_visits import VISITS

ALL = "SELECT * FROM siding.events"
CHANGES = "SELECT node, login, action, detail FROM siding.events WHERE action <> 'join' ORDER BY at"

STEPS = [
    (VISITS[0], "CREATE TABLE", "table visits"),
    (VISITS[1], "siding.set_scope_column", "table_name => visits, column_name => site, nulls => refused"),
    ("ALTER TABLE visits ADD grade int", "ALTER TABLE", "column grade of table visits"),
    ("ALTER TABLE visits RENAME grade TO mark", "ALTER TABLE", "column mark of table visits (was column grade of table visits)"),
    ("CREATE INDEX by_mark ON visits (mark)", "CREATE INDEX", "index by_mark on table visits"),
    ("COMMENT ON TABLE visits IS 'walked'", "COMMENT", "comment on table visits"),
    ("DO $$ BEGIN CREATE TABLE notes (id int PRIMARY KEY); END $$", "CREATE TABLE", "table notes"),
    ("DROP TABLE notes", "DROP TABLE", "table notes (dropped)"),
    ("CREATE ROLE clerk LOGIN PASSWORD 'hunter2'", "CREATE ROLE", "role clerk"),
    ("GRANT pg_write_all_data TO clerk", "GRANT ROLE", "role pg_write_all_data to clerk"),
    ("GRANT USAGE ON SCHEMA public TO clerk", "GRANT", "usage on schema public to clerk"),
    ("GRANT SELECT ON visits TO clerk", "GRANT", "select on table visits to clerk"),
    ("ALTER TABLE visits OWNER TO clerk", "ALTER TABLE", "table visits to owner clerk"),
    ("ALTER TABLE visits ENABLE ROW LEVEL SECURITY", "ALTER TABLE", "rights on table visits"),
    ("CREATE POLICY own ON visits USING (true)", "CREATE POLICY", "policy own on table visits"),
    ("REASSIGN OWNED BY clerk TO siding", "REASSIGN OWNED", "all that clerk owns to owner siding"),
    ("SELECT siding.allow_on_tablets('clerk')", "siding.allow_on_tablets", "role => clerk, allowed => true"),
    ("ALTER ROLE clerk PASSWORD 'hunter3'", "ALTER ROLE", "role clerk"),
    ("CREATE TABLE IF NOT EXISTS visits (id int)", None, None),
    ("CREATE TEMPORARY TABLE scratch (id int)", None, None),
    ("BEGIN; CREATE TABLE never (id int); ROLLBACK", None, None),
    ("BEGIN; SAVEPOINT s; CREATE TABLE never (id int); ROLLBACK TO s; CREATE VIEW v AS SELECT 1; COMMIT", "CREATE VIEW", "view v"),
    ("BEGIN; SELECT siding.create_invites(2, ARRAY['1']); ROLLBACK", "siding.create_invites", "count => 2, scopes => {1}, valid_for => 7 days"),
    ("SELECT siding.take_schema()", "siding.take_schema", ""),
    ("SELECT siding.enable_feature('roles')", "siding.enable_feature", "name => roles"),
    ("SELECT siding.set_depot_retention('70 days')", "siding.set_depot_retention", "longer_by => 70 days"),
]


@case("held")
def events_name_each_change_that_was_committed(f):
    office = f.add("office")
    with connect(office.port) as conn:
        for statement, _, _ in STEPS:
            conn.execute(statement)
    f.expect(office.state("ALTER TABLE visits ADD mark int") == "42701", "set-up: the statement did not fail")
    for view in ("events", "invites"):
        f.expect(office.state(f"SET ROLE clerk; SELECT * FROM siding.{view}") == "42501", f"private: an ordinary role can read siding.{view}")
    office.kill()
    office.start()
    found, expected = office.rows(CHANGES), [("office", "siding", action, detail) for _, action, detail in STEPS if action]
    f.expect(found == expected, f"events: {[it for it in found if it not in expected]} in place of {[it for it in expected if it not in found]}")


@case("loss")
def kill_parts_no_call_from_its_event(f):
    office, tablet = f.pair(*VISITS)
    tablet.stop()
    rng, numbers = random.Random(f.opts.seed), itertools.count(2)

    def repeat(statement):
        try:
            with connect(office.port) as conn:
                while True:
                    conn.execute(statement())
        except psycopg.OperationalError:
            pass

    calls = [lambda: "SELECT siding.create_invite(ARRAY['1'])", lambda: f"SELECT siding.set_scopes('tablet', ARRAY['{next(numbers)}'])"]
    for _ in range(8):
        with ThreadPoolExecutor() as pool:
            clients = [pool.submit(repeat, it) for it in calls]
            time.sleep(0.2 + rng.random() / 10)
            office.kill()
        for client in clients:
            client.result()
        office.start()
        made, told = (office.one(f"SELECT count(*) FROM siding.{it}") for it in ("invites", "events WHERE action = 'siding.create_invite'"))
        f.require(made == told, f"events: {told} for {made} invites")
        held = office.one("SELECT scopes::text FROM siding.nodes WHERE name = 'tablet'")
        last = office.rows("SELECT detail FROM siding.events WHERE action = 'siding.set_scopes' ORDER BY at DESC LIMIT 1")
        f.require(last == ([] if held == "{1}" else [(f"node => tablet, scopes => {held}",)]), f"events: {last} is the last, and the tablet has {held}")
    f.expect(made > 1 and held != "{1}", "set-up: no call was made")


@case("held")
def every_depot_has_the_events_and_no_tablet(f):
    office = head_office(f, *VISITS)
    hub = regional(f, "hub", office, [1])
    far = regional(f, "far", office, [1], through=[hub], advertises=False)
    tablet = tablet_of(f, "tablet", office, [far], [1])
    f.sync()
    f.expect(tablet.rows(ALL) == [], "tablets: it has events")
    far.rows("SELECT siding.set_scopes('tablet', ARRAY[]::text[])")
    far.rows("SELECT siding.revoke('tablet')")
    f.agree([far, hub, office], [ALL])
    found = office.rows(CHANGES)[-2:]
    f.expect(found == [("far", "siding", "siding.set_scopes", "node => tablet, scopes => {}"), ("far", "siding", "siding.revoke", "node => tablet")],
             f"events: {found}")
    joined = [name for name, in office.rows("SELECT node FROM siding.events WHERE action = 'join' ORDER BY at")]
    f.expect(joined == ["office", "hub", "far", "tablet"], f"joins: {joined}")


@case("held")
def events_outlast_random_cuts_kills_and_restores(f):
    """One of the four depots is of the previous release, so it keeps none and passes none on."""
    rng, made = random.Random(f.opts.seed), 0
    f.adds_previous = "0.6.0"
    office = f.add("office")
    second = f.add("second", [office])
    old = f.add("old", [office, second])
    third = f.add("third", [office, second, old])
    depots = [node.upgrade() or node for node in (office, second, third)]
    f.settle()
    back_up(f, second)
    invites = "SELECT count(*) FROM siding.events WHERE action = 'siding.create_invite'"

    def settle():
        for node in depots:
            node.heal()
            node.rows("SELECT siding.sync_now()")
        f.require(until(lambda: all(node.one(invites) == made for node in depots), 90), f"all: {[answer(it, invites) for it in depots]} of {made}")

    for _ in range(30):
        node, draw = rng.choice(depots), rng.random()
        if draw < 0.6:
            node.rows("SELECT siding.create_invite(ARRAY['1'])")
            made += 1
        elif draw < 0.85:
            node.cut() if rng.random() < 0.5 else node.heal()
        elif draw < 0.95:
            node.kill()
            node.start()
        else:
            settle()
            restore(f, second)
    settle()
    f.agree(depots, [ALL])
