"""An application's statements on a partitioned table, after the import has made one plain table of it."""
from cases_dumps_restoring import restore
from rig import case
from steps_client import run_import, url_of
from steps_photos import postgres

SCHEMA = """
    CREATE TABLE readings (id int, year int, mm int) PARTITION BY LIST (year);
    CREATE TABLE readings_2020 PARTITION OF readings (PRIMARY KEY (id)) FOR VALUES IN (2020);
    CREATE TABLE readings_2021 PARTITION OF readings FOR VALUES IN (2021);
    INSERT INTO readings VALUES (1, 2020, 5), (2, 2021, 6)"""
ROWS = "SELECT * FROM readings ORDER BY id"


def acts_alike_or_is_unsupported(f, statement, word):
    depot = f.add("depot")
    with postgres() as (url, source):
        source.execute(SCHEMA)
        f.require((done := run_import(f, url, depot)).returncode == 0, f"imports: {done.stderr}")
        source.execute(statement)
        expected = source.execute(ROWS).fetchall()
    state, got = depot.state(statement), depot.rows(ROWS)
    f.expect(got == expected or state == "0A000" or word in done.stdout,
             f"same-or-named: it gives {state or 'no error'} and leaves {got}, not {expected}, and the report has no {word}")


@case("loss", "DRIVER-201")
def delete_from_only_an_imported_parent_spares_its_partitions(f):
    """A partitioned table has no rows of its own, so in PostgreSQL this deletes nothing."""
    acts_alike_or_is_unsupported(f, "DELETE FROM ONLY readings", "ONLY")


@case("loss", "DRIVER-201")
def tableoid_names_an_imported_partition(f):
    acts_alike_or_is_unsupported(f, "DELETE FROM readings WHERE tableoid <> 'readings_2021'::regclass", "tableoid")


@case("held", "DRIVER-201")
def delete_from_an_imported_partition_spares_the_others(f):
    acts_alike_or_is_unsupported(f, "DELETE FROM ONLY readings_2020", "ONLY")


@case("promise", "DRIVER-202")
def imported_partition_can_be_truncated(f):
    acts_alike_or_is_unsupported(f, "TRUNCATE readings_2020", "TRUNCATE")


@case("promise", "DRIVER-202")
def upsert_finds_an_imported_partitions_own_key(f):
    """The key has become a partial index, and the view's condition does not count towards choosing it."""
    acts_alike_or_is_unsupported(f, "INSERT INTO readings_2020 VALUES (1, 2020, 7) ON CONFLICT (id) DO UPDATE SET mm = excluded.mm", "ON CONFLICT")


@case("held", "DRIVER-202")
def imported_partition_takes_a_plain_insert(f):
    acts_alike_or_is_unsupported(f, "INSERT INTO readings_2020 VALUES (3, 2020, 7)", "INSERT")


@case("loss", "DRIVER-201")
def every_use_of_only_is_refused_at_each_level_and_after_a_dump(f):
    depot, restored = f.add("depot"), f.add("restored")
    with postgres() as (url, source):
        source.execute(f"{SCHEMA}; CREATE TABLE later PARTITION OF readings DEFAULT PARTITION BY RANGE (id); CREATE TABLE rest PARTITION OF later DEFAULT")
        f.require((done := run_import(f, url, depot)).returncode == 0, f"imports: {done.stderr}")
    f.expect(not (errors := restore(f, depot, url_of(restored), "--inserts")), f"restores: {errors}")
    for sql in ["TABLE ONLY readings", "UPDATE ONLY readings SET mm = 1", "TRUNCATE ONLY readings", "CREATE VIEW own AS TABLE ONLY readings", "DELETE FROM ONLY later",
                "CREATE TABLE copy AS TABLE ONLY readings", "CREATE FUNCTION wipe() RETURNS void BEGIN ATOMIC DELETE FROM ONLY readings; END",
                "SELECT l.tableoid FROM later l", "INSERT INTO readings VALUES (7, 2020) RETURNING tableoid", "DO 'BEGIN DELETE FROM ONLY readings; END'"]:
        f.expect((states := [node.state(sql) for node in f.nodes]) == ["0A000"] * 2, f"refused: {sql} gets {states}")
