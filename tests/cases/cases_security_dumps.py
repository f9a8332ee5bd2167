"""A dump carries the rules, through PostgreSQL's own programs."""

import os
import subprocess

import fleet
from rig import answer, case, connect
from steps_security import APP, attempt, log_in

DEFECTS = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text, safe bool)",
           "SELECT siding.set_scope_column('defects', 'region')",
           "INSERT INTO defects VALUES (1, 1, 'open', false), (3, 3, 'open', false)"]

# A dump goes by name, so it has children before their parents.
SCHEMA = [
    "CREATE TABLE summary (note text)",
    "SELECT siding.set_replication('summary', 'both')",
    *DEFECTS,
    "SELECT siding.set_merge('defects', 'review'), siding.set_merge('defects', 'safe', 'quiet')",
    "CREATE TABLE kinds (id int PRIMARY KEY)",
    "SELECT siding.set_replication('kinds', 'down')",
    "INSERT INTO kinds VALUES (1), (3)",
    "CREATE TABLE checks (id int PRIMARY KEY, defect int CONSTRAINT to_defect REFERENCES defects, photo bytea)",
    "SELECT siding.set_scope_parent('checks', 'defect'), siding.set_attachment('checks', 'photo')",
    "ALTER TABLE checks ADD CONSTRAINT rival FOREIGN KEY (defect) REFERENCES kinds",
    "INSERT INTO checks SELECT id, id, convert_to(repeat(md5(id::text), 9000), 'UTF8') FROM defects",
    'CREATE SCHEMA "a b"',
    r'''CREATE TABLE "a b"."it's" ("c"");--\" int REFERENCES checks)''',
    r'''SELECT siding.set_scope_parent('"a b"."it''s"', 'c");--\')''',
    '''INSERT INTO "a b"."it's" VALUES (1), (3)''',
    "CREATE TABLE crews (id int PRIMARY KEY, region int)",
    "CREATE TABLE pay (crew int REFERENCES crews)",
    "SELECT siding.set_scope_column('crews', 'region'), siding.set_replication('pay', 'depots'), siding.set_replication('crews', 'depots')",
    "INSERT INTO crews VALUES (1, 1); INSERT INTO pay VALUES (1)",
    "CREATE TABLE bak AS TABLE defects",
    "CREATE TABLE archive (note text)",
    "CREATE MATERIALIZED VIEW totals AS SELECT region FROM defects",
]
TABLES = ["defects", "kinds", "checks", '''"a b"."it's"''', "crews", "pay", "bak", "totals", "siding.rules"]
QUERIES = [f"SELECT md5(t::text) FROM {table} t ORDER BY 1" for table in TABLES]


def client(node, *command, text=None, user="siding"):
    address = ["-h", "127.0.0.1", "-p", str(node.port), "-U", user, "-d", "siding"]
    environment = {**os.environ, "PGPASSWORD": fleet.PASSWORD if user == "siding" else user}
    return subprocess.run([*command, *address], env=environment, input=text, text=True, stdout=subprocess.PIPE, check=True).stdout


def psql(node, text, *options, **login):
    client(node, "psql", "-X", "-v", "ON_ERROR_STOP=1", *options, text=text, **login)


@case("hole", "DEFAULT-2")
def restored_dump_has_no_scopes(f):
    """A fleet that is founded on a dump must keep the regions apart."""
    dump = client(f.pair(*DEFECTS)[0], "pg_dump")
    restored = f.add("restored")
    psql(restored, dump)
    tablet = f.add("newcomer", [restored], (1,))
    f.sync(tablet)
    f.expect((got := tablet.rows("SELECT region FROM defects")) == [(1,)], f"private: the tablet has regions {got}")


def restore_beside_a_tablet(f, restore):
    """The new fleet's depot and tablet must come to answer as the old one's do."""
    depot, tablet = f.pair(*SCHEMA)
    restored = f.add("restored")
    witness = f.add("witness", [restored], (1,))
    restore(depot, restored, witness)
    f.sync()
    f.agree([depot, restored], QUERIES)
    f.agree([tablet, witness], QUERIES)
    return depot, restored


@case("hole", "DEFAULT-2")
def psql_restores_every_rule(f):
    """Even for a login that only writes. The new fleet's dump is the same, and the same copies are refused."""
    def restore(depot, restored, _):
        restored.run(APP)
        psql(restored, client(depot, "pg_dump", "--no-owner"), user="app")
    depot, restored = restore_beside_a_tablet(f, restore)
    labels = [[line for line in client(node, "pg_dump").splitlines() if "LABEL FOR" in line] for node in (depot, restored)]
    f.expect(labels[0] == labels[1], f"same-dump: {set(labels[0]) ^ set(labels[1])}")
    for node in depot, restored:
        states = [node.state(f"INSERT INTO {table} SELECT note FROM defects") for table in ("summary", "archive")]
        f.expect(states == [None, "42501"], f"copies: they gave {states} on {node.name}")
    f.expect("LABEL" not in client(depot, "pg_dump", "--no-security-labels"), "plain: a dump for PostgreSQL has a label")
    f.expect("scope_column" in client(depot, "pg_dump", "-t", "defects"), "one-table: its dump lacks its rule")


@case("hole", "DEFAULT-2")
def dump_is_restored_over_itself_in_one_transaction(f):
    """With --clean."""
    def restore(depot, restored, _):
        for _ in range(2):
            psql(restored, client(depot, "pg_dump", "--clean", "--if-exists"), "--single-transaction")
    restore_beside_a_tablet(f, restore)


@case("hole", "DEFAULT-2")
def table_is_kept_on_depots_until_pg_restore_has_added_its_key(f):
    """The restore stops after the rows, and the depot is restarted before it goes on."""
    def restore(depot, restored, witness):
        client(depot, "pg_dump", "-Fc", "-f", f.dir / "dump")
        client(restored, "pg_restore", "-e", "-j", "3", "--section=pre-data", "--section=data", f.dir / "dump")
        f.sync(witness)
        f.expect(not witness.rows("SELECT id FROM checks"), "private: the tablet has rows whose scope is not known yet")
        waiting = answer(restored, "SELECT value FROM siding.rules WHERE (object, rule) = ('checks', 'awaits_key')")
        f.expect(waiting == [("to_defect",)], f"shown: {waiting}")
        restored.kill()
        client(restored.start(), "pg_restore", "-e", "-j", "3", "--section=post-data", f.dir / "dump")
    restore_beside_a_tablet(f, restore)


@case("held")
def dump_rules_gives_the_calls_in_an_order_that_runs(f):
    """On a schema that has all of its keys, and again once it has the rules."""
    depot, restored = f.add("depot"), f.add("restored")
    depot.run(sql for sql in SCHEMA if "rival" not in sql)
    psql(restored, client(depot, "pg_dump", "--no-security-labels"))
    for _ in range(2):
        psql(restored, depot.one("SELECT siding.dump_rules()"))
        f.agree([depot, restored], QUERIES)


@case("held")
def label_that_is_no_list_of_rules_changes_nothing(f):
    """Nor can a writer use a label to change a table that has rows or rules."""
    depot = f.add("depot")
    depot.run([*DEFECTS, "CREATE TABLE t (a int); CREATE TABLE filled AS SELECT 1 AS a; CREATE VIEW v AS TABLE t", *APP])
    before = depot.rows("TABLE siding.rules")
    labels = {"secret": "22023", "[[]]": "22023", '[["age", "-1"]]': "22023", '[["all_scopes"]]': "22023", '[["sync_mode"]]': "22023",
              '[["scope_column(1); DROP TABLE t; --"]]': "22023", '[["scope_column", "a"], ["replication", "up"]]': "22023",
              r'[["scope_column", "a\u0000"]]': "22023", r'[["scope_parent", "a", "\u0000"]]': "22023",
              '[["scope_column", "b"]]': "42703", '[["scope_column"]]': "42883"}
    statements = {f"FOR siding ON TABLE t IS '{label}'": state for label, state in labels.items()}
    statements |= {"FOR selinux ON TABLE t IS '[]'": "22023", "ON TABLE t IS NULL": "0A000", "ON VIEW v IS '[]'": "0A000",
                   "ON TABLE v IS '[]'": "42809", "ON TABLE missing IS '[]'": "42P01", "ON TABLE t IS '[]'": None}
    with connect(depot.port) as administrator, log_in(depot, "app", "app") as app:
        for sql, wanted in statements.items():
            f.expect((state := attempt(administrator, f"SECURITY LABEL {sql}")) == wanted, f"{sql} gave {state}")
        for table in "defects", "filled":
            state = attempt(app, f"""SECURITY LABEL ON TABLE {table} IS '[["replication", "depots"]]'""")
            f.expect(state == "42501", f"writer: its label on {table} gave {state}")
    f.expect(depot.rows("TABLE siding.rules") == before, f"unchanged: {depot.rows('TABLE siding.rules')}")


@case("hole", "SEC-301")
def table_whose_scope_parent_was_dropped_is_restored_on_depots(f):
    """No label can state its rule."""
    depot = f.add("depot")
    depot.run([*DEFECTS, "CREATE TABLE checks (defect int REFERENCES defects)", "SELECT siding.set_scope_parent('checks', 'defect')",
               "INSERT INTO checks VALUES (1), (3)", "DROP TABLE defects CASCADE"])
    restored = f.add("restored")
    psql(restored, client(depot, "pg_dump"))
    tablet = f.add("newcomer", [restored], (1,))
    f.sync(tablet)
    counts = [node.one("SELECT count(*) FROM checks") for node in (restored, tablet)]
    f.expect(counts == [2, 0], f"private: the depot and the tablet have {counts} rows")
