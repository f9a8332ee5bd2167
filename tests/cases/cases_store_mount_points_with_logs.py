"""The mount point of `rows` has a stray file whose name looks like one of the database's."""
from cases_store_rows_on_an_absent_disk import two_depots_on_one_store
from rig import case


@case("loss", "TOKEN-7")
def depots_keep_their_mounted_rows_after_a_start_on_a_mount_point_with_a_dated_log(f):
    two_depots_on_one_store(f, True, stray="2027-01-10.log")


@case("held")
def depots_keep_their_mounted_rows_after_a_start_on_a_mount_point_with_a_named_log(f):
    two_depots_on_one_store(f, True, stray="mount.log")
