# WITNESS-3: a salvage that deleted a row anew erased the late update that it had

**Found by** reading, while STORE-409 was fixed, and then shown in the store's tests. It was not tried on real nodes.

**How it showed.** A node had collected a row, and listed a stale peer's late update of it. It was damaged, took its copy from that peer, and deleted the row anew. The new delete erased the update.

**Cause.** It counted as seen all that the damaged database's heads covered. Those cover late writes too.

**Fix.** A cell that the damaged database still had is late, and is spared.

**Test.** `a_salvage_that_deletes_a_row_anew_spares_the_late_update_that_it_had`.

**What is left.** If the damage has taken the late update too, the salvage cannot tell it from one that the delete saw.
