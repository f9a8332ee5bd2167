"""What somebody has given the export's tables in PostgreSQL outlasts their renames on the depot."""
import random

from rig import case
from steps_client import export_once
from steps_photos import postgres

EXTRAS = """CREATE ROLE analyst; CREATE INDEX by_note ON defects (note); GRANT SELECT ON defects TO analyst;
    CREATE VIEW report AS SELECT id, note FROM defects; CREATE PUBLICATION onward FOR TABLE defects"""
KEPT = """SELECT to_regclass('by_note') IS NOT NULL OR to_regclass('rail.by_note') IS NOT NULL, (SELECT count(*) FROM pg_publication_tables),
    (SELECT count(*) FROM pg_class WHERE relacl::text ~ 'analyst'), (SELECT note FROM report)"""


def export(f, depot, url):
    f.require((done := export_once(f, depot, url)).returncode == 0, f"exports: {done.stderr[:300]}")


def keeps_extras(f, change, earlier_state="SELECT"):
    depot = f.add("depot")
    depot.run(["CREATE SCHEMA rail", "CREATE TABLE defects (id int PRIMARY KEY, note text)", "INSERT INTO defects VALUES (1, 'cracked')"])
    with postgres() as (url, theirs):
        export(f, depot, url)
        theirs.execute(f"{EXTRAS}; {earlier_state}")
        depot.run([change])
        export(f, depot, url)
        f.expect((found := theirs.execute(KEPT).fetchone()) == (True, 1, 1, "cracked"), f"kept: index, publication, grant and view are {found}")


@case("loss", "EXPORT-1")
def export_keeps_the_indexes_and_grants_of_a_renamed_table(f):
    keeps_extras(f, "ALTER TABLE defects RENAME TO faults; ALTER TABLE faults SET SCHEMA rail")


@case("loss", "EXPORT-1")
def export_keeps_the_indexes_and_views_of_a_renamed_column(f):
    keeps_extras(f, "ALTER TABLE defects RENAME note TO remark")


@case("held", "EXPORT-1")
def export_goes_on_from_the_state_that_0_5_0_has_left(f):
    keeps_extras(f, "ALTER TABLE defects RENAME TO faults; ALTER TABLE faults ADD depth int",
                 "ALTER TABLE siding_export.tables DROP numbers; UPDATE siding_export.format SET number = 2")


def migrate(f, *steps):
    """The export runs after each step. Once the last but one has replaced `note`, the report must show what that has."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE defects (id int PRIMARY KEY, note text)", "INSERT INTO defects VALUES (1, 'cracked')"])
    with postgres() as (url, theirs):
        export(f, depot, url)
        theirs.execute(EXTRAS)
        for number, step in enumerate(steps, 1):
            depot.run([step])
            export(f, depot, url)
            if number >= len(steps) - 1:
                f.expect((found := theirs.execute(KEPT).fetchone()) == (True, 1, 1, "CRACKED"), f"kept: after {step}, {found}")


COPY_TABLE = "CREATE TABLE copy (id int PRIMARY KEY, note text); INSERT INTO copy SELECT id, upper(note) FROM defects"
COPY_COLUMN = "ALTER TABLE defects ADD copy text; UPDATE defects SET copy = upper(note)"


@case("stuck", "POINTS-1")
def report_goes_on_to_the_copy_of_a_dropped_table(f):
    migrate(f, COPY_TABLE, "DROP TABLE defects; ALTER TABLE copy RENAME TO defects", "SELECT")


@case("wrong", "POINTS-1")
def report_goes_on_to_the_copy_of_a_table_that_is_kept_for_a_while(f):
    migrate(f, COPY_TABLE, "ALTER TABLE defects RENAME TO old; ALTER TABLE copy RENAME TO defects", "DROP TABLE old")


@case("stuck", "POINTS-1")
def report_goes_on_to_the_copy_of_a_dropped_column(f):
    migrate(f, COPY_COLUMN, "ALTER TABLE defects DROP note; ALTER TABLE defects RENAME copy TO note", "SELECT")


@case("wrong", "POINTS-1")
def report_goes_on_to_the_copy_of_a_column_that_is_kept_for_a_while(f):
    migrate(f, COPY_COLUMN, "ALTER TABLE defects RENAME note TO old; ALTER TABLE defects RENAME copy TO note", "ALTER TABLE defects DROP old")


# Each table and column has a value that tells which it is, whatever its name.
CONTENTS = """SELECT format('SELECT %L, to_jsonb(t) - ''_row_id'' FROM %I.%I t', schemaname || '.' || tablename, schemaname, tablename)
    FROM pg_tables WHERE schemaname IN ('public', 'rail')"""
OIDS = """SELECT nspname || '.' || relname, c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind = 'r' AND nspname IN ('public', 'rail')"""
INDEXED = """SELECT i.relname, format('SELECT %I FROM %s', attname, indrelid::regclass) FROM pg_index JOIN pg_class i ON i.oid = indexrelid
    JOIN pg_attribute ON (attrelid, attnum) = (indrelid, indkey[0]) WHERE i.relname ~ '^on_'"""


def forerunners(earlier, later):
    """The earlier table and column whose index each has now: those of its own names, or else itself under names that have gone."""
    def match(old, new):
        gone = {identity: name for name, identity in old.items() if name not in new}
        return {name: name if name in old else gone[identity] for name, identity in new.items() if name in old or identity in gone}
    return {(table, column): (old_table, old_column) for table, old_table in match(earlier[1], later[1]).items()
            for column, old_column in match(earlier[0][old_table], later[0][table]).items()}


@case("loss", "EXPORT-1")
def indexes_stay_with_their_names_or_else_their_columns_through_random_renames(f):
    dice, depot = random.Random(f.opts.seed), f.add("depot")
    depot.rows("CREATE SCHEMA rail")
    tables, columns, marks = ["a", "b", "c", "a_pkey"], "wxyz", iter(range(10**6))
    earlier, indexes = ({}, {}), {}
    with postgres() as (url, theirs):
        for _ in range(25):
            for _ in range(dice.randint(1, 30)):
                table, new = f"{dice.choice(['public', 'rail'])}.{dice.choice(tables)}", dice.choice(columns)
                depot.state(dice.choice([
                    f"CREATE TABLE {table} AS SELECT {next(marks)} AS {new}", f"ALTER TABLE {table} ADD {new} int DEFAULT {next(marks)}",
                    *[f"ALTER TABLE {table} RENAME TO {dice.choice(tables)}", f"ALTER TABLE {table} RENAME {dice.choice(columns)} TO {new}"] * 2,
                    f"ALTER TABLE {table} SET SCHEMA {dice.choice(['public', 'rail'])}",
                    dice.choice([f"DROP TABLE {table}", f"ALTER TABLE {table} DROP {new}", "SELECT"])]))
            export(f, depot, url)
            ours = dict(depot.rows(query)[0] for query, in depot.rows(CONTENTS))
            copied = dict(theirs.execute(query).fetchone() for query, in theirs.execute(CONTENTS).fetchall())
            f.require(ours == copied, f"equal: the depot has {ours}, and PostgreSQL {copied}")
            oids = dict(depot.rows(OIDS))
            indexes = {place: indexes[old] for place, old in forerunners(earlier, (ours, oids)).items()}
            wanted = {name: ours[table][column] for (table, column), name in indexes.items()}
            indexed = {name: theirs.execute(query).fetchone()[0] for name, query in theirs.execute(INDEXED).fetchall()}
            f.require(indexed == wanted, f"kept: the indexes are on {indexed}, and not on {wanted}")
            for table, row in ours.items():
                for column in [it for it in row if (table, it) not in indexes]:
                    indexes[table, column] = f"on_{next(marks)}"
                    theirs.execute(f"CREATE INDEX {indexes[table, column]} ON {table} ({column})")
            earlier = ours, oids
