"""Stored SQL that names an application's own type, when a release has a built-in one of that name."""
from cases_upgrades_names import same_after_the_upgrade
from rig import answer, begins_on, case

REFRESH = "CREATE FUNCTION refresh() RETURNS int LANGUAGE plpgsql AS 'BEGIN REFRESH MATERIALIZED VIEW due; RETURN 1; END'"


def materialized_cast(name):
    return [f"CREATE DOMAIN {name} AS numeric(12, 3)", f"CREATE MATERIALIZED VIEW due AS SELECT 1.2345::{name}::numeric AS total", REFRESH]


def refresh_with_the_catalog_last(f, name):
    depot = f.add("depot")
    depot.run(["SET search_path = public, pg_catalog", *materialized_cast(name), "SELECT refresh()"])
    f.expect((found := answer(depot, "TABLE due")) == [("1.235",)], f"answer: the refresh gave {found}")


@case("wrong", "TOOLS-20")
def refresh_takes_the_built_in_type_against_the_search_path(f):
    refresh_with_the_catalog_last(f, "money")


@case("held", "TOOLS-20")
def refresh_keeps_a_domain_of_another_name(f):
    refresh_with_the_catalog_last(f, "amount")


@begins_on("0.3.0")
@case("wrong", "TOOLS-20")
def refresh_takes_the_built_in_type_after_an_upgrade(f):
    same_after_the_upgrade(f, materialized_cast("money"), ["SELECT refresh()", "TABLE due"])


def trigger_beside_a_domain(f, name):
    same_after_the_upgrade(f, [
        f"CREATE DOMAIN {name} AS numeric(12, 3)", "CREATE TABLE payments (due money)",
        "CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
        "CREATE TRIGGER positive BEFORE INSERT ON payments FOR EACH ROW WHEN (NEW.due > 0::money) EXECUTE FUNCTION pass()",
    ], ["INSERT INTO payments VALUES (1) RETURNING due"])


@begins_on("0.4.0")
@case("stuck", "TOOLS-21")
def condition_of_a_trigger_refuses_all_inserts_after_an_upgrade(f):
    trigger_beside_a_domain(f, "money")


@begins_on("0.4.0")
@case("held", "TOOLS-21")
def condition_of_a_trigger_works_beside_another_domain(f):
    trigger_beside_a_domain(f, "amount")


def view_with_an_outer_column(f, column, result="node"):
    same_after_the_upgrade(f, [
        f"CREATE TABLE apps (node text, {column} text)", "INSERT INTO apps VALUES ('depot', '7')",
        f"CREATE VIEW current AS SELECT {result} FROM apps WHERE EXISTS (SELECT FROM siding.nodes WHERE name = node AND {column} = '7')",
    ], ["TABLE current"])


@begins_on("0.3.0")
@case("wrong", "TOOLS-22")
def new_column_of_the_nodes_hides_an_outer_one_in_a_view(f):
    view_with_an_outer_column(f, "version")


@begins_on("0.3.0")
@case("held", "TOOLS-22")
def other_outer_columns_mean_the_same_in_a_view(f):
    view_with_an_outer_column(f, "build")


@begins_on("0.3.0")
@case("wrong", "TOOLS-22")
def new_column_of_the_nodes_hides_an_outer_one_that_the_view_also_shows(f):
    """0.3.0 and 0.4.0 store this view alike, and mean different columns by it."""
    view_with_an_outer_column(f, "version", "version")
