"""An imported partition follows its table's columns, as in PostgreSQL, while other views keep theirs."""
import random

from cases_dumps_restoring import restore
from cases_import_partition_views import READINGS
from rig import answer, case, connect
from steps_client import run_import, url_of
from steps_photos import postgres
from steps_queries import outcome, script
from steps_schema import take_schema, two_depots

SCHEMA = """CREATE TABLE readings (id int, year int, mm int) PARTITION BY LIST (year);
    CREATE TABLE turned (mm int, year int, id int); ALTER TABLE readings ATTACH PARTITION turned FOR VALUES IN (1);
    CREATE TABLE later PARTITION OF readings DEFAULT PARTITION BY RANGE (id); CREATE SCHEMA past;
    CREATE TABLE past.low PARTITION OF later FOR VALUES FROM (0) TO (5); CREATE TABLE high PARTITION OF later DEFAULT;
    CREATE TABLE log (entry text);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        INSERT INTO log VALUES (concat_ws(' ', TG_WHEN, TG_OP, TG_TABLE_SCHEMA, TG_TABLE_NAME, TG_RELID::regclass)); RETURN coalesce(NEW, OLD); END$$;
    CREATE TRIGGER early BEFORE INSERT OR UPDATE OR DELETE ON readings FOR EACH ROW EXECUTE FUNCTION note();
    CREATE TRIGGER late AFTER INSERT OR UPDATE OR DELETE ON readings FOR EACH ROW EXECUTE FUNCTION note()"""
RELATIONS = ["readings", "turned", "later", "past.low", "high"]


def imported(f, depot, url, theirs, schema):
    theirs.execute(schema)
    f.require((done := run_import(f, url, depot)).returncode == 0, f"set-up: {done.stderr[-200:]}")


def contents(conn, relations):
    return [outcome(conn, f"SELECT row_to_json(t)::text FROM {it} t ORDER BY row_to_json(t)::text") for it in [*relations, "log"]]


@case("wrong", "DRIVER-404")
def partitions_match_postgresqls_through_random_migrations(f):
    """Where Siding refuses to drop a column that a view may use, PostgreSQL's is left too."""
    dice, depot, restored = random.Random(f.opts.seed), f.add("depot"), f.add("restored")
    names, relations = ["id", "year", "mm", "a", "b", '"C c"'], [*RELATIONS]
    with postgres() as (url, theirs), connect(depot.port) as ours:
        imported(f, depot, url, theirs, SCHEMA)
        for turn in range(150):
            one, other, partition = dice.choice(names), dice.choice(names), dice.choice(RELATIONS)
            sql = dice.choice([
                f"ALTER TABLE readings ADD {one} int DEFAULT {turn}", *[f"ALTER TABLE readings RENAME {one} TO {other}"] * 2,
                f"ALTER TABLE readings DROP {one}", f"ALTER TABLE readings ALTER {one} TYPE bigint",
                f"INSERT INTO readings VALUES ({dice.randrange(9)}, {dice.randrange(3)})", f"UPDATE {partition} SET {one} = {one}",
                f"DELETE FROM {partition} WHERE {one} % 5 = 0", f"CREATE VIEW seen_{turn} AS SELECT {dice.choice(['*', one])} FROM {partition}",
                f"DROP VIEW {dice.choice(relations[len(RELATIONS):] or ['none'])}"])
            got = outcome(ours, sql)
            if got in ("ERROR 2BP01", "ERROR 0A000") and sql.startswith("ALTER"):
                continue
            f.require(got == (wanted := outcome(theirs, sql)), f"answer: {sql} gave {got}, not {wanted}")
            if got == "CREATE VIEW":
                relations.append(f"seen_{turn}")
            elif got == "DROP VIEW":
                relations.remove(sql.split()[-1])
            f.require(contents(ours, relations) == contents(theirs, relations), f"equal: after {sql}, {contents(ours, relations)} for {contents(theirs, relations)}")
        f.require(not (errors := restore(f, depot, url_of(restored))), f"restores: {errors}")
        with connect(restored.port) as copy:
            for conn in copy, theirs:
                conn.execute("ALTER TABLE readings ADD last int; INSERT INTO readings VALUES (1, 2)")
            f.expect(contents(copy, relations) == contents(theirs, relations), f"equal: after a dump, {contents(copy, relations)}")


@case("wrong", "DRIVER-439")
def view_of_a_partition_keeps_its_columns_when_a_fork_adds_another(f):
    depots = two_depots(f)
    with postgres() as (url, theirs):
        imported(f, depots[0], url, theirs, READINGS + "INSERT INTO readings VALUES (1, 2020)")
    f.sync()
    depots[1].cut()
    take_schema(depots[1])
    for n, depot in enumerate(depots):
        depot.run([f"ALTER TABLE readings ADD c{n} int DEFAULT {n}", f"CREATE VIEW seen_{n} AS SELECT * FROM readings_2020"])
    depots[1].heal()
    f.sync()
    for depot in depots:
        f.expect((got := answer(depot, "SELECT * FROM seen_0, seen_1")) == [("1", "2020", "0", "1", "2020", "1")], f"kept: {got}")


@case("wrong", "DRIVER-404")
def partition_of_an_earlier_import_follows_once_it_has_the_advised_label(f):
    depot = f.add("depot")
    with connect(depot.port) as conn:
        script(f, conn, "CREATE TABLE readings (id int, year int)", """SECURITY LABEL FOR siding ON TABLE readings IS '[["partitioned"]]'""",
               "CREATE VIEW part AS SELECT id, year FROM readings WHERE year = 1 WITH CHECK OPTION", "CREATE VIEW seen AS TABLE part",
               "CREATE VIEW sums AS SELECT sum(id) FROM readings", "ALTER TABLE readings ADD a int DEFAULT 7", "ALTER TABLE readings RENAME year TO y",
               "INSERT INTO part VALUES (5, 1)", ("TABLE part", "5|1"),
               ("""SECURITY LABEL FOR siding ON VIEW sums IS '[["partition"]]'""", "ERROR 42809"))
        script(f, conn, outcome(conn, "SELECT suggestion FROM siding.advice WHERE object = 'part'"), ("SELECT id, y, a FROM part", "5|1|7"),
               ("SELECT *, year FROM seen", "5|1|1"), ("SELECT count(*) FROM siding.advice", "0"),
               # 0.5.0's manual had users do this after each new column.
               "CREATE OR REPLACE VIEW part AS SELECT id, y, a FROM readings WHERE y = 1 WITH CHECK OPTION", "ALTER TABLE readings ADD b int DEFAULT 8",
               "ALTER VIEW part RENAME TO first", ("TABLE first", "5|1|7|8"), "ALTER TABLE readings DROP b", ("TABLE first", "5|1|7"),
               "CREATE OR REPLACE VIEW first AS SELECT id, y, a + 1 AS a FROM readings", "ALTER TABLE readings ADD c int", ("SELECT * FROM first, seen", "5|1|8|5|1"))


def write_after(f, *migrations):
    depot = f.add("depot")
    with postgres() as (url, theirs), connect(depot.port) as ours:
        imported(f, depot, url, theirs, SCHEMA)
        for sql in [*migrations, "INSERT INTO turned VALUES (7, 1, 1)", "INSERT INTO past.low VALUES (2, 2)", "UPDATE later SET mm = 3", "DELETE FROM turned"]:
            f.require((got := outcome(ours, sql)) == (wanted := outcome(theirs, sql)), f"answer: {sql} gave {got}, not {wanted}")
        f.expect((got := contents(ours, RELATIONS[1:])) == contents(theirs, RELATIONS[1:]), f"equal: {got}")


@case("stuck", "POINTS-3")
def triggers_name_their_partitions_after_the_table_is_renamed(f):
    write_after(f, "ALTER TABLE readings RENAME year TO season", "ALTER TABLE readings RENAME TO gauges", "ALTER TABLE gauges SET SCHEMA past")


@case("held", "POINTS-3")
def triggers_name_their_partitions_after_a_column_is_renamed(f):
    write_after(f, "ALTER TABLE readings RENAME year TO season")
