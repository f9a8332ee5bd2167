# PROM-121: a row is listed although the drop of its column saw its update (open)

**How it shows.** Seeds 800546 and 800574 of the random migrations end with "listed, though it could have been kept", every time. Both pass with af501349 and fail from c8462c57 on, so a change between those brought it.
In both, two depots ran the same rewrite that read another column: by `USING concat(c1, '/', c2)` in one, and by `DROP EXPRESSION` in the other. A client then updated the column that was read, the depots synced, and a depot dropped it.
The row is listed as `schema`, with the dropped value. The run found no value wrong or lost.

**Cause.** Not found. The lead is `Flaw::OutdatedMark` in `tables/src/conflicts/flaws.rs`, which is meant for a write that the rewrite missed.

**No fix has been tried.** It was found too late.

**Test.** `seen_update_of_a_dropped_input_is_listed` replays seed 800546 of `siding-lab migrations`, and is expected to fail. Seed 800574 fails alike.
