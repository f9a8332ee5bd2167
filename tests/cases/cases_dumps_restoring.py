"""Whether what `pg_dump` writes comes back as it was, on a new node or in PostgreSQL."""
import subprocess

from rig import answer, case
from steps_client import run_import, url_of
from steps_photos import POSTGRES, postgres
from steps_sync import comes_to


def restore(f, depot, url, *options):
    """Returns the first lines of psql's errors."""
    dump = subprocess.run([POSTGRES / "pg_dump", "--no-owner", *options, url_of(depot)], capture_output=True, text=True, timeout=120)
    f.require(dump.returncode == 0, f"dumps: {dump.stderr}")
    done = subprocess.run([POSTGRES / "psql", "-qX", url], input=dump.stdout, capture_output=True, text=True, timeout=120)
    return [line for line in done.stderr.splitlines() if "ERROR" in line][:2]


def restore_after_a_merge(f, on_tablet, on_depot):
    depot, tablet = f.pair("CREATE TABLE limits (id int PRIMARY KEY, low int, high int, CHECK (low <= high))",
                           "INSERT INTO limits SELECT n, 1, 10 FROM generate_series(1, 100) n",
                           "CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('jobs', 'region')",
                           "CREATE TABLE readings (job int NOT NULL REFERENCES jobs)", "SELECT siding.set_scope_parent('readings', 'job')",
                           "INSERT INTO jobs VALUES (1, 1)", "INSERT INTO readings VALUES (1)")
    tablet.cut()
    tablet.rows(on_tablet)
    depot.rows(on_depot)
    tablet.heal()
    f.sync()
    founder = f.add("founder")
    errors = restore(f, depot, url_of(founder))
    crew = f.add("crew", [founder], (1,))
    f.sync(crew)
    counts = "SELECT (SELECT count(*) FROM limits), (SELECT count(*) FROM jobs), (SELECT count(*) FROM readings)"
    for node in (founder, crew):
        f.expect((got := answer(node, counts)) == (had := answer(depot, counts)), f"restores: {node.name} has {got} rows of {had}, after {errors}")


@case("loss", "DRIVER-1")
def dump_restores_a_table_with_a_merged_row_that_breaks_a_check(f):
    """The one listed row fails its table's COPY, so that all 100 rows are left out."""
    restore_after_a_merge(f, "UPDATE limits SET low = 8 WHERE id = 1", "UPDATE limits SET high = 3 WHERE id = 1")


@case("loss", "DRIVER-1")
def dump_restores_a_table_with_a_late_null(f):
    restore_after_a_merge(f, "INSERT INTO limits VALUES (0, NULL, 1)", "ALTER TABLE limits ALTER low SET NOT NULL")


@case("loss", "DRIVER-1")
def dump_restores_a_scope_parent_with_a_duplicate_key(f):
    """The primary key is refused, and so is the foreign key. No child of any parent then reaches a tablet."""
    restore_after_a_merge(f, "INSERT INTO jobs VALUES (2, 1)", "INSERT INTO jobs VALUES (2, 1)")


@case("loss", "DRIVER-1")
def restored_conflicts_are_listed_again_and_their_constraints_hold(f):
    depot, tablet = f.pair("CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, low int, high int, CHECK (low <= high))",
                           "SELECT siding.set_scope_column('jobs', 'region')", "CREATE TABLE readings (job int NOT NULL REFERENCES jobs)",
                           "SELECT siding.set_scope_parent('readings', 'job')", "INSERT INTO jobs VALUES (1, 1, 1, 9), (2, 1, 1, 9)")
    tablet.cut()
    tablet.run(["UPDATE jobs SET low = 8 WHERE id = 1", "INSERT INTO jobs VALUES (3, 1)", "INSERT INTO readings VALUES (1), (2), (3)"])
    depot.run(["UPDATE jobs SET high = 3 WHERE id = 1", "INSERT INTO jobs VALUES (3, 1)", "DELETE FROM jobs WHERE id = 2"])
    tablet.heal()
    f.sync()
    founder = f.add("founder")
    f.require(not (errors := restore(f, depot, url_of(founder))), f"restores: {errors}")
    kinds = "SELECT kind, table_name FROM siding.conflicts ORDER BY 1, 2"
    f.expect((got := answer(founder, kinds)) == (had := answer(depot, kinds)) and had, f"listed: {got} for {had}")
    for sql, state in [("jobs VALUES (1, 1)", "23505"), ("jobs VALUES (4, 1, 2, 1)", "23514"), ("readings VALUES (9)", "23503")]:
        f.expect((got := founder.state(f"INSERT INTO {sql}")) == state, f"enforced: {got} for {sql}")


@case("held")
def dump_restores_a_table_with_a_merged_row_that_breaks_nothing(f):
    restore_after_a_merge(f, "UPDATE limits SET low = 2 WHERE id = 1", "UPDATE limits SET high = 3 WHERE id = 1")


def staff(condition):
    return ["CREATE EXTENSION citext", "CREATE EXTENSION hstore",
            f"CREATE TABLE staff (name citext, tags hstore, is_chief bool GENERATED ALWAYS AS ({condition}) STORED)",
            f"CREATE VIEW chiefs AS SELECT name FROM staff WHERE {condition}", "INSERT INTO staff VALUES ('Ann', 'rank=>chief')"]


CHIEFS = "SELECT is_chief::text, (SELECT count(*)::text FROM chiefs) FROM staff"


def restore_into_postgresql(f, condition):
    depot = f.add("depot")
    depot.run(staff(condition))
    with postgres() as (url, theirs):
        f.require(not (errors := restore(f, depot, url, "--no-security-labels")), f"restores: {errors}")
        f.expect((got := theirs.execute(CHIEFS).fetchall()) == (had := answer(depot, CHIEFS)), f"equal: {got} for {had}")


@case("wrong", "DRIVER-2")
def dump_keeps_a_comparison_of_citext_caseless(f):
    """The operator is written with no schema, and a dump empties the search path. So PostgreSQL silently takes that of text."""
    restore_into_postgresql(f, "name = 'ann'")


@case("promise", "DRIVER-2")
def dump_with_an_operator_of_hstore_restores_into_postgresql(f):
    restore_into_postgresql(f, "tags -> 'rank' = 'chief'")


@case("wrong", "DRIVER-2")
def dump_keeps_lists_and_patterns_of_citext_caseless(f):
    restore_into_postgresql(f, "name IN ('ann', 'bob') AND name LIKE 'an%' AND name ~ '^a' AND name = ANY ('{ann}') AND NOT name NOT IN ('ann')")


@case("wrong", "DRIVER-2")
def dump_keeps_a_range_of_citext_caseless(f):
    restore_into_postgresql(f, "name BETWEEN 'ann' AND 'ann'")


def restore_conditions(f, *conditions):
    depot = f.add("depot")
    depot.run(["CREATE EXTENSION citext", "CREATE TABLE staff (name citext, plain text, n int)", "INSERT INTO staff VALUES ('Ann', 'ann', 1)",
               f"CREATE VIEW tests AS SELECT ARRAY[{', '.join(conditions)}]::text FROM staff"])
    with postgres() as (url, theirs):
        f.require(not (errors := restore(f, depot, url, "--no-security-labels")), f"restores: {errors}")
        f.expect((got := theirs.execute("TABLE tests").fetchall()) == (had := answer(depot, "TABLE tests")), f"equal: {got} for {had}")


@case("wrong", "DRIVER-2")
def dump_keeps_rows_and_subqueries_of_citext_caseless(f):
    restore_conditions(
        f, "(name, n) = ('ann', 1)", "(n, name) <> (1, 'ann')", "(name, n) IN (('ann', 1), ('bo', 2))", "(name, plain) NOT IN (('ann', 'Ann'))",
        "(name, name) >= ('ann', 'ann')", "name IN (SELECT 'ann'::citext)", "name <> ALL (SELECT 'ann'::citext)", "name IN (SELECT 'ann'::text)",
        "name NOT BETWEEN SYMMETRIC 'b' AND 'a'", "name BETWEEN plain AND 'b'", "name = plain", "name IN (plain, 'x')", "name IN ('ann', 'x')",
        "staff = staff", "(SELECT s = s FROM (SELECT name) s)")


@case("held", "DRIVER-2")
def postgresql_loses_the_same_operators_in_its_own_dump(f):
    """These forms have no place for an operator's schema. They keep their meaning on a node."""
    schema = """CREATE EXTENSION citext; CREATE TABLE staff AS SELECT 'Ann'::citext AS name; CREATE VIEW tests AS SELECT ARRAY[name IS NOT DISTINCT FROM 'ann',
        nullif(name, 'ann') IS NULL, CASE name WHEN 'ann' THEN true ELSE false END, EXISTS (SELECT FROM staff JOIN (SELECT 'ann'::citext AS name) s USING (name))]::text FROM staff"""
    depot, founder = f.add("depot"), f.add("founder")
    depot.rows(schema)
    restore(f, depot, url_of(founder))
    f.expect((got := answer(founder, "TABLE tests")) == [("{t,t,t,t}",)], f"equal: {got}")
    with postgres() as (url, theirs):
        theirs.execute(schema)
        dump = subprocess.run([POSTGRES / "pg_dump", "--clean", url], capture_output=True, check=True).stdout
        subprocess.run([POSTGRES / "psql", "-qX", url], input=dump, capture_output=True, check=True)
        f.expect((got := theirs.execute("TABLE tests").fetchall()) == [("{f,f,f,f}",)], f"as-postgresql: {got}")


@case("held")
def dump_keeps_a_comparison_of_lowered_text(f):
    restore_into_postgresql(f, "lower(name::text) = 'ann'")


def import_staff(f, condition):
    depot = f.add("depot")
    with postgres() as (url, theirs):
        theirs.execute(";".join(staff(condition)))
        f.require((done := run_import(f, url, depot)).returncode == 0, f"imports: {done.stdout[:200]}")
        f.expect((got := answer(depot, CHIEFS)) == theirs.execute(CHIEFS).fetchall(), f"equal: {got}")


@case("promise", "DRIVER-3")
def import_takes_a_comparison_of_citext(f):
    """PostgreSQL dumps it as OPERATOR(public.=), and a node knows operators only in pg_catalog."""
    import_staff(f, "name = 'ann'")


@case("promise", "DRIVER-3")
def import_takes_an_operator_of_hstore(f):
    import_staff(f, "tags -> 'rank' = 'chief'")


@case("held")
def import_takes_a_comparison_of_lowered_text(f):
    import_staff(f, "lower(name::text) = 'ann'")


def restore_a_view(f, column, *later):
    depot, founder = f.add("depot"), f.add("founder")
    depot.run(["CREATE TABLE spans (metres int)", "INSERT INTO spans VALUES (1500)", "CREATE FUNCTION km(numeric) RETURNS numeric RETURN $1 / 1000",
               "CREATE FUNCTION feet(spans) RETURNS int LANGUAGE sql AS 'SELECT $1.metres * 3'", f"CREATE VIEW report AS SELECT {column} FROM spans", *later])
    errors = restore(f, depot, url_of(founder))
    f.expect((got := answer(founder, "TABLE report")) == (had := answer(depot, "TABLE report")), f"equal: {got} for {had}, after {errors}")


@case("wrong", "DRIVER-4")
def restored_view_calls_the_same_overload(f):
    """A view is dumped without the casts of its arguments, so it silently takes an overload that was added later."""
    restore_a_view(f, "km(metres)", "CREATE FUNCTION km(int) RETURNS numeric RETURN $1 / 1000")


@case("promise", "DRIVER-4")
def restored_view_finds_a_relation_that_a_string_names(f):
    restore_a_view(f, "pg_relation_size('spans') >= 0")


@case("promise", "DRIVER-4")
def restored_view_finds_a_function_that_is_written_as_a_column(f):
    restore_a_view(f, "spans.feet")


@case("held")
def restored_view_calls_the_overload_that_a_cast_names(f):
    restore_a_view(f, "km(metres::numeric), feet(spans), pg_relation_size('spans'::regclass) >= 0", "CREATE FUNCTION km(int) RETURNS numeric RETURN $1 / 1000")


@case("loss", "DRIVER-22")
def dump_restores_a_row_whose_check_raises_an_error(f):
    restore_after_a_merge(f, "UPDATE limits SET low = 10 WHERE id = 1", "ALTER TABLE limits ADD CHECK (100 / (high - low) > 0)")


@case("wrong", "DRIVER-23")
def dump_restores_the_children_of_twins_in_two_scopes(f):
    """Its key does not say whose child it is."""
    depot, tablet = f.pair("CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('jobs', 'region')",
                           "CREATE TABLE readings (job int NOT NULL REFERENCES jobs)", "SELECT siding.set_scope_parent('readings', 'job')")
    tablet.cut()
    tablet.run(["INSERT INTO jobs VALUES (3, 1)", "INSERT INTO readings VALUES (3)"])
    depot.rows("INSERT INTO jobs VALUES (3, 2)")
    tablet.heal()
    f.sync()
    founder = f.add("founder")
    restore(f, depot, url_of(founder))
    crew = f.add("crew", [founder], (1,))
    f.sync(crew)
    f.expect((got := crew.rows("TABLE readings")) == [(3,)], f"restores: a new tablet has {got}")


@case("wrong", "DRIVER-4")
def view_keeps_the_relation_that_a_string_names(f):
    restore_a_view(f, "pg_relation_size('spans') >= 0", "ALTER TABLE spans RENAME TO lengths", "TABLE report")


@case("loss", "DRIVER-1")
def dump_restores_a_late_value_that_breaks_its_domain(f):
    depot, tablet = f.pair("CREATE DOMAIN speed AS int", "CREATE TABLE limits (top speed)", "INSERT INTO limits VALUES (1)")
    tablet.cut()
    tablet.rows("INSERT INTO limits VALUES (200), (NULL)")
    depot.run(["ALTER DOMAIN speed ADD CHECK (VALUE < 100)", "ALTER DOMAIN speed SET NOT NULL"])
    tablet.heal()
    f.sync()
    founder = f.add("founder")
    errors = restore(f, depot, url_of(founder))
    for sql in ("TABLE limits ORDER BY 1", "SELECT kind FROM siding.conflicts ORDER BY 1", "INSERT INTO limits VALUES (300)"):
        f.expect((got := answer(founder, sql)) == (had := answer(depot, sql)), f"equal: {got} for {had}, after {errors}")


@case("promise", "DRIVER-4")
def view_is_restored_after_a_table_that_only_a_string_names(f):
    restore_a_view(f, "true AS stored", "CREATE TABLE zones ()", "CREATE OR REPLACE VIEW report AS SELECT pg_relation_size('zones') >= 0 AS stored")


@case("promise", "DRIVER-30")
def dump_keeps_few_listed_rows_in_memory(f):
    """The rows store no remark, so they fill no cache. Their descriptions come to 300 MB."""
    depot, tablet = f.pair("CREATE TABLE limits (low int)")
    tablet.cut()
    tablet.rows("INSERT INTO limits SELECT generate_series(1, 10000)")
    depot.rows("ALTER TABLE limits ADD CHECK (low < 0), ADD remark bytea DEFAULT repeat('x', 15000)::bytea")
    tablet.heal()
    f.sync()
    depot.reset_peak()
    before = depot.usage()[1]
    dump = subprocess.run([POSTGRES / "pg_dump", "--schema-only", url_of(depot)], capture_output=True, text=True, check=True)
    f.require('"conflicts"' in dump.stdout, "set-up: no row is listed")
    f.expect((grown := depot.usage()[1] - before) < 150, f"memory: the dump took {grown:.0f} MB")


@case("promise", "DRIVER-22")
def dump_restores_a_materialized_view_over_duplicates(f):
    depot, tablet = f.pair("CREATE TABLE jobs (id int PRIMARY KEY)", "CREATE MATERIALIZED VIEW report AS TABLE jobs", "CREATE UNIQUE INDEX ON report (id)",
                           "CREATE MATERIALIZED VIEW summary AS TABLE report", "CREATE UNIQUE INDEX ON summary (id)")
    tablet.cut()
    for node in f.nodes:
        node.rows("INSERT INTO jobs VALUES (1)")
    tablet.heal()
    f.sync()
    founder = f.add("founder")
    f.expect(not (errors := restore(f, depot, url_of(founder))), f"restores: {errors}")
    f.expect((got := answer(founder, "TABLE summary")) == [("1",), ("1",)], f"restores: the view has {got}")
    f.expect((state := founder.state("REFRESH MATERIALIZED VIEW report")) == "23505", f"as-postgresql: a refresh gets {state}")
    founder.run(["DELETE FROM jobs", "REFRESH MATERIALIZED VIEW report", "REFRESH MATERIALIZED VIEW summary"])
    f.expect((got := answer(founder, "TABLE siding.conflicts")) == [], f"repaired: {got}")


def restore_rows_alone(f, *options):
    """With the triggers disabled, PostgreSQL takes the tables in any order. Here each child comes before its parent."""
    old, new = f.add("old"), f.add("new")
    for node in f.nodes:
        node.run(["CREATE TABLE jobs (id int PRIMARY KEY, region int)", "SELECT siding.set_scope_column('jobs', 'region')",
                  "CREATE TABLE bolts (id int PRIMARY KEY, job int REFERENCES jobs)", "SELECT siding.set_scope_parent('bolts', 'job')",
                  "CREATE TABLE checks (bolt int REFERENCES bolts)", "SELECT siding.set_scope_parent('checks', 'bolt')",
                  "CREATE TABLE asides (job int)", "SELECT siding.set_scope_parent('asides', 'job', 'jobs')"])
    tablet = f.add("tablet", [new], (1,))
    old.run(["INSERT INTO jobs VALUES (1, 1), (2, 2)", "INSERT INTO bolts VALUES (1, 1), (2, 2)", "INSERT INTO checks VALUES (1), (2)",
             "INSERT INTO asides VALUES (1), (2)"])
    subprocess.run([POSTGRES / "pg_dump", "-Fc", "-f", f.dir / "dump", url_of(old)], check=True, timeout=120)
    done = subprocess.run([POSTGRES / "pg_restore", "-a", "--disable-triggers", *options, "-d", url_of(new), f.dir / "dump"],
                          capture_output=True, text=True, timeout=120)
    children = "SELECT job FROM bolts UNION ALL TABLE checks UNION ALL TABLE asides ORDER BY 1"
    f.expect(answer(new, children) == answer(old, children), f"restores: {done.stderr[:200]}")
    comes_to(f, "placed", tablet, children, [("1",)] * 3)
    comes_to(f, "unlisted", new, "TABLE siding.conflicts", [])
    state = new.state("SET session_replication_role = replica; INSERT INTO bolts VALUES (9, 9)")
    f.expect(state == "23503", f"only-restores: a row with no parent gets {state}")


@case("promise", "DUMP-1")
def rows_alone_restore_although_a_scope_child_comes_first(f):
    restore_rows_alone(f)


@case("promise", "DUMP-1")
def rows_alone_restore_in_one_transaction_although_a_scope_child_comes_first(f):
    restore_rows_alone(f, "--single-transaction")
