# STORE-67: a lost file of other nodes' rows was not listed

**How it showed.** A depot lost a whole file, or a record of its log, with rows that a tablet had delivered and that no other depot had yet. It mended from another depot, and listed nothing. The tablet would have brought the rows back
by repair. But it had been wiped meanwhile, so they were gone with no word.

**Cause.** The rows' items were lost with them. All that was left was a run of places with no item, and a merge leaves such places by right, where its sender had overwritten a write.
A node's own commits wrote a removal for each place that they left empty (STORE-11), and merges did not. If the head was lost too, nothing was left at all. So the salvage looked only at the node's own lanes.

**Fix.** It treats all lanes alike. A merge writes those removals too, and `rows/OWN-HEADS` has every head of the node, whoever the writer is. A mending node waits for a copy that covers the noted heads of others,
as it did for the readable ones (STORE-50). The entry has the lost places, so it goes when another node has brought them all back.

**Tests.** `a_depot_lists_a_lost_file_of_a_tablets_rows_that_its_copy_lacks`, `a_tablets_rows_that_were_lost_with_their_head_are_listed_until_they_are_back`, `nothing_is_listed_for_places_that_a_merge_has_left_empty`.

**Cost.** A merge writes up to 8,192 removals while it holds the commit lock, and one small write with no sync for each head. The note takes 29 bytes for each head on disk, and about twice that in memory.
A loss of unknown rows can be listed that is none, if the copy lacks empty places that were beyond that limit, or whose removals a compaction has dropped.

**Reproduced for 0.6.0**, with 9,000 overwritten writes: `unmarked_places_that_a_merge_has_left_empty_are_listed_only_until_their_writer_is_back`. No row is lost, and the entry goes at the next sync with their writer.
A higher limit would only move it, since a compaction drops the removals. It is then [what no node can tell](../listed-losses.md).

[A second attempt at each proof](../limits-that-stand.md) took that back for the limit of 8,192.

**The limit went in 0.7.0.** A removal in a bucket has 20 unused bytes. A merge now writes one removal for each word of 64 places that it has touched, and those bytes name the word's empty places
and the run of empty words before it (`EmptyPlaces` in `store/src/write/positions.rs`). So the work goes by the items that it brings, whatever a head claims.

| option (the first three only reasoned about) | outcome |
| --- | --- |
| Ranges under keys of their own | They would outlive an item that a repair puts there and damage takes, and need clearing when a scope goes. |
| A survey after such a merge | It scans whole lanes and syncs two files, in the main job, and a kill can come before it. |
| One mark for the merge's whole span, judged by sequence numbers | Compactions blur those. |
| A remark on a removal | **Chosen.** It lies among the items that it speaks of, and goes when they are compacted, as the removals did. |

The tests are `nothing_is_listed_however_many_places_a_merge_has_left_empty` and `a_loss_is_listed_between_merges_that_have_left_many_places_empty`.
A place whose removal a compaction has dropped can still be listed, as before. So can those that 0.6.0 left unmarked.
