# PROM-302: an archived lost update outlasts the write that replaced it (open for a tablet that is a month away)

**How it showed.** In seed 1100011 of the fault run at 9329c083, a tablet's clock was 50 years slow for six seconds. Of the values that it wrote then, 134 were listed as lost on the nodes that hold everything, and on no tablet.
The tablet had itself replaced four of them. Nothing was lost.

**Cause.** An entry's 30 days counted from its `written_at`, which is by the loser's clock (`archivable` in `tables/src/derive/lost_updates/tidying.rs`). So a depot archived these within seconds. The archive keeps a value and not its
edit, so a replacement that arrives later cannot end it. A tablet that is away for over 30 days meets the second half with a right clock.

The fault run can also put a node that holds everything ten years ahead, which archived every entry at once.

**Fix, for wrong clocks.** A time that is over a day before the row's insert, or before the value that the write replaced, is not believed. The entry, mark or repeat then counts from the row's latest write (`kept_since`).
And a depot goes by the time that both its own clock and some peer's have reached (`Store::confirmed_time`), which it knows from greetings. No format changes.

**Not chosen.** Counting every entry from the row's latest write would never archive those of a busy row, which cost the most. Counting from when the depot first listed an entry changes what is stored.

**What is left.** A replacement that comes over 30 days late does not end an archived entry. Keeping the edit in the archive would mend that, and has not been tried.

**Tests.** `archived_entry_outlasts_the_write_that_replaced_it` and `wrong_clocks_archive_fresh_entries`. `archived_entry_outlasts_a_replacement_that_comes_a_month_late` is expected to fail. The fault run's check of lost updates was left as it is.
