# PROM-302: an archived lost update outlasts the write that replaced it (open)

**How it showed.** In seed 1100011 of the fault run at 9329c083, a tablet's clock was 50 years slow for six seconds. Of the values that it wrote then, 134 were listed as lost on the nodes that hold everything, and on no tablet.
The tablet had itself replaced four of them. Nothing was lost.

**Cause.** An entry's 30 days count from its `written_at`, which is by the loser's clock (`archivable` in `tables/src/lost_updates/tidying.rs`). So a depot archived these within seconds. The archive keeps a value and not its
edit, so a replacement that arrives later cannot end it. By reading, a tablet that is away for over 30 days meets the second half with a right clock.

**Not tried.** Counting from when the depot first listed an entry would mend the first half, and keeping the edit in the archive the second. Both change what is stored, and the bug was found too late for that.

**Test.** `archived_entry_outlasts_the_write_that_replaced_it` is expected to fail. The fault run's checker was left as it is.
