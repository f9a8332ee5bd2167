# PROM-120: an entry lacks what a `USING` made of an inserted NULL (open)

**How it shows.** Seed 800070 of the random migrations fails every time, with af501349 too. In short: a depot that is cut off inserts `(1, NULL, 'b')` and `(2, 'a', 'b')` into `t (id, a, b)`. It and another depot
both run `ALTER a TYPE text USING concat(a, '/', b)`, and the first shows `/b` and `a/b`. The other then rewrites `a` once more, by a function in PL/pgSQL. When they meet, `a` is NULL in both rows and both are listed, as documented.
But where the second row's entry has `a/b`, the first has NULL and not `/b`. All that a client wrote is in the entry. What the `USING` computed is not.

**Cause**, by reading. An inserted NULL has no cell, so `tables/src/transaction/conversions.rs` gives its converted value the time of a filled-in default, which must lose to any write.
`is_someones_write` in `tables/src/conflicts/flaws.rs` takes such a cell for nobody's.

**No fix has been tried.** It was found too late.

**Test.** `entry_lacks_a_converted_null` replays seed 800070 of `siding-lab migrations`, and is expected to fail.
