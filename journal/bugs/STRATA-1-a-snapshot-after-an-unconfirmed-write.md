# STRATA-1: a snapshot paired new keys with the old list of segments

**Found by** an independent model-run test of the store's segments.

**How it showed.** A tablet's disk failed at the last `fsync` of a fold. It then showed none of 1,200 confirmed rows, sent its heads without them, and called them safe. On a depot, a commit in doubt showed in its index and not in its rows.

**Cause.** The write was in RocksDB, with its deletion of the loose keys, but the engine had not taken in the new layer. It refuses all later writes then, and took that to mean that no snapshot follows. Making the filter of loose keys renews the snapshot with no write.

**Fix.** That renewal is left out once a write is unconfirmed. `Shared::show`, through which every snapshot goes, asserts the rule.

**Tests.** `--case STRATA-1`.

**Cost.** None. The node restarts once its disk works, as before.

**Not chosen.** Taking the layer in all the same would show a change that its client was told had failed, under the facts from before it.
