"""Statements that should use an index."""
from rig import case


def plan(f, volatility):
    depot = f.add("depot")
    depot.run(["CREATE TABLE t (id bigint PRIMARY KEY, v int)", "INSERT INTO t SELECT generate_series(1, 100000)",
               f"CREATE FUNCTION current_job() RETURNS bigint LANGUAGE plpgsql {volatility} AS $$ BEGIN RETURN 7; END $$"])
    steps = [row[0] for row in depot.rows("EXPLAIN SELECT * FROM t WHERE id = (SELECT current_job())")]
    f.expect(not any("Seq Scan on t" in step for step in steps), f"indexed: {steps}")


@case("stuck", "STRESS-7")
def volatile_subquery_reads_the_whole_table(f):
    plan(f, "VOLATILE")


@case("held")
def stable_subquery_uses_the_key(f):
    plan(f, "STABLE")
