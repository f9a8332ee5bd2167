"""Stored SQL means the same after an upgrade or a restore, and follows a function's new defaults."""
import subprocess

from cases_upgrades_names import same_after_the_upgrade
from rig import answer, begins_on, case
from steps_client import url_of
from steps_photos import POSTGRES
from steps_queries import same_as_postgresql
from steps_schema import apart, differs_from_postgresql
from steps_sync import comes_to


def upsert_by_prefix(f, collation):
    same_after_the_upgrade(f, [f'CREATE TABLE sites (name text COLLATE "{collation}")', "CREATE UNIQUE INDEX ON sites ((name::char(3)))"],
                           ["INSERT INTO sites VALUES ('York') ON CONFLICT ((name::char(3))) DO NOTHING"])


@begins_on("0.4.0")
@case("stuck", "CORE-142")
def upsert_finds_the_index_of_a_collated_cast_after_an_upgrade(f):
    upsert_by_prefix(f, "en-x-icu")


@begins_on("0.4.0")
@case("held", "CORE-142")
def upsert_finds_the_index_of_a_plain_cast_after_an_upgrade(f):
    upsert_by_prefix(f, "C")


def restore_a_comparison(f, comparison):
    source, target = f.add("source"), f.add("target")
    source.run(["CREATE EXTENSION citext", "CREATE TABLE crews AS SELECT 'a'::citext AS name", f"CREATE VIEW exact AS SELECT {comparison} AS same FROM crews"])
    subprocess.run([POSTGRES / "pg_dump", "-Fc", "-f", f.dir / "dump", url_of(source)], check=True, timeout=120)
    subprocess.run([POSTGRES / "pg_restore", "--no-owner", "-d", url_of(target), f.dir / "dump"], check=True, timeout=120)
    found = [answer(node, "TABLE exact") for node in (source, target)]
    f.expect(found[0] == found[1], f"equal: the view and its restored copy give {found}")


@case("wrong", "CORE-143")
def restored_view_keeps_the_text_operator_that_it_names(f):
    restore_a_comparison(f, "name OPERATOR(pg_catalog.=) 'A'")


@case("held", "CORE-143")
def restored_view_keeps_the_text_operator_that_a_cast_chose(f):
    restore_a_comparison(f, "name::text = 'A'")


def default_after_a_replacement(f, domain):
    function = "CREATE OR REPLACE FUNCTION usual(mph int DEFAULT {}) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN mph; END'"
    differs_from_postgresql(f, [
        function.format(10), "CREATE DOMAIN speed AS int DEFAULT 15 CHECK (VALUE <= usual())", "CREATE DOMAIN line_speed AS speed",
        f"CREATE TABLE limits (mph {domain})", function.format(15),
    ], "INSERT INTO limits DEFAULT VALUES RETURNING mph", [("15",)])


@case("wrong", "CORE-144")
def inherited_default_of_a_domain_is_checked_with_a_new_default_argument(f):
    default_after_a_replacement(f, "line_speed")


@case("held", "CORE-144")
def own_default_of_a_domain_is_checked_with_a_new_default_argument(f):
    default_after_a_replacement(f, "speed")


@case("wrong", "CORE-144")
def domain_follows_the_domains_that_it_casts_to(f):
    same_as_postgresql(
        f, "CREATE DOMAIN speed AS int DEFAULT 15 CONSTRAINT slow CHECK (VALUE < 10)", "CREATE DOMAIN line_speed AS speed",
        "CREATE DOMAIN sign AS text CHECK (VALUE::speed > 0)", "CREATE TABLE limits (mph line_speed, shown sign)", "ALTER DOMAIN speed DROP CONSTRAINT slow",
        "INSERT INTO limits (shown) VALUES ('20') RETURNING *", "ALTER DOMAIN speed ADD CHECK (VALUE < 30)", "SELECT '40'::sign",
        "CREATE DOMAIN round AS int", "ALTER DOMAIN round SET DEFAULT 1::round + 1::round", "CREATE TABLE rounds (n round)", "INSERT INTO rounds DEFAULT VALUES RETURNING n")


@case("wrong", "CORE-143")
def text_operator_heeds_case_in_every_form_of_comparison(f):
    forms = ["name {} ANY ('{{A}}')", "'A' {} ANY (ARRAY[name])", "name {} ALL (ARRAY['A'::citext])", "name {} ANY (SELECT 'A'::citext)",
             "(name, 1) {} ('A', 1)", "(name, 1) {} (SELECT 'A'::citext, 1)"]
    comparisons = ", ".join(form.format("OPERATOR(pg_catalog.=)") for form in forms)
    restore_a_comparison(f, f"concat({comparisons})")
    f.expect((got := answer(f.nodes[0], "TABLE exact")) == [("ffffff",)], f"as-postgresql: {got}")


@case("wrong", "QUERY-4")
def definitions_of_a_fork_take_the_other_branchs_default_arguments(f):
    function = "CREATE OR REPLACE FUNCTION margin(mph int, most int DEFAULT {}) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT most - mph'"
    depots = apart(f, [function.format(10)], [function.format(20)], [
        "CREATE DOMAIN speed AS int DEFAULT margin(5) CHECK (margin(VALUE) > 0)",
        "CREATE TABLE limits (mph int CHECK (margin(mph) > 0), usual speed, spare int GENERATED ALWAYS AS (margin(mph)) STORED)"])
    for depot in depots:
        comes_to(f, "as-postgresql", depot, "INSERT INTO limits VALUES (12) RETURNING *", [("12", "15", "8")], 30)
