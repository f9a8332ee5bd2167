# WITNESS-1: a live set took a late update that its sender had lost

**Found by** reading every place that concludes something from a missing item, and then shown in the store's tests. It was not tried on real nodes.

**How it showed.** A depot had collected a row, got a tablet's late update of it, and lost that in a salvage. The tablet was then sent a live set, and dropped the only copy of the update with the row.

**Cause.** A live set counted holes as items only up to the lane's horizon, since "beyond the horizon nobody would take it to be" collected. That holds for roots. Once a row's root has gone, each of its other cells is judged by the head.

**Fix.** Holes count up to the head. Receivers of earlier releases need nothing new.

**Test.** `a_live_set_takes_no_late_update_that_its_sender_has_lost`.
