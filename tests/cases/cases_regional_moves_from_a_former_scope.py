"""A tablet moves a row into a regional depot's scope, from one that the depot has given up, while the head office is down."""
from rig import case, errors, expected_failure, until
from steps_region import JOBS, head_office, jobs, regional, tablet_of
from steps_sync import back_up


def move_without_the_head_office(f, has_depot_written):
    office = head_office(f, *JOBS, "INSERT INTO jobs VALUES (1, 1), (2, 1)")
    east = regional(f, "east", office, (1, 2))
    tablet = tablet_of(f, "tablet", office, [east], (1, 2))
    f.settle()
    tablet.stop()
    (east if has_depot_written else office).rows("UPDATE jobs SET note = 'another row' WHERE id = 1")
    f.sync(east)
    back_up(f, office)  # Or the scope would only be hidden.
    office.rows("SELECT siding.set_scopes('east', ARRAY['2'])")
    f.require(until(lambda: not jobs(east, 1), 60), "set-up: the scope was not given up")
    f.sync(east)
    office.stop()
    tablet.start().rows("UPDATE jobs SET region = 2 WHERE id = 2")
    f.expect(until(lambda: jobs(east, 2), 10 if has_depot_written else 60), f"no-wait-for-the-head-office: {errors(east)}")


@expected_failure
@case("hang", "CORE-455")
def move_waits_for_the_depots_old_write_of_another_row(f):
    move_without_the_head_office(f, has_depot_written=True)


@case("held", "CORE-455")
def move_does_not_wait_for_the_head_offices_write_of_another_row(f):
    move_without_the_head_office(f, has_depot_written=False)
