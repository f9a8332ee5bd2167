"""A change of type that hides nothing writes no rows, and so needs no room in the history."""
from rig import case


def add_a_time_zone(f, using):
    depot, _ = f.pair("CREATE TABLE visits (at timestamp)", "INSERT INTO visits VALUES ('2026-01-01')")
    depot.run([f"ALTER TABLE visits ALTER at TYPE timestamptz USING {using}"])
    updates = depot.rows("SELECT old_data, new_data FROM siding.history WHERE operation = 'update'")
    f.expect(not updates, f"writes-no-rows: the history has {updates}")


@case("stuck", "CORE-133")
def conversion_at_a_time_zone_writes_no_rows(f):
    add_a_time_zone(f, "at AT TIME ZONE 'UTC'")


@case("held", "CORE-133")
def cast_to_a_time_zone_writes_no_rows(f):
    add_a_time_zone(f, "at::timestamptz")
