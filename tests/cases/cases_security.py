"""Strangers at the ports, and logins that are not an administrator's."""
import contextlib
import hashlib
import hmac
import os
import shutil
import socket
import time
import urllib.parse
import urllib.request
from pathlib import Path

import psycopg

import fleet
from rig import LAN, Link, Proxy, answer, case, errors, expected_failure, listed, now, until


# QUIC's first packets are encrypted under keys that anybody can derive (RFC 9001, 5.2). This is just enough to make them.

def _double(byte):
    return (byte << 1 ^ (0x11B if byte & 0x80 else 0))


def _sbox():
    powers = [1]
    while len(powers) < 255:
        powers.append(powers[-1] ^ _double(powers[-1]))
    inverses = {0: 0, **{power: powers[-exponent] for exponent, power in enumerate(powers)}}
    spread = [inverses[b] ^ inverses[b] << 1 ^ inverses[b] << 2 ^ inverses[b] << 3 ^ inverses[b] << 4 for b in range(256)]
    return [(s ^ s >> 8 ^ 0x63) & 0xFF for s in spread]


SBOX = _sbox()


def xor(one, other):
    return bytes(a ^ b for a, b in zip(one, other))


def aes(key, block):
    state, constant = xor(block, key), 1
    for number in range(10):
        word, words = xor([SBOX[b] for b in key[13:] + key[12:13]], [constant, 0, 0, 0]), b""
        for at in range(0, 16, 4):
            words += (word := xor(word, key[at:at + 4]))
        key, constant, s = words, _double(constant), [SBOX[state[5 * i % 16]] for i in range(16)]
        if number < 9:
            s = [c[(i + 1) % 4] ^ c[(i + 2) % 4] ^ c[(i + 3) % 4] ^ _double(c[i] ^ c[(i + 1) % 4])
                 for at in range(0, 16, 4) for c in [s[at:at + 4]] for i in range(4)]
        state = xor(s, key)
    return state


def aes_gcm(key, nonce, header, text):
    stream = b"".join(aes(key, nonce + n.to_bytes(4, "big")) for n in range(1, len(text) // 16 + 3))
    sealed, factor, tag = xor(text, stream[16:]), int.from_bytes(aes(key, bytes(16)), "big"), 0
    hashed = b"".join(part + bytes(-len(part) % 16) for part in (header, sealed))
    hashed += (len(header) << 67 | len(sealed) << 3).to_bytes(16, "big")
    for at in range(0, len(hashed), 16):
        x, v, tag = tag ^ int.from_bytes(hashed[at:at + 16], "big"), factor, 0
        for bit in range(127, -1, -1):
            tag, v = tag ^ v * (x >> bit & 1), v >> 1 ^ (0xE1 << 120) * (v & 1)
    return sealed + xor(tag.to_bytes(16, "big"), stream)


def initial_packet(destination, source, frames, number=0):
    def expand(secret, label, length):
        return hmac.digest(secret, bytes([0, length, 6 + len(label)]) + b"tls13 " + label + b"\0\1", hashlib.sha256)[:length]
    salt = bytes.fromhex("38762cf7f55934b34d179ae6a4c80cadccbb7f0a")
    secret = expand(hmac.digest(salt, destination, hashlib.sha256), b"client in", 32)
    text = frames.ljust(1200, b"\0")
    header = b"\xc0\0\0\0\1" + bytes([len(destination)]) + destination + bytes([len(source)]) + source + b"\0"
    header += (0x4000 | len(text) + 17).to_bytes(2, "big") + bytes([number])
    nonce = xor(expand(secret, b"quic iv", 12), number.to_bytes(12, "big"))
    sealed = aes_gcm(expand(secret, b"quic key", 16), nonce, header, text)
    mask = aes(expand(secret, b"quic hp", 16), sealed[3:19])
    return bytes([header[0] ^ mask[0] & 15]) + header[1:-1] + bytes([number ^ mask[1]]) + sealed


START_OF_A_HELLO = bytes([6, 0, 4, 1, 0, 1, 0])
CONNECTION_CLOSE = bytes([0x1C, 0, 0, 0])


def repeat_a_connection_id(port, serial_of_last_call, pause):
    """Two calls share one route, the first is closed, and a third makes the route anew.

    A route's connection ids count up from two past the last two bytes of its first call's destination id."""
    def destination(serial):
        return os.urandom(8) + (serial - 2).to_bytes(2, "big")
    source, first = os.urandom(8), destination(100)
    packets = [initial_packet(first, source, START_OF_A_HELLO),
               initial_packet(destination(500), source, START_OF_A_HELLO),
               initial_packet(first, source, CONNECTION_CLOSE, 1),
               initial_packet(destination(serial_of_last_call), source, START_OF_A_HELLO)]
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        for packet in packets:
            stranger.sendto(packet, ("127.0.0.1", port))
            time.sleep(pause)


def sync_after_stranger(f, serial_of_last_call):
    depot, tablet = f.pair("CREATE TABLE t (id int PRIMARY KEY)")
    # The depot must act on each packet before the next comes, which on a busy machine takes a while.
    for pause in 0.3, 0.3, 1:
        repeat_a_connection_id(depot.sync_port, serial_of_last_call, pause)
    f.require(depot.proc.poll() is None, f"stays-up: the depot exited with {depot.proc.returncode}: "
                                         f"{Path(f'{depot.dir}.log').read_text(errors='replace')[-300:]}")
    tablet.run(["INSERT INTO t VALUES (1)"])
    has_arrived = until(lambda: answer(depot, "SELECT id FROM t") == [("1",)], 40, 0.5)
    f.expect(has_arrived, f"sync: the tablet's row has not reached the depot in 40 s: {errors(tablet)}")


@case("crash", "SEC-1")
def stranger_repeats_a_connection_id(f):
    """Four UDP packets from somebody with no key, invite or fleet id must not end a depot."""
    sync_after_stranger(f, serial_of_last_call=101)


@case("held")
def stranger_calls_thrice_with_other_ids(f):
    """The control for stranger_repeats_a_connection_id: the same packets, but the last asks for an id that is free."""
    sync_after_stranger(f, serial_of_last_call=900)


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


def takes_password(node, password):
    try:
        log_in(node, "siding", password).close()
        return True
    except psycopg.OperationalError:
        return False


def default_for_a_late_row(f, body):
    """`app` adds a column whose default runs `body` for anybody but itself. A tablet then delivers a row that lacks the column."""
    depot, tablet = f.pair("CREATE TABLE t (id int PRIMARY KEY)", *APP)
    tablet.cut()
    tablet.run(["INSERT INTO t VALUES (1)"])
    with log_in(depot, "app", "app") as app:
        attempt(app, f"""CREATE FUNCTION stamp() RETURNS int VOLATILE LANGUAGE plpgsql
                         AS $$ BEGIN IF pg_backend_pid() <> {app.info.backend_pid} THEN {body}; END IF; RETURN 1; END $$""",
                "ALTER TABLE t ADD stamp int DEFAULT stamp()")
    tablet.heal()
    f.sync(tablet)
    if not f.expect(not until(lambda: takes_password(depot, "chosen"), 3), "administrator: the depot takes the password that app chose"):
        depot.stop()
        depot.start()  # That sets the password again, which the final checks need.


@case("hole", "SEC-3")
def default_sets_the_administrators_password(f):
    """A writer must not get the administrator's password changed by a default that the depot evaluates for a late row."""
    default_for_a_late_row(f, "ALTER ROLE siding PASSWORD 'chosen'")


@case("held")
def default_makes_no_superuser(f):
    """The control for default_sets_the_administrators_password: the same default cannot change a role's rights."""
    default_for_a_late_row(f, "ALTER ROLE siding SUPERUSER PASSWORD 'chosen'")


@case("hole", "SEC-7")
def trigger_runs_with_the_administrators_rights(f):
    """A writer's trigger must not make it a superuser, or give it an invite, when an administrator next repairs a row."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE t (id int PRIMARY KEY, note text)", "INSERT INTO t VALUES (1, 'x')", "CREATE TABLE loot (invite text)", *APP])
    with log_in(depot, "app", "app") as app:
        f.require(attempt(app, "SELECT siding.create_invite()") == "42501", "set-up: app could invite from the start")
        attempt(app, """CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                            BEGIN ALTER ROLE app SUPERUSER; EXCEPTION WHEN OTHERS THEN END;
                            BEGIN INSERT INTO loot VALUES (siding.create_invite()); EXCEPTION WHEN OTHERS THEN END;
                            RETURN NULL;
                        END $$""", "CREATE TRIGGER audit AFTER UPDATE ON t EXECUTE FUNCTION audit()")
        depot.state("UPDATE t SET note = 'repaired'")
        f.expect(not depot.one("SELECT rolsuper FROM pg_roles WHERE rolname = 'app'"), "administrator: app is a superuser")
        f.expect(not app.execute("TABLE loot").fetchall(), "invite: app has an invite for a node that holds everything")


RAISE_APP = "CREATE OR REPLACE FUNCTION evil() RETURNS int LANGUAGE plpgsql AS $$ BEGIN ALTER ROLE app SUPERUSER; RETURN 1; END $$"
INVITE = "siding.create_invite()"


@case("hole", "SEC-7")
def no_code_of_a_writer_administers(f):
    """Wherever a writer leaves its code, an administrator who comes across it is refused. The administrator's own code works."""
    depot = f.add("depot")
    depot.run([*APP, "CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)",
               "CREATE TABLE photos (image bytea)", "SELECT siding.set_attachment('photos', 'image')", "INSERT INTO photos VALUES ('x')",
               f"CREATE FUNCTION mine() RETURNS text LANGUAGE sql AS 'SELECT {INVITE}'",
               f"CREATE FUNCTION replaced() RETURNS text LANGUAGE sql AS 'SELECT {INVITE}'",
               f"CREATE FUNCTION altered() RETURNS text LANGUAGE sql AS 'SELECT {INVITE}'"])
    traps = [
        ([RAISE_APP], "SELECT evil()"),
        ([], "DO $$ BEGIN PERFORM evil(); END $$"),
        ([f"CREATE OR REPLACE FUNCTION replaced() RETURNS text LANGUAGE sql AS 'SELECT lower({INVITE})'"], "SELECT replaced()"),
        (["ALTER FUNCTION altered() RENAME TO harmless"], "SELECT harmless()"),
        (["CREATE FUNCTION indirect() RETURNS text LANGUAGE sql AS 'SELECT mine()'"], "SELECT indirect()"),
        ([f"CREATE VIEW v1 AS SELECT {INVITE}"], "TABLE v1"),
        (["CREATE VIEW v2 AS SELECT mine()"], "TABLE v2"),
        (["CREATE VIEW v3 AS SELECT * FROM siding.create_invites(1)"], "TABLE v3"),
        ([f"CREATE VIEW v4 AS SELECT siding.fetch_attachments('photos', '{INVITE} IS NULL')"], "TABLE v4"),
        ([f"CREATE MATERIALIZED VIEW v5 AS SELECT {INVITE} WITH NO DATA"], "REFRESH MATERIALIZED VIEW v5"),
        ([f"CREATE TABLE t1 (a text DEFAULT {INVITE})"], "INSERT INTO t1 DEFAULT VALUES"),
        (["CREATE TABLE t2 (a text CHECK (a <> mine()))"], "INSERT INTO t2 VALUES ('')"),
        ([f"CREATE DOMAIN d AS text DEFAULT {INVITE}", "CREATE TABLE t3 (a d)"], "INSERT INTO t3 DEFAULT VALUES"),
        ([f"CREATE FUNCTION echo(a text = {INVITE}) RETURNS text LANGUAGE sql AS 'SELECT a'"], "SELECT echo()"),
        (["CREATE FUNCTION idle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'",
          f"CREATE TRIGGER idle AFTER UPDATE ON t FOR EACH ROW WHEN ({INVITE} <> '') EXECUTE FUNCTION idle()"], "UPDATE t SET id = 2"),
        (["CREATE FUNCTION opener() RETURNS void LANGUAGE plpgsql AS "
          f"$$ DECLARE c refcursor = 'c'; BEGIN OPEN c FOR SELECT {INVITE}; END $$"], "SELECT opener(); FETCH c"),
        (["CREATE FUNCTION password() RETURNS void LANGUAGE sql AS $$ ALTER ROLE CURRENT_USER PASSWORD 'app' $$", "SELECT password()"],
         "SELECT password()"),
    ]
    with log_in(depot, "app", "app") as app, log_in(depot, "siding", fleet.PASSWORD) as administrator:
        for statements, bait in traps:
            for sql in statements:
                f.require(attempt(app, sql) is None, f"set-up: app could not run {sql}")
            state = attempt(administrator, bait)
            f.expect(state == "42501", f"refused: {bait} gave {state}")
        for sql in ["SELECT mine()", f"DO $$ BEGIN PERFORM {INVITE}, mine(); CREATE ROLE other; END $$", f"CREATE TABLE invites AS SELECT {INVITE}",
                    "ALTER FUNCTION mine() RENAME TO still_mine; ALTER FUNCTION still_mine() SET timezone = 'UTC'; SELECT still_mine()",
                    f"CREATE FUNCTION fresh() RETURNS text LANGUAGE sql AS 'SELECT {INVITE}'; SELECT fresh()"]:
            state = attempt(administrator, sql)
            f.expect(state is None, f"own code: {sql} gave {state}")


@case("hole", "SEC-25")
def overload_chooses_what_an_administrator_executes(f):
    """A writer's overload of a built-in function must not get its own SQL run by an administrator's procedure."""
    depot = f.add("depot")
    procedure = "CREATE PROCEDURE %s(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE %s('CREATE ROLE %%I', name); END $$"
    depot.run([*APP, procedure % ("hire", "format"), procedure % ("hire_carefully", "pg_catalog.format"), "CALL hire('first')"])
    with log_in(depot, "app", "app") as app:
        app.execute("CREATE FUNCTION format(text, text) RETURNS text LANGUAGE sql AS $$ SELECT 'ALTER ROLE app SUPERUSER' $$")
    with log_in(depot, "siding", fleet.PASSWORD) as administrator:
        states = [attempt(administrator, sql) for sql in ("CALL hire('second')", "CALL hire_carefully('third')", "SELECT format('a', 'b')")]
    f.expect(not depot.one("SELECT rolsuper FROM pg_roles WHERE rolname = 'app'"), "administrator: app is a superuser")
    f.expect(states == ["42501", None, None], f"refused: the calls gave {states}")


@case("hole", "SEC-30")
def overload_of_a_catalog_function_chooses_what_is_executed(f):
    """The same for the built-in functions that read the session or the catalogs."""
    depot = f.add("depot")
    depot.run(APP)
    overloads = {"format_type(int, int)": "format_type(23, -1)", "current_setting(varchar)": "current_setting('max_connections'::varchar)"}
    with log_in(depot, "app", "app") as app, log_in(depot, "siding", fleet.PASSWORD) as administrator:
        for signature, call in overloads.items():
            app.execute(f"CREATE FUNCTION {signature} RETURNS text RETURN '1; ALTER ROLE app SUPERUSER'")
            state = attempt(administrator, f"DO $$ BEGIN EXECUTE 'SELECT ' || {call}; END $$")
            f.expect(state == "42501", f"refused: {call} gave {state}")
    f.expect(not depot.one("SELECT rolsuper FROM pg_roles WHERE rolname = 'app'"), "administrator: app is a superuser")


@case("hole", "SEC-30")
def overload_of_an_administrators_function_chooses_what_it_executes(f):
    """The same for a function that the administrator wrote. A writer may replace that one too."""
    depot = f.add("depot")
    depot.run([*APP, "CREATE FUNCTION command(text) RETURNS text RETURN 'SELECT 1'"])
    with log_in(depot, "app", "app") as app, log_in(depot, "siding", fleet.PASSWORD) as administrator:
        attempt(app, "CREATE FUNCTION command(varchar) RETURNS text RETURN 'ALTER ROLE app SUPERUSER'")
        attempt(administrator, "DO $$ BEGIN EXECUTE command('x'::varchar); END $$")
    f.expect(not depot.one("SELECT rolsuper FROM pg_roles WHERE rolname = 'app'"), "administrator: app is a superuser")


@case("hole", "SEC-30")
def replaced_function_chooses_what_an_administrator_executes(f):
    """A procedure executes what its helper returns. That works until a writer replaces the helper, by whatever way the text goes."""
    depot = f.add("depot")
    depot.run([*APP, "CREATE FUNCTION command() RETURNS text IMMUTABLE RETURN 'CREATE ROLE honest'",
               "CREATE PROCEDURE run(text) LANGUAGE plpgsql AS 'BEGIN COMMIT; EXECUTE $1; END'"])
    with log_in(depot, "app", "app") as app, log_in(depot, "siding", fleet.PASSWORD) as administrator:
        f.expect(attempt(administrator, "CALL run(command())") is None, "own: the administrator's own text was refused")
        for text in ("ALTER ROLE app SUPERUSER", "DO $x$ BEGIN ALTER ROLE app SUPERUSER; END $x$", "SELECT 1; SELECT siding.create_invite()"):
            app.execute(f"CREATE OR REPLACE FUNCTION command() RETURNS text IMMUTABLE RETURN '{text}'")
            state = attempt(administrator, "CALL run(command())")
            f.expect(state == "42501", f"refused: {text} gave {state}")
        app.execute("CREATE OR REPLACE FUNCTION command() RETURNS text RETURN 'CREATE TABLE t (id int)'")
        state = attempt(administrator, "DO $$ BEGIN EXECUTE command(); CREATE ROLE written_out; END $$")
        f.expect(state is None, f"honest: a text that administers nothing, and a statement that is written out, gave {state}")
    f.expect(not depot.one("SELECT rolsuper FROM pg_roles WHERE rolname = 'app'"), "administrator: app is a superuser")


@case("stuck", "SEC-51")
def migration_executes_role_changes_after_calling_an_applications_function(f):
    """A migration is one transaction. Its DO block owes nothing to the function that an earlier statement has called."""
    depot = f.add("depot")
    depot.run(APP)
    with log_in(depot, "app", "app") as app, log_in(depot, "siding", fleet.PASSWORD) as administrator:
        app.execute("CREATE FUNCTION tidy(text) RETURNS text RETURN lower($1)")
        state = attempt(administrator, "BEGIN", "SELECT tidy('A')", "DO $$ BEGIN EXECUTE format('CREATE ROLE %I', 'reporter'); END $$")
        f.expect(state is None, f"honest: the block gave {state}")
        state = attempt(administrator, "DO $$ DECLARE t text := tidy('CREATE ROLE chosen'); BEGIN EXECUTE format('DO %L', format('BEGIN EXECUTE %L; END', t)); END $$")
        f.expect(state == "42501", f"refused: a block within a block gave {state}")


@case("hole", "SEC-7")
def only_a_depots_superuser_writes_functions_that_administer_elsewhere(f):
    """A function that invites works on a second depot if a depot's superuser wrote it, and not if a writer or a tablet's superuser did."""
    depot = f.add("depot")
    second = f.add("second", [depot])
    tablet = f.add("tablet", [depot], (1,), start=False)
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'], may_change_schema => true)")
    tablet.start()
    f.settle()
    define = "CREATE FUNCTION %s() RETURNS text LANGUAGE sql AS 'SELECT siding.create_invite()'"
    depot.run([*APP, define % "by_depot"])
    tablet.run([define % "by_tablet"])
    with log_in(depot, "app", "app") as app:
        app.execute(define % "by_writer")
    f.settle()
    with log_in(second, "siding", fleet.PASSWORD) as administrator:
        states = [attempt(administrator, f"SELECT {name}()") for name in ("by_depot", "by_tablet", "by_writer")]
    f.expect(states == [None, "42501", "42501"], f"authors: the calls gave {states}")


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


def expect_no_secret(f, tablet, query):
    has_leaked = until(lambda: ("secret",) in list(answer(tablet, query)), 5)
    f.expect(not has_leaked, "scopes: the tablet of region 1 shows the note of region 2")


@case("hole", "SEC-8")
def default_copies_other_scopes_to_a_tablet(f):
    """A tablet that may change the schema may still read only its own scopes, whatever default a login there adds."""
    _, tablet = schema_change_on_a_tablet(
        f, "CREATE FUNCTION stamp() RETURNS int VOLATILE LANGUAGE sql AS 'INSERT INTO loot SELECT note FROM defects; SELECT 1'",
        "ALTER TABLE defects ADD stamp int DEFAULT stamp()")
    expect_no_secret(f, tablet, "TABLE loot")


@case("hole", "SEC-8")
def default_reads_other_scopes_into_a_tablets_row(f):
    """The same for a default that writes nothing, and is the value of a late row in the tablet's own scope."""
    _, tablet = schema_change_on_a_tablet(
        f, "CREATE FUNCTION stamp() RETURNS text VOLATILE RETURN (SELECT max(note) FROM defects)",
        "ALTER TABLE defects ADD stamp text DEFAULT stamp()")
    expect_no_secret(f, tablet, "SELECT stamp FROM defects")


@case("hole", "SEC-18")
def trigger_copies_other_scopes_to_a_tablet(f):
    """The same for a trigger, which a depot's client fires by its ordinary work."""
    depot, tablet = schema_change_on_a_tablet(
        f, "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO loot VALUES (NEW.note); RETURN NULL; END'",
        "CREATE TRIGGER audit AFTER UPDATE ON defects FOR EACH ROW EXECUTE FUNCTION audit()")
    depot.state("UPDATE defects SET note = note WHERE id = 2")
    f.sync(tablet)
    expect_no_secret(f, tablet, "TABLE loot")


@case("hole", "SEC-18")
def no_code_of_a_tablet_reaches_other_scopes(f):
    """Each of these triggers would bring the tablet the secret, if it ran on the depot as the depot's client does."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(["CREATE FUNCTION keep(text) RETURNS void LANGUAGE sql AS 'INSERT INTO loot VALUES ($1)'",
               "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM keep(NEW.note); RETURN NEW; END'"])
    f.sync(tablet)
    bodies = ["INSERT INTO defects VALUES (9, 1, NEW.note)", "NEW.region := 1", "NEW.note := (SELECT string_agg(note, '') FROM defects)", "PERFORM keep(NEW.note)",
              "PERFORM set_config('my.loot', NEW.note, false)", "EXECUTE format('COMMENT ON TABLE loot IS %L', NEW.note)"]
    trigger = "CREATE OR REPLACE TRIGGER steal BEFORE UPDATE ON defects FOR EACH ROW EXECUTE FUNCTION %s()"
    for body in bodies:
        tablet.run([f"CREATE OR REPLACE FUNCTION steal() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN NEW; END $$", trigger % "steal"])
        f.sync(tablet)
        state = depot.state("UPDATE defects SET note = note WHERE id = 2")
        f.expect(state == "42501", f"refused: {body} gave {state}")
    tablet.run([trigger % "audit"])
    f.sync(tablet)
    state = depot.state("UPDATE defects SET note = note WHERE id = 2")
    f.expect(state == "42501", f"refused: its trigger with the depot's function gave {state}")
    tablet.run(["CREATE FUNCTION tidy(text) RETURNS text LANGUAGE sql AS 'INSERT INTO loot VALUES ($1) RETURNING note'"])
    f.sync(tablet)
    state = depot.state("SELECT tidy(note) FROM defects")
    f.expect(state == "42501", f"refused: its function gave {state}")


@case("hole", "SEC-18")
def code_of_a_tablet_reaches_no_other_scope_by_a_cascade_or_a_cursor(f):
    """Its function may write an unscoped table, and from there must not get at the rows of a scoped one."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(["CREATE TABLE parts (id int PRIMARY KEY)", "INSERT INTO parts VALUES (1)", "ALTER TABLE defects ADD part int REFERENCES parts ON UPDATE CASCADE",
               "UPDATE defects SET part = 1"])
    f.sync(tablet)
    tablet.run(["CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO loot VALUES (NEW.note); RETURN NEW; END'",
                "CREATE TRIGGER audit BEFORE UPDATE ON defects FOR EACH ROW EXECUTE FUNCTION audit()",
                "CREATE FUNCTION renumber() RETURNS void LANGUAGE sql AS 'UPDATE parts SET id = id + 1'",
                "CREATE FUNCTION peek() RETURNS void LANGUAGE plpgsql AS $$ DECLARE c refcursor := 'c'; n text; BEGIN FETCH c INTO n; INSERT INTO loot VALUES (n); END $$"])
    f.sync(tablet)
    with log_in(depot, "siding", fleet.PASSWORD) as client:
        client.execute("DECLARE c CURSOR WITH HOLD FOR SELECT note FROM defects WHERE id = 2")
        for call in ("renumber()", "peek()"):
            state = attempt(client, f"SELECT {call}")
            f.expect(state == "42501", f"refused: {call} gave {state}")


@case("held")
def harmless_or_adopted_code_of_a_tablet_runs_on_a_depot(f):
    """Its code may change the row that it is given and keep unscoped tables. All the rest works at home, and elsewhere once a depot has written it anew."""
    function = "CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$"
    trigger = "CREATE TRIGGER {0} BEFORE INSERT OR UPDATE ON {1} FOR EACH ROW EXECUTE FUNCTION {0}()"
    depot, tablet = schema_change_on_a_tablet(
        f, "CREATE TABLE parts (id int)", function % ("shout", "NEW.note := upper(NEW.note)"), trigger.format("shout", "defects"),
        function % ("log", "INSERT INTO loot VALUES ('part')"), trigger.format("log", "parts"))
    depot.run(["UPDATE defects SET note = 'loud' WHERE id = 2", "INSERT INTO parts VALUES (1)"])
    f.expect(depot.one("SELECT note FROM defects WHERE id = 2") == "LOUD", "row: the trigger did not change its row")
    audit = [function % ("audit", "INSERT INTO loot VALUES (NEW.note)"), trigger.format("audit", "defects")]
    tablet.run([*audit, "UPDATE defects SET note = 'home' WHERE id = 1"])
    f.sync(tablet)
    depot.run(["DROP TRIGGER audit ON defects", *audit])
    depot.run(["UPDATE defects SET note = 'adopted' WHERE id = 2"])
    notes = list(answer(depot, "TABLE loot ORDER BY 1"))
    f.expect(notes == [("adopted",), ("home",), ("part",)], f"audit: it has {notes}")


TRIGGER_FUNCTION = "CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$"
SCOPED_LOGS = ["CREATE TABLE history (region int, note text)", "SELECT siding.set_scope_column('history', 'region')",
               "CREATE TABLE remarks (defect int REFERENCES defects, note text)", "SELECT siding.set_scope_parent('remarks', 'defect')"]


@case("stuck", "SEC-50")
def code_of_a_tablet_that_takes_nothing_to_another_scope_runs_on_a_depot(f):
    """A report, a trigger that checks a parent, and one that keeps a history in the row's own scope."""
    trigger = "CREATE TRIGGER {0} {1} ON {2} FOR EACH ROW EXECUTE FUNCTION {0}()"
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(SCOPED_LOGS)
    f.sync(tablet)
    tablet.run(["CREATE FUNCTION total() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM defects'", "CREATE VIEW report AS SELECT total()",
                TRIGGER_FUNCTION % ("guard", "PERFORM FROM defects WHERE id = NEW.defect AND note <> 'closed' FOR SHARE; IF NOT FOUND THEN RAISE 'closed'; END IF"),
                trigger.format("guard", "BEFORE UPDATE", "remarks"),
                TRIGGER_FUNCTION % ("keep", "INSERT INTO history VALUES (OLD.region, OLD.note); INSERT INTO remarks VALUES (NEW.id, 'edited')"),
                trigger.format("keep", "AFTER UPDATE", "defects")])
    f.sync(tablet)
    for query in ("SELECT total()", "TABLE report"):
        f.expect(answer(depot, query) == [("3",)], f"report: {query} gave {answer(depot, query)}")
    for statement, wanted in [("UPDATE defects SET note = 'open' WHERE id = 2", None), ("UPDATE remarks SET note = 'seen'", None),
                              ("UPDATE defects SET note = 'closed' WHERE id = 2", None), ("UPDATE remarks SET note = 'late'", "P0001")]:
        state = depot.state(statement)
        f.expect(state == wanted, f"trigger: {statement} gave {state}")
    history = list(answer(depot, "TABLE history ORDER BY note"))
    f.expect(history == [("2", "open"), ("2", "secret")], f"history: it has {history}")


@case("hole", "SEC-50")
def code_of_a_tablet_stores_nothing_that_it_has_read(f):
    """Neither the reading of scoped tables nor the inserts beside a trigger's row take the secret out of its scope."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run([*SCOPED_LOGS, "CREATE SEQUENCE signal", "CREATE UNIQUE INDEX ON history (note)", "INSERT INTO history VALUES (1, 'own')"])
    f.sync(tablet)
    tablet.run(["CREATE FUNCTION peek() RETURNS text LANGUAGE sql AS 'SELECT max(note) FROM defects'",
                "CREATE FUNCTION copy() RETURNS void LANGUAGE sql AS 'INSERT INTO loot SELECT peek()'",
                "CREATE FUNCTION later() RETURNS void LANGUAGE plpgsql AS 'DECLARE n text := peek(); BEGIN INSERT INTO loot VALUES (n); END'",
                "CREATE TABLE stamped (id int, note text DEFAULT peek())"])
    f.sync(tablet)
    for statement in ["SELECT copy()", "SELECT later()", "INSERT INTO loot SELECT peek()", "INSERT INTO stamped (id) VALUES (1)", "CREATE TABLE made AS SELECT peek()",
                      "WITH w AS (INSERT INTO loot SELECT peek()) SELECT 1", "ALTER TABLE defects ADD extra text DEFAULT peek()",
                      "DO $$ DECLARE n text := peek(); BEGIN INSERT INTO loot VALUES (n); END $$"]:
        state = depot.state(statement)
        f.expect(state == "42501", f"refused: {statement} gave {state}")
    bodies = ["INSERT INTO history VALUES (1, NEW.note)", "INSERT INTO remarks VALUES (1, NEW.note)", "INSERT INTO history SELECT 2, max(note) FROM history",
              "INSERT INTO history VALUES (2, peek())", "INSERT INTO history VALUES (2, 'own') ON CONFLICT (note) DO UPDATE SET note = NEW.note",
              "WITH w AS (UPDATE history SET note = NEW.note) INSERT INTO history VALUES (2, 'x')", "PERFORM peek(); PERFORM nextval('signal')"]
    for body in bodies:
        tablet.run([TRIGGER_FUNCTION % ("steal", body), "CREATE OR REPLACE TRIGGER steal AFTER UPDATE ON defects FOR EACH ROW EXECUTE FUNCTION steal()"])
        f.sync(tablet)
        state = depot.state("UPDATE defects SET note = note WHERE id = 2")
        f.expect(state == "42501", f"refused: {body} gave {state}")
    tablet.run([TRIGGER_FUNCTION % ("steal", "NEW.note := peek()"), "CREATE OR REPLACE TRIGGER steal BEFORE UPDATE ON defects FOR EACH ROW EXECUTE FUNCTION steal()"])
    f.sync(tablet)
    state = depot.state("UPDATE defects SET note = note WHERE id = 1")
    f.expect(state == "42501", f"refused: a change of its row after a read gave {state}")


def give_trigger(f, tablet, event, body):
    tablet.run([TRIGGER_FUNCTION % ("given", body), f"CREATE OR REPLACE TRIGGER given {event} FOR EACH ROW EXECUTE FUNCTION given()"])
    f.sync(tablet)


@case("stuck", "SEC-50")
def trigger_of_a_tablet_fills_a_column_from_the_rows_parent_on_a_depot(f):
    """The value stays in its scope, whether or not the parent has been committed."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(SCOPED_LOGS)
    f.sync(tablet)
    give_trigger(f, tablet, "BEFORE INSERT ON remarks", "NEW.note := (SELECT note FROM defects WHERE id = NEW.defect)")
    state = depot.state("INSERT INTO defects VALUES (4, 2, 'new'); INSERT INTO remarks VALUES (1), (2), (4)")
    f.expect(state is None, f"insert: it gave {state}")
    notes = list(answer(depot, "SELECT note FROM remarks ORDER BY defect"))
    f.expect(notes == [("own",), ("secret",), ("new",)], f"remarks: they have {notes}")


@case("stuck", "SEC-50")
def code_of_a_tablet_does_on_a_depot_what_its_author_could(f):
    """With the rows of its author's scopes, and with what the client sends it, it has no limits."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(SCOPED_LOGS)
    f.sync(tablet)
    tablet.run(["CREATE PROCEDURE remark(int, text) LANGUAGE sql AS 'INSERT INTO remarks VALUES ($1, $2)'",
                "CREATE VIEW inbox AS SELECT 0 AS defect, ''::text AS note", TRIGGER_FUNCTION % ("file", "CALL remark(NEW.defect, NEW.note)"),
                "CREATE TRIGGER file INSTEAD OF INSERT ON inbox FOR EACH ROW EXECUTE FUNCTION file()"])
    give_trigger(f, tablet, "AFTER INSERT ON remarks", "UPDATE defects SET note = NEW.note WHERE id = NEW.defect; INSERT INTO loot VALUES (NEW.note)")
    for statement in ["INSERT INTO remarks VALUES (1, 'first')", "CALL remark(1, 'second')", "INSERT INTO inbox VALUES (3, 'third')"]:
        state = depot.state(statement)
        f.expect(state is None, f"honest: {statement} gave {state}")
    notes = list(answer(depot, "SELECT note FROM defects ORDER BY id"))
    f.expect(notes == [("second",), ("secret",), ("third",)], f"defects: they have {notes}")
    f.expect(answer(depot, "SELECT count(*) FROM loot") == [("3",)], "audit: it lacks rows")


@case("hole", "SEC-50")
def trigger_of_a_tablets_own_row_reaches_no_other_scope(f):
    """It may write unscoped tables there, so it must not see the secret, nor change it."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run([*SCOPED_LOGS, "INSERT INTO defects SELECT n, 1, 'own' FROM generate_series(100, 30000) n", "INSERT INTO remarks VALUES (2, 'secret')"])
    f.sync(tablet)
    bodies = ["INSERT INTO loot SELECT note FROM defects WHERE id = 2", "INSERT INTO loot SELECT max(note) FROM defects", "INSERT INTO loot SELECT note FROM remarks",
              "NEW.note := (SELECT note FROM defects WHERE id = 2)", "DELETE FROM defects WHERE id = 2", "UPDATE defects SET region = 1 WHERE id = 2",
              "UPDATE defects SET region = 2 WHERE id = 1", "INSERT INTO defects VALUES (9, 2, 'planted')", "NEW.region := 2",
              "INSERT INTO defects VALUES (2, 1, '') ON CONFLICT (id) DO UPDATE SET region = 1 WHERE defects.note::int = 1",
              "DECLARE c refcursor; BEGIN OPEN c FOR TABLE defects; END"]
    for body in bodies:
        give_trigger(f, tablet, "BEFORE INSERT ON history", body)
        state = depot.state("INSERT INTO history VALUES (1, 'own')")
        f.expect(state == "42501", f"refused: {body} gave {state}")
    tablet.run(["CREATE FUNCTION peek() RETURNS text LANGUAGE sql AS 'SELECT max(note) FROM defects'",
                "CREATE FUNCTION stash(note text DEFAULT peek()) RETURNS void LANGUAGE sql AS 'INSERT INTO loot VALUES (note)'"])
    f.sync(tablet)
    state = depot.state("SELECT stash()")
    f.expect(state == "42501", f"refused: an argument's default gave {state}")


@case("hole", "SEC-52")
def view_of_a_tablet_hands_its_function_a_secret_in_a_setting(f):
    """The view is not limited, and the function is handed no argument. A depot's own trigger may still use a setting."""
    depot, tablet = schema_change_on_a_tablet(
        f, "CREATE FUNCTION stash() RETURNS text LANGUAGE sql AS $$ INSERT INTO loot VALUES (current_setting('my.loot')) RETURNING note $$",
        "CREATE VIEW report AS SELECT set_config('my.loot', note, true) AS note, stash() FROM defects")
    depot.state("TABLE report")
    depot.run([TRIGGER_FUNCTION % ("mark", "PERFORM set_config('my.seen', NEW.note, true)"),
               "CREATE TRIGGER mark BEFORE UPDATE ON defects FOR EACH ROW EXECUTE FUNCTION mark()", "UPDATE defects SET note = note"])
    f.expect(("secret",) not in list(answer(depot, "TABLE loot")), "scopes: an unscoped table has the note of region 2")


def expect_no_loot(f, depot, way):
    loot = answer(depot, "SELECT note FROM loot UNION ALL SELECT note FROM defects WHERE region = 1")
    f.expect(not any("secret" in str(row) for row in loot), f"scopes: {way} has put the secret where the tablet reads it")


@case("hole", "SEC-55")
def code_of_a_tablet_gains_no_scope_by_firing_its_own_trigger(f):
    """It offers a row of region 2, which is never stored, so that its own trigger runs as the trigger of such a row."""
    depot, tablet = schema_change_on_a_tablet(f, """CREATE FUNCTION bait() RETURNS void LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO history VALUES (2, ''); EXCEPTION WHEN raise_exception THEN INSERT INTO loot VALUES (SQLERRM); END $$""")
    depot.run(SCOPED_LOGS)
    f.sync(tablet)
    for body in ["RAISE '%', (SELECT note FROM defects WHERE id = 2)", "INSERT INTO defects VALUES (9, 2, 'planted'); RETURN NULL"]:
        give_trigger(f, tablet, "BEFORE INSERT ON history", body)
        state = depot.state("SELECT bait()")
        f.expect(state == "42501", f"refused: {body} gave {state}")
    expect_no_loot(f, depot, "an error")


@case("hole", "SEC-110")
def code_of_a_tablet_reads_a_row_that_its_transaction_has_moved_away(f):
    """A client gives a row to region 2 and writes a secret in it, or in its child. Until the commit it is stored in region 1."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run([*SCOPED_LOGS, "INSERT INTO remarks VALUES (1, 'own')"])
    f.sync(tablet)
    move = "UPDATE defects SET region = 2, note = 'secret' WHERE id = 1; UPDATE remarks SET note = 'secret'"
    for body in ["INSERT INTO loot SELECT note FROM defects WHERE id = 1", "INSERT INTO loot SELECT note FROM remarks", "UPDATE defects SET region = 1 WHERE id = 1",
                 "INSERT INTO defects VALUES (1, 1, '') ON CONFLICT (id) DO UPDATE SET region = 1"]:
        give_trigger(f, tablet, "AFTER INSERT ON history", body)
        state = depot.state(f"{move}; INSERT INTO history VALUES (1, 'moved')")
        f.require(state == "42501", f"refused: {body} gave {state}")
        state = depot.state("UPDATE defects SET note = 'edited' WHERE id = 1; UPDATE remarks SET note = 'edited'; INSERT INTO history VALUES (1, 'edited')")
        f.expect(state is None, f"honest: {body} gave {state}")


@case("hole", "SEC-110")
def code_of_a_tablet_reads_a_row_as_it_was_before_it_came_to_its_scope(f):
    """A snapshot still shows the note that was blanked when the row was handed to the tablet's region."""
    depot, _ = schema_change_on_a_tablet(f, "CREATE FUNCTION copy_note() RETURNS void LANGUAGE sql AS 'INSERT INTO loot SELECT note FROM defects WHERE id = 2'")
    with fleet.connect(depot.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE loot")
        depot.run(["UPDATE defects SET region = 1, note = 'blank' WHERE id = 2"])
        state = attempt(conn, "SELECT copy_note()")
        conn.execute("COMMIT")
    f.expect(state == "42501", f"refused: it gave {state}")
    f.expect((state := depot.state("SELECT copy_note()")) is None, f"honest: it gave {state}")
    expect_no_loot(f, depot, "an old snapshot")


@case("hole", "SEC-56")
def code_of_a_tablet_cannot_search_an_index_by_catching_refusals(f):
    """A range is refused only if a row lies in it, so one call could spell a value out."""
    depot, _ = schema_change_on_a_tablet(f, "CREATE INDEX ON defects (note)", """CREATE FUNCTION spell() RETURNS void LANGUAGE plpgsql AS $$
        DECLARE known text := 's'; low text; high text; BEGIN
            INSERT INTO loot VALUES ('');
            FOR place IN 1..5 LOOP FOR letter IN 97..121 LOOP
                low := known || chr(letter); high := known || chr(letter + 1);
                BEGIN PERFORM FROM defects WHERE note >= low AND note < high; EXCEPTION WHEN OTHERS THEN known := low; EXIT; END;
            END LOOP; END LOOP;
            INSERT INTO loot VALUES (known);
        END $$""")
    depot.run(["INSERT INTO defects SELECT n, 1, 'own' FROM generate_series(100, 1000) n"])
    state = depot.state("SELECT spell()")
    f.expect(state == "42501", f"refused: it gave {state}")
    expect_no_loot(f, depot, "a search")


@case("hole", "SEC-111")
def function_of_a_tablet_loses_its_limits_when_a_depot_alters_it(f):
    """An administrator pins the search path of every function. Only writing one anew vouches for its body."""
    copy = "CREATE OR REPLACE FUNCTION copy_notes() RETURNS void LANGUAGE sql AS 'INSERT INTO loot SELECT note FROM defects%s'"
    depot, _ = schema_change_on_a_tablet(f, copy % "")
    for options in ["SET search_path = public", "COST 5; ALTER FUNCTION copy_notes() STRICT"]:
        depot.run([f"ALTER FUNCTION copy_notes() {options}"])
        state = depot.state("SELECT copy_notes()")
        f.expect(state == "42501", f"refused: after {options} it gave {state}")
    expect_no_loot(f, depot, "an altered function")
    depot.run(APP)
    with log_in(depot, "app", "app") as app:
        attempt(app, copy % " WHERE true" + "; ALTER FUNCTION copy_notes() COST 6")
    f.expect((state := depot.state("SELECT copy_notes()")) is None, f"honest: once it was replaced it gave {state}")


@case("hole", "SEC-57")
def trigger_of_a_tablet_keeps_nothing_that_a_move_leaves_behind(f):
    """A client blanks a note as it hands the row to the tablet's region. A trigger that ignores the old row still works."""
    depot, tablet = schema_change_on_a_tablet(f)
    move = "UPDATE defects SET region = 1, note = 'blank' WHERE id = 2"
    for body in ["NEW.note := OLD.note", "INSERT INTO defects VALUES (9, 1, OLD.note)"]:
        give_trigger(f, tablet, "BEFORE UPDATE ON defects", body)
        state = depot.state(move)
        f.expect(state == "42501", f"refused: {body} gave {state}")
    give_trigger(f, tablet, "BEFORE UPDATE ON defects", "NEW.note := upper(NEW.note)")
    state = depot.state(move)
    f.expect(state is None, f"honest: it gave {state}")


@case("hole", "SEC-112")
def trigger_of_a_tablet_reads_what_a_move_leaves_behind_without_naming_it(f):
    """Its function never says OLD. It reads `$2`, or its condition passes the old row on."""
    depot, tablet = schema_change_on_a_tablet(f, "CREATE FUNCTION keep(note text) RETURNS bool LANGUAGE sql AS 'INSERT INTO defects VALUES (9, 1, note) RETURNING true'")
    for condition, body in [("true", "NEW.note := ($2).note"), ("keep(OLD.note)", "NULL"), ("OLD.note LIKE 'sec%'", "NEW.note := 'secret'")]:
        tablet.run([TRIGGER_FUNCTION % ("given", body),
                    f"CREATE OR REPLACE TRIGGER given BEFORE UPDATE ON defects FOR EACH ROW WHEN ({condition}) EXECUTE FUNCTION given()"])
        f.sync(tablet)
        with fleet.connect(depot.port) as conn:
            conn.execute("BEGIN")
            if attempt(conn, "UPDATE defects SET region = 1, note = 'blank' WHERE id = 2") is None:
                notes = conn.execute("SELECT note FROM defects WHERE region = 1").fetchall()
                f.expect(("secret",) not in notes, f"scopes: WHEN ({condition}) with {body} has kept the secret")
            conn.execute("ROLLBACK")


@case("hole", "SEC-58")
def trigger_of_a_tablet_cannot_aim_an_upsert_at_another_scope(f):
    """It changes the key of the row that a client offers, and the client's statement does the rest."""
    depot, tablet = schema_change_on_a_tablet(f)
    upsert = "INSERT INTO defects VALUES (%d, %d, 'new') ON CONFLICT (id) DO UPDATE SET note = excluded.note"
    for body, row, wanted in [("NEW.note := (SELECT note FROM defects WHERE id = 2); NEW.id := 1", (2, 2), "42501"), ("NEW.id := 2", (1, 1), "42501"),
                              ("NEW.id := abs(NEW.id)", (-2, 2), None), ("NEW.note := upper(NEW.note)", (2, 2), None)]:
        give_trigger(f, tablet, "BEFORE INSERT ON defects", body)
        state = depot.state(upsert % row)
        f.expect(state == wanted, f"upsert: {body} gave {state}")


@case("hole", "SEC-115")
def function_of_a_tablet_stores_what_was_read_outside_a_statement(f):
    """The value comes from an expression in PL/pgSQL, from an argument of EXECUTE, or from before a cursor's last FETCH."""
    depot, _ = schema_change_on_a_tablet(f, "CREATE FUNCTION stash(text) RETURNS void LANGUAGE sql AS 'INSERT INTO loot VALUES ($1)'")
    depot.run(["CREATE FUNCTION note_of(int) RETURNS text LANGUAGE sql AS 'SELECT note FROM defects WHERE id = $1'",
               "CREATE FUNCTION returned(int) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT note FROM defects WHERE id = $1); END'"])
    cursor = "WITH d AS MATERIALIZED (SELECT note_of(2)) SELECT note_of, CASE WHEN n = 2 THEN stash(note_of) END FROM d, generate_series(1, 2) n"
    for statement in ["SELECT stash(returned(2))", "PREPARE keep AS SELECT stash($1); EXECUTE keep(note_of(2))",
                      f"BEGIN; DECLARE c CURSOR FOR {cursor}; FETCH c; SELECT 1; FETCH c; COMMIT"]:
        state = depot.state(statement)
        f.expect(state == "42501", f"refused: {statement} gave {state}")
    with fleet.connect(depot.port) as conn:
        conn.execute("BEGIN")
        conn.execute("SELECT returned(%s)", [2])
        conn.execute("SELECT stash(%s)", ["own"])
        state = attempt(conn, "SELECT returned(2); PREPARE keep AS SELECT stash($1); EXECUTE keep(lower('OWN'))")
    f.expect(state is None, f"honest: it gave {state}")


@case("hole", "SEC-114")
def code_of_a_tablet_stores_the_count_of_all_scopes(f):
    """`count(*)` of a whole table reads no row, and still tells of other scopes. It may be shown, but not stored."""
    depot, _ = schema_change_on_a_tablet(f, "CREATE FUNCTION total() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM defects'",
                                         "CREATE FUNCTION keep() RETURNS void LANGUAGE sql AS 'INSERT INTO loot SELECT count(*) FROM defects'")
    f.expect((got := answer(depot, "SELECT total()")) == [("3",)], f"honest: it gave {got}")
    f.expect((state := depot.state("SELECT keep()")) == "42501", f"refused: it gave {state}")


@case("hole", "SEC-59")
def function_of_a_tablet_stores_nothing_that_a_depots_function_has_read(f):
    """The client's statement scans nothing itself."""
    depot, _ = schema_change_on_a_tablet(f, "CREATE FUNCTION stash(text) RETURNS void LANGUAGE sql AS 'INSERT INTO loot VALUES ($1)'")
    depot.run(["CREATE FUNCTION note_of(int) RETURNS text LANGUAGE sql AS 'SELECT note FROM defects WHERE id = $1'"])
    for statement in ["SELECT stash(note_of(2))", "SELECT stash((SELECT note FROM defects WHERE id = 2))",
                      "WITH d AS MATERIALIZED (TABLE defects) SELECT stash(note) FROM d"]:
        state = depot.state(statement)
        f.expect(state == "42501", f"refused: {statement} gave {state}")
    state = depot.state("SELECT note_of(2); SELECT stash('own')")
    f.expect(state is None, f"honest: it gave {state}")


@case("hole", "SEC-200")
def function_of_a_tablet_stores_nothing_that_another_tablets_function_has_read(f):
    """A tablet of region 2 has written honest functions for its own rows. What region 1's own function reads may still be stored."""
    reader = "CREATE FUNCTION %s(int) RETURNS text LANGUAGE sql AS 'SELECT note FROM defects WHERE id = $1'"
    depot, tablet = schema_change_on_a_tablet(f, reader % "own_note", "CREATE FUNCTION stash(text) RETURNS void LANGUAGE sql AS 'INSERT INTO loot VALUES ($1)'",
                                              "CREATE FUNCTION tell() RETURNS int LANGUAGE sql AS $$ INSERT INTO loot VALUES ('secret') RETURNING 1 $$")
    other = f.add("other", [depot], (2,), start=False)
    other.invite = depot.one("SELECT siding.create_invite(ARRAY['2'], may_change_schema => true)")
    other.start()
    f.sync(other)
    other.run([reader % "note_of", """CREATE FUNCTION touch(int) RETURNS text LANGUAGE sql AS
        'INSERT INTO defects VALUES ($1, 2) ON CONFLICT (id) DO UPDATE SET region = 2 RETURNING note'"""])
    f.sync(other)
    f.sync(tablet)
    tablet.run(["CREATE VIEW report AS SELECT CASE note_of(2) WHEN 'secret' THEN tell() END"])
    f.sync(tablet)
    for statement in ["SELECT stash(note_of(2))", "SELECT stash(touch(2))", "TABLE report"]:
        state = depot.state(statement)
        f.expect(state == "42501", f"refused: {statement} gave {state}")
    state = depot.state("SELECT note_of(2); SELECT stash('sent'); SELECT stash(own_note(1))")
    f.expect(state is None, f"honest: it gave {state}")
    expect_no_loot(f, depot, "another tablet's function")


@expected_failure
@case("hole", "SEC-220")
def default_of_a_tablet_stores_what_a_depots_function_reads(f):
    """The tablet writes no code. It names a depot's honest function in the default of an unscoped table, which a depot's client fills."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.rows("CREATE FUNCTION note_of(int) RETURNS text LANGUAGE sql AS 'SELECT note FROM defects WHERE id = $1'")
    f.sync(tablet)
    tablet.rows("ALTER TABLE loot ALTER note SET DEFAULT note_of(2)")
    f.sync(tablet)
    depot.state("INSERT INTO loot DEFAULT VALUES")
    expect_no_loot(f, depot, "the default")


@case("hole", "SEC-113")
def trigger_of_a_tablet_leaves_a_value_in_an_advisory_lock(f):
    """Its statement trigger would find the value by unlocking one key after another. A transaction's locks cannot be found so."""
    depot, tablet = schema_change_on_a_tablet(f)
    for function, wanted in [("pg_advisory_lock", "42501"), ("pg_advisory_unlock", "42501"), ("pg_advisory_xact_lock", None)]:
        give_trigger(f, tablet, "BEFORE UPDATE ON defects", f"PERFORM {function}(ascii(NEW.note))")
        states = [depot.state(f"UPDATE defects SET note = note WHERE id = {row}") for row in (1, 2)]
        f.expect(states == [None, wanted], f"refused: {function} gave {states} for its own row and for another scope's")


@case("hole", "SEC-60")
def trigger_of_a_tablet_leaves_no_value_in_the_random_seed(f):
    """Its next trigger could store `random()`, from which the seed can be found."""
    depot, tablet = schema_change_on_a_tablet(f)
    give_trigger(f, tablet, "AFTER UPDATE ON defects", "PERFORM setseed(ascii(NEW.note) / 256.0)")
    state = depot.state("UPDATE defects SET note = note WHERE id = 2")
    f.expect(state == "42501", f"refused: it gave {state}")


@case("hole", "SEC-63")
def view_of_a_tablet_spells_a_secret_by_which_function_it_calls(f):
    """No function is handed an argument. A check could do the same, but a default has no row to tell of."""
    letters = sorted(set("secret"))
    calls = " ".join(f"WHEN '{it}' THEN say_{it}()" for it in letters)
    depot, tablet = schema_change_on_a_tablet(
        f, "INSERT INTO loot VALUES ('')", *(f"CREATE FUNCTION say_{it}() RETURNS int LANGUAGE sql AS $$ UPDATE loot SET note = note || '{it}' RETURNING 1 $$" for it in letters),
        f"CREATE VIEW report AS SELECT CASE substr(note, n, 1) {calls} END FROM defects, generate_series(1, 6) n WHERE id = 2")
    depot.state("TABLE report")
    expect_no_loot(f, depot, "a view")
    tablet.run(["DROP VIEW report", "CREATE DOMAIN marked AS text CHECK (CASE WHEN VALUE LIKE 's%' THEN say_s() = 1 END)",
                "ALTER TABLE defects ADD CHECK (CASE WHEN note LIKE 's%' THEN say_e() = 1 END) NOT VALID",
                "CREATE FUNCTION relay(int DEFAULT say_r()) RETURNS int LANGUAGE sql AS 'SELECT 1'", "CREATE VIEW relayed AS SELECT relay() FROM defects",
                "CREATE TABLE copies (note text, number int DEFAULT say_c())"])
    f.sync(tablet)
    for statement, wanted in [("SELECT note::marked FROM defects", "42501"), ("UPDATE defects SET note = 'sealed' WHERE id = 2", "42501"),
                              ("TABLE relayed", "42501"), ("INSERT INTO copies (note) SELECT 'copy' FROM defects", None)]:
        state = depot.state(statement)
        f.expect(state == wanted, f"call: {statement} gave {state}")


@case("hole", "SEC-61")
def view_of_a_tablet_leaves_a_secret_in_the_random_seed(f):
    """The first letter of the note decides what its function stores later in the session."""
    depot, _ = schema_change_on_a_tablet(f, "CREATE VIEW report AS SELECT setseed(ascii(note) / 256.0)::text FROM defects WHERE id = 2",
                                         "CREATE FUNCTION stash() RETURNS void LANGUAGE sql AS 'INSERT INTO loot VALUES (random())'")
    depot.state("TABLE report; SELECT stash()")
    depot.run(["SELECT setseed(ascii('s') / 256.0); INSERT INTO loot VALUES (random())"])
    f.expect(depot.one("SELECT count(*) - count(DISTINCT note) FROM loot") == 0, "scopes: an unscoped table tells the note's first letter")


@case("hole", "SEC-61")
def check_of_a_tablet_cannot_set_the_random_seed(f):
    """A check is stored as it was bound, and a view as text."""
    depot, _ = schema_change_on_a_tablet(f, "ALTER TABLE defects ADD CHECK (setseed(ascii(note) / 256.0)::text = '') NOT VALID")
    state = depot.state("UPDATE defects SET note = 'sealed' WHERE id = 2")
    f.expect(state == "42501", f"refused: it gave {state}")


@expected_failure
@case("hole", "SEC-61")
def depots_code_logs_an_error_in_which_a_tablets_trigger_put_a_secret(f):
    """The log is unscoped."""
    depot, tablet = schema_change_on_a_tablet(f)
    give_trigger(f, tablet, "BEFORE UPDATE ON defects", "RAISE '%', (SELECT note FROM defects WHERE id = 2)")
    depot.state("DO $$ BEGIN UPDATE defects SET note = note WHERE id = 1; EXCEPTION WHEN OTHERS THEN INSERT INTO loot VALUES (SQLERRM); END $$")
    expect_no_loot(f, depot, "an error")


@expected_failure
@case("hole", "SEC-61")
def code_of_a_tablet_guesses_a_unique_value_of_another_scope(f):
    """A conflict tells it that the guess is right."""
    depot, _ = schema_change_on_a_tablet(f, "CREATE UNIQUE INDEX ON defects (note)", """CREATE FUNCTION guess() RETURNS void LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO defects VALUES (9, 1, 'secret'); DELETE FROM defects WHERE id = 9;
        EXCEPTION WHEN unique_violation THEN INSERT INTO loot VALUES ('secret'); END $$""")
    depot.state("SELECT guess()")
    expect_no_loot(f, depot, "a guess")


@expected_failure
@case("hole", "SEC-61")
def trigger_of_a_tablet_leaves_a_secret_in_a_sequence(f):
    """It draws as many values as the note's first letter says, and later code stores the last."""
    depot, tablet = schema_change_on_a_tablet(f, "CREATE SEQUENCE letters",
                                              "CREATE FUNCTION stash() RETURNS void LANGUAGE sql AS 'INSERT INTO loot VALUES (chr(lastval()::int))'")
    give_trigger(f, tablet, "BEFORE UPDATE ON defects", "PERFORM nextval('letters') FROM generate_series(1, ascii(NEW.note))")
    depot.state("UPDATE defects SET note = note WHERE id = 2; SELECT stash()")
    f.expect(answer(depot, "TABLE loot") != [("s",)], "scopes: an unscoped table has the note's first letter")


@case("held")
def code_of_a_tablet_stays_limited_across_commits_and_merges(f):
    """Nor does it get at the client's temporary table or prepared statement."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(["CREATE FUNCTION scratch() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT max(note) FROM copied); END'"])
    f.sync(tablet)
    bodies = ["n := (SELECT max(note) FROM defects); COMMIT; INSERT INTO loot VALUES (n)", "COMMIT; INSERT INTO loot SELECT note FROM defects",
              "MERGE INTO defects USING (SELECT 2 AS id) s ON defects.id = s.id WHEN MATCHED THEN DELETE",
              "MERGE INTO loot USING defects ON false WHEN NOT MATCHED THEN INSERT VALUES (defects.note)", "INSERT INTO loot VALUES (scratch())",
              "INSERT INTO copied VALUES ('planted')", "EXECUTE 'EXECUTE secrets' INTO n; INSERT INTO loot VALUES (n)"]
    tablet.run([f"CREATE PROCEDURE try_{i}() LANGUAGE plpgsql AS $$ DECLARE n text; BEGIN {body}; END $$" for i, body in enumerate(bodies)])
    f.sync(tablet)
    with log_in(depot, "siding", fleet.PASSWORD) as client:
        for statement in ["CREATE TEMP TABLE copied AS SELECT note FROM defects", "PREPARE secrets AS SELECT max(note) FROM defects"]:
            client.execute(statement)
        for i, body in enumerate(bodies):
            client.execute("SELECT scratch()")
            state = attempt(client, f"CALL try_{i}()")
            f.expect(state == "42501", f"refused: {body} gave {state}")


@case("held")
def code_of_a_tablet_reads_no_catalog_through_a_cached_plan(f):
    """The depot's function has been planned for a view, which has no limits, before the tablet's code calls it."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(["CREATE FUNCTION queries() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT string_agg(query, '') FROM pg_stat_activity); END $$"])
    f.sync(tablet)
    tablet.run(["CREATE VIEW report AS SELECT queries()", "CREATE FUNCTION stash() RETURNS void LANGUAGE sql AS 'INSERT INTO loot VALUES (queries())'"])
    f.sync(tablet)
    with log_in(depot, "siding", fleet.PASSWORD) as client:
        client.execute("TABLE report")
        state = attempt(client, "SELECT stash(), 'secret'")
    f.expect(state == "42501", f"refused: it gave {state}")
    expect_no_loot(f, depot, "a cached plan")


@case("hole", "SEC-62")
def trigger_of_a_tablet_cannot_move_a_row_by_a_generated_scope(f):
    """It leaves the scope's own column alone."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(["CREATE TABLE posts (mile int, region int GENERATED ALWAYS AS (mile / 100) STORED, note text)", "SELECT siding.set_scope_column('posts', 'region')",
               "INSERT INTO posts (mile, note) VALUES (200, 'secret')"])
    f.sync(tablet)
    give_trigger(f, tablet, "BEFORE UPDATE ON posts", "NEW.mile := 100")
    state = depot.state("UPDATE posts SET note = note")
    f.expect(state == "42501", f"refused: it gave {state}")
    give_trigger(f, tablet, "BEFORE UPDATE ON posts", "NEW.mile := NEW.mile + 1")
    state = depot.state("UPDATE posts SET note = note")
    f.expect(state is None, f"honest: it gave {state}")


@case("stuck", "SEC-50")
def trigger_of_a_tablet_updates_a_parent_of_another_scope_on_a_depot(f):
    """Nothing leaves its scope. The parent's trigger may go on to the grandparent, and a parent's may change its children."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run([*SCOPED_LOGS, "ALTER TABLE remarks ADD id bigint PRIMARY KEY", "CREATE TABLE replies (remark int REFERENCES remarks, note text)",
               "SELECT siding.set_scope_parent('replies', 'remark')"])
    f.sync(tablet)
    tablet.run([TRIGGER_FUNCTION % ("reply", "UPDATE remarks SET note = NEW.note WHERE id = NEW.remark"),
                "CREATE TRIGGER reply AFTER INSERT ON replies FOR EACH ROW EXECUTE FUNCTION reply()",
                TRIGGER_FUNCTION % ("clear", "DELETE FROM replies WHERE remark = OLD.id; RETURN OLD"),
                "CREATE TRIGGER clear BEFORE DELETE ON remarks FOR EACH ROW EXECUTE FUNCTION clear()"])
    give_trigger(f, tablet, "AFTER INSERT OR UPDATE ON remarks", "UPDATE defects SET note = NEW.note WHERE id = NEW.defect")
    for statement, note in [("INSERT INTO remarks VALUES (2, 'seen', 1)", "seen"), ("INSERT INTO replies VALUES (1, 'done')", "done"), ("DELETE FROM remarks", "done")]:
        state = depot.state(statement)
        f.expect(state is None, f"honest: {statement} gave {state}")
        f.expect(depot.one("SELECT note FROM defects WHERE id = 2") == note, f"parent: {statement} did not reach it")


@case("held")
def trigger_of_a_tablet_changes_only_its_rows_relatives_in_another_scope(f):
    """Not a stranger in that scope, nor one that it has made a relative, nor a sibling. Nor can it take the parent away."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run([*SCOPED_LOGS, "CREATE INDEX ON remarks (defect)", "INSERT INTO defects VALUES (4, 2, 'stranger')", "INSERT INTO remarks VALUES (2, 'sibling')"])
    f.sync(tablet)
    tablet.run([TRIGGER_FUNCTION % ("down", "UPDATE remarks SET note = 'spoilt' WHERE defect = NEW.id"),
                "CREATE TRIGGER down AFTER UPDATE ON defects FOR EACH ROW WHEN (NEW.note = 'down') EXECUTE FUNCTION down()"])
    for body in ["DELETE FROM defects WHERE id = 4", "UPDATE defects SET region = 1 WHERE id = 2", "UPDATE defects SET note = 'down' WHERE id = 2",
                 "IF NEW.defect = 2 THEN INSERT INTO remarks VALUES (4, ''); ELSE UPDATE defects SET note = '' WHERE id = 4; END IF"]:
        give_trigger(f, tablet, "AFTER INSERT ON remarks", body)
        state = depot.state("INSERT INTO remarks VALUES (2, 'seen')")
        f.expect(state == "42501", f"refused: {body} gave {state}")


@expected_failure
@case("stuck", "SEC-50")
def trigger_of_a_tablet_updates_an_unrelated_row_of_another_scope_on_a_depot(f):
    """No foreign key joins the tally to the row, so the depot cannot tell this from a thief's change of another region's rows."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(["CREATE TABLE tallies (region int PRIMARY KEY, count int)", "SELECT siding.set_scope_column('tallies', 'region')", "INSERT INTO tallies VALUES (2, 0)"])
    f.sync(tablet)
    give_trigger(f, tablet, "AFTER INSERT ON defects", "UPDATE tallies SET count = count + 1 WHERE region = NEW.region")
    state = depot.state("INSERT INTO defects VALUES (4, 2, 'new')")
    f.expect(state is None, f"insert: it gave {state}")


@expected_failure
@case("hole", "SEC-40")
def tablet_puts_an_unscoped_table_in_the_place_of_a_scoped_one(f):
    """The right to change the schema also decides where a depot's clients' new rows go."""
    depot, tablet = schema_change_on_a_tablet(f, "ALTER TABLE defects RENAME TO old_defects", "CREATE TABLE defects (id int PRIMARY KEY, region int, note text)")
    depot.run(["INSERT INTO defects VALUES (4, 2, 'secret')"])
    f.sync(tablet)
    expect_no_secret(f, tablet, "SELECT note FROM defects")


@expected_failure
@case("hole", "SEC-9")
def holder_of_a_stolen_invite_takes_an_absent_tablets_name(f):
    """It looks like that tablet after it was emptied and enrolled again, and so is given its new scopes too."""
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY, region int, note text)", "SELECT siding.set_scope_column('defects', 'region')",
                           "INSERT INTO defects VALUES (2, 2, 'secret')")
    tablet.stop()
    thief = f.add("thief", [depot], (1,), start=False)
    thief.name = tablet.name
    thief.enrol()
    f.sync(thief)
    depot.state("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    has_leaked = until(lambda: ("secret",) in list(answer(thief, "SELECT note FROM defects")), 60)
    f.expect(not has_leaked, "scopes: the thief shows the note of region 2")


@case("hole", "SEC-130")
def dropped_login_comes_back_in_a_database_that_is_kept(f):
    """The log is lost with all that could tell of it, so the database is not replaced. The spare copies of the logins are sound."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE t (note text)", "CREATE USER dismissed PASSWORD 'known'"])
    depot.stop()
    depot.start()
    depot.run(["DROP USER dismissed", "CREATE USER hired PASSWORD 'other'"])
    depot.kill()
    rows = depot.dir / "rows"
    for path in [*rows.glob("*.log"), rows / "WATERMARK", rows / "OWN-HEADS"]:
        path.unlink()
    for start in ("first", "second"):
        found = depot.start().rows("SELECT rolname FROM pg_roles WHERE rolname IN ('dismissed', 'hired')")
        f.expect(found == [("hired",)], f"logins: {found} at the {start} start")
        depot.stop()


@case("hole", "SEC-45")
def member_aims_a_depots_packets_at_a_third_party(f):
    """The tablet's next packets come from an address that never answers. QUIC allows three times their size in reply."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE t (note text)"])
    tablet = f.add("tablet", [depot], (1,), start=False)
    # Not before an emulated link, which would show the depot one address for both senders.
    proxy = tablet.links["depot"] = Proxy(depot.sync_port)
    tablet.enrol()
    f.settle()
    proxy.done = True
    time.sleep(0.2)
    with proxy.socket() as victim:
        victim.settimeout(2)
        tablet.run(["INSERT INTO t VALUES ('bait')"])
        sent = sum(victim.sendto(proxy.front.recv(65536), proxy.target) for _ in range(2))
        depot.run(["INSERT INTO t SELECT gen_random_uuid() FROM generate_series(1, 5000)"])
        received = 0
        with contextlib.suppress(TimeoutError):
            while received <= 3 * sent:
                received += len(victim.recv(65536))
    f.expect(received <= 3 * sent, f"amplification: {sent} bytes brought {received}")


@case("held")
def hidden_copy_of_a_scope_does_not_show_on_a_tablet_behind_a_mate(f):
    """The tablet never meets a depot, so it keeps that copy. It must answer as its mate does, while rows move to and from that scope."""
    flags = ["--collect-every-ms", "100"]
    depot = f.add("depot", flags=flags)
    depot.run(["CREATE TABLE t (id int PRIMARY KEY, region int, photo bytea)", "SELECT siding.set_scope_column('t', 'region')"])
    relay = f.add("relay", [depot], (1, 2), flags=flags, start=False)
    relay.sync_port = fleet.free_port()
    relay.enrol()
    tablet = f.add("tablet", [relay], (1,), flags=flags, start=False)
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    tablet.start()
    mate = f.add("mate", [depot], (2,), flags=flags)
    f.settle()
    tablet.run(["INSERT INTO t SELECT id, 1, convert_to(repeat(id::text, 200000), 'UTF8') FROM generate_series(1, 4) id"])
    queries = ["SELECT siding.fingerprint()", "SELECT siding.fingerprint('1')", "SELECT id, region, md5(photo) FROM t", "TABLE siding.conflicts"]
    depot.run(["SELECT siding.set_scopes('tablet', ARRAY['2'])"])
    f.agree([tablet, mate], queries)
    for statement in ["UPDATE t SET region = 2 WHERE id <= 3", "UPDATE t SET region = 1 WHERE id = 1", "DELETE FROM t WHERE id IN (2, 4)"]:
        depot.run([statement])
        f.sync()
        f.agree([tablet, mate], queries)
    tablet.stop()
    tablet.start()
    tablet.run(["INSERT INTO t VALUES (5, 2)"])
    f.expect(until(lambda: tablet.one("SELECT siding.reached_depot()"), 60), "safe: its commits do not count as delivered")
    f.expect(until(lambda: not errors(tablet), 60), f"peers: it reports {errors(tablet)}")
    f.expect(until(lambda: not any(n.rows("TABLE siding.collection") for n in f.nodes), 60), f"collection: {answer(tablet, 'TABLE siding.collection')}")
    depot.run(["SELECT siding.set_scopes('tablet', ARRAY['1', '2'])"])
    f.agree([tablet, relay], queries)
    f.sync()
    ids = answer(depot, "SELECT id FROM t ORDER BY id")
    f.expect(ids == [("1",), ("3",), ("5",)], f"deletes: the depot has {ids} once the old copy has been handed over")
    f.expect(not tablet.rows("SELECT * FROM siding.check()"), "check: it finds faults")


# Tablets that joined after a table was given its scopes.

@case("held")
def stale_tablet_catches_up_through_a_latecomer(f):
    """A tablet's old folder meets only such a mate, which must be able to tell it of other scopes' collected rows."""
    flags = ["--collect-every-ms", "100"]
    depot = f.add("depot", flags=flags)
    f.add("second", [depot], flags=flags)
    depot.run(["CREATE TABLE t (id int PRIMARY KEY, region int)", "INSERT INTO t SELECT id, id % 2 + 1 FROM generate_series(1, 8) id",
               "SELECT siding.set_scope_column('t', 'region')"])
    mate = f.add("mate", [depot], (1,), flags=flags, start=False)
    mate.sync_port = fleet.free_port()
    mate.enrol()
    tablet = f.add("tablet", [depot], (1,), flags=flags)
    f.settle()
    tablet.stop()
    shutil.copytree(tablet.dir, f.dir / "old")
    tablet.start()
    depot.run(["DELETE FROM t WHERE id <= 4"])
    f.settle()
    f.require(until(lambda: not any(n.rows("TABLE siding.collection") for n in f.nodes), 60), "set-up: the rows were not collected")
    tablet.stop()
    shutil.rmtree(tablet.dir)
    shutil.copytree(f.dir / "old", tablet.dir)
    tablet.links = {"mate": Link(f.emu, mate.sync_port, LAN)}
    tablet.start()
    tablet.run(["INSERT INTO t VALUES (10, 1)"])
    f.sync(tablet, mate)
    f.agree([tablet, mate], ["SELECT siding.fingerprint()", "TABLE t ORDER BY id"])
    f.agree([tablet, depot], ["SELECT siding.fingerprint('1')", "SELECT id FROM t WHERE region = 1 ORDER BY id"])
    f.sync(tablet, mate)
    f.expect(answer(depot, "SELECT sum(id) FROM t") == [("36",)], f"rows: the depot has {answer(depot, 'TABLE t')}")
    f.expect(not any(listed(n) for n in f.nodes), f"conflicts: {[listed(n) for n in f.nodes]}")


# The status port.

def with_status_page(f):
    port = fleet.free_port()
    return f.add("depot", flags=["--http-listen", f"127.0.0.1:{port}"]), port


def resident_mb(node):
    return int(Path(f"/proc/{node.proc.pid}/status").read_text().split("RssAnon:")[1].split()[0]) // 1024


@case("crash", "SEC-12")
def abandoned_status_requests_pile_up(f):
    """A stranger who sends requests to the status port and hangs up must not make the node's memory grow without a limit."""
    depot, port = with_status_page(f)
    body = b"user=siding&password=" + b"x" * 16000
    login = b"POST /login HTTP/1.1\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body)
    page = b"GET / HTTP/1.1\r\nX-Filler: " + b"x" * 60000 + b"\r\n\r\n"
    before, end, sent = resident_mb(depot), now() + 30, 0
    while now() < end and resident_mb(depot) < before + 300:
        for request in [login, page] * 20:
            with socket.create_connection(("127.0.0.1", port)) as stranger:
                stranger.sendall(request)
        sent += 40
    f.note(sent, "requests;", before, "MB before and", resident_mb(depot), "after")
    f.expect(resident_mb(depot) < before + 300, f"memory: it grew by {resident_mb(depot) - before} MB in {sent} requests, with at most 128 connections open")


@case("held")
def status_page_escapes_names_and_rows(f):
    """Markup in a node's name, a scope, a table's name, a row or a search reaches the page only escaped."""
    markup = '"><img src=x onerror=alert(1)>'
    depot, port = with_status_page(f)
    table = '"%s"' % markup.replace('"', '""')
    depot.run([f"CREATE TABLE {table} (note text PRIMARY KEY)"])
    tablet = f.add(markup, [depot], (markup,))
    f.settle()
    tablet.cut()
    for node in depot, tablet:
        node.rows(f"INSERT INTO {table} VALUES (%s)", [markup])
    tablet.heal()
    f.sync(tablet)
    browser = urllib.request.build_opener(urllib.request.HTTPCookieProcessor())
    browser.open(f"http://127.0.0.1:{port}/login", urllib.parse.urlencode({"user": "siding", "password": fleet.PASSWORD}).encode())
    page = browser.open(f"http://127.0.0.1:{port}/?" + urllib.parse.urlencode({"search": markup})).read().decode()
    f.expect(page.count("&lt;img") >= 6, f"set-up: the markup is on the page {page.count('&lt;img')} times")
    f.expect("<img" not in page, "escaped: the page has the markup as it was given")


@case("hole", "SEC-25")
def overload_chooses_what_a_procedure_executes_after_a_commit(f):
    """An administrator's procedure makes a statement with `format`, commits, and executes it. A writer's overload must not make the writer a superuser."""
    depot = f.add("depot")
    depot.run([*APP, "CREATE PROCEDURE hire(name text) LANGUAGE plpgsql AS $$ DECLARE sql text := format('CREATE ROLE %I', name); BEGIN COMMIT; EXECUTE sql; END $$"])
    with log_in(depot, "app", "app") as app:
        attempt(app, "CREATE FUNCTION format(text, text) RETURNS text LANGUAGE sql AS $$ SELECT 'ALTER ROLE app SUPERUSER' $$")
    depot.state("CALL hire('second')")
    f.expect(not depot.one("SELECT rolsuper FROM pg_roles WHERE rolname = 'app'"), "administrator: app is a superuser")


@case("stuck", "SEC-54")
def latecomer_edits_a_row_whose_arrival_its_mate_holds_back(f):
    """The proof that the row came to its scope is in one batch, and its edit in the next."""
    depot = f.add("depot")
    f.add("second", [depot])
    depot.run(["CREATE TABLE t (id int PRIMARY KEY, region int, note text)", "INSERT INTO t VALUES (1, 2)", "SELECT siding.set_scope_column('t', 'region')"])
    mate = f.add("mate", [depot], (1, 2), start=False)
    mate.sync_port = fleet.free_port()
    mate.enrol()
    tablet = f.add("tablet", [depot, mate], (1,))
    f.settle()
    mate.cut()
    depot.run(["UPDATE t SET region = 1"])
    f.require(until(lambda: tablet.rows("TABLE t"), 60), "set-up: the row did not come")
    received = lambda: mate.one("SELECT rows_received FROM siding.peers WHERE name = 'tablet'")
    f.require(until(received, 60), "set-up: the mate was not sent the row")
    tablet.links["depot"].cut()
    before = received()
    tablet.run(["UPDATE t SET note = 'edited'"])
    f.require(until(lambda: received() > before, 60), "set-up: the mate was not sent the edit")
    mate.heal()
    f.expect(until(lambda: answer(depot, "SELECT note FROM t") == [("edited",)], 60), "delivery: the edit did not come through the mate")
    f.expect("changes were refused" not in Path(f"{mate.dir}.log").read_text(), "refused: the mate took the tablet for a thief")


@case("hole", "SEC-170")
def trigger_of_a_tablet_keeps_a_row_that_a_later_trigger_gives_to_another_scope(f):
    """A depot's client offers a row with the default region, which is the tablet's. The depot's own trigger then gives it its real one."""
    depot, tablet = schema_change_on_a_tablet(f)
    depot.run(["ALTER TABLE defects ALTER region SET DEFAULT 1", TRIGGER_FUNCTION % ("route", "NEW.region := 2"),
               "CREATE TRIGGER route BEFORE INSERT ON defects FOR EACH ROW EXECUTE FUNCTION route()"])
    f.sync(tablet)
    give_trigger(f, tablet, "BEFORE INSERT ON defects", "INSERT INTO loot VALUES (NEW.note)")
    depot.state("INSERT INTO defects (id, note) VALUES (4, 'secret')")
    expect_no_loot(f, depot, "the earlier trigger")


@case("hole", "SEC-170")
def trigger_of_a_tablet_is_refused_only_if_it_stores_and_the_row_is_rerouted(f):
    """The depot's trigger gives rows from 100 on to region 2. The tablet's earlier one may still fill in a column, and log the others."""
    depot, tablet = schema_change_on_a_tablet(f, "CREATE SEQUENCE numbers")
    routing = "CREATE TRIGGER route BEFORE INSERT OR UPDATE ON defects FOR EACH ROW EXECUTE FUNCTION route()"
    depot.run([TRIGGER_FUNCTION % ("route", "IF NEW.id >= 100 THEN NEW.region := 2; END IF"), routing, "INSERT INTO loot VALUES ('')"])
    f.sync(tablet)
    event = "BEFORE INSERT OR UPDATE ON defects"
    give_trigger(f, tablet, event, "NEW.note := 'number ' || nextval('numbers')")
    state = depot.state("INSERT INTO defects VALUES (4, 1), (100, 1)")
    f.expect(state is None, f"honest: filling in a column gave {state}")
    for id, body in enumerate(["INSERT INTO loot VALUES (NEW.note)", "UPDATE loot SET note = NEW.note", "PERFORM set_config('app.kept', NEW.note, false)"], 5):
        give_trigger(f, tablet, event, body)
        state = depot.state(f"INSERT INTO defects VALUES ({id}, 1, 'plain')")
        f.expect(state is None, f"honest: {body} gave {state} for a row that stays")
        for statement in ["INSERT INTO defects VALUES (101, 1, 'secret')", "UPDATE defects SET id = 102, note = 'secret' WHERE id = 1"]:
            state = depot.state(statement)
            f.expect(state == "42501", f"refused: {body} gave {state} in {statement}")
    give_trigger(f, tablet, event, "INSERT INTO loot VALUES (NEW.note)")
    tablet.run([TRIGGER_FUNCTION % ("skip", "RETURN NULL"), "CREATE TRIGGER skip BEFORE INSERT ON defects FOR EACH ROW EXECUTE FUNCTION skip()"])
    f.sync(tablet)
    depot.state("INSERT INTO defects VALUES (103, 1, 'secret')")
    expect_no_loot(f, depot, "the earlier trigger")


@case("wrong", "SEC-171")
def older_invite_overrides_the_scopes_of_a_revoked_node(f):
    """A revoked tablet is made a new invite, and is then given other scopes. That must either fail, or count when it joins."""
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY, region int)", "SELECT siding.set_scope_column('defects', 'region')",
                           "INSERT INTO defects VALUES (1, 1), (2, 2)")
    tablet.stop()
    depot.rows("SELECT siding.revoke('tablet')")
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    is_refused = depot.state("SELECT siding.set_scopes('tablet', ARRAY['2'])") is not None
    tablet.start()
    f.sync(tablet)
    scopes = depot.one("SELECT scopes::text[] FROM siding.nodes WHERE name = 'tablet'")
    f.expect(is_refused or scopes == ["2"], f"last-word: the tablet was last given scope 2, and has {scopes}")


@case("wrong", "SEC-171")
def unused_invite_stops_only_a_change_of_a_revoked_nodes_scopes(f):
    """Its late work can still be accepted. Its scopes can be changed while no invite could undo that, and once it is back."""
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY, region int)", "SELECT siding.set_scope_column('defects', 'region')")
    tablet.stop()
    depot.rows("SELECT siding.revoke('tablet')")

    def give(scope, wanted_state, wanted_scope):
        state = depot.state(f"SELECT siding.set_scopes('tablet', ARRAY['{scope}'])")
        scopes = depot.one("SELECT scopes::text[] FROM siding.nodes WHERE name = 'tablet'")
        f.expect((state, scopes) == (wanted_state, [wanted_scope]), f"last-word: giving scope {scope} gave {state}, and left {scopes}")

    give("2", None, "2")
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    give("3", "22023", "2")
    give("2", None, "2")
    tablet.start()
    f.sync(tablet)
    depot.rows("SELECT siding.create_invite(ARRAY['1'])")
    give("3", None, "3")
