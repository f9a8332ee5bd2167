"""Values that a change of type has hidden."""

from rig import case, expected_failure
from steps_privacy import DEFECTS, SECRET, expect_not_in_folder


def mask_and_publish(f, mask):
    depot = f.add("depot")
    depot.run([*DEFECTS[:2], "CREATE TABLE staff (id int PRIMARY KEY, pin text)", "SELECT siding.set_replication('staff', 'depots')",
               f"INSERT INTO staff VALUES (1, '{SECRET}')", mask, "SELECT siding.set_replication('staff', 'down')"])
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    assert tablet.one(f"SELECT pin = md5('{SECRET}') FROM staff")
    expect_not_in_folder(f, depot, tablet)


@expected_failure
@case("hole", "ACCESS-3")
def tablet_is_sent_the_values_that_a_change_of_type_has_hashed(f):
    """A table on the depots is hashed and then published. The originals must stay on the depots."""
    mask_and_publish(f, "ALTER TABLE staff ALTER pin TYPE char(32) USING md5(pin)")


@case("held")
def tablet_is_not_sent_the_values_that_an_update_has_hashed(f):
    mask_and_publish(f, "UPDATE staff SET pin = md5(pin)")
