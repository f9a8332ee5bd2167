# PROM-304: a restored depot archives entries that had been ended

**How it showed.** It was found by reading. A depot comes back from a backup, or from a month out of reach, with a value that has since been dismissed, replaced or deleted. The others have dropped that
mark or collected the row, so only a repair or a live set can tell it. If it archives the value first, the stub takes the value's place, all fingerprints agree, and the entry is listed for good.

**Options.**

| | |
| --- | --- |
| Archive only after an audit has found no difference. | The peer of that audit may have missed as much, or hold other scopes. A restored depot with such a peer looks exactly like a fleet that was switched off for a month. And a busy scope is seldom audited. |
| Archive only once every member has answered. | One tablet in a drawer would keep all entries on all of its mates. |
| A node that has had the value and lacks it answers the stub with a mark. | It also lacks a value that was rightly archived, once that stub has gone. The mark would end the entry on a second depot, which is a loss. |
| Judge the stub afterwards, as stale or, once it has been dropped or collected, as *upheld*. | Built first, in `4058ee5c`. It failed twice, as told below. |
| Uphold a stub first, and forget it only once all have acknowledged that. | It would be exact. But it takes a second wait of some weeks, a second write of the row on every node, and a new condition on collection. |
| Never collect a row that has had a stub. | Tablets would grow without end. |
| **Each archiver signs the entry before it writes its stub, and an entry is withdrawn only while all are refuted.** | Chosen. What keeps an entry listed is in the entry's own row and first commit, so whoever has the one has the other. |

**Fix.** A stub has its value's dot, and names the depot's run by a time. A node whose heads cover that dot but not the stub's, and whose row has no trace of the edit, answers with a *stale* stub
(`stale_stubs` in `crdt/src/marks.rs`). That says only that the value had left without this archiver. If it left by another's stub, every node that has forgotten that stub has had it, and so never refutes it.
Depots keep each such fact in a cell of its own, so the order does not matter. A withdrawn entry is kept, because the depot that knows its first archiver may be heard last.

Of two stubs the later replaces the earlier, which then is never answered. That is why we had turned this option down at first. But a stale stub can also say up to when its node has dropped marks, and so refute all later archivers at once.
A collected row has no such time. There two archivers that both missed the end leave the entry listed, which errs on the safe side.

**A wrong guess.** The first version took a row for collected only if the value's dot was behind its writer's horizon. But a value that has been ended is no longer in the tombstone, and so raises none.

**The dropper recorded nothing.** A local commit keeps notes only if a merge has raced with it. So at first only the depots that *heard* of a drop upheld its stubs, and a lone depot upheld none.
After a restore, an entry that nobody had ended was then withdrawn. `entries_that_a_restored_depot_archives_again_stay_listed` failed so once, under load. By reasoning, the surviving depot had dropped
the stub, and the other was lost before its verdict had been sent. `c6e2da87` had such a commit keep its notes.

**The verdict still came too late.** It was written after the drop, and in another lane. A depot that had the entry and the stub, and heard of the drop only with the stale stub, upheld nothing.
So the absence of a record withdrew an entry. Upholding is now gone, with the notes that collections and drops kept for it.

**What no node can know.** If the only full depot had archived a value and its disk was lost, a tablet that has forgotten the stub cannot tell that from an end. The entry is withdrawn, as a repair would have erased it.

**Cost.** A stub has 12 to 23 more bytes, and an entry one more cell for each value. A fact's column is its hash. An archiver is a run and not a commit so that entries share those columns, since a chunk costs its rows times its columns.

**Tests.** `restored_depot_archives_entries_that_had_been_ended`, `depot_does_not_uphold_the_stubs_that_it_drops`, `entry_is_withdrawn_if_the_depot_that_dropped_its_stub_is_lost`,
`ended_entry_is_withdrawn_though_two_restored_depots_archive_it`, and `entries_that_a_restored_depot_archives_again_stay_listed`.
