"""Rows whose time was set later, when their table's rule is then unset."""
from rig import case
from steps_periods import ids, passes, retire, two_depots

JOBS = ["CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, due timestamptz NOT NULL)", "SELECT siding.set_scope_column('jobs', 'region')",
        "SELECT siding.set_retention('jobs', interval '21 days', 'due')"]


def postpones_a_job(f, unsets):
    """Both jobs are due in three months. The first was postponed to that date, and the second was inserted with it."""
    clock, office, second = two_depots(f, *JOBS)
    tablet = clock.add("tablet", [office], (3,))
    tablet.rows("INSERT INTO jobs VALUES (1, 3, now()), (2, 3, now() + interval '90 days')")
    tablet.rows("UPDATE jobs SET due = now() + interval '90 days' WHERE id = 1")
    f.sync()
    unsets and office.rows("SELECT siding.unset_retention('jobs')")
    passes(clock, (28, 7, 7), office, second, tablet)
    f.expect(ids(tablet, "jobs") == [1, 2], f"a young row stays: seven weeks before both are due, the tablet has the jobs {ids(tablet, 'jobs')}")
    retire(f, office)
    f.expect(ids(office, "jobs") == [1, 2], f"a young row is not retired: the head office has the jobs {ids(office, 'jobs')}")


@case("loss", "TITHE-1")
def a_row_whose_time_was_set_later_stays_for_its_time_once_the_rule_is_unset(f):
    postpones_a_job(f, unsets=True)


@case("held")
def a_row_whose_time_was_set_later_stays_for_its_time_under_its_rule(f):
    postpones_a_job(f, unsets=False)
