"""A view from 0.3.0 that names a column of `siding.nodes` with its schema."""
from cases_upgrades_names import old_depot
from rig import begins_on, case


def rename_and_define_again(f, column):
    depot = old_depot(f)
    depot.run(["CREATE TABLE apps (version text)",
               f"CREATE VIEW due AS SELECT version FROM apps WHERE EXISTS (SELECT FROM siding.nodes WHERE {column} <> '' AND version = '7')"])
    depot.stop()
    f.runs(depot, f.opts.bin).start()
    for sql in "CREATE VIEW again AS " + depot.one("SELECT pg_get_viewdef('due')"), "ALTER VIEW due RENAME version TO wanted":
        f.expect((state := depot.state(sql)) is None, f"runs {sql.split()[0]}: {state} for {sql}")


@begins_on("0.3.0")
@case("stuck", "DRIVER-437")
def old_view_that_names_a_column_with_its_schema_can_be_renamed(f):
    rename_and_define_again(f, "siding.nodes.name")


@begins_on("0.3.0")
@case("held", "DRIVER-437")
def old_view_that_names_a_column_with_its_table_can_be_renamed(f):
    rename_and_define_again(f, "nodes.name")
