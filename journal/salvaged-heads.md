# Which heads a salvage keeps, and what a collected row leaves

## A head over a hole

A salvage kept every readable head, also where the cells below it were lost. Peers send nothing that a head covers, and repair believes a node with the same heads. So a lost delete kept its row
alive until a repair, and after a collection the repair spread the row instead ([STORE-163](bugs/store-163-a-sync-brings-rows-whose-deletes-were-lost.md), [STORE-200](bugs/store-200-repair-spread-a-row-whose-delete-was-lost.md)).
Where heads were left out, a mate waited for an operator ([STORE-40](bugs/store-40-mending-from-a-restored-depot.md)).

| option | outcome |
| --- | --- |
| Hold back roots that come without values | The earlier fix. It needed `rows/OWN-HEADS`, and missed every row whose values could be read. Deleted. |
| Refuse logins until every scope has been synced | Not built. A stale peer would vouch for the row, and a crew that salvages offline would be locked out for a week. |
| No head covers any hole | Reasoned, and narrowed. One bad block in an imported table would give all of its lane, perhaps 40 million rows, new places, and send them to every tablet. |
| No head covers a hole if a delete or a head may be lost | **Chosen** (`store/src/repair/kept_heads.rs`). |

Deletes are stored apart from live rows, so the gaps tell whether one may be lost. Holes of live rows stay as they were: live sets spare them, and repair fills them.
A lane with a hole goes back to its newest readable head before that. Four things had to come with it.

- **Heads that depend on a place which is given up go back too.** A salvage used to strip such dependencies from its own heads, which let a peer show one half of a transaction. That code is gone.
- **The new database inherits `rows/COLLECTED`**, and any merge deletes anew a row that it names. Otherwise a stale peer's batch brings back what was collected in the lane. Updates that come with such a row for the first time stay listed.
- **The node releases its own places**, by a statement in the membership that proves whose writer it is. A tablet's allowance of statements bounds those. The only depot does not, since its tablets may bring every half.
- **`siding salvage` marks the folder as old**, so the node catches up with each peer that answers before it takes logins.

A damaged log makes every key doubtful, and an overwritten place looks like a hole. Nearly every lane would then go back to nothing. But a log or a flushed file has one stretch of time, so the heads from before it are sound.

### What the simulation found

`simulation/salvaging.rs` spoils a log or deletes a table about five times in a run, and salvages with a copy or without. The first form of the rule passed all tests of the store and 57 cases, and failed these of 400 seeds.

| seed | cause | change |
| --- | --- | --- |
| 90 | Cells under new places had lost their dependencies in scopes that the node lacks, so a peer showed half a transaction. | The salvage's commit inherits them. If the head that had them is unreadable, a loss is listed. |
| 204 | "The heads from before a lost write are sound" was a wrong guess: a row from before it was gone in every form, probably because a later write had replaced its pack. | An item whose row cannot be read at all is a hole at any age. |
| 230 | A moved row's delete kept its place, and its link got a new one. The merge discards cells that come before their proof. | Such a row is announced whole. |
| 6, later | That left the row's items in the commit too, and a small commit merges its changes one by one. A depot saw the row leave the global scope before its link, and parked it in the depots' scope. | Such a row is announced only whole. |
| 344 | A delete was collected before other nodes had it, and its only head was then lost. A live set removed the row from a peer, and it came back there before it was deleted anew. | None. It takes a collection that overlooked members, and a loss is listed. |
| 240 | Two late writes, in two scopes, of a collected row that had left the global scope. A tablet lists one as `update_delete`, and the depot as a lost update. | None here. Both list the value. |

Seeds 1000 to 1199 then passed, with 257 lost deletes between them.

A trial between two damaged depots at first kept its heads, since under new places the other depot could not tell that the trial has what it has lost itself. It now [follows the same rule](listed-losses.md).

## The updates of a collected row

Whether a late update lost to the delete or to another update, or was seen by the delete after all, depends on cells that collection removed ([KNOWN-6](bugs/known-6-seen-update-listed.md), [PROM-70](bugs/prom-70-late-update-listed-without-key-or-beaten.md)).

| option | outcome |
| --- | --- |
| Keep each column's version, and erase a late write that is not above it | It was right until [lost updates](../docs/lost-updates.md) were listed. It would now erase a value that nobody has seen. |
| Keep the erased updates and marks, and announce those that bear on the late write | **Chosen** (`store/src/gc/last_writes.rs`). The merge rule then gives what it gave before the collection. |
| Keep them for good | A table with steady updates and deletes would grow without end. They expire after 12 to 13 periods of 32 days. |

Only full depots keep them, and only for rows that were updated. Without a record the value is still listed, as `update_delete`. No stored or sent format changed, and the size on disk has not been measured.
