# LIMIT-13 (a limit): a transaction can show before what it only read

- **How it shows:** A tablet reads a row of scope b and writes one of scope a. A mate that lacks b carries that write to a node with both, which shows it before the write that was read.
- **Cause:** A head depends on the scopes that its transactions wrote, and nothing records a read without a lock. The manual says so, and the requirements promise only whole transactions.
- **Test of what happens:** `a_transaction_can_show_before_what_it_only_read_in_another_scope`.

## Options for 0.7.0

All are reasoned, and none was built. With a scope for each region and week, a rule must be cheap, and must not make a node wait for a scope that it lacks.

| option | what is wrong with it |
| --- | --- |
| Take an empty position in each scope that was read, and depend on that | It needs no new format. But a named position puts a node in doubt if rows have come to it from that scope, so it would wait for a period that it has dropped. A depot would hold back whatever a narrower mate carries, and need a release if the author is lost, although no write is. One scan on a full depot would write a head in each of 100,000 scopes. |
| Depend on the dots of the cells that were read | It seldom waits, since depots have most of those. But a row that was found absent has no dot, a scan names thousands of lanes, and those too are named positions. |
| Depend on the lanes that some member may lack | Crews are away for a week, so that is hundreds of lanes for each scope, in a head that goes with every batch. |
| Record nothing, and take a head only from a sender with all scopes that its writer and the receiver share | A full depot's heads are in every batch. A tablet could then take nothing from a narrower mate, or from two regional depots. |
| Name the scopes that were read, or "all", with no position. Take the head only from a snapshot that shows those of them which the receiver holds | The best. It is a few bytes, writes in no other scope, and brings no doubt. Mates with the same scopes never wait. |

The last needs a signed field in heads, and so a level and a feature. Each manifest must say which scopes its snapshot shows, and `tables` must note the scopes that a statement reads.
Two waits also need a new end: a depot's for a lost author, and that of a tablet whose two scopes come from two regional depots.

## Is a promise broken?

No. The requirements promise a consistent local snapshot, and that a peer's transaction shows entirely or not at all. Both hold here: the reader shows whole transactions, and lacks one of them whole.
[The manual](../../docs/guarantees.md#whole-transactions) promises an order after what a transaction overwrote, and after all that it could have read in the unscoped tables and in the scopes that it wrote. It names this very case as outside that order.

The manual of 0.5.0 had the same sentence, so no promise was narrowed for this.

## Why no design has both

To end it would break a promise that the brief does make. Take a writer and a reader with scopes a and b, and a mate with only a. The writer reads a write in b that the reader lacks, and commits in a.

1. The writer meets the mate and leaves. The two must agree on a within 60 s, so the mate shows the transaction.
2. The mate meets the reader, and no other node is in reach. The two must agree on a within 60 s, so the reader shows it too.
3. The mate may never be sent anything of b, so the reader still lacks the write that was read.

Whatever a head records, the reader can only choose between the order and the agreement. A transaction that *writes* both scopes forces the same choice. There the brief promises both, and we wait.
Here it promises only the agreement.

We had first argued only that 0.6.0 cannot pass on a head with a new field. That is a reason of this release, and no proof.
