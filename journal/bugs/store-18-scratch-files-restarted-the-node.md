# STORE-18: one large transaction made a node on the documented disk restart

**How it showed.** On a disk of four times the folder, a transaction's scratch files took half of the room for a while. The node restarted itself, which ended that transaction and freed the room.
So it came back compacting as before, and would have done the same at every retry. A commit that really made the disk tight could be answered with `57P01`, though it had succeeded.

**Cause.** The fix of STORE-2 went by the free room of the moment, and restarted at once.

**Fix.** What a restart would free counts as free: `scratch/`, and the files without a name that the process has open. The restart waits half a second, so that the commit's answer gets out.

**Test.** `large_transaction_restarts_node_on_the_documented_disk`. The wait has no test.

**Cost.** None.
