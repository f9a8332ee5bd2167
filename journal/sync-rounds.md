# One rule for publishing, and one way to recover

The starting design had five rules against torn transactions (whole batches, resume only if covered, wait for other scopes, publish together,
new writers) and a list of further traps. Each could have been its own mechanism, and the bugs would have lived where they met. The options
below were reasoned about, and only the chosen ones built.

## Pieces

| option | against it |
| --- | --- |
| One staging area for each peer, which a later transfer adopts if its snapshot covers the old one | Adoption moves the conditions of a finished batch, cannot use another peer's rows, and puts safety in the cover check. |
| **A batch's manifest is its condition, and any set of pieces that meets all of its members' conditions may be published** | Chosen. |

A broken transfer is then just a piece whose condition is not met. Resuming, resuming from another depot, and holding back are one piece of code,
`readiness.rs`. The sender's check that it covers a staged piece only saves time: with that check removed, no simulated run shows a torn
transaction.

## Who decides what is sent

| option | against it |
| --- | --- |
| The sender always offers and the receiver asks | Half a round trip to a whole one on every transfer, for the sake of the rare case of two senders. |
| A comparison for each direction | The second direction ends at 3.5 round trips with the handshake, and the target is 3. |
| One comparison; both send at once; a receiver may say stop (built first, last at `c5b1723`) | A stop is all or nothing, and comes several chunks late. |
| **One comparison; both send at once, but a large batch is offered first if both nodes have other peers** | Chosen. [mesh.md](mesh.md) has the figures. |

A lost race, changed rights, lost pieces and lazy partners could each have had messages to rewind the sender. Instead each opens a new round,
which is the code that every connection runs anyway. It costs a comparison, and the frames of the other direction that were on their way.

## Guesses

Descent over 100,000 heads takes about five turns. Nearly always the heads that differ are among the few that one side changed last, so the
opener sends 32 of those and a fingerprint of the rest. In the tests, with 20,000 past writers, nodes that agree settle in under 1,000 bytes; one
row crosses in 2 to 4 flights and under 2,000 bytes; a head that nobody guesses is found in under 4,000 bytes.

## How much to publish at once

At first all ready pieces went as one publication, which is the least work for the store. In `week-end` with 20 tablets that made one of 19
tablets' weeks, which took 20 s, and no tablet was sent its mates' work meanwhile. A backlog now goes in portions of about a million rows, with
the scopes taking turns (`sync/src/apply/scheduler.rs`). The size is a guess.

## Can the simulation fail?

It passed at its first run, which proved nothing. So rules were removed one at a time, and the 48 seeds that CI runs were run again:

| removed | seeds that fail |
| --- | --- |
| needs in other scopes | 48 |
| a piece's own manifest as a condition | 48 |
| gaps between spans count | 38 |
| an answer waits for the batches that it names | 32 |
| a new scope meets the needs of what is published | 14 |
| a scope is dropped only once delivered | 8 |
| the cache gives no chunk of a newer snapshot | 5 |
| pieces are thrown away when a scope is dropped | 4 |
| a piece on disk keeps its predecessor's heads | 3 |
| a piece in memory waits for its predecessor | 1 |
| the sender's cover check | 0, as above; `transfers.rs` has a test for it |

## Bugs

The first three that the simulation found left a node stuck, which is the commonest complaint about other systems too.

- **A stale offer of scopes blocked a good one** (4 seeds in 1,500). A node's rights grew and shrank again, and a held piece still offered the
  wider scopes. Gaining them made more needs count, which shut out the depot's batch. Such pieces are now discarded, and offers are also tried singly.
- **A release could have nothing to release** (2 seeds in 4,000). A broken piece from a restored node had the very positions that were awaited, and
  could never be completed. Only pieces that could be published now count as meeting a need.
- **The offer of an empty scope was lost** (2 seeds in 9,000). The scope could not be gained yet, but the batch had no rows there, so it was published
  without it, and later batches did not repeat the offer. Such a batch now waits like any other.

After those fixes, seeds 0 to 45,399 were run, and one failed:

- **An edit was lost** (seed 32,561). A tablet had lost a row that had moved, and with it the links between its fragments. A second tablet handed
  it a scope with an edit of that row. The check against invented moves believed only the first fragment and threw the edit away, and the second
  tablet then dropped the only copy. All fragments of a row that is not placed here are now believed. The long run has not been repeated since.
  The weakness behind it was that a scope was dropped when a peer's *heads* covered it. The items are now compared first (`hand_over.rs`).
  Sending them all would cost as much as a first copy, and repair's descent would show the dropper a scope that it may no longer read, and
  stop at the same first 30,000 differences each time. Those two were only reasoned about.

Found by reading, since the simulation has one thread and these need two, or a rare order:

- A node that heard of its new rights between proposing scopes and getting the counter-proposal kept the narrower scopes for ever.
- A piece that was claimed for publishing while still arriving skipped frames, and would have had a hole if that publish was called off.
- A job from before a scope was dropped could put its chunk in the cache afterwards.
- A batch that was shown before its last frame had come kept its session from opening a new round.
- Dropping a scope waited for the peer to show the *newest* state, which under steady writes it never does.

## On running nodes

One run each, on a shared and busy machine without pinning, with a 4M-row depot and a 400,000-row tablet. docs/benchmarks.md has the full sizes.

| scenario | result |
| --- | --- |
| `return`, 300,000 rows up and 100,000 down, `poor` | 8.98 s against a link floor of 7.17 s; 14.9 bytes a row |
| the same earlier, with chunks of at most 16,384 (and a busier machine) | 10.48 s against 7.57 s; 15.7 bytes a row |
| that earlier version on `awful`, and on `flapping` | 44.2 s against 38.9 s; 12.9 s, and 1.05 times the bytes of `poor` |
| `repair`, 1,000 rows | 351 KB |
| `idle`, one row, 200 past writers | 2.66 round trips and 7.2 KB, handshake included |
| `enrol`, 400,000 rows on 2 cores | 4.3 s; 15.5 bytes a row |

In `enrol` the receiver is the limit: one thread decodes a peer's frames and sorts their items, at about 200,000 rows a second, and the merge
starts only after the last. Decoding frames side by side would be the next step.

## A stopped sender started again

This was before offers replaced the stop. A tablet with two depots sometimes downloaded nearly everything twice, but only on a starved machine. We first blamed frames waiting in QUIC's
buffer, and then a stop that came too late; the first was real and not the whole of it. Logging each batch as it began showed the rest: the stop
worked, and then the same depot began the same batch again, up to three times, at about 600 kB each. A sender that had been stopped counted as
idle, so it opened a new round for reasons of its own. It now leaves that to the receiver. Under the same load the test went from 13 failures in
48 runs to none in 47.

## A transaction of thousands of scopes

**Problem.** Each head of a transaction needed all of the others. With 3,000 scopes that is 9 million needs, made under the commit lock and sent
to every depot, and each later commit in one of those scopes carried 3,000.

- *Storing each set once*, under its hash, needs new formats on the disk and the wire, and a way to collect sets. Reasoned about only.
- *A ring*, each head needing the next, breaks at any node that lacks a scope in the middle.
- **A hub.** Every node holds the global scope, so above 128 scopes its head needs all of the others and they need only it. Nothing but
  `placer.rs` knows. Such a transaction is always written by the large publishes' writer, so small commits never carry the hub's needs.

**What it costs.** A tablet that has heard of such a transaction is held back at a depot that lacks it, even if none of its own scopes was
written, just as if the transaction had written to an unscoped table.

**Wide merges** were given the hub too at first. With the limit set to one scope, the simulation then showed tablets held back by forwarding that
a depot had lost. Each head of a wide merge now names only the sources and links of its own rows.
