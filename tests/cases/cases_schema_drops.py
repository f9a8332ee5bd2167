"""Objects that one depot drops while another uses them.

Where a case has the argument `trigger`, `trigger=False` runs the same steps without the cause, and passes."""
import itertools

from rig import answer, case, connect, listed
from steps_schema import SPARES, apart, arrives, ask, constant_function, differs_from_postgresql, expect_checked, take_schema


@case("stuck", "SCHEMA-15")
def dropped_function_blocks_inserts(f, trigger=True):
    """One depot drops an unused function while another uses it in a CHECK. No node can insert into the table, even once it is created again."""
    function = "CREATE OR REPLACE FUNCTION is_sane(mm int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN mm > 0; END'"
    north, _ = apart(f, [function, "CREATE TABLE readings (id int PRIMARY KEY, mm int)", "INSERT INTO readings VALUES (1, 5)"],
                     ["DROP FUNCTION is_sane"] if trigger else [], ["ALTER TABLE readings ADD CHECK (is_sane(mm))"])
    f.sync()
    north.rows(function)
    f.expect(not (state := north.state("INSERT INTO readings VALUES (2, 5)")), f"usable: a valid insert gets {state}")
    f.expect(not listed(north), f"listed-rightly: {listed(north)}")


@case("stuck", "SCHEMA-15")
def kept_function_goes_with_its_last_use(f):
    """A dropped function that a default and a CHECK still use goes when they do, unless it was created again meanwhile."""
    function = "CREATE OR REPLACE FUNCTION {}() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'"
    north, south = apart(f, [function.format("one"), function.format("least_mm"), "CREATE TABLE readings (mm int)"], ["DROP FUNCTION one, least_mm"],
                         ["ALTER TABLE readings ALTER mm SET DEFAULT one(), ADD CHECK (mm >= least_mm())"])
    f.sync()
    north.run(["INSERT INTO readings DEFAULT VALUES", function.format("one"), "DROP TABLE readings"])
    names = "SELECT proname FROM pg_proc WHERE proname IN ('one', 'least_mm')"
    arrives(f, south, names, [("one",)])
    south.rows("DROP FUNCTION one")
    arrives(f, north, names, [])


@case("stuck", "SCHEMA-15")
def dropped_sequence_blocks_inserts(f):
    """One depot drops an unused sequence while another uses it in a default. The table still takes rows."""
    north, _ = apart(f, ["CREATE SEQUENCE tickets", "CREATE TABLE jobs (ticket int)"], ["DROP SEQUENCE tickets"], ["ALTER TABLE jobs ALTER ticket SET DEFAULT nextval('tickets')"])
    f.sync()
    f.expect(not (state := north.state("INSERT INTO jobs DEFAULT VALUES")), f"usable: an insert gets {state}")


@case("stuck", "SCHEMA-80")
def dropped_type_blocks_inserts(f):
    """One depot drops unused types, and makes one anew, while another adds columns of them with defaults. The table still takes rows, and the types can be dropped."""
    nodes = apart(f, ["CREATE TYPE sev AS ENUM ('low', 'high')", "CREATE TYPE size AS (mm int)", "CREATE DOMAIN code AS int", "CREATE TABLE jobs (id int)"],
                  ["DROP TYPE sev, size", "DROP DOMAIN code", "CREATE TYPE sev AS ENUM ('other')"],
                  ["ALTER TABLE jobs ADD sev sev DEFAULT 'high', ADD sevs sev[] DEFAULT '{low}', ADD size size DEFAULT '(3)', ADD code int DEFAULT 4::code"])
    f.sync()
    for node in nodes:
        got = answer(node, "INSERT INTO jobs VALUES (1) RETURNING *, 'other'::sev")
        f.expect(got == [("1", "high", "{low}", "(3)", "4", "other")], f"usable: an insert on {node.name} gives {got}")
    f.sync()
    f.expect((state := nodes[0].state("DROP TYPE size")) == "2BP01", f"in-use: a drop gets {state}")
    nodes[0].run(["DROP TYPE size CASCADE", "ALTER TABLE jobs ALTER code DROP DEFAULT"])
    f.sync()
    for node in nodes:
        arrives(f, node, "SELECT typname FROM pg_type WHERE typname IN ('size', 'code')", [])


TAGGED = "CREATE FUNCTION tagged(a text DEFAULT 'high'::sev::text, b bigint DEFAULT nextval('numbers'), c int DEFAULT three()) RETURNS text LANGUAGE sql AS 'SELECT a || c'"

TAG_TRIGGER = ["CREATE FUNCTION tag() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.tag = 'tagged'; RETURN NEW; END $$",
               "CREATE TRIGGER tag BEFORE INSERT ON jobs FOR EACH ROW WHEN (NEW.tag::sev IS NULL AND NEW.id < three() AND nextval('numbers') > 0) EXECUTE FUNCTION tag()"]
DROP_SPARES = ["DROP TYPE sev", "DROP SEQUENCE numbers", "DROP FUNCTION three"]


def spares_stay_while_used(f, uses, row, removal, schema=(), drops=()):
    """One depot drops a type, a sequence and a function, while another `uses` them for a table. They go once `removal` has run."""
    nodes = apart(f, [*SPARES, "CREATE TABLE jobs (id int, tag text)", *schema], [*drops, *DROP_SPARES], uses)
    f.sync()
    for node in nodes:
        got = answer(node, "INSERT INTO jobs (id) VALUES (1) RETURNING *")
        f.expect(got == [row], f"usable: an insert on {node.name} gives {got}")
    nodes[0].rows(removal)
    f.sync()
    for node in nodes:
        arrives(f, node, "SELECT to_regtype('sev'), to_regclass('numbers'), to_regproc('three')", [(None, None, None)])


@case("stuck", "SCHEMA-77")
def drop_breaks_the_default_of_a_parameter(f):
    """A column's default calls a function, whose parameters' defaults use what another depot drops. The table still takes rows."""
    spares_stay_while_used(f, [TAGGED, "ALTER TABLE jobs ALTER tag SET DEFAULT tagged()"], ("1", "high3"), "DROP FUNCTION tagged CASCADE")


@case("stuck", "SCHEMA-77")
def drop_breaks_the_default_of_a_kept_functions_parameter(f):
    """The same where that function is dropped too."""
    spares_stay_while_used(f, ["ALTER TABLE jobs ALTER tag SET DEFAULT tagged()"], ("1", "high3"), "ALTER TABLE jobs ALTER tag DROP DEFAULT", [TAGGED], ["DROP FUNCTION tagged"])


@case("stuck", "SCHEMA-77")
def drop_breaks_the_condition_of_a_trigger(f):
    """The same where a trigger's WHEN uses them."""
    spares_stay_while_used(f, TAG_TRIGGER, ("1", "tagged"), "DROP TRIGGER tag ON jobs")


@case("promise", "SCHEMA-95")
def index_that_names_a_dropped_type_does_not_restore(f):
    """One depot drops a type that another names in an index's expression. What pg_dump would write for the index must be valid."""
    north, _ = apart(f, ["CREATE DOMAIN code AS text", "CREATE TABLE jobs (id int, tag text)"], ["DROP DOMAIN code"],
                     ["CREATE UNIQUE INDEX by_tag ON jobs (lower(tag::code))"])
    f.settle()
    index = north.one("SELECT pg_get_indexdef('by_tag'::regclass)").replace("by_tag", "again")
    f.expect(not (state := north.state(index)), f"restores: {index} gets {state}")


@case("promise", "SCHEMA-95")
def what_an_index_names_stays_as_long_as_the_index(f):
    """The same for an enum in its predicate, and for a function. A drop that knows of the index asks for CASCADE, and they go with the index."""
    twice = "CREATE FUNCTION twice(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * n'"
    north, _ = apart(f, [SPARES[0], twice, "CREATE TABLE jobs (id int)"], ["DROP TYPE sev", "DROP FUNCTION twice"],
                     ["CREATE INDEX by_id ON jobs (twice(id)) WHERE CASE WHEN id > 0 THEN 'high'::sev END > 'low'"])
    f.settle()
    index = north.one("SELECT pg_get_indexdef('by_id'::regclass)").replace("by_id", "again")
    f.require(not (state := north.state(index)), f"restores: {index} gets {state}")
    states = [north.state(drop) for drop in ("DROP TYPE sev", "DROP FUNCTION twice")]
    f.require(states == ["2BP01"] * 2, f"in-use: the drops get {states}")
    north.rows("DROP INDEX by_id, again")
    arrives(f, north, "SELECT to_regtype('sev'), to_regproc('twice')", [(None, None)])


@case("stuck", "SCHEMA-78")
def drop_ignores_parameters_triggers_and_domains(f):
    """On one node, a drop of what they use asks for CASCADE, which takes the function, the trigger, the domain's check or the domain along."""
    depot = f.add("depot")
    depot.run([*SPARES, "CREATE TABLE jobs (id int, tag text)"])
    users = {"SELECT count(*) FROM pg_proc WHERE proname = 'tagged'": [TAGGED], "SELECT count(*) FROM pg_trigger": TAG_TRIGGER,
             "SELECT count(*) FROM pg_constraint WHERE conname = 'fits'":
             ["CREATE DOMAIN code AS text CONSTRAINT fits CHECK (VALUE::sev IS NULL AND three() = 3 AND nextval('numbers') > 0)", "ALTER TABLE jobs ADD code code"],
             "SELECT count(*) FROM pg_type WHERE typname = 'code'": ["CREATE DOMAIN code AS text DEFAULT 'low'::sev::text || three() || nextval('numbers')"]}
    with connect(depot.port) as conn:
        for (count, uses), drop in itertools.product(users.items(), DROP_SPARES):
            conn.execute(";".join(["BEGIN", *uses, "SAVEPOINT used"]))
            got = [ask(conn, sql) for sql in (drop, "ROLLBACK TO used", f"{drop} CASCADE", count, "INSERT INTO jobs VALUES (1)", "ROLLBACK")]
            f.expect((got[0], got[3], got[4]) == ("ERROR 2BP01", [("0",)], "INSERT 0 1"), f"as-postgresql: {drop} gives {got}")


@case("loss", "SCHEMA-110")
def column_of_a_dropped_type_does_not_restore(f):
    """One depot drops unused types and a function, while another uses them with no default. A dump must be able to name them. They go with their users."""
    nodes = apart(f, [*SPARES, "CREATE DOMAIN mm AS int", "CREATE DOMAIN gap AS mm", "CREATE TYPE size AS (mm int)", "CREATE DOMAIN code AS text"],
                  ["DROP TYPE sev, size", "DROP DOMAIN gap, mm, code", "DROP FUNCTION three"],
                  ["CREATE TABLE jobs (sev sev[], gap gap)", "CREATE FUNCTION area(s size) RETURNS int LANGUAGE sql AS 'SELECT 1'",
                   "CREATE VIEW report AS SELECT three(), 'a'::code"])
    f.sync()
    for node in nodes:
        got = answer(node, "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'jobs'::regclass AND attnum > 0 ORDER BY attnum")
        f.expect(got == [("sev[]",), ("gap",)], f"restores: on {node.name} the columns are of {got}")
        got = answer(node, "SELECT *, area('(1)'::size), 2::mm FROM report")
        f.expect(got == [("3", "a", "1", "2")], f"usable: the view on {node.name} gives {got}")
    nodes[0].run(["DROP TABLE jobs", "DROP VIEW report", "DROP TYPE size CASCADE"])
    f.sync()
    for node in nodes:
        arrives(f, node, "SELECT typname FROM pg_type WHERE typname IN ('sev', 'mm', 'gap', 'size', 'code') "
                         "UNION ALL SELECT proname FROM pg_proc WHERE proname = 'three' OR proname = 'area' AND pronamespace = 'public'::regnamespace", [])


@case("wrong", "SCHEMA-111")
def longer_name_brings_a_dropped_object_back(f):
    """One depot drops a type and a function, while another puts their successors in defaults."""
    nodes = apart(f, [*SPARES, "CREATE TYPE sev_v2 AS ENUM ('low')", "CREATE FUNCTION three_v2() RETURNS int LANGUAGE sql AS 'SELECT 3'"],
                  ["DROP TYPE sev", "DROP FUNCTION three"], ["CREATE TABLE jobs (sev sev_v2 DEFAULT 'low', n int DEFAULT three_v2())"])
    f.sync()
    for node in nodes:
        got = answer(node, "SELECT typname FROM pg_type WHERE typname = 'sev' UNION ALL SELECT proname FROM pg_proc WHERE proname = 'three'")
        f.expect(got == [], f"dropped: {node.name} still has {got}")


@case("held", "SCHEMA-80")
def name_of_a_column_brings_no_type_back(f):
    """One depot drops a type, while another adds a CHECK and a default that only have a column and a string of its name."""
    nodes = apart(f, ["CREATE TYPE status AS ENUM ('open')", "CREATE TABLE jobs (status text)"], ["DROP TYPE status"],
                  ["ALTER TABLE jobs ADD CHECK (status::text <> ''), ALTER status SET DEFAULT 'no status'"])
    f.sync()
    for node in nodes:
        arrives(f, node, "SELECT typname FROM pg_type WHERE typname = 'status'", [], 5)


@case("stuck", "SCHEMA-15")
def dropped_extension_blocks_inserts(f):
    """One depot drops an unused extension while another uses its function in a default. The table still takes rows."""
    north, _ = apart(f, ['CREATE EXTENSION "uuid-ossp"', "CREATE TABLE jobs (token uuid)"], ['DROP EXTENSION "uuid-ossp"'],
                     ["ALTER TABLE jobs ALTER token SET DEFAULT uuid_generate_v4()"])
    f.sync()
    f.expect(not (state := north.state("INSERT INTO jobs DEFAULT VALUES")), f"usable: an insert gets {state}")


@case("wrong", "SCHEMA-133")
def dropped_function_takes_its_successors_calls(f):
    """One depot gives a function a new signature, by DROP and CREATE, while another uses it in a view. Nothing may go on calling the old one."""
    def create(name, parameter, mph):
        return f"CREATE FUNCTION {name}({parameter}) RETURNS int LANGUAGE sql AS 'SELECT {mph}'"
    nodes = apart(f, [create("speed_limit", "int", 60), create("load_limit", "int", 60)], ["CREATE VIEW limits AS SELECT speed_limit(1), load_limit(1)"],
                  ["DROP FUNCTION speed_limit, load_limit", create("speed_limit", "bigint", 20), create("load_limit", "int, int DEFAULT 0", 20)])
    f.settle()
    for node in nodes:
        got = [answer(node, "SELECT speed_limit(1), load_limit(1)"), answer(node, "TABLE limits")]
        f.expect(got == [[("20", "20")]] * 2, f"stays-replaced: {node.name} gives {got}")


@case("wrong", "SCHEMA-165")
def new_default_calls_a_dropped_function(f):
    """The same, and then a table is created whose default calls that name. It must call the successor."""
    create = "CREATE FUNCTION speed_limit({}) RETURNS int LANGUAGE sql AS 'SELECT {}'"
    node, *_ = apart(f, [create.format("int", 60)], ["CREATE VIEW limits AS SELECT speed_limit(1)"], ["DROP FUNCTION speed_limit", create.format("bigint", 20)])
    f.settle()
    f.require(node.one("SELECT speed_limit(1)") == 20, "set-up: a query does not call the successor")
    node.rows("CREATE TABLE sections (mph int DEFAULT speed_limit(1))")
    got = answer(node, "INSERT INTO sections DEFAULT VALUES RETURNING mph")
    f.expect(got == [("20",)], f"stays-replaced: the default gives {got}")


@case("wrong", "SCHEMA-165")
def new_expressions_call_a_dropped_function(f):
    """So must all else that is written after the drop, on both depots. So must what was written meanwhile."""
    def create(name, parameters, mph):
        return f"CREATE FUNCTION {name}({parameters}) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {mph}'"
    successors = {"wider": "n bigint", "longer": "n int, m int DEFAULT 0", "spread": "VARIADIC n bigint[]", "generic": "n anyelement"}
    nodes = apart(f, [create(name, "n int", 60) for name in successors],
                  ["CREATE VIEW limits AS SELECT wider(1), longer(1), spread(1), generic(1)", "CREATE TABLE earlier (mph int DEFAULT wider(1))"],
                  [f"DROP FUNCTION {', '.join(successors)}", *[create(name, parameters, 20) for name, parameters in successors.items()]])
    f.settle()
    checks = []
    for n, call in enumerate(["wider({})", "wider(n => {})", "wider(wider({}))", "longer({})", "longer(n => {})"]):
        one, column = call.format(1), call.format("id")
        nodes[0].run([f"CREATE DOMAIN speed{n} AS int DEFAULT {one} CHECK (VALUE = {one})", create(f"outer{n}", "id int", column),
                      f"CREATE FUNCTION bound{n}(id int) RETURNS int IMMUTABLE RETURN {column}", create(f"given{n}", f"mph int DEFAULT {one}", "mph"),
                      f"CREATE TABLE t{n} (id int CHECK ({column} = 20), a int DEFAULT {one}, b speed{n}, c int GENERATED ALWAYS AS ({column}) STORED,"
                      f" d int GENERATED ALWAYS AS (outer{n}(id)) STORED, e int GENERATED ALWAYS AS (bound{n}(id)) STORED, converted int)",
                      f"CREATE INDEX ON t{n} ((1 / ({column} - 60)))", f"INSERT INTO t{n} (id) VALUES (1)",
                      f"ALTER TABLE t{n} ALTER converted TYPE int USING {column}, ADD added int DEFAULT {one}",
                      f"CREATE VIEW v{n} AS SELECT a, b, c, d, e, converted, added, {column} AS called, given{n}() FROM t{n}"])
        checks += [(f"INSERT INTO t{n} (id, converted) VALUES (2, 20) RETURNING a", [("20",)]), (f"SELECT DISTINCT * FROM v{n}", [("20",) * 9])]
    nodes[0].rows("CREATE TABLE later (mph int DEFAULT (spread(1) + generic(1)) / 2)")
    checks += [("INSERT INTO later DEFAULT VALUES RETURNING mph", [("20",)]), ("INSERT INTO earlier DEFAULT VALUES RETURNING mph", [("20",)]), ("TABLE limits", [("20",) * 4])]
    for node in nodes:
        f.settle()
        for sql, wanted in checks:
            f.expect((got := answer(node, sql)) == wanted, f"stays-replaced: {sql} on {node.name} gives {got}")


@case("wrong", "SCHEMA-241")
def successors_defaults_are_written_out_wrongly(f):
    """A successor's default may be a variadic list, or a literal of another type than its parameter. What a dump has must call it too."""
    successors = [constant_function("listed", "n int, VARIADIC crews text[] DEFAULT '{}'", "20 + cardinality(crews)"),
                  constant_function("typed", "n int, m bigint DEFAULT 0", 20), constant_function("typed", "n int, m int", 40),
                  constant_function("rounded", "n int, m int DEFAULT 19.9", "m")]
    names = ["listed", "typed", "rounded"]
    north, _ = apart(f, [constant_function(name, "n int", 60) for name in names], ["CREATE VIEW limits AS SELECT listed(1), typed(1), rounded(1)"],
                     [f"DROP FUNCTION {', '.join(names)}", *successors])
    f.settle()
    for n, call in enumerate(name + arguments for name in names for arguments in ["(1)", "(n => 1)"]):
        got = answer(north, f"CREATE TABLE t{n} (mph int DEFAULT {call})") or answer(north, f"INSERT INTO t{n} DEFAULT VALUES RETURNING mph")
        if f.expect(got == [("20",)], f"stays-replaced: {call} gives {got}"):
            shown = north.one(f"SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 't{n}'::regclass")
            f.expect(answer(north, f"SELECT {shown}") == got, f"dumps: {call} is shown as {shown}")


@case("stuck", "SCHEMA-241")
def deep_call_of_a_successor_ignores_its_timeout(f):
    """Storing a default of 500 nested calls takes half a minute if their name is in two schemas."""
    north = f.add("north")
    north.run(["CREATE SCHEMA metric", constant_function("wider", "n int", 60), constant_function("metric.wider", "n bigint", 20),
               "ALTER DATABASE siding SET search_path = public, metric"])
    state = north.state(f"SET statement_timeout = 500; CREATE TABLE deep (mph int DEFAULT {'wider(' * 500}1{')' * 500})")
    f.expect(state == "57014", f"times-out: it gave {state}")


@case("promise", "SCHEMA-243")
def each_call_of_a_dropped_function_or_its_successor_restores(f):
    """A view calls functions while another depot gives them successors. It, a later view and an unquoted body call those, also once restored."""
    pairs = {"longer": ("n int", "n int, m bigint DEFAULT 0"), "shorter": ("n int, m int DEFAULT 0", "n int"), "wider": ("n int", "n bigint"),
             "narrower": ("n bigint", "n int"), "listing": ("n int", "n int, VARIADIC m text[] DEFAULT '{}'")}
    query = "SELECT " + ", ".join(f"{name}(1) AS {name}" for name in pairs) + " GROUP BY wider(1)"
    north, _ = apart(f, [constant_function(name, old, 60) for name, (old, _) in pairs.items()], [f"CREATE VIEW limits AS {query}"],
                     [f"DROP FUNCTION {name}; {constant_function(name, new, 20)}" for name, (_, new) in pairs.items()])
    f.settle()
    north.run([f"CREATE VIEW later AS {query}", "CREATE FUNCTION total() RETURNS int RETURN longer(1) + wider(n => 1)"])
    restored = f.add("restored")
    restored.run([sql for sql, in north.rows("SELECT pg_get_functiondef(oid) FROM pg_proc WHERE pronamespace = 'public'::regnamespace ORDER BY proname = 'total'")])
    restored.run([f"CREATE VIEW {name} AS {sql}" for name, sql in north.rows("SELECT viewname, definition FROM pg_views WHERE schemaname = 'public'")])
    for node in north, restored:
        got = [node.rows(sql) for sql in ("TABLE limits", "TABLE later", "SELECT total()")]
        f.expect(got == [[(20,) * 5], [(20,) * 5], [(40,)]], f"restores: {node.name} has {got}")


@case("promise", "SCHEMA-243")
def view_over_a_dropped_function_does_not_restore_in_postgresql(f):
    """The successor has one more parameter, with a default. PostgreSQL has no call that would reach the dropped function."""
    depots = apart(f, [constant_function("longer", "n int", 60)], ["CREATE VIEW limits AS SELECT longer(1)"],
                   ["DROP FUNCTION longer", constant_function("longer", "n int, m int DEFAULT 0", 20)])
    expect_checked(f, depots, [], [("TABLE limits", [("20",)])])


@case("wrong", "SCHEMA-165")
def kept_function_gets_a_namesake_later(f):
    """No new default may call the dropped one. The next check gives its calls to the namesake."""
    depots = north, _ = apart(f, [constant_function("wider", "n int", 60)], ["CREATE VIEW limits AS SELECT wider(1)"], ["DROP FUNCTION wider"])
    f.settle()
    north.rows(constant_function("wider", "n bigint", 20))
    create = "CREATE TABLE sections (mph int DEFAULT wider(1))"
    f.expect((state := north.state(create)) == "42725", f"refused: {state}")
    take_schema(north)
    north.rows(create)
    expect_checked(f, depots, [], [("TABLE limits", [("20",)]), ("INSERT INTO sections DEFAULT VALUES RETURNING mph", [("20",)])])


@case("stuck", "SCHEMA-15")
def dropped_function_behind_a_kept_one_blocks_inserts(f):
    """One depot drops two unused functions while another uses the one that calls the other in a CHECK. The table still takes rows."""
    functions = ["CREATE FUNCTION widest() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1445'",
                 "CREATE FUNCTION in_gauge(mm int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN mm <= widest(); END'"]
    north, _ = apart(f, [*functions, "CREATE TABLE gauges (mm int)"], ["DROP FUNCTION in_gauge, widest"], ["ALTER TABLE gauges ADD CHECK (in_gauge(mm))"])
    f.settle()
    f.expect(not (state := north.state("INSERT INTO gauges VALUES (1435)")), f"usable: a valid insert gets {state}")


@case("held", "SCHEMA-15")
def words_that_call_nothing_keep_no_extension(f):
    """A column, a string or a function of the user's has the name of a dropped extension's function. The extension stays dropped."""
    differs_from_postgresql(f, ["CREATE EXTENSION pgcrypto", "DROP EXTENSION pgcrypto", "CREATE FUNCTION hmac(int) RETURNS int LANGUAGE sql RETURN $1",
                                "CREATE TABLE t (digest text DEFAULT 'crypt' CHECK (digest <> ''), n int DEFAULT hmac(1), id uuid DEFAULT gen_random_uuid())"],
                            "SELECT extname FROM pg_extension WHERE extname = 'pgcrypto'", [])


@case("wrong", "SCHEMA-73")
def strings_bring_back_no_extension_or_sequence(f):
    """On one node, a string looks like a call of a dropped extension's function, or like a dropped sequence's OID. Both stay dropped."""
    node = f.add("alone")
    node.run(["CREATE EXTENSION pgcrypto", "CREATE SEQUENCE tickets"])
    oid = node.one("SELECT 'tickets'::regclass::oid::bigint")
    node.run(["DROP EXTENSION pgcrypto", "DROP SEQUENCE tickets", f"""CREATE TABLE t ("crew's" text DEFAULT '{oid}' CHECK ("crew's" <> 'digest (weekly)'))"""])
    for sql in "CREATE EXTENSION pgcrypto", "CREATE SEQUENCE tickets":
        f.expect(not (state := node.state(sql)), f"as-postgresql: {sql} gets {state}")


@case("stuck", "SCHEMA-15")
def kept_sequence_and_extension_go_with_their_last_use(f):
    """What is kept can be used, also from a kept function and in a dropped schema, cannot be dropped unasked, and goes when its users do."""
    north, south = apart(f, ["CREATE SCHEMA old", "CREATE SEQUENCE old.tickets", "CREATE SEQUENCE inner_tickets", 'CREATE EXTENSION "uuid-ossp"',
                             "CREATE FUNCTION ticket() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RETURN nextval('inner_tickets'); END$$",
                             "CREATE TABLE jobs (a bigint, b bigint, c uuid)"],
                         ["DROP SCHEMA old CASCADE", "DROP FUNCTION ticket", "DROP SEQUENCE inner_tickets", 'DROP EXTENSION "uuid-ossp"'],
                         ["ALTER TABLE jobs ALTER a SET DEFAULT nextval('old.tickets'), ALTER b SET DEFAULT ticket(), ALTER c SET DEFAULT uuid_generate_v4()",
                          "INSERT INTO jobs DEFAULT VALUES"])
    f.sync()
    for node in north, south:
        f.expect(not (state := node.state("INSERT INTO jobs DEFAULT VALUES")), f"usable: an insert on {node.name} gets {state}")
    f.sync()
    f.expect(north.rows("SELECT count(DISTINCT a), count(DISTINCT b), count(DISTINCT c) FROM jobs") == [(3, 3, 3)], f"distinct: {north.rows('TABLE jobs')}")
    for drop in "DROP SEQUENCE old.tickets", 'DROP EXTENSION "uuid-ossp"':
        f.expect((state := north.state(drop)) == "2BP01", f"refused: {drop} gets {state}")
    north.run(['DROP EXTENSION "uuid-ossp" CASCADE', "ALTER TABLE jobs DROP a, ALTER b DROP DEFAULT", "INSERT INTO jobs DEFAULT VALUES"])
    f.sync()
    left = "SELECT relname FROM pg_class WHERE relkind = 'S' UNION ALL SELECT extname FROM pg_extension WHERE extname = 'uuid-ossp' UNION ALL SELECT nspname FROM pg_namespace WHERE nspname = 'old'"
    for node in north, south:
        f.expect(not node.rows(left), f"gone: {node.name} has {node.rows(left)}")
