# A head is no proof of rows

A salvage keeps its heads over the live rows that it has lost, so that repair and not a whole download brings them back. Everything that asked
"has that node this write?" went by heads ([VAULT-1](bugs/vault-1-depots-vouched-for-rows-that-they-had-lost.md)).

**The rule.** A node with a hole in a scope vouches for nothing there. `Snapshot::scopes_with_holes` in `store/src/repair/lacks.rs` is the one test. It is read by the
voucher, which wipes, ageing, drops, first moves and revocations all ask, and by the record of a backup, the statement for `reached_depot()`, the marks of `delivered_through`, and a keeper's
conclusion that a file's row is gone. It goes by the scope and not the lane, since the lost write may be the one that replaced the asker's.

The hard part is when a hole ends, because a lost write and an overwritten one both leave a place with no item. These options were weighed on paper, and only the last was built.

| A place counts as lacking | Why not |
| --- | --- |
| While it is in the row of holes and has no item | That row keeps a hole after its repair, for the live sets. The first update of a repaired row would stop all wipes for good, with no entry left to dismiss. |
| While the `incomplete` entry stands | The damaged node takes the entry off once it has its own rows back. A second depot that took its heads then vouches before its own repair. `depot_that_took_a_hole_vouches_for_nothing_until_its_own_repair` shows that window. |
| Only for an asker that has an item there | It is exact and needs no end. But the voucher would have to list up to 100,000 ranges, and nodes of 0.7.0 could not pass it on. |
| Until a node that had the write closes the hole in the row of holes | A wrong local record would then make live sets erase rows. No decision about vouching should be able to do that. |
| **While the entry stands undismissed, or a member says that it has the write back** | Chosen. |

So a salvaged node reports which holes have items, before it shortens the entry. Each node remembers which holes it has had items at, and a depot
reports those that it has since seen overwritten, for depots that join later. A node that is restored to before its repair finds its own report, and lists the loss again.

**A hole that nobody can fill ends when the operator dismisses its entry.** The manual asked for that already. No time limit would do, since a tablet with the only copy can be away for any time.
A report ends when its node is revoked.

**Cost.** A fleet that has never had a loss pays one look at a count. One that has had a loss reads the list for each page of a question and each answer to a probe, and reviews its holes
at most every 2 s and for at most a fiftieth of the time. That was not timed. An entry that names no places makes every hole count again until it is dismissed.
