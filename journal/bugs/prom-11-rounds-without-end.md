# PROM-11: a node opened rounds with one peer without end, and took nothing from it

**How it showed.** In seed 1011 of `record.py` a tablet opened thousands of rounds a second with a mate, sent nothing in them, and stayed behind until it was restarted.

**Cause.** The fix of PROM-1 brought it. A round ends when a transfer of another peer that it counts on lacks large values. But a round that resumed a transfer counted on all
that this one had left out, whatever they lacked. So it ended as it began, and the next resumed the same transfer.

**Fix.** One test, `Transfers::may_be_counted_on`, says what a round may count on, what a resumed transfer may follow, and when the round ends.

**Tests.** `a_transfer_that_follows_an_absent_mates_large_value_opens_no_rounds_without_end`, and the case `resumed_batch_behind_a_large_value_spins`.

**Cost.** Such a transfer goes on from its last whole frame, and not from its last byte.
