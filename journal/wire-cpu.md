# What a tablet spends outside the merge

**Problem.** A weak tablet is bound by its CPU ([the profile](where-the-time-goes.md)). Over a third of that goes before or beside the merge. The aim was to halve that part, and **it is missed**.

| at full size, until visible, on two tablets | % of the CPU |
| --- | --- |
| Decoding | 10 to 15 |
| Reading its own week, of which RocksDB's loose rows are three quarters | 7 to 8 |
| Encoding that | 3 to 5 |
| Checking items, encoding them as documents, and sorting those | 3 to 4 |
| Spilling them, and reading them back | 3 to 4 |
| QUIC, sessions and wake-ups | 2 to 3 |

**Passes.** We looked for repeated work first, and found little. A frame is hashed and written to its file as 13 bytes a row. An item is decoded once, unless it waits for two minutes.
It is assembled as cells, encoded as a record, copied into the sorter, copied into a run, and decoded by the merge. No pass but the first costs over 1.5%.

## Decoding the same bytes

The method: one tablet's week of 99,395 items, in chunks of 32,768. Instructions are callgrind's. Times are the CPU of the old and the new program while they share one core, since single runs differed by half.

An item takes 77 binary choices and 5.5 even ones. We had guessed that it waits for each choice in turn, or for mispredicted branches. It took 9,246 instructions, at nearly three a cycle, so their number was the cost.

| change | instructions an item | µs |
| --- | --- | --- |
| Before | 9,246 | 1.50; 1.60 |
| The coder and the walk, below | 7,198 | |
| And values that are built with copies of a fixed size, and a varint without a loop | 6,709 | 1.20; 1.29 |

In chunks of 4,096 it went from 1.69 and 2.02 µs to 1.40 and 1.70. Encoding gained 4%. The changes to the coder and the walk were measured only together:

- A turn that a tree does not have is given the odds 0. It then takes no room and learns nothing, so the walk down needs no test.
- A choice that the walk branches on anyway is decoded by that branch. Only bits of numbers are selected.
- Learning is one multiplication, from tables. Refilling calls nothing, so the coder's state stays in registers.
- A word is copied with its space as 16 bytes. The walk holds its table and column instead of finding them again for each cell.

The chunks are the same byte for byte. Both decoders also gave the same items and verdicts for 5,300 damaged chunks.

## Reading the week

Items were read 16,384 at a time. A week's loose rows then lie too far apart for a cursor, and each is looked up. Now a scan takes up to 65,536, or 12 MB.

| µs an item, best of three | 16,384 | 32,768 | 65,536 |
| --- | --- | --- | --- |
| A week of 336,000 items in four lanes | 5.2 | 4.3 | 2.7 |
| 79,000 items among a million rows | 2.8 | 2.5 | 2.4 |
| 334,000 items in the short lanes of periods | 2.3 | 2.2 | 2.3 |

It costs each encoding thread up to 10 MB more.

## One encoding for mates and depot

Mates got a chunk at a time, because their link is near, and the depot got a large step. So a week was encoded twice. [The idea was](where-the-time-goes.md#hotspots) to give the depot the mates' steps.
That would cost it a tenth more bytes and items, and [small merges are dearer](steps.md). We did the opposite: mates get the large steps while the tablet is uploading over a good link. The upload follows what they took before it began.

**Wrong guess: that this was why weak tablets are slower with a hotspot.** The lab makes a tablet weak by stopping it, which lengthens the hotspot's round trip beyond 50 ms. So in its logs mates and depot took the same steps already.
Four weak tablets with 210,000 rows each took 24.9 µs a row with a hotspot before this page's changes, 22.4 to 24.3 after them, and 20.3 after them without one. **So a hotspot is still dearer there.**
Its profile showed no cost of the pool, and nothing else that explains the gap. In one run of three a tablet read a second backlog for the depot, though only one copy of each week went up. That was not traced.

## Steps read rows to count them

Before each step, to each peer, a backlog asks [whether most of it has been replaced](steps.md#steps-that-were-mostly-waste). It counted the live items by their fingerprint, which reads up to 255 rows at each end of each lane.
That was 0.7% of a tablet with three mates, by the profile, and grows with the mates and the lanes. It now counts keys.

## Bytes

None were saved. A whole week took 12.8 bytes a row up the link, and 13.9 with ageing, in one run each. Models do not begin again at each lane. But a period's lane has only some of a writer's transactions,
and chunks took 10.8 bytes an item against 10.2. We take the other half to be heads, since each step has a signed one for each lane. Both would need a new level of the protocol.

## What lost

- **Fetching both children's odds before a choice is known**: 1.196 µs against 1.188.
- **Ranks by number in the encoder,** so that two values change places without hashing: 2.99 µs before, and 3.05 after.
- **A second encoding** was reasoned, and not built. Choices among 16 symbols would replace 52 of the 77 by about 17 that cost twice as much: a fifth of the walk, or 2% of a tablet. Relays would have to be encoded again for 0.6.0.
- **Decoding only when a merge is due,** so that nothing is spilt, was reasoned too. A batch's conditions are known only once it is decoded, and decoding twice costs six times what spilling does.
