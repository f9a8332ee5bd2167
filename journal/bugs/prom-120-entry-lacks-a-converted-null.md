# PROM-120: an entry lacked what a `USING` made of an inserted NULL

**How it showed.** Seed 800070 of the random migrations failed every time, with af501349 too. In short: a depot that is cut off inserts `(1, NULL, 'b')` and `(2, 'a', 'b')` into `t (id, a, b)`. It and another depot
both run `ALTER a TYPE text USING concat(a, '/', b)`, and the first shows `/b` and `a/b`. The other then rewrites `a` once more, by a function in PL/pgSQL. When they meet, `a` is NULL in both rows and both are listed, as documented.
But where the second row's entry had `a/b`, the first had NULL and not `/b`.

**Cause.** An inserted NULL has no cell, so its converted value gets the time of a filled-in default, which must lose to any write. Such a cell is nobody's write, and an entry showed only late writes.

**Fix.** If a row is listed because the last rewrite has missed it, its entry shows what an earlier rewrite made of the NULL or the default (`converted_defaults` in `tables/src/conflicts/describe.rs`).
A late write is still shown over that. Which rows are listed, and under whose name, has not changed.

**Tests.** `entry_shows_what_a_using_made_of_a_null`, and `entry_lacks_a_converted_null`, which replays the seed.

**Cost.** None.

**Second reading.** Both depots, a newcomer and a tablet showed the same entries, also with a large value and after a restart. A later NULL was shown over the converted value. `siding.dismiss` and an update each ended the entry on all four.
