"""A tablet that may not take a row from every node is told so, and not told to retry."""
from rig import case


def claim_a_job(f, statements):
    _, tablet = f.pair("CREATE TABLE jobs (id int PRIMARY KEY, region int)", "SELECT siding.set_scope_column('jobs', 'region', nulls => 'everywhere')",
                       "CREATE TABLE readings (job int NOT NULL REFERENCES jobs INITIALLY DEFERRED)", "SELECT siding.set_scope_parent('readings', 'job')",
                       "INSERT INTO jobs VALUES (1, NULL)", "INSERT INTO readings VALUES (1)")
    states = {tablet.state(statements) for _ in range(3)}
    f.expect(states != {"40001"}, "retry-helps: every attempt in an idle fleet fails with 40001")


@case("stuck", "CORE-114")
def replacing_a_parent_that_has_no_scope_asks_for_no_endless_retries(f):
    claim_a_job(f, "DELETE FROM jobs; INSERT INTO jobs VALUES (1, 1)")


@case("held", "CORE-114")
def updating_a_parent_that_has_no_scope_asks_for_no_endless_retries(f):
    claim_a_job(f, "UPDATE jobs SET region = 1")
