"""Stored definitions keep their meaning when a release adds names."""
import os
import subprocess

from rig import answer, begins_on, case


def old_depot(f):
    return f.runs(f.add("depot", start=False), os.environ["OLD_BINARY"]).start()


def same_after_the_upgrade(f, statements, queries):
    new, depot = f.opts.bin, old_depot(f)
    depot.run(statements)
    before = [answer(depot, sql) for sql in queries]
    f.require(not any(isinstance(found, str) for found in before), f"set-up: {before}")
    depot.stop()
    f.runs(depot, new).start()
    for sql, wanted in zip(queries, before):
        f.expect((found := answer(depot, sql)) == wanted, f"same-answers: {sql} gave {wanted}, and now gives {found}")


def functions_with_parameters(f, by, at):
    same_after_the_upgrade(f, [
        "CREATE TABLE notes (id int PRIMARY KEY, written_by text, written_at timestamptz)",
        "INSERT INTO notes VALUES (1, 'ann', '2020-01-01'), (2, 'bob', '2021-01-01')",
        f"CREATE FUNCTION first_of({by} text) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT min(id) FROM notes WHERE written_by = {by}); END'",
        f"CREATE FUNCTION sign({by} text) RETURNS text LANGUAGE sql AS 'UPDATE notes SET written_by = {by} WHERE id = 1 RETURNING written_by'",
        f"CREATE FUNCTION purge({at} timestamptz) RETURNS SETOF int LANGUAGE sql AS 'DELETE FROM notes WHERE written_at < {at} RETURNING id'",
    ], ["SELECT first_of('ann')", "SELECT sign('ann'::text)", "SELECT purge('2010-01-01')", "SELECT count(*) FROM notes"])


@begins_on("0.3.0")
@case("loss", "OPS-1")
def hidden_columns_take_the_place_of_parameters_after_an_upgrade(f):
    """Functions of the earlier release have parameters called `_written_at` and `_written_by`. One now deletes every row."""
    functions_with_parameters(f, "_written_by", "_written_at")


@begins_on("0.3.0")
@case("held")
def other_parameters_mean_the_same_after_an_upgrade(f):
    functions_with_parameters(f, "_author", "_before")


def view_of(f, relation):
    same_after_the_upgrade(f, [f"CREATE VIEW watched AS SELECT * FROM {relation}"], ["SELECT count(*) FROM watched"])


@begins_on("0.3.0")
@case("promise", "OPS-6")
def view_of_the_nodes_fails_after_an_upgrade(f):
    """`siding.nodes` has gained a column."""
    view_of(f, "siding.nodes")


@begins_on("0.3.0")
@case("held")
def view_of_the_peers_works_after_an_upgrade(f):
    view_of(f, "siding.peers")


def own_domain(f, name):
    same_after_the_upgrade(f, [
        f"CREATE DOMAIN {name} AS numeric(12, 3)",
        f"CREATE FUNCTION tax(net numeric) RETURNS numeric LANGUAGE plpgsql AS 'DECLARE due {name}; BEGIN due := net * 0.2; RETURN due; END'",
    ], ["SELECT tax(10.123)", f"SELECT 1234.567::{name}"])


@begins_on("0.3.0")
@case("wrong", "OPS-8")
def new_types_hide_an_applications_own_after_an_upgrade(f):
    """The earlier release had no type `money`, so the application made its own."""
    own_domain(f, "money")


@begins_on("0.3.0")
@case("held")
def other_domains_mean_the_same_after_an_upgrade(f):
    own_domain(f, "amount")


@begins_on("0.3.0")
@case("wrong", "OPS-8")
def new_names_hide_a_function_and_a_table_after_an_upgrade(f):
    same_after_the_upgrade(f, [
        "CREATE FUNCTION point(float8, float8) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$",
        "CREATE TABLE point (id int)",
        "CREATE FUNCTION two() RETURNS int LANGUAGE plpgsql AS 'DECLARE p point%ROWTYPE; n point.id%TYPE = 2; BEGIN p.id = n; RETURN p.id; END'",
    ], ["SELECT point(1, 2)", "SELECT two()"])


@begins_on("0.3.0")
@case("wrong", "OPS-8")
def new_function_that_fits_better_takes_a_call_after_an_upgrade(f):
    same_after_the_upgrade(f, ["CREATE FUNCTION point(numeric, numeric) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$"], ["SELECT point(1, 2)"])


@case("held")
def built_in_names_hide_those_that_are_made_after_them(f):
    """As in PostgreSQL, also after a restart and for a name that a rename gave."""
    depot = f.add("depot")
    depot.run(["CREATE DOMAIN amount AS numeric(12, 3)", "ALTER DOMAIN amount RENAME TO money",
               "CREATE FUNCTION point(float8, float8) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$"])
    for _ in range(2):
        found = answer(depot, "SELECT 1.5::money, 1.5::public.money, point(1, 2)")
        f.expect(found == [("$1.50", "1.500", "(1,2)")], f"answer: {found}")
        depot.stop()
        depot.start()


@begins_on("0.3.0")
@case("promise", "OPS-6")
def new_column_of_the_nodes_is_ambiguous_in_a_view(f):
    same_after_the_upgrade(f, [
        "CREATE TABLE apps (node text, version int)", "INSERT INTO apps VALUES ('depot', 7)",
        "CREATE VIEW installed AS SELECT node, version FROM apps LEFT JOIN siding.nodes ON name = node",
        "CREATE VIEW both_ways AS SELECT i.version AS app, n.* FROM installed i LEFT JOIN siding.nodes n ON name = node",
    ], ["TABLE installed", "SELECT app FROM both_ways"])


@begins_on("0.3.0")
@case("promise", "OPS-6")
def materialized_view_of_the_nodes_is_not_refreshed_after_an_upgrade(f):
    same_after_the_upgrade(f, [
        "CREATE TABLE apps (node text, version int)",
        "CREATE MATERIALIZED VIEW installed AS SELECT node, version FROM apps JOIN siding.nodes ON name = node",
        "CREATE FUNCTION refresh() RETURNS int LANGUAGE plpgsql AS 'BEGIN REFRESH MATERIALIZED VIEW installed; RETURN 1; END'",
    ], ["SELECT refresh()"])


@begins_on("0.3.0")
@case("wrong", "DISK-2")
def earlier_folder_with_a_spoilt_format_passes_for_upgraded(f):
    new, depot = f.opts.bin, old_depot(f)
    depot.stop()
    (depot.dir / "FORMAT").write_text("?")
    done = subprocess.run([new, "salvage", "--data", depot.dir], capture_output=True, text=True)
    f.expect("Start the earlier release" in done.stderr and (depot.dir / "FORMAT").read_text() == "?", f"refusal: {done.stderr}")
