"""Merged rows on which an index's or a constraint's expression fails."""
import subprocess

import fleet
from rig import answer, case, listed
from steps_collisions import apart, rows_listed
from steps_dumps import restored


# An index whose expression fails for a merged row.
def merge_a_word_into_a_column_that_is_read_as_a_number(f, has_index):
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, gauge text)",
                           "INSERT INTO readings VALUES (1, '1435'), (2, NULL)")
    apart(f, depot, tablet, ["CREATE INDEX ON readings ((gauge::int))"] * has_index,
          ["INSERT INTO readings VALUES (3, '1441 wide, slow order')"])
    for node in f.nodes:
        found = answer(node, "SELECT id, gauge FROM readings WHERE gauge::int IS NULL")
        f.expect(found == [("2", None)] or found[:11] == "ERROR 22P02", f"index-agrees: {node.name} answers {found}")
    depot.state("DELETE FROM readings WHERE gauge::int IS NULL")
    f.sync()
    for node in f.nodes:
        f.expect(node.one("SELECT count(*) FROM readings WHERE id = 3") == 1,
                 f"delete-takes-only-matching-rows: {node.name} has lost the tablet's row, and lists {listed(node)}")


@case("wrong", "CLASH-1")
def late_row_that_fails_an_index_expression_is_not_taken_for_null(f):
    merge_a_word_into_a_column_that_is_read_as_a_number(f, has_index=True)


@case("held")
def late_row_that_fails_an_expression_with_no_index_is_not_taken_for_null(f):
    merge_a_word_into_a_column_that_is_read_as_a_number(f, has_index=False)


def shorten_a_possession_from_both_ends(f, rule):
    depot, tablet = f.pair("CREATE EXTENSION btree_gist",
                           f"CREATE TABLE possessions (id int PRIMARY KEY, line int, first_km int, last_km int, {rule})",
                           "INSERT INTO possessions VALUES (1, 1, 10, 20)")
    apart(f, depot, tablet, ["UPDATE possessions SET last_km = 12"], ["UPDATE possessions SET first_km = 18"])
    f.require(depot.state("INSERT INTO possessions VALUES (2, 2, 18, 12)"), "set-up: a node refuses such a row")
    for node in f.nodes:
        f.expect(rows_listed(node) == [("1",)], f"listed: {node.name} has {answer(node, 'TABLE possessions')} and lists {listed(node)}")
    other = f.add("restored")
    login = lambda node: ["-h", "127.0.0.1", "-p", str(node.port), "-U", "siding", "siding"]  # noqa: E731
    env = {**fleet.os.environ, "PGPASSWORD": fleet.PASSWORD}
    dump = subprocess.run(["pg_dump", *login(depot)], env=env, capture_output=True, check=True).stdout
    errors = subprocess.run(["psql", "-Xq", *login(other)], input=dump, env=env, capture_output=True).stderr.decode()
    rules = "SELECT conname FROM pg_constraint WHERE conrelid = 'possessions'::regclass ORDER BY 1"
    f.expect(answer(other, rules) == answer(depot, rules), f"dump-restores: only {answer(other, rules)} came back: {errors}")


@case("promise", "CLASH-2")
def merged_row_that_an_exclusion_constraint_refuses_is_listed(f):
    shorten_a_possession_from_both_ends(f, "EXCLUDE USING gist (line WITH =, int4range(first_km, last_km) WITH &&)")


@case("held")
def merged_row_that_a_check_of_its_range_refuses_is_listed(f):
    shorten_a_possession_from_both_ends(f, "CHECK (int4range(first_km, last_km) IS NOT NULL)")


# A unique index that a materialized view gains while a tablet refreshes it.
def repeat_a_key_under_a_new_index(f, is_view):
    depot, tablet = f.pair("CREATE TABLE visits (id int PRIMARY KEY, site int)", "INSERT INTO visits VALUES (1, 1)",
                           f"CREATE {'MATERIALIZED VIEW' if is_view else 'TABLE'} sites AS TABLE visits")
    refresh = "REFRESH MATERIALIZED VIEW sites" if is_view else "DELETE FROM sites; INSERT INTO sites TABLE visits"
    apart(f, depot, tablet, ["CREATE UNIQUE INDEX ON sites (site)"], ["INSERT INTO visits VALUES (2, 1)", refresh])
    for node in f.nodes:
        rows = answer(node, "SELECT * FROM sites WHERE site = 1")
        f.expect(len(rows) == 1 or rows_listed(node) == [("1",), ("2",)], f"listed: {node.name} has {rows} and lists {listed(node)}")


@case("promise", "CLASH-6")
def duplicates_of_a_late_refresh_are_listed(f):
    repeat_a_key_under_a_new_index(f, is_view=True)


@case("held")
def duplicates_of_a_late_refill_are_listed(f):
    repeat_a_key_under_a_new_index(f, is_view=False)


def move_both_ends_of_a_booking(f, end):
    depot, tablet = f.pair("CREATE EXTENSION btree_gist", "CREATE TABLE bookings (id int PRIMARY KEY, line int, starts int, ends int, "
                           "CONSTRAINT one_crew EXCLUDE USING gist (line WITH =, int4range(starts, ends) WITH &&))", "INSERT INTO bookings VALUES (1, 1, 1, 10)")
    tablet.cut()
    tablet.run(["UPDATE bookings SET starts = 8"])
    depot.run([f"UPDATE bookings SET ends = {end}"])
    tablet.heal()
    f.sync()
    state = depot.state("INSERT INTO bookings SELECT 2, 2, starts, ends FROM bookings")
    listed = answer(depot, "SELECT kind FROM siding.conflicts")
    f.expect(listed or not state, f"listed: nothing, although no node would accept the row ({state})")
    new, complaint = restored(f, depot)
    f.expect(new.rows("SELECT FROM pg_constraint WHERE conname = 'one_crew'"), f"restores: the constraint is missing; {complaint[:200]}")


@case("promise", "OFFICE-13")
def merged_row_on_which_its_constraints_expression_fails_is_listed_and_restored(f):
    """The booking ends before it starts. Its key counts as NULL, so it is in no list, and a restore cannot make the constraint."""
    move_both_ends_of_a_booking(f, 5)


@case("held")
def merged_row_on_which_its_constraints_expression_works_is_restored(f):
    move_both_ends_of_a_booking(f, 9)


QUERIES = ["SELECT id FROM {} WHERE site = 1 ORDER BY id", "SELECT id FROM {} WHERE site = 2 AND gauge::int = 7", "SELECT id FROM {} WHERE site = 1 AND gauge::int = 7",
           "SELECT id FROM {} WHERE site = 1 AND gauge::int IS NULL", "SELECT id FROM {} WHERE site = 1 ORDER BY gauge::int DESC LIMIT 1",
           "SELECT max(gauge::int) FROM {} WHERE site = 1", "SELECT id FROM {} WHERE site = 2 ORDER BY gauge::int LIMIT 1",
           "SELECT count(*) FROM {} WHERE gauge::int > 1990", "SELECT id FROM {} WHERE ARRAY[gauge::int] @> ARRAY[7]", "SELECT count(*) FROM {}"]


def expect_answers_as_with_no_index(f, node, when):
    for query in QUERIES:
        indexed, plain = (answer(node, query.format(it)) for it in ("readings", "plain"))
        f.expect(indexed == plain, f"index-agrees: {when}, {node.name} answers {str(indexed)[:80]} to {query}, and {str(plain)[:80]} with no index")


@case("wrong", "CLASH-1")
def indexes_of_each_kind_answer_as_their_table_while_a_row_fails_and_after_its_repair(f):
    def both(sql):
        return [sql.format(it) for it in ("readings", "plain")]
    depot, tablet = f.pair(*both("CREATE TABLE {} (id int PRIMARY KEY, site int, gauge text)"),
                           *both("INSERT INTO {} SELECT n, n % 100, n FROM generate_series(1, 2000) n"))
    indexes = ["CREATE INDEX by_site ON readings (site, (gauge::int))", "CREATE INDEX wide ON readings (id) WHERE gauge::int > 1990",
               "CREATE INDEX terms ON readings USING gin ((ARRAY[gauge::int]))"]
    apart(f, depot, tablet, indexes, both("INSERT INTO {} VALUES (0, 1, 'wide')"))
    tablet.stop()
    tablet.start()
    for node in f.nodes:
        names = answer(node, "SELECT kind, constraint_name FROM siding.conflicts ORDER BY 2")
        f.expect(names == [("check", it) for it in ("by_site", "terms", "wide")], f"listed: {node.name} lists {names}")
        expect_answers_as_with_no_index(f, node, "with the row")
    tablet.run(both("UPDATE {} SET gauge = '7' WHERE id = 0"))
    f.sync()
    for node in f.nodes:
        f.expect(not listed(node), f"repair-ends-entry: {node.name} lists {listed(node)}")
        expect_answers_as_with_no_index(f, node, "after its repair")
    f.sound()


@case("promise", "CLASH-1")
def entry_of_a_failing_row_goes_with_its_index(f):
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, a int, b int)", "CREATE INDEX ratio ON readings ((100 / (a - b)))",
                           "INSERT INTO readings VALUES (1, 5, 1)")
    apart(f, depot, tablet, ["UPDATE readings SET a = 3"], ["UPDATE readings SET b = 3"])
    f.expect(all(rows_listed(it) == [("1",)] for it in f.nodes), f"listed: {[listed(it) for it in f.nodes]}")
    depot.run(["DROP INDEX ratio"])
    f.sync()
    f.expect(not any(listed(it) for it in f.nodes), f"only-broken-rows: {[listed(it) for it in f.nodes]}")
    f.sound()


@case("wrong", "CLASH-1")
def upgrade_lists_a_failing_row_that_the_previous_release_took_for_null(f):
    f.adds_previous = True
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, gauge text)")
    apart(f, depot, tablet, ["CREATE INDEX ON readings ((gauge::int))"], ["INSERT INTO readings VALUES (1, 'wide'), (2, '1435')"])
    f.require(not listed(depot), f"set-up: the previous release lists {listed(depot)}")
    for node in f.nodes:
        node.upgrade()
        f.expect(rows_listed(node) == [("1",)], f"listed: {node.name} lists {listed(node)}")
        found = answer(node, "SELECT id FROM readings WHERE gauge::int IS NULL")
        f.expect(found[:11] == "ERROR 22P02", f"index-agrees: {node.name} answers {found}")
    f.sound()
