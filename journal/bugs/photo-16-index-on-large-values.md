# PHOTO-16: an index on large values took twice their size in memory

**How it showed.** A first copy of 400 MB of jsonb documents with a GIN index peaked at 907 MB, and `CREATE INDEX` likewise.

**Cause.** Each such key is a block of its own in a sorted run, and a block kept its first and last key in memory.

**Fix.** A block keeps bounds of at most 256 bytes, and a merge reads it before it relies on its first key.
That was enough on 8 cores and not on 16: each thread that writes files holds a block of every run, and more threads make more runs. So only as many write as the cache's size has room for.

**Tests.** `index_on_large_values_takes_twice_their_size_in_memory`, `long_keys_that_begin_alike_are_merged_in_order_from_any_start`.

**Cost, and what is left.** The index still has a copy of each value on disk.
The first copy of 400 MB now peaks at 168 MB. `CREATE INDEX` on it peaked at 521 MB on a depot with the default cache; no larger table was measured.
One thread still holds a block of every run, so the peak grows with the table, by up to a quarter of its indexed values. Such merges write their files on fewer threads.
