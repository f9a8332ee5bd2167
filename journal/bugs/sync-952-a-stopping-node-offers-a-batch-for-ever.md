# SYNC-952: a node that restarted itself never came back

**How it showed.** Fault seed 7700, with 20 nodes, never ended. A tablet had stopped to open its database anew after a full disk, and its last line for six minutes was "waiting for work that is under way to end".
With only disk faults and partitions on 10 nodes, it happened again after 58 such restarts. A debugger showed one thread busy in `housekeeping::publish`.

**A wrong guess.** We first blamed another tablet's held batches ([SYNC-953](sync-953-a-tablet-that-keeps-moving-rows-receives-nothing.md)), since the last recorded fault was that one's. But a fault is recorded when it ends.

**Cause.** That loop waited only when the replica had nothing to apply. A runtime that is stopping drops each blocking task unrun, which gives the batch back, so the replica offered it again. The task never yielded, and so held the store for good.
It had to be judging batches at the moment of the stop, which is likely only where many are held.

**Fix.** The loop yields after each publication.

**Test.** `a_node_that_stops_while_a_batch_becomes_ready_lets_go_of_it`.

**Cost**, by reasoning. One yield for each publication.
