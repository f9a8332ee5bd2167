# PROM-801: a group commit gives a peer's urgent write to a client

**How it showed.** In seed 10008 of `regional.py` at f0c84d02, a tablet's history had an entry of its own with two columns. It had written one. The other came from a peer's urgent transaction, which became visible at about the same moment.

**Cause**, by reading. `Row::author_of` in `write/recorder.rs` takes any cell that is not at its author's own place for the client's, if a client writes that row in the same group. A reissued cell is such a one.
On a depot, undoing the client's transaction would then take the peer's value back too.

**Fixed.** The changes of a group take their places one after the other. So a cell is a client's only if it lies at a place that this client's transaction took.
The same rule keeps a peer's erasures and a merge's copies from the client.

| other options (reasoned) | why not |
| --- | --- |
| Only cells of this node's writer are the client's | A merge in the same group forwards cells under that writer. |
| Write such a group one change at a time | A busy row would cost every change an fsync. |

**Tests.** `urgent_write_keeps_its_author_in_a_group_commit`, which fails at c5757dc3 too, and `a_peers_write_keeps_its_author_…` in the store, which makes such a group.
