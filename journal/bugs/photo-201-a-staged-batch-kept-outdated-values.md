# PHOTO-201: a staged batch kept the files of values that were overwritten or deleted

**How it showed.** Two of 13 large fault runs failed `PhotosFreed` (seeds 1100006 and 1100013). The hash of each file was in a batch that was still staged, from just before a tablet's folder was emptied. One depot had 44 such batches.

**Cause.** A batch pinned every ordinary value that its rows refer to, for as long as it was staged. [PHOTO-54](photo-54-unfinished-batch-of-a-lost-tablet.md) and [PHOTO-70](photo-70-unfinished-batch-of-a-restored-tablet.md) had each ended
one kind of batch early. Two kinds were left, and both are reproduced:

- An unfinished batch whose sender is still a member. A mate delivers one of its writes, which is then overwritten. The file stayed for up to 14 days.
- A whole batch that is held back. A write of it passes as an early transaction, and is then overwritten. If the sender is lost, the file stayed for good.

The folders of the two runs were gone, so which kind they met is not proven. The checker counts only values that the node has shown, which fits both. PHOTO-54's fix ends an emptied tablet's unfinished batches, which points to the second.
Four runs of the old binary did not meet the bug (seeds 1100006 to 1100009, 11 nodes, 30 s, seven kinds of fault).

**Options.**

| | |
| --- | --- |
| An unfinished batch pins nothing | Our first guess. It misses the held batch. And a backlog that takes over a week would lose its first values before its last had come. |
| Give up a batch that alone keeps a file | A held batch may be the only copy of a lost tablet's work. |
| Release a value once its write is behind the applied head | Built first, and cheap. But an early transaction comes at another dot, and moves no head of its own lane. |
| **Release it once merging its write would change no value** | That is so if it is behind the head, or if the row has what ended it. The kind of batch no longer matters. |

**Fix.** `sync/src/blobs/outdated.rs`, before each pass of the collector. Three things keep such a batch fit to apply:

- The release is recorded first. Without that, a restart after the row's collection took the write for news, and the held batch waited for bytes that nobody had.
- A value that is absent, and whose write is outdated when the batch arrives, is not asked for. A node that passes a held batch on may have freed it.
- An item with a large value that is behind the head on arrival is left out. To merge it without its bytes would give a thief a reference to a value that it never had.

**Tests.** `a_staged_batch_keeps_only_the_values_whose_writes_have_not_come_from_elsewhere`, `a_held_batch_keeps_no_value_that_came_early_and_is_gone_and_loses_nothing_by_that`, and the case
`absent_tablets_unfinished_batch_keeps_a_deleted_value`. The first two fail without the release, and the second also without the record.

**Cost.** Each staged value has its write's dot and version in memory, about 80 bytes. Each pass of the collector reads the row of each staged value, and so does the arrival of one that is absent. Neither was timed.

**What stays.** A batch keeps a value whose write is still news, even in a deleted row, since that write would be listed. So the fixes of PHOTO-54 and 70 stay. It also keeps one of which its sender has yet to prove that it has the bytes.
