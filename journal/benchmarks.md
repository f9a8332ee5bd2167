# Benchmarks that cannot flatter us

We write both the product and its yardstick, so each choice below could have bought a better figure without a better Siding.
These were reasoned, not measured, unless a number is given.

## What a changed row is

With Zipf keys, many of a week's updates hit a row that was already changed, and a store of states sends that row once. Counting
*writes* would lower the bytes for each row with no work of ours. So a week is 300,000 different rows, and the repeats come on top.

Popular rows are scattered through history by a multiplicative shuffle. In life they would mostly be recent, which is kinder to
caches and to delta-coded row ids.

## What stops the clock

| option | against it |
| --- | --- |
| `siding.wait_for_sync`, or equal fingerprints | The node's own word. |
| Repeat the whole check until it passes | It takes seconds, so it blurs the time and loads the node. |
| Poll for each stream's last row | A node could show those early and the rest late. |
| **Poll for the last rows, take a snapshot at once, and check every changed row in that snapshot** | Chosen. |

## Knowing the right answer

Comparing the two nodes with each other would pass if both lost the same write. Keeping all 40M rows in the benchmark would take
gigabytes. So starting rows are computed from the seed on demand, and only changes are recorded.

The record must know which of two writes to a cell is later, without asking a node. Crews that work at the same time keep to
different rows; crews on different nodes that share rows work one after the other. That leaves out races of a few milliseconds between
nodes, which the property tests of `sync` cover. A test runs the same workload on PostgreSQL, which must agree with the record.

Over several machines, a week of 75 tablets would be gigabytes of record to pass around. But a table's checksum is a sum of row
hashes, so each host passes only what its crews added to each sum. Every row is then read in the snapshot that stopped the clock. The
price is that a wrong answer names only its table.

## 100,000 past writers

A writer is one run of one node. Forging heads through the store would be quick, but would measure a state that no fleet can reach,
and would tie the benchmark to one version's format. `idle` really restarts nodes that many times.

## The link

The emulator is a user-space UDP relay, because it must work without privileges and on kernels with no netem. It drops packets over
1,472 bytes, since loopback would otherwise reward a path MTU that no radio has. A lost packet still takes its time on the wire and
is counted. Packets that a full queue refuses are counted apart, so that a sender that floods the link shows. Delivery is up to a
millisecond late, which is the timer's grain. IP and UDP headers are not counted; they would add 2% to full packets.

## What is left out

- All nodes share one machine's disk and page cache. A tablet's reads are warmer than a real tablet's would be.
- `fleet` counts rows, not bytes, for what a depot receives, and takes the depot's word for them.
