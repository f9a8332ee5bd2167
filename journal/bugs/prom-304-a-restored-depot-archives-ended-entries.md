# PROM-304: a restored depot archives entries that had been ended

**How it showed.** It was found by reading. A depot comes back from a backup, or from a month out of reach, with a value that has since been dismissed, replaced or deleted. The others have dropped that
mark or collected the row, so only a repair or a live set can tell it. If it archives the value first, the stub takes the value's place, all fingerprints agree, and the entry is listed for good.

**Options.**

| | |
| --- | --- |
| Archive only after an audit has found no difference. | The peer of that audit may have missed as much, or hold other scopes. A restored depot with such a peer looks exactly like a fleet that was switched off for a month. And a busy scope is seldom audited. |
| Archive only once every member has answered. | One tablet in a drawer would keep all entries on all of its mates. |
| A node that has had the value and lacks it answers the stub with a mark. | It also lacks a value that was rightly archived, once that stub has gone. The mark would end the entry on a second depot, which is a loss. |
| One claim in the archive for each archiver, which it takes back when its stub is refuted. | Of two stubs the later replaces the earlier, which then is never judged. |
| **Judge the stub afterwards, and keep both verdicts in the archive.** | Chosen. Nothing waits, and no message is new. |

**Fix.** A stub has its value's dot. A node whose heads cover that dot, and whose row has no trace of the edit, answers with a *stale* stub (`stale_stubs` in `crdt/src/marks.rs`). That says only that the value had left before.
A stub that is dropped or collected without having become stale is *upheld*, since both wait for every member. Depots write either verdict into the entry as a cell that is only ever set, so the order does not matter.
An entry is withdrawn while it is stale and not upheld. It is kept, because the depot that upheld it may be heard last.

**A wrong guess.** The first version took a row for collected only if the value's dot was behind its writer's horizon. But a value that has been ended is no longer in the tombstone, and so raises none.

**The dropper recorded nothing.** A local commit keeps notes only if a merge has raced with it. So at first only the depots that *heard* of a drop upheld its stubs, and a lone depot upheld none.
After a restore, an entry that nobody had ended was then withdrawn. `entries_that_a_restored_depot_archives_again_stay_listed` failed so once, under load. By reasoning, the surviving depot had dropped
the stub, and the other was lost before its verdict had been sent. A commit that drops marks now keeps its notes.

**What no node can know.** If the only full depot had archived a value and its disk was lost, a tablet that has forgotten the stub cannot tell that from an end. The entry is withdrawn, as a repair would have erased it.
The same holds if its only copy, a backup or a new depot, was made between the drop and the reading of that note, which is usually a few seconds later.

**Cost.** A stub has 4 to 15 more bytes, and a depot writes one more cell for each archived value, when its stub goes. A collection now keeps notes.

**Tests.** `restored_depot_archives_entries_that_had_been_ended`, `depot_does_not_uphold_the_stubs_that_it_drops`, and `entries_that_a_restored_depot_archives_again_stay_listed`.
