# Moving large values

## The problem

At `f01b2e4` a value travelled inside its batch's frames. One of 5 MB on a link that was up for 20 s at a time never arrived, since a frame that
broke off was lost. A defect waited for every photograph that was taken after it, and every tablet of the region downloaded them all. Now that a large
cell holds only a length and a hash, something has to move the bytes. [docs/attachments.md](../docs/attachments.md) says how that looks to a user.

## Decisions

Unless a figure is given, the options that lost were only reasoned about.

**The receiver pulls.** The sender could have pushed each value after its batch. But only the receiver knows what it has from an earlier connection or
another peer, and what a query is waiting for. With pulling, one protocol serves batches, strict commits, queries, the background and repair, and the
sender keeps no state for a transfer. It costs a round trip before the first value of a batch.

**The window is the receiver's, and is measured from the reads.** QUIC's send buffer takes 2 MB, which is 3 s of a `poor` link, and what it has cannot be
taken back. The rows' lane estimates what is unsent from the bytes on the wire, but that count includes headers and retransmissions, so over a long transfer
the buffer fills all the same. Asking for four times the rate times the shortest round trip needs nothing from the transport, and works inside a WebSocket too.
Four, because on a lossy link nearly every round trip has a loss that stalls the stream behind it.

**A batch keeps its snapshot until it is acknowledged.** Otherwise a value that is rewritten faster than it can be sent would be gone each time that it is
asked for, and all of that node's sync would stop. Letting a later batch cancel the wait for an overwritten value would also cover a broken connection, but it
means searching each batch for cells that beat those of the waiting ones. For that rare case the rows are sent again.

**No batch counts on another peer's that lacks values.** Rows are normally fetched once, by trimming one peer's offer of what another's has. A tablet could then
carry its mates' rows, add a reference that it never honours, and stop them all. So these rows may come twice. Their values still come once.

**Custody is the default.** The first design had a record for each attachment that must be kept, written with the commit. But a value can become an attachment
later, a depot can be given a limit, and a restore or a salvage can lose records. So it is the other way round: whatever is on the disk of a node that is no
keeper must stay, unless a record says that this very write is safe. Records can then be written late and in batches, and losing one costs only an offer.

**Receipts are signed, and name the write.** A tablet behind a regional depot never talks to a keeper, and must not let go on a neighbour's word. The version
is there because a row can get the same bytes twice, and a keeper may free them in between. Keepers store nothing about custody. They could have tracked which
other keepers have each blob, but that is a record for each of millions of photographs.

**The second receipt is asked for only when room is needed.** In a fleet with one depot and no backup it never comes, and a tablet would otherwise offer all that it
had ever written at every connection.

**Finding and fetching are two steps.** If a question made a node fetch, a tablet with two depots and a mate would have all three download the photograph. The
question spreads as a tree, with an id, so that no two nodes wait for each other and "nobody has it" is known in a round trip or two.

**A hash proves nothing.** Blobs belong to rows, which stops a tablet from naming another row's photograph. One way was left: a row that has moved out of a scope
can still be written there, so a tablet that had learnt the hash of a later value could refer to it in its own scope. Hence an attachment goes only to the scope
where the row lives, and whoever refers to an ordinary value that they could not have read must supply a slice of it.

**An attachment without a row has a keep file.** Custody by default needs a row. Once the scope was dropped, only a record in the database kept the bytes, and
damage could take that record. So the record is also written to a file in `blobs/kept/` before the scope goes, and the collector heeds the file's mere existence.

**A salvage keeps every blob that has no row,** with an empty keep file, unless it has a peer's copy of everything. The row may be on a depot and never come back, if its
scope was taken meanwhile, or come back only after the collector's turn. Nothing is known of the write, so the blob is offered under the least version, and a keeper
that has no such row releases it. That keeper may only be behind, which is why the salvage's own copy stays. Waiting for the row instead would keep garbage for ever.

**The list of losses stays on every node, and decides nothing.** In the depots' own scope no tablet could forge or read it, but a tablet could then not list the lost
attachments of its own rows. In the row's scope it would have to follow the row's moves, and the tablets of that scope could still lie. A test shows that a faked or
hidden entry costs no bytes. An entry under a wrong name could never be taken back, and is now ignored.

**A damaged ordinary value still holds up its node,** which now says so. Turning its reference into an attachment would let the rest through, but only a `bytea` that
no index or check reads can be one. A receiver that applied the batch without the value would break the promise that a row is never shown without it.

## What went wrong

- **The chunk cache.** The simulation found this in 7 of its first 78 seeds. A cached chunk may have cells that have since been overwritten, which was harmless until
  the receiver began to wait for their values. Such chunks are no longer cached. The first guess was that two stale batches had made an honest peer look like a liar.
  That can happen too, and is guarded against, but it explained only one other seed.
- **A full disk looked as if it had been emptied.** A batch that did not fit gave its values back a moment after the free space was noted, so the node saw room and
  asked again, for ever. An existing test of full disks caught it. The values are now freed first.
- **The least recently used was not.** A use could be noted before the blob's arrival was, and was then lost.
- **Silent connections.** They are kept for ten minutes, and a peer on one still counted as able to supply a blob. A query then waited 30 s where it should have failed at once.

## Measurements

[docs/benchmarks.md](benchmark-runs.md#photographs) has the scenarios, which met their targets with the first design, so no other was built.

A new depot copied 5,000 values of 40 kB over loopback in 10.6 s when each file was synced before the next slice was read, and in 6.7 s with eight synced side
by side. With the values inside the rows, at `94e6311`, it took 8.9 s, and the sender peaked at 478 MB against 71 MB now. Each is one run at a load of over 80,
so only the memory says much. 50,000 attachments of 2 kB took 50 s: a file for each is the cost there.

## Do the tests catch a broken node?

Each rule was switched off in turn, and the exchange's tests and 78 seeds of the simulation were run.

| without | tests that failed | seeds that failed |
| --- | --- | --- |
| waiting for ordinary values | 3 | 78 |
| the second receipt | 3 | 33 |
| the check of scopes | 1 | 70 |
| custody of what a scan finds | 1 | 8 |
| keeping attachments when a scope is dropped | 1 | 0 |
| the proof of possession | 1 | 0 |
| keeping a batch's snapshot | 1 | 0 |

The simulation has since been made to collect blobs right after a scope is dropped. It has no tablet that forges references, and no value that is rewritten
without a pause.
