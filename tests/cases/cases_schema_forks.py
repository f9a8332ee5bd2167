"""Changes of the schema that meet each other, or offline writes.

Where a case has the argument `trigger`, `trigger=False` runs the same steps without the cause, and passes."""
import itertools

from rig import answer, case, connect, listed
from steps_schema import EPOCH_TO_TIME, SPARES, VISITS, apart, arrives, ask, expect_checked, take_schema, two_depots


# A merged schema that stops sync, or a table

@case("stuck", "SCHEMA-2")
def index_meets_type_change_stops_sync(f, trigger=True):
    """One depot changes a column's type while another indexes an expression of it. Every merge between them panics, for all tables."""
    index = "CREATE INDEX ON visits ((seen / 86400))" if trigger else "CREATE INDEX ON visits (seen)"
    north, south = apart(f, [*VISITS, "INSERT INTO visits VALUES (1, 1700000000)"],
                         [EPOCH_TO_TIME, "INSERT INTO notes VALUES ('north')"], [index, "INSERT INTO notes VALUES ('south')"])
    for node in north, south:
        arrives(f, node, "SELECT body FROM notes ORDER BY 1", [("north",), ("south",)], 30)


@case("stuck", "SCHEMA-2")
def check_meets_type_change_stops_tablet(f, trigger=True):
    """The same with a CHECK on an empty table. The depots agree, and then a tablet that has a late row can never sync again."""
    north, south = two_depots(f, *VISITS)
    tablet = f.add("tablet", [north], (1,))
    f.settle()
    south.cut()
    tablet.cut()
    tablet.run(["INSERT INTO visits VALUES (1, 1700000040)", "INSERT INTO notes VALUES ('a week of work')"])
    north.rows(EPOCH_TO_TIME)
    take_schema(south)
    south.rows("ALTER TABLE visits ADD CHECK (seen % 60 = 0)" if trigger else "ALTER TABLE visits ADD CHECK (id % 60 > 0)")
    south.heal()
    f.sync(south)
    tablet.heal()
    arrives(f, north, "SELECT body FROM notes", [("a week of work",)])


@case("stuck", "SCHEMA-8")
def same_named_domain_stops_sync(f, trigger=True):
    """Two depots create a domain of one name over different types, and one indexes an expression of it. Every merge panics."""
    north, south = apart(f, ["CREATE TABLE notes (body text)"],
                         ["CREATE DOMAIN code AS int", "CREATE TABLE assets (id int PRIMARY KEY, code code)",
                          "CREATE INDEX ON assets ((code / 100))", "INSERT INTO assets VALUES (1, 4711)", "INSERT INTO notes VALUES ('north')"],
                         [f"CREATE DOMAIN code AS {'text' if trigger else 'int'}"])
    arrives(f, south, "SELECT body FROM notes", [("north",)])


@case("promise", "SCHEMA-18")
def generated_twin_column_breaks_index(f, trigger=True):
    """Two depots add one column, plain and generated. An index on a column computed from it then disagrees with its rows."""
    north, south = apart(f, ["CREATE TABLE spans (id int PRIMARY KEY)", "INSERT INTO spans VALUES (1)"],
                         ["ALTER TABLE spans ADD m int", "ALTER TABLE spans ADD cm int GENERATED ALWAYS AS (m * 100) STORED", "CREATE INDEX ON spans (cm)"],
                         ["ALTER TABLE spans ADD m int" + " GENERATED ALWAYS AS (id * 10) STORED" * trigger])
    f.sync()
    f.agree([north, south], ["SELECT id FROM spans WHERE cm = 1000"], 5)


# Two depots that create the same name

@case("hole", "SCHEMA-6")
def second_create_table_removes_scope(f, trigger=True):
    """A depot that has not yet heard of a scoped table creates it too. The scope rule goes, and new rows reach every region's tablets."""
    create = "CREATE TABLE IF NOT EXISTS defects (id int PRIMARY KEY, region int NOT NULL, note text)"
    north, _ = apart(f, [], [create, "SELECT siding.set_scope_column('defects', 'region')"], [create] * trigger)
    tablet = f.add("tablet", [north], (2,))
    f.sync()
    north.rows("INSERT INTO defects VALUES (1, 1, 'for region 1 only')")
    f.sync()
    rows = tablet.rows("SELECT * FROM defects")
    f.expect(not rows, f"stays-in-scope: a tablet of region 2 has {rows}; the rules are {answer(north, 'SELECT * FROM siding.rules')}")


@case("loss", "SCHEMA-8")
def same_named_domain_blanks_values(f, trigger=True):
    """Two depots create a domain of one name over different types. The loser's values read NULL, in a NOT NULL column, and are not listed."""
    north, _ = apart(f, [], ["CREATE DOMAIN code AS text", "CREATE TABLE assets (id int PRIMARY KEY, code code NOT NULL)", "INSERT INTO assets VALUES (1, 'B-12')"],
                     [f"CREATE DOMAIN code AS {'int' if trigger else 'text'}"])
    f.sync()
    seen = answer(north, "SELECT code::text FROM assets"), listed(north)
    f.expect("B-12" in str(seen), f"kept-or-listed: the table and siding.conflicts have {seen}")


@case("loss", "SCHEMA-8")
def same_named_composite_swaps_fields(f, trigger=True):
    """Two depots create a composite type of one name with its fields in another order. Latitude becomes longitude, and nothing is listed."""
    north, _ = apart(f, [], ["CREATE TYPE place AS (lat int, lon int)", "CREATE TABLE sites (id int PRIMARY KEY, at place)", "INSERT INTO sites VALUES (1, (54, -1))"],
                     [f"CREATE TYPE place AS ({'lon int, lat int' if trigger else 'lat int, lon int'})"])
    f.sync()
    lat = north.one("SELECT (at).lat FROM sites")
    f.expect(lat == 54 or listed(north), f"kept-or-listed: the latitude was 54, is {lat}, and nothing is listed")


@case("loss", "SCHEMA-8")
def same_named_column_changes_values(f, trigger=True):
    """Two depots add one column with different types or defaults. Committed values are rounded, cut short or replaced, and not listed."""
    columns = "ADD depth numeric, ADD seen timestamp, ADD speed int"
    north, _ = apart(f, ["CREATE TABLE readings (id int PRIMARY KEY)"],
                     [f"ALTER TABLE readings {columns}", "INSERT INTO readings VALUES (1, 0.4, '2027-02-01 10:30', NULL)"],
                     ["ALTER TABLE readings " + ("ADD depth int, ADD seen date, ADD speed int DEFAULT 125" if trigger else columns)])
    f.sync()
    rows = answer(north, "SELECT depth, seen, speed FROM readings")
    f.expect(rows == [("0.4", "2027-02-01 10:30:00", None)] or listed(north), f"kept-or-listed: the row is now {rows}, and nothing is listed")


@case("promise", "SCHEMA-10")
def concurrent_constraint_vanishes(f):
    """Of two different constraints that depots add while apart, one vanishes, so the rows that break it are not listed."""
    north, _ = apart(f, ["CREATE TABLE gauges (mm int)", "CREATE TABLE tags (code int)", "CREATE DOMAIN share AS int", "CREATE TABLE shares (part share)",
                         "CREATE TABLE sites (id int PRIMARY KEY)", "CREATE TABLE calls (site int)"],
                     ["ALTER TABLE gauges ADD CHECK (mm > 0)", "CREATE UNIQUE INDEX ON tags (code)", "ALTER DOMAIN share ADD CONSTRAINT low CHECK (VALUE >= 0)",
                      "ALTER TABLE calls ADD FOREIGN KEY (site) REFERENCES sites"],
                     ["ALTER TABLE gauges ADD CHECK (mm < 2000)", "CREATE INDEX ON tags (code)", "ALTER DOMAIN share ADD CONSTRAINT high CHECK (VALUE <= 100)",
                      "ALTER TABLE sites DROP CONSTRAINT sites_pkey, ADD PRIMARY KEY (id)",
                      "INSERT INTO gauges VALUES (-1)", "INSERT INTO tags VALUES (7), (7)", "INSERT INTO shares VALUES (-1)", "INSERT INTO calls VALUES (9)"])
    f.sync()
    missing = {"gauges", "tags", "shares", "calls"} - {table for _, table, _ in listed(north)}
    f.expect(not missing, f"listed: nothing is listed for {sorted(missing)}")


# One node

@case("wrong", "SCHEMA-9")
def check_judged_without_settings_is_not_enforced(f, trigger=True):
    """A CHECK relies on the database's search_path or time zone. Valid rows are listed on a lone node, and UPDATE may then break the CHECK."""
    node = f.add("alone")
    node.run(["CREATE SCHEMA rail"] + ["ALTER DATABASE siding SET search_path = rail, public", "ALTER DATABASE siding SET timezone = 'Europe/London'"] * trigger)
    with connect(node.port) as conn:
        conn.execute("RESET timezone")
        conn.execute("CREATE FUNCTION widest() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1445'")
        conn.execute("CREATE FUNCTION in_gauge(mm int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN mm <= widest(); END'")
        conn.execute("CREATE TABLE gauges (mm int CHECK (in_gauge(mm))); INSERT INTO gauges VALUES (1435)")
        conn.execute("CREATE TABLE shifts (began timestamptz, day date, CHECK (began::date = day)); INSERT INTO shifts VALUES ('2027-07-01 00:30', '2027-07-01')")
        entries = listed(node)
        f.expect(not entries, f"listed-rightly: {entries}")
        for sql in "UPDATE gauges SET mm = 9999", "UPDATE shifts SET day = '1999-01-01'":
            f.expect((got := ask(conn, sql)) == "ERROR 23514", f"enforced: {sql} gives {got}")


@case("loss", "SCHEMA-6")
def second_creation_undoes_no_rename(f):
    """A depot that has not heard of a table and an enum creates them too. What was renamed keeps its new name."""
    create = ["CREATE TYPE sev AS ENUM ('low')", "ALTER TYPE sev ADD VALUE 'high'", "CREATE TABLE faults (id int PRIMARY KEY, s sev)"]
    north, south = apart(f, [], [*create, "INSERT INTO faults VALUES (1, 'high')", "ALTER TYPE sev RENAME VALUE 'high' TO 'top'",
                                 "ALTER TABLE faults RENAME s TO severity", "ALTER TABLE faults RENAME TO defects"], create)
    for node in north, south:
        arrives(f, node, "SELECT severity FROM defects", [("top",)])


@case("hole", "SCHEMA-6")
def dropped_scope_column_opens_no_table(f):
    """One depot scopes a table by a column while another drops that column. New rows do not go to every tablet."""
    north, _ = apart(f, ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)"],
                     ["SELECT siding.set_scope_column('defects', 'region')"], ["ALTER TABLE defects DROP region"])
    tablet = f.add("tablet", [north], (2,))
    f.sync()
    north.rows("INSERT INTO defects VALUES (1)")
    f.sync()
    f.expect(not (rows := tablet.rows("SELECT * FROM defects")), f"stays-in-scope: a tablet has {rows}")


@case("wrong", "SCHEMA-6")
def second_create_domain_brings_a_dropped_check_back(f):
    """One depot creates a domain and drops its check. Another runs only the first step, later. The check must stay dropped."""
    create = "CREATE DOMAIN gauge AS int CHECK (VALUE > 0)"
    north, south = apart(f, [], [create, "ALTER DOMAIN gauge DROP CONSTRAINT gauge_check"], [create])
    f.sync()
    for node in north, south:
        f.expect((got := answer(node, "SELECT (-1)::gauge")) == [("-1",)], f"stays-dropped: {got}")


@case("promise", "SCHEMA-2")
def what_met_a_type_change_does_not_restore(f):
    """One depot changes a column's type while another adds checks, an index and a generated column for the old one."""
    depots = apart(f, VISITS, [EPOCH_TO_TIME], ["ALTER TABLE visits ADD CHECK (seen / 86400 > 0)", "CREATE INDEX by_day ON visits ((seen / 86400)) WHERE seen > 0",
                                                "ALTER TABLE visits ADD CHECK (seen > 0 AND id > 0)", "ALTER TABLE visits ADD day int GENERATED ALWAYS AS (seen / 86400) STORED"])
    expect_checked(f, depots, ["visits_seen_check CHECK", "INDEX by_day", "visits_check CHECK", "ADD day integer GENERATED"],
                   [("INSERT INTO visits VALUES (1, now())", "INSERT 0 1")])


def met_type_changes(f, forms):
    """Each form has a column's old and new type, and an expression of the old one, which a generated column, a unique index and a predicate get."""
    uses = "ALTER TABLE visits{0} ADD part{0} text GENERATED ALWAYS AS ({1}) STORED; CREATE UNIQUE INDEX key{0} ON visits{0} (({1})); CREATE INDEX some{0} ON visits{0} (seen) WHERE {1} > ''"
    return apart(f, [SPARES[0], *[f"CREATE TABLE visits{n} (seen {old})" for n, (old, _, _) in enumerate(forms)]],
                 [f"ALTER TABLE visits{n} ALTER seen TYPE {new} USING seen::{new}" for n, (_, new, _) in enumerate(forms)],
                 [uses.format(n, part) for n, (_, _, part) in enumerate(forms)])


def expect_all_dropped(f, forms):
    expect_checked(f, met_type_changes(f, forms), [f" {name}{n} " for n in range(len(forms)) for name in ("part", "key", "some")],
                   [(f"INSERT INTO visits{n} VALUES (NULL) RETURNING *", [(None,)]) for n in range(len(forms))])


@case("promise", "SCHEMA-70")
def cast_back_by_the_time_zone_does_not_restore(f):
    """One depot gives a column a time zone, or takes it away, while another computes from it what then depends on the session."""
    in_tokyo = "extract(hour FROM seen AT TIME ZONE 'Asia/Tokyo')::text"
    expect_all_dropped(f, [("timestamp", "timestamptz", "(seen::date - date '2027-01-01')::text"), ("timestamp", "timestamptz", "extract(hour FROM seen)::text"),
                           ("date", "timestamptz", "(seen - date '2027-01-01')::text"), ("timestamptz", "timestamp", in_tokyo), ("timestamptz", "date", in_tokyo)])


@case("promise", "SCHEMA-70")
def cast_back_to_or_from_text_does_not_restore(f):
    """The same between text and types whose text depends on the session."""
    expect_all_dropped(f, [*[("text", new, "upper(seen)") for new in ("date", "timestamp", "timestamptz", "sev", "interval", "int[]")],
                           ("date", "text", "(seen - date '2027-01-01')::text"), ("timestamp", "varchar(40)", "extract(epoch FROM seen)::text"),
                           ("sev", "text", "(seen > 'low')::text")])


@case("promise", "SCHEMA-70")
def what_fits_the_new_type_is_bound_anew(f):
    """It then computes in the new type, as if it had been added after the change."""
    expect_checked(f, met_type_changes(f, [("int", "bigint", "(seen / 2)::text")]), [],
                   [("INSERT INTO visits0 VALUES (6000000000) RETURNING part0", [("3000000000",)]), ("INSERT INTO visits0 VALUES (6000000000), (6000000001)", "ERROR 23505")])


@case("wrong", "SCHEMA-65")
def index_that_casts_back_answers_under_other_settings(f):
    """An index has met a change of type. A session with unusual settings must find what a scan finds."""
    forms = [("timestamp", "timestamptz", "((seen::date))", "seen::timestamp::date = '2027-07-01'", 1), ("text", "date", "(left(seen, 4))", "left(seen::text, 4) = '2027'", 0),
             ("timestamp", "timestamptz", "(id) WHERE seen::date > '2027-07-01'", "id = 1 AND seen::timestamp::date > '2027-07-01'", 0)]
    north, _ = apart(f, [f"CREATE TABLE visits{n} (id int, seen {form[0]})" for n, form in enumerate(forms)],
                     [f"ALTER TABLE visits{n} ALTER seen TYPE {form[1]} USING seen::{form[1]}" for n, form in enumerate(forms)],
                     [f"CREATE INDEX ON visits{n} {form[2]}" for n, form in enumerate(forms)])
    f.sync()
    with connect(north.port) as conn:
        conn.execute("SET timezone = 'America/Denver'; SET datestyle = German")
        for n, (_, _, _, condition, wanted) in enumerate(forms):
            conn.execute(f"INSERT INTO visits{n} SELECT i, timestamp '2027-07-01 23:30' + (i - 1) * interval '1 year' FROM generate_series(1, 2000) i")
            found = conn.execute(f"SELECT count(*) FROM visits{n} WHERE {condition}").fetchone()[0]
            f.expect(found == wanted, f"as-a-scan: {condition} finds {found} rows")


@case("wrong", "SCHEMA-2")
def check_that_met_a_type_change_holds_nothing(f):
    """One depot turns seconds into a time while another checks that they are positive. A time before 1970 must be refused or listed."""
    north, _ = apart(f, VISITS, [EPOCH_TO_TIME], ["ALTER TABLE visits ADD CHECK (seen > 0)"])
    f.sync()
    f.expect(north.state("INSERT INTO visits VALUES (1, to_timestamp(-1))") or listed(north), "enforced: the row is taken, and nothing is listed")


@case("stuck", "SCHEMA-2")
def generated_column_that_met_a_type_change_refuses_rows(f):
    """The other depot adds a generated column instead. The table must go on taking rows."""
    north, _ = apart(f, VISITS, [EPOCH_TO_TIME], ["ALTER TABLE visits ADD day int GENERATED ALWAYS AS (seen / 86400) STORED"])
    f.sync()
    f.expect(not (state := north.state("INSERT INTO visits VALUES (1, now())")), f"writable: an insert gets {state}")


@case("wrong", "SCHEMA-6")
def second_create_table_brings_a_dropped_not_null_back(f):
    """One depot creates a table, and drops its key's NOT NULL. Another runs only the first step, later. The column must still take NULL."""
    create = "CREATE TABLE assets (code int PRIMARY KEY)"
    north, _ = apart(f, [], [create, "ALTER TABLE assets DROP CONSTRAINT assets_pkey", "ALTER TABLE assets ALTER code DROP NOT NULL"], [create])
    f.settle()
    f.expect(not (state := north.state("INSERT INTO assets VALUES (NULL)")), f"stays-dropped: an insert gets {state}")


def expect_replacement_stays(f, definition, query):
    """`definition` follows CREATE, and has a place for the number that `query` gives."""
    create = f"CREATE {definition.format(60)}"
    nodes = apart(f, [], [create, f"CREATE OR REPLACE {definition.format(20)}"], [create])
    f.settle()
    found = [node.one(query) for node in nodes]
    f.expect(found == [20, 20], f"stays-replaced: the depots give {found}, and list {listed(nodes[0])}")


@case("wrong", "SCHEMA-92")
def second_create_function_undoes_a_replacement(f):
    """One depot creates a function and replaces it. Another runs only the first step, later. The replacement must stand."""
    expect_replacement_stays(f, "FUNCTION speed_limit() RETURNS int LANGUAGE sql AS 'SELECT {}'", "SELECT speed_limit()")


@case("wrong", "PROM-120")
def entry_shows_what_a_using_made_of_a_null(f):
    """Two depots rewrite a column, and one does so again without the other's rows. Their entries must have the values that those rows last showed."""
    rewrite = "ALTER TABLE notes ALTER a TYPE text USING concat(a, '/', b)"
    nodes = apart(f, ["CREATE TABLE notes (id int PRIMARY KEY, a text, b text)"], ["INSERT INTO notes VALUES (1, NULL, 'b'), (2, 'a', 'b')", rewrite],
                  [rewrite, "ALTER TABLE notes ALTER a TYPE text USING a || left(random()::text, 0)"])
    f.settle()
    for node in nodes:
        got = answer(node, "SELECT row_data->>'a', written_by, written_at > now() - interval '1 day' FROM siding.conflicts ORDER BY row_data->>'id'")
        f.expect(got == [("/b", nodes[0].name, "t"), ("a/b", nodes[0].name, "t")], f"listed-with-values: {node.name} has {got}")


@case("wrong", "SCHEMA-134")
def second_creation_takes_a_changed_functions_rights(f):
    """A superuser's function may change the fleet on every depot. That must hold when its change has beaten another depot's creation."""
    def define(name, scope):
        return f"CREATE OR REPLACE FUNCTION {name}() RETURNS bool LANGUAGE sql AS $$ SELECT siding.create_invite(ARRAY['{scope}']) IS NOT NULL $$"
    changes = [define("altered", 1), "ALTER FUNCTION altered STRICT", define("put_back", 1), define("put_back", 2), define("put_back", 1)]
    nodes = apart(f, [], changes, [define("altered", 3), define("put_back", 3)])
    f.settle()
    for node, name in itertools.product(nodes, ["altered", "put_back"]):
        f.expect((got := answer(node, f"SELECT {name}()")) == [("t",)], f"keeps-rights: {name} on {node.name} gives {got}")


@case("wrong", "SCHEMA-137")
def set_not_null_passes_over_a_row_without_a_scope(f):
    """A late row has NULL in its table's new scope column, and is listed. SET NOT NULL must fail on it all the same."""
    depot, tablet = f.pair("CREATE TABLE notes (id int, region int)")
    tablet.stop(), tablet.cut(), tablet.start()
    tablet.rows("INSERT INTO notes VALUES (1, NULL)")
    depot.rows("SELECT siding.set_scope_column('notes', 'region')")
    tablet.heal()
    arrives(f, depot, "SELECT kind FROM siding.conflicts", [("not_null",)])
    f.expect((state := depot.state("ALTER TABLE notes ALTER region SET NOT NULL")) == "23502", f"refused: {state}")


@case("wrong", "SCHEMA-92")
def second_create_view_undoes_a_replacement(f):
    """The same for a view."""
    expect_replacement_stays(f, "VIEW speed_limit AS SELECT {} AS mph", "TABLE speed_limit")


@case("wrong", "SCHEMA-92")
def second_creation_undoes_no_change_of_code(f):
    """The same where the first step says OR REPLACE too, for a trigger that was replaced or disabled, and for a view's options. Later changes still count."""
    def add(name, n):
        return f"CREATE OR REPLACE TRIGGER {name} BEFORE INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION add({n})"
    first = ["CREATE OR REPLACE FUNCTION add() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'", add("replaced", 1), add("disabled", 100),
             "CREATE OR REPLACE VIEW small AS SELECT * FROM jobs WHERE n < 0"]
    changes = [first[0].replace("RETURN NULL", "NEW.n = NEW.n + TG_ARGV[0]::int; RETURN NEW"), add("replaced", 2), "ALTER TABLE jobs DISABLE TRIGGER disabled",
               f"{first[3]} WITH CHECK OPTION"]
    nodes = apart(f, ["CREATE TABLE jobs (n int)"], first + changes, first)
    f.settle()
    for node in nodes:
        got = [answer(node, "INSERT INTO jobs VALUES (0) RETURNING n"), node.state("INSERT INTO small VALUES (0)")]
        f.expect(got == [[("2",)], "44000"], f"stays-replaced: {node.name} gives {got}")
    nodes[1].rows(add("replaced", 1))
    f.settle()
    f.expect((got := answer(nodes[0], "INSERT INTO jobs VALUES (0) RETURNING n")) == [("1",)], f"replaces: {got}")


@case("wrong", "SCHEMA-6")
def second_creation_undoes_nothing_by_its_later_steps(f):
    """The same for a generated column, and for changes in the first creation's transaction. A key that only one of two creations has keeps its NOT NULL."""
    create = "CREATE TABLE assets (code int PRIMARY KEY, twice int GENERATED ALWAYS AS (code * 2) STORED)"
    changes = "ALTER TABLE assets ALTER twice DROP EXPRESSION; ALTER TABLE assets DROP CONSTRAINT assets_pkey; ALTER TABLE assets ALTER code DROP NOT NULL"
    north, _ = apart(f, [], [f"BEGIN; {create}; {changes}; COMMIT", "CREATE TABLE crews (id int PRIMARY KEY)"], [create, "CREATE TABLE crews (id int)"])
    f.sync()
    f.expect(not (state := north.state("INSERT INTO assets VALUES (NULL, 1)")), f"stays-dropped: an insert gets {state}")
    f.expect(north.state("INSERT INTO crews VALUES (NULL)") == "23502", "enforced: a primary key takes NULL")


@case("wrong", "SCHEMA-9")
def row_that_met_a_check_in_its_own_time_zone_is_listed(f):
    """A client in Tokyo inserts a row that meets a CHECK in its time zone. It must not be listed as breaking it."""
    node = f.add("alone")
    node.run(["CREATE TABLE shifts (began timestamptz, day date, CHECK (began::date = day))", "SET timezone = 'Asia/Tokyo'",
              "INSERT INTO shifts VALUES ('2027-07-01 00:30', '2027-07-01')"])
    f.expect(not listed(node), f"listed-rightly: {listed(node)}")


@case("wrong", "SCHEMA-9")
def peers_judge_a_row_in_its_writers_time_zone(f):
    """The same for an update, a function and a peer. A row that a merge has broken in every time zone is still listed."""
    north, south = two_depots(f, "CREATE FUNCTION day_of(timestamptz) RETURNS date LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END'",
                              "CREATE TABLE shifts (id int, began timestamptz, day date, CHECK (began::date <= day), CHECK (day_of(began) >= day - 9), CHECK (id <> 1 OR day_of(began) = day))",
                              "INSERT INTO shifts VALUES (1, '2027-07-01 12:00', '2027-07-01'), (2, '2027-07-01 12:00', '2027-07-09')")
    south.cut()
    north.run(["BEGIN; SET LOCAL timezone = 'America/Denver'; UPDATE shifts SET began = '2027-07-01 23:30' WHERE id = 1;"
               "UPDATE shifts SET began = '2027-07-09 23:30' WHERE id = 2; COMMIT"])
    south.rows("UPDATE shifts SET day = '2027-07-02' WHERE id = 2")
    south.heal()
    f.sync()
    for node in north, south:
        arrives(f, node, "SELECT row_data ->> 'id' FROM siding.conflicts", [("2",)])
