# LEFT-20: the work of a tablet behind a mate cannot pass a held batch (open)

Found by reasoning about [overtaking](../overtaking.md).

**How it shows.** A depot holds a tablet's batches back for half of a transaction. The tablet's own unrelated work passes, but not that of a mate which calls only the tablet. It arrives with the other half, or after a release.

**Cause.** Only its author knows which rows a transaction has written, and only depots look for [lanes that can pass whole](../lane-ties.md).

**Fix.** None was built. To let a tablet pass whole lanes would extend to it the weaker order that depots have among themselves. The mate's work passes once it calls a depot itself.

**Tests.** `the_work_of_a_tablet_behind_a_mate_passes_a_half` is expected to fail. We also expected two tablets that have overwritten each other's values to wait for each other.
They did not, on one row or on two (`the_work_of_two_tablets_that_overwrote_each_other_passes_a_half`).
