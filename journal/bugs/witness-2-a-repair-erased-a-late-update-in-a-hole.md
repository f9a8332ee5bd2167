# WITNESS-2: a repair erased a late update that filled a hole

**Found by** a model-run review of the design, as a lead, and then shown in the store's tests. It was not tried on real nodes.

**How it showed.** A depot had lost the late update of a collected row, and got the row's epitaph by sync. Repair then brought the update, and the depot erased it for everybody.

**Cause.** `erase_collected_writes` took any covered write that it lacked for one that it had collected. It asked the heads, and not the holes.

**Fix.** It erases only what this node has had.

**Test.** `a_repair_erases_no_late_update_that_comes_after_its_rows_epitaph`.
