# SYNC-9: a first copy outgrew a fixed gigabyte for heads

**How it showed.** After many runs with transactions across hundreds of scopes, no new depot could join.

**Cause.** Each dependency of each head was kept twice, and counted against a limit that no option raises.

**Fix.** A transfer keeps each distinct dependency once beside its heads. The limit, which is there against thieves, no longer counts a depot's own batches.

**Test.** The case `first_copy_outgrows_memory_for_heads`, which is run by hand.

**What is left.** The heads of a first copy are still in memory until it is applied, at 24 bytes for each dependency. The limit still holds for a regional depot, whose heads are those of its few scopes.

**Cost.** None.
