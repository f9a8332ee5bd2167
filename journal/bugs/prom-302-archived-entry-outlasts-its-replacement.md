# PROM-302: an archived lost update outlasts the write that replaced it

**How it showed.** In seed 1100011 of the fault run at 9329c083, a tablet's clock was 50 years slow for six seconds. Of the values that it wrote then, 134 were listed as lost on the nodes that hold everything, and on no tablet.
The tablet had itself replaced four of them. Nothing was lost.

**Cause.** An entry's 30 days counted from its `written_at`, which is by the loser's clock (`archivable` in `tables/src/derive/lost_updates/tidying.rs`). So a depot archived these within seconds. The archive keeps a value and not its
edit, so a replacement that arrives later cannot end it. A tablet that is away for over 30 days meets the second half with a right clock.

The fault run can also put a node that holds everything ten years ahead, which archived every entry at once.

**Fix, for wrong clocks.** A time that is over a day before the row's insert, or before the value that the write replaced, is not believed. The entry, mark or repeat then counts from the row's latest write (`kept_since`).
And a depot goes by the time that both its own clock and some peer's have reached (`Store::confirmed_time`), which it knows from greetings. No format changes.

**Not chosen.** Counting every entry from the row's latest write would never archive those of a busy row, which cost the most. Counting from when the depot first listed an entry changes what is stored.

**Fix, for late ends.** Keeping the edit in the archive was not enough. The archiving's mark outranked and absorbed other marks, so a late replacement or dismissal vanished at the first node that had both.

Each archived value now leaves a *stub* with its own range, which ranks below a mark. So whatever would have ended the value ends the stub, on every path. The list leaves such a value out at once, and a note has a depot end it for good.
An author's later edits stop short of its stubs and of dropped numbers. A delete's erasure gives way to the stub, so its digests say whether it saw the value or the stub.

Marks are dropped by age, and that would take stubs and late marks too. A row with stubs therefore drops only what is older than a time that all members have acknowledged, by the GC epochs that tombstones wait for.

**Not chosen.** Keeping stubs for good would let tablets grow without end. Dropping them after another 30 days would only move the bug to day 60.

**Fix, for nodes that no drop waits for.** A revoked node or an old backup had its mark dropped on arrival, or by itself if it heard of the drop first. The archive would still have matched it. Such a mark is now written anew (`renewed_marks`).
A receiver knows it by its being past the heads. Its holder knows by the stubs: the dropping cell has the sum of the digests of all that were dropped, and whoever ended a value lacks that stub. A delete is known by the erasure at its own dot.
`a_node_that_no_drop_waited_for_ends_an_archived_value` has both orders.

Listing the dropped marks in that cell lost on paper. A weekly tablet misses several drops of a busy row, so the list would have had to go back a month, and would have tripled the bytes of marks.

**Cost.** Stubs do not fuse, and stay for 30 days or until an absent member is back. A row with over 1,000 sheds them as soon as they are acknowledged. `ten_weeks_of_seven_mates` has not been measured again.

**Tests.** `archived_entry_outlasts_the_write_that_replaced_it`, `wrong_clocks_archive_fresh_entries`, `archived_entry_outlasts_a_replacement_that_comes_a_month_late` and `archived_entries_are_ended_by_a_node_that_is_months_late`.
