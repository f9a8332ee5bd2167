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


# Each table and column has a value that tells which it is, whatever its name.
CONTENTS = """SELECT format('SELECT %L, to_jsonb(t) - ''_row_id'' FROM %I.%I t', schemaname || '.' || tablename, schemaname, tablename)
    FROM pg_tables WHERE schemaname IN ('public', 'rail')"""
INDEXED = """SELECT i.relname, format('SELECT %I FROM %s', attname, indrelid::regclass) FROM pg_index JOIN pg_class i ON i.oid = indexrelid
    JOIN pg_attribute ON (attrelid, attnum) = (indrelid, indkey[0]) WHERE i.relname ~ '^on_'"""


@case("loss", "EXPORT-1")
def indexes_stay_with_their_columns_through_random_renames(f):
    dice, depot = random.Random(f.opts.seed), f.add("depot")
    depot.rows("CREATE SCHEMA rail")
    tables, columns, marks, seen = ["a", "b", "c", "a_pkey"], "wxyz", iter(range(10**6)), set()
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
            indexed = {name: theirs.execute(query).fetchone()[0] for name, query in theirs.execute(INDEXED).fetchall()}
            for table, row in ours.items():
                for column, mark in row.items():
                    if mark in seen:
                        f.require(indexed.get(f"on_{mark}") == mark, f"kept: {table}.{column} has lost its index")
                    else:
                        theirs.execute(f"CREATE INDEX on_{mark} ON {table} ({column})")
                        seen.add(mark)
