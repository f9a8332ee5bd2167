# PROM-80: a node keeps a large value that no row on the depot refers to (open)

**How it showed.** The simulation's check that deleted photographs are freed fails for the seeds 9100122, 9100133, 9100151, 9100192 and 9100228, which are 5 of the 300 from 9100000. It only takes disk.

**Cause.** Not looked into. The first and the last of those seeds pass on 9911b7b7, as did 500 others, and fail on 0447bb43. The fixes between them that touch large values are those of PHOTO-22, PHOTO-23, PHOTO-52 and PROM-71.

**Test.** `a_value_that_no_row_refers_to_is_freed_on_every_node` is expected to fail.
