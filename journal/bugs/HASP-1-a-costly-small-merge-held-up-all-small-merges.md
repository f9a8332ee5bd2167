# HASP-1: one costly small merge holds up all small and urgent ones, until a large merge ends

**Found by** an independent model-run test of the rehearsal of small commits.

**How it showed.** A depot was merging one tablet's backlog. A second tablet saved 200 reports of 150 words, which have a GIN index. An urgent alarm from a third
then took 29 s, and came only after the backlog. A strict tablet's insert of one row got `08007`. With reports of 50 words, both took no time.

**Cause.** Sync picks the small turn by the count of rows. If the store finds the merge too costly for a group, `Store::merge` goes on to `merge_large`, which waits for the
large turn. Its task keeps the only small turn meanwhile (`apply/scheduler.rs`), so no other small merge begins.

That was so before [the budget](../commit-lock.md), but it took 4 MB of derived bytes, or about 100,000 entries. Each key now costs 128 more, so about 25,000 are enough. Rivals count too.

**Fixed in part.** A merge is again allowed as many bytes of index entries as 0.7.0 allowed, whatever their number.

**What is left.** Beyond that it still waits for the large merge with the small turn in hand, as in 0.7.0. It would have to go back to the scheduler.

**Tests.** `--case HASP-1`.
