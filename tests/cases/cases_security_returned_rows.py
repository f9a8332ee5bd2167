"""Private values that RETURNING gives reach no other scope through a new row of their own table."""
from rig import case

RETURNED = "(UPDATE {} SET note = note RETURNING *)"


def copy_within(f, table, source):
    depot, tablet = f.pair("CREATE TABLE defects (region int, note text)", "SELECT siding.set_scope_column('defects', 'region', nulls => 'everywhere')",
                           "INSERT INTO defects VALUES (1, 'secret')", "CREATE TABLE audit (LIKE defects)")
    mate = f.add("mate", [depot], (2,))
    f.settle()
    tablet.run(["INSERT INTO audit TABLE defects"])
    f.settle()
    depot.state(f"WITH source AS {source.format(table)} INSERT INTO {table} SELECT NULL, note FROM source")
    f.settle()
    f.expect(not (rows := mate.rows(f"TABLE {table}")), f"private: the tablet of region 2 has {rows}")


@case("hole", "CORE-131")
def returned_value_reaches_no_open_row_of_its_table(f):
    copy_within(f, "defects", RETURNED)


@case("hole", "CORE-131")
def returned_value_of_a_tablets_copy_reaches_no_shared_row(f):
    copy_within(f, "audit", RETURNED)


@case("held", "CORE-131")
def selected_value_reaches_no_open_row_of_its_table(f):
    copy_within(f, "defects", "(TABLE {})")
