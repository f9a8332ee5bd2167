# SYNC-112: a regional depot could not take on the scope that its tablet was waiting for

**How it showed.** A tablet held regions 1 and 2, behind a regional depot with region 2 alone. The tablet and the depot each wrote a transaction across region 1 and something else. The operator did the
obvious thing, and gave the regional depot region 1. All three nodes then held each other's batches back for ever, with every link up. Random runs that promoted a node to hold everything met it one time in three.

**Cause.** The regional depot had half of the tablet's transaction, so it could not gain region 1 without the tablet's rows there. The tablet did not send them, since it did not know of the grant. That was
in the batch which it held back for the depot's rows of region 1. The fix of [SYNC-6](sync-6-grant-held-back-with-its-batch.md) foresaw only where a sender may write.

**Fix.** What it may read is foreseen too (`wider_grant` in `net/src/fleet/authority.rs`). That gives a thief nothing: the records are signed, and are judged together with those that are applied, just as they will be.

**Test.** The case `hubs_grant_is_held_back_on_its_tablet`. It cost nothing.
