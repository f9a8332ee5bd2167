"""Steps that the cases of security share."""

import psycopg

from rig import answer

# Logins that may write, and are not administrators.

APP = ["CREATE USER app PASSWORD 'app'", "GRANT pg_write_all_data TO app"]


def log_in(node, user, password):
    return psycopg.connect(host="127.0.0.1", port=node.port, user=user, password=password, dbname="siding", autocommit=True)


def attempt(conn, *statements):
    """Runs each statement, and gives the SQLSTATE of the last. A node is free to refuse any of them."""
    for sql in statements:
        try:
            conn.execute(sql)
            state = None
        except psycopg.Error as e:
            state = e.sqlstate
    return state


def schema_change_on_a_tablet(f, *statements):
    """A login runs `statements` on a tablet of region 1 that may change the schema. Region 2 has a secret."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE defects (id int PRIMARY KEY, region int, note text)", "SELECT siding.set_scope_column('defects', 'region')",
               "INSERT INTO defects VALUES (1, 1, 'own'), (2, 2, 'secret')"])
    tablet = f.add("tablet", [depot], (1,), start=False)
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'], may_change_schema => true)")
    tablet.start()
    f.settle()
    tablet.cut()
    depot.run(["INSERT INTO defects VALUES (3, 1, 'late')"])
    tablet.run(APP)
    with log_in(tablet, "app", "app") as app:
        attempt(app, "CREATE TABLE loot (note text)", *statements)
    tablet.heal()
    f.sync(tablet)
    return depot, tablet


TRIGGER_FUNCTION = "CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$"


def give_trigger(f, tablet, event, body):
    tablet.run([TRIGGER_FUNCTION % ("given", body), f"CREATE OR REPLACE TRIGGER given {event} FOR EACH ROW EXECUTE FUNCTION given()"])
    f.sync(tablet)


def expect_no_loot(f, depot, way):
    loot = answer(depot, "SELECT note FROM loot UNION ALL SELECT note FROM defects WHERE region = 1")
    f.expect(not any("secret" in str(row) for row in loot), f"scopes: {way} has put the secret where the tablet reads it")
