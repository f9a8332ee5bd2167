# Listing the values that lose

Until 0.4.0 a column kept its latest write, and an acknowledged value could vanish without a trace ([DEFAULT-3](bugs/default-3-an-overwritten-value-leaves-no-trace.md),
[DEFAULT-4](bugs/default-4-a-verdict-that-nobody-gave.md)). [The manual](../docs/lost-updates.md) says what is listed now.

The difficulty is to tell a value that was replaced from one that was never seen. There is no log, a relay passes on only what it still has, and all nodes must come to one list.

## The options

| | why not |
| --- | --- |
| The node that merges records what it overwrites. | That depends on the order of delivery, so nodes differ. Judging by both sides' heads invented 1,102 entries in a model with 49,472 lost values. |
| A vector clock in each cell. | Every start of a node makes new writers, and each update would carry them all. |
| A slot in each column for each author, with marks that name the time of what they replace. | It was exact in the same model. But an author whose slot holds a lost value needs a second slot, exact times cost over 2 bytes a row, and cheaper ones depend on heads, which moves and strict mode upset. |
| **Numbered edits and ranges.** | Chosen. |

Each run of a node numbers its updates of one column of one row. An update has a range of those numbers, and ends its author's edits within it. A *mark* is such a range with no
value, for another author's edits. A cell stays unless another's range contains its own. That is a join, so neither order nor relays matter. Most ranges are 1..1 and cost next to nothing
on the link, and neighbouring marks fuse.

The winner is still chosen by a join of its own, so no mark, right or forged, can change what a query shows. Edits are a trailer of a record and of a chunk. So old rows keep their bytes,
hashes and signatures, and the upgrade rewrites none.

## Keeping rows small

**Marks.** Collecting them like tombstones would put the lost cells into every live set. Instead a depot writes one cell that has all nodes drop a row's marks of over 30 days, once it has 16.
Fingerprints then still agree. A node that was away for longer keeps replaced values until repair erases them.

**Entries.** If only tablets dropped old entries, their fingerprints would differ from their depots'. So a depot copies an entry to a table of the depots' scope, and ends it everywhere.
Those are two commits, or a tablet's rows would depend on that scope. A restored depot can therefore hear of the end alone, and it then archives the value from its own row.

## What went wrong

- A moved row's old fragment keeps its values, so dropping the marks in its new scope revived them there, and a tablet listed more than its depot. A depot now marks those anew, and forwards an erasure where a mark would be dropped.
- A strict transaction that is refused gives its number back. When `siding.settle` committed it after all, its repeat ended a later change with that number. A change now outranks a repeat.
- A peer could not fetch a large value that only a losing cell referred to.
- Values were listed although they had been ended: [of collected rows](bugs/sync-321-a-collected-row-lists-ended-values.md), [beside a transaction that went ahead](bugs/sync-322-a-settled-transaction-without-its-mark.md)
  and [in the archive](bugs/prom-302-archived-entry-outlasts-its-replacement.md), [twice](bugs/prom-304-a-restored-depot-archives-ended-entries.md), and [from a late parcel](bugs/prom-310-a-late-parcel-lists-a-replaced-value.md).
- A mark was dropped [before an urgent edit's original had come](bugs/prom-311-a-late-backlog-lists-a-replaced-value.md).
- After a copy, a drop saw a row without its losing cells, and so left its entries.

## Checks

The store's test compares the list with vector clocks, through moves, conversions, deletes, clones, restores and wrong clocks. Every update of the simulation is an edit, and its ledger works out
the list from what each writer was shown. The fault run does the same from its clients' record.

They excuse transactions of one node that overlap in strict mode, extra entries of a moved row that has dropped marks, and writes that went with a folder.

## Cost

These compare 0.3.0 with `3fd06fb8`, which also has the history and the new moves. Both ran at once on three cores of a busy machine, so CPU differences of under 10% are within the noise. Nothing ran at full size.

| | 0.3.0 | now |
| --- | --- | --- |
| `return --scale 0.1 --table-scale 0.02`: bytes for each row | 18.77, 18.84, 18.75 | 18.97, 19.04, 19.02 |
| its CPU | 1.45, 1.43, 1.60 s | 1.54, 1.63, 1.70 s |
| `replay --scale 0.02 --uploads 40`: CPU until quiet | 9.16, 10.26, 10.32 s | 9.24, 10.59, 11.16 s |
| what it adds on disk | 18.1 MB | 19.5 MB |

Those begin with rows that have no marks. In the case `ten_weeks_of_seven_mates`, seven tablets update four columns of the same popular rows, a quarter of their updates lose, and nobody dismisses any. One run each:

| week | bytes | the depot's CPU | a tablet's CPU | entries on a tablet |
| --- | --- | --- | --- | --- |
| 1 | +2% | 1.96 to 2.02 s | 0.65 to 0.62 s | 4,188 |
| 3 | +5% | 1.88 to 2.40 s | 0.58 to 0.74 s | 12,224 |
| 5 | +6% | 1.68 to 2.83 s | 0.55 to 0.83 s | 20,311 |
| 7 | +9% | 2.10 to 3.82 s | 0.68 to 1.14 s | 20,343 |
| 10 | +11% | 2.23 to 4.20 s | 0.64 to 1.30 s | 20,295 |

**That misses the aim of under 10%, by far in CPU.** The CPU levels off in the sixth week, when archiving begins.

## What is left

- Lost values and marks lie in their row's record. So each merge and each item that is sent decodes them all, and compaction copies them. The depot's profile is flat: 10% is decoding, and 12% LZ4 and copying.
  The cure is to store them under keys of their own, which was not tried.
- Archiving rewrites each row with an old entry on every node, and inserts a row for each entry on depots.

## A chunk without its trailer

The edits were at first an optional trailer with nothing to announce it, so a chunk that was cut exactly there decoded without them. `a_damaged_chunk_does_not_panic` cuts at random places, and met that in one run of seven.
A bit that was always set in the first lane now says that there is no trailer. That costs no byte, and the chunks that earlier releases have staged read as before.
