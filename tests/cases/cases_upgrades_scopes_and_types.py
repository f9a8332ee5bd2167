"""Rows that 0.4.0 has misplaced or converted."""
from cases_schema_conversions import CONVERSIONS
from cases_upgrades_rolling import old_release
from rig import begins_on, case, listed, until
from steps_policies import comes_back
from steps_strict import restart


@begins_on("0.4.0")
@case("wrong", "MERGE-15")
def upgrade_moves_a_row_that_was_left_in_its_former_scope(f):
    new, f.opts.bin = f.opts.bin, old_release()[1]
    depot, tablet = f.pair("CREATE TABLE sites (id int PRIMARY KEY, region int, crew int)", "SELECT siding.set_scope_column('sites', 'region')")
    tablet.cut()
    tablet.rows("INSERT INTO sites VALUES (1, 1, NULL)")
    depot.rows("SELECT siding.set_scope_column('sites', 'crew', nulls => 'everywhere')")
    comes_back(f, tablet)
    f.opts.bin = new
    restart(depot), restart(tablet)
    stranger = f.add("stranger", [depot], (2,))
    f.expect(until(lambda: stranger.rows("TABLE sites"), 30), "everywhere: a row whose scope is NULL is not on every node")


@begins_on("0.4.0")
@case("held", "LEFT-10")
def conversions_of_an_earlier_release_read_as_they_did(f):
    new, f.opts.bin = f.opts.bin, old_release()[1]
    depot, _ = f.pair(*(f"CREATE TABLE t{n} (v {it[0]})" for n, it in enumerate(CONVERSIONS)))
    for n, (_, change, *values) in enumerate(CONVERSIONS):
        inserts = [f"INSERT INTO t{n} VALUES ('{it}')" for it in values if it]
        depot.run(["SET TimeZone = 'America/St_Johns'", *inserts, f"ALTER TABLE t{n} ALTER v TYPE {change.replace('$', 'v')}"])
    query = " UNION ALL ".join(f"SELECT {n}, v::text FROM t{n}" for n in range(len(CONVERSIONS))) + " ORDER BY 1, 2"
    before, f.opts.bin = depot.rows(query), new
    restart(depot)
    f.expect(depot.rows(query) == before and not listed(depot), f"same: {depot.rows(query)}, {listed(depot)}")
