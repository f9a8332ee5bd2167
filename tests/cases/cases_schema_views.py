"""Views, defaults and literals through renames and new columns."""

from rig import answer, case, connect, listed
from steps_schema import SPARES, apart, ask, differs_from_postgresql


@case("wrong", "SCHEMA-16")
def enum_array_literal_ignores_rename(f):
    """After RENAME VALUE, an array of labels in a default or a view keeps the old text: it fails, or means another label once the name is reused."""
    node = f.add("alone")
    node.run(["CREATE TYPE sev AS ENUM ('low', 'high')", "CREATE TABLE rules (id int, s sev, alert_on sev[] DEFAULT '{high}')",
              "CREATE VIEW worst AS SELECT id FROM rules WHERE s = ANY ('{high}')", "ALTER TYPE sev RENAME VALUE 'high' TO 'critical'",
              "ALTER TYPE sev ADD VALUE 'high' BEFORE 'critical'", "INSERT INTO rules VALUES (1, 'critical'), (2, 'high')"])
    for sql, wanted in ("SELECT DISTINCT alert_on FROM rules", [("{critical}",)]), ("SELECT id FROM worst", [("1",)]):
        f.expect((got := answer(node, sql)) == wanted, f"as-postgresql: {sql} gives {got}, not {wanted}")


@case("wrong", "SCHEMA-21")
def domain_follows_its_enum(f):
    """A domain's check takes a label that was added later, and its default follows a rename."""
    node = f.add("alone")
    node.run(["CREATE TYPE state AS ENUM ('new')", "CREATE DOMAIN label AS text CHECK (VALUE::state IS NOT NULL)", "CREATE DOMAIN phase AS state DEFAULT 'new'",
              "CREATE TABLE jobs (label label, phase phase)", "ALTER TYPE state ADD VALUE 'parked'", "ALTER TYPE state RENAME VALUE 'new' TO 'open'"])
    got = answer(node, "INSERT INTO jobs (label) VALUES ('parked') RETURNING *")
    f.expect(got == [("parked", "open")] and not listed(node), f"as-postgresql: it gives {got}, and lists {listed(node)}")


@case("wrong", "SCHEMA-22")
def update_through_view_sets_null_for_default(f):
    """SET x = DEFAULT through a view that has no default of its own stores NULL."""
    differs_from_postgresql(f, ["CREATE TABLE t (x int DEFAULT 5)", "INSERT INTO t VALUES (1)", "CREATE VIEW v AS TABLE t", "UPDATE v SET x = DEFAULT"], "TABLE t", [(None,)])


@case("wrong", "SCHEMA-23")
def view_survives_rename_to_an_alias(f):
    """A view still works after its table is given the name of one of the view's subqueries or functions."""
    differs_from_postgresql(f, ["CREATE TABLE t (x int)", "INSERT INTO t VALUES (1)", "CREATE VIEW v AS SELECT x, y, b FROM t, (SELECT 2 AS y) a, abs(3) b",
                                "ALTER TABLE t RENAME TO a", "TABLE v", "ALTER TABLE a RENAME TO b"], "TABLE v", [("1", "2", "3")])


@case("wrong", "SCHEMA-23")
def view_survives_rename_of_a_table_named_like_its_with(f):
    """A view's WITH query has the name of the table that it reads. The view still works after the table is renamed."""
    differs_from_postgresql(f, ["CREATE TABLE t (x int)", "INSERT INTO t VALUES (1)", "CREATE VIEW v AS WITH t AS (SELECT x + 1 AS x FROM t) SELECT x FROM t",
                                "ALTER TABLE t RENAME TO u"], "TABLE v", [("2",)])


@case("wrong", "SCHEMA-24")
def row_star_in_materialized_view_keeps_its_columns(f):
    """ROW(t.*) in a materialized view stands for the columns that the table had."""
    differs_from_postgresql(f, ["CREATE TABLE t (x int)", "INSERT INTO t VALUES (1)", "CREATE MATERIALIZED VIEW m AS SELECT ROW(t.*)::text AS r FROM t",
                                "ALTER TABLE t ADD y int", "REFRESH MATERIALIZED VIEW m"], "TABLE m", [("(1)",)])


@case("wrong", "SCHEMA-24")
def whole_row_beside_a_row_star_gains_columns(f):
    """A whole row does gain them, also in the same view."""
    differs_from_postgresql(f, ["CREATE TABLE t (x int)", "INSERT INTO t VALUES (1)", "CREATE MATERIALIZED VIEW m AS SELECT ROW(t.*)::text AS a, t::text AS b FROM t",
                                "ALTER TABLE t ADD y int", "REFRESH MATERIALIZED VIEW m"], "TABLE m", [("(1)", "(1,)")])


@case("wrong", "SCHEMA-24")
def nested_stars_in_materialized_view_keep_their_columns(f):
    """The same in a subquery, in VALUES and in a condition."""
    differs_from_postgresql(f, ["CREATE TABLE t (x int)", "INSERT INTO t VALUES (1)",
                                "CREATE MATERIALIZED VIEW m AS SELECT (SELECT ROW(t.*, 2)::text) AS a FROM t WHERE ROW(t.*) IS NOT NULL "
                                "UNION ALL SELECT v::text FROM t, LATERAL (VALUES (t.*)) AS v",
                                "ALTER TABLE t ADD y int", "REFRESH MATERIALIZED VIEW m"], "SELECT a FROM m ORDER BY length(a)", [("(1)",), ("(1,2)",)])


@case("wrong", "SCHEMA-81")
def materialized_view_takes_up_a_later_column(f):
    """A table gains a column that has the name of another source's. A REFRESH must neither join by it nor read it, and a dump must not join by it."""
    node = f.add("alone")
    queries = ["SELECT count(*) FROM parts NATURAL JOIN stock", "SELECT count(*) FROM parts NATURAL LEFT JOIN (SELECT 1 AS id, 5 AS n) s NATURAL JOIN stock WHERE n = 5",
               "SELECT count(*) FROM stock WHERE EXISTS (SELECT FROM parts WHERE n = 5)", "SELECT count(n) FROM parts JOIN stock USING (id)"]
    node.run(["CREATE TABLE parts AS SELECT 1 AS id", "CREATE TABLE stock AS SELECT 1 AS id, 5 AS n",
              *[f"CREATE MATERIALIZED VIEW held{n} AS {query}" for n, query in enumerate(queries)], "ALTER TABLE parts ADD n int"])
    for n, query in enumerate(queries):
        got = node.state(f"REFRESH MATERIALIZED VIEW held{n}") or node.rows(f"TABLE held{n}")
        f.expect(got == [(1,)], f"as-postgresql: {query} gives {got}")
    dumped = node.one("SELECT pg_get_viewdef('held0')")
    f.expect(node.rows(dumped) == [(1,)], f"restores: {dumped}")


@case("wrong", "SCHEMA-81")
def dumped_view_takes_up_a_later_column(f):
    """A view joins a table to a WITH query, and the table gains a column that the query has too. The view's dump must give the view's rows."""
    node = f.add("alone")
    node.run(["CREATE TABLE parts AS SELECT 1 AS id", "CREATE VIEW held AS WITH s AS (SELECT 1 AS id, 5 AS n) SELECT count(*) FROM parts NATURAL JOIN s", "ALTER TABLE parts ADD n int"])
    dumped = node.one("SELECT pg_get_viewdef('held')")
    f.expect(answer(node, dumped) == answer(node, "TABLE held"), f"restores: {dumped}")


@case("wrong", "SCHEMA-82")
def default_of_a_parameter_ignores_renames(f):
    """A function's parameters have labels as their defaults. They must follow the renames of the label and of its type, and so must a later replacement."""
    create = "CREATE OR REPLACE FUNCTION graded(one sev DEFAULT 'high', many sev[] DEFAULT '{high}') RETURNS text LANGUAGE sql AS 'SELECT concat(one, many)'"
    depot, tablet = f.pair("CREATE TYPE sev AS ENUM ('low', 'high')", create)
    depot.run(["ALTER TYPE sev RENAME VALUE 'high' TO 'urgent'", "ALTER TYPE sev RENAME VALUE 'low' TO 'high'", "ALTER TYPE sev RENAME TO grade"])
    f.sync()
    for node in depot, tablet:
        f.expect((got := answer(node, "SELECT graded()")) == [("urgent{urgent}",)], f"as-postgresql: {got} on {node.name}")
    depot.run([create.replace("sev", "grade"), "ALTER TYPE grade RENAME VALUE 'high' TO 'minor'"])
    f.expect((got := answer(depot, "SELECT graded()")) == [("minor{minor}",)], f"as-postgresql: {got} after a replacement")


@case("wrong", "SCHEMA-16")
def label_in_composite_literal_ignores_rename(f):
    """A default is the text of a composite value with a label in it. It must follow RENAME VALUE, and not take the label that gets the old name."""
    differs_from_postgresql(f, ["CREATE TYPE sev AS ENUM ('low', 'high')", "CREATE TYPE finding AS (sev sev, mm int)", "CREATE TABLE jobs (finding finding DEFAULT '(high,1)')",
                                "ALTER TYPE sev RENAME VALUE 'high' TO 'urgent'", "ALTER TYPE sev RENAME VALUE 'low' TO 'high'"],
                            "INSERT INTO jobs DEFAULT VALUES RETURNING *", [("(urgent,1)",)])


@case("wrong", "SCHEMA-16")
def labels_at_any_depth_follow_rename(f):
    """Labels in a domain, in nested arrays and composites, and in a table's row type, beside text that only looks like one."""
    differs_from_postgresql(f, ["CREATE TYPE sev AS ENUM ('low', 'high')", "CREATE DOMAIN grade AS sev", "CREATE TYPE finding AS (sevs sev[], note text)",
                                "CREATE TABLE marks (sev sev, note text)", "CREATE TABLE t (fs finding[])",
                                """INSERT INTO t VALUES ('{"(\\"{high,low}\\",high)"}')""",
                                """CREATE VIEW v AS SELECT 'high'::grade::text AS a, '(high,high)'::marks::text AS b, fs = '{"(\\"{high,low}\\",high)"}' AS c FROM t""",
                                "ALTER TYPE sev RENAME VALUE 'high' TO 'very high'", "ALTER TYPE sev RENAME VALUE 'low' TO 'high'"],
                            "TABLE v", [("very high", '("very high",high)', "t")])


@case("wrong", "SCHEMA-203")
def composite_type_shares_its_name_with_an_index_or_a_sequence(f):
    """A composite type is a relation too. One node must refuse it such a name, and it must yield if two depots have used one."""
    types = ["CREATE TYPE span AS (n int)", "CREATE TYPE gauge AS (n int)", "CREATE TABLE jobs (span span DEFAULT ROW(1)::span, gauge gauge)"]
    nodes = apart(f, ["CREATE TABLE notes (body text)"], types, ["CREATE SEQUENCE span", "CREATE INDEX gauge ON notes (body)"])
    f.sync()
    for node in nodes:
        got = answer(node, "SELECT relname, relkind FROM pg_class WHERE relname IN ('span', 'gauge') ORDER BY 1")
        f.expect(got == [("gauge", "i"), ("span", "S")], f"one-name: {node.name} has {got}")
        f.expect((got := answer(node, "INSERT INTO jobs DEFAULT VALUES RETURNING (span).n")) == [("1",)], f"usable: {node.name} gives {got}")
    with connect(nodes[0].port) as conn:
        conn.execute("CREATE TYPE sites_pkey AS (n int); CREATE TABLE sites (id int PRIMARY KEY)")
        got = [ask(conn, sql) for sql in ("CREATE SEQUENCE sites_pkey", "CREATE TYPE sites_pkey1 AS (n int)")]
        f.expect(got == ["ERROR 42P07"] * 2, f"as-postgresql: {got}")


@case("wrong", "SCHEMA-265")
def composite_types_name_is_not_taken_for_a_relations(f):
    """IF NOT EXISTS must pass over a composite type's name, and a table must not bring an index of that name into the type's schema."""
    with connect(f.add("depot").port) as conn:
        conn.execute("CREATE TYPE span AS (n int); CREATE SCHEMA yard; CREATE TABLE notes (n int); CREATE TABLE yard.jobs (n int); CREATE INDEX span ON yard.jobs (n)")
        steps = ["CREATE SEQUENCE IF NOT EXISTS span", "CREATE INDEX IF NOT EXISTS span ON notes (n)", "ALTER TABLE yard.jobs SET SCHEMA public", "SELECT (ROW(1)::span).n"]
        got = [ask(conn, sql) for sql in steps]
        f.expect(got == ["CREATE SEQUENCE", "CREATE INDEX", "ERROR 42P07", [("1",)]], f"as-postgresql: {got}")


@case("wrong", "SCHEMA-172")
def kept_type_shares_its_name_with_a_table(f):
    """One depot drops a type and gives its name to a table, while another uses the type. A dump could not restore both under one name."""
    nodes = apart(f, SPARES, ["DROP TYPE sev", "CREATE TABLE sev (id int)"], ["CREATE TABLE jobs (id int, level sev DEFAULT 'high'::sev)"])
    f.sync()
    for node in nodes:
        got = answer(node, "SELECT typtype FROM pg_type WHERE typname = 'sev'")
        f.expect(got == [("c",)], f"one-name: on {node.name} the types called sev are {got}")
        f.expect((got := answer(node, "INSERT INTO jobs (id) VALUES (1) RETURNING level")) == [("high",)], f"usable: {node.name} gives {got}")
    nodes[0].rows("ALTER TABLE sev RENAME TO levels")
    got = answer(nodes[0], "INSERT INTO jobs (id) VALUES (2) RETURNING level, pg_typeof(level)")
    f.expect(got == [("high", "sev")], f"usable: once the name is free again, it gives {got}")
