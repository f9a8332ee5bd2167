"""A check of 0.4.0 passes collated text to a function, which did not inherit the collation then."""
from cases_dumps_restoring import restore
from cases_sql_collated_parameters import CASELESS
from cases_upgrades_names import old_depot
from rig import answer, begins_on, case
from steps_client import url_of


@begins_on("0.4.0")
@case("promise", "DUMP-2")
def dump_restores_an_old_check_that_passes_collated_text_to_a_function(f):
    depot = old_depot(f)
    depot.run([CASELESS, "CREATE FUNCTION is_free(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN $1 <> 'ann'; END$$",
               "CREATE TABLE logins (name text COLLATE caseless CHECK (is_free(name)))", "INSERT INTO logins VALUES ('ANN')"])
    depot.stop()
    f.runs(depot, f.opts.bin).start()
    new = f.add("new")
    errors = restore(f, depot, url_of(new))
    f.expect(answer(new, "TABLE logins") == [("ANN",)], f"restores: {errors}")


@begins_on("0.4.0")
@case("promise", "DUMP-2")
def dump_restores_an_old_index_and_column_that_pass_collated_text_to_a_function(f):
    depot = old_depot(f)
    depot.run([CASELESS, "CREATE FUNCTION is_ann(text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT $1 = 'ann'$$",
               "CREATE TABLE logins (name text COLLATE caseless, is_ann bool GENERATED ALWAYS AS (is_ann(name)) STORED)",
               "CREATE UNIQUE INDEX ON logins ((1)) WHERE is_ann(name)", "INSERT INTO logins VALUES ('ANN'), ('ann')"])
    depot.stop()
    f.runs(depot, f.opts.bin).start()
    new = f.add("new")
    errors = restore(f, depot, url_of(new))
    rows = [sorted(answer(node, "TABLE logins")) for node in (depot, new)]
    f.expect(not errors and rows[0] == rows[1], f"restores: {errors}, {rows}")
