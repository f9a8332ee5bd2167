"""Stored SQL means the same after an upgrade or a restore, and follows a function's new defaults."""
import subprocess

from cases_upgrades_names import NEEDS_BINARY, same_after_the_upgrade
from rig import answer, by_hand, case, expected_failure
from steps_client import url_of
from steps_photos import POSTGRES
from steps_schema import differs_from_postgresql


def upsert_by_prefix(f, collation):
    same_after_the_upgrade(f, [f'CREATE TABLE sites (name text COLLATE "{collation}")', "CREATE UNIQUE INDEX ON sites ((name::char(3)))"],
                           ["INSERT INTO sites VALUES ('York') ON CONFLICT ((name::char(3))) DO NOTHING"])


@expected_failure
@by_hand(NEEDS_BINARY)
@case("stuck", "CORE-142")
def upsert_finds_the_index_of_a_collated_cast_after_an_upgrade(f):
    upsert_by_prefix(f, "en-x-icu")


@by_hand(NEEDS_BINARY)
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


@expected_failure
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


@expected_failure
@case("wrong", "CORE-144")
def inherited_default_of_a_domain_is_checked_with_a_new_default_argument(f):
    default_after_a_replacement(f, "line_speed")


@case("held", "CORE-144")
def own_default_of_a_domain_is_checked_with_a_new_default_argument(f):
    default_after_a_replacement(f, "speed")
